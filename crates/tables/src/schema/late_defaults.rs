//! Defaults that differ for each row, which a depot fills in for rows from a node that did not know the column.

use siding_store::{Document, HybridTimestamp};

use super::catalog::{Column, Fill, Table};

/// The time of a default that was filled in. It is the earliest, so that anybody's own write of the column wins.
pub(crate) const FILLED_AT: HybridTimestamp = HybridTimestamp::at(1000);

/// The columns that a row has yet to be given a default in.
pub(crate) fn unfilled<'a>(
    table: &'a Table,
    document: &'a Document,
) -> impl Iterator<Item = (&'a Column, &'a Fill)> {
    let fillable = table
        .columns
        .iter()
        .filter_map(|column| Some((column, column.storage.fill()?)));
    fillable.filter(|(column, _)| document.cell(column.storage.cell).is_none())
}
