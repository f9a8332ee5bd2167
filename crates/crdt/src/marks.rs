//! Dropping old marks, so that a row does not grow with every run of every node that has ever updated it.
//!
//! A mark is needed until every node has heard of it. A fragment's [`ColumnId::MARKS_DROPPED`] cell says that those up to
//! its time have had long enough, and every node that has the cell drops them. So fingerprints still agree.
//!
//! A node that was away for longer gets the cell without the marks, and keeps values that were replaced. Its fingerprints
//! then differ, and repair brings those values to a node that has had them before. That node [erases](erasures_of_replaced)
//! them. Until then the first node lists too much, and never too little. If it moves the row first, those values are new in
//! the row's next scope, so a full depot [judges them](erasures_of_moved) by the scope where they were written.
//!
//! That does not serve a value that has been archived, since no row has it. So a mark that the dropper may not have had
//! is [written anew](renewed_marks), if it may end such a value.
//!
//! ```text
//! | the greatest number that an edit of the row has had: 4 | [the sum of the digests of all stubs that were dropped: 8] |
//! ```
//!
//! The number keeps a new edit from ending those whose stubs were dropped. It misses edits that the dropper has not had, so
//! an author must itself see to it that it uses no number twice.
//!
//! A depot that has missed the end of a value may archive it, and cannot know. So a stub says where its value was, and
//! any node that has had that dot and has no trace of it answers that the stub is [stale](stale_stubs). Both name the
//! [`Archiver`], since the value may have been archived rightly by another.
//!
//! ```text
//! a stub:   | the tag of the value's scope: 2 | its dot's writer, xor its author: varint | its position: varint | [archiver: 8] |
//! if stale: | archiver: 8 | the time from which archivers are refuted with it: 8 |
//! ```

use serde::{Deserialize, Serialize};

use crate::bytes::{Reader, put_varint};
use crate::document::edit::{Edit, Role, ScopeTag};
use crate::document::{Cell, CellValue, Document, find};
use crate::ids::{ColumnId, RowId, ScopeId, WriterId, digest};
use crate::stamp::{Dot, HybridTimestamp, Version};

impl Document {
    /// The time up to which the fragment in `scope` has no marks.
    fn marks_dropped_until(&self, scope: ScopeId) -> Option<HybridTimestamp> {
        find(self.fragment(scope), ColumnId::MARKS_DROPPED).map(|cell| cell.version.time)
    }

    /// Whether any fragment has dropped a stub.
    pub fn has_dropped_stubs(&self) -> bool {
        self.fragments()
            .any(|it| self.dropped_stubs(it[0].scope) != 0)
    }

    /// The sum of the digests of the stubs that `scope` has dropped.
    fn dropped_stubs(&self, scope: ScopeId) -> u64 {
        let cell = find(self.fragment(scope), ColumnId::MARKS_DROPPED);
        let sum = cell.and_then(|cell| cell.value.get(4..)?.first_chunk());
        sum.map_or(0, |bytes| u64::from_be_bytes(*bytes))
    }

    /// What that sum becomes if the marks up to `until` are dropped.
    fn stubs_until(&self, scope: ScopeId, until: HybridTimestamp) -> u64 {
        let mut sum = self.dropped_stubs(scope);
        for cell in self.rivals_in(scope).iter().filter(|it| it.is_stub()) {
            if let Some(edit) = cell.edit.filter(|_| cell.version.time <= until) {
                let mut name = cell.column.0.to_be_bytes().to_vec();
                edit.encode(WriterId::MIN, &mut name);
                sum = sum.wrapping_add(u64::from_be_bytes(digest("stub", &[&name])));
            }
        }
        sum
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
    let time = HybridTimestamp::at(micros.max(1));
    let mut value = CellValue::from_slice(&last.to_be_bytes());
    match row.stubs_until(scope, time) {
        0 => {}
        sum => value.extend(sum.to_be_bytes()),
    }
    Cell {
        scope,
        column: ColumnId::MARKS_DROPPED,
        version: Version {
            time,
            author: WriterId::MIN,
        },
        place: Dot::PENDING,
        erased: false,
        value,
        seal: None,
        edit: None,
    }
}

/// Later forms of the marks that joining `change` to `stored` would drop, although they may end an archived value and the
/// dropper may never have had them. `is_new` tells the cells that are past this node's heads.
///
/// Only a node that the drop did not wait for has such a mark: a revoked one, or one from an old backup.
pub fn renewed_marks<E>(
    stored: &Document,
    change: &Document,
    mut is_new: impl FnMut(&Cell) -> Result<bool, E>,
) -> Result<Vec<Cell>, E> {
    let is_final = |cell: &&Cell| cell.role() == Some(Role::Mark);
    let ends_stub_in = |row: &Document, mark: &Cell| {
        let mut stubs = row.rivals().iter().filter(|it| it.is_stub());
        stubs.any(|stub| stub.column == mark.column && mark.ends(stub))
    };
    let mut unheard = Vec::new();
    // This node has the dropper's snapshot, so the dropper lacked whatever is news here.
    for mark in change.rivals().iter().filter(is_final) {
        if stored.drops_mark(mark.scope, mark)
            && (stored.has_dropped_stubs() || ends_stub_in(stored, mark))
            && is_new(mark)?
        {
            unheard.push(mark);
        }
    }
    // A node that has ended an archived value lacks its stub, and every node that was waited for has had them all.
    for dropping in change
        .cells()
        .iter()
        .filter(|it| it.column == ColumnId::MARKS_DROPPED)
    {
        let (scope, until) = (dropping.scope, dropping.version.time);
        let lacks_stubs = stored.stubs_until(scope, until) != change.dropped_stubs(scope);
        for mark in stored.rivals_in(scope).iter().filter(is_final) {
            if change.drops_mark(scope, mark) && (lacks_stubs || ends_stub_in(change, mark)) {
                unheard.push(mark);
            }
        }
    }
    let renew = |mark| renewed(mark, stored, change);
    Ok(unheard.into_iter().map(renew).collect())
}

/// Later forms of the marks that joining `change` to `stored` would drop, although they alone end a value in another fragment.
/// A scope that the row has left keeps its values for good, and would bring them back. The dropper renews those that it has.
pub fn marks_of_values_left_behind(stored: &Document, change: &Document) -> Vec<Cell> {
    let has_dropped = |row: &Document| row.cell(ColumnId::MARKS_DROPPED).is_some();
    let has_moved = stored.has_fragments() || change.has_moved();
    if !has_moved || !(has_dropped(stored) || has_dropped(change)) {
        return Vec::new();
    }
    let cells_of = |column| {
        stored
            .proven_cells_of(column)
            .chain(change.proven_cells_of(column))
    };
    let is_dropped =
        |cell: &Cell| stored.drops_mark(cell.scope, cell) || change.drops_mark(cell.scope, cell);
    let kept = |column| cells_of(column).filter(|it| !is_dropped(it));
    let ends = |cell: &Cell, value: &Cell| cell.compare_edits(value).is_some_and(|it| it.is_gt());
    let is_needed = |mark: &&Cell| {
        let mut values = kept(mark.column).filter(|it| it.is_edit_with_value());
        values.any(|value| {
            value.scope != mark.scope
                && ends(mark, value)
                && !kept(mark.column).any(|it| ends(it, value))
        })
    };
    let cells = stored.proven_cells().chain(change.proven_cells());
    let marks = cells.filter(|it| it.role() == Some(Role::Mark) && is_dropped(it));
    let needed = marks.filter(is_needed);
    needed.map(|mark| renewed(mark, stored, change)).collect()
}

/// Later forms of the marks of `stored` that `change` would drop, if they `are_needed`. That is asked of each scope that
/// drops any, with the time up to which it does.
pub fn marks_to_keep<E>(
    stored: &Document,
    change: &Document,
    mut are_needed: impl FnMut((ScopeId, u64)) -> Result<bool, E>,
) -> Result<Vec<Cell>, E> {
    let mut kept = Vec::new();
    for mark in stored.rivals() {
        if mark.role() == Some(Role::Mark)
            && let Some(until) = change.marks_dropped_until(mark.scope)
            && mark.version.time <= until
            && are_needed((mark.scope, until.micros))?
        {
            kept.push(renewed(mark, stored, change));
        }
    }
    Ok(kept)
}

/// A form of `mark` that is too late for either document to drop.
fn renewed(mark: &Cell, stored: &Document, change: &Document) -> Cell {
    let cells = stored.cells().iter().chain(change.cells());
    let latest = cells.map(|it| it.version.time.peak()).fold(0, u64::max);
    Cell {
        version: Version {
            time: HybridTimestamp::at(latest.saturating_add(1)),
            author: WriterId::MIN,
        },
        place: Dot::PENDING,
        ..mark.clone()
    }
}

/// Names a run of a depot by a time, in microseconds, before which it wrote no stub.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Archiver(pub u64);

/// What a stub says of its value. The archive stores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    ArchivedBy(Archiver),
    /// A node had forgotten the value, and not by losing a stub of `archiver` or of one that is later than `after`.
    Stale {
        archiver: Archiver,
        after: u64,
    },
}

impl Testimony {
    /// `None` unless `cell` is a stub that names its archiver.
    pub fn of(cell: &Cell) -> Option<Self> {
        let mut reader = Reader(&cell.value);
        match cell.role()? {
            Role::Archived => Some(Self::ArchivedBy(Stub::read(cell)?.archiver)),
            Role::Stale => Some(Self::Stale {
                archiver: Archiver(reader.u64()?),
                after: reader.u64()?,
            }),
            _ => None,
        }
    }

    /// Whether it shows that the value had left its row without the doing of `other`.
    pub fn refutes(self, other: Archiver) -> bool {
        matches!(self, Self::Stale { archiver, after } if other == archiver || other.0 > after)
    }
}

/// The value of the stub of `edit`. One that only renews another has no `archiver`.
pub fn stub_value(edit: &Cell, archiver: Option<Archiver>) -> CellValue {
    let author = edit.edit.expect("only edits are archived").author;
    let mut bytes = ScopeTag::of(edit.scope).0.get().to_be_bytes().to_vec();
    put_varint(&mut bytes, edit.place.writer.0 ^ author.0);
    put_varint(&mut bytes, edit.place.position);
    if let Some(Archiver(micros)) = archiver {
        bytes.extend(micros.to_be_bytes());
    }
    CellValue::from_slice(&bytes)
}

/// What [`stub_value`] has written.
struct Stub {
    /// That of the value, unless that was in another scope.
    dot: Option<Dot>,
    archiver: Archiver,
}

impl Stub {
    fn read(stub: &Cell) -> Option<Self> {
        let author = stub.edit.filter(|it| it.role == Role::Archived)?.author;
        let (tag, rest) = stub.value.split_first_chunk()?;
        let mut reader = Reader(rest);
        let writer = WriterId(reader.varint()? ^ author.0);
        let dot = Dot::new(writer, reader.varint()?);
        Some(Self {
            dot: (u16::from_be_bytes(*tag) == ScopeTag::of(stub.scope).0.get()).then_some(dot),
            archiver: Archiver(reader.u64()?),
        })
    }
}

/// The [stale](Role::Stale) forms of the new stubs in `change` whose edits this node has had, and has since forgotten:
/// the mark or stub that replaced each has been dropped, or its row has been collected. `has_had` tells the dots that this
/// node's heads cover.
pub fn stale_stubs<E>(
    stored: &Document,
    change: &Document,
    mut has_had: impl FnMut(ScopeId, Dot) -> Result<bool, E>,
) -> Result<Vec<Cell>, E> {
    let mut stale = Vec::new();
    for stub in change.rivals() {
        let Some(Stub {
            dot: Some(dot),
            archiver,
        }) = Stub::read(stub)
        else {
            continue;
        };
        let scope = stub.scope;
        // Nothing says how late the stubs of a collected row were.
        let forgotten_until = match stored.cell_in(scope, ColumnId::LOCATION) {
            Some(_) => stored.marks_dropped_until(scope).map(|it| it.peak()),
            None => Some(u64::MAX),
        };
        if let Some(after) = forgotten_until
            && !has_trace_of(stored, stub)
            && has_had(scope, dot)?
            && !has_had(scope, stub.place)?
        {
            let role = Role::Stale;
            stale.push(Cell {
                value: CellValue::from_slice(
                    [archiver.0, after].map(u64::to_be_bytes).as_flattened(),
                ),
                edit: stub.edit.map(|edit| Edit { role, ..edit }),
                ..renewed(stub, stored, change)
            });
        }
    }
    Ok(stale)
}

/// Whether `row` has the edit that `stub` stands for, or knows what became of it. The erasure by which repair takes a
/// forgotten value from a peer is no such knowledge.
fn has_trace_of(row: &Document, stub: &Cell) -> bool {
    let may_be_repairs = |cell: &Cell| {
        let delete = row.cell_in(cell.scope, ColumnId::DELETED);
        let is_its_conversion =
            |it: &Cell| it.version.sources().skip(1).any(|it| it == cell.version);
        cell.erased
            && !cell.is_mark()
            && !row.is_withdrawal(cell)
            && delete.is_none_or(|it| it.place != cell.place)
            && !row
                .proven_cells()
                .any(|it| it.is_edit_with_value() && is_its_conversion(it))
    };
    row.all_cells_of(stub.column)
        .any(|cell| cell.compare_edits(stub).is_some() && !may_be_repairs(cell))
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
        // No mark ends a tally of a living column, so one that is missing has been lost.
        if stored.marks_dropped_until(cell.scope).is_some()
            && (!cell.is_tally() || stored.cell(cell.column).is_some_and(|it| it.erased))
            && has_had(cell)?
            && is_beaten(cell, stored.cell_in(cell.scope, cell.column))
            && stored.lacks(cell)
        {
            erasures.push(cell.erasure(cell.scope, &[]));
        }
    }
    Ok(erasures)
}

/// The same for the edits that a move has copied, which have new dots. `has_had_in` tells whether this node's heads cover
/// a write in a scope. It must hold every scope, so that a move's copy never comes without what it was made from.
pub fn erasures_of_moved<E>(
    row: RowId,
    (stored, change): (&Document, &Document),
    mut has_had_in: impl FnMut(ScopeId, Version) -> Result<bool, E>,
) -> Result<Vec<Cell>, E> {
    let came_with_move = |cell: &Cell| {
        let mut beside = change.cells_at(cell.scope, cell.place);
        cell.place != Dot::PENDING && beside.any(|it| it.column.is_location())
    };
    let mut erasures = Vec::new();
    let scopes = stored.fragments().map(|cells| cells[0].scope);
    for origin in scopes.filter(|it| stored.marks_dropped_until(*it).is_some()) {
        for copy in change.proven_cells().filter(|it| it.is_edit_with_value()) {
            // One that has come in any other way may be a late write, which is arriving for the first time.
            let is_mere_copy = |it: &Cell| {
                let may_be_original = it.was_edited_in(row, it.scope);
                !it.is_form_of(copy) || (came_with_move(it) && !may_be_original)
            };
            if copy.was_edited_in(row, origin)
                && !copy.is_tally()
                && is_beaten(copy, stored.cell(copy.column))
                && !stored
                    .all_cells_of(copy.column)
                    .any(|it| it.is_form_of(copy))
                && !stored.has_ended(copy)
                && change.all_cells_of(copy.column).all(is_mere_copy)
                && has_had_in(origin, copy.version)?
            {
                erasures.push(copy.erasure(copy.scope, &[]));
            }
        }
    }
    Ok(erasures)
}
