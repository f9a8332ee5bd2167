//! Prepared statements, and their runs.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use siding_syntax::ast;
use siding_tables::catalog::Sources;
use siding_tables::{Copying, Oid, Showing, Snapshot, Table, TableLock, Wait};
use siding_values::{Expr, Field, Result, Type, Value, require_computed};

use crate::bind::{Binder, Bound};
use crate::copying::{self, flows::Flows, totals::TotalFlows};
use crate::execute::{Execution, Measurements, WithParameters, reads_operand};
use crate::explain::{ExplainOptions, Explainer};
use crate::plan::{Slots, Step, add_reads};
use crate::planner::{Facts, Planned, simplify};
use crate::{Command, Host, Operand, OutputColumn, Parameters};

/// How many plans a statement keeps, for different parameters.
const PLANS_MAX: usize = 12;

/// A bound statement. It is good for as long as the catalog's version and the search path stay the same, and it plans
/// itself anew whenever its tables or its parameters call for that.
pub struct Prepared {
    bound: Bound,
    copying: Option<Copying>,
    showing: Option<Showing>,
    flows: OnceLock<Flows>,
    total_flows: OnceLock<TotalFlows>,
    /// The last used first.
    plans: Mutex<Vec<Arc<Planned>>>,
}

impl Prepared {
    /// Binds a statement. An error's position is a byte offset into the statement's text, plus one.
    pub fn new(
        host: &dyn Host,
        statement: &ast::DataStatement,
        parameters: &Parameters,
    ) -> Result<Self> {
        Ok(Self::simplified(
            Binder::new(host, parameters).bind_statement(statement)?,
            host,
        ))
    }

    /// Calls `bind` under the schema that suits the statement.
    ///
    /// A reader whose node has rewritten a table since its snapshot needs the snapshot's schema for that table, and for
    /// the catalogs. Names and labels that it has from those must keep their meaning, or a dump would not fit together. So
    /// it takes the newest schema only for what the snapshot's lacks, and a mixture only for a statement that needs both.
    pub fn under_fitting_schema(host: &dyn Host, bind: impl Fn() -> Result<Self>) -> Result<Self> {
        let transaction = host.transaction();
        if !transaction.has_two_schemas() {
            return bind();
        }
        transaction.take_newer_schema();
        let newer = match bind().ok().filter(|plan| plan.can_read_snapshot(host)) {
            Some(plan) if plan.bound.uses.writes => return Ok(plan),
            newer => newer,
        };
        transaction.take_snapshots_schema();
        match (bind(), newer) {
            (Ok(older), Some(newer)) if !newer.needs_more_than(&older) => Ok(older),
            (_, Some(_)) => {
                // Temporary objects give a schema a new version each time that it is taken, so the first plan is outdated.
                transaction.take_newer_schema();
                bind()
            }
            (Ok(older), None) => Ok(older),
            (Err(error), None) => {
                for keeps_old_names in [true, false] {
                    transaction.take_mixed_schema(keeps_old_names);
                    let mixed = bind().ok().filter(|plan| plan.can_read_snapshot(host));
                    if let Some(plan) = mixed.filter(|plan| !plan.writes()) {
                        return Ok(plan);
                    }
                }
                transaction.take_snapshots_schema();
                Err(error)
            }
        }
    }

    /// Whether this binding of a statement has other columns than that under the snapshot's schema, as by a `*`.
    fn needs_more_than(&self, older: &Self) -> bool {
        let names =
            |plan: &Self| Vec::from_iter(plan.bound.columns.iter().map(|it| it.name.clone()));
        let is_new = |(object, _): &(Oid, Oid)| older.bound.catalog.definition(*object).is_none();
        names(self) != names(older) || copying::origins_of_result(&self.bound).iter().any(is_new)
    }

    fn can_read_snapshot(&self, host: &dyn Host) -> bool {
        let Bound { catalog, uses, .. } = &self.bound;
        let mut tables = uses.locks.iter().filter_map(|(oid, _)| catalog.table(*oid));
        // A writer takes the newest schema in any case.
        uses.writes
            || !uses.reads_catalogs
                && tables.all(|table| host.transaction().can_read_snapshot(table))
    }

    /// Binds `SELECT expression`, for [`Self::evaluate`]. With a `target`, the result is cast to it as if assigned.
    pub fn expression(
        host: &dyn Host,
        expression: &ast::Expr,
        parameters: &Parameters,
        target: Option<&Type>,
    ) -> Result<Self> {
        Ok(Self::simplified(
            Binder::new(host, parameters).bind_value(expression, target)?,
            host,
        ))
    }

    fn simplified(mut bound: Bound, host: &dyn Host) -> Self {
        simplify(&mut bound.plan, host);
        Self {
            copying: copying::of_writes(&bound),
            showing: copying::shown(&bound),
            flows: OnceLock::new(),
            total_flows: OnceLock::new(),
            bound,
            plans: Mutex::default(),
        }
    }

    pub fn command(&self) -> Command {
        if let Step::Write(write) = &self.bound.plan.root.step {
            write.command
        } else {
            Command::Select
        }
    }

    pub fn parameter_types(&self) -> &[Type] {
        &self.bound.parameter_types
    }

    /// The result's columns. A write without RETURNING has no result.
    pub fn columns(&self) -> Option<&[OutputColumn]> {
        (self.command() == Command::Select || !self.bound.columns.is_empty())
            .then_some(&self.bound.columns)
    }

    /// Whether this writes or locks rows that are not temporary, and so cannot run in a read-only transaction.
    pub fn writes(&self) -> bool {
        self.bound.uses.writes
    }

    /// Whether it writes or locks any rows, temporary ones included.
    pub fn writes_or_locks(&self) -> bool {
        let mut is_found = false;
        self.bound
            .plan
            .walk(&mut |node| is_found |= matches!(node.step, Step::Lock(_) | Step::Write(_)));
        is_found
    }

    /// The tables, views, columns, functions and types that the statement names, in order and once each.
    pub fn dependencies(&self) -> Vec<Oid> {
        self.bound.uses.dependencies.iter().copied().collect()
    }

    /// The stored relations that it reads or writes, itself or through views.
    pub fn relations(&self) -> impl Iterator<Item = Oid> {
        self.bound.uses.locks.iter().map(|(relation, _)| *relation)
    }

    /// The functions in FROM and the operands of `.*` that give the rows of a table: the [place](crate::record_offset) of each, and the table.
    pub fn row_functions(&self) -> &[(u32, Oid)] {
        &self.bound.uses.row_functions
    }

    /// Fails if the statement would mean something else once it is kept in the schema.
    pub fn check_storable(&self) -> Result<()> {
        if self.bound.uses.joins_citext_as_text {
            let error = siding_values::Error::unsupported(
                "storing a join USING a citext column while the extension is off the search path",
            );
            return Err(error.with_hint(
                "Write the join with ON, or put the extension's schema on the search path.",
            ));
        }
        Ok(())
    }

    pub fn calls(&self) -> &crate::Calls {
        &self.bound.uses.calls
    }

    pub fn operators(&self) -> &crate::Operators {
        &self.bound.uses.operators
    }

    /// Whether its latest run may read or write a table, itself or through views. A part that the planner dropped
    /// does not count.
    pub fn uses_table(&self, table: Oid) -> bool {
        let locks = &self.bound.uses.locks;
        if !locks.iter().any(|(relation, _)| *relation == table) {
            return false;
        }
        if self.targets().any(|target| target == table) {
            return true;
        }
        // A function may ask this while the statement is being planned.
        let latest = self
            .plans
            .try_lock()
            .and_then(|plans| plans.first().cloned());
        let Some(planned) = latest else {
            return true;
        };
        let never_holds = |it: &Expr| it.as_constant().is_some_and(|value| !value.is_true());
        let mut is_read = false;
        // The walk is depth first, so the nodes under a gate that never opens are the very next ones.
        let mut left_to_skip = 0;
        planned.plan.walk(&mut |node| {
            if left_to_skip > 0 {
                left_to_skip -= 1;
                return;
            }
            match &node.step {
                Step::Gate(conditions) if conditions.iter().any(never_holds) => {
                    node.inputs[0].walk(&mut |_| left_to_skip += 1)
                }
                Step::Scan(scan) => is_read |= scan.slots.table.oid == table,
                _ => {}
            }
        });
        is_read
    }

    /// The tables that the result may be made from, through materialized views too.
    pub fn sources(&self) -> Sources {
        let Bound { catalog, uses, .. } = &self.bound;
        let mut sources = Sources {
            any_table: uses.reads_indirectly,
            ..Sources::default()
        };
        for table in uses.locks.iter().filter_map(|(oid, _)| catalog.table(*oid)) {
            match &table.materialized {
                Some(view) => sources.add(&view.sources),
                None => _ = sources.tables.insert(table.oid),
            }
        }
        sources
    }

    /// Tells the transaction that the result is going to be stored in `table`.
    pub fn note_stored_result(&self, host: &dyn Host, table: &Table) {
        let copying = copying::of_result(&self.bound, table.oid);
        host.transaction().note_copying(&copying);
    }

    /// False if, as a client's own statement, it can take no value from one table to another.
    pub fn may_copy(&self) -> bool {
        let uses = &self.bound.uses;
        // Two writes of one table share a lock, and RETURNING can take values from one to the other.
        let has_two_writes = || {
            let mut writes = 0;
            (self.bound.plan)
                .walk(&mut |node| writes += u32::from(matches!(node.step, Step::Write(_))));
            writes > 1
        };
        uses.reads_indirectly
            || (self.copying.is_some() && (uses.locks.len() > 1 || has_two_writes()))
    }

    pub fn flows(&self) -> &Flows {
        self.flows.get_or_init(|| Flows::of(&self.bound))
    }

    pub fn total_flows(&self) -> &TotalFlows {
        self.total_flows.get_or_init(|| TotalFlows::of(&self.bound))
    }

    /// Whether it reads a relation such as `siding.conflicts`, which can have rows of any table as JSON.
    pub fn reads_listed_rows(&self) -> bool {
        let mut is_found = false;
        self.bound.plan.walk(&mut |node| {
            if let Step::Virtual(scan) = &node.step {
                is_found |= scan.slots_of_listed_rows().next().is_some();
            }
        });
        is_found
    }

    /// The tables that the statement inserts into, updates or deletes from.
    pub fn targets(&self) -> impl Iterator<Item = Oid> {
        let locks = self.bound.uses.locks.iter();
        let written = locks.filter(|(_, mode)| *mode == TableLock::RowExclusive);
        written.map(|(relation, _)| *relation)
    }

    /// Takes the statement's table locks. False if the catalog, or what the node holds, has
    /// changed: then it must be prepared again.
    pub fn lock(&self, host: &dyn Host) -> Result<bool> {
        let transaction = host.transaction();
        for (relation, mode) in &self.bound.uses.locks {
            transaction.lock_table(*relation, *mode, Wait::Block)?;
        }
        let only_inserts =
            |mode| mode == TableLock::RowExclusive && self.command() == Command::Insert;
        let read = self
            .bound
            .uses
            .locks
            .iter()
            .filter(|(_, mode)| !only_inserts(*mode));
        transaction.expect_reads(read.map(|(relation, _)| *relation));
        if self.bound.uses.reads_indirectly {
            transaction.catch_up_with_unlocked_tables();
        }
        if self.bound.uses.reads_catalogs {
            transaction.choose_schema(None, siding_tables::TableLock::AccessShare);
        }
        if let Some(held_everything) = self.bound.uses.held_everything
            && held_everything != transaction.holds_everything()
        {
            return Ok(false);
        }
        let is_current = self.is_current(host);
        if is_current && let Some(showing) = &self.showing {
            transaction.note_showing(showing);
        }
        let may_show_values = self.showing.is_some() || self.command() == Command::Delete;
        if is_current && let Some(copying) = &self.copying {
            transaction.note_copying(copying);
            if transaction.may_be_migrating() {
                transaction.note_query(&copying::inputs(&self.bound));
            }
        } else if is_current && may_show_values && transaction.may_be_migrating() {
            transaction.note_query(&Vec::from_iter(copying::origins_of_result(&self.bound)));
        }
        Ok(is_current)
    }

    /// Takes the table locks for a statement that is not to run yet, so that its parameters' types stay right.
    /// Unless it `expands_views`, only the relations that it names are locked.
    /// False if the catalog has changed: then it must be prepared again.
    pub fn reserve(&self, host: &dyn Host, expands_views: bool) -> Result<bool> {
        for (relation, mode) in &self.bound.uses.locks {
            if expands_views || self.bound.uses.dependencies.contains(relation) {
                host.transaction().reserve_table(*relation, *mode)?;
            }
        }
        Ok(self.is_current(host))
    }

    /// The version of the schema that it was bound against.
    pub fn catalog_version(&self) -> u64 {
        self.bound.catalog.version()
    }

    /// Whether it was bound against the schema that the transaction has now, and under the same rights.
    pub fn is_current(&self, host: &dyn Host) -> bool {
        let uses = &self.bound.uses;
        let needs_no_rights = uses.needs.is_empty() && uses.dependencies.is_empty();
        host.transaction().catalog().version() == self.bound.catalog.version()
            && (needs_no_rights || host.rights_version() == uses.rights_version)
    }

    /// A table whose policies apply to it, if there is one.
    pub fn secured_table(&self) -> Option<&Table> {
        self.bound.uses.secured.as_deref()
    }

    /// Comes first in each way to run it or to show its plan. The verdict is as old as the binding.
    fn check_permitted(&self) -> Result<()> {
        self.bound.uses.refusal.clone().map_or(Ok(()), Err)
    }

    /// Whether a table that it reads has a partial index, which only a plan made for constants can use.
    pub fn meets_partial_index(&self) -> bool {
        let mut is_met = false;
        self.bound.plan.walk(&mut |node| {
            is_met |= matches!(&node.step, Step::Scan(scan) if scan.slots.table.indexes.iter().any(|it| it.predicate.is_some()))
        });
        is_met
    }

    fn plan(&self, host: &dyn Host, snapshot: &Snapshot, parameters: &[Value]) -> Arc<Planned> {
        let context = WithParameters {
            host,
            parameters,
            hoisted: &self.bound.plan.hoisted,
        };
        let (mut facts, mut plans) = (Facts::new(snapshot, &context), self.plans.lock());
        facts.hides_rows = self.secured_table().is_some();
        match plans.iter().position(|planned| planned.is_current(&facts)) {
            Some(place) => plans[..=place].rotate_right(1),
            None => {
                plans.truncate(PLANS_MAX - 1);
                plans.insert(
                    0,
                    Arc::new(Planned::new(&self.bound.plan, &self.bound.catalog, &facts)),
                );
            }
        }
        plans[0].clone()
    }

    /// Whether it reads a table's rows from its snapshot. An INSERT checks its target's keys against the newest rows.
    fn scans(&self, table: Oid) -> bool {
        let mut is_read = false;
        self.bound.plan.walk(&mut |node| {
            is_read |= matches!(&node.step, Step::Scan(scan) | Step::Fetch(scan) if scan.slots.table.oid == table)
        });
        is_read
    }

    /// Whether its outcome may depend on a column. One that writes or locks rows takes them whole.
    fn needs_column(&self, column: Oid) -> bool {
        let plan = &self.bound.plan;
        let mut read = Slots::new();
        plan.walk(&mut |node| node.step.add_reads(&mut read));
        let results = plan.subqueries.iter().flatten().map(|it| &it.result);
        for expr in plan.outputs.iter().chain(results) {
            add_reads(expr, &mut read);
        }
        for table in plan.common_tables.iter().flatten() {
            read.extend(&table.slots);
        }
        let mut sources = read.iter().filter_map(|it| plan.slots[*it].source.as_ref());
        self.writes_or_locks()
            || sources.any(|(table, position)| table.position_of(column) == Some(*position))
    }

    /// Starts the statement, once it is locked. Nothing is read or written until the first row is asked for.
    pub fn run(&self, host: &dyn Host, snapshot: Snapshot, parameters: Vec<Value>) -> Result<Rows> {
        self.check_permitted()?;
        // An interrupt may have cut short the wait for a snapshot that has all rows.
        snapshot.check_interrupt()?;
        let locks = self.bound.uses.locks.iter();
        let read = locks.filter(|(oid, mode)| *mode != TableLock::RowExclusive || self.scans(*oid));
        let tables = read.map(|(oid, _)| *oid);
        host.transaction()
            .require_readable(&snapshot, tables, |column| self.needs_column(column))?;
        let planned = self.plan(host, &snapshot, &parameters);
        let running = Running::new(planned, |planned| {
            Execution::new(planned, host, snapshot, parameters, None)
        });
        Ok(Rows {
            running,
            row: Vec::new(),
        })
    }

    /// The value of an [`expression`](Self::expression), once it is locked. Only a subquery makes it take a snapshot.
    /// It may be [lazy](Value::is_lazy).
    pub fn evaluate(
        &self,
        host: &dyn Host,
        parameters: &[Value],
        snapshot: impl FnOnce() -> Snapshot,
    ) -> Result<Value> {
        self.check_permitted()?;
        let plan = &self.bound.plan;
        if let (Step::Unit, [value], []) = (
            &plan.root.step,
            plan.outputs.as_slice(),
            plan.subqueries.as_slice(),
        ) {
            crate::check_stack()?;
            return value.eval_lazily(
                &[],
                &WithParameters {
                    host,
                    parameters,
                    hoisted: &self.bound.plan.hoisted,
                },
            );
        }
        let mut rows = self.run(host, snapshot(), parameters.to_vec())?;
        let value = rows.next(host)?.and_then(|row| row.first().cloned());
        if rows.next(host)?.is_some() {
            siding_values::bail!(CARDINALITY_VIOLATION, "query returned more than one row");
        }
        Ok(value.unwrap_or_default())
    }

    /// Whether such an expression, in the branches that it takes with these `parameters`, reads an operand that `is_total`.
    /// `None` if there is no telling.
    pub fn reads_operand(
        &self,
        host: &dyn Host,
        parameters: &[Value],
        is_total: &dyn Fn(Operand) -> bool,
    ) -> Option<bool> {
        let plan = &self.bound.plan;
        let context = WithParameters {
            host,
            parameters,
            hoisted: &plan.hoisted,
        };
        reads_operand(plan.outputs.first()?, is_total, plan, &context)
    }

    /// The lines of EXPLAIN (in JSON, one), once the statement is locked.
    pub fn explain(
        &self,
        host: &dyn Host,
        snapshot: Snapshot,
        parameters: Vec<Value>,
        mut options: ExplainOptions,
    ) -> Result<Vec<String>> {
        self.check_permitted()?;
        let start = Instant::now();
        let planned = self.plan(host, &snapshot, &parameters);
        let mut times = vec![("Planning Time", start.elapsed())];
        let mut measurements = options.analyze.then(Rc::<Measurements>::default);
        let mut counts = Vec::new();
        if options.analyze {
            let (start, before, mut row) = (Instant::now(), snapshot.keys_read(), Vec::new());
            let mut execution = Execution::new(
                &planned,
                host,
                snapshot.clone(),
                parameters,
                measurements.clone(),
            );
            let (outcome, passed) = siding_tables::count_stored_keys(|| -> Result<()> {
                while execution.next(host, &mut row)? {}
                Ok(())
            });
            outcome?;
            drop(execution);
            times.push(("Execution Time", start.elapsed()));
            counts = vec![
                ("Keys Read", snapshot.keys_read() - before),
                ("Stored Keys Passed", passed),
            ];
        }
        // Any count could tell of the hidden rows.
        if self.secured_table().is_some() {
            (options.costs, options.buffers, measurements) = (false, false, None);
        }
        Ok(Explainer {
            plan: &planned.plan,
            context: host,
            options,
            measurements: measurements.as_deref(),
        }
        .lines(&times, &counts))
    }
}

self_cell::self_cell!(
    /// An execution, with the plan that it borrows.
    struct Running {
        owner: Arc<Planned>,
        #[not_covariant]
        dependent: Execution,
    }
);

/// A running statement. It borrows nothing, so it can be put aside between any two rows.
pub struct Rows {
    running: Running,
    row: Vec<Value>,
}

impl Rows {
    /// The next row. A write does all of its work, triggers and constraint checks included, in the first call.
    /// Its values may be [lazy](Value::is_lazy).
    pub fn next(&mut self, host: &dyn Host) -> Result<Option<&[Value]>> {
        let found = self
            .running
            .with_dependent_mut(|_, execution| execution.next(host, &mut self.row))?;
        require_computed(&self.row)?;
        Ok(found.then_some(&self.row))
    }

    /// For `WHERE CURRENT OF`: the `_row_id` of the row of a table that the last row came from. `None` unless the query
    /// simply scans that table or locks its rows.
    pub fn current_row(&self, table: Oid) -> Option<Value> {
        self.running
            .with_dependent(|_, execution| execution.current_row(table).cloned())
    }

    /// The number for the command tag: the rows that a write has written, or that a query has returned so far.
    pub fn count(&self) -> u64 {
        self.running
            .with_dependent(|_, execution| execution.count())
    }
}

/// Binds an expression that is kept in the schema, where `Column(n)` is `columns[n]` of the relation called `relation`.
/// `place` names it in errors, as in "check constraints". The result may still be of type `unknown`.
pub fn bind_expression(
    host: &dyn Host,
    expression: &ast::Expr,
    relation: &str,
    columns: &[Field],
    place: &'static str,
) -> Result<Expr> {
    Binder::new(host, &Parameters::default()).bind_stored(expression, relation, columns, place)
}

/// The same for an expression that is not stored yet. Like a query, it calls a dropped function only if no other can take the call.
/// For `used`, see [`Parameters::used`].
pub fn bind_new_expression(
    host: &dyn Host,
    expression: &ast::Expr,
    (relation, columns): (&str, &[Field]),
    place: &'static str,
    used: Option<Vec<Oid>>,
) -> Result<Expr> {
    let parameters = Parameters {
        used,
        ..Parameters::default()
    };
    let binder = Binder::new(host, &parameters).for_new_expression();
    binder.bind_stored(expression, relation, columns, place)
}
