//! Functions written in SQL: a list of statements, of which the last gives the result.

use std::cell::RefCell;
use std::rc::Rc;

use siding_query::{OutputColumn, Parameters, Variable};
use siding_syntax::ast;
use siding_tables::Oid;
use siding_tables::catalog::{Function, Routine};
use siding_values::{Coercion, Result, Settings, Type, Value, can_coerce, error};

use super::{Wanted, is_input, row_as};
use crate::memory::Budget;
use crate::runner::Runner;
use crate::session::templates::may_be_fleeting;
use crate::statement::{Inputs, PlanCache};

/// A parsed body.
pub struct Script {
    name: String,
    statements: Vec<(ast::Statement, PlanCache)>,
    variables: Vec<Variable>,
    used: Option<Vec<Oid>>,
    /// Whether it may have a literal such as `'today'`.
    is_fleeting: bool,
    /// What its plans were bound under.
    reading: RefCell<Option<Reading>>,
}

/// What the literals of a body mean depends on this. PostgreSQL reads them anew for each statement that calls it.
#[derive(PartialEq)]
struct Reading {
    formats: Rc<Settings>,
    /// The starts of the transaction and of the statement, if they matter.
    clock: Option<(i64, i64)>,
}

fn variables(name: &str, routine: &Routine) -> Vec<Variable> {
    let inputs = routine
        .parameters
        .iter()
        .filter(|parameter| is_input(parameter))
        .enumerate();
    let variable = |known_as: String, index: usize| Variable {
        label: Some(name.to_owned()),
        name: known_as,
        index,
    };
    let (mut numbers, mut names) = (Vec::new(), Vec::new());
    for (index, input) in inputs {
        let number = format!("${}", index + 1);
        numbers.push(variable(number, index));
        names.extend(input.name.clone().map(|it| variable(it, index)));
    }
    // A parameter that is called "$2" hides the second one's number.
    [numbers, names].concat()
}

fn used(routine: &Routine) -> Option<Vec<Oid>> {
    routine
        .bound_body
        .as_ref()
        .map(|body| body.depends_on.clone())
}

impl Runner {
    /// What the statements of a function in SQL are bound with, unless it is polymorphic.
    pub fn body_parameters(&self, name: &str, routine: &Routine) -> Parameters {
        let inputs = routine
            .parameters
            .iter()
            .filter(|parameter| is_input(parameter));
        let types = inputs.map(|input| self.current(&input.data_type)).collect();
        Parameters {
            types,
            variables: variables(name, routine),
            used: used(routine),
            ..Parameters::default()
        }
    }
}

impl Script {
    pub fn parse(function: &Function) -> Result<Self> {
        let routine = &function.routine;
        if routine.returns.is(&Type::TRIGGER) {
            return Err(error!(
                INVALID_FUNCTION_DEFINITION,
                "SQL functions cannot return type trigger"
            ));
        }
        let parsed = siding_syntax::parse(&routine.body)?.into_iter();
        let statements = parsed
            .map(|parsed| Ok((parsed.statement?, PlanCache::default())))
            .collect::<Result<_>>()?;
        Ok(Self {
            name: function.name.clone(),
            statements,
            variables: variables(&function.name, routine),
            used: used(routine),
            is_fleeting: may_be_fleeting(&routine.body),
            reading: RefCell::default(),
        })
    }

    fn forget_stale_plans(&self, runner: &Runner) {
        let clock = self.is_fleeting.then(|| runner.clock());
        let now = Some(Reading {
            formats: Rc::clone(&runner.values().formats),
            clock,
        });
        if *self.reading.borrow() != now {
            self.statements.iter().for_each(|(_, cache)| cache.clear());
            self.reading.replace(now);
        }
    }

    fn inputs<'a>(
        &'a self,
        cache: &'a PlanCache,
        types: &'a [Type],
        values: &'a [Value],
    ) -> Inputs<'a> {
        Inputs {
            variables: &self.variables,
            used: self.used.as_deref(),
            ..Inputs::new(cache, types, values)
        }
    }

    /// Binds the statements, unless that depends on the types of a call or on DDL among them.
    pub fn check(&self, runner: &Runner, signature: &siding_values::Function) -> Result<()> {
        self.forget_stale_plans(runner);
        let mut columns = None;
        for (statement, cache) in &self.statements {
            let ast::Statement::Data(statement) = statement else {
                return Ok(());
            };
            if signature.arguments.iter().any(Type::is_polymorphic) {
                return Ok(());
            }
            columns = runner
                .plan(statement, self.inputs(cache, &signature.arguments, &[]))?
                .columns()
                .map(<[_]>::to_vec);
        }
        check_result(columns.as_deref(), &signature.result)
    }

    pub fn run(
        &self,
        runner: &Runner,
        types: &[Type],
        values: &[Value],
        wanted: Wanted,
    ) -> Result<Value> {
        let mut rows = Vec::new();
        for (index, (statement, cache)) in self.statements.iter().enumerate() {
            let gives_result = index + 1 == self.statements.len() && !wanted.ty.is(&Type::VOID);
            let mut run = || {
                self.forget_stale_plans(runner);
                let mut results = runner.execute(statement, self.inputs(cache, types, values))?;
                if !gives_result {
                    return results.finish(runner).map(drop);
                }
                check_result(results.columns(), wanted.ty)?;
                let mut budget = Budget::new(runner);
                while let Some((row, columns)) = results.next_with_columns(runner)? {
                    budget.spend(row)?;
                    rows.push(row_as(runner, row, columns, wanted.ty)?);
                    if !wanted.set {
                        break;
                    }
                }
                Ok(())
            };
            run().map_err(|error| {
                error.with_context(format!(
                    "SQL function \"{}\" statement {}",
                    self.name,
                    index + 1
                ))
            })?;
        }
        Ok(if wanted.set {
            Value::array(rows)
        } else {
            rows.pop().unwrap_or_default().loaded(runner)?
        })
    }
}

fn check_result(columns: Option<&[OutputColumn]>, result: &Type) -> Result<()> {
    let fits = |column: &OutputColumn, ty: &Type| can_coerce(&column.ty, ty, Coercion::Assignment);
    let good = match (columns, result.fields()) {
        _ if result.is(&Type::VOID) => true,
        (None, _) => false,
        (Some([only]), _) if fits(only, result) => true,
        (Some(columns), Some(fields)) => {
            columns.len() == fields.len()
                && columns
                    .iter()
                    .zip(fields)
                    .all(|(column, field)| fits(column, &field.ty))
        }
        (Some(_), None) => result.is(&Type::RECORD),
    };
    if good {
        Ok(())
    } else {
        let detail = match columns {
            None => "Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING."
                .to_owned(),
            Some([only]) => format!("Actual return type is {}.", only.ty),
            Some(columns) => format!("Final statement returns {} columns.", columns.len()),
        };
        let error = error!(
            INVALID_FUNCTION_DEFINITION,
            "return type mismatch in function declared to return {result}"
        );
        Err(error.with_detail(detail))
    }
}
