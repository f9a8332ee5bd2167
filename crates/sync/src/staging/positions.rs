//! How far a snapshot covers lanes, each of which is read only once for as long as its head stays.
//!
//! In a rush a thousand manifests name a few hundred lanes, and are looked at again after every commit. The look-up of a head
//! is dear just then, since it goes through all the files that the merges have left.

use std::collections::HashMap;

use parking_lot::Mutex;
use siding_store::{ScopeSet, Seq, Snapshot, Store};

use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::reconcile::sets::position;

/// A first copy can name millions of lanes, which are not worth their memory afterwards.
const LANES_MAX: usize = 1 << 16;
/// More are not copied for the next snapshot.
const CARRIED_MAX: usize = 1 << 12;

#[derive(Default)]
pub(crate) struct Positions {
    /// The sequence and the holdings of the snapshot that they are of.
    of: Option<(u64, ScopeSet)>,
    known: Mutex<HashMap<Lane, Seq>>,
}

impl Positions {
    pub(crate) fn are_of(&self, snapshot: &Snapshot) -> bool {
        self.of
            .as_ref()
            .is_some_and(|(sequence, _)| *sequence == snapshot.sequence())
    }

    /// Those that still hold in another `snapshot` of `store`. It reads no disk.
    pub(crate) fn carried_to(&self, snapshot: &Snapshot, store: &Store) -> Self {
        let (known, mut carried) = (self.known.lock(), HashMap::new());
        // Heads vanish only with their scopes.
        if let Some((sequence, holdings)) = &self.of
            && (1..=CARRIED_MAX).contains(&known.len())
            && *sequence <= snapshot.sequence()
            && holdings == snapshot.holdings()
            && let Some(changed) = store.changed_heads(*sequence)
        {
            carried.clone_from(&known);
            for lane in changed {
                carried.remove(&lane);
            }
        }
        Self {
            of: Some((snapshot.sequence(), snapshot.holdings().clone())),
            known: Mutex::new(carried),
        }
    }

    pub(crate) fn get(&self, snapshot: &Snapshot, lane: Lane) -> Result<Seq> {
        assert!(self.are_of(snapshot));
        if let Some(known) = self.known.lock().get(&lane) {
            return Ok(*known);
        }
        let read = position(snapshot, lane)?;
        let mut known = self.known.lock();
        if known.len() >= LANES_MAX {
            *known = HashMap::new();
        }
        known.insert(lane, read);
        Ok(read)
    }
}
