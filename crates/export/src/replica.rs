//! Writing to PostgreSQL: the copies of the tables, and the schema `siding_export`, which says how far they have come.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use postgres::{Client, Transaction};
use postgres_protocol::escape::escape_identifier;

use crate::oversized;
use crate::table::Table;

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

/// Creates, alters and drops the export's own tables, until they are `wanted`. Gives those whose rows must all be copied.
pub(crate) fn reshape<'t>(round: &mut Transaction, wanted: &'t [Table]) -> Result<Vec<&'t Table>> {
    let rows = round.query("TABLE siding_export.tables", &[])?;
    let present: Vec<_> = rows.iter().map(Table::from_row).collect::<Result<_, _>>()?;
    let has_name_of = |one: &Table, other: &Table| one.sql_name() == other.sql_name();
    for table in present.iter().filter(|it| !wanted.contains(it)) {
        let forget = "DELETE FROM siding_export.tables WHERE (schema_name, table_name) = ($1, $2)";
        round.execute(forget, &[&table.schema, &table.name])?;
        oversized::forget(round, table, "true")?;
        if !wanted.iter().any(|it| has_name_of(it, table)) {
            round.batch_execute(&format!("DROP TABLE IF EXISTS {}", table.sql_name()))?;
        }
    }
    let changed = Vec::from_iter(wanted.iter().filter(|it| !present.contains(it)));
    for table in &changed {
        let earlier = present.iter().find(|it| has_name_of(it, table));
        let defined = define(round, earlier, table);
        defined.with_context(|| format!("could not make the table {}", table.label()))?;
    }
    Ok(changed)
}

/// Frees `name` if PostgreSQL has given it to the key of one of the export's tables.
fn move_key_aside(round: &mut Transaction, name: &str) -> Result<()> {
    let query = "
        SELECT indexrelid FROM pg_index WHERE indexrelid = to_regclass($1) AND indisprimary
        AND indrelid IN (SELECT to_regclass(format('%I.%I', schema_name, table_name)) FROM siding_export.tables)";
    if let Some(row) = round.query_opt(query, &[&name])? {
        let oid: u32 = row.try_get(0)?;
        round.batch_execute(&format!(
            "ALTER INDEX {name} RENAME TO siding_export_key_{oid}"
        ))?;
    }
    Ok(())
}

/// A table that is there is altered, so that it keeps the indexes, views and grants that somebody has given it.
fn define(round: &mut Transaction, earlier: Option<&Table>, table: &Table) -> Result<()> {
    let name = table.sql_name();
    if earlier.is_none() {
        // To create a schema takes a right, even if it is there.
        let schema = escape_identifier(&table.schema);
        let query = "SELECT to_regnamespace($1) IS NULL";
        if round.query_one(query, &[&schema])?.try_get(0)? {
            round.batch_execute(&format!("CREATE SCHEMA {schema}"))?;
        }
        move_key_aside(round, &name)?;
        round.batch_execute(&format!("CREATE TABLE {name} (_row_id uuid PRIMARY KEY)"))?;
    }
    let had = Vec::from_iter(earlier.into_iter().flat_map(Table::definitions));
    let has = Vec::from_iter(table.definitions());
    let mut actions = Vec::new();
    for (column, _) in had.iter().filter(|it| !has.contains(it)) {
        actions.push(format!("DROP {}", escape_identifier(column)));
    }
    for (column, data_type) in has.iter().filter(|it| !had.contains(it)) {
        actions.push(format!("ADD {} {data_type}", escape_identifier(column)));
    }
    if !actions.is_empty() {
        round.batch_execute(&format!("ALTER TABLE {name} {}", actions.join(", ")))?;
    }
    let Table {
        oid,
        schema,
        name,
        columns,
        types,
    } = table;
    let insert = "INSERT INTO siding_export.tables VALUES ($1, $2, $3, $4, $5)";
    round.execute(insert, &[oid, schema, name, columns, types])?;
    Ok(())
}
