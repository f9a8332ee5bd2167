//! Finding the rows whose keys have been updated, any of which may have freed a key for an urgent transaction (`vacancies.rs`).
//!
//! No index has them. So a table is read once in a run, and after that only its rows that have been written since.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::{Cell, ColumnId, Document, Dot, RowKey, ScopeSet, Seq, TableId, WriterId};
use siding_disk::Result;

use crate::keys::Lane;
use crate::read::snapshot::Snapshot;

/// What earlier searches have found. Each search must be of a later snapshot than the one before.
#[derive(Default)]
pub struct RekeyedRows(BTreeMap<(TableId, Vec<ColumnId>), Found>);

struct Found {
    /// The scopes and the heads of the snapshot that was searched.
    scopes: ScopeSet,
    heads: BTreeMap<Lane, Seq>,
    rows: BTreeSet<RowKey>,
}

impl RekeyedRows {
    /// All visible rows of `table` in which one of `columns` has been updated, and perhaps some others.
    pub(super) fn find(
        &mut self,
        snapshot: &Snapshot,
        table: TableId,
        columns: &[ColumnId],
    ) -> Result<&BTreeSet<RowKey>> {
        let index = (table, columns.to_vec());
        let mut found = Found {
            scopes: snapshot.shown_scopes(),
            heads: head_positions(snapshot)?,
            rows: BTreeSet::new(),
        };
        let is_rekeyed = |row: &Document| row.cells().iter().any(|it| is_new_key(row, it, columns));
        let is_worth_updating = |earlier: &Found| {
            let added = found.positions_since(earlier);
            added.is_some_and(|added| added <= snapshot.row_count(table))
        };
        if let Some(earlier) = self.0.remove(&index).filter(is_worth_updating) {
            let written = found.written_since(&earlier, snapshot, table)?;
            found.rows = earlier.rows;
            for (key, row) in written.iter().zip(snapshot.documents(&written)?) {
                if is_rekeyed(&row?) {
                    found.rows.insert(*key);
                }
            }
        } else {
            for row in snapshot.rows(table).documents() {
                let (key, row) = row?;
                if is_rekeyed(&row) {
                    found.rows.insert(key);
                }
            }
        }
        Ok(&self.0.entry(index).or_insert(found).rows)
    }
}

impl Found {
    /// `None` if this snapshot does not follow from the `earlier` one by writes alone.
    fn positions_since(&self, earlier: &Self) -> Option<u64> {
        let has_grown = (earlier.heads.iter()).all(|(lane, at)| self.heads.get(lane) >= Some(at));
        let total = |found: &Self| found.heads.values().map(|it| u128::from(*it)).sum::<u128>();
        if !has_grown || self.scopes != earlier.scopes {
            return None;
        }
        u64::try_from(total(self) - total(earlier)).ok()
    }

    /// The rows of `table` that have been written since, in order.
    fn written_since(
        &self,
        earlier: &Self,
        snapshot: &Snapshot,
        table: TableId,
    ) -> Result<Vec<RowKey>> {
        let mut written = BTreeSet::new();
        for (lane @ &(scope, writer), &to) in &self.heads {
            let from = earlier.heads.get(lane).copied().unwrap_or(0);
            if from < to {
                let dots = Dot::new(writer, from + 1)..=Dot::new(writer, to);
                for item in snapshot.item_keys(scope, dots) {
                    let (_, key) = item?;
                    if key.table == table {
                        written.insert(key);
                    }
                }
            }
        }
        Ok(Vec::from_iter(written))
    }
}

fn head_positions(snapshot: &Snapshot) -> Result<BTreeMap<Lane, Seq>> {
    let mut positions = BTreeMap::new();
    for scope in snapshot.scopes()? {
        for head in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = head?;
            positions.insert((scope, writer), head.position);
        }
    }
    Ok(positions)
}

/// Whether `cell` is of one of `columns`, and was written after the insert of its `row`.
pub(super) fn is_new_key(row: &Document, cell: &Cell, columns: &[ColumnId]) -> bool {
    columns.contains(&cell.column)
        && (row.cell(ColumnId::LOCATION)).is_some_and(|root| root.version != cell.version)
}
