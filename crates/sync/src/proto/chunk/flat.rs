//! An item taken apart into numbers, which is what the coder walks through.

use std::num::NonZeroU32;
use std::ops::Range;

use siding_store::{CellValue, ColumnId, RowId, Seq, Version, WriterId};

/// The columns that hold users' values. Later ones are bookkeeping. Only the size of a chunk depends on this being right.
pub(super) const VALUE_COLUMNS: Range<u32> = ColumnId::FIRST_USER.0..1 << 28;

/// A signer and a signature.
pub(super) const SEAL_BYTES: usize = 32 + 64;
/// A row's id and a hash.
pub(super) const NOTE_BYTES: usize = 20;

/// Inserts, updates and deletes have little in common.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) enum Kind {
    #[default]
    Insert,
    Update,
    Delete,
}

pub(super) const KINDS: usize = 3;

/// An item without its cells.
#[derive(Clone, Copy)]
pub(super) struct Entry {
    pub position: Seq,
    /// Its table's number in the chunk.
    pub table: usize,
    pub kind: Kind,
    pub row: RowId,
}

/// Items that follow each other in a lane, and whose newest cells have one version.
#[derive(Clone, Copy)]
pub(super) struct Transaction {
    pub version: Version,
    pub items: usize,
}

/// A cell. Those of one item are in the order of their columns.
#[derive(Clone, Copy, Default)]
pub(super) struct Slot {
    pub column: u32,
    /// Where that is among its table's columns.
    pub index: u32,
    pub stamp: Stamp,
    pub form: Form,
    /// See [`Layout`].
    pub value: i64,
    /// The number of its version in the chunk, unless it has its transaction's.
    pub older: u32,
    /// The number of its edit's author in the chunk, if that is not its version's.
    pub author: u32,
    /// Its edit's range.
    pub first: u32,
    pub last: u32,
    /// The number of the string that has its seal.
    pub seal: u32,
}

/// A row that a cell names.
#[derive(Clone, Copy)]
pub(super) struct Link {
    /// The parent's table. For a note, the column that has its key.
    pub target: u32,
    pub row: RowId,
}

/// What slots refer to by number.
#[derive(Default)]
pub(super) struct Pools {
    pub strings: Strings,
    pub links: Vec<Link>,
    pub versions: Vec<Version>,
    pub authors: Vec<WriterId>,
}

#[derive(Default)]
pub(super) struct Strings {
    pub bytes: Vec<u8>,
    spans: Vec<(u32, u32)>,
}

impl Strings {
    #[inline]
    pub(super) fn get(&self, number: u32) -> &[u8] {
        let (start, end) = self.spans[number as usize];
        &self.bytes[start as usize..end as usize]
    }

    /// Makes a string of bytes that are here already, and returns its number.
    #[inline]
    pub(super) fn add_span(&mut self, start: usize, end: usize) -> u32 {
        self.spans.push((start as u32, end as u32));
        self.spans.len() as u32 - 1
    }

    #[inline]
    pub(super) fn add(&mut self, string: &[u8]) -> u32 {
        self.bytes.extend_from_slice(string);
        self.add_span(self.bytes.len() - string.len(), self.bytes.len())
    }
}

/// What kind of write a cell is.
///
/// ```text
/// | 1 + its edit's kind, or 0 | flags: 6 |
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Stamp(pub u32);

impl Stamp {
    pub(super) const IS_ERASED: u32 = 1;
    /// The next cell of its item is in the same column.
    pub(super) const HAS_MORE: u32 = 2;
    /// Its version is not its transaction's.
    pub(super) const IS_OLDER: u32 = 4;
    pub(super) const IS_EMPTY: u32 = 8;
    pub(super) const HAS_AUTHOR: u32 = 16;
    pub(super) const IS_SEALED: u32 = 32;
    const FLAG_BITS: u32 = 6;

    pub(super) fn of_edit(kind: Option<u32>) -> Self {
        Self(kind.map_or(0, |kind| kind + 1) << Self::FLAG_BITS)
    }

    pub(super) fn with(self, flag: u32, is_set: bool) -> Self {
        Self(self.0 | if is_set { flag } else { 0 })
    }

    #[inline]
    pub(super) fn has(self, flag: u32) -> bool {
        self.0 & flag != 0
    }

    /// Whether its slot has any number besides its value.
    #[inline]
    pub(super) fn has_details(self) -> bool {
        self.has(!(Self::IS_ERASED | Self::HAS_MORE | Self::IS_EMPTY))
    }

    #[inline]
    pub(super) fn edit_kind(self) -> Option<u32> {
        (self.0 >> Self::FLAG_BITS).checked_sub(1)
    }
}

/// How a value that is not empty is laid out, and what its [`Slot::value`] is.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Layout {
    /// The tag says it all.
    Tag,
    Integer,
    /// The number of a string.
    String,
    /// The same for one of 16 bytes, under the tag of uuids.
    Uuid,
    /// A location in the item's own scope, with no parent.
    Home,
    /// One with a parent: the number of a [`Link`].
    Child,
    /// A row's id, and the hash of another cell of the item: the number of a [`Link`].
    Note,
    /// The digests of the versions of the item's erased cells, as a delete has them.
    Digests,
}

/// ```text
/// | the change of its column's type that the cell names: 32 | tag: 8 | layout: 3 |
/// ```
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub(super) struct Form(pub u64);

impl Form {
    pub(super) fn new(layout: Layout, tag: u8, conversion: Option<NonZeroU32>) -> Self {
        let conversion = u64::from(conversion.map_or(0, NonZeroU32::get));
        Self(conversion << 11 | u64::from(tag) << 3 | layout as u64)
    }

    #[inline]
    pub(super) fn layout(self) -> Layout {
        match self.0 & 7 {
            0 => Layout::Tag,
            1 => Layout::Integer,
            2 => Layout::String,
            3 => Layout::Uuid,
            4 => Layout::Home,
            5 => Layout::Child,
            6 => Layout::Note,
            _ => Layout::Digests,
        }
    }

    #[inline]
    pub(super) fn tag(self) -> u8 {
        (self.0 >> 3) as u8
    }

    #[inline]
    pub(super) fn conversion(self) -> Option<NonZeroU32> {
        NonZeroU32::new((self.0 >> 11) as u32)
    }
}

/// The value of a cell with [`Layout::Digests`], in an item whose erased cells have these versions.
pub(super) fn digests(erased: impl Iterator<Item = Version>) -> CellValue {
    let mut digests = smallvec::SmallVec::<[_; 16]>::from_iter(erased.map(Version::digest));
    digests.sort_unstable();
    digests.dedup();
    digests.as_flattened().into()
}
