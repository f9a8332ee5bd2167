//! Runs users' code: functions in SQL and PL/pgSQL, procedures, triggers and DO blocks.
//!
//! A body is parsed once for each session and schema, and each statement in it keeps its own plan. Variables reach a statement as
//! named parameters, so the binder and executor know nothing of procedures.

mod cursors;
mod embedded;
mod hidden_names;
mod interpreter;
mod parser;
mod partitions;
mod program;
mod raise;
pub mod search_trigger;
mod sql;
mod tokens;
mod trigger;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::rc::Rc;
use std::sync::Arc;

use interpreter::Frame;
use program::Program;
use siding_query::OnAmbiguity;
use siding_store::ScopeSet;
use siding_syntax::ast::{self, DataStatement};
use siding_tables::Oid;
use siding_tables::catalog::{Function, Parameter, ParameterMode, Routine};
use siding_values::{
    Call, Coercion, Context, Error, Expr, Field, Result, Type, Value, Volatility, bail, error,
};

pub use trigger::{Postponed, TriggerState, parameters_of_trigger};

use crate::ddl::CitextMode;
use crate::memory::{Budget, LARGE_VARIABLE_BYTES};
use crate::runner::Runner;
use crate::statement::{Inputs, Results};

/// The bodies that a session has parsed, by function and trigger, since their plans differ by table, and by
/// whether they ran as [foreign code](crate::authors).
#[derive(Default)]
pub struct RoutineCache {
    bodies: RefCell<BTreeMap<BodyKey, Cached<Function, Body>>>,
    /// Whether each function is [the session's own](Runner::is_own_function).
    owned: RefCell<BTreeMap<Oid, (Arc<Function>, bool)>>,
    /// All that the author of each function or trigger has ever held.
    authors: RefCell<BTreeMap<Oid, ScopeSet>>,
    /// The schema for which `bodies` was last used.
    catalog_version: Cell<u64>,
    conditions: trigger::Conditions,
    partitions: partitions::Partitions,
}

type BodyKey = (Oid, Oid, bool);

/// What was made from a definition, and is good for as long as the definition stays the same.
type Cached<Definition, Made> = (Arc<Definition>, Rc<Made>);

enum Body {
    Sql(sql::Script),
    Procedural(Program),
}

/// What a function must give back.
#[derive(Clone, Copy)]
struct Wanted<'a> {
    ty: &'a Type,
    set: bool,
}

pub fn check_language(language: &str) -> Result<()> {
    match language {
        "sql" | "plpgsql" => Ok(()),
        "c" | "internal" | "plperl" | "plpython3u" | "pltcl" => Err(Error::unsupported(
            format_args!("the language \"{language}\""),
        )),
        _ => bail!(UNDEFINED_OBJECT, "language \"{language}\" does not exist"),
    }
}

pub fn is_output(parameter: &Parameter) -> bool {
    matches!(
        parameter.mode,
        ParameterMode::Out | ParameterMode::InOut | ParameterMode::Table
    )
}

pub(crate) fn is_input(parameter: &Parameter) -> bool {
    !matches!(parameter.mode, ParameterMode::Out | ParameterMode::Table)
}

/// Of one item for each parameter that is passed, those that the body is given. What CALL passes for an OUT parameter
/// only holds its place.
fn inputs_among<T: Clone>(routine: &Routine, passed: &[T]) -> Vec<T> {
    let parameters = routine
        .parameters
        .iter()
        .filter(|parameter| is_passed(routine, parameter));
    parameters
        .zip(passed)
        .filter(|(parameter, _)| is_input(parameter))
        .map(|(_, item)| item.clone())
        .collect()
}

/// Whether a caller passes a value for it. CALL has a place for every parameter.
fn is_passed(routine: &Routine, parameter: &Parameter) -> bool {
    routine.is_procedure || is_input(parameter)
}

/// The variable in which the body has each argument that is passed. A body in SQL has none for an OUT parameter.
fn slots_of_arguments(routine: &Routine) -> Vec<Option<usize>> {
    let has_all = routine.language != "sql";
    let (mut slots, mut next) = (Vec::new(), 0);
    for parameter in &routine.parameters {
        let slot = (has_all || is_input(parameter)).then_some(next);
        next += usize::from(slot.is_some());
        if is_passed(routine, parameter) {
            slots.push(slot);
        }
    }
    slots
}

/// CALL, as the query that reads the procedure like a function.
pub fn call_as_query(call: &ast::Call) -> DataStatement {
    let functions = vec![ast::FromFunction {
        call: ast::Expr::Call(Box::new(call.clone())),
        columns: Vec::new(),
    }];
    let select = ast::Select {
        targets: vec![ast::Target {
            expr: ast::Expr::Star(Vec::new(), ast::Position::default()),
            alias: None,
        }],
        from: vec![ast::FromItem::Functions {
            functions,
            lateral: false,
            ordinality: false,
            alias: None,
        }],
        ..ast::Select::default()
    };
    DataStatement::Query(Box::new(ast::QueryBody::Select(Box::new(select)).into()))
}

/// Converts a value as PL/pgSQL does: by an assignment cast if there is one, and otherwise through its text.
fn convert(runner: &Runner, value: Value, from: &Type, to: &Type) -> Result<Value> {
    let value = with_fields(runner, value, from)?;
    match (&value, to.fields()) {
        _ if from == to || (to.is(&Type::RECORD) && to.fields().is_none()) => Ok(value),
        (Value::Null, _) => crate::copy::read_value(runner, None, to, crate::Format::Text),
        (Value::Record(record), Some(_)) => make_record(
            runner,
            &record.values,
            record.fields().iter().map(|field| &field.ty),
            to,
        ),
        _ if siding_values::can_coerce(from, to, Coercion::Assignment) => {
            value.cast(from, to, Coercion::Assignment, runner)
        }
        _ => Value::from_text(&value.loaded(runner)?.to_text(from, runner), to, runner),
    }
}

/// [`convert`] between types that differ only in their collations. It checks no domain again.
fn recollate(runner: &Runner, value: Value, from: &Type, to: &Type) -> Result<Value> {
    let plain = |ty: &Type| match ty.element().filter(|it| it.as_domain().is_some()) {
        Some(element) => element.base().array().unwrap_or(ty.clone()),
        None => ty.base().clone(),
    };
    if value.is_null() {
        return Ok(value);
    }
    convert(runner, value, &plain(from), &plain(to))
}

/// Loads a composite value that is large as a whole, so that its fields can be reached.
fn with_fields(runner: &Runner, value: Value, ty: &Type) -> Result<Value> {
    match &value {
        Value::Large(large) if ty.is_record() => large.load(runner),
        _ => Ok(value),
    }
}

/// A row of type `to`, from values that must be as many as its fields.
fn make_record<'a>(
    runner: &Runner,
    values: &[Value],
    types: impl Iterator<Item = &'a Type>,
    to: &Type,
) -> Result<Value> {
    let fields = to.fields().unwrap_or_default();
    if fields.len() != values.len() {
        let detail = format!(
            "Number of returned columns ({}) does not match expected column count ({}).",
            values.len(),
            fields.len()
        );
        return Err(error!(
            DATATYPE_MISMATCH,
            "structure of query does not match function result type"
        )
        .with_detail(detail));
    }
    let converted = values
        .iter()
        .zip(types)
        .zip(fields)
        .map(|((value, ty), field)| convert(runner, value.clone(), ty, &field.ty));
    checked_record(runner, converted.collect::<Result<_>>()?, to)
}

/// A row of type `ty`, which may be a domain over a composite type, from values of the right types.
fn checked_record(runner: &Runner, values: Vec<Value>, ty: &Type) -> Result<Value> {
    let record = Value::record(ty.base().clone(), values);
    if ty.as_domain().is_none() {
        return Ok(record);
    }
    record.cast(ty.base(), ty, Coercion::Assignment, runner)
}

/// Fails if a field's modifier has changed a value of RETURN QUERY, whose column had no modifier to tell that from.
fn check_not_rounded(row: &[Value], returned: &Value) -> Result<()> {
    let Some(record) = returned.as_record() else {
        return Ok(());
    };
    for ((given, made), field) in row.iter().zip(&record.values).zip(record.fields()) {
        if field.ty.typmod() >= 0
            && !given.is_lazy()
            && given.as_record().is_none()
            && given != made
// The two may differ only in their collations.
 && (given.as_str().is_none() || given.as_str() != made.as_str())
        {
            let detail = format!(
                "A value does not fit the type {} of column \"{}\".",
                field.ty.full_name(),
                field.name
            );
            return Err(error!(
                DATATYPE_MISMATCH,
                "structure of query does not match function result type"
            )
            .with_detail(detail));
        }
    }
    Ok(())
}

/// RETURN QUERY converts nothing: a query's columns must have the types of the function's result.
fn check_returned_columns(columns: &[siding_query::OutputColumn], result: &Type) -> Result<()> {
    let wanted: Vec<&Type> = match (columns, result.fields()) {
        ([only], _)
            if result.is_record()
                && (only.ty.base().is(result.base()) || is_whole_row(&only.ty, result)) =>
        {
            return Ok(());
        }
        (_, Some(fields)) => fields.iter().map(|field| &field.ty).collect(),
        (_, None) if result.is_record() => return Ok(()),
        (_, None) => vec![result],
    };
    for (number, (column, wanted)) in (1..).zip(columns.iter().zip(wanted)) {
        // A modifier that is not known may well be the same.
        let modifiers = [column.ty.typmod(), wanted.typmod()];
        let has_other_modifier =
            modifiers[0] != modifiers[1] && modifiers.iter().all(|it| *it >= 0);
        if !column.ty.is(wanted) || has_other_modifier {
            let detail = format!(
                "Returned type {} does not match expected type {} in column {number}.",
                column.ty.full_name(),
                wanted.full_name()
            );
            return Err(error!(
                DATATYPE_MISMATCH,
                "structure of query does not match function result type"
            )
            .with_detail(detail));
        }
    }
    Ok(())
}

fn record_type(columns: &[siding_query::OutputColumn]) -> Type {
    Type::new_record(
        columns
            .iter()
            .map(|column| Field::new(&column.name, column.ty.clone()))
            .collect(),
    )
}

/// Whether a query's only column, as in `SELECT ROW(1, 2)`, is all of a result rather than its first field.
fn is_whole_row(column: &Type, result: &Type) -> bool {
    column.is(&Type::RECORD) && !result.is(&Type::RECORD)
}

/// A query's row as one value of a function's result type.
fn row_as(
    runner: &Runner,
    row: &[Value],
    columns: &[siding_query::OutputColumn],
    ty: &Type,
) -> Result<Value> {
    match (row, columns) {
        ([only], [column])
            if !ty.is_record()
                || column.ty.base().is(ty.base())
                || is_whole_row(&column.ty, ty) =>
        {
            convert(runner, only.clone(), &column.ty, ty)
        }
        _ if ty.is(&Type::RECORD) && ty.fields().is_none() => {
            Ok(Value::record(record_type(columns), row.to_vec()))
        }
        _ => make_record(runner, row, columns.iter().map(|column| &column.ty), ty),
    }
}

impl Runner {
    /// A user's function, as the binder knows functions.
    pub fn signature(&self, function: &Function) -> Result<siding_values::Function> {
        self.check_stack()?;
        let routine = &function.routine;
        let inputs: Vec<&Parameter> = routine
            .parameters
            .iter()
            .filter(|parameter| is_passed(routine, parameter))
            .collect();
        let outputs: Vec<&Parameter> = routine
            .parameters
            .iter()
            .filter(|parameter| is_output(parameter))
            .collect();
        let field = |(index, output): (usize, &&Parameter)| {
            Field::new(
                output
                    .name
                    .clone()
                    .unwrap_or_else(|| format!("column{}", index + 1)),
                self.current(&output.data_type),
            )
        };
        let result = match routine.returns.is(&Type::RECORD) && !outputs.is_empty() {
            true => Type::new_record(outputs.iter().enumerate().map(field).collect()),
            false => self.current(&routine.returns),
        };
        let (schema, types) = (
            self.schema_name(function.schema).unwrap_or_default(),
            inputs.iter().map(|input| self.current(&input.data_type)),
        );
        Ok(siding_values::Function {
            argument_names: inputs
                .iter()
                .map(|input| input.name.clone().unwrap_or_default())
                .collect(),
            defaults: self.defaults_of(function, &inputs)?,
            variadic: inputs
                .last()
                .is_some_and(|input| input.mode == ParameterMode::Variadic),
            returns_set: routine.returns_set,
            result_name: outputs
                .first()
                .filter(|_| outputs.len() == 1)
                .and_then(|output| output.name.clone()),
            volatility: routine.volatility,
            strict: routine.strict,
            body: match routine.aggregate {
                Some(_) => siding_values::Body::Aggregate(crate::aggregates::start),
                None => siding_values::Body::Host,
            },
            ..siding_values::Function::host(
                function.oid,
                &schema,
                &function.name,
                types.collect(),
                result,
            )
        })
    }

    /// A default may call an overload, as in `g(a text, b int DEFAULT g(2))`. The function itself is then one of the
    /// candidates, and is offered without its defaults, or binding them would never end.
    fn defaults_of(&self, function: &Function, inputs: &[&Parameter]) -> Result<Vec<Expr>> {
        if self.binding_defaults.borrow().contains(&function.oid) {
            return Ok(Vec::new());
        }
        let default = |input: &&Parameter| {
            let sql = input.default.as_ref()?;
            Some(self.default_of_parameter(sql, &self.current(&input.data_type)))
        };
        self.binding_defaults.borrow_mut().push(function.oid);
        let defaults = inputs.iter().filter_map(default).collect();
        self.binding_defaults.borrow_mut().pop();
        defaults
    }

    fn default_of_parameter(&self, sql: &str, ty: &Type) -> Result<Expr> {
        /// How many parts a default may gain from the defaults of the functions that it calls, which can double at each level.
        const GAINED_PARTS_MAX: usize = 1000;

        self.check_interrupt()?;
        let default = self.bind_default(&siding_syntax::parse_expression(sql)?, "", ty)?;
        if default.size() > GAINED_PARTS_MAX + 2 * sql.len() {
            bail!(
                STATEMENT_TOO_COMPLEX,
                "the default of a parameter is too complex"
            );
        }
        Ok(default)
    }

    /// A stored type as it is now: a table's row type changes with the table.
    pub fn current(&self, ty: &Type) -> Type {
        ty.definition()
            .and_then(|_| self.type_by_oid(ty.oid()))
            .unwrap_or_else(|| ty.clone())
    }

    fn routine_cache(&self) -> &RoutineCache {
        let cache = &self.session.routines;
        // Each plan keeps the schema that it was made for, and its function may be gone.
        let version = self.catalog().version();
        if cache.catalog_version.replace(version) != version {
            cache.bodies.take();
            cache.owned.take();
            cache.authors.take();
            cache.partitions.forget();
        }
        cache
    }

    /// Whether `function` is to run as [foreign code](crate::authors) for this call.
    fn is_foreign(&self, function: &Arc<Function>, call: &Call) -> Result<bool> {
        if self.runs_foreign_code.get() || call.function.is_in_stored_sql {
            return Ok(true);
        }
        if self.definer.borrow().is_some() {
            return Ok(!self.is_own_function(function)?);
        }
        let owned = &self.routine_cache().owned;
        if let Some((known, is_own)) = owned.borrow().get(&function.oid)
            && Arc::ptr_eq(known, function)
        {
            return Ok(!is_own);
        }
        let is_own = self.is_own_function(function)?;
        owned
            .borrow_mut()
            .insert(function.oid, (Arc::clone(function), is_own));
        Ok(!is_own)
    }

    /// Whether this node holds a scope that the author of this function or trigger has never held.
    pub fn has_narrower_author(&self, oid: Oid) -> Result<bool> {
        let mut authors = self.routine_cache().authors.borrow_mut();
        let scopes = match authors.entry(oid) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(place) => place.insert(self.transaction.scopes_of_author(oid)?),
        };
        Ok(*scopes != ScopeSet::Everything && self.transaction.holds_more_than(scopes))
    }

    fn body(&self, function: &Arc<Function>, trigger: Oid) -> Result<Rc<Body>> {
        let bodies = &self.routine_cache().bodies;
        let key = (function.oid, trigger, self.runs_foreign_code.get());
        if let Some((known, body)) = bodies.borrow().get(&key)
            && (Arc::ptr_eq(known, function) || known == function)
        {
            return Ok(Rc::clone(body));
        }
        let _memory = Budget::to_parse(&self.session, &function.routine.body)?;
        hidden_names::check(function)?;
        let body = Rc::new(match function.routine.language.as_str() {
            "sql" => Body::Sql(sql::Script::parse(function)?),
            _ => {
                let routine = &function.routine;
                let returns_value = !(routine.returns_set
                    || routine.returns.is(&Type::VOID)
                    || routine.parameters.iter().any(is_output));
                if routine.returns.is_polymorphic() {
                    refuse_result_variable(&routine.body)?;
                }
                let names = given_names(routine);
                Body::Procedural(parser::parse(
                    &routine.body,
                    &function.name,
                    &names,
                    returns_value,
                    self.on_ambiguity(),
                )?)
            }
        });
        bodies
            .borrow_mut()
            .insert(key, (Arc::clone(function), Rc::clone(&body)));
        Ok(body)
    }

    /// The rule for a body that has no `#variable_conflict` of its own.
    fn on_ambiguity(&self) -> OnAmbiguity {
        self.values()
            .get("plpgsql.variable_conflict")
            .and_then(parser::rule_named)
            .unwrap_or(OnAmbiguity::Fail)
    }

    /// For CREATE FUNCTION: finds what mistakes can be found without running the body.
    pub fn check_body(&self, function: &Arc<Function>) -> Result<()> {
        let checked = self.body(function, 0).and_then(|body| match &*body {
            Body::Sql(script) => {
                let mut signature = self.signature(function)?;
                signature.arguments = inputs_among(&function.routine, &signature.arguments);
                script.check(self, &signature)
            }
            Body::Procedural(_) => Ok(()),
        });
        checked.map_err(Error::without_position)
    }

    /// Runs users' code one level deeper, under the rights, volatility and settings of its routine if it has one.
    fn nested<T>(&self, function: Option<&Function>, run: impl FnOnce() -> Result<T>) -> Result<T> {
        match function.filter(|it| it.routine.security_definer) {
            Some(definer) => self.as_owner_of_function(definer, || self.deeper(function, run)),
            None => self.deeper(function, run),
        }
    }

    fn deeper<T>(&self, function: Option<&Function>, run: impl FnOnce() -> Result<T>) -> Result<T> {
        let routine = function.map(|it| &it.routine);
        self.check_stack()?;
        self.check_interrupt()?;
        self.has_queried.set(true);
        let settings = routine.map_or(&[][..], |routine| &routine.settings);
        let outer: Vec<Option<String>> = settings
            .iter()
            .map(|(name, _)| self.show(name).ok())
            .collect();
        settings
            .iter()
            .try_for_each(|(name, value)| self.set(name, Some(value), true))?;
        let lasting_before = self.lasting_values();
        let snapshot = self.current_snapshot.borrow().clone();
        let was_stable = self
            .in_stable_function
            .replace(routine.is_some_and(|routine| routine.volatility != Volatility::Volatile));
        let is_open =
            |it: &Routine| it.is_procedure && it.language == "plpgsql" && !it.security_definer;
        let was_atomic = self.is_atomic.get();
        self.is_atomic
            .set(was_atomic || !settings.is_empty() || !routine.is_none_or(is_open));
        self.depth.set(self.depth.get() + 1);
        let called = function
            .filter(|it| !it.routine.returns.is(&Type::TRIGGER))
            .map(|it| it.oid);
        // A body goes by the search path, even if a stored condition has called it.
        let run = || self.in_citext_mode(CitextMode::ByPath, run).0;
        let outcome = self.trace_call(called, || self.triggers.hiding_transition_tables(run));
        self.depth.set(self.depth.get() - 1);
        self.is_atomic.set(was_atomic);
        let is_stable = self.in_stable_function.replace(was_stable);
        // If the statement had no snapshot yet, it keeps the one that a stable function took for it.
        if snapshot.is_some() || !is_stable {
            self.current_snapshot.replace(snapshot);
        }
        let value = outcome.map_err(Error::without_position)?;
        for ((name, _), before) in settings.iter().zip(outer) {
            // A plain SET in the body outlasts the function's own SET clause.
            let lasting = self.lasting_values();
            let was_set = lasting.was_set_since(&lasting_before, name);
            self.set(
                name,
                if was_set {
                    lasting.get(name)
                } else {
                    before.as_deref()
                },
                true,
            )?;
        }
        Ok(value)
    }

    pub fn stored_function(&self, oid: Oid) -> Result<Arc<Function>> {
        self.catalog()
            .function(oid)
            .cloned()
            .ok_or_else(|| error!(UNDEFINED_FUNCTION, "function with OID {oid} does not exist"))
    }

    /// Runs a function that is not built in. One that returns a set gives it as an array.
    pub fn call_function(&self, call: &Call) -> Result<Value> {
        // A stored expression keeps only the signature of one of this crate's own functions.
        let own = [crate::functions::library(), crate::system::functions()]
            .into_iter()
            .find_map(|library| library.find(call.function));
        if let Some(siding_values::Body::Scalar(body)) = own.map(|function| function.body) {
            return body(call);
        }
        let function = self.stored_function(call.function.oid)?;
        self.check_may_call(function.oid)?;
        let is_foreign = self.is_foreign(&function, call)?;
        if is_foreign && !call.function.is_in_stored_sql {
            self.note_call(&function);
        }
        self.check_author_of(&function)?;
        let totals = &self.session.totals;
        let arguments = totals.arguments(function.oid, &slots_of_arguments(&function.routine));
        let run = || {
            totals.in_call(function.oid, arguments, || {
                self.call_routine(&function, call)
            })
        };
        self.foreign_if(is_foreign, run)
    }

    fn call_routine(&self, function: &Arc<Function>, call: &Call) -> Result<Value> {
        let routine = &function.routine;
        if routine.returns.is(&Type::TRIGGER) {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "trigger functions can only be called as triggers"
            );
        }
        let actual = |(index, ty): (usize, &Type)| {
            if ty.is_polymorphic() {
                call.ty(index).clone()
            } else if let Some(collation) = call.ty(index).collation() {
                ty.inheriting(collation)
            } else {
                ty.clone()
            }
        };
        let mut types = Vec::from_iter(call.function.arguments.iter().enumerate().map(actual));
        let mut values = std::borrow::Cow::Borrowed(call.values);
        // Such a body got its collations when it was created.
        if routine.bound_body.is_some() {
            for (index, declared) in call.function.arguments.iter().enumerate() {
                if types[index].collation() != declared.collation() {
                    values.to_mut()[index] =
                        recollate(self, values[index].clone(), &types[index], declared)?;
                    types[index] = declared.clone();
                }
            }
        }
        let wanted = Wanted {
            ty: call.result,
            set: routine.returns_set,
        };
        for argument in call.values {
            self.hold(argument, LARGE_VARIABLE_BYTES)?;
        }
        self.nested(Some(function), || match &*self.body(function, 0)? {
            Body::Sql(script) if routine.is_procedure => script.run(
                self,
                &inputs_among(routine, &types),
                &inputs_among(routine, &values),
                wanted,
            ),
            Body::Sql(script) => script.run(self, &types, &values, wanted),
            Body::Procedural(program) => {
                let mut frame = Frame::new(
                    self,
                    program,
                    super::ddl::with_arguments(&function.name, routine),
                    wanted,
                );
                let is_shared = |it: &_| {
                    let has_it =
                        |ty: &Type| ty.with_collation(Some(it)).collation() == ty.collation();
                    types.iter().all(has_it)
                };
                frame.collation = types
                    .iter()
                    .find_map(Type::collation)
                    .cloned()
                    .filter(is_shared);
                let mut arguments = call.values.iter().cloned().zip(types);
                let polymorphic = routine
                    .parameters
                    .iter()
                    .any(|output| is_output(output) && output.data_type.is_polymorphic());
                if polymorphic && routine.returns.is(&Type::RECORD) {
                    return Err(Error::unsupported(
                        "a polymorphic parameter among several outputs",
                    ));
                }
                for (slot, parameter) in routine.parameters.iter().enumerate() {
                    let declared = if parameter.data_type.is_polymorphic() {
                        call.result.clone()
                    } else {
                        self.current(&parameter.data_type)
                    };
                    let passed = is_passed(routine, parameter)
                        .then(|| arguments.next())
                        .flatten()
                        .map(|(value, ty)| {
                            if is_input(parameter) {
                                (value, ty)
                            } else {
                                (Value::Null, ty)
                            }
                        });
                    frame.give(
                        slot,
                        passed.unwrap_or((Value::Null, declared)),
                        is_output(parameter),
                    );
                    frame.inherit_collation(slot)?;
                }
                self.session
                    .secrets
                    .borrow_mut()
                    .assign_arguments(routine.parameters.len());
                frame.run()?.loaded(self)
            }
        })
    }

    /// CALL. Its result is one row of the output parameters, if there are any.
    pub fn call_procedure(&self, call: &ast::Call, inputs: Inputs) -> Result<Results> {
        self.binding_call.set(true);
        let plan = self.plan(&call_as_query(call), inputs);
        self.binding_call.set(false);
        let (plan, catalog) = (plan?, self.catalog());
        let mut routines = plan
            .dependencies()
            .into_iter()
            .filter_map(|oid| catalog.function(oid));
        if !routines.any(|function| function.routine.is_procedure) {
            bail!(WRONG_OBJECT_TYPE, "{} is not a procedure", call.name.name);
        }
        let columns = plan.columns().unwrap_or_default().to_vec();
        let rows = self
            .start_plan(plan, inputs.values)?
            .rest(self, &mut Budget::new(self))?;
        let has_outputs = !columns.iter().all(|column| column.ty.is(&Type::VOID));
        Ok(if has_outputs {
            Results::listed(columns, rows, "CALL")
        } else {
            Results::done("CALL")
        })
    }

    /// DO.
    pub fn run_block(&self, language: Option<&str>, body: &str) -> Result<()> {
        if let Some(language) = language.filter(|language| *language != "plpgsql") {
            check_language(language)?;
            bail!(
                FEATURE_NOT_SUPPORTED,
                "language \"{language}\" does not support inline code execution"
            );
        }
        // A block can run blocks, and each is parsed for itself.
        let _program_memory = Budget::to_parse(&self.session, body)?;
        let program = parser::parse(body, "inline_code_block", &[], false, self.on_ambiguity())?;
        let wanted = Wanted {
            ty: &Type::VOID,
            set: false,
        };
        self.apart_from_earlier_calls(|| {
            let run = || Frame::new(self, &program, "inline_code_block".to_owned(), wanted).run();
            let totals = &self.session.totals;
            self.nested(None, || {
                totals.in_call(0, Default::default(), run).map(drop)
            })
        })
    }
}

/// Fails if a body uses `$0`, which in PostgreSQL is a variable of a polymorphic function's result type.
fn refuse_result_variable(body: &str) -> Result<()> {
    let name = tokens::Kind::Word("$0".to_owned());
    if tokens::tokenise(body)?.iter().any(|it| it.kind == name) {
        return Err(Error::unsupported("the variable $0")
            .with_hint("Declare one with a parameter's type, as in \"result $1%TYPE\", or use an OUT parameter."));
    }
    Ok(())
}

/// The names of each variable that a function's caller supplies.
fn given_names(routine: &Routine) -> Vec<Vec<String>> {
    if routine.returns.is(&Type::TRIGGER) {
        return trigger::VARIABLES.map(|name| vec![name.to_owned()]).into();
    }
    let names = |(index, parameter): (usize, &Parameter)| {
        [format!("${}", index + 1)]
            .into_iter()
            .chain(parameter.name.clone())
            .collect()
    };
    routine.parameters.iter().enumerate().map(names).collect()
}
