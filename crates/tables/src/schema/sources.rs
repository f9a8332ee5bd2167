//! The cells that a value is made of. A column's own is not always among them: a generated column has none, a sum has its
//! tallies too, and a row that was inserted without knowing a column has its default from the schema.

use siding_store::{ColumnId, Document};

use super::catalog::Column;
use super::late_defaults::FILLED_AT;

/// The positions of the stored columns that the values at `positions` are, or are computed from.
pub(crate) fn stored_inputs(columns: &[Column], positions: &[usize]) -> Vec<usize> {
    let mut inputs = Vec::new();
    for &position in positions {
        match &columns[position].generated {
            Some(generated) => inputs.extend(generated.bound.columns()),
            None => inputs.push(position),
        }
    }
    inputs.sort_unstable();
    inputs.dedup();
    inputs
}

/// The cells in which a write can change the values at `positions`.
pub(crate) fn source_cells(columns: &[Column], positions: &[usize]) -> Vec<ColumnId> {
    let inputs = stored_inputs(columns, positions).into_iter();
    inputs.flat_map(|it| columns[it].value_cells()).collect()
}

/// When `row` got the last of the values that are made of `cells`. One that nobody has written came with the row.
pub(crate) fn last_written_at(row: &Document, cells: &[ColumnId]) -> Option<u64> {
    let written = |cell: &ColumnId| row.cell(*cell).filter(|it| it.version.time != FILLED_AT);
    let lacks_any = cells.is_empty() || cells.iter().any(|it| written(it).is_none());
    let insert = row.cell(ColumnId::LOCATION).filter(|_| lacks_any);
    let writes = cells.iter().filter_map(written).chain(insert);
    writes.map(|it| it.version.time.micros).max()
}
