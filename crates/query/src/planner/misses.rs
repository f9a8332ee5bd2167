//! The price of what is not in the cache.
//!
//! A row that must be read by itself from a file costs as much as dozens that are scanned. Plans may not depend on a
//! node's own cache, so they are all made for one that holds a fixed part of each table.

use std::sync::Arc;

use siding_tables::Table;
use siding_tables::catalog::Index;

use super::Planner;
use super::statistics::Question;
use crate::plan::{Plan, Slots, Step, TableSlots, add_reads};

/// How many of a table's rows are taken to be cached.
const CACHED_ROWS: f64 = 100_000.0;
/// What a miss adds to finding a row, and to finding a key in an index.
const ROW_MISS: f64 = 6.0;
const KEY_MISS: f64 = 3.0;
/// The share of a miss that a row costs if it lies beside the last one.
const NEIGHBOUR_SHARE: f64 = 0.05;

/// The slots that anything in a statement reads.
pub fn read_slots(plan: &Plan) -> Slots {
    let mut read = Slots::new();
    plan.walk(&mut |node| {
        node.step.add_reads(&mut read);
        if let Step::Write(write) = &node.step {
            read.extend(write.first..write.row_id());
        }
    });
    let results = plan.subqueries.iter().flatten().map(|it| &it.result);
    for expr in plan.outputs.iter().chain(results) {
        add_reads(expr, &mut read);
    }
    read.extend(plan.common_tables.iter().flatten().flat_map(|it| &it.slots));
    read
}

impl Planner<'_> {
    fn uncached_share(&self, table: &Arc<Table>) -> f64 {
        (1.0 - CACHED_ROWS / self.size(table)).max(0.0)
    }

    /// What misses add to finding one row by its id.
    pub(super) fn row_miss(&self, table: &Arc<Table>) -> f64 {
        ROW_MISS * self.uncached_share(table)
    }

    /// What they add to reading so many rows, from so many places in an index.
    pub(super) fn index_misses(
        &self,
        slots: &TableSlots,
        index: &Index,
        seeks: f64,
        rows: f64,
    ) -> f64 {
        let share = self.uncached_share(&slots.table);
        if share == 0.0 {
            return 0.0;
        }
        let missed_rows = if self.has_all_columns(slots, index) {
            0.0
        } else if rows > seeks && self.follows_row_order(&slots.table, index) {
            seeks + (rows - seeks) * NEIGHBOUR_SHARE
        } else {
            rows
        };
        share * (seeks * KEY_MISS + missed_rows * ROW_MISS)
    }

    /// Whether the statement reads nothing that is not in the index's keys.
    fn has_all_columns(&self, slots: &TableSlots, index: &Index) -> bool {
        let read = self.read_slots.get_or_init(|| read_slots(self.bound));
        let is_key = |position| index.keys.iter().any(|it| it.position() == Some(position));
        read.range(slots.columns())
            .all(|slot| is_key(slot - slots.first))
    }

    /// Whether rows were mostly added in the order of the index's first column, or in the reverse.
    fn follows_row_order(&self, table: &Arc<Table>, index: &Index) -> bool {
        let ask = |position| self.ask_thoroughly(table, Question::FollowsRows(position));
        let answer = index.keys[0].position().and_then(ask);
        answer.map_or(index.unique, |it| it > 0.0)
    }
}
