//! A tablet's part in carrying: the rows that were inserted, moved or given a time after the head office last [heard](siding_members::Heard).
//!
//! The head office could not judge those, and may be down. So each tablet that has them does, before it lets the periods go. It judges no
//! other row, even one that it has reopened. Its copy may be stale, and a mate that has dropped the period with the row's delete would
//! take that copy for the row (`journal/bugs/TITHE-5-a-returning-tablet-revives-a-deleted-row-on-its-mate.md`).

use std::collections::BTreeSet;

use siding_store::{ColumnId, Dot, NodeId, RowKey, ScopeId, WriterId};
use siding_values::Result;

use super::AgeingStep;
use super::carrier::Carrier;
use super::rows::Row;
use crate::database::Database;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;

impl Database {
    /// Carries those rows of the cut-off `periods` that must stay, and that a node has placed after the time which `heard` gives for it there.
    pub fn carry_unheard(
        &self,
        periods: &BTreeSet<ScopeId>,
        heard: &dyn Fn(ScopeId, NodeId) -> u64,
    ) -> Result<()> {
        let snapshot = self.background_snapshot();
        // The cut-off may be in a batch that is held back.
        let mut step = AgeingStep::default();
        for period in periods {
            let last = step.regions.entry(period.region()).or_default();
            *last = period.week().max(*last);
        }
        let Some(mut carrier) = Carrier::new(&snapshot, &step)? else {
            return Ok(());
        };
        // Only the head office makes earlier rows leave, and it may have replaced them since this node heard the call.
        carrier.calls.clear();
        for &period in periods {
            carrier.judge(placed_unheard(&snapshot, period, heard)?)?;
        }
        carrier.commit(self.store()).map(drop)
    }
}

/// The rows whose location or time a node has written in `period` after the time which `heard` gives for it.
fn placed_unheard(
    snapshot: &Snapshot,
    period: ScopeId,
    heard: &dyn Fn(ScopeId, NodeId) -> u64,
) -> Result<BTreeSet<RowKey>> {
    let (stored, mut placed) = (&snapshot.stored, BTreeSet::new());
    for head in stored.heads(period, WriterId::MIN..=WriterId::MAX) {
        let (writer, head) = head.map_err(from_store)?;
        let until = heard(period, head.origin.node);
        if head.latest <= until {
            continue;
        }
        let mut keys = Vec::new();
        let lane = Dot::new(writer, 1)..=Dot::new(writer, head.position);
        for item in stored.item_keys(period, lane) {
            keys.push(item.map_err(from_store)?.1);
        }
        keys.sort_unstable();
        keys.dedup();
        Row::read_each(snapshot, &keys, |row| {
            let rule = row.table.retention.as_ref();
            let time = rule.and_then(|it| row.table.position_of(it.time_column));
            let time = time.map(|it| row.table.columns[it].storage.cell);
            let is_placed = row.document.all_cells_in(period).any(|cell| {
                (ColumnId::is_location(cell.column) || Some(cell.column) == time)
                    && cell.place.writer == writer
                    && cell.version.time.micros > until
            });
            placed.extend(is_placed.then_some(row.key));
            Ok(())
        })?;
    }
    Ok(placed)
}
