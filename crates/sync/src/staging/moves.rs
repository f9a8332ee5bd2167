//! Checking the signed moves that a peer sends. The store believes every link that it is given.
//!
//! A link's signatures are checked as its frame arrives. Its signers' rights are checked when the
//! transfer is applied, because the same batch may be what introduces them. A depot has done both
//! for all that it sends from its own store, so that is not checked again.

use std::collections::BTreeSet;

use siding_store::{Item, Link, NodeId, ScopeId, Snapshot, Store};

use crate::authority::{Authority, Review};
use crate::error::{Error, Result};

/// The rights that some links rest on: each signer, with a scope that it must be allowed to write
/// in.
#[derive(Clone, Default)]
pub(crate) struct Signers(BTreeSet<(NodeId, ScopeId)>);

impl Signers {
    /// About what one entry takes in memory.
    const ENTRY_BYTES: usize = 64;

    /// Adds the signers of the links in `item`.
    pub(crate) fn add(&mut self, item: &Item) {
        for step in item.cells.iter().filter_map(Link::of).flat_map(Link::moves) {
            self.0.insert((step.signer, step.from));
            self.0.insert((step.signer, step.to));
        }
    }

    /// Adds `others`, and says about how much more memory that takes.
    pub(crate) fn merge(&mut self, others: Self) -> usize {
        let count_before = self.0.len();
        self.0.extend(others.0);
        (self.0.len() - count_before) * Self::ENTRY_BYTES
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (NodeId, ScopeId)> {
        self.0.iter().copied()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Fails unless each signer is, or was, a member that may write in its scopes.
    pub(crate) fn check(&self, review: &dyn Review) -> Result<(), String> {
        for (signer, scope) in &self.0 {
            review
                .check_writer(*signer, *scope)
                .map_err(|why| format!("a row's move between scopes is refused: {why}"))?;
        }
        Ok(())
    }
}

/// Fails if a link in `item` has a bad signature.
pub(crate) fn check_signatures(store: &Store, item: &Item) -> Result<()> {
    for step in item.cells.iter().filter_map(Link::of).flat_map(Link::moves) {
        if !step.is_authentic(store.fleet(), item.key) {
            return Err(Error::Forbidden(
                "a row's move between scopes has no good signature".into(),
            ));
        }
    }
    Ok(())
}

/// The signer of a move in `item` that is news and may not be taken from `sender`, and the reason.
pub(crate) fn find_late_mover(
    snapshot: impl Fn() -> Snapshot,
    authority: &dyn Authority,
    sender: &NodeId,
    item: &Item,
) -> Result<Option<(NodeId, String)>> {
    for step in item.cells.iter().filter_map(Link::of).flat_map(Link::moves) {
        if let Err(why) = authority.check_mover(sender, &step)
            && snapshot().document(item.key)?.proof_of(step.to).is_none()
        {
            return Ok(Some((step.signer, why)));
        }
    }
    Ok(None)
}
