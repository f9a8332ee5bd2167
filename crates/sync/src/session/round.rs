//! A round: one comparison of heads, and all the batches that follow from it.
//!
//! Either side may open a new round at any time, and that is the answer to everything unusual:
//! changed rights, a lost transfer, a transfer that is challenged, a peer that is not followed.
//! Nothing carries over but what is staged, so a new round on an old connection is no different
//! from a new connection.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use siding_crdt::{Feature, Level};
use siding_store::{ComparedHeads, NodeId, NodeRole, ScopeSet, Snapshot, Store, without_hidden};

use crate::authority::scopes_of_visitor;
use crate::error::{Error, Result};
use crate::fanout::sharing::Setbacks;
use crate::gc::collector::EpochAnnouncer;
use crate::proto::message::{Body, Terms};
use crate::reconcile::audit::Audit;
use crate::reconcile::hand_over::{self, HandOver};
use crate::reconcile::quarters;
use crate::reconcile::reconciler::{Point, Reconciler, Turn};
use crate::reconcile::sets::{HeadSet, SharedSnapshot, head_point, is_within};
use crate::reconcile::takeovers::{ScopeDrop, Word};
use crate::replica::Replica;
use crate::replica::wants::returning_scopes;
use crate::session::courier::Courier;
use crate::session::job::{Demand, Job, Work};
use crate::session::overtaking::Requester;
use crate::session::passing::{self, Passer};
use crate::session::questions::{Questions, Ticket};
use crate::session::receiver::Receiver;
use crate::session::resume::{self, Resumption};
use crate::session::sender::{Opening, Sender};
use crate::staging::retained::Retained;
use crate::staging::transfer::Transfer;

/// How many of the heads that changed last are sent unasked. They are usually all that differ.
const GUESSES: usize = 32;

const OUT_OF_TURN: Error = Error::Malformed("it comes out of turn");

/// What this node believes that the two may say to each other.
#[derive(Clone, PartialEq)]
pub(crate) struct Permissions {
    /// The scopes whose heads may be compared.
    pub scopes: ScopeSet,
    reads: ScopeSet,
    /// Those, and the scopes that this node fetches because a peer waits for them (`Wants::scopes_to_carry`).
    fetches: ScopeSet,
    pub peer_reads: ScopeSet,
    /// The scopes that both nodes have the right to, even if one of them does not fetch them now.
    pub shared: ScopeSet,
    /// The scopes that are not to be handed over to this peer.
    keep: ScopeSet,
    /// Whether this node holds more than those, and may give it to this peer.
    may_hand_over: bool,
    is_peer_trusted: bool,
    /// When this ends, a new round finds out what the peer has for good.
    peer_may_go_back: bool,
}

impl Permissions {
    pub(crate) fn new(replica: &Replica, peer: &NodeId) -> Result<Self> {
        let (store, authority) = (&replica.store, &*replica.authority);
        let rights = |node, who| {
            authority
                .rights(node)
                .ok_or_else(|| Error::Forbidden(format!("{who} is not a member")))
        };
        let (mut ours, theirs) = (rights(&store.node(), "this node")?, rights(peer, "it")?);
        let shared = ours
            .read
            .intersection(&theirs.read)
            .intersection(&authority.due_scopes(peer));
        let mut awaited = replica.wants.scopes_to_carry.lock().clone();
        awaited.retain(|(scope, _)| ours.read.contains(*scope));
        let snapshot = store.snapshot();
        let involved = snapshot.holdings().union(&ours.read);
        // A hidden scope has fallen behind. If it is given back, it is handed over and fetched anew. But a
        // mate's word is not enough to drop it, so a mate that stands in for the depots brings it up to date.
        // So does any depot for a copy that counts.
        let hidden = snapshot.hidden_scopes();
        let is_peer_trusted = authority.is_trusted(peer);
        let is_given_back = hidden.iter().any(|scope| ours.read.contains(*scope));
        let must_keep_it = !is_peer_trusted || authority.is_a_counted_copy();
        let may_catch_up = is_given_back && must_keep_it && authority.may_take_over(peer);
        if !hidden.is_empty() && !may_catch_up {
            // No set says "all but these". A depot can take them over at once, and any other peer has few scopes.
            let wanted = match (&ours.read, &theirs.read) {
                (ScopeSet::Everything, ScopeSet::Everything) => snapshot.holdings().clone(),
                (ScopeSet::Everything, theirs) => snapshot.holdings().union(theirs),
                (ours, _) => ours.clone(),
            };
            // The periods that a hidden region has gained meanwhile are no copy of it, and come with the rest.
            let (shown, mut put_off) = (snapshot.shown_scopes(), hidden.clone());
            if let ScopeSet::Only(wanted) = &wanted {
                let mut regions = Vec::from_iter(hidden.iter().copied());
                regions.dedup_by_key(|it| it.region());
                regions.retain(|it| !shown.has_region_of(*it));
                put_off.extend(regions.into_iter().flat_map(|it| it.kin_in(wanted)));
            }
            ours.read = without_hidden(&wanted, &put_off).into_owned();
        }
        let stranded = ScopeSet::only(replica.receipts.unheld_scopes.lock().iter().copied());
        let scopes = involved
            .union(&stranded)
            .intersection(&ours.write)
            .intersection(&theirs.write);
        let peer_may_go_back = authority.may_go_back(peer);
        let outgoing = ScopeSet::only(replica.outgoing_scopes(&snapshot));
        let mut keep = ours
            .read
            .union(&outgoing)
            .union(&ScopeSet::only(authority.scopes_to_keep()));
        if !is_peer_trusted {
            keep = keep.union(&ScopeSet::Only(hidden.into()));
        }
        let may_hand_over =
            !is_within(&involved, &keep) && authority.may_take_over(peer) && !peer_may_go_back;
        ours.read = new_scopes_first(&snapshot, ours.read, &theirs.read)?;
        // A peer that can take the hidden scopes over needs nothing carried to itself. But a depot may be held up
        // too, and have the rows that a full one awaits.
        let mut fetches = ours.read.clone();
        if !hidden.is_empty() && may_hand_over && authority.role(peer) != NodeRole::RegionalDepot {
            awaited.retain(|(_, by)| by != peer && authority.role(by) == NodeRole::FullDepot);
        }
        let to_carry = ScopeSet::only(awaited.iter().map(|(scope, _)| *scope));
        if !hidden.is_empty() {
            fetches = fetches.union(&to_carry);
        }
        // The new scopes may wait for a tablet's rows of one that was put off for them. Depots still offer them without it.
        if hidden.is_empty() && !authority.may_be_in_doubt(peer) {
            fetches = fetches.union(&to_carry);
        }
        Ok(Self {
            scopes,
            fetches,
            reads: ours.read,
            peer_reads: theirs.read,
            shared,
            keep,
            may_hand_over,
            is_peer_trusted,
            peer_may_go_back,
        })
    }
}

/// `wanted` without the scopes that this node has written in and given up, for as long as the peer has other new ones for it. Gained
/// scopes come as one, and one that comes back may have to wait for those writes.
fn new_scopes_first(snapshot: &Snapshot, wanted: ScopeSet, peers: &ScopeSet) -> Result<ScopeSet> {
    let held = snapshot.holdings();
    if is_within(&wanted, held) {
        return Ok(wanted);
    }
    let mut returning = returning_scopes(snapshot)?;
    returning.retain(|scope| wanted.contains(*scope));
    // A region and its periods depend on each other, so they come together.
    if let ScopeSet::Only(wanted) = &wanted {
        let kin = returning.iter().flat_map(|scope| scope.kin_in(wanted));
        returning = kin.filter(|scope| !held.contains(*scope)).collect();
    }
    let others = without_hidden(&wanted, &returning).into_owned();
    let has_other_news = !is_within(&others.intersection(peers), held);
    Ok(if has_other_news { others } else { wanted })
}

/// What a session brings to a new round.
pub(crate) struct RoundSetting {
    pub replica: Arc<Replica>,
    pub peer: NodeId,
    pub permissions: Permissions,
    pub level: Level,
    pub peers_run: u64,
    /// The enabled features that the peer is too old for. With any, it is sent nothing.
    pub withheld_for: Vec<Feature>,
    pub follows: bool,
    pub is_alone: bool,
    /// Whether the peer may send batches in this round.
    pub has_room: bool,
    /// Whether it may not because of its quota.
    pub is_over_quota: bool,
    /// The newest question so far. The round's first batches answer it, even if there are no later
    /// ones.
    pub ticket: Ticket,
    pub rows_sent: Arc<AtomicU64>,
    /// The frames that were sent to the peer and may not have arrived.
    pub retained: Arc<Retained>,
    /// Whether the connection has had no round yet, so that an earlier one may not have timed out.
    pub is_first: bool,
    pub is_silent: bool,
}

pub(crate) struct Round {
    pub number: u64,
    pub setting: RoundSetting,
    /// The scopes whose heads are compared: no more than either side's view.
    scopes: ScopeSet,
    /// Until they are sent.
    our_terms: Option<Terms>,
    /// Until the comparison ends.
    peer_terms: Option<Terms>,
    /// Until then too.
    resumption: Option<Resumption>,
    /// Whether this node has said that it cannot resume, and waits for the peer's next round.
    is_void: bool,
    comparison: Option<Reconciler<HeadSet>>,
    pub sender: Option<Sender>,
    pub receiver: Receiver,
    pub questions: Questions,
    pub audit: Audit,
    pub requester: Requester,
    pub passer: Passer,
    pub courier: Courier,
    announcer: EpochAnnouncer,
    /// What the peer was last told of its batches.
    acknowledged: (u64, bool),
    pub is_over_peers_quota: bool,
    has_settled: bool,
    pub began: Instant,
    hand_over: Option<HandOver>,
    has_handed_over: bool,
    /// The peer's word counts for as long as this is kept.
    takeover: Option<Arc<Word>>,
}

impl Round {
    pub(crate) fn new(
        number: u64,
        setting: RoundSetting,
        scopes: ScopeSet,
        setbacks: Setbacks,
        now: Instant,
    ) -> Result<Self> {
        let RoundSetting {
            replica,
            peer,
            permissions,
            follows,
            is_alone,
            ..
        } = &setting;
        let (reads, courier) = (
            permissions.fetches.intersection(&scopes),
            Courier::new(replica),
        );
        // An earlier connection may be half way through checking a frame, which is then not asked
        // for again.
        let mut inbox = replica.inbox.lock_after_loans(|_, sender| sender == *peer);
        let inbox_view = inbox.view(&replica.store);
        drop(inbox);
        // A depot's offer will be trimmed of what is on its way to being applied, and such a list
        // can be megabytes.
        let will_trim = !is_alone
            && permissions.peer_reads == ScopeSet::Everything
            && setbacks.doubted.is_empty();
        let mut receiver = Receiver::new(
            replica.clone(),
            (*peer, setting.level),
            reads.clone(),
            inbox_view.epoch,
        );
        let mut resumed = None;
        // No other peer could go on from a transfer that a silent one had claimed.
        if setting.has_room
            && !setting.is_silent
            && let Some(transfer) = resume::choose(&inbox_view, *peer, &reads, setting.is_first)?
        {
            resumed = resume::claim(&replica.inbox, transfer, now);
        }
        let (resumed, resume_point) = resumed.unzip();
        receiver.resumed.clone_from(&resumed);
        let (mut counted_on, mut staged) = (Vec::new(), Vec::new());
        for transfer in inbox_view.transfers.iter() {
            if !inbox_view.transfers.may_be_counted_on(transfer, *peer) {
                continue;
            }
            let is_stuck = transfer.is_interrupted() || transfer.is_held_back();
            if resumed
                .as_ref()
                .is_some_and(|it| resume::stands_for(it, transfer))
            {
                counted_on.extend(transfer.is_on_disk.then(|| transfer.handle()));
            } else if (!will_trim || transfer.peer == *peer || is_stuck)
                && let Some(description) = inbox_view.describe(transfer, &reads)?
            {
                counted_on.push(transfer.handle());
                staged.push(description);
            }
        }
        (receiver.counted_on, receiver.setbacks) = (counted_on, setbacks);
        let pending = resumed.as_ref().map_or(&[][..], |it| &it.manifest.spans);
        let applies = Some(permissions.reads.intersection(&scopes)).filter(|it| *it != reads);
        let takes_steps =
            is_within(&reads, &inbox_view.shown_scopes) && !replica.store.needs_salvage();
        // On a disk that takes no writes, the next round tries again.
        _ = replica.store.keep_cuts();
        let heads = HeadSet::new(SharedSnapshot::new(inbox_view.snapshot, &scopes)?, pending)?;
        Ok(Self {
            number,
            our_terms: Some(Terms {
                scopes: scopes.clone(),
                reads,
                applies,
                follows: *follows,
                is_alone: *is_alone,
                takes_steps,
                has_room: setting.has_room,
                is_over_quota: setting.is_over_quota,
                staged,
                resume: resume_point,
                features: setting.withheld_for.clone(),
            }),
            peer_terms: None,
            resumption: None,
            is_void: false,
            comparison: Some(Reconciler::new(heads, number)),
            sender: None,
            receiver,
            questions: Questions::default(),
            audit: Audit::default(),
            requester: Requester::default(),
            passer: Passer::new(replica.clone(), *peer),
            courier,
            announcer: EpochAnnouncer::default(),
            acknowledged: (0, false),
            is_over_peers_quota: false,
            has_settled: false,
            began: now,
            hand_over: None,
            has_handed_over: false,
            takeover: None,
            scopes,
            setting,
        })
    }

    pub(crate) fn open(&mut self) -> Result<Body> {
        let guesses = guesses(&self.setting.replica.store, &self.scopes);
        let turn = self
            .comparison
            .as_mut()
            .expect("a new round is comparing")
            .open(guesses)?;
        Ok(Body::Compare {
            terms: self.our_terms.take(),
            turn: turn.encode(),
        })
    }

    /// Not while the heads differ, or the comparison would be over; nor while the repairs are a
    /// hand-over's, or one side could not store them.
    fn may_examine_audit(&self) -> bool {
        self.sender.is_some()
            && !self.is_void
            && !self.is_handing_over()
            && self.setting.has_room
            && !self.is_peer_out_of_room()
    }

    /// Returns the reply, if there is one.
    pub(crate) fn receive(&mut self, body: Body, now: Instant) -> Result<Option<Body>> {
        if self.is_void {
            return Ok(None);
        }
        let (snapshot, mutual) = (self.setting.replica.store.snapshot(), self.mutual_scopes());
        let may_examine = self.may_examine_audit();
        match (body, &mut self.sender) {
            (Body::Compare { terms, turn }, None) => {
                return self.compare(terms, Turn::decode(&turn)?);
            }
            (
                Body::Audit {
                    scopes,
                    whole,
                    each,
                },
                _,
            ) => {
                self.audit.hear((scopes, whole, each), now);
                if may_examine {
                    return self.audit.examine(snapshot, &mutual);
                }
            }
            (Body::Repair { subject, turn }, Some(sender)) => {
                let is_still = subject.map_or(Ok(true), |subject| {
                    self.audit.join(snapshot, &mutual, subject)
                })?;
                let turn = if is_still {
                    Turn::decode(&turn)?
                } else {
                    Turn::default()
                };
                let (reply, repair) = self.audit.take_turn(turn)?;
                if let Some(repair) = repair {
                    sender.send_repair(repair)?;
                }
                let reply = reply.or_else(|| (!is_still).then(Turn::default));
                return Ok(reply.map(|turn| Body::Repair {
                    subject: None,
                    turn: turn.encode(),
                }));
            }
            (Body::Repaired, Some(_)) => match &mut self.hand_over {
                Some(hand_over) => hand_over.receive_repaired()?,
                None => self.audit.repairs_acknowledged += 1,
            },
            (Body::Inventory { blocks }, _) => {
                // The peer would delete its copy.
                if !self.setting.replica.store.takes_work() {
                    return Err(Error::Forbidden(
                        "this depot is being retired, and takes no scope over".to_owned(),
                    ));
                }
                let scopes = self.scopes.intersection(&self.setting.permissions.reads);
                return hand_over::examine(&snapshot, &scopes, &blocks).map(Some);
            }
            (Body::Quarters(quarters), _) => {
                let scopes = self.scopes.intersection(&self.setting.permissions.reads);
                return quarters::examine(&snapshot, &scopes, &quarters).map(Some);
            }
            (Body::Differing { indices }, Some(sender)) => {
                let hand_over = self.hand_over.as_mut().ok_or(OUT_OF_TURN)?;
                if let Some(repair) = hand_over.receive_differing(&indices)? {
                    sender.send_repair(repair)?;
                }
            }
            (
                Body::Applied {
                    batches,
                    holds_back,
                },
                Some(sender),
            ) => sender.acknowledge(batches, holds_back, now)?,
            (Body::Received { batches }, Some(sender)) => sender.pace.note_received(batches, now),
            (Body::Take { lengths }, Some(sender)) => sender.receive_take(&lengths)?,
            (Body::Overtake(request), Some(sender)) => sender.responder.receive(request)?,
            (Body::Awaits { wants }, _) => self.passer.hear(wants, &self.scopes)?,
            (Body::Holds { heads }, _) => {
                self.passer
                    .offering
                    .hear_offer(heads, self.receiver.scopes())?;
                self.passer.hurry(now);
            }
            (Body::Keeps(answer), _) => self.passer.hear_answer(answer, now)?,
            (Body::Piece { earlier }, Some(sender)) => sender.bundles.hear_of_piece(earlier),
            (Body::Way(way), _) => self.passer.hear_way(way),
            (Body::GcEpochs { news }, _) => {
                self.setting
                    .replica
                    .collector
                    .hear_epochs(&self.setting.peer, &mutual, news)?
            }
            (Body::Ask { ticket, batches }, _) => self.questions.receive_question(ticket, batches),
            (Body::Answer { ticket, batches }, _) => self.questions.receive_answer(ticket, batches),
            (
                Body::Arrived {
                    token,
                    cursor,
                    is_slow,
                },
                _,
            ) => self.setting.retained.confirm(token, cursor, is_slow),
            (Body::CannotResume, _) if self.receiver.resumed.is_some() => {
                self.receiver.give_up_resuming()
            }
            _ => return Err(OUT_OF_TURN),
        }
        Ok(None)
    }

    fn compare(&mut self, terms: Option<Terms>, turn: Turn) -> Result<Option<Body>> {
        match (terms, &self.peer_terms) {
            (Some(mut terms), None) if terms.scopes == self.scopes => {
                terms.has_room &= self.setting.withheld_for.is_empty();
                self.resumption = self.plan_resumption(&terms)?;
                if terms.resume.is_some() && self.resumption.is_none() {
                    self.is_void = true;
                    return Ok(Some(Body::CannotResume));
                }
                self.is_over_peers_quota = terms.is_over_quota;
                self.peer_terms = Some(terms);
            }
            (None, Some(_)) => {}
            _ => return Err(Error::Malformed("its terms are missing or wrong")),
        }
        let comparison = self
            .comparison
            .as_mut()
            .expect("there is no outflow until the comparison ends");
        let reply =
            comparison.receive(turn, || guesses(&self.setting.replica.store, &self.scopes))?;
        if let Some(comparison) = self
            .comparison
            .take_if(|comparison| comparison.is_finished())
        {
            let Terms {
                reads,
                applies,
                follows,
                is_alone,
                takes_steps,
                has_room,
                mut staged,
                ..
            } = self.peer_terms.take().expect("checked above");
            let (HeadSet { shared, .. }, owed) = comparison.into_result();
            let owed = owed.into_iter();
            let owed = owed.map(|(point, theirs)| ((point.scope, point.place.writer), theirs));
            let mut owed = BTreeMap::from_iter(owed);
            let (latest, peer_heads) = (
                &self.setting.replica.latest_heads,
                &self.receiver.peer_heads,
            );
            latest.note_comparison(
                self.setting.peer,
                peer_heads,
                ComparedHeads {
                    sequence: shared.snapshot.sequence(),
                    scopes: self.scopes.clone(),
                    behind: owed.clone(),
                },
            );
            self.receiver.end_wait_for_comparison();
            let mut resumed = VecDeque::new();
            if let Some(resumption) = self.resumption.take() {
                resumption.correct(&mut owed, &shared.snapshot)?;
                staged.push(resumption.staged);
                resumed = resumption.frames;
            }
            let opening = Opening {
                level: self.setting.level,
                scopes: self.scopes_to_send(&reads),
                peer_applies: self
                    .scopes_to_send(&applies.unwrap_or(reads.clone()).intersection(&reads)),
                asked_for: reads,
                is_followed: follows,
                is_peer_alone: is_alone,
                takes_steps,
                has_peer_room: has_room,
                compared: shared.snapshot,
                owed,
                resumed,
                staged,
                peer_heads: self.receiver.peer_heads.clone(),
            };
            let RoundSetting {
                replica,
                peer,
                permissions,
                ..
            } = &self.setting;
            let may_drop = || self.setting.has_room || replica.shortages.may_make_room_with(peer);
            if permissions.may_hand_over && has_room && may_drop() {
                self.hand_over = HandOver::plan(
                    &opening.compared,
                    &opening.peer_applies,
                    &permissions.keep,
                    ((*peer, self.setting.peers_run), self.setting.level),
                    replica.bookmark.get(),
                )?;
            }
            self.courier.open(replica, *peer, &opening);
            self.sender = Some(Sender::new(
                replica.clone(),
                *peer,
                self.setting.retained.clone(),
                self.number,
                self.setting.rows_sent.clone(),
                opening,
            ));
        }
        Ok(reply.map(|turn| Body::Compare {
            terms: self.our_terms.take(),
            turn: turn.encode(),
        }))
    }

    /// What to send of the batch that `terms` would resume, if they would and this node can. All
    /// other frames of earlier rounds are forgotten.
    fn plan_resumption(&self, terms: &Terms) -> Result<Option<Resumption>> {
        let token = terms.resume.map(|point| point.token);
        let (Some(point), Some(batch)) = (&terms.resume, self.setting.retained.keep_only(token))
        else {
            return Ok(None);
        };
        // A hand-over must know what the peer really has.
        if self.setting.permissions.may_hand_over || !terms.has_room {
            return Ok(None);
        }
        let comparison = self.comparison.as_ref().expect("the terms come first");
        let snapshot = &comparison.set().shared.snapshot;
        let scopes = self.scopes_to_send(&terms.reads);
        Resumption::plan(
            batch,
            point,
            (self.number, self.setting.level),
            snapshot,
            &scopes,
        )
    }

    /// The rest of the batch that is resumed, if the comparison is not over yet.
    pub(crate) fn resume_early(&mut self) -> Option<Job> {
        let frames = std::mem::take(&mut self.resumption.as_mut()?.frames);
        (!frames.is_empty()).then(|| Job {
            demand: Demand::default(),
            level: self.setting.level,
            work: Work::Made(frames, None),
        })
    }

    /// Those of the scopes `wanted` that the peer may be sent.
    fn scopes_to_send(&self, wanted: &ScopeSet) -> ScopeSet {
        let allowed = self
            .scopes
            .intersection(&self.setting.permissions.peer_reads);
        wanted.intersection(&allowed)
    }

    /// The scopes that the peer sends in this round, if it has them.
    pub(crate) fn scopes_to_receive(&self) -> ScopeSet {
        self.scopes.intersection(&self.setting.permissions.reads)
    }

    /// The scopes that both nodes are to hold.
    fn mutual_scopes(&self) -> ScopeSet {
        self.scopes
            .intersection(&self.setting.permissions.reads)
            .intersection(&self.setting.permissions.peer_reads)
    }

    /// Whether each node fetches every scope that both have the right to. One that has been given a hidden scope
    /// back does not, until a depot has taken what it has there.
    pub(crate) fn covers_shared_scopes(&self) -> bool {
        let Permissions { reads, shared, .. } = &self.setting.permissions;
        let is_sent = |sender: &Sender| is_within(shared, &sender.scopes);
        is_within(shared, reads) && self.sender.as_ref().is_some_and(is_sent)
    }

    /// Besides the regular ones there is an audit when the round first settles, since then the
    /// heads are sure to agree.
    pub(crate) fn next_audit(&mut self, now: Instant) -> Result<Option<Body>> {
        let replica = &self.setting.replica;
        let node_repairs = replica.repairs.load(Ordering::Relaxed);
        let snapshot = replica.store.snapshot();
        self.audit.notice_changes(snapshot.sequence(), node_repairs);
        if self.audit.take_review(now) && self.may_examine_audit() {
            return self.audit.examine(snapshot, &self.mutual_scopes());
        }
        let has_just_settled = self.is_settled() && !std::mem::replace(&mut self.has_settled, true);
        if self
            .audit
            .due
            .is_none_or(|due| now < due && !has_just_settled)
        {
            return Ok(None);
        }
        if has_just_settled {
            self.audit.insist();
        }
        // Its repair could not be told from a hand-over's. The round that follows the hand-over has
        // one.
        if self.is_handing_over()
            || (self.setting.permissions.may_hand_over && self.comparison.is_some())
        {
            self.audit.postpone(now);
            return Ok(None);
        }
        self.audit.start(snapshot, self.mutual_scopes(), now)
    }

    /// Asks for what can pass the batches that are held back. One depot holds another's only for a
    /// moment. Any other node may hold a depot's for a week, for a scope that it cannot gain yet.
    pub(crate) fn next_request(&mut self, now: Instant) -> Result<Option<Body>> {
        let RoundSetting {
            replica,
            peer,
            permissions,
            follows,
            ..
        } = &self.setting;
        let is_between_depots = permissions.peer_reads == ScopeSet::Everything
            && *replica.store.snapshot().holdings() == ScopeSet::Everything;
        // A visitor's work gets here through its own depots.
        let is_visitor =
            || scopes_of_visitor(&*replica.authority, replica.store.node(), *peer).is_some();
        if is_between_depots || !follows || is_visitor() {
            return Ok(None);
        }
        let request = self
            .requester
            .next_request(replica, *peer, &mut self.receiver, now)?;
        Ok(request.map(Body::Overtake))
    }

    /// Queues the held batches that the peer waits for, and tells it what is awaited here.
    pub(crate) fn next_wants(&mut self, now: Instant) -> Result<Vec<Body>> {
        let Some(sender) = &mut self.sender else {
            return Ok(Vec::new());
        };
        if !self.passer.take_turn(now) {
            return Ok(Vec::new());
        }
        let permissions = &self.setting.permissions;
        let mut bodies = Vec::from_iter(self.passer.offering.answer(&self.setting.replica)?);
        // A depot need not follow this node to take a scope over from it.
        if sender.is_live() || (permissions.may_hand_over && sender.has_peer_room) {
            bodies.extend(
                self.passer
                    .offer((&sender.scopes, &permissions.keep), &self.receiver)?,
            );
            let bundles = self.passer.bundles(&sender.scopes, &self.receiver)?;
            if !bundles.is_empty()
                && !self
                    .setting
                    .replica
                    .stages_feature_beyond(self.setting.level)
            {
                sender.bundles.queue.extend(bundles);
                (self.setting.replica.wake)();
            }
        }
        let Permissions {
            fetches,
            peer_reads,
            ..
        } = &self.setting.permissions;
        let mut scopes = ScopeSet::only([]);
        // A peer whose own batch is held may be the only way to the rest, however few scopes it has.
        let may_help =
            passing::is_worth_telling(fetches, peer_reads) || self.receiver.is_holding_back();
        if self.setting.follows && may_help {
            scopes = self.scopes.intersection(fetches).intersection(peer_reads);
        }
        let wants = self.passer.news(&scopes, now)?;
        bodies.extend(wants.map(|wants| Body::Awaits { wants }));
        bodies.extend(self.passer.news_of_way(&self.scopes).map(Body::Way));
        Ok(bodies)
    }

    pub(crate) fn next_epochs(&mut self) -> Option<Body> {
        let RoundSetting { replica, peer, .. } = &self.setting;
        let sender = self.sender.as_ref()?;
        let live_scopes = sender.is_live().then_some(&sender.scopes);
        self.announcer.next_message(
            &replica.collector,
            peer,
            live_scopes,
            sender.applied_sequence,
        )
    }

    /// What the peer has yet to hear of its batches.
    pub(crate) fn next_acknowledgement(&mut self) -> Option<Body> {
        if self
            .receiver
            .repair
            .take_if(|transfer| transfer.is_applied())
            .is_some()
        {
            self.audit.repairs_applied += 1;
            self.setting.replica.repairs.fetch_add(1, Ordering::Relaxed);
            (self.setting.replica.wake)();
            return Some(Body::Repaired);
        }
        if let Some(batches) = self.receiver.next_receipt() {
            return Some(Body::Received { batches });
        }
        let (mut batches, holds_back) = (self.receiver.applied, self.receiver.is_holding_back());
        // The peer would take its ordinary values to be here too.
        let RoundSetting { replica, peer, .. } = &self.setting;
        if batches != self.acknowledged.0 && replica.blobs.awaits_values_of(*peer) {
            batches = self.acknowledged.0;
        }
        let now = (batches, holds_back);
        (std::mem::replace(&mut self.acknowledged, now) != now).then_some(Body::Applied {
            batches,
            holds_back,
        })
    }

    /// Goes on with handing over the scopes that this node is no longer to hold, and has the
    /// replica give them up once this peer has all of them. On the word of a peer that is not trusted
    /// they are only hidden.
    pub(crate) fn hand_over(&mut self) -> Result<Option<Body>> {
        let is_applied = self
            .sender
            .as_ref()
            .is_some_and(|sender| sender.applied_sequence.is_some());
        let Some(hand_over) = self.hand_over.as_mut().filter(|_| is_applied) else {
            return Ok(None);
        };
        let (replica, is_complete) = (&self.setting.replica, hand_over.is_complete());
        replica
            .bookmark
            .set((!is_complete).then_some(hand_over.bookmark));
        if !is_complete {
            return hand_over.next_question((replica.store.options().clock)());
        }
        let mut to_hide = BTreeSet::new();
        if !self.setting.permissions.is_peer_trusted
            && let ScopeSet::Only(shown) = hand_over.delivered.shown_scopes()
        {
            to_hide.extend(shown.into_iter().filter(|it| !hand_over.keep.contains(*it)));
        }
        if to_hide.is_empty() {
            let schedule = &mut *replica.schedule.lock();
            self.takeover = Some(schedule.takeovers.add(ScopeDrop {
                peer: self.setting.peer,
                keep: hand_over.keep.clone(),
                delivered: hand_over.delivered.clone(),
            }));
            replica.review_takeovers(schedule)?;
        } else {
            // Nothing would look again at the end of a pause, and this round waits for the hiding.
            replica.schedule.lock().hide_after = None;
            replica.hide_scopes(to_hide);
        }
        self.hand_over = None;
        (replica.wake)();
        self.has_handed_over = true;
        Ok(None)
    }

    /// Has the replica hide the scopes that this node has lost and cannot give to this peer, if it
    /// holds a batch back. The batch may need rows of those scopes, and no peer sends them any more.
    /// So it does after a salvage, which brings them back older than the rest. Logins wait until they are out of sight.
    pub(crate) fn hide_lost_scopes(&self) {
        let RoundSetting {
            replica,
            permissions,
            ..
        } = &self.setting;
        let Some(sender) = &self.sender else {
            return;
        };
        let snapshot = replica.store.snapshot();
        let is_salvaged = || replica.reassignment.may_be_torn() && !replica.store.needs_salvage();
        if is_within(snapshot.holdings(), &permissions.reads)
            || !(self.receiver.is_holding_back() || is_salvaged())
        {
            return;
        }
        let ScopeSet::Only(mut lost) = snapshot.shown_scopes() else {
            return;
        };
        let is_handing_over = self.is_handing_over() && !sender.is_held_back;
        let outgoing = replica.outgoing_scopes(&snapshot);
        lost.retain(|scope| {
            let will_go = is_handing_over && sender.scopes.contains(*scope);
            !permissions.reads.contains(*scope) && !will_go && !outgoing.contains(scope)
        });
        replica.hide_scopes(lost.to_set());
    }

    /// It stays so until dropping or hiding the scopes ends the round, unless the drop has to wait for another depot.
    pub(crate) fn is_handing_over(&self) -> bool {
        let is_put_off = &self.setting.replica.receipts.is_drop_put_off;
        self.hand_over.is_some() || (self.has_handed_over && !is_put_off.load(Ordering::Relaxed))
    }

    /// Whether the peer has asked to be sent nothing, because of its disk or this node's quota.
    pub(crate) fn is_peer_out_of_room(&self) -> bool {
        self.sender
            .as_ref()
            .is_some_and(|sender| !sender.has_peer_room)
    }

    /// Whether both sides send each change as it happens.
    pub(crate) fn is_live(&self) -> bool {
        self.setting.follows && self.sender.as_ref().is_none_or(Sender::is_live)
    }

    pub(crate) fn oldest_snapshot(&self) -> Option<u64> {
        let compared = self.comparison.iter().map(|it| &it.set().shared.snapshot);
        let delivered = self.hand_over.iter().map(|it| &it.delivered);
        let sequences = compared.chain(delivered).map(Snapshot::sequence);
        let sent = self.sender.as_ref().and_then(Sender::oldest_snapshot);
        sequences.chain(sent).min()
    }

    /// Whether a new round would lose nothing that is on its way.
    pub(crate) fn is_idle(&self) -> bool {
        (self.receiver.is_idle() || !self.setting.has_room)
            && self.sender.as_ref().is_some_and(Sender::is_idle)
            && !self.audit.is_repairing()
    }

    /// Whether both sides' batches have crossed, and wait for nothing but their merges.
    pub(crate) fn is_only_merging(&self) -> bool {
        self.receiver.has_all_arrived()
            && !self.receiver.is_fetching_blobs()
            && self.sender.as_ref().is_some_and(Sender::has_all_gone)
            && !self.audit.is_repairing()
    }

    /// Once the peer has sent all that it has, it will never go on with a transfer that broke off: it has been restored
    /// to a time before that. Such a transfer must not keep large values on the disk.
    pub(crate) fn discard_forsaken_transfers(&self) {
        let RoundSetting {
            replica,
            peer,
            has_room,
            is_over_quota,
            ..
        } = &self.setting;
        if !has_room || *is_over_quota || !self.is_settled() || !self.covers_shared_scopes() {
            return;
        }
        let mut inbox = replica.inbox.lock();
        // Another peer's batch may have left out what the transfer has.
        if inbox.transfers.iter().any(Transfer::is_held_back) {
            return;
        }
        inbox.discard_where(|transfer| {
            transfer.peer == *peer
                && (transfer.is_interrupted() || transfer.is_receiving() && transfer.timing.is_silent)
                // A later one may be from a clone, which has the same key.
                && transfer.timing.last_arrival <= self.began
                && !transfer.requirements.blobs.is_empty()
                && !transfer.manifest.is_passed_on()
        });
    }

    pub(crate) fn is_settled(&self) -> bool {
        let is_busy = self.audit.is_repairing() || self.is_handing_over();
        self.receiver.is_settled()
            && self.sender.as_ref().is_some_and(Sender::is_settled)
            && !is_busy
    }
}

fn guesses(store: &Store, scopes: &ScopeSet) -> Vec<Point> {
    store
        .recent_heads(scopes, GUESSES)
        .into_iter()
        .map(head_point)
        .collect()
}
