//! All that the planner knows of the data comes as answers to [`Question`]s.
//!
//! An answer is a function of the data and the statement's parameters, rounded so that it seldom changes.
//! A plan is kept with the answers that it was made from. If they are the same for another run, then planning anew would
//! ask the same questions and end in the same plan, so having kept it makes no difference that anyone could see.

use std::cell::RefCell;
use std::sync::Arc;

use siding_tables::{ColumnSample, Oid, Sample, Snapshot, Table};
use siding_values::{Body, Context, Expr, ExprKind, Value, Volatility};

use crate::plan::{KeyBound, KeyValues};

/// How many values of a list are looked for. They stand for the rest.
const LISTED_MAX: usize = 64;

#[derive(Clone, PartialEq)]
pub enum Question {
    /// How many rows the table has.
    Rows,
    /// How many different values the column at this position has.
    Values(usize),
    /// The share of rows that have one of these values there. It is 0 if they are all too rare to tell.
    Equal(usize, KeyValues),
    /// The share of rows that are not NULL there, and within these bounds.
    Between(usize, [Option<KeyBound>; 2]),
}

/// The data and the parameters of one run of a statement.
pub struct Facts<'a> {
    snapshot: &'a Snapshot,
    context: &'a dyn Context,
    samples: RefCell<Vec<(Oid, Option<Arc<Sample>>)>>,
    /// Whether some rows are hidden from the statement, so that its plan must not tell which values are common.
    pub hides_rows: bool,
}

/// Whether an expression can be evaluated while planning, with nothing to show for it.
pub fn is_known_early(expr: &Expr) -> bool {
    let is_late = &mut |part: &Expr| match &part.kind {
        ExprKind::Call { function, .. } => matches!(function.body, Body::Host),
        ExprKind::Cast { .. } => part.ty.as_domain().is_some(),
        kind => matches!(
            kind,
            ExprKind::Column(_) | ExprKind::Subquery { .. } | ExprKind::Outer { .. }
        ),
    };
    !expr.any(is_late) && expr.volatility() != Volatility::Volatile
}

fn rounded(number: f64) -> f64 {
    // By its bits, since a maths library's last digit may differ from one machine to another.
    f64::from_bits((number * std::f64::consts::SQRT_2).to_bits() & 0x7ff << 52)
}

impl<'a> Facts<'a> {
    pub fn new(snapshot: &'a Snapshot, context: &'a dyn Context) -> Self {
        Self {
            snapshot,
            context,
            samples: RefCell::default(),
            hides_rows: false,
        }
    }

    /// `None` if the data does not say.
    pub fn answer(&self, table: &Arc<Table>, question: &Question) -> Option<f64> {
        // Errors in sizes multiply along a chain of joins, so those keep three bits.
        let rows = self.snapshot.rough_rows(table).clamp(32, 1 << 62);
        let rows = rows.next_multiple_of(1 << (rows.ilog2() - 2)) as f64;
        let (Question::Values(position)
        | Question::Equal(position, _)
        | Question::Between(position, _)) = question
        else {
            return Some(rows);
        };
        let sample = self.sample(table)?;
        let column = sample.column(*position)?;
        let found = match question {
            Question::Equal(..) | Question::Between(..) if self.hides_rows => return None,
            Question::Equal(_, values) => self.count_equal(column, values)?,
            Question::Between(_, bounds) => self
                .count_between(column, bounds)?
                .max(column.values.len() as f64 / rows),
            _ => return different_values(column, rows).map(rounded),
        };
        Some(rounded(found / column.values.len() as f64))
    }

    fn sample(&self, table: &Arc<Table>) -> Option<Arc<Sample>> {
        let mut samples = self.samples.borrow_mut();
        let place = samples
            .iter()
            .position(|(oid, _)| *oid == table.oid)
            .unwrap_or_else(|| {
                // A sampled row that is damaged must not fail a statement that does not need it.
                samples.push((table.oid, self.snapshot.sample(table).ok().flatten()));
                samples.len() - 1
            });
        samples[place].1.clone()
    }

    fn value(&self, expr: &Expr) -> Option<Value> {
        expr.eval(&[], self.context).ok()
    }

    fn count_equal(&self, column: &ColumnSample, values: &KeyValues) -> Option<f64> {
        let count = |value: &Value| {
            let first = column.values.partition_point(|other| other < value);
            let count = column.values[first..].partition_point(|other| other == value);
            // To be there a few times is chance.
            if count < 4 || value.is_null() {
                0.0
            } else {
                count as f64
            }
        };
        let (length, found): (usize, f64) = match values {
            KeyValues::Null => return Some(column.nulls as f64),
            KeyValues::List(list) => (
                list.len(),
                list.iter()
                    .take(LISTED_MAX)
                    .map(|it| Some(count(&self.value(it)?)))
                    .sum::<Option<_>>()?,
            ),
            KeyValues::Array(array) => {
                let array = self.value(array)?;
                let elements = array.as_array()?.elements();
                (
                    elements.len(),
                    elements.iter().take(LISTED_MAX).map(count).sum(),
                )
            }
        };
        Some((found * (length as f64 / LISTED_MAX as f64).max(1.0)).min(column.values.len() as f64))
    }

    fn count_between(
        &self,
        column: &ColumnSample,
        [lower, upper]: &[Option<KeyBound>; 2],
    ) -> Option<f64> {
        let present = &column.values[..column.values.len() - column.nulls];
        let place =
            |bound: &KeyBound, is_after| Some(rank(present, &self.value(&bound.value)?, is_after));
        let start = lower
            .as_ref()
            .map_or(Some(0.0), |bound| place(bound, !bound.inclusive))?;
        let end = upper.as_ref().map_or(Some(present.len() as f64), |bound| {
            place(bound, bound.inclusive)
        })?;
        Some(end - start)
    }
}

/// How many values come before this one, or if it `is_after` them, are equal to it too. Between two numbers of the sample
/// the others are taken to lie evenly, which tells a narrow range from one that merely has no sampled row.
fn rank(values: &[Value], value: &Value, is_after: bool) -> f64 {
    let (first, end) = (
        values.partition_point(|other| other < value),
        values.partition_point(|other| other <= value),
    );
    if end - first > 1 || values.is_empty() {
        return if is_after { end } else { first } as f64;
    }
    let number = |value: &Value| match value {
        Value::Int(number) | Value::Timestamp(number) | Value::TimestampTz(number) => {
            Some(*number as f64)
        }
        Value::Date(days) => Some(f64::from(*days)),
        _ => value.as_float(),
    };
    let between = || {
        let (before, after) = (
            number(values.get(first.checked_sub(1)?)?)?,
            number(values.get(first)?)?,
        );
        Some((number(value)? - before) / (after - before)).filter(|share| share.is_finite())
    };
    // The sampled values cut the whole into one part more than there are of them.
    (first as f64 + between().unwrap_or(0.5)) * values.len() as f64 / (values.len() + 1) as f64
}

/// Haas and Stokes's estimator. It needs a few values that were seen twice.
fn different_values(column: &ColumnSample, rows: f64) -> Option<f64> {
    let seen = column.values.len() - column.nulls;
    let [seen, different, single] =
        [seen, column.different, column.single].map(|count| count as f64);
    (seen - different >= 4.0).then(|| seen * different / (seen - single + single * seen / rows))
}
