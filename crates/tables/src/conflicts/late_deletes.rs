//! Deletes of rows that the undo of another delete has put back under new ids.
//!
//! Such a delete may be as mistaken as the one that was undone, so the row stays, and is listed. The old row's tombstone will be
//! collected, so a full depot records the delete in the depots' scope:
//!
//! ```text
//! row: the new id     | table: 8 | the delete's time: 8 | its writer: 8 |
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
use crate::time::timestamp;

const TABLE: TableId = TableId(32);

/// Records the delete of the row `old`, whose key is `key`, if an undo of another transaction has put it back.
pub(crate) fn record(
    stored: &siding_store::Snapshot,
    key: RowKey,
    old: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    let restored = stored
        .document(undone::key_of_restored(key))
        .map_err(from_store)?;
    let Some(mut new_id) = undone::new_id(&restored) else {
        return Ok(());
    };
    let restored = |id| stored.document(undone::key_of_restored(RowKey::new(key.table, id)));
    while let Some(newer) = undone::new_id(&restored(new_id).map_err(from_store)?) {
        new_id = newer;
    }
    let record = key_of(new_id);
    for delete in old.deleters() {
        if !undone::has(stored, undone::key(delete, None))? && !undone::has(stored, record)? {
            return draft.write_aside(ScopeId::DEPOTS, |draft| {
                write(record, key.table, delete, draft)
            });
        }
    }
    Ok(())
}

/// The record for the row that has come back as `new_id`.
pub(crate) fn key_of(new_id: RowId) -> RowKey {
    RowKey::new(TABLE, new_id)
}

pub(crate) fn write(
    record: RowKey,
    table: TableId,
    delete: Version,
    draft: &mut WriteSet,
) -> Result<()> {
    let value = [table.0.into(), delete.time.micros, delete.author.0]
        .map(u64::to_be_bytes)
        .concat();
    let (location, values) = (
        Location::of(ScopeId::DEPOTS),
        [(ColumnId::FIRST_USER, value)],
    );
    draft
        .update(record, Document::EMPTY, location, values)
        .map_err(from_store)
}

/// An entry for each such row, until it is deleted or the entry is dismissed.
pub(crate) fn entries(snapshot: &Snapshot) -> Result<Vec<Conflict>> {
    let (stored, mut conflicts) = (&snapshot.stored, Vec::new());
    for record in stored.rows(TABLE).documents() {
        let (RowKey { row, .. }, record) = record.map_err(from_store)?;
        let value = record.value(ColumnId::FIRST_USER).unwrap_or_default();
        if let (&[table, time, writer], []) = value.as_chunks()
            && let [table, time, writer] = [table, time, writer].map(u64::from_be_bytes)
            && let Some(table) = snapshot.catalog().table(table as u32)
            && !undone::has(stored, RowKey::new(DISMISSED_RELEASES, row))?
            // A scope rule may have given it yet another id.
            && let successor = stored.visible_successor(table.key(row)).map_err(from_store)?
            && let row = successor.map_or(row, |it| it.row)
            && snapshot.version(table, row)?.is_some()
            && !undone::has(stored, RowKey::new(DISMISSED_RELEASES, row))?
        {
            let node = stored
                .node_of(WriterId(writer), ScopeId::GLOBAL)
                .map_err(from_store)?;
            let name = node.map(|it| Roster::new(stored).name(it));
            conflicts.push(Conflict {
                kind: "update_delete",
                table: Some(table.oid),
                table_name: snapshot.catalog().listed_name(table.oid),
                constraint_name: None,
                row_id: row,
                row_data: Json::object([("_deleted", Json::Bool(true))]).into(),
                written_by: name.transpose().map_err(from_members)?,
                written_at: Value::TimestampTz(timestamp(time)),
            });
        }
    }
    Ok(conflicts)
}
