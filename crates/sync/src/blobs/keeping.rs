//! Which attachments a keeper answers for.
//!
//! A *keeper* is a depot with no limit on attachments. It keeps every attachment that a cell in its scopes refers to,
//! and signs receipts for those alone. Any other on its disk, such as one of a scope that it is giving up, is in its
//! custody as on a tablet. So a depot lets go of no file before two keepers have it.
//!
//! A row that has moved leaves its cells in the old scope, where nobody hears that they have been overwritten. A
//! keeper of only that scope therefore takes such an attachment when it is offered, and never misses it.

use siding_store::{BlobId, NodeId, ScopeId, ScopeSet, Snapshot};

use super::link::Link;
use super::message::Offer;
use super::records::UNKNOWN_DOT;
use super::reference::{Reference, withdrawn_at};
use super::wants::{Answer, Want};
use super::{Exchange, State};
use crate::error::Result;

/// Whether a keeper of `scopes` is sure to be able to answer `offer` in the end.
///
/// An orphan of the global scope may have a successor in some other scope, and the offer does not say which.
fn can_settle(scopes: &ScopeSet, offer: &Offer) -> bool {
    *scopes == ScopeSet::Everything
        || offer.written_at.is_none_or(|dot| {
            scopes.contains(dot.scope) && !(offer.is_orphan && dot.scope == ScopeId::GLOBAL)
        })
}

impl Link {
    pub(super) fn holds_any(&self, scopes: &[ScopeId]) -> bool {
        scopes.iter().any(|scope| self.scopes.contains(*scope))
    }

    /// Whether the peer is a depot of the offered attachment's scope.
    pub(super) fn is_depot_for(&self, offer: &Offer) -> bool {
        self.is_depot && can_settle(&self.scopes, offer)
    }
}

impl State {
    pub(super) fn keeps_everything(&self) -> bool {
        self.role.is_keeper && self.scopes == ScopeSet::Everything
    }

    /// Whether this node never evicts the blob, and gives receipts for it.
    pub(super) fn keeps(&self, reference: &Reference) -> bool {
        self.role.is_keeper && reference.scopes.iter().any(|it| self.scopes.contains(*it))
    }

    /// Whether it also looks for the blob unasked, and misses it if nobody has it.
    pub(super) fn seeks(&self, reference: &Reference) -> bool {
        self.keeps(reference) && self.scopes.contains(reference.home)
    }

    fn old_wants(&self, since: u64) -> impl Iterator<Item = (&BlobId, &Want)> {
        self.wants.iter().filter(move |(_, want)| {
            let is_old = want.write.is_some_and(|(_, it)| it.time.micros < since);
            self.role.is_keeper && want.own_priority.is_some() && is_old
        })
    }

    /// Whether an offer need go no further than this node for a first receipt.
    pub(super) fn settles(&self, offer: &Offer) -> bool {
        self.role.is_keeper && can_settle(&self.scopes, offer)
    }
}

impl Exchange {
    /// Whether this node would know if the offered write lived on, although no row here refers to its blob.
    pub(super) fn would_see(&self, snapshot: &Snapshot, offer: &Offer) -> Result<bool> {
        // A depot that has been given more scopes knows nothing of them until its copy is in.
        let shown = snapshot.shown_scopes();
        let scopes = self.state.lock().scopes.intersection(&shown);
        if scopes == ScopeSet::Everything {
            return Ok(true);
        }
        let Some(dot) = offer.written_at.filter(|dot| *dot != UNKNOWN_DOT) else {
            return Ok(false);
        };
        Ok(scopes.contains(dot.scope)
            && (dot.scope != ScopeId::GLOBAL
                || withdrawn_at(snapshot, offer.blob, offer.version)?.is_none()))
    }

    /// Whether this node would list the blob as lost. Its row may have left since it was first wanted.
    pub(super) fn misses(&self, id: BlobId) -> Result<bool> {
        let reference = Reference::find(&self.store.snapshot(), id)?;
        let state = self.state.lock();
        Ok(reference.is_none_or(|it| !it.is_attachment || state.scopes.contains(it.home)))
    }

    /// How many attachments from before the time `since` this keeper is known to lack, but for those that are listed as lost.
    pub fn old_attachments_to_fetch(&self, since: u64) -> Result<usize> {
        let ids = Vec::from_iter(self.state.lock().old_wants(since).map(|(id, _)| *id));
        let (snapshot, mut count) = (self.store.snapshot(), 0);
        for id in ids {
            count += usize::from(snapshot.loss_id(id)?.is_none());
        }
        Ok(count)
    }

    /// Whether this node has all the large values that it keeps of `scope`, but for those that `peer` has said it lacks too.
    pub(crate) fn has_values_of(&self, scope: ScopeId, peer: NodeId) -> Result<bool> {
        self.catch_up()?;
        if !self.chores.lock().knows_all_wants() {
            return Ok(false);
        }
        let state = self.state.lock();
        let mut wants = state.wants.values();
        Ok(wants.all(|want| {
            let is_lacking = |(link, answer): (_, &Answer)| {
                let link: &Link = &state.links[link];
                link.peer == peer && *answer == Answer::Lacks && !link.role.is_rows_only
            };
            want.own_priority.is_none()
                || !want.scopes.contains(&scope)
                || want.answers.iter().any(is_lacking)
        }))
    }
}
