//! Where private values may be stored, and what a trigger's rows have of them.

use std::sync::Arc;

use siding_query::Prepared;
use siding_syntax::ast::Statement;
use siding_tables::catalog::{Mode, ScopeRule};
use siding_tables::{Catalog, Oid, RowId, Table};
use siding_values::{Result, Value, error};

use super::Secrecy;
use crate::runner::Runner;

impl Runner {
    /// Keeps the new table of a CREATE TABLE AS on depots, if `plan` reads private rows or its functions have so far.
    pub fn keep_copy_private(&self, copy: Oid, plan: &Prepared) -> Result<()> {
        let (catalog, copy) = (self.catalog(), self.table(copy)?);
        let mut secrecy = self.session.secrets.borrow().latest();
        if copy.is_temporary() {
            secrecy.add(self.secrecy_of(&plan.flows().result));
            return self.trace_store(copy.oid, secrecy);
        }
        // Here it is enough to read a table, so a function counts wherever it is called.
        let mut secrets = self.session.secrets.borrow_mut();
        secrets.call.statement.of_calls.is_result = true;
        secrets.call.statement.of_listed_rows.is_result = true;
        drop(secrets);
        for table in plan.relations() {
            secrecy.add(self.secrecy_of_table(table));
        }
        if plan.reads_listed_rows() {
            for table in catalog.tables() {
                secrecy.add(self.secrecy_of_table(table.oid));
            }
        }
        if secrecy == Secrecy::Public || copy.scope == ScopeRule::Depots {
            return Ok(());
        }
        self.transaction.keep_copy_private(copy.oid)?;
        let notice = error!(
            SUCCESSFUL_COMPLETION,
            "table \"{}\" is kept on depots, since it is made from {}",
            copy.name,
            describe(&catalog, secrecy)
        );
        self.notice(notice.with_hint(HINT));
        Ok(())
    }

    /// Takes in that the running statement stores such values in a relation.
    pub(super) fn trace_store(&self, target: Oid, secrecy: Secrecy) -> Result<()> {
        if secrecy == Secrecy::Public {
            return Ok(());
        }
        self.note_reached(secrecy);
        let secrets = &self.session.secrets;
        secrets
            .borrow_mut()
            .call
            .statement
            .stored
            .entry(target)
            .or_default()
            .add(secrecy);
        self.allow_in_table(target, secrecy)
    }

    fn allow_in_table(&self, target: Oid, secrecy: Secrecy) -> Result<()> {
        let catalog = self.catalog();
        match catalog.table(target) {
            Some(table) if table.is_temporary() => {
                let mut secrets = self.session.secrets.borrow_mut();
                secrets
                    .temporary_tables
                    .entry(target)
                    .or_default()
                    .add(secrecy.elsewhere());
                Ok(())
            }
            Some(table) if !catalog.is_private(target) => self.allow_on_every_node(table, secrecy),
            _ => Ok(()),
        }
    }

    /// Has `fire` run a trigger on `relation`, whose NEW and OLD are `rows`.
    pub fn trace_trigger<T>(&self, relation: Oid, rows: [Value; 2], fire: impl FnOnce() -> T) -> T {
        let (secrets, catalog) = (&self.session.secrets, self.catalog());
        let outer = secrets.borrow().trigger_rows.len();
        let row = rows
            .into_iter()
            .find(|it| !it.is_null() && catalog.is_private(relation));
        secrets
            .borrow_mut()
            .trigger_rows
            .extend(row.map(|row| (relation, row)));
        let outcome = fire();
        let mut secrets = secrets.borrow_mut();
        secrets.trigger_rows.truncate(outer);
        if let Some(secrecy) = secrets.returned_row.take() {
            secrets
                .call
                .statement
                .stored
                .entry(relation)
                .or_default()
                .add(secrecy);
        }
        outcome
    }

    /// To be called for each row that a statement stores, since a private table may have some rows on every node.
    /// `versions` are its values, and for an update its old ones.
    pub fn trace_stored_row(
        &self,
        table: &Arc<Table>,
        id: RowId,
        versions: &[&[Value]],
    ) -> Result<()> {
        let secrecy = self.secrecy_stored_in(table.oid);
        if secrecy == Secrecy::Public {
            return Ok(());
        }
        for row in versions {
            if self.transaction.is_for_every_node(table, row)? != Some(false) {
                self.allow_on_every_node(table, secrecy)?;
            }
        }
        let (catalog, secrets) = (self.catalog(), &self.session.secrets);
        let source = secrets.borrow().trigger_rows.last().cloned();
        let traced = self.traced_secrecy_stored_in(table.oid);
        let source = (source
            .as_ref()
            .filter(|(oid, _)| traced == Secrecy::OwnRow(*oid)))
        .and_then(|(oid, row)| Some((catalog.table(*oid)?, &row.as_record()?.values[..])));
        self.transaction.note_private_values(table, id, source)
    }

    pub(super) fn secrecy_stored_in(&self, relation: Oid) -> Secrecy {
        self.traced_secrecy_stored_in(relation).elsewhere()
    }

    /// The same, and whether they are all of the row that the running trigger was fired for.
    fn traced_secrecy_stored_in(&self, relation: Oid) -> Secrecy {
        let stored = &self.session.secrets.borrow().call.statement.stored;
        stored.get(&relation).copied().unwrap_or_default()
    }

    /// For NEW and OLD of a trigger on `relation`, which the running statement is about to fire.
    pub fn secrecy_of_trigger_rows(
        &self,
        relation: Oid,
        rows: &[Value; 2],
    ) -> Result<[Secrecy; 2]> {
        let catalog = self.catalog();
        let Some(table) = catalog.table(relation) else {
            // A view's rows are made of whatever its query reads.
            return Ok([self.session.secrets.borrow().call.statement.reached; 2]);
        };
        let may_be_kept_private = !rows[1].is_null() && self.transaction.has_private_rows(table);
        let mut secrecies = [Secrecy::Public; 2];
        for (secrecy, row) in secrecies.iter_mut().zip(rows) {
            if let Some(row) = row.as_record()
                && (self.transaction.is_for_every_node(table, &row.values)? != Some(true)
                    || may_be_kept_private)
            {
                *secrecy = match self.secrecy_of_table(relation) {
                    Secrecy::Table(oid) if oid == relation => Secrecy::OwnRow(oid),
                    other => other,
                };
            }
        }
        // A tablet's copy of the trigger's row goes to the scope of NEW, whatever that was made from.
        if let [Some(new), Some(old)] = [&rows[0], &rows[1]].map(Value::as_record)
            && (self.transaction).leaves_values_behind(table, &old.values, &new.values)?
        {
            secrecies[1] = secrecies[1].elsewhere();
        }
        if !catalog.is_private(relation) {
            // Its row does not take the place of an outer trigger's.
            secrecies[0].add(self.traced_secrecy_stored_in(relation));
        } else if secrecies[0] == Secrecy::Public || !self.transaction.is_on_tablet()? {
            secrecies[0].add(self.secrecy_stored_in(relation));
        }
        Ok(secrecies)
    }

    /// To be called when the running trigger returns a `row` that is to be stored in `relation`.
    pub fn trace_returned_row(&self, relation: Oid, row: &[Value], old: Secrecy) -> Result<()> {
        let secrecy = self
            .session
            .secrets
            .borrow()
            .call
            .returned
            .unwrap_or_default();
        let catalog = self.catalog();
        let Some(table) = catalog
            .table(relation)
            .filter(|_| secrecy != Secrecy::Public)
        else {
            return Ok(());
        };
        // A row that is kept private stays so, with its own values.
        if secrecy == Secrecy::OwnRow(relation)
            && table.scope == ScopeRule::Global
            && self.transaction.has_private_rows(table)
        {
            return Ok(());
        }
        // A row that is losing its scope, or whose parent is yet to come, may keep its own values.
        let is_for_every_node = self.transaction.is_for_every_node(table, row)?;
        if secrecy != old
            && is_for_every_node.unwrap_or(secrecy.elsewhere() != Secrecy::Table(relation))
        {
            self.allow_on_every_node(table, secrecy)?;
        }
        self.allow_in_table(relation, secrecy)?;
        let is_in_scope = is_for_every_node == Some(false) && catalog.is_private(relation);
        if secrecy != old && !is_in_scope && self.transaction.is_on_tablet()? {
            self.session.secrets.borrow_mut().returned_row = Some(secrecy);
        }
        Ok(())
    }

    /// To be called before PL/pgSQL runs a statement that it has put together. Fails if the text has private values,
    /// and would be kept: in the schema, which every node has, or where it cannot be followed.
    pub fn trace_dynamic_statement(&self, statement: &Statement) -> Result<()> {
        let mut secrets = self.session.secrets.borrow_mut();
        let (text, _) = secrets.call.statement.dynamic.unwrap_or_default();
        if text == Secrecy::Public || self.transaction.is_on_tablet()? {
            return Ok(());
        }
        match statement {
            Statement::Set { name, .. } => secrets
                .settings
                .entry(name.to_lowercase())
                .or_default()
                .add(text.elsewhere()),
            Statement::Definition(_) | Statement::Prepare { .. } | Statement::Do { .. } => {
                let error = error!(
                    INSUFFICIENT_PRIVILEGE,
                    "cannot copy values of {} into the text of this statement, from which they could reach every tablet",
                    describe(&self.catalog(), text)
                );
                return Err(error.with_hint(
                    "If every tablet may have them, send the statement from your program.",
                ));
            }
            _ => {}
        }
        Ok(())
    }

    /// For values that are stored in `table` so that every node has them. Whoever gave it a mode has allowed that. Nobody
    /// on a tablet could give it one, so there the commit keeps such rows private, and fails only if it cannot.
    pub(super) fn allow_on_every_node(&self, table: &Table, secrecy: Secrecy) -> Result<()> {
        let is_allowed = table.mode().is_some_and(|it| it != Mode::Depots);
        if table.is_temporary() || is_allowed || self.transaction.is_on_tablet()? {
            return Ok(());
        }
        let error = error!(
            INSUFFICIENT_PRIVILEGE,
            "cannot copy values of {} to table \"{}\", where every tablet would have them",
            describe(&self.catalog(), secrecy),
            table.name
        );
        Err(error.with_hint(table.hint_for_private_values()))
    }
}

const HINT: &str = "Say which nodes are to have its rows, with siding.set_scope_column, siding.set_scope_parent or siding.set_replication.";

fn describe(catalog: &Catalog, secrecy: Secrecy) -> String {
    match secrecy.table().and_then(|it| catalog.table(it)) {
        Some(table) => format!("table \"{}\"", table.name),
        None => "a table that has been dropped".to_owned(),
    }
}
