//! How a row left the global scope.

use crate::document::Document;
use crate::document::location::is_drag;
use crate::ids::{ColumnId, ScopeId};
use crate::stamp::Version;

/// How a row left the global scope.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Departure {
    /// The transaction that wrote its location.
    pub transaction: Version,
    /// Whether it followed its parent. That happened at some time after `transaction`.
    pub is_drag: bool,
}

impl Departure {
    #[inline]
    pub fn of(row: &Document) -> Option<Self> {
        let cell = row.cell_in(ScopeId::GLOBAL, ColumnId::RELOCATION)?;
        Some(Self {
            transaction: cell.version.transaction(),
            is_drag: is_drag(cell),
        })
    }
}
