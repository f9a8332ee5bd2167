//! CREATE TABLE in its forms, and TRUNCATE.

use std::sync::Arc;

use siding_query::{Event, Firing, Loader};
use siding_syntax::ast::{self, DataStatement, NamedOption, OnCommit, Persistence, TableElement};
use siding_tables::catalog::{
    Column, Constraint, ConstraintKind, Definition, ObjectKind, Replication, ScopeRule, Sequence,
    TEMPORARY_SCHEMA, TableAdvice, TableDefinition, Timing,
};
use siding_tables::rights::Privilege;
use siding_tables::{Oid, Table, TableLock};
use siding_values::{Field, Result, bail, error};

use super::{column, constraint, naming, storage};
use crate::runner::Runner;
use crate::statement::{Inputs, Results};

impl Runner {
    /// Creates a table with no columns, unless it exists and that is allowed.
    fn empty_table(
        &self,
        name: &ast::Name,
        is_view: bool,
        (persistence, on_commit): (Persistence, Option<OnCommit>),
        if_not_exists: bool,
        storage: &[NamedOption],
    ) -> Result<Option<Oid>> {
        let schema = self.creation_schema(name, persistence == Persistence::Temporary)?;
        if !self.relation_is_new(schema, &name.name, if_not_exists)? {
            return Ok(None);
        }
        self.check_type_name(schema, &name.name)?;
        // In a fork, a table must not become one with a materialized view, whose REFRESH would delete its rows.
        let shape = if is_view { "materialized" } else { "" };
        let oid =
            self.transaction
                .new_oid_by_shape(ObjectKind::Table, schema, &name.name, shape)?;
        if schema == TEMPORARY_SCHEMA {
            self.session
                .on_commit
                .borrow_mut()
                .insert(oid, on_commit.unwrap_or(OnCommit::PreserveRows));
        } else if on_commit.is_some() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "ON COMMIT can only be used on temporary tables"
            );
        }
        if persistence == Persistence::Unlogged {
            self.tell_that_unlogged_replicates(&name.name);
        }
        let (name, options) = (name.name.clone(), storage::parameters("heap", storage)?);
        self.store(Definition::Table(TableDefinition {
            oid,
            schema,
            name,
            scope: ScopeRule::Global,
            scope_options: Default::default(),
            replication: Replication::default(),
            options,
            materialized: None,
            ignores_foreign_keys: false,
            merge: None,
            priority: None,
            set_aside: None,
            partitioned: None,
            retention: None,
            advice: TableAdvice {
                unlogged: persistence == Persistence::Unlogged,
                ..TableAdvice::default()
            },
        }))?;
        Ok(Some(oid))
    }

    /// In PostgreSQL no standby has such a table's rows, so its maker may expect the same here.
    fn tell_that_unlogged_replicates(&self, name: &str) {
        let notice = error!(
            SUCCESSFUL_COMPLETION,
            "unlogged table \"{name}\" is replicated like any other"
        );
        self.notice(notice.with_hint(
            "For each node to have rows of its own, give it the mode 'local' with siding.set_replication.",
        ));
    }

    pub(super) fn create_table(&self, create: &ast::CreateTable) -> Result<()> {
        let lifetime = (create.persistence, create.on_commit);
        let Some(table) = self.empty_table(
            &create.name,
            false,
            lifetime,
            create.if_not_exists,
            &create.storage,
        )?
        else {
            return Ok(());
        };
        let (mut constraints, mut generated, mut models) = (Vec::new(), Vec::new(), Vec::new());
        for element in &create.elements {
            match element {
                TableElement::Column(written) => {
                    self.create_column(table, written)?;
                    constraints.extend(&written.constraints);
                    generated.extend(
                        written
                            .generated
                            .clone()
                            .map(|expr| (written.name.clone(), expr)),
                    );
                }
                TableElement::Constraint(constraint) => constraints.push(constraint),
                TableElement::Like(name, _)
                    if let Some(fields) = self.fields_without_table(name)? =>
                {
                    for field in fields {
                        self.store(Definition::Column(self.new_column(
                            table,
                            &field.name,
                            field.ty,
                        )?))?;
                    }
                }
                TableElement::Like(name, options) => {
                    let model = self.lock_any_table(name, TableLock::AccessShare)?;
                    for column in &model.columns {
                        self.copy_column(table, column, options)?;
                        if let Some(expression) =
                            column.generated.as_ref().filter(|_| options.generated)
                        {
                            generated
                                .push((column.name.clone(), self.restate(&model, expression)?));
                        }
                    }
                    models.push((model, options));
                }
            }
        }
        // These may name columns that come after their own.
        generated
            .iter()
            .try_for_each(|(column, expr)| self.make_generated(table, column, expr))?;
        // A foreign key may point to a key that LIKE brings.
        let (foreign_keys, others): (Vec<_>, Vec<_>) =
            constraint::in_order_of_creation(constraints)
                .into_iter()
                .partition(|constraint| {
                    matches!(constraint.kind, ast::ConstraintKind::ForeignKey(_))
                });
        let add = |constraint| {
            self.add_constraint(
                table,
                &ast::Constraint {
                    not_valid: false,
                    ..constraint
                },
            )
        };
        others.into_iter().try_for_each(add)?;
        models
            .iter()
            .try_for_each(|(model, options)| self.copy_constraints(table, model, options))?;
        foreign_keys.into_iter().try_for_each(add)
    }

    /// The columns of a view or a composite type, which have nothing else for LIKE to copy.
    fn fields_without_table(&self, name: &ast::Name) -> Result<Option<Vec<Field>>> {
        if self
            .find_relation(name)?
            .is_some_and(|found| self.catalog().view(found.oid()).is_none())
        {
            return Ok(None);
        }
        Ok(self
            .find_type(name)?
            .and_then(|ty| ty.fields().map(<[Field]>::to_vec)))
    }

    fn copy_column(&self, table: Oid, model: &Column, options: &ast::LikeOptions) -> Result<()> {
        let mut column = self.new_column(table, &model.name, model.data_type.clone())?;
        (column.not_null, column.collation) = (model.not_null, model.collation.clone());
        column.default = model.default.clone().filter(|_| options.defaults);
        let (catalog, oid) = (self.catalog(), column.oid);
        if let Some(identity) = model.identity.filter(|_| options.identity)
            && let Some(original) = catalog.sequence(identity.sequence)
        {
            let fresh = self.sequence_for(&column, &ast::SequenceOptions::default())?;
            let sequence = Sequence {
                oid: fresh.oid,
                schema: fresh.schema,
                name: fresh.name,
                ..Sequence::clone(original)
            };
            column.identity = Some(siding_tables::catalog::Identity {
                sequence: sequence.oid,
                ..identity
            });
            self.store_with_sequence(column, Some(sequence))?;
        } else {
            self.store(Definition::Column(column))?;
        }
        match catalog.comment(model.oid, 0).filter(|_| options.comments) {
            Some(comment) => self
                .transaction
                .set_comment(oid, 0, Some(comment.to_owned())),
            None => Ok(()),
        }
    }

    fn copy_constraints(
        &self,
        table: Oid,
        model: &Table,
        options: &ast::LikeOptions,
    ) -> Result<()> {
        for constraint in model.constraints.iter().filter(|_| options.constraints) {
            if let ConstraintKind::Check(condition) = &constraint.kind {
                let kind = ast::ConstraintKind::Check(self.restate(model, condition)?);
                let name = Some(constraint.name.clone());
                let check = ast::Constraint {
                    name,
                    kind,
                    deferrable: false,
                    initially_deferred: false,
                    not_valid: false,
                };
                self.add_constraint(table, &check)?;
            }
        }
        for index in model.indexes.iter().filter(|_| options.indexes) {
            let (target, owner) = (self.table(table)?, model.constraint_of(index.oid));
            let primary =
                owner.is_some_and(|owner| matches!(owner.kind, ConstraintKind::PrimaryKey { .. }));
            if primary && target.primary_key().is_some() {
                bail!(
                    INVALID_TABLE_DEFINITION,
                    "multiple primary keys for table \"{}\" are not allowed",
                    target.name
                );
            }
            let label = if owner.is_none() {
                "idx"
            } else if index.is_exclusion() {
                "excl"
            } else if primary {
                "pkey"
            } else {
                "key"
            };
            let written = ast::CreateIndex {
                name: None,
                ..super::index::as_written(self, model, index)?
            };
            let index = self.build_index(&target, &written, label)?;
            if let Some(owner) = owner {
                let kind = constraint::key_kind(primary, &index);
                let shape = constraint::shape_of(&target, &kind);
                let oid = self.transaction.new_oid_by_shape(
                    ObjectKind::Constraint,
                    table,
                    &index.name,
                    &shape,
                )?;
                self.store(Definition::Constraint(Constraint {
                    oid,
                    table,
                    name: index.name,
                    kind,
                    ..Constraint::clone(owner)
                }))?;
            }
        }
        Ok(())
    }

    /// Says how many rows it copied, if it ran the query.
    pub(super) fn create_table_as(
        &self,
        create: &ast::CreateTableAs,
        inputs: Inputs,
    ) -> Result<Option<u64>> {
        let mut results = self.start(
            &DataStatement::Query(Box::new(create.query.clone())),
            inputs,
        )?;
        let columns =
            column::named_outputs(results.columns().unwrap_or_default(), &create.columns)?;
        let lifetime = (create.persistence, create.on_commit);
        let Some(table) = self.empty_table(
            &create.name,
            create.materialized_view,
            lifetime,
            create.if_not_exists,
            &create.storage,
        )?
        else {
            return Ok(None);
        };
        naming::check_distinct(columns.iter().map(|(name, _)| name))?;
        for (name, ty) in &columns {
            self.store(Definition::Column(self.new_column(
                table,
                name,
                ty.clone(),
            )?))?;
        }
        if create.materialized_view {
            self.materialize(table, create)?;
        }
        let copying = match &results {
            Results::Running { plan, .. } if !create.materialized_view => Some(plan.clone()),
            _ => None,
        };
        if let Some(plan) = &copying {
            self.keep_copy_private(table, plan)?;
        }
        if !create.with_data {
            return Ok(None);
        }
        if let Some(plan) = &copying {
            plan.note_stored_result(self, &*self.table(table)?);
        }
        let mut loader = Loader::new(self, &self.table(table)?, &Vec::from_iter(0..columns.len()))?;
        while let Some(row) = results.next(self)? {
            loader.insert(self, &mut row.to_vec())?;
        }
        let count = loader.finish(self)?;
        // Only now is it known what the query's functions have read.
        if let Some(plan) = &copying {
            self.keep_copy_private(table, plan)?;
        }
        Ok(Some(count))
    }

    pub fn truncate(
        &self,
        names: &[ast::Name],
        restart_identity: bool,
        cascade: bool,
    ) -> Result<()> {
        self.check_may_write("TRUNCATE TABLE")?;
        let mut names = names.to_vec();
        // `pg_restore --jobs` says ONLY of each table that it has just created, and means all of its rows.
        if self.values().is_restoring() && self.depth.get() == 0 {
            names.iter_mut().for_each(|it| it.only.0 = false);
        }
        let tables = self.tables_to_truncate(&names, cascade)?;
        for table in &tables {
            self.check_any(table.oid, &[Privilege::Truncate])?;
            self.transaction.require_writable(&self.catalog(), table)?;
            self.transaction.note_write_attempt(table.oid);
        }
        tables
            .iter()
            .try_for_each(|table| self.check_not_in_use(table, "TRUNCATE"))?;
        tables
            .iter()
            .try_for_each(|table| self.fire_truncate_triggers(table, Timing::Before))?;
        for table in &tables {
            self.transaction.truncate(table.oid)?;
            let owned = |sequence: &&Arc<Sequence>| {
                table
                    .columns
                    .iter()
                    .any(|column| sequence.owner == Some(column.oid))
            };
            for sequence in self
                .catalog()
                .sequences()
                .filter(owned)
                .filter(|_| restart_identity)
            {
                self.check_owner(sequence.oid)?;
                self.restart_sequence(sequence.oid, sequence.start)?;
            }
        }
        tables
            .iter()
            .try_for_each(|table| self.fire_truncate_triggers(table, Timing::After))
    }

    fn tables_to_truncate(&self, names: &[ast::Name], cascade: bool) -> Result<Vec<Arc<Table>>> {
        let mut tables: Vec<Arc<Table>> = Vec::new();
        for name in names {
            self.check_any_on_name(name, &[Privilege::Truncate])?;
            let table = self.lock_table(name, TableLock::AccessExclusive)?;
            if tables.iter().all(|other| other.oid != table.oid) {
                tables.push(table);
            }
        }
        let mut next = 0;
        while let Some(parent) = tables.get(next).cloned() {
            for reference in self.catalog().references_to(parent.oid) {
                if tables.iter().any(|table| table.oid == reference.table) {
                    continue;
                }
                self.transaction.lock_table(
                    reference.table,
                    TableLock::AccessExclusive,
                    siding_tables::Wait::Block,
                )?;
                let child = self.table(reference.table)?;
                if !cascade {
                    return Err(error!(
                        FEATURE_NOT_SUPPORTED,
                        "cannot truncate a table referenced in a foreign key constraint"
                    )
                    .with_detail(format!(
                        "Table \"{}\" references \"{}\".",
                        child.name, parent.name
                    ))
                    .with_hint(format!(
                        "Truncate table \"{}\" at the same time, or use TRUNCATE ... CASCADE.",
                        child.name
                    )));
                }
                self.notice(error!(
                    SUCCESSFUL_COMPLETION,
                    "truncate cascades to table \"{}\"", child.name
                ));
                tables.push(child);
            }
            next += 1;
        }
        Ok(tables)
    }

    fn fire_truncate_triggers(&self, table: &Table, timing: Timing) -> Result<()> {
        let catalog = self.catalog();
        for trigger in catalog.triggers(table.oid) {
            if self.transaction.is_enabled(trigger)
                && trigger.events.truncate
                && trigger.timing == timing
            {
                let row_type = &siding_query::row_type(&catalog, table.oid)
                    .unwrap_or(siding_values::Type::RECORD);
                let firing = Firing {
                    trigger,
                    event: Event::Delete,
                    row_type,
                    old: None,
                    new: None,
                    old_table: &[],
                    new_table: &[],
                    sums: &[],
                };
                self.fire_as(firing, "TRUNCATE")?;
            }
        }
        Ok(())
    }
}
