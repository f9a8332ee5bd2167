//! A congestion controller for links that lose packets without being full.
//!
//! A radio link drops 1-3% of its packets however slowly one sends. Controllers that read loss as congestion
//! leave most of such a link unused. This one, like BBR, keeps a model of the path instead: its *rate* (the best
//! rate of delivery in recent rounds) and its *round trip* (the shortest seen). Their product is what the path holds.
//! It keeps two fifths more than that in flight, so the bottleneck always has a short queue to send from, and it paces a
//! little above the rate, so the model grows when the path does.
//!
//! Unlike BBR it never drains the queue to measure the round trip: a connection is idle between transfers, and
//! measures it then. Loss matters only when it is too heavy to be the radio's.
//!
//! Inside a WebSocket the kernel's TCP controls congestion. Two controllers that each wait for the
//! other to go faster can settle at a fraction of the link, so this one then does not pace, and its
//! window only bounds what queues up in proxies.

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use s2n_quic::provider::congestion_controller::{
    CongestionController, Endpoint, PathInfo, Publisher, RandomGenerator, RttEstimator, Timestamp,
};

use super::black_hole::BlackHole;
use super::link::Transport;
use super::route::Route;
use super::router::Router;

const PACKET: f64 = 1472.0;
/// Fits the queue of a 1 Mbit/s link with a 600 ms round trip, and fills a 5 Mbit/s link in two rounds.
const FIRST_WINDOW: f64 = 48.0 * PACKET;
/// A handshake that takes longer than this has crossed a link that is slow or very long. The first
/// window shrinks with the square of the excess, since on a slow one it would be a minute's queue.
const SLOW_HANDSHAKE: Duration = Duration::from_millis(700);
const SLOW_FIRST_WINDOW: f64 = 6.0 * PACKET;
/// A receiver acknowledges every tenth packet at once. A smaller window would wait for its timer.
const LEAST_WINDOW: f64 = 12.0 * PACKET;
/// That wait is nothing to a link which needs longer than this for so many packets.
const LEAST_WINDOW_TIME: Duration = Duration::from_millis(250);
const SLOW_LEAST_WINDOW: f64 = 4.0 * PACKET;
const GREATEST_WINDOW: f64 = 8e6;
/// Added to the round trip, for delayed acknowledgements and threads that wake late.
const SLACK: Duration = Duration::from_millis(3);
/// How many rounds a rate is remembered for.
const REMEMBERED_ROUNDS: usize = 8;
/// Rounds between probes, which doubles each time that one finds nothing.
const LEAST_REST: u8 = 3;
const LONGEST_REST: u8 = 16;
/// The share of a round's bytes that must be lost before we take the blame.
const HEAVY_LOSS: f64 = 0.12;

/// Makes a [`Controller`] for each connection.
pub struct Controllers(pub Arc<Router>);

impl fmt::Debug for Controllers {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Controllers")
    }
}

impl Endpoint for Controllers {
    type CongestionController = Controller;

    fn new_congestion_controller(&mut self, path: PathInfo) -> Controller {
        let phase = match self.0.transport {
            Transport::Udp => Phase::Starting { flat_rounds: 0 },
            Transport::Tcp => Phase::Tunnelled,
        };
        Controller {
            route: self.0.route_of(SocketAddr::from(&path.remote_address)),
            black_hole: BlackHole::default(),
            phase,
            window: FIRST_WINDOW,
            first_window: FIRST_WINDOW,
            in_flight: 0,
            written_off: 0,
            resumptions: 0,
            rates: [0.0; REMEMBERED_ROUNDS],
            round_trip: None,
            rest_rounds: LEAST_REST,
            slow_rounds: 0,
            round: Round::starting_at(0, 0.0),
            progress: None,
            idle_until: 0,
            next_departure: None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Phase {
    /// Doubling each round until a queue forms or the rate stops growing.
    Starting { flat_rounds: u8 },
    /// Probes again after so many rounds.
    Cruising { rounds_left: u8 },
    /// When rows flow both ways, the other side's queue delays our acknowledgements, and the usual window is then too
    /// small to find out that the path has room. So now and then it is widened, for as long as that raises the rate.
    Probing { flat_rounds: u8 },
    /// The last round lost heavily: keep almost no queue.
    Yielding,
    /// Over TCP, for good. The window lets TCP double its rate, or wait a round for a lost packet.
    Tunnelled,
}

impl Phase {
    /// The window as a multiple of what the path holds, and the pace as a multiple of its rate.
    fn gains(self) -> (f64, f64) {
        match self {
            Phase::Starting { .. } => (2.1, 2.1),
            Phase::Cruising { .. } => (1.4, 1.2),
            Phase::Probing { .. } => (1.75, 1.3),
            Phase::Yielding => (1.2, 1.05),
            Phase::Tunnelled => (3.0, f64::INFINITY),
        }
    }
}

/// How far delivery had come at some moment. Each packet remembers this from when it left.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    delivered: u64,
    delivered_at: Timestamp,
    /// When the newest of the delivered packets was sent.
    sent_at: Timestamp,
    /// The route's count, which tells whether the packet has been written off.
    resumptions: u32,
}

/// What was seen between a packet leaving and its acknowledgement.
#[derive(Clone, Copy, Debug)]
struct Round {
    delivered_before: u64,
    rate_before: f64,
    lost: u64,
    best_rate: f64,
    shortest_trip: Duration,
    /// Whether there was always more to send. If not, the round says little about the path.
    busy: bool,
}

impl Round {
    fn starting_at(delivered_before: u64, rate_before: f64) -> Round {
        Round {
            delivered_before,
            rate_before,
            lost: 0,
            best_rate: 0.0,
            shortest_trip: Duration::MAX,
            busy: false,
        }
    }
}

/// The model of one path, and the window and pace that follow from it.
#[derive(Clone, Debug)]
pub struct Controller {
    /// `None` only for a connection that is about to be closed.
    route: Option<Arc<Route>>,
    black_hole: BlackHole,
    phase: Phase,
    window: f64,
    first_window: f64,
    in_flight: u32,
    /// The part of that which was sent before an outage ended. It is lost, though QUIC has yet to
    /// find that out, and takes no room in the window.
    written_off: u32,
    /// The route's count when that was last looked at.
    resumptions: u32,
    /// The best rate of each recent busy round in bytes a second, newest first.
    rates: [f64; REMEMBERED_ROUNDS],
    round_trip: Option<Duration>,
    rest_rounds: u8,
    /// Rounds in a row that took far longer than any queue of ours explains.
    slow_rounds: u8,
    round: Round,
    progress: Option<Progress>,
    /// Until this much is delivered, rates reflect a sender that had run out of data.
    idle_until: u64,
    next_departure: Option<Timestamp>,
}

impl Controller {
    fn rate(&self) -> f64 {
        self.rates
            .iter()
            .copied()
            .fold(self.round.best_rate, f64::max)
    }

    fn padded_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default() + SLACK
    }

    fn least_window(&self) -> f64 {
        (self.rate() * LEAST_WINDOW_TIME.as_secs_f64()).clamp(SLOW_LEAST_WINDOW, LEAST_WINDOW)
    }

    /// Bytes a second.
    fn pace(&self) -> f64 {
        let round_trip = self.padded_round_trip().as_secs_f64();
        let least = if let Phase::Starting { .. } = self.phase {
            self.first_window
        } else {
            self.least_window()
        };
        self.phase.gains().1 * self.rate().max(least / round_trip)
    }

    fn resize_window(&mut self, acknowledged: usize) {
        let target = self.phase.gains().0 * self.rate() * self.padded_round_trip().as_secs_f64()
            + 2.0 * PACKET;
        let window = match self.phase {
            Phase::Starting { .. } => {
                (self.window + acknowledged as f64).min(target.max(1.5 * self.first_window))
            }
            // TCP is looking for the rate in the first rounds, and would take a plateau for it.
            Phase::Tunnelled if self.rates[3] == 0.0 => target.max(2.0 * self.first_window),
            Phase::Tunnelled => target.max(self.first_window / 2.0),
            _ => target,
        };
        self.window = window.clamp(self.least_window(), GREATEST_WINDOW);
    }

    fn end_round(&mut self, delivered: u64) {
        let round = self.round;
        if round.busy {
            self.rates.rotate_right(1);
            self.rates[0] = round.best_rate;
            self.phase = self.next_phase(&round, delivered);
        } else {
            self.rates[0] = self.rates[0].max(round.best_rate);
        }
        self.notice_longer_path(round.shortest_trip);
        self.round = Round::starting_at(delivered, self.rate());
    }

    fn next_phase(&mut self, round: &Round, delivered: u64) -> Phase {
        let sent = (delivered - round.delivered_before + round.lost) as f64;
        let is_loss_heavy = round.lost as f64 > (HEAVY_LOSS * sent).max(4.0 * PACKET);
        if is_loss_heavy && self.phase != Phase::Tunnelled {
            return Phase::Yielding;
        }
        let grew_by = |factor: f64| round.best_rate >= factor * round.rate_before;
        let queued = round.shortest_trip > self.padded_round_trip().mul_f64(1.25);
        match self.phase {
            Phase::Tunnelled => Phase::Tunnelled,
            Phase::Starting { .. } if grew_by(1.25) => Phase::Starting { flat_rounds: 0 },
            Phase::Starting { flat_rounds } if flat_rounds < 2 && !queued => Phase::Starting {
                flat_rounds: flat_rounds + 1,
            },
            Phase::Cruising { rounds_left: 0 } => Phase::Probing { flat_rounds: 0 },
            Phase::Cruising { rounds_left } => Phase::Cruising {
                rounds_left: rounds_left - 1,
            },
            Phase::Probing { .. } if grew_by(1.04) => {
                self.rest_rounds = LEAST_REST;
                Phase::Probing { flat_rounds: 0 }
            }
            // What one round sends is only seen in the next.
            Phase::Probing { flat_rounds: 0 } => Phase::Probing { flat_rounds: 1 },
            Phase::Starting { .. } | Phase::Probing { .. } | Phase::Yielding => {
                // Two sides that probed in step would cancel each other out.
                let rounds_left = rand::random_range(self.rest_rounds / 4..=self.rest_rounds);
                self.rest_rounds = (self.rest_rounds * 2).min(LONGEST_REST);
                Phase::Cruising { rounds_left }
            }
        }
    }

    /// A tablet that leaves the yard's Wi-Fi keeps its connection but not its path: start the model again.
    fn notice_longer_path(&mut self, shortest_trip: Duration) {
        // A TCP connection keeps its path, and its queue is meant to be this long.
        if self.phase == Phase::Tunnelled {
            return;
        }
        let slow =
            shortest_trip != Duration::MAX && shortest_trip > self.padded_round_trip().mul_f64(2.5);
        self.slow_rounds = if slow { self.slow_rounds + 1 } else { 0 };
        if self.slow_rounds == 3 {
            self.slow_rounds = 0;
            self.rates = [0.0; REMEMBERED_ROUNDS];
            self.start_with(shortest_trip);
        }
    }

    /// Begins to search for the rate of a path with this round trip.
    fn start_with(&mut self, round_trip: Duration) {
        let share = SLOW_HANDSHAKE.div_duration_f64(round_trip.max(SLOW_HANDSHAKE));
        self.first_window = (FIRST_WINDOW * share * share).max(SLOW_FIRST_WINDOW);
        self.window = self.window.min(self.first_window);
        self.round_trip = Some(round_trip);
        if self.phase != Phase::Tunnelled {
            self.phase = Phase::Starting { flat_rounds: 0 };
        }
    }

    fn route_resumptions(&self) -> u32 {
        let count = |route: &Arc<Route>| route.with(|state| state.liveness.resumptions());
        self.route.as_ref().map_or(0, count)
    }

    /// Writes off all that is in flight, if an outage has ended since it was sent.
    fn notice_resumption(&mut self) {
        let resumptions = self.route_resumptions();
        if resumptions != self.resumptions {
            (self.resumptions, self.written_off) = (resumptions, self.in_flight);
        }
    }

    fn leave_flight(&mut self, bytes: usize, resumptions: u32) {
        self.notice_resumption();
        self.in_flight = self.in_flight.saturating_sub(bytes as u32);
        if resumptions != self.resumptions {
            self.written_off = self.written_off.saturating_sub(bytes as u32);
        }
        self.written_off = self.written_off.min(self.in_flight);
        if self.in_flight == 0
            && let Some(route) = &self.route
        {
            route.update(|state| state.liveness.on_settled());
        }
    }
}

impl CongestionController for Controller {
    type PacketInfo = Progress;

    fn congestion_window(&self) -> u32 {
        self.window as u32
    }

    fn bytes_in_flight(&self) -> u32 {
        self.in_flight
    }

    fn is_congestion_limited(&self) -> bool {
        f64::from(self.in_flight - self.written_off) + PACKET > self.window
            && self.route_resumptions() == self.resumptions
    }

    fn requires_fast_retransmission(&self) -> bool {
        false
    }

    fn on_packet_sent<P: Publisher>(
        &mut self,
        now: Timestamp,
        bytes: usize,
        out_of_data: Option<bool>,
        _: &RttEstimator,
        _: &mut P,
    ) -> Progress {
        self.notice_resumption();
        let progress = self.progress.get_or_insert(Progress {
            resumptions: 0,
            delivered: 0,
            delivered_at: now,
            sent_at: now,
        });
        progress.resumptions = self.resumptions;
        if self.in_flight == self.written_off {
            (progress.delivered_at, progress.sent_at) = (now, now);
        }
        let progress = *progress;
        // A packet of acknowledgements alone counts as no bytes.
        if bytes > 0 {
            self.in_flight = self.in_flight.saturating_add(bytes as u32);
            if let Some(route) = &self.route {
                route.update(|state| state.liveness.on_sent(Instant::now()));
            }
            if out_of_data.unwrap_or(true) {
                self.idle_until = progress.delivered + u64::from(self.in_flight - self.written_off);
            }
            // A sender that woke late may catch up, but only by a short burst.
            let earliest = now.checked_sub(SLACK).unwrap_or(now);
            let departure = self
                .next_departure
                .map_or(earliest, |next| next.max(earliest));
            self.next_departure =
                Some(departure + Duration::from_secs_f64(bytes as f64 / self.pace()));
        }
        progress
    }

    fn on_rtt_update<P: Publisher>(
        &mut self,
        _: Timestamp,
        _: Timestamp,
        estimator: &RttEstimator,
        _: &mut P,
    ) {
        let trip = estimator.latest_rtt();
        self.round.shortest_trip = self.round.shortest_trip.min(trip);
        match self.round_trip {
            // The tablet is back on the yard's Wi-Fi, say, which is likely to be far faster too.
            Some(shortest) if 2 * (trip + SLACK) < shortest => self.start_with(trip),
            Some(shortest) => self.round_trip = Some(shortest.min(trip)),
            None => self.start_with(trip),
        }
        if let Some(route) = &self.route {
            route.with(|state| state.liveness.measure(trip));
        }
    }

    fn on_ack<P: Publisher>(
        &mut self,
        sent_at: Timestamp,
        bytes: usize,
        then: Progress,
        _: &RttEstimator,
        _: &mut dyn RandomGenerator,
        now: Timestamp,
        _: &mut P,
    ) {
        self.leave_flight(bytes, then.resumptions);
        if self.black_hole.on_acknowledged(bytes, Instant::now())
            && let Some(route) = &self.route
        {
            route.update(|state| state.liveness.end());
        }
        let delivered = self.progress.map_or(0, |progress| progress.delivered) + bytes as u64;
        self.progress = Some(Progress {
            delivered,
            delivered_at: now,
            sent_at,
            resumptions: self.resumptions,
        });
        // The time that it took says nothing about the path.
        if then.resumptions != self.resumptions {
            return;
        }

        // Acknowledgements can arrive bunched, so the data is taken to be no faster than it was sent.
        let sending = sent_at.saturating_duration_since(then.sent_at);
        let interval = now
            .saturating_duration_since(then.delivered_at)
            .max(sending)
            .max(SLACK);
        let rate = delivered.saturating_sub(then.delivered) as f64 / interval.as_secs_f64();
        self.round.best_rate = self.round.best_rate.max(rate);
        self.round.busy |= then.delivered > self.idle_until;
        if then.delivered >= self.round.delivered_before {
            self.end_round(delivered);
        }
        self.resize_window(bytes);
    }

    fn on_packet_lost<P: Publisher>(
        &mut self,
        bytes: u32,
        then: Progress,
        outage: bool,
        _: bool,
        _: &mut dyn RandomGenerator,
        _: Timestamp,
        _: &mut P,
    ) {
        self.leave_flight(bytes as usize, then.resumptions);
        self.black_hole.on_lost(bytes as usize, Instant::now());
        if !outage && then.resumptions == self.resumptions {
            self.round.lost += u64::from(bytes);
        }
    }

    fn on_explicit_congestion<P: Publisher>(
        &mut self,
        marked_packets: u64,
        _: Timestamp,
        _: &mut P,
    ) {
        self.round.lost = self
            .round
            .lost
            .saturating_add(marked_packets.min(1024) * PACKET as u64);
    }

    fn on_mtu_update<P: Publisher>(&mut self, _: u16, _: &mut P) {}

    fn on_packet_discarded<P: Publisher>(&mut self, bytes: usize, _: &mut P) {
        self.leave_flight(bytes, self.resumptions);
    }

    fn earliest_departure_time(&self) -> Option<Timestamp> {
        self.next_departure
    }
}
