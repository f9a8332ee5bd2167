//! Portals and cursors, which are one thing under one set of names: a statement with its arguments, part of the way
//! through its rows.
//!
//! A cursor streams, and logs the rows that it passes unless it is NO SCROLL. The first time that it must go back, or
//! outlive its transaction, it reads the rest and keeps the whole result. Its query never runs twice, since a second run
//! could give other rows, or the same in another order.

use std::cell::{Cell, RefCell, RefMut};
use std::rc::Rc;
use std::sync::Arc;

use siding_query::{OutputColumn, Prepared, RowLog};
use siding_syntax::ast::{self, FetchDirection};
use siding_tables::Oid;
use siding_values::{Context, Error, Result, Value, error};

use crate::Format;
use crate::memory::{Budget, statement_bytes};
use crate::runner::Runner;
use crate::statement::{Inputs, Results, Statement, check_columns};
use crate::{privacy, totals};

/// About what an open query takes, besides its plan and the rows that it keeps.
const CURSOR_BYTES: usize = 16 << 10;

pub struct Portal {
    /// How many portals the session had opened before this one.
    pub number: u64,
    pub text: Arc<str>,
    pub opened_at: i64,
    /// What Bind made it from. A declared cursor has started already, and needs none.
    pub bound: Option<(Rc<Statement>, Vec<Value>)>,
    pub columns: Option<Vec<OutputColumn>>,
    /// None, one for all columns, or one for each.
    pub formats: Vec<Format>,
    pub hold: bool,
    /// Whether a PL/pgSQL loop is going through it, so that it outlasts a COMMIT or ROLLBACK in the loop.
    pub is_pinned: Cell<bool>,
    pub scroll: Option<bool>,
    cursor: RefCell<Option<Cursor>>,
    /// Only one that has a name is counted, since there can be any number of those.
    memory: Option<Budget>,
}

/// A place in a statement's rows.
pub struct Cursor {
    pub results: Results,
    /// The rows before its position, if it may go back and they are not yet in `kept`.
    passed: Option<RowLog>,
    /// Why those could not be logged. The cursor can then only go forwards.
    passed_lost: Option<Error>,
    /// The query of DECLARE, whose tables are in use until the cursor is closed or its transaction ends.
    declared: Option<Rc<Prepared>>,
    /// `None` unless a plan gives its rows.
    trace: Option<Trace>,
    /// Rows count from 1, with a place before the first and one after the last.
    position: usize,
    exhausted: bool,
    /// A statement that has failed cannot go on, even after a rollback to a savepoint.
    failed: bool,
    /// All rows, once they are kept.
    kept: Option<Vec<Vec<Value>>>,
    kept_memory: Option<Budget>,
}

/// What the guards of private values and of totals know of a query. A session forgets that when a statement ends, and a cursor's
/// rows are made and used in later ones.
struct Trace {
    plan: Rc<Prepared>,
    secrets: privacy::OpenQuery,
    totals: totals::OpenQuery,
}

impl Portal {
    pub fn new(
        runner: &Runner,
        text: Arc<str>,
        columns: Option<Vec<OutputColumn>>,
        formats: Vec<Format>,
    ) -> Self {
        let opened = &runner.session.portals_opened;
        let (number, opened_at) = (opened.replace(opened.get() + 1), runner.statement_time());
        let cursor = RefCell::new(None);
        Self {
            number,
            text,
            opened_at,
            bound: None,
            columns,
            formats,
            hold: false,
            is_pinned: Cell::new(false),
            scroll: Some(false),
            cursor,
            memory: None,
        }
    }

    /// Counts it against the session's limit, with this much that it alone keeps.
    pub fn reserve(&mut self, runner: &Runner, bytes: usize) -> Result<()> {
        self.memory = Some(Budget::of(runner, CURSOR_BYTES + bytes)?);
        Ok(())
    }

    /// Whether it is an open cursor on this table, or part of the way through a query on it.
    pub fn is_reading(&self, table: Oid) -> bool {
        let cursor = self.cursor.try_borrow();
        let Some(cursor) = cursor.as_ref().ok().and_then(|it| it.as_ref()) else {
            return false;
        };
        let plan = match &cursor.results {
            Results::Running { plan, .. } if !cursor.exhausted => Some(plan),
            _ => cursor.declared.as_ref(),
        };
        !cursor.failed && plan.is_some_and(|plan| plan.uses_table(table))
    }

    /// The cursor, for the running statement to take rows from.
    pub fn resume(&self, runner: &Runner) -> Result<RefMut<'_, Cursor>> {
        let has_started = self.cursor.try_borrow().is_ok_and(|it| it.is_some());
        let cursor = self.cursor(runner)?;
        if let Some(trace) = cursor.trace.as_ref().filter(|_| has_started) {
            runner.session.totals.resume(&trace.plan, &trace.totals);
            runner.trace_plan(&trace.plan)?;
            runner.session.secrets.borrow_mut().resume(&trace.secrets);
        }
        Ok(cursor)
    }

    /// Makes it independent of its transaction and its tables. One that has failed or is running is an error only if it `is_needed`.
    fn hold_rows(&self, runner: &Runner, is_needed: bool) -> Result<()> {
        match self.cursor(runner) {
            Ok(cursor) if cursor.kept.is_some() && cursor.declared.is_none() => return Ok(()),
            Err(_) if !is_needed => return Ok(()),
            _ => {}
        }
        let hold = || {
            let mut cursor = self.resume(runner)?;
            cursor.declared = None;
            cursor.keep(runner).map(drop)
        };
        runner.trace_statement(|| runner.session.totals.in_statement(hold))
    }

    /// The cursor, after starting the statement if that is still to do.
    fn cursor(&self, runner: &Runner) -> Result<RefMut<'_, Cursor>> {
        let busy = || error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "the portal cannot be run");
        let mut cursor = self.cursor.try_borrow_mut().map_err(|_| busy())?;
        if cursor.is_none()
            && let Some((statement, arguments)) = &self.bound
            && let Some(tree) = &statement.tree
        {
            let results = runner.execute(
                tree,
                statement.inputs(&statement.current_types(runner), arguments),
            )?;
            // As in PostgreSQL, a prepared FETCH has the columns of whichever cursor it is bound to.
            let told = match tree {
                siding_syntax::ast::Statement::Fetch { .. } => &self.columns,
                _ => &statement.columns,
            };
            check_columns(told.as_deref(), results.columns())?;
            *cursor = Some(Cursor::new(runner, results));
        }
        RefMut::filter_map(cursor, |cursor| {
            cursor.as_mut().filter(|cursor| !cursor.failed)
        })
        .map_err(|_| busy())
    }
}

impl Trace {
    fn of(runner: &Runner, plan: &Rc<Prepared>) -> Self {
        Self {
            plan: Rc::clone(plan),
            secrets: runner.session.secrets.borrow().open_query(),
            totals: runner.session.totals.open_query(),
        }
    }
}

impl Cursor {
    /// For `results` that the running statement has just started.
    fn new(runner: &Runner, results: Results) -> Self {
        let trace = match &results {
            Results::Running { plan, .. } => Some(Trace::of(runner, plan)),
            Results::Listed { .. } => None,
        };
        Self {
            results,
            passed: None,
            passed_lost: None,
            declared: None,
            trace,
            position: 0,
            exhausted: false,
            failed: false,
            kept: None,
            kept_memory: None,
        }
    }

    /// Fails for a statement with no rows that has run. To give its tag again would claim that it ran twice.
    pub fn check_not_done(&self) -> Result<()> {
        if self.exhausted && self.results.columns().is_none() {
            return Err(error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "the portal cannot be run"
            ));
        }
        Ok(())
    }

    /// To be called when the running statement has taken its rows. Later ones may be made of what functions have returned so far.
    pub fn suspend(&mut self, runner: &Runner) {
        self.trace = self.trace.as_ref().map(|it| Trace::of(runner, &it.plan));
    }

    /// Moves forwards by one row.
    pub fn next(&mut self, runner: &Runner) -> Result<Option<(&[Value], &[OutputColumn])>> {
        if let Some(rows) = &self.kept {
            self.position = (self.position + 1).min(rows.len() + 1);
            let columns = self.results.columns().unwrap_or_default();
            return Ok(rows
                .get(self.position - 1)
                .map(|row| (row.as_slice(), columns)));
        } else if self.exhausted {
            return Ok(None);
        }
        self.position += 1;
        let row = self
            .results
            .next_with_columns(runner)
            .inspect_err(|_| self.failed = true)?;
        self.exhausted = row.is_none();
        if let (Some(passed), Some((row, _))) = (&mut self.passed, row)
            && let Err(error) = passed.push(row)
        {
            self.passed = None;
            self.passed_lost = Some(error.with_detail("The rows that the cursor has passed could not be kept, so it can only scan forward."));
        }
        Ok(row)
    }

    /// Keeps every row from now on. Those that were passed are left empty unless they were logged.
    fn keep(&mut self, runner: &Runner) -> Result<&[Vec<Value>]> {
        if self.kept.is_none() {
            let mut rows = Vec::new();
            let mut budget = Budget::of(runner, self.position * size_of::<Vec<Value>>())?;
            match self.passed.take() {
                Some(passed) => passed
                    .drain(|row| {
                        budget.spend(&row)?;
                        rows.push(row);
                        Ok(())
                    })
                    .inspect_err(|_| self.failed = true)?,
                None => rows.resize(self.position - usize::from(self.exhausted), Vec::new()),
            }
            if !self.exhausted {
                rows.append(
                    &mut self
                        .results
                        .rest(runner, &mut budget)
                        .inspect_err(|_| self.failed = true)?,
                );
            }
            self.kept_memory = Some(budget);
            self.suspend(runner);
            let columns = self.results.columns().unwrap_or_default().to_vec();
            (self.results, self.kept) =
                (Results::listed(columns, Vec::new(), "SELECT"), Some(rows));
        }
        Ok(self.kept.as_deref().unwrap_or_default())
    }

    /// Moves, and shows `visit` each row that FETCH returns.
    fn fetch(
        &mut self,
        runner: &Runner,
        direction: FetchDirection,
        scroll: bool,
        visit: Visitor,
    ) -> Result<()> {
        let ahead = |target: i64| target.saturating_sub(self.position as i64);
        let (skip, take) = match direction {
            FetchDirection::Forward(count) if count > 0 => (0, count),
            FetchDirection::Backward(count) if count < 0 => (0, count.saturating_neg()),
            FetchDirection::Relative(count) if count > 0 => (count - 1, 1),
            FetchDirection::Absolute(target) if ahead(target) > 0 => (ahead(target) - 1, 1),
            FetchDirection::Forward(0) | FetchDirection::Absolute(0) if self.position == 0 => {
                return Ok(());
            }
            _ if scroll => return self.fetch_backwards(runner, direction, visit),
            _ => {
                let hint = "Declare it with SCROLL option to enable backward scan.";
                return Err(error!(
                    OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cursor can only scan forward"
                )
                .with_hint(hint));
            }
        };
        for index in 0..skip + take {
            match self.next(runner)? {
                Some((row, _)) if index >= skip => visit(row)?,
                Some(_) => {}
                None => break,
            }
        }
        Ok(())
    }

    fn fetch_backwards(
        &mut self,
        runner: &Runner,
        direction: FetchDirection,
        visit: Visitor,
    ) -> Result<()> {
        let position = self.position as i64;
        if let Some(error) = &self.passed_lost {
            return Err(error.clone());
        }
        let rows = self.keep(runner)?;
        let back = |count: i64| position.saturating_sub(count.saturating_abs()).max(0);
        let (first, last) = match direction {
            FetchDirection::Forward(count) | FetchDirection::Backward(count) if count != 0 => {
                (position - 1, back(count))
            }
            FetchDirection::Forward(count)
            | FetchDirection::Backward(count)
            | FetchDirection::Relative(count) => (back(count), back(count)),
            FetchDirection::Absolute(target) => {
                let target = if target < 0 {
                    (rows.len() as i64 + 1 + target).max(0)
                } else {
                    target
                };
                (target, target)
            }
        };
        (last.max(1)..=first)
            .rev()
            .filter_map(|number| rows.get(number as usize - 1))
            .try_for_each(|row| visit(row))?;
        self.position = last as usize;
        Ok(())
    }
}

/// A cursor that a loop is going through. It is closed when this is dropped.
pub struct PinnedCursor<'a> {
    runner: &'a Runner,
    number: u64,
}

impl Drop for PinnedCursor<'_> {
    fn drop(&mut self) {
        self.runner
            .session
            .portals
            .borrow_mut()
            .retain(|_, portal| portal.number != self.number);
    }
}

type Visitor<'a> = &'a mut dyn FnMut(&[Value]) -> Result<()>;

impl Runner {
    /// The portals that have names.
    pub fn cursors(&self) -> Vec<(String, Rc<Portal>)> {
        self.session
            .portals
            .borrow()
            .clone()
            .into_iter()
            .filter(|(name, _)| !name.is_empty())
            .collect()
    }

    /// DECLARE.
    pub fn declare(&self, declare: &ast::DeclareCursor, inputs: Inputs) -> Result<()> {
        if let Some(error) = self.needs_block("DECLARE CURSOR").filter(|_| !declare.hold) {
            return Err(error);
        }
        let plan = self.plan(&declare.statement, inputs)?;
        let text = Arc::clone(&self.session.activity.progress.lock().query);
        let formats = if declare.binary {
            vec![Format::Binary]
        } else {
            Vec::new()
        };
        let mut portal = Portal::new(self, text, plan.columns().map(<[_]>::to_vec), formats);
        let columns = portal.columns.as_ref().map_or(0, Vec::len);
        portal.reserve(self, statement_bytes(Some(&declare.statement), columns))?;
        (portal.hold, portal.scroll) = (declare.hold, declare.scroll);
        let mut cursor = Cursor::new(self, self.start_plan(Rc::clone(&plan), inputs.values)?);
        cursor.declared = Some(plan);
        match declare.scroll {
            Some(true) => _ = cursor.keep(self)?,
            Some(false) => {}
            None => cursor.passed = Some(RowLog::new(&self.session.memory)),
        }
        *portal.cursor.get_mut() = Some(cursor);
        self.session.keep_portal(&declare.name, portal)
    }

    /// FETCH, or MOVE if the rows are to be discarded.
    pub fn fetch(&self, name: &str, direction: FetchDirection, discard: bool) -> Result<Results> {
        let portal = self.session.portal(name, "cursor")?;
        let (mut rows, mut count, mut budget) = (Vec::new(), 0u64, Budget::new(self));
        let mut cursor = portal.resume(self)?;
        let mut visit = |row: &[Value]| {
            count += 1;
            if !discard {
                budget.spend(row)?;
                rows.push(row.to_vec());
            }
            Ok(())
        };
        cursor.fetch(self, direction, portal.scroll != Some(false), &mut visit)?;
        cursor.suspend(self);
        Ok(match discard {
            true => Results::done(format!("MOVE {count}")),
            false => Results::listed(
                portal.columns.clone().unwrap_or_default(),
                rows,
                format!("FETCH {count}"),
            ),
        })
    }

    /// For `WHERE CURRENT OF`: the id of the row of a table that a cursor is on.
    pub fn current_row(&self, name: &str, table: Oid) -> Result<Value> {
        let portal = self.session.portal(name, "cursor")?;
        let cursor = portal.cursor(self)?;
        let Results::Running { rows, .. } = &cursor.results else {
            return Err(Error::unsupported(
                "WHERE CURRENT OF a cursor that scrolls or is held",
            ));
        };
        if cursor.position == 0 || cursor.exhausted {
            return Err(error!(
                INVALID_CURSOR_STATE,
                "cursor \"{name}\" is not positioned on a row"
            ));
        }
        rows.current_row(table).ok_or_else(|| {
            error!(
                INVALID_CURSOR_STATE,
                "cursor \"{name}\" is not a simply updatable scan of this table"
            )
            .with_hint("Declare it FOR UPDATE.")
        })
    }

    /// CLOSE, of all cursors if none is named.
    pub fn close(&self, name: Option<&str>) -> Result<()> {
        if let Some(name) = name {
            self.session.portal(name, "cursor")?;
        }
        self.session
            .portals
            .borrow_mut()
            .retain(|other, _| name.is_some_and(|name| name != other));
        Ok(())
    }

    pub fn pin_cursor(&self, name: &str) -> Result<PinnedCursor<'_>> {
        let portal = self.session.portal(name, "cursor")?;
        portal.is_pinned.set(true);
        Ok(PinnedCursor {
            runner: self,
            number: portal.number,
        })
    }

    /// Before a ROLLBACK in PL/pgSQL: the cursors of running loops read the rest of their rows.
    pub fn hold_pinned_cursors(&self) -> Result<()> {
        for (_, portal) in self.cursors() {
            if portal.is_pinned.get() {
                portal.hold_rows(self, true)?;
            }
        }
        Ok(())
    }

    /// Before a commit: closes the portals, except for cursors WITH HOLD, which read the rest of their rows.
    pub fn hold_cursors(&self) -> Result<()> {
        self.session
            .portals
            .borrow_mut()
            .retain(|_, portal| portal.hold || portal.is_pinned.get());
        for (_, portal) in self.cursors() {
            portal.hold_rows(self, false)?;
        }
        Ok(())
    }
}
