//! The keys that this node holds among the values that it is about to hand out.
//!
//! Counts and marks belong to one sequence under one layout, but keys outlive both. A tablet takes
//! 1,000 keys offline while a depot replaces the sequence, and the new one has the same lanes and no
//! marks. So a node also looks into the columns themselves, and passes over any key that is there.
//! For a column that no index begins with, see `unindexed.rs`.
//!
//! Code can put a sequence's values into any column, so a node also avoids the keys of the columns that it
//! only may fill. But they could be all that it has of a small sequence. So it puts them off until it has no others.
//!
//! The founder's plain count puts nothing off, and passes over keys only in a sequence that another node may have made, or that has
//! been redefined. Otherwise a key that is taken fails the insert, as in PostgreSQL.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

use siding_store::TableId;
use siding_values::{Result, Value};

use super::{Columns, Subject};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Index, Table};
use crate::schema::keys::KeyRange;

/// How many values are looked up at a time.
pub(super) const LOOKED_AHEAD: u64 = 1024;

/// Gives the newest rows that the caller of `nextval` can see.
pub(crate) type Rows<'a> = &'a dyn Fn() -> Snapshot;

/// What is known of the columns that concern one sequence, under one version of the catalog.
#[derive(Clone)]
pub(super) struct HeldKeys {
    pub filled: ColumnKeys,
    pub maybe_filled: ColumnKeys,
}

impl HeldKeys {
    pub fn new(subject: Subject) -> Self {
        let (columns, oid) = (Columns::of(subject.catalog), subject.sequence.oid);
        Self {
            filled: ColumnKeys::new(columns.filled_by(oid)),
            maybe_filled: ColumnKeys::new(columns.maybe_filled_by(oid)),
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct ColumnKeys {
    /// Each by its table and its position.
    columns: Vec<(Arc<Table>, usize)>,
    /// The values that were last looked up, and those of them that are keys.
    window: Option<(RangeInclusive<i64>, BTreeSet<i64>)>,
}

impl ColumnKeys {
    fn new(columns: Vec<(&Arc<Table>, usize)>) -> Self {
        let owned = |(table, position): (&Arc<Table>, usize)| (Arc::clone(table), position);
        Self {
            columns: columns.into_iter().map(owned).collect(),
            window: None,
        }
    }

    /// Forgets what a merge into this table may have made untrue.
    pub fn note_merge(&mut self, merged: TableId) {
        if self.columns.iter().any(|(table, _)| table.oid == merged.0) {
            self.window = None;
        }
    }

    /// Whether `value` is a key in a column that has an index. The values up to `last` come next.
    pub fn contains(&mut self, value: i64, last: i64, rows: Rows) -> Result<bool> {
        if let Some((window, keys)) = &self.window
            && window.contains(&value)
        {
            return Ok(keys.contains(&value));
        }
        let window = value.min(last)..=value.max(last);
        let range = KeyRange {
            lower: Bound::Included(Value::Int(*window.start())),
            upper: Bound::Included(Value::Int(*window.end())),
            ..KeyRange::equal(Vec::new())
        };
        let mut keys = BTreeSet::new();
        for (table, position) in &self.columns {
            if let Some(index) = index_on(table, *position) {
                let mut scan = rows().scan_index(table, index.oid, &range, false, &[*position])?;
                let mut row = table.empty_row();
                while scan.next(&mut row)?.is_some() {
                    keys.extend(row[*position].as_int());
                }
            }
        }
        let is_held = keys.contains(&value);
        self.window = Some((window, keys));
        Ok(is_held)
    }

    /// If `value` is a key: the furthest one towards `last` that was looked up with it.
    pub fn furthest_from(&mut self, value: i64, last: i64, rows: Rows) -> Result<Option<i64>> {
        if !self.contains(value, last, rows)? {
            return Ok(None);
        }
        let (_, keys) = self.window.as_ref().expect("it has the value");
        let ahead = keys.range(value.min(last)..=value.max(last));
        Ok(ahead.copied().max_by_key(|key| key.abs_diff(value)))
    }

    /// The columns that [`Self::contains`] cannot look into. A temporary table has no other node's keys.
    pub fn unindexed(&self) -> impl Iterator<Item = (&Arc<Table>, usize)> {
        let columns = self.columns.iter().map(|(table, at)| (table, *at));
        columns.filter(|(table, at)| !table.is_temporary() && index_on(table, *at).is_none())
    }
}

/// An index of all rows that begins with this column.
pub(crate) fn index_on(table: &Table, position: usize) -> Option<&Index> {
    let found = table.indexes.iter().find(|index| {
        let first = index.keys.first().and_then(|part| part.position());
        index.predicate.is_none() && first == Some(position)
    });
    found.map(|index| &**index)
}
