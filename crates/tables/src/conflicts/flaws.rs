//! Conflicts that show in one document, with no look at any other.

use siding_store::{Cell, ColumnId, Document};
use siding_values::{Value, cell};
use smallvec::SmallVec;

use super::upkeep::FILLED_AT;
use crate::catalog::{Catalog, Oid};
use crate::layout::LazyRow;

/// What is wrong with a row that queries return.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// In the NOT NULL column at this position.
    Null(usize),
    /// The check at this place in the table's layout is false, or cannot be evaluated.
    Check(usize),
    /// The cell has a value that its column's present type cannot hold.
    Unfit(ColumnId),
    /// The cell has a value, but its column was dropped or rewritten by a node that had not seen it.
    Retired(ColumnId),
}

impl Flaw {
    pub fn late_cell(&self) -> Option<ColumnId> {
        match self {
            Self::Unfit(cell) | Self::Retired(cell) => Some(*cell),
            Self::Null(_) | Self::Check(_) => None,
        }
    }
}

/// What is wrong with a row that no query returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Loss {
    UpdateOfDeletedRow,
    WriteToDroppedTable,
}

/// A cell without a value takes one byte, or none once it is erased.
fn is_null(bytes: &[u8]) -> bool {
    bytes.is_empty()
        || bytes.len() == 1 && matches!(cell::decode_untyped(bytes), Ok((Value::Null, _)))
}

pub(crate) fn in_row(row: &mut LazyRow) -> SmallVec<[Flaw; 2]> {
    let (table, document, mut flaws) = (row.table, row.document, SmallVec::new());
    for (position, column) in table
        .columns
        .iter()
        .enumerate()
        .filter(|(_, it)| it.not_null || it.storage.retyped)
    {
        let bytes = document
            .value(column.storage.cell)
            .filter(|_| column.generated.is_none());
        if column.storage.retyped
            && bytes.is_some_and(|bytes| !bytes.is_empty() && column.try_read(bytes).is_err())
        {
            flaws.push(Flaw::Unfit(column.storage.cell));
        } else if column.not_null
            && bytes.map_or_else(|| row.with(&[position])[position].is_null(), is_null)
        {
            flaws.push(Flaw::Null(position));
        }
    }
    for (place, check) in table.layout.checks.iter().enumerate() {
        if check.is_broken_by(row.with(&check.inputs), document) {
            flaws.push(Flaw::Check(place));
        }
    }
    let is_late = |cell: &ColumnId| {
        document
            .cell(*cell)
            .is_some_and(|cell| is_someones_write(document, cell) && !is_null(&cell.value))
    };
    flaws.extend(
        table
            .layout
            .retired
            .iter()
            .map(|(cell, _)| *cell)
            .filter(is_late)
            .map(Flaw::Retired),
    );
    flaws
}

/// False for a cell that a delete has seen, or that only stands in for a default.
pub(crate) fn is_someones_write(document: &Document, cell: &Cell) -> bool {
    !cell.erased && cell.version.time != FILLED_AT && !document.was_seen_by_delete(cell)
}

/// For a document that is not a visible row of a table that exists.
pub(crate) fn outside_tables(catalog: &Catalog, table: Oid, document: &Document) -> Option<Loss> {
    if !document.is_here()
        || document.is_deleted()
            && !document
                .columns()
                .any(|cell| is_someones_write(document, cell))
    {
        return None;
    }
    if catalog
        .objects
        .get(table)
        .is_some_and(|table| table.is_dropped())
    {
        return Some(Loss::WriteToDroppedTable);
    }
    document.is_deleted().then_some(Loss::UpdateOfDeletedRow)
}
