//! Rows that go to disk once memory is short.
//!
//! They keep their numbers, and whatever finds them by those stays in memory. So an operator does the same steps in the same
//! order wherever its rows are, and no result depends on how much memory a node has.

use std::borrow::Cow;
use std::cell::RefCell;

use siding_values::{Result, Value};

use super::buffer::{Memory, Reservation, size_of_row};
use crate::row_file::{RecentBlocks, RowFile};

/// Rows of one width: the first in memory, end to end, and the rest in a file. Threads can share them.
pub struct SpooledRows {
    width: usize,
    in_memory: usize,
    values: Vec<Value>,
    file: Option<Box<RowFile>>,
}

impl SpooledRows {
    pub fn new(width: usize) -> Self {
        Self {
            width,
            in_memory: 0,
            values: Vec::new(),
            file: None,
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.in_memory + self.file.as_ref().map_or(0, |file| file.len())
    }

    #[inline]
    pub fn push(
        &mut self,
        row: impl IntoIterator<Item = Value>,
        reservation: &mut Reservation,
    ) -> Result<()> {
        if self.file.is_some() || (self.width > 0 && reservation.should_spill()) {
            return self.spill(&Vec::from_iter(row), reservation);
        }
        let start = self.values.len();
        self.values.extend(row);
        self.in_memory += 1;
        reservation.grow(size_of_row(&self.values[start..]))
    }

    #[cold]
    fn spill(&mut self, row: &[Value], reservation: &mut Reservation) -> Result<()> {
        let file = self.file.get_or_insert_with(|| Box::new(RowFile::random()));
        let before = file.charge();
        file.push(row)?;
        reservation.grow(file.charge() - before)
    }

    #[inline]
    pub fn row(&self, number: usize, recent: &RefCell<RecentBlocks>) -> Result<Cow<'_, [Value]>> {
        Ok(match &self.file {
            Some(file) if number >= self.in_memory => {
                Cow::Owned(file.row(number - self.in_memory, &mut recent.borrow_mut())?)
            }
            _ => Cow::Borrowed(&self.values[number * self.width..][..self.width]),
        })
    }

    /// For the search of a hash table, which cannot fail. An error ends it as a match does, and is left in `outcome`.
    #[inline]
    pub fn starts_with(
        &self,
        number: u32,
        key: &[Value],
        recent: &RefCell<RecentBlocks>,
        outcome: &mut Result<()>,
    ) -> bool {
        match self.row(number as usize, recent) {
            Ok(row) => row.starts_with(key),
            Err(error) => {
                *outcome = Err(error);
                true
            }
        }
    }
}

/// Such rows for one thread, with their charge to the session.
pub struct Spool {
    pub rows: SpooledRows,
    pub recent: RefCell<RecentBlocks>,
    pub reservation: Reservation,
}

impl Spool {
    pub fn new(width: usize, memory: &Memory) -> Self {
        Self {
            rows: SpooledRows::new(width),
            recent: RefCell::default(),
            reservation: memory.reserve(),
        }
    }

    #[inline]
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    #[inline]
    pub fn push(&mut self, row: impl IntoIterator<Item = Value>) -> Result<()> {
        // Even rows with no columns must not come without end.
        self.reservation.grow(1)?;
        self.rows.push(row, &mut self.reservation)
    }

    #[inline]
    pub fn row(&self, number: usize) -> Result<Cow<'_, [Value]>> {
        self.rows.row(number, &self.recent)
    }

    pub fn clear(&mut self) {
        self.rows.values.clear();
        self.rows.in_memory = 0;
        if self.rows.file.take().is_some() {
            self.recent.take();
        }
        self.reservation.release();
    }
}
