//! A transaction's calls of `nextval` and `setval`. As in PostgreSQL, rolling back undoes only a RESTART.

use siding_values::{Result, Value, bail};

use super::Transaction;
use crate::catalog::{Oid, Sequence, TEMPORARY_SCHEMA};
use crate::errors::vanished;
use crate::keys::KeyRange;
use crate::sequences::{Counter, Subject};

impl Transaction {
    /// `nextval`.
    pub fn next_value(&self, sequence: Oid) -> Result<i64> {
        let value = self.with_sequence(sequence, Counter::next_plain, |subject| {
            let (value, warning) = self.database().sequences.next(subject)?;
            self.note_use(sequence, warning);
            Ok(value)
        })?;
        let mut connection = self.connection.0.state.lock();
        connection.current_values.insert(sequence, value);
        connection.last_sequence = Some(sequence);
        Ok(value)
    }

    /// RESTART. Other transactions see it once it is committed. A temporary sequence is restarted for good.
    pub fn restart_sequence(&self, sequence: Oid, value: i64) -> Result<()> {
        self.with_sequence(
            sequence,
            |_, _| Ok(()),
            |subject| {
                let restart = (
                    self.connection.0.take_tick(),
                    sequence,
                    self.database().sequences.fork(subject)?,
                );
                self.state.lock().restarts.push(restart);
                Ok(())
            },
        )?;
        self.set_value(sequence, value, false)
    }

    /// `setval`.
    pub fn set_value(&self, sequence: Oid, value: i64, is_called: bool) -> Result<()> {
        let catalog = self.catalog();
        let Sequence {
            name,
            minimum,
            maximum,
            ..
        } = &**catalog
            .sequence(sequence)
            .ok_or_else(|| vanished(sequence))?;
        if !(*minimum..=*maximum).contains(&value) {
            bail!(
                NUMERIC_VALUE_OUT_OF_RANGE,
                "setval: value {value} is out of bounds for sequence \"{name}\" ({minimum}..{maximum})"
            );
        }
        let set_temporary = |counter: &mut Counter, _: &Sequence| {
            (counter.last, counter.is_called) = (value, is_called);
            Ok(())
        };
        self.with_sequence(sequence, set_temporary, |subject| {
            let warning = self.database().sequences.set(
                subject,
                value,
                is_called,
                self.furthest_in_use(subject)?,
            )?;
            self.note_use(sequence, warning);
            Ok(())
        })?;
        if is_called {
            self.connection
                .0
                .state
                .lock()
                .current_values
                .insert(sequence, value);
        }
        Ok(())
    }

    /// A sequence's `last_value` and `is_called`, on this node.
    pub fn sequence_position(&self, sequence: Oid) -> Result<(i64, bool)> {
        let of_temporary =
            |counter: &mut Counter, _: &Sequence| Ok((counter.last, counter.is_called));
        self.with_sequence(sequence, of_temporary, |subject| {
            self.database().sequences.position(subject)
        })
    }

    pub(super) fn start_sequence(&self, sequence: Oid) -> Result<()> {
        self.with_sequence(
            sequence,
            |_, _| Ok(()),
            |subject| self.database().sequences.start_afresh(subject),
        )
    }

    fn with_sequence<T>(
        &self,
        oid: Oid,
        temporary: impl FnOnce(&mut Counter, &Sequence) -> Result<T>,
        shared: impl FnOnce(Subject) -> Result<T>,
    ) -> Result<T> {
        let catalog = self.catalog();
        let sequence = catalog.sequence(oid).ok_or_else(|| vanished(oid))?;
        if sequence.schema != TEMPORARY_SCHEMA {
            let restart = self
                .state
                .lock()
                .restarts
                .iter()
                .rfind(|(_, of, _)| *of == oid)
                .map(|(.., it)| it.clone());
            let (store, restart) = (self.database().store(), restart.as_ref());
            return shared(Subject {
                store,
                catalog: &catalog,
                sequence,
                restart,
            });
        }
        let mut connection = self.connection.0.state.lock();
        temporary(
            connection
                .temporary_sequences
                .entry(oid)
                .or_insert_with(|| Counter::new(sequence)),
            sequence,
        )
    }

    fn note_use(&self, sequence: Oid, warning: Option<String>) {
        let mut state = self.state.lock();
        state.sequences.insert(sequence);
        state.warnings.extend(warning);
    }

    /// The furthest value in the column that owns a sequence. A dump of another fleet has values in the blocks of many
    /// slots, while its `setval` tells only of the node that was dumped.
    fn furthest_in_use(
        &self,
        Subject {
            catalog, sequence, ..
        }: Subject,
    ) -> Result<Option<i64>> {
        let table = sequence
            .owner
            .and_then(|owner| catalog.table(catalog.objects.live(owner)?.heading().parent));
        let Some((table, position)) =
            table.and_then(|table| Some((table, table.position_of(sequence.owner?)?)))
        else {
            return Ok(None);
        };
        let is_ascending = sequence.increment > 0;
        let index = table.indexes.iter().find(|index| {
            index.predicate.is_none()
                && index.keys.first().and_then(|part| part.position()) == Some(position)
        });
        let mut scan = match index {
            Some(index) => {
                let not_null = KeyRange {
                    lower: std::ops::Bound::Included(Value::Int(i64::MIN)),
                    ..KeyRange::equal(Vec::new())
                };
                self.latest().scan_index(
                    table,
                    index.oid,
                    &not_null,
                    is_ascending != index.keys[0].descending,
                    &[position],
                )?
            }
            None => self.latest().scan(table, &[position])?,
        };
        let (mut row, mut furthest) = (table.empty_row(), None::<i64>);
        while (index.is_none() || furthest.is_none()) && scan.next(&mut row)?.is_some() {
            let Some(value) = row[position].as_int() else {
                continue;
            };
            furthest = Some(furthest.map_or(value, |known| {
                if is_ascending {
                    known.max(value)
                } else {
                    known.min(value)
                }
            }));
        }
        Ok(furthest)
    }
}
