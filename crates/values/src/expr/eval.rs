//! Evaluation, by walking the tree. Columns and constants, which most operands are, are borrowed and not cloned.

use std::borrow::Cow;
use std::cmp::Ordering;

use super::{Comparison, Expr, ExprKind, LONG_LIST, Test, subscript};

use crate::{
    Array, Body, Call, Context, Error, Function, Record, Result, Rows, Type, Value, bail, cast, oid,
};

impl Expr {
    /// The value of the expression for one row. It is never [lazy](Value::is_lazy).
    pub fn eval(&self, row: &[Value], context: &dyn Context) -> Result<Value> {
        use ExprKind::*;
        match &self.kind {
            Constant(_) | Column(_) => self.borrow(row, context).map(Cow::into_owned),
            Parameter(index) => context.parameter(*index)?.loaded(context),
            Outer { depth, column } => context.outer(*depth, *column)?.loaded(context),
            Relabel(operand) => operand.eval(row, context),
            Cast { operand, explicit } => cast::convert(
                operand.eval(row, context)?,
                &operand.ty,
                &self.ty,
                *explicit,
                context,
            )
            .and_then(|value| noted(value, context)),
            Call {
                function,
                arguments,
            } => match &arguments[..] {
                [only] => {
                    let mut value = only.eval_lazily(row, context)?;
                    if value.is_lazy() {
                        if let Some(length) = length_without_bytes(function, &value) {
                            return Ok(length.into());
                        }
                        value = value.load(context)?;
                    }
                    self.invoke(function, arguments, &[value], context)
                }
                [left, right] => self.invoke(
                    function,
                    arguments,
                    &[left.eval(row, context)?, right.eval(row, context)?],
                    context,
                ),
                _ => self.invoke(
                    function,
                    arguments,
                    &eval_all(arguments, row, context)?,
                    context,
                ),
            },
            Compare { .. }
            | And(_)
            | Or(_)
            | Not(_)
            | Is { .. }
            | Distinct { .. }
            | InList { .. }
            | RowOrder { .. }
            | Quantified { .. } => self.truth(row, context).map(Value::from),
            _ => self.eval_uncommon(row, context),
        }
    }

    /// The same, but a large value that the expression only passes on is not loaded.
    #[inline(always)]
    pub fn eval_lazily(&self, row: &[Value], context: &dyn Context) -> Result<Value> {
        use ExprKind::*;
        match &self.kind {
            Column(column) if *column < row.len() => Ok(row[*column].clone()),
            Parameter(index) => context.parameter(*index),
            Relabel(_) | Field { .. } | Case { .. } | Coalesce(_) | Attempt { .. } => {
                self.choose(row, context)
            }
            _ => self.eval(row, context),
        }
    }

    /// Evaluates, lazily, an expression whose value is one of its operands or a part of one.
    #[inline(never)]
    fn choose(&self, row: &[Value], context: &dyn Context) -> Result<Value> {
        match &self.kind {
            ExprKind::Relabel(operand) => operand.eval_lazily(row, context),
            ExprKind::Attempt {
                operand,
                runs_statements,
                keeps_error: true,
            } => operand.eval_or_keep_error(*runs_statements, row, context),
            ExprKind::Attempt {
                operand,
                runs_statements,
                keeps_error: false,
            } => {
                let work = || operand.eval_lazily(row, context);
                let outcome = match runs_statements {
                    true => context.undoing_on_error(&work),
                    false => work(),
                };
                match outcome {
                    Err(error) if !ends_the_statement(&error) => Ok(Value::Null),
                    outcome => outcome,
                }
            }
            ExprKind::Field { record, index } => {
                let is_certain = record.ty.fields().is_some();
                let mut record = record.borrow_lazily(row, context)?;
                if let Value::Large(large) = &*record {
                    record = Cow::Owned(large.load(context)?);
                }
                if !is_certain && let Some(record) = record.as_record() {
                    check_field(record, *index, &self.ty)?;
                }
                let field = record.as_record().and_then(|it| it.values.get(*index));
                Ok(field.cloned().unwrap_or_default())
            }
            ExprKind::Case {
                branches,
                otherwise,
            } => {
                for (condition, result) in branches {
                    if condition.test(row, context)? {
                        return result.eval_lazily(row, context);
                    }
                }
                otherwise.eval_lazily(row, context)
            }
            ExprKind::Coalesce(items) => {
                for item in items {
                    let value = item.eval_lazily(row, context)?;
                    if !value.is_null() {
                        return Ok(value);
                    }
                }
                Ok(Value::Null)
            }
            _ => self.eval(row, context),
        }
    }

    /// The value, or one that stands for its error. See [`ExprKind::Attempt`].
    fn eval_or_keep_error(
        &self,
        runs_statements: bool,
        row: &[Value],
        context: &dyn Context,
    ) -> Result<Value> {
        let failure = std::cell::Cell::new(None);
        let work = || {
            self.eval_lazily(row, context)
                .inspect_err(|error| failure.set(Some(error.clone())))
        };
        let outcome = match runs_statements {
            true => context.undoing_on_error(&work),
            false => work(),
        };
        match (outcome, failure.take()) {
            (Ok(value), _) => Ok(value),
            (Err(error), _) if ends_the_statement(&error) => Err(error),
            (Err(_), Some(error)) if !ends_the_statement(&error) => {
                Ok(crate::LargeValue::failed(error, self.ty.clone()).into())
            }
            // The attempt was refused, or stopped before an effect.
            (Err(_), _) => self.eval_lazily(row, context),
        }
    }

    /// Whether the expression's value can depend on more of this column's than its length and
    /// whether it is NULL.
    pub fn needs_bytes_of(&self, column: usize) -> bool {
        let (mut uses, mut harmless) = (0, 0);
        self.any(&mut |node| {
            uses += usize::from(node.kind == ExprKind::Column(column));
            let operand = match &node.kind {
                ExprKind::Is { operand, .. } if !operand.ty.is_record() => &**operand,
                ExprKind::Call {
                    function,
                    arguments,
                } if units_per_byte(function).is_some() => &arguments[0],
                _ => return false,
            };
            harmless += usize::from(operand.peel().kind == ExprKind::Column(column));
            false
        });
        uses > harmless
    }

    /// Sets `value` as [`Self::eval_lazily`] would. For a column, this is much quicker.
    #[inline(always)]
    pub fn eval_into(&self, value: &mut Value, row: &[Value], context: &dyn Context) -> Result<()> {
        match self.kind {
            ExprKind::Column(column) if column < row.len() => value.set_to(&row[column]),
            _ => value.set(self.eval_lazily(row, context)?),
        }
        Ok(())
    }

    /// Whether a condition is true, and so neither false nor NULL.
    #[inline]
    pub fn test(&self, row: &[Value], context: &dyn Context) -> Result<bool> {
        if let ExprKind::Compare {
            comparison,
            left,
            right,
        } = &self.kind
            && let Some(left) = left.lend(row, context)
            && let Some(right) = right.lend(row, context)
        {
            return Ok(compare(left, right)?.is_some_and(|ordering| comparison.holds(ordering)));
        }
        Ok(self.truth(row, context)? == Some(true))
    }

    /// Fails if this is a cast of a constant or a parameter that does not fit. PostgreSQL finds that out while it
    /// plans, so an INSERT that fails in this way draws nothing from a sequence.
    pub fn check_fixed_cast(&self, context: &dyn Context) -> Result<()> {
        match &self.kind {
            ExprKind::Cast { operand, .. }
                if self.ty.as_domain().is_none()
                    && matches!(
                        operand.peel().kind,
                        ExprKind::Constant(_) | ExprKind::Parameter(_)
                    ) =>
            {
                self.eval(&[], context).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// The rows of a call to a set-returning function. Rows of several columns are [`Value::Record`]s. Any other
    /// expression gives one row. Those of a user's function may be [lazy](Value::is_lazy).
    pub fn eval_set(&self, row: &[Value], context: &dyn Context) -> Result<Rows> {
        let (function, arguments) = match &self.kind {
            ExprKind::Call {
                function,
                arguments,
            } if function.returns_set => (function, arguments),
            _ => return Ok(Box::new(std::iter::once(Ok(self.eval(row, context)?)))),
        };
        let values = eval_all(arguments, row, context)?;
        let call = Call {
            function,
            values: &values,
            arguments,
            result: &self.ty,
            context,
        };
        match function.body {
            _ if function.strict && values.iter().any(Value::is_null) => {
                Ok(Box::new(std::iter::empty()))
            }
            Body::Set(body) if let Some(collation) = self.ty.collation().cloned() => Ok(Box::new(
                body(&call)?.map(move |row| row?.with_collation(Some(&collation))),
            )),
            Body::Set(body) => body(&call),
            _ => call.rows(
                context
                    .call_host(&call)?
                    .as_array()
                    .map_or(&[][..], Array::elements)
                    .iter()
                    .cloned(),
            ),
        }
    }

    /// The value, if it is at hand.
    #[inline(always)]
    fn lend<'a>(&'a self, row: &'a [Value], context: &'a dyn Context) -> Option<&'a Value> {
        let kind = if let ExprKind::Relabel(operand) = &self.kind {
            &operand.kind
        } else {
            &self.kind
        };
        let value = match kind {
            ExprKind::Constant(constant) => return Some(&constant.0),
            ExprKind::Column(column) => row.get(*column)?,
            ExprKind::Parameter(index) => context.lend_parameter(*index)?,
            _ => return None,
        };
        (!value.is_lazy()).then_some(value)
    }

    #[inline]
    fn borrow<'a>(&'a self, row: &'a [Value], context: &dyn Context) -> Result<Cow<'a, Value>> {
        let value = self.borrow_lazily(row, context)?;
        if value.is_lazy() {
            return value.load(context).map(Cow::Owned);
        }
        Ok(value)
    }

    #[inline]
    fn borrow_lazily<'a>(
        &'a self,
        row: &'a [Value],
        context: &dyn Context,
    ) -> Result<Cow<'a, Value>> {
        match &self.kind {
            ExprKind::Constant(constant) => Ok(Cow::Borrowed(&constant.0)),
            ExprKind::Column(column) => row
                .get(*column)
                .map(Cow::Borrowed)
                .ok_or_else(|| Error::internal("a column is missing")),
            ExprKind::Relabel(operand) => operand.borrow_lazily(row, context),
            _ => self.eval_lazily(row, context).map(Cow::Owned),
        }
    }

    #[inline]
    fn invoke(
        &self,
        function: &Function,
        arguments: &[Expr],
        values: &[Value],
        context: &dyn Context,
    ) -> Result<Value> {
        let call = Call {
            function,
            values,
            arguments,
            result: &self.ty,
            context,
        };
        match function.body {
            _ if function.returns_set => {
                bail!(
                    FEATURE_NOT_SUPPORTED,
                    "set-valued function called in context that cannot accept a set"
                )
            }
            _ if values.iter().any(Value::is_null) && context.is_strict(function) => {
                Ok(Value::Null)
            }
            Body::Scalar(body) => noted(body(&call)?.into_result(&self.ty, context)?, context),
            Body::Host => noted(
                context.call_host(&call)?.into_result(&self.ty, context)?,
                context,
            ),
            _ => Err(Error::internal(format_args!(
                "{} cannot be called on its own",
                function.name
            ))),
        }
    }

    /// The value of a condition, where `None` is NULL.
    fn truth(&self, row: &[Value], context: &dyn Context) -> Result<Option<bool>> {
        Ok(match &self.kind {
            ExprKind::Compare {
                comparison,
                left,
                right,
            } => {
                let left = left.borrow_lazily(row, context)?;
                let right = right.borrow_lazily(row, context)?;
                if left.is_lazy() || right.is_lazy() {
                    return compare_lazy(*comparison, &left, &right, context);
                }
                compare(&left, &right)?.map(|ordering| comparison.holds(ordering))
            }
            ExprKind::And(items) => {
                decide(false, items.iter().map(|item| item.truth(row, context)))?
            }
            ExprKind::Or(items) => decide(true, items.iter().map(|item| item.truth(row, context)))?,
            ExprKind::Not(operand) => operand.truth(row, context)?.map(|truth| !truth),
            ExprKind::Is { operand, test } => {
                let mut value = operand.borrow_lazily(row, context)?;
                // Whether a composite value is NULL depends on its fields.
                let is_large_record = matches!(*value, Value::Large(_)) && operand.ty.is_record();
                if is_large_record || value.hides_null() {
                    value = Cow::Owned(value.load(context)?);
                }
                Some(test.holds(&value))
            }
            ExprKind::Distinct { left, right } => {
                let left = left.borrow_lazily(row, context)?;
                let right = right.borrow_lazily(row, context)?;
                if left.is_lazy() || right.is_lazy() {
                    return Ok(Some(!left.equals(&right, context)?));
                }
                Some(left.try_cmp(&right)?.is_ne())
            }
            ExprKind::RowOrder {
                comparison,
                left,
                right,
            } => row_order(left, right, row, context)?.map(|ordering| comparison.holds(ordering)),
            ExprKind::InList { operand, list } if operand.ty.is_record() => {
                row_in_list(operand, list, row, context)?
            }
            ExprKind::InList { operand, list } => {
                let operand = operand.borrow(row, context)?;
                decide(
                    true,
                    list.iter().map(|item| {
                        Ok(compare(&operand, &*item.borrow(row, context)?)?.map(Ordering::is_eq))
                    }),
                )?
            }
            ExprKind::Quantified {
                all,
                operand,
                array,
                test,
            } => {
                // Sorting pays only if the same array is searched for row after row.
                let lasts = match &array.peel().kind {
                    _ if array.ty.may_have_unlike_rows() || operand.ty.may_have_unlike_rows() => {
                        false
                    }
                    ExprKind::Subquery { arguments, .. } => arguments.is_empty(),
                    kind => matches!(
                        kind,
                        ExprKind::Constant(_) | ExprKind::Parameter(_) | ExprKind::Outer { .. }
                    ),
                };
                let (operand, array) = (operand.borrow(row, context)?, array.borrow(row, context)?);
                let Some(array) = array.as_array() else {
                    return Ok(None);
                };
                let membership = if *all {
                    Comparison::NotEqual
                } else {
                    Comparison::Equal
                };
                if lasts
                    && array.elements().len() >= LONG_LIST
                    && test.as_pair_comparison() == Some(membership)
                {
                    let found = !operand.is_null() && array.search(&operand);
                    return Ok(
                        (found || !(operand.is_null() || array.search(&Value::Null)))
                            .then_some(found != *all),
                    );
                }
                decide(
                    !all,
                    array
                        .elements()
                        .iter()
                        .map(|element| test.truth_of_pair(&operand, element, context)),
                )?
            }
            _ => self.borrow(row, context)?.as_bool(),
        })
    }

    /// Evaluates the test of a `Quantified` or a `Switch`.
    fn truth_of_pair(
        &self,
        first: &Value,
        second: &Value,
        context: &dyn Context,
    ) -> Result<Option<bool>> {
        match self.as_pair_comparison() {
            Some(comparison) => {
                Ok(compare(first, second)?.map(|ordering| comparison.holds(ordering)))
            }
            None => self.truth(&[first.clone(), second.clone()], context),
        }
    }

    /// If this test just compares its two columns, how.
    fn as_pair_comparison(&self) -> Option<Comparison> {
        let ExprKind::Compare {
            comparison,
            left,
            right,
        } = &self.kind
        else {
            return None;
        };
        ((left.as_column(), right.as_column()) == (Some(0), Some(1))).then_some(*comparison)
    }

    /// The rest, kept apart so that the frame of `eval` stays small.
    #[inline(never)]
    fn eval_uncommon(&self, row: &[Value], context: &dyn Context) -> Result<Value> {
        let eval = |expr: &Expr| expr.eval(row, context);
        match &self.kind {
            ExprKind::Case { .. }
            | ExprKind::Coalesce(_)
            | ExprKind::Field { .. }
            | ExprKind::Attempt { .. } => self.choose(row, context)?.loaded(context),
            ExprKind::Switch {
                operand,
                branches,
                otherwise,
            } => {
                let operand = operand.borrow(row, context)?;
                for (value, test, result) in branches {
                    if test.truth_of_pair(&operand, &*value.borrow(row, context)?, context)?
                        == Some(true)
                    {
                        return eval(result);
                    }
                }
                eval(otherwise)
            }
            ExprKind::NullIf { left, right } => {
                let (left, right) = (eval(left)?, eval(right)?);
                Ok(if left.try_cmp(&right)?.is_eq() {
                    Value::Null
                } else {
                    left
                })
            }
            // Of equal values the first is kept, which shows when they are 1.0 and 1.00.
            ExprKind::Greatest(items) => best(eval_all(items, row, context)?, Ordering::Greater),
            ExprKind::Least(items) => best(eval_all(items, row, context)?, Ordering::Less),
            ExprKind::Array(items) => match items.first().is_some_and(|item| item.ty.is_array()) {
                true => Value::from(Array::stack(&eval_all(items, row, context)?)?).checked(),
                false => Value::array(eval_all(items, row, context)?).checked(),
            },
            ExprKind::Row(items) => {
                Value::record(self.ty.clone(), eval_all(items, row, context)?).checked()
            }
            ExprKind::Subscript {
                container,
                subscripts,
            } => subscript::read(&*container.borrow(row, context)?, subscripts, &eval),
            ExprKind::Assign {
                container,
                subscripts,
                value,
            } => subscript::assign(
                eval(container)?,
                &container.ty,
                subscripts,
                eval(value)?,
                &eval,
                context,
            ),
            ExprKind::Subquery { id, arguments } => {
                let values = arguments.iter().map(|it| it.eval_lazily(row, context));
                context.subquery(*id, &values.collect::<Result<Vec<_>>>()?, row)
            }
            _ => Err(Error::internal("a placeholder was left in an expression")),
        }
    }
}

/// Passes on a value that has just been made, if there is room for it.
#[inline(always)]
fn noted(value: Value, context: &dyn Context) -> Result<Value> {
    if value.may_be_large() {
        context.note_large_value(&value)?;
    }
    Ok(value)
}

fn eval_all(items: &[Expr], row: &[Value], context: &dyn Context) -> Result<Vec<Value>> {
    items.iter().map(|item| item.eval(row, context)).collect()
}

#[inline]
fn compare(left: &Value, right: &Value) -> Result<Option<Ordering>> {
    if left.is_null() || right.is_null() {
        return Ok(None);
    }
    left.try_cmp(right).map(Some)
}

/// Of some values the first that no other beats, by comparing with it as `better`. NULLs do not count.
fn best(values: Vec<Value>, better: Ordering) -> Result<Value> {
    let mut best = Value::Null;
    for value in values {
        if best.is_null() || compare(&value, &best)? == Some(better) {
            best = value;
        }
    }
    Ok(best)
}

/// Fails unless a row that may be of any kind has a field that can be read as `expected`.
fn check_field(record: &Record, index: usize, expected: &Type) -> Result<()> {
    let number = index + 1;
    let Some(field) = record.fields().get(index) else {
        bail!(DATATYPE_MISMATCH, "a row has no attribute {number}");
    };
    let (found, is_string) = (&field.ty, |ty: &Type| {
        ty.is(&Type::TEXT) || ty.is(&Type::VARCHAR)
    });
    let fits = found.is(expected)
        || cast::relabels(found, expected)
        || (found.is_unknown() && is_string(expected));
    if !fits && !record.values[index].is_null() {
        bail!(
            DATATYPE_MISMATCH,
            "attribute {number} has type {found}, but the query expects {expected}"
        );
    }
    Ok(())
}

/// The order of the first pair of fields that are not equal, which is unknown if either is NULL.
#[inline(never)]
fn row_order(
    left: &[Expr],
    right: &[Expr],
    row: &[Value],
    context: &dyn Context,
) -> Result<Option<Ordering>> {
    for (left, right) in left.iter().zip(right) {
        let ordering = compare(&left.eval(row, context)?, &right.eval(row, context)?)?;
        if ordering != Some(Ordering::Equal) {
            return Ok(ordering);
        }
    }
    Ok(Some(Ordering::Equal))
}

/// `(a, b) IN ((c, d), ...)`, as `a = c AND b = d OR ...`. Each of `a` and `b` is evaluated when it is first needed.
#[inline(never)]
fn row_in_list(
    operand: &Expr,
    list: &[Expr],
    row: &[Value],
    context: &dyn Context,
) -> Result<Option<bool>> {
    let field = |whole: &Expr, position: usize| match &whole.kind {
        ExprKind::Row(fields) => fields[position].eval(row, context),
        _ => {
            let value = whole.borrow(row, context)?;
            let record = value.as_record();
            Ok(record.map_or(Value::Null, |it| it.values[position].clone()))
        }
    };
    let mut known: Vec<Option<Value>> = vec![None; operand.ty.fields().map_or(0, <[_]>::len)];
    let matches = |item: &Expr| {
        let equalities = known.iter_mut().enumerate().map(|(position, known)| {
            let own = match known {
                Some(own) => own,
                None => known.insert(field(operand, position)?),
            };
            Ok(compare(own, &field(item, position)?)?.map(Ordering::is_eq))
        });
        decide(false, equalities)
    };
    decide(true, list.iter().map(matches))
}

/// Whether an error is about the node or the transaction, and not about the values of one row.
fn ends_the_statement(error: &Error) -> bool {
    // A lost connection, a rollback, a lack of resources, a cancel, a failure of the system, and damage or a bug.
    let class = &error.state.as_str()[..2];
    matches!(class, "08" | "40" | "53" | "57" | "58" | "XX")
}

#[cold]
fn compare_lazy(
    comparison: Comparison,
    left: &Value,
    right: &Value,
    context: &dyn Context,
) -> Result<Option<bool>> {
    if left.is_null() || right.is_null() {
        return Ok(None);
    }
    let is_known = !left.hides_null() && !right.hides_null();
    Ok(match comparison {
        Comparison::Equal if is_known => Some(left.equals(right, context)?),
        Comparison::NotEqual if is_known => Some(!left.equals(right, context)?),
        _ => compare(&left.load(context)?, &right.load(context)?)?.map(|it| comparison.holds(it)),
    })
}

/// If a function only counts the bytes of a string, what each counts for.
fn units_per_byte(function: &Function) -> Option<usize> {
    let [argument] = &function.arguments[..] else {
        return None;
    };
    if !matches!(function.body, Body::Scalar(_)) {
        return None;
    }
    match (function.name.as_str(), argument.oid()) {
        ("length", oid::BYTEA) | ("octet_length", oid::BYTEA | oid::TEXT) => Some(1),
        ("bit_length", oid::BYTEA) => Some(8),
        _ => None,
    }
}

/// The result of a function of a large value, if its length decides that.
#[cold]
fn length_without_bytes(function: &Function, value: &Value) -> Option<usize> {
    let Value::Large(large) = value else {
        return None;
    };
    Some(large.octet_length()? * units_per_byte(function)?)
}

/// `OR`, whose decisive value is true, or `AND`, whose is false. It stops at the first that is decisive.
#[inline]
fn decide(
    decisive: bool,
    truths: impl Iterator<Item = Result<Option<bool>>>,
) -> Result<Option<bool>> {
    let mut result = Some(!decisive);
    for truth in truths {
        match truth? {
            Some(truth) if truth == decisive => return Ok(Some(decisive)),
            Some(_) => {}
            None => result = None,
        }
    }
    Ok(result)
}

impl Test {
    fn holds(self, value: &Value) -> bool {
        // A row is null if all its fields are, and not null if none is.
        let fields = value
            .as_record()
            .map_or(std::slice::from_ref(value), |record| &record.values);
        match self {
            Self::Null => fields.iter().all(Value::is_null),
            Self::NotNull => !fields.iter().any(Value::is_null),
            Self::True => value.as_bool() == Some(true),
            Self::NotTrue => value.as_bool() != Some(true),
            Self::False => value.as_bool() == Some(false),
            Self::NotFalse => value.as_bool() != Some(false),
        }
    }
}
