//! Sorting more keys than fit in memory.

pub(crate) mod run;
pub(crate) mod sorter;
