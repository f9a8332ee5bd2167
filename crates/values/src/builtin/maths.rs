//! Mathematical functions.
//!
//! Those of floats come from `libm` and not from the system's library, so that every node gets the same last digit.

use std::f64::consts::PI;

use num_integer::Integer;

use crate::cast::{fit_float, fit_integer};
use crate::numeric::Rounding;
use crate::{Call, Library, Numeric, Result, Type, Value, bail};

const RADIANS_PER_DEGREE: f64 = PI / 180.0;

/// The largest number whose factorial fits in a numeric.
const MAX_FACTORIAL: i64 = 32_177;

pub(super) fn declare(library: &mut Library) {
    library.scalar("gcd(T, T) -> T for int4 int8", |call| {
        fit_integer(wide(call, i128::gcd), call.result)
    });
    library.scalar("lcm(T, T) -> T for int4 int8", |call| {
        fit_integer(wide(call, i128::lcm), call.result)
    });
    declare_floats(library);
    declare_trigonometry(library);
    declare_numerics(library);
}

fn wide(call: &Call, operation: fn(&i128, &i128) -> i128) -> Option<i64> {
    operation(&call.int(0).into(), &call.int(1).into())
        .try_into()
        .ok()
}

/// Declares functions from one float to another, given as `"names" => |x| result`.
macro_rules! unary {
    ($library:ident, $($names:literal => |$x:ident| $result:expr,)*) => {
        $($library.scalar(concat!($names, "(float8) -> float8"), |call| {
            let $x = call.float(0);
            Ok(Value::Float8($result))
        });)*
    };
}

fn declare_floats(library: &mut Library) {
    unary! {
        library,
        "round" => |x| x.round_ties_even(),
        "trunc" => |x| x.trunc(),
        "floor" => |x| x.floor(),
        "ceil ceiling" => |x| x.ceil(),
        "sign" => |x| f64::from(i8::from(x > 0.0) - i8::from(x < 0.0)),
        "sqrt |/" => |x| non_negative(x)?.sqrt(),
        "cbrt ||/" => |x| libm::cbrt(x),
        "ln" => |x| libm::log(positive(x)?),
        "log log10" => |x| libm::log10(positive(x)?),
        "exp" => |x| checked(libm::exp(x), x.is_infinite(), x.is_infinite())?,
        "degrees" => |x| checked(x / RADIANS_PER_DEGREE, x.is_infinite(), true)?,
        "radians" => |x| checked(x * RADIANS_PER_DEGREE, true, x == 0.0)?,
    }
    library.scalar("pi() -> float8", |_| Ok(PI.into()));
    library.scalar("^ power pow(float8, float8) -> float8", |call| {
        power(call.float(0), call.float(1)).map(Value::from)
    });
    library.scalar(
        "width_bucket(float8, float8, float8, int4) -> int4",
        |call| {
            let [operand, low, high] = [0, 1, 2].map(|index| call.float(index));
            let fraction = |count: i64| {
                Ok((count as f64 * (operand - low) / (high - low)).min(count as f64 - 1.0) as i64)
            };
            width_bucket(
                call,
                [operand, low, high].iter().any(|x| x.is_nan()),
                low.is_finite() && high.is_finite(),
                fraction,
            )
        },
    );
}

fn declare_trigonometry(library: &mut Library) {
    unary! {
        library,
        "sin" => |x| libm::sin(within(x, f64::MIN, f64::MAX)?),
        "cos" => |x| libm::cos(within(x, f64::MIN, f64::MAX)?),
        "tan" => |x| libm::tan(within(x, f64::MIN, f64::MAX)?),
        "cot" => |x| 1.0 / libm::tan(within(x, f64::MIN, f64::MAX)?),
        "asin" => |x| libm::asin(within(x, -1.0, 1.0)?),
        "acos" => |x| libm::acos(within(x, -1.0, 1.0)?),
        "atan" => |x| libm::atan(x),
        "sind" => |x| sine_of_degrees(x, 0.0)?,
        "cosd" => |x| sine_of_degrees(x, 90.0)?,
        "tand" => |x| sine_of_degrees(x, 0.0)? / sine_of_degrees(x, 90.0)? + 0.0,
        "cotd" => |x| sine_of_degrees(x, 90.0)? / sine_of_degrees(x, 0.0)? + 0.0,
        "asind" => |x| exact_degrees(libm::asin(within(x, -1.0, 1.0)?)),
        "acosd" => |x| exact_degrees(libm::acos(within(x, -1.0, 1.0)?)),
        "atand" => |x| exact_degrees(libm::atan(x)),
        "sinh" => |x| libm::sinh(x),
        "cosh" => |x| libm::cosh(x),
        "tanh" => |x| libm::tanh(x),
        "asinh" => |x| libm::asinh(x),
        "acosh" => |x| libm::acosh(within(x, 1.0, f64::INFINITY)?),
        "atanh" => |x| libm::atanh(within(x, -1.0, 1.0)?),
    }
    library.scalar("atan2(float8, float8) -> float8", |call| {
        Ok(libm::atan2(call.float(0), call.float(1)).into())
    });
    library.scalar("atan2d(float8, float8) -> float8", |call| {
        Ok(exact_degrees(libm::atan2(call.float(0), call.float(1))).into())
    });
}

fn checked(result: f64, may_be_infinite: bool, may_be_zero: bool) -> Result<f64> {
    fit_float(result, may_be_infinite, may_be_zero, &Type::FLOAT8).map(|_| result)
}

fn within(x: f64, least: f64, greatest: f64) -> Result<f64> {
    if x < least || x > greatest {
        bail!(NUMERIC_VALUE_OUT_OF_RANGE, "input is out of range");
    }
    Ok(x)
}

fn non_negative(x: f64) -> Result<f64> {
    if x < 0.0 {
        bail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "cannot take square root of a negative number"
        );
    }
    Ok(x)
}

fn positive(x: f64) -> Result<f64> {
    if x <= 0.0 {
        let what = if x == 0.0 {
            "zero"
        } else {
            "a negative number"
        };
        bail!(
            INVALID_ARGUMENT_FOR_LOGARITHM,
            "cannot take logarithm of {what}"
        );
    }
    Ok(x)
}

fn power(base: f64, exponent: f64) -> Result<f64> {
    if base == 0.0 && exponent < 0.0 {
        bail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "zero raised to a negative power is undefined"
        );
    }
    if base < 0.0 && exponent.floor() < exponent {
        bail!(
            INVALID_ARGUMENT_FOR_POWER_FUNCTION,
            "a negative number raised to a non-integer power yields a complex result"
        );
    }
    let unbounded = base.is_infinite() || exponent.is_infinite();
    checked(
        libm::pow(base, exponent),
        unbounded,
        unbounded || base == 0.0,
    )
}

/// The sine of `degrees + shift`, which is exact where it is 0, a half or 1.
fn sine_of_degrees(degrees: f64, shift: f64) -> Result<f64> {
    let angle = (within(degrees, f64::MIN, f64::MAX)? % 360.0 + shift).rem_euclid(360.0);
    let magnitude = match (angle % 180.0).min(180.0 - angle % 180.0) {
        30.0 => 0.5,
        small @ ..45.0 => libm::sin(small * RADIANS_PER_DEGREE),
        large => libm::cos((90.0 - large) * RADIANS_PER_DEGREE),
    };
    Ok(if angle > 180.0 { -magnitude } else { magnitude })
}

/// An angle in degrees, which is exact where it is a multiple of 15.
fn exact_degrees(radians: f64) -> f64 {
    let degrees = radians / RADIANS_PER_DEGREE;
    let nearest = (degrees / 15.0).round() * 15.0;
    if (degrees - nearest).abs() <= nearest.abs() * f64::EPSILON * 2.0 {
        nearest
    } else {
        degrees
    }
}

/// `inside` gives the bucket, counted from 0, of an operand that lies between the bounds.
fn width_bucket(
    call: &Call,
    any_nan: bool,
    finite_bounds: bool,
    inside: impl Fn(i64) -> Result<i64>,
) -> Result<Value> {
    let ([operand, low, high], count) = ([0, 1, 2].map(|index| call.value(index)), call.int(3));
    let problem = match () {
        () if count <= 0 => "count must be greater than zero",
        () if any_nan => "operand, lower bound, and upper bound cannot be NaN",
        () if !finite_bounds => "lower and upper bounds must be finite",
        () if low == high => "lower bound cannot equal upper bound",
        () if operand.cmp(low) == low.cmp(high) => return Ok(0.into()),
        () if operand.cmp(high) != low.cmp(high) => {
            return fit_integer(Some(count + 1), call.result);
        }
        () => return Ok((inside(count)? + 1).into()),
    };
    bail!(INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION, "{problem}")
}

fn round(call: &Call, rounding: Rounding) -> Result<Value> {
    call.numeric(0)
        .round(if call.has(1) { call.int(1) as i32 } else { 0 }, rounding)
        .map(Value::from)
}

fn declare_numerics(library: &mut Library) {
    library.scalar("round(numeric) -> numeric", |call| {
        round(call, Rounding::Nearest)
    });
    library.scalar("round(numeric, int4) -> numeric", |call| {
        round(call, Rounding::Nearest)
    });
    library.scalar("trunc(numeric) -> numeric", |call| {
        round(call, Rounding::TowardsZero)
    });
    library.scalar("trunc(numeric, int4) -> numeric", |call| {
        round(call, Rounding::TowardsZero)
    });
    library.scalar("floor(numeric) -> numeric", |call| {
        round(call, Rounding::Down)
    });
    library.scalar("ceil ceiling(numeric) -> numeric", |call| {
        round(call, Rounding::Up)
    });
    library.scalar("sign(numeric) -> numeric", |call| match call.numeric(0) {
        number if number.is_nan() => Ok(Numeric::NAN.into()),
        number => Ok(Numeric::from(number.cmp(&Numeric::ZERO) as i64).into()),
    });
    library.scalar("scale(numeric) -> int4", |call| {
        Ok(call
            .numeric(0)
            .is_finite()
            .then(|| call.numeric(0).scale())
            .into())
    });
    library.scalar("min_scale(numeric) -> int4", |call| {
        Ok(call
            .numeric(0)
            .is_finite()
            .then(|| call.numeric(0).trim_scale().scale())
            .into())
    });
    library.scalar("trim_scale(numeric) -> numeric", |call| {
        Ok(call.numeric(0).trim_scale().into())
    });
    library.scalar("div(numeric, numeric) -> numeric", |call| {
        call.numeric(0)
            .divide_to(call.numeric(1), 0, Rounding::TowardsZero)
            .map(Value::from)
    });
    library.scalar("gcd(numeric, numeric) -> numeric", |call| {
        call.numeric(0).gcd(call.numeric(1)).map(Value::from)
    });
    library.scalar("lcm(numeric, numeric) -> numeric", |call| {
        match call.numeric(0).gcd(call.numeric(1))? {
            gcd if gcd.is_zero() => Ok(gcd.into()),
            gcd => {
                let multiple = call
                    .numeric(0)
                    .divide_to(&gcd, 0, Rounding::TowardsZero)?
                    .multiply(call.numeric(1))?;
                multiple
                    .abs()
                    .round(gcd.scale() as i32, Rounding::Nearest)
                    .map(Value::from)
            }
        }
    });
    library.scalar("factorial(int8) -> numeric", |call| match call.int(0) {
        ..0 => bail!(
            NUMERIC_VALUE_OUT_OF_RANGE,
            "factorial of a negative number is undefined"
        ),
        last @ ..=MAX_FACTORIAL => (2..=last)
            .try_fold(Numeric::ONE, |product, next| product.multiply(&next.into()))
            .map(Value::from),
        _ => bail!(NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format"),
    });
    library.scalar("sqrt(numeric) -> numeric", |call| {
        call.numeric(0).sqrt().map(Value::from)
    });
    library.scalar("exp(numeric) -> numeric", |call| {
        call.numeric(0).exp().map(Value::from)
    });
    library.scalar("ln(numeric) -> numeric", |call| {
        call.numeric(0).ln().map(Value::from)
    });
    library.scalar("log log10(numeric) -> numeric", |call| {
        call.numeric(0).log(&10.into()).map(Value::from)
    });
    library.scalar("log(numeric, numeric) -> numeric", |call| {
        call.numeric(1).log(call.numeric(0)).map(Value::from)
    });
    library.scalar("^ power pow(numeric, numeric) -> numeric", |call| {
        call.numeric(0).power(call.numeric(1)).map(Value::from)
    });
    library.scalar(
        "width_bucket(numeric, numeric, numeric, int4) -> int4",
        |call| {
            let [operand, low, high] = [0, 1, 2].map(|index| call.numeric(index));
            let fraction = |count: i64| {
                let bucket = operand.subtract(low)?.multiply(&count.into())?.divide_to(
                    &high.subtract(low)?,
                    0,
                    Rounding::Down,
                )?;
                Ok(bucket.to_i64().unwrap_or(count))
            };
            width_bucket(
                call,
                [operand, low, high].iter().any(|x| x.is_nan()),
                low.is_finite() && high.is_finite(),
                fraction,
            )
        },
    );
}
