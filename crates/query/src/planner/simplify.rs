//! Rewrites that are good whatever the tables' sizes, and so are done once, straight after binding.
//!
//! A query of WITH that is read once takes the place of its reference. Constant expressions are evaluated. EXISTS and
//! IN among the conditions of a WHERE become semi joins, and NOT EXISTS an anti join, for the planner to reorder.
//! What a condition computes from parameters and the clock alone is hoisted out of it, to be computed once.

use std::collections::BTreeSet;

use siding_values::{Category, Context, Expr, ExprKind, Text, Value, Volatility};

use super::statistics::is_known_early;
use crate::plan::{
    CommonScan, CommonTable, FIRST_HOISTED, JoinKind, Node, Plan, Step, Subquery, SubqueryKind,
    is_volatile, reads_any, substitute,
};

/// How many subqueries of one WHERE become joins. Each makes the plan taller.
const JOIN_LIMIT: usize = 16;

const HOISTED_LIMIT: usize = 64;

pub fn simplify(plan: &mut Plan, context: &dyn Context) {
    let mut may_recheck = false;
    plan.walk(&mut |node| may_recheck |= matches!(node.step, Step::Lock(_) | Step::Write(_)));
    let Plan {
        root,
        subqueries,
        common_tables,
        outputs,
        hoisted,
        ..
    } = plan;
    // A query of WITH reads only earlier ones.
    for id in 0..common_tables.len() {
        let (earlier, rest) = common_tables.split_at_mut(id);
        rest[0]
            .iter_mut()
            .for_each(|table| inline(&mut table.node, earlier));
    }
    if !common_tables.is_empty() {
        subqueries
            .iter_mut()
            .flatten()
            .for_each(|subquery| inline(&mut subquery.node, common_tables));
        inline(root, common_tables);
    }
    if may_recheck {
        for subquery in subqueries.iter_mut().flatten() {
            keep_volatile_list(subquery, common_tables);
        }
    }
    rewrite(root, subqueries, hoisted, &mut BTreeSet::new(), context);
    common_tables.iter_mut().flatten().for_each(|table| {
        rewrite(
            &mut table.node,
            subqueries,
            hoisted,
            &mut BTreeSet::new(),
            context,
        )
    });
    // A subquery has a higher id than those within it, which it copies as they were bound.
    for id in (0..subqueries.len()).rev() {
        let (inner, rest) = subqueries.split_at_mut(id);
        rest[0].iter_mut().for_each(|subquery| {
            rewrite(
                &mut subquery.node,
                inner,
                hoisted,
                &mut BTreeSet::new(),
                context,
            )
        });
    }
    if !matches!(root.step, Step::Unit) || !subqueries.is_empty() {
        outputs.iter_mut().for_each(|output| fold(output, context));
    }
}

/// Makes a volatile list under `IN` a query of WITH, whose rows are kept. It may become a join, and a row that is tested
/// again after a wait is then tested by the subquery itself, which must find the same rows.
fn keep_volatile_list(subquery: &mut Subquery, tables: &mut Vec<Option<CommonTable>>) {
    // Which rows are locked, or skipped, depends on other sessions.
    let mut may_vary = subquery.volatile;
    (subquery.node).walk(&mut |node| may_vary |= matches!(node.step, Step::Lock(_)));
    if subquery.kind != SubqueryKind::Any || !may_vary || !subquery.outer.is_empty() {
        return;
    }
    let mut slots = subquery.result.columns();
    slots.retain(|slot| !subquery.operands.contains(slot));
    let name = Text::from("list");
    let reader = Node {
        height: subquery.node.height + 1,
        ..Node::leaf(Step::Common(CommonScan {
            id: tables.len(),
            name: name.clone(),
            slots: slots.clone(),
            outer: Vec::new(),
        }))
    };
    tables.push(Some(CommonTable {
        name,
        node: std::mem::replace(&mut subquery.node, reader),
        slots,
        inline: false,
        is_rechecked: false,
    }));
}

fn inline(node: &mut Node, tables: &mut [Option<CommonTable>]) {
    match &node.step {
        Step::Common(scan) => {
            let table = match &tables[scan.id] {
                Some(table) if table.inline && table.is_rechecked => Some(table.clone()),
                _ => tables[scan.id].take_if(|table| table.inline),
            };
            if let Some(table) = table {
                *node = table.node;
            }
        }
        _ => node
            .inputs
            .iter_mut()
            .for_each(|input| inline(input, tables)),
    }
}

fn fold(expr: &mut Expr, context: &dyn Context) {
    if !matches!(expr.kind, ExprKind::Column(_) | ExprKind::Constant(_)) {
        expr.fold_constants(context);
        expr.walk_mut(&mut pick_field);
        if has_subquery(expr) {
            expr.walk_mut(&mut drop_dead_subqueries);
        }
    }
}

/// Reads a field of a subquery's whole row from its own slot, so that the other columns need not be computed.
fn pick_field(expr: &mut Expr) {
    if let ExprKind::Field { record, index } = &expr.kind
        && let ExprKind::Row(fields) = &record.kind
        && fields
            .iter()
            .all(|field| matches!(field.kind, ExprKind::Column(_)))
        && let Some(field) = fields.get(*index).filter(|field| field.ty == expr.ty)
    {
        *expr = field.clone();
    }
}

fn has_subquery(expr: &Expr) -> bool {
    expr.any(&mut |part| matches!(part.kind, ExprKind::Subquery { .. }))
}

/// Drops the branches that a constant rules out, as in `true OR EXISTS (...)`, so that their tables are not in use.
fn drop_dead_subqueries(expr: &mut Expr) {
    let is = |item: &Expr, truth| item.as_constant().and_then(Value::as_bool) == Some(truth);
    let drop_if_subquery = |dead: &mut Expr| {
        if has_subquery(dead) {
            *dead = Expr::null(dead.ty.clone());
        }
    };
    match &mut expr.kind {
        ExprKind::Or(items) if items.iter().any(|item| is(item, true)) => {
            *expr = Expr::boolean(true)
        }
        ExprKind::And(items) if items.iter().any(|item| is(item, false)) => {
            *expr = Expr::boolean(false)
        }
        ExprKind::Not(operand) if is(operand, true) => *expr = Expr::boolean(false),
        ExprKind::Not(operand) if is(operand, false) => *expr = Expr::boolean(true),
        ExprKind::Case {
            branches,
            otherwise,
        } => {
            let mut is_decided = false;
            for (condition, result) in branches {
                if is_decided {
                    drop_if_subquery(condition);
                }
                if is_decided || condition.as_constant().is_some_and(|it| !it.is_true()) {
                    drop_if_subquery(result);
                }
                is_decided |= is(condition, true);
            }
            if is_decided {
                drop_if_subquery(otherwise);
            }
        }
        ExprKind::Coalesce(items) => {
            let is_present = |item: &Expr| item.as_constant().is_some_and(|it| !it.is_null());
            if let Some(first) = items.iter().position(is_present) {
                items.truncate(first + 1);
            }
        }
        _ => {}
    }
}

fn hoist(expr: &mut Expr, hoisted: &mut Vec<Expr>) {
    // Other stable functions may read what the statement itself changes, such as a setting.
    let varies = &mut |part: &Expr| {
        matches!(&part.kind, ExprKind::Call { function, .. }
            if function.returns_set || (function.volatility != Volatility::Immutable && part.ty.category() != Category::DateTime))
    };
    let is_computed = matches!(expr.kind, ExprKind::Call { .. } | ExprKind::Cast { .. });
    if !is_computed || hoisted.len() >= HOISTED_LIMIT || !is_known_early(expr) || expr.any(varies) {
        return expr
            .children_mut()
            .into_iter()
            .for_each(|child| hoist(child, hoisted));
    }
    let place = hoisted
        .iter()
        .position(|known| known == expr)
        .unwrap_or(hoisted.len());
    let whole = std::mem::replace(
        expr,
        Expr::parameter(FIRST_HOISTED + place, expr.ty.clone()),
    );
    hoisted.extend((place == hoisted.len()).then_some(whole));
}

/// `joined` has the subqueries that have become joins in this frame.
fn rewrite(
    node: &mut Node,
    subqueries: &[Option<Subquery>],
    hoisted: &mut Vec<Expr>,
    joined: &mut BTreeSet<usize>,
    context: &dyn Context,
) {
    let fold = |expr: &mut Expr| fold(expr, context);
    let mut tidy = |conditions: &mut Vec<Expr>| {
        conditions.iter_mut().for_each(fold);
        conditions
            .iter_mut()
            .for_each(|condition| hoist(condition, hoisted));
        *conditions = std::mem::take(conditions)
            .into_iter()
            .flat_map(Expr::conjuncts)
            .collect();
    };
    match &mut node.step {
        Step::Filter(conditions) => {
            tidy(conditions);
            let mut joins = Vec::new();
            conditions.retain(|condition| {
                let join = (joins.len() < JOIN_LIMIT)
                    .then(|| as_join(condition, subqueries, joined))
                    .flatten();
                join.map(|join| joins.push(join)).is_none()
            });
            let input = node.inputs[0].take();
            node.inputs[0] = joins
                .into_iter()
                .fold(input, |left, (kind, right, conditions)| {
                    left.join(kind, right, conditions)
                });
        }
        Step::Join(join) => {
            tidy(&mut join.conditions);
            // `LEFT JOIN LATERAL (SELECT ...) ON true` makes no row up, so its columns can be computed above it.
            let always_holds = |it: &Expr| it.as_constant().is_some_and(Value::is_true);
            if join.kind == JoinKind::Left
                && join.conditions.iter().all(always_holds)
                && is_select_list(&node.inputs[1])
            {
                join.kind = JoinKind::Inner;
            }
        }
        Step::Project(assignments) => assignments.iter_mut().for_each(|(_, expr)| fold(expr)),
        Step::Sort(sort) => sort.keys.iter_mut().for_each(|key| fold(&mut key.expr)),
        Step::Limit(limit) => limit
            .count
            .iter_mut()
            .chain(&mut limit.offset)
            .for_each(fold),
        Step::Aggregate(aggregate) => {
            aggregate.keys.iter_mut().for_each(|(_, key)| fold(key));
            aggregate
                .calls
                .iter_mut()
                .flat_map(|call| call.aggregate.arguments.iter_mut().chain(&mut call.filter))
                .for_each(fold);
        }
        Step::Lock(_) | Step::Write(_) if !subqueries.is_empty() => {
            node.step.for_each_expression_mut(&mut |expr| {
                if has_subquery(expr) {
                    fold(expr);
                }
            })
        }
        _ => {}
    }
    node.inputs
        .iter_mut()
        .for_each(|input| rewrite(input, subqueries, hoisted, joined, context));
    node.height = 1 + node
        .inputs
        .iter()
        .map(|input| input.height)
        .max()
        .unwrap_or(0);
}

/// Whether a node only computes values, and so has exactly one row.
fn is_select_list(node: &Node) -> bool {
    match node.step {
        Step::Project(_) => is_select_list(&node.inputs[0]),
        _ => matches!(node.step, Step::Unit),
    }
}

/// The join that does what a condition does, if the condition is a subquery of the right kind.
fn as_join(
    condition: &Expr,
    subqueries: &[Option<Subquery>],
    joined: &mut BTreeSet<usize>,
) -> Option<(JoinKind, Node, Vec<Expr>)> {
    let (negated, condition) = if let ExprKind::Not(operand) = &condition.kind {
        (true, &**operand)
    } else {
        (false, condition)
    };
    let ExprKind::Subquery { id, arguments } = &condition.kind else {
        return None;
    };
    let subquery = subqueries[*id]
        .as_ref()
        // A join reads such a one only once too, since the planner never loops over what is volatile.
        .filter(|subquery| !subquery.volatile || subquery.outer.is_empty())?;
    let (outer, operands) = arguments.split_at(subquery.outer.len());
    let kind = match (subquery.kind, negated) {
        // An EXISTS that reads nothing from outside is evaluated only once as it is.
        (SubqueryKind::Exists, _) if outer.is_empty() => return None,
        (SubqueryKind::Exists, true) => JoinKind::Anti,
        (SubqueryKind::Exists | SubqueryKind::Any, false) => JoinKind::Semi,
        _ => return None,
    };
    let is_in_place = outer
        .iter()
        .zip(&subquery.outer)
        .all(|(argument, slot)| argument.kind == ExprKind::Column(*slot));
    if !is_in_place
        || operands
            .iter()
            .any(|operand| is_volatile(operand, subqueries))
    {
        return None;
    }
    // Two joins would write the same slots, so any other use of the subquery stays a condition.
    if !joined.insert(*id) {
        return None;
    }
    let mut test = subquery.result.clone();
    substitute(
        &mut test,
        &subquery
            .operands
            .iter()
            .copied()
            .zip(operands.iter().cloned())
            .collect::<Vec<_>>(),
    );
    let mut conditions = test.conjuncts();
    let right = match subquery.volatile {
        true if conditions.iter().any(|it| is_volatile(it, subqueries)) => return None,
        true => subquery.node.clone(),
        false => lift_conditions(subquery.node.clone(), &subquery.outer, &mut conditions),
    };
    Some((kind, right, conditions))
}

/// Drops the steps that do not affect whether a match exists, and moves conditions on outer slots to the join.
fn lift_conditions(mut node: Node, outer: &[usize], conditions: &mut Vec<Expr>) -> Node {
    loop {
        match &mut node.step {
            Step::Sort(_) => {}
            Step::Distinct { adjacent, .. } if !*adjacent || conditions.is_empty() => {}
            Step::Project(_) if conditions.is_empty() => {}
            Step::Limit(limit) if conditions.is_empty() && limit.offset.is_none() => {
                if limit
                    .count
                    .as_ref()
                    .and_then(|count| count.as_constant()?.as_int())
                    .is_none_or(|count| count < 1)
                {
                    return node;
                }
            }
            Step::Filter(own) => {
                conditions.extend(own.extract_if(.., |condition| {
                    reads_any(condition, |slot| outer.contains(&slot))
                }));
                return node;
            }
            _ => return node,
        }
        node = node.inputs[0].take();
    }
}
