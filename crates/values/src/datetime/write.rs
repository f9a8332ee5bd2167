//! Writing dates and times, in each value of `DateStyle` and for JSON.

use jiff::tz::TimeZone;

use super::{
    Civil, DAY_NAMES, HOUR, MINUTE, MONTH_NAMES, SECOND, abbreviation_at, historical_year,
    is_finite, is_finite_date, offset_at, split, weekday,
};
use crate::{DateOrder, DateStyle, Settings};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    /// `2024-01-02 03:04:05+01`
    Iso,
    /// `2024-01-02T03:04:05+01:00`
    Json,
    /// `01/02/2024 03:04:05 CET`. A timestamp whose joint is `-` is spelt out: `Tue Jan 02 03:04:05 2024 CET`.
    Traditional { joint: u8, day_first: bool },
}

impl From<&Settings> for Style {
    fn from(settings: &Settings) -> Self {
        let day_first = settings.date_order == DateOrder::DayMonthYear;
        match settings.date_style {
            DateStyle::Iso => Self::Iso,
            DateStyle::Sql => Self::Traditional {
                joint: b'/',
                day_first,
            },
            DateStyle::Postgres => Self::Traditional {
                joint: b'-',
                day_first,
            },
            DateStyle::German => Self::Traditional {
                joint: b'.',
                day_first: true,
            },
        }
    }
}

/// Writes a number that is not negative with at least `width` digits.
pub(super) fn write_padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.extend(std::iter::repeat_n(
        b'0',
        width.saturating_sub(digits.len()),
    ));
    out.extend_from_slice(digits.as_bytes());
}

/// Writes microseconds as seconds, with no trailing zeros in the fraction.
pub(super) fn write_seconds(micros: u64, width: usize, out: &mut Vec<u8>) {
    write_padded(micros / SECOND as u64, width, out);
    if !micros.is_multiple_of(SECOND as u64) {
        out.push(b'.');
        write_padded(micros % SECOND as u64, 6, out);
        while out.pop_if(|digit| *digit == b'0').is_some() {}
    }
}

/// Writes hours, minutes and seconds, with no sign.
pub(super) fn write_clock(micros: u64, hour_width: usize, out: &mut Vec<u8>) {
    write_padded(micros / HOUR as u64, hour_width, out);
    out.push(b':');
    write_padded(micros / MINUTE as u64 % 60, 2, out);
    out.push(b':');
    write_seconds(micros % MINUTE as u64, 2, out);
}

pub(crate) fn write_time(micros: i64, out: &mut Vec<u8>) {
    write_clock(micros.unsigned_abs(), 2, out);
}

pub(crate) fn write_offset(seconds_east: i32, always_minutes: bool, out: &mut Vec<u8>) {
    let seconds = u64::from(seconds_east.unsigned_abs());
    out.push(if seconds_east < 0 { b'-' } else { b'+' });
    write_padded(seconds / 3600, 2, out);
    for (part, needed) in [
        (seconds / 60 % 60, always_minutes || seconds % 3600 != 0),
        (seconds % 60, seconds % 60 != 0),
    ] {
        if needed {
            out.push(b':');
            write_padded(part, 2, out);
        }
    }
}

fn write_day(date: Civil, style: Style, out: &mut Vec<u8>) {
    let (year, month, day) = (
        (historical_year(date.year), 4),
        (date.month, 2),
        (date.day, 2),
    );
    let (parts, joint) = match style {
        Style::Iso | Style::Json => ([year, month, day], b'-'),
        Style::Traditional {
            joint,
            day_first: true,
        } => ([day, month, year], joint),
        Style::Traditional {
            joint,
            day_first: false,
        } => ([month, day, year], joint),
    };
    for (index, (part, width)) in parts.into_iter().enumerate() {
        out.extend((index > 0).then_some(joint));
        write_padded(part.unsigned_abs(), width, out);
    }
}

fn write_spelt_out(date: Civil, time: i64, day_first: bool, out: &mut Vec<u8>) {
    let (name, month) = (
        DAY_NAMES[weekday(date.days()) as usize],
        MONTH_NAMES[date.month as usize - 1],
    );
    let day = if day_first {
        format!("{:02} {month:.3}", date.day)
    } else {
        format!("{month:.3} {:02}", date.day)
    };
    out.extend(format!("{name:.3} {day} ").bytes());
    write_time(time, out);
    out.push(b' ');
    write_padded(historical_year(date.year).unsigned_abs(), 4, out);
}

fn write_era(date: Civil, out: &mut Vec<u8>) {
    if date.year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

fn write_infinity(negative: bool, out: &mut Vec<u8>) {
    out.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

pub(crate) fn write_date(days: i32, style: Style, out: &mut Vec<u8>) {
    if !is_finite_date(days) {
        return write_infinity(days < 0, out);
    }
    let date = Civil::of(days.into());
    write_day(date, style, out);
    write_era(date, out);
}

/// Writes a `timestamp`, or with a zone a `timestamptz`.
pub(crate) fn write_timestamp(
    timestamp: i64,
    zone: Option<&TimeZone>,
    style: Style,
    out: &mut Vec<u8>,
) {
    if !is_finite(timestamp) {
        return write_infinity(timestamp < 0, out);
    }
    let offset = zone.map_or(0, |zone| offset_at(timestamp, zone));
    let (days, time) = split(timestamp.saturating_add(i64::from(offset) * SECOND));
    let date = Civil::of(days);
    if let Style::Traditional {
        joint: b'-',
        day_first,
    } = style
    {
        write_spelt_out(date, time, day_first, out);
    } else {
        write_day(date, style, out);
        out.push(if style == Style::Json { b'T' } else { b' ' });
        write_time(time, out);
    }
    match (zone, style) {
        (None, _) => {}
        (Some(zone), Style::Traditional { .. }) => {
            out.extend(format!(" {}", abbreviation_at(timestamp, zone)).bytes())
        }
        (Some(_), _) => write_offset(offset, style == Style::Json, out),
    }
    write_era(date, out);
}
