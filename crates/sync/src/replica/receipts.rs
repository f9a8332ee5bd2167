//! Keeping a batch that this node will never apply, until depots have it.
//!
//! A batch is *stranded* if it has rows of a scope that has been taken from this node. Its sender may be lost by now, so it is
//! passed on like other held work (`session/offering.rs`), and neither it nor the scope is given up before that is confirmed.
//!
//! A depot's word counts only while the round lasts in which it was given. That ends when the depot loses a scope itself, so two
//! cannot each discard a batch on the word of the other.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicBool;

use parking_lot::Mutex;
use siding_store::{Dependency, NodeId, ScopeId, Seq};

use crate::apply::readiness::Judge;
use crate::authority::Authority;
use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::staging::transfer::Transfer;
use crate::staging::view::InboxView;

#[derive(Default)]
pub(crate) struct Receipts {
    /// How far each depot in reach keeps the lanes that it was offered, by the number of the round's `Passer`.
    pub by_round: Mutex<BTreeMap<u64, BTreeMap<Lane, Seq>>>,
    /// The scopes of stranded batches that this node lost before it came to hold them. Its rounds must still include those.
    pub unheld_scopes: Mutex<BTreeSet<ScopeId>>,
    /// Whether scopes that have been handed over are kept only for such batches.
    pub is_drop_put_off: AtomicBool,
}

impl Receipts {
    /// Those of the transfers which pass `is_stranded` that must stay. One may rest on another, so they go together.
    pub(crate) fn undelivered<'a>(
        &self,
        view: &'a InboxView,
        (own, authority): (NodeId, &'a dyn Authority),
        is_stranded: impl Fn(&Transfer) -> bool,
    ) -> Result<Vec<&'a Transfer>> {
        let is_complete = |it: &Transfer| it.has_last_frame && is_stranded(it);
        if !view.transfers.iter().any(is_complete) {
            return Ok(Vec::new());
        }
        let Some(rights) = authority.rights(&own) else {
            return Ok(Vec::new());
        };
        let mut stranded = Judge::new(view, authority).passable()?;
        // No peer would take the others from this node.
        stranded.retain(|it| is_stranded(it) && it.lies_within(&rights.write));
        let complete = stranded.iter().filter(|it| it.has_last_frame);
        for head in Vec::from_iter(complete.flat_map(|it| it.basis())) {
            if view.applied(head.lane())? < head.position && !self.covers(&head) {
                return Ok(stranded);
            }
        }
        Ok(Vec::new())
    }

    fn covers(&self, head: &Dependency) -> bool {
        let by_round = self.by_round.lock();
        let mut positions = by_round.values().filter_map(|kept| kept.get(&head.lane()));
        positions.any(|kept| *kept >= head.position)
    }
}
