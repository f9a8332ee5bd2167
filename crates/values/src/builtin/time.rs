//! Arithmetic on dates and times, their constructors, the clock, and moving between zones.

mod fields;

use crate::datetime::{
    Civil, DAY, HOUR, MINUTE, SECOND, UNIX_EPOCH_DATE, checked_date, checked_timestamp,
    date_to_timestamp, find_zone, is_finite, is_finite_date, offset_at, out_of_range, split,
    to_local, to_utc,
};
use crate::{
    Call, Interval, Library, Result, TimeTz, TimeZone, Type, Value, bail, cast, error, oid,
    timestamp_now,
};

pub(super) fn declare(library: &mut Library) {
    declare_operators(library);
    declare_constructors(library);
    declare_clock(library);
    fields::declare(library);
    library.scalar(
        "timezone(T, timestamptz) -> timestamp for text interval",
        |call| {
            let local = to_local(call.micros(1), &zone_argument(call, 0)?);
            if is_finite(call.micros(1)) {
                checked_timestamp(0, local)
            } else {
                Ok(local)
            }
            .map(Value::Timestamp)
        },
    );
    library.scalar(
        "timezone(T, timestamp) -> timestamptz for text interval",
        |call| to_utc(call.micros(1), &zone_argument(call, 0)?).map(Value::TimestampTz),
    );
    library
        .scalar("timezone(T, timetz) -> timetz for text interval", |call| {
            let offset = offset_at(call.context.transaction_time(), &zone_argument(call, 0)?);
            Ok(TimeTz {
                micros: (call.time_tz(1).utc_micros() + i64::from(offset) * SECOND).rem_euclid(DAY),
                offset,
            }
            .into())
        })
        .stable();
}

fn declare_operators(library: &mut Library) {
    for (ty, result) in [
        ("date", "timestamp"),
        ("timestamp", "timestamp"),
        ("time", "time"),
        ("timetz", "timetz"),
        ("interval", "interval"),
        ("timestamptz", "timestamptz"),
    ] {
        let mut declare = |signature: String, body| {
            let declaration = library.scalar(&signature, body);
            (ty == "timestamptz").then(|| declaration.stable());
        };
        declare(format!("+({ty}, interval) -> {result}"), |call| {
            add(call.value(0), call.interval(1), call)
        });
        declare(format!("-({ty}, interval) -> {result}"), |call| {
            add(call.value(0), call.interval(1).negated()?, call)
        });
        if ty != "interval" {
            declare(format!("+(interval, {ty}) -> {result}"), |call| {
                add(call.value(1), call.interval(0), call)
            });
        }
    }
    library.scalar("+(date, int4) -> date", |call| {
        add_days(call.date(0), call.int(1))
    });
    library.scalar("+(int4, date) -> date", |call| {
        add_days(call.date(1), call.int(0))
    });
    library.scalar("-(date, int4) -> date", |call| {
        add_days(call.date(0), -call.int(1))
    });
    library.scalar("+ timestamp(date, time) -> timestamp", |call| {
        on_date(call.date(0), call.micros(1)).map(Value::Timestamp)
    });
    library
        .scalar("timestamptz(date, time) -> timestamptz", |call| {
            to_utc(on_date(call.date(0), call.micros(1))?, call.time_zone()).map(Value::TimestampTz)
        })
        .stable();
    library.scalar("+(time, date) -> timestamp", |call| {
        on_date(call.date(1), call.micros(0)).map(Value::Timestamp)
    });
    library.scalar("+ timestamptz(date, timetz) -> timestamptz", |call| {
        on_date(call.date(0), call.time_tz(1).utc_micros()).map(Value::TimestampTz)
    });
    library.scalar("+(timetz, date) -> timestamptz", |call| {
        on_date(call.date(1), call.time_tz(0).utc_micros()).map(Value::TimestampTz)
    });
    library.scalar("-(date, date) -> int4", |call| {
        match (call.date(0), call.date(1)) {
            (left, right) if is_finite_date(left) && is_finite_date(right) => {
                Ok((left - right).into())
            }
            _ => bail!(DATETIME_FIELD_OVERFLOW, "cannot subtract infinite dates"),
        }
    });
    library.scalar("-(time, time) -> interval", |call| {
        Ok(Interval::from_micros(call.micros(0) - call.micros(1)).into())
    });
    library.scalar(
        "-(T, T) -> interval for timestamp timestamptz",
        |call| match (call.micros(0), call.micros(1)) {
            (left, right) if is_finite(left) && is_finite(right) => {
                Interval::checked(0, 0, i128::from(left) - i128::from(right))?
                    .justified(true, false)
                    .map(Value::from)
            }
            _ => bail!(
                DATETIME_FIELD_OVERFLOW,
                "cannot subtract infinite timestamps"
            ),
        },
    );
    library.scalar("-(interval) -> interval", |call| {
        call.interval(0).negated().map(Value::from)
    });
    library.scalar("*(interval, float8) -> interval", |call| {
        call.interval(0)
            .scaled(|part| part * call.float(1))
            .map(Value::from)
    });
    library.scalar("*(float8, interval) -> interval", |call| {
        call.interval(1)
            .scaled(|part| part * call.float(0))
            .map(Value::from)
    });
    library.scalar("/(interval, float8) -> interval", |call| {
        match call.float(1) {
            0.0 => Err(crate::Error::division_by_zero()),
            divisor => call
                .interval(0)
                .scaled(|part| part / divisor)
                .map(Value::from),
        }
    });
    library.scalar("justify_hours(interval) -> interval", |call| {
        call.interval(0).justified(true, false).map(Value::from)
    });
    library.scalar("justify_days(interval) -> interval", |call| {
        call.interval(0).justified(false, true).map(Value::from)
    });
    library.scalar("justify_interval(interval) -> interval", |call| {
        call.interval(0).justified(true, true).map(Value::from)
    });
    library.scalar("age(T, T) -> interval for timestamp timestamptz", |call| {
        Interval::between_dates(local(call, 0), local(call, 1)).map(Value::from)
    });
    for ends in [
        "T, T, T, T",
        "T, interval, T, T",
        "T, T, T, interval",
        "T, interval, T, interval",
    ] {
        library
            .scalar(
                &format!("overlaps({ends}) -> bool for timestamp timestamptz time"),
                overlaps,
            )
            .accepts_null();
    }
    library
        .scalar("overlaps(timetz, timetz, timetz, timetz) -> bool", overlaps)
        .accepts_null();
    library.scalar("isfinite(date) -> bool", |call| {
        Ok(is_finite_date(call.date(0)).into())
    });
    library.scalar("isfinite(T) -> bool for timestamp timestamptz", |call| {
        Ok(is_finite(call.micros(0)).into())
    });
    library.scalar("isfinite(interval) -> bool", |_| Ok(true.into()));
}

fn declare_constructors(library: &mut Library) {
    const DATE: &str = "year int4, month int4, mday int4";
    const TIME: &str = "hour int4, min int4, sec float8";
    library.scalar(
        "make_date(year int4, month int4, day int4) -> date",
        |call| checked_date(make_days(call)?).map(Value::Date),
    );
    library.scalar(&format!("make_time({TIME}) -> time"), |call| {
        make_time(call, 0).map(Value::Time)
    });
    library.scalar(
        &format!("make_timestamp({DATE}, {TIME}) -> timestamp"),
        |call| make_timestamp(call, &TimeZone::UTC).map(Value::Timestamp),
    );
    library
        .scalar(
            &format!("make_timestamptz({DATE}, {TIME}) -> timestamptz"),
            |call| make_timestamp(call, call.time_zone()).map(Value::TimestampTz),
        )
        .stable();
    library.scalar(
        &format!("make_timestamptz({DATE}, {TIME}, timezone text) -> timestamptz"),
        |call| {
            // An offset is read as in a literal, eastwards, and not as a POSIX zone.
            if !call.text(6).starts_with(['+', '-']) {
                return to_utc(
                    make_timestamp(call, &TimeZone::UTC)?,
                    &find_zone(call.text(6))?,
                )
                .map(Value::TimestampTz);
            }
            let local = Value::Timestamp(make_timestamp(call, &TimeZone::UTC)?)
                .to_text(&Type::TIMESTAMP, &crate::NoSession);
            Value::parse(
                &format!("{local} {}", call.text(6)),
                call.result,
                call.context,
            )
        },
    );
    library.scalar(
        "make_interval(years int4 = 0, months int4 = 0, weeks int4 = 0, days int4 = 0, hours int4 = 0, mins int4 = 0, \
         secs float8 = 0) -> interval",
        |call| {
            let seconds =
                Some(call.float(6)).filter(|seconds| seconds.abs() < 1e14).ok_or_else(|| out_of_range("interval"))?;
            let micros =
                i128::from(call.int(4) * HOUR + call.int(5) * MINUTE) + (seconds * 1e6).round_ties_even() as i128;
            Interval::checked(call.int(0) * 12 + call.int(1), call.int(2) * 7 + call.int(3), micros).map(Value::from)
        },
    );
    library.scalar("to_timestamp(float8) -> timestamptz", |call| {
        match call.float(0) {
            seconds if seconds.is_nan() => {
                bail!(DATETIME_FIELD_OVERFLOW, "timestamp cannot be NaN")
            }
            seconds if seconds.is_infinite() => Ok(Value::TimestampTz(seconds as i64)),
            seconds => {
                let micros =
                    ((seconds + f64::from(UNIX_EPOCH_DATE) * 86_400.0) * 1e6).round_ties_even();
                checked_timestamp(0, micros as i64).map(Value::TimestampTz)
            }
        }
    });
}

fn declare_clock(library: &mut Library) {
    library
        .scalar(
            "now transaction_timestamp current_timestamp() -> timestamptz",
            now,
        )
        .stable();
    library
        .scalar("localtimestamp() -> timestamp", now)
        .stable();
    library.scalar("current_date() -> date", now).stable();
    library.scalar("current_time() -> timetz", now).stable();
    library.scalar("localtime() -> time", now).stable();
    library
        .scalar("statement_timestamp() -> timestamptz", |call| {
            Ok(Value::TimestampTz(call.context.statement_time()))
        })
        .stable();
    library
        .scalar("clock_timestamp() -> timestamptz", |_| {
            Ok(Value::TimestampTz(timestamp_now()))
        })
        .volatile();
    library
        .scalar("timeofday() -> text", |call| {
            super::template::format_time(
                &Value::TimestampTz(timestamp_now()),
                "Dy Mon DD HH24:MI:SS.US YYYY TZ",
                call,
            )
        })
        .volatile();
    library
        .scalar("age(T) -> interval for timestamp timestamptz", |call| {
            let today = split(to_local(call.context.transaction_time(), call.time_zone())).0;
            Interval::between_dates(today * DAY, local(call, 0)).map(Value::from)
        })
        .stable();
}

fn now(call: &Call) -> Result<Value> {
    cast::convert(
        Value::TimestampTz(call.context.transaction_time()),
        &Type::TIMESTAMPTZ,
        call.result,
        false,
        call.context,
    )
}

/// A timestamp argument as the session's clocks show it.
fn local(call: &Call, index: usize) -> i64 {
    if call.ty(index).oid() == oid::TIMESTAMPTZ {
        to_local(call.micros(index), call.time_zone())
    } else {
        call.micros(index)
    }
}

/// A zone that is given by its name or by its offset.
fn zone_argument(call: &Call, index: usize) -> Result<TimeZone> {
    let Value::Interval(offset) = call.value(index) else {
        return find_zone(call.text(index));
    };
    let seconds = i32::try_from(offset.micros / SECOND)
        .ok()
        .filter(|_| (offset.months, offset.days) == (0, 0));
    let zone = seconds
        .and_then(|seconds| jiff::tz::Offset::from_seconds(seconds).ok())
        .map(TimeZone::fixed);
    zone.ok_or_else(|| {
        error!(
            INVALID_PARAMETER_VALUE,
            "an interval time zone must be less than a day, and not include months or days"
        )
    })
}

fn add(value: &Value, interval: Interval, call: &Call) -> Result<Value> {
    let around_the_clock = |micros: i64| (micros + interval.micros % DAY).rem_euclid(DAY);
    match value {
        Value::Date(date) => interval
            .after(date_to_timestamp(*date)?, &TimeZone::UTC)
            .map(Value::Timestamp),
        Value::Timestamp(local) => interval.after(*local, &TimeZone::UTC).map(Value::Timestamp),
        Value::TimestampTz(utc) => interval
            .after(*utc, call.time_zone())
            .map(Value::TimestampTz),
        Value::Time(micros) => Ok(Value::Time(around_the_clock(*micros))),
        Value::TimeTz(time) => Ok(TimeTz {
            micros: around_the_clock(time.micros),
            ..*time
        }
        .into()),
        Value::Interval(other) => other.plus(interval).map(Value::from),
        _ => Ok(Value::Null),
    }
}

fn add_days(date: i32, days: i64) -> Result<Value> {
    if is_finite_date(date) {
        checked_date(i64::from(date) + days)
    } else {
        Ok(date)
    }
    .map(Value::Date)
}

fn on_date(date: i32, micros: i64) -> Result<i64> {
    if is_finite_date(date) {
        checked_timestamp(date.into(), micros)
    } else {
        date_to_timestamp(date)
    }
}

/// The standard's `OVERLAPS`. A period includes its start but not its end, and an unknown end may be anywhere.
fn overlaps(call: &Call) -> Result<Value> {
    let period = |first: usize| -> Result<[Value; 2]> {
        let mut ends = [call.value(first).clone(), call.value(first + 1).clone()];
        if let Value::Interval(length) = ends[1] {
            ends[1] = add(&ends[0], length, call)?;
        }
        ends.sort();
        Ok(ends)
    };
    let mut periods = [period(0)?, period(2)?];
    periods.sort_by(|left, right| left[0].cmp(&right[0]));
    let [[start, end], [later_start, later_end]] = &periods;
    Ok(match () {
        () if later_start.is_null() || end.is_null() => Value::Null,
        () if start < later_start && later_start < end => true.into(),
        () if later_end.is_null() => Value::Null,
        () => (start == later_start).into(),
    })
}

fn make_days(call: &Call) -> Result<i64> {
    let [year, month, day] = [0, 1, 2].map(|index| call.int(index));
    let date = Civil {
        year: year + i64::from(year < 0),
        month,
        day,
    };
    if year == 0 || !date.is_valid() {
        bail!(
            DATETIME_FIELD_OVERFLOW,
            "date field value out of range: {year}-{month:02}-{day:02}"
        );
    }
    Ok(date.days())
}

fn make_time(call: &Call, first: usize) -> Result<i64> {
    let (hour, minute, second) = (call.int(first), call.int(first + 1), call.float(first + 2));
    let micros = || hour * HOUR + minute * MINUTE + (second * 1e6).round_ties_even() as i64;
    match (hour, minute, second) {
        (0..=24, 0..60, 0.0..=60.0) if micros() <= DAY => Ok(micros()),
        _ => bail!(
            DATETIME_FIELD_OVERFLOW,
            "time field value out of range: {hour}:{minute:02}:{second:02}"
        ),
    }
}

fn make_timestamp(call: &Call, zone: &TimeZone) -> Result<i64> {
    to_utc(
        checked_timestamp(make_days(call)?, make_time(call, 3)?)?,
        zone,
    )
}
