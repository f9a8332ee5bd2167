//! What it means that a write is missing here.
//!
//! ```text
//! past the heads      it has yet to come, or a salvage has taken its lane back
//! in a hole           a salvage has lost it, here or where this node had its rows from
//! otherwise           it has been overwritten, or collected if it is inside a horizon
//! ```

use siding_crdt::{ScopeId, Version};
use siding_disk::Result;

use crate::gc::live_set::LiveSet;
use crate::read::snapshot::Snapshot;

/// Whether all that the transaction `write` has put in `scope` has come, here or to the sender of one of the `live_sets`, and cannot have been lost.
pub(crate) fn has_had_write(
    snapshot: &Snapshot,
    live_sets: &[LiveSet],
    scope: ScopeId,
    write: Version,
) -> Result<bool> {
    let head = snapshot.head(scope, write.author)?;
    let is_arriving = |it: &LiveSet| it.scope() == scope && it.covers(write);
    let has_come = head.is_some_and(|it| it.covers(write)) || live_sets.iter().any(is_arriving);
    Ok(has_come && !may_have_lost(snapshot, scope, write)?)
}

/// Whether a row of the transaction `insert` in `scope` may have been collected, here or by the sender of one of the `live_sets`.
pub(crate) fn may_have_collected(
    snapshot: &Snapshot,
    live_sets: &[LiveSet],
    scope: ScopeId,
    insert: Version,
) -> Result<bool> {
    let stored = snapshot.head(scope, insert.author)?;
    let arriving = live_sets.iter().filter(|it| it.scope() == scope);
    let mut horizons = arriving
        .flat_map(LiveSet::horizons)
        .chain(stored.map(|head| (insert.author, head.horizon)));
    Ok(horizons.any(|(writer, it)| writer == insert.author && it.inserted >= insert.time.micros))
}

/// Whether a salvage may have lost what the transaction `write` has put in `scope`. A version does not tell its position.
pub(crate) fn may_have_lost(snapshot: &Snapshot, scope: ScopeId, write: Version) -> Result<bool> {
    let lane = (scope, write.author);
    Ok(snapshot.has_had_losses() && snapshot.holes(scope)?.ranges_of(lane).next().is_some())
}
