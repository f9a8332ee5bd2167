//! Finding the row to which the late writes of an old id belong, whether it lives, is deleted or has been collected.

use std::collections::BTreeSet;

use siding_store::{ColumnId, Document, RowKey, ScopeId, Snapshot, Version};
use siding_values::Result;

use super::itinerary;
use crate::derive::overtaken::FORWARDED;
use crate::errors::from_store;

pub(super) struct Destination {
    pub key: RowKey,
    pub row: Document,
    pub scope: ScopeId,
    /// The transaction that gave the row this id.
    pub moved_by: Version,
}

/// The successor of the row `old`, if it lives or a client's delete has left its tombstone.
pub(super) fn stored_successor(stored: &Snapshot, old: RowKey) -> Result<Option<Destination>> {
    let found = match stored.visible_successor(old).map_err(from_store)? {
        Some(key) => Some((key, stored.document(key).map_err(from_store)?)),
        None => last_graves(stored, old)?.find(|(_, row)| {
            let may_be_copied = row.cell(ColumnId::YIELDED).is_some();
            row.has_root() && row.deleters().next().is_some() && !may_be_copied
        }),
    };
    Ok(found.and_then(|(key, row)| {
        Some(Destination {
            key,
            scope: row.scope()?,
            moved_by: row.cell(ColumnId::LOCATION)?.version,
            row,
        })
    }))
}

/// The deleted rows that are the row `key` under another id, and may have been its last successor.
pub(super) fn last_graves(
    stored: &Snapshot,
    key: RowKey,
) -> Result<impl Iterator<Item = (RowKey, Document)> + use<>> {
    let graves = stored.graves_under_other_ids(key).map_err(from_store)?;
    Ok(graves
        .into_iter()
        .filter(|(key, row)| may_be_last(*key, row)))
}

/// False for an id that the row has left, and for one under which the depots only list its late writes.
pub(super) fn may_be_last(key: RowKey, row: &Document) -> bool {
    let is_mere_list = key.row.is_born_in(ScopeId::DEPOTS) && was_born_deleted(row);
    !is_mere_list && !key.row.is_born_in(ScopeId::GLOBAL) && row.cell(ColumnId::SUCCESSOR).is_none()
}

/// Whether one commit may have inserted the row and deleted it. A small one gives each of those writes a position.
fn was_born_deleted(row: &Document) -> bool {
    let place = |column| row.cell(column).map(|it| it.place);
    let (Some(root), Some(delete)) = (place(ColumnId::LOCATION), place(ColumnId::DELETED)) else {
        return false;
    };
    let was_forwarded = root != delete && place(FORWARDED) == Some(delete);
    root.writer == delete.writer && root.position.abs_diff(delete.position) <= 1 && !was_forwarded
}

/// For rows that have no stored successor: each one whose last has been deleted for good and collected, with that one.
pub(super) fn collected_successors(
    stored: &Snapshot,
    rows: &[RowKey],
) -> Result<Vec<(RowKey, Destination)>> {
    let mut found = Vec::new();
    for (old, moves) in itinerary::moves_of(stored, rows)? {
        let Some(&(moved_by, from, scope)) = moves.iter().max() else {
            continue;
        };
        let former_ids = BTreeSet::from_iter(moves.iter().map(|(_, key, _)| key.row));
        let mut id = from.row.born_in(scope);
        while former_ids.contains(&id) {
            id = id.after_steps(1);
        }
        let key = RowKey::new(old.table, id);
        let row = stored.document(key).map_err(from_store)?;
        let head = stored.head(scope, moved_by.author).map_err(from_store)?;
        // It may instead have been lost with its half of the move, and be rescued later.
        let has_come = head.is_some_and(|it| it.covers(moved_by));
        if has_come
            && !row.has_root()
            && !stored.may_live_on_in_copy(scope, key).map_err(from_store)?
        {
            let destination = Destination {
                key,
                row,
                scope,
                moved_by,
            };
            found.push((old, destination));
        }
    }
    Ok(found)
}
