//! What the session's role may do, and the statements that change roles.
//!
//! Roles belong to one node while tables belong to the whole fleet, so rights are not kept for single objects. A role
//! has one of three: it reads; with `pg_write_all_data` it also writes and changes the schema; or it is a superuser.

use std::collections::BTreeMap;
use std::rc::Rc;

use siding_syntax::ast::{self, RoleOptions};
use siding_values::{Error, Result, bail, error};

use crate::logins::{Role, RoleChange, Roles, Verifier};
use crate::runner::{Effect, Runner};

const READER: &str = "pg_read_all_data";
const WRITER: &str = "pg_write_all_data";

fn undefined_role(name: &str) -> Error {
    error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}

impl Runner {
    /// With this transaction's changes.
    pub fn roles(&self) -> Roles {
        let mut roles = Roles::clone(&self.engine().logins.roles());
        self.role_changes()
            .into_iter()
            .for_each(|change| change.apply(&mut roles));
        roles
    }

    fn change_role(&self, name: &str, before: Option<Role>, after: Option<Role>) -> Result<()> {
        self.check_own_code("change roles")?;
        self.defer(Effect::Role(Box::new(RoleChange {
            name: name.to_owned(),
            before,
            after,
        })));
        Ok(())
    }

    pub fn session_user(&self) -> String {
        self.values()
            .get("session_authorization")
            .unwrap_or_default()
            .to_owned()
    }

    /// What `current_user` and `"$user"` mean in SQL.
    pub fn shown_user(&self) -> Rc<str> {
        let definer = self.definer.borrow().clone();
        definer.unwrap_or_else(|| Rc::clone(&self.values().current_user))
    }

    /// The role whose rights the session has.
    pub fn current_user(&self) -> String {
        self.values().current_user.to_string()
    }

    pub fn role_name(&self, role: &ast::Role) -> String {
        match role {
            ast::Role::Named(name) => name.clone(),
            ast::Role::Current => self.current_user(),
            ast::Role::Session => self.session_user(),
            ast::Role::Public => "public".to_owned(),
        }
    }

    /// Rights are looked up each time, so that taking them away reaches sessions that are open.
    fn role_has(&self, name: &str, right: fn(&Role) -> bool) -> bool {
        self.engine()
            .logins
            .roles()
            .get(name)
            .is_some_and(|role| role.superuser || right(role))
    }

    /// SET ROLE can narrow what the login may do now, and never widen it.
    fn session_has(&self, right: fn(&Role) -> bool) -> bool {
        self.role_has(&self.values().current_user, right)
            && self.role_has(&self.session.activity.user, right)
    }

    /// Whether the session may do what a role may do to itself, such as change its password.
    pub fn acts_as(&self, name: &str) -> bool {
        name == &*self.values().current_user
            && (name == self.session.activity.user || self.may_become_superuser())
    }

    /// A session with no client evaluates defaults, which any writer can have defined, so it administers nothing.
    pub fn is_superuser(&self) -> bool {
        self.session.activity.process_id != 0 && self.session_has(|_| false)
    }

    pub fn may_become_superuser(&self) -> bool {
        self.role_has(&self.session.activity.user, |_| false)
    }

    pub fn may_write(&self) -> bool {
        self.session_has(|role| role.writes)
    }

    pub fn check_superuser(&self, action: &str) -> Result<()> {
        // A dropped login's statement may still be running when a new role takes its name.
        self.session.activity.check_alive()?;
        if self.is_superuser() {
            Ok(())
        } else {
            bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to {action}")
        }
    }

    pub fn check_role_may_write(&self, command: &str) -> Result<()> {
        self.session.activity.check_alive()?;
        if self.may_write() {
            return Ok(());
        }
        let user = self.current_user();
        Err(error!(
            INSUFFICIENT_PRIVILEGE,
            "permission denied for {command}: role \"{user}\" may only read"
        )
        .with_hint(format!(
            "A superuser can GRANT {WRITER} TO {}.",
            siding_values::quote_identifier(&user)
        )))
    }

    /// For SET ROLE and SET SESSION AUTHORIZATION.
    pub fn check_may_become(&self, name: &str) -> Result<()> {
        let login = &self.session.activity.user;
        if !self.roles().contains_key(name) {
            bail!(INVALID_PARAMETER_VALUE, "role \"{name}\" does not exist");
        } else if name != login && !self.role_has(login, |_| false) {
            bail!(
                INSUFFICIENT_PRIVILEGE,
                "permission denied to set role \"{name}\""
            );
        }
        Ok(())
    }

    fn role(&self, name: &str) -> Result<Role> {
        self.roles()
            .remove(name)
            .ok_or_else(|| undefined_role(name))
    }

    pub fn create_role(&self, name: &str, options: &RoleOptions) -> Result<()> {
        self.check_superuser("create roles")?;
        let roles = self.roles();
        if roles.contains_key(name) {
            bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        } else if name.starts_with("pg_") {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        }
        let role = self.with_options(
            Role {
                oid: Role::free_oid(&roles),
                name: name.to_owned(),
                ..Role::default()
            },
            options,
        )?;
        if role.can_login && !role.superuser {
            self.notice(
                error!(
                    SUCCESSFUL_COMPLETION,
                    "role \"{name}\" may read every table"
                )
                .with_hint(rights_hint()),
            );
        }
        self.change_role(name, None, Some(role))
    }

    pub fn alter_role(&self, name: &str, options: &RoleOptions) -> Result<()> {
        let only_password = *options
            == RoleOptions {
                password: options.password.clone(),
                ..RoleOptions::default()
            };
        if !self.acts_as(name) || !only_password {
            self.check_superuser("alter roles")?;
        }
        let role = self.role(name)?;
        self.change_role(
            name,
            Some(role.clone()),
            Some(self.with_options(role, options)?),
        )
    }

    pub fn change_role_settings(
        &self,
        name: &str,
        change: impl FnOnce(&mut BTreeMap<String, String>),
    ) -> Result<()> {
        if !self.acts_as(name) {
            self.check_superuser("alter roles")?;
        }
        let before = self.role(name)?;
        let mut after = before.clone();
        change(&mut after.settings);
        self.change_role(name, Some(before), Some(after))
    }

    fn with_options(&self, mut role: Role, options: &RoleOptions) -> Result<Role> {
        if options
            .valid_until
            .as_ref()
            .is_some_and(|until| until != "infinity")
        {
            return Err(Error::unsupported("VALID UNTIL"));
        } else if options.connection_limit.is_some_and(|limit| limit >= 0) {
            return Err(Error::unsupported("CONNECTION LIMIT"));
        } else if [
            options.create_database,
            options.create_role,
            options.replication,
        ]
        .contains(&Some(true))
        {
            self.warn(error!(
                WARNING,
                "CREATEDB, CREATEROLE and REPLICATION give no right here"
            ));
        }
        if let Some(password) = &options.password {
            role.verifier = password
                .as_deref()
                .filter(|password| !password.is_empty())
                .map(Verifier::new);
        }
        role.can_login = options.login.unwrap_or(role.can_login);
        role.superuser = options.superuser.unwrap_or(role.superuser);
        Ok(role)
    }

    pub fn drop_role(&self, name: &str, if_exists: bool) -> Result<()> {
        self.check_superuser("drop roles")?;
        if name == self.current_user() || name == self.session.activity.user {
            bail!(OBJECT_IN_USE, "current user cannot be dropped");
        } else if let Err(error) = self.role(name) {
            return self.fail_or_skip(error, if_exists);
        }
        self.change_role(name, Some(self.role(name)?), None)
    }

    /// `GRANT role TO ..` and its REVOKE.
    pub fn grant_roles(
        &self,
        granted: &[String],
        members: &[ast::Role],
        revoke: bool,
    ) -> Result<()> {
        self.check_superuser("grant roles")?;
        for member in members {
            let before = self.role(&self.role_name(member))?;
            let mut member = before.clone();
            for name in granted {
                match name.as_str() {
                    WRITER => member.writes = !revoke,
                    READER if !revoke => {}
                    READER => return Err(Error::unsupported("a role that may not read")),
                    _ => {
                        return Err(Error::unsupported(format_args!(
                            "membership of a role other than {READER} and {WRITER}"
                        )));
                    }
                }
            }
            self.change_role(&before.name, Some(before.clone()), Some(member))?;
        }
        Ok(())
    }

    /// Privileges on objects are not kept, and many drivers hide warnings. So a statement fails if it suggests that one
    /// of this node's roles may do more or less than it may. Only a dump, which cannot be asked to do otherwise, gets
    /// away with a warning.
    pub fn grant(&self, grant: &ast::Grant) -> Result<()> {
        let names = Vec::from_iter(grant.grantees.iter().map(|role| self.role_name(role)));
        let is_public = grant.grantees.contains(&ast::Role::Public);
        let misleads = |role: &Role| match grant.revoke {
            true => names.contains(&role.name) || (is_public && role.can_login),
            false => {
                (names.contains(&role.name) || (is_public && is_on_tables(grant)))
                    && !is_true_of(grant, role)
            }
        };
        let is_restoring = self.values().is_restoring();
        let roles = self.roles();
        let is_unknown = |name: &&String| {
            !roles.contains_key(*name) && !["public", READER, WRITER].contains(&name.as_str())
        };
        // A role of that name could be made later, and would have more than the statement gave it.
        if let Some(name) = names
            .iter()
            .find(is_unknown)
            .filter(|_| !is_restoring && is_on_tables(grant))
        {
            return Err(undefined_role(name));
        }
        if !is_restoring && roles.values().any(|role| !role.superuser && misleads(role)) {
            return Err(
                Error::unsupported("a privilege on single objects").with_hint(rights_hint())
            );
        }
        self.warn(
            error!(WARNING, "privileges on single objects are not kept").with_hint(rights_hint()),
        );
        Ok(())
    }
}

fn rights_hint() -> String {
    format!("Every role may read everything. A role may write once it is granted {WRITER}.")
}

/// Whether a role already has what a GRANT gives, and the GRANT does not single out some tables from the rest.
fn is_true_of(grant: &ast::Grant, role: &Role) -> bool {
    let reads = |(privilege, _): &(String, _)| {
        ["select", "usage", "connect", "execute"].contains(&privilege.as_str())
    };
    let only_reads = !grant.privileges.is_empty() && grant.privileges.iter().all(reads);
    (only_reads || role.writes) && !names_tables(grant)
}

fn names_tables(grant: &ast::Grant) -> bool {
    matches!(&grant.target, ast::GrantTarget::Objects(objects)
        if objects.iter().any(|object| matches!(object, ast::Object::Relation(..))))
}

fn is_on_tables(grant: &ast::Grant) -> bool {
    names_tables(grant) || matches!(grant.target, ast::GrantTarget::AllTablesIn(_))
}
