//! Inserting a deleted row anew, with all that it had.

use std::sync::Arc;

use siding_store::{HistoryEntry, Location, ScopeId};
use siding_values::{Result, Value, cell};

use super::records::{Record, Restored};
use super::shortfalls::Shortfall;
use super::{Undo, values};
use crate::conflicts::late_deletes;
use crate::database::upkeep::late_default;
use crate::derive::undone;
use crate::schema::catalog::{ScopeRule, Table};
use crate::schema::{large, scopes};

impl Undo<'_> {
    /// The last values of the row that this depot had. One that cannot be written is noted, and becomes NULL.
    pub(super) fn deleted_values(
        &mut self,
        table: &Arc<Table>,
        delete: &HistoryEntry,
    ) -> Result<Vec<Value>> {
        if delete.is_partial {
            self.shortfalls.note(Shortfall::NeverHere, delete.key);
        }
        let mut values = values::old_values(table, delete)?;
        for (position, (value, column)) in values.iter_mut().zip(&table.columns).enumerate() {
            let old = std::mem::take(value);
            // A rewrite has missed the row, which may have had a default or a generated value there.
            if table.layout.needs_cell[position] && !values::has_old(delete, column.storage.cell) {
                self.shortfalls.note(Shortfall::ChangedType, delete.key);
            } else if column.generated.is_none() {
                match values::to_write(column, delete, old) {
                    Ok(old) => *value = old,
                    Err(shortfall) => self.shortfalls.note(shortfall, delete.key),
                }
            }
        }
        Ok(values)
    }

    /// Fills in the generated columns, and checks what needs no other row.
    pub(super) fn check_values(&self, table: &Table, values: &mut [Value]) -> Result<()> {
        let completed = self.by.complete(table, None, values, self.context);
        for (column, value) in table.columns.iter().zip(&*values) {
            self.check_domain(column, value)?;
        }
        completed
    }

    /// Inserts `values` as the row of `delete`, and records that it is back.
    pub(super) fn insert_again(
        &mut self,
        table: &Arc<Table>,
        delete: &HistoryEntry,
        mut values: Vec<Value>,
    ) -> Result<()> {
        self.awaited += values.iter().filter(|it| large::is_awaited(it)).count();
        let location = self.location_of_stray(table, &values, delete)?;
        self.by.state.lock().rescoping.restores_global_row = delete.scopes.1 == ScopeId::GLOBAL;
        let row = (self.by).insert_completed(table, &mut values, location, self.context);
        self.by.state.lock().rescoping.restores_global_row = false;
        let row = row?;
        self.restore_late_cells(table, row, delete)?;
        self.settle_late_additions(table, delete)?;
        self.by.restore_marks(table, (row, &values), delete)?;
        let restored = Restored {
            old: delete.key,
            new: table.key(row),
            lost: self.lost_updates_to_list(table, delete)?,
        };
        (self.ledger).add(
            undone::key_of_restored(delete.key),
            Record::Restored(restored),
        )?;
        if let Some(other) = self.other_deletes.get(&delete.key) {
            let record = Record::OtherDelete(delete.key, *other);
            (self.ledger).add(late_deletes::key_of(delete.key, *other), record)?;
        }
        Ok(())
    }

    /// Gives a deleted row the volatile defaults of the columns that have been added since, as a late row gets them.
    pub(super) fn fill_later_columns(
        &mut self,
        table: &Table,
        delete: &HistoryEntry,
        values: &mut [Value],
    ) -> Result<()> {
        for (value, column) in values.iter_mut().zip(&table.columns) {
            if let Some(fill) = column.storage.fill()
                && !values::has_old(delete, column.storage.cell)
                && let Some(interpreter) = &self.by.reader.interpreter
            {
                // It is of the column's first type.
                let default = late_default(&self.by.latest(), &**interpreter, column, fill);
                match default.and_then(|it| column.try_read(&cell::to_vec(&it))) {
                    Ok(default) => *value = default,
                    Err(_) => self.shortfalls.note(Shortfall::FailedDefault, delete.key),
                }
            }
        }
        Ok(())
    }

    /// Where a deleted row goes if it has no scope or parent to go by, or was kept private.
    fn location_of_stray(
        &self,
        table: &Arc<Table>,
        values: &[Value],
        delete: &HistoryEntry,
    ) -> Result<Option<Location>> {
        let mut scope = delete.scopes.1;
        let was_private = scopes::may_have_private_rows(table)
            && scope != ScopeId::GLOBAL
            && (delete.values.iter()).any(|it| it.column == scopes::private_mark());
        let is_stray = match table.scope {
            _ if scopes::has_null_scope(table, values) => was_private,
            ScopeRule::Column(position) => values.get(position).is_some_and(Value::is_null),
            ScopeRule::Parent(_) => self.by.likely_scope(table, values)?.is_none(),
            ScopeRule::Global => was_private,
            ScopeRule::Depots | ScopeRule::Local => false,
        };
        if !is_stray {
            return Ok(None);
        } else if scope == ScopeId::GLOBAL {
            // Its table has been given a rule since, and not every node may have it.
            scope = ScopeId::DEPOTS;
        }
        let catalog = self.by.catalog();
        let link = scopes::key_for(table, values).and_then(|key| catalog.link(key));
        Ok(Some(link.map_or(Location::of(scope), |link| {
            link.under_nobody(scope)
        })))
    }
}
