//! Taking dates and times apart, and cutting them down: `extract`, `date_trunc` and `date_bin`.

use crate::datetime::{
    Civil, DAY, FIRST_DATE, HOUR, MINUTE, SECOND, UNIX_EPOCH_DATE, Unit, checked_timestamp,
    find_whole_zone, historical_year, is_finite, is_finite_date, iso_week, monday_of, offset_at,
    split, to_local, to_utc, weekday,
};
use crate::{Call, Error, Interval, Library, Numeric, Result, TimeZone, Value, bail, error};

pub(super) fn declare(library: &mut Library) {
    let date_part = |call: &Call| Ok(extract(call)?.map(|field| field.to_f64()).into());
    library.scalar(
        "extract(text, T) -> numeric for date time timetz timestamp interval",
        |call| extract(call).map(Value::from),
    );
    library
        .scalar("extract(text, timestamptz) -> numeric", |call| {
            extract(call).map(Value::from)
        })
        .stable();
    library.scalar(
        "date_part(text, T) -> float8 for date time timetz timestamp interval",
        date_part,
    );
    library
        .scalar("date_part(text, timestamptz) -> float8", date_part)
        .stable();
    library.scalar("date_trunc(text, timestamp) -> timestamp", |call| {
        truncate(call, &TimeZone::UTC).map(Value::Timestamp)
    });
    library
        .scalar("date_trunc(text, timestamptz) -> timestamptz", |call| {
            truncate(call, call.time_zone()).map(Value::TimestampTz)
        })
        .stable();
    library.scalar(
        "date_trunc(text, timestamptz, text) -> timestamptz",
        |call| truncate(call, &find_whole_zone(call.text(2))?).map(Value::TimestampTz),
    );
    library.scalar("date_trunc(text, interval) -> interval", truncate_interval);
    library.scalar(
        "date_bin(interval, timestamp, timestamp) -> timestamp",
        |call| bin(call).map(Value::Timestamp),
    );
    library.scalar(
        "date_bin(interval, timestamptz, timestamptz) -> timestamptz",
        |call| bin(call).map(Value::TimestampTz),
    );
}

fn unit(call: &Call) -> Result<Unit> {
    let unknown = || {
        error!(
            INVALID_PARAMETER_VALUE,
            "unit \"{}\" not recognized for type {}",
            call.text(0),
            call.ty(1)
        )
    };
    let only_extracted = |unit: &Unit| (Unit::DayOfWeek..=Unit::Epoch).contains(unit);
    Unit::find(call.text(0))
        .filter(|unit| call.function.name != "date_trunc" || !only_extracted(unit))
        .ok_or_else(unknown)
}

fn unsupported(call: &Call) -> Error {
    error!(
        FEATURE_NOT_SUPPORTED,
        "unit \"{}\" not supported for type {}",
        call.text(0),
        call.ty(1)
    )
}

fn extract(call: &Call) -> Result<Option<Numeric>> {
    let (unit, as_timestamp) = (unit(call)?, call.function.name == "date_part");
    let field = match *call.value(1) {
        Value::Date(_) if !as_timestamp && (unit <= Unit::Hour || unit >= Unit::Zone) => None,
        Value::Date(date) if !is_finite_date(date) => return Ok(of_infinity(unit, date < 0)),
        Value::Timestamp(micros) | Value::TimestampTz(micros) if !is_finite(micros) => {
            return Ok(of_infinity(unit, micros < 0));
        }
        Value::Date(date) if unit == Unit::Epoch => {
            Some(((i64::from(date) - i64::from(UNIX_EPOCH_DATE)) * (DAY / SECOND)).into())
        }
        Value::Date(date) => of_day(unit, date.into())
            .map(Numeric::from)
            .or(of_clock(unit, 0)),
        Value::Timestamp(local) => of_timestamp(unit, local, local)?,
        Value::TimestampTz(utc) => of_timestamp(unit, to_local(utc, call.time_zone()), utc)?
            .or_else(|| of_zone(unit, offset_at(utc, call.time_zone()))),
        Value::Time(micros) if unit == Unit::Epoch => Some(Numeric::new(micros, 6)),
        Value::Time(micros) => of_clock(unit, micros),
        Value::TimeTz(time) if unit == Unit::Epoch => Some(Numeric::new(time.utc_micros(), 6)),
        Value::TimeTz(time) => of_clock(unit, time.micros).or(of_zone(unit, time.offset)),
        _ => of_interval(unit, call.interval(1)),
    };
    field.map(Some).ok_or_else(|| unsupported(call))
}

/// Fields that only ever grow are infinite, and those that go round are NULL.
fn of_infinity(unit: Unit, negative: bool) -> Option<Numeric> {
    use Unit::*;
    matches!(
        unit,
        Year | Decade | Century | Millennium | IsoYear | Julian | Epoch
    )
    .then(|| Numeric::infinity(negative))
}

fn of_clock(unit: Unit, micros: i64) -> Option<Numeric> {
    Some(match unit {
        Unit::Microsecond => Numeric::new(micros % MINUTE, 0),
        Unit::Millisecond => Numeric::new(micros % MINUTE, 3),
        Unit::Second => Numeric::new(micros % MINUTE, 6),
        Unit::Minute => (micros / MINUTE % 60).into(),
        Unit::Hour => (micros / HOUR).into(),
        _ => return None,
    })
}

fn of_zone(unit: Unit, offset: i32) -> Option<Numeric> {
    match unit {
        Unit::Zone => Some(offset),
        Unit::ZoneHour => Some(offset / 3600),
        Unit::ZoneMinute => Some(offset / 60 % 60),
        _ => None,
    }
    .map(|field| i64::from(field).into())
}

fn of_day(unit: Unit, days: i64) -> Option<i64> {
    let date = Civil::of(days);
    // The first century runs from year 1 to year 100, and the one before it is number -1.
    let period = |years: i64| historical_year((date.year - 1).div_euclid(years) + 1);
    Some(match unit {
        Unit::Day => date.day,
        Unit::Week => iso_week(days).1,
        Unit::Month => date.month,
        Unit::Quarter => (date.month + 2) / 3,
        Unit::Year => period(1),
        Unit::Decade => date.year.div_euclid(10),
        Unit::Century => period(100),
        Unit::Millennium => period(1000),
        Unit::DayOfWeek => weekday(days),
        Unit::IsoDayOfWeek => days - monday_of(days) + 1,
        Unit::DayOfYear => date.day_of_year(),
        Unit::IsoYear => historical_year(iso_week(days).0),
        Unit::Julian => days - i64::from(FIRST_DATE),
        _ => return None,
    })
}

fn of_timestamp(unit: Unit, local: i64, utc: i64) -> Result<Option<Numeric>> {
    let (days, time) = split(local);
    Ok(match unit {
        Unit::Epoch => Some(Numeric::from_wide(
            i128::from(utc) - i128::from(i64::from(UNIX_EPOCH_DATE) * DAY),
            6,
        )),
        Unit::Julian => Some(
            Numeric::from(time)
                .divide(&DAY.into())?
                .add(&(days - i64::from(FIRST_DATE)).into())?,
        ),
        _ => of_clock(unit, time).or_else(|| of_day(unit, days).map(Numeric::from)),
    })
}

fn of_interval(unit: Unit, interval: Interval) -> Option<Numeric> {
    let months = i64::from(interval.months);
    match (unit, unit.months()) {
        (Unit::Epoch, _) => Some(Numeric::from_wide(interval.epoch_micros(), 6)),
        (Unit::Day, _) => Some(i64::from(interval.days).into()),
        (Unit::Month, _) => Some((months % 12).into()),
        (Unit::Quarter, _) => Some((months % 12 / 3 + 1).into()),
        (_, Some(length)) => Some((months / length).into()),
        (_, None) => of_clock(unit, interval.micros),
    }
}

fn truncate(call: &Call, zone: &TimeZone) -> Result<i64> {
    let timestamp = call.micros(1);
    if !is_finite(timestamp) {
        return Ok(timestamp);
    }
    let unit = unit(call)?;
    let local = to_local(timestamp, zone);
    let (days, time) = split(local);
    let date = Civil::of(days);
    let days = match (unit, unit.micros(), unit.months()) {
        (Unit::Day, ..) => days,
        (Unit::Week, ..) => monday_of(days),
        // Within a day the offset is kept, which matters in the hour that a change of clocks repeats.
        (_, Some(length), _) => return checked_timestamp(0, timestamp - time % length),
        (Unit::Century | Unit::Millennium, _, Some(months)) => {
            Civil::new_year(date.year - (date.year - 1).rem_euclid(months / 12))
        }
        (_, _, Some(months)) => Civil { day: 1, ..date }
            .add_months(-(date.year * 12 + date.month - 1).rem_euclid(months))
            .days(),
        _ => return Err(unsupported(call)),
    };
    to_utc(checked_timestamp(days, 0)?, zone)
}

fn truncate_interval(call: &Call) -> Result<Value> {
    let (unit, interval) = (unit(call)?, call.interval(1));
    Ok(match (unit, unit.micros(), unit.months()) {
        (Unit::Week, ..) | (_, None, None) => return Err(unsupported(call)),
        (Unit::Day, ..) => Interval {
            micros: 0,
            ..interval
        },
        (_, Some(length), _) => Interval {
            micros: interval.micros / length * length,
            ..interval
        },
        (_, _, Some(length)) => Interval {
            months: interval.months / length as i32 * length as i32,
            days: 0,
            micros: 0,
        },
    }
    .into())
}

fn bin(call: &Call) -> Result<i64> {
    let (stride, timestamp, origin) = (call.interval(0), call.micros(1), call.micros(2));
    match stride.total_micros() {
        _ if !is_finite(timestamp) => Ok(timestamp),
        _ if !is_finite(origin) => bail!(DATETIME_FIELD_OVERFLOW, "origin out of range"),
        _ if stride.months != 0 => {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "timestamps cannot be binned into intervals containing months or years"
            )
        }
        ..=0 => bail!(DATETIME_FIELD_OVERFLOW, "stride must be greater than zero"),
        stride => {
            let start = i128::from(timestamp)
                - (i128::from(timestamp) - i128::from(origin)).rem_euclid(stride);
            checked_timestamp(0, start.try_into().unwrap_or(i64::MIN))
        }
    }
}
