//! `siding.undo`: taking back what one transaction did, by ordinary writes that its entries in the history call for.
//!
//! A value is taken back only if it is still that transaction's, or if another undo has put it back. So transactions can be
//! undone one after another, the latest first. A deleted row is inserted anew, since nothing undoes a delete.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{
    Attempt, BlobRef, CellValue, ColumnId, Document, HistoryEntry, HistorySearch, HistoryValue,
    Operation, RowKey, ScopeId, Version,
};
use siding_values::{Context, Error, Numeric, Result, Value, error};

use super::rows::SetColumns;
use super::{Locked, LockedRow, Transaction};
use crate::conflicts::transaction_id;
use crate::database::locks::{RowLock, Subject, TableLock, Wait};
use crate::derive::flaws::{self, Flaw};
use crate::derive::undone;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Oid, Table};
use crate::schema::large;
use crate::schema::late_defaults::FILLED_AT;
use crate::schema::layout::{Decoder, LazyRow, RowBuffers};
use crate::schema::row_version::{CellList, RowVersion, push_change};
use crate::schema::sums::{self, RecordedSum};

/// One transaction that is being undone.
struct Undo<'a> {
    by: &'a Transaction,
    context: &'a dyn Context,
    transaction: Version,
    undoers: BTreeSet<Version>,
    /// What the client is to be warned of, each with the number of rows.
    shortfalls: BTreeMap<Shortfall, u64>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Shortfall {
    NeverHere,
    DroppedTable,
    MissingBytes,
}

impl Shortfall {
    fn warning(self, rows: u64) -> String {
        let reason = match self {
            Self::NeverHere => {
                "had values that never reached this depot, and that are only in siding.history of the node which replaced them"
            }
            Self::DroppedTable => "are of a table that has been dropped, and stay as they are",
            Self::MissingBytes => "had a large value that this depot lacks, and have NULL for it",
        };
        format!("{rows} of the transaction's rows {reason}")
    }
}

impl Transaction {
    /// `siding.undo`. Tells how many rows it has written.
    pub fn undo(&self, transaction: Version, context: &dyn Context) -> Result<u64> {
        self.hold_schema()?;
        self.note_attempt(Attempt::Rows);
        // The sessions of one depot share its right.
        self.acquire(Subject::Row(undone::lock()), RowLock::Update, Wait::Block)?;
        let entries = self.entries_to_undo(transaction)?;
        let scopes = BTreeSet::from_iter(entries.iter().map(|entry| Some(entry.scopes.0)));

        let mut undo = Undo {
            by: self,
            context,
            transaction,
            undoers: undone::undoers(&self.latest().stored)?,
            shortfalls: BTreeMap::new(),
        };
        let checks = self.start_writing();
        let rows = self.checking_keys_afterwards(|| undo.take_back(entries))?;
        self.check_constraints(checks)?;

        let shortfalls = undo.shortfalls.into_iter();
        let warnings = shortfalls.map(|(shortfall, rows)| shortfall.warning(rows));
        self.state.lock().warnings.extend(warnings);
        if rows > 0 {
            for scope in scopes.into_iter().chain([None]) {
                self.record_undone(undone::key(transaction, scope))?;
            }
        }
        Ok(rows)
    }

    /// Tells whether the record is new.
    fn record_undone(&self, record: RowKey) -> Result<bool> {
        let is_new = !self.has_undone(record)?;
        if is_new {
            let tick = self.connection.0.take_tick(0);
            self.state.lock().undone.insert(record, tick);
        }
        Ok(is_new)
    }

    fn has_undone(&self, record: RowKey) -> Result<bool> {
        let is_own = self.state.lock().undone.contains_key(&record);
        Ok(is_own || undone::has(&self.latest().stored, record)?)
    }

    /// Those of the scopes in which the transaction has not been undone.
    fn entries_to_undo(&self, transaction: Version) -> Result<Vec<HistoryEntry>> {
        let search = HistorySearch {
            row: None,
            transaction: Some(transaction),
            wants_inserted_values: true,
        };
        let mut history = self.latest().stored.history(search).map_err(from_store)?;
        let (mut entries, mut is_whole) = (Vec::new(), true);
        let mut is_done_in = BTreeMap::<ScopeId, bool>::new();
        while let Some((entry, applied)) = history.advance().map_err(from_store)? {
            self.reader.interrupt.check()?;
            let scope = entry.scopes.0;
            if let Entry::Vacant(is_done) = is_done_in.entry(scope) {
                is_done.insert(self.has_undone(undone::key(transaction, Some(scope)))?);
            }
            if !is_done_in[&scope] {
                is_whole &= applied.is_whole;
                entries.push(entry);
            }
        }
        if is_done_in.is_empty() && !self.has_undone(undone::key(transaction, None))? {
            return Err(unknown_transaction(&transaction_id(transaction)));
        }
        // A row that another node has deleted too is for the later of the two to put back.
        let is_delete = |it: &mut HistoryEntry| {
            matches!(it.operation, Operation::Delete | Operation::RepeatedDelete)
        };
        let deleted = entries.extract_if(.., is_delete).map(|it| it.key);
        let deletes = (self.latest().stored.last_deletes(deleted)).map_err(from_store)?;
        entries.extend(
            deletes
                .into_iter()
                .filter(|it| it.transaction == transaction),
        );
        if !is_whole {
            let warning = "siding.history may lack some of the transaction's rows, which then stay as they are";
            self.state.lock().warnings.push(warning.to_owned());
        }
        Ok(entries)
    }
}

/// The error for an id that is not in the history.
pub fn unknown_transaction(id: &str) -> Error {
    let error = error!(
        UNDEFINED_OBJECT,
        "transaction \"{id}\" is not in this depot's history"
    );
    error.with_hint("The ids are in siding.history.transaction_id.")
}

impl Undo<'_> {
    fn take_back(&mut self, mut entries: Vec<HistoryEntry>) -> Result<u64> {
        let mut depths = BTreeMap::new();
        for table in BTreeSet::from_iter(entries.iter().map(|entry| entry.key.table.0)) {
            (self.by).lock_table(table, TableLock::RowExclusive, Wait::Block)?;
            depth_of(&self.by.catalog(), table, &mut depths);
        }
        // A row comes after the parent that it takes its scope from.
        entries.sort_by_key(|it| (it.operation, depths[&it.key.table.0], it.key));
        entries.dedup_by_key(|it| (it.operation, it.key));

        let (catalog, snapshot, mut rows) = (self.by.catalog(), self.by.snapshot(), 0);
        for entry in entries {
            self.by.reader.interrupt.check()?;
            let Some(table) = catalog.table(entry.key.table.0) else {
                self.note(Shortfall::DroppedTable);
                continue;
            };
            if entry.is_partial && entry.operation != Operation::LostUpdate {
                self.note(Shortfall::NeverHere);
            }
            rows += u64::from(match entry.operation {
                Operation::Insert => self.delete_again(&snapshot, table, &entry)?,
                Operation::Update if !entry.is_partial => self.revert(&snapshot, table, &entry)?,
                Operation::Delete => self.insert_again(table, &entry)?,
                _ => false,
            });
        }
        Ok(rows)
    }

    fn note(&mut self, shortfall: Shortfall) {
        *self.shortfalls.entry(shortfall).or_default() += 1;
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
        let is_unchanged = self.columns_as_left(&row, insert)?.len() == table.layout.cells.len()
            && !has_listed_value(&row)?;
        if is_unchanged {
            self.by.delete(table, &row)?;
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
        let mut old = self.old_values(table, update)?;
        let (mut values, mut is_changed) = (row.values.clone(), false);
        let (as_left, mut replaced_sums) = (self.columns_as_left(&row, update)?, Vec::new());
        for &(cell, position) in &table.layout.cells {
            if !(update.values.iter()).any(|it| it.column == cell && it.old != it.new) {
                continue;
            } else if let Some(rest) = self.without_addition(&row, position, update)? {
                values[position] = rest;
                // A set is taken back by a set. After an overflow, an addition would be only the step from the type's limit.
                let was_set = (row.version.seen()?.cell(cell))
                    .is_some_and(|it| it.version.transaction() == self.transaction);
                if was_set || !excess(&row, position)?.is_zero() {
                    replaced_sums.push(position);
                }
            } else if as_left.contains(&position) {
                values[position] = std::mem::take(&mut old[position]);
            } else {
                continue;
            }
            is_changed = true;
        }
        if is_changed {
            let set = SetColumns {
                replaced: &replaced_sums,
                ..SetColumns::default()
            };
            (self.by).update_columns(table, &row, &mut values, set, self.context)?;
        }
        Ok(is_changed)
    }

    /// What a sum is without the transaction's change of it. Later additions stay. `None` if it is no sum, or has been set since.
    fn without_addition(
        &self,
        row: &LockedRow,
        position: usize,
        update: &HistoryEntry,
    ) -> Result<Option<Value>> {
        let column = &row.table.columns[position];
        if !column.has_been_sum() {
            return Ok(None);
        }
        if self.has_later_set(&row.version.seen()?, column.storage.cell) {
            return Ok(None);
        }
        let old = decode(&row.table, update, |value| value.old.as_ref())?;
        let new = decode(&row.table, update, |value| value.new.as_ref())?;
        let [Some(old), Some(new), Some(now)] =
            [&old, &new, &row.values].map(|values| sums::finite(&values[position]))
        else {
            return Ok(None);
        };
        let recorded = (update.values.iter()).find(|it| it.column == column.storage.cell);
        let exact = |shown: Numeric, bytes: Option<&CellValue>| {
            shown.add(&bytes.map_or(Numeric::ZERO, |it| RecordedSum::excess(it)))
        };
        let old = exact(old, recorded.and_then(|it| it.old.as_ref()))?;
        let new = exact(new, recorded.and_then(|it| it.new.as_ref()))?;
        let now = now.add(&excess(row, position)?)?;
        sums::fit(now.add(&old.subtract(&new)?)?, &column.data_type).map(Some)
    }

    /// Whether the sum with its base in `cell` has been set since the transaction.
    fn has_later_set(&self, row: &Document, cell: ColumnId) -> bool {
        let insert = row.cell(ColumnId::LOCATION).map(|it| it.version);
        (row.cell(cell)).is_some_and(|base| {
            base.version.transaction() > self.transaction && Some(base.version) != insert
        })
    }

    fn insert_again(&mut self, table: &Arc<Table>, delete: &HistoryEntry) -> Result<bool> {
        if !self.by.record_undone(undone::key_of_restored(delete.key))? {
            return Ok(false);
        }
        let mut values = self.old_values(table, delete)?;
        self.by.insert(table, &mut values, self.context)?;
        Ok(true)
    }

    /// `None` if the row has been deleted since.
    fn lock(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        entry: &HistoryEntry,
        mode: RowLock,
    ) -> Result<Option<LockedRow>> {
        let row = entry.key.row;
        if snapshot.version(table, row)?.is_none() {
            return Ok(None);
        }
        Ok(
            match self.by.lock_row(snapshot, table, row, mode, Wait::Block)? {
                Locked::Same(row) | Locked::Changed(row) => Some(row),
                Locked::Deleted | Locked::WrittenHere | Locked::Skipped => None,
            },
        )
    }

    /// The positions of the columns that have not changed since the entry's transaction. Only the entry's own are sure to be right.
    fn columns_as_left(&self, row: &LockedRow, entry: &HistoryEntry) -> Result<Vec<usize>> {
        let (table, stored) = (&row.table, row.version.seen()?);
        let (mut written, mut positions) = (None, Vec::new());
        let is_its = |version: Version| {
            let mut sources = version.sources().map(Version::transaction);
            version.time == FILLED_AT || sources.any(|it| it == self.transaction)
        };
        for &(column, position) in &table.layout.cells {
            let version = stored.cell(column).map(|cell| cell.version);
            let is_undoers = |it: Version| !is_its(it) && self.undoers.contains(&it.transaction());
            let sum = table.columns[position].as_sum();
            let may_be_put_back = row.version.change(column).is_some()
                || version.is_some_and(is_undoers)
                || sum.is_some_and(|sum| sum.read(&stored).is_some())
                    && !self.has_later_set(&stored, column);
            let is_as_left = if may_be_put_back {
                if written.is_none() {
                    written = Some(decode(table, entry, |value| value.new.as_ref())?);
                }
                (written.as_ref())
                    .is_some_and(|it| it[position].is_identical(&row.values[position]))
            } else {
                version.is_none_or(is_its)
            };
            if is_as_left {
                positions.push(position);
            }
        }
        Ok(positions)
    }

    /// A row with the entry's old values, as its table reads them now.
    fn old_values(&mut self, table: &Arc<Table>, entry: &HistoryEntry) -> Result<Vec<Value>> {
        let old = |cell| {
            let value = entry.values.iter().find(|it| it.column == cell);
            value.and_then(|it| it.old.as_deref())
        };
        for column in &table.columns {
            let mut cells = column.storage.history.cells(column.oid);
            let fits = match old(column.storage.cell) {
                Some(bytes) => BlobRef::decode(bytes).is_some() || column.try_read(bytes).is_ok(),
                None => cells.all(|(former, _)| old(former).is_none()),
            };
            if !fits {
                let error = error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "column \"{}\" of relation \"{}\" has changed its type, and cannot take its old value",
                    column.name,
                    table.name
                );
                return Err(error.with_hint("Put the values of siding.history back with SQL."));
            }
        }
        let mut values = decode(table, entry, |value| value.old.as_ref())?;
        let mut lacks_bytes = false;
        for (value, column) in values.iter_mut().zip(&table.columns) {
            if column.generated.is_some() {
                *value = Value::Null;
            } else if matches!(value, Value::Large(large) if !large::is_local(large)) {
                (*value, lacks_bytes) = (Value::Null, true);
            }
        }
        if lacks_bytes {
            self.note(Shortfall::MissingBytes);
        }
        Ok(values)
    }
}

/// Whether the row has a late write that no column shows, and that its delete would erase.
fn has_listed_value(row: &LockedRow) -> Result<bool> {
    let (stored, mut buffers) = (row.version.seen()?, RowBuffers::default());
    let flaws = flaws::in_row(&mut LazyRow::new(&row.table, row.id, &stored, &mut buffers));
    Ok(flaws.into_iter().any(|it| matches!(it, Flaw::Retired(_))))
}

/// How far the true total of the sum at `position` is beyond the row's value.
fn excess(row: &LockedRow, position: usize) -> Result<Numeric> {
    let column = &row.table.columns[position];
    let is_replaced = CellList::SET.has(&row.version, column.storage.cell);
    match column.as_sum().filter(|_| !is_replaced) {
        Some(sum) => Ok(sum.excess(&row.version.seen()?)),
        None => Ok(Numeric::ZERO),
    }
}

/// The row that has one side of an entry's values, and no other cells.
fn decode(
    table: &Arc<Table>,
    entry: &HistoryEntry,
    side: fn(&HistoryValue) -> Option<&CellValue>,
) -> Result<Vec<Value>> {
    let mut cells = Vec::new();
    for value in &entry.values {
        if let Some(bytes) = side(value) {
            push_change(&mut cells, value.column, |out| out.extend_from_slice(bytes));
        }
    }
    let mut decoder = Decoder::all(table);
    decoder.make_lazy();
    decoder.row(entry.key.row, &RowVersion::default().changed(&mut cells))
}

/// How long the longest chain of foreign keys from a table is. A cycle ends where it closes.
fn depth_of(catalog: &Catalog, oid: Oid, depths: &mut BTreeMap<Oid, usize>) -> usize {
    if let Some(depth) = depths.get(&oid) {
        return *depth;
    }
    depths.insert(oid, 0);
    let mut depth = 0;
    for (_, key) in catalog.table(oid).iter().flat_map(|it| it.foreign_keys()) {
        depth = depth.max(1 + depth_of(catalog, key.parent, depths));
    }
    depths.insert(oid, depth);
    depth
}
