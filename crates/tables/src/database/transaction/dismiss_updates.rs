//! Ending lost updates: by `siding.dismiss_update`, and where a write must do more than the store does by itself.
//!
//! The store ends the values in a row when that is updated or deleted. It knows nothing of the archive, or of dropped columns.

use std::collections::BTreeMap;

use siding_store::{Cell, ColumnId, Document, Edit, Role, RowId, RowKey, ScopeSet, WriteSet};
use siding_values::Result;

use super::Transaction;
use super::commit::{Sweep, SweepKind};
use super::rescoping::ClosedRows;
use crate::conflicts::lost_updates::Entry;
use crate::derive::catalog_of;
use crate::derive::lost_updates::archive::{self, Archived};
use crate::derive::lost_updates::index::{self, Part, Pointer};
use crate::derive::lost_updates::{Columns, EntryId};
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::read::writes::Tick;
use crate::schema::catalog::Catalog;
use crate::time::timestamp;

impl Transaction {
    /// `siding.dismiss_update`. `written_at` is a timestamptz. False if there is no such entry.
    pub fn dismiss_update(&self, row: RowId, written_at: Option<i64>) -> Result<bool> {
        // It may have been dismissed already, by a commit that a strict node's peers lack.
        self.note_attempt(siding_store::Attempt::Rows);
        self.dismiss_updates_if(row, |entry| {
            written_at.is_none_or(|it| it == timestamp(entry.id.micros))
        })
    }

    pub(super) fn dismiss_updates_if(
        &self,
        row: RowId,
        is_meant: impl Fn(&Entry) -> bool,
    ) -> Result<bool> {
        // What has arrived since the transaction's one snapshot has been shown to nobody.
        let snapshot = self.pinned().unwrap_or_else(|| self.latest());
        let Some((key, mut entries)) = snapshot.lost_updates_of(row)? else {
            return Ok(false);
        };
        entries.retain(is_meant);
        if entries.is_empty() {
            return Ok(false);
        }
        self.allow_dismissal(key)?;
        let tick = self.connection.0.take_tick(0);
        let mut dismissed = self.reader.dismissed_updates.lock();
        let ended = entries.iter().map(|entry| ((key, entry.id), tick));
        dismissed.entries.extend(ended);

        let table = snapshot.catalog().table(key.table.0);
        for (_, sum) in table.iter().flat_map(|table| table.sums()) {
            let row = snapshot.stored.document(key).map_err(from_store)?;
            if let Some(unseen) = sum.unseen_additions(&row).filter(|_| row.is_visible())
                && entries.iter().any(|it| it.id == EntryId::of(&unseen))
            {
                (dismissed.additions).push((tick, key, sum.dismissal(&row, &unseen)));
            }
        }
        Ok(true)
    }

    /// Ends the entries in rows that the transaction has dismissed.
    pub(super) fn end_dismissed_updates(
        &self,
        latest: &Snapshot,
        closed_rows: ClosedRows,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let dismissed = self.reader.dismissed_updates.lock();
        for (_, key, cell) in &dismissed.additions {
            let row = latest.stored.document(*key).map_err(from_store)?;
            let table = latest.catalog().table(key.table.0);
            let is_kept = table.map(|it| latest.version(it, key.row)).transpose()?;
            if let Some(scope) = row.scope().filter(|_| is_kept.flatten().is_some()) {
                let cell = Cell {
                    scope,
                    ..cell.clone()
                };
                let written = draft.adopt(*key, Document::from_cells(vec![cell]));
                written.map_err(from_store)?;
            }
        }
        let dismissed = &dismissed.entries;
        for key in rows_of(dismissed) {
            let document = latest.stored.document(key).map_err(from_store)?;
            if document.is_visible() {
                closed_rows.allow_write(key, &document)?;
            }
            let columns = Columns::new(latest.catalog(), key.table.0);
            let is_ended = |cell: &Cell| {
                dismissed.contains_key(&(key, EntryId::of(cell)))
                    && columns.differs(cell, &document)
            };
            // A row that has left this node's scopes meanwhile cannot be written.
            if document.is_here() {
                draft
                    .end_edits(key, &document, is_ended)
                    .map_err(from_store)?;
            }
        }
        Ok(())
    }

    /// What ends the archived entries that the transaction has dismissed, given their values, or deleted.
    ///
    /// It is committed just after the transaction. As a part of it, it would make the rows depend on the depots' scope,
    /// which no tablet could give back to a restored depot.
    pub(super) fn draft_end_of_archived_updates(
        &self,
        catalog: &Catalog,
    ) -> Result<Option<WriteSet>> {
        let latest = self.latest();
        let stored = &latest.stored;
        if *stored.holdings() != ScopeSet::Everything || stored.row_count(archive::TABLE) == 0 {
            return Ok(None);
        }
        let mut draft = self.database().store().draft(stored);
        draft.skip_gate();
        let now = (self.database().store().options().clock)();
        let dismissed = &self.reader.dismissed_updates.lock().entries;
        for key in rows_of(dismissed) {
            for archived in Archived::all(stored, Part::Row(key)) {
                archived?.end(
                    |it| dismissed.contains_key(&(key, EntryId::of(it))),
                    &mut draft,
                )?;
            }
        }
        for (oid, log) in latest.writes.iter() {
            let (columns, log) = (Columns::new(catalog, *oid), log.lock());
            let writes = log.rows(None, latest.tick);
            for write in writes.filter(|write| !write.is_of_new_row()) {
                let version = write.version()?;
                let is_ended = |lost: &Cell| {
                    let given = version.change(lost.column);
                    given.is_some_and(|bytes| columns.has_value(lost, bytes))
                };
                for archived in Archived::all(stored, Part::Row(log.table.key(write.row))) {
                    if write.deleted {
                        archived?.note_delete_of_row(now, &mut draft)?;
                    } else {
                        archived?.end(is_ended, &mut draft)?;
                    }
                }
            }
        }
        for (_, sweep) in &self.state.lock().sweeps {
            let dropped = sweep.cells();
            let is_ended = |lost: &Cell| match sweep.kind {
                SweepKind::Delete => true,
                SweepKind::EraseDropped(_) => dropped.contains(&lost.column),
                SweepKind::EraseConverted(_) => false,
            };
            for archived in Archived::all(stored, Part::Table(sweep.table.oid)) {
                if sweep.kind == SweepKind::Delete && catalog.table(sweep.table.oid).is_some() {
                    archived?.note_delete_of_row(now, &mut draft)?;
                } else {
                    archived?.end(is_ended, &mut draft)?;
                }
            }
        }
        Ok(Some(draft))
    }
}

fn rows_of(dismissed: &BTreeMap<(RowKey, EntryId), Tick>) -> Vec<RowKey> {
    let mut rows = Vec::from_iter(dismissed.keys().map(|(row, _)| *row));
    rows.dedup();
    rows
}

impl Sweep {
    /// Sees to the unshown values in the `cells` that this sweep erases from a row.
    ///
    /// A drop ends them all. A rewrite leaves those that are lost, and must settle which those are while it can compare.
    pub(super) fn end_edits(
        &self,
        (key, document): (RowKey, &Document),
        cells: &[ColumnId],
        draft: &mut WriteSet,
    ) -> siding_store::Result<()> {
        let columns = Columns::new(catalog_of(&self.seen), self.table.oid);
        let is_rewrite = matches!(self.kind, SweepKind::EraseConverted(_));
        let stays = |edit: &Cell| is_rewrite && columns.differs(edit, document);
        let mut lost_repeats = Vec::new();
        for cell in document.unshown_edits() {
            if cells.contains(&cell.column) && cell.role() == Some(Role::Repeat) && stays(cell) {
                let role = Role::LostRepeat;
                lost_repeats.push(Cell {
                    scope: document.scope().unwrap_or(cell.scope),
                    edit: cell.edit.map(|edit| Edit { role, ..edit }),
                    ..cell.clone()
                });
            }
        }
        if !lost_repeats.is_empty() {
            draft.adopt(key, Document::from_cells(lost_repeats))?;
        }
        draft.end_edits(key, document, |it| cells.contains(&it.column) && !stays(it))
    }

    /// For the drop of a column or a table: ends what is listed there for rows that were deleted before.
    pub(super) fn end_edits_of_deleted_rows(&self, draft: &mut WriteSet) -> Result<()> {
        let cells = self.cells();
        let is_ended = |it: &Cell| self.kind == SweepKind::Delete || cells.contains(&it.column);
        for found in index::read(&self.seen, Part::Table(self.table.oid)) {
            if let (key, Pointer::InRow(_)) = found? {
                let document = self.seen.document(key).map_err(from_store)?;
                if document.is_deleted() {
                    draft
                        .end_edits(key, &document, is_ended)
                        .map_err(from_store)?;
                }
            }
        }
        Ok(())
    }
}
