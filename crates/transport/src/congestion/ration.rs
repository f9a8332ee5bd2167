//! The window of one sender in a crowd.
//!
//! Seventy-five tablets on one access point have room for four or five packets each. Windows that small wait for the receiver's timer,
//! unless a loss calls for an acknowledgement at once. So on a short path the rounds that lose are the *quick* ones, and an
//! [overflow](super::overflow) passes for a radio's loss. The ration goes by the share of lost packets instead, and settles where that
//! is more than a local network loses by itself. journal/congestion.md has what else was tried.

use std::time::Duration;

use super::PACKET;

/// In a longer round trip the timer hides no queue, and a radio may well lose this much.
pub const LONGEST_TRIP: Duration = Duration::from_millis(75);

const LEAST_RATION: f64 = 3.0 * PACKET;
/// A ration begins this far above the window, so that a few losses change nothing, and ends once it is back there.
const HEADROOM: f64 = 8.0 * PACKET;
/// The share of losses at which a large ration stays as it is. The least one bears this much more, which evens senders out.
const STEADY_LOSS: f64 = 0.025;
const LEAST_RATIONS_LOSS: f64 = 0.045;
/// What a lost byte takes off. A loss with no queue to be seen counts too, since a latecomer may never have seen the queue empty.
const PENALTY: f64 = 0.5;
const PENALTY_WITHOUT_QUEUE: f64 = 0.2;

/// A limit on the window in bytes, if there have been losses of late.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ration(Option<f64>);

impl Ration {
    /// Takes in an acknowledgement, and returns what is left of `window`.
    pub fn on_ack(&mut self, bytes: usize, window: f64) -> f64 {
        if let Some(ration) = &mut self.0 {
            let steady_loss = STEADY_LOSS + LEAST_RATIONS_LOSS * LEAST_RATION / *ration;
            *ration += PENALTY * steady_loss * bytes as f64;
        }
        self.0.take_if(|ration| *ration > window + HEADROOM);
        self.0.map_or(window, |ration| window.min(ration))
    }

    pub fn on_loss(&mut self, bytes: u32, window: f64, has_queue: bool) {
        let penalty = if has_queue {
            PENALTY
        } else {
            PENALTY_WITHOUT_QUEUE
        };
        let ration = self.0.unwrap_or(window + HEADROOM);
        self.0 = Some(LEAST_RATION.max(ration - penalty * f64::from(bytes)));
    }
}
