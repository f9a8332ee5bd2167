//! What a cell holds in place of a large value.
//!
//! ```text
//! | [CONVERTED | the conversion's id: 4] | ORDINARY or ATTACHMENT | length: 4 | hash: 32 | tag |
//! ```
//!
//! This is the one form of a user's cell that the store understands. The conversion and the value's
//! tag belong to the layer above, which gives none of its own values these first bytes.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::bytes::Reader;
use crate::document::{Cell, CellValue, Document};
use crate::ids::{RowId, RowKey, TableId};

const ATTACHMENT: u8 = 27;
const ORDINARY: u8 = 28;
const CONVERTED: u8 = 29;

const REFERENCE_LEN: usize = 38;
const CONVERSION_LEN: usize = 5;

/// No value is longer, as in PostgreSQL.
pub const BLOB_BYTES_MAX: u32 = 1 << 30;

/// A large value as its cell has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlobRef {
    /// The BLAKE3 hash of the bytes.
    pub hash: [u8; 32],
    /// How many bytes there are. Never 0.
    pub length: u32,
    /// Whether a node may hold the row without the bytes.
    pub is_attachment: bool,
}

impl BlobRef {
    /// The reference in a user's cell, if that is what it holds.
    #[inline]
    pub fn decode(value: &[u8]) -> Option<Self> {
        let reference = match value.len() {
            REFERENCE_LEN => value,
            len if len == CONVERSION_LEN + REFERENCE_LEN && value[0] == CONVERTED => {
                &value[CONVERSION_LEN..]
            }
            _ => return None,
        };
        let mut reader = Reader(reference);
        let is_attachment = match reader.array()? {
            [ORDINARY] => false,
            [ATTACHMENT] => true,
            _ => return None,
        };
        let length = u32::from_be_bytes(reader.array()?);
        if length == 0 || length > BLOB_BYTES_MAX {
            return None;
        }
        Some(Self {
            hash: reader.array()?,
            length,
            is_attachment,
        })
    }

    /// The cell's value. `tag` is its last byte, and tells the layer above what the bytes are.
    pub fn encode(&self, tag: u8) -> CellValue {
        let mut value = CellValue::with_capacity(REFERENCE_LEN);
        value.push(if self.is_attachment {
            ATTACHMENT
        } else {
            ORDINARY
        });
        value.extend_from_slice(&self.length.to_be_bytes());
        value.extend_from_slice(&self.hash);
        value.push(tag);
        value
    }

    /// The blob that this refers to in a cell of `row`.
    #[inline]
    pub fn id(&self, row: RowKey) -> BlobId {
        BlobId {
            row,
            hash: self.hash,
            length: self.length,
        }
    }
}

/// Names a blob. The length is part of the name, so that a reference that lies about it names
/// another blob, which nobody can supply.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobId {
    /// The only row that can refer to it.
    pub row: RowKey,
    /// The BLAKE3 hash of its bytes.
    pub hash: [u8; 32],
    /// How many bytes it has.
    pub length: u32,
}

impl BlobId {
    /// The length of [`BlobId::to_bytes`].
    pub const LEN: usize = RowKey::LEN + 32 + 4;

    /// Bytes that sort as the ids do.
    pub fn to_bytes(&self) -> [u8; Self::LEN] {
        let mut bytes = [0; Self::LEN];
        bytes[..RowKey::LEN].copy_from_slice(&self.row.to_bytes());
        bytes[RowKey::LEN..Self::LEN - 4].copy_from_slice(&self.hash);
        bytes[Self::LEN - 4..].copy_from_slice(&self.length.to_be_bytes());
        bytes
    }

    /// The inverse of [`BlobId::to_bytes`].
    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let mut reader = Reader(bytes);
        let id = Self {
            row: RowKey::from_bytes(reader.take(RowKey::LEN)?)?,
            hash: reader.array()?,
            length: u32::from_be_bytes(reader.array()?),
        };
        reader.is_empty().then_some(id)
    }

    /// A hash of the id, which tells nothing to a node that lacks the row.
    #[inline]
    pub fn name(&self) -> RowId {
        RowId::named(&[b"lost", &self.to_bytes()])
    }
}

/// The name of the blob's file: the table and row in hexadecimal, the hash, and the length.
impl fmt::Display for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (table, row) = (self.row.table.0, self.row.row.0);
        let hash = blake3::Hash::from_bytes(self.hash);
        write!(formatter, "{table:08x}{row:032x}-{hash}-{}", self.length)
    }
}

impl fmt::Debug for BlobId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for BlobId {
    type Err = ();

    fn from_str(name: &str) -> Result<Self, ()> {
        let (key, rest) = name.split_once('-').ok_or(())?;
        let (hash, length) = rest.split_once('-').ok_or(())?;
        let (table, row) = key.split_at_checked(8).ok_or(())?;
        let table = TableId(u32::from_str_radix(table, 16).map_err(drop)?);
        let row = RowId(u128::from_str_radix(row, 16).map_err(drop)?);
        Ok(Self {
            row: RowKey::new(table, row),
            hash: *blake3::Hash::from_hex(hash).map_err(drop)?.as_bytes(),
            length: length.parse().map_err(drop)?,
        })
    }
}

impl Cell {
    /// The blob that this cell of `row` refers to, if any, and whether it is an attachment.
    #[inline]
    pub fn blob(&self, row: RowKey) -> Option<(BlobId, bool)> {
        let reference = BlobRef::decode(&self.value)?;
        let is_users = row.table >= TableId::FIRST_USER && self.column.is_user();
        is_users.then(|| (reference.id(row), reference.is_attachment))
    }
}

impl Document {
    /// The cells that refer to blobs, each with its blob and whether that is an attachment.
    ///
    /// A scope that the row has left keeps its cells. If one is an attachment that has been overwritten
    /// since, it is left out, as it would be gone had the row stayed. So is one that a late move has copied
    /// from a deleted row. An ordinary value still counts: a batch with its cell cannot be applied without it.
    #[inline]
    pub fn blob_cells(&self, row: RowKey) -> impl Iterator<Item = (&Cell, BlobId, bool)> {
        self.all_cells().filter_map(move |cell| {
            let (id, is_attachment) = cell.blob(row)?;
            let has_ended = is_attachment
                && (self.has_overwritten(cell)
                    || self.is_deleted() && self.was_seen_by_delete(cell));
            (!has_ended).then_some((cell, id, is_attachment))
        })
    }

    /// Whether another fragment has a later write that has replaced the cell's. A conversion is no write.
    #[inline]
    fn has_overwritten(&self, cell: &Cell) -> bool {
        let shown = self.cell(cell.column);
        self.has_fragment(cell.scope)
            && shown.is_some_and(|it| it.version > cell.version.beyond_conversions())
            && (cell.edit.is_none() || self.has_ended(cell))
    }
}
