//! What can be said about roles and objects. These types are stored and sent: only ever append variants, and keep a new one
//! [from the nodes that cannot read it](Topic::is_known_to_all).

use std::ops::Range;

use serde::{Deserialize, Serialize};
use siding_store::ColumnId;

use crate::schema::catalog::Oid;
use crate::schema::catalog::identity::hash_within;

/// A role's OID.
pub type RoleId = Oid;

/// Among grantees: every role.
pub const PUBLIC: RoleId = 0;
/// Among grantees and grantors: whoever owns the object, so that a change of owner leaves the grants as they are.
pub const OWNER: RoleId = 1;
/// It may do nothing. It owns what two depots have given to different roles.
pub const NOBODY: RoleId = 2;
/// Each node's first login. As an owner it stands for any superuser, so it means the same on every node.
pub const ADMINISTRATOR: RoleId = 10;
pub const MONITOR: RoleId = 3373;
pub const SIGNAL_BACKEND: RoleId = 4200;
pub const DATABASE_OWNER: RoleId = 6171;
pub const READ_ALL_DATA: RoleId = 6181;
pub const WRITE_ALL_DATA: RoleId = 6182;

pub const BUILT_IN_ROLES: [(RoleId, &str); 5] = [
    (MONITOR, "pg_monitor"),
    (SIGNAL_BACKEND, "pg_signal_backend"),
    (DATABASE_OWNER, "pg_database_owner"),
    (READ_ALL_DATA, "pg_read_all_data"),
    (WRITE_ALL_DATA, "pg_write_all_data"),
];

/// The node's one database.
pub const DATABASE: Oid = 16383;

/// Earlier releases counted their roles from a little above the start of these.
const OWN_ROLES: Range<RoleId> = 15_000..1 << 24;
const FLEETS_ROLES: Range<RoleId> = OWN_ROLES.end..1 << 31;

/// Whether a role belongs to one node.
pub fn is_own_role(role: RoleId) -> bool {
    role == ADMINISTRATOR || OWN_ROLES.contains(&role)
}

pub fn is_fleets_role(role: RoleId) -> bool {
    FLEETS_ROLES.contains(&role)
}

/// The ids to try for a new role. Two depots that create one name thus create one role.
pub fn ids_for_role(name: &str, is_fleets: bool) -> impl Iterator<Item = RoleId> {
    let ids = if is_fleets { FLEETS_ROLES } else { OWN_ROLES };
    (0..u32::MAX).map(move |generation| hash_within(&(name, generation), ids.start, ids.end))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fact {
    pub subject: Subject,
    pub topic: Topic,
    pub value: Value,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Subject {
    Role(RoleId),
    Object(Oid),
}

/// Each has one kind of [`Value`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    Name,
    /// It is for good. A new role of that name has another id.
    Dropped,
    Attribute(Attribute),
    Password,
    /// A `timestamptz`.
    ValidUntil,
    ConnectionLimit,
    Setting(String),
    MemberOf(RoleId),
    Owner,
    RowSecurity,
    ForcedRowSecurity,
    Grant {
        place: Place,
        grantee: RoleId,
        grantor: RoleId,
        privilege: Privilege,
    },
    /// Whether that grant is [standing](super::AclItem::standing).
    Standing {
        place: Place,
        grantee: RoleId,
        grantor: RoleId,
        privilege: Privilege,
    },
    /// A `REVOKE`, which leaves at most `to` of each concurrent grant there, by any grantor. That of the whole subject
    /// covers all of its places. None replaces another.
    Revoked {
        place: Place,
        grantee: RoleId,
        privilege: Privilege,
        to: Hold,
    },
    /// The same for `REVOKE ADMIN OPTION FOR` this group.
    AdminOptionRevoked(RoleId),
}

impl Topic {
    /// Whether 0.7.0 can read it. Among the statements that it looks at, any other would make it pass over them all.
    pub(super) fn is_known_to_all(&self) -> bool {
        !matches!(
            self,
            Self::Standing { .. } | Self::Revoked { .. } | Self::AdminOptionRevoked(_)
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Attribute {
    Login,
    Superuser,
    CreateRole,
    CreateDatabase,
    Inherit,
    Replication,
    BypassRowSecurity,
    /// `siding.allow_on_tablets`.
    OnTablets,
    /// It is from before the feature. Until that is enabled, no privilege binds it.
    Unbound,
}

/// What a grant is on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Place {
    Whole,
    /// A table's by its OID, and a view's by its number.
    Column(Oid),
    /// The objects that the subject, a role, goes on to create: in this schema, or with 0 anywhere.
    Future {
        schema: Oid,
        kind: Kind,
    },
}

/// The kinds of object that have privileges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Kind {
    /// Views too.
    Table,
    Sequence,
    Function,
    Type,
    Schema,
    Database,
}

/// In PostgreSQL's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Privilege {
    Insert,
    Select,
    Update,
    Delete,
    Truncate,
    References,
    Trigger,
    Execute,
    Usage,
    Create,
    Temporary,
    Connect,
}

/// How a privilege or a membership is held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hold {
    Not,
    Plainly,
    /// With the grant option, or the admin option.
    ToPassOn,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Value {
    Allowed(bool),
    Restricted(bool),
    Limit(i64),
    /// `rank` orders the grants of one object as they were made.
    Held {
        hold: Hold,
        rank: u32,
    },
    Text(Option<String>),
    Secret(Option<Vec<u8>>),
    Owner(Option<RoleId>),
    /// The subject's [latest cells](super::Rights::latest_cells) when the statement ran.
    Seen(Vec<ColumnId>),
}

impl Value {
    /// `None` unless it is of a grant or a membership.
    pub(super) fn hold(&self) -> Option<Hold> {
        match self {
            Self::Held { hold, .. } => Some(*hold),
            _ => None,
        }
    }

    /// What counts where two depots have stated these, and neither knew of the other. It allows nothing that one of them forbids.
    pub(super) fn safer(self, other: Self) -> Self {
        match (self, other) {
            (one, other) if one == other => one,
            (Self::Restricted(_), Self::Restricted(_)) => Self::Restricted(true),
            // One of them may have been set to shut out whoever has set the other.
            (Self::Secret(_), Self::Secret(_)) => Self::Secret(None),
            (Self::Owner(_), Self::Owner(_)) => Self::Owner(Some(NOBODY)),
            (one, other) => one.min(other),
        }
    }
}
