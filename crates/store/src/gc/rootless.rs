//! Telling the holders of a row's later scopes that its root has been collected (`siding_crdt::rootless`).
//!
//! The mark is written only if the root is inside a horizon and cannot be in a hole (`absence.rs`). It erases nothing.

use siding_crdt::rootless::{corrections_of_guesses, inferred_mark, mere_copies, missing_root};
use siding_crdt::{Document, RowKey, TableId};
use siding_disk::Result;

use crate::gc::absence::{has_had_write, may_have_collected, may_have_lost};
use crate::gc::leftovers::ended_in;
use crate::gc::live_set::LiveSet;
use crate::read::snapshot::Snapshot;

/// For a row that has just been merged. `live_sets` came in the same step.
pub(crate) fn mark_if_collected(
    snapshot: &Snapshot,
    live_sets: &[LiveSet],
    key: RowKey,
    row: &mut Document,
) -> Result<()> {
    if key.table < TableId::FIRST_USER || !row.has_moved() {
        return Ok(());
    }
    if let Some((scope, insert)) = missing_root(row)
        && may_have_collected(snapshot, live_sets, scope, insert)?
        && !may_have_lost(snapshot, scope, insert)?
    {
        // The mover may have lost that scope, and then no node that had the row will ever say more.
        let mut gone = ended_in(snapshot, live_sets, (key, row), scope)?;
        gone.push(insert);
        for copy in mere_copies(row).cells() {
            for source in copy.version.sources() {
                if has_had_write(snapshot, live_sets, scope, source)? {
                    gone.push(copy.version);
                }
            }
        }
        row.join_cell(inferred_mark(scope, &gone));
    }
    for correction in corrections_of_guesses(row) {
        row.join_cell(correction);
    }
    Ok(())
}
