//! A transaction's locks on tables, rows and advisory keys.

use std::sync::Arc;

use siding_store::{RowId, ScopeSet};
use siding_values::{Result, Value, bail};

use super::rows::Change;
use super::twins::differs_only_by_notes;
use super::{Isolation, Transaction};
use crate::database::locks::{AdvisoryKey, Grant, Mode, RowLock, Subject, TableLock, Target, Wait};
use crate::database::past_locks;
use crate::errors::{concurrent, schema_moved};
use crate::read::snapshot::{Lockout, Snapshot};
use crate::read::writes::{Tick, Write};
use crate::schema::catalog::{Oid, Table, identity};
use crate::schema::layout::{CellSource, Decoder};
use crate::schema::row_version::RowVersion;

/// Other locks are on things that take memory of their own, and so have a limit already.
const ADVISORY_LOCKS_MAX: usize = 200_000;

/// What [`Transaction::lock_row`] found.
#[derive(Debug)]
pub enum Locked {
    /// The row is as the snapshot shows it.
    Same(LockedRow),
    /// Another session has changed it since, so the statement's conditions must be checked again. Only in READ COMMITTED.
    Changed(LockedRow),
    /// Another transaction deleted it. Only in READ COMMITTED.
    Deleted,
    /// This transaction has updated or deleted it, or inserted it, since the snapshot.
    WrittenHere,
    Skipped,
}

/// A row whose lock is held. A merge may still change the row, and then the two writes merge.
#[derive(Clone, Debug)]
pub struct LockedRow {
    pub id: RowId,
    /// Every column. Large values may be [lazy](Value::is_lazy).
    pub values: Vec<Value>,
    pub(super) table: Arc<Table>,
    pub(super) version: RowVersion,
    /// The transaction's own write that `version` is from.
    pub(super) tick: Option<Tick>,
}

impl LockedRow {
    pub(super) fn new(
        table: &Arc<Table>,
        id: RowId,
        version: RowVersion,
        tick: Option<Tick>,
    ) -> Result<Self> {
        let mut decoder = Decoder::all(table);
        decoder.make_lazy();
        let mut values = decoder.row(id, &version)?;
        let raced = table.raced_columns(0..table.columns.len());
        table.hide_stale_values(&raced, (id, &version), &mut values)?;
        Ok(Self {
            id,
            values,
            table: Arc::clone(table),
            version,
            tick,
        })
    }

    /// Whether the column at `position` is a sum or ever was.
    pub fn is_sum(&self, position: usize) -> bool {
        self.table.layout.sums.contains(&position)
    }

    /// The version that an older snapshot shows, which will do for KEY SHARE as long as the keys are the same.
    fn as_seen_by(&self, snapshot: &Snapshot) -> Result<Option<Self>> {
        let Some(version) = snapshot.version(&self.table, self.id)? else {
            return Ok(None);
        };
        let seen = Self::new(&self.table, self.id, version, None)?;
        let change = Change {
            table: &self.table,
            row: self.id,
            old: Some(&seen.values),
            new: Some(&self.values),
        };
        Ok((!change.touches_key()).then_some(seen))
    }

    /// Fails if the row, as `latest` has it, holds a value that the statement's version of the table cannot read.
    fn require_fit(&self, latest: &Snapshot) -> Result<()> {
        if !latest.fits(&self.table) {
            return Err(schema_moved());
        }
        for position in latest.columns_with_new_labels(&self.table) {
            let column = &self.table.columns[position];
            let bytes = self.version.cell_value(column.storage.cell)?;
            if self.values[position].is_null()
                && bytes.is_some_and(|it| column.try_read(&it).is_err())
            {
                return Err(concurrent("change of a type"));
            }
        }
        Ok(())
    }

    /// Fails unless the values are at the positions that `table` has for them.
    pub(super) fn require_layout_of(&self, table: &Table) -> Result<()> {
        if self.table.extends(table) && table.extends(&self.table) {
            Ok(())
        } else {
            Err(schema_moved())
        }
    }
}

impl Transaction {
    /// Takes a lock until the transaction ends or is rolled back past this point. False if it would have had to wait.
    pub(super) fn acquire(
        &self,
        target: impl Into<Target>,
        mode: impl Into<Mode>,
        wait: Wait,
    ) -> Result<bool> {
        let (target, mode) = (target.into(), mode.into());
        let grant = self.request(target, mode, wait)?;
        if grant == Grant::New {
            self.state.lock().locks.push((target, mode.bit));
        }
        Ok(grant != Grant::Refused)
    }

    fn request(&self, target: Target, mode: Mode, wait: Wait) -> Result<Grant> {
        let interrupt = (wait == Wait::Block).then_some(&*self.reader.interrupt);
        self.database()
            .locks
            .acquire(self.connection.0.id, target, mode, interrupt)
    }

    pub(super) fn locks_held(&self) -> usize {
        self.state.lock().locks.len()
    }

    pub(super) fn release_locks_from(&self, place: usize) {
        let mut state = self.state.lock();
        state.exclusive.retain(|(_, held_at)| *held_at < place);
        let mut lockouts = self.reader.lockouts.lock();
        while lockouts.pop_if(|it| it.place >= place).is_some() {}
        drop(lockouts);
        while state.locks.len() > place
            && let Some((target, bit)) = state.locks.pop()
        {
            self.database()
                .locks
                .release(self.connection.0.id, target, bit);
        }
    }

    /// Locks a table, view or sequence until the transaction ends.
    pub fn lock_table(&self, relation: Oid, mode: TableLock, wait: Wait) -> Result<()> {
        if identity::is_temporary(relation) {
            return Ok(());
        }
        let place = self.locks_held();
        if !self.acquire(Subject::Relation(relation), mode, wait)? {
            let catalog = self.catalog();
            let name = catalog
                .relation(relation)
                .map_or("", |relation| relation.name());
            bail!(
                LOCK_NOT_AVAILABLE,
                "could not obtain lock on relation \"{name}\""
            );
        }
        self.catch_up_with_table(relation);
        if mode >= TableLock::Exclusive && self.locks_held() > place {
            self.state.lock().exclusive.push((relation, place));
        }
        if mode >= TableLock::Share && self.locks_held() > place {
            if !self.reader.has_locked_writers_out() {
                self.catch_up_with_merges();
            }
            let since = self.stored();
            let lockout = Lockout {
                table: relation,
                place,
                since,
            };
            self.reader.lockouts.lock().push(lockout);
        }
        if mode >= TableLock::RowExclusive && self.state.lock().first_checked.is_none() {
            // A constraint that is merged from now on may be one that the statement does not know.
            self.latest();
        }
        self.choose_schema(Some(relation), mode);
        self.require_same_definition(relation, mode)
    }

    /// Locks a relation for a statement that is only being prepared, and so does not count as using it yet.
    pub fn reserve_table(&self, relation: Oid, mode: TableLock) -> Result<()> {
        debug_assert!(mode < TableLock::Share, "stronger locks must be recorded");
        if !identity::is_temporary(relation) {
            self.acquire(Subject::Relation(relation), mode, Wait::Block)?;
        }
        Ok(())
    }

    /// Whether no other transaction can lock or write a row of the table.
    pub(super) fn is_private(&self, table: &Table) -> bool {
        table.is_temporary()
            || self
                .state
                .lock()
                .exclusive
                .iter()
                .any(|(oid, _)| *oid == table.oid)
    }

    /// Takes an advisory lock, for the session or else for the transaction. False if it was skipped.
    pub fn lock_advisory(
        &self,
        key: AdvisoryKey,
        shared: bool,
        for_session: bool,
        wait: Wait,
    ) -> Result<bool> {
        let (target, mode) = (
            Target::from(Subject::Advisory(key)),
            Mode::advisory(key, shared, for_session),
        );
        let of_transaction = self.state.lock().advisory_locks;
        if of_transaction + self.connection.0.state.lock().advisory.len() >= ADVISORY_LOCKS_MAX {
            bail!(
                OUT_OF_MEMORY,
                "a session can hold at most {ADVISORY_LOCKS_MAX} advisory locks"
            );
        } else if !for_session {
            let before = self.locks_held();
            let is_granted = self.acquire(target, mode, wait)?;
            let taken = self.locks_held() - before;
            self.state.lock().advisory_locks += taken;
            return Ok(is_granted);
        }
        let is_granted = self.request(target, mode, wait)? != Grant::Refused;
        if is_granted {
            *self
                .connection
                .0
                .state
                .lock()
                .advisory
                .entry((key, shared))
                .or_default() += 1;
        }
        Ok(is_granted)
    }

    /// Locks a row that `snapshot` or [`Self::find_conflict`] showed.
    pub fn lock_row(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        row: RowId,
        mode: RowLock,
        wait: Wait,
    ) -> Result<Locked> {
        let own = self.own_write(table, row);
        if own
            .as_ref()
            .is_some_and(|write| write.tick >= snapshot.tick || write.deleted)
        {
            return Ok(Locked::WrittenHere);
        }
        let is_new = own.as_ref().is_some_and(|write| write.is_of_new_row());
        // FOR KEY SHARE waits only for a writer whose lock covers the key. What that writes counts as a change of the key.
        let is_held = is_new
            || self.is_private(table)
            || (mode == RowLock::KeyShare && self.acquire(Subject::Row(row), mode, Wait::Skip)?);
        if !is_held && !self.acquire(Subject::Row(row), mode, wait)? {
            if wait == Wait::Fail {
                bail!(
                    LOCK_NOT_AVAILABLE,
                    "could not obtain lock on row in relation \"{}\"",
                    table.name
                );
            }
            return Ok(Locked::Skipped);
        }
        if mode == RowLock::NoKeyUpdate && !is_new {
            self.note_row_lock_in(snapshot, table.oid);
        }
        if let Some(write) = own {
            return self.lock_written_row(snapshot, table, &write);
        }

        let (latest, is_repeatable) = (self.latest(), self.isolation() != Isolation::ReadCommitted);
        let version = if is_repeatable {
            latest.version(table, row)?
        } else {
            self.version_to_lock((snapshot, &latest), table, row)?
        };
        let Some(version) = version else {
            return if !latest.fits(table) {
                Err(schema_moved())
            } else if is_repeatable {
                Err(concurrent("delete"))
            } else if latest.has_successor(table, row)? {
                // To pass the row over, as if it were deleted, would be a wrong answer.
                Err(concurrent("move of a row to its scope"))
            } else {
                Ok(Locked::Deleted)
            };
        };
        let mut is_same = latest.stored.sequence() == snapshot.stored.sequence();
        if !is_same && let Some(seen) = snapshot.version(table, row)? {
            is_same = seen.base == version.base
                || (is_repeatable && differs_only_by_notes(&seen.seen()?, &version.seen()?));
        }
        // Only a tablet's ordinary transactions can pass a held batch.
        if *latest.stored.holdings() != ScopeSet::Everything && table.is_replicated() {
            let seen = version.seen()?;
            let locked_cells = &mut self.state.lock().locked_cells;
            for cell in seen.cells() {
                locked_cells.insert(cell.scope, cell.place);
            }
        }
        let locked = LockedRow::new(table, row, version, None)?;
        if !is_same {
            locked.require_fit(&latest)?;
        }
        let is_touched = || {
            self.state
                .lock()
                .watcher
                .as_ref()
                .is_some_and(|watcher| watcher.has_missed(row))
        };
        // A statement that meets a row again, as a join may, must not go back to the snapshot's version.
        let was_followed = || {
            let followed_at = self.state.lock().followed_rows.get(&row).copied();
            followed_at.is_some_and(|it| it > snapshot.stored.sequence())
        };
        let was_held_for_update = || {
            let past_locks = self.database().past_locks.lock();
            past_locks.may_have_been_held_since(row, snapshot.stored.sequence())
        };
        match is_repeatable {
            false if is_same => Ok(Locked::Same(locked)),
            false
                if mode == RowLock::KeyShare
                    && is_held
                    && !was_followed()
                    && !was_held_for_update() =>
            {
                Ok(match locked.as_seen_by(snapshot)? {
                    Some(seen) => Locked::Same(seen),
                    None => Locked::Changed(locked),
                })
            }
            false => {
                let now = latest.stored.sequence();
                self.state.lock().followed_rows.insert(row, now);
                Ok(Locked::Changed(locked))
            }
            true if is_same && !is_touched() => Ok(Locked::Same(locked)),
            true if mode == RowLock::KeyShare => locked
                .as_seen_by(snapshot)?
                .map(Locked::Same)
                .ok_or_else(|| concurrent("update")),
            true => Err(concurrent("update")),
        }
    }

    /// To be called when a query has locked a row `FOR UPDATE`.
    pub fn note_held_for_update(&self, row: RowId) {
        let rows = &mut self.state.lock().held_for_update;
        if rows.last() != Some(&row) && rows.len() <= past_locks::ROWS_MAX {
            rows.push(row);
        }
    }

    /// To be called before the locks are released.
    pub(super) fn pass_on_locks_for_update(&self, is_committed: bool) {
        let rows = std::mem::take(&mut self.state.lock().held_for_update);
        if is_committed && !rows.is_empty() {
            let mut past_locks = self.database().past_locks.lock();
            past_locks.note_release(&rows, self.database().store().snapshot().sequence());
        }
    }

    /// What [`Self::lock_row`] finds of a row that the transaction wrote before `snapshot`.
    fn lock_written_row(
        &self,
        snapshot: &Snapshot,
        table: &Arc<Table>,
        write: &Write,
    ) -> Result<Locked> {
        let locked = |version| LockedRow::new(table, write.row, version, Some(write.tick));
        let Some(version) = snapshot.written_row(table, write)? else {
            // An upsert finds a row that has come back to this node's scopes since.
            return Ok(match self.latest().written_row(table, write)? {
                Some(version) => Locked::Changed(locked(version)?),
                None => Locked::Deleted,
            });
        };
        if snapshot.has_merges_under_writes(table)
            && let written = write.version()?
            && written.base != version.base
        {
            self.note_locked_version(write.row, &written);
        }
        locked(version).map(Locked::Same)
    }

    pub(super) fn own_write(&self, table: &Table, row: RowId) -> Option<Write> {
        self.connection
            .0
            .state
            .lock()
            .writes
            .get(&table.oid)?
            .lock()
            .get(row, Tick::MAX)
    }

    /// Whether another transaction has updated or deleted the row, after waiting for it to end if `wait` says so.
    pub(super) fn has_other_writer(&self, row: RowId, wait: Wait) -> Result<bool> {
        let place = self.locks_held();
        let is_free = self.acquire(Subject::Row(row), Mode::AFTER_WRITER, wait)?;
        self.release_locks_from(place);
        Ok(!is_free)
    }
}
