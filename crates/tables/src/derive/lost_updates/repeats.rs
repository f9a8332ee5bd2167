//! *Repeats*: the columns to which an UPDATE assigned the values that they had, while it changed others.
//!
//! Until the commit they are only named, in one change of the row that is no cell. Each then becomes an edit with the
//! column's value, or with a digest of it if that is long.

use siding_store::{Cell, CellValue, ColumnId, Document};
use siding_values::cell;

use super::{EntryId, Kind};
use crate::schema::catalog::Table;
use crate::schema::row_version::{CellList, RowVersion};

/// A longer value is repeated as a [`Digest`].
const VALUE_BYTES_MAX: usize = 32;

/// Stands for a long value that was repeated.
///
/// ```text
/// | TAG | hash of the cell's bytes: 4 | digest of the write that had them: 4 |
/// ```
///
/// The write tells that the value is unchanged even after a conversion has given it other bytes.
pub(crate) struct Digest {
    hash: [u8; 4],
    write: [u8; 4],
}

impl Digest {
    /// No value starts with this.
    const TAG: u8 = 26;

    pub fn of(edit: &Cell) -> Option<Self> {
        let (&Self::TAG, rest) = edit.value.split_first()? else {
            return None;
        };
        let (&[hash, write], []) = rest.as_chunks() else {
            return None;
        };
        (EntryId::of(edit).kind == Kind::Repeated).then_some(Self { hash, write })
    }

    pub fn is_of_write(&self, cell: &Cell) -> bool {
        cell.version.sources().any(|it| it.digest() == self.write)
    }

    pub fn is_of_bytes(&self, bytes: &[u8]) -> bool {
        hash(bytes) == self.hash
    }
}

fn hash(bytes: &[u8]) -> [u8; 4] {
    let [a, b, c, d, ..] = *blake3::hash(bytes).as_bytes();
    [a, b, c, d]
}

/// The cells that a transaction has repeated in the row that it saw as `seen` and has not changed, with their edits' values.
pub(crate) fn cells(
    table: &Table,
    row: &RowVersion,
    seen: &Document,
) -> Vec<(ColumnId, CellValue)> {
    let mut repeats = Vec::new();
    let repeated = CellList::REPEATED.cells(row);
    if seen.is_empty() || repeated.clone().next().is_none() {
        return repeats;
    }
    for &(id, position) in &table.layout.cells {
        // To repeat a sum is to add nothing.
        let is_sum = table.columns[position].has_been_sum();
        if is_sum || !repeated.clone().any(|it| it == id) || row.change(id).is_some() {
            continue;
        }
        let missing = table.columns[position].storage.missing_cell();
        let Some(bytes) = seen.value(id).or(missing) else {
            continue;
        };
        let value = if cell::split_conversion(bytes).1.len() <= 1 + VALUE_BYTES_MAX {
            CellValue::from_slice(bytes)
        } else {
            let write = seen.cell(id).map_or([0; 4], |cell| cell.version.digest());
            [Digest::TAG]
                .into_iter()
                .chain(hash(bytes))
                .chain(write)
                .collect()
        };
        repeats.push((id, value));
    }
    repeats
}
