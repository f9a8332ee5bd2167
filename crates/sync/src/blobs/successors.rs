//! The attachments of a row that was inserted anew when it left the global scope.
//!
//! A blob is named by its row, so the successor's is another blob with the same bytes. That must not leave the fleet
//! with fewer copies. A node that has the old file and the new row gives the file its new name. A node that lacks the new
//! row keeps the old file in its custody, and keepers answer its offers by the new one.

use siding_store::{BlobId, RowKey, ScopeId, Snapshot};

use super::Exchange;
use super::records::Record;
use crate::error::Result;

impl Exchange {
    /// Makes the missing attachment `id` from its predecessor's file, if that is here. Returns that one's record.
    pub(super) fn inherit(&self, snapshot: &Snapshot, id: BlobId) -> Result<Option<Record>> {
        let row = RowKey::new(id.row.table, id.row.row.born_in(ScopeId::GLOBAL));
        let (blobs, old) = (self.store.blobs(), BlobId { row, ..id });
        // Anybody can make up the new id, so the bytes of a row that lives on are not handed on.
        if old == id || !blobs.has(&old) || blobs.has(&id) || snapshot.refers_to(&old)? {
            return Ok(None);
        }
        // On a full disk it is fetched later, like any other.
        if blobs.copy(old, id.row).is_err() {
            return Ok(None);
        }
        let stored = self.stored_record(snapshot, old)?;
        let known = self.state.lock().custody.get(old).or(stored);
        Ok(known.map(|record| Record {
            dropped_at: None,
            ..record
        }))
    }

    /// For a blob that no row refers to: its successor's, if this node is a keeper and lacks that.
    pub(super) fn lacking_heir(&self, snapshot: &Snapshot, id: BlobId) -> Result<Option<BlobId>> {
        if !self.state.lock().role.is_keeper {
            return Ok(None);
        }
        let heir = snapshot.successors_blob(id)?;
        Ok(heir.filter(|heir| !self.store.blobs().has(heir)))
    }
}
