//! Copies stay private: no statement on a depot puts a scoped table's values where every tablet has them, unless
//! somebody has said so.
//!
//! Values are traced by what their statements' [plans](siding_query::Flows) make them of. That follows them through
//! temporary tables, settings, the arguments and results of functions, triggers' rows and PL/pgSQL's variables. Where no
//! plan says what a value is made of, as for an error's text, it counts as made of all that was in reach. This guards
//! against accidents only: a client can always read a value and send it back.
//!
//! No plan can tell whose values a row of `siding.conflicts` or `siding.history` has, so those are traced as they are read.

mod targets;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};

use siding_query::{Ingredients, Prepared};
use siding_tables::{Oid, RowId};
use siding_values::{Result, Value};

use crate::runner::Runner;
use crate::settings::Values;

/// Which private values some others may be made of.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Secrecy {
    #[default]
    Public,
    /// Only those of the row of this table that the running trigger was fired for.
    OwnRow(Oid),
    Table(Oid),
    /// Those of this table and of others.
    Tables(Oid),
}

impl Secrecy {
    /// The table that a message names.
    fn table(self) -> Option<Oid> {
        match self {
            Self::Public => None,
            Self::OwnRow(oid) | Self::Table(oid) | Self::Tables(oid) => Some(oid),
        }
    }

    /// Forgets no source, in whatever order they come.
    fn add(&mut self, other: Self) {
        *self = match (*self, other) {
            (one, other) if one == other => one,
            (Self::Public, it) | (it, Self::Public) => it,
            (Self::Tables(oid), _) | (_, Self::Tables(oid)) => Self::Tables(oid),
            (one, other) if one.elsewhere() == other.elsewhere() => one.elsewhere(),
            (Self::Table(oid), _) | (_, Self::Table(oid) | Self::OwnRow(oid)) => Self::Tables(oid),
        };
    }

    /// For values that are kept where another row's trigger can find them.
    fn elsewhere(self) -> Self {
        match self {
            Self::OwnRow(oid) => Self::Table(oid),
            other => other,
        }
    }
}

/// Where one session has private values.
#[derive(Default)]
pub struct Secrets {
    /// No rollback or TRUNCATE clears an entry, so none can be missing for rows that come back.
    temporary_tables: BTreeMap<Oid, Secrecy>,
    /// By their names in lower case. One stays until a commit finds it empty.
    settings: BTreeMap<String, Secrecy>,
    /// All that the client's statement and its calls have had in reach so far.
    reached: Secrecy,
    /// The rows of private tables whose triggers are running, the innermost last.
    trigger_rows: Vec<(Oid, Value)>,
    /// Of the row that a trigger on an unscoped table is just returning.
    returned_row: Option<Secrecy>,
    /// The innermost call that is running, or else the client's own statement.
    call: Call,
}

#[derive(Default)]
struct Call {
    /// Those of a function in SQL, which are all the parameters that its statements have.
    arguments: Secrecy,
    /// Those of PL/pgSQL that have been given a private value, by slot.
    variables: BTreeMap<usize, Secrecy>,
    /// A trigger's transition tables.
    transition_tables: Vec<(Oid, Secrecy)>,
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
    /// What they pass to the functions that they name.
    arguments: BTreeMap<Oid, Secrecy>,
    /// All that they have in reach, and so what any other function may be passed, as one in a CHECK is.
    reached: Secrecy,
    /// The relations in which they store private values.
    stored: BTreeMap<Oid, Secrecy>,
    /// Where they put the results of functions.
    of_calls: Outlets,
    of_listed_rows: Outlets,
    /// Set for an EXECUTE: its text, and what it has after USING.
    dynamic: Option<(Secrecy, Secrecy)>,
}

/// What a query's parameters, and the results of its functions so far, have passed on.
pub struct OpenQuery {
    result: Secrecy,
    arguments: BTreeMap<Oid, Secrecy>,
    reached: Secrecy,
}

/// Where a statement puts values whose secrecy is known only once it runs.
#[derive(Clone, Default)]
struct Outlets {
    functions: BTreeSet<Oid>,
    tables: BTreeSet<Oid>,
    is_result: bool,
    filled: Option<(Oid, Filling)>,
}

/// Where a statement with no plan puts the values of a table's expressions.
#[derive(Clone, Copy, PartialEq)]
pub enum Filling {
    /// In rows that it inserts, as COPY does.
    NewRows,
    /// In all the table's rows, wherever they are.
    AllRows,
    /// In the table's definition, which every node has.
    Schema,
}

impl Statement {
    fn arguments_of(&self, function: Oid) -> Secrecy {
        let named = self.arguments.get(&function);
        named.copied().unwrap_or(self.reached)
    }

    fn outlets_of(&mut self, values: &Ingredients) -> impl Iterator<Item = &mut Outlets> {
        let of_calls = values.has_call.then_some(&mut self.of_calls);
        let of_listed_rows = values.has_listed_row.then_some(&mut self.of_listed_rows);
        of_calls.into_iter().chain(of_listed_rows)
    }
}

impl Call {
    fn pass(&mut self, function: Oid, secrecy: Secrecy) {
        let arguments = &mut self.statement.arguments;
        arguments.entry(function).or_default().add(secrecy);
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
        self.reached = Secrecy::Public;
    }

    /// Takes in that a variable gets a part of an error's text, which can quote any value.
    pub fn assign_error(&mut self, slot: usize) {
        let variables = &mut self.call.variables;
        variables.entry(slot).or_default().add(self.reached);
    }

    /// Takes in that `set_config`, which has this OID, gives a setting its arguments.
    pub fn assign_setting(&mut self, name: &str, function: Oid) {
        let secrecy = self.call.statement.arguments_of(function);
        if secrecy != Secrecy::Public {
            self.settings
                .entry(name.to_lowercase())
                .or_default()
                .add(secrecy.elsewhere());
        }
    }

    /// Takes in that the running function is a trigger's, with NEW and OLD in its first variables.
    pub fn assign_trigger_rows(&mut self, rows: [Secrecy; 2], tables: Vec<(Oid, Secrecy)>) {
        for (slot, secrecy) in rows.into_iter().enumerate() {
            self.reached.add(secrecy);
            self.call.variables.insert(slot, secrecy);
        }
        self.call.transition_tables = tables;
        self.call.returned = Some(Secrecy::Public);
    }

    /// What the running statement has given so far.
    pub fn latest(&self) -> Secrecy {
        self.call.statement.result
    }

    /// Takes in that a variable gets some of that.
    pub fn assign(&mut self, slot: usize) {
        let secrecy = self.latest();
        if secrecy != Secrecy::Public {
            self.call.variables.entry(slot).or_default().add(secrecy);
        }
    }

    /// For the query that the running statement has traced, if a later one may go on with it.
    pub fn open_query(&self) -> OpenQuery {
        let statement = &self.call.statement;
        OpenQuery {
            result: statement.result,
            arguments: statement.arguments.clone(),
            reached: statement.reached,
        }
    }

    /// Takes in that the running statement goes on with such a query.
    pub fn resume(&mut self, query: &OpenQuery) {
        self.produce(query.result);
        self.reached.add(query.reached);
        self.call.statement.reached.add(query.reached);
        for (function, secrecy) in &query.arguments {
            self.call.pass(*function, *secrecy);
        }
    }

    /// To be called after a commit, when no rollback can bring back what a setting has had.
    pub fn forget_empty_settings(&mut self, values: &Values) {
        let has_text = |name: &str| values.get(name).is_some_and(|it| !it.is_empty());
        self.settings.retain(|name, _| has_text(name));
    }

    /// Takes in that the statement gives values which were traced earlier, as a setting's were.
    pub fn produce(&mut self, secrecy: Secrecy) {
        self.reached.add(secrecy);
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
        self.call.returned = Some(Secrecy::Public);
        let secrecy = take(&mut self.call.arguments);
        if secrecy != Secrecy::Public {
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

    /// The same for SQL's EXECUTE of a prepared statement.
    pub fn execute_prepared(&mut self) {
        self.execute(self.call.statement.dynamic.unwrap_or_default().0);
    }
}

impl Runner {
    /// To be called when `plan` starts. Fails if it would store private values where every tablet has them.
    pub fn trace_plan(&self, plan: &Prepared) -> Result<()> {
        let mut reached = self
            .session
            .secrets
            .borrow()
            .call
            .statement
            .dynamic
            .unwrap_or_default()
            .1;
        let has_private_inputs =
            reached != Secrecy::Public || !self.session.secrets.borrow().settings.is_empty();
        for table in plan.relations() {
            reached.add(self.secrecy_of_table(table));
        }
        self.note_reached(reached);
        if self.depth.get() == 0 && !plan.may_copy() && !has_private_inputs {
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

    pub fn note_reached(&self, secrecy: Secrecy) {
        let mut secrets = self.session.secrets.borrow_mut();
        secrets.reached.add(secrecy);
        secrets.call.statement.reached.add(secrecy);
    }

    /// Runs a user's code. A `function` takes arguments from the running statement, and gives it a result.
    pub fn trace_call<T>(
        &self,
        function: Option<Oid>,
        run: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let secrets = &self.session.secrets;
        let outer = take(&mut secrets.borrow_mut().call);
        if let Some(function) = function {
            secrets.borrow_mut().call.arguments = outer.statement.arguments_of(function);
        }
        let outcome = run();
        let call = replace(&mut secrets.borrow_mut().call, outer);
        if function.is_some() && outcome.is_ok() {
            self.trace_found(call.returned.unwrap_or(call.results), |it| &it.of_calls)?;
        }
        outcome
    }

    /// Runs a COPY, or a step of ALTER TABLE, that fills a table by expressions. Those have no plan, and can read other
    /// tables only through functions.
    pub fn trace_filling<T>(&self, table: Oid, filling: Filling, fill: impl FnOnce() -> T) -> T {
        self.trace_statement(|| {
            self.note_reached(self.secrecy_of_table(table));
            self.session.secrets.borrow_mut().call.statement.of_calls = Outlets {
                filled: Some((table, filling)),
                ..Outlets::default()
            };
            fill()
        })
    }

    /// To be called when a function such as `current_setting` reads a setting.
    pub fn trace_setting(&self, name: &str) -> Result<()> {
        self.trace_found(self.secrecy_of_setting(name), |it| &it.of_calls)
    }

    pub fn secrecy_of_setting(&self, name: &str) -> Secrecy {
        let settings = &self.session.secrets.borrow().settings;
        settings
            .get(&name.to_lowercase())
            .copied()
            .unwrap_or_default()
    }

    /// To be called when the running statement reads a row of this table in a relation such as `siding.conflicts`.
    /// One that `was_private` stays so, whatever rule the table has now.
    pub fn trace_listed_row(&self, table: Oid, was_private: bool) -> Result<()> {
        let secrecy = if was_private {
            Secrecy::Table(table)
        } else {
            self.secrecy_of_table(table)
        };
        let outcome = self.trace_found(secrecy, |it| &it.of_listed_rows);
        outcome.map_err(|it| it.with_detail("The statement reads a listed row of that table. A condition on table_name leaves it out."))
    }

    /// The same for a row that it reads by its id.
    pub fn trace_row(&self, row: RowId) -> Result<()> {
        let table = self.transaction.snapshot().table_of_row(row)?;
        table.map_or(Ok(()), |it| self.trace_listed_row(it, false))
    }

    fn trace_found(&self, secrecy: Secrecy, outlets: fn(&Statement) -> &Outlets) -> Result<()> {
        if secrecy == Secrecy::Public {
            return Ok(());
        }
        self.note_reached(secrecy);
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
        match outlets.filled {
            Some((table, Filling::Schema)) => {
                self.allow_on_every_node(&*self.table(table)?, secrecy)
            }
            // A table's own values may go back into its rows.
            Some((table, _)) if secrecy.elsewhere() == Secrecy::Table(table) => Ok(()),
            Some((table, Filling::AllRows)) if self.transaction.has_open_rows(table) => {
                self.allow_on_every_node(&*self.table(table)?, secrecy)
            }
            Some((table, filling)) => {
                if filling == Filling::AllRows && self.secrecy_stored_in(table) == Secrecy::Public {
                    self.transaction
                        .require_rows_in_scopes(&*self.table(table)?)?;
                }
                self.trace_store(table, secrecy)
            }
            None => Ok(()),
        }
    }

    fn secrecy_of(&self, values: &Ingredients) -> Secrecy {
        let call = &self.session.secrets.borrow().call;
        let mut secrecy = call
            .statement
            .dynamic
            .map_or(Secrecy::Public, |(text, _)| text);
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

    pub fn secrecy_of_table(&self, oid: Oid) -> Secrecy {
        let secrets = self.session.secrets.borrow();
        let transition = secrets.call.transition_tables.iter().find(|it| it.0 == oid);
        if let Some(secrecy) = transition
            .map(|it| &it.1)
            .or(secrets.temporary_tables.get(&oid))
        {
            return *secrecy;
        }
        let catalog = self.catalog();
        // Any session may have left private values in a local table, at any time.
        let may_be_staged =
            catalog.table(oid).is_some_and(|it| it.is_local()) && catalog.has_had_private_table();
        let has_private_rows =
            || (catalog.table(oid)).is_some_and(|it| self.transaction.has_private_rows(it));
        if may_be_staged || catalog.is_private(oid) || has_private_rows() {
            Secrecy::Table(oid)
        } else {
            Secrecy::Public
        }
    }
}
