//! Checking domains and row types after a fork.
//!
//! One branch may keep whole rows of a relation in a column, while the other drops or alters that relation. The stored
//! values have the old shape, so that becomes a composite type of its own.

use std::collections::BTreeMap;

use siding_syntax::parse_expression;
use siding_tables::catalog::{
    Column, Composite, Definition, Domain, ObjectKind, PUBLIC_SCHEMA, UserType, is_users,
    row_type_oid,
};
use siding_tables::{Casualty, Catalog, Oid, Using};
use siding_values::{Coercion, Expr, Field, Result, Type, quote_identifier};

use super::Recheck;
use crate::ddl::naming;
use crate::runner::Runner;

impl Recheck<'_> {
    pub(super) fn row_types(&mut self) -> Result<()> {
        let catalog = self.runner.catalog();
        let lost = lost_row_types(&catalog);
        let is_reshaped = |held: &Type| {
            let now = siding_query::row_type(&catalog, relation_of(held));
            let now = now.or_else(|| lost.get(&held.oid()).cloned());
            now.is_some_and(|it| shape(&it) != shape(held))
        };
        for table in catalog.tables() {
            for (position, column) in table.columns.iter().enumerate() {
                if !records_in(&column.data_type).iter().any(is_reshaped) {
                    continue;
                }
                let clause = format!("TYPE {}", column.data_type.full_name());
                let reason = "its values have fields that the row type no longer has, or lack some";
                let casualty = self.lost_clause(column, &clause, reason.to_owned())?;
                let runner = self.runner;
                self.give_up(casualty, || {
                    give_own_type(runner, column, position, &is_reshaped)
                })?;
            }
        }
        for (oid, ty) in lost {
            let fields = ty.fields().unwrap_or_default().to_vec();
            self.fault_in(|| define_composite(self.runner, &ty, fields, Some(oid)).map(drop))?;
        }
        Ok(())
    }

    pub(super) fn domains(&mut self) -> Result<()> {
        for ty in self.runner.catalog().types() {
            if let UserType::Domain(domain) = ty {
                self.domain(domain)?;
            }
        }
        Ok(())
    }

    fn domain(&mut self, old: &Domain) -> Result<()> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        let mut expressions = old
            .checks
            .iter()
            .map(|it| &it.condition)
            .chain(&old.default);
        if !expressions.any(|it| catalog.calls_lost_function(it)) {
            return Ok(());
        }
        let (mut new, mut faults) = (old.clone(), Vec::new());
        if let Some(default) = new.default.take_if(|it| catalog.calls_lost_function(it)) {
            let fault = self.fault_in(|| {
                let written = parse_expression(&default.sql)?;
                new.default = runner.domain_default(Some(&written), &old.name, &old.base)?;
                Ok(())
            })?;
            faults.extend(fault.map(|it| (None, format!("SET DEFAULT {}", default.sql), it)));
        }
        for mut check in std::mem::take(&mut new.checks) {
            let fault = self.fault_in(|| {
                if catalog.calls_lost_function(&check.condition) {
                    let written = parse_expression(&check.condition.sql)?;
                    check.condition = runner.domain_condition(&written, &old.base)?;
                }
                Ok(())
            })?;
            let Some(reason) = fault else {
                new.checks.push(check);
                continue;
            };
            let (name, sql) = (quote_identifier(&check.name), check.condition.sql);
            faults.push((
                Some(check.name),
                format!("ADD CONSTRAINT {name} CHECK ({sql})"),
                reason,
            ));
        }
        runner.transaction.redefine(Definition::Domain(new))?;
        for (name, clause, reason) in faults {
            let sql = format!(
                "ALTER DOMAIN {} {clause}",
                self.qualified(old.schema, &old.name)
            );
            self.casualties.push(Casualty {
                relation: None,
                name,
                sql,
                reason,
            });
        }
        Ok(())
    }
}

fn give_own_type(
    runner: &Runner,
    old: &Column,
    position: usize,
    is_reshaped: &dyn Fn(&Type) -> bool,
) -> Result<()> {
    let mut column = old.clone();
    column.data_type = with_own_records(runner, &old.data_type, is_reshaped)?;
    let expression = Expr::column(position, old.data_type.clone())
        .coerce(&Type::TEXT, Coercion::Explicit, runner)?
        .coerce(&column.data_type, Coercion::Explicit, runner)?;
    let using = Using {
        expression,
        sql: None,
    };
    runner
        .transaction
        .change_column_type(column, using, &[], runner)
}

/// A type for the same values, with new composite types in the places of the row types that have been reshaped.
fn with_own_records(
    runner: &Runner,
    ty: &Type,
    is_reshaped: &dyn Fn(&Type) -> bool,
) -> Result<Type> {
    if !records_in(ty).iter().any(is_reshaped) {
        return Ok(ty.clone());
    }
    if let Some(element) = ty.base().element() {
        return with_own_records(runner, &element, is_reshaped)?.array();
    }
    let mut fields = ty.base().fields().unwrap_or_default().to_vec();
    for field in &mut fields {
        field.ty = with_own_records(runner, &field.ty, is_reshaped)?;
    }
    define_composite(runner, ty.base(), fields, None)
}

/// Makes a composite type that takes the place of another, and its name if that is free.
fn define_composite(
    runner: &Runner,
    former: &Type,
    fields: Vec<Field>,
    oid: Option<Oid>,
) -> Result<Type> {
    let catalog = runner.catalog();
    let old = former
        .user_name()
        .expect("a stored record's type has a name");
    let schema = catalog
        .schema_named(&old.schema)
        .map_or(PUBLIC_SCHEMA, |it| it.oid);
    let is_taken = |name: &str| {
        catalog.relation_named(schema, name).is_some() || catalog.type_named(schema, name).is_some()
    };
    let name = match is_taken(&old.name) {
        true => naming::choose(&old.name, &[], "row", is_taken),
        false => old.name.clone(),
    };
    let oid = match oid {
        Some(oid) => oid,
        None => {
            let shape = format!("{:?}", shape(former));
            runner
                .transaction
                .new_oid_by_shape(ObjectKind::Composite, schema, &name, &shape)?
        }
    };
    let fields = fields.into_iter().map(|it| (it.name, it.ty)).collect();
    runner.store(Definition::Composite(Composite {
        oid,
        schema,
        name,
        fields,
    }))?;
    Ok(runner
        .catalog()
        .data_type(oid)
        .expect("it was just defined"))
}

/// The row types and composite types that a value of this type can hold, at any depth.
fn records_in(ty: &Type) -> Vec<Type> {
    let (mut waiting, mut records) = (vec![ty.clone()], Vec::new());
    while let Some(ty) = waiting.pop() {
        let ty = ty.base();
        waiting.extend(ty.element().filter(|_| ty.is_array()));
        if let Some(fields) = ty.fields().filter(|_| is_users(ty.oid())) {
            waiting.extend(fields.iter().map(|it| it.ty.clone()));
            records.push(ty.clone());
        }
    }
    records
}

/// It means something only for a row type.
fn relation_of(ty: &Type) -> Oid {
    ty.oid().saturating_sub(row_type_oid(0))
}

fn shape(ty: &Type) -> Vec<(Oid, i32)> {
    let fields = ty.fields().unwrap_or_default().iter();
    fields.map(|it| (it.ty.oid(), it.ty.typmod())).collect()
}

/// The row types that are in use although their relations are gone.
fn lost_row_types(catalog: &Catalog) -> BTreeMap<Oid, Type> {
    let columns = catalog.tables().flat_map(|it| &it.columns);
    let mut used = Vec::from_iter(columns.map(|it| it.data_type.clone()));
    used.extend(catalog.types().filter_map(|it| catalog.data_type(it.oid())));
    for routine in catalog.functions().map(|it| &it.routine) {
        used.extend(routine.parameters.iter().map(|it| it.data_type.clone()));
        used.push(routine.returns.clone());
    }
    let is_lost = |ty: &Type| {
        catalog.lost(relation_of(ty)).is_some() && catalog.user_type(ty.oid()).is_none()
    };
    let lost = used.iter().flat_map(records_in).filter(is_lost);
    lost.map(|ty| (ty.oid(), ty)).collect()
}
