//! Drops that reach a full depot without their shelves.
//!
//! A tablet passes a drop on, but never has its shelf. If the depot that dropped is then lost, or restored to an earlier
//! backup, no shelf ever comes. So a depot keeps what it has itself, before it merges such a drop. No query shows
//! those rows until the merge has brought their entry.

use std::collections::BTreeSet;

use siding_store::{ColumnId, Preview, RowKey, Store, Version};
use siding_values::Result;

use super::keeper::{Keeper, Remover};
use super::shelf::Shelf;
use super::{Removal, TABLE};
use crate::conflicts::DISMISSED_RELEASES;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;

/// Does that for the drops in `preview`, which is about to be merged into `now`.
pub(crate) fn keep_own_rows(store: &Store, now: &Snapshot, preview: &mut Preview) -> Result<()> {
    for (shelf, removal, version) in undismissed_removals(preview)? {
        let remover = Remover::Peer(removal.depot);
        let object = shelf.dropped_object();
        if let Some(keeper) = object.and_then(|it| Keeper::for_drop(now, it, remover))
            && !brings_shelf(preview, shelf, version).map_err(from_store)?
        {
            let mut draft = store.draft(&now.stored);
            draft.skip_gate();
            // Also the values that this merge leaves: the drop's part in their scope may come in a later one.
            keeper.find_dropped(|_, row| Ok(row), |found| keeper.keep(&found, &mut draft))?;
            store.commit(draft).map_err(from_store)?;
        }
    }
    Ok(())
}

fn undismissed_removals(preview: &mut Preview) -> Result<Vec<(Shelf, Removal, Version)>> {
    let mut dismissed = BTreeSet::new();
    for record in preview.rows(DISMISSED_RELEASES).map_err(from_store)? {
        dismissed.insert(record.map_err(from_store)?.0.row);
    }
    let mut removals = Vec::new();
    for record in preview.rows(TABLE).map_err(from_store)? {
        let (RowKey { row: id, .. }, record) = record.map_err(from_store)?;
        if let Some(shelf) = Shelf::of_entry(id).filter(|_| !dismissed.contains(&id))
            && let Some(cell) = record.cell(ColumnId::FIRST_USER)
            && let Ok(removal) = postcard::from_bytes(&cell.value)
        {
            removals.push((shelf, removal, cell.version));
        }
    }
    Ok(removals)
}

/// Only rows that the `drop` itself wrote count. Another depot's second-hand ones may be fewer than this one has.
fn brings_shelf(preview: &mut Preview, shelf: Shelf, drop: Version) -> siding_store::Result<bool> {
    for row in preview.rows(shelf.table())? {
        let (_, row) = row?;
        let mut versions = row.cells().iter().map(|cell| cell.version.transaction());
        if versions.any(|it| it == drop.transaction()) {
            return Ok(true);
        }
    }
    Ok(false)
}
