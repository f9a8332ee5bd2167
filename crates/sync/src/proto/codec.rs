//! The smallest parts of the wire format: varints, a reader that cannot overrun, and the envelope
//! of a frame.

use bytes::Bytes;
use siding_crdt::Level;

use crate::error::{Error, Result};

/// The largest frame on either stream. Nearly all are under 1 MB, so grow a buffer as the bytes
/// arrive.
pub const MAX_FRAME_BYTES: usize = 128 << 20;

/// The version of the frames of the first level. A frame that needs a later level adds that to it, and lower versions are those
/// that releases before 0.6.0 have staged (`staging/earlier_protocols.rs`).
pub(crate) const PROTOCOL_VERSION: u8 = 8;

const CHECKSUM_BYTES: usize = 4;

/// Finishes a frame. The checksum is not for the link, which authenticates, but for caches, disks
/// and bugs.
///
/// ```text
/// | body ... | protocol version: u8 | BLAKE3 of all before it, first 4 bytes |
/// ```
pub(crate) fn seal(body: Vec<u8>) -> Bytes {
    seal_at(Level::FIRST, body)
}

/// The same for a frame that only `level` and later ones can read.
pub(crate) fn seal_at(level: Level, mut body: Vec<u8>) -> Bytes {
    body.push(PROTOCOL_VERSION + level.0);
    let checksum = blake3::hash(&body);
    body.extend_from_slice(&checksum.as_bytes()[..CHECKSUM_BYTES]);
    body.into()
}

/// The body of a frame that [`seal`] made.
pub(crate) fn unseal(frame: &[u8]) -> Result<&[u8]> {
    match unseal_any(frame)? {
        (PROTOCOL_VERSION, body) => Ok(body),
        (theirs, _) => Err(Error::Version {
            ours: PROTOCOL_VERSION,
            theirs,
        }),
    }
}

/// The level that a frame's envelope names. Its checksum is not checked.
pub(crate) fn level_of(frame: &[u8]) -> Result<Level> {
    let theirs = *frame.iter().nth_back(CHECKSUM_BYTES).ok_or(TRUNCATED)?;
    let ours = PROTOCOL_VERSION;
    let level = theirs.checked_sub(ours);
    level.map(Level).ok_or(Error::Version { ours, theirs })
}

/// The protocol's version and the body, of a frame that any release has sealed.
pub(crate) fn unseal_any(frame: &[u8]) -> Result<(u8, &[u8])> {
    if frame.len() > MAX_FRAME_BYTES {
        return Err(Error::Malformed("it is too large"));
    }
    let (sealed, checksum) = frame
        .split_last_chunk::<CHECKSUM_BYTES>()
        .ok_or(TRUNCATED)?;
    if blake3::hash(sealed).as_bytes()[..CHECKSUM_BYTES] != *checksum {
        return Err(Error::Malformed("its checksum is wrong"));
    }
    let (version, body) = sealed.split_last().ok_or(TRUNCATED)?;
    Ok((*version, body))
}

/// Eight bytes that tell `bytes` from others, unless somebody has worked at making them agree.
pub(crate) fn short_hash(bytes: &[u8]) -> [u8; 8] {
    let hash = blake3::hash(bytes);
    *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
}

const TRUNCATED: Error = Error::Malformed("it ends too soon");

/// Appends the encodings that [`Reader`] reads.
pub(crate) trait Put {
    /// Seven bits a byte, lowest first.
    fn put_varint(&mut self, number: u64);
    fn put_u64(&mut self, number: u64);
    /// A varint length, then the bytes.
    fn put_bytes(&mut self, bytes: &[u8]);
}

impl Put for Vec<u8> {
    #[inline]
    fn put_varint(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.push(number as u8);
    }

    fn put_u64(&mut self, number: u64) {
        self.extend_from_slice(&number.to_be_bytes());
    }

    fn put_bytes(&mut self, bytes: &[u8]) {
        self.put_varint(bytes.len() as u64);
        self.extend_from_slice(bytes);
    }
}

/// Even numbers stand for 0, 1, 2 and odd ones for -1, -2.
#[inline]
pub(crate) fn unzigzag(number: u64) -> i64 {
    (number >> 1) as i64 ^ -((number & 1) as i64)
}

/// Reads bytes that nobody vouches for.
#[derive(Clone, Default)]
pub(crate) struct ByteReader<'a>(&'a [u8]);

impl<'a> ByteReader<'a> {
    pub(crate) fn new(bytes: &'a [u8]) -> Self {
        ByteReader(bytes)
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub(crate) fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or(TRUNCATED)
    }

    pub(crate) fn rest(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    #[inline]
    pub(crate) fn byte(&mut self) -> Result<u8> {
        self.0.split_off_first().copied().ok_or(TRUNCATED)
    }

    pub(crate) fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (array, rest) = self.0.split_first_chunk().ok_or(TRUNCATED)?;
        self.0 = rest;
        Ok(*array)
    }

    pub(crate) fn u64(&mut self) -> Result<u64> {
        self.array().map(u64::from_be_bytes)
    }

    #[inline]
    pub(crate) fn varint(&mut self) -> Result<u64> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Error::Malformed("a number is too long"))
    }

    /// A varint that must fit a narrower type.
    #[inline]
    pub(crate) fn narrow<T: TryFrom<u64>>(&mut self) -> Result<T> {
        T::try_from(self.varint()?).map_err(|_| Error::Malformed("a number is out of range"))
    }

    pub(crate) fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.narrow()?;
        self.take(length)
    }

    /// A varint count, then that many elements. Each must take at least a byte, so memory follows
    /// the input's size.
    pub(crate) fn list<T>(
        &mut self,
        mut element: impl FnMut(&mut Self) -> Result<T>,
    ) -> Result<Vec<T>> {
        let count: usize = self.narrow()?;
        if count > self.0.len() {
            return Err(TRUNCATED);
        }
        (0..count).map(|_| element(self)).collect()
    }

    pub(crate) fn finish(&self) -> Result<()> {
        if self.is_empty() {
            Ok(())
        } else {
            Err(Error::Malformed("it has bytes left over"))
        }
    }
}
