//! How many different values columns have, alone and together. Groups and joins are estimated from that.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_tables::Table;
use siding_tables::catalog::Index;
use siding_values::{Expr, Type};

use super::Planner;
use super::statistics::{OtherColumn, Question};
use crate::plan::{Plan, Slot, Step};

/// The number of different values of something of which nothing is known.
pub const UNKNOWN_VALUES: f64 = 200.0;

/// A table that is larger than this has a sample.
const SAMPLED_ROWS: f64 = 2048.0;

/// The column of a table that a slot's values come from.
pub struct Origin<'a> {
    pub table: &'a Arc<Table>,
    pub position: usize,
    /// The first slot of its scan, which tells two scans of one table apart.
    pub scan: Slot,
}

/// For each slot that only repeats another, as the columns of a subquery do: that other.
pub fn copied_slots(plan: &Plan) -> BTreeMap<Slot, Slot> {
    let mut copies = BTreeMap::new();
    plan.walk(&mut |node| {
        let assignments = match &node.step {
            Step::Project(assignments) => assignments,
            Step::Aggregate(aggregate) => &aggregate.keys,
            Step::Common(scan) => {
                let table = plan.common_tables[scan.id].iter();
                let originals = table.flat_map(|table| table.slots.iter().copied());
                return copies.extend(scan.slots.iter().copied().zip(originals));
            }
            _ => return,
        };
        for (slot, expr) in assignments {
            if let Some(original) = expr.as_column().filter(|original| original != slot) {
                copies.entry(*slot).or_insert(original);
            }
        }
    });
    copies
}

impl Planner<'_> {
    pub(super) fn origin(&self, expr: &Expr) -> Option<Origin<'_>> {
        /// A recursive query's slots can be copies of each other.
        const COPIES_MAX: usize = 16;
        let mut slot = expr.as_column()?;
        for _ in 0..COPIES_MAX {
            if let Some((table, position)) = &self.bound.slots[slot].source {
                return Some(Origin {
                    table,
                    position: *position,
                    scan: slot.checked_sub(*position)?,
                });
            }
            let copies = self.copied_slots.get_or_init(|| copied_slots(self.bound));
            slot = *copies.get(&slot)?;
        }
        None
    }

    /// How many different values an expression has, if anything says.
    pub(super) fn values(&self, expr: &Expr) -> Option<f64> {
        if expr.as_constant().is_some() {
            return Some(1.0);
        }
        let ty = expr.ty.base();
        let of_type = ty
            .as_enum()
            .map(|it| it.labels.len().max(1) as f64)
            .or(ty.is(&Type::BOOL).then_some(2.0));
        of_type.or_else(|| {
            let origin = self.origin(expr)?;
            Some(self.column_values(origin.table, origin.position))
        })
    }

    fn column_values(&self, table: &Arc<Table>, position: usize) -> f64 {
        let rows = self.size(table);
        if is_unique(table, &[position]) {
            return rows;
        }
        let mut keys = table
            .foreign_keys()
            .filter(|(_, key)| key.columns == [position]);
        let parents = keys
            .next()
            .and_then(|(_, key)| self.catalog.table(key.parent))
            .map(|parent| self.size(parent));
        let values = match (self.ask(table, Question::Values(position)), parents) {
            (Some(values), _) => values.min(parents.unwrap_or(values)),
            (None, Some(parents)) => parents,
            // A sample with hardly a value twice has only shown that there are many.
            _ if rows > SAMPLED_ROWS => rows / 4.0,
            _ => UNKNOWN_VALUES,
        };
        values.min(rows)
    }

    /// How many different combinations some expressions have. The columns of one table often go together.
    pub(super) fn combinations<'e>(&self, keys: impl IntoIterator<Item = &'e Expr>) -> f64 {
        let mut scans: BTreeMap<Slot, (&Arc<Table>, Vec<usize>, f64)> = BTreeMap::new();
        let mut count = 1.0;
        for key in keys {
            let values = self.values(key).unwrap_or(UNKNOWN_VALUES);
            match self.origin(key) {
                Some(origin) => {
                    let scan = scans.entry(origin.scan);
                    let (_, positions, product) = scan.or_insert((origin.table, Vec::new(), 1.0));
                    positions.push(origin.position);
                    *product *= values;
                }
                None => count *= values,
            }
        }
        for (table, positions, product) in scans.into_values() {
            count *= match positions.len() {
                1 => product,
                _ if is_unique(table, &positions) => self.size(table),
                _ => self
                    .ask_thoroughly(table, Question::Combinations(positions))
                    .unwrap_or(product.min(self.size(table))),
            };
        }
        count
    }

    /// How many groups some keys make of so many rows.
    pub(super) fn groups<'e>(&self, keys: impl Iterator<Item = &'e Expr>, rows: f64) -> f64 {
        self.combinations(keys).clamp(1.0, rows.max(1.0))
    }

    /// How many values of a join's key count, if only `rows` of its side take part.
    ///
    /// A calendar has two centuries and the sales five years. A condition on the calendar is far more likely to be about
    /// those five than chance would have it, so the days that no sale can match count only if the condition needs them.
    pub(super) fn joined_values(&self, key: &Expr, other: &Expr, rows: f64) -> Option<f64> {
        let values = self.values(key)?;
        let overlap = || {
            let (own, other) = (self.origin(key)?, self.origin(other)?);
            let other = OtherColumn(Arc::clone(other.table), other.position);
            self.ask_thoroughly(own.table, Question::Overlap(own.position, other))
        };
        let share = (rows < values).then(overlap).flatten().unwrap_or(1.0);
        Some((values * share).max(rows.min(values)))
    }
}

/// Whether no two rows should be equal in all of these columns.
pub fn is_unique(table: &Table, positions: &[usize]) -> bool {
    let is_among_them = |index: &Index| {
        let mut parts = index.keys.iter().map(|part| part.position());
        parts.all(|part| part.is_some_and(|it| positions.contains(&it)))
    };
    table
        .indexes
        .iter()
        .any(|index| index.unique && index.predicate.is_none() && is_among_them(index))
}
