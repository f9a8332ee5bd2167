//! Reading `siding.conflicts`.

use siding_query::{VirtualCursor, VirtualRead};
use siding_tables::{ConflictQuery, RowId, Snapshot};
use siding_values::{Result, Value};

use super::lost_updates::{ROW_DATA, ROW_ID};
use super::relations::conflict_row;

const TABLE_NAME: usize = 1;

pub(super) fn open(snapshot: &Snapshot, read: &VirtualRead) -> Result<VirtualCursor> {
    let mut query = ConflictQuery {
        wants_data: read.wanted.contains(&ROW_DATA),
        ..ConflictQuery::default()
    };
    if let Some(Value::Uuid(row)) = (read.required_value)(ROW_ID)? {
        query.row = Some(RowId(u128::from_be_bytes(row)));
    }
    if let Some(Value::Text(name)) = &(read.required_value)(TABLE_NAME)? {
        query.table_name = Some(name.to_string());
    }
    let mut entries = snapshot.conflicts(&query)?;
    Ok(Box::new(move || {
        Ok(entries.next().transpose()?.map(conflict_row))
    }))
}

/// The whole list, for a statement that reads it again and again.
pub(super) fn rows(snapshot: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let query = ConflictQuery {
        wants_data: true,
        ..ConflictQuery::default()
    };
    let entries = snapshot.conflicts(&query)?;
    entries.map(|it| it.map(conflict_row)).collect()
}
