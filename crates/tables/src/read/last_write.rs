//! `_written_at` and `_written_by`: the latest of the writes that a row shows.

use siding_members::Roster;
use siding_store::{Cell, ColumnId, Document, NodeId, RowId};
use siding_values::{Result, Value};

use super::snapshot::Snapshot;
use crate::errors::{from_members, from_store};
use crate::schema::catalog::Table;
use crate::schema::late_defaults::FILLED_AT;
use crate::time::timestamp;

/// Who last wrote a row.
pub struct LastWrite<'a> {
    snapshot: &'a Snapshot,
    /// `None` if the reading transaction has. It gets its time when it commits.
    stored: Option<(Document, Cell)>,
}

impl Snapshot {
    /// `None` if there is no such row. With `is_own`, the transaction has written it after this snapshot.
    pub fn last_write(
        &self,
        table: &Table,
        row: RowId,
        is_own: bool,
    ) -> Result<Option<LastWrite<'_>>> {
        let found = |stored| LastWrite {
            snapshot: self,
            stored,
        };
        if is_own || self.has_own_changes(table, row) {
            return Ok(Some(found(None)));
        }
        let document = self.stored.with_row(table.key(row), |it| it.document());
        let document = document.map_err(from_store)?.transpose();
        let Some(document) = document.map_err(from_store)? else {
            return Ok(None);
        };
        // A row that has been given a new id has its old writes, and a later location.
        let cells = table.layout.cells.iter();
        let cells = cells.flat_map(|(_, position)| table.columns[*position].value_cells());
        let cells = cells.filter_map(|column| document.cell(column));
        let latest = cells
            .filter(|cell| cell.version.time != FILLED_AT)
            .max_by_key(|cell| cell.version)
            .or(document.cell(ColumnId::LOCATION))
            .cloned();
        Ok(latest.map(|cell| found(Some((document, cell)))))
    }

    /// Whether the transaction has given the row values.
    pub fn has_own_changes(&self, table: &Table, row: RowId) -> bool {
        let write = self.own_write(table, row);
        write.is_some_and(|write| write.has_changes)
    }

    /// A node's name. It is looked up once in a transaction.
    pub(crate) fn name_of(&self, node: NodeId) -> Result<String> {
        let mut names = self.reader.names.lock();
        if let Some(name) = names.get(&node) {
            return Ok(name.clone());
        }
        let name = Roster::new(&self.stored).name(node).map_err(from_members)?;
        Ok(names.entry(node).or_insert(name).clone())
    }
}

impl LastWrite<'_> {
    /// timestamptz, or NULL if it has not been committed.
    pub fn time(&self) -> Value {
        let time = |(_, cell): &(_, Cell)| Value::TimestampTz(timestamp(cell.version.time.micros));
        self.stored.as_ref().map(time).into()
    }

    /// The name of its node.
    pub fn author(&self) -> Result<Option<String>> {
        let snapshot = self.snapshot;
        let node = match &self.stored {
            Some((row, cell)) if !row.is_local() => {
                snapshot.stored.written_by(row, cell).map_err(from_store)?
            }
            _ => (snapshot.reader.database.as_ref()).map(|it| it.store().node()),
        };
        node.map(|node| snapshot.name_of(node)).transpose()
    }
}
