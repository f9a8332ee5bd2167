//! Counting the loose writes to each table, which tells when it is due for repacking.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use siding_crdt::TableId;
use smallvec::SmallVec;

use crate::packs::Window;

/// How many loose keys one write gives to each table.
#[derive(Default)]
pub(crate) struct LooseWrites(SmallVec<[(TableId, u64); 4]>);

impl LooseWrites {
    /// Takes note that `key`, of any kind, is given a value.
    #[inline]
    pub(crate) fn add(&mut self, key: &[u8]) {
        let Some(table) = Window::of_row(key).map(|window| window.table()) else {
            return;
        };
        match self.0.last_mut() {
            Some((last, count)) if *last == table => *count += 1,
            _ => self.0.push((table, 1)),
        }
    }
}

/// For each table, the loose keys that were written since its last pass began.
#[derive(Default)]
pub(crate) struct Backlog(pub(crate) Mutex<BTreeMap<TableId, Tally>>);

#[derive(Default)]
pub(crate) struct Tally {
    pub(crate) writes: u64,
    /// Whether the writes of earlier runs have been allowed for.
    pub(crate) has_head_start: bool,
    /// Whether an idle node has looked at the table in this run.
    pub(crate) was_surveyed: bool,
    /// Where the next step of a pass starts.
    pub(crate) resume_at: Option<Vec<u8>>,
}

impl Backlog {
    /// A table's rows may come and go for years, and never so many in one run that it comes due by itself.
    pub(crate) fn make_due(&self, table: TableId) {
        self.0.lock().entry(table).or_default().writes = u32::MAX.into();
    }

    pub(crate) fn add(&self, writes: &LooseWrites) {
        if writes.0.is_empty() {
            return;
        }
        let mut tallies = self.0.lock();
        for (table, count) in &writes.0 {
            tallies.entry(*table).or_default().writes += count;
        }
    }
}
