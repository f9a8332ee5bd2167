//! Sorting. It is stable, so rows with equal keys leave in the same order on every node.
//!
//! Under a LIMIT only the best rows so far are kept. Input that is already in order of the first keys is sorted one
//! stretch at a time. What does not fit in memory goes to temporary files in sorted runs, which are then merged.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::VecDeque;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Read, Seek, Write};

use siding_values::{Result, Value, bail, row};

use super::buffer::{Buffer, Memory, check_comparable, check_neighbours, restore, saved};
use super::{Input, Operator, Run, evaluate_into};
use crate::plan::{Sort, SortKey};

/// The most memory that a sort fills before it writes a run.
const RUN_BYTES: usize = 64 << 20;

/// The most runs that a sort may write, which keeps a runaway one from filling the disk.
const RUN_LIMIT: usize = 256;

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
    /// The runs that have rows left, by their next rows, last first.
    runs: Vec<SortedRun>,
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
            run_bytes: RUN_BYTES.min(memory.limit() / 4),
            limit: usize::MAX,
            rows: Buffer::new(sort.keys.len() + sort.carried.len(), memory),
            order: Vec::new(),
            runs: Vec::new(),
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
        if self.runs.is_empty() {
            self.order = self.sorted()?;
            self.order.reverse();
        } else {
            self.write_run()?;
        }
        Ok(())
    }

    fn sorted(&self) -> Result<Vec<usize>> {
        let mut order: Vec<usize> = (0..self.rows.len()).collect();
        order.sort_by(|left, right| {
            compare(&self.sort.keys, self.rows.row(*left), self.rows.row(*right))
        });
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
        if self.runs.len() >= RUN_LIMIT {
            bail!(
                CONFIGURATION_LIMIT_EXCEEDED,
                "a sort needs more temporary disk space than it may use"
            );
        }
        let (mut file, mut bytes) = (BufWriter::new(tempfile::tempfile()?), Vec::new());
        let mut lazy_values = VecDeque::new();
        for (number, position) in self.sorted()?.into_iter().enumerate() {
            let mut row = Cow::Borrowed(self.rows.row(position));
            for column in 0..row.len() {
                if row[column].is_lazy() {
                    let value = std::mem::take(&mut row.to_mut()[column]);
                    lazy_values.push_back((number, column, value));
                }
            }
            bytes.clear();
            row::encode(&row, &mut bytes);
            file.write_all(&bytes.len().to_le_bytes())?;
            file.write_all(&bytes)?;
        }
        let mut file = file.into_inner().map_err(|error| error.into_error())?;
        file.rewind()?;
        self.rows.clear();
        self.advance(SortedRun {
            number: self.runs.len(),
            file: BufReader::new(file),
            bytes,
            row: Vec::new(),
            rows_read: 0,
            lazy_values,
        })
    }

    /// Moves a run to its next row, and puts it in its place among the others if it has one.
    fn advance(&mut self, mut run: SortedRun) -> Result<()> {
        if run.read()? {
            let is_later = |other: &SortedRun| {
                compare(&self.sort.keys, &other.row, &run.row)
                    .then(other.number.cmp(&run.number))
                    .is_gt()
            };
            self.runs.insert(self.runs.partition_point(is_later), run);
        }
        Ok(())
    }
}

impl<'p> Operator<'p> for Sorting<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.order.clear();
        self.runs.clear();
        (self.ahead, self.is_exhausted, self.limit) = (None, false, usize::MAX);
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let Sort { keys, carried, .. } = self.sort;
        loop {
            if let Some(position) = self.order.pop() {
                restore(frame, carried, &self.rows.row(position)[keys.len()..]);
                return Ok(true);
            } else if let Some(first) = self.runs.pop() {
                restore(frame, carried, &first.row[keys.len()..]);
                run.host.check_interrupt()?;
                if let Some(second) = self.runs.last() {
                    check_comparable(&first.row[..self.checked], &second.row)?;
                }
                return self.advance(first).map(|()| true);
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

/// A temporary file of sorted rows, each after its length.
struct SortedRun {
    number: usize,
    file: BufReader<File>,
    bytes: Vec<u8>,
    row: Vec<Value>,
    rows_read: usize,
    /// Large values that were not loaded stay here, by row and column. The file has NULL for them.
    lazy_values: VecDeque<(usize, usize, Value)>,
}

impl SortedRun {
    fn read(&mut self) -> Result<bool> {
        if self.file.fill_buf()?.is_empty() {
            return Ok(false);
        }
        let mut length = [0; size_of::<usize>()];
        self.file.read_exact(&mut length)?;
        self.bytes.resize(usize::from_le_bytes(length), 0);
        self.file.read_exact(&mut self.bytes)?;
        self.row = row::decode(&mut self.bytes.as_slice())?;
        while let Some((_, column, value)) = self
            .lazy_values
            .pop_front_if(|(row, ..)| *row == self.rows_read)
        {
            self.row[column] = value;
        }
        self.rows_read += 1;
        Ok(true)
    }
}
