//! What a merge does about the rows that had left for a scope which it gains.
//!
//! A drag's old half depends on nothing in the new scope, since any node that holds both forwards the row itself. A node
//! that comes to hold both later must do so then.

use siding_crdt::{Document, Dot, ScopeSet};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::write::changes::Changes;
use crate::write::shared::Shared;

/// An empty change for each stored row that lives in a new one of the `gained` scopes, so that the merge forwards it.
pub(crate) fn rows_gone_to(
    shared: &Shared,
    stored: &Snapshot,
    gained: &ScopeSet,
) -> Result<Option<Changes>> {
    let (shown, mut changes) = (stored.shown_scopes(), None);
    let is_new = |scope| gained.contains(scope) && !shown.contains(scope);
    for scope in stored.scopes()? {
        if !shown.contains(scope) {
            continue;
        }
        for item in stored.item_keys(scope, Dot::MIN..=Dot::MAX) {
            let (_, key) = item?;
            let location = stored.document(key)?.location();
            if location.is_some_and(|it| is_new(it.scope)) {
                let changes = changes.get_or_insert_with(|| Changes::new(shared));
                changes.add(key, Document::default())?;
            }
        }
    }
    Ok(changes)
}
