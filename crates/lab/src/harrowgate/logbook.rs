//! Lets crews on different nodes work at the same time, and still knows whose write of a cell wins.
//!
//! Transactions that share a row take turns, so their order here is the order of their timestamps.
//! That takes one clock, so the nodes must be on one machine.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use parking_lot::{Condvar, Mutex};

use super::record::Edit;
use super::{Place, Record};

/// Nodes round their timestamps to milliseconds.
const CLOCK_TICK: Duration = Duration::from_millis(2);

/// The edits of several crews, in the order of their commits.
#[derive(Default)]
pub struct Logbook {
    record: Mutex<Record>,
    /// The rows of the transactions that are being committed.
    held: Mutex<BTreeSet<Place>>,
    released: Condvar,
}

impl Logbook {
    /// Runs `commit`, which makes `edits`, once no other crew is writing those rows.
    pub(super) fn enter(
        &self,
        edits: Vec<(Place, Edit)>,
        commit: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let rows = BTreeSet::from_iter(edits.iter().map(|(place, _)| *place));
        let mut held = self.held.lock();
        self.released
            .wait_while(&mut held, |held| !held.is_disjoint(&rows));
        held.extend(&rows);
        drop(held);

        let outcome = commit();
        for (place, edit) in edits {
            self.record.lock().edit(place, edit);
        }
        std::thread::sleep(CLOCK_TICK);
        self.held.lock().retain(|place| !rows.contains(place));
        self.released.notify_all();
        outcome
    }

    /// The latest write of each edited cell. It is to be added to the crews' own records last.
    pub fn into_record(self) -> Record {
        self.record.into_inner()
    }
}
