//! Inserting, updating and deleting rows, with the checks that need no other row.
//!
//! A merge can leave a row that breaks a constraint. A write that leaves such a row no worse must succeed, so an update
//! answers only for the constraints that the row met before it.

use std::sync::Arc;

use siding_store::{ColumnId, Location, RowId, ScopeId, TableId};
use siding_values::{Category, Context, NoSession, Result, Value, Volatility, bail};

use super::commit::SweepKind;
use super::copy_records::EarlierCopies;
use super::masked_values;
use super::set_aside::Cause;
use super::{LockedRow, Transaction};
use crate::conflicts::hearing::Hearing;
use crate::database::locks::{Mode, RowLock, Subject, TableLock, Wait};
use crate::errors::vanished;
use crate::read::writes::Tick;
use crate::schema::catalog::{ConstraintKind, Oid, ScopeRule, Table};
use crate::schema::keys;
use crate::schema::large::{self, ByteUse, is_unreadable};
use crate::schema::layout::CellSource;
use crate::schema::row_version::{CellList, RowChanges, RowVersion, push_change, read_changes};
use crate::schema::scopes;
use crate::schema::violations::Violation;

/// How the columns of an update came by their values, as far as the values do not tell. Each is a position.
#[derive(Clone, Copy, Default)]
pub struct SetColumns<'a> {
    /// Those that a referential action has set.
    pub by_action: &'a [usize],
    /// Those to which the statement has assigned the values that they had, without reading them.
    pub repeated: &'a [usize],
    /// Those to which it has assigned other values, without reading them.
    pub replaced: &'a [usize],
    /// The sums that it names.
    pub assigned: &'a [usize],
    /// Those of them to which it plainly adds an amount, as `qty = qty - 5` does.
    pub added: &'a [usize],
}

/// A write of one row. An insert has no old values and a delete no new ones.
#[derive(Clone, Copy)]
pub(super) struct Change<'a> {
    pub table: &'a Arc<Table>,
    pub row: RowId,
    pub old: Option<&'a [Value]>,
    pub new: Option<&'a [Value]>,
}

impl Change<'_> {
    /// Whether any of these columns has another value than before.
    pub fn touches(&self, columns: &[usize]) -> bool {
        let Some((old, new)) = self.old.zip(self.new) else {
            return true;
        };
        columns
            .iter()
            .any(|position| !old[*position].is_identical(&new[*position]))
    }

    /// Fails if it changes a part of a unique or foreign key whose other part cannot be read.
    fn require_readable_keys(&self, context: &dyn Context) -> Result<()> {
        let Some(new) = self.new.filter(|new| new.iter().any(large::is_stand_in)) else {
            return Ok(());
        };
        let indexes = self.table.indexes.iter().zip(&self.table.layout.indexes);
        let unique_keys = indexes.filter_map(|(index, it)| index.unique.then_some(&it.inputs));
        let foreign_keys = self.table.foreign_keys().map(|(_, key)| &key.columns);
        for columns in unique_keys.chain(foreign_keys) {
            if self.touches(columns) {
                for position in columns {
                    new[*position].lend_loaded(context)?;
                }
            }
        }
        Ok(())
    }

    /// Whether it changes a key that children could point to.
    pub fn touches_key(&self) -> bool {
        let mut indexes = self.table.indexes.iter().zip(&self.table.layout.indexes);
        indexes.any(|(index, layout)| {
            index.unique && index.predicate.is_none() && self.touches(&layout.inputs)
        })
    }
}

/// Replaces large values that have been stored by lazy ones, so that whatever keeps the rows of a
/// statement, such as its AFTER triggers, does not keep their bytes. Keys stay as they are.
fn let_go_of_bytes(table: &Table, values: &mut [Value], stand_ins: Vec<(usize, Value)>) {
    for (position, stand_in) in stand_ins {
        if table.columns[position].storage.byte_use != ByteUse::Always {
            values[position] = stand_in;
        }
    }
}

/// An application that writes back what it read has not changed a large value, so `new` gets the old
/// one. But if that is lost or damaged here, the same bytes are its repair. An ordinary value travels
/// only with its cell, and must then be written like any other. Returns the positions of those.
fn reuse_large_values(
    old: &[Value],
    new: &mut [Value],
    context: &dyn Context,
) -> Result<Vec<usize>> {
    let mut restored = Vec::new();
    for (position, (old, new)) in old.iter().zip(new).enumerate() {
        if !old.is_lazy() || !old.is_identical(new) {
            continue;
        }
        if !large::would_restore(old, new) {
            new.clone_from(old);
            continue;
        }
        match new.load(context) {
            Ok(bytes) if large::resupply(old, &bytes)? => new.clone_from(old),
            Ok(bytes) => {
                *new = bytes;
                restored.push(position);
            }
            // It is another row's equal value, and the statement has no bytes either.
            Err(error) if is_unreadable(&error) => new.clone_from(old),
            Err(error) => return Err(error),
        }
    }
    Ok(restored)
}

/// Adds the session's settings to a row's changes, for each CHECK that the row may meet only under them.
fn keep_settings(
    table: &Table,
    values: &[Value],
    is_written: impl Fn(&[usize]) -> bool,
    context: &dyn Context,
    changes: &mut Vec<u8>,
) {
    for check in &table.layout.checks {
        if is_written(&check.inputs)
            && let Some((cell, settings)) = check.cell_for_settings(values, context)
            && read_changes(changes).all(|(written, _)| written != cell)
        {
            crate::schema::row_version::push_change(changes, cell, |out| out.extend(settings));
        }
    }
}

impl Transaction {
    /// Inserts a row, given as one value of the right type for each column, and fills in its generated columns.
    /// `context` evaluates CHECK constraints. Afterwards the large values may be lazy.
    pub fn insert(
        &self,
        table: &Arc<Table>,
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<RowId> {
        self.unless_restored(table.oid, self.complete(table, None, values, context))?;
        let mut location = self.under_former_parent(table, values)?;
        if location.is_none() {
            location = self.place_of_restored_row(table, values)?;
        }
        self.insert_completed(table, values, location, context)
    }

    /// The rest of [`Self::insert`]. A row that its table's rule cannot place needs a `location`.
    pub(super) fn insert_completed(
        &self,
        table: &Arc<Table>,
        values: &mut [Value],
        mut location: Option<Location>,
        context: &dyn Context,
    ) -> Result<RowId> {
        let mut changes = RowChanges {
            cells: Vec::with_capacity(256),
            blobs: Vec::new(),
        };
        match location {
            Some(given)
                if table.scope == ScopeRule::Global || scopes::has_null_scope(table, values) =>
            {
                super::private_rows::push_private_location(&mut changes.cells, given.scope)
            }
            Some(given) => push_change(&mut changes.cells, ColumnId::LOCATION, |out| {
                out.extend(given.encode())
            }),
            None => location = self.locate(table, values, &mut changes.cells)?,
        }
        let mut stand_ins = Vec::new();
        for &(_, position) in &table.layout.cells {
            // Where no cell reads as NULL, a NULL needs none.
            if !values[position].is_null() || !table.is_null_if_missing(position) {
                let stand_in = changes.store(table, position, &values[position])?;
                stand_ins.extend(stand_in.map(|value| (position, value)));
            }
        }
        keep_settings(table, values, |_| true, context, &mut changes.cells);
        let version = RowVersion::default().changed_with_blobs(changes);
        const UNKNOWN: ScopeId = ScopeId(1);
        let scope = match location {
            Some(location) => location.scope,
            None => self.likely_scope(table, values)?.unwrap_or(UNKNOWN),
        };
        let scope = self.scope_of_new_row(table, values, scope)?;
        let row = self
            .database()
            .store()
            .new_row_id(TableId(table.oid), scope);
        let change = Change {
            table,
            row,
            old: None,
            new: Some(values),
        };
        if let Some(mut load) = self.take_load(table) {
            load.claim_keys(self, change, context)?;
            self.record(change, version)?;
            self.go_on_with(load);
        } else {
            self.claim_keys(change, context)?;
            self.record(change, version)?;
        }
        let_go_of_bytes(table, values, stand_ins);
        Ok(row)
    }

    /// Gives a row new values, as [`Self::insert`] takes them. Only those that differ are written.
    pub fn update(
        &self,
        table: &Arc<Table>,
        row: &LockedRow,
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<()> {
        self.update_columns(table, row, values, SetColumns::default(), context)
    }

    /// The same, where more is known of the columns that were `set`.
    pub fn update_columns(
        &self,
        table: &Arc<Table>,
        row: &LockedRow,
        values: &mut [Value],
        set: SetColumns,
        context: &dyn Context,
    ) -> Result<()> {
        row.require_layout_of(table)?;
        // A trigger or cascade may have written the row since it was locked. Its changes to other columns stand.
        if let Some(write) = self
            .own_write(table, row.id)
            .filter(|write| Some(write.tick) != row.tick)
        {
            let newer = LockedRow::new(table, row.id, write.version()?, Some(write.tick))?;
            for (position, value) in values.iter_mut().enumerate().take(row.values.len()) {
                if value.is_identical(&row.values[position])
                    && !value.is_identical(&newer.values[position])
                {
                    value.clone_from(&newer.values[position]);
                }
            }
            return if write.deleted {
                Ok(())
            } else {
                self.update_columns(table, &newer, values, set, context)
            };
        }

        let restored = reuse_large_values(&row.values, values, context)?;
        self.complete(table, Some(row), values, context)?;
        if let Some(write) = self.own_write(table, row.id)
            && Some(write.tick) != row.tick
        {
            // A function in a CHECK has written the row, and this write would replace that one.
            bail!(
                TRIGGERED_DATA_CHANGE_VIOLATION,
                "tuple to be updated was already modified by an operation triggered by the current command"
            );
        }
        let change = Change {
            table,
            row: row.id,
            old: Some(&row.values),
            new: Some(values),
        };
        if set.by_action.is_empty() {
            self.allow_update_in_period(change, &row.version)?;
        }
        let (mut changes, mut stand_ins) = (RowChanges::default(), Vec::new());
        if change.touches(scopes::deciding_columns(table)) {
            let location = self.locate(table, values, &mut changes.cells)?;
            self.allow_change_of_null_scope(table, &row.version, values, location)?;
            let mut masked = masked_values::masked_columns(table);
            masked.retain(|it| !change.touches(&[*it]) && !restored.contains(it));
            let owner = row.version.owner(table, row.id);
            masked_values::replace(table, (&owner, &row.version), &masked, values, &mut changes)?;
            self.forget_parents();
        }
        for &(_, position) in table
            .layout
            .cells
            .iter()
            .filter(|(_, position)| change.touches(&[*position]) || restored.contains(position))
        {
            let stand_in = changes.store(table, position, &values[position])?;
            stand_ins.extend(stand_in.map(|value| (position, value)));
        }
        if changes.cells.is_empty() {
            self.note_saved_unchanged(row.id);
        } else if row.version.base.is_some() {
            let cell = |position: &usize| table.columns[*position].storage.cell;
            // Any number may be a sum by the time of the commit.
            let is_number =
                |it: &&usize| table.columns[**it].data_type.base().category() == Category::Numeric;
            let sums = set.replaced.iter().filter(is_number);
            CellList::REPEATED.extend(
                &row.version,
                set.repeated.iter().map(cell),
                &mut changes.cells,
            );
            CellList::SET.extend(&row.version, sums.map(cell), &mut changes.cells);
        }
        let is_written = |inputs: &[usize]| change.touches(inputs);
        keep_settings(table, values, is_written, context, &mut changes.cells);
        // No other node can have written a row that is new.
        for choice in table
            .layout
            .choices
            .iter()
            .filter(|_| row.version.base.is_some())
        {
            let written = read_changes(&changes.cells).find(|(cell, _)| *cell == choice.column);
            match written.map(|(_, value)| value.to_vec()) {
                Some(_) if set.by_action.contains(&choice.position) => {
                    choice.overrule(&row.version.seen()?, &mut changes.cells)
                }
                Some(value) => choice.choose(&value, &mut changes.cells),
                None => {}
            }
        }
        self.lock_for_writing(change, &row.version)?;
        change.require_readable_keys(context)?;
        let [old, new] = [&row.values[..], values].map(large::without_stand_ins);
        let change = Change {
            old: Some(&old),
            new: Some(&new),
            ..change
        };
        self.claim_keys(change, context)?;
        let cause = match set.by_action {
            [] => Cause::Statement,
            _ => Cause::ReferentialAction,
        };
        self.delete_duplicates(change, cause)?;
        let version = self.version_to_update(row, set, &changes.cells)?;
        if version.base.is_some() {
            self.note_held_row(table.key(row.id));
        }
        self.record(change, version.changed_with_blobs(changes))?;
        let_go_of_bytes(table, values, stand_ins);
        Ok(())
    }

    pub fn delete(&self, table: &Arc<Table>, row: &LockedRow) -> Result<()> {
        row.require_layout_of(table)?;
        if let Some(write) = self
            .own_write(table, row.id)
            .filter(|write| Some(write.tick) != row.tick)
        {
            let newer = LockedRow::new(table, row.id, write.version()?, Some(write.tick))?;
            return if write.deleted {
                Ok(())
            } else {
                self.delete(table, &newer)
            };
        }
        let change = Change {
            table,
            row: row.id,
            old: Some(&row.values),
            new: None,
        };
        self.delete_duplicates(change, Cause::Statement)?;
        self.delete_alone(table, row)
    }

    /// For a `row` that the transaction has not written since it was locked.
    pub(super) fn delete_alone(&self, table: &Arc<Table>, row: &LockedRow) -> Result<()> {
        let old = large::without_stand_ins(&row.values);
        let change = Change {
            table,
            row: row.id,
            old: Some(&old),
            new: None,
        };
        self.lock_for_writing(change, &row.version)?;
        self.record(change, row.version.clone())
    }

    /// Deletes every row. The caller sees to foreign keys.
    pub fn truncate(&self, table: Oid) -> Result<()> {
        self.require_no_closed_rows(table)?;
        self.state.lock().copies.thinned.insert(table);
        self.remove_rows(table, self.copy_before_truncate(table))
    }

    /// The same, leaving the writes that earlier transactions' `copies` lack.
    pub(super) fn remove_rows(&self, table: Oid, copies: Option<EarlierCopies>) -> Result<()> {
        // REFRESH CONCURRENTLY must let readers in. The other statements that empty a view have locked those out already.
        let is_view = (self.catalog().table(table)).is_some_and(|it| it.materialized.is_some());
        let mode = if is_view {
            TableLock::Exclusive
        } else {
            TableLock::AccessExclusive
        };
        self.lock_table(table, mode, Wait::Block)?;
        let table = self
            .catalog()
            .table(table)
            .cloned()
            .ok_or_else(|| vanished(table))?;
        self.connection
            .0
            .write(&table, |log, tick| log.truncate(tick))?;
        self.forget_parents();
        if let Some(participant) = &self.state.lock().participant {
            participant.footprint.lock().write(table.oid, None);
        }
        self.sweep_at_commit(&table, &self.latest(), SweepKind::Delete, copies);
        Ok(())
    }

    /// Fills in generated columns, and checks NOT NULL and CHECK constraints.
    pub(super) fn complete(
        &self,
        table: &Table,
        old: Option<&LockedRow>,
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<()> {
        // A large value that is written is read for its copy anyway. Here that may fail.
        let mut has_kept_large_value = false;
        for (position, value) in values.iter_mut().enumerate() {
            if !value.is_lazy() {
                continue;
            }
            if old.is_some_and(|old| old.values[position].is_identical(value)) {
                has_kept_large_value = true;
            } else if !large::is_awaited(value) {
                *value = value.load(context)?;
            }
        }
        // What held for a large value holds still, or else the row is listed already.
        let is_settled = |inputs: &[usize], values: &[Value]| {
            let is_kept =
                |it: &usize| old.is_some_and(|old| old.values[*it].is_identical(&values[*it]));
            inputs.iter().any(|it| values[*it].is_lazy()) && inputs.iter().all(is_kept)
        };

        for (position, column) in table.columns.iter().enumerate() {
            if let Some(generated) = &column.generated {
                let was_listed = || {
                    let before = old.map(|old| generated.bound.eval(&old.values, &NoSession));
                    matches!(before, Some(Err(error)) if !is_unreadable(&error))
                };
                let stand_in = old.map(|old| &old.values[position]);
                let stand_in = stand_in.filter(|it| large::is_stand_in(it));
                values[position] = match generated.bound.eval(values, &NoSession) {
                    Err(error) if is_unreadable(&error) => {
                        has_kept_large_value = true;
                        stand_in.ok_or(error)?.clone()
                    }
                    Err(_) if was_listed() => Value::Null,
                    outcome => outcome?,
                };
            }
        }
        for (position, column) in table.columns.iter().enumerate() {
            if column.not_null
                && values[position].is_null()
                && old.is_none_or(|old| !old.values[position].is_null())
            {
                return Err(Violation {
                    catalog: &self.catalog(),
                    table,
                }
                .null(position, values, context));
            }
        }
        for constraint in &table.constraints {
            let ConstraintKind::Check(condition) = &constraint.kind else {
                continue;
            };
            if has_kept_large_value
                && constraint.validated
                && condition.bound.volatility() == Volatility::Immutable
                && is_settled(&condition.bound.columns(), values)
            {
                continue;
            }
            let was_listed = || {
                let check = table
                    .layout
                    .checks
                    .iter()
                    .find(|check| check.name == constraint.name);
                let Some((check, old)) = check.zip(old) else {
                    return Ok(false);
                };
                let is_unknown = |input: &usize| large::is_stand_in(&old.values[*input]);
                if check.inputs.iter().any(is_unknown) {
                    return Ok(false);
                }
                // A row may be listed only for want of this session's settings.
                let outcome = condition.bound.eval(&old.values, context);
                if outcome.is_ok_and(|result| result.as_bool() != Some(false)) {
                    return Ok(false);
                }
                Hearing::new(&self.latest()).lists(check, &old.values, &old.version.seen()?)
            };
            match condition
                .bound
                .eval(values, context)
                .map(|result| result.as_bool() == Some(false))
            {
                Ok(false) => {}
                Err(error) if is_unreadable(&error) => return Err(error),
                _ if was_listed()? => {}
                Ok(true) => {
                    return Err(Violation {
                        catalog: &self.catalog(),
                        table,
                    }
                    .check(constraint, values, context));
                }
                Err(error) => return Err(error),
            }
        }
        for (index, layout) in table.indexes.iter().zip(&table.layout.indexes) {
            if has_kept_large_value && is_settled(&layout.inputs, values) {
                continue;
            }
            if let Err(error) = index.evaluate(values)
                && (is_unreadable(&error)
                    || old.is_none_or(|old| index.evaluate(&old.values).is_ok()))
            {
                return Err(error);
            }
        }
        Ok(())
    }

    /// Adds the row's location to `changes`, and gives it unless a parent decides.
    pub(super) fn locate(
        &self,
        table: &Table,
        values: &[Value],
        changes: &mut Vec<u8>,
    ) -> Result<Option<Location>> {
        if let Some(position) = scopes::deciding_columns(table)
            .iter()
            .find(|position| values[**position].is_null())
            && !table.scope_options.nulls_everywhere
        {
            return Err(Violation {
                catalog: &self.catalog(),
                table,
            }
            .null_scope(*position));
        }
        let location = match table.scope {
            _ if scopes::has_null_scope(table, values) => Some(Location::GLOBAL),
            ScopeRule::Global => Some(Location::GLOBAL),
            ScopeRule::Local => Some(Location::of(ScopeId::LOCAL)),
            ScopeRule::Depots | ScopeRule::LOST_COLUMN => Some(scopes::depots_location(
                &self.database().store().snapshot(),
                table,
            )?),
            ScopeRule::Column(position) => Some(scopes::held_location(
                &self.database().store().snapshot(),
                table,
                position,
                &values[position],
            )?),
            ScopeRule::Parent(_) if scopes::keys(table).next().is_none() => {
                return Err(scopes::parent_gone(table));
            }
            // The parent may yet be inserted or moved, so this waits for the commit.
            ScopeRule::Parent(_) => None,
        };
        push_change(changes, ColumnId::LOCATION, |out| {
            out.extend(location.iter().flat_map(|location| location.encode()))
        });
        Ok(location)
    }

    /// Makes those wait who need the row's old keys to be gone, or to stay.
    fn lock_for_writing(&self, change: Change, version: &RowVersion) -> Result<()> {
        if version.base.is_none() || self.is_private(change.table) {
            return Ok(());
        }
        let mode = if change.new.is_none() || change.touches_key() {
            RowLock::Update
        } else {
            RowLock::NoKeyUpdate
        };
        self.acquire(Subject::Row(change.row), mode, Wait::Block)?;
        self.acquire(Subject::Row(change.row), Mode::WRITTEN, Wait::Block)
            .map(drop)
    }

    fn record(&self, change: Change, version: RowVersion) -> Result<()> {
        self.require_open(change, &version)?;
        self.require_unlisted(change, &version)?;
        self.note_written_row(change);
        let catalog = self.catalog();
        let version = self.with_marks(&catalog, change, version)?;
        let version = self.with_meant_parents(&catalog, change, version)?;
        let version = self.with_parents(&catalog, change, version)?;
        let tick = self.log(change.table, change.row, version, change.new.is_none())?;
        self.queue_checks(&catalog, change, tick)?;
        let Some(participant) = self.state.lock().participant.clone() else {
            return Ok(());
        };
        let (mut footprint, mut key) = (participant.footprint.lock(), Vec::new());
        footprint.write(
            change.table.oid,
            Some(&keys::flaw(change.table.key(change.row))),
        );
        footprint.cover(
            change.table.oid,
            change.table.indexes.iter().map(|it| it.oid),
        );
        for values in change.old.into_iter().chain(change.new) {
            for index in &change.table.indexes {
                index.for_each_key(values, &mut key, |key| {
                    footprint.write(change.table.oid, Some(key))
                });
            }
        }
        Ok(())
    }

    pub(super) fn log(
        &self,
        table: &Arc<Table>,
        row: RowId,
        mut version: RowVersion,
        deleted: bool,
    ) -> Result<Tick> {
        version.hold_blobs(table, row)?;
        if !self.reader.first_uses.lock().contains_key(&table.oid) {
            self.reader.note_use(table, &self.stored());
        }
        self.connection
            .0
            .write(table, |log, tick| log.push(row, tick, version, deleted))
    }
}
