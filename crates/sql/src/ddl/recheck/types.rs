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
use siding_values::{Coercion, Expr, Result, Type, quote_identifier};

use super::Recheck;

impl Recheck<'_> {
    pub(super) fn row_types(&mut self) -> Result<()> {
        let catalog = self.runner.catalog();
        let lost = lost_row_types(&catalog);
        for table in catalog.tables() {
            for (position, column) in table.columns.iter().enumerate() {
                let held = column
                    .data_type
                    .element()
                    .unwrap_or(column.data_type.clone());
                let now = siding_query::row_type(&catalog, relation_of(&held));
                let now = now.or_else(|| lost.get(&held.oid()).cloned());
                if held.fields().is_some() && now.is_some_and(|it| shape(&it) != shape(&held)) {
                    self.fault_in(|| self.give_own_type(column, position, &held))?;
                }
            }
        }
        for (oid, ty) in lost {
            self.fault_in(|| self.define_composite(&ty, |_, _| Ok(oid)).map(drop))?;
        }
        Ok(())
    }

    fn give_own_type(&self, old: &Column, position: usize, held: &Type) -> Result<()> {
        let (runner, mut column) = (self.runner, old.clone());
        let new_oid = |schema, name: &str| {
            let shape = format!("{:?}", shape(held));
            runner
                .transaction
                .new_oid_by_shape(ObjectKind::Composite, schema, name, &shape)
        };
        column.data_type = self.define_composite(held, new_oid)?;
        if old.data_type.is_array() {
            column.data_type = column.data_type.array()?;
        }
        let expression = Expr::column(position, old.data_type.clone())
            .coerce(&Type::TEXT, Coercion::Explicit, runner)?
            .coerce(&column.data_type, Coercion::Explicit, runner)?;
        let using = Using {
            expression,
            sql: None,
        };
        runner.transaction.change_column_type(column, using, runner)
    }

    /// Makes a type with the fields of a row type, and with its name if that is free.
    fn define_composite(
        &self,
        like: &Type,
        oid: impl Fn(Oid, &str) -> Result<Oid>,
    ) -> Result<Type> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        let old = like.user_name().expect("a row type has a name");
        let schema = catalog
            .schema_named(&old.schema)
            .map_or(PUBLIC_SCHEMA, |it| it.oid);
        let is_taken = |name: &str| {
            catalog.relation_named(schema, name).is_some()
                || catalog.type_named(schema, name).is_some()
        };
        let name = match is_taken(&old.name) {
            true => crate::ddl::naming::choose(&old.name, &[], "row", is_taken),
            false => old.name.clone(),
        };
        let (oid, fields) = (oid(schema, &name)?, like.fields().unwrap_or_default());
        let fields = fields
            .iter()
            .map(|it| (it.name.clone(), it.ty.clone()))
            .collect();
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
    let mut waiting = Vec::from_iter(columns.map(|it| it.data_type.clone()));
    waiting.extend(catalog.types().filter_map(|it| catalog.data_type(it.oid())));
    for routine in catalog.functions().map(|it| &it.routine) {
        waiting.extend(routine.parameters.iter().map(|it| it.data_type.clone()));
        waiting.push(routine.returns.clone());
    }
    let mut lost = BTreeMap::new();
    while let Some(ty) = waiting.pop() {
        let ty = ty.base();
        waiting.extend(ty.element().filter(|_| ty.is_array()));
        let Some(fields) = ty.fields().filter(|_| is_users(ty.oid())) else {
            continue;
        };
        waiting.extend(fields.iter().map(|it| it.ty.clone()));
        if catalog.lost(relation_of(ty)).is_some() && catalog.user_type(ty.oid()).is_none() {
            lost.insert(ty.oid(), ty.clone());
        }
    }
    lost
}
