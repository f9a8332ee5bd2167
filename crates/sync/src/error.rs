//! Why a session ends.

use std::io;

/// The result of anything that can end a session.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Cloneable, because one failed merge fails the session of every batch in it.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    /// A frame cannot be decoded, or breaks the protocol.
    #[error("the peer sent a frame that cannot be used: {0}")]
    Malformed(&'static str),
    /// The peer speaks another version of the protocol.
    #[error(
        "the peer speaks version {theirs} of the sync protocol and this node version {ours}; upgrade the older one"
    )]
    Version {
        /// This node's.
        ours: u8,
        /// The peer's.
        theirs: u8,
    },
    /// A batch enables a feature that this node is too old for. It ends no session.
    #[error("the peer's changes need a later release of Siding")]
    TooOld(siding_crdt::Feature),
    /// A bug would have sent the peer what it cannot read.
    #[error("internal error: a frame is of a later level than the connection has agreed on")]
    AboveLevel,
    /// The same as `Malformed`, for strict mode.
    #[error("the peer sent a strict transaction that cannot be used: {0}")]
    Strict(String),
    /// The peer sent what it, or the signer, has no right to.
    #[error("the peer's changes were refused: {0}")]
    Forbidden(String),
    /// The peer's transfers would take more than this many bytes.
    #[error(
        "the peer's unpublished changes need more than the {0} bytes of staging space that one peer may use"
    )]
    StagingFull(u64),
    /// The peer has used its allowance of this many bytes a day.
    #[error(
        "the peer has sent more than its quota of {0} bytes a day; the rest waits, or raise --peer-quota-mb"
    )]
    OverQuota(u64),
    /// The peer keeps referring to a large value that it does not supply.
    #[error(
        "no changes can be taken from the sender, since it does not supply a large value of the row with _row_id {row}, in the table with OID {table}; on the sender, see siding.conflicts, and overwrite that value or delete the row",
        row = as_uuid(.0.row.row),
        table = .0.row.table.0
    )]
    BlobWithheld(siding_store::BlobId),
    /// A bug has stopped a merge.
    #[error("the peer's changes could not be merged because of an internal error; see the log")]
    MergePanicked,
    /// This node's own store has failed.
    #[error(transparent)]
    Store(#[from] siding_store::Error),
}

impl From<siding_store::Unreadable> for Error {
    fn from(error: siding_store::Unreadable) -> Self {
        Self::Store(error.into())
    }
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

    /// Whether a write was refused because this node has hidden or dropped its scope since it was prepared.
    pub(crate) fn is_of_lost_scope(&self) -> bool {
        matches!(self, Self::Store(siding_store::Error::OutOfScope(_)))
    }
}

/// A row's id as SQL shows it.
fn as_uuid(row: siding_store::RowId) -> String {
    let mut text = format!("{:032x}", row.0);
    for position in [20, 16, 12, 8] {
        text.insert(position, '-');
    }
    text
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Store(error.into())
    }
}
