//! Rows that a merge takes out of the node's scopes after a transaction has locked or updated them.
//!
//! Later statements can neither see nor change such a row, though it lives on. The transaction would commit half of a
//! transfer, or the passing value of a swap. So **it commits no write if a statement has run without such a row**.
//!
//! A row that leaves the global scope gets a new id, and no lock follows it. That fails the commit too.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use siding_store::{RowId, RowKey, ScopeId, ScopeSet, Snapshot, TableId};
use siding_values::Result;

use super::{LockedRow, Transaction};
use crate::derive::closing::may_have_closed_rows;
use crate::errors::{concurrent, from_store};
use crate::schema::catalog::Oid;

#[derive(Default)]
pub(super) struct HeldRows {
    /// Whether rows can leave the node at all.
    has_scopes: bool,
    /// Those that no statement has looked for yet. Each row has the number of locks that the transaction held with it.
    new: Vec<(RowKey, usize)>,
    /// The others, in the same order.
    known: Vec<(RowKey, usize)>,
    tables: HashMap<TableId, HeldInTable>,
    /// The least such number of a row that some statement has run without.
    first_departed: Option<usize>,
    /// The rows of the global scope that it has locked. The commit sees to written ones by itself.
    global: Vec<(RowKey, usize)>,
}

#[derive(Default)]
struct HeldInTable {
    rows: HashMap<RowId, usize>,
    /// The last merge into the table after which they were looked for.
    last_merge: u64,
}

impl HeldRows {
    /// To be called with each statement's snapshot. `began` is the sequence of the transaction's first.
    pub fn look_in(&mut self, stored: &Snapshot, began: u64) {
        self.has_scopes |= *stored.holdings() != ScopeSet::Everything;
        let mut look_for = |key: RowKey, locks: usize| {
            let is_known = || {
                stored
                    .document(key)
                    .is_ok_and(|it| it.is_visible() || it.is_deleted())
            };
            if stored.last_merge_into(key.table) > began && !is_known() {
                self.first_departed = Some(self.first_departed.unwrap_or(locks).min(locks));
            }
        };
        for (&table, held) in &mut self.tables {
            let known = std::mem::replace(&mut held.last_merge, stored.last_merge_into(table));
            if known == held.last_merge {
                continue;
            }
            let merged = stored.rows_merged_between(table, known);
            for row in merged.unwrap_or_else(|| held.rows.keys().copied().collect()) {
                if let Some(locks) = held.rows.get(&row) {
                    look_for(RowKey::new(table, row), *locks);
                }
            }
        }
        for (key, locks) in self.new.drain(..) {
            let held = self.tables.entry(key.table).or_default();
            held.last_merge = stored.last_merge_into(key.table);
            if let Entry::Vacant(entry) = held.rows.entry(key.row) {
                entry.insert(locks);
                self.known.push((key, locks));
                look_for(key, locks);
            }
        }
    }

    fn require_none_departed(&self, now: &Snapshot) -> Result<()> {
        if self.first_departed.is_some() {
            return Err(concurrent("move of a row out of this node's scopes"));
        }
        if may_have_closed_rows(now) {
            for (key, _) in &self.global {
                require_same_id(now, *key)?;
            }
        }
        Ok(())
    }

    /// Forgets the rows that were not held with the first so many `locks`.
    pub fn roll_back(&mut self, locks: usize) {
        while self.new.pop_if(|(_, it)| *it > locks).is_some() {}
        while self.global.pop_if(|(_, it)| *it > locks).is_some() {}
        while let Some((key, _)) = self.known.pop_if(|(_, it)| *it > locks) {
            if let Some(held) = self.tables.get_mut(&key.table) {
                held.rows.remove(&key.row);
            }
        }
        self.first_departed.take_if(|it| *it > locks);
    }
}

impl Transaction {
    /// To be called for a stored row once it is locked.
    pub(super) fn note_held_row(&self, key: RowKey) {
        let state = &mut *self.state.lock();
        if state.held_rows.has_scopes && state.pinned.is_none() {
            state.held_rows.new.push((key, state.locks.len()));
        }
    }

    /// The same for one that FOR UPDATE or its kin has locked.
    pub(super) fn note_claimed_row(&self, row: &LockedRow) {
        let key = row.table.key(row.id);
        self.note_held_row(key);
        if !row
            .version
            .seen()
            .is_ok_and(|it| it.scope() != Some(ScopeId::GLOBAL))
        {
            let state = &mut *self.state.lock();
            state.held_rows.global.push((key, state.locks.len()));
        }
    }

    /// The same for a parent that a foreign key has locked.
    pub(super) fn note_held_parent(&self, key: RowKey) {
        if key.row.is_born_in(ScopeId::GLOBAL) {
            let state = &mut *self.state.lock();
            state.held_rows.global.push((key, state.locks.len()));
        }
    }

    pub(super) fn require_no_departed_rows(&self) -> Result<()> {
        if self.start() == self.connection.0.state.lock().tick {
            return Ok(());
        }
        let held = std::mem::take(&mut self.state.lock().held_rows);
        held.require_none_departed(&self.database().store().snapshot())
    }

    /// To be called before a row of `table` is reported missing. It may be one that the transaction holds, and an
    /// application does not try again after a broken constraint.
    pub(super) fn require_held_rows_in(&self, table: Oid) -> Result<()> {
        let latest = self.latest();
        let mut state = self.state.lock();
        let began = state.first_sequence.unwrap_or_default();
        state.held_rows.look_in(&latest.stored, began);
        state.held_rows.require_none_departed(&latest.stored)?;
        drop(state);

        if may_have_closed_rows(&latest.stored)
            && let Some(log) = latest.writes.get(&table)
        {
            for write in log.lock().rows(None, latest.tick) {
                if !write.is_of_new_row() {
                    require_same_id(&latest.stored, RowKey::new(TableId(table), write.row))?;
                }
            }
        }
        Ok(())
    }
}

fn require_same_id(now: &Snapshot, key: RowKey) -> Result<()> {
    // A row that has been collected may have had a successor.
    let row = now.document(key).map_err(from_store)?;
    if row.successor(key).is_some() || !row.has_root() {
        return Err(concurrent("move of a row to its scope"));
    }
    Ok(())
}
