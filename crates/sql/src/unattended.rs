//! Running the schema's SQL with no client, for rows that came from other nodes.
//!
//! A default may do anything. A check must give the same verdict on every node, so the functions that it calls run
//! *confined*: they can bind no relation, and no built-in function that looks beyond its arguments and the time.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::{Arc, Weak};
use std::time::Duration;

use siding_tables::catalog::is_users;
use siding_tables::{Interpreter, Interrupt, Judge};
use siding_values::{
    Error, Expr, Function, Result, Settings, SqlState, Value, Volatility, builtins, error,
    timestamp_now,
};

use crate::activity::Activity;
use crate::runner::Runner;
use crate::settings::Values;
use crate::state::SessionState;
use crate::{Engine, Startup};

/// A merge may be waiting, and must not do so for as long as some client holds a lock.
const LOCK_PATIENCE: Duration = Duration::from_millis(200);

pub struct Unattended(pub Weak<Engine>);

impl Unattended {
    fn session(&self, is_read_only: bool, formats: Settings) -> Result<Rc<SessionState>> {
        let engine = self
            .0
            .upgrade()
            .ok_or_else(|| error!(ADMIN_SHUTDOWN, "the node is shutting down"))?;
        let login = engine.administrator();
        let (connection, mut values) = (engine.database.connect(), Values::new(&login.name, true));
        (values.default_modes.read_only, values.lock_timeout) = (is_read_only, Some(LOCK_PATIENCE));
        values.formats = Rc::new(formats);
        let database = engine.database_name.clone();
        let startup = Startup {
            login,
            database,
            parameters: Vec::new(),
            address: None,
            server_address: None,
            wake: Box::new(|| ()),
        };
        let activity = Arc::new(Activity::new(0, startup, &connection));
        Ok(Rc::new(SessionState::new(
            engine, connection, activity, values,
        )))
    }
}

impl Interpreter for Unattended {
    fn is_ready(&self) -> bool {
        self.0
            .upgrade()
            .is_some_and(|engine| engine.network.readiness().is_ok())
    }

    fn default_value(&self, default: &Expr, settings: &Settings) -> Result<Value> {
        let session = self.session(false, settings.clone())?;
        let runner = Runner::begin(&session, timestamp_now());
        let value = default.eval(&[], &runner)?;
        runner.commit().map(|()| value)
    }

    fn judge(&self, interrupt: &Arc<Interrupt>) -> Result<Box<dyn Judge>> {
        Ok(Box::new(ConfinedSession {
            session: self.session(true, Settings::default())?,
            interrupt: Arc::clone(interrupt),
        }))
    }
}

struct ConfinedSession {
    session: Rc<SessionState>,
    interrupt: Arc<Interrupt>,
}

impl Judge for ConfinedSession {
    fn evaluate(&self, condition: &Expr, row: &[Value], now: i64) -> Result<Value> {
        let mut runner = Runner::begin(&self.session, now);
        runner.confinement = Some(Confinement {
            interrupt: Arc::clone(&self.interrupt),
            has_strayed: Cell::new(false),
        });
        let outcome = condition.eval(row, &runner);
        self.session.notices.take();
        let has_strayed = runner
            .confinement
            .as_ref()
            .is_some_and(|confinement| confinement.has_strayed.get());
        let has_written = outcome
            .as_ref()
            .is_err_and(|error| error.state == SqlState::READ_ONLY_SQL_TRANSACTION);
        if has_strayed || has_written {
            Err(strayed())
        } else {
            outcome
        }
    }
}

/// What a confined transaction has besides.
pub struct Confinement {
    /// That of whoever waits for the verdict.
    pub interrupt: Arc<Interrupt>,
    /// Remembered apart from the error, which a function can catch.
    has_strayed: Cell<bool>,
}

impl Confinement {
    pub fn refuse(&self) -> Result<()> {
        self.has_strayed.set(true);
        Err(strayed())
    }

    pub fn admit(&self, function: &Function) -> Result<()> {
        let needs_no_session =
            function.volatility != Volatility::Volatile && builtins().find(function).is_some();
        let is_pure = function.volatility == Volatility::Immutable;
        if is_users(function.oid) || needs_no_session || is_pure {
            Ok(())
        } else {
            self.refuse()
        }
    }
}

fn strayed() -> Error {
    Error::unsupported("a check that depends on more than its row")
}
