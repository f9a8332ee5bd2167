//! What changes of the schema since a transaction mean for its undo.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{BlobRef, ColumnId, HistoryEntry, HistoryValue, Operation, RowId};
use siding_values::{Coercion, Context, Result, Type, Value, cell};

use super::shortfalls::Shortfall;
use super::{Undo, values};
use crate::errors::from_store;
use crate::schema::catalog::{Column, Oid, Table, stored};
use crate::schema::row_version::push_change;

/// A dropped column whose place another may have taken.
struct Replaced {
    /// All that it has had its values in.
    cells: Vec<ColumnId>,
    last_cell: ColumnId,
    /// Whether a row that lacked `last_cell` at the time of the transaction would have had a value in it at the drop.
    had_value_without_cell: bool,
}

impl Replaced {
    fn has_lost_value_of(&self, entry: &HistoryEntry) -> bool {
        let null = cell::to_vec(&Value::Null);
        let is_changed = |it: &HistoryValue| {
            let [old, new] = [&it.old, &it.new].map(|side| side.as_deref().unwrap_or(&null));
            old != new || self.had_value_without_cell && it.old != it.new && it.old.is_none()
        };
        let mut own = (entry.values.iter()).filter(|it| self.cells.contains(&it.column));
        match entry.operation {
            Operation::Update => own.any(is_changed),
            Operation::Delete => {
                own.any(is_changed)
                    || self.had_value_without_cell && !values::has_old(entry, self.last_cell)
            }
            _ => false,
        }
    }
}

impl Undo<'_> {
    /// Notes the tables and columns that the transaction has dropped. Their values cannot come back, and what it wrote may be
    /// their only copy. This goes by the schema, since only the history of its own depot says who erased them.
    pub(super) fn note_drops(&mut self) -> Result<()> {
        let (catalog, latest) = (self.by.catalog(), self.by.latest());
        let has_dropped = |oid: Oid| -> Result<bool> {
            if !catalog.objects.get(oid).is_some_and(|it| it.is_dropped()) {
                return Ok(false);
            }
            let definition = latest
                .stored
                .document(stored::key(oid))
                .map_err(from_store)?;
            let has_written = |cell| {
                (definition.cell(cell))
                    .is_some_and(|it| it.version.transaction() == self.transaction)
            };
            Ok(has_written(stored::DROPPED) && !has_written(ColumnId::LOCATION))
        };
        for table in catalog
            .objects
            .tables()
            .filter(|it| it.materialized.is_none())
        {
            if has_dropped(table.oid)? {
                self.shortfalls.dropped.push(table.name.clone());
                continue;
            }
            for (column, _) in catalog.columns_ever(table.oid) {
                if has_dropped(column.oid)? {
                    self.shortfalls
                        .dropped
                        .push(format!("{}.{}", table.name, column.name));
                }
            }
        }
        Ok(())
    }

    /// Notes the rows in which the transaction changed a column that has been dropped, if another may be its copy.
    pub(super) fn note_replaced_columns(&mut self, entries: &[HistoryEntry]) -> Result<()> {
        let mut replaced = BTreeMap::new();
        for table in BTreeSet::from_iter(entries.iter().map(|it| it.key.table)) {
            replaced.insert(table, self.replaced_columns(table.0)?);
        }
        for entry in entries {
            if (replaced[&entry.key.table].iter()).any(|it| it.has_lost_value_of(entry)) {
                self.shortfalls.note(Shortfall::ReplacedColumn, entry.key);
            }
        }
        Ok(())
    }

    /// The dropped columns that are older than one which the table still has.
    fn replaced_columns(&self, table: Oid) -> Result<Vec<Replaced>> {
        let (catalog, latest) = (self.by.catalog(), self.by.latest());
        let (mut live, mut dropped, mut births) = (Vec::new(), Vec::new(), Vec::new());
        for (column, is_dropped) in catalog.columns_ever(table) {
            let definition = latest
                .stored
                .document(stored::key(column.oid))
                .map_err(from_store)?;
            let creator = definition.cell(ColumnId::LOCATION).map(|it| it.version);
            let columns = if is_dropped { &mut dropped } else { &mut live };
            let drop = definition.cell(stored::DROPPED);
            let dropped_at = drop.map_or(u64::MAX, |it| it.version.time.micros);
            births.push((column.number, creator.map_or(0, |it| it.time.micros)));
            columns.push((column, creator, dropped_at));
        }
        dropped.retain(|(old, creator, _)| {
            live.iter()
                .any(|it| it.0.number > old.number && it.1 != *creator)
        });
        let replaced = dropped.into_iter().map(|(column, creator, dropped_at)| {
            // One that came after the transaction matters only if a younger column can have been filled from it.
            let may_matter = creator.is_none_or(|it| it.time.micros <= self.applied_at)
                || (births.iter()).any(|(number, at)| *number > column.number && *at <= dropped_at);
            let was_there = dropped_at >= self.applied_at && may_matter;
            let cells = column.storage.history.cells(column.oid);
            let is_null_without_cell = column.generated.is_none()
                && column.storage.fill.is_none()
                && column.read_missing().is_some_and(|it| it.is_null());
            Replaced {
                cells: cells.map(|(cell, _)| cell).collect(),
                last_cell: column.storage.cell,
                had_value_without_cell: was_there && !is_null_without_cell,
            }
        });
        Ok(replaced.collect())
    }

    /// Gives `row`, which has just come back with its values as they read, the late cells that it had. They are listed again.
    pub(super) fn restore_late_cells(
        &mut self,
        table: &Arc<Table>,
        row: RowId,
        delete: &HistoryEntry,
    ) -> Result<()> {
        let mut changes = Vec::new();
        for column in &table.columns {
            match values::late_cell(column, delete) {
                // The file belongs to the old row.
                Some(bytes) if BlobRef::decode(bytes).is_some() => {
                    self.shortfalls.note(Shortfall::ChangedType, delete.key)
                }
                Some(bytes) => {
                    push_change(&mut changes, column.storage.cell, |out| out.extend(bytes))
                }
                None => {}
            }
        }
        if !changes.is_empty() {
            let version = self.by.latest().version(table, row)?.unwrap_or_default();
            self.by
                .log(table, row, version.changed(&mut changes), false)?;
            self.list_violations();
        }
        Ok(())
    }

    /// A statement's values meet their domains as they are cast. An old value may be from before one of the constraints.
    pub(super) fn check_domain(&self, column: &Column, value: &Value) -> Result<()> {
        if value.is_lazy() || column.generated.is_some() {
            return Ok(());
        }
        check_domains_in(value, &column.data_type, self.context)
    }
}

/// Checks the domain that `ty` is, and those of its elements and fields.
fn check_domains_in(value: &Value, ty: &Type, context: &dyn Context) -> Result<()> {
    if let (Some(array), Some(element)) = (value.as_array(), ty.element()) {
        for part in array.elements() {
            check_domains_in(part, &element, context)?;
        }
    } else if let (Some(record), Some(fields)) = (value.as_record(), ty.fields()) {
        for (part, field) in record.values.iter().zip(fields) {
            check_domains_in(part, &field.ty, context)?;
        }
    }
    if ty.as_domain().is_some() {
        (value.clone()).cast(ty.base(), ty, Coercion::Assignment, context)?;
    }
    Ok(())
}
