//! Updates that changed nothing.
//!
//! They write no cell, so that they cannot beat another node's write. But in PostgreSQL they fail a concurrent writer
//! above READ COMMITTED like any other update, and applications use `SET n = n` for just that. So they are remembered
//! here, for as long as such a transaction is running that began before them.
//!
//! An idle transaction must not make that list grow without limit. When it is full it is emptied,
//! and the transactions that are running then take every row to have been touched.

use std::collections::BTreeSet;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use siding_store::RowId;

/// How many rows are remembered at most.
const ROWS_MAX: usize = 1 << 19;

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
    /// When `rows` was last emptied for want of room.
    overflowed: Moment,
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
        if state
            .watchers
            .range(state.overflowed + 1..)
            .next()
            .is_none()
        {
            return;
        }
        if state.rows.len() + rows.len() > ROWS_MAX {
            state.rows = HashMap::default();
            state.overflowed = state.now;
            return;
        }
        state
            .rows
            .extend(rows.into_iter().map(|row| (row, state.now)));
    }
}

impl Watcher {
    /// Whether the row may have been touched since the transaction began.
    pub fn has_missed(&self, row: RowId) -> bool {
        let state = self.touches.0.lock();
        let touched = state.rows.get(&row).copied();
        touched.unwrap_or(state.overflowed) >= self.start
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_idle_watcher_keeps_few_rows_and_misses_none() {
        let touches = Arc::<Touches>::default();
        let idle = touches.watch();
        for row in 0..2 * ROWS_MAX as u128 {
            touches.record(vec![RowId(row)]);
        }
        assert!(touches.0.lock().rows.len() <= ROWS_MAX);
        assert!(idle.has_missed(RowId(0)));

        let fresh = touches.watch();
        touches.record(vec![RowId(1)]);
        assert!(fresh.has_missed(RowId(1)) && !fresh.has_missed(RowId(0)));
    }
}
