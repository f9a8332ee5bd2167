//! Remembering a correlated subquery's answer for each of its outer values, as `memo` does for the inner side of a loop.

use siding_values::{Result, Value};

use super::buffer::{KeyTable, Memory, Reservation};
use super::memo::{CAPACITY, is_plain, is_worth_trying};

pub struct Answers {
    keys: KeyTable,
    /// One for each key. `None` if its run failed.
    values: Vec<Option<Value>>,
    reservation: Reservation,
    runs: usize,
    hits: usize,
}

impl Answers {
    pub fn new(width: usize, memory: &Memory) -> Self {
        Self {
            keys: KeyTable::new(width, memory),
            values: Vec::new(),
            reservation: memory.reserve(),
            runs: 0,
            hits: 0,
        }
    }

    /// The answer for these outer values, which `compute` gives unless it is known.
    pub fn get(
        &mut self,
        outer: &[Value],
        compute: impl FnOnce() -> Result<Value>,
    ) -> Result<Value> {
        self.runs += 1;
        if !is_worth_trying(self.runs, self.keys.len(), self.hits) || !outer.iter().all(is_plain) {
            return compute();
        }
        if self.keys.bytes() + self.reservation.bytes() > CAPACITY {
            self.keys.clear();
            self.values.clear();
            self.reservation.release();
            self.hits = 0;
        }
        let (key, _) = self.keys.insert(outer)?;
        self.values.resize(self.keys.len(), None);
        if let Some(known) = &self.values[key] {
            self.hits += 1;
            return Ok(known.clone());
        }
        let value = compute()?;
        self.reservation.grow(value.memory_size())?;
        Ok(self.values[key].insert(value).clone())
    }
}
