//! *Plain* rows: alive, in the scope of their insert, and with no trace of a move, a delete or a collection.
//!
//! Nearly all rows are plain, and nearly all changes leave them so. Cells are in order, so the two ends of a document tell
//! whether it is. Whoever knows that can leave out all that only the other rows need.

use crate::document::{Cell, Document};
use crate::ids::{ColumnId, ScopeId};

impl Document {
    /// The insert's location, if the row is plain.
    #[inline]
    pub fn plain_root(&self) -> Option<&Cell> {
        let (root, values) = self.cells.split_first()?;
        let is_plain = root.column == ColumnId::LOCATION
            && super::location::is_location_in(root, root.scope)
            && self.has_only_values(values, root.scope);
        is_plain.then_some(root)
    }

    /// Whether this change leaves a plain row of `scope` plain.
    #[inline]
    pub fn is_plain_update(&self, scope: ScopeId) -> bool {
        self.has_only_values(&self.cells, scope)
    }

    /// False only if no winner has this column or a later one.
    #[inline]
    pub fn may_reach_column(&self, column: ColumnId) -> bool {
        self.has_fragments() || self.cells.last().is_some_and(|it| it.column >= column)
    }

    #[inline]
    fn has_only_values(&self, winners: &[Cell], scope: ScopeId) -> bool {
        let is_value = |cell: &Cell| {
            cell.scope == scope
                && (ColumnId::FIRST_USER..ColumnId::SUCCESSOR).contains(&cell.column)
        };
        let are_values = |cells: &[Cell]| match cells {
            [] => true,
            [only] => is_value(only),
            [first, .., last] => is_value(first) && is_value(last),
        };
        self.unproven.is_empty() && are_values(winners) && are_values(&self.rivals)
    }
}
