//! What a full depot saves of its own rows when it merges another depot's migration.
//!
//! A merge cannot wait or fail, so this comes after it, and reads the rows from the snapshot before it. A run can end
//! between the two, so the next one makes up for that from the history.

mod overruled_casts;

use std::sync::Arc;

use parking_lot::Mutex;
use siding_store::{ScopeSet, Store};
use siding_values::Result;

use crate::conflicts::removals::second_hand;
use crate::interrupt::Interrupt;
use crate::read::snapshot::Snapshot;

/// The snapshots before the merged migrations that are yet to be looked at.
#[derive(Default)]
pub(super) struct MergedMigrations(Mutex<Vec<siding_store::Snapshot>>);

impl MergedMigrations {
    /// To be called after each merge, with the snapshot `before` it if it has brought definitions. If this fails, the
    /// next call tries again.
    pub fn save_rows(
        &self,
        store: &Store,
        before: Option<siding_store::Snapshot>,
        interrupt: &Arc<Interrupt>,
    ) -> Result<()> {
        let before = before.filter(|it| *it.holdings() == ScopeSet::Everything);
        self.0.lock().extend(before);
        loop {
            let Some(before) = self.0.lock().pop() else {
                return Ok(());
            };
            let before = Snapshot::committed(before, interrupt, None);
            let outcome = second_hand::fill_empty_shelves(store, &before).and_then(|()| {
                overruled_casts::put_back_originals(store, Some(&before), interrupt)
            });
            if outcome.is_err() {
                self.0.lock().push(before.stored);
                return outcome;
            }
        }
    }
}

/// To be called once, with the snapshot at the `start` of a run.
pub(super) fn finish_earlier_run(
    store: &Store,
    start: siding_store::Snapshot,
    interrupt: &Arc<Interrupt>,
) -> Result<()> {
    if *start.holdings() != ScopeSet::Everything {
        return Ok(());
    }
    second_hand::fill_from_history(store, &Snapshot::committed(start, interrupt, None))?;
    overruled_casts::put_back_originals(store, None, interrupt)
}
