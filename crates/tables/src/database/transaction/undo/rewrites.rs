//! Telling a transaction's own value from an equal one that somebody wrote later, in a row whose cells an undo has written.

use std::collections::BTreeMap;

use siding_store::{Cell, HistoryEntry, Operation, RowKey, Version};
use siding_values::Result;

use super::{Undo, values};
use crate::derive::undone;
use crate::errors::from_store;

impl Undo<'_> {
    /// Finds the columns of such rows that were changed after `transaction`, by others which have not been undone.
    pub(super) fn find_rewrites(
        &mut self,
        transaction: Version,
        entries: &[HistoryEntry],
    ) -> Result<()> {
        if self.undoers.is_empty() && !self.follows_own_undo {
            return Ok(());
        }
        let (catalog, latest) = (self.by.catalog(), self.by.latest());
        let is_undoers = |it: &Cell| self.undoers.contains(&it.version.transaction());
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
                    next = self.by.restored_as(key)?;
                }
            }
        }
        if ids.is_empty() {
            return Ok(());
        }
        let updates = latest
            .stored
            .updates_after(transaction, ids.keys().copied());
        for later in updates.map_err(from_store)? {
            self.by.reader.interrupt.check()?;
            if let Some(table) = catalog.table(later.key.table.0)
                && !self.undoers.contains(&later.transaction)
                && !self.by.has_undone(undone::key(later.transaction, None))?
            {
                let rewritten = self.rewritten.entry(ids[&later.key]).or_default();
                rewritten.extend(values::changed_by(table, &later)?);
            }
        }
        Ok(())
    }
}
