//! Having a peer's large merge leave the processor to other work for a while.
//!
//! It pauses between chunks, and only before it begins to catch up, so it holds nothing but the large turn. It goes on as soon as
//! anything waits for that.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

/// A merge pauses only until so long after it began, so that a backlog without end still shows in steps.
pub(crate) const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Pause {
    state: Mutex<State>,
    ended: Condvar,
}

#[derive(Default)]
struct State {
    requests: usize,
    /// How many wait for the large turn.
    waiters: usize,
}

impl State {
    fn is_paused(&self) -> bool {
        self.requests > 0 && self.waiters == 0
    }
}

/// See [`Store::pause_merges`](crate::Store::pause_merges).
pub struct PausedMerges<'a>(&'a Pause);

impl Drop for PausedMerges<'_> {
    fn drop(&mut self) {
        self.0.update(|state| state.requests -= 1);
    }
}

impl Pause {
    pub(crate) fn request(&self) -> PausedMerges<'_> {
        self.update(|state| state.requests += 1);
        PausedMerges(self)
    }

    /// Runs `wait`, which waits for the large turn. No merge pauses meanwhile.
    pub(crate) fn lifted_during<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.update(|state| state.waiters += 1);
        let turn = wait();
        self.update(|state| state.waiters -= 1);
        turn
    }

    /// Waits while merges are paused, but not beyond `deadline`. A change that never pauses has none.
    pub(crate) fn give_way(&self, deadline: Option<Instant>) {
        if let Some(deadline) = deadline {
            let state = &mut self.state.lock();
            (self.ended).wait_while_until(state, |it| it.is_paused(), deadline);
        }
    }

    fn update(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state.lock();
        change(&mut state);
        if !state.is_paused() {
            self.ended.notify_all();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pause_lasts_until_its_deadline_and_no_longer() {
        let (pause, deadline) = (Pause::default(), Instant::now() + Duration::from_millis(20));
        let _paused = pause.request();
        pause.give_way(Some(deadline));
        assert!(Instant::now() >= deadline);
    }
}
