//! Sorting more keys than fit in memory.

pub(crate) mod order;
pub(crate) mod run;
mod shorthand;
pub(crate) mod sorter;
