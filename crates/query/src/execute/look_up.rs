//! Looking rows up in a query of WITH, as a correlated subquery does for each of its outer rows.
//!
//! It is a hash join whose left side is one empty row, but its table is filled only as far as a scan would have read.
//! A search that stops at its first match then never meets a later row's error, nor runs a recursion without end.

use siding_values::{Context, Expr, Result, Value};

use super::buffer::{Buffer, KeyTable, Memory, Reservation, is_unchanged, looser, restore, saved};
use super::{Input, Operator, Run, all_hold, evaluate_into};
use crate::plan::{Join, JoinKind, Node, Step};

/// Whether a hash join is such a look-up.
pub fn is_look_up(join: &Join, inputs: &[Node]) -> bool {
    let mut source = &inputs[1];
    // These read nothing of their last row when they make the next, so other rows may be put in its slots meanwhile.
    while matches!(
        source.step,
        Step::Filter(_) | Step::Gate(_) | Step::Project(_)
    ) {
        source = &source.inputs[0];
    }
    join.kind == JoinKind::Inner
        && matches!(inputs[0].step, Step::Unit)
        && matches!(source.step, Step::Common(_))
}

pub struct LookUp<'p> {
    input: Input<'p>,
    join: &'p Join,
    /// Pairs of what is sought and the key that must equal it.
    hash: &'p [(Expr, Expr)],
    /// The values of the outer slots for which the input was opened, once it has been.
    outer: Option<Vec<Value>>,
    is_exhausted: bool,
    /// The rows so far, their keys, and for each key the numbers of its rows.
    rows: Buffer,
    keys: KeyTable,
    rows_by_key: Vec<Vec<usize>>,
    reservation: Reservation,
    /// The key that is sought, once it is known, and how many of its rows have been tried.
    sought: Option<Vec<Value>>,
    tried: usize,
}

impl<'p> LookUp<'p> {
    pub fn new(
        input: Input<'p>,
        join: &'p Join,
        hash: &'p [(Expr, Expr)],
        memory: &Memory,
    ) -> Self {
        let types = hash.iter().map(|(sought, key)| looser(sought, key));
        Self {
            input,
            join,
            hash,
            outer: None,
            is_exhausted: false,
            rows: Buffer::new(join.carried[1].len(), memory),
            keys: KeyTable::comparing(types, memory),
            rows_by_key: Vec::new(),
            reservation: memory.reserve(),
            sought: None,
            tried: 0,
        }
    }

    /// Adds the input's next row that has a whole key, if there is another.
    fn read_row(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let mut key = Vec::new();
        while !self.is_exhausted && self.input.next(run, frame)? {
            evaluate_into(&mut key, self.hash.iter().map(|(_, key)| key), frame, run)?;
            if key.iter().any(Value::is_null) {
                continue;
            }
            let (number, is_new) = self.keys.insert(&key)?;
            if is_new {
                self.reservation.grow(size_of::<Vec<usize>>())?;
                self.rows_by_key.push(Vec::with_capacity(1));
            }
            self.rows_by_key[number].push(self.rows.len());
            self.rows.push(saved(frame, &self.join.carried[1]))?;
            return Ok(true);
        }
        self.is_exhausted = true;
        Ok(false)
    }

    /// The next row that has the sought key, among those that have been read.
    fn known_match(&mut self, run: &Run, frame: &[Value]) -> Result<Option<usize>> {
        // With no row to compare it with, what is sought is not evaluated, and so cannot fail.
        if self.rows.len() == 0 {
            return Ok(None);
        }
        let sought = match &self.sought {
            Some(sought) => sought,
            None => {
                let mut sought = Vec::new();
                evaluate_into(&mut sought, self.hash.iter().map(|(it, _)| it), frame, run)?;
                self.sought.insert(sought)
            }
        };
        let Some(number) = self.keys.find(sought)? else {
            return Ok(None);
        };
        Ok(self.rows_by_key[number].get(self.tried).copied())
    }
}

impl<'p> Operator<'p> for LookUp<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        (self.sought, self.tried) = (None, 0);
        let slots = &self.join.outer;
        if let Some(outer) = &self.outer
            && is_unchanged(frame, slots, outer)
            && (self.join.is_repeatable || slots.is_empty())
        {
            return Ok(());
        }
        self.rows.clear();
        self.keys.clear();
        self.rows_by_key.clear();
        self.reservation.release();
        self.is_exhausted = false;
        self.outer = Some(saved(frame, slots).collect());
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            run.check_interrupt()?;
            if let Some(row) = self.known_match(run, frame)? {
                self.tried += 1;
                restore(frame, &self.join.carried[1], self.rows.row(row));
                if all_hold(&self.join.conditions, frame, run)? {
                    return Ok(true);
                }
            } else if !self.read_row(run, frame)? {
                return Ok(false);
            }
        }
    }
}
