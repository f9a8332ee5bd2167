//! Queries of WITH, and recursion.

use std::cell::RefCell;
use std::rc::Rc;

use siding_values::{Context, Error, Result, Value, load_row};

use super::buffer::{
    Buffer, KeyTable, Memory, Reservation, is_unchanged, restore, saved, size_of_row,
};
use super::spool::Spool;
use super::{Input, Operator, Run};
use crate::plan::{CommonScan, Slot};

/// A query of WITH, with the rows that it has given so far for one set of outer values.
pub struct Produced<'p> {
    slots: &'p [Slot],
    operator: Option<Input<'p>>,
    /// It has all of the plan's slots, so it is charged for, and given up when the rows end.
    frame: Vec<Value>,
    reservation: Reservation,
    outer: Vec<Value>,
    rows: Spool,
    /// The error that ended the rows. One reader may put it off, and the next must meet it at the same place.
    failure: Option<Error>,
}

pub type SharedRows<'p> = Rc<RefCell<Produced<'p>>>;

/// The rows of a query for the values that some outer slots have in `frame`.
fn rows_of<'p>(
    run: &Run<'_, 'p>,
    id: usize,
    outer_slots: &[Slot],
    frame: &[Value],
) -> Result<SharedRows<'p>> {
    crate::check_stack()?;
    let known = &run.shared.common_tables[id];
    if let Some(rows) = known
        .borrow()
        .as_ref()
        .filter(|rows| is_unchanged(frame, outer_slots, &rows.borrow().outer))
    {
        return Ok(rows.clone());
    }
    let table = run.shared.plan.common_tables[id]
        .as_ref()
        .ok_or_else(|| Error::internal("a WITH query was not planned"))?;
    let outer: Vec<Value> = saved(frame, outer_slots).collect();
    let (mut operator, mut frame) = (run.shared.operator(&table.node), run.shared.new_frame());
    let mut reservation = run.shared.memory.reserve();
    reservation.grow(size_of_row(&frame))?;
    restore(&mut frame, outer_slots, &outer);
    operator.open(run, &mut frame)?;
    let rows = Spool::new(table.slots.len(), &run.shared.memory);
    let produced = Rc::new(RefCell::new(Produced {
        slots: &table.slots,
        operator: Some(operator),
        frame,
        reservation,
        outer,
        rows,
        failure: None,
    }));
    Ok(known.borrow_mut().insert(produced).clone())
}

impl<'p> Produced<'p> {
    /// Adds a row, if there is another.
    fn advance(&mut self, run: &Run<'_, 'p>) -> Result<bool> {
        if let Some(failure) = &self.failure {
            return Err(failure.clone());
        }
        let Some(operator) = &mut self.operator else {
            return Ok(false);
        };
        let outcome = operator.next(run, &mut self.frame);
        if !outcome.inspect_err(|error| self.failure = Some(error.clone()))? {
            self.operator = None;
            self.frame = Vec::new();
            self.reservation.release();
            return Ok(false);
        }
        self.rows
            .push(saved(&self.frame, self.slots))
            .map(|()| true)
    }
}

/// Finishes a write that is in a WITH clause, however much of its result was read.
pub fn run_to_end(run: &Run, id: usize) -> Result<()> {
    let rows = rows_of(run, id, &[], &[])?;
    while rows.borrow_mut().advance(run)? {}
    Ok(())
}

pub struct CommonRows<'p> {
    scan: &'p CommonScan,
    produced: Option<SharedRows<'p>>,
    position: usize,
}

impl<'p> CommonRows<'p> {
    pub fn new(scan: &'p CommonScan) -> Self {
        Self {
            scan,
            produced: None,
            position: 0,
        }
    }
}

impl<'p> Operator<'p> for CommonRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        (self.produced, self.position) = (
            Some(rows_of(run, self.scan.id, &self.scan.outer, frame)?),
            0,
        );
        run.check_interrupt()
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let Some(mut produced) = self.produced.as_ref().map(|produced| produced.borrow_mut())
        else {
            return Ok(false);
        };
        if self.position == produced.rows.len() && !produced.advance(run)? {
            return Ok(false);
        }
        restore(frame, &self.scan.slots, &produced.rows.row(self.position)?);
        self.position += 1;
        Ok(true)
    }
}

/// See [`Step::Restart`](crate::plan::Step::Restart).
pub struct Restart<'p> {
    input: Input<'p>,
    slot: Slot,
}

impl<'p> Restart<'p> {
    pub fn new(input: Input<'p>, slot: Slot) -> Self {
        Self { input, slot }
    }
}

impl<'p> Operator<'p> for Restart<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let generation = run.shared.generations.get() + 1;
        run.shared.generations.set(generation);
        frame[self.slot] = Value::Int(generation);
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        self.input.next(run, frame)
    }
}

pub struct WorkRows<'p> {
    generation: Slot,
    slots: &'p [Slot],
    round: Option<Rc<Buffer>>,
    position: usize,
}

impl<'p> WorkRows<'p> {
    pub fn new(generation: Slot, slots: &'p [Slot]) -> Self {
        Self {
            generation,
            slots,
            round: None,
            position: 0,
        }
    }
}

impl<'p> Operator<'p> for WorkRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let generation = frame[self.generation].as_int();
        (self.round, self.position) = (
            generation.and_then(|it| run.shared.rounds.borrow().get(&it).cloned()),
            0,
        );
        run.check_interrupt()
    }

    fn next(&mut self, _: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        let Some(round) = self
            .round
            .as_ref()
            .filter(|round| self.position < round.len())
        else {
            return Ok(false);
        };
        restore(frame, self.slots, round.row(self.position));
        self.position += 1;
        Ok(true)
    }
}

/// Yields each row as it is found, so a LIMIT above ends a recursion that would not end by itself.
pub struct Recursion<'p> {
    /// The seed and the recursive term.
    inputs: [Input<'p>; 2],
    current: usize,
    generation_slot: Slot,
    generation: i64,
    slots: &'p [Slot],
    /// All rows so far, unless duplicates are kept.
    seen: Option<KeyTable>,
    round: Buffer,
}

impl<'p> Recursion<'p> {
    pub fn new(
        inputs: [Input<'p>; 2],
        all: bool,
        generation_slot: Slot,
        slots: &'p [Slot],
        memory: &Memory,
    ) -> Self {
        let seen = (!all).then(|| KeyTable::new(slots.len(), memory));
        Self {
            inputs,
            current: 0,
            generation_slot,
            generation: 0,
            slots,
            seen,
            round: Buffer::new(slots.len(), memory),
        }
    }

    fn start_round(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        let generation = run.shared.generations.get() + 1;
        run.shared.generations.set(generation);
        run.shared
            .rounds
            .borrow_mut()
            .remove(&std::mem::replace(&mut self.generation, generation));
        run.shared
            .rounds
            .borrow_mut()
            .insert(generation, Rc::new(self.round.take()));
        frame[self.generation_slot] = Value::Int(generation);
        self.current = 1;
        self.inputs[1].open(run, frame)
    }
}

impl<'p> Operator<'p> for Recursion<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.seen.iter_mut().for_each(KeyTable::clear);
        self.round.clear();
        self.current = 0;
        self.inputs[0].open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            while self.inputs[self.current].next(run, frame)? {
                let mut row: Vec<Value> = saved(frame, self.slots).collect();
                if self.seen.is_some() {
                    load_row(&mut row, run)?;
                }
                if self
                    .seen
                    .as_mut()
                    .map_or(Ok(true), |seen| seen.insert(&row).map(|(_, is_new)| is_new))?
                {
                    return self.round.push(row).map(|()| true);
                }
            }
            if self.round.len() == 0 {
                return Ok(false);
            }
            self.start_round(run, frame)?;
        }
    }
}
