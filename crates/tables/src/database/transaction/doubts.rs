//! Waiting until a table's rows from another scope are whole.
//!
//! A depot that holds only some scopes applies a batch even if rows that have moved then lack their part of a transaction (`borders.rs`
//! in the store). No statement reads such a table: it waits for a later snapshot, and its scan fails if none comes in time.
//!
//! On a full depot, a merge can take rows away that `after_merge` then puts back (`moving/rescue.rs`). A statement waits for that too.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use siding_store::{ScopeSet, TableId};

use super::Transaction;
use crate::derive::closing::Signs;
use crate::read::doubts::is_in_doubt;
use crate::schema::catalog::Oid;

const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(2);
impl Transaction {
    /// Says which tables the next statement reads, so that its snapshot can wait for them.
    pub fn expect_reads(&self, tables: impl Iterator<Item = Oid>) {
        let expected = &mut self.state.lock().expected_reads;
        expected.clear();
        expected.extend(tables);
    }

    /// The newest snapshot, once the next statement can read it or has waited long enough.
    pub(super) fn stored_without_doubt(&self) -> siding_store::Snapshot {
        let mut began = None;
        loop {
            let stored = self.stored_after_rescues();
            if stored.tables_in_doubt().is_empty() {
                return stored;
            }
            let expected = self.state.lock().expected_reads.clone();
            let must_wait = expected.iter().any(|table| is_in_doubt(&stored, *table));
            let has_waited = began.get_or_insert_with(Instant::now).elapsed();
            if !must_wait || has_waited >= PATIENCE || self.reader.interrupt.check().is_err() {
                return stored;
            }
            std::thread::sleep(PAUSE);
        }
    }

    /// The newest snapshot, once no table awaits a rescue, since a function or a foreign key may read any.
    /// A merge waits for no transaction for long, so this ends.
    fn stored_after_rescues(&self) -> siding_store::Snapshot {
        let (store, mut rescued) = (self.database().store(), BTreeMap::new());
        loop {
            let stored = self.stored();
            let replacements = replacements_in(&stored);
            if replacements == rescued || self.reader.interrupt.check().is_err() {
                return stored;
            }
            let is_running = |&(noted_at, last_merge): &(Instant, u64)| {
                let before = store.sequence_before_merges_running_since(noted_at);
                before.is_some_and(|it| it < last_merge)
            };
            if replacements.values().any(is_running) {
                std::thread::sleep(PAUSE);
            } else {
                // The rescue may have ended after this snapshot was taken, so only the next one is sure to have it.
                rescued = replacements;
            }
        }
    }
}

/// The tables that have had rows noted for a rescue, each with when that last was, and with its last merge.
fn replacements_in(stored: &siding_store::Snapshot) -> BTreeMap<TableId, (Instant, u64)> {
    let mut replacements = BTreeMap::new();
    if *stored.holdings() == ScopeSet::Everything {
        for (table, noted_at) in Signs::of(stored).last_replacements() {
            replacements.insert(table, (noted_at, stored.last_merge_into(table)));
        }
    }
    replacements
}
