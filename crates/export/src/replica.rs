//! Writing to PostgreSQL: the schema `siding_export`, which says how far the copies of the tables have come.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use postgres::{Client, Transaction};

use crate::oversized;

const STATE: &str = "
    CREATE SCHEMA siding_export;
    CREATE TABLE siding_export.progress (position text, exported_at timestamptz);
    INSERT INTO siding_export.progress VALUES (NULL, NULL);
    CREATE TABLE siding_export.tables (
        depots_oid oid NOT NULL, schema_name text, table_name text, columns text[] NOT NULL, types text[] NOT NULL,
        PRIMARY KEY (schema_name, table_name))";

/// Format 1 had no such table. Its exports could pass over changes and misread `money`, so all is copied again.
const FORMAT_2: &str = "
    CREATE TABLE siding_export.format AS SELECT 2 AS number;
    UPDATE siding_export.progress SET position = NULL";

/// Format 2 did not know the columns' numbers. Its tables then count as changed, and are copied again once.
const FORMAT_3: &str = "
    ALTER TABLE siding_export.tables ADD numbers int2[] NOT NULL DEFAULT '{}';
    UPDATE siding_export.format SET number = 3";

/// Another export's session that is in a round and waits for its client, with how far it has come.
const WAITING_ROUND: &str = "
    SELECT pid, concat(state_change, ' ', (SELECT param1 FROM pg_stat_get_progress_info('COPY') c WHERE c.pid = a.pid))
    FROM pg_stat_activity a
    WHERE datname = current_database() AND application_name = 'siding export' AND backend_xid IS NOT NULL
        AND wait_event = 'ClientRead'";

/// Makes the schema `siding_export`, or brings it up to date.
pub(crate) fn prepare(client: &mut Client) -> Result<()> {
    // Another export may be starting too.
    let mut client = client.transaction()?;
    client.batch_execute("SELECT pg_advisory_xact_lock(hashtext('siding_export'))")?;
    for (table, creation) in [
        ("siding_export.progress", STATE),
        ("siding_export.format", FORMAT_2),
        ("siding_export.oversized_rows", oversized::CREATION),
    ] {
        if client
            .query_one("SELECT to_regclass($1) IS NULL", &[&table])?
            .try_get(0)?
        {
            client.batch_execute(creation)?;
        }
    }
    let is_format_2 = "SELECT number = 2 FROM siding_export.format";
    if client.query_one(is_format_2, &[])?.try_get(0)? {
        client.batch_execute(FORMAT_3)?;
    }
    Ok(client.commit()?)
}

/// Whether the database's own `lc_monetary` has two decimal places.
pub(crate) fn has_cents(client: &mut Client) -> Result<bool> {
    let mut trial = client.transaction()?;
    trial.batch_execute("SET LOCAL lc_monetary TO DEFAULT")?;
    Ok(trial
        .query_one("SELECT scale(0::money::numeric) = 2", &[])?
        .try_get(0)?)
}

/// Rolls back the round of an export that has fallen silent. PostgreSQL may never hear that its machine has gone.
pub(crate) fn end_abandoned_round(client: &mut Client, patience: Duration) -> Result<()> {
    let mut waiting_round = || -> Result<Option<(i32, String)>> {
        let rows = client.query(WAITING_ROUND, &[])?;
        Ok(rows.first().map(|row| (row.get(0), row.get(1))))
    };
    let Some(first_seen) = waiting_round()? else {
        return Ok(());
    };
    let began = Instant::now();
    while began.elapsed() < patience {
        std::thread::sleep(Duration::from_millis(200));
        if waiting_round()?.as_ref() != Some(&first_seen) {
            return Ok(());
        }
    }
    let ended = client.execute("SELECT pg_terminate_backend($1)", &[&first_seen.0]);
    ended.context(
        "could not end the session of another export, which has fallen silent in a round",
    )?;
    Ok(())
}

/// `None` before the first copy.
pub(crate) fn position(client: &mut Client) -> Result<Option<String>> {
    let row = client.query_one("SELECT position FROM siding_export.progress", &[])?;
    Ok(row.try_get(0)?)
}

/// False if it is no longer at `from`, since another export has moved it.
pub(crate) fn advance(round: &mut Transaction, from: Option<&str>, to: &str) -> Result<bool> {
    let update = "UPDATE siding_export.progress SET position = $2, exported_at = now() WHERE position IS NOT DISTINCT FROM $1";
    Ok(round.execute(update, &[&from, &to])? == 1)
}
