//! Looking up one row after another, as an index scan does.
//!
//! Rows that were inserted together have ids that are close, and an index often lists them together too. Stepping a
//! cursor to the next row costs a tenth of a look-up, so once a few ids in a row are close, that is how they are read.

use crate::snapshot::row_key;
use crate::{Cursor, Record, Result, RowId, RowKey, Snapshot, TableId, keys};

/// How far ahead an id may be for stepping to be cheaper than a look-up.
const NEAR: u128 = 8;

/// How many near ids must follow one another before a cursor is placed, which costs more than a look-up.
const STREAK: u8 = 2;

/// Reads rows of one table in one snapshot.
pub struct Finder {
    snapshot: Snapshot,
    table: TableId,
    last: RowId,
    /// Above [`STREAK`], the cursor is on the first row from `last` on.
    streak: u8,
    cursor: Option<Cursor>,
}

impl Finder {
    pub fn new(snapshot: &Snapshot, table: TableId) -> Self {
        Self { snapshot: snapshot.clone(), table, last: RowId(0), streak: 0, cursor: None }
    }

    pub fn table(&self) -> TableId {
        self.table
    }

    /// The [sequence](Snapshot::sequence) of its snapshot.
    pub fn sequence(&self) -> u64 {
        self.snapshot.sequence()
    }

    /// As [`Snapshot::with_row`].
    pub fn with_row<T>(&mut self, row: RowId, read: impl FnOnce(Record<'_>) -> T) -> Result<Option<T>> {
        let key = RowKey::new(self.table, row);
        let is_near = row.0.checked_sub(std::mem::replace(&mut self.last, row).0).is_some_and(|gap| gap <= NEAR);
        self.streak = if is_near { self.streak.saturating_add(1) } else { 0 };
        if self.streak < STREAK {
            return self.snapshot.with_row(key, read);
        }
        let table = keys::table(keys::DOCUMENT, self.table);
        let cursor = self.cursor.get_or_insert_with(|| self.snapshot.scan_prefix(&table, 0));
        if self.streak == STREAK {
            cursor.seek(&keys::row(keys::DOCUMENT, key));
        } else {
            cursor.repeat();
        }
        while let Some((found, record)) = cursor.advance()? {
            let found = row_key(found)?.row;
            if found >= row {
                return Ok((found == row).then(|| read(Record(record))));
            }
        }
        Ok(None)
    }
}
