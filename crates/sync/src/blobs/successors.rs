//! The attachments of a row that was inserted anew when it left the global scope.
//!
//! A blob is named by its row, so the successor's is another blob with the same bytes. That must not leave the fleet
//! with fewer copies. A node that has the old file and the new row gives the file its new name. A node that lacks the new
//! row keeps the old file in its custody, and keepers answer its offers by the new one. A keeper that lacks
//! the bytes fetches them under the old name. So no row waits for its attachments.

use siding_store::{BlobId, RowKey, ScopeId, ScopeSet, Snapshot};

use super::Exchange;
use super::records::Record;
use crate::error::Result;

impl Exchange {
    /// The blob of the same row under its former id, if that is here.
    pub(super) fn predecessor(&self, id: BlobId) -> Option<BlobId> {
        let recorded = self.state.lock().custody.predecessor(id);
        let row = RowKey::new(id.row.table, id.row.row.born_in(ScopeId::GLOBAL));
        let old = recorded.unwrap_or(BlobId { row, ..id });
        (old != id && self.store.blobs().has(&old)).then_some(old)
    }

    /// Makes the missing attachment `id` from its predecessor's file, if that is here. Returns that one's record.
    pub(super) fn inherit(&self, snapshot: &Snapshot, id: BlobId) -> Result<Option<Record>> {
        let blobs = self.store.blobs();
        let Some(old) = self.predecessor(id).filter(|_| !blobs.has(&id)) else {
            return Ok(None);
        };
        // Anybody can make up the new id, so the bytes of a row that lives on are not handed on.
        if snapshot.refers_to(&old)? {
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
        // The role would not do, since the collector may ask before that is settled.
        let is_depot =
            *snapshot.holdings() == ScopeSet::Everything || self.is_depot(&self.store.node());
        if !is_depot || self.config.attachment_bytes.is_some() {
            return Ok(None);
        }
        let heir = snapshot.successors_blob(id)?;
        Ok(heir.filter(|heir| !self.store.blobs().has(heir)))
    }
}
