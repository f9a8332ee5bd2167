//! Working out what an insert wrote.
//!
//! Each of its values is still in the row, with the insert's version, or else is marked as inserted among the old values of
//! the entry that replaced it. That entry is the later one, so it expires no sooner. A value that was replaced before it came
//! here, or with no room for the entry, is in neither place, and its column is left out.

use foldhash::{HashMap, HashSet};
use siding_crdt::{CellValue, ColumnId, RowKey, ScopeSet};
use siding_disk::Result;

use crate::history::page::{HistoryEntry, HistoryValue, Operation, read_values};
use crate::history::read::is_of_unknown_scope;
use crate::read::snapshot::Snapshot;

/// The inserted values that some rows no longer have, encoded.
#[derive(Default)]
pub(super) struct Replaced {
    values: HashMap<RowKey, Vec<u8>>,
    /// The rows that were deleted, and so have no values under a later id either.
    deleted: HashSet<RowKey>,
    pub bytes: usize,
}

impl Replaced {
    /// For `rows`, which were inserted at `position` or later.
    pub fn find(
        snapshot: &Snapshot,
        scopes: &ScopeSet,
        rows: &HashSet<RowKey>,
        position: u64,
    ) -> Result<Self> {
        let mut replaced = Self::default();
        let mut pages = snapshot.pages_with_rows(rows, position)?;
        while let Some(page) = pages.advance()? {
            for entry in page.entries() {
                let entry = entry?;
                if entry.values.is_empty()
                    || !rows.contains(&entry.key)
                    || !entry.is_within(scopes)
                    || is_of_unknown_scope(snapshot, &entry)
                {
                    continue;
                }
                if entry.operation == Operation::Delete {
                    replaced.deleted.insert(entry.key);
                }
                let known = replaced.values.entry(entry.key).or_default();
                let before = known.len();
                for value in read_values(entry.values) {
                    let value = value?;
                    // Every update repeats the key.
                    if value.was_inserted && !has_column(known, value.column) {
                        HistoryValue { new: None, ..value }.encode(known);
                    }
                }
                replaced.bytes += known.len() - before;
            }
        }
        Ok(replaced)
    }

    /// Gives `insert` its values.
    pub fn fill(&self, snapshot: &Snapshot, insert: &mut HistoryEntry) -> Result<()> {
        let (key, transaction) = (insert.key, insert.transaction);
        let mut add = |column: ColumnId, new: Option<&[u8]>| {
            if insert.values.iter().all(|known| known.column != column) {
                insert.values.push(HistoryValue {
                    column,
                    old: None,
                    new: new.map(CellValue::from_slice),
                    was_inserted: false,
                });
            }
        };
        let replaced = self.values.get(&key);
        for value in read_values(replaced.map_or(&[], Vec::as_slice)) {
            let value = value?;
            add(value.column, value.old);
        }

        let mut row = snapshot.document(key)?;
        let may_have_new_id =
            row.successor(key).is_some() || row.is_empty() && !self.deleted.contains(&key);
        if may_have_new_id && let Some(successor) = snapshot.visible_successor(key)? {
            row = snapshot.document(successor)?;
        }
        for cell in row.columns().filter(|cell| !cell.erased) {
            if cell.version.sources().any(|it| it == transaction) {
                add(cell.column, Some(&cell.value));
            }
        }
        if row.is_visible() {
            let columns = snapshot.schema().history_columns(key.table);
            for column in columns.into_iter().flatten() {
                if row.cell(column).is_none() {
                    add(column, None);
                }
            }
        }
        Ok(())
    }
}

fn has_column(values: &[u8], column: ColumnId) -> bool {
    read_values(values).any(|value| value.is_ok_and(|it| it.column == column))
}
