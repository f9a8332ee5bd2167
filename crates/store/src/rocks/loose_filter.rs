//! A filter in memory that knows of most rows that RocksDB has neither a record nor a grave for them.
//!
//! Asking RocksDB means asking each of a burst's files, or stepping over the deleted keys of every row that was ever loose.
//! So the first large merge reads through all those keys once, and each write adds its own from then on. A filter only
//! gains rows, so it holds for every snapshot that was made while it was in use. It is dropped once it is worn.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use rocksdb::{DB, ReadOptions};
use siding_crdt::RowKey;
use smallvec::SmallVec;

use crate::keys;

/// A filter is worn after as many changes as it had keys at first, or this many.
const CHANGES_MIN: usize = 1 << 17;
/// It is then wrong about one row in fifty, if the keys are scattered.
const KEYS_FOR_EACH_WORD: usize = 5;
/// Each merged row pays for reading so many keys.
const KEYS_FOR_EACH_ROW: usize = 16;

/// Some keys of one space whose rows are neighbours: a hash of what they share, and a bit for each.
#[derive(Clone, Copy)]
struct Neighbours {
    hash: u64,
    bits: u64,
}

impl Neighbours {
    /// `None` unless `key` is that of a row or a grave.
    #[inline]
    fn of(key: &[u8]) -> Option<Self> {
        let (&space @ (keys::DOCUMENT | keys::GRAVE), row) = key.split_first()? else {
            return None;
        };
        let RowKey { table, row } = RowKey::from_bytes(row)?;
        let shared = (space, table, row.series(), row.counter() / u64::BITS);
        Some(Self {
            hash: FixedState::default().hash_one(shared),
            bits: 1 << (row.counter() % u64::BITS),
        })
    }
}

/// The keys of rows and graves that one write changes.
#[derive(Default)]
pub(crate) struct LooseChanges {
    put: SmallVec<[Neighbours; 2]>,
    /// With the deletions.
    count: usize,
}

impl LooseChanges {
    /// Takes note that `key`, of any kind, is given a value.
    #[inline]
    pub(crate) fn put(&mut self, key: &[u8]) {
        let Some(new) = Neighbours::of(key) else {
            return;
        };
        self.count += 1;
        match self.put.last_mut() {
            Some(last) if last.hash == new.hash => last.bits |= new.bits,
            _ => self.put.push(new),
        }
    }

    #[inline]
    pub(crate) fn delete(&mut self, key: &[u8]) {
        self.count += usize::from(matches!(key, [keys::DOCUMENT | keys::GRAVE, ..]));
    }
}

/// A Bloom filter in which neighbours share their two words. Its length is a power of two.
pub(crate) struct LooseFilter(Box<[AtomicU64]>);

impl LooseFilter {
    fn with_room(keys: usize) -> Self {
        let words = (keys / KEYS_FOR_EACH_WORD).next_power_of_two();
        Self((0..words).map(|_| AtomicU64::new(0)).collect())
    }

    #[inline]
    fn words(&self, Neighbours { hash, bits }: Neighbours) -> [(&AtomicU64, u64); 2] {
        [hash, hash.rotate_left(32)].map(|hash| {
            let word = &self.0[hash as usize & (self.0.len() - 1)];
            (word, bits.rotate_left((hash >> 58) as u32))
        })
    }

    fn add(&self, changes: &LooseChanges) {
        for (word, bits) in changes.put.iter().flat_map(|it| self.words(*it)) {
            // A reader gets its snapshot through a lock, after this.
            word.fetch_or(bits, Relaxed);
        }
    }

    /// False only for the key of a row or a grave that RocksDB lacks.
    #[inline]
    pub(crate) fn may_have(&self, key: &[u8]) -> bool {
        let is_set = |(word, bit): &(&AtomicU64, u64)| word.load(Relaxed) & bit != 0;
        Neighbours::of(key).is_none_or(|it| self.words(it).iter().all(is_set))
    }

    /// About how many of the 64 rows around `key` RocksDB has.
    pub(crate) fn count_around(&self, key: &[u8]) -> u32 {
        let counts = Neighbours::of(key).map(|it| self.words(it));
        let counts = counts.map(|words| words.map(|(word, _)| word.load(Relaxed).count_ones()));
        counts.map_or(u64::BITS, |[one, other]| one.min(other))
    }
}

/// Makes the filters, and keeps the current one up to date.
#[derive(Default)]
pub(crate) struct LooseFilters(Mutex<State>);

enum State {
    /// With how many keys merges have paid for, and how many the last attempt found to be too few.
    Lacking { paid: usize, too_few: usize },
    /// With what has been written since the reading began.
    Reading(LooseChanges),
    /// With how many more changes it takes.
    InUse(Arc<LooseFilter>, usize),
}

impl Default for State {
    fn default() -> Self {
        let (paid, too_few) = (0, 0);
        Self::Lacking { paid, too_few }
    }
}

impl LooseFilters {
    /// For a snapshot that is made now.
    pub(crate) fn current(&self) -> Option<Arc<LooseFilter>> {
        match &*self.0.lock() {
            State::InUse(filter, _) => Some(filter.clone()),
            _ => None,
        }
    }

    /// Drops the filter, since most of its rows have ceased to be loose.
    pub(crate) fn discard(&self) {
        let mut state = self.0.lock();
        if matches!(*state, State::InUse(..)) {
            *state = State::default();
        }
    }

    /// Takes in a write that RocksDB may have applied, and that no snapshot shows yet.
    pub(crate) fn note(&self, changes: &LooseChanges) {
        if changes.count == 0 {
            return;
        }
        let mut state = self.0.lock();
        match &mut *state {
            State::Lacking { .. } => {}
            State::Reading(written) => {
                written.put.extend_from_slice(&changes.put);
                written.count += changes.count;
            }
            State::InUse(filter, left) if changes.count < *left => {
                filter.add(changes);
                *left -= changes.count;
            }
            State::InUse(..) => *state = State::default(),
        }
    }

    /// Makes a filter for a merge of so many `rows`, unless there is one, or `db` has more keys than merges have paid for or
    /// than `keys_max`. Writes go on meanwhile. Tells whether it has made one.
    pub(crate) fn provide(&self, db: &DB, rows: usize, keys_max: usize) -> bool {
        let mut state = self.0.lock();
        let State::Lacking { paid, too_few } = &mut *state else {
            return false;
        };
        *paid = paid.saturating_add(rows * KEYS_FOR_EACH_ROW);
        let paid = *paid;
        if paid / 2 < *too_few {
            return false;
        }
        *state = State::Reading(LooseChanges::default());
        drop(state);

        let stored = read_keys(db, paid.min(keys_max));
        let mut state = self.0.lock();
        let too_few = paid;
        let reading = std::mem::replace(&mut *state, State::Lacking { paid, too_few });
        let (Some(stored), State::Reading(written)) = (stored, reading) else {
            return false;
        };
        let changes = stored.count.max(CHANGES_MIN);
        let filter = LooseFilter::with_room(stored.count + written.count + changes);
        filter.add(&stored);
        filter.add(&written);
        *state = State::InUse(Arc::new(filter), changes);
        true
    }
}

/// The keys of all rows and graves, unless they are more than `most` or some cannot be read.
fn read_keys(db: &DB, most: usize) -> Option<LooseChanges> {
    let mut found = LooseChanges::default();
    for space in [keys::DOCUMENT, keys::GRAVE] {
        let mut options = ReadOptions::default();
        options.set_iterate_range([space]..[space + 1]);
        options.set_total_order_seek(true);
        options.fill_cache(false);
        let mut cursor = db.raw_iterator_opt(options);
        cursor.seek_to_first();
        while let Some(key) = cursor.key() {
            if found.count >= most {
                return None;
            }
            found.put(key);
            cursor.next();
        }
        cursor.status().ok()?;
    }
    Some(found)
}

#[cfg(test)]
mod tests {
    use siding_crdt::{RowId, TableId};

    use super::*;

    fn key(space: u8, number: usize) -> [u8; 21] {
        let row = RowId(number as u128 * 7 * RowId::STEP);
        keys::row(space, RowKey::new(TableId::FIRST_USER, row))
    }

    #[test]
    fn a_filter_has_all_that_was_stored_or_written_until_it_is_worn() {
        let folder = tempfile::tempdir().unwrap();
        let (db, filters) = (DB::open_default(&folder).unwrap(), LooseFilters::default());
        let stored =
            Vec::from_iter((0..100).map(|it| key([keys::DOCUMENT, keys::GRAVE][it % 2], it)));
        stored.iter().for_each(|key| db.put(key, []).unwrap());
        assert!(!filters.provide(&db, 4, 1000), "64 keys are paid for");
        assert!(!filters.provide(&db, 4, 99));
        assert!(filters.provide(&db, 8, 1000));

        let (filter, mut changes) = (filters.current().unwrap(), LooseChanges::default());
        let written = Vec::from_iter((100..CHANGES_MIN).map(|it| key(keys::DOCUMENT, it)));
        written.iter().for_each(|key| changes.put(key));
        filters.note(&changes);
        assert!(stored.iter().chain(&written).all(|it| filter.may_have(it)));
        let wrong = (100..10_100).filter(|it| filter.may_have(&key(keys::GRAVE, *it)));
        assert!(wrong.count() < 400);

        assert!(filters.current().is_some());
        filters.note(&changes);
        assert!(filters.current().is_none());
    }
}
