//! Running a plan. Each node becomes an [`Operator`], which yields rows one at a time by writing its slots of the frame.
//!
//! One rule keeps that sound: an operator that puts saved values into its input's slots, as a sort does, must put
//! back what the input last wrote before it asks for another row, since a loop within may still be reading it.
//!
//! A slot may hold a large value that has not been loaded. Expressions load what they need, so only an
//! operator that compares or hashes slots themselves has to.

mod abbreviated;
mod additions;
mod aggregate;
mod answers;
mod buffer;
mod common;
mod effects;
mod expand;
mod gather;
mod join;
mod listed_keys;
mod lock;
mod look_up;
mod measure;
mod memo;
mod row_checks;
mod scan;
mod search;
mod sets;
mod simple;
mod sort;
mod sorted_runs;
mod spool;
mod subquery;
mod triggered_sums;
mod window;
mod write;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use siding_tables::{Oid, Snapshot};
use siding_values::{
    Body, Category, Context, Error, Expr, ExprKind, Result, Value, Volatility, error, load_row,
};

use buffer::{Buffer, KeyTable, Memory};
pub use effects::Loader;
pub use measure::Measurements;
use spool::Spool;
pub use triggered_sums::reads_operand;

use crate::Host;
use crate::host::forward_to_host;
use crate::plan::{FIRST_HOISTED, Node, Plan, Step};
use crate::planner::Planned;

/// The state of one node.
trait Operator<'p> {
    /// Starts, or starts again. The slots that the node reads from outside have their values.
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()>;

    /// Writes the next row. Once there is none, this is not called again without [`Self::open`].
    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool>;

    /// Says, after [`Self::open`], that no more than so many rows will be asked for.
    fn limit_to(&mut self, _rows: usize) {}

    /// The input from whose rows this makes its own, if it may be run on a portion of them. See `gather`.
    fn driver(&mut self) -> Option<&mut Input<'p>> {
        None
    }

    /// After [`Self::open`], the scan at the end of the drivers.
    fn source<'a>(&'a mut self) -> Option<&'a mut siding_tables::Scan>
    where
        'p: 'a,
    {
        self.driver()?.source()
    }

    /// After [`Self::open`], has a hash join use its table among these, which it builds if that is missing.
    /// False if the table shows that there will be no rows.
    fn share_table(
        &mut self,
        _: &mut join::Tables,
        _: &Run<'_, 'p>,
        _: &mut [Value],
    ) -> Result<bool> {
        Ok(true)
    }
}

type Input<'p> = Box<dyn Operator<'p> + 'p>;

/// What all the operators of one run of a statement share.
struct Shared<'p> {
    planned: &'p Arc<Planned>,
    plan: &'p Plan,
    snapshot: Snapshot,
    parameters: Vec<Value>,
    hoisted: Vec<OnceCell<Value>>,
    memory: Memory,
    subqueries: Vec<RefCell<Option<subquery::Runner<'p>>>>,
    common_tables: Vec<RefCell<Option<common::SharedRows<'p>>>>,
    /// The last round of each recursion that is under way, by the value of its generation slot.
    rounds: RefCell<BTreeMap<i64, Rc<Buffer>>>,
    generations: Cell<i64>,
    virtual_rows: RefCell<BTreeMap<Oid, Arc<Vec<Vec<Value>>>>>,
    opened_virtual: RefCell<std::collections::BTreeSet<Oid>>,
    effects: RefCell<Option<effects::Effects>>,
    /// How many rows the statement itself, as opposed to its WITH clause, has written.
    written: Cell<u64>,
    measurements: Option<Rc<Measurements>>,
}

/// The shared state together with the session, which is lent anew for each row.
struct Run<'a, 'p> {
    host: &'a dyn Context,
    /// The same, except on a helper's thread.
    session: Option<&'a dyn Host>,
    shared: &'a Shared<'p>,
}

impl<'a, 'p> Run<'a, 'p> {
    fn new(host: &'a dyn Host, shared: &'a Shared<'p>) -> Self {
        Self {
            host,
            session: Some(host),
            shared,
        }
    }

    fn session(&self) -> &'a dyn Host {
        self.session
            .expect("the planner gives helpers no step that needs the session")
    }
}

impl Context for Run<'_, '_> {
    forward_to_host!();

    fn parameter(&self, index: usize) -> Result<Value> {
        let Some(place) = index.checked_sub(FIRST_HOISTED) else {
            return parameter(&self.shared.parameters, index);
        };
        if let Some(known) = self.shared.hoisted[place].get() {
            return Ok(known.clone());
        }
        let value = self.shared.plan.hoisted[place].eval(&[], self)?;
        Ok(self.shared.hoisted[place].get_or_init(|| value).clone())
    }

    fn lend_parameter(&self, index: usize) -> Option<&Value> {
        let hoisted = || {
            self.shared
                .hoisted
                .get(index.checked_sub(FIRST_HOISTED)?)?
                .get()
        };
        self.shared.parameters.get(index).or_else(hoisted)
    }

    fn subquery(&self, id: usize, arguments: &[Value], _row: &[Value]) -> Result<Value> {
        subquery::evaluate(self, id, arguments)
    }
}

/// The context of an expression that has no subqueries, and so needs no run.
pub struct WithParameters<'a> {
    pub host: &'a dyn Host,
    pub parameters: &'a [Value],
    pub hoisted: &'a [Expr],
}

impl Context for WithParameters<'_> {
    forward_to_host!();

    fn parameter(&self, index: usize) -> Result<Value> {
        index.checked_sub(FIRST_HOISTED).map_or_else(
            || parameter(self.parameters, index),
            |place| self.hoisted[place].eval(&[], self),
        )
    }
}

fn parameter(values: &[Value], index: usize) -> Result<Value> {
    values.get(index).cloned().ok_or_else(|| {
        error!(
            UNDEFINED_PARAMETER,
            "no value found for parameter {}",
            index + 1
        )
    })
}

impl<'p> Shared<'p> {
    fn new(
        planned: &'p Arc<Planned>,
        snapshot: Snapshot,
        parameters: Vec<Value>,
        memory: Memory,
    ) -> Self {
        let plan = &planned.plan;
        Self {
            planned,
            plan,
            hoisted: vec![OnceCell::new(); plan.hoisted.len()],
            snapshot,
            parameters,
            memory,
            subqueries: plan.subqueries.iter().map(|_| RefCell::new(None)).collect(),
            common_tables: plan
                .common_tables
                .iter()
                .map(|_| RefCell::new(None))
                .collect(),
            rounds: RefCell::default(),
            generations: Cell::new(0),
            virtual_rows: RefCell::default(),
            opened_virtual: RefCell::default(),
            effects: RefCell::new(None),
            written: Cell::new(0),
            measurements: None,
        }
    }

    fn operator(&self, node: &'p Node) -> Input<'p> {
        let input = |position: usize| self.operator(&node.inputs[position]);
        let memory = &self.memory;
        let operator: Input = match &node.step {
            Step::Unit => Box::new(simple::Unit::default()),
            Step::Scan(scan) => Box::new(scan::TableScan::new(scan, &[], memory)),
            Step::Fetch(scan) => Box::new(scan::FetchColumns::new(input(0), scan)),
            Step::Gather(gather) => {
                Box::new(gather::Gathering::new(input(0), &node.inputs[0], gather))
            }
            Step::Virtual(scan) => Box::new(scan::VirtualRows::new(scan, &[])),
            Step::Values(values) => Box::new(simple::ValueRows::new(values)),
            Step::Common(scan) => Box::new(common::CommonRows::new(scan)),
            Step::Work {
                generation, slots, ..
            } => Box::new(common::WorkRows::new(*generation, slots)),
            Step::Filter(conditions) => {
                let input = match &node.inputs[0].step {
                    Step::Virtual(scan) => {
                        let rows = scan::VirtualRows::new(scan, conditions);
                        self.measured(&node.inputs[0], Box::new(rows))
                    }
                    Step::Scan(scan) => {
                        let rows = scan::TableScan::new(scan, conditions, memory);
                        self.measured(&node.inputs[0], Box::new(rows))
                    }
                    _ => input(0),
                };
                Box::new(simple::Filter::new(input, conditions))
            }
            Step::Restart(slot) => Box::new(common::Restart::new(input(0), *slot)),
            Step::Gate(conditions) => Box::new(simple::Gate::new(input(0), conditions)),
            Step::Project(assignments) => Box::new(simple::Project::new(input(0), assignments)),
            Step::Expand(expand) => Box::new(expand::ExpandSets::new(input(0), expand, memory)),
            Step::Limit(limit) => Box::new(simple::LimitRows::new(input(0), limit)),
            Step::Join(join) => match &join.hash {
                Some(pairs) if join.is_merge => Box::new(join::MergeJoin::new(
                    [input(0), input(1)],
                    join,
                    &pairs[0],
                    memory,
                )),
                Some(hash) if look_up::is_look_up(join, &node.inputs) => {
                    Box::new(look_up::LookUp::new(input(1), join, hash, memory))
                }
                Some(hash) => Box::new(join::HashJoin::new(
                    [input(0), input(1)],
                    join,
                    hash,
                    memory,
                )),
                None => Box::new(join::NestedLoop::new([input(0), input(1)], join, memory)),
            },
            Step::Aggregate(aggregate) => {
                match aggregate::known_count(aggregate, &node.inputs[0], self) {
                    Some(count) => Box::new(count),
                    None => Box::new(aggregate::Grouping::new(input(0), aggregate, memory)),
                }
            }
            Step::Window(window) => Box::new(window::Windowing::new(input(0), window, memory)),
            Step::Sort(sort) => Box::new(sort::Sorting::new(input(0), sort, memory)),
            Step::Distinct { keys, adjacent } => {
                Box::new(sets::Distinct::new(input(0), keys, *adjacent, memory))
            }
            Step::Append => Box::new(sets::Append::new(
                (0..node.inputs.len()).map(input).collect(),
            )),
            Step::Compare {
                intersect,
                all,
                slots,
            } => Box::new(sets::Compare::new(
                [input(0), input(1)],
                *intersect,
                *all,
                slots,
                KeyTable::comparing(slots.iter().map(|slot| &self.plan.slots[*slot].ty), memory),
            )),
            Step::Recursive {
                all,
                generation,
                slots,
            } => Box::new(common::Recursion::new(
                [input(0), input(1)],
                *all,
                *generation,
                slots,
                memory,
            )),
            Step::Lock(lock) => Box::new(lock::LockRows::new(input(0), lock)),
            Step::Write(write) => Box::new(write::WriteRows::new(
                input(0),
                write,
                std::ptr::eq(node, &self.plan.root),
            )),
        };
        self.measured(node, operator)
    }

    fn measured(&self, node: &'p Node, operator: Input<'p>) -> Input<'p> {
        match &self.measurements {
            Some(measurements) => measurements.wrap(node, operator),
            None => operator,
        }
    }

    fn new_frame(&self) -> Vec<Value> {
        vec![Value::Null; self.plan.slots.len()]
    }
}

/// Whether all conditions are true of the frame.
#[inline]
fn all_hold(conditions: &[Expr], frame: &[Value], run: &Run) -> Result<bool> {
    for (position, condition) in conditions.iter().enumerate() {
        match condition.test(frame, run) {
            Ok(true) => {}
            Ok(false) => return Ok(false),
            Err(error) if is_guarded(&conditions[position..], &error, frame, run) => {
                return Ok(false);
            }
            Err(error) => return Err(error),
        }
    }
    Ok(true)
}

/// Whether the first condition's error is for a row that a cheaper one leaves out, as in `10 / n > 1 AND n <> 0`.
/// PostgreSQL tests the cheaper one first.
#[cold]
fn is_guarded(conditions: &[Expr], error: &Error, frame: &[Value], run: &Run) -> bool {
    let is_data_exception = error.state.as_str().starts_with("22");
    let Some(cost) = plain_cost(&conditions[0]).filter(|_| is_data_exception) else {
        return false;
    };
    let rules_out = |condition| is_never(true, condition, cost, frame, run);
    conditions.iter().any(rules_out)
}

/// Whether the parts of a condition that cost less than `limit` show that it cannot have this `truth`.
///
/// PostgreSQL brings such parts to the top: `(a AND b) OR false` becomes `a AND b`, and so does `NOT (NOT a OR NOT b)`.
fn is_never(truth: bool, condition: &Expr, limit: usize, frame: &[Value], run: &Run) -> bool {
    let is_ruled_out = |part| is_never(truth, part, limit, frame, run);
    match (&condition.kind, truth) {
        (ExprKind::And(parts), true) | (ExprKind::Or(parts), false) => {
            parts.iter().any(is_ruled_out)
        }
        (ExprKind::And(parts), false) | (ExprKind::Or(parts), true) => {
            parts.iter().all(is_ruled_out)
        }
        (ExprKind::Not(operand), _) => is_never(!truth, operand, limit, frame, run),
        _ => {
            plain_cost(condition).is_some_and(|cost| cost < limit)
                && condition
                    .eval(frame, run)
                    .is_ok_and(|value| value.as_bool() != Some(truth))
        }
    }
}

/// How many operations a condition takes, if it is sure to have no effect.
fn plain_cost(condition: &Expr) -> Option<usize> {
    let (mut cost, mut is_plain) = (0, condition.volatility() != Volatility::Volatile);
    condition.walk(&mut |part| match &part.kind {
        ExprKind::Call { function, .. } if matches!(function.body, Body::Host) => is_plain = false,
        ExprKind::Subquery { .. } => is_plain = false,
        // Text is printed and read again.
        ExprKind::Cast { operand, .. } if operand.ty.category() == Category::String => cost += 2,
        ExprKind::Call { .. }
        | ExprKind::Cast { .. }
        | ExprKind::Compare { .. }
        | ExprKind::InList { .. }
        | ExprKind::Quantified { .. } => cost += 1,
        _ => {}
    });
    is_plain.then_some(cost)
}

/// Replaces `values` with those of the expressions.
#[inline]
fn evaluate_into<'e>(
    values: &mut Vec<Value>,
    all: impl IntoIterator<Item = &'e Expr>,
    frame: &[Value],
    run: &Run,
) -> Result<()> {
    evaluate_lazily_into(values, all, frame, run)?;
    load_row(values, run)
}

/// The same for values that are only passed on, so that large ones need not be loaded.
#[inline]
fn evaluate_lazily_into<'e>(
    values: &mut Vec<Value>,
    all: impl IntoIterator<Item = &'e Expr>,
    frame: &[Value],
    run: &Run,
) -> Result<()> {
    let mut count = 0;
    for expr in all {
        if count == values.len() {
            values.push(Value::Null);
        }
        expr.eval_into(&mut values[count], frame, run)?;
        count += 1;
    }
    values.truncate(count);
    Ok(())
}

/// One run of a statement.
pub struct Execution<'p> {
    shared: Shared<'p>,
    root: Input<'p>,
    frame: Vec<Value>,
    phase: Phase,
    returned: u64,
}

enum Phase {
    Ready,
    Streaming,
    /// A statement that writes is run to its end before any row is returned.
    Buffered(Spool),
    Done,
}

impl<'p> Execution<'p> {
    pub fn new(
        planned: &'p Arc<Planned>,
        host: &dyn Host,
        snapshot: Snapshot,
        parameters: Vec<Value>,
        measurements: Option<Rc<Measurements>>,
    ) -> Self {
        let memory = host.memory().clone();
        let shared = Shared {
            measurements,
            ..Shared::new(planned, snapshot, parameters, memory)
        };
        let plan = shared.plan;
        Self {
            root: shared.operator(&plan.root),
            frame: shared.new_frame(),
            shared,
            phase: Phase::Ready,
            returned: 0,
        }
    }

    /// The number for the command tag.
    pub fn count(&self) -> u64 {
        if matches!(self.shared.plan.root.step, Step::Write(_)) {
            self.shared.written.get()
        } else {
            self.returned
        }
    }

    /// The id of the row of a table that the last row came from, if the plan keeps that and reads the table once.
    pub fn current_row(&self, table: Oid) -> Option<&Value> {
        let mut node = &self.shared.plan.root;
        let candidates = loop {
            match &node.step {
                Step::Filter(_)
                | Step::Gate(_)
                | Step::Project(_)
                | Step::Fetch(_)
                | Step::Limit(_) => node = &node.inputs[0],
                Step::Scan(scan) => break vec![&scan.slots],
                Step::Lock(lock) => break lock.all_tables().collect(),
                _ => return None,
            }
        };
        let mut fitting = candidates
            .into_iter()
            .filter(|slots| slots.table.oid == table);
        fitting
            .next()
            .filter(|_| fitting.next().is_none())
            .map(|slots| &self.frame[slots.row_id()])
    }

    /// Puts the next row into `row`, if there is one. After an error there is none.
    pub fn next(&mut self, host: &dyn Host, row: &mut Vec<Value>) -> Result<bool> {
        let found = self.advance(host, row);
        match found {
            Ok(true) => self.returned += 1,
            _ => self.phase = Phase::Done,
        }
        found
    }

    fn advance(&mut self, host: &dyn Host, row: &mut Vec<Value>) -> Result<bool> {
        if matches!(self.phase, Phase::Ready) {
            self.phase = self.start(host)?;
        }
        let run = &Run::new(host, &self.shared);
        match &self.phase {
            Phase::Streaming if self.root.next(run, &mut self.frame)? => {
                evaluate_lazily_into(row, &self.shared.plan.outputs, &self.frame, run)?;
            }
            Phase::Buffered(rows) if (self.returned as usize) < rows.len() => {
                row.clear();
                row.extend_from_slice(&rows.row(self.returned as usize)?);
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn start(&mut self, host: &dyn Host) -> Result<Phase> {
        crate::check_stack()?;
        let (run, plan) = (&Run::new(host, &self.shared), self.shared.plan);
        let is_write = |node: &Node| matches!(node.step, Step::Write(_));
        let writing = || {
            (0..plan.common_tables.len())
                .filter(|id| plan.common_tables[*id].iter().any(|it| is_write(&it.node)))
        };
        if !is_write(&plan.root) && writing().next().is_none() {
            self.root.open(run, &mut self.frame)?;
            return Ok(Phase::Streaming);
        }
        let mut filled_tables = Vec::new();
        plan.walk(&mut |node| {
            if let Step::Write(write) = &node.step
                && write.command != crate::Command::Delete
            {
                filled_tables.push(write.target.oid());
            }
        });
        let effects = effects::Effects::new(host, &self.shared.memory, filled_tables);
        *self.shared.effects.borrow_mut() = Some(effects);
        let (mut rows, mut row) = (
            Spool::new(plan.outputs.len(), &self.shared.memory),
            Vec::new(),
        );
        host.transaction()
            .with_ordered_values(listed_keys::count(plan), || {
                self.root.open(run, &mut self.frame)?;
                while self.root.next(run, &mut self.frame)? {
                    evaluate_lazily_into(&mut row, &plan.outputs, &self.frame, run)?;
                    rows.push(row.drain(..))?;
                }
                writing().try_for_each(|id| common::run_to_end(run, id))
            })?;
        self.shared
            .effects
            .take()
            .map_or(Ok(()), |effects| effects.finish(host))?;
        Ok(Phase::Buffered(rows))
    }
}
