//! Taking back what one transaction did, by ordinary writes that its entries in the history call for.
//!
//! - `siding.undo` takes back all of it, or else fails (`exact.rs`).
//! - `siding.undelete` only inserts the rows that it deleted, and warns of whatever is amiss (`undelete.rs`).
//!
//! A deleted row is inserted anew, since nothing undoes a delete (`deleted_rows.rs`). What has been taken back is recorded
//! with the commit (`records.rs`), so that neither call does it twice.

mod deleted_rows;
mod exact;
mod late_updates;
mod lost_updates;
mod migrations;
mod parents;
mod quiet;
mod records;
mod rewrites;
mod shortfalls;
mod undelete;
mod values;
mod work;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{Attempt, HistoryEntry, RowId, RowKey, Version};
use siding_values::{Context, Result};

pub(super) use self::records::{UndoCommit, UndoRecords};
pub use self::work::unknown_transaction;

use self::records::Ledger;
use self::shortfalls::Shortfalls;
use super::Transaction;
use crate::conflicts::late_deletes;
use crate::database::locks::{RowLock, Subject, TableLock, Wait};
use crate::derive::undone;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Oid, Table};
use crate::schema::scopes;

/// One call of `siding.undo` or `siding.undelete`.
pub struct Undo<'a> {
    by: &'a Transaction,
    context: &'a dyn Context,
    ledger: Ledger<'a>,
    /// The one that is being taken back.
    transaction: Version,
    /// When this depot first applied a part of it, in microseconds.
    applied_at: u64,
    /// The rows that it has deleted, and so has an earlier transaction that still stands.
    other_deletes: BTreeMap<RowKey, Version>,
    shortfalls: Shortfalls,
    /// How many attachments have come back without their bytes.
    awaited: usize,
}

impl<'a> Undo<'a> {
    /// Waits until `by` alone in the fleet may take anything back.
    pub fn new(
        by: &'a Transaction,
        transaction: Version,
        context: &'a dyn Context,
    ) -> Result<Self> {
        by.hold_schema()?;
        by.note_attempt(Attempt::Rows);
        // The sessions of one depot share its right.
        by.acquire(Subject::Row(undone::lock()), RowLock::Update, Wait::Block)?;
        Ok(Self {
            by,
            context,
            ledger: Ledger(by),
            transaction,
            applied_at: u64::MAX,
            other_deletes: BTreeMap::new(),
            shortfalls: Shortfalls::default(),
            awaited: 0,
        })
    }

    /// Locks the tables of `entries`, and puts those in the order in which they are taken back.
    fn lock_and_sort(&self, entries: &mut Vec<HistoryEntry>) -> Result<()> {
        let mut depths = BTreeMap::new();
        for table in BTreeSet::from_iter(entries.iter().map(|entry| entry.key.table.0)) {
            (self.by).lock_table(table, TableLock::RowExclusive, Wait::Block)?;
            depth_of(&self.by.catalog(), table, &mut depths);
        }
        // A row comes after the parent that it takes its scope from, and after the one for which it was set aside.
        entries.sort_by_cached_key(|it| {
            (
                it.operation,
                depths[&it.key.table.0],
                it.seniority(),
                it.key,
            )
        });
        entries.dedup_by_key(|it| (it.operation, it.key));
        Ok(())
    }

    /// `None` if it is deleted.
    fn present_id(&self, snapshot: &Snapshot, table: &Table, row: RowId) -> Result<Option<RowId>> {
        late_deletes::present_id(snapshot, table, row, |key| self.ledger.restored_as(key))
    }

    fn warn(&self, warning: String) {
        self.by.state.lock().warnings.push(warning);
    }

    fn warn_of_awaited_attachments(&self) {
        if self.awaited > 0 {
            self.warn(format!(
                "this depot lacks the bytes of {} attachments, which can be read once a node that has them has synced",
                self.awaited
            ));
        }
    }

    /// Has the commit list the rows that break constraints, as a merge would.
    fn list_violations(&self) {
        self.by.state.lock().keeps_notes = true;
    }
}

/// The table of an entry, unless it has been dropped or made local.
fn table_of<'c>(catalog: &'c Catalog, entry: &HistoryEntry) -> Option<&'c Arc<Table>> {
    catalog.table(entry.key.table.0).filter(|it| !it.is_local())
}

/// How long the longest chain of foreign keys from a table is. A cycle ends where it closes.
fn depth_of(catalog: &Catalog, oid: Oid, depths: &mut BTreeMap<Oid, usize>) -> usize {
    if let Some(depth) = depths.get(&oid) {
        return *depth;
    }
    depths.insert(oid, 0);
    let mut depth = 0;
    if let Some(table) = catalog.table(oid) {
        let parents = table.foreign_keys().map(|(_, key)| key.parent);
        for parent in parents.chain(scopes::parent_tables(table)) {
            depth = depth.max(1 + depth_of(catalog, parent, depths));
        }
    }
    depths.insert(oid, depth);
    depth
}
