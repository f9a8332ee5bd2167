//! One client's conversation with the node.

use std::time::Duration;

use siding_values::{Error, Result};

use crate::{Client, Format, TransactionStatus};

/// One connection's state. A method that fails has already aborted the transaction: the caller only reports the error.
/// Dropping the session rolls back whatever is open. Panics inside a statement are caught and become errors.
pub struct Session {}

impl Session {
    /// The process id and the secret of BackendKeyData.
    pub fn cancel_key(&self) -> (i32, i32) {
        todo!()
    }

    /// Runs the statements of a Query message. [`Session::ready`] comes next, whatever the result.
    pub fn simple_query(&mut self, _sql: &str, _client: &mut dyn Client) -> Result<()> {
        todo!()
    }

    /// Prepares a statement. A type OID of 0 is inferred. The caller sends ParseComplete.
    pub fn parse(&mut self, _name: &str, _sql: &str, _parameter_types: &[u32]) -> Result<()> {
        todo!()
    }

    /// Makes a portal. Each list of formats is empty (all text), one for all, or one for each. The caller sends BindComplete.
    pub fn bind(
        &mut self,
        _portal: &str,
        _statement: &str,
        _parameter_formats: &[Format],
        _parameters: &[Option<bytes::Bytes>],
        _result_formats: &[Format],
    ) -> Result<()> {
        todo!()
    }

    /// Sends ParameterDescription, then RowDescription or NoData.
    pub fn describe_statement(&mut self, _name: &str, _client: &mut dyn Client) -> Result<()> {
        todo!()
    }

    /// Sends RowDescription or NoData.
    pub fn describe_portal(&mut self, _name: &str, _client: &mut dyn Client) -> Result<()> {
        todo!()
    }

    /// Runs a portal to its end, or for `max_rows` rows if that is not 0.
    pub fn execute(&mut self, _portal: &str, _max_rows: u64, _client: &mut dyn Client) -> Result<()> {
        todo!()
    }

    /// Forgets a prepared statement, if it exists. The caller sends CloseComplete.
    pub fn close_statement(&mut self, _name: &str) {
        todo!()
    }

    /// Forgets a portal, if it exists. The caller sends CloseComplete.
    pub fn close_portal(&mut self, _name: &str) {
        todo!()
    }

    /// Commits the implicit transaction, if one is open. [`Session::ready`] comes next, whatever the result.
    pub fn sync(&mut self, _client: &mut dyn Client) -> Result<()> {
        todo!()
    }

    /// Aborts the transaction because of an error that the caller found itself, such as invalid UTF-8.
    pub fn abort(&mut self) {
        todo!()
    }

    /// Sends what must precede ReadyForQuery (changed settings, all of them the first time, and notifications).
    pub fn ready(&mut self, _client: &mut dyn Client) -> Result<TransactionStatus> {
        todo!()
    }

    /// Attends to a wake-up while idle: sends notifications. An error is fatal to the connection.
    pub fn poll(&mut self, _client: &mut dyn Client) -> Result<()> {
        todo!()
    }

    /// How long the client may now stay silent, and the fatal error to send if it does.
    pub fn idle_limit(&self) -> Option<(Duration, Error)> {
        todo!()
    }
}
