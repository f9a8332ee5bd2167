//! Which transactions are urgent, and what one that goes ahead of others rests on (`outbox.rs` in the store).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{ColumnId, Document, WriteSet};
use siding_values::{Expr, NoSession, Result};

use super::Transaction;
use crate::derive::cells_at;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Definition, Oid, Priority, Table, TableDefinition};
use crate::schema::layout::{Decoder, evaluate};
use crate::schema::row_version::RowVersion;

/// What one transaction has to say of that.
#[derive(Default)]
pub(super) struct Urgency {
    pub is_urgent: bool,
    /// The cells that a `SET` has read, by table. They count for every row that the transaction has updated there.
    read_cells: BTreeMap<Oid, BTreeSet<ColumnId>>,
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

    pub(super) fn inputs_of_updates(&self, table: &Table, draft: &WriteSet) -> UpdateInputs {
        if !draft.may_go_ahead() {
            return UpdateInputs::default();
        }
        let indexes = table.indexes.iter().zip(&table.layout.indexes);
        let unique_keys =
            indexes.filter_map(|(index, it)| index.forbids_collisions().then_some(&it.inputs));
        let foreign_keys = table.foreign_keys().map(|(_, key)| &key.columns);
        let checks = table.layout.checks.iter().map(|check| &check.inputs);
        let constraints = unique_keys.chain(foreign_keys).chain(checks);
        let groups = constraints.filter(|it| it.len() > 1);
        let read = self.state.lock().urgency.read_cells.remove(&table.oid);
        UpdateInputs {
            read: read.unwrap_or_default(),
            judged_together: groups.map(|it| cells_at(table, it)).collect(),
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

/// The stored cells that the updates of one table rest on.
#[derive(Default)]
pub(super) struct UpdateInputs {
    read: BTreeSet<ColumnId>,
    /// Those of each constraint on several columns. A change of one was allowed only because of the others' values.
    judged_together: Vec<Vec<ColumnId>>,
}

impl UpdateInputs {
    /// Has `draft` depend on them for one `version` of the row `seen`.
    pub fn note(&self, version: &RowVersion, seen: &Document, draft: &mut WriteSet) {
        let is_written = |cell: &ColumnId| version.change(*cell).is_some();
        draft.depend_on(seen, |cell| self.read.contains(&cell));
        for cells in &self.judged_together {
            if cells.iter().any(is_written) {
                draft.depend_on(seen, |cell| cells.contains(&cell) && !is_written(&cell));
            }
        }
    }
}
