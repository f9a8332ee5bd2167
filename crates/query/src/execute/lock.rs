//! FOR UPDATE and its kin.

use siding_tables::Locked;
use siding_values::{Result, Value};

use super::scan::as_row_id;
use super::{Input, Operator, Run};
use crate::plan::{Lock, Recheck};

pub struct LockRows<'p> {
    input: Input<'p>,
    lock: &'p Lock,
}

impl<'p> LockRows<'p> {
    pub fn new(input: Input<'p>, lock: &'p Lock) -> Self {
        Self { input, lock }
    }

    /// Locks the rows that make up the current row, and says whether it is still wanted.
    fn lock_current(&self, run: &Run, frame: &mut [Value]) -> Result<bool> {
        let mut has_changed = false;
        for (slots, mode, wait) in &self.lock.tables {
            let Some(id) = as_row_id(&frame[slots.row_id()]) else {
                continue;
            };
            match run.session().transaction().lock_row(
                &run.shared.snapshot,
                &slots.table,
                id,
                *mode,
                *wait,
            )? {
                Locked::Same(row) => run.session().transaction().keep_as_seen(&row),
                Locked::Changed(row) => {
                    run.session().transaction().keep_as_seen(&row);
                    frame[slots.columns()].clone_from_slice(&row.values);
                    has_changed = true;
                }
                Locked::Deleted | Locked::WrittenHere | Locked::Skipped => return Ok(false),
            }
        }
        Ok(!has_changed || still_qualifies(&self.lock.recheck, run, frame)?)
    }
}

impl<'p> Operator<'p> for LockRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        while self.input.next(run, frame)? {
            if self.lock_current(run, frame)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// Whether a row would have been chosen as it is now. Its new values stay in the frame: any further row that a loop
/// below makes of them is locked, found changed and checked in the same way.
pub fn still_qualifies(recheck: &[Recheck], run: &Run, frame: &mut [Value]) -> Result<bool> {
    for step in recheck {
        match step {
            Recheck::Test(condition) if !condition.test(frame, run)? => return Ok(false),
            Recheck::Test(_) => {}
            Recheck::Compute(slot, expr) => frame[*slot] = expr.eval_lazily(frame, run)?,
        }
    }
    Ok(true)
}
