//! Splits PL/pgSQL into tokens.
//!
//! Only enough of SQL's lexical rules are needed to find where embedded statements and expressions end: what is quoted,
//! what is a comment, and what is a word. The text between is handed to the SQL parser untouched.

use std::ops::Range;

use siding_values::{Result, bail};

/// One token, and the bytes that it came from.
#[derive(Clone, Debug)]
pub struct Token {
    pub kind: Kind,
    pub span: Range<usize>,
    pub line: u32,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Kind {
    /// A keyword or an unquoted name, in lower case. `$1` is one too.
    Word(String),
    QuotedName(String),
    String,
    Number,
    Symbol(&'static str),
    /// An operator that means nothing to PL/pgSQL itself.
    Other,
    End,
}

/// Longer symbols come before their prefixes.
const SYMBOLS: [&str; 20] = [
    ":=", "..", "<<", ">>", "::", "<=", ">=", "!=", "=>", "(", ")", "[", "]", ",", ";", ".", "=",
    "%", "#", ":",
];

/// The tokens of a text, the last of which is [`Kind::End`].
pub fn tokenise(text: &str) -> Result<Vec<Token>> {
    let mut tokens = Vec::new();
    let (mut start, mut line) = (0, 1);
    while start < text.len() {
        let (kind, length) = first_token(&text[start..])?;
        let span = start..start + length;
        start = span.end;
        let newlines = text[span.clone()].matches('\n').count() as u32;
        tokens.extend(kind.map(|kind| Token { kind, span, line }));
        line += newlines;
    }
    tokens.push(Token {
        kind: Kind::End,
        span: start..start,
        line,
    });
    Ok(tokens)
}

/// The token that a text starts with (none for space and comments), and its length.
fn first_token(text: &str) -> Result<(Option<Kind>, usize)> {
    let run = |belongs: fn(char) -> bool| {
        text.find(|character| !belongs(character))
            .unwrap_or(text.len())
    };
    Ok(match text.as_bytes() {
        [b' ' | b'\t' | b'\r' | b'\n' | 0x0c, ..] => (None, 1),
        [b'-', b'-', ..] => (None, run(|character| character != '\n')),
        [b'/', b'*', ..] => (None, comment_length(text.as_bytes())?),
        [b'\'', ..] => (Some(Kind::String), quoted_length(text.as_bytes(), false)?),
        [b'e' | b'E', b'\'', ..] => (
            Some(Kind::String),
            1 + quoted_length(&text.as_bytes()[1..], true)?,
        ),
        [b'"', ..] => {
            let length = quoted_length(text.as_bytes(), false)?;
            (
                Some(Kind::QuotedName(text[1..length - 1].replace("\"\"", "\""))),
                length,
            )
        }
        [b'0'..=b'9', ..] => (
            Some(Kind::Number),
            run(|character| character.is_ascii_digit()),
        ),
        [b'$', next, ..] if !next.is_ascii_digit() => {
            (Some(Kind::String), dollar_quoted_length(text)?)
        }
        _ if text.starts_with(is_word_character) => {
            let length = run(is_word_character);
            (
                Some(Kind::Word(text[..length].to_ascii_lowercase())),
                length,
            )
        }
        _ => match SYMBOLS.iter().find(|symbol| text.starts_with(**symbol)) {
            Some(symbol) => (Some(Kind::Symbol(symbol)), symbol.len()),
            None => (Some(Kind::Other), 1),
        },
    })
}

fn is_word_character(character: char) -> bool {
    character.is_ascii_alphanumeric() || matches!(character, '_' | '$') || !character.is_ascii()
}

fn comment_length(text: &[u8]) -> Result<usize> {
    let (mut depth, mut at) = (0, 0);
    while let Some(pair) = text.get(at..at + 2) {
        match pair {
            b"/*" => (depth, at) = (depth + 1, at + 2),
            b"*/" if depth == 1 => return Ok(at + 2),
            b"*/" => (depth, at) = (depth - 1, at + 2),
            _ => at += 1,
        }
    }
    bail!(SYNTAX_ERROR, "unterminated /* comment")
}

fn quoted_length(text: &[u8], backslash_escapes: bool) -> Result<usize> {
    let (quote, mut at) = (text[0], 1);
    while let Some(&byte) = text.get(at) {
        let doubled = byte == quote && text.get(at + 1) == Some(&quote);
        if byte == quote && !doubled {
            return Ok(at + 1);
        }
        at += if doubled || (backslash_escapes && byte == b'\\') {
            2
        } else {
            1
        };
    }
    bail!(SYNTAX_ERROR, "unterminated quoted string")
}

fn dollar_quoted_length(text: &str) -> Result<usize> {
    let length = text[1..].find('$').and_then(|tag_end| {
        let (tag, rest) = text.split_at(tag_end + 2);
        Some(rest.find(tag)? + 2 * tag.len())
    });
    length.ok_or_else(|| siding_values::error!(SYNTAX_ERROR, "unterminated dollar-quoted string"))
}
