//! Where a row lives: a scope, and the parent that it takes that from.

use crate::document::{Cell, CellValue};
use crate::ids::{RowKey, ScopeId};
use crate::stamp::Version;

/// The value of the `ColumnId::LOCATION` and `ColumnId::RELOCATION` cells.
///
/// ```text
/// no parent:  | scope: 8 |
/// a child:    | parent's key: 20 | (1, ancestor's version: 32)* | 0 | scope: 8 |
/// ```
///
/// The versions are the rank. They are laid out so that comparing the bytes compares the ranks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub scope: ScopeId,
    /// The row whose scope this one takes.
    pub parent: Option<RowKey>,
}

pub const RANK_STEP_LEN: usize = 1 + Version::LEN;

impl Location {
    pub const GLOBAL: Self = Self::of(ScopeId::GLOBAL);

    #[inline]
    pub const fn of(scope: ScopeId) -> Self {
        Self {
            scope,
            parent: None,
        }
    }

    /// The value of a location that was written, not dragged.
    #[inline]
    pub fn encode(self) -> CellValue {
        let (mut bytes, mut length) = ([0; 32], 0);
        if let Some(parent) = self.parent {
            bytes[..RowKey::LEN].copy_from_slice(&parent.to_bytes());
            length = RowKey::LEN + 1;
        }
        bytes[length..length + 8].copy_from_slice(&self.scope.0.to_be_bytes());
        CellValue::from_buf_and_len(bytes, length + 8)
    }

    #[inline]
    pub fn decode(value: &[u8]) -> Option<Self> {
        let (rest, scope) = value.split_last_chunk()?;
        let parent = if rest.is_empty() {
            None
        } else {
            Some(RowKey::from_bytes(rest.get(..RowKey::LEN)?)?)
        };
        Some(Self {
            scope: ScopeId(u64::from_be_bytes(*scope)),
            parent,
        })
    }

    /// The value of a location that was dragged.
    #[inline]
    pub fn encode_ranked(self, rank: &[u8]) -> CellValue {
        let mut value = CellValue::new();
        if let Some(parent) = self.parent {
            value.extend_from_slice(&parent.to_bytes());
            value.extend_from_slice(rank);
            value.push(0);
        }
        value.extend_from_slice(&self.scope.0.to_be_bytes());
        value
    }
}

#[inline]
pub fn is_location_in(cell: &Cell, scope: ScopeId) -> bool {
    Location::decode(&cell.value).is_some_and(|location| location.scope == scope)
}

#[inline]
pub fn is_drag(cell: &Cell) -> bool {
    cell.column.is_location() && cell.value.len() > RowKey::LEN + RANK_STEP_LEN
}
