//! What it costs to write a row in a group commit (`budget.rs`).
//!
//! Costs are in bytes: handling a thing takes about as long as logging so many does.

use siding_crdt::Document;

use crate::input::changes::value_bytes;

const ROW_COST: usize = 512;
const CELL_COST: usize = 32;
/// A rival is looked at many times, to see what ends it and whether it is listed.
const RIVAL_COST: usize = 256;
/// Each derived key must be sorted into the memtable.
pub(super) const KEY_COST: usize = 128;

/// What it costs to read `row`, join something into it and write it again.
pub(super) fn cost_of(row: &Document) -> usize {
    ROW_COST + cost_of_cells(row)
}

/// What `change` adds to the cost of its row.
pub(super) fn cost_of_cells(change: &Document) -> usize {
    value_bytes(change) + CELL_COST * change.cells().len() + RIVAL_COST * change.rivals().len()
}
