//! What a merge does about the rows that had left for a scope which it gains.
//!
//! A drag's old half depends on nothing in the new scope, since any node that holds both forwards the row itself. A node
//! that comes to hold both later must do so then.

use siding_crdt::{Document, Dot, RowKey, ScopeSet};
use siding_disk::Result;

use crate::moves::forwarding::is_dragged_away;
use crate::read::snapshot::Snapshot;

/// Gives `revisit` each stored row that lives in a new one of the `gained` scopes, so that the merge forwards it.
pub(crate) fn find_rows_gone_to(
    stored: &Snapshot,
    gained: &ScopeSet,
    mut revisit: impl FnMut(RowKey) -> Result<()>,
) -> Result<()> {
    let shown = stored.shown_scopes();
    for scope in stored.scopes()? {
        if !shown.contains(scope) {
            continue;
        }
        for item in stored.item_keys(scope, Dot::MIN..=Dot::MAX) {
            let (_, key) = item?;
            if has_gone_to(&stored.document(key)?, stored, gained) {
                revisit(key)?;
            }
        }
    }
    Ok(())
}

/// Whether `row` has followed its parent to one of the `gained` scopes, which `stored` does not hold.
pub(crate) fn has_gone_to(row: &Document, stored: &Snapshot, gained: &ScopeSet) -> bool {
    let is_new = |scope| gained.contains(scope) && !stored.holdings().contains(scope);
    row.scope().is_some_and(is_new) && is_dragged_away(row)
}
