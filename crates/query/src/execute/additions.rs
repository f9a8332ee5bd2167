//! Telling an assignment that only adds to a column, whatever that holds. Any form that is not known here does not.

use siding_values::{Context, Error, Expr, ExprKind, Value, error};

use crate::copying::hidden_choices::parts_of_choice;
use crate::plan::{
    Node, Plan, Slot, Slots, Step, Subquery, Window, is_volatile, reads_any, substitute,
};

/// Whether `value` is the `total` in that slot, plus or minus amounts that do not read it. `shared` are the rows of
/// `SET (a, b) = (SELECT ...)`.
pub fn adds_to(value: &Expr, total: Slot, (shared, plan): (&[(Slot, Expr)], &Plan)) -> bool {
    let is_sum = |part: &Expr| adds_to(part, total, (shared, plan));
    let is_amount = |part: &Expr| !reads_any(part, |slot| slot == total);
    match &value.kind {
        ExprKind::Column(slot) => *slot == total,
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => is_sum(operand),
        ExprKind::Coalesce(choices) => choices.first().is_some_and(is_sum),
        ExprKind::Case {
            branches,
            otherwise,
        } => branches.iter().all(|(_, result)| is_sum(result)) && is_sum(otherwise),
        ExprKind::Switch {
            branches,
            otherwise,
            ..
        } => branches.iter().all(|(.., result)| is_sum(result)) && is_sum(otherwise),
        ExprKind::Call {
            function,
            arguments,
        } => match (function.name.as_str(), &arguments[..]) {
            ("+" | "-", [left, right]) if is_amount(right) => is_sum(left),
            ("+", [left, right]) => is_amount(left) && is_sum(right),
            _ => false,
        },
        ExprKind::Field { record, index } => {
            let row = shared
                .iter()
                .find(|it| record.kind == ExprKind::Column(it.0));
            row.and_then(|(_, row)| output_of(row, *index, total, plan))
                .is_some_and(|(output, total)| adds_to(&output, total, (&[], plan)))
        }
        _ => false,
    }
}

/// Whether `value` is an output of a shared row that is known not to come from `total`, although another output may.
pub fn is_output_without(
    value: &Expr,
    total: Slot,
    (shared, plan): (&[(Slot, Expr)], &Plan),
) -> bool {
    match &value.kind {
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => {
            is_output_without(operand, total, (shared, plan))
        }
        ExprKind::Field { record, index } => {
            let row = shared
                .iter()
                .find(|it| record.kind == ExprKind::Column(it.0));
            row.is_some_and(|(_, row)| output_reads(row, *index, total, plan) == Some(false))
        }
        _ => false,
    }
}

/// Whether a subquery that gives a row would read `total` if it had only the output at `index`.
fn output_reads(row: &Expr, index: usize, total: Slot, plan: &Plan) -> Option<bool> {
    let (subquery, output, arguments) = parts_of(row, index, plan)?;
    let passed = arguments.iter().zip(&subquery.outer);
    let passed = passed.filter(|(argument, _)| reads_any(argument, |slot| slot == total));
    let mut derived = Slots::from_iter(passed.map(|(_, slot)| *slot));
    let chooses_rows = follow(&subquery.node, &mut derived);
    Some(chooses_rows || reads_any(output, |slot| derived.contains(&slot)))
}

/// Adds the slots that `node` computes from the `derived` ones, and tells whether any of those decides which rows it has.
fn follow(node: &Node, derived: &mut Slots) -> bool {
    if node.inputs.iter().any(|input| follow(input, derived)) {
        return true;
    }
    let mut formulas: Vec<(Slot, &Expr)> = Vec::new();
    match &node.step {
        Step::Project(assignments) => formulas.extend(assignments.iter().map(|it| (it.0, &it.1))),
        Step::Values(values) => {
            for row in values.rows.iter() {
                formulas.extend(values.slots.iter().copied().zip(row));
            }
        }
        Step::Aggregate(groups) => {
            formulas.extend(groups.keys.iter().map(|it| (it.0, &it.1)));
            for call in &groups.calls {
                formulas.extend(call.expressions().map(|it| (call.slot, it)));
            }
        }
        Step::Window(window) => {
            for call in &window.calls {
                let alone = Window {
                    calls: vec![call.clone()],
                    ..Window::clone(window)
                };
                let is_derived = |it| reads_any(it, |slot| derived.contains(&slot));
                if alone.expressions().into_iter().any(is_derived) {
                    derived.insert(call.slot);
                }
            }
        }
        // Its keys are all the outputs.
        Step::Distinct { .. } => {}
        step => {
            let mut reads = Slots::new();
            step.add_reads(&mut reads);
            return !reads.is_disjoint(derived);
        }
    }
    for (slot, formula) in formulas {
        if reads_any(formula, |read| derived.contains(&read)) {
            derived.insert(slot);
        }
    }
    false
}

/// A subquery that gives a row, its output at `index`, and its arguments.
fn parts_of<'p>(
    row: &'p Expr,
    index: usize,
    plan: &'p Plan,
) -> Option<(&'p Subquery, &'p Expr, &'p [Expr])> {
    let ExprKind::Subquery { id, arguments } = &row.kind else {
        return None;
    };
    let subquery = plan.subqueries[*id].as_ref()?;
    let ExprKind::Row(outputs) = &subquery.result.kind else {
        return None;
    };
    Some((subquery, outputs.get(index)?, arguments))
}

/// One output of a subquery that gives a row, and the slot in which that subquery has the `total`.
fn output_of(row: &Expr, index: usize, total: Slot, plan: &Plan) -> Option<(Expr, Slot)> {
    let (subquery, output, arguments) = parts_of(row, index, plan)?;
    let mut output = output.clone();
    subquery.node.walk(&mut |node| {
        if let Step::Project(assignments) = &node.step {
            substitute(&mut output, assignments);
        }
    });
    let place = arguments
        .iter()
        .position(|it| it.kind == ExprKind::Column(total))?;
    Some((output, *subquery.outer.get(place)?))
}

/// What is left of `value` once each `coalesce` and `CASE` that can choose for this row without reading the `total` has done so.
pub fn branch_taken<'e>(
    value: &'e Expr,
    total: Slot,
    plan: &Plan,
    frame: &[Value],
    context: &dyn Context,
) -> &'e Expr {
    let is_unread = |part: &Expr| !reads_any(part, |slot| slot == total);
    let evaluate = |part: &Expr| {
        let can_be_repeated = !is_volatile(part, &plan.subqueries);
        (is_unread(part) && can_be_repeated).then(|| part.eval(frame, context).ok())?
    };
    let chosen = || match &value.kind {
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => Some(&**operand),
        ExprKind::Coalesce(choices) => {
            let (last, others) = choices.split_last()?;
            for choice in others {
                if !evaluate(choice)?.is_null() {
                    return Some(choice);
                }
            }
            Some(last)
        }
        ExprKind::Case {
            branches,
            otherwise,
        } => {
            for (condition, result) in branches {
                if evaluate(condition)?.as_bool() == Some(true) {
                    return Some(result);
                }
            }
            Some(&**otherwise)
        }
        ExprKind::Switch {
            operand,
            branches,
            otherwise,
        } => {
            for (other, test, result) in branches {
                let pair = [evaluate(operand)?, evaluate(other)?];
                if test.eval(&pair, context).ok()?.as_bool() == Some(true) {
                    return Some(result);
                }
            }
            Some(&**otherwise)
        }
        _ => None,
    };
    chosen().map_or(value, |it| branch_taken(it, total, plan, frame, context))
}

/// Whether `value` reads the `total` in the branches that this row takes. `None` if a choice that cannot be repeated decides that.
pub fn reads_total(
    value: &Expr,
    total: Slot,
    plan: &Plan,
    frame: &[Value],
    context: &dyn Context,
) -> Option<bool> {
    let may_read = |part: &&Expr| reads_any(part, |slot| slot == total);
    if !may_read(&value) {
        return Some(false);
    }
    let value = branch_taken(value, total, plan, frame, context);
    if let Some((tests, results)) = parts_of_choice(value) {
        // The first test that could not be repeated.
        let untold = tests
            .iter()
            .find(|it| may_read(it) || is_volatile(it, &plan.subqueries));
        let is_certain = untold.is_some_and(may_read) || results.iter().all(may_read);
        return (is_certain || !may_read(&value)).then_some(is_certain);
    }
    let mut verdict = Some(value.kind == ExprKind::Column(total));
    for part in value.children() {
        match reads_total(part, total, plan, frame, context) {
            Some(true) => return Some(true),
            Some(false) => {}
            None => verdict = None,
        }
    }
    verdict
}

/// The one branch of a choice that can have changed the `total`, since all others are that itself. The total must have no part
/// in choosing.
pub fn only_changing_branch(value: &Expr, total: Slot) -> Option<&Expr> {
    fn is_total(value: &Expr, total: Slot) -> bool {
        match &value.kind {
            ExprKind::Relabel(operand)
            | ExprKind::Cast {
                operand,
                explicit: false,
            } => is_total(operand, total),
            kind => *kind == ExprKind::Column(total),
        }
    }
    let (tests, mut results) = parts_of_choice(value)?;
    results.retain(|it| !is_total(it, total));
    let is_by_total = tests.iter().any(|it| reads_any(it, |slot| slot == total));
    (results.len() == 1 && !is_by_total).then(|| results[0])
}

/// If `value` is an output of a shared row, that output as its subquery has it.
pub fn own_output<'p>(
    value: &Expr,
    (shared, plan): (&'p [(Slot, Expr)], &'p Plan),
) -> Option<&'p Expr> {
    let ExprKind::Field { record, index } = &value.kind else {
        return None;
    };
    let (_, row) = shared
        .iter()
        .find(|it| record.kind == ExprKind::Column(it.0))?;
    Some(parts_of(row, *index, plan)?.1)
}

pub fn neither_added_nor_set(column: &str) -> Error {
    error!(FEATURE_NOT_SUPPORTED, "cannot tell whether this adds to column \"{column}\" or sets it, which its policy sum_or_set needs")
        .with_hint("To add, compute from the updated row's own column, and not from a total that a function, a variable or a trigger's row has. \
            Join an alias of the row by a unique key. To set, have the client send the value. Choose between the two in SET itself, by nothing volatile.")
}
