//! The entries of the history, and their bytes. A page is entries of one table, end to end.
//!
//! ```text
//! entry:  | flags: 1 | [micros: 8 | writer: 8 | node: 32] | row: 16 | scope: 8 | [new scope: 8] | count: varint | value ... |
//! value:  | column: varint | old | new |
//! old:    | 0 | for none, or | length + 1: varint | bytes |, and so is new
//! ```
//!
//! The flags have the operation, and say whether the write lost, whether the row moved, and whether the transaction is another
//! than the last entry's. So a page can hold the work of many nodes, as a merge brings it.

use siding_crdt::bytes::{Reader, put_varint};
use siding_crdt::{
    BlobId, BlobRef, CellValue, ColumnId, HybridTimestamp, NodeId, RowId, RowKey, ScopeId,
    ScopeSet, TableId, Version, WriterId,
};
use siding_disk::Result;

const OPERATION: u8 = 3;
const HAS_LOST: u8 = 4;
const HAS_MOVED: u8 = 8;
const HAS_TRANSACTION: u8 = 16;

/// What a transaction did to a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    Insert = 0,
    Update = 1,
    Delete = 2,
}

/// What one transaction did to one row.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryEntry {
    pub key: RowKey,
    /// It has no floors.
    pub transaction: Version,
    pub author: NodeId,
    pub operation: Operation,
    /// False if a later write was there already.
    pub has_won: bool,
    /// Where the row was before, and where it was afterwards.
    pub scopes: (ScopeId, ScopeId),
    /// The whole row, or for an update the key and what has changed.
    pub values: Vec<HistoryValue>,
}

/// One column of an entry. `None` is a cell that was never written, or is erased.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryValue {
    pub column: ColumnId,
    pub old: Option<CellValue>,
    pub new: Option<CellValue>,
}

impl HistoryEntry {
    /// The large values among its old ones.
    pub(crate) fn blobs(&self) -> impl Iterator<Item = BlobId> {
        let old = self.values.iter().filter_map(|it| it.old.as_deref());
        old.filter_map(|it| Some(BlobRef::decode(it)?.id(self.key)))
    }

    /// Whether a node with these scopes may have it.
    pub(crate) fn is_within(&self, scopes: &ScopeSet) -> bool {
        scopes.contains(self.scopes.0) && scopes.contains(self.scopes.1)
    }
}

/// A page that is being written.
#[derive(Default)]
pub(crate) struct Page {
    pub bytes: Vec<u8>,
    last_transaction: Option<Version>,
}

impl Page {
    pub fn push(&mut self, entry: &HistoryEntry) {
        let (transaction, out) = (entry.transaction, &mut self.bytes);
        let flags_at = out.len();
        out.push(entry.operation as u8);
        if !entry.has_won {
            out[flags_at] |= HAS_LOST;
        }
        if self.last_transaction.replace(transaction) != Some(transaction) {
            out[flags_at] |= HAS_TRANSACTION;
            out.extend(transaction.time.micros.to_be_bytes());
            out.extend(transaction.author.0.to_be_bytes());
            out.extend(entry.author.0);
        }
        out.extend(entry.key.row.0.to_be_bytes());
        let (before, after) = entry.scopes;
        out.extend(before.0.to_be_bytes());
        if after != before {
            out[flags_at] |= HAS_MOVED;
            out.extend(after.0.to_be_bytes());
        }
        put_varint(out, entry.values.len() as u64);
        for value in &entry.values {
            put_varint(out, value.column.0.into());
            for bytes in [value.old.as_deref(), value.new.as_deref()] {
                put_varint(out, bytes.map_or(0, |it| it.len() as u64 + 1));
                out.extend_from_slice(bytes.unwrap_or_default());
            }
        }
    }
}

/// The entries of one of a table's pages.
pub(crate) fn decode(table: TableId, bytes: &[u8]) -> Result<Vec<HistoryEntry>> {
    let (mut reader, mut entries) = (Reader(bytes), Vec::new());
    while !reader.is_empty() {
        let entry = read_entry(&mut reader, table, entries.last());
        entries.push(entry.ok_or_else(super::damaged)?);
    }
    Ok(entries)
}

fn read_entry(
    reader: &mut Reader,
    table: TableId,
    last: Option<&HistoryEntry>,
) -> Option<HistoryEntry> {
    let [flags] = reader.array()?;
    let operations = [Operation::Insert, Operation::Update, Operation::Delete];
    let operation = *operations.get(usize::from(flags & OPERATION))?;
    let (transaction, author) = if flags & HAS_TRANSACTION != 0 {
        let (time, author) = (HybridTimestamp::at(reader.u64()?), WriterId(reader.u64()?));
        (Version { time, author }, NodeId(reader.array()?))
    } else {
        (last?.transaction, last?.author)
    };
    let row = RowId(u128::from_be_bytes(reader.array()?));
    let before = ScopeId(reader.u64()?);
    let after = if flags & HAS_MOVED != 0 {
        ScopeId(reader.u64()?)
    } else {
        before
    };
    let mut values = Vec::new();
    for _ in 0..reader.varint()? {
        values.push(HistoryValue {
            column: ColumnId(reader.varint()?.try_into().ok()?),
            old: read_value(reader)?,
            new: read_value(reader)?,
        });
    }
    Some(HistoryEntry {
        key: RowKey::new(table, row),
        transaction,
        author,
        operation,
        has_won: flags & HAS_LOST == 0,
        scopes: (before, after),
        values,
    })
}

fn read_value(reader: &mut Reader) -> Option<Option<CellValue>> {
    let Some(length) = reader.varint()?.checked_sub(1) else {
        return Some(None);
    };
    let bytes = reader.take(length.try_into().ok()?)?;
    Some(Some(CellValue::from_slice(bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Step;

    #[test]
    fn stored_pages_and_steps_keep_their_meaning() {
        let update = HistoryEntry {
            key: RowKey::new(TableId::FIRST_USER, RowId(u128::from_be_bytes([4; 16]))),
            transaction: Version {
                time: HybridTimestamp::at(u64::from_be_bytes([1; 8])),
                author: WriterId(u64::from_be_bytes([2; 8])),
            },
            author: NodeId([3; 32]),
            operation: Operation::Update,
            has_won: false,
            scopes: (ScopeId::GLOBAL, ScopeId(u64::from_be_bytes([5; 8]))),
            values: vec![HistoryValue {
                column: ColumnId(16),
                old: None,
                new: Some(CellValue::from_slice(b"ab")),
            }],
        };
        let delete = HistoryEntry {
            operation: Operation::Delete,
            has_won: true,
            scopes: (ScopeId::GLOBAL, ScopeId::GLOBAL),
            values: Vec::new(),
            ..update.clone()
        };
        let transaction = [&[1; 8][..], &[2; 8], &[3; 32]].concat();
        let row = [&[4; 16][..], &[0; 8]].concat();
        let values = [1, 16, 0, 3, b'a', b'b'];
        let first = [&[29], &*transaction, &row, &[5; 8], &values].concat();
        let stored = [&*first, &[2], &row, &[0]].concat();

        let mut page = Page::default();
        page.push(&update);
        page.push(&delete);
        assert_eq!(page.bytes, stored);
        let table = TableId::FIRST_USER;
        assert_eq!(decode(table, &stored).unwrap(), [update, delete]);
        for end in (1..stored.len()).filter(|end| *end != first.len()) {
            assert!(decode(table, &stored[..end]).is_err());
        }

        let step = Step {
            number: 1,
            position: 2,
            run: WriterId(3),
            applied_at: 4,
            written: (5, 6),
            bytes: 7,
            is_whole: true,
        };
        assert_eq!(Step::decode(&[1, 2, 3, 4, 5, 6, 7, 1]).unwrap(), step);
    }
}
