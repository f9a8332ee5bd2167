//! A thread that works for a node for as long as that runs.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use parking_lot::{Condvar, Mutex};
use siding_store::{STACK_BYTES, Store, restart_after_panics};

/// Dropping it tells the thread to end.
pub struct Chore(Bell);

impl Chore {
    /// `work` should return soon after its bell is stopped. It is started again if it panics.
    pub fn start(name: &str, work: impl Fn(&Bell) + Send + 'static) -> Result<Self> {
        let chore = Self(Bell::default());
        let bell = chore.0.clone();
        let unless_stopped = move || {
            if !bell.is_stopped() {
                work(&bell);
            }
        };
        let thread = std::thread::Builder::new()
            .name(name.into())
            .stack_size(STACK_BYTES);
        thread.spawn(|| restart_after_panics(unless_stopped))?;
        Ok(chore)
    }

    /// The same, with a bell that rings at every change of the store.
    pub fn follow_changes(
        name: &str,
        store: &Arc<Store>,
        work: impl Fn(&Store, &Bell) + Send + 'static,
    ) -> Result<Self> {
        let own_store = store.clone();
        let chore = Self::start(name, move |bell| work(&own_store, bell))?;
        let bell = chore.0.clone();
        store.listen(move |_| bell.ring());
        Ok(chore)
    }
}

impl Drop for Chore {
    fn drop(&mut self) {
        let shared = &self.0.0;
        shared.state.lock().is_stopped = true;
        shared.stopped.notify_one();
        self.0.ring();
    }
}

/// What a chore waits on. No wait lasts once it is stopped.
#[derive(Clone, Default)]
pub struct Bell(Arc<Shared>);

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    rung: Condvar,
    /// Apart from `rung`, so that commits do not wake a chore that is pausing.
    stopped: Condvar,
}

#[derive(Default)]
struct State {
    has_rung: bool,
    is_stopped: bool,
}

impl Bell {
    pub fn ring(&self) {
        self.0.state.lock().has_rung = true;
        self.0.rung.notify_one();
    }

    pub fn is_stopped(&self) -> bool {
        self.0.state.lock().is_stopped
    }

    /// Waits until the bell has rung since the last wait, but no longer than `patience`. Tells whether it has.
    pub fn wait(&self, patience: Duration) -> bool {
        let mut state = self.0.state.lock();
        let is_quiet = |state: &mut State| !state.has_rung && !state.is_stopped;
        self.0.rung.wait_while_for(&mut state, is_quiet, patience);
        std::mem::take(&mut state.has_rung)
    }

    pub fn pause(&self, time: Duration) {
        let mut state = self.0.state.lock();
        self.0
            .stopped
            .wait_while_for(&mut state, |state| !state.is_stopped, time);
    }
}
