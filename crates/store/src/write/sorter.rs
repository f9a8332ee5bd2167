//! Sorting more than fits in memory: fill a buffer, sort it, write it out as a [`Run`], and start again.

use std::path::PathBuf;

use siding_crdt::bytes::Reader;
use siding_disk::{Error, Result};

use crate::keys::Sink;
use crate::write::run::{Entry, Run, RunFile, abbreviate, put_entry, read_entry};

/// Fewer ties than this, or ties that go on for longer, are settled by comparing whole keys.
const TIED_SLOTS_MIN: usize = 4;
const ABBREVIATED_BYTES_MAX: usize = 64;

pub(crate) struct Sorter {
    scratch: PathBuf,
    budget: usize,
    entries: Vec<u8>,
    /// Each entry's abbreviated key, and where it starts.
    slots: Vec<(u128, usize)>,
    file: Option<RunFile>,
    runs: Vec<Run>,
    /// Kept for [`Sorter::finish`], since deriving entries has no way to fail.
    failure: Option<Error>,
}

impl Sorter {
    /// A sorter that holds about `budget` bytes in memory, and the rest in a file in `scratch`.
    pub(crate) fn new(scratch: PathBuf, budget: usize) -> Self {
        Self {
            scratch,
            budget,
            entries: Vec::new(),
            slots: Vec::new(),
            file: None,
            runs: Vec::new(),
            failure: None,
        }
    }

    #[inline]
    pub(crate) fn add(&mut self, entry: Entry<'_>) {
        self.slots.push((abbreviate(entry.0), self.entries.len()));
        put_entry(&mut self.entries, entry);
        if self.entries.len() + size_of_val(&self.slots[..]) >= self.budget {
            self.failure = self.failure.take().or_else(|| self.spill().err());
            self.entries.clear();
            self.slots.clear();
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
        self.status()?;
        if !self.slots.is_empty() {
            self.write_run()?;
            self.entries.clear();
            self.slots.clear();
        }
        Ok(&self.runs)
    }

    /// Frees the buffer, for a sorter that has had all its entries and may wait long.
    pub(crate) fn set_aside(&mut self) -> Result<()> {
        if !self.slots.is_empty() {
            self.failure = self.failure.take().or_else(|| self.spill().err());
        }
        (self.entries, self.slots) = Default::default();
        self.status()
    }

    fn spill(&mut self) -> Result<()> {
        if self.file.is_none() {
            self.file = Some(RunFile::create_in(&self.scratch)?);
        }
        self.write_run()
    }

    fn write_run(&mut self) -> Result<()> {
        let entry = |at: usize| {
            read_entry(&mut Reader(&self.entries[at..])).expect("a slot is an entry's start")
        };
        sort(&mut self.slots, &self.entries, 0);
        self.runs.push(Run::write(
            self.slots.iter().map(|slot| entry(slot.1)),
            self.file.as_mut(),
        )?);
        Ok(())
    }
}

/// Sorts slots whose keys agree in their first `depth` bytes, and are abbreviated from there.
///
/// Keys start with ids that many of them share. Comparing those in full would miss the processor's
/// cache twice for each comparison, so ties are abbreviated again further on, and sorted by that.
/// The sort is stable, which keeps equal keys in order and is quick on sorted stretches.
fn sort(slots: &mut [(u128, usize)], entries: &[u8], depth: usize) {
    let key = |at: usize| {
        Reader(&entries[at..])
            .sized()
            .expect("a slot is an entry's start")
    };
    slots.sort_by_key(|(abbreviation, _)| *abbreviation);

    let depth = depth + size_of::<u128>();
    for tied in slots.chunk_by_mut(|one, next| one.0 == next.0) {
        if tied.len() < TIED_SLOTS_MIN || depth >= ABBREVIATED_BYTES_MAX {
            tied.sort_by_key(|(_, at)| key(*at));
            continue;
        }
        for (abbreviation, at) in tied.iter_mut() {
            *abbreviation = abbreviate(key(*at).get(depth..).unwrap_or_default());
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
    use crate::write::run::{Merge, split_keys};

    proptest! {
        #[test]
        fn the_last_value_of_each_key_comes_back_in_order(
            entries in vec((vec(0..3u8, 0..4), prop::option::of(0..3000usize)), 0..200),
            prefix_len in prop::sample::select(vec![0, 15, 30, 70]),
            budget in 100..200_000usize,
            parts in 1..5usize,
        ) {
            let scratch = tempfile::tempdir().unwrap();
            let mut sorter = Sorter::new(scratch.path().to_owned(), budget);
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
        }
    }
}
