//! Remembering what the inner side of a loop gave for each outer value, as when many rows have one parent.
//!
//! No statistic says whether values will repeat, so a loop tries it and gives up if they do not. Either way its rows
//! and their order are the same.

use std::ops::Range;

use siding_values::{Result, Value};

use super::buffer::{Buffer, KeyTable, Memory, restore, saved};
use super::{Input, Operator, Run};
use crate::plan::Slot;

/// A short loop is not worth remembering anything for.
const UNREMEMBERED_RUNS: usize = 16;

/// After so many values have been remembered, at least one run in `HIT_SHARE` must have been a repeat.
const TRIAL_KEYS: usize = 256;
const HIT_SHARE: usize = 16;

/// The most memory that is spent before all is forgotten.
pub const CAPACITY: usize = 4 << 20;

/// Whether to go on remembering, after so many runs, with so many keys that have had so many repeats.
pub fn is_worth_trying(runs: usize, keys: usize, hits: usize) -> bool {
    runs > UNREMEMBERED_RUNS && (keys < TRIAL_KEYS || hits * HIT_SHARE >= keys)
}

pub struct Memo<'p> {
    input: Input<'p>,
    outer: &'p [Slot],
    carried: &'p [Slot],
    /// Whether only the first row of each run is ever asked for.
    needs_one: bool,
    keys: KeyTable,
    /// For each key, its rows, if its run was seen to the end.
    spans: Vec<Option<Range<usize>>>,
    rows: Buffer,
    key: Vec<Value>,
    runs: usize,
    hits: usize,
    mode: Mode,
}

enum Mode {
    Passing,
    Recording { key: usize, first: usize },
    Replaying(Range<usize>),
}

/// Whether no value that equals this one can be told from it, as `1.0` can from `1.00`.
pub fn is_plain(value: &Value) -> bool {
    use Value::*;
    matches!(
        value,
        Null | Bool(_)
            | Int(_)
            | Text(_)
            | Uuid(_)
            | Date(_)
            | Timestamp(_)
            | TimestampTz(_)
            | Enum(_)
    )
}

impl<'p> Memo<'p> {
    pub fn new(
        input: Input<'p>,
        outer: &'p [Slot],
        carried: &'p [Slot],
        needs_one: bool,
        memory: &Memory,
    ) -> Self {
        let (keys, rows) = (
            KeyTable::new(outer.len(), memory),
            Buffer::new(carried.len(), memory),
        );
        let (spans, key) = (Vec::new(), Vec::new());
        Self {
            input,
            outer,
            carried,
            needs_one,
            keys,
            spans,
            rows,
            key,
            runs: 0,
            hits: 0,
            mode: Mode::Passing,
        }
    }

    fn choose_mode(&mut self, frame: &[Value]) -> Result<Mode> {
        self.runs += 1;
        if !is_worth_trying(self.runs, self.keys.len(), self.hits)
            || !self.outer.iter().all(|slot| is_plain(&frame[*slot]))
        {
            return Ok(Mode::Passing);
        }
        if self.rows.bytes() + self.keys.bytes() > CAPACITY {
            self.keys.clear();
            self.spans.clear();
            self.rows.clear();
            self.hits = 0;
        }
        self.key.clear();
        self.key.extend(saved(frame, self.outer));
        let (key, _) = self.keys.insert(&self.key)?;
        self.spans.resize(self.keys.len(), None);
        self.hits += usize::from(self.spans[key].is_some());
        Ok(self.spans[key].clone().map_or(
            Mode::Recording {
                key,
                first: self.rows.len(),
            },
            Mode::Replaying,
        ))
    }
}

impl<'p> Operator<'p> for Memo<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.mode = self.choose_mode(frame)?;
        if matches!(self.mode, Mode::Replaying(_)) {
            run.host.check_interrupt()
        } else {
            self.input.open(run, frame)
        }
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        if let Mode::Replaying(span) = &mut self.mode {
            return Ok(span
                .next()
                .map(|row| restore(frame, self.carried, self.rows.row(row)))
                .is_some());
        }
        let found = self.input.next(run, frame)?;
        if let Mode::Recording { key, first } = self.mode {
            if found {
                self.rows.push(saved(frame, self.carried))?;
            }
            if !found || self.needs_one {
                self.spans[key] = Some(first..self.rows.len());
            } else if self.rows.bytes() > CAPACITY {
                self.mode = Mode::Passing;
            }
        }
        Ok(found)
    }
}
