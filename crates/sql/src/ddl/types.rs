//! Enums, domains and composite types.

use siding_syntax::ast::{self, DomainAction, EnumAction, Name};
use siding_syntax::parse_expression;
use siding_tables::catalog::{
    Column, Composite, Definition, Domain, DomainCheck, Enum, EnumLabel, Expression, ObjectKind,
    UserType,
};
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Category, Field, Result, Type, Value, bail, error};

use super::column::contains_type;
use super::naming;
use crate::runner::Runner;

fn check_label(labels: &[EnumLabel], name: &str) -> Result<()> {
    if name.len() > 63 {
        bail!(INVALID_NAME, "invalid enum label \"{name}\"");
    } else if labels.iter().any(|label| label.name == name) {
        bail!(DUPLICATE_OBJECT, "enum label \"{name}\" already exists");
    }
    Ok(())
}

fn label_position(labels: &[EnumLabel], name: &str) -> Result<usize> {
    let position = labels.iter().position(|label| label.name == name);
    position.ok_or_else(|| {
        error!(
            INVALID_PARAMETER_VALUE,
            "\"{name}\" is not an existing enum label"
        )
    })
}

fn check_position(domain: &Domain, name: &str) -> Result<usize> {
    let position = domain.checks.iter().position(|check| check.name == name);
    position.ok_or_else(|| {
        error!(
            UNDEFINED_OBJECT,
            "constraint \"{name}\" of domain \"{}\" does not exist", domain.name
        )
    })
}

/// The order and the suborder that put a new label between two others, whatever its OID.
fn place_between(low: &EnumLabel, high: &EnumLabel) -> (f32, Vec<i64>) {
    let middle = low.order.midpoint(high.order);
    if low.order < middle && middle < high.order {
        return (middle, Vec::new());
    }
    // There is no number in between, or two nodes have each added a label at this place.
    let lows = Vec::from_iter(low.tiebreak());
    let highs = Vec::from_iter(high.tiebreak().filter(|_| high.order == low.order));
    let shared = lows
        .iter()
        .zip(&highs)
        .take_while(|(low, high)| low == high)
        .count();
    let mut suborder = lows[..shared].to_vec();
    match (lows.get(shared), highs.get(shared)) {
        (None, next) => suborder.push(next.map_or(0, |next| next.saturating_sub(1))),
        (Some(&last), Some(&next)) if last.saturating_add(1) >= next => {
            let following = lows.get(shared + 1);
            suborder.extend([last, following.map_or(0, |it| it.saturating_add(1))]);
        }
        (Some(last), _) => suborder.push(last.saturating_add(1)),
    }
    (low.order, suborder)
}

impl Runner {
    /// The schema and OID for a new type. `shape` stands for how its values are stored.
    fn place_type(&self, name: &Name, kind: ObjectKind, shape: &str) -> Result<(Oid, Oid)> {
        let schema = self.creation_schema(name, false)?;
        self.check_type_name(schema, &name.name)?;
        Ok((
            schema,
            self.transaction
                .new_oid_by_shape(kind, schema, &name.name, shape)?,
        ))
    }

    /// Empty for a type that does not exist, whose error comes later.
    fn shape_of(&self, written: &ast::TypeName) -> String {
        let ty = self.resolve_type(written);
        ty.map(|ty| format!("{}({})", ty.oid(), ty.typmod()))
            .unwrap_or_default()
    }

    pub(super) fn user_type(&self, name: &Name) -> Result<UserType> {
        let ty = self.resolve_type(&ast::TypeName {
            name: name.clone(),
            modifiers: Vec::new(),
            array: false,
        })?;
        let found = self.catalog().user_type(ty.oid()).cloned();
        found.ok_or_else(|| {
            error!(
                WRONG_OBJECT_TYPE,
                "{ty} is not a type that CREATE TYPE or CREATE DOMAIN made"
            )
        })
    }

    /// A type that is about to be altered. It is read after its lock is taken, or a change that this waits for would be undone.
    fn locked_type(&self, name: &Name) -> Result<UserType> {
        let mut locked = None;
        loop {
            let found = self.user_type(name)?;
            if locked.replace(found.oid()) == Some(found.oid()) {
                return Ok(found);
            }
            self.transaction
                .lock_table(found.oid(), TableLock::AccessExclusive, Wait::Block)?;
        }
    }

    pub(super) fn create_enum(&self, name: &Name, labels: &[String]) -> Result<()> {
        let (schema, oid) = self.place_type(name, ObjectKind::Enum, "")?;
        let mut definition = Enum {
            oid,
            schema,
            name: name.name.clone(),
            labels: Vec::new(),
        };
        labels
            .iter()
            .enumerate()
            .try_for_each(|(position, label)| {
                self.insert_label(&mut definition, position, label)
            })?;
        self.store(Definition::Enum(definition))
    }

    /// Indexes store a label's order, so a new one gets an order between its neighbours' and theirs never change.
    fn insert_label(&self, definition: &mut Enum, position: usize, name: &str) -> Result<()> {
        check_label(&definition.labels, name)?;
        let (before, after) = definition.labels.split_at(position);
        let (order, suborder) = match (before.last(), after.first()) {
            (Some(low), Some(high)) => place_between(low, high),
            (None, Some(high)) => (high.order - 1.0, Vec::new()),
            (Some(low), None) => (low.order + 1.0, Vec::new()),
            (None, None) => (1.0, Vec::new()),
        };
        let oid = self
            .transaction
            .new_oid(ObjectKind::EnumLabel, definition.oid, name)?;
        definition.labels.insert(
            position,
            EnumLabel {
                oid,
                name: name.to_owned(),
                order,
                suborder,
            },
        );
        Ok(())
    }

    pub(super) fn alter_enum(&self, name: &Name, action: &EnumAction) -> Result<()> {
        let UserType::Enum(found) = self.locked_type(name)? else {
            bail!(WRONG_OBJECT_TYPE, "{} is not an enum", name.name)
        };
        let mut definition = Enum::clone(&found);
        match action {
            EnumAction::Add {
                label,
                neighbour,
                after,
                if_not_exists,
            } => {
                if let Err(error) = check_label(&found.labels, label) {
                    return self.fail_or_skip(
                        error,
                        *if_not_exists && label_position(&found.labels, label).is_ok(),
                    );
                }
                let position = match neighbour {
                    Some(neighbour) => {
                        label_position(&found.labels, neighbour)? + usize::from(*after)
                    }
                    None => found.labels.len(),
                };
                self.insert_label(&mut definition, position, label)?;
                self.new_labels
                    .borrow_mut()
                    .push(definition.labels[position].oid);
                self.store(Definition::Enum(definition))
            }
            EnumAction::Rename { from, to } => {
                definition.labels[label_position(&found.labels, from)?]
                    .name
                    .clone_from(to);
                check_label(&found.labels, to)?;
                self.transaction
                    .require_label_unused_by_rules(definition.oid, from)?;
                self.store(Definition::Enum(definition))
            }
        }
    }

    pub(super) fn create_composite(
        &self,
        name: &Name,
        written: &[(String, ast::TypeName)],
    ) -> Result<()> {
        let shape = String::from_iter(
            written
                .iter()
                .map(|(name, ty)| format!("{name:?} {} ", self.shape_of(ty))),
        );
        let (schema, oid) = self.place_type(name, ObjectKind::Composite, &shape)?;
        naming::check_distinct(written.iter().map(|(name, _)| name))?;
        let mut fields = Vec::new();
        for (name, ty) in written {
            let ty = self.resolve_type(ty)?;
            super::column::check_storable(name, &ty)?;
            fields.push((name.clone(), ty));
        }
        self.store(Definition::Composite(Composite {
            oid,
            schema,
            name: name.name.clone(),
            fields,
        }))
    }

    /// Replaces a composite type that nothing uses by one with only some of its fields.
    ///
    /// That gets another OID, so that a late value of a dropped column is still read as it was written.
    pub(super) fn keep_fields(
        &self,
        old: Composite,
        is_kept: impl Fn(usize) -> bool,
    ) -> Result<()> {
        let comment = self.catalog().comment(old.oid, 0).map(str::to_owned);
        self.transaction.drop_object(old.oid)?;
        let oid = (self.transaction).new_oid(ObjectKind::Composite, old.schema, &old.name)?;
        let fields = old.fields.into_iter().enumerate();
        let fields = fields
            .filter_map(|(at, field)| is_kept(at).then_some(field))
            .collect();
        self.store(Definition::Composite(Composite { oid, fields, ..old }))?;
        match comment {
            Some(comment) => self.transaction.set_comment(oid, 0, Some(comment)),
            None => Ok(()),
        }
    }

    pub(super) fn create_domain(&self, create: &ast::CreateDomain) -> Result<()> {
        let shape = self.shape_of(&create.type_name);
        let (schema, oid) = self.place_type(&create.name, ObjectKind::Domain, &shape)?;
        let (name, base) = (
            create.name.name.clone(),
            self.resolve_type(&create.type_name)?,
        );
        if matches!(base.category(), Category::Pseudo | Category::Unknown) {
            bail!(
                DATATYPE_MISMATCH,
                "\"{base}\" is not a valid base type for a domain"
            );
        }
        let mut base = base;
        let collation = self.apply_collation(create.collation.as_ref(), &mut base)?;
        // As in PostgreSQL, it takes a copy of the default that its base has now.
        let inherited = match self.catalog().user_type(base.oid()) {
            Some(UserType::Domain(parent)) => {
                let default = parent.default.as_ref();
                default.map(|it| parse_expression(&it.sql)).transpose()?
            }
            _ => None,
        };
        let default = create.default.as_ref().or(inherited.as_ref());
        let default = self.domain_default(default, &name, &base)?;
        let mut domain = Domain {
            oid,
            schema,
            name,
            base,
            collation,
            not_null: create.not_null,
            default,
            checks: Vec::new(),
        };
        create
            .constraints
            .iter()
            .try_for_each(|constraint| self.add_check(&mut domain, constraint))?;
        self.store(Definition::Domain(domain))
    }

    pub(super) fn domain_condition(&self, expr: &ast::Expr, base: &Type) -> Result<Expression> {
        let value = [Field::new("value", base.clone())];
        self.stored_expression(expr, ("", &value), "check constraints", |bound| {
            bound.require(&Type::BOOL, "CHECK", self)
        })
    }

    pub(super) fn domain_default(
        &self,
        expr: Option<&ast::Expr>,
        name: &str,
        base: &Type,
    ) -> Result<Option<Expression>> {
        let bind = |sql: String| {
            Ok(Expression {
                bound: self.bind_default(&parse_expression(&sql)?, name, base)?,
                sql,
            })
        };
        self.default_sql(expr, name, base)?.map(bind).transpose()
    }

    fn add_check(&self, domain: &mut Domain, written: &ast::Constraint) -> Result<()> {
        let ast::ConstraintKind::Check(expr) = &written.kind else {
            bail!(
                SYNTAX_ERROR,
                "only check constraints are possible for domains"
            );
        };
        let is_taken = |name: &str| check_position(domain, name).is_ok();
        let name = written
            .name
            .clone()
            .unwrap_or_else(|| naming::choose(&domain.name, &[], "check", is_taken));
        if is_taken(&name) {
            bail!(
                DUPLICATE_OBJECT,
                "constraint \"{name}\" for domain \"{}\" already exists",
                domain.name
            );
        }
        let condition = self.domain_condition(expr, &domain.base)?;
        let oid = self.transaction.new_oid_by_shape(
            ObjectKind::Constraint,
            domain.oid,
            &name,
            &condition.sql,
        )?;
        domain.checks.push(DomainCheck {
            oid,
            name,
            condition,
            validated: !written.not_valid,
        });
        Ok(())
    }

    pub(super) fn domain(&self, name: &Name) -> Result<Domain> {
        match self.user_type(name)? {
            UserType::Domain(domain) => Ok(Domain::clone(&domain)),
            _ => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a domain", name.name),
        }
    }

    pub(super) fn alter_domain(&self, name: &Name, action: &DomainAction) -> Result<()> {
        self.locked_type(name)?;
        let mut domain = self.domain(name)?;
        match action {
            DomainAction::SetDefault(expr) => {
                domain.default = self.domain_default(expr.as_ref(), &domain.name, &domain.base)?
            }
            DomainAction::SetNotNull(not_null) => domain.not_null = *not_null,
            DomainAction::AddConstraint(constraint) => self.add_check(&mut domain, constraint)?,
            DomainAction::DropConstraint { name, if_exists } => match check_position(&domain, name)
            {
                Ok(position) => _ = domain.checks.remove(position),
                Err(error) => return self.fail_or_skip(error, *if_exists),
            },
            DomainAction::ValidateConstraint(name) => {
                let position = check_position(&domain, name)?;
                domain.checks[position].validated = true;
            }
        }
        if !matches!(
            action,
            DomainAction::SetDefault(_) | DomainAction::DropConstraint { .. }
        ) {
            self.check_stored_values(&domain)?;
        }
        self.store(Definition::Domain(domain))
    }

    pub(super) fn rename_domain_check(&self, domain: &Name, from: &str, to: &str) -> Result<()> {
        self.locked_type(domain)?;
        let mut domain = self.domain(domain)?;
        if check_position(&domain, to).is_ok() {
            bail!(
                DUPLICATE_OBJECT,
                "constraint \"{to}\" for domain {} already exists",
                domain.name
            );
        }
        let position = check_position(&domain, from)?;
        domain.checks[position].name = to.to_owned();
        self.store(Definition::Domain(domain))
    }

    /// Fails if a column of this domain, or of one based on it, holds a value that the domain would now refuse.
    fn check_stored_values(&self, domain: &Domain) -> Result<()> {
        let is_based = |ty: &Type| {
            std::iter::successors(Some(ty), |ty: &&Type| Some(&ty.as_domain()?.base))
                .any(|ty| ty.oid() == domain.oid)
        };
        let catalog = self.catalog();
        for table in catalog.tables() {
            let holds_inside = |column: &&Column| {
                contains_type(&column.data_type, domain.oid) && !is_based(&column.data_type)
            };
            if let Some(column) = table.columns.iter().find(holds_inside) {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "cannot alter type \"{}\" because column \"{}.{}\" uses it",
                    domain.name,
                    table.name,
                    column.name
                );
            }
            for (position, column) in table
                .columns
                .iter()
                .enumerate()
                .filter(|(_, column)| is_based(&column.data_type))
            {
                self.transaction
                    .lock_table(table.oid, TableLock::Share, Wait::Block)?;
                let place = format!("column \"{}\" of table \"{}\"", column.name, table.name);
                let mut row = vec![Value::Null; table.columns.len()];
                let mut scan = self.transaction.snapshot().scan(table, &[position])?;
                while scan.next(&mut row)?.is_some() {
                    if domain.not_null && row[position].is_null() {
                        bail!(NOT_NULL_VIOLATION, "{place} contains null values");
                    }
                    for check in domain.checks.iter().filter(|check| check.validated) {
                        if check
                            .condition
                            .bound
                            .eval(&row[position..=position], self)?
                            == Value::Bool(false)
                        {
                            bail!(
                                CHECK_VIOLATION,
                                "{place} contains values that violate the new constraint"
                            );
                        }
                    }
                }
            }
        }
        Ok(())
    }
}
