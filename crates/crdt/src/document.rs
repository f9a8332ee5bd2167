//! A row as a CRDT document, and the merge rule.
//!
//! A document is a set of cells, with at most one *winner* for each scope and column. Merging keeps the greater of each pair, so
//! it is commutative, associative and idempotent, and cannot fail. A change is just a document with fewer cells.
//! An update that is beaten by a write which never saw it stays beside the winner, as a *rival* (`document/rivals.rs`).
//!
//! A row that never moved has cells in one scope. One that moved has a *fragment* in each scope where it has lived.
//! Each fragment merges by itself, so two nodes agree on a scope whatever else they hold. Queries see the greatest cell
//! of each column over all fragments; `store/src/moves/forwarding.rs` carries those cells to the fragment where the row lives now.
//! A fragment that nothing proves (`provenance.rs`) is stored and synced, and otherwise ignored.
//!
//! A delete *erases* each cell that it saw: the value goes and the version stays. A cell of a deleted row that is not
//! erased is therefore an update that the deleter never saw, or else another node's conversion of one that it did.

#[cfg(test)]
mod arbitrary;
pub mod difference;
pub mod edit;
pub mod format_2;
pub mod location;
pub mod plain;
pub mod record;
pub mod rivals;
pub mod seen;
pub mod signature;

use std::cmp::Ordering;
use std::collections::BTreeSet;
use std::sync::Arc;

use smallvec::SmallVec;

use crate::document::edit::Edit;
use crate::document::location::Location;
use crate::document::seen::SeenWrites;
use crate::document::signature::CellSignature;
use crate::ids::{ColumnId, RowKey, ScopeId};
use crate::stamp::{Dot, Version};

/// The most that one write may put into a row, so that every item fits in a frame.
pub const ROW_BYTES_MAX: usize = 64 << 20;

/// A cell's value. The store never looks inside those of users' columns.
pub type CellValue = SmallVec<[u8; 32]>;

/// The value of a [withdrawal](Cell::withdrawal). It reads as NULL, and yields to any key that a delete keeps.
const WITHDRAWN: &[u8] = &[0];

/// One write of a column, or a mark.
#[derive(Debug, PartialEq, Eq)]
pub struct Cell {
    pub scope: ScopeId,
    pub column: ColumnId,
    pub version: Version,
    pub place: Dot,
    /// Whether a delete saw this write. The value is then empty, unless the column is part of the row's key.
    pub erased: bool,
    pub value: CellValue,
    /// The signature of whoever wrote or erased the cell, in catalog tables only.
    pub seal: Option<Arc<CellSignature>>,
    /// For an update that is kept if it loses, and for a mark. Copies, conversions and erasures of the write keep it.
    pub edit: Option<Edit>,
}

impl Clone for Cell {
    #[inline]
    fn clone(&self) -> Self {
        Self {
            // Its own `clone` goes byte by byte.
            value: CellValue::from_slice(&self.value),
            seal: self.seal.clone(),
            ..*self
        }
    }
}

impl Cell {
    /// The merge rule. Equal versions are one write, so the value only breaks ties between forms of a [`Location`].
    #[inline]
    pub fn compare_writes(&self, other: &Self) -> Ordering {
        let ours = (self.version, self.erased, &self.value, self.edit);
        ours.cmp(&(other.version, other.erased, &other.value, other.edit))
    }

    /// What a delete that saw this write announces in `scope`.
    pub fn erasure(&self, scope: ScopeId, keep: &[ColumnId]) -> Self {
        let value = if keep.contains(&self.column) {
            self.value.clone()
        } else {
            CellValue::new()
        };
        Self {
            scope,
            place: Dot::PENDING,
            erased: true,
            value,
            seal: None,
            ..*self
        }
    }

    /// What takes this write's value out of the global scope, when its row is given another.
    ///
    /// Unlike other erasures, it says nothing of the write in the row's other fragments. Another node may be moving the row
    /// to a scope of its own, with a copy that is all it has.
    pub fn withdrawal(&self) -> Self {
        Self {
            value: CellValue::from_slice(WITHDRAWN),
            ..self.erasure(ScopeId::GLOBAL, &[])
        }
    }

    /// Whether this is an insert's location that was announced by another writer than its author, as when a strict copy
    /// is settled.
    #[inline]
    pub fn is_adopted_root(&self) -> bool {
        self.column == ColumnId::LOCATION
            && self.version.author != self.place.writer
            && Location::decode(&self.value).is_some_and(|location| location.scope == self.scope)
    }

    /// Two nodes may announce the same write. Everybody keeps the author's own announcement, and
    /// otherwise the place settles it. So an insert's cells stay at one place with its root, which
    /// is how a live set tells that they were collected with it.
    #[inline]
    pub(crate) fn beats(&self, other: &Self) -> bool {
        let standing = |cell: &Self| (cell.is_placed_by_author(), cell.place);
        self.compare_writes(other)
            .then_with(|| standing(self).cmp(&standing(other)))
            .is_gt()
    }

    /// What is left of a client's delete that has lost to another, so that undoing that one does not silently reverse both.
    #[inline]
    fn as_delete_beaten_by(&self, winner: &Self) -> Option<Self> {
        let is_other_delete = self.column == ColumnId::DELETED
            && self.version > Version::YIELDING
            && self.version.transaction() != winner.version.transaction()
            && self.seal.is_none();
        is_other_delete.then(|| Self {
            column: ColumnId::BEATEN_DELETE,
            value: CellValue::new(),
            seal: None,
            edit: None,
            ..*self
        })
    }

    #[inline]
    fn is_placed_by_author(&self) -> bool {
        self.place != Dot::PENDING && self.place.writer == self.version.author
    }

    #[inline]
    fn slot(&self) -> (ScopeId, ColumnId) {
        (self.scope, self.column)
    }
}

/// The unit of reconciliation: the cells of one row that are still at one place. It vanishes with its last cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Item {
    pub key: RowKey,
    pub scope: ScopeId,
    pub place: Dot,
    /// Each has this item's scope and place. Those of the store's own columns come first, in order.
    pub cells: Vec<Cell>,
}

/// All that a node knows of one row. The empty document is a row that it has never heard of.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Document {
    /// Strictly ordered by scope, then column.
    cells: Vec<Cell>,
    /// The cells of unproven fragments, in the same order. Only storage and sync look at them, so
    /// every method leaves them out unless it says otherwise.
    unproven: Vec<Cell>,
    /// Those of all fragments, in [their order](rivals::order).
    rivals: Vec<Cell>,
}

impl Document {
    pub const EMPTY: &'static Self = &Self {
        cells: Vec::new(),
        unproven: Vec::new(),
        rivals: Vec::new(),
    };

    /// The join of `cells`, in whatever order they come.
    #[inline]
    pub fn from_cells(cells: Vec<Cell>) -> Self {
        Self::from_parts(cells, Vec::new(), Vec::new())
    }

    /// A document that was stored with some of its fragments unproven.
    pub(crate) fn from_parts(proven: Vec<Cell>, unproven: Vec<Cell>, rivals: Vec<Cell>) -> Self {
        let are_winners = |cells: &[Cell]| {
            cells.is_sorted_by(|left, right| left.slot() < right.slot())
                && cells.iter().all(Cell::may_win)
        };
        // Most rows are stored and sent with no rival, and with their cells in order.
        if unproven.is_empty() && rivals.is_empty() && are_winners(&proven) {
            return Self {
                cells: proven,
                unproven,
                rivals,
            };
        }
        let mut beaten = Vec::new();
        let mut document = Self {
            cells: into_winners(proven, &mut beaten),
            unproven: into_winners(unproven, &mut beaten),
            rivals,
        };
        if !document.has_joined_rivals() {
            beaten.append(&mut document.rivals);
        }
        beaten.sort_unstable_by_key(rivals::order);
        document.join_rivals(beaten);
        document
    }

    /// Whether the rivals are as a join leaves them.
    fn has_joined_rivals(&self) -> bool {
        let follows = |one: &Cell, next: &Cell| rivals::order(one) < rivals::order(next);
        let mut columns = self.rivals.chunk_by(|one, next| one.slot() == next.slot());
        let stand = |column: &[Cell]| {
            let (scope, id) = (column[0].scope, column[0].column);
            let winner = match cells_in(&self.unproven, scope) {
                [] => find(cells_in(&self.cells, scope), id),
                unproven => find(unproven, id),
            };
            let is_rival = |cell: &Cell| match winner {
                Some(winner) => !(winner.ends(cell) || (cell.may_win() && cell.beats(winner))),
                None => !cell.may_win(),
            };
            column.iter().all(is_rival) && column.is_sorted_by(|one, next| !next.ends(one))
        };
        self.rivals.is_sorted_by(follows) && columns.all(stand)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// Whether the two differ at most in where their cells were placed.
    #[inline]
    pub fn has_same_writes(&self, other: &Self) -> bool {
        let is_same = |(ours, theirs): (&Cell, &Cell)| {
            ours.slot() == theirs.slot() && ours.compare_writes(theirs).is_eq()
        };
        self.cells.len() == other.cells.len()
            && self.unproven.len() == other.unproven.len()
            && self.rivals.len() == other.rivals.len()
            && self.all_cells().zip(other.all_cells()).all(is_same)
    }

    /// The winners of every proven fragment.
    #[inline]
    pub fn cells(&self) -> &[Cell] {
        &self.cells
    }

    /// The same with their rivals.
    #[inline]
    pub fn proven_cells(&self) -> impl Iterator<Item = &Cell> {
        let rivals = self.rivals.iter();
        let rivals = rivals.filter(|cell| cells_in(&self.unproven, cell.scope).is_empty());
        self.cells.iter().chain(rivals)
    }

    /// The winners and rivals of every proven fragment.
    #[inline]
    pub fn into_cells(mut self) -> Vec<Cell> {
        self.rivals
            .retain(|cell| cells_in(&self.unproven, cell.scope).is_empty());
        self.cells.append(&mut self.rivals);
        self.cells
    }

    pub(crate) fn has_rivals(&self) -> bool {
        !self.rivals.is_empty()
    }

    /// Those of every fragment, proven or not.
    #[inline]
    pub fn rivals(&self) -> &[Cell] {
        &self.rivals
    }

    #[inline]
    pub(crate) fn rivals_in(&self, scope: ScopeId) -> &[Cell] {
        cells_in(&self.rivals, scope)
    }

    /// Every cell, proven or not: the winners, and then the rivals.
    #[inline]
    pub fn all_cells(&self) -> impl Iterator<Item = &Cell> {
        self.cells.iter().chain(&self.unproven).chain(&self.rivals)
    }

    /// Whether `test` holds for any of those. This is several times quicker than asking the iterator.
    #[inline]
    pub fn has_cell(&self, test: impl Fn(&Cell) -> bool) -> bool {
        for cells in [&self.cells, &self.unproven, &self.rivals] {
            for cell in cells {
                if test(cell) {
                    return true;
                }
            }
        }
        false
    }

    /// The same as [`Self::all_cells`], in the same order.
    #[inline]
    pub fn into_all_cells(mut self) -> Vec<Cell> {
        self.cells.append(&mut self.unproven);
        self.cells.append(&mut self.rivals);
        self.cells
    }

    #[inline]
    pub fn has_unproven_cells(&self) -> bool {
        !self.unproven.is_empty()
    }

    /// What is left of the row without its proven fragments.
    #[inline]
    pub fn unproven_part(&self) -> Self {
        let rivals = self.rivals.iter();
        let rivals = rivals.filter(|cell| !cells_in(&self.unproven, cell.scope).is_empty());
        Self::from_parts(Vec::new(), self.unproven.clone(), rivals.cloned().collect())
    }

    /// Sorts the fragments into the proven and the unproven.
    #[inline]
    pub(crate) fn partition(&mut self, is_proven: impl Fn(ScopeId) -> bool) {
        let is_sorted_out = self.fragments().all(|cells| is_proven(cells[0].scope))
            && !self.unproven.iter().any(|cell| is_proven(cell.scope));
        if is_sorted_out {
            return;
        }
        *self = Self::from_cells(std::mem::take(self).into_all_cells());
        let cells = std::mem::take(&mut self.cells);
        (self.cells, self.unproven) = cells.into_iter().partition(|cell| is_proven(cell.scope));
    }

    /// Sets the fragments in `scopes` aside with the unproven ones, until the next review.
    #[inline]
    pub fn hide(&mut self, scopes: &BTreeSet<ScopeId>) {
        if !scopes.is_empty() && self.cells.iter().any(|cell| scopes.contains(&cell.scope)) {
            let shown = BTreeSet::from_iter(self.cells.iter().map(|cell| cell.scope));
            self.partition(|scope| shown.contains(&scope) && !scopes.contains(&scope));
        }
    }

    /// Runs `change` on the row as it would be if its fragments in the `hidden` scopes had been given
    /// up. They are then put back, hidden.
    pub fn apart_from<T>(
        &mut self,
        hidden: &BTreeSet<ScopeId>,
        change: impl FnOnce(&mut Self) -> T,
    ) -> T {
        if hidden.is_empty() {
            return change(self);
        }
        self.hide(hidden);
        let is_hidden = |cell: &mut Cell| hidden.contains(&cell.scope);
        let apart = Vec::from_iter(self.unproven.extract_if(.., is_hidden));
        let rivals = Vec::from_iter(self.rivals.extract_if(.., is_hidden));
        let outcome = change(self);
        self.hide(hidden);
        self.join(Self::from_parts(Vec::new(), apart, rivals));
        outcome
    }

    /// Merges `other` in, with its unproven cells, and tells whether that changed anything.
    pub fn join(&mut self, other: Self) -> bool {
        if self.all_cells().next().is_none() {
            *self = other;
            self.drop_old_marks();
            return self.all_cells().next().is_some();
        }
        let mut has_changed = rivals::join_each(&mut self.rivals, other.cells, |rivals, cell| {
            join_cell(&mut self.cells, rivals, cell)
        });
        for cell in other.unproven {
            has_changed |= join_cell(&mut self.unproven, &mut self.rivals, cell);
        }
        has_changed |= self.join_rivals(other.rivals);
        self.drop_old_marks();
        has_changed
    }

    /// The join of this and `other`, unless that is this.
    #[inline]
    pub fn joined(&self, other: Self) -> Option<Self> {
        // A clone has no room to spare, and would be moved for the first cell that it gains.
        let with_room = |cells: &[Cell], more: usize| {
            let mut copy = Vec::with_capacity(cells.len() + more);
            copy.extend_from_slice(cells);
            copy
        };
        let may_be_beaten = if self.has_rivals() {
            other.cells.len()
        } else {
            0
        };
        let mut joined = Self {
            cells: with_room(
                &self.cells,
                if self.is_empty() {
                    0
                } else {
                    other.cells.len()
                },
            ),
            unproven: self.unproven.clone(),
            rivals: with_room(&self.rivals, may_be_beaten + other.rivals.len()),
        };
        joined.join(other).then_some(joined)
    }

    /// See `marks.rs`.
    fn drop_old_marks(&mut self) {
        let mut winners = self.cells.iter().chain(&self.unproven);
        if self.has_rivals() && winners.any(|cell| cell.column == ColumnId::MARKS_DROPPED) {
            let mut rivals = std::mem::take(&mut self.rivals);
            rivals.retain(|cell| !self.drops_mark(cell.scope, cell));
            self.rivals = rivals;
        }
    }

    fn join_rivals(&mut self, rivals: Vec<Cell>) -> bool {
        rivals::join_each(&mut self.rivals, rivals, |rivals, cell| {
            let winners = if cells_in(&self.unproven, cell.scope).is_empty() {
                &mut self.cells
            } else {
                &mut self.unproven
            };
            join_cell(winners, rivals, cell)
        })
    }

    #[inline]
    pub fn join_cell(&mut self, cell: Cell) -> bool {
        join_cell(&mut self.cells, &mut self.rivals, cell)
    }

    /// The cell that queries see for `column`.
    #[inline]
    pub fn cell(&self, column: ColumnId) -> Option<&Cell> {
        if self.has_fragments() {
            self.greatest_cell(column)
        } else {
            find(&self.cells, column)
        }
    }

    #[cold]
    #[inline]
    fn greatest_cell(&self, column: ColumnId) -> Option<&Cell> {
        let candidates = self
            .fragments()
            .filter_map(|fragment| find(fragment, column))
            .filter(|cell| self.counts_in_other_fragments(cell));
        candidates.reduce(|best, cell| if cell.beats(best) { cell } else { best })
    }

    /// Whether `cell` is a [withdrawal](Cell::withdrawal) of one of this row's values, or a copy of one.
    #[inline]
    pub fn is_withdrawal(&self, cell: &Cell) -> bool {
        cell.erased
            && cell.column.is_user()
            && cell.value[..] == *WITHDRAWN
            && self
                .cell_in(ScopeId::GLOBAL, ColumnId::RELOCATION)
                .is_some()
    }

    /// If `change` takes this row out of the global scope: the values that its [withdrawals](Cell::withdrawal) are about
    /// to overwrite. A plain move has none.
    pub fn values_withdrawn_by(&self, change: &Self) -> Option<Vec<Cell>> {
        let mut values = Vec::new();
        for erasure in cells_in(&change.cells, ScopeId::GLOBAL) {
            if erasure.erased
                && erasure.column.is_user()
                && erasure.value[..] == *WITHDRAWN
                && let Some(value) = self.cell_in(ScopeId::GLOBAL, erasure.column)
                && !value.erased
                && erasure.beats(value)
            {
                values.push(value.clone());
            }
        }
        let departure = change.cell_in(ScopeId::GLOBAL, ColumnId::RELOCATION);
        let leaves = !values.is_empty() || (departure.is_some() && self.is_visible());
        leaves.then_some(values)
    }

    /// A withdrawal does only once the row is deleted. A node that lacks the scope where the delete erased the values would
    /// otherwise take its own copies for late writes.
    #[inline]
    pub(crate) fn counts_in_other_fragments(&self, cell: &Cell) -> bool {
        let is_deleted = |fragment| find(fragment, ColumnId::DELETED).is_some();
        !self.is_withdrawal(cell) || self.fragments().any(is_deleted)
    }

    /// The value that queries see for `column`, if it was ever written.
    #[inline]
    pub fn value(&self, column: ColumnId) -> Option<&[u8]> {
        self.cell(column).map(|cell| &cell.value[..])
    }

    /// The cells that queries see, one for each of the users' columns. In a deleted row, those that are not erased
    /// are the updates that lost to the delete.
    #[inline]
    pub fn columns(&self) -> impl Iterator<Item = &Cell> {
        let (plain, winners) = if self.has_fragments() {
            (&[][..], self.winners())
        } else {
            (&self.cells[..], Vec::new())
        };
        let cells = plain.iter().chain(winners);
        cells.filter(|cell| cell.column.is_user())
    }

    /// The greatest cell of each column but the links, in the order of the columns.
    pub fn winners(&self) -> Vec<&Cell> {
        let mut winners = Vec::<&Cell>::new();
        for cell in &self.cells {
            if cell.column.is_link() || !self.counts_in_other_fragments(cell) {
                continue;
            }
            match winners.binary_search_by_key(&cell.column, |winner| winner.column) {
                Ok(index) if cell.beats(winners[index]) => winners[index] = cell,
                Ok(_) => {}
                Err(index) => winners.insert(index, cell),
            }
        }
        winners
    }

    /// Where the row lives, which may be a scope that this node does not hold.
    #[inline]
    pub fn location(&self) -> Option<Location> {
        Location::decode(&self.location_cell()?.value)
    }

    /// The cell that says where the row lives.
    #[inline]
    pub fn location_cell(&self) -> Option<&Cell> {
        self.cell(ColumnId::RELOCATION)
            .or_else(|| self.cell(ColumnId::LOCATION))
    }

    /// The cell that says where the row lives to a node that holds only `scope`.
    #[inline]
    pub fn location_cell_in(&self, scope: ScopeId) -> Option<&Cell> {
        self.cell_in(scope, ColumnId::RELOCATION)
            .or_else(|| self.cell_in(scope, ColumnId::LOCATION))
    }

    /// The scope in which the row lives or was deleted. Of a row that was collected, that of its late writes.
    #[inline]
    pub fn scope(&self) -> Option<ScopeId> {
        self.location()
            .map(|location| location.scope)
            .or(self.cells.first().map(|cell| cell.scope))
    }

    /// Whether the insert's own [`ColumnId::LOCATION`] is here, or a copy if this node lacks the scope of the insert.
    /// Nothing overwrites that cell, so cells without it are late writes to a row that was deleted and collected.
    pub fn has_root(&self) -> bool {
        let Some(cell) = self.cell(ColumnId::LOCATION) else {
            return false;
        };
        // Some node has collected the row, so whatever is here of the root is only a leftover.
        if self.has_stand_in() {
            return false;
        }
        let birthplace =
            Location::decode(&cell.value).map_or(cell.scope, |location| location.scope);
        cell.scope == birthplace
            || self.cell_in(birthplace, ColumnId::LOCATION).is_some()
            || (self.cells.iter().all(|cell| cell.scope != birthplace)
                && self.cell(ColumnId::ROOTLESS).is_none_or(|mark| mark.erased))
    }

    /// Whether the row's delete was collected, and is known here only by a death record's word.
    #[inline]
    pub fn has_stand_in(&self) -> bool {
        let deleted = self.cell(ColumnId::DELETED);
        deleted.is_some_and(|cell| cell.version == Version::STAND_IN)
    }

    /// Whether the row has ever left the scope of its insert.
    #[inline]
    pub fn has_moved(&self) -> bool {
        // Locations come first in a fragment, and links last. Any may have been collected.
        let mut own_cells = self
            .cells
            .iter()
            .take_while(|cell| cell.column <= ColumnId::RELOCATION);
        let is_elsewhere = |cell: &Cell| {
            cell.column.is_location() && !cell.value.ends_with(&cell.scope.0.to_be_bytes())
        };
        self.has_fragments()
            || own_cells.any(is_elsewhere)
            || self.cells.last().is_some_and(|cell| cell.column.is_link())
    }

    /// Whether the row lives, or was deleted, in a scope that this node holds.
    pub fn is_here(&self) -> bool {
        let Some(cell) = self.location_cell() else {
            return !self.is_empty();
        };
        let Some(home) = Location::decode(&cell.value) else {
            return false;
        };
        if cell.column == ColumnId::RELOCATION && self.awaits_withdrawn_values() {
            return false;
        }
        // The location there may have been collected.
        self.cell_in(home.scope, cell.column).is_some()
            || self.cell_in(home.scope, ColumnId::DELETED).is_some()
    }

    /// Whether a withdrawal has overwritten the row's values before another node's move could copy them. The row is
    /// then still on its way, until a node that has the values forwards them.
    ///
    /// A withdrawal takes all values at once, and a move copies all at once. So a row that has any copy is whole, as its
    /// mover saw it. So is one that somebody has seen, and written, since that move.
    pub fn awaits_withdrawn_values(&self) -> bool {
        self.bare_withdrawals().next().is_some()
            && (self.lacks_inserted_values()
                || !(self.has_copy_of_withdrawn_value() || self.has_arrived_before()))
    }

    /// The withdrawals that still hold, of the columns that have no other cell.
    pub fn bare_withdrawals(&self) -> impl Iterator<Item = &Cell> {
        cells_in(&self.cells, ScopeId::GLOBAL)
            .iter()
            .filter(|cell| {
                !self.counts_in_other_fragments(cell)
                    && self.cell(cell.column).is_none_or(|it| it == *cell)
            })
    }

    /// Whether one of those is of a value that the insert wrote.
    pub fn lacks_inserted_values(&self) -> bool {
        let root = self.cell_in(ScopeId::GLOBAL, ColumnId::LOCATION);
        let is_of_insert = |version: Version| root.is_some_and(|root| root.version == version);
        self.bare_withdrawals()
            .any(|cell| cell.version.sources().any(is_of_insert))
    }

    /// Whether the row has been written outside the global scope since it left that, or has been moved back there.
    /// Such writes may have replaced every copy.
    fn has_arrived_before(&self) -> bool {
        let departure = self.cell_in(ScopeId::GLOBAL, ColumnId::RELOCATION);
        let is_later_write = |cell: &Cell| {
            let beside = self.cell_in(ScopeId::GLOBAL, cell.column);
            cell.column.is_user()
                && !cell.erased
                && beside.is_none_or(|it| it.version != cell.version)
                && departure
                    .is_some_and(|it| it.version.transaction() != cell.version.transaction())
        };
        let has_returned = self.scope() == Some(ScopeId::GLOBAL)
            && self.cell(ColumnId::link(ScopeId::GLOBAL)).is_some();
        has_returned || self.cells.iter().any(is_later_write)
    }

    /// Whether some fragment has a value that was withdrawn, or one that this had replaced.
    fn has_copy_of_withdrawn_value(&self) -> bool {
        self.cells.iter().any(|copy| {
            let beside = self.cell_in(ScopeId::GLOBAL, copy.column);
            let withdrawal = beside.filter(|it| !copy.erased && self.is_withdrawal(it));
            withdrawal.is_some_and(|it| copy.version <= it.version.converted())
        })
    }

    #[inline]
    pub fn is_deleted(&self) -> bool {
        self.cell(ColumnId::DELETED).is_some() || !(self.is_empty() || self.has_root())
    }

    /// The clients' transactions that have deleted the row: the latest, and the one before it.
    #[inline]
    pub fn deleters(&self) -> impl Iterator<Item = Version> {
        let columns = [ColumnId::DELETED, ColumnId::BEATEN_DELETE];
        let deletes = columns.into_iter().map_while(|it| self.cell(it));
        let versions = deletes
            .map(|it| it.version)
            .filter(|it| *it > Version::YIELDING);
        versions.map(Version::transaction)
    }

    /// What a delete remembers of the writes that it saw.
    pub fn digests(&self) -> CellValue {
        self.digests_sparing(&[])
    }

    /// The same for a delete that leaves the cells `spared` listed. They have been taken out of this row.
    pub fn digests_sparing(&self, spared: &[Cell]) -> CellValue {
        let beaten = self
            .rivals
            .iter()
            .filter(|cell| (cell.is_change() || cell.is_stub()) && self.has_fragment(cell.scope));
        SeenWrites::encode(self.columns().chain(beaten), spared)
    }

    /// Whether the row was deleted by a node that had seen this write, or the one that it was converted from.
    pub fn was_seen_by_delete(&self, cell: &Cell) -> bool {
        // A delete erases the writes that it saw, so digests are needed only for what others have
        // made of those. A write that is still as its author announced it was not seen.
        let has_root = self.has_root();
        if has_root && !cell.erased && cell.version.author == cell.place.writer {
            return false;
        }
        let collected = self.value(ColumnId::ROOTLESS).filter(|_| !has_root);
        let mut lists = self.value(ColumnId::DELETED).into_iter().chain(collected);
        lists.any(|list| SeenWrites::of(list).contains_source_of(cell))
    }

    /// Takes from a row as it was before it was collected the writes that `remains` still lists. The
    /// real delete did not see those, so nothing that stands in for it may say that it did.
    #[inline]
    pub fn remove_late_writes(&mut self, remains: &Self) {
        let mut late = BTreeSet::new();
        for cell in remains.columns().chain(remains.unshown_edits()) {
            if !cell.erased && !remains.was_seen_by_delete(cell) {
                late.extend(cell.version.sources().map(Version::transaction));
            }
        }
        self.retain(|cell| !cell.column.is_user() || !late.contains(&cell.version.transaction()));
    }

    /// Whether the row was deleted by one node while another, which saw it alive, dropped its table.
    #[inline]
    pub fn has_unseen_delete(&self) -> bool {
        is_unseen_delete(self.cell(ColumnId::DELETED), self.cell(ColumnId::YIELDED))
    }

    /// Whether queries on this node return the row.
    #[inline]
    pub fn is_visible(&self) -> bool {
        self.plain_root().is_some() || (!self.is_deleted() && self.is_here())
    }

    /// Whether it is a row of [`ScopeId::LOCAL`], or a change to one.
    #[inline]
    pub fn is_local(&self) -> bool {
        let first = self.cells.first().or(self.rivals.first());
        first.is_some_and(|cell| cell.scope == ScopeId::LOCAL)
    }

    /// Whether the row has cells in more than one scope.
    #[inline]
    pub fn has_fragments(&self) -> bool {
        self.cells.first().map(|cell| cell.scope) != self.cells.last().map(|cell| cell.scope)
    }

    /// The scopes of the proven fragments and of the rivals, some more than once.
    #[inline]
    pub fn scopes(&self) -> impl Iterator<Item = ScopeId> {
        let rivals = by_scope(&self.rivals);
        self.fragments().chain(rivals).map(|cells| cells[0].scope)
    }

    /// The winners of each scope. No fragment is empty.
    #[inline]
    pub fn fragments(&self) -> impl Iterator<Item = &[Cell]> {
        by_scope(&self.cells)
    }

    #[inline]
    pub fn cell_in(&self, scope: ScopeId, column: ColumnId) -> Option<&Cell> {
        if !self.has_fragments() {
            return find(&self.cells, column).filter(|cell| cell.scope == scope);
        }
        self.cells
            .binary_search_by_key(&(scope, column), Cell::slot)
            .ok()
            .map(|index| &self.cells[index])
    }

    #[inline]
    pub fn has_fragment(&self, scope: ScopeId) -> bool {
        !cells_in(&self.cells, scope).is_empty()
    }

    /// The winners of one scope, proven or not.
    #[inline]
    pub fn fragment(&self, scope: ScopeId) -> &[Cell] {
        let proven = cells_in(&self.cells, scope);
        if proven.is_empty() {
            cells_in(&self.unproven, scope)
        } else {
            proven
        }
    }

    /// The same with their rivals.
    #[inline]
    pub fn all_cells_in(&self, scope: ScopeId) -> impl Iterator<Item = &Cell> + Clone {
        self.fragment(scope).iter().chain(self.rivals_in(scope))
    }

    /// The scope and place of each of this row's items, proven or not, in order.
    pub fn places(&self) -> SmallVec<[(ScopeId, Dot); 4]> {
        let mut places = SmallVec::new();
        for cell in self.all_cells() {
            let place = (cell.scope, cell.place);
            if places.last() != Some(&place) {
                places.push(place);
            }
        }
        if places.len() > 1 {
            places.sort_unstable();
            places.dedup();
        }
        places
    }

    /// The scope and place of each item that `other` lacks, has differently, or alone has. They are in order.
    pub fn places_differing_from(&self, other: &Self) -> SmallVec<[(ScopeId, Dot); 4]> {
        let mut places = SmallVec::<[(ScopeId, Dot); 4]>::new();
        add_differences(&self.cells, &other.cells, Cell::slot, &mut places);
        add_differences(&self.unproven, &other.unproven, Cell::slot, &mut places);
        add_differences(&self.rivals, &other.rivals, rivals::order, &mut places);
        if places.len() > 1 {
            places.sort_unstable();
            places.dedup();
        }
        places
    }

    /// The cells of one item, proven or not.
    #[inline]
    pub fn cells_at(&self, scope: ScopeId, place: Dot) -> impl Iterator<Item = &Cell> + Clone {
        let cells = self.all_cells_in(scope);
        cells.filter(move |cell| cell.place == place)
    }

    /// For stamping. Callers leave scopes and columns alone, since the order depends on them.
    #[inline]
    pub fn cells_mut(&mut self) -> &mut [Cell] {
        &mut self.cells
    }

    /// The same for every cell, proven or not.
    #[inline]
    pub fn all_cells_mut(&mut self) -> impl Iterator<Item = &mut Cell> {
        self.cells
            .iter_mut()
            .chain(&mut self.unproven)
            .chain(&mut self.rivals)
    }

    /// Removes cells, proven or not, and tells whether there were any.
    pub fn retain(&mut self, keep: impl Fn(&Cell) -> bool) -> bool {
        // Each merged row comes here twice, and hardly any loses a cell.
        if !self.has_cell(|cell| !keep(cell)) {
            return false;
        }
        let (winners, rivals) = (self.cells.len() + self.unproven.len(), self.rivals.len());
        let unproven = BTreeSet::from_iter(self.unproven.iter().map(|cell| cell.scope));
        self.cells.retain(&keep);
        self.unproven.retain(&keep);
        self.rivals.retain(keep);
        if self.cells.len() + self.unproven.len() == winners {
            return self.rivals.len() < rivals;
        }
        // A rival takes the place of a winner that has gone.
        for cell in std::mem::take(&mut self.rivals) {
            let winners = if unproven.contains(&cell.scope) {
                &mut self.unproven
            } else {
                &mut self.cells
            };
            join_cell(winners, &mut self.rivals, cell);
        }
        true
    }
}

/// Whether a row's [`ColumnId::DELETED`] has beaten a delete that yields, and nobody has dismissed that.
#[inline]
pub(crate) fn is_unseen_delete(deleted: Option<&Cell>, yielded: Option<&Cell>) -> bool {
    yielded.is_some_and(|cell| !cell.value.is_empty())
        && deleted.is_some_and(|cell| cell.version > Version::YIELDING)
}

/// The greatest write of each scope and column, in order. The other edits go to `beaten`.
fn into_winners(mut cells: Vec<Cell>, beaten: &mut Vec<Cell>) -> Vec<Cell> {
    if !cells.iter().all(Cell::may_win) {
        beaten.extend(cells.extract_if(.., |cell| !cell.may_win()));
    }
    if !cells.is_sorted_by(|left, right| left.slot() < right.slot()) {
        let mut deletes = Vec::new();
        cells.sort_by_key(Cell::slot);
        cells.dedup_by(|later, kept| {
            let same = later.slot() == kept.slot();
            if same && later.beats(kept) {
                std::mem::swap(later, kept);
            }
            if same && later.edit.is_some() {
                beaten.push(later.clone());
            }
            if same {
                deletes.extend(later.as_delete_beaten_by(kept));
            }
            same
        });
        for delete in deletes {
            join_cell(&mut cells, &mut Vec::new(), delete);
        }
    }
    cells
}

fn join_cell(winners: &mut Vec<Cell>, rivals: &mut Vec<Cell>, mut cell: Cell) -> bool {
    match winners.binary_search_by_key(&cell.slot(), Cell::slot) {
        Ok(index) => {
            let winner = &mut winners[index];
            let has_won = cell.may_win() && cell.beats(winner);
            if has_won {
                rivals::remove_ended(rivals, &cell);
                std::mem::swap(winner, &mut cell);
            }
            let delete = cell.as_delete_beaten_by(winner);
            has_won
                | (!winner.ends(&cell) && rivals::join(rivals, cell))
                | delete.is_some_and(|it| join_cell(winners, rivals, it))
        }
        Err(_) if !cell.may_win() => rivals::join(rivals, cell),
        Err(index) => {
            rivals::remove_ended(rivals, &cell);
            winners.insert(index, cell);
            true
        }
    }
}

/// Adds to `places` that of each cell which only one of two lists has. Both ascend by `key`.
#[inline(always)]
fn add_differences<K: Ord>(
    mut ours: &[Cell],
    mut theirs: &[Cell],
    key: impl Fn(&Cell) -> K,
    places: &mut SmallVec<[(ScopeId, Dot); 4]>,
) {
    let mut visit = |cell: &Cell| {
        // An update mostly takes turns between two places.
        let place = (cell.scope, cell.place);
        if !places[places.len().saturating_sub(2)..].contains(&place) {
            places.push(place);
        }
    };
    while let ([one, our_rest @ ..], [other, their_rest @ ..]) = (ours, theirs) {
        if one == other {
            (ours, theirs) = (our_rest, their_rest);
        } else if key(one) <= key(other) {
            visit(one);
            ours = our_rest;
        } else {
            visit(other);
            theirs = their_rest;
        }
    }
    for cell in if ours.is_empty() { theirs } else { ours } {
        visit(cell);
    }
}

/// Cuts the ordered `cells` into those of each scope, and looks at only a few of them.
#[inline]
fn by_scope(mut cells: &[Cell]) -> impl Iterator<Item = &[Cell]> + Clone {
    std::iter::from_fn(move || {
        let (scope, last) = (cells.first()?.scope, cells.last()?.scope);
        let len = if scope == last {
            cells.len()
        } else {
            cells.partition_point(|cell| cell.scope == scope)
        };
        cells.split_off(..len)
    })
}

/// The part of the ordered `cells` that is in `scope`.
#[inline]
fn cells_in(cells: &[Cell], scope: ScopeId) -> &[Cell] {
    let is_in_scope = |cell: Option<&Cell>| cell.is_some_and(|cell| cell.scope == scope);
    if is_in_scope(cells.first()) && is_in_scope(cells.last()) {
        return cells;
    }
    let start = cells.partition_point(|cell| cell.scope < scope);
    let end = cells.partition_point(|cell| cell.scope <= scope);
    &cells[start..end]
}

#[inline]
pub fn find(fragment: &[Cell], column: ColumnId) -> Option<&Cell> {
    // The store's own cells come first, and are asked for many times in each merge.
    if column < ColumnId::FIRST_USER {
        return fragment
            .iter()
            .find(|cell| cell.column >= column)
            .filter(|cell| cell.column == column);
    }
    fragment
        .binary_search_by_key(&column, |cell| cell.column)
        .ok()
        .map(|index| &fragment[index])
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::arbitrary::documents;
    use super::*;

    fn joined(left: &Document, right: &Document) -> Document {
        let mut result = left.clone();
        let changed = result.join(right.clone());
        assert_eq!(changed, result != *left);
        assert_eq!(
            left.joined(right.clone()).as_ref(),
            changed.then_some(&result)
        );
        result
    }

    proptest! {
        #[test]
        fn the_cells_of_one_column_are_found_without_a_scan(row in documents()) {
            for column in row.all_cells().map(|it| it.column) {
                let is_there = |it: &&Cell| it.column == column;
                prop_assert!(row.all_cells_of(column).eq(row.all_cells().filter(is_there)));
                prop_assert!(row.proven_cells_of(column).eq(row.proven_cells().filter(is_there)));
            }
        }

        #[test]
        fn the_order_of_merges_does_not_matter(a in documents(), b in documents(), c in documents()) {
            prop_assert_eq!(joined(&a, &b), joined(&b, &a));
            prop_assert_eq!(joined(&joined(&a, &b), &c), joined(&a, &joined(&b, &c)));
            prop_assert_eq!(&joined(&a, &a), &a);
            prop_assert_eq!(joined(&a, &b), Document::from_cells(a.all_cells().chain(b.all_cells()).cloned().collect()));
        }
    }

    proptest::proptest! {
        #[test]
        fn the_two_latest_deletes_stay_however_they_meet(
            times in proptest::collection::vec(2..6u64, 1..8),
            share in 1..4usize,
        ) {
            let delete = |time: &u64| Cell {
                scope: ScopeId::GLOBAL,
                column: ColumnId::DELETED,
                version: Version {
                    time: crate::HybridTimestamp::at(1000 * time),
                    author: crate::WriterId(*time),
                },
                place: Dot::new(crate::WriterId(*time), 1),
                erased: false,
                value: CellValue::new(),
                seal: None,
                edit: None,
            };
            let of = |times: &[u64]| Document::from_cells(times.iter().map(delete).collect());
            let mut merged = Document::default();
            for part in times.chunks(share).rev() {
                merged.join(of(part));
            }
            assert_eq!(merged, of(&times));
            assert!(!merged.join(of(&times[..1])));
            let latest = BTreeSet::from_iter(&times).into_iter().rev().take(2);
            assert!(merged.deleters().eq(latest.map(|it| delete(it).version)));
        }
    }
}
