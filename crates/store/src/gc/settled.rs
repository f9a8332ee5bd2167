//! The record of the strict transactions that a peer has committed in their author's stead.
//!
//! Their writes can come again from the author, at dots that no head covers, when their rows have been deleted and collected. The record
//! is written by the very commit that settles. So a node that has it has had each of those writes, and one that has left no trace was ended.
//!
//! ```text
//! row: named after the scope and the transaction, and living in that scope        nothing
//! ```
//!
//! Anybody who holds the scope can write one, and could dismiss those writes as well.

use siding_crdt::{Cell, Document, RowId, RowKey, ScopeId, TableId, Version};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;

const SETTLED: TableId = TableId(33);

/// The row that says that all updates of `transaction` in `scope` have been announced.
pub fn record_of_settling(scope: ScopeId, transaction: Version) -> RowKey {
    let name = RowId::named(&[&scope.0.to_be_bytes(), &transaction.to_bytes()]);
    RowKey::new(SETTLED, name)
}

/// Whether `write` is its author's own announcement of a settled update, of which the collected row `stored` has no trace.
pub(crate) fn was_ended(snapshot: &Snapshot, stored: &Document, write: &Cell) -> Result<bool> {
    if snapshot.row_count(SETTLED) == 0 || write.place.writer != write.version.author {
        return Ok(false);
    }
    let is_form = |it: &Cell| it.version.sources().any(|source| source == write.version);
    if (stored.all_cells()).any(|it| it.column == write.column && is_form(it)) {
        return Ok(false);
    }
    let record = snapshot.document(record_of_settling(write.scope, write.version.transaction()))?;
    // A salvage may have lost the settled copy.
    Ok(record.has_fragment(write.scope) && snapshot.holes(write.scope)?.is_empty())
}
