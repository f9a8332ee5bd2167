//! Operators that keep no rows.

use siding_values::{Context, Expr, Result, Value, error};

use super::{Input, Operator, Run, all_hold, evaluate_into};
use crate::plan::{Limit, Slot, Values};

#[derive(Default)]
pub struct Unit {
    is_due: bool,
}

impl<'p> Operator<'p> for Unit {
    fn open(&mut self, _: &Run<'_, 'p>, _: &mut [Value]) -> Result<()> {
        self.is_due = true;
        Ok(())
    }

    fn next(&mut self, _: &Run<'_, 'p>, _: &mut [Value]) -> Result<bool> {
        Ok(std::mem::take(&mut self.is_due))
    }
}

pub struct ValueRows<'p> {
    values: &'p Values,
    position: usize,
}

impl<'p> ValueRows<'p> {
    pub fn new(values: &'p Values) -> Self {
        Self {
            values,
            position: 0,
        }
    }
}

impl<'p> Operator<'p> for ValueRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, _: &mut [Value]) -> Result<()> {
        self.position = 0;
        self.values
            .rows
            .iter()
            .flatten()
            .try_for_each(|value| value.check_fixed_cast(run))
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let Some(row) = self.values.rows.get(self.position) else {
            return Ok(false);
        };
        run.check_interrupt()?;
        self.position += 1;
        for (slot, expr) in self.values.slots.iter().zip(row) {
            frame[*slot] = expr.eval_lazily(frame, run)?;
        }
        Ok(true)
    }
}

pub struct Filter<'p> {
    input: Input<'p>,
    conditions: &'p [Expr],
}

impl<'p> Filter<'p> {
    pub fn new(input: Input<'p>, conditions: &'p [Expr]) -> Self {
        Self { input, conditions }
    }
}

impl<'p> Operator<'p> for Filter<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.input.next(run, frame)? {
            if all_hold(self.conditions, frame, run)? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.input)
    }
}

pub struct Gate<'p> {
    input: Input<'p>,
    conditions: &'p [Expr],
    is_open: bool,
}

impl<'p> Gate<'p> {
    pub fn new(input: Input<'p>, conditions: &'p [Expr]) -> Self {
        Self {
            input,
            conditions,
            is_open: false,
        }
    }
}

impl<'p> Operator<'p> for Gate<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.is_open = all_hold(self.conditions, frame, run)?;
        if self.is_open {
            self.input.open(run, frame)
        } else {
            Ok(())
        }
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        Ok(self.is_open && self.input.next(run, frame)?)
    }
}

pub struct Project<'p> {
    input: Input<'p>,
    assignments: &'p [(Slot, Expr)],
}

impl<'p> Project<'p> {
    pub fn new(input: Input<'p>, assignments: &'p [(Slot, Expr)]) -> Self {
        Self { input, assignments }
    }
}

impl<'p> Operator<'p> for Project<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        if !self.input.next(run, frame)? {
            return Ok(false);
        }
        for (slot, expr) in self.assignments {
            frame[*slot] = expr.eval_lazily(frame, run)?;
        }
        Ok(true)
    }

    fn limit_to(&mut self, rows: usize) {
        self.input.limit_to(rows);
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.input)
    }
}

pub struct LimitRows<'p> {
    input: Input<'p>,
    limit: &'p Limit,
    to_skip: usize,
    to_return: usize,
    /// For `WITH TIES`: the keys of the last row within the limit.
    last: Option<Vec<Value>>,
}

impl<'p> LimitRows<'p> {
    pub fn new(input: Input<'p>, limit: &'p Limit) -> Self {
        Self {
            input,
            limit,
            to_skip: 0,
            to_return: 0,
            last: None,
        }
    }

    fn tie_keys(&self, frame: &[Value], run: &Run) -> Result<Vec<Value>> {
        let mut keys = Vec::new();
        evaluate_into(&mut keys, &self.limit.ties, frame, run)?;
        Ok(keys)
    }
}

impl<'p> Operator<'p> for LimitRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let number = |expr: &Option<Expr>| -> Result<_> {
            Ok(expr
                .as_ref()
                .map(|expr| expr.eval(frame, run))
                .transpose()?
                .and_then(|value| value.as_int()))
        };
        self.to_skip = usize::try_from(number(&self.limit.offset)?.unwrap_or(0)).map_err(|_| {
            error!(
                INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE,
                "OFFSET must not be negative"
            )
        })?;
        self.to_return =
            usize::try_from(number(&self.limit.count)?.unwrap_or(i64::MAX)).map_err(|_| {
                error!(
                    INVALID_ROW_COUNT_IN_LIMIT_CLAUSE,
                    "LIMIT must not be negative"
                )
            })?;
        self.last = None;
        if self.to_return > 0 {
            self.input.open(run, frame)?;
            if self.limit.ties.is_empty() {
                self.input
                    .limit_to(self.to_skip.saturating_add(self.to_return));
            }
        }
        Ok(())
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        if self.to_return == 0 {
            let Some(last) = &self.last else {
                return Ok(false);
            };
            return Ok(self.input.next(run, frame)? && self.tie_keys(frame, run)? == *last);
        }
        for _ in 0..=std::mem::take(&mut self.to_skip) {
            if !self.input.next(run, frame)? {
                return Ok(false);
            }
        }
        self.to_return -= 1;
        if self.to_return == 0 && !self.limit.ties.is_empty() {
            self.last = Some(self.tie_keys(frame, run)?);
        }
        Ok(true)
    }
}
