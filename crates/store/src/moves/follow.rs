//! The rows that a change has yet to look into, because their children or their parent may have been left behind.

use std::collections::BTreeSet;

use siding_crdt::{ColumnId, Document, RowKey};
use siding_disk::Result;

use crate::keys;
use crate::moves::forwarding::has_wandered;
use crate::read::children::stored_children;
use crate::read::snapshot::Snapshot;

/// The rows whose parent or children may be in another scope.
#[derive(Default)]
pub(crate) struct Follow {
    pub(crate) parents: BTreeSet<RowKey>,
    pub(crate) children: BTreeSet<RowKey>,
}

impl Follow {
    /// Takes in that `document` was given a new location. Its parent is looked into only if it `may_be_left_behind`.
    pub(crate) fn add_move(&mut self, key: RowKey, document: &Document, may_be_left_behind: bool) {
        // A row that has come back from a scope which this node lacks has only its relocation to show for it.
        if has_wandered(document) || document.cell(ColumnId::RELOCATION).is_some() {
            self.parents.insert(key);
        }
        self.children.extend(may_be_left_behind.then_some(key));
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.parents.extend(other.parents);
        self.children.extend(other.children);
    }

    /// Whether the parents have more than `limit` descendants, in `stored` or among the `staged` children of some ascending rows.
    pub(crate) fn leads_to_more_than(
        &self,
        limit: usize,
        stored: &Snapshot,
        staged: impl Fn(&[RowKey]) -> Result<Vec<RowKey>>,
    ) -> Result<bool> {
        let (mut generation, mut count) = (Vec::from_iter(self.parents.iter().copied()), 0);
        while !generation.is_empty() {
            let mut parents = std::mem::take(&mut generation);
            parents.sort_unstable();
            parents.dedup();
            generation = staged(&parents)?;
            for of_one_table in parents.chunk_by(|one, next| one.table == next.table) {
                generation.extend(stored_children(stored, of_one_table, limit + 1)?);
            }
            count += generation.len();
            if count > limit {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.parents.is_empty() && self.children.is_empty()
    }
}

/// Whether the parent of `child` has lived in another scope.
pub(crate) fn parent_has_wandered(snapshot: &Snapshot, child: &Document) -> Result<bool> {
    let parent = child
        .location()
        .and_then(|location| location.parent)
        .filter(|_| snapshot.facts().has_wanderers);
    parent.map_or(Ok(false), |parent| {
        Ok(snapshot
            .read(&keys::row(keys::WANDERER, parent), |_| ())?
            .is_some())
    })
}
