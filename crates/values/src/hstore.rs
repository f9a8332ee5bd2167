//! The text form of `hstore`, a map from strings to strings or NULL.
//!
//! A value is a [`Json`] object, which keeps its keys in the same order as `hstore` does.

use crate::forms::is_space;
use crate::{Error, Json, Result, Text, Value, error};

/// An `hstore` of these pairs. Of two with one key, the last counts.
pub(crate) fn from_pairs<'a>(pairs: impl IntoIterator<Item = (&'a str, Option<&'a str>)>) -> Value {
    let member = |(key, value): (_, Option<&str>)| {
        (
            key,
            value.map_or(Json::Null, |text| Json::String(text.into())),
        )
    };
    Json::object(pairs.into_iter().map(member)).into()
}

pub(crate) fn pairs(store: &Json) -> impl Iterator<Item = (&str, Option<&str>)> {
    let members: &[(Text, Json)] = if let Json::Object(members) = store {
        members
    } else {
        &[]
    };
    members.iter().map(|(key, value)| {
        (
            key.as_str(),
            if let Json::String(text) = value {
                Some(&**text)
            } else {
                None
            },
        )
    })
}

pub(crate) fn write(store: &Json, out: &mut Vec<u8>) {
    let quoted = |text: &str| format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""));
    let pair = |(key, value): (_, Option<_>)| {
        format!("{}=>{}", quoted(key), value.map_or("NULL".into(), quoted))
    };
    out.extend_from_slice(
        pairs(store)
            .map(pair)
            .collect::<Vec<_>>()
            .join(", ")
            .as_bytes(),
    );
}

pub(crate) fn parse(text: &str) -> Result<Value> {
    let (mut rest, mut found) = (text.trim_start_matches(is_space), Vec::new());
    while !rest.is_empty() {
        let (key, _) = word(&mut rest, '=')?;
        rest = rest.strip_prefix("=>").ok_or_else(malformed)?;
        let (value, quoted) = word(&mut rest, ',')?;
        found.push((
            key,
            (quoted || !value.eq_ignore_ascii_case("null")).then_some(value),
        ));
        if !rest.is_empty() {
            rest = rest
                .strip_prefix(',')
                .ok_or_else(malformed)?
                .trim_start_matches(is_space);
        }
    }
    // In the text form, it is the first of two with one key that counts.
    Ok(from_pairs(
        found
            .iter()
            .rev()
            .map(|(key, value)| (key.as_str(), value.as_deref())),
    ))
}

/// Reads a key or a value and the space around it, and says whether it was in quotes.
fn word(rest: &mut &str, end: char) -> Result<(String, bool)> {
    let start = rest.trim_start_matches(is_space);
    let quoted = start.starts_with('"');
    let (mut characters, mut word) = (start[usize::from(quoted)..].chars(), String::new());
    let after = loop {
        let here = characters.as_str();
        match characters.next() {
            Some('\\') => word.push(characters.next().ok_or_else(malformed)?),
            Some('"') if quoted => break characters.as_str(),
            Some(next) if quoted || !(next == end || is_space(next)) => word.push(next),
            _ if quoted || word.is_empty() => return Err(malformed()),
            _ => break here,
        }
    };
    *rest = after.trim_start_matches(is_space);
    Ok((word, quoted))
}

fn malformed() -> Error {
    error!(SYNTAX_ERROR, "syntax error in hstore")
}
