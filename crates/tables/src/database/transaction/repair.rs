//! `siding.dismiss`: letting go of a conflict that ordinary SQL cannot reach.
//!
//! What is listed is a function of the documents, so dismissing is a write like any other. It erases the late cells
//! that it saw, replicates, and leaves a still later write to be listed again.

use siding_store::{ColumnId, Document, Location, RowId, RowKey, WriteSet, has_epitaph};
use siding_values::{Result, Value, cell};

use super::Transaction;
use super::commit::erase;
use crate::conflicts::removals::{self, shelf::Shelf};
use crate::conflicts::{self, DISMISSED_RELEASES};
use crate::derive::flaws::{self, Flaw};
use crate::derive::lost_updates::Columns;
use crate::errors::from_store;
use crate::schema::catalog::Table;
use crate::schema::choices::Choice;
use crate::schema::conversions::converted_cell;
use crate::schema::layout::{LazyRow, RowBuffers};

/// The writes that dismiss one row's entries.
#[derive(Clone)]
pub(super) struct Dismissal {
    pub key: RowKey,
    pub seen: Document,
    remedy: Remedy,
}

#[derive(Clone)]
enum Remedy {
    /// For a row that is deleted, or whose table is dropped. These cells keep their values.
    Delete(Vec<ColumnId>),
    /// For a row that lives on.
    Accept {
        /// The cells that no column reads any more, which are erased.
        retired: Vec<ColumnId>,
        /// The other late cells, with what they read as now. That is NULL if they do not fit.
        rewritten: Vec<(ColumnId, Vec<u8>)>,
    },
    /// For `incomplete` entries, whose rows stay as they are. These keys record that they were dismissed.
    Record(Vec<RowKey>),
    /// For a `removed` entry, whose rows go as far as this snapshot has them.
    Discard(Shelf, siding_store::Snapshot),
}

impl Transaction {
    /// `siding.dismiss`. False if the row has no entry that can be dismissed.
    pub fn dismiss(&self, row: RowId) -> Result<bool> {
        // It may have been dismissed already, by a commit that a strict node's peers lack.
        self.note_attempt(siding_store::Attempt::Rows);
        let has_dismissed_other = self.accept_parents(row)?
            | self.accept_heir(row)?
            | self.dismiss_updates_if(row, |entry| entry.needs_review)?;
        // What has arrived since the transaction's one snapshot has been shown to nobody.
        let shown = self.pinned().unwrap_or_else(|| self.latest());
        let catalog = shown.catalog();
        let key = conflicts::flawed_rows_with_id(&shown.stored, row)
            .next()
            .transpose()?
            .unwrap_or(RowKey::new(DISMISSED_RELEASES, row));
        let seen = shown.stored.document(key).map_err(from_store)?;
        let remedy = match catalog.table(key.table.0) {
            _ if key.table == DISMISSED_RELEASES
                && let Some(shelf) = Shelf::of_entry(row)
                && (removals::listed(&shown.stored)?.iter()).any(|it| it.id == row) =>
            {
                Some(Remedy::Discard(shelf, shown.stored.clone()))
            }
            _ if key.table == DISMISSED_RELEASES => {
                let mut rowless = conflicts::incomplete(&shown.stored)?;
                rowless.extend(conflicts::dropped_definitions(&shown.stored)?);
                rowless.extend(conflicts::repeated_undos(&shown.stored)?);
                rowless.extend(removals::entries(&shown.stored)?);
                rowless.extend(conflicts::overruled_scopes(&shown.stored)?);
                let unsalvaged = conflicts::salvage_losses(&shown.stored)?;
                let mut records = Vec::new();
                if rowless.iter().any(|entry| entry.row_id == row)
                    || unsalvaged.iter().any(|(id, _)| *id == row)
                {
                    records.push(key);
                }
                for (entry, record) in conflicts::late_deletes::entries(&shown)? {
                    if entry.row_id == row {
                        records.push(record);
                    }
                }
                for (blob, record) in conflicts::lost_values(&shown.stored)? {
                    if blob.row.row == row {
                        records.push(record);
                    }
                }
                (!records.is_empty()).then_some(Remedy::Record(records))
            }
            Some(table) if seen.is_visible() && table.admits(row) => acceptance(table, row, &seen)?,
            _ if may_only_be_lost(&shown.stored, key, &seen)? => None,
            table => Some(Remedy::Delete(
                table.map(|table| table.key_cells()).unwrap_or_default(),
            )),
        };
        let Some(remedy) = remedy else {
            return Ok(has_dismissed_other);
        };
        self.allow_dismissal(key)?;
        // Its lost updates have entries of their own, which a delete of all that was seen would end.
        let seen = Columns::new(catalog, key.table.0).without_lost(seen);
        let tick = self.connection.0.take_tick(0);
        self.state
            .lock()
            .dismissed
            .push((tick, Dismissal { key, seen, remedy }));
        Ok(true)
    }

    /// Dismisses those late updates of a deleted row that are in `seen`.
    pub(super) fn dismiss_part(&self, table: &Table, key: RowKey, seen: Document) {
        let (tick, remedy) = (
            self.connection.0.take_tick(0),
            Remedy::Delete(table.key_cells()),
        );
        self.state
            .lock()
            .dismissed
            .push((tick, Dismissal { key, seen, remedy }));
    }
}

/// Whether nothing but the lack of its root says that a row is deleted, while a salvage's loss is listed that may explain that.
/// A dismissal is a real delete, and would end the row when a peer brings it back.
fn may_only_be_lost(stored: &siding_store::Snapshot, key: RowKey, row: &Document) -> Result<bool> {
    if !row.is_deleted() || row.cell(ColumnId::DELETED).is_some() || has_epitaph(row) {
        return Ok(false);
    }
    let losses = conflicts::salvage_losses(stored)?;
    Ok((losses.iter()).any(|(_, loss)| loss.table.is_none_or(|table| table == key.table)))
}

/// `None` if the row has no `schema` entry.
fn acceptance(table: &Table, id: RowId, seen: &Document) -> Result<Option<Remedy>> {
    let mut buffers = RowBuffers::default();
    let mut row = LazyRow::new(table, id, seen, &mut buffers);
    let mut retired = Vec::new();
    let mut rewritten = Vec::new();
    let is_missed_attachment = |cell: ColumnId| {
        let mut missed = table
            .columns
            .iter()
            .filter_map(|it| it.missed_attachment(seen));
        missed.any(|it| it.column == cell)
    };
    for flaw in flaws::in_row(&mut row) {
        match flaw {
            // Its entry goes once the column has been overwritten and the row is dismissed again.
            Flaw::Retired(cell) if is_missed_attachment(cell) => {}
            Flaw::Retired(cell) | Flaw::OutdatedMark(cell) => retired.push(cell),
            Flaw::Overruled(position) => retired.push(Choice::of(&table.columns, position).chosen),
            Flaw::UnreadAdditions(position) => {
                rewritten.extend(table.columns[position].outdated_totals(seen))
            }
            Flaw::Disputed(witness) => retired.extend(witness.0),
            Flaw::Unfit(position) | Flaw::BehindFence(position) => {
                let column = &table.columns[position];
                // Accepting NULL would destroy a sound attachment. Its entry goes when the index or
                // the check is dropped, or the value is overwritten.
                let stored = seen.value(column.storage.cell).unwrap_or_default();
                if column.is_contested_attachment(stored) {
                    continue;
                }
                let mut bytes = Vec::new();
                match column.as_sum() {
                    Some(sum) => bytes.extend(sum.base_again(seen)),
                    None => column.encode(&row.with(&[position])[position], &mut bytes),
                }
                rewritten.push((column.storage.cell, bytes));
            }
            Flaw::Null(_)
            | Flaw::Check(_)
            | Flaw::Generation(_)
            | Flaw::Index(_)
            | Flaw::Overflow(_)
            | Flaw::Unsent => {}
        }
    }
    if let Some(error) = row.failure.take() {
        return Err(error);
    }
    let has_entry = !retired.is_empty() || !rewritten.is_empty();
    Ok(has_entry.then_some(Remedy::Accept { retired, rewritten }))
}

impl Dismissal {
    pub fn write(&self, draft: &mut WriteSet) -> siding_store::Result<()> {
        let Self { key, seen, remedy } = self;
        match remedy {
            Remedy::Delete(keep) => draft.delete(*key, seen, keep),
            Remedy::Accept { retired, rewritten } => {
                erase(draft, *key, seen, retired)?;
                let cells = rewritten.iter().filter_map(|(cell, value)| {
                    converted_cell(seen, *cell, (seen.scope()?, *cell), value)
                });
                draft.adopt(*key, Document::from_cells(cells.collect()))
            }
            Remedy::Record(records) => records.iter().try_for_each(|it| record(*it, draft)),
            Remedy::Discard(shelf, seen) => {
                shelf.clear(seen, draft)?;
                removals::escrow::discard(*shelf, seen, draft)?;
                record(*key, draft)
            }
        }
    }
}

fn record(dismissal: RowKey, draft: &mut WriteSet) -> siding_store::Result<()> {
    let values = [(ColumnId::FIRST_USER, cell::to_vec(&Value::Bool(true)))];
    draft.update(dismissal, Document::EMPTY, Location::GLOBAL, values)
}
