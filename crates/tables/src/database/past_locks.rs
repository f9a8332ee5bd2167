//! The rows that finished transactions have held `FOR UPDATE`.
//!
//! `FOR KEY SHARE` gives the snapshot's version of a row whose key is the same, unless it has had to wait for `FOR UPDATE`. A reader
//! that comes to the row just after such a writer has gone must get the new version too, as in PostgreSQL. Otherwise the two
//! modes would be no lock for readers and writers.

use foldhash::HashMap;
use siding_store::RowId;

/// Beyond so many rows, all count as having been held. An older snapshot's reader then gets what any stronger lock would give it.
pub(crate) const ROWS_MAX: usize = 10_000;

/// Times are the store's sequence numbers.
#[derive(Default)]
pub(crate) struct PastLocks {
    released_at: HashMap<RowId, u64>,
    forgotten_at: u64,
}

impl PastLocks {
    pub fn note_release(&mut self, rows: &[RowId], now: u64) {
        if self.released_at.len() + rows.len() > ROWS_MAX {
            self.released_at.clear();
            self.forgotten_at = now;
        } else {
            self.released_at.extend(rows.iter().map(|row| (*row, now)));
        }
    }

    pub fn may_have_been_held_since(&self, row: RowId, snapshot: u64) -> bool {
        *self.released_at.get(&row).unwrap_or(&self.forgotten_at) > snapshot
    }
}
