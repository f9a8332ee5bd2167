//! Two depots that are damaged at once, and each wait for the other's copy.
//!
//! Between them they may have every row. So the one with the lower id *offers* what it can read:
//!
//! ```text
//! lower    salvages on trial | supplies that as the other's copy            | throws it away, and mends from the other
//! higher   waits             | takes it, and fills its holes in the salvage | is sound
//! ```
//!
//! The trial has holes, so no client and no tablet is let in to see it, on either node. If the other never comes for it, the node goes back
//! to its damaged database if that can be used, as it would have done anyway.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{NodeId, ScopeSet};
use siding_sync::Authority;
use siding_transport::Line;

use crate::Result;
use crate::error::Trouble;
use crate::greeting::{Hello, Rejection};
use crate::node::Node;
use crate::peer::connection::Connection;

/// How long after a start a sound peer has to answer, whose copy would be better.
const SOUND_PEER_PATIENCE: Duration = Duration::from_secs(3);
/// A refused node calls again within 20 s, so this is time for two calls.
const CALL_PATIENCE: Duration = Duration::from_secs(45);
/// The longest wait for an offer is this, and a second for each [`SALVAGE_BYTES_EACH_SECOND`] of the damaged database.
const OFFER_PATIENCE: Duration = Duration::from_secs(60);
const SALVAGE_BYTES_EACH_SECOND: u64 = 1 << 20;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    NotOffering,
    Salvaging,
    Offering,
}

#[derive(Default)]
pub(crate) struct MutualMending {
    stage: Mutex<Stage>,
    /// Whether a mending peer with a higher id has been met in this run.
    is_awaited: AtomicBool,
    /// When one with a lower id last was.
    met_offerer_at: Mutex<Option<Instant>>,
    /// Whether an offer has been taken up in this run. This node's copy then has the trial's holes until its own salvage.
    has_taken_offer: AtomicBool,
}

impl MutualMending {
    /// Whether the database is a salvage on trial, or is becoming one.
    pub fn is_on_trial(&self) -> bool {
        *self.stage.lock() != Stage::NotOffering
    }
}

impl Node {
    /// Whether peers are to be told that this node has no copy to give.
    pub fn has_no_copy_to_give(&self) -> bool {
        self.catch_up.is_joining() && *self.mutual_mending.stage.lock() != Stage::Offering
    }

    /// Why this node will not talk to the sender of `hello`, if that is for the lack of a whole copy.
    pub fn refusal_for_lack_of_copy(&self, line: &Line, hello: &Hello) -> Option<Rejection> {
        if !self.catch_up.is_joining() && !hello.may_go_back {
            return None;
        }
        let is_depot = self.is_from_depot(line, hello);
        let is_mending_depot = is_depot && hello.joining && hello.may_go_back;
        if hello.joining && self.has_no_copy_to_give() {
            let can_mend_too = self.store.may_go_back() && self.has_every_scope();
            return Some(if is_mending_depot && can_mend_too {
                Rejection::BothMending
            } else {
                Rejection::BothJoining
            });
        }
        let is_offer = hello.may_go_back && !hello.joining;
        if is_offer && self.has_sound_supplier() {
            return Some(Rejection::MendingAnother);
        }
        let has_holes = self.mutual_mending.has_taken_offer.load(Ordering::Relaxed)
            && self.store.needs_salvage();
        if has_holes && (hello.joining || !is_depot) {
            return Some(Rejection::MendingAnother);
        }
        let is_shut_out = self.mutual_mending.is_on_trial() && !is_mending_depot;
        is_shut_out.then_some(Rejection::MendingAnother)
    }

    /// Whether the sender of `hello` has all of this node's scopes. Until a copy is in, the roster is empty, and only the
    /// credential can tell. That is checked later, when its bearer is admitted.
    fn is_from_depot(&self, line: &Line, hello: &Hello) -> bool {
        let bearer = self.membership.roster().bearer(&hello.credential);
        self.could_supply_copy(line) || bearer.is_ok_and(|it| it.holdings == ScopeSet::Everything)
    }

    /// The same for a peer that has been admitted.
    fn leads_to_depot(&self, connection: &Connection) -> bool {
        let member = self.authority.member(connection.peer);
        self.could_supply_copy(&connection.line)
            || member.is_some_and(|it| it.holdings == ScopeSet::Everything)
    }

    /// If the `hello` of a peer that is being let in makes an offer, sends away those who must not see its holes here either.
    pub fn take_any_offer(&self, hello: &Hello) -> Result<()> {
        let is_offer = hello.may_go_back && !hello.joining;
        if is_offer && self.has_every_scope() && self.store.discard_copy_unless_salvaged()? {
            let has_taken_offer = &self.mutual_mending.has_taken_offer;
            has_taken_offer.store(true, Ordering::Relaxed);
            for connection in self.connections() {
                if !self.leads_to_depot(&connection) {
                    connection.end(Trouble::Rejecting(Rejection::MendingAnother));
                }
            }
        }
        Ok(())
    }

    /// Whether a peer is connected that has all of this node's scopes, and is not mending.
    fn has_sound_supplier(&self) -> bool {
        self.connections().iter().any(|it| {
            it.peer_has_joined.load(Ordering::Relaxed)
                && !self.authority.may_go_back(&it.peer)
                && self.leads_to_depot(it)
        })
    }

    /// Whether `peer` is mending, and this node is a depot. If it is too damaged to supply that peer, it sets its own
    /// database aside as well.
    pub fn could_mend_with(&self, peer: NodeId) -> bool {
        self.authority.may_go_back(&peer) && self.has_every_scope()
    }

    /// A tablet mends from its depot.
    fn has_every_scope(&self) -> bool {
        *self.store.snapshot().holdings() == ScopeSet::Everything
    }

    /// Takes in that a greeting with `peer` has ended in `trouble`.
    pub fn note_mending_peer(&self, peer: NodeId, trouble: &Trouble) {
        let are_both_mending = matches!(
            trouble,
            Trouble::Rejected(Rejection::BothMending) | Trouble::Rejecting(Rejection::BothMending)
        );
        if !are_both_mending || !self.has_every_scope() {
            return;
        }
        if self.id < peer {
            self.mutual_mending
                .is_awaited
                .store(true, Ordering::Relaxed);
        } else {
            *self.mutual_mending.met_offerer_at.lock() = Some(Instant::now());
        }
    }

    /// Whether a mending peer may be making an offer ready. Nothing vouches for its word, so the wait has an end.
    pub fn awaits_offer(&self) -> bool {
        let met_at = *self.mutual_mending.met_offerer_at.lock();
        if met_at.is_none_or(|at| at.elapsed() > CALL_PATIENCE) {
            return false;
        }
        let salvage_time = self.store.bytes_set_aside() / SALVAGE_BYTES_EACH_SECOND;
        self.catch_up.started.elapsed() < OFFER_PATIENCE + Duration::from_secs(salvage_time)
    }
}

/// See [`Network::should_offer_salvage`](crate::Network::should_offer_salvage).
pub(crate) fn should_offer_salvage(node: &Node) -> bool {
    node.mutual_mending.is_awaited.load(Ordering::Relaxed)
        && node.store.needs_salvage()
        && node.catch_up.started.elapsed() > SOUND_PEER_PATIENCE
        && !node.has_sound_supplier()
}

/// See [`Network::offer_salvage`](crate::Network::offer_salvage).
pub(crate) fn offer_salvage(node: &Node) -> Result<bool> {
    *node.mutual_mending.stage.lock() = Stage::Salvaging;
    for connection in node.connections() {
        connection.end(Trouble::Rejecting(Rejection::MendingAnother));
    }
    node.replica.salvage_on_trial()?;
    *node.mutual_mending.stage.lock() = Stage::Offering;
    node.hurry();

    // A peer that gets nowhere gives up by itself, which ends its connection.
    let mut connected_at = Instant::now();
    while connected_at.elapsed() < CALL_PATIENCE {
        for connection in node.connections() {
            if connection.peer_has_joined.load(Ordering::Relaxed) {
                return Ok(true);
            }
            connected_at = Instant::now();
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(false)
}
