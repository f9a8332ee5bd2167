//! The transactions that have their version and are not yet committed.
//!
//! Strict commits overlap, so a writer can commit a later one first and then be destroyed. An
//! administrator may settle the earlier one's copy long after the later one's rows were collected.
//! By their times alone, its inserts would be taken for collected ones and dropped. So each head
//! names the transactions that it has [passed over](crate::Head::undecided).
//!
//! A refused transaction can be settled too, if a copy of it has left this node. So heads go on naming
//! those. So that they need not name ever more, the node goes on with new writers after some.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;

/// A head names this many refused transactions at most, besides those that were open at the same time as the last of them.
const REFUSED_MAX: usize = 32;

/// One node's undecided transactions, by their times in microseconds.
#[derive(Default)]
pub(crate) struct Undecided(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    /// Each with its generation.
    open: BTreeMap<u64, u32>,
    last_opened: u64,
    latest_committed: u64,
    /// How often the writers have been renewed because of refusals.
    generation: u32,
    /// The open ones that a peer has been sent a copy of.
    copied: BTreeSet<u64>,
    /// The refused ones that a peer was sent a copy of, for the generations that may yet commit.
    refused: BTreeMap<u32, Vec<u64>>,
}

/// Keeps a transaction among the undecided until it is committed or dropped.
pub(crate) struct Ticket {
    times: Arc<Mutex<Times>>,
    micros: u64,
    generation: u32,
    /// Whether the clock was set back since the transaction before it, or the writers have too many refusals to name.
    pub(crate) needs_new_writers: bool,
}

impl Undecided {
    /// The caller holds the clock's lock, so that no later transaction can pass this one unseen.
    pub(crate) fn open(&self, micros: u64) -> Ticket {
        let times = &mut *self.0.lock();
        let is_full = times
            .refused
            .get(&times.generation)
            .is_some_and(|it| it.len() >= REFUSED_MAX);
        if is_full {
            times.generation = times.generation.wrapping_add(1);
            (times.refused).retain(|generation, _| times.open.values().any(|it| it == generation));
        }
        times.open.insert(micros, times.generation);
        let is_out_of_order = micros <= times.last_opened;
        // The former writers' heads still need it, if some of their transactions are open.
        if times.open.len() == 1 && micros <= times.latest_committed {
            times.latest_committed = 0;
        }
        times.last_opened = micros;
        Ticket {
            times: self.0.clone(),
            micros,
            generation: times.generation,
            needs_new_writers: is_out_of_order || is_full,
        }
    }

    /// Takes in that a peer is being sent a copy of an open transaction.
    pub(crate) fn note_copied(&self, micros: u64) {
        let mut times = self.0.lock();
        if times.open.contains_key(&micros) {
            times.copied.insert(micros);
        }
    }
}

impl Ticket {
    /// Takes in that the transaction is being written, and returns the times that its heads are to name.
    pub(crate) fn commit(&self) -> Vec<u64> {
        let mut times = self.times.lock();
        times.open.remove(&self.micros);
        times.copied.remove(&self.micros);
        times.latest_committed = times.latest_committed.max(self.micros);
        let refused = times.refused.get(&self.generation).into_iter().flatten();
        let uncommitted = times.open.keys().chain(refused).copied();
        Vec::from_iter(BTreeSet::from_iter(
            uncommitted.filter(|it| *it < times.latest_committed),
        ))
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut times = self.times.lock();
        times.open.remove(&self.micros);
        if times.copied.remove(&self.micros) {
            times
                .refused
                .entry(self.generation)
                .or_default()
                .push(self.micros);
        }
    }
}
