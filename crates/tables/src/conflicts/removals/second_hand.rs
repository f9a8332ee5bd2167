//! Drops that reach a full depot without their shelves.
//!
//! A tablet passes a drop on, but never has its shelf. If the depot that dropped is then lost, or restored to an earlier
//! backup, no shelf ever comes. So a depot that merges such a drop keeps what it had itself.

use siding_store::{Document, RowKey, Store};
use siding_values::Result;

use super::keeper::{Keeper, Remover};
use super::listed;
use super::shelf::Shelf;
use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;

/// Does that for the drops that have been merged since `before`.
pub(crate) fn fill_empty_shelves(store: &Store, before: &Snapshot) -> Result<()> {
    let now = store.snapshot();
    for entry in listed(&now)? {
        let remover = Remover::Peer(entry.removal.depot);
        if let Some(shelf) = Shelf::of_entry(entry.id).filter(|it| it.len(&now) == 0)
            && let Some(object) = shelf.dropped_object().filter(|it| is_gone(&now, *it))
            && let Some(mut keeper) = Keeper::for_drop(before, object, remover)
        {
            let mut draft = store.draft(&now);
            draft.skip_gate();
            keeper.keep_dropped(|key, row| erased_part(&now, key, row), &mut draft)?;
            store.commit(draft).map_err(from_store)?;
        }
    }
    Ok(())
}

fn is_gone(now: &siding_store::Snapshot, object: Oid) -> bool {
    catalog_of(now).definition(object).is_none()
}

/// An earlier `row` without the values that it still has `now`. The drop has not seen those, so they are listed.
fn erased_part(now: &siding_store::Snapshot, key: RowKey, mut row: Document) -> Result<Document> {
    let left = now.document(key).map_err(from_store)?;
    let stays = |cell: &siding_store::Cell| {
        left.all_cells()
            .any(|it| (it.column, it.version) == (cell.column, cell.version) && !it.erased)
    };
    row.retain(|cell| !cell.column.is_user() || !stays(cell));
    Ok(row)
}
