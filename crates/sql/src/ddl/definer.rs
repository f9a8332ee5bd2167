//! `SECURITY DEFINER`. Logins belong to one node and functions to the fleet, so a function has no owner to run as.
//!
//! It runs as its caller. That mostly means an error where PostgreSQL would have lent a right. Where it would mean another
//! answer, or a right that PostgreSQL withholds, the statement fails. A dump cannot be asked to do otherwise, and gets a warning.

use siding_syntax::ast;
use siding_tables::Oid;
use siding_tables::catalog::Routine;
use siding_values::{Error, Result};

use crate::runner::Runner;

impl Runner {
    /// Fails if the body asks for the current user, who in PostgreSQL would be the owner.
    pub(super) fn check_definer(&self, routine: &Routine) -> Result<()> {
        const KEYWORDS: [&str; 3] = ["current_role", "current_user", "user"];
        if !routine.security_definer || !siding_syntax::has_keyword(&routine.body, &KEYWORDS) {
            return Ok(());
        }
        self.refuse_unless_restoring(
            Error::unsupported("current_user in a SECURITY DEFINER function").with_hint(
                "Functions have no owner here, so it would name the caller. Write session_user, or leave out SECURITY DEFINER.",
            ),
        )
    }

    /// Fails if this `OWNER TO` is meant to keep a function from writing.
    pub(super) fn check_owner(&self, object: Oid, owner: &ast::Role) -> Result<()> {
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
