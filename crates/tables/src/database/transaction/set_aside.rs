//! Setting a key's duplicates aside, and deleting them. `read/set_aside.rs` tells which they are.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use siding_store::{Attempt, RowId};
use siding_values::{Result, bail};

use super::rows::Change;
use super::{Locked, Transaction};
use crate::database::locks::{RowLock, TableLock, Wait};
use crate::errors::vanished;
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Definition, Index, Oid, Table, TableDefinition};
use crate::schema::keys::Membership;
use crate::schema::policies::sum_beside_hidden_rows;

/// What has taken its key from a visible row.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Cause {
    Statement,
    /// A change of its parent, which says nothing about the duplicates. Their values stay listed.
    ReferentialAction,
}

impl Transaction {
    /// `siding.set_duplicates`, for a unique index.
    pub fn set_duplicates(&self, index: &Index, sets_aside: bool) -> Result<()> {
        let catalog = self.catalog();
        let table = catalog
            .table(index.table)
            .ok_or_else(|| vanished(index.table))?;
        if sets_aside && table.deferrable(index).is_some() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "the duplicates of key \"{}\" cannot be set aside while it is deferrable",
                index.name
            );
        }
        let present = table.set_aside_key().map(|place| &table.indexes[place]);
        match present.filter(|other| other.oid != index.oid) {
            Some(other) if sets_aside => bail!(
                FEATURE_NOT_SUPPORTED,
                "table \"{}\" already sets aside the duplicates of key \"{}\"",
                table.name,
                other.name
            ),
            Some(_) => Ok(()),
            None if sets_aside
                && present.is_none()
                && let Some(sum) = table.any_sum() =>
            {
                Err(sum_beside_hidden_rows(sum, &index.name))
            }
            None => self.name_key_to_set_aside(table, sets_aside.then(|| index.name.clone())),
        }
    }

    /// To be called when an index may have been renamed, since the rule knows it by name.
    pub(super) fn follow_renamed_index(&self, old: &Index, name: &str) -> Result<()> {
        match self.catalog().table(old.table) {
            Some(table) if name != old.name && table.set_aside.as_ref() == Some(&old.name) => {
                self.name_key_to_set_aside(table, Some(name.to_owned()))
            }
            _ => Ok(()),
        }
    }

    /// If a table's rule has lost its key, gives it to another that is on the same columns. Migrations rename keys so.
    pub(super) fn follow_remade_key(&self, table: Oid) -> Result<()> {
        let catalog = self.catalog();
        let Some(table) = catalog.table(table).filter(|it| it.has_dormant_rule()) else {
            return Ok(());
        };
        let stored = |oid| match catalog.objects.any(oid) {
            Some(Definition::Index(index)) => Some(index),
            _ => None,
        };
        let former = Vec::from_iter(
            catalog
                .objects
                .all()
                .filter_map(|it| stored(it.oid()))
                .filter(|it| it.table == table.oid && table.set_aside.as_ref() == Some(&it.name)),
        );
        let is_alike = |new: &Index| {
            let shape = |it: &Index| (it.keys.clone(), it.predicate.clone());
            former.iter().any(|old| shape(old) == shape(new))
        };
        for key in table.indexes.iter().filter(|it| it.unique) {
            if stored(key.oid).is_some_and(is_alike)
                && catalog.why_not_set_aside(table, key).is_none()
            {
                return self.name_key_to_set_aside(table, Some(key.name.clone()));
            }
        }
        Ok(())
    }

    /// A step of the commit: tells the client of each rule whose key the transaction has dropped for good.
    pub(super) fn settle_rules_for_duplicates(&self) -> Result<()> {
        if self.state.lock().definitions.is_empty() {
            return Ok(());
        }
        let committed = self.connection.0.catalog();
        for old in committed.tables().filter(|it| it.set_aside_key().is_some()) {
            self.follow_remade_key(old.oid)?;
            if let Some(table) = self
                .catalog()
                .table(old.oid)
                .filter(|it| it.has_dormant_rule())
            {
                self.state.lock().warnings.push(format!(
                    "table \"{}\" shows all of its duplicates until it has a key on the same columns again",
                    table.name
                ));
            }
        }
        Ok(())
    }

    /// Has queries return the rows that are set aside too, after the others, or no longer.
    pub fn show_hidden_rows(&self, shows: bool) {
        self.reader
            .shows_hidden_rows
            .store(shows, Ordering::Relaxed);
    }

    /// Has the table set aside the duplicates of the key with this name, whenever it has one.
    pub fn name_key_to_set_aside(&self, table: &Table, set_aside: Option<String>) -> Result<()> {
        self.write_definition(Definition::Table(TableDefinition {
            set_aside,
            ..table.definition.clone()
        }))
    }

    /// `siding.discard`. False if no row with this id is set aside.
    pub fn discard(&self, row: RowId) -> Result<bool> {
        // It may have been discarded already, by a commit that a strict node's peers lack.
        self.note_attempt(Attempt::Rows);
        let catalog = self.catalog();
        for table in catalog.tables().filter(|it| it.set_aside_key().is_some()) {
            if self.latest().version(table, row)?.is_none() {
                continue;
            }
            self.require_writable(&catalog, table)?;
            self.lock_table(table.oid, TableLock::RowExclusive, Wait::Block)?;
            let latest = self.latest();
            if let Some(mut duplicates) = Duplicates::new(&latest, table)
                && latest.version(table, row)?.is_some()
                && duplicates.is_set_aside(row)?
            {
                return self.delete_hidden(&latest, table, row);
            }
        }
        Ok(false)
    }

    /// If `change` takes its key from a visible row, deletes the rows that would show in its place.
    pub(super) fn delete_duplicates(&self, change: Change, cause: Cause) -> Result<()> {
        let table = change.table;
        let (Some(place), Some(old)) = (table.set_aside_key(), change.old) else {
            return Ok(());
        };
        // While keys are postponed, as in an undo, a duplicate is either passing or another transaction's row.
        if self.state.lock().postponed_keys.is_some() {
            return Ok(());
        }
        // A policy may hide them.
        let is_under_policies = self.state.lock().is_under_policies;
        if is_under_policies && !self.catalog().policies_of(table.oid).is_empty() {
            return Ok(());
        }
        let key_of = |values| {
            let mut key = Vec::new();
            (table.indexes[place].key(values, &mut key), key)
        };
        // A row that only leaves a partial key makes room for the next.
        let keeps_key = |new| key_of(new).0 == Membership::Absent || key_of(new) == key_of(old);
        let latest = self.latest();
        if !change.new.is_some_and(keeps_key)
            && let Some(mut duplicates) = Duplicates::new(&latest, table)
            && latest.version(table, change.row)?.is_some()
        {
            // One that is hidden only by this transaction's own write still shows to everybody else.
            let listed = latest.hidden_before(table, change.row)?;
            for hidden in duplicates.hidden_by(change.row)? {
                if !listed.contains(&hidden) {
                    continue;
                }
                self.delete_hidden(&latest, table, hidden)?;
                let tick = self.connection.0.take_tick(0);
                self.state
                    .lock()
                    .hidden_deletes
                    .insert(hidden, (tick, cause));
            }
        }
        Ok(())
    }

    /// No trigger fires, since no statement has seen the row.
    fn delete_hidden(&self, latest: &Snapshot, table: &Arc<Table>, row: RowId) -> Result<bool> {
        match self.lock_row(latest, table, row, RowLock::Update, Wait::Block)? {
            Locked::Same(row) | Locked::Changed(row) => {
                self.delete_alone(table, &row).map(|()| true)
            }
            Locked::Deleted | Locked::WrittenHere | Locked::Skipped => Ok(false),
        }
    }
}
