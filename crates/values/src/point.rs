//! `point`, which is kept as its binary form: two big-endian floats.

use crate::forms::{invalid_syntax, parse_float, trim};
use crate::{Library, Result, Type, Value};

fn point(x: f64, y: f64) -> Value {
    [x.to_be_bytes(), y.to_be_bytes()].concat().into()
}

pub(crate) fn coordinates(bytes: &[u8]) -> [f64; 2] {
    let (numbers, _) = bytes.as_chunks();
    [0, 1].map(|axis| f64::from_be_bytes(numbers[axis]))
}

pub(crate) fn parse(text: &str) -> Result<Value> {
    let inner = trim(text)
        .strip_prefix('(')
        .and_then(|rest| rest.strip_suffix(')'));
    let (x, y) = inner
        .unwrap_or(text)
        .split_once(',')
        .ok_or_else(|| invalid_syntax("point", text))?;
    Ok(point(
        parse_float(x, &Type::POINT)?,
        parse_float(y, &Type::POINT)?,
    ))
}

pub(crate) fn declare(library: &mut Library) {
    library.scalar("point(float8, float8) -> point", |call| {
        Ok(point(call.float(0), call.float(1)))
    });
    library.scalar("<->(point, point) -> float8", |call| {
        let [from, to] = [0, 1].map(|index| coordinates(call.bytes(index)));
        let (x, y) = ((from[0] - to[0]).abs(), (from[1] - to[1]).abs());
        let (long, short) = if x < y { (y, x) } else { (x, y) };
        // In PostgreSQL's order of operations, for the same last digit.
        let distance = if x.is_infinite() || y.is_infinite() {
            f64::INFINITY
        } else if short == 0.0 {
            long
        } else {
            long * (1.0 + (short / long) * (short / long)).sqrt()
        };
        Ok(distance.into())
    });
}
