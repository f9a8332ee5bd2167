//! The transactions that have their version and are not yet committed.
//!
//! Strict commits overlap, so a writer can commit a later one first and then be destroyed. An
//! administrator may settle the earlier one's copy long after the later one's rows were collected.
//! By their times alone, its inserts would be taken for collected ones and dropped. So each head
//! names the transactions that it has [passed over](crate::Head::undecided).

use std::collections::BTreeSet;
use std::sync::Arc;

use parking_lot::Mutex;

/// One node's undecided transactions, by their times in microseconds.
#[derive(Default)]
pub(crate) struct Undecided(Arc<Mutex<Times>>);

#[derive(Default)]
struct Times {
    open: BTreeSet<u64>,
    last_opened: u64,
    latest_committed: u64,
}

/// Keeps a transaction among the undecided until it is committed or dropped.
pub(crate) struct Ticket {
    times: Arc<Mutex<Times>>,
    micros: u64,
    /// Whether the clock was set back since the transaction before it.
    pub(crate) is_out_of_order: bool,
}

impl Undecided {
    /// The caller holds the clock's lock, so that no later transaction can pass this one unseen.
    pub(crate) fn open(&self, micros: u64) -> Ticket {
        let mut times = self.0.lock();
        times.open.insert(micros);
        let is_out_of_order = micros <= times.last_opened;
        if is_out_of_order {
            times.latest_committed = 0;
        }
        times.last_opened = micros;
        Ticket {
            times: self.0.clone(),
            micros,
            is_out_of_order,
        }
    }
}

impl Ticket {
    /// Takes in that the transaction is being written, and returns those that have been passed over.
    pub(crate) fn commit(&self) -> Vec<u64> {
        let mut times = self.times.lock();
        times.open.remove(&self.micros);
        times.latest_committed = times.latest_committed.max(self.micros);
        let passed_over = times.open.range(..times.latest_committed);
        passed_over.copied().collect()
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.times.lock().open.remove(&self.micros);
    }
}
