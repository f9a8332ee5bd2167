//! Says on standard error how long work is getting on.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

const INTERVAL: Duration = Duration::from_secs(5);

/// One step of a run. It prints a line when it starts, every few seconds, and when it is dropped.
pub(crate) struct Progress {
    what: String,
    total: u64,
    started: Instant,
    /// How much is done, and when that was last printed.
    state: Mutex<(u64, Instant)>,
}

impl Progress {
    pub(crate) fn start(what: impl Into<String>, total: u64) -> Self {
        let what = what.into();
        eprintln!("{what} ...");
        Self {
            what,
            total,
            started: Instant::now(),
            state: Mutex::new((0, Instant::now())),
        }
    }

    pub(crate) fn advance(&self, amount: u64) {
        let (done, printed) = &mut *self.state.lock();
        *done += amount;
        if printed.elapsed() >= INTERVAL {
            *printed = Instant::now();
            eprintln!(
                "{}: {done} of {} after {:.0?}",
                self.what,
                self.total,
                self.started.elapsed()
            );
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        eprintln!(
            "{}: {} of {} in {:.1?}",
            self.what,
            self.state.lock().0,
            self.total,
            self.started.elapsed()
        );
    }
}
