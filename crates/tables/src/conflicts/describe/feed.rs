//! Making the rows of `siding.changes`: the history says which rows have changed, and the snapshot what they are now.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{ChangedRows, FeedPosition, RowId, RowKey, TableId};
use siding_values::{Error, Result, Value, error};

use super::{Describer, Subject};
use crate::errors::from_store;
use crate::read::doubts;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;

/// One row of `siding.changes`.
pub struct FeedRow {
    pub table_name: String,
    /// `None` if the whole table is to be copied again.
    pub row_id: Option<RowId>,
    /// jsonb, or NULL if the row is gone.
    pub row_data: Value,
}

/// What has changed between a position and a snapshot. The reading transaction's own writes are not among it.
pub struct Feed {
    snapshot: Snapshot,
    /// For each table, its rows. `None` is all of them.
    tables: BTreeMap<Oid, Option<Vec<RowId>>>,
    /// A reader may have a table under any of these.
    former_names: BTreeSet<String>,
}

impl Snapshot {
    /// `siding.feed_position()`.
    pub fn feed_position(&self) -> Result<FeedPosition> {
        let database = self.reader.database.as_ref();
        let has_feed = database.is_some_and(|it| it.store().records_everything());
        let position = self.stored.feed_position().map_err(from_store)?;
        position.filter(|_| has_feed).ok_or_else(|| {
            let error = error!(
                OBJECT_NOT_IN_PREREQUISITE_STATE,
                "this node has no feed of changes"
            );
            error.with_hint("Only a depot has one, and only if --history-days is not 0.")
        })
    }

    /// `siding.changes(after)`.
    pub fn changes(&self, after: FeedPosition) -> Result<Feed> {
        let changed = self.stored.changed_rows(after).map_err(from_store)?;
        let catalog = self.catalog();
        let mut tables = BTreeMap::new();
        match changed.ok_or_else(|| lost_position(after))? {
            ChangedRows::Unknown => {
                // Nothing says which have been dropped since.
                tables.extend(self.tables_ever().into_iter().map(|table| (table, None)));
            }
            ChangedRows::Known { whole_tables, rows } => {
                tables.extend(rows.into_iter().map(|(table, rows)| (table.0, Some(rows))));
                // A dropped table's late writes are in no query's result.
                tables.retain(|table, _| catalog.table(*table).is_some());
                tables.extend(whole_tables.into_iter().map(|table| (table.0, None)));
            }
        }
        tables.retain(|oid, _| {
            catalog
                .table(*oid)
                .is_none_or(|it| it.materialized.is_none())
        });
        for (oid, rows) in &mut tables {
            // A change of one row can hide another, or show it.
            if catalog
                .table(*oid)
                .is_some_and(|it| it.set_aside_key().is_some() || it.is_local())
            {
                *rows = None;
            }
        }
        // What a table in doubt lacks may be the other half of a change to any table.
        for doubt in self.stored.tables_in_doubt().iter() {
            if let Some(table) = catalog.table(doubt.table.0) {
                return Err(doubts::unreadable(table, self.is_pinned));
            }
        }
        Ok(Feed {
            snapshot: Self {
                writes: Default::default(),
                ..self.clone()
            },
            tables,
            former_names: self.stored.former_names(after).map_err(from_store)?,
        })
    }
}

fn lost_position(position: FeedPosition) -> Error {
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the feed cannot go on from position \"{position}\""
    );
    error
        .with_detail("It has expired, was lost in a restore, or is another depot's.")
        .with_hint("Copy the tables again, and call siding.feed_position() in the same REPEATABLE READ transaction.")
}

/// How much of a table a reader of the feed may see.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FeedSight {
    Everything,
    /// It is told only to copy the table again, since even the ids of the changed rows may be hidden from it.
    SomeRows,
    Nothing,
}

impl Feed {
    /// Has the reader copy these tables again.
    pub fn ask_for_copies(&mut self, tables: impl Iterator<Item = Oid>) {
        let catalog = self.snapshot.catalog();
        let present = tables.filter(|it| catalog.table(*it).is_some());
        self.tables.extend(present.map(|it| (it, None)));
    }

    pub fn limit_to(&mut self, sight: impl Fn(Oid) -> FeedSight) {
        self.tables.retain(|table, rows| match sight(*table) {
            FeedSight::Everything => true,
            FeedSight::SomeRows => {
                *rows = None;
                true
            }
            FeedSight::Nothing => false,
        });
    }

    /// The tables whose values it has.
    pub fn tables_with_rows(&self) -> impl Iterator<Item = Oid> {
        let tables = self.tables.iter().filter(|(_, rows)| rows.is_some());
        tables.map(|(table, _)| *table)
    }

    /// A table's rows come together.
    pub fn into_rows(self) -> impl Iterator<Item = Result<FeedRow>> + Send {
        let Self {
            snapshot,
            tables,
            mut former_names,
        } = self;
        let mut keys = Vec::new();
        for (table, rows) in tables {
            if let Some(name) = snapshot.catalog().listed_name(table) {
                let was_lost = former_names.remove(&name);
                keys.push((table, name, rows.filter(|_| !was_lost)));
            }
        }
        let gone = former_names.into_iter().map(|table_name| {
            Ok(FeedRow {
                table_name,
                row_id: None,
                row_data: Value::Null,
            })
        });
        let keys = keys.into_iter().flat_map(|(table, name, rows)| {
            let whole = rows.is_none().then_some(None);
            let rows = rows.into_iter().flatten().map(Some).chain(whole);
            rows.map(move |row| (table, name.clone(), row))
        });
        gone.chain(keys.map(move |(table, table_name, row_id)| {
            snapshot.check_interrupt()?;
            let data = |row| current_data(&snapshot, RowKey::new(TableId(table), row));
            Ok(FeedRow {
                table_name,
                row_id,
                row_data: row_id.map_or(Ok(Value::Null), data)?,
            })
        }))
    }
}

fn current_data(snapshot: &Snapshot, key: RowKey) -> Result<Value> {
    let document = snapshot.stored.document(key).map_err(from_store)?;
    if !document.is_visible() {
        return Ok(Value::Null);
    }
    Describer::new(snapshot).row_data(&Subject::visible(key, document))
}
