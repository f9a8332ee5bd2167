//! Finding what a salvage has lost of local tables.
//!
//! Their rows have no items and no copies. Only a table's count tells that one is missing, and nothing that one is out of date.

use std::collections::BTreeMap;

use siding_crdt::{Document, RowId, RowKey, TableId};
use siding_disk::Result;

use crate::keys;
use crate::read::snapshot::Snapshot;
use crate::repair::damaged_database::DamagedDatabase;
use crate::repair::losses::Losses;

#[derive(Default)]
pub(super) struct LocalRows {
    kept: BTreeMap<TableId, u64>,
    definitions: Vec<(RowKey, Document)>,
}

impl LocalRows {
    /// Takes in a readable row of any table.
    pub(super) fn note(&mut self, key: RowKey, document: &Document) {
        if document.is_local() {
            *self.kept.entry(key.table).or_default() += u64::from(document.is_visible());
        } else if key.table.is_schema() {
            self.definitions.push((key, document.clone()));
        }
    }

    /// Names each table that the damage may have touched. Tells how many rows were kept.
    pub(super) fn list_losses(
        mut self,
        old_database: &DamagedDatabase,
        copy: &Snapshot,
        losses: &mut Losses,
    ) -> Result<u64> {
        let old_schema = copy.schema().evolve(&self.definitions);
        let of_old_schema = old_schema.into_iter().flat_map(|it| it.local_tables());
        for table in of_old_schema.chain(copy.schema().local_tables()) {
            self.kept.entry(table).or_default();
        }
        for (&table, &kept) in &self.kept {
            let [first, last] =
                [0, u128::MAX].map(|row| keys::row(keys::DOCUMENT, RowKey::new(table, RowId(row))));
            let is_touched = old_database.may_lack_tables
                || old_database.may_lack_local_writes
                || old_database.has_gap_between(&first, &last);
            let count = old_database.row_count(table)?;
            let missing = count.unwrap_or(0).saturating_sub(kept);
            let was_empty = count == Some(0) && kept == 0;
            if missing > 0 || (is_touched && !was_empty) {
                losses.add_local_rows(table, missing);
            }
        }
        Ok(self.kept.values().sum())
    }
}
