//! The cached pages of one table or index, and what has changed under them.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crate::cache::page::{Key, Page};
use crate::cache::{PAGE_BYTES, Version};
use crate::keys::Direction;

/// How many changes a page remembers. If more than that go by unread, it gives up the part that they are in.
const CHANGES_MAX: usize = 64;
/// How many changes a space remembers for pages that are yet to be loaded: always, and while someone is loading.
const RECENT_MIN: usize = 32;
const RECENT_MAX: usize = 8192;
/// A page this large has a long value in it, which the block cache keeps as well as we could.
pub(crate) const CACHED_BYTES_MAX: usize = 8 * PAGE_BYTES;

type Change = (Version, Key);

struct Slot {
    page: Arc<Page>,
    /// What the page shows. It is not before `forgotten`.
    version: Version,
    /// Every change in the page's range after `forgotten`.
    changes: Vec<Change>,
    forgotten: Version,
    is_used: AtomicBool,
}

impl Slot {
    fn new(page: Arc<Page>, version: Version, changes: Vec<Change>, forgotten: Version) -> Self {
        Self {
            page,
            version,
            changes,
            forgotten,
            is_used: AtomicBool::new(true),
        }
    }

    /// The keys that may be otherwise at `version` than the page has them.
    fn stale_keys(&self, version: Version) -> impl Iterator<Item = &Key> {
        let between = self.version.min(version) + 1..=self.version.max(version);
        self.changes
            .iter()
            .filter(move |(at, _)| between.contains(at))
            .map(|(_, key)| key)
    }

    fn shows(&self, version: Version) -> bool {
        version >= self.forgotten && self.stale_keys(version).next().is_none()
    }

    fn part(&self, start: Key, end: Key) -> Self {
        let changes = self
            .changes
            .iter()
            .filter(|(_, key)| (&start..&end).contains(&key))
            .cloned()
            .collect();
        Self::new(
            Arc::new(self.page.part(start, end)),
            self.version,
            changes,
            self.forgotten,
        )
    }

    fn memory_size(&self) -> usize {
        2 * size_of::<(Key, Self)>()
            + self.page.memory_size()
            + self.changes.len() * size_of::<Change>()
    }
}

/// What the cache has at a place.
pub(crate) enum Found {
    /// A page, which is right but for these keys.
    Page(Arc<Page>, Vec<Key>),
    /// Nothing, as far as this other place.
    Gap(Key),
    /// A page that is too new to be of use, as far as this other place.
    Newer(Key),
}

pub(crate) struct Space {
    /// By their starts. They do not overlap.
    slots: BTreeMap<Key, Slot>,
    /// Every change after `forgotten`.
    recent: VecDeque<Change>,
    forgotten: Version,
    /// Nothing has changed after this version.
    pub changed: Version,
    pub loaders: usize,
    pub memory_size: usize,
}

impl Space {
    pub const EMPTY_SIZE: usize = 2 * RECENT_MIN * size_of::<Change>();

    pub fn new(version: Version) -> Self {
        let (slots, recent) = Default::default();
        Self {
            slots,
            recent,
            forgotten: version,
            changed: version,
            loaders: 0,
            memory_size: Self::EMPTY_SIZE,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// The page with the keys from `key` on or, going backward, with those just before it.
    #[inline]
    pub fn find(&self, key: &Key, direction: Direction, version: Version) -> Found {
        let is_forward = direction == Direction::Forward;
        let before = self
            .slots
            .range((
                Unbounded,
                if is_forward {
                    Included(key)
                } else {
                    Excluded(key)
                },
            ))
            .next_back();
        match before.map(|(_, slot)| slot) {
            Some(slot)
                if if is_forward {
                    *key < slot.page.end
                } else {
                    *key <= slot.page.end
                } =>
            {
                if version < slot.forgotten {
                    return Found::Newer(
                        if is_forward {
                            &slot.page.end
                        } else {
                            &slot.page.start
                        }
                        .clone(),
                    );
                } else if !slot.is_used.load(Ordering::Relaxed) {
                    slot.is_used.store(true, Ordering::Relaxed);
                }
                Found::Page(
                    slot.page.clone(),
                    slot.stale_keys(version).cloned().collect(),
                )
            }
            _ if is_forward => Found::Gap(
                self.slots
                    .range(key..)
                    .next()
                    .map_or_else(Key::end, |(next, _)| next.clone()),
            ),
            before => Found::Gap(before.map_or_else(Key::default, |slot| slot.page.end.clone())),
        }
    }

    fn insert(&mut self, slot: Slot) {
        self.memory_size += slot.memory_size();
        assert!(
            self.slots.insert(slot.page.start.clone(), slot).is_none(),
            "pages do not overlap"
        );
    }

    fn remove(&mut self, start: &Key) -> Slot {
        let slot = self.slots.remove(start).expect("the page was just found");
        self.memory_size -= slot.memory_size();
        slot
    }

    /// Keeps a page that was loaded at `version`, unless another has come in its way or its changes are not known.
    pub fn admit(&mut self, page: Arc<Page>, version: Version) {
        let is_free = self
            .slots
            .range(..&page.end)
            .next_back()
            .is_none_or(|(_, slot)| slot.page.end <= page.start);
        if is_free && version >= self.forgotten {
            let missed = self.recent.iter().rev().take_while(|(at, _)| *at > version);
            let changes = missed
                .filter(|(_, key)| (&page.start..&page.end).contains(&key))
                .cloned()
                .collect();
            self.place(Slot::new(page, version, changes, version));
        }
    }

    /// Keeps `page`, which is `old` as it is at `version`, if that is an advance.
    pub fn renew(&mut self, old: &Arc<Page>, page: Arc<Page>, version: Version) {
        if self
            .slots
            .get(&old.start)
            .is_some_and(|slot| Arc::ptr_eq(&slot.page, old) && slot.version < version)
        {
            let Slot {
                changes, forgotten, ..
            } = self.remove(&old.start);
            self.place(Slot::new(page, version, changes, forgotten));
        }
    }

    pub fn discard(&mut self, page: &Arc<Page>) {
        if self
            .slots
            .get(&page.start)
            .is_some_and(|slot| Arc::ptr_eq(&slot.page, page))
        {
            self.remove(&page.start);
        }
    }

    /// Splits a page that has grown, and joins a small one to its neighbours: a long run of deleted keys is one page.
    fn place(&mut self, mut slot: Slot) {
        let (page, version) = (slot.page.clone(), slot.version);
        if page.memory_size() > CACHED_BYTES_MAX {
            return;
        } else if page.memory_size() > 2 * PAGE_BYTES && page.len() > 1 {
            let middle = Key::new(page.entry(page.len() / 2).0);
            self.insert(slot.part(page.start.clone(), middle.clone()));
            return self.insert(slot.part(middle, page.end.clone()));
        }
        let before = self
            .slots
            .range(..&page.start)
            .next_back()
            .filter(|(_, before)| before.page.end == page.start);
        for start in [
            before.map(|(start, _)| start.clone()),
            Some(page.end.clone()),
        ]
        .into_iter()
        .flatten()
        {
            let fits = |other: &Slot| {
                other.page.memory_size() + slot.page.memory_size() <= PAGE_BYTES * 3 / 2
            };
            if self
                .slots
                .get(&start)
                .is_some_and(|other| fits(other) && other.shows(version))
            {
                let other = self.remove(&start);
                let both = if start < page.start {
                    other.page.joined(&slot.page)
                } else {
                    slot.page.joined(&other.page)
                };
                slot.changes.extend(other.changes);
                slot = Slot::new(
                    Arc::new(both),
                    version,
                    slot.changes,
                    slot.forgotten.max(other.forgotten),
                );
            }
        }
        self.insert(slot);
    }

    /// Takes note that a key was written or deleted.
    pub fn change(&mut self, key: Key, version: Version) {
        self.changed = version;
        self.recent.push_back((version, key.clone()));
        let excess = self.recent.len().saturating_sub(if self.loaders == 0 {
            RECENT_MIN
        } else {
            RECENT_MAX
        });
        self.forgotten = self
            .recent
            .drain(..excess)
            .next_back()
            .map_or(self.forgotten, |(at, _)| at);
        if excess > RECENT_MIN {
            self.recent.shrink_to(2 * RECENT_MIN);
        }

        let Some((_, slot)) = self
            .slots
            .range_mut(..=&key)
            .next_back()
            .filter(|(_, slot)| key < slot.page.end)
        else {
            return;
        };
        self.memory_size -= slot.memory_size();
        slot.changes.push((version, key));
        if slot.changes.len() > CHANGES_MAX {
            slot.changes.retain(|(at, _)| *at > slot.version);
            slot.forgotten = slot.version;
        }
        self.memory_size += slot.memory_size();
        if slot.changes.len() > CHANGES_MAX {
            let keys = || slot.changes.iter().map(|(_, key)| key);
            let (first, last) = keys()
                .min()
                .cloned()
                .zip(keys().max().cloned())
                .expect("there are changes");
            self.cut(&first, &last);
        }
    }

    /// Takes note that any keys from `first` to `last` were written or deleted. Gives the pages that this is the end of.
    pub fn change_all(&mut self, first: &Key, last: &Key, version: Version) -> Vec<Arc<Page>> {
        (self.changed, self.forgotten) = (version, version);
        self.recent.clear();
        self.cut(first, last)
    }

    fn cut(&mut self, first: &Key, last: &Key) -> Vec<Arc<Page>> {
        let end = last.bytes().map_or_else(Key::end, Key::after);
        let before = self
            .slots
            .range(..first)
            .next_back()
            .filter(|(_, slot)| slot.page.end > *first);
        let start = before.map_or(first, |(start, _)| start).clone();
        let cut: Vec<Slot> = self
            .slots
            .extract_if(&start..&end, |_, _| true)
            .map(|(_, slot)| slot)
            .collect();
        self.memory_size -= cut.iter().map(Slot::memory_size).sum::<usize>();
        if let Some(slot) = cut.first().filter(|slot| slot.page.start < *first) {
            self.insert(slot.part(start, first.clone()));
        }
        if let Some(slot) = cut.last().filter(|slot| slot.page.end > end) {
            self.insert(slot.part(end, slot.page.end.clone()));
        }
        cut.into_iter().map(|slot| slot.page).collect()
    }

    /// Drops the first page from `hand` on that was not used since the last round, and gives its start.
    pub fn evict(&mut self, hand: &Key) -> Option<Key> {
        let (start, _) = self
            .slots
            .range(hand..)
            .find(|(_, slot)| !slot.is_used.swap(false, Ordering::Relaxed))?;
        let start = start.clone();
        self.remove(&start);
        Some(start)
    }
}
