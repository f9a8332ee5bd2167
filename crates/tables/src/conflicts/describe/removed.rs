//! Making the rows of `siding.removed` from the shelves of `removed` entries.

use siding_store::{BlobId, RowId, ScopeId};
use siding_values::{Context, Json, Result, Value};

use super::{Describer, to_whole_json};
use crate::conflicts::removals::shelf::{KeptOrigin, KeptRow, Shelf};
use crate::conflicts::removals::{self, Listed};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;
use crate::schema::large::read_stored;
use crate::time::timestamp;

/// One row of `siding.removed`.
pub struct RemovedRow {
    /// The `row_id` of its entry in `siding.conflicts`.
    pub entry: RowId,
    pub table: Oid,
    pub table_name: String,
    pub column_name: Option<String>,
    /// Whether not every node had the row.
    pub was_private: bool,
    pub row_id: RowId,
    /// jsonb.
    pub row_data: Value,
    pub written_by: Option<String>,
    /// timestamptz.
    pub written_at: Value,
    pub has_won: bool,
}

/// Which of them a query is after.
pub struct RemovedQuery {
    pub entry: Option<RowId>,
    pub row: Option<RowId>,
    /// If not, `row_data` is NULL.
    pub wants_data: bool,
}

impl Snapshot {
    /// `siding.removed`. It is read in bounded memory.
    pub fn removed_rows(
        &self,
        query: RemovedQuery,
    ) -> Result<impl Iterator<Item = Result<RemovedRow>> + use<>> {
        let mut shelves = self.shelves()?;
        shelves.retain(|(entry, _)| query.entry.is_none_or(|it| it == entry.id));
        let snapshot = self.clone();
        Ok(shelves.into_iter().flat_map(move |(entry, shelf)| {
            let snapshot = snapshot.clone();
            shelf.rows(&snapshot.stored, query.row).map(move |row| {
                snapshot.check_interrupt()?;
                Describer::new(&snapshot).removed_row(&entry, &row?, query.wants_data)
            })
        }))
    }

    /// The bytes with this hash that a `removed` entry keeps of a row, with its table and whether it was private.
    pub fn read_removed_blob(
        &self,
        row: RowId,
        hash: &[u8; 32],
        context: &dyn Context,
    ) -> Result<Option<(Vec<u8>, Oid, bool)>> {
        let blobs = self.stored.blob_store();
        for (_, shelf) in self.shelves()? {
            for kept in shelf.rows(&self.stored, Some(row)) {
                let kept = kept?;
                let mut references = kept.values().filter_map(|cell| cell.blob(kept.key()));
                let Some((mut id, is_attachment)) = references.find(|(id, _)| id.hash == *hash)
                else {
                    continue;
                };
                // A keeper may have yet to give the file its new name.
                let KeptOrigin { row, scope, .. } = kept.origin;
                if !blobs.has(&id) && blobs.has(&BlobId { row, ..id }) {
                    id.row = row;
                }
                let bytes = read_stored(blobs, id, is_attachment, context)?;
                return Ok(Some((bytes, row.table.0, scope != ScopeId::GLOBAL)));
            }
        }
        Ok(None)
    }

    /// Those of the entries that the transaction has not dismissed.
    fn shelves(&self) -> Result<Vec<(Listed, Shelf)>> {
        let mut entries = removals::listed(&self.stored)?;
        entries.retain(|entry| !self.dismissed.contains(&entry.id));
        let with_shelf = |entry: Listed| Shelf::of_entry(entry.id).map(|shelf| (entry, shelf));
        Ok(entries.into_iter().filter_map(with_shelf).collect())
    }
}

impl Describer<'_> {
    fn removed_row(&self, entry: &Listed, row: &KeptRow, wants_data: bool) -> Result<RemovedRow> {
        let origin = &row.origin;
        Ok(RemovedRow {
            entry: entry.id,
            table: origin.row.table.0,
            table_name: entry.removal.table.clone(),
            column_name: entry.removal.column.clone(),
            was_private: origin.scope != ScopeId::GLOBAL,
            row_id: origin.row.row,
            row_data: wants_data.then(|| self.kept_values(row)).into(),
            written_by: self.name(origin.author)?,
            written_at: match origin.micros {
                0 => Value::Null,
                micros => Value::TimestampTz(timestamp(micros)),
            },
            has_won: origin.has_won,
        })
    }

    /// Each value has the name and the type that its column has, or had when it was dropped, as in the history.
    fn kept_values(&self, row: &KeptRow) -> Json {
        let origin = row.origin.row;
        let mut values = Vec::new();
        for cell in row.values() {
            let Some(column) = self.column_today(origin.table, cell.column) else {
                continue;
            };
            let value = match self.with_bytes(row.key(), &cell.value) {
                Ok(bytes) => {
                    let is_read = column.storage.cell == cell.column
                        && (row.origin.has_won || !column.loses_part(&bytes));
                    match column.try_read(&bytes) {
                        Ok(value) if is_read => to_whole_json(&value, &column.data_type),
                        _ => self.as_written(origin, cell.column, &bytes).1,
                    }
                }
                Err(outline) => outline,
            };
            values.push((cell.column, (column.name, value)));
        }
        let fields = self.with_distinct_names(origin.table.0, values);
        let (names, values): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
        Json::object(names.iter().map(String::as_str).zip(values))
    }
}
