//! The records of the updates that were given a second dot: by a peer that has settled their transaction, or by a salvage.
//!
//! Such an update can come again at its first dot, which no head covers, when its row has been deleted and collected. Each record is
//! written by the very commit that gives the second dots. So a node that has it has had those updates, and one that has left no trace was ended.
//!
//! ```text
//! row: named after the scope and a settled transaction        nothing
//! row: named after the scope                                  a column for each salvage: the first dots
//! ```
//!
//! Both live in that scope. Anybody who holds it can write one, and could end those updates with a mark as well.

use siding_crdt::{Cell, Document, DotSet, RowId, RowKey, ScopeId, TableId, Version};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;

const RECORDS: TableId = TableId(33);

/// The row that says that all updates of `transaction` in `scope` have second dots.
pub fn record_of_settling(scope: ScopeId, transaction: Version) -> RowKey {
    let name = RowId::named(&[&scope.0.to_be_bytes(), &transaction.to_bytes()]);
    RowKey::new(RECORDS, name)
}

/// The row that names the dots of `scope` whose cells salvages have given second ones.
pub(crate) fn record_of_salvages(scope: ScopeId) -> RowKey {
    RowKey::new(RECORDS, RowId::named(&[&scope.0.to_be_bytes()]))
}

/// Whether this node has had `write` at a second dot, and the collected row `stored` has no trace of it.
pub(crate) fn was_ended(snapshot: &Snapshot, stored: &Document, write: &Cell) -> Result<bool> {
    let is_form = |it: &Cell| it.version.sources().any(|source| source == write.version);
    if snapshot.row_count(RECORDS) == 0
        || write.place.writer != write.version.author
        || (stored.all_cells()).any(|it| it.column == write.column && is_form(it))
    {
        return Ok(false);
    }
    let scope = write.scope;
    let settled = snapshot.document(record_of_settling(scope, write.version.transaction()))?;
    let salvages = snapshot.document(record_of_salvages(scope))?;
    let names_it = |cell: &Cell| {
        let dots = postcard::from_bytes::<DotSet>(&cell.value);
        cell.column.is_user() && dots.is_ok_and(|it| it.contains(scope, write.place))
    };
    let has_had = settled.has_fragment(scope) || salvages.fragment(scope).iter().any(names_it);
    // A salvage may have lost it since.
    Ok(has_had && snapshot.holes(scope)?.is_empty())
}
