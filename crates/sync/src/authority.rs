//! What sync asks of the membership. Sync checks signatures itself; the membership says whose
//! count.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_crdt::{Feature, Level};
use siding_store::{
    Ceiling, Cell, ColumnId, Departure, Dependency, Item, NodeId, NodeRole, RowKey, ScopeId,
    ScopeSet, SignedMove, Snapshot,
};

/// What a node may do with rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rights {
    /// The scopes that it is to hold.
    pub read: ScopeSet,
    /// Those, and the scopes that were taken from it, so that it can deliver its last writes before
    /// it drops them.
    pub write: ScopeSet,
}

/// Answers who may do what.
pub trait Authority: Send + Sync {
    /// The present rights of a node, this one included (from its invite, while it joins). Called
    /// often.
    fn rights(&self, node: &NodeId) -> Option<Rights>;

    /// The cells of `snapshot` that have given a node its present scopes. It is sent nothing as it was before them.
    fn cells_of_rights(
        &self,
        _snapshot: &Snapshot,
        _node: NodeId,
    ) -> siding_store::Result<Vec<Cell>> {
        Ok(Vec::new())
    }

    /// Whether the row is a node's, and `column`, if there is one, has a change of its scopes.
    fn may_change_scopes(&self, _row: RowKey, _column: Option<ColumnId>) -> bool {
        false
    }

    /// What a node is, this one included. One without [rights](Self::rights) is a tablet.
    fn role(&self, node: &NodeId) -> NodeRole {
        let rights = self.rights(node);
        rights.map_or(NodeRole::Tablet, |it| NodeRole::new(&it.read, false))
    }

    /// Whether this node may give a scope up on this peer's word that it has it. A stolen tablet's
    /// word is worth nothing.
    fn may_take_over(&self, peer: &NodeId) -> bool {
        self.role(peer).is_depot()
    }

    /// Whether that word is good enough for this node to delete its own copy. If not, it only hides
    /// the scope, until it meets a peer whose word is.
    fn is_trusted(&self, peer: &NodeId) -> bool {
        self.role(peer).is_trusted()
    }

    /// The scopes that a peer is to go on holding. It need not ask for the rest of those that it may read.
    fn due_scopes(&self, _peer: &NodeId) -> ScopeSet {
        ScopeSet::Everything
    }

    /// The scopes that this node has lost, and is not to hand over yet.
    fn scopes_to_keep(&self) -> BTreeSet<ScopeId> {
        BTreeSet::new()
    }

    /// Whether clients may be reading. Until they are, a new copy may show its regions before their periods.
    fn is_serving(&self) -> bool {
        true
    }

    /// Whether the fleet has never had a node but this one.
    fn is_only_member(&self) -> bool {
        false
    }

    /// Whether this node may delete a scope that it has lost, once these peers have taken it over.
    fn has_enough_copies(&self, _scope: ScopeId, takers: &BTreeSet<NodeId>) -> bool {
        !takers.is_empty()
    }

    /// Whether this node's copy may be one of those that make a write [safe](crate::copies). If so, it drops no scope until its
    /// driver has answered a [`PendingDrop`](crate::PendingDrop).
    fn is_a_counted_copy(&self) -> bool {
        false
    }

    /// Whether a node applies a batch that puts rows [in doubt](siding_store::Doubt), as a depot does, rather than hold it back.
    fn may_be_in_doubt(&self, node: &NodeId) -> bool {
        self.role(node).is_depot()
    }

    /// Whether this peer is mending, and may yet go back to its damaged database. It would then
    /// forget what it has applied, so nothing counts as delivered to it.
    fn may_go_back(&self, _peer: &NodeId) -> bool {
        false
    }

    /// Whether its rights have lapsed at once, so that even what it sent before is not to be applied.
    fn is_distrusted(&self, _peer: &NodeId) -> bool {
        false
    }

    /// Whether this peer's right to write in some of `scopes` has lapsed. It may have had it when it
    /// sent a batch that is still waiting.
    fn has_lapsed(&self, _peer: &NodeId, _scopes: &ScopeSet) -> bool {
        false
    }

    /// Whether this catalog item may be taken from this peer. Unlike a [`Review`]'s verdict, this
    /// one may change.
    fn check_sender(&self, _peer: &NodeId, _item: &Item) -> Result<(), String> {
        Ok(())
    }

    /// The same for a move, if it is news to this node.
    fn check_mover(&self, _peer: &NodeId, _step: &SignedMove) -> Result<(), String> {
        Ok(())
    }

    /// The same for one scope of a move, just before it is applied. Its signer may have been
    /// introduced by the same batch, and so have been unknown until now.
    fn check_late_mover(
        &self,
        _peer: &NodeId,
        _signer: NodeId,
        _scope: ScopeId,
    ) -> Result<(), String> {
        Ok(())
    }

    /// Is given a peer's catalog items just before they are checked for applying. It may commit
    /// statements that make some of them harmless.
    fn disarm(&self, _peer: &NodeId, _items: &[&Item]) -> Result<(), String> {
        Ok(())
    }

    /// Whether [`Self::disarm`] would act on this item, and so may change the verdict on it.
    fn can_disarm(&self, _peer: &NodeId, _item: &Item) -> bool {
        false
    }

    /// The members that are not revoked, each with the scopes that it is to hold. None if they
    /// cannot be read.
    fn members(&self) -> Vec<(NodeId, ScopeSet)>;

    /// The features that the newest snapshot has enabled. Called often.
    fn features(&self) -> siding_store::Result<Arc<[Feature]>> {
        Ok(Arc::default())
    }

    /// The newest level that this node speaks, or that another member was last known to.
    fn level(&self, _node: &NodeId) -> Level {
        Level::FIRST
    }

    /// Whether a node is one of the [members](Self::members), rather than revoked or replaced.
    fn is_standing(&self, node: &NodeId) -> bool {
        self.members().iter().any(|(member, _)| member == node)
    }

    /// Whether a node is revoked or replaced, so that nothing is safe for being there. Unlike
    /// [`is_standing`](Self::is_standing), it goes by a peer's credential if the roster has yet to
    /// list that peer.
    fn has_left(&self, node: &NodeId) -> bool {
        !self.is_standing(node)
    }

    /// Is given all unapplied catalog items while a batch is held back. If they take a scope from
    /// this node, its [rights](Self::rights) must say so now: the peers no longer send that scope,
    /// so the batch waits for it to be given up. Likewise if they give a scope to one of the
    /// `senders` of held batches, which must be allowed to send it, and to fetch it: the sender may
    /// need this node's rows there before it can take the scope on. Tells whether any of those
    /// rights have changed.
    fn foresee(&self, _held_back: &[&Item], _senders: &BTreeSet<NodeId>) -> bool {
        false
    }

    /// The membership as it will be once these catalog items have been merged: a newcomer may be
    /// introduced by the very batch that holds its writes. Every cell has a good signature. Called
    /// for each merge, nearly always with no items.
    fn review(&self, arriving: &[&Item]) -> Arc<dyn Review>;

    /// Whether this catalog item can be a release of some positions in the lane of `dependency`.
    fn may_release(&self, _item: &Item, _dependency: &Dependency) -> bool {
        true
    }
}

/// One view of the membership. An `Err` holds the reason, for the administrator.
pub trait Review: Send + Sync {
    /// Whether those who signed the cells of this catalog item may write it.
    fn check_item(&self, item: &Item) -> Result<(), String>;

    /// Whether `sender` may add these catalog items to all that it has stated before.
    fn check_allowance(&self, _sender: NodeId, _items: &[&Item]) -> Result<(), String> {
        Ok(())
    }

    /// Whether the node is, or was, a member that may write in `scope`.
    fn check_writer(&self, node: NodeId, scope: ScopeId) -> Result<(), String>;

    /// Whether `node` has never had the rows that left the global scope in this way.
    fn has_joined_after(&self, _node: NodeId, _departure: Departure) -> bool {
        false
    }

    /// Whether whoever has one of these keys can have made the other.
    fn is_same_device(&self, one: NodeId, other: NodeId) -> bool {
        one == other
    }

    /// Stands for this node's enrolment, which it cannot shed by changing its key.
    fn seat(&self, node: NodeId) -> u64 {
        u64::from_be_bytes(*node.0.first_chunk().expect("a key has 32 bytes"))
    }

    /// Whether `siding.release` has given up on this scope and writer, up to this position or
    /// beyond.
    fn is_released(&self, dependency: &Dependency) -> bool {
        self.lowered(dependency) != *dependency || self.is_released_without_bound(dependency)
    }

    /// Whether a release of 0.4.0 or earlier reaches as far as `dependency`. That lowers nothing, since it does not say what survives.
    fn is_released_without_bound(&self, _dependency: &Dependency) -> bool {
        false
    }

    /// What is left of `dependency` without the positions that releases have given up. Earlier transactions of its lane must stay whole.
    fn lowered(&self, dependency: &Dependency) -> Dependency;
}

/// Whether the peer could have written anything that it sends, so that there is no point in checking who did.
pub(crate) fn may_write_everywhere(authority: &dyn Authority, peer: &NodeId) -> bool {
    authority
        .rights(peer)
        .is_some_and(|rights| rights.write == ScopeSet::Everything)
}

/// The scopes of `peer`, if it is a *visitor* of the regional depot `own`: a tablet that has none of them in common with it.
///
/// A visitor's dependencies in its own scopes count here, and so are never met. Its half of a transaction comes from
/// its own depots instead, once they have both. If this depot spread that half first, they would hold back the whole
/// fleet's batches until the tablet had reached them.
pub(crate) fn scopes_of_visitor(
    authority: &dyn Authority,
    own: NodeId,
    peer: NodeId,
) -> Option<ScopeSet> {
    if authority.role(&own) != NodeRole::RegionalDepot || authority.role(&peer).is_depot() {
        return None;
    }
    let (ours, theirs) = (authority.rights(&own)?, authority.rights(&peer)?);
    (ours.read.intersection(&theirs.write) == ScopeSet::only([])).then_some(theirs.read)
}

/// The limit on the times that a peer sends.
pub(crate) fn ceiling_for(may_write_everywhere: bool) -> Ceiling {
    if may_write_everywhere {
        Ceiling::High
    } else {
        Ceiling::Low
    }
}

/// Why a write that is over its sender's [`Ceiling`] is refused.
pub(crate) const IMPOSSIBLE_TIME: &str = "a write has a time that no clock can give, so some node's \
    software has been altered; see docs/security.md";
