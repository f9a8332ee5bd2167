//! Casts that lose a fork.
//!
//! A change of type replaces the values that it rounds, so that no node is sent what no query shows. If another depot's
//! change of that column then wins, no cast stands that asked for the rounding, and the originals are written again. That
//! is not done for a `USING` that may have masked them on purpose.
//!
//! The winner had some of them until the two met. The loser has them in its history, also those that the winner never had.

use std::sync::Arc;

use siding_store::{
    BlobRef, Cell, CellValue, Document, HistorySearch, Operation, RowKey, Store, TableId,
};
use siding_values::{Result, cell};

use crate::errors::from_store;
use crate::interrupt::Interrupt;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Column, Table};
use crate::schema::conversions::converted_cell;

/// Gives the rows that such a cast has rounded their originals. With `before`, only for the casts that have lost since.
pub(super) fn put_back_originals(
    store: &Store,
    before: Option<&Snapshot>,
    interrupt: &Arc<Interrupt>,
) -> Result<()> {
    let now = Snapshot::committed(store.snapshot(), interrupt, None);
    let mut draft = store.draft(&now.stored);
    draft.skip_gate();
    for table in now.catalog().tables() {
        let columns = overruled_columns(table, before);
        if columns.is_empty() {
            continue;
        }
        for row in now.stored.rows(TableId(table.oid)).documents() {
            now.check_interrupt()?;
            let (key, merged) = row.map_err(from_store)?;
            let mut originals = Vec::new();
            for column in &columns {
                originals.extend(original(column, (key, &merged), before, &now)?);
            }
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

fn overruled_columns<'t>(table: &'t Table, before: Option<&Snapshot>) -> Vec<&'t Column> {
    let earlier = before.and_then(|it| it.catalog().table(table.oid));
    let has_overruled_cast = |column: &&Column| {
        let known = earlier.and_then(|it| Some(&it.columns[it.position_of(column.oid)?]));
        let known = known.map(|it| &it.storage.history);
        !column.has_been_sum() && column.storage.history.abandons_rounding_since(known)
    };
    table.columns.iter().filter(has_overruled_cast).collect()
}

/// A conversion of the `merged` row's cell back to its original, if an overruled cast is all that has changed it.
fn original(
    column: &Column,
    (key, merged): (RowKey, &Document),
    before: Option<&Snapshot>,
    now: &Snapshot,
) -> Result<Option<Cell>> {
    let id = column.storage.cell;
    let rounded = merged.cell(id).filter(|it| is_rounded(column, &it.value));
    let (Some(rounded), Some(scope), true) = (rounded, merged.scope(), merged.is_visible()) else {
        return Ok(None);
    };
    let then = before.map(|it| it.stored.document(key));
    let then = then.transpose().map_err(from_store)?;
    let had = then.as_ref().and_then(|it| it.cell(id)).filter(|old| {
        // The winner's own conversion can have the same version.
        let is_same_write = rounded.version.sources().any(|it| it == old.version);
        is_same_write && !old.erased && is_whole(column, &old.value)
    });
    let value = match had {
        Some(old) => Some(old.value.to_vec()),
        None => before_own_casts(column, key, rounded, now)?.and_then(|it| as_won(column, &it)),
    };
    Ok(value.and_then(|it| converted_cell(merged, id, (scope, id), &it)))
}

/// What a `rounded` cell had before this depot's casts, by its history.
fn before_own_casts(
    column: &Column,
    key: RowKey,
    rounded: &Cell,
    now: &Snapshot,
) -> Result<Option<CellValue>> {
    let search = HistorySearch {
        row: Some(key.row),
        transaction: None,
        wants_inserted_values: false,
    };
    let written_at = rounded.version.transaction().time.micros;
    let mut history = now.stored.history(search).map_err(from_store)?;
    let mut casts = Vec::new();
    while let Some((entry, _)) = history.advance().map_err(from_store)? {
        // Only a conversion changes a value after its write. A peer's has no time, and may be of a write that never came.
        let is_cast = entry.transaction.time.micros > written_at;
        if is_cast && entry.key == key && entry.operation == Operation::Update {
            let values = entry.values.into_iter();
            casts.extend(values.filter(|it| it.column == rounded.column));
        }
    }
    let mut value = rounded.value.clone();
    for cast in casts.into_iter().rev() {
        match cast.old {
            Some(old) if cast.new.as_ref() == Some(&value) => value = old,
            _ => break,
        }
        if is_whole(column, &value) {
            return Ok(Some(value));
        }
    }
    Ok(None)
}

/// What the winning changes of type make of an `original`. They may round or mask it in their turn.
fn as_won(column: &Column, original: &[u8]) -> Option<Vec<u8>> {
    let value = column.try_read(original).ok()?;
    let mut bytes = Vec::new();
    column.encode(&value, &mut bytes);
    Some(bytes)
}

fn is_rounded(column: &Column, bytes: &[u8]) -> bool {
    let (named, _) = cell::split_conversion(bytes);
    column.storage.history.was_only_cast_aside(named)
}

fn is_whole(column: &Column, bytes: &[u8]) -> bool {
    !bytes.is_empty() && !is_rounded(column, bytes) && BlobRef::decode(bytes).is_none()
}
