//! Rows that cannot be copied. No page of PostgreSQL's holds hundreds of short values, its parser of XML is stricter than
//! the depot's, its encoding may lack a character, and a large value may be lost.
//!
//! Such a row goes to `siding_export.oversized_rows` as JSON, in the same round, so that it stops nothing and is not lost.

use std::io::{BufRead, Write};

use anyhow::{Context, Result};
use postgres::error::{DbError, SqlState};
use postgres::{Client, Transaction};

use crate::table::{Table, has_id};

pub(crate) const CREATION: &str = "CREATE TABLE siding_export.oversized_rows (table_name text, _row_id uuid, row_data json NOT NULL, PRIMARY KEY (table_name, _row_id))";

/// So much of a COPY is kept, to be tried again row by row.
const BATCH_BYTES: usize = 1 << 20;

/// Whether PostgreSQL has refused a row for its values.
pub(crate) fn is_refusal(state: &SqlState) -> bool {
    *state == SqlState::PROGRAM_LIMIT_EXCEEDED || state.code().starts_with("22")
}

pub(crate) fn state_of(error: &anyhow::Error) -> Option<&SqlState> {
    let cause = error.chain().find_map(|it| it.downcast_ref::<DbError>());
    cause.map(DbError::code)
}

/// `None` if `read` comes to a value that the depot cannot read.
pub(crate) fn if_readable<T>(
    snapshot: &mut Transaction,
    read: impl FnOnce(&mut Transaction) -> Result<T>,
) -> Result<Option<T>> {
    let mut attempt = snapshot.transaction()?;
    match read(&mut attempt) {
        Err(error) if state_of(&error) == Some(&SqlState::DATA_CORRUPTED) => Ok(None),
        outcome => {
            let found = outcome?;
            attempt.commit()?;
            Ok(Some(found))
        }
    }
}

/// Each with the label of its table.
pub(crate) fn ids(round: &mut Transaction) -> Result<Vec<(String, String)>> {
    let rows = round.query(
        "SELECT table_name, _row_id::text FROM siding_export.oversized_rows",
        &[],
    )?;
    Ok(rows.iter().map(|row| (row.get(0), row.get(1))).collect())
}

pub(crate) fn count(replica: &mut Client) -> Result<i64> {
    let row = replica.query_one("SELECT count(*) FROM siding_export.oversized_rows", &[])?;
    Ok(row.try_get(0)?)
}

pub(crate) fn forget(round: &mut Transaction, table: &Table, condition: &str) -> Result<()> {
    let delete =
        format!("DELETE FROM siding_export.oversized_rows WHERE table_name = $1 AND {condition}");
    round.execute(&delete, &[&table.label()])?;
    Ok(())
}

/// Runs the COPY `statement` on those of `lines` that fit. Gives their number, and the ids of the others.
pub(crate) fn copy_others(
    round: &mut Transaction,
    statement: &str,
    mut lines: impl BufRead,
) -> Result<(u64, Vec<String>)> {
    let (mut count, mut ids, mut has_more) = (0, Vec::new(), true);
    while has_more {
        let mut batch = String::new();
        while has_more && batch.len() < BATCH_BYTES {
            has_more = lines.read_line(&mut batch)? > 0;
        }
        if let Some(copied) = copy_if_all_fit(round, statement, &batch)? {
            count += copied;
            continue;
        }
        for line in batch.split_inclusive('\n') {
            match copy_if_all_fit(round, statement, line)? {
                Some(copied) => count += copied,
                None => ids.push(
                    line.split_once('\t')
                        .context("a row has no id")?
                        .0
                        .to_owned(),
                ),
            }
        }
    }
    Ok((count, ids))
}

fn copy_if_all_fit(round: &mut Transaction, statement: &str, lines: &str) -> Result<Option<u64>> {
    round.batch_execute("SAVEPOINT attempt")?;
    let mut writer = round.copy_in(statement)?;
    writer.write_all(lines.as_bytes())?;
    let copied = match writer.finish() {
        Err(error) if error.code().is_some_and(is_refusal) => {
            round.batch_execute("ROLLBACK TO attempt")?;
            None
        }
        outcome => Some(outcome?),
    };
    round.batch_execute("RELEASE attempt")?;
    Ok(copied)
}

/// The JSON leaves out the columns that cannot be read.
pub(crate) fn keep(
    snapshot: &mut Transaction,
    round: &mut Transaction,
    table: &Table,
    id: String,
) -> Result<()> {
    let (name, condition) = (table.sql_name(), has_id(std::slice::from_ref(&id)));
    let mut read = |columns: &[String]| {
        let columns = Table {
            columns: columns.to_vec(),
            ..table.clone()
        }
        .sql_columns();
        let query = format!(
            "SELECT to_json(r.*)::text FROM (SELECT {columns} FROM {name} WHERE {condition}) r"
        );
        if_readable(snapshot, |it| {
            Ok(it.query_one(&query, &[])?.try_get::<_, String>(0)?)
        })
    };
    let mut json = read(&table.columns)?;
    if json.is_none() {
        let mut readable = Vec::new();
        for column in table.columns.chunks(1) {
            if read(column)?.is_some() {
                readable.extend_from_slice(column);
            }
        }
        json = read(&readable)?;
    }
    let json = in_ascii(&json.context("a value has just become unreadable")?);
    let insert =
        "INSERT INTO siding_export.oversized_rows VALUES ($1, $2::text::uuid, $3::text::json)";
    round.execute(insert, &[&table.label(), &id, &json])?;
    Ok(())
}

/// The same JSON with escapes, since PostgreSQL may have refused the row for a character that its encoding lacks.
fn in_ascii(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for unit in json.encode_utf16() {
        match u8::try_from(unit) {
            Ok(byte) if byte.is_ascii() => escaped.push(byte.into()),
            _ => escaped += &format!("\\u{unit:04x}"),
        }
    }
    escaped
}
