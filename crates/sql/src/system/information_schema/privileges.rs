//! The views of `information_schema` about roles and privileges. A role sees the grants that it has made or holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use siding_tables::rights::{
    AclItem, Hold, Kind, OWNER, PUBLIC, Place, Privilege, Privileges, RoleId, Subject,
};

use super::yes_or_no;
use crate::roles::Authority;
use crate::system::Reader;
use crate::system::declaration::{Rows, row, set};
use crate::system::relations::Listed;

impl Reader<'_> {
    /// Whether the role owns a relation, or has any privilege on it or on one of these columns.
    pub(super) fn has_any_privilege(
        &self,
        relation: &Listed,
        columns: impl Iterator<Item = Place>,
    ) -> bool {
        let authority = self.runner.authority();
        let holds = |place| {
            !authority
                .granted(relation.oid, place, Kind::Table)
                .privileges
                .is_empty()
        };
        self.catalog.relation(relation.oid).is_none()
            || authority.owns(relation.oid)
            || [Place::Whole].into_iter().chain(columns).any(holds)
    }

    pub(super) fn enabled_roles(&self, rows: &mut Rows) {
        let authority = self.runner.authority();
        for (_, name) in self.roles().filter(|it| authority.acts_as(it.0)) {
            row!(rows, role_name: name);
        }
    }

    pub(super) fn applicable_roles(&self, rows: &mut Rows) {
        let authority = self.runner.authority();
        for (group, member, hold) in self.memberships() {
            if authority.acts_as(member) {
                row!(rows,
                    grantee: self.rights.name(member), role_name: self.rights.name(group),
                    is_grantable: yes_or_no(hold == Hold::ToPassOn),
                );
            }
        }
    }

    /// `with_public` also lists what another role has granted to `PUBLIC`.
    pub(super) fn table_privileges(&self, rows: &mut Rows, with_public: bool) {
        for relation in self.tables_and_views() {
            let acl = self
                .rights
                .acl(Subject::Object(relation.oid), Place::Whole, Kind::Table);
            for (item, privilege) in self.visible_grants(&relation, &acl, with_public) {
                self.add_grant(rows, &relation, &item, privilege);
                set!(rows, with_hierarchy: yes_or_no(privilege == Privilege::Select));
            }
        }
    }

    pub(super) fn column_privileges(&self, rows: &mut Rows, with_public: bool) {
        for relation in self.tables_and_views() {
            let acl = |place| {
                self.rights
                    .acl(Subject::Object(relation.oid), place, Kind::Table)
            };
            for column in self.attributes(&relation) {
                let (items, mut seen) = (
                    [acl(Place::Whole), acl(column.place())].concat(),
                    BTreeSet::new(),
                );
                for (item, privilege) in self.visible_grants(&relation, &items, with_public) {
                    if Privileges::OF_COLUMN.contains(privilege)
                        && seen.insert((
                            item.grantee,
                            item.grantor,
                            privilege,
                            item.hold(privilege),
                        ))
                    {
                        self.add_grant(rows, &relation, &item, privilege);
                        set!(rows, column_name: &column.name);
                    }
                }
            }
        }
    }

    fn visible_grants(
        &self,
        relation: &Listed,
        acl: &[AclItem],
        with_public: bool,
    ) -> Vec<(AclItem, Privilege)> {
        let (authority, owner) = (self.runner.authority(), self.rights.owner(relation.oid));
        let is_own = |role: RoleId| match role {
            PUBLIC => with_public,
            OWNER => authority.acts_as(owner),
            role => authority.acts_as(role),
        };
        let visible = acl
            .iter()
            .filter(|it| is_own(it.grantee) || is_own(it.grantor));
        visible
            .flat_map(|it| it.privileges.iter().map(|privilege| (*it, privilege)))
            .collect()
    }

    fn add_grant(&self, rows: &mut Rows, relation: &Listed, item: &AclItem, privilege: Privilege) {
        let owner = self.owner(relation.oid);
        let grantee = match item.grantee {
            PUBLIC => "PUBLIC".to_owned(),
            role => self.name_in_acl(role, owner),
        };
        let holder = Authority::of_role(Arc::clone(&self.rights), item.grantee);
        let owns = item.grantee == OWNER || holder.acts_as(self.rights.owner(relation.oid));
        self.start(rows, "table", relation.schema, relation.name);
        set!(rows,
            grantor: self.name_in_acl(item.grantor, owner), grantee: grantee, privilege_type: privilege.name(),
            is_grantable: yes_or_no(owns || item.options.contains(privilege)),
        );
    }
}
