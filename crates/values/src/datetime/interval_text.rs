//! Reading and writing intervals, in each of the four values of `IntervalStyle`.

use std::io::Write;

use super::tokens::{Parsed, Problem, Token, clock, decimal, fraction_of, integer, tokenise};
use super::write::{write_clock, write_seconds};
use super::{DAY, HOUR, Interval, MINUTE, SECOND, Unit};
use crate::{IntervalStyle, Result};

/// The parts of an interval as they are added up.
#[derive(Default)]
struct Sum {
    months: i128,
    days: i128,
    micros: i128,
    /// A bit for each unit that was given, since none may be given twice.
    units: u32,
}

impl Sum {
    fn claim(&mut self, units: &[Unit]) -> Parsed<()> {
        let bits = units.iter().fold(0, |bits, &unit| bits | 1 << unit as u32);
        let repeated = self.units & bits != 0;
        self.units |= bits;
        if repeated {
            Err(Problem::Syntax)
        } else {
            Ok(())
        }
    }

    fn add(&mut self, negative: bool, number: &str, unit: Unit) -> Parsed<()> {
        let (whole, fraction) = decimal(number)?;
        let (whole, fraction) = if negative {
            (-i128::from(whole), -fraction)
        } else {
            (whole.into(), fraction)
        };
        let mut spill_days = |days: f64| {
            self.days += days as i128;
            self.micros += i128::from(fraction_of(days.fract(), DAY));
        };
        match (unit, unit.months(), unit.micros()) {
            (Unit::Month, ..) => {
                spill_days(fraction * 30.0);
                self.months += whole;
            }
            (Unit::Week | Unit::Day, _, Some(micros)) => {
                spill_days(fraction * (micros / DAY) as f64);
                self.days += whole * i128::from(micros / DAY);
            }
            (Unit::Quarter, ..) | (_, None, None) => return Err(Problem::Syntax),
            (_, Some(months), _) => {
                self.months +=
                    whole * i128::from(months) + i128::from(fraction_of(fraction, months))
            }
            (_, _, Some(micros)) => {
                self.micros +=
                    whole * i128::from(micros) + i128::from(fraction_of(fraction, micros))
            }
        }
        Ok(())
    }

    fn add_clock(&mut self, negative: bool, micros: i128) -> Parsed<()> {
        self.micros += if negative { -micros } else { micros };
        self.claim(&[
            Unit::Hour,
            Unit::Minute,
            Unit::Second,
            Unit::Millisecond,
            Unit::Microsecond,
        ])
    }

    /// Adds `years-months`.
    fn add_years_and_months(&mut self, negative: bool, years: &str, months: &str) -> Parsed<()> {
        if integer(months)? > 11 {
            return Err(Problem::FieldOverflow);
        }
        self.add(negative, years, Unit::Year)
            .and(self.add(negative, months, Unit::Month))
            .and(self.claim(&[Unit::Month]))
    }

    fn finish(self, sign: i128) -> Parsed<Interval> {
        match (
            (self.months * sign).try_into(),
            (self.days * sign).try_into(),
            (self.micros * sign).try_into(),
        ) {
            (Ok(months), Ok(days), Ok(micros)) => Ok(Interval {
                months,
                days,
                micros,
            }),
            _ => Err(Problem::FieldOverflow),
        }
    }
}

/// Reads `1 day 2 hours ago`, `1-2 3 4:05:06` and their like. It goes from right to left, since units follow their
/// numbers, and a number before a time is days.
fn parse_units(text: &str, fields: Option<(&str, &str)>, sql_standard: bool) -> Parsed<Interval> {
    let tokens = tokenise(text, |word| Unit::find(word).is_some())?;
    let signs = tokens
        .iter()
        .filter(|token| matches!(token, Token::Signed(..)))
        .count();
    let all_negative = sql_standard && signs == 1 && matches!(tokens[0], Token::Signed(true, _));
    let mut unit = fields
        .and_then(|(_, smallest)| Unit::find(smallest))
        .unwrap_or(Unit::Second);
    let (mut sum, mut sign) = (Sum::default(), 1);
    for token in tokens.into_iter().rev() {
        let (negative, text) = match token {
            Token::Word(word) if word.eq_ignore_ascii_case("ago") => {
                sign = -1;
                continue;
            }
            Token::Word(word) => {
                unit = Unit::find(word).ok_or(Problem::Syntax)?;
                continue;
            }
            Token::Signed(negative, text) => (negative, text),
            Token::Number(text) | Token::Joined(text) | Token::Clock(text) => (all_negative, text),
        };
        if text.contains(':') {
            sum.add_clock(negative, clock(text, fields == Some(("minute", "second")))?)?;
            unit = Unit::Day;
        } else if let Some((years, months)) = text.split_once('-') {
            sum.add_years_and_months(negative, years, months)?;
            unit = Unit::Month;
        } else {
            sum.add(negative, text, unit)?;
            let fractional = unit == Unit::Second && decimal(text)?.1 != 0.0;
            sum.claim(
                &[unit, Unit::Millisecond, Unit::Microsecond][..if fractional { 3 } else { 1 }],
            )?;
            unit = if unit == Unit::Hour { Unit::Day } else { unit };
        }
    }
    if sum.units == 0 {
        Err(Problem::Syntax)
    } else {
        sum.finish(sign)
    }
}

/// Reads what follows the `P` of `P1Y2M3DT4H5M6S`, `P0001-02-03T04:05:06` or `P00010203T040506`.
fn parse_iso(text: &str) -> Parsed<Interval> {
    use Unit::*;
    let (date, time) = text.split_once('T').unwrap_or((text, ""));
    let date_units = [('Y', Year), ('M', Month), ('D', Day), ('W', Week)];
    let time_units = [('H', Hour), ('M', Minute), ('S', Second)];
    let mut sum = Sum::default();
    for (text, units, joint, packed) in [
        (date, &date_units[..], '-', 8),
        (time, &time_units[..], ':', 6),
    ] {
        let mut add = |number: &str, unit| {
            sum.add(
                number.starts_with('-'),
                number.trim_start_matches('-'),
                unit,
            )
        };
        if text.ends_with(|last: char| last.is_ascii_alphabetic()) {
            for part in text.split_inclusive(|letter: char| letter.is_ascii_alphabetic()) {
                let (_, unit) = units
                    .iter()
                    .find(|(letter, _)| part.ends_with(*letter))
                    .ok_or(Problem::Syntax)?;
                add(&part[..part.len() - 1], *unit)?;
            }
        } else if text.len() == packed && integer(text).is_ok() {
            let parts = [
                &text[..packed - 4],
                &text[packed - 4..packed - 2],
                &text[packed - 2..],
            ];
            parts
                .into_iter()
                .zip(units)
                .try_for_each(|(part, (_, unit))| add(part, *unit))?;
        } else if !text.is_empty() {
            text.splitn(3, joint)
                .zip(units)
                .try_for_each(|(part, (_, unit))| add(part, *unit))?;
        }
    }
    sum.finish(1)
}

impl Interval {
    /// `fields` are the largest and smallest that the type declares, which say what a bare number means.
    pub(crate) fn parse(
        text: &str,
        fields: Option<(&str, &str)>,
        sql_standard: bool,
    ) -> Result<Self> {
        let parsed = match text.strip_prefix('P') {
            Some(rest) if !rest.is_empty() => parse_iso(rest),
            _ => parse_units(text, fields, sql_standard),
        };
        parsed.map_err(|problem| problem.explain("interval", text))
    }

    pub(crate) fn write(self, style: IntervalStyle, out: &mut Vec<u8>) {
        let written = match style {
            IntervalStyle::Postgres => self.write_postgres(out),
            IntervalStyle::PostgresVerbose => self.write_verbose(out),
            IntervalStyle::SqlStandard => self.write_standard(out),
            IntervalStyle::Iso8601 => self.write_iso(out),
        };
        written.expect("writing to memory cannot fail");
    }

    /// Years, months, days, hours, minutes and microseconds.
    fn fields(self) -> [i64; 6] {
        let (months, micros) = (i64::from(self.months), self.micros);
        [
            months / 12,
            months % 12,
            self.days.into(),
            micros / HOUR,
            micros / MINUTE % 60,
            micros % MINUTE,
        ]
    }

    fn write_postgres(self, out: &mut Vec<u8>) -> std::io::Result<()> {
        // After a negative part, a positive one says so.
        let (mut gap, mut plus) = ("", "");
        for (count, unit) in self
            .fields()
            .into_iter()
            .zip(["year", "mon", "day"])
            .filter(|(count, _)| *count != 0)
        {
            let sign = if count > 0 { plus } else { "" };
            write!(
                out,
                "{gap}{sign}{count} {unit}{}",
                if count == 1 { "" } else { "s" }
            )?;
            (gap, plus) = (" ", if count < 0 { "+" } else { "" });
        }
        if gap.is_empty() || self.micros != 0 {
            write!(out, "{gap}{}", if self.micros < 0 { "-" } else { plus })?;
            write_clock(self.micros.unsigned_abs(), 2, out);
        }
        Ok(())
    }

    fn write_verbose(self, out: &mut Vec<u8>) -> std::io::Result<()> {
        let Some(first) = self.fields().into_iter().find(|&count| count != 0) else {
            return write!(out, "@ 0");
        };
        out.push(b'@');
        for (count, unit) in self
            .fields()
            .into_iter()
            .zip(["year", "mon", "day", "hour", "min", "sec"])
        {
            let count = count * first.signum();
            if count != 0 {
                out.push(b' ');
                write_count(count, unit == "sec", out)?;
                let one = if unit == "sec" {
                    count.abs() == SECOND
                } else {
                    count == 1
                };
                write!(out, " {unit}{}", if one { "" } else { "s" })?;
            }
        }
        write!(out, "{}", if first < 0 { " ago" } else { "" })
    }

    fn write_standard(self, out: &mut Vec<u8>) -> std::io::Result<()> {
        let fields = self.fields();
        let [years, months, days, ..] = fields.map(i64::abs);
        let (negative, positive) = (
            fields.iter().any(|&count| count < 0),
            fields.iter().any(|&count| count > 0),
        );
        let sign = |negative: bool| if negative { "-" } else { "+" };
        if !negative && !positive {
            return write!(out, "0");
        }
        if (negative && positive) || (self.months != 0 && (self.days, self.micros) != (0, 0)) {
            let signs = [self.months < 0, self.days < 0, self.micros < 0].map(sign);
            write!(
                out,
                "{}{years}-{months} {}{days} {}",
                signs[0], signs[1], signs[2]
            )?;
        } else {
            out.extend(negative.then_some(b'-'));
            if self.months != 0 {
                return write!(out, "{years}-{months}");
            }
            if days != 0 {
                write!(out, "{days} ")?;
            }
        }
        write_clock(self.micros.unsigned_abs(), 1, out);
        Ok(())
    }

    fn write_iso(self, out: &mut Vec<u8>) -> std::io::Result<()> {
        if self.fields() == [0; 6] {
            return write!(out, "PT0S");
        }
        out.push(b'P');
        for (count, letter) in self.fields().into_iter().zip(*b"YMDHMS") {
            out.extend((letter == b'H' && self.micros != 0).then_some(b'T'));
            if count != 0 {
                write_count(count, letter == b'S', out)?;
                out.push(letter);
            }
        }
        Ok(())
    }
}

fn write_count(count: i64, in_micros: bool, out: &mut Vec<u8>) -> std::io::Result<()> {
    if !in_micros {
        return write!(out, "{count}");
    }
    out.extend((count < 0).then_some(b'-'));
    write_seconds(count.unsigned_abs(), 1, out);
    Ok(())
}
