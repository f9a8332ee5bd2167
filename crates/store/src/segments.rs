//! Segments: immutable files that hold the visible rows of users' tables, so that RocksDB need not.
//!
//! A large change writes its rows, in order, as one *layer* of segments, and the ingestion that it makes anyway puts them on
//! the list. A row that has a key of its own in RocksDB is *loose*. For each row, the highest of these that has it counts:
//!
//! ```text
//! loose keys        .   x      .  -        .            small commits, and rows that were written during a merge
//! layer 3           [ x    -    x      x   x ]          a merge; `-` is a marker, for a row that is no longer visible
//! layer 2           [    x   x ]    [ x   x    x ]      the segments of one layer do not overlap
//! layer 1           [ xxxxxxxxxx ][ xxxxxxxxxxxxx ]
//! ```
//!
//! So a small commit never touches a segment, and a large change deletes the loose keys of the rows that it writes
//! (`write/layering.rs`). Later, loose rows are folded into a layer (`store/folding.rs`), and layers are rewritten as one
//! (`store/rewriting.rs`).
//!
//! The rest of the store does not know. It reads and writes `d | table | row` as if each row had its own key.

pub(crate) mod cursor;
mod encoder;
pub(crate) mod failed;
mod fetcher;
pub(crate) mod file;
pub(crate) mod finger;
pub(crate) mod for_fuzzers;
mod frame;
pub(crate) mod group;
mod index;
pub(crate) mod list;
mod page_cache;
pub(crate) mod probe;
pub(crate) mod reader;
pub(crate) mod replaced;
pub(crate) mod rewrite;
mod row_filter;
pub(crate) mod salvage;
mod search;
#[cfg(test)]
mod tests;
pub(crate) mod window;
pub(crate) mod writer;

use crate::packs::{ROW_KEY_LEN, Window};

/// `d | table | row`
pub(crate) type Key = [u8; ROW_KEY_LEN];

/// `key`, if it is that of a row which a segment can have.
#[inline]
pub(crate) fn key_of_row(key: &[u8]) -> Option<&Key> {
    Window::of_row(key).and(key.try_into().ok())
}
