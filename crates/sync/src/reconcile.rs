//! Range-based set reconciliation, and the audits that use it as anti-entropy.

pub(crate) mod audit;
pub(crate) mod bookmark;
pub(crate) mod hand_over;
pub(crate) mod quarters;
pub(crate) mod reconciler;
pub(crate) mod sets;
pub(crate) mod takeovers;
