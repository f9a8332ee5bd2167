//! Deciding which staged batches are ready, and applying them to the store.

pub(crate) mod backlog;
pub(crate) mod moves;
pub(crate) mod positions;
pub(crate) mod publication;
pub(crate) mod readiness;
