//! What an OR across tables says about each of them.
//!
//! `(a.k = b.k AND a.x = 1 AND b.y = 2) OR (a.k = b.k AND a.x = 3 AND b.y = 4)` could only be tested on every pair of rows.
//! But it implies the join's key, and a filter for each table. Only plain comparisons are taken out of it, since one
//! that computes something might fail without the tests before it.

use siding_values::{Expr, ExprKind};

/// Whether a condition only compares columns, constants and parameters, and so cannot fail.
pub fn is_plain(condition: &Expr) -> bool {
    let is_given = |operand: &Expr| {
        matches!(
            operand.peel().kind,
            ExprKind::Column(_) | ExprKind::Constant(_) | ExprKind::Parameter(_)
        ) && !operand.ty.may_have_unlike_rows()
    };
    match &condition.kind {
        ExprKind::Compare { left, right, .. } => is_given(left) && is_given(right),
        ExprKind::InList { operand, list } => is_given(operand) && list.iter().all(is_given),
        ExprKind::Is { operand, .. } => is_given(operand),
        ExprKind::Not(operand) => is_plain(operand),
        _ => is_given(condition),
    }
}

/// The wanted plain terms that all branches of an OR have, and what is left of the OR without them, if anything.
pub fn factor(branches: &[Expr], is_wanted: impl Fn(&Expr) -> bool) -> (Vec<Expr>, Option<Expr>) {
    let mut branches = Vec::from_iter(branches.iter().map(|it| it.clone().conjuncts()));
    let mut common = branches.first().cloned().unwrap_or_default();
    common.retain(|term| is_plain(term) && is_wanted(term));
    common.retain(|term| branches.iter().all(|branch| branch.contains(term)));
    for branch in &mut branches {
        branch.retain(|term| !common.contains(term));
    }
    let always_holds = branches.iter().any(Vec::is_empty);
    let rest = (!always_holds).then(|| Expr::or(branches.into_iter().map(Expr::and).collect()));
    (common, rest)
}

/// What a condition implies by its wanted plain comparisons alone.
pub fn plain_part(condition: &Expr, is_wanted: &impl Fn(&Expr) -> bool) -> Option<Expr> {
    match &condition.kind {
        ExprKind::Or(parts) => {
            let parts = parts.iter().map(|part| plain_part(part, is_wanted));
            Some(Expr::or(parts.collect::<Option<_>>()?))
        }
        ExprKind::And(parts) => {
            let parts = Vec::from_iter(parts.iter().filter_map(|part| plain_part(part, is_wanted)));
            (!parts.is_empty()).then(|| Expr::and(parts))
        }
        _ => (is_plain(condition) && is_wanted(condition)).then(|| condition.clone()),
    }
}
