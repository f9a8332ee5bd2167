//! A tablet uploads its backlog once, however many depots it calls.
//!
//! A new connection to a depot, or one that is back from an outage, *waits* while another to a depot with the same
//! scopes is *uploading*. The two depots sync with each other meanwhile. So when its turn comes, its first batch is
//! offered and trimmed to next to nothing. If they are out of touch, or the first has died, it sends what is missing.
//!
//! A connection waits only before it starts, and only for one that is getting on. So this decides when rows are sent,
//! and never whether. Nor does it wait for a far slower link. An idle link's rate is unknown, so it is *tried* with some padding.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{NodeId, ScopeSet};
use siding_sync::Status;
use tokio::sync::Notify;

use crate::greeting::{LARGEST_FRAME, Notice};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::holders::preference;

/// How often a waiting connection looks again.
pub(crate) const WAITING_INTERVAL: Duration = Duration::from_millis(100);
/// An upload that has sent less than so many bytes in this time is not waited for. Its depot may be merging, or stuck.
const PATIENCE: Duration = Duration::from_secs(45);
const LEAST_PROGRESS_BYTES: u64 = 32 << 10;
/// After an upload, its depot has this share of the time that it took to pass the end of it on.
const HANDING_ON_SHARE: f64 = 0.25;
const LONGEST_HANDING_ON: Duration = Duration::from_secs(10);
/// How long a new connection waits for a better one that is about to be ready, and round trips besides.
const COURTESY: Duration = Duration::from_millis(100);
const COURTESY_ROUND_TRIPS: u32 = 4;
/// One link is plainly better than another if that one's round trip is twice its own, and this much more.
const ROUND_TRIP_SLACK: Duration = Duration::from_millis(20);
/// An upload that waits for its merge sends nothing. Its depot is asked this often whether it is still there.
const ASKING_INTERVAL: Duration = Duration::from_secs(1);
/// A waiting link is tried once the upload has taken this long, and again at intervals, since a tablet moves.
const LONG_UPLOAD: Duration = Duration::from_secs(15);
const TRIAL_INTERVAL: Duration = Duration::from_secs(300);
/// It goes ahead if it has delivered so many times as fast.
const FAR_FASTER: u64 = 3;
/// A trial is what the upload carries in so many of the waiting link's round trips. Slow start needs that to show such a rate.
const TRIAL_ROUND_TRIPS: f64 = 10.0;
const TRIAL_BYTES_MIN: usize = 16 << 10;
const TRIAL_BYTES_MAX: usize = LARGEST_FRAME - 16;

/// Where one connection stands in the queue.
pub(crate) struct Turn {
    stage: Mutex<Stage>,
    /// When its link was last tried, and with how many bytes.
    trial: Mutex<Option<(Instant, usize)>>,
    trial_is_due: Notify,
}

#[derive(Clone, Copy)]
enum Stage {
    Waiting,
    Uploading(Upload),
    /// It waits for nobody. Others wait for it until then.
    Free(Option<Instant>),
}

#[derive(Clone, Copy)]
struct Upload {
    /// The store's, at its start.
    sequence: u64,
    started: Instant,
    /// When it last got further, and the bytes that had then been sent.
    advanced: (Instant, u64),
}

impl Turn {
    pub fn new(may_wait: bool) -> Self {
        let stage = if may_wait {
            Stage::Waiting
        } else {
            Stage::Free(None)
        };
        Self {
            stage: Mutex::new(stage),
            trial: Mutex::default(),
            trial_is_due: Notify::new(),
        }
    }

    /// The padding of the next trial.
    pub async fn next_notice(&self) -> Notice {
        self.trial_is_due.notified().await;
        Notice::Padding(vec![0; self.trial.lock().map_or(0, |(_, bytes)| bytes)])
    }

    /// Takes in the session's newest status.
    pub fn observe(&self, status: &Status) {
        let mut stage = self.stage.lock();
        let Stage::Uploading(upload) = *stage else {
            return;
        };
        let is_refused =
            status.peer_holds_back || status.peer_out_of_room || status.over_peers_quota;
        if is_refused {
            *stage = Stage::Free(None);
        } else if status.in_sync || status.peer_applied >= Some(upload.sequence) {
            let handing_on = upload.started.elapsed().mul_f64(HANDING_ON_SHARE);
            *stage = Stage::Free(Some(Instant::now() + handing_on.min(LONGEST_HANDING_ON)));
        }
    }

    fn is_waiting(&self) -> bool {
        matches!(*self.stage.lock(), Stage::Waiting)
    }
}

impl Node {
    /// Whether a connection to `peer` takes turns with others. Strict commits cannot wait for that.
    pub fn takes_turns_with(&self, peer: NodeId) -> bool {
        self.strict.is_none() && !self.is_depot(self.id) && self.is_depot(peer)
    }

    /// After an outage there may be a new backlog. Not a part of a batch, though, which must not be held up.
    pub fn queue_again(&self, connection: &Connection) {
        let is_idle = connection.status().sending.is_none();
        let may_wait = is_idle && self.takes_turns_with(connection.peer);
        let mut stage = connection.turn.stage.lock();
        if may_wait && matches!(*stage, Stage::Free(_)) {
            *stage = Stage::Waiting;
        }
    }

    /// Runs `start`, which starts what batches are due, unless `connection` has to wait. Then it gives `None`.
    pub fn in_turn<T, E>(
        &self,
        connection: &Connection,
        start: impl FnOnce() -> Result<Vec<T>, E>,
    ) -> Result<Option<Vec<T>>, E> {
        if !connection.turn.is_waiting() {
            return start().map(Some);
        }
        // Of two that are ready at once, one sees the other's upload.
        let _alone = self.upload_turns.lock();
        if self.has_to_wait(connection) {
            return Ok(None);
        }
        let (sequence, now) = (self.store.snapshot().sequence(), Instant::now());
        let jobs = start()?;
        if !jobs.is_empty() {
            *connection.turn.stage.lock() = Stage::Uploading(Upload {
                sequence,
                started: now,
                advanced: (now, connection.line.reading().bytes_sent),
            });
        }
        Ok(Some(jobs))
    }

    fn has_to_wait(&self, connection: &Connection) -> bool {
        // A depot that has lost its data may refuse logins until it has heard from each caller.
        if connection.peer_joining || self.is_on_old_folder(connection) {
            return false;
        }
        let peers = self.peers.lock();
        let greeting = peers.dials.iter().filter(|it| it.greeting);
        let greeting = Vec::from_iter(greeting.map(|it| it.node));
        let others = peers
            .kept_connections()
            .filter(|it| it.peer != connection.peer);
        let others = Vec::from_iter(others.cloned());
        drop(peers);

        let round_trip = connection.line.reading().round_trip;
        let is_courteous = connection.age() < COURTESY + COURTESY_ROUND_TRIPS * round_trip;
        let goes_first = |other: NodeId| self.is_preferred(other, connection.peer);
        // Who is at a new address is known only after its greeting.
        if is_courteous && greeting.into_iter().any(|it| it.is_none_or(goes_first)) {
            return true;
        }
        let is_better = |other: &Connection| match other.line.reading().round_trip {
            theirs if 2 * theirs + ROUND_TRIP_SLACK < round_trip => true,
            theirs if 2 * round_trip + ROUND_TRIP_SLACK < theirs => false,
            _ => goes_first(other.peer),
        };
        others.iter().any(|other| {
            let is_ready = other.turn.is_waiting() && !other.line.is_silent();
            let is_ahead =
                (is_courteous && is_ready && is_better(other)) || self.is_uploading(other);
            is_ahead && self.can_pass_on(other, connection) && !outpaces(connection, other)
        })
    }

    /// A crew's tablets then upload to one depot, which relays their work to each other, and its visitors come there too.
    /// Crews are spread over the depots, so that the loss of one costs only some of them a second upload.
    fn is_preferred(&self, one: NodeId, other: NodeId) -> bool {
        let snapshot = self.store.snapshot();
        let ScopeSet::Only(scopes) = snapshot.holdings() else {
            return false;
        };
        let rank = |depot| Some(preference(&*self.authority.member(depot)?, scopes));
        self.is_depot(one) && rank(one) < rank(other)
    }

    /// Whether the depot of `first` holds all of this tablet's scopes that the depot of `second` does.
    fn can_pass_on(&self, first: &Connection, second: &Connection) -> bool {
        let holdings = |node| self.authority.member(node).map(|it| it.holdings.clone());
        let (Some(first), Some(second)) = (holdings(first.peer), holdings(second.peer)) else {
            return false;
        };
        let shared = second.intersection(self.store.snapshot().holdings());
        first.includes(&shared)
    }

    fn is_uploading(&self, connection: &Arc<Connection>) -> bool {
        let now = Instant::now();
        let fails_at = connection
            .silent_since()
            .and_then(|it| self.outage_ruled_out_at(it));
        if fails_at.is_some_and(|time| time <= now) {
            return false;
        }
        let reading = connection.line.reading();
        match &mut *connection.turn.stage.lock() {
            Stage::Waiting | Stage::Free(None) => false,
            Stage::Free(Some(until)) => now < *until,
            Stage::Uploading(Upload { advanced, .. }) => {
                if reading.heard_at.elapsed() > ASKING_INTERVAL && !connection.line.is_silent() {
                    connection.line.probe();
                }
                // Time in an outage is not held against it.
                if reading.bytes_sent >= advanced.1 + LEAST_PROGRESS_BYTES
                    || connection.line.is_silent()
                {
                    *advanced = (now, reading.bytes_sent);
                }
                now < advanced.0 + PATIENCE
            }
        }
    }
}

/// Whether the link of `waiting` is far faster than that of a long upload by `other`. If that is not known, it starts a trial.
fn outpaces(waiting: &Connection, other: &Connection) -> bool {
    let Stage::Uploading(upload) = *other.turn.stage.lock() else {
        return false;
    };
    if upload.started.elapsed() < LONG_UPLOAD || waiting.line.is_silent() || other.line.is_silent()
    {
        return false;
    }
    let (ours, their_rate) = (waiting.line.reading(), other.line.reading().rate);
    let mut trial = waiting.turn.trial.lock();
    if trial.is_some_and(|(at, _)| at.elapsed() < TRIAL_INTERVAL) {
        return ours.rate > FAR_FASTER.saturating_mul(their_rate);
    }
    let bytes = their_rate as f64 * ours.unqueued_trip.as_secs_f64() * TRIAL_ROUND_TRIPS;
    *trial = Some((
        Instant::now(),
        (bytes as usize).clamp(TRIAL_BYTES_MIN, TRIAL_BYTES_MAX),
    ));
    waiting.turn.trial_is_due.notify_one();
    false
}
