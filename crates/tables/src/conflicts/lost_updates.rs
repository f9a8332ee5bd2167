//! Reading the entries, as a transaction sees them. There can be millions, so they are read a few rows at a time.

use std::collections::{BTreeMap, VecDeque};
use std::iter::Peekable;

use siding_store::{Cell, Document, RowId, RowKey, TableId};
use siding_values::{Result, Value};

use super::{Conflict, Describer};
use crate::derive::lost_updates::archive::Archived;
use crate::derive::lost_updates::index::{self, Part, Pointer};
use crate::derive::lost_updates::{Columns, EntryId, entries};
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;

const ENTRIES_AT_ONCE: usize = 256;

/// One row of `siding.lost_updates`, before it is described.
pub(crate) struct Entry {
    pub id: EntryId,
    /// The lost values.
    pub cells: Vec<Cell>,
    /// Set if only the archive has it.
    pub archived: Option<Archived>,
    pub needs_review: bool,
}

/// Which lost updates a query is after.
pub struct LostUpdateQuery {
    /// `None` for all rows.
    pub rows: Option<Vec<RowId>>,
    /// If not, `row_data` is NULL.
    pub wants_data: bool,
}

impl Snapshot {
    /// `siding.lost_updates`, by table, row and time.
    pub fn lost_updates(
        &self,
        query: LostUpdateQuery,
    ) -> impl Iterator<Item = Result<Conflict>> + use<> {
        let LostUpdateQuery {
            mut rows,
            wants_data,
        } = query;
        if let Some(rows) = &mut rows {
            rows.sort_unstable();
            rows.dedup();
        }
        let parts_of = move |table: Oid| match &rows {
            Some(rows) => {
                let part = |row: &RowId| Part::Row(RowKey::new(TableId(table), *row));
                rows.iter().map(part).collect()
            }
            None => vec![Part::Table(table)],
        };
        let (snapshot, stored) = (self.clone(), self.stored.clone());
        let parts = self.tables_ever().into_iter().flat_map(parts_of);
        let mut pointers = parts
            .flat_map(move |part| index::read(&stored, part))
            .peekable();
        let mut describe_more = move || {
            let mut describer = Describer::new(&snapshot);
            while describer.conflicts.len() < ENTRIES_AT_ONCE
                && let Some((key, of_row)) = next_row(&mut pointers)?
            {
                snapshot.check_interrupt()?;
                let (document, entries) = snapshot.lost_updates_at(key, &of_row)?;
                for entry in &entries {
                    describer.add_lost_update((key, &document), entry, wants_data)?;
                }
            }
            Ok(describer.conflicts)
        };
        let mut ready = VecDeque::new();
        std::iter::from_fn(move || {
            if ready.is_empty() {
                match describe_more() {
                    Ok(described) => ready = described.into(),
                    Err(error) => return Some(Err(error)),
                }
            }
            ready.pop_front().map(Ok)
        })
    }

    /// `siding.row_data`: a row as `jsonb`, or NULL if no query returns it.
    pub fn row_data(&self, row: RowId) -> Result<Value> {
        let describer = Describer::new(self);
        for table in self.catalog().tables() {
            if let Some(data) = describer.data_of_row(table.key(row))? {
                return Ok(data);
            }
        }
        Ok(Value::Null)
    }

    /// The table that a stored row is in, even if either has been deleted.
    pub fn table_of_row(&self, row: RowId) -> Result<Option<Oid>> {
        for table in self.tables_ever() {
            let document = self.stored.document(RowKey::new(TableId(table), row));
            if !document.map_err(from_store)?.is_empty() {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }

    /// Each row of a table that may have entries, with those.
    pub(crate) fn lost_updates_in(
        &self,
        table: Oid,
    ) -> impl Iterator<Item = Result<(RowKey, Document, Vec<Entry>)>> {
        let mut pointers = index::read(&self.stored, Part::Table(table)).peekable();
        std::iter::from_fn(move || next_row(&mut pointers).transpose()).map(|row| {
            self.check_interrupt()?;
            let (key, of_row) = row?;
            let (document, entries) = self.lost_updates_at(key, &of_row)?;
            Ok((key, document, entries))
        })
    }

    /// The entries of the row with this id, if the index has it.
    pub(crate) fn lost_updates_of(&self, row: RowId) -> Result<Option<(RowKey, Vec<Entry>)>> {
        // A seek or two for each table that has any.
        let mut key = RowKey::new(TableId::FIRST_USER, row);
        while let Some((next, _)) = index::read(&self.stored, Part::From(key))
            .next()
            .transpose()?
        {
            if next.row == row {
                let pointers = index::read(&self.stored, Part::Row(next)).map(|it| Ok(it?.1));
                let (_, entries) =
                    self.lost_updates_at(next, &pointers.collect::<Result<Vec<_>>>()?)?;
                return Ok(Some((next, entries)));
            }
            let Some(table) = next.table.0.checked_add((next.row > row).into()) else {
                break;
            };
            key.table = TableId(table);
        }
        Ok(None)
    }

    /// A row as it is stored, and those of the entries at `pointers` that the transaction has not ended.
    pub(super) fn lost_updates_at(
        &self,
        key: RowKey,
        pointers: &[Pointer],
    ) -> Result<(Document, Vec<Entry>)> {
        let document = self.stored.document(key).map_err(from_store)?;
        let (columns, mut found) = (Columns::new(self.catalog(), key.table.0), BTreeMap::new());
        let mut add = |cells: Vec<Cell>, archived, needs_review| {
            let Some(id) = cells.first().map(EntryId::of) else {
                return;
            };
            // Some of a transaction's values may have been archived before others lost.
            let entry = found.entry(id).or_insert(Entry {
                id,
                cells: Vec::new(),
                archived,
                needs_review,
            });
            let known = Vec::from_iter(entry.cells.iter().map(|it| it.column));
            let new = cells.into_iter().filter(|it| !known.contains(&it.column));
            entry.cells.extend(new);
        };
        let unseen = columns.unseen_additions(&document);
        for entry in entries(&columns.lost(&document)).chain(entries(&Vec::from_iter(&unseen))) {
            let cells = entry.iter().copied().cloned().collect();
            add(cells, None, columns.needs_review(entry));
        }
        for pointer in pointers {
            if let Pointer::Archived(key) = pointer
                && let Some(archived) = Archived::read(&self.stored, *key)?
            {
                // A tablet cannot end it, but may have given the column that value.
                let cells = archived.cells().filter(|cell| {
                    !columns.is_quiet(cell)
                        && !document.has_ended_archived(cell)
                        && (!document.is_visible() || columns.differs(cell, &document))
                });
                add(cells.collect(), Some(archived), false);
            }
        }

        let mut own_version = None;
        if let Some(table) = self.catalog().table(key.table.0)
            && self.log(table).is_some()
            && document.is_visible()
        {
            own_version = self.version(table, key.row)?;
            if own_version.is_none() {
                found.clear();
            }
        }
        let is_given = |lost: &Cell| {
            let given = own_version.as_ref().and_then(|it| it.change(lost.column));
            given.is_some_and(|bytes| columns.has_value(lost, bytes))
        };
        let dismissed = self.reader.dismissed_updates.lock();
        found.retain(|id, entry| {
            entry.cells.retain(|cell| !is_given(cell));
            !entry.cells.is_empty() && !dismissed.has((key, *id), self.tick)
        });
        Ok((document, found.into_values().collect()))
    }

    /// All tables, dropped ones too, by name.
    pub(super) fn tables_ever(&self) -> Vec<Oid> {
        let tables = self.catalog().objects.tables();
        let mut tables = Vec::from_iter(tables.map(|table| (&table.name, table.oid)));
        tables.sort_unstable();
        tables.into_iter().map(|(_, oid)| oid).collect()
    }
}

/// How many entries there are. It reads only the rows that have archived ones, which they may hide.
pub fn count_lost_updates(stored: &siding_store::Snapshot) -> Result<u64> {
    let snapshot = Snapshot::committed(stored.clone(), &Default::default(), None);
    let (mut pointers, mut count) = (index::read(stored, Part::All).peekable(), 0);
    while let Some((key, of_row)) = next_row(&mut pointers)? {
        count += if of_row.iter().any(|it| matches!(it, Pointer::Archived(_))) {
            snapshot.lost_updates_at(key, &of_row)?.1.len() as u64
        } else {
            of_row.iter().map(|it| it.entries()).sum()
        };
    }
    Ok(count)
}

/// Takes all the pointers of one row.
fn next_row(
    pointers: &mut Peekable<impl Iterator<Item = Result<(RowKey, Pointer)>>>,
) -> Result<Option<(RowKey, Vec<Pointer>)>> {
    let Some((key, first)) = pointers.next().transpose()? else {
        return Ok(None);
    };
    let mut of_row = vec![first];
    while let Some(next) = pointers.next_if(|it| it.as_ref().is_ok_and(|it| it.0 == key)) {
        of_row.push(next?.1);
    }
    Ok(Some((key, of_row)))
}
