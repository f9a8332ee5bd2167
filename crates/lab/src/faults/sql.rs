//! Rows as plain text and numbers.

use postgres::{Client, SimpleQueryMessage};

use super::record::Failure;

/// The rows of the statements in `sql`.
pub fn texts(client: &mut Client, sql: &str) -> Result<Vec<Vec<String>>, Failure> {
    let row = |message: &SimpleQueryMessage| match message {
        SimpleQueryMessage::Row(row) => Some(
            (0..row.len())
                .map(|at| row.get(at).unwrap_or("NULL").into())
                .collect(),
        ),
        _ => None,
    };
    Ok(client.simple_query(sql)?.iter().filter_map(row).collect())
}

pub fn numbers(client: &mut Client, sql: &str) -> Result<Vec<Vec<i64>>, Failure> {
    texts(client, sql)?
        .iter()
        .map(|row| row.iter().map(|text| number(text, sql)).collect())
        .collect()
}

/// Anything else than a number is a wrong answer, and gets a code that the checker does not excuse.
pub fn number(text: &str, sql: &str) -> Result<i64, Failure> {
    text.parse().map_err(|_| Failure {
        code: Some("wrong".into()),
        message: format!("{sql} gave {text}"),
    })
}
