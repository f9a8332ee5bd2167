//! Putting compaction off while peers' backlogs are being merged.
//!
//! Compacting after each merge rewrites the same rows over and over, on the cores that the
//! returning tablets are waiting for. So during a burst of large merges, files are left to pile up,
//! and are then compacted many at a time. Reads are slower meanwhile.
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
    /// It is the usual one between bursts, and only gets slower during one.
    pace: Pace,
    running_merges: usize,
    last_activity: Option<Instant>,
    is_closing: bool,
}

/// Keeps the burst going until it is dropped.
pub(crate) struct RunningMerge<'a>(&'a Burst);

impl DeferredCompaction {
    /// Begins or joins a burst, for a merge that calls for this `pace`.
    pub(crate) fn begin_merge(&self, engine: &Arc<Engine>, pace: Pace) -> RunningMerge<'_> {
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
        if pace > state.pace {
            engine.set_pace(pace);
            state.pace = pace;
        }
        RunningMerge(&self.burst)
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
            match state.last_activity.filter(|_| state.running_merges == 0) {
                Some(last) if last.elapsed() >= LULL => {
                    state.pace = Pace::Usual;
                    engine.set_pace(Pace::Usual);
                    return;
                }
                Some(last) => _ = self.changed.wait_until(&mut state, last + LULL),
                None => self.changed.wait(&mut state),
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
