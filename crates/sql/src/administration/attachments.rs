//! Attachment columns: making one, listing and fetching their values, and reading one that only a conflict has.

use siding_tables::{FeedSight, RowId, Snapshot, Table, TableLock, Wait, from_store};
use siding_values::{Call, Context, Result, Value, bail, error, quote_identifier};

use super::{administrator, from_network, row_id, rules};
use crate::functions::{runner, void};
use crate::names::column_position;
use crate::runner::Runner;
use crate::statement::{Inputs, PlanCache};

/// So many attachments are fetched side by side, which keeps the link full.
const FETCHED_AT_A_TIME: usize = 128;

/// `siding.set_attachment(table, column)`.
pub(super) fn set_attachment(call: &Call) -> Result<Value> {
    let (runner, oid) = (administrator(call)?, call.oid(0));
    let catalog = runner.catalog();
    if catalog
        .table(oid)
        .is_none_or(|table| table.is_temporary() || table.materialized.is_some())
    {
        bail!(
            WRONG_OBJECT_TYPE,
            "only a permanent table can have attachments"
        );
    }
    let transaction = &runner.transaction;
    transaction.lock_table(oid, TableLock::AccessExclusive, Wait::Block)?;
    let table = runner.table(oid)?;
    let position = column_position(&table, call.text(1))?;
    transaction.note_schema_attempt();
    void(transaction.set_attachment(&table.columns[position]))
}

/// `siding.fetch_attachments(table, condition)`. If some cannot be had, it fetches the others before
/// it fails, since the caller is about to go offline.
pub(super) fn fetch_attachments(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    // The condition is SQL, by whoever wrote the call.
    runner.foreign_if(call.function.is_in_stored_sql, || fetch(runner, call))
}

fn fetch(runner: &Runner, call: &Call) -> Result<Value> {
    let table = runner.table(call.oid(0))?;
    let statement = siding_syntax::parse_statement(&rows_to_fetch(runner, &table, call.text(1))?)?;
    let mut results = runner.execute(&statement, Inputs::new(&PlanCache::default(), &[], &[]))?;
    let snapshot = runner.snapshot();

    let (mut count, mut blobs, mut unavailable) = (0, Vec::new(), 0);
    while let Some([Value::Uuid(row), values]) = results.next(runner)? {
        count += values.as_int().unwrap_or(0);
        let row = RowId(u128::from_be_bytes(*row));
        blobs.extend(snapshot.attachment_blobs(&table, row)?);
    }
    let network = &runner.engine().network;
    let needed = network.blobs().limit_needed_for(&blobs);
    if let Some(bytes) = needed.map_err(|error| from_network(error.into()))? {
        let error = error!(
            CONFIGURATION_LIMIT_EXCEEDED,
            "these attachments take {} MB, which is more than this node keeps",
            bytes.div_ceil(1 << 20)
        );
        return Err(
            error.with_hint("None has been fetched. Choose fewer, or raise --attachments-mb.")
        );
    }
    for some in blobs.chunks(FETCHED_AT_A_TIME) {
        let fetched = network.fetch_blobs(some, &|| runner.check_interrupt().is_err());
        runner.check_interrupt()?;
        unavailable += fetched.map_err(from_store)?;
    }
    if unavailable > 0 {
        let error = error!(
            UNDEFINED_FILE,
            "no connected peer can supply {unavailable} of the {count} attachments"
        );
        return Err(
            error.with_hint("The others have been fetched. siding.attachments shows which.")
        );
    }
    Ok(count.into())
}

/// A query for the id of each row that meets `condition`, and the number of its attachments.
fn rows_to_fetch(runner: &Runner, table: &Table, condition: &str) -> Result<String> {
    let mut counts = Vec::new();
    for column in table.columns.iter().filter(|column| column.is_attachment) {
        counts.push(format!(
            "({} IS NOT NULL)::int",
            quote_identifier(&column.name)
        ));
    }
    if counts.is_empty() {
        bail!(
            WRONG_OBJECT_TYPE,
            "table \"{}\" has no attachment column",
            table.name
        );
    }
    // Otherwise it could close its bracket and go on with the statement.
    siding_syntax::parse_expression(condition)?;
    Ok(format!(
        "SELECT _row_id, {} FROM {}.{} WHERE ({condition}\n)",
        counts.join(" + "),
        quote_identifier(runner.catalog().schema_name(table.schema)),
        quote_identifier(&table.name)
    ))
}

/// The rows of `siding.attachments`.
pub(super) fn rows(runner: &Runner, snapshot: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let catalog = runner.catalog();
    let (mut rows, mut judge) = (Vec::new(), runner.row_judge());
    for table in catalog.tables() {
        let sight = runner.authority().sight_of(table.oid, &catalog);
        let columns = table.columns.iter().enumerate();
        for (position, column) in columns.filter(|(_, column)| column.is_attachment) {
            let table_name = Value::from(rules::table_name(&catalog, table));
            let column_name = Value::text(&column.name);
            for attachment in snapshot.attachments(table, position)? {
                if sight != FeedSight::Everything
                    && !judge.shows(table.oid, attachment.row_id, &Value::Null)?
                {
                    continue;
                }
                rows.push(vec![
                    table_name.clone(),
                    column_name.clone(),
                    row_id(attachment.row_id),
                    attachment.bytes.into(),
                    attachment.is_local.into(),
                ]);
            }
        }
    }
    Ok(rows)
}

/// `siding.read_attachment(row_id, blake3)`: the bytes that an entry of `siding.conflicts` outlines.
pub(super) fn read_attachment(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    let (Value::Uuid(row), Ok(hash)) = (call.value(0), blake3::Hash::from_hex(call.text(1))) else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "a BLAKE3 hash has 64 hexadecimal digits"
        );
    };
    let row = RowId(u128::from_be_bytes(*row));
    // Under row-level security the bytes may be those of a hidden version of the row.
    let table = runner.transaction.snapshot().table_of_row(row)?;
    let sight = table.map(|it| runner.authority().sight_of(it, &runner.catalog()));
    if sight != Some(FeedSight::Everything) && !runner.sees_all_rows() {
        return Err(crate::roles::permission_denied(
            "function",
            "read_attachment",
        ));
    }
    runner.trace_row(row)?;
    let snapshot = runner.transaction.snapshot();
    if let Some((kept, table, was_private)) =
        snapshot.read_removed_blob(row, hash.as_bytes(), runner)?
    {
        runner.trace_listed_row(table, was_private)?;
        return Ok(kept.into());
    }
    Ok(snapshot.read_blob(row, hash.as_bytes(), runner)?.into())
}
