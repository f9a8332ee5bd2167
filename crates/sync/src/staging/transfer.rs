//! A transfer: one batch from a peer, from its manifest until it is applied or given up.
//!
//! ```text
//!             last frame               +---------+
//! Receiving -------------> Complete <->| Blocked |
//!   |  ^                    |   ^      +---------+
//!   v  | resumed            v   | called off
//! Interrupted <---------> Applying ---> Applied
//! ```
//!
//! Any state may end as `Discarded` or `Failed`, or as `Applied` if other transfers have brought
//! all of it. A transfer that lacks frames can be applied too, together with one that has the rest:
//! it is not tied to the session that began it, and `apply/readiness.rs` treats all alike.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use siding_store::{
    BlobId, CollectedRows, Dependency, Doubt, Head, Item, NodeId, NodeRole, ScopeId, ScopeSet, Seq,
    WriterId,
};

use crate::authority::Authority;
use crate::blobs::{Exchange, Failure, Fetch, StagedWrite};
use crate::error::{Error, Result};
use crate::proto::manifest::{Cursor, Lane, Manifest, Span};
use crate::staging::footing::Footing;
use crate::staging::late_edits::LateEdits;
use crate::staging::moves::Signers;
use crate::staging::peer_heads::PeerHeads;

/// A live set has the whole scope searched, so its transfer counts as at least this many rows.
const LIVE_SET_ROWS: u64 = 1 << 16;

/// About what a large value takes in memory while it is waited for.
const WAITING_BLOB_BYTES: usize = 2 << 10;

/// Numbers a node's transfers in the order of their arrival.
pub(crate) type TransferId = u64;

/// Where a transfer stands.
#[derive(Clone, Debug)]
pub(crate) enum TransferState {
    /// A session is adding frames to it.
    Receiving,
    /// Its session has ended. It waits to be resumed, or for another transfer to bring the rest.
    Interrupted,
    /// It has all its frames, and waits only for its turn.
    Complete,
    /// It has all its frames, and cannot be applied yet.
    Blocked(Blocker),
    /// It is being written to the store. Only the task that does so may change its state.
    Applying,
    /// All that its batch had is in the store, whoever brought it.
    Applied,
    /// It was thrown away through no fault of its own. A new round fetches it again.
    Discarded,
    /// It was refused, or could not be stored. This ends its session.
    Failed(Error),
}

impl TransferState {
    /// Whether a transfer in this state has left the inbox.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::Applied | Self::Discarded | Self::Failed(_))
    }
}

/// The first reason that was found why a transfer cannot be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Blocker {
    /// Neither the store nor any transfer that is ready covers this.
    Dependency(Dependency),
    /// It has rows of a scope that this node cannot hold yet.
    Scope,
    /// The batch before it on its connection must go first.
    Earlier(TransferId),
    /// It is a repair that lacks frames, or a promise, which never has any.
    Frames,
    /// Rows were trimmed from it which this transfer is still receiving.
    Source(TransferId),
    /// Large values that it refers to are being fetched, or those of a transfer that it follows.
    Blobs,
    /// It carries a [`LateChange`].
    LateChange,
    /// With it, a row that has changed scope might be shown without its part of a transaction.
    Move(Doubt),
    /// Its sender has lost writes in this scope, and the store lacks them too.
    Loss(ScopeId),
    /// Its sender had, and has since been mended. A new round fetches it again.
    MendedLoss,
    /// The disk did not take its merge, and it may be the only copy.
    Room,
}

/// A change of the schema or the membership, or a row's move, that a tablet took from a node whose
/// rights have since lapsed. The tablet cannot leave it out of its batches. So those are held back
/// rather than failed, and the tablet's own work overtakes them.
pub(crate) struct LateChange {
    pub item: Arc<Item>,
    /// Why it is refused, for the administrator.
    pub reason: String,
}

impl LateChange {
    /// Whether the snapshot that `transfer` was made from has the change. Its frames need not, since
    /// a sender leaves out what other transfers have brought.
    pub(crate) fn is_in_snapshot_of(&self, transfer: &Transfer) -> bool {
        let Item { scope, place, .. } = *self.item;
        transfer.basis().any(|head| {
            (head.scope, head.writer) == (scope, place.writer) && place.position <= head.position
        })
    }
}

/// What must be true before a transfer is applied, besides its manifest. It grows with each frame.
#[derive(Clone, Default)]
pub(crate) struct Requirements {
    /// The dependencies of its heads. Those of one writer's heads are mostly the same.
    pub dependencies: BTreeSet<Dependency>,
    /// Those of its heads that say anything of other scopes, and so may bring a [`Doubt`] or end one.
    pub across_scopes: Vec<Arc<(Lane, Head)>>,
    /// Its rows of the schema and the membership, whose signers must have the right.
    pub catalog: Vec<Arc<Item>>,
    /// Its rows with [warnings](siding_store::LossWarning).
    pub warnings: Vec<Arc<Item>>,
    /// The nodes that signed its heads, each with a scope that it must be allowed to write in.
    pub writers: BTreeSet<(NodeId, ScopeId)>,
    /// The node of each writer that it has a head of.
    pub authors: BTreeMap<WriterId, NodeId>,
    /// The nodes that signed the moves which have to be checked, with their scopes.
    pub signers: Signers,
    /// The links of the rows whose moves were news when they came, and signed under a lapsed right.
    pub late_moves: Vec<Arc<Item>>,
    /// For a tablet's, the rows here that its live sets will take away.
    pub collected: CollectedRows,
    /// Its writes to rows that the sender can have had only before they had scopes.
    pub late_edits: LateEdits,
    /// For a tablet's, how much each signer's heads would add to those that are stored.
    pub head_growth: BTreeMap<NodeId, i64>,
    /// The ordinary large values that its rows refer to. They are kept for as long as merging it could need them.
    pub blobs: Vec<Arc<Fetch>>,
    /// Whether it may take values out of the global scope, which this node may have in custody.
    pub may_withdraw: bool,
}

impl Requirements {
    /// The items that can be a [`LateChange`].
    pub(crate) fn signed_items(&self) -> impl Iterator<Item = &Arc<Item>> {
        self.catalog.iter().chain(&self.late_moves)
    }
}

/// What one frame adds to a transfer.
#[derive(Default)]
pub(crate) struct Addition {
    pub cursor: Cursor,
    pub is_last: bool,
    pub positions: u64,
    pub items: u64,
    pub has_live_set: bool,
    pub requirements: Requirements,
    /// If the frame refers to ordinary large values: those that it needs, until they are asked for.
    pub blobs: Option<Vec<(BlobId, Option<StagedWrite>)>>,
    /// Where the frame ends in the transfer's file, if it was written there.
    pub file_length: u64,
    /// About the room that it takes, as a frame and as items.
    pub bytes: u64,
    /// The part of that which stays in memory.
    pub memory: usize,
    /// The size of its large values, which do not count towards `bytes`.
    pub uncounted_bytes: u64,
    /// The frame itself, if it has all the rows of a transfer that has no file.
    pub only_frame: Option<Bytes>,
}

impl Addition {
    /// Starts to fetch the frame's large values from the sender of `transfer`.
    pub(crate) fn fetch_blobs(
        &mut self,
        exchange: &Exchange,
        transfer: &TransferHandle,
    ) -> Result<()> {
        if let Some(blobs) = self.blobs.take() {
            let fetch = exchange.fetch_for_rows(transfer.peer, blobs.iter().copied())?;
            // They are not staged, and a backlog has any amount of them. The quota is what stops a
            // tablet's batch from filling the disk.
            self.uncounted_bytes += fetch.missing_bytes();
            let is_first_copy = transfer.manifest.whole_in.is_some();
            if !is_first_copy && !exchange.is_depot(&transfer.peer) {
                fetch.is_charged.store(true, Ordering::Relaxed);
                self.memory += blobs.len() * WAITING_BLOB_BYTES;
            }
            self.requirements.blobs.push(fetch);
        }
        Ok(())
    }
}

/// How a transfer is getting on. Only the choice between peers depends on it.
#[derive(Clone)]
pub(crate) struct Timing {
    /// When its present session began it, and how many positions it had by then.
    pub began: Instant,
    pub positions_before: u64,
    /// Of its connection.
    pub round_trip: Duration,
    /// When some of it last arrived.
    pub last_arrival: Instant,
    /// When the rest of its batch was last seen to wait for the peer's quota.
    pub kept_at: Option<Instant>,
    /// The time between the last two arrivals.
    pub interval: Duration,
    /// Whether its connection has fallen silent.
    pub is_silent: bool,
    /// Whether that has lasted while a depot has answered, so that any peer which offers the same rows takes over.
    pub is_lost: bool,
    /// Whether its sender is a tablet that shares a local network with others, and so is busy with their rows too.
    pub is_in_crew: bool,
    /// How many races it has won, and until when it may drag on the strength of the last.
    pub races_won: u32,
    pub spared_until: Option<Instant>,
}

impl Timing {
    pub(crate) fn new(now: Instant) -> Self {
        Self {
            began: now,
            positions_before: 0,
            round_trip: Duration::ZERO,
            last_arrival: now,
            kept_at: None,
            interval: Duration::ZERO,
            is_silent: false,
            is_lost: false,
            is_in_crew: false,
            races_won: 0,
            spared_until: None,
        }
    }

    pub(crate) fn note_arrival(&mut self, now: Instant) {
        self.interval = now.saturating_duration_since(self.last_arrival);
        // A frame is noted once it is decoded, with the time at which that began.
        self.last_arrival = now.max(self.last_arrival);
    }
}

/// The final state of a transfer, and the attempt in which it came to that.
type Ending = Arc<OnceLock<(TransferState, u32)>>;

/// Names a transfer, and tells how it ended once it has left the inbox.
#[derive(Clone)]
pub(crate) struct TransferHandle {
    pub id: TransferId,
    pub peer: NodeId,
    pub manifest: Arc<Manifest>,
    /// The transfer's at the time. Once that has moved on, this handle can no longer add to it.
    pub attempt: u32,
    ending: Ending,
}

impl TransferHandle {
    /// `None` while the transfer is in the inbox.
    pub(crate) fn final_state(&self) -> Option<&TransferState> {
        self.ending.get().map(|(state, _)| state)
    }

    pub(crate) fn is_applied(&self) -> bool {
        matches!(self.final_state(), Some(TransferState::Applied))
    }

    /// Why it failed, unless another session had taken it over by then.
    pub(crate) fn failure(&self) -> Option<&Error> {
        match self.ending.get() {
            Some((TransferState::Failed(error), attempt)) if *attempt == self.attempt => {
                Some(error)
            }
            _ => None,
        }
    }

    /// Whether it was discarded or has failed.
    pub(crate) fn is_lost(&self) -> bool {
        matches!(
            self.final_state(),
            Some(TransferState::Discarded | TransferState::Failed(_))
        )
    }
}

/// All that is known of one batch but its rows. It holds no lock and no file, and is cheap to copy.
#[derive(Clone)]
pub(crate) struct Transfer {
    pub id: TransferId,
    pub peer: NodeId,
    pub manifest: Arc<Manifest>,
    state: TransferState,
    ending: Ending,

    /// The node must hold these to apply it. That goes for a new scope without rows too, or its
    /// offer would be lost.
    pub scopes: ScopeSet,
    /// A batch leaves out what the one before it brought, which must therefore be applied first or
    /// with it. A transfer in memory names that one. A transfer on disk may outlive it, and has its
    /// heads as `conditions`.
    pub after: Option<TransferId>,
    pub conditions: Arc<[Dependency]>,
    /// For a part of a tablet's backlog, or a batch that is passed on, until a restart.
    pub footing: Option<Arc<Footing>>,
    /// Those of its round until a restart, unless it is passed on.
    pub peer_heads: Option<Arc<PeerHeads>>,
    pub requirements: Arc<Requirements>,
    /// The transfers that bring what was trimmed from it or from the batches before it, and their
    /// own sources.
    pub sources: Vec<TransferHandle>,

    /// Whether it has so many rows that applying it takes a turn of its own.
    pub is_large: bool,
    pub is_from_depot: bool,
    /// Its sender's, if that is a [visitor](crate::authority::scopes_of_visitor).
    pub visitors_scopes: Option<ScopeSet>,
    pub is_on_disk: bool,
    /// What there is to pass on, or to save when it is held back, if it is not on disk.
    pub only_frame: Option<Bytes>,
    /// Whether a session has its payload, to add a frame.
    pub is_lent: bool,
    /// Whether all its frames have arrived, and were [diverted](crate::session::diversion).
    pub is_queued: bool,

    /// How often a session has resumed it, and whether its sender may be able to again.
    pub attempt: u32,
    pub is_resumable: bool,
    /// Whether it is interrupted, and the rows that it has were applied from elsewhere.
    pub is_overtaken: bool,
    /// Whether it reaches into a scope that the node has lost, and is kept only to be passed on.
    pub is_stranded: bool,
    /// Whether a merge of it has been [called off](super::called_off).
    pub was_called_off: bool,
    /// Why it was last left out, if that was for writes that its sender has lost. It may lack frames too.
    pub loss: Option<Blocker>,
    /// Whether it has had [held work](Transfers::has_held_work_in), so that its sender may be lost. No fault of this node's ends it then.
    pub may_be_only_copy: bool,
    /// Whether it is such a one, and waits for room since its last merge.
    pub lacks_room: bool,
    /// Whether no session had it when its last merge began, and a new round might not fetch it again.
    pub is_piece_at_rest: bool,
    /// What kept it from being applied at the last attempt. An administrator may have accepted it since.
    pub late_change: Option<Arc<LateChange>>,

    pub cursor: Cursor,
    /// Where the frames that have been checked end in its file, or less.
    pub file_length: u64,
    /// How much of the frame after the cursor is in its file.
    pub partial_bytes: usize,
    pub has_last_frame: bool,
    pub has_live_set: bool,
    pub positions_done: u64,
    pub positions: u64,
    pub items: u64,
    pub bytes: u64,
    /// What `bytes` was when its file was flushed as held work.
    pub flushed_bytes: u64,
    uncounted_bytes: u64,
    pub memory: usize,
    pub timing: Timing,
}

impl Transfer {
    /// A transfer in memory that is receiving, and has no frame yet.
    pub(crate) fn new(id: TransferId, peer: NodeId, manifest: Manifest, now: Instant) -> Self {
        let mut scopes = ScopeSet::only(manifest.spans.iter().map(|span| span.lane.0));
        if let Some(offered) = &manifest.whole_in {
            scopes = scopes.union(offered);
        }
        Self {
            id,
            peer,
            state: TransferState::Receiving,
            ending: Arc::default(),
            scopes,
            after: None,
            conditions: Arc::default(),
            footing: None,
            peer_heads: None,
            requirements: Arc::default(),
            sources: Vec::new(),
            is_large: false,
            is_on_disk: false,
            only_frame: None,
            is_from_depot: false,
            visitors_scopes: None,
            is_lent: false,
            is_queued: false,
            attempt: 0,
            is_overtaken: false,
            is_stranded: false,
            was_called_off: false,
            loss: None,
            may_be_only_copy: false,
            lacks_room: false,
            is_piece_at_rest: false,
            late_change: None,
            is_resumable: manifest.snapshot_id.is_some(),
            cursor: Cursor::default(),
            file_length: 0,
            partial_bytes: 0,
            has_last_frame: false,
            has_live_set: false,
            positions_done: 0,
            positions: manifest.positions(),
            items: 0,
            bytes: 0,
            flushed_bytes: 0,
            uncounted_bytes: 0,
            memory: size_of_val(&manifest.spans[..]),
            timing: Timing::new(now),
            manifest: Arc::new(manifest),
        }
    }

    pub(crate) fn handle(&self) -> TransferHandle {
        TransferHandle {
            id: self.id,
            peer: self.peer,
            manifest: self.manifest.clone(),
            attempt: self.attempt,
            ending: self.ending.clone(),
        }
    }

    /// The node that made its batch, by the word of any that have passed it on.
    pub(crate) fn first_sender(&self) -> NodeId {
        let passed_on = self.manifest.passed_on.as_ref();
        passed_on.map_or(self.peer, |it| it.sender)
    }

    /// Whether `node` has made its batch, or has passed it on to this node.
    pub(crate) fn is_from(&self, node: NodeId) -> bool {
        self.peer == node || self.first_sender() == node
    }

    /// Whether all of it has come that way from a depot.
    pub(crate) fn is_passed_on_by_depot(&self) -> bool {
        let is_all_here = self.has_last_frame || self.is_queued;
        self.manifest.is_passed_on() && self.is_from_depot && is_all_here
    }

    pub(crate) fn state(&self) -> &TransferState {
        &self.state
    }

    /// Makes one of the moves that are drawn at the top of this file.
    pub(crate) fn set_state(&mut self, next: TransferState) {
        use TransferState::*;
        let is_allowed = match (&self.state, &next) {
            (Applied | Discarded | Failed(_), _) => false,
            (_, Applied | Discarded | Failed(_)) => true,
            (Receiving, Interrupted) | (Interrupted, Receiving) => self.is_on_disk,
            (Receiving | Applying | Complete | Blocked(_), Complete) => self.has_last_frame,
            (Applying, Interrupted) => self.is_piece_at_rest,
            (Complete | Blocked(_), Blocked(_)) => true,
            (Receiving | Interrupted | Complete | Blocked(_), Applying) => !self.is_lent,
            _ => false,
        };
        assert!(is_allowed, "from {:?} to {next:?}", self.state);
        if next.is_final() {
            self.ending.get_or_init(|| (next.clone(), self.attempt));
        }
        self.state = next;
    }

    pub(crate) fn is_receiving(&self) -> bool {
        matches!(self.state, TransferState::Receiving)
    }

    pub(crate) fn is_interrupted(&self) -> bool {
        matches!(self.state, TransferState::Interrupted)
    }

    pub(crate) fn is_applying(&self) -> bool {
        matches!(self.state, TransferState::Applying)
    }

    /// Whether the node would gain `scope` with it, if it lacks that.
    pub(crate) fn offers(&self, scope: ScopeId) -> bool {
        self.offered().is_some_and(|scopes| scopes.contains(scope))
    }

    /// The scopes that the node may start to hold with it.
    pub(crate) fn offered(&self) -> Option<&ScopeSet> {
        self.manifest
            .whole_in
            .as_ref()
            .filter(|_| !self.is_stranded)
    }

    /// Whether it is a visitor's, and `scope` is one of the visitor's own.
    pub(crate) fn is_from_visitor_of(&self, scope: ScopeId) -> bool {
        self.visitors_scopes
            .as_ref()
            .is_some_and(|it| it.contains(scope))
    }

    /// Whether it is blocked by something that is not on its way. `siding.peers` shows that, and
    /// the sender's other work may overtake it.
    pub(crate) fn is_held_back(&self) -> bool {
        match self.state {
            TransferState::Blocked(Blocker::Source(_) | Blocker::Blobs) => false,
            TransferState::Blocked(_) => true,
            _ => false,
        }
    }

    /// Whether it has all of its own large values, and waits only for those of a batch before it. They may never come, and another
    /// peer may have brought that batch's rows without them.
    pub(crate) fn waits_for_others_blobs(&self) -> bool {
        matches!(self.state, TransferState::Blocked(Blocker::Blobs)) && !self.lacks_blobs()
    }

    /// Whether it is a batch of commits that is held back. Its sender may be lost by now, and this the only copy.
    pub(crate) fn is_held_work(&self) -> bool {
        self.is_held_back() && self.has_commits()
    }

    pub(crate) fn has_commits(&self) -> bool {
        self.manifest.is_numbered() || self.manifest.is_passed_on()
    }

    /// Whether a node of this role must keep it at the cost of its room. A tablet leaves a depot's rows to the depots.
    pub(crate) fn is_worth_room_of(&self, role: NodeRole) -> bool {
        role.is_depot() || !self.is_from_depot
    }

    /// Whether it, and the batches that it must follow, have nothing outside `scopes`.
    pub(crate) fn lies_within(&self, scopes: &ScopeSet) -> bool {
        scopes.includes(&self.scopes) && self.conditions.iter().all(|it| scopes.contains(it.scope))
    }

    /// The doubt that it is held back for.
    pub(crate) fn doubt(&self) -> Option<Doubt> {
        match self.state {
            TransferState::Blocked(Blocker::Move(doubt)) => Some(doubt),
            _ => None,
        }
    }

    /// Whether it refers to ordinary large values that are not here.
    pub(crate) fn lacks_blobs(&self) -> bool {
        self.requirements.blobs.iter().any(|fetch| !fetch.is_done())
    }

    /// About the room that it takes on the disk, with all of its large values.
    pub(crate) fn bytes_with_blobs(&self) -> u64 {
        self.bytes + self.uncounted_bytes
    }

    /// About how many of its rows have come, counting large values as parts of their rows.
    pub(crate) fn rows_done(&self) -> u64 {
        let fetches = self.requirements.blobs.iter();
        let missing: u64 = fetches.map(|fetch| fetch.missing_bytes()).sum();
        let share_missing = missing as f64 / self.bytes_with_blobs().max(1) as f64;
        let rows_missing = (self.positions_done as f64 * share_missing).ceil() as u64;
        self.positions_done.saturating_sub(rows_missing)
    }

    /// Why one of those values will not come, once that is known.
    pub(crate) fn blob_failure(&self) -> Option<Failure> {
        self.requirements.blobs.iter().find_map(|it| it.failure())
    }

    /// Takes in a frame that its payload has accepted. The session may have ended meanwhile.
    pub(crate) fn add(&mut self, addition: Addition, now: Instant) {
        assert!(self.is_receiving() || self.is_interrupted());
        assert!(self.cursor <= addition.cursor && !self.has_last_frame);
        self.cursor = addition.cursor;
        self.file_length = self.file_length.max(addition.file_length);
        self.has_live_set |= addition.has_live_set;
        self.positions_done = self.positions_done.saturating_add(addition.positions);
        if self.manifest.is_repair() {
            self.positions += addition.items;
        }
        self.only_frame = addition.only_frame;
        self.items += addition.items;
        self.bytes += addition.bytes;
        self.uncounted_bytes += addition.uncounted_bytes;
        self.memory += addition.memory;
        self.timing.note_arrival(now);

        let (known, added) = (Arc::make_mut(&mut self.requirements), addition.requirements);
        let count_before = known.dependencies.len();
        known.dependencies.extend(added.dependencies);
        self.memory += (known.dependencies.len() - count_before) * 2 * size_of::<Dependency>();
        known.across_scopes.extend(added.across_scopes);
        known.catalog.extend(added.catalog);
        known.warnings.extend(added.warnings);
        known.late_moves.extend(added.late_moves);
        known.collected.merge(&added.collected);
        self.memory += added.collected.bytes();
        known.writers.extend(added.writers);
        known.authors.extend(added.authors);
        known.blobs.extend(added.blobs);
        known.may_withdraw |= added.may_withdraw;
        self.memory += known.signers.merge(added.signers);
        for (signer, bytes) in added.head_growth {
            *known.head_growth.entry(signer).or_default() += bytes;
        }
        self.memory += known.late_edits.merge(added.late_edits);

        if addition.is_last {
            self.has_last_frame = true;
            self.state = TransferState::Complete;
        }
    }

    /// Whether its sender has been distrusted with what it brings. It came in time, so the mere end of a grace does not count.
    pub(crate) fn has_lapsed(&self, authority: &dyn Authority) -> bool {
        let scopes = self.manifest.repairs.as_ref().unwrap_or(&self.scopes);
        let senders = [self.peer, self.first_sender()];
        senders
            .iter()
            .any(|it| authority.is_distrusted(it) && authority.has_lapsed(it, scopes))
    }

    /// Whether the session that has `handle` may add to it.
    pub(crate) fn is_received_by(&self, handle: &TransferHandle) -> bool {
        self.is_receiving() && self.attempt == handle.attempt
    }

    /// The heads that must be covered for it to be applied. Those that an interrupted transfer
    /// lacks come first.
    pub(crate) fn basis(&self) -> impl Iterator<Item = Dependency> {
        let own = self.manifest.spans.iter().rev().map(Span::dependency);
        own.chain(self.conditions.iter().copied())
    }

    /// What has arrived of a lane.
    pub(crate) fn received(&self, lane: Lane) -> Option<Span> {
        let index = self.manifest.find(lane)?;
        Some(self.manifest.part_before(index, self.cursor))
    }

    /// Whether it has brought nothing but rows of users' tables.
    pub(crate) fn is_plain(&self) -> bool {
        self.requirements.catalog.is_empty() && !self.has_live_set && !self.manifest.is_repair()
    }

    /// About how many rows or heads applying it writes.
    pub(crate) fn size(&self) -> u64 {
        let size = self.positions.max(self.manifest.spans.len() as u64);
        if self.has_live_set {
            size.max(LIVE_SET_ROWS)
        } else {
            size
        }
    }
}

/// How far `lane` is covered without a gap, from `applied` on, by what `transfers` have received.
pub(crate) fn reach(lane: Lane, applied: Seq, transfers: &[&Transfer]) -> Seq {
    let mut parts = Vec::from_iter(transfers.iter().filter_map(|it| it.received(lane)));
    parts.sort_unstable();
    let mut reach = applied;
    for part in parts {
        if part.from <= reach {
            reach = reach.max(part.to);
        }
    }
    reach
}

/// The transfers that have not ended. A copy shares each of them until one side changes it.
#[derive(Clone, Default)]
pub(crate) struct Transfers {
    all: BTreeMap<TransferId, Arc<Transfer>>,
    /// Those that refer to ordinary large values. A rush has a thousand transfers, and each session asks about these at every turn.
    with_blobs: BTreeSet<TransferId>,
}

impl Transfers {
    /// In the order of their arrival.
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Transfer> {
        self.all.values().map(Arc::as_ref)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub(crate) fn get(&self, id: TransferId) -> Option<&Transfer> {
        self.all.get(&id).map(Arc::as_ref)
    }

    pub(crate) fn get_mut(&mut self, id: TransferId) -> Option<&mut Transfer> {
        self.all.get_mut(&id).map(Arc::make_mut)
    }

    pub(crate) fn insert(&mut self, transfer: Transfer) {
        if !transfer.requirements.blobs.is_empty() {
            self.with_blobs.insert(transfer.id);
        }
        let replaced = self.all.insert(transfer.id, Arc::new(transfer));
        assert!(replaced.is_none(), "two transfers have one id");
    }

    /// [`Transfer::add`], for one that is here.
    pub(crate) fn add_to(&mut self, id: TransferId, addition: Addition, now: Instant) {
        if !addition.requirements.blobs.is_empty() {
            self.with_blobs.insert(id);
        }
        self.get_mut(id).expect("it is here").add(addition, now);
    }

    pub(crate) fn remove(&mut self, id: TransferId) -> Option<Transfer> {
        self.with_blobs.remove(&id);
        self.all.remove(&id).map(Arc::unwrap_or_clone)
    }

    /// The ids of those that pass `test`.
    pub(crate) fn select(&self, test: impl Fn(&Transfer) -> bool) -> Vec<TransferId> {
        let selected = self.iter().filter(|transfer| test(transfer));
        selected.map(|transfer| transfer.id).collect()
    }

    /// The heads of the batches that `transfer` comes [after](Transfer::after).
    pub(crate) fn heads_before(&self, transfer: &Transfer) -> Vec<Dependency> {
        let mut heads = Vec::new();
        let mut after = transfer.after;
        while let Some(earlier) = after.and_then(|id| self.get(id)) {
            heads.extend(earlier.basis());
            after = earlier.after;
        }
        // The furthest of each lane stands for the rest. Each transfer has the conditions of those
        // before it, so they would otherwise double with each that is held back.
        heads.sort_unstable_by(|one, other| other.cmp(one));
        heads.dedup_by_key(|head| (head.scope, head.writer));
        heads
    }

    /// Whether `transfer` is [held work](Transfer::is_held_work), or is interrupted and has rows that such a batch leaves out.
    pub(crate) fn has_held_work_in(&self, transfer: &Transfer) -> bool {
        if !transfer.is_interrupted() || transfer.is_overtaken {
            return transfer.is_held_work();
        }
        let held = self.iter().filter(|it| it.is_held_work());
        held.flat_map(Transfer::basis).any(|head| {
            let part = transfer.received(head.lane());
            part.is_some_and(|part| part.from < part.to.min(head.position))
        })
    }

    /// Whether a transfer will not be applied as things stand.
    pub(crate) fn is_stuck(&self, handle: &TransferHandle) -> bool {
        match self.get(handle.id) {
            Some(transfer) => transfer.is_interrupted() || transfer.is_held_back(),
            None => !handle.is_applied(),
        }
    }

    /// The sources of `transfer` that will not bring their part, which must be asked for again.
    pub(crate) fn stuck_sources<'a>(
        &'a self,
        transfer: &'a Transfer,
    ) -> impl Iterator<Item = &'a TransferHandle> {
        let sources = transfer.sources.iter();
        sources.filter(|source| self.is_stuck(source))
    }

    /// Whether `transfer` lacks large values, or may have to follow one that does. No other peer's
    /// batch counts on it then, since its sender may never supply them.
    ///
    /// A transfer on disk does not name the batches before it, so all earlier ones of its peer count.
    pub(crate) fn waits_for_blobs(&self, transfer: &Transfer) -> bool {
        if matches!(transfer.state, TransferState::Blocked(Blocker::Blobs)) {
            return true;
        }
        let is_ready = matches!(transfer.state, TransferState::Applying);
        // A promise stands for the steps that follow it.
        let last = match transfer.manifest.is_promise() {
            true => TransferId::MAX,
            false => transfer.id,
        };
        let mut so_far = self.with_blobs.range(..=last).map(|id| &self.all[id]);
        let may_lead = |it: &Transfer| it.manifest.is_numbered() || it.id == transfer.id;
        !is_ready && so_far.any(|it| it.peer == transfer.peer && may_lead(it) && it.lacks_blobs())
    }

    /// Whether a round with `peer` may leave out what `transfer` has. A round ends when that
    /// stops being so, and would end at once, again and again, if it could begin by another rule.
    pub(crate) fn may_be_counted_on(&self, transfer: &Transfer, peer: NodeId) -> bool {
        // The row that its merge would have fetched may be one that its sender has lost, behind its heads.
        let may_lack_a_row = transfer.was_called_off && !transfer.is_from_depot;
        // It is never passed on, and so neither could a batch be that rested on it.
        let is_held_answer = transfer.manifest.overtakes && transfer.is_held_back();
        !transfer.manifest.is_passed_on()
            && !is_held_answer
            && !transfer.is_stranded
            && transfer.loss != Some(Blocker::MendedLoss)
            && (transfer.peer == peer || !(may_lack_a_row || self.may_never_end(transfer)))
    }

    /// Whether `transfer` may wait for something that no other peer's batch would bring.
    pub(crate) fn may_never_end(&self, transfer: &Transfer) -> bool {
        transfer.visitors_scopes.is_some()
            || transfer.loss.is_some()
            || self.waits_for_blobs(transfer)
    }

    /// Those that are queued, and that the batch of `manifest` may have to follow.
    pub(crate) fn queued_before(&self, manifest: &Manifest) -> Vec<TransferHandle> {
        let conditions = manifest.passed_on.iter().flat_map(|it| &it.conditions);
        let lanes = manifest.spans.iter().map(|span| span.lane);
        let lanes = Vec::from_iter(lanes.chain(conditions.map(|head| head.lane())));
        let queued = self.iter().filter(|it| it.is_queued && it.is_receiving());
        let earlier =
            queued.filter(|it| lanes.iter().any(|lane| it.manifest.find(*lane).is_some()));
        earlier.map(Transfer::handle).collect()
    }

    /// The sources of `transfer` that wait for large values.
    pub(crate) fn sources_lacking_blobs<'a>(
        &'a self,
        transfer: &'a Transfer,
    ) -> impl Iterator<Item = &'a Transfer> {
        let sources = transfer.sources.iter();
        let present = sources.filter_map(|source| self.get(source.id));
        present.filter(|source| self.waits_for_blobs(source))
    }

    /// The sources of `transfer` that are still receiving.
    pub(crate) fn running_sources<'a>(
        &'a self,
        transfer: &'a Transfer,
    ) -> impl Iterator<Item = &'a Transfer> {
        let sources = transfer.sources.iter();
        let present = sources.filter_map(|source| self.get(source.id));
        present.filter(|source| source.is_receiving())
    }
}
