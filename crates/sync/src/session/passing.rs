//! Bringing together the halves of a transaction that different nodes hold back.
//!
//! Two tablets meet offline, and each takes the other's rows of the unscoped tables. They return to
//! different depots. Each depot holds its tablet's batch back for the other region's rows, which are
//! only in the other depot's inbox, and a node's own batches have only what it has applied.
//!
//! ```text
//! depot A                                             depot B
//! Awaits  the lanes that my held batches need  ---->
//!                                              <----  the held batches that have some of them
//! ```
//!
//! A node also tells its other peers what it has heard, so the two need not be neighbours. A depot
//! so learns what any node waits for, and `siding.release` can give that up.
//!
//! A batch also goes back to its own sender, if that has been restored to before it.
//!
//! Whatever is held also goes towards a full depot, wanted or not: from a tablet to its depots, or to a mate on the way to one
//! (`replica/ways.rs`), and from a regional depot to the full ones. The peer is first asked what it lacks (`offering.rs`).
//!
//! A batch is *passed on* just as it came, but for the scopes that the peer lacks (`narrowing.rs`),
//! and is checked like a relayed one. It left out what its
//! first receiver had, so it follows that node's own batches, and names the staged ones that it
//! needs. From there on it is a transfer like any other, and `apply/readiness.rs` alone says when it
//! is applied. Nothing waits behind it, and other batches leave out what it has only once a depot has passed on all of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use siding_store::{BlobId, Error as StoreError, NodeId, NodeRole, ScopeSet, Seq};

use crate::apply::readiness::Judge;
use crate::authority::Authority;
use crate::blobs::Loan;
use crate::error::{Error, Result};
use crate::proto::frame::Frame;
use crate::proto::manifest::{Cursor, Lane, Manifest, PassedOn, Span, Token};
use crate::proto::message::{Body, Keeping, Want, Way};
use crate::reconcile::sets::is_within;
use crate::replica::Replica;
use crate::replica::wants::{Moment, returning_scopes};
use crate::session::narrowing::{Narrowing, narrow_cursor};
use crate::session::offering::Offering;
use crate::session::pieces::{self, NAMES_MAX};
use crate::session::receiver::Receiver;
use crate::staging::files::OpenFile;
use crate::staging::transfer::{Transfer, TransferId};
use crate::staging::view::InboxView;

/// How long after a change a session looks at what is awaited. Most holds are over by then.
const DELAY: Duration = Duration::from_secs(2);
/// For one message. The nearest go first, and the others once those are met.
const WANTS_MAX: usize = 1 << 14;
const SENDERS_MAX: usize = 1 << 16;

/// One round's part in this, in both directions.
pub(crate) struct Passer {
    replica: Arc<Replica>,
    peer: NodeId,
    number: u64,
    /// What the peer was last told, and of which moment.
    told: Vec<Want>,
    told_way: Way,
    considered: Option<Moment>,
    heard_way: Way,
    is_silent: bool,
    pub due: Option<Instant>,
    /// The transfers that have been queued for the peer.
    passed: BTreeSet<TransferId>,
    pub offering: Offering,
}

impl Passer {
    pub(crate) fn new(replica: Arc<Replica>, peer: NodeId) -> Self {
        let passer = Self {
            number: replica.wants.count_change(),
            replica,
            peer,
            told: Vec::new(),
            told_way: Way::NONE,
            considered: None,
            heard_way: Way::NONE,
            is_silent: false,
            due: None,
            passed: BTreeSet::new(),
            offering: Offering::default(),
        };
        passer.set_in_reach(true);
        passer
    }

    /// Takes in all that the peer now waits for. The two nodes share `scopes`.
    pub(crate) fn hear(&self, wants: Vec<Want>, scopes: &ScopeSet) -> Result<()> {
        let senders: usize = wants.iter().map(|want| want.senders.len()).sum();
        if wants.len() > WANTS_MAX || senders > SENDERS_MAX {
            return Err(Error::Malformed("it lists too much"));
        }
        if !wants.iter().all(|want| scopes.contains(want.span.lane.0)) {
            return Err(Error::Forbidden(
                "it waits for a scope that the two nodes do not share".into(),
            ));
        }
        let snapshot = self.replica.store.snapshot();
        let mut to_carry = BTreeSet::from_iter(wants.iter().map(|want| want.span.lane.0));
        if snapshot.hidden_scopes().is_empty() {
            to_carry = &to_carry & &returning_scopes(&snapshot)?;
        }
        let to_carry = to_carry.into_iter().map(|scope| (scope, self.peer));
        self.replica.wants.scopes_to_carry.lock().extend(to_carry);
        let mut heard = self.replica.wants.heard.lock();
        if wants.is_empty() {
            heard.remove(&self.number);
        } else {
            heard.insert(self.number, (self.peer, wants));
        }
        drop(heard);
        self.replica.wants.count_change();
        (self.replica.wake)();
        Ok(())
    }

    pub(crate) fn hear_way(&mut self, way: Way) {
        self.heard_way = way;
        self.share_way();
    }

    pub(crate) fn set_silent(&mut self, is_silent: bool) {
        self.is_silent = is_silent;
        self.set_in_reach(!is_silent);
        if !self.replica.wants.are_none() {
            self.share_way();
        }
    }

    fn set_in_reach(&self, is_in_reach: bool) {
        let (wants, is_listed) = (&self.replica.wants, is_in_reach && self.is_depot(self.peer));
        let was_listed = match is_listed {
            true => wants.depots_in_reach.lock().insert(self.number, self.peer),
            false => wants.depots_in_reach.lock().remove(&self.number),
        };
        if was_listed.is_some() != is_listed && !wants.are_none() {
            wants.count_change();
            (self.replica.wake)();
        }
    }

    /// Lets a tablet's other sessions know where this peer leads.
    fn share_way(&self) {
        let way = if self.is_silent || self.is_depot(self.replica.store.node()) {
            Way::NONE
        } else if self.is_depot(self.peer) {
            Way::OF_DEPOT
        } else {
            self.heard_way
        };
        self.set_way(way);
    }

    fn set_way(&self, way: Way) {
        let wants = &self.replica.wants;
        if wants.ways.lock().set(self.number, self.peer, way) {
            wants.count_change();
            (self.replica.wake)();
        }
    }

    fn is_depot(&self, node: NodeId) -> bool {
        self.replica.authority.may_be_in_doubt(&node)
    }

    /// Whether it is time to call [`Passer::news`], [`Passer::news_of_way`] and [`Passer::bundles`].
    pub(crate) fn take_turn(&mut self, now: Instant) -> bool {
        let wants = &self.replica.wants;
        let is_quiet = self.told.is_empty()
            && self.told_way == Way::NONE
            && self.offering.is_quiet()
            && wants.are_none();
        if !is_quiet {
            self.share_way();
        }
        if is_quiet || self.considered == Some(wants.moment(&self.replica)) {
            self.due = None;
            return false;
        }
        *self.due.get_or_insert(now + DELAY) <= now
    }

    /// All that is awaited in `scopes`, if the peer has been told something else.
    pub(crate) fn news(&mut self, scopes: &ScopeSet, now: Instant) -> Result<Option<Vec<Want>>> {
        let survey = self.replica.wants.survey(&self.replica, now)?;
        self.considered = Some(survey.moment);
        // The survey may be a little out of date, and is then looked at again.
        self.due = Some(now + DELAY);

        let mut by_lane = BTreeMap::<Lane, Want>::new();
        for (teller, want) in &survey.wants {
            if *teller == Some(self.peer) || !scopes.contains(want.span.lane.0) {
                continue;
            }
            let known = by_lane.entry(want.span.lane).or_insert(want.clone());
            // A further position has its own count of hops, or a near want would keep it alive.
            if (want.span.to, known.hops) > (known.span.to, want.hops) {
                (known.span.to, known.hops) = (want.span.to, want.hops);
            }
            known.surviving = known.surviving.max(want.surviving);
            known.senders.extend(&want.senders);
        }
        let mut wants = Vec::from_iter(by_lane.into_values());
        wants.sort_by_key(|want| want.hops);
        wants.truncate(WANTS_MAX);
        let mut room = SENDERS_MAX;
        for want in &mut wants {
            want.senders = want.senders.iter().take(room).copied().collect();
            room -= want.senders.len();
        }
        if wants == self.told {
            return Ok(None);
        }
        self.told.clone_from(&wants);
        Ok(Some(wants))
    }

    /// This tablet's distances, if the peer is a mate and has been told others. The two share `scopes`.
    pub(crate) fn news_of_way(&mut self, scopes: &ScopeSet) -> Option<Way> {
        let are_mates = !self.is_depot(self.replica.store.node())
            && !self.is_depot(self.peer)
            && *scopes != ScopeSet::only([]);
        let mut way = Way::NONE;
        if are_mates {
            let transfers = self.replica.inbox.lock().transfers.clone();
            let is_holder = transfers.iter().any(Transfer::is_held_work);
            way = self
                .replica
                .wants
                .ways
                .lock()
                .for_mate(self.peer, is_holder);
        }
        (std::mem::replace(&mut self.told_way, way) != way).then_some(way)
    }

    /// The transfers that the peer waits for and has not been sent. It may be sent `scopes`.
    pub(crate) fn bundles(
        &mut self,
        scopes: &ScopeSet,
        receiver: &Receiver,
    ) -> Result<Vec<Bundle>> {
        let heard = self.replica.wants.heard.lock().get(&self.number).cloned();
        let view = self.replica.view();
        let awaited = heard.into_iter().flat_map(|(_, wants)| wants);
        let mut wants = Vec::from_iter(awaited.map(|want| want.span));
        wants.extend(&self.offering.lacking);
        let authority = &*self.replica.authority;
        // Any peer can pass a full depot all of a batch, so that has no need to pass parts of one back.
        let may_narrow = authority.role(&self.replica.store.node()) != NodeRole::FullDepot
            || view.shown_scopes != ScopeSet::Everything;
        let mut bundles = Vec::new();
        for transfer in choose(&view, authority, &wants, (scopes, may_narrow))? {
            let mut lacking = self.offering.lacking.iter();
            let is_news = transfer.peer != self.peer
                || lacking.any(|it| brings(transfer, it.lane, it.from, it.to))
                || receiver.has_peer_lost(transfer, &view)?;
            if is_news && self.passed.insert(transfer.id) {
                bundles.extend(Bundle::of(
                    transfer,
                    &view,
                    scopes,
                    self.count_pieces(transfer),
                )?);
            }
        }
        self.passed.retain(|id| view.transfers.get(*id).is_some());
        Ok(bundles)
    }

    /// How many [pieces] `transfer` is worth. Each would need all of a live set.
    fn count_pieces(&self, transfer: &Transfer) -> u64 {
        let is_a_piece = pieces::name(&transfer.manifest).is_some();
        if self.is_depot(self.replica.store.node()) || transfer.has_live_set || is_a_piece {
            return 1;
        }
        let file = OpenFile::staged(&self.replica.config().staging_directory, transfer.id);
        file.and_then(|it| it.length()).unwrap_or(0) / self.replica.config().piece_bytes
    }

    /// Whether the peer takes the held work `transfer` nearer to a full depot, which can end any wait.
    fn leads_on(&self, transfer: &Transfer) -> bool {
        let (own, authority) = (self.replica.store.node(), &self.replica.authority);
        let wants = &self.replica.wants;
        let is_above = |node| match authority.role(&own) {
            NodeRole::Tablet => self.is_depot(node),
            NodeRole::RegionalDepot => authority.role(&node) == NodeRole::FullDepot,
            NodeRole::FullDepot => false,
        };
        // Its maker can send the others just what they lack. This node would send all of a first copy.
        let maker = transfer.first_sender();
        let is_in_reach = || wants.depots_in_reach.lock().values().any(|it| *it == maker);
        // But a regional depot that is in doubt itself has no full one in reach.
        let needs_help =
            transfer.doubt().is_some() && authority.role(&maker) == NodeRole::RegionalDepot;
        if is_above(maker) && is_in_reach() && !needs_help {
            return maker == self.peer;
        }
        if is_above(self.peer) {
            return true;
        }
        match (authority.role(&own), authority.rights(&self.peer)) {
            (NodeRole::Tablet, _) => wants.ways.lock().is_downhill(self.peer),
            // One that lacks a scope concerned would apply half of a transaction, and hold other depots up with it.
            (NodeRole::RegionalDepot, Some(theirs)) if self.is_depot(self.peer) => {
                match transfer.doubt() {
                    Some(doubt) => {
                        theirs.read.contains(doubt.to)
                            && (doubt.arrival.is_none() || theirs.read.contains(doubt.from))
                    }
                    None => authority
                        .rights(&own)
                        .is_some_and(|it| theirs.read.includes(&it.read)),
                }
            }
            _ => false,
        }
    }

    /// Names the held work that the peer should have, if that is news. It may be sent `scopes`, and this node is to `keep` some.
    pub(crate) fn offer(
        &mut self,
        (scopes, keep): (&ScopeSet, &ScopeSet),
        receiver: &Receiver,
    ) -> Result<Option<Body>> {
        let (view, mut heads) = (self.replica.view(), Vec::new());
        // A scope is not dropped until a depot has each stranded batch that could be passed on.
        let is_stranded = |it: &Transfer| it.waits_for_others_blobs() && !it.lies_within(keep);
        for transfer in (view.transfers.iter()).filter(|it| it.is_held_work() || is_stranded(it)) {
            let needs_receipt = !transfer.lies_within(keep) && self.is_depot(self.peer);
            if !needs_receipt && !self.leads_on(transfer) {
                continue;
            }
            for head in transfer.basis().filter(|it| scopes.contains(it.scope)) {
                let has_sent =
                    receiver.peer_has.positions.get(&head.lane()) >= Some(&head.position);
                if (needs_receipt || !has_sent) && view.applied(head.lane())? < head.position {
                    heads.push(head);
                }
            }
        }
        Ok(self.offering.offer(heads))
    }

    pub(crate) fn hear_answer(&mut self, answer: Keeping, now: Instant) -> Result<()> {
        self.offering.hear_answer(answer)?;
        if self.replica.authority.is_trusted(&self.peer)
            && !self.replica.authority.may_go_back(&self.peer)
        {
            let kept = self.offering.kept.clone();
            self.replica
                .receipts
                .by_round
                .lock()
                .insert(self.number, kept);
            self.replica.inbox.lock().mark_changed();
            (self.replica.wake)();
        }
        self.hurry(now);
        Ok(())
    }

    /// Has the next turn taken at once. The peer has let the delay pass already.
    pub(crate) fn hurry(&mut self, now: Instant) {
        (self.considered, self.due) = (None, Some(now));
    }
}

impl Drop for Passer {
    fn drop(&mut self) {
        self.set_way(Way::NONE);
        self.set_in_reach(false);
        self.replica.receipts.by_round.lock().remove(&self.number);
        let wants = &self.replica.wants;
        if wants.heard.lock().remove(&self.number).is_some() {
            wants.count_change();
            (self.replica.wake)();
        }
    }
}

/// Whether a peer that is to hold `theirs` can do anything about the wants of a node that is to hold
/// `ours`. A node holds one scope's rows back only for another's, and only a wider node leads to a depot.
pub(crate) fn is_worth_telling(ours: &ScopeSet, theirs: &ScopeSet) -> bool {
    match theirs {
        ScopeSet::Everything => true,
        ScopeSet::Only(scopes) => scopes.len() > 1 || is_within(ours, theirs),
    }
}

/// The stuck transfers that have some of `wants`, and those that they cannot be applied without.
fn choose<'a>(
    view: &'a InboxView,
    authority: &'a dyn Authority,
    wants: &[Span],
    (scopes, may_narrow): (&ScopeSet, bool),
) -> Result<Vec<&'a Transfer>> {
    let is_wanted = |transfer: &Transfer| {
        let is_stuck = transfer.is_held_back()
            || transfer.is_interrupted()
            || transfer.waits_for_others_blobs();
        let has_some = |want: &Span| {
            brings(transfer, want.lane, want.from, want.to) || completes(transfer, want)
        };
        let mut wants = wants.iter().filter(|want| scopes.contains(want.lane.0));
        is_stuck && wants.any(has_some)
    };
    if !view.transfers.iter().any(is_wanted) {
        return Ok(Vec::new());
    }
    let mut others = Judge::new(view, authority).passable()?;
    others.retain(|transfer| {
        let mut spans = transfer.manifest.spans.iter();
        !transfer.is_applying() && (may_narrow || spans.all(|it| scopes.contains(it.lane.0)))
    });
    let mut found = Vec::from_iter(others.extract_if(.., |it| is_wanted(it)));
    let mut chosen = Vec::new();
    while !found.is_empty() {
        let mut needed = BTreeMap::<Lane, (Seq, Seq)>::new();
        for head in found.iter().flat_map(|it| it.basis()) {
            let lane = (head.scope, head.writer);
            let applied = view.applied(lane)?;
            if scopes.contains(head.scope) && applied < head.position {
                let (_, to) = needed.entry(lane).or_insert((applied, 0));
                *to = head.position.max(*to);
            }
        }
        chosen.append(&mut found);
        let is_needed = |transfer: &mut &Transfer| {
            transfer.manifest.spans.iter().any(|span| {
                let gap = needed.get(&span.lane);
                gap.is_some_and(|(from, to)| brings(transfer, span.lane, *from, *to))
            })
        };
        found.extend(others.extract_if(.., is_needed));
    }
    chosen.sort_unstable_by_key(|transfer| transfer.id);
    Ok(chosen)
}

/// Whether `transfer` is the end of a batch whose earlier pieces have some of `want`. Without it, those would not count as held work.
fn completes(transfer: &Transfer, want: &Span) -> bool {
    let part = transfer.received(want.lane);
    transfer.is_held_work()
        && transfer.manifest.is_passed_on()
        && part.is_some_and(|it| it.len() == 0 && want.from < it.to)
}

/// Whether `transfer` has any of the positions of `lane` after `from`, up to `to`.
fn brings(transfer: &Transfer, lane: Lane, from: Seq, to: Seq) -> bool {
    let part = transfer.received(lane);
    part.is_some_and(|part| part.from.max(from) < part.to.min(to))
}

/// A transfer that is to be passed on, or a piece of one.
pub(crate) struct Bundle {
    /// The peer must first be sent this node's own rows as of this sequence.
    sequence: u64,
    id: TransferId,
    manifest: Manifest,
    /// `None` if the peer is sent all of the transfer.
    narrowing: Option<Narrowing>,
}

impl Bundle {
    fn of(
        transfer: &Transfer,
        view: &InboxView,
        scopes: &ScopeSet,
        count: u64,
    ) -> Result<Vec<Self>> {
        let mut conditions = Vec::new();
        let earlier = view.transfers.heads_before(transfer);
        for head in earlier.iter().chain(transfer.conditions.iter()) {
            if scopes.contains(head.scope)
                && view.applied((head.scope, head.writer))? < head.position
            {
                conditions.push(*head);
            }
        }
        let whole = &transfer.manifest;
        let mut spans = whole.spans.clone();
        spans.retain(|span| scopes.contains(span.lane.0));
        let is_narrowed = spans.len() < whole.spans.len();
        let reach = narrow_cursor(whole, scopes, transfer.cursor);
        let is_complete = transfer.has_last_frame || (is_narrowed && reach.span == spans.len());
        let passed_on = PassedOn {
            sender: transfer.first_sender(),
            conditions,
            reach: (!is_complete).then_some(reach),
        };
        let last_stop = passed_on.reach;
        let manifest = Manifest {
            spans,
            is_relayed: true,
            passed_on: Some(passed_on),
            ..Manifest::default()
        };
        let cuts = pieces::cuts(&manifest, last_stop.unwrap_or(manifest.end()), count);
        let is_as_it_came = !is_narrowed && cuts.is_empty();
        let (mut bundles, mut start) = (Vec::new(), Cursor::default());
        for stop in cuts.into_iter().map(Some).chain([last_stop]) {
            bundles.push(Self {
                sequence: view.snapshot.sequence(),
                id: transfer.id,
                manifest: pieces::piece(&manifest, start, stop),
                narrowing: (!is_as_it_came)
                    .then(|| Narrowing::new(whole.clone(), scopes.clone(), start)),
            });
            start = stop.unwrap_or(manifest.end());
        }
        Ok(bundles)
    }
}

/// The bundles of one round.
#[derive(Default)]
pub(crate) struct Bundles {
    pub queue: VecDeque<Bundle>,
    /// Whether the peer has yet to say that the last piece has begun to arrive.
    awaits_word: bool,
    /// The pieces that it has from earlier rounds.
    peer_has: BTreeSet<Token>,
    /// They let the peer fetch the large values of those that were sent, while those are staged here.
    loans: Arc<Mutex<Vec<(TransferId, Loan)>>>,
}

impl Bundles {
    /// Takes in that a piece has begun to arrive, and which others the peer has.
    pub(crate) fn hear_of_piece(&mut self, earlier: Vec<Token>) {
        self.awaits_word = false;
        let room = NAMES_MAX.saturating_sub(self.peer_has.len());
        self.peer_has.extend(earlier.into_iter().take(room));
    }

    /// Begins the next, if `may_follow` says that the peer has been sent the rows of its sequence.
    pub(crate) fn begin_next(
        &mut self,
        replica: &Replica,
        (peer, round): (NodeId, u64),
        may_follow: impl Fn(u64) -> bool,
    ) -> Option<Passing> {
        while !self.awaits_word
            && let Some(bundle) = self.queue.pop_front_if(|it| may_follow(it.sequence))
        {
            let name = pieces::name(&bundle.manifest);
            if name.is_some_and(|it| self.peer_has.contains(&it)) {
                continue;
            }
            let inbox = replica.inbox.lock();
            let transfers = inbox.transfers.clone();
            drop(inbox);
            self.loans
                .lock()
                .retain(|(id, _)| transfers.get(*id).is_some());
            // If it is gone, it has been applied and goes as this node's own, or it will come again.
            let Some(transfer) = transfers.get(bundle.id) else {
                continue;
            };
            let frames = match &transfer.only_frame {
                Some(frame) => Frames::Kept(frame.clone()),
                None => match OpenFile::staged(&replica.config().staging_directory, bundle.id) {
                    Ok(file) => Frames::Staged(file),
                    Err(_) => continue,
                },
            };
            let (exchange, loans) = (replica.blobs.clone(), self.loans.clone());
            let lend = move |blobs: &[BlobId]| {
                if !blobs.is_empty() {
                    let loan = exchange.lend(blobs, peer);
                    loans.lock().push((bundle.id, loan));
                }
            };
            if bundle.narrowing.is_none() {
                let fetches = transfer.requirements.blobs.iter();
                lend(&Vec::from_iter(fetches.flat_map(|fetch| fetch.ids())));
            }
            // Many small batches would take a tablet's link up just as a large one does.
            self.awaits_word =
                name.is_some() || !replica.authority.role(&replica.store.node()).is_depot();
            return Some(Passing {
                made: VecDeque::from([Frame::heading(round, &bundle.manifest)]),
                is_all_made: false,
                manifest: bundle.manifest,
                frames,
                narrowing: bundle.narrowing,
                lend: Box::new(lend),
            });
        }
        None
    }
}

/// The frames of a bundle that are yet to be sent.
pub(crate) struct Passing {
    made: VecDeque<Bytes>,
    is_all_made: bool,
    manifest: Manifest,
    frames: Frames,
    narrowing: Option<Narrowing>,
    /// A narrowed bundle lends only the large values of the rows that are left in it.
    lend: Lend,
}

type Lend = Box<dyn Fn(&[BlobId]) + Send + Sync>;

enum Frames {
    Kept(Bytes),
    Staged(OpenFile),
}

impl Passing {
    /// The next frame, and the rest if there are more.
    pub(crate) fn next(mut self: Box<Self>) -> Result<(Bytes, Option<Box<Self>>)> {
        while self.made.is_empty() {
            self.make_frames()?;
        }
        let bytes = self.made.pop_front().expect("a frame has been made");
        let has_more = !self.made.is_empty() || !self.is_all_made;
        Ok((bytes, has_more.then_some(self)))
    }

    /// Whether its rows are encoded anew.
    pub(crate) fn is_narrowed(&self) -> bool {
        self.narrowing.is_some()
    }

    /// Makes what is to be sent of the transfer's next frame.
    fn make_frames(&mut self) -> Result<()> {
        let bytes = match &mut self.frames {
            Frames::Kept(frame) => frame.clone(),
            Frames::Staged(file) => file.read_frame()?.into(),
        };
        let damaged = |_| StoreError::Damaged("a staging file has changed".into());
        let frame = Frame::decode(&bytes).map_err(damaged)?;
        if let Some(narrowing) = &mut self.narrowing {
            let narrowed = narrowing.next(&self.manifest, frame).map_err(damaged)?;
            (self.lend)(&narrowed.blobs);
            self.made = narrowed.frames;
            self.is_all_made = narrowed.is_last;
            return Ok(());
        }
        self.is_all_made = frame.reach.is_none() || self.manifest.stops_at(frame.reach);
        self.made.push_back(frame.without_beginning());
        Ok(())
    }
}
