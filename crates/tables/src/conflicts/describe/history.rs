//! Making the rows of `siding.history` from the store's entries.
//!
//! A value has the name and the type that its column has now, or had when it was dropped, so that SQL can put it back.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use siding_store::{
    ColumnId, HistoryEntry, HistorySearch, HistoryValue, HybridTimestamp, Operation, RowId, RowKey,
    ScopeId, TableId, Version, WriterId,
};
use siding_values::{Json, Result, Value};

use super::{Describer, to_json};
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Column, Oid};
use crate::time::timestamp;

/// One row of `siding.history`.
pub struct HistoryRow {
    /// `None` for what a peer's DDL has erased or converted.
    pub transaction_id: Option<String>,
    /// timestamptz.
    pub applied_at: Value,
    /// timestamptz, or NULL if there is no id.
    pub written_at: Value,
    pub written_by: Option<String>,
    pub table: Oid,
    pub table_name: Option<String>,
    /// Whether not every node had the row, whatever the rule of its table is now.
    pub was_private: bool,
    pub row_id: RowId,
    pub operation: &'static str,
    /// jsonb, or NULL for an insert.
    pub old_data: Value,
    /// jsonb, or NULL for a delete.
    pub new_data: Value,
    pub has_won: bool,
}

/// How users name a transaction.
pub(crate) fn transaction_id(Version { time, author }: Version) -> String {
    format!("{:x}-{:016x}", time.micros, author.0)
}

/// The transaction that an id names, if it is well formed.
pub fn parse_transaction_id(id: &str) -> Option<Version> {
    let (micros, author) = id.split_once('-')?;
    let micros = u64::from_str_radix(micros, 16).ok().filter(|it| *it != 0)?;
    Some(Version {
        time: HybridTimestamp::at(micros),
        author: WriterId(u64::from_str_radix(author, 16).ok()?),
    })
}

/// Reads the history in bounded memory, however long it is.
pub struct HistoryRows {
    snapshot: Snapshot,
    entries: siding_store::History,
    wants_data: bool,
    /// `None` for the cells that are no column's values, such as the marks that migrations leave.
    columns: HashMap<(TableId, ColumnId), Option<Column>>,
    authors: HashMap<WriterId, Option<String>>,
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
        while let Some((mut entry, applied)) = self.entries.advance().map_err(from_store)? {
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
            let has_change = entry.values.iter().any(is_changed);
            let operation = match entry.operation {
                Operation::Insert => "insert",
                Operation::Delete | Operation::RepeatedDelete => "delete",
                Operation::Dismissal if has_change => "delete",
                Operation::Update | Operation::LostUpdate if has_change => "update",
                // It has brought back the value that this node had, from one that never came.
                Operation::Update if entry.is_partial => "update",
                _ => continue,
            };
            return self.row(&entry, operation, applied.at).map(Some);
        }
        Ok(None)
    }

    fn row(
        &mut self,
        entry: &HistoryEntry,
        operation: &'static str,
        applied_at: u64,
    ) -> Result<HistoryRow> {
        let (describer, writer) = (Describer::new(&self.snapshot), entry.transaction.author);
        if let Entry::Vacant(name) = self.authors.entry(writer) {
            name.insert(describer.name_of_writer(writer, entry.scopes.1)?);
        }
        // It may have written only in scopes that this node lacks.
        if let Some(name @ None) = self.authors.get_mut(&writer) {
            let row = self
                .snapshot
                .stored
                .document(entry.key)
                .map_err(from_store)?;
            let author = siding_store::listed_author(&row, entry.transaction);
            *name = describer.name(author.map(|it| it.node))?;
        }
        let has_won =
            ![Operation::LostUpdate, Operation::RepeatedDelete].contains(&entry.operation);
        let (mut old_data, mut new_data) = (Value::Null, Value::Null);
        if self.wants_data && operation != "insert" {
            // Otherwise a missing value is unknown, and not the column's default.
            let knows_old = has_won && !(entry.is_partial && operation == "update");
            let old = entry
                .values
                .iter()
                .filter(|it| knows_old || it.old.is_some() || it.was_inserted);
            let old = old.map(|it| (it.column, it.old.as_deref()));
            old_data = self.data(&describer, entry.key, old.collect());
        }
        if self.wants_data && operation != "delete" {
            let is_written = |value: &&HistoryValue| value.new.is_some() || operation == "insert";
            let new = entry.values.iter().filter(is_written);
            let new = new.map(|it| (it.column, it.new.as_deref()));
            new_data = self.data(&describer, entry.key, new.collect());
        }
        let transaction = entry.transaction_id();
        let time = |micros| Value::TimestampTz(timestamp(micros));
        Ok(HistoryRow {
            transaction_id: transaction.map(transaction_id),
            applied_at: time(applied_at),
            written_at: transaction.map(|it| time(it.time.micros)).into(),
            written_by: self.authors[&writer].clone(),
            table: entry.key.table.0,
            table_name: describer.catalog.listed_name(entry.key.table.0),
            was_private: entry.scopes != (ScopeId::GLOBAL, ScopeId::GLOBAL),
            row_id: entry.key.row,
            operation,
            old_data,
            new_data,
            has_won,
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
    pub(super) fn column_today(&self, table: TableId, cell: ColumnId) -> Option<Column> {
        let stored =
            (self.column_ever(table.0, cell)).or_else(|| self.sum_with_tallies(table.0, cell))?;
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
