//! Runs a PL/pgSQL program: its blocks, branches, loops and returns.

use std::collections::VecDeque;
use std::rc::Rc;

use siding_query::{Command, OutputColumn};
use siding_syntax::ast::FetchDirection;
use siding_values::{
    Array, Coercion, Context, Error, Field, Result, SqlState, Type, Value, bail, can_coerce, error,
};

use super::program::{
    Action, Block, DeclaredType, Handlers, Loop, Program, Slot, Source, Sql, Step, Target,
};
use super::{Wanted, convert, make_record, recollate, row_as};
use crate::memory::{Budget, LARGE_VARIABLE_BYTES};
use crate::runner::Runner;
use crate::statement::Results;

/// About how many simple steps it takes as long to raise and catch an error.
const HANDLER_STEPS: u64 = 20;

/// One running call.
pub struct Frame<'a> {
    pub runner: &'a Runner,
    pub program: &'a Program,
    /// By slot. They are also the parameters of every embedded statement.
    pub values: Vec<Value>,
    pub types: Vec<Type>,
    /// That of the call's arguments.
    pub collation: Option<siding_values::Collation>,
    /// The rows that the last statement touched.
    pub row_count: u64,
    /// The error that the innermost running handler caught.
    pub caught: Option<Error>,
    /// For the statement that the last EXECUTE was given.
    pub dynamic_memory: Option<Budget>,
    name: String,
    wanted: Wanted<'a>,
    outputs: Vec<Slot>,
    rows: Vec<Value>,
    /// For `rows`, and for the variables while they are small.
    budget: Budget,
    /// The running statement's line and kind.
    place: (u32, &'static str),
    /// Whether the call began where no transaction may end: in a function, or in a transaction block.
    is_atomic: bool,
}

/// How a statement ended.
enum Flow {
    Next,
    Leave {
        label: Option<Rc<str>>,
        repeat: bool,
    },
    Return(Value),
}

/// Whether a handler's condition covers an error. A code that ends in zeros stands for its whole class.
fn catches(condition: Option<SqlState>, state: SqlState) -> bool {
    match condition {
        None => ![SqlState::QUERY_CANCELED, SqlState::ASSERT_FAILURE].contains(&state),
        Some(condition) => state.as_str().starts_with(
            condition
                .as_str()
                .strip_suffix("000")
                .unwrap_or(condition.as_str()),
        ),
    }
}

/// What FOREACH goes through, and its type.
fn elements_of(array: &Value, ty: &Type, slice: usize) -> Result<(Vec<Value>, Type)> {
    let element = ty.element().ok_or_else(|| {
        error!(
            DATATYPE_MISMATCH,
            "FOREACH expression must yield an array, not type {ty}"
        )
    })?;
    let array = array.as_array().ok_or_else(|| {
        error!(
            NULL_VALUE_NOT_ALLOWED,
            "FOREACH expression must not be null"
        )
    })?;
    let count = array.dimensions().len();
    if slice == 0 {
        return Ok((array.elements().to_vec(), element));
    } else if slice > count {
        bail!(
            ARRAY_SUBSCRIPT_ERROR,
            "slice dimension ({slice}) is out of the valid range 0..{count}"
        );
    }
    let inner = &array.dimensions()[count - slice..];
    let parts = array
        .elements()
        .chunks(inner.iter().map(|dimension| dimension.length).product());
    let parts = parts.map(|part| Array::with_dimensions(inner, part.to_vec()).map(Value::from));
    Ok((parts.collect::<Result<_>>()?, ty.clone()))
}

impl<'a> Frame<'a> {
    pub(super) fn new(
        runner: &'a Runner,
        program: &'a Program,
        name: String,
        wanted: Wanted<'a>,
    ) -> Self {
        let mut frame = Self {
            runner,
            program,
            is_atomic: !runner.may_end_within(),
            values: vec![Value::Null; program.variables.len()],
            types: vec![Type::RECORD; program.variables.len()],
            row_count: 0,
            caught: None,
            collation: None,
            dynamic_memory: None,
            name,
            wanted,
            outputs: Vec::new(),
            rows: Vec::new(),
            budget: Budget::new(runner),
            place: (program.body.line, "statement block"),
        };
        frame.set_found(false);
        frame
    }

    /// Sets a variable together with its type.
    pub fn give(&mut self, slot: Slot, (value, ty): (Value, Type), is_output: bool) {
        (self.values[slot], self.types[slot]) = (value, ty);
        self.outputs.extend(is_output.then_some(slot));
    }

    pub fn set_found(&mut self, found: bool) {
        self.give(self.program.found, (found.into(), Type::BOOL), false);
    }

    /// The line of context for an error or a notice.
    pub fn context(&self) -> String {
        format!(
            "PL/pgSQL function {} line {} at {}",
            self.name, self.place.0, self.place.1
        )
    }

    /// Runs the program, and gives its result.
    pub fn run(mut self) -> Result<Value> {
        self.budget
            .resize(self.values.len() * LARGE_VARIABLE_BYTES)?;
        let flow = self
            .block(&self.program.body)
            .map_err(|error| error.with_context(self.context()))?;
        match flow {
            _ if self.wanted.set => Ok(Value::array(self.rows)),
            _ if self.wanted.ty.is(&Type::VOID) => Ok(Value::text("")),
            _ if !self.outputs.is_empty() => self.output(),
            Flow::Return(value) => Ok(value),
            _ => Err(error!(
                FUNCTION_EXECUTED_NO_RETURN_STATEMENT,
                "control reached end of function without RETURN"
            )
            .with_context(format!("PL/pgSQL function {}", self.name))),
        }
    }

    /// Runs one statement, whose values the session traces.
    fn as_statement<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        let runner = self.runner;
        runner.trace_statement(|| runner.session.totals.in_statement(|| run(self)))
    }

    /// Takes in that the function returns what the statement has given, and these variables.
    fn note_return(&self, slots: &[Slot]) {
        let session = &self.runner.session;
        session.secrets.borrow_mut().note_return(slots);
        session.totals.note_return(slots);
    }

    /// The output parameters as one value.
    fn output(&self) -> Result<Value> {
        self.note_return(&self.outputs);
        let values: Vec<Value> = self
            .outputs
            .iter()
            .map(|&slot| self.values[slot].clone())
            .collect();
        match &values[..] {
            [only] if !self.wanted.ty.is(&Type::RECORD) => Ok(only.clone()),
            _ => make_record(
                self.runner,
                &values,
                self.outputs.iter().map(|&slot| &self.types[slot]),
                self.wanted.ty,
            ),
        }
    }

    fn block(&mut self, block: &'a Block) -> Result<Flow> {
        for (slot, default) in &block.declarations {
            self.as_statement(|frame| frame.declare(*slot, default.as_ref()))?;
        }
        let flow = match &block.handlers {
            Some(handlers) => self.guarded(&block.body, handlers)?,
            None => self.steps(&block.body)?,
        };
        Ok(match flow {
            Flow::Leave {
                label: label @ Some(_),
                repeat: false,
            } if label == block.label => Flow::Next,
            flow => flow,
        })
    }

    /// Gives a variable the collation of the call.
    pub fn inherit_collation(&mut self, slot: Slot) -> Result<()> {
        if let Some(collation) = &self.collation {
            let collated = self.types[slot].inheriting(collation);
            let value = recollate(
                self.runner,
                self.values[slot].clone(),
                &self.types[slot],
                &collated,
            )?;
            self.give(slot, (value, collated), false);
        }
        Ok(())
    }

    pub fn declare(&mut self, slot: Slot, default: Option<&Sql>) -> Result<()> {
        self.initialise(slot, default)?;
        if let DeclaredType::Named(_) = self.program.variables[slot].declared_type {
            self.inherit_collation(slot)?;
        }
        Ok(())
    }

    fn initialise(&mut self, slot: Slot, default: Option<&Sql>) -> Result<()> {
        let (runner, variable) = (self.runner, &self.program.variables[slot]);
        let declared = match &variable.declared_type {
            _ if variable.cursor.is_some() => (Value::text(&variable.name), Type::REFCURSOR),
            DeclaredType::Given | DeclaredType::Record => (Value::Null, Type::RECORD),
            DeclaredType::Named(written) => (Value::Null, runner.resolve_type(written)?),
            DeclaredType::LikeVariable(other) => (Value::Null, self.types[*other].clone()),
            DeclaredType::LikeColumn(relation, column) => {
                (Value::Null, runner.column_type(relation, column)?)
            }
            DeclaredType::Row(name) => (Value::Null, runner.row_type_named(name)?),
        };
        self.give(slot, declared, false);
        match default {
            Some(default) => self.assign(&Target { slot, field: None }, self.evaluate(default)?),
            None => convert(runner, Value::Null, &Type::UNKNOWN, &self.types[slot]).map(drop),
        }
    }

    /// Runs statements so that an error undoes their writes, but not their assignments, and goes to a handler.
    fn guarded(&mut self, body: &'a [Step], handlers: &'a Handlers) -> Result<Flow> {
        let mark = self.runner.mark();
        let was_atomic = self.runner.is_atomic.replace(true);
        let outcome = self.steps(body);
        self.runner.is_atomic.set(was_atomic);
        let error = match outcome {
            Ok(flow) => return Ok(flow),
            Err(error) if self.runner.attempt_was_stopped.get() => return Err(error),
            Err(error) => self.runner.without_hidden_values(error),
        };
        let covers = |conditions: &Vec<Option<SqlState>>| {
            conditions
                .iter()
                .any(|condition| catches(*condition, error.state))
        };
        let Some((_, handler)) = handlers
            .cases
            .iter()
            .find(|(conditions, _)| covers(conditions))
        else {
            return Err(error);
        };
        self.runner.roll_back_to(&mark);
        // A write that failed may have found its work done, as a repeated INSERT finds its key.
        self.runner.transaction.keep_attempts();
        self.runner.take_steps(HANDLER_STEPS)?;
        if self.runner.check_interrupt().is_err_and(|raised| {
            raised.state == SqlState::QUERY_CANCELED && raised.state == error.state
        }) {
            self.runner.session.connection.interrupt().forget();
        }
        self.give(
            handlers.state,
            (error.state.as_str().into(), Type::TEXT),
            false,
        );
        let message = Value::text(&error.message);
        self.runner.hold(&message, LARGE_VARIABLE_BYTES)?;
        let secrets = &self.runner.session.secrets;
        secrets.borrow_mut().assign_error(handlers.message);
        self.give(handlers.message, (message, Type::TEXT), false);
        let outer = self.caught.replace(error.with_context(self.context()));
        let flow = self.steps(handler);
        self.caught = outer;
        flow
    }

    fn steps(&mut self, steps: &'a [Step]) -> Result<Flow> {
        self.runner.check_interrupt()?;
        for step in steps {
            self.place = (step.line, step.action.description());
            self.runner.forget_snapshot();
            match self.as_statement(|frame| frame.step(&step.action))? {
                Flow::Next => {}
                flow => return Ok(flow),
            }
        }
        Ok(Flow::Next)
    }

    fn step(&mut self, action: &'a Action) -> Result<Flow> {
        match action {
            Action::Block(block) => return self.block(block),
            Action::If {
                branches,
                otherwise,
                operand,
            } => return self.branch(branches, otherwise.as_deref(), operand),
            Action::Loop { label, kind, body } => return self.repeat(kind, label, body),
            Action::Leave {
                label,
                repeat,
                condition,
            } => {
                if condition
                    .as_ref()
                    .map_or(Ok(true), |condition| self.holds(condition))?
                {
                    return Ok(Flow::Leave {
                        label: label.clone(),
                        repeat: *repeat,
                    });
                }
            }
            Action::Return(None) => return Ok(Flow::Return(Value::Null)),
            Action::Return(Some(value)) => return self.result(value).map(Flow::Return),
            Action::ReturnNext(value) => self.add_row(
                value
                    .as_ref()
                    .map_or_else(|| self.output(), |value| self.result(value))?,
            )?,
            Action::ReturnQuery(source) => self.return_query(source)?,
            Action::Assign { slot, path, value } => self.assign_part(*slot, path, value)?,
            Action::Raise(raise) => self.raise(raise)?,
            Action::Reraise => return Err(self.caught("RAISE without parameters")?.clone()),
            Action::Assert { condition, message } => self.assert(condition, message.as_deref())?,
            Action::Perform(query) => self.perform(query)?,
            Action::Run { source, into } => self.run_statement(source, into.as_ref())?,
            Action::Diagnostics { stacked, items } => {
                items.iter().try_for_each(|(target, item)| {
                    if *stacked {
                        let secrets = &self.runner.session.secrets;
                        secrets.borrow_mut().assign_error(target.slot);
                    }
                    self.assign(target, self.diagnostic(item, *stacked)?)
                })?;
            }
            Action::Open { cursor, source } => self.open(*cursor, source)?,
            Action::Fetch {
                cursor,
                direction,
                count,
                targets,
            } => self.fetch(
                *cursor,
                self.counted(*direction, count.as_deref())?,
                targets,
            )?,
            Action::Close(cursor) => self.runner.close(Some(self.cursor_name(*cursor)?))?,
            Action::End { commit, chain } => self.runner.end_within(*commit, *chain)?,
            Action::Nothing => {}
        }
        Ok(Flow::Next)
    }

    fn branch(
        &mut self,
        branches: &'a [(Sql, Vec<Step>)],
        otherwise: Option<&'a [Step]>,
        operand: &Option<(Slot, Box<Sql>)>,
    ) -> Result<Flow> {
        if let Some((slot, value)) = operand {
            self.give(*slot, self.evaluate(value)?, false);
        }
        for (condition, steps) in branches {
            if self.holds(condition)? {
                return self.steps(steps);
            }
        }
        self.steps(otherwise.ok_or_else(|| error!(CASE_NOT_FOUND, "case not found"))?)
    }

    /// A value to return, converted to the function's type.
    fn result(&self, sql: &Sql) -> Result<Value> {
        let (value, ty) = self.evaluate_lazily(sql)?;
        self.note_return(&[]);
        let value = super::with_fields(self.runner, value, &ty)?;
        if self.wanted.ty.is_record() && !value.is_null() && value.as_record().is_none() {
            bail!(
                DATATYPE_MISMATCH,
                "cannot return non-composite value from function returning composite type"
            );
        }
        if let (Some(record), Some(wanted)) = (value.as_record(), self.wanted.ty.fields()) {
            let would_lose = |(found, wanted): (&Field, &Field)| {
                !can_coerce(&found.ty, &wanted.ty, Coercion::Implicit)
            };
            let present = record
                .fields()
                .iter()
                .zip(wanted)
                .zip(&record.values)
                .filter(|(_, value)| !value.is_null());
            if present.map(|(pair, _)| pair).any(would_lose) {
                bail!(
                    DATATYPE_MISMATCH,
                    "returned record type does not match expected record type"
                );
            }
        }
        convert(self.runner, value, &ty, self.wanted.ty)
    }

    fn add_row(&mut self, row: Value) -> Result<()> {
        if !self.wanted.set {
            bail!(
                DATATYPE_MISMATCH,
                "cannot use RETURN NEXT or RETURN QUERY in a non-SETOF function"
            );
        }
        self.budget.spend(std::slice::from_ref(&row))?;
        self.rows.push(row);
        Ok(())
    }

    fn return_query(&mut self, source: &Source) -> Result<()> {
        let (mut results, before) = (self.start(source)?, self.rows.len());
        if results.columns().is_none() {
            bail!(
                SYNTAX_ERROR,
                "the statement after RETURN QUERY does not return tuples"
            );
        }
        super::check_returned_columns(results.columns().unwrap_or_default(), self.wanted.ty)?;
        while let Some((row, columns)) = results.next_with_columns(self.runner)? {
            let value = row_as(self.runner, row, columns, self.wanted.ty)?;
            super::check_not_rounded(row, &value)?;
            self.add_row(value)?;
        }
        self.note_return(&[]);
        self.row_count = (self.rows.len() - before) as u64;
        self.set_found(self.row_count > 0);
        Ok(())
    }

    fn repeat(
        &mut self,
        kind: &'a Loop,
        label: &Option<Rc<str>>,
        body: &'a [Step],
    ) -> Result<Flow> {
        let (mut advance, mut ran, place) = (self.iteration(kind)?, false, self.place);
        let mut flow = Flow::Next;
        while advance(self)? {
            ran = true;
            match self.steps(body)? {
                Flow::Next => {}
                Flow::Leave {
                    label: target,
                    repeat: true,
                } if target.is_none() || target == *label => {}
                Flow::Leave { label: target, .. } if target.is_none() || target == *label => break,
                other => {
                    flow = other;
                    break;
                }
            }
            self.place = place;
        }
        if let Some(cursor) = self.cursor_of(kind) {
            self.runner.close(Some(self.cursor_name(cursor)?))?;
        }
        if !matches!(kind, Loop::Endless | Loop::While(_)) {
            self.set_found(ran);
        }
        Ok(flow)
    }

    /// Whether a COMMIT may come while a loop is part of the way through its rows.
    fn may_end_transaction(&self) -> bool {
        self.program.may_end_transaction && self.runner.may_end_within()
    }

    /// The cursor that a loop opens, so that its body can say WHERE CURRENT OF.
    fn cursor_of(&self, kind: &Loop) -> Option<Slot> {
        match kind {
            Loop::Rows {
                source: Source::Cursor { cursor, .. },
                ..
            } => Some(*cursor),
            _ => None,
        }
    }

    /// What sets a loop's variables for the next round, and says whether there is one.
    fn iteration(&mut self, kind: &'a Loop) -> Result<Advance<'a>> {
        Ok(match kind {
            Loop::Endless => Box::new(|_| Ok(true)),
            Loop::While(condition) => Box::new(|frame| frame.holds(condition)),
            Loop::Counted {
                counter,
                reverse,
                from,
                to,
                step,
            } => {
                let (from, to) = (self.bound(from)?, self.bound(to)?);
                let step = step.as_ref().map_or(Ok(1), |step| self.bound(step))?;
                if step < 1 {
                    bail!(
                        INVALID_PARAMETER_VALUE,
                        "BY value of FOR loop must be greater than zero"
                    );
                }
                let (range, step) = if *reverse {
                    (to..=from, -step)
                } else {
                    (from..=to, step)
                };
                let mut numbers = (0..)
                    .map(move |round| from + round * step)
                    .take_while(move |number| range.contains(number));
                Box::new(move |frame| {
                    Ok(numbers
                        .next()
                        .map(|number| frame.give(*counter, (number.into(), Type::INT4), false))
                        .is_some())
                })
            }
            Loop::Rows { targets, source } if let Some(cursor) = self.cursor_of(kind) => {
                self.open(cursor, source)?;
                let pinned = self.runner.pin_cursor(self.cursor_name(cursor)?)?;
                let mut is_first = true;
                Box::new(move |frame| {
                    let _for_the_whole_loop = &pinned;
                    let mut results = frame.runner.fetch(
                        frame.cursor_name(cursor)?,
                        FetchDirection::Forward(1),
                        false,
                    )?;
                    let row = results.next(frame.runner)?.map(<[Value]>::to_vec);
                    frame.start_round(
                        targets,
                        row,
                        results.columns().unwrap_or_default(),
                        std::mem::take(&mut is_first),
                    )
                })
            }
            Loop::Rows { targets, source } => {
                let results = self.start(source)?;
                // A loop that may commit has read all of its rows before its body runs, and one that writes has finished that.
                let in_use = match &results {
                    Results::Running { plan, .. }
                        if !self.may_end_transaction()
                            && plan.command() == Command::Select
                            && plan.targets().next().is_none() =>
                    {
                        Some(self.runner.use_tables_of(plan))
                    }
                    _ => None,
                };
                let mut rows = LoopRows::new(self, results);
                let mut is_first = true;
                Box::new(move |frame| {
                    let _for_the_whole_loop = &in_use;
                    let row = rows.next(frame.runner)?;
                    frame.start_round(targets, row, rows.columns(), std::mem::take(&mut is_first))
                })
            }
            Loop::Elements {
                targets,
                slice,
                array,
            } => {
                let (array, ty) = self.evaluate(array)?;
                let (elements, ty) = elements_of(&array, &ty, *slice)?;
                if *slice > 0
                    && !matches!(&targets[..], [only] if only.field.is_some() || self.types[only.slot].is_array())
                {
                    bail!(
                        DATATYPE_MISMATCH,
                        "FOREACH ... SLICE loop variable must be of an array type"
                    );
                }
                // As one value, they are counted for as long as the loop runs.
                let elements = Value::array(elements);
                self.runner.hold(&elements, LARGE_VARIABLE_BYTES)?;
                let element =
                    move |index: usize| elements.as_array()?.elements().get(index).cloned();
                let mut elements = (0..).map_while(element);
                Box::new(move |frame| match elements.next() {
                    Some(value) => frame
                        .assign_spread(targets, (value, ty.clone()))
                        .map(|()| true),
                    None => Ok(false),
                })
            }
        })
    }

    /// Gives a loop's variables the next row, and says whether there is one. With no rows at all they become NULL.
    fn start_round(
        &mut self,
        targets: &[Target],
        row: Option<Vec<Value>>,
        columns: &[OutputColumn],
        is_first: bool,
    ) -> Result<bool> {
        if row.is_some() || is_first {
            self.assign_row(targets, row.as_deref(), columns)?;
        }
        Ok(row.is_some())
    }

    fn bound(&self, sql: &Sql) -> Result<i64> {
        self.evaluate_as(sql, &Type::INT4)?.as_int().ok_or_else(|| {
            error!(
                NULL_VALUE_NOT_ALLOWED,
                "a bound of a FOR loop cannot be null"
            )
        })
    }
}

type Advance<'a> = Box<dyn FnMut(&mut Frame<'a>) -> Result<bool> + 'a>;

/// The rows of `FOR ... IN query`, which are read ahead of the loop's body where that makes a difference.
///
/// If the body may end the transaction, all are read first. A query that locks rows drops those that the body has
/// written by then, so it is read ahead exactly as far as in PostgreSQL: 10 rows, and then 50 at a time, but
/// not at all in a DO block or a procedure that has its transaction to itself.
struct LoopRows {
    results: Results,
    ahead: VecDeque<Vec<Value>>,
    budget: Budget,
    /// How many rows to read next, and how many each time after that.
    batches: (usize, usize),
    is_exhausted: bool,
}

impl LoopRows {
    fn new(frame: &Frame, results: Results) -> Self {
        let batches = match &results {
            _ if frame.may_end_transaction() => (usize::MAX, usize::MAX),
            Results::Running { plan, .. } if frame.is_atomic && plan.writes_or_locks() => (10, 50),
            _ => (1, 1),
        };
        Self {
            results,
            ahead: VecDeque::new(),
            budget: Budget::new(frame.runner),
            batches,
            is_exhausted: false,
        }
    }

    fn columns(&self) -> &[OutputColumn] {
        self.results.columns().unwrap_or_default()
    }

    fn next(&mut self, runner: &Runner) -> Result<Option<Vec<Value>>> {
        if self.ahead.is_empty() && !self.is_exhausted {
            self.read_batch(runner)?;
        }
        Ok(self.ahead.pop_front())
    }

    fn read_batch(&mut self, runner: &Runner) -> Result<()> {
        let count = std::mem::replace(&mut self.batches.0, self.batches.1);
        self.budget.resize(0)?;
        while self.ahead.len() < count {
            let Some(row) = self.results.next(runner)? else {
                // The query's snapshot must not outlast a commit in the body.
                self.results = Results::listed(self.columns().to_vec(), Vec::new(), "");
                self.is_exhausted = true;
                break;
            };
            if count > 1 {
                self.budget.spend(row)?;
            }
            self.ahead.push_back(row.to_vec());
        }
        Ok(())
    }
}
