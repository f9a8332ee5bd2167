//! What a row says of one of its blobs, and who may have the bytes.

use siding_store::{
    BlobId, Cell, ColumnId, Dependency, Item, NodeId, ScopeId, ScopeSet, Snapshot, TableId, Version,
};

use super::records::UNKNOWN_DOT;
use super::spared::is_withheld;
use crate::error::Result;

/// The cells of a row that refer to one blob, taken together.
pub(super) struct Reference {
    /// False if any of the cells is an ordinary value.
    pub is_attachment: bool,
    /// Of the newest cell.
    pub version: Version,
    /// Of the newest cell.
    pub column: ColumnId,
    /// Whether an older write refers to the blob too, as in another column.
    pub has_older_write: bool,
    /// Where the newest cell is in the order of sync.
    pub dot: Dependency,
    /// The scopes of all the cells.
    pub scopes: Vec<ScopeId>,
    /// Where the row lives now.
    pub home: ScopeId,
    /// The node that wrote the newest cell, if that is known here.
    pub author: Option<NodeId>,
}

impl Reference {
    /// `None` if no cell refers to the blob.
    pub(super) fn find(snapshot: &Snapshot, id: BlobId) -> Result<Option<Self>> {
        let document = snapshot.document(id.row)?;
        let mut cells = Vec::<&Cell>::new();
        let mut is_attachment = true;
        for (cell, blob, may_follow) in document.blob_cells(id.row) {
            if blob == id {
                cells.push(cell);
                is_attachment &= may_follow;
            }
        }
        let Some(newest) = cells.iter().max_by_key(|cell| cell.version) else {
            return Ok(None);
        };
        // The cell may be a copy or a conversion, in a scope where its author never wrote.
        let author = snapshot.written_by(&document, newest)?;
        Ok(Some(Self {
            is_attachment,
            version: newest.version,
            column: newest.column,
            has_older_write: cells.iter().any(|cell| cell.version < newest.version),
            dot: Dependency {
                scope: newest.scope,
                writer: newest.place.writer,
                position: newest.place.position,
            },
            scopes: cells.iter().map(|cell| cell.scope).collect(),
            home: document.scope().unwrap_or(newest.scope),
            author,
        }))
    }
}

/// Where the write with this `version` was erased, if that was done to take the row's values out of
/// the global scope when its table was given a scope rule.
///
/// That is neither an overwrite nor a delete. The value lives on in a scope that this node may not hold: in the row's
/// successor, or in the row itself if an earlier release has moved it. What was erased may be a conversion of the write, with a later version.
pub(super) fn withdrawn_at(
    snapshot: &Snapshot,
    id: BlobId,
    version: Version,
) -> Result<Option<Dependency>> {
    let document = snapshot.document(id.row)?;
    // A node that was revoked may hear only that the row was collected. A keeper knows whether it has a successor.
    if !document.has_root()
        && id.row.row.is_born_in(ScopeId::GLOBAL)
        && snapshot.schema().is_scoped(id.row.table)
    {
        return Ok(Some(UNKNOWN_DOT));
    }
    let has_moved = document.scope().is_some_and(|home| home != ScopeId::GLOBAL);
    if !has_moved && document.cell(ColumnId::SUCCESSOR).is_none() {
        return Ok(None);
    }
    let erasures = document.cells().iter().filter(|cell| {
        cell.scope == ScopeId::GLOBAL
            && cell.erased
            && cell.column.is_user()
            && cell.version >= version
    });
    let erasure = erasures.min_by_key(|cell| cell.version);
    Ok(erasure.map(|cell| Dependency {
        scope: cell.scope,
        writer: cell.place.writer,
        position: cell.place.position,
    }))
}

/// Whether this node has let go of a blob because its write was overwritten or deleted. A peer that
/// still has the write will learn of that from the rows.
pub(super) fn is_superseded(
    snapshot: &Snapshot,
    id: BlobId,
    (column, version): (ColumnId, Version),
) -> Result<bool> {
    let document = snapshot.document(id.row)?;
    // A delete leaves an erased cell with the version of the write that it saw.
    let has_seen_write = document
        .cell(column)
        .is_some_and(|it| it.version >= version);
    Ok(has_seen_write
        && !snapshot.refers_to(&id)?
        && withdrawn_at(snapshot, id, version)?.is_none())
}

/// Whether an item may be a [withdrawal](withdrawn_at). The erasures of a client's delete come with its cell alone.
pub(crate) fn may_withdraw(item: &Item) -> bool {
    let has = |column| item.cells.iter().any(|cell| cell.column == column);
    item.scope == ScopeId::GLOBAL
        && item.key.table >= TableId::FIRST_USER
        && item.cells.iter().any(|cell| cell.erased)
        && (!has(ColumnId::DELETED) || has(ColumnId::SUCCESSOR))
}

/// Whether a node that holds `scopes` may have the blob, going by the row in `snapshot`.
///
/// An ordinary value goes wherever its cell does, or the batch could not be applied. Whoever put
/// the reference there had to supply the bytes. Anybody can refer to an attachment without having
/// it, so that goes only to the scope where its row lives now.
pub(crate) fn may_read(snapshot: &Snapshot, id: BlobId, scopes: &ScopeSet) -> Result<bool> {
    if *scopes == ScopeSet::Everything {
        return Ok(true);
    }
    if is_withheld(snapshot, id, scopes)? {
        return Ok(false);
    }
    let document = snapshot.document(id.row)?;
    let refers = |cell: &Cell, is_attachment| {
        scopes.contains(cell.scope) && cell.blob(id.row) == Some((id, is_attachment))
    };
    if document.all_cells().any(|cell| refers(cell, false)) {
        return Ok(true);
    }
    // A hidden scope's attachments may have yet to be delivered, as those of a dropped one may. Its
    // cells are unproven here, so they give no right to a blob that a shown cell refers to.
    let hidden = snapshot.hidden_scopes();
    let names_it = |cell: &Cell| cell.blob(id.row).is_some_and(|(blob, _)| blob == id);
    if !document.proven_cells().any(names_it) {
        let mut cells = document.all_cells();
        return Ok(cells.any(|cell| hidden.contains(&cell.scope) && refers(cell, true)));
    }
    let Some(home) = document.scope() else {
        return Ok(false);
    };
    // The reader has the cell from a node with both scopes, and this node may have the only bytes.
    if scopes.contains(home) && document.columns().any(names_it) {
        return Ok(true);
    }
    // A node that lacks the row's new scope has no blob from there, and may be the only one with
    // an attachment that was written before the move.
    let is_entitled =
        scopes.contains(home) || !snapshot.holdings().contains(home) || hidden.contains(&home);
    Ok(is_entitled && document.proven_cells().any(|cell| refers(cell, true)))
}
