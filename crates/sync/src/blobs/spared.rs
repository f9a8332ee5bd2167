//! Ordinary values that stayed in the global scope when their table got a scope rule.
//!
//! A scope rule erases each row's values in the global scope, which every node holds. It spares an
//! ordinary value that the depot lacks, since the author may have the only copy and would delete
//! it. A depot sends such a value to no node outside the row's scope, and erases the spared cell as
//! soon as it has the bytes.

use siding_store::{BlobId, Cell, Document, ScopeId, ScopeSet, Snapshot};

use super::Exchange;
use super::records::{self, SPARED};
use super::tend::Chores;
use crate::error::Result;

/// The row's cells in the global scope that refer to the blob as an ordinary value, each with the
/// later cell that has taken its place.
fn superseded_cells(document: &Document, id: BlobId) -> Vec<(&Cell, &Cell)> {
    let mut superseded = Vec::new();
    for cell in document.cells() {
        if cell.scope == ScopeId::GLOBAL
            && cell.blob(id.row) == Some((id, false))
            && let Some(successor) = document.cell(cell.column)
            && successor.version > cell.version
        {
            superseded.push((cell, successor));
        }
    }
    superseded
}

/// How many of those a scope rule has copied to the row's new scope, and so has spared.
///
/// A late edit in the global scope is not among them, and must not be erased: a node could hear of
/// that before it has the write that took its place, and would show NULL.
fn count_spared(snapshot: &Snapshot, document: &Document, id: BlobId) -> usize {
    if *snapshot.holdings() != ScopeSet::Everything {
        return 0;
    }
    let is_copied = |(cell, successor): &(&Cell, &Cell)| {
        successor.version == cell.version.converted() && successor.value == cell.value
    };
    let superseded = superseded_cells(document, id);
    superseded.into_iter().filter(is_copied).count()
}

/// Whether a node that holds `scopes` has cells that refer to the blob, and all of them are spared ones.
pub(super) fn is_withheld(snapshot: &Snapshot, id: BlobId, scopes: &ScopeSet) -> Result<bool> {
    if *scopes == ScopeSet::Everything || !scopes.contains(ScopeId::GLOBAL) {
        return Ok(false);
    }
    let document = snapshot.document(id.row)?;
    let spared = count_spared(snapshot, &document, id);
    let is_theirs = |cell: &&Cell| {
        scopes.contains(cell.scope) && cell.blob(id.row).is_some_and(|(blob, _)| blob == id)
    };
    Ok(spared > 0 && document.all_cells().filter(is_theirs).count() == spared)
}

impl Exchange {
    /// Remembers, through restarts too, a blob that has spared cells.
    pub(super) fn note_if_spared(
        &self,
        chores: &mut Chores,
        snapshot: &Snapshot,
        id: BlobId,
    ) -> Result<()> {
        if count_spared(snapshot, &snapshot.document(id.row)?, id) > 0 {
            chores.spared.insert(id);
            chores.writes.put(records::key(SPARED, id), &());
        }
        Ok(())
    }

    /// Erases the spared cells whose values have come, and forgets those that are gone.
    pub(super) fn erase_spared(&self, chores: &mut Chores) -> Result<()> {
        for id in chores.spared.clone() {
            let snapshot = self.store.snapshot();
            if !self.store.blobs().has(&id) && snapshot.refers_to(&id)? {
                continue;
            }
            let document = snapshot.document(id.row)?;
            let mut erasures = Vec::new();
            for (cell, _) in superseded_cells(&document, id) {
                erasures.push(cell.withdrawal());
            }
            if !erasures.is_empty() {
                let mut write_set = self.store.draft(&snapshot);
                write_set.skip_gate();
                write_set.adopt(id.row, Document::from_cells(erasures))?;
                self.store.commit(write_set)?;
            }
            chores.spared.remove(&id);
            chores.writes.delete(records::key(SPARED, id));
        }
        Ok(())
    }
}
