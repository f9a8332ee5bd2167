//! A staged batch keeps a value only for as long as merging the batch could make a row refer to it.
//!
//! A batch can stay for weeks, and for good if it is held back and its sender is lost. Its writes may meanwhile come from
//! a mate, or pass it as early transactions, and then be overwritten. Such a write is *outdated*: merging it again
//! changes no value, so the batch can be applied without the bytes.
//!
//! That is recorded before the file may go. The row can be collected later, and a start would then take the write for
//! news, and give up a held batch for lack of a value that nobody has.

use std::sync::Arc;

use siding_store::{BlobId, Cell, CellValue, ColumnId, Dot, Edit, ScopeId, Snapshot, Version};

use super::Exchange;
use super::fetch::Fetch;
use super::message::encode;
use super::records::{self, OUTDATED, Writes};
use crate::error::Result;

/// The cell of a batch that refers to a blob, without its value.
#[derive(Clone, Copy)]
pub(crate) struct StagedWrite {
    scope: ScopeId,
    pub(super) column: ColumnId,
    version: Version,
    place: Dot,
    edit: Option<Edit>,
}

impl StagedWrite {
    pub(crate) fn of(cell: &Cell) -> Self {
        Self {
            scope: cell.scope,
            column: cell.column,
            version: cell.version,
            place: cell.place,
            edit: cell.edit,
        }
    }

    /// Whether this node has applied all of the write's lane up to it.
    pub(crate) fn is_behind_head(&self, snapshot: &Snapshot) -> Result<bool> {
        let head = snapshot.head(self.scope, self.place.writer)?;
        Ok(head.is_some_and(|head| self.place.position <= head.position))
    }

    /// Whether the row has this write of `id`, or one that has ended it.
    pub(super) fn is_in_row(&self, snapshot: &Snapshot, id: BlobId) -> Result<bool> {
        let row = snapshot.document(id.row)?;
        // The value only breaks ties, and the greatest leaves none for a forger to win.
        let cell = Cell {
            scope: self.scope,
            column: self.column,
            version: self.version,
            place: self.place,
            erased: false,
            value: CellValue::from_slice(&[u8::MAX; 64]),
            seal: None,
            edit: self.edit,
        };
        Ok(!row.lacks(&cell))
    }

    /// Whether it was found to be outdated before.
    pub(super) fn is_recorded(&self, snapshot: &Snapshot, id: BlobId) -> Result<bool> {
        Ok(snapshot.local(&self.key(id))?.is_some())
    }

    fn key(&self, id: BlobId) -> Vec<u8> {
        let edit = self.edit.map(|it| (it.author, it.first, it.last));
        let write = encode(&(self.scope, self.column, self.version, edit));
        [&records::key(OUTDATED, id), &write[..]].concat()
    }
}

impl Exchange {
    /// Has the `fetches` of all staged batches let go of the files that they keep only for outdated writes.
    pub(crate) fn release_outdated(&self, fetches: &[Arc<Fetch>]) -> Result<()> {
        let (snapshot, mut writes) = (self.store.snapshot(), Writes::default());
        let mut recorded = snapshot.locals(OUTDATED);
        while let Some((key, _)) = recorded.advance()? {
            writes.delete(key.to_vec());
        }
        let mut outdated = Vec::new();
        for fetch in fetches {
            for (index, id, write, is_pinned) in fetch.settled_writes() {
                let is_outdated = !is_pinned
                    || (!snapshot.refers_to(&id)?
                        && (write.is_behind_head(&snapshot)? || write.is_in_row(&snapshot, id)?));
                if is_outdated {
                    writes.put(write.key(id), &());
                    outdated.push((fetch, index));
                }
            }
        }
        writes.commit(&self.store)?;
        for (fetch, index) in outdated {
            fetch.release(index);
        }
        Ok(())
    }
}
