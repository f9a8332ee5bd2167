//! The far end of a session, as the session sees it.
//!
//! A session knows what to say and in which order, but not how messages are framed or where they go.
//! `wire` implements [`Client`] over a socket.

use bytes::Bytes;
use siding_values::Result;

/// Where a session's answers go, and where the data of `COPY FROM STDIN` comes from.
pub trait Client {
    /// Queues one message. An error means that the connection is lost, and ends the statement.
    fn send(&mut self, reply: Reply<'_>) -> Result<()>;

    /// Waits for the next piece of COPY data, after [`Reply::CopyIn`]. `None` is its end, and a wake-up gives an empty piece.
    /// If the statement fails before the end, the client discards the rest.
    fn receive_copy_data(&mut self) -> Result<Option<Bytes>>;
}

/// One message from the session. The variants are named after the protocol's messages.
#[derive(Debug)]
pub enum Reply<'a> {
    /// The columns of the rows that follow.
    RowDescription(&'a [Field]),
    /// The answer to Describe when there will be no rows.
    NoData,
    /// The type OIDs of a prepared statement's parameters.
    ParameterDescription(&'a [u32]),
    /// The whole body of a DataRow: the count of fields, then each field's length and bytes.
    DataRow(&'a [u8]),
    /// The tag of a statement that has finished, such as `INSERT 0 1`.
    CommandComplete(&'a str),
    /// The query held no statement.
    EmptyQuery,
    /// Execute reached its limit, and the portal may have more rows.
    PortalSuspended,
    /// A message that is not an error.
    Notice(&'a Notice),
    /// The new value of a setting that clients track.
    ParameterStatus { name: &'a str, value: &'a str },
    /// A NOTIFY on a channel that the session listens to.
    Notification(&'a Notification),
    /// The session is about to call [`Client::receive_copy_data`].
    CopyIn { format: Format, columns: usize },
    /// [`Reply::CopyData`] follows.
    CopyOut { format: Format, columns: usize },
    /// One row of `COPY TO STDOUT`.
    CopyData(&'a [u8]),
    /// The end of `COPY TO STDOUT`.
    CopyDone,
}

/// How a value travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    Text,
    Binary,
}

/// One column of a RowDescription.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Field {
    pub name: String,
    /// The OID of the table that the column comes straight from, or 0.
    pub table_oid: u32,
    /// Its number in that table, or 0.
    pub column_number: i16,
    pub type_oid: u32,
    pub type_size: i16,
    pub type_modifier: i32,
    pub format: Format,
}

/// A warning or a remark.
#[derive(Clone, Debug)]
pub struct Notice {
    /// `WARNING`, `NOTICE`, `INFO`, `LOG` or `DEBUG`.
    pub severity: &'static str,
    /// The SQLSTATE and the texts, which are the same fields as an error's.
    pub report: siding_values::Error,
}

/// What a NOTIFY delivers.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Notification {
    pub process_id: i32,
    pub channel: String,
    pub payload: String,
}

/// What ReadyForQuery reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TransactionStatus {
    Idle,
    InBlock,
    Failed,
}
