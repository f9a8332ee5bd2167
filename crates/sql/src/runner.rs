//! Runs the statements of one transaction.
//!
//! A [`Runner`] is a transaction of the tables together with all else that commits or rolls back with it: settings,
//! notifications, changes to roles. It is also what queries and functions know as their host. Each subject (names,
//! settings, DDL, cursors, routines) adds its methods in its own module.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::rc::Rc;
use std::sync::Arc;

use elsa::FrozenVec;
use siding_query::{Firing, Host, Prepared, Relation};
use siding_syntax::ast::{self, OnCommit, TransactionModes};
use siding_tables::catalog::TEMPORARY_SCHEMA;
use siding_tables::{Catalog, Oid, Snapshot, Transaction};
use siding_values::{Call, Context, EnumLabel, Error, Function, Result, Settings, Type, Value, bail, error};

use crate::logins::RoleChange;
use crate::procedural::{Postponed, TriggerState};
use crate::settings::{Modes, Values};
use crate::state::SessionState;
use crate::statement::Budget;
use crate::unattended::Confinement;
use crate::{Engine, Notice, Notification};

/// How much of its thread's stack a chain of functions and triggers may use, leaving room for the deepest query.
const STACK_LIMIT: usize = 16 << 20;

/// Notices are sent between rows and statements, so one statement's pile up. They are kept up to this many bytes.
const NOTICE_LIMIT: usize = 64 << 20;

/// About what a notice takes besides its texts.
const NOTICE_OVERHEAD: usize = 512;

/// One transaction of a session. Dropping it rolls it back.
pub struct Runner {
    pub session: Rc<SessionState>,
    pub transaction: Transaction,
    /// Whether more statements than the current one share the transaction.
    pub in_block: Cell<bool>,
    /// How many functions, triggers and DO blocks are running.
    pub depth: Cell<usize>,
    pub statement_started_at: Cell<i64>,
    /// The snapshot of the innermost running statement.
    pub current_snapshot: RefCell<Option<Snapshot>>,
    /// Whether a function that is not volatile is running. It reads its caller's snapshot, and may not write.
    pub in_stable_function: Cell<bool>,
    /// Whether something is running that its transaction must outlast: a function, a trigger or a block with handlers.
    pub is_atomic: Cell<bool>,
    /// Whether a CALL is being bound, to which procedures are visible.
    pub binding_call: Cell<bool>,
    pub triggers: TriggerState,
    /// The writes that are running, the innermost last.
    pub writing: RefCell<Vec<Rc<Prepared>>>,
    /// While it is set, each string that binding reads is listed here with its type.
    pub literals: RefCell<Option<Vec<(String, Type)>>>,
    /// The labels that this transaction has added to enums.
    pub new_labels: RefCell<Vec<Oid>>,
    pub confinement: Option<Confinement>,
    started_at: Cell<i64>,
    stack_base: usize,
    id: Cell<Option<i64>>,
    modes: Cell<Modes>,
    values: RefCell<Rc<Values>>,
    /// Each version of the settings for values that has been in force, the current one last. [`Context::settings`]
    /// lends them out while `set_config` may run, so none is dropped before the transaction is.
    formats: FrozenVec<Rc<Settings>>,
    lasting_values: RefCell<Rc<Values>>,
    effects: RefCell<Vec<Effect>>,
    effects_memory: RefCell<Option<Budget>>,
    first_portal: Cell<u64>,
}

/// Something that happens outside the tables, if and when the transaction commits.
pub enum Effect {
    Notify(Notification),
    Listen(String),
    /// With no channel, all of them.
    Unlisten(Option<String>),
    Role(Box<RoleChange>),
    /// A constraint trigger is to fire before the commit.
    Postponed(Rc<Postponed>),
    /// It has fired, and a rollback of its work makes it due again.
    Fired(Rc<Postponed>),
    /// A temporary sequence was restarted. That has happened already, and a rollback puts back this position.
    Restarted {
        sequence: Oid,
        last_value: i64,
        is_called: bool,
    },
}

/// A point in a transaction to roll back to.
pub struct Mark {
    savepoint: siding_tables::Savepoint,
    values: Rc<Values>,
    lasting_values: Rc<Values>,
    modes: Modes,
    effects: usize,
    first_portal: u64,
}

fn stack_position() -> usize {
    let marker = 0u8;
    std::ptr::from_ref(std::hint::black_box(&marker)).addr()
}

impl Runner {
    pub fn begin(session: &Rc<SessionState>, now: i64) -> Self {
        let values = Rc::clone(&session.values.borrow());
        let transaction = session.connection.begin(values.default_modes.isolation());
        transaction.set_replica(values.is_replica);
        Self {
            session: Rc::clone(session),
            transaction,
            in_block: Cell::new(false),
            depth: Cell::new(0),
            statement_started_at: Cell::new(now),
            current_snapshot: RefCell::new(None),
            in_stable_function: Cell::new(false),
            is_atomic: Cell::new(false),
            binding_call: Cell::new(false),
            triggers: TriggerState::default(),
            writing: RefCell::default(),
            literals: RefCell::default(),
            new_labels: RefCell::default(),
            confinement: None,
            started_at: Cell::new(now),
            stack_base: stack_position(),
            id: Cell::new(None),
            modes: Cell::new(values.default_modes),
            formats: vec![Rc::clone(&values.formats)].into(),
            values: RefCell::new(Rc::clone(&values)),
            lasting_values: RefCell::new(values),
            effects: RefCell::default(),
            effects_memory: RefCell::default(),
            first_portal: session.portals_opened.clone(),
        }
    }

    pub fn engine(&self) -> &Engine {
        &self.session.engine
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.transaction.catalog()
    }

    /// What a statement that starts now reads.
    pub fn snapshot(&self) -> Snapshot {
        let mut current = self.current_snapshot.borrow_mut();
        match &*current {
            Some(snapshot) if self.in_stable_function.get() => snapshot.clone(),
            _ => current.insert(self.transaction.snapshot()).clone(),
        }
    }

    /// Goes on with a query that was put aside, so that the stable functions which it calls read what it reads.
    pub fn resuming<T>(&self, snapshot: Option<Snapshot>, work: impl FnOnce() -> T) -> T {
        let outer = self.current_snapshot.replace(snapshot);
        let outcome = work();
        if outer.is_some() {
            self.current_snapshot.replace(outer);
        }
        outcome
    }

    /// `txid_current()`.
    pub fn id(&self) -> i64 {
        let id = self.id.get().unwrap_or_else(|| self.engine().new_transaction_id());
        self.id.set(Some(id));
        id
    }

    pub fn values(&self) -> Rc<Values> {
        Rc::clone(&self.values.borrow())
    }

    fn put_in_force(&self, values: Rc<Values>) {
        if !std::ptr::eq(self.settings(), &*values.formats) {
            self.formats.push(Rc::clone(&values.formats));
        }
        self.transaction.set_replica(values.is_replica);
        self.values.replace(values);
    }

    /// Changes the settings, until the transaction ends if `local`.
    pub fn change_values(&self, local: bool, change: impl Fn(&mut Values) -> Result<()>) -> Result<()> {
        let mut values = Values::clone(&self.values());
        change(&mut values)?;
        if !local {
            change(Rc::make_mut(&mut self.lasting_values.borrow_mut()))?;
        }
        self.put_in_force(Rc::new(values));
        Ok(())
    }

    pub fn modes(&self) -> Modes {
        self.modes.get()
    }

    /// `SET TRANSACTION`.
    pub fn set_modes(&self, given: TransactionModes) -> Result<()> {
        let old = self.modes();
        let new = Modes {
            isolation: given.isolation.unwrap_or(old.isolation),
            read_only: given.read_only.unwrap_or(old.read_only),
            deferrable: given.deferrable.unwrap_or(old.deferrable),
        };
        if old.read_only && !new.read_only && self.current_snapshot.borrow().is_some() {
            bail!(ACTIVE_SQL_TRANSACTION, "transaction read-write mode must be set before any query");
        }
        if new.isolation() != old.isolation() {
            self.transaction.set_isolation(new.isolation())?;
        }
        self.modes.set(new);
        Ok(())
    }

    /// Fails unless this transaction, this function and this role may all write.
    pub fn check_may_write(&self, command: &str) -> Result<()> {
        if self.in_stable_function.get() {
            bail!(FEATURE_NOT_SUPPORTED, "{command} is not allowed in a non-volatile function");
        }
        self.check_may_change_sequence(command)
    }

    /// The same for a sequence, which any function may change.
    pub fn check_may_change_sequence(&self, command: &str) -> Result<()> {
        if self.modes().read_only {
            bail!(READ_ONLY_SQL_TRANSACTION, "cannot execute {command} in a read-only transaction");
        }
        self.check_role_may_write(command)
    }

    /// Fails unless the current statement is a transaction of its own.
    pub fn check_outside_block(&self, command: &str) -> Result<()> {
        if self.in_block.get() || self.depth.get() > 0 {
            bail!(ACTIVE_SQL_TRANSACTION, "{command} cannot run inside a transaction block");
        }
        Ok(())
    }

    /// The error, or warning, for a statement that is pointless as a transaction of its own.
    pub fn needs_block(&self, command: &str) -> Option<Error> {
        let alone = !self.in_block.get() && self.depth.get() == 0;
        alone.then(|| error!(NO_ACTIVE_SQL_TRANSACTION, "{command} can only be used in transaction blocks"))
    }

    pub fn check_stack(&self) -> Result<()> {
        if stack_position().abs_diff(self.stack_base) > STACK_LIMIT {
            bail!(STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
        }
        Ok(())
    }

    /// Queues a message that is not an error, if the client wants such messages.
    pub fn report(&self, severity: &'static str, report: Error) {
        let mut notices = self.session.notices.borrow_mut();
        let texts = [&report.detail, &report.hint, &report.context].into_iter().flatten().chain([&report.message]);
        let size = NOTICE_OVERHEAD + texts.map(String::len).sum::<usize>();
        let before = if notices.is_empty() { 0 } else { self.session.notice_bytes.get() };
        if self.values().shows(severity) && before < NOTICE_LIMIT {
            self.session.notice_bytes.set(before + size);
            notices.push(Notice { severity, report });
        }
    }

    pub fn notice(&self, report: Error) {
        self.report("NOTICE", report);
    }

    pub fn warn(&self, report: Error) {
        self.report("WARNING", report);
    }

    /// Passes on what the tables have had to say, such as that a sequence is running out.
    pub fn relay_warnings(&self) {
        self.transaction.take_warnings().into_iter().for_each(|warning| self.warn(error!(WARNING, "{warning}")));
    }

    pub fn defer(&self, effect: Effect) {
        self.effects.borrow_mut().push(effect);
    }

    /// As [`Self::defer`], for an effect that holds these values and of which there can be any number.
    pub fn defer_holding(&self, effect: Effect, values: &[Value]) -> Result<()> {
        self.effects_memory.borrow_mut().get_or_insert_with(|| Budget::new(self)).spend(values)?;
        self.defer(effect);
        Ok(())
    }

    /// The roles that this transaction has defined or dropped, in order.
    pub fn role_changes(&self) -> Vec<RoleChange> {
        let change = |effect: &Effect| match effect {
            Effect::Role(change) => Some(RoleChange::clone(change)),
            _ => None,
        };
        self.effects.borrow().iter().filter_map(change).collect()
    }

    /// The constraint triggers that were postponed and have not fired, in order.
    pub fn postponed(&self) -> Vec<Rc<Postponed>> {
        let waiting = |effect: &Effect| match effect {
            Effect::Postponed(postponed) if !postponed.has_fired.get() => Some(Rc::clone(postponed)),
            _ => None,
        };
        self.effects.borrow().iter().filter_map(waiting).collect()
    }

    pub fn mark(&self) -> Mark {
        Mark {
            savepoint: self.transaction.savepoint(),
            values: self.values(),
            lasting_values: Rc::clone(&self.lasting_values.borrow()),
            modes: self.modes(),
            effects: self.effects.borrow().len(),
            first_portal: self.session.portals_opened.get(),
        }
    }

    /// RELEASE. All that was done since the mark stays, except that READ ONLY ends with the savepoint that it was set in.
    pub fn release(&self, mark: &Mark) {
        self.modes.set(Modes { read_only: mark.modes.read_only, ..self.modes() });
    }

    pub fn roll_back_to(&self, mark: &Mark) {
        self.close_portals_since(mark.first_portal);
        self.undo_effects_since(mark.effects);
        self.transaction.roll_back_to(&mark.savepoint);
        self.put_in_force(Rc::clone(&mark.values));
        self.lasting_values.replace(Rc::clone(&mark.lasting_values));
        self.modes.set(mark.modes);
    }

    /// RESTART, which unlike `setval` is undone by a rollback.
    pub fn restart_sequence(&self, sequence: Oid, value: i64) -> Result<()> {
        if self.catalog().sequence(sequence).is_some_and(|sequence| sequence.schema == TEMPORARY_SCHEMA) {
            let (last_value, is_called) = self.transaction.sequence_position(sequence)?;
            self.defer(Effect::Restarted { sequence, last_value, is_called });
        }
        self.transaction.restart_sequence(sequence, value)
    }

    fn undo_effects_since(&self, first: usize) {
        for effect in self.effects.borrow_mut().drain(first..).rev() {
            if let Effect::Fired(postponed) = effect {
                postponed.has_fired.set(false);
            } else if let Effect::Restarted { sequence, last_value, is_called } = effect
                && self.catalog().sequence(sequence).is_some()
                && let Err(error) = self.transaction.set_value(sequence, last_value, is_called)
            {
                self.warn(error.with_hint("The sequence stays restarted. Use setval to put it back."));
            }
        }
    }

    fn close_portals_since(&self, first: u64) {
        self.session.portals.borrow_mut().retain(|_, portal| portal.number < first);
    }

    /// Returns once the transaction is durable.
    pub fn commit(self) -> Result<()> {
        // The last statement's time-out, or a cancel request that came too late for it, is not the commit's.
        self.session.connection.interrupt().forget();
        self.session.connection.interrupt().set_limits(None, self.values().lock_timeout);
        self.commit_in_place()
    }

    /// Whether only procedures and DO blocks are running, in a transaction that is theirs alone.
    pub fn may_end_within(&self) -> bool {
        !self.in_block.get() && !self.is_atomic.get()
    }

    /// COMMIT or ROLLBACK in PL/pgSQL. The runner goes on as the next transaction.
    pub fn end_within(&self, commit: bool, chain: bool) -> Result<()> {
        if !self.may_end_within() {
            bail!(INVALID_TRANSACTION_TERMINATION, "invalid transaction termination");
        } else if commit {
            self.commit_in_place()?;
        }
        self.undo();
        let values = Rc::clone(&self.session.values.borrow());
        self.modes.set(if chain { self.modes() } else { values.default_modes });
        self.transaction.begin_again(self.modes().isolation());
        self.lasting_values.replace(Rc::clone(&values));
        self.put_in_force(values);
        self.current_snapshot.take();
        self.id.take();
        self.new_labels.take();
        self.effects_memory.take();
        self.started_at.set(siding_values::timestamp_now());
        self.first_portal.set(self.session.portals_opened.get());
        Ok(())
    }

    /// Takes back what the transaction did outside the tables, unless it has committed.
    fn undo(&self) {
        self.close_portals_since(self.first_portal.get());
        self.undo_effects_since(0);
    }

    fn commit_in_place(&self) -> Result<()> {
        self.session.activity.check_alive()?;
        self.fire_postponed(true)?;
        self.relay_warnings();
        self.hold_cursors()?;
        self.clear_temporary_tables()?;
        self.current_snapshot.take();
        self.engine().logins.commit(&self.transaction, self.role_changes())?;
        self.first_portal.set(u64::MAX);
        self.session.values.replace(Rc::clone(&self.lasting_values.borrow()));
        self.apply_effects();
        Ok(())
    }

    fn clear_temporary_tables(&self) -> Result<()> {
        let mut tables = self.session.on_commit.borrow_mut();
        tables.retain(|table, _| self.catalog().table(*table).is_some());
        let keeps_rows = |table| tables.get(&table) != Some(&OnCommit::DeleteRows);
        tables.iter().try_for_each(|(&table, action)| match action {
            OnCommit::PreserveRows => Ok(()),
            OnCommit::DeleteRows if self.catalog().references_to(table).iter().any(|key| keeps_rows(key.table)) => {
                bail!(FEATURE_NOT_SUPPORTED, "unsupported ON COMMIT and foreign key combination")
            }
            OnCommit::DeleteRows => self.transaction.truncate(table),
            OnCommit::Drop => self.drop_quietly(vec![table]),
        })
    }

    fn apply_effects(&self) {
        let channels = &self.session.activity.channels;
        let (mut notifications, mut seen) = (Vec::new(), HashSet::new());
        for effect in self.effects.take() {
            match effect {
                Effect::Notify(sent) if seen.insert(sent.clone()) => notifications.push(sent),
                Effect::Listen(channel) => _ = channels.lock().insert(channel),
                Effect::Unlisten(Some(channel)) => _ = channels.lock().remove(&channel),
                Effect::Unlisten(None) => channels.lock().clear(),
                _ => {}
            }
        }
        if !notifications.is_empty() {
            self.engine().notify(&notifications);
        }
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.undo();
    }
}

impl Context for Runner {
    fn settings(&self) -> &Settings {
        self.formats.last().expect("a transaction begins with settings")
    }

    fn transaction_time(&self) -> i64 {
        self.started_at.get()
    }

    fn statement_time(&self) -> i64 {
        self.statement_started_at.get()
    }

    fn check_interrupt(&self) -> Result<()> {
        self.confinement.as_ref().map_or(self.session.connection.interrupt(), |it| &it.interrupt).check()
    }

    fn note_literal(&self, text: &str, ty: &Type) {
        self.literals.borrow_mut().iter_mut().for_each(|literals| literals.push((text.to_owned(), ty.clone())));
    }

    fn check_label(&self, label: &EnumLabel, ty: &Type) -> Result<()> {
        if self.new_labels.borrow().contains(&label.oid) {
            let error =
                error!(UNSAFE_NEW_ENUM_VALUE_USAGE, "unsafe use of new value \"{}\" of enum type {ty}", label.text);
            return Err(error.with_hint("New enum values must be committed before they can be used."));
        }
        Ok(())
    }

    fn call_host(&self, call: &Call) -> Result<Value> {
        self.call_function(call)
    }

    fn host(&self) -> Option<&dyn Any> {
        Some(self)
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
        self.confinement.iter().try_for_each(Confinement::refuse)?;
        self.triggers.transition_table(name).map_or_else(|| self.readable_relation(name), Ok)
    }

    fn data_type(&self, name: &ast::TypeName) -> Result<Type> {
        self.resolve_type(name)
    }

    fn functions(&self, name: &ast::Name) -> Result<Vec<Arc<Function>>> {
        let found = self.functions_named(name)?;
        if let Some(confinement) = &self.confinement {
            found.iter().try_for_each(|function| confinement.admit(function))?;
        }
        let of_extension = || crate::extensions::missing_function(&self.catalog(), &name.name);
        found.is_empty().then(|| crate::missing::function(name).or_else(of_extension)).flatten().map_or(Ok(found), Err)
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
        } else if let Some(rows) = crate::administration::rows(self, relation, snapshot) {
            rows?
        } else {
            return crate::system::rows(self, relation);
        };
        Ok(Arc::new(rows))
    }

    fn memory_pool(&self) -> &Arc<siding_query::MemoryPool> {
        &self.engine().memory
    }

    fn fire_trigger(&self, firing: Firing) -> Result<Option<Vec<Value>>> {
        self.fire(firing)
    }
}
