//! Foreign keys and deferrable unique keys, which are checked at the end of the statement or of the transaction.
//!
//! A child holds its parent with a KEY SHARE lock, and a parent that goes holds an UPDATE lock while it looks for
//! children, so one of two such transactions waits for the other.
//!
//! After a merge, two parents can have the same key. The children then belong to both, and either may go as long as
//! the other stays: no check fails, and no action runs but a cascade of a new key (see `twins.rs`).

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use foldhash::HashMap;
use siding_store::{ColumnId, Location, RowId};
use siding_values::{NoSession, Result, Value};

use super::renumber::key_of;
use super::rows::Change;
use super::{Isolation, Locked, LockedRow, Transaction};
use crate::database::locks::{RowLock, TableLock, Wait};
use crate::errors::schema_moved;
use crate::read::serializable;
use crate::read::set_aside::HiddenRows;
use crate::read::snapshot::Snapshot;
use crate::read::writes::Tick;
use crate::schema::catalog::{
    Catalog, Constraint, Deferral, Enabled, Oid, ReferentialAction, Table, Trigger,
};
use crate::schema::keys::{Link, Membership, Reference};
use crate::schema::layout::Decoder;

/// Where a statement's checks begin among the transaction's.
#[derive(Clone, Copy, Debug)]
pub struct PendingChecks(Tick);

impl PendingChecks {
    /// Whether the transaction has written a row since this point.
    pub fn covers(self, row: &LockedRow) -> bool {
        row.tick.is_some_and(|tick| tick >= self.0)
    }
}

/// The checks that a statement has yet to run, out of reach of the statements of its triggers.
pub struct DueChecks {
    taken_until: PendingChecks,
    checks: VecDeque<Check>,
}

impl DueChecks {
    pub fn since(start: PendingChecks) -> Self {
        Self {
            taken_until: start,
            checks: VecDeque::new(),
        }
    }
}

/// Something that must be true before the transaction commits.
#[derive(Clone)]
pub(super) struct Check {
    /// Of the write that asked for it.
    pub tick: Tick,
    table: Oid,
    constraint: Oid,
    demand: Demand,
    /// The table whose write asked for it, until SET CONSTRAINTS has had it run.
    pending_on: Option<Oid>,
}

#[derive(Clone)]
enum Demand {
    /// The row, as it is by then, has its key to itself, or has a parent.
    Row(RowId),
    /// No child points to these values after `action`. Unless that is RESTRICT, another parent may take them over.
    NoChildren {
        referenced: Arc<[Value]>,
        action: ReferentialAction,
    },
    /// The row acknowledges its parent, if it has one that is renumbered. [`Self::Row`] includes this.
    Acknowledges(RowId),
    /// So do all the children that point to these values.
    ChildrenAcknowledge(Arc<[Value]>),
}

/// What `SET CONSTRAINTS` has said.
#[derive(Clone, Debug, Default)]
pub(super) struct Timing {
    all_deferred: Option<bool>,
    deferred: BTreeMap<Oid, bool>,
}

/// What one round of checks reuses from row to row.
#[derive(Default)]
struct Buffers {
    decoders: HashMap<Oid, Decoder>,
    row: Vec<Value>,
    key: Vec<u8>,
}

impl Transaction {
    /// Marks the start of a statement that writes, for [`Self::check_constraints`].
    pub fn start_writing(&self) -> PendingChecks {
        PendingChecks(self.connection.0.state.lock().tick)
    }

    /// Ends a statement that wrote, after its referential actions: checks foreign keys and deferrable unique keys,
    /// except those that are deferred.
    pub fn check_constraints(&self, since: PendingChecks) -> Result<()> {
        self.check_constraints_until(&mut DueChecks::since(since), self.start_writing())
    }

    /// The same for the statement's writes before `end`, so that triggers can fire between them.
    pub fn check_constraints_until(&self, due: &mut DueChecks, end: PendingChecks) -> Result<()> {
        let since = std::mem::replace(&mut due.taken_until, self.start_writing());
        let mut state = self.state.lock();
        let first = state.checks.partition_point(|check| check.tick < since.0);
        let (mut checks, participant) = (state.checks.split_off(first), state.participant.clone());
        drop(state);
        if !checks.is_empty() || !due.checks.is_empty() {
            let catalog = self.catalog();
            let deferred: Vec<_> = checks
                .extract_if(.., |check| self.waits(&catalog, check))
                .collect();
            self.state.lock().checks.extend(deferred);
            if due.checks.is_empty() {
                due.checks = checks.into();
            } else {
                due.checks.extend(checks);
            }
            let count = due.checks.partition_point(|check| check.tick < end.0);
            self.run_checks(&catalog, due.checks.range(..count))?;
            due.checks.drain(..count);
        }
        participant.map_or(Ok(()), |participant| participant.check())
    }

    /// Runs a statement's checks now, deferred or not, and has `judge` say which failures count.
    pub(super) fn judge_checks(
        &self,
        since: PendingChecks,
        mut judge: impl FnMut(Result<()>) -> Result<()>,
    ) -> Result<()> {
        let mut state = self.state.lock();
        let first = state.checks.partition_point(|check| check.tick < since.0);
        let checks = state.checks.split_off(first);
        drop(state);
        let catalog = self.catalog();
        for check in checks.chunks(1) {
            judge(self.run_checks(&catalog, check))?;
        }
        Ok(())
    }

    /// `SET CONSTRAINTS`, for all of them if none are given.
    pub fn set_constraints(&self, constraints: Option<&[Oid]>, deferred: bool) -> Result<()> {
        let mut state = self.state.lock();
        match constraints {
            Some(constraints) => state
                .timing
                .deferred
                .extend(constraints.iter().map(|oid| (*oid, deferred))),
            None => {
                state.timing = Timing {
                    all_deferred: Some(deferred),
                    ..Timing::default()
                }
            }
        }
        // They stay in the list, because rolling back to a savepoint may undo what made them pass.
        let mut due = if deferred {
            Vec::new()
        } else {
            state.checks.clone()
        };
        drop(state);
        let catalog = self.catalog();
        due.retain(|check| !self.waits(&catalog, check));
        self.run_checks(&catalog, &due)?;
        let settled = BTreeSet::from_iter(due.iter().map(|check| (check.tick, check.constraint)));
        let checks = &mut self.state.lock().checks;
        let settled = checks
            .iter_mut()
            .filter(|check| settled.contains(&(check.tick, check.constraint)));
        settled.for_each(|check| check.pending_on = None);
        Ok(())
    }

    /// Turns off foreign keys and ordinary triggers, or turns them on again.
    pub fn set_replica(&self, is_replica: bool) {
        self.state.lock().is_replica = is_replica;
    }

    pub fn is_enabled(&self, trigger: &Trigger) -> bool {
        match trigger.enabled {
            Enabled::Never => false,
            Enabled::AtOrigin => !self.state.lock().is_replica,
            Enabled::AtReplica => self.state.lock().is_replica,
            Enabled::Always => true,
        }
    }

    /// Whether writes to a table leave its parents and children alone.
    pub fn ignores_foreign_keys(&self, table: &Table) -> bool {
        table.ignores_foreign_keys || self.state.lock().is_replica
    }

    /// Whether a write to a table is checked against a foreign key of `child`. If not, the commit leaves notes as a merge does,
    /// so that orphans are listed here too. A row cannot do without the parent that it takes its scope from.
    fn enforces(&self, written: &Table, child: &Table, key: Oid) -> bool {
        let enforces = !self.ignores_foreign_keys(written)
            || (child.scope_key.as_ref().is_some_and(|it| it.oid == key)
                && !(written.oid == child.oid && self.takes_early_children()));
        if !enforces {
            self.state.lock().keeps_notes = true;
        }
        enforces
    }

    /// Whether a write to this table has left a check that has yet to run.
    pub fn has_pending_checks(&self, table: Oid) -> bool {
        self.state
            .lock()
            .checks
            .iter()
            .any(|check| check.pending_on == Some(table))
    }

    /// Whether a constraint or constraint trigger is deferred at the moment.
    pub fn is_deferred(&self, oid: Oid, deferral: Deferral) -> bool {
        let chosen = || {
            let timing = &self.state.lock().timing;
            timing.deferred.get(&oid).copied().or(timing.all_deferred)
        };
        deferral != Deferral::NotDeferrable
            && chosen().unwrap_or(deferral == Deferral::InitiallyDeferred)
    }

    fn waits(&self, catalog: &Catalog, check: &Check) -> bool {
        let constraint = catalog
            .table(check.table)
            .and_then(|table| table.constraint(check.constraint));
        let can_wait = match check.demand {
            Demand::Row(_) => true,
            Demand::NoChildren { action, .. } => action != ReferentialAction::Restrict,
            Demand::Acknowledges(_) | Demand::ChildrenAcknowledge(_) => false,
        };
        can_wait
            && constraint
                .is_some_and(|constraint| self.is_deferred(constraint.oid, constraint.deferral))
    }

    /// The first step of a commit, which may be taken early if nothing but the commit follows.
    pub fn run_deferred_checks(&self) -> Result<()> {
        let checks = std::mem::take(&mut self.state.lock().checks);
        if checks.is_empty() {
            Ok(())
        } else {
            self.run_checks(&self.catalog(), &checks)
        }
    }

    /// Queues what a write that has just been logged leaves to be checked.
    pub(super) fn queue_checks(&self, catalog: &Catalog, change: Change, tick: Tick) -> Result<()> {
        let table = change.table;
        let pending_on = Some(table.oid);
        let queue = |table, constraint, demand| {
            self.state.lock().checks.push(Check {
                tick,
                table,
                constraint,
                demand,
                pending_on,
            })
        };
        if table
            .constraints
            .iter()
            .any(|it| it.deferral != Deferral::NotDeferrable && it.index().is_some())
        {
            change.new_keys(|index, _| {
                table
                    .deferrable(index)
                    .inspect(|constraint| queue(table.oid, *constraint, Demand::Row(change.row)));
                Ok(())
            })?;
        }
        for (constraint, key) in table.foreign_keys() {
            let has_value =
                |new: &[Value]| key.columns.iter().any(|position| !new[*position].is_null());
            if !change.new.is_some_and(has_value) || !change.touches(&key.columns) {
                continue;
            }
            if self.enforces(table, table, constraint.oid) {
                queue(table.oid, constraint.oid, Demand::Row(change.row));
            } else if self.has_renumbered_rows(key.parent)? {
                queue(table.oid, constraint.oid, Demand::Acknowledges(change.row));
            }
        }

        let references = catalog.references_to(table.oid);
        if !references.is_empty() && self.has_renumbered_rows(table.oid)? {
            for link in references.iter().filter_map(|it| catalog.link(it)) {
                if link.has_parent_like(table) && change.touches(&link.key.parent_columns) {
                    for row in change.old.into_iter().chain(change.new) {
                        let demand = Demand::ChildrenAcknowledge(link.referenced(row).into());
                        queue(link.child.oid, link.constraint.oid, demand);
                    }
                }
            }
        }

        // No constraint looks after such children, so the notes must lead to them.
        if change.touches_key()
            && crate::schema::scopes::unenforced_keys_to(catalog, table.oid)
                .next()
                .is_some()
        {
            self.state.lock().keeps_notes = true;
        }
        let Some(old) = change.old else { return Ok(()) };
        for constraint in references {
            if catalog
                .link(constraint)
                .is_some_and(|link| !link.has_parent_like(table))
            {
                return Err(schema_moved());
            }
            let Some(link) = catalog
                .link(constraint)
                .filter(|link| change.touches(&link.key.parent_columns))
            else {
                continue;
            };
            self.forget_parents();
            let referenced = link.referenced(old);
            let action = if change.new.is_some() {
                link.key.on_update
            } else {
                link.key.on_delete
            };
            let restrict = action == ReferentialAction::Restrict;
            let is_free = referenced.iter().any(Value::is_null)
                || restrict && self.has_other_parent(&link, &referenced)?;
            if !is_free && self.enforces(table, link.child, constraint.oid) {
                queue(
                    constraint.table,
                    constraint.oid,
                    Demand::NoChildren {
                        referenced: referenced.into(),
                        action,
                    },
                );
            }
        }
        Ok(())
    }

    fn run_checks<'c>(
        &self,
        catalog: &Catalog,
        checks: impl IntoIterator<Item = &'c Check>,
    ) -> Result<()> {
        let mut buffers = Buffers::default();
        for check in checks {
            self.reader.interrupt.check()?;
            let Some(table) = catalog.table(check.table) else {
                continue;
            };
            let Some(constraint) = table.constraint(check.constraint) else {
                continue;
            };
            match (&check.demand, catalog.link(constraint)) {
                (Demand::Row(row), Some(link)) => {
                    self.check_parent(catalog, link, *row, &mut buffers)?;
                    self.acknowledge_parent(link, *row)?;
                }
                (Demand::Row(row), None) => self.check_key(table, constraint.index(), *row)?,
                (Demand::NoChildren { referenced, action }, Some(link)) => {
                    self.check_children(catalog, link, referenced, *action)?
                }
                (Demand::Acknowledges(row), Some(link)) => self.acknowledge_parent(link, *row)?,
                (Demand::ChildrenAcknowledge(referenced), Some(link)) => {
                    self.adopt_children(link, referenced)?
                }
                (_, None) => {}
            }
        }
        Ok(())
    }

    pub(super) fn check_key(
        &self,
        table: &Arc<Table>,
        index: Option<Oid>,
        row: RowId,
    ) -> Result<()> {
        let Some(index) = index.and_then(|index| table.index(index)) else {
            return Ok(());
        };
        let Some(write) = self.own_write(table, row).filter(|write| !write.deleted) else {
            return Ok(());
        };
        let (values, mut key) = (Decoder::all(table).row(row, &write.version()?)?, Vec::new());
        if index.key(&values, &mut key) != Membership::Exclusive {
            return Ok(());
        }
        self.require_unique(
            Change {
                table,
                row,
                old: None,
                new: Some(&values),
            },
            index,
            &key,
            &NoSession,
        )
    }

    fn check_parent(
        &self,
        catalog: &Catalog,
        link: Link,
        row: RowId,
        buffers: &mut Buffers,
    ) -> Result<()> {
        let Some(write) = self
            .own_write(link.child, row)
            .filter(|write| !write.deleted)
        else {
            return Ok(());
        };
        // A key with no name is only there to give the row a scope.
        let version = write.version()?;
        let location = version
            .change(ColumnId::LOCATION)
            .and_then(Location::decode);
        if link.constraint.name.is_empty() && location.is_some() {
            return Ok(());
        }
        let Buffers { decoders, row, key } = buffers;
        row.resize(row.len().max(link.child.columns.len()), Value::Null);
        let decoder = decoders
            .entry(link.constraint.oid)
            .or_insert_with(|| Decoder::new(link.child, &link.key.columns));
        decoder.decode(write.row, &version, row)?;
        match link.parent_key(row, key) {
            Reference::None => Ok(()),
            Reference::Key if self.has_parent(&link, key)? => {
                self.require_shared_parent(&link, key)
            }
            Reference::Key | Reference::Impossible => Err(link.missing_parent(catalog, row)),
        }
    }

    /// Whether another parent has the values that one has just given up. If so, it keeps them.
    fn has_other_parent(&self, link: &Link, referenced: &[Value]) -> Result<bool> {
        self.hands_children_over(link, referenced)
    }

    /// Holds another parent with this key, if there is one. The children may then have to move to its scope.
    fn hands_children_over(&self, link: &Link, referenced: &[Value]) -> Result<bool> {
        let key = link.key_of(referenced);
        let has_heir = self.hold_parent(link, &key, Wait::Block)?.is_some();
        self.state.lock().keeps_notes |= has_heir && link.child.scope_key.is_some();
        if has_heir && link.decides_scope() {
            self.send_children_to_heir(*link, referenced)?;
        }
        Ok(has_heir)
    }

    fn check_children(
        &self,
        catalog: &Catalog,
        link: Link,
        referenced: &[Value],
        action: ReferentialAction,
    ) -> Result<()> {
        let restrict = action == ReferentialAction::Restrict;
        self.lock_table(link.child.oid, TableLock::RowShare, Wait::Block)?;
        let mut held = None;
        while let Some(child) = self.first_child(link, referenced, action)? {
            if held.is_none() && !restrict && self.has_other_parent(&link, referenced)? {
                return Ok(());
            }
            if held.replace(child) == Some(child) {
                return Err(link.still_referenced(catalog, referenced));
            }
            // Another transaction may be taking this child away.
            self.has_other_writer(child, Wait::Block)?;
        }
        self.require_no_children_in_snapshot(link, referenced)
    }

    /// Under SERIALIZABLE, a parent cannot go on the strength of another transaction's taking its children away,
    /// while the snapshot still shows them.
    fn require_no_children_in_snapshot(&self, link: Link, referenced: &[Value]) -> Result<()> {
        let Some(pinned) = self
            .pinned()
            .filter(|_| self.isolation() == Isolation::Serializable)
        else {
            return Ok(());
        };
        let (latest, key) = (self.latest(), link.key_of(referenced));
        if latest.parent(&link, &key)?.is_some() {
            return Ok(());
        }
        for child in pinned.children(link, referenced)? {
            if key_of(&latest, link, child?)?.as_ref() != Some(&key) {
                return Err(serializable::failure());
            }
        }
        Ok(())
    }

    /// A child that keeps a parent from giving these values up.
    ///
    /// One that was merged too late for a cascade or its kin does not. It is listed, as if it had come after the commit.
    /// So is one that is set aside.
    fn first_child(
        &self,
        link: Link,
        referenced: &[Value],
        action: ReferentialAction,
    ) -> Result<Option<RowId>> {
        let has_acted = !matches!(
            action,
            ReferentialAction::NoAction | ReferentialAction::Restrict
        );
        let latest = self.latest();
        let mut hidden = HiddenRows::new(&latest, link.child);
        for child in latest.children(link, referenced)? {
            let child = child?;
            let left = (link.constraint.oid, child);
            if self.state.lock().left_to_twins.contains(&left) {
                continue;
            }
            if hidden.has(child)? || (has_acted && self.came_after_action(&latest, link, child)?) {
                self.state.lock().keeps_notes = true;
            } else if !self.is_left_behind(link, &link.key_of(referenced), child)? {
                return Ok(Some(child));
            }
        }
        Ok(None)
    }

    /// Whether a merge may have brought a child after a referential action had listed the children.
    fn came_after_action(&self, latest: &Snapshot, link: Link, child: RowId) -> Result<bool> {
        let Some(late) = self.late_writes(link.child.oid, &latest.stored) else {
            return Ok(false);
        };
        Ok(late.has_moved(link.child.key(child))? || self.has_late_key(latest, link, child)?)
    }

    /// For referential actions, after the row `actor` with the values `parent` was deleted or its key updated: the children
    /// that this leaves without a parent, locked for update. A duplicate of the parent keeps them all, but for those
    /// that were written under `actor`, if its new key `cascades`.
    pub fn referencing_rows(
        &self,
        foreign_key: &Constraint,
        (actor, parent): (RowId, &[Value]),
        cascades: bool,
    ) -> Result<Vec<LockedRow>> {
        // First, since the child may be altered during the wait.
        self.lock_table(foreign_key.table, TableLock::RowExclusive, Wait::Block)?;
        let catalog = self.catalog();
        if catalog.definition(foreign_key.oid).is_none() {
            return Ok(Vec::new());
        }
        let link = catalog
            .link_by_oid(foreign_key.oid)
            .filter(|link| link.constraint.kind == foreign_key.kind)
            .ok_or_else(schema_moved)?;
        let referenced = link.referenced(parent);
        let key = link.key_of(&referenced);
        if referenced.iter().any(Value::is_null) {
            return Ok(Vec::new());
        }
        let twins = self.rows_that_had_key(&link, &key)?;
        let has_twin = self.has_duplicate_left(&link, &referenced, &twins)?;
        if has_twin && !cascades {
            return Ok(Vec::new());
        }
        let latest = self.latest();
        let snapshot = self.pinned().unwrap_or_else(|| latest.clone());
        let (mut children, mut child_key) = (Vec::new(), Vec::new());
        let mut hidden = HiddenRows::new(&latest, link.child);
        // A row that is set aside follows its parent's new key only where it stays hidden by that.
        let is_in_key = |place: usize| {
            let inputs = &link.child.layout.indexes[place].inputs;
            link.key.columns.iter().any(|it| inputs.contains(it))
        };
        let hidden_rows_follow = cascades && !link.child.set_aside_key().is_some_and(is_in_key);
        for child in latest.children(link, &referenced)? {
            let child = child?;
            if !hidden_rows_follow && hidden.has(child)? {
                continue;
            }
            let is_twins_child = if has_twin {
                let meant = latest.twin_of_child(&link, &key, child)?;
                !meant.is_some_and(|meant| meant.is_same_row(actor))
            } else {
                twins.len() > 1 && self.is_left_to_twin(link, &key, child, (actor, &twins))?
            };
            if is_twins_child || self.is_left_behind(link, &key, child)? {
                continue;
            }
            let is_in_doubt = self.is_in_doubt(link, child, actor)?;
            if (is_in_doubt || self.is_listed_under(link, child, actor)?)
                && latest.version(link.parent, actor)?.is_none()
            {
                let mut state = self.state.lock();
                state.keeps_notes = true;
                state.left_to_twins.insert((foreign_key.oid, child));
                continue;
            }
            if is_in_doubt && cascades {
                let mut state = self.state.lock();
                state.following_in_doubt.insert((foreign_key.oid, child));
            }
            if let Locked::Same(row) | Locked::Changed(row) = self.lock_row(
                &snapshot,
                link.child,
                child,
                RowLock::NoKeyUpdate,
                Wait::Block,
            )? {
                require_readable(&row.values, &link.key.columns)?;
                if link.parent_key(&row.values, &mut child_key) == Reference::Key
                    && child_key == key
                {
                    children.push(row);
                }
            }
        }
        Ok(children)
    }

    /// To be called after a parent whose `old` key cannot be read was deleted, or given a `new` one. Nobody can tell
    /// which children were its own, so this fails as that read did if any child is now without a parent.
    pub fn require_no_orphans(
        &self,
        foreign_key: &Constraint,
        old: &[Value],
        new: Option<&[Value]>,
    ) -> Result<()> {
        self.lock_table(foreign_key.table, TableLock::RowExclusive, Wait::Block)?;
        let (catalog, latest) = (self.catalog(), self.latest());
        let Some(link) = catalog.link_by_oid(foreign_key.oid) else {
            return Ok(());
        };
        if let Some(new) = new {
            require_readable(new, &link.key.parent_columns)?;
            // The lost value has been written again. Other children may belong to other such parents.
            let referenced = link.referenced(new);
            if !referenced.iter().any(Value::is_null)
                && latest
                    .children(link, &referenced)?
                    .next()
                    .transpose()?
                    .is_some()
            {
                return Ok(());
            }
        }
        let mut scan = crate::Scan::new(&latest, link.child, &link.key.columns);
        scan.start_whole();
        let (mut child, mut key) = (link.child.empty_row(), Vec::new());
        while scan.next(&mut child)?.is_some() {
            if link.parent_key(&child, &mut key) == Reference::Key
                && latest.parents(&link, &key)?.is_empty()
            {
                return require_readable(old, &link.key.parent_columns);
            }
        }
        Ok(())
    }

    /// The parents that had this key before the transaction.
    fn rows_that_had_key(&self, link: &Link, key: &[u8]) -> Result<Vec<RowId>> {
        let before = crate::Snapshot {
            tick: self.start(),
            ..self.latest()
        };
        before.parents(link, key)
    }

    /// Whether one of the parents that had a key before this transaction still has it. One that has only just taken the key over,
    /// as in `SET id = id + 1`, does not inherit the children.
    fn has_duplicate_left(
        &self,
        link: &Link,
        referenced: &[Value],
        earlier: &[RowId],
    ) -> Result<bool> {
        let key = &link.key_of(referenced);
        let latest = self.latest();
        if earlier.len() < 2 {
            return Ok(false);
        }
        let mut now = latest.rows_with_key(link.parent, link.index.oid, key)?;
        Ok(now.try_fold(false, |found, row| {
            Ok::<_, siding_values::Error>(found || earlier.contains(&row?))
        })? && self.hands_children_over(link, referenced)?)
    }
}

/// Fails if the row has only a stand-in at one of these positions.
fn require_readable(row: &[Value], positions: &[usize]) -> Result<()> {
    for &position in positions {
        if crate::is_stand_in(&row[position]) {
            row[position].load(&NoSession)?;
        }
    }
    Ok(())
}
