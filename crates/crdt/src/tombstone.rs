//! Which deleted rows are *tombstones*: those with nothing left to tell but that they are deleted.

use smallvec::SmallVec;

use crate::document::{Cell, Document, find, is_unseen_delete};
use crate::ids::{ColumnId, RowKey, ScopeId, TableId};
use crate::provenance::needs_no_link;

/// The scopes in which the row is a tombstone that can be collected.
pub fn awaiting(key: RowKey, document: &Document) -> SmallVec<[ScopeId; 2]> {
    let mut scopes = SmallVec::new();
    // This runs for every row that is written, and nearly all stop here.
    if find(document.cells(), ColumnId::DELETED).is_none() {
        return scopes;
    }
    // Whichever fragment goes first, those that are left must still say that the row is deleted.
    let is_told = |fragment| find(fragment, ColumnId::DELETED).is_some();
    if !document.fragments().all(is_told) {
        return scopes;
    }
    for fragment in document.fragments() {
        // Without its root it stays: that may have been lost here, and the horizon would then not
        // cover it. A stand-in comes from a death record, which needs no horizon.
        let is_covered = find(fragment, ColumnId::LOCATION).is_some() || document.has_stand_in();
        let scope = fragment[0].scope;
        if is_covered && needs_no_link(key, scope) && is_tombstone_in(key, document, scope) {
            scopes.push(scope);
        }
    }
    scopes
}

/// Whether the row's cells in `scope` are left out of its fingerprint, which must not depend on any other scope.
pub fn is_tombstone_in(key: RowKey, document: &Document, scope: ScopeId) -> bool {
    let fragment = document.fragment(scope);
    let is_deleted = find(fragment, ColumnId::DELETED).is_some();
    let must_stay = |cell: &Cell| match cell.column {
        // An insert that another node has announced for its author can come again from the author, at a place of its own.
        ColumnId::LOCATION => !is_deleted || cell.is_adopted_root() || !needs_no_link(key, scope),
        // Nothing but the signed move could prove to others that the row has died here.
        column if column.is_link() => !needs_no_link(key, scope),
        // A delete that a drop of the table did not see is listed until it is dismissed.
        ColumnId::YIELDED => is_unseen_delete(find(fragment, ColumnId::DELETED), Some(cell)),
        // An update that lost to the delete is listed until it is dismissed.
        column => column.is_user() && !cell.erased,
    };
    key.table >= TableId::FIRST_USER
        && !fragment.iter().any(must_stay)
        // So is one that lost to another update, if the delete did not see it.
        && !document.rivals_in(scope).iter().any(Cell::is_change)
}
