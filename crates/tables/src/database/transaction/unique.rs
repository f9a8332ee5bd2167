//! Keeping local writes from duplicating a unique key.
//!
//! Uncommitted rows are invisible, so a writer *claims* the key in the lock table, and then looks for it among the
//! newest committed rows. A second writer of the key waits for the claim, as it would for the row in PostgreSQL.

use std::sync::Arc;

use siding_store::RowId;
use siding_values::{Context, Result, SqlState, Value};

use super::Transaction;
use super::rows::Change;
use crate::database::locks::{Mode, Subject, Wait};
use crate::errors::{concurrent, vanished};
use crate::read::serializable;
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Deferral, Index, Oid, Table};
use crate::schema::keys::Membership;
use crate::schema::violations::Violation;

/// A table, one of its indexes, and a row that has a new key there.
pub(super) type PostponedKey = (Arc<Table>, Oid, RowId);

impl Table {
    /// The deferrable constraint that owns this index, if there is one.
    pub(crate) fn deferrable(&self, index: &Index) -> Option<Oid> {
        let constraint = self.constraint_of(index.oid)?;
        (constraint.deferral != Deferral::NotDeferrable).then_some(constraint.oid)
    }
}

impl Change<'_> {
    /// Calls `visit` for each unique key that the row has now and did not have before.
    pub fn new_keys(&self, mut visit: impl FnMut(&Index, &[u8]) -> Result<()>) -> Result<()> {
        let Some(new) = self.new else { return Ok(()) };
        let (mut key, mut old_key) = (Vec::new(), Vec::new());
        for (index, layout) in self.table.indexes.iter().zip(&self.table.layout.indexes) {
            if index.forbids_collisions()
                && self.touches(&layout.inputs)
                && index.key(new, &mut key) == Membership::Exclusive
                && !self.old.is_some_and(|old| {
                    index.unique
                        && index.key(old, &mut old_key) == Membership::Exclusive
                        && old_key == key
                })
            {
                visit(index, &key)?;
            }
        }
        Ok(())
    }
}

impl Transaction {
    /// For ON CONFLICT: the row that has the same key as `values` in one of these unique indexes, after waiting for
    /// transactions that write that key. With none, the keys stay reserved against other transactions, but not against a
    /// merge: see [`Self::insert_unless_taken`].
    /// Checks NOT NULL and CHECK first, and fills in generated columns.
    ///
    /// Of several rows that a merge has left with the key, this is the one with the lowest id.
    pub fn find_conflict(
        &self,
        table: &Arc<Table>,
        indexes: &[Oid],
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<Option<RowId>> {
        self.unless_restored(table.oid, self.complete(table, None, values, context))?;
        let (held, mut key) = (self.locks_held(), Vec::new());
        for oid in indexes {
            let index = table.index(*oid).ok_or_else(|| vanished(*oid))?;
            if table.deferrable(index).is_some() {
                siding_values::bail!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "ON CONFLICT does not support deferrable unique constraints as arbiters"
                );
            }
            if index.key(values, &mut key) == Membership::Exclusive
                && let Some(row) = self.claim(table, index, (&key, values), None)?
            {
                self.release_locks_from(held);
                let is_hidden = match self.pinned() {
                    Some(pinned) => !pinned.has_key(table, index, &key, row)?,
                    None => false,
                };
                return if is_hidden {
                    Err(concurrent("update"))
                } else {
                    Ok(Some(row))
                };
            }
        }
        Ok(None)
    }

    /// Inserts a row for which [`Self::find_conflict`] has found none in the `arbiters`. `None` if a merge has brought one
    /// since then, so that the caller must look again.
    pub fn insert_unless_taken(
        &self,
        table: &Arc<Table>,
        arbiters: &[Oid],
        values: &mut [Value],
        context: &dyn Context,
    ) -> Result<Option<RowId>> {
        const DUPLICATES: [SqlState; 2] =
            [SqlState::UNIQUE_VIOLATION, SqlState::EXCLUSION_VIOLATION];
        let error = match self.insert(table, values, context) {
            Err(error) if !arbiters.is_empty() && DUPLICATES.contains(&error.state) => error,
            outcome => return outcome.map(Some),
        };
        // The merged row may have gone again, or may have been found by another of its keys first.
        let mut watched = arbiters.iter().filter_map(|oid| table.index(*oid));
        let was_taken = watched.any(|index| error.constraint.as_ref() == Some(&index.name));
        if self
            .find_conflict(table, arbiters, values, context)?
            .is_some()
            || was_taken
        {
            return Ok(None);
        }
        Err(error)
    }

    /// Checks the new keys of a write, except those of deferrable constraints.
    pub(super) fn claim_keys(&self, change: Change, context: &dyn Context) -> Result<()> {
        change.new_keys(|index, key| match change.table.deferrable(index) {
            Some(_) => Ok(()),
            None if self.postpone_key(change, index) => Ok(()),
            None => self.require_unique(change, index, key, context),
        })
    }

    /// Runs `write` without checking the keys that it gives rows, so that they can swap theirs. Gives what is left for
    /// [`Self::check_key`].
    pub(super) fn postponing_keys<T>(
        &self,
        write: impl FnOnce() -> Result<T>,
    ) -> Result<(T, Vec<PostponedKey>)> {
        let outer = self.state.lock().postponed_keys.replace(Vec::new());
        let outcome = write();
        let postponed = std::mem::replace(&mut self.state.lock().postponed_keys, outer);
        Ok((outcome?, postponed.unwrap_or_default()))
    }

    /// False if the key is to be checked now.
    fn postpone_key(&self, change: Change, index: &Index) -> bool {
        let mut state = self.state.lock();
        let Some(postponed) = &mut state.postponed_keys else {
            return false;
        };
        postponed.push((Arc::clone(change.table), index.oid, change.row));
        true
    }

    pub(super) fn require_unique(
        &self,
        change: Change,
        index: &Index,
        key: &[u8],
        context: &dyn Context,
    ) -> Result<()> {
        let table = change.table;
        let values = change.new.expect("a key is of a new version");
        let Some(other) = self.claim(table, index, (key, values), Some(change.row))? else {
            return Ok(());
        };
        // A restore may fill a table after it has made its indexes. Rows that were there before are no part of the dump.
        let is_restored_too = || self.latest().own_write(table, other).is_some();
        if self.takes_early_children() && is_restored_too() && self.take_listed_rows(table.oid)? {
            return Ok(());
        }
        // In no serial order could a transaction find a key free and then taken.
        let has_looked = self
            .state
            .lock()
            .participant
            .as_ref()
            .is_some_and(|it| it.footprint.lock().has_read(table.oid, key));
        if has_looked
            && self
                .pinned()
                .is_some_and(|pinned| pinned.has_key(table, index, key, other) == Ok(false))
        {
            return Err(serializable::failure());
        }
        Err(Violation {
            catalog: &self.catalog(),
            table,
        }
        .duplicate(index, values, context))
    }

    /// Claims a key, or else gives a row that has it.
    pub(super) fn claim(
        &self,
        table: &Arc<Table>,
        index: &Index,
        (key, values): (&[u8], &[Value]),
        except: Option<RowId>,
    ) -> Result<Option<RowId>> {
        let is_private = self.is_private(table);
        loop {
            let held = self.locks_held();
            if !is_private {
                self.acquire(Subject::Key(index.oid, key), Mode::CLAIM, Wait::Block)?;
            }
            let latest = self.latest();
            let Some(other) = self.holder_of_key(&latest, table, (index, key), values, except)?
            else {
                return Ok(None);
            };
            // The row's writer may want the key again, so it is not held while waiting.
            self.release_locks_from(held);
            if self.has_other_writer(other, Wait::Skip)? {
                self.has_other_writer(other, Wait::Block)?;
            } else if !self.is_outdated(&latest)
                || index.unique && self.latest().has_key(table, index, key, other)?
            {
                return Ok(Some(other));
            }
        }
    }

    /// A row that has the key, and that queries see.
    fn holder_of_key(
        &self,
        latest: &Snapshot,
        table: &Arc<Table>,
        (index, key): (&Index, &[u8]),
        values: &[Value],
        except: Option<RowId>,
    ) -> Result<Option<RowId>> {
        let mut duplicates = Duplicates::new(latest, table);
        for row in latest.rows_with_key(table, index.oid, key)? {
            let row = row?;
            if let Some(duplicates) = &mut duplicates
                && duplicates.is_set_aside(row)?
            {
                // Other nodes will list the two, so this one must too.
                self.state.lock().keeps_notes = true;
            } else if Some(row) != except && latest.overlaps(table, index, row, values)? {
                match except {
                    Some(own) if latest.did_overlap(index, [own, row])? => {
                        self.state.lock().keeps_notes = true;
                    }
                    _ => return Ok(Some(row)),
                }
            }
        }
        Ok(None)
    }
}

impl Snapshot {
    /// Whether a row that has the key of `values` collides with them.
    fn overlaps(
        &self,
        table: &Arc<Table>,
        index: &Index,
        row: RowId,
        values: &[Value],
    ) -> Result<bool> {
        if !index.is_exclusion() {
            return Ok(true);
        }
        let other = self.inputs_of(table, index, row)?;
        Ok(other.is_some_and(|other| index.extent(&other).overlaps(&index.extent(values))))
    }

    /// Whether two rows broke an exclusion constraint together before the transaction.
    fn did_overlap(&self, index: &Index, rows: [RowId; 2]) -> Result<bool> {
        if !index.is_exclusion() {
            return Ok(false);
        }
        let before = Snapshot::committed(self.stored.clone(), &self.reader.interrupt, None);
        let catalog = before.catalog();
        let Some((table, index)) = catalog.table(index.table).zip(catalog.index(index.oid)) else {
            return Ok(false);
        };
        let [one, other] = rows.map(|row| before.inputs_of(table, index, row));
        let Some((one, other)) = one?.zip(other?) else {
            return Ok(false);
        };
        let (mut key, mut other_key) = (Vec::new(), Vec::new());
        Ok(index.key(&one, &mut key) == Membership::Exclusive
            && index.key(&other, &mut other_key) == Membership::Exclusive
            && key == other_key
            && index.extent(&one).overlaps(&index.extent(&other)))
    }

    /// A row with the columns that `index` reads.
    fn inputs_of(
        &self,
        table: &Arc<Table>,
        index: &Index,
        row: RowId,
    ) -> Result<Option<Vec<Value>>> {
        let place = table.indexes.iter().position(|it| it.oid == index.oid);
        let inputs = &table.layout.indexes[place.ok_or_else(|| vanished(index.oid))?].inputs;
        self.row(table, row, inputs)
    }

    fn has_key(&self, table: &Arc<Table>, index: &Index, key: &[u8], row: RowId) -> Result<bool> {
        let mut rows = self.rows_with_key(table, index.oid, key)?;
        rows.try_fold(false, |found, other| Ok(found || other? == row))
    }
}
