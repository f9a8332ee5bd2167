//! Tables whose rows from another scope may not be whole yet. `database/transaction/doubts.rs` waits for them.

use siding_store::TableId;
use siding_values::{Error, SqlState};

use crate::derive::catalog_of;
use crate::schema::catalog::{Oid, Table};

/// Whether rows of `table` may lack a write. The late children of a row that has moved are missing altogether, so a table is in doubt
/// with the one that it takes its scopes from.
pub(crate) fn is_in_doubt(stored: &siding_store::Snapshot, table: Oid) -> bool {
    let in_doubt = stored.tables_in_doubt();
    if in_doubt.is_empty() {
        return false;
    }
    let catalog = catalog_of(stored);
    let ancestors = catalog
        .table(table)
        .into_iter()
        .flat_map(|it| catalog.scope_ancestors(it));
    let mut tables = ancestors.map(|it| it.oid).chain([table]);
    tables.any(|table| in_doubt.iter().any(|it| it.table == TableId(table)))
}

/// For a read of a table that [`is_in_doubt`]. A transaction with one snapshot can only begin again.
pub(crate) fn unreadable(table: &Table, is_pinned: bool) -> Error {
    let state = match is_pinned {
        true => SqlState::SERIALIZATION_FAILURE,
        false => SqlState::LOCK_NOT_AVAILABLE,
    };
    let message = format!(
        "rows of \"{}\" have moved here from another scope, and may lack their part of a transaction",
        table.name
    );
    Error::new(state, message).with_hint(
        "Try again once this node has synced with one that holds both scopes. siding.peers names them.",
    )
}
