//! Letting a peer's other work pass a batch that is held back.
//!
//! A batch is a whole snapshot, so half a transaction in it holds up all the rest. That lasts as
//! long as the other half is away, which can be a week once a depot has been restored from a
//! backup. The held batches stay as they are, and later ones queue behind them. Beside them the
//! receiver asks for what it could apply now, and the sender answers each request with one batch:
//!
//! ```text
//! receiver                                          sender
//! Overtake  what I have of your batches   ---->
//!                                         <----     whole lanes, or early transactions, or nothing
//! ```
//!
//! - **Whole lanes** are an ordinary batch (`whole_lanes.rs`). They are those of the scopes in which nothing is awaited, and
//!   between depots also those that share no row with what is held.
//! - **Early transactions** are the sender's own, in the other scopes. They are a parcel, as urgent ones are (`outbox.rs` in the
//!   store, `replica/reissue.rs`), but one whose conditions the receiver is known to meet. They reach its other peers as any work does.
//!
//! A batch is also held if it carries a change by a depot whose rights have lapsed. Every snapshot
//! of the sender's has that, so both kinds of answer go without its schema (`late_lanes.rs`).
//! That may last for ever, so a scope's commits count as delivered once all of them have passed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{
    CollectedRows, Dependency, Dot, DotSet, LaneTies, NodeId, ParcelWrites, PeerView, ScopeId,
    ScopeSet, Seq, Snapshot, VersionVector,
};

use crate::authority::Authority;
use crate::error::{Error, Result};
use crate::proto::manifest::{Early, Lane, Manifest};
use crate::proto::message::Request;
use crate::replica::Replica;
use crate::replica::reissue::{Reissue, Reissuer, early};
use crate::session::late_lanes::LateLanes;
use crate::session::receiver::Receiver;
use crate::session::upload::{FramePlan, Source};
use crate::session::whole_lanes::{Findings, Lag};
use crate::staging::inbox::{RANGES_MAX, SharedInbox};
use crate::staging::view::InboxView;

/// How long a batch is held before anything overtakes it. The rest of a transaction is usually on
/// its way between two depots, and is then not worth sending rows twice for.
const GRACE: Duration = Duration::from_secs(2);
/// The least time between two requests, unless the answer to the first was one part of a backlog.
const PAUSE: Duration = Duration::from_millis(200);

/// How much of a peer's reason is shown to the operator.
const REASON_CHARS_MAX: usize = 500;

/// The receiver's side, for one round.
#[derive(Default)]
pub(crate) struct Requester {
    /// When the next request may go. `None` while nothing is held back.
    not_before: Option<Instant>,
    /// The store's sequence and the numbers of batches and of answers when a request was last
    /// considered. There can be nothing new to ask for until they change.
    considered: Option<(u64, u64, u64)>,
    /// Whether it was then for lack of a large value that nothing was confirmed.
    awaited_values: bool,
    /// Whether there is a reason to ask that waits only for the time.
    is_due: bool,
    requests: u64,
    /// The number of batches that had begun at the last request.
    batches: u64,
    told_heads: BTreeMap<Lane, Seq>,
    told_early: DotSet,
    awaited: Vec<ScopeId>,
    doubted: Vec<ScopeId>,
    told_refusal: Option<String>,
    told_confirms: bool,
    told_collected: CollectedRows,
}

impl Requester {
    pub(crate) fn deadline(&self) -> Option<Instant> {
        self.not_before.filter(|_| self.is_due)
    }

    pub(crate) fn next_request(
        &mut self,
        replica: &Replica,
        peer: NodeId,
        receiver: &mut Receiver,
        now: Instant,
    ) -> Result<Option<Request>> {
        self.is_due = false;
        if !receiver.is_holding_back() {
            self.not_before = None;
            return Ok(None);
        }
        let not_before = *self.not_before.get_or_insert(now + GRACE);
        let snapshot = replica.store.snapshot();
        let state = (
            snapshot.sequence(),
            receiver.begun(),
            receiver.answers_applied,
        );
        if self.awaited_values && !replica.blobs.awaits_values_of(peer) {
            self.considered = None;
        }
        if receiver.answers_applied < self.requests || self.considered == Some(state) {
            return Ok(None);
        }
        if now < not_before && !receiver.is_amid_backlog {
            self.is_due = true;
            return Ok(None);
        }
        (self.considered, self.not_before) = (Some(state), Some(now + PAUSE));

        let heads = self.untold_heads(&replica.view(), &*replica.authority, receiver)?;
        let early = self.untold_early(&replica.inbox, receiver);
        let is_first = self.requests == 0;
        let refusal = replica.refusal(&peer);
        // After the heads, so that it covers the rows that they stand for.
        self.awaited_values = refusal.is_some() && replica.blobs.awaits_values_of(peer);
        let confirms = refusal.is_some() && !self.awaited_values;
        let doubted = replica.doubted_scopes(&peer);
        let has_news = !heads.is_empty()
            || doubted != self.doubted
            || !early.is_empty()
            || self.batches < receiver.begun()
            || refusal != self.told_refusal
            || confirms != self.told_confirms;
        if !is_first && !has_news && !receiver.has_more_to_ask_for {
            return Ok(None);
        }
        // This has every transfer judged again, so it is not done just because the peer writes on.
        if is_first || !heads.is_empty() {
            self.awaited = replica.awaited_scopes(&peer);
        }
        for head in &heads {
            self.told_heads
                .insert((head.scope, head.writer), head.position);
        }
        self.told_early.insert_all(&early);
        self.told_refusal.clone_from(&refusal);
        self.told_confirms = confirms;
        self.doubted = doubted;
        self.requests += 1;
        self.batches = receiver.begun();
        receiver.expects_answer = true;
        Ok(Some(Request {
            holdings: snapshot.shown_scopes(),
            takes_early: !holds_everything(&*replica.authority, peer)
                && takes_heads_of(&*replica.authority, peer, receiver),
            heads,
            early,
            awaited: self.awaited.clone(),
            doubted: self.doubted.clone(),
            refusal,
            confirms,
            collected: self.untold_collected(&replica.inbox, peer),
        }))
    }

    /// Those of all the peer's transfers, since one batch leaves out what an earlier one has brought.
    fn untold_collected(&mut self, inbox: &SharedInbox, peer: NodeId) -> Option<CollectedRows> {
        let transfers = inbox.lock().transfers.clone();
        let mut collected = CollectedRows::default();
        for transfer in transfers.iter().filter(|it| it.peer == peer) {
            collected.merge(&transfer.requirements.collected);
        }
        if collected == self.told_collected {
            return None;
        }
        self.told_collected.clone_from(&collected);
        Some(collected)
    }

    fn untold_heads(
        &self,
        view: &InboxView,
        authority: &dyn Authority,
        receiver: &Receiver,
    ) -> Result<Vec<Dependency>> {
        let snapshot = &view.snapshot;
        let mut heads = BTreeMap::new();
        for lane in receiver.unapplied_lanes() {
            heads.insert(lane, view.applied(lane)?);
        }
        // Of other scopes the peer learns only which of the dependencies that it has sent are met.
        // A scope that this node is about to gain is not among them, since the peer would later
        // take the answer for a head.
        let (shown, mut review) = (snapshot.shown_scopes(), None);
        let transfers = receiver
            .unapplied()
            .filter_map(|handle| view.transfers.get(handle.id));
        for dependency in transfers.flat_map(|it| &it.requirements.dependencies) {
            let lane = (dependency.scope, dependency.writer);
            if receiver.scopes().contains(dependency.scope)
                || heads.get(&lane) >= Some(&dependency.position)
            {
                continue;
            }
            let is_met = !shown.contains(dependency.scope)
                || view.applied(lane)? >= dependency.position
                || review
                    .get_or_insert_with(|| authority.review(&[]))
                    .lowered(dependency)
                    .position
                    <= view.applied(lane)?;
            if is_met {
                heads.insert(lane, dependency.position);
            }
        }
        let mut untold = Vec::new();
        for (lane @ (scope, writer), position) in heads {
            if self.told_heads.get(&lane).copied().unwrap_or(0) < position {
                untold.push(Dependency {
                    scope,
                    writer,
                    position,
                });
            }
        }
        Ok(untold)
    }

    fn untold_early(&self, inbox: &SharedInbox, receiver: &Receiver) -> DotSet {
        let inbox = inbox.lock();
        let mut untold = DotSet::default();
        for lane in receiver.unapplied_lanes() {
            for (from, to) in inbox.early.ranges_of(lane) {
                if !self.told_early.contains_range(lane, from, to) {
                    untold.insert_range(lane, from, to);
                }
            }
        }
        untold
    }
}

/// Such a node keeps no footprints, and so has no early transactions.
fn holds_everything(authority: &dyn Authority, peer: NodeId) -> bool {
    let rights = authority.rights(&peer);
    rights.is_some_and(|rights| rights.read == ScopeSet::Everything)
}

fn takes_heads_of(authority: &dyn Authority, peer: NodeId, receiver: &Receiver) -> bool {
    let review = authority.review(&[]);
    let scopes = BTreeSet::from_iter(
        receiver
            .unapplied_lanes()
            .into_iter()
            .map(|(scope, _)| scope),
    );
    let mut verdicts = scopes.into_iter().map(|it| review.check_writer(peer, it));
    verdicts.all(|verdict| verdict.is_ok())
}

/// The sender's side, for one round.
#[derive(Default)]
pub(crate) struct Responder {
    /// The request that is yet to be answered.
    asked: Option<Request>,
    /// The scopes in which the peer last said that it waits for something.
    pub awaited: Vec<ScopeId>,
    /// Why it last said that it does not take a change of the schema or the membership.
    pub refusal: Option<String>,
    peer_heads: BTreeMap<Lane, Seq>,
    /// Whole scopes and early transactions take turns, so that neither starves the other.
    has_sent_scopes_last: bool,
    /// A job has it while it searches, and the peer does not ask again meanwhile.
    search: Arc<Mutex<SearchState>>,
}

#[derive(Default)]
struct SearchState {
    peer_early: DotSet,
    peer_collected: CollectedRows,
    /// The transactions up to this sequence have been sent, or wait for one of `blockers`.
    examined: u64,
    blockers: BTreeSet<(ScopeId, Dot)>,
    /// The peer has all of it, since it has applied each answer before it asks again.
    reissuer: Option<Reissuer>,
    late_lanes: LateLanes,
    lane_ties: LaneTies,
    /// The whole lanes that the last search found to pass, and their snapshot. They are the next answer.
    passing_lanes: Option<(Snapshot, Box<Manifest>)>,
}

/// The answer to one request.
pub(crate) enum Answer {
    Lanes(Snapshot, Box<Manifest>),
    Early(Search),
}

impl Responder {
    pub(crate) fn receive(&mut self, mut request: Request) -> Result<()> {
        if self.asked.is_some() || Arc::strong_count(&self.search) > 1 {
            return Err(Error::Malformed("it asks again before it is answered"));
        }
        let search = &mut *self.search.lock();
        let peer_early = &mut search.peer_early;
        peer_early.insert_all(&request.early);
        for head in &request.heads {
            self.peer_heads
                .insert((head.scope, head.writer), head.position);
        }
        if peer_early.range_count() + self.peer_heads.len() > 4 * RANGES_MAX {
            return Err(Error::Malformed("it lists too much"));
        }
        self.awaited.clone_from(&request.awaited);
        // What has waited for the schema need not any more.
        if self.refusal.is_none() && request.refusal.is_some() {
            search.examined = 0;
        }
        if let Some(collected) = request.collected.take() {
            search.peer_collected = collected;
            search.lane_ties = LaneTies::default();
            search.examined = 0;
        }
        let shorten = |reason: &String| reason.chars().take(REASON_CHARS_MAX).collect();
        self.refusal = request.refusal.as_ref().map(shorten);
        self.asked = Some(request);
        Ok(())
    }

    /// For when the peer holds nothing back, and so will not ask for them. Their snapshot must not stay.
    pub(crate) fn forget_passing_lanes(&self) {
        // A search may take long. What it finds is forgotten at the next acknowledgement.
        if let Some(mut search) = self.search.try_lock() {
            search.passing_lanes = None;
        }
    }

    pub(crate) fn is_asked(&self) -> bool {
        self.asked.is_some()
    }

    /// Those of `scopes` in which the request confirms all that `node` has written, as far as
    /// `snapshot` goes. The peer has applied that but for the lanes in `behind`.
    pub(crate) fn confirmed_scopes(
        &self,
        node: NodeId,
        snapshot: &Snapshot,
        scopes: &ScopeSet,
        behind: &BTreeMap<Lane, Seq>,
    ) -> Result<BTreeSet<ScopeId>> {
        let mut confirmed = BTreeSet::new();
        let Some(request) = self.asked.as_ref().filter(|it| it.confirms) else {
            return Ok(confirmed);
        };
        confirmed.extend(snapshot.scopes()?);
        confirmed.retain(|it| scopes.contains(*it) && request.holdings.contains(*it));
        let search = self.search.lock();
        for &lane @ (scope, writer) in behind.keys() {
            let covered = self.peer_head(lane);
            let head = snapshot.head(scope, writer)?;
            let Some(head) = head.filter(|it| it.origin.node == node && covered < it.position)
            else {
                continue;
            };
            // A reissuer's lane has no transaction of its own, and its answer may have been lost.
            let all_places = Dot::new(writer, 1)..=Dot::new(writer, head.position);
            let is_reissuer =
                head.latest == 0 && snapshot.item_keys(scope, all_places).next().is_none();
            let has_passed = search
                .peer_early
                .contains_range(lane, covered, head.position);
            if !is_reissuer && !has_passed {
                confirmed.remove(&scope);
            }
        }
        Ok(confirmed)
    }

    /// The batches so far bring all of `snapshot` in `scopes`. `behind` has the lanes of those that
    /// are not applied, each with a position that the peer is sure to cover.
    pub(crate) fn answer(
        &mut self,
        snapshot: &Snapshot,
        scopes: &ScopeSet,
        mut behind: BTreeMap<Lane, Seq>,
        is_between_depots: bool,
    ) -> Result<Answer> {
        let request = self.asked.take().expect("the peer has asked");
        let scopes = scopes.intersection(&request.holdings);
        behind.retain(|(scope, _), _| scopes.contains(*scope));
        for (lane, covered) in &mut behind {
            *covered = self.peer_head(*lane).max(*covered);
        }
        let lag = Lag {
            scopes,
            holdings: request.holdings,
            doubted: request.doubted,
            heads: self.peer_heads.clone(),
            behind,
        };
        if let Some((snapshot, manifest)) = self.search.lock().passing_lanes.take() {
            return Ok(Answer::Lanes(snapshot, manifest));
        }
        let mut findings = Findings::default();
        // It takes a search to tell what can go without the change.
        if self.refusal.is_some() {
            findings.blocked.insert(ScopeId::GLOBAL);
        }
        let manifest = lag.whole_lanes(snapshot, findings)?;
        let has_scopes = !manifest.spans.is_empty();
        self.has_sent_scopes_last = has_scopes && !self.has_sent_scopes_last;
        if self.has_sent_scopes_last || !request.takes_early {
            return Ok(Answer::Lanes(snapshot.clone(), Box::new(manifest)));
        }
        Ok(Answer::Early(Search {
            state: self.search.clone(),
            lag,
            has_scopes,
            is_catalog_refused: self.refusal.is_some(),
            is_between_depots,
        }))
    }

    fn peer_head(&self, lane: Lane) -> Seq {
        self.peer_heads.get(&lane).copied().unwrap_or(0)
    }
}

/// The search for early transactions. It reads their rows, so it is not done under a session's
/// lock.
pub(crate) struct Search {
    state: Arc<Mutex<SearchState>>,
    lag: Lag,
    /// Whether there are whole scopes for the next answer.
    has_scopes: bool,
    is_catalog_refused: bool,
    is_between_depots: bool,
}

impl Search {
    /// Returns the batch of `source`'s snapshot that answers the request. It may be empty.
    pub(crate) fn run(self, mut source: Source) -> Result<FramePlan> {
        let snapshot = &source.snapshot;
        let state = &mut *self.state.lock();
        let peer = PeerView {
            scopes: &self.lag.scopes,
            behind: &self.lag.behind,
            early: &state.peer_early,
            collected: &state.peer_collected,
        };
        let mut findings = None;
        if self.is_catalog_refused {
            let own = source.replica.store.node();
            findings = Some(state.late_lanes.inspect(own, snapshot, &peer)?);
        } else if self.is_between_depots {
            findings = Some(Findings {
                ties: state.lane_ties.find(snapshot, &peer)?,
                ..Findings::default()
            });
        }
        if let Some(findings) = findings {
            let manifest = self.lag.whole_lanes(snapshot, findings)?;
            if !manifest.spans.is_empty() {
                state.passing_lanes = Some((snapshot.clone(), Box::new(manifest)));
            }
        }
        let mut blockers = state.blockers.iter();
        if blockers.any(|&(scope, place)| !peer.lacks(scope, place)) {
            state.examined = 0;
            state.blockers.clear();
        }
        // A broken transfer of these is not resumed, so they go about a chunk at a time.
        let size = source.replica.config().chunk_positions;
        let mut found = match self.is_catalog_refused {
            true => snapshot.separable_from_catalog(&peer, state.examined, size)?,
            false => snapshot.separable(&peer, state.examined, size)?,
        };
        if !found.parcel.dots.is_empty() {
            let Replica {
                store, reissuers, ..
            } = &*source.replica;
            let reissuer = match state.reissuer.take() {
                Some(reissuer) => reissuer,
                None => reissuers.take(store, snapshot, &peer)?,
            };
            let reissue = reissuer.reissue(store, &found.parcel, &VersionVector::new(), None);
            let reissue = reissue.and_then(|reissue| {
                store.store_parcels(ParcelWrites {
                    own_heads: reissue.heads(),
                    ..ParcelWrites::default()
                })?;
                Ok(reissue)
            });
            state.reissuer = Some(reissuer);
            source.reissue = match reissue {
                Ok(reissue) => Some(reissue),
                // The connection is still good for all else. They are found again at the next
                // request.
                Err(error) if error.of_bad_disk().is_some() || error.is_of_lost_scope() => {
                    return Ok(answer(source, Early::default()));
                }
                Err(error) => return Err(error),
            };
        }
        if !found.has_more {
            state.examined = snapshot.sequence();
            state.blockers.append(&mut found.blockers);
        }
        let early = Early {
            has_more: found.has_more || self.has_scopes || state.passing_lanes.is_some(),
            ..early(snapshot, found.parcel.dots)?
        };
        Ok(answer(source, early))
    }
}

fn answer(mut source: Source, early: Early) -> FramePlan {
    source.manifest = Manifest {
        spans: source.reissue.iter().flat_map(Reissue::spans).collect(),
        overtakes: true,
        early: Some(early),
        ..Manifest::default()
    };
    FramePlan::whole(source)
}
