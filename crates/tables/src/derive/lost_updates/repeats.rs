//! *Repeats*: the columns to which an UPDATE assigned the values that they had, while it changed others.
//!
//! Until the commit they are only named, in one change of the row that is no cell. Each then becomes an edit with the
//! column's value, or with a digest of it if that is long.

use siding_store::{Cell, CellValue, ColumnId, Document};
use siding_values::cell;

use super::{EntryId, Kind};
use crate::schema::catalog::Table;
use crate::schema::row_version::{RowVersion, push_change};

/// The change that lists the cells which a transaction has repeated, four bytes for each.
const REPEATED: ColumnId = ColumnId(u32::MAX);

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

/// Adds to an update's `changes` of `row` that it has repeated these cells.
pub(crate) fn note(row: &RowVersion, cells: impl Iterator<Item = ColumnId>, changes: &mut Vec<u8>) {
    let earlier = row.change(REPEATED).unwrap_or_default();
    let names = cells.map(|cell| cell.0.to_le_bytes());
    let mut names = names
        .filter(|name| !earlier.as_chunks().0.contains(name))
        .peekable();
    if names.peek().is_some() {
        push_change(changes, REPEATED, |out| {
            out.extend_from_slice(earlier);
            out.extend(names.flatten());
        });
    }
}

/// The cells that a transaction has repeated in the row that it saw as `seen` and has not changed, with their edits' values.
pub(crate) fn cells(
    table: &Table,
    row: &RowVersion,
    seen: &Document,
) -> Vec<(ColumnId, CellValue)> {
    let mut repeats = Vec::new();
    let Some(names) = row.change(REPEATED).filter(|_| !seen.is_empty()) else {
        return repeats;
    };
    for &(id, position) in &table.layout.cells {
        if !names.as_chunks().0.contains(&id.0.to_le_bytes()) || row.change(id).is_some() {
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
