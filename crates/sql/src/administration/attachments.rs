//! Attachment columns: making one, listing their values, and reading one that only a conflict has.

use siding_tables::{RowId, Snapshot, TableLock, Wait};
use siding_values::{Call, Result, Value, bail};

use super::{administrator, row_id, rules};
use crate::functions::{runner, void};
use crate::names::column_position;
use crate::runner::Runner;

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
    void(transaction.set_attachment(&table.columns[position]))
}

/// The rows of `siding.attachments`.
pub(super) fn rows(runner: &Runner, snapshot: &Snapshot) -> Result<Vec<Vec<Value>>> {
    let catalog = runner.catalog();
    let mut rows = Vec::new();
    for table in catalog.tables() {
        let columns = table.columns.iter().enumerate();
        for (position, column) in columns.filter(|(_, column)| column.is_attachment) {
            let table_name = Value::from(rules::table_name(&catalog, table));
            let column_name = Value::text(&column.name);
            for attachment in snapshot.attachments(table, position)? {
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
    let snapshot = runner.transaction.snapshot();
    Ok(snapshot.read_blob(row, hash.as_bytes(), runner)?.into())
}
