//! The [expulsions](Expulsion) that this node has been shown, and that its roster does not bear out yet.
//!
//! A refused node keeps its own on disk, or a restart while offline would make it look healthy again.
//! Every node shows those that it has to all of its peers. So a revoked depot's tablets stop counting
//! on it, although they reach no other. And a depot that has not heard writes the revocation down, so
//! it is not lost with the depot that made it.

use std::collections::BTreeMap;

use siding_members::{Expulsion, Refusal, Roster};
use siding_store::{NodeId, Store};

use crate::error::Trouble;
use crate::greeting::Rejection;
use crate::node::Node;
use crate::{Result, local};

/// So that they fit in a greeting.
const MOST_SHOWN: usize = 256;

pub(crate) fn load(store: &Store) -> Result<Vec<Expulsion>> {
    match local::read(store, local::EXPULSIONS)? {
        Some(kept) => Ok(kept),
        None => upgrade_from_format_7(store),
    }
}

/// That format kept unsigned notes. They need the roster, which the store's own upgrade cannot read.
fn upgrade_from_format_7(store: &Store) -> Result<Vec<Expulsion>> {
    let note = |node, seat, reason, signer| Expulsion {
        node,
        seat,
        reason,
        signer,
        signature: None,
    };
    let mut notes = Vec::new();
    let own: Option<Option<(NodeId, Refusal)>> = local::read(store, b"net/dismissal")?;
    if let Some((signer, reason)) = own.flatten()
        && let Some(seat) = Roster::new(&store.snapshot()).own_seat()?
    {
        notes.push(note(store.node(), seat, reason, signer));
    }
    let depots: Option<BTreeMap<NodeId, u64>> = local::read(store, b"net/dismissed-peers")?;
    for (depot, seat) in depots.unwrap_or_default() {
        notes.push(note(depot, seat, Refusal::Revoked, depot));
    }
    if !notes.is_empty() {
        local::write_if_possible(store, local::EXPULSIONS, &notes)?;
    }
    Ok(notes)
}

/// Those of a peer's whose signatures are good.
pub(crate) fn authentic(shown: &[Expulsion]) -> Vec<Expulsion> {
    let shown = shown.iter().take(MOST_SHOWN).copied();
    shown.filter(Expulsion::is_authentic).collect()
}

impl Node {
    /// How to refuse `peer`, with this node's signature if that is worth anything.
    pub fn rejection(&self, peer: NodeId, seat: u64, reason: Refusal) -> Rejection {
        let expulsion = Expulsion::new(peer, seat, reason, self.store.key());
        let proof = expulsion.filter(|_| self.authority.may_revoke(self.id));
        Rejection::Membership(reason, proof.map(Box::new))
    }

    /// What peers are shown, with this node's own first.
    pub fn shown_expulsions(&self) -> Vec<Expulsion> {
        let mut shown = self.authority.expulsions.borrow().clone();
        shown.retain(|it| it.signature.is_some());
        shown.sort_by_key(|it| it.node != self.id);
        shown.truncate(MOST_SHOWN);
        shown
    }

    /// Takes in why a call has ended.
    pub fn note_expulsion(&self, trouble: &Trouble) {
        if let Trouble::Rejected(Rejection::Membership(_, Some(expulsion))) = trouble
            && let Err(error) = self.keep_expulsions(&authentic(&[**expulsion]))
        {
            tracing::warn!(%error, "could not save that this node is shut out; check the disk");
        }
    }

    /// Keeps those of some [`authentic`] expulsions whose signers may revoke. A depot adopts them.
    pub fn keep_expulsions(&self, shown: &[Expulsion]) -> Result<()> {
        let mut news = Vec::new();
        for expulsion in shown {
            if !self.authority.may_revoke(expulsion.signer) {
                continue;
            }
            self.adopt(expulsion)?;
            if !self.membership.roster().confirms(expulsion)? {
                news.push(*expulsion);
            }
        }
        self.change_expulsions(|kept| {
            for expulsion in news {
                if kept.contains(&expulsion) {
                    continue;
                }
                if self.authority.is_own_expulsion(&expulsion) {
                    tracing::error!("this node is shut out of its fleet: {}", expulsion.reason);
                }
                kept.push(expulsion);
            }
        })
    }

    fn adopt(&self, expulsion: &Expulsion) -> Result<()> {
        self.write_down(|| self.membership.adopt(expulsion))
    }

    /// Has a depot `write` a revocation that its roster lacks, if it can now.
    pub fn write_down(&self, write: impl FnOnce() -> siding_members::Result<()>) -> Result<()> {
        // A node that is catching up may have yet to hear that the signer has been revoked.
        if !self.authority.may_revoke(self.id) || self.catch_up.waiting().is_some() {
            return Ok(());
        }
        match write() {
            // It is tried again at the next review.
            Err(siding_members::Error::Store(error)) if error.is_bad_disk() => Ok(()),
            outcome => Ok(outcome?),
        }
    }

    /// Judges all anew, since the roster may have changed.
    pub fn review_expulsions(&self) -> Result<()> {
        let connections = self.connections();
        for connection in &connections {
            // Sync may only now have brought their signers.
            let shown = connection.expulsions.lock().clone();
            if !shown.is_empty() {
                self.keep_expulsions(&shown)?;
            }
        }
        let authority = &self.authority;
        let has_heard_a_depot = || {
            let mut in_sync = connections.iter().filter(|it| it.status().caught_up);
            in_sync.any(|it| authority.may_revoke(it.peer) && !authority.is_expelled(&it.peer))
        };
        let (kept, mut spent) = (authority.expulsions.borrow().clone(), Vec::new());
        for expulsion in kept {
            let is_signed = expulsion.signature.is_some();
            let counts =
                authority.may_revoke(expulsion.signer) && (is_signed || !has_heard_a_depot());
            if counts && is_signed {
                self.adopt(&expulsion)?;
            }
            if !counts || self.membership.roster().confirms(&expulsion)? {
                spent.push(expulsion);
            }
        }
        self.change_expulsions(|kept| kept.retain(|it| !spent.contains(it)))
    }

    fn change_expulsions(&self, change: impl FnOnce(&mut Vec<Expulsion>)) -> Result<()> {
        let _turn = self.standing.saving.lock();
        let old = self.authority.expulsions.borrow().clone();
        let mut new = old.clone();
        change(&mut new);
        if new == old {
            return Ok(());
        }
        let saved = local::write_if_possible(&self.store, local::EXPULSIONS, &new);
        self.authority.expulsions.send_replace(new);
        self.wakers.review.notify_one();
        self.wakers.deliveries.notify_one();
        self.wakers.sessions.notify_one();
        saved
    }
}
