//! Values that a change of type has converted, or that a new column's default has given.
//!
//! As new writes, they would beat every update that another node had made and not yet delivered, and nothing would be
//! listed. So each takes the version just after that of the value which it was made from.
//!
//! Until the commit, a conversion is a change like any other, with a *receipt* beside it under an id that no column has.
//! It counts for as long as the change still has the value that the receipt shows.
//!
//! ```text
//! | the cell that it was made from: 4 | the value |
//! ```

use siding_store::{Cell, CellValue, ColumnId, Document, Dot, ScopeId, Version};
use siding_values::{Result, Value};

use super::catalog::{Column, Table};
use super::late_defaults::FILLED_AT;
use super::row_version::{RowChanges, RowVersion, push_change};

fn receipt_of(cell: ColumnId) -> ColumnId {
    ColumnId(cell.0 | 1 << 31)
}

/// Adds to `changes` that a column of a row has this value, which was made from the row's cell `from`.
pub(crate) fn push(
    changes: &mut RowChanges,
    row: &RowVersion,
    from: ColumnId,
    (table, column): (&Table, &Column),
    value: &Value,
) -> Result<()> {
    let mut encoded = Vec::new();
    if value.is_lazy() {
        assert_eq!(from, column.storage.cell, "a reference stays in its cell");
        column.encode(value, &mut encoded);
    } else {
        column.store(table, value, &mut encoded, &mut changes.blobs)?;
    }
    push_cell(
        &mut changes.cells,
        row,
        (from, column.storage.cell),
        &encoded,
    );
    Ok(())
}

/// The same for any cell `to`, and its bytes.
pub(crate) fn push_cell(
    changes: &mut Vec<u8>,
    row: &RowVersion,
    (from, to): (ColumnId, ColumnId),
    encoded: &[u8],
) {
    push_change(changes, to, |out| out.extend(encoded));
    // What the transaction itself has written is a new write in any form.
    let source = if row.change(from).is_some() {
        source_of(row, from)
    } else {
        Some(from)
    };
    if let Some(source) = source {
        push_change(changes, receipt_of(to), |out| {
            out.extend(source.0.to_le_bytes().iter().chain(encoded))
        });
    }
}

/// The stored cell that a change was made from, if it is a conversion.
pub(crate) fn source_of(row: &RowVersion, cell: ColumnId) -> Option<ColumnId> {
    let (source, shown) = row.change(receipt_of(cell))?.split_first_chunk()?;
    (row.change(cell) == Some(shown)).then_some(ColumnId(u32::from_le_bytes(*source)))
}

/// The cells of a row's changes that are conversions of cells in `seen`.
pub(crate) fn cells(row: &RowVersion, seen: &Document, scope: ScopeId) -> Vec<Cell> {
    if seen.is_empty() {
        return Vec::new();
    }
    let conversion = |(column, value): (ColumnId, &[u8])| {
        converted_cell(seen, source_of(row, column)?, (scope, column), value)
    };
    row.changes()
        .filter(|(column, _)| column.is_user())
        .filter_map(conversion)
        .collect()
}

/// A cell with a value that was made from the cell `from` of `seen`, or from its default.
pub(crate) fn converted_cell(
    seen: &Document,
    from: ColumnId,
    (scope, column): (ScopeId, ColumnId),
    value: &[u8],
) -> Option<Cell> {
    let version = match seen.cell(from) {
        Some(source) => source.version.converted(),
        // A value that was the column's default loses to any write, even one from before the row
        // last moved.
        None => Version {
            time: FILLED_AT,
            ..seen.cell(ColumnId::LOCATION)?.version
        },
    };
    Some(Cell {
        scope,
        column,
        version,
        place: Dot::MIN,
        erased: false,
        value: CellValue::from_slice(value),
        seal: None,
        // Whoever writes another cell has seen the rewrite that filled it, so a value cannot be lost there.
        edit: seen
            .cell(from)
            .filter(|_| from == column)
            .and_then(|it| it.edit),
    })
}
