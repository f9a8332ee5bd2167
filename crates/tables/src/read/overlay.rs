//! A row that the transaction has written, as a later statement sees it.
//!
//! The log has the row as it was stored at the write. The row's lock keeps other sessions from changing that, but not a
//! merge. So in READ COMMITTED a statement lays the transaction's own cells over the row in its *own* snapshot, or it would
//! see a peer's transaction in every row but this one.
//!
//! The columns that the transaction has written stay as it found them. What a peer has written there since was shown to
//! nobody, so the commit must not count it as replaced. An addition to a sum replaces nothing, so it is added to the new total.

use std::sync::atomic::Ordering;

use siding_store::{ColumnId, Document, Record, TableId};
use siding_values::Result;

use super::snapshot::Snapshot;
use super::writes::Write;
use crate::errors::{concurrent, from_store};
use crate::schema::catalog::Table;
use crate::schema::conversions;
use crate::schema::row_version::{CellList, RowVersion, push_change, read_changes};

impl Snapshot {
    /// Whether a merge may have changed rows of the table since the transaction wrote them.
    pub(crate) fn has_merges_under_writes(&self, table: &Table) -> bool {
        let last_merge = || self.stored.last_merge_into(TableId(table.oid));
        self.follows_merges_after
            .is_some_and(|it| it < last_merge())
    }

    /// Fails if a merge has taken away a row that the transaction has written.
    pub(crate) fn require_written_rows(&self, table: &Table) -> Result<()> {
        let Some(log) = self
            .log(table)
            .filter(|_| self.has_merges_under_writes(table))
        else {
            return Ok(());
        };
        for write in log.lock().rows(None, self.tick).filter(|it| !it.deleted) {
            if self.written_row(table, &write)?.is_none() {
                return Err(concurrent("delete on another node"));
            }
        }
        Ok(())
    }

    /// The row of `write`. `None` if the transaction or a peer has deleted it, or it has left this node's scopes.
    pub(crate) fn written_row(&self, table: &Table, write: &Write) -> Result<Option<RowVersion>> {
        if write.deleted {
            return Ok(None);
        }
        let version = write.version()?;
        if version.base.is_none() || !self.has_merges_under_writes(table) {
            return Ok(Some(version));
        }
        self.reader.keys_read.fetch_add(1, Ordering::Relaxed);
        let stored = self.stored.with_row(table.key(write.row), |it| it.0.into());
        let base = stored.map_err(from_store)?;
        if base == version.base {
            return Ok(Some(version));
        }
        let Some(base) = base else {
            return Ok(None);
        };
        let now = Record(&base).document().map_err(from_store)?;
        let (seen, mut written) = (version.seen()?, written_cells(table, &version));
        let mut totals = new_totals(table, &version, (&seen, &now))?;
        for (_, sum) in table.sums() {
            if read_changes(&totals).any(|(cell, _)| cell == sum.column.storage.cell) {
                written.retain(|cell| sum.column.value_cells().all(|it| it != *cell));
            }
        }
        let row = with_columns_of(now, &seen, &written);
        Ok(Some(version.changed(&mut totals).over(&row)))
    }
}

/// The changes that add to the sums of `now` what `version` has added to those of `seen`.
fn new_totals(
    table: &Table,
    version: &RowVersion,
    (seen, now): (&Document, &Document),
) -> Result<Vec<u8>> {
    let mut changes = Vec::new();
    for (_, sum) in table.sums() {
        let cell = sum.column.storage.cell;
        if let Some(amount) = sum.added_by(version, seen)?
            && let Some(total) = sum.total_with(now, &amount)
        {
            push_change(&mut changes, cell, |out| sum.column.encode(&total, out));
        }
    }
    Ok(changes)
}

/// `row`, with all that it has in `columns` replaced by what `other` has there.
pub(crate) fn with_columns_of(row: Document, other: &Document, columns: &[ColumnId]) -> Document {
    let mut cells = row.into_cells();
    cells.retain(|cell| !columns.contains(&cell.column));
    let taken = other.proven_cells();
    cells.extend(taken.filter(|it| columns.contains(&it.column)).cloned());
    Document::from_cells(cells)
}

/// The stored cells that the commit of `version` replaces, or makes its values from.
fn written_cells(table: &Table, version: &RowVersion) -> Vec<ColumnId> {
    let mut cells = Vec::new();
    for (cell, _) in version.changes().filter(|(cell, _)| cell.is_user()) {
        cells.push(cell);
        cells.extend(conversions::source_of(version, cell));
    }
    let is_changed = |at: &usize| version.change(table.columns[*at].storage.cell).is_some();
    let mut group = table.together();
    if !group.iter().any(is_changed) {
        group.clear();
    }
    for (position, column) in table.columns.iter().enumerate() {
        // To repeat a sum is to add nothing.
        let is_repeated =
            !column.has_been_sum() && CellList::REPEATED.has(version, column.storage.cell);
        if is_changed(&position) || is_repeated || group.contains(&position) {
            cells.extend(column.value_cells());
        }
    }
    cells
}
