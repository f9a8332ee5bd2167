//! What can go wrong for the node as a whole, and what can end one connection.

use std::io;
use std::net::SocketAddr;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Options(String),
    #[error("could not listen for peers on {0}: {1}; choose another --sync-listen")]
    Listen(SocketAddr, io::Error),
    #[error("could not start networking: {0}")]
    Start(#[from] io::Error),
    #[error(transparent)]
    Members(#[from] siding_members::Error),
    #[error(transparent)]
    Store(#[from] siding_store::Error),
}

impl Error {
    /// PostgreSQL's code for this error.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::Options(_) => "22023",
            Self::Listen(..) | Self::Start(_) => "58000",
            Self::Members(error) => error.sqlstate(),
            Self::Store(error) => error.sqlstate(),
        }
    }
}
