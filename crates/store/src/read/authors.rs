//! Telling a row's new scope who wrote its values.
//!
//! A cell names its writer, and only that writer's heads name its node. Those stay in the scopes where it wrote. So whoever
//! copies a cell to another scope adds its writer's origin to a [list](ColumnId::AUTHORS) beside it:
//!
//! ```text
//! | node: 32 | nonce: 8 | ...
//! ```
//!
//! A writer's id is the hash of its origin, so no entry can name the wrong node.

use siding_crdt::{Cell, ColumnId, Document, NodeId, Origin, Version};

/// A list has no more entries than this. Each costs a hash to read, and a thief can list any.
pub(crate) const AUTHORS_MAX: usize = 256;

pub(crate) fn entries(list: Option<&Cell>) -> impl Iterator<Item = Origin> {
    let (entries, _) = list.map_or(&[][..], |cell| &cell.value).as_chunks::<40>();
    entries.iter().take(AUTHORS_MAX).filter_map(|entry| {
        Some(Origin {
            node: NodeId(*entry.first_chunk()?),
            nonce: u64::from_be_bytes(*entry.last_chunk()?),
        })
    })
}

/// Who made the write with this `version`, or the one that it was converted from, if a list in `row` says so.
pub fn listed_author(row: &Document, version: Version) -> Option<Origin> {
    let lists = row
        .cells()
        .iter()
        .filter(|it| it.column == ColumnId::AUTHORS);
    lists.flat_map(|it| entries(Some(it))).find(|origin| {
        let writer = origin.writer();
        version.sources().any(|it| it.author == writer)
    })
}
