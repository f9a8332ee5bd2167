//! Which fields of `OLD` a trigger has passed on, by inserting them or by raising a message with them.
//!
//! A delete has seen a peer's update if its trigger has kept or reported the new value. To test a value in a
//! condition, or to return `OLD`, is not enough: the value would be gone, and nobody would have been told of it.

use std::collections::BTreeSet;

use siding_query::KEEPING_FUNCTIONS;
use siding_syntax::ast;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_values::Field;

use super::program::{Action, Names, Slot, Source, Sql, find};

/// The slot of `OLD` in a trigger function.
pub const OLD: Slot = 1;

/// The positions of the fields of `OLD` that a step which has just run has passed on.
pub fn fields_passed_on(action: &Action, fields: &[Field]) -> BTreeSet<usize> {
    let pieces: Vec<&Sql> = match action {
        Action::Raise(raise) => {
            let options = raise.options.iter().map(|(_, value)| value);
            raise.arguments.iter().chain(options).collect()
        }
        Action::Run {
            source: Source::Written(sql),
            ..
        } if is_plain_insert(sql) => vec![sql],
        _ => Vec::new(),
    };
    let mut positions = BTreeSet::new();
    for sql in pieces {
        let mut mentions = Mentions {
            names: &sql.names,
            fields,
            positions: &mut positions,
        };
        for mut value in values_of(sql) {
            mentions.expression(&mut value);
        }
    }
    positions
}

/// An upsert may have written something else in the place of its values.
fn is_plain_insert(sql: &Sql) -> bool {
    matches!(
        &sql.statement,
        ast::Statement::Data(ast::DataStatement::Insert(insert)) if insert.on_conflict.is_none()
    )
}

/// The expressions whose values a query gives, or an INSERT writes.
fn values_of(sql: &Sql) -> Vec<ast::Expr> {
    let query = match &sql.statement {
        ast::Statement::Data(ast::DataStatement::Query(query)) => Some(&**query),
        ast::Statement::Data(ast::DataStatement::Insert(insert)) => insert.source.as_ref(),
        _ => None,
    };
    match query.map(|it| &it.body) {
        Some(ast::QueryBody::Values(rows)) => rows.concat(),
        Some(ast::QueryBody::Select(select)) => {
            select.targets.iter().map(|it| it.expr.clone()).collect()
        }
        _ => Vec::new(),
    }
}

struct Mentions<'a> {
    names: &'a Names,
    fields: &'a [Field],
    positions: &'a mut BTreeSet<usize>,
}

impl Visitor for Mentions<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        let path = match expr {
            ast::Expr::Column(path, _) | ast::Expr::Star(path, _) => path,
            ast::Expr::Coalesce(operands) if !operands.is_empty() => {
                return self.expression(&mut operands[0]);
            }
            _ if !passes_all_on(expr) => return,
            _ => return walk_expression(self, expr),
        };
        match find(self.names, path) {
            Some((OLD, [])) => self.positions.extend(0..self.fields.len()),
            Some((OLD, [name])) => {
                let position = self.fields.iter().position(|it| it.name == *name);
                self.positions.extend(position);
            }
            _ => {}
        }
    }
}

/// Whether an expression's value is made of its operands' values. The others may only test those, or take a part.
fn passes_all_on(expr: &ast::Expr) -> bool {
    match expr {
        ast::Expr::Operator { operator, .. } => operator.name == "||",
        ast::Expr::Call(call) => KEEPING_FUNCTIONS.contains(&call.name.name.as_str()),
        ast::Expr::Array(..)
        | ast::Expr::Row(_)
        | ast::Expr::Cast { .. }
        | ast::Expr::AllFields(_) => true,
        _ => false,
    }
}
