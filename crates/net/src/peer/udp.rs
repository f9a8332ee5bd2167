//! Dialling one configured peer by UDP.
//!
//! A peer that is away is looked for with [probes](siding_transport::Target), which are cheap enough
//! to send all day at a steady rate. So a working link is found as soon after a week as after a
//! second. A handshake, which costs a hundred times as much, is begun only once a probe is answered,
//! one at a time, and with time-outs that follow from that probe's round trip.

use std::convert::Infallible;
use std::future::pending;
use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use siding_transport::timer;
use siding_transport::{Dialler, Found, HANDSHAKE_LIMIT, Link, OtherFleet, Target};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::error::Trouble;
use crate::node::Node;
use crate::peer::fallback::Answer;
use crate::peer::table::Callee;

/// How long the handshake that goes without a probe is waited for. It is then still one packet.
const BLIND_LIMIT: Duration = Duration::from_millis(2500);
/// After this long with no answer, that is reported.
const REPORTING_DELAY: Duration = Duration::from_millis(1600);
/// A first handshake may take this long, and [`HANDSHAKE_ROUND_TRIPS`] besides. Each that fails
/// doubles both, since a slow link takes far longer over a full packet than over a probe.
const HANDSHAKE_TIME: Duration = Duration::from_secs(3);
const HANDSHAKE_ROUND_TRIPS: u32 = 6;
/// A handshake is retransmitted as if the round trip were at least this.
const LEAST_ROUND_TRIP: Duration = Duration::from_millis(150);
/// Between handshakes that fail although probes are answered, as when the peer is overrun.
const LONGEST_PAUSE: Duration = Duration::from_secs(40);
/// Between look-ups of a name. They are more frequent while it stands for no address at all.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(60);
const FIRST_LOOKUP_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_LOOKUP_PAUSE: Duration = Duration::from_secs(10);

const NO_ANSWER: &str = "the peer does not answer";
const NO_HANDSHAKE: &str = "the peer answers probes but finishes no handshake: it is overrun, \
                            or the path drops packets of 1,200 bytes";

/// The UDP path to one configured peer.
pub(crate) struct UdpPath {
    node: Arc<Node>,
    callee: Callee,
    address: String,
    dialler: Dialler,
    target: Arc<Target>,
    history: Mutex<History>,
}

/// What outlasts one call of [`UdpPath::dial`].
#[derive(Default)]
struct History {
    has_dialled: bool,
    /// Handshakes in a row that did not succeed.
    failures: u32,
    next_handshake: Option<Instant>,
}

impl UdpPath {
    pub fn new(node: Arc<Node>, dialler: Dialler, callee: Callee) -> UdpPath {
        let (address, bytes) = {
            let dial = &node.peers.lock()[callee];
            (dial.address.clone(), dial.bytes.clone())
        };
        UdpPath {
            target: dialler.target(bytes),
            history: Mutex::default(),
            node,
            callee,
            address,
            dialler,
        }
    }

    /// Dials until a handshake is answered. Dropping the future stops all of it.
    ///
    /// While an earlier connection of this path is only silent, this sends nothing: that connection
    /// does the probing, and goes on if it is answered.
    pub async fn dial(&self) -> Answer {
        let link = tokio::select! {
            // The addresses come first.
            biased;
            never = self.keep_addresses() => match never {},
            link = self.dial_blindly() => link,
            link = self.probe_and_dial() => link,
        };
        let mut history = self.history.lock();
        (history.failures, history.next_handshake) = (0, None);
        link
    }

    /// Probes the peer once or twice, for a caller that knows the round trip and dials no further.
    pub async fn probe(&self, round_trip: Duration) -> Option<Found> {
        let patience = 2 * round_trip + LEAST_ROUND_TRIP;
        timeout(patience, self.target.find()).await.ok()
    }

    /// Looks the peer's name up once. If that fails, the old addresses are the best that there is.
    pub async fn look_up(&self) -> io::Result<()> {
        self.target
            .set_addresses(tokio::net::lookup_host(&self.address).await?);
        Ok(())
    }

    /// A node that has just started is likely to be online, so it does not wait for a probe's answer.
    async fn dial_blindly(&self) -> Answer {
        let has_dialled = std::mem::replace(&mut self.history.lock().has_dialled, true);
        if !has_dialled && let Some(address) = self.target.first_address() {
            let attempt = self.dialler.call(&self.target, address, None);
            if let Some(answer) = answer_within(BLIND_LIMIT, attempt).await {
                return answer;
            }
        }
        pending().await
    }

    async fn probe_and_dial(&self) -> Answer {
        let started = Instant::now();
        loop {
            let next_handshake = self.history.lock().next_handshake;
            if let Some(time) = next_handshake {
                _ = timeout_at(time, self.node.dialling.hurried().changed()).await;
            }
            let found = self.find().await;
            self.node.peers.lock()[self.callee].greeting = true;
            if self.target.is_being_called() {
                // The blind handshake left with the first probe, so it may be all but done.
                let head_start = found.round_trip + Duration::from_millis(100);
                _ = timeout_at(started + BLIND_LIMIT, sleep(head_start)).await;
            }
            if let Some(link) = self.shake_hands(found).await {
                return link;
            }
            self.report(NO_HANDSHAKE.to_owned());
        }
    }

    async fn find(&self) -> Found {
        let find = self.target.find();
        tokio::pin!(find);
        if let Ok(found) = timeout(REPORTING_DELAY, &mut find).await {
            return found;
        }
        if self.target.first_address().is_some() {
            self.report(NO_ANSWER.to_owned());
        }
        let found = find.await;
        if found.round_trip < REPORTING_DELAY {
            // The link was down, which is reason enough for the handshakes that failed.
            self.history.lock().failures = 0;
        }
        found
    }

    /// One handshake with a peer that has answered a probe.
    pub async fn shake_hands(&self, found: Found) -> Option<Answer> {
        let factor = {
            // It counts as failed until it has succeeded, because this future may be dropped.
            let mut history = self.history.lock();
            history.failures += 1;
            1 << (history.failures - 1).min(8)
        };
        let limit = factor * (HANDSHAKE_TIME + HANDSHAKE_ROUND_TRIPS * found.round_trip);
        // A depot's tablets lose it together, and must not all come back at the same moment.
        let pause = ((factor - 1) * HANDSHAKE_TIME).min(LONGEST_PAUSE);
        let pause = (pause + Duration::from_millis(200)).mul_f64(rand::random_range(0.5..1.5));
        self.history.lock().next_handshake = Some(Instant::now() + pause);

        let round_trip = Some(factor.min(8) * found.round_trip.max(LEAST_ROUND_TRIP));
        let attempt = self.dialler.call(&self.target, found.address, round_trip);
        let answer = answer_within(limit.min(HANDSHAKE_LIMIT), attempt).await;
        self.history.lock().next_handshake = Some(Instant::now() + pause);
        if answer.is_some() {
            self.history.lock().failures = 0;
        }
        answer
    }

    /// Looks the peer's name up now and then, and has it probed at once when that is asked for.
    async fn keep_addresses(&self) -> Infallible {
        let mut hurried = self.node.dialling.hurried();
        if let Ok(address) = self.address.parse::<SocketAddr>() {
            self.target.set_addresses([address]);
            loop {
                _ = hurried.changed().await;
                self.target.hurry();
            }
        }
        let mut pause = FIRST_LOOKUP_PAUSE;
        loop {
            if let Err(error) = self.look_up().await {
                self.report(format!("could not look the address up: {error}"));
            }
            if self.target.first_address().is_some() {
                pause = LOOKUP_INTERVAL;
            }
            if timer::timeout(pause, hurried.changed()).await.is_ok() {
                self.target.hurry();
            }
            pause = (2 * pause).min(LONGEST_LOOKUP_PAUSE);
        }
    }

    fn report(&self, trouble: String) {
        // Beside a connection by TCP, it is no trouble that UDP does not work.
        if self.node.answering_connection(self.callee).is_none() {
            self.node
                .note_call(self.callee, Some(Trouble::Link(trouble)));
        }
    }
}

/// What comes of a handshake, or `None` if that is nothing within `limit`.
pub(crate) async fn answer_within(
    limit: Duration,
    handshake: impl Future<Output = io::Result<Link>>,
) -> Option<Answer> {
    match timeout(limit, handshake).await.ok()? {
        Ok(link) => Some(Ok(link)),
        Err(error) => OtherFleet::caused(&error).then_some(Err(OtherFleet)),
    }
}
