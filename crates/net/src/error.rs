//! What can go wrong for the node as a whole, and what can end one connection.

use std::io;
use std::net::SocketAddr;

use siding_members::Refusal;
use siding_transport::OtherFleet;

use crate::Outdated;
use crate::greeting::Rejection;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Options(String),
    #[error("could not listen for peers on {0}: {1}; choose another --sync-listen")]
    Listen(SocketAddr, io::Error),
    #[error("could not start networking: {0}")]
    Start(#[from] io::Error),
    #[error("the transaction cannot be settled that way: {0}")]
    Unsettled(&'static str),
    #[error(transparent)]
    Members(#[from] siding_members::Error),
    #[error(transparent)]
    Store(#[from] siding_store::Error),
    #[error(transparent)]
    Sync(#[from] siding_sync::Error),
}

impl Error {
    /// PostgreSQL's code for this error.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::Options(_) => "22023",
            Self::Unsettled(_) => "55000",
            Self::Listen(..) | Self::Start(_) | Self::Sync(_) => "58000",
            Self::Members(error) => error.sqlstate(),
            Self::Store(error) => error.sqlstate(),
        }
    }
}

/// Why a connection ended, or never began. The text is `last_error` in `siding.peers`.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub(crate) enum Trouble {
    #[error("{0}")]
    Link(String),
    #[error("the peer refused this node: {0}")]
    Rejected(Rejection),
    #[error("this node refused the peer: {0}")]
    Rejecting(Rejection),
    #[error("{0}")]
    Failed(String),
    #[error("the peer reports: {0}")]
    PeerFailed(String),
}

impl Trouble {
    pub fn silence() -> Self {
        Self::Link("the peer fell silent".to_owned())
    }

    /// Whether it is no longer worth showing once the two nodes are in sync again.
    pub fn passes(&self) -> bool {
        !matches!(self, Self::Failed(_) | Self::PeerFailed(_))
    }

    /// What an operator can do about it.
    pub fn hint(&self) -> &'static str {
        match self {
            Self::Link(_) => {
                "the node works on, and redials; if the peer is up, check its address and that UDP or TCP reaches it"
            }
            Self::Rejecting(Rejection::Version { .. }) => {
                "both go on working, and will sync once they run the same release"
            }
            Self::Rejected(Rejection::Upgrading) => "the node works on, and redials",
            Self::Rejected(_) | Self::Rejecting(_) => {
                "the two will not sync until this is mended; siding.nodes lists the members"
            }
            Self::Failed(_) => {
                "it is tried again; if it goes on, check this node's disk and `siding status`"
            }
            Self::PeerFailed(_) => "it is tried again; if it goes on, read the peer's log",
        }
    }

    /// Whether it is a refusal that will not pass by itself.
    pub fn needs_a_person(&self) -> bool {
        match self {
            Self::Rejected(why) | Self::Rejecting(why) => !matches!(
                why,
                Rejection::Membership(Refusal::UnknownIssuer, _)
                    | Rejection::BothJoining
                    | Rejection::BothMending
                    | Rejection::MendingAnother
                    | Rejection::Upgrading
                    | Rejection::Duplicate
            ),
            _ => false,
        }
    }

    /// The version of the peer's greeting, if that is what is wrong.
    pub fn other_version(&self) -> Option<u16> {
        match self {
            Self::Rejecting(Rejection::Version { refused, .. }) => Some(*refused),
            _ => None,
        }
    }

    /// Which of the two must be upgraded, if that is what is wrong.
    pub fn outdated(&self) -> Option<Outdated> {
        let (why, refused, refusing) = match self {
            Self::Rejected(why) => (why, Outdated::ThisNode, Outdated::Peer),
            Self::Rejecting(why) => (why, Outdated::Peer, Outdated::ThisNode),
            _ => return None,
        };
        match why {
            Rejection::TooOldToJoin(_) => Some(refused),
            Rejection::NoCommonLevel {
                refused: one,
                refusing: other,
            } => Some(if one.newest < other.newest {
                refused
            } else {
                refusing
            }),
            _ => self.other_version().map(Outdated::beside),
        }
    }

    /// Whether the connection merely gave way to another.
    pub fn is_duplicate(&self) -> bool {
        matches!(
            self,
            Self::Rejected(Rejection::Duplicate) | Self::Rejecting(Rejection::Duplicate)
        )
    }
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Failed(error.to_string()),
            io::ErrorKind::TimedOut => Self::silence(),
            _ => Self::Link("the connection was closed".to_owned()),
        }
    }
}

impl From<OtherFleet> for Trouble {
    fn from(_: OtherFleet) -> Self {
        Self::Rejected(Rejection::Membership(Refusal::OtherFleet, None))
    }
}

impl From<Error> for Trouble {
    fn from(error: Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<siding_store::Error> for Trouble {
    fn from(error: siding_store::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<siding_sync::Error> for Trouble {
    fn from(error: siding_sync::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<tokio::task::JoinError> for Trouble {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Failed(format!("internal error: {error}"))
    }
}
