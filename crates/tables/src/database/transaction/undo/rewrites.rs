//! Telling a transaction's own value from an equal one that somebody wrote later, in a row whose cells an undo has written.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{Cell, HistoryEntry, Operation, RowKey, Version};
use siding_values::Result;

use super::{Undo, values};
use crate::derive::undone;
use crate::errors::from_store;

impl Undo<'_> {
    /// Finds the columns of such rows that were changed after the transaction, by others which have not been undone.
    pub(super) fn find_rewrites(
        &self,
        undoers: &BTreeSet<Version>,
        entries: &[HistoryEntry],
    ) -> Result<BTreeMap<RowKey, Vec<usize>>> {
        let mut rewritten = BTreeMap::<RowKey, Vec<usize>>::new();
        if undoers.is_empty() && !self.ledger.has_own() {
            return Ok(rewritten);
        }
        let (catalog, latest) = (self.by.catalog(), self.by.latest());
        let is_undoers = |it: &Cell| undoers.contains(&it.version.transaction());
        // Each id that such a row has had, with the one in its entry.
        let mut ids = BTreeMap::<RowKey, RowKey>::new();
        for entry in entries {
            self.by.reader.interrupt.check()?;
            if matches!(entry.operation, Operation::Insert | Operation::Update)
                && let Some(table) = catalog.table(entry.key.table.0)
                && let Some(row) = self.present_id(&latest, table, entry.key.row)?
                && let Some(version) = latest.version(table, row)?
                && (version.changes.is_some() || version.seen()?.columns().any(is_undoers))
            {
                let mut next = Some(entry.key.row);
                while let Some(key) = next.map(|id| table.key(id)) {
                    ids.insert(key, entry.key);
                    next = self.ledger.restored_as(key)?;
                }
            }
        }
        if ids.is_empty() {
            return Ok(rewritten);
        }
        let updates = latest
            .stored
            .updates_after(self.transaction, ids.keys().copied());
        for later in updates.map_err(from_store)? {
            self.by.reader.interrupt.check()?;
            if let Some(table) = catalog.table(later.key.table.0)
                && !undoers.contains(&later.transaction)
                && !self.ledger.has(undone::key(later.transaction, None))?
            {
                let columns = rewritten.entry(ids[&later.key]).or_default();
                columns.extend(values::changed_by(table, &later)?);
            }
        }
        Ok(rewritten)
    }
}
