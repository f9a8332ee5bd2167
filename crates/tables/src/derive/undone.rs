//! The record of the transactions that have been undone, so that no depot undoes one twice.
//!
//! It is in the depots' scope, where no tablet can write, and it is committed with the right to change the schema, so whoever
//! has that right next has the record too. A transaction has a row for each scope in which it was undone, since its parts can
//! reach a depot apart if one was released, and one row for the whole.
//!
//! Each deleted row that has been put back has a record too. Another node's delete of it can arrive at any time, and be undone.

use std::collections::BTreeSet;

use siding_store::{
    ColumnId, Document, Location, RowId, RowKey, ScopeId, Snapshot, TableId, Version, WriteSet,
};
use siding_values::{Result, Value, cell};

use crate::errors::from_store;

const TABLE: TableId = TableId(30);
const RESTORED_ROWS: TableId = TableId(31);

/// The row for one scope's part of a transaction, or for any part.
pub(crate) fn key(transaction: Version, scope: Option<ScopeId>) -> RowKey {
    let scope = Vec::from_iter(scope.into_iter().flat_map(|it| it.0.to_be_bytes()));
    RowKey::new(TABLE, RowId::named(&[&transaction.to_bytes(), &scope]))
}

/// The record that the deleted row `row` has been put back.
pub(crate) fn key_of_restored(row: RowKey) -> RowKey {
    let (table, id) = (row.table.0, row.row.nonce_and_counter());
    let name = RowId::named(&[&table.to_be_bytes(), &id.to_be_bytes()]);
    RowKey::new(RESTORED_ROWS, name)
}

/// What a session locks before it reads or writes any record.
pub(crate) fn lock() -> RowId {
    RowId::named(&[b"undo"])
}

pub(crate) fn has(stored: &Snapshot, key: RowKey) -> Result<bool> {
    Ok(stored.document(key).map_err(from_store)?.is_visible())
}

pub(crate) fn write(key: RowKey, draft: &mut WriteSet) -> Result<()> {
    let values = [(ColumnId::FIRST_USER, cell::to_vec(&Value::Bool(true)))];
    let written = draft.update(key, Document::EMPTY, Location::of(ScopeId::DEPOTS), values);
    written.map_err(from_store)
}

/// The transactions that have undone others.
pub(crate) fn undoers(stored: &Snapshot) -> Result<BTreeSet<Version>> {
    let mut undoers = BTreeSet::new();
    for row in stored.rows(TABLE).documents() {
        let (_, document) = row.map_err(from_store)?;
        undoers.extend(document.columns().map(|cell| cell.version.transaction()));
    }
    Ok(undoers)
}
