//! Following the total of a `sum_or_set` column through functions, variables and triggers' rows.
//!
//! An assignment that does not read its column sets it. If its value was made of that column's total elsewhere in the client's
//! statement, it may well be meant as an addition, and two of those would count once. So the executor refuses it.
//!
//! Each plan says what its values are [made of](siding_query::TotalFlows). A value that is stored, or that a client has sent, is
//! only a value.

mod left_in_rows;
mod own_total;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::mem::{replace, take};
use std::rc::Rc;

use siding_query::{Event, Operand, Prepared, Recipe, SumInRow};

use siding_tables::catalog::{MergePolicy, Trigger};
use siding_tables::{Catalog, Oid};

use self::left_in_rows::LeftInRows;
use self::own_total::{OwnTotal, RETURNED, Source};

/// The slot of a trigger's new row.
const NEW: usize = 0;

/// The columns whose totals a value may be made of.
type Columns = BTreeSet<Oid>;

/// Where one session has totals. It knows the innermost call that is running, or else the client's own statement.
#[derive(Default)]
pub struct Totals(RefCell<Call>);

#[derive(Default)]
struct Call {
    variables: Variables,
    returned: Columns,
    /// The same field by field, in the slot of NEW.
    returned_row: Variables,
    /// Whether that is a choice between NEW and something else, as `coalesce(NEW, OLD)` is.
    may_return_new: bool,
    /// For a trigger, its rows as it was given them. Its transition tables have the same.
    trigger_rows: Variables,
    /// The OIDs of those tables: of the old rows, and of the new.
    transition_tables: [Oid; 2],
    /// For a BEFORE trigger of an updated row, one for each of its `sum_or_set` columns.
    own_totals: Vec<OwnTotal>,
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
    /// The same for the call's own totals, each with whether the plan has read it in the branches that it took, if that is known.
    own_totals: Vec<(OwnTotal, Option<bool>)>,
    /// What each function that it has called has returned.
    results: BTreeMap<Oid, Columns>,
    /// What the triggers that it has fired for other rows than updated ones have returned.
    from_triggers: Columns,
    left_in_rows: LeftInRows,
    /// Set for an EXECUTE: its text, and what it has after USING.
    dynamic: Option<(Columns, Variables)>,
}

/// What a query was given, and what its functions have returned so far.
pub struct OpenQuery {
    parameters: Variables,
    results: BTreeMap<Oid, Columns>,
    left_in_rows: LeftInRows,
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
        columns.extend(self.in_transition_tables(recipe));
        columns.extend(self.statement.left_in_rows.returned_in(recipe));
        for function in &recipe.functions {
            columns.extend(self.statement.results.get(function).into_iter().flatten());
        }
        columns
    }

    fn in_transition_tables(&self, recipe: &Recipe) -> Columns {
        let [old, new] = self.transition_tables;
        let mut columns = Columns::new();
        for (relation, field) in &recipe.virtual_columns {
            if let Some(slot) = [new, old].iter().position(|it| it == relation) {
                columns.extend(self.trigger_rows.get(slot, Some(*field)));
            }
        }
        columns
    }

    /// What a value of the latest plan is made of, as far as one column goes. `total` is as that plan was given it.
    fn source_in(&self, recipe: &Recipe, (total, is_read): &(OwnTotal, Option<bool>)) -> Source {
        let statement = &self.statement;
        let mut results = recipe
            .functions
            .iter()
            .filter_map(|it| statement.results.get(it));
        let mut is_in_doubt =
            recipe.totals.contains(&total.column) || results.any(|it| it.contains(&total.column));
        is_in_doubt |= (statement.left_in_rows.returned_in(recipe)).contains(&total.column);
        if statement.dynamic.is_some() {
            is_in_doubt |= self.columns_in(recipe).contains(&total.column);
        }
        for operand in recipe
            .parameters
            .iter()
            .filter(|_| statement.dynamic.is_none())
        {
            match total.source_of(*operand) {
                Source::NoTotal => {}
                Source::Unknown => is_in_doubt = true,
                Source::OwnTotal if !recipe.in_choices.contains(operand) => {
                    return Source::OwnTotal;
                }
                Source::OwnTotal => match is_read {
                    Some(true) => return Source::OwnTotal,
                    Some(false) => {}
                    None => is_in_doubt = true,
                },
            }
        }
        if is_in_doubt {
            Source::Unknown
        } else {
            Source::NoTotal
        }
    }

    /// Follows the own totals into `target`, which gets one column of the latest plan's result, or else its only one.
    fn assign_own_totals(&mut self, target: Operand, output: Option<usize>) {
        let mut totals = take(&mut self.own_totals);
        let plan = self
            .statement
            .latest_plan
            .as_ref()
            .filter(|_| !totals.is_empty());
        let recipe = plan.and_then(|it| it.total_flows().outputs.get(output.unwrap_or(0)));
        for (place, total) in totals.iter_mut().enumerate() {
            let Some((recipe, given)) = recipe.zip(self.statement.own_totals.get(place)) else {
                total.assign(target, Source::NoTotal);
                continue;
            };
            match (recipe.copied, target, &self.statement.dynamic) {
                (Some(from), (to, None), None) => total.copy(to, (&given.0, from)),
                _ => total.assign(target, self.source_in(recipe, given)),
            }
        }
        self.own_totals = totals;
    }

    /// Takes the latest plan's result for the row that a trigger returns.
    fn note_returned_row(&mut self) {
        let plan = self.statement.latest_plan.as_ref();
        let Some(recipe) = plan.and_then(|it| it.total_flows().outputs.first()) else {
            return;
        };
        self.may_return_new = recipe.in_choices.contains(&(NEW, None));
        let mut row = Variables::default();
        match recipe.copied {
            Some(from) => {
                let fields = self.statement.parameters.0.iter().filter(|it| it.0 == from);
                row.0.extend(fields.map(|it| (NEW, it.1, it.2)));
            }
            None => row.add(NEW, None, self.columns_in(recipe)),
        }
        self.returned_row = row;
    }

    /// What a trigger has put into the row that it passes on, which differs from the one that it was given in the `changed` fields.
    fn left_in_row(&self, changed: impl FnOnce() -> Vec<usize>) -> Variables {
        let mut left = Variables::default();
        if self.may_return_new {
            for field in changed() {
                left.add(NEW, Some(field), self.returned.clone());
            }
        } else {
            left.clone_from(&self.returned_row);
        }
        (left.0).extend(self.variables.0.iter().filter(|it| it.0 == NEW));
        left.0.retain(|it| !self.trigger_rows.0.contains(it));
        left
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
        let totals = call.own_totals.iter().map(|it| (it.clone(), None));
        call.statement.own_totals = totals.collect();
    }

    /// To be called next if `plan` is an expression. `reads` tells whether the branches that it takes read one of some operands.
    pub fn note_branches(
        &self,
        plan: &Prepared,
        reads: impl Fn(&dyn Fn(Operand) -> bool) -> Option<bool>,
    ) {
        // `reads` may call functions, which come back here.
        let mut totals = take(&mut self.0.borrow_mut().statement.own_totals);
        for (total, is_read) in &mut totals {
            let is_total = |operand| total.source_of(operand) == Source::OwnTotal;
            let outputs = plan.total_flows().outputs.iter();
            if outputs
                .flat_map(|it| &it.in_choices)
                .any(|it| is_total(*it))
            {
                *is_read = reads(&is_total);
            }
        }
        self.0.borrow_mut().statement.own_totals = totals;
    }

    /// For the latest plan, if a later statement may go on with it.
    pub fn open_query(&self) -> OpenQuery {
        let statement = &self.0.borrow().statement;
        let dynamic = statement.dynamic.as_ref().map(|it| &it.1);
        OpenQuery {
            parameters: dynamic.unwrap_or(&statement.parameters).clone(),
            results: statement.results.clone(),
            left_in_rows: statement.left_in_rows.clone(),
        }
    }

    /// To be called when the running statement goes on with such a `plan`.
    pub fn resume(&self, plan: &Rc<Prepared>, query: &OpenQuery) {
        self.note_plan(plan);
        let statement = &mut self.0.borrow_mut().statement;
        statement.parameters.clone_from(&query.parameters);
        statement.left_in_rows.extend(&query.left_in_rows);
        for (function, columns) in &query.results {
            let results = statement.results.entry(*function).or_default();
            results.extend(columns);
        }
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

    /// [`siding_query::Host::begin_triggered_row`].
    pub fn begin_row(&self, relation: Oid, event: Event) {
        let statement = &mut self.0.borrow_mut().statement;
        statement.left_in_rows.begin_row(relation, event);
    }

    /// Runs the `function` of a `trigger`, with these [rows](Self::trigger_rows). Also tells, for each of `sums`, whether the row that it returns adds to that.
    /// `changed` lists the fields in which that row differs from the one that it was given.
    pub fn in_trigger<T>(
        &self,
        (trigger, function, variables): (&Trigger, Oid, Variables),
        transition_tables: [Oid; 2],
        sums: &[SumInRow],
        changed: impl FnOnce(&T) -> Vec<usize>,
        run: impl FnOnce() -> T,
    ) -> (T, Vec<Option<bool>>) {
        let totals = Vec::from_iter(sums.iter().map(|it| OwnTotal::new(it, &variables)));
        let (mut returned, mut left) = (Columns::new(), Variables::default());
        let outcome = self.in_call(function, variables.clone(), || {
            self.0.borrow_mut().own_totals = totals;
            self.0.borrow_mut().trigger_rows = variables;
            self.0.borrow_mut().transition_tables = transition_tables;
            let outcome = run();
            let call = &mut *self.0.borrow_mut();
            returned.clone_from(&call.returned);
            left = call.left_in_row(|| changed(&outcome));
            let totals = take(&mut call.own_totals);
            (outcome, totals.iter().map(OwnTotal::adds).collect())
        });
        let statement = &mut self.0.borrow_mut().statement;
        if sums.is_empty() {
            statement.from_triggers.extend(returned);
        }
        statement.left_in_rows.add(trigger, &left);
        outcome
    }

    /// [`siding_query::Host::has_trigger_returned_total`].
    pub fn has_trigger_returned(&self, column: Oid) -> bool {
        self.0.borrow().statement.from_triggers.contains(&column)
    }

    /// NEW and OLD of a `trigger` that the running plan fires, in the first two slots.
    pub fn trigger_rows(&self, catalog: &Catalog, trigger: &Trigger) -> Variables {
        let relation = trigger.table;
        let (call, mut variables) = (self.0.borrow(), Variables::default());
        let mut is_planned = false;
        if let Some(plan) = &call.statement.latest_plan {
            let written = plan.total_flows().trigger_rows.iter();
            for written in written.filter(|it| it.relation == relation) {
                is_planned = true;
                for (slot, row) in written.rows.iter().enumerate() {
                    for (field, recipe) in row.iter().enumerate() {
                        variables.add(slot, Some(field), call.columns_in(recipe));
                    }
                }
            }
        }
        // No plan shows the rows that a referential action writes, and those have their totals too.
        let table = catalog.table(relation).filter(|_| !is_planned);
        let columns = table.map_or(&[][..], |it| &it.columns);
        for (field, column) in columns.iter().enumerate() {
            let inputs = column.generated.iter().flat_map(|it| it.bound.columns());
            for source in inputs.map(|it| &columns[it]).chain([column]) {
                if source.merge == Some(MergePolicy::SumOrSet) {
                    let rows = [0, 1].map(|slot| (slot, Some(field), source.oid));
                    variables.0.extend(rows);
                }
            }
        }
        if let Some(left) = call.statement.left_in_rows.shown_to(trigger) {
            variables.0.extend(&left.0);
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
        call.variables.0.retain(|it| !is_replaced(it));
        call.variables.add(slot, field, columns);
        call.assign_own_totals((slot, field), output);
    }

    /// Runs an assignment to a part of a variable, whose other parts keep what they had.
    pub fn keeping_variables<T>(&self, assign: impl FnOnce() -> T) -> T {
        let earlier = self.0.borrow().variables.clone();
        let earlier_totals = self.0.borrow().own_totals.clone();
        let outcome = assign();
        let call = &mut *self.0.borrow_mut();
        call.variables.0.extend(earlier.0);
        for (total, earlier) in call.own_totals.iter_mut().zip(&earlier_totals) {
            total.keep_other_parts(earlier);
        }
        outcome
    }

    /// Takes in that the running function returns the latest plan's result, and these variables.
    pub fn note_return(&self, slots: &[usize]) {
        let call = &mut *self.0.borrow_mut();
        call.returned.extend(call.latest(None));
        call.note_returned_row();
        call.assign_own_totals((RETURNED, None), None);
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
