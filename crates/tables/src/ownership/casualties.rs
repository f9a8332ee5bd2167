//! The definitions that checks after forks have dropped, which `siding.conflicts` lists.
//!
//! They follow the runs in the table of `records.rs`. A row's id is a hash, so two depots that check the same schema list each once.

use serde::{Deserialize, Serialize};
use siding_members::SCHEMA_LINKS;
use siding_store::{Cell, ColumnId, Location, RowId, RowKey, Snapshot, WriteSet};
use siding_values::Result;

use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::stored::to_bytes;

const CASUALTY: ColumnId = ColumnId(18);

/// Set in a casualty's row id, and in no run's.
const MARK: u128 = 1 << 127;

/// A definition that no longer worked after a fork.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Casualty {
    /// The table or view that it is, or is part of.
    pub relation: Option<String>,
    /// Of a constraint, an index or a trigger.
    pub name: Option<String>,
    /// The statements that would define it again.
    pub sql: String,
    pub reason: String,
}

/// `checked` has the schema as the check found it.
pub(crate) fn write(
    casualties: &[Casualty],
    checked: &Snapshot,
    draft: &mut WriteSet,
) -> Result<()> {
    let schema = catalog_of(checked).digest();
    for (number, casualty) in casualties.iter().enumerate() {
        let key = RowKey::new(
            SCHEMA_LINKS,
            RowId(MARK | stable_hash(&(schema, number, &casualty.sql))),
        );
        let seen = checked.document(key).map_err(from_store)?;
        let cells = [(CASUALTY, to_bytes(casualty))];
        draft
            .update(key, &seen, Location::GLOBAL, cells)
            .map_err(from_store)?;
    }
    Ok(())
}

/// Each comes with the cell that records it. Dismissed ones are among them.
pub(crate) fn read(snapshot: &Snapshot) -> Result<Vec<(RowId, Casualty, Cell)>> {
    let mut casualties = Vec::new();
    for row in snapshot.rows(SCHEMA_LINKS).documents() {
        let (key, document) = row.map_err(from_store)?;
        if let Some(cell) = document.cell(CASUALTY)
            && let Ok(casualty) = postcard::from_bytes(&cell.value)
        {
            casualties.push((key.row, casualty, cell.clone()));
        }
    }
    Ok(casualties)
}
