//! The operators on integers, floats and numerics.

use super::Scalar;
use crate::cast::{fit_float, fit_integer};
use crate::{Call, Error, Library, Result, Value};

pub(super) fn declare(library: &mut Library) {
    integers(library);
    floats(library);
    numerics(library);
}

/// Declares an operator for each pair of the types, which are in order of width. The result has the wider type.
fn mixed(library: &mut Library, symbol: &str, types: &[&str], body: Scalar) {
    for (left_rank, left) in types.iter().enumerate() {
        for (right_rank, right) in types.iter().enumerate() {
            library.scalar(
                &format!(
                    "{symbol}({left}, {right}) -> {}",
                    types[left_rank.max(right_rank)]
                ),
                body,
            );
        }
    }
}

fn divisor(call: &Call) -> Result<i64> {
    Some(call.int(1))
        .filter(|&divisor| divisor != 0)
        .ok_or_else(Error::division_by_zero)
}

/// Shifts as C does: the count wraps, and so does the result. A `smallint` is shifted as an `integer`.
fn shift(call: &Call, narrow: fn(i32, u32) -> i32, wide: fn(i64, u32) -> i64) -> Result<Value> {
    let (number, count) = (call.int(0), call.int(1) as u32);
    Ok(match call.result.length() {
        2 => (narrow(number as i32, count) as i16).into(),
        4 => narrow(number as i32, count).into(),
        _ => wide(number, count).into(),
    })
}

fn integers(library: &mut Library) {
    let types = ["int2", "int4", "int8"];
    mixed(library, "+", &types, |call| {
        fit_integer(call.int(0).checked_add(call.int(1)), call.result)
    });
    mixed(library, "-", &types, |call| {
        fit_integer(call.int(0).checked_sub(call.int(1)), call.result)
    });
    mixed(library, "*", &types, |call| {
        fit_integer(call.int(0).checked_mul(call.int(1)), call.result)
    });
    mixed(library, "/", &types, |call| {
        fit_integer(call.int(0).checked_div(divisor(call)?), call.result)
    });
    let mut declare = |signature: &str, body: Scalar| {
        drop(library.scalar(&format!("{signature} -> T for int2 int4 int8"), body))
    };
    declare("% mod(T, T)", |call| {
        Ok(call.int(0).wrapping_rem(divisor(call)?).into())
    });
    declare("@ abs(T)", |call| {
        fit_integer(call.int(0).checked_abs(), call.result)
    });
    declare("-(T)", |call| {
        fit_integer(call.int(0).checked_neg(), call.result)
    });
    declare("&(T, T)", |call| Ok((call.int(0) & call.int(1)).into()));
    declare("|(T, T)", |call| Ok((call.int(0) | call.int(1)).into()));
    declare("#(T, T)", |call| Ok((call.int(0) ^ call.int(1)).into()));
    declare("~(T)", |call| Ok((!call.int(0)).into()));
    declare("<<(T, int4)", |call| {
        shift(call, i32::wrapping_shl, i64::wrapping_shl)
    });
    declare(">>(T, int4)", |call| {
        shift(call, i32::wrapping_shr, i64::wrapping_shr)
    });
    library.scalar(
        "+(T) -> T for int2 int4 int8 float4 float8 numeric",
        |call| Ok(call.value(0).clone()),
    );
}

/// The sum of two floats, which must not overflow. A `real` sum that is computed as a double and then rounded is
/// the same as one computed as a `real`, and so are products and quotients.
pub(super) fn add_floats(left: f64, right: f64, ty: &crate::Type) -> Result<Value> {
    fit_float(
        left + right,
        left.is_infinite() || right.is_infinite(),
        true,
        ty,
    )
}

fn floats(library: &mut Library) {
    let types = ["float4", "float8"];
    mixed(library, "+", &types, |call| {
        add_floats(call.float(0), call.float(1), call.result)
    });
    mixed(library, "-", &types, |call| {
        add_floats(call.float(0), -call.float(1), call.result)
    });
    mixed(library, "*", &types, |call| {
        let (left, right) = (call.float(0), call.float(1));
        fit_float(
            left * right,
            left.is_infinite() || right.is_infinite(),
            left == 0.0 || right == 0.0,
            call.result,
        )
    });
    mixed(library, "/", &types, |call| {
        match (call.float(0), call.float(1)) {
            (left, 0.0) if !left.is_nan() => Err(Error::division_by_zero()),
            (left, right) => fit_float(
                left / right,
                left.is_infinite(),
                left == 0.0 || right.is_infinite(),
                call.result,
            ),
        }
    });
    library.scalar("-(T) -> T for float4 float8", |call| {
        fit_float(-call.float(0), true, true, call.result)
    });
    library.scalar("@ abs(T) -> T for float4 float8", |call| {
        fit_float(call.float(0).abs(), true, true, call.result)
    });
}

fn numerics(library: &mut Library) {
    let mut declare = |name: &str, body: Scalar| {
        drop(library.scalar(&format!("{name}(numeric, numeric) -> numeric"), body))
    };
    declare("+", |call| {
        call.numeric(0).add(call.numeric(1)).map(Value::from)
    });
    declare("-", |call| {
        call.numeric(0).subtract(call.numeric(1)).map(Value::from)
    });
    declare("*", |call| {
        call.numeric(0).multiply(call.numeric(1)).map(Value::from)
    });
    declare("/", |call| {
        call.numeric(0).divide(call.numeric(1)).map(Value::from)
    });
    declare("% mod", |call| {
        call.numeric(0).remainder(call.numeric(1)).map(Value::from)
    });
    library.scalar("-(numeric) -> numeric", |call| {
        Ok(call.numeric(0).negated().into())
    });
    library.scalar("@ abs(numeric) -> numeric", |call| {
        Ok(call.numeric(0).abs().into())
    });
}
