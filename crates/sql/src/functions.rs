//! The built-in functions that need the session: about settings, sequences, locks and other sessions.

use std::sync::LazyLock;

use siding_tables::catalog::Relation;
use siding_tables::catalog::TEMPORARY_SCHEMA;
use siding_tables::rights::{Attribute, Privilege, SIGNAL_BACKEND};
use siding_tables::{AdvisoryKey, Oid, Wait};
use siding_values::{Call, Context, Library, Result, Value, bail, error, quote_identifier};

use crate::activity::Activity;
use crate::names::{Found, column_position, parse_name, undefined_relation};
use crate::runner::Runner;

/// These functions and those of the `siding` schema. Their OIDs are from 10000 to 10499.
pub fn library() -> &'static Library {
    static LIBRARY: LazyLock<Library> = LazyLock::new(|| {
        let mut library = Library::new(10_000);
        declare_session(&mut library);
        declare_sequences(&mut library);
        declare_advisory_locks(&mut library);
        crate::administration::declare(&mut library);
        crate::crosstab::declare(&mut library);
        crate::extensions::declare(&mut library);
        library
    });
    &LIBRARY
}

pub fn runner<'a>(call: &Call<'a>) -> Result<&'a Runner> {
    let runner: &Runner = call.host()?;
    if call.function.volatility == siding_values::Volatility::Volatile {
        runner.check_not_attempting()?;
    }
    runner.check_may_keep_value(call.function)?;
    Ok(runner)
}

/// The result of a function of type `void`.
pub fn void(outcome: Result<()>) -> Result<Value> {
    outcome.map(|()| Value::text(""))
}

fn declare_session(library: &mut Library) {
    let version =
        |_: &Call| Ok(format!("PostgreSQL 15.0 (Siding {})", env!("CARGO_PKG_VERSION")).into());
    library.scalar("version() -> text", version).stable();
    library
        .scalar("current_database() -> name", |call| {
            Ok(Value::text(&runner(call)?.engine().database_name))
        })
        .stable();
    library
        .scalar("current_user() -> name", |call| {
            Ok(Value::text(runner(call)?.current_user()))
        })
        .stable();
    library
        .scalar("session_user() -> name", |call| {
            Ok(runner(call)?.session_user().into())
        })
        .stable();
    library
        .scalar("current_schema() -> name", |call| {
            Ok(schemas(call, false)?.into_iter().next().into())
        })
        .stable();
    library
        .scalar("current_schemas(bool) -> name[]", |call| {
            Ok(Value::array(schemas(call, call.bool(0))?))
        })
        .stable();
    library
        .scalar("current_query() -> text", |call| {
            Ok(Value::text(
                &runner(call)?.session.activity.progress.lock().query,
            ))
        })
        .volatile();
    library
        .scalar("current_setting(text) -> text", |call| {
            setting(call, call.text(0))
        })
        .stable();
    library
        .scalar("current_setting(text, bool) -> text", setting_if_any)
        .stable();
    library
        .scalar("set_config(text, text, bool) -> text", set_config)
        .volatile()
        .accepts_null();
    library
        .scalar("pg_client_encoding() -> name", |call| {
            runner(call)?.show("client_encoding").map(Value::from)
        })
        .stable();
    library
        .scalar("getdatabaseencoding() -> name", |_| Ok("UTF8".into()))
        .stable();
    library
        .scalar("pg_is_in_recovery() -> bool", |_| Ok(false.into()))
        .volatile();
    library
        .scalar("pg_postmaster_start_time() -> timestamptz", |call| {
            Ok(Value::TimestampTz(runner(call)?.engine().started_at))
        })
        .stable();
    library
        .scalar("inet_client_addr() -> inet", |call| {
            inet(call, runner(call)?.session.activity.address)
        })
        .stable();
    library
        .scalar("pg_backend_pid() -> int4", |call| {
            Ok(runner(call)?.session.activity.process_id.into())
        })
        .stable();
    library
        .scalar("inet_client_port() -> int4", |call| {
            Ok(runner(call)?
                .session
                .activity
                .address
                .map(|it| i32::from(it.port()))
                .into())
        })
        .stable();
    library
        .scalar("inet_server_addr() -> inet", |call| {
            inet(call, runner(call)?.session.activity.server_address)
        })
        .stable();
    library
        .scalar("inet_server_port() -> int4", |call| {
            Ok(runner(call)?
                .session
                .activity
                .server_address
                .map(|it| i32::from(it.port()))
                .into())
        })
        .stable();
    library
        .scalar("pg_cancel_backend(int4) -> bool", |call| {
            signal(call, Activity::cancel)
        })
        .volatile();
    library
        .scalar(
            "pg_terminate_backend(pid int4, timeout int8 = 0) -> bool",
            |call| {
                signal(call, |activity| {
                    tracing::info!(
                        activity.process_id,
                        "ending a session at the request of pg_terminate_backend"
                    );
                    activity.terminate();
                })
            },
        )
        .volatile();
    library
        .scalar("pg_blocking_pids(int4) -> int4[]", blocking_sessions)
        .volatile();
    library
        .scalar("pg_trigger_depth() -> int4", |call| {
            Ok(runner(call)?.triggers.depth().into())
        })
        .stable();
    library
        .scalar("txid_current() -> int8", |call| {
            Ok(runner(call)?.id().into())
        })
        .stable();
    library
        .scalar("pg_current_xact_id() -> xid8", |call| {
            Ok(runner(call)?.id().into())
        })
        .stable();
    library
        .scalar("pg_notify(text, text) -> void", notify)
        .volatile()
        .accepts_null();
    library
        .set("pg_listening_channels() -> text", |call| {
            call.rows(runner(call)?.session.activity.channels.lock().iter())
        })
        .stable();
}

fn schemas(call: &Call, implicit_too: bool) -> Result<Vec<String>> {
    let runner = runner(call)?;
    let mut path = runner.explicit_search_path();
    if implicit_too && !path.contains(&crate::names::CATALOG_SCHEMA) {
        path.insert(0, crate::names::CATALOG_SCHEMA);
    }
    Ok(path
        .into_iter()
        .filter_map(|schema| runner.schema_name(schema))
        .collect())
}

fn setting(call: &Call, name: &str) -> Result<Value> {
    runner(call)?.trace_setting(name)?;
    runner(call)?.show(name).map(Value::from)
}

fn setting_if_any(call: &Call) -> Result<Value> {
    setting(call, call.text(0)).or_else(|error| {
        if call.bool(1) && error.state == siding_values::SqlState::UNDEFINED_OBJECT {
            Ok(Value::Null)
        } else {
            Err(error)
        }
    })
}

fn blocking_sessions(call: &Call) -> Result<Value> {
    let blockers = runner(call)?.engine().blockers_of(call.int(0) as i32);
    Ok(Value::array(blockers))
}

fn set_config(call: &Call) -> Result<Value> {
    let name = call
        .value(0)
        .as_str()
        .ok_or_else(|| error!(NULL_VALUE_NOT_ALLOWED, "SET requires parameter name"))?;
    runner(call)?.set(name, call.value(1).as_str(), call.value(2).is_true())?;
    let secrets = &runner(call)?.session.secrets;
    secrets.borrow_mut().assign_setting(name, call.function.oid);
    setting(call, name)
}

fn inet(call: &Call, address: Option<std::net::SocketAddr>) -> Result<Value> {
    address.map_or(Ok(Value::Null), |address| {
        Value::from_text(&address.ip().to_string(), call.result, call.context)
    })
}

fn notify(call: &Call) -> Result<Value> {
    let [channel, payload] = [0, 1].map(|index| call.value(index).as_str().unwrap_or_default());
    void(runner(call)?.notify(channel, payload))
}

fn signal(call: &Call, send: fn(&Activity)) -> Result<Value> {
    let runner = runner(call)?;
    let Some(target) = runner.engine().activity(call.int(0) as i32) else {
        runner.warn(error!(
            WARNING,
            "PID {} is not a PostgreSQL backend process",
            call.int(0)
        ));
        return Ok(false.into());
    };
    let authority = runner.authority();
    if target.role != authority.role {
        let action = "signal the session of another role";
        let is_allowed = authority.inherits(target.role) || authority.inherits(SIGNAL_BACKEND);
        if !is_allowed || authority.rights.has(target.role, Attribute::Superuser) {
            runner.check_superuser(action)?;
        }
        runner.foreign_if(call.function.is_in_stored_sql, || {
            runner.check_own_code(action)
        })?;
    }
    send(&target);
    runner.check_interrupt().map(|()| true.into())
}

fn declare_sequences(library: &mut Library) {
    library
        .scalar("nextval(regclass) -> int8", next_value)
        .volatile();
    library
        .scalar("currval(regclass) -> int8", |call| {
            current_value(call, Some(sequence(call)?))
        })
        .volatile();
    library
        .scalar("lastval() -> int8", |call| current_value(call, None))
        .volatile();
    library
        .scalar("setval(regclass, int8) -> int8", |call| {
            set_value(call, true)
        })
        .volatile();
    library
        .scalar("setval(regclass, int8, bool) -> int8", |call| {
            set_value(call, call.bool(2))
        })
        .volatile();
    library
        .scalar("pg_sequence_last_value(regclass) -> int8", last_value)
        .volatile();
    library
        .scalar(
            "pg_get_serial_sequence(text, text) -> text",
            serial_sequence,
        )
        .stable();
}

/// The first argument, if it is a sequence.
fn sequence(call: &Call) -> Result<Oid> {
    match runner(call)?.catalog().relation(call.oid(0)) {
        Some(Relation::Sequence(sequence)) => Ok(sequence.oid),
        Some(other) => bail!(WRONG_OBJECT_TYPE, "\"{}\" is not a sequence", other.name()),
        None => bail!(
            UNDEFINED_TABLE,
            "could not open relation with OID {}",
            call.oid(0)
        ),
    }
}

/// Any transaction may change a temporary sequence.
fn check_may_change(call: &Call, command: &str) -> Result<()> {
    let runner = runner(call)?;
    let is_temporary = || {
        runner
            .catalog()
            .sequence(call.oid(0))
            .is_some_and(|it| it.schema == TEMPORARY_SCHEMA)
    };
    runner
        .check_may_change_sequence(command)
        .or_else(|error| if is_temporary() { Ok(()) } else { Err(error) })
}

fn next_value(call: &Call) -> Result<Value> {
    if !siding_query::is_implied(call.function) {
        runner(call)?.check_any(sequence(call)?, &[Privilege::Usage, Privilege::Update])?;
    }
    check_may_change(call, "nextval()")?;
    runner(call)?
        .transaction
        .next_value(sequence(call)?)
        .map(Value::from)
}

fn current_value(call: &Call, sequence: Option<Oid>) -> Result<Value> {
    let runner = runner(call)?;
    let missing = || {
        let name = sequence.and_then(|oid| Some(runner.catalog().sequence(oid)?.name.clone()));
        let what = name.map_or("lastval".to_owned(), |name| {
            format!("currval of sequence \"{name}\"")
        });
        error!(
            OBJECT_NOT_IN_PREREQUISITE_STATE,
            "{what} is not yet defined in this session"
        )
    };
    let current = runner.session.connection.current_value(sequence);
    if let Some(sequence) = sequence.or(current.map(|it| it.0)) {
        runner.check_any(sequence, &[Privilege::Select, Privilege::Usage])?;
    }
    current
        .filter(|(oid, _)| runner.catalog().sequence(*oid).is_some())
        .map(|(_, value)| value.into())
        .ok_or_else(missing)
}

fn last_value(call: &Call) -> Result<Value> {
    runner(call)?.check_any(sequence(call)?, &[Privilege::Select, Privilege::Usage])?;
    let (last_value, is_called) = runner(call)?
        .transaction
        .sequence_position(sequence(call)?)?;
    Ok(is_called.then_some(last_value).into())
}

fn set_value(call: &Call, is_called: bool) -> Result<Value> {
    runner(call)?.check_any(sequence(call)?, &[Privilege::Update])?;
    check_may_change(call, "setval()")?;
    runner(call)?
        .transaction
        .set_value(sequence(call)?, call.int(1), is_called)?;
    Ok(call.value(1).clone())
}

fn serial_sequence(call: &Call) -> Result<Value> {
    let (runner, name) = (runner(call)?, parse_name(call.text(0))?);
    let Found::Stored(Relation::Table(table)) = runner
        .find_relation(&name)?
        .ok_or_else(|| undefined_relation(&name))?
    else {
        return Ok(Value::Null);
    };
    let (catalog, column) = (
        runner.catalog(),
        table.columns[column_position(&table, call.text(1))?].oid,
    );
    let owned = catalog
        .sequences()
        .find(|sequence| sequence.owner == Some(column))
        .map(|sequence| {
            let schema = runner.schema_name(sequence.schema).unwrap_or_default();
            format!(
                "{}.{}",
                quote_identifier(&schema),
                quote_identifier(&sequence.name)
            )
        });
    Ok(owned.into())
}

/// The name of each function says what it does, so two bodies serve them all.
fn declare_advisory_locks(library: &mut Library) {
    for key in ["int8", "int4, int4"] {
        for mode in ["", "_shared"] {
            for extent in ["", "xact_"] {
                library
                    .scalar(
                        &format!("pg_advisory_{extent}lock{mode}({key}) -> void"),
                        lock,
                    )
                    .volatile();
                library
                    .scalar(
                        &format!("pg_try_advisory_{extent}lock{mode}({key}) -> bool"),
                        lock,
                    )
                    .volatile();
            }
            library
                .scalar(&format!("pg_advisory_unlock{mode}({key}) -> bool"), unlock)
                .volatile();
        }
    }
    let unlock_all = |call: &Call| {
        void(runner(call).map(|runner| runner.session.connection.unlock_all_advisory()))
    };
    library
        .scalar("pg_advisory_unlock_all() -> void", unlock_all)
        .volatile();
}

/// The key, and whether the lock is a shared one.
fn advisory_lock(call: &Call) -> (AdvisoryKey, bool) {
    let key = if call.has(1) {
        AdvisoryKey::Two(call.int(0) as i32, call.int(1) as i32)
    } else {
        AdvisoryKey::One(call.int(0))
    };
    (key, call.function.name.ends_with("_shared"))
}

fn lock(call: &Call) -> Result<Value> {
    let ((key, shared), name) = (advisory_lock(call), &call.function.name);
    let wait = if name.starts_with("pg_try") {
        Wait::Skip
    } else {
        Wait::Block
    };
    let granted =
        runner(call)?
            .transaction
            .lock_advisory(key, shared, !name.contains("xact"), wait)?;
    if wait == Wait::Skip {
        Ok(granted.into())
    } else {
        void(Ok(()))
    }
}

fn unlock(call: &Call) -> Result<Value> {
    let (runner, (key, shared)) = (runner(call)?, advisory_lock(call));
    let held = runner.session.connection.unlock_advisory(key, shared);
    if !held {
        runner.warn(error!(
            WARNING,
            "you don't own a lock of type {}",
            if shared { "ShareLock" } else { "ExclusiveLock" }
        ));
    }
    Ok(held.into())
}
