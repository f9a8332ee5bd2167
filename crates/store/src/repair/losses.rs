//! The list of what salvages could not save. It is rows like any others, so the whole fleet sees it.
//!
//! ```text
//! row: named after the node, its replacement and the table     LOSS: a `Loss`
//! ```
//!
//! As with lost blobs, any member can write an entry, so the list is only ever shown.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{ColumnId, Location, NodeId, Result, RowId, RowKey, Snapshot, Store, TableId};

const LOSSES: TableId = TableId(25);
const LOSS: ColumnId = ColumnId::FIRST_USER;
/// An entry names this many of its rows at most, since every node keeps it.
const NAMED_ROWS_MAX: usize = 1000;

/// Writes that a node's damaged database had, that no peer could supply and that could not be read. The transactions
/// that they belonged to may be shown in part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    pub node: NodeId,
    /// When it was found, in microseconds since 1970.
    pub found_at: u64,
    /// `None` for writes that have left no trace of their rows.
    pub table: Option<TableId>,
    /// How many writes to rows of `table` are lost, and the first of those rows.
    pub count: u64,
    pub rows: Vec<RowId>,
}

/// What one salvage has missed so far.
#[derive(Default)]
pub(crate) struct Losses(BTreeMap<Option<TableId>, (u64, Vec<RowId>)>);

impl Losses {
    /// Takes in that a write to this row is lost.
    pub(crate) fn add_row(&mut self, key: RowKey) {
        let (count, rows) = self.0.entry(Some(key.table)).or_default();
        *count += 1;
        if rows.len() < NAMED_ROWS_MAX && !rows.contains(&key.row) {
            rows.push(key.row);
        }
    }

    /// Takes in that writes may be lost of which not even the rows are known.
    pub(crate) fn add_unknown(&mut self) {
        self.0.entry(None).or_default();
    }

    pub(crate) fn count(&self) -> u64 {
        self.0.values().map(|(count, _)| count).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl Snapshot {
    /// What salvages anywhere in the fleet have lost, each with the id of its entry.
    pub fn losses(&self) -> Result<Vec<(RowId, Loss)>> {
        let mut losses = Vec::new();
        for row in self.rows(LOSSES).documents() {
            let (key, document) = row?;
            let loss = document
                .value(LOSS)
                .and_then(|it| postcard::from_bytes(it).ok());
            losses.extend(loss.map(|loss| (key.row, loss)));
        }
        Ok(losses)
    }
}

impl Store {
    /// A salvage that is cut short and begun again lists nothing twice.
    pub(crate) fn list_losses(&self, losses: &Losses) -> Result<()> {
        let snapshot = self.snapshot();
        let (node, replacement) = (self.node(), snapshot.replacement()?);
        let mut write_set = self.draft(&snapshot);
        write_set.skip_gate();
        for (table, (count, rows)) in &losses.0 {
            let name = postcard::to_stdvec(&(node, replacement, table)).expect("ids serialise");
            let key = RowKey::new(LOSSES, RowId::named(&[b"loss", &name]));
            let loss = Loss {
                node,
                found_at: (self.options().clock)(),
                table: *table,
                count: *count,
                rows: rows.clone(),
            };
            if snapshot.document(key)?.is_empty() {
                let loss = postcard::to_stdvec(&loss).expect("losses serialise");
                write_set.insert(key, Location::GLOBAL, [(LOSS, &loss[..])])?;
            }
        }
        self.commit(write_set).map(drop)
    }
}
