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
    #[error(
        "more than one node is named \"{name}\"; give the key of the one that you mean: {keys} (see siding.nodes)"
    )]
    SharedName { name: String, keys: String },
    #[error(
        "\"{0}\" is the last node that holds everything, and without one the fleet can never change its schema or \
         get another; enrol another full depot and wait for its copy, or if this one is stolen, call from a regional depot with force => true"
    )]
    LastFullDepot(String),
    #[error(
        "\"{0}\" is not connected to this depot, and may have the last copy of something; revoke it on a depot that it is \
         connected to, or if it is stolen or gone for good, add force => true"
    )]
    AbsentDepot(String),
    #[error(
        "the fleet is not yet safe without \"{0}\": {1}; let the other depots catch up with it, run `siding backup` on one that \
         has, and try again, or if it is stolen, add force => true"
    )]
    UnsafeDepot(String, String),
    #[error(
        "the disk is full, so the revocation is not saved. This node refuses \"{0}\" already, and tells its peers; \
         repeat the call on another depot, or here once there is room"
    )]
    RevocationNotSaved(String),
    #[error("this release of Siding has no feature \"{0}\"; see siding.features")]
    UnknownFeature(String),
    #[error(
        "the feature \"{feature}\" is not enabled, since these nodes are too old for it: {nodes}. Upgrade or revoke them, or go ahead \
         without them by SELECT siding.enable_feature('{feature}')"
    )]
    FeatureWaits { feature: String, nodes: String },
    #[error("the feature \"{0}\" is not enabled, and only a full depot can enable it")]
    FeatureNeedsFullDepot(String),
    #[error(
        "a later release of Siding has enabled the feature {0} in this data, whose rules this release does not know; upgrade Siding"
    )]
    LaterFeature(String),
    #[error("this node knows of no such invite; see siding.invites")]
    UnknownInvite,
    #[error("that invite has been used by \"{0}\"; to shut that node out, call siding.revoke")]
    InviteInUse(String),
    #[error("{0}")]
    Invalid(&'static str),
    #[error(transparent)]
    Store(#[from] siding_store::Error),
}

impl From<siding_store::Unreadable> for Error {
    fn from(error: siding_store::Unreadable) -> Self {
        Self::Store(error.into())
    }
}

impl Error {
    /// PostgreSQL's code for this error.
    pub fn sqlstate(&self) -> &'static str {
        match self {
            Self::BadInvite | Self::Invalid(_) => "22023",
            Self::NotEnrolled
            | Self::InviteInUse(_)
            | Self::FeatureWaits { .. }
            | Self::FeatureNeedsFullDepot(_)
            | Self::LaterFeature(_)
            | Self::LastFullDepot(_)
            | Self::AbsentDepot(_)
            | Self::UnsafeDepot(..) => "55000",
            Self::RevocationNotSaved(_) => "53100",
            Self::Denied(_) => "42501",
            Self::UnknownNode(_) | Self::UnknownInvite | Self::UnknownFeature(_) => "42704",
            Self::SharedName { .. } => "42P09",
            Self::Store(error) => error.sqlstate(),
        }
    }
}
