//! Checking columns, indexes, constraints and triggers after a fork.

use std::sync::Arc;

use siding_syntax::ast::Name;
use siding_syntax::parse_expression;
use siding_tables::catalog::{
    Column, Constraint, ConstraintKind, Definition, Expression, Index, KeySource, Sequence, Trigger,
};
use siding_tables::{Casualty, Oid};
use siding_values::{Result, Type, bail, quote_identifier};

use super::{LOST_INPUT, Recheck, unless_forbidden};
use crate::ddl::column::next_value_of;
use crate::ddl::constraint::parent_key;
use crate::ddl::sequence::range_of;
use crate::ddl::{index, storage};
use crate::runner::Runner;

impl Recheck<'_> {
    pub(super) fn parts_of_relations(&mut self) -> Result<()> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        for table in catalog.tables() {
            for column in &table.columns {
                for check in [
                    Self::generation,
                    Self::identity,
                    Self::default,
                    Self::properties,
                ] {
                    // Each may change the column, or drop it.
                    if let Some(Definition::Column(column)) =
                        runner.catalog().definition(column.oid)
                    {
                        check(self, column)?;
                    }
                }
            }
            for index in &runner.table(table.oid)?.indexes {
                self.drop_unless(index.oid, || check_index(runner, index))?;
            }
            for oid in runner.table(table.oid)?.constraints.iter().map(|it| it.oid) {
                self.drop_unless(oid, || check_constraint(runner, oid))?;
            }
        }
        for relation in catalog.relations() {
            for trigger in runner.catalog().triggers(relation.oid()) {
                self.drop_unless(trigger.oid, || check_trigger(runner, trigger))?;
            }
            for part in runner.catalog().stranded_parts(relation.oid()) {
                // A key and its index go together.
                if runner
                    .catalog()
                    .stranded_parts(relation.oid())
                    .contains(&part)
                {
                    self.drop(part, LOST_INPUT.to_owned())?;
                }
            }
        }
        for sequence in runner.catalog().sequences() {
            self.keep_beside_owner(sequence)?;
        }
        Ok(())
    }

    fn generation(&mut self, mut column: Column) -> Result<()> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        if catalog.has_lost_expression(&column) {
            return self.drop(column.oid, LOST_INPUT.to_owned());
        }
        let table = runner.table(column.table)?;
        match column.generated.take() {
            Some(old) if catalog.is_outdated(column.oid) || runner.has_old_bodies(column.oid) => {
                self.drop_unless(column.oid, || {
                    let written = parse_expression(&old.sql)?;
                    column.generated = Some(runner.generation(&written, &table, &column)?);
                    runner.recording_bodies(column.oid, || {
                        runner.transaction.redefine(Definition::Column(column))
                    })
                })
            }
            _ => Ok(()),
        }
    }

    /// Inserts rely on an identity to fill its column. So one that has to go leaves its sequence as the default, if there is no other.
    fn identity(&mut self, mut column: Column) -> Result<()> {
        let Some(identity) = column.identity.take() else {
            return Ok(());
        };
        let catalog = self.runner.catalog();
        let outgrows_column = |sequence: &Arc<Sequence>| {
            let (least, most) = range_of(&column.data_type);
            // A dump leaves out the bounds that are those of the sequence's own type.
            let unsaid = <[i64; 2]>::from(range_of(&sequence.data_type));
            let mut bounds = [sequence.minimum, sequence.maximum].into_iter();
            bounds.any(|it| !unsaid.contains(&it) && !(least..=most).contains(&it))
        };
        let reason = if column.default.is_some() || column.generated.is_some() {
            "an identity column cannot have a default"
        } else if !column.data_type.is_integer() {
            "identity column type must be smallint, integer, or bigint"
        } else if !column.not_null {
            "an identity column must be NOT NULL"
        } else if catalog
            .sequence(identity.sequence)
            .is_some_and(outgrows_column)
        {
            "its sequence has a bound that is out of range for the column's type"
        } else {
            return Ok(());
        };
        if column.default.is_none() && column.generated.is_none() {
            column.default = Some(next_value_of(identity.sequence));
        }
        let when = if identity.always {
            "ALWAYS"
        } else {
            "BY DEFAULT"
        };
        self.give_up_clause(
            column,
            &format!("ADD GENERATED {when} AS IDENTITY"),
            reason.to_owned(),
        )
    }

    fn default(&mut self, mut column: Column) -> Result<()> {
        let Some(sql) = column.default.take() else {
            return Ok(());
        };
        let fault = self.fault_in(|| {
            if column.generated.is_some() {
                bail!(SYNTAX_ERROR, "a generated column cannot have a default");
            }
            let written = parse_expression(&sql)?;
            self.runner
                .bind_default(&written, &column.name, &column.data_type)
                .map(drop)
                .or_else(unless_forbidden)
        })?;
        match fault {
            Some(reason) => self.give_up_clause(column, &format!("SET DEFAULT {sql}"), reason),
            None => Ok(()),
        }
    }

    /// As if the primary key or the change of type had come last, which sets NOT NULL or takes a collation away.
    fn properties(&mut self, old: Column) -> Result<()> {
        let (table, mut column) = (self.runner.table(old.table)?, old.clone());
        let mut key = table.primary_key().into_iter().flat_map(|it| &it.keys);
        column.not_null |= key.any(|it| it.position() == table.position_of(old.oid));
        column.collation.take_if(|_| !old.data_type.is_collatable());
        if column != old {
            self.fault_in(|| self.runner.transaction.redefine(Definition::Column(column)))?;
        }
        Ok(())
    }

    /// Stores a column that has lost what this clause of `ALTER COLUMN` would give it.
    fn give_up_clause(&mut self, column: Column, clause: &str, reason: String) -> Result<()> {
        let (runner, casualty) = (self.runner, self.lost_clause(&column, clause, reason)?);
        self.give_up(casualty, || {
            runner.transaction.redefine(Definition::Column(column))
        })
    }

    pub(super) fn lost_clause(
        &self,
        column: &Column,
        clause: &str,
        reason: String,
    ) -> Result<Casualty> {
        let table = self.runner.table(column.table)?;
        let table_name = self.qualified(table.schema, &table.name);
        let name = quote_identifier(&column.name);
        Ok(Casualty {
            relation: self.listed_name(table.oid),
            name: None,
            sql: format!("ALTER TABLE {table_name} ALTER {name} {clause}"),
            reason,
        })
    }

    /// A sequence moves with its table. If its name is taken there, it stays, and has no owner.
    fn keep_beside_owner(&self, sequence: &Sequence) -> Result<()> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        let Some(Definition::Column(owner)) = sequence.owner.and_then(|it| catalog.definition(it))
        else {
            return Ok(());
        };
        let (mut moved, mut disowned) = (sequence.clone(), sequence.clone());
        (moved.schema, disowned.owner) = (runner.table(owner.table)?.schema, None);
        if moved != *sequence
            && self
                .fault_in(|| runner.store(Definition::Sequence(moved)))?
                .is_some()
        {
            runner.store(Definition::Sequence(disowned))?;
        }
        Ok(())
    }
}

fn check_index(runner: &Runner, old: &Index) -> Result<()> {
    let table = runner.table(old.table)?;
    let is_outdated = runner.catalog().is_outdated(old.oid) || runner.has_old_bodies(old.oid);
    if is_outdated {
        let as_stored = |it: &Expression| parse_expression(&it.sql);
        let written = index::written_with(&table, old, as_stored, as_stored)?;
        let new = runner.bind_index(&table, &written, old.oid, old.name.clone())?;
        return runner.recording_bodies(old.oid, || {
            runner.transaction.redefine(Definition::Index(new))
        });
    }
    for key in &old.keys {
        if let KeySource::Column(position) = key.source {
            let ty = &table.columns[position].data_type;
            storage::check_operator_class(&old.method, key.operator_class.as_deref(), ty)?;
            runner.apply_collation(
                key.collation.as_ref().map(Name::bare).as_ref(),
                &mut ty.clone(),
            )?;
        }
    }
    Ok(())
}

fn check_constraint(runner: &Runner, oid: Oid) -> Result<()> {
    let catalog = runner.catalog();
    let Some(Definition::Constraint(old)) = catalog.definition(oid) else {
        return Ok(());
    };
    match &old.kind {
        ConstraintKind::Check(condition) if catalog.is_outdated(oid) => {
            let (written, table) = (parse_expression(&condition.sql)?, runner.table(old.table)?);
            let kind =
                ConstraintKind::Check(runner.condition(&written, &table, "check constraints")?);
            runner
                .transaction
                .redefine(Definition::Constraint(Constraint { kind, ..old }))
        }
        ConstraintKind::ForeignKey(key) => {
            let parent = runner.table(key.parent)?;
            let names = key
                .parent_columns
                .iter()
                .map(|it| parent.columns[*it].name.clone());
            parent_key(&parent, &Vec::from_iter(names))?;
            runner.check_key_types(&old.name, old.table, key)
        }
        _ => Ok(()),
    }
}

fn check_trigger(runner: &Runner, trigger: &Trigger) -> Result<()> {
    let catalog = runner.catalog();
    // Both branches may have created a function of this name.
    if let Some(function) = catalog.function(trigger.function)
        && !function.routine.returns.is(&Type::TRIGGER)
    {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "function {} must return type trigger",
            function.name
        );
    }
    if let Some(condition) = &trigger.condition {
        let row_type = siding_query::row_type(&catalog, trigger.table).unwrap_or(Type::RECORD);
        runner.rows_in_condition(&parse_expression(condition)?, &row_type)?;
    }
    Ok(())
}
