//! Setting a table's retention rule, and keeping a tablet's clients out of the periods that are closed.

use std::sync::Arc;

use siding_store::{RowKey, ScopeId, Week};
use siding_values::{Error, Result, Value, error};

use super::Transaction;
use super::rescoping::is_alone;
use super::rows::Change;
use crate::database::locks::{TableLock, Wait};
use crate::errors::{from_members, from_store};
use crate::read::periods::Placing;
use crate::schema::catalog::{Column, Definition, Oid, Table, TableDefinition, mentions_column};
use crate::schema::keys::Reference;
use crate::schema::retention::{Retention, ages, earliest_leaving, has_many_rows, may_be_kept};
use crate::schema::row_version::RowVersion;
use crate::schema::scopes::{self, DEPTH_MAX, lineage};

impl Transaction {
    /// Gives a table a rule. The commit takes the rows that it has to their periods, unless they are [many](has_many_rows).
    pub fn set_retention(&self, table: &Table, rule: Retention) -> Result<()> {
        if table
            .retention
            .as_ref()
            .is_some_and(|it| it.has_same_weeks(&rule))
        {
            return self.write_retention(table, rule);
        }
        for follower in self.followers(table) {
            self.lock_table(follower.oid, TableLock::AccessExclusive, Wait::Block)?;
        }
        self.require_ageable(table)?;
        let catalog = self.catalog();
        // The commit would read all of its rows, and move none.
        let has_only_earlier_rows = !ages(&catalog, table)
            && has_many_rows(&catalog, &self.stored(), table)
            && !is_alone(self.database().store())?;
        self.write_retention(table, rule)?;
        if !has_only_earlier_rows {
            self.state.lock().rescoping.aged.push(table.oid);
        }
        Ok(())
    }

    /// The table, and those that take their scope from it.
    fn followers(&self, table: &Table) -> Vec<Arc<Table>> {
        let catalog = self.catalog();
        let follows = |it: &&Arc<Table>| lineage(&catalog, it).any(|it| it.oid == table.oid);
        catalog.tables().filter(follows).cloned().collect()
    }

    /// Fails if `table` cannot be given a rule.
    pub fn require_ageable(&self, table: &Table) -> Result<()> {
        let followers = self.followers(table);
        if let Some(hiding) = followers.iter().find(|it| it.set_aside.is_some()) {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "the rows of table \"{}\" cannot age while its duplicates are set aside",
                hiding.name
            );
            return Err(
                error.with_hint("A hidden row would show on the tablets once the other had left.")
            );
        }
        Ok(())
    }

    /// The rows that it has stay in their periods.
    pub fn unset_retention(&self, table: &Table) -> Result<()> {
        match table.retention.clone() {
            Some(rule) => self.write_retention(table, rule.unset()),
            None => self.require_schema_right(),
        }
    }

    fn write_retention(&self, table: &Table, rule: Retention) -> Result<()> {
        self.forget_parents();
        self.write_definition(Definition::Table(TableDefinition {
            retention: Some(rule),
            ..table.definition.clone()
        }))
    }

    /// Fails if the rule of its table needs `column`. A rule that has been unset loses its exception instead.
    pub(super) fn drop_from_retention(&self, column: &Column) -> Result<()> {
        let catalog = self.catalog();
        let Some((table, rule)) = catalog
            .table(column.table)
            .and_then(|it| Some((it, it.retention.as_ref()?)))
        else {
            return Ok(());
        };
        let is_in_exception = rule
            .unless
            .as_ref()
            .is_some_and(|sql| mentions_column(sql, &column.name));
        if !rule.is_set && is_in_exception {
            let mut rule = rule.clone();
            rule.unless = None;
            return self.write_retention(table, rule);
        } else if !rule.is_set || (rule.time_column != column.oid && !is_in_exception) {
            return Ok(());
        }
        let error = error!(
            DEPENDENT_OBJECTS_STILL_EXIST,
            "cannot drop column {} because the retention rule of table {} depends on it",
            column.name,
            table.name
        );
        Err(error.with_hint("Call siding.unset_retention first, or give the table another rule."))
    }

    /// Where a new row with these values is likely to end up, if its scope rule puts it in `scope`. Fails if that is closed.
    pub(super) fn scope_of_new_row(
        &self,
        table: &Table,
        values: &[Value],
        scope: ScopeId,
    ) -> Result<ScopeId> {
        let mut period = None;
        if let Some((rule, position)) = table.retention_rule()
            && let Some(due) = rule.due(&values[position])
        {
            let periods = &self.reader.periods;
            period = periods.choose(&self.stored(), (scope, due), None, Placing::Write)?;
        }
        if period.is_none()
            && let Some(parent) = scopes::key_for(table, values).and_then(|it| it.foreign_key())
        {
            let find_parent = || self.scope_parent_of(table, values);
            self.require_open_period((parent.parent, scope), find_parent, || {
                format!("add to table \"{}\" a child of a row", table.name)
            })?;
        }
        Ok(period.unwrap_or(scope))
    }

    /// Fails if a statement's update is of a row in a closed period, or puts it under one. Deletes and referential actions
    /// go ahead, since a row that stays may depend on them.
    pub(super) fn allow_update_in_period(
        &self,
        change: Change,
        version: &RowVersion,
    ) -> Result<()> {
        let table = change.table;
        if self.stored().row_count(siding_members::CALENDAR) == 0 || table.is_temporary() {
            return Ok(());
        }
        if let Some((_, position)) = table.retention_rule()
            && change.touches(&[position])
        {
            self.forget_parents();
        }
        if version.base.is_some()
            && let Some(scope) = version.seen()?.scope()
        {
            let find_row = || Ok(Some(table.key(change.row)));
            self.require_open_period((table.oid, scope), find_row, || {
                format!("update a row of table \"{}\"", table.name)
            })?;
        }
        if let Some(new) = change.new
            && scopes::keys(table).next().is_some()
            && change.touches(scopes::deciding_columns(table))
            && let Some(scope) = self.likely_scope(table, new)?
        {
            self.scope_of_new_row(table, new, scope)?;
        }
        Ok(())
    }

    fn scope_parent_of(&self, table: &Table, values: &[Value]) -> Result<Option<RowKey>> {
        let (catalog, mut key) = (self.catalog(), Vec::new());
        let link = scopes::key_for(table, values).and_then(|it| catalog.link(it));
        let Some(link) = link.filter(|it| it.parent_key(values, &mut key) == Reference::Key) else {
            return Ok(None);
        };
        let parent = self.latest().parent(&link, &key)?;
        Ok(parent.map(|it| link.parent.key(it)))
    }

    /// Whether a row, or the ancestor that it leaves with, is too young for its closed `period`. Its time may have been set after the
    /// head office looked, or the head office's clock may be ahead.
    fn is_young(&self, mut key: RowKey, period: ScopeId) -> Result<bool> {
        let (catalog, stored) = (self.catalog(), self.stored());
        let now = (self.database().store().options().clock)() / 1_000_000;
        let closed = period.week().min(Week::of(now as i64).plus(1));
        for _ in 0..DEPTH_MAX {
            let row = stored.document(key).map_err(from_store)?;
            let table = catalog.table(key.table.0);
            let due = table.and_then(|it| earliest_leaving(it, key.row, &row));
            let has_own_time =
                due.is_some() && table.is_some_and(|it| it.retention_rule().is_some());
            match row.location().and_then(|it| it.parent) {
                Some(parent) if !has_own_time && due <= Some(closed) => key = parent,
                _ => return Ok(due > Some(closed)),
            }
        }
        Ok(false)
    }

    /// For a write to, or under, a row of `table` in `scope`.
    fn require_open_period(
        &self,
        (table, scope): (Oid, ScopeId),
        find_row: impl FnOnce() -> Result<Option<RowKey>>,
        what: impl FnOnce() -> String,
    ) -> Result<()> {
        let stored = self.stored();
        if !self.reader.periods.is_closed(&stored, scope)? {
            return Ok(());
        }
        // The head office may have closed the period before it heard of the work that keeps this row.
        let catalog = self.catalog();
        if catalog
            .table(table)
            .is_some_and(|it| may_be_kept(&catalog, it))
        {
            return Ok(());
        }
        let own = siding_members::Roster::new(&stored)
            .local()
            .map_err(from_members)?;
        // A region's own id can read as a closed week, until the head office has heard of the region.
        if own.is_none_or(|it| it.role().is_depot() || it.scopes.holdings().contains(scope)) {
            return Ok(());
        }
        match find_row()? {
            Some(row) if self.is_young(row, scope)? => Ok(()),
            _ => Err(leaving_error(&what())),
        }
    }

    /// A period can leave between a statement and its commit. The store takes that for a lack of rights.
    pub(super) fn explain_failed_commit(&self, error: siding_store::Error) -> Error {
        if let siding_store::Error::OutOfScope(scope) = error
            && let stored = self.database().store().snapshot()
            && self
                .reader
                .periods
                .is_period(&stored, scope)
                .unwrap_or(false)
            && let Ok(Some(own)) = siding_members::Roster::new(&stored).local()
            && own.holdings.has_region_of(scope)
        {
            return leaving_error("change a row");
        }
        from_store(error)
    }
}

fn leaving_error(what: &str) -> Error {
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot {what} that is about to leave this node"
    );
    error.with_hint(
        "The row is older than its retention rule keeps it. Make the change on a depot that has it.",
    )
}
