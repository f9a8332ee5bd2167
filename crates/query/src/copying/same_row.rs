//! Telling whether a statement's conditions make another name of its table stand for the very row that it updates.

use std::collections::BTreeMap;

use siding_tables::Table;
use siding_tables::catalog::IndexKey;
use siding_values::{Comparison, Context, Expr, ExprKind, Value};

use crate::plan::{
    Access, Action, Arbiters, KeyValues, Node, Plan, Scan, Slot, Slots, Step, SubqueryKind, Write,
    WriteTarget,
};
use crate::planner::key_expression;

/// One side of an equality.
enum Term {
    Slot(Slot),
    /// Two parameters can have the same.
    Fixed(Value),
    Formula(Expr),
}

impl PartialEq for Term {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Slot(one), Self::Slot(other)) => one == other,
            (Self::Fixed(one), Self::Fixed(other)) => one == other,
            (Self::Formula(one), Self::Formula(other)) => one.kind == other.kind,
            _ => false,
        }
    }
}

/// What a plan's conditions say of its slots.
pub(super) struct Ties<'a> {
    plan: &'a Plan,
    context: &'a dyn Context,
    /// Pairs that have one value.
    equal: Vec<(Term, Term)>,
}

impl<'a> Ties<'a> {
    /// For a value that comes through the slots `traced`. `None` if those can be of several rows of one WITH query.
    pub(super) fn new(plan: &'a Plan, traced: &Slots, context: &'a dyn Context) -> Option<Self> {
        let mut ties = Self {
            plan,
            context,
            equal: Vec::new(),
        };
        let is_traced = |slots: &[Slot]| slots.iter().any(|it| traced.contains(it));
        let (mut readers, mut recurs) = (BTreeMap::<usize, Vec<&[Slot]>>::new(), false);
        plan.walk(&mut |node| match &node.step {
            Step::Common(scan) => readers.entry(scan.id).or_default().push(&scan.slots),
            Step::Work { slots, .. } => recurs |= is_traced(slots),
            step => ties.add_step(step),
        });
        for (id, mut readers) in readers {
            let query = plan.common_tables[id].as_ref()?;
            // The query's slots can stand for the row of only one reader.
            if readers.len() > 1 && !ties.has_one_row(&query.node) {
                readers.retain(|it| is_traced(it));
                if readers.len() > 1 {
                    return None;
                }
            }
            for (reader, slot) in readers.iter().flat_map(|it| it.iter().zip(&query.slots)) {
                ties.equal.push((Term::Slot(*reader), Term::Slot(*slot)));
            }
        }
        for (slot, argument) in super::outer_values(plan) {
            ties.assign(slot, argument);
        }
        (!recurs).then_some(ties)
    }

    /// Whether a query ends in `LIMIT 1`.
    fn has_one_row(&self, node: &Node) -> bool {
        match &node.step {
            Step::Limit(limit) => {
                limit.ties.is_empty()
                    && limit
                        .count
                        .as_ref()
                        .is_some_and(|it| self.bare(it) == Term::Fixed(1i64.into()))
            }
            Step::Project(_) => self.has_one_row(&node.inputs[0]),
            _ => false,
        }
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
                    self.equate(self.bare(left), right);
                }
            }
            Step::Values(values) if let [row] = &values.rows[..] => {
                for (slot, value) in values.slots.iter().zip(row) {
                    self.assign(*slot, value);
                }
            }
            Step::Write(write) => self.add_upsert(write),
            _ => {}
        }
    }

    /// `excluded` is the row that was to be inserted, and has the key of the row that is updated instead.
    fn add_upsert(&mut self, write: &Write) {
        let (WriteTarget::Table(table), Some(conflict)) = (&write.target, &write.on_conflict)
        else {
            return;
        };
        for clause in &write.clauses {
            if let Action::Insert(values) = &clause.action {
                for (slot, value) in (conflict.excluded..).zip(values) {
                    self.assign(slot, value);
                }
            }
        }
        let keys = match &conflict.arbiters {
            Arbiters::Described { keys, .. } => keys.clone(),
            Arbiters::Known(indexes) => {
                let keys = indexes
                    .iter()
                    .filter_map(|it| table.index(*it))
                    .flat_map(|it| &it.keys);
                keys.map(|key| key_expression(table, key, write.first))
                    .collect()
            }
        };
        for key in keys {
            let mut excluded = key.clone();
            excluded.map_columns(|slot| slot + conflict.excluded - write.first);
            self.equate(self.bare(&key), &excluded);
        }
    }

    fn add_scan(&mut self, scan: &Scan) {
        match &scan.access {
            Access::Rows(ids) => self.add_key(Term::Slot(scan.slots.row_id()), ids),
            Access::Index { ranges, .. } if let [range] = &ranges[..] => {
                for (key, values) in range.index.keys.iter().zip(&range.equal) {
                    let key = key_expression(&scan.slots.table, key, scan.slots.first);
                    self.add_key(self.bare(&key), values);
                }
            }
            _ => {}
        }
    }

    fn add_key(&mut self, key: Term, values: &KeyValues) {
        if let KeyValues::List(list) = values
            && let [value] = &list[..]
        {
            self.equate(key, value);
        }
    }

    fn add_test(&mut self, condition: &Expr) {
        match &condition.kind {
            ExprKind::And(parts) => parts.iter().for_each(|it| self.add_test(it)),
            ExprKind::Compare {
                comparison: Comparison::Equal,
                left,
                right,
            } => self.equate(self.bare(left), right),
            ExprKind::Not(operand) if let ExprKind::Distinct { left, right } = &operand.kind => {
                self.equate(self.bare(left), right)
            }
            _ => {}
        }
    }

    fn equate(&mut self, left: Term, right: &Expr) {
        self.equal.push((left, self.bare(right)));
    }

    fn assign(&mut self, slot: Slot, value: &Expr) {
        self.equal.push((Term::Slot(slot), self.bare(value)));
    }

    fn bare(&self, value: &Expr) -> Term {
        match &value.kind {
            ExprKind::Relabel(operand) | ExprKind::Cast { operand, .. } => self.bare(operand),
            ExprKind::Column(slot) => Term::Slot(*slot),
            ExprKind::Subquery { id, .. }
                if let Some(subquery) = &self.plan.subqueries[*id]
                    && subquery.kind == SubqueryKind::Scalar =>
            {
                self.bare(&subquery.result)
            }
            ExprKind::Parameter(_) | ExprKind::Constant(_) => {
                let fixed = value.eval(&[], self.context);
                fixed.map_or_else(|_| Term::Formula(value.clone()), Term::Fixed)
            }
            _ => Term::Formula(value.clone()),
        }
    }

    /// The terms that have the value of `start`, which is one of them.
    fn terms_equal_to<'t>(&'t self, start: &'t Term) -> Vec<&'t Term> {
        let (mut found, mut done) = (vec![start], 0);
        while let Some(&known) = found.get(done) {
            for (from, to) in self.equal.iter().flat_map(|(a, b)| [(a, b), (b, a)]) {
                if from == known && !found.contains(&to) {
                    found.push(to);
                }
            }
            done += 1;
        }
        found
    }

    /// The slots that have the value of `slot`, which is one of them.
    fn equals_of(&self, slot: Slot) -> Slots {
        let start = Term::Slot(slot);
        let slots = self
            .terms_equal_to(&start)
            .into_iter()
            .filter_map(|it| match it {
                Term::Slot(slot) => Some(*slot),
                _ => None,
            });
        slots.collect()
    }

    /// A formula with positions for its slots, if it reads nothing but the row of `table` whose slots start at `first`.
    fn formula_of_row(&self, term: &Term, table: &Table, first: Slot) -> Option<Term> {
        let Term::Formula(formula) = term else {
            return None;
        };
        let mut positions = BTreeMap::new();
        for slot in formula.columns() {
            let equals = self.equals_of(slot);
            let in_row = equals.range(first..=first + table.columns.len()).next()?;
            positions.insert(slot, in_row - first);
        }
        let mut formula = formula.clone();
        formula.map_columns(|slot| positions[&slot]);
        (!positions.is_empty()).then_some(Term::Formula(formula))
    }

    /// Whether the rows of `table` whose slots start at `own` and at `alias` have the same id or unique key.
    pub(super) fn is_one_row(&self, table: &Table, (own, alias): (Slot, Slot)) -> bool {
        let is_tied = |at: usize| self.equals_of(alias + at).contains(&(own + at));
        let is_key_tied = |key: &IndexKey| match self.bare(&key_expression(table, key, 0)) {
            Term::Slot(position) => is_tied(position),
            formula => {
                let is_of = |term, first| {
                    self.formula_of_row(term, table, first).as_ref() == Some(&formula)
                };
                let terms = self.equal.iter().flat_map(|(left, right)| [left, right]);
                let of_alias = terms.filter(|it| is_of(*it, alias));
                of_alias
                    .flat_map(|it| self.terms_equal_to(it))
                    .any(|it| is_of(it, own))
            }
        };
        let mut unique = table
            .indexes
            .iter()
            .filter(|it| it.unique && it.predicate.is_none());
        is_tied(table.columns.len()) || unique.any(|it| it.keys.iter().all(is_key_tied))
    }
}
