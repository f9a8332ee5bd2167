//! Foreseeing the keys that an INSERT of a list of rows will take and return.

use std::collections::BTreeMap;

use siding_tables::Oid;
use siding_values::{Expr, ExprKind};

use crate::Command;
use crate::plan::{Plan, Step};

/// How many values of each sequence such inserts take. None are counted that might go unused.
pub fn count(plan: &Plan) -> BTreeMap<Oid, usize> {
    let mut counts = BTreeMap::new();
    plan.walk(&mut |mut node| {
        if !matches!(&node.step, Step::Write(it) if it.command == Command::Insert && !it.returning.is_empty()) {
            return;
        }
        let mut for_each_row = Vec::new();
        while let (Step::Write(_) | Step::Project(_) | Step::Sort(_), [input]) = (&node.step, &node.inputs[..]) {
            node.step.for_each_expression(&mut |it| for_each_row.extend(sequence_of(it)));
            node = input;
        }
        if let Step::Values(list) = &node.step {
            for sequence in for_each_row {
                *counts.entry(sequence).or_default() += list.rows.len();
            }
            for sequence in list.rows.iter().flatten().filter_map(sequence_of) {
                *counts.entry(sequence).or_default() += 1;
            }
        }
    });
    counts
}

/// The sequence, if this is a plain call of `nextval`.
fn sequence_of(value: &Expr) -> Option<Oid> {
    match &value.kind {
        ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => sequence_of(operand),
        ExprKind::Call {
            function,
            arguments,
        } if function.builtin_name() == "nextval" => arguments
            .first()?
            .peel()
            .as_constant()?
            .as_int()?
            .try_into()
            .ok(),
        _ => None,
    }
}
