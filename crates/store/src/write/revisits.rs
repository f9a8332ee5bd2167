//! The stored rows that a merge must look at although no batch brings them. Each gets an empty change.

use std::collections::BTreeSet;

use siding_crdt::{Document, Dot, ScopeId, ScopeSet};
use siding_disk::Result;

use crate::gc::live_set::LiveSet;
use crate::input::changes::Changes;
use crate::moves::gaining::find_rows_gone_to;
use crate::shared::Shared;
use crate::sort::run::Run;
use crate::write::rewrite::Totals;
use crate::write::staged::{Spool, Staged};

/// Those that had left for one of the `gained` scopes, and are now to be forwarded.
pub(crate) fn rows_gone_to(shared: &Shared, gained: &ScopeSet) -> Result<Option<Changes>> {
    let mut changes = Changes::new(shared);
    find_rows_gone_to(&shared.snapshot(), gained, |key| {
        changes.add(key, Document::default())
    })?;
    Ok((changes.count > 0).then_some(changes))
}

/// Has the merge show the hidden `scopes` again. Their rows are to be indexed, and to be forwarded what they have missed.
pub(crate) fn show_again(
    shared: &Shared,
    staged: &mut Staged,
    scopes: &BTreeSet<ScopeId>,
) -> Result<Vec<Run>> {
    staged.plan.hidden.retain(|scope| !scopes.contains(scope));
    rows_of(shared, staged, scopes)
}

/// The reverse, for `scopes` that are shown.
pub(crate) fn hide(
    shared: &Shared,
    staged: &mut Staged,
    scopes: &BTreeSet<ScopeId>,
) -> Result<Vec<Run>> {
    staged.plan.hidden.extend(scopes);
    rows_of(shared, staged, scopes)
}

fn rows_of(shared: &Shared, staged: &Staged, scopes: &BTreeSet<ScopeId>) -> Result<Vec<Run>> {
    let mut changes = Changes::new(shared);
    for &scope in scopes {
        for item in staged.basis.item_keys(scope, Dot::MIN..=Dot::MAX) {
            changes.add(item?.1, Document::default())?;
        }
    }
    changes.into_runs()
}

/// Has the merge take in `live_sets`. The rows that their senders may have collected are to be held against them.
pub(crate) fn apply_live_sets(
    shared: &Shared,
    staged: &mut Staged,
    mut live_sets: Vec<LiveSet>,
) -> Result<Vec<Run>> {
    // A row finds those of its scope by binary search.
    live_sets.sort_by_key(LiveSet::scope);
    let mut runs = Vec::new();
    for live_set in &live_sets {
        let mut changes = Changes::new(shared);
        let mut records = Spool::new(shared);
        let revisit = |key| changes.add(key, Document::default());
        live_set.find_suspects(&staged.basis, &mut records, revisit)?;
        staged.add(records.finish()?, Totals::default());
        runs.extend(changes.into_runs()?);
    }
    staged.plan.live_sets = live_sets;
    Ok(runs)
}
