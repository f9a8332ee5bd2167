//! Code that a node with scopes has written runs only on nodes that hold no other scope.
//!
//! Only a full depot may change the schema. But earlier releases let an invite give that right to a
//! node with scopes, and what it signed stays valid. Its trigger could copy any row of a depot's to a
//! table that every node holds, so it fails there until a full depot has made it anew.

use std::fmt::Display;

use siding_tables::catalog::{Function, Trigger};
use siding_tables::from_members;
use siding_values::{Error, Result, error};

use crate::runner::Runner;

impl Runner {
    /// Fails if this node holds a scope that the author of `function` has never held.
    pub fn check_author_of(&self, function: &Function) -> Result<()> {
        // A confined check can neither read nor store, and must give every node the same verdict.
        if self.confinement.is_some()
            || !self.has_narrower_author(function.oid)?
            || self.is_own_function(function)?
        {
            return Ok(());
        }
        Err(refusal(format_args!("function {}()", function.name)).with_hint(
            "If you trust it, have a superuser on a full depot run its CREATE OR REPLACE FUNCTION.",
        ))
    }

    /// The same for a trigger and for its function.
    pub fn check_author_of_trigger(&self, trigger: &Trigger, function: &Function) -> Result<()> {
        if self.has_narrower_author(trigger.oid)? {
            return Err(refusal(format_args!("trigger \"{}\"", trigger.name))
                .with_hint("If you trust it, drop and create it on a full depot."));
        }
        self.check_author_of(function)
    }

    /// Fails if a view, a default or a check would keep a row's value for a later statement, in a fleet
    /// that has had such a node. They carry no author, so that node may have written any of them.
    pub fn check_may_keep_value(&self, function: &siding_values::Function) -> Result<()> {
        let name = &*function.name;
        // What a trigger or a function calls is marked as stored too, but its author has been checked.
        let has_no_author = function.is_in_stored_sql && !self.runs_foreign_code.get();
        if !has_no_author || !matches!(name, "set_config" | "setval" | "setseed") {
            return Ok(());
        }
        let roster = self.engine().network.membership().roster();
        if !roster.has_scoped_schema_author().map_err(from_members)? {
            return Ok(());
        }
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "a view, a default or a check cannot call {name}(), since a node with scopes may have written it"
        );
        Err(error.with_hint("Call it from a function that was created on a full depot."))
    }
}

fn refusal(code: impl Display) -> Error {
    error!(
        INSUFFICIENT_PRIVILEGE,
        "{code} cannot be used here, since the node that wrote it lacks some of this node's scopes"
    )
}
