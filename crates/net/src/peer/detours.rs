//! The depots that a tablet must reach by itself, because they take nothing from its own depot.
//!
//! A depot that has applied half of a transaction has it in every later batch, and a depot with both scopes holds all of
//! those back. Only a tablet can tell which of its transactions do not rest on that half. So while that lasts, each
//! tablet also delivers to the second depot, where its work overtakes the half and so gets its second copy.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::NodeId;

use crate::greeting::short_id;
use crate::peer::connection::Connection;

/// The other half is usually on its way.
const PATIENCE: Duration = Duration::from_secs(10);

/// Each depot that is said to hold batches back, by its short id, with when it becomes worth a detour.
#[derive(Default)]
pub(crate) struct Detours(Mutex<BTreeMap<u64, Instant>>);

impl Detours {
    /// Takes in what the tablet's `depots` say now. Tells when the next detour will be due.
    pub fn review(&self, depots: &[Arc<Connection>], now: Instant) -> Option<Instant> {
        let named = BTreeSet::from_iter(
            depots
                .iter()
                .flat_map(|it| it.neighbours().holding_back.clone()),
        );
        let mut known = self.0.lock();
        known.retain(|id, _| named.contains(id));
        for id in named {
            known.entry(id).or_insert(now + PATIENCE);
        }
        known.values().copied().filter(|due| *due > now).min()
    }

    pub fn due(&self, now: Instant) -> BTreeSet<u64> {
        let known = self.0.lock();
        let due = known.iter().filter(|(_, due)| **due <= now);
        due.map(|(id, _)| *id).collect()
    }

    pub fn lead_to(&self, depot: NodeId) -> bool {
        self.due(Instant::now()).contains(&short_id(depot))
    }
}
