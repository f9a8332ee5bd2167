//! A blob's file, and the slices that are cut from it.
//!
//! ```text
//! | the value's bytes | the inner nodes of their BLAKE3 tree, 64 bytes for each block but one |
//! ```
//!
//! The tree lets any block be proved against the hash in the cell, so a receiver can trust each
//! slice as it comes, from whichever peer. The `bao-tree` crate does that, and only this file knows
//! it. Here a failure to read counts as damage, as a sector that the disk cannot read is.

use std::fs::File;
use std::io::{self, BufReader, Read};

use bao_tree::io::BaoContentItem;
use bao_tree::io::outboard::PreOrderOutboard;
use bao_tree::io::sync::{CreateOutboard, DecodeResponseIter, ReadAt, encode_ranges_validated};
use bao_tree::{BaoTree, BlockSize, ChunkNum, ChunkRanges};
use serde::{Deserialize, Serialize};
use siding_crdt::BlobId;
use siding_crdt::blob_reference::BLOB_BYTES_MAX;

const BLOCK_SIZE: BlockSize = BlockSize::from_chunk_log(4);

/// The least that can be proved by itself, and so the most that a broken link wastes.
pub const BLOB_BLOCK_BYTES: u64 = BLOCK_SIZE.bytes() as u64;

/// Some whole blocks of a blob, with the proof that they belong to it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlobSlice {
    /// Where the first block starts.
    pub offset: u64,
    /// How many of the value's bytes it has.
    pub length: u64,
    /// Those bytes, with the proof among them.
    pub bytes: Vec<u8>,
}

/// The hash of `length` bytes, and the tree that follows them in their file.
pub(crate) fn hash(bytes: impl Read, length: u64) -> io::Result<([u8; 32], Vec<u8>)> {
    let bytes = BufReader::with_capacity(256 << 10, bytes);
    let tree = PreOrderOutboard::<Vec<u8>>::create_sized(bytes, length, BLOCK_SIZE)?;
    Ok((*tree.root.as_bytes(), tree.data))
}

/// The value's bytes, unless they are damaged.
pub(crate) fn read(file: &File, hash: &[u8; 32], length: u32) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(length as usize);
    file.take(length.into()).read_to_end(&mut bytes).ok()?;
    let is_sound = bytes.len() == length as usize && blake3::hash(&bytes) == *hash;
    is_sound.then_some(bytes)
}

/// Whether both the bytes and the tree are as they should be.
pub(crate) fn is_sound(file: &File, id: &BlobId) -> bool {
    encode_ranges_validated(file, stored_tree(file, id), &ChunkRanges::all(), io::sink()).is_ok()
}

/// The slice that starts with the block which has `offset`, unless the file is damaged there.
pub(crate) fn read_slice(
    file: &File,
    id: &BlobId,
    offset: u64,
    max_bytes: u64,
) -> Option<BlobSlice> {
    let offset = whole_blocks(offset);
    let rest = u64::from(id.length) - offset;
    let length = if rest <= max_bytes {
        rest
    } else {
        whole_blocks(max_bytes).max(BLOB_BLOCK_BYTES).min(rest)
    };
    let mut bytes = Vec::with_capacity((length + length / 128 + 2048) as usize);
    let chunks = chunks(offset, length);
    encode_ranges_validated(file, stored_tree(file, id), &chunks, &mut bytes).ok()?;
    Some(BlobSlice {
        offset,
        length,
        bytes,
    })
}

/// The value's bytes in a slice that nobody vouches for, if it proves them.
pub(crate) fn open_slice(id: &BlobId, slice: &BlobSlice) -> Option<Vec<u8>> {
    let end = slice.offset.checked_add(slice.length)?;
    let is_aligned = slice.offset.is_multiple_of(BLOB_BLOCK_BYTES)
        && (end.is_multiple_of(BLOB_BLOCK_BYTES) || end == u64::from(id.length));
    let is_within = slice.length > 0 && end <= id.length.into() && id.length <= BLOB_BYTES_MAX;
    if !is_aligned || !is_within {
        return None;
    }
    let chunks = chunks(slice.offset, slice.length);
    let mut bytes = Vec::with_capacity(slice.bytes.len());
    for item in DecodeResponseIter::new(id.hash.into(), shape(id), &slice.bytes[..], &chunks) {
        if let BaoContentItem::Leaf(leaf) = item.ok()? {
            bytes.extend_from_slice(&leaf.data);
        }
    }
    (bytes.len() as u64 == slice.length).then_some(bytes)
}

/// Rounds down.
pub(crate) fn whole_blocks(bytes: u64) -> u64 {
    bytes - bytes % BLOB_BLOCK_BYTES
}

fn chunks(offset: u64, length: u64) -> ChunkRanges {
    ChunkRanges::from(ChunkNum::full_chunks(offset)..ChunkNum::chunks(offset + length))
}

fn shape(id: &BlobId) -> BaoTree {
    BaoTree::new(id.length.into(), BLOCK_SIZE)
}

fn stored_tree<'a>(file: &'a File, id: &BlobId) -> PreOrderOutboard<Tail<'a>> {
    PreOrderOutboard {
        root: id.hash.into(),
        tree: shape(id),
        data: Tail {
            file,
            start: id.length.into(),
        },
    }
}

/// What a file has from `start` on.
struct Tail<'a> {
    file: &'a File,
    start: u64,
}

impl ReadAt for Tail<'_> {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(self.start + offset, buffer)
    }
}
