//! Reading and changing the fleet's [rights](crate::rights). What they allow is for the layer above to say.

use std::sync::Arc;

use siding_store::{Document, RowKey, WriteSet};
use siding_values::{Error, Result};

use super::Transaction;
use crate::database::Database;
use crate::derive::rights_of;
use crate::errors::from_store;
use crate::schema::rights::{Rights, RightsChange, rows_of_roles};

impl Database {
    /// The fleet's rights, as a snapshot of the store has them.
    pub fn rights_of(snapshot: &siding_store::Snapshot) -> &Arc<Rights> {
        rights_of(snapshot)
    }

    /// The rows of the fleet's roles, for [`Self::restate_roles`].
    pub fn rows_of_roles(&self) -> Result<Vec<(RowKey, Vec<u8>)>> {
        rows_of_roles(&self.store().snapshot()).map_err(from_store)
    }

    /// Adds to `draft` the cells of those `rows` that the store has lost. They keep their versions, so they beat no later change.
    pub fn restate_roles(&self, rows: &[(RowKey, Vec<u8>)], draft: &mut WriteSet) -> Result<()> {
        let now = self.store().snapshot();
        for (key, bytes) in rows {
            let kept =
                Document::decode(bytes).map_err(|_| Error::corrupt("a role cannot be read"))?;
            let stored = now.document(*key).map_err(from_store)?;
            let mut lost = kept.into_cells();
            lost.retain(|cell| {
                stored
                    .cell(cell.column)
                    .is_none_or(|it| it.version < cell.version)
            });
            if !lost.is_empty() {
                draft
                    .adopt(*key, Document::from_cells(lost))
                    .map_err(from_store)?;
            }
        }
        Ok(())
    }

    /// Commits a change that is promised to no client.
    pub fn complete_rights(&self, change: &RightsChange) -> Result<()> {
        let now = self.store().snapshot();
        let mut draft = self.store().draft(&now);
        draft.skip_gate();
        change.write(&now, &mut draft).map_err(from_store)?;
        self.store().commit(draft).map(drop).map_err(from_store)
    }
}

impl Transaction {
    /// Has the commit make this change. A savepoint does not undo it.
    pub fn change_rights(&self, change: RightsChange) {
        self.state.lock().rights = change;
    }

    /// Fails unless this node may change the schema, and so the fleet's rights.
    pub fn require_full_depot(&self) -> Result<()> {
        self.database().require_schema_rights()
    }

    /// If the transaction goes on with an older schema than the newest, the fleet's rights that went with that.
    pub fn rights_of_older_schema(&self) -> Option<Arc<Rights>> {
        let state = self.state.lock();
        let pinned = state.pinned.as_ref().filter(|_| state.sight.keeps_schema)?;
        Some(Arc::clone(rights_of(pinned)))
    }
}

impl Transaction {
    /// Before a statement that policies limit. Fails if they have changed after the schema that this transaction sees.
    pub fn come_under_policies(&self) -> Result<()> {
        self.state.lock().is_under_policies = true;
        let (seen, now) = (self.stored_catalog(), self.database().store().snapshot());
        let newest = crate::Database::catalog_of(&now);
        if self.state.lock().pinned.is_some()
            && seen.version() != newest.version()
            && !seen.policies().eq(newest.policies())
        {
            return Err(siding_values::error!(
                SERIALIZATION_FAILURE,
                "could not serialize access due to a concurrent change of a policy"
            ));
        }
        Ok(())
    }
}
