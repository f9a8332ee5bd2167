//! Tells the losses of a full queue from those of a radio.
//!
//! A radio loses packets at any time. A queue loses them only while it is full, and the round trip
//! is then as long as it gets. So rounds with a shorter queue show what the link loses by itself,
//! and a queue has overflowed once the rounds with the longest have lost clearly more than that.
//! The test is a cumulative sum (Page's CUSUM). On a clean link one loss passes it, as it must if
//! we are to yield whenever TCP does. On a link that loses 1%, TCP is held back by that alone.

use std::time::Duration;

/// A queue counts as full from this share of the longest that was seen lately.
const FULL_SHARE: f64 = 0.7;
/// Anything shorter may be a thread that woke late.
const LEAST_QUEUE: Duration = Duration::from_millis(3);
/// For about so many seconds the longest queue is remembered.
const QUEUE_MEMORY: f64 = 60.0;
/// Over about so many packets the link's own loss is measured.
const LOSS_MEMORY: f64 = 3000.0;
/// Until it is measured, the link is taken to have lost one packet in so many. That guess fades
/// over [`PRIOR_MEMORY`] packets.
const PRIOR_PACKETS: f64 = 100.0;
const PRIOR_MEMORY: f64 = 500.0;
/// An overflow is half a loss in excess, and one more for each tenth of a percent that the link
/// loses by itself, up to this many.
const GREATEST_THRESHOLD: f64 = 10.0;

#[derive(Clone, Debug)]
pub struct OverflowDetector {
    /// The mean round trip of the previous round, in seconds.
    previous_trip: f64,
    /// The longest mean round trip that has lasted for two rounds. It fades.
    longest_trip: f64,
    /// The packets of rounds whose queue was not full, and the lost ones among them. Both fade.
    calm_packets: f64,
    calm_losses: f64,
    /// What is left of the guess.
    prior_losses: f64,
    /// The losses at a full queue that the link's own loss does not explain.
    excess_losses: f64,
}

impl OverflowDetector {
    pub fn new() -> Self {
        Self {
            previous_trip: 0.0,
            longest_trip: 0.0,
            calm_packets: 0.0,
            calm_losses: 0.0,
            prior_losses: 1.0,
            excess_losses: 0.0,
        }
    }

    /// Takes in a round, and tells whether the queue has overflowed. `packets` includes `losses`.
    pub fn on_round(&mut self, is_full: bool, packets: f64, losses: f64) -> bool {
        let fading = (-packets / LOSS_MEMORY).exp();
        self.calm_packets *= fading;
        self.calm_losses *= fading;
        self.prior_losses *= (-packets / PRIOR_MEMORY).exp();
        if !is_full {
            self.calm_packets += packets;
            self.calm_losses += losses;
            self.excess_losses /= 2.0;
            return false;
        }

        let own_loss = (self.calm_losses + self.prior_losses) / (self.calm_packets + PRIOR_PACKETS);
        self.excess_losses = (self.excess_losses + losses - 2.0 * own_loss * packets).max(0.0);
        let threshold = (0.5 + 1000.0 * own_loss).min(GREATEST_THRESHOLD);
        if self.excess_losses < threshold {
            return false;
        }
        self.excess_losses = 0.0;
        true
    }

    /// Takes in a round's mean round trip, and tells whether its queue was as long as they get.
    pub fn is_longest_queue(&mut self, shortest_trip: Duration, mean_trip: Duration) -> bool {
        let (shortest_trip, mean_trip) = (shortest_trip.as_secs_f64(), mean_trip.as_secs_f64());
        let previous_trip = std::mem::replace(&mut self.previous_trip, mean_trip);
        let lasting_trip = mean_trip.min(previous_trip);
        let lead = (self.longest_trip - lasting_trip).max(0.0);
        self.longest_trip = lasting_trip + lead * (-mean_trip / QUEUE_MEMORY).exp();

        // A loss is found a little after its neighbours' acknowledgements, so perhaps a round late.
        let queue = mean_trip.max(previous_trip) - shortest_trip;
        let longest_queue = self.longest_trip - shortest_trip;
        queue >= LEAST_QUEUE.as_secs_f64() && queue >= FULL_SHARE * longest_queue
    }
}
