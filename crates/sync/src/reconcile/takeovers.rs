//! Counting the peers that have taken a scope over, until there are enough for this node to drop it.
//!
//! For a tablet one depot is enough. A regional depot may need several, and each must still stand by its word when the
//! last is in. So a peer counts only for as long as the round lasts in which it passed the [hand-over](super::hand_over):
//! that ends with its connection, and when it is no longer to hold the scope itself.

use std::collections::BTreeSet;
use std::sync::{Arc, Weak};

use siding_store::{NodeId, ScopeId, ScopeSet, Snapshot};

use crate::authority::Authority;
use crate::error::Result;

/// Scopes that a peer has all of, so that this node can give them up.
pub(crate) struct ScopeDrop {
    pub peer: NodeId,
    /// The scopes that the node goes on holding.
    pub keep: ScopeSet,
    /// The peer has all of this in the other scopes.
    pub delivered: Snapshot,
}

#[derive(Default)]
pub(crate) struct Takeovers(Vec<Weak<ScopeDrop>>);

impl Takeovers {
    /// It counts for as long as the result is kept.
    pub(crate) fn add(&mut self, takeover: ScopeDrop) -> Arc<ScopeDrop> {
        let takeover = Arc::new(takeover);
        self.0.push(Arc::downgrade(&takeover));
        takeover
    }

    /// What the node `own` may drop now, if anything. That uses the takeovers up, since a drop ends every round.
    ///
    /// `may_keep_only` says whether the held batches allow a drop that leaves just some scopes.
    pub(crate) fn take_due(
        &mut self,
        own: NodeId,
        authority: &dyn Authority,
        mut may_keep_only: impl FnMut(&ScopeSet) -> Result<bool>,
    ) -> Result<Option<ScopeDrop>> {
        self.0.retain(|takeover| takeover.strong_count() > 0);
        let mut standing = Vec::from_iter(self.0.iter().filter_map(Weak::upgrade));
        // A drop fails if its scopes have changed since its snapshot. So the later ones are of the same rows.
        standing.sort_by_key(|takeover| takeover.delivered.sequence());
        for (index, first) in standing.iter().enumerate() {
            let (held, mut keep) = (first.delivered.holdings(), first.keep.clone());
            let scopes = match held {
                ScopeSet::Only(scopes) => Vec::from_iter(scopes.iter().copied()),
                ScopeSet::Everything => first.delivered.scopes()?,
            };
            for scope in scopes.into_iter().filter(|it| !first.keep.contains(*it)) {
                let takers = standing[index..]
                    .iter()
                    .filter(|it| !it.keep.contains(scope));
                let takers = BTreeSet::from_iter(takers.map(|it| it.peer));
                if !may_drop(scope, &takers, (own, &first.delivered), authority) {
                    keep = keep.union(&ScopeSet::only([scope]));
                }
            }
            if !keep.includes(held) && may_keep_only(&keep)? {
                self.0.clear();
                let (peer, delivered) = (first.peer, first.delivered.clone());
                return Ok(Some(ScopeDrop {
                    peer,
                    keep,
                    delivered,
                }));
            }
        }
        Ok(None)
    }
}

fn may_drop(
    scope: ScopeId,
    takers: &BTreeSet<NodeId>,
    (own, snapshot): (NodeId, &Snapshot),
    authority: &dyn Authority,
) -> bool {
    let is_given_back = authority
        .rights(&own)
        .is_some_and(|it| it.read.contains(scope));
    // A hidden scope that is given back is dropped only to be fetched anew.
    if is_given_back {
        return snapshot.hidden_scopes().contains(&scope);
    }
    authority.has_enough_copies(scope, takers)
}
