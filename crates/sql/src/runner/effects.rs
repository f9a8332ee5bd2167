//! What a transaction does outside the tables.
//!
//! Each such [`Effect`] goes on one list, so a savepoint need only note its length, and a rollback cuts it back.

use std::collections::HashSet;
use std::rc::Rc;
use std::time::Instant;

use parking_lot::MutexGuard;
use siding_tables::Oid;
use siding_tables::catalog::TEMPORARY_SCHEMA;
use siding_values::{Result, Value};

use super::Runner;
use crate::Notification;
use crate::logins::Change;
use crate::memory::Budget;
use crate::procedural::Postponed;

/// About what it takes to listen on a channel.
const CHANNEL_BYTES: usize = 128;

/// Something that happens outside the tables, if and when the transaction commits.
pub enum Effect {
    Notify(Notification),
    Listen(String),
    /// With no channel, all of them.
    Unlisten(Option<String>),
    /// An entry of `siding.events`.
    Event(Box<siding_net::Event>),
    /// Something has been stated about a role or a privilege.
    Right(Box<Change>),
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

impl Runner {
    pub fn defer(&self, effect: Effect) {
        self.effects.borrow_mut().push(effect);
    }

    /// As [`Self::defer`], for an effect that holds these values and of which there can be any number.
    pub fn defer_holding(&self, effect: Effect, values: &[Value]) -> Result<()> {
        self.effects_memory
            .borrow_mut()
            .get_or_insert_with(|| Budget::new(self))
            .spend(values)?;
        self.defer(effect);
        Ok(())
    }

    /// LISTEN.
    pub fn listen(&self, channel: &str) -> Result<()> {
        let mut memory = self.session.channels_memory.borrow_mut();
        let channels = self.session.activity.channels.lock().len();
        memory
            .get_or_insert_with(|| Budget::new(self))
            .resize(channels * CHANNEL_BYTES)?;
        self.defer_holding(Effect::Listen(channel.to_owned()), &[Value::text(channel)])
    }

    /// UNLISTEN, of all channels if none is named.
    pub fn unlisten(&self, channel: Option<&str>) -> Result<()> {
        if channel.is_none() {
            self.session.channels_memory.take();
        }
        let effect = Effect::Unlisten(channel.map(str::to_owned));
        self.defer_holding(effect, &[Value::text(channel.unwrap_or_default())])
    }

    /// What this transaction has stated about roles and privileges, in order.
    pub fn changes_of_rights(&self) -> Vec<Change> {
        let change = |effect: &Effect| match effect {
            Effect::Right(change) => Some(Change::clone(change)),
            _ => None,
        };
        self.effects.borrow().iter().filter_map(change).collect()
    }

    /// Runs `statement`, and tells whether it has stated anything about a role or a privilege.
    pub fn noting_rights<T>(&self, statement: impl FnOnce() -> T) -> (T, bool) {
        let earlier = self.effects.borrow().len();
        let outcome = statement();
        let effects = self.effects.borrow();
        let mut added = effects.iter().skip(earlier);
        (outcome, added.any(|it| matches!(it, Effect::Right(_))))
    }

    /// Has the commit store this transaction's events, and returns them.
    pub(super) fn stage_events(&self) -> Vec<siding_net::Event> {
        let mut events = Vec::new();
        for effect in self.effects.borrow().iter() {
            if let Effect::Event(event) = effect {
                let (key, value) = event.to_record();
                self.transaction.put_local(&key, value);
                events.push(siding_net::Event::clone(event));
            }
        }
        events
    }

    /// The constraint triggers that were postponed and have not fired, in order.
    pub fn postponed(&self) -> Vec<Rc<Postponed>> {
        let waiting = |effect: &Effect| match effect {
            Effect::Postponed(postponed) if !postponed.has_fired.get() => {
                Some(Rc::clone(postponed))
            }
            _ => None,
        };
        self.effects.borrow().iter().filter_map(waiting).collect()
    }

    /// RESTART, which unlike `setval` is undone by a rollback.
    pub fn restart_sequence(&self, sequence: Oid, value: i64) -> Result<()> {
        if self
            .catalog()
            .sequence(sequence)
            .is_some_and(|sequence| sequence.schema == TEMPORARY_SCHEMA)
        {
            let (last_value, is_called) = self.transaction.sequence_position(sequence)?;
            self.defer(Effect::Restarted {
                sequence,
                last_value,
                is_called,
            });
        }
        self.transaction.restart_sequence(sequence, value)
    }

    pub(super) fn undo_effects_since(&self, first: usize) {
        for effect in self.effects.borrow_mut().drain(first..).rev() {
            if let Effect::Fired(postponed) = effect {
                postponed.has_fired.set(false);
            } else if let Effect::Right(_) = effect {
                self.session.access.forget_view();
            } else if let Effect::Restarted {
                sequence,
                last_value,
                is_called,
            } = effect
                && self.catalog().sequence(sequence).is_some()
                && let Err(error) = self.transaction.set_value(sequence, last_value, is_called)
            {
                self.warn(
                    error.with_hint("The sequence stays restarted. Use setval to put it back."),
                );
            }
        }
    }

    /// Transactions that notify commit one at a time, as in PostgreSQL, so that listeners hear them in that order.
    pub(super) fn take_turn_to_notify(&self) -> Result<Option<MutexGuard<'_, ()>>> {
        let notifies = self
            .effects
            .borrow()
            .iter()
            .any(|effect| matches!(effect, Effect::Notify(_)));
        if !notifies {
            return Ok(None);
        }
        // Before the turn is taken, since a deferred check may wait for a transaction that wants it.
        self.transaction.run_deferred_checks()?;
        let start = Instant::now();
        let turn = self.engine().notifying.lock();
        // It counts towards a strict commit's time-out.
        self.transaction.note_wait(start.elapsed());
        Ok(Some(turn))
    }

    pub(super) fn apply_effects(&self) {
        let channels = &self.session.activity.channels;
        for effect in self.effects.borrow().iter() {
            match effect {
                Effect::Listen(channel) => _ = channels.lock().insert(channel.clone()),
                Effect::Unlisten(Some(channel)) => _ = channels.lock().remove(channel),
                Effect::Unlisten(None) => channels.lock().clear(),
                _ => {}
            }
        }
        self.send_notifications();
        let catalog = || self.session.connection.catalog();
        self.session.access.keep(self.changes_of_rights(), catalog);
        self.effects.take();
    }

    fn send_notifications(&self) {
        let (effects, mut seen) = (self.effects.borrow(), HashSet::new());
        let mut notifications = Vec::new();
        for effect in effects.iter() {
            if let Effect::Notify(sent) = effect
                && seen.insert(sent)
            {
                notifications.push(sent.clone());
            }
        }
        if !notifications.is_empty() {
            self.engine().notify(&notifications);
        }
    }
}
