//! Listing the attachments whose bytes are lost for good.
//!
//! A keeper gives an attachment up when its author has said that it lacks it, or is no longer a
//! member, and the other depots lack it too. It then writes a row that replicates, so that
//! `siding.conflicts` is the same everywhere. It goes on asking all the same, and any keeper that
//! has the bytes takes the entry back.

use std::collections::BTreeSet;

use siding_store::{BlobId, NodeId, ScopeSet};

use super::Exchange;
use super::wants::{Answer, Want};
use crate::error::Result;

/// After this many reviews, ten minutes, the depots that have not answered are not waited for.
const PATIENCE_REVIEWS: u32 = 120;

impl Exchange {
    /// Lists those of the `hopeless` wants that are lost, and takes back the entries of blobs that
    /// are here.
    pub(super) fn review_losses(&self, hopeless: &[BlobId]) -> Result<()> {
        let mut found = Vec::new();
        for id in self.store.snapshot().lost_blobs()? {
            if self.store.blobs().has(&id) {
                found.push(id);
            }
        }
        self.store.note_found_blobs(&found)?;
        if hopeless.is_empty() {
            return Ok(());
        }

        let members = self.authority.members();
        let standing = BTreeSet::from_iter(members.iter().map(|(node, _)| *node));
        if !standing.contains(&self.store.node()) {
            return Ok(());
        }
        let mut depots = members;
        depots.retain(|(node, _)| *node != self.store.node() && self.is_depot(node));
        let mut given_up = Vec::new();
        let mut state = self.state.lock();
        for id in hopeless {
            let Some(want) = state.wants.get_mut(id) else {
                continue;
            };
            let is_gone = want.author.is_none_or(|author| !standing.contains(&author));
            if std::mem::replace(&mut want.is_author_gone, is_gone) != is_gone {
                state.advance(*id);
                continue;
            }
            let want = &state.wants[id];
            let has_denied = |node: &NodeId| {
                let mut answers = want.answers.iter();
                answers.any(|(link, answer)| {
                    let link = &state.links[link];
                    link.peer == *node && *answer == Answer::Lacks && !link.role.is_rows_only
                })
            };
            let is_denied_by_author = |want: &Want| {
                let mut author = want.author.iter();
                // The author of an attachment also lacks one that it has deleted, but signs no denial.
                let is_ordinary = want.write.is_none();
                author.any(|it| *it == self.store.node() || (is_ordinary && has_denied(it)))
            };
            let possible_holders = Vec::from_iter(depots.iter().filter(|it| !has_denied(&it.0)));
            let is_awaited = |(_, scopes): &&(NodeId, ScopeSet)| {
                *scopes == ScopeSet::Everything || want.scopes.iter().any(|it| scopes.contains(*it))
            };
            let has_asked_enough = !possible_holders.iter().any(is_awaited)
                || want.hopeless_reviews >= PATIENCE_REVIEWS;
            if (is_gone || is_denied_by_author(want) || want.has_signed_denial())
                && has_asked_enough
                && !want.has_live_supplier(&state.links)
            {
                given_up.push((*id, possible_holders));
            }
        }
        drop(state);

        let mut lost = Vec::new();
        for (id, possible_holders) in given_up {
            // Its want can outlast its arrival, and this node may be its finder.
            if self.store.blobs().has(&id) || !self.misses(id)? || self.may_come_by_old_name(id) {
                continue;
            }
            let finder = self.store.finder_of(id)?;
            lost.push((
                id,
                finder.is_some_and(|it| possible_holders.iter().all(|(node, _)| *node != it)),
            ));
        }
        Ok(self.store.note_lost_blobs(&lost)?)
    }

    /// Gives up the attachments of `author` that no connected peer can supply, as `siding.release`
    /// does for its rows. Tells whether there were any.
    pub fn give_up(&self, author: NodeId) -> Result<bool> {
        self.catch_up()?;
        let mut lost = Vec::new();
        let state = self.state.lock();
        for (id, want) in &state.wants {
            let can_be_had = want.has_live_supplier(&state.links);
            if want.own_priority.is_some() && want.author == Some(author) && !can_be_had {
                lost.push((*id, false));
            }
        }
        drop(state);
        lost.retain(|(id, _)| self.misses(*id).unwrap_or(false));
        self.store.note_lost_blobs(&lost)?;
        Ok(!lost.is_empty())
    }
}
