//! Deciding which staged batches are ready, and applying them to the store.

pub(crate) mod doubts;
mod losses;
pub(crate) mod merge;
pub(crate) mod readiness;
pub(crate) mod rush;
pub(crate) mod scheduler;
