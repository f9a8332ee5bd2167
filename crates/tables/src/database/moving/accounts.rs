//! What the author of a [claim](super::claims) says that it did to a row, beside the values that it left there.
//!
//! The old row cannot tell a depot that. Other nodes' deletes and the depots' own tidying end its cells, and a cell does
//! not say who ended it or why. So the author says which edits it made, which it ended, and whether it deleted the row.
//! An account has no value and no time, so it brings nothing that sync would have had to check.

use serde::{Deserialize, Serialize};
use siding_store::{
    Cell, ColumnId, Document, NodeId, Result, Role, ScopeId, Snapshot, Version, WriterId,
};

/// Some successive [edits](siding_store::Edit) of one author in one column.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Edits {
    column: ColumnId,
    author: WriterId,
    first: u32,
    last: u32,
}

impl Edits {
    fn of(cell: &Cell) -> Option<Self> {
        cell.edit.map(|edit| Self {
            column: cell.column,
            author: edit.author,
            first: edit.first,
            last: edit.last,
        })
    }

    fn contains(self, other: Self) -> bool {
        (self.column, self.author) == (other.column, other.author)
            && self.first <= other.first
            && other.last <= self.last
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Account {
    /// The author's edits, even those that something had ended.
    made: Vec<Edits>,
    /// The edits that its clients have knowingly replaced, dismissed or deleted.
    ended: Vec<Edits>,
    pub has_deleted: bool,
}

impl Account {
    /// That of `node`, which had the row as `row` before it heard of the move.
    pub fn of(stored: &Snapshot, node: NodeId, row: &Document) -> Result<Self> {
        let mut account = Self::default();
        let (mut marks, mut last_write) = (Vec::new(), 0);
        for cell in row.all_cells() {
            let is_delete = is_clients_delete(cell);
            // A stub's value lives on in the archive.
            if cell.is_stub() || (cell.edit.is_none() && !is_delete) {
                continue;
            }
            let is_own = stored.is_local_write(node, row, cell)?;
            if let Some(edit) = cell.edit.filter(|_| cell.is_mark()) {
                marks.extend(is_own.then_some(cell));
                // A run can have edited under a name that no head has.
                let editor = stored.node_of(edit.author, ScopeId::GLOBAL)?;
                if row.is_deleted() && editor.is_none_or(|it| it == node) {
                    account.made.extend(Edits::of(cell));
                }
            } else if is_own {
                account.made.extend(Edits::of(cell));
                account.has_deleted |= is_delete;
                last_write = last_write.max(cell.version.time.micros);
            }
        }
        // Any later mark of a deleted row is a depot's tidying, or that of a delete which has left no other trace.
        marks.retain(|it| !row.is_deleted() || it.version.time.micros <= last_write);
        account
            .ended
            .extend(marks.into_iter().filter_map(Edits::of));
        if account.has_deleted {
            let deletes = row.all_cells().filter(|it| is_clients_delete(it));
            let places = Vec::from_iter(deletes.map(|it| it.place));
            let erasures = row.all_cells().filter(|it| it.erased);
            let erasures = erasures.filter(|it| places.contains(&it.place));
            account.ended.extend(erasures.filter_map(Edits::of));
        }
        Ok(account)
    }

    /// For a claim of 0.6.0, which has only hashes. `claimed` are the cells that still match those.
    pub fn inferred(claimed: &[&Cell], has_late_delete: bool) -> Self {
        let has_deleted = claimed.iter().any(|it| is_clients_delete(it));
        // The marks may be those of a delete that has lost to another.
        let counts =
            |cell: &&Cell| cell.role() == Some(Role::Mark) && (has_deleted || !has_late_delete);
        let marks = claimed.iter().copied().filter(counts);
        Self {
            made: Vec::new(),
            ended: marks.filter_map(Edits::of).collect(),
            has_deleted,
        }
    }

    pub fn extend(&mut self, later: Self) {
        self.made.extend(later.made);
        self.ended.extend(later.ended);
        self.has_deleted |= later.has_deleted;
    }

    pub fn is_empty(&self) -> bool {
        self.made.is_empty() && self.ended.is_empty() && !self.has_deleted
    }

    /// Whether the author has ended the edit `cell`, or all that this mark ends.
    pub fn has_ended(&self, cell: &Cell) -> bool {
        Edits::of(cell).is_some_and(|edits| self.ended.iter().any(|it| it.contains(edits)))
    }

    /// Whether one of the author's edits has lost its value among the `old` rows' cells, and never reached `successor`.
    pub fn has_lost_an_edit(&self, old: &[&Cell], successor: &Document) -> bool {
        self.made.iter().any(|made| {
            let covers = |cell: &Cell| Edits::of(cell).is_some_and(|it| it.contains(*made));
            let forms = Vec::from_iter(old.iter().filter(|it| covers(it)));
            !forms.is_empty()
                && !forms.iter().any(|it| it.is_edit_with_value())
                && !successor.proven_cells().any(covers)
        })
    }
}

pub(super) fn is_clients_delete(cell: &Cell) -> bool {
    [ColumnId::DELETED, ColumnId::BEATEN_DELETE].contains(&cell.column)
        && cell.version > Version::YIELDING
}
