//! `tsvector`, and its two forms.
//!
//! ```text
//! text     'crack':2A 'rail':1,5
//! binary   | count: 4 | and for each: | lexeme | 0 | count: 2 | (weight: 2 bits | place: 14 bits)* |
//! ```

use std::borrow::Cow;
use std::fmt::{self, Write};

use super::{eat, eat_while};
use crate::forms::Reader;
use crate::{Result, Value, bail, error};

pub(super) const LEXEME_BYTES_MAX: usize = 2046;
pub(super) const PLACE_MAX: u16 = (1 << 14) - 1;
const POSITIONS_MAX: usize = 256;
const VECTOR_BYTES_MAX: usize = (1 << 20) - 1;

/// From 0 for D, the default, to 3 for A.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Weight(pub u8);

impl Weight {
    pub fn of(letter: char) -> Option<Self> {
        "DCBA"
            .find(letter.to_ascii_uppercase())
            .map(|it| Self(it as u8))
    }

    pub fn letter(self) -> char {
        (b'D' - self.0).into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Position {
    pub place: u16,
    pub weight: Weight,
}

impl Position {
    pub fn at(place: usize) -> Self {
        Self {
            place: place.min(PLACE_MAX.into()) as u16,
            weight: Weight::default(),
        }
    }
}

pub type Entry<'a> = (Cow<'a, str>, Vec<Position>);

/// Lexemes in the order of their bytes, each with its positions in order.
#[derive(Default)]
pub struct Vector<'a>(pub Vec<Entry<'a>>);

impl<'a> Vector<'a> {
    /// From entries in any order, which may repeat.
    pub fn new(mut entries: Vec<Entry<'a>>) -> Self {
        entries.sort_by(|left, right| left.0.cmp(&right.0));
        entries.dedup_by(|later, kept| {
            let is_repeat = later.0 == kept.0;
            if is_repeat {
                kept.1.append(&mut later.1);
            }
            is_repeat
        });
        for (_, positions) in &mut entries {
            positions.sort_by_key(|it| (it.place, std::cmp::Reverse(it.weight)));
            positions.dedup_by_key(|it| it.place);
            positions.truncate(POSITIONS_MAX);
        }
        Self(entries)
    }

    pub fn parse(text: &'a str) -> Result<Self> {
        let (mut rest, mut entries) = (text.trim_start(), Vec::new());
        while !rest.is_empty() {
            let entry = read_entry(&mut rest);
            entries.push(
                entry
                    .ok_or_else(|| error!(SYNTAX_ERROR, "syntax error in tsvector: \"{text}\""))?,
            );
            check_size(entries.len())?;
            rest = rest.trim_start();
        }
        Ok(Self::new(entries))
    }

    pub fn to_value(&self) -> Result<Value> {
        self.0
            .iter()
            .try_for_each(|(lexeme, _)| check_lexeme(lexeme))?;
        check_size(
            self.0
                .iter()
                .map(|(lexeme, positions)| lexeme.len() + 2 * positions.len())
                .sum(),
        )?;
        Ok(self.to_string().into())
    }

    /// The entry of this lexeme, or those that start with it.
    pub fn find(&self, lexeme: &str, is_prefix: bool) -> &[Entry<'a>] {
        let rest = &self.0[self.0.partition_point(|(own, _)| **own < *lexeme)..];
        &rest[..rest
            .partition_point(|(own, _)| own == lexeme || is_prefix && own.starts_with(lexeme))]
    }

    /// `||`: the other's positions come after this one's.
    pub fn followed_by(mut self, mut other: Self) -> Self {
        let last = self.0.iter().flat_map(|it| &it.1).map(|it| it.place).max();
        for position in other.0.iter_mut().flat_map(|it| &mut it.1) {
            position.place = PLACE_MAX.min(position.place + last.unwrap_or(0));
        }
        self.0.append(&mut other.0);
        Self::new(self.0)
    }

    pub fn write_binary(&self, out: &mut Vec<u8>) {
        out.extend((self.0.len() as u32).to_be_bytes());
        for (lexeme, positions) in &self.0 {
            out.extend(lexeme.bytes().chain([0]));
            out.extend((positions.len() as u16).to_be_bytes());
            for position in positions {
                out.extend((u16::from(position.weight.0) << 14 | position.place).to_be_bytes());
            }
        }
    }

    pub fn read_binary(reader: &mut Reader<'a>) -> Result<Self> {
        let (count, mut entries) = (u32::from_be_bytes(reader.array()?), Vec::new());
        check_size(count as usize)?;
        for _ in 0..count {
            let (lexeme, mut positions) = (reader.terminated_text()?, Vec::new());
            for _ in 0..u16::from_be_bytes(reader.array()?) {
                let bits = u16::from_be_bytes(reader.array()?);
                positions.push(Position {
                    place: bits & PLACE_MAX,
                    weight: Weight((bits >> 14) as u8),
                });
            }
            if positions.iter().any(|it| it.place == 0) {
                bail!(
                    INVALID_BINARY_REPRESENTATION,
                    "wrong position info in tsvector"
                );
            }
            entries.push((lexeme.into(), positions));
        }
        Ok(Self::new(entries))
    }
}

pub(super) fn check_size(bytes: usize) -> Result<()> {
    if bytes > VECTOR_BYTES_MAX {
        bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "string is too long for tsvector (max {VECTOR_BYTES_MAX} bytes)"
        );
    }
    Ok(())
}

pub(super) fn check_lexeme(lexeme: &str) -> Result<()> {
    match lexeme.len() {
        0 => bail!(ZERO_LENGTH_CHARACTER_STRING, "a lexeme may not be empty"),
        1..=LEXEME_BYTES_MAX => Ok(()),
        bytes => bail!(
            PROGRAM_LIMIT_EXCEEDED,
            "word is too long ({bytes} bytes, max {LEXEME_BYTES_MAX} bytes)"
        ),
    }
}

fn read_entry<'a>(rest: &mut &'a str) -> Option<Entry<'a>> {
    let (lexeme, mut positions) = (read_lexeme(rest, ":")?, Vec::new());
    while eat(rest, if positions.is_empty() { ':' } else { ',' }) {
        let place = eat_while(rest, |it| it.is_ascii_digit())
            .parse()
            .ok()
            .filter(|it| *it > 0)?;
        let weight = match eat_while(rest, |it| it != ',' && !it.is_whitespace())
            .trim_start_matches(['d', 'D'])
        {
            "" => Weight::default(),
            "*" => Weight::of('A')?,
            letter => Weight::of(letter.parse().ok()?)?,
        };
        positions.push(Position {
            weight,
            ..Position::at(place)
        });
    }
    Some((lexeme, positions))
}

/// Reads one in quotes, or else up to a space or one of `delimiters`.
pub(super) fn read_lexeme<'a>(rest: &mut &'a str, delimiters: &str) -> Option<Cow<'a, str>> {
    let is_quoted = eat(rest, '\'');
    let mut lexeme = Cow::Borrowed(eat_while(rest, |it| is_quoted && it != '\'' && it != '\\'));
    loop {
        let mut characters = rest.chars();
        let character = match characters.next() {
            Some('\\') => characters.next()?,
            Some('\'') if is_quoted && characters.next() != Some('\'') => break *rest = &rest[1..],
            character if is_quoted => character?,
            Some(it) if lexeme.is_empty() || !(it.is_whitespace() || delimiters.contains(it)) => it,
            _ => break,
        };
        lexeme.to_mut().push(character);
        *rest = characters.as_str();
    }
    Some(lexeme).filter(|it| !it.is_empty())
}

pub(super) fn write_lexeme(lexeme: &str, out: &mut fmt::Formatter) -> fmt::Result {
    out.write_char('\'')?;
    for part in lexeme.split_inclusive(['\'', '\\']) {
        out.write_str(part)?;
        if part.ends_with(['\'', '\\']) {
            out.write_str(&part[part.len() - 1..])?;
        }
    }
    out.write_char('\'')
}

impl fmt::Display for Vector<'_> {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (index, (lexeme, positions)) in self.0.iter().enumerate() {
            out.write_str(if index == 0 { "" } else { " " })?;
            write_lexeme(lexeme, out)?;
            for (index, position) in positions.iter().enumerate() {
                write!(
                    out,
                    "{}{}",
                    if index == 0 { ':' } else { ',' },
                    position.place
                )?;
                if position.weight != Weight::default() {
                    out.write_char(position.weight.letter())?;
                }
            }
        }
        Ok(())
    }
}
