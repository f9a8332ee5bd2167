//! Additions that a delete did not see, but that reached this depot before it. They come back with the row, so whoever
//! went by their entry would count them twice. Other values do no harm by staying listed.

use std::sync::Arc;

use siding_store::{Cell, HistoryEntry, Version};
use siding_values::{Numeric, Result};

use super::{Record, Undo, undone, values};
use crate::errors::from_store;
use crate::schema::catalog::Table;
use crate::schema::sums;

impl Undo<'_> {
    /// To be called when the row of `delete` has been put back.
    pub(super) fn dismiss_applied_updates(
        &self,
        table: &Arc<Table>,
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
        for (position, sum) in table.sums() {
            for tally in row.all_cells() {
                if tally.column != sum.cells.tallies || !is_late(tally) {
                    continue;
                }
                // Even one that is dismissed is listed again when its run's next addition arrives.
                let amount = match is_applied(tally) {
                    true => sums::finite(&sums::amount_of(&tally.value)),
                    false => applied_part(table, position, tally, &updates)?,
                };
                if let Some(amount) = amount.filter(|it| !it.is_zero()) {
                    let record = undone::key_of_tally(delete.key, tally);
                    self.by.record_undone(record, Record::Amount(amount))?;
                }
            }
        }
        row.retain(|cell| !is_late(cell) || is_applied(cell));
        if row.all_cells().any(is_late) {
            self.by.dismiss_part(table, delete.key, row);
        }
        Ok(())
    }
}

/// What the run of `tally` had added to the living row, by that row's `updates`. `None` if one of those may be a set.
fn applied_part(
    table: &Arc<Table>,
    position: usize,
    tally: &Cell,
    updates: &[HistoryEntry],
) -> Result<Option<Numeric>> {
    let (cell, mut amount) = (table.columns[position].storage.cell, Numeric::ZERO);
    let mut set = None;
    if let Some((digest, before)) = sums::before_latest_set(tally) {
        set = updates
            .iter()
            .map(|it| it.transaction)
            .find(|it| it.digest() == digest);
        // Nothing says when the run heard of another's set, and so which of its additions came before that.
        if !set.is_some_and(|it| it.author == tally.version.author || before.is_zero()) {
            return Ok(None);
        }
        amount = before;
    }
    for update in updates {
        if update.transaction.author == tally.version.author
            && Some(update.transaction) > set
            && update.transaction < tally.version.transaction()
            && update.values.iter().any(|it| it.column == cell)
            && let Some(change) = values::change_of_sum(table, update, position)?
        {
            amount = amount.add(&change)?;
        }
    }
    Ok(Some(amount))
}
