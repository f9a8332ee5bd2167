//! The cell in which a child names the row that it was written under. `database/transaction/twins.rs` says when it gets one.
//!
//! ```text
//! | the parent's row id: 16 | a hash of the child's key, so that a later key is not taken for it: 4 |
//! | if a scope rule through the key would choose another row than that: its id: 16 |
//! ```

use siding_store::{Cell, ColumnId, Document, RowId};
use siding_values::Result;
use siding_values::cell::hash_of_key;
use smallvec::SmallVec;

use super::catalog::identity::{WITNESS_CELLS, hash_within};
use super::catalog::{Catalog, ForeignKey, ReferentialAction, ScopeRule, Table};
use super::conversions::converted_cell;
use super::keys::{Link, Reference};
use super::layout::{CellSource, LazyRow};

/// The length of a note without what its commit may append.
pub(crate) const NOTE_LEN: usize = 16 + 4;

/// Stands in a note for the parent, if several rows may be that. It tells a tablet that it may see only one of them.
pub(crate) const IN_DOUBT: RowId = RowId(0);

/// Stands there if no row had the key yet, as under a deferred constraint.
pub(crate) const YET_TO_COME: RowId = RowId(1);

impl ForeignKey {
    pub(crate) fn has_action(&self) -> bool {
        let acts = |action| {
            !matches!(
                action,
                ReferentialAction::NoAction | ReferentialAction::Restrict
            )
        };
        acts(self.on_delete) || acts(self.on_update)
    }
}

impl Link<'_> {
    /// Whether a tablet may hold a child without its parent, and so cannot follow the actions by keys alone.
    pub(crate) fn needs_notes(&self) -> bool {
        self.key.has_action() && !self.decides_scope() && self.parent.scope != ScopeRule::Global
    }

    /// Whether it has an action, and a `USING` that `earlier` lacks may have given its children other parents.
    pub(crate) fn is_converted_since(&self, earlier: &Catalog) -> bool {
        let is_converted = |table: &Table, key: &[usize]| {
            key.iter().map(|it| &table.columns[*it]).any(|column| {
                let old = earlier
                    .table(table.oid)
                    .and_then(|it| Some(&it.columns[it.position_of(column.oid)?]));
                old.is_some_and(|it| {
                    it.storage
                        .history
                        .formulas()
                        .ne(column.storage.history.formulas())
                })
            })
        };
        self.key.has_action()
            && !self.decides_scope()
            && (is_converted(self.child, &self.key.columns)
                || is_converted(self.parent, &self.key.parent_columns))
    }

    /// Whether the child has a key, and should name its parent but does not. The key is left in `key`.
    pub(crate) fn lacks_note(&self, child: &mut LazyRow, key: &mut Vec<u8>) -> bool {
        self.needs_notes() && self.lacks_note_in(self.parent_cell(), child, key)
    }

    /// The same for a link that needs notes, given its [`Self::parent_cell`].
    pub(crate) fn lacks_note_in(
        &self,
        cell: ColumnId,
        child: &mut LazyRow,
        key: &mut Vec<u8>,
    ) -> bool {
        matches!(
            self.read_note(cell, child.document),
            Ok(None | Some(IN_DOUBT | YET_TO_COME))
        ) && self.parent_key(child.with(&self.key.columns), key) == Reference::Key
    }

    /// The child's cell that names its parent.
    pub(crate) fn parent_cell(&self) -> ColumnId {
        let content = ("parent", self.child_key().acknowledgement_cell().0);
        ColumnId(hash_within(
            &content,
            WITNESS_CELLS.start,
            WITNESS_CELLS.end,
        ))
    }

    fn hash_of_key(&self, child: &impl CellSource) -> Result<[u8; 4]> {
        let mut cells = SmallVec::<[_; 2]>::new();
        for position in &self.key.columns {
            let cell = child.cell_value(self.child.columns[*position].storage.cell)?;
            cells.push(cell.unwrap_or_default());
        }
        let cells = SmallVec::<[&[u8]; 2]>::from_iter(cells.iter().map(|it| &it[..]));
        Ok(hash_of_key(&cells))
    }

    /// What [`Self::parent_cell`] holds to name `parent`.
    pub(crate) fn note_of(&self, child: &impl CellSource, parent: RowId) -> Result<Vec<u8>> {
        Ok([&parent.0.to_be_bytes()[..], &self.hash_of_key(child)?].concat())
    }

    /// The change that has a stored child name `parent`. It is nobody's write: it loses to any other,
    /// and counts as erased, so that it keeps no row from being collected that is deleted meanwhile.
    pub(crate) fn late_note(&self, child: &Document, parent: RowId) -> Result<Document> {
        let (column, note) = (self.parent_cell(), self.note_of(child, parent)?);
        let mut cells = Vec::new();
        if let Some(scope) = child.scope()
            && let Some(cell) = converted_cell(child, column, (scope, column), &note)
        {
            cells.push(Cell {
                erased: true,
                ..cell
            });
        }
        Ok(Document::from_cells(cells))
    }

    /// The row that the child's cell names, unless its key has changed since.
    pub(crate) fn noted_parent(&self, child: &impl CellSource) -> Result<Option<RowId>> {
        let note = self.note_in(child)?;
        Ok(note.filter(|row| ![IN_DOUBT, YET_TO_COME].contains(row)))
    }

    /// The row that the writer of the child's key named with it. It does so if it knows of no scope rule through the key.
    pub(crate) fn parent_named_with_key(&self, child: &Document) -> Result<Option<RowId>> {
        let Some(note) = child.cell(self.parent_cell()).filter(|it| !it.erased) else {
            return Ok(None);
        };
        let columns = self.key.columns.iter().map(|it| &self.child.columns[*it]);
        let mut key_cells = columns.filter_map(|it| child.cell(it.storage.cell));
        if !key_cells.any(|it| it.version.transaction() == note.version.transaction()) {
            return Ok(None);
        }
        match note.value.get(NOTE_LEN..).and_then(<[u8]>::first_chunk) {
            Some(chosen) => Ok(self
                .note_in(child)?
                .and(Some(RowId(u128::from_be_bytes(*chosen))))),
            None => self.noted_parent(child),
        }
    }

    /// The same as [`Self::noted_parent`], or [`IN_DOUBT`] or [`YET_TO_COME`].
    pub(crate) fn note_in(&self, child: &impl CellSource) -> Result<Option<RowId>> {
        self.read_note(self.parent_cell(), child)
    }

    fn read_note(&self, cell: ColumnId, child: &impl CellSource) -> Result<Option<RowId>> {
        let bytes = child.cell_value(cell)?.unwrap_or_default();
        match bytes.split_first_chunk() {
            Some((row, rest)) if rest.starts_with(&self.hash_of_key(child)?) => {
                Ok(Some(RowId(u128::from_be_bytes(*row))))
            }
            _ => Ok(None),
        }
    }
}
