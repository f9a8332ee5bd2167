//! The record of the transactions that have been undone, so that no depot undoes one twice.
//!
//! It is in the depots' scope, where no tablet can write, and it is committed with the right to change the schema, so whoever
//! has that right next has the record too. A transaction has a row for each scope in which it was undone, since its parts can
//! reach a depot apart if one was released, and one row for the whole.
//!
//! Each deleted row that has been put back has a record too, with its new id. Another node's delete of it can arrive at any time,
//! and be undone. So has each row whose sum has been changed back, since two depots can have its entry under different scopes.
//!
//! One kind is in the deleted row's own scope, since tablets need it too: how much of a late addition has come back with its row.
//! A depot repeats it in each scope to which a late write then moves the deleted row.
//!
//! In a fork two depots have the right, and both can undo. Each writes a column of its own, so a record with two shows that.

use std::collections::BTreeSet;

use siding_store::{
    Cell, ColumnId, Document, Location, RowId, RowKey, ScopeId, Snapshot, TableId, Version,
    WriteSet, WriterId,
};
use siding_values::{Numeric, Result, Type, Value, cell};

use crate::errors::from_store;
use crate::schema::sums;

const TABLE: TableId = TableId(30);
const ROWS: TableId = TableId(31);
const AMOUNTS: TableId = TableId(54);
/// Those in which a record with two authors is listed.
pub(crate) const TABLES: [TableId; 2] = [TABLE, ROWS];

/// Enough that no two depots choose the same.
const COLUMNS: u32 = 1 << 28;

/// The row for one scope's part of a transaction, or for any part.
pub(crate) fn key(transaction: Version, scope: Option<ScopeId>) -> RowKey {
    let scope = Vec::from_iter(scope.into_iter().flat_map(|it| it.0.to_be_bytes()));
    RowKey::new(TABLE, RowId::named(&[&transaction.to_bytes(), &scope]))
}

/// The records of an undelete whose first row was `row`. One is of all undeletes of `transaction`. The other is this call's
/// own, so that its author is among the [`undoers`].
pub(crate) fn keys_of_undelete(transaction: Version, row: RowKey) -> [RowKey; 2] {
    let own = RowId::named(&[&transaction.to_bytes(), b"undelete", &row.to_bytes()]);
    [
        keys_of_withdrawn_deletes(transaction)[1],
        RowKey::new(TABLE, own),
    ]
}

/// The records that `transaction` has been undone, and undeleted. Either says that its deletes were a mistake.
pub(crate) fn keys_of_withdrawn_deletes(transaction: Version) -> [RowKey; 2] {
    let undelete = RowId::named(&[&transaction.to_bytes(), b"undelete"]);
    [key(transaction, None), RowKey::new(TABLE, undelete)]
}

/// Whether one of those is stored.
pub(crate) fn has_withdrawn_deletes(stored: &Snapshot, transaction: Version) -> Result<bool> {
    let [undo, undelete] = keys_of_withdrawn_deletes(transaction);
    Ok(has(stored, undo)? || has(stored, undelete)?)
}

/// What release 0.5.0 recorded if it undid a mass delete without knowing all of its rows.
pub(crate) fn key_of_partial_undo(transaction: Version) -> RowKey {
    RowKey::new(TABLE, RowId::named(&[&transaction.to_bytes(), b"rest"]))
}

/// The record that the deleted row `row` has been put back.
pub(crate) fn key_of_restored(row: RowKey) -> RowKey {
    let (table, id) = (row.table.0, row.row.nonce_and_counter());
    let name = RowId::named(&[&table.to_be_bytes(), &id.to_be_bytes()]);
    RowKey::new(ROWS, name)
}

/// The record that what `transaction` did to the sums of `row` has been taken back.
pub(crate) fn key_of_sums(transaction: Version, row: RowKey) -> RowKey {
    let name = [
        &key_of_restored(row).to_bytes()[..],
        &transaction.to_bytes(),
    ]
    .concat();
    RowKey::new(ROWS, RowId::named(&[&name]))
}

/// The record of how much of the additions in a deleted row's `tally` came back with that row.
pub(crate) fn key_of_amount(row: RowKey, tally: &Cell) -> RowKey {
    let run = tally.edit.map_or(tally.version.author, |it| it.author);
    let (column, run) = (tally.column.0.to_be_bytes(), run.0.to_be_bytes());
    let name = RowId::named(&[&key_of_restored(row).to_bytes(), &column, &run]);
    RowKey::new(AMOUNTS, name)
}

/// The same as release 0.5.0 wrote it, in the depots' scope.
fn key_of_amount_in_format_9(row: RowKey, tally: &Cell) -> RowKey {
    let (column, run) = (
        tally.column.0.to_be_bytes(),
        tally.version.author.0.to_be_bytes(),
    );
    let name = RowId::named(&[&key_of_restored(row).to_bytes(), &column, &run]);
    RowKey::new(ROWS, name)
}

/// The copy of that record for a `scope` to which the row has been moved since.
fn key_of_moved_amount(row: RowKey, tally: &Cell, scope: ScopeId) -> RowKey {
    let original = key_of_amount(row, tally).to_bytes();
    RowKey::new(AMOUNTS, RowId::named(&[&original, &scope.0.to_be_bytes()]))
}

/// Writes the copies that the deleted `row` lacks. Only a node that has the record of its return does.
pub(crate) fn move_amounts(
    stored: &Snapshot,
    (key, row): (RowKey, &Document),
    draft: &mut WriteSet,
) -> Result<()> {
    let Some(home) = row.scope() else {
        return Ok(());
    };
    let mut tallies = row.standing_edits();
    tallies.retain(|it| it.is_tally() && !it.erased);
    if tallies.is_empty() || !has(stored, key_of_restored(key))? {
        return Ok(());
    }
    for tally in tallies {
        let record = (stored.document(key_of_amount(key, tally))).map_err(from_store)?;
        let copy = key_of_moved_amount(key, tally, home);
        if let Some(first) = record.columns().min_by_key(|cell| cell.version)
            && record.scope() != Some(home)
            && !has(stored, copy)?
        {
            let values = [(first.column, &first.value[..])];
            draft.write_aside(home, |draft| {
                let written = draft.update(copy, Document::EMPTY, Location::of(home), values);
                written.map_err(from_store)
            })?;
        }
    }
    Ok(())
}

/// The amount in that record, or in its copy.
pub(crate) fn restored_of(
    stored: &Snapshot,
    (row, document): (RowKey, &Document),
    tally: &Cell,
) -> Result<Option<Numeric>> {
    for key in [
        key_of_amount(row, tally),
        key_of_moved_amount(row, tally, document.scope().unwrap_or(tally.scope)),
        key_of_amount_in_format_9(row, tally),
    ] {
        let record = stored.document(key).map_err(from_store)?;
        if let Some(first) = record.columns().min_by_key(|cell| cell.version) {
            return Ok(sums::decode_number(&first.value));
        }
    }
    Ok(None)
}

/// The id under which an undo has put the deleted `row` back.
pub(crate) fn restored_as(stored: &Snapshot, row: RowKey) -> Result<Option<RowId>> {
    Ok(new_id(
        &stored.document(key_of_restored(row)).map_err(from_store)?,
    ))
}

/// The new id in the record of a restored row. Those of 0.4.0 have none.
pub(crate) fn new_id(record: &Document) -> Option<RowId> {
    let first = record.columns().min_by_key(|cell| cell.version)?;
    match cell::decode(&first.value, &Type::UUID) {
        Ok(Value::Uuid(id)) => Some(RowId(u128::from_be_bytes(id))),
        _ => None,
    }
}

/// What a session locks before it reads or writes any record.
pub(crate) fn lock() -> RowId {
    RowId::named(&[b"undo"])
}

pub(crate) fn has(stored: &Snapshot, key: RowKey) -> Result<bool> {
    Ok(stored.document(key).map_err(from_store)?.is_visible())
}

pub(crate) fn write(
    (key, value): (RowKey, Value),
    scope: ScopeId,
    writer: WriterId,
    draft: &mut WriteSet,
) -> Result<()> {
    let column = ColumnId(ColumnId::FIRST_USER.0 + writer.0 as u32 % COLUMNS);
    let values = [(column, cell::to_vec(&value))];
    let written = draft.update(key, Document::EMPTY, Location::of(scope), values);
    written.map_err(from_store)
}

pub(crate) fn is_record(key: RowKey) -> bool {
    TABLES.contains(&key.table)
}

/// The transactions that have written a record. There are several only after a fork.
pub(crate) fn authors(record: &Document) -> BTreeSet<Version> {
    BTreeSet::from_iter(record.columns().map(|cell| cell.version.transaction()))
}

/// The transactions that have undone others.
pub(crate) fn undoers(stored: &Snapshot) -> Result<BTreeSet<Version>> {
    let mut undoers = BTreeSet::new();
    for row in stored.rows(TABLE).documents() {
        let (_, document) = row.map_err(from_store)?;
        undoers.extend(authors(&document));
    }
    Ok(undoers)
}
