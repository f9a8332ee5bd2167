//! Which transactions are urgent, and what one that goes ahead of others rests on (`outbox.rs` in the store).
//!
//! A transaction rests on all that it found in the rows which it wrote. An urgent one may pass the earlier writes of a column
//! only where it is shown to be independent of them: see [`UpdateInputs::is_independent_of`].

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::sync::Arc;

use siding_store::{ColumnId, Document, RowId, WriteSet};
use siding_values::{Expr, NoSession, Result};

use super::Transaction;
use crate::derive::cells_at;
use crate::read::snapshot::Snapshot;
use crate::read::writes::Write;
use crate::schema::catalog::{Definition, Oid, Priority, Table, TableDefinition, Timing};
use crate::schema::layout::{Decoder, evaluate};
use crate::schema::row_version::{CellList, RowVersion};

/// What one transaction has to say of that.
#[derive(Default)]
pub(super) struct Urgency {
    pub is_urgent: bool,
    /// The cells that a `SET` has read, by table. They count for every row that the transaction has updated there.
    read_cells: BTreeMap<Oid, BTreeSet<ColumnId>>,
    /// The rows that an update has left as they were. Nothing else tells that it assigned their columns.
    saved_unchanged: Arc<HashSet<RowId>>,
}

impl Transaction {
    /// `siding.set_priority`. `None` takes the rule away.
    pub fn set_priority(&self, table: &Table, priority: Option<Priority>) -> Result<()> {
        self.write_definition(Definition::Table(TableDefinition {
            priority,
            ..table.definition.clone()
        }))
    }

    /// Has the commit go ahead of any backlog.
    pub fn make_urgent(&self) {
        self.state.lock().urgency.is_urgent = true;
    }

    /// Does that if a table's rule says so. `bind` is given a table and its condition. One that it cannot bind is never true.
    pub fn heed_priorities(&self, bind: impl Fn(&Table, &str) -> Option<Expr>) -> Result<()> {
        let start = self.state.lock().start;
        if self.connection.0.state.lock().tick == start {
            return Ok(());
        }
        let (catalog, latest) = (self.catalog(), self.latest());
        for table in latest.writes.keys().filter_map(|oid| catalog.table(*oid)) {
            let is_urgent = match table.priority.as_ref().map(|it| &it.condition) {
                None => false,
                Some(None) => {
                    let log = latest.writes[&table.oid].lock();
                    log.truncation(latest.tick).is_some()
                        || log.rows(None, latest.tick).next().is_some()
                }
                Some(Some(sql)) => match bind(table, sql) {
                    Some(condition) => leaves_row(&latest, table, &condition)?,
                    None => false,
                },
            };
            if is_urgent {
                self.make_urgent();
                break;
            }
        }
        Ok(())
    }

    /// Takes in that a `SET` reads the columns at `positions` of the rows that it updates.
    pub fn note_read_by_set(&self, table: &Table, positions: &[usize]) {
        if !positions.is_empty() {
            let read_cells = &mut self.state.lock().urgency.read_cells;
            let of_table = read_cells.entry(table.oid).or_default();
            of_table.extend(cells_at(table, positions));
        }
    }

    pub(super) fn note_saved_unchanged(&self, row: RowId) {
        Arc::make_mut(&mut self.state.lock().urgency.saved_unchanged).insert(row);
    }

    pub(super) fn inputs_of_updates(&self, table: &Table, draft: &WriteSet) -> UpdateInputs {
        if !draft.may_go_ahead() {
            return UpdateInputs::default();
        }
        let indexes = table.indexes.iter().zip(&table.layout.indexes);
        let unique_keys =
            indexes.filter_map(|(index, it)| index.forbids_collisions().then_some(&it.inputs));
        let foreign_keys = table.foreign_keys().map(|(_, key)| &key.columns);
        let checks = table.layout.checks.iter().map(|check| &check.inputs);
        let constraints = unique_keys.clone().chain(foreign_keys).chain(checks);
        let stored = table.columns.iter().filter(|it| it.generated.is_none());
        let catalog = self.catalog();
        let urgency = &mut self.state.lock().urgency;
        UpdateInputs {
            is_urgent: urgency.is_urgent,
            read: urgency.read_cells.remove(&table.oid).unwrap_or_default(),
            saved_unchanged: urgency.saved_unchanged.clone(),
            columns: stored
                .flat_map(|column| column.value_cells().map(|cell| (cell, column.storage.cell)))
                .collect(),
            keys: unique_keys.flat_map(|it| cells_at(table, it)).collect(),
            judged_together: constraints.map(|it| cells_at(table, it)).collect(),
            may_trigger_assign: catalog
                .triggers(table.oid)
                .iter()
                .any(|it| it.timing == Timing::Before && it.for_each_row),
        }
    }
}

/// Whether the transaction leaves a row of `table` for which `condition` is true. An error counts as false, so that no commit fails
/// for a rule that only says how soon it is sent.
fn leaves_row(latest: &Snapshot, table: &Arc<Table>, condition: &Expr) -> Result<bool> {
    let mut decoder = Decoder::new(table, &Vec::from_iter(condition.columns()));
    let log = latest.writes[&table.oid].lock();
    for write in log.rows(None, latest.tick).filter(|write| !write.deleted) {
        let row = decoder.row(write.row, &write.version()?);
        let verdict = row.and_then(|row| evaluate(condition, &row, &NoSession));
        if verdict.is_ok_and(|it| it.is_true()) {
            return Ok(true);
        }
        latest.reader.interrupt.check()?;
    }
    Ok(false)
}

/// What tells which stored cells the updates and deletes of one table rest on.
#[derive(Default)]
pub(super) struct UpdateInputs {
    is_urgent: bool,
    read: BTreeSet<ColumnId>,
    saved_unchanged: Arc<HashSet<RowId>>,
    /// The cells that hold values, each with the main cell of its column. A sum has two.
    columns: BTreeMap<ColumnId, ColumnId>,
    /// Those of the unique keys, by which people tell one row from another.
    keys: BTreeSet<ColumnId>,
    /// Those of each constraint. A change of one was allowed only because of the others' values.
    judged_together: Vec<Vec<ColumnId>>,
    /// If a trigger assigns a column the value that it has, nothing records that.
    may_trigger_assign: bool,
}

impl UpdateInputs {
    /// Has `draft` depend on them for a `write`, which makes this `version` of the row `seen`.
    pub fn note(&self, write: &Write, version: &RowVersion, seen: &Document, draft: &mut WriteSet) {
        if !self.is_urgent {
            // It follows all else that it found, as `lock_row` has noted.
            draft.depend_on(seen, |cell| {
                self.read.contains(&cell) || self.is_judged_with_change(cell, version)
            });
        } else if write.deleted {
            draft.depend_on(seen, |cell| self.keys.contains(&cell));
        } else if version.changes.is_none() || self.saved_unchanged.contains(&write.row) {
            draft.depend_on(seen, |_| true);
        } else {
            draft.depend_on(seen, |cell| {
                cell.is_user() && !self.is_independent_of(cell, version)
            });
        }
    }

    /// Whether an update means the same whatever `cell` held: it has not read the column, and has either replaced its value
    /// or has nothing to do with it.
    fn is_independent_of(&self, cell: ColumnId, version: &RowVersion) -> bool {
        let Some(column) = self
            .columns
            .get(&cell)
            .filter(|_| !self.read.contains(&cell))
        else {
            return false;
        };
        if version.change(*column).is_some() {
            return true;
        }
        let may_be_assigned =
            self.may_trigger_assign || CellList::REPEATED.cells(version).any(|it| it == *column);
        !may_be_assigned && !self.keys.contains(&cell) && !self.is_judged_with_change(cell, version)
    }

    /// Whether `version` leaves `cell` alone, and changes another of the same constraint.
    fn is_judged_with_change(&self, cell: ColumnId, version: &RowVersion) -> bool {
        let is_written = |cell: &ColumnId| version.change(*cell).is_some();
        let mut constraints = self.judged_together.iter();
        !is_written(&cell)
            && constraints.any(|cells| cells.contains(&cell) && cells.iter().any(is_written))
    }
}
