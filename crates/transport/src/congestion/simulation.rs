//! Controllers that share a bottleneck, in simulated time.
//!
//! Each direction is a drop-tail queue and a wire, and carries the other's acknowledgements.
//! s2n-quic's CUBIC stands for TCP. `siding-lab fairness` measures the same with the kernel's.

use std::collections::VecDeque;
use std::time::Duration;

use rand::prelude::*;
use s2n_quic_core::event::builder::{BbrState, SlowStartExitCause};
use s2n_quic_core::packet::number::PacketNumberSpace;
use s2n_quic_core::recovery::CubicCongestionController;
use s2n_quic_core::recovery::bandwidth::{Bandwidth, RateSample};
use s2n_quic_core::time::{Clock, NoopClock};

use super::*;

const STEP: Duration = Duration::from_micros(250);
const BYTES: usize = PACKET as usize;
const ACK_BYTES: usize = 40;
const UP: usize = 0;
const DOWN: usize = 1;

#[derive(Clone, Copy, Debug)]
struct Path {
    kbit: u64,
    round_trip_ms: u64,
    queue_ms: u64,
    loss: f64,
}

/// One way of a path.
struct Wire {
    path: Path,
    busy_until: Duration,
    losses: StdRng,
    offered_bytes: usize,
    refused_bytes: usize,
}

impl Wire {
    /// When a packet arrives, if ever.
    fn send(&mut self, now: Duration, bytes: usize) -> Option<Duration> {
        self.offered_bytes += bytes;
        if self.queue(now) > Duration::from_millis(self.path.queue_ms) {
            self.refused_bytes += bytes;
            return None;
        }
        let sending = Duration::from_micros(bytes as u64 * 8000 / self.path.kbit);
        self.busy_until = self.busy_until.max(now) + sending;
        let arrival = self.busy_until + Duration::from_millis(self.path.round_trip_ms) / 2;
        (!self.losses.random_bool(self.path.loss)).then_some(arrival)
    }

    fn queue(&self, now: Duration) -> Duration {
        self.busy_until.saturating_sub(now)
    }
}

trait Sender {
    /// Does what is due, and returns the bytes that were acknowledged.
    fn step(&mut self, now: Duration, wires: &mut [Wire; 2], random: &mut Random) -> usize;
}

struct Sent<Info> {
    number: u64,
    at: Duration,
    is_lost: bool,
    info: Info,
}

/// A sender that always has more to send, and its receiver.
struct Flow<C: CongestionController> {
    controller: C,
    direction: usize,
    start: Duration,
    /// The receiver acknowledges at once after so many packets, or after a gap.
    ack_every: u64,
    estimator: RttEstimator,
    next_number: u64,
    in_flight: VecDeque<Sent<C::PacketInfo>>,
    /// Arrival times, each with a packet's number.
    packets: VecDeque<(Duration, u64)>,
    acks: VecDeque<(Duration, u64)>,
    /// The receiver's next number, the one after its last acknowledgement, and its timer.
    expected: u64,
    acknowledged: u64,
    ack_due: Option<Duration>,
    /// When the sender last sent or heard anything.
    active_at: Duration,
}

fn flow<C: CongestionController>(
    controller: C,
    direction: usize,
    start_seconds: u64,
    ack_every: u64,
) -> Box<dyn Sender> {
    Box::new(Flow {
        controller,
        direction,
        start: Duration::from_secs(start_seconds),
        ack_every,
        estimator: RttEstimator::default(),
        next_number: 0,
        in_flight: VecDeque::new(),
        packets: VecDeque::new(),
        acks: VecDeque::new(),
        expected: 0,
        acknowledged: 0,
        ack_due: None,
        active_at: Duration::ZERO,
    })
}

fn tablet(direction: usize, start_seconds: u64) -> Box<dyn Sender> {
    let wall_clock = |now: Timestamp| now - NoopClock.get_time();
    flow(
        Controller::new(None, Transport::Udp, wall_clock),
        direction,
        start_seconds,
        10,
    )
}

fn cubic(start_seconds: u64) -> Box<dyn Sender> {
    let controller = CubicCongestionController::new(BYTES as u16, Default::default());
    flow(controller, UP, start_seconds, 2)
}

fn timestamp(time: Duration) -> Timestamp {
    NoopClock.get_time() + time
}

impl<C: CongestionController> Flow<C> {
    fn receive(&mut self, now: Duration, back: &mut Wire) {
        while let Some((_, number)) = self.packets.pop_front_if(|(arrival, _)| *arrival <= now) {
            let is_urgent =
                number != self.expected || number + 1 >= self.acknowledged + self.ack_every;
            self.expected = number + 1;
            let due = self.ack_due.get_or_insert(now + ACK_DELAY);
            if is_urgent {
                *due = now;
            }
        }
        if self.ack_due.take_if(|due| *due <= now).is_some() {
            self.acknowledged = self.expected;
            if let Some(arrival) = back.send(now, ACK_BYTES) {
                self.acks.push_back((arrival, self.expected - 1));
            }
        }
    }

    fn take_ack(&mut self, now: Duration, largest: u64, random: &mut Random) -> usize {
        let (mut bytes, mut newest) = (0, None);
        let time = timestamp(now);
        let mut lost = Vec::new();
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.number <= largest) {
            if sent.is_lost {
                lost.push(sent.info);
            } else {
                bytes += BYTES;
                newest = Some(sent);
            }
        }
        let newest = newest.expect("the largest acknowledged packet has arrived");
        let space = PacketNumberSpace::ApplicationData;
        let (controller, estimator) = (&mut self.controller, &mut self.estimator);
        estimator.update_rtt(Duration::ZERO, now - newest.at, time, true, space);
        let sent_at = timestamp(newest.at);
        controller.on_rtt_update(sent_at, time, estimator, &mut Unused);
        for info in lost {
            let bytes = BYTES as u32;
            controller.on_packet_lost(bytes, info, false, true, random, time, &mut Unused);
        }
        let info = newest.info;
        controller.on_ack(sent_at, bytes, info, estimator, random, time, &mut Unused);
        self.active_at = now;
        bytes
    }

    fn may_send(&self, now: Duration) -> bool {
        // The handshake is one packet.
        if self.estimator.first_rtt_sample().is_none() {
            return self.next_number == 0 || now > self.active_at + Duration::from_secs(1);
        }
        let is_probe_due = now > self.active_at + 2 * self.estimator.smoothed_rtt() + ACK_DELAY;
        let departure = self.controller.earliest_departure_time();
        let is_paced = departure.is_some_and(|departure| departure > timestamp(now));
        is_probe_due || !(is_paced || self.controller.is_congestion_limited())
    }

    fn send(&mut self, now: Duration, wire: &mut Wire) {
        let (time, estimator) = (timestamp(now), &self.estimator);
        let is_handshake = estimator.first_rtt_sample().is_none();
        let info =
            self.controller
                .on_packet_sent(time, BYTES, Some(is_handshake), estimator, &mut Unused);
        let arrival = wire.send(now, BYTES);
        if let Some(arrival) = arrival {
            self.packets.push_back((arrival, self.next_number));
        }
        self.in_flight.push_back(Sent {
            number: self.next_number,
            at: now,
            is_lost: arrival.is_none(),
            info,
        });
        self.next_number += 1;
        self.active_at = now;
    }
}

impl<C: CongestionController> Sender for Flow<C> {
    fn step(&mut self, now: Duration, wires: &mut [Wire; 2], random: &mut Random) -> usize {
        self.receive(now, &mut wires[1 - self.direction]);
        let mut bytes = 0;
        while let Some((_, largest)) = self.acks.pop_front_if(|(arrival, _)| *arrival <= now) {
            bytes += self.take_ack(now, largest, random);
        }
        while now >= self.start && self.may_send(now) {
            self.send(now, &mut wires[self.direction]);
        }
        bytes
    }
}

/// A sender on a busy machine, which runs for 30 ms in every 80.
struct Stalling(Box<dyn Sender>);

impl Sender for Stalling {
    fn step(&mut self, now: Duration, wires: &mut [Wire; 2], random: &mut Random) -> usize {
        if now.as_millis() % 80 >= 30 {
            return 0;
        }
        self.0.step(now, wires, random)
    }
}

#[derive(Debug)]
struct Outcome {
    /// What each sender delivered, as a share of what its direction can carry.
    shares: Vec<f64>,
    mean_queue: Duration,
    /// The share of all bytes for which a queue had no room.
    overflow: f64,
}

/// Runs until the end of `measured`, which is in seconds.
fn simulate(
    path: Path,
    mut senders: Vec<Box<dyn Sender>>,
    measured: std::ops::Range<u64>,
    seed: u64,
) -> Outcome {
    let mut random = Random(StdRng::seed_from_u64(seed));
    let mut wires = [UP, DOWN].map(|_| Wire {
        path,
        busy_until: Duration::ZERO,
        losses: StdRng::from_rng(&mut random.0),
        offered_bytes: 0,
        refused_bytes: 0,
    });
    let capacity = (path.kbit * 125 * (measured.end - measured.start)) as f64;
    let mut shares = vec![0.0; senders.len()];
    let (mut now, mut total_queue, mut samples) = (Duration::ZERO, Duration::ZERO, 0);
    while now.as_secs() < measured.end {
        let is_measured = measured.contains(&now.as_secs());
        for (sender, share) in senders.iter_mut().zip(&mut shares) {
            // Senders wake a little late, or the queue would always drop the same one's packets.
            if random.0.random_bool(0.5) {
                let bytes = sender.step(now, &mut wires, &mut random);
                if is_measured {
                    *share += bytes as f64 / capacity;
                }
            }
        }
        if is_measured {
            total_queue += wires[UP].queue(now);
            samples += 1;
        }
        now += STEP;
    }
    let [up, down] = wires;
    Outcome {
        overflow: (up.refused_bytes + down.refused_bytes) as f64
            / (up.offered_bytes + down.offered_bytes) as f64,
        shares,
        mean_queue: total_queue / samples,
    }
}

struct Random(StdRng);

impl RandomGenerator for Random {
    fn public_random_fill(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }

    fn private_random_fill(&mut self, bytes: &mut [u8]) {
        self.0.fill_bytes(bytes);
    }
}

/// Takes the controllers' events.
struct Unused;

impl Publisher for Unused {
    fn on_slow_start_exited(&mut self, _: SlowStartExitCause, _: u32) {}
    fn on_delivery_rate_sampled(&mut self, _: RateSample) {}
    fn on_pacing_rate_updated(&mut self, _: Bandwidth, _: u32, _: num_rational::Ratio<u64>) {}
    fn on_bbr_state_changed(&mut self, _: BbrState) {}
}

const POOR: Path = path(5000, 200, 200, 0.01);
const AWFUL: Path = path(1000, 600, 600, 0.03);
const SEEDS: std::ops::Range<u64> = 0..4;

const fn path(kbit: u64, round_trip_ms: u64, queue_ms: u64, loss: f64) -> Path {
    Path {
        kbit,
        round_trip_ms,
        queue_ms,
        loss,
    }
}

#[track_caller]
fn assert_each_gets(least: f64, path: Path, outcome: &Outcome) {
    let is_enough = outcome.shares.iter().all(|share| *share >= least);
    assert!(
        is_enough,
        "a share is under {least} on {path:?}: {outcome:?}"
    );
}

#[test]
fn a_radios_losses_leave_the_link_full() {
    for (path, least) in [
        (POOR, 0.96),
        (AWFUL, 0.92),
        (path(50_000, 20, 20, 0.001), 0.98),
    ] {
        for seed in SEEDS {
            assert_each_gets(
                least,
                path,
                &simulate(path, vec![tablet(UP, 0)], 0..60, seed),
            );
        }
    }
}

#[test]
fn a_sender_that_keeps_waking_late_fills_the_link() {
    for seed in SEEDS {
        let senders = vec![Box::new(Stalling(tablet(UP, 0))) as Box<dyn Sender>];
        assert_each_gets(0.8, POOR, &simulate(POOR, senders, 0..30, seed));
    }
}

#[test]
fn rows_that_flow_both_ways_nearly_fill_both() {
    for seed in SEEDS {
        let senders = vec![tablet(UP, 0), tablet(DOWN, 0)];
        assert_each_gets(0.8, POOR, &simulate(POOR, senders, 0..60, seed));
    }
}

#[test]
fn cubic_keeps_a_share_of_a_shallow_queue() {
    for path in [path(20_000, 40, 10, 0.0), path(5000, 200, 50, 0.0)] {
        for seed in SEEDS {
            let senders = vec![tablet(UP, 0), cubic(0)];
            assert_each_gets(0.12, path, &simulate(path, senders, 10..60, seed));
        }
    }
}

#[test]
fn neither_cubic_nor_a_tablet_loses_by_coming_first() {
    for path in [path(5000, 200, 200, 0.0), path(1000, 100, 300, 0.0)] {
        for (tablet_start, cubic_start) in [(0, 5), (5, 0)] {
            for seed in SEEDS {
                let senders = vec![tablet(UP, tablet_start), cubic(cubic_start)];
                assert_each_gets(0.25, path, &simulate(path, senders, 15..60, seed));
            }
        }
    }
}

#[test]
fn a_tablet_keeps_a_share_of_a_deep_queue_that_cubic_fills() {
    let path = path(5000, 50, 1000, 0.0);
    for seed in 0..12 {
        let senders = vec![tablet(UP, 0), cubic(5)];
        assert_each_gets(0.18, path, &simulate(path, senders, 15..60, seed));
    }
}

#[test]
fn a_late_tablet_shares_evenly_with_an_early_one() {
    for path in [POOR, path(5000, 50, 2000, 0.0)] {
        for seed in SEEDS {
            let senders = vec![tablet(UP, 0), tablet(UP, 5)];
            assert_each_gets(0.33, path, &simulate(path, senders, 10..60, seed));
        }
    }
}

#[test]
fn an_endless_buffer_is_not_filled() {
    for seed in SEEDS {
        let alone = simulate(
            path(64, 100, 30_000, 0.0),
            vec![tablet(UP, 0)],
            20..100,
            seed,
        );
        assert!(alone.mean_queue < Duration::from_millis(1200), "{alone:?}");
        let crew = (0..8).map(|_| tablet(UP, 0)).collect();
        let crew = simulate(path(5000, 50, 30_000, 0.0), crew, 10..60, seed);
        assert!(crew.mean_queue < Duration::from_millis(500), "{crew:?}");
    }
}

#[test]
fn a_crowd_fills_one_access_point_and_overflows_it_little() {
    let yard = path(100_000, 20, 20, 0.001);
    for (tablets, spread_seconds) in [(10, 1), (30, 1), (75, 1), (75, 4)] {
        for seed in SEEDS {
            let crowd = (0..tablets).map(|number| tablet(UP, number % spread_seconds));
            let outcome = simulate(yard, crowd.collect(), 0..30, seed);
            assert!(outcome.overflow < 0.1, "{outcome:?}");
            assert!(outcome.shares.iter().sum::<f64>() > 0.97, "{outcome:?}");
            assert_each_gets(0.1 / tablets as f64, yard, &outcome);
        }
    }
}
