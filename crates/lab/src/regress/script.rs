//! Cutting a psql script into statements. Backslash commands are left out, and so are statements that need psql's
//! variables, but for the name of a file to copy from.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};

pub(super) struct Statement {
    pub text: String,
    /// The data for `COPY FROM STDIN`.
    pub input: Option<String>,
}

impl Statement {
    pub fn starts_with(&self, keyword: &str) -> bool {
        self.text
            .get(..keyword.len())
            .is_some_and(|start| start.eq_ignore_ascii_case(keyword))
    }

    /// Whether it has an ORDER BY outside all brackets.
    pub fn is_ordered(&self) -> bool {
        let text = self.text.to_ascii_lowercase();
        text.match_indices("order by")
            .any(|(at, _)| text[..at].matches('(').count() == text[..at].matches(')').count())
    }

    pub fn has(&self, words: &str) -> bool {
        self.text.to_ascii_lowercase().contains(words)
    }
}

pub(super) fn read(folder: &Path, name: &str) -> Result<Vec<Statement>> {
    let path = folder.join(format!("sql/{name}.sql"));
    let script =
        fs::read_to_string(&path).with_context(|| format!("reading {}", path.display()))?;
    let (mut rest, mut file, mut statements) = (script.as_str(), "", Vec::new());
    while !rest.is_empty() {
        if rest.starts_with(['\\', '\n', ' ', '\t']) || rest.starts_with("--") {
            let skipped;
            (skipped, rest) = rest.split_at(token_length(rest));
            file = skipped
                .strip_prefix("\\set filename :abs_srcdir '/")
                .map_or(file, |path| path.trim_end_matches('\''));
            continue;
        }
        let text;
        (text, rest) = rest.split_at(statement_length(rest));
        let mut statement = Statement {
            text: text.to_owned(),
            input: None,
        };
        if statement.starts_with("copy") && statement.has("from :'filename'") {
            statement = Statement {
                text: text.replace(":'filename'", "STDIN"),
                input: fs::read_to_string(folder.join(file)).ok(),
            };
        } else if statement.starts_with("copy") && statement.has("from stdin") {
            // A COPY that is meant to fail has no data after it.
            let lines = rest.split_once('\n').map_or("", |(_, lines)| lines);
            let data = lines
                .find("\\.\n")
                .map(|end| &lines[..end])
                .filter(|data| !data.to_ascii_lowercase().contains("from stdin"));
            rest = &lines[data.map_or(0, str::len)..];
            statement.input = Some(data.unwrap_or_default().to_owned());
        }
        if !statement.has(" :'") {
            statements.push(statement);
        }
    }
    Ok(statements)
}

/// Up to the first semicolon outside brackets, or to a backslash command that sends the statement.
fn statement_length(text: &str) -> usize {
    let (mut length, mut depth) = (0, 0);
    while let Some(&next) = text.as_bytes().get(length) {
        match next {
            b';' if depth <= 0 => return length + 1,
            b'\\' => break,
            b'(' => depth += 1,
            b')' => depth -= 1,
            _ => {}
        }
        length += token_length(&text[length..]);
    }
    length
}

/// The length of a comment, a backslash command, a quoted string or a word, or else of one character.
fn token_length(text: &str) -> usize {
    let through = |start: usize, end: &str| {
        text[start..]
            .find(end)
            .map_or(text.len(), |at| start + at + end.len())
    };
    let word = |text: &str| {
        text.find(|next: char| !next.is_alphanumeric() && next != '_')
            .unwrap_or(text.len())
    };
    match text.as_bytes() {
        [b'-', b'-', ..] | [b'\\', ..] => text.find('\n').unwrap_or(text.len()),
        [b'/', b'*', ..] => through(2, "*/"),
        [b'\'' | b'"', ..] => through(1, &text[..1]),
        [b'e' | b'E', b'\'', ..] => {
            let mut escaped = false;
            let closes = |next| {
                let closes = !escaped && next == '\'';
                escaped = !escaped && next == '\\';
                closes
            };
            text[2..].find(closes).map_or(text.len(), |at| at + 3)
        }
        [b'$', ..] if text[1 + word(&text[1..])..].starts_with('$') => {
            let tag = &text[..word(&text[1..]) + 2];
            through(tag.len(), tag)
        }
        _ => word(text).max(text.chars().next().map_or(0, char::len_utf8)),
    }
}
