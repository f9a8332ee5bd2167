//! `money` as under the C locale: a number of cents, written like `-$1,234.50`.

use crate::forms::{invalid_syntax, is_space};
use crate::{Accumulator, Call, Library, Result, Value, bail, error};

pub(crate) fn format(cents: i64) -> String {
    let mut digits = format!("{:03}", cents.unsigned_abs());
    let point = digits.len() - 2;
    digits.insert(point, '.');
    for place in (1..point.saturating_sub(2)).rev().step_by(3) {
        digits.insert(place, ',');
    }
    format!("{}${digits}", if cents < 0 { "-" } else { "" })
}

pub(crate) fn parse(text: &str) -> Result<i64> {
    let number = text
        .trim_matches(|it| is_space(it) || "$+-()".contains(it))
        .replace(',', "");
    let (whole, fraction) = number.split_once('.').unwrap_or((&number, ""));
    if !whole
        .bytes()
        .chain(fraction.bytes())
        .all(|it| it.is_ascii_digit())
    {
        return Err(invalid_syntax("money", text));
    }
    let sign = if text.contains(['-', '(']) { -1 } else { 1 };
    let tenths = format!("{whole}{fraction:0<3.3}").parse::<i128>().ok();
    let cents = tenths.and_then(|it| i64::try_from(it.saturating_add(5) / 10 * sign).ok());
    cents.ok_or_else(|| {
        error!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "value \"{text}\" is out of range for type money"
        )
    })
}

fn in_range(cents: Option<i64>) -> Result<i64> {
    cents.ok_or_else(|| error!(NUMERIC_VALUE_OUT_OF_RANGE, "money out of range"))
}

fn rounded(cents: f64) -> Result<Value> {
    let fits = (i64::MIN as f64..i64::MAX as f64).contains(&cents);
    in_range(fits.then(|| cents.round_ties_even() as i64)).map(Value::from)
}

fn divisor(number: f64) -> Result<f64> {
    if number == 0.0 {
        bail!(DIVISION_BY_ZERO, "division by zero");
    }
    Ok(number)
}

pub(crate) fn declare(library: &mut Library) {
    fn exact(call: &Call, operation: fn(i64, i64) -> Option<i64>) -> Result<Value> {
        in_range(operation(call.int(0), call.int(1))).map(Value::from)
    }
    library.scalar("+(money, money) -> money", |call| {
        exact(call, i64::checked_add)
    });
    library.scalar("-(money, money) -> money", |call| {
        exact(call, i64::checked_sub)
    });
    for operands in ["money, T", "T, money"] {
        library.scalar(
            &format!("*({operands}) -> money for int2 int4 int8"),
            |call| exact(call, i64::checked_mul),
        );
    }
    library.scalar("/(money, T) -> money for int2 int4 int8", |call| {
        divisor(call.int(1) as f64)?;
        exact(call, i64::checked_div)
    });
    library.scalar("*(money, float8) -> money", |call| {
        rounded(call.int(0) as f64 * call.float(1))
    });
    library.scalar("*(float8, money) -> money", |call| {
        rounded(call.float(0) * call.int(1) as f64)
    });
    library.scalar("/(money, float8) -> money", |call| {
        rounded(call.int(0) as f64 / divisor(call.float(1))?)
    });
    library.scalar("/(money, money) -> float8", |call| {
        Ok((call.int(0) as f64 / divisor(call.int(1) as f64)?).into())
    });
    library.aggregate("sum min max(money) -> money", || Box::new(Total(None)));
}

struct Total(Option<i64>);

impl Accumulator for Total {
    fn add(&mut self, call: &Call) -> Result<()> {
        self.0 = Some(match (self.0, call.function.name.as_str()) {
            (None, _) => call.int(0),
            (Some(least), "min") => least.min(call.int(0)),
            (Some(most), "max") => most.max(call.int(0)),
            (Some(sum), _) => in_range(sum.checked_add(call.int(0)))?,
        });
        Ok(())
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        Ok(self.0.into())
    }
}
