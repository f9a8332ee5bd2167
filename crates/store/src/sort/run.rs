//! Sorted runs of keys and values, in memory or in a scratch file, and the merging of many into one order.
//!
//! ```text
//! entry:          | key's length: varint | key | 0 for a deletion, else the value's length + 1: varint | value |
//! block:          entries, about 16 KB of them. Equal keys are never split between blocks.
//!                 A huge value has a block to itself, so that looking up its neighbours does not read it.
//! ```
//!
//! A block of short entries is kept in [shorthand](super::shorthand), and any other is compressed with LZ4 if it goes to a file.
//! Its place and checksum there are kept in memory, with short bounds of its keys.
//!
//! Runs stay in memory while all of the node's together fit in their share of it ([`Scratch`]).
//! They live no longer than the process, so their files have no names and need no cleaning up.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use siding_crdt::bytes::{Reader, put_sized, put_varint};
use siding_disk::{Error, Result, check_scratch_room};
use siding_platform::files::FileExt;

use crate::sort::shorthand;

const BLOCK_BYTES: usize = 16 << 10;
/// Blocks go to a file in writes of up to this much, or one by one if they are larger.
const WRITE_BYTES: usize = 64 << 10;
/// An index's key can be a whole large value, so only this much of one is kept in memory.
const BOUND_BYTES: usize = 256;
/// Handling one more entry is about as much work as this many more bytes.
const ENTRY_WEIGHT: usize = 200;
const CACHE_LINE_BYTES: usize = 64;

/// A key with its value, or with none if it is to be deleted.
pub(crate) type Entry<'a> = (&'a [u8], Option<&'a [u8]>);

#[inline]
pub(crate) fn put_entry(out: &mut Vec<u8>, (key, value): Entry<'_>) {
    put_sized(out, key);
    put_varint(out, value.map_or(0, |value| value.len() as u64 + 1));
    out.extend_from_slice(value.unwrap_or_default());
}

#[inline(always)]
pub(crate) fn read_entry<'a>(reader: &mut Reader<'a>) -> Option<Entry<'a>> {
    let key = reader.sized()?;
    match reader.varint()? {
        0 => Some((key, None)),
        len => Some((key, Some(reader.take(len as usize - 1)?))),
    }
}

/// The key of the entry that `bytes` start with.
#[inline(always)]
pub(crate) fn key_of(bytes: &[u8]) -> &[u8] {
    Reader(bytes).sized().expect("an entry starts with its key")
}

/// The key of the entry at `start`, and where that entry ends.
#[inline(always)]
pub(super) fn entry_at(buffer: &[u8], start: usize) -> (&[u8], usize) {
    let mut reader = Reader(&buffer[start..]);
    let (key, _) = read_entry(&mut reader).expect("the buffer has whole entries");
    (key, buffer.len() - reader.0.len())
}

/// The first 16 bytes of a key as a number, which settles most comparisons without following a pointer.
#[inline]
pub fn abbreviate(key: &[u8]) -> u128 {
    if let Some(front) = key.first_chunk() {
        return u128::from_be_bytes(*front);
    }
    // Both ways are quicker than a call of `memcpy`, whose result would then be read back from memory.
    if let (Some(front), Some(back)) = (key.first_chunk(), key.last_chunk()) {
        let rest = u64::from_be_bytes(*back).unbounded_shl(8 * (16 - key.len() as u32));
        return u128::from(u64::from_be_bytes(*front)) << 64 | u128::from(rest);
    }
    let bytes = key.iter().fold(0, |sum, byte| sum << 8 | u128::from(*byte));
    bytes.unbounded_shl(8 * (16 - key.len() as u32))
}

/// Brings `bytes` into the processor's cache. It waits for many at once in so short a loop, and for one at a time in a long one.
#[inline]
pub(super) fn fetch<'a>(bytes: impl Iterator<Item = &'a u8>) {
    std::hint::black_box(bytes.fold(0, |all, byte| all ^ byte));
}

/// Where a node keeps its runs.
pub(crate) struct Scratch {
    pub(crate) folder: PathBuf,
    /// How many more bytes of them may stay in memory.
    room: AtomicUsize,
}

impl Scratch {
    pub(crate) fn new(folder: PathBuf, memory_bytes: usize) -> Arc<Self> {
        let room = AtomicUsize::new(memory_bytes);
        Arc::new(Self { folder, room })
    }

    /// Reserves memory for a run, if that leaves some to `spare`.
    pub(crate) fn reserve(self: &Arc<Self>, bytes: usize, spare: usize) -> Option<Reservation> {
        let take = |room: usize| room.checked_sub(bytes).filter(|left| *left >= spare);
        self.room.try_update(Relaxed, Relaxed, take).ok()?;
        Some(Reservation(Arc::clone(self), bytes))
    }
}

/// Gives its bytes back when it is dropped.
pub(crate) struct Reservation(Arc<Scratch>, usize);

impl Reservation {
    fn shrink_to(&mut self, bytes: usize) {
        let spare = self.1.saturating_sub(bytes);
        self.0.room.fetch_add(spare, Relaxed);
        self.1 -= spare;
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.room.fetch_add(self.1, Relaxed);
    }
}

/// Where a new run is to be kept.
pub(crate) enum Medium<'a> {
    /// Only a sorter's one and only run may go without a reservation.
    Memory(Option<Reservation>),
    File(&'a mut RunFile),
}

/// A scratch file that runs are appended to.
pub(crate) struct RunFile {
    pub(crate) file: Arc<File>,
    pub(crate) len: u64,
    folder: PathBuf,
}

impl RunFile {
    pub(crate) fn create_in(folder: &Path) -> Result<Self> {
        Ok(Self {
            file: Arc::new(tempfile::tempfile_in(folder)?),
            len: 0,
            folder: folder.to_owned(),
        })
    }

    fn append(&mut self, bytes: &[u8]) -> Result<()> {
        check_scratch_room(&self.folder, self.len, bytes.len())?;
        self.file.write_all_at(bytes, self.len)?;
        self.len += bytes.len() as u64;
        Ok(())
    }
}

/// How a block's entries are kept.
#[derive(Clone, Copy)]
enum Form {
    Plain,
    Shorthand,
    Lz4,
}

enum Place {
    /// Where it is in [`Run::memory`].
    Memory(Range<usize>),
    Disk {
        file: Arc<File>,
        offset: u64,
        len: usize,
        checksum: u32,
    },
}

/// `key` if it is short, and else a short key that is greater.
fn upper_bound(key: &[u8]) -> Box<[u8]> {
    if key.len() > BOUND_BYTES
        && let Some(last) = key[..BOUND_BYTES].iter().rposition(|byte| *byte < u8::MAX)
    {
        return [&key[..last], &[key[last] + 1]].concat().into();
    }
    key.into()
}

/// The first `N` bytes of `key`, or all if it has fewer.
fn front<const N: usize>(key: &[u8]) -> &[u8] {
    &key[..key.len().min(N)]
}

struct Block {
    /// The front of its first key, so none of its keys is less.
    first_key: Box<[u8]>,
    /// The [`upper_bound`] of its last key.
    last_key: Box<[u8]>,
    /// Its bytes, and [`ENTRY_WEIGHT`] for each entry.
    weight: usize,
    /// Of its entries, in whatever form they are kept.
    bytes: usize,
    form: Form,
    place: Place,
}

/// Entries in key order. Equal keys are in the order in which they were added.
#[derive(Default)]
pub(crate) struct Run {
    blocks: Vec<Block>,
    /// Its blocks, unless they are in a file.
    memory: Vec<u8>,
    _reservation: Option<Reservation>,
    /// Before compression.
    pub(crate) bytes: usize,
    /// The most of it that a [`Merge`] holds in memory at once.
    pub(crate) largest_block_bytes: usize,
}

/// Makes a run of the entries in a buffer, each as [`put_entry`] has written it.
pub(super) struct RunWriter<'a> {
    buffer: &'a [u8],
    medium: Medium<'a>,
    /// Whether the blocks stay where they are, so that the buffer can become the run's memory.
    is_in_place: bool,
    /// Where the entries of the next block are, and what they come to.
    entries: Vec<Range<usize>>,
    bytes: usize,
    gathered: Vec<u8>,
    /// The run's memory, or what has yet to go to its file.
    out: Vec<u8>,
    run: Run,
}

impl<'a> RunWriter<'a> {
    pub(super) fn new(buffer: &'a [u8], medium: Medium<'a>) -> Self {
        Self {
            buffer,
            medium,
            is_in_place: false,
            entries: Vec::new(),
            bytes: 0,
            gathered: Vec::new(),
            out: Vec::new(),
            run: Run::default(),
        }
    }

    /// Adds the entry at `range` of the buffer. Keys must not descend.
    #[inline]
    pub(super) fn add(&mut self, range: Range<usize>) -> Result<()> {
        let key = |range: &Range<usize>| key_of(&self.buffer[range.start..]);
        if self.bytes + range.len() > BLOCK_BYTES
            && (self.entries.last()).is_some_and(|last| key(last) != key(&range))
        {
            self.end_block()?;
        }
        self.bytes += range.len();
        self.entries.push(range);
        Ok(())
    }

    /// Adds all of the buffer's entries, which are in order.
    pub(super) fn add_all(&mut self) -> Result<()> {
        let mut start = 0;
        while start < self.buffer.len() {
            let (_, end) = entry_at(self.buffer, start);
            self.add(std::mem::replace(&mut start, end)..end)?;
        }
        Ok(())
    }

    pub(super) fn finish(mut self) -> Result<Run> {
        self.end_block()?;
        match self.medium {
            Medium::Memory(reservation) => Ok(self.run.holding(self.out, reservation)),
            Medium::File(file) => file.append(&self.out).map(|()| self.run),
        }
    }

    fn end_block(&mut self) -> Result<()> {
        let (Some(first), Some(last)) = (self.entries.first(), self.entries.last()) else {
            return Ok(());
        };
        let [first, last] = [first, last].map(|it| key_of(&self.buffer[it.start..]));
        let (form, place) = if self.is_in_place {
            let start = self.run.bytes;
            (Form::Plain, Place::Memory(start..start + self.bytes))
        } else {
            self.keep_block()?
        };
        let bytes = std::mem::take(&mut self.bytes);
        self.run.blocks.push(Block {
            first_key: front::<BOUND_BYTES>(first).into(),
            last_key: upper_bound(last),
            weight: bytes + self.entries.len() * ENTRY_WEIGHT,
            bytes,
            form,
            place,
        });
        self.run.bytes += bytes;
        self.run.largest_block_bytes = self.run.largest_block_bytes.max(bytes);
        self.entries.clear();
        Ok(())
    }

    fn keep_block(&mut self) -> Result<(Form, Place)> {
        match &mut self.medium {
            Medium::Memory(_) if self.out.is_empty() => self.out.reserve_exact(self.buffer.len()),
            Medium::File(file) if self.out.len() + self.bytes > WRITE_BYTES => {
                file.append(&self.out)?;
                self.out.clear();
            }
            _ => {}
        }
        let (buffer, entries, out) = (self.buffer, &self.entries[..], &mut self.out);
        let gather = |out: &mut Vec<u8>| {
            for range in entries {
                out.extend_from_slice(&buffer[range.clone()]);
            }
        };
        let start = out.len();
        let form = if shorthand::suits(buffer, entries) {
            shorthand::write(buffer, entries, self.bytes, out);
            Form::Shorthand
        } else if let Medium::Memory(_) = self.medium {
            gather(out);
            Form::Plain
        } else {
            self.gathered.clear();
            gather(&mut self.gathered);
            // A huge block is not copied again.
            match lz4_flex::compress(&self.gathered) {
                compressed if out.is_empty() => *out = compressed,
                compressed => out.extend_from_slice(&compressed),
            }
            Form::Lz4
        };
        let place = match &self.medium {
            Medium::Memory(_) => Place::Memory(start..out.len()),
            Medium::File(file) => Place::Disk {
                file: Arc::clone(&file.file),
                offset: file.len + start as u64,
                len: out.len() - start,
                checksum: crc32fast::hash(&out[start..]),
            },
        };
        Ok((form, place))
    }
}

impl Run {
    /// Makes a run of entries that are in order in `memory`, without a copy.
    pub(super) fn adopt(memory: Vec<u8>, reservation: Option<Reservation>) -> Result<Self> {
        let mut writer = RunWriter::new(&memory, Medium::Memory(None));
        writer.is_in_place = true;
        writer.add_all()?;
        Ok(writer.finish()?.holding(memory, reservation))
    }

    fn holding(self, mut memory: Vec<u8>, mut reservation: Option<Reservation>) -> Self {
        memory.shrink_to_fit();
        if let Some(reservation) = &mut reservation {
            reservation.shrink_to(memory.len());
        }
        Self {
            memory,
            _reservation: reservation,
            ..self
        }
    }

    /// Calls `found` with each entry that starts with one of the ascending `prefixes`, and the number of that prefix.
    /// No block is read twice, nor at all unless it can have such an entry.
    pub(crate) fn find<const N: usize>(
        &self,
        prefixes: &[[u8; N]],
        mut found: impl FnMut(usize, Entry<'_>),
    ) -> Result<()> {
        let (mut next, mut blocks) = (0, &self.blocks[..]);
        while let Some(wanted) = prefixes.get(next) {
            blocks = &blocks[blocks.partition_point(|block| block.last_key[..] < wanted[..])..];
            let Some(block) = blocks.first() else { break };
            let passed = prefixes[next..]
                .partition_point(|prefix| prefix[..] < *front::<N>(&block.first_key));
            next += passed;
            if passed > 0 {
                continue;
            }
            let bytes = block.read(&self.memory)?;
            let mut reader = Reader(&bytes);
            while let Some(entry) = read_entry(&mut reader) {
                next += prefixes[next..]
                    .iter()
                    .take_while(|prefix| prefix[..] < *front::<N>(entry.0))
                    .count();
                match prefixes.get(next) {
                    Some(prefix) if entry.0.starts_with(prefix) => found(next, entry),
                    Some(_) => {}
                    None => break,
                }
            }
            blocks = &blocks[1..];
        }
        Ok(())
    }

    /// The blocks that can have keys from `start` up to but not including `end`.
    fn blocks_between(&self, start: &[u8], end: Option<&[u8]>) -> &[Block] {
        let blocks = &self.blocks[self
            .blocks
            .partition_point(|block| &block.last_key[..] < start)..];
        &blocks[..blocks.partition_point(|block| end.is_none_or(|end| &block.first_key[..] < end))]
    }
}

impl Block {
    /// `memory` is its run's.
    fn read<'a>(&self, memory: &'a [u8]) -> Result<Cow<'a, [u8]>> {
        let damaged = || Error::damaged("a scratch file");
        let kept = match &self.place {
            Place::Memory(range) => {
                let kept = &memory[range.clone()];
                fetch(kept.iter().take(BLOCK_BYTES).step_by(CACHE_LINE_BYTES));
                Cow::Borrowed(kept)
            }
            Place::Disk {
                file,
                offset,
                len,
                checksum,
            } => {
                let mut kept = vec![0; *len];
                file.read_exact_at(&mut kept, *offset)?;
                if crc32fast::hash(&kept) != *checksum {
                    return Err(damaged());
                }
                Cow::Owned(kept)
            }
        };
        Ok(match self.form {
            Form::Plain => kept,
            Form::Shorthand => shorthand::read(&kept, self.bytes).into(),
            Form::Lz4 => (lz4_flex::decompress(&kept, self.bytes).map_err(|_| damaged())?).into(),
        })
    }
}

/// Keys that cut `runs` into about `parts` ranges that are equally much work. The first is empty.
pub(crate) fn split_keys(runs: &[&Run], parts: usize) -> Vec<Vec<u8>> {
    split_keys_by_cost(runs, parts, |_| 1)
}

/// The same, if entries near a key are `cost` times as much work as others of their size.
pub(crate) fn split_keys_by_cost(
    runs: &[&Run],
    parts: usize,
    cost: impl Fn(&[u8]) -> usize,
) -> Vec<Vec<u8>> {
    let work = |block: &Block| block.weight * cost(&block.first_key);
    let mut blocks = Vec::from_iter(runs.iter().flat_map(|run| &run.blocks));
    blocks.sort_unstable_by_key(|block| &block.first_key);
    let total: usize = blocks.iter().copied().map(work).sum();
    let share = total.div_ceil(parts);

    let mut keys = vec![Vec::new()];
    let mut passed = 0;
    for block in blocks {
        if passed >= keys.len() * share {
            keys.push(block.first_key.to_vec());
        }
        passed += work(block);
    }
    keys.dedup();
    keys
}

/// The first 32 bytes of a key. Neighbouring rows and items differ only after the first 16.
type LongAbbreviation = (u128, u128);

#[inline(always)]
pub(super) fn abbreviate_long(key: &[u8]) -> LongAbbreviation {
    let rest = key.get(size_of::<u128>()..).unwrap_or_default();
    (abbreviate(key), abbreviate(rest))
}

/// One run's place in a [`Merge`].
struct Source<'a> {
    unread: &'a [Block],
    /// Its run's.
    memory: &'a [u8],
    rank: usize,
    /// A block is not read until its first key is the least of all. Till then `block` has only that key.
    waiting: Option<&'a Block>,
    block: Cow<'a, [u8]>,
    /// The merge's end, if the block may reach that.
    end: Option<&'a [u8]>,
    abbreviation: LongAbbreviation,
    key: Range<usize>,
    value: Option<Range<usize>>,
    /// Where the entry after this one starts.
    next: usize,
}

impl<'a> Source<'a> {
    #[inline]
    fn key(&self) -> &[u8] {
        &self.block[self.key.clone()]
    }

    #[inline(always)]
    fn entry(&self) -> Entry<'_> {
        let value = self.value.clone().map(|range| &self.block[range]);
        (self.key(), value)
    }

    /// Moves to the next entry, and tells whether there is one. Its value is there only after [`Source::wake`].
    #[inline(always)]
    fn step(&mut self) -> bool {
        if self.next < self.block.len() {
            return self.read_entry();
        }
        self.waiting = self.unread.split_off_first();
        let Some(Block { first_key, .. }) = self.waiting else {
            return false;
        };
        (self.block, self.abbreviation, self.key) = (
            Cow::Borrowed(&first_key[..]),
            abbreviate_long(first_key),
            0..first_key.len(),
        );
        true
    }

    /// Reads the block that it waits at, if any, and tells whether it still has an entry before `end`.
    fn wake(&mut self, end: Option<&'a [u8]>) -> Result<bool> {
        let Some(block) = self.waiting.take() else {
            return Ok(true);
        };
        (self.block, self.next) = (block.read(self.memory)?, 0);
        self.end = end.filter(|end| *block.last_key >= **end);
        Ok(self.read_entry())
    }

    /// Tells whether the entry is before the end.
    #[inline(always)]
    fn read_entry(&mut self) -> bool {
        let mut reader = Reader(&self.block[self.next..]);
        let (key, value) = read_entry(&mut reader).expect("a block is whole entries");
        let range = |part: &[u8]| {
            let start = part.as_ptr().addr() - self.block.as_ptr().addr();
            start..start + part.len()
        };
        (self.key, self.value) = (range(key), value.map(range));
        self.abbreviation = abbreviate_long(key);
        self.next = self.block.len() - reader.0.len();
        self.end.is_none_or(|end| key < end)
    }
}

impl Ord for Source<'_> {
    /// Reversed, since the heap gives its greatest first.
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        let by_key = other
            .abbreviation
            .cmp(&self.abbreviation)
            .then_with(|| other.key().cmp(self.key()));
        by_key.then(other.rank.cmp(&self.rank))
    }
}

impl PartialOrd for Source<'_> {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Source<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Source<'_> {}

/// The entries of many runs in key order. Equal keys come in the order of their runs.
pub(crate) struct Merge<'a> {
    /// The source of the next entry. It is apart from the others, since it mostly has the one after too.
    least: Option<Box<Source<'a>>>,
    /// Boxed so that the heap moves pointers.
    others: BinaryHeap<Box<Source<'a>>>,
    end: Option<&'a [u8]>,
    latest_key: Vec<u8>,
    latest_value: Vec<u8>,
}

impl<'a> Merge<'a> {
    /// From `start` up to but not including `end`.
    pub(crate) fn new(
        runs: impl IntoIterator<Item = &'a Run>,
        start: &[u8],
        end: Option<&'a [u8]>,
    ) -> Result<Self> {
        let mut sources = BinaryHeap::new();
        for (rank, run) in runs.into_iter().enumerate() {
            let unread = run.blocks_between(start, end);
            let mut source = Source {
                unread,
                memory: &run.memory,
                rank,
                waiting: None,
                block: Cow::default(),
                end,
                abbreviation: (0, 0),
                key: 0..0,
                value: None,
                next: 0,
            };
            while source.step() {
                if source.key() < start && !source.wake(end)? {
                    break;
                }
                if source.key() >= start {
                    sources.push(Box::new(source));
                    break;
                }
            }
        }
        let mut merge = Self {
            least: sources.pop(),
            others: sources,
            end,
            latest_key: Vec::new(),
            latest_value: Vec::new(),
        };
        merge.settle(true).map(|()| merge)
    }

    /// Finds the least source anew after it has moved, and wakes that.
    #[inline(always)]
    fn settle(&mut self, mut has_entry: bool) -> Result<()> {
        loop {
            if !has_entry {
                self.least = self.others.pop();
            }
            let Some(least) = &mut self.least else {
                return Ok(());
            };
            if let Some(mut other) = self.others.peek_mut().filter(|other| **other > *least) {
                std::mem::swap(least, &mut *other);
            }
            if least.waiting.is_none() {
                return Ok(());
            }
            // A block's first key may turn out greater than its front, and another is then the least.
            has_entry = least.wake(self.end)?;
        }
    }

    #[inline(always)]
    pub(crate) fn peek(&self) -> Option<Entry<'_>> {
        self.least.as_deref().map(Source::entry)
    }

    pub(crate) fn skip(&mut self) -> Result<()> {
        let has_entry = self.least.as_mut().is_some_and(|least| least.step());
        self.settle(has_entry)
    }

    /// The next key, with the last of its values.
    #[inline]
    pub(crate) fn next_latest(&mut self) -> Result<Option<Entry<'_>>> {
        let Some(mut least) = self.least.as_ref() else {
            return Ok(None);
        };
        let abbreviation = least.abbreviation;
        self.latest_key.clear();
        self.latest_key.extend_from_slice(least.key());
        loop {
            let (_, value) = least.entry();
            let has_value = value.is_some();
            self.latest_value.clear();
            if let Some(value @ [_, ..]) = value {
                self.latest_value.extend_from_slice(value);
            }
            self.skip()?;
            match &self.least {
                Some(next)
                    if next.abbreviation == abbreviation && next.key() == self.latest_key =>
                {
                    least = next;
                }
                _ => {
                    return Ok(Some((
                        &self.latest_key,
                        has_value.then_some(&self.latest_value),
                    )));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_of<'a>(
        entries: impl Iterator<Item = Entry<'a>>,
        file: Option<&mut RunFile>,
    ) -> Result<Run> {
        let mut buffer = Vec::new();
        entries.for_each(|entry| put_entry(&mut buffer, entry));
        let mut writer = RunWriter::new(&buffer, file.map_or(Medium::Memory(None), Medium::File));
        writer.add_all()?;
        writer.finish()
    }

    #[test]
    fn an_abbreviation_is_the_front_of_its_key_filled_up_with_zeros() {
        let key = Vec::from_iter(200..220);
        for len in 0..key.len() {
            let filled = [&key[..len], &[0; 16]].concat();
            assert_eq!(abbreviate(&key[..len]).to_be_bytes(), filled[..16]);
        }
    }

    #[test]
    fn long_keys_that_begin_alike_are_merged_in_order_from_any_start() {
        let key = |n: u8| [&[n / 8; BOUND_BYTES][..], &[n; BLOCK_BYTES]].concat();
        let keys = Vec::from_iter((0..30).map(key));
        let runs = [0, 1, 2].map(|first| {
            let own = keys[first..].iter().step_by(3);
            run_of(own.map(|key| (&key[..], None)), None).unwrap()
        });
        for first in 0..keys.len() {
            let mut merge = Merge::new(&runs, &keys[first], Some(&keys[29])).unwrap();
            for expected in &keys[first..29] {
                assert!(merge.next_latest().unwrap().unwrap().0 == &expected[..]);
            }
            assert!(merge.peek().is_none());
        }
    }

    /// Moving 30,000 children in a publish that also brought a 60 MB value read that value for each of them, for hours.
    #[test]
    fn looking_keys_up_does_not_read_a_huge_neighbour() {
        let huge = vec![0; 4 * BLOCK_BYTES];
        let entries = [(b"a", &[1][..]), (b"c", &huge), (b"e", &[2])];
        let mut file = RunFile::create_in(&std::env::temp_dir()).unwrap();
        let mut run = run_of(
            entries
                .into_iter()
                .map(|(key, value)| (&key[..], Some(value))),
            Some(&mut file),
        )
        .unwrap();
        let Place::Disk { checksum, .. } = &mut run.blocks[1].place else {
            panic!("the run is in a file")
        };
        *checksum ^= 1;
        let mut found = Vec::new();
        run.find(&b"abdef".map(|key| [key]), |number, (_, value)| {
            found.push((number, value.unwrap()[0]))
        })
        .unwrap();
        assert_eq!(found, [(0, 1), (3, 2)]);
        assert!(run.find(&[*b"c"], |_, _| ()).is_err());
    }

    /// Large rows make runs of a block or two, so a block of each would be half of all the data.
    #[test]
    fn a_merge_holds_no_block_before_its_turn() {
        let (keys, huge) = (
            Vec::from_iter((0..100).map(|key| [key])),
            vec![0; 4 * BLOCK_BYTES],
        );
        let run = |keys: &[[u8; 1]]| {
            run_of(keys.iter().map(|key| (&key[..], Some(&huge[..]))), None).unwrap()
        };
        let runs = Vec::from_iter(keys.chunks(2).map(run));
        let mut merge = Merge::new(&runs, &[], None).unwrap();
        for key in &keys {
            assert!(
                merge
                    .others
                    .iter()
                    .chain(&merge.least)
                    .map(|source| source.block.len())
                    .sum::<usize>()
                    < 2 * huge.len()
            );
            assert_eq!(
                merge.next_latest().unwrap(),
                Some((&key[..], Some(&huge[..])))
            );
        }
    }

    #[test]
    fn the_entries_of_one_prefix_are_found_in_all_of_their_blocks() {
        let (keys, value) = (Vec::from_iter((0..4000u16).map(u16::to_be_bytes)), [0; 100]);
        let run = run_of(keys.iter().map(|key| (&key[..], Some(&value[..]))), None).unwrap();
        let mut counts = [0; 5];
        run.find(&[[0], [1], [7], [15], [16]], |number, _| {
            counts[number] += 1
        })
        .unwrap();
        assert_eq!(counts, [256, 256, 256, 160, 0]);
    }
}
