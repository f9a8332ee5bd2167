//! The additions to a deleted row's sums. Those that had reached this depot before the delete come back with the row, so
//! whoever went by the deleted row's entry would count them twice. Other values do no harm by staying listed.
//!
//! A tally is one cell with all that a run has added, and its next form can arrive at any time. So the part that has come
//! back is recorded, in the deleted row's scope, and every node that lists the tally takes that off.

use std::sync::Arc;

use siding_store::{Cell, HistoryEntry, Version};
use siding_values::{Numeric, Result};

use super::records::Record;
use super::{Undo, values};
use crate::derive::undone;
use crate::errors::from_store;
use crate::schema::catalog::Table;
use crate::schema::sums;

impl Undo<'_> {
    /// To be called when the row of `delete` has been put back.
    pub(super) fn settle_late_additions(
        &self,
        table: &Arc<Table>,
        delete: &HistoryEntry,
    ) -> Result<()> {
        if table.layout.sums.is_empty() {
            return Ok(());
        }
        let mut row = (self.by.latest().stored.document(delete.key)).map_err(from_store)?;
        let is_late = |cell: &Cell| cell.is_tally() && cell.is_edit_with_value();
        let mut counted = Vec::new();
        for tally in delete.edits().filter(Cell::is_tally) {
            let amount = sums::finite(&sums::amount_of(&tally.value));
            counted.push((tally, amount));
        }
        let mut whole = Vec::from_iter(counted.iter().map(|(tally, _)| tally.clone()));
        if counted.is_empty() {
            let late = Vec::from_iter(row.all_cells().filter(|it| is_late(it)));
            (counted, whole) = self.counted_before_format_10(table, delete, &late)?;
        }

        let scope = row.scope().unwrap_or(delete.scopes.1);
        for (tally, amount) in counted {
            if let Some(amount) = amount.filter(|it| !it.is_zero()) {
                let key = undone::key_of_amount(delete.key, &tally);
                self.ledger.add(key, Record::Amount(amount, scope))?;
            }
        }
        // Of a tally that has come back whole, nothing is left to list.
        let is_listed = |cell: &Cell| !cell.erased && cell.is_edit_with_value();
        row.retain(|cell| !is_listed(cell) || whole.iter().any(|it| it.is_form_of(cell)));
        if row.all_cells().any(is_listed) {
            self.by.dismiss_part(table, delete.key, row);
        }
        Ok(())
    }

    /// Earlier releases recorded no tallies with a delete. So this adds up, from the row's history, how much of each `late`
    /// one was counted by then. It also gives those that were counted whole.
    fn counted_before_format_10(
        &self,
        table: &Arc<Table>,
        delete: &HistoryEntry,
        late: &[&Cell],
    ) -> Result<(Vec<Counted>, Vec<Cell>)> {
        let (mut counted, mut whole) = (Vec::new(), Vec::new());
        if late.is_empty() {
            return Ok((counted, whole));
        }
        let updates =
            (self.by.latest().stored).updates_after(Version::PENDING, [delete.key].into_iter());
        let updates = updates.map_err(from_store)?;
        for (position, sum) in table.sums() {
            for &tally in late.iter().filter(|it| it.column == sum.cells.tallies) {
                let amount = if updates
                    .iter()
                    .any(|it| it.transaction == tally.version.transaction())
                {
                    whole.push(tally.clone());
                    sums::finite(&sums::amount_of(&tally.value))
                } else {
                    applied_part(table, position, tally, &updates)?
                };
                counted.push((tally.clone(), amount));
            }
        }
        Ok((counted, whole))
    }
}

/// A tally, and how much of it the deleted row's total had, if that is known.
type Counted = (Cell, Option<Numeric>);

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
