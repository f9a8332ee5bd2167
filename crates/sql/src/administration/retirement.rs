//! `siding.retire`: the head office gives up old periods. `tables/src/database/retiring.rs` has the idea.

use std::path::Path;

use siding_store::Week;
use siding_tables::from_members;
use siding_values::{
    Body, Call, Context, Library, Result, Value, bail, error, timestamp_from_unix_micros,
};

use super::lasting_administrator;
use crate::functions::void;

const DAY: i64 = 86_400;

pub(super) fn declare(library: &mut Library) {
    let signature = "siding.retire(before date, archive text) -> void";
    let declared = library.declare(signature, Body::Scalar(retire));
    declared.volatile().accepts_null();
}

fn retire(call: &Call) -> Result<Value> {
    let runner = lasting_administrator(call)?;
    let (engine, path) = (runner.engine(), Path::new(call.text(1)));
    let &Value::Date(before) = call.value(0) else {
        bail!(NULL_VALUE_NOT_ALLOWED, "the date cannot be null");
    };
    if !runner.transaction.holds_everything() {
        bail!(INSUFFICIENT_PRIVILEGE, "only a full depot may retire rows");
    }
    // Its deletes commit by themselves, and would not see what refers to their rows.
    if runner.transaction.has_staged_writes() {
        bail!(
            ACTIVE_SQL_TRANSACTION,
            "siding.retire() cannot run in a transaction that has written"
        );
    }
    let membership = engine.network.membership();
    let Some(calendar) = membership.roster().calendar().map_err(from_members)? else {
        let error = error!(OBJECT_NOT_IN_PREREQUISITE_STATE, "no table's rows age");
        return Err(error.with_hint("Only aged rows are retired. See siding.set_retention."));
    };
    if !path.is_absolute() {
        bail!(INVALID_NAME, "the archive's path must be absolute");
    } else if path.symlink_metadata().is_ok() {
        let error = error!(DUPLICATE_FILE, "\"{}\" exists already", path.display());
        return Err(error.with_hint("An archive is never replaced. Name a new file."));
    }
    let Some((write_archive, _turn)) = engine.ageing.archivist() else {
        bail!(OBJECT_IN_USE, "another session is retiring rows");
    };
    // What late work has made necessary again is carried first.
    engine.database.settle()?;
    let check = || runner.check_interrupt();
    let archived = write_archive(path, &|| check().is_err());
    check()?;
    let archived = archived.map_err(|why| {
        let error = error!(
            IO_ERROR,
            "could not write the archive \"{}\": {why}",
            path.display()
        );
        error.with_hint("No row was retired.")
    })?;
    let since_1970 = i64::from(before) * DAY - timestamp_from_unix_micros(0) / 1_000_000;
    // No region's periods have left after those of the regions that nobody holds.
    let last = Week::of(since_1970 - 1).min(calendar.usual.cut_off);
    // A wrong clock may once have taken the calendar further.
    let last = last.min(Week::of(engine.seconds_now()));
    membership.state_retired(last).map_err(from_members)?;
    let retired = (engine.database).retire(
        &runner.transaction,
        last,
        &archived.snapshot,
        &archived.lacking,
        &check,
    )?;
    tracing::info!(rows = retired.rows, archive = %path.display(), "retired old rows");
    runner.notice(error!(
        SUCCESSFUL_COMPLETION,
        "retired {} rows", retired.rows
    ));
    if retired.kept > 0 {
        runner.warn(error!(
            WARNING,
            "{} old rows stay, since others refer to them, their exception holds, their rule keeps them, or this node lacks their large values",
            retired.kept
        ));
    }
    if retired.changed_periods > 0 {
        let warning = error!(
            WARNING,
            "{} old periods stay, since they were written meanwhile", retired.changed_periods
        );
        runner.warn(warning.with_hint("Call it again, with another archive."));
    }
    runner.transaction.catch_up_with_merges();
    void(Ok(()))
}
