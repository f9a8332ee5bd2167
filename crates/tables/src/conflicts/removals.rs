//! Migrations that have removed other nodes' writes, which no known copy has and no row's entry shows.
//!
//! A client can copy a table in ways that no node notices, and a peer's write may have come after that copy. So such a
//! migration leaves one entry, which points to the history. Its record is in the depots' scope.

use serde::{Deserialize, Serialize};
use siding_members::Roster;
use siding_store::{
    ColumnId, Document, Location, NodeId, RowId, RowKey, ScopeId, Store, TableId, WriteSet,
};
use siding_values::{Json, Result, Value};

use super::{Conflict, DISMISSED_RELEASES, transaction_id};
use crate::derive::{catalog_of, undone};
use crate::errors::{from_members, from_store};
use crate::schema::catalog::stored::to_bytes;
use crate::schema::catalog::{Column, Oid};
use crate::time::timestamp;

const TABLE: TableId = TableId(41);

#[derive(Serialize, Deserialize)]
struct Removal {
    table: String,
    column: Option<String>,
    /// How many rows had such a write.
    rows: u64,
    depot: NodeId,
}

/// Has `draft` record that it removes such writes from so many `rows` of a table, or of one column of it.
pub(crate) fn record(
    store: &Store,
    (table, column): (Oid, Option<&Column>),
    rows: u64,
    draft: &mut WriteSet,
) -> Result<()> {
    if rows == 0 {
        return Ok(());
    }
    let removal = Removal {
        table: catalog_of(&store.snapshot())
            .listed_name(table)
            .unwrap_or_default(),
        column: column.map(|it| it.name.clone()),
        rows,
        depot: store.node(),
    };
    let key = RowKey::new(
        TABLE,
        RowId::named(&[&rand::random::<u128>().to_be_bytes()]),
    );
    let (location, values) = (
        Location::of(ScopeId::DEPOTS),
        [(ColumnId::FIRST_USER, to_bytes(&removal))],
    );
    let write = |draft: &mut WriteSet| draft.update(key, Document::EMPTY, location, values);
    draft
        .write_aside(ScopeId::DEPOTS, write)
        .map_err(from_store)
}

/// An entry for each that has not been dismissed. It has no `table_name`, since it is about none of the table's rows.
pub(crate) fn entries(stored: &siding_store::Snapshot) -> Result<Vec<Conflict>> {
    let mut conflicts = Vec::new();
    for record in stored.rows(TABLE).documents() {
        let (RowKey { row, .. }, record) = record.map_err(from_store)?;
        if let Some(cell) = record.cell(ColumnId::FIRST_USER)
            && cell.scope == ScopeId::DEPOTS
            && let Ok(removal) = postcard::from_bytes::<Removal>(&cell.value)
            && !undone::has(stored, RowKey::new(DISMISSED_RELEASES, row))?
        {
            let text = |text: String| Json::String(text.as_str().into());
            let data = [
                ("table", text(removal.table)),
                ("column", removal.column.map_or(Json::Null, text)),
                ("rows", Json::Number((removal.rows as i64).into())),
                (
                    "transaction_id",
                    text(transaction_id(cell.version.transaction())),
                ),
            ];
            conflicts.push(Conflict {
                kind: "removed",
                table: None,
                table_name: None,
                constraint_name: None,
                row_id: row,
                row_data: Json::object(data).into(),
                written_by: Some(
                    Roster::new(stored)
                        .name(removal.depot)
                        .map_err(from_members)?,
                ),
                written_at: Value::TimestampTz(timestamp(cell.version.time.micros)),
            });
        }
    }
    Ok(conflicts)
}
