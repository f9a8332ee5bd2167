//! Sorting more than fits in memory: fill a buffer, sort it, write it out as a [`Run`], and start again.

use std::sync::Arc;

use siding_disk::{Error, Result};

use crate::keys::Sink;
use crate::sort::run::{Entry, Medium, Run, RunFile, Scratch, abbreviate, key_of, put_entry};

/// Fewer ties than this, or ties that go on for longer, are settled by comparing whole keys.
const TIED_SLOTS_MIN: usize = 4;
const ABBREVIATED_BYTES_MAX: usize = 64;
/// A buffer that outgrows this takes its whole budget at once. Doubling would copy it, and touch twice the pages.
const DOUBLED_BYTES_MAX: usize = 256 << 10;

/// What is sorted in place of an entry.
#[derive(Clone, Copy)]
#[repr(Rust, packed(8))]
struct Slot {
    abbreviation: u128,
    /// Where the entry is in the buffer. Knowing its length lets the processor fetch the next ones while it copies this one.
    start: u32,
    len: u32,
}

impl Slot {
    #[inline]
    fn entry(self, entries: &[u8]) -> &[u8] {
        &entries[self.start as usize..][..self.len as usize]
    }
}

pub(crate) struct Sorter {
    scratch: Arc<Scratch>,
    budget: usize,
    /// How much of the memory for runs it leaves to others.
    spare: usize,
    entries: Vec<u8>,
    slots: Vec<Slot>,
    /// Whether the buffer's entries came in order, as a merge's rows do. They are then neither sorted nor copied.
    is_in_order: bool,
    file: Option<RunFile>,
    runs: Vec<Run>,
    /// Kept for [`Sorter::finish`], since deriving entries has no way to fail.
    failure: Option<Error>,
}

impl Sorter {
    /// A sorter that sorts about `budget` bytes at a time.
    pub(crate) fn new(scratch: &Arc<Scratch>, budget: usize) -> Self {
        Self {
            scratch: Arc::clone(scratch),
            budget,
            spare: 0,
            entries: Vec::new(),
            slots: Vec::new(),
            is_in_order: true,
            file: None,
            runs: Vec::new(),
            failure: None,
        }
    }

    /// Has it leave `bytes` of the memory for runs to other sorters.
    pub(crate) fn sparing(self, bytes: usize) -> Self {
        Self {
            spare: bytes,
            ..self
        }
    }

    #[inline]
    pub(crate) fn add(&mut self, entry: Entry<'_>) {
        let start = self.entries.len();
        if start > DOUBLED_BYTES_MAX && self.entries.capacity() < self.budget {
            self.entries.reserve_exact(self.budget);
        }
        let follows = |last: &Slot| key_of(last.entry(&self.entries)) <= entry.0;
        self.is_in_order = self.is_in_order && self.slots.last().is_none_or(follows);
        put_entry(&mut self.entries, entry);
        let end = u32::try_from(self.entries.len()).expect("no row comes near 4 GB");
        self.slots.push(Slot {
            abbreviation: abbreviate(entry.0),
            start: start as u32,
            len: end - start as u32,
        });
        if self.entries.len() + size_of_val(&self.slots[..]) >= self.budget {
            self.end_run(false);
        }
    }

    /// Whether all that was added so far could be kept.
    pub(crate) fn status(&self) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// All that was added, oldest run first. What never filled the buffer stays in memory.
    pub(crate) fn finish(mut self) -> Result<Vec<Run>> {
        self.runs()?;
        Ok(self.runs)
    }

    /// The same, for a sorter that is to be finished later.
    pub(crate) fn runs(&mut self) -> Result<&[Run]> {
        self.end_run(self.runs.is_empty());
        self.status()?;
        Ok(&self.runs)
    }

    /// Frees the buffer, for a sorter that has had all its entries and may wait long.
    pub(crate) fn set_aside(&mut self) -> Result<()> {
        self.end_run(false);
        (self.entries, self.slots) = Default::default();
        self.status()
    }

    fn end_run(&mut self, stays_in_memory: bool) {
        if !self.slots.is_empty() && self.failure.is_none() {
            self.failure = self.write_run(stays_in_memory).err();
        }
        self.entries.clear();
        self.slots.clear();
        self.is_in_order = true;
    }

    fn write_run(&mut self, stays_in_memory: bool) -> Result<()> {
        let bytes = self.entries.len();
        let reservation = self.scratch.reserve(bytes, self.spare);
        let medium = if stays_in_memory || reservation.is_some() {
            if self.is_in_order {
                let lengths = self.slots.iter().map(|slot| slot.len as usize);
                let run = Run::adopt(std::mem::take(&mut self.entries), lengths, reservation)?;
                self.runs.push(run);
                return Ok(());
            }
            Medium::Memory(bytes, reservation)
        } else {
            Medium::File(match &mut self.file {
                Some(file) => file,
                none => none.insert(RunFile::create_in(&self.scratch.folder)?),
            })
        };
        if !self.is_in_order {
            sort(&mut self.slots, &self.entries, 0);
        }
        let entries = self.slots.iter().map(|slot| slot.entry(&self.entries));
        self.runs.push(Run::write(entries, medium)?);
        Ok(())
    }
}

/// Sorts slots whose keys agree in their first `depth` bytes, and are abbreviated from there.
///
/// Keys start with ids that many of them share. Comparing those in full would miss the processor's
/// cache twice for each comparison, so ties are abbreviated again further on, and sorted by that.
/// The sort is stable, which keeps equal keys in order and is quick on sorted stretches.
fn sort(slots: &mut [Slot], entries: &[u8], depth: usize) {
    let key = |slot: Slot| key_of(slot.entry(entries));
    slots.sort_by_key(|slot| slot.abbreviation);

    let depth = depth + size_of::<u128>();
    for tied in slots.chunk_by_mut(|one, next| { one.abbreviation } == { next.abbreviation }) {
        if tied.len() < TIED_SLOTS_MIN || depth >= ABBREVIATED_BYTES_MAX {
            tied.sort_by_key(|slot| key(*slot));
            continue;
        }
        for slot in tied.iter_mut() {
            slot.abbreviation = abbreviate(key(*slot).get(depth..).unwrap_or_default());
        }
        sort(tied, entries, depth);
    }
}

impl Sink for Sorter {
    fn put(&mut self, key: &[u8], value: &[u8]) {
        self.add((key, Some(value)));
    }

    fn delete(&mut self, key: &[u8]) {
        self.add((key, None));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::sort::run::{Merge, split_keys};

    proptest! {
        #[test]
        fn the_last_value_of_each_key_comes_back_in_order(
            mut entries in vec((vec(0..3u8, 0..4), prop::option::of(0..3000usize)), 0..200),
            prefix_len in prop::sample::select(vec![0, 15, 30, 70]),
            budget in 100..200_000usize,
            memory in 0..200_000usize,
            parts in 1..5usize,
            in_order in 0..400usize,
        ) {
            let in_order = in_order.min(entries.len()) * (in_order % 2);
            entries[..in_order].sort_by(|one, other| one.0.cmp(&other.0));
            let folder = tempfile::tempdir().unwrap();
            let scratch = Scratch::new(folder.path().to_owned(), memory);
            let mut sorter = Sorter::new(&scratch, budget);
            let mut expected = BTreeMap::new();
            for (suffix, len) in entries {
                let key = [vec![7; prefix_len], suffix].concat();
                let value = len.map(|len| vec![len as u8; len]);
                sorter.add((&key, value.as_deref()));
                expected.insert(key, value);
            }
            let runs = sorter.finish().unwrap();
            let starts = split_keys(&runs.iter().collect::<Vec<_>>(), parts);
            let mut found = Vec::new();
            for (index, start) in starts.iter().enumerate() {
                let mut merge = Merge::new(&runs, start, starts.get(index + 1).map(Vec::as_slice)).unwrap();
                while let Some((key, value)) = merge.next_latest().unwrap() {
                    found.push((key.to_vec(), value.map(<[u8]>::to_vec)));
                }
            }
            prop_assert_eq!(found, expected.into_iter().collect::<Vec<_>>());
            drop(runs);
            prop_assert!(scratch.reserve(memory, 0).is_some(), "runs give their memory back");
        }
    }
}
