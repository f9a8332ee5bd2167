//! The list of blobs that the fleet has lost. It is rows like any others, so every node has the same.
//!
//! ```text
//! row: named after the blob     IS_LOST: 0 or 1
//! ```
//!
//! The name is a hash. Only a node that has the blob's row can tell which blob is meant.
//!
//! "Found" is the word of the keeper that signed it, the *finder*. The blob is listed again once the
//! finder lacks it or has left, or it has been written again. Nobody overrules a finder that is away,
//! so two nodes that cannot reach each other do not take turns at listing it and taking it back.
//!
//! The entries are signed as the membership is, so no tablet can hide or fake one. Still, nothing is given up
//! for the list: a listed blob is sought all the same, and a node that has a copy keeps it.

use siding_crdt::{BlobId, Cell, ColumnId, Location, NodeId, RowId, RowKey, TableId, Version};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::store::Store;

const LOST_BLOBS: TableId = TableId::LOST_BLOBS;
const IS_LOST: ColumnId = ColumnId(ColumnId::FIRST_USER.0 + 1);

fn row_of(id: BlobId) -> RowKey {
    RowKey::new(LOST_BLOBS, id.name())
}

impl Snapshot {
    /// The lost blobs that rows here still refer to.
    pub fn lost_blobs(&self) -> Result<Vec<BlobId>> {
        let mut losses = Vec::new();
        for row in self.rows(LOST_BLOBS).documents() {
            let (key, document) = row?;
            if document.value(IS_LOST) == Some(&[1]) {
                losses.extend(self.blob_named(key.row)?);
            }
        }
        Ok(losses)
    }

    /// Whether the bytes of `id` are listed: under that name, or, once no row has that, under one that an undo may have given them.
    pub fn lists_bytes_of(&self, id: BlobId) -> Result<bool> {
        if self.row_count(LOST_BLOBS) == 0 {
            return Ok(false);
        }
        let is_alike = |it: &BlobId| it.hash == id.hash;
        Ok(self.document(row_of(id))?.value(IS_LOST) == Some(&[1])
            || (!self.refers_to(&id)? && self.lost_blobs()?.iter().any(is_alike)))
    }

    /// Names one loss of a blob: this listing of it, for this write of it. `None` if the blob is not
    /// listed, or its row no longer shows it.
    pub fn loss_id(&self, id: BlobId) -> Result<Option<RowId>> {
        let entry = self.document(row_of(id))?;
        let (Some(listing), Some(write)) = (entry.cell(IS_LOST), self.shown_write(id)?) else {
            return Ok(None);
        };
        // A conversion of the write has the same time.
        let time = write.time.micros.to_be_bytes();
        let parts = [
            &b"loss"[..],
            &id.to_bytes(),
            &listing.version.to_bytes(),
            &time,
        ];
        Ok(Some(RowId::named(&parts)))
    }

    /// The newest write of the blob among the cells that queries see. One that has been overwritten
    /// since a move stays behind in the old scope, and does not count.
    fn shown_write(&self, id: BlobId) -> Result<Option<Version>> {
        let document = self.document(id.row)?;
        let refers = |cell: &&Cell| cell.blob(id.row).is_some_and(|(blob, _)| blob == id);
        let versions = document.columns().filter(refers).map(|cell| cell.version);
        Ok(versions.max().filter(|_| document.is_visible()))
    }
}

impl Store {
    /// The keeper that has taken a blob off the list, unless it is on it or never was.
    pub fn finder_of(&self, id: BlobId) -> Result<Option<NodeId>> {
        let key = row_of(id);
        let entry = self.snapshot().document(key)?;
        let found = entry.cell(IS_LOST).filter(|cell| cell.value[..] == [0]);
        Ok(found.and_then(|cell| cell.verified_signer(self.fleet(), key)))
    }

    /// Lists blobs as lost, each with whether its finder's word has ceased to count.
    pub fn note_lost_blobs(&self, blobs: &[(BlobId, bool)]) -> Result<()> {
        let snapshot = self.snapshot();
        let mut write_set = self.draft(&snapshot);
        write_set.skip_gate();
        for &(id, overrules_finder) in blobs {
            let key = row_of(id);
            let seen = snapshot.document(key)?;
            let is_due = match seen.cell(IS_LOST) {
                None => true,
                Some(listing) if listing.value[..] == [1] => false,
                Some(found) => overrules_finder || snapshot.shown_write(id)? > Some(found.version),
            };
            if is_due {
                write_set.update(key, &seen, Location::GLOBAL, [(IS_LOST, [1])])?;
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
