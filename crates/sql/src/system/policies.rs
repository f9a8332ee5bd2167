//! A policy's condition as SQL again, with the present names of its table's columns.

use siding_syntax::ast::{DataStatement, Expr, FromItem, Query, Statement};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_syntax::{Brackets, parse_statement};
use siding_tables::Table;
use siding_tables::catalog::{Policy, PolicyCondition};

use super::Reader;
use super::views::{first_select, qualify};

/// Puts the table's columns, with its name, in the place of the parameters.
struct Columns<'a>(&'a Table, &'a PolicyCondition);

impl Visitor for Columns<'_> {
    fn expression(&mut self, expr: &mut Expr) {
        let Self(table, condition) = *self;
        let Expr::Parameter(number, position) = *expr else {
            return walk_expression(self, expr);
        };
        let input = condition.inputs.get((number as usize).wrapping_sub(1));
        let column = input.and_then(|it| table.position_of(*it));
        let column = column.map(|it| table.columns[it].name.clone());
        *expr = Expr::Column(
            [table.name.clone()].into_iter().chain(column).collect(),
            position,
        );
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
        let table = self.catalog.table(policy.table)?;
        let Ok(Statement::Data(DataStatement::Query(mut query))) =
            parse_statement(&condition.query.sql)
        else {
            return None;
        };
        Columns(table, condition).query(&mut query);
        let (name, alias) = (self.qualified(table.schema, &table.name), None);
        first_select(&mut query)?.from = vec![FromItem::Table { name, alias }];
        // Parsed again, so that each name has a place of its own in the text.
        let Ok(Statement::Data(mut statement)) = parse_statement(&query.to_string()) else {
            return None;
        };
        let used = [&condition.query.depends_on[..], &[table.oid]].concat();
        qualify(self, &used, &mut statement);
        let DataStatement::Query(mut query) = statement else {
            return None;
        };
        let expr = &mut first_select(&mut query)?.targets.first_mut()?.expr;
        Unqualified.expression(expr);
        Some(expr.to_sql(brackets))
    }
}
