//! Keeping the tombstones and marks that a transaction may need, which has gone ahead of a backlog that has yet to come.
//!
//! Its edits come again with that backlog, at their own dots. If one was replaced or deleted meanwhile, only its row can
//! say so. A roll call brings the backlog of each node that answers it, so a tombstone matters only if the author was not waited for,
//! and only until all have heard that it may deliver no more.
//! Marks are dropped with no roll call.
//!
//! A mark does not say which node's edit it ends. So all edited rows stay that are old enough for the author to have written.
//!
//! The same goes for the updates that a salvage has given new dots (`repair/reannounced.rs`). There the writers are known, so only their rows stay.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::{Cell, ColumnId, Document, NodeId, ScopeId, WriterId};
use siding_disk::Result;

use crate::gc::last_writes::{PERIOD_MICROS, PERIODS_KEPT};
use crate::read::snapshot::Snapshot;

/// The author may never return.
const PATIENCE_MICROS: u64 = PERIODS_KEPT as u64 * PERIOD_MICROS;

/// The backlogs that are still to come in one scope.
pub(crate) struct Backlogs {
    /// How far those reach that a transaction has gone ahead of, in microseconds. It is 0 if there are none.
    until: u64,
    /// The writers of those that a salvage has announced again.
    salvaged: BTreeSet<WriterId>,
}

impl Backlogs {
    pub(crate) fn find(
        snapshot: &Snapshot,
        scope: ScopeId,
        has_answered: impl Fn(NodeId) -> bool,
        now: u64,
    ) -> Result<Self> {
        let mut by_author = BTreeMap::<NodeId, u64>::new();
        for found in snapshot.heads(scope, WriterId::MIN..=WriterId::LAST_REISSUER) {
            let (_, head) = found?;
            if let Some(time) = head.reissued_from()
                && time.saturating_add(PATIENCE_MICROS) > now
                && !has_answered(head.origin.node)
            {
                let newest = by_author.entry(head.origin.node).or_default();
                *newest = time.max(*newest);
            }
        }
        if !by_author.is_empty() {
            for found in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
                let (_, head) = found?;
                let author = head.origin.node;
                if by_author.get(&author).is_some_and(|it| *it <= head.latest) {
                    by_author.remove(&author);
                }
            }
        }
        let mut authors = snapshot.awaited_authors(scope, now.saturating_sub(PATIENCE_MICROS))?;
        authors.retain(|(_, node)| !has_answered(*node));
        Ok(Self {
            until: by_author.into_values().max().unwrap_or(0),
            salvaged: authors.into_iter().map(|(writer, _)| writer).collect(),
        })
    }

    pub(crate) fn may_need(&self, row: &Document) -> bool {
        let root = row.cell(ColumnId::LOCATION);
        let may_be_overtaken = self.until > 0
            && root.is_none_or(|it| it.version.time.micros <= self.until)
            && row.all_cells().any(|cell| cell.edit.is_some());
        // A mark has the author of the edits that it ends.
        let may_be_salvaged = |cell: &Cell| {
            let author = cell.edit.map_or(cell.version.author, |edit| edit.author);
            cell.column.is_user() && self.salvaged.contains(&author)
        };
        may_be_overtaken || (!self.salvaged.is_empty() && row.has_cell(may_be_salvaged))
    }
}

/// Tells which rows must keep their marks, and reads each scope's heads once for that.
#[derive(Default)]
pub(crate) struct NeededMarks(BTreeMap<(ScopeId, u64), Backlogs>);

impl NeededMarks {
    /// Whether a backlog may need those that `row` has in `scope`, if they are to be dropped up to the time `until`.
    pub(crate) fn are_in(
        &mut self,
        snapshot: &Snapshot,
        row: &Document,
        (scope, until): (ScopeId, u64),
    ) -> Result<bool> {
        let backlogs = match self.0.entry((scope, until)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => {
                place.insert(Backlogs::find(snapshot, scope, |_| false, until)?)
            }
        };
        Ok(backlogs.may_need(row))
    }
}
