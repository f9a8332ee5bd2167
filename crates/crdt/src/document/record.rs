//! A document's bytes on disk.
//!
//! ```text
//! | stamps: varint | bytes of stamps and edits: varint | stamp ... | [edits] | cell ... |
//!
//! stamp: | flags: 1 | scope: 8 | writer: 8 | position: varint | micros: 8 | [floors: 2 varints] | [author: 8] |
//! cell:  | column: varint | stamp's index << 2 | sealed << 1 | erased: varint | length: varint | value | [seal: 96] |
//! edits: | count: varint | (the number of a cell: varint | its edit) ... | (a rival: cell | its edit) ... |
//! ```
//!
//! A stamp is a scope, place and version. A row that was inserted and never changed has one, and each later write that
//! still owns a cell adds another. The flags say whether there are floors, whether the author is
//! another than the writer, and whether the fragment is unproven. Cells are in the document's order,
//! the unproven last. Queries need no stamps, edits or rivals, so a [`Record`] skips them and reads the values in place.

use std::sync::Arc;

use foldhash::HashMap;
use smallvec::SmallVec;

use crate::bytes::{Reader, put_varint};
use crate::document::edit::Edit;
use crate::document::signature::{CellSignature, Signature};
use crate::document::{Cell, CellValue, Document};
use crate::error::Unreadable;
use crate::ids::{ColumnId, NodeId, ScopeId, WriterId};
use crate::stamp::{Dot, HybridTimestamp, Version};

const HAS_FLOORS: u8 = 1;
const HAS_AUTHOR: u8 = 2;
/// On the first stamp only: the row has cells in more than one scope, or unproven ones.
const HAS_FRAGMENTS: u8 = 4;
const IS_UNPROVEN: u8 = 8;
/// On the first stamp only: the row has [tallies](crate::Role::Tally), so queries need its rivals.
const HAS_TALLIES: u8 = 16;

const ERASED: u64 = 1;
const SEALED: u64 = 2;
const SEAL_LEN: usize = 96;

/// The header, the first stamp's flags, scope and writer, its position, its time, and all that follows.
pub const STAMP_PIECES: usize = 5;

type Stamp = (ScopeId, Dot, Version);

impl Document {
    /// Appends the document's bytes to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        // Room for the two numbers at the front, which nearly always take a byte each.
        let start = out.len();
        out.extend_from_slice(&[0, 0]);
        let mut table = StampTable::default();
        table.add_winners(self.cells(), 0, out);
        table.add_winners(&self.unproven, IS_UNPROVEN, out);
        if self.has_rivals() {
            table.add_rivals(self.rivals(), out);
        }
        if self.has_fragments() || self.has_unproven_cells() {
            out[start + 2] |= HAS_FRAGMENTS;
        }
        let (of_proven, indexes) = table.indexes.split_at(self.cells.len());
        let (of_unproven, of_rivals) = indexes.split_at(self.unproven.len());
        if table.edited_winners > 0 || self.has_rivals() {
            put_varint(out, table.edited_winners);
            for (number, cell) in (0..).zip(self.cells.iter().chain(&self.unproven)) {
                if let Some(edit) = cell.edit {
                    put_varint(out, number);
                    edit.encode(cell.version.author, out);
                    if cell.is_tally() {
                        out[start + 2] |= HAS_TALLIES;
                    }
                }
            }
            for (cell, index) in self.rivals.iter().zip(of_rivals) {
                if let Some(edit) = cell.edit {
                    encode_cell(cell, *index, out);
                    edit.encode(cell.version.author, out);
                }
            }
        }
        let numbers = [table.firsts.len(), out.len() - start - 2];
        if numbers.iter().all(|number| *number < 0x80) {
            out[start..start + 2].copy_from_slice(&numbers.map(|number| number as u8));
        } else {
            let mut front = Vec::with_capacity(8);
            for number in numbers {
                put_varint(&mut front, number as u64);
            }
            out.splice(start..start + 2, front);
        }
        for (cells, indexes) in [(&self.cells, of_proven), (&self.unproven, of_unproven)] {
            for (cell, index) in cells.iter().zip(indexes) {
                encode_cell(cell, *index, out);
            }
        }
    }

    #[inline]
    pub fn decode(bytes: &[u8]) -> Result<Self, Unreadable> {
        decode_document(bytes).ok_or_else(damaged)
    }
}

/// The stamps of a document that is being encoded.
#[derive(Default)]
struct StampTable<'a> {
    /// The first cell with each stamp.
    firsts: SmallVec<[&'a Cell; 16]>,
    /// The index of each cell's stamp.
    indexes: SmallVec<[u32; 32]>,
    edited_winners: u64,
}

impl<'a> StampTable<'a> {
    /// Appends the stamps of `winners` to `out`, each with `flags`.
    #[inline]
    fn add_winners(&mut self, winners: &'a [Cell], flags: u8, out: &mut Vec<u8>) {
        for fragment in winners.chunk_by(|one, next| one.scope == next.scope) {
            // Only the stamps of the cell's own fragment can match.
            let start = self.firsts.len();
            for cell in fragment {
                let known = self.firsts[start..]
                    .iter()
                    .position(|it| shares_stamp(it, cell));
                let index = known.map_or(self.firsts.len(), |offset| start + offset);
                self.add(cell, index, flags, out);
                self.edited_winners += u64::from(cell.edit.is_some());
            }
        }
    }

    /// Appends the stamps that only `rivals` have.
    fn add_rivals(&mut self, rivals: &'a [Cell], out: &mut Vec<u8>) {
        /// So many stamps are searched one by one. A row that many nodes fight over has hundreds.
        const SEARCHED_MAX: usize = 16;
        let searched = self.firsts.len().max(SEARCHED_MAX);
        let mut later = HashMap::<Stamp, usize>::default();
        for cell in rivals {
            let (stamp, count) = ((cell.scope, cell.place, cell.version), self.firsts.len());
            let mut first_stamps = self.firsts.iter().take(searched);
            let index = match first_stamps.position(|it| shares_stamp(it, cell)) {
                Some(index) => index,
                None if count < searched => count,
                None => *later.entry(stamp).or_insert(count),
            };
            self.add(cell, index, 0, out);
        }
    }

    #[inline]
    fn add(&mut self, cell: &'a Cell, index: usize, flags: u8, out: &mut Vec<u8>) {
        if index == self.firsts.len() {
            encode_stamp(cell, flags, out);
            self.firsts.push(cell);
        }
        self.indexes.push(index as u32);
    }
}

#[inline]
fn shares_stamp(one: &Cell, other: &Cell) -> bool {
    one.place == other.place && one.version == other.version && one.scope == other.scope
}

#[inline]
fn encode_cell(cell: &Cell, stamp: u32, out: &mut Vec<u8>) {
    let sealed = if cell.seal.is_some() { SEALED } else { 0 };
    let tag = u64::from(stamp) << 2 | sealed | u64::from(cell.erased);
    put_cell_head(out, cell.column, tag, cell.value.len());
    out.extend_from_slice(&cell.value);
    if let Some(seal) = &cell.seal {
        out.extend_from_slice(&seal.signer.0);
        out.extend_from_slice(seal.signature.as_bytes());
    }
}

/// A stored document that has not been decoded.
#[derive(Clone, Copy, Debug)]
pub struct Record<'a>(pub &'a [u8]);

impl<'a> Record<'a> {
    /// Two pieces that together are a shorter record with the same values, but no stamps and no location.
    pub fn abridged(self) -> [&'a [u8]; 2] {
        const NO_STAMPS: &[u8] = &[0, 1, 0];
        let Some(mut cells) = self.plain_cells() else {
            return [&[], self.0];
        };
        loop {
            let rest = cells.0;
            if RawCell::read(&mut cells).is_none_or(|cell| cell.column >= ColumnId::FIRST_USER) {
                return [NO_STAMPS, rest];
            }
        }
    }

    /// Whether a sum has to be read from the whole [document](Self::document).
    #[inline]
    pub fn has_tallies(self) -> bool {
        let flags = split(self.0).and_then(|(_, stamps, _)| stamps.first());
        flags.is_some_and(|flags| flags & HAS_TALLIES != 0)
    }

    /// Unless the row has moved between scopes, has tallies, or is damaged.
    #[inline]
    fn plain_cells(self) -> Option<Reader<'a>> {
        let (_, stamps, cells) = split(self.0)?;
        (stamps.first()? & (HAS_FRAGMENTS | HAS_TALLIES) == 0).then_some(cells)
    }

    /// Each cell's column and value, in the order of their ids, and then `None` if the rest is damaged. A row that has
    /// moved between scopes or has tallies must be [visited](Self::visit) instead.
    #[inline]
    pub fn cells(self) -> Option<impl Iterator<Item = Option<(ColumnId, &'a [u8])>>> {
        let mut cells = self.plain_cells()?;
        Some(std::iter::from_fn(move || {
            (!cells.is_empty())
                .then(|| RawCell::read(&mut cells).map(|cell| (cell.column, cell.value)))
        }))
    }

    /// The record cut up for a pack, unless it has moved between scopes, is signed, or has tallies or very many stamps.
    pub fn pieces(self) -> Option<Pieces<'a>> {
        let (_, stamps, _) = split(self.0)?;
        let mut rest = self.plain_cells()?;
        let header = &self.0[..self.0.len() - rest.0.len() - stamps.len()];
        let (origin, stamps) = stamps.split_at_checked(17)?;
        let position_len = 1 + stamps.iter().position(|byte| *byte < 0x80)?;
        let (position, stamps) = stamps.split_at(position_len);
        let (time, others) = stamps.split_at_checked(8)?;
        let mut cells = SmallVec::<[(ColumnId, u8, &[u8]); 16]>::new();
        while !rest.is_empty() {
            let length_before = rest.0.len();
            let cell = RawCell::read(&mut rest)?;
            // A number with needless bytes, which only damage makes, would come back shorter.
            let head_len =
                varint_len(cell.column.0.into()) + 1 + varint_len(cell.value.len() as u64);
            if length_before - rest.0.len() != head_len + cell.value.len() {
                return None;
            }
            let is_in_order = cells.last().is_none_or(|last| last.0 < cell.column);
            if !is_in_order || cell.tag >= 0x80 || !cell.seal.is_empty() {
                return None;
            }
            cells.push((cell.column, cell.tag as u8, cell.value));
        }
        Some(Pieces {
            stamps: [header, origin, position, time, others],
            cells,
        })
    }

    #[inline]
    pub fn document(self) -> Result<Document, Unreadable> {
        Document::decode(self.0)
    }

    /// Calls `visit` with each user column up to `last` that was ever written and its value, in the order of their ids.
    /// It allocates nothing unless the row has moved between scopes.
    #[inline]
    pub fn visit<E: From<Unreadable>>(
        self,
        last: ColumnId,
        mut visit: impl FnMut(ColumnId, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (_, stamps, mut cells) = split(self.0).ok_or_else(damaged)?;
        if stamps
            .first()
            .is_some_and(|flags| flags & HAS_FRAGMENTS != 0)
        {
            let document = self.document()?;
            return document
                .columns()
                .filter(|cell| cell.column <= last)
                .try_for_each(|cell| visit(cell.column, &cell.value));
        }
        while !cells.is_empty() {
            let cell = RawCell::read(&mut cells).ok_or_else(damaged)?;
            if cell.column.is_user() && cell.column <= last {
                visit(cell.column, cell.value)?;
            }
            if cell.column >= last {
                break;
            }
        }
        Ok(())
    }
}

/// A record is its stamps' pieces end to end, and then each cell's [head](put_cell_head) and value.
pub struct Pieces<'a> {
    pub stamps: [&'a [u8]; STAMP_PIECES],
    /// Each cell's column, tag and value. The columns ascend.
    pub cells: SmallVec<[(ColumnId, u8, &'a [u8]); 16]>,
}

/// Appends what comes before the value of a cell.
#[inline]
pub fn put_cell_head(out: &mut Vec<u8>, column: ColumnId, tag: u64, length: usize) {
    let ColumnId(id) = column;
    // As in `RawCell::read`, the usual case is written at once.
    if (1 << 21..1 << 28).contains(&id) && tag < 0x80 && length < 0x80 {
        let [a, b, c] = [id, id >> 7, id >> 14].map(|bits| bits as u8 | 0x80);
        out.extend_from_slice(&[a, b, c, (id >> 21) as u8, tag as u8, length as u8]);
    } else {
        put_varint(out, id.into());
        put_varint(out, tag);
        put_varint(out, length as u64);
    }
}

/// How many bytes [`put_varint`] writes.
#[inline]
fn varint_len(number: u64) -> usize {
    (number | 1).ilog2() as usize / 7 + 1
}

struct RawCell<'a> {
    column: ColumnId,
    tag: u64,
    value: &'a [u8],
    seal: &'a [u8],
}

impl<'a> RawCell<'a> {
    #[inline(always)]
    fn to_cell(&self, &(scope, place, version): &Stamp) -> Cell {
        Cell {
            scope,
            column: self.column,
            version,
            place,
            erased: self.tag & ERASED != 0,
            value: CellValue::from_slice(self.value),
            seal: decode_seal(self.seal),
            edit: None,
        }
    }

    #[inline(always)]
    fn read(reader: &mut Reader<'a>) -> Option<Self> {
        // Nearly every cell of a user's column starts with four bytes for that, one for its stamp and one for its length.
        if let Some((
            &[
                a @ 0x80..=0xff,
                b @ 0x80..=0xff,
                c @ 0x80..=0xff,
                d @ ..0x80,
                tag @ ..0x80,
                length @ ..0x80,
            ],
            rest,
        )) = reader.0.split_first_chunk()
            && u64::from(tag) & SEALED == 0
        {
            let value;
            (value, reader.0) = rest.split_at_checked(length.into())?;
            let column = [d, c, b, a]
                .into_iter()
                .fold(0, |sum, byte| sum << 7 | u32::from(byte & 0x7f));
            return Some(Self {
                column: ColumnId(column),
                tag: tag.into(),
                value,
                seal: &[],
            });
        }
        let column = ColumnId(reader.varint()?.try_into().ok()?);
        let tag = reader.varint()?;
        let value = reader.sized()?;
        let seal = reader.take(if tag & SEALED == 0 { 0 } else { SEAL_LEN })?;
        Some(Self {
            column,
            tag,
            value,
            seal,
        })
    }
}

fn damaged() -> Unreadable {
    Unreadable("a row")
}

/// The number of stamps, their bytes, and the cells.
#[inline]
fn split(bytes: &[u8]) -> Option<(u64, &[u8], Reader<'_>)> {
    let mut reader = Reader(bytes);
    Some((reader.varint()?, reader.sized()?, reader))
}

fn decode_document(bytes: &[u8]) -> Option<Document> {
    let (count, table, mut reader) = split(bytes)?;
    let mut table = Reader(table);
    let mut stamps = SmallVec::<[(Stamp, bool); 8]>::new();
    for _ in 0..count {
        let is_proven = table.0.first()? & IS_UNPROVEN == 0;
        stamps.push((decode_stamp(&mut table)?, is_proven));
    }
    let mut proven = Vec::with_capacity((reader.0.len() / 8).min(64));
    let mut unproven = Vec::new();
    while !reader.is_empty() {
        let raw = RawCell::read(&mut reader)?;
        let (stamp, is_proven) = stamps.get(usize::try_from(raw.tag >> 2).ok()?)?;
        let cells = if *is_proven {
            &mut proven
        } else {
            &mut unproven
        };
        cells.push(raw.to_cell(stamp));
    }
    let mut rivals = Vec::new();
    if !table.is_empty() {
        for _ in 0..table.varint()? {
            let number = usize::try_from(table.varint()?).ok()?;
            let cell = proven.iter_mut().chain(&mut unproven).nth(number)?;
            cell.edit = Some(Edit::decode(&mut table, cell.version.author)?);
        }
        rivals.reserve((table.0.len() / 12).min(2 * stamps.len()));
        while !table.is_empty() {
            let raw = RawCell::read(&mut table)?;
            let mut cell = raw.to_cell(&stamps.get(usize::try_from(raw.tag >> 2).ok()?)?.0);
            cell.edit = Some(Edit::decode(&mut table, cell.version.author)?);
            rivals.push(cell);
        }
    }
    Some(Document::from_parts(proven, unproven, rivals))
}

#[inline]
fn decode_seal(bytes: &[u8]) -> Option<Arc<CellSignature>> {
    let mut reader = Reader(bytes);
    Some(Arc::new(CellSignature {
        signer: NodeId(reader.array()?),
        signature: Signature::from_bytes(reader.array()?),
    }))
}

#[inline]
fn encode_stamp(cell: &Cell, mut flags: u8, out: &mut Vec<u8>) {
    let (place, Version { time, author }) = (cell.place, cell.version);
    if time.has_floors() {
        flags |= HAS_FLOORS;
    }
    if author != place.writer {
        flags |= HAS_AUTHOR;
    }
    let mut origin = [flags; 17];
    origin[1..9].copy_from_slice(&cell.scope.0.to_be_bytes());
    origin[9..].copy_from_slice(&place.writer.0.to_be_bytes());
    out.extend_from_slice(&origin);
    put_varint(out, place.position);
    out.extend_from_slice(&time.micros.to_be_bytes());
    if flags & HAS_FLOORS != 0 {
        put_varint(out, time.floors[0]);
        put_varint(out, time.floors[1]);
    }
    if flags & HAS_AUTHOR != 0 {
        out.extend_from_slice(&author.0.to_be_bytes());
    }
}

#[inline]
fn decode_stamp(reader: &mut Reader<'_>) -> Option<Stamp> {
    let [flags] = reader.array()?;
    let scope = ScopeId(reader.u64()?);
    let place = Dot::new(WriterId(reader.u64()?), reader.varint()?);
    let micros = reader.u64()?;
    let floors = if flags & HAS_FLOORS == 0 {
        [0, 0]
    } else {
        [reader.varint()?, reader.varint()?]
    };
    let author = if flags & HAS_AUTHOR == 0 {
        place.writer
    } else {
        WriterId(reader.u64()?)
    };
    Some((
        scope,
        place,
        Version {
            time: HybridTimestamp { floors, micros },
            author,
        },
    ))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::document::arbitrary::documents;

    fn visited(bytes: &[u8]) -> Result<Vec<(ColumnId, Vec<u8>)>, Unreadable> {
        let mut seen = Vec::new();
        Record(bytes).visit(ColumnId(u32::MAX), |column, value| {
            seen.push((column, value.to_vec()));
            Ok::<_, Unreadable>(())
        })?;
        Ok(seen)
    }

    proptest! {
        #[test]
        fn a_document_survives_its_encoding(mut document in documents(), unproven in 0..4u64) {
            document.partition(|scope| scope.0 != unproven);
            let mut bytes = Vec::new();
            document.encode(&mut bytes);
            prop_assert_eq!(&Document::decode(&bytes).unwrap(), &document);
            let mut columns: Vec<_> = document.columns().map(|cell| (cell.column, cell.value.to_vec())).collect();
            columns.sort();
            prop_assert_eq!(visited(&bytes).unwrap(), columns);
        }

        #[test]
        fn damaged_bytes_never_panic(document in documents(), at: prop::sample::Index, byte: u8, cut: bool) {
            let mut bytes = Vec::new();
            document.encode(&mut bytes);
            let at = at.index(bytes.len());
            bytes[at] = byte;
            bytes.truncate(if cut { at } else { bytes.len() });
            if let Ok(document) = Document::decode(&bytes) {
                document.is_visible();
                prop_assert!(visited(&bytes).is_ok());
            }
        }
    }
}
