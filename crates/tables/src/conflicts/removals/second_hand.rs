//! Drops that reach a full depot without their shelves.
//!
//! A tablet passes a drop on, but never has its shelf. If the depot that dropped is then lost, or restored to an earlier
//! backup, no shelf ever comes. So a depot that merges such a drop keeps what it had itself. If it stops before it has
//! done so, its next start takes the rows from its history.

use siding_store::{ColumnId, HistoryEntry, HistorySearch, Operation, Store, TableId, Version};
use siding_values::Result;

use super::keeper::{Keeper, Remover};
use super::shelf::{KeptOrigin, Shelf};
use super::{Listed, listed};
use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Definition, Oid};

/// A drop that is listed, and has kept nothing.
struct BareDrop {
    entry: Listed,
    shelf: Shelf,
    object: Oid,
}

fn bare_drops(stored: &siding_store::Snapshot) -> Result<Vec<BareDrop>> {
    let mut drops = Vec::new();
    for entry in listed(stored)? {
        if let Some(shelf) = Shelf::of_entry(entry.id).filter(|it| it.len(stored) == 0)
            && let Some(object) = shelf.dropped_object()
            && catalog_of(stored).definition(object).is_none()
        {
            drops.push(BareDrop {
                entry,
                shelf,
                object,
            });
        }
    }
    Ok(drops)
}

/// Does that for the drops that have been merged since `before`.
pub(crate) fn fill_empty_shelves(store: &Store, before: &Snapshot) -> Result<()> {
    let now = store.snapshot();
    for BareDrop { entry, object, .. } in bare_drops(&now)? {
        let remover = Remover::Peer(entry.removal.depot);
        if let Some(mut keeper) = Keeper::for_drop(before, object, remover) {
            let mut draft = store.draft(&now);
            draft.skip_gate();
            // Also the values that are still there: the drop's part in their scope may come in a later merge.
            keeper.keep_dropped(|_, row| Ok(row), &mut draft)?;
            store.commit(draft).map_err(from_store)?;
        }
    }
    Ok(())
}

/// The same for those that an earlier run had merged by `start`. The history does not say who wrote the values, or when.
pub(crate) fn fill_from_history(store: &Store, start: &Snapshot) -> Result<()> {
    let stored = &start.stored;
    for BareDrop {
        entry,
        shelf,
        object,
    } in bare_drops(stored)?
    {
        let known = start.catalog().objects.get(object);
        let (table, cell) = match known.and_then(|it| it.definition.as_ref()) {
            Some(Definition::Column(column)) => (column.table, Some(column.storage.cell)),
            Some(_) => (object, None),
            None => continue,
        };
        let now = store.snapshot();
        let mut draft = store.draft(&now);
        draft.skip_gate();
        let search = HistorySearch {
            row: None,
            transaction: None,
            wants_inserted_values: false,
        };
        let mut history = stored.history(search).map_err(from_store)?;
        while let Some((change, _)) = history.advance().map_err(from_store)? {
            start.check_interrupt()?;
            if change.key.table == TableId(table)
                && let Some(values) = dropped_values(&change, entry.version, cell)
            {
                let origin = KeptOrigin {
                    row: change.key,
                    scope: change.scopes.0,
                    has_won: true,
                    author: None,
                    micros: 0,
                };
                shelf.add(stored, &origin, values, &mut draft)?;
            }
        }
        // Meanwhile the shelf may have come, or the entry been dismissed.
        let still_bare = bare_drops(&store.snapshot())?;
        if still_bare.iter().any(|it| it.object == object) && !draft.scopes().is_empty() {
            store.commit(draft).map_err(from_store)?;
        }
    }
    Ok(())
}

/// What `change` has removed, if it may be a part of the `drop` of its table, or of the column in `cell`.
fn dropped_values(
    change: &HistoryEntry,
    drop: Version,
    cell: Option<ColumnId>,
) -> Option<Vec<(ColumnId, Vec<u8>)>> {
    let is_removal = match cell {
        None => change.operation == Operation::Delete,
        Some(cell) => (change.values.iter())
            .any(|it| it.column == cell && it.old.is_some() && it.new.is_none()),
    };
    let transaction = change.transaction_id();
    if !is_removal || transaction.is_some_and(|it| it != drop.transaction()) {
        return None;
    }
    // Beside a dropped column stands the row's key, which has not changed.
    let values = change.values.iter();
    let values = values.filter(|it| cell.is_none_or(|cell| it.column == cell || it.old == it.new));
    let old = values.filter_map(|it| Some((it.column, it.old.as_ref()?.to_vec())));
    Some(old.collect())
}
