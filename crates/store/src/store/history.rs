//! Looking after the history: where it begins, its index, and removing what is too old, over the limit or of other scopes.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use parking_lot::MutexGuard;
use siding_disk::{Result, disk_size};

use crate::history::index::{Segment, segment_size};
use crate::history::page::{Page, read_entries};
use crate::history::pages::Pages;
use crate::history::{
    AGED_TO, Contents, Coverage, REGIONAL, SCOPES, Step, blob_key, limit, log_key, mass_delete_key,
    page_key, step_key, voids_prefix,
};
use crate::input::write_set::WriteSet;
use crate::keys::{Direction, Sink};
use crate::moves::borders::MovedHeads;
use crate::read::snapshot::Snapshot;
use crate::rocks::engine::Writes;
use crate::shared::CommitLock;
use crate::store::Store;

const DAY_MICROS: u64 = 24 * 3_600_000_000;
/// How much faster than it runs a node with no peers ages its history, to make up for having been switched off.
const CATCH_UP_RATE: u32 = 4;
const AGING_SAVED_EVERY: Duration = Duration::from_secs(600);
/// So much is written in one group commit, which keeps clients' commits waiting.
const COMMIT_BYTES: usize = 64 << 10;

/// Keeps one store's history indexed and within its limits. It remembers what it has counted, so that a call with nothing
/// to do is cheap.
#[derive(Default)]
pub struct HistoryKeeper {
    /// If so, a step is old only once a peer's clock says so too.
    pub has_peers: bool,
    /// The steps from this position on, and before `end`, come to `bytes`. There are no earlier ones but `marker`.
    start: u64,
    end: u64,
    bytes: u64,
    /// The newest step that has expired.
    marker: Option<Step>,
    /// The pages and the entries that no segment has, or more.
    unindexed: (u64, u64),
    /// Since when the running time has not been added to [`AGED_TO`].
    running_since: Option<Instant>,
}

impl HistoryKeeper {
    /// Removes all that is due, the oldest first, and indexes what is new.
    pub fn tidy(&mut self, store: &Store) -> Result<()> {
        // After an error it is not known what was removed, so the count starts again.
        let mut keeper = std::mem::take(self);
        let now = store.snapshot();
        for step in now.steps(keeper.end, Direction::Forward) {
            let Step {
                position, contents, ..
            } = step?;
            keeper.bytes = keeper.bytes.saturating_add(contents.bytes);
            keeper.end = position.saturating_add(1);
            keeper.unindexed.0 += u64::from(contents.pages);
            keeper.unindexed.1 = keeper.unindexed.1.saturating_add(contents.entries);
        }
        keeper.trim(store, &now)?;
        keeper.index(store)?;
        *self = keeper;
        remove_other_scopes(store)
    }

    fn trim(&mut self, store: &Store, now: &Snapshot) -> Result<()> {
        let options = store.options();
        let limit = limit(options, disk_size(store.folder()).map(|(_, size)| size));
        let life = u64::from(options.history_days).saturating_mul(DAY_MICROS);
        let mut edits = Edits::new(store);
        let time = if self.has_peers {
            store.confirmed_time().unwrap_or(0)
        } else {
            self.time_alone(store, now, &mut edits)?
        };
        let start = self.start;
        for step in now.steps(start, Direction::Forward) {
            let step = step?;
            let is_due = self.bytes > limit || time.saturating_sub(step.applied_at) >= life;
            if !is_due && step.coverage != Coverage::Expired {
                break;
            }
            self.bytes = self.bytes.saturating_sub(step.contents.bytes);
            self.start = step.position.saturating_add(1);
            if let Some(earlier) = self.marker.take() {
                edits.set(step_key(earlier.number), None)?;
                edits.set(log_key(earlier.position), None)?;
            }
            self.marker = Some(expire(now, step, &mut edits)?);
        }
        if self.start > start {
            for segment in now.segments(Direction::Forward) {
                let segment = segment?;
                if segment.end().0 >= self.start {
                    break;
                }
                segment.keys().try_for_each(|key| edits.set(key, None))?;
            }
        }
        edits.commit()
    }

    /// The time by which a node with no peers judges ages. It follows the clock, but only as the node runs, so that no
    /// jump ages anything at once.
    fn time_alone(&mut self, store: &Store, now: &Snapshot, edits: &mut Edits) -> Result<u64> {
        let Some(oldest) = now.steps(0, Direction::Forward).next().transpose()? else {
            return Ok(0);
        };
        let stored = now.read(AGED_TO, |it| it.try_into().map_or(0, u64::from_be_bytes))?;
        let before = stored.unwrap_or(0).max(oldest.applied_at);
        let running = self
            .running_since
            .get_or_insert_with(Instant::now)
            .elapsed();
        let allowed = before.saturating_add((running * CATCH_UP_RATE).as_micros() as u64);
        let time = allowed.min((store.options().clock)());
        if running >= AGING_SAVED_EVERY {
            edits.set(AGED_TO.to_vec(), Some(time.to_be_bytes().to_vec()))?;
            self.running_since = Some(Instant::now());
        }
        Ok(time)
    }

    fn index(&mut self, store: &Store) -> Result<()> {
        let (pages_max, entries_max) = segment_size(store.options());
        while self.unindexed.0 >= pages_max || self.unindexed.1 >= entries_max {
            let now = store.snapshot();
            let Some(segment) = Segment::next(&now, store.options())? else {
                // Some were indexed in an earlier run, or have expired.
                self.unindexed = count_unindexed(&now, self.end)?;
                return Ok(());
            };
            let (pages, entries) = segment.size();
            let mut edits = Edits::new(store);
            for (key, value) in segment.into_writes() {
                edits.set(key, Some(value))?;
            }
            edits.commit()?;
            self.unindexed.0 = self.unindexed.0.saturating_sub(pages);
            self.unindexed.1 = self.unindexed.1.saturating_sub(entries);
        }
        Ok(())
    }
}

/// The pages and the entries that no segment has, of the steps before `end`.
fn count_unindexed(now: &Snapshot, end: u64) -> Result<(u64, u64)> {
    let first = now.last_segment()?.map_or((0, 0), |last| last.end());
    let (mut pages, mut count) = (Pages::starting_at(now, first), (0, 0));
    while let Some(page) = pages.advance()?.filter(|page| page.id().0 < end) {
        count = (count.0 + 1, count.1 + page.entries().count() as u64);
    }
    Ok(count)
}

/// Readers lose the whole step with its first key. That goes on saying what is to be removed, until all of it has been, so
/// that the work is taken up after a crash.
fn expire(now: &Snapshot, step: Step, edits: &mut Edits) -> Result<Step> {
    let mut expired = Step {
        coverage: Coverage::Expired,
        ..step.clone()
    };
    if step.coverage == Coverage::Expired && step.contents == Contents::default() {
        return Ok(expired);
    }
    edits.set(log_key(step.position), Some(expired.encode()))?;
    edits.set(step_key(step.number), Some(expired.encode()))?;
    if !step.contents.mass_deletes.is_empty() {
        edits.set(mass_delete_key(step.position), None)?;
    }
    for serial in 0..step.contents.pages {
        let key = page_key(step.number, serial);
        if step.contents.has_blobs {
            let page = now.read(&key, <[u8]>::to_vec)?.unwrap_or_default();
            for entry in read_entries(&page) {
                for id in entry?.blobs() {
                    edits.set(blob_key(&id, step.number), None)?;
                }
            }
        }
        edits.set(key, None)?;
    }
    if step.contents.has_voids {
        let mut voids = now.scan_prefix(&voids_prefix(step.number), 0);
        while let Some((key, _)) = voids.advance()? {
            edits.set(key.to_vec(), None)?;
        }
    }
    expired.contents = Contents::default();
    edits.set(step_key(step.number), Some(expired.encode()))?;
    edits.set(log_key(step.position), Some(expired.encode()))?;
    Ok(expired)
}

/// If the node's scopes have changed, writes the pages again without the entries of those that it no longer holds.
fn remove_other_scopes(store: &Store) -> Result<()> {
    let now = store.snapshot();
    let holdings = postcard::to_stdvec(now.holdings()).expect("scopes serialise");
    if now.read(SCOPES, |it| it == holdings)? == Some(true) {
        return Ok(());
    }
    let (mut pages, mut edits) = (Pages::starting_at(&now, (0, 0)), Edits::new(store));
    let mut has_pages = false;
    while let Some(page) = pages.advance()? {
        has_pages = true;
        let (number, mut kept) = (page.of.step.number, Page::default());
        // Void entries have values too.
        for entry in read_entries(&page.bytes) {
            let entry = entry?;
            if entry.is_within(now.holdings()) {
                kept.push(&entry);
                continue;
            }
            for id in entry.blobs() {
                edits.set(blob_key(&id, number), None)?;
            }
        }
        if kept.bytes != page.bytes {
            let mut step = page.of.step.clone();
            step.contents.lacks_parts = true;
            edits.set(step_key(number), Some(step.encode()))?;
            edits.set(log_key(step.position), Some(step.encode()))?;
            edits.set(page_key(number, page.serial), Some(kept.bytes))?;
        }
    }
    if has_pages {
        edits.set(SCOPES.to_vec(), Some(holdings))?;
    }
    edits.commit()
}

/// Changes to keys, which are committed in their order, some at a time.
struct Edits<'a> {
    store: &'a Store,
    draft: WriteSet,
    bytes: usize,
}

impl<'a> Edits<'a> {
    fn new(store: &'a Store) -> Self {
        let mut draft = store.draft(&store.snapshot());
        draft.skip_gate();
        Self {
            store,
            draft,
            bytes: 0,
        }
    }

    fn set(&mut self, key: Vec<u8>, value: Option<Vec<u8>>) -> Result<()> {
        self.bytes += key.len() + value.as_ref().map_or(0, Vec::len);
        self.draft.local.set(key, value);
        if self.bytes >= COMMIT_BYTES {
            std::mem::replace(self, Self::new(self.store)).commit()?;
        }
        Ok(())
    }

    fn commit(self) -> Result<()> {
        self.store.commit(self.draft).map(drop)
    }
}

impl Store {
    /// Whether the history has all that the node applies, as a depot's does, and so can feed others.
    pub fn records_everything(&self) -> bool {
        self.pipeline
            .history
            .records_everything(self.snapshot().holdings())
    }

    /// To be called at a start, before any row is written. A feed needs a step to begin from, and must not go on from an
    /// earlier one past a run that kept no history.
    pub fn begin_history(&self) -> Result<()> {
        let is_needed = match self.snapshot().last_step()? {
            None => self.records_everything(),
            Some(_) => self.options().history_days == 0,
        };
        if is_needed {
            drop(self.write_gap(|_| ())?);
        }
        Ok(())
    }

    /// Says whether the node is a depot with scopes. That is kept over a restart.
    pub fn set_regional_depot(&self, is_one: bool) -> Result<()> {
        let known = &self.pipeline.history.is_regional_depot;
        if known.load(Ordering::Relaxed) == is_one {
            return Ok(());
        }
        let _lock = self.write_gap(|writes| {
            if is_one {
                writes.put(REGIONAL, &[]);
            } else {
                writes.delete(REGIONAL);
            }
        })?;
        known.store(is_one, Ordering::Relaxed);
        Ok(())
    }

    /// Returns the commit lock.
    fn write_gap(
        &self,
        write_more: impl FnOnce(&mut Writes),
    ) -> Result<MutexGuard<'_, CommitLock>> {
        let (lock, mut writes) = (self.shared.commit_lock.lock(), Writes::default());
        self.pipeline
            .history
            .new_step(None, Coverage::Gap)
            .write(&mut writes);
        write_more(&mut writes);
        self.shared.engine.write(writes)?;
        let mut facts = self.snapshot().facts().clone();
        facts.sequence += 1;
        self.pipeline.install(&lock, facts, MovedHeads::default());
        Ok(lock)
    }
}
