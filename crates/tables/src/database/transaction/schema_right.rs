//! How a transaction comes by the fleet's [right to change the schema](crate::ownership).
//!
//! DDL that changes nothing needs no right, so that an application which makes sure of its tables can start offline.
//! Only running a statement shows whether it does. So it runs until its first change, and if the node lacks the right,
//! it is undone, waits with none of its locks, and runs again on the schema that came with the right.
//! It is also run again if it fails before that change, because another depot's has arrived under it.

use siding_store::WriteSet;
use siding_values::{Result, SqlState};

use super::Transaction;
use super::merges::has_merged;
use crate::errors::schema_moved;
use crate::ownership::casualties::{self, Casualty};
use crate::ownership::{Committing, Ticket};
use crate::schema::catalog::Catalog;
use crate::schema::catalog::identity::is_temporary;
use crate::schema::catalog::stored::DEFINITIONS;

#[derive(Default)]
pub(super) struct SchemaRight {
    ticket: Option<Ticket>,
    /// The innermost statement that can be run again.
    trial: Option<Trial>,
    casualties: Vec<Casualty>,
}

impl SchemaRight {
    /// The check after a fork commits a link even if it has changed nothing.
    pub fn is_for_check(&self) -> bool {
        self.ticket.is_some_and(Ticket::is_for_check)
    }
}

#[derive(Clone, Copy)]
struct Trial {
    /// The store's sequence number when the statement began.
    began_at: u64,
    was_stopped: bool,
}

impl Transaction {
    /// Obtains the right to change the schema, until the transaction ends. The node then has all that earlier holders
    /// have committed. Fails with 42501 on a node that may not have it, and with 55P03 if it does not come in time.
    ///
    /// Call it before taking locks, since it may wait for another depot.
    pub fn hold_schema(&self) -> Result<()> {
        self.database().require_schema_rights()?;
        if !self.holds_schema() {
            let ticket = self
                .database()
                .ownership
                .enter(self.connection.interrupt())?;
            self.state.lock().schema_right.ticket = Some(ticket);
            self.catch_up_with_merges();
        }
        Ok(())
    }

    /// The same if the node has the right now. It waits for nothing.
    pub(crate) fn try_hold_schema(&self) -> Result<bool> {
        let ticket = self.database().ownership.try_enter()?;
        self.state.lock().schema_right.ticket = ticket;
        Ok(ticket.is_some())
    }

    /// Runs a statement that may change the schema, and obtains the right if it does. It may be run more than once.
    pub fn changing_schema<T>(&self, mut statement: impl FnMut() -> Result<T>) -> Result<T> {
        if self.holds_schema() {
            return statement();
        }
        let savepoint = self.savepoint();
        let first_uses = self.reader.first_uses.lock().clone();
        loop {
            let began_at = self.database().store().snapshot().sequence();
            let trial = Trial {
                began_at,
                was_stopped: false,
            };
            let outer = self.state.lock().schema_right.trial.replace(trial);
            let outcome = statement();
            let trial = std::mem::replace(&mut self.state.lock().schema_right.trial, outer);
            let was_stopped = trial.is_some_and(|it| it.was_stopped);
            let was_overtaken = || {
                let error = outcome.as_ref().err();
                error.is_some_and(|it| it.state == SqlState::SERIALIZATION_FAILURE)
                    && !self.holds_schema()
                    && self.has_schema_moved(began_at)
            };
            if !was_stopped && !was_overtaken() {
                return outcome;
            }
            self.roll_back_to(&savepoint);
            // Nobody has seen what this run read, so the next need not find it unchanged.
            *self.reader.first_uses.lock() = first_uses.clone();
            if was_stopped {
                self.hold_schema()?;
                return statement();
            }
        }
    }

    fn has_schema_moved(&self, since: u64) -> bool {
        has_merged(&self.database().store().snapshot(), since, DEFINITIONS)
    }

    /// Makes this the transaction that checks the schema after a fork. False if no check is due.
    pub fn hold_schema_to_check(&self) -> Result<bool> {
        assert!(
            !self.holds_schema(),
            "the check is a transaction of its own"
        );
        let ticket = self.database().ownership.enter_to_check()?;
        self.state.lock().schema_right.ticket = ticket;
        Ok(ticket.is_some())
    }

    /// Whether a function got its name, or a view its query, from a release before 0.4.0. Since then, each writer of
    /// definitions leaves a link.
    pub fn predates_links(&self, oid: crate::schema::catalog::Oid) -> Result<bool> {
        use crate::schema::catalog::stored::{cells_for, key};
        let Some(cell) = self.catalog().cell_of_unknown_release(oid) else {
            return Ok(false);
        };
        let stored = self.stored();
        let definition = stored
            .document(key(oid))
            .map_err(crate::errors::from_store)?;
        let Some(writer) = cells_for(&definition, cell)
            .next()
            .map(|it| it.version.author)
        else {
            return Ok(false);
        };
        crate::ownership::records::has_link_of(&stored, writer).map(|it| !it)
    }

    /// Has the check's commit list these in `siding.conflicts`.
    pub fn list_casualties(&self, casualties: Vec<Casualty>) {
        self.state.lock().schema_right.casualties = casualties;
    }

    pub(super) fn holds_schema(&self) -> bool {
        self.state.lock().schema_right.ticket.is_some()
    }

    /// Comes before each change of a definition that is not temporary.
    pub(super) fn require_schema_right(&self) -> Result<()> {
        let database = self.database();
        database.require_schema_rights()?;
        if self.holds_schema() {
            return Ok(());
        }
        let Some(mut trial) = self.state.lock().schema_right.trial else {
            let began_at = database.store().snapshot().sequence();
            self.hold_schema()?;
            return if self.has_schema_moved(began_at) {
                Err(schema_moved())
            } else {
                Ok(())
            };
        };
        let ticket = database.ownership.try_enter()?;
        trial.was_stopped = ticket.is_none() || self.has_schema_moved(trial.began_at);
        let right = &mut self.state.lock().schema_right;
        (right.ticket, right.trial) = (ticket, Some(trial));
        if trial.was_stopped {
            return Err(schema_moved());
        }
        Ok(())
    }

    /// Adds the link to the draft, if the transaction has the right. The result must outlast the commit.
    pub(super) fn link_commit(&self, draft: &mut WriteSet) -> Result<Option<Committing<'_>>> {
        let state = self.state.lock();
        let Some(ticket) = state.schema_right.ticket else {
            return Ok(None);
        };
        let mut changes = state.definitions.clone();
        let dropped = state.schema_right.casualties.clone();
        drop(state);
        casualties::write(&dropped, &self.database().store().snapshot(), draft)?;
        changes.retain(|(_, oid, _)| !is_temporary(*oid));
        // All was rolled back to a savepoint, so the end of the transaction returns the right.
        if draft.scopes().is_empty() && !ticket.is_for_check() {
            return Ok(None);
        }
        // Like other upkeep, the check is promised to no client. A strict node must not hold a merge up to tell its peers.
        if ticket.is_for_check() {
            draft.skip_gate();
        }
        let schema_after =
            |catalog: &Catalog| catalog.digest_with(changes.iter().map(|it| (it.1, &it.2)));
        let (ownership, interrupt) = (&self.database().ownership, self.connection.interrupt());
        let committing = ownership.begin_commit(ticket, schema_after, draft, interrupt)?;
        draft.waited = *interrupt.waited.lock();
        Ok(Some(committing))
    }

    pub(super) fn release_schema(&self) {
        let ticket = self.state.lock().schema_right.ticket.take();
        if let Some(ticket) = ticket {
            self.database().ownership.leave(ticket);
        }
    }
}
