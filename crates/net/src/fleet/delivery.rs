//! Telling the store how far this node's commits have come.

use siding_store::{Reached, ScopeSet};

use crate::node::Node;
use crate::peer::connection::Connection;

impl Node {
    /// Takes in what a peer has confirmed.
    pub fn note_delivery(&self, connection: &Connection) {
        if let Some((sequence, scopes)) = connection.session.peer_applied() {
            let reached = if self.is_depot(connection) {
                Reached::Depot
            } else {
                Reached::Peer
            };
            self.store.note_synced(sequence, &scopes, reached);
        }
    }

    /// Nothing marks a node as a depot. A regional one differs from a crew mate's tablet in that it may invite, or in that
    /// it is called by nodes that hold less.
    fn is_depot(&self, connection: &Connection) -> bool {
        let Some((own, peer)) = self
            .authority
            .member(self.id)
            .zip(self.authority.member(connection.peer))
        else {
            return false;
        };
        let holds_more =
            peer.holdings != own.holdings && peer.holdings.union(&own.holdings) == peer.holdings;
        peer.holdings == ScopeSet::Everything
            || peer.rights.members
            || (holds_more && connection.line.is_named)
    }
}
