//! The check of the schema after a fork.
//!
//! Each branch's statements were checked against that branch alone. So every definition is held to the checks of DDL
//! again, in the merged schema. One that is outdated is bound anew, as if it were written now. One that fails is dropped,
//! and listed with its SQL. Tables and the columns that store values always stay, and so do policies.
//!
//! A drop does not cascade. The next pass finds what it has broken, and so each loss is listed by itself.

mod parts;
mod policies;
mod queries;
mod types;

use std::sync::Arc;

use siding_syntax::ast::Name;
use siding_tables::catalog::{Definition, PUBLIC_SCHEMA};
use siding_tables::{Casualty, Oid};
use siding_values::{Error, Result, SqlState};

use crate::runner::Runner;
use crate::system::statements_for;

const LOST_INPUT: &str = "something that it uses was dropped";

struct Recheck<'a> {
    runner: &'a Runner,
    casualties: Vec<Casualty>,
    /// Whether this pass has changed something that other definitions may rest on.
    needs_another_pass: bool,
}

impl Runner {
    /// To be called in a transaction of its own. It does nothing unless this node owes the check.
    pub fn recheck_schema(&self) -> Result<()> {
        if !self.transaction.hold_schema_to_check()? {
            return Ok(());
        }
        for function in self.catalog().superseded_functions() {
            self.transaction.drop_for_good(function)?;
        }
        let mut check = Recheck {
            runner: self,
            casualties: Vec::new(),
            needs_another_pass: true,
        };
        while std::mem::take(&mut check.needs_another_pass) {
            check.row_types()?;
            check.domains()?;
            check.views()?;
            check.functions()?;
            check.parts_of_relations()?;
            check.policies()?;
        }
        for function in self.catalog().functions() {
            if function.routine.inputs().any(|it| it.default.is_some()) {
                check.fault_in(|| self.renew_default_arguments(function.oid))?;
            }
        }
        for Casualty { sql, reason, .. } in &check.casualties {
            let hint = "it is in siding.conflicts; define it anew, and dismiss it";
            tracing::warn!(
                sql,
                reason,
                hint,
                "a definition no longer works after a fork of the schema"
            );
        }
        self.transaction.list_casualties(check.casualties);
        Ok(())
    }
}

/// Whether an error is about a definition, rather than about the node or the moment.
pub(super) fn is_verdict(error: &Error) -> bool {
    const OF_THE_NODE: [&str; 5] = ["40", "53", "57", "58", "XX"];
    error.state != SqlState::LOCK_NOT_AVAILABLE
        && !OF_THE_NODE.contains(&&error.state.as_str()[..2])
}

/// Code that [a node with scopes wrote](crate::scoped_authors) is refused here, and may work on that node.
pub(super) fn unless_forbidden(error: Error) -> Result<()> {
    match error.state {
        SqlState::INSUFFICIENT_PRIVILEGE => Ok(()),
        _ => Err(error),
    }
}

impl Recheck<'_> {
    /// Runs a step. If a definition fails it, the step is undone, and this says why.
    fn fault_in(&self, step: impl FnOnce() -> Result<()>) -> Result<Option<String>> {
        let mark = self.runner.mark();
        match step() {
            Err(error) if is_verdict(&error) => {
                self.runner.roll_back_to(&mark);
                Ok(Some(error.message.clone()))
            }
            outcome => outcome.map(|()| None),
        }
    }

    /// Removes a definition, and lists it. One that cannot go, such as a column that decides scopes, is only listed.
    fn give_up(
        &mut self,
        mut casualty: Casualty,
        remove: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        match self.fault_in(remove)? {
            None => self.needs_another_pass = true,
            Some(refusal) => casualty.reason += &format!("; it stays, because {refusal}"),
        }
        if self.casualties.iter().all(|it| it.sql != casualty.sql) {
            self.casualties.push(casualty);
        }
        Ok(())
    }

    /// Drops a whole object if it fails `check`.
    fn drop_unless(&mut self, oid: Oid, check: impl FnOnce() -> Result<()>) -> Result<()> {
        match self.fault_in(|| check().or_else(unless_forbidden))? {
            Some(reason) => self.drop(oid, reason),
            None => Ok(()),
        }
    }

    fn drop(&mut self, mut oid: Oid, reason: String) -> Result<()> {
        let mut catalog = self.runner.catalog();
        if catalog.query(oid).is_none() && catalog.function(oid).is_none() {
            catalog = Arc::new(catalog.with_inputs_of(oid));
        }
        let table = catalog.index(oid).and_then(|it| catalog.table(it.table));
        if let Some(owner) = table.and_then(|it| it.constraint_of(oid)) {
            oid = owner.oid;
        }
        // No catalog can show it, so it does no harm.
        let Some(definition) = catalog.definition(oid) else {
            return Ok(());
        };
        let (relation, name) = match &definition {
            Definition::Index(it) => (it.table, Some(it.name.clone())),
            Definition::Constraint(it) => (it.table, Some(it.name.clone())),
            Definition::Trigger(it) => (it.table, Some(it.name.clone())),
            Definition::Column(it) => (it.table, None),
            _ => (oid, None),
        };
        let casualty = Casualty {
            relation: self.listed_name(relation),
            name,
            sql: statements_for(self.runner, catalog, oid).unwrap_or_default(),
            reason,
        };
        let transaction = &self.runner.transaction;
        self.give_up(casualty, || match &definition {
            Definition::Column(column) => transaction.drop_generated(column),
            Definition::Table(_) => transaction.drop_object(oid),
            Definition::Constraint(constraint) if let Some(index) = constraint.index() => {
                transaction.drop_for_good(index)?;
                transaction.drop_for_good(oid)
            }
            _ => transaction.drop_for_good(oid),
        })
    }

    /// A relation as `siding.conflicts` names it.
    fn listed_name(&self, relation: Oid) -> Option<String> {
        let catalog = self.runner.catalog();
        let relation = catalog.relation(relation)?;
        Some(match catalog.schema_of(relation) {
            PUBLIC_SCHEMA => relation.name().to_owned(),
            schema => format!("{}.{}", catalog.schema_name(schema), relation.name()),
        })
    }

    fn qualified(&self, schema: Oid, name: &str) -> Name {
        Name::qualified(self.runner.catalog().schema_name(schema), name)
    }
}
