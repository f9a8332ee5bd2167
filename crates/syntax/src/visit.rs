//! Walks a query or an expression, with the right to change it.
//!
//! A [`Visitor`] overrides the methods for the nodes that it cares about, and calls the matching `walk_` function to
//! go on into their children.

use crate::ast::*;

/// What to do at each kind of node.
pub trait Visitor: Sized {
    fn expression(&mut self, expr: &mut Expr) {
        walk_expression(self, expr);
    }

    fn query(&mut self, query: &mut Query) {
        walk_query(self, query);
    }

    fn select(&mut self, select: &mut Select) {
        walk_select(self, select);
    }

    fn source(&mut self, source: &mut FromItem) {
        walk_source(self, source);
    }

    fn type_name(&mut self, _name: &mut TypeName) {}
}

fn all<'a>(visitor: &mut impl Visitor, list: impl IntoIterator<Item = &'a mut Expr>) {
    list.into_iter().for_each(|expr| visitor.expression(expr));
}

fn ordering(visitor: &mut impl Visitor, entries: &mut [OrderBy]) {
    all(visitor, entries.iter_mut().map(|entry| &mut entry.expr));
}

/// Visits the children of an expression.
pub fn walk_expression(visitor: &mut impl Visitor, expr: &mut Expr) {
    match expr {
        Expr::Literal(..) | Expr::Parameter(..) | Expr::Column(..) | Expr::Star(..) => {}
        Expr::Default(_) | Expr::Current(..) | Expr::CurrentOf(_) => {}
        Expr::And(list) | Expr::Or(list) | Expr::Array(list, _) | Expr::Row(list) => all(visitor, list),
        Expr::Coalesce(list) | Expr::Greatest(list) | Expr::Least(list) | Expr::Grouping(list, _) => all(visitor, list),
        Expr::Not(operand) | Expr::AllFields(operand) | Expr::Is { operand, .. } => visitor.expression(operand),
        Expr::Collate { operand, .. } | Expr::Field { operand, .. } => visitor.expression(operand),
        Expr::Operator { left, right, .. } => all(visitor, left.as_deref_mut().into_iter().chain([&mut **right])),
        Expr::Distinct { left, right, .. }
        | Expr::NullIf(left, right)
        | Expr::QuantifiedArray { left, array: right, .. } => {
            all(visitor, [&mut **left, right]);
        }
        Expr::Between { operand, low, high, .. } => all(visitor, [&mut **operand, low, high]),
        Expr::InList { operand, list, .. } => all(visitor, [&mut **operand].into_iter().chain(list)),
        Expr::QuantifiedQuery { left, query, .. } => {
            visitor.expression(left);
            visitor.query(query);
        }
        Expr::Exists(query) | Expr::Subquery(query) | Expr::ArraySubquery(query) => visitor.query(query),
        Expr::Case { operand, branches, otherwise } => {
            all(visitor, operand.as_deref_mut());
            all(visitor, branches.iter_mut().flat_map(|(condition, result)| [condition, result]));
            all(visitor, otherwise.as_deref_mut());
        }
        Expr::Cast { operand, target } => {
            visitor.expression(operand);
            visitor.type_name(target);
        }
        Expr::Call(call) => walk_call(visitor, call),
        Expr::Subscript { operand, subscripts } => {
            visitor.expression(operand);
            for subscript in subscripts {
                match subscript {
                    Subscript::Index(index) => visitor.expression(index),
                    Subscript::Slice { lower, upper } => all(visitor, lower.iter_mut().chain(upper)),
                }
            }
        }
    }
}

fn walk_call(visitor: &mut impl Visitor, call: &mut Call) {
    all(visitor, &mut call.arguments);
    all(visitor, call.named_arguments.iter_mut().map(|(_, argument)| argument));
    ordering(visitor, &mut call.order_by);
    all(visitor, &mut call.filter);
    if let Some(Over::Window(window)) = &mut call.over {
        walk_window(visitor, window);
    }
}

fn walk_window(visitor: &mut impl Visitor, window: &mut Window) {
    all(visitor, &mut window.partition_by);
    ordering(visitor, &mut window.order_by);
    for bound in window.frame.iter_mut().flat_map(|frame| [&mut frame.start, &mut frame.end]) {
        if let FrameBound::Preceding(offset) | FrameBound::Following(offset) = bound {
            visitor.expression(offset);
        }
    }
}

/// Visits the children of a query. Writes in its WITH clause are passed over: nothing in a schema may hold one.
pub fn walk_query(visitor: &mut impl Visitor, query: &mut Query) {
    for table in query.with.iter_mut().flat_map(|with| &mut with.tables) {
        if let DataStatement::Query(query) = &mut table.statement {
            visitor.query(query);
        }
    }
    match &mut query.body {
        QueryBody::Select(select) => visitor.select(select),
        QueryBody::Values(rows) => all(visitor, rows.iter_mut().flatten()),
        QueryBody::SetOperation { operands, .. } => operands.iter_mut().for_each(|operand| visitor.query(operand)),
    }
    ordering(visitor, &mut query.order_by);
    all(visitor, query.limit.iter_mut().chain(&mut query.offset));
}

/// Visits the children of a SELECT, FROM first.
pub fn walk_select(visitor: &mut impl Visitor, select: &mut Select) {
    select.from.iter_mut().for_each(|source| visitor.source(source));
    if let Distinct::On(keys) = &mut select.distinct {
        all(visitor, keys);
    }
    all(visitor, select.targets.iter_mut().map(|target| &mut target.expr));
    all(visitor, &mut select.filter);
    select.group_by.iter_mut().for_each(|entry| walk_group_by(visitor, entry));
    all(visitor, &mut select.having);
    select.windows.iter_mut().for_each(|(_, window)| walk_window(visitor, window));
}

fn walk_group_by(visitor: &mut impl Visitor, entry: &mut GroupBy) {
    match entry {
        GroupBy::Expr(key) => visitor.expression(key),
        GroupBy::Empty => {}
        GroupBy::Rollup(keys) | GroupBy::Cube(keys) => all(visitor, keys),
        GroupBy::Sets(sets) => sets.iter_mut().for_each(|set| walk_group_by(visitor, set)),
    }
}

/// Visits the children of an entry of FROM.
pub fn walk_source(visitor: &mut impl Visitor, source: &mut FromItem) {
    match source {
        FromItem::Table { .. } => {}
        FromItem::Subquery { query, .. } => visitor.query(query),
        FromItem::Functions { functions, .. } => {
            for function in functions {
                visitor.expression(&mut function.call);
                function.columns.iter_mut().for_each(|(_, ty)| visitor.type_name(ty));
            }
        }
        FromItem::Join(join) => {
            visitor.source(&mut join.left);
            visitor.source(&mut join.right);
            if let JoinCondition::On(condition) = &mut join.condition {
                visitor.expression(condition);
            }
        }
    }
}
