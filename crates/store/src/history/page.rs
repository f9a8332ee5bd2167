//! The entries of the history, and their bytes. A page is entries end to end, and each says only how it differs from the last.
//!
//! ```text
//! entry:  | flags: 1 | [group] | counter: change | [writer] | [time: change] | [length: varint | value ...] |
//! group:  | (is open << 32) + table: varint | the row's id but for its counter: 12 | scope before: 8 | scope afterwards: 8 |
//! writer: | its number among the page's: varint | [id: 8, the first time] |
//! value:  | column: varint | (0 or length + 1) << 1 | was inserted: varint | old | 0, 1 for the same, or length + 2: varint | new |
//! ```
//!
//! A delete also has a value for each of its row's [edits](HistoryEntry::edits), with [`EDIT`] for its column and the bytes as `old`:
//!
//! ```text
//! new:    | column: varint | time: varint | writer: 8 | the edit |
//! ```
//!
//! A change is a zigzag varint. The flags have the operation, and say which parts there are. So a row that its transaction
//! inserted next to another takes two bytes.

use siding_crdt::bytes::{Reader, put_sized, put_varint};
use siding_crdt::{
    BlobId, BlobRef, Cell, CellValue, ColumnId, Dot, Edit, HybridTimestamp, RowId, RowKey, ScopeId,
    ScopeSet, TableId, Version, WriterId,
};
use siding_disk::Result;

use crate::history::damaged;

const OPERATION: u8 = 7;
const IS_PARTIAL: u8 = 8;
const HAS_GROUP: u8 = 16;
const HAS_WRITER: u8 = 32;
const HAS_TIME: u8 = 64;
/// Nearly all times are whole milliseconds.
const IN_MILLIS: u8 = 128;

/// No history has this column's own values.
const EDIT: ColumnId = ColumnId::DELETED;

const IS_OPEN: u64 = 1 << 32;
const SERIES_LEN: usize = 12;

/// What a transaction did to a row. The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Operation {
    Insert = 0,
    Update = 1,
    Delete = 2,
    /// An update that arrived beaten, by a later one or by a delete.
    LostUpdate = 3,
    /// It erased the updates that were listed for a deleted row.
    Dismissal = 4,
    /// It deleted a row that the node had never had.
    DeleteOfUnknownRow = 5,
    /// The row came or went with no write of its values: it changed scope, or was given a new id.
    Passage = 6,
    /// It deleted a row that an earlier transaction, which it had not seen, had deleted here already.
    RepeatedDelete = 7,
}

impl Operation {
    const ALL: [Self; 8] = [
        Self::Insert,
        Self::Update,
        Self::Delete,
        Self::LostUpdate,
        Self::Dismissal,
        Self::DeleteOfUnknownRow,
        Self::Passage,
        Self::RepeatedDelete,
    ];

    fn stores_values(self) -> bool {
        (Self::Update..=Self::Dismissal).contains(&self) || self == Self::RepeatedDelete
    }

    /// Whether it changed what queries return.
    pub fn changes_row(self) -> bool {
        self <= Self::Delete || self == Self::Passage
    }
}

/// What one transaction did to one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryEntry<Values = Vec<HistoryValue>> {
    pub key: RowKey,
    /// It has no floors. See [`Self::transaction_id`].
    pub transaction: Version,
    pub operation: Operation,
    /// Whether it replaced values that this node never had. The old values are then the last that it did have, if any.
    pub is_partial: bool,
    /// Whether the row was on every node by its table's scope rule, and not for want of one.
    pub is_open: bool,
    /// Where the row was before, and where it was afterwards.
    pub scopes: (ScopeId, ScopeId),
    /// The whole row, or for an update the key and what has changed.
    pub values: Values,
}

/// An entry whose values are still encoded.
pub(crate) type StoredEntry<'a> = HistoryEntry<&'a [u8]>;

/// One column of an entry. `None` is a cell that was never written, or is erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HistoryValue<Bytes = CellValue> {
    pub column: ColumnId,
    pub old: Option<Bytes>,
    pub new: Option<Bytes>,
    /// Whether `old` is as the row's insert left it.
    pub was_inserted: bool,
}

impl<Values> HistoryEntry<Values> {
    /// `None` for what a peer's DDL has erased or converted, since the cells do not say when that was. Of such a
    /// transaction only the author is known.
    pub fn transaction_id(&self) -> Option<Version> {
        (self.transaction.time.micros != 0).then_some(self.transaction)
    }

    /// Whether a node with these scopes may have it.
    pub(crate) fn is_within(&self, scopes: &ScopeSet) -> bool {
        scopes.contains(self.scopes.0) && scopes.contains(self.scopes.1)
    }

    pub(crate) fn with_values<Other>(&self, values: Other) -> HistoryEntry<Other> {
        HistoryEntry {
            key: self.key,
            transaction: self.transaction,
            operation: self.operation,
            is_partial: self.is_partial,
            is_open: self.is_open,
            scopes: self.scopes,
            values,
        }
    }
}

impl StoredEntry<'_> {
    pub(crate) fn decode(&self) -> Result<HistoryEntry> {
        let owned = |value: HistoryValue<&[u8]>| HistoryValue {
            column: value.column,
            old: value.old.map(CellValue::from_slice),
            new: value.new.map(CellValue::from_slice),
            was_inserted: value.was_inserted,
        };
        let values = read_values(self.values).map(|value| value.map(owned));
        Ok(self.with_values(values.collect::<Result<_>>()?))
    }

    /// The large values among its old ones.
    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> {
        let old = read_values(self.values).filter_map(|value| value.ok()?.old);
        old.filter_map(|old| Some(BlobRef::decode(old)?.id(self.key)))
    }
}

impl HistoryEntry {
    /// A deleted row's [seniority](crate::Schema::seniority).
    pub fn seniority(&self) -> Option<u64> {
        let value = self
            .values
            .iter()
            .find(|it| it.column == ColumnId::LOCATION)?;
        Reader(value.old.as_ref()?).u64()
    }

    /// A deleted row's tallies, and the unshown values that the delete has ended. Earlier releases recorded none.
    pub fn edits(&self) -> impl Iterator<Item = Cell> {
        let values = self.values.iter().filter(|it| it.column == EDIT);
        values.filter_map(|value| {
            let mut reader = Reader(value.new.as_ref()?);
            let column = ColumnId(reader.varint()?.try_into().ok()?);
            let time = HybridTimestamp::at(reader.varint()?);
            let author = WriterId(reader.u64()?);
            Some(Cell {
                scope: self.scopes.0,
                column,
                version: Version { time, author },
                place: Dot::PENDING,
                erased: false,
                value: value.old.clone()?,
                seal: None,
                edit: Some(Edit::decode(&mut reader, author)?),
            })
        })
    }
}

impl<'a> HistoryValue<&'a [u8]> {
    /// What [`HistoryEntry::seniority`] reads.
    pub(crate) fn of_seniority(rank: &'a [u8; 8]) -> Self {
        Self {
            column: ColumnId::LOCATION,
            old: Some(rank),
            new: None,
            was_inserted: false,
        }
    }

    /// Appends what [`HistoryEntry::edits`] reads.
    pub(crate) fn encode_edit(cell: &Cell, out: &mut Vec<u8>) {
        let Version { time, author } = cell.version;
        let mut about = Vec::new();
        put_varint(&mut about, cell.column.0.into());
        put_varint(&mut about, time.micros);
        about.extend(author.0.to_be_bytes());
        (cell.edit.expect("it is an edit")).encode(author, &mut about);
        let value = HistoryValue {
            column: EDIT,
            old: Some(&cell.value[..]),
            new: Some(&about[..]),
            was_inserted: false,
        };
        value.encode(out);
    }

    #[inline]
    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.column.0.into());
        let old = self.old.map_or(0, |old| old.len() as u64 + 1);
        put_varint(out, old << 1 | u64::from(self.was_inserted));
        out.extend_from_slice(self.old.unwrap_or_default());
        match self.new {
            None => out.push(0),
            Some(_) if self.new == self.old => out.push(1),
            Some(new) => {
                put_varint(out, new.len() as u64 + 2);
                out.extend_from_slice(new);
            }
        }
    }
}

/// Some encoded values. It ends after an error.
pub(crate) fn read_values(bytes: &[u8]) -> impl Iterator<Item = Result<HistoryValue<&[u8]>>> {
    read_all(bytes, |reader| {
        let column = ColumnId(reader.varint()?.try_into().ok()?);
        let head = reader.varint()?;
        let old = match head >> 1 {
            0 => None,
            length => Some(reader.take((length - 1).try_into().ok()?)?),
        };
        let new = match reader.varint()? {
            0 => None,
            1 => old,
            length => Some(reader.take((length - 2).try_into().ok()?)?),
        };
        Some(HistoryValue {
            column,
            old,
            new,
            was_inserted: head & 1 != 0,
        })
    })
}

/// The entries of a page. It ends after an error.
pub(crate) fn read_entries(page: &[u8]) -> impl Iterator<Item = Result<StoredEntry<'_>>> {
    let mut last = Last::default();
    read_all(page, move |reader| last.read(reader))
}

fn read_all<'a, T>(
    bytes: &'a [u8],
    mut read: impl FnMut(&mut Reader<'a>) -> Option<T>,
) -> impl Iterator<Item = Result<T>> {
    let mut reader = Reader(bytes);
    std::iter::from_fn(move || {
        if reader.is_empty() {
            return None;
        }
        let found = read(&mut reader);
        if found.is_none() {
            reader = Reader(&[]);
        }
        Some(found.ok_or_else(damaged))
    })
}

/// A table, the part of their ids that its rows share, their scopes, and whether they are open.
type Group = (TableId, u128, (ScopeId, ScopeId), bool);

/// What the entries so far leave unsaid in the next.
#[derive(Default)]
struct Last {
    group: Option<Group>,
    counter: u32,
    writer: Option<WriterId>,
    writers: Vec<WriterId>,
    micros: u64,
}

impl Last {
    fn read<'a>(&mut self, reader: &mut Reader<'a>) -> Option<StoredEntry<'a>> {
        let [flags] = reader.array()?;
        let operation = *Operation::ALL.get(usize::from(flags & OPERATION))?;
        if flags & HAS_GROUP != 0 {
            let head = reader.varint()?;
            let table = TableId((head & !IS_OPEN).try_into().ok()?);
            let mut series = [0; 16];
            series[16 - SERIES_LEN..].copy_from_slice(reader.take(SERIES_LEN)?);
            let scopes = (ScopeId(reader.u64()?), ScopeId(reader.u64()?));
            self.group = Some((
                table,
                u128::from_be_bytes(series),
                scopes,
                head & IS_OPEN != 0,
            ));
        }
        self.counter = self.counter.wrapping_add(read_change(reader)? as u32);
        if flags & HAS_WRITER != 0 {
            let number = usize::try_from(reader.varint()?).ok()?;
            if number == self.writers.len() {
                self.writers.push(WriterId(reader.u64()?));
            }
            self.writer = Some(*self.writers.get(number)?);
        }
        if flags & HAS_TIME != 0 {
            let unit = if flags & IN_MILLIS != 0 { 1000 } else { 1 };
            let change = read_change(reader)?.wrapping_mul(unit);
            self.micros = self.micros.wrapping_add_signed(change);
        }
        let (table, series, scopes, is_open) = self.group?;
        Some(HistoryEntry {
            key: RowKey::new(table, RowId::from_parts(series, self.counter)),
            transaction: Version {
                time: HybridTimestamp::at(self.micros),
                author: self.writer?,
            },
            operation,
            is_partial: flags & IS_PARTIAL != 0,
            is_open,
            scopes,
            values: if operation.stores_values() {
                reader.sized()?
            } else {
                &[]
            },
        })
    }
}

#[inline]
fn put_change(out: &mut Vec<u8>, change: i64) {
    put_varint(out, (change << 1 ^ change >> 63) as u64);
}

#[inline]
fn read_change(reader: &mut Reader) -> Option<i64> {
    let zigzag = reader.varint()?;
    Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

/// A page that is being written.
#[derive(Default)]
pub(crate) struct Page {
    pub bytes: Vec<u8>,
    pub entries: u64,
    last: Last,
}

impl Page {
    pub fn push(&mut self, entry: &StoredEntry) {
        let (out, last) = (&mut self.bytes, &mut self.last);
        let flags_at = out.len();
        let mut flags = entry.operation as u8 | (u8::from(entry.is_partial) * IS_PARTIAL);
        out.push(0);

        let (series, counter) = entry.key.row.to_parts();
        let group = (entry.key.table, series, entry.scopes, entry.is_open);
        if last.group.replace(group) != Some(group) {
            flags |= HAS_GROUP;
            put_varint(
                out,
                u64::from(entry.key.table.0) | (u64::from(entry.is_open) * IS_OPEN),
            );
            out.extend_from_slice(&series.to_be_bytes()[16 - SERIES_LEN..]);
            out.extend(entry.scopes.0.0.to_be_bytes());
            out.extend(entry.scopes.1.0.to_be_bytes());
        }
        put_change(out, (counter.wrapping_sub(last.counter) as i32).into());
        last.counter = counter;

        let Version { time, author } = entry.transaction;
        if last.writer.replace(author) != Some(author) {
            flags |= HAS_WRITER;
            let known = last.writers.iter().position(|it| *it == author);
            put_varint(out, known.unwrap_or(last.writers.len()) as u64);
            if known.is_none() {
                last.writers.push(author);
                out.extend(author.0.to_be_bytes());
            }
        }
        let change = time.micros.wrapping_sub(last.micros) as i64;
        last.micros = time.micros;
        if change % 1000 != 0 {
            flags |= HAS_TIME;
            put_change(out, change);
        } else if change != 0 {
            flags |= HAS_TIME | IN_MILLIS;
            put_change(out, change / 1000);
        }
        if entry.operation.stores_values() {
            put_sized(out, entry.values);
        }
        out[flags_at] = flags;
        self.entries += 1;
    }

    /// Makes it empty, and keeps its memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        (self.entries, self.last) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stored_page_keeps_its_meaning() {
        let value = |column, old, new, was_inserted| HistoryValue::<&[u8]> {
            column: ColumnId(column),
            old,
            new,
            was_inserted,
        };
        let values = [
            value(16, None, Some(b"ab"), true),
            value(17, Some(b"k"), Some(b"k"), false),
        ];
        let mut encoded = Vec::new();
        values.iter().for_each(|it| it.encode(&mut encoded));
        assert_eq!(encoded, [16, 1, 4, b'a', b'b', 17, 4, b'k', 1]);
        let read: Result<Vec<_>> = read_values(&encoded).collect();
        assert_eq!(read.unwrap(), values);

        let row = |counter| RowKey::new(TableId(64), RowId::from_parts(0x0404, counter));
        let update = StoredEntry {
            key: row(9),
            transaction: Version {
                time: HybridTimestamp::at(5000),
                author: WriterId(u64::from_be_bytes([2; 8])),
            },
            operation: Operation::Update,
            is_partial: true,
            is_open: false,
            scopes: (ScopeId::GLOBAL, ScopeId(u64::from_be_bytes([5; 8]))),
            values: &encoded,
        };
        let insert = StoredEntry {
            key: row(10),
            operation: Operation::Insert,
            is_partial: false,
            values: &[],
            ..update
        };
        let mut earlier = insert;
        (earlier.key, earlier.transaction.time.micros) = (row(8), 4999);

        let group = [&[64][..], &[0; 10], &[4, 4], &[0; 8], &[5; 8]].concat();
        let first = [&[249], &*group, &[18, 0], &[2; 8], &[10, 9], &encoded].concat();
        let stored = [&*first, &[0, 2], &[64, 3, 1]].concat();
        let mut page = Page::default();
        let entries = [update, insert, earlier];
        entries.iter().for_each(|entry| page.push(entry));
        assert_eq!(page.bytes, stored);
        let read = |bytes| read_entries(bytes).collect::<Result<Vec<_>>>();
        assert_eq!(read(&stored).unwrap(), entries);
        assert!((1..first.len()).all(|end| read(&stored[..end]).is_err()));
    }
}
