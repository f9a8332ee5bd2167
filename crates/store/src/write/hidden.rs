//! What a change does about hidden scopes.

use std::collections::BTreeSet;

use siding_crdt::{Document, Dot, RowKey, ScopeId};
use siding_disk::Result;

use crate::gc::live_set::Sieve;
use crate::input::changes::Changes;
use crate::shared::Shared;
use crate::sort::run::Run;
use crate::write::staged::Staged;

/// Sifts a change as if the `hidden` scopes had been given up. The sieve would take their cells for a thief's.
pub(crate) fn sift_shown(
    sieve: &mut Sieve<'_>,
    key: RowKey,
    (stored, change): (&mut Document, &mut Document),
    hidden: &BTreeSet<ScopeId>,
) -> Result<()> {
    // Only a salvage writes there, to bring back what is still to be handed over.
    if !hidden.is_empty() && change.all_cells().any(|cell| hidden.contains(&cell.scope)) {
        stored.review_fragments(key);
        return sieve.sift(key, stored, change);
    }
    stored.apart_from(hidden, |stored| sieve.sift(key, stored, change))
}

/// Has a merge show the hidden `scopes` again. Returns an empty change for each of their rows, so that the merge
/// indexes it, and forwards what it has missed.
pub(crate) fn show_again(
    shared: &Shared,
    staged: &mut Staged,
    scopes: &BTreeSet<ScopeId>,
) -> Result<Vec<Run>> {
    let mut changes = Changes::new(shared);
    for &scope in scopes {
        staged.plan.hidden.remove(&scope);
        for item in staged.basis.item_keys(scope, Dot::MIN..=Dot::MAX) {
            changes.add(item?.1, Document::default())?;
        }
    }
    changes.into_runs()
}
