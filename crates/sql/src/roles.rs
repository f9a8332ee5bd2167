//! What the session's role may do, and the statements that change roles.
//!
//! Roles belong to one node while tables belong to the whole fleet, so rights are not kept for single objects. A role
//! has one of three: it reads; with `pg_write_all_data` it also writes and changes the schema; or it is a superuser.

use siding_syntax::ast::{self, RoleOptions};
use siding_values::{Error, Result, bail, error};

use crate::logins::{Role, Roles, Verifier, changed};
use crate::runner::{Effect, Runner};

const READER: &str = "pg_read_all_data";
const WRITER: &str = "pg_write_all_data";

fn undefined_role(name: &str) -> Error {
    error!(UNDEFINED_OBJECT, "role \"{name}\" does not exist")
}

impl Runner {
    /// With this transaction's changes.
    pub fn roles(&self) -> Roles {
        changed(&self.engine().logins.roles(), self.role_changes())
    }

    pub fn session_user(&self) -> String {
        self.values().get("session_authorization").unwrap_or_default().to_owned()
    }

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
        self.engine().logins.roles().get(name).is_some_and(|role| role.superuser || right(role))
    }

    pub fn is_superuser(&self) -> bool {
        self.role_has(&self.values().current_user, |_| false)
    }

    pub fn may_write(&self) -> bool {
        self.role_has(&self.values().current_user, |role| role.writes)
    }

    pub fn check_superuser(&self, action: &str) -> Result<()> {
        if self.is_superuser() { Ok(()) } else { bail!(INSUFFICIENT_PRIVILEGE, "must be superuser to {action}") }
    }

    pub fn check_role_may_write(&self, command: &str) -> Result<()> {
        if self.may_write() {
            return Ok(());
        }
        let user = self.current_user();
        Err(error!(INSUFFICIENT_PRIVILEGE, "permission denied for {command}: role \"{user}\" may only read")
            .with_hint(format!("A superuser can GRANT {WRITER} TO {}.", siding_values::quote_identifier(&user))))
    }

    /// For SET ROLE and SET SESSION AUTHORIZATION.
    pub fn check_may_become(&self, name: &str) -> Result<()> {
        let login = &self.session.activity.user;
        if !self.roles().contains_key(name) {
            bail!(INVALID_PARAMETER_VALUE, "role \"{name}\" does not exist");
        } else if name != login && !self.role_has(login, |_| false) {
            bail!(INSUFFICIENT_PRIVILEGE, "permission denied to set role \"{name}\"");
        }
        Ok(())
    }

    fn role(&self, name: &str) -> Result<Role> {
        self.roles().remove(name).ok_or_else(|| undefined_role(name))
    }

    pub fn create_role(&self, name: &str, options: &RoleOptions) -> Result<()> {
        self.check_superuser("create roles")?;
        let roles = self.roles();
        if roles.contains_key(name) {
            bail!(DUPLICATE_OBJECT, "role \"{name}\" already exists");
        } else if name.starts_with("pg_") {
            bail!(RESERVED_NAME, "role name \"{name}\" is reserved");
        }
        self.save_role(Role { oid: Role::free_oid(&roles), name: name.to_owned(), ..Role::default() }, options)
    }

    pub fn alter_role(&self, name: &str, options: &RoleOptions) -> Result<()> {
        let only_password = *options == RoleOptions { password: options.password.clone(), ..RoleOptions::default() };
        if name != self.current_user() || !only_password {
            self.check_superuser("alter roles")?;
        }
        self.save_role(self.role(name)?, options)
    }

    fn save_role(&self, mut role: Role, options: &RoleOptions) -> Result<()> {
        if options.valid_until.as_ref().is_some_and(|until| until != "infinity") {
            return Err(Error::unsupported("VALID UNTIL"));
        } else if options.connection_limit.is_some_and(|limit| limit >= 0) {
            return Err(Error::unsupported("CONNECTION LIMIT"));
        } else if [options.create_database, options.create_role, options.replication].contains(&Some(true)) {
            self.warn(error!(WARNING, "CREATEDB, CREATEROLE and REPLICATION give no right here"));
        }
        if let Some(password) = &options.password {
            role.verifier = password.as_deref().filter(|password| !password.is_empty()).map(Verifier::new);
        }
        role.can_login = options.login.unwrap_or(role.can_login);
        role.superuser = options.superuser.unwrap_or(role.superuser);
        self.defer(Effect::Role(role.name.clone(), Some(role)));
        Ok(())
    }

    pub fn drop_role(&self, name: &str, if_exists: bool) -> Result<()> {
        self.check_superuser("drop roles")?;
        if name == self.current_user() || name == self.session.activity.user {
            bail!(OBJECT_IN_USE, "current user cannot be dropped");
        } else if let Err(error) = self.role(name) {
            return self.fail_or_skip(error, if_exists);
        }
        self.defer(Effect::Role(name.to_owned(), None));
        Ok(())
    }

    /// `GRANT role TO ..` and its REVOKE.
    pub fn grant_roles(&self, granted: &[String], members: &[ast::Role], revoke: bool) -> Result<()> {
        self.check_superuser("grant roles")?;
        for member in members {
            let mut member = self.role(&self.role_name(member))?;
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
            self.defer(Effect::Role(member.name.clone(), Some(member)));
        }
        Ok(())
    }

    /// Privileges on objects are not kept. A dump grants them to roles of another server, so a GRANT only warns. A
    /// REVOKE fails if it would have taken something from one of this node's roles.
    pub fn grant(&self, grant: &ast::Grant) -> Result<()> {
        let hint = format!("Every role may read everything. A role may write once it is granted {WRITER}.");
        let is_ordinary = |role| self.role(&self.role_name(role)).is_ok_and(|role| !role.superuser);
        if grant.revoke && grant.grantees.iter().any(is_ordinary) {
            return Err(Error::unsupported("revoking a privilege on single objects").with_hint(hint));
        }
        self.warn(error!(WARNING, "privileges on single objects are not kept").with_hint(hint));
        Ok(())
    }
}
