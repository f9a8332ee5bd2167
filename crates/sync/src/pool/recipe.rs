//! Cutting a frame's chunk into pieces that any node may carry, and putting the frame together again.
//!
//! The pieces are enciphered with a key that follows from the chunk, and each is named by its hash. So equal chunks make equal pieces,
//! whoever they are for, and a node that lacks the recipe can neither read one nor make one up.

use bytes::{Bytes, BytesMut};

use crate::error::{Error, Result};
use crate::proto::codec::{ByteReader, Put};
use crate::proto::frame::Frame;

/// A piece takes a fortieth of a second on 5 Mbit/s, and what is said about it adds 0.5% for each tablet that wants it.
pub const PIECE_BYTES: usize = 16 << 10;
/// A frame with more pieces than this, or with more bytes around its chunk, goes whole.
pub(super) const PIECES_MAX: usize = 512;
const WRAPPING_BYTES_MAX: usize = 64 << 10;

const KEY_CONTEXT: &str = "siding 2027-01-08 the pieces of a chunk";

pub(super) type Name = [u8; 16];

#[derive(Clone)]
pub(super) struct Piece {
    pub name: Name,
    pub bytes: Bytes,
}

impl Piece {
    pub(super) fn new(bytes: Bytes) -> Self {
        let hash = blake3::hash(&bytes);
        let name = *hash.as_bytes().first_chunk().expect("a hash has 32 bytes");
        Self { name, bytes }
    }
}

/// A frame without its chunk, and how to get that back from its pieces.
pub(super) struct Recipe {
    before: Bytes,
    after: Bytes,
    key: [u8; 32],
    chunk_bytes: usize,
    pub names: Vec<Name>,
}

impl Recipe {
    /// `None` if the frame is better sent whole.
    pub(super) fn cut(frame: &Bytes, piece_bytes: usize) -> Option<(Self, Vec<Piece>)> {
        let chunk = Frame::decode(frame).ok()?.chunk;
        if !(piece_bytes / 8..=piece_bytes * PIECES_MAX).contains(&chunk.len())
            || frame.len() - chunk.len() > WRAPPING_BYTES_MAX
        {
            return None;
        }
        let start = chunk.as_ptr().addr() - frame.as_ptr().addr();
        let key = blake3::derive_key(KEY_CONTEXT, chunk);
        let mut pieces = Vec::new();
        for (index, part) in chunk.chunks(piece_bytes).enumerate() {
            let mut part = part.to_vec();
            apply_cipher(&key, index * piece_bytes, &mut part);
            pieces.push(Piece::new(part.into()));
        }
        let recipe = Self {
            before: frame.slice(..start),
            after: frame.slice(start + chunk.len()..),
            key,
            chunk_bytes: chunk.len(),
            names: pieces.iter().map(|piece| piece.name).collect(),
        };
        Some((recipe, pieces))
    }

    /// The most that its receiver has to hold for it.
    pub(super) fn weight(&self) -> usize {
        self.before.len() + self.names.len() * PIECE_BYTES + self.after.len()
    }

    pub(super) fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.put_bytes(&self.before);
        bytes.put_bytes(&self.after);
        bytes.extend_from_slice(&self.key);
        bytes.put_varint(self.chunk_bytes as u64);
        bytes.put_varint(self.names.len() as u64);
        bytes.extend_from_slice(self.names.as_flattened());
    }

    pub(super) fn decode(reader: &mut ByteReader) -> Result<Self> {
        let recipe = Self {
            before: Bytes::copy_from_slice(reader.bytes()?),
            after: Bytes::copy_from_slice(reader.bytes()?),
            key: reader.array()?,
            chunk_bytes: reader.narrow()?,
            names: reader.list(ByteReader::array)?,
        };
        if recipe.before.len() + recipe.after.len() > WRAPPING_BYTES_MAX
            || recipe.names.len() > PIECES_MAX
            || !(1..=recipe.names.len() * PIECE_BYTES).contains(&recipe.chunk_bytes)
        {
            return Err(Error::Malformed("its recipe is of no allowed size"));
        }
        Ok(recipe)
    }
}

/// Enciphers or deciphers `bytes`, which lie at `offset` in their chunk. The key stream is keyed BLAKE3's output.
fn apply_cipher(key: &[u8; 32], offset: usize, bytes: &mut [u8]) {
    let mut stream = blake3::Hasher::new_keyed(key).finalize_xof();
    let mut mask = vec![0; bytes.len()];
    stream.set_position(offset as u64);
    stream.fill(&mut mask);
    for (byte, mask) in bytes.iter_mut().zip(mask) {
        *byte ^= mask;
    }
}

/// A frame that is being put together.
#[derive(Default)]
pub struct Assembly {
    /// As much of its start as there is.
    pub frame: BytesMut,
    /// Its whole length, once its recipe has come.
    pub length: usize,
    pieces: usize,
}

impl Assembly {
    /// Whether all of the frame is there.
    pub fn is_whole(&self) -> bool {
        self.length > 0 && self.frame.len() == self.length
    }

    /// How many pieces it has.
    pub(super) fn pieces(&self) -> usize {
        self.pieces
    }

    /// Adds the next `pieces` of `recipe`.
    pub(super) fn add(&mut self, recipe: &Recipe, pieces: &[Bytes]) -> Result<()> {
        let chunk_end = recipe.before.len() + recipe.chunk_bytes;
        if self.length == 0 {
            self.length = chunk_end + recipe.after.len();
            self.frame.extend_from_slice(&recipe.before);
        }
        for piece in pieces {
            let start = self.frame.len();
            self.frame.extend_from_slice(piece);
            let offset = start - recipe.before.len();
            apply_cipher(&recipe.key, offset, &mut self.frame[start..]);
        }
        self.pieces += pieces.len();
        let has_all = self.pieces == recipe.names.len();
        if self.frame.len() > chunk_end || has_all != (self.frame.len() == chunk_end) {
            return Err(Error::Malformed("its pieces do not add up to its chunk"));
        }
        if has_all {
            self.frame.extend_from_slice(&recipe.after);
        }
        Ok(())
    }
}
