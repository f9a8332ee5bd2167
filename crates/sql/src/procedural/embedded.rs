//! The SQL inside PL/pgSQL: evaluating expressions, running statements, and assigning what they give to variables.

use std::sync::Arc;

use siding_query::{Command, OutputColumn};
use siding_syntax::ast;
use siding_values::{Coercion, Error, Expr, Result, Subscript, Type, Value, bail, error};

use super::interpreter::Frame;
use super::program::{DeclaredType, Into, Part, Slot, Source, Sql, Target};
use super::{convert, recollate, record_type, with_fields};
use crate::memory::{Budget, LARGE_VARIABLE_BYTES};
use crate::statement::{Inputs, PlanCache, Results};

impl Sql {
    /// The expression, if that is all that the statement selects.
    fn expression(&self) -> Option<&ast::Expr> {
        let ast::Statement::Data(ast::DataStatement::Query(query)) = &self.statement else {
            return None;
        };
        let ast::QueryBody::Select(select) = &query.body else {
            return None;
        };
        let plain = select.from.is_empty()
            && select.filter.is_none()
            && select.having.is_none()
            && select.group_by.is_empty()
            && query.limit.is_none()
            && query.offset.is_none();
        select
            .targets
            .first()
            .map(|target| &target.expr)
            .filter(|_| plain && select.targets.len() == 1)
    }
}

impl Frame<'_> {
    pub fn inputs<'a>(&'a self, sql: &'a Sql) -> Inputs<'a> {
        // Slots are handed out in the order of the text, so later ones cannot matter, and must not spoil the plan.
        let visible = sql
            .names
            .iter()
            .map(|variable| variable.index + 1)
            .max()
            .unwrap_or(0);
        Inputs {
            used: None,
            cache: &sql.plan,
            types: &self.types[..visible],
            values: &self.values[..visible],
            variables: &sql.names,
            on_ambiguity: self.program.on_ambiguity,
        }
    }

    pub fn evaluate(&self, sql: &Sql) -> Result<(Value, Type)> {
        let (value, ty) = self.evaluate_lazily(sql)?;
        Ok((value.loaded(self.runner)?, ty))
    }

    /// The same for a value that is only passed on, as `NEW` is by `RETURN NEW`.
    pub fn evaluate_lazily(&self, sql: &Sql) -> Result<(Value, Type)> {
        if let Some(expr) = sql.expression() {
            // Most expressions need no snapshot. If a stable function asks for one, it must show all writes so far.
            self.runner.forget_snapshot();
            return self.runner.evaluate_lazily(expr, None, self.inputs(sql));
        }
        let mut results = self.runner.execute(&sql.statement, self.inputs(sql))?;
        let Some([OutputColumn { ty, .. }]) = results.columns() else {
            bail!(SYNTAX_ERROR, "query must return one column")
        };
        let ty = ty.clone();
        let value = results.next(self.runner)?.map(|row| row[0].clone());
        if results.next(self.runner)?.is_some() {
            bail!(CARDINALITY_VIOLATION, "query returned more than one row");
        }
        Ok((value.unwrap_or_default(), ty))
    }

    pub fn evaluate_as(&self, sql: &Sql, wanted: &Type) -> Result<Value> {
        let (value, ty) = self.evaluate(sql)?;
        convert(self.runner, value, &ty, wanted)
    }

    pub fn holds(&self, condition: &Sql) -> Result<bool> {
        Ok(self.evaluate_as(condition, &Type::BOOL)?.is_true())
    }

    pub fn assign(&mut self, target: &Target, value: (Value, Type)) -> Result<()> {
        self.assign_output(target, value, None)
    }

    /// The same for a value that is known to be one `output` of a query.
    fn assign_output(
        &mut self,
        target: &Target,
        (value, ty): (Value, Type),
        output: Option<usize>,
    ) -> Result<()> {
        let (slot, variable) = (target.slot, &self.program.variables[target.slot]);
        let field = target
            .field
            .as_ref()
            .map(|_| self.field(target))
            .transpose()?;
        let position = field.as_ref().map(|(position, _)| *position);
        self.runner.session.secrets.borrow_mut().assign(slot);
        let value = with_fields(self.runner, value, &ty)?;
        if let Some((position, wanted)) = field {
            let value = convert(self.runner, value, &ty, &wanted)?;
            self.runner.hold(&value, LARGE_VARIABLE_BYTES)?;
            if self.values[slot].is_null() {
                let count = self.types[slot].fields().map_or(0, <[_]>::len);
                self.values[slot] =
                    Value::record(self.types[slot].clone(), vec![Value::Null; count]);
            }
            if let Value::Record(record) = &mut self.values[slot] {
                Arc::make_mut(record).values[position] = value;
            }
            if self.types[slot].as_domain().is_some() {
                let ty = &self.types[slot];
                self.values[slot]
                    .clone()
                    .cast(ty.base(), ty, Coercion::Assignment, self.runner)?;
            }
        } else if matches!(variable.declared_type, DeclaredType::Record) {
            match &value {
                Value::Record(record) => self.types[slot] = record.ty.clone(),
                Value::Null => {}
                _ => bail!(
                    DATATYPE_MISMATCH,
                    "cannot assign non-composite value to a record variable"
                ),
            }
            self.runner.hold(&value, LARGE_VARIABLE_BYTES)?;
            self.values[slot] = value;
        } else if value.is_null() && variable.not_null {
            bail!(
                NULL_VALUE_NOT_ALLOWED,
                "null value cannot be assigned to variable \"{}\" declared NOT NULL",
                variable.name
            );
        } else {
            let mut value = convert(self.runner, value, &ty, &self.types[slot])?;
            // A variable of its own is there to be used, perhaps in a loop.
            if let Value::Large(large) = &value {
                value = large.load(self.runner)?;
            }
            self.runner.hold(&value, LARGE_VARIABLE_BYTES)?;
            self.values[slot] = value;
        }
        self.runner.session.totals.assign(slot, position, output);
        Ok(())
    }

    /// The position and type of the field that a target names.
    fn field(&self, target: &Target) -> Result<(usize, Type)> {
        let (record, name) = (
            &self.program.variables[target.slot].name,
            target.field.as_deref().unwrap_or_default(),
        );
        let fields = self.types[target.slot].fields();
        let fields = fields.ok_or_else(|| {
            error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "record \"{record}\" is not assigned yet"
            )
        })?;
        match fields.iter().position(|field| field.name == name) {
            Some(position) => Ok((position, fields[position].ty.clone())),
            None => bail!(
                UNDEFINED_COLUMN,
                "record \"{record}\" has no field \"{name}\""
            ),
        }
    }

    /// `variable.field[index] := value`, to any depth.
    pub fn assign_part(&mut self, slot: Slot, path: &[Part], value: &Sql) -> Result<()> {
        let (field, path) = match path {
            [Part::Field(name), rest @ ..] => (Some(name.clone()), rest),
            _ => (None, path),
        };
        let target = Target { slot, field };
        if path.is_empty() {
            return self.assign(&target, self.evaluate_lazily(value)?);
        }
        let mut whole = Expr::constant(
            self.values[slot].load(self.runner)?,
            self.types[slot].clone(),
        );
        if let Some(field) = &target.field {
            whole = whole.field(field)?;
        }
        let ty = whole.ty.clone();
        let (value, runner) = (self.replaced(whole, path, value)?, self.runner);
        let assign = || self.assign(&target, (value, ty));
        runner.session.totals.keeping_variables(assign)
    }

    /// A value with the part at the end of a path replaced.
    fn replaced(&self, whole: Expr, path: &[Part], value: &Sql) -> Result<Value> {
        self.runner.check_stack()?;
        let Some((part, deeper)) = path.split_first() else {
            return self.evaluate_as(value, &whole.ty);
        };
        match part {
            Part::Field(name) => {
                let new = self.replaced(whole.clone().field(name)?, deeper, value)?;
                let old = whole.eval(&[], self.runner)?;
                let field = |(index, field): (usize, &siding_values::Field)| match old.as_record() {
                    _ if field.name == *name => new.clone(),
                    record => record
                        .and_then(|record| record.values.get(index))
                        .cloned()
                        .unwrap_or_default(),
                };
                let values = whole
                    .ty
                    .fields()
                    .unwrap_or_default()
                    .iter()
                    .enumerate()
                    .map(field)
                    .collect();
                convert(
                    self.runner,
                    Value::record(whole.ty.base().clone(), values),
                    whole.ty.base(),
                    &whole.ty,
                )
            }
            Part::Subscripts(indices) => {
                let index = |sql| {
                    self.evaluate(sql)
                        .map(|(value, ty)| Subscript::Index(Expr::constant(value, ty)))
                };
                let subscripts = indices.iter().map(index).collect::<Result<Vec<_>>>()?;
                let old = whole.clone().subscript(subscripts.clone(), self.runner)?;
                let new = Expr::constant(self.replaced(old.clone(), deeper, value)?, old.ty);
                whole
                    .assign_subscript(subscripts, new, self.runner)?
                    .eval(&[], self.runner)
            }
        }
    }

    /// Assigns a value to one target, or its fields to several.
    pub fn assign_spread(&mut self, targets: &[Target], (value, ty): (Value, Type)) -> Result<()> {
        let record = value.as_record();
        match targets {
            [only] => self.assign(only, (value, ty)),
            _ if !ty.is_record() => bail!(
                DATATYPE_MISMATCH,
                "cannot assign non-composite value to a row variable"
            ),
            _ => {
                let column = |field: &siding_values::Field| OutputColumn {
                    name: field.name.clone(),
                    ty: field.ty.clone(),
                    origin: None,
                };
                let columns: Vec<_> = record
                    .iter()
                    .flat_map(|record| record.fields())
                    .map(column)
                    .collect();
                self.assign_row(targets, record.map(|record| &record.values[..]), &columns)
            }
        }
    }

    /// Assigns a row to one variable that takes all of it, or else column by column. What is missing is NULL.
    pub fn assign_row(
        &mut self,
        targets: &[Target],
        row: Option<&[Value]>,
        columns: &[OutputColumn],
    ) -> Result<()> {
        let at = |index: usize| {
            let value = row
                .and_then(|row| row.get(index))
                .cloned()
                .unwrap_or_default();
            (
                value,
                columns
                    .get(index)
                    .map_or(Type::TEXT, |column| column.ty.clone()),
            )
        };
        let &[Target { slot, field: None }] = targets else {
            return targets.iter().enumerate().try_for_each(|(index, target)| {
                self.assign_output(target, at(index), Some(index))
            });
        };
        let ty = match self.program.variables[slot].declared_type {
            DeclaredType::Record => record_type(columns),
            _ => self.types[slot].clone(),
        };
        let Some(fields) = ty.fields() else {
            return self.assign_output(&targets[0], at(0), Some(0));
        };
        let field = |(index, field): (usize, &siding_values::Field)| {
            let (value, from) = at(index);
            convert(self.runner, value, &from, &field.ty)
        };
        let values = fields
            .iter()
            .enumerate()
            .map(field)
            .collect::<Result<_>>()?;
        let record = super::checked_record(self.runner, values, &ty)?;
        self.runner.hold(&record, LARGE_VARIABLE_BYTES)?;
        self.runner.session.secrets.borrow_mut().assign(slot);
        for position in (0..fields.len()).map(Some) {
            self.runner.session.totals.assign(slot, position, position);
        }
        self.give(slot, (record, ty), false);
        Ok(())
    }

    /// Does something with the statement that a source stands for. EXECUTE may give several: all but the last are run.
    pub fn with_statement<T>(
        &mut self,
        source: &Source,
        work: impl FnOnce(&ast::Statement, Inputs) -> Result<T>,
    ) -> Result<T> {
        let sql = match source {
            Source::Written(sql) => sql,
            Source::Cursor { cursor, arguments } => self.cursor_query(*cursor, arguments)?,
            Source::Dynamic { text, arguments } => {
                let text = self.evaluate_as(text, &Type::TEXT)?;
                let text = text.as_str().ok_or_else(|| {
                    error!(
                        NULL_VALUE_NOT_ALLOWED,
                        "query string argument of EXECUTE is null"
                    )
                })?;
                let secrets = &self.runner.session.secrets;
                let secrecy_of_text = secrets.borrow().latest();
                let totals = &self.runner.session.totals;
                let (totals_in_text, mut totals_in_arguments) = (totals.latest(), Vec::new());
                let arguments = arguments.iter().map(|argument| {
                    // A parameter has the collation of its type, and not that of its expression.
                    let (value, ty) = self.evaluate(argument)?;
                    totals_in_arguments.push(totals.latest());
                    let own = match ty.definition() {
                        Some(_) if ty.collation().is_some() => self.runner.current(&ty),
                        _ => ty.with_collation(None),
                    };
                    Ok((recollate(self.runner, value, &ty, &own)?, own))
                });
                let (values, types): (Vec<Value>, Vec<Type>) = arguments.collect::<Result<_>>()?;
                secrets.borrow_mut().execute(secrecy_of_text);
                totals.execute(totals_in_text, totals_in_arguments);
                // Each byte of a statement takes about as long to parse and plan as a step takes.
                self.runner.take_steps(100 + text.len() as u64)?;
                // The statement goes on running after this returns.
                self.dynamic_memory = None;
                self.dynamic_memory = Some(Budget::to_parse(&self.runner.session, text)?);
                let mut statements = siding_syntax::parse(text)?;
                for statement in statements.iter().flat_map(|it| &it.statement) {
                    self.runner.trace_dynamic_statement(statement)?;
                }
                let last = statements
                    .pop()
                    .ok_or_else(|| Error::unsupported("EXECUTE of an empty string"))?;
                let runner = self.runner;
                return runner.foreign_if(runner.has_called_foreign_code.get(), || {
                    for parsed in statements {
                        runner
                            .execute(
                                &parsed.statement?,
                                Inputs::new(&PlanCache::default(), &types, &values),
                            )?
                            .finish(runner)?;
                    }
                    work(
                        &last.statement?,
                        Inputs::new(&PlanCache::default(), &types, &values),
                    )
                });
            }
        };
        work(&sql.statement, self.inputs(sql))
    }

    pub fn start(&mut self, source: &Source) -> Result<Results> {
        let runner = self.runner;
        self.with_statement(source, |statement, inputs| {
            runner.execute(statement, inputs)
        })
    }

    pub fn perform(&mut self, query: &Sql) -> Result<()> {
        self.row_count = self
            .runner
            .execute(&query.statement, self.inputs(query))?
            .finish(self.runner)?;
        self.set_found(self.row_count > 0);
        Ok(())
    }

    pub fn run_statement(&mut self, source: &Source, into: Option<&Into>) -> Result<()> {
        let Source::Written(sql) = source else {
            let mut results = self.start(source)?;
            self.row_count = self.consume(&mut results, into, false)?;
            // Unlike a written query, one that EXECUTE is given runs to its end whatever INTO takes from it.
            if into.is_some() {
                self.row_count = results.finish(self.runner)?;
            }
            return Ok(());
        };
        let mut run = || {
            let mut results = self.start(source)?;
            if let ast::Statement::Call(call) = &sql.statement {
                return self.take_outputs(call, sql, &mut results);
            } else if into.is_none() && results.columns().is_some() {
                return Err(
                    error!(SYNTAX_ERROR, "query has no destination for result data").with_hint(
                        "If you want to discard the results of a SELECT, use PERFORM instead.",
                    ),
                );
            }
            let writes = matches!(&results, Results::Running { plan, .. } if plan.command() != Command::Select);
            self.row_count = self.consume(&mut results, into, writes)?;
            if matches!(sql.statement, ast::Statement::Data(_)) {
                self.set_found(self.row_count > 0);
            }
            Ok(())
        };
        run().map_err(|error| error.with_context(format!("SQL statement \"{}\"", sql.text.trim())))
    }

    /// Runs a statement, into its targets if it has any, and counts its rows.
    fn consume(
        &mut self,
        results: &mut Results,
        into: Option<&Into>,
        at_most_one: bool,
    ) -> Result<u64> {
        let Some(into) = into else {
            return results.finish(self.runner);
        };
        let columns = results
            .columns()
            .ok_or_else(|| {
                error!(
                    SYNTAX_ERROR,
                    "INTO used with a command that cannot return data"
                )
            })?
            .to_vec();
        let row = results.next(self.runner)?.map(<[Value]>::to_vec);
        if row.is_none() && into.strict {
            bail!(NO_DATA_FOUND, "query returned no rows");
        } else if row.is_some()
            && (into.strict || at_most_one)
            && results.next(self.runner)?.is_some()
        {
            bail!(TOO_MANY_ROWS, "query returned more than one row");
        }
        self.assign_row(&into.targets, row.as_deref(), &columns)?;
        Ok(row.is_some().into())
    }

    /// After CALL, gives the procedure's outputs to the variables that were passed for them.
    fn take_outputs(&mut self, call: &ast::Call, sql: &Sql, results: &mut Results) -> Result<()> {
        let Some((row, columns)) = results.next_with_columns(self.runner)? else {
            return Ok(());
        };
        self.runner.binding_call.set(true);
        let candidates = self.runner.functions_named(&call.name);
        self.runner.binding_call.set(false);
        let candidates = candidates?;
        for (value, column) in row.iter().zip(columns) {
            let position = candidates.iter().find_map(|candidate| {
                candidate
                    .argument_names
                    .iter()
                    .position(|name| *name == column.name)
            });
            let named = call
                .named_arguments
                .iter()
                .find(|(name, _)| *name == column.name)
                .map(|(_, argument)| argument);
            let variable =
                match named.or(position.and_then(|position| call.arguments.get(position))) {
                    Some(ast::Expr::Column(path, _)) => super::program::find(&sql.names, path),
                    Some(ast::Expr::Parameter(number, _)) => Some((*number as usize - 1, &[][..])),
                    _ => None,
                };
            let Some((slot, fields)) = variable else {
                bail!(
                    SYNTAX_ERROR,
                    "procedure parameter \"{}\" is an output parameter but its argument is not writable",
                    column.name
                );
            };
            self.assign(
                &Target {
                    slot,
                    field: fields.first().cloned(),
                },
                (value.clone(), column.ty.clone()),
            )?;
        }
        Ok(())
    }
}
