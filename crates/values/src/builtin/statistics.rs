//! Statistical aggregates, and those that are given their rows in order: percentiles, ranks and the mode.

use std::cmp::Ordering;

use super::aggregate::Collection;
use crate::cast::fit_float;
use crate::key::Order;
use crate::{Accumulator, Body, Call, Library, Numeric, Result, Type, Value, bail};

pub(super) fn declare(library: &mut Library) {
    declare_spread::<true, false>(library, "variance var_samp");
    declare_spread::<false, false>(library, "var_pop");
    declare_spread::<true, true>(library, "stddev stddev_samp");
    declare_spread::<false, true>(library, "stddev_pop");

    macro_rules! regression {
        ($($name:literal => |$sums:ident| $result:expr,)*) => {
            $(library.aggregate(concat!($name, "(float8, float8) -> float8"), || Moments::start(|$sums| $result));)*
        };
    }
    regression! {
        "regr_avgx" => |sums| Some(sums.x / sums.count),
        "regr_avgy" => |sums| Some(sums.y / sums.count),
        "regr_sxx" => |sums| Some(sums.xx),
        "regr_syy" => |sums| Some(sums.yy),
        "regr_sxy" => |sums| Some(sums.xy),
        "covar_pop" => |sums| Some(sums.xy / sums.count),
        "covar_samp" => |sums| (sums.count > 1.0).then(|| sums.xy / (sums.count - 1.0)),
        "corr" => |sums| (sums.xx != 0.0 && sums.yy != 0.0).then(|| sums.xy / (sums.xx * sums.yy).sqrt()),
        "regr_r2" => |sums| (sums.xx != 0.0).then(|| {
            if sums.yy == 0.0 { 1.0 } else { sums.xy * sums.xy / (sums.xx * sums.yy) }
        }),
        "regr_slope" => |sums| (sums.xx != 0.0).then(|| sums.xy / sums.xx),
        "regr_intercept" => |sums| (sums.xx != 0.0).then(|| (sums.y - sums.x * sums.xy / sums.xx) / sums.count),
    }

    let mut ordered = |signature: &str, start| {
        let declaration = library.declare(signature, Body::OrderedAggregate(start));
        signature
            .contains("variadic")
            .then(|| declaration.accepts_null());
    };
    ordered(
        "percentile_cont(float8, T) -> T for float8 interval",
        || Collection::start(|rows, _| percentiles(rows, continuous)),
    );
    ordered(
        "percentile_cont(float8[], T) -> T[] for float8 interval",
        || Collection::start(|rows, _| percentiles(rows, continuous)),
    );
    ordered("percentile_disc(float8, anyelement) -> anyelement", || {
        Collection::start(|rows, _| percentiles(rows, discrete))
    });
    ordered("percentile_disc(float8[], anyelement) -> anyarray", || {
        Collection::start(|rows, _| percentiles(rows, discrete))
    });
    ordered("rank(variadic any) -> int8", || {
        Hypothetical::start(|place| (place.before + 1).into())
    });
    ordered("dense_rank(variadic any) -> int8", || {
        Hypothetical::start(|place| (place.groups_before + 1).into())
    });
    ordered("percent_rank(variadic any) -> float8", || {
        Hypothetical::start(|place| (place.before as f64 / place.rows.max(1) as f64).into())
    });
    ordered("cume_dist(variadic any) -> float8", || {
        Hypothetical::start(|place| ((place.not_after + 1) as f64 / (place.rows + 1) as f64).into())
    });
    // Of runs of one length, the first wins.
    ordered("mode(anyelement) -> anyelement", || {
        Collection::start(|values, _| {
            Ok(values
                .chunk_by(Value::eq)
                .rev()
                .max_by_key(|run| run.len())
                .map(|run| run[0].clone())
                .into())
        })
    });
}

/// Declares a variance, or with `ROOT` a standard deviation, of a sample or of a population.
fn declare_spread<const SAMPLE: bool, const ROOT: bool>(library: &mut Library, names: &str) {
    library.aggregate(
        &format!("{names}(T) -> numeric for int2 int4 int8 numeric"),
        || {
            Box::new(ExactSpread::<SAMPLE, ROOT> {
                count: 0,
                sum: Numeric::ZERO,
                squares: Numeric::ZERO,
            })
        },
    );
    library.aggregate(&format!("{names}(T) -> float8 for float4 float8"), || {
        Moments::start(|sums| {
            let variance = Some(sums.count - f64::from(SAMPLE))
                .filter(|&count| count > 0.0)
                .map(|count| sums.yy / count);
            if ROOT {
                variance.map(f64::sqrt)
            } else {
                variance
            }
        })
    });
}

struct ExactSpread<const SAMPLE: bool, const ROOT: bool> {
    count: i64,
    sum: Numeric,
    squares: Numeric,
}

impl<const SAMPLE: bool, const ROOT: bool> Accumulator for ExactSpread<SAMPLE, ROOT> {
    fn add(&mut self, call: &Call) -> Result<()> {
        let number = call
            .value(0)
            .as_int()
            .map_or_else(|| call.numeric(0).clone(), Numeric::from);
        self.count += 1;
        self.sum = self.sum.add(&number)?;
        self.squares = self.squares.add(&number.multiply(&number)?)?;
        Ok(())
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        if self.count <= i64::from(SAMPLE) {
            return Ok(Value::Null);
        }
        let count = Numeric::from(self.count);
        let numerator = count
            .multiply(&self.squares)?
            .subtract(&self.sum.multiply(&self.sum)?)?;
        if numerator.is_zero() {
            return Ok(Numeric::ZERO.into());
        }
        let variance =
            numerator.divide(&count.multiply(&(self.count - i64::from(SAMPLE)).into())?)?;
        Ok(if ROOT && variance.is_finite() {
            variance.sqrt_to(variance.scale())?
        } else {
            variance
        }
        .into())
    }

    fn memory_size(&self) -> usize {
        size_of::<Self>() + self.sum.extra_size() + self.squares.extra_size()
    }
}

/// The sums of the values, and of the products of their distances from the means. The first argument is `y`.
#[derive(Default)]
struct Sums {
    count: f64,
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

struct Moments {
    sums: Sums,
    result: fn(&Sums) -> Option<f64>,
}

impl Moments {
    /// `result` is only called if there were rows.
    fn start(result: fn(&Sums) -> Option<f64>) -> Box<dyn Accumulator> {
        Box::new(Self {
            sums: Sums::default(),
            result,
        })
    }
}

impl Accumulator for Moments {
    /// The method of Youngs and Cramer, which PostgreSQL uses too, so that the last digits agree.
    fn add(&mut self, call: &Call) -> Result<()> {
        let (sums, y, x) = (
            &mut self.sums,
            call.float(0),
            if call.has(1) { call.float(1) } else { 0.0 },
        );
        let [unbounded_x, unbounded_y] =
            [(x, sums.x), (y, sums.y)].map(|(next, sum)| !next.is_finite() || !sum.is_finite());
        sums.count += 1.0;
        sums.x += x;
        sums.y += y;
        let (dx, dy) = (x * sums.count - sums.x, y * sums.count - sums.y);
        let pairs = (sums.count * (sums.count - 1.0)).max(1.0);
        let share = |product: f64| {
            if call.has(1) {
                product * (1.0 / pairs)
            } else {
                product / pairs
            }
        };
        sums.xx += share(dx * dx);
        sums.yy += share(dy * dy);
        sums.xy += share(dx * dy);
        let results = [
            (sums.x, unbounded_x),
            (sums.xx, unbounded_x),
            (sums.y, unbounded_y),
            (sums.yy, unbounded_y),
        ];
        results.into_iter().try_for_each(|(sum, unbounded)| {
            fit_float(sum, unbounded, true, &Type::FLOAT8).map(drop)
        })
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        Ok(Some(&self.sums)
            .filter(|sums| sums.count > 0.0)
            .and_then(self.result)
            .into())
    }
}

/// Where a row would come among the rows of a group. Its arguments are made by [`Arguments::hypothetical`].
///
/// [`Arguments::hypothetical`]: crate::Arguments::hypothetical
struct Hypothetical {
    rows: i64,
    before: i64,
    not_after: i64,
    groups_before: i64,
    previous: Vec<Value>,
    result: fn(&Self) -> Value,
}

impl Hypothetical {
    fn start(result: fn(&Self) -> Value) -> Box<dyn Accumulator> {
        Box::new(Self {
            rows: 0,
            before: 0,
            not_after: 0,
            groups_before: 0,
            previous: Vec::new(),
            result,
        })
    }
}

impl Accumulator for Hypothetical {
    fn add(&mut self, call: &Call) -> Result<()> {
        let compare = |[key, imagined, descending, nulls_first]: &[Value; 4]| {
            Order {
                descending: descending.is_true(),
                nulls_first: nulls_first.is_true(),
            }
            .compare(key, imagined)
        };
        let ordering = call
            .values
            .as_chunks()
            .0
            .iter()
            .map(compare)
            .fold(Ordering::Equal, Ordering::then);
        self.rows += 1;
        self.before += i64::from(ordering.is_lt());
        self.not_after += i64::from(ordering.is_le());
        self.groups_before += i64::from(ordering.is_lt() && self.previous != call.values);
        call.values.clone_into(&mut self.previous);
        Ok(())
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        Ok((self.result)(self))
    }

    fn memory_size(&self) -> usize {
        size_of::<Self>() + self.previous.iter().map(Value::memory_size).sum::<usize>()
    }
}

/// `rows` holds a fraction, or an array of them, and then a value, for each row.
fn percentiles(rows: &[Value], pick: fn(&[&Value], f64) -> Result<Value>) -> Result<Value> {
    let sorted: Vec<&Value> = rows.iter().skip(1).step_by(2).collect();
    let percentile = |fraction: &Value| match fraction.as_float() {
        None => Ok(Value::Null),
        Some(fraction @ 0.0..=1.0) => pick(&sorted, fraction),
        Some(fraction) => bail!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "percentile value {fraction} is not between 0 and 1"
        ),
    };
    rows[0].as_array().map_or_else(
        || percentile(&rows[0]),
        |fractions| fractions.map(percentile).map(Value::from),
    )
}

fn discrete(sorted: &[&Value], fraction: f64) -> Result<Value> {
    Ok(sorted[((fraction * sorted.len() as f64).ceil() as usize).saturating_sub(1)].clone())
}

fn continuous(sorted: &[&Value], fraction: f64) -> Result<Value> {
    let place = fraction * (sorted.len() - 1) as f64;
    match (
        sorted[place.floor() as usize],
        sorted[place.ceil() as usize],
    ) {
        (exact, _) if place.fract() == 0.0 => Ok(exact.clone()),
        (Value::Interval(low), Value::Interval(high)) => high
            .plus(low.negated()?)?
            .scaled(|part| part * place.fract())?
            .plus(*low)
            .map(Value::from),
        (low, high) => Ok(low
            .as_float()
            .zip(high.as_float())
            .map(|(low, high)| low + place.fract() * (high - low))
            .into()),
    }
}
