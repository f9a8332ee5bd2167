//! A congestion controller for links that lose packets without being full.
//!
//! A radio link drops 1-3% of its packets however slowly one sends. Controllers that read loss as congestion
//! leave most of such a link unused. This one, like BBR, keeps a model of the path instead: its *rate* (the best
//! rate of delivery in recent rounds) and its *round trip* (the shortest seen). Their product is what the path holds.
//! It keeps two fifths more than that in flight, so the bottleneck always has a short queue to send from, and it paces a
//! little above the rate, so the model grows when the path does.
//!
//! That alone would be unfair to others at the same bottleneck, so there are three things more.
//!
//! - When the bottleneck's queue [overflows](overflow), the window gets a [ceiling] that falls and
//!   rises as TCP's window does. A radio's losses set none.
//! - Now and then it [drains](Drain) its queue and measures the round trip afresh. Otherwise a
//!   latecomer would take the others' queue for part of the path, and keep more in flight than they,
//!   and an early comer would be squeezed out by a queue that TCP builds.
//! - In a crowd on a local network, where neither works, it keeps to a [ration].
//!
//! Inside a WebSocket the kernel's TCP controls congestion. Two controllers that each wait for the
//! other to go faster can settle at a fraction of the link, so this one then does not pace, and its
//! window only bounds what queues up in proxies.

mod ceiling;
mod overflow;
mod ration;
#[cfg(test)]
mod simulation;

use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use s2n_quic::provider::congestion_controller::{
    CongestionController, Endpoint, PathInfo, Publisher, RandomGenerator, RttEstimator, Timestamp,
};

use crate::black_hole::BlackHole;
use crate::carrier::Transport;
use crate::route::{Route, State};
use crate::router::Router;
use ceiling::Ceiling;
use overflow::OverflowDetector;
use ration::Ration;

const PACKET: f64 = 1472.0;
/// Fits the queue of a 1 Mbit/s link with a 600 ms round trip, and fills a 5 Mbit/s link in two rounds.
const FIRST_WINDOW: f64 = 48.0 * PACKET;
/// A handshake that takes longer than this has crossed a link that is slow or very long. The first
/// window shrinks with the square of the excess, since on a slow one it would be a minute's queue.
const SLOW_HANDSHAKE: Duration = Duration::from_millis(700);
const SLOW_FIRST_WINDOW: f64 = 6.0 * PACKET;
/// Where a first window overflows a queue, all that is sent next waits until its losses are made good. On a path this
/// long that takes seconds, so a connection that [starts gently](crate::Line::start_gently) has a smaller one there.
const LONG_PATH: Duration = Duration::from_millis(300);
const GENTLE_FIRST_WINDOW: f64 = 12.0 * PACKET;
/// A receiver acknowledges every tenth packet at once. A smaller window would wait for its timer.
const LEAST_WINDOW: f64 = 12.0 * PACKET;
const ACK_DELAY: Duration = Duration::from_millis(25);
/// That wait is nothing to a link which needs longer than this for so many packets.
const LEAST_WINDOW_TIME: Duration = Duration::from_millis(250);
const SLOW_LEAST_WINDOW: f64 = 4.0 * PACKET;
const GREATEST_WINDOW: f64 = 8e6;
/// Added to the round trip, for delayed acknowledgements and threads that wake late.
const SLACK: Duration = Duration::from_millis(3);
/// The usual window, as a multiple of what the path holds.
const CRUISING_GAIN: f64 = 1.4;
/// How many rounds a rate is remembered for.
const REMEMBERED_ROUNDS: usize = 8;
/// Rounds between probes, which doubles each time that one finds nothing.
const LEAST_REST: u8 = 3;
const LONGEST_REST: u8 = 16;
/// The share of a round's bytes that no radio loses. It ends a start or a probe at once.
const HEAVY_LOSS: f64 = 0.12;
/// An overflow leaves at least this share of what the path holds. Less would only idle the link.
const LEAST_CEILING: f64 = 0.8;
/// The share of what the path holds that stays in flight during a drain.
const DRAIN_GAIN: f64 = 0.75;
/// Drains may begin this far apart, or at the first doubling of it that spans so many round trips.
const DRAIN_PERIOD: Duration = Duration::from_secs(8);
const DRAIN_PERIOD_ROUNDS: u32 = 8;
/// With no sign of other senders, only one in so many does.
const LONELY_PERIODS: u128 = 16;
/// A latecomer has no such sign, so it drains once anyway, too late to slow a short transfer.
const FIRST_DRAIN_PERIODS: u32 = 4;
/// A round trip this many times the model's is more than any queue that we mean to keep.
const SLOW_TRIP: f64 = 2.5;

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
        let route = self.0.route_of(SocketAddr::from(&path.remote_address));
        Controller::new(route, self.0.transport, |_| {
            SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
        })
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
    OverTcp,
}

impl Phase {
    /// The window as a multiple of what the path holds, and the pace as a multiple of its rate.
    fn gains(self) -> (f64, f64) {
        match self {
            Phase::Starting { .. } => (2.1, 2.1),
            Phase::Cruising { .. } => (CRUISING_GAIN, 1.2),
            Phase::Probing { .. } => (1.75, 1.3),
            Phase::Yielding => (1.2, 1.05),
            Phase::OverTcp => (3.0, f64::INFINITY),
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
    /// The sum and the count of its round trips.
    total_trip: Duration,
    trips: u32,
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
            total_trip: Duration::ZERO,
            trips: 0,
            busy: false,
        }
    }
}

/// A round or two with too little in flight to keep a queue, whose shortest round trip replaces the
/// model's. It is BBR's ProbeRTT, but shallower, and costs a quarter of a round.
///
/// The queue empties only if all who share it drain together. So drains begin at multiples of their
/// period by the wall clock. A node whose clock is wrong takes more than its share, until the queue
/// overflows and the ceiling holds it.
#[derive(Clone, Copy, Debug)]
struct Drain {
    window: f64,
    /// When what is in flight had come down to that.
    emptied_at: Option<Timestamp>,
    /// The model's round trip when it began.
    trip_before: Duration,
    shortest_trip: Duration,
}

/// The model of one path, and the window and pace that follow from it.
#[derive(Clone, Debug)]
pub struct Controller {
    /// `None` only for a connection that is about to be closed.
    route: Option<Arc<Route>>,
    black_hole: BlackHole,
    /// The time since 1970, at what QUIC says is now.
    wall_clock: fn(Timestamp) -> Duration,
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
    /// Unlike that, it rises only after an outage or a change of address.
    shortest_ever: Duration,
    /// Whether the latest round trip was a [slow](SLOW_TRIP) one.
    is_queue_long: bool,
    latest_trip: Duration,
    /// The best rate so far. It fades with each drain, since the link itself may have slowed.
    best_rate: f64,
    rest_rounds: u8,
    /// Rounds in a row that took far longer than any queue of ours explains.
    slow_rounds: u8,
    /// Rounds in a row that had always more to send.
    busy_rounds: u8,
    round: Round,
    progress: Option<Progress>,
    /// Until this much is delivered, rates reflect a sender that had run out of data.
    idle_until: u64,
    next_departure: Option<Timestamp>,
    /// Whether nothing but the pace holds the next packet back.
    awaits_pace: bool,
    overflow: OverflowDetector,
    ceiling: Option<Ceiling>,
    ration: Ration,
    /// Losses before this much is delivered are of a window that has been reduced since.
    excused_until: u64,
    drain: Option<Drain>,
    /// Whether the last drain found another round trip than the model had.
    has_trip_changed: bool,
    /// How many of the times for a drain have found it sending.
    busy_periods: u32,
    next_drain: Option<Timestamp>,
}

impl Controller {
    fn new(
        route: Option<Arc<Route>>,
        transport: Transport,
        wall_clock: fn(Timestamp) -> Duration,
    ) -> Controller {
        let phase = match transport {
            Transport::Udp => Phase::Starting { flat_rounds: 0 },
            Transport::Tcp => Phase::OverTcp,
        };
        Controller {
            route,
            black_hole: BlackHole::default(),
            wall_clock,
            phase,
            window: FIRST_WINDOW,
            first_window: FIRST_WINDOW,
            in_flight: 0,
            written_off: 0,
            resumptions: 0,
            rates: [0.0; REMEMBERED_ROUNDS],
            round_trip: None,
            shortest_ever: Duration::MAX,
            is_queue_long: false,
            latest_trip: Duration::ZERO,
            best_rate: 0.0,
            rest_rounds: LEAST_REST,
            slow_rounds: 0,
            busy_rounds: 0,
            round: Round::starting_at(0, 0.0),
            progress: None,
            idle_until: 0,
            next_departure: None,
            awaits_pace: false,
            overflow: OverflowDetector::new(),
            ceiling: None,
            ration: Ration::default(),
            excused_until: 0,
            drain: None,
            has_trip_changed: false,
            busy_periods: 0,
            next_drain: None,
        }
    }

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

    fn resize_window(&mut self, acknowledged: usize, now: Timestamp) {
        let target = self.phase.gains().0 * self.rate() * self.padded_round_trip().as_secs_f64()
            + 2.0 * PACKET;
        let mut window = match self.phase {
            Phase::Starting { .. } if !self.is_queue_long => {
                (self.window + acknowledged as f64).min(target.max(1.5 * self.first_window))
            }
            // TCP is looking for the rate in the first rounds, and would take a plateau for it.
            Phase::OverTcp if self.rates[3] == 0.0 => target.max(2.0 * self.first_window),
            Phase::OverTcp => target.max(self.first_window / 2.0),
            _ => target,
        };
        if let Some(ceiling) = &mut self.ceiling {
            window = window.min(ceiling.on_ack(acknowledged, now));
        }
        self.window = match self.drain {
            Some(drain) => window.min(drain.window).max(SLOW_LEAST_WINDOW),
            None => window.clamp(self.least_window(), GREATEST_WINDOW),
        };
        self.window = self.ration.on_ack(acknowledged, self.window);
    }

    fn end_round(&mut self, delivered: u64, now: Timestamp, random: &mut dyn RandomGenerator) {
        let round = self.round;
        if round.busy {
            self.busy_rounds = self.busy_rounds.saturating_add(1);
            let was_starting = matches!(self.phase, Phase::Starting { .. });
            self.rates.rotate_right(1);
            self.rates[0] = round.best_rate;
            self.best_rate = self.best_rate.max(round.best_rate);
            self.phase = self.next_phase(&round, delivered, random);
            if was_starting {
                // A start overshoots on purpose, and its end reduces the window anyway.
                self.excuse_flight(delivered);
            }
            if self.phase != Phase::OverTcp {
                self.notice_overflow(&round, delivered, now);
            }
        } else {
            self.busy_rounds = 0;
            self.rates[0] = self.rates[0].max(round.best_rate);
        }
        self.notice_longer_path(round.shortest_trip);
        self.round = Round::starting_at(delivered, self.rate());
    }

    fn next_phase(
        &mut self,
        round: &Round,
        delivered: u64,
        random: &mut dyn RandomGenerator,
    ) -> Phase {
        let sent = (delivered - round.delivered_before + round.lost) as f64;
        let is_loss_heavy = round.lost as f64 > (HEAVY_LOSS * sent).max(4.0 * PACKET);
        if is_loss_heavy && self.phase != Phase::OverTcp {
            return Phase::Yielding;
        }
        let grew_by = |factor: f64| round.best_rate >= factor * round.rate_before;
        let queued = round.shortest_trip > self.padded_round_trip().mul_f64(1.25);
        match self.phase {
            Phase::OverTcp => Phase::OverTcp,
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
                let mut draw = [0];
                random.public_random_fill(&mut draw);
                let least = self.rest_rounds / 4;
                let rounds_left = least + draw[0] % (self.rest_rounds - least + 1);
                self.rest_rounds = (self.rest_rounds * 2).min(LONGEST_REST);
                Phase::Cruising { rounds_left }
            }
        }
    }

    fn excuse_flight(&mut self, delivered: u64) {
        self.excused_until = delivered + u64::from(self.in_flight - self.written_off);
    }

    /// Lowers the ceiling if the round's losses were those of a full queue.
    fn notice_overflow(&mut self, round: &Round, delivered: u64, now: Timestamp) {
        let Some(mean_trip) = round.total_trip.checked_div(round.trips) else {
            return;
        };
        let shortest_trip = self.round_trip.unwrap_or_default();
        let is_longest = self.overflow.is_longest_queue(shortest_trip, mean_trip);
        if round.delivered_before < self.excused_until {
            return;
        }
        // A policer has no queue, and a shallow one is lost in the noise of the round trip. Either
        // shows itself in that more than the path holds yields neither a queue nor a higher rate.
        let held = self.rate() * self.padded_round_trip().as_secs_f64();
        let is_queue_missing = self.window > 1.2 * held
            && round.shortest_trip < shortest_trip.mul_f64(1.2)
            && round.best_rate < 1.04 * round.rate_before;
        let losses = round.lost as f64 / PACKET;
        let packets = (delivered - round.delivered_before) as f64 / PACKET + losses;
        if !self
            .overflow
            .on_round(is_longest || is_queue_missing, packets, losses)
        {
            return;
        }

        // The pace can keep what is in flight well below the window.
        let peak = self.window.min(1.25 * packets * PACKET);
        let usual = CRUISING_GAIN * held;
        let least = if peak > 1.1 * usual || self.ceiling.is_none() {
            // This shows only that a probe went too far. A first overflow may be the tail of a start.
            usual
        } else {
            LEAST_CEILING * round.best_rate * shortest_trip.as_secs_f64()
        };
        let window = (ceiling::DECREASE * peak).max(least).min(peak);
        self.ceiling = Some(Ceiling::new(peak, window.max(SLOW_LEAST_WINDOW), now));
        self.excuse_flight(delivered);
    }

    /// Rounds far longer than our own queue explains mean another path, or another sender's queue.
    fn notice_longer_path(&mut self, shortest_trip: Duration) {
        // A TCP connection keeps its path, and its queue is meant to be this long.
        if self.phase == Phase::OverTcp {
            return;
        }
        let slow = shortest_trip != Duration::MAX
            && shortest_trip > self.padded_round_trip().mul_f64(SLOW_TRIP);
        self.slow_rounds = if slow { self.slow_rounds + 1 } else { 0 };
        if self.slow_rounds == 3 {
            self.slow_rounds = 0;
            self.begin_drain();
        }
    }

    /// Begins, continues or ends a drain, at the acknowledgement of a packet from `sent_at`.
    fn step_drain(&mut self, sent_at: Timestamp, now: Timestamp) {
        if self.next_drain.is_none_or(|due| due <= now) {
            self.pass_drain_time(sent_at, now);
        }
        let Some(drain) = &mut self.drain else {
            return;
        };
        if f64::from(self.in_flight - self.written_off) <= drain.window {
            drain.emptied_at.get_or_insert(now);
        }
        if drain
            .emptied_at
            .is_none_or(|emptied_at| sent_at < emptied_at)
        {
            return;
        }
        let Drain {
            shortest_trip,
            trip_before,
            ..
        } = *drain;
        self.drain = None;
        if shortest_trip == Duration::MAX {
            return;
        }
        self.round_trip = Some(shortest_trip);
        self.best_rate *= 0.9;
        let change = self.padded_round_trip().div_duration_f64(trip_before);
        self.has_trip_changed = !(0.9..1.1).contains(&change);
        if change > SLOW_TRIP {
            // A tablet that leaves the yard's Wi-Fi keeps its connection but not its path.
            // Only the rates of the last rounds are of the new one.
            self.rates[usize::from(self.busy_rounds.min(2))..].fill(0.0);
            self.start_with(shortest_trip);
            // A first window would be seconds of queue on a link that was never fast.
            let carried = self.best_rate * shortest_trip.as_secs_f64() / 4.0;
            self.first_window = self.first_window.min(carried.max(self.window));
        } else if change < 0.9 {
            // The old measurement included a queue, and so may this one.
            self.begin_drain();
        }
    }

    /// Begins a drain if one is called for, and works out when the next may begin.
    fn pass_drain_time(&mut self, sent_at: Timestamp, now: Timestamp) {
        // A queue counts for half, so that senders who have met different ones mostly agree.
        let modelled = self.padded_round_trip();
        let round_trip = (modelled + self.shortest_ever.min(modelled)) / 2;
        let mut period = DRAIN_PERIOD;
        while period < DRAIN_PERIOD_ROUNDS * round_trip {
            period *= 2;
        }
        let time = (self.wall_clock)(now).as_micros();
        let passed = Duration::from_micros((time % period.as_micros()) as u64);
        let due = self.next_drain.replace(now + (period - passed));

        let was_sending = due.is_some_and(|due| sent_at <= due) && self.round.busy;
        let is_everyones = (time / period.as_micros()).is_multiple_of(LONELY_PERIODS);
        let is_starting = matches!(self.phase, Phase::Starting { .. });
        self.busy_periods = self.busy_periods.saturating_add(u32::from(was_sending));
        let is_first = self.busy_periods == FIRST_DRAIN_PERIODS;
        if was_sending && !is_starting && (is_everyones || is_first || self.has_company()) {
            self.begin_drain();
        }
    }

    /// Whether others seem to share the bottleneck: the model's round trip is known to include a
    /// queue, or keeps changing, or our rate has fallen.
    fn has_company(&self) -> bool {
        let clean_trip = self.shortest_ever.saturating_add(SLACK).as_secs_f64();
        let has_queue = self.padded_round_trip().as_secs_f64() > 1.15 * clean_trip;
        has_queue || self.has_trip_changed || self.recent_rate() < 0.7 * self.best_rate
    }

    /// Senders who share a link have their best rounds in turn, so the rates of their models add up
    /// to more than it carries. These do not.
    fn recent_rate(&self) -> f64 {
        self.rates[0].max(self.rates[1]).max(self.round.best_rate)
    }

    fn begin_drain(&mut self) {
        let trip_before = self.padded_round_trip();
        let held = (self.recent_rate() * trip_before.as_secs_f64()).min(self.window);
        // The receiver's timer would be most of a short round trip.
        let least = if trip_before < ACK_DELAY {
            self.least_window()
        } else {
            SLOW_LEAST_WINDOW
        };
        self.drain.get_or_insert(Drain {
            window: (DRAIN_GAIN * held).max(least),
            emptied_at: None,
            trip_before,
            shortest_trip: Duration::MAX,
        });
    }

    /// Begins to search for the rate of a path with this round trip.
    fn start_with(&mut self, round_trip: Duration) {
        let share = SLOW_HANDSHAKE.div_duration_f64(round_trip.max(SLOW_HANDSHAKE));
        self.first_window = (FIRST_WINDOW * share * share).max(SLOW_FIRST_WINDOW);
        self.window = self.window.min(self.first_window);
        self.round_trip = Some(round_trip);
        if self.phase != Phase::OverTcp {
            self.phase = Phase::Starting { flat_rounds: 0 };
        }
        self.overflow = OverflowDetector::new();
        (self.ceiling, self.drain) = (None, None);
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
            // The path may be another one now.
            (self.drain, self.shortest_ever) = (None, Duration::MAX);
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
            // A sender that woke late may catch up. Otherwise one on a busy machine would take its
            // own stalls for a slower path, pace itself to that, and so slow down further each round.
            let catching_up = if self.awaits_pace {
                SLACK + self.padded_round_trip() / 2
            } else {
                SLACK
            };
            self.awaits_pace = out_of_data == Some(false) && !self.is_congestion_limited();
            let earliest = now.checked_sub(catching_up).unwrap_or(now);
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
        self.round.total_trip += trip;
        self.round.trips += 1;
        self.shortest_ever = self.shortest_ever.min(trip);
        if let Some(drain) = &mut self.drain {
            drain.shortest_trip = drain.shortest_trip.min(trip);
        }
        match self.round_trip {
            // The tablet is back on the yard's Wi-Fi, say, which is likely to be far faster too.
            Some(shortest) if 2 * (trip + SLACK) < shortest => self.start_with(trip),
            Some(shortest) => self.round_trip = Some(shortest.min(trip)),
            None => self.start_with(trip),
        }
        self.is_queue_long = trip > self.padded_round_trip().mul_f64(SLOW_TRIP);
        self.latest_trip = trip;
        let measure = |state: &mut State| {
            state.liveness.measure(trip);
            state.starts_gently
        };
        if (self.route.as_ref()).is_some_and(|route| route.with(measure))
            && matches!(self.phase, Phase::Starting { .. })
            && self.round_trip >= Some(LONG_PATH)
            && self.first_window > GENTLE_FIRST_WINDOW
        {
            self.first_window = GENTLE_FIRST_WINDOW;
            self.window = self.window.min(GENTLE_FIRST_WINDOW);
        }
    }

    fn on_ack<P: Publisher>(
        &mut self,
        sent_at: Timestamp,
        bytes: usize,
        then: Progress,
        _: &RttEstimator,
        random: &mut dyn RandomGenerator,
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
            self.end_round(delivered, now, random);
        }
        if self.phase != Phase::OverTcp {
            self.step_drain(sent_at, now);
        }
        if let Some(route) = &self.route {
            route.rate.store(self.rate() as u64, Ordering::Relaxed);
            let micros = self.round_trip.unwrap_or_default().as_micros() as u64;
            route.unqueued_trip_micros.store(micros, Ordering::Relaxed);
        }
        self.resize_window(bytes, now);
        self.awaits_pace &= !self.is_congestion_limited();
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
            // A start overshoots on purpose.
            let is_excused = matches!(self.phase, Phase::Starting { .. } | Phase::OverTcp);
            if !is_excused && self.latest_trip < ration::LONGEST_TRIP {
                let has_queue = self.latest_trip.saturating_sub(self.shortest_ever) > SLACK;
                self.ration.on_loss(bytes, self.window, has_queue);
            }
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
