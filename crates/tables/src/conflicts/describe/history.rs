//! Making the rows of `siding.history` from the store's entries.
//!
//! A value has the name and the type that its column has now, or had when it was dropped, so that SQL can put it back.

use foldhash::HashMap;
use siding_members::Roster;
use siding_store::{
    ColumnId, HistoryEntry, HistorySearch, HistoryValue, NodeId, Operation, RowId, RowKey, TableId,
    Version,
};
use siding_values::{Json, Result, Value};

use super::{Describer, to_json};
use crate::errors::{from_members, from_store};
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Column, Oid};
use crate::time::timestamp;

/// One row of `siding.history`.
pub struct HistoryRow {
    pub transaction: Version,
    /// timestamptz.
    pub applied_at: Value,
    /// timestamptz.
    pub written_at: Value,
    pub written_by: String,
    pub table: Oid,
    pub table_name: Option<String>,
    pub row_id: RowId,
    pub operation: &'static str,
    /// jsonb, or NULL for an insert.
    pub old_data: Value,
    /// jsonb, or NULL for a delete.
    pub new_data: Value,
    pub has_won: bool,
}

/// Reads the history in bounded memory, however long it is.
pub struct HistoryRows {
    snapshot: Snapshot,
    entries: siding_store::History,
    wants_data: bool,
    /// `None` for the cells that are no column's values, such as the marks that migrations leave.
    columns: HashMap<(TableId, ColumnId), Option<Column>>,
    authors: HashMap<NodeId, String>,
}

impl Snapshot {
    /// The rows of `siding.history`. Unless the caller `wants_data`, both of those columns are NULL.
    pub fn history(&self, search: HistorySearch, wants_data: bool) -> Result<HistoryRows> {
        Ok(HistoryRows {
            snapshot: self.clone(),
            entries: self.stored.history(search).map_err(from_store)?,
            wants_data,
            columns: HashMap::default(),
            authors: HashMap::default(),
        })
    }
}

impl HistoryRows {
    /// The next row, in the order of applying.
    pub fn advance(&mut self) -> Result<Option<HistoryRow>> {
        while let Some((mut entry, applied_at)) = self.entries.advance().map_err(from_store)? {
            self.snapshot.reader.interrupt.check()?;
            let table = entry.key.table;
            entry.values.retain(|value| {
                let column = self.columns.entry((table, value.column));
                let find = || {
                    let describer = Describer::new(&self.snapshot);
                    describer.column_today(table, value.column)
                };
                column.or_insert_with(find).is_some()
            });
            let is_changed = |value: &HistoryValue| value.old != value.new;
            if entry.operation != Operation::Update || entry.values.iter().any(is_changed) {
                return self.row(&entry, applied_at).map(Some);
            }
        }
        Ok(None)
    }

    fn row(&mut self, entry: &HistoryEntry, applied_at: u64) -> Result<HistoryRow> {
        if !self.authors.contains_key(&entry.author) {
            let name = Roster::new(&self.snapshot.stored).name(entry.author);
            self.authors
                .insert(entry.author, name.map_err(from_members)?);
        }
        let describer = Describer::new(&self.snapshot);
        let (mut old_data, mut new_data) = (Value::Null, Value::Null);
        if self.wants_data && entry.operation != Operation::Insert {
            let old = entry.values.iter().map(|it| (it.column, it.old.as_deref()));
            old_data = self.data(&describer, entry.key, old.collect());
        }
        if self.wants_data && entry.operation != Operation::Delete {
            let written = entry.values.iter().filter(|it| it.new.is_some());
            let new = written.map(|it| (it.column, it.new.as_deref()));
            new_data = self.data(&describer, entry.key, new.collect());
        }
        Ok(HistoryRow {
            transaction: entry.transaction,
            applied_at: Value::TimestampTz(timestamp(applied_at)),
            written_at: Value::TimestampTz(timestamp(entry.transaction.time.micros)),
            written_by: self.authors[&entry.author].clone(),
            table: entry.key.table.0,
            table_name: describer.table_name(entry.key.table.0),
            row_id: entry.key.row,
            operation: match entry.operation {
                Operation::Insert => "insert",
                Operation::Update => "update",
                Operation::Delete => "delete",
            },
            old_data,
            new_data,
            has_won: entry.has_won,
        })
    }

    /// Some of a row's cells as `jsonb`. One that the row did not have stands for its column's default.
    fn data(
        &self,
        describer: &Describer,
        key: RowKey,
        mut cells: Vec<(ColumnId, Option<&[u8]>)>,
    ) -> Value {
        let column_of = |cell: ColumnId| {
            let column = self.columns[&(key.table, cell)].as_ref();
            column.expect("the other cells have been left out")
        };
        // Where names clash the last keeps its own, and that should be the one which the table has.
        let table = describer.catalog.table(key.table.0);
        cells.sort_by_cached_key(|(cell, _)| {
            let column = column_of(*cell);
            let is_live = table.is_some_and(|it| it.position_of(column.oid).is_some());
            (is_live, column.number, column.storage.cell == *cell)
        });

        let (mut fields, mut stored) = (Vec::new(), Vec::new());
        for (cell, bytes) in cells {
            let column = column_of(cell);
            let read = |bytes| describer.read_as(column, key, cell, bytes);
            match bytes {
                Some(bytes) => stored.push((cell, (column.name.clone(), read(bytes)))),
                None => {
                    let default = column.storage.missing_cell().map_or(Json::Null, read);
                    fields.push((column.name.clone(), default));
                }
            }
        }
        fields.extend(describer.with_distinct_names(key.table.0, stored));
        let (names, values): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
        Json::object(names.iter().map(String::as_str).zip(values)).into()
    }
}

impl Describer<'_> {
    /// The column whose values `cell` has, as queries read it or last did.
    fn column_today(&self, table: TableId, cell: ColumnId) -> Option<Column> {
        let stored = self.column_ever(table.0, cell)?;
        let table = self.catalog.table(table.0);
        let live = table.and_then(|it| it.columns.iter().find(|it| it.oid == stored.oid));
        Some(live.cloned().unwrap_or_else(|| Column {
            data_type: self.catalog.current(&stored.data_type),
            ..stored.clone()
        }))
    }

    /// One of a column's cells as the column reads it, or else as it was written.
    fn read_as(&self, column: &Column, key: RowKey, cell: ColumnId, bytes: &[u8]) -> Json {
        if column.storage.cell == cell
            && let Ok(bytes) = self.with_bytes(key, bytes)
            && let Ok(value) = column.try_read(&bytes)
        {
            return to_json(&value, &column.data_type);
        }
        self.as_written(key, cell, bytes).1
    }
}
