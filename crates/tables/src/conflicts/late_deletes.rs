//! Deletes of rows that the undo of another delete has put back under new ids.
//!
//! Such a delete may be as mistaken as the one that was undone, so the row stays, and is listed. The old row's tombstone will be
//! collected, so a full depot records the delete in the depots' scope:
//!
//! ```text
//! row: a hash of the old id and the delete     | table: 8 | the delete's time: 8 | its writer: 8 | the old id: 16 |
//! ```

use siding_members::Roster;
use siding_store::{
    ColumnId, Document, Location, RowId, RowKey, ScopeId, TableId, Version, WriteSet, WriterId,
};
use siding_values::{Json, Result, Value};

use super::{Conflict, DISMISSED_RELEASES};
use crate::derive::undone;
use crate::errors::{from_members, from_store};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Table;
use crate::time::timestamp;

const TABLE: TableId = TableId(32);

/// Records the delete of the row `old`, whose key is `key`, if an undo of another transaction has put it back.
pub(crate) fn record(
    stored: &siding_store::Snapshot,
    key: RowKey,
    old: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    if !undone::has(stored, undone::key_of_restored(key))? {
        return Ok(());
    }
    for delete in old.deleters() {
        if !undone::has_withdrawn_deletes(stored, delete)?
            && !undone::has(stored, key_of(key, delete))?
        {
            draft.write_aside(ScopeId::DEPOTS, |draft| write(key, delete, draft))?;
        }
    }
    Ok(())
}

/// The record of one `delete` of the row `old`.
pub(crate) fn key_of(old: RowKey, delete: Version) -> RowKey {
    let name = [&old.to_bytes()[..], &delete.to_bytes()].concat();
    RowKey::new(TABLE, RowId::named(&[&name]))
}

pub(crate) fn write(old: RowKey, delete: Version, draft: &mut WriteSet) -> Result<()> {
    let numbers = [old.table.0.into(), delete.time.micros, delete.author.0].map(u64::to_be_bytes);
    let value = [numbers.as_flattened(), &old.row.0.to_be_bytes()].concat();
    let (location, values) = (
        Location::of(ScopeId::DEPOTS),
        [(ColumnId::FIRST_USER, value)],
    );
    draft
        .update(key_of(old, delete), Document::EMPTY, location, values)
        .map_err(from_store)
}

/// Follows a row through the undos and scope rules that have given it new ids. `None` if it is deleted.
pub(crate) fn present_id(
    snapshot: &Snapshot,
    table: &Table,
    mut row: RowId,
    restored_as: impl Fn(RowKey) -> Result<Option<RowId>>,
) -> Result<Option<RowId>> {
    while snapshot.version(table, row)?.is_none() {
        let successor = snapshot.stored.visible_successor(table.key(row));
        let successor = successor.map_err(from_store)?.map(|key| key.row);
        match restored_as(table.key(row))?.or(successor) {
            Some(next) => row = next,
            None => return Ok(None),
        }
    }
    Ok(Some(row))
}

/// An entry for each such delete while its row lives, with the key that would record its dismissal.
pub(crate) fn entries(snapshot: &Snapshot) -> Result<Vec<(Conflict, RowKey)>> {
    let (stored, mut conflicts) = (&snapshot.stored, Vec::new());
    let restored_as = |row| undone::restored_as(stored, row);
    for record in stored.rows(TABLE).documents() {
        let (key, record) = record.map_err(from_store)?;
        let value = record.value(ColumnId::FIRST_USER).unwrap_or_default();
        let dismissal = RowKey::new(DISMISSED_RELEASES, key.row);
        if let Some((numbers, old)) = value.split_last_chunk()
            && let (&[table, time, writer], []) = numbers.as_chunks()
            && let [table, time, writer] = [table, time, writer].map(u64::from_be_bytes)
            && let Some(table) = snapshot.catalog().table(table as u32)
            && !undone::has(stored, dismissal)?
            && let Some(row) = present_id(
                snapshot,
                table,
                RowId(u128::from_be_bytes(*old)),
                restored_as,
            )?
        {
            let node = stored
                .node_of(WriterId(writer), ScopeId::GLOBAL)
                .map_err(from_store)?;
            let name = node.map(|it| Roster::new(stored).name(it));
            let conflict = Conflict {
                kind: "update_delete",
                table: Some(table.oid),
                table_name: snapshot.catalog().listed_name(table.oid),
                constraint_name: None,
                row_id: row,
                row_data: Json::object([("_deleted", Json::Bool(true))]).into(),
                written_by: name.transpose().map_err(from_members)?,
                written_at: Value::TimestampTz(timestamp(time)),
            };
            conflicts.push((conflict, dismissal));
        }
    }
    Ok(conflicts)
}
