//! The statements that would define an object again, for one that is dropped after a fork.
//!
//! Such an object cannot be bound, so its expressions are given as they are stored.

use std::sync::Arc;

use siding_syntax::Brackets;
use siding_tables::catalog::{ConstraintKind, Definition, Expression, ViewQuery};
use siding_tables::{Catalog, Oid};
use siding_values::quote_identifier;

use super::Reader;
use crate::runner::Runner;

/// For a view with its indexes and triggers, or for an index, a constraint, a trigger, a generated column, a policy or a function.
pub(crate) fn statements_for(runner: &Runner, catalog: Arc<Catalog>, oid: Oid) -> Option<String> {
    Reader {
        catalog,
        ..Reader::new(runner)
    }
    .statements_for(oid)
}

impl Reader<'_> {
    fn statements_for(&self, oid: Oid) -> Option<String> {
        let name = |relation| self.table_name(relation, Brackets::All);
        Some(match self.catalog.definition(oid)? {
            Definition::Index(index) => {
                let as_stored = |it: &Expression| format!("({})", it.sql);
                self.index_statement(&index, Brackets::All, as_stored, as_stored)?
            }
            Definition::Constraint(constraint) => {
                let rule = match &constraint.kind {
                    ConstraintKind::Check(condition) => format!("CHECK ({})", condition.sql),
                    _ => self.constraint_definition(oid, Brackets::All)?,
                };
                let (table, name) = (name(constraint.table)?, quote_identifier(&constraint.name));
                format!("ALTER TABLE {table} ADD CONSTRAINT {name} {rule}")
            }
            Definition::Column(column) => format!(
                "ALTER TABLE {} ADD {} {} GENERATED ALWAYS AS ({}) STORED{}",
                name(column.table)?,
                quote_identifier(&column.name),
                column.data_type.full_name(),
                column.generated?.sql,
                if column.not_null { " NOT NULL" } else { "" }
            ),
            Definition::Trigger(trigger) => self.trigger_definition(&trigger, Brackets::All)?,
            Definition::Policy(policy) => self.policy_statement(&policy)?,
            Definition::Function(_) => self.function_definition(&self.routine(oid)?),
            Definition::View(view) => self.view_statements("VIEW", oid, &view.query)?,
            Definition::Table(table) => {
                self.view_statements("MATERIALIZED VIEW", oid, &table.materialized?.query)?
            }
            _ => return None,
        })
    }

    fn view_statements(&self, kind: &str, oid: Oid, query: &ViewQuery) -> Option<String> {
        let name = self.table_name(oid, Brackets::All)?;
        let columns = query.columns.iter().map(|(name, _)| quote_identifier(name));
        let columns = Vec::from_iter(columns).join(", ");
        let mut statements = vec![format!("CREATE {kind} {name} ({columns}) AS {}", query.sql)];
        let indexes = self
            .catalog
            .table(oid)
            .into_iter()
            .flat_map(|it| &it.indexes);
        let triggers = self.catalog.triggers(oid).iter().map(|it| it.oid);
        let parts = indexes.map(|it| it.oid).chain(triggers);
        statements.extend(parts.filter_map(|part| self.statements_for(part)));
        Some(statements.join(";\n"))
    }
}
