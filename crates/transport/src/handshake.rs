//! How long a handshake lasts, and how many a listener takes at once.
//!
//! A handshake is retransmitted, and may take up to [`HANDSHAKE_LIMIT`]. It ends sooner if its dialler
//! no longer waits for it, or if its listener is running out of room. s2n-quic has no call that
//! cancels one, but it lets our [`Meters`](crate::meter::Meters) look at each from time to time, and close it.

use std::time::Duration;

use s2n_quic::provider::endpoint_limits::{ConnectionAttempt, Limiter, Outcome};

/// Long enough for a round trip of 15 s in which the last flight is lost once.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(60);
/// Where no probe has measured the round trip, QUIC retransmits after 3, 9 and 21 times this.
pub const ASSUMED_ROUND_TRIP: Duration = Duration::from_secs(1);
/// Just under the time to a listener's first retransmission.
pub const SUPERVISION_INTERVAL: Duration = Duration::from_millis(2900);

/// Beyond this many handshakes at once, a caller must first prove that it receives at its address.
const UNPROVEN_HANDSHAKES: usize = 256;
/// Beyond this many, slow ones make way.
pub const SLOW_HANDSHAKES: usize = 768;
const MOST_HANDSHAKES: usize = 1024;
const MOST_CONNECTIONS: usize = 8192;

/// Keeps a flood of handshakes from exhausting the node.
pub struct Doorman {
    most_connections: usize,
}

impl Doorman {
    pub fn new(is_piped: bool) -> Doorman {
        // Each pipe has a listener of its own.
        let most_connections = if is_piped { 1 } else { MOST_CONNECTIONS };
        Doorman { most_connections }
    }
}

impl Limiter for Doorman {
    fn on_connection_attempt(&mut self, attempt: &ConnectionAttempt) -> Outcome {
        if attempt.inflight_handshakes >= MOST_HANDSHAKES
            || attempt.connection_count >= self.most_connections
        {
            Outcome::drop()
        } else if attempt.inflight_handshakes >= UNPROVEN_HANDSHAKES {
            Outcome::retry()
        } else {
            Outcome::allow()
        }
    }
}
