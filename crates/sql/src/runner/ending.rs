//! Savepoints, commit and rollback, which take the settings, cursors and effects along with the tables.

use std::collections::BTreeMap;
use std::rc::Rc;

use siding_syntax::ast::OnCommit;
use siding_tables::Oid;
use siding_values::{Result, SqlState, bail};

use super::Runner;
use crate::logins::Layer;
use crate::memory::Budget;
use crate::settings::{Modes, Values};

/// A point in a transaction to roll back to.
pub struct Mark {
    savepoint: siding_tables::Savepoint,
    values: Rc<Values>,
    lasting_values: Rc<Values>,
    modes: Modes,
    effects: usize,
    first_portal: u64,
    _memory: Option<Budget>,
}

impl Runner {
    pub fn mark(&self) -> Mark {
        Mark {
            savepoint: self.transaction.savepoint(),
            values: self.values(),
            lasting_values: Rc::clone(&self.lasting_values.borrow()),
            modes: self.modes(),
            effects: self.effects.borrow().len(),
            first_portal: self.session.portals_opened.get(),
            _memory: None,
        }
    }

    /// The same for SAVEPOINT, of which there can be any number.
    pub fn counted_mark(&self) -> Result<Mark> {
        Ok(Mark {
            _memory: Some(Budget::of(self, 2 * size_of::<Mark>())?),
            ..self.mark()
        })
    }

    /// RELEASE. All that was done since the mark stays, except that READ ONLY ends with the savepoint that it was set in.
    pub fn release(&self, mark: &Mark) {
        self.modes.set(Modes {
            read_only: mark.modes.read_only,
            ..self.modes()
        });
    }

    pub fn withdraw_attempts_since(&self, mark: &Mark) {
        self.transaction.withdraw_attempts_since(&mark.savepoint);
    }

    pub fn roll_back_to(&self, mark: &Mark) {
        self.close_portals_since(mark.first_portal);
        self.undo_effects_since(mark.effects);
        self.transaction.roll_back_to(&mark.savepoint);
        self.put_in_force(Rc::clone(&mark.values));
        self.lasting_values.replace(Rc::clone(&mark.lasting_values));
        self.modes.set(mark.modes);
    }

    fn close_portals_since(&self, first: u64) {
        self.session
            .portals
            .borrow_mut()
            .retain(|_, portal| portal.number < first || portal.is_pinned.get());
    }

    /// Returns once the transaction is durable.
    pub fn commit(self) -> Result<()> {
        // The last statement's time-out, or a cancel request that came too late for it, is not the commit's.
        self.session.connection.interrupt().forget();
        self.session
            .connection
            .interrupt()
            .set_limits(None, self.values().lock_timeout);
        (self.commit_in_place()).map_err(|error| self.without_hidden_values(error))
    }

    /// Whether only procedures and DO blocks are running, in a transaction that is theirs alone.
    pub fn may_end_within(&self) -> bool {
        !self.in_block.get() && !self.is_atomic.get()
    }

    /// COMMIT or ROLLBACK in PL/pgSQL. The runner goes on as the next transaction.
    pub fn end_within(&self, commit: bool, chain: bool) -> Result<()> {
        if !self.may_end_within() {
            bail!(
                INVALID_TRANSACTION_TERMINATION,
                "invalid transaction termination"
            );
        } else if commit {
            self.commit_in_place()?;
        } else {
            self.hold_pinned_cursors()?;
        }
        self.undo();
        let values = Rc::clone(&self.session.values.borrow());
        self.modes.set(if chain {
            self.modes()
        } else {
            values.default_modes
        });
        self.transaction.begin_again(self.modes().isolation());
        self.lasting_values.replace(Rc::clone(&values));
        self.put_in_force(values);
        self.current_snapshot.take();
        self.has_queried.set(false);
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
        loop {
            self.fire_postponed(true)?;
            // The rest of a held cursor's query may write, and so set off more deferred triggers.
            self.hold_cursors()?;
            if self.postponed().is_empty() {
                break;
            }
        }
        self.relay_warnings();
        let on_commit = self.clear_temporary_tables()?;
        self.require_lasting_dependencies()?;
        self.choose_priority()?;
        self.current_snapshot.take();
        let events = self.stage_events();
        let _notifying = self.take_turn_to_notify()?;
        let logins = &self.engine().logins;
        let end_sessions = |dropped| self.engine().end_sessions(|role| role == dropped);
        let mut changes = self.changes_of_rights();
        changes.retain(|it| Layer::of(&it.fact) != Layer::Session);
        let outcome = match logins.commit(&self.transaction, changes, end_sessions) {
            // Strict mode's peers have not confirmed it, but it is committed.
            Err(error) if error.state == SqlState::TRANSACTION_RESOLUTION_UNKNOWN => Err(error),
            outcome => Ok(outcome?),
        };
        self.relay_warnings();
        self.first_portal.set(u64::MAX);
        let (session, values) = (&self.session, Rc::clone(&self.lasting_values.borrow()));
        session.secrets.borrow_mut().forget_empty_settings(&values);
        session.values.replace(values);
        session.on_commit.replace(on_commit);
        self.apply_effects();
        if !events.is_empty() {
            self.engine().network.note_stored_events(&events);
        }
        outcome
    }

    /// Gives the actions of the tables that the transaction has not dropped. If the commit fails, the others come back.
    fn clear_temporary_tables(&self) -> Result<BTreeMap<Oid, OnCommit>> {
        let mut tables = self.session.on_commit.borrow().clone();
        tables.retain(|table, _| self.catalog().table(*table).is_some());
        let keeps_rows = |table| tables.get(&table) != Some(&OnCommit::DeleteRows);
        tables
            .iter()
            .try_for_each(|(&table, action)| match action {
                OnCommit::PreserveRows => Ok(()),
                OnCommit::DeleteRows
                    if self
                        .catalog()
                        .references_to(table)
                        .iter()
                        .any(|key| keeps_rows(key.table)) =>
                {
                    bail!(
                        FEATURE_NOT_SUPPORTED,
                        "unsupported ON COMMIT and foreign key combination"
                    )
                }
                OnCommit::DeleteRows => self.transaction.truncate(table),
                OnCommit::Drop => self.drop_quietly(vec![table]),
            })?;
        Ok(tables)
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.undo();
        self.session.large_values.borrow_mut().sweep();
    }
}
