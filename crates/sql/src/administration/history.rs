//! `siding.history`, and what rests on it: undo, and who last wrote a row.
//!
//! The history can be far larger than the memory, and so is read as the query goes.

use siding_query::{VirtualCursor, VirtualRead};
use siding_store::HistorySearch;
use siding_tables::{
    HistoryRow, LastWrite, RowId, Snapshot, Undo, parse_transaction_id, unknown_transaction,
};
use siding_values::{Call, Library, Result, Value, timestamp_from_unix_micros};

use super::relations::count;
use super::{administrator, row_argument, row_id};
use crate::functions::runner;
use crate::runner::Runner;

pub const COLUMNS: &str = "transaction_id text, applied_at timestamptz, written_at timestamptz, written_by text, \
    table_name text, row_id uuid, operation text, old_data jsonb, new_data jsonb, has_won bool";

/// The positions of some of those.
const TRANSACTION_ID: usize = 0;
const ROW_ID: usize = 5;
const OLD_DATA: usize = 7;
const NEW_DATA: usize = 8;

pub const MASS_DELETE_COLUMNS: &str = "transaction_id text, applied_at timestamptz, written_by text, \
    table_name text, rows int8, rows_before int8, is_undone bool";

pub(super) fn declare(library: &mut Library) {
    library
        .scalar("siding.undo(transaction_id text) -> int8", |call| {
            take_back(call, |it| it.undo())
        })
        .volatile()
        .accepts_null();
    library
        .scalar("siding.undelete(transaction_id text) -> int8", |call| {
            take_back(call, |it| it.undelete())
        })
        .volatile()
        .accepts_null();
    // The hidden columns are calls of these.
    let row = "row_id uuid, table_name regclass, is_returned bool";
    library
        .scalar(
            &format!("siding.written_at({row}) -> timestamptz"),
            |call| last_write(call, |write| Ok(write.time())),
        )
        .stable();
    library
        .scalar(&format!("siding.written_by({row}) -> text"), |call| {
            last_write(call, |write| Ok(write.author()?.into()))
        })
        .stable();
}

pub fn open(snapshot: &Snapshot, read: &VirtualRead) -> Result<VirtualCursor> {
    let mut search = HistorySearch {
        wants_inserted_values: read.wanted.contains(&NEW_DATA),
        ..HistorySearch::default()
    };
    if let Some(Value::Uuid(row)) = (read.required_value)(ROW_ID)? {
        search.row = Some(RowId(u128::from_be_bytes(row)));
    }
    if let Some(Value::Text(id)) = &(read.required_value)(TRANSACTION_ID)? {
        search.transaction = parse_transaction_id(id);
    }
    let wants_data = search.wants_inserted_values || read.wanted.contains(&OLD_DATA);
    let mut rows = snapshot.history(search, wants_data)?;
    Ok(Box::new(move || Ok(rows.advance()?.map(values))))
}

fn values(row: HistoryRow) -> Vec<Value> {
    vec![
        row.transaction_id.into(),
        row.applied_at,
        row.written_at,
        row.written_by.into(),
        row.table_name.into(),
        row_id(row.row_id),
        row.operation.into(),
        row.old_data,
        row.new_data,
        row.has_won.into(),
        row.table.into(),
        row.was_private.into(),
    ]
}

/// The rows of `siding.mass_deletes`.
pub fn mass_deletes(_: &Runner, snapshot: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let values = |delete: siding_tables::MassDelete| {
        vec![
            delete.transaction_id.into(),
            Value::TimestampTz(timestamp_from_unix_micros(delete.applied_at as i64)),
            delete.written_by.into(),
            delete.table_name.into(),
            count(delete.rows),
            count(delete.rows_before),
            delete.is_undone.into(),
        ]
    };
    Ok(snapshot.mass_deletes()?.into_iter().map(values).collect())
}

fn take_back(call: &Call, how: fn(Undo) -> Result<u64>) -> Result<Value> {
    let (runner, id) = (administrator(call)?, call.text(0));
    runner.transaction.hold_schema()?;
    let transaction = parse_transaction_id(id).ok_or_else(|| unknown_transaction(id))?;
    how(Undo::new(&runner.transaction, transaction, call.context)?).map(count)
}

fn last_write(call: &Call, read: fn(&LastWrite) -> Result<Value>) -> Result<Value> {
    let runner = runner(call)?;
    let (snapshot, table) = (runner.statement_snapshot(), runner.table(call.oid(1))?);
    let (row, is_returned) = (row_argument(call)?, call.bool(2));
    if !siding_query::is_implied(call.function)
        && !runner.row_judge().shows(table.oid, row, &Value::Null)?
    {
        return Ok(Value::Null);
    }
    // RETURNING sees what its own statement has written.
    let is_own = is_returned && runner.transaction.snapshot().has_own_changes(&table, row);
    let write = snapshot.last_write(&table, row, is_own)?;
    write.as_ref().map_or(Ok(Value::Null), read)
}
