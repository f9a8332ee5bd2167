//! Finding the rows that foreign keys point to, and keeping them there until the transaction ends.
//!
//! A child that takes its scope from its parent needs that parent three times: for its row id, for the constraint, and
//! for its location at the commit. A bulk load would spend most of its time on those look-ups, so a parent that is held
//! is remembered, until the transaction itself does something that could change the answer.

use std::sync::Arc;

use siding_store::{ColumnId, Location, RowId, ScopeId};
use siding_values::{Result, Value};

use super::renumber::key_of;
use super::{Locked, Transaction};
use crate::database::locks::{RowLock, Subject, TableLock, Wait};
use crate::errors::{concurrent, from_store};
use crate::read::heirs::Succession;
use crate::read::locator::{KnownParents, Locator, REMEMBERED_MAX};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Table;
use crate::schema::keys::{Link, Reference};
use crate::schema::layout::CellSource;
use crate::schema::renumbering::Parentage;
use crate::schema::row_version::push_change;
use crate::schema::scopes;

impl Transaction {
    /// The row of the parent table that has this key, which keeps it from now on. `None` too if the lock was skipped.
    pub(super) fn hold_parent(&self, link: &Link, key: &[u8], wait: Wait) -> Result<Option<RowId>> {
        if !link.parent.is_temporary()
            && !self.acquire(
                Subject::Relation(link.parent.oid),
                TableLock::RowShare,
                wait,
            )?
        {
            return Ok(None);
        }
        self.catch_up_with_table(link.parent.oid);
        let mut held = None;
        loop {
            let latest = self.latest();
            let parent = latest.parent(link, key)?;
            let Some(row) = parent.filter(|row| held != Some(*row)) else {
                return Ok(parent);
            };
            let own = latest.own_write(link.parent, row);
            if own.as_ref().is_some_and(|write| write.is_of_new_row()) {
                return Ok(parent);
            }
            // A row that the transaction has written is locked already.
            if own.is_none() && !self.acquire(Subject::Row(row), RowLock::KeyShare, wait)? {
                return Ok(None);
            }
            if !link.parent.is_temporary() {
                self.state.lock().referred_to.push(link.parent.key(row));
                self.note_held_parent(link.parent.key(row));
            }
            if own.is_some() || !self.is_outdated(&latest) {
                return Ok(parent);
            }
            held = Some(row);
        }
    }

    /// Above READ COMMITTED, a parent must also be one that the transaction can see.
    fn sees_parent(&self, link: &Link, key: &[u8]) -> Result<Option<bool>> {
        self.pinned()
            .map(|pinned| Ok(pinned.parent(link, key)?.is_some()))
            .transpose()
    }

    /// Whether a child may point to this key.
    pub(super) fn has_parent(&self, link: &Link, key: &[u8]) -> Result<bool> {
        if self.state.lock().parents.contains_key(key) {
            return Ok(true);
        }
        let is_there = self.hold_parent(link, key, Wait::Block)?.is_some();
        match (self.sees_parent(link, key)?.unwrap_or(is_there), is_there) {
            (false, _) => self.require_held_rows_in(link.parent.oid).map(|()| false),
            (true, false) => Err(concurrent("update")),
            (true, true) => {
                self.remember_parent(key.to_vec(), None);
                Ok(true)
            }
        }
    }

    /// The scope of a new row's parent, if it has one yet. It only goes into the row's id, which
    /// changes at the commit if this turns out to be wrong.
    pub(super) fn likely_scope(
        &self,
        table: &Arc<Table>,
        values: &[Value],
    ) -> Result<Option<ScopeId>> {
        let (catalog, mut key) = (self.catalog(), Vec::with_capacity(32));
        let link = scopes::key_for(table, values)
            .and_then(|key| catalog.link(key))
            .filter(|link| link.child.extends(table));
        let Some(link) = link.filter(|link| link.parent_key(values, &mut key) == Reference::Key)
        else {
            return Ok(None);
        };
        if let Some(Some(location)) = self.state.lock().parents.get(&key) {
            return Ok(Some(location.scope));
        }
        // A deferred key locks its parent only when it is checked, so the commit must look again.
        let mut held = None;
        if !link.is_enforced() || !self.is_deferred(link.constraint.oid, link.constraint.deferral) {
            held = self.hold_parent(&link, &key, Wait::Skip)?;
        }
        let held = held.filter(|_| {
            self.sees_parent(&link, &key)
                .is_ok_and(|it| it != Some(false))
        });
        // A parent that another transaction has locked is still likely to stay where it is.
        let latest = self.latest();
        let parents = latest.parents(&link, &key)?;
        if parents.is_empty() {
            return match self.sees_parent(&link, &key)? {
                Some(true) => Err(concurrent("update")),
                _ => Ok(None),
            };
        }
        // If the parent has no place yet, the commit will say why.
        let mut locator = Locator::new(&catalog, &latest, KnownParents::default());
        let Ok(location) = locator.under_any(&link, &parents) else {
            return Ok(None);
        };
        if held.is_some() && parents.len() == 1 {
            self.remember_parent(key, Some(location));
        }
        Ok(Some(location.scope))
    }

    /// Where a new row goes whose scope parent this transaction has deleted, if no foreign key forbids such a row. That
    /// is where it would have stayed if it had come before the delete.
    pub(super) fn under_former_parent(
        &self,
        table: &Arc<Table>,
        values: &[Value],
    ) -> Result<Option<siding_store::Location>> {
        let Some(nameless) = scopes::key_for(table, values).filter(|key| key.name.is_empty())
        else {
            return Ok(None);
        };
        let (catalog, mut key) = (self.catalog(), Vec::new());
        let Some(link) = catalog
            .link(nameless)
            .filter(|link| link.child.extends(table))
        else {
            return Ok(None);
        };
        if link.parent_key(values, &mut key) != Reference::Key
            || self.likely_scope(table, values)?.is_some()
        {
            return Ok(None);
        }
        self.under_parent_at_start(&catalog, &link, &key)
    }

    /// Where the children of `key` were when the transaction began.
    pub(super) fn under_parent_at_start(
        &self,
        catalog: &crate::Catalog,
        link: &Link,
        key: &[u8],
    ) -> Result<Option<siding_store::Location>> {
        let before = crate::Snapshot {
            tick: self.start(),
            ..self.latest()
        };
        let parents = before.parents(link, key)?;
        if parents.is_empty() {
            return Ok(None);
        }
        let mut locator = Locator::new(catalog, &before, KnownParents::default());
        locator.under_any(link, &parents).map(Some)
    }

    /// After this transaction has taken these values from a parent, in sight of another row that has
    /// them: moves the children for which it has thereby said that this row is their parent. No later
    /// upkeep could tell that it has.
    ///
    /// Those are all of them if it gave the row the key, and the parked ones if it has renumbered the
    /// other row. A delete says nothing, since an application may well delete the real parent.
    pub(super) fn send_children_to_heir(&self, link: Link, referenced: &[Value]) -> Result<()> {
        let (latest, key) = (self.latest(), link.key_of(referenced));
        let [heir] = latest.parents(&link, &key)?[..] else {
            return Ok(());
        };
        let has_written_key = latest.has_written_key(&link, heir)?;
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let is_renumbered = |row: &RowId| {
            let write = latest.own_write(link.parent, *row);
            write.is_some_and(|write| !write.deleted) && *row != heir
        };
        if !has_written_key && !committed.parents(&link, &key)?.iter().any(is_renumbered) {
            return Ok(());
        }
        for child in latest.children(link, referenced)? {
            let child = child?;
            let document = latest.stored.document(link.child.key(child));
            let scope = document.map_err(from_store)?.scope();
            let is_parked = scope == Some(ScopeId::DEPOTS);
            // A child in the global scope may have to be closed, which a depot's upkeep sees to.
            let is_given = has_written_key
                && !(scope == Some(ScopeId::GLOBAL) && self.holds_everything())
                && latest.parentage(&link, child, &key)? != Parentage::Wrong;
            if is_parked || is_given {
                self.move_if_stranded(link, child)?;
            }
        }
        Ok(())
    }

    /// Whether a child of `key` was stranded, and this transaction has renumbered the row that it
    /// could not follow. A cascade would hand it to that row, so it keeps its key and stays listed.
    /// So does one that belongs to another row.
    pub(super) fn is_left_behind(&self, link: Link, key: &[u8], child: RowId) -> Result<bool> {
        if self.is_anothers_child(link, key, child)? {
            self.state.lock().keeps_notes = true;
            return Ok(true);
        }
        let latest = self.latest();
        if !link.decides_scope() || latest.own_write(link.child, child).is_some() {
            return Ok(false);
        }
        let document = latest.stored.document(link.child.key(child));
        let location = document.map_err(from_store)?.location();
        let followed = location.and_then(|location| location.parent);
        if followed.is_none_or(|parent| latest.own_write(link.parent, parent.row).is_some()) {
            return Ok(false);
        }
        let committed = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let is_renumbered = |row: &RowId| {
            let write = latest.own_write(link.parent, *row);
            write.is_some_and(|write| !write.deleted)
        };
        Ok(committed.parents(&link, key)?.iter().any(is_renumbered)
            && committed.succession(&link, child, key)? == Succession::Stranded)
    }

    /// For `siding.dismiss`: lets a stranded row go to the row that has its parent's key. False if it
    /// is not stranded.
    pub(super) fn accept_heir(&self, row: RowId) -> Result<bool> {
        let catalog = self.catalog();
        let keys = catalog.tables().flat_map(|it| scopes::keys(it));
        for link in keys.filter_map(|key| catalog.link(key)) {
            if self.move_if_stranded(link, row)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Has the commit find a stranded child's parent anew, as if its foreign key had been written.
    fn move_if_stranded(&self, link: Link, child: RowId) -> Result<bool> {
        let latest = self.latest();
        let Some(key) = latest.scope_key_of(&link, child)? else {
            return Ok(false);
        };
        // An heir may have lost its claim by the time that the upkeep comes to the child.
        let succession = latest.succession(&link, child, &key)?;
        if !matches!(succession, Succession::Stranded | Succession::Heir(_)) {
            return Ok(false);
        }
        self.require_writable(latest.catalog(), link.child)?;
        self.lock_table(link.child.oid, TableLock::RowExclusive, Wait::Block)?;
        let (Locked::Same(row) | Locked::Changed(row)) = self.lock_row(
            &latest,
            link.child,
            child,
            RowLock::NoKeyUpdate,
            Wait::Block,
        )?
        else {
            return Ok(false);
        };
        // Either row may have changed during the wait.
        if key_of(&self.latest(), link, child)?.as_ref() != Some(&key)
            || self.hold_parent(&link, &key, Wait::Block)?.is_none()
        {
            return Ok(false);
        }
        self.allow_change_of_null_scope(link.child, &row.version, &row.values, None)?;
        let mut changes = Vec::new();
        push_change(&mut changes, ColumnId::LOCATION, |_| {});
        if row.version.cell_value(link.parent_cell())?.is_some() {
            push_change(&mut changes, link.parent_cell(), |_| {});
        }
        self.log(link.child, child, row.version.changed(&mut changes), false)?;
        self.forget_parents();
        Ok(true)
    }

    fn remember_parent(&self, key: Vec<u8>, location: Option<Location>) {
        let parents = &mut self.state.lock().parents;
        if parents.len() < REMEMBERED_MAX {
            parents.insert(key, location);
        }
    }

    /// For when the transaction has changed a referenced key, a row's scope or the schema, or has let go of locks.
    pub(super) fn forget_parents(&self) {
        self.state.lock().parents = KnownParents::default();
    }
}
