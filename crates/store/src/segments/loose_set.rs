//! The loose set: which rows may have a key in RocksDB, as a loose row or as a grave. It errs only towards "may".
//!
//! Few rows have one, but a look-up that finds nothing still asks every file, and a cursor steps over every deleted key.
//!
//! The set is a fixed number of bits, which keys share. Every write sets those of its keys. The keys that were there before are
//! added by a *survey* of each table, which readers do in instalments (`read/loose.rs`). Until that is over, any row of the table
//! may be loose. No bit is ever cleared: when too many are set in vain, new snapshots get a new, empty *generation*.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

use foldhash::HashMap;
use foldhash::fast::FixedState;
use parking_lot::{Mutex, RwLock};

use crate::keys;
use crate::segments::Key;
use crate::segments::window::{Ending, Window, row_of};

/// The set takes this part of the node's cache.
const CACHE_SHARE: usize = 512;
const WORDS_MIN: usize = 1 << 10;
/// A generation is full once one bit in so many is set. Surveys may take only half of those.
const BITS_FOR_EACH_KEY: usize = 4;
/// It is not worth surveying all tables again for fewer removed keys than this.
const REMOVED_MIN: usize = 4096;
/// A write with keys in more windows than this just ends the generation.
const NOTED_WINDOWS_MAX: usize = 1 << 18;

/// A key's space and table.
pub(crate) type Prefix = [u8; 5];

/// The word that a key shares with its window, before that is cut to the set's size, and its bit in it.
#[inline]
fn bit_of(key: &Key) -> (u32, u64) {
    let row = row_of(key);
    let Window { series, number } = Window::of(row);
    // Neighbouring windows have neighbouring words, so sorted keys seldom miss the processor's cache.
    let start = FixedState::default().hash_one((key[0], series)) as u32;
    (start.wrapping_add(number), 1 << Ending::of(row).slot())
}

#[inline]
pub(crate) fn as_row_key(key: &[u8]) -> Option<&Key> {
    let key: &Key = key.try_into().ok()?;
    matches!(key[0], keys::DOCUMENT | keys::GRAVE).then_some(key)
}

/// What one write does to the keys of rows and graves.
#[derive(Default)]
pub(crate) struct LooseChanges {
    added: Vec<(u32, u64)>,
    has_overflowed: bool,
    removed: usize,
}

impl LooseChanges {
    /// Takes note that `key`, of any kind, is given a value or deleted.
    #[inline]
    pub(crate) fn note(&mut self, key: &[u8], has_value: bool) {
        let Some(key) = as_row_key(key) else {
            return;
        };
        if !has_value {
            self.removed += 1;
            return;
        }
        let (word, bit) = bit_of(key);
        if let Some((_, bits)) = self.added.last_mut().filter(|(last, _)| *last == word) {
            *bits |= bit;
        } else if self.added.len() < NOTED_WINDOWS_MAX {
            self.added.push((word, bit));
        } else {
            self.has_overflowed = true;
        }
    }
}

pub(crate) struct LooseSet(Mutex<Current>);

struct Current {
    generation: Arc<Generation>,
    /// How many views have been taken.
    views: u64,
    removed: usize,
}

struct Generation {
    words: Box<[AtomicU64]>,
    set_bits: AtomicUsize,
    surveys: RwLock<HashMap<Prefix, Arc<Survey>>>,
}

impl Generation {
    fn new(words: usize) -> Arc<Self> {
        Arc::new(Self {
            words: (0..words).map(|_| AtomicU64::new(0)).collect(),
            set_bits: AtomicUsize::new(0),
            surveys: RwLock::default(),
        })
    }

    #[inline]
    fn word(&self, number: u32) -> &AtomicU64 {
        &self.words[number as usize & (self.words.len() - 1)]
    }

    fn set(&self, (word, bits): (u32, u64)) {
        let new = bits & !self.word(word).fetch_or(bits, Relaxed);
        self.set_bits.fetch_add(new.count_ones() as usize, Relaxed);
    }

    fn capacity(&self) -> usize {
        self.words.len() * u64::BITS as usize / BITS_FOR_EACH_KEY
    }
}

impl LooseSet {
    pub(crate) fn new(cache_bytes: usize) -> Self {
        let words = (cache_bytes / CACHE_SHARE / size_of::<u64>()).max(WORDS_MIN);
        Self(Mutex::new(Current {
            generation: Generation::new(1 << words.ilog2()),
            views: 0,
            removed: 0,
        }))
    }

    /// Takes in a write, which must be over, or have failed, before the next view is taken.
    pub(crate) fn note(&self, changes: &LooseChanges) {
        if changes.added.is_empty() && changes.removed == 0 {
            return;
        }
        let current = &mut *self.0.lock();
        let generation = &current.generation;
        for bits in &changes.added {
            generation.set(*bits);
        }
        current.removed += changes.removed;
        let set_bits = generation.set_bits.load(Relaxed);
        let is_stale = current.removed >= REMOVED_MIN.max(set_bits / 2);
        if is_stale || set_bits > generation.capacity() || changes.has_overflowed {
            (current.generation, current.removed) = (Generation::new(generation.words.len()), 0);
        }
    }

    /// For a snapshot that is made now. No write of a row may be under way.
    pub(crate) fn view(&self) -> LooseView {
        let mut current = self.0.lock();
        current.views += 1;
        LooseView {
            generation: current.generation.clone(),
            number: current.views,
        }
    }
}

/// The set as one snapshot has it.
pub(crate) struct LooseView {
    generation: Arc<Generation>,
    number: u64,
}

/// The search for the keys of one space and table that are older than the generation.
pub(crate) struct Survey {
    /// The first view for which it is complete. An earlier one may have keys that had gone when the survey came by.
    complete_from: AtomicU64,
    /// How many look-ups it could have spared.
    pub(crate) look_ups: AtomicUsize,
    pub(crate) progress: Mutex<Progress>,
}

#[derive(Default)]
pub(crate) struct Progress {
    /// Where it goes on, once it has begun.
    pub(crate) next: Option<Vec<u8>>,
    pub(crate) failures: u32,
    /// The latest view that has done a part of it.
    latest_view: u64,
}

impl Survey {
    pub(crate) fn is_over(&self) -> bool {
        self.complete_from.load(Acquire) != u64::MAX
    }
}

impl LooseView {
    /// The survey for the keys with this prefix, unless it is complete for this view.
    #[inline]
    pub(crate) fn pending_survey(&self, prefix: Prefix) -> Option<Arc<Survey>> {
        let surveys = &self.generation.surveys;
        if let Some(survey) = surveys.read().get(&prefix) {
            return (self.number < survey.complete_from.load(Acquire)).then(|| survey.clone());
        }
        let new = || Survey {
            complete_from: AtomicU64::new(u64::MAX),
            look_ups: AtomicUsize::new(0),
            progress: Mutex::default(),
        };
        let mut surveys = surveys.write();
        Some(
            surveys
                .entry(prefix)
                .or_insert_with(|| new().into())
                .clone(),
        )
    }

    /// Whether RocksDB may have `key`, if its survey is complete for this view.
    #[inline]
    pub(crate) fn may_have(&self, key: &Key) -> bool {
        let (word, bit) = bit_of(key);
        self.generation.word(word).load(Relaxed) & bit != 0
    }

    /// Whether a survey may add more keys.
    pub(crate) fn has_room(&self) -> bool {
        self.generation.set_bits.load(Relaxed) < self.generation.capacity() / 2
    }

    /// Adds a key that a survey has found.
    pub(crate) fn add(&self, key: &Key) {
        self.generation.set(bit_of(key));
    }

    /// Takes in that this view has added all of its keys up to `next`, or to the end.
    pub(crate) fn advance(&self, survey: &Survey, progress: &mut Progress, next: Option<Vec<u8>>) {
        progress.latest_view = progress.latest_view.max(self.number);
        if next.is_none() {
            survey.complete_from.store(progress.latest_view, Release);
        }
        progress.next = next;
    }
}
