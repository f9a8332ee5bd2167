//! `CREATE ROLE`, `ALTER ROLE`, `DROP ROLE`, and the granting of one role to another.

use siding_syntax::ast::{self, RoleOptions};
use siding_tables::rights::{
    Attribute, BUILT_IN_ROLES, DATABASE_OWNER, Fact, Hold, READ_ALL_DATA, Rights, RoleId, Subject,
    Topic, Value, is_fleets_role, is_own_role,
};
use siding_values::{Error, Result, Type, bail, error};

use super::{is_member, needs_feature, undefined_role};
use crate::logins::{Layer, Secret, Verifier, free_id, is_kept_off_depots};
use crate::runner::Runner;

fn fact(role: RoleId, topic: Topic, value: Value) -> Fact {
    Fact {
        subject: Subject::Role(role),
        topic,
        value,
    }
}

fn member_of(member: RoleId, group: RoleId, hold: Hold) -> Fact {
    fact(
        member,
        Topic::MemberOf(group),
        Value::Held { hold, rank: 0 },
    )
}

fn attributes(options: &RoleOptions) -> [(Attribute, Option<bool>); 7] {
    [
        (Attribute::Login, options.login),
        (Attribute::Superuser, options.superuser),
        (Attribute::CreateRole, options.create_role),
        (Attribute::CreateDatabase, options.create_database),
        (Attribute::Inherit, options.inherit),
        (Attribute::Replication, options.replication),
        (Attribute::BypassRowSecurity, options.bypass_row_security),
    ]
}

/// Those that only a superuser may give or take.
fn superusers_options(options: &RoleOptions) -> [Option<bool>; 3] {
    [
        options.superuser,
        options.replication,
        options.bypass_row_security,
    ]
}

impl Runner {
    fn may_manage_roles(&self) -> bool {
        self.session.activity.process_id != 0 && self.authority().has(Attribute::CreateRole)
    }

    fn check_may_manage_roles(&self, action: &str) -> Result<()> {
        if !self.may_manage_roles() {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to {action}");
        }
        Ok(())
    }

    /// `CREATEROLE` is enough, unless the role is a superuser.
    fn check_may_manage(&self, role: RoleId, verb: &str) -> Result<()> {
        let rights = self.rights();
        if let Some((_, name)) = BUILT_IN_ROLES.iter().find(|it| it.0 == role) {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        } else if rights.has(role, Attribute::Superuser) {
            self.check_superuser(&format!("{verb} superusers"))?;
        }
        self.check_may_manage_roles(&format!("{verb} role"))
    }

    fn set_attribute(&self, role: RoleId, attribute: Attribute, has: bool) -> Result<()> {
        let is_so = self.rights().has(role, attribute) == has;
        let fact = fact(role, Topic::Attribute(attribute), Value::Allowed(has));
        match has {
            true => self.give_again(fact, is_so),
            false => self.state_again(fact, is_so),
        }
    }

    fn set_membership(&self, member: RoleId, group: RoleId, hold: Hold) -> Result<()> {
        let is_so = self.membership(member, group) == hold;
        self.state_again(member_of(member, group, hold), is_so)
    }

    fn membership(&self, member: RoleId, group: RoleId) -> Hold {
        let found = self.rights().memberships(member).find(|it| it.0 == group);
        found.map_or(Hold::Not, |it| it.1)
    }

    pub fn create_role(&self, name: &str, options: &RoleOptions) -> Result<()> {
        self.check_may_manage_roles("create role")?;
        if superusers_options(options).contains(&Some(true)) {
            self.check_superuser("create such a role")?;
        }
        self.check_own_code("change roles")?;
        let rights = self.rights();
        let is_fleets = self.may_state_for_fleet();
        match rights.role_named(name) {
            _ if name.starts_with("pg_") => {
                bail!(RESERVED_NAME, "role name \"{name}\" is reserved")
            }
            Some(other) if is_fleets_role(other) && !is_fleets && self.is_superuser() => {
                let warning = error!(
                    WARNING,
                    "this node's own role \"{name}\" hides the fleet's role of that name"
                );
                self.warn(warning.with_hint("DROP ROLE on this node drops only its own."));
            }
            Some(_) => bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists"),
            None => {}
        }
        let role = free_id(&rights, name, is_fleets);
        self.state(fact(role, Topic::Name, Value::Text(Some(name.to_owned()))))?;
        // Each is stated, since another depot may be creating the role with more.
        for (attribute, given) in attributes(options) {
            let has = given.unwrap_or(attribute == Attribute::Inherit);
            self.set_attribute(role, attribute, has)?;
        }
        self.set_terms_of_login(role, options)?;
        if !rights.is_enabled() {
            self.set_attribute(role, Attribute::Unbound, true)?;
            self.set_membership(role, READ_ALL_DATA, Hold::Plainly)?;
            if options.login == Some(true) && options.superuser != Some(true) {
                let notice = error!(
                    SUCCESSFUL_COMPLETION,
                    "role \"{name}\" may read every table"
                );
                self.notice(notice.with_hint(super::WITHOUT_FEATURE));
            }
        }
        let new = [ast::Role::Named(name.to_owned())];
        for group in &options.groups {
            self.grant_roles(&[self.role_name(group)], &new, false, false)?;
        }
        self.grant_roles(&[name.to_owned()], &options.admins, false, true)?;
        self.grant_roles(&[name.to_owned()], &options.members, false, false)
    }

    pub fn alter_role(&self, written: &ast::Role, options: &RoleOptions) -> Result<()> {
        let role = self.role_id(written)?;
        let only_password = RoleOptions {
            password: options.password.clone(),
            ..RoleOptions::default()
        };
        if *options != only_password || role != self.authority().role {
            self.check_may_manage(role, "alter")?;
        }
        if self.rights().has(role, Attribute::Replication) {
            self.check_superuser("alter replication roles")?;
        }
        if superusers_options(options).iter().any(Option::is_some) {
            self.check_superuser("change that attribute")?;
        }
        self.check_own_code("change roles")?;
        if options.superuser == Some(true) {
            self.check_off_tablets(role)?;
        }
        for (attribute, given) in attributes(options) {
            if let Some(has) = given {
                self.set_attribute(role, attribute, has)?;
            }
        }
        self.set_terms_of_login(role, options)
    }

    fn set_terms_of_login(&self, role: RoleId, options: &RoleOptions) -> Result<()> {
        if let Some(password) = &options.password {
            let password = password.as_deref().filter(|it| !it.is_empty());
            let digest = password.and_then(|it| it.strip_prefix("md5"));
            if digest
                .is_some_and(|it| it.len() == 32 && it.chars().all(|it| it.is_ascii_hexdigit()))
            {
                return Err(Error::unsupported("a password that is hashed with MD5"));
            }
            let secret = Secret::plain(password.map(Verifier::new));
            self.state(fact(role, Topic::Password, secret))?;
        }
        let mut limits = Vec::new();
        if let Some(until) = &options.valid_until
            && let siding_values::Value::TimestampTz(time) =
                siding_values::Value::from_text(until, &Type::TIMESTAMPTZ, self)?
        {
            limits.push((Topic::ValidUntil, time));
        }
        match options.connection_limit {
            Some(limit @ ..-1) => {
                bail!(INVALID_PARAMETER_VALUE, "invalid connection limit: {limit}")
            }
            Some(-1) => limits.push((Topic::ConnectionLimit, i64::MAX)),
            Some(limit) => limits.push((Topic::ConnectionLimit, limit.into())),
            None => {}
        }
        for (topic, limit) in limits {
            let is_so = self.rights().limit(role, &topic) == Some(limit);
            self.state_again(fact(role, topic, Value::Limit(limit)), is_so)?;
        }
        Ok(())
    }

    /// `ALTER ROLE .. SET` and `RESET`.
    pub fn change_role_settings(
        &self,
        written: &ast::Role,
        is_replaced: impl Fn(&String) -> bool,
        new: Option<(String, String)>,
    ) -> Result<()> {
        let (role, rights) = (self.role_id(written)?, self.rights());
        if role != self.authority().role {
            self.check_may_manage(role, "alter")?;
        }
        self.check_own_code("change roles")?;
        let old = rights.settings(role).filter(|it| is_replaced(it.0));
        let settings = match new {
            Some((name, value)) => vec![(name, Some(value))],
            None => old.map(|it| (it.0.clone(), None)).collect(),
        };
        for (name, value) in settings {
            let setting = fact(role, Topic::Setting(name), Value::Text(value));
            let is_so = rights.value(setting.subject, &setting.topic) == Some(&setting.value);
            self.give_again(setting, is_so)?;
        }
        Ok(())
    }

    pub fn drop_role(&self, written: &ast::Role, if_exists: bool) -> Result<()> {
        self.check_may_manage_roles("drop role")?;
        let ast::Role::Named(name) = written else {
            bail!(
                INVALID_PARAMETER_VALUE,
                "cannot use special role specifier in DROP ROLE"
            );
        };
        let Some(role) = self.rights().role_named(name) else {
            return self.fail_or_skip(undefined_role(name), if_exists);
        };
        let identity = self.values().identity;
        let login = self.session.activity.role;
        if [
            self.authority().role,
            identity.current,
            identity.session,
            login,
        ]
        .contains(&role)
        {
            bail!(OBJECT_IN_USE, "current user cannot be dropped");
        } else if !is_own_role(role) && !is_fleets_role(role) {
            bail!(
                DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop role {name} because it is required by the database system"
            );
        }
        self.check_may_manage(role, "drop")?;
        self.check_own_code("change roles")?;
        self.check_role_unused(role, name)?;
        self.state(fact(role, Topic::Dropped, Value::Restricted(true)))
    }

    /// `GRANT role TO ..` and its REVOKE.
    pub fn grant_roles(
        &self,
        groups: &[String],
        members: &[ast::Role],
        revoke: bool,
        admin_option: bool,
    ) -> Result<()> {
        for name in groups {
            let group = self.role_id(&ast::Role::Named(name.clone()))?;
            for written in members {
                let member = self.role_id(written)?;
                self.check_may_grant(group, name)?;
                let names = (name.as_str(), self.role_name(written));
                match revoke {
                    true => self.revoke_role((group, member), names, admin_option)?,
                    false => self.grant_role((group, member), names, admin_option)?,
                }
            }
        }
        Ok(())
    }

    fn check_may_grant(&self, group: RoleId, name: &str) -> Result<()> {
        let (rights, authority) = (self.rights(), self.authority());
        let roles = rights.roles_of(authority.role, false);
        if rights.has(group, Attribute::Superuser) {
            self.check_superuser("alter superusers")?;
        } else if !self.may_manage_roles()
            && roles
                .iter()
                .all(|it| self.membership(*it, group) != Hold::ToPassOn)
        {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "must have admin option on role \"{name}\""
            );
        }
        self.check_own_code("change roles")
    }

    fn grant_role(
        &self,
        (group, member): (RoleId, RoleId),
        (name, member_name): (&str, String),
        admin_option: bool,
    ) -> Result<()> {
        if group == DATABASE_OWNER || !is_own_role(member) && !is_fleets_role(member) {
            return Err(Error::unsupported(format_args!(
                "making \"{member_name}\" a member of \"{name}\""
            )));
        } else if self.rights().roles_of(group, false).contains(&member) {
            bail!(
                INVALID_GRANT_OPERATION,
                "role \"{name}\" is a member of role \"{member_name}\""
            );
        }
        if crate::logins::can_become_superuser(&self.rights(), group) {
            self.check_off_tablets(member)?;
        }
        let old = self.membership(member, group);
        let new = old.max(if admin_option {
            Hold::ToPassOn
        } else {
            Hold::Plainly
        });
        if new == old {
            self.notice(error!(
                SUCCESSFUL_COMPLETION,
                "role \"{member_name}\" is already a member of role \"{name}\""
            ));
        }
        let before = self.rights();
        self.give_again(member_of(member, group, new), new == old)?;
        self.tell_of_roles_kept_off_depots(&before);
        Ok(())
    }

    fn revoke_role(
        &self,
        (group, member): (RoleId, RoleId),
        (name, member_name): (&str, String),
        only_admin_option: bool,
    ) -> Result<()> {
        let (rights, old) = (self.rights(), self.membership(member, group));
        if old == Hold::Not {
            self.warn(error!(
                WARNING,
                "role \"{member_name}\" is not a member of role \"{name}\""
            ));
        }
        if only_admin_option {
            return self.revoke_admin_option(member, group, old);
        }
        // This is how a login from before the feature becomes an ordinary role.
        if group == READ_ALL_DATA && rights.has(member, Attribute::Unbound) {
            if !rights.is_enabled() {
                return Err(needs_feature("a role that may not read"));
            }
            self.set_attribute(member, Attribute::Unbound, false)?;
        }
        self.set_membership(member, group, Hold::Not)
    }

    /// It leaves a concurrent membership, and takes only its option.
    fn revoke_admin_option(&self, member: RoleId, group: RoleId, old: Hold) -> Result<()> {
        if old != Hold::Not {
            return self.set_membership(member, group, Hold::Plainly);
        }
        let subject = Subject::Role(member);
        if Layer::of_topic(subject, &Topic::MemberOf(group)) != Layer::Fleet {
            return Ok(());
        }
        let seen = Value::Seen(self.rights().latest_cells(subject));
        self.state_again(fact(member, Topic::AdminOptionRevoked(group), seen), true)
    }

    /// `siding.allow_on_tablets`.
    pub fn allow_on_tablets(&self, name: &str, is_allowed: bool) -> Result<()> {
        let rights = self.rights();
        if !rights.is_enabled() {
            return Err(needs_feature("siding.allow_on_tablets()"));
        }
        let role = rights
            .role_named(name)
            .ok_or_else(|| undefined_role(name))?;
        if is_allowed && crate::logins::can_become_superuser(&rights, role) {
            return Err(superuser_on_tablets());
        } else if !is_fleets_role(role) {
            let error = error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "role \"{name}\" belongs to this node, and not to the fleet"
            );
            return Err(error.with_hint("Drop it, and create it again on a full depot."));
        }
        self.set_attribute(role, Attribute::OnTablets, is_allowed)?;
        self.tell_of_roles_kept_off_depots(&rights);
        Ok(())
    }

    /// Names those for which that was not so `before`.
    fn tell_of_roles_kept_off_depots(&self, before: &Rights) {
        let rights = self.rights();
        for (role, name) in rights.roles() {
            if is_kept_off_depots(&rights, role) && !is_kept_off_depots(before, role) {
                self.notice(error!(
                    SUCCESSFUL_COMPLETION,
                    "role \"{name}\" now logs in only on tablets, since its password would open every table on a depot"
                ));
            }
        }
    }

    /// Fails if `role` or one of its members is allowed on tablets.
    fn check_off_tablets(&self, role: RoleId) -> Result<()> {
        let rights = self.rights();
        let is_there =
            |it| rights.has(it, Attribute::OnTablets) && rights.roles_of(it, false).contains(&role);
        if rights.roles().any(|it| is_there(it.0)) {
            return Err(superuser_on_tablets());
        }
        Ok(())
    }

    /// Fails unless the current role may `SET ROLE` to `role`.
    pub fn check_member_of(&self, role: RoleId) -> Result<()> {
        let (rights, authority) = (self.rights(), self.authority());
        if !authority.is_superuser && !is_member(&rights, authority.role, role) {
            let name = rights.name(role).unwrap_or_default();
            bail!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{name}\"");
        }
        Ok(())
    }
}

fn superuser_on_tablets() -> Error {
    let error = error!(
        INVALID_PARAMETER_VALUE,
        "a superuser, or a member of one, cannot be allowed on tablets"
    );
    error
        .with_hint("Whoever steals a tablet could guess its password there, and use it on a depot.")
}
