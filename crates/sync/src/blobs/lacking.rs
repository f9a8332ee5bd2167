//! Whose large values a full keeper still lacks.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{BlobId, NodeId};

use super::Exchange;
use super::message::MAX_HOPS;
use crate::error::Result;

/// By their authors, where those are known.
#[derive(Default)]
pub struct LackingValues(BTreeMap<Option<NodeId>, BTreeSet<BlobId>>);

impl LackingValues {
    /// Those that `author` may have written.
    pub fn of(&self, author: NodeId) -> BTreeSet<BlobId> {
        let lists = [Some(author), None].map(|it| self.0.get(&it));
        lists.into_iter().flatten().flatten().copied().collect()
    }
}

impl Exchange {
    /// Whether this node was told to keep only so much of the attachments, which makes it no keeper.
    pub fn has_attachment_limit(&self) -> bool {
        self.config.attachment_bytes.is_some()
    }

    /// Those of all rows that have been applied, and those that their authors offer although their rows are gone. One that is listed as
    /// lost counts only if its author has left the fleet, since any other would then never be done. `None` unless all are known.
    pub fn lacking_values(&self) -> Result<Option<LackingValues>> {
        self.catch_up()?;
        let chores = self.chores.lock();
        let state = self.state.lock();
        if !chores.knows_all_wants() || chores.has_shed || !state.keeps_everything() {
            return Ok(None);
        }
        let mut wanted = Vec::new();
        for (id, want) in state.wants.iter().filter(|it| it.1.own_priority.is_some()) {
            if want.had_row() {
                wanted.push((want.author, *id));
                continue;
            }
            let holders = state.links.values().filter(|link| {
                !link.is_depot && link.offers.of(*id).any(|it| it.hops_left == MAX_HOPS)
            });
            wanted.extend(holders.map(|link| (Some(link.peer), *id)));
        }
        drop((state, chores));

        let lost = BTreeSet::from_iter(self.store.snapshot().lost_blobs()?);
        let mut lacking = LackingValues::default();
        for (author, id) in wanted {
            let is_given_up =
                lost.contains(&id) && author.is_none_or(|it| self.authority.is_standing(&it));
            if !is_given_up {
                lacking.0.entry(author).or_default().insert(id);
            }
        }
        Ok(Some(lacking))
    }
}
