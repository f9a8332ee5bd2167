//! Lets a blocking thread sleep until something has happened.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};

/// Counts events, so that one which comes between looking and waiting is not missed.
#[derive(Default)]
pub(crate) struct Signal {
    count: Mutex<u64>,
    raised: Condvar,
}

impl Signal {
    pub fn count(&self) -> u64 {
        *self.count.lock()
    }

    pub fn raise(&self) {
        *self.count.lock() += 1;
        self.raised.notify_all();
    }

    /// Returns once the count is no longer `seen`, or after `timeout`.
    pub fn wait(&self, seen: u64, timeout: Duration) {
        self.raised
            .wait_while_for(&mut self.count.lock(), |count| *count == seen, timeout);
    }
}
