//! A cache of key ranges above RocksDB, through which queries read rows and index entries.
//!
//! A seek in RocksDB visits every sorted run and steps over every deleted key. A [`Page`] has just the live keys of a
//! range, so it also knows what is *not* there, and a million deleted keys are one empty page. Each table and each index
//! is a [`Space`] of pages.
//!
//! A page shows one *version*, which counts the writes. Writers never touch its contents: they only note beside it which
//! keys they changed, so a commit pays for no copy. A [`Reader`](crate::Reader) whose snapshot is older or newer than the page fetches
//! the keys that changed in between. So all snapshots share the pages, and none can tell that there is a cache.

pub(crate) mod page;
pub(crate) mod space;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};

use parking_lot::{Mutex, RwLock};
use siding_crdt::bytes::{self, put_sized};

use crate::cache::page::{Key, Page};
use crate::cache::space::Space;
use crate::keys;

pub(crate) type Version = u64;

/// What the keys of one space start with: `d` and a table, or `e` and four bytes that name an index.
pub(crate) type Prefix = [u8; 5];

/// The size that pages are loaded at.
pub(crate) const PAGE_BYTES: usize = 8 << 10;
/// Loading a page costs several look-ups, which is wasted if pages do not last. So for each page that is dropped, this
/// many misses load nothing, up to a limit.
const MISSES_FOR_EACH_DROP: usize = 16;
const MISSES_OWED_MAX: usize = 4096;
/// Freeing more pages than this is left to another thread, since the caller holds the commit lock.
const FREED_AT_ONCE_MAX: usize = 1000;
/// The block cache is resized in steps of this size.
const RESIZE_BYTES: usize = 1 << 20;

pub(crate) struct Pages {
    /// Only those that someone has read. A write holds this for reading until it has set `version`.
    spaces: RwLock<BTreeMap<Prefix, Arc<RwLock<Space>>>>,
    version: AtomicU64,
    memory_size: AtomicUsize,
    pub(crate) capacity: usize,
    misses_owed: AtomicUsize,
    keeper: Mutex<Keeper>,
    reported_size: AtomicUsize,
}

struct Keeper {
    /// Where eviction goes on.
    hand: (Prefix, Key),
    /// Is told how much memory the pages take.
    on_resize: Box<dyn FnMut(usize) + Send>,
}

fn split(key: &[u8]) -> Option<(&Prefix, &[u8])> {
    key.split_first_chunk()
        .filter(|(prefix, _)| matches!(prefix[0], keys::DOCUMENT | keys::ENTRY))
}

/// The keys of a write batch that the cache must hear of.
#[derive(Default)]
pub(crate) struct ChangedKeys(Vec<u8>);

impl ChangedKeys {
    pub(crate) fn add(&mut self, key: &[u8]) {
        if split(key).is_some() {
            put_sized(&mut self.0, key);
        }
    }
}

/// The same for a sorted file: its first and last key in each space.
#[derive(Default)]
pub(crate) struct ChangedRanges(Vec<(Prefix, Key, Vec<u8>)>);

impl ChangedRanges {
    #[inline]
    pub(crate) fn add(&mut self, key: &[u8]) {
        let Some((prefix, key)) = split(key) else {
            return;
        };
        match self.0.last_mut() {
            Some((known, _, known_last)) if known == prefix => key.clone_into(known_last),
            _ => self.0.push((*prefix, Key::new(key), key.to_vec())),
        }
    }
}

impl Pages {
    pub(crate) fn new(capacity: usize, on_resize: impl FnMut(usize) + Send + 'static) -> Self {
        let (spaces, version, memory_size, misses_owed, reported_size) = Default::default();
        let keeper = Mutex::new(Keeper {
            hand: Default::default(),
            on_resize: Box::new(on_resize),
        });
        Self {
            spaces,
            version,
            memory_size,
            capacity,
            misses_owed,
            keeper,
            reported_size,
        }
    }

    /// That of a snapshot made now. No write of a row or an entry may be under way.
    pub(crate) fn version(&self) -> Version {
        self.version.load(Ordering::Acquire)
    }

    /// Takes note of a write. Those of rows and entries take turns, under the commit lock.
    pub(crate) fn note_keys(&self, ChangedKeys(keys): &ChangedKeys) {
        if keys.is_empty() {
            return;
        }
        let (spaces, version, mut keys) =
            (self.spaces.read(), self.version() + 1, bytes::Reader(keys));
        while let Some(whole) = keys.sized()
            && let Some((prefix, key)) = split(whole)
        {
            if let Some(space) = spaces.get(prefix) {
                self.change(space, |space| space.change(Key::new(key), version));
            }
        }
        self.version.store(version, Ordering::Release);
    }

    pub(crate) fn note_ranges<'a>(&self, files: impl Iterator<Item = &'a ChangedRanges>) {
        let (spaces, version, mut dropped) = (self.spaces.read(), self.version() + 1, Vec::new());
        for (prefix, first, last) in files.flat_map(|file| &file.0) {
            if let Some(space) = spaces.get(prefix) {
                dropped.extend(self.change(space, |space| {
                    space.change_all(first, &Key::new(last), version)
                }));
            }
        }
        self.version.store(version, Ordering::Release);
        drop(spaces);
        self.owe_misses(dropped.len());
        if dropped.len() > FREED_AT_ONCE_MAX {
            // If there is no thread to be had, they are freed here.
            _ = std::thread::Builder::new().spawn(|| drop(dropped));
        }
        self.keep_within_capacity();
    }

    pub(crate) fn space(&self, prefix: Prefix) -> Arc<RwLock<Space>> {
        if let Some(space) = self.spaces.read().get(&prefix) {
            return space.clone();
        }
        let new = || {
            self.memory_size
                .fetch_add(Space::EMPTY_SIZE, Ordering::Relaxed);
            Arc::new(RwLock::new(Space::new(self.version())))
        };
        let space = self
            .spaces
            .write()
            .entry(prefix)
            .or_insert_with(new)
            .clone();
        self.keep_within_capacity();
        space
    }

    pub(crate) fn change<T>(
        &self,
        space: &RwLock<Space>,
        change: impl FnOnce(&mut Space) -> T,
    ) -> T {
        let mut space = space.write();
        let before = space.memory_size;
        let outcome = change(&mut space);
        self.memory_size
            .fetch_add(space.memory_size.wrapping_sub(before), Ordering::Relaxed);
        outcome
    }

    fn owe_misses(&self, dropped: usize) {
        let owed = self.misses_owed.load(Ordering::Relaxed) + dropped * MISSES_FOR_EACH_DROP;
        self.misses_owed
            .store(owed.min(MISSES_OWED_MAX), Ordering::Relaxed);
    }

    /// Whether this miss is to load a page.
    pub(crate) fn is_welcoming(&self) -> bool {
        self.misses_owed
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |owed| {
                owed.checked_sub(1)
            })
            .is_err()
    }

    /// Evicts by a clock, whose hand goes round all the spaces.
    pub(crate) fn keep_within_capacity(&self) {
        let size = || self.memory_size.load(Ordering::Relaxed);
        if size() <= self.capacity
            && size().abs_diff(self.reported_size.load(Ordering::Relaxed)) < RESIZE_BYTES
        {
            return;
        }
        let Some(mut keeper) = self.keeper.try_lock() else {
            return;
        };
        let (
            Keeper {
                hand: (prefix, key),
                on_resize,
            },
            mut rounds,
        ) = (&mut *keeper, 0);
        while size() > self.capacity && rounds < 3 {
            let next = self
                .spaces
                .read()
                .range(*prefix..)
                .next()
                .map(|(prefix, space)| (*prefix, space.clone()));
            let Some((found, space)) = next else {
                (*prefix, rounds) = (Prefix::default(), rounds + 1);
                continue;
            };
            if let Some(start) = self.change(&space, |space| space.evict(key)) {
                (*prefix, *key) = (found, start);
                self.owe_misses(1);
                continue;
            }
            drop(space);
            self.forget_if_unused(found);
            prefix.copy_from_slice(
                &(found
                    .iter()
                    .fold(0, |sum, byte| sum << 8 | u64::from(*byte))
                    + 1)
                .to_be_bytes()[3..],
            );
            *key = Key::default();
        }
        if size().abs_diff(self.reported_size.load(Ordering::Relaxed)) >= RESIZE_BYTES {
            self.reported_size.store(size(), Ordering::Relaxed);
            on_resize(size());
        }
    }

    fn forget_if_unused(&self, prefix: Prefix) {
        let mut spaces = self.spaces.write();
        if spaces
            .get(&prefix)
            .is_some_and(|space| Arc::strong_count(space) == 1 && space.read().is_empty())
        {
            spaces.remove(&prefix);
            self.memory_size
                .fetch_sub(Space::EMPTY_SIZE, Ordering::Relaxed);
        }
    }

    pub(crate) fn admit(&self, space: &RwLock<Space>, page: &Arc<Page>, version: Version) {
        self.change(space, |space| space.admit(page.clone(), version));
        self.keep_within_capacity();
    }
}
