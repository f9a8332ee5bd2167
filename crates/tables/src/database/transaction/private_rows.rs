//! Rows that a tablet makes from values of its scopes, and that every node would have.
//!
//! A depot refuses such a copy until the table has a rule or a mode. Nobody on a tablet could give it one, so there the row is
//! taken, but *kept private*: it is stored in the scope that its values come from, with a mark that stops depots from
//! sending it to every node. It goes where it belongs once the table has a mode, or a rule that gives it a scope.
//!
//! Statements only note which rows have such values. Where those rows go is judged once, at the commit. That fails if a
//! row cannot be kept private: every node must have it, or there is no one scope that its values are known to come from.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_store::{ColumnId, Location, RowId, ScopeId, ScopeSet};
use siding_values::{Error, Result, Value, error, quote_identifier, quote_literal};

use super::Transaction;
use crate::derive::closing::Signs;
use crate::errors::from_store;
use crate::read::locator::Locator;
use crate::read::writes::Tick;
use crate::schema::catalog::{Oid, ScopeRule, Table};
use crate::schema::keys::{Link, Reference};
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
    /// A row that takes its scope from a parent, which may be yet to come, or move before the commit.
    Child {
        table: Arc<Table>,
        row: Vec<Value>,
        scope_then: Option<ScopeId>,
    },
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

    /// Fails if the only rows with the parent `key` are kept private, since other scopes would have an orphan. A tablet may have
    /// written those before it knew of the foreign key.
    pub(super) fn require_shared_parent(&self, link: &Link, key: &[u8]) -> Result<()> {
        if !self.has_private_rows(link.parent) {
            return Ok(());
        }
        let latest = self.latest();
        for parent in latest.parents(link, key)? {
            let row = latest.stored.document(link.parent.key(parent));
            if !scopes::is_kept_private(link.parent, &row.map_err(from_store)?) {
                return Ok(());
            }
        }
        self.require_no_private_rows(link.parent.oid, "a foreign key")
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
            _ => Source::Child {
                table: Arc::clone(table),
                row: row.to_vec(),
                scope_then: self.scope_of_child(table, row)?,
            },
        })
    }

    /// Whether an update on a tablet takes a row to another scope, which is so never sent some of its `old` values.
    pub fn leaves_values_behind(
        &self,
        table: &Arc<Table>,
        old: &[Value],
        new: &[Value],
    ) -> Result<bool> {
        let deciding = scopes::deciding_columns(table);
        let differs = |position: &usize| !old[*position].is_identical(&new[*position]);
        let mut others = (0..table.columns.len()).filter(|it| !deciding.contains(it));
        if !deciding.iter().any(differs)
            || !others.any(|it| differs(&it))
            || !self.is_on_tablet()?
        {
            return Ok(false);
        }
        Ok(self.scope_for(&self.source(table, old)?)?
            != self.scope_for(&self.source(table, new)?)?)
    }

    /// Takes in that a statement has just stored private values in `row`. `source` is the row that they all come from, if that is known.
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

    /// Before the commit, keeps private those of the noted rows that every node would get. Fails if it cannot.
    pub(super) fn place_private_rows(&self) -> Result<()> {
        let writes = std::mem::take(&mut self.state.lock().rescoping.private_writes);
        // A tablet with no scope has no values that other nodes lack.
        if writes.is_empty() || self.private_scopes().is_empty() {
            return Ok(());
        }
        let (catalog, latest) = (self.catalog(), self.latest());
        let mut locator = Locator::new(&catalog, &latest, Default::default());
        let (mut placed, mut tables) = (BTreeSet::new(), BTreeSet::new());
        for PrivateWrite {
            table, row, source, ..
        } in &writes
        {
            self.reader.interrupt.check()?;
            let Some(write) = self.own_write(table, *row).filter(|it| !it.deleted) else {
                continue;
            };
            let version = write.version()?;
            if version.changes.is_none() {
                continue;
            }
            let seen = version.seen()?;
            // If the row has no place, the commit will say why.
            let Ok(location) = locator.locate(table, *row, &version, &seen) else {
                continue;
            };
            let was_kept =
                scopes::is_kept_private(table, &seen) && seen.scope() == Some(location.scope);
            if was_kept || placed.contains(row) {
                if self.scope_for(source)? != Some(location.scope) {
                    return Err(refusal(table, OF_SEVERAL_SCOPES));
                }
                continue;
            }
            if location.scope != ScopeId::GLOBAL {
                continue;
            }
            if version.base.is_some() {
                return Err(refusal(
                    table,
                    "Every node has the row that they were written to.",
                ));
            }
            if location.parent.is_some() {
                return Err(refusal(
                    table,
                    "Every node has the scope parent of the new row.",
                ));
            }
            if !self.can_keep_rows_private(table) {
                return Err(refusal(
                    table,
                    "Every node must have the new row, since others may refer to it.",
                ));
            }
            let Some(scope) = self.scope_for(source)? else {
                return Err(refusal(table, OF_SEVERAL_SCOPES));
            };
            let mut changes = Vec::new();
            push_private_location(&mut changes, scope);
            self.log(table, *row, version.changed(&mut changes), false)?;
            placed.insert(*row);
            tables.insert(&table.name);
        }
        let warnings = &mut self.state.lock().warnings;
        warnings.extend(tables.iter().map(|name| format!(
            "rows of table \"{name}\" that are made from scoped values stay in their scope, until a depot gives the table a scope rule or a mode"
        )));
        Ok(())
    }

    /// The one scope that the values of `source` can be from.
    fn scope_for(&self, source: &Source) -> Result<Option<ScopeId>> {
        let held = self.private_scopes();
        if let [only] = held[..] {
            return Ok(Some(only));
        }
        let scope = match source {
            Source::Scope(scope) => Some(*scope),
            Source::Child {
                table,
                row,
                scope_then,
            } => match (*scope_then, self.scope_of_child(table, row)?) {
                // The old scope is never sent the child's new values, nor the new scope its old ones.
                (Some(then), Some(now)) if !then.shares_region_with(now) => None,
                (then, now) => then.or(now),
            },
            Source::Unknown => None,
        };
        Ok(scope.and_then(|scope| held.into_iter().find(|it| it.shares_region_with(scope))))
    }

    /// The regions that this tablet holds.
    fn private_scopes(&self) -> Vec<ScopeId> {
        let stored = self.database().store().snapshot();
        let ScopeSet::Only(held) = stored.holdings() else {
            return Vec::new();
        };
        let is_period = |it| self.reader.periods.is_period(&stored, it).unwrap_or(false);
        let is_private =
            |it: &ScopeId| ![ScopeId::GLOBAL, ScopeId::LOCAL].contains(it) && !is_period(*it);
        held.iter().copied().filter(is_private).collect()
    }
}

const OF_SEVERAL_SCOPES: &str =
    "This node holds several scopes, and the values may be of another than the row is kept in.";

fn refusal(table: &Table, reason: &str) -> Error {
    let error = error!(
        INSUFFICIENT_PRIVILEGE,
        "cannot copy scoped values to table \"{}\", where tablets of other scopes would have them",
        table.name
    );
    error
        .with_detail(reason)
        .with_hint(table.hint_for_private_values())
}

impl Table {
    /// What to do so that private values may be stored in a row of it that every node would have.
    pub fn hint_for_private_values(&self) -> String {
        let deciding = scopes::deciding_columns(self).first();
        let remedy = match (self.scope, deciding.map(|it| &self.columns[*it].name)) {
            (ScopeRule::Column(_), Some(column)) => format!(
                "Every node has a row whose \"{column}\" is NULL. Give the row a scope, and commit that first if the row exists."
            ),
            (ScopeRule::Parent(_), Some(column)) => format!(
                "Every node has a row whose \"{column}\" is NULL or names a row that every node has. Give the row a parent with a scope, and commit that first if the row exists."
            ),
            _ => "Give its rows a scope on a depot, with siding.set_scope_column or siding.set_scope_parent.".to_owned(),
        };
        let name = quote_literal(&quote_identifier(&self.name));
        format!(
            "{remedy} Or, if every tablet may have the values, call siding.set_replication({name}, 'both') on a depot."
        )
    }
}

/// Adds to a new row's `changes` that it is kept private in `scope`.
pub(super) fn push_private_location(changes: &mut Vec<u8>, scope: ScopeId) {
    push_change(changes, ColumnId::LOCATION, |out| {
        out.extend(Location::of(scope).encode())
    });
    push_change(changes, scopes::private_mark(), |out| out.push(1));
}
