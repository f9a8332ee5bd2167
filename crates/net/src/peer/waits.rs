//! The words for what sync waits for, and the one wait that no single connection can see: for scopes that no peer serves.

use std::collections::BTreeSet;

use siding_store::{NodeId, NodeRole, ScopeId, ScopeSet};
use siding_sync::{Authority, Wait};

use crate::fleet::collection::scope_name;
use crate::node::Node;
use crate::peer::report::list_names;

impl Node {
    /// The scopes of this tablet's that are not among those `served`. A depot has none, since it is what serves them.
    pub(crate) fn unserved_scopes(&self, served: &ScopeSet) -> BTreeSet<ScopeId> {
        if !self.is_depot(self.id)
            && let Some(own) = self.authority.member(self.id)
            && let ScopeSet::Only(scopes) = &own.holdings
        {
            return BTreeSet::from_iter(scopes.iter().copied().filter(|it| !served.contains(*it)));
        }
        BTreeSet::new()
    }

    /// Those in which no connected peer is in sync with it, and those of them that none holds.
    pub(crate) fn scopes_out_of_sync(&self) -> [BTreeSet<ScopeId>; 2] {
        // It may have thousands of connections.
        if self.is_depot(self.id) {
            return Default::default();
        }
        let (mut in_sync, mut held) = (ScopeSet::only([]), ScopeSet::only([]));
        for connection in self.connections() {
            if !connection.line.is_lost() {
                let served = connection.session.served_scopes();
                held = held.union(&served);
                if connection.session.status().in_sync {
                    in_sync = in_sync.union(&served);
                }
            }
        }
        [in_sync, held].map(|served| self.unserved_scopes(&served))
    }

    /// Whether this is a tablet with a scope that no peer has served, and `peer` a regional depot. To have been in sync
    /// with that would be taken to mean up to date.
    pub(crate) fn awaits_holder_beside(&self, peer: NodeId) -> bool {
        if self.authority.role(&peer) != NodeRole::RegionalDepot {
            return false;
        }
        let [_, unserved] = self.scopes_out_of_sync();
        !unserved.is_empty()
    }

    /// What this node's statements wait for, if any of its tables is in doubt.
    pub(crate) fn explain_doubt(&self) -> Option<String> {
        let doubt = *self.store.snapshot().tables_in_doubt().first()?;
        Some(format!(
            "waiting for {}; until then statements that read those rows' tables wait, since they might see half of a transaction",
            self.explain_move(doubt.from, doubt.to)
        ))
    }

    fn explain_move(&self, from: ScopeId, to: ScopeId) -> String {
        let members = self.membership.roster().members().unwrap_or_default();
        let mut holders = BTreeSet::new();
        for member in &members {
            let holds_both = member.holdings.contains(from) && member.holdings.contains(to);
            if holds_both && member.shut_out.is_none() && member.node != self.id {
                holders.insert(member.name.clone());
            }
        }
        format!(
            "word of rows that have moved from scope {} to scope {}, from a node that holds both ({})",
            scope_name(from, &members),
            scope_name(to, &members),
            list_names(&holders)
        )
    }

    pub(crate) fn explain_wait(&self, wait: Wait) -> String {
        let awaited = match wait {
            Wait::Comparison => "this peer to say what it has",
            Wait::Frames => "the rest of a batch from this peer, which has stopped arriving",
            Wait::Source(source) => {
                let name = self.authority.member(source).map(|it| it.name.clone());
                &format!(
                    "rows of this peer's batch that are already on their way from {}",
                    name.unwrap_or_else(|| source.to_string())
                )
            }
            Wait::LargeValues => "the large values of a batch from this peer",
            Wait::HeldBack => "other changes that a batch from this peer rests on",
            Wait::Move(from, to) => &format!(
                "{}; until then a batch from this peer is held back, since it may have half of a transaction",
                self.explain_move(from, to)
            ),
            Wait::Turn => "other merges, which go before a batch from this peer",
            Wait::Merge => "the merge of a batch from this peer to end",
            Wait::OfferSlot => "large batches to other depots, which go before one to this peer",
            Wait::Acknowledgement => {
                "this peer to apply a batch of ours; its own siding.peers says more"
            }
            Wait::HandOver => "this peer to take over the scopes that this node has lost",
            Wait::Repair => "a repair of rows that differ from this peer's",
            Wait::ReturnedScope => {
                "a depot to take over a hidden scope that this node or this peer was given back"
            }
        };
        format!("waiting for {awaited}")
    }
}
