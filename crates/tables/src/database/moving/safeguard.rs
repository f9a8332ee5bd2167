//! Keeps closed rows where they are until their writes are safe: on two full depots, or on one and in its latest backup.
//!
//! A move erases a row on every node outside its new scope, regional depots included. If the moving depot is then lost or restored, `rescue.rs`
//! needs the closed row on the other depot, or in the backup.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use siding_store::{Dependency, ScopeId, Seq, Snapshot, WriterId};
use siding_values::Result;

use crate::database::Database;
use crate::derive::closing::{closed_rows, rule_chain};
use crate::errors::{concurrent, from_store};
use crate::schema::catalog::{Oid, Table};

/// Rows may wait for a day. So while their writes are still unsafe, they are read again only this often.
const REREAD_AFTER: Duration = Duration::from_secs(60);

/// The last write of each lane of the global scope to some closed rows.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Writes(BTreeMap<WriterId, Seq>);

impl Writes {
    pub(super) fn to_closed_rows(stored: &Snapshot, table: &Table) -> Result<Self> {
        let mut writes = Self::default();
        // A refresh makes those again.
        if table.materialized.is_some() {
            return Ok(writes);
        }
        for key in closed_rows(stored, table.oid) {
            let row = stored.document(key?).map_err(from_store)?;
            for cell in row.all_cells().filter(|it| it.scope == ScopeId::GLOBAL) {
                writes.add(cell.place.writer, cell.place.position);
            }
        }
        Ok(writes)
    }

    fn add(&mut self, writer: WriterId, position: Seq) {
        let last = self.0.entry(writer).or_default();
        *last = position.max(*last);
    }

    /// A node with no other member erases nobody's copy.
    pub(super) fn are_safe(&self, database: &Database, patience: Duration) -> Result<bool> {
        let Some(interpreter) = database.checker.interpreter() else {
            return Ok(false);
        };
        let head = |(writer, position): (&WriterId, &Seq)| {
            Dependency::at((ScopeId::GLOBAL, *writer), *position)
        };
        let heads = Vec::from_iter(self.0.iter().map(head));
        Ok(database.other_members()?.is_empty() || interpreter.are_safe(&heads, patience)?)
    }

    /// For the commit of a move, since merges take no locks. Fails if `table` has closed rows with writes beyond these.
    pub(crate) fn require_all_of(&self, stored: &Snapshot, table: &Table) -> Result<()> {
        let now = Self::to_closed_rows(stored, table)?;
        let is_covered = |(writer, position)| self.0.get(writer) >= Some(position);
        match now.0.iter().all(is_covered) {
            true => Ok(()),
            false => Err(concurrent("write of a closed row")),
        }
    }
}

#[derive(Default)]
pub(crate) struct Safeguard {
    waiting: Mutex<BTreeMap<Oid, Waiting>>,
}

#[derive(Clone)]
struct Waiting {
    writes: Writes,
    read_at: Instant,
}

impl Safeguard {
    /// Leaves those of `tables` that may move, and returns their writes. Parents wait for their children.
    pub(super) fn keep_safe(
        &self,
        database: &Database,
        tables: &mut Vec<Arc<Table>>,
        patience: Duration,
    ) -> Result<Writes> {
        let stored = database.store().snapshot();
        let earlier = self.waiting.lock().clone();
        let (mut safe, mut waiting) = (Writes::default(), BTreeMap::new());
        let mut held_up = BTreeSet::new();
        for table in tables.iter() {
            let known = earlier.get(&table.oid);
            let mut found = known
                .filter(|it| it.read_at.elapsed() < REREAD_AFTER)
                .cloned();
            if let Some(known) = &found
                && known.writes.are_safe(database, patience)?
            {
                found = None;
            }
            if found.is_none() {
                let writes = Writes::to_closed_rows(&stored, table)?;
                if writes.are_safe(database, patience)? {
                    for (writer, position) in writes.0 {
                        safe.add(writer, position);
                    }
                    continue;
                }
                if known.is_none_or(|it| it.writes != writes) {
                    tracing::info!(
                        table = table.name,
                        hint = "run `siding backup` on this depot, unless a second one is about to have them",
                        "closed rows wait for a second full depot or a backup"
                    );
                }
                let read_at = Instant::now();
                found = Some(Waiting { writes, read_at });
            }
            waiting.extend(found.map(|it| (table.oid, it)));
            held_up.extend(rule_chain(Database::catalog_of(&stored), table).map(|it| it.oid));
        }
        tables.retain(|it| !held_up.contains(&it.oid));
        *self.waiting.lock() = waiting;
        Ok(safe)
    }

    /// Whether the last attempt to move `table` found it unsafe.
    pub(crate) fn holds_up(&self, table: Oid) -> bool {
        self.waiting.lock().contains_key(&table)
    }
}
