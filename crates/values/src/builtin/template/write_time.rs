//! `to_char` of timestamps and intervals.

use std::sync::LazyLock;

use super::{Item, in_case_of, ordinal_suffix, parse, roman};
use crate::datetime::{
    Civil, DAY_NAMES, FIRST_DATE, HOUR, MINUTE, MONTH_NAMES, SECOND, abbreviation_at,
    historical_year, is_finite, iso_week, monday_of, offset_at, split, to_local, weekday,
    write_offset,
};
use crate::{Call, Result, Value, bail};

pub(super) static KEYWORDS: LazyLock<Vec<&str>> = LazyLock::new(|| {
    "A.D. A.M. AD AM B.C. BC CC DAY DDD DD DY D FF1 FF2 FF3 FF4 FF5 FF6 FM FX HH24 HH12 \
    HH IDDD ID IW IYYY IYY IY I J MI MM MONTH MON MS OF P.M. PM Q RM SSSSS SSSS SS TH TM TZH TZM TZ US WW W Y,YYY \
    YYYY YYY YY Y"
        .split(' ')
        .collect()
});

/// The fields of a timestamp or an interval.
struct Parts {
    date: Civil,
    /// `None` for an interval.
    days: Option<i64>,
    time: i64,
    offset: i32,
    abbreviation: String,
}

pub(in crate::builtin) fn format_time(value: &Value, template: &str, call: &Call) -> Result<Value> {
    let at = |local: i64, offset, abbreviation| {
        let (days, time) = split(local);
        Parts {
            date: Civil::of(days),
            days: Some(days),
            time,
            offset,
            abbreviation,
        }
    };
    let parts = match (value, call.time_zone()) {
        _ if template.is_empty() => return Ok(Value::Null),
        (&Value::Timestamp(local), _) if is_finite(local) => at(local, 0, String::new()),
        (&Value::TimestampTz(utc), zone) if is_finite(utc) => at(
            to_local(utc, zone),
            offset_at(utc, zone),
            abbreviation_at(utc, zone),
        ),
        (Value::Interval(interval), _) => {
            let (months, day, _) = interval.parts();
            let date = Civil {
                year: months / 12,
                month: months % 12,
                day,
            };
            Parts {
                date,
                days: None,
                time: interval.micros,
                offset: 0,
                abbreviation: String::new(),
            }
        }
        _ => return Ok(Value::Null),
    };
    let (mut out, mut fill, mut items) = (
        String::new(),
        true,
        parse(template, &KEYWORDS)?.into_iter().peekable(),
    );
    while let Some(item) = items.next() {
        match item {
            Item::Literal(character) => out.push(character),
            Item::Keyword("FM" | "TM", _) => fill = false,
            Item::Keyword("FX", _) => {}
            Item::Keyword("TH", written) => out.push_str(written),
            Item::Keyword(keyword, written) => {
                let text = parts.text(keyword, std::mem::replace(&mut fill, true))?;
                out.push_str(&in_case_of(written, &text));
                if let Some(Item::Keyword(_, written)) =
                    items.next_if(|next| matches!(next, Item::Keyword("TH", _)))
                    && text.ends_with(|last: char| last.is_ascii_digit())
                {
                    out.push_str(&in_case_of(written, ordinal_suffix(&text)));
                }
            }
        }
    }
    Ok(out.into())
}

impl Parts {
    fn days(&self) -> Result<i64> {
        match self.days {
            Some(days) => Ok(days),
            None => bail!(
                INVALID_DATETIME_FORMAT,
                "invalid format specification for an interval value"
            ),
        }
    }

    /// `fill` pads the text to its full width.
    fn text(&self, keyword: &str, fill: bool) -> Result<String> {
        let padded = |text: &str, width: usize| format!("{text:0$}", if fill { width } else { 0 });
        let month = || {
            self.days()
                .map(|_| MONTH_NAMES[self.date.month as usize - 1])
        };
        let day = || self.days().map(|days| DAY_NAMES[weekday(days) as usize]);
        let dotted = |text: &str| {
            if keyword.contains('.') {
                text.chars().flat_map(|letter| [letter, '.']).collect()
            } else {
                text.to_owned()
            }
        };
        Ok(match keyword {
            "AM" | "PM" | "A.M." | "P.M." => dotted(if self.time / HOUR % 24 >= 12 {
                "PM"
            } else {
                "AM"
            }),
            "AD" | "BC" | "A.D." | "B.C." => self
                .days()
                .map(|_| dotted(if self.date.year > 0 { "AD" } else { "BC" }))?,
            "MONTH" => padded(month()?, 9),
            "MON" => month()?[..3].to_owned(),
            "DAY" => padded(day()?, 9),
            "DY" => day()?[..3].to_owned(),
            "RM" if self.date.month == 0 && self.date.year != 0 => {
                padded(if self.date.year > 0 { "XII" } else { "I" }, 4)
            }
            "RM" => roman(&(self.date.month + if self.date.month < 0 { 13 } else { 0 }).into())
                .map(|month| padded(&month, 4))
                .unwrap_or_default(),
            "Q" if self.date.month == 0 => String::new(),
            "Y,YYY" => format!(
                "{},{:03}",
                self.year(self.date.year) / 1000,
                self.year(self.date.year) % 1000
            ),
            "TZ" => self.days().map(|_| self.abbreviation.clone())?,
            "TZH" => self.days().map(|_| {
                format!(
                    "{}{:02}",
                    if self.offset < 0 { '-' } else { '+' },
                    self.offset.abs() / 3600
                )
            })?,
            "TZM" => self
                .days()
                .map(|_| format!("{:02}", self.offset.abs() / 60 % 60))?,
            "OF" => {
                let mut text = Vec::new();
                self.days()
                    .map(|_| write_offset(self.offset / 60 * 60, false, &mut text))?;
                text.drain(1..1 + usize::from(!fill && text[1] == b'0'));
                String::from_utf8_lossy(&text).into_owned()
            }
            _ => {
                let (number, width) = self.number(keyword)?;
                let fraction = matches!(keyword, "MS" | "US") || keyword.starts_with("FF");
                format!(
                    "{number:00$}",
                    if fill || fraction {
                        width + usize::from(number < 0 && !fraction && keyword != "DD")
                    } else {
                        0
                    }
                )
            }
        })
    }

    fn year(&self, year: i64) -> i64 {
        if self.days.is_some() {
            historical_year(year).abs()
        } else {
            year
        }
    }

    /// A numeric field with its width.
    fn number(&self, keyword: &str) -> Result<(i64, usize)> {
        let Self { date, time, .. } = *self;
        let day_of_year = self
            .days
            .map_or((date.year * 12 + date.month) * 30 + date.day, |_| {
                date.day_of_year()
            });
        let last_digits = |year| {
            (
                if keyword.len() == 4 {
                    year
                } else {
                    year % 10i64.pow(keyword.len() as u32)
                },
                keyword.len(),
            )
        };
        let fraction = |digits: u8| {
            (
                time % SECOND / 10i64.pow(6 - u32::from(digits)),
                usize::from(digits),
            )
        };
        let iso_day = || self.days().map(|days| days - monday_of(days) + 1);
        Ok(match keyword {
            "HH24" => (time / HOUR, 2),
            "HH" | "HH12" => (
                Some(time / HOUR % 12)
                    .filter(|&hour| hour != 0)
                    .unwrap_or(12),
                2,
            ),
            "MI" => (time / MINUTE % 60, 2),
            "SS" => (time / SECOND % 60, 2),
            "SSSS" | "SSSSS" => (time / SECOND, 0),
            "MS" => fraction(3),
            "US" => fraction(6),
            "YYYY" | "YYY" | "YY" | "Y" => last_digits(self.year(date.year)),
            "IYYY" | "IYY" | "IY" | "I" => last_digits(self.year(iso_week(self.days()?).0)),
            "CC" if self.days.is_none() => (date.year / 100, 2),
            "CC" => (historical_year((date.year - 1).div_euclid(100) + 1), 2),
            "Q" => ((date.month - 1) / 3 + 1, 0),
            "MM" => (date.month, 2),
            "DD" => (date.day, 2),
            "DDD" => (day_of_year, 3),
            "D" => (weekday(self.days()?) + 1, 0),
            "ID" => (iso_day()?, 0),
            "IDDD" => ((iso_week(self.days()?).1 - 1) * 7 + iso_day()?, 3),
            "IW" => (iso_week(self.days()?).1, 2),
            "WW" => ((day_of_year - 1) / 7 + 1, 2),
            "W" => ((date.day - 1) / 7 + 1, 0),
            "J" => (self.days()? - i64::from(FIRST_DATE), 0),
            _ => fraction(keyword.as_bytes()[2] - b'0'),
        })
    }
}
