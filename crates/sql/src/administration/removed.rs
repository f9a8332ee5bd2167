//! `siding.removed`: the rows of `removed` entries. There can be as many as a table had, so they are read as the query goes.

use siding_query::{VirtualCursor, VirtualRead};
use siding_tables::{RemovedQuery, RemovedRow, RowId, Snapshot};
use siding_values::{Result, Value};

use super::row_id;

pub const COLUMNS: &str = "entry_id uuid, table_name text, column_name text, row_id uuid, row_data jsonb, \
    written_by text, written_at timestamptz, has_won bool";

/// The positions of some of those.
const ENTRY_ID: usize = 0;
const ROW_ID: usize = 3;
const ROW_DATA: usize = 4;

pub fn open(snapshot: &Snapshot, read: &VirtualRead) -> Result<VirtualCursor> {
    let required_id = |position| -> Result<Option<RowId>> {
        Ok(match (read.required_value)(position)? {
            Some(Value::Uuid(id)) => Some(RowId(u128::from_be_bytes(id))),
            _ => None,
        })
    };
    let mut rows = snapshot.removed_rows(RemovedQuery {
        entry: required_id(ENTRY_ID)?,
        row: required_id(ROW_ID)?,
        wants_data: read.wanted.contains(&ROW_DATA),
    })?;
    Ok(Box::new(move || Ok(rows.next().transpose()?.map(values))))
}

fn values(row: RemovedRow) -> Vec<Value> {
    vec![
        row_id(row.entry),
        row.table_name.into(),
        row.column_name.into(),
        row_id(row.row_id),
        row.row_data,
        row.written_by.into(),
        row.written_at,
        row.has_won.into(),
        row.table.into(),
        row.was_private.into(),
    ]
}
