//! `to_char` and its inverses, which work from a template of keywords and literal text.

mod number;
mod read_time;
mod write_time;

pub(super) use write_time::format_time;

use crate::value::check_length;
use crate::{Library, Numeric, Result, Value};

pub(super) fn declare(library: &mut Library) {
    library
        .scalar(
            "to_char(T, text) -> text for timestamp timestamptz interval",
            |call| format_time(call.value(0), call.text(1), call),
        )
        .stable();
    library
        .scalar(
            "to_timestamp(text, text) -> timestamptz",
            read_time::to_timestamp,
        )
        .stable();
    library
        .scalar("to_date(text, text) -> date", read_time::to_date)
        .stable();
    library
        .scalar(
            "to_char(T, text) -> text for int4 int8 float4 float8 numeric",
            number::to_char,
        )
        .stable();
    library
        .scalar("to_number(text, text) -> numeric", |call| {
            number::to_number(call.text(0), call.text(1)).map(Value::from)
        })
        .stable();
}

#[derive(Clone, Copy, PartialEq)]
enum Item<'a> {
    /// A keyword in capitals, and as it was written.
    Keyword(&'static str, &'a str),
    Literal(char),
}

/// Cuts a template into items. `keywords` has each keyword before any shorter one that it starts with.
fn parse<'a>(mut template: &'a str, keywords: &[&'static str]) -> Result<Vec<Item<'a>>> {
    check_length(template.len() * size_of::<Item>())?;
    let (mut items, mut quoted) = (Vec::new(), false);
    while let Some(first) = template.chars().next() {
        let keyword = keywords
            .iter()
            .filter(|keyword| char::from(keyword.as_bytes()[0]) == first.to_ascii_uppercase())
            .find_map(|keyword| {
                let written = template
                    .get(..keyword.len())
                    .filter(|written| is_spelling(written, keyword))?;
                Some(Item::Keyword(keyword, written))
            });
        let (item, length) = match (keyword, first, template[first.len_utf8()..].chars().next()) {
            (Some(item @ Item::Keyword(keyword, _)), ..) if !quoted => (Some(item), keyword.len()),
            (_, '\\', Some(next)) if quoted || next == '"' => {
                (Some(Item::Literal(next)), 1 + next.len_utf8())
            }
            (_, '"', _) => (None, 1),
            _ => (Some(Item::Literal(first)), first.len_utf8()),
        };
        quoted ^= item.is_none();
        items.extend(item);
        template = &template[length..];
    }
    Ok(items)
}

/// A keyword is all in capitals or all in small letters. The names of months and days may have one capital.
fn is_spelling(written: &str, keyword: &str) -> bool {
    written == keyword
        || (written.eq_ignore_ascii_case(keyword)
            && !written.bytes().any(|letter| letter.is_ascii_uppercase()))
        || (written.eq_ignore_ascii_case(keyword)
            && ["Month", "Mon", "Day", "Dy"].contains(&written))
}

/// Text in the case in which its keyword was written.
fn in_case_of(written: &str, text: &str) -> String {
    match written.as_bytes() {
        [first, ..] if first.is_ascii_lowercase() => text.to_ascii_lowercase(),
        [_, second, ..] if second.is_ascii_lowercase() => text.to_owned(),
        _ => text.to_ascii_uppercase(),
    }
}

/// `st`, `nd`, `rd` or `th`, for a number in digits.
fn ordinal_suffix(digits: &str) -> &'static str {
    match digits.as_bytes() {
        [.., b'1', _] => "th",
        [.., b'1'] => "st",
        [.., b'2'] => "nd",
        [.., b'3'] => "rd",
        _ => "th",
    }
}

fn roman(number: &Numeric) -> Option<String> {
    let mut rest = number
        .to_i64()
        .filter(|number| (1..4000).contains(number))?;
    let values = [1000, 900, 500, 400, 100, 90, 50, 40, 10, 9, 5, 4, 1];
    let numerals = values
        .into_iter()
        .zip("M CM D CD C XC L XL X IX V IV I".split(' '))
        .map(|(value, numeral)| {
            let times = rest / value;
            rest %= value;
            numeral.repeat(times as usize)
        });
    Some(numerals.collect())
}
