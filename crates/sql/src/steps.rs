//! A limit on the work of users' code that runs with no client to cancel it.
//!
//! A time-out would end it on one node and not on another, or because the node was paused. So work
//! is counted in *steps*, which are the same on every node. A step is about one expression, one
//! round of a loop, or one row of a query.

use std::cell::Cell;
use std::sync::Arc;

use siding_tables::Interrupt;
use siding_values::{Error, Result, error};

/// To make a value takes a step for each so many bytes of it.
const BYTES_MADE_IN_A_STEP: usize = 64;
/// Any step may read the largest value so far, and so counts once more for each so many bytes of it.
const BYTES_READ_IN_A_STEP: usize = 4 << 10;

/// The steps that a transaction has left. Once they run out every step fails, so a function gains
/// nothing by catching the error.
pub struct StepLimit {
    /// That of whoever waits for the result.
    interrupt: Arc<Interrupt>,
    left: Cell<u64>,
    /// How many steps each one counts as.
    weight: Cell<u64>,
}

impl StepLimit {
    pub fn new(steps: u64, interrupt: &Arc<Interrupt>) -> Self {
        Self {
            interrupt: Arc::clone(interrupt),
            left: Cell::new(steps),
            weight: Cell::new(1),
        }
    }

    pub fn left(&self) -> u64 {
        self.left.get()
    }

    /// Fails if there are not as many left, or the work was interrupted.
    pub fn take(&self, steps: u64) -> Result<()> {
        self.spend(steps.saturating_mul(self.weight.get()))
    }

    /// Takes the steps for making, or being given, a value of this size.
    pub fn take_for_value(&self, bytes: usize) -> Result<()> {
        let weight = 1 + (bytes / BYTES_READ_IN_A_STEP) as u64;
        self.weight.set(self.weight.get().max(weight));
        self.spend(1 + (bytes / BYTES_MADE_IN_A_STEP) as u64)
    }

    fn spend(&self, steps: u64) -> Result<()> {
        self.interrupt.check()?;
        self.left.set(self.left().saturating_sub(steps));
        if self.left() == 0 {
            return Err(out_of_steps());
        }
        Ok(())
    }
}

pub fn out_of_steps() -> Error {
    error!(PROGRAM_LIMIT_EXCEEDED, "a function takes too many steps")
}
