//! What a row says of one of its blobs, and who may have the bytes.

use siding_store::{BlobId, Cell, Dependency, NodeId, ScopeId, ScopeSet, Snapshot, Version};

use crate::error::Result;

/// The cells of a row that refer to one blob, taken together.
pub(super) struct Reference {
    /// False if any of the cells is an ordinary value.
    pub is_attachment: bool,
    /// Of the newest cell.
    pub version: Version,
    /// Whether an older write refers to the blob too, as in another column.
    pub has_older_write: bool,
    /// Where the newest cell is in the order of sync.
    pub dot: Dependency,
    /// The scopes of all the cells.
    pub scopes: Vec<ScopeId>,
    /// The node that wrote the newest cell, if that is known here.
    pub author: Option<NodeId>,
}

impl Reference {
    /// `None` if no cell refers to the blob.
    pub(super) fn find(snapshot: &Snapshot, id: BlobId) -> Result<Option<Self>> {
        let document = snapshot.document(id.row)?;
        let mut cells = Vec::<&Cell>::new();
        let mut is_attachment = true;
        for cell in document.all_cells() {
            if let Some((blob, may_follow)) = cell.blob(id.row)
                && blob == id
            {
                cells.push(cell);
                is_attachment &= may_follow;
            }
        }
        let Some(newest) = cells.iter().max_by_key(|cell| cell.version) else {
            return Ok(None);
        };
        let mut author = None;
        for cell in &cells {
            if let Some(head) = snapshot.head(cell.scope, newest.version.author)? {
                author = Some(head.origin.node);
            }
        }
        Ok(Some(Self {
            is_attachment,
            version: newest.version,
            has_older_write: cells.iter().any(|cell| cell.version < newest.version),
            dot: Dependency {
                scope: newest.scope,
                writer: newest.place.writer,
                position: newest.place.position,
            },
            scopes: cells.iter().map(|cell| cell.scope).collect(),
            author,
        }))
    }
}

/// Whether a node that holds `scopes` may have the blob, going by the row in `snapshot`.
///
/// An ordinary value goes wherever its cell does, or the batch could not be applied. Whoever put
/// the reference there had to supply the bytes. Anybody can refer to an attachment without having
/// it, so that goes only to the scope where its row lives now.
pub(super) fn may_read(snapshot: &Snapshot, id: BlobId, scopes: &ScopeSet) -> Result<bool> {
    if *scopes == ScopeSet::Everything {
        return Ok(true);
    }
    let document = snapshot.document(id.row)?;
    let refers = |cell: &Cell, is_attachment| {
        scopes.contains(cell.scope) && cell.blob(id.row) == Some((id, is_attachment))
    };
    if document.all_cells().any(|cell| refers(cell, false)) {
        return Ok(true);
    }
    let Some(home) = document.scope() else {
        return Ok(false);
    };
    // A node that lacks the row's new scope has no blob from there, and may be the only one with
    // an attachment that was written before the move.
    let is_entitled = scopes.contains(home) || !snapshot.holdings().contains(home);
    Ok(is_entitled && document.cells().iter().any(|cell| refers(cell, true)))
}
