//! A look at what a merge is about to write, so that the layer above can first save what that would erase.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_crdt::{Document, RowKey, TableId};
use siding_disk::Result;

use crate::input::batch::Batch;
use crate::input::changes::join_rows;
use crate::input::evolution::evolve;
use crate::read::schema::Schema;
use crate::read::snapshot::Snapshot;

/// See [`Store::precede_merges`](crate::Store::precede_merges).
pub struct Preview<'a>(pub(crate) &'a mut [Batch]);

impl Preview<'_> {
    pub fn tables(&self) -> BTreeSet<TableId> {
        let tables = self.0.iter().flat_map(|batch| &batch.changes.tables);
        tables.copied().collect()
    }

    /// The cells that come for each row of `table`. A row can come more than once.
    pub fn rows(
        &mut self,
        table: TableId,
    ) -> Result<impl Iterator<Item = Result<(RowKey, Document)>>> {
        let mut parts = Vec::new();
        for batch in self.0.iter_mut() {
            if batch.changes.tables.contains(&table) {
                parts.push(batch.changes.of_table(table)?);
            }
        }
        Ok(parts.into_iter().flatten())
    }

    /// What the merge makes of the schema of `snapshot`.
    pub fn schema(&mut self, snapshot: &Snapshot) -> Result<Arc<dyn Schema>> {
        let mut changes = Vec::new();
        for table in self.tables().into_iter().filter(|it| it.is_schema()) {
            for row in self.rows(table)? {
                changes.push(row?);
            }
        }
        Ok(evolve(snapshot, &join_rows(changes.into_iter()))?.schema)
    }
}
