//! Delivery tracking: the numbers of this node's commits, and which peers have which of them.

mod grown_trails;
pub(crate) mod skipped_numbers;
pub(crate) mod unsynced;
