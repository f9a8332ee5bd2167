//! Folding loose rows into segments, so that scans stay quick and RocksDB small.
//!
//! A table is folded once the loose keys written to it come to one for each 32 rows, so the work is in proportion to the
//! writes. Its loose rows are published again, unchanged, as a large change. Commits go on meanwhile.
//!
//! A loose row costs a resync several times what one in a segment does. So an idle tablet folds sooner ([`Store::prepare_resync`]).

use siding_crdt::{ScopeSet, TableId};
use siding_disk::{Result, is_nearly_full};

use crate::input::terms::Terms;
use crate::keys::{self, Sink, prefix_end};
use crate::packs::MARKER;
use crate::read::snapshot::row_key;
use crate::shared::Shared;
use crate::size::Size;
use crate::store::Store;
use crate::write::layering::LayerWriter;
use crate::write::merge::Publisher;
use crate::write::rewrite::Totals;
use crate::write::staged::Spool;

/// A table is due after one loose write for this many of its rows.
const ROWS_FOR_EACH_WRITE: u64 = 32;
/// The same on an idle tablet.
const ROWS_FOR_EACH_IDLE_WRITE: u64 = 256;
/// Of the node's memory. A key takes 16 while a filter is made, and about 4 afterwards.
const BYTES_FOR_EACH_FILTERED_KEY: usize = 256;

impl Store {
    /// Takes one step of the work that makes the next resync cheaper, and tells whether there was one. It is for a node that
    /// has nothing else to do. One that holds every scope is seldom away, and has none.
    pub fn prepare_resync(&self) -> Result<bool> {
        let engine = &self.shared.engine;
        let may_work = *self.snapshot().holdings() != ScopeSet::Everything
            && !engine.health.is_damaged()
            && !self.is_merging_backlogs()
            && !is_nearly_full(&self.shared.engine.folder.rows());
        if !may_work {
            return Ok(false);
        }
        if engine.has_room_for_files()?
            && let Some(table) = self.table_due_when_idle()
        {
            self.make_room_for_layer();
            if self.fold_step(table)? {
                engine.loose_filters.discard();
            }
            return Ok(true);
        }
        // A resync begins by sending, which has no merge to pay for a filter.
        let rows = self.snapshot().facts().row_counts.values().sum::<u64>();
        let has_made_filter = self.provide_loose_filter((rows / ROWS_FOR_EACH_WRITE) as usize);
        if has_made_filter {
            self.shared.announce();
        }
        Ok(has_made_filter)
    }

    /// Tallies are not stored, so each table of some size is due once in a run.
    fn table_due_when_idle(&self) -> Option<TableId> {
        let (snapshot, least) = (self.snapshot(), self.shared.options.small_rows as u64);
        let mut tallies = self.shared.engine.backlog.0.lock();
        for (table, rows) in snapshot.facts().row_counts.range(TableId::FIRST_USER..) {
            if *rows <= least {
                continue;
            }
            let tally = tallies.entry(*table).or_default();
            let is_unknown = !std::mem::replace(&mut tally.was_surveyed, true);
            let due_at = (rows / ROWS_FOR_EACH_IDLE_WRITE).max(least);
            if is_unknown || tally.writes > due_at || tally.resume_at.is_some() {
                tally.has_head_start = true;
                return Some(*table);
            }
        }
        None
    }

    /// Spares a merge of so many `rows`, and those that follow, asking RocksDB for the rows that are not loose.
    /// Tells whether it has made a filter.
    pub(super) fn provide_loose_filter(&self, rows: usize) -> bool {
        let Shared {
            engine, options, ..
        } = &*self.shared;
        let keys_max = options.cache_bytes / BYTES_FOR_EACH_FILTERED_KEY;
        let is_made = rows > options.small_rows * 4
            && (engine.loose_filters).provide(&engine.db, rows, keys_max);
        if !is_made {
            return false;
        }
        let lock = self.shared.commit_lock.lock();
        // This is the one snapshot that no write of its own precedes.
        if engine.is_ahead_of_snapshots() {
            return false;
        }
        self.renew_snapshot(&lock);
        true
    }

    pub(super) fn table_due_for_folding(&self) -> Option<TableId> {
        let (snapshot, options) = (self.snapshot(), &self.shared.options);
        for (table, tally) in self.shared.engine.backlog.0.lock().iter_mut() {
            let rows = snapshot.row_count(*table);
            let least = options.fold_writes_min();
            let due_at = (rows / ROWS_FOR_EACH_WRITE).max(least);
            // Tallies are not stored. Starting each run at an arbitrary point makes a table that gets
            // a few writes in each run come due as often, on average, as if they were.
            if !std::mem::replace(&mut tally.has_head_start, true) && rows > tally.writes + least {
                tally.writes += self.writers()[0].0.rotate_left(table.0) % due_at;
            }
            if tally.writes >= due_at || tally.resume_at.is_some() {
                return Some(*table);
            }
        }
        None
    }

    /// Folds the next loose rows of `table`, unless it has few. Tells whether it has.
    pub(super) fn fold_step(&self, table: TableId) -> Result<bool> {
        let tallies = &self.shared.engine.backlog.0;
        let resume_at = {
            let mut tallies = tallies.lock();
            let tally = tallies.entry(table).or_default();
            if tally.resume_at.is_none() {
                tally.writes = 0;
            }
            // A step that fails thus ends the pass, and the table waits for more writes.
            tally.resume_at.take()
        };
        let prefix = keys::table(keys::DOCUMENT, table);
        let end = prefix_end(&prefix).expect("it starts with a letter");
        // Many writes to a few rows would only have those folded again and again.
        if resume_at.is_none()
            && !self.has_loose_rows(&prefix, &end, self.shared.options.small_rows)?
        {
            return Ok(false);
        }
        let resume_at = self.fold(resume_at.as_deref().unwrap_or(&prefix), &end)?;
        tallies.lock().entry(table).or_default().resume_at = resume_at;
        Ok(true)
    }

    /// Folds every loose row that can be, for as long as it `may_go_on`. Tells whether it has finished.
    pub(super) fn fold_all_while(&self, may_go_on: &dyn Fn() -> bool) -> Result<bool> {
        let mut start = Some(keys::table(keys::DOCUMENT, TableId::FIRST_USER).to_vec());
        let end = [keys::DOCUMENT + 1];
        while let Some(key) = start
            && self.has_loose_rows(&key, &end, 0)?
        {
            self.check_open()?;
            if !may_go_on() {
                return Ok(false);
            }
            self.make_room_for_layer();
            start = self.fold(&key, &end)?;
        }
        Ok(true)
    }

    fn has_loose_rows(&self, start: &[u8], end: &[u8], more_than: usize) -> Result<bool> {
        let mut loose = self.snapshot().scan_keys(start, end);
        for _ in 0..=more_than {
            if loose.advance()?.is_none() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Publishes the loose rows from `start` on as they are, as many as one step should take. Returns where the next
    /// step starts, unless this one has reached `end`.
    fn fold(&self, start: &[u8], end: &[u8]) -> Result<Option<Vec<u8>>> {
        let shared = &*self.shared;
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
        let basis = publisher.staged.basis.clone();
        let (layer, mut spool) = (LayerWriter::new(&basis, 1, 1)?, Spool::new(shared));
        spool.begin_range(layer.range(0));

        let mut loose = basis.stream_keys(start, end, false);
        let (mut rows_left, mut bytes_left) =
            (shared.options.medium_rows().max(1), shared.segment_bytes());
        let mut next_start = None;
        while let Some((key, record)) = loose.advance()? {
            if rows_left == 0 || bytes_left == 0 {
                next_start = Some(key.to_vec());
                break;
            }
            rows_left -= 1;
            bytes_left = bytes_left.saturating_sub(record.len() as u64);
            spool.put(key, record);
            if record == MARKER {
                // Without its grave, the staged row would seem to have been removed altogether.
                let grave = keys::row(keys::GRAVE, row_key(key)?);
                basis.read(&grave, |record| spool.put(&grave, record))?;
            }
        }
        drop(loose);

        let staged = &mut publisher.staged;
        staged.layer = layer.finish(Vec::from_iter(spool.end_range()?), 1)?;
        staged.plan.changes_no_row = true;
        staged.add(spool.finish()?, Totals::default());
        publisher.finish(Terms::default(), |_, _| Ok(()))?;
        Ok(next_start)
    }
}
