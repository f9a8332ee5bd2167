//! What needs a text's tokens, and not its tree.
//!
//! One is to refuse the numbers that the grammar takes and PostgreSQL 15 does not: `1_000`, `0x1F`,
//! `0o17`, `0b1` and `$1a`. The tree does not say how a number was written. Another is to tell
//! whether there is memory to make the tree at all. Others split a dump, and search a function's body.

use siding_values::{Result, error};

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// The error's position is a byte offset.
pub fn check_numbers(text: &str) -> Result<()> {
    for (at, token) in tokens(text) {
        let noun = match token {
            [b'0'..=b'9', ..] => "numeric literal",
            [b'$', b'0'..=b'9', ..] => "parameter",
            _ => continue,
        };
        let is_junk = |byte: &u8| {
            !byte.is_ascii_digit() && (token[0] == b'$' || !matches!(byte, b'e' | b'E'))
        };
        if token[1..].iter().any(is_junk) {
            let token = String::from_utf8_lossy(token);
            let error = error!(
                SYNTAX_ERROR,
                "trailing junk after {noun} at or near \"{token}\""
            );
            return Err(error.with_position(at));
        }
    }
    Ok(())
}

/// About the memory that it takes to parse and plan this text, without doing so.
pub fn memory_to_parse(text: &str) -> usize {
    /// For each name, keyword and literal. We measured 335 bytes in an array and 460 in VALUES.
    const OPERAND_BYTES: usize = 300;

    let is_operand = |token: &[u8]| is_in_word(token[0]) || b"'\"$*".contains(&token[0]);
    let operands = tokens(text).filter(|(_, token)| is_operand(token)).count();
    operands * OPERAND_BYTES + 2 * text.len()
}

/// Splits a text at each `separator` that does not begin within a string, a quoted name or a comment.
pub fn split_unquoted<'a>(text: &'a str, separator: &str) -> Vec<&'a str> {
    let (mut pieces, mut start) = (Vec::new(), 0);
    for (at, _) in tokens(text) {
        if at >= start && text.as_bytes()[at..].starts_with(separator.as_bytes()) {
            pieces.push(&text[start..at]);
            start = at + separator.len();
        }
    }
    pieces.push(&text[start..]);
    pieces
}

/// Each word, number, string, comment or other single byte of any text, with its offset.
fn tokens(text: &str) -> impl Iterator<Item = (usize, &[u8])> {
    let mut at = 0;
    std::iter::from_fn(move || {
        let (start, rest) = (at, &text.as_bytes()[at..]);
        let len = token_len(rest)?.min(rest.len());
        at += len;
        Some((start, &rest[..len]))
    })
}

/// The length of the first token, which is not 0.
fn token_len(text: &[u8]) -> Option<usize> {
    let word = || {
        1 + text[1..]
            .iter()
            .take_while(|byte| is_in_word(**byte))
            .count()
    };
    Some(match text {
        [] => return None,
        [b'0'..=b'9', ..] | [b'$', b'0'..=b'9', ..] => word(),
        [b'e' | b'E', b'\'', ..] => 1 + escaped_string(&text[1..]),
        [quote @ (b'\'' | b'"'), ..] => 1 + through(&text[1..], &[*quote]),
        [b'$', ..] => {
            let (tag, body) = text.split_at((word() + 1).min(text.len()));
            tag.len() + through(body, tag)
        }
        [b'-', b'-', ..] => line(text),
        [b'/', b'*', ..] => comment(text),
        [first, ..] if is_in_word(*first) => text
            .iter()
            .take_while(|&&it| is_in_word(it) || it == b'$')
            .count(),
        _ => 1,
    })
}

/// The length up to and with the first `end`.
fn through(text: &[u8], end: &[u8]) -> usize {
    memchr::memmem::find(text, end).map_or(text.len(), |found| found + end.len())
}

fn line(text: &[u8]) -> usize {
    memchr::memchr2(b'\n', b'\r', text).unwrap_or(text.len())
}

/// The length of a string in which a backslash escapes. It goes on after `''`, and in a string on the next line.
fn escaped_string(text: &[u8]) -> usize {
    let (mut at, mut is_inside) = (0, false);
    while let Some(&byte) = text.get(at) {
        at += match byte {
            b'\\' if is_inside => 2,
            b'-' if !is_inside && text.get(at + 1) == Some(&b'-') => line(&text[at..]),
            _ if is_inside || byte == b'\'' || byte.is_ascii_whitespace() => 1,
            _ => break,
        };
        is_inside ^= byte == b'\'';
    }
    at
}

/// Comments nest.
fn comment(text: &[u8]) -> usize {
    let (mut at, mut depth) = (2, 1);
    while depth > 0 && at < text.len() {
        (at, depth) = match text[at..] {
            [b'/', b'*', ..] => (at + 2, depth + 1),
            [b'*', b'/', ..] => (at + 2, depth - 1),
            _ => (at + 1, depth),
        };
    }
    at
}
