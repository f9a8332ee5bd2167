//! Evaluating queries within expressions.
//!
//! A subquery remembers its last result and the outer values that gave it, so one that is not correlated runs once.
//! A correlated one remembers earlier results too, while outer values keep coming back.
//! `IN` remembers the rows instead, in a hash table if it can.

use siding_values::{Comparison, Context, Error, Expr, ExprKind, Result, SqlState, Value, bail};

use super::answers::Answers;
use super::buffer::{KeyTable, Reservation, is_unchanged, looser, restore, saved, size_of_row};
use super::spool::Spool;
use super::{Input, Run, evaluate_into};
use crate::plan::{Slot, Step, Subquery, SubqueryKind, reads_any};

pub struct Runner<'p> {
    subquery: &'p Subquery,
    operator: Input<'p>,
    frame: Vec<Value>,
    /// Covers the frame, and an array as it is collected.
    reservation: Reservation,
    has_run: bool,
    result: Option<Value>,
    /// Its earlier results, if it is correlated and gives the same for the same outer values.
    answers: Option<Box<Answers>>,
    kept: Option<Kept<'p>>,
    /// The error that these outer values gave, whatever the operands. It may have been put off, and is not sought again.
    failure: Option<Error>,
}

pub fn evaluate<'p>(run: &Run<'_, 'p>, id: usize, arguments: &[Value]) -> Result<Value> {
    crate::check_stack()?;
    let mut runner = run.shared.subqueries[id].borrow_mut();
    let outcome = evaluate_with(&mut runner, run, id, arguments);
    if outcome.is_err()
        && let Some(runner) = &mut *runner
    {
        // The error may be put off, and then operators that stopped halfway must not be used for the next row.
        runner.operator = run.shared.operator(&runner.subquery.node);
    }
    outcome
}

fn evaluate_with<'p>(
    runner: &mut Option<Runner<'p>>,
    run: &Run<'_, 'p>,
    id: usize,
    arguments: &[Value],
) -> Result<Value> {
    let runner = match runner {
        Some(runner) => runner,
        None => runner.insert(Runner::new(run, id)?),
    };
    let subquery = runner.subquery;
    let (outer, operands) = arguments.split_at(subquery.outer.len());
    let is_repeat = runner.has_run
        && is_unchanged(&runner.frame, &subquery.outer, outer)
        && (outer.is_empty() || !subquery.volatile);
    if !is_repeat {
        (runner.result, runner.kept, runner.has_run) = (None, None, true);
        runner.failure = None;
        restore(&mut runner.frame, &subquery.outer, outer);
    }
    if let Some(failure) = &runner.failure {
        return Err(failure.clone());
    }
    restore(&mut runner.frame, &subquery.operands, operands);
    match &runner.result {
        Some(result) if operands.is_empty() => Ok(result.clone()),
        _ if subquery.kind == SubqueryKind::Any && (is_repeat || outer.is_empty()) => {
            runner.search_kept(run)
        }
        _ => {
            let mut answers = runner.answers.take();
            let result = match &mut answers {
                Some(answers) => answers.get(outer, || runner.compute(run)),
                None => runner.compute(run),
            };
            runner.answers = answers;
            if operands.is_empty() {
                runner.failure = lasting_error(&result);
            }
            Ok(runner.result.insert(result?).clone())
        }
    }
}

/// The error that another run would give too. An attempt that was stopped before an effect looks like a cancel.
fn lasting_error<T>(outcome: &Result<T>) -> Option<Error> {
    let error = outcome.as_ref().err()?;
    (error.state != SqlState::QUERY_CANCELED).then(|| error.clone())
}

impl<'p> Runner<'p> {
    fn new(run: &Run<'_, 'p>, id: usize) -> Result<Self> {
        let subquery = run.shared.plan.subqueries[id]
            .as_ref()
            .ok_or_else(|| Error::internal("a subquery was not planned"))?;
        let (operator, frame) = (run.shared.operator(&subquery.node), run.shared.new_frame());
        let mut reservation = run.shared.memory.reserve();
        reservation.grow(size_of_row(&frame))?;
        let mut is_repeatable = !subquery.volatile && subquery.operands.is_empty();
        (subquery.node).walk(&mut |node| is_repeatable &= !matches!(node.step, Step::Lock(_)));
        let answers = (is_repeatable && !subquery.outer.is_empty())
            .then(|| Box::new(Answers::new(subquery.outer.len(), &run.shared.memory)));
        Ok(Self {
            answers,
            subquery,
            operator,
            frame,
            reservation,
            has_run: false,
            result: None,
            kept: None,
            failure: None,
        })
    }

    fn next(&mut self, run: &Run<'_, 'p>) -> Result<Option<Value>> {
        self.operator
            .next(run, &mut self.frame)?
            .then(|| self.subquery.result.eval(&self.frame, run))
            .transpose()
    }

    fn compute(&mut self, run: &Run<'_, 'p>) -> Result<Value> {
        self.operator.open(run, &mut self.frame)?;
        match self.subquery.kind {
            SubqueryKind::Exists => Ok(Value::Bool(self.next(run)?.is_some())),
            SubqueryKind::Any => any(std::iter::from_fn(|| self.next(run).transpose())),
            SubqueryKind::Scalar => {
                let value = self.next(run)?;
                if value.is_some() && self.operator.next(run, &mut self.frame)? {
                    bail!(
                        CARDINALITY_VIOLATION,
                        "more than one row returned by a subquery used as an expression"
                    );
                }
                Ok(value.unwrap_or_default())
            }
            SubqueryKind::Array => {
                const LONG_ARRAY: usize = 1 << 16;
                self.reservation.release();
                let (mut items, ty) = (Vec::new(), &self.subquery.result.ty);
                while let Some(item) = self.next(run)? {
                    self.reservation.grow(item.memory_size())?;
                    if items.len() == items.capacity() && items.len() >= LONG_ARRAY {
                        // The list is about to be copied to one of twice the size.
                        run.check_room(3 * items.len() * size_of::<Value>())?;
                    }
                    items.push(item);
                }
                if !ty.is_array() {
                    return Value::array(items).checked();
                }
                let rows = items
                    .into_iter()
                    .map(|row| Expr::constant(row, ty.clone()))
                    .collect();
                Expr::new(ExprKind::Array(rows), ty.clone()).eval(&[], run)
            }
        }
    }

    fn search_kept(&mut self, run: &Run<'_, 'p>) -> Result<Value> {
        let kept = match &mut self.kept {
            Some(kept) => kept,
            None => {
                let kept = Kept::collect(self.subquery, &mut self.operator, &mut self.frame, run);
                self.failure = lasting_error(&kept);
                self.kept.insert(kept?)
            }
        };
        let mut candidates = 0..kept.rows.len();
        let mut unhashed = None;
        if let Some(hashed) = &mut kept.hashed {
            evaluate_into(
                &mut hashed.key,
                hashed.pairs.iter().map(|(operand, _)| *operand),
                &self.frame,
                run,
            )?;
            if hashed.keys.find(&hashed.key)?.is_some() {
                return Ok(Value::Bool(true));
            } else if !hashed.key.iter().any(Value::is_null) {
                // Only a row with a NULL can still make the answer unknown, and with one column any such row does.
                unhashed = Some(
                    &hashed.with_nulls[..if hashed.key.len() == 1 {
                        hashed.with_nulls.len().min(1)
                    } else {
                        hashed.with_nulls.len()
                    }],
                );
                candidates = 0..0;
            } else if hashed.key.len() == 1 {
                candidates.end = candidates.end.min(1);
            }
        }
        any(candidates
            .chain(unhashed.into_iter().flatten().copied())
            .map(|row| {
                restore(&mut self.frame, &kept.slots, &kept.rows.row(row)?);
                self.subquery.result.eval(&self.frame, run)
            }))
    }
}

/// SQL's OR of some truth values.
fn any(tests: impl Iterator<Item = Result<Value>>) -> Result<Value> {
    let mut result = Value::Bool(false);
    for test in tests {
        match test? {
            Value::Bool(false) => {}
            Value::Null => result = Value::Null,
            found => return Ok(found),
        }
    }
    Ok(result)
}

/// The rows of a subquery that many operands are tested against.
struct Kept<'p> {
    /// The query's slots that the test reads.
    slots: Vec<Slot>,
    rows: Spool,
    hashed: Option<Hashed<'p>>,
}

struct Hashed<'p> {
    /// What must be equal: an expression on the operands and one on the rows.
    pairs: Vec<(&'p Expr, &'p Expr)>,
    keys: KeyTable,
    with_nulls: Vec<usize>,
    key: Vec<Value>,
}

impl<'p> Kept<'p> {
    fn collect(
        subquery: &'p Subquery,
        operator: &mut Input<'p>,
        frame: &mut [Value],
        run: &Run<'_, 'p>,
    ) -> Result<Self> {
        let mut slots = subquery.result.columns();
        slots.retain(|slot| !subquery.operands.contains(slot) && !subquery.outer.contains(slot));
        let memory = &run.shared.memory;
        let mut rows = Spool::new(slots.len(), memory);
        let hashed = |pairs: Vec<(&'p Expr, &'p Expr)>| Hashed {
            keys: KeyTable::comparing(
                pairs.iter().map(|(left, right)| looser(left, right)),
                memory,
            ),
            pairs,
            with_nulls: Vec::new(),
            key: Vec::new(),
        };
        let mut hashed = equalities(&subquery.result, &subquery.operands, &slots).map(hashed);
        operator.open(run, frame)?;
        while operator.next(run, frame)? {
            if let Some(hashed) = &mut hashed {
                evaluate_into(
                    &mut hashed.key,
                    hashed.pairs.iter().map(|(_, value)| *value),
                    frame,
                    run,
                )?;
                if hashed.key.iter().any(Value::is_null) {
                    hashed.with_nulls.push(rows.len());
                } else if !hashed.keys.insert(&hashed.key)?.1 {
                    continue;
                }
            }
            rows.push(saved(frame, &slots))?;
        }
        Ok(Self {
            slots,
            rows,
            hashed,
        })
    }
}

/// A test as equalities between the operands and a row, if that is all that it is.
fn equalities<'p>(
    test: &'p Expr,
    operands: &[Slot],
    row: &[Slot],
) -> Option<Vec<(&'p Expr, &'p Expr)>> {
    match &test.kind {
        ExprKind::And(parts) => Some(
            parts
                .iter()
                .map(|part| equalities(part, operands, row))
                .collect::<Option<Vec<_>>>()?
                .concat(),
        ),
        ExprKind::Compare {
            comparison: Comparison::Equal,
            left,
            right,
        } => {
            let is_mixed = reads_any(left, |slot| row.contains(&slot))
                || reads_any(right, |slot| operands.contains(&slot));
            (!is_mixed).then(|| vec![(&**left, &**right)])
        }
        _ => None,
    }
}
