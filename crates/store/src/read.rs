//! Snapshots, and the look-ups and range reads that go through them.

pub(crate) mod authors;
pub(crate) mod blob_index;
pub(crate) mod cached;
pub(crate) mod children;
pub(crate) mod departures;
pub(crate) mod finder;
pub(crate) mod lookup;
pub(crate) mod loose;
pub(crate) mod merged_rows;
pub(crate) mod ranges;
pub(crate) mod recent;
pub(crate) mod schema;
pub(crate) mod snapshot;
mod stored_rows;
mod stream;
mod successors;
