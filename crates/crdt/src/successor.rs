//! Inserting a row anew, under the id for another scope.
//!
//! An id names the scope of its row's insert, and whoever holds that scope may write the row for good. So a row cannot
//! leave the global scope by a move. One transaction deletes it there and inserts its *successor*, with the same cells
//! and versions. The new id follows from the old, so two depots that both do that make one row.
//!
//! The delete leaves a [`ColumnId::SUCCESSOR`] cell, which tells it from a client's:
//!
//! ```text
//! | what is added to the start in the id: 4 | the successor's location |
//! ```
//!
//! It is empty if the row was deleted already, and only what is listed for it has gone to the depots.

use std::ops::RangeInclusive;

use crate::blob_reference::BlobId;
use crate::document::location::Location;
use crate::document::seen::SeenWrites;
use crate::document::{Cell, Document};
use crate::ids::{ColumnId, RowId, RowKey, ScopeId};
use crate::stamp::{Dot, Version};

/// Where an id has the start of its run.
const START_SHIFT: u32 = 96;

/// How far a successor is looked for. A row takes a step each time that it gets a scope which it has had before.
pub const STEPS_SEARCHED: u32 = 3;

/// The row that takes the place of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Successor {
    pub key: RowKey,
    pub location: Location,
}

impl RowId {
    /// Whether the two are one row's ids, before and after it was given a scope. Any member can make up such an id.
    pub fn is_same_row(self, other: Self) -> bool {
        self.nonce_and_counter() == other.nonce_and_counter()
    }

    /// The part of an id that a row's successors keep.
    pub fn nonce_and_counter(self) -> u128 {
        self.0 % (1 << START_SHIFT) / Self::STEP
    }

    /// Rows that take as many steps keep their order.
    pub fn after_steps(self, steps: u32) -> Self {
        Self(self.0.wrapping_add(u128::from(steps) << START_SHIFT))
    }

    /// This row's ids after so many steps, in whatever scope.
    pub fn range_after(self, steps: u32) -> RangeInclusive<Self> {
        let lowest = self.after_steps(steps).0 / Self::STEP * Self::STEP;
        Self(lowest)..=Self(lowest + (Self::STEP - 1))
    }

    pub fn steps_to(self, later: Self) -> u32 {
        ((later.0 >> START_SHIFT) as u32).wrapping_sub((self.0 >> START_SHIFT) as u32)
    }
}

impl BlobId {
    /// Ranges that have every blob of the rows whose successor this one's row may be.
    pub fn ranges_of_predecessors(self) -> impl Iterator<Item = RangeInclusive<Self>> {
        (0..STEPS_SEARCHED).map(move |steps| self.range_after(steps.wrapping_neg()))
    }

    /// Whether the two have the same bytes, in different rows.
    pub fn is_copy_of(self, other: Self) -> bool {
        self.row != other.row && (self.hash, self.length) == (other.hash, other.length)
    }

    /// The blobs of this one's row after so many steps, in whatever scope.
    pub fn range_after(self, steps: u32) -> RangeInclusive<Self> {
        let (first, last) = self.row.row.range_after(steps).into_inner();
        let bound = |row, byte| Self {
            row: RowKey::new(self.row.table, row),
            hash: [byte; 32],
            length: u32::from_be_bytes([byte; 4]),
        };
        bound(first, 0)..=bound(last, u8::MAX)
    }
}

impl Document {
    /// What has taken the place of this row, whose key is `key`.
    pub fn successor(&self, key: RowKey) -> Option<Successor> {
        let cell = self.cell(ColumnId::SUCCESSOR).filter(|it| it.erased)?;
        let (steps, location) = cell.value.split_first_chunk()?;
        let location = Location::decode(location)?;
        let row = key.row.after_steps(u32::from_be_bytes(*steps));
        let key = RowKey::new(key.table, row.born_in(location.scope));
        self.is_deleted().then_some(Successor { key, location })
    }

    /// Whether a successor of this row would have an ordinary large value whose bytes are not here.
    pub fn lacks_ordinary_value(&self, key: RowKey, is_here: impl Fn(&BlobId) -> bool) -> bool {
        let is_lacking = |cell: &Cell| matches!(cell.blob(key), Some((id, false)) if !is_here(&id));
        self.all_cells().any(is_lacking)
            && (self.copy_for(ScopeId::GLOBAL, |_| true).all_cells()).any(is_lacking)
    }

    /// What makes a successor in `scope` as deleted as this row is, by a delete that saw the same writes.
    pub fn delete_for(&self, scope: ScopeId) -> Self {
        let (seen, mut left): (Vec<_>, Vec<_>) = (self.proven_cells())
            .filter(|it| it.column.is_user())
            .partition(|it| self.was_seen_by_delete(it));
        left.retain(|it| !it.erased);
        let delete = self.cell(ColumnId::DELETED).map(|cell| cell.version);
        let delete = Cell {
            scope,
            column: ColumnId::DELETED,
            version: delete.unwrap_or(Version::YIELDING).max(Version::YIELDING),
            place: Dot::PENDING,
            erased: false,
            value: SeenWrites::encode(seen, left),
            seal: None,
            edit: None,
        };
        Self::from_cells(vec![delete])
    }

    /// The users' cells of all fragments, joined in one.
    pub fn copy_for(&self, scope: ScopeId, is_copied: impl Fn(ColumnId) -> bool) -> Self {
        let mut cells = self.clone().into_cells();
        let is_kept = |it: &Cell| {
            it.column.is_user() && is_copied(it.column) && it.column != ColumnId::SUCCESSOR
        };
        // Without the record of dropped marks, their authors would use those numbers again.
        cells.retain(|it| {
            (is_kept(it) || it.column == ColumnId::MARKS_DROPPED) && !self.is_withdrawal(it)
        });
        for cell in &mut cells {
            cell.scope = scope;
        }
        Self::from_cells(cells)
    }
}
