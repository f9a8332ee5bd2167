//! Serializable snapshot isolation, after Cahill, Röhm and Fekete, as PostgreSQL has it.
//!
//! Say that A *overlooks* B if they ran at the same time and B wrote what A read. Every history that no serial order
//! explains contains A overlooking B overlooking C, with C the first to commit. A transaction that would complete such
//! a chain among committed ones is refused.
//!
//! Reads are remembered as ranges of indexes, or as whole tables. Only serializable transactions of this node take part.
//!
//! A committed transaction is remembered for as long as one that began before its end is running,
//! which an idle one can make for ever. So the oldest are folded into one [`Summary`]. That can only
//! refuse more, and only the transactions that are old enough to have run beside them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;

use parking_lot::Mutex;
use siding_values::{Error, Result, error};

use crate::schema::catalog::{Oid, identity};
use crate::schema::keys::{FLAWS, Span};

/// Past this many ranges or keys of one table, the whole table is remembered instead.
const DETAIL_MAX: usize = 4096;

/// How many committed transactions are remembered one by one, and how many bytes they may take.
const COMMITTED_MAX: usize = 4096;
const COMMITTED_BYTES_MAX: usize = 16 << 20;

/// Past this many bytes, a summary keeps only the names of its tables.
const SUMMARY_BYTES_MAX: usize = 4 << 20;

/// About what a table, a range or a key takes in a footprint, besides the bytes of its keys.
const ENTRY_BYTES: usize = 64;

/// What a transaction has read and written. `None` for a table is all of it.
#[derive(Default)]
pub(crate) struct Footprint {
    reads: BTreeMap<Oid, Option<Vec<Span>>>,
    writes: BTreeMap<Oid, Option<BTreeSet<Vec<u8>>>>,
    /// For each written table, the indexes whose entries are all in `writes`. An index can be created or dropped
    /// between two transactions, and a write counts as being in every range of an index that it did not know.
    covered: BTreeMap<Oid, Vec<Oid>>,
    /// At least what its ranges and keys take.
    detail_bytes: usize,
}

impl Footprint {
    pub fn read(&mut self, table: Oid, span: Option<&Span>) {
        let known = self.reads.entry(table).or_insert_with(|| Some(Vec::new()));
        match (known.as_mut(), span) {
            (Some(spans), Some(span)) if spans.len() < DETAIL_MAX => {
                self.detail_bytes += ENTRY_BYTES + span.start.len() + span.end.len();
                spans.push(span.clone());
            }
            _ => *known = None,
        }
    }

    /// Notes that a row's entries are written for these indexes only.
    pub fn cover(&mut self, table: Oid, indexes: impl Iterator<Item = Oid> + Clone) {
        let covered = self
            .covered
            .entry(table)
            .or_insert_with(|| indexes.clone().collect());
        covered.retain(|index| indexes.clone().any(|it| it == *index));
    }

    fn covers(&self, table: Oid, span: &Span) -> bool {
        let has_span = |index: &Oid| span.start.starts_with(&index.to_be_bytes());
        span.start.starts_with(&FLAWS)
            || self
                .covered
                .get(&table)
                .is_none_or(|it| it.iter().any(has_span))
    }

    /// `entry` is one that the row had before or has after the write.
    pub fn write(&mut self, table: Oid, entry: Option<&[u8]>) {
        let known = self
            .writes
            .entry(table)
            .or_insert_with(|| Some(BTreeSet::new()));
        match (known.as_mut(), entry) {
            (Some(entries), Some(entry)) if entries.len() < DETAIL_MAX => {
                if entries.insert(entry.to_vec()) {
                    self.detail_bytes += ENTRY_BYTES + entry.len();
                }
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

    fn bytes(&self) -> usize {
        self.detail_bytes + ENTRY_BYTES * (self.reads.len() + self.writes.len())
    }

    /// Adds all that `other` has read and written.
    fn absorb(&mut self, other: &Self) {
        // Nobody else can see a temporary table, and there is no end to their number.
        let is_shared = |table: &Oid| !identity::is_temporary(*table);
        for (table, spans) in other.reads.iter().filter(|(table, _)| is_shared(table)) {
            match spans {
                Some(spans) => spans.iter().for_each(|span| self.read(*table, Some(span))),
                None => self.read(*table, None),
            }
        }
        for (table, keys) in other.writes.iter().filter(|(table, _)| is_shared(table)) {
            match keys {
                Some(keys) => keys.iter().for_each(|key| self.write(*table, Some(key))),
                None => self.write(*table, None),
            }
        }
        for (table, indexes) in other.covered.iter().filter(|(table, _)| is_shared(table)) {
            self.cover(*table, indexes.iter().copied());
        }
        if self.detail_bytes > SUMMARY_BYTES_MAX {
            self.reads.values_mut().for_each(|spans| *spans = None);
            self.writes.values_mut().for_each(|keys| *keys = None);
            self.detail_bytes = 0;
        }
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
                        !other.covers(*table, span)
                            || entries.range::<[u8], _>(bounds).next().is_some()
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
    /// Those that have passed their check and are being written, by their starts.
    in_flight: BTreeMap<Moment, Committed>,
    /// In the order of their ends. Kept for as long as one that started before their end is running.
    committed: VecDeque<Committed>,
    committed_bytes: usize,
    /// Those that there was no room for. They all ended before any of `committed`.
    summary: Option<Summary>,
}

/// A committed transaction.
struct Committed {
    start: Moment,
    /// When it passed its check. Its writes may show from then on, which in strict mode is long before its end.
    checked: Moment,
    end: Moment,
    footprint: Footprint,
    /// No later than the end of the first one that it overlooked, if that may have committed before it.
    overlooked: Option<Moment>,
}

/// Many committed transactions as one, which is in every chain that any of them is in.
struct Summary {
    first_end: Moment,
    /// It has the latest start and end, and the earliest of what they overlooked.
    all: Committed,
}

impl Summary {
    fn absorb(&mut self, later: &Committed) {
        self.first_end = self.first_end.min(later.checked);
        let all = &mut self.all;
        all.start = all.start.max(later.start);
        all.end = later.end;
        all.footprint.absorb(&later.footprint);
        all.overlooked = all.overlooked.into_iter().chain(later.overlooked).min();
    }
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
    /// The committed transactions that ran beside one with this start, each with the earliest that
    /// it may have ended. It takes no time for those that did not.
    fn concurrent(&self, start: Moment) -> impl Iterator<Item = (&Committed, Moment)> {
        let summary = self.summary.iter().filter(move |it| it.all.end > start);
        let first = self.committed.partition_point(|other| other.end <= start);
        let others = self.committed.range(first..).chain(self.in_flight.values());
        summary
            .map(move |summary| (&summary.all, summary.first_end.max(start + 1)))
            .chain(others.map(|other| (other, other.checked)))
    }

    /// Ends the transaction with this start if it is in flight, and remembers it within the limits.
    fn land(&mut self, start: Moment) {
        let Some(mut ended) = self.in_flight.remove(&start) else {
            return;
        };
        self.now += 1;
        ended.end = self.now;
        self.committed_bytes += ended.footprint.bytes();
        self.committed.push_back(ended);
        while self.committed.len() > COMMITTED_MAX || self.committed_bytes > COMMITTED_BYTES_MAX {
            let oldest = self.take_oldest();
            match &mut self.summary {
                Some(summary) => summary.absorb(&oldest),
                None => {
                    self.summary = Some(Summary {
                        first_end: oldest.checked,
                        all: oldest,
                    });
                }
            }
        }
    }

    fn take_oldest(&mut self) -> Committed {
        let oldest = self.committed.pop_front().expect("the caller has seen one");
        self.committed_bytes -= oldest.footprint.bytes();
        oldest
    }

    /// Forgets those that ran beside none that is still running.
    fn forget_old(&mut self) {
        let oldest = self.running.first().copied().unwrap_or(IN_FLIGHT);
        self.summary.take_if(|summary| summary.all.end <= oldest);
        while self.committed.front().is_some_and(|it| it.end <= oldest) {
            self.take_oldest();
        }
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
        for (next, end) in self
            .concurrent(start)
            .filter(|(other, _)| footprint.reads_writes_of(&other.footprint))
        {
            if next
                .overlooked
                .is_some_and(|last_end| heads_chain(start, IN_FLIGHT, footprint, last_end))
            {
                return Err(failure());
            }
            let end = end.min(self.now);
            first_end = Some(first_end.map_or(end, |first: Moment| first.min(end)));
        }
        let is_head = |(other, _): (&Committed, Moment)| {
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
        for other in state.in_flight.values_mut() {
            if other.footprint.reads_writes_of(&footprint) {
                other.overlooked.get_or_insert(now);
            }
        }
        state.now += 1;
        let committed = Committed {
            start: self.start,
            checked: state.now,
            end: IN_FLIGHT,
            footprint,
            overlooked,
        };
        state.in_flight.insert(self.start, committed);
        drop(state);

        // Even after an error the writes may be visible, so they are remembered either way.
        let written = write();
        self.history.0.lock().land(self.start);
        written
    }
}

impl Drop for Participant {
    fn drop(&mut self) {
        let mut state = self.history.0.lock();
        // It is still in flight only if its write panicked.
        state.land(self.start);
        state.running.remove(&self.start);
        state.forget_old();
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    fn read(participant: &Participant, table: Oid, key: u32) {
        let span = Span::prefixed(&key.to_be_bytes());
        participant.footprint.lock().read(table, Some(&span));
    }

    fn write(participant: &Participant, table: Oid, key: u32) {
        let key = key.to_be_bytes();
        participant.footprint.lock().write(table, Some(&key));
    }

    fn commits(participant: Participant) -> bool {
        participant.commit(|| Ok(())).is_ok()
    }

    /// Commits this many updates of table 1, one after the other.
    fn update_rows(history: &Arc<History>, count: usize) {
        for key in 0..count as u32 {
            let busy = history.join();
            read(&busy, 1, key);
            write(&busy, 1, key);
            assert!(commits(busy));
        }
    }

    #[test]
    fn an_idle_transaction_costs_the_others_no_time_and_the_node_little_memory() {
        let history = Arc::<History>::default();
        let idle = history.join();
        read(&idle, 2, 0);
        update_rows(&history, 20 * COMMITTED_MAX);

        let fresh = history.join();
        let state = history.0.lock();
        assert_eq!(state.concurrent(fresh.start).count(), 0);
        assert_eq!(state.committed.len(), COMMITTED_MAX);
        assert!(state.summary.as_ref().unwrap().all.footprint.bytes() <= SUMMARY_BYTES_MAX);
        drop(state);
        drop(fresh);

        write(&idle, 2, 0);
        assert!(commits(idle));
        let state = history.0.lock();
        assert!(state.summary.is_none() && state.committed_bytes == 0);
    }

    /// Runs random transactions, and leaves one open. Gives the same for the same seed.
    fn random_history(seed: u64) -> (Arc<History>, Participant) {
        let (history, mut random) = (Arc::<History>::default(), StdRng::seed_from_u64(seed));
        let mut open = vec![history.join(), history.join(), history.join()];
        for _ in 0..24 {
            let index = random.random_range(0..open.len());
            match random.random_range(0..5) {
                0 | 1 => read(&open[index], 2, random.random_range(0..4)),
                2 => write(&open[index], 2, random.random_range(0..4)),
                _ if index == 0 && random.random_bool(0.8) => {}
                _ => _ = commits(std::mem::replace(&mut open[index], history.join())),
            }
        }
        (history, open.swap_remove(0))
    }

    #[test]
    fn a_summary_lets_nothing_through_that_its_transactions_would_have_refused() {
        let mut refusals = 0;
        for seed in 0..600 {
            let (history, last) = random_history(seed);
            if last.check().is_err() {
                refusals += 1;
                update_rows(&history, COMMITTED_MAX);
                assert!(!commits(last), "seed {seed}");
            }
        }
        assert!(refusals > 20, "{refusals}");
    }
}
