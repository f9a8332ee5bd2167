//! The catalogs of roles, privileges and policies, and the owners and grants that the others show.

use siding_syntax::Brackets;
use siding_syntax::ast::PolicyCommand;
use siding_tables::Oid;
use siding_tables::catalog::{Policy, PolicyCondition, Relation};
use siding_tables::rights::{
    ADMINISTRATOR, AclItem, Attribute, BUILT_IN_ROLES, Hold, Kind, OWNER, PUBLIC, Place, RoleId,
    Subject, Topic, is_own_role,
};
use siding_values::Value;

use super::Reader;
use super::declaration::{Rows, array_or_null, options, row, set};
use super::pg_relations::node_tree;
use crate::administration::ON_TABLETS;
use crate::roles::shown_owner;

/// The OID of `pg_authid`.
const ROLES: Oid = 1260;

/// An item as `aclitem` writes it, such as `app=rw/owner`.
pub fn acl_text(item: &AclItem, name_of: impl Fn(RoleId) -> String) -> String {
    let quoted = |role| match name_of(role) {
        _ if role == PUBLIC => String::new(),
        name if name
            .chars()
            .all(|it| it.is_ascii_alphanumeric() || it == '_') =>
        {
            name
        }
        name => format!("\"{}\"", name.replace('"', "\"\"")),
    };
    let mut letters = String::new();
    for privilege in item.privileges.iter() {
        letters.push(privilege.letter());
        letters.extend(item.options.contains(privilege).then_some('*'));
    }
    format!(
        "{}={letters}/{}",
        quoted(item.grantee),
        quoted(item.grantor)
    )
}

impl Reader<'_> {
    pub(super) fn owner(&self, object: Oid) -> RoleId {
        let object = self.catalog.index(object).map_or(object, |it| it.table);
        shown_owner(&self.rights, self.rights.owner(object))
    }

    /// Whether a dump must keep a view or a function from lending its owner's rights. It has none to lend here, and the owner
    /// that the dump can name is a superuser.
    pub(super) fn is_dumped_without_owner(&self, object: Oid) -> bool {
        let rights = &self.rights;
        if !self.runner.values().is_dumping() {
            return false;
        }
        match (rights.stated_owner(object), self.catalog.function(object)) {
            (Some(owner), _) => owner != ADMINISTRATOR && rights.name(owner).is_none(),
            // It only goes by a name.
            (None, Some(function)) => {
                let name = function.routine.owner.as_ref();
                let named = name.and_then(|it| rights.role_named(it));
                // Until the feature is enabled, no owner is recorded even for a superuser's own.
                let is_due_to_lend = || {
                    !rights.is_enabled() && self.runner.is_own_function(function).unwrap_or(false)
                };
                named.is_none_or(|it| rights.has(it, Attribute::Superuser) && !is_due_to_lend())
            }
            // A view from before roles lends privileges, but passes no policy.
            (None, None) => {
                let used = self
                    .catalog
                    .query(object)
                    .into_iter()
                    .flat_map(|it| &it.depends_on);
                let is_secured =
                    |it: &Oid| rights.is_restricted(Subject::Object(*it), &Topic::RowSecurity);
                rights.is_of_unknown_owner(object) && used.into_iter().any(is_secured)
            }
        }
    }

    pub(super) fn owner_name(&self, object: Oid) -> String {
        self.name_in_acl(OWNER, self.owner(object))
    }

    /// The name of a grantee or a grantor.
    pub(super) fn name_in_acl(&self, role: RoleId, owner: RoleId) -> String {
        let role = shown_owner(&self.rights, if role == OWNER { owner } else { role });
        self.rights.name(role).unwrap_or_default().to_owned()
    }

    fn acl_items(&self, items: &[AclItem], owner: RoleId) -> Vec<String> {
        let text = |item| acl_text(item, |role| self.name_in_acl(role, owner));
        items.iter().map(text).collect()
    }

    /// NULL while the object has the usual grants.
    pub(super) fn acl(&self, object: Oid, place: Place, kind: Kind) -> Value {
        let subject = Subject::Object(object);
        let is_public_schema = object == siding_tables::catalog::PUBLIC_SCHEMA;
        if !self.rights.has_own_acl(subject, place) && !is_public_schema {
            return Value::Null;
        }
        let items = self.acl_items(&self.rights.acl(subject, place, kind), self.owner(object));
        match place {
            Place::Whole => Value::array(items),
            _ => array_or_null(items),
        }
    }

    /// Without those that another of the same name hides.
    pub(super) fn roles(&self) -> impl Iterator<Item = (RoleId, &str)> {
        let stated = self.rights.roles();
        let stated = stated.filter(|(role, name)| self.rights.role_named(name) == Some(*role));
        BUILT_IN_ROLES.into_iter().chain(stated)
    }

    /// A node's own superusers have every attribute, as PostgreSQL's first does.
    fn has(&self, role: RoleId, attribute: Attribute) -> bool {
        self.rights.has(role, attribute)
            || is_own_role(role) && self.rights.has(role, Attribute::Superuser)
    }

    /// Fills `pg_roles`, `pg_authid`, `pg_user` or `pg_shadow`. Only a superuser sees verifiers, and only those that this node can read.
    pub(super) fn pg_roles(&self, name: &str, rows: &mut Rows) {
        let has_passwords =
            ["pg_authid", "pg_shadow"].contains(&name) && self.runner.is_superuser();
        let logins = &self.runner.engine().logins;
        let verifiers = has_passwords.then(|| logins.verifiers(&self.rights));
        for (role, role_name) in self.roles() {
            let has = |attribute| self.has(role, attribute);
            let password = match &verifiers {
                Some(verifier_of) => verifier_of(role).map(|it| it.text()),
                None => Some("********".to_owned()),
            };
            let until = self
                .rights
                .limit(role, &Topic::ValidUntil)
                .map(Value::TimestampTz);
            let settings = self
                .rights
                .settings(role)
                .map(|it| (it.0.clone(), it.1.clone()));
            let settings = options(&Vec::from_iter(settings));
            let can_login = self.rights.has(role, Attribute::Login);
            if ["pg_roles", "pg_authid"].contains(&name) {
                let limit = self.rights.limit(role, &Topic::ConnectionLimit);
                row!(rows,
                    oid: role, rolname: role_name, rolsuper: has(Attribute::Superuser),
                    rolinherit: self.rights.has(role, Attribute::Inherit), rolcreaterole: has(Attribute::CreateRole),
                    rolcreatedb: has(Attribute::CreateDatabase), rolcanlogin: can_login,
                    rolreplication: has(Attribute::Replication),
                    rolbypassrls: has(Attribute::BypassRowSecurity),
                    rolconnlimit: limit.filter(|it| *it != i64::MAX).unwrap_or(-1),
                    rolpassword: password, rolvaliduntil: until,
                );
                // `pg_authid` lacks it.
                rows.offer("rolconfig", settings);
            } else if can_login {
                row!(rows,
                    usename: role_name, usesysid: role, usecreatedb: has(Attribute::CreateDatabase),
                    usesuper: has(Attribute::Superuser), userepl: has(Attribute::Replication),
                    usebypassrls: has(Attribute::BypassRowSecurity),
                    passwd: password, valuntil: until, useconfig: settings,
                );
            }
        }
    }

    /// Each group with a member, and how that holds it.
    pub(super) fn memberships(&self) -> Vec<(RoleId, RoleId, Hold)> {
        let of = |member| {
            let groups = self.rights.memberships(member);
            groups.map(move |(group, hold)| (shown_owner(&self.rights, group), member, hold))
        };
        self.roles().map(|it| it.0).flat_map(of).collect()
    }

    pub(super) fn pg_auth_members(&self, rows: &mut Rows) {
        let grantor = shown_owner(&self.rights, ADMINISTRATOR);
        for (group, member, hold) in self.memberships() {
            row!(rows, roleid: group, member: member, grantor: grantor, admin_option: hold == Hold::ToPassOn);
        }
    }

    pub(super) fn pg_group(&self, rows: &mut Rows) {
        let memberships = self.memberships();
        for (role, name) in self
            .roles()
            .filter(|it| !self.rights.has(it.0, Attribute::Login))
        {
            let members = memberships.iter().filter(|it| it.0 == role).map(|it| it.1);
            row!(rows, groname: name, grosysid: role, grolist: Value::array(members));
        }
    }

    pub(super) fn pg_shseclabel(&self, rows: &mut Rows) {
        for (role, _) in self
            .roles()
            .filter(|it| self.rights.has(it.0, Attribute::OnTablets))
        {
            row!(rows, objoid: role, classoid: ROLES, provider: "siding", label: ON_TABLETS);
        }
    }

    pub(super) fn pg_default_acl(&self, rows: &mut Rows) {
        // They have no OIDs of their own, and `pg_dump` wants different ones.
        let mut oids = 1..;
        for (role, _) in self.roles() {
            for (place, kind) in self.runner.default_privileges_of(role) {
                let Place::Future { schema, .. } = place else {
                    continue;
                };
                let mut acl = self.rights.acl(Subject::Role(role), place, kind);
                acl.sort_by_key(|it| it.grantee.min(OWNER + 1));
                row!(rows,
                    oid: oids.next(), defaclrole: role, defaclnamespace: schema,
                    defaclobjtype: ['r', 'S', 'f', 'T', 'n', 'd'][kind as usize],
                    defaclacl: Value::array(self.acl_items(&acl, role)),
                );
            }
        }
    }

    /// Another depot may have dropped one of them meanwhile.
    fn roles_of_policy(&self, policy: &Policy) -> Vec<RoleId> {
        let exists = |role: &RoleId| *role == PUBLIC || self.rights.name(*role).is_some();
        policy.roles.iter().copied().filter(exists).collect()
    }

    pub(super) fn pg_policy(&self, rows: &mut Rows) {
        for policy in self.catalog.policies() {
            // It applies to nobody, and SQL cannot say so.
            if self.runner.values().is_dumping() && self.roles_of_policy(policy).is_empty() {
                continue;
            }
            let tree = |part, it: &Option<PolicyCondition>| {
                it.as_ref().map(|_| node_tree(part, policy.oid))
            };
            row!(rows,
                oid: policy.oid, polname: &policy.name, polrelid: policy.table, polpermissive: policy.is_permissive,
                polcmd: ['*', 'r', 'a', 'w', 'd'][policy.command as usize],
                polroles: Value::array(self.roles_of_policy(policy)),
                polqual: tree("USING", &policy.using), polwithcheck: tree("CHECK", &policy.check),
            );
        }
    }

    pub(super) fn pg_policies(&self, rows: &mut Rows) {
        for policy in self.catalog.policies() {
            let Some(table @ Relation::Table(_)) = self.catalog.relation(policy.table) else {
                continue;
            };
            let names = self.roles_of_policy(policy).into_iter();
            let mut names =
                Vec::from_iter(names.map(|it| self.rights.name(it).unwrap_or("public")));
            names.sort_unstable();
            let text = |it: &Option<PolicyCondition>| {
                self.policy_condition(policy, it.as_ref()?, Brackets::All)
            };
            row!(rows, schemaname: self.schema_name(self.catalog.schema_of(table)), tablename: table.name());
            set!(rows,
                policyname: &policy.name, permissive: if policy.is_permissive { "PERMISSIVE" } else { "RESTRICTIVE" },
                roles: Value::array(names), qual: text(&policy.using), with_check: text(&policy.check),
                cmd: match policy.command {
                    PolicyCommand::All => "ALL",
                    PolicyCommand::Select => "SELECT",
                    PolicyCommand::Insert => "INSERT",
                    PolicyCommand::Update => "UPDATE",
                    PolicyCommand::Delete => "DELETE",
                },
            );
        }
    }
}
