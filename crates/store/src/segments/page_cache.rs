//! The pages of segments' indexes that are in memory. They go with their segment, or sooner if the process has too many.
//!
//! Each merge goes through the indexes from one end to the other. Dropping the oldest page would then drop each just before it
//! is needed, so the choice is random.

use std::ops::Deref;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use siding_disk::Result;

use crate::segments::index::Page;

/// Enough for 80 million rows that lie together, or 1.2 million that are scattered. Reading a page again takes 2 µs.
const BYTES_MAX: usize = 32 << 20;

type Slot = Mutex<Option<Arc<CachedPage>>>;
type Slots = Vec<Slot>;

static BYTES: AtomicUsize = AtomicUsize::new(0);
/// The slots that have been filled. Some are of segments that have gone since.
static FILLED: Mutex<Vec<(Weak<Slots>, usize)>> = Mutex::new(Vec::new());

/// It counts towards the limit for as long as it lives.
pub(super) struct CachedPage(Page);

impl Deref for CachedPage {
    type Target = Page;

    #[inline]
    fn deref(&self) -> &Page {
        &self.0
    }
}

impl Drop for CachedPage {
    fn drop(&mut self) {
        BYTES.fetch_sub(self.memory_size(), Ordering::Relaxed);
    }
}

/// A place for each page of one index.
pub(super) struct PageSlots(Arc<Slots>);

impl PageSlots {
    pub(super) fn new(pages: usize) -> Self {
        Self(Arc::new((0..pages).map(|_| Slot::default()).collect()))
    }

    #[inline]
    pub(super) fn get_or_read(
        &self,
        number: usize,
        read: impl FnOnce() -> Result<Page>,
    ) -> Result<Arc<CachedPage>> {
        if let Some(page) = &*self.0[number].lock() {
            return Ok(page.clone());
        }
        Ok(self.fill(number, read()?))
    }

    fn fill(&self, number: usize, page: Page) -> Arc<CachedPage> {
        BYTES.fetch_add(page.memory_size(), Ordering::Relaxed);
        let page = Arc::new(CachedPage(page));
        *self.0[number].lock() = Some(page.clone());
        let mut filled = FILLED.lock();
        if filled.len() == filled.capacity() {
            filled.retain(|(slots, _)| slots.strong_count() > 0);
            let left = filled.len();
            filled.reserve(left);
        }
        filled.push((Arc::downgrade(&self.0), number));
        while BYTES.load(Ordering::Relaxed) > BYTES_MAX && !filled.is_empty() {
            let chosen = rand::random_range(..filled.len());
            let (slots, number) = filled.swap_remove(chosen);
            if let Some(slots) = slots.upgrade() {
                *slots[number].lock() = None;
            }
        }
        page
    }
}
