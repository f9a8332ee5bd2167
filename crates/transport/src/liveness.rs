//! Whether the peer of one connection is there: a state machine with no sockets and no clock.
//!
//! A side *waits* while it has packets that are not acknowledged, or once it has heard nothing for
//! long. A wait that outlasts the measured round trip starts [`Probes`]. If they go unanswered too,
//! the peer is [`Contact::Silent`], and the connection is *muted*: QUIC's packets are thrown away,
//! so that an outage costs only the probes. The connection itself is kept.
//!
//! An answer *resumes* it. The answer came through the same queues as our data, so all that is
//! unacknowledged by then is lost, and a whole new window may leave at once. A ping goes with it,
//! which shows the listener our present address, and draws the acknowledgement that tells QUIC what
//! to send again.
//!
//! ```text
//!          a round trip        another, and 0.8 s      the same again       10 minutes
//! sent ----------------- probing ---------------- Silent ------------- Lost ------------- Ended
//! ```
//!
//! While there is nothing to do, the dialler sends a keepalive at each *beat*. Now and then it is a
//! probe instead, so that the dialler hears from the listener too.

use std::time::{Duration, Instant};

use crate::probe::{KEEPALIVE_NUMBER, Probes, next_multiple};

/// Added to the round trip, for delayed acknowledgements and threads that wake late.
const SLACK: Duration = Duration::from_millis(100);
/// Several probes must be lost in a row before the peer counts as silent.
const PROBING_TIME: Duration = Duration::from_millis(800);
/// A peer that stops in the middle of sending is asked after this long, since others may be
/// waiting for what it sends.
const SENDER_PAUSE: Duration = Duration::from_secs(1);
/// A listener with something to send probes a silent dialler for this long. After that the dialler
/// has noticed the outage too, and its address may be someone else's.
const LISTENER_PROBING: Duration = Duration::from_secs(20);
/// After so many resumptions with no acknowledgement, large packets are suspected.
const STALLS_TO_NARROW: u8 = 2;
const STALLS_TO_SILENCE: u8 = 3;
/// A path that carries probes but not QUIC is given up, after so many resumptions and this long.
const STALLS_TO_END: u8 = 8;
const LONGEST_STALL: Duration = Duration::from_secs(10);

/// How a connection's peer stands, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    Heard,
    /// Probes go unanswered. Other peers should take its place.
    Silent,
    /// That has lasted too long to be bad luck. The connection is kept, but does not count.
    Lost,
    /// Whoever is at its address says that it has no such connection.
    Forgotten,
    /// The connection is given up, for good.
    Ended,
}

/// The intervals that depend on what a packet costs. Both sides must use the same.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// Between keepalives.
    pub beat: Duration,
    /// The longest that an idle dialler goes without asking for an answer.
    pub longest_unheard: Duration,
    /// How long a silent connection is kept. Its sessions hold snapshots meanwhile.
    pub longest_outage: Duration,
    /// Whether the path holds packets back through an outage, rather than losing them.
    pub is_reliable: bool,
}

impl Timing {
    /// 18 bytes a second in all. A listener that has restarted hears from every caller within 2 s.
    pub const UDP_IPV4: Timing = Timing {
        beat: Duration::from_millis(1920),
        longest_unheard: Duration::from_secs(22),
        longest_outage: Duration::from_secs(600),
        is_reliable: false,
    };
    /// The headers are 20 bytes longer: 22 bytes a second.
    pub const UDP_IPV6: Timing = Timing {
        beat: Duration::from_millis(2560),
        longest_unheard: Duration::from_secs(30),
        ..Timing::UDP_IPV4
    };
    /// The peer's kernel tells of a restart. It is slow to recover from an outage, so a new
    /// connection is better than an old one.
    pub const TCP: Timing = Timing {
        beat: Duration::from_millis(19_200),
        longest_unheard: Duration::from_secs(15),
        longest_outage: Duration::from_secs(30),
        is_reliable: true,
    };
}

/// What is to be sent now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Keepalive,
    Probe(u8),
}

pub struct Liveness {
    dialled: bool,
    pub timing: Timing,
    contact: Contact,
    /// Smoothed, or `None` before the first sample.
    round_trip: Option<Duration>,
    latest_trip: Duration,
    shortest_trip: Duration,
    /// The last sign of life of any kind.
    heard_at: Instant,
    /// The last QUIC packet, and whether it had a good deal of data.
    packet_at: Instant,
    is_receiving: bool,
    next_beat: Instant,
    has_unacknowledged: bool,
    waiting_since: Option<Instant>,
    probes: Probes,
    /// Whether a probe is to leave at once.
    is_hurried: bool,
    silent_since: Option<Instant>,
    is_muted: bool,
    /// Resumptions since the last QUIC packet, and when the first of them was.
    stalls: u8,
    stalled_at: Instant,
    is_doubted: bool,
    is_narrow: bool,
    resumptions: u32,
    needs_ping: bool,
}

impl Liveness {
    pub fn new(dialled: bool, timing: Timing, now: Instant) -> Liveness {
        Liveness {
            dialled,
            timing,
            contact: Contact::Heard,
            round_trip: None,
            latest_trip: Duration::ZERO,
            shortest_trip: Duration::MAX,
            heard_at: now,
            packet_at: now,
            is_receiving: false,
            next_beat: next_multiple(now, timing.beat),
            has_unacknowledged: false,
            waiting_since: None,
            probes: Probes::default(),
            is_hurried: false,
            silent_since: None,
            is_muted: false,
            stalls: 0,
            stalled_at: now,
            is_doubted: false,
            is_narrow: false,
            resumptions: 0,
            needs_ping: false,
        }
    }

    pub fn contact(&self) -> Contact {
        self.contact
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    pub fn round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// Whether QUIC's packets are to be thrown away.
    pub fn is_muted(&self) -> bool {
        self.is_muted
    }

    /// Whether packets are to be of the least size, because the path may not be the one measured.
    pub fn is_narrow(&self) -> bool {
        self.is_narrow
    }

    /// Goes up whenever all that is in flight is known to be lost.
    pub fn resumptions(&self) -> u32 {
        self.resumptions
    }

    /// Whether QUIC is to send a ping now.
    pub fn take_ping(&mut self) -> bool {
        std::mem::take(&mut self.needs_ping)
    }

    /// Takes in one measurement of the round trip.
    pub fn measure(&mut self, trip: Duration) {
        self.shortest_trip = self.shortest_trip.min(trip);
        let Some(smoothed) = self.round_trip else {
            (self.round_trip, self.latest_trip) = (Some(trip), trip);
            return;
        };
        // An acknowledgement that an outage has held up says nothing about the path. One that is
        // really slower is still found, in a few steps.
        self.latest_trip = trip.min(2 * smoothed.max(self.latest_trip) + SLACK);
        self.round_trip = Some((7 * smoothed + self.latest_trip) / 8);
    }

    /// QUIC has sent a packet that must be acknowledged.
    pub fn on_sent(&mut self, now: Instant) {
        self.has_unacknowledged = true;
        self.waiting_since.get_or_insert(now);
    }

    /// QUIC has nothing in flight any more.
    pub fn on_settled(&mut self) {
        self.has_unacknowledged = false;
        if !self.probes.have_begun() && self.contact == Contact::Heard {
            self.waiting_since = None;
        }
    }

    /// An authentic QUIC packet has arrived.
    pub fn on_packet(&mut self, has_data: bool, now: Instant) {
        if self.contact == Contact::Ended {
            return;
        }
        if self.is_muted {
            self.resume(now);
        }
        (self.packet_at, self.is_receiving) = (now, has_data);
        (self.stalls, self.is_doubted) = (0, false);
        self.hear(now);
    }

    /// The peer's packets come from another address now.
    pub fn on_moved(&mut self, is_other_host: bool, now: Instant) {
        self.is_narrow |= is_other_host;
        // What is in flight went to the old one, and so did the acknowledgements during the challenge.
        self.resume(now);
    }

    /// The peer has sent a keepalive or a probe.
    pub fn on_asked(&mut self, now: Instant) {
        if self.waiting_since.is_none() {
            (self.heard_at, self.is_receiving) = (now, false);
        } else if self.is_muted {
            // That we hear the peer does not show that it hears us.
            self.is_hurried = true;
        }
    }

    /// The peer has answered. Tells whether that was news.
    pub fn on_answer(&mut self, number: u8, is_known: bool, now: Instant) -> bool {
        if self.is_doubted || self.contact == Contact::Ended {
            return false;
        }
        if number == KEEPALIVE_NUMBER {
            if is_known || self.waiting_since.is_some() {
                return false;
            }
        } else if let Some(trip) = self.probes.take_answer(number, now) {
            self.measure(trip);
        } else {
            return false;
        }
        self.is_receiving = false;
        if is_known && !self.has_unacknowledged && !self.is_muted {
            self.hear(now);
            return true;
        }

        if self.stalls == 0 {
            self.stalled_at = now;
        }
        self.stalls = self.stalls.saturating_add(1);
        self.is_narrow |= !is_known || self.stalls >= STALLS_TO_NARROW;
        if is_known && self.stalls == 1 {
            // It is not proven until the ping is acknowledged, but waiting would cost a round trip.
            self.hear(now);
        } else if self.stalls >= STALLS_TO_END && now > self.stalled_at + LONGEST_STALL {
            self.contact = Contact::Ended;
            return true;
        } else if self.stalls >= STALLS_TO_SILENCE {
            self.fall_silent(now);
        }
        self.resume(now);
        true
    }

    /// Someone says that the peer has no such connection. It has one chance to show that it does.
    pub fn on_gone(&mut self, now: Instant) {
        if self.contact < Contact::Forgotten {
            self.contact = Contact::Forgotten;
            self.is_doubted = true;
            self.resume(now);
        }
    }

    /// Ends the connection unless the peer acknowledges a ping promptly.
    pub fn doubt(&mut self, now: Instant) {
        if self.contact > Contact::Heard {
            self.contact = Contact::Ended;
        } else {
            (self.is_doubted, self.needs_ping) = (true, true);
            self.waiting_since.get_or_insert(now);
        }
    }

    /// Has a probe sent at once.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    pub fn end(&mut self) {
        self.contact = Contact::Ended;
    }

    fn hear(&mut self, now: Instant) {
        self.contact = Contact::Heard;
        self.heard_at = now;
        self.silent_since = None;
        self.probes.end();
        self.waiting_since = (self.has_unacknowledged || self.needs_ping).then_some(now);
    }

    fn resume(&mut self, now: Instant) {
        self.resumptions = self.resumptions.wrapping_add(1);
        (self.is_muted, self.needs_ping) = (false, true);
        self.probes.end();
        self.waiting_since = Some(now);
    }

    fn fall_silent(&mut self, now: Instant) {
        self.contact = self.contact.max(Contact::Silent);
        self.silent_since.get_or_insert(now);
    }

    /// The round trip that silence is judged by.
    fn expected_trip(&self) -> Duration {
        let measured = self.round_trip().max(self.latest_trip);
        if !self.timing.is_reliable {
            return measured;
        }
        // After an outage TCP delivers a whole window late. Believing those round trips would hide
        // the next outage, while the kernel's back-off sleeps through the link's return.
        measured.min(self.shortest_trip.saturating_mul(2))
    }

    /// How long an answer may take before it is overdue.
    fn answer_time(&self) -> Duration {
        self.expected_trip().mul_f64(1.25) + SLACK
    }

    /// How long it takes to be fairly sure that probes are not being answered.
    fn probing_time(&self) -> Duration {
        self.expected_trip() + PROBING_TIME
    }

    fn next_probe(&self) -> Option<Instant> {
        if self.is_hurried {
            return Some(self.heard_at);
        }
        if let Some(next) = self.probes.next_due(self.round_trip()) {
            let has_stopped = |since: Instant| {
                !self.dialled && (!self.has_unacknowledged || next > since + LISTENER_PROBING)
            };
            return (!self.silent_since.is_some_and(has_stopped)).then_some(next);
        }
        if let Some(since) = self.waiting_since {
            return Some(since + self.answer_time());
        }
        if self.is_receiving {
            return Some(self.heard_at + SENDER_PAUSE + self.round_trip());
        }
        let beat = self.timing.beat;
        if !self.dialled {
            // One keepalive may be lost, and the next be late.
            return Some(next_multiple(self.heard_at + 2 * beat, beat));
        }
        // The longer the connection has been idle, the less often the dialler asks.
        let idle = self.heard_at.saturating_duration_since(self.packet_at);
        let unheard = (3 * idle).min(self.timing.longest_unheard);
        Some(next_multiple(self.heard_at + unheard, beat))
    }

    fn muting_time(&self) -> Option<Instant> {
        let since = self.waiting_since.filter(|_| !self.is_muted)?;
        Some(since + self.answer_time() + self.probing_time())
    }

    /// When a silent peer's contact gets worse.
    fn worsening_time(&self) -> Option<Instant> {
        match self.contact {
            Contact::Silent => Some(self.silent_since? + self.probing_time()),
            _ => Some(self.silent_since? + self.timing.longest_outage),
        }
    }

    /// When [`Liveness::poll`] next has something to do.
    pub fn deadline(&self) -> Option<Instant> {
        if self.contact == Contact::Ended {
            return None;
        }
        let beat = (self.dialled && !self.is_muted).then_some(self.next_beat);
        let times = [
            self.next_probe(),
            self.muting_time(),
            self.worsening_time(),
            beat,
        ];
        times.into_iter().flatten().min()
    }

    /// Lets time pass, and tells what is to be sent.
    pub fn poll(&mut self, now: Instant) -> Option<Due> {
        let has_come = |time: Option<Instant>| time.is_some_and(|time| time <= now);
        if has_come(self.muting_time()) {
            if self.probes.have_begun() {
                self.is_muted = true;
                self.fall_silent(now);
            } else {
                // It is this process that was away, so the peer has not been asked yet.
                self.waiting_since = now.checked_sub(self.answer_time()).or(Some(now));
            }
        }
        if self.is_muted && self.is_doubted {
            self.contact = Contact::Ended;
        } else if has_come(self.worsening_time()) {
            self.contact = match self.contact {
                Contact::Silent => Contact::Lost,
                _ => Contact::Ended,
            };
        }
        if self.contact == Contact::Ended {
            return None;
        }

        let is_beat = self.dialled && self.next_beat <= now;
        if is_beat {
            self.next_beat = next_multiple(now, self.timing.beat);
        }
        if has_come(self.next_probe()) {
            self.is_hurried = false;
            self.waiting_since.get_or_insert(now);
            return Some(Due::Probe(self.probes.send(now)));
        }
        (is_beat && !self.probes.have_begun()).then_some(Due::Keepalive)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(200);
    const DAY: Duration = Duration::from_secs(24 * 3600);

    fn dialler(timing: Timing, now: Instant) -> Liveness {
        let mut liveness = Liveness::new(true, timing, now);
        liveness.measure(ROUND_TRIP);
        liveness
    }

    /// Lets time pass with no answer until the contact is `contact`. Returns the time then, and the
    /// number of the last probe.
    fn ignore_until(liveness: &mut Liveness, contact: Contact) -> (Instant, u8) {
        let mut last = KEEPALIVE_NUMBER;
        loop {
            let now = liveness.deadline().unwrap();
            if let Some(Due::Probe(number)) = liveness.poll(now) {
                last = number;
            }
            if liveness.contact() == contact {
                return (now, last);
            }
        }
    }

    fn next_probe(liveness: &mut Liveness) -> (Instant, u8) {
        loop {
            let now = liveness.deadline().unwrap();
            if let Some(Due::Probe(number)) = liveness.poll(now) {
                return (now, number);
            }
        }
    }

    #[test]
    fn an_idle_day_costs_under_two_megabytes_in_both_directions_with_headers() {
        for (timing, packet) in [(Timing::UDP_IPV4, 32), (Timing::UDP_IPV6, 52)] {
            let start = Instant::now();
            let (mut liveness, mut bytes) = (dialler(timing, start), 0);
            while let Some(now) = liveness.deadline().filter(|now| *now < start + DAY) {
                match liveness.poll(now) {
                    Some(Due::Keepalive) => bytes += packet,
                    Some(Due::Probe(number)) => {
                        assert!(liveness.on_answer(number, true, now + ROUND_TRIP));
                        bytes += 2 * packet;
                    }
                    None => {}
                }
            }
            assert_eq!(liveness.contact(), Contact::Heard);
            assert!((1_000_000..1_950_000).contains(&bytes), "{bytes}");
        }
    }

    #[test]
    fn what_tcp_delivers_late_after_one_outage_does_not_hide_the_next() {
        let start = Instant::now();
        let mut liveness = dialler(Timing::TCP, start);
        for _ in 0..50 {
            liveness.measure(Duration::from_secs(15));
        }
        liveness.on_sent(start);
        let (silent_at, _) = ignore_until(&mut liveness, Contact::Silent);
        assert!(silent_at - start < 10 * ROUND_TRIP);
    }

    #[test]
    fn silence_is_judged_by_the_round_trip_and_an_answer_ends_it() {
        for round_trip in [ROUND_TRIP, Duration::from_secs(8)] {
            let start = Instant::now();
            let mut liveness = Liveness::new(true, Timing::UDP_IPV4, start);
            liveness.measure(round_trip);
            liveness.on_sent(start);
            let (silent_at, _) = ignore_until(&mut liveness, Contact::Silent);
            assert!((2 * round_trip..3 * round_trip + SENDER_PAUSE).contains(&(silent_at - start)));
            assert!(liveness.is_muted());

            let (now, number) = ignore_until(&mut liveness, Contact::Lost);
            assert!(liveness.on_answer(number, true, now + round_trip));
            assert_eq!(liveness.contact(), Contact::Heard);
            assert!(!liveness.is_muted() && liveness.take_ping());
            // The answers to the other probes that were on their way free no more windows.
            assert!(!liveness.on_answer(number - 1, true, now + round_trip));
            assert_eq!(liveness.resumptions(), 1);
        }
    }

    #[test]
    fn an_outage_ends_the_connection_only_after_minutes() {
        let start = Instant::now();
        let mut liveness = dialler(Timing::UDP_IPV4, start);
        let (ended_at, _) = ignore_until(&mut liveness, Contact::Ended);
        assert!(ended_at > start + Timing::UDP_IPV4.longest_outage);
    }

    #[test]
    fn answers_alone_do_not_keep_a_connection_whose_packets_are_never_acknowledged() {
        let start = Instant::now();
        let mut liveness = dialler(Timing::UDP_IPV4, start);
        liveness.on_sent(start);
        while liveness.contact() != Contact::Ended {
            let (now, number) = next_probe(&mut liveness);
            assert!(now < start + 2 * LONGEST_STALL);
            liveness.on_answer(number, true, now + ROUND_TRIP);
        }
        assert!(liveness.is_narrow());
    }

    #[test]
    fn a_forged_word_that_the_connection_is_gone_does_not_end_it() {
        let start = Instant::now();
        let mut liveness = dialler(Timing::UDP_IPV4, start);
        liveness.on_gone(start);
        assert!(liveness.take_ping());
        liveness.on_packet(false, start + ROUND_TRIP);
        assert_eq!(liveness.contact(), Contact::Heard);
    }

    #[test]
    fn a_process_that_was_stopped_asks_before_it_judges() {
        let start = Instant::now();
        let mut liveness = dialler(Timing::UDP_IPV4, start);
        liveness.on_sent(start);
        assert!(matches!(liveness.poll(start + DAY), Some(Due::Probe(_))));
        assert_eq!(liveness.contact(), Contact::Heard);
    }
}
