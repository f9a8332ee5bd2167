//! Keeping the rows in few layers. The node has this done in the background, and it waits while peers' backlogs are merged.

use std::time::Duration;

use siding_disk::Result;

use crate::moves::borders::MovedHeads;
use crate::read::snapshot::Facts;
use crate::rocks::engine::Writes;
use crate::rocks::health::room_for;
use crate::segments::rewrite::{BUSY_LAYERS, Pass, Step};
use crate::shared::CommitLock;
use crate::store::Store;

/// With so many layers, a change that would add one first does the rewriting itself.
const LAYERS_MAX: usize = 2 * BUSY_LAYERS;
/// On a tight disk, a change waits this long for another thread's step of rewriting.
const STEP_PATIENCE: Duration = Duration::from_millis(200);

/// What a call of [`Store::pack_rows`] came to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Packed {
    /// Nothing is due.
    Nothing,
    /// Something is, but peers' backlogs are being merged or compacted, and they come first.
    PutOff,
    /// It took a step. There may be more to do.
    Step,
}

impl Store {
    /// Takes one step of folding loose rows into segments or of rewriting those, which writes about one segment at most.
    /// No snapshot can tell that it has run, except by its speed.
    pub fn pack_rows(&self) -> Result<Packed> {
        self.pack_rows_after(Duration::ZERO)
    }

    /// The same, but a few layers are left as they are until none has come for this `lull`, since more may follow.
    pub fn pack_rows_after(&self, lull: Duration) -> Result<Packed> {
        let engine = &self.shared.engine;
        if engine.health.is_damaged() {
            return Ok(Packed::Nothing);
        }
        // RocksDB's own compaction may have ended since the last look, and given back the room that it took.
        if engine.is_cramped() {
            engine.look_at_room();
        }
        // Either may find no room until the other has made some.
        let compacted = engine.compact_a_step();
        if self.rewrite_if_disk_is_tight()? || compacted.unwrap_or(false) {
            return Ok(Packed::Step);
        }
        let is_merging = self.is_merging_backlogs();
        let last_layer_at = *engine.last_layer_at.lock();
        let is_busy = is_merging || last_layer_at.is_some_and(|it| it.elapsed() < lull);
        let is_crowded = engine.layers().layers().len() > BUSY_LAYERS;
        if is_crowded && self.rewrite_if_due(is_busy)? {
            return Ok(Packed::Step);
        }
        let table = self.table_due_for_folding();
        // A fold must not wait for compaction, since a merge may come and wait for the fold.
        if let Some(table) = table
            && !is_merging
            && engine.has_room_for_files()?
        {
            self.fold_step(table)?;
            return Ok(Packed::Step);
        }
        if !is_busy && self.rewrite_if_due(false)? {
            return Ok(Packed::Step);
        }
        let pass = engine.passes.lock().due(&engine.layers(), false);
        if table.is_some() || pass.is_some() || (engine.is_cramped() && engine.is_compacting()) {
            return Ok(Packed::PutOff);
        }
        Ok(Packed::Nothing)
    }

    pub(super) fn is_merging_backlogs(&self) -> bool {
        self.shared.large_merges.is_locked() || self.shared.engine.is_compaction_deferred()
    }

    /// Puts all the rows that there are now into one layer, which has none that was overwritten or deleted.
    pub fn rewrite_rows(&self) -> Result<()> {
        self.rewrite_rows_while(&|| true).map(drop)
    }

    /// The same, but it asks before each step whether it `may_go_on`. Tells whether it has finished.
    pub(super) fn rewrite_rows_while(&self, may_go_on: &dyn Fn() -> bool) -> Result<bool> {
        let engine = &self.shared.engine;
        if !self.fold_all_while(may_go_on)? {
            return Ok(false);
        }
        let _only_one = engine.whole_pass.lock();
        let Some(pass) = (engine.passes.lock()).reserve_all(&engine.layers()) else {
            return Ok(true);
        };
        let take_steps = || {
            while self.rewrite_step(&pass)? {
                self.check_open()?;
                if !may_go_on() {
                    return Ok(false);
                }
            }
            Ok(true)
        };
        let is_over = take_steps();
        engine.passes.lock().release(matches!(is_over, Ok(true)));
        is_over
    }

    /// Bounds the number of layers, and on a tight disk their bytes, however fast they come. No turn or lock may be held.
    pub(super) fn make_room_for_layer(&self) {
        let engine = &self.shared.engine;
        _ = self.rewrite_if_disk_is_tight();
        while engine.layers().layers().len() >= LAYERS_MAX && !engine.health.is_damaged() {
            // More layers only slow reads, so a bad disk is left for the change itself to find.
            if !self.rewrite_if_due(true).unwrap_or(false) {
                break;
            }
        }
    }

    /// A tight disk cannot wait for a lull: once overwritten rows have filled it, there is no room to rewrite them.
    fn rewrite_if_disk_is_tight(&self) -> Result<bool> {
        let engine = &self.shared.engine;
        let layers = engine.layers();
        let upper = layers.layers().iter().skip(1).flatten();
        let upper_bytes: u64 = upper.map(|it| it.listing.bytes).sum();
        drop(layers);
        let may_rewrite = upper_bytes > 0
            && !engine.health.is_damaged()
            && room_for(&engine.folder.rows()).calls_for_rewrite(upper_bytes);
        if !may_rewrite || engine.passes.try_lock_for(STEP_PATIENCE).is_none() {
            return Ok(false);
        }
        self.rewrite_if_due(false)
    }

    /// Takes a step of the pass that is due, and tells whether there was one.
    fn rewrite_if_due(&self, is_busy: bool) -> Result<bool> {
        let engine = &self.shared.engine;
        let mut passes = engine.passes.lock();
        let Some(pass) = passes.due(&engine.layers(), is_busy) else {
            return Ok(false);
        };
        let has_stepped = self.rewrite_step(&pass)?;
        passes.note(pass, !has_stepped);
        Ok(true)
    }

    /// False if `pass` is over. The caller has locked the passes or reserved this one, so none of its segments leaves the list meanwhile.
    fn rewrite_step(&self, pass: &Pass) -> Result<bool> {
        let (shared, engine) = (&self.shared, &self.shared.engine);
        engine.check_writable()?;
        let step = Step::new(&engine.layers(), pass, shared.segment_bytes());
        let swap = step.take(&engine.segment_folder);
        let Some(swap) = swap.map_err(|error| engine.note(error))? else {
            return Ok(false);
        };
        let mut writes = Writes::default();
        swap.write(&mut writes);

        let lock = shared.commit_lock.lock();
        engine.swap_segments(&swap, || engine.write(writes))?;
        (engine.replaced_segments).add(&swap.removed, self.snapshot().sequence());
        self.renew_snapshot(&lock);
        drop(lock);
        shared.announce();
        Ok(true)
    }

    /// Replaces the newest snapshot, after a change in how things are stored.
    pub(super) fn renew_snapshot(&self, lock: &CommitLock) {
        let now = self.snapshot();
        let facts = Facts {
            sequence: now.sequence() + 1,
            ..now.facts().clone()
        };
        self.pipeline.install(lock, facts, MovedHeads::default());
    }
}
