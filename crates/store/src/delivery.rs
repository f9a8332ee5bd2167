//! Delivery tracking: the numbers of this node's commits, and which peers have which of them.

pub(crate) mod skipped_numbers;
pub(crate) mod unsynced;
