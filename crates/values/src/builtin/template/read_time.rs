//! `to_timestamp` and `to_date`.
//!
//! Unless the template starts with `FX`, spaces around fields are skipped, and a separator in the template matches
//! any separator or none. A number ends where its digits do, or if another number follows at once, at its width.

use std::collections::BTreeMap;

use super::write_time::KEYWORDS;
use super::{Item, parse, roman};
use crate::datetime::{
    Civil, DAY_NAMES, FIRST_DATE, HOUR, MINUTE, MONTH_NAMES, SECOND, checked_date,
    checked_timestamp, monday_of, round_micros, to_utc,
};
use crate::{Call, Error, Result, Value, bail, error};

const WORDS: [&str; 15] = [
    "A.D.", "A.M.", "AD", "AM", "B.C.", "BC", "DAY", "DY", "MONTH", "MON", "P.M.", "PM", "RM",
    "TH", "TZH",
];

pub(super) fn to_date(call: &Call) -> Result<Value> {
    let fields = Fields::read(call.text(0), call.text(1))?;
    fields
        .time()
        .and(fields.days())
        .and_then(checked_date)
        .map(Value::Date)
}

pub(super) fn to_timestamp(call: &Call) -> Result<Value> {
    let fields = Fields::read(call.text(0), call.text(1))?;
    let local = checked_timestamp(fields.days()?, fields.time()?)?;
    match (fields.get("TZH"), fields.get("TZM")) {
        (None, None) => to_utc(local, call.time_zone()),
        (hours @ (None | Some(0..=15)), minutes @ (None | Some(0..=59))) => {
            let offset = hours.unwrap_or(0) * HOUR + minutes.unwrap_or(0) * MINUTE;
            checked_timestamp(0, local - fields.get("sign").unwrap_or(1) * offset)
        }
        _ => bail!(
            INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            "time zone displacement out of range: \"{}\"",
            fields.text
        ),
    }
    .map(Value::TimestampTz)
}

struct Fields<'a> {
    text: &'a str,
    rest: &'a str,
    /// Under the usual keyword for each field.
    values: BTreeMap<&'static str, i64>,
    iso: Option<bool>,
}

impl<'a> Fields<'a> {
    fn read(text: &'a str, template: &str) -> Result<Self> {
        let mut fields = Self {
            text,
            rest: text,
            values: BTreeMap::new(),
            iso: None,
        };
        let items = parse(template, &KEYWORDS)?;
        let exact = matches!(items.first(), Some(Item::Keyword("FX", _)));
        // Spaces that were skipped can stand for literal characters that follow in the template.
        let mut spare = 0;
        for (index, item) in items.iter().enumerate() {
            match *item {
                _ if fields.rest.is_empty() => break,
                Item::Keyword("FX" | "FM" | "TM", _) => {}
                Item::Keyword("TH", _) => fields.skip(2),
                Item::Keyword(keyword, _) => {
                    let unpadded = index > 0 && matches!(items[index - 1], Item::Keyword("FM", _));
                    let packed = match items.get(index + 1) {
                        Some(Item::Keyword(next, _)) => !WORDS.contains(next),
                        next => matches!(next, Some(Item::Literal('0'..='9'))),
                    };
                    fields.skip_spaces(exact);
                    fields.field(keyword, packed && !unpadded)?;
                    spare = fields.skip_spaces(exact);
                }
                Item::Literal(_) if exact => fields.skip(1),
                Item::Literal(literal) if literal.is_alphanumeric() && spare > 0 => spare -= 1,
                Item::Literal(literal) if literal.is_alphanumeric() => fields.skip(1),
                Item::Literal(_) => {
                    let signs_zone =
                        matches!(items.get(index + 1), Some(Item::Keyword("TZH", _))) && spare > 0;
                    let separator = !signs_zone
                        && fields
                            .rest
                            .starts_with(|next: char| next.is_ascii() && !next.is_alphanumeric());
                    fields.skip(separator.into());
                    spare = spare.saturating_sub((!separator).into());
                }
            }
        }
        Ok(fields)
    }

    fn skip(&mut self, count: usize) {
        self.rest = &self.rest[crate::builtin::string::byte_offset(self.rest, count)..];
    }

    fn skip_spaces(&mut self, exact: bool) -> usize {
        let count = self
            .rest
            .bytes()
            .take_while(|byte| !exact && byte.is_ascii_whitespace())
            .count();
        self.skip(count);
        count
    }

    fn get(&self, name: &str) -> Option<i64> {
        self.values.get(name).copied()
    }

    fn set(&mut self, name: &'static str, value: i64) -> Result<()> {
        if self
            .values
            .insert(name, value)
            .is_some_and(|earlier| earlier != value && earlier != 0)
        {
            bail!(
                INVALID_DATETIME_FORMAT,
                "conflicting values for \"{name}\" field in formatting string"
            );
        }
        Ok(())
    }

    fn invalid(&self, keyword: &str) -> Error {
        error!(
            INVALID_DATETIME_FORMAT,
            "invalid value \"{}\" for \"{keyword}\"",
            self.rest.split(' ').next().unwrap_or_default()
        )
    }

    fn out_of_range(&self) -> Error {
        error!(
            DATETIME_FIELD_OVERFLOW,
            "date/time field value out of range: \"{}\"", self.text
        )
    }

    /// Reads the longest of the words that matches, and gives its number, counted from 1.
    fn word<S: AsRef<str>>(
        &mut self,
        keyword: &str,
        words: impl IntoIterator<Item = S>,
    ) -> Result<i64> {
        let lengths = words.into_iter().map(|word| {
            self.rest
                .get(..word.as_ref().len())
                .filter(|start| start.eq_ignore_ascii_case(word.as_ref()))
                .map(str::len)
        });
        let (length, number) = lengths
            .zip(1..)
            .max()
            .filter(|(length, _)| length.is_some())
            .ok_or_else(|| self.invalid(keyword))?;
        self.skip(length.unwrap_or(0));
        Ok(number)
    }

    /// Reads a number, and gives it with the count of its characters.
    fn number(&mut self, keyword: &str, width: Option<usize>) -> Result<(i64, usize)> {
        self.skip_spaces(false);
        let sign = usize::from(self.rest.starts_with(['-', '+']));
        let length = (sign
            + self
                .rest
                .bytes()
                .skip(sign)
                .take_while(u8::is_ascii_digit)
                .count())
        .min(width.unwrap_or(usize::MAX));
        if length == sign || width.is_some_and(|width| length < width) {
            return Err(self.invalid(keyword));
        }
        let too_large = |_| {
            error!(
                DATETIME_FIELD_OVERFLOW,
                "value for \"{keyword}\" in source string is out of range"
            )
        };
        let number = self.rest[..length].parse::<i32>().map_err(too_large)?;
        self.skip(length);
        Ok((number.into(), length))
    }

    fn field(&mut self, keyword: &'static str, packed: bool) -> Result<()> {
        let gregorian = keyword.starts_with(['Y', 'W'])
            || matches!(keyword, "DD" | "DDD" | "D" | "MM" | "MON" | "MONTH" | "RM");
        if (gregorian || keyword.starts_with('I'))
            && *self.iso.get_or_insert(!gregorian) == gregorian
        {
            bail!(
                INVALID_DATETIME_FORMAT,
                "invalid combination of date conventions"
            );
        }
        let (name, value) = match keyword {
            "AM" | "PM" => ("PM", self.word(keyword, ["AM", "PM"])?),
            "A.M." | "P.M." => ("PM", self.word(keyword, ["A.M.", "P.M."])?),
            "AD" | "BC" => ("BC", self.word(keyword, ["AD", "BC"])?),
            "A.D." | "B.C." => ("BC", self.word(keyword, ["A.D.", "B.C."])?),
            "MONTH" => ("MM", self.word(keyword, MONTH_NAMES)?),
            "MON" => (
                "MM",
                self.word(keyword, MONTH_NAMES.map(|name| &name[..3]))?,
            ),
            "RM" => (
                "MM",
                self.word(keyword, (1..=12).filter_map(|month| roman(&month.into())))?,
            ),
            "DAY" => ("ID", (self.word(keyword, DAY_NAMES)? + 5) % 7 + 1),
            "DY" => (
                "ID",
                (self.word(keyword, DAY_NAMES.map(|name| &name[..3]))? + 5) % 7 + 1,
            ),
            "TZ" | "OF" => bail!(
                FEATURE_NOT_SUPPORTED,
                "formatting field \"{keyword}\" is only supported in to_char"
            ),
            "Y,YYY" => {
                let thousands = self.number(keyword, None)?.0;
                self.word(keyword, [","])?;
                ("YYYY", thousands * 1000 + self.number(keyword, Some(3))?.0)
            }
            "TZH" => {
                self.set("sign", if self.rest.starts_with('-') { -1 } else { 1 })?;
                self.skip(self.rest.starts_with(['-', '+']).into());
                (keyword, self.number(keyword, packed.then_some(2))?.0)
            }
            _ => self.numeric_field(keyword, packed)?,
        };
        self.set(name, value)
    }

    fn numeric_field(
        &mut self,
        keyword: &'static str,
        packed: bool,
    ) -> Result<(&'static str, i64)> {
        let width = match keyword {
            "HH12" | "HH24" | "TZM" => 2,
            "MS" | "IDDD" => 3,
            "US" => 6,
            "ID" => 1,
            "SSSS" => 5,
            _ if keyword.starts_with("FF") => usize::from(keyword.as_bytes()[2] - b'0'),
            _ => keyword.len(),
        };
        let (number, length) = self.number(keyword, packed.then_some(width))?;
        Ok(match keyword {
            "HH" | "HH12" => self.set("clock", 12).map(|()| ("HH", number))?,
            "HH24" => ("HH", number),
            "SSSSS" => ("SSSS", number),
            "MS" => (keyword, number * 10i64.pow(3 - length.min(3) as u32)),
            _ if keyword == "US" || keyword.starts_with("FF") => {
                self.set("precision", width as i64)?;
                ("US", number * 10i64.pow(6 - length.min(6) as u32))
            }
            "YYYY" | "IYYY" => ("YYYY", number),
            // A year that lacks digits is the one nearest to 2020.
            "YYY" | "YY" | "Y" | "IYY" | "IY" | "I" => match number {
                _ if length >= 4 || self.get("CC").is_some() => ("YYYY", number),
                ..70 | 100..520 => ("YYYY", number + 2000),
                70..100 => ("YYYY", number + 1900),
                _ => ("YYYY", number + 1000),
            },
            _ => (keyword, number),
        })
    }

    fn time(&self) -> Result<i64> {
        let [mut hour, minute, second, millis, micros, seconds] =
            ["HH", "MI", "SS", "MS", "US", "SSSS"].map(|name| self.get(name).unwrap_or(0));
        if self.get("clock").or(self.get("PM")).is_some() && self.get("HH").is_some() {
            if !(1..=12).contains(&hour) {
                bail!(
                    INVALID_DATETIME_FORMAT,
                    "hour \"{hour}\" is invalid for the 12-hour clock"
                );
            }
            hour = hour % 12 + if self.get("PM") == Some(2) { 12 } else { 0 };
        }
        match (hour, minute, second, seconds, millis * 1000 + micros) {
            (0..24, 0..60, 0..60, 0..86_400, fraction @ 0..SECOND) => Ok((hour * HOUR
                + minute * MINUTE
                + second * SECOND)
                .max(seconds * SECOND)
                + round_micros(fraction, self.get("precision").unwrap_or(6) as u32)),
            _ => Err(self.out_of_range()),
        }
    }

    fn year(&self) -> i64 {
        let year = match (self.get("YYYY"), self.get("CC")) {
            (Some(0), Some(century)) => century * 100,
            (Some(year @ 1..100), Some(century)) => (century - 1) * 100 + year,
            (None, Some(century)) => (century - 1) * 100 + 1,
            (year, _) => year.unwrap_or(0),
        };
        let year = if self.get("BC") == Some(2) {
            -year
        } else {
            year
        };
        year + i64::from(year < 0)
    }

    fn days(&self) -> Result<i64> {
        let (year, given) = (self.year(), |name| {
            self.get(name).filter(|&value| value != 0)
        });
        let first_monday = monday_of(Civil::new_year(year) + 3);
        let within = |day: i64, length: i64| {
            Some(day - 1)
                .filter(|day| (0..length).contains(day))
                .ok_or_else(|| self.out_of_range())
        };
        if let Some(day) = given("J") {
            return Ok(day + i64::from(FIRST_DATE));
        }
        if let Some(day) = given("IDDD")
            .or(given("IW").map(|week| (week - 1) * 7 + given("ID").unwrap_or(1).min(7)))
        {
            return Ok(first_monday + within(day, 53 * 7)?);
        }
        if let Some(day) = given("DDD")
            .or(given("WW").map(|week| week * 7 - 6))
            .filter(|_| given("DD").is_none())
        {
            return Ok(Civil::new_year(year)
                + within(day, Civil::new_year(year + 1) - Civil::new_year(year))?);
        }
        let day = given("DD")
            .or(given("W").map(|week| week * 7 - 6))
            .unwrap_or(1);
        Some(Civil {
            year,
            month: given("MM").unwrap_or(1),
            day,
        })
        .filter(|date| date.is_valid())
        .map(Civil::days)
        .ok_or_else(|| self.out_of_range())
    }
}
