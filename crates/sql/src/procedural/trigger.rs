//! Fires triggers. They fire where a statement runs, and never when its rows are merged on another node.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use siding_query::{Event, Firing, Relation, SumInRow, Variable, VirtualRelation};
use siding_syntax::ast;
use siding_syntax::visit::Visitor;
use siding_tables::Oid;
use siding_tables::catalog::{Function, Timing, Trigger, row_type_oid};
use siding_values::{Array, Error, Result, Type, Value};

use super::interpreter::Frame;
use super::{Body, Cached, Wanted, search_trigger};
use crate::ddl::CitextMode;
use crate::names::SIDING_SCHEMA;
use crate::runner::{Effect, Runner};
use crate::statement::{Inputs, PlanCache};
use crate::totals::Variables;

/// What a trigger function is given, in the order of its slots.
pub const VARIABLES: [&str; 12] = [
    "new",
    "old",
    "tg_name",
    "tg_when",
    "tg_level",
    "tg_op",
    "tg_relid",
    "tg_relname",
    "tg_table_name",
    "tg_table_schema",
    "tg_nargs",
    "tg_argv",
];

/// The parsed WHEN conditions, by trigger.
#[derive(Default)]
pub struct Conditions(RefCell<BTreeMap<Oid, Cached<Trigger, Condition>>>);

struct Condition {
    expr: ast::Expr,
    plan: PlanCache,
}

impl Condition {
    fn parse(sql: &str) -> Result<Self> {
        let mut expr = siding_syntax::parse_expression(sql)?;
        BuiltInTypes.expression(&mut expr);
        Ok(Self {
            expr,
            plan: PlanCache::default(),
        })
    }
}

/// A stored condition names a user's type with its schema, so no namesake may take a bare name.
struct BuiltInTypes;

impl Visitor for BuiltInTypes {
    fn type_name(&mut self, written: &mut ast::TypeName) {
        if siding_tables::catalog::is_later_type(&written.name.name) {
            written
                .name
                .schema
                .get_or_insert_with(|| "pg_catalog".into());
        }
    }
}

/// A firing of a constraint trigger that waits for the end of the transaction.
pub struct Postponed {
    trigger: Arc<Trigger>,
    row_type: Type,
    rows: [Value; 2],
    /// The totals that those are made of, which only their statement knew.
    totals: Variables,
    operation: &'static str,
    pub has_fired: Cell<bool>,
}

impl Postponed {
    pub fn table(&self) -> Oid {
        self.trigger.table
    }
}

/// The old or the new rows of a statement, under the name that a trigger gave them.
type TransitionTable = (Arc<VirtualRelation>, Arc<Vec<Vec<Value>>>);

/// The OIDs of those two, which no other relation has.
const TRANSITION_TABLES: [Oid; 2] = [SIDING_SCHEMA + 90, SIDING_SCHEMA + 91];

/// What a transaction knows of the triggers that are running.
#[derive(Default)]
pub struct TriggerState {
    /// Their tables, the innermost last.
    tables: RefCell<Vec<Oid>>,
    transition_tables: RefCell<Vec<TransitionTable>>,
    /// How many referential actions are under way.
    actions: Cell<i32>,
}

impl TriggerState {
    /// `pg_trigger_depth()`.
    pub fn depth(&self) -> i32 {
        self.tables.borrow().len() as i32 + self.actions.get()
    }

    pub fn within_action<T>(&self, act: impl FnOnce() -> T) -> T {
        self.actions.update(|count| count + 1);
        let outcome = act();
        self.actions.update(|count| count - 1);
        outcome
    }

    pub fn is_firing_on(&self, table: Oid) -> bool {
        self.tables.borrow().contains(&table)
    }

    pub fn transition_table(&self, name: &ast::Name) -> Option<Relation> {
        let tables = self.transition_tables.borrow();
        let (relation, _) = tables
            .iter()
            .find(|(relation, _)| name.schema.is_none() && relation.name == name.name)?;
        Some(Relation::Virtual(Arc::clone(relation)))
    }

    pub fn transition_rows(&self, oid: Oid) -> Option<Arc<Vec<Vec<Value>>>> {
        self.transition_tables
            .borrow()
            .iter()
            .find(|(relation, _)| relation.oid == oid)
            .map(|(_, rows)| Arc::clone(rows))
    }

    /// Only a trigger's own function sees its transition tables, and not the functions that it calls.
    pub(super) fn hiding_transition_tables<T>(&self, run: impl FnOnce() -> T) -> T {
        let hidden = self.transition_tables.take();
        let outcome = run();
        self.transition_tables.replace(hidden);
        outcome
    }
}

fn transition_tables(firing: Firing) -> Vec<TransitionTable> {
    let named = [
        (&firing.trigger.old_table, firing.old_table),
        (&firing.trigger.new_table, firing.new_table),
    ];
    let table = |(oid, (name, rows)): (Oid, (&Option<String>, &[Vec<Value>]))| {
        let (name, columns) = (name.clone()?, firing.row_type.fields()?.to_vec());
        Some((
            Arc::new(VirtualRelation {
                key: None,
                oid,
                schema: "pg_temp".to_owned(),
                name,
                columns,
            }),
            Arc::new(rows.to_vec()),
        ))
    };
    TRANSITION_TABLES
        .into_iter()
        .zip(named)
        .filter_map(table)
        .collect()
}

fn new_and_old(firing: Firing) -> [Value; 2] {
    [firing.new, firing.old].map(|row| {
        row.map(|row| Value::record(firing.row_type.clone(), row.to_vec()))
            .into()
    })
}

/// Takes in whether the row that a trigger has `returned` adds to each of `sums`. If that is not known, a value that it was
/// `given` stays what it was.
fn note_verdicts(sums: &[SumInRow], verdicts: Vec<Option<bool>>, [given, returned]: [&Value; 2]) {
    let Some((given, returned)) = given.as_record().zip(returned.as_record()) else {
        return;
    };
    for (sum, adds) in sums.iter().zip(verdicts) {
        let is_same = returned.values[sum.position].is_identical(&given.values[sum.position]);
        if adds.is_some() || !is_same {
            sum.adds.set(adds);
        }
    }
}

fn changed_fields([given, returned]: [&Value; 2]) -> Vec<usize> {
    let Some((given, returned)) = given.as_record().zip(returned.as_record()) else {
        return Vec::new();
    };
    let pairs = given.values.iter().zip(&returned.values).enumerate();
    let changed = pairs.filter(|(_, (a, b))| !a.is_identical(b));
    changed.map(|(field, _)| field).collect()
}

fn row_variables() -> Vec<Variable> {
    VARIABLES[..2]
        .iter()
        .enumerate()
        .map(|(index, name)| Variable {
            label: None,
            name: (*name).to_owned(),
            index,
        })
        .collect()
}

/// What a trigger's WHEN is bound with.
pub fn parameters_of_trigger(row_type: &Type) -> siding_query::Parameters {
    parameters_of_condition(row_variables(), row_type)
}

fn parameters_of_condition(variables: Vec<Variable>, row_type: &Type) -> siding_query::Parameters {
    siding_query::Parameters {
        types: vec![row_type.clone(); 2],
        variables,
        ..Default::default()
    }
}

impl Runner {
    /// Fires a trigger or postpones it, and gives the row to go on with.
    pub fn fire(&self, firing: Firing) -> Result<Option<Vec<Value>>> {
        let operation = match firing.event {
            Event::Insert => "INSERT",
            Event::Update => "UPDATE",
            Event::Delete => "DELETE",
        };
        self.fire_as(firing, operation)
    }

    /// The same with this `TG_OP`.
    pub fn fire_as(&self, firing: Firing, operation: &'static str) -> Result<Option<Vec<Value>>> {
        let Firing {
            trigger, row_type, ..
        } = firing;
        let rows = new_and_old(firing);
        let is_tested = trigger.timing == Timing::After && trigger.for_each_row;
        if !is_tested && !self.condition_holds(trigger, row_type, &rows)? {
            return Ok(firing.new.or(firing.old).map(<[Value]>::to_vec));
        }
        let totals = (self.session.totals).trigger_rows(&self.catalog(), trigger);
        if self.is_deferred(trigger) {
            self.check_unconfined("fire deferred trigger")?;
            let (trigger, row_type) = (Arc::clone(trigger), row_type.clone());
            let postponed = Rc::new(Postponed {
                trigger,
                row_type,
                rows,
                totals,
                operation,
                has_fired: Cell::new(false),
            });
            return self
                .defer_holding(Effect::Postponed(Rc::clone(&postponed)), &postponed.rows)
                .map(|()| None);
        }
        let result = self.run_trigger(
            trigger,
            row_type,
            (rows, totals),
            operation,
            (transition_tables(firing), firing.sums),
        )?;
        Ok(result.as_record().map(|record| record.values.clone()))
    }

    /// Whether a trigger's WHEN condition holds.
    pub fn applies(&self, firing: Firing) -> Result<bool> {
        Ok(firing.trigger.condition.is_none()
            || self.condition_holds(firing.trigger, firing.row_type, &new_and_old(firing))?)
    }

    fn is_deferred(&self, trigger: &Trigger) -> bool {
        trigger
            .deferral
            .is_some_and(|deferral| self.transaction.is_deferred(trigger.oid, deferral))
    }

    /// Fires the postponed triggers: all of them, or those that are no longer deferred. They may postpone more.
    pub fn fire_postponed(&self, all: bool) -> Result<()> {
        loop {
            let mut due = self.postponed();
            due.retain(|postponed| all || !self.is_deferred(&postponed.trigger));
            if due.is_empty() {
                return Ok(());
            }
            for postponed in due
                .into_iter()
                .filter(|postponed| !postponed.has_fired.replace(true))
            {
                let Postponed {
                    trigger,
                    row_type,
                    rows,
                    totals,
                    operation,
                    ..
                } = &*postponed;
                self.defer(Effect::Fired(Rc::clone(&postponed)));
                if self.catalog().definition(trigger.oid).is_some() {
                    self.forget_snapshot();
                    self.run_trigger(
                        trigger,
                        row_type,
                        (rows.clone(), totals.clone()),
                        operation,
                        (Vec::new(), &[]),
                    )?;
                }
            }
        }
    }

    fn run_trigger(
        &self,
        trigger: &Trigger,
        row_type: &Type,
        (rows, in_rows): ([Value; 2], Variables),
        operation: &str,
        (tables, sums): (Vec<TransitionTable>, &[SumInRow]),
    ) -> Result<Value> {
        if search_trigger::name_of(trigger.function).is_some() {
            let [new, _] = rows;
            return search_trigger::run(trigger, row_type, new, self);
        }
        let function = self.stored_function(trigger.function)?;
        self.check_author_of_trigger(trigger, &function)?;
        let secrecies = self.secrecy_of_trigger_rows(trigger.table, &rows)?;
        let secrecy = self.secrecy_of_table(trigger.table);
        let traced_rows = rows.clone();
        let partition = self.partition_for(trigger, &function, &rows)?;
        let run = || {
            let of_tables = tables.iter().map(|(it, _)| (it.oid, secrecy)).collect();
            let secrets = &self.session.secrets;
            secrets
                .borrow_mut()
                .assign_trigger_rows(secrecies, of_tables);
            let Body::Procedural(program) = &*self.body(&function, trigger.oid)? else {
                return Err(Error::unsupported(
                    "a trigger function that is not in PL/pgSQL",
                ));
            };
            let mut frame = Frame::new(
                self,
                program,
                format!("{}()", function.name),
                Wanted {
                    ty: row_type,
                    set: false,
                },
            );
            let rows = rows.into_iter().map(|row| (row, row_type.clone()));
            for (slot, variable) in rows
                .chain(description(
                    trigger,
                    partition.as_ref().unwrap_or(row_type),
                    operation,
                ))
                .enumerate()
            {
                frame.give(slot, variable, false);
            }
            let TriggerState {
                tables: firing_on,
                transition_tables,
                ..
            } = &self.triggers;
            transition_tables.replace(tables);
            firing_on.borrow_mut().push(trigger.table);
            let result = frame.run();
            firing_on.borrow_mut().pop();
            if trigger.timing == Timing::Before
                && trigger.for_each_row
                && operation != "DELETE"
                && let Some(row) = result.as_ref().ok().and_then(Value::as_record)
            {
                self.trace_returned_row(trigger.table, &row.values, secrecies[1])?;
            }
            result
        };
        let totals = &self.session.totals;
        let given = traced_rows[0].clone();
        let run = || {
            let (result, verdicts) = totals.in_trigger(
                (trigger, function.oid, in_rows),
                TRANSITION_TABLES,
                sums,
                |it: &Result<Value>| changed_fields([&given, it.as_ref().unwrap_or(&given)]),
                run,
            );
            note_verdicts(sums, verdicts, [&given, result.as_ref().unwrap_or(&given)]);
            result
        };
        self.trace_trigger(trigger.table, traced_rows, || {
            self.foreign_if(true, || self.nested(Some(&function), run))
        })
    }

    /// The row type of the imported partition for which PostgreSQL would fire the trigger, if its function can ask.
    fn partition_for(
        &self,
        trigger: &Trigger,
        function: &Function,
        [new, old]: &[Value; 2],
    ) -> Result<Option<Type>> {
        let catalog = self.catalog();
        let may_ask = || {
            let body = function.routine.body.to_ascii_lowercase();
            body.contains("tg_table_") || body.contains("tg_rel")
        };
        if !(trigger.for_each_row && catalog.was_partitioned(trigger.table) && may_ask()) {
            return Ok(None);
        }
        let is_old = new.is_null() || (trigger.timing == Timing::Before && !old.is_null());
        let partition = self.partition_of(trigger.table, if is_old { old } else { new })?;
        Ok(partition.and_then(|it| siding_query::row_type(&catalog, it.oid)))
    }

    /// Has `evaluate` run a condition from the schema, apart from the running statement.
    pub(super) fn evaluating_stored_condition<T>(
        &self,
        evaluate: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let evaluate = || self.in_citext_mode(CitextMode::Stored, evaluate).0;
        let evaluate = || self.session.totals.in_statement(evaluate);
        self.foreign_if(true, || self.trace_call(None, evaluate))
    }

    fn condition_holds(
        &self,
        trigger: &Arc<Trigger>,
        row_type: &Type,
        rows: &[Value; 2],
    ) -> Result<bool> {
        let Some(sql) = &trigger.condition else {
            return Ok(true);
        };
        let conditions = &self.session.routines.conditions.0;
        let known = conditions
            .borrow()
            .get(&trigger.oid)
            .filter(|(known, _)| known.condition == trigger.condition)
            .cloned();
        let condition = match known {
            Some((_, condition)) => condition,
            None => Rc::new(Condition::parse(sql)?),
        };
        conditions
            .borrow_mut()
            .insert(trigger.oid, (Arc::clone(trigger), Rc::clone(&condition)));
        if search_trigger::name_of(trigger.function).is_none() {
            let function = self.stored_function(trigger.function)?;
            self.check_author_of_trigger(trigger, &function)?;
        }
        let (types, variables) = ([row_type.clone(), row_type.clone()], row_variables());
        let inputs = Inputs {
            variables: &variables,
            ..Inputs::new(&condition.plan, &types, rows)
        };
        let secrecies = self.secrecy_of_trigger_rows(trigger.table, rows)?;
        let evaluate = || {
            let secrets = &self.session.secrets;
            secrets
                .borrow_mut()
                .assign_trigger_rows(secrecies, Vec::new());
            self.evaluate(&condition.expr, Some(&Type::BOOL), inputs)
        };
        let (value, _) = self.evaluating_stored_condition(evaluate)?;
        Ok(value.is_true())
    }

    /// [`Self::pin_citext`] for a WHEN condition. That knows operands by their addresses, and a lone expression is bound as a copy.
    pub fn with_citext_pinned(&self, condition: ast::Expr, row_type: &Type) -> ast::Expr {
        let select = ast::Select {
            filter: Some(condition),
            ..ast::Select::default()
        };
        let mut statement =
            ast::DataStatement::Query(Box::new(ast::QueryBody::Select(Box::new(select)).into()));
        let parameters = parameters_of_condition(row_variables(), row_type);
        self.pin_citext(&mut statement, |it| {
            siding_query::Prepared::new(self, it, &parameters)
        });
        if let ast::DataStatement::Query(query) = statement
            && let ast::QueryBody::Select(select) = query.body
            && let Some(condition) = select.filter
        {
            return condition;
        }
        unreachable!("only operands are changed")
    }

    /// Checks a WHEN condition, and says which of `new` and `old` it uses, and what it calls.
    pub fn rows_in_condition(
        &self,
        condition: &ast::Expr,
        row_type: &Type,
    ) -> Result<(Vec<&'static str>, siding_query::Calls)> {
        let bind = |variables: Vec<Variable>| {
            let parameters = parameters_of_condition(variables, row_type);
            siding_query::Prepared::expression(self, condition, &parameters, Some(&Type::BOOL))
        };
        let calls = bind(row_variables())?.calls().clone();
        let is_needed = |name: &&str| {
            bind(
                row_variables()
                    .into_iter()
                    .filter(|variable| variable.name != *name)
                    .collect(),
            )
            .is_err()
        };
        let rows = VARIABLES[..2].iter().copied().filter(is_needed);
        Ok((rows.collect(), calls))
    }
}

/// The values of the variables whose names start with `tg_`. They name the relation that has this `row_type`.
fn description(trigger: &Trigger, row_type: &Type, operation: &str) -> [(Value, Type); 10] {
    let (schema, table) = row_type
        .user_name()
        .map_or(("", ""), |name| (&name.schema, &name.name));
    let timing = match trigger.timing {
        Timing::Before => "BEFORE",
        Timing::After => "AFTER",
        Timing::InsteadOf => "INSTEAD OF",
    };
    let arguments = Array::vector(trigger.arguments.iter().map(Value::from).collect());
    [
        (Value::text(&trigger.name), Type::NAME),
        (timing.into(), Type::TEXT),
        (
            if trigger.for_each_row {
                "ROW"
            } else {
                "STATEMENT"
            }
            .into(),
            Type::TEXT,
        ),
        (operation.into(), Type::TEXT),
        ((row_type.oid() - row_type_oid(0)).into(), Type::OID),
        (table.into(), Type::NAME),
        (table.into(), Type::NAME),
        (schema.into(), Type::NAME),
        (trigger.arguments.len().into(), Type::INT4),
        (
            (!trigger.arguments.is_empty()).then_some(arguments).into(),
            Type::TEXT_ARRAY,
        ),
    ]
}
