//! Making sure that a large change gains on the commits that it has to catch up with.
//!
//! A row that both have written costs more to merge again than to commit, so steady writers can outrun a merge. While it
//! catches up, each smaller change to one of its tables therefore pauses first, in proportion to its own rows and with no lock
//! of the store's held. The pauses lengthen after every round that has not halved what is left, and all end with the merge.
//!
//! Rows of other tables are cheap to catch up with. Their writers are slowed only if the merge still does not gain.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use siding_crdt::TableId;

/// The pause for each row during the first round, before any has been timed.
const FIRST_PAUSE: Duration = Duration::from_micros(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// A round that has not gained enough lengthens the pauses by this factor.
const TIGHTENING: u32 = 4;
/// After this many such rounds, the writers of all tables pause.
const SETBACKS_MAX: u32 = 5;

#[derive(Default)]
pub(crate) struct Brake {
    /// `None` unless a large change is catching up.
    state: Mutex<Option<State>>,
    released: Condvar,
}

struct State {
    tables: BTreeSet<TableId>,
    /// How long the last round took for each row.
    row_time: Duration,
    setbacks: u32,
}

impl Brake {
    /// A large change that writes `tables` begins to catch up.
    pub(crate) fn apply(&self, tables: BTreeSet<TableId>) {
        *self.state.lock() = Some(State {
            tables,
            row_time: FIRST_PAUSE,
            setbacks: 0,
        });
    }

    /// Takes in that a round took `row_time` for each of its `rows`, and that `rows_left` were written meanwhile.
    pub(crate) fn note_round(&self, rows: usize, row_time: Duration, rows_left: usize) {
        if let Some(state) = &mut *self.state.lock() {
            state.row_time = row_time;
            state.setbacks += u32::from(rows_left > rows / 2);
        }
    }

    pub(crate) fn release(&self) {
        *self.state.lock() = None;
        self.released.notify_all();
    }

    /// Pauses a small or medium change of this many `rows` of `tables`, if need be.
    pub(crate) fn pass(&self, tables: &BTreeSet<TableId>, rows: usize) {
        let mut guard = self.state.lock();
        let Some(state) = &*guard else { return };
        let setbacks = if state.tables.is_disjoint(tables) {
            state.setbacks.checked_sub(SETBACKS_MAX)
        } else {
            Some(state.setbacks)
        };
        let Some(setbacks) = setbacks else { return };
        let rows = u32::try_from(rows).unwrap_or(u32::MAX);
        let factor = TIGHTENING.saturating_pow(setbacks).saturating_mul(rows);
        let pause = state.row_time.saturating_mul(factor).min(LONGEST_PAUSE);
        self.released.wait_until(&mut guard, Instant::now() + pause);
    }
}
