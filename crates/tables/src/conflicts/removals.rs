//! `removed` entries: what a migration has removed of other nodes' writes is kept until someone dismisses it.
//!
//! A client can copy a table in ways that no node notices, and a peer's write may have come after that copy. So a drop
//! never asks whether there was one. Its commit copies each row with such a write to a *shelf*, which is a table with no
//! definition in the depots' scope, and writes one record. Dismissing the entry deletes the shelf's rows.
//!
//! - `shelf.rs` says how the rows are stored, and `keeper.rs` which are kept.
//! - The record is in the global scope, so that no node has the drop without it. `second_hand.rs` is for a depot that
//!   gets both from a node which lacks the shelf.
//! - `escrow.rs` leaves the other nodes their copies of the rows that are not yet safe.

pub(crate) mod escrow;
pub(crate) mod keeper;
pub(crate) mod passed_on;
pub(crate) mod second_hand;
pub(crate) mod shelf;

use serde::{Deserialize, Serialize};
use siding_members::Roster;
use siding_store::{
    ColumnId, Document, Location, NodeId, RowId, RowKey, ScopeSet, TableId, Version, WriteSet,
};
use siding_values::{Json, Result, Value};

use self::shelf::Shelf;
use super::{Conflict, DISMISSED_RELEASES, transaction_id};
use crate::derive::undone;
use crate::errors::{from_members, from_store};
use crate::schema::catalog::stored::to_bytes;
use crate::time::timestamp;

const TABLE: TableId = TableId(41);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Removal {
    pub table: String,
    pub column: Option<String>,
    /// How many rows were kept.
    pub rows: u64,
    pub depot: NodeId,
}

impl Removal {
    fn write(&self, shelf: Shelf, draft: &mut WriteSet) -> Result<()> {
        let key = RowKey::new(TABLE, shelf.entry());
        let values = [(ColumnId::FIRST_USER, to_bytes(self))];
        let written = draft.update(key, Document::EMPTY, Location::GLOBAL, values);
        written.map_err(from_store)
    }
}

/// A removal that has not been dismissed.
#[derive(Clone)]
pub(crate) struct Listed {
    pub id: RowId,
    pub removal: Removal,
    version: Version,
}

/// Only a full depot has them.
pub(crate) fn listed(stored: &siding_store::Snapshot) -> Result<Vec<Listed>> {
    let mut listed = Vec::new();
    if *stored.holdings() != ScopeSet::Everything {
        return Ok(listed);
    }
    for record in stored.rows(TABLE).documents() {
        let (RowKey { row: id, .. }, record) = record.map_err(from_store)?;
        // A dismissal ends only the rows that it saw. A restore can bring others back.
        if let Some(cell) = record.cell(ColumnId::FIRST_USER)
            && let Ok(removal) = postcard::from_bytes(&cell.value)
            && (rows_kept(stored, id) > 0
                || !undone::has(stored, RowKey::new(DISMISSED_RELEASES, id))?)
        {
            let version = cell.version;
            listed.push(Listed {
                id,
                removal,
                version,
            });
        }
    }
    Ok(listed)
}

fn rows_kept(stored: &siding_store::Snapshot, entry: RowId) -> u64 {
    Shelf::of_entry(entry).map_or(0, |shelf| shelf.len(stored))
}

/// Their entries. Those have no `table_name`, since they are about none of the table's rows.
pub(crate) fn entries(stored: &siding_store::Snapshot) -> Result<Vec<Conflict>> {
    let text = |text: String| Json::String(text.as_str().into());
    let number = |count: u64| Json::Number((count as i64).into());
    let mut conflicts = Vec::new();
    for Listed {
        id,
        removal,
        version,
    } in listed(stored)?
    {
        let mut data = vec![
            ("table", text(removal.table)),
            ("column", removal.column.map_or(Json::Null, text)),
            ("rows", number(removal.rows)),
            (
                "transaction_id",
                text(transaction_id(version.transaction())),
            ),
        ];
        let kept = rows_kept(stored, id);
        if kept < removal.rows {
            data.push(("rows_kept", number(kept)));
        }
        let depot = Roster::new(stored).name(removal.depot);
        conflicts.push(Conflict {
            kind: "removed",
            table: None,
            table_name: None,
            constraint_name: None,
            row_id: id,
            row_data: Json::object(data).into(),
            written_by: Some(depot.map_err(from_members)?),
            written_at: Value::TimestampTz(timestamp(version.time.micros)),
        });
    }
    Ok(conflicts)
}
