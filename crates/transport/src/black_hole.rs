//! Notices a path that has come to pass only small packets.
//!
//! Pings and acknowledgements still get through then, so the peer never seems silent, but no row
//! arrives. QUIC cannot send less than 1,200 bytes at a time to find a way, so the connection is
//! ended. A new handshake fails too, and the dialler goes over to TCP.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

/// Packets that every path must pass. Larger ones may only have met a small MTU, which QUIC finds.
const TELLING_SIZES: RangeInclusive<usize> = 200..=1252;
/// One packet is lost this often in a row by chance once in 65,000 times, at a loss of a quarter.
const ROUNDS: u32 = 8;
const LEAST_TIME: Duration = Duration::from_secs(2);

/// Follows the losses and acknowledgements of one connection.
#[derive(Clone, Debug, Default)]
pub struct BlackHole(Option<Suspicion>);

/// What has happened since a packet was lost, while none as large has been acknowledged.
#[derive(Clone, Debug)]
struct Suspicion {
    since: Instant,
    /// The largest of the packets that were lost.
    size: usize,
    /// How often a loss was followed by the acknowledgement of something smaller.
    rounds: u32,
    has_new_loss: bool,
}

impl BlackHole {
    pub fn on_lost(&mut self, bytes: usize, now: Instant) {
        if !TELLING_SIZES.contains(&bytes) {
            return;
        }
        let suspicion = self.0.get_or_insert(Suspicion {
            since: now,
            size: bytes,
            rounds: 0,
            has_new_loss: true,
        });
        suspicion.size = suspicion.size.max(bytes);
        suspicion.has_new_loss = true;
    }

    /// Takes in that so many bytes were acknowledged at once. Tells whether the path is a black hole.
    pub fn on_acknowledged(&mut self, bytes: usize, now: Instant) -> bool {
        let Some(suspicion) = &mut self.0 else {
            return false;
        };
        // What is sent again need not fill its packet to the same byte.
        if bytes >= suspicion.size - suspicion.size / 10 {
            self.0 = None;
            return false;
        }
        if std::mem::take(&mut suspicion.has_new_loss) {
            suspicion.rounds += 1;
        }
        suspicion.rounds >= ROUNDS && now >= suspicion.since + LEAST_TIME
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a black hole is found in 100 rounds of a second, in each of which these are lost.
    fn is_found(lost: impl Fn(u64) -> Vec<usize>, acknowledged: impl Fn(u64) -> usize) -> bool {
        let (mut hole, start) = (BlackHole::default(), Instant::now());
        (0..100).any(|round| {
            let now = start + Duration::from_secs(round);
            for bytes in lost(round) {
                hole.on_lost(bytes, now);
            }
            hole.on_acknowledged(acknowledged(round), now)
        })
    }

    #[test]
    fn only_repeated_loss_of_the_least_packets_is_a_black_hole() {
        assert!(is_found(|_| vec![1200], |_| 40));
        // A small MTU; heavy loss; one outage, after which there is little to say.
        assert!(!is_found(|_| vec![1472], |_| 40));
        assert!(!is_found(
            |_| vec![1200],
            |round| if round % 7 == 0 { 1200 } else { 40 }
        ));
        assert!(!is_found(
            |round| vec![1200; if round == 0 { 500 } else { 0 }],
            |_| 40
        ));
    }
}
