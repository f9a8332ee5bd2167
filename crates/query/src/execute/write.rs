//! INSERT, UPDATE, DELETE and MERGE: choosing what to do with each row. What follows from a write is in `effects`.

use std::cell::{RefCell, RefMut};
use std::collections::BTreeMap;
use std::sync::Arc;

use siding_tables::catalog::MergePolicy;
use siding_tables::{Locked, LockedRow, RowId, RowLock, SetColumns, Table, Wait};
use siding_values::{Body, Expr, ExprKind, Result, Value, bail, error, require_computed};

use super::additions::{
    adds_to, branch_taken, is_output_without, neither_added_nor_set, only_changing_branch,
    own_output, reads_total,
};
use super::buffer::Overwritten;
use super::effects::{Effects, Writer};
use super::lock::still_qualifies;
use super::row_checks::{check_found_row, check_new_row, check_visible};
use super::scan::{as_row_id, row_id_value};
use super::{Input, Operator, Run, evaluate_lazily_into};
use crate::copying::hidden_choices::has_hidden_choice;
use crate::copying::is_computed_from;
use crate::plan::{
    Action, Clause, OnConflict, Plan, Slot, TableSlots, Write, WriteTarget, reads_any,
};
use crate::{Command, Event};

/// A value that a sum is given, and whether it reads the updated row's own column.
type TracedValue = (*const Expr, bool);

pub struct WriteRows<'p> {
    input: Input<'p>,
    write: &'p Write,
    /// Whether this is the statement itself, whose rows the command tag counts.
    is_main: bool,
    /// Whether working out a row's new values can write rows too.
    values_may_write: bool,
    /// For the values that sums have been given so far, whether each reads its column under any name, if that is known.
    traces: RefCell<BTreeMap<TracedValue, Option<bool>>>,
    /// By [`Event`], for those that the clauses have.
    writers: [Option<Writer>; 3],
    /// The new row, or the old one if it was deleted.
    row: Vec<Value>,
    overwritten: Overwritten,
    /// The indexes that ON CONFLICT watches.
    arbiters: Vec<siding_tables::Oid>,
    /// The slots of `excluded` in which BEFORE triggers have changed the proposed row, if its table has a `sum_or_set`.
    triggered: Vec<Slot>,
}

/// The row that an UPDATE or DELETE is about to change.
enum Old {
    Stored(LockedRow),
    /// A row of a view.
    Shown(Vec<Value>),
}

impl Old {
    fn values(&self) -> &[Value] {
        match self {
            Self::Stored(row) => &row.values,
            Self::Shown(values) => values,
        }
    }
}

fn effects<'a>(run: &Run<'a, '_>) -> RefMut<'a, Effects> {
    RefMut::map(run.shared.effects.borrow_mut(), |effects| {
        effects
            .as_mut()
            .expect("a statement that writes has effects")
    })
}

impl<'p> WriteRows<'p> {
    pub fn new(input: Input<'p>, write: &'p Write, is_main: bool) -> Self {
        Self {
            input,
            write,
            is_main,
            values_may_write: write.all_clauses().any(may_write_meanwhile),
            traces: RefCell::default(),
            writers: [None, None, None],
            row: Vec::new(),
            overwritten: Overwritten::default(),
            arbiters: Vec::new(),
            triggered: Vec::new(),
        }
    }

    fn writer(&self, event: Event) -> Writer {
        self.writers[event as usize]
            .clone()
            .expect("each clause has its writer")
    }

    /// The first clause that fits the current row.
    fn clause(&self, matched: bool, run: &Run, frame: &[Value]) -> Result<Option<&'p Clause>> {
        for clause in self
            .write
            .clauses
            .iter()
            .filter(|clause| clause.matched == matched)
        {
            if clause
                .condition
                .as_ref()
                .map_or(Ok(true), |condition| condition.test(frame, run))?
            {
                return Ok(Some(clause).filter(|clause| !matches!(clause.action, Action::Nothing)));
            }
        }
        Ok(None)
    }

    /// Deals with one input row, and says whether anything was written.
    fn apply(&mut self, run: &Run, frame: &mut [Value]) -> Result<bool> {
        let write = self.write;
        let matched = write.command != Command::Insert && !frame[write.row_id()].is_null();
        let Some(clause) = self.clause(matched, run, frame)? else {
            return Ok(false);
        };
        let (WriteTarget::Table(table), Some(id), true) =
            (&write.target, as_row_id(&frame[write.row_id()]), matched)
        else {
            let old = matched.then(|| Old::Shown(frame[write.first..write.row_id()].to_vec()));
            return self.act(&clause.action, old, run, frame);
        };
        let deletes = write
            .clauses
            .iter()
            .any(|clause| matches!(clause.action, Action::Delete));
        let (row, still_matches) = match lock(
            table,
            id,
            if deletes {
                RowLock::Update
            } else {
                RowLock::NoKeyUpdate
            },
            run,
        )? {
            Locked::Same(row) => {
                return self.act(&clause.action, Some(Old::Stored(row)), run, frame);
            }
            Locked::Changed(row) => {
                self.overwritten
                    .set_row(frame, write.first, row.values.iter().cloned());
                (
                    Some(row),
                    still_qualifies(&write.recheck, run, frame, &mut self.overwritten)?,
                )
            }
            Locked::WrittenHere => self.check_may_skip(id, run).map(|()| (None, false))?,
            Locked::Deleted | Locked::Skipped => (None, false),
        };
        match self.clause(still_matches, run, frame)? {
            Some(clause) => self.act(&clause.action, row.map(Old::Stored), run, frame),
            None => Ok(false),
        }
    }

    /// A row that has been written since the statement began is left alone if the statement itself wrote it, but not in
    /// a MERGE, nor if a function or a trigger did.
    fn check_may_skip(&self, id: RowId, run: &Run) -> Result<()> {
        effects(run).check_written_here(id)?;
        if self.write.command == Command::Merge {
            let error = error!(
                CARDINALITY_VIOLATION,
                "MERGE command cannot affect row a second time"
            );
            return Err(error.with_hint(
                "Ensure that not more than one source row matches any one target row.",
            ));
        }
        Ok(())
    }

    fn act(
        &mut self,
        action: &Action,
        old: Option<Old>,
        run: &Run,
        frame: &mut [Value],
    ) -> Result<bool> {
        if let (Command::Merge, Some(event)) = (self.write.command, action.event()) {
            check_found_row(self.write, event, run, frame)?;
        }
        match (action, old) {
            (Action::Insert(values), _) => {
                values
                    .iter()
                    .try_for_each(|value| value.check_fixed_cast(run))?;
                evaluate_lazily_into(&mut self.row, values, frame, run)?;
                require_computed(&self.row)?;
                self.insert(run, frame)
            }
            (Action::Update { shared, columns }, Some(old)) => {
                for (slot, row) in shared {
                    frame[*slot] = row.eval(frame, run)?;
                }
                old.values().clone_into(&mut self.row);
                for (position, value) in columns {
                    self.row[*position] = value.eval_lazily(frame, run)?;
                }
                require_computed(&self.row)?;
                if self.values_may_write
                    && let (WriteTarget::Table(table), Old::Stored(old)) =
                        (&self.write.target, &old)
                    && let Locked::WrittenHere = lock(table, old.id, RowLock::NoKeyUpdate, run)?
                {
                    return self.check_may_skip(old.id, run).map(|()| false);
                }
                let writer = self.writer(Event::Update);
                let is_done = match &old {
                    Old::Stored(old) => {
                        let is_same = |at: usize| self.row[at].is_identical(&old.values[at]);
                        let replaced = self.set_replaced(shared, columns, old, run, frame)?;
                        let set = SetColumns {
                            by_action: &[],
                            repeated: &self.set_unread((shared, run.shared.plan), columns, is_same),
                            replaced: &replaced,
                            assigned: &self.set_sums(old, columns, |_, _| true),
                            added: &self.set_sums(old, columns, |value, total| {
                                adds_to(value, total, (shared, run.shared.plan))
                            }),
                        };
                        let write = self.write;
                        let check =
                            |row: &[Value]| check_new_row(write, (Event::Update, row), run, frame);
                        let rows = (old, &mut self.row);
                        effects(run).update(run.session(), &writer, rows, set, check)?
                    }
                    Old::Shown(old) => writer.instead(run.session(), Some(old), &mut self.row)?,
                };
                Ok(is_done && self.show_row(None, run, frame).map(|()| true)?)
            }
            (Action::Delete, Some(old)) => {
                let writer = self.writer(Event::Delete);
                let is_done = match &old {
                    Old::Stored(old) => effects(run).delete(run.session(), &writer, old)?,
                    Old::Shown(old) => writer.instead(run.session(), Some(old), &mut Vec::new())?,
                };
                Ok(is_done)
            }
            (Action::Nothing, _) | (_, None) => Ok(false),
        }
    }

    /// Those of an update's `columns` that `is_wanted` picks, and whose expressions do not read them.
    fn set_unread(
        &self,
        (shared, plan): (&[(Slot, Expr)], &Plan),
        columns: &[(usize, Expr)],
        is_wanted: impl Fn(usize) -> bool,
    ) -> Vec<usize> {
        let mut unread = Vec::new();
        for &(position, ref value) in columns {
            if is_wanted(position) && self.is_unread(value, position, (shared, plan)) {
                unread.push(position);
            }
        }
        unread
    }

    fn is_unread(
        &self,
        value: &Expr,
        position: usize,
        (shared, plan): (&[(Slot, Expr)], &Plan),
    ) -> bool {
        !reads_any(value, |slot| self.leads_to(slot, position, shared))
            || is_output_without(value, self.write.first + position, (shared, plan))
    }

    /// The columns that an update changes without reading them. A sum goes by the branch that this row takes, and can be read
    /// under any name. Fails if that leaves it open whether a `sum_or_set` is added to or set.
    fn set_replaced(
        &self,
        shared: &[(Slot, Expr)],
        columns: &[(usize, Expr)],
        old: &LockedRow,
        run: &Run,
        frame: &[Value],
    ) -> Result<Vec<usize>> {
        let (plan, mut replaced) = (run.shared.plan, Vec::new());
        for &(position, ref value) in columns {
            if self.row[position].is_identical(&old.values[position]) {
                continue;
            }
            let is_unread = match &self.write.target {
                WriteTarget::Table(table) if old.is_sum(position) => {
                    let total = self.write.first + position;
                    let value = branch_taken(value, total, plan, frame, run);
                    let value = only_changing_branch(value, total).unwrap_or(value);
                    let mut is_read = Some(!self.is_unread(value, position, (shared, plan)));
                    if is_read == Some(true) && reads_any(value, |slot| slot == total) {
                        is_read = reads_total(value, total, plan, frame, run);
                    }
                    // No plan shows what a trigger has made its value of.
                    let is_triggered = |slot| self.triggered.contains(&slot);
                    let is_by_trigger = is_read != Some(true)
                        && (reads_any(value, is_triggered)
                            || shared.iter().any(|(it, row)| {
                                reads_any(value, |slot| slot == *it) && reads_any(row, is_triggered)
                            }));
                    if let Some(reads_own) = is_read
                        && !adds_to(value, total, (shared, plan))
                    {
                        let trace = || {
                            let own = TableSlots {
                                table: table.clone(),
                                first: self.write.first,
                            };
                            let output = own_output(value, (shared, plan));
                            let traced = output.unwrap_or(value);
                            let is_read =
                                reads_own || is_computed_from(plan, traced, &own, position, run)?;
                            (!is_read
                                || !has_hidden_choice(
                                    plan,
                                    (traced, output.is_some() || !reads_own),
                                    &own,
                                    position,
                                ))
                            .then_some(is_read)
                        };
                        is_read = *self
                            .traces
                            .borrow_mut()
                            .entry((value, reads_own))
                            .or_insert_with(trace);
                    }
                    let column = &table.columns[position];
                    let is_in_doubt = || match is_read {
                        Some(true) => is_by_trigger,
                        Some(false) => {
                            run.session().is_assigned_its_total(column.oid)
                                || is_by_trigger
                                    && run.session().has_trigger_returned_total(column.oid)
                        }
                        None => true,
                    };
                    if column.merge == Some(MergePolicy::SumOrSet) && is_in_doubt() {
                        return Err(neither_added_nor_set(&column.name));
                    }
                    is_read != Some(true)
                }
                _ => self.is_unread(value, position, (shared, plan)),
            };
            replaced.extend(is_unread.then_some(position));
        }
        Ok(replaced)
    }

    /// The sums among an update's `columns` that `is_wanted` picks by their expressions and their old values' slots.
    fn set_sums(
        &self,
        old: &LockedRow,
        columns: &[(usize, Expr)],
        is_wanted: impl Fn(&Expr, Slot) -> bool,
    ) -> Vec<usize> {
        let mut sums = Vec::new();
        for &(position, ref value) in columns {
            if old.is_sum(position) && is_wanted(value, self.write.first + position) {
                sums.push(position);
            }
        }
        sums
    }

    /// Whether `slot` has the old value of the column at `position`, or a `shared` row that reads it.
    fn leads_to(&self, slot: Slot, position: usize, shared: &[(Slot, Expr)]) -> bool {
        let is_own = |slot| slot == self.write.first + position;
        is_own(slot)
            || shared
                .iter()
                .any(|(it, row)| *it == slot && reads_any(row, is_own))
    }

    fn insert(&mut self, run: &Run, frame: &mut [Value]) -> Result<bool> {
        let writer = self.writer(Event::Insert);
        let WriteTarget::Table(table) = &self.write.target else {
            return Ok(writer.instead(run.session(), None, &mut self.row)?
                && self.show_row(None, run, frame).map(|()| true)?);
        };
        let has_sum = || {
            table
                .columns
                .iter()
                .any(|it| it.merge == Some(MergePolicy::SumOrSet))
        };
        let watched = self.write.on_conflict.as_ref();
        let watched = watched.filter(|_| writer.has_before_triggers() && has_sum());
        let proposed = watched.map(|it| (it.excluded, self.row.clone()));
        if !writer.before(run.session(), &mut self.row)? {
            return Ok(false);
        }
        check_new_row(self.write, (Event::Insert, &self.row), run, frame)?;
        if let Some((excluded, proposed)) = proposed {
            let is_changed = |at: &usize| !proposed[*at].is_identical(&self.row[*at]);
            let is_affected = |at: &usize| match &table.columns[*at].generated {
                Some(generated) => generated.bound.columns().iter().any(is_changed),
                None => is_changed(at),
            };
            let changed = (0..proposed.len()).filter(is_affected);
            self.triggered = changed.map(|at| excluded + at).collect();
        }
        loop {
            if let Some(on_conflict) = &self.write.on_conflict
                && let Some(is_written) = self.resolve_conflict(table, on_conflict, run, frame)?
            {
                return Ok(is_written);
            }
            let inserted =
                effects(run).insert(run.session(), &writer, &self.arbiters, &mut self.row)?;
            if inserted.is_some() {
                return self.show_row(inserted, run, frame).map(|()| true);
            }
            run.session().check_interrupt()?;
        }
    }

    /// If the new row conflicts with one that exists, does what ON CONFLICT says, and says whether that wrote it.
    fn resolve_conflict(
        &mut self,
        table: &Arc<Table>,
        on_conflict: &OnConflict,
        run: &Run,
        frame: &mut [Value],
    ) -> Result<Option<bool>> {
        let (write, transaction) = (self.write, run.session().transaction());
        while let Some(id) =
            transaction.find_conflict(table, &self.arbiters, &mut self.row, run.session())?
        {
            let Some(update) = &on_conflict.update else {
                return Ok(Some(false));
            };
            let existing = match lock(table, id, RowLock::NoKeyUpdate, run)? {
                Locked::Same(row) | Locked::Changed(row) => row,
                Locked::Deleted | Locked::Skipped => continue,
                Locked::WrittenHere => {
                    return Err(error!(CARDINALITY_VIOLATION, "ON CONFLICT DO UPDATE command cannot affect row a second time")
                        .with_hint("Ensure that no rows proposed for insertion within the same command have duplicate constrained values."));
                }
            };
            // Its key may have changed while the lock was awaited.
            if transaction.find_conflict(table, &self.arbiters, &mut self.row, run.session())?
                != Some(id)
            {
                continue;
            }
            frame[on_conflict.excluded..][..self.row.len()].clone_from_slice(&self.row);
            frame[write.first..write.row_id()].clone_from_slice(&existing.values);
            frame[write.row_id()] = row_id_value(id);
            frame[on_conflict.excluded + self.row.len()] = row_id_value(id);
            check_visible(write, run, frame)?;
            for (view, condition) in &on_conflict.visible {
                if !condition.test(frame, run)? {
                    bail!(
                        OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "conflicting row is not visible through view \"{view}\""
                    );
                }
            }
            let is_wanted = update
                .condition
                .as_ref()
                .map_or(Ok(true), |condition| condition.test(frame, run))?;
            if is_wanted {
                check_found_row(write, Event::Update, run, frame)?;
            } else {
                transaction.note_locked_row(&run.shared.snapshot, &existing);
            }
            return Ok(Some(
                is_wanted && self.act(&update.action, Some(Old::Stored(existing)), run, frame)?,
            ));
        }
        Ok(None)
    }

    /// Puts the new row where RETURNING and views' conditions read it.
    fn show_row(&mut self, id: Option<RowId>, run: &Run, frame: &mut [Value]) -> Result<()> {
        let write = self.write;
        if write.returning.is_empty() && write.view_checks.is_empty() {
            return Ok(());
        }
        self.overwritten
            .set_row(frame, write.first, self.row.drain(..));
        if let Some(id) = id {
            self.overwritten
                .set(frame, write.row_id(), row_id_value(id));
        }
        for (view, condition) in &write.view_checks {
            if !condition.test(frame, run)? {
                bail!(
                    WITH_CHECK_OPTION_VIOLATION,
                    "new row violates check option for view \"{view}\""
                );
            }
        }
        Ok(())
    }
}

/// Whether an update evaluates something, once it has its row, that may call a function which writes or run a write in WITH.
fn may_write_meanwhile(clause: &Clause) -> bool {
    let Action::Update { shared, columns } = &clause.action else {
        return false;
    };
    let mut may_write = |part: &Expr| match &part.kind {
        ExprKind::Call { function, .. } => matches!(function.body, Body::Host),
        ExprKind::Subquery { .. } => true,
        // A domain's check may call one.
        ExprKind::Cast { .. } => part.ty.as_domain().is_some(),
        _ => false,
    };
    let values = shared.iter().chain(columns).map(|(_, value)| value);
    values
        .chain(&clause.condition)
        .any(|expr| expr.any(&mut may_write))
}

/// The positions of the target's columns that the new values of an update are made from.
fn read_by_set(write: &Write) -> Vec<usize> {
    let mut positions = Vec::new();
    for clause in write.all_clauses() {
        if let Action::Update { shared, columns } = &clause.action {
            for (_, value) in shared.iter().chain(columns) {
                let slots = value.columns().into_iter();
                let own = slots.filter(|slot| (write.first..write.row_id()).contains(slot));
                positions.extend(own.map(|slot| slot - write.first));
            }
        }
    }
    positions
}

fn lock(table: &Arc<Table>, id: RowId, mode: RowLock, run: &Run) -> Result<Locked> {
    run.session()
        .transaction()
        .lock_row(&run.shared.snapshot, table, id, mode, Wait::Block)
}

impl<'p> Operator<'p> for WriteRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let updated = self
            .write
            .all_clauses()
            .flat_map(|clause| match &clause.action {
                Action::Update { columns, .. } => columns.as_slice(),
                _ => &[],
            });
        updated
            .clone()
            .try_for_each(|(_, value)| value.check_fixed_cast(run))?;
        let updated: Vec<usize> = updated.map(|(position, _)| *position).collect();
        if let WriteTarget::Table(table) = &self.write.target {
            let transaction = run.session().transaction();
            transaction.note_read_by_set(table, &read_by_set(self.write));
            if let Some(on_conflict) = &self.write.on_conflict {
                self.arbiters = on_conflict.arbiters.choose(table, self.write.first, run)?;
            }
        }
        for event in [Event::Insert, Event::Update, Event::Delete] {
            if self
                .write
                .all_clauses()
                .any(|clause| clause.action.event() == Some(event))
            {
                self.writers[event as usize] =
                    Some(effects(run).begin(run.session(), &self.write.target, event, &updated)?);
            }
        }
        self.traces.get_mut().clear();
        self.overwritten.forget();
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            self.overwritten.put_back(frame);
            if !self.input.next(run, frame)? {
                for writer in self.writers.iter_mut().rev().filter_map(Option::take) {
                    effects(run).note_end(run.session(), &writer);
                }
                return Ok(false);
            }
            if !self.apply(run, frame)? {
                continue;
            }
            run.shared
                .written
                .set(run.shared.written.get() + u64::from(self.is_main));
            if !self.write.returning.is_empty() {
                for (slot, value) in &self.write.returning {
                    frame[*slot] = value.eval_lazily(frame, run)?;
                }
                return Ok(true);
            }
        }
    }
}
