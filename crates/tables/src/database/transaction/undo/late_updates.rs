//! Updates that a delete did not see, but that reached this depot before it. They come back with the row, and are not lost.

use siding_store::{Cell, HistoryEntry, Version};
use siding_values::Result;

use super::Undo;
use crate::errors::from_store;
use crate::schema::catalog::Table;

impl Undo<'_> {
    /// To be called when the row of `delete` has been put back.
    pub(super) fn dismiss_applied_updates(
        &self,
        table: &Table,
        delete: &HistoryEntry,
    ) -> Result<()> {
        let stored = self.by.latest().stored;
        let mut row = stored.document(delete.key).map_err(from_store)?;
        let is_late = |cell: &Cell| !cell.erased && cell.is_edit_with_value();
        if !row.all_cells().any(is_late) {
            return Ok(());
        }
        let updates = stored.updates_after(Version::PENDING, [delete.key].into_iter());
        let updates = updates.map_err(from_store)?;
        let has_won =
            |cell: &Cell, entry: &HistoryEntry| entry.transaction == cell.version.transaction();
        let is_applied = |cell: &Cell| {
            if cell.is_tally() {
                return updates.iter().any(|it| has_won(cell, it));
            }
            // The entries of a sum's additions have its column too, and no receipt.
            let mut sums = table.sums().map(|(_, sum)| sum);
            let sum = sums.find(|it| it.column.storage.cell == cell.column);
            let written = sum.map_or(cell.column, |it| it.cells.receipt);
            let last = (updates.iter()).rfind(|it| it.values.iter().any(|it| it.column == written));
            last.is_some_and(|it| has_won(cell, it))
        };
        row.retain(|cell| !is_late(cell) || is_applied(cell));
        if row.all_cells().any(is_late) {
            self.by.dismiss_part(table, delete.key, row);
        }
        Ok(())
    }
}
