//! Keeping a thread alive that a node cannot do without.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::time::Duration;

/// So that a panic which comes again at once does not fill the log.
const PAUSE: Duration = Duration::from_secs(1);

/// Runs `work`, and starts it again whenever it panics. The panic's hook has logged why.
pub fn restart_after_panics<T>(mut work: impl FnMut() -> T) -> T {
    loop {
        match catch_unwind(AssertUnwindSafe(&mut work)) {
            Ok(outcome) => return outcome,
            Err(_) => std::thread::sleep(PAUSE),
        }
    }
}
