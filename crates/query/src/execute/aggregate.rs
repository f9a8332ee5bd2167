//! Grouping. Groups leave in the order of their first rows, and each aggregate is fed its rows in the input's order, so
//! even a sum of floats is the same on every node.
//!
//! Once memory is short, new groups get no states and no state holds rows. Their inputs are [postponed](Postponed).

mod postponed;

use std::cmp::Ordering;
use std::collections::HashSet;

use siding_values::{Accumulator, Result, Value, load_row};

use super::abbreviated::sorted_numbers;
use super::buffer::{KeyTable, Memory, Reservation, check_neighbours, restore, saved, size_of_row};
use super::sort::compare;
use super::spool::Spool;
use super::{Input, Operator, Run, Shared, evaluate_into, evaluate_lazily_into};
use crate::plan::{Access, Aggregate, AggregateCall, Node, Slot, Step};
use postponed::{Postponed, leading_orders};

pub struct Grouping<'p> {
    input: Input<'p>,
    aggregate: &'p Aggregate,
    sets: Vec<Groups>,
    /// The slots that a group's row overwrites, which may be the input's.
    overwritten: Vec<Slot>,
    /// If groups are adjacent: what those slots held when the first row of the next group was read.
    ahead: Option<Vec<Value>>,
    is_exhausted: bool,
    /// The set and the group to return next.
    position: (usize, usize),
    keys: Vec<Value>,
    scratch: Vec<Value>,
    /// For each set, the current row's group.
    current: Vec<usize>,
    /// Empty, or one for each call.
    postponed: Vec<Postponed<'p>>,
    reservation: Reservation,
}

/// The groups of one grouping set.
struct Groups {
    keys: KeyTable,
    dependents: Spool,
    /// One for each call, in each group that came before memory was short.
    states: Vec<State>,
}

struct State {
    accumulator: Box<dyn Accumulator>,

    size: usize,
    held: Option<Box<Held>>,
}

/// Rows that wait until the group is whole. Each is its sort keys and then its arguments.
#[derive(Default)]
struct Held {
    all: Vec<Vec<Value>>,
    /// In no order, so they must be sorted before anything can depend on that.
    distinct: HashSet<Vec<Value>, foldhash::fast::RandomState>,
}

impl Held {
    fn charge(row: &[Value]) -> usize {
        2 * size_of::<Vec<Value>>() + size_of_row(row)
    }
}

fn needs_whole_group(call: &AggregateCall) -> bool {
    call.distinct || !call.order.is_empty()
}

/// Whether the call asks nothing of a value but whether it is NULL.
fn only_counts(call: &AggregateCall) -> bool {
    call.aggregate.function.builtin_name() == "count" && !needs_whole_group(call)
}

/// Gives a call's sort keys for a row, and then its arguments.
#[inline]
fn evaluate_inputs(
    call: &AggregateCall,
    values: &mut Vec<Value>,
    frame: &[Value],
    run: &Run,
) -> Result<()> {
    if call.order.is_empty() {
        return evaluate_lazily_into(values, call.aggregate.arguments.iter(), frame, run);
    }
    evaluate_lazily_into(values, call.order.iter().map(|key| &key.expr), frame, run)?;
    for argument in &call.aggregate.arguments {
        // An argument that is also a key must have the key's value, even if it is volatile.
        let value = match call
            .order
            .iter()
            .position(|key| key.expr.peel() == argument.peel())
        {
            Some(key) => values[key].clone(),
            None => argument.eval_lazily(frame, run)?,
        };
        values.push(value);
    }
    Ok(())
}

impl State {
    #[inline]
    fn add(
        &mut self,
        call: &AggregateCall,
        row: &[Value],
        reservation: &mut Reservation,
        run: &Run,
    ) -> Result<()> {
        if needs_whole_group(call) {
            let held = self.held.get_or_insert_default();
            match call.distinct {
                true if held.distinct.contains(row) => return Ok(()),
                true => drop(held.distinct.insert(row.to_vec())),
                false => held.all.push(row.to_vec()),
            }
            return reservation.grow(Held::charge(row));
        }
        call.aggregate.add(&mut *self.accumulator, row, run)?;
        let size = self.accumulator.memory_size();
        if size > self.size {
            reservation.grow(size - std::mem::replace(&mut self.size, size))?;
        }
        Ok(())
    }

    fn add_held(&mut self, call: &AggregateCall, run: &Run) -> Result<()> {
        if let Some(held) = self.held.take() {
            let mut rows = held.all;
            rows.extend(held.distinct);
            let mut arguments = call.aggregate.arguments.iter();
            let must_check = call.distinct && arguments.any(|it| it.ty.may_have_unlike_rows());
            if must_check {
                rows.sort();
                check_neighbours(rows.iter().map(|row| &row[..]))?;
            }
            let order = |left: &[Value], right: &[Value]| match compare(&call.order, left, right) {
                Ordering::Equal if call.distinct => left.cmp(right),
                ordering => ordering,
            };
            let numbers = match call.aggregate.function.builtin_name() {
                "count" if call.order.is_empty() => Vec::from_iter(0..rows.len()),
                _ => sorted_numbers(rows.len(), |it| &rows[it], &leading_orders(call), order),
            };
            let rows = Vec::from_iter(numbers.into_iter().map(|it| &rows[it]));
            if call
                .order
                .iter()
                .any(|key| key.expr.ty.may_have_unlike_rows())
            {
                check_neighbours(rows.iter().map(|row| &row[..call.order.len()]))?;
            }
            rows.iter().try_for_each(|row| {
                call.aggregate
                    .add(&mut *self.accumulator, &row[call.order.len()..], run)
            })?;
        }
        Ok(())
    }
}

impl<'p> Grouping<'p> {
    pub fn new(input: Input<'p>, aggregate: &'p Aggregate, memory: &Memory) -> Self {
        let groups = |set: &Vec<usize>| Groups {
            keys: KeyTable::comparing(set.iter().map(|key| &aggregate.keys[*key].1.ty), memory),
            dependents: Spool::new(aggregate.dependents.len(), memory),
            states: Vec::new(),
        };
        Self {
            input,
            aggregate,
            sets: aggregate.sets.iter().map(groups).collect(),
            overwritten: aggregate
                .keys
                .iter()
                .map(|(slot, _)| *slot)
                .chain(aggregate.dependents.iter().copied())
                .collect(),
            ahead: None,
            is_exhausted: false,
            position: (0, 0),
            keys: Vec::new(),
            scratch: Vec::new(),
            current: Vec::new(),
            postponed: Vec::new(),
            reservation: memory.reserve(),
        }
    }

    /// The number of the group that the current keys belong to in one set. It is made if it is new.
    #[inline]
    fn group(&mut self, set: usize, frame: &[Value]) -> Result<usize> {
        let (groups, positions) = (&mut self.sets[set], &self.aggregate.sets[set]);
        let (number, is_new) = if positions.is_empty() && groups.keys.len() > 0 {
            (0, false)
        } else if positions.len() == self.keys.len() {
            groups.keys.insert(&self.keys)?
        } else {
            groups
                .keys
                .insert(&saved(&self.keys, positions).collect::<Vec<_>>())?
        };
        if is_new {
            groups
                .dependents
                .push(saved(frame, &self.aggregate.dependents))?;
        }
        if is_new && self.postponed.is_empty() {
            for call in &self.aggregate.calls {
                let accumulator = call.aggregate.start()?;
                let size = accumulator.memory_size();
                self.reservation.grow(size_of::<State>() + size)?;
                groups.states.push(State {
                    accumulator,

                    size,
                    held: None,
                });
            }
        }
        Ok(number)
    }

    fn add_row(&mut self, run: &Run, frame: &[Value]) -> Result<()> {
        let calls = &self.aggregate.calls;
        if self.reservation.should_spill() && self.postponed.is_empty() {
            self.start_postponing()?;
        }
        self.current.clear();
        for set in 0..self.sets.len() {
            let group = self.group(set, frame)?;
            self.current.push(group);
        }
        // Each call's inputs are evaluated once for all sets, so that totals agree even if they are volatile.
        for (position, call) in calls.iter().enumerate() {
            if let Some(filter) = &call.filter
                && !filter.test(frame, run)?
            {
                continue;
            }
            evaluate_inputs(call, &mut self.scratch, frame, run)?;
            if self.scratch.iter().any(Value::is_lazy)
                && (!only_counts(call) || self.scratch.iter().any(Value::hides_null))
            {
                load_row(&mut self.scratch, run)?;
            }
            for (set, group) in self.current.iter().copied().enumerate() {
                match self.sets[set]
                    .states
                    .get_mut(group * calls.len() + position)
                {
                    Some(state) if self.postponed.is_empty() || !needs_whole_group(call) => {
                        state.add(call, &self.scratch, &mut self.reservation, run)?;
                    }
                    _ => self.postponed[position].add((set, group), &self.scratch)?,
                }
            }
        }
        Ok(())
    }

    #[cold]
    fn start_postponing(&mut self) -> Result<()> {
        let calls = &self.aggregate.calls;
        self.postponed = Postponed::for_calls(calls, self.reservation.memory());
        for (set, groups) in self.sets.iter_mut().enumerate() {
            for (place, state) in groups.states.iter_mut().enumerate() {
                let Some(held) = state.held.take() else {
                    continue;
                };
                for row in held.all.into_iter().chain(held.distinct) {
                    self.reservation
                        .resize(self.reservation.bytes() - Held::charge(&row))?;
                    self.postponed[place % calls.len()].add((set, place / calls.len()), &row)?;
                }
            }
        }
        Ok(())
    }

    /// Reads all of the input or, if groups are adjacent, the next group.
    fn fill(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.reservation.release();
        self.postponed.clear();
        self.position = (0, 0);
        for set in 0..self.sets.len() {
            let groups = &mut self.sets[set];
            groups.keys.clear();
            groups.dependents.clear();
            groups.states.clear();
            // The empty set has its one group even if there are no rows.
            if self.aggregate.sets[set].is_empty() {
                self.group(set, frame)?;
            }
        }
        if let Some(values) = self.ahead.take() {
            restore(frame, &self.overwritten, &values);
            self.add_row(run, frame)?;
        }
        while self.input.next(run, frame)? {
            evaluate_into(
                &mut self.keys,
                self.aggregate.keys.iter().map(|(_, key)| key),
                frame,
                run,
            )?;
            if self.aggregate.adjacent
                && self.sets[0].keys.len() > 0
                && self.sets[0].keys.key(0)? != self.keys
            {
                self.ahead = Some(saved(frame, &self.overwritten).collect());
                return Ok(());
            }
            self.add_row(run, frame)?;
        }
        self.is_exhausted = true;
        Ok(())
    }

    fn write_group(
        &mut self,
        (set, number): (usize, usize),
        run: &Run,
        frame: &mut [Value],
    ) -> Result<()> {
        let Aggregate {
            keys,
            sets,
            dependents,
            calls,
            groupings,
            ..
        } = self.aggregate;
        let (groups, positions) = (&mut self.sets[set], &sets[set]);
        keys.iter().for_each(|(slot, _)| frame[*slot] = Value::Null);
        positions
            .iter()
            .zip(groups.keys.key(number)?.iter())
            .for_each(|(key, value)| frame[keys[*key].0] = value.clone());
        restore(frame, dependents, &groups.dependents.row(number)?);
        for (position, call) in calls.iter().enumerate() {
            let mut fresh;
            let accumulator = match groups.states.get_mut(number * calls.len() + position) {
                Some(state) => {
                    state.add_held(call, run)?;
                    &mut state.accumulator
                }
                None => {
                    fresh = call.aggregate.start()?;
                    &mut fresh
                }
            };
            if let Some(postponed) = self.postponed.get_mut(position) {
                postponed.feed((set, number), &mut **accumulator, run)?;
            }
            frame[call.slot] = call.aggregate.finish(&**accumulator, run)?;
        }
        for (slot, arguments) in groupings {
            frame[*slot] = Value::Int(arguments.iter().fold(0, |bits, key| {
                bits << 1 | i64::from(!positions.contains(key))
            }));
        }
        Ok(())
    }
}

impl<'p> Operator<'p> for Grouping<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        (self.ahead, self.is_exhausted, self.position) = (None, false, (self.sets.len(), 0));
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            let (set, number) = self.position;
            match self.sets.get(set) {
                Some(groups) if number < groups.keys.len() => {
                    self.position.1 += 1;
                    return self.write_group((set, number), run, frame).map(|()| true);
                }
                Some(_) => self.position = (set + 1, 0),
                None if self.is_exhausted => return Ok(false),
                None => {
                    self.fill(run, frame)?;
                    self.postponed
                        .iter_mut()
                        .try_for_each(Postponed::write_run)?;
                }
            }
        }
    }

    fn driver(&mut self) -> Option<&mut Input<'p>> {
        Some(&mut self.input)
    }
}

/// `count(*)` of a whole table, which the snapshot knows without reading a row.
pub struct KnownCount {
    slot: Slot,
    count: u64,
    is_due: bool,
}

pub fn known_count(aggregate: &Aggregate, input: &Node, shared: &Shared) -> Option<KnownCount> {
    let (Step::Scan(scan), [call], [], [_]) = (
        &input.step,
        &aggregate.calls[..],
        &aggregate.keys[..],
        &aggregate.sets[..],
    ) else {
        return None;
    };
    let counts_all =
        call.aggregate.function.builtin_name() == "count" && call.expressions().next().is_none();
    let count = (counts_all && matches!(scan.access, Access::Full))
        .then(|| shared.snapshot.count(&scan.slots.table))??;
    Some(KnownCount {
        slot: call.slot,
        count,
        is_due: false,
    })
}

impl<'p> Operator<'p> for KnownCount {
    fn open(&mut self, _: &Run<'_, 'p>, _: &mut [Value]) -> Result<()> {
        self.is_due = true;
        Ok(())
    }

    fn next(&mut self, _: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        frame[self.slot] = Value::Int(self.count as i64);
        Ok(std::mem::take(&mut self.is_due))
    }
}
