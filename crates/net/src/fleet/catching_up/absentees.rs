//! Whom a new or restored node still waits for, once it has all that the peers in its reach can give.
//!
//! A peer that answers queries stands for all holders of the scopes that it has supplied. One that is itself restored, and
//! still waits, does so only for the scopes in which it has caught up with such a peer. In the others it stands for itself,
//! and for the waiting nodes whose rows it has *absorbed*. So the wait ends even if every holder was restored.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use siding_members::listed;
use siding_store::{NodeId, ScopeSet};
use siding_sync::{Authority, Ticket};

use super::{State, Suppliers};
use crate::greeting::Notice;
use crate::node::Node;
use crate::peer::connection::Connection;

/// Whether a peer's rows are more than a backup's.
#[derive(Clone)]
pub(crate) enum Freshness {
    Fresh,
    Stale,
    /// It has caught up in these scopes. What that brought it is here once the ticket is answered.
    Refreshed(ScopeSet, Ticket),
}

/// What two waiting nodes have told each other of further ones.
#[derive(Default)]
pub(crate) struct Absorbed {
    /// Those rows are here once the ticket is answered.
    theirs: Mutex<BTreeMap<NodeId, (ScopeSet, Ticket)>>,
    told: Mutex<BTreeMap<NodeId, ScopeSet>>,
}

/// The scopes in which a node has caught up.
#[derive(Default)]
pub(super) struct Supplied {
    /// With `None`, not even the global one.
    pub by_fresh_peers: Option<ScopeSet>,
    pub by_stale_peers: BTreeMap<NodeId, ScopeSet>,
}

impl Supplied {
    pub fn add(&mut self, connection: &Connection, scopes: ScopeSet) {
        let freshness = connection.peer_freshness.lock().clone();
        let has_come =
            |ticket| connection.session.is_answered(ticket) || connection.status().holding_back;
        let fresh = match freshness {
            Freshness::Fresh => Some(scopes.clone()),
            Freshness::Refreshed(fresh, ticket) if has_come(ticket) => {
                Some(scopes.intersection(&fresh))
            }
            Freshness::Refreshed(..) | Freshness::Stale => None,
        };
        if fresh.as_ref() != Some(&scopes) {
            let absorbed = connection.absorbed.theirs.lock().clone().into_iter();
            let absorbed = absorbed.filter(|(_, (_, ticket))| has_come(*ticket));
            let absorbed = absorbed.map(|(node, (its, _))| (node, its.intersection(&scopes)));
            for (node, new) in absorbed.chain([(connection.peer, scopes.clone())]) {
                let known = self
                    .by_stale_peers
                    .entry(node)
                    .or_insert(ScopeSet::only([]));
                *known = known.union(&new);
            }
        }
        if let Some(fresh) = fresh {
            let known = self.by_fresh_peers.get_or_insert(ScopeSet::only([]));
            *known = known.union(&fresh);
        }
    }

    fn stands_for(&self, holder: NodeId, scopes: &ScopeSet) -> bool {
        let supplied = self
            .by_fresh_peers
            .iter()
            .chain(self.by_stale_peers.get(&holder));
        let supplied = supplied.cloned().reduce(|all, next| all.union(&next));
        supplied.is_some_and(|it| it.includes(scopes))
    }
}

impl Node {
    /// Waits until the peer has yet to hear of a node that this one has absorbed. A depot tells no tablet, since it is
    /// enough that one node's wait ends.
    pub async fn next_absorbed(&self, connection: &Connection) -> Notice {
        let mut absorbed = self.catch_up.absorbed.subscribe();
        loop {
            let is_of_use = || {
                !matches!(*connection.peer_freshness.lock(), Freshness::Fresh)
                    && (self.is_depot(connection.peer) || !self.is_depot(self.id))
            };
            if self.catch_up.is_stale() && is_of_use() {
                let (all, mut told) = (absorbed.borrow(), connection.absorbed.told.lock());
                let mut news = all.iter().filter(|(node, _)| **node != connection.peer);
                if let Some((node, scopes)) = news.find(|(node, it)| told.get(node) != Some(it)) {
                    told.insert(*node, scopes.clone());
                    return Notice::Absorbed(*node, scopes.clone());
                }
            }
            // Its sender is borrowed.
            _ = absorbed.changed().await;
        }
    }

    pub fn hear_absorbed(&self, connection: &Connection, node: NodeId, scopes: ScopeSet) {
        /// Bounds what one peer can make this node hold.
        const MOST_STRANGERS: usize = 256;
        let Some(peer) = self.authority.member(connection.peer) else {
            return;
        };
        let scopes = scopes.intersection(&peer.holdings);
        let is_member = self.authority.member(node).is_some();
        let mut theirs = connection.absorbed.theirs.lock();
        if self.catch_up.is_stale() && (is_member || theirs.len() < MOST_STRANGERS) {
            theirs.insert(node, (scopes, connection.session.ask()));
            connection.wake();
        }
    }

    /// The scopes that a peer has supplied. One that has been given a scope may have yet to fetch it itself.
    ///
    /// A folder that has whole rows of its own `accepts_held` batches, since only a login can release those.
    pub(super) fn scopes_of(&self, connection: &Connection, accepts_held: bool) -> ScopeSet {
        let served = connection.session.served_scopes();
        // The batch may take a scope from its sender, or grant one that is yet to be fetched.
        let peer = self.authority.member(connection.peer);
        match peer.zip(self.authority.foreseen_member(connection.peer)) {
            Some((peer, foreseen)) if accepts_held && connection.status().holding_back => {
                served.union(&peer.holdings.intersection(&foreseen.holdings))
            }
            _ => served,
        }
    }

    /// The scopes in which a joining node has its first copy.
    pub(super) fn first_copy_from(&self, state: &State, suppliers: &Suppliers) -> Supplied {
        let mut supplied = Supplied::default();
        for connection in &suppliers.done {
            let scopes = self.scopes_of(connection, !state.began_empty);
            supplied.add(
                connection,
                scopes.intersection(self.store.snapshot().holdings()),
            );
        }
        supplied
    }

    /// Whether some peer knew this node before its restore, and so may know who joined after the backup. One that has joined
    /// since the restore knows no more than this node does.
    fn has_witness(&self) -> bool {
        let joined_before = |(node, _): &(NodeId, ScopeSet)| {
            let member = self.authority.member(*node);
            *node != self.id && member.is_some_and(|it| it.joined_at < self.catch_up.restored_at)
        };
        self.catch_up.is_restored.load(Ordering::Acquire)
            || self.authority.members().iter().any(joined_before)
    }

    /// Names the members that hold a scope of this node's beyond what is `supplied`, if there are any to wait for.
    pub(super) fn wait_for_absentees(&self, supplied: &Supplied) -> Option<String> {
        if self.catch_up.skips_absent_peers.load(Ordering::Acquire) {
            return None;
        }
        let own = self.authority.member(self.id)?;
        // A batch that is held back may be the one that names them.
        let news = self.authority.depot_news();
        let mut members = BTreeMap::from_iter(self.authority.members());
        for member in news.depots.values().chain(news.tablets.values()) {
            if member.shut_out.is_none() {
                members.insert(member.node, member.holdings.clone());
            } else {
                members.remove(&member.node);
            }
        }
        members.retain(|node, scopes| {
            *node != self.id && !supplied.stands_for(*node, &scopes.intersection(&own.holdings))
        });
        let holders = members
            .into_keys()
            .filter_map(|it| self.authority.foreseen_member(it));
        let mut holders = Vec::from_iter(holders);
        holders.sort_by_key(|it| !it.role().is_depot());
        let names = listed(holders.iter().map(|it| &it.name)).or_else(|| {
            let is_founder = own.inviter == self.id;
            let may_have_members = is_founder && self.listens && !self.has_witness();
            may_have_members.then(|| "any that joined after the backup".to_owned())
        })?;
        let is_full = self.connections().iter().any(|it| it.status().out_of_room);
        let obstacle = if !self.unknown_features().is_empty() {
            ", and it must be upgraded for that"
        } else if is_full {
            ", and its disk has no room for that"
        } else {
            ""
        };
        Some(format!(
            "it has yet to catch up in scopes that these nodes hold: {names}{obstacle}. \
             To answer from what it has, run `siding skip-absent-peers`"
        ))
    }
}
