//! A session on the node, set up as a dump expects.

use std::io::{BufRead, Write};
use std::sync::mpsc;

use anyhow::{Context, Result};
use postgres::error::{Severity, SqlState};
use postgres::{Client, Config, NoTls};

use crate::source::literal;

pub(crate) struct Target {
    client: Client,
    warnings: mpsc::Receiver<String>,
}

/// A row of `siding.advice`.
pub struct Advice {
    pub object: String,
    pub problem: String,
    pub suggestion: Option<String>,
}

/// A statement that the node refused, or a lost connection.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(crate) struct Failure {
    pub state: Option<SqlState>,
    message: String,
}

impl From<postgres::Error> for Failure {
    fn from(error: postgres::Error) -> Self {
        let Some(refusal) = error.as_db_error() else {
            return Self {
                state: None,
                message: format!("{:#}", anyhow::Error::from(error)),
            };
        };
        let parts = [Some(refusal.message()), refusal.detail(), refusal.hint()]
            .into_iter()
            .flatten();
        let message = Vec::from_iter(parts.map(|part| part.trim_end_matches('.'))).join(". ");
        Self {
            state: Some(refusal.code().clone()),
            message,
        }
    }
}

impl Target {
    pub fn connect(config: &Config) -> Result<Self> {
        let (mut config, (warn, warnings)) = (config.clone(), mpsc::channel());
        config
            .application_name("siding import")
            .notice_callback(move |notice| {
                if notice.parsed_severity() == Some(Severity::Warning) {
                    _ = warn.send(notice.message().to_owned());
                }
            });
        let client = config.connect(NoTls).map_err(Failure::from).context(
            "could not log in to the node. Start it with `siding serve`, give its address in --to, and its password there \
             or in SIDING_PASSWORD",
        )?;
        let mut target = Self { client, warnings };
        target
            .run("SELECT siding.last_commit()")
            .context("--to does not lead to a Siding node")?;
        target.run("SET search_path = ''; SET check_function_bodies = off; SET intervalstyle = postgres; SET xmloption = content")?;
        Ok(target)
    }

    pub fn run(&mut self, sql: &str) -> Result<(), Failure> {
        Ok(self.client.batch_execute(sql)?)
    }

    /// Those that have come since the last call.
    pub fn warnings(&self) -> impl Iterator<Item = String> {
        self.warnings.try_iter()
    }

    pub fn advice(&mut self) -> Result<Vec<Advice>, Failure> {
        let rows = self
            .client
            .query("SELECT object, problem, suggestion FROM siding.advice", &[])?;
        let read = |row: &postgres::Row| {
            Ok(Advice {
                object: row.try_get(0)?,
                problem: row.try_get(1)?,
                suggestion: row.try_get(2)?,
            })
        };
        rows.iter().map(read).collect()
    }

    /// Whether some table's rows are closed, as a scope rule in the file of rules leaves them in a fleet with one depot.
    pub fn has_closed_rows(&mut self) -> Result<bool, Failure> {
        let sql = "SELECT EXISTS (SELECT FROM siding.rules WHERE rule = 'closed_rows')";
        Ok(self.client.query_one(sql, &[])?.try_get(0)?)
    }

    /// Whether the fleet has roles, and this login may make any.
    pub fn takes_roles(&mut self) -> Result<bool, Failure> {
        let sql = "SELECT current_setting('is_superuser') = 'on'
            AND EXISTS (SELECT FROM siding.features WHERE name = 'roles' AND is_enabled)";
        Ok(self.client.query_one(sql, &[])?.try_get(0)?)
    }

    pub fn roles(&mut self) -> Result<Vec<String>, Failure> {
        let sql = "SELECT array_agg(rolname::text) FROM pg_roles";
        Ok(self.client.query_one(sql, &[])?.try_get(0)?)
    }

    /// Its name, quoted as need be.
    pub fn database(&mut self) -> Result<String, Failure> {
        let sql = "SELECT quote_ident(current_database())";
        Ok(self.client.query_one(sql, &[])?.try_get(0)?)
    }

    pub fn has_relation(&mut self, name: &str) -> Result<bool, Failure> {
        Ok(self
            .client
            .query_one(
                &format!("SELECT to_regclass({}) IS NOT NULL", literal(name)),
                &[],
            )?
            .try_get(0)?)
    }

    /// One that was left out has no position to set.
    pub fn set_sequence(&mut self, name: &str, value: i64, is_called: bool) -> Result<(), Failure> {
        self.run(&format!(
            "SELECT setval(to_regclass({}), '{value}', {is_called})",
            literal(name)
        ))
    }

    /// The output of a `COPY ... TO STDOUT`.
    pub fn copy_out(&mut self, sql: &str) -> Result<impl BufRead, Failure> {
        Ok(self.client.copy_out(sql)?)
    }

    /// Commits rows in COPY's text format, and tells how many there were.
    pub fn copy(&mut self, destination: &str, lines: &[u8]) -> Result<u64> {
        let mut writer = self
            .client
            .copy_in(&format!("COPY {destination} FROM STDIN"))
            .map_err(Failure::from)?;
        lines
            .chunks(64 << 10)
            .try_for_each(|piece| writer.write_all(piece))?;
        Ok(writer.finish().map_err(Failure::from)?)
    }
}
