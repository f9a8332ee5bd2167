//! BEGIN, COMMIT, ROLLBACK and savepoints, and what an error does to a transaction.

use std::borrow::Cow;

use siding_syntax::ast::{Statement, TransactionControl, TransactionModes};
use siding_values::{Error, Result, error, timestamp_now};

use super::Session;
use crate::runner::Runner;
use crate::{Client, TransactionStatus};

/// Whether a statement may run after an error in a block.
pub(super) fn leaves_failed_block(statement: &Statement) -> bool {
    use TransactionControl::{Commit, Rollback, RollbackTo};
    matches!(
        statement,
        Statement::Transaction(Commit { .. } | Rollback { .. } | RollbackTo(_))
    )
}

fn outside_block(command: &str) -> Error {
    error!(
        NO_ACTIVE_SQL_TRANSACTION,
        "{command} can only be used in transaction blocks"
    )
}

impl Session {
    /// Aborts the transaction because of an error that the caller found itself, such as invalid UTF-8.
    ///
    /// Locks go at once, not when the client gets round to ROLLBACK: all of them, or those since the last savepoint.
    pub fn abort(&mut self) {
        match (&self.runner, self.savepoints.last()) {
            (Some(runner), Some((_, mark))) => runner.roll_back_to(mark),
            _ => self.runner = None,
        }
        if self.status == TransactionStatus::InBlock {
            self.status = TransactionStatus::Failed;
        }
    }

    /// Commits the transaction, unless it is a block.
    pub(super) fn commit_implicit(&mut self) -> Result<()> {
        self.runner
            .take_if(|_| self.status == TransactionStatus::Idle)
            .map_or(Ok(()), Runner::commit)
    }

    /// Runs a statement if it is one that only the session itself can run, and gives its tag.
    pub(super) fn control_or_copy(
        &mut self,
        statement: &Statement,
        client: &mut dyn Client,
    ) -> Result<Option<Cow<'static, str>>> {
        let tag = match statement {
            Statement::Copy(copy) => format!("COPY {}", self.runner()?.copy(copy, client)?).into(),
            Statement::Transaction(control) => match control {
                TransactionControl::Begin { modes, start } => {
                    self.begin(*modes)?;
                    if *start { "START TRANSACTION" } else { "BEGIN" }
                }
                TransactionControl::Commit { chain } => {
                    self.end(self.status != TransactionStatus::Failed, *chain)?
                }
                TransactionControl::Rollback { chain } => self.end(false, *chain)?,
                TransactionControl::Savepoint(name) => self.add_savepoint(name)?,
                TransactionControl::Release(name) => self.release(name)?,
                TransactionControl::RollbackTo(name) => self.roll_back_to(name)?,
                TransactionControl::Set(_) | TransactionControl::SetDefault(_) => return Ok(None),
            }
            .into(),
            _ => return Ok(None),
        };
        Ok(Some(tag))
    }

    /// The transaction of a statement that has started.
    pub(super) fn runner(&self) -> Result<&Runner> {
        self.runner.as_ref().ok_or_else(|| {
            self.failed_block()
                .unwrap_or(Error::internal("there is no transaction"))
        })
    }

    fn begin(&mut self, modes: TransactionModes) -> Result<()> {
        if self.status == TransactionStatus::InBlock {
            self.runner()?.warn(error!(
                ACTIVE_SQL_TRANSACTION,
                "there is already a transaction in progress"
            ));
        }
        self.status = TransactionStatus::InBlock;
        self.runner()?.in_block.set(true);
        self.runner()?.set_modes(modes)
    }

    fn end(&mut self, commit: bool, chain: bool) -> Result<&'static str> {
        let tag = if commit { "COMMIT" } else { "ROLLBACK" };
        if self.status == TransactionStatus::Idle {
            if chain {
                return Err(outside_block(&format!("{tag} AND CHAIN")));
            }
            self.runner()?.warn(error!(
                NO_ACTIVE_SQL_TRANSACTION,
                "there is no transaction in progress"
            ));
        }
        let modes = self
            .runner
            .as_ref()
            .map(Runner::modes)
            .or(self.chained_modes.take())
            .unwrap_or(self.values().default_modes);
        self.status = TransactionStatus::Idle;
        self.savepoints.clear();
        self.runner
            .take()
            .filter(|_| commit)
            .map_or(Ok(()), Runner::commit)?;
        if chain {
            self.chained_modes = Some(modes);
            self.runner = Some(Runner::begin(&self.state, timestamp_now()));
            self.begin(TransactionModes {
                isolation: Some(modes.isolation),
                read_only: Some(modes.read_only),
                deferrable: Some(modes.deferrable),
            })?;
        }
        Ok(tag)
    }

    fn add_savepoint(&mut self, name: &str) -> Result<&'static str> {
        if self.status == TransactionStatus::Idle {
            return Err(outside_block("SAVEPOINT"));
        }
        self.savepoints
            .push((name.to_owned(), self.runner()?.counted_mark()?));
        self.runner()?.in_savepoint.set(true);
        Ok("SAVEPOINT")
    }

    fn find_savepoint(&self, name: &str, command: &str) -> Result<usize> {
        if self.status == TransactionStatus::Idle {
            return Err(outside_block(command));
        }
        let index = self.savepoints.iter().rposition(|(known, _)| known == name);
        index.ok_or_else(|| {
            error!(
                INVALID_SAVEPOINT_SPECIFICATION,
                "savepoint \"{name}\" does not exist"
            )
        })
    }

    fn release(&mut self, name: &str) -> Result<&'static str> {
        let index = self.find_savepoint(name, "RELEASE SAVEPOINT")?;
        self.runner()?.release(&self.savepoints[index].1);
        self.savepoints.truncate(index);
        self.runner()?.in_savepoint.set(index > 0);
        Ok("RELEASE")
    }

    fn roll_back_to(&mut self, name: &str) -> Result<&'static str> {
        let index = self.find_savepoint(name, "ROLLBACK TO SAVEPOINT")?;
        self.savepoints.truncate(index + 1);
        let (runner, (_, mark)) = (self.runner()?, &self.savepoints[index]);
        runner.roll_back_to(mark);
        // A write that failed may have found its work done, as a repeated INSERT finds its key.
        if self.status == TransactionStatus::Failed {
            runner.transaction.keep_attempts();
        }
        runner.withdraw_attempts_since(mark);
        self.status = TransactionStatus::InBlock;
        Ok("ROLLBACK")
    }
}
