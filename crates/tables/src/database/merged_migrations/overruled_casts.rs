//! Casts that lose a fork.
//!
//! A change of type replaces the values that it rounds, so that no node is sent what no query shows. If another depot's
//! change of that column then wins, no cast stands that asked for the rounding, and the originals are written again. That
//! is not done for a `USING` that may have masked them on purpose.
//!
//! No full depot replaces an original before it has saved it. One that casts, or merges a cast, has it on a shelf (`originals.rs`).
//! One that is on the winning side already writes its own value again, so that it beats the rounded one.

use std::sync::Arc;

use siding_store::{
    BlobRef, Cell, Document, Preview, RowKey, STEPS_SEARCHED, ScopeId, Snapshot, Store, TableId,
    WriteSet,
};
use siding_values::{Result, cell};

use super::originals::{self, CastColumn, Originals, Record, Shelves, VERSION};
use crate::conflicts::removals::shelf::{KeptOrigin, KeptRow, copy_file};
use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::interrupt::Interrupt;
use crate::schema::catalog::{Catalog, Column, Table};
use crate::schema::conversions::converted_cell;
use crate::schema::large::HeldBlob;

/// Saves the values of `stored` that `preview` is about to round. It brings the schema `after`.
pub(super) fn save_own_values(
    store: &Store,
    (stored, after): (&Snapshot, &Catalog),
    preview: &mut Preview,
) -> Result<()> {
    let catalogs = [&**catalog_of(stored), after];
    let tables = preview.tables().into_iter();
    let columns = Vec::from_iter(tables.flat_map(|it| CastColumn::all_of(it.0, catalogs)));
    if columns.is_empty() {
        return Ok(());
    }
    let mut coming = Vec::new();
    for record in preview.rows(originals::TABLE).map_err(from_store)? {
        coming.extend(Originals::in_record(&record.map_err(from_store)?.1));
    }
    let (mut draft, mut shelves) = (store.draft(stored), Shelves::default());
    draft.skip_gate();
    for cast in &columns {
        let (column, id) = (cast.column, cast.column.storage.cell);
        let is_on_winning_side = cast.known.last_step() == column.storage.history.last_step();
        for row in preview.rows(TableId(cast.table)).map_err(from_store)? {
            let (key, change) = row.map_err(from_store)?;
            let Some(rounded) = change.cell(id).filter(|it| !it.erased) else {
                continue;
            };
            let is_refused = is_on_winning_side && column.is_under_overruled_cast(rounded);
            let lacking = cast.originals_for(rounded, true);
            let lacking = lacking.filter(|all| !coming.contains(all));
            if !is_refused && lacking.is_none() {
                continue;
            }
            let Some((own_key, row)) = own_row(stored, key).map_err(from_store)? else {
                continue;
            };
            // The winner's own conversion can have the same version. A row's new id has nothing that was written to its old one since.
            let is_same_write = |own: &&Cell| {
                rounded.version.sources().any(|it| it == own.version)
                    || own_key != key && own.version.sources().any(|it| it == rounded.version)
            };
            let Some(own) = row.cell(id).filter(is_same_write).filter(|it| !it.erased) else {
                continue;
            };
            if is_refused && own_key == key && !column.is_under_overruled_cast(own) {
                // It also beats what the loser puts back, which the winner's changes may have had reason to alter.
                let version = rounded.version.converted().converted();
                let again = Document::from_cells(vec![Cell {
                    version,
                    ..own.clone()
                }]);
                draft.adopt(key, again).map_err(from_store)?;
            } else if let Some(mut originals) = lacking.filter(|_| own.value != rounded.value) {
                originals.are_all = false;
                let own = Cell {
                    version: own.version.min(rounded.version),
                    ..own.clone()
                };
                let awaits_new_id = own_key != key;
                shelves.add(
                    originals,
                    (own_key, &own, awaits_new_id),
                    stored,
                    &mut draft,
                )?;
            }
        }
    }
    store.commit(draft).map(drop).map_err(from_store)
}

/// The visible row that `stored` has for `key`. If that is getting its first scope, it is still under its old id.
fn own_row(stored: &Snapshot, key: RowKey) -> siding_store::Result<Option<(RowKey, Document)>> {
    let row = stored.document(key)?;
    if !row.is_empty() {
        return Ok(row.is_visible().then_some((key, row)));
    }
    for steps in 0..STEPS_SEARCHED {
        let ids = key.row.range_after(steps.wrapping_neg());
        for found in stored.rows_in(key.table, ids).documents() {
            let (old_key, row) = found?;
            // Any member can make up such an id, so only values that every node has had may follow one.
            if row.scope() == Some(ScopeId::GLOBAL) {
                return Ok(Some((old_key, row)));
            }
        }
    }
    Ok(None)
}

/// Gives the rows that such a cast has rounded their shelved originals, and deletes those.
pub(super) fn put_back_originals(store: &Store, interrupt: &Interrupt) -> Result<()> {
    let stored = store.snapshot();
    let mut overruled = Vec::new();
    for record in Record::all_in(&stored)? {
        if let Some((table, column)) = record.column(catalog_of(&stored))
            && let history = &column.storage.history
            && history.has_abandoned(record.originals.cast)
        {
            let rank = history.find(record.originals.cast).map(|it| it.rank);
            overruled.push((rank, table, column, record));
        }
    }
    // What a later cast has kept, an earlier one may have rounded.
    overruled.sort_by_key(|(rank, ..)| *rank);
    for (_, table, column, record) in overruled {
        let now = store.snapshot();
        let mut draft = store.draft(&now);
        draft.skip_gate();
        let mut is_done = true;
        for kept in record.shelf.rows(&stored, None) {
            interrupt.check()?;
            is_done &= put_back((table, column), &kept?, &now, &mut draft)?;
        }
        store.commit(draft).map_err(from_store)?;
        if is_done {
            record.delete(store, &stored).map_err(from_store)?;
        }
    }
    Ok(())
}

/// Does nothing unless overruled casts are all that has changed the value since it was `kept`. False if it is too early for that.
fn put_back(
    (table, column): (&Table, &Column),
    kept: &KeptRow,
    now: &Snapshot,
    draft: &mut WriteSet,
) -> Result<bool> {
    let original = kept.values().find(|it| it.column != VERSION);
    let version = kept.values().find(|it| it.column == VERSION);
    let (Some(original), Some(version), Some(ScopeId::DEPOTS)) = (original, version, kept.scope())
    else {
        return Ok(true);
    };
    let (key, row) = present_row(now, &kept.origin).map_err(from_store)?;
    if originals::awaits_new_id(kept) && key == kept.origin.row && row.is_visible() {
        return Ok(false);
    }
    let id = original.column;
    let is_rounded_original = |cell: &Cell| {
        let mut sources = cell.version.sources();
        column.is_under_overruled_cast(cell)
            && sources.any(|it| it.to_bytes()[..] == version.value[..])
    };
    let is_due = row.cell(id).is_some_and(is_rounded_original) && !column.has_been_sum();
    let Some(scope) = row.scope().filter(|_| is_due && row.is_visible()) else {
        return Ok(true);
    };
    let Some(whole) = with_bytes(now, kept.key(), &original.value)? else {
        return Ok(false);
    };
    let (mut value, mut held) = (Vec::new(), Vec::new());
    if id == column.storage.cell
        && let Ok(as_won) = column.try_read(&whole)
    {
        // The winning changes may round or mask it in their turn.
        column.store(table, &as_won, &mut value, &mut held)?;
        if let Some(HeldBlob::Staged(staged)) = held.first().map(Arc::as_ref) {
            draft.put_blob(key, staged).map_err(from_store)?;
        }
    } else {
        // What they cannot convert is listed, as a late write is.
        value = original.value.to_vec();
        if let Some(reference) = BlobRef::decode(&value) {
            copy_file(now, reference.id(kept.key()), key, draft)?;
        }
    }
    let cells = Vec::from_iter(converted_cell(&row, id, (scope, id), &value));
    let adopted = draft.adopt(key, Document::from_cells(cells));
    adopted.map(|()| true).map_err(from_store)
}

/// A `cell` of the row `owner` as it would be if no value were large. `None` if its file is not here.
fn with_bytes(now: &Snapshot, owner: RowKey, cell: &[u8]) -> Result<Option<Vec<u8>>> {
    let Some(reference) = BlobRef::decode(cell) else {
        return Ok(Some(cell.to_vec()));
    };
    let mut start = Vec::new();
    cell::write_conversion(cell::split_conversion(cell).0, &mut start);
    // A reference ends with its value's tag.
    start.extend(cell.last());
    let bytes = now.blob_store().read_local(&reference.id(owner));
    Ok(bytes.map_err(from_store)?.map(|it| [start, it].concat()))
}

/// A row that every node had may have got its first scope, and with it a new id.
fn present_row(now: &Snapshot, origin: &KeptOrigin) -> siding_store::Result<(RowKey, Document)> {
    let row = now.document(origin.row)?;
    if !row.is_visible()
        && origin.scope == ScopeId::GLOBAL
        && let Some(successor) = now.visible_successor(origin.row)?
    {
        return Ok((successor, now.document(successor)?));
    }
    Ok((origin.row, row))
}
