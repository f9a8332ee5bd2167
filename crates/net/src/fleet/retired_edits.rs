//! A node that was away while rows were retired may have edited them. It reads their periods once more, so that it gets the deletes
//! and lists those edits. It then keeps such a period until they are dismissed, although the depots list them too.

use std::collections::BTreeSet;

use siding_members::Calendar;
use siding_store::{Cell, Dot, NodeId, ScopeId, Snapshot, WriterId};

use crate::Result;

/// Those of `periods` that are retired, and list an edit of `node`.
pub(crate) fn with_retired_edits(
    node: NodeId,
    snapshot: &Snapshot,
    calendar: &Calendar,
    periods: &BTreeSet<ScopeId>,
) -> Result<BTreeSet<ScopeId>> {
    let mut found = BTreeSet::new();
    for &period in periods.iter().filter(|it| it.week() <= calendar.retired) {
        if !snapshot.hidden_scopes().contains(&period) && lists_edit(node, snapshot, period)? {
            found.insert(period);
        }
    }
    Ok(found)
}

fn lists_edit(node: NodeId, snapshot: &Snapshot, period: ScopeId) -> Result<bool> {
    for head in snapshot.heads(period, WriterId::MIN..=WriterId::MAX) {
        let (writer, head) = head?;
        if head.origin.node != node {
            continue;
        }
        let lane = Dot::new(writer, 0)..=Dot::new(writer, head.position);
        for item in snapshot.item_keys(period, lane) {
            let (place, key) = item?;
            let row = snapshot.document(key)?;
            let is_listed =
                |it: &Cell| it.place == place && it.is_change() && !row.was_seen_by_delete(it);
            if row.is_deleted() && row.all_cells().any(is_listed) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}
