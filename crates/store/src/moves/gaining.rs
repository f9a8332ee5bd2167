//! What a merge does about the rows that had left for a scope which it gains.
//!
//! A drag's old half depends on nothing in the new scope, since any node that holds both forwards the row itself. A node
//! that comes to hold both later must do so then.

use siding_crdt::{Document, RowKey, ScopeSet};
use siding_disk::Result;

use crate::keys;
use crate::moves::forwarding::is_dragged_away;
use crate::read::snapshot::{Snapshot, row_key};

/// Gives `revisit` each stored row that lives in a new one of the `gained` scopes, so that the merge forwards it.
pub(crate) fn find_rows_gone_to(
    stored: &Snapshot,
    gained: &ScopeSet,
    mut revisit: impl FnMut(RowKey) -> Result<()>,
) -> Result<()> {
    // Tablets gain periods every quarter, in the middle of a resync, so this must not read all of their rows.
    let wanderers = stored.scan_prefix(&[keys::WANDERER], 0);
    let shown = stored.shown_scopes();
    for key in wanderers.decoded(|key, _| row_key(key)) {
        let (key, row) = key.and_then(|key| Ok((key, stored.document(key)?)))?;
        if has_gone_to(&row, stored, gained) && row.scopes().any(|it| shown.contains(it)) {
            revisit(key)?;
        }
    }
    Ok(())
}

/// Whether `row` has followed its parent to one of the `gained` scopes, which `stored` does not hold.
pub(crate) fn has_gone_to(row: &Document, stored: &Snapshot, gained: &ScopeSet) -> bool {
    let is_new = |scope| gained.contains(scope) && !stored.holdings().contains(scope);
    row.scope().is_some_and(is_new) && is_dragged_away(row)
}
