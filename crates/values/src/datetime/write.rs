//! Writing dates and times in ISO style.

use jiff::tz::TimeZone;

use super::{Civil, HOUR, MINUTE, SECOND, is_finite, is_finite_date, offset_at, split};

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Style {
    /// `2024-01-02 03:04:05+01`
    Sql,
    /// `2024-01-02T03:04:05+01:00`
    Json,
}

/// Writes a number that is not negative with at least `width` digits.
pub(super) fn write_padded(number: u64, width: usize, out: &mut Vec<u8>) {
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(number);
    out.extend(std::iter::repeat_n(b'0', width.saturating_sub(digits.len())));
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
    for (part, needed) in
        [(seconds / 60 % 60, always_minutes || seconds % 3600 != 0), (seconds % 60, seconds % 60 != 0)]
    {
        if needed {
            out.push(b':');
            write_padded(part, 2, out);
        }
    }
}

/// Writes a day, then whatever `rest` writes, then the era if it is BC.
fn write_day(days: i64, out: &mut Vec<u8>, rest: impl FnOnce(&mut Vec<u8>)) {
    let Civil { year, month, day } = Civil::of(days);
    write_padded(super::historical_year(year).unsigned_abs(), 4, out);
    for part in [month, day] {
        out.push(b'-');
        write_padded(part as u64, 2, out);
    }
    rest(out);
    if year <= 0 {
        out.extend_from_slice(b" BC");
    }
}

fn write_infinity(negative: bool, out: &mut Vec<u8>) {
    out.extend_from_slice(if negative { b"-infinity" } else { b"infinity" });
}

pub(crate) fn write_date(date: i32, out: &mut Vec<u8>) {
    if is_finite_date(date) { write_day(date.into(), out, |_| {}) } else { write_infinity(date < 0, out) }
}

/// Writes a `timestamp`, or with a zone a `timestamptz`.
pub(crate) fn write_timestamp(timestamp: i64, zone: Option<&TimeZone>, style: Style, out: &mut Vec<u8>) {
    if !is_finite(timestamp) {
        return write_infinity(timestamp < 0, out);
    }
    let offset = zone.map(|zone| offset_at(timestamp, zone));
    let (days, time) = split(timestamp.saturating_add(i64::from(offset.unwrap_or(0)) * SECOND));
    write_day(days, out, |out| {
        out.push(if style == Style::Json { b'T' } else { b' ' });
        write_time(time, out);
        if let Some(offset) = offset {
            write_offset(offset, style == Style::Json, out);
        }
    });
}
