//! Giving columns their merge policies, and what an update writes under `together` and under the sums.
//!
//! Statements know nothing of either. They read and write whole values, and the commit turns those into cells.

use siding_store::{Assignment, CellValue, ColumnId, Document, WriteSet};
use siding_values::{Error, Result, bail};

use super::Transaction;
use crate::schema::catalog::{Definition, MergePolicy, Table, TableDefinition};
use crate::schema::policies::sum_beside_hidden_rows;
use crate::schema::quiet_traces;
use crate::schema::row_version::{CellList, RowVersion};
use crate::schema::sums::SumCells;

impl Transaction {
    /// `siding.set_merge`, for the column at `position` or else for the table.
    pub fn set_merge(
        &self,
        table: &Table,
        position: Option<usize>,
        policy: MergePolicy,
    ) -> Result<()> {
        let (merge, name) = (Some(policy), policy.name());
        let Some(position) = position else {
            if policy.is_sum() {
                bail!(
                    INVALID_PARAMETER_VALUE,
                    "merge policy \"{name}\" is for one column, and not for a whole table"
                );
            }
            return self.write_definition(Definition::Table(TableDefinition {
                merge,
                ..table.definition.clone()
            }));
        };
        let mut column = table.columns[position].clone();
        if let Some(obstacle) = table.obstacle_to(position, policy) {
            bail!(
                INVALID_PARAMETER_VALUE,
                "column \"{}\" {obstacle}, so it cannot have the merge policy \"{name}\"",
                column.name
            );
        }
        if policy.is_sum() && !column.merge.is_some_and(MergePolicy::is_sum) {
            if let Some(key) = table.set_aside_key() {
                return Err(sum_beside_hidden_rows(&column, &table.indexes[key].name));
            }
            if table.has_dormant_rule() {
                // Or the rule would come back into force with its key.
                self.name_key_to_set_aside(table, None)?;
            }
        }
        column.merge = merge;
        if policy.is_sum() && !column.has_been_sum() {
            let cells = SumCells::of(&column);
            // Cells are named by hashes of 28 bits.
            if self.catalog().has_cell(table.oid, cells.tallies) {
                return Err(Error::unsupported("a sum in this very column")
                    .with_hint("Add another column, and copy the values to it."));
            }
            column.storage.sum = Some(cells);
        }
        self.write_definition(Definition::Column(column))
    }
}

/// The cells of one updated row that its table's policies write otherwise than as they were changed.
#[derive(Default)]
pub(super) struct PolicyWrites {
    /// The changes and repeats of these cells are not to be written.
    pub replaced: Vec<ColumnId>,
    pub cells: Vec<(ColumnId, CellValue, Assignment)>,
}

impl PolicyWrites {
    /// If `is_written` picks any column of `group`, writes them all.
    pub fn add_group(
        &mut self,
        (table, group): (&Table, &[usize]),
        (row, seen): (&RowVersion, &Document),
        is_written: impl Fn(ColumnId) -> bool,
        draft: &mut WriteSet,
    ) {
        let cells = group.iter().map(|it| table.columns[*it].storage.cell);
        let is_changed = |cell: ColumnId| row.change(cell).is_some() && is_written(cell);
        if !cells.clone().any(is_changed) {
            return;
        }
        for (&position, cell) in group.iter().zip(cells) {
            let mut bytes = Vec::new();
            match row.change(cell).or(seen.value(cell)) {
                Some(value) if !value.is_empty() => bytes.extend_from_slice(value),
                // A depot has yet to fill its default in.
                None if table.columns[position].storage.fill().is_some() => continue,
                _ => table.columns[position].encode(&table.layout.missing[position], &mut bytes),
            }
            if !is_changed(cell) {
                draft.depend_on(seen, |carried| carried == cell);
            }
            self.replaced.push(cell);
            self.cells.push((cell, bytes.into(), Assignment::Together));
        }
    }

    /// Adds the traces of these `quiet` cells.
    pub fn add_traces(&mut self, seen: &Document, quiet: impl Iterator<Item = ColumnId>) {
        for cell in quiet {
            let trace = quiet_traces::Trace::of(seen.cell(cell)).encode();
            self.cells
                .push((quiet_traces::cell_for(cell), trace, Assignment::Overwrite));
        }
    }

    /// Turns each new total into a tally or a set. A row that `gets_new_id` is inserted anew, and an insert can only set.
    pub fn add_sums(
        &mut self,
        table: &Table,
        (row, seen): (&RowVersion, &Document),
        (is_written, gets_new_id): (impl Fn(ColumnId) -> bool, bool),
        draft: &mut WriteSet,
    ) -> Result<()> {
        for (_, sum) in table.sums() {
            let (base, tallies) = (sum.column.storage.cell, sum.cells.tallies);
            let Some(bytes) = row.change(base).filter(|_| is_written(base)) else {
                continue;
            };
            let new = sum.column.try_read(bytes)?;
            let is_relative = !CellList::SET.has(row, base);
            let may_add = !gets_new_id && sum.may_add(is_relative);
            draft.depend_on(seen, |cell| cell == tallies || (may_add && cell == base));
            self.replaced.push(base);
            match sum.difference(seen, &new, is_relative).filter(|_| may_add) {
                Some(amount) => {
                    let tally = sum.next_tally(seen, draft.own_tally(seen, tallies), amount, &new);
                    self.cells.push((tallies, tally, Assignment::Tally));
                }
                None => {
                    let assignment = match sum.column.merge {
                        Some(MergePolicy::Quiet) => Assignment::Overwrite,
                        _ => Assignment::Change,
                    };
                    self.cells.push((base, sum.set_to(seen, &new), assignment));
                    if assignment == Assignment::Change && !gets_new_id {
                        let receipt = sum.receipt(seen);
                        self.cells
                            .push((sum.cells.receipt, receipt, Assignment::Overwrite));
                    }
                }
            }
        }
        Ok(())
    }
}
