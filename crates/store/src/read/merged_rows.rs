//! Which rows merges have changed lately, so that an open transaction need not read all of its own again after each.
//!
//! It is only a short cut: it is bounded, and says so when it has forgotten a part of the answer.

use std::collections::VecDeque;

use siding_crdt::{RowId, RowKey, TableId};

/// 4 MB.
const ROWS_MAX: usize = 1 << 17;

/// The rows that one change has altered, without those that are new to the node.
#[derive(Default)]
pub(crate) struct AlteredRows {
    rows: Vec<RowKey>,
    is_incomplete: bool,
}

impl AlteredRows {
    pub(crate) fn push(&mut self, key: RowKey) {
        self.is_incomplete |= self.rows.len() == ROWS_MAX;
        if self.is_incomplete {
            self.rows = Vec::new();
        } else {
            self.rows.push(key);
        }
    }

    pub(crate) fn absorb(&mut self, other: Self) {
        self.is_incomplete |= other.is_incomplete;
        for key in other.rows {
            self.push(key);
        }
    }
}

#[derive(Default)]
pub(crate) struct MergedRows {
    /// Each with the sequence of its merge.
    rows: VecDeque<(u64, TableId, RowId)>,
    /// The last merge of which a row may be missing.
    forgotten: u64,
}

impl MergedRows {
    pub(crate) fn record(&mut self, sequence: u64, altered: &AlteredRows) {
        let is_in_order = self.rows.back().is_none_or(|(last, ..)| *last <= sequence);
        assert!(is_in_order, "merges are found by binary search");
        if altered.is_incomplete {
            (self.rows, self.forgotten) = (VecDeque::new(), sequence);
            return;
        }
        for key in &altered.rows {
            if self.rows.len() == ROWS_MAX
                && let Some((oldest, ..)) = self.rows.pop_front()
            {
                self.forgotten = oldest;
            }
            self.rows.push_back((sequence, key.table, key.row));
        }
    }

    /// The rows of the merges `after` one sequence and `up_to` another, unless some are forgotten.
    pub(crate) fn between(&self, table: TableId, after: u64, up_to: u64) -> Option<Vec<RowId>> {
        if after < self.forgotten && after < up_to {
            return None;
        }
        let end_of = |sequence| self.rows.partition_point(|(it, ..)| *it <= sequence);
        let merged = self.rows.range(end_of(after)..end_of(up_to));
        let of_table = merged.filter(|(_, it, _)| *it == table);
        Some(of_table.map(|(.., row)| *row).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn altered(count: usize) -> AlteredRows {
        let mut rows = AlteredRows::default();
        for row in (0..count as u128).map(RowId) {
            let table = TableId(1);
            rows.push(RowKey { table, row });
        }
        rows
    }

    #[test]
    fn an_answer_is_whole_or_missing() {
        let mut merged = MergedRows::default();
        let count = |merged: &MergedRows, after, up_to| {
            Some(merged.between(TableId(1), after, up_to)?.len())
        };
        merged.record(1, &altered(ROWS_MAX));
        assert_eq!(count(&merged, 0, 1), Some(ROWS_MAX));
        merged.record(2, &altered(3));
        assert_eq!(
            (count(&merged, 0, 2), count(&merged, 1, 2)),
            (None, Some(3))
        );
        merged.record(3, &altered(ROWS_MAX + 1));
        merged.record(4, &altered(2));
        assert_eq!(
            (count(&merged, 2, 4), count(&merged, 3, 4)),
            (None, Some(2))
        );
        assert_eq!(merged.between(TableId(2), 3, 4), Some(Vec::new()));
    }
}
