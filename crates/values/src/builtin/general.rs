//! Functions that belong to no one type: series, random values, enums, sizes and sleeping.

use std::cell::RefCell;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::datetime::SECOND;
use crate::numeric::Rounding;
use crate::{Call, Library, Numeric, Result, Rows, TimeZone, Type, Value, bail, error};

/// How long a sleep may take to notice that it was cancelled.
const WAKE_INTERVAL: Duration = Duration::from_millis(10);

const SIZE_UNITS: [&str; 6] = ["bytes", "kB", "MB", "GB", "TB", "PB"];

thread_local! {
    /// A session has a thread to itself, so this is the session's generator.
    static GENERATOR: RefCell<StdRng> = RefCell::new(StdRng::from_os_rng());
}

pub(super) fn declare(library: &mut Library) {
    library.set(
        "generate_series(T, T, T = 1) -> T for int4 int8 numeric",
        series,
    );
    library.set(
        "generate_series(timestamp, timestamp, interval) -> timestamp",
        series,
    );
    library
        .set(
            "generate_series(timestamptz, timestamptz, interval) -> timestamptz",
            series,
        )
        .stable();

    library
        .scalar("random() -> float8", |_| {
            Ok(GENERATOR
                .with_borrow_mut(|generator| generator.random::<f64>())
                .into())
        })
        .volatile();
    library
        .scalar("setseed(float8) -> void", set_seed)
        .volatile();
    library
        .scalar("gen_random_uuid uuid_generate_v4() -> uuid", |_| {
            Ok(Value::Uuid(uuid::Uuid::new_v4().into_bytes()))
        })
        .volatile();

    library
        .scalar("num_nulls(variadic any) -> int4", |call| {
            count_nulls(call, true)
        })
        .accepts_null();
    library
        .scalar("num_nonnulls(variadic any) -> int4", |call| {
            count_nulls(call, false)
        })
        .accepts_null();
    library
        .scalar("pg_typeof(any) -> regtype", |call| {
            Ok(call.ty(0).oid().into())
        })
        .stable()
        .accepts_null();

    library
        .scalar("enum_first(anyenum) -> anyenum", |call| {
            usable(call, labels(call).next().into())
        })
        .stable()
        .accepts_null();
    library
        .scalar("enum_last(anyenum) -> anyenum", |call| {
            usable(call, labels(call).last().into())
        })
        .stable()
        .accepts_null();
    library
        .scalar("enum_range(anyenum) -> anyarray", label_range)
        .stable()
        .accepts_null();
    library
        .scalar("enum_range(anyenum, anyenum) -> anyarray", label_range)
        .stable()
        .accepts_null();

    library.scalar("pg_size_pretty(int8) -> text", |call| {
        pretty_size(call.int(0).into())
    });
    library.scalar("pg_size_pretty(numeric) -> text", |call| {
        pretty_size(call.numeric(0).clone())
    });
    library.scalar("pg_size_bytes(text) -> int8", parse_size);
    library.scalar("pg_column_size(any) -> int4", |call| {
        match call.ty(0).length() {
            fixed @ 0.. => Ok(fixed.into()),
            _ => Ok(crate::cell::to_vec(call.value(0)).len().into()),
        }
    });

    library
        .scalar("pg_sleep(float8) -> void", |call| {
            sleep(call, call.float(0))
        })
        .volatile();
    library
        .scalar("pg_sleep_for(interval) -> void", |call| {
            sleep(call, call.interval(0).total_micros() as f64 / SECOND as f64)
        })
        .volatile();
    library
        .scalar("pg_sleep_until(timestamptz) -> void", |call| {
            sleep(
                call,
                (call.micros(0) as f64 - crate::timestamp_now() as f64) / SECOND as f64,
            )
        })
        .volatile();
}

fn series(call: &Call) -> Result<Rows> {
    let [start, end, step] = [0, 1, 2].map(|index| call.value(index).clone());
    let direction = match &step {
        Value::Interval(step) => step.total_micros().cmp(&0),
        Value::Numeric(step)
            if [step, call.numeric(0), call.numeric(1)]
                .iter()
                .all(|number| number.is_finite()) =>
        {
            step.cmp(&Numeric::ZERO)
        }
        Value::Numeric(_) => bail!(
            INVALID_PARAMETER_VALUE,
            "start, stop and step of a series must be finite"
        ),
        _ => call.int(2).cmp(&0),
    };
    if direction.is_eq() {
        bail!(INVALID_PARAMETER_VALUE, "step size cannot equal zero");
    }
    let zone = call.time_zone().clone();
    let next = move |previous: &Result<Value>| match (previous.as_ref().ok()?, &step) {
        (Value::Int(previous), Value::Int(step)) => {
            previous.checked_add(*step).map(|next| Ok(next.into()))
        }
        (Value::Numeric(previous), Value::Numeric(step)) => {
            Some(previous.add(step).map(Value::from))
        }
        (Value::Timestamp(previous), Value::Interval(step)) => {
            Some(step.after(*previous, &TimeZone::UTC).map(Value::Timestamp))
        }
        (Value::TimestampTz(previous), Value::Interval(step)) => {
            Some(step.after(*previous, &zone).map(Value::TimestampTz))
        }
        _ => None,
    };
    let within = move |value: &Result<Value>| {
        !value
            .as_ref()
            .is_ok_and(|value| value.cmp(&end) == direction)
    };
    Ok(Box::new(
        std::iter::successors(Some(Ok(start)), next).take_while(within),
    ))
}

fn set_seed(call: &Call) -> Result<Value> {
    let seed = call.float(0);
    if !(-1.0..=1.0).contains(&seed) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "setseed parameter {seed} is out of allowed range [-1,1]"
        );
    }
    call.context.check_may_seed(call.function)?;
    GENERATOR.set(StdRng::seed_from_u64(seed.to_bits()));
    Ok("".into())
}

fn count_nulls(call: &Call, null: bool) -> Result<Value> {
    Ok(call
        .variadic()
        .map(|values| {
            values
                .iter()
                .filter(|(value, _)| value.is_null() == null)
                .count()
        })
        .into())
}

fn labels<'a>(call: &Call<'a>) -> impl Iterator<Item = Value> + 'a {
    call.ty(0)
        .as_enum()
        .into_iter()
        .flat_map(|definition| &definition.labels)
        .cloned()
        .map(Value::Enum)
}

fn usable(call: &Call, value: Value) -> Result<Value> {
    if let Value::Enum(label) = &value {
        call.context.check_label(label, call.ty(0))?;
    }
    Ok(value)
}

/// A NULL bound is no bound, and with one argument there are none.
fn label_range(call: &Call) -> Result<Value> {
    let is_within = |label: &Value| match call.values {
        [low, high] => (low.is_null() || low <= label) && label <= high,
        _ => true,
    };
    let within = labels(call)
        .filter(is_within)
        .map(|label| usable(call, label));
    Ok(Value::array(within.collect::<Result<Vec<_>>>()?))
}

/// Uses the smallest unit in which the size is below ten of the next.
fn pretty_size(bytes: Numeric) -> Result<Value> {
    let (mut size, mut unit) = (bytes.clone(), 0);
    while size.abs() >= Numeric::from(10 * 1024) && unit + 1 < SIZE_UNITS.len() {
        unit += 1;
        size = bytes.divide_to(&(1i64 << (10 * unit)).into(), 0, Rounding::Nearest)?;
    }
    Ok(format!("{size} {}", SIZE_UNITS[unit]).into())
}

fn parse_size(call: &Call) -> Result<Value> {
    let invalid = || {
        error!(
            INVALID_PARAMETER_VALUE,
            "invalid size: \"{}\"",
            call.text(0)
        )
    };
    let text = call.text(0).trim_ascii();
    let (number, unit) = text.split_at(
        text.trim_end_matches(|letter: char| letter.is_ascii_alphabetic())
            .len(),
    );
    let unit = SIZE_UNITS
        .iter()
        .position(|known| unit.is_empty() || known.eq_ignore_ascii_case(unit))
        .ok_or_else(invalid)?;
    let bytes = number
        .parse::<Numeric>()
        .map_err(|_| invalid())?
        .multiply(&(1i64 << (10 * unit)).into())?;
    crate::cast::fit_integer(bytes.to_i64(), &Type::INT8)
}

fn sleep(call: &Call, seconds: f64) -> Result<Value> {
    let (start, length) = (
        Instant::now(),
        Duration::try_from_secs_f64(seconds.max(0.0)).unwrap_or(Duration::MAX),
    );
    while let Some(left) = length.checked_sub(start.elapsed()) {
        std::thread::sleep(left.min(WAKE_INTERVAL));
        call.context.check_interrupt()?;
    }
    Ok("".into())
}
