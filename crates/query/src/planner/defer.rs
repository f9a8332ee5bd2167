//! Computing a view's columns where they are used, and not as soon as their rows are read.
//!
//! Take a view with `value::int AS number`, of which a query joins only the numeric rows, or reads the column only under
//! a CASE. The cast must not fail on the other rows. So once the plan is chosen, such columns are taken out of their
//! [`Step::Project`], and their expressions are put in the place of each use, as in PostgreSQL.

use siding_values::{Expr, ExprKind};

use super::conditions::is_null_then;
use super::{Planner, SUBSTITUTION_LIMIT};
use crate::plan::{JoinKind, Node, Recheck, Slot, Slots, Step, reads_any, substitute};

/// Slots that a node no longer writes, each with the expression that its readers must use instead.
type Deferred = Vec<(Slot, Expr)>;

impl Planner<'_> {
    /// Defers columns as far as the expressions that are evaluated against the node's rows.
    pub(super) fn defer_into(&self, node: &mut Node, outputs: &mut [Expr]) {
        let deferred = self.defer(node);
        if !deferred.is_empty() {
            outputs
                .iter_mut()
                .for_each(|output| substitute(output, &deferred));
        }
    }

    /// Defers columns within a node whose slots are read directly.
    pub(super) fn defer_within(&self, node: &mut Node) {
        let deferred = self.defer(node);
        compute(node, deferred);
    }

    fn defer(&self, node: &mut Node) -> Deferred {
        let mut deferred = match (&node.step, &mut node.inputs[..]) {
            (Step::Append | Step::Compare { .. } | Step::Recursive { .. }, inputs) => {
                inputs.iter_mut().for_each(|input| self.defer_within(input));
                return Vec::new();
            }
            (Step::Join(join), [left, right]) => self.defer_in_join(join.kind, left, right),
            (Step::Write(write), [input]) => {
                // The old row of a view with triggers is read from its slots.
                let mut deferred = self.defer(input);
                compute_some(input, &mut deferred, |slot, _| {
                    (write.first..=write.row_id()).contains(&slot)
                });
                deferred
            }
            (_, [input]) => self.defer(input),
            _ => Vec::new(),
        };
        match (&mut node.step, &mut node.inputs[..]) {
            (Step::Lock(lock), [input]) => adapt_recheck(&mut lock.recheck, input, &mut deferred),
            (Step::Write(write), [input]) => {
                adapt_recheck(&mut write.recheck, input, &mut deferred)
            }
            _ => {}
        }
        if !deferred.is_empty() {
            node.step
                .for_each_expression_mut(&mut |expr| substitute(expr, &deferred));
        }
        match &mut node.step {
            Step::Project(assignments) => deferred
                .extend(assignments.extract_if(.., |(slot, expr)| self.may_defer(*slot, expr))),
            // What is read above these is what they write.
            Step::Aggregate(_) | Step::Write(_) => deferred.clear(),
            _ => {}
        }
        deferred
    }

    fn defer_in_join(&self, kind: JoinKind, left: &mut Node, right: &mut Node) -> Deferred {
        let mut deferred = self.defer(left);
        if matches!(kind, JoinKind::Right | JoinKind::Full) {
            compute_unless_strict(left, &mut deferred);
        }
        if !deferred.is_empty() {
            // A query of WITH is given its outer values by their slots.
            let mut passed_on = Slots::new();
            right.walk(&mut |node| {
                if let Step::Common(scan) = &node.step {
                    passed_on.extend(&scan.outer);
                }
            });
            compute_some(left, &mut deferred, |slot, _| passed_on.contains(&slot));
            substitute_throughout(right, &deferred);
        }
        let mut from_right = self.defer(right);
        if matches!(kind, JoinKind::Left | JoinKind::Full) {
            compute_unless_strict(right, &mut from_right);
        }
        deferred.append(&mut from_right);
        deferred
    }

    fn may_defer(&self, slot: Slot, expr: &Expr) -> bool {
        // A slot with no name is a key that the binder computes so as to evaluate it only once.
        let is_column = self
            .bound
            .slots
            .get(slot)
            .is_some_and(|it| !it.name.is_empty());
        let can_fail = expr.as_column().is_none() && expr.as_constant().is_none();
        is_column && can_fail && expr.size() <= SUBSTITUTION_LIMIT && !self.is_volatile(expr)
    }
}

fn compute(node: &mut Node, assignments: Deferred) {
    *node = Node {
        estimate: node.estimate,
        ..node.take().project(assignments)
    };
}

/// Has a node write the deferred slots that match after all.
fn compute_some(node: &mut Node, deferred: &mut Deferred, matches: impl Fn(Slot, &Expr) -> bool) {
    compute(
        node,
        deferred
            .extract_if(.., |(slot, expr)| matches(*slot, expr))
            .collect(),
    );
}

/// An outer join fills a side's slots with NULL. Only what is then NULL by itself can be computed above the join.
fn compute_unless_strict(side: &mut Node, deferred: &mut Deferred) {
    if deferred.is_empty() {
        return;
    }
    let nullable = side.writes();
    compute_some(side, deferred, |_, expr| !is_strict(expr, &nullable));
}

/// Whether an expression is NULL when all of these slots are.
fn is_strict(expr: &Expr, nullable: &Slots) -> bool {
    // A domain may refuse NULL.
    let mut checks_null =
        |part: &Expr| matches!(part.kind, ExprKind::Cast { .. }) && part.ty.as_domain().is_some();
    is_null_then(expr, &|slot| nullable.contains(&slot)) && !expr.any(&mut checks_null)
}

/// Makes what is done again after a wait for a lock agree with what `input` defers.
fn adapt_recheck(recheck: &mut Vec<Recheck>, input: &mut Node, deferred: &mut Deferred) {
    // A recheck fills the right side of a left join with NULL, even if that join was planned as an inner one.
    for step in recheck.iter_mut() {
        if let Recheck::Optional { steps, slots } = step {
            let nullable: Slots = slots.iter().copied().collect();
            compute_some(input, deferred, |slot, expr| {
                let is_affected =
                    nullable.contains(&slot) || reads_any(expr, |read| nullable.contains(&read));
                is_affected && !is_strict(expr, &nullable)
            });
            adapt_recheck(steps, input, deferred);
        }
    }
    // Nothing reads a deferred slot, and its expression may fail for this row.
    recheck.retain(|step| match step {
        Recheck::Compute(slot, _) => deferred.iter().all(|(other, _)| other != slot),
        _ => true,
    });
}

fn substitute_throughout(node: &mut Node, deferred: &Deferred) {
    node.step
        .for_each_expression_mut(&mut |expr| substitute(expr, deferred));
    for input in &mut node.inputs {
        substitute_throughout(input, deferred);
    }
}
