//! Which depots have this node's commits.
//!
//! A peer's own sync tells the store what that peer has. A tablet that is connected to no depot of some scope
//! of its own also sends an *enquiry* through its peers, and so does one that has given up a scope, since no sync tells of
//! that any more. An enquiry names the node's own lanes, and goes only towards the depots that hold their scopes. Each depot
//! that it reaches signs a *statement* of its heads there.
//!
//! ```text
//! tablet               another depot, or a mate               depot
//!   Enquiry ------------------> passes it on ------------------>
//!           <------------------ passes it back <------------------ Statement, and another whenever those heads move
//! ```
//!
//! An enquiry stands until it is withdrawn or a connection on its way ends. So a depot that comes back restored is asked
//! again at once, and its statement takes back what the earlier one said. Each enquiry has a random nonce, so that no
//! node on the way can answer it with an old statement. Its id is a hash of that and of its asker, so none can take the id.

mod ways;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use siding_members::Member;
use siding_store::{
    Fingerprint, FleetId, NodeId, Reached, ScopeId, ScopeSet, Seq, Snapshot, Unsynced, WriterId,
};
use siding_sync::Authority;
use tokio::sync::Notify;

use self::ways::Ways;
use crate::error::Trouble;
use crate::greeting::{Enquiry, Notice, Statement, encode};
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::{Result, local};

/// How often an enquiry is passed on at most.
const MAX_HOPS: u8 = 4;
/// So many lanes fit in a notice. A node has about one for each scope and each run in which it wrote there.
const MOST_LANES: usize = 8192;
/// Bounds what one peer can make this node hold. A regional depot passes on the enquiries of all its tablets.
const MOST_LANES_OF_A_PEER: usize = 1 << 17;
/// What an enquiry counts for besides its lanes.
const ENQUIRY_WEIGHT: usize = 32;
/// The same for the statements that answer one enquiry.
const MOST_STATEMENTS: usize = 256;
/// How many of those may be by keys that this node has not heard of, which any peer can make up.
const MOST_STATEMENTS_OF_STRANGERS: usize = 16;
/// The pause after each review, so that a busy depot signs one statement for many commits.
const REVIEW_PAUSE: Duration = Duration::from_millis(100);

impl Enquiry {
    fn message(fleet: FleetId, nonce: u64, lanes: &[(ScopeId, WriterId)]) -> [u8; 32] {
        blake3::derive_key("siding delivery enquiry", &encode(&(fleet.0, nonce, lanes)))
    }

    fn id(&self) -> u64 {
        let hash = blake3::derive_key("siding delivery id", &encode(&(self.asker, self.nonce)));
        u64::from_be_bytes(*hash.first_chunk().expect("a hash has 32 bytes"))
    }

    /// What it counts for against [`MOST_LANES_OF_A_PEER`].
    fn weight(&self) -> usize {
        ENQUIRY_WEIGHT + self.lanes.len()
    }

    /// What a statement signs: the whole enquiry, so that it cannot be passed off as the answer to another.
    fn answer(&self, fleet: FleetId, content: (u64, u64, u64, &[Seq])) -> [u8; 32] {
        blake3::derive_key(
            "siding delivery statement",
            &encode(&(fleet.0, self, content)),
        )
    }
}

/// How far this node had an enquiry's lanes when it last looked. It looks after every change, and a tablet has a lane for each
/// period that each of its runs wrote in. So it reads only those of the scopes whose heads have changed.
#[derive(Default)]
struct Coverage {
    positions: Vec<Seq>,
    /// Those of the heads of the lanes' scopes.
    summaries: BTreeMap<ScopeId, Fingerprint>,
}

impl Coverage {
    fn updated(&self, enquiry: &Enquiry, snapshot: &Snapshot) -> Result<Self> {
        let mut now = Self::default();
        for (index, &lane @ (scope, writer)) in enquiry.lanes.iter().enumerate() {
            if let Entry::Vacant(entry) = now.summaries.entry(scope) {
                entry.insert(snapshot.head_summary(scope, WriterId::MIN..=WriterId::MAX)?);
            }
            now.positions.push(match self.positions.get(index) {
                Some(known) if self.summaries[&scope] == now.summaries[&scope] => *known,
                // It has been found to be the asker's.
                Some(1..) => snapshot.head_position(lane)?,
                _ => {
                    let head = snapshot.head(scope, writer)?;
                    let own = head.filter(|head| head.origin.node == enquiry.asker);
                    own.map_or(0, |head| head.position)
                }
            });
        }
        Ok(now)
    }
}

/// An enquiry with the newest statement of each depot's run.
struct Correspondence {
    enquiry: Arc<Enquiry>,
    statements: BTreeMap<(NodeId, u64), Statement>,
    /// How many of those were by unknown keys when they first came.
    strangers: usize,
    coverage: Coverage,
}

/// This node's own enquiry.
struct OwnEnquiry {
    id: u64,
    only_given_up: bool,
    /// The depots that were connected when it was made. Sync may since have shown later heads of theirs, or earlier
    /// ones, so when they change it is made anew.
    connected_depots: BTreeSet<NodeId>,
    /// Its statements were not held against the writes that have come back since, so it is made anew for those too.
    returns: u64,
}

#[derive(Default)]
pub(crate) struct Deliveries {
    /// Taken before a connection's [`Lane`].
    state: Mutex<State>,
    /// The peers that had commits of this node's, and have been found in this run to have left.
    departed: Mutex<BTreeSet<NodeId>>,
    /// Whether answers to this node's own enquiry have been forgotten, so that it is to be made anew.
    has_forgotten: AtomicBool,
    /// The depots' new incarnations, until what they had signed for has been taken back on disk.
    unsaved_incarnations: Mutex<BTreeMap<NodeId, u64>>,
}

#[derive(Default)]
struct State {
    own: Option<OwnEnquiry>,
    /// By the enquiry's id, this node's own included.
    open: BTreeMap<u64, Correspondence>,
}

/// One connection's share of the enquiries.
#[derive(Default)]
pub(crate) struct Lane {
    state: Mutex<LaneState>,
    has_notices: Notify,
}

#[derive(Default)]
struct LaneState {
    /// The enquiries that the peer has sent, and those that it has been sent, each with its hops left.
    theirs: BTreeMap<u64, u8>,
    ours: BTreeMap<u64, u8>,
    their_weight: usize,
    /// The sequence of the last statement that the peer was sent, by enquiry, depot and run.
    told: BTreeMap<(u64, NodeId, u64), u64>,
    unsent: VecDeque<Notice>,
}

impl Lane {
    /// Waits until there is something to send.
    pub async fn next_notice(&self) -> Notice {
        loop {
            let next = self.state.lock().unsent.pop_front();
            if let Some(notice) = next {
                return notice;
            }
            self.has_notices.notified().await;
        }
    }
}

/// Keeps the enquiries and statements in line with the store and the connections, for ever.
pub(crate) async fn keep_enquiring(node: Arc<Node>) {
    loop {
        node.wakers.deliveries.notified().await;
        let review = |node: &Arc<Node>| node.review_enquiries().and(node.save_incarnations());
        if let Err(error) = node.blocking(review).await {
            tracing::debug!(%error, "could not answer what peers have asked about their commits");
        }
        tokio::time::sleep(REVIEW_PAUSE).await;
    }
}

impl Node {
    /// The clients' commits that no node of that kind, and in good standing, was last seen to have.
    pub fn unsynced(&self, reached: Reached) -> Option<Unsynced> {
        self.note_departures();
        self.forget_former_holders();
        let was_depot =
            |node| node != self.id && self.authority.member(node).is_some_and(|it| it.was_depot());
        let lost = (self.store.snapshot()).holders_of_lost_writes(&was_depot, self.id);
        let has_the_lost_writes = |depot: &Member| {
            lost.as_ref().is_ok_and(|lost| {
                let mut held = lost.iter().filter(|it| depot.holdings.contains(*it.0));
                held.all(|(_, holders)| holders.contains(&depot.node))
            })
        };
        self.store.unsynced_in(&|peer| {
            if self.authority.has_left(&peer) {
                self.note_departure(peer);
                return None;
            }
            // Whoever took a scope over from it may be lost by now, and so has to speak for itself.
            let member = self.authority.member(peer)?;
            let counts = match self.is_depot(peer) {
                true => has_the_lost_writes(&member),
                false => reached == Reached::Peer,
            };
            counts.then(|| member.holdings.clone())
        })
    }

    /// A keeper that this node has never met may have signed receipts for it.
    fn note_departures(&self) {
        let former_depots = self.membership.directory().map(|it| it.former_depots());
        for depot in former_depots.unwrap_or_default() {
            if depot != self.id {
                self.note_departure(depot);
            }
        }
    }

    fn forget_former_holders(&self) {
        if !self.is_depot(self.id) {
            let mut peers = self.store.marked_peers();
            peers.extend(self.connections().iter().map(|it| it.peer));
            peers.into_iter().for_each(|it| self.forget_if_rescoped(it));
        }
        self.store.forget_given_up(&|peer, scope| {
            let member = self.authority.member(peer);
            member.is_some_and(|it| it.ever_held.contains(scope) && !it.holdings.contains(scope))
                // A batch that is held back may give it the scope again, and its marks then be new ones.
                && !self.authority.rights(&peer).is_some_and(|it| it.read.contains(scope))
        });
    }

    /// Only the latest change of a depot's scopes is kept, whether by an operator or by placement, so before that it may have
    /// given any scope up. Unless sync with it shows what it has, it has to say so again.
    fn forget_if_rescoped(&self, peer: NodeId) {
        let depot = self
            .authority
            .member(peer)
            .filter(|it| it.role().is_depot());
        let latest = depot.map(|it| (it.rescoping, it.retaken_at));
        let Some(latest) = latest.filter(|it| *it != (None, None)) else {
            return;
        };
        let key = local::rescoping_key(peer);
        if local::read(&self.store, &key).is_ok_and(|seen| seen == Some(latest)) {
            return;
        }
        let is_heard = self
            .peers
            .lock()
            .connection_to(peer)
            .is_some_and(|it| !it.line.is_silent());
        if !is_heard {
            self.store.forget_given_up(&|holder, _| holder == peer);
            self.deliveries.has_forgotten.store(true, Ordering::Release);
            self.wakers.deliveries.notify_one();
        }
        if self.store.save_tally().is_ok() {
            _ = local::write(&self.store, &key, &latest);
        }
    }

    /// A keeper that has left is doubted once, as if it had been restored to nothing.
    fn note_departure(&self, peer: NodeId) {
        let is_news = self.deliveries.departed.lock().insert(peer);
        if is_news {
            self.note_restored_run(peer, 0);
        }
    }

    /// Whether `node` is a depot of either kind, and in good standing.
    pub fn is_depot(&self, node: NodeId) -> bool {
        let member = self.authority.member(node);
        member.is_some_and(|member| member.shut_out.is_none() && member.role().is_depot())
    }

    pub fn holds_everything(&self, node: NodeId) -> bool {
        let member = self.authority.member(node);
        member.is_some_and(|member| member.holdings == ScopeSet::Everything)
    }

    /// Takes in that this run of `peer` began on an old folder. It says so at every contact, and only the first counts.
    pub fn note_restored_run(&self, peer: NodeId, run: u64) {
        let key = local::restored_key(peer);
        let is_known = local::read(&self.store, &key).is_ok_and(|known| known == Some(run));
        let member = self.authority.member(peer);
        if member.is_some_and(|it| it.was_depot()) && !is_known {
            // If the doubt is lost in a crash, the keeper's incarnation brings it back.
            self.replica.blobs().doubt_keeper(peer);
            self.vouchers.forget(peer);
            _ = local::write(&self.store, &key, &run);
        }
    }

    /// Doubts the receipts of a depot whose folder has gone back since this node last heard from it.
    pub fn note_incarnation(&self, peer: NodeId, incarnation: u64) {
        let known = local::read(&self.store, &local::incarnation_key(peer));
        if known.is_ok_and(|it| it.unwrap_or(0) == incarnation) || !self.is_depot(peer) {
            return;
        }
        let mut unsaved = self.deliveries.unsaved_incarnations.lock();
        if unsaved.insert(peer, incarnation) != Some(incarnation) {
            self.replica.blobs().doubt_keeper(peer);
            self.vouchers.forget(peer);
            self.wakers.deliveries.notify_one();
        }
    }

    fn save_incarnations(&self) -> Result<()> {
        let unsaved = self.deliveries.unsaved_incarnations.lock().clone();
        for (peer, incarnation) in unsaved {
            self.replica.blobs().save_doubts()?;
            local::write(&self.store, &local::incarnation_key(peer), &incarnation)?;
            let mut unsaved = self.deliveries.unsaved_incarnations.lock();
            unsaved.retain(|node, it| (*node, *it) != (peer, incarnation));
        }
        Ok(())
    }

    pub fn hear_enquiry(
        &self,
        connection: &Connection,
        enquiry: Enquiry,
        hops_left: u8,
    ) -> Result<(), Trouble> {
        let message = Enquiry::message(self.store.fleet(), enquiry.nonce, &enquiry.lanes);
        if enquiry.lanes.len() > MOST_LANES || !enquiry.signature.is_by(enquiry.asker, &message) {
            return Err(Trouble::Failed("the peer sent a forged enquiry".to_owned()));
        }
        let mut state = self.deliveries.state.lock();
        let mut lane = connection.deliveries.state.lock();
        let id = enquiry.id();
        // The one that stands is what would be kept, and it may be far larger than this one.
        if state.open.get(&id).is_some_and(|it| *it.enquiry != enquiry) {
            return Ok(());
        }
        if !lane.theirs.contains_key(&id) {
            if lane.their_weight > MOST_LANES_OF_A_PEER {
                return Ok(());
            }
            lane.their_weight += enquiry.weight();
        }
        lane.theirs.insert(id, hops_left.min(MAX_HOPS));
        state.open.entry(id).or_insert_with(|| Correspondence {
            enquiry: Arc::new(enquiry),
            statements: BTreeMap::new(),
            strangers: 0,
            coverage: Coverage::default(),
        });
        self.wakers.deliveries.notify_one();
        Ok(())
    }

    pub fn hear_withdrawal(&self, connection: &Connection, id: u64) {
        let state = self.deliveries.state.lock();
        let mut lane = connection.deliveries.state.lock();
        if lane.theirs.remove(&id).is_some() {
            let lanes = state.open.get(&id).map_or(0, |it| it.enquiry.lanes.len());
            lane.their_weight = lane.their_weight.saturating_sub(ENQUIRY_WEIGHT + lanes);
            lane.told.retain(|(enquiry, ..), _| *enquiry != id);
            self.wakers.deliveries.notify_one();
        }
    }

    /// One that is not as it should be is ignored: the peer may only have passed it on.
    pub fn hear_statement(&self, connection: &Connection, statement: Statement) {
        let Statement {
            depot,
            run,
            sequence,
            incarnation,
            ref positions,
            ..
        } = statement;
        let state = &mut *self.deliveries.state.lock();
        let Some(open) = state.open.get_mut(&statement.enquiry) else {
            return;
        };
        let lane = connection.deliveries.state.lock();
        let was_asked = lane.ours.contains_key(&statement.enquiry);
        drop(lane);
        if !was_asked || positions.len() != open.enquiry.lanes.len() {
            return;
        }
        // A depot that this node has yet to hear of counts once it has.
        let is_stranger = self.authority.member(depot).is_none();
        let is_news = match open.statements.get(&(depot, run)) {
            Some(known) => known.sequence < sequence,
            None if is_stranger => open.strangers < MOST_STATEMENTS_OF_STRANGERS,
            None => open.statements.len() < MOST_STATEMENTS,
        };
        let message = open
            .enquiry
            .answer(self.store.fleet(), (run, sequence, incarnation, positions));
        let may_be_depot = is_stranger || self.is_depot(depot);
        if !is_news || !may_be_depot || !statement.signature.is_by(depot, &message) {
            return;
        }
        self.wakers.deliveries.notify_one();
        if let Some(own) = state.own.as_ref().filter(|it| it.id == statement.enquiry) {
            let other_runs = open.statements.values();
            let other_runs = other_runs.filter(|it| it.depot == depot && it.run != run);
            let other_runs = Vec::from_iter(other_runs);
            // Either run may be the later one, so only what both have is believed until a new enquiry is answered.
            let mut heads = BTreeMap::new();
            for (index, (lane, position)) in open.enquiry.lanes.iter().zip(positions).enumerate() {
                let others = other_runs.iter().filter_map(|it| it.positions.get(index));
                heads.insert(*lane, *others.fold(position, Ord::min));
            }
            // Sync with the depot itself is fresher than what has come another way.
            let is_connected = self.peers.lock().connection_to(depot).is_some();
            let is_direct = own.connected_depots.contains(&depot) || is_connected;
            let only_given_up = own.only_given_up || is_direct;
            self.note_incarnation(depot, incarnation);
            if self.store.note_heads(depot, &heads, only_given_up) {
                self.replica.note_loss(depot);
            }
            // A scope that is to be given up may have been waiting for this.
            self.wakers.sessions.notify_one();
            if !other_runs.is_empty() && !is_stranger {
                state.own = None;
            }
        }
        if open.statements.insert((depot, run), statement).is_none() && is_stranger {
            open.strangers += 1;
        }
    }

    fn review_enquiries(&self) -> Result<()> {
        self.note_departures();
        if !self.is_depot(self.id) {
            self.forget_former_holders();
        }
        let connections = self.connections();
        let state = &mut *self.deliveries.state.lock();
        // A full depot answers for itself, and is where every enquiry ends.
        let is_end = self.holds_everything(self.id);
        if self.deliveries.has_forgotten.swap(false, Ordering::AcqRel) {
            state.own = None;
        }
        // Its own disk counts, so it asks only about the scopes that it has given up.
        let is_depot_among_depots = self.is_depot(self.id)
            && (connections.iter()).any(|it| !it.line.is_silent() && self.is_depot(it.peer));
        let asks = !is_depot_among_depots || !self.store.own_lanes(true).is_empty();
        let needs_ways = !is_end && (asks || !state.open.is_empty());
        let ways = needs_ways.then(|| Ways::new(self, &connections));
        match &ways {
            Some(ways) if asks => {
                let only_given_up = is_depot_among_depots || ways.serve_all_scopes();
                self.renew_own_enquiry(state, &connections, only_given_up)
            }
            _ => state.own = None,
        }

        // The enquiries that stand, each with the most hops that it has left and the peer that it came from.
        let mut standing = BTreeMap::<u64, (u8, NodeId)>::new();
        let kept = Vec::from_iter(self.peers.lock().kept_connections().cloned());
        for connection in &kept {
            for (id, hops_left) in &connection.deliveries.state.lock().theirs {
                let best = standing.entry(*id).or_insert((*hops_left, connection.peer));
                *best = (*hops_left, connection.peer).max(*best);
            }
        }
        if let Some(own) = &state.own {
            standing.insert(own.id, (MAX_HOPS + 1, self.id));
        }
        state.open.retain(|id, _| standing.contains_key(id));
        let may_answer = || self.is_depot(self.id) && !self.store.may_go_back();
        if !state.open.is_empty() && may_answer() {
            self.make_statements(state)?;
        }

        if !is_end {
            self.fit_in_allowance(&mut standing, &state.open, &kept);
        }

        let mut due_by_peer = BTreeMap::<NodeId, BTreeMap<u64, u8>>::new();
        for (id, (hops_left, from)) in &standing {
            if let (Some(ways), Some(open), 1..) = (&ways, state.open.get(id), hops_left) {
                for peer in ways.towards(&open.enquiry, *from) {
                    due_by_peer
                        .entry(peer)
                        .or_default()
                        .insert(*id, hops_left - 1);
                }
            }
        }
        for connection in &connections {
            let mut lane = connection.deliveries.state.lock();
            // A peer that reads slowly gets only the newest of what has piled up.
            if !lane.unsent.is_empty() {
                self.wakers.deliveries.notify_one();
                continue;
            }
            let due = due_by_peer.get(&connection.peer).cloned();
            lane.catch_up(due.unwrap_or_default(), &state.open);
            if !lane.unsent.is_empty() {
                connection.deliveries.has_notices.notify_one();
            }
        }
        Ok(())
    }

    /// Leaves out of `standing` what a peer would ignore for being over its allowance. That peer would take
    /// whatever came first, so one thief could keep the enquiries of all this node's other peers from being answered.
    ///
    /// Each asker and each connection has a queue, lightest first. An enquiry's rank is the weight up to it
    /// in the queue where that is least, so a flood pushes out only its own end.
    fn fit_in_allowance(
        &self,
        standing: &mut BTreeMap<u64, (u8, NodeId)>,
        open: &BTreeMap<u64, Correspondence>,
        connections: &[Arc<Connection>],
    ) {
        let weight_of = |id: &u64| open.get(id).map_or(0, |it| it.enquiry.weight());
        if standing.keys().map(weight_of).sum::<usize>() <= MOST_LANES_OF_A_PEER {
            return;
        }
        // Any peer can make keys up, so those share one queue.
        let mut by_asker = BTreeMap::<Option<NodeId>, Vec<u64>>::new();
        for (id, open) in open {
            let member = self.authority.member(open.enquiry.asker);
            let asker = member.filter(|it| it.shut_out.is_none()).map(|it| it.node);
            by_asker.entry(asker).or_default().push(*id);
        }
        let mut queues = Vec::from_iter(by_asker.into_values());
        for connection in connections {
            let lane = connection.deliveries.state.lock();
            queues.push(lane.theirs.keys().copied().collect());
        }
        let mut ranks = BTreeMap::<u64, usize>::new();
        for mut queue in queues {
            queue.sort_by_key(weight_of);
            let mut weight = 0;
            for id in queue {
                weight += weight_of(&id);
                let rank = ranks.entry(id).or_insert(weight);
                *rank = weight.min(*rank);
            }
        }
        let mut ids = Vec::from_iter(standing.keys().copied());
        ids.sort_by_key(|id| ranks.get(id));
        let mut weight = 0;
        for id in ids {
            weight += weight_of(&id);
            if weight > MOST_LANES_OF_A_PEER {
                standing.remove(&id);
            }
        }
    }

    fn renew_own_enquiry(
        &self,
        state: &mut State,
        connections: &[Arc<Connection>],
        only_given_up: bool,
    ) {
        let returns = self.store.returns_of_own_writes();
        let lanes = self.store.own_lanes(only_given_up).into_iter();
        let lanes = Vec::from_iter(lanes.take(MOST_LANES));
        if lanes.is_empty() {
            state.own = None;
            return;
        }
        let peers = connections.iter().map(|connection| connection.peer);
        let connected_depots = BTreeSet::from_iter(peers.filter(|peer| self.is_depot(*peer)));
        if let Some(own) = &state.own
            && (own.only_given_up, &own.connected_depots) == (only_given_up, &connected_depots)
            && own.returns == returns
            && state
                .open
                .get(&own.id)
                .is_some_and(|it| it.enquiry.lanes == lanes)
        {
            return;
        }
        let nonce = rand::random();
        let message = Enquiry::message(self.store.fleet(), nonce, &lanes);
        let enquiry = Arc::new(Enquiry {
            nonce,
            asker: self.id,
            lanes,
            signature: self.store.key().sign(&message),
        });
        let (id, statements) = (enquiry.id(), BTreeMap::new());
        let correspondence = Correspondence {
            enquiry,
            statements,
            strangers: 0,
            coverage: Coverage::default(),
        };
        state.open.insert(id, correspondence);
        state.own = Some(OwnEnquiry {
            id,
            only_given_up,
            connected_depots,
            returns,
        });
    }

    /// A depot's part: answers each enquiry whose heads have moved.
    fn make_statements(&self, state: &mut State) -> Result<()> {
        // First: finding that out wrote to the store, so the statement that says it has a later sequence.
        let incarnation = self.store.incarnation();
        let (snapshot, run) = (self.store.snapshot(), self.catch_up.run.id);
        let sequence = snapshot.sequence();
        // It takes back what it has said before.
        let is_shut_out = self.shut_out().is_some();
        let with_holes = self.scopes_with_holes(&snapshot)?;
        for (id, open) in &mut state.open {
            if open.enquiry.asker == self.id {
                continue;
            }
            let known = open.statements.get(&(self.id, run));
            open.coverage = open.coverage.updated(&open.enquiry, &snapshot)?;
            let mut positions = open.coverage.positions.clone();
            if known.is_none() {
                self.replica.blobs().ask_for_values_of(open.enquiry.asker);
            }
            for (position, (scope, _)) in positions.iter_mut().zip(&open.enquiry.lanes) {
                if with_holes.contains(scope) {
                    *position = 0;
                }
            }
            // The asker would take its ordinary values to be here too.
            if self.replica.blobs().awaits_values_of(open.enquiry.asker) || is_shut_out {
                positions.fill(0);
            }
            if known.is_some_and(|known| {
                (known.incarnation, &known.positions) == (incarnation, &positions)
            }) {
                continue;
            }
            // A statement that changes with nothing in the store must still count as the later one.
            let sequence = known.map_or(sequence, |known| sequence.max(known.sequence + 1));
            let message = open
                .enquiry
                .answer(self.store.fleet(), (run, sequence, incarnation, &positions));
            let statement = Statement {
                enquiry: *id,
                depot: self.id,
                run,
                sequence,
                incarnation,
                positions,
                signature: self.store.key().sign(&message),
            };
            open.statements.insert((self.id, run), statement);
        }
        Ok(())
    }
}

impl LaneState {
    /// Queues what the peer has yet to hear: that the enquiries `due` stand and no others, and the answers to its own.
    fn catch_up(&mut self, due: BTreeMap<u64, u8>, open: &BTreeMap<u64, Correspondence>) {
        for id in self.ours.keys().filter(|id| !due.contains_key(id)) {
            self.unsent.push_back(Notice::Withdrawal(*id));
        }
        for (id, hops_left) in &due {
            if self.ours.get(id) != Some(hops_left)
                && let Some(open) = open.get(id)
            {
                let enquiry = Enquiry::clone(&open.enquiry);
                self.unsent.push_back(Notice::Enquiry(enquiry, *hops_left));
            }
        }
        self.ours = due;
        for open in self.theirs.keys().filter_map(|id| open.get(id)) {
            for statement in open.statements.values() {
                let key = (statement.enquiry, statement.depot, statement.run);
                if self.told.insert(key, statement.sequence) != Some(statement.sequence) {
                    self.unsent.push_back(Notice::Statement(statement.clone()));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use siding_store::Signature;

    use super::*;

    /// Nodes of 0.6.0 sign, check and pass on these, so no later release may change them.
    #[test]
    fn what_enquiries_and_statements_sign_is_pinned() {
        let (fleet, lanes) = (FleetId([1; 32]), vec![(ScopeId(2), WriterId(3))]);
        let asked = Enquiry::message(fleet, 4, &lanes);
        let enquiry = Enquiry {
            nonce: 4,
            asker: NodeId([5; 32]),
            lanes,
            signature: Signature::from_bytes([6; 64]),
        };
        let answered = enquiry.answer(fleet, (7, 8, 9, &[10]));
        let start = |hash: [u8; 32]| u64::from_be_bytes(*hash.first_chunk().unwrap());
        assert_eq!(
            [start(asked), enquiry.id(), start(answered)],
            [
                120828201095404569,
                18175854569815873440,
                4331944302590660398
            ]
        );
    }
}
