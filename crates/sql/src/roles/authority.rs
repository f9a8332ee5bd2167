//! What one role may do under one version of the rights.

use std::cell::RefCell;
use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use siding_tables::Oid;
use siding_tables::rights::{
    ADMINISTRATOR, Attribute, DATABASE_OWNER, Kind, NOBODY, OWNER, PUBLIC, Place, Privilege,
    Privileges, READ_ALL_DATA, Rights, RoleId, Subject, Topic, WRITE_ALL_DATA,
};

/// A role with all that it inherits.
pub struct Authority {
    pub rights: Arc<Rights>,
    pub role: RoleId,
    pub is_superuser: bool,
    /// Whether the feature has yet to be enabled, so that it reads every row and calls every function.
    pub is_unbound: bool,
    /// The roles whose privileges it has, with itself and `PUBLIC`.
    roles: BTreeSet<RoleId>,
    granted: RefCell<HashMap<(Oid, Place), Granted>>,
}

/// What the grants on one place give a role.
#[derive(Clone, Copy, Default)]
pub struct Granted {
    pub privileges: Privileges,
    pub options: Privileges,
}

impl Authority {
    /// For `PUBLIC` too. A role that does not exist may do nothing.
    pub fn of_role(rights: Arc<Rights>, role: RoleId) -> Self {
        let (role, mut roles) = match rights.name(role) {
            None if role != PUBLIC => (NOBODY, BTreeSet::new()),
            _ => (role, &rights.roles_of(role, true) | &[PUBLIC].into()),
        };
        // What is recorded as the first login's is any superuser's, and so not that login's once it is demoted.
        if !rights.has(ADMINISTRATOR, Attribute::Superuser) {
            roles.remove(&ADMINISTRATOR);
        }
        Self {
            is_superuser: rights.has(role, Attribute::Superuser),
            is_unbound: !rights.is_enabled() && rights.has(role, Attribute::Unbound),
            granted: RefCell::default(),
            rights,
            role,
            roles,
        }
    }

    /// For a view, a function or a default.
    pub fn of_owner(rights: Arc<Rights>, owner: RoleId) -> Self {
        let mut authority = Self::of_role(rights, owner);
        if owner == ADMINISTRATOR {
            (authority.role, authority.is_superuser) = (owner, true);
        }
        authority
    }

    /// The same for two that give the same answers, and only for them.
    pub fn version(&self) -> u64 {
        self.rights.version() << 32 | u64::from(self.is_superuser) << 31 | u64::from(self.role)
    }

    /// Whether it may do what any owner may. Until the feature is enabled, a writer may change every object.
    pub fn owns_everything(&self) -> bool {
        self.is_superuser || self.is_unbound && self.inherits(WRITE_ALL_DATA)
    }

    /// Whether it has the privileges of `role`, as a member and not as a superuser.
    pub fn inherits(&self, role: RoleId) -> bool {
        self.roles.contains(&role)
    }

    /// Itself and the roles whose privileges it has, the nearest first.
    pub fn inherited(&self) -> Vec<RoleId> {
        let (mut found, mut next) = (vec![self.role], 0);
        while let Some(&member) = found.get(next) {
            next += 1;
            if !self.rights.has(member, Attribute::Inherit) {
                continue;
            }
            for (group, _) in self.rights.memberships(member) {
                if self.inherits(group) && !found.contains(&group) {
                    found.push(group);
                }
            }
        }
        found.extend(self.inherits(DATABASE_OWNER).then_some(DATABASE_OWNER));
        found
    }

    pub fn acts_as(&self, role: RoleId) -> bool {
        self.is_superuser || self.role == role || self.inherits(role)
    }

    pub fn has(&self, attribute: Attribute) -> bool {
        self.is_superuser || self.rights.has(self.role, attribute)
    }

    pub fn owns(&self, object: Oid) -> bool {
        self.owns_everything() || self.inherits(self.rights.owner(object))
    }

    /// All that it has on an object, or on one column apart from what it has on the table.
    pub fn granted(&self, object: Oid, place: Place, kind: Kind) -> Granted {
        if self.owns_everything() {
            let (privileges, options) = (kind.privileges(), kind.privileges());
            return Granted {
                privileges,
                options,
            };
        }
        let mut known = self.granted.borrow_mut();
        let find = || self.find_granted(object, place, kind);
        *known.entry((object, place)).or_insert_with(find)
    }

    fn find_granted(&self, object: Oid, place: Place, kind: Kind) -> Granted {
        use Privilege::*;
        let (mut granted, owns) = (Granted::default(), self.owns(object));
        for item in self.rights.acl(Subject::Object(object), place, kind) {
            if self.inherits(item.grantee) || item.grantee == OWNER && owns {
                granted.privileges = granted.privileges | item.privileges;
                granted.options = granted.options | item.options;
            }
        }
        if owns {
            granted.options = kind.privileges();
        }
        let reads = self.is_unbound || self.inherits(READ_ALL_DATA);
        let writes = self.inherits(WRITE_ALL_DATA);
        let general: [(bool, &[Privilege]); 2] = match kind {
            Kind::Table | Kind::Sequence => {
                [(reads, &[Select]), (writes, &[Insert, Update, Delete])]
            }
            _ => [
                (self.is_unbound, &[Usage, Execute, Connect]),
                ((reads || writes) && kind == Kind::Schema, &[Usage]),
            ],
        };
        for (_, privileges) in general.into_iter().filter(|it| it.0) {
            granted.privileges =
                granted.privileges | Privileges::of(privileges) & kind.privileges();
        }
        // Until then a reader may create nothing.
        if self.is_unbound {
            granted.privileges = granted.privileges - Temporary.into();
        }
        granted
    }

    /// Whether it has any of these on the whole object.
    pub fn holds(&self, object: Oid, kind: Kind, wanted: impl Into<Privileges>) -> bool {
        let held = self.granted(object, Place::Whole, kind).privileges;
        !(held & wanted.into()).is_empty()
    }

    /// Whether a table's policies decide which rows it sees and writes.
    pub fn is_subject_to_policies(&self, table: Oid) -> bool {
        let is_on = |topic| self.rights.is_restricted(Subject::Object(table), &topic);
        !self.is_superuser
            && is_on(Topic::RowSecurity)
            && !self.has(Attribute::BypassRowSecurity)
            && (!self.owns(table) || is_on(Topic::ForcedRowSecurity))
    }
}
