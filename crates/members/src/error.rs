//! What can go wrong when the membership is read or changed.

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("the invite is not valid; copy all of the text that siding.create_invite() returned")]
    BadInvite,
    #[error("this node has not joined a fleet yet")]
    NotEnrolled,
    #[error("permission denied: {0}")]
    Denied(&'static str),
    #[error("this node knows of no node named \"{0}\"")]
    UnknownNode(String),
    #[error("{0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Store(#[from] siding_store::Error),
}

impl Error {
    /// PostgreSQL's code for this error.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::BadInvite | Self::Invalid(_) => "22023",
            Self::NotEnrolled => "55000",
            Self::Denied(_) => "42501",
            Self::UnknownNode(_) => "42704",
            Self::Store(error) => error.sqlstate(),
        }
    }
}
