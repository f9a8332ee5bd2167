//! Prepared statements, their cached plans, and the results of running one.

use std::borrow::Cow;
use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use siding_query::{Command, OnAmbiguity, OutputColumn, Parameters, Prepared, Rows};
use siding_syntax::ast::{self, DataStatement};
use siding_tables::{Isolation, Oid, Snapshot, Table};
use siding_values::{Context, Error, Result, Type, Value, bail, error};

use crate::memory::{Budget, statement_bytes};
use crate::runner::Runner;
use crate::steps::StepLimit;

/// A statement that was prepared by a Parse message or by PREPARE.
pub struct Statement {
    pub text: Arc<str>,
    /// `None` for an empty text.
    pub tree: Option<ast::Statement>,
    pub parameter_types: Vec<Type>,
    /// What the client was told, and may rely on for as long as the statement lasts.
    pub columns: Option<Vec<OutputColumn>>,
    pub prepared_at: i64,
    pub from_sql: bool,
    plan: PlanCache,
    /// Only one that has a name is counted, since there can be any number of those.
    memory: Option<Budget>,
}

/// The last plan of one statement, with all that its meaning depended on.
#[derive(Default)]
pub struct PlanCache(RefCell<Option<CachedPlan>>);

impl PlanCache {
    pub fn clear(&self) {
        self.0.take();
    }
}

struct CachedPlan {
    catalog_version: u64,
    /// With the user, for whom `"$user"` in it stands.
    search_path: (Rc<[String]>, Rc<str>),
    types: Vec<Type>,
    plan: Rc<Prepared>,
}

/// The parameters of one run of a statement, and the place for its plan.
#[derive(Clone, Copy)]
pub struct Inputs<'a> {
    pub cache: &'a PlanCache,
    pub types: &'a [Type],
    pub values: &'a [Value],
    /// The names of a function's variables.
    pub variables: &'a [siding_query::Variable],
    pub on_ambiguity: OnAmbiguity,
    /// See [`Parameters::used`].
    pub used: Option<&'a [Oid]>,
}

impl<'a> Inputs<'a> {
    pub fn new(cache: &'a PlanCache, types: &'a [Type], values: &'a [Value]) -> Self {
        Self {
            cache,
            types,
            values,
            variables: &[],
            on_ambiguity: OnAmbiguity::UseColumn,
            used: None,
        }
    }

    fn parameters(&self) -> Parameters {
        let (types, variables) = (self.types.to_vec(), self.variables.to_vec());
        Parameters {
            types,
            variables,
            extensible: false,
            on_ambiguity: self.on_ambiguity,
            used: self.used.map(<[_]>::to_vec),
        }
    }
}

impl Statement {
    /// Takes the locks that preparing it again would. False if that might give something else.
    pub fn reserve(&self, runner: &Runner) -> Result<bool> {
        let plan = self.plan.0.borrow().as_ref().map(|it| Rc::clone(&it.plan));
        let plan = plan.filter(|_| !runner.transaction.has_two_schemas());
        let expands_views = self.tree.as_ref().is_some_and(expands_views);
        plan.map_or(Ok(false), |plan| plan.reserve(runner, expands_views))
    }

    /// At a Bind: if this is the transaction's first query, its one snapshot is taken now.
    pub fn pin_snapshot(&self, runner: &Runner) -> Result<()> {
        let is_due =
            runner.transaction.isolation() != Isolation::ReadCommitted && !runner.has_queried.get();
        if is_due && self.tree.as_ref().and_then(planned_part).is_some() {
            // The locks come first, so that the snapshot has what their holders have committed.
            self.reserve(runner)?;
            runner.pin_snapshot();
        }
        Ok(())
    }

    /// The parameters' types as they are now. An enum or a domain may have been altered since it was prepared.
    pub fn current_types(&self, runner: &Runner) -> Cow<'_, [Type]> {
        let types = &self.parameter_types;
        if types.iter().all(|ty| ty.definition().is_none()) {
            return Cow::Borrowed(types);
        }
        types.iter().map(|ty| runner.current(ty)).collect()
    }

    /// `types` are those that the values were read by.
    pub fn inputs<'a>(&'a self, types: &'a [Type], values: &'a [Value]) -> Inputs<'a> {
        Inputs::new(&self.plan, types, values)
    }

    /// At a Bind: fails if the result has other columns now. Some drivers prepare again only if it is the Bind that fails.
    pub fn revalidate(&self, runner: &Runner) -> Result<()> {
        let (Some(ast::Statement::Data(tree)), Some(told)) = (&self.tree, &self.columns) else {
            return Ok(());
        };
        let is_current = |it: &&CachedPlan| {
            it.catalog_version == runner.catalog().version()
                && it.search_path == runner.written_search_path()
        };
        let current = self
            .plan
            .0
            .borrow()
            .as_ref()
            .filter(is_current)
            .map(|it| Rc::clone(&it.plan));
        let plan = match current {
            Some(plan) => plan,
            None => runner.plan(tree, self.inputs(&self.current_types(runner), &[]))?,
        };
        check_columns(Some(told), plan.columns())
    }
}

/// Fails if a change of schema has given the result other columns than the client was told of.
pub fn check_columns(told: Option<&[OutputColumn]>, now: Option<&[OutputColumn]>) -> Result<()> {
    let same = |(old, new): (&OutputColumn, &OutputColumn)| {
        old.ty.is(&new.ty) && old.ty.typmod() == new.ty.typmod() && old.name == new.name
    };
    match (told, now) {
        (Some(old), Some(new)) if old.len() != new.len() || !old.iter().zip(new).all(same) => {
            // By the routine, drivers know to prepare the statement again.
            Err(error!(
                FEATURE_NOT_SUPPORTED,
                "cached plan must not change result type"
            )
            .with_routine("RevalidateCachedQuery"))
        }
        _ => Ok(()),
    }
}

/// Turns the byte offset in a binder's error into the count of characters that clients expect.
pub fn locate(mut error: Error, text: &str) -> Error {
    error.position = error
        .position
        .and_then(|offset| Some(text.get(..offset.checked_sub(1)?)?.chars().count() + 1));
    error
}

/// The query or write within a statement, which is what parameters can appear in.
fn planned_part(tree: &ast::Statement) -> Option<Cow<'_, DataStatement>> {
    match tree {
        ast::Statement::Data(statement) => Some(Cow::Borrowed(statement)),
        ast::Statement::Declare(cursor) => Some(Cow::Borrowed(&cursor.statement)),
        ast::Statement::Explain { statement, .. } => planned_part(statement),
        ast::Statement::Call(call) => Some(Cow::Owned(crate::procedural::call_as_query(call))),
        ast::Statement::Definition(definition) => match &**definition {
            ast::Definition::CreateTableAs(create) => Some(Cow::Owned(DataStatement::Query(
                create.query.clone().into(),
            ))),
            _ => None,
        },
        _ => None,
    }
}

/// Whether preparing a statement locks the tables of its views. Under EXPLAIN or DECLARE that waits until it runs.
fn expands_views(tree: &ast::Statement) -> bool {
    matches!(tree, ast::Statement::Data(_))
}

impl Runner {
    /// Prepares a statement, inferring the types of the parameters that are `unknown` or not listed.
    pub fn prepare(
        &self,
        text: Arc<str>,
        tree: Option<ast::Statement>,
        types: Vec<Type>,
    ) -> Result<Statement> {
        let mut statement = Statement {
            text,
            tree: None,
            parameter_types: types,
            columns: None,
            prepared_at: self.statement_time(),
            from_sql: false,
            plan: PlanCache::default(),
            memory: None,
        };
        let Some(tree) = tree else {
            return Ok(statement);
        };
        if let Some(part) = planned_part(&tree) {
            let parameters = Parameters {
                types: statement.parameter_types,
                extensible: true,
                ..Parameters::default()
            };
            let plan = loop {
                self.binding_call
                    .set(matches!(tree, ast::Statement::Call(_)));
                let plan = Prepared::under_fitting_schema(self, || {
                    Prepared::new(self, &part, &parameters)
                });
                self.binding_call.set(false);
                let plan = plan?;
                if plan.reserve(self, expands_views(&tree))? {
                    break Rc::new(plan);
                }
                self.check_interrupt()?;
            };
            self.pin_snapshot();
            let (catalog_version, search_path) =
                (plan.catalog_version(), self.written_search_path());
            statement.parameter_types = plan.parameter_types().to_vec();
            statement.columns = plan.columns().map(<[_]>::to_vec);
            let types = statement.parameter_types.clone();
            statement.plan.0.replace(Some(CachedPlan {
                catalog_version,
                search_path,
                types,
                plan,
            }));
        }
        statement.columns = self.columns_of(&tree, statement.columns)?;
        if let Some(index) = statement.parameter_types.iter().position(Type::is_unknown) {
            bail!(
                INDETERMINATE_DATATYPE,
                "could not determine data type of parameter ${}",
                index + 1
            );
        }
        statement.tree = Some(tree);
        Ok(statement)
    }

    /// Those that have names.
    pub fn prepared_statements(&self) -> Vec<(String, Rc<Statement>)> {
        self.session
            .statements
            .borrow()
            .clone()
            .into_iter()
            .filter(|(name, _)| !name.is_empty())
            .collect()
    }

    pub fn keep_statement(&self, name: &str, mut statement: Statement) -> Result<()> {
        let mut statements = self.session.statements.borrow_mut();
        if !name.is_empty() && statements.contains_key(name) {
            bail!(
                DUPLICATE_PREPARED_STATEMENT,
                "prepared statement \"{name}\" already exists"
            );
        }
        if !name.is_empty() {
            statement.memory = Some(self.reserve_for(name, &statement)?);
        }
        statements.insert(name.to_owned(), Rc::new(statement));
        Ok(())
    }

    fn reserve_for(&self, name: &str, statement: &Statement) -> Result<Budget> {
        /// What PREPARE leaves free, so that a driver can still parse the DEALLOCATE.
        const HEADROOM_BYTES: usize = 2 << 20;

        let part = statement.tree.as_ref().and_then(planned_part);
        let columns = statement.columns.as_ref().map_or(0, Vec::len);
        let bytes = name.len() + statement_bytes(part.as_deref(), columns);
        // The text of a PREPARE is shared with all that was sent with it.
        if !statement.from_sql {
            return Budget::of(self, bytes + 2 * statement.text.len());
        }
        let mut budget = Budget::of(self, bytes + HEADROOM_BYTES)?;
        let shares = Arc::strong_count(&statement.text);
        budget.resize(bytes + 2 * statement.text.len() / shares)?;
        Ok(budget)
    }

    fn written_search_path(&self) -> (Rc<[String]>, Rc<str>) {
        (Rc::clone(&self.values().search_path), self.current_user())
    }

    /// A plan that is good for the current schema, with its tables locked so that it stays good.
    fn locked_plan(
        &self,
        inputs: Inputs,
        bind: impl Fn(&Parameters) -> Result<Prepared>,
    ) -> Result<Rc<Prepared>> {
        self.take_steps(1)?;
        loop {
            let (catalog_version, search_path) =
                (self.catalog().version(), &self.written_search_path());
            let is_good = |cached: &&CachedPlan| {
                cached.catalog_version == catalog_version
                    && !self.transaction.has_two_schemas()
                    && cached.search_path == *search_path
                    && cached.types == inputs.types
            };
            let cached = inputs
                .cache
                .0
                .borrow()
                .as_ref()
                .filter(is_good)
                .map(|cached| Rc::clone(&cached.plan));
            let plan = match cached {
                Some(plan) => plan,
                None => {
                    let steps_left = || self.step_limit.as_ref().map(StepLimit::left);
                    let before = steps_left();
                    let plan = Prepared::under_fitting_schema(self, || bind(&inputs.parameters()));
                    let plan = Rc::new(plan?);
                    // Working out a check's constants takes steps, and their count must not
                    // depend on which rows this node has judged before.
                    if steps_left() == before {
                        inputs.cache.0.replace(Some(CachedPlan {
                            catalog_version: plan.catalog_version(),
                            search_path: search_path.clone(),
                            types: inputs.types.to_vec(),
                            plan: plan.clone(),
                        }));
                    }
                    plan
                }
            };
            if plan.lock(self)? {
                return Ok(plan);
            }
            self.check_interrupt()?;
            inputs.cache.0.take();
        }
    }

    pub fn plan(&self, statement: &DataStatement, inputs: Inputs) -> Result<Rc<Prepared>> {
        self.locked_plan(inputs, |parameters| {
            Prepared::new(self, statement, parameters)
        })
    }

    /// Starts a query or a write.
    pub fn start(&self, statement: &DataStatement, inputs: Inputs) -> Result<Results> {
        loop {
            let plan = self.plan(statement, inputs)?;
            if let Some(results) = self.start_if_current(plan, inputs.values)? {
                return Ok(results);
            }
        }
    }

    /// Starts a plan that is locked. `None` if the schema has changed before its snapshot could be taken.
    pub fn start_if_current(
        &self,
        plan: Rc<Prepared>,
        values: &[Value],
    ) -> Result<Option<Results>> {
        self.check_may_run(&plan)?;
        let snapshot = self.snapshot();
        if !plan.is_current(self) {
            return Ok(None);
        }
        let rows =
            self.while_running(&plan, || plan.run(self, snapshot.clone(), values.to_vec()))?;
        Ok(Some(Results::Running {
            plan,
            rows,
            snapshot: Some(snapshot),
        }))
    }

    pub fn start_plan(&self, plan: Rc<Prepared>, values: &[Value]) -> Result<Results> {
        self.check_may_run(&plan)?;
        let snapshot = self.snapshot();
        let rows =
            self.while_running(&plan, || plan.run(self, snapshot.clone(), values.to_vec()))?;
        Ok(Results::Running {
            plan,
            rows,
            snapshot: Some(snapshot),
        })
    }

    /// Does some of a plan's work, and keeps its tables from being altered by the functions that it calls.
    fn while_running<T>(&self, plan: &Rc<Prepared>, work: impl FnOnce() -> T) -> T {
        let _in_use = self.use_tables_of(plan);
        work()
    }

    /// Keeps a plan's tables from being altered, truncated or dropped until the result is dropped.
    pub fn use_tables_of(&self, plan: &Rc<Prepared>) -> TablesInUse<'_> {
        self.running.borrow_mut().push(Rc::clone(plan));
        TablesInUse(self)
    }

    /// Fails if a table must stay as it is: a statement, a loop or a cursor is under way, or checks or triggers are still to come.
    pub fn check_not_in_use(&self, table: &Table, command: &str) -> Result<()> {
        let (oid, name) = (table.oid, &table.name);
        if self.triggers.is_firing_on(oid)
            || self
                .cursors()
                .iter()
                .any(|(_, portal)| portal.is_reading(oid))
            || self
                .running
                .borrow()
                .iter()
                .any(|plan| plan.uses_table(oid))
        {
            bail!(
                OBJECT_IN_USE,
                "cannot {command} \"{name}\" because it is being used by active queries in this session"
            );
        } else if self.transaction.has_pending_checks(oid)
            || self.postponed().iter().any(|it| it.table() == oid)
        {
            bail!(
                OBJECT_IN_USE,
                "cannot {command} \"{name}\" because it has pending trigger events"
            );
        }
        Ok(())
    }

    pub fn check_may_run(&self, plan: &Rc<Prepared>) -> Result<()> {
        if plan.writes() {
            for table in plan.targets() {
                self.transaction.note_write_attempt(table);
            }
        }
        if plan.writes_or_locks() {
            self.check_not_attempting()?;
        }
        // A read-only transaction may write to a temporary table, but a stable function may not.
        let is_restricted =
            plan.writes() || (self.in_stable_function.get() && plan.writes_or_locks());
        if is_restricted {
            self.check_may_write(command_name(plan.command()))?;
        }
        self.check_sees_all_rows(plan)?;
        self.session.totals.note_plan(plan);
        self.trace_plan(plan)
    }

    /// The value and type of an expression. With a `target`, it is converted as if assigned.
    pub fn evaluate(
        &self,
        expression: &ast::Expr,
        target: Option<&Type>,
        inputs: Inputs,
    ) -> Result<(Value, Type)> {
        let (value, ty) = self.evaluate_lazily(expression, target, inputs)?;
        Ok((value.loaded(self)?, ty))
    }

    /// The same, but the value may be [lazy](Value::is_lazy).
    pub fn evaluate_lazily(
        &self,
        expression: &ast::Expr,
        target: Option<&Type>,
        inputs: Inputs,
    ) -> Result<(Value, Type)> {
        let plan = self.locked_plan(inputs, |parameters| {
            Prepared::expression(self, expression, parameters, target)
        })?;
        let ty = plan
            .columns()
            .and_then(<[_]>::first)
            .map_or(Type::TEXT, |column| column.ty.clone());
        self.check_sees_all_rows(&plan)?;
        let totals = &self.session.totals;
        totals.note_plan(&plan);
        self.trace_plan(&plan)?;
        totals.note_branches(&plan, |it| plan.reads_operand(self, inputs.values, it));
        Ok((plan.evaluate(self, inputs.values, || self.snapshot())?, ty))
    }
}

/// See [`Runner::use_tables_of`].
pub struct TablesInUse<'a>(&'a Runner);

impl Drop for TablesInUse<'_> {
    fn drop(&mut self) {
        self.0.running.borrow_mut().pop();
    }
}

fn command_name(command: Command) -> &'static str {
    match command {
        Command::Select => "SELECT",
        Command::Insert => "INSERT",
        Command::Update => "UPDATE",
        Command::Delete => "DELETE",
        Command::Merge => "MERGE",
    }
}

/// What a statement gives: rows, if it has columns, and then a command tag. The rows may have
/// [lazy](Value::is_lazy) values, so that those which are kept take little memory.
pub enum Results {
    Running {
        plan: Rc<Prepared>,
        rows: Rows,
        /// What the query reads. It is lent to the runner while a row is made.
        snapshot: Option<Snapshot>,
    },
    Listed {
        columns: Option<Vec<OutputColumn>>,
        rows: Vec<Vec<Value>>,
        next: usize,
        tag: Cow<'static, str>,
    },
}

impl Results {
    /// A statement that has finished, and has no rows.
    pub fn done(tag: impl Into<Cow<'static, str>>) -> Self {
        Self::Listed {
            columns: None,
            rows: Vec::new(),
            next: 0,
            tag: tag.into(),
        }
    }

    pub fn listed(
        columns: Vec<OutputColumn>,
        rows: Vec<Vec<Value>>,
        tag: impl Into<Cow<'static, str>>,
    ) -> Self {
        Self::Listed {
            columns: Some(columns),
            rows,
            next: 0,
            tag: tag.into(),
        }
    }

    pub fn columns(&self) -> Option<&[OutputColumn]> {
        match self {
            Self::Running { plan, .. } => plan.columns(),
            Self::Listed { columns, .. } => columns.as_deref(),
        }
    }

    pub fn next(&mut self, runner: &Runner) -> Result<Option<&[Value]>> {
        Ok(self.next_with_columns(runner)?.map(|(row, _)| row))
    }

    pub fn next_with_columns(
        &mut self,
        runner: &Runner,
    ) -> Result<Option<(&[Value], &[OutputColumn])>> {
        Ok(match self {
            Self::Running {
                plan,
                rows,
                snapshot,
            } => runner
                .resuming(snapshot, || {
                    runner.while_running(plan, || rows.next(runner))
                })?
                .map(|row| (row, plan.columns().unwrap_or_default())),
            Self::Listed {
                columns,
                rows,
                next,
                ..
            } => {
                *next += 1;
                rows.get(*next - 1)
                    .map(|row| (row.as_slice(), columns.as_deref().unwrap_or_default()))
            }
        })
    }

    /// All the rows that are left. They are counted in `budget`, which must be kept as long as they.
    pub fn rest(&mut self, runner: &Runner, budget: &mut Budget) -> Result<Vec<Vec<Value>>> {
        let mut rows = Vec::new();
        while let Some(row) = self.next(runner)? {
            budget.spend(row)?;
            rows.push(row.to_vec());
        }
        Ok(rows)
    }

    /// Runs to the end, and says how many rows were written or returned in all.
    pub fn finish(&mut self, runner: &Runner) -> Result<u64> {
        while self.next(runner)?.is_some() {}
        Ok(match self {
            Self::Running { rows, .. } => rows.count(),
            // CREATE TABLE AS returns no rows, and counts those that it stored in its tag.
            Self::Listed { rows, tag, .. } => tag
                .strip_prefix("SELECT ")
                .and_then(|count| count.parse().ok())
                .unwrap_or(rows.len() as u64),
        })
    }

    /// The tag once the rows have run out, of which the last request gave `returned`.
    pub fn tag(&self, returned: u64) -> Cow<'static, str> {
        match self {
            Self::Listed { tag, .. } => tag.clone(),
            Self::Running { plan, rows, .. } => match plan.command() {
                Command::Select => format!("SELECT {returned}").into(),
                Command::Insert => format!("INSERT 0 {}", rows.count()).into(),
                command => format!("{} {}", command_name(command), rows.count()).into(),
            },
        }
    }
}
