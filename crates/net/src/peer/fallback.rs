//! By which path a configured peer is dialled.
//!
//! UDP is the better path: it loses nothing to a lost packet but that packet, and its connections
//! outlive a change of address. So UDP has a head start, TCP is tried beside it, and the first to
//! finish a handshake is used. While that is TCP, UDP is tried again now and then.
//!
//! Some networks let UDP through as a trickle. So a backlog that crawls by UDP tries TCP, and stays
//! there until it has crossed if that is clearly faster.
//!
//! Tries by TCP have a back-off of their own, because what they cost varies a hundredfold: from one
//! SYN to a proxy's dialogue and a chain of certificates. Each is followed by a pause that keeps
//! them to a few megabytes a day.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use siding_transport::timer::{sleep, sleep_until, timeout};
use siding_transport::{
    DialError, Line, Link, OtherFleet, PROBE_INTERVAL, PeerAddress, TcpDialler, Transport, Usage,
    next_multiple,
};
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::error::Trouble;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::table::Callee;
use crate::peer::udp::UdpPath;

/// Longer than most round trips, so that TCP is not touched where UDP works.
const UDP_HEAD_START: Duration = Duration::from_millis(500);
/// What tries by TCP may cost in the long run, with their headers: 2.6 MB a day.
const BYTES_PER_SECOND: u64 = 30;
/// The same while SYNs get no answer at all, which is when a link may be about to come back.
const UNANSWERED_BYTES_PER_SECOND: u64 = 50;
/// Peers are to agree within a minute of being able to, so no pause is longer than this, unless the
/// tries would then cost more than [`MOST_BYTES_PER_SECOND`].
const USUAL_LONGEST_PAUSE: Duration = Duration::from_secs(40);
const MOST_BYTES_PER_SECOND: u64 = 100;
/// The first pause between tries by TCP. It doubles until the cost sets the pause.
const FIRST_PAUSE: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(300);
/// Longer pauses end at the nearest multiple of this, so that one wake-up serves all peers.
const SHARED_PAUSE: Duration = Duration::from_secs(4);
/// A try that has its TCP connection holds the next one off for this long, and for
/// [`HANDSHAKE_ROUND_TRIPS`]. It may still succeed afterwards.
const HANDSHAKE_PATIENCE: Duration = Duration::from_secs(2);
/// For a proxy, TLS, the WebSocket and QUIC, with some to spare.
const HANDSHAKE_ROUND_TRIPS: u32 = 6;
/// The first pause between tries to get back to UDP. It doubles, up to one of the next two.
const FIRST_UDP_PAUSE: Duration = Duration::from_millis(500);
/// While probes go unanswered.
const LONGEST_PROBE_PAUSE: Duration = Duration::from_secs(15);
/// While they are answered and handshakes are not, which cost a hundred times as much.
const LONGEST_HANDSHAKE_PAUSE: Duration = Duration::from_secs(600);
/// Between look-ups of the peer's name meanwhile.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(600);
/// A return to UDP that did not last this long makes the next one wait longer.
const SOUND_RETURN: Duration = Duration::from_secs(60);
/// How long a backlog is watched to tell its speed.
const SAMPLE: Duration = Duration::from_secs(8);
/// A backlog crawls at these many bytes a second. At fewer it is waiting for something else.
const CRAWL: std::ops::Range<u64> = 300..40_000;
/// It is not worth another connection if it has less than this left.
const LONG_WAY: Duration = Duration::from_secs(15);
/// How many times as fast as UDP a backlog must move to stay on TCP.
const CLEARLY_FASTER: u64 = 2;
/// The pauses before TCP is tried for a backlog again, if it did not answer and if it was no faster.
const PAUSE_AFTER_NO_TCP: Duration = Duration::from_secs(120);
const PAUSE_AFTER_SLOW_TCP: Duration = Duration::from_secs(1800);

/// What a node says to a handshake.
pub(crate) type Answer = Result<Link, OtherFleet>;

/// The choice of path for one configured peer.
pub(crate) struct Paths {
    node: Arc<Node>,
    tcp: Arc<TcpDialler>,
    callee: Callee,
    peer: Arc<PeerAddress>,
    /// When UDP last replaced TCP, and the pause with which the tries for that began.
    last_return: Option<(Instant, Duration)>,
    /// The speed of the backlog for which UDP has just been left.
    crawl: Option<u64>,
    /// TCP is not tried for a backlog before this.
    next_trial: Instant,
}

impl Paths {
    pub fn new(node: Arc<Node>, tcp: Arc<TcpDialler>, callee: Callee) -> Paths {
        let peer = node.peers.lock()[callee].address.parse();
        Paths {
            peer: Arc::new(peer.expect("the options have been checked")),
            node,
            tcp,
            callee,
            last_return: None,
            crawl: None,
            next_trial: Instant::now(),
        }
    }

    /// Dials until a path is answered, or until the call is `needless`.
    ///
    /// `udp` makes the tries by UDP, and ends with `None` when it finds the call needless.
    pub async fn dial(
        &self,
        udp: impl Future<Output = Option<Answer>>,
        needless: impl Future<Output = ()>,
    ) -> Option<Answer> {
        let by_tcp = async {
            if !self.peer.has_udp() {
                return self.dial_tcp().await;
            }
            // A connection that has fallen silent has had its time.
            let silent_path = self.silent_path();
            if silent_path.is_none() {
                sleep(UDP_HEAD_START).await;
            }
            let started = Instant::now();
            let link = self.dial_tcp().await?;
            // The link may only just be back, and UDP's next probe not yet due.
            if started.elapsed() > HANDSHAKE_PATIENCE {
                let round_trip = link.line.reading().round_trip;
                if silent_path == Some(Transport::Udp) {
                    // That connection needs two round trips after its probe, and is worth the wait.
                    // TCP may have needed only one, if a proxy held its packets through the outage.
                    sleep(PROBE_INTERVAL + round_trip).await;
                } else {
                    sleep(PROBE_INTERVAL.saturating_sub(round_trip)).await;
                }
            }
            Ok(link)
        };
        let link = tokio::select! {
            biased;
            link = udp, if self.peer.has_udp() => link,
            () = needless, if !self.peer.has_udp() => None,
            link = by_tcp => Some(link),
        };
        self.node.peers.lock()[self.callee].tcp_obstacle = None;
        link
    }

    /// The path of the connection that is kept while the peer is dialled, if there is one.
    fn silent_path(&self) -> Option<Transport> {
        let peers = self.node.peers.lock();
        let connection = peers.connection_for(&peers[self.callee])?;
        Some(connection.line.transport)
    }

    /// Finds a link by the other path to replace `connection`, if that is our own call and the other
    /// path is better. Otherwise it never ends.
    pub async fn better_link(&mut self, connection: &Connection, udp: &UdpPath) -> Link {
        let (line, crawl) = (&connection.line, self.crawl.take());
        if !line.dialled || !self.peer.has_udp() {
            return pending().await;
        }
        if line.transport == Transport::Udp {
            return self.leave_trickle(connection).await;
        }
        if let Some(crawl) = crawl {
            let (speed, paces) = (speed_of(connection).await, &connection.paces);
            if speed >= CLEARLY_FASTER * crawl {
                let watch = async {
                    loop {
                        speed_of(connection).await;
                    }
                };
                tokio::select! {
                    () = paces.until_busy(false) => {}
                    () = watch => {}
                }
            } else if paces.has_rows_left() || paces.value_bytes_left() > 0 {
                self.next_trial = Instant::now() + PAUSE_AFTER_SLOW_TCP;
            }
        }
        self.return_to_udp(line, udp).await
    }

    /// Finds a link by TCP, once a backlog crawls by UDP.
    async fn leave_trickle(&mut self, connection: &Connection) -> Link {
        loop {
            connection.paces.until_busy(true).await;
            sleep_until(self.next_trial).await;
            let speed = speed_of(connection).await;
            let mut transfers = connection.paces.transfers().into_iter().flatten();
            let is_long = transfers
                .any(|it| it.done < it.total && it.time_left.is_none_or(|left| left > LONG_WAY));
            let has_many_values = connection.paces.value_bytes_left() > speed * LONG_WAY.as_secs();
            if !(is_long || has_many_values) || !CRAWL.contains(&speed) {
                continue;
            }
            let bytes = self.node.peers.lock()[self.callee].bytes.clone();
            let usage = Arc::new(Usage::new(bytes));
            let call = async {
                let connected = self.tcp.connect(&self.peer, &usage).await?;
                self.tcp
                    .handshake(connected, &self.peer, usage.clone())
                    .await
            };
            if let Ok(Ok(link)) = timeout(SAMPLE, call).await {
                self.crawl = Some(speed);
                return link;
            }
            self.next_trial = Instant::now() + PAUSE_AFTER_NO_TCP;
        }
    }

    /// Finds a link by UDP to replace `line`, which is our own call by TCP.
    async fn return_to_udp(&mut self, line: &Line, udp: &UdpPath) -> Link {
        // Some firewalls let a handshake through, and then block. Each switch costs what is in flight.
        let mut pause = match self.last_return {
            Some((at, first_pause)) if at.elapsed() < SOUND_RETURN => {
                (2 * first_pause).min(SOUND_RETURN)
            }
            _ => FIRST_UDP_PAUSE,
        };
        let first_pause = pause;
        let mut hurried = self.node.dialling.hurried();
        let mut looked_up_at = Instant::now();
        loop {
            let is_hurried = timeout(pause, hurried.changed()).await.is_ok();
            if is_hurried || looked_up_at.elapsed() > LOOKUP_INTERVAL {
                _ = udp.look_up().await;
                looked_up_at = Instant::now();
            }
            let Some(found) = udp.probe(line.reading().round_trip).await else {
                pause = (2 * pause).min(LONGEST_PROBE_PAUSE);
                continue;
            };
            // One that is lost is not sent again and again: the next try will do that.
            let patience = HANDSHAKE_PATIENCE + HANDSHAKE_ROUND_TRIPS * line.reading().round_trip;
            if let Ok(Some(Ok(link))) = timeout(patience, udp.shake_hands(found)).await {
                self.last_return = Some((Instant::now(), first_pause));
                return link;
            }
            pause = (2 * pause).min(LONGEST_HANDSHAKE_PAUSE);
        }
    }

    /// Tries by TCP until a handshake is answered.
    ///
    /// Tries may overlap. One that hangs, as after an outage beyond a proxy, must not keep us from
    /// a link that is back, and cannot be told from one that is merely slow.
    async fn dial_tcp(&self) -> Answer {
        let usage = Arc::new(Usage::new(
            self.node.peers.lock()[self.callee].bytes.clone(),
        ));
        let mut handshakes = JoinSet::new();
        let (mut back_off, mut paid_for) = (FIRST_PAUSE, 0);
        let mut hurried = self.node.dialling.hurried();
        loop {
            let started = Instant::now();
            hurried.mark_unchanged();
            let is_stale = async {
                _ = hurried.changed().await;
                self.tcp.forget_addresses();
                // Or a caller of `sync_now` in a loop would end every try before its answer.
                sleep_until(started + HANDSHAKE_PATIENCE).await;
            };
            let connected = tokio::select! {
                connected = self.tcp.connect(&self.peer, &usage) => connected,
                answer = self.first_answer(&mut handshakes) => return answer,
                _ = is_stale => continue,
            };
            let is_unanswered = connected.is_err() && started.elapsed() > HANDSHAKE_PATIENCE;
            match connected {
                Ok(connected) => {
                    let patience = HANDSHAKE_PATIENCE + HANDSHAKE_ROUND_TRIPS * connected.took;
                    let (tcp, peer, usage) = (self.tcp.clone(), self.peer.clone(), usage.clone());
                    handshakes.spawn(async move { tcp.handshake(connected, &peer, usage).await });
                    let outcome = timeout(patience, self.next_outcome(&mut handshakes)).await;
                    if let Ok(Some(answer)) = outcome {
                        return answer;
                    }
                }
                Err(error) => self.note_failure(error),
            }

            let cost = usage.cost() - paid_for;
            paid_for += cost;
            let affordable = affordable_pause(cost, is_unanswered);
            // A depot's tablets lose it together, and should not all call at the same moment.
            let pause = back_off
                .min(affordable)
                .mul_f64(rand::random_range(0.8..1.2));
            back_off = (2 * back_off).min(LONGEST_PAUSE);
            let mut next_try = started + pause;
            if !is_unanswered && pause > SHARED_PAUSE * 3 / 4 {
                let earliest = next_try - SHARED_PAUSE / 2;
                next_try = next_multiple(earliest.into_std(), SHARED_PAUSE).into();
            }
            tokio::select! {
                () = sleep_until(next_try) => {}
                _ = hurried.changed() => {
                    self.tcp.forget_addresses();
                    back_off = FIRST_PAUSE;
                }
                answer = self.first_answer(&mut handshakes) => return answer,
            }
        }
    }

    /// Waits until one of the handshakes is answered, which may be never.
    async fn first_answer(&self, handshakes: &mut JoinSet<Result<Link, DialError>>) -> Answer {
        while !handshakes.is_empty() {
            if let Some(answer) = self.next_outcome(handshakes).await {
                return answer;
            }
        }
        pending().await
    }

    /// Waits until one of the handshakes ends, and takes note if it has failed.
    async fn next_outcome(
        &self,
        handshakes: &mut JoinSet<Result<Link, DialError>>,
    ) -> Option<Answer> {
        match handshakes.join_next().await?.ok()? {
            Ok(link) => Some(Ok(link)),
            Err(DialError::OtherFleet) => Some(Err(OtherFleet)),
            Err(error) => {
                self.note_failure(error);
                None
            }
        }
    }

    fn note_failure(&self, error: DialError) {
        if !self.peer.has_udp() {
            let trouble = Trouble::Link(error.to_string());
            return self.node.note_call(self.callee, Some(trouble));
        }
        // The tries by UDP already say that the peer does not answer.
        let obstacle = match error {
            DialError::Obstacle(text) => Some(text),
            DialError::Unreachable(_) | DialError::OtherFleet => None,
        };
        let mut peers = self.node.peers.lock();
        let dial = &mut peers[self.callee];
        if let Some(text) = &obstacle
            && dial.tcp_obstacle != obstacle
        {
            tracing::warn!(address = dial.address, "cannot sync by TCP: {text}");
        }
        dial.tcp_obstacle = obstacle;
    }
}

/// The bytes that `line` carries in a second, in both directions, over the next few.
async fn speed_of(connection: &Connection) -> u64 {
    let carried = || {
        let reading = connection.line.reading();
        reading.bytes_sent + reading.bytes_received
    };
    let before = carried();
    sleep(SAMPLE).await;
    let speed = carried().saturating_sub(before) / SAMPLE.as_secs();
    if speed < CRAWL.start {
        // Nothing says when large values have come by another way, or are no longer wanted.
        connection.paces.note_values([Some(0); 2]);
    }
    speed
}

/// The time from the start of a try that has cost so many bytes to the start of the next.
fn affordable_pause(cost: u64, is_unanswered: bool) -> Duration {
    let at_rate = |bytes_per_second| Duration::from_millis(1000 * cost / bytes_per_second);
    if is_unanswered {
        return at_rate(UNANSWERED_BYTES_PER_SECOND);
    }
    let longest = USUAL_LONGEST_PAUSE.max(at_rate(MOST_BYTES_PER_SECOND));
    at_rate(BYTES_PER_SECOND).min(longest)
}
