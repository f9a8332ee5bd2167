//! The [checks](RowCheck) that row-level security makes of written rows. They come after BEFORE triggers and before constraints.

use siding_values::{NoSession, Result, Value, bail};

use super::Run;
use crate::plan::{RowCheck, Write, WriteTarget};
use crate::{Command, Event};

/// For the row that is in the target's slots.
pub fn check_found_row(write: &Write, event: Event, run: &Run, frame: &[Value]) -> Result<()> {
    check(
        write,
        |it| it.event == event && !it.is_of_new_row,
        run,
        frame,
    )
}

/// Before an ON CONFLICT tests its WHERE on the row that it has found. PostgreSQL lacks this, and so shows the WHERE a hidden row.
pub fn check_visible(write: &Write, run: &Run, frame: &[Value]) -> Result<()> {
    check(write, |it| it.hides_row, run, frame)
}

pub fn check_new_row(
    write: &Write,
    (event, row): (Event, &[Value]),
    run: &Run,
    frame: &mut [Value],
) -> Result<()> {
    let (WriteTarget::Table(table), [_, ..]) = (&write.target, &write.row_checks[..]) else {
        return Ok(());
    };
    let mut row = row.to_vec();
    for (position, column) in table.columns.iter().enumerate() {
        if let Some(generated) = &column.generated {
            row[position] = generated.bound.eval(&row, &NoSession)?;
        }
    }
    frame[write.first..write.row_id()].swap_with_slice(&mut row);
    let outcome = check(
        write,
        |it| it.event == event && it.is_of_new_row,
        run,
        frame,
    );
    frame[write.first..write.row_id()].swap_with_slice(&mut row);
    outcome
}

fn check(
    write: &Write,
    is_due: impl Fn(&RowCheck) -> bool,
    run: &Run,
    frame: &[Value],
) -> Result<()> {
    for check in write.row_checks.iter().filter(|it| is_due(it)) {
        if !check.condition.test(frame, run)? {
            let (row, clause) = match (check.is_of_new_row, write.command) {
                (true, _) => ("new", ""),
                (false, Command::Merge) => ("target", " (USING expression)"),
                (false, _) => ("new", " (USING expression)"),
            };
            let name = String::from_iter(check.policy.iter().map(|it| format!(" \"{it}\"")));
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "{row} row violates row-level security policy{name}{clause} for table \"{}\"",
                write.target.name()
            );
        }
    }
    Ok(())
}
