//! What every part of a segment is wrapped in.
//!
//! ```text
//! | checksum: 4 | the length of all this: 4 | tag: 1 | contents |
//! ```
//!
//! The checksum covers all that follows it, and is salted with the frame's file and offset. So sound bytes in the wrong place
//! fail too, and so do those of a replaced segment, which a lost write leaves in its successor.

pub(super) const HEAD_LEN: usize = 9;
const CHECKSUM_LEN: usize = 4;

/// The tags of the frames that are not groups, whose tags are all lower.
pub(super) const INDEX_PAGE: u8 = 0x80;
pub(super) const FOOTER: u8 = 0x81;

/// The files that are numbered lower are of format 12, whose frames are tied only to their offsets.
pub(super) const FIRST_SALTED_FILE: u64 = 1_000_000_000;

/// What ties frames to their file.
#[derive(Clone, Copy, Default)]
pub(super) struct Salt(u32);

impl Salt {
    pub(super) fn of_file(number: u64) -> Self {
        if number < FIRST_SALTED_FILE {
            return Self::default();
        }
        // An odd factor gives neighbouring files different salts, which differ in many bits.
        Self((number as u32).wrapping_mul(0x9e37_79b1))
    }

    fn at(self, offset: u32) -> u32 {
        self.0 ^ !offset
    }
}

/// Where a frame is in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Extent {
    pub(super) offset: u32,
    pub(super) length: u32,
}

impl Extent {
    pub(super) fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }
}

/// Appends a frame whose contents `fill` appends, and returns its length. It has yet to be [salted](salt).
#[inline]
pub(super) fn put(out: &mut Vec<u8>, fill: impl FnOnce(&mut Vec<u8>) -> u8) -> u32 {
    let start = out.len();
    out.extend_from_slice(&[0; HEAD_LEN]);
    let tag = fill(out);
    let frame = &mut out[start..];
    let length = u32::try_from(frame.len()).expect("a row is far below 4 GB");
    frame[CHECKSUM_LEN..HEAD_LEN - 1].copy_from_slice(&length.to_le_bytes());
    frame[HEAD_LEN - 1] = tag;
    let checksum = crc32fast::hash(&frame[CHECKSUM_LEN..]);
    frame[..CHECKSUM_LEN].copy_from_slice(&checksum.to_le_bytes());
    length
}

/// Binds the frame that `bytes` start with to its file and `offset`, and returns its checksum. Doing so again undoes it.
pub(super) fn salt(bytes: &mut [u8], file: Salt, offset: u32) -> u32 {
    let stored = bytes.first_chunk_mut().expect("a frame starts there");
    let checksum = u32::from_le_bytes(*stored) ^ file.at(offset);
    *stored = checksum.to_le_bytes();
    checksum
}

/// The length that a frame's head claims, which nothing has checked.
pub(super) fn claimed_length(head: &[u8]) -> Option<u32> {
    let length = head.get(CHECKSUM_LEN..)?.first_chunk()?;
    Some(u32::from_le_bytes(*length))
}

/// The tag and the contents, if `frame` is exactly one sound frame that belongs at `offset` of this file.
#[inline]
pub(super) fn open(frame: &[u8], file: Salt, offset: u32) -> Option<(u8, &[u8])> {
    let (stored, checked) = frame.split_first_chunk()?;
    let (head, contents) = frame.split_at_checked(HEAD_LEN)?;
    let is_sound = claimed_length(head)? as usize == frame.len()
        && u32::from_le_bytes(*stored) == crc32fast::hash(checked) ^ file.at(offset);
    is_sound.then_some((head[HEAD_LEN - 1], contents))
}
