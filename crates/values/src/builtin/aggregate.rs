//! The general aggregates, and the signatures of the window functions.

use std::cmp::Ordering;

use super::arithmetic::add_floats;
use crate::cast::fit_integer;
use crate::json::{write_json, write_string};
use crate::value::check_room;
use crate::{
    Accumulator, Array, Body, Call, Json, Library, Numeric, Result, Type, Value, bail, oid,
};

const ORDERED: &str = "int2 int4 int8 float4 float8 numeric text bpchar citext oid date time timetz timestamp \
    timestamptz interval inet tid pg_lsn anyarray anyenum";

pub(super) fn declare(library: &mut Library) {
    library.aggregate("count() -> int8", || Box::new(Count(0)));
    library.aggregate("count(any) -> int8", || Box::new(Count(0)));
    library.aggregate("regr_count(float8, float8) -> int8", || Box::new(Count(0)));
    library.aggregate("sum(T) -> int8 for int2 int4", || {
        Box::new(IntegerSum::default())
    });
    library.aggregate("sum(int8) -> numeric", || Box::new(IntegerSum::default()));
    library.aggregate("avg(T) -> numeric for int2 int4 int8", || {
        Box::new(IntegerSum {
            average: true,
            ..IntegerSum::default()
        })
    });
    library.aggregate("sum(T) -> T for numeric float4 float8 interval", || {
        Fold::start(add)
    });
    library.aggregate("avg(T) -> T for numeric float8 interval", || {
        Box::new(Average::default())
    });
    library.aggregate("avg(float4) -> float8", || Box::new(Average::default()));

    library.aggregate(&format!("min(T) -> T for {ORDERED}"), || {
        Fold::start(|least, next, _| better(least, next, Ordering::Less))
    });
    library.aggregate(&format!("max(T) -> T for {ORDERED}"), || {
        Fold::start(|most, next, _| better(most, next, Ordering::Greater))
    });
    library.aggregate("bool_and every(bool) -> bool", || {
        Fold::start(|all, next, _| Ok(all.min(next).clone()))
    });
    library.aggregate("bool_or(bool) -> bool", || {
        Fold::start(|any, next, _| Ok(any.max(next).clone()))
    });
    library.aggregate("bit_and(T) -> T for int2 int4 int8", || {
        Fold::start(|all, next, _| bits(all, next, |a, b| a & b))
    });
    library.aggregate("bit_or(T) -> T for int2 int4 int8", || {
        Fold::start(|all, next, _| bits(all, next, |a, b| a | b))
    });
    library.aggregate("bit_xor(T) -> T for int2 int4 int8", || {
        Fold::start(|all, next, _| bits(all, next, |a, b| a ^ b))
    });

    library.aggregate("bit_and(bit) -> bit", || {
        Fold::start(|all, next, _| super::bits::combine(all, next, "AND", |a, b| a && b))
    });
    library.aggregate("bit_or(bit) -> bit", || {
        Fold::start(|all, next, _| super::bits::combine(all, next, "OR", |a, b| a || b))
    });
    library.aggregate("bit_xor(bit) -> bit", || {
        Fold::start(|all, next, _| super::bits::combine(all, next, "XOR", |a, b| a != b))
    });

    library
        .aggregate("string_agg(T, T) -> T for text bytea", || {
            Box::new(Concatenation(None))
        })
        .accepts_null();
    library
        .aggregate("array_agg(anynonarray) -> anyarray", || {
            Collection::start(array)
        })
        .accepts_null();
    library
        .aggregate("array_agg(anyarray) -> anyarray", || {
            Collection::start(stacked_array)
        })
        .accepts_null();
    library
        .aggregate("json_agg(anyelement) -> json", || {
            Collection::start(json_array)
        })
        .stable()
        .accepts_null();
    library
        .aggregate("jsonb_agg(anyelement) -> jsonb", || {
            Collection::start(jsonb_array)
        })
        .stable()
        .accepts_null();
    library
        .aggregate("json_object_agg(any, any) -> json", || {
            Collection::start(json_object)
        })
        .stable()
        .accepts_null();
    library
        .aggregate("jsonb_object_agg(any, any) -> jsonb", || {
            Collection::start(json_object)
        })
        .stable()
        .accepts_null();

    let mut window =
        |signature: &str| drop(library.declare(signature, Body::Window).accepts_null());
    window("row_number rank dense_rank() -> int8");
    window("percent_rank cume_dist() -> float8");
    window("first_value last_value lag lead(anyelement) -> anyelement");
    window("nth_value lag lead(anyelement, int4) -> anyelement");
    window("lag lead(anycompatible, int4, anycompatible) -> anycompatible");
    window("ntile(int4) -> int4");
}

struct Count(i64);

impl Accumulator for Count {
    fn add(&mut self, _: &Call) -> Result<()> {
        self.0 += 1;
        Ok(())
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        Ok(self.0.into())
    }
}

#[derive(Default)]
struct IntegerSum {
    sum: i128,
    count: i64,
    average: bool,
}

impl Accumulator for IntegerSum {
    fn add(&mut self, call: &Call) -> Result<()> {
        self.sum += i128::from(call.int(0));
        self.count += 1;
        Ok(())
    }

    fn finish(&self, call: &Call) -> Result<Value> {
        match Numeric::from_wide(self.sum, 0) {
            _ if self.count == 0 => Ok(Value::Null),
            _ if call.result.is(&Type::INT8) => fit_integer(self.sum.try_into().ok(), call.result),
            sum if self.average => sum.divide(&self.count.into()).map(Value::from),
            sum => Ok(sum.into()),
        }
    }
}

/// Combines the result so far with the next value, given the type of the result.
type Step = fn(&Value, &Value, &Type) -> Result<Value>;

/// An aggregate whose state is its result so far.
struct Fold {
    state: Value,
    step: Step,
}

impl Fold {
    fn start(step: Step) -> Box<dyn Accumulator> {
        Box::new(Self {
            state: Value::Null,
            step,
        })
    }
}

impl Accumulator for Fold {
    fn add(&mut self, call: &Call) -> Result<()> {
        let next = call.value(0);
        self.state = if self.state.is_null() {
            next.clone()
        } else {
            (self.step)(&self.state, next, call.result)?
        };
        Ok(())
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        Ok(self.state.clone())
    }

    fn memory_size(&self) -> usize {
        32 + self.state.memory_size()
    }
}

fn add(sum: &Value, next: &Value, ty: &Type) -> Result<Value> {
    match (sum, next) {
        (Value::Numeric(sum), Value::Numeric(next)) => sum.add(next).map(Value::from),
        (Value::Interval(sum), Value::Interval(next)) => sum.plus(*next).map(Value::from),
        (Value::Null, Value::Numeric(_) | Value::Interval(_)) => Ok(next.clone()),
        _ => add_floats(
            sum.as_float().unwrap_or(0.0),
            next.as_float().unwrap_or(0.0),
            ty,
        ),
    }
}

/// Which of two equal values is kept shows when they are 1.0 and 1.00. PostgreSQL keeps the later, but for `char`.
fn better(best: &Value, next: &Value, wanted: Ordering) -> Result<Value> {
    let is_padded = matches!(next, Value::Padded(_))
        || matches!(next, Value::Collated(it) if it.ignoring == crate::collation::Ignoring::Padding);
    Ok(match next.try_cmp(best)? {
        Ordering::Equal if !is_padded => next.clone(),
        ordering if ordering == wanted => next.clone(),
        _ => best.clone(),
    })
}

fn bits(all: &Value, next: &Value, combine: fn(i64, i64) -> i64) -> Result<Value> {
    Ok(all
        .as_int()
        .zip(next.as_int())
        .map(|(all, next)| combine(all, next))
        .into())
}

#[derive(Default)]
struct Average {
    sum: Value,
    count: i64,
}

impl Accumulator for Average {
    fn add(&mut self, call: &Call) -> Result<()> {
        self.sum = add(&self.sum, call.value(0), call.result)?;
        self.count += 1;
        Ok(())
    }

    fn finish(&self, _: &Call) -> Result<Value> {
        match &self.sum {
            Value::Numeric(sum) => sum.divide(&self.count.into()).map(Value::from),
            Value::Interval(sum) => sum.scaled(|part| part / self.count as f64).map(Value::from),
            sum => Ok(sum.as_float().map(|sum| sum / self.count as f64).into()),
        }
    }

    fn memory_size(&self) -> usize {
        32 + self.sum.memory_size()
    }
}

struct Concatenation(Option<Vec<u8>>);

impl Accumulator for Concatenation {
    fn add(&mut self, call: &Call) -> Result<()> {
        let bytes = |index| match call.value(index) {
            Value::Bytes(bytes) => &bytes[..],
            other => other.as_str().unwrap_or_default().as_bytes(),
        };
        match &mut self.0 {
            _ if !call.has(0) => {}
            None => self.0 = Some(bytes(0).to_vec()),
            Some(all) => {
                check_room(all.len() + bytes(1).len() + bytes(0).len(), call.context)?;
                all.extend(bytes(1).iter().chain(bytes(0)));
            }
        }
        Ok(())
    }

    fn finish(&self, call: &Call) -> Result<Value> {
        let value = |bytes: &[u8]| match call.result.oid() {
            oid::BYTEA => Value::from(bytes),
            _ => Value::text(String::from_utf8_lossy(bytes)),
        };
        Ok(self.0.as_deref().map(value).into())
    }

    fn memory_size(&self) -> usize {
        64 + self.0.as_ref().map_or(0, Vec::capacity)
    }
}

/// An aggregate that keeps the arguments of every row, and makes its result from them at the end.
pub(super) struct Collection {
    values: Vec<Value>,
    size: usize,
    finish: fn(&[Value], &Call) -> Result<Value>,
}

impl Collection {
    /// `finish` is only called if there were rows.
    pub fn start(finish: fn(&[Value], &Call) -> Result<Value>) -> Box<dyn Accumulator> {
        Box::new(Self {
            values: Vec::new(),
            size: 64,
            finish,
        })
    }
}

impl Accumulator for Collection {
    fn add(&mut self, call: &Call) -> Result<()> {
        self.size += call.values.iter().map(Value::memory_size).sum::<usize>();
        self.values.extend_from_slice(call.values);
        check_room(self.size, call.context)
    }

    fn finish(&self, call: &Call) -> Result<Value> {
        if self.values.is_empty() {
            Ok(Value::Null)
        } else {
            (self.finish)(&self.values, call)
        }
    }

    fn memory_size(&self) -> usize {
        self.size
    }
}

fn array(values: &[Value], _: &Call) -> Result<Value> {
    Ok(Value::array(values.iter().cloned()))
}

fn stacked_array(rows: &[Value], _: &Call) -> Result<Value> {
    match rows[0].as_array() {
        _ if rows.iter().any(Value::is_null) => {
            bail!(NULL_VALUE_NOT_ALLOWED, "cannot accumulate null arrays")
        }
        Some(first) if first.elements().is_empty() => {
            bail!(ARRAY_SUBSCRIPT_ERROR, "cannot accumulate empty arrays")
        }
        _ => Array::stack(rows).map(Value::from),
    }
}

fn json_array(values: &[Value], call: &Call) -> Result<Value> {
    let mut text = String::from("[");
    for (index, value) in values.iter().enumerate() {
        if index > 0 {
            text.push_str(if matches!(value, Value::Array(_) | Value::Record(_)) {
                ", \n "
            } else {
                ", "
            });
        }
        write_json(value, call.ty(0), ",", call.context, &mut text)?;
    }
    Ok((text + "]").into())
}

fn jsonb_array(values: &[Value], call: &Call) -> Result<Value> {
    Json::Array(
        values
            .iter()
            .map(|value| value.to_json(call.ty(0), call.context))
            .collect::<Result<_>>()?,
    )
    .checked()
}

fn json_object(values: &[Value], call: &Call) -> Result<Value> {
    let mut text = String::from("{ ");
    for (index, pair) in values.chunks(2).enumerate() {
        text.push_str(if index > 0 { ", " } else { "" });
        write_key(&pair[0], call.ty(0), call, &mut text)?;
        write_json(&pair[1], call.ty(1), ",", call.context, &mut text)?;
    }
    Value::parse(&(text + " }"), call.result, call.context)
}

/// Writes an SQL value as the key of an object, with its colon.
pub(super) fn write_key(key: &Value, ty: &Type, call: &Call, out: &mut String) -> Result<()> {
    if key.is_null() {
        bail!(INVALID_PARAMETER_VALUE, "field name must not be null");
    }
    if matches!(key, Value::Array(_) | Value::Record(_) | Value::Jsonb(_))
        || ty.base().is(&Type::JSON)
    {
        bail!(
            INVALID_PARAMETER_VALUE,
            "key value must be scalar, not array, composite, or json"
        );
    }
    let mut text = String::new();
    write_json(key, ty, ",", call.context, &mut text)?;
    match text.starts_with('"') {
        true => out.push_str(&text),
        false => write_string(&text, out).expect("writing to memory cannot fail"),
    }
    out.push_str(" : ");
    Ok(())
}
