//! The half of a sort that is on disk: runs of sorted rows in one file, and their merge.

use std::cmp::Ordering;
use std::ops::Range;

use siding_values::{Result, Value};

use crate::row_file::{RecentBlocks, RowFile};

/// Of equal rows, those of the earlier run leave first. Every call must be given the same order.
#[derive(Default)]
pub struct SortedRuns {
    file: Option<RowFile>,
    runs: Vec<SortedRun>,
    /// The runs that have rows left, by their next rows, last first.
    queue: Vec<usize>,
}

struct SortedRun {
    next: Vec<Value>,
    /// The numbers of the rows after that.
    rest: Range<usize>,
    recent: RecentBlocks,
}

impl SortedRuns {
    pub fn add<'a>(
        &mut self,
        rows: impl Iterator<Item = &'a [Value]>,
        order: impl Fn(&[Value], &[Value]) -> Ordering,
    ) -> Result<()> {
        let file = self.file.get_or_insert_with(RowFile::sequential);
        let start = file.len();
        for row in rows {
            file.push(row)?;
        }
        self.runs.push(SortedRun {
            next: Vec::new(),
            rest: start..file.len(),
            recent: RecentBlocks::default(),
        });
        self.advance(self.runs.len() - 1, order)
    }

    pub fn file_bytes(&self) -> u64 {
        self.file.as_ref().map_or(0, RowFile::file_bytes)
    }

    pub fn peek(&self) -> Option<&[Value]> {
        self.queue.last().map(|run| &self.runs[*run].next[..])
    }

    pub fn pop(
        &mut self,
        order: impl Fn(&[Value], &[Value]) -> Ordering,
    ) -> Result<Option<Vec<Value>>> {
        let Some(run) = self.queue.pop() else {
            return Ok(None);
        };
        let row = std::mem::take(&mut self.runs[run].next);
        self.advance(run, order)?;
        if self.queue.is_empty() {
            *self = Self::default();
        }
        Ok(Some(row))
    }

    /// Moves a run to its next row, and puts it in its place among the others if it has one.
    fn advance(
        &mut self,
        number: usize,
        order: impl Fn(&[Value], &[Value]) -> Ordering,
    ) -> Result<()> {
        let run = &mut self.runs[number];
        if let Some((row, file)) = run.rest.next().zip(self.file.as_ref()) {
            run.next = file.row(row, &mut run.recent)?;
            let is_later = |other: &usize| {
                order(&self.runs[*other].next, &self.runs[number].next)
                    .then(other.cmp(&number))
                    .is_gt()
            };
            self.queue
                .insert(self.queue.partition_point(is_later), number);
        }
        Ok(())
    }
}
