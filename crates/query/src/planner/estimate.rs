//! Guessing how many rows there are, and what they cost.
//!
//! The only statistic is each table's row count. How many different values a column has is read from the schema: a
//! unique key has as many as there are rows, a foreign key as many as its parent has rows, and an enum its labels.

use std::sync::Arc;

use siding_tables::Table;
use siding_values::{Comparison, Expr, ExprKind, Test, Type};

use super::Planner;
use crate::plan::{Estimate, Slot, SortKey, Step, SubqueryKind, reads_any};

/// Evaluating a simple expression.
pub const OPERATION: f64 = 0.02;
/// Reading the next row of a table.
pub const SCAN_ROW: f64 = 0.3;
/// Starting to read a table or an index.
pub const SEEK: f64 = 2.0;
/// Reading an index entry and fetching its row.
pub const INDEX_ROW: f64 = 2.0;
pub const HASH_BUILD: f64 = 0.15;
pub const HASH_PROBE: f64 = 0.05;

/// The number of different values of something of which nothing is known.
const UNKNOWN_VALUES: f64 = 200.0;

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
        let fraction = self.rows.map_or(1.0, |rows| (rows / estimate.rows).min(1.0));
        let running = estimate.total - estimate.startup;
        match estimate.sorted {
            sorted if sorted >= self.order.len() => estimate.startup + running * fraction,
            0 => estimate.total + sort_cost(estimate.rows),
            // A sort of each run of equal leading keys reads past the last row that is wanted.
            _ => estimate.startup + (running + estimate.rows * HASH_BUILD) * (2.0 * fraction + 0.0001).min(1.0),
        }
    }
}

pub fn sort_cost(rows: f64) -> f64 {
    rows * (HASH_BUILD + OPERATION * rows.max(2.0).log2())
}

/// Sizes are rounded so that a cached plan lasts, and yet is the one that any node would make afresh.
pub fn rounded_size(rows: u64) -> u64 {
    rows.clamp(32, 1 << 62).next_power_of_two()
}

impl Planner<'_> {
    pub(super) fn size(&self, table: &Arc<Table>) -> f64 {
        let mut sizes = self.sizes.borrow_mut();
        let known = sizes.iter().position(|(known, _)| known.oid == table.oid).unwrap_or_else(|| {
            sizes.push((table.clone(), rounded_size(self.snapshot.rough_rows(table))));
            sizes.len() - 1
        });
        sizes[known].1 as f64
    }

    pub(super) fn leaf_estimate(&self, step: &Step) -> Estimate {
        let rows = match step {
            Step::Virtual(_) => 1000.0,
            Step::Values(values) => values.rows.len() as f64,
            Step::Common(scan) => self.common_table(scan.id).node.estimate.rows,
            Step::Work { .. } => 10.0,
            _ => 1.0,
        };
        Estimate { rows, startup: 0.0, total: rows * HASH_PROBE, sorted: 0 }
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
                    cost +=
                        1.0 + Goal { order: Vec::new(), rows }.cost(&Estimate { sorted: 0, ..subquery.node.estimate });
                }
            });
        }
        cost
    }

    /// How many different values an expression has, if anything says.
    pub(super) fn values(&self, expr: &Expr) -> Option<f64> {
        let ty = expr.ty.base();
        let of_type = ty.as_enum().map(|it| it.labels.len().max(1) as f64).or(ty.is(&Type::BOOL).then_some(2.0));
        of_type.or_else(|| {
            let (table, position) = self.bound.slots[expr.as_column()?].source.as_ref()?;
            Some(self.column_values(table, *position))
        })
    }

    fn column_values(&self, table: &Arc<Table>, position: usize) -> f64 {
        let rows = self.size(table);
        let leading = || table.indexes.iter().filter(|index| index.keys[0].position() == Some(position));
        if leading().any(|index| index.unique && index.keys.len() == 1) {
            return rows;
        }
        let mut keys = table.foreign_keys().filter(|(_, key)| key.columns == [position]);
        match keys.next().and_then(|(_, key)| self.catalog.table(key.parent)) {
            Some(parent) => self.size(parent).min(rows),
            // Whoever made an index expected it to narrow things down.
            None if leading().next().is_some() => rows.sqrt().max(UNKNOWN_VALUES).min(rows),
            None => UNKNOWN_VALUES.min(rows),
        }
    }

    /// How many groups some keys make of so many rows.
    pub(super) fn groups<'e>(&self, keys: impl Iterator<Item = &'e Expr>, rows: f64) -> f64 {
        keys.map(|key| self.values(key).unwrap_or(UNKNOWN_VALUES)).product::<f64>().clamp(1.0, rows.max(1.0))
    }

    /// The share of rows that have a given value of `key`.
    pub(super) fn equal_share(&self, key: &Expr) -> f64 {
        1.0 / self.values(key).unwrap_or(UNKNOWN_VALUES)
    }

    /// The share of rows that meet all conditions. Slots that are not local count as constants.
    pub(super) fn selectivity<'e>(
        &self,
        conditions: impl IntoIterator<Item = &'e Expr>,
        is_local: &dyn Fn(Slot) -> bool,
    ) -> f64 {
        let mut bounded: Vec<&Expr> = Vec::new();
        let share = |condition: &'e Expr| match &condition.kind {
            ExprKind::Compare { comparison, left, right }
                if !matches!(comparison, Comparison::Equal | Comparison::NotEqual) =>
            {
                let key = if reads_any(left, is_local) { left } else { right };
                let is_second = bounded.contains(&&**key);
                bounded.push(key);
                range_share(1 + usize::from(is_second)) / range_share(usize::from(is_second))
            }
            _ => self.share(condition, is_local),
        };
        conditions.into_iter().map(share).product()
    }

    fn share(&self, condition: &Expr, is_local: &dyn Fn(Slot) -> bool) -> f64 {
        match &condition.kind {
            ExprKind::Compare { comparison: Comparison::Equal, left, right } => {
                let local = [left, right].into_iter().filter(|side| reads_any(side, is_local));
                1.0 / local.filter_map(|side| self.values(side)).reduce(f64::max).unwrap_or(UNKNOWN_VALUES)
            }
            ExprKind::Compare { comparison: Comparison::NotEqual, .. } | ExprKind::Distinct { .. } => 0.9,
            ExprKind::Compare { .. } => range_share(1),
            ExprKind::InList { operand, list } => (list.len() as f64 * self.equal_share(operand)).min(1.0),
            ExprKind::Quantified { all: false, operand, array, .. } => {
                match array.as_constant().and_then(|array| array.as_array()) {
                    Some(array) => (array.elements().len() as f64 * self.equal_share(operand)).min(1.0),
                    None => (UNKNOWN_ELEMENTS * self.equal_share(operand)).min(0.5),
                }
            }
            ExprKind::Is { test: Test::Null, .. } => NULL_SHARE,
            ExprKind::Is { test: Test::NotNull, .. } => 1.0 - NULL_SHARE,
            ExprKind::And(parts) => self.selectivity(parts, is_local),
            ExprKind::Or(parts) => 1.0 - parts.iter().map(|part| 1.0 - self.share(part, is_local)).product::<f64>(),
            ExprKind::Not(operand) => (1.0 - self.share(operand, is_local)).max(0.1),
            ExprKind::Call { .. } => 0.1,
            _ => 0.5,
        }
    }
}

/// The share of rows that are NULL in a column of which someone asks that.
pub const NULL_SHARE: f64 = 0.02;

/// The share of rows within no, one or two bounds. One bound is taken to be narrow enough for an index, since reading
/// a whole table for the last few rows is a far worse mistake than reading most of it by an index.
pub fn range_share(bounds: usize) -> f64 {
    [1.0, 0.1, 0.005][bounds]
}
