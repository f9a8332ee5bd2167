//! The list of blobs that the fleet has lost. It is rows like any others, so every node has the same.
//!
//! ```text
//! row: named after the blob     BLOB: its id     IS_LOST: 0 or 1
//! ```
//!
//! A blob that has been found is never listed again, so two nodes that cannot reach each other do
//! not take turns at listing it and taking it back.
//!
//! The entries are not signed, and any member can write one. So the list is only ever shown. Nothing
//! that fetches, offers, evicts or collects a blob may depend on it.

use super::BlobId;
use crate::{ColumnId, Location, Result, RowId, RowKey, Snapshot, Store, TableId};

const LOST_BLOBS: TableId = TableId(24);
const BLOB: ColumnId = ColumnId::FIRST_USER;
const IS_LOST: ColumnId = ColumnId(ColumnId::FIRST_USER.0 + 1);

fn row_of(id: BlobId) -> RowKey {
    RowKey::new(LOST_BLOBS, RowId::named(&[b"lost", &id.to_bytes()]))
}

impl Snapshot {
    /// The lost blobs that rows here still refer to.
    pub fn lost_blobs(&self) -> Result<Vec<BlobId>> {
        let mut losses = Vec::new();
        for row in self.rows(LOST_BLOBS).documents() {
            let (key, document) = row?;
            // An entry under another name is forged, and nobody could take it back.
            if let Some(id) = document.value(BLOB).and_then(BlobId::from_bytes)
                && key.row == row_of(id).row
                && document.value(IS_LOST) == Some(&[1])
                && self.refers_to(&id)?
            {
                losses.push(id);
            }
        }
        Ok(losses)
    }
}

impl Store {
    /// Lists blobs as lost, unless they have been listed before.
    pub fn note_lost_blobs(&self, blobs: &[BlobId]) -> Result<()> {
        let snapshot = self.snapshot();
        let mut write_set = self.draft(&snapshot);
        write_set.skip_gate();
        for id in blobs {
            let key = row_of(*id);
            if snapshot.document(key)?.is_empty() {
                let values = [(BLOB, &id.to_bytes()[..]), (IS_LOST, &[1])];
                write_set.insert(key, Location::GLOBAL, values)?;
            }
        }
        self.commit(write_set).map(drop)
    }

    /// Takes blobs off the list.
    pub fn note_found_blobs(&self, blobs: &[BlobId]) -> Result<()> {
        let snapshot = self.snapshot();
        let mut write_set = self.draft(&snapshot);
        write_set.skip_gate();
        for id in blobs {
            let key = row_of(*id);
            let seen = snapshot.document(key)?;
            write_set.update(key, &seen, Location::GLOBAL, [(IS_LOST, [0])])?;
        }
        self.commit(write_set).map(drop)
    }
}
