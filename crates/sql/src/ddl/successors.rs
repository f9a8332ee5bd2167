//! Keeping a new default, check or index from calling a function that has been dropped.
//!
//! A dropped function stays while a peer's view or default uses it, and stored SQL can still call it. So if
//! `speed_limit(int)` has made way for `speed_limit(bigint)`, a new `speed_limit(1)` is stored as `speed_limit(1::bigint)`.
//!
//! A default is also read under each session's `search_path`. So a call whose name is in several schemas is stored with its schema.

use std::sync::Arc;

use siding_syntax::ast::{self, ParameterMode};
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::Routine;
use siding_values::{Context, Expr, ExprKind, Field, Function, Result, error};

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
        let mut with_defaults = call.clone();
        cast_arguments(call, &meant);
        if self.reaches(call, &meant) {
            return Ok(());
        }
        if let Some(stored) = catalog.function(meant.oid) {
            write_defaults_out(&mut with_defaults, &stored.routine);
            cast_arguments(&mut with_defaults, &meant);
            if self.reaches(&with_defaults, &meant) {
                *call = with_defaults;
                return Ok(());
            }
        }
        // Nothing can choose a function that takes the same values as the dropped one, as any type or as a variadic list.
        let error = error!(
            AMBIGUOUS_FUNCTION,
            "function {} cannot be told from a dropped one of that name", call.name.name
        );
        Err(error.with_hint(
            "The dropped function stays while another object uses it. Rename one of the two.",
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
        // The default of a variadic parameter is the whole list.
        call.variadic |= input.mode == ParameterMode::Variadic;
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
