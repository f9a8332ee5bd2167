//! Users' functions in indexes and generated columns.
//!
//! Every node computes those for each row that it merges, with no session to run a function in. So a function that is
//! immutable, and is one expression in SQL, is written out in place of its call. The stored text still has the call.

use std::collections::BTreeMap;

use siding_syntax::ast;
use siding_syntax::visit::{Visitor, walk_expression};
use siding_tables::catalog::{Definition, Expression, Function, ParameterMode};
use siding_tables::{Oid, Table};
use siding_values::{Body, Error, Expr, ExprKind, Field, Result, Test, Type, Volatility};

use super::expression::fields;
use crate::runner::Runner;

/// How many bodies one call may bring in, since functions can call themselves.
const MOST_BODIES: usize = 32;

/// How many parts a call may grow to. A body can repeat its arguments, so nested calls grow exponentially.
const MOST_PARTS: usize = 1000;

/// Turns `$1` into the first of these columns, and so on.
struct NameParameters<'a>(&'a [Field]);

impl Visitor for NameParameters<'_> {
    fn expression(&mut self, expr: &mut ast::Expr) {
        match expr {
            ast::Expr::Parameter(number, _)
                if let Some(field) = self.0.get((*number as usize).wrapping_sub(1)) =>
            {
                *expr = ast::Expr::column(&field.name);
            }
            _ => walk_expression(self, expr),
        }
    }
}

/// The expression that is all there is to a function's body.
fn only_expression(function: &Function) -> Option<ast::Expr> {
    let routine = &function.routine;
    let is_plain = routine.language == "sql"
        && routine.volatility == Volatility::Immutable
        && !routine.returns_set
        && routine.settings.is_empty()
        && routine
            .parameters
            .iter()
            .all(|it| it.mode == ParameterMode::In && !it.data_type.is_record());
    let mut statements = is_plain.then(|| siding_syntax::parse(&routine.body).ok())??;
    let statement = statements
        .pop()
        .filter(|_| statements.is_empty())?
        .statement
        .ok()?;
    let ast::Statement::Data(ast::DataStatement::Query(query)) = statement else {
        return None;
    };
    let ast::QueryBody::Select(select) = &query.body else {
        return None;
    };
    let target = select.targets.first()?.clone();
    let bare = ast::QueryBody::Select(Box::new(ast::Select {
        targets: vec![target.clone()],
        ..Default::default()
    }));
    (*query == bare.into()).then_some(target.expr)
}

fn size(expr: &Expr) -> usize {
    1 + expr.children().into_iter().map(size).sum::<usize>()
}

/// `value`, or NULL if `argument` is.
fn unless_null(argument: &Expr, value: Expr) -> Expr {
    let present = Expr::new(
        ExprKind::Is {
            operand: Box::new(argument.clone()),
            test: Test::NotNull,
        },
        Type::BOOL,
    );
    let ty = value.ty.clone();
    Expr::new(
        ExprKind::Case {
            branches: vec![(present, value)],
            otherwise: Box::new(Expr::null(ty.clone())),
        },
        ty,
    )
}

/// Those expressions of a table that are computed during a merge.
fn merged_expressions(table: &Table) -> impl Iterator<Item = &Expression> {
    let of_indexes = table.indexes.iter().flat_map(|index| index.expressions());
    of_indexes.chain(
        table
            .columns
            .iter()
            .filter_map(|column| column.generated.as_ref()),
    )
}

/// The functions that have been written out, each with its [`wording`].
type Bodies = BTreeMap<Oid, String>;

/// All of a function that decides what is written out for it.
fn wording(function: &Function) -> String {
    let routine = &function.routine;
    let defaults = routine.inputs().filter_map(|it| it.default.as_ref());
    let defaults = String::from_iter(defaults.map(|it| format!(" DEFAULT {it}")));
    format!("{} {}{defaults}", routine.strict, routine.body)
}

/// The table of an index or a column, and those of its expressions in which functions are written out.
fn inlined_parts(definition: &Definition) -> Option<(Oid, Vec<&Expression>)> {
    match definition {
        Definition::Index(index) => Some((index.table, index.expressions().collect())),
        Definition::Column(column) => Some((column.table, vec![column.generated.as_ref()?])),
        _ => None,
    }
}

fn is_users_call(part: &Expr) -> bool {
    matches!(&part.kind, ExprKind::Call { function, .. } if matches!(function.body, Body::Host))
}

fn passes_collation(part: &Expr) -> bool {
    is_users_call(part) && (part.children().into_iter()).any(|it| it.ty.collation().is_some())
}

/// Has each collated argument of a user's function say that it goes by bytes.
fn spell_out_plain_arguments(expr: &mut Expr) {
    let is_call = is_users_call(expr);
    for child in expr.children_mut() {
        spell_out_plain_arguments(child);
        if is_call && child.ty.collation().is_some() {
            *child = child.clone().collate(None, true);
        }
    }
}

impl Runner {
    /// Writes out each function that can be. Other calls stay.
    pub fn inline(&self, expr: &mut Expr) {
        self.inline_within(expr, None, &mut Bodies::new());
    }

    /// The same for an index or a generated column of `table` that is being defined. No merge could run the checks
    /// of a literal's domains either, so those run now, as the table's owner.
    pub(super) fn prepare_for_merges(&self, expr: &mut Expr, table: &Table) -> Result<()> {
        self.inline(expr);
        expr.rewrite(&mut |part| {
            if !part.is_unread_literal() {
                return Ok(None);
            }
            let read = || self.foreign_if(true, || part.eval(&[], self));
            let value = match self.rights().stated_owner(table.oid) {
                Some(owner) => self.confined_to(owner, read),
                None => read(),
            };
            Ok(Some(Expr::constant(value?, part.ty.clone())))
        })
    }

    /// `allowance` is what is left to the outermost call that this is part of the body of.
    fn inline_within(
        &self,
        expr: &mut Expr,
        mut allowance: Option<&mut usize>,
        bodies: &mut Bodies,
    ) {
        expr.children_mut()
            .into_iter()
            .for_each(|child| self.inline_within(child, allowance.as_deref_mut(), bodies));
        if let Some(body) = self.body_of(expr, allowance.unwrap_or(&mut { MOST_BODIES }), bodies) {
            *expr = body;
        }
    }

    fn body_of(&self, call: &Expr, allowance: &mut usize, bodies: &mut Bodies) -> Option<Expr> {
        let ExprKind::Call {
            function,
            arguments,
        } = &call.kind
        else {
            return None;
        };
        let stored = matches!(function.body, Body::Host)
            .then(|| self.catalog().function(function.oid).cloned())??;
        let is_costly =
            |it: &Expr| it.any(&mut |part| matches!(part.kind, ExprKind::Subquery { .. }));
        if arguments
            .iter()
            .any(|argument| argument.volatility() == Volatility::Volatile || is_costly(argument))
        {
            return None;
        }
        *allowance = allowance.checked_sub(1)?;
        let mut written = only_expression(&stored)?;
        let as_seen = |(argument, declared): (&Expr, &Type)| match stored.routine.bound_body {
            Some(_) => argument.clone().collate(declared.collation(), false),
            None => argument.clone(),
        };
        let arguments = &Vec::from_iter(arguments.iter().zip(&function.arguments).map(as_seen));
        let named = stored.routine.parameters.iter().zip(arguments).enumerate();
        let columns: Vec<Field> = named
            .map(|(index, (parameter, argument))| {
                Field::new(
                    parameter
                        .name
                        .clone()
                        .unwrap_or_else(|| format!("${}", index + 1)),
                    argument.ty.clone(),
                )
            })
            .collect();
        NameParameters(&columns).expression(&mut written);
        // The body must call the same functions as it does when it is run.
        let bound_body = stored.routine.bound_body.as_ref();
        let used = bound_body.map(|body| body.depends_on.clone());
        let scope = (&*stored.name, &*columns);
        let bound =
            siding_query::bind_new_expression(self, &written, scope, "this function", used).ok()?;
        let mut body = bound.assign_to(&stored.name, &call.ty, self).ok()?;
        bodies.insert(stored.oid, wording(&stored));
        self.inline_within(&mut body, Some(allowance), bodies);
        if body.volatility() != Volatility::Immutable {
            return None;
        }
        body.rewrite(&mut |part| {
            Ok(part
                .as_column()
                .and_then(|index| arguments.get(index))
                .cloned())
        })
        .ok()?;
        if stored.routine.strict {
            body = arguments
                .iter()
                .fold(body, |body, argument| unless_null(argument, body));
        }
        (size(&body) <= MOST_PARTS).then_some(body)
    }

    /// One of a table's expressions as it was written, with its calls.
    fn with_calls(&self, table: &Table, expression: &Expression) -> Option<Expr> {
        let written = siding_syntax::parse_expression(&expression.sql).ok()?;
        siding_query::bind_expression(
            self,
            &written,
            &table.name,
            &fields(table),
            "this expression",
        )
        .ok()
    }

    /// The form of one of a table's expressions to show, and to find what it depends on in.
    pub fn as_declared(&self, table: &Table, expression: &Expression) -> Expr {
        let declared = self.with_calls(table, expression);
        let Some(mut declared) = declared.filter(|it| it.any(&mut is_users_call)) else {
            return expression.bound.clone();
        };
        if declared.any(&mut passes_collation)
            && self.predates_inherited_collations(table, expression)
        {
            spell_out_plain_arguments(&mut declared);
        }
        declared
    }

    /// The form of a check to show. It is as it was bound, since nothing in it is written out.
    pub fn check_as_declared(&self, table: &Table, check: &Expression) -> Expr {
        let mut bound = check.bound.clone();
        let may_be_old = bound.any(&mut is_users_call) && !bound.any(&mut passes_collation);
        if may_be_old
            && let Some(declared) = self.with_calls(table, check)
            && declared.any(&mut passes_collation)
        {
            bound = declared;
            spell_out_plain_arguments(&mut bound);
        }
        bound
    }

    /// For an expression whose text passes a collation to a user's function: whether it was bound by 0.4.0, which did not.
    fn predates_inherited_collations(&self, table: &Table, expression: &Expression) -> bool {
        if expression.bound.any(&mut is_users_call) {
            return !expression.bound.any(&mut passes_collation);
        }
        // Its functions have been written out, with the casts that took the collation away.
        let mut drops_collation = |part: &Expr| match &part.kind {
            ExprKind::Cast { operand, explicit } => {
                !explicit && operand.ty.collation().is_some() && part.ty.collation().is_none()
            }
            _ => false,
        };
        expression.bound.any(&mut drops_collation) && self.binds_otherwise(table, expression)
    }

    /// Runs a step that defines an object. If that binds an index or a generated column, it records the functions in it.
    pub(super) fn recording_bodies(
        &self,
        oid: Oid,
        define: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let old = self.catalog().definition(oid);
        define()?;
        let new = self.catalog().definition(oid);
        let [old, new] = [&old, &new].map(|it| inlined_parts(it.as_ref()?));
        if new != old
            && let Some((table, expressions)) = new
        {
            let (table, mut bodies) = (self.table(table)?, Bodies::new());
            for mut expr in expressions
                .iter()
                .filter_map(|it| self.with_calls(&table, it))
            {
                self.inline_within(&mut expr, None, &mut bodies);
            }
            self.transaction.record_bodies(oid, &bodies);
        }
        Ok(())
    }

    /// Whether a function that is written out in an index or a column has been replaced since, as only a fork can do.
    ///
    /// Binding alone cannot tell, since an unchanged body reads otherwise under another time zone or `search_path`.
    pub(super) fn has_old_bodies(&self, oid: Oid) -> bool {
        let catalog = self.catalog();
        let is_unchanged = |(oid, body): (Oid, String)| {
            catalog
                .function(oid)
                .is_some_and(|it| wording(it) == body && only_expression(it).is_some())
        };
        let recorded = catalog.bodies_in(oid);
        if !recorded.is_empty() && recorded.clone().into_iter().all(is_unchanged) {
            return false;
        }
        let definition = catalog.definition(oid);
        let Some((table, expressions)) = definition.as_ref().and_then(inlined_parts) else {
            return false;
        };
        let Some(table) = catalog.table(table) else {
            return false;
        };
        expressions.iter().any(|it| {
            (!recorded.is_empty() || self.may_have_missed_a_body(oid, table, it))
                && self.binds_otherwise(table, it)
        })
    }

    /// Releases before 0.4.0 recorded no bodies. There a function counts if another depot, or another run of one, has replaced it.
    fn may_have_missed_a_body(&self, oid: Oid, table: &Table, expression: &Expression) -> bool {
        let Some(mut declared) = self.with_calls(table, expression) else {
            return false;
        };
        let mut bodies = Bodies::new();
        self.inline_within(&mut declared, None, &mut bodies);
        let snapshot = self.transaction.snapshot();
        (bodies.keys())
            .any(|function| snapshot.was_replaced_by_another_writer(*function, oid) == Ok(true))
    }

    fn binds_otherwise(&self, table: &Table, expression: &Expression) -> bool {
        let Some(mut now) = self.with_calls(table, expression) else {
            return true;
        };
        if !now.any(&mut is_users_call) {
            return false;
        }
        self.inline(&mut now);
        if !now.any(&mut is_users_call) {
            // The stored one has such a literal's value, which must not be read again just to compare.
            let is_comparable = !now.any(&mut Expr::is_unread_literal);
            return is_comparable && !expression.bound.any(&mut |part| *part == now);
        }
        // A body may name what only its author's `search_path` finds, so a call that stays proves nothing by itself.
        let catalog = self.catalog();
        now.any(&mut |part| match &part.kind {
            ExprKind::Call { function, .. } => catalog
                .function(function.oid)
                .is_some_and(|it| only_expression(it).is_none()),
            _ => false,
        })
    }

    /// Makes a change to a function, unless an index or a generated column would go on using the old body.
    pub(super) fn keeping_inlined_bodies(&self, change: impl FnOnce() -> Result<()>) -> Result<()> {
        let catalog = self.catalog();
        let meanings = || {
            let all = catalog
                .tables()
                .flat_map(|table| merged_expressions(table).map(move |it| (table, it)));
            let mut all: Vec<Expr> = all
                .filter_map(|(table, it)| self.with_calls(table, it))
                .collect();
            all.iter_mut().for_each(|expr| self.inline(expr));
            all
        };
        let before = meanings();
        change()?;
        if meanings() != before {
            return Err(Error::unsupported(
                "changing a function that an index or a generated column uses",
            )
            .with_hint("Drop that first, and create it again afterwards."));
        }
        Ok(())
    }
}
