//! Relays, caches and the avoidance of duplicates. They save time and bytes, and nothing else.

pub(crate) mod cache;
pub(crate) mod live;
pub(crate) mod offers;
pub(crate) mod relay;
pub(crate) mod sharing;
pub(crate) mod strides;
