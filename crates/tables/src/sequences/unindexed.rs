//! The keys in a column that a sequence fills, and that no index begins with.
//!
//! Such a column cannot be asked for each value. So its table is read once, and the keys that this
//! node could come to are remembered. After a merge, only the rows that have changed are read. The
//! heads say which: each has a position, and the items beyond the remembered one are new. If rows
//! may have appeared behind the heads, the table is read again.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use siding_store::{Dot, ScopeId, ScopeSet, Seq, Store, TableId, WriterId};
use siding_values::Result;

use crate::errors::from_store;
use crate::read::scan::Scan;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Table;
use crate::schema::shares::address_set::AddressSet;
use crate::schema::shares::layout::{Layout, Rank};

/// Values that a node has yet to hand out.
#[derive(Clone)]
pub(super) struct Upcoming {
    pub layout: Layout,
    pub plain: Range<Rank>,
    pub lanes: AddressSet,
}

impl Upcoming {
    fn contains(&self, value: i64) -> bool {
        let rank = self.layout.rank(value);
        let in_lane = self.layout.address_at(rank);
        self.plain.contains(&rank) || in_lane.is_some_and(|(_, it)| self.lanes.contains(it))
    }
}

/// Those of some upcoming values that are keys in one column.
#[derive(Clone)]
pub(super) struct UnindexedKeys {
    upcoming: Upcoming,
    keys: BTreeSet<i64>,
    /// The sequence of the snapshot that was last read, the scopes that it showed, and the positions of its heads.
    read_at: u64,
    shown: ScopeSet,
    positions: HashMap<(ScopeId, WriterId), Seq>,
}

impl UnindexedKeys {
    /// Reads the whole table.
    pub fn read(
        rows: &Snapshot,
        (table, position): (&Arc<Table>, usize),
        upcoming: Upcoming,
    ) -> Result<Self> {
        let mut found = Self {
            upcoming,
            keys: BTreeSet::new(),
            read_at: rows.stored.sequence(),
            shown: rows.stored.shown_scopes(),
            positions: positions_of(&rows.stored).map_err(from_store)?,
        };
        found.add_keys(&mut rows.scan(table, &[position])?, table, position)?;
        Ok(found)
    }

    /// Whether `value` was looked for. The sequence may have been redefined, or a loan have come.
    pub fn covers(&self, layout: &Layout, value: i64) -> bool {
        self.upcoming.layout == *layout && self.upcoming.contains(value)
    }

    pub fn contains(&self, value: i64) -> bool {
        self.keys.contains(&value)
    }

    /// Whether a merge has changed the table since it was read.
    pub fn is_outdated(&self, now: &siding_store::Snapshot, table: &Table) -> bool {
        now.last_merge() > self.read_at
            && now.merged_since(self.read_at).any(|it| it.0 == table.oid)
    }

    /// Reads the rows that have changed.
    pub fn update(
        &mut self,
        store: &Store,
        rows: &Snapshot,
        (table, position): (&Arc<Table>, usize),
    ) -> Result<()> {
        let stored = &rows.stored;
        // A repair brings rows behind the heads, and so does a scope that was hidden and is shown again.
        if stored.last_backfill() > self.read_at || stored.shown_scopes() != self.shown {
            *self = Self::read(rows, (table, position), self.upcoming.clone())?;
            return Ok(());
        }
        let mut moved = HashMap::default();
        match store.changed_heads(self.read_at) {
            Some(lanes) => {
                for (scope, writer) in lanes {
                    let head = stored.head(scope, writer).map_err(from_store)?;
                    moved.extend(head.map(|head| ((scope, writer), head.position)));
                }
            }
            None => moved = positions_of(stored).map_err(from_store)?,
        }

        let mut scan = rows.scan(table, &[position])?;
        let own_writers = store.writers();
        for (lane @ (scope, writer), last) in moved {
            let known = self.positions.get(&lane).copied().unwrap_or(0);
            // This run's own keys came from this count, or a client chose them.
            if last <= known || own_writers.contains(&writer) {
                continue;
            }
            let places = Dot::new(writer, known + 1)..=Dot::new(writer, last);
            for item in stored.item_keys(scope, places) {
                let (_, key) = item.map_err(from_store)?;
                if key.table == TableId(table.oid) {
                    scan.start_row(key.row)?;
                    self.add_keys(&mut scan, table, position)?;
                }
            }
            self.positions.insert(lane, last);
        }
        self.read_at = stored.sequence();
        Ok(())
    }

    fn add_keys(&mut self, scan: &mut Scan, table: &Table, position: usize) -> Result<()> {
        let mut row = table.empty_row();
        while scan.next(&mut row)?.is_some() {
            let key = row[position].as_int();
            self.keys
                .extend(key.filter(|key| self.upcoming.contains(*key)));
        }
        Ok(())
    }
}

fn positions_of(
    stored: &siding_store::Snapshot,
) -> siding_store::Result<HashMap<(ScopeId, WriterId), Seq>> {
    let mut positions = HashMap::default();
    for scope in stored.scopes()? {
        for found in stored.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = found?;
            positions.insert((scope, writer), head.position);
        }
    }
    Ok(positions)
}
