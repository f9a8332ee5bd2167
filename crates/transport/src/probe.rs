//! The tiny datagrams that travel beside QUIC's, and when they are sent.
//!
//! With its headers a QUIC ping and its acknowledgement cost 130 bytes, and a handshake's first
//! packet 1,228. A probe costs 32, so a node can afford to look for its peer all day.
//!
//! ```text
//! keepalive, probe, answer:  | kind: u8 | tag: u16 | number: u8 |
//! gone:                      | kind: u8 | the route id that a QUIC packet named: 6 bytes |
//! challenge, echo:           | kind: u8 | the listener's route id: 6 bytes | nonce: u64 |
//! a tunnel's datagram:       | kind: u8 | hop id: u64 | the datagram |
//! ```
//!
//! QUIC always sets one of the top two bits of its first byte, and no kind does. A reply is never
//! larger than what caused it, has nothing in it that its cause did not, and is never replied to.
//! A challenge is no such reply: only an authentic QUIC packet, which is larger, causes one.
//!
//! None of these is authenticated, so none decides anything. They only say when it is worth
//! sending a QUIC packet, whose fate then does. An echo only completes a move that an authentic packet began.

use std::collections::VecDeque;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use crate::route_id::{RouteId, Tag};

/// How often an absent peer is probed: 1.3 wake-ups a second, and 42 bytes on IPv4.
pub const TICK: Duration = Duration::from_millis(768);
/// Most outages are brief, so probes are more frequent at first.
const EAGER_PERIOD: Duration = Duration::from_secs(3);
const EAGER_INTERVAL: Duration = Duration::from_millis(160);
/// Answers count for over a minute, which is longer than any queue.
const REMEMBERED_PROBES: usize = 128;
/// The number of every keepalive, and of no probe.
pub const KEEPALIVE_NUMBER: u8 = 0;

/// The first multiple of `period` after `time`, counted from a moment that the whole process shares.
///
/// So all of a node's peers cost it one wake-up between them. The moment is when the process first
/// asked, so no two nodes are in step.
pub fn next_multiple(time: Instant, period: Duration) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let passed = time.saturating_duration_since(*ORIGIN).as_nanos();
    let next = (passed / period.as_nanos() + 1) * period.as_nanos();
    *ORIGIN + Duration::from_nanos(next as u64)
}

/// Names one [hop](crate::Hop) of a tunnel. It is random.
pub type HopId = u64;

const HOP_KIND: u8 = 8;

/// A tunnel's `datagram`, as it crosses the hop `id`.
pub fn wrap(id: HopId, datagram: &[u8]) -> Vec<u8> {
    [&[HOP_KIND], &id.to_be_bytes()[..], datagram].concat()
}

/// The reverse of [`wrap`], or `None` for any other datagram.
pub fn unwrap(datagram: &[u8]) -> Option<(HopId, &[u8])> {
    let (id, inner) = datagram.strip_prefix(&[HOP_KIND])?.split_first_chunk()?;
    Some((HopId::from_be_bytes(*id), inner))
}

/// A datagram that is neither QUIC's nor a tunnel's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signal {
    /// "I am still here." It keeps a NAT's binding, and is answered only if it is not known.
    Keepalive(Tag),
    /// "Are you there?"
    Probe(Tag, u8),
    /// "Yes." It `is_known` if there is a connection with this tag at the asker's address.
    Answer {
        tag: Tag,
        number: u8,
        is_known: bool,
    },
    /// "I have no such connection", as after a restart.
    Gone(RouteId),
    /// "Are you really at this address?" A listener sends nothing else there until it has the echo.
    Challenge(RouteId, u64),
    /// "Yes, and here is the proof."
    Echo(RouteId, u64),
}

impl Signal {
    /// Whether a datagram is one of these rather than QUIC's.
    pub fn is_signal(datagram: &[u8]) -> bool {
        datagram.first().is_none_or(|first| first & 0xc0 == 0)
    }

    pub fn decode(datagram: &[u8]) -> Option<Signal> {
        if let [5, id @ ..] = datagram {
            return Some(Signal::Gone(RouteId(id.try_into().ok()?)));
        }
        if let [kind @ (6 | 7), rest @ ..] = datagram {
            let (id, nonce) = rest.split_first_chunk()?;
            let (id, nonce) = (RouteId(*id), u64::from_be_bytes(nonce.try_into().ok()?));
            return Some(match kind {
                6 => Signal::Challenge(id, nonce),
                _ => Signal::Echo(id, nonce),
            });
        }
        let [kind, high, low, number] = datagram.try_into().ok()?;
        let tag = Tag::from_be_bytes([high, low]);
        match kind {
            1 => Some(Signal::Keepalive(tag)),
            2 => Some(Signal::Probe(tag, number)),
            3 | 4 => Some(Signal::Answer {
                tag,
                number,
                is_known: kind == 3,
            }),
            _ => None,
        }
    }

    pub fn encode(self) -> Vec<u8> {
        let (kind, tag, number) = match self {
            Signal::Keepalive(tag) => (1, tag, KEEPALIVE_NUMBER),
            Signal::Probe(tag, number) => (2, tag, number),
            Signal::Answer {
                tag,
                number,
                is_known,
            } => (if is_known { 3 } else { 4 }, tag, number),
            Signal::Gone(id) => return [&[5], &id.0[..]].concat(),
            Signal::Challenge(id, nonce) => {
                return [&[6], &id.0[..], &nonce.to_be_bytes()].concat();
            }
            Signal::Echo(id, nonce) => return [&[7], &id.0[..], &nonce.to_be_bytes()].concat(),
        };
        let [high, low] = tag.to_be_bytes();
        vec![kind, high, low, number]
    }
}

/// A series of probes, which goes on until one is answered.
#[derive(Default)]
pub struct Probes {
    /// The numbers of the series so far and when each was sent, oldest first.
    sent: VecDeque<(u8, Instant)>,
    /// It goes on counting across series, so that a late answer is not taken for a new one.
    last_number: u8,
    eager_until: Option<Instant>,
}

impl Probes {
    pub fn have_begun(&self) -> bool {
        !self.sent.is_empty()
    }

    /// When the next probe of a series that has begun is due.
    pub fn next_due(&self, round_trip: Duration) -> Option<Instant> {
        let (_, last) = *self.sent.back()?;
        let eager = last + (round_trip / 4).max(EAGER_INTERVAL);
        let regular = next_multiple(last, TICK);
        if self.eager_until.is_some_and(|until| eager < until) {
            Some(eager.min(regular))
        } else {
            Some(regular)
        }
    }

    /// Returns the number for a probe that is sent now.
    pub fn send(&mut self, now: Instant) -> u8 {
        if self.sent.is_empty() {
            self.eager_until = Some(now + EAGER_PERIOD);
        } else if self.sent.len() == REMEMBERED_PROBES {
            self.sent.pop_front();
        }
        self.last_number = self.last_number.checked_add(1).unwrap_or(1);
        self.sent.push_back((self.last_number, now));
        self.last_number
    }

    /// If `number` is of this series, ends the series and returns that probe's round trip.
    pub fn take_answer(&mut self, number: u8, now: Instant) -> Option<Duration> {
        let (_, sent_at) = *self.sent.iter().find(|(sent, _)| *sent == number)?;
        self.end();
        Some(now.saturating_duration_since(sent_at))
    }

    pub fn end(&mut self) {
        self.sent.clear();
    }
}
