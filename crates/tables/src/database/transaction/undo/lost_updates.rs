//! Listing again the lost updates that a row had when it was deleted.
//!
//! Each becomes what it was: an edit in the row that the row does not show. So every node that holds the row lists it, under
//! its own author and time.

use siding_store::{BlobRef, Cell, Document, Edit, HistoryEntry, Role, ScopeId, WriteSet};
use siding_values::Result;

use super::Undo;
use super::records::Restored;
use super::shortfalls::Shortfall;
use crate::derive::lost_updates::archive::Archived;
use crate::derive::lost_updates::index::Part;
use crate::derive::lost_updates::{Columns, EntryId, Kind};
use crate::errors::from_store;
use crate::schema::catalog::{Column, Table};

impl Undo<'_> {
    /// The cells that list, in the row which takes its row's place, the lost updates that `delete` has ended.
    pub(super) fn lost_updates_to_list(
        &mut self,
        table: &Table,
        delete: &HistoryEntry,
    ) -> Result<Vec<Cell>> {
        let mut edits = Vec::from_iter(delete.edits().filter(|it| !it.is_tally()));
        for archived in Archived::all(&self.by.latest().stored, Part::Row(delete.key)) {
            edits.extend(archived?.cells_of_deleted_row());
        }

        let catalog = self.by.catalog();
        let (columns, mut cells) = (Columns::new(&catalog, table.oid), Vec::new());
        for edit in edits {
            let has_had_it = |it: &&Column| {
                (it.storage.history.cells(it.oid)).any(|(cell, _)| cell == edit.column)
            };
            // The drop of a column ends its lost updates.
            let Some(column) = table.columns.iter().find(has_had_it) else {
                continue;
            };
            let is_rewritten = column.storage.cell != edit.column;
            let shown = delete.values.iter().find(|it| it.column == edit.column);
            let shown = shown.and_then(|it| it.old.as_deref());
            let shown = shown.or(column.storage.missing_cell().filter(|_| !is_rewritten));
            if shown.is_some_and(|it| columns.has_value(&edit, it)) || columns.is_quiet(&edit) {
                continue;
            }
            if BlobRef::decode(&edit.value).is_some_and(|it| !table.blobs().has(&it.id(delete.key)))
            {
                self.shortfalls.note(Shortfall::MissingBytes, delete.key);
                continue;
            }
            if is_rewritten {
                // A rewrite leaves an erasure where the value that won has been.
                cells.push(Cell {
                    edit: None,
                    ..edit.erasure(edit.scope, &[])
                });
            }
            let role = match EntryId::of(&edit).kind {
                Kind::Repeated => Role::LostRepeat,
                _ => Role::LostChange,
            };
            cells.push(Cell {
                edit: edit.edit.map(|it| Edit {
                    role,
                    away_in: None,
                    ..it
                }),
                ..edit
            });
        }
        Ok(cells)
    }
}

/// Adds a restored row's lost updates to the commit that inserts it in `scope`.
pub(super) fn write(mut row: Restored, scope: ScopeId, draft: &mut WriteSet) -> Result<()> {
    for cell in &mut row.lost {
        cell.scope = scope;
        if let Some(reference) = BlobRef::decode(&cell.value) {
            (draft.copy_blob(reference.id(row.old), row.new)).map_err(from_store)?;
        }
    }
    (draft.adopt(row.new, Document::from_cells(row.lost))).map_err(from_store)
}
