//! Whether this node is still part of its fleet, and whether its peers are who they seem.
//!
//! A revoked node never receives its own revocation, because its peers hang up first. All that it
//! hears is their refusal. It keeps that on disk, or a restart while offline would make it look
//! healthy again.
//!
//! So a revoked depot cannot show its tablets the record either, and may be the only depot that they
//! reach. It tells them itself. Nobody gains by such a lie: it only stops counting as a depot.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use siding_members::Refusal;
use siding_store::{NodeId, Store};
use tokio::sync::watch;

use crate::error::Trouble;
use crate::greeting::Rejection;
use crate::node::Node;
use crate::{Result, local};

/// A peer's word that this node is no longer a member.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Dismissal {
    by: NodeId,
    reason: Refusal,
}

pub(crate) struct Standing {
    /// Taken before `Node::peers`.
    dismissal: Mutex<Option<Dismissal>>,
    /// What peers are told: whether there was a [`Node::dismissal`] at the last review.
    pub is_dismissed: watch::Sender<bool>,
    /// The nodes whose shared name has been logged in this run.
    logged_namesakes: Mutex<BTreeSet<NodeId>>,
}

impl Standing {
    pub fn load(store: &Store) -> Result<Self> {
        let dismissal: Option<Dismissal> = local::read(store, local::DISMISSAL)?.flatten();
        Ok(Self {
            is_dismissed: watch::Sender::new(dismissal.is_some()),
            dismissal: Mutex::new(dismissal),
            logged_namesakes: Mutex::default(),
        })
    }

    /// For a node that has taken up a new invite.
    pub fn forget_dismissal(&self, store: &Store) -> Result<()> {
        replace(store, &mut self.dismissal.lock(), None)
    }
}

fn replace(store: &Store, known: &mut Option<Dismissal>, new: Option<Dismissal>) -> Result<()> {
    if *known == new {
        return Ok(());
    }
    *known = new;
    local::write_if_possible(store, local::DISMISSAL, &new)
}

impl Node {
    /// Takes in why a call to or from `peer` has ended.
    pub fn note_dismissal(&self, peer: NodeId, trouble: &Trouble) {
        let Trouble::Rejected(Rejection::Membership(
            reason @ (Refusal::Revoked | Refusal::InviteUsed),
        )) = *trouble
        else {
            return;
        };
        // Otherwise any stolen tablet could make a depot report itself revoked.
        if !self.may_revoke(peer) {
            return;
        }
        let mut known = self.standing.dismissal.lock();
        if known.is_some_and(|known| self.may_revoke(known.by)) {
            return;
        }
        tracing::error!("this node is shut out of its fleet: {reason}");
        let dismissal = Some(Dismissal { by: peer, reason });
        if let Err(error) = replace(&self.store, &mut known, dismissal) {
            tracing::warn!(%error, "could not save that this node is shut out; check the disk");
        }
        self.wakers.review.notify_one();
    }

    /// Has the peers told if this node's dismissal has begun or ended.
    pub fn announce_dismissal(&self) {
        let is_dismissed = self.dismissal().is_some();
        if self.standing.is_dismissed.send_replace(is_dismissed) != is_dismissed {
            self.wakers.deliveries.notify_one();
        }
    }

    /// Takes in what `peer` says of its own standing. It holds until the peer says otherwise, also through restarts.
    pub fn hear_of_peers_dismissal(&self, peer: NodeId, is_dismissed: bool) -> Result<()> {
        // Nothing rests on a tablet's standing.
        let is_dismissed = is_dismissed && self.is_depot(peer);
        if self.authority.set_dismissed(peer, is_dismissed)? {
            self.wakers.sessions.notify_one();
        }
        Ok(())
    }

    fn may_revoke(&self, node: NodeId) -> bool {
        let member = self.authority.member(node);
        member.is_some_and(|member| member.present_rights().members)
    }

    /// Drops a dismissal once its author syncs with this node again. Other peers prove nothing by
    /// that, since they may not have heard yet. A depot that has lost its folder never syncs again, so
    /// its successor under that name counts too.
    pub fn review_dismissal(&self) -> Result<()> {
        let mut known = self.standing.dismissal.lock();
        let Some(dismissal) = *known else {
            return Ok(());
        };
        let name_of = |node| self.authority.member(node).map(|it| it.name.clone());
        let speaks_for_author = |peer: NodeId| {
            peer == dismissal.by || self.may_revoke(peer) && name_of(peer) == name_of(dismissal.by)
        };
        let connections = Vec::from_iter(self.peers.lock().connections().cloned());
        let mut in_sync = connections.iter().filter(|it| it.status().caught_up);
        if in_sync.any(|connection| speaks_for_author(connection.peer)) {
            replace(&self.store, &mut known, None)?;
        }
        Ok(())
    }

    /// Why this node is no longer a member, if its roster or a depot has told it so.
    pub fn dismissal(&self) -> Option<Refusal> {
        if let Some(reason) = self.authority.member(self.id).and_then(|own| own.shut_out) {
            return Some(reason);
        }
        let dismissal = *self.standing.dismissal.lock();
        dismissal
            .filter(|it| self.may_revoke(it.by))
            .map(|it| it.reason)
    }

    /// Why this node's commits cannot reach its fleet until an operator acts, if they cannot.
    pub fn shut_out(&self) -> Option<Refusal> {
        if let Some(reason) = self.dismissal() {
            return Some(reason);
        }
        let peers = self.peers.lock();
        if peers.connections().next().is_some() {
            return None;
        }
        let mut refusal = None;
        for dial in peers.dials.iter().filter(|dial| !dial.is_itself()) {
            match dial.trouble {
                Some(Trouble::Rejected(Rejection::Membership(reason))) => refusal = Some(reason),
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
