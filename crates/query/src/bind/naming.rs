//! The names of result columns that have no alias.

use siding_syntax::ast::{Expr, Query, QueryBody};

/// The name that a select list gives this expression.
pub fn column_name(expression: &Expr) -> String {
    name(expression)
        .map_or("?column?", |(name, _)| name)
        .to_owned()
}

/// A name, and whether it is firm: the name of a cast or a CASE yields to a firm one within it.
fn name(expression: &Expr) -> Option<(&str, bool)> {
    let firm = |name| Some((name, true));
    match expression {
        Expr::Column(names, _) | Expr::Star(names, _) => firm(names.last()?.as_str()),
        Expr::Field { field, .. } => firm(field),
        Expr::Subscript { operand, .. } | Expr::Collate { operand, .. } => name(operand),
        Expr::Call(call) => firm(&call.name.name),
        Expr::Cast { operand, target } => name(operand)
            .filter(|name| name.1)
            .or(Some((&target.name.name, false))),
        Expr::Case { otherwise, .. } => otherwise
            .as_deref()
            .and_then(name)
            .filter(|name| name.1)
            .or(Some(("case", false))),
        Expr::Subquery(query) => firm(first_column(query)),
        Expr::Exists(_) => firm("exists"),
        Expr::Array(..) | Expr::ArraySubquery(_) => firm("array"),
        Expr::Row(_) => firm("row"),
        Expr::Coalesce(_) => firm("coalesce"),
        Expr::NullIf(..) => firm("nullif"),
        Expr::Greatest(_) => firm("greatest"),
        Expr::Least(_) => firm("least"),
        Expr::Grouping(..) => firm("grouping"),
        Expr::Current(current, _) => firm(current.keyword()),
        _ => None,
    }
}

fn first_column(query: &Query) -> &str {
    let found = match &query.body {
        QueryBody::Select(select) => {
            select
                .targets
                .first()
                .and_then(|target| match &target.alias {
                    Some(alias) => Some(alias.as_str()),
                    None => name(&target.expr).map(|(name, _)| name),
                })
        }
        QueryBody::Values(_) => Some("column1"),
        QueryBody::SetOperation { operands, .. } => operands.first().map(first_column),
    };
    found.unwrap_or("?column?")
}

/// Whether only binding a query can tell the name of its first column.
pub fn starts_with_star(query: &Query) -> bool {
    let QueryBody::Select(select) = &query.body else {
        return false;
    };
    select
        .targets
        .first()
        .is_some_and(|target| matches!(target.expr, Expr::Star(..) | Expr::AllFields(_)))
}
