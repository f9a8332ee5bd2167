//! Snapshots, and the look-ups and range reads that go through them.

pub(crate) mod lookup;
pub(crate) mod ranges;
pub(crate) mod recent;
pub(crate) mod snapshot;
