//! One client's conversation with the node.
//!
//! Each message runs inside a transaction, which is begun if there is none. Unless BEGIN has made it a block, it
//! commits when the Query ends or at the next Sync. Any error, a panic included, comes out through one door,
//! [`Session::guard`], which undoes as much as PostgreSQL would.

mod control;
mod extended;
pub(crate) mod output;
pub(crate) mod templates;

use std::borrow::Cow;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use siding_syntax::ast;
use siding_syntax::shape::Shape;
use siding_tables::Connection;
use siding_tables::rights::Attribute;
use siding_values::{Error, Result, bail, error, timestamp_now};

use crate::activity::Activity;
use crate::memory::Budget;
use crate::runner::{Mark, Runner};
use crate::settings::{Modes, REPORTED, Values};
use crate::state::SessionState;
use crate::statement::{Inputs, PlanCache, Results, locate};
use crate::{Client, Engine, Format, Reply, TransactionStatus};
use templates::Templates;

/// One connection's state. A method that fails has already aborted the transaction: the caller only reports the error.
/// Dropping the session rolls back whatever is open. Panics inside a statement are caught and become errors.
pub struct Session {
    state: Rc<SessionState>,
    /// A block that has failed with no savepoint to go back to has none, and so holds no locks.
    runner: Option<Runner>,
    status: TransactionStatus,
    savepoints: Vec<(String, Mark)>,
    /// What AND CHAIN gave this transaction. Unlike those of BEGIN, they outlive its failure.
    chained_modes: Option<Modes>,
    /// The settings as the client last heard of them.
    reported: Option<Rc<Values>>,
    /// Whether the client may have waited since the last statement. A cancel request from before was then meant for that one.
    has_paused: bool,
    row_buffer: Vec<u8>,
    templates: Templates,
}

impl Session {
    pub(crate) fn new(
        engine: Arc<Engine>,
        connection: Connection,
        activity: Arc<Activity>,
        parameters: &[(String, String)],
    ) -> Result<Self> {
        let rights = engine.logins.rights();
        let is_superuser = rights.has(activity.role, Attribute::Superuser);
        let mut values = Values::new((&activity.user, activity.role), is_superuser);
        engine
            .facts
            .lock()
            .iter()
            .for_each(|(name, value)| values.describe(name, value));
        values.apply_defaults(&connection.catalog(), rights.settings(activity.role));
        for (name, value) in parameters {
            let settings = if name == "options" {
                command_line_settings(value)?
            } else {
                vec![(name.clone(), value.clone())]
            };
            for (name, value) in settings {
                if ["role", "session_authorization", "replication"]
                    .iter()
                    .any(|other| name.eq_ignore_ascii_case(other))
                {
                    return Err(Error::unsupported(format_args!(
                        "\"{name}\" as a parameter of a connection"
                    )));
                }
                values.set(&name, &value)?;
            }
        }
        if values.is_replica && !is_superuser {
            return Err(siding_values::error!(
                INSUFFICIENT_PRIVILEGE,
                "must be superuser to turn triggers off"
            ));
        }
        let pool = Arc::clone(&engine.memory);
        let state = Rc::new(SessionState::new(
            engine, connection, activity, values, &pool,
        ));
        let status = TransactionStatus::Idle;
        Ok(Self {
            state,
            runner: None,
            status,
            savepoints: Vec::new(),
            chained_modes: None,
            reported: None,
            has_paused: true,
            row_buffer: Vec::new(),
            templates: Templates::default(),
        })
    }

    /// Says that the client has asked for its answers, and may wait for them.
    pub fn pause(&mut self) {
        self.has_paused = true;
    }

    /// The process id and the secret of BackendKeyData.
    pub fn cancel_key(&self) -> (i32, i32) {
        (self.state.activity.process_id, self.state.activity.secret)
    }

    /// For a connection whose client does not read.
    pub fn watch(&self) -> crate::Watch {
        crate::Watch(Arc::clone(&self.state.activity))
    }

    /// Runs the statements of a Query message. [`Session::ready`] comes next, whatever the result.
    pub fn simple_query(&mut self, sql: &str, client: &mut dyn Client) -> Result<()> {
        self.state.statements.borrow_mut().remove("");
        self.answer(client, |session, client| {
            let now = session.announce(sql.into());
            let shape = templates::shape_of(sql).filter(|shape| !shape.has_parameters);
            if let Some(results) = shape
                .as_ref()
                .map(|shape| session.start_known(shape, now))
                .transpose()?
                .flatten()
            {
                let tag = session
                    .send_results(results, &[], client)
                    .map_err(|error| locate(error, sql))?;
                session.commit_implicit()?;
                return session.complete(&tag, client);
            }
            let _memory = Budget::to_parse_request(&session.state, sql)?;
            let statements = siding_syntax::parse(sql)?;
            let count = statements.len();
            for (index, parsed) in statements.into_iter().enumerate() {
                let statement = parsed
                    .statement
                    .map_err(|error| session.failed_block().unwrap_or(error))?;
                let outcome =
                    session.simple_statement(&statement, shape.as_ref(), now, count > 1, client);
                let tag = outcome.map_err(|error| locate(error, sql))?;
                // The client must not hear of success before a commit that can still fail.
                if index + 1 == count {
                    session.commit_implicit()?;
                }
                session.complete(&tag, client)?;
            }
            if count == 0 {
                // It ends a transaction that an Execute without Sync has begun, as any Query does.
                session.commit_implicit()?;
                client.send(Reply::EmptyQuery)
            } else {
                Ok(())
            }
        })
    }

    /// Starts a statement that is like an earlier one, without parsing it.
    fn start_known(&mut self, shape: &Shape, now: i64) -> Result<Option<Results>> {
        if self.status == TransactionStatus::Failed || !self.templates.knows(shape) {
            return Ok(None);
        }
        self.start_statement(None, now)?;
        self.templates.start_known(
            self.runner.as_ref().expect("a statement has started"),
            shape,
        )
    }

    fn simple_statement(
        &mut self,
        statement: &ast::Statement,
        shape: Option<&Shape>,
        now: i64,
        one_of_several: bool,
        client: &mut dyn Client,
    ) -> Result<Cow<'static, str>> {
        self.start_statement(Some(statement), now)?;
        if let Some(tag) = self.control_or_copy(statement, client)? {
            return Ok(tag);
        }
        let runner = self.runner.as_ref().expect("a statement has started");
        runner.in_block.set(runner.in_block.get() || one_of_several);
        let formats = match statement {
            ast::Statement::Fetch { cursor, .. } => {
                runner.session.portal(cursor, "cursor")?.formats.clone()
            }
            _ => Vec::<Format>::new(),
        };
        let started = match (statement, shape) {
            (ast::Statement::Data(data), Some(shape)) if !one_of_several => {
                self.templates.start_new(runner, shape, data)?
            }
            _ => None,
        };
        let results = started.map_or_else(
            || runner.execute(statement, Inputs::new(&PlanCache::default(), &[], &[])),
            Ok,
        )?;
        self.send_results(results, &formats, client)
    }

    fn send_results(
        &mut self,
        mut results: Results,
        formats: &[Format],
        client: &mut dyn Client,
    ) -> Result<Cow<'static, str>> {
        let runner = self.runner.as_ref().expect("a statement has started");
        if let Some(columns) = results.columns() {
            output::describe(columns, formats, client)?;
        }
        let mut sent = 0;
        while let Some((row, columns)) = results.next_with_columns(runner)? {
            output::send_row(runner, row, columns, formats, &mut self.row_buffer, client)?;
            sent += 1;
        }
        Ok(results.tag(sent))
    }

    /// Shows others what the session is about to run, and returns the time.
    fn announce(&self, text: Arc<str>) -> i64 {
        let now = timestamp_now();
        let mut progress = self.state.activity.progress.lock();
        (progress.query, progress.query_started_at, progress.idle) = (text, Some(now), None);
        progress.transaction_started_at.get_or_insert(now);
        progress.changed_at = Some(now);
        now
    }

    /// Starts the clocks of a statement, in a transaction unless the statement is the way out of a failed block.
    fn start_statement(&mut self, statement: Option<&ast::Statement>, now: i64) -> Result<()> {
        match self.failed_block() {
            Some(_) if statement.is_none_or(control::leaves_failed_block) => return Ok(()),
            Some(error) => return Err(error),
            None => {}
        }
        let runner = self
            .runner
            .get_or_insert_with(|| Runner::begin(&self.state, now));
        runner.statement_started_at.set(now);
        runner.has_given_up_attempts.set(false);
        runner.forget_snapshot();
        runner.show_hidden_rows_to_dump();
        self.state.secrets.borrow_mut().start_afresh();
        self.state.totals.forget();
        let deadline = runner
            .values()
            .statement_timeout
            .map(|limit| Instant::now() + limit);
        let interrupt = self.state.connection.interrupt();
        if std::mem::take(&mut self.has_paused) {
            interrupt.forget();
        }
        interrupt.set_limits(deadline, runner.values().lock_timeout);
        interrupt.check()?;
        self.state.activity.check_alive()
    }

    fn failed_block(&self) -> Option<Error> {
        (self.status == TransactionStatus::Failed).then(|| {
            error!(
                IN_FAILED_SQL_TRANSACTION,
                "current transaction is aborted, commands ignored until end of transaction block"
            )
        })
    }

    fn complete(&mut self, tag: &str, client: &mut dyn Client) -> Result<()> {
        if let Some(runner) = &self.runner {
            runner.relay_warnings();
        }
        // It keeps the statement's plan, which may be large.
        self.state.totals.forget();
        output::send_notices(&self.state, client)?;
        client.send(Reply::CommandComplete(tag))
    }

    /// Does the work of one message, and aborts if it fails or panics.
    fn guard(&mut self, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let outcome = catch_unwind(AssertUnwindSafe(|| work(self))).unwrap_or_else(|panic| {
            // Nothing is known of the state that the panic left, so no part of the transaction can be kept.
            self.savepoints.clear();
            let message = panic
                .downcast_ref::<String>()
                .map(String::as_str)
                .or(panic.downcast_ref::<&str>().copied());
            Err(Error::internal(format_args!(
                "internal error: {}",
                message.unwrap_or("a panic")
            )))
        });
        let outcome = outcome.map_err(|error| match &self.runner {
            Some(runner) => runner.without_hidden_values(error),
            None => error,
        });
        outcome.inspect_err(|_| self.abort())
    }

    /// The same for a message that has answers. Notices come before the error that followed them.
    fn answer(
        &mut self,
        client: &mut dyn Client,
        work: impl FnOnce(&mut Self, &mut dyn Client) -> Result<()>,
    ) -> Result<()> {
        let outcome = self.guard(|session| work(session, client));
        output::send_notices(&self.state, client).and(outcome)
    }

    fn values(&self) -> Rc<Values> {
        self.runner
            .as_ref()
            .map_or_else(|| Rc::clone(&self.state.values.borrow()), Runner::values)
    }

    /// Sends what must precede ReadyForQuery (changed settings, all of them the first time, and notifications).
    pub fn ready(&mut self, client: &mut dyn Client) -> Result<TransactionStatus> {
        let values = self.values();
        let known = self.reported.replace(Rc::clone(&values));
        if known
            .as_ref()
            .is_none_or(|known| !Rc::ptr_eq(known, &values))
        {
            for name in REPORTED.into_iter().filter(|name| {
                known
                    .as_ref()
                    .is_none_or(|old| old.get(name) != values.get(name))
            }) {
                client.send(Reply::ParameterStatus {
                    name,
                    value: values.get(name).unwrap_or_default(),
                })?;
            }
            self.state.activity.progress.lock().application_name =
                values.get("application_name").unwrap_or_default().into();
        }
        let mut progress = self.state.activity.progress.lock();
        (progress.idle, progress.changed_at) = (Some(self.status), Some(timestamp_now()));
        progress.transaction_started_at = self
            .runner
            .as_ref()
            .map(siding_values::Context::transaction_time);
        drop(progress);
        self.row_buffer.shrink_to(1 << 16);
        self.pause();
        self.poll(client)?;
        Ok(self.status)
    }

    /// Attends to a wake-up while idle: sends notifications. An error is fatal to the connection.
    pub fn poll(&mut self, client: &mut dyn Client) -> Result<()> {
        self.state.activity.check_alive()?;
        if self.status == TransactionStatus::Idle && self.runner.is_none() {
            for notification in self.state.activity.take_notifications() {
                client.send(Reply::Notification(&notification))?;
            }
        }
        Ok(())
    }

    /// How long the client may now stay silent, and the fatal error to send if it does.
    pub fn idle_limit(&self) -> Option<(Duration, Error)> {
        let values = self.values();
        Some(match self.status {
            TransactionStatus::Idle => (
                values.idle_timeout?,
                error!(
                    IDLE_SESSION_TIMEOUT,
                    "terminating connection due to idle-session timeout"
                ),
            ),
            _ => (
                values.idle_in_transaction_timeout?,
                error!(
                    IDLE_IN_TRANSACTION_SESSION_TIMEOUT,
                    "terminating connection due to idle-in-transaction timeout"
                ),
            ),
        })
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.state.engine.disconnect(self.state.activity.process_id);
    }
}

/// The settings in the `options` parameter: `-c name=value` or `--name=value`, with spaces escaped by backslashes.
fn command_line_settings(options: &str) -> Result<Vec<(String, String)>> {
    let mut settings = Vec::new();
    for word in options
        .replace("\\ ", "\0")
        .split_whitespace()
        .filter(|word| *word != "-c")
    {
        let Some((name, value)) = word
            .strip_prefix("-c")
            .or(word.strip_prefix("--"))
            .unwrap_or(word)
            .split_once('=')
        else {
            bail!(
                SYNTAX_ERROR,
                "invalid command-line argument for server process: {word}"
            );
        };
        settings.push((name.replace('-', "_"), value.replace('\0', " ")));
    }
    Ok(settings)
}
