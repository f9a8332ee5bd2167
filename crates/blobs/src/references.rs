//! The blobs that a change or a snapshot refers to.

use std::sync::Arc;

use siding_disk::Result;

use siding_crdt::{BlobId, Cell, RowKey};

/// The blobs that one commit or merge refers to.
#[derive(Clone, Debug, Default)]
pub struct References {
    /// They may repeat.
    pub ids: Vec<BlobId>,
    /// Whether there were too many to list.
    pub has_more: bool,
    /// For a commit, a number that its own is not below: see `Store::last_commit`.
    pub commit: Option<u64>,
    /// Whether a client has brought their bytes anew, and has written no cell.
    pub is_resupply: bool,
}

impl References {
    const LISTED_MAX: usize = 1 << 15;

    /// Adds those of one cell of `row`.
    #[inline]
    pub fn add(&mut self, row: RowKey, cell: &Cell) {
        if let Some((id, _)) = cell.blob(row) {
            if self.ids.len() < Self::LISTED_MAX {
                self.ids.push(id);
            } else {
                self.has_more = true;
            }
        }
    }

    pub fn append(&mut self, other: &mut Self) {
        self.ids.append(&mut other.ids);
        self.has_more |= other.has_more;
    }
}

/// A snapshot of the database. It keeps the blobs that it refers to for as long as it lives.
pub trait BlobReferrer: Send + Sync {
    fn refers_to(self: Arc<Self>, id: &BlobId, from: ReferredFrom) -> Result<bool>;
}

/// Which references count.
#[derive(Clone, Copy, Debug)]
pub enum ReferredFrom {
    /// A row that has not left this node's scopes.
    RowInSight,
    Row,
    RowOrHistory,
}
