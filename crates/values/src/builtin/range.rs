//! Constructors, functions and operators of ranges.

use crate::range::End;
use crate::{BUILTIN_TYPES, Call, Library, Range, Result, Type, Value, bail};

pub(super) fn declare(library: &mut Library) {
    for ty in BUILTIN_TYPES
        .iter()
        .filter_map(|builtin| Type::from_oid(builtin.oid))
    {
        if let Some(subtype) = ty.subtype() {
            library
                .scalar(
                    &format!("{0}({1}, {1}, text = [)) -> {0}", ty.name(), subtype.name()),
                    construct,
                )
                .accepts_null();
        }
    }
    library.scalar("lower(anyrange) -> anyelement", |call| {
        Ok(ends(call, 0).map(|[lower, _]| lower.value().clone()).into())
    });
    library.scalar("upper(anyrange) -> anyelement", |call| {
        Ok(ends(call, 0).map(|[_, upper]| upper.value().clone()).into())
    });
    library.scalar("isempty(anyrange) -> bool", |call| {
        Ok(ends(call, 0).is_none().into())
    });
    library.scalar("lower_inc(anyrange) -> bool", |call| {
        one(call, 0, |[lower, _]| lower.is_inclusive())
    });
    library.scalar("upper_inc(anyrange) -> bool", |call| {
        one(call, 0, |[_, upper]| upper.is_inclusive())
    });
    library.scalar("lower_inf(anyrange) -> bool", |call| {
        one(call, 0, |[lower, _]| *lower == End::BelowAll)
    });
    library.scalar("upper_inf(anyrange) -> bool", |call| {
        one(call, 0, |[_, upper]| *upper == End::AboveAll)
    });

    library.scalar("@>(anyrange, anyelement) -> bool", |call| {
        one(call, 0, |ends| holds(ends, call.value(1)))
    });
    library.scalar("<@(anyelement, anyrange) -> bool", |call| {
        one(call, 1, |ends| holds(ends, call.value(0)))
    });
    let mut relation = |symbol: &str, body| {
        drop(library.scalar(&format!("{symbol}(anyrange, anyrange) -> bool"), body))
    };
    relation("@>", |call| {
        Ok(contains(ends(call, 0), ends(call, 1)).into())
    });
    relation("<@", |call| {
        Ok(contains(ends(call, 1), ends(call, 0)).into())
    });
    relation("&&", |call| {
        Ok(call.range(0).overlaps(call.range(1)).into())
    });
    relation("<<", |call| both(call, |left, right| left[1] < right[0]));
    relation(">>", |call| both(call, |left, right| left[0] > right[1]));
    relation("&<", |call| both(call, |left, right| left[1] <= right[1]));
    relation("&>", |call| both(call, |left, right| left[0] >= right[0]));
    relation("-|-", |call| both(call, adjacent));

    library.scalar("range_merge(anyrange, anyrange) -> anyrange", |call| {
        Ok(span(call))
    });
    library.scalar("+(anyrange, anyrange) -> anyrange", |call| {
        match ends(call, 0).zip(ends(call, 1)) {
            Some((left, right)) if !overlap(left, right) && !adjacent(left, right) => {
                bail!(
                    DATA_EXCEPTION,
                    "result of range union would not be contiguous"
                )
            }
            _ => Ok(span(call)),
        }
    });
    library.scalar("*(anyrange, anyrange) -> anyrange", |call| {
        let shared =
            |([a, b], [c, d]): (&Ends, &Ends)| Range::between(a.max(c).clone(), b.min(d).clone());
        Ok(ends(call, 0)
            .zip(ends(call, 1))
            .map(shared)
            .unwrap_or_default()
            .into())
    });
    library.scalar("-(anyrange, anyrange) -> anyrange", subtract);
}

type Ends = [End; 2];

fn ends<'a>(call: &Call<'a>, index: usize) -> Option<&'a Ends> {
    call.range(index).0.as_ref()
}

fn construct(call: &Call) -> Result<Value> {
    match call.value(2).as_str().map(str::as_bytes) {
        Some([open @ (b'[' | b'('), close @ (b']' | b')')]) => Range::new(
            [
                (call.value(0).clone(), *open == b'['),
                (call.value(1).clone(), *close == b']'),
            ],
            call.result,
        )
        .map(Value::from),
        Some(_) => bail!(SYNTAX_ERROR, "invalid range bound flags"),
        None => bail!(
            DATA_EXCEPTION,
            "range constructor flags argument must not be null"
        ),
    }
}

/// A test that is false of an empty range.
fn one(call: &Call, index: usize, test: impl Fn(&Ends) -> bool) -> Result<Value> {
    Ok(ends(call, index).is_some_and(test).into())
}

/// A test that is false if either range is empty.
fn both(call: &Call, test: fn(&Ends, &Ends) -> bool) -> Result<Value> {
    one(call, 0, |left| {
        ends(call, 1).is_some_and(|right| test(left, right))
    })
}

fn holds([lower, upper]: &Ends, value: &Value) -> bool {
    (lower..=upper).contains(&&End::Near(value.clone(), 0))
}

fn contains(outer: Option<&Ends>, inner: Option<&Ends>) -> bool {
    inner
        .is_none_or(|inner| outer.is_some_and(|outer| outer[0] <= inner[0] && inner[1] <= outer[1]))
}

fn overlap(left: &Ends, right: &Ends) -> bool {
    left[0] <= right[1] && right[0] <= left[1]
}

fn adjacent(left: &Ends, right: &Ends) -> bool {
    left[1].beyond(1) == right[0] || right[1].beyond(1) == left[0]
}

fn span(call: &Call) -> Value {
    match (ends(call, 0), ends(call, 1)) {
        (Some([a, b]), Some([c, d])) => Range::between(a.min(c).clone(), b.max(d).clone()).into(),
        (None, _) => call.value(1).clone(),
        (_, None) => call.value(0).clone(),
    }
}

fn subtract(call: &Call) -> Result<Value> {
    let Some((left, right)) = ends(call, 0)
        .zip(ends(call, 1))
        .filter(|(left, right)| overlap(left, right))
    else {
        return Ok(call.value(0).clone());
    };
    Ok(match (left[0] < right[0], left[1] > right[1]) {
        (true, true) => bail!(
            DATA_EXCEPTION,
            "result of range difference would not be contiguous"
        ),
        (true, false) => Range::between(left[0].clone(), right[0].beyond(-1)),
        (false, true) => Range::between(right[1].beyond(1), left[1].clone()),
        (false, false) => Range::default(),
    }
    .into())
}
