//! The `siding` schema: the functions and relations with which a fleet is run.
//!
//! Setting a scope and dismissing a conflict are part of the caller's transaction. Inviting, revoking and the like
//! commit at once and by themselves, since they must reach the fleet whatever the session does next.

mod relations;

use std::time::Duration;

pub use relations::{relation, relations, rows};
use siding_members::{Rights, Scopes, Terms};
use siding_store::{Place, Reached, ScopeId};
use siding_tables::catalog::ScopeRule;
use siding_tables::{RowId, Table, TableLock, Wait, from_coded, from_members, from_store};
use siding_values::{Call, Context, Error, Library, Result, Rows, Value, bail, error};

use crate::functions::{runner, void};
use crate::names::column_position;
use crate::runner::Runner;

const MOST_INVITES: i64 = siding_members::SLOTS as i64;

pub fn declare(library: &mut Library) {
    let terms = "scopes text[] = null, valid_for interval = 7 days, may_invite bool = false, may_change_schema bool = false";
    let invite = |call: &Call| Ok(invites(call, 1, 0)?.pop().into());
    library
        .scalar(&format!("siding.create_invite({terms}) -> text"), invite)
        .volatile()
        .accepts_null();
    let many = |call: &Call| call.rows(invites(call, call.value(0).as_int().unwrap_or(0), 1)?);
    library
        .set(
            &format!("siding.create_invites(count int4, {terms}) -> text"),
            many,
        )
        .volatile()
        .accepts_null();
    library
        .scalar("siding.revoke(node text) -> void", revoke)
        .volatile();
    library
        .scalar("siding.distrust(node text) -> void", distrust)
        .volatile();
    library
        .scalar(
            "siding.set_scopes(node text, scopes text[]) -> void",
            set_scopes,
        )
        .volatile()
        .accepts_null();
    library
        .scalar("siding.release(node text) -> bool", release)
        .volatile();
    library
        .scalar("siding.settle(id text, commit bool) -> bool", settle)
        .volatile();
    library
        .scalar(
            "siding.set_scope_column(table_name regclass, column_name text) -> void",
            set_scope_column,
        )
        .volatile();
    library
        .scalar(
            "siding.set_scope_parent(table_name regclass, column_name text) -> void",
            set_scope_parent,
        )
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
        .scalar("siding.last_commit() -> int8", last_commit)
        .volatile();
    library
        .scalar("siding.reached_depot() -> bool", reached_depot)
        .volatile();
    library
        .scalar("siding.reached_depot(commit int8) -> bool", reached_depot)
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

fn from_network(error: siding_net::Error) -> Error {
    from_coded(error.sqlstate(), error)
}

/// The session, if it may administer the fleet.
fn administrator<'a>(call: &Call<'a>) -> Result<&'a Runner> {
    let (runner, name) = (runner(call)?, format!("siding.{}()", call.function.name));
    runner.check_superuser(&format!("call {name}"))?;
    runner.check_may_write(&name)?;
    Ok(runner)
}

/// NULL is everything.
fn scopes(list: &Value) -> Result<Scopes> {
    let Some(list) = list.as_array() else {
        return Ok(Scopes::Everything);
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
    let membership = administrator(call)?.engine().network.membership();
    if !(1..=MOST_INVITES).contains(&count) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "the number of invites must be from 1 to {MOST_INVITES}"
        );
    }
    let terms = Terms {
        scopes: scopes(call.value(first))?,
        lifetime: duration(call.value(first + 1))?,
        rights: Rights {
            members: call.value(first + 2).is_true(),
            schema: call.value(first + 3).is_true(),
        },
    };
    Ok(membership
        .create_invites(&terms, count as usize)
        .map_err(from_members)?
        .iter()
        .map(ToString::to_string)
        .collect())
}

fn revoke(call: &Call) -> Result<Value> {
    void(
        administrator(call)?
            .engine()
            .network
            .membership()
            .revoke(call.text(0))
            .map_err(from_members),
    )
}

fn distrust(call: &Call) -> Result<Value> {
    void(
        administrator(call)?
            .engine()
            .network
            .membership()
            .distrust(call.text(0))
            .map_err(from_members),
    )
}

fn set_scopes(call: &Call) -> Result<Value> {
    let node = call
        .value(0)
        .as_str()
        .ok_or_else(|| error!(NULL_VALUE_NOT_ALLOWED, "the node's name cannot be null"))?;
    void(
        administrator(call)?
            .engine()
            .network
            .membership()
            .set_scopes(node, &scopes(call.value(1))?)
            .map_err(from_members),
    )
}

fn release(call: &Call) -> Result<Value> {
    administrator(call)?
        .engine()
        .network
        .release(call.text(0))
        .map(Value::from)
        .map_err(from_network)
}

fn settle(call: &Call) -> Result<Value> {
    administrator(call)?
        .engine()
        .network
        .settle(call.text(0), call.bool(1))
        .map(Value::from)
        .map_err(from_network)
}

/// Gives the table of the first argument the rule that `choose` makes for the column of the second.
fn set_scope(call: &Call, choose: fn(&Table, usize) -> Result<ScopeRule>) -> Result<Value> {
    let (runner, oid) = (administrator(call)?, call.oid(0));
    if runner
        .catalog()
        .table(oid)
        .is_none_or(|table| table.is_temporary())
    {
        bail!(WRONG_OBJECT_TYPE, "only a permanent table can have a scope");
    }
    runner
        .transaction
        .lock_table(oid, TableLock::AccessExclusive, Wait::Block)?;
    let table = runner.table(oid)?;
    if table.materialized.is_some() {
        let error = error!(
            WRONG_OBJECT_TYPE,
            "\"{}\" is a materialized view, so it cannot have a scope", table.name
        );
        return Err(error.with_hint("Give scopes to the tables that it reads. A tablet then sees the result for its own rows."));
    }
    let rule = choose(&table, column_position(&table, call.text(1))?)?;
    runner.transaction.set_scope(oid, rule)?;
    void(runner.keep_scoped_views_on_depots())
}

fn set_scope_column(call: &Call) -> Result<Value> {
    set_scope(call, |_, position| Ok(ScopeRule::Column(position)))
}

fn set_scope_parent(call: &Call) -> Result<Value> {
    set_scope(call, |table, position| {
        let keys = table
            .foreign_keys()
            .filter(|(_, key)| key.columns.contains(&position));
        let (constraint, _) = keys
            .min_by_key(|(_, key)| key.columns.len())
            .ok_or_else(|| {
                let column = &table.columns[position].name;
                error!(
                    INVALID_PARAMETER_VALUE,
                    "column \"{column}\" of relation \"{}\" is not a foreign key", table.name
                )
                .with_hint("Add a foreign key first, or use siding.set_scope_column.")
            })?;
        Ok(ScopeRule::Parent(constraint.oid))
    })
}

fn dismiss(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    runner.check_may_write("siding.dismiss()")?;
    let id = match call.value(0).as_str() {
        Some(text) => Value::from_text(text, &siding_values::Type::UUID, runner)?,
        None => call.value(0).clone(),
    };
    let Value::Uuid(id) = id else {
        return Ok(Value::Null);
    };
    runner
        .transaction
        .dismiss(RowId(u128::from_be_bytes(id)))
        .map(Value::from)
}

fn wait_for_sync(call: &Call) -> Result<Value> {
    let runner = runner(call)?;
    let synced = runner
        .engine()
        .network
        .wait_for_sync(duration(call.value(0))?, &|| {
            runner.check_interrupt().is_err()
        });
    runner.check_interrupt().map(|()| synced.into())
}

fn last_commit(call: &Call) -> Result<Value> {
    Ok(relations::count(
        runner(call)?.engine().database.store().last_commit(),
    ))
}

/// Whether the commit with this number and all before it have; with no number, all so far.
fn reached_depot(call: &Call) -> Result<Value> {
    let engine = runner(call)?.engine();
    let last = engine.database.store().last_commit();
    let commit = if call.has(0) {
        call.value(0).as_int().unwrap_or(0).max(0) as u64
    } else {
        last
    };
    let oldest_unsynced = engine
        .network
        .unsynced(Reached::Depot)
        .map_or(last + 1, |unsynced| unsynced.oldest_number);
    Ok((commit < oldest_unsynced).into())
}

/// Of what is committed now, whatever the caller's snapshot.
fn fingerprint(call: &Call) -> Result<Value> {
    let snapshot = runner(call)?.engine().database.store().snapshot();
    let summary = match call.has(0) {
        true => snapshot.summary(ScopeId::named(call.text(0)), Place::MIN..=Place::MAX),
        false => snapshot.fingerprint(),
    };
    summary
        .map(|summary| format!("{:032x}-{}", summary.sum, summary.count).into())
        .map_err(from_store)
}

fn row_id(id: RowId) -> Value {
    Value::Uuid(id.0.to_be_bytes())
}

fn check(call: &Call) -> Result<Rows> {
    let found = runner(call)?.transaction.snapshot().check()?.into_iter();
    call.rows(found.map(|found| {
        call.record(vec![
            found.object.into(),
            found.row_id.map(row_id).into(),
            found.problem.into(),
        ])
    }))
}
