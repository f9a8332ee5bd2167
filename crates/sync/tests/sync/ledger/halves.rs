//! The promise that a query sees no half of a transaction, judged by every row that it could read.
//!
//! It does not matter where a row was when the transaction wrote it.

use siding_store::{ColumnId, Document, Snapshot, Store};

use super::{Ledger, Write, visible_rows};

impl Ledger {
    /// Takes in a release by the depot that has `snapshot`.
    pub fn excuse_those_missing_from(&mut self, snapshot: &Snapshot) {
        for (version, (number, writes)) in &self.transactions {
            let has_come = |write: &Write| {
                let head = snapshot.head(write.scope, version.author).unwrap();
                head.is_some_and(|it| it.covers(*version))
            };
            if !writes.iter().all(has_come) {
                self.excused.insert(*number);
            }
        }
    }

    /// Describes a transaction that shows in one visible row, or that the node's own client committed, while another visible
    /// row has neither its write nor a later one. No statement reads a table that is in doubt.
    pub fn find_half(&self, store: &Store) -> Option<String> {
        let snapshot = store.snapshot();
        if !snapshot.tables_in_doubt().is_empty() {
            return None;
        }
        let mut rows = visible_rows(&snapshot);
        rows.retain(|key, _| !self.damaged.contains(key));
        let version_in = |row: &Document, write: &Write| Some(row.cell(write.column)?.version);
        let is_shown = |write: &&Write| {
            let row = rows.get(&write.key);
            row.is_some_and(|row| version_in(row, write) == Some(write.version))
        };
        let is_missing = |write: &&Write| {
            let row = rows.get(&write.key);
            let is_delete = write.column == ColumnId::DELETED;
            row.is_some_and(|row| is_delete || version_in(row, write) < Some(write.version))
        };
        let mut in_part = Vec::new();
        for (version, (number, writes)) in &self.transactions {
            if self.excused.contains(number) {
                continue;
            }
            let (shared, own): (Vec<&Write>, Vec<_>) =
                writes.iter().filter(is_shown).partition(|it| it.is_shared);
            if !shared.is_empty() && writes.iter().any(|it| is_missing(&it)) {
                in_part.extend(shared.iter().map(|it| (*number, **it)));
            }
            let shown = own.first().copied();
            if (shown.is_some() || self.authored.contains(&(store.node(), *version)))
                && let Some(missing) = writes.iter().find(is_missing)
            {
                let rows = [shown, Some(missing)].map(|write| Some(&rows[&write?.key]));
                return Some(format!(
                    "half of transaction {number}: {shown:?} without {missing:?}, in {rows:?}"
                ));
            }
        }
        self.find_without_a_whole_writer(&in_part)
    }
}
