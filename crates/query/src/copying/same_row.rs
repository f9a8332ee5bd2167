//! Telling whether a statement's conditions make another name of its table stand for the very row that it updates.

use siding_tables::Table;
use siding_values::{Comparison, Context, Expr, ExprKind, Value};

use super::Origins;
use crate::plan::{Access, KeyValues, Plan, Scan, Slot, Slots, Step, add_reads};

/// One side of an equality.
#[derive(PartialEq)]
enum Term {
    Slot(Slot),
    /// Two parameters can have the same.
    Fixed(Value),
    Formula(ExprKind),
}

/// What a plan's conditions say of its slots.
pub(super) struct Ties<'a> {
    plan: &'a Plan,
    context: &'a dyn Context,
    /// Pairs that have one value.
    equal: Vec<(Term, Term)>,
    /// The slots that a condition reads.
    tested: Slots,
}

impl<'a> Ties<'a> {
    pub(super) fn new(origins: &Origins<'a>, context: &'a dyn Context) -> Self {
        let mut ties = Self {
            plan: origins.plan,
            context,
            equal: Vec::new(),
            tested: Slots::new(),
        };
        for (&reader, &slot) in &origins.aliases {
            (ties.equal).push((Term::Slot(reader), Term::Slot(slot)));
        }
        origins.plan.walk(&mut |node| ties.add_step(&node.step));
        ties
    }

    fn add_step(&mut self, step: &Step) {
        match step {
            Step::Scan(scan) => self.add_scan(scan),
            Step::Filter(all) | Step::Gate(all) => all.iter().for_each(|it| self.add_test(it)),
            Step::Project(values) => values.iter().for_each(|it| self.assign(it.0, &it.1)),
            Step::Aggregate(groups) => groups.keys.iter().for_each(|it| self.assign(it.0, &it.1)),
            Step::Join(join) => {
                join.conditions.iter().for_each(|it| self.add_test(it));
                for (left, right) in join.hash.iter().flatten() {
                    self.equate(left, right);
                }
            }
            _ => {}
        }
        step.for_each_expression(&mut |it| self.add_arguments(it));
    }

    fn add_arguments(&mut self, value: &Expr) {
        if let ExprKind::Subquery { id, arguments } = &value.kind
            && let Some(subquery) = &self.plan.subqueries[*id]
        {
            for (slot, argument) in subquery.outer.iter().zip(arguments) {
                self.assign(*slot, argument);
            }
        }
        for part in value.children() {
            self.add_arguments(part);
        }
    }

    fn add_scan(&mut self, scan: &Scan) {
        match &scan.access {
            Access::Rows(ids) => self.add_key(scan.slots.row_id(), Some(ids)),
            Access::Index { ranges, .. } => {
                for range in ranges {
                    let is_bounded = range.lower.is_some() || range.upper.is_some();
                    let used = range.equal.len() + usize::from(is_bounded);
                    for (part, key) in range.index.keys.iter().enumerate().take(used) {
                        if let Some(position) = key.position() {
                            let values = range.equal.get(part).filter(|_| ranges.len() == 1);
                            self.add_key(scan.slots.first + position, values);
                        }
                    }
                }
            }
            Access::Full | Access::Search(_) => {}
        }
    }

    fn add_key(&mut self, slot: Slot, values: Option<&KeyValues>) {
        self.tested.insert(slot);
        if let Some(KeyValues::List(list)) = values
            && let [value] = &list[..]
        {
            add_reads(value, &mut self.tested);
            self.assign(slot, value);
        }
    }

    fn add_test(&mut self, condition: &Expr) {
        add_reads(condition, &mut self.tested);
        match &condition.kind {
            ExprKind::And(parts) => parts.iter().for_each(|it| self.add_test(it)),
            ExprKind::Compare {
                comparison: Comparison::Equal,
                left,
                right,
            } => self.equate(left, right),
            ExprKind::Not(operand) => {
                if let ExprKind::Distinct { left, right } = &operand.kind {
                    self.equate(left, right);
                }
            }
            _ => {}
        }
    }

    fn equate(&mut self, left: &Expr, right: &Expr) {
        add_reads(left, &mut self.tested);
        add_reads(right, &mut self.tested);
        self.equal.push((self.bare(left), self.bare(right)));
    }

    fn assign(&mut self, slot: Slot, value: &Expr) {
        self.equal.push((Term::Slot(slot), self.bare(value)));
    }

    fn bare(&self, value: &Expr) -> Term {
        match &value.kind {
            ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => self.bare(operand),
            ExprKind::Column(slot) => Term::Slot(*slot),
            kind @ (ExprKind::Parameter(_) | ExprKind::Constant(_)) => {
                let fixed = value.eval(&[], self.context);
                fixed.map_or_else(|_| Term::Formula(kind.clone()), Term::Fixed)
            }
            kind => Term::Formula(kind.clone()),
        }
    }

    /// The slots that have the value of `slot`, which is one of them.
    fn equals_of(&self, slot: Slot) -> Slots {
        let start = Term::Slot(slot);
        let (mut found, mut done) = (vec![&start], 0);
        while let Some(&known) = found.get(done) {
            for (from, to) in self.equal.iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
                if from == known && !found.contains(&to) {
                    found.push(to);
                }
            }
            done += 1;
        }
        let slots = found.into_iter().filter_map(|it| match it {
            Term::Slot(slot) => Some(*slot),
            _ => None,
        });
        slots.collect()
    }

    /// Whether the rows of `table` whose slots start at `own` and at `alias` are one. They are if they are joined by a key, or
    /// by some columns while nothing else but the `sum` at that position chooses the alias's row.
    pub(super) fn is_one_row(&self, table: &Table, (own, alias): (Slot, Slot), sum: usize) -> bool {
        let row_id = table.columns.len();
        let is_tied = |at: usize| self.equals_of(alias + at).contains(&(own + at));
        let is_tested = |at: &usize| !self.equals_of(alias + at).is_disjoint(&self.tested);
        let mut unique = table.indexes.iter().filter(|it| it.unique);
        let chosen_by = Vec::from_iter((0..=row_id).filter(|at| *at != sum && is_tested(at)));
        is_tied(row_id)
            || unique.any(|it| {
                it.keys
                    .iter()
                    .all(|key| key.position().is_some_and(is_tied))
            })
            || (!chosen_by.is_empty() && chosen_by.into_iter().all(is_tied))
    }
}
