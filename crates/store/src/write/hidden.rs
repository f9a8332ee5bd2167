//! What a change does about hidden scopes.

use std::collections::BTreeSet;

use siding_crdt::{Document, Dot, RowKey, ScopeId};
use siding_disk::Result;

use crate::write::changes::Changes;
use crate::write::live_set::Sieve;
use crate::write::run::Run;
use crate::write::shared::Shared;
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
    staged.plan.hidden.retain(|scope| !scopes.contains(scope));
    revisit(shared, staged, scopes)
}

/// The reverse, for `scopes` that are shown.
pub(crate) fn hide(
    shared: &Shared,
    staged: &mut Staged,
    scopes: &BTreeSet<ScopeId>,
) -> Result<Vec<Run>> {
    staged.plan.hidden.extend(scopes);
    revisit(shared, staged, scopes)
}

fn revisit(shared: &Shared, staged: &Staged, scopes: &BTreeSet<ScopeId>) -> Result<Vec<Run>> {
    let mut changes = Changes::new(shared);
    for &scope in scopes {
        for item in staged.basis.item_keys(scope, Dot::MIN..=Dot::MAX) {
            changes.add(item?.1, Document::default())?;
        }
    }
    changes.into_runs()
}
