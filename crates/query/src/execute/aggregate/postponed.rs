//! The inputs of an aggregate for which memory has no room.
//!
//! They are sorted by their groups, which leave in that same order. The sort is stable, so an aggregate gets its rows just as
//! it would have in memory.

use std::cmp::Ordering;

use siding_values::key::Order;
use siding_values::{Accumulator, Context, Result, Value, error};

use crate::execute::Run;
use crate::execute::abbreviated::sorted_numbers;
use crate::execute::buffer::{Buffer, Memory, check_comparable};
use crate::execute::sort::{compare, run_bytes};
use crate::execute::sorted_runs::SortedRuns;
use crate::plan::AggregateCall;

/// A grouping set, and a group's number in it.
pub type Group = (usize, usize);

/// Each row is its group's label, its sort keys and its arguments.
pub struct Postponed<'p> {
    call: &'p AggregateCall,
    rows: Buffer,
    run_bytes: usize,
    runs: SortedRuns,
    /// Ends a runaway statement long before it fills the disk.
    file_bytes_max: u64,
}

fn label((set, number): Group) -> Value {
    Value::Int((set as i64) << 32 | number as i64)
}

/// How a call's rows are sorted by their first values: its keys or else, to tell the distinct ones, its arguments.
pub fn leading_orders(call: &AggregateCall) -> Vec<Order> {
    match call.distinct && call.order.is_empty() {
        true => vec![Order::ASCENDING; call.aggregate.arguments.len()],
        false => call.order.iter().map(|key| key.order).collect(),
    }
}

fn order(call: &AggregateCall) -> impl Fn(&[Value], &[Value]) -> Ordering + Copy {
    move |left, right| {
        let ordering = left[0]
            .cmp(&right[0])
            .then_with(|| compare(&call.order, &left[1..], &right[1..]));
        if call.distinct {
            ordering.then_with(|| left.cmp(right))
        } else {
            ordering
        }
    }
}

impl<'p> Postponed<'p> {
    /// One for each call. Together they take the memory of one sort.
    pub fn for_calls(calls: &'p [AggregateCall], memory: &Memory) -> Vec<Self> {
        let new = |call: &'p AggregateCall| Self {
            call,
            rows: Buffer::new(
                1 + call.order.len() + call.aggregate.arguments.len(),
                memory,
            ),
            run_bytes: run_bytes(memory) / calls.len(),
            runs: SortedRuns::default(),
            file_bytes_max: 8 * memory.limit() as u64,
        };
        calls.iter().map(new).collect()
    }

    pub fn add(&mut self, group: Group, row: &[Value]) -> Result<()> {
        self.rows
            .push([label(group)].into_iter().chain(row.iter().cloned()))?;
        if self.rows.bytes() > self.run_bytes {
            self.write_run()?;
        }
        Ok(())
    }

    /// To be called after the last row, too.
    pub fn write_run(&mut self) -> Result<()> {
        let (rows, order) = (self.rows.take(), order(self.call));
        let mut orders = leading_orders(self.call);
        orders.insert(0, Order::ASCENDING);
        let sorted = sorted_numbers(rows.len(), |number| rows.row(number), &orders, order);
        self.runs
            .add(sorted.into_iter().map(|number| rows.row(number)), order)?;
        if self.runs.file_bytes() > self.file_bytes_max {
            return Err(error!(OUT_OF_MEMORY, "out of memory").with_detail(format!(
                "The inputs of {} need more than {} MB of disk as well.",
                self.call.aggregate.function.name,
                self.file_bytes_max >> 20
            )));
        }
        Ok(())
    }

    /// Gives an accumulator the rows of a group. Each group must have its turn, in order.
    pub fn feed(
        &mut self,
        group: Group,
        accumulator: &mut dyn Accumulator,
        run: &Run,
    ) -> Result<()> {
        let (call, label, mut previous) = (self.call, label(group), Vec::new());
        let first_argument = 1 + call.order.len();
        let mut reservation = run.shared.memory.reserve();
        while self.runs.peek().is_some_and(|row| row[0] == label) {
            run.check_interrupt()?;
            let row = self.runs.pop(order(call))?.expect("it was just seen");
            let compared = if call.distinct {
                row.len()
            } else {
                first_argument
            };
            check_comparable(&row[..compared], &previous)?;
            if !call.distinct || row != previous {
                call.aggregate
                    .add(accumulator, &row[first_argument..], run)?;
                reservation.resize(accumulator.memory_size())?;
            }
            previous = row;
        }
        Ok(())
    }
}
