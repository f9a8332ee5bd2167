//! On a tablet that is short of processor time, large frames are decoded and encoded before anything is merged.
//!
//! Otherwise a merge's threads leave the decoder too little to keep up with the link. Each merge then finds little that has arrived,
//! and many small merges cost far more than a few large ones (`journal/decoding-first.md`). With a core to spare, a pause would
//! only leave that idle. So it goes by the share of a core that the last frames were given. A depot has `sync/src/apply/rush.rs`.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_platform::machine::thread_time;

use crate::node::Node;

/// Frames that get less than this share of a core are starved.
const ENOUGH: f64 = 2.0 / 3.0;

/// How long the last frames took. Each counts half as much as the next.
#[derive(Default)]
pub(crate) struct FrameTimes(Mutex<Times>);

#[derive(Default)]
struct Times {
    computing: Duration,
    in_all: Duration,
}

impl FrameTimes {
    fn note(&self, computing: Duration, in_all: Duration) {
        let mut times = self.0.lock();
        times.computing = times.computing / 2 + computing;
        times.in_all = times.in_all / 2 + in_all;
    }

    fn are_starved(&self) -> bool {
        let times = self.0.lock();
        times.computing < times.in_all.mul_f64(ENOUGH)
    }
}

impl Node {
    /// Runs `work`, which decodes or encodes a large frame on this thread.
    pub fn before_merges<T>(&self, work: impl FnOnce() -> T) -> T {
        if self.is_depot(self.id) {
            return work();
        }
        let _paused = (self.frame_times.are_starved()).then(|| self.store.pause_merges());
        let (began, computed) = (Instant::now(), thread_time());
        let outcome = work();
        let computing = thread_time().saturating_sub(computed);
        self.frame_times.note(computing, began.elapsed());
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_short_frame_that_was_not_interrupted_does_not_end_a_shortage() {
        let (times, milliseconds) = (FrameTimes::default(), Duration::from_millis);
        assert!(!times.are_starved());
        times.note(milliseconds(100), milliseconds(200));
        assert!(times.are_starved());
        times.note(milliseconds(10), milliseconds(10));
        assert!(times.are_starved());
        times.note(milliseconds(100), milliseconds(100));
        assert!(!times.are_starved());
    }
}
