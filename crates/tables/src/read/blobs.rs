//! Finding a large value by its row and its hash.

use siding_store::{RowId, RowKey, TableId};
use siding_values::{Context, Result};

use super::snapshot::Snapshot;
use crate::errors::from_store;
use crate::schema::catalog::Definition;
use crate::schema::large::read_stored;

impl Snapshot {
    /// The bytes with this hash that a cell of the row or its history refers to, even if no query shows the row.
    pub fn read_blob(
        &self,
        row: RowId,
        hash: &[u8; 32],
        context: &dyn Context,
    ) -> Result<Option<Vec<u8>>> {
        let blobs = self.stored.blob_store();
        for definition in self.catalog().objects.all() {
            let Definition::Table(table) = definition else {
                continue;
            };
            let key = RowKey::new(TableId(table.oid), row);
            let document = self.stored.document(key).map_err(from_store)?;
            let cells = document.columns().chain(document.unshown_edits());
            let mut references = cells.filter_map(|cell| cell.blob(key));
            if let Some((id, is_attachment)) = references.find(|(id, _)| id.hash == *hash) {
                return read_stored(blobs, id, is_attachment, context).map(Some);
            }
            for id in self.stored.history_blobs(Some(key)) {
                let id = id.map_err(from_store)?;
                if id.hash == *hash {
                    return blobs.read_local(&id).map_err(from_store);
                }
            }
        }
        Ok(None)
    }
}
