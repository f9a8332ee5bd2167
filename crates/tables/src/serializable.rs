//! Serializable snapshot isolation, after Cahill, Röhm and Fekete, as PostgreSQL has it.
//!
//! Say that A *overlooks* B if they ran at the same time and B wrote what A read. Every history that no serial order
//! explains contains A overlooking B overlooking C, with C the first to commit. A transaction that would complete such
//! a chain among committed ones is refused.
//!
//! Reads are remembered as ranges of indexes, or as whole tables. Only serializable transactions of this node take part.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_values::{Error, Result, error};

use crate::catalog::Oid;
use crate::keys::Span;

/// Past this many ranges or keys of one table, the whole table is remembered instead.
const DETAIL_MAX: usize = 4096;

/// What a transaction has read and written. `None` for a table is all of it.
#[derive(Default)]
pub(crate) struct Footprint {
    reads: BTreeMap<Oid, Option<Vec<Span>>>,
    writes: BTreeMap<Oid, Option<BTreeSet<Vec<u8>>>>,
}

impl Footprint {
    pub fn read(&mut self, table: Oid, span: Option<&Span>) {
        let known = self.reads.entry(table).or_insert_with(|| Some(Vec::new()));
        match (known.as_mut(), span) {
            (Some(spans), Some(span)) if spans.len() < DETAIL_MAX => spans.push(span.clone()),
            _ => *known = None,
        }
    }

    /// `entry` is one that the row had before or has after the write.
    pub fn write(&mut self, table: Oid, entry: Option<&[u8]>) {
        let known = self
            .writes
            .entry(table)
            .or_insert_with(|| Some(BTreeSet::new()));
        match (known.as_mut(), entry) {
            (Some(entries), Some(entry)) if entries.len() < DETAIL_MAX => {
                entries.insert(entry.to_vec());
            }
            _ => *known = None,
        }
    }

    /// Whether the transaction has looked where an entry with this key would be.
    pub fn has_read(&self, table: Oid, key: &[u8]) -> bool {
        let covers = |span: &Span| *span.start <= *key && *key < *span.end;
        self.reads
            .get(&table)
            .is_some_and(|spans| spans.as_ref().is_none_or(|spans| spans.iter().any(covers)))
    }

    fn reads_writes_of(&self, other: &Self) -> bool {
        other
            .writes
            .iter()
            .any(|(table, entries)| match (self.reads.get(table), entries) {
                (None, _) => false,
                (Some(Some(spans)), Some(entries)) => {
                    spans.iter().filter(|span| !span.is_empty()).any(|span| {
                        let bounds = (
                            Bound::Included(&span.start[..]),
                            Bound::Excluded(&span.end[..]),
                        );
                        entries.range::<[u8], _>(bounds).next().is_some()
                    })
                }
                _ => true,
            })
    }
}

/// Counts starts and commits.
type Moment = u64;

/// The end of a transaction that has passed its check and is being written.
const IN_FLIGHT: Moment = Moment::MAX;

/// The serializable transactions of one node.
#[derive(Default)]
pub(crate) struct History(Mutex<State>);

#[derive(Default)]
struct State {
    now: Moment,
    /// The starts of those that are running.
    running: BTreeSet<Moment>,
    /// Kept for as long as one that started before their end is running.
    committed: Vec<Committed>,
}

struct Committed {
    start: Moment,
    end: Moment,
    footprint: Footprint,
    /// No later than the end of the first one that it overlooked, if that may have committed before it.
    overlooked: Option<Moment>,
}

/// A serializable transaction. Dropping it takes it out of the running.
pub(crate) struct Participant {
    history: Arc<History>,
    start: Moment,
    pub footprint: Mutex<Footprint>,
}

impl History {
    /// To be called before the transaction's snapshot is taken.
    pub fn join(self: &Arc<Self>) -> Participant {
        let mut state = self.0.lock();
        state.now += 1;
        let start = state.now;
        state.running.insert(start);
        Participant {
            history: Arc::clone(self),
            start,
            footprint: Mutex::default(),
        }
    }
}

pub(crate) fn failure() -> Error {
    error!(
        SERIALIZATION_FAILURE,
        "could not serialize access due to read/write dependencies among transactions"
    )
    .with_hint("The transaction might succeed if retried.")
}

impl State {
    fn concurrent(&self, start: Moment) -> impl Iterator<Item = &Committed> {
        self.committed.iter().filter(move |other| other.end > start)
    }

    /// Fails if the transaction completes a chain. Otherwise gives what [`Committed::overlooked`] would be.
    fn check(&self, start: Moment, footprint: &Footprint) -> Result<Option<Moment>> {
        // One that only read can take its place at its start, unless it saw the end of the chain.
        let heads_chain = |start, end, footprint: &Footprint, last_end| {
            last_end
                <= if footprint.writes.is_empty() {
                    start
                } else {
                    end
                }
        };
        let mut first_end = None;
        for next in self
            .concurrent(start)
            .filter(|other| footprint.reads_writes_of(&other.footprint))
        {
            if next
                .overlooked
                .is_some_and(|last_end| heads_chain(start, IN_FLIGHT, footprint, last_end))
            {
                return Err(failure());
            }
            let end = next.end.min(self.now);
            first_end = Some(first_end.map_or(end, |first: Moment| first.min(end)));
        }
        let is_head = |other: &Committed| {
            first_end.is_some_and(|last_end| {
                heads_chain(other.start, other.end, &other.footprint, last_end)
            }) && other.footprint.reads_writes_of(footprint)
        };
        if self.concurrent(start).any(is_head) {
            Err(failure())
        } else {
            Ok(first_end)
        }
    }
}

impl Participant {
    /// Fails if it is already certain that the transaction cannot commit.
    pub fn check(&self) -> Result<()> {
        self.history
            .0
            .lock()
            .check(self.start, &self.footprint.lock())
            .map(drop)
    }

    /// Runs `write` unless the transaction must be refused.
    pub fn commit(&self, write: impl FnOnce() -> Result<()>) -> Result<()> {
        let footprint = std::mem::take(&mut *self.footprint.lock());
        let mut state = self.history.0.lock();
        let overlooked = state.check(self.start, &footprint)?;
        // This one may overtake those that are still being written.
        let now = state.now;
        for other in state
            .committed
            .iter_mut()
            .filter(|other| other.end == IN_FLIGHT)
        {
            if other.footprint.reads_writes_of(&footprint) {
                other.overlooked.get_or_insert(now);
            }
        }
        state.committed.push(Committed {
            start: self.start,
            end: IN_FLIGHT,
            footprint,
            overlooked,
        });
        drop(state);

        // Even after an error the writes may be visible, so they are remembered either way.
        let written = write();
        let mut state = self.history.0.lock();
        state.now += 1;
        let now = state.now;
        state
            .committed
            .iter_mut()
            .filter(|it| it.start == self.start)
            .for_each(|committed| committed.end = now);
        written
    }
}

impl Drop for Participant {
    fn drop(&mut self) {
        let mut state = self.history.0.lock();
        state.running.remove(&self.start);
        let oldest = state.running.first().copied().unwrap_or(IN_FLIGHT);
        state.committed.retain(|committed| committed.end > oldest);
    }
}
