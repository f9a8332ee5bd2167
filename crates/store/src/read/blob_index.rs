//! The index of the blobs that cells refer to.

use std::ops::Bound;

use siding_crdt::{BlobId, BlobRef, Cell, Document, RowId, RowKey};
use siding_disk::{Error, Result};
use smallvec::SmallVec;

use crate::keys::{self, Direction, Sink};
use crate::read::snapshot::Snapshot;

fn name_key(name: RowId) -> [u8; 1 + keys::ROW_ID_LEN] {
    keys::join(keys::BLOB_NAME, &[&name.0.to_be_bytes()])
}

/// Each blob that any cell of the document refers to, once. It counts as an attachment only if all
/// of those cells say so.
fn references(key: RowKey, document: &Document) -> SmallVec<[(BlobId, bool); 1]> {
    let mut found = SmallVec::<[(BlobId, bool); 1]>::new();
    for (_, id, is_attachment) in document.blob_cells(key) {
        found.push((id, is_attachment));
    }
    if found.len() > 1 {
        found.sort_unstable();
        found.dedup_by_key(|(id, _)| *id);
    }
    found
}

/// Writes how the index of references changes when the row goes from `old` to `new`.
pub(crate) fn derive_references(key: RowKey, old: &Document, new: &Document, sink: &mut impl Sink) {
    let is_reference = |cell: &Cell| BlobRef::decode(&cell.value).is_some();
    if !old.has_cell(is_reference) && !new.has_cell(is_reference) {
        return;
    }
    let (old, new) = (references(key, old), references(key, new));
    for (id, _) in &old {
        if new.iter().all(|(kept, _)| kept != id) {
            sink.delete(&keys::blob(id));
            sink.delete(&name_key(id.name()));
        }
    }
    for reference @ (id, is_attachment) in &new {
        if !old.contains(reference) {
            sink.put(&keys::blob(id), &[u8::from(*is_attachment)]);
            sink.put(&name_key(id.name()), &id.to_bytes());
        }
    }
}

impl Snapshot {
    /// In order, every blob beyond `after` that a stored cell refers to, and whether it is an
    /// attachment. Graves and unproven fragments count, so this does not say who may have a blob.
    pub fn blobs(
        &self,
        after: Option<BlobId>,
    ) -> impl Iterator<Item = Result<(BlobId, bool)>> + Send + use<> {
        let start = match after {
            Some(id) => [&keys::blob(&id)[..], &[0]].concat(),
            None => vec![keys::BLOB],
        };
        let end = Bound::Excluded(vec![keys::BLOB + 1]);
        let cursor = self.scan(start, end, Direction::Forward, 1);
        cursor.decoded(|key, value| {
            let id = BlobId::from_bytes(key).ok_or_else(|| Error::damaged("a blob's name"))?;
            Ok((id, value == [1]))
        })
    }

    /// The one of [`Snapshot::blobs`] that has this [name](BlobId::name).
    pub(crate) fn blob_named(&self, name: RowId) -> Result<Option<BlobId>> {
        let decode =
            |id: &[u8]| BlobId::from_bytes(id).ok_or_else(|| Error::damaged("a blob's name"));
        self.read(&name_key(name), decode)?.transpose()
    }

    /// Whether [`Snapshot::blobs`] has this one.
    pub fn refers_to(&self, id: &BlobId) -> Result<bool> {
        Ok(self.read(&keys::blob(id), |_| ())?.is_some())
    }
}
