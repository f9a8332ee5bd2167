//! Rows that a tablet inserts into an unscoped table with values of its scopes.
//!
//! A depot refuses such a copy until the table has a rule or a mode. Nobody on a tablet could give it one, so there the row is
//! taken, but *kept private*: it is stored in the scope that its values come from, with a mark that stops depots from
//! sending it to every node. It goes where it belongs once the table has a rule or a mode.

use std::sync::Arc;

use siding_store::{Location, RowId, ScopeId, ScopeSet};
use siding_values::{Context, Result, Value, error};

use super::Transaction;
use crate::derive::closing::Signs;
use crate::schema::catalog::{Oid, ScopeRule, Table};
use crate::schema::keys::Reference;
use crate::schema::scopes;

impl Transaction {
    /// Whether a new row of `table` can be kept private. Every node must have a row that others may refer to.
    pub fn can_keep_rows_private(&self, table: &Table) -> bool {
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

    /// Inserts a row that is kept private. `source` is the row whose trigger does that, if any. Without one, the values may be of any
    /// scope that the tablet holds, and the first must do.
    pub fn insert_privately(
        &self,
        table: &Arc<Table>,
        values: &mut [Value],
        source: Option<(&Arc<Table>, &[Value])>,
        context: &dyn Context,
    ) -> Result<RowId> {
        let of_source = match source {
            Some((table, row)) => match table.scope {
                ScopeRule::Column(position) => (row.get(position).filter(|it| !it.is_null()))
                    .map(|it| scopes::scope_of(it, &table.columns[position].data_type)),
                _ => self.scope_of_child(table, row)?,
            },
            None => None,
        };
        let stored = self.database().store().snapshot();
        let mut scopes = Vec::from_iter(of_source);
        if let ScopeSet::Only(held) = stored.holdings() {
            scopes.extend(held);
        }
        let is_private = |it: &ScopeId| {
            ![ScopeId::GLOBAL, ScopeId::LOCAL].contains(it) && stored.holdings().contains(*it)
        };
        let Some(scope) = scopes.into_iter().find(is_private) else {
            return self.insert(table, values, context);
        };
        self.complete(table, None, values, context)?;
        let row = self.insert_completed(table, values, Some(Location::of(scope)), context)?;
        let warning = format!(
            "rows of table \"{}\" that are made from scoped values stay in their scope, until a depot gives the table a scope rule or a mode",
            table.name
        );
        let mut state = self.state.lock();
        if state.rescoping.with_private_rows.insert(table.oid) {
            state.warnings.push(warning);
        }
        Ok(row)
    }
}
