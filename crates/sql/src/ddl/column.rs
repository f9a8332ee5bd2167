//! Columns: creating them, adding them to tables that have rows, and changing them.

use std::sync::Arc;

use siding_query::OutputColumn;
use siding_syntax::ast::{self, ColumnAction, ColumnDefinition, SequenceOptions};
use siding_syntax::parse_expression;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::{
    Column, ConstraintKind, Definition, Identity, ObjectKind, Sequence, row_type_oid,
};
use siding_tables::{Oid, Table, Using};
use siding_values::{
    Category, Coercion, Error, Expr, Result, Type, Value, Volatility, bail, can_coerce, error,
};

use super::expression::fields;
use super::naming;
use crate::names::column_position;
use crate::privacy::Filling;
use crate::runner::Runner;

const MOST_COLUMNS: usize = 1600;

/// The names and types of a query's columns, of which the first take the given names.
pub fn named_outputs(columns: &[OutputColumn], names: &[String]) -> Result<Vec<(String, Type)>> {
    if names.len() > columns.len() {
        bail!(SYNTAX_ERROR, "too many column names were specified");
    }
    let name = |index: usize| names.get(index).unwrap_or(&columns[index].name).clone();
    Ok(columns
        .iter()
        .enumerate()
        .map(|(index, column)| (name(index), column.ty.clone()))
        .collect())
}

/// The type that `serial` or one of its kin stands for.
fn serial_type(written: &ast::TypeName) -> Option<Type> {
    match written.name.name.as_str() {
        _ if written.name.schema.is_some() || written.array => None,
        "smallserial" | "serial2" => Some(Type::INT2),
        "serial" | "serial4" => Some(Type::INT4),
        "bigserial" | "serial8" => Some(Type::INT8),
        _ => None,
    }
}

pub fn check_storable(name: &str, ty: &Type) -> Result<()> {
    if matches!(ty.category(), Category::Pseudo | Category::Unknown) {
        bail!(
            INVALID_TABLE_DEFINITION,
            "column \"{name}\" has pseudo-type {ty}"
        );
    }
    Ok(())
}

/// Whether values of a type hold values of the one with this OID, at any depth.
pub fn contains_type(ty: &Type, oid: Oid) -> bool {
    ty.oid() == oid
        || ty
            .as_domain()
            .is_some_and(|domain| contains_type(&domain.base, oid))
        || ty
            .element()
            .is_some_and(|element| contains_type(&element, oid))
        || ty
            .fields()
            .is_some_and(|fields| fields.iter().any(|field| contains_type(&field.ty, oid)))
}

pub fn next_value_of(sequence: Oid) -> String {
    format!("nextval('{sequence}'::regclass)")
}

/// The text of a `USING`, which is the same for two columns that are converted alike. `None` if it
/// only casts the column to its new type.
fn formula(using: &ast::Expr, column: &str, has_new_type: bool) -> Option<String> {
    struct Anonymise<'a>(&'a str);

    impl Visitor for Anonymise<'_> {
        fn expression(&mut self, expr: &mut ast::Expr) {
            match expr {
                ast::Expr::Column(path, _) if path.last().is_some_and(|it| it == self.0) => {
                    *expr = ast::Expr::column("");
                }
                _ => walk_expression(self, expr),
            }
        }
    }

    let mut using = using.clone();
    Anonymise(column).expression(&mut using);
    let operand = match &using {
        ast::Expr::Cast { operand, .. } if has_new_type => operand,
        other => other,
    };
    (*operand != ast::Expr::column("")).then(|| using.to_string())
}

impl Runner {
    /// A plain column for a table, not yet stored.
    pub(super) fn new_column(&self, table: Oid, name: &str, ty: Type) -> Result<Column> {
        let table = self.table(table)?;
        naming::check_column_name(&table, name)?;
        check_storable(name, &ty)?;
        if contains_type(&ty, row_type_oid(table.oid)) {
            bail!(
                INVALID_TABLE_DEFINITION,
                "composite type {} cannot be made a member of itself",
                table.name
            );
        }
        if table.columns.len() >= MOST_COLUMNS {
            bail!(
                TOO_MANY_COLUMNS,
                "tables can have at most {MOST_COLUMNS} columns"
            );
        }
        Ok(Column::new(
            self.transaction
                .new_oid(ObjectKind::Column, table.oid, name)?,
            table.oid,
            name,
            ty,
        ))
    }

    /// A column as it was written, without its generation expression and constraints, and the sequence that it owns.
    fn column_as_written(
        &self,
        table: Oid,
        written: &ColumnDefinition,
    ) -> Result<(Column, Option<Sequence>)> {
        let serial = serial_type(&written.type_name);
        let ty = serial
            .clone()
            .map_or_else(|| self.resolve_type(&written.type_name), Ok)?;
        let mut column = self.new_column(table, &written.name, ty)?;
        column.collation =
            self.apply_collation(written.collation.as_ref(), &mut column.data_type)?;
        column.default =
            self.default_sql(written.default.as_ref(), &column.name, &column.data_type)?;
        column.not_null = written
            .not_null
            .unwrap_or(serial.is_some() || written.identity.is_some());
        let sequence = match &written.identity {
            Some(identity) if serial.is_none() => self.give_identity(&mut column, identity)?,
            None if serial.is_none() => return Ok((column, None)),
            None if written.default.is_none() && column.not_null => {
                let sequence = self.sequence_for(&column, &SequenceOptions::default())?;
                column.default = Some(next_value_of(sequence.oid));
                sequence
            }
            _ => bail!(
                SYNTAX_ERROR,
                "conflicting declarations for serial column \"{}\"",
                column.name
            ),
        };
        Ok((column, Some(sequence)))
    }

    fn give_identity(&self, column: &mut Column, identity: &ast::Identity) -> Result<Sequence> {
        if !column.data_type.is_integer() {
            bail!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            );
        }
        let sequence = self.sequence_for(column, &identity.options)?;
        column.identity = Some(Identity {
            always: identity.always,
            sequence: sequence.oid,
        });
        Ok(sequence)
    }

    /// Adds a column to a table that is being created.
    pub(super) fn create_column(&self, table: Oid, written: &ColumnDefinition) -> Result<()> {
        let (column, sequence) = self.column_as_written(table, written)?;
        self.store_with_sequence(column, sequence)
    }

    /// Each of the two names the other, so the sequence gets its owner last.
    pub(super) fn store_with_sequence(
        &self,
        column: Column,
        sequence: Option<Sequence>,
    ) -> Result<()> {
        let Some(sequence) = sequence else {
            return self.store(Definition::Column(column));
        };
        let owner = Some(column.oid);
        self.store(Definition::Sequence(Sequence {
            owner: None,
            ..sequence.clone()
        }))?;
        self.store(Definition::Column(column))?;
        self.store(Definition::Sequence(Sequence { owner, ..sequence }))
    }

    /// Fails if a column holds whole rows of this relation, since those would keep their old shape.
    pub(super) fn check_row_type_unused(&self, relation: Oid) -> Result<()> {
        let catalog = self.catalog();
        let mut columns = catalog
            .tables()
            .flat_map(|table| table.columns.iter().map(move |column| (table, column)));
        match columns.find(|(_, column)| contains_type(&column.data_type, row_type_oid(relation))) {
            Some((table, column)) => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot alter the relation because column \"{}.{}\" uses its row type",
                    table.name,
                    column.name
                )
            }
            None => Ok(()),
        }
    }

    /// Stores a changed copy of a column.
    pub(super) fn change_column(
        &self,
        table: Oid,
        name: &str,
        change: impl FnOnce(&mut Column),
    ) -> Result<()> {
        let table = self.table(table)?;
        let mut column = table.columns[column_position(&table, name)?].clone();
        change(&mut column);
        self.store(Definition::Column(column))
    }

    pub(super) fn make_generated(&self, table: Oid, name: &str, expr: &ast::Expr) -> Result<()> {
        let current = self.table(table)?;
        let expression = self.generation(
            expr,
            &current,
            &current.columns[column_position(&current, name)?],
        )?;
        self.change_column(table, name, |column| column.generated = Some(expression))
    }

    /// ADD COLUMN, without its constraints. No row is written unless the default differs from one row to the next.
    pub(super) fn add_column(&self, table: Oid, written: &ColumnDefinition) -> Result<()> {
        let (mut column, sequence) = self.column_as_written(table, written)?;
        if let Some(expr) = &written.generated {
            column.generated = Some(self.generation(expr, &*self.table(table)?, &column)?);
        }
        sequence
            .iter()
            .try_for_each(|sequence| self.store(Definition::Sequence(sequence.clone())))?;
        let default = self.default_of(&column)?;
        let owner = Some(column.oid);
        if default.is_none()
            && self
                .transaction
                .snapshot()
                .scan(&self.table(table)?, &[])?
                .next(&mut [])?
                .is_some()
        {
            crate::copy::read_value(self, None, &column.data_type, crate::Format::Text)?;
        }
        let filling = match default.as_ref().map(Expr::volatility) {
            Some(Volatility::Volatile) => Filling::AllRows,
            _ => Filling::Schema,
        };
        self.recording_bodies(column.oid, || {
            self.trace_filling(table, filling, || {
                self.transaction.add_column(column, default.as_ref(), self)
            })
        })?;
        sequence.map_or(Ok(()), |sequence| {
            self.store(Definition::Sequence(Sequence { owner, ..sequence }))
        })
    }

    /// What a row gets if it is given no value: from the column's default, its identity or its domain.
    fn default_of(&self, column: &Column) -> Result<Option<Expr>> {
        match column.default.clone().or(column
            .identity
            .map(|identity| next_value_of(identity.sequence)))
        {
            Some(sql) => self
                .bind_default(&parse_expression(&sql)?, &column.name, &column.data_type)
                .map(Some),
            None => {
                let default = column
                    .data_type
                    .as_domain()
                    .and_then(|domain| domain.default.clone());
                default
                    .map(|default| default.assign_to(&column.name, &column.data_type, self))
                    .transpose()
            }
        }
    }

    /// A change of type does not check the foreign keys that are `postponed`.
    pub(super) fn alter_column(
        &self,
        table: &Arc<Table>,
        name: &str,
        action: &ColumnAction,
        postponed: &[Oid],
    ) -> Result<()> {
        let position = column_position(table, name)?;
        let mut column = table.columns[position].clone();
        let this = format!("column \"{name}\" of relation \"{}\"", table.name);
        let not_identity = || {
            error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "{this} is not an identity column"
            )
        };
        match action {
            ColumnAction::SetType {
                type_name,
                collation: written,
                using,
            } => {
                column.data_type = self.resolve_type(type_name)?;
                column.collation = self.apply_collation(written.as_ref(), &mut column.data_type)?;
                return self.change_type(table, position, column, using.as_ref(), postponed);
            }
            ColumnAction::SetDefault(_) | ColumnAction::SetNotNull(false)
                if column.identity.is_some() =>
            {
                bail!(SYNTAX_ERROR, "{this} is an identity column")
            }
            ColumnAction::SetDefault(_) if column.generated.is_some() => {
                bail!(SYNTAX_ERROR, "{this} is a generated column")
            }
            ColumnAction::SetDefault(expr) => {
                column.default = self.default_sql(expr.as_ref(), name, &column.data_type)?
            }
            ColumnAction::SetNotNull(not_null) => {
                let mut primary_key = table
                    .primary_key()
                    .into_iter()
                    .flat_map(|index| &index.keys);
                if !not_null && primary_key.any(|key| key.position() == Some(position)) {
                    bail!(
                        INVALID_TABLE_DEFINITION,
                        "column \"{name}\" is in a primary key"
                    );
                }
                column.not_null = *not_null;
            }
            ColumnAction::AddIdentity(identity) => {
                if !column.not_null {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "{this} must be declared NOT NULL before identity can be added"
                    );
                } else if column.identity.is_some()
                    || column.default.is_some()
                    || column.generated.is_some()
                {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "{this} already has an identity or a default value"
                    );
                }
                let sequence = self.give_identity(&mut column, identity)?;
                return self.store_with_sequence(column, Some(sequence));
            }
            ColumnAction::SetIdentity { always, options } => {
                let identity = column.identity.as_mut().ok_or_else(not_identity)?;
                identity.always = always.unwrap_or(identity.always);
                self.change_sequence(identity.sequence, options)?;
            }
            ColumnAction::DropIdentity { if_exists } => {
                let Some(identity) = column.identity.take() else {
                    return self.fail_or_skip(not_identity(), *if_exists);
                };
                self.store(Definition::Column(column))?;
                return self.drop_with_dependents(vec![identity.sequence], false);
            }
            ColumnAction::DropExpression { if_exists } => {
                let Some(expression) = column.generated.take() else {
                    let error = error!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "{this} is not a stored generated column"
                    );
                    return self.fail_or_skip(error, *if_exists);
                };
                let using = Using {
                    expression: expression.bound,
                    sql: None,
                };
                return self
                    .transaction
                    .change_column_type(column, using, &[], self);
            }
        }
        self.store(Definition::Column(column))
    }

    fn change_type(
        &self,
        table: &Table,
        position: usize,
        column: Column,
        using: Option<&ast::Expr>,
        postponed: &[Oid],
    ) -> Result<()> {
        let (old, new) = (&table.columns[position], column.data_type.clone());
        check_storable(&old.name, &new)?;
        self.check_type_may_change(table, position, &new)?;
        if using.is_some() && old.generated.is_some() {
            bail!(
                INVALID_COLUMN_DEFINITION,
                "cannot specify USING when altering type of generated column"
            );
        }
        let mut source = match using {
            Some(expr) => siding_query::bind_new_expression(
                self,
                expr,
                (&table.name, &fields(table)),
                "transform expressions",
                None,
            )?,
            None => Expr::column(position, old.data_type.clone()),
        };
        if !can_coerce(&source.ty, &new, Coercion::Assignment) {
            return Err(error!(
                DATATYPE_MISMATCH,
                "column \"{}\" cannot be cast automatically to type {new}", old.name
            )
            .with_hint(format!(
                "You might need to specify \"USING {}::{}\".",
                old.name,
                new.full_name()
            )));
        }
        // What is written out no longer depends on the function, so late writes can be converted by it.
        self.inline(&mut source);
        let using = Using {
            sql: using.and_then(|expr| formula(expr, &old.name, source.ty.is(&new))),
            expression: source,
        };
        self.trace_filling(table.oid, Filling::AllRows, || {
            (self.transaction).change_column_type(column, using, postponed, self)
        })?;
        if let Some(identity) = old.identity {
            let options = SequenceOptions {
                type_name: Some(ast::TypeName::built_in(&new.name())),
                ..SequenceOptions::default()
            };
            self.change_sequence(identity.sequence, &options)?;
        }
        self.rebind_users(table, position, postponed)?;
        self.check_generated_values_kept(old, position)
    }

    /// PostgreSQL casts the values that a generated column has stored. We store none, and compute them
    /// anew for the new type, so a row could come to read otherwise than it was committed.
    fn check_generated_values_kept(&self, old: &Column, position: usize) -> Result<()> {
        let table = self.table(old.table)?;
        let new = &table.columns[position];
        let Some(generated) = &old.generated else {
            return Ok(());
        };
        let cast = generated
            .bound
            .clone()
            .assign_to(&new.name, &new.data_type, self)?;
        let all = Vec::from_iter(0..table.columns.len());
        let mut scan = self.transaction.snapshot().scan(&table, &all)?;
        let mut row = vec![Value::Null; all.len()];
        while scan.next(&mut row)?.is_some() {
            if cast
                .eval(&row, self)
                .is_ok_and(|value| value != row[position])
            {
                let error = Error::unsupported(format_args!(
                    "a change of type that changes the values of generated column \"{}\"",
                    new.name
                ));
                return Err(error.with_hint("Drop the column, and add it again with the new type."));
            }
        }
        Ok(())
    }

    fn check_type_may_change(&self, table: &Table, position: usize, new: &Type) -> Result<()> {
        self.check_may_use_type(new)?;
        let column = &table.columns[position];
        let catalog = self.transaction.catalog_with_all_users_of(&[table.oid]);
        let mut generated = table
            .columns
            .iter()
            .filter_map(|other| other.generated.as_ref());
        let user = catalog
            .queries()
            .filter(|(_, query)| query.depends_on.contains(&column.oid))
            .find(|(view, _)| !catalog.later_columns(*view).contains(&column.oid));
        if let Some(view) = user.and_then(|(view, _)| catalog.relation(view)) {
            return Err(error!(
                FEATURE_NOT_SUPPORTED,
                "cannot alter type of a column used by a view or rule"
            )
            .with_detail(format!(
                "rule _RETURN on view {} depends on column \"{}\"",
                view.name(),
                column.name
            )));
        } else if catalog
            .functions()
            .any(|function| function.routine.depends_on().contains(&column.oid))
        {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot alter type of a column used by a function or procedure"
            );
        } else if (catalog.policies()).any(|it| it.depends_on().any(|used| used == column.oid)) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "cannot alter type of a column used in a policy definition"
            );
        } else if generated.any(|expression| expression.bound.columns().contains(&position)) {
            return Err(Error::unsupported(
                "altering the type of a column used by a generated column",
            ));
        } else if column.identity.is_some() && !new.is_integer() {
            bail!(
                INVALID_PARAMETER_VALUE,
                "identity column type must be smallint, integer, or bigint"
            );
        }
        match column
            .default
            .as_ref()
            .map(|sql| self.bind_default(&parse_expression(sql)?, &column.name, new))
        {
            Some(Err(_)) => {
                bail!(
                    DATATYPE_MISMATCH,
                    "default for column \"{}\" cannot be cast automatically to type {new}",
                    column.name
                )
            }
            _ => Ok(()),
        }
    }

    /// After a column's type has changed, binds again the expressions of `before` that use it, and checks its keys.
    fn rebind_users(&self, before: &Table, position: usize, postponed: &[Oid]) -> Result<()> {
        let table = self.table(before.oid)?;
        self.rebind_rules(&table)?;
        if let Some(expression) = &before.columns[position].generated {
            self.make_generated(
                table.oid,
                &table.columns[position].name,
                &self.restate(before, expression)?,
            )?;
        }
        for index in before
            .indexes
            .iter()
            .filter(|index| super::index::columns(index).contains(&position))
        {
            let written = super::index::as_written(self, before, index)?;
            self.store(Definition::Index(self.bind_index(
                &table,
                &written,
                index.oid,
                index.name.clone(),
            )?))?;
        }
        for constraint in before
            .constraints
            .iter()
            .chain(self.catalog().references_to(table.oid))
        {
            match &constraint.kind {
                ConstraintKind::Check(condition)
                    if condition.bound.columns().contains(&position) =>
                {
                    let condition = self.condition(
                        &self.restate(before, condition)?,
                        &table,
                        "check constraints",
                    )?;
                    let mut constraint = Arc::unwrap_or_clone(Arc::clone(constraint));
                    constraint.kind = ConstraintKind::Check(condition);
                    self.store(Definition::Constraint(constraint))?;
                }
                ConstraintKind::ForeignKey(key) if !postponed.contains(&constraint.oid) => {
                    self.check_key_types(&constraint.name, constraint.table, key)?
                }
                _ => {}
            }
        }
        Ok(())
    }
}
