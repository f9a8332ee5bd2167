//! What a merge is told so that it can judge *unmarked* updates: those of 0.3.0 and earlier, which have no [edit](siding_crdt::Edit).
//!
//! `store/first_meetings.rs` does the judging.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use siding_crdt::{Cell, ColumnId, ScopeSet, Seq, TableId};

use crate::keys::Lane;

/// What a comparison of heads has found out about a peer.
pub struct ComparedHeads {
    /// That of this node's snapshot.
    pub sequence: u64,
    pub scopes: ScopeSet,
    /// The peer's positions where it was behind.
    pub behind: BTreeMap<Lane, Seq>,
}

/// A snapshot of a peer, from which the first batch of a round was made. Its heads show which of this node's writes it lacked.
pub struct Witness {
    pub compared: Arc<ComparedHeads>,
    /// Its positions where it was ahead.
    pub ahead: Arc<BTreeMap<Lane, Seq>>,
}

/// Whether a cell that is not an insert's is such an update, if its column's updates have edits today.
pub(crate) fn is_unmarked(cell: &Cell) -> bool {
    let is_original = cell.place.writer == cell.version.author;
    cell.edit.is_none() && !cell.erased && cell.column.is_user() && is_original
}

/// Where a batch has cells that may be such updates.
#[derive(Default)]
pub(crate) struct UnmarkedColumns(pub(crate) HashSet<(Lane, TableId, ColumnId)>);

impl UnmarkedColumns {
    /// Takes in the cells of one item.
    #[inline]
    pub(crate) fn note(&mut self, table: TableId, cells: &[Cell]) {
        let is_insert = cells
            .first()
            .is_some_and(|it| it.column == ColumnId::LOCATION);
        if is_insert || table < TableId::FIRST_USER {
            return;
        }
        for cell in cells.iter().filter(|it| is_unmarked(it)) {
            let lane = (cell.scope, cell.place.writer);
            self.0.insert((lane, table, cell.column));
        }
    }
}
