//! One change of the schema at a time, in the whole fleet.
//!
//! A statement of DDL is checked against one catalog. Merged with another that it did not know, it can leave a schema
//! that neither would have allowed. So one full depot *owns* the schema, and any other borrows the right to change it:
//!
//! ```text
//!  borrower                                         owner
//!    request ------------------------------------->
//!            <------------------------------------- a link that lends, and with it all earlier changes
//!    the change, with a link that returns -------->
//! ```
//!
//! All three are ordinary replicated writes, so they need no direct connection. A rollback returns the right too, and so
//! does the next start of a node that died with it.
//!
//! Forks stay possible: by force, or by a disk that is put back. So each link vouches for the schema that it leaves,
//! and whoever has the right checks any schema that no link vouches for, before anything else.
//!
//! `chain.rs` has the records and `steward.rs` the decisions. This file gives them a store, a clock and a place to wait.

pub(crate) mod casualties;
mod chain;
pub(crate) mod records;
mod steward;
#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};
use siding_members::{Heirs, Lineage, Roster, SCHEMA_LINKS};
use siding_store::{NodeId, ScopeSet, Snapshot, Store, WriteSet, system_clock};
use siding_values::{Error, Result, SqlState, error};

use self::chain::{Chain, Run, Write};
pub(crate) use self::steward::Ticket;
use self::steward::{Obstacle, Steward, View};
use crate::derive::catalog_of;
use crate::errors::{from_members, from_store, schema_moved};
use crate::interpreter::Interpreter;
use crate::interrupt::Interrupt;
use crate::schema::catalog::stored::DEFINITIONS;
use crate::schema::catalog::{Catalog, Digest};

/// How long a statement waits for the right.
const PATIENCE: Duration = Duration::from_secs(10);

/// How long `siding.take_schema()` waits for it, before it uses force.
const PATIENCE_BEFORE_FORCE: Duration = Duration::from_secs(3);

/// How soon a waiting statement notices that it was cancelled.
const CANCEL_INTERVAL: Duration = Duration::from_millis(50);

/// The id of the [`Lineage`] that has last taken the schema here. That copy waits for no other depot.
const TAKEN_BY_COPY: &[u8] = b"ownership/taken";

pub(crate) struct Ownership {
    store: Arc<Store>,
    began: Instant,
    state: Mutex<State>,
    changed: Condvar,
    interpreter: OnceLock<Arc<dyn Interpreter>>,
    /// Held for the check after a fork.
    checking: Mutex<()>,
}

struct State {
    steward: Steward,
    /// They take a look at every member, so they are kept, with the sequence number of their snapshot.
    heirs: Option<(u64, Heirs)>,
    /// Whether the folder is known not to lack what its original did.
    is_current: bool,
    /// The last snapshot in which there was nothing to do.
    rested_at: Option<u64>,
}

impl Ownership {
    pub fn new(store: &Arc<Store>) -> Self {
        let run = Run {
            node: store.node(),
            id: rand::random(),
        };
        Self {
            store: Arc::clone(store),
            began: Instant::now(),
            state: Mutex::new(State {
                steward: Steward::new(run),
                heirs: None,
                is_current: false,
                rested_at: None,
            }),
            changed: Condvar::new(),
            interpreter: OnceLock::new(),
            checking: Mutex::new(()),
        }
    }

    pub fn start(&self, interpreter: Arc<dyn Interpreter>) {
        let is_first = self.interpreter.set(interpreter).is_ok();
        assert!(is_first, "a node starts once");
    }

    pub fn owner(&self) -> Result<Option<NodeId>> {
        let state = &mut self.state.lock();
        self.consult(state, &self.store.snapshot(), |_, view| {
            view.chain.owner(view.heirs)
        })
    }

    /// A share in the right, if the node has it now.
    pub fn try_enter(&self) -> Result<Option<Ticket>> {
        let state = &mut self.state.lock();
        let entered = self.consult(state, &self.store.snapshot(), Steward::enter)?;
        Ok(entered.ok())
    }

    /// Waits for a share in the right, and fails with 55P03 if that takes too long.
    pub fn enter(&self, interrupt: &Interrupt) -> Result<Ticket> {
        self.wait_to_enter(PATIENCE, interrupt)?
            .map_err(|obstacle| self.explain(obstacle))
    }

    pub fn leave(&self, ticket: Ticket) {
        let state = &mut self.state.lock();
        state.steward.leave(ticket);
        self.pass_on(state);
    }

    /// Makes this node the owner, and checks the schema.
    pub fn take(
        &self,
        interrupt: &Interrupt,
        record: Option<&siding_members::Rider>,
    ) -> Result<()> {
        let ticket = self.wait_to_enter(PATIENCE_BEFORE_FORCE, interrupt)?;
        if let Err(obstacle) = ticket {
            let reason = &self.explain(obstacle).message;
            tracing::info!(reason, "taking the schema by force");
        }
        let outcome = self.write_taking(ticket.ok(), interrupt, record);
        if let Ok(ticket) = ticket {
            self.leave(ticket);
        }
        outcome.and_then(|()| self.tend())
    }

    fn write_taking(
        &self,
        ticket: Option<Ticket>,
        interrupt: &Interrupt,
        record: Option<&siding_members::Rider>,
    ) -> Result<()> {
        let lineage = Lineage::of(&self.store).map_err(from_members)?;
        let state = &mut self.between_commits(interrupt)?;
        let snapshot = self.store.snapshot();
        let link = self.consult(state, &snapshot, |steward, view| steward.take(view, ticket))?;
        let mut draft = self.draft(vec![link], &snapshot)?;
        draft.put_local(TAKEN_BY_COPY, &lineage.id.to_be_bytes());
        if let Some((key, value)) = record {
            draft.put_local(key, value);
        }
        self.store.commit(draft).map(drop).map_err(from_store)
    }

    /// Adds the link to the draft of a transaction that has a ticket. `schema_after` tells what the transaction makes
    /// of a catalog. No other link is written until the result is dropped, which must be after the commit.
    pub fn begin_commit(
        &self,
        ticket: Ticket,
        schema_after: impl FnOnce(&Catalog) -> Digest,
        draft: &mut WriteSet,
        interrupt: &Interrupt,
    ) -> Result<Committing<'_>> {
        let mut state = self.between_commits(interrupt)?;
        let snapshot = self.store.snapshot();
        let schema = schema_after(catalog_of(&snapshot));
        let link = self.consult(&mut state, &snapshot, |steward, view| {
            steward.begin_commit(view, ticket, schema)
        })?;
        drop(state);
        let link = link.ok_or_else(schema_moved)?;
        let committing = Committing(self);
        records::write(vec![link], &snapshot, draft)?;
        Ok(committing)
    }

    /// Answers requests, returns a right that nothing uses, and checks a forked schema. To be called after each merge,
    /// and soon after any other change of the store.
    pub fn tend(&self) -> Result<()> {
        let is_full_depot = *self.store.snapshot().holdings() == ScopeSet::Everything;
        // A node that is catching up does not yet know all that it has done.
        let Some(interpreter) = self.interpreter.get().filter(|_| is_full_depot) else {
            return Ok(());
        };
        if self.is_at_rest()? || !interpreter.is_ready() {
            return Ok(());
        }
        let checked = self.check_fork(&**interpreter);
        let outcome = self.step(&mut self.state.lock());
        self.changed.notify_all();
        checked.and(outcome)
    }

    /// Whether [`Self::tend`] has left a fork to be checked here, as when a client's lock was in the way.
    pub fn owes_check(&self) -> Result<bool> {
        if self.is_at_rest()? {
            return Ok(false);
        }
        let state = &mut self.state.lock();
        self.consult(state, &self.store.snapshot(), |steward, view| {
            steward.owes_check(view)
        })
    }

    /// The ticket for the check after a fork, if one is due.
    pub fn enter_to_check(&self) -> Result<Option<Ticket>> {
        let state = &mut self.state.lock();
        self.consult(state, &self.store.snapshot(), Steward::enter_to_check)
    }

    fn check_fork(&self, interpreter: &dyn Interpreter) -> Result<()> {
        let _checking = self.checking.lock();
        while self.owes_check()? {
            let checked = catalog_of(&self.store.snapshot()).digest();
            match interpreter.check_schema() {
                // More has been merged meanwhile.
                Err(_) if catalog_of(&self.store.snapshot()).digest() != checked => {}
                // It stays owed, and the background thread comes back to it.
                Err(error) if is_passing(&error) => break,
                outcome => return outcome.inspect(|()| tracing::info!("checked the schema")),
            }
        }
        Ok(())
    }

    fn is_at_rest(&self) -> Result<bool> {
        let state = &mut *self.state.lock();
        let snapshot = self.store.snapshot();
        let is_unchanged = |since| {
            let mut merged = snapshot.merged_since(since);
            !merged.any(|table| table == SCHEMA_LINKS || table == DEFINITIONS)
        };
        let is_at_rest = state.rested_at.is_some_and(is_unchanged) || {
            let schema = catalog_of(&snapshot).digest();
            state.steward.is_at_rest(&records::read(&snapshot)?, schema)
        };
        state.rested_at = is_at_rest.then_some(snapshot.sequence());
        Ok(is_at_rest)
    }

    fn wait_to_enter(
        &self,
        patience: Duration,
        interrupt: &Interrupt,
    ) -> Result<Result<Ticket, Obstacle>> {
        let patience = interrupt.lock_timeout().unwrap_or(patience).min(patience);
        let deadline = Instant::now() + patience;
        let mut state = self.state.lock();
        state.steward.start_waiting(self.began.elapsed());
        let mut wait = || loop {
            interrupt.check()?;
            let entered = self.consult(&mut state, &self.store.snapshot(), Steward::enter)?;
            if entered.is_ok() || Instant::now() >= deadline {
                return Ok(entered);
            }
            self.step(&mut state)?;
            let until = deadline.min(Instant::now() + CANCEL_INTERVAL);
            self.changed.wait_until(&mut state, until);
        };
        let outcome = wait();
        state.steward.stop_waiting();
        self.pass_on(&mut state);
        outcome
    }

    fn between_commits(&self, interrupt: &Interrupt) -> Result<MutexGuard<'_, State>> {
        let mut state = self.state.lock();
        while state.steward.is_committing() {
            interrupt.check()?;
            let began = Instant::now();
            self.changed.wait_for(&mut state, CANCEL_INTERVAL);
            *interrupt.waited.lock() += began.elapsed();
        }
        Ok(state)
    }

    /// A [step](Self::step) whose failure is not the caller's. The next change of the store brings another try.
    fn pass_on(&self, state: &mut State) {
        if let Err(error) = self.step(state) {
            tracing::warn!(%error, hint = "it is tried again after the next write", "could not pass on the right to change the schema");
        }
    }

    fn step(&self, state: &mut State) -> Result<()> {
        let snapshot = self.store.snapshot();
        let writes = self.consult(state, &snapshot, Steward::tend)?;
        let draft = self.draft(writes, &snapshot)?;
        self.store.commit(draft).map(drop).map_err(from_store)
    }

    fn draft(&self, writes: Vec<Write>, snapshot: &Snapshot) -> Result<WriteSet> {
        let mut draft = self.store.draft(snapshot);
        draft.skip_gate();
        records::write(writes, snapshot, &mut draft)?;
        Ok(draft)
    }

    /// Has the steward decide by `snapshot`, which must have been taken with `state` locked.
    fn consult<T>(
        &self,
        state: &mut State,
        snapshot: &Snapshot,
        decide: impl FnOnce(&mut Steward, &View) -> T,
    ) -> Result<T> {
        state.rested_at = None;
        let roster = Roster::new(snapshot);
        let heirs = match state.heirs.take() {
            Some((found_at, heirs)) if !roster.has_changed_since(found_at) => heirs,
            _ if roster.size() == 0 => Heirs::alone(self.store.node()),
            _ => roster.heirs().map_err(from_members)?,
        };
        let (_, heirs) = state.heirs.insert((snapshot.sequence(), heirs));
        let has_other_depot = heirs.depots().any(|it| it != self.store.node());
        if has_other_depot && !state.is_current {
            let lineage = Lineage::of(&self.store).map_err(from_members)?;
            let taken_by = snapshot.local(TAKEN_BY_COPY).map_err(from_store)?;
            state.is_current =
                !lineage.may_lack_work || taken_by.is_some_and(|it| it == lineage.id.to_be_bytes());
        }
        let chain: Chain = records::read(snapshot)?;
        let mut too_old = Vec::new();
        for request in chain.requests.values() {
            if roster.is_too_old(request.node).map_err(from_members)? {
                too_old.push(request.node);
            }
        }
        let view = View {
            chain: &chain,
            too_old: &too_old,
            schema: catalog_of(snapshot).digest(),
            heirs,
            may_be_behind: has_other_depot && !state.is_current,
            now: self.began.elapsed(),
            micros: system_clock(),
        };
        Ok(decide(&mut state.steward, &view))
    }

    fn explain(&self, obstacle: Obstacle) -> Error {
        let roster = Roster::new(&self.store.snapshot());
        let name = |node: NodeId| roster.name(node).unwrap_or_else(|_| node.to_string());
        let by_force = "Try again. If that depot will be away for long, SELECT siding.take_schema() makes this one the owner.";
        let (reason, hint) = match obstacle {
            Obstacle::Owner(Some(owner)) => (
                format!("its owner, \"{}\", is out of reach or is changing it", name(owner)),
                by_force,
            ),
            Obstacle::Borrower(borrower) => (
                format!("\"{}\" has borrowed it, and has not returned it", name(borrower)),
                by_force,
            ),
            Obstacle::MayBeBehind => (
                "this depot runs on a copy of its folder, and has yet to sync with another full depot".to_owned(),
                by_force,
            ),
            Obstacle::Owner(None) => (
                "the fleet has no full depot in good standing".to_owned(),
                "Start this node with a new invite in --join.",
            ),
            Obstacle::Fork | Obstacle::Leaving => (
                "another change of the schema has yet to finish on this depot".to_owned(),
                "End the transactions that have been open here for long, and try again.",
            ),
        };
        error!(
            LOCK_NOT_AVAILABLE,
            "could not obtain the right to change the schema: {reason}"
        )
        .with_hint(hint)
    }
}

/// Whether a transaction that failed so may succeed if it is run again.
pub(crate) fn is_passing(error: &Error) -> bool {
    [
        SqlState::LOCK_NOT_AVAILABLE,
        SqlState::DEADLOCK_DETECTED,
        SqlState::SERIALIZATION_FAILURE,
    ]
    .contains(&error.state)
}

/// See [`Ownership::begin_commit`].
pub(crate) struct Committing<'a>(&'a Ownership);

impl Drop for Committing<'_> {
    fn drop(&mut self) {
        self.0.state.lock().steward.end_commit();
        self.0.changed.notify_all();
    }
}
