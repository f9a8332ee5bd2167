//! A filter of the rows that one segment has, for look-ups of single rows while many layers stand.
//!
//! The search of an index misses the processor's cache several times, and a filter does once. A segment gets one when it has
//! been searched in vain often enough to pay for that, so a node that only merges makes none.

use std::hash::BuildHasher;
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::FixedState;
use siding_disk::Result;

use crate::segments::index::{Page, PageSummary};
use crate::segments::window::{Ending, Window};

/// Scattered rows then pass by chance one time in thirty at most.
const GROUPS_FOR_EACH_WORD: usize = 2;
/// Reading a page of the index for the filter costs about as much as so many searches.
const SEARCHES_FOR_EACH_PAGE: usize = 2;
/// For all filters of the process. That is two million scattered rows or more.
const BYTES_MAX: usize = 16 << 20;

static BYTES: AtomicUsize = AtomicUsize::new(0);

#[derive(Default)]
pub(super) struct RowFilter {
    /// Each has the slots of some windows, turned by an amount that differs for each.
    words: OnceLock<Box<[u64]>>,
    vain_searches: AtomicUsize,
}

/// The word of a window among so many, and how far its slots are turned.
#[inline]
fn place_of(window: Window, words: usize) -> (usize, u32) {
    let hash = FixedState::default().hash_one((window.series, window.number));
    (hash as usize & (words - 1), (hash >> 58) as u32)
}

impl RowFilter {
    #[inline]
    pub(super) fn may_have(&self, window: Window, row: Ending) -> bool {
        self.words.get().is_none_or(|words| {
            let (word, turn) = place_of(window, words.len());
            words[word].rotate_right(turn) >> row.slot() & 1 == 1
        })
    }

    /// Takes note that the index, which has these `pages`, was searched for a row that it lacks.
    pub(super) fn note_vain_search(
        &self,
        pages: &[PageSummary],
        read: impl Fn(&PageSummary) -> Result<Page>,
    ) {
        if self.words.get().is_some()
            || self.vain_searches.fetch_add(1, Relaxed) != SEARCHES_FOR_EACH_PAGE * pages.len()
        {
            return;
        }
        // A footer's word for the size is no reason to take more memory.
        let groups = pages
            .iter()
            .map(|it| it.groups.min(it.extent.length) as usize);
        let count = (groups.sum::<usize>() / GROUPS_FOR_EACH_WORD).next_power_of_two();
        if BYTES.load(Relaxed) + count * size_of::<u64>() > BYTES_MAX {
            return;
        }
        let mut words = vec![0u64; count].into_boxed_slice();
        for summary in pages {
            // Whoever needs that page will report it.
            let Ok(page) = read(summary) else {
                return;
            };
            for (window, slots) in page.slots() {
                let (word, turn) = place_of(window, count);
                words[word] |= slots.rotate_left(turn);
            }
        }
        self.words.get_or_init(|| {
            BYTES.fetch_add(size_of_val(&*words), Relaxed);
            words
        });
    }
}

impl Drop for RowFilter {
    fn drop(&mut self) {
        if let Some(words) = self.words.get() {
            BYTES.fetch_sub(size_of_val(&**words), Relaxed);
        }
    }
}
