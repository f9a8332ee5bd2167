//! Casts that lose a fork.
//!
//! A change of type replaces the values that it rounds, so that no node is sent what no query shows. If another depot's
//! change of that column then wins, no cast stands that asked for the rounding. That depot had the originals until the
//! two met, and writes them again. It does not for a `USING` that may have masked them on purpose.

use siding_store::{BlobRef, Cell, Document, Store, TableId};
use siding_values::{Result, cell};

use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Column;
use crate::schema::conversions::converted_cell;

/// Gives the rows that such a cast has rounded, in a merge since `before`, the values that they had then.
pub(super) fn put_back_originals(store: &Store, before: &Snapshot) -> Result<()> {
    let now = store.snapshot();
    let mut draft = store.draft(&now);
    draft.skip_gate();
    for table in catalog_of(&now).tables() {
        let Some(earlier) = before.catalog().table(table.oid) else {
            continue;
        };
        let has_overruled_cast = |column: &&Column| {
            let known = earlier
                .position_of(column.oid)
                .map(|it| &earlier.columns[it]);
            let history = &column.storage.history;
            !column.has_been_sum()
                && known.is_some_and(|it| history.abandons_rounding_since(&it.storage.history))
        };
        let columns = Vec::from_iter(table.columns.iter().filter(has_overruled_cast));
        if columns.is_empty() {
            continue;
        }
        for row in before.stored.rows(TableId(table.oid)).documents() {
            before.check_interrupt()?;
            let (key, then) = row.map_err(from_store)?;
            let merged = now.document(key).map_err(from_store)?;
            let originals = columns.iter().filter_map(|it| original(it, &then, &merged));
            let originals = Vec::from_iter(originals);
            if !originals.is_empty() {
                let originals = Document::from_cells(originals);
                draft.adopt(key, originals).map_err(from_store)?;
            }
        }
    }
    if draft.scopes().is_empty() {
        return Ok(());
    }
    store.commit(draft).map(drop).map_err(from_store)
}

/// A conversion of the `merged` row's cell back to what it had `then`, if an overruled cast is all that has changed it.
fn original(column: &Column, then: &Document, merged: &Document) -> Option<Cell> {
    let (id, history) = (column.storage.cell, &column.storage.history);
    let (old, new) = (then.cell(id)?, merged.cell(id)?);
    let is_rounded = |it: &Cell| history.was_only_cast_aside(cell::split_conversion(&it.value).0);
    // The winner's own conversion can have the same version.
    let is_same_write = new.version.sources().any(|it| it == old.version);
    let is_whole = !old.erased && !is_rounded(old) && BlobRef::decode(&old.value).is_none();
    if !(merged.is_visible() && is_same_write && is_whole && is_rounded(new)) {
        return None;
    }
    converted_cell(merged, id, (merged.scope()?, id), &old.value)
}
