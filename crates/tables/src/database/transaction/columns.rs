//! Adding, changing and dropping columns, in such a way that a node which knew nothing of it loses
//! no write silently.
//!
//! - A new column's default is kept in its definition, where rows that lack the column find it,
//!   whenever they arrive.
//! - Dropping a column erases the cells that the dropper saw. One that is not erased is a late write,
//!   and is listed. So only a node that has all of the table's rows may drop one.
//! - Changes of type are in `change_type.rs`.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::ColumnId;
use siding_values::{Context, Expr, Result, Volatility, bail, cell};

use super::Transaction;
use super::commit::{Sweep, SweepKind};
use super::copy_records::EarlierCopies;
use super::define::lock_that_admits_readers;
use crate::database::locks::{TableLock, Wait};
use crate::errors::vanished;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::stored::{self, Cells};
use crate::schema::catalog::{Catalog, Column, Definition, Fill, Oid, Storage, Table};
use crate::schema::layout::CellSource;
use crate::schema::{conversions, scopes};

/// PostgreSQL's limit, which counts dropped columns too.
const COLUMNS_MAX: i16 = 1600;

impl Transaction {
    /// The table of a column, and the column's position in it.
    pub(super) fn lock_column(&self, column: &Column) -> Result<(Arc<Table>, usize)> {
        self.lock_table(column.table, TableLock::AccessExclusive, Wait::Block)?;
        let catalog = self.catalog();
        let table = catalog
            .table(column.table)
            .ok_or_else(|| vanished(column.table))?;
        let position = table
            .position_of(column.oid)
            .ok_or_else(|| vanished(column.oid))?;
        Ok((Arc::clone(table), position))
    }

    /// Whether other nodes can have rows of a table. None can while it is still being created.
    pub(super) fn is_shared(&self, table: Oid) -> bool {
        let committed = self.connection.0.catalog();
        committed.table(table).is_some_and(|it| !it.is_temporary())
    }

    /// Adds a column, in which the rows that do not know it, now or when they arrive, take `default`.
    ///
    /// No row is written unless the default is volatile. See
    /// [`Database::start_upkeep`](crate::Database::start_upkeep) for the rows that arrive later then.
    pub fn add_column(
        &self,
        mut column: Column,
        default: Option<&Expr>,
        context: &dyn Context,
    ) -> Result<()> {
        self.lock_table(column.table, TableLock::AccessExclusive, Wait::Block)?;
        let catalog = self.catalog();
        column.number = catalog.last_column_number(column.table).saturating_add(1);
        if column.number > COLUMNS_MAX {
            bail!(
                TOO_MANY_COLUMNS,
                "tables can have at most {COLUMNS_MAX} columns"
            );
        }
        column.storage = Storage::new(column.oid);
        let volatile = default.filter(|it| it.volatility() == Volatility::Volatile);
        if let Some(default) = volatile {
            column.storage.fill = self.is_shared(column.table).then(|| Fill {
                expression: default.clone(),
                settings: context.settings().clone(),
                functions: catalog.digest_of_functions(default),
            });
        } else if let Some(default) = default {
            column.storage.missing = cell::to_vec(&default.eval(&[], context)?);
        }
        let definition = Definition::Column(column.clone());
        self.write_definition(definition.clone())?;
        if let Some(default) = volatile {
            self.keep_author(column.oid, context);
            self.fill_column(&column, default, context)?;
        }
        self.validate(&definition, None, context)
    }

    /// Gives each row its value of a column that has just been added. Any node's own write of the
    /// column beats it.
    fn fill_column(&self, column: &Column, default: &Expr, context: &dyn Context) -> Result<()> {
        let (table, position) = self.lock_column(column)?;
        let column = &table.columns[position];
        self.rewrite_rows(&self.latest(), &table, &[], |_, version, _, changes| {
            let value = default.eval(&[], context)?;
            conversions::push(
                changes,
                version,
                column.storage.cell,
                (&table, column),
                &value,
            )
        })
    }

    pub(super) fn change_column(
        &self,
        mut column: Column,
        old: &Column,
        context: &dyn Context,
    ) -> Result<()> {
        column.number = old.number;
        column.storage = old.storage.clone();
        let (definition, old) = (
            Definition::Column(column.clone()),
            Definition::Column(old.clone()),
        );
        if lock_that_admits_readers(&old, &definition).is_none() {
            self.lock_column(&column)?;
        }
        self.write_definition(definition.clone())?;
        self.validate(&definition, Some(&old), context)
    }

    pub(super) fn prepare_to_drop(&self, catalog: &Catalog, column: &Column) -> Result<()> {
        let table = catalog
            .table(column.table)
            .ok_or_else(|| vanished(column.table))?;
        if scopes::deciding_columns(table)
            .iter()
            .any(|position| table.columns[*position].oid == column.oid)
            || table
                .named_scope()
                .is_some_and(|it| it.column == column.oid)
        {
            return Err(scopes::still_needed(
                table,
                &format!("column {}", column.name),
            ));
        }

        let condition = table.priority.as_ref().and_then(|it| it.condition.as_ref());
        if condition.is_some_and(|sql| crate::schema::catalog::mentions_column(sql, &column.name)) {
            self.set_priority(table, None)?;
        }
        self.drop_from_retention(column)?;
        let position = table
            .position_of(column.oid)
            .ok_or_else(|| vanished(column.oid))?;
        let copies = self.copies_before_drop(column.oid, table)?;
        self.require_cells_in_copies(table, position, copies.clone())?;
        self.sweep_at_commit(
            table,
            &self.latest(),
            SweepKind::EraseDropped(position),
            copies,
        );
        Ok(())
    }

    /// For the drop of a column that a row can have without writing it. Such a late row has no cell there to be listed for. So it
    /// is listed if it has none in a column that was filled from this one, and the rows that were not late are given one.
    fn require_cells_in_copies(
        &self,
        table: &Arc<Table>,
        position: usize,
        earlier: Option<EarlierCopies>,
    ) -> Result<()> {
        let (dropped, layout) = (&table.columns[position], &table.layout);
        let has_unwritten_values = dropped.generated.is_some()
            || dropped.storage.fill().is_some()
            || layout.needs_cell[position]
            || !layout.missing[position].is_null();
        let is_shared = table.is_replicated() && self.is_shared(table.oid) && self.has_peers();
        if !has_unwritten_values || !is_shared {
            return Ok(());
        }
        let own = self.own_copies();
        let copies = own.iter().chain(earlier.as_deref().unwrap_or_default());
        let copies = copies.filter(|it| it.objects.contains(&dropped.oid));
        let mut targets = BTreeSet::from_iter(copies.filter_map(|it| table.position_of(it.target)));
        // Only in a column that was added does every insert write a cell, even for NULL.
        targets.retain(|&it| {
            let column = &table.columns[it];
            let is_plain = column.storage.fill().is_none() && !column.has_been_sum();
            it != position && column.storage.was_added && is_plain && !layout.needs_cell[it]
        });
        if targets.is_empty() {
            return Ok(());
        }

        let latest = self.latest();
        let late = self.writes_after_copy(table.oid, earlier, &latest.stored);
        self.rewrite_rows(&latest, table, &[], |id, version, _, changes| {
            for &target in &targets {
                let (column, missing) = (&table.columns[target], &layout.missing[target]);
                let cell = column.storage.cell;
                if version.cell_value(cell)?.is_some() {
                    continue;
                }
                if let Some(late) = &late
                    && late.has_any(table.key(id), &version.seen()?, &[ColumnId::LOCATION])?
                {
                    continue;
                }
                conversions::push(changes, version, cell, (table, column), missing)?;
            }
            Ok(())
        })?;
        for target in targets {
            let cells = Cells::from([(stored::REPLACES_UNWRITTEN, Vec::new())]);
            self.stage(table.columns[target].oid, cells);
        }
        Ok(())
    }

    /// Has the commit do this to the rows of `rows`, leaving out the late writes among them.
    /// Those include what earlier transactions' `copies` lack.
    pub(super) fn sweep_at_commit(
        &self,
        table: &Arc<Table>,
        rows: &Snapshot,
        kind: SweepKind,
        copies: Option<EarlierCopies>,
    ) {
        let was_used = self.reader.first_uses.lock().contains_key(&table.oid);
        let sweep = Sweep {
            table: Arc::clone(table),
            seen: rows.stored.clone(),
            late: self.late_writes(table.oid, &rows.stored),
            copies,
            was_used,
            kind,
        };
        let tick = self.connection.0.take_tick(0);
        self.state.lock().sweeps.push((tick, sweep));
    }
}

impl Catalog {
    /// The greatest `attnum` that a table has had.
    fn last_column_number(&self, table: Oid) -> i16 {
        let stored = self.columns_ever(table).map(|(column, _)| column.number);
        let shown = self.table(table).and_then(|table| table.columns.last());
        stored
            .chain(shown.map(|last| last.number))
            .max()
            .unwrap_or(0)
    }
}
