//! Runs the statements of one transaction.
//!
//! A [`Runner`] is a transaction of the tables together with all else that commits or rolls back with it: settings,
//! notifications, changes to roles. It is also what queries and functions know as their host. Each subject (names,
//! settings, DDL, cursors, routines) adds its methods in its own module.

mod effects;
mod ending;
mod host;

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;

pub use effects::Effect;
use elsa::FrozenVec;
pub use ending::Mark;
use siding_query::Prepared;
use siding_syntax::ast::TransactionModes;
use siding_tables::{Catalog, Isolation, Oid, Snapshot, Transaction};
use siding_values::{Context, Error, Result, Settings, Type, bail, error};

use crate::memory::Budget;
use crate::procedural::TriggerState;
use crate::settings::{Modes, Values};
use crate::state::SessionState;
use crate::steps::StepLimit;
use crate::unattended::Confinement;
use crate::{Engine, Notice};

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
    /// Whether anything has read or run, after which a read-only transaction stays so.
    pub has_queried: Cell<bool>,
    /// Whether the client has a savepoint, within which a read-only transaction stays so too.
    pub in_savepoint: Cell<bool>,
    /// The snapshot of the innermost running statement. One that is no query takes it when a stable function first reads.
    pub current_snapshot: RefCell<Option<Snapshot>>,
    /// Whether a function that is not volatile is running. It reads its caller's snapshot, and may not write.
    pub in_stable_function: Cell<bool>,
    /// Whether something is running that its transaction must outlast: a function, a trigger or a block with handlers.
    pub is_atomic: Cell<bool>,
    /// Whether another role's code is running [confined](Self::confined_to).
    pub is_confined: Cell<bool>,
    /// Whether code is running that someone other than the session's login [may have written](crate::authors).
    pub runs_foreign_code: Cell<bool>,
    pub citext_mode: RefCell<crate::ddl::CitextMode>,
    /// That of the innermost `SECURITY DEFINER` function that is running.
    pub definer: RefCell<Option<crate::roles::Definer>>,
    /// Another's function that has a built-in one's name, and that the client's own code has [called](Self::note_call).
    pub impostor: RefCell<Option<String>>,
    /// Whether the client's own code has [called](Self::note_call) any function of another's.
    pub has_called_foreign_code: Cell<bool>,
    /// Whether the label of an empty table with no rules is being applied, which takes no superuser.
    pub labels_new_table: Cell<bool>,
    /// Whether a CALL is being bound, to which procedures are visible.
    pub binding_call: Cell<bool>,
    /// The functions whose parameters' defaults are being bound.
    pub binding_defaults: RefCell<Vec<Oid>>,
    pub triggers: TriggerState,
    /// The queries and writes that are running, the innermost last.
    pub running: RefCell<Vec<Rc<Prepared>>>,
    /// While it is set, each string that binding reads is listed here with its type.
    pub literals: RefCell<Option<Vec<(String, Type)>>>,
    /// The labels that this transaction has added to enums.
    pub new_labels: RefCell<Vec<Oid>>,
    pub confinement: Option<Confinement>,
    /// Set if it has no client, and then in the place of its connection's interrupt.
    pub step_limit: Option<StepLimit>,
    /// The `depth` at which the outermost call of [`Context::undoing_on_error`] was made, if one is under way.
    depth_of_attempt: Cell<Option<usize>>,
    /// Whether the innermost of those calls has been stopped by [`Self::check_not_attempting`]. No handler catches that.
    pub attempt_was_stopped: Cell<bool>,
    /// Whether one was stopped or failed slowly in the client's current statement. Then no more are made.
    pub has_given_up_attempts: Cell<bool>,
    started_at: Cell<i64>,
    stack_base: usize,
    id: Cell<Option<i64>>,
    modes: Cell<Modes>,
    values: RefCell<Rc<Values>>,
    /// Each version of the settings for values that has been in force. [`Context::settings`]
    /// lends them out while `set_config` may run, so none is dropped before the transaction is.
    formats: FrozenVec<Rc<Settings>>,
    format_in_force: Cell<usize>,
    formats_memory: RefCell<Option<Budget>>,
    lasting_values: RefCell<Rc<Values>>,
    effects: RefCell<Vec<Effect>>,
    effects_memory: RefCell<Option<Budget>>,
    first_portal: Cell<u64>,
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
        let is_restoring = values.is_restoring();
        transaction.set_restoring(is_restoring);
        transaction.set_dumping(values.default_modes.read_only && values.is_dumping());
        let runner = Self {
            session: Rc::clone(session),
            transaction,
            in_block: Cell::new(false),
            depth: Cell::new(0),
            statement_started_at: Cell::new(now),
            has_queried: Cell::new(false),
            in_savepoint: Cell::new(false),
            current_snapshot: RefCell::new(None),
            in_stable_function: Cell::new(false),
            is_atomic: Cell::new(false),
            is_confined: Cell::new(false),
            // With no client, all that runs is the schema's.
            citext_mode: RefCell::default(),
            runs_foreign_code: Cell::new(session.activity.process_id == 0),
            definer: RefCell::default(),
            impostor: RefCell::default(),
            has_called_foreign_code: Cell::new(false),
            labels_new_table: Cell::new(false),
            binding_call: Cell::new(false),
            binding_defaults: RefCell::default(),
            triggers: TriggerState::default(),
            running: RefCell::default(),
            literals: RefCell::default(),
            new_labels: RefCell::default(),
            confinement: None,
            step_limit: None,
            depth_of_attempt: Cell::new(None),
            attempt_was_stopped: Cell::new(false),
            has_given_up_attempts: Cell::new(false),
            started_at: Cell::new(now),
            stack_base: stack_position(),
            id: Cell::new(None),
            modes: Cell::new(values.default_modes),
            formats: vec![Rc::clone(&values.formats)].into(),
            format_in_force: Cell::new(0),
            formats_memory: RefCell::default(),
            values: RefCell::new(Rc::clone(&values)),
            lasting_values: RefCell::new(values),
            effects: RefCell::default(),
            effects_memory: RefCell::default(),
            first_portal: session.portals_opened.clone(),
        };
        if is_restoring {
            runner.limit_restoring();
        }
        runner
    }

    pub fn engine(&self) -> &Engine {
        &self.session.engine
    }

    pub fn catalog(&self) -> Arc<Catalog> {
        self.transaction.catalog()
    }

    /// What a statement that starts now reads.
    pub fn snapshot(&self) -> Snapshot {
        self.has_queried.set(true);
        let mut current = self.current_snapshot.borrow_mut();
        match &*current {
            Some(snapshot) if self.in_stable_function.get() => snapshot.clone(),
            _ => current.insert(self.transaction.snapshot()).clone(),
        }
    }

    /// What the running statement reads.
    pub fn statement_snapshot(&self) -> Snapshot {
        let current = self.current_snapshot.borrow().clone();
        current.unwrap_or_else(|| self.snapshot())
    }

    /// Above READ COMMITTED, fixes what the transaction sees from now on, unless an earlier statement has.
    pub fn pin_snapshot(&self) {
        if self.transaction.isolation() != Isolation::ReadCommitted {
            self.has_queried.set(true);
            self.transaction.snapshot();
        }
    }

    /// Whether the transaction has the settings and the modes of `pg_dump`'s.
    pub fn is_pg_dump(&self) -> bool {
        self.modes().read_only && self.values().is_dumping()
    }

    /// Before any statement. A restore asks for all rows too, and must not see what it hides again.
    pub fn show_hidden_rows_to_dump(&self) {
        let is_dump = self.values().wants_all_rows && self.is_pg_dump();
        self.transaction.show_hidden_rows(is_dump);
    }

    /// Before any statement: the stable functions that it calls must see all that earlier statements wrote.
    ///
    /// A stable function's own statements go on reading its caller's snapshot.
    pub fn forget_snapshot(&self) {
        if !self.in_stable_function.get() {
            self.current_snapshot.take();
        }
    }

    /// Goes on with a query, so that the stable functions which it calls read what it reads, whatever has run in between.
    pub fn resuming<T>(&self, snapshot: &mut Option<Snapshot>, work: impl FnOnce() -> T) -> T {
        std::mem::swap(snapshot, &mut self.current_snapshot.borrow_mut());
        let outcome = work();
        std::mem::swap(snapshot, &mut self.current_snapshot.borrow_mut());
        outcome
    }

    /// When the transaction and the statement started. Unlike `now()`, asking does not count as reading the clock.
    pub fn clock(&self) -> (i64, i64) {
        (self.started_at.get(), self.statement_started_at.get())
    }

    /// `txid_current()`.
    pub fn id(&self) -> i64 {
        let id = self
            .id
            .get()
            .unwrap_or_else(|| self.engine().new_transaction_id());
        self.id.set(Some(id));
        id
    }

    pub fn values(&self) -> Rc<Values> {
        Rc::clone(&self.values.borrow())
    }

    /// The settings that a commit would leave behind.
    pub fn lasting_values(&self) -> Rc<Values> {
        Rc::clone(&self.lasting_values.borrow())
    }

    fn put_in_force(&self, values: Rc<Values>) {
        // A function with a SET clause goes back and forth between two, once for each row.
        const RECENT_FORMATS: usize = 8;

        if *self.settings() != *values.formats {
            let mut recent = (0..self.formats.len()).rev().take(RECENT_FORMATS);
            let known = recent.find(|index| self.formats[*index] == *values.formats);
            self.format_in_force
                .set(known.unwrap_or(self.formats.len()));
            if known.is_none() {
                self.formats.push(Rc::clone(&values.formats));
            }
        }
        self.transaction.set_replica(values.is_replica);
        let is_restoring = values.is_restoring();
        self.transaction.set_restoring(is_restoring);
        self.session
            .connection
            .interrupt()
            .set_lock_timeout(values.lock_timeout);
        self.values.replace(values);
        self.transaction.set_dumping(self.is_pg_dump());
        if is_restoring {
            self.limit_restoring();
        }
    }

    /// Changes the settings, until the transaction ends if `local`.
    pub fn change_values(
        &self,
        local: bool,
        change: impl Fn(&mut Values) -> Result<()>,
    ) -> Result<()> {
        let apply = |values: &RefCell<Rc<Values>>| {
            let values = &mut *values.borrow_mut();
            let values = Rc::make_mut(values);
            change(values)?;
            values.reserve(self)
        };
        // After an error the transaction is rolled back, to settings that this has not touched.
        apply(&self.values)?;
        if !local {
            apply(&self.lasting_values)?;
        }
        self.put_in_force(self.values());
        let formats_bytes = self.formats.len() * 2 * size_of::<Settings>();
        self.formats_memory
            .replace(Some(Budget::of(self, formats_bytes)?));
        Ok(())
    }

    /// Counts work that [`Context::check_interrupt`] does not, if there is a limit on it.
    pub fn take_steps(&self, steps: u64) -> Result<()> {
        match &self.step_limit {
            Some(limit) => limit.take(steps),
            None => Ok(()),
        }
    }

    pub fn is_out_of_steps(&self) -> bool {
        self.step_limit
            .as_ref()
            .is_some_and(|limit| limit.left() == 0)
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
        if old.read_only && !new.read_only && (self.has_queried.get() || self.in_savepoint.get()) {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "transaction read-write mode must be set before any query"
            );
        }
        if new.isolation != old.isolation && self.in_savepoint.get() {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "SET TRANSACTION ISOLATION LEVEL must not be called in a subtransaction"
            );
        }
        if new.isolation() != old.isolation() {
            self.transaction.set_isolation(new.isolation())?;
        }
        self.modes.set(new);
        self.transaction.set_dumping(self.is_pg_dump());
        Ok(())
    }

    /// Comes before anything that has an effect. An attempt must have none: it may be repeated, and is also made for
    /// rows that the query then leaves out.
    pub fn check_not_attempting(&self) -> Result<()> {
        if self.depth_of_attempt.get().is_some() {
            self.attempt_was_stopped.set(true);
            bail!(QUERY_CANCELED, "an attempt cannot have effects");
        }
        Ok(())
    }

    /// Fails unless this transaction and this function may both write.
    pub fn check_may_write(&self, command: &str) -> Result<()> {
        self.check_not_attempting()?;
        if self.in_stable_function.get() {
            bail!(
                FEATURE_NOT_SUPPORTED,
                "{command} is not allowed in a non-volatile function"
            );
        }
        self.check_may_change_sequence(command)
    }

    /// The same for a sequence, which any function may change.
    pub fn check_may_change_sequence(&self, command: &str) -> Result<()> {
        if self.modes().read_only {
            bail!(
                READ_ONLY_SQL_TRANSACTION,
                "cannot execute {command} in a read-only transaction"
            );
        }
        self.session.activity.check_alive()
    }

    /// Fails unless the current statement is a transaction of its own.
    pub fn check_outside_block(&self, command: &str) -> Result<()> {
        if self.in_block.get() || self.depth.get() > 0 {
            bail!(
                ACTIVE_SQL_TRANSACTION,
                "{command} cannot run inside a transaction block"
            );
        }
        Ok(())
    }

    /// The error, or warning, for a statement that is pointless as a transaction of its own.
    pub fn needs_block(&self, command: &str) -> Option<Error> {
        let alone = !self.in_block.get() && self.depth.get() == 0;
        alone.then(|| {
            error!(
                NO_ACTIVE_SQL_TRANSACTION,
                "{command} can only be used in transaction blocks"
            )
        })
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
        let texts = [&report.detail, &report.hint, &report.context]
            .into_iter()
            .flatten()
            .chain([&report.message]);
        let size = NOTICE_OVERHEAD + texts.map(String::len).sum::<usize>();
        let before = if notices.is_empty() {
            0
        } else {
            self.session.notice_bytes.get()
        };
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
        self.transaction
            .take_warnings()
            .into_iter()
            .for_each(|warning| self.warn(error!(WARNING, "{warning}")));
    }
}
