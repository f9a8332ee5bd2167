//! Rows that a tablet makes from values of its scopes, and that every node would have.
//!
//! A depot refuses such a copy until the table has a rule or a mode. Nobody on a tablet could give it one, so there the row is
//! taken, but *kept private*: it is stored in the scope that its values come from, with a mark that stops depots from
//! sending it to every node. It goes where it belongs once the table has a mode, or a rule that gives it a scope.
//!
//! Statements only note which rows have such values. Where those rows go is judged once, at the commit.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::{ColumnId, Location, RowId, ScopeId, ScopeSet};
use siding_values::{Result, Value, error};

use super::Transaction;
use crate::derive::closing::Signs;
use crate::read::locator::Locator;
use crate::read::writes::Tick;
use crate::schema::catalog::{Oid, ScopeRule, Table};
use crate::schema::keys::Reference;
use crate::schema::row_version::push_change;
use crate::schema::scopes;

/// A statement has stored private values in a row.
pub(super) struct PrivateWrite {
    pub tick: Tick,
    table: Arc<Table>,
    row: RowId,
    source: Source,
}

/// Whose values those are.
enum Source {
    Scope(ScopeId),
    /// A row whose scope parent was yet to come.
    Child(Arc<Table>, Vec<Value>),
    /// They may be of any scope that the tablet holds.
    Unknown,
}

impl Transaction {
    /// Whether a new row of `table` can be kept private. Every node must have a row that others may refer to.
    fn can_keep_rows_private(&self, table: &Table) -> bool {
        scopes::may_have_private_rows(table) && self.catalog().referrers(table.oid).next().is_none()
    }

    /// Whether `table` has a row that is kept private, so that a copy of its values needs a guard too. If in doubt, it has.
    pub fn has_private_rows(&self, table: &Table) -> bool {
        if !scopes::may_have_private_rows(table) {
            return false;
        } else if self
            .state
            .lock()
            .rescoping
            .with_private_rows
            .contains(&table.oid)
        {
            return true;
        }
        let stored = self.database().store().snapshot();
        let found = Signs::of(&stored).private_rows.are_in(&stored, table.oid);
        found.unwrap_or(true)
    }

    /// For a `user` of a table that needs every node to have all of its rows.
    pub fn require_no_private_rows(&self, table: Oid, user: &str) -> Result<()> {
        let catalog = self.catalog();
        let Some(table) = catalog.table(table).filter(|it| self.has_private_rows(it)) else {
            return Ok(());
        };
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "table \"{}\" cannot be used by {user}, since tablets have copied scoped values to it",
            table.name
        );
        Err(error.with_hint("Give it a scope rule first, or a mode with siding.set_replication."))
    }

    /// A cascade has deleted the parent by the time that its child's trigger runs.
    fn scope_of_child(&self, table: &Arc<Table>, row: &[Value]) -> Result<Option<ScopeId>> {
        let (catalog, mut key) = (self.catalog(), Vec::new());
        let scope = self.likely_scope(table, row)?;
        if scope.is_none()
            && let Some(link) = scopes::key_for(table, row).and_then(|it| catalog.link(it))
            && link.parent_key(row, &mut key) == Reference::Key
        {
            return Ok(self
                .under_parent_at_start(&catalog, &link, &key)?
                .map(|it| it.scope));
        }
        Ok(scope)
    }

    fn source(&self, table: &Arc<Table>, row: &[Value]) -> Result<Source> {
        Ok(match table.scope {
            ScopeRule::Column(position) => match row.get(position).filter(|it| !it.is_null()) {
                Some(key) => {
                    Source::Scope(scopes::scope_of(key, &table.columns[position].data_type))
                }
                None => Source::Unknown,
            },
            _ => match self.scope_of_child(table, row)? {
                Some(scope) => Source::Scope(scope),
                None => Source::Child(Arc::clone(table), row.to_vec()),
            },
        })
    }

    /// Takes in that a statement has just stored private values in `row`. `source` is the row whose trigger did that, if any.
    pub fn note_private_values(
        &self,
        table: &Arc<Table>,
        row: RowId,
        source: Option<(&Arc<Table>, &[Value])>,
    ) -> Result<()> {
        let may_spread = scopes::may_have_private_rows(table)
            || (table.mode().is_none() && self.has_open_rows(table.oid));
        if !may_spread || !self.is_on_tablet()? {
            return Ok(());
        }
        let Some(write) = self.own_write(table, row) else {
            return Ok(());
        };
        let source = source.map_or(Ok(Source::Unknown), |(table, row)| self.source(table, row))?;
        let may_be_kept = write.version()?.base.is_none() && self.can_keep_rows_private(table);
        let (tick, table) = (write.tick, Arc::clone(table));
        let rescoping = &mut self.state.lock().rescoping;
        rescoping
            .with_private_rows
            .extend(may_be_kept.then_some(table.oid));
        rescoping.private_writes.push(PrivateWrite {
            tick,
            table,
            row,
            source,
        });
        Ok(())
    }

    /// Before the commit, keeps private those of the noted rows that every node would get, or warns that it cannot.
    pub(super) fn place_private_rows(&self) -> Result<()> {
        let writes = std::mem::take(&mut self.state.lock().rescoping.private_writes);
        if writes.is_empty() {
            return Ok(());
        }
        let (catalog, latest) = (self.catalog(), self.latest());
        let mut locator = Locator::new(&catalog, &latest, Default::default());
        let (mut kept, mut spread) = (BTreeSet::new(), BTreeSet::new());
        for PrivateWrite {
            table, row, source, ..
        } in &writes
        {
            self.reader.interrupt.check()?;
            let Some(write) = self.own_write(table, *row).filter(|it| !it.deleted) else {
                continue;
            };
            let version = write.version()?;
            // If the row has no place, the commit will say why.
            let location = locator.locate(table, *row, &version, &version.seen()?);
            let Some(location) = location.ok().filter(|it| it.scope == ScopeId::GLOBAL) else {
                continue;
            };
            if version.base.is_none()
                && location.parent.is_none()
                && self.can_keep_rows_private(table)
                && let Some(scope) = self.scope_for(source)?
            {
                let mut changes = Vec::new();
                push_private_location(&mut changes, scope);
                self.log(table, *row, version.changed(&mut changes), false)?;
                kept.insert(&table.name);
            } else if version.changes.is_some() {
                spread.insert(&table.name);
            }
        }
        let warnings = &mut self.state.lock().warnings;
        warnings.extend(kept.iter().map(|name| format!(
            "rows of table \"{name}\" that are made from scoped values stay in their scope, until a depot gives the table a scope rule or a mode"
        )));
        warnings.extend(spread.iter().map(|name| {
            format!("every node will have the scoped values that were written to table \"{name}\"")
        }));
        Ok(())
    }

    /// If the source's scope is not known, the tablet's first must do.
    fn scope_for(&self, source: &Source) -> Result<Option<ScopeId>> {
        let mut scopes = Vec::from_iter(match source {
            Source::Scope(scope) => Some(*scope),
            Source::Child(table, row) => self.scope_of_child(table, row)?,
            Source::Unknown => None,
        });
        let stored = self.database().store().snapshot();
        if let ScopeSet::Only(held) = stored.holdings() {
            scopes.extend(held);
        }
        let is_private = |it: &ScopeId| {
            ![ScopeId::GLOBAL, ScopeId::LOCAL].contains(it) && stored.holdings().contains(*it)
        };
        Ok(scopes.into_iter().find(is_private))
    }
}

/// Adds to a new row's `changes` that it is kept private in `scope`.
pub(super) fn push_private_location(changes: &mut Vec<u8>, scope: ScopeId) {
    push_change(changes, ColumnId::LOCATION, |out| {
        out.extend(Location::of(scope).encode())
    });
    push_change(changes, scopes::private_mark(), |out| out.push(1));
}
