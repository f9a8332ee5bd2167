//! Reading dates and times in the many forms that PostgreSQL accepts.
//!
//! The fields are read from left to right, and what a bare number means depends on which parts are already known:
//! in `Jan 8 1999` the 8 follows a month, so it is the day.

use jiff::tz::TimeZone;

use super::tokens::{Parsed, Problem, Token, clock, decimal, fraction_of, integer, tokenise};
use super::{
    Civil, DAY, DAY_NAMES, FIRST_DATE, HOUR, MINUTE, MONTH_NAMES, SECOND, TimeTz, UNIX_EPOCH_DATE,
    checked_date, checked_timestamp, find_zone, offset_of_local, split, to_local, zone,
};
use crate::{Context, DateOrder, Error, Result, error};

pub(crate) fn parse_date(text: &str, context: &dyn Context) -> Result<i32> {
    let read = || {
        let fields = Fields::read(text, false, context)?;
        fields.time_of_day()?;
        let infinity = |negative| if negative { i32::MIN } else { i32::MAX };
        fields
            .infinite
            .map(infinity)
            .map_or_else(|| checked_date(fields.days()?).map_err(too_far(text)), Ok)
    };
    read().map_err(|problem| problem.explain("date", text))
}

/// Reads a `timestamp`, which ignores any zone in the text, or a `timestamptz`.
pub(crate) fn parse_timestamp(text: &str, with_zone: bool, context: &dyn Context) -> Result<i64> {
    let read = || {
        let fields = Fields::read(text, false, context)?;
        if let Some(negative) = fields.infinite {
            return Ok(if negative { i64::MIN } else { i64::MAX });
        }
        let (days, time) = (fields.days()?, fields.time_of_day()?);
        let offset = if with_zone {
            fields.offset(days, time)
        } else {
            0
        };
        checked_timestamp(days, time - i64::from(offset) * SECOND).map_err(too_far(text))
    };
    read().map_err(|problem| {
        problem.explain(
            if with_zone {
                "timestamp with time zone"
            } else {
                "timestamp"
            },
            text,
        )
    })
}

pub(crate) fn parse_time(text: &str, with_zone: bool, context: &dyn Context) -> Result<TimeTz> {
    let read = || {
        let fields = Fields::read(text, true, context)?;
        let micros = fields
            .time
            .ok_or(Problem::Syntax)
            .and_then(|_| fields.time_of_day())?;
        let days = match fields.year.or(fields.month) {
            Some(_) => fields.days()?,
            // Without a date, nothing says which of the zone's offsets is meant.
            None if fields.zone.as_ref().is_some_and(has_summer_time) => {
                return Err(Problem::Syntax);
            }
            None => fields.today(),
        };
        Ok(TimeTz {
            micros,
            offset: fields.offset(days, micros),
        })
    };
    read().map_err(|problem| {
        problem.explain(
            if with_zone {
                "time with time zone"
            } else {
                "time"
            },
            text,
        )
    })
}

fn has_summer_time(zone: &TimeZone) -> bool {
    zone.following(jiff::Timestamp::UNIX_EPOCH).next().is_some()
}

fn too_far(text: &str) -> impl Fn(Error) -> Problem {
    move |error| Problem::Other(Error::new(error.state, format!("{error}: \"{text}\"")))
}

impl Problem {
    pub(super) fn explain(self, ty: &str, text: &str) -> Error {
        match self {
            Self::Syntax => error!(
                INVALID_DATETIME_FORMAT,
                "invalid input syntax for type {ty}: \"{text}\""
            ),
            Self::FieldOverflow if ty == "interval" => {
                error!(
                    INTERVAL_FIELD_OVERFLOW,
                    "interval field value out of range: \"{text}\""
                )
            }
            Self::FieldOverflow => error!(
                DATETIME_FIELD_OVERFLOW,
                "date/time field value out of range: \"{text}\""
            )
            .with_hint("Perhaps you need a different \"datestyle\" setting."),
            Self::OffsetOverflow => {
                error!(
                    INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
                    "time zone displacement out of range: \"{text}\""
                )
            }
            Self::Other(error) => error,
        }
    }
}

/// Whether `word` is the name or its first three letters.
fn abbreviates(word: &str, name: &str) -> bool {
    word.eq_ignore_ascii_case(name) || word.eq_ignore_ascii_case(&name[..3])
}

fn month_number(word: &str) -> Option<i64> {
    let word = if word.eq_ignore_ascii_case("sept") {
        "sep"
    } else {
        word
    };
    MONTH_NAMES
        .iter()
        .position(|name| abbreviates(word, name))
        .map(|index| index as i64 + 1)
}

fn is_keyword(word: &str) -> bool {
    ["t", "j", "jd", "julian", "am", "pm"]
        .iter()
        .any(|keyword| word.eq_ignore_ascii_case(keyword))
        || month_number(word).is_some()
}

/// Fills a field, which must not be given twice.
fn set<T>(field: &mut Option<T>, value: T) -> Parsed<()> {
    if field.replace(value).is_some() {
        Err(Problem::Syntax)
    } else {
        Ok(())
    }
}

/// What has been read so far.
struct Fields<'a> {
    context: &'a dyn Context,
    /// A bare number is a time, not a date.
    time_only: bool,
    year: Option<i64>,
    month: Option<i64>,
    day: Option<i64>,
    day_of_year: Option<i64>,
    time: Option<i64>,
    zone: Option<TimeZone>,
    afternoon: Option<bool>,
    before_christ: Option<bool>,
    /// True for minus infinity.
    infinite: Option<bool>,
    short_year: bool,
    named_month: bool,
    /// The year is as [`Civil`] counts it, not as it was written.
    computed_year: bool,
}

impl<'a> Fields<'a> {
    fn read(text: &str, time_only: bool, context: &'a dyn Context) -> Parsed<Self> {
        let mut fields = Self {
            context,
            time_only,
            year: None,
            month: None,
            day: None,
            day_of_year: None,
            time: None,
            zone: None,
            afternoon: None,
            before_christ: None,
            infinite: None,
            short_year: false,
            named_month: false,
            computed_year: false,
        };
        let mut tokens = tokenise(text, is_keyword)?.into_iter().peekable();
        while let Some(token) = tokens.next() {
            match token {
                Token::Clock(text) => set(
                    &mut fields.time,
                    clock(text, false)?
                        .try_into()
                        .map_err(|_| Problem::FieldOverflow)?,
                )?,
                Token::Signed(negative, text) => fields.read_offset(negative, text)?,
                Token::Number(text) => fields.read_number(text)?,
                Token::Joined(text) => fields.read_joined(text, tokens.peek().is_none())?,
                Token::Word("t" | "T") => match tokens.peek() {
                    Some(Token::Clock(_) | Token::Number(_) | Token::Joined(_))
                        if time_only || fields.has_date() => {}
                    _ => return Err(Problem::Syntax),
                },
                Token::Word(word)
                    if ["j", "jd", "julian"]
                        .iter()
                        .any(|known| word.eq_ignore_ascii_case(known)) =>
                {
                    fields.read_julian(tokens.next())?
                }
                Token::Word(word) => fields.read_word(word)?,
            }
        }
        if fields.infinite.is_some() && fields.year.or(fields.month).is_some() {
            Err(Problem::Syntax)
        } else {
            Ok(fields)
        }
    }

    fn has_date(&self) -> bool {
        self.year.is_some()
            && (self.day_of_year.is_some() || (self.month.is_some() && self.day.is_some()))
    }

    fn set_date(&mut self, days: i64) -> Parsed<()> {
        let Civil { year, month, day } = Civil::of(days);
        self.computed_year = true;
        set(&mut self.year, year)
            .and(set(&mut self.month, month))
            .and(set(&mut self.day, day))
    }

    fn now(&self) -> i64 {
        to_local(
            self.context.transaction_time(),
            &self.context.settings().time_zone,
        )
    }

    fn today(&self) -> i64 {
        split(self.now()).0
    }

    fn read_word(&mut self, word: &str) -> Parsed<()> {
        if let Some(month) = month_number(word) {
            return self.read_month_name(month);
        }
        let word = word.to_ascii_lowercase();
        match word.as_str() {
            "am" | "pm" => set(&mut self.afternoon, word == "pm"),
            "ad" | "bc" => set(&mut self.before_christ, word == "bc"),
            "infinity" | "-infinity" => set(&mut self.infinite, word.starts_with('-')),
            "today" => self.set_date(self.today()),
            "tomorrow" => self.set_date(self.today() + 1),
            "yesterday" => self.set_date(self.today() - 1),
            "epoch" => self
                .set_date(UNIX_EPOCH_DATE.into())
                .and(set(&mut self.zone, TimeZone::UTC)),
            "allballs" => set(&mut self.time, 0).and(set(&mut self.zone, TimeZone::UTC)),
            "now" => {
                let utc = self.context.transaction_time();
                let offset = super::offset_at(utc, &self.context.settings().time_zone);
                let (days, time) = split(utc + i64::from(offset) * SECOND);
                self.zone = zone::fixed(offset);
                self.set_date(days).and(set(&mut self.time, time))
            }
            "at" | "on" | "tues" | "weds" | "thur" | "thurs" => Ok(()),
            _ if DAY_NAMES.iter().any(|name| abbreviates(&word, name)) => Ok(()),
            _ => set(
                &mut self.zone,
                find_zone(&word).map_err(|_| Problem::Syntax)?,
            ),
        }
    }

    fn read_month_name(&mut self, month: i64) -> Parsed<()> {
        // In `8 Jan` the 8 was taken for a month, and now proves to be the day.
        if !self.named_month && self.day.is_none() {
            self.day = self.month.take();
        }
        self.named_month = true;
        set(&mut self.month, month)
    }

    fn read_julian(&mut self, token: Option<Token>) -> Parsed<()> {
        let Some(Token::Number(text) | Token::Joined(text)) = token else {
            return Err(Problem::Syntax);
        };
        let (number, offset) = text
            .split_once('-')
            .map_or((text, None), |(number, offset)| (number, Some(offset)));
        let (day, fraction) = decimal(number)?;
        self.set_date(
            i64::from(i32::try_from(day).map_err(|_| Problem::FieldOverflow)?)
                + i64::from(FIRST_DATE),
        )?;
        if number.contains('.') {
            set(&mut self.time, (fraction * DAY as f64) as i64)?;
        }
        offset.map_or(Ok(()), |offset| self.read_offset(true, offset))
    }

    fn read_offset(&mut self, negative: bool, text: &str) -> Parsed<()> {
        let mut parts = [0; 3];
        for (part, text) in parts.iter_mut().zip(text.splitn(3, ':')) {
            *part = integer(text)?;
        }
        if !text.contains(':') && text.len() > 2 {
            parts = [parts[0] / 100, parts[0] % 100, 0];
        }
        let [hours @ ..=15, minutes @ ..=59, seconds @ ..=59] = parts else {
            return Err(Problem::OffsetOverflow);
        };
        let seconds = (hours * 3600 + minutes * 60 + seconds) as i32;
        set(
            &mut self.zone,
            zone::fixed(if negative { -seconds } else { seconds })
                .ok_or(Problem::OffsetOverflow)?,
        )
    }

    fn read_joined(&mut self, text: &str, last: bool) -> Parsed<()> {
        let after_date = self.month.is_some() && self.day.is_some();
        if !(after_date || (self.time_only && (last || self.time.is_some()))) {
            return self.read_date(text);
        }
        if !text.starts_with(|first: char| first.is_ascii_digit()) {
            return set(
                &mut self.zone,
                find_zone(&text.to_ascii_lowercase()).map_err(Problem::Other)?,
            );
        }
        let (time, offset) = text.split_once('-').ok_or(Problem::Syntax)?;
        self.read_offset(true, offset)
            .and(self.read_packed_time(time))
    }

    fn read_date(&mut self, text: &str) -> Parsed<()> {
        let parts = || text.split(['-', '/', '.']).filter(|part| !part.is_empty());
        let is_name = |part: &&str| part.as_bytes()[0].is_ascii_alphabetic();
        for name in parts().filter(is_name) {
            self.named_month = true;
            set(&mut self.month, month_number(name).ok_or(Problem::Syntax)?)?;
        }
        parts()
            .filter(|part| !is_name(part))
            .try_for_each(|part| self.read_date_part(part))?;
        if self.has_date() {
            Ok(())
        } else {
            Err(Problem::Syntax)
        }
    }

    fn read_number(&mut self, text: &str) -> Parsed<()> {
        if self.time_only || self.has_date() {
            self.read_packed_time(text)
        } else if text.contains('.') {
            self.read_date(text)
        } else if text.len() >= 6 && self.year.or(self.month).or(self.day).is_none() {
            let number = integer(text)?;
            (self.year, self.month, self.day) = (
                Some(number / 10_000),
                Some(number / 100 % 100),
                Some(number % 100),
            );
            self.short_year = text.len() == 6;
            Ok(())
        } else {
            self.read_date_part(text)
        }
    }

    /// Reads `hhmm` or `hhmmss[.f]`.
    fn read_packed_time(&mut self, text: &str) -> Parsed<()> {
        let (number, fraction) = decimal(text)?;
        let number = match text.find('.').unwrap_or(text.len()) {
            4 => number * 100,
            6 => number,
            _ => return Err(Problem::Syntax),
        };
        let [hours, minutes @ ..=59, seconds @ ..=60] =
            [number / 10_000, number / 100 % 100, number % 100]
        else {
            return Err(Problem::FieldOverflow);
        };
        set(
            &mut self.time,
            hours * HOUR + minutes * MINUTE + seconds * SECOND + fraction_of(fraction, SECOND),
        )
    }

    fn read_date_part(&mut self, text: &str) -> Parsed<()> {
        let (number, long, order) = (
            integer(text)?,
            text.len() >= 3,
            self.context.settings().date_order,
        );
        let year_first = long || order == DateOrder::YearMonthDay;
        let had_year = self.year.is_some();
        let field = match (had_year, self.month.is_some(), self.day.is_some()) {
            (true, false, false) if text.len() == 3 && (1..=366).contains(&number) => {
                &mut self.day_of_year
            }
            (false, false, false) if year_first => &mut self.year,
            (false, false, false) if order == DateOrder::DayMonthYear => &mut self.day,
            (false, true, false) if self.named_month && year_first => &mut self.year,
            (true, true, false) if self.named_month && long && self.short_year => {
                (self.day, self.year, self.short_year) = (self.year, None, false);
                &mut self.year
            }
            (_, true, false) => &mut self.day,
            (false, true, true) => &mut self.year,
            (_, false, _) => &mut self.month,
            (true, true, true) => return Err(Problem::Syntax),
        };
        set(field, number)?;
        self.short_year |= !had_year && self.year.is_some() && !long;
        Ok(())
    }

    fn days(&self) -> Parsed<i64> {
        let year = match self.year.ok_or(Problem::Syntax)? {
            year if self.computed_year => year,
            year if year > i32::MAX.into() => return Err(Problem::FieldOverflow),
            year @ 1.. if self.before_christ == Some(true) => 1 - year,
            year if self.short_year && self.before_christ != Some(true) => {
                year + if year < 70 { 2000 } else { 1900 }
            }
            year @ 1.. => year,
            _ => return Err(Problem::FieldOverflow),
        };
        match (self.day_of_year, self.month, self.day) {
            (Some(day), None, None) => Ok(Civil::new_year(year) + day - 1),
            (None, Some(month), Some(day)) => Some(Civil { year, month, day })
                .filter(|date| date.is_valid())
                .map(Civil::days)
                .ok_or(Problem::FieldOverflow),
            _ => Err(Problem::Syntax),
        }
    }

    fn time_of_day(&self) -> Parsed<i64> {
        match (self.time.unwrap_or(0), self.afternoon) {
            (time @ ..=DAY, None) => Ok(time),
            (time, Some(afternoon)) if time < 13 * HOUR => {
                Ok(time % (12 * HOUR) + i64::from(afternoon) * 12 * HOUR)
            }
            _ => Err(Problem::FieldOverflow),
        }
    }

    fn offset(&self, days: i64, time: i64) -> i32 {
        let zone = self
            .zone
            .as_ref()
            .unwrap_or(&self.context.settings().time_zone);
        offset_of_local(days.saturating_mul(DAY).saturating_add(time), zone)
    }
}
