//! Set-returning functions, in FROM or among a query's results.

use std::iter::Fuse;

use siding_values::{Context, Result, Rows, Value, bail};

use super::buffer::{Buffer, Memory, restore};
use super::{Input, Operator, Run};
use crate::plan::{Expand, SetCall};

pub struct ExpandSets<'p> {
    input: Input<'p>,
    expand: &'p Expand,
    /// One for each call.
    sets: Vec<Set>,
    /// How many rows the input's current row has given, if there is one.
    ordinal: Option<usize>,
}

struct Set {
    unread: Option<Fuse<Rows>>,
    /// The results so far, if the call [is kept](SetCall::is_kept).
    kept: Buffer,
}

impl Set {
    fn result(&mut self, call: &SetCall, ordinal: usize) -> Result<Option<Value>> {
        if ordinal < self.kept.len() {
            return Ok(Some(self.kept.row(ordinal)[0].clone()));
        }
        let value = self.unread.as_mut().and_then(Iterator::next).transpose()?;
        if let Some(value) = value.as_ref().filter(|_| call.is_kept) {
            self.kept.push([value.clone()])?;
        }
        Ok(value)
    }
}

impl<'p> ExpandSets<'p> {
    pub fn new(input: Input<'p>, expand: &'p Expand, memory: &Memory) -> Self {
        let sets = expand
            .calls
            .iter()
            .map(|_| Set {
                unread: None,
                kept: Buffer::new(1, memory),
            })
            .collect();
        Self {
            input,
            expand,
            sets,
            ordinal: None,
        }
    }
}

impl<'p> Operator<'p> for ExpandSets<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.ordinal = None;
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            run.check_interrupt()?;
            if let Some(ordinal) = &mut self.ordinal {
                let mut found = false;
                for (set, call) in self.sets.iter_mut().zip(&self.expand.calls) {
                    let value = set.result(call, *ordinal)?;
                    found |= value.is_some();
                    place(call, value.unwrap_or_default(), run, frame)?;
                }
                if found {
                    *ordinal += 1;
                    self.expand
                        .ordinality
                        .iter()
                        .for_each(|slot| frame[*slot] = Value::Int(*ordinal as i64));
                    return Ok(true);
                }
            }
            if !self.input.next(run, frame)? {
                return Ok(false);
            }
            for (set, call) in self.sets.iter_mut().zip(&self.expand.calls) {
                if set.unread.is_none() || !call.is_kept {
                    set.unread = Some(call.call.eval_set(frame, run)?.fuse());
                }
            }
            self.ordinal = Some(0);
        }
    }
}

fn place(call: &SetCall, mut value: Value, run: &Run, frame: &mut [Value]) -> Result<()> {
    if !call.spread {
        frame[call.slots[0]] = value;
        return Ok(());
    }
    if let Value::Large(composite) = &value {
        value = composite.load(run)?;
    }
    let Some(record) = value.as_record() else {
        call.slots
            .iter()
            .for_each(|slot| frame[*slot] = Value::Null);
        return Ok(());
    };
    // A column definition list is only a claim about what the function returns.
    let expected = call
        .call
        .ty
        .fields()
        .unwrap_or_default()
        .iter()
        .map(|field| field.ty.base().oid());
    if !record
        .fields()
        .iter()
        .map(|field| field.ty.base().oid())
        .eq(expected)
    {
        bail!(
            DATATYPE_MISMATCH,
            "function return row and query-specified return row do not match"
        );
    }
    restore(frame, &call.slots, &record.values);
    Ok(())
}
