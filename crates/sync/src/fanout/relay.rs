//! Passing a tablet's batch on to its peer tablets before merging it.
//!
//! When a crew returns together, the depot merges for far longer than the links take. If the peer
//! tablets were sent only what is applied, they would start late, finish well after the depot, and
//! have it read and encode every row again. So a whole staged batch is sent on just as it came,
//! straight from its file.
//!
//! That is safe because the depot's snapshot joined with the batch is a state that the depot could
//! apply. The peer tablet is sent all of that snapshot first, and then gets what it would have got
//! by syncing with the tablet directly; it checks the batch just as it would then. It does not take
//! the depot to have applied those rows. So it offers them back, the depot trims them all, and the
//! peer tablet's own later commits wait there until they are applied. For that reason only the
//! *crowd* is relayed to: the tablets that brought a large batch to this backlog, and are waiting
//! in any case.
//!
//! A tablet's steps are relayed one by one, each once it is whole. A step may rest on earlier ones that
//! the depot has yet to merge, and then goes only to a peer tablet that has been sent those.
//!
//! Any other batch that is arriving quickly is passed on frame by frame, or the peer tablets' links would
//! be idle for as long as an upload takes. Its last frame is kept back until the whole has been
//! judged. A peer tablet may get the rest elsewhere and apply it sooner, so the sender's earlier
//! batches must be in the snapshot from the start. If the batch stalls or fails a check, it is
//! *abandoned*, and each session that was sending it opens a new round.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use siding_store::{Dependency, Error as StoreError, NodeId, ScopeSet, Snapshot};

use crate::apply::merge::check_rights;
use crate::apply::readiness::Judge;
use crate::authority::Authority;
use crate::error::Result;
use crate::proto::frame::Frame;
use crate::proto::manifest::{Manifest, Part};
use crate::reconcile::sets::is_within;
use crate::staging::files::OpenFile;
use crate::staging::transfer::{Transfer, TransferId};
use crate::staging::view::InboxView;

/// Each keeps a file open, and its room on the disk taken, until it has been sent to all that want
/// it.
pub(crate) const MAX_RELAYS: usize = 2048;

/// Nothing else goes to a peer while a batch does. So one that is arriving is passed on only if it
/// should be whole within this time. It is abandoned after twice that, or if it pauses for [`STALL`].
const ARRIVING_TIME_MAX: Duration = Duration::from_secs(10);
const STALL: Duration = Duration::from_secs(3);

/// A staged batch that can be passed on. It outlives its transfer.
pub(crate) struct Relay {
    /// These count up in the order of the snapshots.
    pub number: u64,
    pub peer: NodeId,
    pub manifest: Manifest,
    pub scopes: ScopeSet,
    /// The heads of its sender's earlier batches.
    pub conditions: Arc<[Dependency]>,
    /// Once the batch is whole, it could be applied on top of this and its sender's earlier relays.
    pub snapshot: Snapshot,
    file: OpenFile,
    /// When it must be whole.
    time_limit: Instant,
    state: Mutex<RelayState>,
}

/// How much of a relay may be sent.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RelayState {
    /// Its file up to `released`. More is due by `due`.
    Arriving {
        released: u64,
        due: Instant,
    },
    Whole {
        items: u64,
    },
    Abandoned,
}

/// What a node has to pass on, and to whom.
#[derive(Default)]
pub(crate) struct Relays {
    /// With the ids of their transfers, which are still in the inbox.
    ready: Vec<(TransferId, Arc<Relay>)>,
    /// The transfers whose relays were abandoned, until they are whole. They are not begun again before that.
    abandoned: BTreeSet<TransferId>,
    made: u64,
    crowd: BTreeSet<NodeId>,
}

impl Relays {
    /// Brings the relays up to date with the transfers, whose files are in `directory`. Says
    /// whether a session may have something new to send.
    pub(crate) fn review(
        &mut self,
        view: &InboxView,
        authority: &dyn Authority,
        directory: &Path,
    ) -> Result<bool> {
        let (made_before, crowd_before) = (self.made, self.crowd.len());
        let mut has_moved = false;
        for (id, relay) in &self.ready {
            has_moved |= relay.follow(view.transfers.get(*id), view, authority)?;
        }
        // A relay has a snapshot, which keeps deleted rows and files. An interrupted transfer can
        // stay for weeks, and a whole one for ever if it comes to be held back.
        self.ready.retain(|(id, relay)| {
            if relay.is_abandoned() {
                self.abandoned.insert(*id);
                return false;
            }
            view.transfers.get(*id).is_some_and(|it| !it.is_held_back())
        });
        let is_unfinished =
            |id: &TransferId| view.transfers.get(*id).is_some_and(|it| !it.has_last_frame);
        self.abandoned.retain(is_unfinished);

        let mut backlog = Vec::from_iter(view.transfers.iter());
        backlog.retain(|it| it.is_large && !it.is_interrupted() && !it.is_held_back());
        backlog.retain(|it| !it.manifest.is_passed_on());
        if backlog.is_empty() {
            self.crowd.clear();
        }
        backlog.retain(|transfer| !authority.role(&transfer.peer).is_depot());
        self.crowd
            .extend(backlog.iter().map(|transfer| transfer.peer));

        let known = BTreeSet::from_iter(self.ready.iter().map(|(id, _)| *id));
        for transfer in backlog {
            let is_wanted = self.crowd.len() > 1 && self.ready.len() < MAX_RELAYS;
            let is_known = known.contains(&transfer.id);
            if !is_wanted || is_known || self.abandoned.contains(&transfer.id) {
                continue;
            }
            let may_go_early = transfer.manifest.part == Part::Whole;
            if !(transfer.has_last_frame || may_go_early && is_promising(transfer, view)?) {
                continue;
            }
            let time_limit = transfer.timing.last_arrival + 2 * ARRIVING_TIME_MAX;
            let earlier = self.whole_before(transfer, view);
            let state = judge((earlier, transfer), view, authority, time_limit)?;
            // Its file is gone if it has been applied since the view was taken.
            if state != RelayState::Abandoned
                && let Ok(file) = OpenFile::open(directory, transfer.id)
            {
                self.made += 1;
                let spans = transfer.manifest.spans.clone();
                let relay = Relay {
                    number: self.made,
                    peer: transfer.peer,
                    scopes: ScopeSet::only(spans.iter().map(|span| span.lane.0)),
                    manifest: Manifest {
                        spans,
                        is_relayed: true,
                        ..Manifest::default()
                    },
                    conditions: transfer.conditions.clone(),
                    snapshot: view.snapshot.clone(),
                    file,
                    time_limit,
                    state: Mutex::new(state),
                };
                self.ready.push((transfer.id, Arc::new(relay)));
            }
        }
        Ok(has_moved || self.made > made_before || self.crowd.len() > crowd_before)
    }

    /// The earlier steps of the peer of `transfer` that are relayed and not applied, in order.
    fn whole_before<'a>(&self, transfer: &Transfer, view: &'a InboxView) -> Vec<&'a Transfer> {
        let relays = self.ready.iter();
        let theirs = relays.filter(|(id, relay)| relay.peer == transfer.peer && *id < transfer.id);
        let mut steps = Vec::from_iter(theirs.filter_map(|(id, _)| view.transfers.get(*id)));
        steps.retain(|it| it.manifest.is_step());
        steps.sort_unstable_by_key(|it| it.id);
        steps
    }

    /// Those after the one numbered `seen` that are for `peer`, which is sent `scopes`.
    pub(crate) fn after(
        &self,
        seen: u64,
        peer: NodeId,
        scopes: &ScopeSet,
    ) -> impl Iterator<Item = &Arc<Relay>> {
        let ready = if self.crowd.contains(&peer) {
            &self.ready[..]
        } else {
            &[]
        };
        let relays = ready.iter().map(|(_, relay)| relay);
        relays.filter(move |relay| {
            relay.number > seen && relay.peer != peer && is_within(&relay.scopes, scopes)
        })
    }
}

/// Whether all of `transfer` is the work of the peer that sent it, and will not be refused.
fn is_senders_own(transfer: &Transfer, snapshot: &Snapshot, authority: &dyn Authority) -> bool {
    let mut writers = transfer.requirements.writers.iter();
    writers.all(|(node, _)| *node == transfer.peer)
        && authority.rights(&transfer.peer).is_some()
        && check_rights(
            snapshot,
            authority,
            &*authority.review(&[]),
            transfer,
            &[transfer],
        )
        .is_ok()
}

/// Whether a transfer that is arriving will soon be whole, and seems to need only the snapshot.
fn is_promising(transfer: &Transfer, view: &InboxView) -> Result<bool> {
    let timing = &transfer.timing;
    let done = transfer
        .positions_done
        .saturating_sub(timing.positions_before);
    let left = transfer.positions.saturating_sub(transfer.positions_done);
    let elapsed = timing.last_arrival.saturating_duration_since(timing.began);
    if done == 0 || transfer.file_length == 0 {
        return Ok(false);
    }
    let seconds_left = elapsed.as_secs_f64() * left as f64 / done as f64;
    let follows_another = transfer
        .after
        .and_then(|id| view.transfers.get(id))
        .is_some();
    if seconds_left > ARRIVING_TIME_MAX.as_secs_f64()
        || follows_another
        || !transfer.sources.is_empty()
    {
        return Ok(false);
    }
    for span in &transfer.manifest.spans {
        if view.applied(span.lane)? < span.from {
            return Ok(false);
        }
    }
    // These stand for the sender's earlier batches, and the peer tablets are not told of them.
    for condition in transfer.conditions.iter() {
        if view.applied((condition.scope, condition.writer))? < condition.position {
            return Ok(false);
        }
    }
    Ok(true)
}

/// How much of `transfer` may be passed on to a peer that has been sent the view's snapshot, and the `earlier` steps.
fn judge<'a>(
    (mut earlier, transfer): (Vec<&'a Transfer>, &'a Transfer),
    view: &'a InboxView,
    authority: &'a dyn Authority,
    time_limit: Instant,
) -> Result<RelayState> {
    if !transfer.is_plain() || !is_senders_own(transfer, &view.snapshot, authority) {
        return Ok(RelayState::Abandoned);
    }
    if transfer.is_receiving() {
        return Ok(RelayState::Arriving {
            released: transfer.file_length,
            due: time_limit.min(transfer.timing.last_arrival + STALL),
        });
    }
    if transfer.has_last_frame {
        earlier.push(transfer);
        let group = Judge::new(view, authority).largest_group(earlier)?;
        if group.contains(transfer.id) {
            return Ok(RelayState::Whole {
                items: transfer.items,
            });
        }
    }
    Ok(RelayState::Abandoned)
}

impl Relay {
    /// Whether a session could begin to send it.
    pub(crate) fn is_usable(&self, now: Instant) -> bool {
        match *self.state.lock() {
            RelayState::Arriving { due, .. } => now < due,
            RelayState::Whole { .. } => true,
            RelayState::Abandoned => false,
        }
    }

    pub(crate) fn is_abandoned(&self) -> bool {
        *self.state.lock() == RelayState::Abandoned
    }

    /// Takes in what has become of its transfer, and tells whether that is news.
    fn follow(
        &self,
        transfer: Option<&Transfer>,
        view: &InboxView,
        authority: &dyn Authority,
    ) -> Result<bool> {
        let before = *self.state.lock();
        if !matches!(before, RelayState::Arriving { .. }) {
            return Ok(false);
        }
        let after = match transfer {
            Some(transfer) => judge(
                (Vec::new(), transfer),
                &view.at(&self.snapshot),
                authority,
                self.time_limit,
            )?,
            None => RelayState::Abandoned,
        };
        *self.state.lock() = after;
        Ok(after != before)
    }
}

/// A relay that one session is sending, after a frame that has its manifest.
pub(crate) struct Relaying {
    relay: Arc<Relay>,
    /// How much of the file has been given to jobs.
    offset: u64,
}

/// What a session is to do about the relay that it is sending.
pub(crate) enum RelayStep {
    /// Send these frames. More will follow.
    Send(Replay),
    /// Send these, which are the last.
    Finish(Replay),
    Wait,
    /// The rest will not come, or not soon.
    Abandon,
}

impl Relaying {
    pub(crate) fn new(relay: Arc<Relay>) -> Self {
        Self {
            offset: relay.file.first_frame,
            relay,
        }
    }

    pub(crate) fn step(&mut self, rows_sent: &Arc<AtomicU64>, now: Instant) -> RelayStep {
        let replay = |end, items| Replay {
            relay: self.relay.clone(),
            offset: self.offset,
            end,
            items,
            rows_sent: rows_sent.clone(),
        };
        let state = *self.relay.state.lock();
        match state {
            RelayState::Whole { items } => RelayStep::Finish(replay(u64::MAX, items)),
            RelayState::Arriving { released, .. } if self.offset < released => {
                let step = RelayStep::Send(replay(released, 0));
                self.offset = released;
                step
            }
            RelayState::Arriving { due, .. } if now < due => RelayStep::Wait,
            RelayState::Arriving { .. } | RelayState::Abandoned => RelayStep::Abandon,
        }
    }

    /// When it is to be abandoned if no more has arrived.
    pub(crate) fn deadline(&self) -> Option<Instant> {
        match *self.relay.state.lock() {
            RelayState::Arriving { due, .. } => Some(due),
            RelayState::Whole { .. } | RelayState::Abandoned => None,
        }
    }
}

/// Some frames of a relay's file: those from `offset` to `end`, or to the last of the batch.
pub(crate) struct Replay {
    relay: Arc<Relay>,
    offset: u64,
    end: u64,
    /// What the last frame of the batch adds to `rows_sent`.
    items: u64,
    rows_sent: Arc<AtomicU64>,
}

impl Replay {
    /// The next frame, and the rest if there are more.
    pub(crate) fn next(mut self) -> Result<(Bytes, Option<Self>)> {
        let damaged = || StoreError::Damaged("a staging file has changed".into());
        let bytes = self.relay.file.read_frame(&mut self.offset)?;
        let frame = Frame::decode(&bytes).map_err(|_| damaged())?;
        let is_last = frame.reach.is_none();
        let stripped = frame
            .beginning
            .is_some()
            .then(|| Frame::encode(None, &[], frame.reach, &frame.heads, frame.chunk));
        if is_last {
            self.rows_sent.fetch_add(self.items, Ordering::Relaxed);
        }
        Ok((
            stripped.unwrap_or_else(|| bytes.into()),
            (!is_last && self.offset < self.end).then_some(self),
        ))
    }
}
