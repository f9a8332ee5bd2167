//! Waiting until a table's rows from another scope are whole.
//!
//! A depot that holds only some scopes applies a batch even if rows that have moved then lack their part of a transaction (`borders.rs`
//! in the store). No statement reads such a table: it waits for a later snapshot, and its scan fails if none comes in time.

use std::time::{Duration, Instant};

use siding_store::TableId;
use siding_values::{Error, SqlState};

use super::Transaction;
use super::merges::catalog_of;
use crate::catalog::{Oid, Table};

const PATIENCE: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(2);
/// Bounds the way up through a table's scope parents, which a fork of the schema could make a circle.
const GENERATIONS_MAX: usize = 32;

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

/// Whether rows of `table` may lack a write. The late children of a row that has moved are missing altogether, so a table is in doubt
/// with the one that it takes its scopes from.
pub(crate) fn is_in_doubt(stored: &siding_store::Snapshot, table: Oid) -> bool {
    let in_doubt = stored.tables_in_doubt();
    let parent = |child: &Oid| {
        let key = catalog_of(stored).table(*child)?.scope_key.as_ref()?;
        Some(key.foreign_key()?.parent)
    };
    !in_doubt.is_empty()
        && std::iter::successors(Some(table), parent)
            .take(GENERATIONS_MAX)
            .any(|table| in_doubt.iter().any(|it| it.table == TableId(table)))
}

/// For a read of a table that [`is_in_doubt`]. A transaction with one snapshot can only begin again.
pub(crate) fn unreadable(table: &Table, is_pinned: bool) -> Error {
    let state = match is_pinned {
        true => SqlState::SERIALIZATION_FAILURE,
        false => SqlState::LOCK_NOT_AVAILABLE,
    };
    let message = format!(
        "rows of \"{}\" have moved here from another scope, and may lack their part of a transaction",
        table.name
    );
    Error::new(state, message).with_hint(
        "Try again once this node has synced with one that holds both scopes. siding.peers names them.",
    )
}
