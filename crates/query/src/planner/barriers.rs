//! Keeping a query's own conditions away from the rows that a [barrier](Node::is_barrier) hides.
//!
//! A function can tell what it is given, and so can an error. Only plain comparisons do neither, so only they go below,
//! where they can choose an index.

use siding_values::{Body, Expr, ExprKind, Test, Type};

use super::Planner;
use crate::plan::{FIRST_HOISTED, Node, Slots, reads_any};

impl Planner<'_> {
    /// The conditions that may be tested below a barrier, and those for above it.
    pub(super) fn part_at_barrier(
        &self,
        barrier: &Node,
        conditions: Vec<Expr>,
    ) -> (Vec<Expr>, Vec<Expr>) {
        let written = barrier.writes();
        let (mut below, mut above) = (Vec::new(), Vec::new());
        for condition in conditions {
            let operands = compared(&condition).unwrap_or_else(|| vec![&condition]);
            let computed = Vec::from_iter(operands.into_iter().filter(|it| !is_leakproof(it)));
            if computed.iter().all(|it| is_same_for_all_rows(it, &written))
                && !self.needs_an_attachment(&condition)
            {
                // Were they first computed for some row, an error would tell that there is one.
                above.extend(computed.into_iter().map(merely_computing));
                below.push(condition);
            } else {
                above.push(condition);
            }
        }
        (below, above)
    }
}

/// The operands, if this is a plain comparison.
fn compared(condition: &Expr) -> Option<Vec<&Expr>> {
    Some(match &condition.kind {
        ExprKind::Compare { left, right, .. } | ExprKind::Distinct { left, right } => {
            vec![left, right]
        }
        ExprKind::InList { operand, list } => list.iter().chain([&**operand]).collect(),
        ExprKind::Quantified {
            operand,
            array,
            test,
            ..
        } if is_leakproof(test) => vec![operand, array],
        _ => return None,
    })
}

fn is_leakproof(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Constant(_) | ExprKind::Column(_) => true,
        ExprKind::Parameter(index) => *index < FIRST_HOISTED,
        ExprKind::Relabel(operand) | ExprKind::Not(operand) | ExprKind::Is { operand, .. } => {
            is_leakproof(operand)
        }
        ExprKind::Cast { operand, .. } => {
            let (from, to) = (&operand.ty, &expr.ty);
            let widens = from.is_integer() && to.is_integer() && from.length() <= to.length();
            widens && to.as_domain().is_none() && is_leakproof(operand)
        }
        ExprKind::And(parts) | ExprKind::Or(parts) => parts.iter().all(is_leakproof),
        _ => compared(expr).is_some_and(|it| it.into_iter().all(is_leakproof)),
    }
}

/// A user's function does not count, since it could tell how often it is called.
fn is_same_for_all_rows(expr: &Expr, written: &Slots) -> bool {
    let may_tell = &mut |part: &Expr| match &part.kind {
        ExprKind::Call { function, .. } => matches!(function.body, Body::Host),
        ExprKind::Cast { .. } => part.ty.definition().is_some(),
        kind => matches!(kind, ExprKind::Subquery { .. }),
    };
    !reads_any(expr, |slot| written.contains(&slot)) && !expr.any(may_tell)
}

/// A condition that always holds, once `value` has been computed.
fn merely_computing(value: &Expr) -> Expr {
    let (operand, test) = (Box::new(value.clone()), Test::Null);
    let is_null = Expr::new(ExprKind::Is { operand, test }, Type::BOOL);
    Expr::new(ExprKind::Or(vec![is_null, Expr::boolean(true)]), Type::BOOL)
}
