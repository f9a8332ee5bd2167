//! A document's *rivals*: the [edits](crate::Edit) and marks that nothing has ended, and that are not their columns' winners.
//!
//! A fragment is the product of two joins. One keeps the greatest write of each column, whatever marks say. The other
//! keeps every edit that no cell ends. So no mark, right or wrong, can change what a query shows.
//!
//! Rivals are stored, hashed and sent as any cells are. They count where their fragment's winners do.

use std::borrow::Borrow;
use std::ops::Range;

use smallvec::SmallVec;

use crate::document::edit::{Edit, Role};
use crate::document::seen::SeenWrites;
use crate::document::{Cell, CellValue, Document, Item, by_scope, cells_in, find};
use crate::ids::{ColumnId, ScopeId, WriterId};
use crate::stamp::Version;

/// To insert so many cells into a list one by one is no slower than to copy the list.
const FEW_CELLS: usize = if cfg!(test) { 1 } else { 8 };

/// The edits that can end each other: those of one author in one column of one fragment.
type Series = (ScopeId, ColumnId, WriterId);

#[inline]
fn series(cell: &Cell) -> Series {
    let author = cell.edit.map_or(WriterId::MIN, |edit| edit.author);
    (cell.scope, cell.column, author)
}

/// Rivals are in this order. No range of a series contains another, so their first numbers ascend too.
#[inline]
pub(crate) fn order(cell: &Cell) -> (Series, u32) {
    (series(cell), cell.edit.map_or(0, |edit| edit.last))
}

/// Adds `cell` to the ordered `rivals`, unless it is no edit or one of them ends it. Tells whether it did.
#[inline]
pub(crate) fn join(rivals: &mut Vec<Cell>, cell: Cell) -> bool {
    join_by(rivals, cell, series)
}

/// Has `join` add each of `cells` to the ordered `rivals`, and tells whether it did for any. It is shown only the rivals up to
/// the cell's own column. So if the cells are in order too, each goes in near the end, and few others have to be moved.
#[inline]
pub(crate) fn join_each(
    rivals: &mut Vec<Cell>,
    cells: Vec<Cell>,
    mut join: impl FnMut(&mut Vec<Cell>, Cell) -> bool,
) -> bool {
    let mut has_changed = false;
    if cells.len().min(rivals.len()) <= FEW_CELLS {
        for cell in cells {
            has_changed |= join(rivals, cell);
        }
        return has_changed;
    }
    let room = Vec::with_capacity(rivals.len() + cells.len());
    let mut later = std::mem::replace(rivals, room).into_iter().peekable();
    for cell in cells {
        while let Some(rival) = later.next_if(|it| it.slot() <= cell.slot()) {
            rivals.push(rival);
        }
        has_changed |= join(rivals, cell);
    }
    rivals.extend(later);
    has_changed
}

/// Removes those of the ordered `rivals` that `winner` ends.
pub(crate) fn remove_ended(rivals: &mut Vec<Cell>, winner: &Cell) {
    if let Some(ended) = ended_by(rivals, winner, series) {
        rivals.drain(ended);
    }
}

#[inline]
fn join_by<T: Borrow<Cell>>(edits: &mut Vec<T>, cell: T, series: impl Fn(&Cell) -> Series) -> bool {
    match ended_by(edits, cell.borrow(), series) {
        None => return false,
        Some(ended) if ended.is_empty() => edits.insert(ended.start, cell),
        Some(ended) => _ = edits.splice(ended, [cell]),
    }
    true
}

/// Those of the ordered `edits` that `cell` ends, which is also where it belongs. `None` if it is no edit, or is ended itself.
fn ended_by<T: Borrow<Cell>>(
    edits: &[T],
    cell: &Cell,
    series: impl Fn(&Cell) -> Series,
) -> Option<Range<usize>> {
    let own = (series(cell), cell.edit?.last);
    let at = edits.partition_point(|it| (series(it.borrow()), order(it.borrow()).1) < own);
    let mut ended = at..at;
    if let Some(next) = edits.get(at).map(T::borrow)
        && series(next) == own.0
    {
        if next.ends(cell) {
            return None;
        }
        ended.end += usize::from(cell.ends(next));
    }
    let earlier = edits[..at].iter().rev().map(T::borrow);
    ended.start -= earlier
        .take_while(|it| series(it) == own.0 && cell.ends(it))
        .count();
    Some(ended)
}

/// The part of the ordered `rivals` that is in one column of one fragment.
fn in_slot(rivals: &[Cell], slot: (ScopeId, ColumnId)) -> &[Cell] {
    let rest = &rivals[rivals.partition_point(|it| it.slot() < slot)..];
    &rest[..rest.partition_point(|it| it.slot() == slot)]
}

impl Document {
    /// Those of the [proven cells](Self::proven_cells) that are in `column`, in the same order.
    pub fn proven_cells_of(&self, column: ColumnId) -> impl Iterator<Item = &Cell> + Clone {
        let winners = by_scope(&self.cells).filter_map(move |it| find(it, column));
        let fragments = by_scope(&self.rivals);
        let proven = fragments.filter(|it| cells_in(&self.unproven, it[0].scope).is_empty());
        winners.chain(proven.flat_map(move |it| in_slot(it, (it[0].scope, column))))
    }

    /// The same for [all cells](Self::all_cells).
    pub fn all_cells_of(&self, column: ColumnId) -> impl Iterator<Item = &Cell> + Clone {
        let fragments = by_scope(&self.cells).chain(by_scope(&self.unproven));
        let winners = fragments.filter_map(move |it| find(it, column));
        winners.chain(by_scope(&self.rivals).flat_map(move |it| in_slot(it, (it[0].scope, column))))
    }

    /// The edits and marks of all proven fragments that no cell of any of them ends, each once.
    pub fn standing_edits(&self) -> SmallVec<[&Cell; 8]> {
        let winners = self.cells().iter().filter(|cell| cell.edit.is_some());
        let mut standing = SmallVec::new();
        if self.has_fragments() {
            let rivals = self.fragments().flat_map(|it| self.rivals_in(it[0].scope));
            let mut joined = Vec::new();
            for cell in rivals.chain(winners) {
                if self.counts_in_other_fragments(cell) {
                    join_by(&mut joined, cell, |it| {
                        (ScopeId::GLOBAL, it.column, series(it).2)
                    });
                }
            }
            standing.extend(joined);
        } else if let Some(first) = self.cells().first() {
            let rivals = self.rivals_in(first.scope);
            standing.extend(winners.filter(|cell| ended_by(rivals, cell, series).is_some()));
            standing.extend(rivals);
        }
        standing
    }

    /// The latest [tally](Role::Tally) of each author in `column`.
    pub fn tallies(&self, column: ColumnId) -> SmallVec<[&Cell; 8]> {
        if self.cell(column).is_none() {
            return SmallVec::new();
        }
        let mut edits = self.standing_edits();
        edits.retain(|cell| cell.column == column && cell.is_tally() && !cell.erased);
        edits
    }

    /// The values that somebody gave the row, that it does not show, and that nobody has replaced or dismissed. Each is
    /// *lost* unless its column shows an equal one, which is for the layer above to judge.
    pub fn unshown_edits(&self) -> SmallVec<[&Cell; 8]> {
        if !self.has_rivals() && !self.has_fragments() {
            return SmallVec::new();
        }
        let (mut edits, is_deleted) = (self.standing_edits(), self.is_deleted());
        edits.retain(|cell| {
            let is_shown = || {
                let shown = self.cell(cell.column);
                cell.may_win() && shown.is_some_and(|shown| shown.version == cell.version)
            };
            // A deleted row shows nothing that a repeat could differ from.
            let went_with_row =
                || is_deleted && (!cell.is_change() || self.was_seen_by_delete(cell));
            cell.is_edit_with_value() && !is_shown() && !went_with_row()
        });
        edits
    }

    /// The edits and marks of other fragments that the one in `home` lacks, but for the row's winners.
    pub fn rivals_missing_from(&self, home: ScopeId) -> SmallVec<[&Cell; 8]> {
        let mut edits = self.standing_edits();
        edits.retain(|cell| {
            let is_winner = self
                .cell(cell.column)
                .is_some_and(|it| it.compare_writes(cell).is_eq());
            cell.scope != home
                && !is_winner
                && !self.drops_mark(home, cell)
                && self.is_news_in(home, cell)
        });
        edits
    }

    /// Whether the fragment in `scope`, proven or not, would gain a write by `cell`.
    #[inline]
    pub fn is_news_in(&self, scope: ScopeId, cell: &Cell) -> bool {
        let winner = find(self.fragment(scope), cell.column);
        let stands_for_it = |known: &Cell| known.compare_edits(cell).is_some_and(|it| it.is_ge());
        let rivals = in_slot(&self.rivals, (scope, cell.column));
        let mut known = rivals.iter().chain(winner);
        (cell.may_win() && winner.is_none_or(|winner| cell.compare_writes(winner).is_gt()))
            || (cell.edit.is_some() && !known.any(stands_for_it))
    }

    /// Marks that end all that this row has ended in the columns which `item` writes, at that item's place. A cell of the row
    /// ends each of them or is the same, so they leave no trace where the row is as it is here.
    pub fn marks_for(&self, item: &Item) -> Vec<Cell> {
        let mut marks = Vec::new();
        for cell in self.all_cells_in(item.scope) {
            let Some(mut edit) = cell.edit else {
                continue;
            };
            // A tally must go on counting until the one that includes it has come.
            let is_rival = |it: &Cell| it.column == cell.column && !it.is_tally();
            if cell.place == item.place || !item.cells.iter().any(is_rival) {
                continue;
            }
            // Any other edit has ended its author's earlier ones, and lives on itself.
            if edit.role != Role::Mark {
                edit.last = edit.last.saturating_sub(1);
            }
            if edit.first <= edit.last {
                marks.push(Cell {
                    place: item.place,
                    erased: false,
                    value: CellValue::new(),
                    seal: None,
                    edit: Some(Edit {
                        role: Role::Mark,
                        away_in: None,
                        ..edit
                    }),
                    ..*cell
                });
            }
        }
        marks
    }

    /// The values of `old`, an earlier state of this row, that have since been ended as [archived](Role::Archived).
    #[inline]
    pub fn edits_archived_since<'a>(&self, old: &'a Self) -> Vec<&'a Cell> {
        let is_archived = |cell: &&Cell| cell.is_stub();
        let [ours, theirs] = [self, old].map(|row| row.rivals().iter().filter(is_archived));
        if ours.map(order).eq(theirs.map(order)) {
            return Vec::new();
        }
        let has_been_archived = |cell: &&Cell| {
            let at = self.rivals().partition_point(|it| order(it) < order(cell));
            let mark = self.rivals().get(at).filter(is_archived);
            mark.is_some_and(|mark| series(mark) == series(cell) && mark.ends(cell))
        };
        let values = old.proven_cells().filter(|cell| cell.is_edit_with_value());
        values.filter(has_been_archived).collect()
    }

    /// The stubs that `old`, an earlier state of this row, lacks.
    #[inline]
    pub fn stubs_since<'a>(&'a self, old: &Self) -> impl Iterator<Item = &'a Cell> {
        let stubs = self.rivals().iter().filter(|cell| cell.is_stub());
        stubs.filter(|stub| {
            let at = old.rivals().partition_point(|it| order(it) < order(stub));
            old.rivals().get(at) != Some(stub)
        })
    }

    /// Whether the last form of `edit` in any fragment is a [stub](Role::Archived).
    pub fn has_stub_of(&self, edit: &Cell) -> bool {
        self.stubs_of(edit).next().is_some() && !self.has_ended_archived(edit)
    }

    fn stubs_of(&self, edit: &Cell) -> impl Iterator<Item = &Cell> {
        self.proven_cells_of(edit.column)
            .filter(|it| it.role() == Some(Role::Archived) && it.is_form_of(edit))
    }

    /// Whether somebody has ended the `archived` edit before hearing that it had left this row.
    pub fn has_ended_archived(&self, archived: &Cell) -> bool {
        let Some(edit) = archived.edit else {
            return false;
        };
        let ends = |it: Edit| it.contains(edit) && (it.role == Role::Mark || !edit.contains(it));
        let mut cells = self.proven_cells_of(archived.column);
        let mut edits = cells.clone().filter_map(|it| it.edit);
        // A delete erases the value that it shows, and that erasure gives way to the stub.
        let seen = SeenWrites::of(self.value(ColumnId::DELETED).unwrap_or_default());
        let was_seen = |cell: &Cell| seen.contains(cell);
        let is_a_clients = |delete: &Cell| delete.version > Version::YIELDING;
        // Once the stub has been dropped, the erasure stays.
        let is_erased_by_delete = |cell: &Cell| {
            let delete = self.cell_in(cell.scope, ColumnId::DELETED);
            cell.erased
                && cell.edit.is_some_and(|it| it.contains(edit))
                && delete.is_some_and(|it| it.place == cell.place)
        };
        edits.any(ends)
            || (self.cell(ColumnId::DELETED).is_some_and(is_a_clients)
                && was_seen(archived)
                && match self.stubs_of(archived).next() {
                    Some(_) => self.stubs_of(archived).any(|stub| !was_seen(stub)),
                    None => cells.any(is_erased_by_delete),
                })
    }

    /// Whether some change that lost its column still has its value. That keeps a deleted row from being collected.
    #[inline]
    pub fn has_beaten_changes(&self) -> bool {
        self.unshown_edits().iter().any(|cell| cell.is_change())
    }

    /// Whether a cell of any proven fragment ends `edit`, other than a copy of it.
    #[inline]
    pub fn has_ended(&self, edit: &Cell) -> bool {
        self.proven_cells_of(edit.column).any(|cell| {
            cell.compare_edits(edit).is_some_and(|it| it.is_gt())
                && self.counts_in_other_fragments(cell)
        })
    }
}
