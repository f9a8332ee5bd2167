//! Beginning to keep cuts (`cuts.rs`), and removing those that are too old or over the limit.

use std::ops::Bound;

use siding_crdt::ScopeSet;
use siding_disk::Result;

use crate::cuts::cutter::{Cutter, DAY_MICROS};
use crate::cuts::{HEAD, KEPT, VALUE};
use crate::keys::{self, Direction, Sink};
use crate::read::snapshot::Cursor;
use crate::rocks::engine::Writes;
use crate::store::Store;

/// A crew can be out of reach for a week, and may miss its day of return.
const LIFE_MICROS: u64 = 14 * DAY_MICROS;
/// So many keys are removed in one turn at the commit lock.
const KEYS_AT_ONCE: usize = 1024;

impl Store {
    /// Has cuts made from now on, for good. Until a node has a peer, they would serve nobody.
    pub fn keep_cuts(&self) -> Result<()> {
        if self.pipeline.cutter.lock().generation.is_some() {
            return Ok(());
        }
        self.begin_generation_if(|cutter| cutter.generation.is_none())
    }

    /// Whether a cut has been made after the snapshot numbered `sequence`.
    pub fn has_cut_since(&self, sequence: u64) -> bool {
        let cutter = self.pipeline.cutter.lock();
        cutter.cuts.back().is_some_and(|it| it.sequence > sequence)
    }

    /// The first cut that has all of the snapshot numbered `sequence`, if one has been made.
    pub fn first_cut_from(&self, sequence: u64) -> Option<u64> {
        let cuts = &self.pipeline.cutter.lock().cuts;
        let first = cuts.get(cuts.partition_point(|it| it.sequence < sequence));
        first.map(|it| it.sequence)
    }

    /// The last cut that the snapshot numbered `sequence` has all of.
    pub fn last_cut_through(&self, sequence: u64) -> Option<u64> {
        let cuts = &self.pipeline.cutter.lock().cuts;
        let count = cuts.partition_point(|it| it.sequence <= sequence);
        Some(cuts[count.checked_sub(1)?].sequence)
    }

    /// About how much is stored for cuts, before compression.
    pub fn cut_bytes(&self) -> u64 {
        self.pipeline.cutter.lock().bytes
    }

    /// Removes all that is due, the oldest first. A call with nothing to do reads nothing.
    pub fn trim_cuts(&self) -> Result<()> {
        let mut expiry = (self.options().clock)().saturating_sub(LIFE_MICROS);
        if *self.snapshot().holdings() != ScopeSet::Everything
            && let Some(unsynced) = self.unsynced(&|_| true)
        {
            // The longer a tablet has been away, the more it needs steps.
            expiry = expiry.min(unsynced.oldest_time);
        }
        self.expire_cuts(expiry)?;
        self.remove_kept_cells()?;

        // A change makes a cut if the last is a day old. So this node has been idle since before the expiry.
        let is_idle = |cutter: &Cutter| {
            let last_change = cutter.opened_at().map(|it| it.saturating_add(DAY_MICROS));
            !cutter.open.is_empty() && last_change.is_some_and(|it| it < expiry)
        };
        if is_idle(&self.pipeline.cutter.lock()) {
            self.begin_generation_if(is_idle)?;
        }
        self.remove_forgotten_cuts()
    }

    pub(super) fn begin_generation_if(&self, is_due: impl Fn(&Cutter) -> bool) -> Result<()> {
        let (shared, mut writes) = (&self.shared, Writes::default());
        let _lock = shared.commit_lock.lock();
        let cutter = self.pipeline.cutter.lock();
        if !is_due(&cutter) {
            return Ok(());
        }
        let outcome = cutter.prepare_generation((self.options().clock)(), &mut writes);
        drop(cutter);
        shared.engine.write(writes)?;
        self.pipeline.cutter.lock().apply(outcome);
        Ok(())
    }

    fn expire_cuts(&self, expiry: u64) -> Result<()> {
        let cutter = &self.pipeline.cutter;
        cutter.lock().look_at_room(&self.snapshot(), self.options());
        if cutter.lock().due(expiry).is_empty() {
            return Ok(());
        }
        // A change that is being prepared goes by the old bases, and would keep cells behind the new ones.
        let locks = self.shared.lock_all();
        let (now, due) = (self.snapshot(), cutter.lock().due(expiry));
        let generation = cutter.lock().generation.expect("it has had cuts");
        let (mut expired, mut bases, mut writes) = (Vec::new(), Vec::new(), Writes::default());
        for sequence in &due {
            expired.extend(now.stored_cut(generation, *sequence)?);
        }
        for &(lane, _, to) in expired.iter().flat_map(|cut| &cut.lanes) {
            // From here on nothing is kept for this head, so no later snapshot may have it.
            writes.delete(&generation.dot_key(HEAD, lane, to));
            let is_beyond = now.head(lane.0, lane.1)?.is_some_and(|it| it.position > to);
            bases.push((lane, is_beyond.then_some(to)));
        }
        self.shared.engine.write(writes)?;
        cutter.lock().expire(due.len(), bases);
        cutter.lock().unremoved.extend(expired);
        drop(locks);
        tracing::debug!(cuts = due.len(), "the oldest cuts have expired");
        Ok(())
    }

    /// A cut's own record goes last, so that the work is taken up after a crash.
    fn remove_kept_cells(&self) -> Result<()> {
        let is_in_burst = self.shared.engine.is_compaction_deferred();
        let Some((generation, expired)) = self.pipeline.cutter.lock().take_removable(is_in_burst)
        else {
            return Ok(());
        };
        let (now, mut removal) = (self.snapshot(), Removal::new(self));
        for cut in expired {
            for &(lane, from, to) in &cut.lanes {
                for kind in [KEPT, VALUE] {
                    removal.add_all(generation.scan(&now, (kind, lane), (from, to)))?;
                }
            }
            removal.add(&generation.cut_key(cut.sequence))?;
        }
        removal.write()
    }

    /// Removes the keys of earlier generations.
    pub(crate) fn remove_forgotten_cuts(&self) -> Result<()> {
        if !self.pipeline.cutter.lock().has_garbage {
            return Ok(());
        }
        // A change that is being prepared may have more of them.
        let locks = self.shared.lock_all();
        let (now, mut cutter) = (self.snapshot(), self.pipeline.cutter.lock());
        cutter.has_garbage = false;
        let Some(generation) = cutter.generation else {
            return Ok(());
        };
        drop((cutter, locks));
        let end = Bound::Excluded(generation.prefix(0).to_vec());
        let mut removal = Removal::new(self);
        let garbage = now.scan(vec![keys::CUTS], end, Direction::Forward, 0);
        let removed = removal.add_all(garbage).and_then(|()| removal.write());
        removed.inspect_err(|_| self.pipeline.cutter.lock().has_garbage = true)
    }
}

/// Removes keys in their order, some at a time.
struct Removal<'a> {
    store: &'a Store,
    writes: Writes,
    count: usize,
}

impl<'a> Removal<'a> {
    fn new(store: &'a Store) -> Self {
        Self {
            store,
            writes: Writes::default(),
            count: 0,
        }
    }

    fn add(&mut self, key: &[u8]) -> Result<()> {
        self.writes.delete(key);
        self.count += 1;
        if self.count == KEYS_AT_ONCE {
            self.write()?;
        }
        Ok(())
    }

    fn add_all(&mut self, mut keys: Cursor) -> Result<()> {
        while let Some((key, _)) = keys.advance()? {
            self.add(key)?;
        }
        Ok(())
    }

    fn write(&mut self) -> Result<()> {
        if std::mem::take(&mut self.count) == 0 {
            return Ok(());
        }
        let shared = &self.store.shared;
        let _lock = shared.commit_lock.lock();
        shared.engine.write(std::mem::take(&mut self.writes))
    }
}
