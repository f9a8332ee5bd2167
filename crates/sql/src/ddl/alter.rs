//! ALTER TABLE.
//!
//! As in PostgreSQL, one statement's actions run in passes rather than as written: drops, then changes of type, then
//! new columns, then the rest. So a statement can drop a default, change the type and set a new default in any order.

use std::sync::Arc;

use siding_syntax::ast::{self, ColumnAction, TableAction, TriggerChoice};
use siding_tables::catalog::{
    Constraint, ConstraintKind, Definition, Enabled, Index, Relation, TableDefinition, Trigger,
    View,
};
use siding_tables::rights::Topic;
use siding_tables::{Oid, Table, TableLock};
use siding_values::{Error, Result, bail};

use super::{constraint, naming, storage};
use crate::names::{column_position, undefined_relation};
use crate::runner::Runner;

fn pass(action: &TableAction) -> u8 {
    match action {
        TableAction::DropColumn { .. } | TableAction::DropConstraint { .. } => 0,
        TableAction::AlterColumn { action, .. } => match action {
            ColumnAction::SetDefault(None) | ColumnAction::SetNotNull(false) => 0,
            ColumnAction::DropIdentity { .. } | ColumnAction::DropExpression { .. } => 0,
            ColumnAction::SetType { .. } => 1,
            ColumnAction::SetNotNull(true) => 3,
            _ => 4,
        },
        TableAction::AddColumn { .. } => 2,
        TableAction::AddConstraint(constraint) => 5 + constraint::rank(constraint),
        _ => 10,
    }
}

fn lock_for(action: &TableAction) -> TableLock {
    match action {
        TableAction::AddConstraint(constraint)
            if matches!(constraint.kind, ast::ConstraintKind::ForeignKey(_)) =>
        {
            TableLock::ShareRowExclusive
        }
        TableAction::EnableTriggers { .. } => TableLock::ShareRowExclusive,
        TableAction::ValidateConstraint(_) => TableLock::ShareUpdateExclusive,
        _ if only_advises(action) => TableLock::ShareUpdateExclusive,
        _ => TableLock::AccessExclusive,
    }
}

fn only_advises(action: &TableAction) -> bool {
    matches!(
        action,
        TableAction::SetStorage(_)
            | TableAction::ResetStorage(_)
            | TableAction::TuneColumn { .. }
            | TableAction::Cluster(_)
    )
}

/// In PostgreSQL each USING sees the rows as they were before the statement. Here it sees them after the drops and the
/// earlier changes of type, so it may not read those columns.
fn check_conversions(table: &Table, actions: &[TableAction]) -> Result<()> {
    let dropped = actions.iter().filter_map(|action| {
        if let TableAction::DropColumn { column, .. } = action {
            Some(column)
        } else {
            None
        }
    });
    let mut changed: Vec<&String> = dropped.collect();
    for action in actions {
        let TableAction::AlterColumn {
            column,
            action: ColumnAction::SetType { using, .. },
        } = action
        else {
            continue;
        };
        let reads = |name: &&&String| {
            using.as_ref().is_some_and(|using| {
                siding_tables::catalog::mentions_column(&using.to_string(), name)
            })
        };
        if let Some(name) = changed.iter().find(reads) {
            let feature = format!(
                "USING column \"{name}\" of \"{}\" in the statement that changes it",
                table.name
            );
            return Err(
                Error::unsupported(feature).with_hint("Use one ALTER TABLE for each change.")
            );
        }
        changed.push(column);
    }
    Ok(())
}

/// The table's keys to itself that have their types changed at both ends. They hold again only after the last of those changes.
fn keys_converted_at_both_ends(table: &Table, actions: &[TableAction]) -> Vec<Oid> {
    let is_converted = |position: &usize| {
        actions.iter().any(|it| {
            matches!(it, TableAction::AlterColumn { column, action: ColumnAction::SetType { .. } }
                if *column == table.columns[*position].name)
        })
    };
    let keys = table.foreign_keys().filter(|(_, key)| {
        key.parent == table.oid
            && key.columns.iter().any(is_converted)
            && key.parent_columns.iter().any(is_converted)
    });
    keys.map(|(constraint, _)| constraint.oid).collect()
}

/// Storage parameters after SET or RESET.
fn changed_options(
    method: &str,
    options: &[(String, String)],
    action: &TableAction,
) -> Result<Vec<(String, String)>> {
    let (added, removed) = match action {
        TableAction::SetStorage(given) => (
            storage::parameters(method, given)?,
            given.iter().map(|option| &option.name).collect(),
        ),
        TableAction::ResetStorage(names) => (Vec::new(), names.iter().collect()),
        _ => (Vec::new(), Vec::<&String>::new()),
    };
    Ok(options
        .iter()
        .filter(|(name, _)| !removed.contains(&name))
        .cloned()
        .chain(added)
        .collect())
}

impl Runner {
    pub(super) fn alter_table(&self, alter: &ast::AlterTable) -> Result<()> {
        let mode = alter
            .actions
            .iter()
            .map(lock_for)
            .max()
            .unwrap_or(TableLock::AccessExclusive);
        let Some(relation) = self.lock_relation(&alter.name, mode, siding_tables::Wait::Block)?
        else {
            let error = self
                .check_schema_of(&alter.name)
                .err()
                .unwrap_or_else(|| undefined_relation(&alter.name));
            return self.fail_or_skip(error, alter.if_exists);
        };
        // A new CHECK passes the table's values to its functions.
        self.note_reached(self.secrecy_of_table(relation.oid()));
        let mut postponed = Vec::new();
        if let Relation::Table(table) = &relation {
            postponed = keys_converted_at_both_ends(table, &alter.actions);
            self.check_not_in_use(table, "ALTER TABLE")?;
            check_conversions(table, &alter.actions)?;
        }
        let mut actions: Vec<&TableAction> = alter.actions.iter().collect();
        actions.sort_by_key(|action| pass(action));
        for action in actions {
            match (&relation, action) {
                (_, TableAction::Owner(owner)) => self.set_owner(relation.oid(), owner)?,
                // Every sequence is logged.
                (_, TableAction::AsItIs) | (Relation::Sequence(_), TableAction::SetLogged(_)) => {}
                (Relation::Table(table), _)
                    if table.materialized.is_none() || only_advises(action) =>
                {
                    self.apply(&self.table(table.oid)?, action, &postponed)?;
                }
                (
                    Relation::Index(index),
                    TableAction::SetStorage(_) | TableAction::ResetStorage(_),
                ) => {
                    let options = changed_options(&index.method, &index.options, action)?;
                    self.store(Definition::Index(Index {
                        options,
                        ..Index::clone(index)
                    }))?;
                }
                (
                    Relation::View(view),
                    TableAction::SetStorage(_) | TableAction::ResetStorage(_),
                ) => {
                    let options = changed_options("view", &view.options, action)?;
                    self.store(Definition::View(View {
                        options,
                        ..View::clone(view)
                    }))?;
                }
                (
                    Relation::View(_),
                    TableAction::AlterColumn {
                        action: ColumnAction::SetDefault(_),
                        ..
                    },
                ) => {
                    return Err(Error::unsupported("a default for a column of a view"));
                }
                _ => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a table", alter.name.name),
            }
        }
        (postponed.iter()).try_for_each(|key| self.check_postponed_key(relation.oid(), *key))
    }

    /// The statement may have dropped it.
    fn check_postponed_key(&self, table: Oid, oid: Oid) -> Result<()> {
        let table = self.table(table)?;
        let Some((constraint, key)) = table.foreign_keys().find(|(it, _)| it.oid == oid) else {
            return Ok(());
        };
        self.check_key_types(&constraint.name, table.oid, key)?;
        (self.transaction).validate_constraint(&self.catalog(), &table, oid, self)
    }

    fn apply(&self, table: &Arc<Table>, action: &TableAction, postponed: &[Oid]) -> Result<()> {
        if let TableAction::AddColumn { .. }
        | TableAction::DropColumn { .. }
        | TableAction::AlterColumn {
            action: ColumnAction::SetType { .. },
            ..
        } = action
        {
            self.check_row_type_unused(table.oid)?;
        }
        match action {
            TableAction::AddColumn {
                column,
                if_not_exists,
            } => {
                if let Err(error) = naming::check_column_name(table, &column.name) {
                    return self.fail_or_skip(error, *if_not_exists);
                }
                self.add_column(table.oid, column)?;
                let constraints =
                    constraint::in_order_of_creation(column.constraints.iter().collect());
                constraints
                    .iter()
                    .try_for_each(|constraint| self.add_constraint(table.oid, constraint))
            }
            TableAction::DropColumn {
                column,
                if_exists,
                cascade,
            } => match column_position(table, column) {
                Ok(position) => {
                    self.drop_with_dependents(vec![table.columns[position].oid], *cascade)
                }
                Err(error) => self.fail_or_skip(error, *if_exists),
            },
            TableAction::AlterColumn { column, action } => {
                self.alter_column(table, column, action, postponed)
            }
            TableAction::AddConstraint(constraint) => self.add_constraint(table.oid, constraint),
            TableAction::DropConstraint {
                name,
                if_exists,
                cascade,
            } => match constraint::named(table, name) {
                Ok(constraint) => self.drop_with_dependents(vec![constraint.oid], *cascade),
                Err(error) => self.fail_or_skip(error, *if_exists),
            },
            TableAction::ValidateConstraint(name) => {
                self.store(Definition::Constraint(Constraint {
                    validated: true,
                    ..constraint::named(table, name)?.clone()
                }))
            }
            TableAction::AlterConstraint {
                name,
                deferrable,
                initially_deferred,
            } => {
                let found = constraint::named(table, name)?;
                if !matches!(found.kind, ConstraintKind::ForeignKey(_)) {
                    bail!(
                        WRONG_OBJECT_TYPE,
                        "constraint \"{name}\" of relation \"{}\" is not a foreign key constraint",
                        table.name
                    );
                }
                let deferral = constraint::deferral(*deferrable, *initially_deferred);
                self.store(Definition::Constraint(Constraint {
                    deferral,
                    ..found.clone()
                }))
            }
            TableAction::EnableTriggers { triggers, enabled } => {
                self.enable_triggers(table, triggers, *enabled)
            }
            TableAction::SetStorage(_) | TableAction::ResetStorage(_) => {
                let mut definition = table.definition.clone();
                definition.options = changed_options("heap", &table.options, action)?;
                self.store(Definition::Table(definition))
            }
            TableAction::TuneColumn { column, tuning } => self.tune_column(table, column, tuning),
            TableAction::SetLogged(logged) => self.set_logged(table, *logged),
            TableAction::Cluster(index) => self.cluster_on(table, index.as_deref()),
            TableAction::ReplicaIdentity(identity) => self.set_replica_identity(table, identity),
            TableAction::RowSecurity(is_on) => {
                self.set_row_security(table.oid, Topic::RowSecurity, *is_on)
            }
            TableAction::ForceRowSecurity(is_on) => {
                self.set_row_security(table.oid, Topic::ForcedRowSecurity, *is_on)
            }
            TableAction::Owner(_) | TableAction::AsItIs => Ok(()),
        }
    }

    fn enable_triggers(
        &self,
        table: &Table,
        choice: &TriggerChoice,
        enabled: (bool, bool),
    ) -> Result<()> {
        let enabled = match enabled {
            (false, false) => Enabled::Never,
            (true, false) => Enabled::AtOrigin,
            (false, true) => Enabled::AtReplica,
            (true, true) => Enabled::Always,
        };
        let catalog = self.catalog();
        let has_foreign_keys =
            table.foreign_keys().next().is_some() || !catalog.references_to(table.oid).is_empty();
        let mut triggers = catalog.triggers(table.oid).to_vec();
        match choice {
            TriggerChoice::All => {
                let ignores_foreign_keys = has_foreign_keys && enabled == Enabled::Never;
                if ignores_foreign_keys {
                    self.check_superuser("disable the triggers of foreign keys")?;
                }
                self.store(Definition::Table(TableDefinition {
                    ignores_foreign_keys,
                    ..table.definition.clone()
                }))?;
            }
            TriggerChoice::User => {}
            TriggerChoice::Named(name) => {
                triggers = vec![super::routine::trigger_named(&catalog, table.oid, name)?]
            }
        }
        triggers.iter().try_for_each(|trigger| {
            self.store(Definition::Trigger(Trigger {
                enabled,
                ..Trigger::clone(trigger)
            }))
        })
    }
}
