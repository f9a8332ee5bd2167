//! One connection as the pool sees it: what is to be said on it, and how many pieces it has room for.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::pool::inflow::{Inflow, Shelf};
use crate::pool::message::Message;
use crate::pool::outflow::Outflow;
use crate::pool::recipe::{PIECE_BYTES, Piece};
use crate::proto::message::Initials;

/// A link takes others' pieces while it has less than so many round trips' worth, and a few more. A lost packet holds up word of all
/// that follow it, so fewer would leave it idle.
const ROUND_TRIPS_FOR_OTHERS: f64 = 3.0;
const SPARE_PIECES: f64 = 2.0;
/// It takes this many times as much of its own.
const OWN_LOAD_MAX: f64 = 1.6;
/// A carrier has this long, and twice what a piece takes on the receiver's own link.
const PATIENCE: Duration = Duration::from_secs(1);
/// A peer with so many messages that it has not read gets no more pieces, and with the larger number loses its connection.
const CLOGGED_MESSAGES: usize = 1 << 10;
const UNSENT_MESSAGES_MAX: usize = 1 << 16;

/// What the other end of a connection is to this node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Relation {
    /// This node is a tablet, and that a depot.
    Depot,
    /// This node is a depot, and that a tablet.
    Tablet,
    /// Both are tablets.
    Mate,
    /// Both are depots, which pool nothing.
    #[default]
    Other,
}

impl Relation {
    /// By whether this node and the peer are depots.
    pub fn between(is_depot: bool, is_peer_depot: bool) -> Self {
        match (is_depot, is_peer_depot) {
            (false, true) => Self::Depot,
            (true, false) => Self::Tablet,
            (false, false) => Self::Mate,
            (true, true) => Self::Other,
        }
    }
}

/// How a connection stands. It decides only which way pieces go, so it need not be right.
#[derive(Clone, Copy, Debug, Default)]
pub struct Condition {
    /// Who is at its other end.
    pub relation: Relation,
    /// Whether that node has stopped answering.
    pub is_silent: bool,
    /// Without any queue, or zero if it is not known.
    pub round_trip: Duration,
    /// What it has lately delivered to that node.
    pub bytes_per_second: u64,
}

pub(super) struct Link {
    pub condition: Condition,
    pub inflow: Inflow,
    pub outflow: Outflow,
    pub received: Shelf<Bytes>,
    pub sent: Shelf<()>,
    /// Between a tablet and a depot, those that the tablet has named.
    pub mates: Vec<Initials>,
    /// Between mates, the depot of each piece that the peer has offered to carry, and of each that this node has.
    pub their_offers: Vec<Initials>,
    pub our_offers: Vec<Initials>,
    /// When each piece that has yet to cross was sent.
    crossing: VecDeque<Instant>,
    /// How long that has lately taken.
    crossing_time: Duration,
    unsent: VecDeque<Message>,
    wake: Box<dyn Fn() + Send + Sync>,
}

impl Link {
    pub(super) fn new(wake: Box<dyn Fn() + Send + Sync>) -> Self {
        Self {
            condition: Condition::default(),
            inflow: Inflow::default(),
            outflow: Outflow::default(),
            received: Shelf::default(),
            sent: Shelf::default(),
            mates: Vec::new(),
            their_offers: Vec::new(),
            our_offers: Vec::new(),
            crossing: VecDeque::new(),
            crossing_time: Duration::ZERO,
            unsent: VecDeque::new(),
            wake,
        }
    }

    pub(super) fn wake(&self) {
        (self.wake)();
    }

    pub(super) fn say(&mut self, message: Message) {
        self.unsent.push_back(message);
        self.wake();
    }

    pub(super) fn next_frame(&mut self) -> Option<Bytes> {
        let mut frame = Vec::new();
        while frame.len() < PIECE_BYTES
            && let Some(message) = self.unsent.pop_front()
        {
            message.encode(&mut frame);
            if self.unsent.len() + 1 == CLOGGED_MESSAGES {
                self.wake();
            }
        }
        (!frame.is_empty()).then(|| frame.into())
    }

    pub(super) fn is_clogged(&self) -> bool {
        self.unsent.len() >= CLOGGED_MESSAGES
    }

    pub(super) fn is_deaf(&self) -> bool {
        self.unsent.len() > UNSENT_MESSAGES_MAX
    }

    /// Takes in its new `condition`.
    pub(super) fn observe(&mut self, condition: Condition, now: Instant) {
        if self.condition.is_silent && !condition.is_silent {
            self.crossing.iter_mut().for_each(|sent| *sent = now);
            self.outflow.forgive(now + self.patience());
            self.wake();
        }
        self.condition = condition;
    }

    pub(super) fn send_across(&mut self, piece: Piece, now: Instant) {
        self.crossing.push_back(now);
        self.sent.add(piece.name, (), now);
        self.say(Message::Piece(piece));
    }

    pub(super) fn note_crossed(&mut self, now: Instant) {
        if let Some(sent) = self.crossing.pop_front() {
            self.crossing_time = (7 * self.crossing_time + now.saturating_duration_since(sent)) / 8;
        }
    }

    /// The pieces that are crossing, as a share of those that keep it busy.
    pub(super) fn load(&self) -> f64 {
        let condition = self.condition;
        if condition.is_silent || self.is_clogged() {
            return f64::INFINITY;
        }
        let held = condition.bytes_per_second as f64 * condition.round_trip.as_secs_f64();
        let enough = ROUND_TRIPS_FOR_OTHERS * held / PIECE_BYTES as f64 + SPARE_PIECES;
        self.crossing.len() as f64 / enough
    }

    pub(super) fn has_room_for_others(&self) -> bool {
        self.load() < 1.0
    }

    pub(super) fn has_room_for_own(&self) -> bool {
        self.load() < OWN_LOAD_MAX
    }

    /// How long a piece for this peer may take by another way.
    pub(super) fn patience(&self) -> Duration {
        let when_busy = self.condition.round_trip.mul_f64(ROUND_TRIPS_FOR_OTHERS);
        PATIENCE + 2 * self.crossing_time.max(when_busy)
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        let late = self.outflow.deadline();
        let late = late.filter(|_| !self.condition.is_silent);
        let deadlines = [late, self.received.deadline(), self.sent.deadline()];
        deadlines.into_iter().flatten().min()
    }
}
