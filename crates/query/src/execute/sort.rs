//! Sorting. It is stable, so rows with equal keys leave in the same order on every node.
//!
//! Under a LIMIT only the best rows so far are kept. Input that is already in order of the first keys is sorted one
//! stretch at a time. What does not fit in memory goes to a temporary file in sorted runs, which are then merged.

use std::cmp::Ordering;

use siding_values::{Result, Value};

use super::abbreviated::sorted_numbers;
use super::buffer::{Buffer, Memory, check_comparable, check_neighbours, restore, saved};
use super::sorted_runs::SortedRuns;
use super::{Input, Operator, Run, evaluate_into};
use crate::plan::{Sort, SortKey};

/// The most memory that a sort fills before it writes a run.
pub fn run_bytes(memory: &Memory) -> usize {
    (memory.limit() / 4).min(64 << 20)
}

/// Compares two rows that start with the values of the keys.
#[inline]
pub fn compare(keys: &[SortKey], left: &[Value], right: &[Value]) -> Ordering {
    for (key, (left, right)) in keys.iter().zip(left.iter().zip(right)) {
        let ordering = key.order.compare(left, right);
        if ordering.is_ne() {
            return ordering;
        }
    }
    Ordering::Equal
}

/// Each row that is kept is its keys followed by its carried values.
pub struct Sorting<'p> {
    input: Input<'p>,
    sort: &'p Sort,
    /// How many of the keys must be checked for being comparable: none, unless they may have unlike anonymous rows.
    checked: usize,
    run_bytes: usize,
    limit: usize,
    rows: Buffer,
    /// The positions of the rows that are still to be returned, last first.
    order: Vec<usize>,
    runs: SortedRuns,
    /// The first row of the next stretch.
    ahead: Option<Vec<Value>>,
    is_exhausted: bool,
}

impl<'p> Sorting<'p> {
    pub fn new(input: Input<'p>, sort: &'p Sort, memory: &Memory) -> Self {
        let is_open = |key: &SortKey| key.expr.ty.may_have_unlike_rows();
        Self {
            input,
            sort,
            checked: sort
                .keys
                .iter()
                .rposition(is_open)
                .map_or(0, |last| last + 1),
            run_bytes: run_bytes(memory),
            limit: usize::MAX,
            rows: Buffer::new(sort.keys.len() + sort.carried.len(), memory),
            order: Vec::new(),
            runs: SortedRuns::default(),
            ahead: None,
            is_exhausted: false,
        }
    }

    /// Reads and sorts the next stretch of rows that agree in the presorted keys, which without any is all of them.
    fn fill(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let Sort {
            keys,
            presorted,
            carried,
        } = self.sort;
        self.rows.clear();
        let mut stretch = None;
        if let Some(row) = self.ahead.take() {
            restore(frame, carried, &row[keys.len()..]);
            stretch = Some(row[..*presorted].to_vec());
            self.rows.push(row)?;
        }
        let (mut row, mut worst_wanted) = (Vec::new(), None::<Vec<Value>>);
        while self.ahead.is_none() && self.input.next(run, frame)? {
            evaluate_into(&mut row, keys.iter().map(|key| &key.expr), frame, run)?;
            if let Some(worst) = &worst_wanted {
                check_comparable(&row[..self.checked], worst)?;
            }
            if *presorted > 0
                && *stretch.get_or_insert_with(|| row[..*presorted].to_vec()) != row[..*presorted]
            {
                self.ahead = Some(row.drain(..).chain(saved(frame, carried)).collect());
            } else if worst_wanted
                .as_ref()
                .is_none_or(|worst| compare(keys, &row, worst).is_lt())
            {
                self.rows.push(row.drain(..).chain(saved(frame, carried)))?;
                if self.rows.len() / 2 >= self.limit.max(128) {
                    worst_wanted = self.keep_best()?;
                } else if self.rows.bytes() > self.run_bytes {
                    self.write_run()?;
                }
            }
        }
        self.is_exhausted = self.ahead.is_none();
        if self.runs.peek().is_none() {
            self.order = self.sorted()?;
            self.order.reverse();
        } else {
            self.write_run()?;
            // The steps above have better use for its room.
            self.rows.take();
        }
        Ok(())
    }

    fn sorted(&self) -> Result<Vec<usize>> {
        let keys = &self.sort.keys;
        let mut order = sorted_numbers(
            self.rows.len(),
            |number| self.rows.row(number),
            &Vec::from_iter(keys.iter().map(|key| key.order)),
            |left, right| compare(keys, left, right),
        );
        if self.checked > 0 {
            check_neighbours(order.iter().map(|row| &self.rows.row(*row)[..self.checked]))?;
        }
        order.truncate(self.limit);
        Ok(order)
    }

    /// Drops the rows that are past the limit, and gives the last that is not.
    fn keep_best(&mut self) -> Result<Option<Vec<Value>>> {
        let (order, all) = (self.sorted()?, self.rows.take());
        order
            .iter()
            .try_for_each(|position| self.rows.push(all.row(*position).iter().cloned()))?;
        Ok(order.last().map(|last| all.row(*last).to_vec()))
    }

    fn write_run(&mut self) -> Result<()> {
        let rows = self.sorted()?.into_iter().map(|row| self.rows.row(row));
        self.runs
            .add(rows, |left, right| compare(&self.sort.keys, left, right))?;
        self.rows.clear();
        Ok(())
    }
}

impl<'p> Operator<'p> for Sorting<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.order.clear();
        self.runs = SortedRuns::default();
        (self.ahead, self.is_exhausted, self.limit) = (None, false, usize::MAX);
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let Sort { keys, carried, .. } = self.sort;
        loop {
            if let Some(position) = self.order.pop() {
                restore(frame, carried, &self.rows.row(position)[keys.len()..]);
                return Ok(true);
            } else if let Some(first) = self.runs.pop(|left, right| compare(keys, left, right))? {
                restore(frame, carried, &first[keys.len()..]);
                run.host.check_interrupt()?;
                if let Some(second) = self.runs.peek() {
                    check_comparable(&first[..self.checked], second)?;
                }
                return Ok(true);
            } else if self.is_exhausted {
                return Ok(false);
            }
            self.fill(run, frame)?;
        }
    }

    fn limit_to(&mut self, rows: usize) {
        self.limit = rows;
    }
}
