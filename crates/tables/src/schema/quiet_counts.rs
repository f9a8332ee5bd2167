//! Counting the writes of a `quiet` column, so that an undo can tell whether it knows what one has replaced.
//!
//! Such a column has no numbered edits. Each update also writes a cell that counts up, and that wins or loses with it.

use siding_store::{CellValue, ColumnId, Document, HistoryEntry};
use siding_values::{Type, Value, cell};

use super::catalog::identity::{WITNESS_CELLS, hash_within};

/// The cell that counts the writes of the cell `column`.
fn counter_of(column: ColumnId) -> ColumnId {
    ColumnId(hash_within(
        &("writes", column.0),
        WITNESS_CELLS.start,
        WITNESS_CELLS.end,
    ))
}

fn count_in(bytes: Option<&[u8]>) -> i64 {
    match bytes
        .filter(|it| !it.is_empty())
        .map(|it| cell::decode(it, &Type::INT8))
    {
        Some(Ok(Value::Int(count))) => count,
        _ => 0,
    }
}

/// The cell that goes with an update of `column` in the row `seen`.
pub(crate) fn next(column: ColumnId, seen: &Document) -> (ColumnId, CellValue) {
    let counter = counter_of(column);
    let count = count_in(seen.value(counter)).wrapping_add(1);
    (counter, cell::to_vec(&Value::Int(count)).into())
}

/// Whether the entry's update of `column` came after one that never reached this node.
pub(crate) fn has_skipped(entry: &HistoryEntry, column: ColumnId) -> bool {
    let counter = counter_of(column);
    entry.values.iter().any(|it| {
        it.column == counter
            && count_in(it.new.as_deref()) > count_in(it.old.as_deref()).saturating_add(1)
    })
}
