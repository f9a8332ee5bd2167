//! Putting compaction off while peers' backlogs are being merged.
//!
//! Compacting after each merge rewrites the same rows over and over, on the cores that the
//! returning tablets are waiting for. So during a burst of large merges, files are left to pile up.
//! Reads are slower meanwhile, so a long burst has the files of each 32 merges gathered
//! into one. That takes in no older file, and so costs the same however large the database is.
//!
//! A burst lasts while a large merge runs, or while the rows of the next one are arriving. A few
//! seconds after that, the usual pace is back and tidies up.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::rocks::engine::Engine;
use crate::rocks::tuning::Pace;

const LULL: Duration = Duration::from_secs(3);
/// The files of this many merges are gathered at a time.
pub(crate) const GATHERED_MERGES: u64 = 32;
/// A merge of fewer rows counts twice. It finds few of them side by side, so each more file costs it more (`journal/merge-cpu.md`).
const SPARSE_ROWS: usize = 32 << 10;
/// A merge of this many rows has its files written by all threads.
pub(crate) const HUGE_ROWS: usize = 128 << 10;

/// The files that a burst has left in level 0.
#[derive(Default)]
struct Pile {
    /// How many files may pile up before RocksDB chooses for itself what to compact. Commits leave files too.
    allowed: u64,
    /// At least as many as are from before the burst, or have been gathered.
    old: Option<u64>,
    /// How many merges the others are from.
    merges: u64,
}

impl Pile {
    /// The pace for a merge of these `rows` that finds `present` files.
    fn add(&mut self, rows: usize, threads: usize, present: u64, is_compacting: bool) -> Pace {
        // Besides its rows, a merge leaves its heads, the memtable and the rounds in which it catches up.
        let files_each = if rows < HUGE_ROWS {
            3
        } else {
            threads.min(8) as u64 + 4
        };
        self.allowed = self.allowed.max(files_each * GATHERED_MERGES);
        let (files, old) = (self.allowed, self.old.unwrap_or(present).min(present));
        let newest = present - old;
        let is_due = self.merges >= GATHERED_MERGES && newest > 2 && !is_compacting;
        if is_due {
            self.merges = 0;
        }
        self.merges += if rows < SPARSE_ROWS { 2 } else { 1 };
        // A flush may come before RocksDB counts the newest, and one more file is then left.
        self.old = Some(if is_due { old + 2 } else { old });
        if is_due {
            Pace::Gathering {
                files,
                newest,
                present,
            }
        } else if present < files {
            Pace::Held { files }
        } else {
            Pace::Deferred { files }
        }
    }
}

#[derive(Default)]
pub(crate) struct DeferredCompaction {
    burst: Arc<Burst>,
    /// Ends the burst, and then itself.
    watcher: Mutex<Option<JoinHandle<()>>>,
}

/// The state of the current burst of merges, if there is one.
#[derive(Default)]
pub(crate) struct Burst {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// It is the usual one between bursts.
    pace: Pace,
    pile: Pile,
    running_merges: usize,
    last_activity: Option<Instant>,
    is_closing: bool,
}

/// Keeps the burst going until it is dropped.
pub(crate) struct RunningMerge<'a>(&'a Burst);

impl DeferredCompaction {
    /// Begins or joins a burst, for a merge of this many `rows` on up to so many `threads`.
    pub(crate) fn begin_merge(
        &self,
        engine: &Arc<Engine>,
        rows: usize,
        threads: usize,
    ) -> RunningMerge<'_> {
        let mut state = self.burst.state.lock();
        state.running_merges += 1;
        if state.pace == Pace::Usual {
            let (burst, own_engine) = (self.burst.clone(), engine.clone());
            let watcher = std::thread::Builder::new()
                .name("merge-burst".into())
                .spawn(move || burst.watch(&own_engine));
            // Without a thread to end it, there is no burst.
            let Ok(watcher) = watcher else {
                return RunningMerge(&self.burst);
            };
            *self.watcher.lock() = Some(watcher);
        }
        let pace = state.pile.add(
            rows,
            threads,
            engine.level_0_files(),
            engine.is_compacting(),
        );
        if pace != state.pace {
            engine.set_pace(pace);
            state.pace = pace;
        }
        RunningMerge(&self.burst)
    }

    /// Begins or prolongs a burst, for rows that are yet to be merged.
    pub(crate) fn expect_merge(&self, engine: &Arc<Engine>, threads: usize) {
        self.burst.prolong();
        if self.burst.state.lock().pace == Pace::Usual {
            self.begin_merge(engine, 0, threads);
        }
    }

    pub(crate) fn burst(&self) -> Arc<Burst> {
        Arc::clone(&self.burst)
    }
}

impl Burst {
    /// Notes that another large merge is on its way. This does not begin a burst.
    pub(crate) fn prolong(&self) {
        self.state.lock().last_activity = Some(Instant::now());
    }

    fn watch(&self, engine: &Engine) {
        let mut state = self.state.lock();
        while !state.is_closing {
            // Commits leave files too, and one merge can take minutes.
            if let Pace::Held { files } = state.pace
                && engine.level_0_files() >= files
            {
                state.pace = Pace::Deferred { files };
                engine.set_pace(state.pace);
            }
            match state.last_activity.filter(|_| state.running_merges == 0) {
                Some(last) if last.elapsed() >= LULL => {
                    (state.pace, state.pile) = Default::default();
                    engine.set_pace(Pace::Usual);
                    return;
                }
                Some(last) => _ = self.changed.wait_until(&mut state, last + LULL),
                None => _ = self.changed.wait_for(&mut state, LULL),
            }
        }
    }
}

impl Drop for RunningMerge<'_> {
    fn drop(&mut self) {
        let mut state = self.0.state.lock();
        state.running_merges -= 1;
        state.last_activity = Some(Instant::now());
        self.0.changed.notify_all();
    }
}

impl Drop for DeferredCompaction {
    /// The watcher would keep the data directory locked.
    fn drop(&mut self) {
        self.burst.state.lock().is_closing = true;
        self.burst.changed.notify_all();
        if let Some(watcher) = self.watcher.get_mut().take() {
            _ = watcher.join();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_gathers_each_of_its_files_once_and_no_older_one() {
        let (mut pile, mut present, mut fresh, mut gatherings) = (Pile::default(), 4, 0, 0);
        for _ in 0..=4 * GATHERED_MERGES {
            if let Pace::Gathering { newest, .. } = pile.add(HUGE_ROWS, 8, present, false) {
                assert!((fresh - 1..=fresh).contains(&newest));
                (present, fresh, gatherings) = (present - newest + 1, 0, gatherings + 1);
            }
            (present, fresh) = (present + 11, fresh + 11);
            assert!(present < pile.allowed);
        }
        assert_eq!(gatherings, 4);
    }
}
