//! What can go wrong below the tables.

use std::io;
use std::path::PathBuf;

use siding_crdt::{Dependency, ScopeId, Unreadable};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Rows that a merge would take back from a scope that the node lacks, and what they might lack.
#[derive(Clone, Copy, Debug)]
pub struct Fetch {
    pub from: ScopeId,
    /// Where they would come in.
    pub arrival: Dependency,
    /// What a head of the scope `named_in` names, and nothing clears.
    pub named: Dependency,
    pub named_in: ScopeId,
}

/// Cloneable, because one failed write fails every transaction of its group.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("the folder {0} is in use by another node; stop that node or choose another folder")]
    InUse(PathBuf),
    #[error(
        "the data has format {found}, which is newer than Siding {}; install the release that wrote it, or a later one",
        env!("CARGO_PKG_VERSION")
    )]
    NewerFormat { found: u32 },
    #[error(
        "the data has format {found}, which is from no release, and cannot be upgraded; \
         run the Siding that wrote it, and move the rows with pg_dump"
    )]
    OlderFormat { found: u32 },
    #[error(
        "upgrading the folder needs {needed_mb} MB of free disk space, and there are {free_mb} MB; free some and start again. \
         Until then the earlier release still opens the folder"
    )]
    NoRoomToUpgrade { needed_mb: u64, free_mb: u64 },
    #[error(
        "{0}, so nothing was upgraded; go on with the earlier release, and report this as a bug"
    )]
    NotUpgradable(String),
    #[error("{0}. Nothing was upgraded, and the earlier release still opens the folder")]
    UpgradeRefused(String),
    #[error("the folder already holds another fleet's data; use an empty folder")]
    OtherFleet,
    #[error("the disk is full; free some space and try again")]
    DiskFull,
    #[error(
        "siding.history has no room for what this transaction overwrites or deletes, which may be a peer's work; \
         change fewer rows at once, free some space, raise --history-mb, or take a backup and start with --history-days 0"
    )]
    NoRoomForHistory,
    #[error("stored data is damaged: {0}")]
    Damaged(String),
    #[error(
        "both copies of the node's key are damaged; put a backup in place of the folder, or join with an empty one"
    )]
    KeyLost,
    #[error("could not read or write the disk: {0}")]
    Io(String),
    #[error("a peer sent a change that is not well formed: {0}")]
    Malformed(&'static str),
    #[error("this node may not write to the row's scope")]
    OutOfScope(ScopeId),
    #[error("the row is too big: it may have at most {} MB", siding_crdt::ROW_BYTES_MAX >> 20)]
    RowTooBig,
    #[error("the value is too big: it may have at most 1 GB")]
    ValueTooBig,
    /// The bytes of a large value are not here, and could not be fetched for this reason.
    #[error("the bytes of a large value are not on this node: {0}")]
    BlobUnavailable(String),
    #[error("the scope was written while it was being dropped; try again")]
    ScopeChanged,
    /// See `Publication::must_bring_no_doubt`.
    #[error("a row was moved during the merge, and might lack its part of a transaction")]
    BringsDoubt,
    /// The same for a doubt that no heads foretell, so the same merge would be called off again.
    #[error(
        "the merge would take a row back into this node's scopes, and it might lack its part of a transaction"
    )]
    FetchesRow(Box<Fetch>),
    #[error(
        "another node has moved a row that this transaction moves, and it has left this node's scopes; try again"
    )]
    RowHasLeft,
    /// The `CommitHook` refused the commit, which is visible nowhere.
    #[error("{0}")]
    Refused(String),
    /// The transaction is committed here, but the `CommitHook` could not confirm it elsewhere.
    #[error("{0}")]
    Unconfirmed(String),
}

impl Error {
    /// PostgreSQL's code for this error.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::InUse(_) | Self::ScopeChanged | Self::BringsDoubt | Self::FetchesRow(_) => {
                "55006"
            }
            Self::NewerFormat { .. }
            | Self::OlderFormat { .. }
            | Self::UpgradeRefused(_)
            | Self::OtherFleet => "55000",
            Self::DiskFull | Self::NoRoomForHistory | Self::NoRoomToUpgrade { .. } => "53100",
            Self::RowTooBig | Self::ValueTooBig => "54000",
            Self::BlobUnavailable(_) => "58P01",
            Self::Damaged(_) | Self::NotUpgradable(_) | Self::KeyLost | Self::Malformed(_) => {
                "XX001"
            }
            Self::Io(_) => "58030",
            Self::RowHasLeft => "40001",
            Self::OutOfScope(_) => "42501",
            Self::Refused(_) => "58000",
            Self::Unconfirmed(_) => "08007",
        }
    }

    /// Whether the disk is full or failing, which may pass.
    pub fn is_bad_disk(&self) -> bool {
        matches!(self, Self::DiskFull | Self::Io(_))
    }

    /// For stored bytes that do not decode as `what`.
    pub fn damaged(what: &str) -> Self {
        Self::Damaged(format!("{what} cannot be read"))
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull
            | io::ErrorKind::QuotaExceeded
            | io::ErrorKind::FileTooLarge => Self::DiskFull,
            _ => Self::Io(error.to_string()),
        }
    }
}

impl From<Unreadable> for Error {
    fn from(Unreadable(what): Unreadable) -> Self {
        Self::damaged(what)
    }
}
