//! Waiting until a table's rows from another scope are whole.
//!
//! A depot that holds only some scopes applies a batch even if rows that have moved then lack their part of a transaction (`borders.rs`
//! in the store). No statement reads such a table: it waits for a later snapshot, and its scan fails if none comes in time.

use std::time::{Duration, Instant};

use super::Transaction;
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
            let stored = self.stored();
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
}
