//! Packing the rows that came a few at a time, and folding changes back into their packs.
//!
//! A table is repacked once the loose keys written to it come to one for each 32 rows, so the work
//! is in proportion to the writes. A pass lists the loose keys of worn windows and publishes them
//! again, unchanged, as a large change. The packer does the rest, and commits go on meanwhile.

use siding_crdt::{RowKey, TableId};
use siding_disk::Result;

use crate::input::terms::Terms;
use crate::keys::{self, Sink, prefix_end};
use crate::packs::format::{count_rows, is_packable};
use crate::packs::{MARKER, Window};
use crate::read::snapshot::{Snapshot, row_key};
use crate::size::Size;
use crate::store::Store;
use crate::write::merge::Publisher;
use crate::write::packer::Wear;
use crate::write::rewrite::Totals;
use crate::write::staged::Spool;

/// A table is due after one loose write for this many of its rows.
const ROWS_FOR_EACH_WRITE: u64 = 32;
/// A step writes only if it can fold one loose key for this many rows that it has looked at. Its
/// files are mostly deletions, which set off a compaction however little they gain.
const ROWS_FOR_EACH_FOLD: usize = 64;

/// What a call of [`Store::pack_rows`] came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packed {
    /// No table is due.
    Nothing,
    /// One is, but peers' backlogs are being merged or compacted, and they come first.
    PutOff,
    /// It went through a part of a table. There may be more to do.
    Step,
}

impl Store {
    /// Does one step of packing, which is about as much work as the largest medium commit at most.
    /// No snapshot can tell that it has run, except by its speed.
    pub fn pack_rows(&self) -> Result<Packed> {
        let Some(table) = self.due_table() else {
            return Ok(Packed::Nothing);
        };
        // A step must not wait for compaction, since a merge may come and wait for the step.
        if self.shared.large_merges.is_locked() || !self.shared.engine.has_room_for_files()? {
            return Ok(Packed::PutOff);
        }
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
        let start = resume_at.unwrap_or_else(|| keys::table(keys::DOCUMENT, table).to_vec());
        let (rows, resume_at) = self.list_loose_rows(table, &start)?;
        if !rows.is_empty() {
            self.write_again(&rows)?;
        }
        tallies.lock().entry(table).or_default().resume_at = resume_at;
        Ok(Packed::Step)
    }

    fn due_table(&self) -> Option<TableId> {
        let (snapshot, options) = (self.snapshot(), &self.shared.options);
        for (table, tally) in self.shared.engine.backlog.0.lock().iter_mut() {
            let rows = snapshot.row_count(*table);
            let least = options.repack_writes_min();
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

    /// The rows with loose keys in the worn windows from `start` on, as many as one step should
    /// take, and where the next step starts unless the table has ended.
    fn list_loose_rows(
        &self,
        table: TableId,
        start: &[u8],
    ) -> Result<(Vec<RowKey>, Option<Vec<u8>>)> {
        let options = &self.shared.options;
        let end = prefix_end(&keys::table(keys::DOCUMENT, table)).expect("it starts with a letter");
        let mut cursor = self.snapshot().stream_keys(start, &end, false);
        let (mut rows, mut seen, mut rewritten, mut next_start) = (Vec::new(), 0, 0, None);
        while let Some(window) = cursor.peek()?.and_then(|(key, _)| Window::around(key)) {
            if rewritten >= options.medium_rows() {
                next_start = Some(window.key().to_vec());
                break;
            }
            let (mut wear, listed) = (Wear::default(), rows.len());
            while let Some((key, value)) = cursor.peek()?
                && Window::around(key) == Some(window)
            {
                if key == window.key() {
                    wear.packed = count_rows(value);
                } else if value == MARKER || is_packable(value) {
                    wear.changed += 1;
                    wear.removed += usize::from(value == MARKER);
                    rows.push(row_key(key)?);
                }
                cursor.advance()?;
            }
            seen += wear.packed + wear.changed;
            let hides_nothing = wear.packed == 0 && wear.removed > 0;
            if hides_nothing || wear.calls_for_packing(options.pack_rows_min()) {
                rewritten += wear.packed + wear.changed;
            } else {
                rows.truncate(listed);
            }
        }
        if rows.len() * ROWS_FOR_EACH_FOLD < seen {
            rows.clear();
        }
        Ok((rows, next_start))
    }

    /// Publishes the ascending `rows` as they are.
    fn write_again(&self, rows: &[RowKey]) -> Result<()> {
        let mut publisher = Publisher::begin(&self.pipeline, Size::Large);
        let mut spool = Spool::new(&self.shared);
        for of_one_window in rows.chunk_by(|one, next| window_of(*one) == window_of(*next)) {
            stage_unchanged(&publisher.staged.basis, of_one_window, &mut spool)?;
        }
        publisher.staged.plan.changes_no_row = true;
        publisher.staged.add(spool.finish()?, Totals::default());
        publisher.finish(Terms::default(), |_, _| Ok(())).map(drop)
    }
}

fn window_of(row: RowKey) -> Option<Window> {
    Window::of_row(&keys::row(keys::DOCUMENT, row))
}

/// Stages the ascending `rows`, of which there is at least one, as `basis` has them.
fn stage_unchanged(basis: &Snapshot, rows: &[RowKey], spool: &mut Spool) -> Result<()> {
    let wanted = Vec::from_iter(rows.iter().map(|row| keys::row(keys::DOCUMENT, *row)));
    let mut is_visible = vec![false; rows.len()];
    basis.read_sorted(&wanted, |number, record| {
        is_visible[number] = true;
        spool.put(&wanted[number], record);
        Ok(())
    })?;
    for (number, row) in rows.iter().enumerate() {
        if !is_visible[number] {
            spool.delete(&wanted[number]);
            // Without its grave, the staged row would seem to have been removed altogether.
            let grave = keys::row(keys::GRAVE, *row);
            basis.read(&grave, |record| spool.put(&grave, record))?;
        }
    }
    Ok(())
}
