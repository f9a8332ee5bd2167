//! Walks a statement or an expression, with the right to change it.
//!
//! A [`Visitor`] overrides the methods for the nodes that it cares about, and calls the matching `walk_` function to
//! go on into their children.

use crate::ast::*;

/// What to do at each kind of node.
pub trait Visitor: Sized {
    fn expression(&mut self, expr: &mut Expr) {
        walk_expression(self, expr);
    }

    fn statement(&mut self, statement: &mut DataStatement) {
        walk_statement(self, statement);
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

    /// The relation that a statement writes.
    fn written_table(&mut self, _name: &mut Name) {}

    fn type_name(&mut self, _name: &mut TypeName) {}
}

fn all<'a>(visitor: &mut impl Visitor, list: impl IntoIterator<Item = &'a mut Expr>) {
    list.into_iter().for_each(|expr| visitor.expression(expr));
}

fn ordering(visitor: &mut impl Visitor, entries: &mut [OrderBy]) {
    all(visitor, entries.iter_mut().map(|entry| &mut entry.expr));
}

fn targets(visitor: &mut impl Visitor, targets: &mut [Target]) {
    all(visitor, targets.iter_mut().map(|target| &mut target.expr));
}

/// Visits the children of an expression.
pub fn walk_expression(visitor: &mut impl Visitor, expr: &mut Expr) {
    match expr {
        Expr::Literal(..) | Expr::Parameter(..) | Expr::Column(..) | Expr::Star(..) => {}
        Expr::Default(_) | Expr::Current(..) | Expr::CurrentOf(_) => {}
        Expr::And(list) | Expr::Or(list) | Expr::Array(list, _) | Expr::Row(list) => {
            all(visitor, list)
        }
        Expr::Coalesce(list)
        | Expr::Greatest(list)
        | Expr::Least(list)
        | Expr::Grouping(list, _) => all(visitor, list),
        Expr::Not(operand) | Expr::AllFields(operand) | Expr::Is { operand, .. } => {
            visitor.expression(operand)
        }
        Expr::Collate { operand, .. } | Expr::Field { operand, .. } => visitor.expression(operand),
        Expr::Operator { left, right, .. } => all(
            visitor,
            left.as_deref_mut().into_iter().chain([&mut **right]),
        ),
        Expr::Distinct { left, right, .. }
        | Expr::NullIf(left, right)
        | Expr::QuantifiedArray {
            left, array: right, ..
        } => {
            all(visitor, [&mut **left, right]);
        }
        Expr::Between {
            operand, low, high, ..
        } => all(visitor, [&mut **operand, low, high]),
        Expr::InList { operand, list, .. } => {
            all(visitor, [&mut **operand].into_iter().chain(list))
        }
        Expr::QuantifiedQuery { left, query, .. } => {
            visitor.expression(left);
            visitor.query(query);
        }
        Expr::Exists(query) | Expr::Subquery(query) | Expr::ArraySubquery(query) => {
            visitor.query(query)
        }
        Expr::Case {
            operand,
            branches,
            otherwise,
        } => {
            all(visitor, operand.as_deref_mut());
            all(
                visitor,
                branches
                    .iter_mut()
                    .flat_map(|(condition, result)| [condition, result]),
            );
            all(visitor, otherwise.as_deref_mut());
        }
        Expr::Cast { operand, target } => {
            visitor.expression(operand);
            visitor.type_name(target);
        }
        Expr::Call(call) => walk_call(visitor, call),
        Expr::Subscript {
            operand,
            subscripts,
        } => {
            visitor.expression(operand);
            for subscript in subscripts {
                match subscript {
                    Subscript::Index(index) => visitor.expression(index),
                    Subscript::Slice { lower, upper } => {
                        all(visitor, lower.iter_mut().chain(upper))
                    }
                }
            }
        }
    }
}

fn walk_call(visitor: &mut impl Visitor, call: &mut Call) {
    all(visitor, &mut call.arguments);
    all(
        visitor,
        call.named_arguments
            .iter_mut()
            .map(|(_, argument)| argument),
    );
    ordering(visitor, &mut call.order_by);
    all(visitor, &mut call.filter);
    if let Some(Over::Window(window)) = &mut call.over {
        walk_window(visitor, window);
    }
}

fn walk_window(visitor: &mut impl Visitor, window: &mut Window) {
    all(visitor, &mut window.partition_by);
    ordering(visitor, &mut window.order_by);
    for bound in window
        .frame
        .iter_mut()
        .flat_map(|frame| [&mut frame.start, &mut frame.end])
    {
        if let FrameBound::Preceding(offset) | FrameBound::Following(offset) = bound {
            visitor.expression(offset);
        }
    }
}

/// Visits the children of a statement.
pub fn walk_statement(visitor: &mut impl Visitor, statement: &mut DataStatement) {
    match statement {
        DataStatement::Query(query) => visitor.query(query),
        DataStatement::Insert(insert) => {
            walk_head(visitor, &mut insert.with, &mut insert.table);
            insert
                .source
                .iter_mut()
                .for_each(|query| visitor.query(query));
            if let Some(OnConflict {
                action:
                    ConflictAction::Update {
                        assignments,
                        filter,
                    },
                ..
            }) = &mut insert.on_conflict
            {
                walk_assignments(visitor, assignments);
                all(visitor, filter);
            }
            targets(visitor, &mut insert.returning);
        }
        DataStatement::Update(update) => {
            walk_head(visitor, &mut update.with, &mut update.table);
            update
                .from
                .iter_mut()
                .for_each(|source| visitor.source(source));
            walk_assignments(visitor, &mut update.assignments);
            all(visitor, &mut update.filter);
            targets(visitor, &mut update.returning);
        }
        DataStatement::Delete(delete) => {
            walk_head(visitor, &mut delete.with, &mut delete.table);
            delete
                .using
                .iter_mut()
                .for_each(|source| visitor.source(source));
            all(visitor, &mut delete.filter);
            targets(visitor, &mut delete.returning);
        }
        DataStatement::Merge(merge) => walk_merge(visitor, merge),
    }
}

fn walk_with(visitor: &mut impl Visitor, with: &mut Option<With>) {
    with.iter_mut()
        .flat_map(|with| &mut with.tables)
        .for_each(|table| visitor.statement(&mut table.statement));
}

fn walk_head(visitor: &mut impl Visitor, with: &mut Option<With>, table: &mut TargetTable) {
    walk_with(visitor, with);
    visitor.written_table(&mut table.name);
}

fn walk_assignments(visitor: &mut impl Visitor, assignments: &mut [Assignment]) {
    for assignment in assignments {
        match assignment {
            Assignment::Column(_, value) => visitor.expression(value),
            Assignment::Subquery(_, query) => visitor.query(query),
        }
    }
}

fn walk_merge(visitor: &mut impl Visitor, merge: &mut Merge) {
    walk_head(visitor, &mut merge.with, &mut merge.table);
    visitor.source(&mut merge.source);
    visitor.expression(&mut merge.condition);
    for clause in &mut merge.clauses {
        all(visitor, &mut clause.condition);
        match &mut clause.action {
            MergeAction::Nothing | MergeAction::Delete => {}
            MergeAction::Update(assignments) => walk_assignments(visitor, assignments),
            MergeAction::Insert { values, .. } => all(visitor, values),
        }
    }
}

/// Visits the children of a query.
pub fn walk_query(visitor: &mut impl Visitor, query: &mut Query) {
    walk_with(visitor, &mut query.with);
    match &mut query.body {
        QueryBody::Select(select) => visitor.select(select),
        QueryBody::Values(rows) => all(visitor, rows.iter_mut().flatten()),
        QueryBody::SetOperation { operands, .. } => operands
            .iter_mut()
            .for_each(|operand| visitor.query(operand)),
    }
    ordering(visitor, &mut query.order_by);
    all(visitor, query.limit.iter_mut().chain(&mut query.offset));
}

/// Visits the children of a SELECT, FROM first.
pub fn walk_select(visitor: &mut impl Visitor, select: &mut Select) {
    select
        .from
        .iter_mut()
        .for_each(|source| visitor.source(source));
    if let Distinct::On(keys) = &mut select.distinct {
        all(visitor, keys);
    }
    targets(visitor, &mut select.targets);
    all(visitor, &mut select.filter);
    select
        .group_by
        .iter_mut()
        .for_each(|entry| walk_group_by(visitor, entry));
    all(visitor, &mut select.having);
    select
        .windows
        .iter_mut()
        .for_each(|(_, window)| walk_window(visitor, window));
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
                function
                    .columns
                    .iter_mut()
                    .for_each(|(_, ty)| visitor.type_name(ty));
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
