//! Dropping old marks, so that a row does not grow with every run of every node that has ever updated it.
//!
//! A mark is needed until every node has heard of it. A fragment's [`ColumnId::MARKS_DROPPED`] cell says that those up to
//! its time have had long enough, and every node that has the cell drops them. So fingerprints still agree.
//!
//! A node that was away for longer gets the cell without the marks, and keeps values that were replaced. Its fingerprints
//! then differ, and repair brings those values to a node that has had them before. That node [erases](erasures_of_replaced)
//! them. Until then the first node lists too much, and never too little. If it moves the row first, those values are new in
//! the row's next scope. They cannot be told from late ones there, so every node lists them.
//!
//! The cell's value is the greatest number that an edit of the row has had, so that no author uses one twice.

use crate::document::{Cell, CellValue, Document, find};
use crate::ids::{ColumnId, ScopeId, WriterId};
use crate::stamp::{Dot, HybridTimestamp, Version};

impl Document {
    /// The time up to which the fragment in `scope` has no marks.
    fn marks_dropped_until(&self, scope: ScopeId) -> Option<HybridTimestamp> {
        find(self.fragment(scope), ColumnId::MARKS_DROPPED).map(|cell| cell.version.time)
    }

    /// Whether `cell` is a mark that the fragment in `scope` would drop.
    pub(crate) fn drops_mark(&self, scope: ScopeId, cell: &Cell) -> bool {
        cell.is_mark() && Some(cell.version.time) <= self.marks_dropped_until(scope)
    }

    /// Erasures that do in `home` what the marks of other fragments would, if it did not drop them. Each comes with its mark.
    pub fn erasures_for_dropped_marks(&self, home: ScopeId) -> Vec<(Cell, &Cell)> {
        let mut erasures = Vec::new();
        if self.marks_dropped_until(home).is_none() {
            return erasures;
        }
        let mut marks = self.standing_edits();
        marks.retain(|cell| self.drops_mark(home, cell));
        for value in self.proven_cells().filter(|it| it.is_edit_with_value()) {
            let ends = |mark: &&&Cell| mark.column == value.column && mark.ends(value);
            if let Some(mark) = marks.iter().find(ends)
                && is_beaten(value, self.cell(value.column))
            {
                erasures.push((value.erasure(home, &[]), *mark));
            }
        }
        erasures.retain(|(erasure, _)| self.is_news_in(home, erasure));
        erasures
    }

    /// The greatest number of an edit that a dropped mark may have ended.
    #[inline]
    pub fn last_dropped_number(&self) -> u32 {
        let cells = self
            .fragments()
            .filter_map(|it| find(it, ColumnId::MARKS_DROPPED));
        let numbers = cells.filter_map(|cell| cell.value.first_chunk().copied());
        numbers.map(u32::from_be_bytes).max().unwrap_or(0)
    }
}

/// Only such an edit may be erased, since an erasure that won would empty the column.
fn is_beaten(edit: &Cell, winner: Option<&Cell>) -> bool {
    !edit.may_win() || winner.is_some_and(|winner| winner.version > edit.version)
}

/// The cell that drops the marks of `row` in `scope` up to the time `micros`.
pub fn dropping_cell(row: &Document, scope: ScopeId, micros: u64) -> Cell {
    let numbers = row.all_cells().filter_map(|cell| Some(cell.edit?.last));
    let last = numbers.fold(row.last_dropped_number(), u32::max);
    Cell {
        scope,
        column: ColumnId::MARKS_DROPPED,
        version: Version {
            time: HybridTimestamp::at(micros.max(1)),
            author: WriterId::MIN,
        },
        place: Dot::PENDING,
        erased: false,
        value: CellValue::from_slice(&last.to_be_bytes()),
        seal: None,
        edit: None,
    }
}

/// Erasures of the edits in `change` that a dropped mark of `stored` had ended. `has_had` tells the cells that this node's
/// heads cover. It lacks those only if something has ended them.
pub fn erasures_of_replaced<E>(
    stored: &Document,
    change: &Document,
    mut has_had: impl FnMut(&Cell) -> Result<bool, E>,
) -> Result<Vec<Cell>, E> {
    let mut erasures = Vec::new();
    for cell in change.proven_cells().filter(|it| it.is_edit_with_value()) {
        if stored.marks_dropped_until(cell.scope).is_some()
            && has_had(cell)?
            && is_beaten(cell, stored.cell_in(cell.scope, cell.column))
            && stored.lacks(cell)
        {
            erasures.push(cell.erasure(cell.scope, &[]));
        }
    }
    Ok(erasures)
}
