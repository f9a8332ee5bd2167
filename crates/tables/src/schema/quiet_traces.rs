//! What the write of a `quiet` column has replaced, so that an undo can tell whether it knows that value.
//!
//! Such a column has no numbered edits. Each update also writes a *trace*: a hash of the old cell, which wins or loses with it.

use siding_store::ColumnId;

use super::catalog::identity::{WITNESS_CELLS, hash_within, stable_hash};

/// Where the trace of the cell `column` is.
pub(crate) fn cell_for(column: ColumnId) -> ColumnId {
    let content = ("replaced", column.0);
    ColumnId(hash_within(
        &content,
        WITNESS_CELLS.start,
        WITNESS_CELLS.end,
    ))
}

/// The trace of a cell with this `value`, or of none.
pub(crate) fn of(value: Option<&[u8]>) -> [u8; 4] {
    (stable_hash(&value.unwrap_or_default()) as u32).to_be_bytes()
}
