//! String functions. Positions count characters from 1. Letters are those of ASCII, as in the C locale.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use unicode_normalization::UnicodeNormalization;

use crate::value::{check_length, check_room, collect_in_room};
use crate::{Call, Library, Result, Value, bail, error, quote_identifier};

pub(super) fn declare(library: &mut Library) {
    library.scalar("|| textcat(text, text) -> text", |call| {
        concatenate(call, &[call.text(0), call.text(1)])
    });
    library
        .scalar("||(text, anynonarray) -> text", concatenate_any)
        .stable();
    library
        .scalar("||(anynonarray, text) -> text", concatenate_any)
        .stable();
    library.scalar(
        "length char_length character_length(text) -> int4",
        |call| Ok(call.text(0).chars().count().into()),
    );
    library.scalar(
        "length char_length character_length(bpchar) -> int4",
        |call| Ok(call.text(0).trim_end_matches(' ').chars().count().into()),
    );
    library.scalar("octet_length(T) -> int4 for text bpchar", |call| {
        Ok(call.text(0).len().into())
    });
    library.scalar("bit_length(text) -> int4", |call| {
        crate::cast::fit_integer(Some(call.text(0).len() as i64 * 8), call.result)
    });
    library.scalar("lower(text) -> text", |call| {
        Ok(match call.collation() {
            Some(rules) => Value::text(rules.lower(call.text(0))),
            None => call.text(0).to_ascii_lowercase().into(),
        })
    });
    library.scalar("upper(text) -> text", |call| {
        Ok(match call.collation() {
            Some(rules) => Value::text(rules.upper(call.text(0))),
            None => call.text(0).to_ascii_uppercase().into(),
        })
    });
    library.scalar("initcap(text) -> text", |call| {
        Ok(match call.collation() {
            Some(rules) => rules.capitalise_words(call.text(0)).into(),
            None => capitalise_words(call.text(0)).into(),
        })
    });
    library.scalar("ascii(text) -> int4", |call| {
        Ok(call.text(0).chars().next().map_or(0, u32::from).into())
    });
    library.scalar("chr(int4) -> text", character);
    library.scalar("reverse(text) -> text", |call| {
        Ok(call.text(0).chars().rev().collect::<String>().into())
    });
    library.scalar("starts_with ^@(text, text) -> bool", |call| {
        Ok(call.text(0).starts_with(call.text(1)).into())
    });
    library.scalar("to_hex(int4) -> text", |call| {
        Ok(format!("{:x}", call.int(0) as u32).into())
    });
    library.scalar("to_hex(int8) -> text", |call| {
        Ok(format!("{:x}", call.int(0)).into())
    });
    library.scalar("quote_ident(text) -> text", |call| {
        Ok(quote_identifier(call.text(0)).into())
    });
    library.scalar("normalize(text, text = NFC) -> text", |call| {
        normalise(call).map(Value::from)
    });
    library.scalar("is_normalized(text, text = NFC) -> bool", |call| {
        Ok((normalise(call)? == call.text(0)).into())
    });
    library.scalar("unistr(text) -> text", unescape_unicode);
    declare_parts(library);
    declare_edits(library);
}

fn declare_parts(library: &mut Library) {
    library.scalar("substr substring(text, int4) -> text", substring);
    library.scalar("substr substring(text, int4, int4) -> text", substring);
    library.scalar("strpos position(text, text) -> int4", position);
    library.scalar("left(text, int4) -> text", |call| {
        Ok(split_at(call.text(0), call.int(1)).0.into())
    });
    library.scalar("right(text, int4) -> text", |call| match call.int(1) {
        0 => Ok("".into()),
        count => Ok(split_at(call.text(0), -count).1.into()),
    });
    library.scalar("btrim(text, text =  ) -> text", |call| {
        Ok(call.text(0).trim_matches(among(call.text(1))).into())
    });
    library.scalar("ltrim(text, text =  ) -> text", |call| {
        Ok(call.text(0).trim_start_matches(among(call.text(1))).into())
    });
    library.scalar("rtrim(text, text =  ) -> text", |call| {
        Ok(call.text(0).trim_end_matches(among(call.text(1))).into())
    });
    library.scalar("split_part(text, text, int4) -> text", split_part);
    library
        .scalar(
            "string_to_array(text, text, text = null) -> text[]",
            |call| Ok(split(call)?.map(Value::array).into()),
        )
        .accepts_null();
    library
        .set("string_to_table(text, text, text = null) -> text", |call| {
            call.rows(split(call)?.unwrap_or_default())
        })
        .accepts_null();
    library.scalar(
        "parse_ident(text, strict bool = true) -> text[]",
        parse_identifier,
    );
}

fn declare_edits(library: &mut Library) {
    library.scalar("overlay(text, text, int4) -> text", overlay);
    library.scalar("overlay(text, text, int4, int4) -> text", overlay);
    library.scalar("lpad(text, int4, text =  ) -> text", |call| {
        pad(call).map(|(text, fill)| (fill + text).into())
    });
    library.scalar("rpad(text, int4, text =  ) -> text", |call| {
        pad(call).and_then(|(text, fill)| concatenate(call, &[text, &fill]))
    });
    library.scalar("repeat(text, int4) -> text", |call| {
        let times = call.int(1).max(0) as usize;
        check_room(call.text(0).len().saturating_mul(times), call.context)
            .map(|()| call.text(0).repeat(times).into())
    });
    library.scalar("replace(text, text, text) -> text", |call| {
        match (call.text(0), call.text(1), call.text(2)) {
            (text, "", _) => Ok(text.into()),
            (text, from, to) => check_room(text.matches(from).count() * to.len(), call.context)
                .map(|()| text.replace(from, to).into()),
        }
    });
    library.scalar("translate(text, text, text) -> text", |call| {
        let (mut table, mut replacements) = (BTreeMap::new(), call.text(2).chars());
        call.text(1)
            .chars()
            .for_each(|from| _ = table.entry(from).or_insert(replacements.next()));
        let translate = |own| table.get(&own).copied().unwrap_or(Some(own));
        Ok(call
            .text(0)
            .chars()
            .filter_map(translate)
            .collect::<String>()
            .into())
    });
}

pub(super) fn concatenate(call: &Call, parts: &[&str]) -> Result<Value> {
    check_room(parts.iter().map(|part| part.len()).sum(), call.context)
        .map(|()| parts.concat().into())
}

/// An argument as a cast to `text` gives it.
pub(super) fn cast_to_text(call: &Call, index: usize) -> Result<String> {
    let text = crate::cast::convert(
        call.value(index).clone(),
        call.ty(index),
        &crate::Type::TEXT,
        true,
        call.context,
    )?;
    Ok(text.as_str().unwrap_or_default().to_owned())
}

fn concatenate_any(call: &Call) -> Result<Value> {
    concatenate(call, &[&cast_to_text(call, 0)?, &cast_to_text(call, 1)?])
}

fn among(characters: &str) -> impl Fn(char) -> bool {
    let characters: BTreeSet<char> = characters.chars().collect();
    move |character| characters.contains(&character)
}

fn capitalise_words(text: &str) -> String {
    let mut in_word = false;
    let change = |character: char| match std::mem::replace(
        &mut in_word,
        character.is_ascii_alphanumeric(),
    ) {
        true => character.to_ascii_lowercase(),
        false => character.to_ascii_uppercase(),
    };
    text.chars().map(change).collect()
}

fn normalise(call: &Call) -> Result<String> {
    let text: String = match call.text(1).to_ascii_uppercase().as_str() {
        "NFC" => call.text(0).nfc().collect(),
        "NFD" => call.text(0).nfd().collect(),
        "NFKC" => call.text(0).nfkc().collect(),
        "NFKD" => call.text(0).nfkd().collect(),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "invalid normalization form: {}",
            call.text(1)
        ),
    };
    check_room(text.len(), call.context).map(|()| text)
}

fn character(call: &Call) -> Result<Value> {
    match call.int(0) {
        ..0 => bail!(INVALID_PARAMETER_VALUE, "character number must be positive"),
        0 => bail!(PROGRAM_LIMIT_EXCEEDED, "null character not permitted"),
        code => char::from_u32(code as u32).map(Value::from).ok_or_else(|| {
            error!(
                PROGRAM_LIMIT_EXCEEDED,
                "requested character not valid for encoding: {code}"
            )
        }),
    }
}

/// Reads `\\`, `\XXXX`, `\uXXXX`, `\+XXXXXX` and `\UXXXXXXXX`. Surrogates pair up as they do in UTF-16.
fn unescape_unicode(call: &Call) -> Result<Value> {
    let (mut units, mut rest) = (Vec::new(), call.text(0));
    while let Some((plain, escape)) = rest.split_once('\\') {
        let (start, end) = match escape.bytes().next() {
            Some(b'\\') => (1, 1),
            Some(b'u') => (1, 5),
            Some(b'+') => (1, 7),
            Some(b'U') => (1, 9),
            _ => (0, 4),
        };
        let code = escape.get(start..end).and_then(|digits| {
            if start == end {
                Some('\\'.into())
            } else {
                u32::from_str_radix(digits, 16).ok()
            }
        });
        units.extend(plain.encode_utf16());
        match code.ok_or_else(|| error!(SYNTAX_ERROR, "invalid Unicode escape"))? {
            unit @ 1..=0xffff => units.push(unit as u16),
            code @ 1.. if let Some(character) = char::from_u32(code) => {
                units.extend(character.encode_utf16(&mut [0; 2]).iter())
            }
            code => bail!(
                INVALID_PARAMETER_VALUE,
                "invalid Unicode code point: {code:04X}"
            ),
        }
        rest = &escape[end..];
    }
    units.extend(rest.encode_utf16());
    String::from_utf16(&units)
        .map(Value::from)
        .map_err(|_| error!(SYNTAX_ERROR, "invalid Unicode surrogate pair"))
}

/// Where the character after the first `count` starts, or the end.
pub(super) fn byte_offset(text: &str, count: usize) -> usize {
    text.char_indices()
        .nth(count)
        .map_or(text.len(), |(offset, _)| offset)
}

/// Splits after so many characters, or if the count is negative before so many from the end.
fn split_at(text: &str, count: i64) -> (&str, &str) {
    let count = if count < 0 {
        (text.chars().count() as i64 + count).max(0)
    } else {
        count
    };
    text.split_at(byte_offset(text, count as usize))
}

/// The units, counted from 0, that the arguments of `substring` name. They may reach past the end.
pub(super) fn substring_range(call: &Call) -> Result<Range<usize>> {
    let (start, length) = (
        call.int(1) - 1,
        if call.has(2) { call.int(2) } else { i64::MAX },
    );
    if length < 0 {
        bail!(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    Ok(start.max(0) as usize..start.saturating_add(length).max(0) as usize)
}

pub(super) fn substring(call: &Call) -> Result<Value> {
    let (text, range) = (call.text(0), substring_range(call)?);
    let rest = &text[byte_offset(text, range.start)..];
    Ok(rest[..byte_offset(rest, range.len())].into())
}

pub(super) fn position(call: &Call) -> Result<Value> {
    Ok(call
        .text(0)
        .find(call.text(1))
        .map_or(0, |offset| call.text(0)[..offset].chars().count() + 1)
        .into())
}

/// How many units `overlay` keeps before the new part, and from which it goes on after it.
pub(super) fn overlay_ends(call: &Call, new_length: usize) -> Result<(usize, usize)> {
    let (start, length) = (
        call.int(2) - 1,
        if call.has(3) {
            call.int(3)
        } else {
            new_length as i64
        },
    );
    if start < 0 {
        bail!(SUBSTRING_ERROR, "negative substring length not allowed");
    }
    crate::cast::fit_integer(Some(start + 1 + length), &crate::Type::INT4)?;
    Ok((start as usize, (start + length).max(0) as usize))
}

pub(super) fn overlay(call: &Call) -> Result<Value> {
    let (text, (before, after)) = (
        call.text(0),
        overlay_ends(call, call.text(1).chars().count())?,
    );
    concatenate(
        call,
        &[
            &text[..byte_offset(text, before)],
            call.text(1),
            &text[byte_offset(text, after)..],
        ],
    )
}

/// The text, cut to the length if need be, and the filling that brings it up to the length.
fn pad<'a>(call: &Call<'a>) -> Result<(&'a str, String)> {
    let length = call.int(1).max(0) as usize;
    let widest = call.text(2).chars().map(char::len_utf8).max();
    check_length(length * 4)?;
    check_room(length * widest.unwrap_or(0), call.context)?;
    let text = &call.text(0)[..byte_offset(call.text(0), length)];
    Ok((
        text,
        call.text(2)
            .chars()
            .cycle()
            .take(length - text.chars().count())
            .collect(),
    ))
}

fn split_part(call: &Call) -> Result<Value> {
    let (text, delimiter, number) = (call.text(0), call.text(1), call.int(2));
    if number == 0 {
        bail!(INVALID_PARAMETER_VALUE, "field position must not be zero");
    }
    if delimiter.is_empty() {
        return Ok(if number.abs() == 1 { text } else { "" }.into());
    }
    let index = if number < 0 {
        text.split(delimiter).count() as i64 + number
    } else {
        number - 1
    };
    Ok(usize::try_from(index)
        .ok()
        .and_then(|index| text.split(delimiter).nth(index))
        .unwrap_or_default()
        .into())
}

/// The parts for `string_to_array`. A NULL delimiter separates every character.
fn split(call: &Call) -> Result<Option<Vec<Value>>> {
    let Some(text) = call.value(0).as_str() else {
        return Ok(None);
    };
    let part =
        |part: &str| Value::from(Some(part).filter(|part| Some(*part) != call.value(2).as_str()));
    match call.value(1).as_str() {
        _ if text.is_empty() => Ok(Vec::new()),
        None => collect_in_room(
            text.split_inclusive(|_| true).map(part).map(Ok),
            call.context,
        ),
        Some("") => Ok(vec![part(text)]),
        Some(delimiter) => collect_in_room(text.split(delimiter).map(part).map(Ok), call.context),
    }
    .map(Some)
}

fn parse_identifier(call: &Call) -> Result<Value> {
    let invalid = || {
        error!(
            INVALID_PARAMETER_VALUE,
            "string is not a valid identifier: \"{}\"",
            call.text(0)
        )
    };
    let (mut parts, mut rest) = (Vec::new(), call.text(0));
    loop {
        let part;
        (part, rest) = take_identifier(rest.trim_ascii_start()).ok_or_else(invalid)?;
        parts.push(part);
        match rest.trim_ascii_start().strip_prefix('.') {
            Some(after) => rest = after,
            None if call.bool(1) && !rest.trim_ascii().is_empty() => return Err(invalid()),
            None => return Ok(Value::array(parts)),
        }
    }
}

fn take_identifier(text: &str) -> Option<(String, &str)> {
    let Some(quoted) = text.strip_prefix('"') else {
        let end = text.find(|next: char| {
            next.is_ascii() && !next.is_ascii_alphanumeric() && !"_$".contains(next)
        });
        let (word, rest) = text.split_at(end.unwrap_or(text.len()));
        return word
            .starts_with(|first: char| !first.is_ascii_digit() && first != '$')
            .then(|| (word.to_ascii_lowercase(), rest));
    };
    let end = quoted
        .replace("\"\"", "  ")
        .find('"')
        .filter(|&end| end > 0)?;
    Some((quoted[..end].replace("\"\"", "\""), &quoted[end + 1..]))
}
