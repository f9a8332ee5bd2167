//! Dates and times, as counts of days and microseconds from 2000-01-01, which is how the wire carries them.
//!
//! PostgreSQL's years run from 4714 BC to beyond 294,000, further than any date library's, so the calendar is our
//! own. `jiff` supplies the time zones.

mod interval;
mod interval_text;
mod parse;
mod tokens;
mod unit;
mod write;
mod zone;

use std::cmp::Ordering;
use std::time::{SystemTime, UNIX_EPOCH};

pub use interval::Interval;
pub(crate) use parse::{parse_date, parse_time, parse_timestamp};
pub(crate) use unit::Unit;
pub(crate) use write::{Style, write_date, write_offset, write_time, write_timestamp};
pub use zone::parse_time_zone;
pub(crate) use zone::{
    abbreviation_at, find_whole_zone, find_zone, offset_at, offset_of_local, to_local, to_utc,
};

use crate::{Error, Result, error};

pub(crate) const SECOND: i64 = 1_000_000;
pub(crate) const MINUTE: i64 = 60 * SECOND;
pub(crate) const HOUR: i64 = 60 * MINUTE;
pub(crate) const DAY: i64 = 24 * HOUR;

/// 1970-01-01.
pub(crate) const UNIX_EPOCH_DATE: i32 = -10_957;
/// Julian day 0, 4714-11-24 BC, which is the first date.
pub(crate) const FIRST_DATE: i32 = -2_451_545;
/// The first day that is too late for a date, and for a timestamp.
const END_OF_DATES: i64 = 2_145_031_949;
const END_OF_TIMESTAMPS: i64 = 106_751_983;

pub(crate) const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
pub(crate) const DAY_NAMES: [&str; 7] = [
    "Sunday",
    "Monday",
    "Tuesday",
    "Wednesday",
    "Thursday",
    "Friday",
    "Saturday",
];

/// A time of day with an offset from UTC.
#[derive(Clone, Copy, Debug)]
pub struct TimeTz {
    pub micros: i64,
    /// Seconds east of Greenwich.
    pub offset: i32,
}

impl TimeTz {
    pub(crate) fn utc_micros(&self) -> i64 {
        self.micros - i64::from(self.offset) * SECOND
    }
}

impl Ord for TimeTz {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.utc_micros(), other.offset).cmp(&(other.utc_micros(), self.offset))
    }
}

crate::value::order_by_cmp!(TimeTz);

/// A day of the proleptic Gregorian calendar. Year 0 is 1 BC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Civil {
    pub year: i64,
    pub month: i64,
    pub day: i64,
}

/// Days in 400 years, after which the calendar repeats.
const ERA: i64 = 146_097;
/// Days from 2000-01-01 to 2000-03-01. Years are counted from March, so that the leap day comes last.
const MARCH: i64 = 60;

impl Civil {
    pub fn of(days: i64) -> Self {
        let (era, day_of_era) = (
            (days - MARCH).div_euclid(ERA),
            (days - MARCH).rem_euclid(ERA),
        );
        let year =
            (day_of_era - day_of_era / 1460 + day_of_era / 36_524 - day_of_era / (ERA - 1)) / 365;
        let day_of_year = day_of_era - (365 * year + year / 4 - year / 100);
        let month = (5 * day_of_year + 2) / 153;
        let day = day_of_year - (153 * month + 2) / 5 + 1;
        Self {
            year: 2000 + era * 400 + year + i64::from(month >= 10),
            month: (month + 2) % 12 + 1,
            day,
        }
    }

    pub fn days(self) -> i64 {
        let years = self.year - 2000 - i64::from(self.month <= 2);
        let (era, year) = (years.div_euclid(400), years.rem_euclid(400));
        let day_of_year = (153 * ((self.month + 9) % 12) + 2) / 5 + self.day - 1;
        era * ERA + year * 365 + year / 4 - year / 100 + day_of_year + MARCH
    }

    pub fn new_year(year: i64) -> i64 {
        Self {
            year,
            month: 1,
            day: 1,
        }
        .days()
    }

    pub fn month_length(self) -> i64 {
        match self.month {
            2 => {
                28 + i64::from(self.year % 4 == 0 && (self.year % 100 != 0 || self.year % 400 == 0))
            }
            4 | 6 | 9 | 11 => 30,
            _ => 31,
        }
    }

    pub fn is_valid(self) -> bool {
        (1..=12).contains(&self.month) && (1..=self.month_length()).contains(&self.day)
    }

    pub fn day_of_year(self) -> i64 {
        self.days() - Self::new_year(self.year) + 1
    }

    /// The same day of another month, or that month's last.
    pub fn add_months(self, months: i64) -> Self {
        let months = self.year * 12 + self.month - 1 + months;
        let moved = Self {
            year: months.div_euclid(12),
            month: months.rem_euclid(12) + 1,
            day: 1,
        };
        Self {
            day: self.day.min(moved.month_length()),
            ..moved
        }
    }
}

/// 0 for Sunday.
pub(crate) fn weekday(days: i64) -> i64 {
    (days + 6).rem_euclid(7)
}

pub(crate) fn monday_of(days: i64) -> i64 {
    days - (weekday(days) + 6) % 7
}

/// The ISO 8601 year and week: those of the week's Thursday.
pub(crate) fn iso_week(days: i64) -> (i64, i64) {
    let thursday = Civil::of(monday_of(days) + 3);
    (thursday.year, (thursday.day_of_year() - 1) / 7 + 1)
}

/// The year as people count it, with no year 0: -1 is 1 BC.
pub(crate) fn historical_year(year: i64) -> i64 {
    if year > 0 { year } else { year - 1 }
}

/// The day and the time of day.
pub(crate) fn split(timestamp: i64) -> (i64, i64) {
    (timestamp.div_euclid(DAY), timestamp.rem_euclid(DAY))
}

pub(crate) fn is_finite(timestamp: i64) -> bool {
    timestamp != i64::MIN && timestamp != i64::MAX
}

pub(crate) fn is_finite_date(date: i32) -> bool {
    date != i32::MIN && date != i32::MAX
}

pub(crate) fn out_of_range(what: &str) -> Error {
    error!(DATETIME_FIELD_OVERFLOW, "{what} out of range")
}

pub(crate) fn checked_date(days: i64) -> Result<i32> {
    if (FIRST_DATE.into()..END_OF_DATES).contains(&days) {
        Ok(days as i32)
    } else {
        Err(out_of_range("date"))
    }
}

/// The timestamp so many days and microseconds after the epoch.
pub(crate) fn checked_timestamp(days: i64, micros: i64) -> Result<i64> {
    let timestamp = i128::from(days) * i128::from(DAY) + i128::from(micros);
    let valid = i128::from(i64::from(FIRST_DATE) * DAY)..i128::from(END_OF_TIMESTAMPS * DAY);
    if valid.contains(&timestamp) {
        Ok(timestamp as i64)
    } else {
        Err(out_of_range("timestamp"))
    }
}

pub(crate) fn date_to_timestamp(date: i32) -> Result<i64> {
    match date {
        i32::MIN => Ok(i64::MIN),
        i32::MAX => Ok(i64::MAX),
        _ => checked_timestamp(date.into(), 0)
            .map_err(|_| error!(DATETIME_FIELD_OVERFLOW, "date out of range for timestamp")),
    }
}

pub(crate) fn timestamp_to_date(timestamp: i64) -> i32 {
    match timestamp {
        i64::MIN => i32::MIN,
        i64::MAX => i32::MAX,
        _ => split(timestamp).0 as i32,
    }
}

/// Rounds to so many digits of a second, with halves going away from zero.
pub(crate) fn round_micros(micros: i64, precision: u32) -> i64 {
    let unit = 10i64.pow(6 - precision);
    if is_finite(micros) {
        micros.saturating_add(micros.signum() * (unit / 2)) / unit * unit
    } else {
        micros
    }
}

/// The present, as in [`Value::TimestampTz`](crate::Value::TimestampTz).
pub fn timestamp_now() -> i64 {
    timestamp_from_unix_micros(
        SystemTime::now()
            .duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_micros() as i64,
    )
}

/// Whether a text may have a word such as `today`, which reads as a different date or time whenever it is read.
pub fn may_be_relative_time(text: &str) -> bool {
    let has = |word: &str| {
        text.as_bytes()
            .windows(word.len())
            .any(|part| part.eq_ignore_ascii_case(word.as_bytes()))
    };
    ["now", "today", "tomorrow", "yesterday"]
        .into_iter()
        .any(has)
}

pub fn timestamp_from_unix_micros(micros: i64) -> i64 {
    micros.saturating_add(i64::from(UNIX_EPOCH_DATE) * DAY)
}
