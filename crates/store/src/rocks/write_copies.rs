//! Copies of the last two writes to the log, which follow the level in `rows/WATERMARK`.
//!
//! The level must never be on disk before the write that it names, so its fsync would have to wait for the log's. A copy of
//! the write may: if the log then lacks that write, a start applies the copy. So both files are synced at once, and it no
//! longer matters whether a last record was interrupted or damaged.
//!
//! ```text
//! rows/WATERMARK   | the level, in a sector of its own | sector | sector | ...
//! sector           | the write's number: 8 | its length: 4 | its checksum: 4 | a piece of it: 492 | checksum: 4 |
//! ```
//!
//! A disk writes a sector whole or not at all, and a blank one has a checksum too. So a copy that a power cut has torn
//! has only sound sectors, and one that is not sound is damage. A copy stays until the next has been synced, and with that
//! a level which names it.

use std::fs::File;
use std::io;
use std::ops::Range;

use siding_crdt::bytes::Reader;
use siding_platform::files::FileExt;

use crate::rocks::log_files::SECTOR_BYTES as PAGE_BYTES;
use crate::rocks::own_heads::{checked, with_checksum};

const SECTOR_BYTES: usize = 512;
const LABEL_BYTES: usize = 16;
const PIECE_BYTES: usize = SECTOR_BYTES - LABEL_BYTES - 4;

/// How many sectors the file has, as a power of two. It grows with the writes, so that a quiet node stays small.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Capacity(pub(crate) u8);

impl Capacity {
    /// Copying a write that needs more would take about as long as the fsync that it saves.
    const MAX: Self = Self(10);

    /// What always has room for a write of this many bytes beside another, unless that is too much.
    pub(crate) fn for_write(bytes: usize) -> Option<Self> {
        let sectors = (1 + 3 * bytes.div_ceil(PIECE_BYTES)).max(PAGE_BYTES / SECTOR_BYTES);
        Some(Self(sectors.next_power_of_two().ilog2() as u8)).filter(|it| *it <= Self::MAX)
    }

    fn sectors(self) -> usize {
        1 << self.min(Self::MAX).0
    }

    /// Whether all the sectors of `file` that are for copies are there, and sound.
    pub(crate) fn is_sound(self, file: &[u8]) -> bool {
        let sectors = file.chunks_exact(SECTOR_BYTES).take(self.sectors()).skip(1);
        sectors.filter_map(checked).count() == self.sectors() - 1
    }
}

/// A whole write to the log, as RocksDB lays it out.
pub(crate) struct CopiedWrite {
    pub(crate) number: u64,
    pub(crate) bytes: Vec<u8>,
}

impl CopiedWrite {
    /// The latest in the watermark's `file`.
    pub(crate) fn last_in(file: &[u8]) -> Option<Self> {
        let sectors = Vec::from_iter(file.chunks_exact(SECTOR_BYTES).skip(1).filter_map(checked));
        let copies = sectors.chunk_by(|one, next| one[..LABEL_BYTES] == next[..LABEL_BYTES]);
        copies.filter_map(Self::decode).max_by_key(|it| it.number)
    }

    fn decode(sectors: &[&[u8]]) -> Option<Self> {
        let mut label = Reader(sectors[0]);
        let number = label.u64().filter(|number| *number > 0)?;
        let [length, checksum] = [label.array()?, label.array()?].map(u32::from_be_bytes);
        let mut bytes = Vec::from_iter(sectors.iter().flat_map(|it| &it[LABEL_BYTES..]).copied());
        bytes.truncate(length as usize);
        let is_whole = bytes.len() == length as usize && crc32c::crc32c(&bytes) == checksum;
        is_whole.then_some(Self { number, bytes })
    }
}

fn sectors_of(number: u64, write: &[u8]) -> Vec<u8> {
    let mut label = number.to_be_bytes().to_vec();
    label.extend((write.len() as u32).to_be_bytes());
    label.extend(crc32c::crc32c(write).to_be_bytes());
    let sector = |piece: &[u8]| {
        let filling = &[0; PIECE_BYTES][piece.len()..];
        with_checksum([&label, piece, filling].concat())
    };
    Vec::from_iter(write.chunks(PIECE_BYTES).map(sector)).concat()
}

/// Which sectors of the file have copies. All others are blank.
#[derive(Default)]
pub(crate) struct WriteCopies {
    last: Range<usize>,
    before_last: Range<usize>,
}

impl WriteCopies {
    /// Blanks every sector of a `file` that is to have this capacity. Its level must be on disk.
    pub(crate) fn lay_out(file: &File, capacity: Capacity) -> io::Result<Self> {
        blank(file, 1..capacity.sectors())?;
        file.set_len(offset(capacity.sectors()))?;
        file.sync_data()?;
        Ok(Self::default())
    }

    /// Puts a copy of `write` in place of the last but one. The result is `None` if the file is sure not to have it.
    pub(crate) fn add(
        &mut self,
        (file, capacity): (&File, Capacity),
        number: u64,
        write: &[u8],
    ) -> Option<io::Result<()>> {
        let count = write.len().div_ceil(PIECE_BYTES);
        // Near the front, a small copy shares the level's page.
        let start = if count < self.last.start {
            1
        } else {
            self.last.end.max(1)
        };
        let (new, old) = (start..start + count, self.before_last.clone());
        if new.end > capacity.sectors() {
            return None;
        }
        blank(file, old.start..old.end.min(new.start)).ok()?;
        blank(file, old.start.max(new.end)..old.end).ok()?;
        let (bytes, at) = (sectors_of(number, write), offset(start));
        let written = file.write_at(&bytes, at).ok()?;
        self.before_last = std::mem::replace(&mut self.last, new);
        Some(file.write_all_at(&bytes[written..], at + written as u64))
    }

    /// Blanks the last copy, whose write has failed. It may be called again if the `file` then cannot be synced.
    pub(crate) fn withdraw_last(&mut self, file: &File) -> io::Result<()> {
        blank(file, self.last.clone())?;
        file.sync_data()?;
        self.last = std::mem::take(&mut self.before_last);
        Ok(())
    }
}

fn offset(sector: usize) -> u64 {
    (sector * SECTOR_BYTES) as u64
}

/// It writes a page at a time, for the reason that `rocks/wal_padding.rs` gives.
fn blank(file: &File, sectors: Range<usize>) -> io::Result<()> {
    const AT_ONCE: usize = PAGE_BYTES / SECTOR_BYTES;
    for first in sectors.clone().step_by(AT_ONCE) {
        let sector = with_checksum(vec![0; LABEL_BYTES + PIECE_BYTES]);
        file.write_all_at(
            &sector.repeat(AT_ONCE.min(sectors.end - first)),
            offset(first),
        )?;
    }
    Ok(())
}
