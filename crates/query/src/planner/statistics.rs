//! All that the planner knows of the data comes as answers to [`Question`]s.
//!
//! An answer is a function of the data and the statement's parameters, rounded so that it seldom changes.
//! A plan is kept with the answers that it was made from. If they are the same for another run, then planning anew would
//! ask the same questions and end in the same plan, so having kept it makes no difference that anyone could see.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use siding_tables::{ColumnSample, Oid, Sample, SampleSize, Snapshot, Table, Variety};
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
    /// The share of rows that meet a condition, whose columns are positions.
    Matches(Expr),
    /// The least such share that is more than chance.
    LeastShare,
    /// How many different combinations these columns have.
    Combinations(Vec<usize>),
    /// The share of a column's values that lie between the least and the greatest of another.
    Overlap(usize, OtherColumn),
    /// 1 if the rows mostly ascend or mostly descend by a column, and otherwise 0.
    FollowsRows(usize),
}

/// A table and a position.
#[derive(Clone)]
pub struct OtherColumn(pub Arc<Table>, pub usize);

impl PartialEq for OtherColumn {
    fn eq(&self, other: &Self) -> bool {
        (self.0.oid, self.1) == (other.0.oid, other.1)
    }
}

/// To be in a sample fewer times than this is chance.
const TELLING_COUNT: usize = 4;

type Samples = BTreeMap<(Oid, SampleSize), Option<Arc<Sample>>>;

/// The data and the parameters of one run of a statement.
pub struct Facts<'a> {
    snapshot: &'a Snapshot,
    context: &'a dyn Context,
    samples: RefCell<Samples>,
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

/// Whether a condition can be tested on rows that the statement might never have tested it on. It must be quick whatever
/// their values, which a function such as `repeat` is not.
pub fn can_be_tried(condition: &Expr) -> bool {
    const QUICK_FUNCTIONS: [&str; 12] = [
        "abs",
        "btrim",
        "date_part",
        "date_trunc",
        "extract",
        "left",
        "length",
        "lower",
        "starts_with",
        "substr",
        "substring",
        "upper",
    ];
    const SIZE_MAX: usize = 200;
    let is_unfit = &mut |part: &Expr| match &part.kind {
        ExprKind::Call { function, .. } => {
            let name = function.name.as_str();
            let is_operator = !name.starts_with(char::is_alphabetic) && name != "^";
            matches!(function.body, Body::Host) || !(is_operator || QUICK_FUNCTIONS.contains(&name))
        }
        ExprKind::Cast { .. } => part.ty.definition().is_some(),
        kind => matches!(kind, ExprKind::Subquery { .. } | ExprKind::Outer { .. }),
    };
    condition.size() <= SIZE_MAX
        && !condition.any(is_unfit)
        && condition.volatility() != Volatility::Volatile
}

/// To within a quarter.
fn finely_rounded(number: f64) -> f64 {
    f64::from_bits((number * 1.09).to_bits() & 0x1fff << 50)
}

/// To a power of two.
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
    pub fn answer(&self, table: &Arc<Table>, question: &Question, size: SampleSize) -> Option<f64> {
        // Errors in sizes multiply along a chain of joins, so those keep three bits.
        let rows = self.snapshot.rough_rows(table).clamp(32, 1 << 62);
        let rows = rows.next_multiple_of(1 << (rows.ilog2() - 2)) as f64;
        if matches!(question, Question::Rows) {
            return Some(rows);
        }
        let sample = self.sample(table, size)?;
        let seen = sample.row_count() as f64;
        let exact = match question {
            Question::Rows => rows,
            Question::Values(position) => {
                let column = sample.column(*position)?;
                different_values(&sample, column.variety, rows)?
            }
            Question::Combinations(positions) => {
                different_values(&sample, sample.variety(positions)?, rows)?
            }
            Question::LeastShare if sample.is_whole => 0.5 / rows,
            Question::LeastShare => TELLING_COUNT as f64 / seen,
            Question::FollowsRows(position) => f64::from(sample.column(*position)?.follows_rows),
            _ if self.hides_rows => return None,
            Question::Equal(position, values) => {
                self.count_equal(sample.column(*position)?, values)? / seen
            }
            Question::Between(position, bounds) => {
                (self.count_between(sample.column(*position)?, bounds)? / seen).max(1.0 / rows)
            }
            Question::Matches(condition) => {
                let holds = |row: &[Value]| condition.test(row, self.context).unwrap_or(false);
                sample.count(&condition.columns(), holds)? as f64 / seen
            }
            Question::Overlap(position, OtherColumn(other, place)) => {
                let other = self.sample(other, size)?;
                overlap(sample.column(*position)?, other.column(*place)?)?
            }
        };
        Some(match size {
            SampleSize::Quick => rounded(exact),
            SampleSize::Thorough => finely_rounded(exact),
        })
    }

    fn sample(&self, table: &Arc<Table>, size: SampleSize) -> Option<Arc<Sample>> {
        // A sampled row that is damaged must not fail a statement that does not need it.
        let read = || self.snapshot.sample(table, size).ok().flatten();
        let mut samples = self.samples.borrow_mut();
        samples
            .entry((table.oid, size))
            .or_insert_with(read)
            .clone()
    }

    fn value(&self, expr: &Expr) -> Option<Value> {
        expr.eval(&[], self.context).ok()
    }

    fn count_equal(&self, column: &ColumnSample, values: &KeyValues) -> Option<f64> {
        let count = |value: &Value| {
            let first = column.values.partition_point(|other| other < value);
            let count = column.values[first..].partition_point(|other| other == value);
            // To be there a few times is chance.
            if count < TELLING_COUNT || value.is_null() {
                0.0
            } else {
                count as f64
            }
        };
        let (length, found): (usize, f64) = match values {
            KeyValues::Null => return Some((column.values.len() - column.variety.seen) as f64),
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
        let present = column.present();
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

/// The share of a column's values that are within the other's, if the samples have enough to tell.
fn overlap(column: &ColumnSample, other: &ColumnSample) -> Option<f64> {
    let (own, other) = (column.present(), other.present());
    let (least, greatest) = (other.first()?, other.last()?);
    let within = own.partition_point(|it| it <= greatest) - own.partition_point(|it| it < least);
    (within >= TELLING_COUNT).then(|| within as f64 / own.len() as f64)
}

/// Haas and Stokes's estimator. It needs a few values that were seen twice.
fn different_values(sample: &Sample, variety: Variety, rows: f64) -> Option<f64> {
    if sample.is_whole {
        // A tiny table is taken to be larger than it is, which must not make each of its values seem to repeat.
        return Some(variety.different.max(1) as f64 * rows / sample.row_count() as f64);
    }
    let [seen, different, single] =
        [variety.seen, variety.different, variety.single].map(|count| count as f64);
    (seen - different >= TELLING_COUNT as f64)
        .then(|| seen * different / (seen - single + single * seen / rows))
}
