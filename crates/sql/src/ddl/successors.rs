//! Keeping a new default, check or index to the functions that a query would call.
//!
//! A default is read under each session's `search_path`. So a call whose name is in several schemas is stored with its schema.

use std::sync::Arc;

use siding_syntax::ast;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_values::{Context, Expr, ExprKind, Field, Function, Result, error};

use crate::runner::Runner;

/// Mistakes are reported by a later binding of the whole expression, which knows its place.
const PLACE: &str = "this expression";

struct Redirect<'a> {
    runner: &'a Runner,
    relation: &'a str,
    columns: &'a [Field],
    outcome: Result<()>,
}

impl Redirect<'_> {
    /// The function that a query would give this call to.
    fn meant_by(&self, call: &ast::Call) -> Option<Arc<Function>> {
        let call = ast::Expr::Call(Box::new(call.clone()));
        let scope = (self.relation, self.columns);
        function_of(siding_query::bind_new_expression(self.runner, &call, scope, PLACE, None).ok()?)
    }

    /// Whether stored SQL gives this call to `function`.
    fn reaches(&self, call: &ast::Call, function: &Function) -> bool {
        let call = ast::Expr::Call(Box::new(call.clone()));
        let (relation, columns) = (self.relation, self.columns);
        let bound = siding_query::bind_expression(self.runner, &call, relation, columns, PLACE);
        let called = bound.ok().and_then(function_of);
        called.is_some_and(|it| it.oid == function.oid)
    }

    fn redirect(&self, call: &mut ast::Call) -> Result<()> {
        let catalog = self.runner.catalog();
        let candidates = self.runner.functions_named(&call.name).unwrap_or_default();
        let has_dropped = (candidates.iter()).any(|it| catalog.is_dropped_function(it.oid));
        let has_several_schemas = (candidates.iter()).any(|it| it.schema != candidates[0].schema);
        if !has_dropped && !has_several_schemas {
            return Ok(());
        }
        // Each call is bound with all that is nested in it, which takes long if that is deep.
        self.runner.check_interrupt()?;
        let Some(meant) = self.meant_by(call) else {
            return Ok(());
        };
        if has_several_schemas && (has_dropped || catalog.function(meant.oid).is_some()) {
            call.name.schema = Some(meant.schema.clone());
        }
        if !has_dropped || self.reaches(call, &meant) {
            return Ok(());
        }
        // A function that a fork has left both dropped and in use has been given a namesake since.
        let error = error!(
            AMBIGUOUS_FUNCTION,
            "function {} cannot be told from a dropped one of that name", call.name.name
        );
        Err(error.with_hint(
            "The dropped function stays while another object uses it. SELECT siding.take_schema() gives its calls to the other.",
        ))
    }
}

impl Visitor for Redirect<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        walk_expression(self, expr);
        if let ast::Expr::Call(call) = expr
            && self.outcome.is_ok()
        {
            self.outcome = self.redirect(call);
        }
    }
}

fn function_of(bound: Expr) -> Option<Arc<Function>> {
    match bound.kind {
        ExprKind::Call { function, .. } => Some(function),
        _ => None,
    }
}

impl Runner {
    /// A new expression over a relation's columns, written so that it calls what a query would, each time that it is read.
    pub(super) fn past_dropped_functions(
        &self,
        expr: &ast::Expr,
        (relation, columns): (&str, &[Field]),
    ) -> Result<ast::Expr> {
        let mut expr = expr.clone();
        let mut redirect = Redirect {
            runner: self,
            relation,
            columns,
            outcome: Ok(()),
        };
        redirect.expression(&mut expr);
        redirect.outcome.map(|()| expr)
    }
}
