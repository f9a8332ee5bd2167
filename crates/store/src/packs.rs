//! Packs: many neighbouring rows stored as one value, column by column.
//!
//! Rows that were inserted together have consecutive ids and nearly the same stamps and columns. A
//! key for each costs far more to write, compact and scan than the values themselves do. So ids are
//! grouped into [`Window`]s of 64, and a window may have one *pack*. A row that is stored under its
//! own key is *loose*:
//!
//! ```text
//! d | table | window     the pack         rows 0, 1, 2, 3 ... 63, as they were when it was made
//! d | table | row 2      a record         row 2 has been updated since
//! d | table | row 3      nothing          a marker: row 3 is no longer visible
//! ```
//!
//! **A loose key always beats the pack.** So a small commit never rewrites a pack. Large changes make
//! packs as their sorted runs become files, and fold the loose keys of those windows into them
//! (`write/packer.rs`). Rows that came a few at a time are packed later (`store/repack.rs`).
//!
//! The rest of the store does not know. It reads and writes `d | table | row` as if each row had its
//! own key, and gets back exactly the bytes that it wrote (`read/packed_rows.rs`).

#[cfg(test)]
#[path = "../../crdt/src/document/arbitrary.rs"]
pub(crate) mod arbitrary;
pub(crate) mod backlog;
pub(crate) mod format;

use siding_crdt::{RowId, RowKey, TableId};

use crate::keys;

/// How many consecutive counters a window has. A look-up reads a whole pack, so more would slow it.
pub(crate) const WINDOW_ROWS: u8 = 64;
/// A row's key without the id's birthmark. It ends with the counter's lowest byte.
const WINDOW_KEY_LEN: usize = 18;
pub(crate) const ROW_KEY_LEN: usize = 1 + RowKey::LEN;

/// The value of a loose key that hides a packed row. No record is empty.
pub(crate) const MARKER: &[u8] = &[];

/// The rows of a user's table whose ids differ only in the birthmark and the counter's lowest bits.
/// It is also the key of their pack, which sorts just before their own keys.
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

    /// The greatest key that a row of this window can have.
    pub(crate) fn last_key(&self) -> [u8; ROW_KEY_LEN] {
        let mut key = [u8::MAX; ROW_KEY_LEN];
        key[..WINDOW_KEY_LEN].copy_from_slice(&self.0);
        key[WINDOW_KEY_LEN - 1] |= WINDOW_ROWS - 1;
        key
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
