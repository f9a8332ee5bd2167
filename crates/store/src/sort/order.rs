//! Putting a buffer of entries into the order of their keys.
//!
//! Keys start with a *stem* that thousands of them share, such as an index's id or a lane. Entries are dealt out by their
//! stems, and each stem's are then sorted as plain numbers: the next bytes of the key, and where the entry is. That last part
//! keeps equal keys in the order in which they came.

use std::ops::Range;

use foldhash::HashMap;
use siding_disk::Result;

use crate::sort::run::{abbreviate, abbreviate_long, entry_at, fetch, key_of};

/// What [`abbreviate_long`] keeps.
const STEM_BYTES_MAX: usize = 32;
/// Fewer ties than this, or ties that go on for longer, are settled by comparing whole keys.
const TIED_SLOTS_MIN: usize = 4;
const ABBREVIATED_BYTES_MAX: usize = 80;
/// So many entries are brought into the processor's cache together.
const FETCHED_AT_ONCE: usize = 128;
/// Nearly all short entries end within this many bytes.
const FETCHED_BYTES: usize = 48;

/// How long a key's stem is, unless the key is shorter. It may depend only on the first byte.
pub(crate) type StemLen = fn(&[u8]) -> usize;

/// What is sorted in place of an entry: some bytes of its key, and then where it starts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Slot(u128);

impl Slot {
    const KEY_BYTES: usize = 12;

    #[inline]
    fn new(key: &[u8], depth: usize, start: usize) -> Self {
        let rest = abbreviate(key.get(depth..).unwrap_or_default());
        Self(rest >> u32::BITS << u32::BITS | u128::from(start as u32))
    }

    #[inline]
    fn start(self) -> usize {
        self.0 as u32 as usize
    }

    #[inline]
    fn ties_with(&self, other: &Self) -> bool {
        (self.0 ^ other.0) >> u32::BITS == 0
    }
}

/// Shows `visit` where each entry of `buffer` is, in order.
pub(super) fn visit_sorted(
    buffer: &[u8],
    stem_len: StemLen,
    mut visit: impl FnMut(Range<usize>) -> Result<()>,
) -> Result<()> {
    assert!(
        u32::try_from(buffer.len()).is_ok(),
        "no row comes near 4 GB"
    );
    for (depth, mut slots) in deal(buffer, stem_len) {
        slots.sort_unstable();
        let mut rest = &mut slots[..];
        while let Some(last) = rest.iter().take(FETCHED_AT_ONCE).next_back() {
            let least = rest.len().min(FETCHED_AT_ONCE);
            let tied = rest[least..].iter().take_while(|it| it.ties_with(last));
            let some;
            (some, rest) = rest.split_at_mut(least + tied.count());
            // Very many ties would have left the cache again by their turn.
            let are_many = some.len() > 4 * FETCHED_AT_ONCE;
            if !are_many {
                fetch_entries(some, buffer);
            }
            settle_ties(some, buffer, depth + Slot::KEY_BYTES);
            for slots in some.chunks(FETCHED_AT_ONCE) {
                if are_many {
                    fetch_entries(slots, buffer);
                }
                for slot in slots {
                    visit(slot.start()..entry_at(buffer, slot.start()).1)?;
                }
            }
        }
    }
    Ok(())
}

/// The slots of each stem in the order of the stems, each with the stem's length.
fn deal(buffer: &[u8], stem_len: StemLen) -> impl Iterator<Item = (usize, Vec<Slot>)> {
    let stem_of = |key: &[u8]| {
        let depth = stem_len(key).clamp(1, STEM_BYTES_MAX).min(key.len());
        (abbreviate_long(&key[..depth]), depth)
    };
    let mut stems = HashMap::<_, Vec<Slot>>::default();
    let (mut stem, mut slots, mut start) = (None, &mut Vec::new(), 0);
    while start < buffer.len() {
        let (key, end) = entry_at(buffer, start);
        let own @ (_, depth) = stem_of(key);
        // An index that is being built has only one.
        if stem.replace(own) != Some(own) {
            slots = stems.entry(own).or_default();
        }
        slots.push(Slot::new(key, depth, start));
        start = end;
    }
    let mut stems = Vec::from_iter(stems);
    stems.sort_unstable_by_key(|(stem, _)| *stem);
    stems.into_iter().map(|((_, depth), slots)| (depth, slots))
}

#[inline]
fn fetch_entries(slots: &[Slot], buffer: &[u8]) {
    for offset in [0, FETCHED_BYTES - 1] {
        fetch(
            slots
                .iter()
                .filter_map(|it| buffer.get(it.start() + offset)),
        );
    }
}

/// Completes the order of sorted `slots`, which stand for their keys up to `depth`.
fn settle_ties(slots: &mut [Slot], buffer: &[u8], depth: usize) {
    let key = |slot: &Slot| key_of(&buffer[slot.start()..]);
    for tied in slots.chunk_by_mut(Slot::ties_with) {
        if tied.len() < TIED_SLOTS_MIN || depth >= ABBREVIATED_BYTES_MAX {
            tied.sort_by_key(key);
            continue;
        }
        for slot in tied.iter_mut() {
            *slot = Slot::new(key(slot), depth, slot.start());
        }
        tied.sort_unstable();
        settle_ties(tied, buffer, depth + Slot::KEY_BYTES);
    }
}
