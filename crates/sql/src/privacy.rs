//! Copies stay private: no statement on a depot puts a scoped table's values where every tablet has them, unless
//! somebody has said so.
//!
//! Values are traced by what their statements' [plans](siding_query::Flows) make them of, never row by row. That
//! follows them through temporary tables, the arguments and results of functions, and PL/pgSQL's variables. It guards
//! against accidents only: a client can always read a value and send it back.
//!
//! No plan can tell whose values a row of `siding.conflicts` or `siding.history` has, so those are traced as they are read.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use siding_query::{Ingredients, Prepared};
use siding_tables::catalog::ScopeRule;
use siding_tables::{Catalog, Oid, RowId};
use siding_values::{Result, error};

use crate::runner::Runner;

/// How private some values are: the table with the earliest rule that they may come from. The lesser is the more private.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Secrecy {
    epoch: i32,
    source: Oid,
}

impl Secrecy {
    const PUBLIC: Self = Self {
        epoch: i32::MAX,
        source: Oid::MAX,
    };

    fn of(catalog: &Catalog, source: Oid) -> Self {
        let epoch = catalog.private_since(source);
        epoch.map_or(Self::PUBLIC, |epoch| Self { epoch, source })
    }

    fn add(&mut self, other: Self) {
        *self = other.min(*self);
    }
}

impl Default for Secrecy {
    fn default() -> Self {
        Self::PUBLIC
    }
}

/// Where one session has private values.
#[derive(Default)]
pub struct Secrets {
    /// No rollback or TRUNCATE clears an entry, so none can be missing for rows that come back.
    temporary_tables: BTreeMap<Oid, Secrecy>,
    /// The innermost call that is running, or else the client's own statement.
    call: Call,
}

#[derive(Default)]
struct Call {
    /// Those of a function in SQL, which are all the parameters that its statements have.
    arguments: Secrecy,
    /// Those of PL/pgSQL that have been given a private value, by slot.
    variables: BTreeMap<usize, Secrecy>,
    /// All that its statements have given, and so all that a function in SQL can return.
    results: Secrecy,
    /// Set for one in PL/pgSQL: what it has returned so far.
    returned: Option<Secrecy>,
    statement: Statement,
}

/// A statement of the client's or of PL/pgSQL, which may run several plans.
#[derive(Default)]
struct Statement {
    /// What they have given so far.
    result: Secrecy,
    /// The functions to which they pass private values.
    arguments: BTreeMap<Oid, Secrecy>,
    /// Where they put the results of functions.
    of_calls: Outlets,
    of_listed_rows: Outlets,
    /// Set for an EXECUTE: its text, and what it has after USING.
    dynamic: Option<(Secrecy, Secrecy)>,
}

/// Where a statement puts values whose secrecy is known only once it runs.
#[derive(Clone, Default)]
struct Outlets {
    functions: BTreeSet<Oid>,
    tables: BTreeSet<Oid>,
    is_result: bool,
}

impl Statement {
    fn outlets_of(&mut self, values: &Ingredients) -> impl Iterator<Item = &mut Outlets> {
        let of_calls = values.has_call.then_some(&mut self.of_calls);
        let of_listed_rows = values.has_listed_row.then_some(&mut self.of_listed_rows);
        of_calls.into_iter().chain(of_listed_rows)
    }
}

impl Call {
    fn pass(&mut self, function: Oid, secrecy: Secrecy) {
        if secrecy != Secrecy::PUBLIC {
            self.statement
                .arguments
                .entry(function)
                .or_default()
                .add(secrecy);
        }
    }

    fn produce(&mut self, secrecy: Secrecy) {
        self.statement.result.add(secrecy);
        self.results.add(secrecy);
    }
}

impl Secrets {
    /// To be called when a statement of the client's begins.
    pub fn start_afresh(&mut self) {
        self.call = Call::default();
    }

    /// What the running statement has given so far.
    pub fn latest(&self) -> Secrecy {
        self.call.statement.result
    }

    /// Takes in that a variable gets some of that.
    pub fn assign(&mut self, slot: usize) {
        let secrecy = self.latest();
        if secrecy != Secrecy::PUBLIC {
            self.call.variables.entry(slot).or_default().add(secrecy);
        }
    }

    /// Takes in that the statement gives values which were traced earlier, as a cursor's were when it was opened.
    pub fn produce(&mut self, secrecy: Secrecy) {
        self.call.produce(secrecy);
    }

    /// Takes in that the running function returns what the statement has given, and these variables.
    pub fn note_return(&mut self, slots: &[usize]) {
        let Call {
            returned: Some(returned),
            variables,
            statement,
            ..
        } = &mut self.call
        else {
            return;
        };
        returned.add(statement.result);
        for secrecy in slots.iter().filter_map(|slot| variables.get(slot)) {
            returned.add(*secrecy);
        }
    }

    /// Takes in that the running function is in PL/pgSQL, and has its arguments in its first `count` variables.
    pub fn assign_arguments(&mut self, count: usize) {
        self.call.returned = Some(Secrecy::PUBLIC);
        let secrecy = take(&mut self.call.arguments);
        if secrecy != Secrecy::PUBLIC {
            self.call
                .variables
                .extend((0..count).map(|slot| (slot, secrecy)));
        }
    }

    /// Takes in that the statement is an EXECUTE, which has evaluated its `text` and then its parameters.
    pub fn execute(&mut self, text: Secrecy) {
        let parameters = take(&mut self.call.statement.result);
        self.call.statement.dynamic = Some((text, parameters));
    }
}

impl Runner {
    /// To be called when `plan` starts. Fails if it would store private values where every tablet has them.
    pub fn trace_plan(&self, plan: &Prepared) -> Result<()> {
        if self.depth.get() == 0 && !plan.may_copy() {
            return Ok(());
        }
        let flows = plan.flows();
        for (target, values) in &flows.stored {
            self.trace_store(*target, self.secrecy_of(values))?;
        }
        for (function, values) in &flows.arguments {
            let secrecy = self.secrecy_of(values);
            let call = &mut self.session.secrets.borrow_mut().call;
            call.pass(*function, secrecy);
            for outlets in call.statement.outlets_of(values) {
                outlets.functions.insert(*function);
            }
        }
        let result = self.secrecy_of(&flows.result);
        let call = &mut self.session.secrets.borrow_mut().call;
        call.produce(result);
        for outlets in call.statement.outlets_of(&flows.result) {
            outlets.is_result = true;
        }
        for (target, values) in &flows.stored {
            for outlets in call.statement.outlets_of(values) {
                outlets.tables.insert(*target);
            }
        }
        Ok(())
    }

    /// Runs one statement of PL/pgSQL. A loop's own rows are the latest again after each statement of its body.
    pub fn trace_statement<T>(&self, run: impl FnOnce() -> T) -> T {
        let outer = take(&mut self.session.secrets.borrow_mut().call.statement);
        let outcome = run();
        self.session.secrets.borrow_mut().call.statement = outer;
        outcome
    }

    /// Runs a user's code. What goes in and out is traced only for a `function`, so a trigger's NEW and OLD are not.
    pub fn trace_call<T>(
        &self,
        function: Option<Oid>,
        run: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let secrets = &self.session.secrets;
        let outer = take(&mut secrets.borrow_mut().call);
        if let Some(arguments) = function.and_then(|it| outer.statement.arguments.get(&it)) {
            secrets.borrow_mut().call.arguments = *arguments;
        }
        let outcome = run();
        let call = replace(&mut secrets.borrow_mut().call, outer);
        if function.is_some() && outcome.is_ok() {
            self.trace_found(call.returned.unwrap_or(call.results), |it| &it.of_calls)?;
        }
        outcome
    }

    /// Runs a step of ALTER TABLE that fills a column by an expression, which has no plan and can read only through functions.
    pub fn trace_filling<T>(&self, table: Oid, fill: impl FnOnce() -> T) -> T {
        self.trace_statement(|| {
            let secrets = &self.session.secrets;
            secrets.borrow_mut().call.statement.of_calls.tables = BTreeSet::from([table]);
            fill()
        })
    }

    /// To be called when the running statement reads a row of this table in a relation such as `siding.conflicts`.
    pub fn trace_listed_row(&self, table: Oid) -> Result<()> {
        let secrecy = Secrecy::of(&self.catalog(), table);
        let outcome = self.trace_found(secrecy, |it| &it.of_listed_rows);
        outcome.map_err(|it| it.with_detail("The statement reads a listed row of that table. A condition on table_name leaves it out."))
    }

    /// The same for a row that it reads by its id.
    pub fn trace_row(&self, row: RowId) -> Result<()> {
        let table = self.transaction.snapshot().table_of_row(row)?;
        table.map_or(Ok(()), |it| self.trace_listed_row(it))
    }

    fn trace_found(&self, secrecy: Secrecy, outlets: fn(&Statement) -> &Outlets) -> Result<()> {
        if secrecy == Secrecy::PUBLIC {
            return Ok(());
        }
        let mut secrets = self.session.secrets.borrow_mut();
        let outlets = outlets(&secrets.call.statement).clone();
        if outlets.is_result {
            secrets.produce(secrecy);
        }
        for function in outlets.functions {
            secrets.call.pass(function, secrecy);
        }
        drop(secrets);
        for table in outlets.tables {
            self.trace_store(table, secrecy)?;
        }
        Ok(())
    }

    /// Keeps the new table of a CREATE TABLE AS on depots, if `plan` reads private rows or its functions have so far.
    pub fn keep_copy_private(&self, copy: Oid, plan: &Prepared) -> Result<()> {
        let (catalog, copy) = (self.catalog(), self.table(copy)?);
        let mut secrecy = self.session.secrets.borrow().latest();
        if copy.is_temporary() {
            secrecy.add(self.secrecy_of(&plan.flows().result));
            return self.trace_store(copy.oid, secrecy);
        }
        // Here it is enough to read a table, so a function counts wherever it is called.
        self.session
            .secrets
            .borrow_mut()
            .call
            .statement
            .of_calls
            .is_result = true;
        for table in plan.relations() {
            secrecy.add(self.secrecy_of_table(table));
        }
        if plan.reads_listed_rows() {
            for table in catalog.tables() {
                secrecy.add(Secrecy::of(&catalog, table.oid));
            }
        }
        if secrecy == Secrecy::PUBLIC || copy.scope == ScopeRule::Depots {
            return Ok(());
        }
        self.transaction
            .keep_copy_private(copy.oid, secrecy.epoch)?;
        let notice = error!(
            SUCCESSFUL_COMPLETION,
            "table \"{}\" is kept on depots, since it is made from {}",
            copy.name,
            describe(&catalog, secrecy)
        );
        self.notice(notice.with_hint(HINT));
        Ok(())
    }

    fn trace_store(&self, target: Oid, secrecy: Secrecy) -> Result<()> {
        if secrecy == Secrecy::PUBLIC {
            return Ok(());
        }
        let catalog = self.catalog();
        let Some(table) = catalog.table(target) else {
            return Ok(());
        };
        if table.is_temporary() {
            let mut secrets = self.session.secrets.borrow_mut();
            secrets
                .temporary_tables
                .entry(target)
                .or_default()
                .add(secrecy);
            return Ok(());
        }
        // Whoever made the rule has seen an older table, and has left it unscoped.
        let is_decided = table.mode().is_some() || table.epoch() < secrecy.epoch;
        if is_decided
            || Secrecy::of(&catalog, table.oid) != Secrecy::PUBLIC
            || self.transaction.is_on_tablet()?
        {
            return Ok(());
        }
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "cannot copy values of {} to table \"{}\", which every tablet has",
            describe(&catalog, secrecy),
            table.name
        );
        Err(error.with_hint(HINT))
    }

    fn secrecy_of(&self, values: &Ingredients) -> Secrecy {
        let call = &self.session.secrets.borrow().call;
        let mut secrecy = call
            .statement
            .dynamic
            .map_or(Secrecy::PUBLIC, |(text, _)| text);
        for table in &values.tables {
            secrecy.add(self.secrecy_of_table(*table));
        }
        for slot in &values.parameters {
            secrecy.add(match call.statement.dynamic {
                Some((_, parameters)) => parameters,
                None => call.variables.get(slot).copied().unwrap_or(call.arguments),
            });
        }
        secrecy
    }

    fn secrecy_of_table(&self, oid: Oid) -> Secrecy {
        if let Some(secrecy) = self.session.secrets.borrow().temporary_tables.get(&oid) {
            return *secrecy;
        }
        Secrecy::of(&self.catalog(), oid)
    }
}

const HINT: &str = "Say which nodes are to have its rows, with siding.set_scope_column, siding.set_scope_parent or siding.set_replication.";

fn describe(catalog: &Catalog, secrecy: Secrecy) -> String {
    match catalog.table(secrecy.source) {
        Some(table) => format!("table \"{}\"", table.name),
        None => "a table that has been dropped".to_owned(),
    }
}
