//! Saying which transactions are urgent: by a table's rule, or by the setting `siding.priority`.

use siding_tables::catalog::{Definition, Priority};
use siding_tables::{Table, TableLock, Wait};
use siding_values::{
    Body, Call, Expr, ExprKind, Library, Result, SqlState, Value, Volatility, bail, error,
};

use super::administrator;
use crate::functions::void;
use crate::runner::Runner;

pub(super) fn declare(library: &mut Library) {
    for condition in ["", ", condition text"] {
        let signature =
            format!("siding.set_priority(table_name regclass, priority text{condition}) -> void");
        library
            .scalar(&signature, |call| {
                super::changing_schema(call, set_priority)
            })
            .volatile()
            .accepts_null();
    }
}

/// `siding.set_priority(table, priority [, condition])`.
fn set_priority(call: &Call) -> Result<Value> {
    let (runner, oid, name) = (administrator(call)?, call.oid(0), call.text(1));
    let condition = (call.values.len() == 3).then(|| call.text(2));
    match name {
        "urgent" => {}
        "normal" if condition.is_none() => {}
        "normal" => bail!(
            INVALID_PARAMETER_VALUE,
            "the priority 'normal' takes a table's rule away, and has no condition"
        ),
        _ => bail!(
            INVALID_PARAMETER_VALUE,
            "there is no priority \"{name}\"; give 'urgent' or 'normal'"
        ),
    }
    let catalog = runner.catalog();
    let table = catalog.table(oid);
    if table.is_none_or(|table| table.is_temporary() || table.materialized.is_some()) {
        bail!(
            INVALID_PARAMETER_VALUE,
            "only a permanent table can have a priority"
        );
    }
    let transaction = &runner.transaction;
    transaction.lock_table(oid, TableLock::ShareUpdateExclusive, Wait::Block)?;
    let table = runner.table(oid)?;
    let condition = condition.map(|sql| runner.priority_condition(&table, sql));
    let condition = condition.transpose()?.map(|(text, _)| text);
    transaction.note_schema_attempt();
    let priority = (name == "urgent").then_some(Priority { condition });
    void(transaction.set_priority(&table, priority))
}

impl Runner {
    /// The condition of a table's rule, as it is to be kept and bound.
    pub(crate) fn priority_condition(&self, table: &Table, sql: &str) -> Result<(String, Expr)> {
        self.rule_condition(table, sql, ("priority", "priority conditions"))
    }

    pub(crate) fn retention_condition(&self, table: &Table, sql: &str) -> Result<(String, Expr)> {
        self.rule_condition(table, sql, ("retention rule", "retention conditions"))
    }

    /// After a change of type. A string that is now read as an enum's label must follow that label's renames.
    pub(crate) fn rebind_rules(&self, table: &Table) -> Result<()> {
        let mut new = table.definition.clone();
        if let Some(sql) = new.priority.as_mut().and_then(|it| it.condition.as_mut()) {
            *sql = self.priority_condition(table, sql)?.0;
        }
        if let Some(sql) = new.retention.as_mut().and_then(|it| it.unless.as_mut()) {
            *sql = self.retention_condition(table, sql)?.0;
        }
        if new == table.definition {
            return Ok(());
        }
        self.transaction.redefine(Definition::Table(new))
    }

    fn rule_condition(
        &self,
        table: &Table,
        sql: &str,
        (rule, place): (&str, &'static str),
    ) -> Result<(String, Expr)> {
        let condition = siding_syntax::parse_expression(sql)
            .and_then(|written| self.condition(&written, table, place));
        let unsuitable = |why: &str| {
            error!(
                INVALID_PARAMETER_VALUE,
                "{sql:?} cannot be the condition of a {rule} of table \"{}\": {why}", table.name
            )
        };
        let condition = condition.map_err(|error| match error.state {
            SqlState::QUERY_CANCELED => error,
            _ => unsuitable(&error.message.replace("CHECK", "the condition")),
        })?;
        // It runs in the commit of whoever writes the table.
        let mut is_users = |part: &Expr| matches!(&part.kind, ExprKind::Call { function, .. } if matches!(function.body, Body::Host));
        if condition.bound.any(&mut is_users)
            || condition.bound.volatility() != Volatility::Immutable
        {
            return Err(unsuitable(
                "it may call only built-in functions that are immutable",
            ));
        }
        Ok((condition.sql, condition.bound))
    }

    /// Makes the transaction urgent if its setting or a table's rule says so. It must have made its last write.
    pub(crate) fn choose_priority(&self) -> Result<()> {
        if self.values().is_urgent {
            self.transaction.make_urgent();
            return Ok(());
        }
        let bind = |table: &Table, sql: &str| Some(self.priority_condition(table, sql).ok()?.1);
        self.transaction.heed_priorities(bind)
    }
}
