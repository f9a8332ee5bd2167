//! What a merge is told so that it can judge *unmarked* updates: those of 0.3.0 and earlier, which have no [edit](siding_crdt::Edit).
//!
//! `store/first_meetings.rs` does the judging.

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashSet;
use siding_crdt::{Cell, ColumnId, Dependency, NodeId, ScopeSet, Seq, TableId};

use crate::keys::Lane;

/// What a comparison of heads has found out about a peer, and its acknowledgements since.
#[derive(Clone)]
pub struct ComparedHeads {
    /// That of a snapshot of this node's.
    pub sequence: u64,
    pub scopes: ScopeSet,
    /// The peer's positions where it was behind that.
    pub behind: BTreeMap<Lane, Seq>,
}

/// The sender of one batch. Its heads show which of this node's writes it lacks.
pub struct Witness {
    pub sender: NodeId,
    /// `None` if the two have not compared heads since this node started.
    pub compared: Option<Arc<ComparedHeads>>,
    /// How far it is known to have come since.
    pub ahead: Arc<BTreeMap<Lane, Seq>>,
    /// The heads of the batch.
    pub sent: Vec<Dependency>,
}

impl Witness {
    /// How far `ahead` and `sent` have the lane.
    pub(crate) fn has_shown(&self, lane: Lane) -> Option<Seq> {
        let sent = self.sent.iter().filter(|it| it.lane() == lane);
        sent.map(|it| it.position)
            .max()
            .max(self.ahead.get(&lane).copied())
    }
}

/// Whether a cell that is not an insert's may be such an update or made from one, if its column's updates have edits today.
pub(crate) fn is_unmarked(cell: &Cell) -> bool {
    cell.edit.is_none() && !cell.erased && cell.column.is_user()
}

/// Whether a cell is where its author has put it.
pub(crate) fn is_original(cell: &Cell) -> bool {
    cell.place.writer == cell.version.author
}

/// Where a batch has cells that may be such updates.
#[derive(Default)]
pub(crate) struct UnmarkedColumns {
    pub(crate) originals: HashSet<(Lane, TableId, ColumnId)>,
    /// Those that a change of type may have made from one. The writer is that of the cell's version.
    pub(crate) conversions: HashSet<(Lane, TableId, ColumnId)>,
}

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
            let found = ((cell.scope, cell.version.author), table, cell.column);
            if is_original(cell) {
                self.originals.insert(found);
            } else {
                self.conversions.insert(found);
            }
        }
    }
}
