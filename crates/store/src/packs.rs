//! Packs: many neighbouring rows stored together, column by column.
//!
//! Rows that were inserted together have consecutive ids and nearly the same stamps and columns. So ids are grouped into
//! [`Window`]s of 64, and what the rows of one have in common is stored once. A scan reads only the columns that it wants, and
//! any row's record can be put together again, byte for byte.
//!
//! [Segments](crate::segments) hold the packs. Up to format 11 RocksDB did, each under the key of its window, and an upgrade
//! or a salvage still finds them there.

#[cfg(test)]
#[path = "../../crdt/src/document/arbitrary.rs"]
pub(crate) mod arbitrary;
pub(crate) mod backlog;
pub(crate) mod format;

use siding_crdt::{RowId, RowKey, TableId};
use siding_disk::Result;

use crate::keys;
use crate::packs::format::{Pack, StoredRow};

/// How many consecutive counters a window has. A look-up reads a whole pack, so more would slow it.
pub(crate) const WINDOW_ROWS: u8 = 64;
/// A row's key without the id's birthmark. It ends with the counter's lowest byte.
const WINDOW_KEY_LEN: usize = 18;
pub(crate) const ROW_KEY_LEN: usize = 1 + RowKey::LEN;

/// The value of a loose key that hides a segment's row. No record is empty.
pub(crate) const MARKER: &[u8] = &[];

/// The rows of a user's table whose ids differ only in the birthmark and the counter's lowest bits.
/// As a key, it sorts just before theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Window([u8; WINDOW_KEY_LEN]);

impl Window {
    /// The window that `key` lies in, if it lies among rows that can be packed.
    #[inline]
    pub(crate) fn around(key: &[u8]) -> Option<Self> {
        let mut window = Self(*key.first_chunk()?);
        window.0[WINDOW_KEY_LEN - 1] &= !(WINDOW_ROWS - 1);
        let is_packable = key[0] == keys::DOCUMENT && window.table() >= TableId::FIRST_USER;
        is_packable.then_some(window)
    }

    /// The same, if `key` is that of a row.
    #[inline]
    pub(crate) fn of_row(key: &[u8]) -> Option<Self> {
        Self::around(key).filter(|_| key.len() == ROW_KEY_LEN)
    }

    /// The same, if `key` is that of a pack.
    #[inline]
    pub(crate) fn of_pack(key: &[u8]) -> Option<Self> {
        Self::around(key).filter(|window| window.key() == key)
    }

    pub(crate) fn key(&self) -> &[u8] {
        &self.0
    }

    #[inline]
    pub(crate) fn table(&self) -> TableId {
        let [_, a, b, c, d, ..] = self.0;
        TableId(u32::from_be_bytes([a, b, c, d]))
    }

    /// The least id in the window.
    pub(crate) fn first_row(&self) -> RowId {
        let mut id = [0; keys::ROW_ID_LEN];
        id[..WINDOW_KEY_LEN - 5].copy_from_slice(&self.0[5..]);
        RowId(u128::from_be_bytes(id))
    }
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
