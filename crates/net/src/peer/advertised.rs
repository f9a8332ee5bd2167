//! `--advertise`: publishing a depot's address, and calling the addresses that others have published.
//!
//! A depot calls them all. A tablet calls some once none of its `--peer`s has answered for a while, and keeps one as a
//! *stand-in* until one of those is back. Its calls cost bytes all through a week offline, so it makes two at a time:
//! to a holder of its scopes, and to any other depot, which can pass it on. It takes each kind in turn.
//!
//! Such a depot is no `--peer`: strict commits do not count on it, and it has none of the trust that comes from
//! being named by the operator.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_store::{NodeId, ScopeSet};
use siding_transport::{Dialler, PeerAddress, TcpDialler};
use tokio::task::JoinHandle;

use crate::error::Trouble;
use crate::greeting::short_id;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::dialling::keep_dialling;
use crate::peer::holders::preference;
use crate::peer::table::{Callee, Dial};

/// How long a tablet's `--peer`s have to answer.
const PATIENCE: Duration = Duration::from_secs(10);
/// A turn lasts for this share of the time for which nobody has answered, within the next bounds.
const TURN_SHARE: f64 = 0.25;
const SHORTEST_TURN: Duration = Duration::from_secs(5);
const LONGEST_TURN: Duration = Duration::from_secs(600);
/// How often a stand-in that is no longer needed is looked at, until its transfers have ended.
const LEAVING_INTERVAL: Duration = Duration::from_secs(1);

/// Publishes `own_address`, and keeps the calls in line with the addresses of others, for ever.
pub(crate) async fn keep_calling(
    node: Arc<Node>,
    own_address: Option<String>,
    udp: Dialler,
    tcp: Arc<TcpDialler>,
) {
    let mut caller = Caller {
        node: node.clone(),
        udp,
        tcp,
        addresses: BTreeMap::new(),
        read_at: None,
        calls: BTreeMap::new(),
        absence: Some(Absence::since(node.catch_up.started)),
        full: BTreeSet::new(),
        next_review: None,
    };
    if own_address.is_some() && !node.is_depot(node.id) {
        tracing::warn!("--advertise has no effect, since this node is not a depot");
    }
    let (mut reviews, mut has_published) = (node.wakers.reviewed.subscribe(), false);
    loop {
        // Once in a run, or two copies of one folder would overwrite each other's address for ever.
        if !has_published && node.catch_up.waiting().is_none() && node.is_depot(node.id) {
            let address = own_address.clone();
            let publish = move |node: &Arc<Node>| -> crate::Result<()> {
                let roster = node.membership.roster();
                Ok(roster.advertise(&node.store, address.as_deref())?)
            };
            has_published = node.blocking(publish).await.is_ok();
        }
        caller.read_addresses().await;
        caller.next_review = None;
        let wanted = caller.wanted();
        caller.call_only(&wanted).await;
        super::until_changed(&mut reviews, caller.next_review).await;
    }
}

/// The connections to those of a tablet's `--peer`s that can take its work: the depots that are in good standing and have
/// room. A mate counts only for a tablet that was given no depot, since it may have lost the same one. A `--peer` that has not
/// answered in this run may be a depot.
fn outlets(node: &Node, full: &BTreeSet<NodeId>) -> Vec<Arc<Connection>> {
    let peers = node.peers.lock();
    let named = Vec::from_iter(peers.dials.iter().filter_map(|it| it.node));
    let has_unknown = peers
        .dials
        .iter()
        .any(|it| it.node.is_none() && !it.is_itself());
    let met = named.iter().filter_map(|it| peers.met.get(it));
    let mut connections = Vec::from_iter(met.flat_map(|it| &it.connections).cloned());
    drop(peers);
    let mut members = named.iter().filter_map(|it| node.authority.member(*it));
    if has_unknown || members.any(|it| it.role().is_depot()) {
        connections.retain(|it| node.is_depot(it.peer) && !is_known_useless(node, full, it.peer));
    }
    connections
}

/// Whether a depot has said that it is revoked, or has no room.
fn is_known_useless(node: &Node, full: &BTreeSet<NodeId>, depot: NodeId) -> bool {
    node.authority.is_expelled(&depot) || full.contains(&depot)
}

/// A time in which none of a tablet's [`outlets`] has answered.
struct Absence {
    since: Instant,
    turn: usize,
    /// `None` until the first has begun.
    turn_ends: Option<Instant>,
}

impl Absence {
    fn since(since: Instant) -> Self {
        Self {
            since,
            turn: 0,
            turn_ends: None,
        }
    }

    /// The present turn, and when it ends.
    fn turn(&mut self, now: Instant) -> (usize, Instant) {
        if self.turn_ends.take_if(|end| *end <= now).is_some() {
            self.turn += 1;
        }
        let length = (now - self.since).mul_f64(TURN_SHARE);
        let end = now + length.clamp(SHORTEST_TURN, LONGEST_TURN);
        (self.turn, *self.turn_ends.get_or_insert(end))
    }
}

struct Caller {
    node: Arc<Node>,
    udp: Dialler,
    tcp: Arc<TcpDialler>,
    addresses: BTreeMap<NodeId, String>,
    /// The sequence at which they were read.
    read_at: Option<u64>,
    calls: BTreeMap<NodeId, (String, JoinHandle<()>)>,
    absence: Option<Absence>,
    /// The peers that have had no room, and have not taken this node's work since. They say nothing of it while they try again.
    full: BTreeSet<NodeId>,
    next_review: Option<Instant>,
}

impl Caller {
    async fn read_addresses(&mut self) {
        let sequence = self.node.store.snapshot().sequence();
        let roster = self.node.membership.roster();
        let is_stale = |read_at| roster.has_new_address_since(read_at);
        if let Some(foreseen) = &self.node.authority.depot_news().addresses {
            (self.addresses, self.read_at) = (foreseen.clone(), None);
        } else if self.read_at.is_none_or(is_stale) {
            let read = move |_: &_| roster.addresses().map_err(crate::Error::from);
            if let Ok::<_, Trouble>(addresses) = self.node.blocking(read).await {
                (self.addresses, self.read_at) = (addresses, Some(sequence));
            }
        }
        self.addresses
            .retain(|_, address| address.parse::<PeerAddress>().is_ok());
    }

    fn wanted(&mut self) -> BTreeSet<NodeId> {
        let node = self.node.clone();
        let named =
            BTreeSet::from_iter(node.peers.lock().dials.iter().map(|it| it.address.clone()));
        let foreseen = BTreeSet::from_iter(node.authority.depot_news().standing_depots());
        let is_depot = |it: NodeId| node.is_depot(it) || foreseen.contains(&it);
        let depots = |addresses: &BTreeMap<NodeId, String>| {
            let unnamed = addresses.iter().filter(|(_, it)| !named.contains(*it));
            let depots = unnamed.map(|(depot, _)| *depot);
            Vec::from_iter(depots.filter(|it| *it != node.id && is_depot(*it)))
        };
        if node.is_depot(node.id) {
            return depots(&self.addresses).into_iter().collect();
        }
        // A tablet with no `--peer` is meant to be left alone.
        if named.is_empty() || self.addresses.is_empty() || node.shut_out().is_some() {
            return BTreeSet::new();
        }
        self.note_full_peers();
        let Some(turn) = self.turn() else {
            return self.busy_stand_ins();
        };
        // A `--peer` may be among them under another address.
        let mut depots = depots(&self.addresses);
        depots.retain(|it| !is_known_useless(&node, &self.full, *it));
        self.choose(depots, turn)
    }

    fn note_full_peers(&mut self) {
        for connection in self.node.connections() {
            let peer = connection.peer;
            if connection.status().peer_out_of_room {
                self.full.insert(peer);
            } else if self.full.contains(&peer)
                && self.node.store.unsynced(&|it| it == peer).is_none()
            {
                self.full.remove(&peer);
            }
        }
    }

    /// The turn of the search for a stand-in, if it is time for one.
    fn turn(&mut self) -> Option<usize> {
        let (node, now) = (&self.node, Instant::now());
        let outlets = outlets(node, &self.full);
        let peers = node.peers.lock();
        let mut lines = Vec::from_iter(outlets.iter().map(|it| &it.line));
        // A `--peer` may be reached in these other ways too, which it would not be without them.
        lines.retain(|it| it.is_named || (!it.dialled && !it.is_tunnelled));
        if node.dialling.is_paused() || lines.iter().any(|it| !it.is_silent()) {
            self.absence = None;
            return None;
        }
        let heard_at = lines.iter().map(|it| it.reading().heard_at).max();
        let absence = self
            .absence
            .get_or_insert_with(|| Absence::since(heard_at.unwrap_or(now)));
        if now < absence.since + PATIENCE {
            self.next_review = Some(absence.since + PATIENCE);
            return None;
        }
        if peers.stand_in().is_some() {
            absence.turn_ends = None;
            return Some(absence.turn);
        }
        let (turn, ends) = absence.turn(now);
        self.next_review = Some(ends);
        Some(turn)
    }

    fn busy_stand_ins(&mut self) -> BTreeSet<NodeId> {
        let peers = self.node.peers.lock();
        let is_busy = |depot: &NodeId| {
            let connection = peers.connection_to(*depot).filter(|it| it.is_stand_in());
            connection.is_some_and(|it| it.paces.has_rows_left())
        };
        let busy = BTreeSet::from_iter(self.calls.keys().copied().filter(is_busy));
        if !busy.is_empty() {
            self.next_review = Some(Instant::now() + LEAVING_INTERVAL);
        }
        busy
    }

    /// The depots that a tablet calls in this turn.
    fn choose(&self, depots: Vec<NodeId>, turn: usize) -> BTreeSet<NodeId> {
        let node = &self.node;
        let own = node.authority.member(node.id);
        let Some(ScopeSet::Only(scopes)) = own.as_ref().map(|it| &it.holdings) else {
            return BTreeSet::new();
        };
        let depots = depots.iter().filter_map(|it| node.authority.member(*it));
        let (mut holders, mut others): (Vec<_>, Vec<_>) =
            depots.partition(|it| scopes.iter().any(|scope| it.holdings.contains(*scope)));
        let peers = node.peers.lock();
        // A depot that is silent at one address is likely to be so at another.
        holders.sort_by_cached_key(|it| (peers.is_named(it.node), preference(it, scopes)));
        others.sort_by_key(|it| {
            (
                peers.is_named(it.node),
                short_id(it.node) ^ short_id(node.id),
            )
        });
        let [holders, others] =
            [holders, others].map(|it| Vec::from_iter(it.iter().map(|it| it.node)));

        let stand_ins = |depot: &NodeId| {
            let connections = peers.met.get(depot).into_iter();
            connections
                .flat_map(|it| &it.connections)
                .filter(|it| it.is_stand_in())
        };
        let answers = |depot: &&NodeId| stand_ins(depot).any(|it| !it.line.is_silent());
        if let Some(holder) = holders.iter().find(answers) {
            return [*holder].into();
        }
        let in_turn = |depots: &[NodeId]| Some(depots[turn.checked_rem(depots.len())?]);
        // Turns stop once there is a stand-in, perhaps at a holder that is dead. One that a tunnel reaches is not.
        let is_alive = |depot: &NodeId| {
            peers
                .connection_to(*depot)
                .is_some_and(|it| !it.line.is_silent())
        };
        let holder = holders.iter().copied().find(is_alive).or(in_turn(&holders));
        let mut chosen = BTreeSet::from_iter(holder);
        if let Some(other) = others.iter().find(answers) {
            chosen.insert(*other);
        } else {
            chosen.extend(in_turn(&others));
            // A silent connection goes on at no cost if the link comes back.
            let is_kept = |depot: &&NodeId| stand_ins(depot).next().is_some();
            chosen.extend(holders.iter().chain(&others).filter(is_kept));
        }
        chosen
    }

    async fn call_only(&mut self, wanted: &BTreeSet<NodeId>) {
        let node = &self.node;
        for (depot, (address, task)) in std::mem::take(&mut self.calls) {
            if wanted.contains(&depot) && self.addresses.get(&depot) == Some(&address) {
                self.calls.insert(depot, (address, task));
                continue;
            }
            // The task counts on its entry, so it goes first.
            task.abort();
            _ = task.await;
            let is_tablet = !node.is_depot(node.id);
            let mut peers = node.peers.lock();
            peers.advertised.remove(&depot);
            for connection in peers.kept_connections() {
                if is_tablet && connection.peer == depot && connection.is_stand_in() {
                    connection.release();
                }
            }
        }
        for depot in wanted {
            let Some(address) = self.addresses.get(depot) else {
                continue;
            };
            self.calls.entry(*depot).or_insert_with(|| {
                let dial = Dial::new(address.clone(), Some(*depot));
                node.peers.lock().advertised.insert(*depot, dial);
                let callee = Callee::Advertised(*depot);
                let (udp, tcp) = (self.udp.clone(), self.tcp.clone());
                let task = tokio::spawn(keep_dialling(node.clone(), udp, tcp, callee));
                (address.clone(), task)
            });
        }
    }
}

impl Connection {
    /// Whether this node made the call to an address that it was not given. Only a depot's is an advertised one.
    pub fn is_stand_in(&self) -> bool {
        self.line.dialled && !self.line.is_named && !self.line.is_tunnelled
    }
}
