//! `siding.undo`, which takes back all that a transaction did, or fails.
//!
//! A value is taken back only if it is still that transaction's, or if another undo has put it back. So transactions can be
//! undone one after another, the latest first.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{ColumnId, HistoryEntry, Operation, RowId, RowKey, ScopeId, Version};
use siding_values::{Result, SqlState, error};

use super::records::{Ledger, Record};
use super::shortfalls::Shortfall;
use super::values::{Comparison, Reversal};
use super::work::Work;
use super::{Undo, quiet, table_of};
use crate::conflicts::transaction_id;
use crate::database::locks::{RowLock, Wait};
use crate::database::transaction::rows::SetColumns;
use crate::database::transaction::{Locked, LockedRow};
use crate::derive::undone;
use crate::errors::{from_store, is_of_row};
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Oid, Table};
use crate::schema::large;

/// Takes back entries, by what is known of the writes since.
struct Reverser<'u, 'a> {
    undo: &'u mut Undo<'a>,
    undoers: BTreeSet<Version>,
    follows_own_undo: bool,
    /// See [`Comparison::rewritten`].
    rewritten: BTreeMap<RowKey, Vec<usize>>,
    /// See [`Comparison::unknown`].
    unknown: BTreeSet<(RowKey, ColumnId)>,
}

impl Undo<'_> {
    /// `siding.undo`. Tells how many rows it has written.
    pub fn undo(mut self) -> Result<u64> {
        let transaction = self.transaction;
        let undelete = format!(
            "siding.undelete('{}') puts back the deleted rows, as far as it can, and changes nothing else.",
            transaction_id(transaction)
        );
        if self.ledger.has(undone::key_of_partial_undo(transaction))? {
            let error = error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the transaction cannot be undone exactly, since release 0.5.0 may have undone only a part of it"
            );
            return Err(error.with_hint(undelete));
        }

        // Its parts can reach a depot apart, and each is undone once.
        let (ledger, mut is_done_in) = (Ledger(self.by), BTreeMap::<ScopeId, bool>::new());
        let work = self.read_work(|scope| {
            if let Entry::Vacant(is_done) = is_done_in.entry(scope) {
                is_done.insert(ledger.has(undone::key(transaction, Some(scope)))?);
            }
            Ok(!is_done_in[&scope])
        })?;
        let scopes = BTreeSet::from_iter(work.entries.iter().map(|entry| Some(entry.scopes.0)));
        let has_deletes = (work.entries.iter()).any(|it| it.operation == Operation::Delete);
        let rows = self.reverse(work).map_err(|mut error| {
            if has_deletes
                && (is_of_row(&error) || error.state == SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE)
            {
                let hint = error.hint.take().map(|it| format!("{undelete} {it}"));
                error = error.with_hint(hint.unwrap_or(undelete));
            }
            error
        })?;
        if rows > 0 {
            for scope in scopes.into_iter().chain([None]) {
                self.ledger
                    .add(undone::key(transaction, scope), Record::Done)?;
            }
        }
        Ok(rows)
    }

    fn reverse(&mut self, mut work: Work) -> Result<u64> {
        if work.entries.is_empty() && !work.has_gap {
            return Ok(0);
        }
        let by = self.by;
        self.shortfalls.has_gap = work.has_gap;
        self.note_drops()?;
        self.note_replaced_columns(&work.entries)?;
        for position in work.positions {
            self.note_untraced_additions(position)?;
        }
        let undoers = undone::undoers(&by.latest().stored)?;
        let mut reverser = Reverser {
            follows_own_undo: self.ledger.has_own(),
            rewritten: self.find_rewrites(&undoers, &work.entries)?,
            unknown: quiet::unknown_values(&by.latest(), &work.entries)?,
            undoers,
            undo: self,
        };
        let checks = by.start_writing();
        let (rows, keys) = by.postponing_keys(|| reverser.take_back(&mut work.entries))?;
        let catalog = by.catalog();
        self.find_strays(&catalog, &work.entries)?;
        self.shortfalls.require_none(&catalog)?;
        for (table, index, row) in keys {
            by.reader.interrupt.check()?;
            self.check_key(&table, index, row)?;
        }
        by.check_constraints(checks)?;
        self.warn_of_awaited_attachments();
        Ok(rows)
    }

    /// Fails if another row has the key that `row` has got back.
    pub(super) fn check_key(&self, table: &Arc<Table>, index: Oid, row: RowId) -> Result<()> {
        if self.is_back_with_its_twins(table, index, row)? {
            self.list_violations();
            return Ok(());
        }
        self.by.check_key(table, Some(index), row)
    }

    /// Whether `row` has duplicates in a key that sets those aside, and this transaction has written them all.
    fn is_back_with_its_twins(&self, table: &Arc<Table>, index: Oid, row: RowId) -> Result<bool> {
        let is_its_key = table
            .set_aside_key()
            .is_some_and(|it| table.indexes[it].oid == index);
        let Some(mut duplicates) = is_its_key
            .then(|| Duplicates::new(&self.by.latest(), table))
            .flatten()
        else {
            return Ok(false);
        };
        let shown = duplicates.hider_of(row)?.unwrap_or(row);
        let hidden = duplicates.hidden_by(shown)?;
        let is_written = |it: &RowId| self.by.own_write(table, *it).is_some();
        Ok(!hidden.is_empty() && is_written(&shown) && hidden.iter().all(is_written))
    }

    fn note_untraced_additions(&mut self, position: u64) -> Result<()> {
        let (catalog, latest) = (self.by.catalog(), self.by.latest());
        let rows = latest.stored.untraced_additions(self.transaction, position);
        for key in rows.map_err(from_store)? {
            if let Some(table) = catalog.table(key.table.0)
                && self.present_id(&latest, table, key.row)?.is_some()
            {
                self.shortfalls.note(Shortfall::UntracedAddition, key);
            }
        }
        Ok(())
    }
}

impl Reverser<'_, '_> {
    fn take_back(&mut self, entries: &mut Vec<HistoryEntry>) -> Result<u64> {
        self.undo.lock_and_sort(entries)?;
        let (catalog, snapshot) = (self.undo.by.catalog(), self.undo.by.snapshot());
        let mut rows = 0;
        for entry in entries {
            self.undo.by.reader.interrupt.check()?;
            let Some(table) = table_of(&catalog, entry) else {
                self.undo
                    .shortfalls
                    .note(Shortfall::DroppedTable, entry.key);
                continue;
            };
            rows += u64::from(match entry.operation {
                Operation::Insert => self.delete_again(&snapshot, table, entry)?,
                Operation::Update => self.revert(&snapshot, table, entry)?,
                Operation::Delete => self.insert_again(table, entry)?,
                Operation::DeleteOfUnknownRow => {
                    self.undo.shortfalls.note(Shortfall::NeverHere, entry.key);
                    false
                }
                _ => false,
            });
        }
        Ok(rows)
    }

    fn insert_again(&mut self, table: &Arc<Table>, delete: &HistoryEntry) -> Result<bool> {
        let undo = &mut *self.undo;
        // This notes what the row lacks even if it is back, since the transaction may have inserted the only copy of that.
        let mut values = undo.deleted_values(table, delete)?;
        if undo.ledger.has(undone::key_of_restored(delete.key))? {
            if undo
                .present_id(&undo.by.latest(), table, delete.key.row)?
                .is_none()
            {
                undo.shortfalls.note(Shortfall::DeletedAgain, delete.key);
            }
            return Ok(false);
        }
        undo.fill_later_columns(table, delete, &mut values)?;
        if undo.shortfalls.has_row(delete.key) {
            // The undo fails, and a constraint that the gap breaks must not hide why.
            _ = undo.check_values(table, &mut values);
        } else {
            undo.check_values(table, &mut values)?;
        }
        undo.insert_again(table, delete, values)?;
        Ok(true)
    }

    fn compare<'r>(&'r self, row: &'r LockedRow, entry: &'r HistoryEntry) -> Comparison<'r> {
        Comparison {
            rewritten: self.rewritten.get(&entry.key).map_or(&[], Vec::as_slice),
            row,
            entry,
            is_restored: !row.id.is_same_row(entry.key.row),
            follows_own_undo: self.follows_own_undo,
            undoers: &self.undoers,
            unknown: &self.unknown,
        }
    }

    fn delete_again(
        &mut self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        insert: &HistoryEntry,
    ) -> Result<bool> {
        let Some(row) = self.lock(snapshot, table, insert, RowLock::Update)? else {
            return Ok(false);
        };
        let is_unchanged = self.compare(&row, insert).is_as_inserted()?;
        if is_unchanged {
            self.undo.by.delete(table, &row)?;
        }
        Ok(is_unchanged)
    }

    fn revert(
        &mut self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        update: &HistoryEntry,
    ) -> Result<bool> {
        let Some(row) = self.lock(snapshot, table, update, RowLock::NoKeyUpdate)? else {
            return Ok(false);
        };
        let record = undone::key_of_sums(update.transaction, update.key);
        if self.undo.ledger.has(record)? {
            return Ok(false);
        }
        let (mut values, mut replaced_sums) = (row.values.clone(), Vec::new());
        let (mut is_changed, mut has_changed_sum) = (false, false);
        for &(_, position) in &table.layout.cells {
            let is_sum = table.columns[position].has_been_sum();
            values[position] = match self.compare(&row, update).reversal(position)? {
                Reversal::Stays => continue,
                Reversal::Unknown(shortfall) => {
                    self.undo.shortfalls.note(shortfall, update.key);
                    continue;
                }
                Reversal::Add(total) => total,
                Reversal::Set(value) => {
                    replaced_sums.extend(is_sum.then_some(position));
                    value
                }
            };
            self.undo
                .check_domain(&table.columns[position], &values[position])?;
            is_changed = true;
            has_changed_sum |= is_sum;
        }
        if has_changed_sum {
            self.undo.ledger.add(record, Record::Done)?;
        }
        if is_changed {
            self.undo.awaited += values.iter().filter(|it| large::is_awaited(it)).count();
            let set = SetColumns {
                replaced: &replaced_sums,
                ..SetColumns::default()
            };
            (self.undo.by).update_columns(table, &row, &mut values, set, self.undo.context)?;
        }
        Ok(is_changed)
    }

    /// `None` if the row has been deleted since.
    fn lock(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        entry: &HistoryEntry,
        mode: RowLock,
    ) -> Result<Option<LockedRow>> {
        let Some(row) = self.undo.present_id(snapshot, table, entry.key.row)? else {
            return Ok(None);
        };
        Ok(
            match self
                .undo
                .by
                .lock_row(snapshot, table, row, mode, Wait::Block)?
            {
                Locked::Same(row) | Locked::Changed(row) => Some(row),
                Locked::Deleted | Locked::WrittenHere | Locked::Skipped => None,
            },
        )
    }
}
