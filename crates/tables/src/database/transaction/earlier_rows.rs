//! Keeping clients from writing the [earlier rows](crate::derive::earlier_rows) that a call lists, and from giving them children.
//!
//! A full depot may still do both. It takes the right to change the schema for that, so the replacement comes before or after it.

use std::sync::Arc;

use siding_store::{Document, Location, RowKey};
use siding_values::{Error, Result, error};

use super::Transaction;
use super::rows::Change;
use crate::database::locks::{RowLock, Subject, TableLock, Wait};
use crate::derive::earlier_rows::{Call, call_for, calls};
use crate::errors::{concurrent, from_store};
use crate::read::locator::Locator;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Table;
use crate::schema::row_version::RowVersion;
use crate::schema::{retention, scopes};

impl Transaction {
    /// For each row that a statement writes.
    pub(super) fn require_unlisted(&self, change: Change, version: &RowVersion) -> Result<()> {
        let (table, stored) = (change.table, self.database().store().snapshot());
        let calls = calls(&stored)?;
        if calls.is_empty() || !retention::ages(&self.catalog(), table) {
            return Ok(());
        }
        let mut written = Vec::from_iter(version.base.as_ref().map(|_| table.key(change.row)));
        if change.new.is_some() && change.touches(scopes::deciding_columns(table)) {
            let (catalog, latest) = (self.catalog(), self.latest());
            let mut locator = Locator::new(&catalog, &latest, Default::default());
            // A parent that is missing now is seen to at the commit.
            let location = locator.under_parent(table, change.row, version);
            written.extend(location.ok().flatten().and_then(|it| it.parent));
        }
        for key in written {
            let row = stored.document(key).map_err(from_store)?;
            let Some((call, _)) = call_for(&calls, &stored, (key, &row))? else {
                continue;
            };
            if !self.holds_everything() {
                return Err(refusal(table));
            }
            self.hold_schema()?;
            self.acquire(Subject::Row(call.id), RowLock::Share, Wait::Block)?;
            require_unreplaced(&self.database().store().snapshot(), key)?;
        }
        Ok(())
    }

    /// Keeps out DDL, and those who write the rows of `call`.
    pub(crate) fn lock_for_replacing(&self, call: &Call) -> Result<()> {
        let catalog = self.catalog();
        for table in catalog.tables().filter(|it| retention::ages(&catalog, it)) {
            self.lock_table(table.oid, TableLock::RowExclusive, Wait::Block)?;
        }
        self.acquire(Subject::Row(call.id), RowLock::Update, Wait::Block)?;
        Ok(())
    }
}

/// Keeps a commit from writing rows that were listed, or replaced, after its statements.
#[derive(Clone, Copy)]
pub(super) struct ListedRows<'a> {
    pub latest: &'a Snapshot,
    pub calls: &'a [Arc<Call>],
    pub holds_schema: bool,
}

impl ListedRows<'_> {
    /// The transaction has `seen` the row `key`.
    pub fn allow_write(self, key: RowKey, seen: &Document) -> Result<()> {
        let (stored, catalog) = (&self.latest.stored, self.latest.catalog());
        let table = catalog.table(key.table.0);
        let Some(table) = table.filter(|it| !seen.is_empty() && retention::ages(catalog, it))
        else {
            return Ok(());
        };
        // A call may have come and gone since the statement.
        let (periods, scope) = (&self.latest.reader.periods, seen.scope());
        if scope.map(|it| periods.is_period(stored, it)).transpose()? != Some(false) {
            return Ok(());
        }
        require_unreplaced(stored, key)?;
        if !self.holds_schema && call_for(self.calls, stored, (key, seen))?.is_some() {
            return Err(refusal(table));
        }
        Ok(())
    }

    /// The same for the parent of a row that is put at `location`.
    pub fn allow_move(self, seen: &Document, location: Location) -> Result<()> {
        let is_new = |parent: &RowKey| seen.location().is_none_or(|it| it.parent != Some(*parent));
        match location
            .parent
            .filter(|_| !self.calls.is_empty())
            .filter(is_new)
        {
            Some(parent) => {
                let row = self.latest.stored.document(parent).map_err(from_store)?;
                self.allow_write(parent, &row)
            }
            None => Ok(()),
        }
    }
}

fn require_unreplaced(stored: &siding_store::Snapshot, key: RowKey) -> Result<()> {
    match stored.document(key).map_err(from_store)?.successor(key) {
        Some(_) => Err(concurrent("ageing of a row")),
        None => Ok(()),
    }
}

fn refusal(table: &Table) -> Error {
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot write to table \"{}\", since the row or its parent is about to leave the tablets",
        table.name
    );
    error.with_hint(
        "The row is older than its retention rule keeps it. Make the change on a full depot.",
    )
}
