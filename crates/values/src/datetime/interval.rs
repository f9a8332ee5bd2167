//! Intervals and their arithmetic. Months, days and microseconds are kept apart, since none is a fixed number of
//! another.

use std::cmp::Ordering;

use jiff::tz::TimeZone;

use super::{
    Civil, DAY, HOUR, MINUTE, SECOND, checked_timestamp, is_finite, out_of_range, round_micros,
    split, to_local, to_utc,
};
use crate::{Result, Type};

/// An `interval`. Comparisons take a month as 30 days and a day as 24 hours.
#[derive(Clone, Copy, Debug, Default)]
pub struct Interval {
    pub months: i32,
    pub days: i32,
    pub micros: i64,
}

impl Interval {
    pub const fn from_micros(micros: i64) -> Self {
        Self {
            months: 0,
            days: 0,
            micros,
        }
    }

    /// Fails if a part does not fit.
    pub(crate) fn checked(months: i64, days: i64, micros: i128) -> Result<Self> {
        match (months.try_into(), days.try_into(), micros.try_into()) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Self {
                months,
                days,
                micros,
            }),
            _ => Err(out_of_range("interval")),
        }
    }

    /// The parts, with room to compute in.
    pub(crate) fn parts(self) -> (i64, i64, i128) {
        (self.months.into(), self.days.into(), self.micros.into())
    }

    /// The length with months of 30 days.
    pub fn total_micros(&self) -> i128 {
        let (months, days, micros) = self.parts();
        i128::from(months * 30 + days) * i128::from(DAY) + micros
    }

    pub(crate) fn plus(self, other: Self) -> Result<Self> {
        let (left, right) = (self.parts(), other.parts());
        Self::checked(left.0 + right.0, left.1 + right.1, left.2 + right.2)
    }

    pub(crate) fn negated(self) -> Result<Self> {
        let (months, days, micros) = self.parts();
        Self::checked(-months, -days, -micros)
    }

    /// Multiplies or divides each part. Fractions of months become days, and fractions of days become time.
    pub(crate) fn scaled(self, scale: impl Fn(f64) -> f64) -> Result<Self> {
        let (months, days) = (scale(self.months.into()), scale(self.days.into()));
        // Rounding to six places keeps float error from turning three days into two and 23:59:59.999999.
        let tidy = |value: f64| (value * 1e6).round_ties_even() / 1e6;
        let spilt_days = tidy(months.fract() * 30.0);
        let seconds = tidy((days.fract() + spilt_days.fract()) * 86_400.0);
        let carried_days = (seconds / 86_400.0).trunc();
        let micros = (scale(self.micros as f64) + (seconds - carried_days * 86_400.0) * 1e6)
            .round_ties_even();
        if !(months + days + micros).is_finite() {
            return Err(out_of_range("interval"));
        }
        Self::checked(
            months as i64,
            (days.trunc() + spilt_days.trunc() + carried_days) as i64,
            micros as i128,
        )
    }

    /// Carries whole days out of the time, and whole months out of the days, leaving parts of one sign.
    pub(crate) fn justified(self, hours: bool, days: bool) -> Result<Self> {
        let (day, (months, own_days, micros)) = (i128::from(DAY), self.parts());
        match (hours, days) {
            (true, true) => {
                let total = self.total_micros();
                Self::checked(
                    (total / day / 30) as i64,
                    (total / day % 30) as i64,
                    total % day,
                )
            }
            (true, false) => {
                let total = i128::from(own_days) * day + micros;
                Self::checked(months, (total / day) as i64, total % day)
            }
            (false, _) => Self::checked(
                (months * 30 + own_days) / 30,
                (months * 30 + own_days) % 30,
                micros,
            ),
        }
    }

    /// Drops what is finer than the type's smallest field and precision.
    pub(crate) fn constrain(self, ty: &Type) -> Self {
        let Self {
            months,
            days,
            micros,
        } = self;
        let (months, days, micros) = match ty.interval_fields() {
            Some((_, "year")) => (months / 12 * 12, 0, 0),
            Some((_, "month")) => (months, 0, 0),
            Some((_, "day")) => (months, days, 0),
            Some((_, "hour")) => (months, days, micros / HOUR * HOUR),
            Some((_, "minute")) => (months, days, micros / MINUTE * MINUTE),
            _ => (
                months,
                days,
                round_micros(micros, ty.time_precision().unwrap_or(6)),
            ),
        };
        Self {
            months,
            days,
            micros,
        }
    }

    /// The timestamp this long after another. Months and days are counted in the zone's calendar.
    pub(crate) fn after(self, mut timestamp: i64, zone: &TimeZone) -> Result<i64> {
        if !is_finite(timestamp) {
            return Ok(timestamp);
        }
        for (months, days) in [(self.months, 0), (0, self.days)] {
            if (months, days) != (0, 0) {
                let (day, time) = split(to_local(timestamp, zone));
                let day = Civil::of(day).add_months(months.into()).days() + i64::from(days);
                timestamp = to_utc(checked_timestamp(day, time)?, zone)?;
            }
        }
        checked_timestamp(0, timestamp.saturating_add(self.micros))
    }

    /// `age`: the difference between two local times in years, months and days of the calendar.
    pub(crate) fn between_dates(later: i64, earlier: i64) -> Result<Self> {
        if !is_finite(later) || !is_finite(earlier) {
            return Err(out_of_range("timestamp"));
        }
        if later < earlier {
            return Self::between_dates(earlier, later)?.negated();
        }
        let ((later_day, later_time), (earlier_day, earlier_time)) = (split(later), split(earlier));
        let (later, earlier) = (Civil::of(later_day), Civil::of(earlier_day));
        let days = later.day - earlier.day - i64::from(later_time < earlier_time);
        let months =
            (later.year - earlier.year) * 12 + later.month - earlier.month - i64::from(days < 0);
        let days = if days < 0 {
            days + earlier.month_length()
        } else {
            days
        };
        Self::checked(
            months,
            days,
            (later_time - earlier_time).rem_euclid(DAY).into(),
        )
    }

    /// The length as `extract(epoch ...)` counts it, with years of 365.25 days.
    pub(crate) fn epoch_micros(self) -> i128 {
        self.total_micros() + i128::from(self.months / 12) * i128::from(5 * DAY + 21_600 * SECOND)
    }
}

impl Ord for Interval {
    fn cmp(&self, other: &Self) -> Ordering {
        self.total_micros().cmp(&other.total_micros())
    }
}

crate::value::order_by_cmp!(Interval);
