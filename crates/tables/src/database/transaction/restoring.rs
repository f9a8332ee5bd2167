//! Restoring a dump whose rows break their constraints, as merged rows may.
//!
//! The dump's label says which tables have such rows. The node keeps that, since several sessions can share a restore. While one
//! of them restores, those rows are taken and listed again. Otherwise one of them would cost its whole table, or its key.

use std::sync::Arc;

use siding_store::{Location, ScopeId};
use siding_values::{Error, Result, Value};

use super::Transaction;
use super::dumped_children::DumpedChild;
use crate::schema::catalog::{Oid, Table};
use crate::schema::keys::Reference;
use crate::schema::scopes;

/// What the local keys start with. The rest is a table.
const WITH_CONFLICTS: &[u8] = b"dumped conflicts/";
const CHILDREN: &[u8] = b"dumped children/";

fn key(prefix: &[u8], table: Oid) -> Vec<u8> {
    [prefix, &table.to_be_bytes()].concat()
}

impl Transaction {
    /// Whether the session has the settings of a restore.
    pub fn set_restoring(&self, is_restoring: bool) {
        self.state.lock().is_restoring = is_restoring;
    }

    /// Whether it has those of a dump. That keeps the schema of its snapshot, so that its definitions fit its rows.
    pub fn set_dumping(&self, is_dumping: bool) {
        self.state.lock().is_dumping = is_dumping;
    }

    /// What dumps have said of these tables does not count for it.
    pub fn bar_from_restoring(&self, tables: Vec<Oid>) {
        self.state.lock().others_tables = tables;
    }

    /// Notes that the dump has listed rows in `table`.
    pub fn expect_conflicts_in(&self, table: Oid) {
        self.put_local(&key(WITH_CONFLICTS, table), vec![1]);
    }

    /// Notes where the dump says that some rows of `table` belong.
    pub fn expect_children(&self, table: Oid, children: &[DumpedChild]) {
        let bytes = postcard::to_stdvec(children).expect("numbers serialise");
        self.put_local(&key(CHILDREN, table), bytes);
    }

    /// Those again, if the session is restoring.
    pub(super) fn expected_children(&self, table: Oid) -> Result<Vec<DumpedChild>> {
        let bytes = self.noted_for_restore(CHILDREN, table)?;
        let children = bytes.map_or(Ok(Vec::new()), |it| postcard::from_bytes(&it));
        children.map_err(|_| Error::corrupt("what a dump's label said of a table's rows"))
    }

    fn noted_for_restore(&self, prefix: &[u8], table: Oid) -> Result<Option<Vec<u8>>> {
        let state = self.state.lock();
        if !state.is_restoring || state.others_tables.contains(&table) {
            return Ok(None);
        }
        drop(state);
        self.local(&key(prefix, table))
    }

    /// Whether rows that break a constraint are being restored to `table`. If so, the commit has them listed.
    pub fn take_listed_rows(&self, table: Oid) -> Result<bool> {
        let is_expected = self.noted_for_restore(WITH_CONFLICTS, table)?.is_some();
        self.state.lock().keeps_notes |= is_expected;
        Ok(is_expected)
    }

    /// Whether a row may be restored before its scope parent, as when `pg_restore` loads the tables by name.
    pub(super) fn takes_early_children(&self) -> bool {
        let is_restoring = self.state.lock().is_restoring;
        is_restoring && self.holds_everything()
    }

    /// Where a restored row goes if its table's rule cannot say. One with no scope stays on the depots.
    pub(super) fn place_of_restored_row(
        &self,
        table: &Arc<Table>,
        values: &[Value],
    ) -> Result<Option<Location>> {
        if !self.takes_early_children() {
            return Ok(None);
        }
        let mut deciding = scopes::deciding_columns(table).iter();
        if deciding.any(|it| values[*it].is_null())
            && !table.scope_options.nulls_everywhere
            && self.take_listed_rows(table.oid)?
        {
            return Ok(Some(Location::of(ScopeId::DEPOTS)));
        }
        match self.place_of_dumped_child(table, values)? {
            None => self.place_of_early_child(table, values),
            place => Ok(place),
        }
    }

    /// Where a row waits that is restored before its parent, if no foreign key forbids it. It is listed meanwhile, and the upkeep moves it once its parent has come.
    fn place_of_early_child(
        &self,
        table: &Arc<Table>,
        values: &[Value],
    ) -> Result<Option<Location>> {
        let Some(key) = scopes::key_for(table, values) else {
            return Ok(None);
        };
        let catalog = self.catalog();
        let Some(link) = catalog.link(key).filter(|it| it.child.extends(table)) else {
            return Ok(None);
        };
        if (link.is_enforced() && !self.ignores_foreign_keys(table))
            || link.parent.is_local()
            || link.parent_key(values, &mut Vec::new()) != Reference::Key
            || self.likely_scope(table, values)?.is_some()
        {
            return Ok(None);
        }
        self.state.lock().keeps_notes = true;
        Ok(Some(link.under_nobody(ScopeId::DEPOTS)))
    }

    /// Passes on the outcome of checking rows of `table`, unless they are to be listed instead.
    pub(super) fn unless_restored(&self, table: Oid, outcome: Result<()>) -> Result<()> {
        if outcome.as_ref().is_err_and(crate::errors::is_of_row) && self.take_listed_rows(table)? {
            return Ok(());
        }
        outcome
    }
}
