//! Reading one of RocksDB's table files from its start, with no need of its footer or its index.
//!
//! RocksDB finds blocks through those two, so one bad bit there makes it give up a whole file. But each block shows by its
//! own shape where it ends, and has a checksum:
//!
//! ```text
//! file     | blocks of data ... | filters and indexes ... | properties | footer |
//! block    | contents, or their length and their LZ4 | compression: 1 | checksum: 4 |
//! contents | entry ... | offset of every sixteenth entry: 4 ... | how many offsets: 4 |
//! entry    | bytes shared with the last key | other bytes | value's bytes | the rest of the key | value |
//! key      | the store's key | kind: 1 | sequence number: 7 |
//! ```
//!
//! A checksum is mixed with the block's offset and with a number that is the file's own, here called its *salt*. So bytes
//! inside a value never pass for a block. The salt is in the footer, but any two sound blocks tell it too.

use std::collections::HashSet;
use std::fs::File;
use std::path::Path;

use siding_crdt::ROW_BYTES_MAX;
use siding_crdt::bytes::Reader;
use siding_disk::{Error, Result};
use twox_hash::XxHash3_64;

use crate::rocks::log_files::{SECTOR_BYTES, read_sectors};

const UNCOMPRESSED: u8 = 0;
const LZ4: u8 = 4;
const TRAILER_BYTES: u64 = 5;
/// The bits above these in a block's count of offsets are flags.
const COUNT_MASK: u32 = (1 << 28) - 1;
/// A block ends with the first entry that fills it, so it is at most a little larger than the largest row.
const BLOCK_BYTES_MAX: u64 = 2 * ROW_BYTES_MAX as u64;
const WINDOW_BYTES: usize = 256 << 10;

/// One change of one key, as RocksDB keeps it in a table or a log.
#[derive(Clone)]
pub(crate) struct Change {
    pub(crate) key: Vec<u8>,
    pub(crate) sequence: u64,
    /// Whether it may be newer than `sequence` says. Only the list of files can tell that.
    pub(crate) may_be_misplaced: bool,
    pub(crate) kind: Kind,
    pub(crate) value: Vec<u8>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Kind {
    Delete,
    Put,
    Merge,
}

impl Kind {
    pub(crate) fn from_byte(byte: u8) -> Option<Self> {
        match byte {
            0 => Some(Self::Delete),
            1 => Some(Self::Put),
            2 => Some(Self::Merge),
            _ => None,
        }
    }
}

/// Keys of which changes may have been lost, both ends included.
#[derive(Clone)]
pub(crate) struct Gap {
    pub(crate) first: Vec<u8>,
    pub(crate) last: Vec<u8>,
}

impl Gap {
    pub(crate) fn contains(&self, key: &[u8]) -> bool {
        &self.first[..] <= key && key <= &self.last[..]
    }

    pub(crate) fn everything() -> Self {
        Self {
            first: Vec::new(),
            last: vec![u8::MAX],
        }
    }
}

/// Where a sound block of data is, and the key spaces that it begins and ends in.
struct Block {
    at: u64,
    spaces: [u8; 2],
}

/// What can be read of a table file.
pub(crate) struct TableFile {
    file: File,
    length: u64,
    salt: Option<u32>,
    blocks: Vec<Block>,
    pub(crate) gaps: Vec<Gap>,
    /// The changes in an ingested file all say that their sequence number is 0. Only the list of files has the true one.
    pub(crate) is_ingested: bool,
    /// The lowest and highest sequence numbers that can be read.
    pub(crate) first_sequence: u64,
    pub(crate) last_sequence: u64,
    /// The last key that can be read, or else the first of its bounds.
    pub(crate) last_key: Vec<u8>,
}

impl TableFile {
    /// Reads the file through. All of its keys are known to lie within `bounds`.
    pub(crate) fn open(path: &Path, bounds: &Gap) -> Result<Self> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        let mut window = Window::new(&file, length);
        let salt = window.find_salt();
        let (mut blocks, mut gaps, mut properties) = (Vec::new(), Vec::new(), None);
        let (mut last_key, mut last_sequence) = (bounds.first.clone(), 0);
        let mut first_sequence = u64::MAX;
        let (mut at, mut data_end, mut found_blocks) = (0, 0, Vec::new());
        while at < length && salt.is_some() {
            let Some(block) = window.block(at).filter(|block| Some(block.salt) == salt) else {
                at += 1;
                continue;
            };
            let entries = entries(&block.contents).unwrap_or_default();
            if let Some(found) = Properties::among(&entries) {
                properties = Some(found);
            } else if let Some(changes) = changes(entries)
                && let (Some(first), Some(last)) = (changes.first(), changes.last())
            {
                let sequences = changes.iter().map(|change| change.sequence);
                let lowest = sequences.clone().fold(u64::MAX, u64::min);
                let keys = [first.key.clone(), last.key.clone()];
                found_blocks.push((at..block.end, keys, [lowest, sequences.fold(0, u64::max)]));
            }
            at = block.end;
        }
        // A filter or an index can happen to read as changes.
        if let Some(properties) = &properties {
            found_blocks.retain(|(bytes, ..)| bytes.start < properties.data_bytes);
        }
        for (bytes, [first, last], [lowest, highest]) in found_blocks {
            let (at, spaces) = (bytes.start, [first[0], last[0]]);
            if at != data_end {
                gaps.push(Gap {
                    first: last_key,
                    last: first,
                });
            }
            blocks.push(Block { at, spaces });
            (last_key, data_end) = (last, bytes.end);
            first_sequence = first_sequence.min(lowest);
            last_sequence = last_sequence.max(highest);
        }
        let has_last_block = match &properties {
            Some(properties) => properties.data_bytes == data_end,
            None => !blocks.is_empty() && last_key == bounds.last,
        };
        if !has_last_block {
            gaps.push(Gap {
                first: last_key.clone(),
                last: bounds.last.clone(),
            });
        }
        Ok(Self {
            file,
            length,
            salt,
            blocks,
            gaps,
            is_ingested: properties.map_or(last_sequence == 0, |it| it.is_ingested),
            first_sequence,
            last_sequence,
            last_key,
        })
    }

    /// The changes in `space`, in the order of their keys.
    pub(crate) fn scan(&self, space: u8) -> impl Iterator<Item = Result<Change>> {
        let is_in_space =
            move |block: &&Block| (block.spaces[0]..=block.spaces[1]).contains(&space);
        let blocks = self.blocks.iter().filter(is_in_space);
        blocks.flat_map(move |block| match self.read(block) {
            Some(mut changes) => {
                changes.retain(|change| change.key[0] == space);
                Vec::from_iter(changes.into_iter().map(Ok))
            }
            None => vec![Err(Error::Io(
                "a block of the damaged database could be read once, and not again".into(),
            ))],
        })
    }

    fn read(&self, block: &Block) -> Option<Vec<Change>> {
        // Many files are scanned at once, so none keeps a large window.
        let mut window = Window::new(&self.file, self.length);
        window.step = 2 * SECTOR_BYTES;
        let found = window.block(block.at)?;
        if Some(found.salt) != self.salt {
            return None;
        }
        changes(entries(&found.contents)?)
    }
}

struct Properties {
    data_bytes: u64,
    is_ingested: bool,
}

impl Properties {
    /// `None` if `entries` are those of another block.
    fn among(entries: &[(Vec<u8>, &[u8])]) -> Option<Self> {
        let find = |name: &[u8]| entries.iter().find(|(key, _)| key == name);
        Some(Self {
            data_bytes: Reader(find(b"rocksdb.data.size")?.1).varint()?,
            is_ingested: find(b"rocksdb.external_sst_file.version").is_some(),
        })
    }
}

/// The keys and values in a block's contents.
fn entries(contents: &[u8]) -> Option<Vec<(Vec<u8>, &[u8])>> {
    let (rest, count) = contents.split_last_chunk()?;
    let offsets = (u32::from_le_bytes(*count) & COUNT_MASK) as usize;
    let mut reader = Reader(&rest[..rest.len().checked_sub(offsets.checked_mul(4)?)?]);
    let (mut key, mut entries) = (Vec::new(), Vec::new());
    while !reader.is_empty() {
        let (shared, other, value) = (reader.varint()?, reader.varint()?, reader.varint()?);
        if shared > key.len() as u64 {
            return None;
        }
        key.truncate(shared as usize);
        key.extend_from_slice(reader.take(other.try_into().ok()?)?);
        entries.push((key.clone(), reader.take(value.try_into().ok()?)?));
    }
    Some(entries)
}

/// `None` unless `entries` are those of a block of data.
fn changes(entries: Vec<(Vec<u8>, &[u8])>) -> Option<Vec<Change>> {
    let change = |(mut key, value): (Vec<u8>, &[u8])| {
        let (_, tail) = key.split_last_chunk().filter(|(key, _)| !key.is_empty())?;
        let (kind, sequence) = (Kind::from_byte(tail[0])?, u64::from_le_bytes(*tail) >> 8);
        key.truncate(key.len() - 8);
        Some(Change {
            key,
            sequence,
            may_be_misplaced: false,
            kind,
            value: value.to_vec(),
        })
    };
    entries.into_iter().map(change).collect()
}

/// Bytes that have the shape of a block. They are one if the salt is the file's.
struct Candidate {
    contents: Vec<u8>,
    end: u64,
    /// The salt that would make its checksum right.
    salt: u32,
}

/// The part of a file that was last looked at. Sectors that the disk cannot read count as zeros.
struct Window<'a> {
    file: &'a File,
    length: u64,
    step: usize,
    start: u64,
    bytes: Vec<u8>,
}

impl<'a> Window<'a> {
    fn new(file: &'a File, length: u64) -> Self {
        Self {
            file,
            length,
            step: WINDOW_BYTES,
            start: 0,
            bytes: Vec::new(),
        }
    }

    /// The first salt that two blocks agree on.
    fn find_salt(&mut self) -> Option<u32> {
        let mut seen = HashSet::new();
        // Every offset is tried, since a spoilt block may claim to end anywhere.
        (0..self.length).find_map(|at| {
            let salt = self.block(at)?.salt;
            (!seen.insert(salt)).then_some(salt)
        })
    }

    fn block(&mut self, at: u64) -> Option<Candidate> {
        let shapes = [
            (self.end_of_lz4(at), LZ4),
            (self.end_of_entries(at), UNCOMPRESSED),
        ];
        let (end, compression) = shapes.into_iter().find_map(|(end, compression)| {
            (self.byte(end?)? == compression).then_some((end?, compression))
        })?;
        let checksum = self.u32(end + 1)?;
        let stored = self.slice(at, (end - at) as usize)?;
        let plain =
            XxHash3_64::oneshot(stored) as u32 ^ u32::from(compression).wrapping_mul(0x6b90_83d9);
        let contents = if compression == LZ4 {
            let mut reader = Reader(stored);
            let length = reader.varint()?;
            lz4_flex::block::decompress(reader.0, length as usize).ok()?
        } else {
            stored.to_vec()
        };
        Some(Candidate {
            contents,
            end: end + TRAILER_BYTES,
            salt: checksum.wrapping_sub(plain) ^ (at as u32).wrapping_add((at >> 32) as u32),
        })
    }

    /// LZ4 is a series of literal bytes and copies of earlier ones, which ends with literals.
    fn end_of_lz4(&mut self, mut at: u64) -> Option<u64> {
        let (length, mut produced) = (self.varint(&mut at)?, 0);
        if !(1..=BLOCK_BYTES_MAX).contains(&length) {
            return None;
        }
        loop {
            let token = self.next_byte(&mut at)?;
            let literals = self.lz4_length(token >> 4, &mut at)?;
            (at, produced) = (at + literals, produced + literals);
            if produced >= length {
                return (produced == length).then_some(at);
            }
            let distance = [self.next_byte(&mut at)?, self.next_byte(&mut at)?];
            if !(1..=produced).contains(&u16::from_le_bytes(distance).into()) {
                return None;
            }
            produced += 4 + self.lz4_length(token & 15, &mut at)?;
        }
    }

    fn lz4_length(&mut self, nibble: u8, at: &mut u64) -> Option<u64> {
        let (mut length, mut has_more) = (u64::from(nibble), nibble == 15);
        while has_more && length <= BLOCK_BYTES_MAX {
            let byte = self.next_byte(at)?;
            (length, has_more) = (length + u64::from(byte), byte == u8::MAX);
        }
        Some(length)
    }

    /// The first offset after the entries is 0, and no entry begins with four zeros.
    fn end_of_entries(&mut self, start: u64) -> Option<u64> {
        let (mut at, mut key_bytes, mut entries) = (start, 0, 0);
        while entries == 0 || self.u32(at)? != 0 {
            let shared = self.varint(&mut at).filter(|shared| *shared <= key_bytes)?;
            let (other, value) = (self.varint(&mut at)?, self.varint(&mut at)?);
            // Every key space is named by a letter.
            if shared == 0 && (other == 0 || !self.byte(at)?.is_ascii_lowercase()) {
                return None;
            }
            (at, key_bytes, entries) = (at + other + value, shared + other, entries + 1);
            if at - start > BLOCK_BYTES_MAX {
                return None;
            }
        }
        // Each later offset is greater than the count of those before it.
        for count in 1..=entries {
            at += 4;
            if self.u32(at)? & COUNT_MASK == count {
                return Some(at + 4);
            }
        }
        None
    }

    /// One of up to 32 bits.
    fn varint(&mut self, at: &mut u64) -> Option<u64> {
        let mut number = 0;
        for shift in [0, 7, 14, 21, 28] {
            let byte = self.next_byte(at)?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Some(number);
            }
        }
        None
    }

    fn next_byte(&mut self, at: &mut u64) -> Option<u8> {
        *at += 1;
        self.byte(*at - 1)
    }

    fn byte(&mut self, at: u64) -> Option<u8> {
        Some(self.slice(at, 1)?[0])
    }

    fn u32(&mut self, at: u64) -> Option<u32> {
        Some(u32::from_le_bytes(self.slice(at, 4)?.try_into().ok()?))
    }

    #[inline]
    fn slice(&mut self, at: u64, length: usize) -> Option<&[u8]> {
        let end = at + length as u64;
        if end > self.length {
            return None;
        }
        if at < self.start || end > self.start + self.bytes.len() as u64 {
            self.move_to(at, end);
        }
        Some(&self.bytes[(at - self.start) as usize..][..length])
    }

    fn move_to(&mut self, at: u64, end: u64) {
        self.start = at - at % SECTOR_BYTES as u64;
        let end = end.max(at + self.step as u64).min(self.length);
        self.bytes.resize((end - self.start) as usize, 0);
        read_sectors(self.file, &mut self.bytes, self.start);
    }
}
