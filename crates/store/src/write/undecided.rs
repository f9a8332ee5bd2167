//! The transactions that have their version and are not yet committed.
//!
//! Strict commits overlap, so a writer can commit a later one first and then be destroyed. An
//! administrator may settle the earlier one's copy long after the later one's rows were collected.
//! By their times alone, its inserts would be taken for collected ones and dropped. So each head
//! names the transactions that it has [passed over](crate::Head::undecided).
//!
//! A refused transaction can be settled too, if a copy of it has left this node. So heads go on naming
//! those. If there are too many, they vouch only for the time before the first that they leave out.

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

/// How many refused transactions a head names.
const REFUSED_MAX: usize = 32;

/// One node's undecided transactions, by their times in microseconds.
#[derive(Default)]
pub(crate) struct Undecided(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    open: BTreeSet<u64>,
    last_opened: u64,
    latest_committed: u64,
    /// Those that a peer has been sent a copy of, and that are open or were refused.
    copied: BTreeSet<u64>,
    /// The earliest refused one that `copied` had no room for.
    first_unnamed: Option<u64>,
}

/// Keeps a transaction among the undecided until it is committed or dropped.
pub(crate) struct Ticket {
    times: Arc<Mutex<Times>>,
    micros: u64,
    /// Whether the clock was set back since the transaction before it.
    pub(crate) is_out_of_order: bool,
}

/// The transactions before a commit that a peer may have a copy of, and that are not committed.
pub(crate) struct PassedOver {
    pub(crate) named: Vec<u64>,
    pub(crate) first_unnamed: Option<u64>,
}

impl Undecided {
    /// The caller holds the clock's lock, so that no later transaction can pass this one unseen.
    pub(crate) fn open(&self, micros: u64) -> Ticket {
        let mut times = self.0.lock();
        times.open.insert(micros);
        let is_out_of_order = micros <= times.last_opened;
        // The former writers' heads still need it, if some of their transactions are open.
        if times.open.len() == 1 && micros <= times.latest_committed {
            times.latest_committed = 0;
        }
        times.last_opened = micros;
        Ticket {
            times: self.0.clone(),
            micros,
            is_out_of_order,
        }
    }

    /// Takes in that a peer is being sent a copy of an open transaction.
    pub(crate) fn note_copied(&self, micros: u64) {
        let mut times = self.0.lock();
        if times.open.contains(&micros) {
            times.copied.insert(micros);
        }
    }
}

impl Ticket {
    /// Takes in that the transaction is being written, and returns what its heads are to say.
    pub(crate) fn commit(&self) -> PassedOver {
        let mut times = self.times.lock();
        times.open.remove(&self.micros);
        times.copied.remove(&self.micros);
        times.latest_committed = times.latest_committed.max(self.micros);
        let uncommitted = times.open.union(&times.copied).copied();
        PassedOver {
            named: Vec::from_iter(uncommitted.take_while(|it| *it < times.latest_committed)),
            first_unnamed: times.first_unnamed,
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let mut times = self.times.lock();
        times.open.remove(&self.micros);
        let is_refused = times.copied.contains(&self.micros);
        if is_refused && times.copied.difference(&times.open).count() > REFUSED_MAX {
            times.copied.remove(&self.micros);
            let first = times.first_unnamed.unwrap_or(u64::MAX).min(self.micros);
            times.first_unnamed = Some(first);
        }
    }
}
