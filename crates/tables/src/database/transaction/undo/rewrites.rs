//! Telling a transaction's own value from an equal one that somebody wrote later, in a row whose cells an undo has written.

use siding_store::{HistoryEntry, HistorySearch, Operation};
use siding_values::Result;

use super::{Undo, values};
use crate::database::transaction::LockedRow;
use crate::derive::undone;
use crate::errors::from_store;

impl Undo<'_> {
    /// The columns that were changed after `entry` by transactions which have not been undone. It asks the history only
    /// if the row's own cells cannot tell.
    pub(super) fn rewritten_columns(
        &self,
        row: &LockedRow,
        entry: &HistoryEntry,
    ) -> Result<Vec<usize>> {
        let (seen, mut rewritten) = (row.version.seen()?, Vec::new());
        let is_undoers = |it: &siding_store::Cell| self.undoers.contains(&it.version.transaction());
        let is_own = self.follows_own_undo && row.version.changes.is_some();
        let mut next = (is_own || seen.columns().any(is_undoers)).then_some(entry.key.row);
        while let Some(id) = next {
            let search = HistorySearch {
                row: Some(id),
                transaction: None,
                wants_inserted_values: false,
            };
            let mut history = self
                .by
                .latest()
                .stored
                .history(search)
                .map_err(from_store)?;
            while let Some((later, _)) = history.advance().map_err(from_store)? {
                if later.operation == Operation::Update
                    && later.key.table == entry.key.table
                    && later.transaction > entry.transaction
                    && !self.undoers.contains(&later.transaction)
                    && !self.by.has_undone(undone::key(later.transaction, None))?
                {
                    rewritten.extend(values::changed_by(&row.table, &later)?);
                }
            }
            next = self.by.restored_as(row.table.key(id))?;
        }
        Ok(rewritten)
    }
}
