//! Guessing how many rows there are, and what they cost.
//!
//! A sample of the rows says how values are spread. Where it cannot, because a table is small or a value is not known until
//! the statement runs, the schema is the guide: a unique key has as many values as there are rows, a foreign key as many as
//! its parent has rows, and an enum its labels.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_tables::{SampleSize, Table};
use siding_values::{Comparison, Expr, ExprKind};

use super::conditions::{Demand, DemandKind, add_demands};
use super::statistics::{Question, can_be_tried, is_known_early};
use super::variety::{UNKNOWN_VALUES, is_unique};
use super::{Answer, Planner};
use crate::plan::{Estimate, KeyBound, KeyValues, Slot, SortKey, Step, SubqueryKind, reads_any};

/// Evaluating a simple expression.
pub const OPERATION: f64 = 0.02;
/// Reading the next row of a table.
pub const SCAN_ROW: f64 = 0.15;
/// Starting to read a table or an index.
pub const SEEK: f64 = 0.8;
/// Reading an index entry and fetching its row.
pub const INDEX_ROW: f64 = 0.5;
pub const HASH_BUILD: f64 = 0.15;
pub const HASH_PROBE: f64 = 0.05;

/// Every run of a statement checks its answers again.
const ANSWERS_MAX: usize = 200;

/// How many elements an array that is not known yet is taken to have.
pub const UNKNOWN_ELEMENTS: f64 = 10.0;

/// What a node's user would like of it.
#[derive(Clone, Default)]
pub struct Goal {
    /// The order that it will otherwise have to sort into.
    pub order: Vec<SortKey>,
    /// How many rows it will read, if not all.
    pub rows: Option<f64>,
}

impl Goal {
    /// What it costs to reach the goal from such a node.
    pub fn cost(&self, estimate: &Estimate) -> f64 {
        let fraction = self
            .rows
            .map_or(1.0, |rows| (rows / estimate.rows).min(1.0));
        let running = estimate.total - estimate.startup;
        match estimate.sorted {
            sorted if sorted >= self.order.len() => estimate.startup + running * fraction,
            0 => estimate.total + sort_cost(estimate.rows),
            // A sort of each run of equal leading keys reads past the last row that is wanted.
            _ => {
                estimate.startup
                    + (running + estimate.rows * HASH_BUILD) * (2.0 * fraction + 0.0001).min(1.0)
            }
        }
    }
}

pub fn sort_cost(rows: f64) -> f64 {
    rows * (HASH_BUILD + OPERATION * libm::log2(rows.max(2.0)))
}

impl Planner<'_> {
    pub(super) fn ask(&self, table: &Arc<Table>, question: Question) -> Option<f64> {
        let mut answers = self.answers.borrow_mut();
        let mut known = answers.iter();
        if let Some(answer) = known.find(|it| it.table.oid == table.oid && it.question == question)
        {
            return answer.value;
        }
        let value = self.facts.answer(table, &question, self.sample_size);
        answers.push(Answer {
            table: table.clone(),
            question,
            sample_size: self.sample_size,
            value,
        });
        value
    }

    /// For a question that is too slow to answer for a small statement.
    pub(super) fn ask_thoroughly(&self, table: &Arc<Table>, question: Question) -> Option<f64> {
        self.is_thorough().then(|| self.ask(table, question))?
    }

    pub(super) fn is_thorough(&self) -> bool {
        self.sample_size == SampleSize::Thorough && self.answers.borrow().len() < ANSWERS_MAX
    }

    pub(super) fn size(&self, table: &Arc<Table>) -> f64 {
        self.ask(table, Question::Rows)
            .expect("rows are always counted")
    }

    /// The table and the position of the column that an expression is, while there are not too many answers to keep.
    fn sampled(&self, key: &Expr) -> Option<&(Arc<Table>, usize)> {
        self.bound.slots[key.as_column()?]
            .source
            .as_ref()
            .filter(|_| self.answers.borrow().len() < ANSWERS_MAX)
    }

    pub(super) fn leaf_estimate(&self, step: &Step) -> Estimate {
        let rows = match step {
            Step::Virtual(_) => 1000.0,
            Step::Values(values) => values.rows.len() as f64,
            Step::Common(scan) => self.common_table(scan.id).node.estimate.rows,
            Step::Work { .. } => 10.0,
            _ => 1.0,
        };
        Estimate {
            rows,
            startup: 0.0,
            total: rows * HASH_PROBE,
            sorted: 0,
        }
    }

    pub(super) fn expression_cost(&self, expr: &Expr) -> f64 {
        let mut cost = OPERATION;
        if !self.bound.subqueries.is_empty() {
            expr.walk(&mut |part| {
                if let ExprKind::Subquery { id, .. } = part.kind
                    && let subquery = self.subquery(id)
                    && !subquery.outer.is_empty()
                {
                    let rows = matches!(subquery.kind, SubqueryKind::Exists).then_some(1.0);
                    cost += 1.0
                        + Goal {
                            order: Vec::new(),
                            rows,
                        }
                        .cost(&Estimate {
                            sorted: 0,
                            ..subquery.node.estimate
                        });
                }
            });
        }
        cost
    }

    /// The share of rows that have one of some values of `key`.
    pub(super) fn equal_share(&self, key: &Expr, values: &KeyValues) -> f64 {
        let is_null = matches!(values, KeyValues::Null);
        let sampled = self.sampled(key).filter(|(table, position)| {
            (is_null || !is_unique(table, &[*position]))
                && values.expressions().iter().all(is_known_early)
        });
        let share = sampled.and_then(|(table, position)| {
            self.ask(table, Question::Equal(*position, values.clone()))
        });
        let average = || {
            if is_null {
                NULL_SHARE
            } else {
                1.0 / self.values(key).unwrap_or(UNKNOWN_VALUES)
            }
        };
        match share.zip(sampled) {
            Some((0.0, (table, _))) => {
                count(values) * average().min((128.0 / self.size(table)).max(RARE_SHARE))
            }
            Some((share, _)) => share,
            None => count(values) * average(),
        }
        .min(1.0)
    }

    /// The share of rows whose `key` is not NULL, and within a lower and an upper bound if it has them.
    ///
    /// One bound that is not known is taken to be narrow enough for an index, since reading a whole table for the last few
    /// rows is a far worse mistake than reading most of it by an index.
    pub(super) fn range_share(&self, key: &Expr, bounds: [Option<KeyBound>; 2]) -> f64 {
        let guess = [1.0, 0.1, 0.005][bounds.iter().flatten().count()];
        let is_known = guess < 1.0
            && bounds
                .iter()
                .flatten()
                .all(|bound| is_known_early(&bound.value));
        let sampled = self.sampled(key).filter(|_| is_known);
        sampled
            .and_then(|(table, position)| self.ask(table, Question::Between(*position, bounds)))
            .unwrap_or(guess)
    }

    /// The share of rows that meet all conditions. Slots that are not local count as constants.
    pub(super) fn selectivity<'e>(
        &self,
        conditions: impl IntoIterator<Item = &'e Expr>,
        is_local: &dyn Fn(Slot) -> bool,
    ) -> f64 {
        if !self.is_thorough() {
            return self.guessed_share(conditions, is_local);
        }
        let mut by_scan: BTreeMap<Option<Slot>, Vec<&Expr>> = BTreeMap::new();
        for condition in conditions {
            let scan = self.scan_to_try_on(condition, is_local);
            by_scan.entry(scan).or_default().push(condition);
        }
        let shares = by_scan.into_iter().map(|(scan, conditions)| match scan {
            Some(scan) => self.tried_share(scan, &conditions, is_local),
            None => self.guessed_share(conditions, is_local),
        });
        shares.product()
    }

    /// The first slot of the one scan whose columns a condition reads, if it can be tried on that table's sample.
    fn scan_to_try_on(&self, condition: &Expr, is_local: &dyn Fn(Slot) -> bool) -> Option<Slot> {
        let scan_of = |slot: &Slot| {
            let (_, position) = self.bound.slots[*slot].source.as_ref()?;
            slot.checked_sub(*position).filter(|_| is_local(*slot))
        };
        let slots = condition.columns();
        let scan = scan_of(slots.first()?)?;
        (slots.iter().all(|slot| scan_of(slot) == Some(scan)) && can_be_tried(condition))
            .then_some(scan)
    }

    /// The share of a table's sample that meets all conditions, unless that is too few rows to tell.
    fn tried_share(
        &self,
        scan: Slot,
        conditions: &[&Expr],
        is_local: &dyn Fn(Slot) -> bool,
    ) -> f64 {
        let guess = || self.guessed_share(conditions.iter().copied(), is_local);
        let Some((table, _)) = &self.bound.slots[conditions[0].columns()[0]].source else {
            return guess();
        };
        let mut all = Expr::and(conditions.iter().copied().cloned().collect());
        all.map_columns(|slot| slot - scan);
        let share = self.ask(table, Question::Matches(all));
        match share.zip(self.ask(table, Question::LeastShare)) {
            Some((share, least)) if share < least => guess().clamp(share / 2.0, least),
            Some((share, _)) => share,
            None => guess(),
        }
    }

    /// The same from what is known of single columns, which are taken to be independent.
    fn guessed_share<'e>(
        &self,
        conditions: impl IntoIterator<Item = &'e Expr>,
        is_local: &dyn Fn(Slot) -> bool,
    ) -> f64 {
        let (mut share, mut ranges) = (1.0, Vec::<(&Expr, [Option<KeyBound>; 2])>::new());
        for condition in conditions {
            let mut demands = Vec::new();
            add_demands(condition, Some(0), is_local, &mut demands);
            demands.retain(|demand| reads_any(demand.key, is_local));
            // A condition on a cast of a column is best judged by what it demands of the column itself.
            if demands.iter().any(|demand| demand.condition.is_none()) {
                demands.retain(|demand| demand.condition.is_none());
            } else if demands.is_empty() {
                share *= self.share(condition, is_local);
            }
            for Demand { key, kind, .. } in demands {
                let (side, bound) = match kind {
                    DemandKind::Lower(bound) => (0, bound),
                    DemandKind::Upper(bound) => (1, bound),
                    DemandKind::Equal(values) => {
                        share *= self.equal_share(key, &values);
                        continue;
                    }
                    DemandKind::NotNull => continue,
                };
                let known = ranges
                    .iter()
                    .position(|(known, _)| *known == key)
                    .unwrap_or(ranges.len());
                ranges.extend((known == ranges.len()).then_some((key, [None, None])));
                ranges[known].1[side].get_or_insert(bound);
            }
        }
        ranges.into_iter().fold(share, |share, (key, bounds)| {
            share * self.range_share(key, bounds)
        })
    }

    /// For a condition that is no demand on one expression.
    fn share(&self, condition: &Expr, is_local: &dyn Fn(Slot) -> bool) -> f64 {
        match &condition.kind {
            ExprKind::Compare {
                comparison: Comparison::Equal,
                left,
                right,
            } => {
                let local = [left, right]
                    .into_iter()
                    .filter(|side| reads_any(side, is_local));
                1.0 / local
                    .filter_map(|side| self.values(side))
                    .reduce(f64::max)
                    .unwrap_or(UNKNOWN_VALUES)
            }
            ExprKind::Compare {
                comparison: Comparison::NotEqual,
                ..
            }
            | ExprKind::Distinct { .. } => 0.9,
            ExprKind::Compare { .. } => 0.3,
            ExprKind::And(parts) => self.selectivity(parts, is_local),
            ExprKind::Or(parts) => {
                1.0 - parts
                    .iter()
                    .map(|part| 1.0 - self.selectivity([part], is_local))
                    .product::<f64>()
            }
            ExprKind::Call { function, .. } if function.name.starts_with("!~") => 0.9,
            ExprKind::Call { .. } | ExprKind::InList { .. } => 0.1,
            _ => 0.5,
        }
    }
}

/// The share of rows that are NULL in a column of which someone asks that.
const NULL_SHARE: f64 = 0.02;

/// The most that a value's share can well be if it is rare in a full sample. A table of 128 rows has about two sampled.
const RARE_SHARE: f64 = 0.004;

/// How many values there are likely to be.
pub fn count(values: &KeyValues) -> f64 {
    match values {
        KeyValues::List(list) => list.len() as f64,
        KeyValues::Array(array) => {
            let known = array.as_constant().and_then(|value| value.as_array());
            known.map_or(UNKNOWN_ELEMENTS, |array| {
                array.elements().len().max(1) as f64
            })
        }
        KeyValues::Null => 1.0,
    }
}
