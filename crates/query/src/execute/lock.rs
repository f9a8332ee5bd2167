//! FOR UPDATE and its kin.

use siding_tables::{Locked, RowLock};
use siding_values::{Result, Value};

use super::buffer::Overwritten;
use super::scan::as_row_id;
use super::{Input, Operator, Run};
use crate::plan::{Lock, Recheck, TableSlots, reads_any};

pub struct LockRows<'p> {
    input: Input<'p>,
    lock: &'p Lock,
    overwritten: Overwritten,
}

impl<'p> LockRows<'p> {
    pub fn new(input: Input<'p>, lock: &'p Lock) -> Self {
        Self {
            input,
            lock,
            overwritten: Overwritten::default(),
        }
    }

    /// Locks the rows that make up the current row, and says whether it is still wanted.
    fn lock_current(&mut self, run: &Run, frame: &mut [Value]) -> Result<bool> {
        let mut has_changed = false;
        for (slots, mode, wait) in &self.lock.tables {
            let Some(id) = as_row_id(&frame[slots.row_id()]) else {
                continue;
            };
            let transaction = run.session().transaction();
            let locked =
                transaction.lock_row(&run.shared.snapshot, &slots.table, id, *mode, *wait)?;
            if let Locked::Same(row) | Locked::Changed(row) = &locked {
                transaction.note_locked_row(&run.shared.snapshot, row);
                if *mode == RowLock::Update {
                    transaction.note_held_for_update(id);
                }
            }
            match locked {
                Locked::Same(mut row) => {
                    for position in supplied_positions(self.lock, slots) {
                        let value = std::mem::take(&mut row.values[position]);
                        self.overwritten.set(frame, slots.first + position, value);
                    }
                }
                Locked::Changed(row) => {
                    self.overwritten.set_row(frame, slots.first, row.values);
                    has_changed = true;
                }
                Locked::Deleted | Locked::WrittenHere | Locked::Skipped => return Ok(false),
            }
        }
        Ok(!has_changed || still_qualifies(&self.lock.recheck, run, frame, &mut self.overwritten)?)
    }
}

/// The columns of one of its tables that a lock takes from the locked row.
fn supplied_positions(lock: &Lock, table: &TableSlots) -> impl Iterator<Item = usize> {
    let own = lock
        .supplied
        .iter()
        .filter(|slot| table.columns().contains(slot));
    own.map(|slot| slot - table.first)
}

impl<'p> Operator<'p> for LockRows<'p> {
    fn open(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<()> {
        self.overwritten.forget();
        self.input.open(run, frame)
    }

    fn next(&mut self, run: &Run<'_, 'p>, frame: &mut [Value]) -> Result<bool> {
        loop {
            self.overwritten.put_back(frame);
            if !self.input.next(run, frame)? {
                return Ok(false);
            }
            if self.lock_current(run, frame)? {
                return Ok(true);
            }
        }
    }
}

/// Whether a row would have been chosen as it is now.
pub fn still_qualifies(
    recheck: &[Recheck],
    run: &Run,
    frame: &mut [Value],
    overwritten: &mut Overwritten,
) -> Result<bool> {
    passes(recheck, run, frame, overwritten, &mut |_, _| Ok(true))
}

/// The steps of a recheck that come after the right side of a left join.
type Later<'a> = dyn FnMut(&mut [Value], &mut Overwritten) -> Result<bool> + 'a;

/// Whether a row passes `steps` and then `later`. A union among them offers its rows in turn until one does.
fn passes(
    mut steps: &[Recheck],
    run: &Run,
    frame: &mut [Value],
    overwritten: &mut Overwritten,
    later: &mut Later,
) -> Result<bool> {
    while let Some((step, rest)) = steps.split_first() {
        steps = rest;
        match step {
            Recheck::Test(condition) if !condition.test(frame, run)? => return Ok(false),
            Recheck::Test(_) => {}
            Recheck::Compute(slot, expr) => {
                let value = expr.eval_lazily(frame, run)?;
                overwritten.set(frame, *slot, value);
            }
            Recheck::Optional { steps, slots } => {
                let mut has_partner = false;
                let has_passed =
                    passes(steps, run, frame, overwritten, &mut |frame, overwritten| {
                        has_partner = true;
                        passes(rest, run, frame, overwritten, later)
                    })?;
                if has_partner {
                    return Ok(has_passed);
                }
                for slot in slots {
                    overwritten.set(frame, *slot, Value::Null);
                }
            }
            Recheck::Rerun {
                rows,
                slots,
                tied_to,
                is_present,
            } => {
                let has_changed =
                    |expr| reads_any(expr, |slot| overwritten.has_changed(frame, slot));
                let mark = overwritten.mark();
                if !has_changed(rows) && is_present.test(frame, run)? {
                    if !tied_to.iter().any(has_changed) {
                        continue;
                    }
                    if passes(rest, run, frame, overwritten, later)? {
                        return Ok(true);
                    }
                    overwritten.put_back_since(mark, frame);
                }
                let rows = rows.eval(frame, run)?;
                let rows = rows.as_array().map_or(&[][..], |rows| rows.elements());
                for row in rows.iter().filter_map(Value::as_record) {
                    for (slot, value) in slots.iter().zip(&row.values) {
                        overwritten.set(frame, *slot, value.clone());
                    }
                    if passes(rest, run, frame, overwritten, later)? {
                        return Ok(true);
                    }
                    overwritten.put_back_since(mark, frame);
                }
                return Ok(false);
            }
        }
    }
    later(frame, overwritten)
}
