//! Adding, changing and dropping columns, in such a way that a node which knew nothing of it loses no write silently.
//!
//! - A new column's default is kept in its definition, where rows that lack the column find it, whenever they arrive.
//! - Dropping a column erases the cells that the dropper saw. One that is not erased is a late write, and is listed.
//! - A change of type by a cast leaves the cells as they are, since reading casts them. So it overwrites no late write.
//! - Any other change of type moves the column to a new cell, and drops the old one.

use std::sync::Arc;

use siding_store::ColumnId;
use siding_values::{Context, NoSession, Result, Value, bail, cell};

use super::commit::Sweep;
use super::{Transaction, conversions};
use crate::catalog::identity::cell_id;
use crate::catalog::{Catalog, Column, Definition, Oid, Storage, Table};
use crate::errors::vanished;
use crate::layout::Decoder;
use crate::locks::{TableLock, Wait};
use crate::{Snapshot, scopes};

/// PostgreSQL's limit, which counts dropped columns too.
const COLUMNS_MAX: i16 = 1600;

impl Transaction {
    fn lock_exclusively(&self, table: Oid) -> Result<Arc<Table>> {
        self.lock_table(table, TableLock::AccessExclusive, Wait::Block)?;
        self.catalog()
            .table(table)
            .cloned()
            .ok_or_else(|| vanished(table))
    }

    /// Adds a column in which rows that do not know it, now or when they arrive, hold `missing`. No row is written.
    ///
    /// If `missing` is NULL although the column has a default, the caller is expected to call [`Self::fill_column`].
    /// See [`Database::start_upkeep`](crate::Database::start_upkeep) for those that arrive later.
    pub fn add_column(
        &self,
        mut column: Column,
        missing: &Value,
        context: &dyn Context,
    ) -> Result<()> {
        self.lock_exclusively(column.table)?;
        let catalog = self.catalog();
        let numbers =
            catalog
                .objects
                .parts(column.table)
                .filter_map(|part| match &part.definition {
                    Some(Definition::Column(column)) => Some(column.number),
                    _ => None,
                });
        let shown = catalog
            .table(column.table)
            .and_then(|table| table.columns.last())
            .map(|last| last.number);
        column.number = numbers.chain(shown).max().unwrap_or(0).saturating_add(1);
        if column.number > COLUMNS_MAX {
            bail!(
                TOO_MANY_COLUMNS,
                "tables can have at most {COLUMNS_MAX} columns"
            );
        }
        // No node can have rows of a table that is still being created.
        let is_shared = self
            .connection
            .0
            .catalog()
            .table(column.table)
            .is_some_and(|table| !table.is_temporary());
        column.storage = Storage {
            missing: if missing.is_null() {
                Vec::new()
            } else {
                cell::to_vec(missing)
            },
            needs_filling: is_shared
                && missing.is_null()
                && (column.default.is_some() || column.identity.is_some()),
            ..Column::new(column.oid, column.table, "", column.data_type.clone()).storage
        };
        let definition = Definition::Column(column);
        self.write_definition(definition.clone())?;
        self.validate(&definition, None, context)
    }

    /// Gives each row its value of a column that has just been added. Any node's own write of the column beats it.
    pub fn fill_column(
        &self,
        table: Oid,
        position: usize,
        value: &mut dyn FnMut(&[Value]) -> Result<Value>,
    ) -> Result<()> {
        let table = self.lock_exclusively(table)?;
        self.rewrite(&self.latest(), &table, position, value)
    }

    pub(super) fn change_column(
        &self,
        mut column: Column,
        old: &Column,
        context: &dyn Context,
    ) -> Result<()> {
        (column.number, column.storage) = (old.number, old.storage.clone());
        let table = self.lock_exclusively(column.table)?;
        let position = table
            .position_of(column.oid)
            .ok_or_else(|| vanished(column.oid))?;
        let (before, definition) = (self.latest(), Definition::Column(column.clone()));
        self.write_definition(definition.clone())?;
        if old.generated.is_some() && column.generated.is_none() {
            self.rewrite(&before, &table, position, &mut |row| {
                Ok(row[position].clone())
            })?;
        }
        self.validate(&definition, Some(&Definition::Column(old.clone())), context)
    }

    /// Changes a column's type to `column.data_type`. `convert` makes the new value from a row as it was. `is_cast`
    /// says that it only casts the column, so that late writes of the old type can be converted as well.
    /// Expressions that use the column must be defined anew afterwards.
    pub fn change_column_type(
        &self,
        mut column: Column,
        is_cast: bool,
        convert: &mut dyn FnMut(&[Value]) -> Result<Value>,
    ) -> Result<()> {
        let table = self.lock_exclusively(column.table)?;
        let position = table
            .position_of(column.oid)
            .ok_or_else(|| vanished(column.oid))?;
        let (old, before) = (&table.columns[position], self.latest());
        (column.number, column.storage) = (old.number, old.storage.clone());
        if !is_cast {
            let storage = &mut column.storage;
            storage.rewrites = storage.rewrites.saturating_add(1);
            storage.cell = cell_id(column.oid, storage.rewrites);
            storage.missing.clear();
            self.erase_cells(&table, old.storage.cell);
        } else if !table.layout.missing[position].is_null()
            && let Ok(missing) = convert(&table.layout.missing)
        {
            column.storage.missing = cell::to_vec(&missing);
        }
        let is_stored = column.generated.is_none();
        self.write_definition(Definition::Column(column))?;
        if is_stored {
            self.rewrite(&before, &table, position, convert)?;
        }
        self.validate_column(old, position, &NoSession)
    }

    /// Writes what `convert` makes of each row of `before`, where the column would not read that anyway.
    fn rewrite(
        &self,
        before: &Snapshot,
        old: &Arc<Table>,
        position: usize,
        convert: &mut dyn FnMut(&[Value]) -> Result<Value>,
    ) -> Result<()> {
        let new = self.lock_exclusively(old.oid)?;
        let (mut scan, mut decoder) = (
            before.scan(old, &Vec::from_iter(0..old.columns.len()))?,
            Decoder::new(&new, &[position]),
        );
        let (mut old_row, mut new_row) = (old.empty_row(), new.empty_row());
        let decides_scope = scopes::deciding_columns(&new) == [position];
        while let Some(row) = scan.next(&mut old_row)? {
            let value = convert(&old_row)?;
            let version = before
                .version(old, row)?
                .expect("the same snapshot has just shown the row");
            decoder.decode(&version, &mut new_row)?;
            let mut changes = Vec::new();
            // A late value that did not fit the old type read as NULL. It is kept, and may fit the new one.
            let stays_null = value.is_null() && old_row[position].is_null();
            if !stays_null && !value.is_identical(&new_row[position]) {
                let cells = (
                    old.columns[position].storage.cell,
                    new.columns[position].storage.cell,
                );
                conversions::push(&mut changes, &version, cells, &value);
                new_row[position] = value;
            }
            if decides_scope {
                self.locate(&new, &new_row, &mut changes)?;
            }
            if !changes.is_empty() {
                self.log(&new, row, version.changed(&mut changes), false)?;
            }
        }
        Ok(())
    }

    pub(super) fn prepare_to_drop(&self, catalog: &Catalog, column: &Column) -> Result<()> {
        let table = catalog
            .table(column.table)
            .ok_or_else(|| vanished(column.table))?;
        if scopes::deciding_columns(table)
            .iter()
            .any(|position| table.columns[*position].oid == column.oid)
        {
            return Err(scopes::still_needed(
                table,
                &format!("column {}", column.name),
            ));
        }
        self.erase_cells(table, column.storage.cell);
        Ok(())
    }

    /// Has the commit erase this cell in all the rows that there are now.
    fn erase_cells(&self, table: &Arc<Table>, cell: ColumnId) {
        let sweep = Sweep {
            table: Arc::clone(table),
            seen: self.latest().stored,
            cell: Some(cell),
        };
        let tick = self.connection.0.take_tick();
        self.state.lock().sweeps.push((tick, sweep));
    }
}
