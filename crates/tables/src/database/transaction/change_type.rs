//! `ALTER TYPE`: choosing how the column is converted, and converting what must be converted now.
//!
//! `schema/type_history.rs` tells what is stored. Unless the type is only widened, every row is read and converted
//! here, since a value that does not convert must fail the statement. But a row is written only if
//! reading it afterwards would not give that result anyway.

use std::sync::Arc;

use siding_store::{ColumnId, RowId};
use siding_values::{
    Category, Context, Expr, ExprKind, Result, Type, Value, Volatility, builtins, cell, error,
};

use super::commit::SweepKind;
use super::{Copying, Flow, Transaction};
use crate::errors::vanished;
use crate::read::set_aside::HiddenRows;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::{Catalog, Column, Definition, Oid, Table};
use crate::schema::keys::Reference;
use crate::schema::large::{ByteUse, Owner};
use crate::schema::layout::{CellSource, Decoder};
use crate::schema::row_version::{RowChanges, RowVersion};
use crate::schema::sources::stored_inputs;
use crate::schema::survival::{Scrutiny, is_hash, is_text, keeps_all};
use crate::schema::type_history::{Environment, Formula, Method};
use crate::schema::witness::Witness;
use crate::schema::{conversions, policies, scopes};

/// How a column's new values are made from the rows as they were.
pub struct Using {
    /// It can be assigned to the new type.
    pub expression: Expr,
    /// Its SQL, with a fixed name for the column itself. `None` if it only casts to the new type.
    pub sql: Option<String>,
}

/// Why a migration relies on the values of a column that it does not change.
enum Reliance<'a> {
    /// It computes this cell of another column from them, as they are in this snapshot.
    Input(ColumnId, &'a Snapshot),
    /// They point to a key that it converts by this formula.
    ForeignKey(Formula),
}

impl Transaction {
    /// Changes a column's type to `column.data_type`. Expressions that use the column must be defined
    /// anew afterwards. The foreign keys that are `postponed` are not checked, since another of their columns changes next.
    pub fn change_column_type(
        &self,
        mut column: Column,
        using: Using,
        postponed: &[Oid],
        context: &dyn Context,
    ) -> Result<()> {
        let (table, position) = self.lock_column(&column)?;
        let old = &table.columns[position];
        let is_bytea = old.data_type.base().is(&Type::BYTEA);
        if old.is_attachment && is_bytea && old.generated.is_none() {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "cannot change the type of column \"{}\", which is an attachment", old.name
            );
            return Err(error.with_hint("Add a column of the new type, and copy the values to it."));
        }
        if old.has_been_sum() && !only_widens(&using.expression, position, &column.data_type) {
            return Err(policies::only_widening(old));
        }
        let (old_catalog, before) = (self.catalog(), self.latest());
        let assign = |to: &Type| using.expression.clone().assign_to(&old.name, to, context);
        // A late value that breaks a domain's constraint is kept and listed, like any other that does.
        let unchecked = assign(column.data_type.base())?;
        let checked = assign(&column.data_type)?;

        let is_stored = column.generated.is_none();
        let method = if is_stored {
            choose_method(&table, position, &unchecked, context)
        } else {
            Method::Relabel
        };
        let is_rewrite = matches!(method, Method::Rewrite { .. });
        if is_rewrite {
            // Its new value would not be converted, and so be erased with the old cell.
            before.require_written_rows(&table)?;
            self.sweep_at_commit(&table, &before, SweepKind::EraseConverted(position), None);
        }
        let formula = using.sql.map(|sql| stable_hash(&sql) as Formula);
        column.number = old.number;
        column.storage = old.storage.clone();
        column.storage.history = old.storage.history.then(
            (&old.data_type, &column.data_type),
            formula,
            method,
            None,
            context.transaction_time(),
        );
        let new_cell = column.storage.history.cell(column.oid);
        let is_widening = formula.is_none()
            && column.is_widening_of(old)
            && only_casts_directly(&unchecked)
            && !scopes::deciding_columns(&table).contains(&position);
        self.write_definition(Definition::Column(column))?;
        if is_widening {
            return self.convert_first_keys(&before, &table, old);
        }

        // A wider type reads a sum as it is. To write the total would count its additions twice.
        if is_stored && !old.has_been_sum() {
            self.convert_rows((&old_catalog, &before), &table, position, &checked, context)?;
        }
        self.convert_first_keys(&before, &table, old)?;
        if is_rewrite {
            for input in other_inputs(&table, position, &unchecked) {
                let source = [(table.columns[input].oid, table.oid)];
                self.note_copying(&Copying {
                    copied: Flow::all(source, old.oid).collect(),
                    ..Copying::default()
                });
                self.fence(
                    &table.columns[input],
                    Reliance::Input(new_cell, &before),
                    context,
                )?;
            }
        }
        if let Some(formula) = formula {
            self.fence_children(old, formula, context)?;
        }
        self.validate_column(old, position, postponed, context)
    }

    /// Writes what `convert` makes of each row of `before`, where the column would not read that anyway.
    fn convert_rows(
        &self,
        (old_catalog, before): (&Catalog, &Snapshot),
        old: &Arc<Table>,
        position: usize,
        convert: &Expr,
        context: &dyn Context,
    ) -> Result<()> {
        let old_column = &old.columns[position];
        let (new, new_position) = self.lock_column(old_column)?;
        let new_column = &new.columns[new_position];
        let decides_scope = scopes::deciding_columns(&new) == [new_position];
        let mut decoder = Decoder::new(&new, &[new_position]);
        let mut new_row = new.empty_row();
        let (from, to) = (old_column.storage.cell, new_column.storage.cell);
        let is_mask = new.is_replicated() && convert.any(&mut is_hash);
        let mut witnessed = other_inputs(old, position, convert);
        if !self.is_shared(old.oid) {
            witnessed.clear();
        }
        let all = Vec::from_iter(0..old.columns.len());
        let catalog = self.catalog();
        let (mut hidden, now) = (HiddenRows::new(before, old), self.latest());
        self.rewrite_rows(before, old, &all, |id, version, old_row, changes| {
            let owner = version.owner(old, id);
            // Converting the NULL that stands in for a value would overwrite the value.
            if old_row[position].is_null() && !has_value(old_column, &owner, version)? {
                return Ok(());
            }
            let value = match convert.eval(old_row, context) {
                // It stays in its cell, and is listed as a late value that does not fit would be.
                Err(_) if from == to && hidden.has(id)? => return Ok(()),
                value => value?,
            };
            let stored = version
                .cell_value(from)?
                .filter(|_| from == to)
                .unwrap_or_default();
            // It was late for an earlier migration, and is listed only for as long as its cell stays as it is.
            let is_listed = old_column.loses_part(&stored)
                || from == to && old_column.is_late_for_earlier_cut_in(version)?;
            decoder.decode(id, version, &mut new_row)?;
            let reads_the_same = value.is_identical(&new_row[new_position])
                && (!value.is_null() || has_value(new_column, &owner, version)?);
            // Even so, it must beat what another node makes of an older write of the cell.
            let has_moved = from != to && version.cell_value(from)?.is_some();
            // Left as it is, it would pass for late. And what a mask hides would go to whoever gains the row.
            let is_lost = (is_mask || new_column.loses_part(&stored))
                && version.cell_value(from)?.is_some()
                && !old_column.is_behind_fence_in(version)?;
            if !is_listed && (!reads_the_same || has_moved || is_lost) {
                conversions::push(changes, version, from, (&new, new_column), &value)?;
                new_row[new_position] = value;
            }
            if !witnessed.is_empty() {
                let read = witnessed.iter().map(|input| old_row[*input].load(context));
                let read = read.collect::<Result<Vec<_>>>()?;
                for (cell, bytes) in Witness::of(to).cells(read.iter()) {
                    conversions::push_cell(&mut changes.cells, version, (cell, cell), &bytes);
                }
            }
            if decides_scope
                && (has_scope(old_catalog, before, old, old_row)?
                    || has_scope(&catalog, &now, &new, &new_row)?)
            {
                self.locate(&new, &new_row, &mut changes.cells)?;
            }
            Ok(())
        })
    }

    /// When a key is converted by a formula, a late child's value may be the new key of another row.
    fn fence_children(&self, key: &Column, formula: Formula, context: &dyn Context) -> Result<()> {
        let uses = key.storage.history.uses_of(formula) + 1;
        let catalog = self.catalog();
        for child in catalog.columns_ever_pointing_to(key) {
            let (table, position) = (catalog.table(child.table))
                .and_then(|it| Some((it, it.position_of(child.oid)?)))
                .ok_or_else(|| vanished(child.oid))?;
            for input in stored_inputs(&table.columns, &[position]) {
                let input = &table.columns[input];
                let was_converted_first = input.storage.history.uses_of(formula) >= uses;
                if !was_converted_first && input.oid != key.oid {
                    self.fence(input, Reliance::ForeignKey(formula), context)?;
                }
            }
        }
        Ok(())
    }

    /// Has the writes of a column that this node has not seen listed. See [`Method::Fence`].
    fn fence(&self, column: &Column, reliance: Reliance, context: &dyn Context) -> Result<()> {
        if !self.is_shared(column.table) {
            return Ok(());
        }
        let (table, position) = self.lock_column(column)?;
        let old = &table.columns[position];
        let (lifted_by, reader, before) = match reliance {
            Reliance::Input(reader, read) => {
                (None, Some(reader), self.overlay(read.stored.clone()))
            }
            Reliance::ForeignKey(formula) => (Some(formula), None, self.latest()),
        };
        let mut new = old.clone();
        new.storage.history = old.storage.history.then(
            (&old.data_type, &old.data_type),
            lifted_by,
            Method::Fence,
            reader,
            context.transaction_time(),
        );
        self.write_definition(Definition::Column(new.clone()))?;
        let fence = new.storage.history.last_step();
        let fence = fence.filter(|fence| fence.is_input_fence());
        let mark_cell = fence.map(|fence| new.read_mark_cell(fence));
        let cell = old.storage.cell;
        self.rewrite_rows(&before, &table, &[position], |id, version, row, changes| {
            // To write a sum's total would count its additions twice, so it gets only marks.
            if let Some(fence) = fence.filter(|_| version.base.is_some() && new.has_been_sum()) {
                for (mark, bytes) in new.marks_of_sum(fence, &version.seen()?).iter().flatten() {
                    conversions::push_cell(&mut changes.cells, version, (*mark, *mark), bytes);
                }
                return Ok(());
            }
            if let Some(bytes) = version.cell_value(cell)? {
                let value = old.read(&version.owner(&table, id), &bytes, ByteUse::Always)?;
                if value.is_none()
                    || old.loses_part(&bytes)
                    || old.is_late_for_earlier_cut_in(version)?
                    || old.is_behind_fence_in(version)?
                {
                    return Ok(());
                }
                conversions::push(changes, version, cell, (&table, &new), &row[position])?;
            }
            if let Some(mark_cell) = mark_cell
                && let Some(mark) = old.read_mark(version)?
            {
                conversions::push_cell(&mut changes.cells, version, (cell, mark_cell), &mark);
            }
            Ok(())
        })
    }

    /// Lets `change` add to the changes of each row of `before`, given these of its columns.
    pub(super) fn rewrite_rows(
        &self,
        before: &Snapshot,
        table: &Arc<Table>,
        columns: &[usize],
        mut change: impl FnMut(RowId, &RowVersion, &[Value], &mut RowChanges) -> Result<()>,
    ) -> Result<()> {
        let mut scan = before.scan(table, columns)?;
        let mut values = table.empty_row();
        while let Some(row) = scan.next(&mut values)? {
            let version = before
                .version(table, row)?
                .expect("the same snapshot has just shown the row");
            let mut changes = RowChanges::default();
            change(row, &version, &values, &mut changes)?;
            if !changes.cells.is_empty() {
                self.log(table, row, version.changed_with_blobs(changes), false)?;
            }
        }
        Ok(())
    }
}

/// False for a row that only stays where it is, since it has lost its scope parent or a merge has left it with a NULL.
fn has_scope(catalog: &Catalog, snapshot: &Snapshot, table: &Table, row: &[Value]) -> Result<bool> {
    if scopes::deciding_columns(table)
        .iter()
        .any(|it| row[*it].is_null())
    {
        return Ok(table.scope_options.nulls_everywhere);
    }
    let Some(link) = scopes::key_for(table, row).and_then(|it| catalog.link(it)) else {
        return Ok(true);
    };
    let mut key = Vec::new();
    Ok(link.parent_key(row, &mut key) == Reference::Key && snapshot.parent(&link, &key)?.is_some())
}

/// False if a row reads NULL only because its value does not fit, or has yet to be filled in.
pub(super) fn has_value(column: &Column, owner: &Owner, row: &RowVersion) -> Result<bool> {
    if column.generated.is_some() {
        return Ok(true);
    }
    Ok(match row.cell_value(column.storage.cell)? {
        Some(bytes) => column.read(owner, &bytes, ByteUse::Always)?.is_some(),
        None => column.storage.fill().is_none() && column.read_missing().is_some(),
    })
}

fn choose_method(table: &Table, position: usize, convert: &Expr, context: &dyn Context) -> Method {
    let old = &table.columns[position];
    let reads_only_itself =
        old.generated.is_none() && convert.columns().iter().all(|it| *it == position);
    if reads_only_itself && keeps_values(convert) {
        return Method::Relabel;
    }
    if reads_only_itself && needs_no_session(convert) {
        let mut expression = convert.clone();
        expression.map_columns(|_| 0);
        let (mut whole, environment) = (expression.clone(), Environment::of(context));
        // Nothing comes late to a local table. A cut on the way to another type only picks what is to be parsed.
        // An edit of a column that belongs with it writes the old text again, which must not come to read as NULL.
        let is_written_again = is_text(&old.data_type)
            && is_text(&expression.ty)
            && table.together().contains(&position);
        if table.is_replicated() && holds_text(&expression.ty) && !is_written_again {
            whole.walk_mut(&mut refuse_to_cut);
        }
        // A hash is meant to hide its text, which an entry would show. A sum is only ever widened.
        let is_compared = table.is_replicated()
            && !old.has_been_sum()
            && !keeps_all(&whole)
            && !whole.any(&mut is_hash);
        return if whole == expression && !is_compared {
            Method::Replay(expression, environment)
        } else {
            Method::Cut {
                asked: expression,
                whole,
                environment,
                scrutiny: match is_compared {
                    true => Scrutiny::Full,
                    false => Scrutiny::None,
                },
            }
        };
    }
    let is_same_for_all = reads_only_itself
        && convert.volatility() != Volatility::Volatile
        && old.storage.fill().is_none()
        && old.read_missing().is_some();
    let mut missing = None;
    if is_same_for_all && let Ok(value) = convert.eval(&table.layout.missing, context) {
        missing = Some(cell::to_vec(&value));
    }
    Method::Rewrite { missing }
}

fn holds_text(data_type: &Type) -> bool {
    let base = data_type.base();
    base.element().as_ref().unwrap_or(base).category() == Category::String
}

/// Has a cast fail where it would cut a text short. Nobody has looked at a late value, so that is then listed whole.
/// The rows that the migration sees, and means to cut, no longer read as converted, and so are written.
fn refuse_to_cut(expression: &mut Expr) {
    let to = expression.ty.base();
    if let ExprKind::Cast { operand, explicit } = &mut expression.kind
        && *explicit
        && holds_text(to)
        && to.typmod() >= 0
    {
        let kind = ExprKind::Cast {
            operand: operand.clone(),
            explicit: true,
        };
        let ty = to.without_typmod();
        (**operand, *explicit) = (Expr { kind, ty }, false);
    }
}

/// Whether an expression is the column at `position`, with only casts that lose nothing on its way to the type `to`.
fn only_widens(expression: &Expr, position: usize, to: &Type) -> bool {
    policies::is_widening(&expression.ty, to)
        && match &expression.kind {
            ExprKind::Column(read) => *read == position,
            ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => {
                only_widens(operand, position, &expression.ty)
            }
            _ => false,
        }
}

/// Whether an expression takes a column to its type by way of no other, which might be narrower.
fn only_casts_directly(expression: &Expr) -> bool {
    match &expression.kind {
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => {
            matches!(operand.kind, ExprKind::Column(_))
        }
        kind => matches!(kind, ExprKind::Column(_)),
    }
}

/// Whether an expression gives each value of its column as it is, or else fails.
fn keeps_values(expression: &Expr) -> bool {
    match &expression.kind {
        ExprKind::Column(_) => true,
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => {
            operand.ty.keeps_values_as(&expression.ty) && keeps_values(operand)
        }
        _ => false,
    }
}

/// Whether an [`Environment`] is all that an expression needs to give the same result again.
fn needs_no_session(expression: &Expr) -> bool {
    let needs_session = &mut |node: &Expr| {
        let is_foreign = |function| builtins().find(function).is_none();
        node.ty.is_object_name()
            || matches!(&node.kind, ExprKind::Call { function, .. } if is_foreign(function))
    };
    expression.volatility() != Volatility::Volatile && !expression.any(needs_session)
}

/// The columns with cells that an expression reads, directly or through generated columns, other than
/// the one at `own`.
fn other_inputs(table: &Table, own: usize, expression: &Expr) -> Vec<usize> {
    let mut inputs = stored_inputs(&table.columns, &expression.columns());
    inputs.retain(|position| *position != own);
    inputs
}
