//! Reading a depot: its tables, and what has changed in one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use postgres::error::SqlState;
use postgres::fallible_iterator::FallibleIterator;
use postgres::{CopyOutReader, GenericClient, Transaction};

use crate::table::Table;

/// PostgreSQL may lack a type that is not built in, so its values go as text. An attachment's bytes can be days behind
/// its row, and nothing must wait for them.
const TABLES: &str = "
    WITH RECURSIVE domains (oid, base, modifier) AS (
        SELECT d.oid, d.typbasetype, d.typtypmod FROM pg_type d JOIN pg_type b ON b.oid = d.typbasetype
        WHERE d.typtype = 'd' AND b.typtype <> 'd'
        UNION SELECT d.oid, b.base, b.modifier FROM pg_type d JOIN domains b ON b.oid = d.typbasetype)
    SELECT c.oid, n.nspname::text, c.relname::text,
           coalesce(array_agg(a.name ORDER BY a.number) FILTER (WHERE a.name IS NOT NULL), '{}'),
           coalesce(array_agg(a.type ORDER BY a.number) FILTER (WHERE a.name IS NOT NULL), '{}'),
           coalesce(array_agg(a.number ORDER BY a.number) FILTER (WHERE a.name IS NOT NULL), '{}')
    FROM pg_class c
    JOIN pg_namespace n ON n.oid = c.relnamespace
    LEFT JOIN (
        SELECT a.attrelid, a.attnum AS number, a.attname::text AS name,
               CASE WHEN base.typnamespace = 'pg_catalog'::regnamespace AND base.typname !~ '^_?reg'
                    THEN format_type(base.oid, coalesce(d.modifier, a.atttypmod))
                    WHEN element.typnamespace = 'pg_catalog'::regnamespace AND element.typname !~ '^(_|reg)'
                    THEN format_type(e.base, e.modifier) || '[]'
                    WHEN base.typcategory = 'A' THEN 'text[]'
                    ELSE 'text' END AS type
        FROM pg_attribute a
        LEFT JOIN domains d ON d.oid = a.atttypid
        JOIN pg_type base ON base.oid = coalesce(d.base, a.atttypid)
        LEFT JOIN domains e ON e.oid = base.typelem
        LEFT JOIN pg_type element ON element.oid = e.base
        WHERE a.attnum > 0 AND NOT a.attisdropped AND (a.attrelid, a.attname::text) NOT IN (
            SELECT objoid, rule ->> 1 FROM pg_seclabel, jsonb_array_elements(label::jsonb) rule
            WHERE provider = 'siding' AND rule ->> 0 = 'attachment')
    ) a ON a.attrelid = c.oid
    WHERE c.relkind = 'r' AND c.relpersistence <> 't' AND n.nspname NOT IN ('pg_catalog', 'information_schema', 'siding')
        AND c.oid NOT IN (SELECT objoid FROM pg_seclabel WHERE provider = 'siding' AND label::jsonb @> '[[\"replication\", \"local\"]]')
    GROUP BY 1, 2, 3 ORDER BY 1";

pub(crate) fn position(depot: &mut impl GenericClient) -> Result<String> {
    Ok(depot
        .query_one("SELECT siding.feed_position()", &[])?
        .try_get(0)?)
}

pub(crate) fn tables(depot: &mut impl GenericClient) -> Result<Vec<Table>> {
    let rows = depot.query(TABLES, &[])?;
    Ok(rows.iter().map(Table::from_row).collect::<Result<_, _>>()?)
}

/// Has the snapshot keep its schema whatever is altered or dropped meanwhile, as it does with the settings of a dump.
pub(crate) fn keep_schema(snapshot: &mut Transaction) -> Result<()> {
    Ok(snapshot.batch_execute("SET LOCAL search_path = ''")?)
}

/// The tables that it has gone by since then. To a dump, the labels would tell of the listed rows too, which takes long.
pub(crate) fn kept_tables(snapshot: &mut Transaction) -> Result<Vec<Table>> {
    snapshot.batch_execute("SET LOCAL search_path = pg_catalog")?;
    tables(snapshot)
}

/// Fails if the login may not read one of the `tables`, whose changes the feed would then leave out.
pub(crate) fn check_readable(snapshot: &mut Transaction, tables: &[Table]) -> Result<()> {
    let query = "
        SELECT oid FROM pg_class WHERE relkind = 'r'
        AND (relrowsecurity OR NOT (has_table_privilege(oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')))";
    for row in snapshot.query(query, &[])? {
        let oid: u32 = row.try_get(0)?;
        if let Some(table) = tables.iter().find(|it| it.oid == oid) {
            // The depot's own error says that trying again cannot help.
            let refused =
                snapshot.batch_execute(&format!("SELECT * FROM {} LIMIT 0", table.sql_name()));
            refused.with_context(|| format!("could not read {}", table.label()))?;
        }
    }
    Ok(())
}

/// With `row_security = off` the snapshot would pass for a dump's, which is shown hidden duplicates. Call it after
/// [`check_readable`], which fails for such a login if a policy binds it.
pub(crate) fn hide_duplicates(snapshot: &mut Transaction) -> Result<()> {
    Ok(snapshot.batch_execute("SET LOCAL row_security = on")?)
}

/// The context of an error of [`copy_out`] that a change of the schema would explain.
#[derive(Debug)]
pub(crate) struct UnknownName;

impl std::fmt::Display for UnknownName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("the depot lacks a name that its catalogs had")
    }
}

pub(crate) fn copy_out<'s>(
    snapshot: &'s mut Transaction,
    query: &str,
) -> Result<CopyOutReader<'s>> {
    snapshot
        .copy_out(query)
        .map_err(|error| match error.code() {
            Some(
                &SqlState::UNDEFINED_COLUMN
                | &SqlState::UNDEFINED_TABLE
                | &SqlState::INVALID_SCHEMA_NAME,
            ) => anyhow::Error::new(error).context(UnknownName),
            _ => error.into(),
        })
}

/// What has changed since some position, by the [labels](Table::label) of tables.
#[derive(Default)]
pub(crate) struct Changes {
    pub whole_tables: BTreeSet<String>,
    pub rows: BTreeMap<String, Vec<String>>,
}

/// `None` if the depot cannot go on from `after`.
pub(crate) fn changes(snapshot: &mut Transaction, after: &str) -> Result<Option<Changes>> {
    let mut read = || -> Result<Changes, postgres::Error> {
        let (mut attempt, mut changes) = (snapshot.transaction()?, Changes::default());
        let query = "SELECT table_name, row_id::text FROM siding.changes($1)";
        let mut rows = attempt.query_raw(query, [after])?;
        while let Some(row) = rows.next()? {
            match (row.try_get(0)?, row.try_get(1)?) {
                (table, Some(id)) => changes.rows.entry(table).or_default().push(id),
                (table, None) => _ = changes.whole_tables.insert(table),
            }
        }
        drop(rows);
        attempt.commit()?;
        Ok(changes)
    };
    match read() {
        Err(error) if error.code() == Some(&SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE) => Ok(None),
        outcome => Ok(Some(outcome?)),
    }
}
