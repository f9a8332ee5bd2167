//! Keeping a new default, check or index from calling a function that has been dropped.
//!
//! A dropped function stays while a peer's view or default uses it, and stored SQL can still call it. So if
//! `speed_limit(int)` has made way for `speed_limit(bigint)`, a new `speed_limit(1)` is stored as `speed_limit(1::bigint)`.

use std::sync::Arc;

use siding_syntax::ast;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::Routine;
use siding_values::{Expr, ExprKind, Field, Function, Result, error};

use super::expression::type_name;
use crate::procedural::is_input;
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
    /// The function that a query would give this call to, if stored SQL would give it to a dropped one instead.
    fn missed_successor(&self, call: &ast::Call) -> Option<Arc<Function>> {
        let (runner, catalog) = (self.runner, self.runner.catalog());
        let candidates = runner.functions_named(&call.name).ok()?;
        if !candidates
            .iter()
            .any(|it| catalog.is_dropped_function(it.oid))
        {
            return None;
        }
        let call = ast::Expr::Call(Box::new(call.clone()));
        let (relation, columns) = (self.relation, self.columns);
        let stored = siding_query::bind_expression(runner, &call, relation, columns, PLACE);
        let new =
            siding_query::bind_new_expression(runner, &call, (relation, columns), PLACE, None);
        let (stored, new) = (function_of(stored.ok()?)?, function_of(new.ok()?)?);
        (catalog.is_dropped_function(stored.oid) && stored.oid != new.oid).then_some(new)
    }
}

impl Visitor for Redirect<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        walk_expression(self, expr);
        let ast::Expr::Call(call) = expr else { return };
        let Some(successor) = self.missed_successor(call) else {
            return;
        };
        cast_arguments(call, &successor);
        if self.missed_successor(call).is_some()
            && let Some(stored) = self.runner.catalog().function(successor.oid)
        {
            write_defaults_out(call, &stored.routine);
        }
        // Nothing can choose a function that takes the same values as the dropped one, as any type or as a variadic list.
        if self.missed_successor(call).is_some() {
            let error = error!(
                AMBIGUOUS_FUNCTION,
                "function {} cannot be told from a dropped one of that name", call.name.name
            );
            self.outcome = Err(error.with_hint(
                "The dropped function stays while another object uses it. Rename one of the two.",
            ));
        }
    }
}

fn function_of(bound: Expr) -> Option<Arc<Function>> {
    match bound.kind {
        ExprKind::Call { function, .. } => Some(function),
        _ => None,
    }
}

/// Casts each argument to the type of its parameter, where that has a definite one.
fn cast_arguments(call: &mut ast::Call, function: &Function) {
    let is_spread = function.variadic && !call.variadic;
    let cast = |argument: &mut ast::Expr, position: usize| {
        let last = function.arguments.len() - 1;
        let mut ty = function.arguments[position.min(last)].clone();
        if is_spread
            && position >= last
            && let Some(element) = ty.element()
        {
            ty = element;
        }
        if !ty.is_polymorphic() {
            *argument = argument.clone().cast(type_name(&ty));
        }
    };
    for (position, argument) in call.arguments.iter_mut().enumerate() {
        cast(argument, position);
    }
    for (name, argument) in &mut call.named_arguments {
        if let Some(position) = function.argument_names.iter().position(|it| it == name) {
            cast(argument, position);
        }
    }
}

/// Adds the arguments that a call has left to their defaults.
fn write_defaults_out(call: &mut ast::Call, routine: &Routine) {
    let inputs = routine.parameters.iter().filter(|it| is_input(it));
    for input in inputs.skip(call.arguments.len()) {
        let default = input.default.as_deref();
        let Some(Ok(default)) = default.map(siding_syntax::parse_expression) else {
            continue;
        };
        if call.named_arguments.is_empty() {
            call.arguments.push(default);
        } else if let Some(name) = &input.name
            && call.named_arguments.iter().all(|(given, _)| given != name)
        {
            call.named_arguments.push((name.clone(), default));
        }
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
