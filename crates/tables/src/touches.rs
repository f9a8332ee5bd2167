//! Updates that changed nothing.
//!
//! They write no cell, so that they cannot beat another node's write. But in PostgreSQL they fail a concurrent writer
//! above READ COMMITTED like any other update, and applications use `SET n = n` for just that. So they are remembered
//! here, for as long as such a transaction is running that began before them.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_store::RowId;

/// Counts the watchers that have begun.
type Moment = u64;

/// The rows of one node that were updated without a change.
#[derive(Default)]
pub(crate) struct Touches(Mutex<State>);

#[derive(Default)]
struct State {
    now: Moment,
    watchers: BTreeSet<Moment>,
    rows: HashMap<RowId, Moment>,
}

/// A transaction that has one snapshot for all its statements.
pub(crate) struct Watcher {
    touches: Arc<Touches>,
    start: Moment,
}

impl Touches {
    pub fn watch(self: &Arc<Self>) -> Watcher {
        let state = &mut *self.0.lock();
        state.now += 1;
        state.watchers.insert(state.now);
        Watcher {
            touches: Arc::clone(self),
            start: state.now,
        }
    }

    /// To be called after the commit, while the rows are still locked.
    pub fn record(&self, rows: Vec<RowId>) {
        if rows.is_empty() {
            return;
        }
        let state = &mut *self.0.lock();
        if !state.watchers.is_empty() {
            state
                .rows
                .extend(rows.into_iter().map(|row| (row, state.now)));
        }
    }
}

impl Watcher {
    /// Whether the row was touched since the transaction began.
    pub fn has_missed(&self, row: RowId) -> bool {
        self.touches
            .0
            .lock()
            .rows
            .get(&row)
            .is_some_and(|moment| *moment >= self.start)
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        let state = &mut *self.touches.0.lock();
        state.watchers.remove(&self.start);
        match state.watchers.first() {
            None => state.rows = HashMap::default(),
            Some(&oldest) if oldest > self.start => {
                state.rows.retain(|_, moment| *moment >= oldest)
            }
            Some(_) => {}
        }
    }
}
