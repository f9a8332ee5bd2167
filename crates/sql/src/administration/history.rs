//! `siding.history`, which can be far larger than the memory, and so is read as the query goes.

use siding_query::{VirtualCursor, VirtualRead};
use siding_store::{HistorySearch, HybridTimestamp, Version, WriterId};
use siding_tables::{HistoryRow, RowId, Snapshot};
use siding_values::{Result, Value};

use super::row_id;

pub const COLUMNS: &str = "transaction_id text, applied_at timestamptz, written_at timestamptz, written_by text, \
    table_name text, row_id uuid, operation text, old_data jsonb, new_data jsonb, has_won bool";

/// The positions of some of those.
const TRANSACTION_ID: usize = 0;
const ROW_ID: usize = 5;
const DATA: [usize; 2] = [7, 8];

pub fn open(snapshot: &Snapshot, read: &VirtualRead) -> Result<VirtualCursor> {
    let mut search = HistorySearch::default();
    if let Some(Value::Uuid(row)) = (read.required_value)(ROW_ID)? {
        search.row = Some(RowId(u128::from_be_bytes(row)));
    }
    if let Some(Value::Text(id)) = &(read.required_value)(TRANSACTION_ID)? {
        search.transaction = parse_transaction_id(id);
    }
    let wants_data = DATA.iter().any(|it| read.wanted.contains(it));
    let mut rows = snapshot.history(search, wants_data)?;
    Ok(Box::new(move || Ok(rows.advance()?.map(values))))
}

fn values(row: HistoryRow) -> Vec<Value> {
    let Version { time, author } = row.transaction;
    vec![
        format!("{:x}-{:016x}", time.micros, author.0).into(),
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
    ]
}

fn parse_transaction_id(id: &str) -> Option<Version> {
    let (micros, author) = id.split_once('-')?;
    Some(Version {
        time: HybridTimestamp::at(u64::from_str_radix(micros, 16).ok()?),
        author: WriterId(u64::from_str_radix(author, 16).ok()?),
    })
}
