//! Refuses the numbers that the grammar takes and PostgreSQL 15 does not: `1_000`, `0x1F`, `0o17`, `0b1` and `$1a`.
//!
//! The tree does not say how a number was written, so the text is read again. The grammar has accepted it, which leaves
//! only strings, quoted names and comments to step over.

use siding_values::{Result, error};

fn is_in_word(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii()
}

/// The error's position is a byte offset.
pub fn check(text: &str) -> Result<()> {
    let mut at = 0;
    while at < text.len() {
        let rest = &text.as_bytes()[at..];
        let word = || {
            rest.iter()
                .skip(1)
                .take_while(|byte| is_in_word(**byte))
                .count()
                + 1
        };
        at += match rest {
            [b'0'..=b'9', ..] | [b'$', b'0'..=b'9', ..] => {
                let token = &text[at..at + word()];
                let is_junk = |byte: u8| {
                    !byte.is_ascii_digit() && (rest[0] == b'$' || !matches!(byte, b'e' | b'E'))
                };
                if token.bytes().skip(1).any(is_junk) {
                    let noun = if rest[0] == b'$' {
                        "parameter"
                    } else {
                        "numeric literal"
                    };
                    let error = error!(
                        SYNTAX_ERROR,
                        "trailing junk after {noun} at or near \"{token}\""
                    );
                    return Err(error.with_position(at));
                }
                token.len()
            }
            [b'e' | b'E', b'\'', ..] => 1 + escaped_string(&rest[1..]),
            [quote @ (b'\'' | b'"'), ..] => 1 + through(&rest[1..], &[*quote]),
            [b'$', ..] => {
                let (tag, body) = rest.split_at((word() + 1).min(rest.len()));
                tag.len() + through(body, tag)
            }
            [b'-', b'-', ..] => line(rest),
            [b'/', b'*', ..] => comment(rest),
            [first, ..] if is_in_word(*first) => rest
                .iter()
                .take_while(|&&it| is_in_word(it) || it == b'$')
                .count(),
            _ => 1,
        };
    }
    Ok(())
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
