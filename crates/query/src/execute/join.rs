//! Nested loops, merge joins and hash joins. All yield rows in the order of their left input.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use siding_values::{Context, Expr, Result, Value};

use super::buffer::{
    Buffer, Memory, OrderedKeys, Reservation, is_unchanged, looser, restore, row_number, saved,
    widened,
};
use super::memo::Memo;
use super::spool::SpooledRows;
use super::{Input, Operator, Run, all_hold, evaluate_into};
use crate::plan::{Join, JoinKind, Slot};
use crate::row_file::RecentBlocks;

fn fill_with_nulls(frame: &mut [Value], slots: &[Slot]) {
    slots.iter().for_each(|slot| frame[*slot] = Value::Null);
}

/// Where a join is with its current left row.
#[derive(Clone, Copy, PartialEq)]
enum Progress {
    NeedsRow,
    Unmatched,
    Matched,
}

impl Progress {
    /// Takes note of a match, or of there being no more, and says whether that makes a row of the join.
    #[inline]
    fn step(&mut self, join: &Join, is_match: bool, frame: &mut [Value]) -> bool {
        if is_match {
            let needs_one = matches!(join.kind, JoinKind::Semi | JoinKind::Anti);
            *self = if needs_one {
                Self::NeedsRow
            } else {
                Self::Matched
            };
            return join.kind != JoinKind::Anti;
        }
        let is_kept = *self == Self::Unmatched
            && matches!(join.kind, JoinKind::Left | JoinKind::Full | JoinKind::Anti);
        if is_kept {
            fill_with_nulls(frame, &join.carried[1]);
        }
        *self = Self::NeedsRow;
        is_kept
    }
}

pub struct NestedLoop<'p> {
    left: Input<'p>,
    right: Input<'p>,
    join: &'p Join,
    progress: Progress,
}

impl<'p> NestedLoop<'p> {
    pub fn new([left, mut right]: [Input<'p>; 2], join: &'p Join, memory: &Memory) -> Self {
        assert!(
            !join.kind.yields_leftovers(),
            "a loop cannot remember its right rows"
        );
        if join.is_repeatable {
            let needs_one =
                matches!(join.kind, JoinKind::Semi | JoinKind::Anti) && join.conditions.is_empty();
            right = Box::new(Memo::new(
                right,
                &join.outer,
                &join.carried[1],
                needs_one,
                memory,
            ));
        }
        Self {
            left,
            right,
            join,
            progress: Progress::NeedsRow,
        }
    }

    fn next_match(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.right.next(run, frame)? {
            if all_hold(&self.join.conditions, frame, run)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl<'p> Operator<'p> for NestedLoop<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.progress = Progress::NeedsRow;
        self.left.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            if self.progress == Progress::NeedsRow {
                if !self.left.next(run, frame)? {
                    return Ok(false);
                }
                self.right.open(run, frame)?;
                self.progress = Progress::Unmatched;
            }
            let is_match = self.next_match(run, frame)?;
            if self.progress.step(self.join, is_match, frame) {
                return Ok(true);
            }
        }
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.left)
    }
}

pub struct MergeJoin<'p> {
    left: Input<'p>,
    right: Input<'p>,
    join: &'p Join,
    keys: &'p (Expr, Expr),
    /// The right rows that have `key`, and how many of them the current left row has met.
    group: Buffer,
    key: Value,
    met: usize,
    /// The key of the last right row that was read, if that is yet to have its turn, and what it wrote.
    ahead: Option<Value>,
    last_read: Vec<Value>,
    is_exhausted: bool,
    progress: Progress,
}

impl<'p> MergeJoin<'p> {
    pub fn new(
        [left, right]: [Input<'p>; 2],
        join: &'p Join,
        keys: &'p (Expr, Expr),
        memory: &Memory,
    ) -> Self {
        let (group, progress) = (
            Buffer::new(join.carried[1].len(), memory),
            Progress::NeedsRow,
        );
        let (key, ahead, last_read) = Default::default();
        Self {
            left,
            right,
            join,
            keys,
            group,
            key,
            met: 0,
            ahead,
            last_read,
            is_exhausted: false,
            progress,
        }
    }

    /// Reads the right input up to the end of the rows that have `key`, which is not NULL.
    fn gather(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let carried = &self.join.carried[1];
        restore(frame, carried, &self.last_read);
        while !self.is_exhausted {
            match self.ahead.take_if(|ahead| *ahead <= self.key) {
                Some(key) if key == self.key => self.group.push(saved(frame, carried))?,
                None if self.ahead.is_some() => break,
                _ => {}
            }
            self.is_exhausted = !self.right.next(run, frame)?;
            self.ahead = (!self.is_exhausted)
                .then(|| self.keys.1.eval(frame, run))
                .transpose()?;
        }
        self.last_read.clear();
        self.last_read.extend(saved(frame, carried));
        Ok(())
    }

    fn next_match(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.met < self.group.len() {
            run.check_interrupt()?;
            restore(frame, &self.join.carried[1], self.group.row(self.met));
            self.met += 1;
            if all_hold(&self.join.conditions, frame, run)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl<'p> Operator<'p> for MergeJoin<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        (self.key, self.ahead, self.is_exhausted, self.progress) =
            (Value::Null, None, false, Progress::NeedsRow);
        self.group.clear();
        self.last_read.clear();
        self.left.open(run, frame)?;
        self.right.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            if self.progress == Progress::NeedsRow {
                if !self.left.next(run, frame)? {
                    return Ok(false);
                }
                let key = self.keys.0.eval(frame, run)?;
                if key != self.key {
                    self.key = key;
                    self.group.clear();
                    if !self.key.is_null() {
                        self.gather(run, frame)?;
                    }
                }
                (self.met, self.progress) = (0, Progress::Unmatched);
            }
            let is_match = self.next_match(run, frame)?;
            if self.progress.step(self.join, is_match, frame) {
                return Ok(true);
            }
        }
    }
}

/// The end of a chain.
const NONE: u32 = u32::MAX;

/// The right rows of a hash join. It does not change once it is built, so helpers can share it.
pub struct Hashed {
    /// Each row's keys and then its carried values.
    rows: SpooledRows,
    /// For each row, the next with its key.
    following: Vec<u32>,
    chains: HashTable<Chain>,
    hasher: RandomState,
    ordered: OrderedKeys,
    /// The values of the outer slots that it was built for.
    outer: Vec<Value>,
}

/// By the address of their joins.
pub type Tables = BTreeMap<usize, Arc<Hashed>>;

/// The first and last row of one key.
struct Chain {
    hash: u32,
    first: u32,
    last: u32,
}

pub struct HashJoin<'p> {
    left: Input<'p>,
    right: Input<'p>,
    join: &'p Join,
    hash: &'p [(Expr, Expr)],
    table: Option<Arc<Hashed>>,
    /// Of that table.
    recent: RefCell<RecentBlocks>,
    reservation: Reservation,
    /// Which rows have had a match, if those without are wanted.
    matched: Vec<bool>,
    key: Vec<Value>,
    candidate: u32,
    progress: Progress,
    /// Once the left rows are done, the next right row that may lack a match.
    leftover: Option<usize>,
}

impl<'p> HashJoin<'p> {
    pub fn new(
        [left, right]: [Input<'p>; 2],
        join: &'p Join,
        hash: &'p [(Expr, Expr)],
        memory: &Memory,
    ) -> Self {
        let (table, matched, key, leftover) = Default::default();
        let (reservation, progress) = (memory.reserve(), Progress::NeedsRow);
        Self {
            left,
            right,
            join,
            hash,
            table,
            recent: RefCell::default(),
            reservation,
            matched,
            key,
            candidate: NONE,
            progress,
            leftover,
        }
    }

    #[inline]
    fn restore_row(&self, table: &Hashed, row: usize, frame: &mut [Value]) -> Result<()> {
        let row = table.rows.row(row, &self.recent)?;
        restore(frame, &self.join.carried[1], &row[self.hash.len()..]);
        Ok(())
    }

    fn keeps_right(&self) -> bool {
        self.join.kind.yields_leftovers()
    }

    /// Whether the table is empty, and the join therefore too.
    #[inline]
    fn has_no_rows(&self) -> bool {
        self.table
            .as_ref()
            .is_some_and(|it| it.following.is_empty())
            && !matches!(
                self.join.kind,
                JoinKind::Left | JoinKind::Full | JoinKind::Anti
            )
    }

    fn build(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.reservation.release();
        let needs_one = matches!(self.join.kind, JoinKind::Semi | JoinKind::Anti)
            && self.join.conditions.is_empty();
        self.recent.take();
        let mut table = Hashed {
            rows: SpooledRows::new(self.hash.len() + self.join.carried[1].len()),
            following: Vec::new(),
            chains: HashTable::new(),
            hasher: RandomState::default(),
            ordered: OrderedKeys::new(self.hash.iter().map(|(left, right)| looser(left, right))),
            outer: Vec::new(),
        };
        self.right.open(run, frame)?;
        while self.right.next(run, frame)? {
            evaluate_into(
                &mut self.key,
                self.hash.iter().map(|(_, key)| key),
                frame,
                run,
            )?;
            let row = row_number(table.following.len())?;
            table.ordered.add(&self.key, &mut self.reservation)?;
            let hash = table.hasher.hash_one(&self.key[..]) as u32;
            if !self.key.iter().any(Value::is_null) {
                let mut outcome = Ok(());
                let is_same = |chain: &Chain| {
                    chain.hash == hash
                        && table.rows.starts_with(
                            chain.first,
                            &self.key,
                            &self.recent,
                            &mut outcome,
                        )
                };
                let entry = table
                    .chains
                    .entry(widened(hash), is_same, |chain| widened(chain.hash));
                outcome?;
                match entry {
                    Entry::Vacant(place) => {
                        _ = place.insert(Chain {
                            hash,
                            first: row,
                            last: row,
                        })
                    }
                    Entry::Occupied(_) if needs_one => continue,
                    Entry::Occupied(chain) => {
                        table.following
                            [std::mem::replace(&mut chain.into_mut().last, row) as usize] = row
                    }
                }
            } else if !self.keeps_right() {
                continue;
            }
            table.following.push(NONE);
            self.reservation.grow(2 * size_of::<Chain>())?;
            let values = self
                .key
                .drain(..)
                .chain(saved(frame, &self.join.carried[1]));
            table.rows.push(values, &mut self.reservation)?;
        }
        self.matched = vec![
            false;
            if self.keeps_right() {
                table.following.len()
            } else {
                0
            }
        ];
        table.outer = saved(frame, &self.join.outer).collect();
        self.table = Some(Arc::new(table));
        Ok(())
    }

    /// Moves to the next left row, and to the first right row with its key.
    fn probe(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        // With no left row, there may be no need for the table.
        let has_row = self.left.next(run, frame)?;
        if self.table.is_none() && (has_row || self.keeps_right()) {
            self.build(run, frame)?;
        }
        let Some(table) = self.table.as_ref().filter(|_| has_row) else {
            return Ok(false);
        };
        if self.has_no_rows() {
            return Ok(false);
        }
        evaluate_into(
            &mut self.key,
            self.hash.iter().map(|(key, _)| key),
            frame,
            run,
        )?;
        table.ordered.check(&self.key)?;
        let (hash, mut outcome) = (table.hasher.hash_one(&self.key[..]) as u32, Ok(()));
        let is_same = |chain: &Chain| {
            chain.hash == hash
                && table
                    .rows
                    .starts_with(chain.first, &self.key, &self.recent, &mut outcome)
        };
        self.candidate = table
            .chains
            .find(widened(hash), is_same)
            .map_or(NONE, |chain| chain.first);
        self.progress = Progress::Unmatched;
        outcome.map(|()| true)
    }

    fn next_match(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while let Some(table) = self.table.as_ref().filter(|_| self.candidate != NONE) {
            let row = self.candidate as usize;
            self.candidate = table.following[row];
            if self.candidate != NONE {
                run.check_interrupt()?;
            }
            let only_marks = self.join.kind.yields_only_leftovers();
            if only_marks && self.matched[row] {
                if self.join.conditions.is_empty() {
                    // All the rows of one key were marked together.
                    self.candidate = NONE;
                }
                continue;
            }
            self.restore_row(table, row, frame)?;
            if all_hold(&self.join.conditions, frame, run)? {
                if let Some(matched) = self.matched.get_mut(row) {
                    *matched = true;
                }
                if !only_marks {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

impl<'p> Operator<'p> for HashJoin<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        // A volatile input that reads outer values is run for each outer row, even if two of them are equal.
        let is_stale = !self.join.is_repeatable && !self.join.outer.is_empty();
        self.table
            .take_if(|table| is_stale || !is_unchanged(frame, &self.join.outer, &table.outer));
        self.matched.fill(false);
        (self.progress, self.leftover) = (Progress::NeedsRow, None);
        self.left.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.leftover.is_none() {
            if self.progress == Progress::NeedsRow && !self.probe(run, frame)? {
                self.leftover = Some(0);
                break;
            }
            let is_match = self.next_match(run, frame)?;
            if self.progress.step(self.join, is_match, frame) {
                return Ok(true);
            }
        }
        let wants_matched = self.join.kind == JoinKind::RightSemi;
        let mut rest = self.leftover.unwrap_or(0)..self.matched.len();
        let Some(row) = rest.find(|row| self.matched[*row] == wants_matched) else {
            return Ok(false);
        };
        self.leftover = Some(row + 1);
        fill_with_nulls(frame, &self.join.carried[0]);
        if let Some(table) = &self.table {
            self.restore_row(table, row, frame)?;
        }
        Ok(true)
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.left)
    }

    fn share_table(
        &mut self,
        tables: &mut Tables,
        run: &Run<'_, 'p>,
        frame: &mut [Value],
    ) -> Result<bool> {
        let key = std::ptr::from_ref(self.join).addr();
        if self.table.is_none() && !tables.contains_key(&key) {
            self.build(run, frame)?;
        }
        match &self.table {
            Some(table) => _ = tables.insert(key, Arc::clone(table)),
            None => self.table = tables.get(&key).cloned(),
        }
        Ok(!self.has_no_rows())
    }
}
