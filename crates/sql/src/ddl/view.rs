//! Views.

use siding_query::{Parameters, Prepared, has_option};
use siding_syntax::ast::{self, DataStatement};
use siding_tables::catalog::{Definition, ObjectKind, Relation, TEMPORARY_SCHEMA, View, ViewQuery};
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Result, bail, error};

use super::column::{check_storable, named_outputs};
use super::naming;
use crate::names::undefined_relation;
use crate::runner::Runner;

const INVOKER: &str = "security_invoker";

/// Gives a view the rights of whoever reads it.
pub fn lend_nothing(view: &mut View) {
    view.options.retain(|(name, _)| name != INVOKER);
    view.options.push((INVOKER.into(), "true".into()));
}

impl Runner {
    pub(super) fn create_view(&self, create: &ast::CreateView) -> Result<()> {
        let (query, reads_temporary) = self.view_query(&create.query, &create.columns)?;
        let (catalog, name) = (self.catalog(), &create.name.name);
        if reads_temporary && !create.temporary {
            self.notice(error!(
                SUCCESSFUL_COMPLETION,
                "view \"{name}\" will be a temporary view"
            ));
        }
        let schema = self.creation_schema(&create.name, create.temporary || reads_temporary)?;
        let oid = match catalog.relation_named(schema, name) {
            Some(Relation::View(old)) if create.or_replace => {
                self.check_owner(old.oid)?;
                self.transaction
                    .lock_table(old.oid, TableLock::AccessExclusive, Wait::Block)?;
                // Another session may have renamed, replaced or dropped it during the wait.
                if self.catalog().definition(old.oid) != catalog.definition(old.oid) {
                    return self.create_view(create);
                }
                check_replacement(&old.query, &query)?;
                if query.columns.len() > old.query.columns.len() {
                    self.check_row_type_unused(old.oid)?;
                }
                old.oid
            }
            Some(_) if create.or_replace => bail!(WRONG_OBJECT_TYPE, "\"{name}\" is not a view"),
            _ => {
                self.relation_is_new(schema, name, false)?;
                self.check_type_name(schema, name)?;
                self.transaction.new_oid(ObjectKind::View, schema, name)?
            }
        };
        let options = super::storage::parameters("view", &create.options)?;
        let old = catalog.view(oid);
        let view = View {
            oid,
            schema,
            name: name.clone(),
            query,
            options,
            is_partition: old.is_some_and(|old| old.is_partition),
        };
        // A dump gives some views their owners first, and their queries later.
        if self.values().is_restoring() && old.is_some_and(|old| has_option(old, INVOKER)) {
            self.store_lending_nothing(view)
        } else {
            self.store(Definition::View(view))
        }
    }

    /// Stores `view` so that it has the rights of whoever reads it.
    pub(super) fn store_lending_nothing(&self, mut view: View) -> Result<()> {
        lend_nothing(&mut view);
        self.store(Definition::View(view))
    }

    /// The label `[["partition"]]`, which has a view follow the columns of its imported table.
    pub(crate) fn make_partition(&self, name: &ast::Name) -> Result<()> {
        let view = match self.lock_relation(name, TableLock::AccessExclusive, Wait::Block)? {
            Some(Relation::View(view)) => view,
            Some(_) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a view", name.name),
            None => return Err(undefined_relation(name)),
        };
        if self.catalog().table_of_partition(view.oid).is_none() {
            let error = error!(
                WRONG_OBJECT_TYPE,
                "view \"{}\" cannot be a partition", view.name
            );
            return Err(error.with_hint(
                "It must select the columns of an imported partitioned table by their own names, and have only a WHERE besides.",
            ));
        }
        self.store(Definition::View(View {
            is_partition: true,
            ..View::clone(&view)
        }))
    }

    /// The `stored` query of a view, in a form that keeps its meaning if this release writes it. Only its writer tells that a
    /// view from before 0.4.0 must not see the later columns of the schema `siding`.
    pub(super) fn query_to_store_again(&self, view: Oid, stored: &ViewQuery) -> Result<ViewQuery> {
        if stored.sql.contains("siding.")
            && self.transaction.predates_links(view)?
            && let Some(query) = crate::system::view_query(self, view)
        {
            return Ok(self.view_query(&query, &[])?.0);
        }
        Ok(stored.clone())
    }

    /// A view's query as it is stored, and whether it reads a temporary relation. As in PostgreSQL, a sequence that is
    /// only named in a string does not count for that.
    pub(super) fn view_query(
        &self,
        written: &ast::Query,
        names: &[String],
    ) -> Result<(ViewQuery, bool)> {
        let statement = DataStatement::Query(Box::new(written.clone()));
        let mut plan = Prepared::new(self, &statement, &Parameters::default())?;
        while !plan.lock(self)? {
            plan = Prepared::new(self, &statement, &Parameters::default())?;
        }
        plan.check_storable()?;
        let mut common_tables = written.with.iter().flat_map(|with| &with.tables);
        if common_tables.any(|table| !matches!(table.statement, DataStatement::Query(_))) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "views must not contain data-modifying statements in WITH"
            );
        }
        let columns = named_outputs(plan.columns().unwrap_or_default(), names)?;
        naming::check_distinct(columns.iter().map(|(name, _)| name))?;
        columns
            .iter()
            .try_for_each(|(name, ty)| check_storable(name, ty))?;
        let pinned = self.pinned_statement(&statement, plan.calls(), &Parameters::default());
        let query = ViewQuery {
            sql: pinned.to_string(),
            columns,
            depends_on: plan.dependencies(),
        };
        let catalog = self.catalog();
        let mut relations = plan.relations().filter_map(|oid| catalog.relation(oid));
        let reads_temporary = relations.any(|it| catalog.schema_of(it) == TEMPORARY_SCHEMA);
        Ok((query, reads_temporary))
    }
}

/// Other views read this one by its columns, so it may only gain some.
fn check_replacement(old: &ViewQuery, new: &ViewQuery) -> Result<()> {
    if new.columns.len() < old.columns.len() {
        bail!(INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for ((name, ty), (new_name, new_type)) in old.columns.iter().zip(&new.columns) {
        if name != new_name {
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change name of view column \"{name}\" to \"{new_name}\""
            );
        } else if !ty.is(new_type) || ty.typmod() != new_type.typmod() {
            bail!(
                INVALID_TABLE_DEFINITION,
                "cannot change data type of view column \"{name}\" from {ty:?} to {new_type:?}"
            );
        }
    }
    Ok(())
}
