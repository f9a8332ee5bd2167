//! Whether this node is still part of its fleet, and whether its peers are who they seem.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use siding_members::Refusal;
use siding_store::{NodeId, ScopeSet};

use crate::error::Trouble;
use crate::greeting::Rejection;
use crate::node::Node;

#[derive(Default)]
pub(crate) struct Standing {
    /// Held while the expulsions or the restrictions are changed and saved.
    pub saving: Mutex<()>,
    /// The regions that hearsay leaves to this node, and whether it has given up the others.
    pub own_limit: Mutex<Option<(ScopeSet, bool)>>,
    /// The nodes whose shared name has been logged in this run.
    logged_namesakes: Mutex<BTreeSet<NodeId>>,
}

impl Node {
    /// Why this node's commits cannot reach its fleet until an operator acts, if they cannot.
    pub fn shut_out(&self) -> Option<Refusal> {
        let listed = self.authority.member(self.id).and_then(|own| own.shut_out);
        if let Some(reason) = listed.or_else(|| self.authority.expelled_for(self.id)) {
            return Some(reason);
        }
        let peers = self.peers.lock();
        if peers.connections().next().is_some() {
            return None;
        }
        let mut refusal = None;
        for dial in peers.dials.iter().filter(|dial| !dial.is_itself()) {
            match dial.trouble {
                Some(Trouble::Rejected(Rejection::Membership(reason, _))) => refusal = Some(reason),
                _ => return None,
            }
        }
        refusal
    }

    /// Whether another node is known to have been running under the name of `node`, beside it.
    pub fn has_live_namesake(&self, node: NodeId) -> bool {
        let Some(member) = self.authority.member(node) else {
            return false;
        };
        self.membership
            .roster()
            .has_live_namesake(&member)
            .unwrap_or(false)
    }

    /// Warns, once in a run, if `node` shares its name.
    pub fn log_shared_name(&self, node: NodeId) {
        if self.has_live_namesake(node) && self.standing.logged_namesakes.lock().insert(node) {
            tracing::warn!(
                name = self.authority.member(node).map(|it| it.name.clone()),
                key = %node,
                hint = "revoke one by its key in siding.nodes, and start it with another --name and a new invite",
                "another node has this name, and both are in use"
            );
        }
    }
}
