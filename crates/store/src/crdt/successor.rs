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

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use crate::{
    BlobId, Blobs, Cell, CellValue, ColumnId, Document, Dot, Location, Result, RowId, RowKey,
    ScopeId, Snapshot, Version, WriteSet,
};

/// Where an id has the start of its run.
const START_SHIFT: u32 = 96;

/// How far a successor is looked for. A row takes a step each time that it gets a scope which it has had before.
const STEPS_SEARCHED: u32 = 3;

/// The row that takes the place of another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Successor {
    pub key: RowKey,
    pub location: Location,
}

impl RowId {
    /// Whether the two are one row's ids, before and after it was given a scope. Any member can make up such an id.
    pub fn is_same_row(self, other: Self) -> bool {
        let nonce_and_counter = |id: Self| id.0 % (1 << START_SHIFT) / Self::STEP;
        nonce_and_counter(self) == nonce_and_counter(other)
    }

    /// Rows that take as many steps keep their order.
    fn after_steps(self, steps: u32) -> Self {
        Self(self.0.wrapping_add(u128::from(steps) << START_SHIFT))
    }

    /// This row's ids after so many steps, in whatever scope.
    fn range_after(self, steps: u32) -> RangeInclusive<Self> {
        let lowest = self.after_steps(steps).0 / Self::STEP * Self::STEP;
        Self(lowest)..=Self(lowest + (Self::STEP - 1))
    }

    fn steps_to(self, later: Self) -> u32 {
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
    fn range_after(self, steps: u32) -> RangeInclusive<Self> {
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

    /// Whether a successor of this row would have an ordinary large value whose bytes are not among `blobs`.
    pub fn lacks_ordinary_value(&self, key: RowKey, blobs: &Blobs) -> bool {
        let is_lacking =
            |cell: &Cell| matches!(cell.blob(key), Some((id, false)) if !blobs.has(&id));
        self.all_cells().any(is_lacking)
            && (self.copy_for(ScopeId::GLOBAL, |_| true).all_cells()).any(is_lacking)
    }

    /// What makes a successor in `scope` as deleted as this row is, by a delete that saw the same writes.
    pub(crate) fn delete_for(&self, scope: ScopeId) -> Self {
        let seen = self
            .proven_cells()
            .filter(|it| it.column.is_user() && self.was_seen_by_delete(it));
        let digests = BTreeSet::from_iter(seen.map(|cell| cell.version.digest()));
        let delete = self.cell(ColumnId::DELETED).map(|cell| cell.version);
        let delete = Cell {
            scope,
            column: ColumnId::DELETED,
            version: delete.unwrap_or(Version::YIELDING).max(Version::YIELDING),
            place: Dot::PENDING,
            erased: false,
            value: digests.into_iter().flatten().collect(),
            seal: None,
            edit: None,
        };
        Self::from_cells(vec![delete])
    }

    /// The users' cells of all fragments, joined in one.
    fn copy_for(&self, scope: ScopeId, is_copied: impl Fn(ColumnId) -> bool) -> Self {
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

impl Snapshot {
    /// The key for a successor of the row `key` in `scope`. A row that returns to a scope may find its own grave there.
    pub fn successors_key(&self, key: RowKey, scope: ScopeId) -> Result<RowKey> {
        let mut row = key.row;
        loop {
            let candidate = RowKey::new(key.table, row.born_in(scope));
            if self.document(candidate)?.is_empty() && !self.has_death_record(scope, candidate)? {
                return Ok(candidate);
            }
            row = row.after_steps(1);
        }
    }

    /// The successor of the row `key`, if its insert has never come to this node, which holds its scope.
    pub fn missing_successor(&self, key: RowKey) -> Result<Option<Successor>> {
        let row = self.document(key)?;
        let (Some(successor), Some(sign)) = (row.successor(key), row.cell(ColumnId::SUCCESSOR))
        else {
            return Ok(None);
        };
        // It may have come, and have been deleted and collected since.
        let head = self.head(successor.location.scope, sign.version.author)?;
        let has_come = head.is_some_and(|head| head.covers(sign.version))
            || !self.document(successor.key)?.is_empty();
        Ok((!has_come).then_some(successor))
    }

    /// The visible row that has taken the place of the row `key`, which may have been collected.
    pub fn visible_successor(&self, key: RowKey) -> Result<Option<RowKey>> {
        for steps in 0..STEPS_SEARCHED {
            let rows = self.rows_in(key.table, key.row.range_after(steps));
            if let Some((found, _)) = rows.documents().next().transpose()? {
                return Ok((found != key).then_some(found));
            }
        }
        Ok(None)
    }

    /// The blob with the same bytes that a successor of its row refers to. The old row may have been collected.
    pub fn successors_blob(&self, id: BlobId) -> Result<Option<BlobId>> {
        for steps in 0..STEPS_SEARCHED {
            let range = id.range_after(steps);
            for found in self.blobs(Some(*range.start())) {
                let (found, _) = found?;
                if !range.contains(&found) {
                    break;
                } else if found.is_copy_of(id) {
                    return Ok(Some(found));
                }
            }
        }
        Ok(None)
    }
}

impl WriteSet {
    /// Deletes the row that the transaction saw as `seen`, and inserts its `successor` with the columns that
    /// `is_copied`.
    pub fn insert_anew(
        &mut self,
        key: RowKey,
        seen: &Document,
        successor: Successor,
        is_copied: impl Fn(ColumnId) -> bool,
    ) -> Result<()> {
        let mut value = CellValue::from_slice(&key.row.steps_to(successor.key.row).to_be_bytes());
        value.extend(successor.location.encode());
        let sign = Cell {
            scope: seen.scope().unwrap_or(ScopeId::GLOBAL),
            column: ColumnId::SUCCESSOR,
            version: Version::PENDING,
            place: Dot::PENDING,
            erased: true,
            value,
            seal: None,
            edit: None,
        };
        // A restored node may still edit or delete the old row, and that is listed with its key.
        let keep = self.drafted_at.schema().key_columns(key.table);
        self.delete_yielding(key, seen, &keep)?;
        self.adopt(key, Document::from_cells(vec![sign]))?;
        self.insert_successor(key, seen, successor, is_copied)
    }

    /// Has only the depots list the late writes and lost values of the deleted row `seen`, under a new id. Its delete has
    /// erased what would say where else it belongs.
    pub fn move_grave_to_depots(&mut self, key: RowKey, seen: &Document) -> Result<()> {
        let successor = Successor {
            key: self.drafted_at.successors_key(key, ScopeId::DEPOTS)?,
            location: Location::of(ScopeId::DEPOTS),
        };
        self.insert_successor(key, seen, successor, |_| true)?;
        self.adopt(successor.key, seen.delete_for(ScopeId::DEPOTS))?;
        let keep = self.drafted_at.schema().key_columns(key.table);
        self.delete(key, seen, &keep)
    }

    /// The second half of [`Self::insert_anew`]. The successor gets those of the row's large values that are here.
    pub fn insert_successor(
        &mut self,
        key: RowKey,
        seen: &Document,
        successor: Successor,
        is_copied: impl Fn(ColumnId) -> bool,
    ) -> Result<()> {
        let copy = seen.copy_for(successor.location.scope, is_copied);
        for (blob, _) in copy.all_cells().filter_map(|cell| cell.blob(key)) {
            let _pin = self.drafted_at.blob_store().pin(blob);
            if self.drafted_at.blob_store().has(&blob) {
                self.copy_blob(blob, successor.key)?;
            }
        }
        self.adopt(successor.key, copy)?;
        self.insert::<&[u8]>(successor.key, successor.location, [])
    }
}
