//! What a write sets off: triggers, referential actions and constraint checks.
//!
//! BEFORE triggers fire as each row is written. The rest waits for the end of the statement, in one queue as in
//! PostgreSQL: each row's referential actions and AFTER triggers, and then the AFTER triggers for the statement. An action
//! is a write too, and what it sets off goes to the back of the queue. Before a trigger fires, all earlier writes are checked.
//!
//! In PostgreSQL the actions and checks are themselves triggers, which fire in the order of their names. So a row trigger
//! with an *early* name comes before those of its row.

use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::sync::Arc;

use siding_tables::catalog::{
    Constraint, Deferral, ForeignKey, ReferentialAction, Timing, Trigger,
};
use siding_tables::{
    Catalog, DueChecks, Locked, LockedRow, Oid, PendingChecks, RowId, RowLock, SetColumns, Table,
    Wait, is_stand_in,
};
use siding_values::{Coercion, Error, Expr, Result, SqlState, Type, Value};

use super::buffer::{Memory, Reservation, saved, size_of_row};
use super::triggered_sums;
use crate::bind::{Binder, row_type};
use crate::plan::WriteTarget;
use crate::{Event, Firing, Host, Parameters, SumInRow, fires};

/// What the names of PostgreSQL's triggers for foreign keys start with.
const FOREIGN_KEY_TRIGGERS: &str = "RI_ConstraintTrigger";

/// All that one statement has set off.
pub struct Effects {
    catalog: Arc<Catalog>,
    checks: DueChecks,
    writers: Vec<Writer>,
    /// For each of the writers' tallies.
    written: Vec<Written>,
    queue: VecDeque<Queued>,
    /// The tables that the statement itself inserts into or updates.
    filled_tables: Vec<Oid>,
    /// The rows that the statement itself updated or deleted. They move to the set only when one is looked for.
    changed: (Vec<RowId>, BTreeSet<RowId>),
    reservation: Reservation,
}

/// What the writers of one relation and event have done. They differ in their `UPDATE OF` triggers.
#[derive(Default)]
struct Written {
    /// Its old and its new rows, if an AFTER trigger needs them.
    rows: [Vec<Vec<Value>>; 2],
    /// How many [`Queued::End`] it has in the queue. Only the last fires.
    queued_ends: usize,
    /// Whether a trigger has been shown its transition tables. Further rows then need a new writer.
    is_closed: bool,
}

/// What waits for the end of the statement. The writes before `checked` are checked before a trigger fires.
enum Queued {
    Action(Box<Orphans>),
    /// One of a writer's AFTER triggers for one of its rows.
    Firing {
        writer: usize,
        trigger: usize,
        row: usize,
        checked: PendingChecks,
    },
    /// A writer's AFTER triggers for the statement.
    End {
        writer: usize,
        checked: PendingChecks,
    },
}

/// One kind of write to one relation. It is cheap to clone.
#[derive(Clone)]
pub struct Writer {
    number: usize,
    /// Which [`Written`] it adds to.
    tally: usize,
    target: WriteTarget,
    event: Event,
    /// If it has triggers: those, and the type of its rows.
    triggers: Option<Rc<(Vec<Arc<Trigger>>, Type)>>,
}

/// The children of a row whose key is gone.
struct Orphans {
    constraint: Arc<Constraint>,
    children: Vec<(RowId, Vec<Value>)>,
    /// The parent's new key, unless it was deleted.
    new_key: Option<Vec<Value>>,
    /// Set if the rest of the statement may write further children of the old key.
    former_parent: Option<FormerParent>,
}

/// A row that has given up a key.
struct FormerParent {
    id: RowId,
    old_key: Vec<Value>,
    /// When its children were listed.
    listed_at: PendingChecks,
}

impl Writer {
    fn table(&self) -> Result<&Arc<Table>> {
        match &self.target {
            WriteTarget::Table(table) => Ok(table),
            WriteTarget::View(_) => Err(Error::internal("a view has no rows of its own")),
        }
    }

    fn firings(&self, timing: Timing, for_each_row: bool) -> impl Iterator<Item = Firing<'_>> {
        self.triggers.iter().flat_map(move |all| {
            let fitting = all
                .0
                .iter()
                .filter(move |it| it.timing == timing && it.for_each_row == for_each_row);
            let (event, row_type) = (self.event, &all.1);
            fitting.map(move |trigger| Firing {
                trigger,
                event,
                row_type,
                old: None,
                new: None,
                old_table: &[],
                new_table: &[],
                sums: &[],
            })
        })
    }

    pub fn has_before_triggers(&self) -> bool {
        self.firings(Timing::Before, true).next().is_some()
    }

    /// Fires the BEFORE triggers for an inserted row, which may change it. False if one says to skip the row.
    pub fn before(&self, host: &dyn Host, new: &mut Vec<Value>) -> Result<bool> {
        self.intercept(host, Timing::Before, None, new, &[])
    }

    /// As [`Self::before`], for the triggers that stand in for a write to a view.
    pub fn instead(
        &self,
        host: &dyn Host,
        old: Option<&[Value]>,
        new: &mut Vec<Value>,
    ) -> Result<bool> {
        self.intercept(host, Timing::InsteadOf, old, new, &[])
    }

    fn intercept(
        &self,
        host: &dyn Host,
        timing: Timing,
        old: Option<&[Value]>,
        new: &mut Vec<Value>,
        sums: &[SumInRow],
    ) -> Result<bool> {
        if self.firings(timing, true).next().is_some() {
            host.begin_triggered_row(self.target.oid(), self.event);
        }
        for firing in self.firings(timing, true) {
            let has_new = self.event != Event::Delete;
            if let (WriteTarget::Table(table), Event::Update) = (&self.target, self.event) {
                // Generated columns are computed after the triggers, which see NULL and not the old value.
                for (value, column) in new.iter_mut().zip(&table.columns) {
                    if column.generated.is_some() {
                        *value = Value::Null;
                    }
                }
            }
            match host.fire_trigger(Firing {
                old,
                new: has_new.then_some(new),
                sums,
                ..firing
            })? {
                Some(row) if has_new => *new = row,
                Some(_) => {}
                None => return Ok(false),
            }
        }
        Ok(true)
    }

    fn keeps_rows(&self) -> bool {
        let needs_rows =
            |it: &Arc<Trigger>| it.for_each_row || it.old_table.is_some() || it.new_table.is_some();
        self.triggers
            .iter()
            .flat_map(|all| &all.0)
            .any(|it| it.timing == Timing::After && needs_rows(it))
    }
}

impl Effects {
    pub fn new(host: &dyn Host, memory: &Memory, filled_tables: Vec<Oid>) -> Self {
        Self {
            catalog: host.transaction().catalog(),
            checks: DueChecks::since(host.transaction().start_writing()),
            writers: Vec::new(),
            written: Vec::new(),
            queue: VecDeque::new(),
            filled_tables,
            changed: Default::default(),
            reservation: memory.reserve(),
        }
    }

    /// Gets ready to write, and fires the BEFORE STATEMENT triggers. `columns` are those that an UPDATE sets.
    pub fn begin(
        &mut self,
        host: &dyn Host,
        target: &WriteTarget,
        event: Event,
        columns: &[usize],
    ) -> Result<Writer> {
        if let WriteTarget::Table(table) = target {
            match event {
                // These are refused row by row, since an ORM's cascade sends some that find none.
                Event::Update | Event::Delete => {
                    host.transaction().require_held(&self.catalog, table)?
                }
                _ => host.transaction().require_writable(&self.catalog, table)?,
            }
        }
        let is_updated = |position: &usize| {
            columns.contains(position) || self.is_generated_anew(target, *position, columns, event)
        };
        let applies = |trigger: &&Arc<Trigger>| {
            let watches = event != Event::Update
                || trigger.columns.is_empty()
                || trigger.columns.iter().any(is_updated);
            let has_work = match (trigger.searched_columns(), target, event) {
                // If a name is wrong, the trigger must run to say so.
                (Some(names), WriteTarget::Table(table), Event::Update)
                    if names
                        .iter()
                        .all(|name| table.columns.iter().any(|it| it.name == *name)) =>
                {
                    (0..)
                        .zip(&table.columns)
                        .any(|(position, it)| names.contains(&it.name) && is_updated(&position))
                }
                _ => true,
            };
            watches
                && has_work
                && fires(trigger, trigger.timing, event)
                && host.transaction().is_enabled(trigger)
        };
        let triggers: Vec<Arc<Trigger>> = self
            .catalog
            .triggers(target.oid())
            .iter()
            .filter(applies)
            .cloned()
            .collect();
        let mut alike = self.writers.iter().filter(|known| {
            (known.target.oid(), known.event) == (target.oid(), event)
                && !self.written[known.tally].is_closed
        });
        let open_tally = alike.clone().next().map(|it| it.tally);
        if let Some(known) =
            alike.find(|it| it.triggers.as_ref().map_or(&[][..], |all| &all.0) == triggers)
        {
            return Ok(known.clone());
        }
        let ty = (!triggers.is_empty())
            .then(|| row_type(&self.catalog, target.oid()))
            .flatten();
        let writer = Writer {
            number: self.writers.len(),
            tally: open_tally.unwrap_or(self.written.len()),
            target: target.clone(),
            event,
            triggers: ty.map(|ty| Rc::new((triggers, ty))),
        };
        self.writers.push(writer.clone());
        if open_tally.is_some() {
            return Ok(writer);
        }
        self.written.push(Default::default());
        writer
            .firings(Timing::Before, false)
            .try_for_each(|firing| host.fire_trigger(firing).map(drop))?;
        Ok(writer)
    }

    /// Whether a column is a generated one that an update of `columns` computes again. All are if a trigger can change the row.
    fn is_generated_anew(
        &self,
        target: &WriteTarget,
        position: usize,
        columns: &[usize],
        event: Event,
    ) -> bool {
        let WriteTarget::Table(table) = target else {
            return false;
        };
        let Some(generated) = table
            .columns
            .get(position)
            .and_then(|it| it.generated.as_ref())
        else {
            return false;
        };
        let can_change_row =
            |it: &Arc<Trigger>| it.for_each_row && fires(it, Timing::Before, event);
        generated
            .bound
            .columns()
            .iter()
            .any(|input| columns.contains(input))
            || self.catalog.triggers(table.oid).iter().any(can_change_row)
    }

    /// Inserts a row that the BEFORE triggers have seen. `None` if a merge has taken its key in one of the `arbiters` of ON CONFLICT.
    pub fn insert(
        &mut self,
        host: &dyn Host,
        writer: &Writer,
        arbiters: &[Oid],
        new: &mut [Value],
    ) -> Result<Option<RowId>> {
        let (transaction, table) = (host.transaction(), writer.table()?);
        let start = transaction.start_writing();
        let Some(id) = transaction.insert_unless_taken(table, arbiters, new, host)? else {
            return Ok(None);
        };
        host.note_stored_row(table, id, &[new])?;
        self.note(host, writer, start, None, Some(new))?;
        Ok(Some(id))
    }

    /// False if a trigger skipped the row.
    pub fn update(
        &mut self,
        host: &dyn Host,
        writer: &Writer,
        (old, new): (&LockedRow, &mut Vec<Value>),
        set: SetColumns,
        check: impl FnOnce(&[Value]) -> Result<()>,
    ) -> Result<bool> {
        host.transaction()
            .require_writable(&self.catalog, writer.table()?)?;
        let totals = Vec::from_iter(set.added.iter().map(|it| (*it, new[*it].clone())));
        let sums = match writer.has_before_triggers() {
            true => triggered_sums::before(writer.table()?, set),
            false => Vec::new(),
        };
        if !self.before_change(host, writer, old, new, &sums)? {
            return Ok(false);
        }
        check(new)?;
        // A trigger's new total may be made from the old one in any way.
        let kept = totals
            .iter()
            .filter(|(it, total)| new[*it].is_identical(total));
        let added = &Vec::from_iter(kept.map(|(position, _)| *position));
        let revised = triggered_sums::after(writer.table()?, &sums, [&old.values, new], set)?;
        let mut set = SetColumns { added, ..set };
        if let Some([repeated, replaced]) = &revised {
            (set.repeated, set.replaced) = (repeated, replaced);
        }
        let start = host.transaction().start_writing();
        host.transaction()
            .update_columns(writer.table()?, old, new, set, host)?;
        host.note_stored_row(writer.table()?, old.id, &[&old.values, new])?;
        self.note(host, writer, start, Some(old), Some(new))
            .map(|()| true)
    }

    /// False if a trigger skipped the row.
    pub fn delete(&mut self, host: &dyn Host, writer: &Writer, old: &LockedRow) -> Result<bool> {
        host.transaction()
            .require_writable(&self.catalog, writer.table()?)?;
        if !self.before_change(host, writer, old, &mut Vec::new(), &[])? {
            return Ok(false);
        }
        let start = host.transaction().start_writing();
        host.transaction().delete(writer.table()?, old)?;
        self.note(host, writer, start, Some(old), None)
            .map(|()| true)
    }

    /// Fires the BEFORE triggers of an update or a delete. They may not write the row themselves.
    fn before_change(
        &mut self,
        host: &dyn Host,
        writer: &Writer,
        old: &LockedRow,
        new: &mut Vec<Value>,
        sums: &[SumInRow],
    ) -> Result<bool> {
        if writer.has_before_triggers() {
            let (transaction, before) = (host.transaction(), host.transaction().snapshot());
            if !writer.intercept(host, Timing::Before, Some(&old.values), new, sums)? {
                return Ok(false);
            }
            if let Locked::WrittenHere = transaction.lock_row(
                &before,
                writer.table()?,
                old.id,
                RowLock::KeyShare,
                Wait::Block,
            )? {
                return Err(written_by_trigger());
            }
        }
        self.changed.0.push(old.id);
        self.reservation.grow(2 * size_of::<RowId>()).map(|()| true)
    }

    /// For a row that this transaction has written since the statement began. If the statement did that itself, the row
    /// is passed over. If a trigger or a function did, passing over it would lose a write.
    pub fn check_written_here(&mut self, row: RowId) -> Result<()> {
        let (recent, earlier) = &mut self.changed;
        earlier.extend(recent.drain(..));
        if earlier.contains(&row) {
            Ok(())
        } else {
            Err(written_by_trigger())
        }
    }

    /// Queues what the write of one row, which began at `start`, sets off.
    fn note(
        &mut self,
        host: &dyn Host,
        writer: &Writer,
        start: PendingChecks,
        old_row: Option<&LockedRow>,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let mut late = Vec::new();
        if writer.keeps_rows() {
            let old = old_row.map(|it| &it.values[..]);
            let end = host.transaction().start_writing();
            let [olds, news] = &mut self.written[writer.tally].rows;
            for (trigger, firing) in writer.firings(Timing::After, true).enumerate() {
                if !host.trigger_condition_holds(Firing { old, new, ..firing })? {
                    continue;
                }
                let queued = |checked| Queued::Firing {
                    writer: writer.number,
                    trigger,
                    row: olds.len().max(news.len()),
                    checked,
                };
                self.reservation.grow(size_of::<Queued>())?;
                if firing.trigger.name.as_str() < FOREIGN_KEY_TRIGGERS {
                    self.queue.push_back(queued(start));
                } else {
                    late.push(queued(end));
                }
            }
            olds.extend(old.map(<[Value]>::to_vec));
            news.extend(new.map(<[Value]>::to_vec));
            let bytes: usize = old.into_iter().chain(new).map(size_of_row).sum();
            self.reservation.grow(2 * size_of::<Vec<Value>>() + bytes)?;
        }
        if let Some(old) = old_row {
            self.find_orphans(host, writer, old, new)?;
        }
        self.queue.extend(late);
        Ok(())
    }

    /// Queues a writer's AFTER triggers for the statement.
    pub fn note_end(&mut self, host: &dyn Host, writer: &Writer) {
        // One that has none still cancels those of another writer.
        if self.has_statement_triggers(writer.target.oid()) {
            let checked = host.transaction().start_writing();
            self.written[writer.tally].queued_ends += 1;
            self.queue.push_back(Queued::End {
                writer: writer.number,
                checked,
            });
        }
    }

    /// The children are found now rather than at the end, when another row may have taken over the parent's key.
    fn find_orphans(
        &mut self,
        host: &dyn Host,
        writer: &Writer,
        parent: &LockedRow,
        new: Option<&[Value]>,
    ) -> Result<()> {
        let old = &parent.values[..];
        let catalog = Arc::clone(&self.catalog);
        for constraint in catalog.references_to(writer.target.oid()) {
            let Some(key) = constraint.foreign_key() else {
                continue;
            };
            if key.parent_columns.iter().any(|it| is_stand_in(&old[*it])) {
                let mut columns = key.parent_columns.iter();
                let is_kept =
                    new.is_some_and(|new| columns.all(|it| old[*it].is_identical(&new[*it])));
                if !is_kept && !host.transaction().ignores_foreign_keys(writer.table()?) {
                    host.transaction()
                        .require_no_orphans(constraint, old, new)?;
                }
                continue;
            }
            // A key that is only spelled anew, as 1.00 for 1.0, is passed on too.
            let is_kept = new.is_some_and(|new| {
                key.parent_columns
                    .iter()
                    .all(|it| is_same_key(&old[*it], &new[*it]))
            });
            if let Some(new) = new
                && !is_kept
                && key.on_update == ReferentialAction::Restrict
            {
                refuse_respelling(
                    host,
                    writer.table()?,
                    constraint,
                    key,
                    (parent.id, old),
                    new,
                )?;
            }
            if is_kept
                || matches!(
                    action_of(key, new.is_some()),
                    ReferentialAction::NoAction | ReferentialAction::Restrict
                )
            {
                continue;
            }
            if host.transaction().ignores_foreign_keys(writer.table()?) {
                break;
            }
            let cascades = new.is_some() && key.on_update == ReferentialAction::Cascade;
            let rows =
                host.transaction()
                    .referencing_rows(constraint, (parent.id, old), cascades)?;
            let children: Vec<_> = rows
                .iter()
                .map(|row| (row.id, saved(&row.values, &key.columns).collect()))
                .collect();
            // The child's table has only now been locked, and may have been altered before that.
            self.catalog = host.transaction().catalog();
            // A cascade is a statement on the child's table, and fires those triggers even if it finds no rows.
            let has_key = key.parent_columns.iter().all(|it| !old[*it].is_null());
            let fires_anyway = has_key && self.has_statement_triggers(constraint.table);
            // A function or a trigger can write a child without its parent only if the check is deferred.
            let may_gain_children = self.filled_tables.contains(&constraint.table)
                || constraint.deferral != Deferral::NotDeferrable;
            let former_parent = (has_key && may_gain_children).then(|| FormerParent {
                id: parent.id,
                old_key: saved(old, &key.parent_columns).collect(),
                listed_at: host.transaction().start_writing(),
            });
            if !children.is_empty() || fires_anyway || former_parent.is_some() {
                self.reservation.grow(
                    size_of::<Orphans>()
                        + former_parent
                            .as_ref()
                            .map_or(0, |it| size_of_row(&it.old_key))
                        + children.len() * (64 + key.columns.len() * size_of::<Value>()),
                )?;
                let new_key = new.map(|new| saved(new, &key.parent_columns).collect());
                self.queue.push_back(Queued::Action(Box::new(Orphans {
                    constraint: constraint.clone(),
                    children,
                    new_key,
                    former_parent,
                })));
            }
        }
        Ok(())
    }

    fn has_statement_triggers(&self, table: Oid) -> bool {
        self.catalog
            .triggers(table)
            .iter()
            .any(|it| !it.for_each_row)
    }

    /// Adds the children of the old key that were written after the others had been listed.
    fn add_later_children(&self, host: &dyn Host, orphans: &mut Orphans) -> Result<()> {
        let (Some(former), Some(key)) = (
            orphans.former_parent.take(),
            orphans.constraint.foreign_key(),
        ) else {
            return Ok(());
        };
        let width = key.parent_columns.iter().max().map_or(0, |last| last + 1);
        let mut old = vec![Value::Null; width];
        for (position, value) in key.parent_columns.iter().zip(former.old_key) {
            old[*position] = value;
        }
        let cascades = orphans.new_key.is_some() && key.on_update == ReferentialAction::Cascade;
        let rows = host.transaction().referencing_rows(
            &orphans.constraint,
            (former.id, &old),
            cascades,
        )?;
        let listed = BTreeSet::from_iter(orphans.children.iter().map(|(id, _)| *id));
        for row in rows {
            if former.listed_at.covers(&row) && !listed.contains(&row.id) {
                orphans
                    .children
                    .push((row.id, saved(&row.values, &key.columns).collect()));
            }
        }
        Ok(())
    }

    fn act_on(&mut self, host: &dyn Host, mut orphans: Orphans) -> Result<()> {
        self.add_later_children(host, &mut orphans)?;
        if orphans.children.is_empty() && !self.has_statement_triggers(orphans.constraint.table) {
            return Ok(());
        }
        let (Some(key), Some(table)) = (
            orphans.constraint.foreign_key(),
            self.catalog.table(orphans.constraint.table).cloned(),
        ) else {
            return Err(Error::internal("a foreign key has lost its table"));
        };
        let is_parent_deleted = orphans.new_key.is_none();
        let assignments = self.assignments(host, &table, key, orphans.new_key)?;
        let event = if assignments.is_empty() {
            Event::Delete
        } else {
            Event::Update
        };
        let columns: Vec<usize> = assignments.iter().map(|(position, _)| *position).collect();
        let writer = self.begin(host, &WriteTarget::Table(table.clone()), event, &columns)?;
        let snapshot = host.transaction().snapshot();
        for (id, old_key) in orphans.children {
            host.check_interrupt()?;
            // The statement may since have deleted the child, or given it another parent.
            let (Locked::Same(child) | Locked::Changed(child)) =
                host.transaction()
                    .lock_row(&snapshot, &table, id, RowLock::Update, Wait::Block)?
            else {
                continue;
            };
            if !saved(&child.values, &key.columns).eq(old_key) {
                continue;
            } else if event == Event::Delete {
                self.delete(host, &writer, &child)?;
                continue;
            }
            if is_parent_deleted {
                host.transaction()
                    .require_known_child(&child, &key.columns)?;
            }
            let mut new = child.values.clone();
            for (position, value) in &assignments {
                new[*position] = value.eval(&[], host)?;
            }
            let set = SetColumns {
                by_action: &columns,
                ..SetColumns::default()
            };
            self.update(host, &writer, (&child, &mut new), set, |_| Ok(()))?;
        }
        self.note_end(host, &writer);
        Ok(())
    }

    /// What a referential action sets. Nothing, if it deletes.
    fn assignments(
        &self,
        host: &dyn Host,
        child: &Table,
        key: &ForeignKey,
        new_key: Option<Vec<Value>>,
    ) -> Result<Vec<(usize, Expr)>> {
        let columns = if new_key.is_none() && !key.on_delete_columns.is_empty() {
            &key.on_delete_columns
        } else {
            &key.columns
        };
        let parent = self
            .catalog
            .table(key.parent)
            .ok_or_else(|| Error::internal("a foreign key has lost its parent"))?;
        let action = action_of(key, new_key.is_some());
        let value = |(index, position): (usize, &usize)| {
            let value = match (action, &new_key) {
                (ReferentialAction::Cascade, None) => return None,
                (ReferentialAction::Cascade, Some(new)) => Expr::constant(
                    new[index].clone(),
                    parent.columns[key.parent_columns[index]].data_type.clone(),
                )
                .coerce(
                    &child.columns[*position].data_type,
                    Coercion::Assignment,
                    host,
                ),
                (ReferentialAction::SetDefault, _) => {
                    Binder::new(host, &Parameters::default()).default_of(child, *position)
                }
                _ => Expr::null(Type::UNKNOWN).coerce(
                    &child.columns[*position].data_type,
                    Coercion::Assignment,
                    host,
                ),
            };
            Some(value.map(|value| (*position, value)))
        };
        columns.iter().enumerate().filter_map(value).collect()
    }

    /// Fires an AFTER trigger, for one of the writer's rows or for the statement.
    fn fire(
        &self,
        host: &dyn Host,
        firing: Firing,
        writer: usize,
        row: Option<usize>,
    ) -> Result<()> {
        let [old_table, new_table] = &self.written[self.writers[writer].tally].rows;
        let [old, new] = [old_table, new_table].map(|rows| Some(&rows.get(row?)?[..]));
        host.fire_trigger(Firing {
            old,
            new,
            old_table,
            new_table,
            ..firing
        })
        .map(drop)
    }

    /// Ends the statement.
    pub fn finish(mut self, host: &dyn Host) -> Result<()> {
        let transaction = host.transaction();
        while let Some(next) = self.queue.pop_front() {
            match next {
                Queued::Action(orphans) => {
                    let table = orphans.constraint.table;
                    host.within_action(table, Box::new(|| self.act_on(host, *orphans)))?;
                }
                Queued::Firing {
                    writer,
                    trigger,
                    row,
                    checked,
                } => {
                    transaction.check_constraints_until(&mut self.checks, checked)?;
                    let firing = self.writers[writer]
                        .firings(Timing::After, true)
                        .nth(trigger);
                    self.fire(
                        host,
                        firing.expect("a writer keeps its triggers"),
                        writer,
                        Some(row),
                    )?;
                }
                Queued::End { writer, checked } => {
                    let tally = self.writers[writer].tally;
                    self.written[tally].queued_ends -= 1;
                    if self.written[tally].queued_ends > 0 {
                        continue;
                    }
                    transaction.check_constraints_until(&mut self.checks, checked)?;
                    for firing in self.writers[writer].firings(Timing::After, false) {
                        let trigger = firing.trigger;
                        self.written[tally].is_closed |=
                            trigger.old_table.is_some() || trigger.new_table.is_some();
                        self.fire(host, firing, writer, None)?;
                    }
                }
            }
        }
        transaction.check_constraints_until(&mut self.checks, transaction.start_writing())
    }
}

fn written_by_trigger() -> Error {
    let message = "tuple to be updated or deleted was already modified by an operation triggered by the current command";
    Error::new(SqlState::TRIGGERED_DATA_CHANGE_VIOLATION, message)
        .with_hint("Consider using an AFTER trigger instead of a BEFORE trigger to propagate changes to other rows.")
}

fn action_of(key: &ForeignKey, is_update: bool) -> ReferentialAction {
    if is_update {
        key.on_update
    } else {
        key.on_delete
    }
}

/// Inserts a stream of rows as one statement, with defaults, triggers and constraints: the work of COPY FROM.
pub struct Loader {
    effects: Effects,
    writer: Writer,
    columns: Vec<usize>,
    defaults: Vec<(usize, Expr)>,
    row: Vec<Value>,
    count: u64,
}

impl Loader {
    /// `columns` are the positions for which values will be given. The caller has locked the table.
    pub fn new(host: &dyn Host, table: &Arc<Table>, columns: &[usize]) -> Result<Self> {
        let parameters = Parameters::default();
        let mut binder = Binder::new(host, &parameters);
        let others = (0..table.columns.len()).filter(|position| !columns.contains(position));
        let defaults = others
            .map(|position| Ok((position, binder.default_of(table, position)?)))
            .collect::<Result<_>>()?;
        let mut effects = Effects::new(host, host.memory(), vec![table.oid]);
        let writer = effects.begin(host, &WriteTarget::Table(table.clone()), Event::Insert, &[])?;
        Ok(Self {
            effects,
            writer,
            columns: columns.to_vec(),
            defaults,
            row: vec![Value::Null; table.columns.len()],
            count: 0,
        })
    }

    /// Inserts one row, given as a value of the right type for each of the columns, and leaves `values` empty.
    pub fn insert(&mut self, host: &dyn Host, values: &mut Vec<Value>) -> Result<()> {
        self.insert_if(host, values, None)
    }

    /// The same, unless the whole row, with its defaults, fails a `condition`.
    pub fn insert_if(
        &mut self,
        host: &dyn Host,
        values: &mut Vec<Value>,
        condition: Option<&Expr>,
    ) -> Result<()> {
        self.columns
            .iter()
            .zip(values.drain(..))
            .for_each(|(position, value)| self.row[*position] = value);
        for (position, default) in &self.defaults {
            self.row[*position] = default.eval(&[], host)?;
        }
        let is_wanted = condition.map_or(Ok(true), |it| it.test(&self.row, host))?;
        if is_wanted && self.writer.before(host, &mut self.row)? {
            self.effects
                .insert(host, &self.writer, &[], &mut self.row)?;
            self.count += 1;
        }
        Ok(())
    }

    /// Ends the statement, and says how many rows it inserted.
    pub fn finish(mut self, host: &dyn Host) -> Result<u64> {
        self.effects.note_end(host, &self.writer);
        self.effects.finish(host).map(|()| self.count)
    }
}

/// A large value may be loaded on one side only, and then cannot be identical.
fn is_same_key(old: &Value, new: &Value) -> bool {
    if old.is_lazy() || new.is_lazy() {
        old == new
    } else {
        old.is_identical(new)
    }
}

/// RESTRICT refuses even a new key that equals the old one, which the table's own checks take for no change.
fn refuse_respelling(
    host: &dyn Host,
    parent: &Arc<Table>,
    constraint: &Arc<Constraint>,
    key: &ForeignKey,
    (row, old): (siding_tables::RowId, &[Value]),
    new: &[Value],
) -> Result<()> {
    let is_equal = key.parent_columns.iter().all(|it| old[*it] == new[*it]);
    let transaction = host.transaction();
    if !is_equal
        || transaction.ignores_foreign_keys(parent)
        || transaction
            .referencing_rows(constraint, (row, old), false)?
            .is_empty()
    {
        return Ok(());
    }
    let message = format!(
        "update or delete on table \"{}\" violates foreign key constraint \"{}\"",
        parent.name, constraint.name
    );
    let mut error = Error::new(SqlState::FOREIGN_KEY_VIOLATION, message);
    error.constraint = Some(constraint.name.clone());
    Err(error)
}
