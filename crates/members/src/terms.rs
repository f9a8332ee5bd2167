//! What a node holds and what it may do.

use std::collections::BTreeSet;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use siding_store::{ScopeId, ScopeSet};

use crate::{Error, Result};

/// The scopes of a node, by the names that people use.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Scopes {
    Everything,
    /// These, and the unscoped tables.
    Only(BTreeSet<String>),
}

impl Scopes {
    /// An invite's scopes travel on a command line and in every hello.
    const MOST_BYTES_OF_AN_INVITE: usize = 32 << 10;
    /// Those of a later change go once to every node.
    const MOST_BYTES: usize = 512 << 10;

    pub fn only(names: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self::Only(names.into_iter().map(Into::into).collect())
    }

    pub fn holdings(&self) -> ScopeSet {
        match self {
            Self::Everything => ScopeSet::Everything,
            Self::Only(names) => ScopeSet::only(names.iter().map(|name| ScopeId::named(name))),
        }
    }

    /// None for [`Scopes::Everything`].
    pub fn names(&self) -> impl Iterator<Item = &String> {
        match self {
            Self::Everything => None,
            Self::Only(names) => Some(names),
        }
        .into_iter()
        .flatten()
    }

    pub(crate) fn includes(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Only(ours), Self::Only(theirs)) => ours.is_superset(theirs),
            (ours, _) => *ours == Self::Everything,
        }
    }

    fn bytes(&self) -> usize {
        self.names().map(|name| name.len() + 1).sum()
    }

    pub(crate) fn check_size(&self) -> Result<()> {
        if self.bytes() > Self::MOST_BYTES {
            return Err(Error::Invalid(
                "the list of scopes is longer than 512 kB; use fewer and larger scopes",
            ));
        }
        Ok(())
    }

    pub(crate) fn check_size_for_invite(&self) -> Result<()> {
        if self.bytes() > Self::MOST_BYTES_OF_AN_INVITE {
            return Err(Error::Invalid(
                "an invite's list of scopes is longer than 32 kB; give the rest with siding.set_scopes once the node has joined",
            ));
        }
        Ok(())
    }
}

impl fmt::Display for Scopes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Everything => write!(formatter, "everything"),
            Self::Only(names) => write!(
                formatter,
                "{}",
                Vec::from_iter(names.iter().map(String::as_str)).join(", ")
            ),
        }
    }
}

/// What a node may do besides reading and writing rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rights {
    /// Invite, revoke, change scopes and release held-back batches.
    pub members: bool,
    /// Sign definitions. It comes with holding everything. Earlier releases also gave it to nodes with scopes, whose
    /// signatures stay good, but which [may make no more](crate::Member::may_change_schema).
    pub(crate) schema: bool,
}

impl Rights {
    pub const NONE: Self = Self {
        members: false,
        schema: false,
    };
    pub const ALL: Self = Self {
        members: true,
        schema: true,
    };

    pub(crate) fn union(self, other: Self) -> Self {
        Self {
            members: self.members || other.members,
            schema: self.schema || other.schema,
        }
    }

    /// A node that holds everything has every right, whatever it was granted.
    pub(crate) fn with(self, scopes: &Scopes) -> Self {
        if *scopes == Scopes::Everything {
            Self::ALL
        } else {
            self
        }
    }
}

/// What an invite offers.
#[derive(Clone, Debug)]
pub struct Terms {
    pub scopes: Scopes,
    /// Whether a node with scopes is to have the [`members`](Rights::members) right.
    pub may_invite: bool,
    /// How long the invite can be used for. The node then stays until it is revoked.
    pub lifetime: Duration,
}

impl Terms {
    /// No extra rights, and good for a week.
    pub fn new(scopes: Scopes) -> Self {
        Self {
            scopes,
            may_invite: false,
            lifetime: Duration::from_secs(7 * 86_400),
        }
    }
}
