//! Finding a choice between a sum and another value that the write itself cannot repeat, such as one in a subquery.

use std::collections::BTreeMap;

use siding_values::{Expr, ExprKind};

use super::Origins;
use crate::plan::{Plan, Slot, TableSlots};

/// For which rows a value is made of the sum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Reading {
    Never,
    Sometimes,
    Always,
}

struct Search<'a> {
    origins: Origins<'a>,
    /// For the slots that have been met so far.
    known: BTreeMap<Slot, Reading>,
}

/// Whether such a choice decides if `value` is made of the column at `position`, under any name.
pub(crate) fn has_hidden_choice(
    plan: &Plan,
    (value, is_hidden): (&Expr, bool),
    own: &TableSlots,
    position: usize,
) -> bool {
    let mut origins = Origins::new(plan);
    origins.add_outer_values();
    let sums = (0..plan.slots.len()).filter(|slot| origins.is_column(*slot, &own.table, position));
    let known = sums
        .chain([own.first + position])
        .map(|slot| (slot, Reading::Always))
        .collect();
    Search { origins, known }.of_value(value, is_hidden) == Reading::Sometimes
}

/// What a `coalesce` or a `CASE` chooses by, in order, and what it chooses among.
pub(crate) fn parts_of_choice(value: &Expr) -> Option<(Vec<&Expr>, Vec<&Expr>)> {
    Some(match &value.kind {
        ExprKind::Coalesce(choices) => (
            choices.split_last()?.1.iter().collect(),
            choices.iter().collect(),
        ),
        ExprKind::Case {
            branches,
            otherwise,
        } => (
            branches.iter().map(|it| &it.0).collect(),
            branches
                .iter()
                .map(|it| &it.1)
                .chain([&**otherwise])
                .collect(),
        ),
        ExprKind::Switch {
            operand,
            branches,
            otherwise,
        } => (
            [&**operand]
                .into_iter()
                .chain(branches.iter().map(|it| &it.0))
                .collect(),
            branches
                .iter()
                .map(|it| &it.2)
                .chain([&**otherwise])
                .collect(),
        ),
        _ => return None,
    })
}

fn one_of(readings: &[Reading]) -> Reading {
    match readings {
        [] => Reading::Never,
        [first, others @ ..] if others.iter().all(|it| it == first) => *first,
        _ => Reading::Sometimes,
    }
}

impl Search<'_> {
    fn of_value(&mut self, value: &Expr, is_hidden: bool) -> Reading {
        if is_hidden && let Some((tests, results)) = parts_of_choice(value) {
            let results = Vec::from_iter(results.iter().map(|it| self.of_value(it, true)));
            // Only the first test is sure to be made.
            let tests = tests.iter().take(1).map(|it| self.of_value(it, true));
            return tests.fold(one_of(&results), Reading::max);
        }
        match &value.kind {
            ExprKind::Column(slot) => self.of_slot(*slot),
            ExprKind::Subquery { id, .. }
                if let Some(subquery) = &self.origins.plan.subqueries[*id] =>
            {
                self.of_value(&subquery.result, true)
            }
            // Each field comes from the document if that has it, and else from the row.
            ExprKind::Call { function, .. } if function.name.ends_with("_populate_record") => {
                self.of_parts(value, is_hidden).min(Reading::Sometimes)
            }
            _ => self.of_parts(value, is_hidden),
        }
    }

    fn of_parts(&mut self, value: &Expr, is_hidden: bool) -> Reading {
        let parts = value
            .children()
            .into_iter()
            .map(|it| self.of_value(it, is_hidden));
        parts.max().unwrap_or(Reading::Never)
    }

    fn of_slot(&mut self, slot: Slot) -> Reading {
        if let Some(known) = self.known.get(&slot) {
            return *known;
        }
        // A recursive query comes back here.
        self.known.insert(slot, Reading::Never);
        let formulas = self
            .origins
            .formulas
            .get(&slot)
            .cloned()
            .unwrap_or_default();
        let mut readings = Vec::from_iter(formulas.iter().map(|it| self.of_value(it, true)));
        if let Some(&source) = self.origins.aliases.get(&slot) {
            readings.push(self.of_slot(source));
        }
        let reading = readings.into_iter().max().unwrap_or(Reading::Never);
        self.known.insert(slot, reading);
        reading
    }
}
