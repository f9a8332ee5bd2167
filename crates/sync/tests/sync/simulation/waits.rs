//! How much of their time nodes spend waiting for word of rows that have moved.

use std::ops::AddAssign;

use siding_store::ScopeSet;
use siding_sync::Authority;

use super::Simulation;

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
            } else if let Some(doubt) = snapshot.tables_in_doubt().first() {
                let is_excused = self.may_be_in_doubt.contains(index) || self.thief.is_some();
                assert!(is_excused, "tablet {index} has {doubt:?}");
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
