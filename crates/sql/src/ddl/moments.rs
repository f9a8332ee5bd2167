//! Dates and times that are written as strings in a view or a default.
//!
//! What `'01/02/2020 09:00'` or `'today'` means depends on the session that reads it, and PostgreSQL reads it once, at
//! the DDL. We keep SQL, so such strings are rewritten in a form that every session reads alike. Which of them are
//! times is found by binding a copy that has a parameter in the place of each.

use siding_query::{Parameters, Prepared};
use siding_syntax::ast::{self, Literal};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_values::{Category, NoSession, Result, Type, Value};

use crate::runner::Runner;

/// Shows `change` each string that could be a date or a time, with its number.
struct Candidates<'a> {
    runner: &'a Runner,
    seen: usize,
    change: &'a dyn Fn(usize, &str) -> Option<ast::Expr>,
}

impl Visitor for Candidates<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        let ast::Expr::Literal(Literal::String(text), _) = expr else { return walk_expression(self, expr) };
        if [Type::TIMESTAMPTZ, Type::TIMETZ].iter().any(|ty| Value::from_text(text, ty, self.runner).is_ok()) {
            self.seen += 1;
            if let Some(changed) = (self.change)(self.seen, text) {
                *expr = changed;
            }
        }
    }
}

impl Runner {
    pub(super) fn pin_moments_in_query(&self, query: &mut ast::Query) {
        let bind = |copy: ast::Query, parameters: &_| {
            Prepared::new(self, &ast::DataStatement::Query(Box::new(copy)), parameters)
        };
        self.pin_moments(query, |visitor, query| visitor.query(query), bind);
    }

    pub(super) fn pin_moments_in_default(&self, expr: &mut ast::Expr, ty: &Type) {
        let bind = |copy: ast::Expr, parameters: &_| Prepared::expression(self, &copy, parameters, Some(ty));
        self.pin_moments(expr, |visitor, expr| visitor.expression(expr), bind);
    }

    /// If the copy cannot be bound, as when GROUP BY repeats one of the strings, they stay as they are.
    fn pin_moments<Tree: Clone>(
        &self,
        tree: &mut Tree,
        visit: impl Fn(&mut Candidates, &mut Tree),
        bind: impl FnOnce(Tree, &Parameters) -> Result<Prepared>,
    ) {
        let as_parameter = |number: usize, _: &str| Some(ast::Expr::Parameter(number as u32, ast::Position::default()));
        let (mut copy, mut candidates) = (tree.clone(), Candidates { runner: self, seen: 0, change: &as_parameter });
        visit(&mut candidates, &mut copy);
        let parameters = Parameters { extensible: true, ..Parameters::default() };
        let Some(Ok(plan)) = (candidates.seen > 0).then(|| bind(copy, &parameters)) else { return };
        let rewritten = |number: usize, text: &str| {
            let ty = plan.parameter_types().get(number - 1)?.base().without_typmod();
            let value = Value::from_text(text, &ty, self).ok().filter(|_| ty.category() == Category::DateTime)?;
            Some(ast::Expr::literal(Literal::String(value.to_text(&ty, &NoSession))))
        };
        visit(&mut Candidates { runner: self, seen: 0, change: &rewritten }, tree);
    }
}
