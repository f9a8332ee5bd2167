//! Whom a new or restored node still waits for, once it has all that the peers in its reach can give.

use std::sync::atomic::Ordering;

use siding_members::listed;
use siding_store::ScopeSet;
use siding_sync::Authority;

use super::{State, Suppliers};
use crate::node::Node;
use crate::peer::connection::Connection;

impl Node {
    /// The scopes that `peers` have supplied. One that has been given a scope may have yet to fetch it itself.
    ///
    /// A folder that has whole rows of its own `accepts_held` batches, since only a login can release those.
    pub(super) fn scopes_of(&self, peers: &[&Connection], accepts_held: bool) -> ScopeSet {
        let mut scopes = ScopeSet::only([]);
        for connection in peers {
            scopes = scopes.union(&connection.session.served_scopes());
            if accepts_held
                && connection.status().holding_back
                && let Some(peer) = self.authority.member(connection.peer)
            {
                scopes = scopes.union(&peer.holdings);
            }
        }
        scopes
    }

    /// The scopes in which a joining node has its first copy.
    pub(super) fn copied_scopes_of(&self, state: &State, suppliers: &Suppliers) -> ScopeSet {
        let supplied = self.scopes_of(&suppliers.done, !state.began_empty);
        supplied.intersection(self.store.snapshot().holdings())
    }

    /// Names the members that hold a scope of this node's beyond `caught_up`, if there are any to wait for.
    pub(super) fn wait_for_absentees(&self, caught_up: Option<&ScopeSet>) -> Option<String> {
        if self.catch_up.skips_absent_peers.load(Ordering::Acquire) {
            return None;
        }
        let own = self.authority.member(self.id)?;
        let mut holders = self.authority.members();
        holders.retain(|(node, scopes)| {
            let shared = scopes.intersection(&own.holdings);
            *node != self.id && caught_up.is_none_or(|it| !it.includes(&shared))
        });
        let holders = holders.iter().filter_map(|it| self.authority.member(it.0));
        let mut holders = Vec::from_iter(holders);
        holders.sort_by_key(|it| !it.role().is_depot());
        let names = listed(holders.iter().map(|it| &it.name))?;
        Some(format!(
            "it has yet to catch up in scopes that these nodes hold: {names}. \
             To answer from what it has, run `siding skip-absent-peers`"
        ))
    }
}
