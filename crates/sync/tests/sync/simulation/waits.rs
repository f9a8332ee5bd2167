//! How much of their time nodes spend waiting for word of rows that have moved.

use std::ops::AddAssign;

use siding_store::{Document, ScopeSet, Snapshot};
use siding_sync::Authority;

use super::Simulation;
use crate::ledger::all_rows;

/// Each node counts once for each moment at which it is looked at.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Waits {
    tablets: u64,
    tablets_holding_back: u64,
    regional_depots: u64,
    regional_depots_in_doubt: u64,
}

impl AddAssign for Waits {
    fn add_assign(&mut self, other: Self) {
        self.tablets += other.tablets;
        self.tablets_holding_back += other.tablets_holding_back;
        self.regional_depots += other.regional_depots;
        self.regional_depots_in_doubt += other.regional_depots_in_doubt;
    }
}

impl Simulation {
    /// A settled copy that takes a row back from a scope which the node lacks can be neither refused nor vouched for. Excuses
    /// the doubts that have come since the snapshot `before`, in the scopes to which such a row has come back.
    pub(super) fn excuse_fetched_rows(&mut self, node: usize, before: &Snapshot) {
        let after = self.fleet.store(node).snapshot();
        for doubt in after.tables_in_doubt().difference(before.tables_in_doubt()) {
            let is_fetched = all_rows(&after).iter().any(|(key, row)| {
                let was_in = before.document(*key).unwrap().scope();
                row.scope() == Some(doubt.to)
                    && was_in.is_some_and(|it| !before.shown_scopes().contains(it))
            });
            if is_fetched {
                self.settled_doubts.insert((node, doubt.from, doubt.to));
            }
        }
    }

    /// Only a regional depot's statements may have to wait. A tablet may be out of reach for a week.
    pub(super) fn count_waits(&mut self) {
        for (index, node) in &self.fleet.nodes {
            let snapshot = node.store.snapshot();
            let is_depot = node.membership.may_be_in_doubt(&node.store.node());
            if is_depot && *snapshot.holdings() != ScopeSet::Everything {
                self.waits.regional_depots += 1;
                let is_in_doubt = !snapshot.tables_in_doubt().is_empty();
                self.waits.regional_depots_in_doubt += u64::from(is_in_doubt);
                self.may_be_in_doubt.insert(*index);
            } else if !self.may_be_in_doubt.contains(index) && self.thief.is_none() {
                let doubts = snapshot.tables_in_doubt().iter();
                let doubts = Vec::from_iter(doubts.map(|it| (*index, it.from, it.to)));
                for &(_, from, to) in &doubts {
                    let was_excused = |scope| self.settled_doubts.contains(&(*index, from, scope));
                    // Such a row takes its doubt along when it is moved on.
                    let has_moved_on = |row: &Document| {
                        row.scope() == Some(to)
                            && row.fragments().any(|it| was_excused(it[0].scope))
                    };
                    if !was_excused(to) && all_rows(&snapshot).values().any(has_moved_on) {
                        self.settled_doubts.insert((*index, from, to));
                    }
                }
                let is_excused = doubts.iter().all(|it| self.settled_doubts.contains(it));
                assert!(is_excused, "a tablet is in doubt: {doubts:?}");
                // An excuse ends with its doubt, unless a backup may have that too.
                if !self.backups.contains(index) {
                    self.settled_doubts
                        .retain(|it| it.0 != *index || doubts.contains(it));
                }
            }
            if !is_depot {
                let mut peers = self.fleet.roll.keys();
                let holds_back = peers.any(|peer| node.replica.doubt(peer).is_some());
                self.waits.tablets += 1;
                self.waits.tablets_holding_back += u64::from(holds_back);
            }
        }
    }
}
