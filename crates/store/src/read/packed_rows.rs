//! Reading the packs that earlier releases kept in RocksDB.

use siding_crdt::RowKey;
use siding_disk::Result;

use crate::keys;
use crate::packs::format::{Pack, StoredRow};
use crate::packs::{ROW_KEY_LEN, Window};

/// The record of one row of a pack, if the pack has it.
pub(crate) fn unpack(window: Window, pack: &[u8], key: &[u8]) -> Result<Option<Vec<u8>>> {
    let pack = Pack::new(window, pack)?;
    let row = pack.find(key)?.map(StoredRow::Packed);
    row.map(StoredRow::to_record).transpose()
}

/// The key and the record of each row of a pack.
pub(crate) fn unpack_each(
    window: Window,
    pack: &[u8],
) -> Result<Vec<([u8; ROW_KEY_LEN], Vec<u8>)>> {
    let (pack, mut ids, mut rows) = (Pack::new(window, pack)?, Vec::new(), Vec::new());
    pack.list_ids(&mut ids)?;
    for (number, id) in ids.into_iter().enumerate() {
        let key = keys::row(keys::DOCUMENT, RowKey::new(window.table(), id));
        rows.push((key, StoredRow::Packed(pack.row(number)).to_record()?));
    }
    Ok(rows)
}
