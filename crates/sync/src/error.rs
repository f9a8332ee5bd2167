//! Why a session ends.

use std::io;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Cloneable, because one failed merge fails the session of every batch in it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("the peer sent a frame that cannot be used: {0}")]
    Malformed(&'static str),
    #[error(
        "the peer speaks version {theirs} of the sync protocol and this node version {ours}; upgrade the older one"
    )]
    Version { ours: u8, theirs: u8 },
    #[error("the peer sent a strict transaction that cannot be used: {0}")]
    Strict(String),
    #[error("the peer's changes were refused: {0}")]
    Forbidden(String),
    #[error(
        "the peer's unpublished changes need more than the {0} bytes of staging space that one peer may use"
    )]
    StagingFull(u64),
    #[error(
        "the peer has sent more than its quota of {0} bytes a day; the rest waits, or raise --peer-quota-mb"
    )]
    OverQuota(u64),
    #[error(
        "the peer's changes refer to the large value {0}, which it does not supply; if its file is damaged there, update or delete that row there"
    )]
    BlobWithheld(siding_store::BlobId),
    #[error(transparent)]
    Store(#[from] siding_store::Error),
}

impl Error {
    /// The store's error, if this node's disk is full or failing. That ends no session: see
    /// `staging/shortage.rs`.
    pub(crate) fn of_bad_disk(&self) -> Option<&siding_store::Error> {
        match self {
            Self::Store(error) if error.is_bad_disk() => Some(error),
            _ => None,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Store(error.into())
    }
}
