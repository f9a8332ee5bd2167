//! Checking views and functions after a fork.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_query::{Parameters, Prepared};
use siding_syntax::parse_expression;
use siding_tables::catalog::{Definition, Function, ObjectKind, TableDefinition, ViewQuery};
use siding_tables::{Catalog, Oid};
use siding_values::{Result, bail};

use super::{LOST_INPUT, Recheck};
use crate::ddl::statements;
use crate::runner::Runner;

impl Recheck<'_> {
    pub(super) fn views(&mut self) -> Result<()> {
        let runner = self.runner;
        for oid in views_from_the_bottom(&runner.catalog()) {
            let mut is_retyped = false;
            self.drop_unless(oid, || check_view(runner, oid).map(|it| is_retyped = it))?;
            self.needs_another_pass |= is_retyped;
        }
        Ok(())
    }

    pub(super) fn functions(&mut self) -> Result<()> {
        let runner = self.runner;
        for oid in runner.catalog().functions().map(|it| it.oid) {
            // One that was kept for another goes with that.
            if let Some(function) = runner.catalog().function(oid) {
                self.drop_unless(oid, || check_function(runner, function))?;
            }
        }
        Ok(())
    }
}

/// Each view comes after those that it reads, which may be mended by then. A fork can have made a cycle, which comes last.
fn views_from_the_bottom(catalog: &Catalog) -> Vec<Oid> {
    let (mut waiting, mut ordered) = (BTreeMap::from_iter(catalog.queries()), Vec::new());
    loop {
        let is_ready =
            |query: &ViewQuery| !query.depends_on.iter().any(|it| waiting.contains_key(it));
        let ready = Vec::from_iter(waiting.keys().copied().filter(|it| is_ready(waiting[it])));
        if ready.is_empty() {
            ordered.extend(waiting.keys());
            return ordered;
        }
        waiting.retain(|it, _| ready.binary_search(it).is_err());
        ordered.extend(ready);
    }
}

/// What stored SQL that has `used` these objects may use now, or `None` if all are still there.
///
/// A function's namesakes and a table's new primary key stand in for those that are gone. Nothing does for a relation or a
/// column: one that has its name may hold anything.
pub(super) fn stand_ins(catalog: &Catalog, used: &[Oid]) -> Result<Option<Vec<Oid>>> {
    let mut usable = None;
    for (kind, name) in used.iter().filter_map(|it| catalog.lost(*it)) {
        let usable = usable.get_or_insert_with(|| used.to_vec());
        match kind {
            ObjectKind::Column => bail!(UNDEFINED_COLUMN, "column \"{name}\" was dropped"),
            ObjectKind::Table | ObjectKind::View => {
                bail!(UNDEFINED_TABLE, "relation \"{name}\" was dropped")
            }
            ObjectKind::Function => {
                usable.extend(
                    catalog
                        .functions()
                        .filter(|it| it.name == name)
                        .map(|it| it.oid),
                );
            }
            _ => {}
        }
        usable.sort_unstable();
    }
    Ok(usable)
}

/// Tells whether its columns have got other types.
fn check_view(runner: &Runner, oid: Oid) -> Result<bool> {
    let catalog = runner.catalog();
    let (Some(mut definition), Some(old)) = (catalog.definition(oid), catalog.query(oid)) else {
        return Ok(false);
    };
    let stand_ins = stand_ins(&catalog, &old.depends_on)?;
    let new = bind_again(runner, old, stand_ins.as_ref().unwrap_or(&old.depends_on))?;
    let mut columns = old.columns.iter().zip(&new.columns);
    let is_retyped =
        columns.any(|((_, old), (_, new))| !old.is(new) || old.typmod() != new.typmod());
    match &mut definition {
        _ if !is_retyped && stand_ins.is_none() => return Ok(false),
        Definition::View(view) => view.query = new,
        Definition::Table(TableDefinition {
            materialized: Some(view),
            ..
        }) if !is_retyped => view.query = new,
        _ => bail!(
            DATATYPE_MISMATCH,
            "its query no longer gives the types of its columns"
        ),
    }
    runner.transaction.redefine(definition)?;
    Ok(is_retyped)
}

fn bind_again(runner: &Runner, old: &ViewQuery, usable: &[Oid]) -> Result<ViewQuery> {
    let parameters = Parameters {
        used: Some(usable.to_vec()),
        ..Parameters::default()
    };
    let [statement] = &statements(&old.sql)?[..] else {
        bail!(INVALID_OBJECT_DEFINITION, "it is not one query");
    };
    let plan = Prepared::new(runner, statement, &parameters)?;
    let outputs = plan.columns().unwrap_or_default();
    if outputs.len() != old.columns.len() {
        bail!(
            INVALID_OBJECT_DEFINITION,
            "its query no longer gives its columns"
        );
    }
    let columns = old.columns.iter().zip(outputs);
    Ok(ViewQuery {
        sql: old.sql.clone(),
        columns: columns
            .map(|((name, _), output)| (name.clone(), output.ty.clone()))
            .collect(),
        depends_on: plan.dependencies(),
    })
}

/// A body in quotes is left alone. As in PostgreSQL, no statement of DDL keeps that working.
fn check_function(runner: &Runner, old: &Arc<Function>) -> Result<()> {
    for parameter in &old.routine.parameters {
        if let Some(sql) = &parameter.default {
            let name = parameter.name.as_deref().unwrap_or_default();
            runner.bind_default(&parse_expression(sql)?, name, &parameter.data_type)?;
        }
    }
    let mut new = Function::clone(old);
    let Some(body) = &mut new.routine.bound_body else {
        return Ok(());
    };
    if let Some(usable) = stand_ins(&runner.catalog(), &body.depends_on)? {
        // This node would sign a body that it may not run.
        if runner.check_author_of(old).is_err() {
            bail!(UNDEFINED_OBJECT, "{LOST_INPUT}");
        }
        let mut parameters = runner.body_parameters(&old.name, &old.routine);
        parameters.used = Some(usable);
        (body.depends_on, _) =
            runner.dependencies_of(&statements(&old.routine.body)?, &parameters)?;
        runner
            .transaction
            .redefine(Definition::Function(new.clone()))?;
    }
    runner.check_body(&Arc::new(new))
}
