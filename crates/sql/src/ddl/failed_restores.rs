//! A restore fails closed.
//!
//! `psql` and `pg_restore` go on after an error. A table whose label had failed would then go to every tablet, and one that lacked a
//! restrictive policy would show too many rows. So something that allows nothing is committed in its place, before the error is raised.

use siding_syntax::ast::{self, Definition as Written, PolicyClauses};
use siding_values::Result;

use super::recheck::is_verdict;
use crate::runner::Runner;

impl Runner {
    /// Runs a statement by `define`. In a transaction block nothing stands in for it, since an error there undoes the table too.
    pub(super) fn failing_closed<T>(
        &self,
        statement: &Written,
        define: impl Fn(&Written) -> Result<T>,
    ) -> Result<T> {
        let is_guard = matches!(
            statement,
            Written::SecurityLabel { .. }
                | Written::CreatePolicy {
                    is_permissive: false,
                    ..
                }
        );
        if !is_guard || !self.values().is_restoring() || self.needs_block("").is_none() {
            return define(statement);
        }
        let mark = self.mark();
        let error = match define(statement) {
            Err(error) if is_verdict(&error) => error,
            outcome => return outcome,
        };
        self.roll_back_to(&mark);
        let (closed, hint) = match statement {
            Written::SecurityLabel {
                provider,
                object: ast::Object::Relation(ast::RelationKind::Table, table),
                label: Some(label),
            } if provider.as_deref().is_none_or(|it| it == "siding") => (
                self.check_may_write("SECURITY LABEL")
                    .and_then(|()| self.changing_schema(|| self.keep_on_depots(table, label))),
                "The table is kept on the depots. Give it its rules, and then a mode with siding.set_replication.",
            ),
            Written::CreatePolicy {
                policy, command, ..
            } => (
                define(&allowing_nothing(policy, *command)).map(drop),
                "A policy of that name now allows no row to any role. Mend it with ALTER POLICY.",
            ),
            _ => return Err(error),
        };
        if closed.is_err() {
            return Err(error);
        }
        self.end_within(true, false)?;
        Err(error.with_hint(hint))
    }
}

fn allowing_nothing(policy: &PolicyClauses, command: ast::PolicyCommand) -> Written {
    let never = |_| ast::Expr::literal(ast::Literal::Boolean(false));
    Written::CreatePolicy {
        policy: Box::new(PolicyClauses {
            roles: vec![ast::Role::Public],
            using: policy.using.as_ref().map(never),
            check: policy.check.as_ref().map(never),
            ..policy.clone()
        }),
        command,
        is_permissive: false,
    }
}
