//! What the code of a node with scopes may do on a node that holds other scopes.
//!
//! A tablet that may change the schema still reads only its own scopes. But its trigger runs on the
//! depot too, where it could copy any row to a table that every node holds. So wherever a function or a
//! trigger runs among rows that its author has never held, it cannot read a scoped table. If it is
//! handed values that may come from one, it cannot keep them either: it only returns its result.
//!
//! The author is the node that signed the definition. A depot lifts the limits by writing it anew.

use siding_query::{Prepared, Relation};
use siding_tables::Oid;
use siding_tables::catalog::{Function, ScopeRule, Trigger};
use siding_values::{Result, Value, error};

use crate::runner::Runner;

/// What the running code may do with rows, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reach {
    ReadUnscoped,
    WriteUnscoped,
    Everything,
}

impl Reach {
    /// That of limited code, which is or is not handed values that may come from another scope.
    fn given(has_scoped_values: bool) -> Self {
        if has_scoped_values {
            Self::ReadUnscoped
        } else {
            Self::WriteUnscoped
        }
    }
}

impl Runner {
    /// The reach of `function` for a call with these arguments.
    pub fn reach_of_call(&self, function: &Function, arguments: &[Value]) -> Result<Reach> {
        let reach = self.reach.get();
        if reach == Reach::Everything && !self.is_limited_function(function)? {
            return Ok(reach);
        }
        Ok(reach.min(Reach::given(!arguments.is_empty())))
    }

    /// The reach of a trigger, which is limited if either it or its function is by such a node.
    pub fn reach_of_trigger(&self, trigger: &Trigger, function: &Function) -> Result<Reach> {
        let reach = self.reach.get();
        if reach == Reach::Everything
            && !self.has_narrower_author(trigger.oid)?
            && !self.is_limited_function(function)?
        {
            return Ok(reach);
        }
        // Limited code can set this off too, by a write that cascades to a scoped table.
        Ok(reach.min(Reach::given(!self.is_for_all_nodes(trigger.table))))
    }

    fn is_limited_function(&self, function: &Function) -> Result<bool> {
        Ok(self.has_narrower_author(function.oid)? && !self.is_own_function(function)?)
    }

    fn is_for_all_nodes(&self, table: Oid) -> bool {
        let catalog = self.catalog();
        let table = catalog.table(table);
        table.is_some_and(|table| table.scope == ScopeRule::Global && !table.is_temporary())
    }

    /// Runs `work` with this reach.
    pub fn within<T>(&self, reach: Reach, work: impl FnOnce() -> T) -> T {
        let outer = self.reach.replace(reach);
        assert!(reach <= outer, "code gains nothing by calling other code");
        let outcome = work();
        self.reach.set(outer);
        outcome
    }

    /// Fails if the running code has less reach than `needed`.
    pub fn check_reach(&self, needed: Reach, action: impl std::fmt::Display) -> Result<()> {
        if self.reach.get() >= needed {
            return Ok(());
        }
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "a function or a trigger that a node with other scopes has written cannot {action} here"
        );
        Err(error.with_hint(
            "If it is trusted, have a superuser on a depot run its CREATE OR REPLACE FUNCTION, and drop and create its trigger.",
        ))
    }

    pub fn check_reach_to_read(&self, relation: &Relation) -> Result<()> {
        if self.reach.get() == Reach::Everything {
            return Ok(());
        }
        let is_open = match relation {
            Relation::Table(table) => self.is_for_all_nodes(table.oid),
            // What it reads is checked in its turn.
            Relation::View(_) => true,
            Relation::Virtual(it) => {
                self.catalog().sequence(it.oid).is_some()
                    || self.triggers.transition_rows(it.oid).is_some()
            }
        };
        if is_open {
            return Ok(());
        }
        self.check_reach(
            Reach::Everything,
            format_args!("use \"{}\"", relation.name()),
        )
    }

    pub fn check_reach_to_write(&self, plan: &Prepared) -> Result<()> {
        if self.reach.get() == Reach::Everything {
            return Ok(());
        }
        let is_unscoped = |oid| self.catalog().table(oid).is_none() || self.is_for_all_nodes(oid);
        if plan.targets().all(is_unscoped) {
            self.check_reach(Reach::WriteUnscoped, "write rows")
        } else {
            self.check_reach(Reach::Everything, "write rows that have scopes")
        }
    }

    /// Fails if a trigger that was given the row `new` has put it in another scope, and may not.
    pub fn check_reach_to_move(&self, table: Oid, new: &Value, result: &Value) -> Result<()> {
        if self.reach.get() == Reach::Everything {
            return Ok(());
        }
        let catalog = self.catalog();
        let (Some(table), Some(new), Some(result)) =
            (catalog.table(table), new.as_record(), result.as_record())
        else {
            return Ok(());
        };
        for &position in siding_tables::deciding_columns(table) {
            let values = new.values.get(position).zip(result.values.get(position));
            if values.is_some_and(|(before, after)| !before.is_identical(after)) {
                return self.check_reach(Reach::Everything, "choose a row's scope");
            }
        }
        Ok(())
    }

    /// Tells whoever creates a function on a node with scopes that it will be limited elsewhere.
    pub fn warn_of_reach(&self) {
        if !self.transaction.holds_everything() {
            let warning = error!(
                WARNING,
                "this node has scopes, so on nodes with others its functions and triggers cannot use scoped tables"
            );
            self.warn(warning.with_hint("Create them on a depot if they need to."));
        }
    }
}
