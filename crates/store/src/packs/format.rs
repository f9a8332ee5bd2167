//! A pack's bytes.
//!
//! Each record is cut into the same pieces, and like pieces of all the rows are stored together as a
//! *field*. Putting a row's pieces together again gives exactly its record.
//!
//! ```text
//! pack:   | slots: 8 | birthmarks: field | stamps: 5 fields | column ... |
//! column: | id: varint | tags: field | values: field |
//! field:  | prefix: sized | suffix: sized | width + 1: varint | the rest of each piece, all that wide |
//!     or  | prefix: sized | suffix: sized | 0 | where the rest of each piece ends: 2 each | those rests |
//! ```
//!
//! `slots` has a bit for each counter of the window that has a row. What all the pieces of a field
//! begin and end with is stored once, which leaves only a few bytes of each row's stamp and location.
//! The values of users' columns are left whole unless they are all the same, so that a scan reads
//! them in place. Any one piece is found without reading the others.

use siding_crdt::bytes::{Reader, put_sized, put_varint};
use siding_crdt::document::record::{STAMP_PIECES, put_cell_head};
use siding_crdt::{ColumnId, Record, RowId};
use siding_disk::{Error, Result};
use smallvec::SmallVec;

use crate::packs::{ROW_KEY_LEN, WINDOW_KEY_LEN, WINDOW_ROWS, Window};

/// A longer record is stored by itself. It would gain little, and would make its neighbours slow to look up.
const RECORD_BYTES_MAX: usize = 512;
/// In place of a tag, for a row that has no cell in the column.
const ABSENT: u8 = u8::MAX;

const _: () = assert!(RECORD_BYTES_MAX * WINDOW_ROWS as usize <= u16::MAX as usize);

/// One for each row.
type Pieces<'a> = SmallVec<[&'a [u8]; WINDOW_ROWS as usize]>;

/// Gathers the rows of one window.
#[derive(Default)]
pub(crate) struct PackBuilder<'a> {
    slots: u64,
    birthmarks: Pieces<'a>,
    stamps: [Pieces<'a>; STAMP_PIECES],
    /// In the order of their ids. Each has a tag and a value for every row so far.
    columns: Vec<ColumnBuilder<'a>>,
}

struct ColumnBuilder<'a> {
    id: ColumnId,
    tags: [u8; WINDOW_ROWS as usize],
    values: [&'a [u8]; WINDOW_ROWS as usize],
}

impl<'a> PackBuilder<'a> {
    /// Adds a row whose key is greater than the last one's. False if it cannot be packed.
    pub(crate) fn add(&mut self, key: &'a [u8], record: &'a [u8]) -> bool {
        let slot = slot_of(key);
        // Two ids can differ in their birthmarks alone.
        if self.slots >> slot != 0 || !(1..=RECORD_BYTES_MAX).contains(&record.len()) {
            return false;
        }
        let Some(pieces) = &Record(record).pieces() else {
            return false;
        };
        let row = self.birthmarks.len();
        self.slots |= 1 << slot;
        self.birthmarks.push(&key[WINDOW_KEY_LEN..]);
        for (field, piece) in self.stamps.iter_mut().zip(pieces.stamps) {
            field.push(piece);
        }
        self.columns
            .reserve(pieces.cells.len().saturating_sub(self.columns.len()));
        let mut place = 0;
        for &(id, tag, value) in &pieces.cells {
            while self.columns.get(place).is_some_and(|column| column.id < id) {
                place += 1;
            }
            if self.columns.get(place).is_none_or(|column| column.id > id) {
                let column = ColumnBuilder {
                    id,
                    tags: [ABSENT; WINDOW_ROWS as usize],
                    values: [&[]; WINDOW_ROWS as usize],
                };
                self.columns.insert(place, column);
            }
            let column = &mut self.columns[place];
            column.tags[row] = tag;
            column.values[row] = value;
        }
        true
    }

    /// The pack's bytes, unless it has no rows.
    pub(crate) fn finish(self) -> Option<Vec<u8>> {
        let rows = self.birthmarks.len();
        if rows == 0 {
            return None;
        }
        let mut out = Vec::with_capacity(rows * 96);
        out.extend_from_slice(&self.slots.to_be_bytes());
        put_field(&mut out, &self.birthmarks, Form::Whole);
        for pieces in &self.stamps {
            put_field(&mut out, pieces, Form::Trimmed);
        }
        let mut tags = Vec::with_capacity(rows);
        for column in &self.columns {
            put_varint(&mut out, column.id.0.into());
            tags.clear();
            tags.extend(column.tags[..rows].chunks(1));
            put_field(&mut out, &tags, Form::Whole);
            put_field(&mut out, &column.values[..rows], Form::of(column.id));
        }
        Some(out)
    }
}

fn slot_of(key: &[u8]) -> u8 {
    assert_eq!(key.len(), ROW_KEY_LEN, "only a row has a slot");
    key[WINDOW_KEY_LEN - 1] % WINDOW_ROWS
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    /// Each piece is in one place: in the prefix if they are all the same, and otherwise in the rest.
    Whole,
    /// Pieces are stored without their common prefix and suffix.
    Trimmed,
}

impl Form {
    fn of(column: ColumnId) -> Self {
        if column.is_user() {
            Self::Whole
        } else {
            Self::Trimmed
        }
    }
}

fn put_field(out: &mut Vec<u8>, pieces: &[&[u8]], form: Form) {
    let first = pieces[0];
    let (mut prefix, mut suffix) = (0, 0);
    if pieces.iter().all(|piece| is_same(piece, first)) {
        prefix = first.len();
    } else if form == Form::Trimmed {
        prefix = first.len();
        for piece in pieces {
            prefix = count_equal(first[..prefix].iter(), piece.iter());
        }
        suffix = first.len() - prefix;
        for piece in pieces {
            let common = first[first.len() - suffix..].iter().rev();
            suffix = count_equal(common, piece[prefix..].iter().rev());
        }
    }
    put_sized(out, &first[..prefix]);
    put_sized(out, &first[first.len() - suffix..]);

    if pieces.iter().all(|piece| piece.len() == first.len()) {
        put_varint(out, (first.len() - prefix - suffix + 1) as u64);
        if prefix == first.len() {
            return;
        }
    } else {
        out.push(0);
        let mut end = 0;
        for piece in pieces {
            end += (piece.len() - prefix - suffix) as u16;
            out.extend_from_slice(&end.to_le_bytes());
        }
    }
    for piece in pieces {
        put_short(out, &piece[prefix..piece.len() - suffix]);
    }
}

/// Appends a piece. Most are a few bytes, for which two moves that overlap are quicker than a call.
#[inline(always)]
fn put_short(out: &mut Vec<u8>, piece: &[u8]) {
    #[inline(always)]
    fn put_ends<const N: usize>(out: &mut Vec<u8>, piece: &[u8]) {
        let end = out.len() + piece.len();
        out.extend_from_slice(&piece[..N]);
        out.truncate(end - N);
        out.extend_from_slice(&piece[piece.len() - N..]);
    }
    match piece.len() {
        0 => {}
        1 => out.push(piece[0]),
        2..4 => put_ends::<2>(out, piece),
        4..8 => put_ends::<4>(out, piece),
        8..=16 => put_ends::<8>(out, piece),
        _ => out.extend_from_slice(piece),
    }
}

/// Pieces are a few bytes, for which a loop is quicker than a call.
#[inline]
fn is_same(one: &[u8], other: &[u8]) -> bool {
    one.len() == other.len() && count_equal(one.iter(), other.iter()) == one.len()
}

#[inline]
fn count_equal<'a>(
    one: impl Iterator<Item = &'a u8>,
    other: impl Iterator<Item = &'a u8>,
) -> usize {
    one.zip(other).take_while(|(a, b)| a == b).count()
}

/// Where a field's parts are in the pack's bytes. They have been checked to lie within them.
#[derive(Clone, Copy, Default)]
struct Field {
    prefix: Span,
    suffix: Span,
    /// Of the rest of each piece, if that is fixed.
    width: Option<u16>,
    /// Otherwise, where the list of their ends is.
    ends: u32,
    rests: u32,
}

#[derive(Clone, Copy, Default)]
struct Span {
    start: u32,
    end: u32,
}

impl Span {
    /// Of the sized bytes that `reader` starts with.
    #[inline(always)]
    fn read(reader: &mut Reader<'_>, length: u32) -> Option<Self> {
        let len = reader.sized()?.len() as u32;
        let end = length - reader.0.len() as u32;
        Some(Self {
            start: end - len,
            end,
        })
    }

    #[inline]
    fn of(self, bytes: &[u8]) -> &[u8] {
        &bytes[self.start as usize..self.end as usize]
    }
}

impl Field {
    /// `reader` has the last part of the pack's `length` bytes.
    #[inline(always)]
    fn read(reader: &mut Reader<'_>, length: u32, rows: usize) -> Option<Self> {
        let place = |reader: &Reader<'_>| length - reader.0.len() as u32;
        let prefix = Span::read(reader, length)?;
        let suffix = Span::read(reader, length)?;
        let width = u16::try_from(reader.varint()?).ok()?.checked_sub(1);
        let ends = place(reader);
        let bytes = match width {
            Some(width) => usize::from(width) * rows,
            None => u16::from_le_bytes(*reader.take(2 * rows)?.last_chunk()?).into(),
        };
        let rests = place(reader);
        reader.take(bytes)?;
        Some(Self {
            prefix,
            suffix,
            width,
            ends,
            rests,
        })
    }

    /// What lies between the prefix and the suffix of one row's piece. `None` if that is damaged.
    #[inline(always)]
    fn rest<'a>(&self, bytes: &'a [u8], row: usize) -> Option<&'a [u8]> {
        let (start, end) = match self.width {
            Some(width) => (row * usize::from(width), (row + 1) * usize::from(width)),
            None => {
                let end_of = |row: usize| {
                    let at = self.ends as usize + 2 * row;
                    usize::from(u16::from_le_bytes([bytes[at], bytes[at + 1]]))
                };
                (row.checked_sub(1).map_or(0, end_of), end_of(row))
            }
        };
        bytes.get(self.rests as usize + start..self.rests as usize + end)
    }

    /// One row's piece, in a field of the form [`Form::Whole`].
    #[inline(always)]
    fn whole<'a>(&self, bytes: &'a [u8], row: usize) -> Option<&'a [u8]> {
        if self.width == Some(0) {
            Some(self.prefix.of(bytes))
        } else {
            self.rest(bytes, row)
        }
    }

    #[inline(always)]
    fn parts<'a>(&self, bytes: &'a [u8], row: usize) -> Option<[&'a [u8]; 3]> {
        let rest = self.rest(bytes, row)?;
        Some([self.prefix.of(bytes), rest, self.suffix.of(bytes)])
    }
}

#[derive(Clone, Copy)]
struct Column {
    id: ColumnId,
    tags: Field,
    values: Field,
}

/// Where everything is in a pack. Rows are numbered from 0, in the order of their ids.
struct Directory {
    first_row: RowId,
    slots: u64,
    birthmarks: Field,
    stamps: [Field; STAMP_PIECES],
    columns: Vec<Column>,
}

/// A pack that is ready to be read, over bytes that it owns or borrows.
pub(crate) struct Pack<B = Vec<u8>> {
    bytes: B,
    directory: Directory,
}

fn damaged() -> Error {
    Error::damaged("a pack of rows")
}

fn read_directory(first_row: RowId, bytes: &[u8]) -> Option<Directory> {
    let (mut reader, length) = (Reader(bytes), u32::try_from(bytes.len()).ok()?);
    let slots = reader.u64()?;
    let rows = slots.count_ones() as usize;
    let birthmarks = Field::read(&mut reader, length, rows)?;
    let mut stamps = [Field::default(); STAMP_PIECES];
    for field in &mut stamps {
        *field = Field::read(&mut reader, length, rows)?;
    }
    let mut columns = Vec::with_capacity(16);
    while !reader.is_empty() {
        columns.push(Column {
            id: ColumnId(reader.varint()?.try_into().ok()?),
            tags: Field::read(&mut reader, length, rows)?,
            values: Field::read(&mut reader, length, rows)?,
        });
    }
    Some(Directory {
        first_row,
        slots,
        birthmarks,
        stamps,
        columns,
    })
}

impl<B: AsRef<[u8]>> Pack<B> {
    pub(crate) fn new(window: Window, bytes: B) -> Result<Self> {
        Self::starting_at(window.first_row(), bytes)
    }

    /// Of the window whose least id is `first_row`.
    pub(crate) fn starting_at(first_row: RowId, bytes: B) -> Result<Self> {
        let directory = read_directory(first_row, bytes.as_ref()).ok_or_else(damaged)?;
        Ok(Self { bytes, directory })
    }

    /// A bit for each counter that has a row.
    pub(crate) fn slots(&self) -> u64 {
        self.directory.slots
    }

    /// Appends the ids of its rows to `ids`, in order.
    pub(crate) fn list_ids(&self, ids: &mut Vec<RowId>) -> Result<()> {
        let (directory, bytes) = (&self.directory, self.bytes.as_ref());
        let mut slots = directory.slots;
        for row in 0..slots.count_ones() as usize {
            let Some(&[a, b, c]) = directory.birthmarks.whole(bytes, row) else {
                return Err(damaged());
            };
            let ending = u32::from_be_bytes([slots.trailing_zeros() as u8, a, b, c]);
            ids.push(RowId(directory.first_row.0 | u128::from(ending)));
            slots &= slots - 1;
        }
        Ok(())
    }

    #[inline]
    pub(crate) fn row(&self, number: usize) -> PackedRow<'_> {
        PackedRow {
            bytes: self.bytes.as_ref(),
            directory: &self.directory,
            number,
        }
    }
}

/// A row, as it lies on disk.
#[derive(Clone, Copy)]
pub enum StoredRow<'a> {
    /// As a record of its own.
    Loose(Record<'a>),
    /// In a pack with its neighbours.
    Packed(PackedRow<'a>),
}

impl<'a> StoredRow<'a> {
    /// The bytes of the row's [`Record`].
    pub fn to_record(self) -> Result<Vec<u8>> {
        let mut record = Vec::with_capacity(256);
        self.put_record(&mut record)?;
        Ok(record)
    }

    /// Appends those to `out`.
    #[inline]
    pub(crate) fn put_record(self, out: &mut Vec<u8>) -> Result<()> {
        match self {
            Self::Loose(record) => out.extend_from_slice(record.0),
            Self::Packed(row) => row.put_record(out)?,
        }
        Ok(())
    }

    /// The record, which may have to be put together in `buffer`.
    #[inline]
    pub(crate) fn record(self, buffer: &'a mut Vec<u8>) -> Result<Record<'a>> {
        match self {
            Self::Loose(record) => Ok(record),
            Self::Packed(row) => {
                buffer.clear();
                row.put_record(buffer)?;
                Ok(Record(buffer))
            }
        }
    }
}

/// One row of a pack. Any of its values can be read without the others.
#[derive(Clone, Copy)]
pub struct PackedRow<'a> {
    bytes: &'a [u8],
    directory: &'a Directory,
    number: usize,
}

impl<'a> PackedRow<'a> {
    /// The value in one of the user's columns, if that was ever written. `place` is a guess at where
    /// the column is among the pack's. It is corrected, and then nearly always right for the next row.
    #[inline(always)]
    pub fn value(self, column: ColumnId, place: &mut usize) -> Result<Option<&'a [u8]>> {
        let columns = &self.directory.columns;
        if columns.get(*place).is_none_or(|it| it.id != column) {
            match columns.binary_search_by_key(&column, |it| it.id) {
                Ok(found) => *place = found,
                Err(_) => return Ok(None),
            }
        }
        let column = &columns[*place];
        if self.tag(column).ok_or_else(damaged)? == ABSENT {
            return Ok(None);
        }
        let value = column.values.whole(self.bytes, self.number);
        value.map(Some).ok_or_else(damaged)
    }

    /// Appends the row's record to `out`, exactly as it was written.
    pub fn put_record(self, out: &mut Vec<u8>) -> Result<()> {
        self.put_pieces(out).ok_or_else(damaged)
    }

    fn put_pieces(self, out: &mut Vec<u8>) -> Option<()> {
        let put = |out: &mut Vec<u8>, parts: [&[u8]; 3]| {
            for part in parts {
                if !part.is_empty() {
                    out.extend_from_slice(part);
                }
            }
        };
        for field in &self.directory.stamps {
            put(out, field.parts(self.bytes, self.number)?);
        }
        for column in &self.directory.columns {
            let tag = self.tag(column)?;
            if tag != ABSENT {
                let parts = column.values.parts(self.bytes, self.number)?;
                let length = parts.iter().map(|part| part.len()).sum();
                put_cell_head(out, column.id, tag.into(), length);
                put(out, parts);
            }
        }
        Some(())
    }

    #[inline(always)]
    fn tag(self, column: &Column) -> Option<u8> {
        column.tags.whole(self.bytes, self.number)?.first().copied()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::keys;
    use crate::packs::arbitrary::documents;
    use siding_crdt::{Document, RowKey, TableId};

    type Rows = BTreeMap<[u8; ROW_KEY_LEN], Vec<u8>>;

    /// Rows of one window. Some share a counter, and most are in one scope, so that they can be packed.
    fn rows() -> impl Strategy<Value = Rows> {
        let row = (0..64u128, 0..2u128, documents(), 0..8u64);
        prop::collection::vec(row, 1..80).prop_map(|rows| {
            let encode = |(slot, birthmark, mut document, scope): (u128, u128, Document, u64)| {
                document.retain(|cell| scope == 7 || cell.scope.0 == scope % 3);
                let id = RowId((640 + slot) * RowId::STEP + birthmark);
                let mut record = Vec::new();
                document.encode(&mut record);
                let key = RowKey::new(TableId::FIRST_USER, id);
                (keys::row(keys::DOCUMENT, key), record)
            };
            rows.into_iter().map(encode).collect()
        })
    }

    /// The pack of `rows`, of which only those that are in it remain.
    fn pack(rows: &mut Rows) -> Option<(Window, Vec<u8>)> {
        let (all, mut builder) = (rows.clone(), PackBuilder::default());
        for (key, record) in &all {
            if !builder.add(key, record) {
                rows.remove(key);
            }
        }
        Window::of_row(rows.keys().next()?).zip(builder.finish())
    }

    #[test]
    fn a_record_that_would_not_come_back_byte_for_byte_is_not_packed() {
        let is_packable = |record: &[u8]| PackBuilder::default().add(&[0; ROW_KEY_LEN], record);
        let stamps = [&[1, 26][..], &[0; 26]].concat();
        assert!(is_packable(&[&stamps[..], &[4, 0, 0]].concat()));
        assert!(!is_packable(&[&stamps[..], &[0x84, 0, 0, 0]].concat()));
    }

    proptest! {
        #[test]
        fn a_pack_gives_back_the_very_bytes_of_its_rows(mut rows in rows()) {
            let Some((window, bytes)) = pack(&mut rows) else { return Ok(()) };
            let (pack, mut ids) = (Pack::new(window, bytes).unwrap(), Vec::new());
            pack.list_ids(&mut ids).unwrap();
            let key = |id| keys::row(keys::DOCUMENT, RowKey::new(TableId::FIRST_USER, id));
            prop_assert!(ids.into_iter().map(key).eq(rows.keys().copied()));
            for (number, record) in rows.values().enumerate() {
                let row = pack.row(number);
                let mut unpacked = Vec::new();
                row.put_record(&mut unpacked).unwrap();
                prop_assert_eq!(&unpacked, record);
                let document = Document::decode(record).unwrap();
                for column in (16..24).map(ColumnId) {
                    prop_assert_eq!(row.value(column, &mut 1).unwrap(), document.value(column));
                }
            }
        }

        #[test]
        fn a_damaged_pack_never_panics(mut rows in rows(), at: prop::sample::Index, byte: u8, cut: bool) {
            let Some((window, mut bytes)) = pack(&mut rows) else { return Ok(()) };
            let at = at.index(bytes.len());
            bytes[at] = byte;
            bytes.truncate(if cut { at } else { bytes.len() });
            let Ok(pack) = Pack::new(window, &bytes) else { return Ok(()) };
            _ = pack.list_ids(&mut Vec::new());
            for number in 0..pack.slots().count_ones() as usize {
                _ = pack.row(number).put_record(&mut Vec::new());
                _ = pack.row(number).value(ColumnId::FIRST_USER, &mut 0);
            }
        }
    }
}
