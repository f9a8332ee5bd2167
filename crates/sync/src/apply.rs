//! Deciding which staged batches are ready, and applying them to the store.

pub(crate) mod head_allowance;
pub(crate) mod merge;
pub(crate) mod readiness;
pub(crate) mod scheduler;
