//! Additions that a delete did not see, but that reached this depot before it. They come back with the row, so whoever
//! went by their entry would count them twice. Other values do no harm by staying listed.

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
        if table.layout.sums.is_empty() {
            return Ok(());
        }
        let stored = self.by.latest().stored;
        let mut row = stored.document(delete.key).map_err(from_store)?;
        let is_late = |cell: &Cell| !cell.erased && cell.is_edit_with_value();
        if !row.all_cells().any(is_late) {
            return Ok(());
        }
        let updates = stored.updates_after(Version::PENDING, [delete.key].into_iter());
        let updates = updates.map_err(from_store)?;
        let is_applied = |cell: &Cell| {
            table
                .sums()
                .any(|(_, sum)| sum.cells.tallies == cell.column)
                && updates
                    .iter()
                    .any(|it| it.transaction == cell.version.transaction())
        };
        row.retain(|cell| !is_late(cell) || is_applied(cell));
        if row.all_cells().any(is_late) {
            self.by.dismiss_part(table, delete.key, row);
        }
        Ok(())
    }
}
