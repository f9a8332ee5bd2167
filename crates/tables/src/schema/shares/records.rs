//! Where the replicated records of sequences are stored.
//!
//! ```text
//! table           row                          scope                   column
//! SIGNED_FLOORS   sequence                     global                  the seat that set it
//! TABLET_FLOORS   sequence                     global                  the same
//! MARKS           sequence, node, scope        each that it writes in  the run that wrote it
//! LOANS           sequence, directory, scope   one of the borrower's   the request; each loan
//! ```
//!
//! Only floors reach every node. A peer may have written anything in the last three, and what
//! cannot be read counts for nothing.

use std::ops::RangeInclusive;

use serde::Serialize;
use serde::de::DeserializeOwned;
use siding_members::SIGNED_FLOORS;
use siding_store::{ColumnId, Document, RowId, RowKey, ScopeId, Snapshot, TableId};
use siding_values::Result;

use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::catalog::identity::stable_hash;

pub(crate) const TABLET_FLOORS: TableId = TableId(17);
pub(crate) const MARKS: TableId = TableId(18);
pub(crate) const LOANS: TableId = TableId(20);

/// A row's id has the sequence in its upper 32 bits, and then this many each for a node and a scope.
const PART_BITS: u32 = 48;
const PART_MASK: u128 = (1 << PART_BITS) - 1;

/// Whether this is one of the two tables of floors.
pub(crate) fn has_floors(table: TableId) -> bool {
    table == SIGNED_FLOORS || table == TABLET_FLOORS
}

pub(crate) fn key(table: TableId, sequence: Oid, node: u64, scope: ScopeId) -> RowKey {
    let first = ids(sequence, Some(node)).start().0;
    RowKey::new(table, RowId(first | u128::from(scope.0) & PART_MASK))
}

pub(crate) fn sequence_of(key: RowKey) -> Oid {
    (key.row.0 >> (2 * PART_BITS)) as Oid
}

fn ids(sequence: Oid, node: Option<u64>) -> RangeInclusive<RowId> {
    let of_sequence = u128::from(sequence) << (2 * PART_BITS);
    let (first, last) = match node {
        Some(node) => (u128::from(node) & PART_MASK, u128::from(node) & PART_MASK),
        None => (0, PART_MASK),
    };
    RowId(of_sequence | first << PART_BITS)..=RowId(of_sequence | last << PART_BITS | PART_MASK)
}

/// The rows of a sequence: those of one node, or of all.
pub(crate) fn documents(
    snapshot: &Snapshot,
    table: TableId,
    sequence: Oid,
    node: Option<u64>,
) -> impl Iterator<Item = Result<Document>> {
    let rows = snapshot.rows_in(table, ids(sequence, node)).documents();
    rows.map(|row| Ok(row.map_err(from_store)?.1))
}

/// A column that stands for `subject`. It is never the first, which a table can keep for itself.
pub(crate) fn column_for(subject: &impl Serialize) -> ColumnId {
    ColumnId(ColumnId::FIRST_USER.0 + 1 + (stable_hash(subject) % (1 << 30)) as u32)
}

/// What the cells that [`column_for`] names hold.
pub(crate) fn read_all<T: DeserializeOwned>(document: &Document) -> Vec<(ColumnId, T)> {
    let mut found = Vec::new();
    for cell in document.columns() {
        if cell.column != ColumnId::FIRST_USER
            && let Ok(value) = postcard::from_bytes(&cell.value)
        {
            found.push((cell.column, value));
        }
    }
    found
}
