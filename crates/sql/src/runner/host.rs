//! What functions and queries may ask of the transaction that they run in.

use std::any::Any;
use std::sync::Arc;

use siding_query::{Firing, Host, Needs, Relation, VirtualCursor, VirtualRead};
use siding_syntax::ast;
use siding_tables::catalog::Policy;
use siding_tables::{Oid, Snapshot, Transaction};
use siding_values::{
    Author, Call, Context, EnumLabel, Function, Result, Settings, SqlState, Type, Value, error,
};

use super::Runner;
use crate::memory::LARGE_RESULT_BYTES;
use crate::unattended::Confinement;

impl Context for Runner {
    fn settings(&self) -> &Settings {
        &self.formats[self.format_in_force.get()]
    }

    fn author(&self) -> Option<Author> {
        Some(Author {
            role: self.authority().role,
            path: self.explicit_search_path(),
        })
    }

    fn has_left_out_citext(&self, author: Option<&Author>) -> bool {
        self.is_citext_off_path() && self.citext_unknown_to(author).is_none()
    }

    fn transaction_time(&self) -> i64 {
        self.confinement.iter().for_each(Confinement::note_clock);
        self.started_at.get()
    }

    fn statement_time(&self) -> i64 {
        self.confinement.iter().for_each(Confinement::note_clock);
        self.statement_started_at.get()
    }

    fn check_interrupt(&self) -> Result<()> {
        match &self.step_limit {
            Some(limit) => limit.take(1),
            None => self.session.connection.interrupt().check(),
        }
    }

    fn note_large_value(&self, value: &Value) -> Result<()> {
        self.hold(value, LARGE_RESULT_BYTES)
    }

    fn check_room(&self, bytes: usize) -> Result<()> {
        self.session.large_values.borrow_mut().check_room(bytes)
    }

    fn note_literal(&self, text: &str, ty: &Type) {
        self.literals
            .borrow_mut()
            .iter_mut()
            .for_each(|literals| literals.push((text.to_owned(), ty.clone())));
    }

    fn check_label(&self, label: &EnumLabel, ty: &Type) -> Result<()> {
        if self.new_labels.borrow().contains(&label.oid) {
            let error = error!(
                UNSAFE_NEW_ENUM_VALUE_USAGE,
                "unsafe use of new value \"{}\" of enum type {ty}", label.text
            );
            return Err(
                error.with_hint("New enum values must be committed before they can be used.")
            );
        }
        Ok(())
    }

    fn is_strict(&self, function: &siding_values::Function) -> bool {
        match function.body {
            siding_values::Body::Host
                if let Some(current) = self.catalog().function(function.oid) =>
            {
                current.routine.strict
            }
            _ => function.strict,
        }
    }

    fn call_host(&self, call: &Call) -> Result<Value> {
        self.call_function(call)
    }

    fn check_may_seed(&self, function: &siding_values::Function) -> Result<()> {
        self.check_may_keep_value(function)
    }

    fn undoing_on_error(&self, work: &dyn Fn() -> Result<Value>) -> Result<Value> {
        let put_off = || error!(PROGRAM_LIMIT_EXCEEDED, "this cannot be attempted");
        // An attempt may run its function twice before the real call. If a recursive function made attempts at each
        // level, its time would grow exponentially. So deep ones fail at once, and are left until they are needed.
        let (depth, outermost) = (self.depth.get(), self.depth_of_attempt.get());
        let is_too_deep = outermost.is_some_and(|outermost| depth > outermost + 1);
        if is_too_deep || self.has_given_up_attempts.get() {
            return Err(put_off());
        }
        let mark = self.mark();
        self.depth_of_attempt.set(outermost.or(Some(depth)));
        let outer_was_stopped = self.attempt_was_stopped.replace(false);
        let outcome = work();
        self.depth_of_attempt.set(outermost);
        let was_stopped = self.attempt_was_stopped.replace(outer_was_stopped);
        let Err(error) = &outcome else {
            return outcome;
        };
        self.roll_back_to(&mark);
        // These take long to reach, and would be reached again for each row.
        let is_slow = matches!(
            error.state,
            SqlState::LOCK_NOT_AVAILABLE
                | SqlState::DEADLOCK_DETECTED
                | SqlState::STATEMENT_TOO_COMPLEX
                | SqlState::OUT_OF_MEMORY
        );
        if was_stopped || is_slow {
            self.has_given_up_attempts.set(true);
        }
        // A function may raise any state. Only a real cancel must end the statement now.
        self.check_interrupt()?;
        Err(put_off())
    }

    fn host(&self) -> Option<&dyn Any> {
        Some(self)
    }

    fn search_setting(&self, name: &str) -> Result<String> {
        self.show(name)
    }

    fn object_oid(&self, ty: &Type, name: &str) -> Result<u32> {
        crate::system::object_oid(self, ty, name)
    }

    fn object_name(&self, ty: &Type, oid: u32) -> Option<String> {
        crate::system::object_name(self, ty, oid)
    }
}

impl Host for Runner {
    fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    fn relation(&self, name: &ast::Name) -> Result<Relation> {
        let found = self
            .triggers
            .transition_table(name)
            .map_or_else(|| self.readable_relation(name), Ok);
        if let Some(confinement) = &self.confinement {
            confinement.admit_relation(found.as_ref().ok(), self)?;
        }
        found
    }

    fn rights_version(&self) -> u64 {
        self.authority().version()
    }

    fn permit(&self, needs: &Needs) -> Result<()> {
        self.check_needs(needs)
    }

    fn permit_name(&self, name: &ast::Name) -> Result<()> {
        self.check_may_name(name)
    }

    fn policies(&self, table: Oid, through: Option<Oid>) -> Option<Vec<Arc<Policy>>> {
        self.policies_for(table, through)
    }

    fn collation(
        &self,
        name: &siding_syntax::ast::Name,
    ) -> Result<Option<siding_values::Collation>> {
        self.find_collation(name)
    }

    fn data_type(&self, name: &ast::TypeName) -> Result<Type> {
        self.resolve_type(name)
    }

    fn functions(&self, name: &ast::Name) -> Result<Vec<Arc<Function>>> {
        let mut found = self.functions_named(name)?;
        // A cursor's query goes on running after the code that opened it has returned.
        if self.runs_foreign_code.get() {
            found = found.iter().map(Function::in_stored_sql).collect();
        }
        if let Some(confinement) = &self.confinement {
            found
                .iter()
                .try_for_each(|function| confinement.admit(function))?;
        }
        let of_extension = || crate::extensions::missing_function(&self.catalog(), &name.name);
        found
            .is_empty()
            .then(|| crate::missing::function(name).or_else(of_extension))
            .flatten()
            .map_or(Ok(found), Err)
    }

    fn inline_functions(&self, expr: &mut siding_values::Expr) {
        self.inline(expr);
    }

    fn virtual_rows(&self, relation: Oid, snapshot: &Snapshot) -> Result<Arc<Vec<Vec<Value>>>> {
        let rows = if let Some(rows) = self.triggers.transition_rows(relation) {
            return Ok(rows);
        } else if self.catalog().sequence(relation).is_some() {
            let (last_value, is_called) = self.transaction.sequence_position(relation)?;
            vec![vec![last_value.into(), 0.into(), is_called.into()]]
        } else if let Some(rows) = self.listed_rows(relation, snapshot) {
            rows?
        } else {
            return crate::system::rows(self, relation);
        };
        Ok(Arc::new(rows))
    }

    fn open_virtual(
        &self,
        relation: Oid,
        snapshot: &Snapshot,
        read: &VirtualRead,
    ) -> Result<Option<VirtualCursor>> {
        self.open_list(relation, snapshot, read).transpose()
    }

    fn note_stored_row(
        &self,
        table: &Arc<siding_tables::Table>,
        id: siding_tables::RowId,
        versions: &[&[Value]],
    ) -> Result<()> {
        self.trace_stored_row(table, id, versions)
    }

    fn note_listed_row(&self, table: Oid, was_private: bool) -> Result<()> {
        self.trace_listed_row(table, was_private)
    }

    fn hides_citext(&self, is_stored: bool) -> bool {
        self.path_hides_citext(is_stored)
    }

    fn note_citext_as_text(&self, operand: &ast::Expr) {
        self.collect_citext_operand(operand);
    }

    fn hides_extensions_function(&self, name: &ast::Name) -> bool {
        let is_stored = matches!(*self.citext_mode.borrow(), crate::ddl::CitextMode::Stored);
        !is_stored && self.is_off_path_beside_a_namesake(name)
    }

    fn begin_triggered_row(&self, relation: Oid, event: siding_query::Event) {
        self.session.totals.begin_row(relation, event);
    }

    fn has_trigger_returned_total(&self, column: Oid) -> bool {
        self.session.totals.has_trigger_returned(column)
    }

    fn is_assigned_its_total(&self, column: Oid) -> bool {
        self.session.totals.is_assigned_its_total(column)
    }

    fn memory(&self) -> &siding_query::Memory {
        &self.session.memory
    }

    fn trigger_condition_holds(&self, firing: Firing) -> Result<bool> {
        self.applies(firing)
    }

    fn within_action(&self, table: Oid, act: Box<dyn FnOnce() -> Result<()> + '_>) -> Result<()> {
        let act = || self.triggers.within_action(act);
        match self.owner_for_triggers(table) {
            Some(owner) => self.as_owner(owner, act),
            None => act(),
        }
    }

    fn fire_trigger(&self, firing: Firing) -> Result<Option<Vec<Value>>> {
        self.fire(firing)
    }
}
