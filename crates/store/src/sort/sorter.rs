//! Sorting more than fits in memory: fill a buffer, sort it, write it out as a [`Run`], and start again.

use std::sync::Arc;

use siding_disk::{Error, Result};

use crate::keys::Sink;
use crate::sort::order::{Slot, StemLen, visit_sorted};
use crate::sort::run::{Entry, Medium, Run, RunFile, RunWriter, Scratch, key_of, put_entry};

/// The table and the series of a row's key.
const ROW_STEM_LEN: usize = 13;
/// What sorting takes for each entry. Lists of slots grow by doubling.
const SLOT_BYTES: usize = size_of::<Slot>() * 3 / 2;
/// A buffer that outgrows this takes its whole budget at once. Doubling would copy it, and touch twice the pages.
const DOUBLED_BYTES_MAX: usize = 256 << 10;

pub(crate) struct Sorter {
    scratch: Arc<Scratch>,
    budget: usize,
    /// How much of the memory for runs it leaves to others.
    spare: usize,
    entries: Vec<u8>,
    count: usize,
    /// Where the last of them starts.
    last: usize,
    stem_len: StemLen,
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
            count: 0,
            last: 0,
            stem_len: |_| ROW_STEM_LEN,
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

    /// For other keys than rows'. It sorts any rightly, and those with these stems most quickly.
    pub(crate) fn with_stems(self, stem_len: StemLen) -> Self {
        Self { stem_len, ..self }
    }

    #[inline]
    pub(crate) fn add(&mut self, entry: Entry<'_>) {
        let start = self.entries.len();
        if start > DOUBLED_BYTES_MAX && self.entries.capacity() < self.budget {
            self.entries.reserve_exact(self.budget);
        }
        let last = std::mem::replace(&mut self.last, start);
        self.is_in_order =
            self.is_in_order && (start == 0 || key_of(&self.entries[last..]) <= entry.0);
        put_entry(&mut self.entries, entry);
        self.count += 1;
        if self.entries.len() + self.count * SLOT_BYTES >= self.budget {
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
        self.entries = Vec::new();
        self.status()
    }

    fn end_run(&mut self, stays_in_memory: bool) {
        if self.count > 0 && self.failure.is_none() {
            self.failure = self.write_run(stays_in_memory).err();
        }
        self.entries.clear();
        self.count = 0;
        self.is_in_order = true;
    }

    fn write_run(&mut self, stays_in_memory: bool) -> Result<()> {
        let bytes = self.entries.len();
        let reservation = self.scratch.reserve(bytes, self.spare);
        let medium = if stays_in_memory || reservation.is_some() {
            if self.is_in_order {
                let run = Run::adopt(std::mem::take(&mut self.entries), reservation)?;
                self.runs.push(run);
                return Ok(());
            }
            Medium::Memory(reservation)
        } else {
            Medium::File(match &mut self.file {
                Some(file) => file,
                none => none.insert(RunFile::create_in(&self.scratch.folder)?),
            })
        };
        let mut writer = RunWriter::new(&self.entries, medium);
        if self.is_in_order {
            writer.add_all()?;
        } else {
            visit_sorted(&self.entries, self.stem_len, |range| writer.add(range))?;
        }
        self.runs.push(writer.finish()?);
        Ok(())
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

    #[test]
    fn thousands_of_keys_that_begin_alike_come_back_in_order() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch::new(folder.path().to_owned(), 100_000);
        let (mut sorter, mut expected) = (Sorter::new(&scratch, 200_000), BTreeMap::new());
        for number in 0..9000u32 {
            let key = [&[7; 40][..], &(number * 7919 % 2503).to_be_bytes()].concat();
            sorter.put(&key, &number.to_be_bytes());
            expected.insert(key, number.to_be_bytes());
        }
        let runs = sorter.finish().unwrap();
        let mut merge = Merge::new(&runs, &[], None).unwrap();
        for (key, value) in &expected {
            assert_eq!(
                merge.next_latest().unwrap(),
                Some((&key[..], Some(&value[..])))
            );
        }
        assert!(merge.peek().is_none());
    }

    proptest! {
        #[test]
        fn the_last_value_of_each_key_comes_back_in_order(
            mut entries in vec((vec(0..3u8, 0..4), prop::option::of(0..3000usize)), 0..400),
            prefix_len in prop::sample::select(vec![0, 3, 11, 15, 23, 30, 70, 100]),
            value_len_limit in prop::sample::select(vec![1, 24, 3000]),
            budget in 100..200_000usize,
            memory in 0..200_000usize,
            parts in 1..5usize,
            in_order in 0..400usize,
            has_stems in any::<bool>(),
        ) {
            let in_order = in_order.min(entries.len()) * (in_order % 2);
            entries[..in_order].sort_by(|one, other| one.0.cmp(&other.0));
            let folder = tempfile::tempdir().unwrap();
            let scratch = Scratch::new(folder.path().to_owned(), memory);
            let stem_len = |key: &[u8]| [2, 0, 1, 13][key.first().map_or(0, |it| *it % 4) as usize];
            let sorter = Sorter::new(&scratch, budget);
            let mut sorter = if has_stems { sorter.with_stems(stem_len) } else { sorter };
            let mut expected = BTreeMap::new();
            for (suffix, len) in entries {
                let key = [vec![7; prefix_len], suffix].concat();
                let value = len.map(|len| vec![len as u8; len % value_len_limit]);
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
