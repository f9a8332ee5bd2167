//! Following the total of a `sum_or_set` column through functions, variables and triggers' rows.
//!
//! An assignment that does not read its column sets it. If its value was made of that column's total elsewhere in the client's
//! statement, it may well be meant as an addition, and two of those would count once. So the executor refuses it.
//!
//! Each plan says what its values are [made of](siding_query::TotalFlows). A value that is stored, or that a client has sent, is
//! only a value.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::rc::Rc;

use siding_query::{Prepared, Recipe};
use siding_tables::Oid;

/// The columns whose totals a value may be made of.
type Columns = BTreeSet<Oid>;

/// Where one session has totals. It knows the innermost call that is running, or else the client's own statement.
#[derive(Default)]
pub struct Totals(RefCell<Call>);

#[derive(Default)]
struct Call {
    variables: Variables,
    /// What the variables held earlier. An open cursor may have been given that.
    overwritten: Variables,
    returned: Columns,
    statement: Statement,
}

/// Each slot that has been given a total, with the field if only that has, and the total's column.
#[derive(Clone, Default)]
pub struct Variables(BTreeSet<(usize, Option<usize>, Oid)>);

/// A statement of the client's or of PL/pgSQL, which may run several plans.
#[derive(Default)]
struct Statement {
    latest_plan: Option<Rc<Prepared>>,
    /// The variables as that plan was given them.
    parameters: Variables,
    /// What each function that it has called has returned.
    results: BTreeMap<Oid, Columns>,
    /// Set for an EXECUTE: its text, and what it has after USING.
    dynamic: Option<(Columns, Variables)>,
}

impl Variables {
    fn add(&mut self, slot: usize, field: Option<usize>, columns: Columns) {
        self.0
            .extend(columns.into_iter().map(|it| (slot, field, it)));
    }

    fn get(&self, slot: usize, field: Option<usize>) -> impl Iterator<Item = Oid> {
        let is_wanted = move |own: Option<usize>| own.zip(field).is_none_or(|(a, b)| a == b);
        let entries = self.0.iter();
        entries
            .filter(move |(own_slot, own_field, _)| *own_slot == slot && is_wanted(*own_field))
            .map(|(.., column)| *column)
    }
}

impl Call {
    fn columns_in(&self, recipe: &Recipe) -> Columns {
        let mut columns = recipe.totals.clone();
        let mut variables = &self.statement.parameters;
        if let Some((text, parameters)) = &self.statement.dynamic {
            columns.extend(text);
            variables = parameters;
        }
        for (slot, field) in &recipe.parameters {
            columns.extend(variables.get(*slot, *field));
        }
        for function in &recipe.functions {
            columns.extend(self.statement.results.get(function).into_iter().flatten());
        }
        columns
    }

    /// Those in one column of the latest plan's result, or else in all.
    fn latest(&self, output: Option<usize>) -> Columns {
        let mut columns = Columns::new();
        if let Some(plan) = &self.statement.latest_plan {
            for (position, recipe) in plan.total_flows().outputs.iter().enumerate() {
                if output.is_none_or(|it| it == position) {
                    columns.extend(self.columns_in(recipe));
                }
            }
        }
        columns
    }
}

impl Totals {
    /// To be called when a statement of the client's begins or ends.
    pub fn forget(&self) {
        self.0.take();
    }

    /// To be called when `plan` starts.
    pub fn note_plan(&self, plan: &Rc<Prepared>) {
        let call = &mut *self.0.borrow_mut();
        call.statement.latest_plan = Some(Rc::clone(plan));
        call.statement.parameters.clone_from(&call.variables);
    }

    /// To be called when a cursor's `plan` goes on.
    pub fn note_fetch(&self, plan: &Rc<Prepared>) {
        self.note_plan(plan);
        let call = &mut *self.0.borrow_mut();
        call.statement.parameters.0.extend(&call.overwritten.0);
    }

    /// Whether what the running plan assigns to `column` may be made of that column's total.
    pub fn is_assigned_its_total(&self, column: Oid) -> bool {
        let call = self.0.borrow();
        let Some(plan) = &call.statement.latest_plan else {
            return false;
        };
        let mut assignments = plan.total_flows().assignments.iter();
        assignments.any(|(it, recipe)| *it == column && call.columns_in(recipe).contains(&column))
    }

    /// Runs one statement of PL/pgSQL. A loop's own plan is the latest again after each statement of its body.
    pub fn in_statement<T>(&self, run: impl FnOnce() -> T) -> T {
        let outer = take(&mut self.0.borrow_mut().statement);
        let outcome = run();
        self.0.borrow_mut().statement = outer;
        outcome
    }

    /// What the running plan passes to `function`, whose arguments go to these `slots`.
    pub fn arguments(&self, function: Oid, slots: &[Option<usize>]) -> Variables {
        let (call, mut variables) = (self.0.borrow(), Variables::default());
        if let Some(plan) = &call.statement.latest_plan {
            let calls = plan.total_flows().calls.iter();
            for (_, arguments) in calls.filter(|(it, _)| *it == function) {
                for (slot, recipe) in slots.iter().zip(arguments) {
                    if let Some(slot) = slot {
                        variables.add(*slot, None, call.columns_in(recipe));
                    }
                }
            }
        }
        variables
    }

    /// NEW and OLD of a trigger on `relation` that the running plan fires, in the first two slots.
    pub fn trigger_rows(&self, relation: Oid) -> Variables {
        let (call, mut variables) = (self.0.borrow(), Variables::default());
        if let Some(plan) = &call.statement.latest_plan {
            let written = plan.total_flows().trigger_rows.iter();
            for written in written.filter(|it| it.relation == relation) {
                for (slot, row) in written.rows.iter().enumerate() {
                    for (field, recipe) in row.iter().enumerate() {
                        variables.add(slot, Some(field), call.columns_in(recipe));
                    }
                }
            }
        }
        variables
    }

    /// Runs the body of `function`, which starts with these `variables`.
    pub fn in_call<T>(&self, function: Oid, variables: Variables, run: impl FnOnce() -> T) -> T {
        let outer = self.0.replace(Call {
            variables,
            ..Call::default()
        });
        let outcome = run();
        // A function in SQL returns what its last statement gives.
        self.note_return(&[]);
        let call = &mut *self.0.borrow_mut();
        let returned = replace(call, outer).returned;
        if !returned.is_empty() {
            let results = &mut call.statement.results;
            results.entry(function).or_default().extend(returned);
        }
        outcome
    }

    /// Takes in that a variable, or one field of it, gets one column of the latest plan's result, or else all.
    pub fn assign(&self, slot: usize, field: Option<usize>, output: Option<usize>) {
        let call = &mut *self.0.borrow_mut();
        let columns = call.latest(output);
        let is_replaced = |it: &(usize, _, _)| it.0 == slot && (field.is_none() || it.1 == field);
        let replaced = call.variables.0.extract_if(.., is_replaced);
        call.overwritten.0.extend(replaced);
        call.variables.add(slot, field, columns);
    }

    /// Runs an assignment to a part of a variable, whose other parts keep what they had.
    pub fn keeping_variables<T>(&self, assign: impl FnOnce() -> T) -> T {
        let earlier = self.0.borrow().variables.clone();
        let outcome = assign();
        self.0.borrow_mut().variables.0.extend(earlier.0);
        outcome
    }

    /// Takes in that the running function returns the latest plan's result, and these variables.
    pub fn note_return(&self, slots: &[usize]) {
        let call = &mut *self.0.borrow_mut();
        call.returned.extend(call.latest(None));
        for slot in slots {
            call.returned.extend(call.variables.get(*slot, None));
        }
    }

    /// Those in the latest plan's result.
    pub fn latest(&self) -> Columns {
        self.0.borrow().latest(None)
    }

    /// Takes in that the statement is an EXECUTE, with these in its text and in each of its parameters.
    pub fn execute(&self, text: Columns, parameters: Vec<Columns>) {
        let mut variables = Variables::default();
        for (slot, columns) in parameters.into_iter().enumerate() {
            variables.add(slot, None, columns);
        }
        self.0.borrow_mut().statement.dynamic = Some((text, variables));
    }
}
