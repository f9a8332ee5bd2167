//! A policy's condition as SQL again, with the present names of its table's columns.

use siding_query::{FullName, Meaning};
use siding_syntax::Brackets;
use siding_syntax::ast::{DataStatement, Expr, FromItem, Query};
use siding_syntax::visit::{Visitor, walk_expression, walk_source};
use siding_tables::Table;
use siding_tables::catalog::{Policy, PolicyCondition, has_whole_name};
use siding_values::quote_identifier;

use super::Reader;
use super::later_columns::label_of;
use super::views::{first_select, qualify};
use super::written_tables::whole_row;
use crate::ddl::{parameters_of_policy, statements, write_in_full};

/// Puts the table's columns in the place of the parameters.
struct Columns<'a> {
    table: &'a Table,
    condition: &'a PolicyCondition,
    /// The table's name, after its schema if another source has that name too.
    qualifier: Vec<String>,
    /// Whether the name by itself could mean something else than the table's row.
    is_name_taken: bool,
}

impl Visitor for Columns<'_> {
    fn expression(&mut self, expr: &mut Expr) {
        let Expr::Parameter(number, position) = *expr else {
            return walk_expression(self, expr);
        };
        let input = self.condition.inputs.get((number as usize).wrapping_sub(1));
        let mut path = self.qualifier.clone();
        *expr = match input.and_then(|it| self.table.position_of(*it)) {
            Some(column) => {
                path.push(self.table.columns[column].name.clone());
                Expr::Column(path, position)
            }
            // A column that a fork has dropped.
            None if input != Some(&self.table.oid) => return,
            None if self.is_name_taken => whole_row(path),
            None => Expr::Column(path, position),
        };
    }
}

/// Finds what the sources are called.
struct Labels(Vec<String>);

impl Visitor for Labels {
    fn source(&mut self, source: &mut FromItem) {
        self.0.extend(label_of(source));
        walk_source(self, source);
    }
}

/// Takes the table's name off again outside of subqueries, as PostgreSQL shows it.
struct Unqualified;

impl Visitor for Unqualified {
    fn expression(&mut self, expr: &mut Expr) {
        match expr {
            Expr::Column(names, _) => _ = names.drain(..names.len() - 1),
            _ => walk_expression(self, expr),
        }
    }

    fn query(&mut self, _: &mut Query) {}
}

impl Reader<'_> {
    pub(super) fn policy_condition(
        &self,
        policy: &Policy,
        condition: &PolicyCondition,
        brackets: Brackets,
    ) -> Option<String> {
        let (runner, table) = (self.runner, self.catalog.table(policy.table)?);
        // It allows no row here. Where it was restored, its text might bind to other columns, or leave the table with no such policy.
        if runner.values().is_dumping()
            && let Some(error) = runner.fault_of_condition(table, condition)
        {
            let (policy, table) = (&policy.name, &table.name);
            runner.warn(siding_values::error!(
                WARNING,
                "policy \"{policy}\" for table \"{table}\" does not work, and is dumped as false: {}",
                error.message
            ));
            return Some("false".to_owned());
        }
        let mut statement = statements(&condition.query.sql).ok()?.pop()?;
        self.name_own_columns(&mut statement, table, condition);
        let (name, alias) = (self.qualified(table.schema, &table.name), None);
        first_select(query_of(&mut statement)?)?.from = vec![FromItem::Table { name, alias }];
        // Parsed again, so that each name has a place of its own in the text.
        let mut statement = statements(&statement.to_string()).ok()?.pop()?;
        let used = [&condition.query.depends_on[..], &[table.oid]].concat();
        qualify(self, &used, &mut statement);
        let targets = &mut first_select(query_of(&mut statement)?)?.targets;
        let expr = &mut targets.first_mut()?.expr;
        Unqualified.expression(expr);
        Some(expr.to_sql(brackets))
    }

    /// The stored text does not see the table, so neither may its names take over the table's, nor the table's columns its own.
    fn name_own_columns(
        &self,
        statement: &mut DataStatement,
        table: &Table,
        condition: &PolicyCondition,
    ) {
        let PolicyCondition { query, inputs } = condition;
        let mut parameters = parameters_of_policy(&self.catalog, table, inputs);
        parameters.used = Some(query.depends_on.clone());
        self.runner.label_sources(statement, &parameters);
        if let Ok(meaning) = Meaning::of_part(self.runner, statement, &parameters) {
            write_in_full(statement, &meaning, |path, full| {
                let is_taken =
                    matches!(full, FullName::WholeRow) && table.position(&path[0]).is_some();
                is_taken.then(|| whole_row(path.to_vec()))
            });
        }
        let mut labels = Labels(Vec::new());
        labels.statement(statement);
        let mut qualifier = vec![table.name.clone()];
        if labels.0.contains(&table.name) {
            qualifier.insert(0, self.catalog.schema_name(table.schema).to_owned());
        }
        let mut relations = query.depends_on.iter().chain([&table.oid]);
        let has_namesake = |relation: &_| {
            let columns = self.relation(*relation).map(|it| self.attributes(&it));
            columns.iter().flatten().any(|it| it.name == table.name)
        };
        let mut columns = Columns {
            table,
            condition,
            qualifier,
            is_name_taken: has_whole_name(&query.sql, &table.name) || relations.any(has_namesake),
        };
        columns.statement(statement);
    }

    /// The `ALTER POLICY` that gives a policy its conditions.
    pub(super) fn policy_statement(&self, policy: &Policy) -> Option<String> {
        let table = self.table_name(policy.table, Brackets::All)?;
        let mut sql = format!("ALTER POLICY {} ON {table}", quote_identifier(&policy.name));
        for (clause, condition) in [("USING", &policy.using), ("WITH CHECK", &policy.check)] {
            if let Some(condition) = condition {
                let condition = self.policy_condition(policy, condition, Brackets::Needed)?;
                sql += &format!(" {clause} ({condition})");
            }
        }
        Some(sql)
    }
}

fn query_of(statement: &mut DataStatement) -> Option<&mut Query> {
    match statement {
        DataStatement::Query(query) => Some(query),
        _ => None,
    }
}
