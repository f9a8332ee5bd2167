//! Finding the rows that take their scope from a row.

use siding_crdt::RowKey;
use siding_disk::{Error, Result};

use crate::keys;
use crate::read::snapshot::Snapshot;

impl Snapshot {
    /// The rows whose locations name one of the ascending `parents`.
    pub fn children(&self, parents: &[RowKey]) -> Result<Vec<RowKey>> {
        stored_children(self, parents, usize::MAX)
    }
}

/// Up to `limit` children of the ascending `parents`.
pub(crate) fn stored_children(
    snapshot: &Snapshot,
    parents: &[RowKey],
    limit: usize,
) -> Result<Vec<RowKey>> {
    let mut children = Vec::new();
    for neighbours in parents.chunk_by(|one, next| are_in_one_block(*one, *next)) {
        let mut cursor = snapshot.scan_prefix(&keys::children_near(neighbours[0]), 0);
        while children.len() < limit
            && let Some((key, _)) = cursor.advance()?
        {
            children.extend(child_of_any(neighbours, key)?);
        }
    }
    Ok(children)
}

fn are_in_one_block(one: RowKey, other: RowKey) -> bool {
    keys::children_near(one) == keys::children_near(other)
}

/// The child that `key` lists, if it is one of the ascending `parents`'.
pub(crate) fn child_of_any(parents: &[RowKey], key: &[u8]) -> Result<Option<RowKey>> {
    let (parent, child) = keys::split_child(key).ok_or_else(|| Error::damaged("a child's key"))?;
    Ok(parents.binary_search(&parent).is_ok().then_some(child))
}
