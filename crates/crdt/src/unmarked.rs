//! *Unmarked* updates: those of 0.3.0 and earlier. They have no [edit](crate::Edit), so any greater write would remove them unlisted.
//!
//! So a node gives each an edit as soon as it has it, and announces it again. From there on it is an update like any other.
//! That edit names the dot at which the update lay:
//!
//! ```text
//! author   that dot's writer, mixed with its scope
//! range    0..its position     No other edit begins at 0, and a lane's later update ends its earlier.
//! ```
//!
//! What an old write had replaced on purpose left no mark. But since no node drops such an update without a trace, one that has
//! had that dot and has no trace of it knows that it was replaced. That node writes the mark.

use crate::document::edit::{Edit, Role, ScopeTag};
use crate::document::{Cell, CellValue, Document};
use crate::ids::{ColumnId, RowId, ScopeId, WriterId};
use crate::stamp::{Dot, HybridTimestamp, Version};

impl Edit {
    /// Whether it was given to an unmarked update, or is the mark of such an edit.
    #[inline]
    pub fn was_given_later(self) -> bool {
        self.first == 0
    }
}

impl Cell {
    /// Whether it may be an unmarked update, with or without its edit, as far as can be told without its row.
    #[inline]
    pub fn may_be_old_update(&self) -> bool {
        match self.edit {
            Some(edit) => edit.was_given_later() && self.is_change(),
            // A default that was filled in has one of the least versions.
            None => !self.erased && self.column.is_user() && self.version > Version::YIELDING,
        }
    }
}

/// Turns a lane's writer into the author of the edits that are given there, and back.
fn mixed(writer: WriterId, scope: ScopeId) -> WriterId {
    WriterId(writer.0 ^ scope.0 ^ u64::from_be_bytes(*b"unmarked"))
}

/// `cell` with its edit, if it is an unmarked update. `parts` are all that is known of its row.
pub fn with_edit(row: RowId, parts: &[&Document], cell: &Cell) -> Option<Cell> {
    if cell.edit.is_some() || !cell.may_be_old_update() {
        return None;
    }
    let root = parts.iter().find_map(|it| it.cell(ColumnId::LOCATION))?;
    if is_inserted(cell, root) {
        return None;
    }
    let edit = Edit {
        author: mixed(cell.place.writer, cell.scope),
        first: 0,
        last: u32::try_from(cell.place.position).unwrap_or(u32::MAX),
        role: Role::Change,
        away_in: (!row.is_born_in(cell.scope)).then(|| ScopeTag::of(cell.scope)),
    };
    let marked = Cell {
        place: Dot::PENDING,
        edit: Some(edit),
        ..cell.clone()
    };
    (!parts.iter().any(|it| has_trace_of(it, &marked))).then_some(marked)
}

/// Whether `cell` came with the insert whose location is `root`. A copy or a conversion keeps its time.
fn is_inserted(cell: &Cell, root: &Cell) -> bool {
    let (time, inserted) = (cell.version.time, root.version.time);
    // A row that got a new id has older values. An update is older only if its clock was slow.
    let is_own_item = cell.place.writer == cell.version.author && cell.place != root.place;
    time.micros == inserted.micros || (time < inserted && !is_own_item)
}

/// Whether `row` keeps the update `marked` under some edit, or knows what became of it. Each copy of an update gets its own edit.
fn has_trace_of(row: &Document, marked: &Cell) -> bool {
    let is_trace = |cell: &Cell| {
        let is_same_write = marked.version.sources().any(|it| it == cell.version);
        (cell.is_edit_with_value() && is_same_write)
            || cell.compare_edits(marked).is_some_and(|it| it.is_ge())
    };
    let mut cells = row.proven_cells();
    cells.any(|cell| cell.column == marked.column && is_trace(cell))
}

/// Whether `marked` had left the `stored` row while it was unmarked. `has_had` tells the dots that this node's heads cover.
pub fn was_replaced<E>(
    stored: &Document,
    marked: &Cell,
    mut has_had: impl FnMut(ScopeId, Dot) -> Result<bool, E>,
) -> Result<bool, E> {
    let Some(edit) = marked.edit.filter(|it| it.was_given_later()) else {
        return Ok(false);
    };
    let shown = stored.cell(marked.column);
    let is_beaten = shown.is_some_and(|it| (it.version, it.erased) > (marked.version, false));
    // A mark would end the value in the archive too.
    if !is_beaten || has_trace_of(stored, marked) || stored.has_dropped_stubs() {
        return Ok(false);
    }
    for scope in stored.scopes() {
        let dot = Dot::new(mixed(edit.author, scope), edit.last.into());
        if has_had(scope, dot)? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The mark that ends `marked`, written at the time `micros`.
pub fn mark_of(marked: &Cell, micros: u64) -> Cell {
    Cell {
        version: Version {
            time: HybridTimestamp::at(micros),
            author: WriterId::MIN,
        },
        place: Dot::PENDING,
        value: CellValue::new(),
        seal: None,
        edit: marked.edit.map(|edit| Edit {
            role: Role::Mark,
            away_in: None,
            ..edit
        }),
        ..*marked
    }
}

/// Whether `marked` would bring back to the global scope a value that was [withdrawn](Cell::withdrawal) while it was unmarked.
pub fn was_withdrawn(stored: &Document, marked: &Cell) -> bool {
    let there = stored.cell_in(ScopeId::GLOBAL, marked.column);
    marked.scope == ScopeId::GLOBAL
        && there.is_some_and(|it| stored.is_withdrawal(it) && it.version == marked.version)
}
