//! Giving a local update its [edits](Edit), and the marks that end what it has knowingly replaced.

use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU32, Ordering};

use siding_crdt::marks::{Archiver, stub_value};
use siding_crdt::{Cell, CellValue, ColumnId, Document, Edit, Role, RowKey, ScopeTag, WriterId};
use smallvec::SmallVec;

/// How an update gives a cell its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Assignment {
    /// A new value, which is kept if it loses. It ends the edits that have the old value or the new one.
    Change,
    /// The value that the column shows already. See [`Role::Repeat`].
    Repeat,
    /// A new value, which vanishes if it loses. It ends every edit of its column.
    Overwrite,
    /// A change that wins or loses as one with the row's others of this kind.
    Together,
    /// The author's new [tally](Role::Tally), which ends only its earlier ones.
    Tally,
}

/// Tells whether an edit has the value of another cell of its column, or else the value of a row that has no cell there.
pub type IsSame<'a> = &'a dyn Fn(&Cell, Option<&Cell>) -> bool;

/// For each row, a number that none of this run's edits of it exceeds. Many rows share one.
///
/// A row that has dropped marks may have forgotten a number, while another node still has a mark that would end its next use.
pub(crate) struct UsedNumbers(Box<[AtomicU32]>);

impl Default for UsedNumbers {
    fn default() -> Self {
        Self((0..4096).map(|_| AtomicU32::new(0)).collect())
    }
}

impl UsedNumbers {
    pub(crate) fn of(&self, row: RowKey) -> &AtomicU32 {
        let hash = foldhash::fast::FixedState::default().hash_one(row);
        &self.0[hash as usize % self.0.len()]
    }
}

/// One transaction's edits of one row.
pub(crate) struct Editor<'a> {
    seen: &'a Document,
    author: WriterId,
    /// See [`Edit::away_in`].
    pub(crate) away_in: Option<ScopeTag>,
    /// Whom its stubs name.
    pub(crate) archiver: Option<Archiver>,
    standing: SmallVec<[&'a Cell; 8]>,
    ended: SmallVec<[&'a Cell; 4]>,
}

impl<'a> Editor<'a> {
    /// `seen` must have all that `author` has written to the row, if any cell is to be [assigned](Self::assign).
    pub(crate) fn new(seen: &'a Document, author: WriterId) -> Self {
        Self {
            seen,
            author,
            away_in: None,
            archiver: None,
            standing: seen.standing_edits(),
            ended: SmallVec::new(),
        }
    }

    /// Gives the new `cell` its edit, and takes in what that replaces.
    pub(crate) fn assign(
        &mut self,
        cell: &mut Cell,
        assignment: Assignment,
        used: &AtomicU32,
        is_same: IsSame<'_>,
    ) {
        let (shown, already_ended) = (self.seen.cell(cell.column), self.ended.len());
        for &old in &self.standing {
            if old.column != cell.column || !old.is_edit_with_value() {
                continue;
            }
            let is_replaced = match assignment {
                Assignment::Overwrite => true,
                Assignment::Tally => self.own_number(old).is_some(),
                Assignment::Change | Assignment::Together => {
                    shown.is_some_and(|shown| shown.compare_writes(old).is_eq())
                        || is_same(old, shown)
                        || is_same(old, Some(cell))
                }
                // To end another author's repeat would take a mark, which is no smaller.
                Assignment::Repeat => {
                    old.role() == Some(Role::Repeat)
                        && self.own_number(old).is_some()
                        && is_same(old, shown)
                }
            };
            if is_replaced {
                self.ended.push(old);
            }
        }
        let role = match assignment {
            Assignment::Change | Assignment::Together => Role::Change,
            Assignment::Tally => Role::Tally,
            Assignment::Repeat => Role::Repeat,
            Assignment::Overwrite => return,
        };

        // The new range reaches back to the author's last value that is to live on. That may be an archived one, of
        // which only a stub is left, or not even that.
        let dropped = self.seen.last_dropped_number();
        let (mut last_used, mut last_kept) = (dropped, dropped);
        for old in self.seen.all_cells_of(cell.column) {
            let Some(number) = self.own_number(old) else {
                continue;
            };
            last_used = last_used.max(number);
            let mut ended = self.ended[already_ended..].iter();
            if old.is_stub() || (old.is_edit_with_value() && !ended.any(|it| it.edit == old.edit)) {
                last_kept = last_kept.max(number);
            }
        }
        let mut cells = self.seen.cells().iter();
        if cells.any(|it| it.column == ColumnId::MARKS_DROPPED) {
            last_used = last_used.max(used.load(Ordering::Relaxed));
        }
        used.fetch_max(last_used.saturating_add(1), Ordering::Relaxed);
        // A tally includes all of its author's earlier ones, in whatever fragment they have stayed.
        if role == Role::Tally {
            last_kept = 0;
        }
        cell.edit = Some(Edit {
            author: self.author,
            first: last_kept.saturating_add(1),
            last: last_used.saturating_add(1),
            role,
            away_in: self.away_in,
        });
        self.ended
            .retain(|old| old.column != cell.column || !cell.ends(old));
    }

    /// Ends these of the row's edits.
    pub(crate) fn end(&mut self, edits: impl IntoIterator<Item = &'a Cell>) {
        self.ended.extend(edits);
    }

    /// For a delete, whose erasures end the winners.
    pub(crate) fn end_all_but_winners(&mut self) {
        for &cell in &self.standing {
            let winner = self.seen.cell(cell.column);
            if cell.is_edit_with_value() && winner.is_none_or(|it| it.edit != cell.edit) {
                self.ended.push(cell);
            }
        }
    }

    pub(crate) fn has_ended_any(&self) -> bool {
        !self.ended.is_empty()
    }

    /// Adds the marks to `cells`, made from `blank`. Each takes in its like next to it, so an author leaves few however
    /// often it has lost. A stub stands for one edit.
    pub(crate) fn write_marks(mut self, blank: &Cell, role: Role, cells: &mut Vec<Cell>) {
        let edit = |cell: &Cell| cell.edit.expect("only edits are ended");
        let series = |cell: &Cell| (cell.column, edit(cell).author);
        let is_mark = |cell: &&Cell| cell.role() == Some(role);
        self.ended.extend(self.standing.into_iter().filter(is_mark));
        self.ended
            .sort_unstable_by_key(|cell| (series(cell), edit(cell).last));
        let are_adjacent = |one: &&Cell, next: &&Cell| {
            role == Role::Mark
                && series(one) == series(next)
                && edit(next).first <= edit(one).last.saturating_add(1)
        };
        for run in self.ended.chunk_by(are_adjacent) {
            if run.iter().all(is_mark) {
                continue;
            }
            cells.push(Cell {
                column: run[0].column,
                value: match role {
                    Role::Archived => stub_value(run[0], self.archiver),
                    _ => CellValue::new(),
                },
                edit: Some(Edit {
                    last: edit(run[run.len() - 1]).last,
                    role,
                    away_in: None,
                    ..edit(run[0])
                }),
                ..blank.clone()
            });
        }
    }

    fn own_number(&self, cell: &Cell) -> Option<u32> {
        let Edit { author, last, .. } = cell.edit?;
        (author == self.author).then_some(last)
    }
}
