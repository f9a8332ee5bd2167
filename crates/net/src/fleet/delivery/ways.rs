//! Where an enquiry goes from here: to the depots that hold its scopes, and no further than to one that holds them all.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_members::Member;
use siding_store::{NodeId, ScopeId, ScopeSet};

use crate::greeting::{Enquiry, short_id};
use crate::node::Node;
use crate::peer::connection::Connection;

/// This node's connections, as far as they matter to that.
pub(super) struct Ways {
    /// The scopes that this node is to hold.
    own: ScopeSet,
    is_depot: bool,
    /// The depots that answer.
    depots: Vec<Arc<Member>>,
    /// Whom to try for a scope that none of those holds.
    onwards: Vec<NodeId>,
}

impl Ways {
    pub(super) fn new(node: &Node, connections: &[Arc<Connection>]) -> Self {
        let is_depot = node.is_depot(node.id);
        let mut to_depots = Vec::from_iter(connections);
        to_depots.retain(|it| !it.line.is_silent() && node.is_depot(it.peer));
        let mut known = BTreeSet::from_iter(to_depots.iter().map(|it| short_id(it.peer)));
        known.insert(short_id(node.id));
        let mut onwards = Vec::from_iter(connections);
        if is_depot {
            // In a full mesh no depot leads to any other, so an enquiry for a scope whose depots are all down stops here.
            onwards.retain(|it| match node.is_depot(it.peer) {
                true => !it.neighbours().contacts.is_subset(&known),
                false => it.line.dialled && to_depots.is_empty(),
            });
        }
        let own = node.authority.member(node.id);
        let depots = to_depots.iter().map(|it| node.authority.member(it.peer));
        Self {
            own: own.map_or(ScopeSet::only([]), |own| own.holdings.clone()),
            is_depot,
            depots: depots.flatten().collect(),
            onwards: onwards.iter().map(|it| it.peer).collect(),
        }
    }

    /// Whether sync itself tells how far this node's commits have come, in every scope that it holds.
    pub(super) fn serve_all_scopes(&self) -> bool {
        let each = self.depots.iter().map(|depot| depot.holdings.clone());
        let served = each.reduce(|all, next| all.union(&next));
        served.is_some_and(|served| served.includes(&self.own))
    }

    /// The peers that an enquiry which has come `from` that node is passed to.
    pub(super) fn towards(&self, enquiry: &Enquiry, from: NodeId) -> BTreeSet<NodeId> {
        let mut scopes = BTreeSet::<ScopeId>::from_iter(enquiry.lanes.iter().map(|it| it.0));
        if self.is_depot {
            scopes.retain(|scope| !self.own.contains(*scope));
        } else if scopes.len() > 1 {
            // The depots of the others have it too.
            scopes.remove(&ScopeId::GLOBAL);
        }
        let mut peers = BTreeSet::new();
        for scope in scopes {
            let mut holders = Vec::from_iter(self.depots.iter().map(|it| &**it));
            holders.retain(|depot| depot.holdings.contains(scope));
            if holders.is_empty() {
                peers.extend(&self.onwards);
            }
            peers.extend(holders.iter().map(|depot| depot.node));
        }
        peers.remove(&from);
        peers
    }
}
