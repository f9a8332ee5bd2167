//! The formats that hold many entries in one value, apart from any database, for fuzzers.

use siding_crdt::{ColumnId, Record, RowId, RowKey, TableId};
use siding_disk::Result;

use crate::history::page::{self, Page};
use crate::keys;
use crate::packs::format::{Pack, PackBuilder};
use crate::packs::{Window, unpack_each};
use crate::rocks::packed::{Shape, Unpacker};
pub use crate::segments::for_fuzzers::{read_segment_frame, write_segment_frames};

/// The key of the row in this slot of the first window of a user's table.
fn row_key(slot: u8) -> impl AsRef<[u8]> {
    let id = RowId(u128::from(slot) * RowId::STEP);
    keys::row(keys::DOCUMENT, RowKey::new(TableId::FIRST_USER, id))
}

/// The pack of those of the first 64 `records` that can be packed, if there are any.
pub fn write_pack(records: &[Vec<u8>]) -> Option<Vec<u8>> {
    let keys = Vec::from_iter((0..64).map(row_key));
    let mut builder = PackBuilder::default();
    for (key, record) in keys.iter().zip(records) {
        builder.add(key.as_ref(), record);
    }
    builder.finish()
}

/// Reads a pack in each way that the store does, and returns the records of its rows.
pub fn read_pack(bytes: &[u8]) -> Result<Vec<Vec<u8>>> {
    let window = Window::of_row(row_key(0).as_ref()).expect("users' rows can be packed");
    let pack = Pack::new(window, bytes)?;
    // A look-up or a scan of one column may meet what a read of whole rows would refuse.
    for number in 0..pack.slots().count_ones() as usize {
        let mut record = Vec::new();
        _ = pack.row(number).put_record(&mut record);
        let mut place = 0;
        _ = Record(&record).visit(ColumnId(u32::MAX), |column, _| {
            pack.row(number).value(column, &mut place).map(drop)
        });
    }
    let rows = unpack_each(window, bytes)?;
    Ok(Vec::from_iter(rows.into_iter().map(|(_, record)| record)))
}

/// Reads a page of the history, and writes its entries again.
pub fn rewrite_history_page(bytes: &[u8]) -> Result<Vec<u8>> {
    let mut page = Page::default();
    for entry in page::read_entries(bytes) {
        let entry = entry?;
        entry.decode()?;
        page.push(&entry);
    }
    Ok(page.bytes)
}

/// The two key spaces that are stored in buckets.
#[derive(Clone, Copy, Debug)]
pub enum BucketKind {
    /// The rows' places in the order of sync.
    Items,
    /// The rows that refer to a parent.
    Children,
}

impl BucketKind {
    /// A key of this kind that ends with `last`, and its space's shape.
    fn key(self, last: u8) -> (Vec<u8>, Shape) {
        let mut key = match self {
            Self::Items => vec![keys::ITEM; keys::ITEM_LEN],
            Self::Children => vec![keys::CHILD; keys::CHILD_LEN],
        };
        key.pop();
        key.push(last);
        let shape = Shape::of(&key).expect("the space is packed");
        (key, shape)
    }

    /// An operand that writes or removes an entry for each of `writes`, by whether it is odd.
    pub fn write(self, writes: &[u8]) -> Vec<u8> {
        let value: &[u8] = match self {
            Self::Items => &[0; RowKey::LEN],
            Self::Children => &[],
        };
        let mut operand = Vec::new();
        for write in writes {
            let (key, shape) = self.key(write / 2);
            shape.push_entry(&mut operand, &key, (write % 2 == 1).then_some(value));
        }
        operand
    }

    /// Joins operands as compaction does, unless one is damaged.
    pub fn merge(self, operands: &[&[u8]], keep_removals: bool) -> Option<Vec<u8>> {
        let (_, shape) = self.key(0);
        shape.merge(operands.iter().copied(), keep_removals)
    }

    /// The key and the value of each entry of a bucket.
    pub fn read(self, bucket: &[u8]) -> Result<Vec<(Vec<u8>, Vec<u8>)>> {
        let (key, shape) = self.key(0);
        let mut unpacker = Unpacker::new(shape);
        unpacker.load(shape.bucket_of(&key), bucket)?;
        let mut entries = Vec::new();
        while unpacker.step() {
            let (key, value) = unpacker.entry();
            entries.push((key.to_vec(), value.to_vec()));
        }
        Ok(entries)
    }
}
