//! `LIKE`, and the turning of `SIMILAR TO` patterns into regular expressions.

use crate::{Call, Library, Result, Value, bail, error};

pub(super) fn declare(library: &mut Library) {
    library.scalar("like(text, text) -> bool", |call| {
        like::<false>(call).map(Value::from)
    });
    library.scalar("~~(T, text) -> bool for text name bpchar", |call| {
        like::<false>(call).map(Value::from)
    });
    library.scalar("!~~(T, text) -> bool for text name bpchar", |call| {
        Ok((!like::<false>(call)?).into())
    });
    library.scalar("~~*(T, text) -> bool for text name bpchar", |call| {
        like::<true>(call).map(Value::from)
    });
    library.scalar("!~~*(T, text) -> bool for text name bpchar", |call| {
        Ok((!like::<true>(call)?).into())
    });
    library.scalar("~~ ~~*(citext, T) -> bool for citext text", |call| {
        like::<true>(call).map(Value::from)
    });
    library.scalar("!~~ !~~*(citext, T) -> bool for citext text", |call| {
        Ok((!like::<true>(call)?).into())
    });
    library.scalar("~~(bytea, bytea) -> bool", |call| {
        like_bytes(call).map(Value::from)
    });
    library.scalar("!~~(bytea, bytea) -> bool", |call| {
        Ok((!like_bytes(call)?).into())
    });
    library.scalar("like_escape(text, text) -> text", |call| {
        with_backslashes(call.text(0), call.text(1)).map(Value::from)
    });
    library.scalar("similar_to_escape(text, text = \\) -> text", |call| {
        similar_to_regex(call.text(0), call.text(1)).map(Value::from)
    });
}

fn like<const IGNORE_CASE: bool>(call: &Call) -> Result<bool> {
    let inner = call
        .text(1)
        .strip_prefix('%')
        .and_then(|rest| rest.strip_suffix('%'))
        .filter(|_| !IGNORE_CASE);
    if let Some(inner) = inner.filter(|inner| {
        !inner
            .bytes()
            .any(|byte| matches!(byte, b'%' | b'_' | b'\\'))
    }) {
        return Ok(call.text(0).contains(inner));
    }
    let character_length = |first: u8| (first.leading_ones() as usize).max(1);
    if IGNORE_CASE && let Some(rules) = call.collation() {
        let [text, pattern] = [0, 1].map(|index| rules.lower(call.text(index)));
        return matches::<false>(text.as_bytes(), pattern.as_bytes(), character_length, call);
    }
    matches::<IGNORE_CASE>(
        call.text(0).as_bytes(),
        call.text(1).as_bytes(),
        character_length,
        call,
    )
}

fn like_bytes(call: &Call) -> Result<bool> {
    matches::<false>(call.bytes(0), call.bytes(1), |_| 1, call)
}

/// On a mismatch, the latest `%` takes one more character. Earlier ones never need to, so there is no recursion.
fn matches<const IGNORE_CASE: bool>(
    mut text: &[u8],
    mut pattern: &[u8],
    length: impl Fn(u8) -> usize,
    call: &Call,
) -> Result<bool> {
    let same =
        |left: u8, right: u8| left == right || (IGNORE_CASE && left.eq_ignore_ascii_case(&right));
    let mut retry: Option<(&[u8], &[u8])> = None;
    loop {
        (text, pattern) = match (text, pattern) {
            ([], []) | (_, [b'%']) => return Ok(true),
            (_, [b'%', rest @ ..]) => *retry.insert((text, rest)),
            ([], _) => return Ok(false),
            (_, [b'\\']) => bail!(
                INVALID_ESCAPE_SEQUENCE,
                "LIKE pattern must not end with escape character"
            ),
            ([first, ..], [b'_', rest @ ..]) => (&text[length(*first)..], rest),
            (
                [first, after @ ..],
                [b'\\', wanted, rest @ ..] | [wanted @ (..b'\\' | b']'..), rest @ ..],
            ) if same(*first, *wanted) => (after, rest),
            _ => match retry {
                Some((text @ [first, ..], rest)) => {
                    // Only a long pattern can make this slow.
                    if rest.len() > 32 {
                        call.context.check_interrupt()?;
                    }
                    *retry.insert((&text[length(*first)..], rest))
                }
                _ => return Ok(false),
            },
        };
    }
}

fn escape_character(escape: &str) -> Result<Option<char>> {
    if escape.chars().nth(1).is_some() {
        return Err(error!(INVALID_ESCAPE_SEQUENCE, "invalid escape string")
            .with_hint("Escape string must be empty or one character."));
    }
    Ok(escape.chars().next())
}

/// Rewrites a pattern with another escape character as one with the backslash.
fn with_backslashes(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut escaped, mut out) = (escape_character(escape)?, false, String::new());
    for character in pattern.chars() {
        let escapes = Some(character) == escape && !escaped;
        match character {
            _ if escapes => out.push('\\'),
            '\\' if !escaped => out.push_str("\\\\"),
            _ => out.push(character),
        }
        escaped = escapes;
    }
    Ok(out)
}

/// Escaped double quotes mark the part that `substring` returns, which becomes the only group.
pub(super) fn similar_to_regex(pattern: &str, escape: &str) -> Result<String> {
    let (escape, mut characters) = (escape_character(escape)?, pattern.chars());
    let (mut out, mut in_brackets) = (String::from("^(?:"), false);
    let mut separators = ["){1,1}?(", "){1,1}(?:"].into_iter();
    while let Some(character) = characters.next() {
        match character {
            _ if Some(character) == escape => match characters.next() {
                Some('"') if !in_brackets => out.push_str(separators.next().ok_or_else(|| {
                    error!(
                        INVALID_USE_OF_ESCAPE_CHARACTER,
                        "SQL regular expression may not contain more than two escape-double-quote separators"
                    )
                })?),
                escaped => out.extend(escaped.into_iter().flat_map(|escaped| ['\\', escaped])),
            },
            '\\' => out.push_str("\\\\"),
            _ if in_brackets || character == '[' => {
                in_brackets = character != ']';
                out.push(character);
            }
            '%' => out.push_str(".*"),
            '_' => out.push('.'),
            '(' => out.push_str("(?:"),
            '.' | '^' | '$' => out.extend(['\\', character]),
            _ => out.push(character),
        }
    }
    Ok(out + ")$")
}
