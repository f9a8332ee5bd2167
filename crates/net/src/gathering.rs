//! Has the thread that handles packets take several at a time, while a [starved](crate::precedence) tablet downloads.
//!
//! Waking for each packet of a 5 Mbit/s link took a sixth of a quarter of a core, nearly all of it for the wake itself
//! (`journal/decoding-first.md`). So the thread rests a moment whenever it has run out of work, and finds more afterwards.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use siding_platform::machine::rough_milliseconds;

const REST: Duration = Duration::from_millis(10);
/// On a shorter path that would slow the sender down.
const ROUND_TRIP_MIN: Duration = REST.saturating_mul(10);
/// Longer than a good link takes for the next frame.
const MILLISECONDS_AFTER_A_FRAME: u64 = 2000;

/// Until when packets are gathered, in [`rough_milliseconds`].
#[derive(Default)]
pub(crate) struct Gathering(AtomicU64);

impl Gathering {
    /// Takes in that a starved tablet has received a large frame over a path with this `round_trip`.
    pub fn note_frame(&self, round_trip: Duration) {
        if round_trip >= ROUND_TRIP_MIN {
            let until = rough_milliseconds() + MILLISECONDS_AFTER_A_FRAME;
            self.0.store(until, Relaxed);
        }
    }

    /// The thread calls this before it waits for the next packet.
    pub fn rest(&self) {
        if rough_milliseconds() < self.0.load(Relaxed) {
            std::thread::sleep(REST);
        }
    }
}
