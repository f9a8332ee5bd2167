//! How long a handshake lasts, and how many a listener takes at once.
//!
//! A handshake is retransmitted, and may take up to [`HANDSHAKE_LIMIT`]. It ends sooner if its dialler
//! no longer waits for it, or if its listener is running out of room. s2n-quic has no call that
//! cancels one, but it lets a *supervisor* look at each connection from time to time, and close it.

use std::sync::{Arc, Weak};
use std::time::Duration;

use s2n_quic::provider::endpoint_limits::{ConnectionAttempt, Limiter, Outcome};
use s2n_quic::provider::event::{ConnectionInfo, ConnectionMeta, Subscriber, supervisor};

use super::Transport;

/// Long enough for a round trip of 7 s in which the last flight is lost once.
pub const HANDSHAKE_LIMIT: Duration = Duration::from_secs(30);
/// Until it has measured the round trip, QUIC retransmits after 3, 9 and 21 times this.
pub const ASSUMED_ROUND_TRIP: Duration = Duration::from_secs(1);
/// Just under the time to the first retransmission, so that an attempt that was dropped by then has
/// cost one packet.
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(2900);

/// Beyond this many handshakes at once, a caller must first prove that it receives at its address.
const UNPROVEN_HANDSHAKES: usize = 256;
/// Beyond this many, slow ones make way.
const SLOW_HANDSHAKES: usize = 768;
const MOST_HANDSHAKES: usize = 1024;
const MOST_CONNECTIONS: usize = 8192;

/// Held for as long as a dialler waits for its handshake.
#[derive(Default)]
pub struct Interest(Arc<()>);

impl Interest {
    /// What to give s2n-quic as the attempt's application context.
    pub fn context(&self) -> Box<Weak<()>> {
        Box::new(Arc::downgrade(&self.0))
    }
}

/// Closes the handshakes that are not worth finishing, without a word to the peer.
pub struct Supervisor;

impl Subscriber for Supervisor {
    /// The dialler's [`Interest`], or `None` on the listener's side.
    type ConnectionContext = Option<Weak<()>>;

    fn create_connection_context(
        &mut self,
        _: &ConnectionMeta,
        info: &ConnectionInfo,
    ) -> Option<Weak<()>> {
        info.application?.downcast_ref().cloned()
    }

    fn supervisor_timeout(
        &mut self,
        _: &mut Option<Weak<()>>,
        _: &ConnectionMeta,
        context: &supervisor::Context,
    ) -> Option<Duration> {
        context.is_handshaking.then_some(SUPERVISION_INTERVAL)
    }

    fn on_supervisor_timeout(
        &mut self,
        interest: &mut Option<Weak<()>>,
        _: &ConnectionMeta,
        context: &supervisor::Context,
    ) -> supervisor::Outcome {
        let is_unwanted = match interest {
            Some(interest) => interest.strong_count() == 0,
            None => context.inflight_handshakes > SLOW_HANDSHAKES,
        };
        if context.is_handshaking && is_unwanted {
            supervisor::Outcome::ImmediateClose {
                reason: "the handshake was given up",
            }
        } else {
            supervisor::Outcome::Continue
        }
    }
}

/// Keeps a flood of handshakes from exhausting the node.
pub struct Doorman {
    most_connections: usize,
}

impl Doorman {
    pub fn new(transport: Transport) -> Doorman {
        let most_connections = match transport {
            Transport::Udp => MOST_CONNECTIONS,
            // Each WebSocket has a listener of its own.
            Transport::Tcp => 1,
        };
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
