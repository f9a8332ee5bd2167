//! A transaction's calls of `nextval` and `setval`. As in PostgreSQL, rolling back undoes only a RESTART.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::Arc;

use siding_values::{Result, Value, bail};

use super::Transaction;
use crate::errors::vanished;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Oid, Sequence, TEMPORARY_SCHEMA, Table};
use crate::schema::keys::KeyRange;
use crate::sequences::{Batch, Columns, EarlierCounts, Keys, Position, Restart, Subject, index_on};

impl Transaction {
    /// `nextval`.
    pub fn next_value(&self, sequence: Oid) -> Result<i64> {
        let value = self.with_sequence(sequence, Position::advance, |subject| {
            let restart = self.restart_of(sequence);
            let rows = || self.overlay(subject.store.snapshot());
            let mut batch = self
                .state
                .lock()
                .batches
                .remove(&sequence)
                .unwrap_or_default();
            let (value, warning) =
                self.database()
                    .sequences
                    .next(subject, restart.as_ref(), &rows, &mut batch)?;
            self.state.lock().batches.insert(sequence, batch);
            self.note_use(sequence, warning);
            Ok(value)
        })?;
        let mut connection = self.connection.0.state.lock();
        connection.current_values.insert(sequence, value);
        connection.last_sequence = Some(sequence);
        Ok(value)
    }

    /// Runs a statement that will call `nextval` so often for each of these sequences, and must get the values in order.
    pub fn with_ordered_values<T>(
        &self,
        counts: BTreeMap<Oid, usize>,
        run: impl FnOnce() -> T,
    ) -> T {
        let batches = counts
            .into_iter()
            .map(|(sequence, count)| (sequence, Batch::of(count)));
        let outer = std::mem::replace(&mut self.state.lock().batches, batches.collect());
        let outcome = run();
        self.state.lock().batches = outer;
        outcome
    }

    /// RESTART. Other transactions see it once it is committed. A temporary sequence is restarted for good.
    pub fn restart_sequence(&self, sequence: Oid, value: i64) -> Result<()> {
        self.connection.0.check_memory()?;
        let position = Position {
            last: value,
            is_called: false,
        };
        self.set_position(sequence, position, true)
    }

    /// `setval`.
    pub fn set_value(&self, sequence: Oid, value: i64, is_called: bool) -> Result<()> {
        self.require_use_of(sequence)?;
        let position = Position {
            last: value,
            is_called,
        };
        // As in PostgreSQL, it is rolled back with a RESTART that came before it.
        self.set_position(sequence, position, self.restart_of(sequence).is_some())?;
        if is_called {
            let mut connection = self.connection.0.state.lock();
            connection.current_values.insert(sequence, value);
        }
        Ok(())
    }

    /// Fails if the sequence fills only tables that this node may not write.
    fn require_use_of(&self, sequence: Oid) -> Result<()> {
        if self.holds_everything() {
            return Ok(());
        }
        let catalog = self.catalog();
        let tables = Columns::of(&catalog).filled_by(sequence).into_iter();
        let verdicts = tables.map(|(table, _)| self.require_writable(&catalog, table));
        verdicts.reduce(Result::or).unwrap_or(Ok(()))
    }

    fn set_position(&self, oid: Oid, position: Position, is_restart: bool) -> Result<()> {
        let catalog = self.catalog();
        let sequence = catalog.sequence(oid).ok_or_else(|| vanished(oid))?;
        let (value, minimum, maximum) = (position.last, sequence.minimum, sequence.maximum);
        if !(minimum..=maximum).contains(&value) {
            bail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{}\" ({minimum}..{maximum})",
                sequence.name
            );
        }
        let set_temporary = |temporary: &mut Position, _: &Sequence| {
            *temporary = position;
            Ok(())
        };
        self.with_sequence(oid, set_temporary, |subject| {
            let keys = self.keys_of(subject);
            let sequences = &self.database().sequences;
            let mut warning = None;
            if is_restart {
                let restart = sequences.restart(subject, position, &keys)?;
                let tick = self.connection.0.take_tick(0);
                self.state.lock().restarts.push((tick, oid, restart));
            } else {
                warning = sequences.set(subject, position, &keys)?;
            }
            self.note_use(oid, warning);
            Ok(())
        })
    }

    fn keys_of<'a>(&self, subject: Subject<'a>) -> ColumnKeys<'a> {
        ColumnKeys {
            snapshot: self.latest(),
            columns: Columns::of(subject.catalog).filled_by(subject.sequence.oid),
            is_ascending: subject.sequence.increment > 0,
        }
    }

    /// Has each sequence go on from where 0.1.0 left it.
    pub(crate) fn take_over_sequences(&self, earlier: EarlierCounts) -> Result<()> {
        let (database, catalog) = (self.database(), self.catalog());
        for sequence in catalog.sequences() {
            let subject = Subject {
                store: database.store(),
                catalog: &catalog,
                sequence,
            };
            let keys = self.keys_of(subject);
            database.sequences.take_over(subject, &earlier, &keys)?;
        }
        earlier.remove(database.store())
    }

    /// A sequence's `last_value` and `is_called`, on this node.
    pub fn sequence_position(&self, sequence: Oid) -> Result<(i64, bool)> {
        let of_temporary = |position: &mut Position, _: &Sequence| Ok(*position);
        let position = self.with_sequence(sequence, of_temporary, |subject| {
            let restart = self.restart_of(sequence);
            let is_used = self.connection.current_value(Some(sequence)).is_some();
            let sequences = &self.database().sequences;
            sequences.position(subject, restart.as_ref(), is_used)
        })?;
        Ok((position.last, position.is_called))
    }

    pub(super) fn start_sequence(&self, sequence: Oid) -> Result<()> {
        self.with_sequence(
            sequence,
            |_, _| Ok(()),
            |subject| self.database().sequences.start_afresh(subject),
        )
    }

    fn restart_of(&self, sequence: Oid) -> Option<Restart> {
        let state = self.state.lock();
        let latest = state.restarts.iter().rfind(|(_, oid, _)| *oid == sequence);
        latest.map(|(_, _, restart)| restart.clone())
    }

    fn with_sequence<T>(
        &self,
        oid: Oid,
        temporary: impl FnOnce(&mut Position, &Sequence) -> Result<T>,
        shared: impl FnOnce(Subject) -> Result<T>,
    ) -> Result<T> {
        let catalog = self.catalog();
        let sequence = catalog.sequence(oid).ok_or_else(|| vanished(oid))?;
        if sequence.schema != TEMPORARY_SCHEMA {
            return shared(Subject {
                store: self.database().store(),
                catalog: &catalog,
                sequence,
            });
        }
        let mut connection = self.connection.0.state.lock();
        let position = connection.temporary_sequences.entry(oid);
        temporary(position.or_insert(Position::start_of(sequence)), sequence)
    }

    fn note_use(&self, sequence: Oid, warning: Option<String>) {
        let mut state = self.state.lock();
        state.sequences.insert(sequence);
        state.warnings.extend(warning);
    }
}

/// The keys in some columns, each given by its table and its position.
struct ColumnKeys<'a> {
    snapshot: Snapshot,
    columns: Vec<(&'a Arc<Table>, usize)>,
    /// Whether the furthest key is the greatest.
    is_ascending: bool,
}

impl Keys for ColumnKeys<'_> {
    fn furthest(&self, limit: i64, accept: &dyn Fn(i64) -> bool) -> Result<Option<i64>> {
        let is_beyond = |key: i64, other: i64| match self.is_ascending {
            true => key > other,
            false => key < other,
        };
        let (least, greatest) = match self.is_ascending {
            true => (i64::MIN, limit),
            false => (limit, i64::MAX),
        };
        let range = KeyRange {
            lower: Bound::Included(Value::Int(least)),
            upper: Bound::Included(Value::Int(greatest)),
            ..KeyRange::equal(Vec::new())
        };
        let mut furthest = None;
        for &(table, position) in &self.columns {
            let index = index_on(table, position);
            let mut scan = match index {
                Some(index) => {
                    let is_backward = self.is_ascending != index.keys[0].descending;
                    self.snapshot
                        .scan_index(table, index.oid, &range, is_backward, &[position])?
                }
                None => self.snapshot.scan(table, &[position])?,
            };
            let mut row = table.empty_row();
            while scan.next(&mut row)?.is_some() {
                let Some(key) = row[position].as_int().filter(|key| !is_beyond(*key, limit)) else {
                    continue;
                };
                let is_further = furthest.is_none_or(|known| is_beyond(key, known));
                if is_further && !accept(key) {
                    continue;
                }
                if is_further {
                    furthest = Some(key);
                }
                // An index gives the furthest keys first.
                if index.is_some() {
                    break;
                }
            }
        }
        Ok(furthest)
    }
}
