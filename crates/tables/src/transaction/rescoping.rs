//! Giving a table a scope rule, and moving the rows that it has.
//!
//! The statement only changes the rule. The commit moves the rows of the table and of all that take their scope from it,
//! straight into its draft. Rows that other nodes have yet to deliver are moved by the depot that they reach.
//!
//! Every node has what was in an unscoped table, and must be told that it has left. So a stub with no values stays there
//! for each row. A node that has never had a peer has nobody to tell. It deletes each row and inserts
//! it again under [the id for its new scope](scopes::Locator::key), which leaves no stub, and gives no
//! later member of the fleet a claim to the row.

use std::sync::Arc;

use siding_members::{Lineage, Roster};
use siding_store::{ScopeSet, Store};
use siding_values::{Result, error};

use super::Transaction;
use crate::catalog::{Catalog, Definition, Oid, ScopeRule, Table, TableDefinition, stored};
use crate::errors::{Violation, from_members, vanished};
use crate::locks::{TableLock, Wait};
use crate::scopes::{self, lineage};

impl Transaction {
    /// `siding.set_scope_column` and `siding.set_scope_parent`.
    pub fn set_scope(&self, table: Oid, scope: ScopeRule) -> Result<()> {
        let current = || {
            self.catalog()
                .table(table)
                .cloned()
                .ok_or_else(|| vanished(table))
        };
        if current()?.scope == scope {
            return Ok(());
        }
        let before = self.catalog();
        self.write_definition(Definition::Table(TableDefinition {
            scope,
            ..current()?.definition.clone()
        }))?;
        let (catalog, table) = (self.catalog(), current()?);
        scopes::validate(&catalog, &table)?;
        for follower in catalog
            .tables()
            .filter(|it| lineage(&catalog, it).any(|ancestor| ancestor.oid == table.oid))
        {
            self.lock_table(follower.oid, TableLock::AccessExclusive, Wait::Block)?;
        }
        for view in views_leaving_tablets(&before, &catalog) {
            self.lock_table(view.oid, TableLock::AccessExclusive, Wait::Block)?;
            self.require_movable_rows(&catalog, view)?;
        }
        self.require_movable_rows(&catalog, &table)
    }

    /// Whether this node holds every scope, as a depot does.
    pub fn holds_everything(&self) -> bool {
        *self.database().store().snapshot().holdings() == ScopeSet::Everything
    }

    fn require_movable_rows(&self, catalog: &Catalog, table: &Arc<Table>) -> Result<()> {
        let (latest, columns) = (self.latest(), scopes::deciding_columns(table));
        let (mut scan, mut row) = (latest.scan(table, columns)?, table.empty_row());
        while scan.next(&mut row)?.is_some() {
            if *latest.stored.holdings() != ScopeSet::Everything {
                let error = error!(
                    INSUFFICIENT_PRIVILEGE,
                    "this node cannot move the rows of table \"{}\"", table.name
                );
                return Err(error.with_hint("Set the scope on a node that holds everything."));
            }
            if let Some(position) = columns.iter().find(|position| row[**position].is_null()) {
                return Err(Violation { catalog, table }.null_scope(*position));
            }
        }
        Ok(())
    }

    /// The tables whose rows the commit must put where they belong now.
    pub(super) fn rescoped_tables(&self, catalog: &Catalog) -> Vec<Oid> {
        let state = self.state.lock();
        let written = state
            .definitions
            .iter()
            .filter(|(.., cells)| cells.contains_key(&stored::SCOPE));
        let tables = written
            .filter_map(|(_, oid, _)| catalog.table(*oid))
            .filter(|it| it.scope != ScopeRule::Global);
        let roots = Vec::from_iter(tables.map(|table| table.oid));
        let follows = |table: &&Arc<Table>| {
            lineage(catalog, table).any(|ancestor| roots.contains(&ancestor.oid))
        };
        drop(state);
        if roots.is_empty() {
            return Vec::new();
        }
        let committed = self.connection.0.catalog();
        let views = views_leaving_tablets(&committed, catalog);
        let moved = catalog.tables().filter(follows).chain(views);
        moved.map(|table| table.oid).collect()
    }

    /// After the commit, removes the tombstones that a lone node's rows have left under their old
    /// ids, so that a node which joins at once is not sent them. If this fails, they are collected
    /// later like any others.
    pub(super) fn collect_old_ids(&self, tables: &[Oid]) {
        let store = self.database().store();
        let now = store.snapshot();
        if !tables.is_empty()
            && is_alone(store).unwrap_or(false)
            && let Err(error) = now.cutoffs().and_then(|cutoffs| store.collect(&cutoffs))
        {
            tracing::warn!("the rows that were given scopes have left tombstones: {error}");
        }
    }
}

/// The materialized views that every node stored `before`, and that only depots store `now`.
fn views_leaving_tablets<'a>(
    before: &'a Catalog,
    now: &'a Catalog,
) -> impl Iterator<Item = &'a Arc<Table>> {
    now.tables().filter(|table| {
        let was_everywhere = before
            .table(table.oid)
            .is_none_or(|old| old.scope == ScopeRule::Global);
        was_everywhere && table.scope == ScopeRule::Depots
    })
}

/// Whether the node has never had a peer. A copy of a data directory cannot know, since its original
/// may have founded a fleet after the copy was made.
pub(super) fn is_alone(store: &Store) -> Result<bool> {
    if Roster::new(&store.snapshot()).is_larger_than(1) {
        return Ok(false);
    }
    Ok(Lineage::of(store).map_err(from_members)?.generation == 0)
}
