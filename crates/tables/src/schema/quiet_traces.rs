//! What the write of a `quiet` column has replaced, so that an undo can tell whether it knows that value.
//!
//! Such a column has no numbered edits. Each update also writes a *trace* of the old cell, which wins or loses with it.
//!
//! ```text
//! | the hash of its value: 4 | its time: 8 |
//! ```

use siding_store::{Cell, CellValue, ColumnId};

use super::catalog::identity::{WITNESS_CELLS, hash_within, stable_hash};

/// Where the trace of the cell `column` is.
pub(crate) fn cell_for(column: ColumnId) -> ColumnId {
    let content = ("replaced", column.0);
    ColumnId(hash_within(
        &content,
        WITNESS_CELLS.start,
        WITNESS_CELLS.end,
    ))
}

/// Stands for the cell that a write has replaced.
#[derive(Clone, Copy)]
pub(crate) struct Trace {
    hash: [u8; 4],
    /// In microseconds since 1970. It is 0 if there was no cell.
    pub written_at: u64,
}

impl Trace {
    pub fn of(cell: Option<&Cell>) -> Self {
        Self {
            hash: hash(cell.map(|it| &it.value[..])),
            written_at: cell.map_or(0, |it| it.version.time.micros),
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (hash, time) = bytes.split_first_chunk()?;
        Some(Self {
            hash: *hash,
            written_at: u64::from_be_bytes(time.try_into().ok()?),
        })
    }

    pub fn encode(self) -> CellValue {
        self.hash
            .into_iter()
            .chain(self.written_at.to_be_bytes())
            .collect()
    }

    pub fn has_value(self, value: Option<&[u8]>) -> bool {
        self.hash == hash(value)
    }
}

fn hash(value: Option<&[u8]>) -> [u8; 4] {
    (stable_hash(&value.unwrap_or_default()) as u32).to_be_bytes()
}
