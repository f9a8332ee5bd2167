//! The `siding` schema: the functions and relations with which a fleet is run.
//!
//! Setting a rule and dismissing a conflict are part of the caller's transaction. Inviting, revoking and the like
//! commit at once and by themselves, since they must reach the fleet whatever the session does next.

mod advice;
mod attachments;
mod conflicts;
mod duplicates;
mod events;
mod features;
mod feed;
mod history;
mod invites;
mod labels;
mod lost_updates;
mod priority;
mod relations;
mod removed;
mod retention;
mod retirement;
mod roles;
mod rules;
mod scopes;

use std::time::Duration;

pub use labels::labels;
pub use relations::{open, relation, relations, rows};
pub use roles::ON_TABLETS;
use siding_members::{CopyPolicy, LastFullDepot, Remains, Scopes, Terms};
use siding_net::Effort;
use siding_store::{Dot, ScopeId};
use siding_tables::catalog::{Mode, ScopeRule};
use siding_tables::rights::Privilege;
use siding_tables::{Oid, RowId, TableLock, Wait, from_coded, from_members, from_store};
use siding_values::{
    Body, Call, Context, Error, Library, NoSession, Result, Rows, Type, Value, bail, error,
};

use self::events::recording;
use crate::functions::{runner, void};
use crate::runner::Runner;

const MOST_INVITES: i64 = siding_members::SLOTS as i64;

/// What `scopes` is in a call that leaves it out. It cannot be NULL, which a query that finds nothing
/// gives too. No array of scopes that a query builds starts at 0.
const ALL_SCOPES: &str = "[0:0]={everything}";

pub fn declare(library: &mut Library) {
    duplicates::declare(library);
    features::declare(library);
    feed::declare(library);
    history::declare(library);
    invites::declare(library);
    lost_updates::declare(library);
    priority::declare(library);
    retention::declare(library);
    retirement::declare(library);
    roles::declare(library);
    scopes::declare(library);
    let terms = format!(
        "scopes text[] = {ALL_SCOPES}, valid_for interval = 7 days, may_invite bool = false, may_change_schema bool = false"
    );
    // These are called with NULL so that they can refuse it, rather than seem to have done their work.
    let mut command = |signature: &str, body| {
        library.declare(signature, body).volatile().accepts_null();
    };
    command(
        &format!("siding.create_invite({terms}) -> text"),
        Body::Scalar(|call| Ok(recording(call, |call| invites(call, 1, 0))?.pop().into())),
    );
    command(
        &format!("siding.create_invites(count int4, {terms}) -> text"),
        Body::Set(|call| {
            let count = call.value(0).as_int().unwrap_or(0);
            call.rows(recording(call, |call| invites(call, count, 1))?)
        }),
    );
    command(
        "siding.revoke(node text, force bool = false, wipe bool = false) -> void",
        Body::Scalar(|call| recording(call, revoke)),
    );
    command(
        "siding.distrust(node text) -> void",
        Body::Scalar(|call| recording(call, distrust)),
    );
    command(
        "siding.set_scopes(node text, scopes text[], force bool = false) -> void",
        Body::Scalar(|call| set_scopes(call, forced(call.value(2)), || scopes(call.value(1)))),
    );
    command(
        "siding.set_all_scopes(node text) -> void",
        Body::Scalar(|call| set_scopes(call, LastFullDepot::Keep, || Ok(Scopes::Everything))),
    );
    let absent_after = CopyPolicy::DEFAULT_ABSENT_AFTER.as_secs();
    command(
        &format!(
            "siding.set_copies(n int4, absent_after interval = {absent_after} seconds) -> void"
        ),
        Body::Scalar(|call| recording(call, set_copies)),
    );
    command(
        "siding.release(node text) -> bool",
        Body::Scalar(|call| recording(call, release)),
    );
    command("siding.take_schema() -> void", Body::Scalar(take_schema));
    command("siding.sync_now() -> void", Body::Scalar(sync_now));
    command(
        "siding.set_sync_mode(mode text) -> void",
        Body::Scalar(set_sync_mode),
    );
    command(
        "siding.settle(id text, commit bool) -> bool",
        Body::Scalar(settle),
    );
    command(
        "siding.set_replication(table_name regclass, mode text, freeze bool = false) -> void",
        Body::Scalar(|call| changing_schema(call, set_replication)),
    );
    command(
        "siding.set_attachment(table_name regclass, column_name text) -> void",
        Body::Scalar(|call| changing_schema(call, attachments::set_attachment)),
    );
    library
        .scalar(
            "siding.fetch_attachments(table_name regclass, condition text = true) -> int8",
            attachments::fetch_attachments,
        )
        .volatile();
    library
        .scalar(
            "siding.read_attachment(row_id uuid, blake3 text) -> bytea",
            attachments::read_attachment,
        )
        .volatile();
    library
        .scalar("siding.dump_rules() -> text", rules::dump)
        .volatile();
    library
        .scalar("siding.dismiss(row_id uuid) -> bool", dismiss)
        .volatile();
    library
        .scalar("siding.dismiss(row_id text) -> bool", dismiss)
        .volatile();
    library
        .scalar(
            "siding.wait_for_sync(timeout interval = 1 minute) -> bool",
            wait_for_sync,
        )
        .volatile();
    library
        .scalar("siding.sync_mode() -> text", sync_mode)
        .volatile();
    library
        .scalar("siding.last_commit() -> int8", last_commit)
        .volatile();
    library
        .scalar("siding.reached_depot() -> bool", reached_depot)
        .volatile();
    library
        .scalar("siding.reached_depot(commit int8) -> bool", reached_depot)
        .volatile();
    library
        .scalar("siding.is_safe() -> bool", is_safe)
        .volatile();
    library
        .scalar("siding.fingerprint() -> text", fingerprint)
        .volatile();
    library
        .scalar("siding.fingerprint(scope text) -> text", fingerprint)
        .volatile();
    let current_row = |call: &Call| runner(call)?.current_row(call.text(0), call.oid(1));
    library
        .scalar(
            "siding.current_row(cursor text, table_name regclass) -> uuid",
            current_row,
        )
        .stable();
    library
        .set(
            "siding.check() -> (object text, row_id uuid, problem text)",
            check,
        )
        .volatile();
}

pub(crate) fn from_network(error: siding_net::Error) -> Error {
    from_coded(error.sqlstate(), error)
}

/// The session, if it may administer the fleet and no argument of the call is NULL.
fn administrator<'a>(call: &Call<'a>) -> Result<&'a Runner> {
    let (runner, name) = (runner(call)?, format!("siding.{}()", call.function.name));
    let action = format!("call {name}");
    if !runner.labels_new_table.get() {
        runner.check_superuser(&action)?;
    }
    runner.foreign_if(call.function.is_in_stored_sql, || {
        runner.check_own_code(&action)
    })?;
    runner.check_may_write(&name)?;
    for (argument, value) in call.function.argument_names.iter().zip(call.values) {
        if value.is_null() && argument != retention::MAY_BE_NULL {
            let error = error!(
                NULL_VALUE_NOT_ALLOWED,
                "argument \"{argument}\" of {name} cannot be null"
            );
            if argument == "scopes" {
                return Err(error.with_hint(
                    "For a node that holds everything, call siding.create_invite() without scopes, or siding.set_all_scopes(node).",
                ));
            }
            return Err(error);
        }
    }
    Ok(runner)
}

/// The same for a call that no rollback takes back.
fn lasting_administrator<'a>(call: &Call<'a>) -> Result<&'a Runner> {
    let runner = administrator(call)?;
    if runner.values().get("siding.rehearsal") == Some("on") {
        bail!(
            PROHIBITED_SQL_STATEMENT_ATTEMPTED,
            "siding.{}() cannot be rehearsed, since no rollback would take it back",
            call.function.name
        );
    }
    Ok(runner)
}

fn scopes(value: &Value) -> Result<Scopes> {
    if *value == Value::from_text(ALL_SCOPES, &Type::TEXT.array()?, &NoSession)? {
        return Ok(Scopes::Everything);
    }
    let Some(list) = value.as_array() else {
        bail!(NULL_VALUE_NOT_ALLOWED, "the scopes cannot be null");
    };
    let names: Option<Vec<&str>> = list.elements().iter().map(Value::as_str).collect();
    names
        .map(Scopes::only)
        .ok_or_else(|| error!(NULL_VALUE_NOT_ALLOWED, "a scope cannot be null"))
}

fn duration(value: &Value) -> Result<Duration> {
    let Value::Interval(interval) = value else {
        bail!(NULL_VALUE_NOT_ALLOWED, "the interval cannot be null")
    };
    Ok(Duration::from_micros(
        interval.total_micros().clamp(0, i128::from(i64::MAX >> 8)) as u64,
    ))
}

/// The terms are the arguments from `first` on.
fn invites(call: &Call, count: i64, first: usize) -> Result<Vec<String>> {
    let membership = lasting_administrator(call)?.engine().network.membership();
    if !(1..=MOST_INVITES).contains(&count) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "the number of invites must be from 1 to {MOST_INVITES}"
        );
    }
    let terms = Terms {
        scopes: scopes(call.value(first))?,
        lifetime: duration(call.value(first + 1))?,
        may_invite: call.value(first + 2).is_true(),
    };
    if call.value(first + 3).is_true() && terms.scopes != Scopes::Everything {
        let error = error!(
            FEATURE_NOT_SUPPORTED,
            "a node with scopes cannot be given the right to change the schema"
        );
        return Err(error.with_hint("Run migrations on a depot that holds everything."));
    }
    Ok(membership
        .create_invites(&terms, count as usize)
        .map_err(from_members)?
        .iter()
        .map(ToString::to_string)
        .collect())
}

/// What the argument `force` means.
fn forced(force: &Value) -> LastFullDepot {
    if force.is_true() {
        LastFullDepot::GiveUp
    } else {
        LastFullDepot::Keep
    }
}

fn revoke(call: &Call) -> Result<Value> {
    let (runner, name) = (lasting_administrator(call)?, call.text(0));
    let remains = if call.value(2).is_true() {
        Remains::Wipe
    } else {
        Remains::Keep
    };
    let is_cancelled = || runner.check_interrupt().is_err();
    let network = &runner.engine().network;
    let revoked = network.revoke(name, forced(call.value(1)), remains, &is_cancelled);
    let revoked =
        revoked.or_else(|error| runner.check_interrupt().and(Err(from_network(error))))?;
    // A second device that has been offline ever since looks just like an emptied one.
    if revoked.len() > 1 {
        let keys = Vec::from_iter(revoked.iter().map(ToString::to_string)).join(", ");
        let warning = error!(
            WARNING,
            "revoked every key that has had the name \"{name}\": {keys}"
        );
        runner.warn(warning.with_hint(
            "That is right for a node that was emptied and joined again. If one of them is another device, start it with its own --name and a new invite.",
        ));
    }
    void(Ok(()))
}

fn distrust(call: &Call) -> Result<Value> {
    void(
        lasting_administrator(call)?
            .engine()
            .network
            .membership()
            .distrust(call.text(0))
            .map_err(from_members),
    )
}

fn set_scopes(
    call: &Call,
    last: LastFullDepot,
    scopes: impl FnOnce() -> Result<Scopes>,
) -> Result<Value> {
    let (runner, name) = (lasting_administrator(call)?, call.text(0));
    let membership = runner.engine().network.membership();
    let is_standing = recording(call, |_| {
        (membership.set_scopes_with(name, &scopes()?, last)).map_err(from_members)
    })?;
    if !is_standing {
        let warning = error!(
            WARNING,
            "\"{name}\" is shut out, so this only accepts its late work"
        );
        runner.warn(warning.with_hint("If it joins again, it holds what its new invite gives."));
    }
    void(Ok(()))
}

fn set_copies(call: &Call) -> Result<Value> {
    let membership = lasting_administrator(call)?.engine().network.membership();
    let policy = CopyPolicy {
        copies: u32::try_from(call.value(0).as_int().unwrap_or(0)).unwrap_or(0),
        absent_after: duration(call.value(1))?,
    };
    void(membership.set_copies(policy).map_err(from_members))
}

fn release(call: &Call) -> Result<Value> {
    lasting_administrator(call)?
        .engine()
        .network
        .release(call.text(0))
        .map(Value::from)
        .map_err(from_network)
}

fn take_schema(call: &Call) -> Result<Value> {
    let runner = lasting_administrator(call)?;
    let interrupt = runner.session.connection.interrupt();
    let take = |event: Option<&_>| runner.engine().database.take_schema(interrupt, event);
    void(runner.record_lasting_event(events::describe(call), take))
}

/// Makes a call that may change the schema, and records it.
fn changing_schema(call: &Call, body: fn(&Call) -> Result<Value>) -> Result<Value> {
    let runner = runner(call)?;
    let outcome = runner.changing_schema(|| body(call))?;
    let (action, detail) = events::describe(call);
    runner.record_event(&action, detail);
    Ok(outcome)
}

fn settle(call: &Call) -> Result<Value> {
    lasting_administrator(call)?
        .engine()
        .network
        .settle(call.text(0), call.bool(1))
        .map(Value::from)
        .map_err(from_network)
}

fn set_replication(call: &Call) -> Result<Value> {
    let (runner, oid, name) = (administrator(call)?, call.oid(0), call.text(1));
    let Some(mode) = Mode::named(name) else {
        bail!(
            INVALID_PARAMETER_VALUE,
            "there is no mode \"{name}\"; give 'both', 'down', 'depots' or 'local'"
        );
    };
    let catalog = runner.catalog();
    let table = catalog.table(oid);
    if table.is_none_or(|it| it.is_temporary() || it.materialized.is_some()) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "only a permanent table can have a mode"
        );
    }
    let transaction = &runner.transaction;
    transaction.lock_table(oid, TableLock::ShareUpdateExclusive, Wait::Block)?;
    transaction.note_schema_attempt();
    transaction.set_mode(oid, mode, call.bool(2))?;
    void(tell_if_rule_waits(runner, oid))
}

fn tell_if_rule_waits(runner: &Runner, table: Oid) -> Result<()> {
    let table = runner.table(table)?;
    let Some(scope) = table
        .named_scope()
        .filter(|_| table.scope == ScopeRule::Depots)
    else {
        return Ok(());
    };
    let condition = match scope.key {
        Some(key) if key.is_empty() && table.mode() != Some(Mode::Depots) => {
            "has its parents' primary keys".to_owned()
        }
        Some(key) if table.mode() != Some(Mode::Depots) => format!("has the foreign key \"{key}\""),
        _ => "has another mode".to_owned(),
    };
    runner.notice(error!(
        SUCCESSFUL_COMPLETION,
        "table \"{}\" is kept on depots, and its scope rule applies once it {condition}",
        table.name
    ));
    Ok(())
}

fn dismiss(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    runner.check_may_write("siding.dismiss()")?;
    let row = row_argument(call)?;
    Ok((runner.may_settle_row(row, Privilege::Update)? && runner.transaction.dismiss(row)?).into())
}

/// The first argument, which is a row's id as `uuid` or as text.
fn row_argument(call: &Call) -> Result<RowId> {
    let id = match call.value(0).as_str() {
        Some(text) => Value::from_text(text, &Type::UUID, &NoSession)?,
        None => call.value(0).clone(),
    };
    let Value::Uuid(id) = id else {
        bail!(NULL_VALUE_NOT_ALLOWED, "a row id cannot be null");
    };
    Ok(RowId(u128::from_be_bytes(id)))
}

fn wait_for_sync(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    // It is a part of what has been merged so far. If it fails, the thread whose job it is says so.
    _ = runner.engine().logins.echo_revocations();
    let synced = runner
        .engine()
        .network
        .wait_for_sync(duration(call.value(0))?, &|| {
            runner.check_interrupt().is_err()
        });
    runner.transaction.catch_up_with_merges();
    runner.check_interrupt().map(|()| synced.into())
}

fn sync_now(call: &Call) -> Result<Value> {
    runner(call)?.engine().network.sync_now();
    void(Ok(()))
}

fn sync_mode(call: &Call) -> Result<Value> {
    Ok(runner(call)?.engine().network.sync_mode().name().into())
}

fn set_sync_mode(call: &Call) -> Result<Value> {
    let network = &lasting_administrator(call)?.engine().network;
    let mode = call.text(0).parse().map_err(from_network)?;
    void(network.set_sync_mode(mode).map_err(from_network))
}

fn last_commit(call: &Call) -> Result<Value> {
    Ok(relations::count(
        runner(call)?.engine().database.store().last_commit(),
    ))
}

/// Whether the commit with this number and all before it have, with their attachments; with no number, all so far.
fn reached_depot(call: &Call) -> Result<Value> {
    let engine = runner(call)?.engine();
    let last = engine.database.store().last_commit();
    let commit = if call.has(0) {
        call.value(0).as_int().unwrap_or(0).max(0) as u64
    } else {
        last
    };
    // A number that no commit has yet has reached nobody.
    if commit > last || (call.has(0) && engine.database.store().has_skipped_commit(commit)) {
        return Ok(false.into());
    }
    let has_reached = engine.network.has_reached_depot(commit);
    Ok(has_reached.map_err(from_network)?.into())
}

/// Whether all that this node has is on two depots, or on one and in its latest backup.
fn is_safe(call: &Call) -> Result<Value> {
    const PATIENCE: Duration = Duration::from_secs(2);
    let runner = runner(call)?;
    let effort = Effort {
        is_cancelled: &|| runner.check_interrupt().is_err(),
        ..Effort::of(PATIENCE)
    };
    let risk = runner.engine().network.safety(effort).risk_to_everything();
    runner.check_interrupt()?;
    Ok(risk.map_err(from_network)?.is_none().into())
}

/// Of what is committed now, whatever the caller's snapshot.
fn fingerprint(call: &Call) -> Result<Value> {
    let snapshot = runner(call)?.engine().database.store().snapshot();
    let mut scopes = snapshot.scopes().map_err(from_store)?;
    if call.has(0) {
        let region = ScopeId::named(call.text(0));
        scopes.retain(|scope| scope.shares_region_with(region));
    }
    scopes.retain(|scope| !snapshot.hidden_scopes().contains(scope));
    let summary: siding_store::Result<siding_store::Fingerprint> = scopes
        .into_iter()
        .map(|scope| snapshot.summary(scope, Dot::MIN..=Dot::MAX))
        .sum();
    summary
        .map(|summary| format!("{:032x}-{}", summary.sum, summary.count).into())
        .map_err(from_store)
}

fn row_id(id: RowId) -> Value {
    Value::Uuid(id.0.to_be_bytes())
}

fn check(call: &Call) -> Result<Rows> {
    let runner = runner(call)?;
    if !runner.sees_all_rows() {
        return Err(crate::roles::permission_denied("function", "check"));
    }
    let mut found = runner.transaction.snapshot().check()?;
    let check_interrupt = || runner.check_interrupt();
    found.extend(runner.engine().missing_from_tablets(&check_interrupt)?);
    call.rows(found.into_iter().map(|found| {
        call.record(vec![
            found.object.into(),
            found.row_id.map(row_id).into(),
            found.problem.into(),
        ])
    }))
}
