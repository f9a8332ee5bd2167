//! DISTINCT and the set operations.

use siding_values::{Expr, Result, Value, load_row};

use super::buffer::{KeyTable, Memory, saved};
use super::{Input, Operator, Run, evaluate_into};
use crate::plan::Slot;

pub struct Distinct<'p> {
    input: Input<'p>,
    keys: &'p [Expr],
    adjacent: bool,
    seen: KeyTable,
    key: Vec<Value>,
}

impl<'p> Distinct<'p> {
    pub fn new(input: Input<'p>, keys: &'p [Expr], adjacent: bool, memory: &Memory) -> Self {
        Self {
            input,
            keys,
            adjacent,
            seen: KeyTable::comparing(keys.iter().map(|key| &key.ty), memory),
            key: Vec::new(),
        }
    }
}

impl<'p> Operator<'p> for Distinct<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.seen.clear();
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.input.next(run, frame)? {
            evaluate_into(&mut self.key, self.keys, frame, run)?;
            if self.adjacent && self.seen.len() > 0 && self.seen.key(0)? != self.key {
                self.seen.clear();
            }
            if self.seen.insert(&self.key)?.1 {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

pub struct Append<'p> {
    inputs: Vec<Input<'p>>,
    current: usize,
}

impl<'p> Append<'p> {
    pub fn new(inputs: Vec<Input<'p>>) -> Self {
        Self { inputs, current: 0 }
    }
}

impl<'p> Operator<'p> for Append<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.current = 0;
        self.inputs[0].open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while !self.inputs[self.current].next(run, frame)? {
            self.current += 1;
            let Some(input) = self.inputs.get_mut(self.current) else {
                return Ok(false);
            };
            input.open(run, frame)?;
        }
        Ok(true)
    }
}

/// Counts the right rows, and lets each left row use up one of its like.
pub struct Compare<'p> {
    left: Input<'p>,
    right: Input<'p>,
    intersect: bool,
    all: bool,
    slots: &'p [Slot],
    rows: KeyTable,
    counts: Vec<u64>,
    row: Vec<Value>,
}

impl<'p> Compare<'p> {
    pub fn new(
        [left, right]: [Input<'p>; 2],
        intersect: bool,
        all: bool,
        slots: &'p [Slot],
        rows: KeyTable,
    ) -> Self {
        Self {
            left,
            right,
            intersect,
            all,
            slots,
            rows,
            counts: Vec::new(),
            row: Vec::new(),
        }
    }

    fn read(&mut self, run: &Run, frame: &[Value]) -> Result<()> {
        self.row.clear();
        self.row.extend(saved(frame, self.slots));
        load_row(&mut self.row, run)
    }

    fn count(&mut self) -> Result<&mut u64> {
        let (number, _) = self.rows.insert(&self.row)?;
        self.counts.resize(self.rows.len(), 0);
        Ok(&mut self.counts[number])
    }
}

impl<'p> Operator<'p> for Compare<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.rows.clear();
        self.counts.clear();
        self.right.open(run, frame)?;
        while self.right.next(run, frame)? {
            self.read(run, frame)?;
            *self.count()? += 1;
        }
        self.left.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.left.next(run, frame)? {
            self.read(run, frame)?;
            let known = self
                .rows
                .find(&self.row)?
                .filter(|number| self.counts[*number] > 0);
            match (known, self.all, self.intersect) {
                (Some(number), true, _) => self.counts[number] -= 1,
                (Some(number), false, true) => self.counts[number] = 0,
                (None, false, false) => *self.count()? = 1,
                _ => {}
            }
            if known.is_some() == self.intersect {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
