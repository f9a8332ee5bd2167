//! Putting compaction off while peers' backlogs are being merged.
//!
//! Compacting after each publish rewrites the same rows over and over, on the cores that the returning tablets are waiting for.
//! So during a *rush* of large merges, files are left to pile up and are then merged many at a time. Reads are slower meanwhile.
//! When no large merge has come for a few seconds, the usual pace is back and tidies up.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::rocks::engine::Engine;
use crate::rocks::tuning::Pace;

const LULL: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(crate) struct DeferredCompaction {
    state: Arc<(Mutex<State>, Condvar)>,
    /// Ends the rush, and then itself.
    watcher: Mutex<Option<JoinHandle<()>>>,
}

#[derive(Default)]
struct State {
    is_on: bool,
    merges: usize,
    last_merge: Option<Instant>,
    is_closing: bool,
}

/// Keeps the rush on.
pub(crate) struct Rushing<'a>(&'a DeferredCompaction);

impl DeferredCompaction {
    /// For a merge that writes up to this many `files`.
    pub(crate) fn join(&self, engine: &Arc<Engine>, files: usize) -> Rushing<'_> {
        let mut state = self.state.0.lock();
        state.merges += 1;
        if !state.is_on {
            let (shared, own_engine) = (self.state.clone(), engine.clone());
            let watcher = std::thread::Builder::new()
                .name("rush".into())
                .spawn(move || watch(&shared, &own_engine));
            // Without a thread to end it, there is no rush.
            if let Ok(watcher) = watcher {
                engine.set_pace(Pace::Deferred { files });
                (state.is_on, *self.watcher.lock()) = (true, Some(watcher));
            }
        }
        Rushing(self)
    }
}

fn watch((state, changed): &(Mutex<State>, Condvar), engine: &Engine) {
    let mut state = state.lock();
    while !state.is_closing {
        match state.last_merge.filter(|_| state.merges == 0) {
            Some(last) if last.elapsed() >= LULL => {
                state.is_on = false;
                return engine.set_pace(Pace::Usual);
            }
            Some(last) => _ = changed.wait_until(&mut state, last + LULL),
            None => changed.wait(&mut state),
        }
    }
}

impl Drop for Rushing<'_> {
    fn drop(&mut self) {
        let (state, changed) = &*self.0.state;
        let mut state = state.lock();
        (state.merges, state.last_merge) = (state.merges - 1, Some(Instant::now()));
        changed.notify_all();
    }
}

impl Drop for DeferredCompaction {
    /// The watcher would keep the folder locked.
    fn drop(&mut self) {
        self.state.0.lock().is_closing = true;
        self.state.1.notify_all();
        self.watcher
            .get_mut()
            .take()
            .into_iter()
            .for_each(|watcher| _ = watcher.join());
    }
}
