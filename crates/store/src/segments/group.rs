//! A group: some rows of one window, or markers for them. It is what a look-up reads and checks.
//!
//! ```text
//! tag:      | 0 0 0 0 | is compressed | is a pack | has several rows | are markers |          in bits
//! contents: | the first row's key: 20 | slots: 8, if it has several rows | body |
//! body:     a pack (`packs/format.rs`), or each row's record after its length. It may be compressed, with LZ4.
//! ```
//!
//! So a group says by itself what rows it has, and a salvage needs no index.

use std::ops::Range;

use siding_crdt::bytes::{Reader, put_varint};
use siding_crdt::{Record, RowKey};
use smallvec::SmallVec;

use crate::packs::format::{Pack, StoredRow};
use crate::segments::frame::{self, Extent, Salt};
use crate::segments::window::{Ending, Members, Window};

const ARE_MARKERS: u8 = 1;
const HAS_SEVERAL: u8 = 2;
const IS_PACK: u8 = 4;
const IS_COMPRESSED: u8 = 8;
/// LZ4 cannot do better, so a greater claim is damage.
const COMPRESSION_MAX: usize = 256;

/// What an index says of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Entry {
    pub(super) window: Window,
    pub(super) members: Members,
    pub(super) extent: Extent,
}

/// How a body is laid out.
#[derive(Clone, Copy)]
pub(super) struct Form {
    pub(super) is_pack: bool,
    pub(super) is_compressed: bool,
}

/// Appends a group's frame, and returns its length.
pub(super) fn put(
    out: &mut Vec<u8>,
    window: Window,
    members: Members,
    form: Form,
    body: &[u8],
) -> u32 {
    frame::put(out, |out| {
        let first = window.row(Ending::new(
            members.slots.trailing_zeros(),
            members.birthmark,
        ));
        out.extend_from_slice(&first.to_bytes());
        let has_several = !members.slots.is_power_of_two();
        if has_several {
            out.extend_from_slice(&members.slots.to_be_bytes());
        }
        out.extend_from_slice(body);
        (ARE_MARKERS * u8::from(members.are_markers))
            | (HAS_SEVERAL * u8::from(has_several))
            | (IS_PACK * u8::from(form.is_pack))
            | (IS_COMPRESSED * u8::from(form.is_compressed))
    })
}

/// Makes `out` the compressed form of `body`.
pub(super) fn compress(body: &[u8], out: &mut Vec<u8>) {
    out.clear();
    put_varint(out, body.len() as u64);
    let start = out.len();
    let room = lz4_flex::block::get_maximum_output_size(body.len());
    out.resize(start + room, 0);
    let length = lz4_flex::block::compress_into(body, &mut out[start..]);
    out.truncate(start + length.expect("there is room for the worst case"));
}

fn decompress(body: &[u8]) -> Option<Vec<u8>> {
    let mut reader = Reader(body);
    let length = usize::try_from(reader.varint()?).ok()?;
    if length / COMPRESSION_MAX > body.len() {
        return None;
    }
    let bytes = lz4_flex::block::decompress(reader.0, length).ok()?;
    (bytes.len() == length).then_some(bytes)
}

/// The end of a buffer.
struct Tail {
    bytes: Vec<u8>,
    start: usize,
}

impl AsRef<[u8]> for Tail {
    #[inline(always)]
    fn as_ref(&self) -> &[u8] {
        &self.bytes[self.start..]
    }
}

enum Body {
    Pack(Pack<Tail>),
    /// With where each record is.
    Records(Tail, SmallVec<[Range<u32>; 8]>),
}

/// A group that has been read and checked. Its rows are numbered from 0, in the order of their ids.
pub(crate) struct Group {
    pub(super) window: Window,
    pub(super) members: Members,
    body: Body,
}

/// What a frame says before its body.
struct Head<'a> {
    tag: u8,
    window: Window,
    members: Members,
    body: &'a [u8],
}

#[inline]
fn read_head(frame: &[u8], file: Salt, offset: u32) -> Option<Head<'_>> {
    let (tag, contents) =
        frame::open(frame, file, offset).filter(|(tag, _)| *tag < 2 * IS_COMPRESSED)?;
    let mut reader = Reader(contents);
    let first = RowKey::from_bytes(reader.take(RowKey::LEN)?)?;
    let members = Members {
        slots: match tag & HAS_SEVERAL {
            0 => 1 << Ending::of(first).slot(),
            _ => reader.u64()?,
        },
        birthmark: Ending::of(first).birthmark(),
        are_markers: tag & ARE_MARKERS != 0,
    };
    Some(Head {
        tag,
        window: Window::of(first),
        members,
        body: reader.0,
    })
}

/// Whether `frame` is a sound group with the rows of `entry` and no others.
pub(super) fn is_exactly(frame: &[u8], file: Salt, entry: &Entry) -> bool {
    read_head(frame, file, entry.extent.offset)
        .is_some_and(|head| (head.window, head.members) == (entry.window, entry.members))
}

impl Group {
    /// `None` unless `bytes` are a sound group that belongs at `offset`.
    pub(super) fn decode(bytes: Vec<u8>, file: Salt, offset: u32) -> Option<Self> {
        let Head {
            tag,
            window,
            members,
            body,
        } = read_head(&bytes, file, offset)?;
        let (start, bytes) = match tag & IS_COMPRESSED {
            0 => (bytes.len() - body.len(), bytes),
            _ => (0, decompress(body)?),
        };
        let tail = Tail { bytes, start };
        let body = if tag & IS_PACK == 0 {
            let records = find_records(tail.as_ref(), members)?;
            Body::Records(tail, records)
        } else {
            let pack = Pack::starting_at(window.row(Ending::FIRST).row, tail).ok()?;
            (pack.slots() == members.slots).then_some(Body::Pack(pack))?
        };
        Some(Self {
            window,
            members,
            body,
        })
    }

    /// Whether it has the rows that an index expects of it.
    #[inline]
    pub(super) fn is_listed_as(
        &self,
        Entry {
            window, members, ..
        }: &Entry,
    ) -> bool {
        self.window == *window
            && members.slots & !self.members.slots == 0
            && self.members.birthmark == members.birthmark
            && self.members.are_markers == members.are_markers
    }

    /// The number of one of its rows.
    #[inline(always)]
    pub(super) fn number_of(&self, row: Ending) -> usize {
        (self.members.slots & !(u64::MAX << row.slot())).count_ones() as usize
    }

    #[inline(always)]
    pub(crate) fn row(&self, number: usize) -> StoredRow<'_> {
        match &self.body {
            Body::Pack(pack) => StoredRow::Packed(pack.row(number)),
            Body::Records(bytes, records) => {
                let Range { start, end } = records[number];
                StoredRow::Loose(Record(&bytes.as_ref()[start as usize..end as usize]))
            }
        }
    }
}

fn find_records(body: &[u8], members: Members) -> Option<SmallVec<[Range<u32>; 8]>> {
    let (mut reader, mut records) = (Reader(body), SmallVec::new());
    for _ in 0..members.slots.count_ones() {
        let length = reader.sized()?.len();
        if (length == 0) != members.are_markers {
            return None;
        }
        let end = u32::try_from(body.len() - reader.0.len()).ok()?;
        records.push(end - length as u32..end);
    }
    reader.is_empty().then_some(records)
}
