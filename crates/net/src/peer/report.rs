//! The rows of `siding.peers`.

use std::cell::OnceCell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime};

use siding_members::{Feature, Member};
use siding_store::{Doubt, NodeId, ScopeId, ScopeSet};
use siding_sync::Wait;

use crate::error::Trouble;
use crate::fleet::collection::scope_name;
use crate::greeting::Rejection;
use crate::node::Node;
use crate::peer::connection::Connection;
use crate::peer::pace::Transfer;
use crate::peer::schedule::PAUSED;
use crate::peer::table::{Peer, Totals};
use crate::{Outdated, must_be_upgraded};

/// How sync with one peer stands. Counts are since this node started.
#[derive(Clone, Debug)]
pub struct PeerReport {
    /// `None` for a configured peer that has never answered.
    pub node: Option<NodeId>,
    pub name: Option<String>,
    /// As configured, or where a caller called from.
    pub address: String,
    pub connected: bool,
    /// What carries the connection, while there is one: `udp`, `tcp` or `tunnel`.
    pub transport: Option<&'static str>,
    pub in_sync: bool,
    pub last_synced_at: Option<SystemTime>,
    /// QUIC's packets, without the headers of UDP or TCP.
    pub bytes_sent: u64,
    pub bytes_received: u64,
    /// The part of that which was not batches: finding the difference, and confirming it.
    pub control_bytes_received: u64,
    pub rows_sent: u64,
    pub rows_received: u64,
    pub last_error: Option<String>,
    pub sending: Option<Transfer>,
    pub receiving: Option<Transfer>,
    /// Whether a batch of this peer's waits here for the rest of a transaction.
    pub held_back: bool,
    /// Whether it does not take this node for a member of its fleet.
    pub is_refusing: bool,
    /// Which of the two must be upgraded, if their releases cannot sync, or only one way.
    pub outdated: Option<Outdated>,
    /// Whether two copies of its folder are connected at once.
    pub is_cloned: bool,
    pub round_trip_micros: Option<i64>,
    /// How far the peer's clock is ahead of ours. The merge rule means "latest" only while this is small.
    pub clock_skew_micros: Option<i64>,
}

const NO_ROOM: &str =
    "this node has no room for what this peer sends, and will fetch it once it has";
const PEER_HAS_NO_ROOM: &str = "this peer has no room for what this node sends, and will fetch it once it has: \
                                its disk is full or failing; free some space there";
const OVER_QUOTA: &str = "this node has sent more than its quota for a day to this peer; the rest waits, \
                          or raise --peer-quota-mb there";
const AWAITS_LOST_WRITES: &str = "a batch from this peer is held back, since it lacks writes that a damaged disk has lost; \
    it waits until another peer has brought those, or a full depot has had the batch";
const STRANDED: &str = "this node holds scopes in which its right to write has lapsed, so it cannot hand them over; \
                        to let it, call siding.set_scopes for it again on a depot";
const HIDING: &str = "this node keeps scopes that it has lost, and does not show them, until it can hand them over; \
                      connect it to a depot";
const SHARED_NAME: &str = "another node that is in use has this peer's name; revoke one by its key in siding.nodes, \
                           and start it with another --name and a new invite";

/// The first few of `names`, and how many more there are.
pub(super) fn list_names(names: &BTreeSet<String>) -> String {
    const SHOWN: usize = 5;
    let shown = Vec::from_iter(names.iter().take(SHOWN).cloned()).join(", ");
    if names.len() > SHOWN {
        format!("{shown} and {} more", names.len() - SHOWN)
    } else {
        shown
    }
}

/// Which of the two is too old for a feature, and what follows from that.
fn too_old(status: &siding_sync::Status) -> Option<(Outdated, String)> {
    match (&status.too_old_for[..], &status.peer_too_old_for[..]) {
        ([], []) => None,
        ([], features) => Some((
            Outdated::Peer,
            format!(
                "this peer must be upgraded: it delivers its work and receives no rows, since its release is too old for the feature {}",
                Feature::list(features)
            ),
        )),
        (features, _) => Some((Outdated::ThisNode, must_be_upgraded(features))),
    }
}

/// How late the last packets of a peer's ended run may arrive, after its next run has connected.
const STRAGGLER_DELAY: Duration = Duration::from_secs(3);

/// Whether one run of the peer has gone on talking well after another had connected.
fn is_cloned(peer: &Peer) -> bool {
    let Some((newest, older)) = peer.connections.split_last() else {
        return false;
    };
    let is_overlapping = |old: &Arc<Connection>| {
        let silence = old.line.reading().heard_at.elapsed();
        old.run != newest.run && silence + STRAGGLER_DELAY < newest.age()
    };
    older.iter().any(is_overlapping)
}

impl Node {
    pub fn has_stranded_scopes(&self) -> bool {
        let Some(own) = self
            .authority
            .member(self.id)
            .filter(|own| own.shut_out.is_none())
        else {
            return false;
        };
        let writable = own.writable(self.authority.now());
        writable.union(self.store.snapshot().holdings()) != *writable
    }

    /// Whether a hidden scope is more than a spare copy: it has been given back, or no depot has signed for
    /// this node's commits there.
    fn has_scopes_to_deliver(&self) -> bool {
        let snapshot = self.store.snapshot();
        let hidden = snapshot.hidden_scopes();
        if hidden.is_empty() {
            return false;
        }
        let own = self.authority.member(self.id);
        let is_depot = |node| self.is_depot(node);
        own.is_none_or(|own| hidden.iter().any(|scope| own.holdings.contains(*scope)))
            || self
                .store
                .has_unsynced_outside(&snapshot.shown_scopes(), &is_depot)
    }

    /// Says what `receiver` waits for before it shows a batch of `sender`'s, and what to do.
    fn explain_hold(
        &self,
        (sender, receiver): (NodeId, NodeId),
        awaited: &[ScopeId],
        members: &[Member],
    ) -> String {
        let (mut scopes, mut holders) = (BTreeSet::new(), BTreeSet::new());
        for scope in awaited {
            scopes.insert(scope_name(*scope, members));
            for member in members {
                let is_other = ![sender, receiver].contains(&member.node);
                // One that has been away still has the periods that it is no longer to hold.
                if is_other && member.shut_out.is_none() && member.holdings.has_region_of(*scope) {
                    holders.insert(member.name.clone());
                }
            }
        }

        let mut text = "until the rest of a transaction arrives".to_owned();
        if !scopes.is_empty() {
            text += &format!(", which is in scope {}", list_names(&scopes));
        }
        text += "; work that does not depend on it is delivered meanwhile; ";
        if !holders.is_empty() {
            text += &format!("connect a node that has it ({}), or ", list_names(&holders));
        }
        let name = self.authority.member(sender).map(|it| it.name.clone());
        let name = name
            .unwrap_or_else(|| sender.to_string())
            .replace('\'', "''");
        text + &format!(
            "if it is lost for good, run SELECT siding.release('{name}') on a full depot"
        )
    }

    /// The configured peers in their order, then the advertised ones that are dialled, then all others that were met.
    pub fn reports(&self) -> Vec<PeerReport> {
        let mut rows = Vec::new();
        {
            let peers = self.peers.lock();
            let advertised = peers
                .advertised
                .iter()
                .filter(|(depot, _)| !peers.is_named(**depot));
            for dial in peers
                .dials
                .iter()
                .filter(|dial| !dial.is_itself())
                .chain(advertised.map(|(_, dial)| dial))
            {
                let mut peer = dial
                    .node
                    .and_then(|node| peers.met.get(&node))
                    .cloned()
                    .unwrap_or_default();
                peer.totals.bytes_sent += dial.bytes.sent.load(Ordering::Relaxed);
                peer.totals.bytes_received += dial.bytes.received.load(Ordering::Relaxed);
                rows.push((dial.node, dial.address.clone(), peer, dial.explanation()));
            }
            for (node, peer) in &peers.met {
                if let Some(address) = peer
                    .address
                    .filter(|_| !peers.is_named(*node) && !peers.advertised.contains_key(node))
                {
                    let newest = peer.connections.last();
                    let address = newest.map_or(address, |it| it.line.present_address());
                    rows.push((Some(*node), address.to_string(), peer.clone(), None));
                }
            }
        }
        // They are read only if a batch is held back.
        let members = OnceCell::new();
        rows.into_iter()
            .map(|(node, address, peer, trouble)| {
                self.report(node, address, &peer, trouble, &members)
            })
            .collect()
    }

    fn report(
        &self,
        node: Option<NodeId>,
        address: String,
        peer: &Peer,
        dialling: Option<Trouble>,
        members: &OnceCell<Vec<Member>>,
    ) -> PeerReport {
        let live = peer
            .connections
            .last()
            .filter(|connection| !connection.line.is_lost());
        let status = live
            .map(|connection| connection.session.status())
            .unwrap_or_default();
        let mut totals: Totals = peer.totals;
        peer.connections
            .iter()
            .for_each(|connection| totals.add(connection, &connection.session.status()));
        let synced = peer
            .connections
            .iter()
            .map(|connection| connection.last_synced_at());
        let awaited = node.map_or_else(Vec::new, |node| self.replica.awaited_scopes(&node));
        let doubt = node.and_then(|node| self.replica.doubt(&node));
        let awaits_lost_writes = node.is_some_and(|node| self.replica.awaits_lost_writes(&node));
        let held_back = !awaited.is_empty() || doubt.is_some() || awaits_lost_writes;
        // A failure says more than the silence that follows it.
        let failure = peer.trouble.clone().filter(|trouble| !trouble.passes());
        let silence = (!peer.connections.is_empty()).then(Trouble::silence);
        let absence = dialling
            .filter(|trouble| !trouble.is_duplicate())
            .or_else(|| silence.or(peer.trouble.clone()));
        let trouble = match (live, absence) {
            (Some(_), _) => failure,
            (None, Some(refusal @ (Trouble::Rejected(_) | Trouble::Rejecting(_)))) => Some(refusal),
            (None, absence) => failure.or(absence),
        };
        let is_refusing = matches!(trouble, Some(Trouble::Rejected(Rejection::Membership(..))));
        let too_old = too_old(&status);
        let outdated =
            (too_old.as_ref().map(|it| it.0)).or(trouble.as_ref().and_then(Trouble::outdated));
        let shares_name = node.is_some_and(|node| self.has_live_namesake(node));
        let members =
            || members.get_or_init(|| self.membership.roster().members().unwrap_or_default());
        let refusal = match node.and_then(|node| self.replica.refusal(&node)) {
            Some(reason) => Some(format!("a batch from this peer is refused: {reason}")),
            None if status.peer_holds_back => status
                .peer_refusal
                .as_ref()
                .map(|reason| format!("this peer refuses a batch of ours: {reason}")),
            None => None,
        };
        let refusal = refusal.map(|it| {
            it + "; the sender's own work that does not rest on it is delivered meanwhile"
        });
        let is_full_depot = || *self.store.snapshot().holdings() == ScopeSet::Everything;
        let waiting = match node {
            _ if awaits_lost_writes && !is_full_depot() => Some(AWAITS_LOST_WRITES.to_owned()),
            Some(node) if !awaited.is_empty() => Some(format!(
                "a batch from this peer is held back {}",
                self.explain_hold((node, self.id), &awaited, members())
            )),
            _ if doubt.is_some() => {
                doubt.map(|Doubt { from, to, .. }| self.explain_wait(Wait::Move(from, to)))
            }
            Some(node) if status.peer_holds_back => Some(format!(
                "this peer holds a batch of ours back {}",
                self.explain_hold((self.id, node), &status.peer_awaits, members())
            )),
            _ => self.has_stranded_scopes().then(|| STRANDED.to_owned()),
        };
        let shortage = live.and_then(|connection| self.replica.shortage(&connection.peer));
        let shortage = match shortage {
            Some(error) => Some(format!("{NO_ROOM}: {error}")),
            None => status.peer_out_of_room.then(|| PEER_HAS_NO_ROOM.to_owned()),
        };
        let is_waiting = status.over_quota || status.receiving.is_some();
        let debt = live
            .filter(|_| is_waiting)
            .and_then(|connection| self.replica.debt(&connection.peer, Instant::now()));
        let debt = match debt {
            Some(error) => Some(error.to_string()),
            None => status.over_peers_quota.then(|| OVER_QUOTA.to_owned()),
        };
        let is_hiding = self.has_scopes_to_deliver();
        let pause = self.dialling.is_paused().then(|| PAUSED.to_owned());
        let running = live
            .map(|connection| connection.paces.transfers())
            .unwrap_or_default();
        let is_uploading = running[0].is_some_and(|it| it.done < it.total);
        let [sending, receiving] = node.map_or(running, |node| self.backlogs.of(node, running));
        let wait = live
            .and_then(|connection| connection.session.wait(Instant::now()))
            .filter(|wait| *wait != Wait::Acknowledgement || !is_uploading);
        // To be in sync with a depot is taken to mean up to date, so the scopes that it lacks count too.
        let [out_of_sync, unserved] = match node {
            Some(node) if status.in_sync && self.is_depot(node) => self.scopes_out_of_sync(),
            _ => Default::default(),
        };
        let unserved = (!unserved.is_empty()).then(|| {
            let names = unserved.iter().map(|scope| scope_name(*scope, members()));
            let names = list_names(&names.collect());
            let mut text =
                format!("waiting for a peer that holds scope {names}, which this depot lacks");
            if let Some(obstacle) = self.search.obstacle() {
                text += &format!("; {obstacle}");
            }
            text
        });
        let in_sync = status.in_sync && out_of_sync.is_empty();
        let synced_now = live.filter(|_| in_sync).map(|it| it.last_heard());
        PeerReport {
            node,
            name: node
                .and_then(|node| self.authority.member(node))
                .map(|member| member.name.clone()),
            address,
            connected: live.is_some(),
            transport: live.map(|connection| connection.line.carrier_name()),
            in_sync,
            last_synced_at: synced
                .chain([synced_now])
                .fold(peer.last_synced_at, Option::max),
            bytes_sent: totals.bytes_sent,
            bytes_received: totals.bytes_received,
            control_bytes_received: totals.control_bytes_received,
            rows_sent: totals.rows_sent,
            rows_received: totals.rows_received,
            last_error: pause
                .or(too_old.map(|it| it.1))
                .or(shortage)
                .or(debt)
                .or(refusal)
                .or(waiting)
                .or(trouble.map(|trouble| trouble.to_string()))
                .or(is_hiding.then(|| HIDING.to_owned()))
                .or(shares_name.then(|| SHARED_NAME.to_owned()))
                .or(unserved)
                .or_else(|| self.explain_doubt())
                .or(wait.map(|wait| self.explain_wait(wait))),
            sending,
            receiving,
            held_back,
            is_refusing,
            outdated,
            is_cloned: is_cloned(peer),
            round_trip_micros: live
                .map(|connection| connection.line.reading().round_trip.as_micros() as i64),
            clock_skew_micros: live
                .map(|connection| connection.clock_skew_micros.load(Ordering::Relaxed)),
        }
    }
}
