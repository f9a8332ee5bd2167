//! `SECURITY DEFINER`. Logins belong to one node and functions to the fleet, so a function's owner is only a name.
//!
//! That is the `current_user` while it runs, but the rights are its caller's. This mostly means an error where PostgreSQL
//! would have lent a right. Where it would mean a right that PostgreSQL withholds, `OWNER TO` fails. A dump cannot be asked
//! to do otherwise, and gets a warning.

use std::sync::Arc;

use siding_syntax::ast;
use siding_tables::catalog::{Definition, Function};
use siding_tables::{Oid, TableLock, Wait};
use siding_values::{Error, Result, error};

use crate::runner::Runner;

impl Runner {
    /// Any writer may change any function. Only a superuser does so without taking it over, so nobody else can have their
    /// own code run under another's name.
    pub(super) fn owner_after_change(&self, old: Option<&Arc<Function>>) -> String {
        old.filter(|_| self.may_name_any_owner())
            .and_then(|it| it.routine.owner.clone())
            .unwrap_or_else(|| self.current_user())
    }

    fn may_name_any_owner(&self) -> bool {
        self.is_superuser() && !self.runs_foreign_code.get()
    }

    /// `OWNER TO`, which changes nothing but a function.
    pub(super) fn set_owner(&self, object: Oid, owner: &ast::Role) -> Result<()> {
        self.check_owner(object, owner)?;
        let name = self.role_name(owner);
        let function = self.catalog().function(object).cloned();
        let Some(old) = function.filter(|it| it.routine.owner.as_ref() != Some(&name)) else {
            return Ok(());
        };
        let is_allowed = name == self.current_user() || self.may_name_any_owner();
        if !(old.routine.security_definer || is_allowed && self.transaction.holds_everything()) {
            return Ok(());
        } else if !is_allowed {
            let refusal = error!(INSUFFICIENT_PRIVILEGE, "must be member of role \"{name}\"");
            return self.refuse_unless_restoring(refusal);
        }
        self.transaction
            .lock_table(object, TableLock::AccessExclusive, Wait::Block)?;
        let mut function = Function::clone(&*self.stored_function(object)?);
        function.routine.owner = Some(name);
        self.keeping_inlined_bodies(|| self.store(Definition::Function(function.clone())))
    }

    /// Fails if this `OWNER TO` is meant to keep a function from writing.
    fn check_owner(&self, object: Oid, owner: &ast::Role) -> Result<()> {
        let (catalog, roles) = (self.catalog(), self.roles());
        let is_definer = catalog
            .function(object)
            .is_some_and(|it| it.routine.security_definer);
        let only_reads = roles
            .get(&self.role_name(owner))
            .is_some_and(|it| !it.superuser && !it.writes);
        if !(is_definer && only_reads) {
            return Ok(());
        }
        self.refuse_unless_restoring(
            Error::unsupported("limiting a SECURITY DEFINER function by its owner")
                .with_hint("It runs with its caller's rights."),
        )
    }

    fn refuse_unless_restoring(&self, refusal: Error) -> Result<()> {
        if !self.values().is_restoring() {
            return Err(refusal);
        }
        self.warn(refusal);
        Ok(())
    }
}
