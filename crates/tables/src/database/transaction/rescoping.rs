//! Changing a table's scope rule, and what that means for the rows that it has.
//!
//! The statement only changes the rule. The commit moves the rows of the table and of all that take their scope from it,
//! straight into its draft. Rows that other nodes have yet to deliver are moved by the depot that they reach.
//!
//! Rows of the global scope are the exception, unless the node has no other member. They are [closed](crate::closing),
//! and a later commit moves them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_members::{Lineage, Roster};
use siding_store::{
    Document, Location, RowId, RowKey, ScopeId, ScopeSet, Store, Successor, TableId, WriteSet,
};
use siding_values::{Error, Result, Value, error, timestamp_now};

use super::Transaction;
use super::earlier_rows::ListedRows;
use super::replication::is_on_tablet;
use super::rows::Change;
use crate::database::Database;
use crate::database::locks::{TableLock, Wait};
use crate::database::moving::itinerary::Itinerary;
use crate::database::moving::safeguard::Writes;
use crate::database::moving::{Occasion, Progress};
use crate::derive::closing;
use crate::derive::lost_updates::archive;
use crate::derive::refreshes::Refresh;
use crate::errors::{concurrent, from_members, from_store, vanished};
use crate::read::heirs::is_under_nobody;
use crate::read::locator::Locator;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{
    Catalog, Definition, Oid, ScopeOptions, ScopeRule, Table, TableDefinition, stored,
};
use crate::schema::row_version::RowVersion;
use crate::schema::scopes::{self, lineage};
use crate::schema::violations::Violation;

/// How long a COMMIT waits for the rows that it has closed to move, if no member was away.
const MOVE_PATIENCE: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

const AWAITS_BACKUP: &str = "the rows are read-only, and move to their scopes once a second full depot or a backup has them; \
    run `siding backup` on this depot";

/// An error names no more members than this.
const NAMES_MAX: usize = 10;

#[derive(Default)]
pub(super) struct Rescoping {
    /// The tables whose rule the transaction has changed, even if it has rolled that back.
    changed: Vec<Oid>,
    /// The tables whose rows the transaction has closed while no member was away.
    awaited: Vec<Oid>,
    /// The tables in which it has given a scope to a row that was on every node.
    to_restate: Vec<Oid>,
    /// The unscoped tables that it has given their first mode, so that no row is kept private any more.
    pub published: Vec<Oid>,
    /// The tables that it has given a retention rule, even if it has rolled that back.
    pub aged: Vec<Oid>,
    /// Those in which it has kept a new row private.
    pub with_private_rows: std::collections::BTreeSet<Oid>,
    pub private_writes: Vec<super::private_rows::PrivateWrite>,
    /// Whether an undo is just putting back a row that every node has had. It may go under a closed parent, as a late row does.
    pub restores_global_row: bool,
    /// Whether it has changed a closed row that could not move.
    has_repaired: bool,
    /// If the transaction is the move of closed rows: their tables.
    pub answered: Vec<Oid>,
    /// The writes to those rows that are known to be safe.
    safe: Writes,
}

impl Transaction {
    /// Gives a table a rule, or with [`ScopeRule::Global`] takes it away. Unless it may `freeze` them, it closes no rows
    /// while a member is away.
    pub(super) fn set_scope(
        &self,
        table: Oid,
        (scope, scope_options): (ScopeRule, ScopeOptions),
        freeze: bool,
    ) -> Result<()> {
        let current = || {
            self.catalog()
                .table(table)
                .cloned()
                .ok_or_else(|| vanished(table))
        };
        if current()?.scope == scope && current()?.scope_options == scope_options {
            return Ok(());
        }
        let before = self.catalog();
        let definition = Definition::Table(TableDefinition {
            scope,
            scope_options,
            ..current()?.definition.clone()
        });
        self.require_schema_right()?;
        let cells = stored::encode(&before.to_stored(definition.clone())?);
        let planned = before.with([(table, &cells)]);
        let ruled = planned.table(table).ok_or_else(|| vanished(table))?;
        scopes::validate(&planned, ruled)?;
        if !freeze {
            self.require_nobody_away(&before, &planned, ruled)?;
        }
        self.write_definition(definition)?;
        self.state.lock().rescoping.changed.push(table);
        let (catalog, table) = (self.catalog(), current()?);
        for follower in catalog
            .tables()
            .filter(|it| lineage(&catalog, it).any(|ancestor| ancestor.oid == table.oid))
        {
            self.lock_table(follower.oid, TableLock::AccessExclusive, Wait::Block)?;
        }
        for view in views_leaving_tablets(&before, &catalog) {
            self.lock_table(view.oid, TableLock::AccessExclusive, Wait::Block)?;
        }
        self.require_scope_in_each_row(&catalog, &table)
    }

    /// Fails if the `planned` schema closes stored rows, and a member could not answer soon.
    fn require_nobody_away(
        &self,
        before: &Catalog,
        planned: &Catalog,
        ruled: &Arc<Table>,
    ) -> Result<()> {
        let (database, latest) = (self.database(), self.latest());
        let closes = |table: &&Arc<Table>| {
            let follows = lineage(planned, table).any(|it| it.oid == ruled.oid);
            let was_open = |catalog: &Catalog| {
                catalog.table(table.oid).is_some_and(|it| {
                    !closing::is_confined(catalog, it)
                        || follows && closing::has_open_rows(catalog, it)
                })
            };
            table.materialized.is_none()
                && closing::is_confined(planned, table)
                && was_open(before)
                && latest.has_stored_rows(table)
                && (was_open(latest.catalog()) || closing::may_have_closed_rows(&latest.stored))
        };
        let closed = Vec::from_iter(planned.tables().filter(closes));
        let Some(first) = closed.first() else {
            return Ok(());
        };
        let members = database.other_members()?;
        if members.is_empty() {
            return Ok(());
        }
        // Nobody is troubled for a rule that is refused anyway.
        self.require_scope_in_each_row(planned, ruled)?;
        let interrupt = self.connection.interrupt();
        let absent = database
            .roll_call
            .find_absent(database.store(), members, interrupt)?;
        if absent.is_empty() {
            let awaited = &mut self.state.lock().rescoping.awaited;
            awaited.extend(closed.iter().map(|table| table.oid));
            return Ok(());
        }
        let mut names = Vec::from_iter(absent.iter().take(NAMES_MAX).map(|it| format!("\"{it}\"")));
        if absent.len() > NAMES_MAX {
            names.push(format!("and {} more", absent.len() - NAMES_MAX));
        }
        let error = error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "the rows of table \"{}\" cannot move while these nodes are away: {}",
            first.name,
            names.join(", ")
        );
        Err(error.with_hint(
            "Call it again when they are back, or add freeze => true. The present rows are then read-only until each of those nodes has synced or been revoked.",
        ))
    }

    /// After the commit, gives the rows that it has closed time to move, so that the client's next statement can
    /// change them. The commit stands whatever comes of this.
    pub(super) fn wait_for_move(&self, rescoping: &Rescoping) {
        let (database, tables) = (&self.connection.0.database, &rescoping.awaited);
        if rescoping.has_repaired {
            _ = database.tend_closed_rows(Occasion::AtLeisure);
        }
        if tables.is_empty() {
            return;
        }
        let began = Instant::now();
        let is_left = |table: &Oid| {
            closing::has_closed_rows(&database.store().snapshot(), *table).unwrap_or(false)
        };
        while tables.iter().any(is_left)
            && began.elapsed() < MOVE_PATIENCE
            && self.connection.interrupt().check().is_ok()
            && let Ok(Progress::Waiting | Progress::PutOff) =
                database.tend_closed_rows(Occasion::AtLeisure)
        {
            std::thread::sleep(POLL_INTERVAL);
        }
        let is_unsafe = |table: &Oid| is_left(table) && database.mover.safeguard.holds_up(*table);
        if tables.iter().any(is_unsafe) {
            self.state.lock().warnings.push(AWAITS_BACKUP.to_owned());
        }
    }

    /// Keeps out those who write or lock the rows of `tables`, since a row's lock goes by its id. Readers go on.
    pub(crate) fn lock_for_move(&self, tables: &[Arc<Table>]) -> Result<()> {
        for table in tables {
            self.lock_table(table.oid, TableLock::Exclusive, Wait::Block)?;
        }
        Ok(())
    }

    /// Inserts the closed rows of `tables` anew in their scopes.
    pub(crate) fn commit_move(&self, tables: &[Arc<Table>], safe: Writes) -> Result<()> {
        assert!(self.holds_schema(), "only one depot moves closed rows");
        self.state.lock().rescoping.answered = tables.iter().map(|table| table.oid).collect();
        self.state.lock().rescoping.safe = safe;
        self.commit()
    }

    /// Fails if the move would take closed rows of the tables `answered` with a write that has come since they were found safe.
    pub(super) fn require_safe_move(&self, latest: &Snapshot, answered: &[Oid]) -> Result<()> {
        let safe = std::mem::take(&mut self.state.lock().rescoping.safe);
        let mut tables = answered.iter().filter_map(|it| latest.catalog().table(*it));
        tables.try_for_each(|table| safe.require_all_of(&latest.stored, table))
    }

    /// Fails if a statement's `change` is of a closed row, or gives one a child that takes its scope from it.
    pub(super) fn require_open(&self, change: Change, version: &RowVersion) -> Result<()> {
        let table = change.table;
        if table.scope == ScopeRule::Global {
            return Ok(());
        }
        self.require_not_closing(change, version)?;
        if !self.is_closed_to_statements(table.oid) {
            return Ok(());
        }
        let (catalog, seen) = (self.catalog(), version.seen()?);
        let is_open_at = |location| {
            Locator::new(&catalog, &self.latest(), Default::default()).is_open_at(table, location)
        };
        if let Some(location) = seen.location().filter(|it| it.scope == ScopeId::GLOBAL)
            && (closing::is_closed(&catalog, table, &seen) || !is_open_at(location)?)
        {
            return self.allow_repair(change);
        }
        if let Some(new) = change.new
            && let Some(link) = scopes::key_for(table, new).and_then(|key| catalog.link(key))
            && change.touches(scopes::deciding_columns(table))
            && !self.state.lock().rescoping.restores_global_row
            && closing::has_closed_rows(&self.stored(), link.parent.oid)?
            && self.likely_scope(table, new)? == Some(ScopeId::GLOBAL)
            && let Some(location) = Locator::new(&catalog, &self.latest(), Default::default())
                .under_parent(table, change.row, version)?
            && !is_open_at(location)?
        {
            return Err(closing::refusal(link.parent, "give a child to"));
        }
        Ok(())
    }

    /// The same for a row that this transaction's commit will close, since every node would be sent the values. Only
    /// its deciding columns and its [stamps](is_stamp) may still be written.
    fn require_not_closing(&self, change: Change, version: &RowVersion) -> Result<()> {
        let (table, deciding) = (change.table, scopes::deciding_columns(change.table));
        let state = self.state.lock();
        let ruled = [&state.rescoping.changed[..], &state.rescoping.to_restate].concat();
        drop(state);
        if ruled.is_empty() || change.new.is_none() || table.materialized.is_some() {
            return Ok(());
        }
        let (catalog, latest, seen) = (self.catalog(), self.latest(), version.seen()?);
        let writes_values = change.old.is_none()
            || (0..table.columns.len()).any(|it| {
                !deciding.contains(&it) && change.touches(&[it]) && !is_stamp(change, it)
            });
        if !writes_values
            || seen.scope().is_some_and(|it| it != ScopeId::GLOBAL)
            || !closing::is_confined(&catalog, table)
            || !lineage(&catalog, table).any(|it| ruled.contains(&it.oid))
        {
            return Ok(());
        }
        let mut locator = Locator::new(&catalog, &latest, Default::default());
        locator.rescoped = lineage(&catalog, table).map(|it| it.oid).collect();
        let is_closing = match locator.by_rule(table, change.row, version, &seen)? {
            Some(wanted) if seen.is_empty() && wanted.scope != ScopeId::GLOBAL => false,
            Some(wanted) => !locator.is_open_at(table, wanted)?,
            None => !seen.is_empty(),
        };
        if !is_closing || self.database().other_members()?.is_empty() {
            return Ok(());
        }
        let error = closing::refusal(table, change.old.map_or("insert", |_| "update"));
        Err(error
            .with_hint("Every node would be sent the values. Commit the change of scope first."))
    }

    /// For an update that gives a row's deciding columns these `values`, and so this `location` unless a parent decides.
    /// Only a depot may put a row on every node, or take it from there.
    pub(super) fn allow_change_of_null_scope(
        &self,
        table: &Arc<Table>,
        version: &RowVersion,
        values: &[Value],
        location: Option<Location>,
    ) -> Result<()> {
        let catalog = self.catalog();
        if version.base.is_none() || !closing::has_open_rows(&catalog, table) {
            return Ok(());
        }
        let seen = version.seen()?;
        let was_global = seen.scope() == Some(ScopeId::GLOBAL);
        let scope =
            location.map_or_else(|| self.likely_scope(table, values), |it| Ok(Some(it.scope)))?;
        if was_global == (scope == Some(ScopeId::GLOBAL))
            || closing::is_closed(&catalog, table, &seen)
        {
            return Ok(());
        } else if self.is_on_tablet()? {
            return Err(only_depots_change_null_scopes(table));
        } else if was_global {
            self.require_schema_right()?;
            let tables = &mut self.state.lock().rescoping.to_restate;
            tables.extend((!tables.contains(&table.oid)).then_some(table.oid));
        }
        Ok(())
    }

    /// Before the commit, states the rules of those tables again. The rows then leave as they would under a new rule.
    pub(super) fn restate_rules(&self) -> Result<()> {
        let tables = std::mem::take(&mut self.state.lock().rescoping.to_restate);
        for oid in tables {
            let catalog = self.catalog();
            let Some(table) = catalog.table(oid) else {
                continue;
            };
            let mut options = table.scope_options.clone();
            options.round = options.round.wrapping_add(1);
            self.set_scope(oid, (table.scope, options), true)?;
            let followers = catalog
                .tables()
                .filter(|it| lineage(&catalog, it).any(|it| it.oid == oid));
            self.state
                .lock()
                .rescoping
                .awaited
                .extend(followers.map(|it| it.oid));
        }
        Ok(())
    }

    /// The same for TRUNCATE.
    pub(super) fn require_no_closed_rows(&self, table: Oid) -> Result<()> {
        if !self.is_closed_to_statements(table) {
            return Ok(());
        }
        let stored = self.stored();
        for key in closing::closed_rows(&stored, table) {
            if stored.document(key?).map_err(from_store)?.is_visible()
                && let Some(table) = self.catalog().table(table)
            {
                return Err(closing::refusal(table, "delete"));
            }
        }
        Ok(())
    }

    /// For DDL that writes private values to all of a table's rows. Fails if every node still has some, despite its rule.
    pub fn require_rows_in_scopes(&self, table: &Table) -> Result<()> {
        let (catalog, committed) = (self.catalog(), self.connection.0.catalog());
        if !closing::is_confined(&catalog, table) || self.database().other_members()?.is_empty() {
            return Ok(());
        }
        let was_shared = committed.table(table.oid).is_some_and(|it| {
            !closing::is_confined(&committed, it) || closing::has_open_rows(&committed, it)
        });
        if (was_shared && self.latest().has_stored_rows(table))
            || closing::has_closed_rows(&self.stored(), table.oid)?
        {
            let hint = "Every node would be sent the values. Wait until the rows have moved to their scopes.";
            return Err(closing::refusal(table, "update").with_hint(hint));
        }
        Ok(())
    }

    /// Like [`Self::require_no_closed_rows`], for the dismissal of an entry in a row, which a move could otherwise miss. A full depot may do that, with
    /// the right to change the schema.
    pub(super) fn allow_dismissal(&self, key: RowKey) -> Result<()> {
        let catalog = self.catalog();
        if let Some(table) = catalog.table(key.table.0) {
            self.require_writable(&catalog, table)?;
        }
        if !self.is_closed_to_statements(key.table.0) {
            return Ok(());
        }
        let committed = self.committed();
        let row = committed.stored.document(key).map_err(from_store)?;
        let Some(table) = closing::table_if_closed(committed.catalog(), key, &row) else {
            return Ok(());
        };
        if !self.holds_everything() {
            return Err(closing::refusal(table, "dismiss an entry of"));
        }
        self.hold_schema()?;
        self.lock_table(table.oid, TableLock::RowExclusive, Wait::Block)?;
        if row.is_visible() {
            return self.require_unmoved(table, key.row);
        }
        let committed = self.committed();
        let row = committed.stored.document(key).map_err(from_store)?;
        if !closing::is_closed_grave(committed.catalog(), key, &row) {
            return Err(concurrent("move of a row to its scope"));
        }
        Ok(())
    }

    fn require_unmoved(&self, table: &Arc<Table>, row: RowId) -> Result<()> {
        match self.committed().version(table, row)? {
            Some(_) => Ok(()),
            None => Err(concurrent("move of a row to its scope")),
        }
    }

    /// A rule closes rows from its commit on, so the transaction that makes it may still fill the scope column.
    fn is_closed_to_statements(&self, table: Oid) -> bool {
        let committed = self.database().store().snapshot();
        let is_confined = |catalog: &Catalog| {
            let table = catalog.table(table);
            table.is_some_and(|it| it.materialized.is_none() && closing::is_confined(catalog, it))
        };
        closing::may_have_closed_rows(&committed)
            && is_confined(Database::catalog_of(&committed))
            && is_confined(&self.catalog())
    }

    /// A full depot may change a closed row that would never move as it is. It takes the right to change the schema
    /// for that, so the move comes before or after it.
    fn allow_repair(&self, change: Change) -> Result<()> {
        let Change { table, row, .. } = change;
        if self.holds_everything() && !self.could_leave(change)? {
            self.hold_schema()?;
            self.state.lock().rescoping.has_repaired = true;
            return self.require_unmoved(table, row);
        }
        let what = change.new.map_or("delete", |_| "update");
        Err(closing::refusal(table, what))
    }

    /// Whether the row, as it is committed, would move once all members have answered.
    fn could_leave(&self, change: Change) -> Result<bool> {
        let committed = self.committed();
        let catalog = committed.catalog();
        let table = catalog.table(change.table.oid);
        let mut locator = Locator::new(catalog, &committed, Default::default());
        locator.leaving = catalog.tables().map(|it| it.oid).collect();
        locator.can_leave(table.ok_or_else(|| vanished(change.table.oid))?, change.row)
    }

    fn committed(&self) -> Snapshot {
        let stored = self.database().store().snapshot();
        Snapshot::committed(stored, &self.reader.interrupt, None)
    }

    /// Whether this node holds every scope, as a depot does.
    pub fn holds_everything(&self) -> bool {
        *self.database().store().snapshot().holdings() == ScopeSet::Everything
    }

    fn require_scope_in_each_row(&self, catalog: &Catalog, table: &Arc<Table>) -> Result<()> {
        if table.scope_options.nulls_everywhere {
            return Ok(());
        }
        let (latest, columns) = (self.latest(), scopes::deciding_columns(table));
        let (mut scan, mut row) = (latest.scan(table, columns)?, table.empty_row());
        while !columns.is_empty() && scan.next(&mut row)?.is_some() {
            if let Some(position) = columns.iter().find(|position| row[**position].is_null()) {
                let refusal = Violation { catalog, table }.null_scope(*position);
                return self.unless_restored(table.oid, Err(refusal));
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
        let mut roots = Vec::from_iter(written.map(|(_, oid, _)| *oid));
        let has_rule = |oid| {
            catalog
                .table(oid)
                .is_some_and(|it| it.scope != ScopeRule::Global)
        };
        roots.retain(|oid| has_rule(*oid) || state.rescoping.changed.contains(oid));
        let has_mode = |oid: &&Oid| catalog.table(**oid).is_some_and(|it| it.mode().is_some());
        roots.extend(state.rescoping.published.iter().filter(has_mode));
        let is_aged = |oid: &&Oid| {
            catalog
                .table(**oid)
                .is_some_and(|it| it.retention_rule().is_some())
        };
        roots.extend(state.rescoping.aged.iter().filter(is_aged));
        drop(state);
        if roots.is_empty() {
            return Vec::new();
        }
        let committed = self.connection.0.catalog();
        let follows = |table: &&Arc<Table>| {
            lineage(catalog, table).any(|ancestor| roots.contains(&ancestor.oid))
        };
        let views = views_leaving_tablets(&committed, catalog);
        let views = views.filter(|view| !follows(view));
        let moved = catalog.tables().filter(follows).chain(views);
        moved.map(|table| table.oid).collect()
    }

    /// Those of the `rescoped` tables whose rows leave the global scope with the commit itself.
    pub(super) fn tables_that_need_no_answers(
        &self,
        catalog: &Catalog,
        rescoped: &[Oid],
    ) -> Result<Vec<Oid>> {
        let mut tables = rescoped.to_vec();
        if !tables.is_empty() && !self.database().other_members()?.is_empty() {
            tables.retain(|oid| {
                catalog
                    .table(*oid)
                    .is_some_and(|it| it.materialized.is_some())
            });
        }
        Ok(tables)
    }

    /// After the commit, has archived lost updates follow the rows that it has given new ids. As a part of it, they would
    /// make the rows depend on the depots' scope, which no tablet could give back to a restored depot.
    pub(super) fn move_archived_updates(&self, rescoped: &[Oid]) {
        let answered = self.state.lock().rescoping.answered.clone();
        for &table in rescoped.iter().chain(&answered) {
            if let Err(error) = archive::follow_successors(self.database().store(), table) {
                tracing::warn!(
                    "some old lost updates are listed under their rows' former ids: {error}"
                );
            }
        }
    }

    /// After the commit, removes the tombstones that a lone node's rows have left under their old
    /// ids, so that a node which joins at once is not sent them. If this fails, they are collected
    /// later like any others.
    pub(super) fn collect_old_ids(&self, tables: &[Oid]) {
        let store = self.database().store();
        let now = store.snapshot();
        if tables.is_empty() || !is_alone(store).unwrap_or(false) {
            return;
        }
        closing::Signs::of(&now).overtaken.clear();
        if let Err(error) = now.cutoffs().and_then(|cutoffs| store.collect(&cutoffs)) {
            tracing::warn!("the rows that were given scopes have left tombstones: {error}");
        }
    }
}

/// Whether an update's new value at `position` is what an ORM or a trigger adds to every update, and so tells no more than
/// that the row is written now: the present time, or a version that counts up. A generated column is not sent at all.
fn is_stamp(change: Change, position: usize) -> bool {
    const MINUTE: u64 = 60_000_000;
    /// For the client's clock, and the time since the transaction began.
    const SLACK: u64 = 5 * MINUTE;
    let values = change.old.zip(change.new);
    let is_stamp = match values.map(|(old, new)| (&old[position], &new[position])) {
        Some((Value::Int(old), Value::Int(new))) => old.checked_add(1) == Some(*new),
        Some((_, Value::TimestampTz(time))) => time.abs_diff(timestamp_now()) <= SLACK,
        // The client may be in any zone.
        Some((_, Value::Timestamp(time))) => {
            let distance = time.abs_diff(timestamp_now()).saturating_add(SLACK);
            distance <= 14 * 60 * MINUTE + 2 * SLACK && distance % (30 * MINUTE) <= 2 * SLACK
        }
        _ => false,
    };
    is_stamp || change.table.columns[position].generated.is_some()
}

fn only_depots_change_null_scopes(table: &Table) -> Error {
    let error = error!(
        INSUFFICIENT_PRIVILEGE,
        "permission denied for table {}: only a depot may change a row's scope to or from NULL",
        table.name
    );
    error.with_hint("Run the statement on a depot.")
}

/// Keeps a commit from writing rows that were closed, or have moved, after its statements.
#[derive(Clone, Copy)]
pub(super) struct ClosedRows<'a> {
    pub catalog: &'a Catalog,
    pub latest: &'a Snapshot,
    /// Whether the transaction has the right to change the schema, and so comes before any move that is still to be.
    pub holds_schema: bool,
    /// `None` in a fleet where nothing ages.
    pub listed: Option<ListedRows<'a>>,
}

impl ClosedRows<'_> {
    /// Fails if a tablet would take a scoped row to every node. Its statements could not know where a new parent ends up.
    pub fn allow_move(self, table: &Table, seen: &Document, location: Location) -> Result<()> {
        if location.scope == ScopeId::GLOBAL
            && seen.scope().is_some_and(|it| it != ScopeId::GLOBAL)
            && closing::has_open_rows(self.catalog, table)
            && is_on_tablet(&self.latest.stored)?
        {
            return Err(only_depots_change_null_scopes(table));
        }
        self.listed
            .map_or(Ok(()), |it| it.allow_move(seen, location))
    }

    pub fn allow_write(self, key: RowKey, seen: &Document) -> Result<()> {
        if let Some(listed) = self.listed {
            listed.allow_write(key, seen)?;
        }
        if !closing::may_have_closed_rows(&self.latest.stored) || seen.is_empty() {
            return Ok(());
        }
        let table = self.catalog.table(key.table.0);
        let Some(table) = table.filter(|it| it.materialized.is_none()) else {
            return Ok(());
        };
        let now = self.latest.stored.document(key).map_err(from_store)?;
        let is_closed = if seen.scope() != Some(ScopeId::GLOBAL) {
            // It may have gone to every node since, by a NULL or by the end of its rule.
            now.is_visible() && closing::is_closed(self.catalog, table, &now)
        } else if closing::has_open_rows(self.catalog, table) {
            closing::is_closed(self.catalog, table, &now)
        } else {
            closing::is_confined(self.catalog, table)
        };
        if !self.holds_schema && is_closed {
            Err(closing::refusal(table, "change"))
        } else if now.successor(key).is_some() {
            Err(concurrent("move of a row to its scope"))
        } else if !now.has_root() {
            // It has been collected. A successor may be in a scope that this node does not hold.
            Err(concurrent("delete or move of a row"))
        } else {
            Ok(())
        }
    }
}

/// Puts the rows that the transaction has not written where their table's rule says: all of them if the commit changes
/// that rule, and otherwise the closed ones. The cells in `erased` are being dropped.
pub(super) fn move_table(
    latest: &Snapshot,
    table: &Arc<Table>,
    erased: &[siding_store::ColumnId],
    locator: &mut Locator,
    itinerary: &mut Itinerary,
    draft: &mut WriteSet,
) -> Result<()> {
    if locator.rescoped.contains(&table.oid) && !latest.has_stored_rows(table) {
        return Ok(());
    }
    let stored = &latest.stored;
    let rows: Box<dyn Iterator<Item = Result<(RowKey, Document)>>> =
        if locator.rescoped.contains(&table.oid) {
            let rows = stored.rows(TableId(table.oid)).documents();
            Box::new(rows.map(|row| row.map_err(from_store)))
        } else {
            let read = |key| Ok((key, stored.document(key).map_err(from_store)?));
            Box::new(closing::closed_rows(stored, table.oid).map(move |key| key.and_then(read)))
        };
    let refresh = Refresh::latest(stored, table.oid)?;
    for row in rows {
        latest.reader.interrupt.check()?;
        let (key, seen) = row?;
        if seen.is_deleted() {
            if locator.can_leave(table, key.row)? {
                draft.move_grave_to_depots(key, &seen).map_err(from_store)?;
            }
            continue;
        }
        let own = latest.own_write(table, key.row);
        if own.is_some_and(|write| write.deleted || write.has_changes) {
            continue;
        }
        // The rows of a refresh that has lost would count as a part of the latest if they were inserted anew.
        if refresh.is_some_and(|latest| !latest.has_inserted(key.row)) {
            draft.delete(key, &seen, &[]).map_err(from_store)?;
            continue;
        }
        let location = locator.locate_afresh(table, key.row, &seen, &seen, false)?;
        // A child of an ambiguous key must become a suspect, so that it is seen to after the repair.
        if is_under_nobody(location) {
            draft.keep_notes();
        }
        let successor = Successor {
            key: locator.key(key, &seen, location.scope)?,
            location,
        };
        let outcome = if successor.key == key {
            draft.update::<&[u8]>(key, &seen, location, [])
        } else {
            itinerary.add(key, location.scope, draft)?;
            draft.insert_anew(key, &seen, successor, |cell| !erased.contains(&cell))
        };
        outcome.map_err(from_store)?;
    }
    Ok(())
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
