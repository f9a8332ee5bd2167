//! The keys that this node holds among the values that it is about to hand out.
//!
//! Counts and marks belong to one sequence under one layout, but keys outlive both. A tablet takes
//! 1,000 keys offline while a depot replaces the sequence, and the new one has the same lanes and no
//! marks. So a node also looks into the columns themselves, and passes over any key that is there.
//! For a column that no index begins with, see `unindexed.rs`.
//!
//! The founder's plain count does so only in a sequence that another node may have made, or that has
//! been redefined. Otherwise a key that is taken fails the insert, as in PostgreSQL.

use std::collections::BTreeSet;
use std::ops::{Bound, RangeInclusive};
use std::sync::Arc;

use siding_store::TableId;
use siding_values::{Result, Value};

use super::layout::Layout;
use super::{Columns, Subject};
use crate::catalog::{Index, Table};
use crate::keys::KeyRange;
use crate::snapshot::Snapshot;

/// How many values are looked up at a time.
pub(super) const LOOKED_AHEAD: u64 = 1024;

/// Gives the newest rows that the caller of `nextval` can see.
pub(crate) type Rows<'a> = &'a dyn Fn() -> Snapshot;

/// What is known of the columns that one sequence fills, under one version of the catalog.
#[derive(Clone)]
pub(super) struct HeldKeys {
    /// Each by its table and its position.
    columns: Vec<(Arc<Table>, usize)>,
    /// The values that were last looked up, and those of them that are keys.
    window: Option<(RangeInclusive<i64>, BTreeSet<i64>)>,
}

impl HeldKeys {
    pub fn new(subject: Subject, layout: &Layout) -> Self {
        let columns = Columns::of(subject.catalog).keyed_by(subject.sequence, layout.is_small());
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
