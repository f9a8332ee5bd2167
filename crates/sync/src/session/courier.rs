//! Urgent transactions on their way past any backlog, as *parcels* on a stream of their own.
//!
//! ```text
//! author                    depot                       mate
//! packs (replica/packer.rs)
//! shelves, sends    ---->   waits for the conditions
//!                           applies, shelves, sends   ---->   waits, applies, shelves
//! ```
//!
//! A peer is sent the parcels that its heads lacked when the round began, and all that are shelved later. It is sent those even if
//! it has their rows, since it may have to pass them on. Nothing is acknowledged, and the next round sends what was lost.
//!
//! A parcel waits here, outside the inbox, until it can be applied by itself. So it is never held back, and nothing is asked for
//! or released for its sake. The backlog brings what it waits for.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use siding_store::{BlobId, Cell, NodeId, ScopeId, ScopeSet, Seq, Snapshot};

use crate::authority::scopes_of_visitor;
use crate::blobs::{Loan, may_read};
use crate::error::{Error, Result};
use crate::proto::frame::Frame;
use crate::proto::manifest::Lane;
use crate::proto::parcel::{MAX_PARCEL_BYTES, ParcelFrame};
use crate::reconcile::sets::is_within;
use crate::replica::Replica;
use crate::replica::shelf::Shelved;
use crate::session::Session;
use crate::session::sender::Opening;
use crate::staging::inbox::NewTransfer;
use crate::staging::payload::Payload;
use crate::staging::transfer::{TransferHandle, TransferState};
use crate::staging::view::InboxView;

/// What one peer's parcels may take while they wait, and those for it while the link is busy.
const QUEUE_BYTES_MAX: usize = 2 * MAX_PARCEL_BYTES;
/// What a parcel counts as there at the least. Each is looked at whenever the store changes.
const LEAST_BYTES: usize = 2 << 10;
/// So many of one peer's are in the inbox at a time.
const STAGED_MAX: usize = 32;

/// The parcels for the peer, in one round.
pub(crate) struct Courier {
    /// The number of the last on the shelf that has been considered.
    seen: u64,
    /// Those that the peer is sent. `None` until the comparison has ended, and if it takes nothing.
    scopes: Option<ScopeSet>,
    is_followed: bool,
    /// The authors take turns, so that one with many delays no other's by much.
    queues: BTreeMap<NodeId, VecDeque<Arc<Shelved>>>,
    last_author: Option<NodeId>,
    /// Of the values of the parcels that may still wait at the peer, since those may have been overwritten here.
    loans: VecDeque<Loan>,
}

impl Courier {
    /// To be made before the snapshot that the round compares is taken, so that this has the heads of all parcels so far.
    pub(crate) fn new(replica: &Replica) -> Self {
        Self {
            seen: replica.shelf.newest(),
            scopes: None,
            is_followed: false,
            queues: BTreeMap::new(),
            last_author: None,
            loans: VecDeque::new(),
        }
    }

    /// Queues the parcels that the comparison has found the peer to lack.
    pub(crate) fn open(&mut self, replica: &Replica, peer: NodeId, opening: &Opening) {
        if !opening.has_peer_room {
            return;
        }
        let (scopes, owed) = (&opening.peer_applies, &opening.owed);
        let mut sent = BTreeMap::<Lane, Seq>::new();
        for (number, parcel) in replica.shelf.after(0) {
            let spans = parcel.frame.spans.iter();
            let spans = spans.filter(|span| scopes.contains(span.lane.0));
            let reach = |lane| sent.get(lane).or(owed.get(lane)).copied();
            let mut reaches = spans.clone().map(|span| (span, reach(&span.lane)));
            let is_lacking = (reaches.clone()).any(|(it, at)| at.is_some_and(|at| at < it.to));
            // After one that has been dropped, the others of its lane could only wait.
            let is_next = reaches.all(|(it, at)| at.is_none_or(|at| it.from <= at));
            if number <= self.seen && is_lacking && is_next {
                sent.extend(spans.map(|span| (span.lane, span.to)));
                self.queue(parcel);
            }
        }
        (self.scopes, self.is_followed) = (Some(scopes.clone()), true);
        self.collect(replica, peer);
        self.is_followed = opening.is_followed;
    }

    /// Queues those that have been shelved since the last call.
    fn collect(&mut self, replica: &Replica, peer: NodeId) {
        if !self.is_followed || self.seen == replica.shelf.newest() {
            return;
        }
        for (number, parcel) in replica.shelf.after(self.seen) {
            self.seen = number;
            let scopes = self.scopes.as_ref().expect("the round is open");
            let mut spans = parcel.frame.spans.iter();
            let is_for_peer = spans.any(|span| scopes.contains(span.lane.0));
            if is_for_peer && parcel.from != Some(peer) && parcel.frame.author() != peer {
                self.queue(parcel);
            }
        }
    }

    fn queue(&mut self, parcel: Arc<Shelved>) {
        let queue = self.queues.entry(parcel.frame.author()).or_default();
        if queue.len() < QUEUE_BYTES_MAX / LEAST_BYTES {
            queue.push_back(parcel);
        }
    }

    fn keep(&mut self, loan: Loan) {
        self.loans.push_back(loan);
        if self.loans.len() > QUEUE_BYTES_MAX / LEAST_BYTES {
            self.loans.pop_front();
        }
    }

    fn pop(&mut self) -> Option<(Arc<Shelved>, ScopeSet)> {
        let authors = || self.queues.keys().copied();
        let mut later = authors().filter(|author| Some(*author) > self.last_author);
        let author = later.next().or_else(|| authors().next())?;
        let queue = self.queues.get_mut(&author)?;
        let parcel = queue.pop_front().expect("no queue is empty");
        if queue.is_empty() {
            self.queues.remove(&author);
        }
        self.last_author = Some(author);
        Some((parcel, self.scopes.clone()?))
    }
}

/// The parcels from the peer that are not on the shelf yet.
#[derive(Default)]
pub(super) struct Deliveries {
    waiting: Vec<Shelved>,
    staged: Vec<(TransferHandle, Shelved)>,
    /// The store's sequence when all that wait were last looked at.
    looked_at: Option<u64>,
    /// From [`Replica::await_parcel`], while there are any.
    awaited: Option<Arc<()>>,
}

impl Deliveries {
    /// If too many wait, the author with the most loses its newest.
    fn add(&mut self, parcel: Shelved) {
        let mut known = self
            .waiting
            .iter()
            .chain(self.staged.iter().map(|it| &it.1));
        if known.any(|it| it.frame.spans == parcel.frame.spans) {
            return;
        }
        self.waiting.push(parcel);
        self.looked_at = None;
        let size = |parcel: &Shelved| parcel.frame.bytes.len().max(LEAST_BYTES);
        while self.waiting.iter().map(size).sum::<usize>() > QUEUE_BYTES_MAX {
            let mut by_author = BTreeMap::<NodeId, (usize, usize)>::new();
            for (index, parcel) in self.waiting.iter().enumerate() {
                let (bytes, newest) = by_author.entry(parcel.frame.author()).or_default();
                (*bytes, *newest) = (*bytes + size(parcel), index);
            }
            let (_, newest) = by_author.into_values().max().expect("some wait");
            self.waiting.remove(newest);
        }
    }

    fn has_work(&self, sequence: u64) -> bool {
        let mut transfers = self.staged.iter().map(|(transfer, _)| transfer);
        transfers.any(|it| it.final_state().is_some())
            || (self.looked_at != Some(sequence) && !self.waiting.is_empty())
    }
}

impl Session {
    /// Takes a frame from the peer's stream of parcels. [`Session::handle_parcels`] goes on with it.
    pub fn receive_parcel(&self, bytes: Bytes) -> Result<()> {
        let (store, frame) = (&self.replica.store, ParcelFrame::decode(bytes)?);
        if self.replica.shelf.has(&frame.spans) {
            return Ok(());
        }
        if !frame.is_authentic(store.fleet()) {
            let why = "a parcel is not signed by its author";
            return Err(Error::Forbidden(why.into()));
        }
        let parcel = Shelved {
            blobs: frame.blobs()?,
            frame,
            from: Some(self.state.lock().peer),
            since: (store.options().clock)(),
        };
        self.deliveries.lock().add(parcel);
        Ok(())
    }

    /// Whether [`Session::handle_parcels`] has something to do. It takes no longer than a look-up.
    pub fn has_parcels_to_handle(&self) -> bool {
        let Replica { store, packer, .. } = &*self.replica;
        self.deliveries.lock().has_work(store.snapshot().sequence()) || packer.is_due(store)
    }

    /// Packs this node's urgent transactions, stages the peer's parcels that can be applied, and shelves those that have been.
    /// It writes to the disk. Make one call at a time.
    pub fn handle_parcels(&self, now: Instant) -> Result<()> {
        let replica = &*self.replica;
        let mut deliveries = self.deliveries.lock();
        let ended = (deliveries.staged).extract_if(.., |(it, _)| it.final_state().is_some());
        let applied = ended.filter_map(|(it, parcel)| it.is_applied().then_some(parcel));
        let applied = Vec::from_iter(applied);
        drop(deliveries);
        // First, since others may wait for their dots.
        self.shelve(applied);
        let needless = self.stage_parcels(now)?;
        self.shelve(needless);
        self.hurry_merges();
        if replica.packer.is_due(&replica.store) {
            replica.packer.pack(replica, now);
        }
        Ok(())
    }

    fn hurry_merges(&self) {
        let mut deliveries = self.deliveries.lock();
        if deliveries.waiting.is_empty() && deliveries.staged.is_empty() {
            deliveries.awaited = None;
        } else if deliveries.awaited.is_none() {
            drop(deliveries);
            let awaited = self.replica.await_parcel();
            self.deliveries.lock().awaited = Some(awaited);
        }
    }

    fn shelve(&self, parcels: Vec<Shelved>) {
        if parcels.is_empty() {
            return;
        }
        self.deliveries.lock().looked_at = None;
        // On a disk that takes no writes they are passed on until the next start.
        _ = self.replica.shelf.keep(parcels, || (self.replica.wake)());
    }

    /// Returns those whose rows have come another way.
    fn stage_parcels(&self, now: Instant) -> Result<Vec<Shelved>> {
        let (replica, view) = (&*self.replica, self.replica.view());
        let mut deliveries = self.deliveries.lock();
        deliveries.looked_at = Some(view.snapshot.sequence());
        let (waiting, mut room) = (
            std::mem::take(&mut deliveries.waiting),
            STAGED_MAX - deliveries.staged.len(),
        );
        drop(deliveries);
        let (peer, scopes) = self.scopes_taken(now);
        let scopes = scopes.map(|it| it.intersection(&view.shown_scopes));

        let (mut left, mut needless) = (Vec::new(), Vec::new());
        for parcel in waiting {
            let frame = &parcel.frame;
            if !scopes.iter().any(|it| is_within(&frame.scopes(), it)) {
                left.push(parcel);
            } else if is_covered(frame, &view)? {
                // A tablet could otherwise have other rows passed on under true heads, unseen by this node.
                let is_believed =
                    frame.author() == peer || replica.authority.role(&peer).is_depot();
                needless.extend(is_believed.then_some(parcel));
            } else if room > 0 && is_ready(frame, peer, replica, &view)? {
                room -= 1;
                self.stage_parcel(parcel, (peer, view.epoch), now)?;
            } else {
                left.push(parcel);
            }
        }
        self.deliveries.lock().waiting.splice(..0, left);
        Ok(needless)
    }

    /// The peer, and the scopes in which it may send rows just now.
    fn scopes_taken(&self, now: Instant) -> (NodeId, Option<ScopeSet>) {
        let state = self.state.lock();
        let is_in_debt = self.replica.debt(&state.peer, now).is_some();
        let round = state.round.as_ref().filter(|it| it.setting.has_room);
        let scopes = round.filter(|_| !is_in_debt).map(|it| it.receiver.scopes());
        (state.peer, scopes.cloned())
    }

    fn stage_parcel(
        &self,
        parcel: Shelved,
        (peer, epoch): (NodeId, u64),
        now: Instant,
    ) -> Result<()> {
        let (replica, bytes) = (&*self.replica, parcel.frame.batch.clone());
        let mut frame = Frame::decode(&bytes)?;
        let (_, manifest) = frame.beginning.take().expect("it has been decoded before");
        let new = NewTransfer {
            peer,
            manifest,
            after: None,
            sources: Vec::new(),
            is_large: false,
            is_from_depot: replica.authority.role(&peer).is_depot(),
            visitors_scopes: scopes_of_visitor(&*replica.authority, replica.store.node(), peer),
        };
        replica.blobs.hurry(&parcel.blobs);
        let payload = Payload::new(&replica.store);
        let mut inbox = replica.inbox.lock();
        if inbox.epoch != epoch || inbox.is_dropping {
            return Ok(());
        }
        let transfer = inbox.begin(new, payload, now);
        drop(inbox);
        if let Err(error) = self.stage(&transfer, frame, &bytes, now) {
            (replica.inbox.lock()).finish(transfer.id, TransferState::Discarded);
            // The peer may have only passed it on. A full disk is found out by the batches.
            let is_peers_fault =
                matches!(error, Error::Malformed(_)) && parcel.frame.author() == peer;
            return if is_peers_fault { Err(error) } else { Ok(()) };
        }
        self.deliveries.lock().staged.push((transfer, parcel));
        (replica.wake)();
        Ok(())
    }

    /// Whether [`Session::next_parcel`] may have one.
    pub fn has_parcels_to_send(&self) -> bool {
        let state = &mut *self.state.lock();
        state.round.as_mut().is_some_and(|round| {
            round.courier.collect(&self.replica, state.peer);
            !round.courier.queues.is_empty()
        })
    }

    /// The next frame of the stream of parcels.
    pub fn next_parcel(&self, now: Instant) -> Result<Option<Bytes>> {
        self.state.lock().check_permissions(now)?;
        while self.has_parcels_to_send() {
            let mut state = self.state.lock();
            let Some((parcel, scopes)) = state.round.as_mut().and_then(|it| it.courier.pop())
            else {
                break;
            };
            // It may have been shelved only after a feature was enabled.
            if state.is_peer_too_old()? {
                break;
            }
            let peer = state.peer;
            drop(state);
            if let Some((frame, values)) = part_to_send(&parcel, &self.replica, peer, &scopes)? {
                if !values.is_empty() {
                    let loan = self.replica.blobs.lend(&values, peer);
                    if let Some(round) = &mut self.state.lock().round {
                        round.courier.keep(loan);
                    }
                }
                return Ok(Some(frame));
            }
        }
        Ok(None)
    }
}

/// The frame for `peer`, and its ordinary large values.
/// `None` if this node has hidden its rows, can no longer supply one of its ordinary values, or must keep it from `peer`.
fn part_to_send(
    parcel: &Shelved,
    replica: &Replica,
    peer: NodeId,
    scopes: &ScopeSet,
) -> Result<Option<(Bytes, Vec<BlobId>)>> {
    let snapshot = replica.store.snapshot();
    if !is_within(&parcel.frame.scopes(), &snapshot.shown_scopes()) {
        return Ok(None);
    }
    let Some(part) = parcel.frame.narrowed(scopes)? else {
        return Ok(None);
    };
    let mut values = Vec::new();
    for (id, _) in part
        .blobs()?
        .into_iter()
        .filter(|(_, is_attachment)| !is_attachment)
    {
        // Anybody can name a value in a parcel, so its row here must be one that the peer may read.
        let is_supplied = if snapshot.refers_to(&id)? {
            may_read(&snapshot, id, scopes)?
        } else {
            let home = snapshot.document(id.row)?.scope();
            replica.store.blobs().has(&id) && home.is_some_and(|it| scopes.contains(it))
        };
        if !is_supplied {
            return Ok(None);
        }
        values.push(id);
    }
    let mut is_before_rights = false;
    if !replica.authority.role(&peer).is_depot() {
        let rights = replica.authority.cells_of_rights(&snapshot, peer)?;
        is_before_rights = rights
            .iter()
            .any(|it| parcel.since < it.version.time.micros);
    }
    Ok(may_be_read(&part, &snapshot, is_before_rights)?.then_some((part.bytes, values)))
}

/// Whether today's rules let a peer of its scopes read all of `part`, which has rows as they once were. None may have left the
/// global scope since. And if the part `is_before_rights` of the peer, none of its values may have been replaced.
fn may_be_read(part: &ParcelFrame, snapshot: &Snapshot, is_before_rights: bool) -> Result<bool> {
    let mut is_readable = true;
    part.visit_items(|item| {
        let is_global = item.scope == ScopeId::GLOBAL;
        if !is_readable || !(is_global || is_before_rights) {
            return Ok(());
        }
        let row = snapshot.document(item.key)?;
        let is_still_there = row.is_visible() && row.scope() == Some(item.scope);
        // Under a scope rule, a row with no scope stays global.
        let may_have_left =
            row.successor(item.key).is_some() || snapshot.schema().was_last_scoped(item.key.table);
        let is_replaced = |cell: &Cell| {
            let now = row
                .cell(cell.column)
                .filter(|it| is_still_there && !it.erased);
            now.is_none_or(|it| it.version != cell.version)
        };
        let mut values = item
            .cells
            .iter()
            .filter(|it| it.column.is_user() && it.may_win() && !it.erased);
        let is_private = is_global && !is_still_there && may_have_left;
        is_readable = !(is_private || (is_before_rights && values.any(is_replaced)));
        Ok(())
    })?;
    Ok(is_readable)
}

fn is_covered(parcel: &ParcelFrame, view: &InboxView) -> Result<bool> {
    for span in &parcel.spans {
        if view.applied(span.lane)? < span.to {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Whether the node meets the parcel's conditions, and `apply/readiness.rs` will find that it can be applied by itself.
fn is_ready(
    parcel: &ParcelFrame,
    peer: NodeId,
    replica: &Replica,
    view: &InboxView,
) -> Result<bool> {
    let shown = &view.shown_scopes;
    let visitors = scopes_of_visitor(&*replica.authority, replica.store.node(), peer);
    let counts = |scope| shown.contains(scope) || visitors.iter().any(|it| it.contains(scope));
    for span in &parcel.spans {
        if view.applied(span.lane)? < span.from {
            return Ok(false);
        }
    }
    for (lane, from, to) in parcel.conditions.ranges() {
        if shown.contains(lane.0) {
            let applied = view.applied(lane)?;
            if applied < to && !replica.shelf.has_dots(lane, from.max(applied), to) {
                return Ok(false);
            }
        }
    }
    for dependency in parcel.heads.iter().flat_map(|head| head.dependencies()) {
        let lane = dependency.lane();
        let is_brought =
            (parcel.spans.iter()).any(|it| it.lane == lane && dependency.position <= it.to);
        if counts(lane.0) && !is_brought && view.applied(lane)? < dependency.position {
            return Ok(false);
        }
    }
    // Its author's enrolment may be in the backlog.
    let (membership, author) = (replica.authority.review(&[]), parcel.author());
    let lanes = parcel.spans.iter().map(|span| span.lane);
    if (lanes.clone()).any(|(scope, _)| membership.check_writer(author, scope).is_err()) {
        return Ok(false);
    }
    let heads = Vec::from_iter(lanes.zip(&parcel.heads));
    Ok(*shown == ScopeSet::Everything || view.borders.new_doubts(&heads, shown).is_empty())
}
