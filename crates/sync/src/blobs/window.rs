//! How many bytes to ask one peer for ahead of their arrival.
//!
//! Too few leave the link idle. Too many wait in the sender's buffers, where they cannot be taken
//! back when rows or a query's attachment should go first. So the window follows what the path
//! holds: its rate times its round trip, both measured from the reads themselves, whatever the
//! transport.

use std::time::{Duration, Instant};

use siding_store::BLOB_BLOCK_BYTES;

use super::message::MAX_READ_BYTES;

const FIRST_BYTES: u64 = 128 << 10;
const LEAST_BYTES: u64 = 2 * BLOB_BLOCK_BYTES;
const MOST_BYTES: u64 = 8 << 20;
/// On a lossy link nearly every round trip has a lost packet, and all behind it waits for the
/// retransmission. That takes a read to about three round trips, and the fourth lets the window
/// grow.
const ROUND_TRIPS: u32 = 4;
/// For the disks at both ends.
const SLACK: Duration = Duration::from_millis(50);
/// Smaller slices lose less to a break, and larger ones spend less on proofs.
const READS_IN_A_WINDOW: u64 = 8;
/// A blob changes links only if the rest of it would take longer than this, and for one that may be so many times as fast.
const LONG_READ: Duration = Duration::from_secs(10);
const FAR_FASTER: f64 = 3.0;
/// A link that has been idle for this long may have any rate by now.
const RATE_LIFE: Duration = Duration::from_secs(40);

#[derive(Default)]
pub(super) struct Window {
    /// Bytes a second.
    rate: f64,
    shortest_trip: Option<Duration>,
    delivered: u64,
    measured_at: Option<Instant>,
}

/// How things stood when a read was sent.
#[derive(Clone, Copy)]
pub(super) struct Departure {
    at: Instant,
    delivered: u64,
    /// If the window was mostly empty, a low rate says nothing about the path.
    was_busy: bool,
}

impl Window {
    pub(super) fn bytes(&self) -> u64 {
        let Some(trip) = self.shortest_trip else {
            return FIRST_BYTES;
        };
        let bytes = self.rate * (trip * ROUND_TRIPS + SLACK).as_secs_f64();
        (bytes as u64).clamp(LEAST_BYTES, MOST_BYTES)
    }

    /// How much the next read should ask for: whole blocks.
    pub(super) fn read_bytes(&self) -> u64 {
        let blocks = self.bytes() / READS_IN_A_WINDOW / BLOB_BLOCK_BYTES;
        (blocks.max(1) * BLOB_BLOCK_BYTES).min(MAX_READ_BYTES)
    }

    /// Whether the `other` link should go on with a blob of which this one has `bytes` left. One whose rate is unknown gets a
    /// trial, and loses the blob again by the same rule.
    pub(super) fn yields_to(&self, other: &Self, bytes: u64, now: Instant) -> bool {
        self.known_rate(now).is_some_and(|rate| {
            bytes as f64 > rate * LONG_READ.as_secs_f64()
                && (other.known_rate(now)).is_none_or(|theirs| theirs > FAR_FASTER * rate)
        })
    }

    fn known_rate(&self, now: Instant) -> Option<f64> {
        let is_fresh = self.measured_at.is_some_and(|at| now < at + RATE_LIFE);
        is_fresh.then_some(self.rate)
    }

    pub(super) fn depart(&self, in_flight: u64, now: Instant) -> Departure {
        Departure {
            at: now,
            delivered: self.delivered,
            was_busy: 2 * in_flight >= self.bytes(),
        }
    }

    pub(super) fn note_arrival(&mut self, departure: Departure, bytes: u64, now: Instant) {
        self.delivered += bytes;
        self.measured_at = Some(now);
        let trip = now.saturating_duration_since(departure.at);
        let trip = trip.max(Duration::from_millis(1));
        self.shortest_trip = Some(self.shortest_trip.map_or(trip, |known| known.min(trip)));
        let rate = (self.delivered - departure.delivered) as f64 / trip.as_secs_f64();
        if rate > self.rate {
            self.rate = rate;
        } else if departure.was_busy {
            self.rate = 0.9 * self.rate + 0.1 * rate;
        }
    }
}
