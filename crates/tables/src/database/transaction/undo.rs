//! `siding.undo`: taking back what one transaction did, by ordinary writes that its entries in the history call for.
//!
//! A value is taken back only if it is still that transaction's, or if another undo has put it back. So transactions can be
//! undone one after another, the latest first. A deleted row is inserted anew, since nothing undoes a delete.
//!
//! An undo is exact, or it fails. Only the rows of a [mass delete](is_mass_delete) come back whatever is amiss.

mod late_updates;
mod migrations;
mod parents;
mod quiet;
mod rewrites;
mod shortfalls;
mod values;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use siding_store::{
    Attempt, ColumnId, HistoryEntry, HistorySearch, Location, MassDelete, Operation, RowId, RowKey,
    ScopeId, Store, Version, WriteSet,
};
use siding_values::{Context, Error, Numeric, Result, Value, cell, error};

use self::shortfalls::{Shortfall, Shortfalls};
use self::values::{Comparison, Reversal};
use super::rows::SetColumns;
use super::shared_copies::has_other_depot;
use super::{Locked, LockedRow, Transaction};
use crate::conflicts::{late_deletes, transaction_id};
use crate::database::locks::{RowLock, Subject, TableLock, Wait};
use crate::database::upkeep::late_default;
use crate::derive::undone;
use crate::errors::from_store;
use crate::read::locator::Locator;
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Catalog, Oid, ScopeRule, Table};
use crate::schema::{large, scopes};

/// One transaction that is being undone.
struct Undo<'a> {
    by: &'a Transaction,
    context: &'a dyn Context,
    undoers: BTreeSet<Version>,
    follows_own_undo: bool,
    /// See [`Comparison::rewritten`].
    rewritten: BTreeMap<RowKey, Vec<usize>>,
    /// See [`Comparison::unknown`].
    unknown: BTreeSet<(RowKey, ColumnId)>,
    /// The rows that it has deleted, and so has a transaction that is not undone.
    other_deletes: BTreeMap<RowKey, Version>,
    shortfalls: Shortfalls,
    /// How many attachments have come back without their bytes.
    awaited: usize,
}

/// What an undo leaves in the depots' scope.
#[derive(Clone)]
pub(super) enum Record {
    Done,
    RestoredAs(RowKey),
    /// So much of a tally has come back with its row.
    Amount(Numeric),
    /// This other transaction has deleted that row too.
    OtherDelete(RowKey, Version),
}

/// What the history has of a transaction, in the scopes where it has not been undone.
#[derive(Default)]
struct Work {
    entries: Vec<HistoryEntry>,
    /// Those of the changes that brought it.
    positions: BTreeSet<u64>,
    has_gap: bool,
    /// Whether it has entries that an earlier undo may not have known.
    is_remainder: bool,
    other_deletes: BTreeMap<RowKey, Version>,
}

impl Transaction {
    /// `siding.undo`. Tells how many rows it has written.
    pub fn undo(&self, transaction: Version, context: &dyn Context) -> Result<u64> {
        self.hold_schema()?;
        self.note_attempt(Attempt::Rows);
        // The sessions of one depot share its right.
        self.acquire(Subject::Row(undone::lock()), RowLock::Update, Wait::Block)?;
        let mut work = self.work_to_undo(transaction)?;
        let scopes = BTreeSet::from_iter(work.entries.iter().map(|entry| Some(entry.scopes.0)));

        let is_mass_delete = work.is_remainder || is_mass_delete(&work.entries);
        let is_unknown = |it: &HistoryEntry| {
            it.operation == Operation::DeleteOfUnknownRow
                || (it.operation == Operation::Update && it.is_partial)
        };
        let leaves_remainder =
            is_mass_delete && (work.has_gap || work.entries.iter().any(is_unknown));
        let follows_own_undo = !self.state.lock().undone.is_empty();
        let mut undo = Undo {
            follows_own_undo,
            by: self,
            context,
            // Or it would take back again what the undo of that earlier undo has put back.
            undoers: match work.is_remainder {
                true => BTreeSet::new(),
                false => undone::undoers(&self.latest().stored)?,
            },
            shortfalls: Shortfalls::new(is_mass_delete, work.has_gap),
            awaited: 0,
            other_deletes: work.other_deletes,
            rewritten: BTreeMap::new(),
            unknown: quiet::unknown_values(&self.latest(), &work.entries)?,
        };
        undo.find_rewrites(transaction, &work.entries)?;
        undo.note_replaced_columns(&work.entries)?;
        for position in work.positions {
            undo.note_untraced_additions(transaction, position)?;
        }
        let checks = self.start_writing();
        let (rows, keys) =
            self.postponing_keys(|| undo.take_back(&mut work.entries, work.has_gap))?;
        let catalog = self.catalog();
        let strays = undo.find_strays(&catalog, &work.entries)?;
        let mut shortfalls = undo.shortfalls;
        for (table, index, row) in keys {
            self.reader.interrupt.check()?;
            if self.is_back_with_its_twins(&table, index, row)? {
                self.state.lock().keeps_notes = true;
            } else {
                shortfalls.judge(self.check_key(&table, Some(index), row))?;
            }
        }
        if is_mass_delete {
            self.judge_checks(checks, |check| shortfalls.judge(check))?;
        }
        // As after a merge, the notes have the rows listed.
        self.state.lock().keeps_notes |= shortfalls.has_violation();
        let mut warnings = shortfalls.into_warnings(&catalog)?;
        if leaves_remainder
            && let Some(first) = warnings.first_mut()
            && has_other_depot(&self.latest().stored, self.database().store().node())?
        {
            first.push_str(
                "; another full depot may know more of the rows, so run the same undo there",
            );
        }
        self.check_constraints(checks)?;
        for (link, child, parent) in strays {
            self.leave_listed(link, child, parent)?;
        }

        self.state.lock().warnings.extend(warnings);
        if rows > 0 {
            for scope in scopes.into_iter().chain([None]) {
                self.record_undone(undone::key(transaction, scope), Record::Done)?;
            }
            if leaves_remainder {
                self.record_undone(undone::key_of_remainder(transaction), Record::Done)?;
            }
        }
        Ok(rows)
    }

    /// Whether `row` has duplicates in a key that sets those aside, and this transaction has written them all.
    fn is_back_with_its_twins(&self, table: &Arc<Table>, index: Oid, row: RowId) -> Result<bool> {
        let is_its_key = table
            .set_aside_key()
            .is_some_and(|it| table.indexes[it].oid == index);
        let Some(mut duplicates) = is_its_key
            .then(|| Duplicates::new(&self.latest(), table))
            .flatten()
        else {
            return Ok(false);
        };
        let shown = duplicates.hider_of(row)?.unwrap_or(row);
        let hidden = duplicates.hidden_by(shown)?;
        let is_written = |it: &RowId| self.own_write(table, *it).is_some();
        Ok(!hidden.is_empty() && is_written(&shown) && hidden.iter().all(is_written))
    }

    fn record_undone(&self, key: RowKey, record: Record) -> Result<()> {
        if !self.has_undone(key)? {
            let tick = self.connection.0.take_tick(0);
            self.state.lock().undone.insert(key, (tick, record));
        }
        Ok(())
    }

    /// What the commit is to record. A row that has come back gets another id if the transaction has moved it since.
    pub(super) fn records_of_undo(&self, latest: &Snapshot) -> Result<Vec<(RowKey, Record)>> {
        let state = self.state.lock();
        let mut records = Vec::from_iter(state.undone.iter().map(|(key, it)| (*key, it.1.clone())));
        drop(state);
        let (catalog, mut locator) = (latest.catalog(), None);
        for (_, record) in &mut records {
            if let Record::RestoredAs(key) = record
                && let Some(table) = catalog.table(key.table.0)
                && latest.version(table, key.row)?.is_some()
            {
                let locator = locator
                    .get_or_insert_with(|| Locator::new(catalog, latest, Default::default()));
                // If the row has no place, it is for the commit to say so.
                let location = locator.under(table, key.row).ok();
                *key = location.and_then(|it| it.parent).unwrap_or(*key);
            }
        }
        Ok(records)
    }

    fn has_undone(&self, record: RowKey) -> Result<bool> {
        let is_own = self.state.lock().undone.contains_key(&record);
        Ok(is_own || undone::has(&self.latest().stored, record)?)
    }

    /// The id under which an undo has put the deleted `row` back.
    fn restored_as(&self, row: RowKey) -> Result<Option<RowId>> {
        let record = undone::key_of_restored(row);
        if let Some((_, Record::RestoredAs(new))) = self.state.lock().undone.get(&record) {
            return Ok(Some(new.row));
        }
        undone::restored_as(&self.latest().stored, row)
    }

    fn work_to_undo(&self, transaction: Version) -> Result<Work> {
        let search = HistorySearch {
            row: None,
            transaction: Some(transaction),
            wants_inserted_values: true,
        };
        let mut history = self.latest().stored.history(search).map_err(from_store)?;
        let mut work = Work::default();
        let has_remainder = self.has_undone(undone::key_of_remainder(transaction))?;
        let mut is_done_in = BTreeMap::<ScopeId, bool>::new();
        while let Some((entry, applied)) = history.advance().map_err(from_store)? {
            self.reader.interrupt.check()?;
            let scope = entry.scopes.0;
            if let Entry::Vacant(is_done) = is_done_in.entry(scope) {
                is_done.insert(self.has_undone(undone::key(transaction, Some(scope)))?);
            }
            if !is_done_in[&scope] {
                work.has_gap |= !applied.is_whole;
                work.positions.insert(applied.position);
                work.entries.push(entry);
            } else if has_remainder
                && entry.operation != Operation::Insert
                && !self.has_undone(undone::key_of_restored(entry.key))?
            {
                work.has_gap |= !applied.is_whole;
                work.is_remainder = true;
                work.entries.push(entry);
            }
        }
        if is_done_in.is_empty() && !self.has_undone(undone::key(transaction, None))? {
            return Err(unknown_transaction(&transaction_id(transaction)));
        }
        // A row that another node has deleted too is for the later of the two to put back.
        let is_delete = |it: &mut HistoryEntry| {
            matches!(it.operation, Operation::Delete | Operation::RepeatedDelete)
        };
        let deleted = work.entries.extract_if(.., is_delete).map(|it| it.key);
        let deletes = (self.latest().stored.last_deletes(deleted)).map_err(from_store)?;
        for delete in deletes {
            if delete.entry.transaction != transaction {
                continue;
            }
            for other in delete.earlier {
                if !self.has_undone(undone::key(other, None))? {
                    work.other_deletes.insert(delete.entry.key, other);
                }
            }
            work.entries.push(delete.entry);
        }
        Ok(work)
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

/// Whether a transaction has deleted many rows, or has deleted several and updated none.
fn is_mass_delete(entries: &[HistoryEntry]) -> bool {
    let is_delete = |it: &&HistoryEntry| {
        matches!(
            it.operation,
            Operation::Delete | Operation::DeleteOfUnknownRow
        )
    };
    let deletes = entries.iter().filter(is_delete).count();
    deletes as u64 >= MassDelete::ROWS_MIN
        || (deletes > 1 && entries.iter().all(|it| it.operation != Operation::Update))
}

impl Undo<'_> {
    fn note_untraced_additions(&mut self, transaction: Version, position: u64) -> Result<()> {
        let (catalog, latest) = (self.by.catalog(), self.by.latest());
        let rows = latest.stored.untraced_additions(transaction, position);
        for key in rows.map_err(from_store)? {
            if let Some(table) = catalog.table(key.table.0)
                && self.present_id(&latest, table, key.row)?.is_some()
            {
                self.shortfalls.note(Shortfall::UntracedAddition, key);
            }
        }
        Ok(())
    }

    fn take_back(&mut self, entries: &mut Vec<HistoryEntry>, has_gap: bool) -> Result<u64> {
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

        let (catalog, snapshot) = (self.by.catalog(), self.by.snapshot());
        let table_of =
            |it: &HistoryEntry| catalog.table(it.key.table.0).filter(|it| !it.is_local());
        let loses_values = |it: &HistoryEntry| match it.operation {
            Operation::Delete => table_of(it).is_none(),
            Operation::Update => drops_values(&catalog, it),
            other => other == Operation::DeleteOfUnknownRow,
        };
        let keeps_copies = has_gap || entries.iter().any(loses_values);
        let refilled = refilled_tables(&catalog, entries);
        let mut rows = 0;
        for entry in entries {
            self.by.reader.interrupt.check()?;
            let Some(table) = table_of(entry) else {
                self.shortfalls.note(Shortfall::DroppedTable, entry.key);
                continue;
            };
            rows += u64::from(match entry.operation {
                Operation::Insert if keeps_copies && !refilled.contains(&entry.key.table.0) => {
                    self.shortfalls.note(Shortfall::PossibleCopy, entry.key);
                    false
                }
                Operation::Insert => self.delete_again(&snapshot, table, entry)?,
                Operation::Update => self.revert(&snapshot, table, entry)?,
                Operation::Delete => self.insert_again(table, entry)?,
                Operation::DeleteOfUnknownRow => {
                    self.shortfalls.note(Shortfall::NeverHere, entry.key);
                    false
                }
                _ => false,
            });
        }
        if self.awaited > 0 {
            self.by.state.lock().warnings.push(format!(
                "this depot lacks the bytes of {} attachments, which can be read once a node that has them has synced",
                self.awaited
            ));
        }
        Ok(rows)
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
        let record = undone::key_of_sums(update.transaction, update.key);
        if self.by.has_undone(record)? {
            return Ok(false);
        }
        let (mut values, mut replaced_sums) = (row.values.clone(), Vec::new());
        let (mut is_changed, mut has_changed_sum) = (false, false);
        for &(_, position) in &table.layout.cells {
            let is_sum = table.columns[position].has_been_sum();
            values[position] = match self.compare(&row, update).reversal(position)? {
                Reversal::Stays => continue,
                Reversal::Unknown(shortfall) => {
                    self.shortfalls.note(shortfall, update.key);
                    continue;
                }
                Reversal::Add(total) => total,
                Reversal::Set(value) => {
                    replaced_sums.extend(is_sum.then_some(position));
                    value
                }
            };
            self.check_domain(&table.columns[position], &values[position])?;
            is_changed = true;
            has_changed_sum |= is_sum;
        }
        if has_changed_sum {
            self.by.record_undone(record, Record::Done)?;
        }
        if is_changed {
            self.awaited += values.iter().filter(|it| large::is_awaited(it)).count();
            let set = SetColumns {
                replaced: &replaced_sums,
                ..SetColumns::default()
            };
            (self.by).update_columns(table, &row, &mut values, set, self.context)?;
        }
        Ok(is_changed)
    }

    fn insert_again(&mut self, table: &Arc<Table>, delete: &HistoryEntry) -> Result<bool> {
        let record = undone::key_of_restored(delete.key);
        if self.by.has_undone(record)? {
            return Ok(false);
        } else if delete.is_partial {
            self.shortfalls.note(Shortfall::NeverHere, delete.key);
        }
        let mut values = values::old_values(table, delete)?;
        for (value, column) in values.iter_mut().zip(&table.columns) {
            let old = std::mem::take(value);
            if column.generated.is_none() {
                match values::to_write(column, delete, old) {
                    Ok(old) => *value = old,
                    Err(shortfall) => self.shortfalls.note(shortfall, delete.key),
                }
            }
        }
        self.fill_later_columns(table, delete, &mut values)?;
        for (column, value) in table.columns.iter().zip(&values) {
            self.check_domain(column, value)?;
        }
        self.awaited += values.iter().filter(|it| large::is_awaited(it)).count();
        let checked = self.by.complete(table, None, &mut values, self.context);
        self.shortfalls.judge(checked)?;
        let location = self.location_of_stray(table, &values, delete)?;
        self.by.state.lock().rescoping.restores_global_row = delete.scopes.1 == ScopeId::GLOBAL;
        let row = (self.by).insert_completed(table, &mut values, location, self.context);
        self.by.state.lock().rescoping.restores_global_row = false;
        let row = row?;
        self.restore_late_cells(table, row, delete)?;
        self.dismiss_applied_updates(table, delete)?;
        self.by.restore_marks(table, (row, &values), delete)?;
        self.by
            .record_undone(record, Record::RestoredAs(table.key(row)))?;
        if let Some(other) = self.other_deletes.get(&delete.key) {
            let record = Record::OtherDelete(delete.key, *other);
            self.by
                .record_undone(late_deletes::key_of(delete.key, *other), record)?;
        }
        Ok(true)
    }

    /// Gives a deleted row the volatile defaults of the columns that have been added since, as a late row gets them.
    fn fill_later_columns(
        &mut self,
        table: &Table,
        delete: &HistoryEntry,
        values: &mut [Value],
    ) -> Result<()> {
        for (value, column) in values.iter_mut().zip(&table.columns) {
            let has_value =
                |cell| (delete.values.iter()).any(|it| it.column == cell && it.old.is_some());
            if let Some(fill) = column.storage.fill()
                && !has_value(column.storage.cell)
                && let Some(interpreter) = &self.by.reader.interpreter
            {
                // It is of the column's first type.
                let default = late_default(&self.by.latest(), &**interpreter, column, fill);
                match default.and_then(|it| column.try_read(&cell::to_vec(&it))) {
                    Ok(default) => *value = default,
                    Err(_) => self.shortfalls.note(Shortfall::FailedDefault, delete.key),
                }
            }
        }
        Ok(())
    }

    /// Where a deleted row goes if it has no scope or parent to go by, or was kept private.
    fn location_of_stray(
        &self,
        table: &Arc<Table>,
        values: &[Value],
        delete: &HistoryEntry,
    ) -> Result<Option<Location>> {
        let mut scope = delete.scopes.1;
        let was_private = scopes::may_have_private_rows(table)
            && scope != ScopeId::GLOBAL
            && (delete.values.iter()).any(|it| it.column == scopes::private_mark());
        let is_stray = match table.scope {
            _ if scopes::has_null_scope(table, values) => was_private,
            ScopeRule::Column(position) => values.get(position).is_some_and(Value::is_null),
            ScopeRule::Parent(_) => self.by.likely_scope(table, values)?.is_none(),
            ScopeRule::Global => was_private,
            ScopeRule::Depots | ScopeRule::Local => false,
        };
        if !is_stray {
            return Ok(None);
        } else if scope == ScopeId::GLOBAL {
            // Its table has been given a rule since, and not every node may have it.
            scope = ScopeId::DEPOTS;
        }
        let catalog = self.by.catalog();
        let link = scopes::key_for(table, values).and_then(|key| catalog.link(key));
        Ok(Some(link.map_or(Location::of(scope), |link| {
            link.under_nobody(scope)
        })))
    }

    /// `None` if it is deleted.
    fn present_id(&self, snapshot: &Snapshot, table: &Table, row: RowId) -> Result<Option<RowId>> {
        late_deletes::present_id(snapshot, table, row, |key| self.by.restored_as(key))
    }

    /// `None` if the row has been deleted since.
    fn lock(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        entry: &HistoryEntry,
        mode: RowLock,
    ) -> Result<Option<LockedRow>> {
        let Some(row) = self.present_id(snapshot, table, entry.key.row)? else {
            return Ok(None);
        };
        Ok(
            match self.by.lock_row(snapshot, table, row, mode, Wait::Block)? {
                Locked::Same(row) | Locked::Changed(row) => Some(row),
                Locked::Deleted | Locked::WrittenHere | Locked::Skipped => None,
            },
        )
    }
}

/// Whether an update is the drop of a column in which its row had a value.
fn drops_values(catalog: &Catalog, update: &HistoryEntry) -> bool {
    let mut erased = update
        .values
        .iter()
        .filter(|it| it.old.is_some() && it.new.is_none());
    erased.any(|it| {
        let mut columns = catalog.columns_ever(update.key.table.0);
        columns.any(|(column, is_dropped)| is_dropped && column.storage.cell == it.column)
    })
}

/// The tables in which a transaction has both deleted and inserted, and those whose inserted rows may descend from theirs.
fn refilled_tables(catalog: &Catalog, entries: &[HistoryEntry]) -> BTreeSet<Oid> {
    let [inserted, deleted] = [Operation::Insert, Operation::Delete].map(|operation| {
        let entries = entries.iter().filter(|it| it.operation == operation);
        BTreeSet::from_iter(entries.map(|it| it.key.table.0))
    });
    let mut refilled = &inserted & &deleted;
    loop {
        let has_parent = |table: &&Arc<Table>| {
            let parents = table.foreign_keys().map(|(_, key)| key.parent);
            parents
                .chain(scopes::parent_tables(table))
                .any(|it| refilled.contains(&it))
        };
        let mut others = inserted
            .difference(&refilled)
            .filter_map(|it| catalog.table(*it));
        let Some(child) = others.find(has_parent) else {
            return refilled;
        };
        refilled.insert(child.oid);
    }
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

/// Adds a transaction's `records` of what it has undone to its commit.
///
/// Another depot must not show the undo without them. With no other depot they are for this one alone, and to wait for them after
/// its restore would be to wait for ever.
pub(super) fn write_records(
    store: &Store,
    mut records: impl Iterator<Item = (RowKey, Record)>,
    draft: &mut WriteSet,
) -> Result<()> {
    let writer = store.writers()[0];
    let mut write = |draft: &mut WriteSet| {
        records.try_for_each(|(key, record)| match record {
            Record::Done => undone::write((key, Value::Bool(true)), writer, draft),
            Record::RestoredAs(RowKey { row, .. }) => {
                undone::write((key, Value::Uuid(row.0.to_be_bytes())), writer, draft)
            }
            Record::Amount(amount) => undone::write((key, amount.into()), writer, draft),
            Record::OtherDelete(row, delete) => late_deletes::write(row, delete, draft),
        })
    };
    if has_other_depot(&store.snapshot(), store.node())? {
        write(draft)
    } else {
        draft.write_aside(ScopeId::DEPOTS, write)
    }
}
