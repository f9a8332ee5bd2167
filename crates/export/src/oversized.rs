//! Rows that no page of PostgreSQL's can hold. It moves long values out of a row, but not hundreds of short ones.
//!
//! Such a row goes to `siding_export.oversized_rows` as JSON, in the same round, so that it stops nothing and is not lost.

use std::io::{BufRead, Write};

use anyhow::{Context, Result};
use postgres::error::SqlState;
use postgres::{Client, Transaction};

use crate::table::{Table, has_id};

pub(crate) const CREATION: &str = "CREATE TABLE siding_export.oversized_rows (table_name text, _row_id uuid, row_data json NOT NULL, PRIMARY KEY (table_name, _row_id))";

/// So many fit a page whatever their types, of which the widest has 64 bytes.
const SAFE_COLUMNS: usize = 120;
/// So much of a COPY is kept, to be tried again row by row.
const BATCH_BYTES: usize = 1 << 20;

pub(crate) fn are_possible_in(table: &Table) -> bool {
    table.columns.len() > SAFE_COLUMNS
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
        Err(error) if error.code() == Some(&SqlState::PROGRAM_LIMIT_EXCEEDED) => {
            round.batch_execute("ROLLBACK TO attempt")?;
            None
        }
        outcome => Some(outcome?),
    };
    round.batch_execute("RELEASE attempt")?;
    Ok(copied)
}

pub(crate) fn keep(
    snapshot: &mut Transaction,
    round: &mut Transaction,
    table: &Table,
    id: String,
) -> Result<()> {
    let (name, columns) = (table.sql_name(), table.sql_columns());
    let condition = has_id(std::slice::from_ref(&id));
    let query = format!(
        "SELECT to_json(r.*)::text FROM (SELECT {columns} FROM {name} WHERE {condition}) r"
    );
    let json: String = snapshot.query_one(&query, &[])?.try_get(0)?;
    let insert =
        "INSERT INTO siding_export.oversized_rows VALUES ($1, $2::text::uuid, $3::text::json)";
    round.execute(insert, &[&table.label(), &id, &json])?;
    Ok(())
}
