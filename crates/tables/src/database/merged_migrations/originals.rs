//! The values that a cast rounds, kept for as long as it may lose a fork.
//!
//! The commit that replaces them puts them on a shelf of their own, which only full depots are sent, and writes a *record* of that.
//! Each full depot signs the record once the cast stands there. A signature comes with all that its depot had done, any rival
//! cast included. So when all have signed, the originals are deleted.
//!
//! ```text
//! a record, whose id is its shelf's      RECORD: an `Originals`, in postcard's format; an empty cell for each signature
//! a row of the shelf                     the value in its own cell; VERSION: that cell's version; `has_won`: see `awaits_new_id`
//! ```

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use serde::{Deserialize, Serialize};
use siding_store::{
    Cell, ColumnId, Document, Location, NodeId, RowKey, ScopeId, Snapshot, Store, TableId, WriteSet,
};
use siding_values::{Result, cell};

use crate::conflicts::removals::shelf::{KeptOrigin, KeptRow, KeptValues, Shelf};
use crate::derive::catalog_of;
use crate::errors::from_store;
use crate::schema::catalog::identity::{COLUMN_CELLS, hash_within};
use crate::schema::catalog::stored::to_bytes;
use crate::schema::catalog::{Catalog, Column, Oid, Table};
use crate::schema::type_history::{ConversionId, TypeHistory};

pub(super) const TABLE: TableId = TableId(59);
const RECORD: ColumnId = ColumnId::FIRST_USER;
/// No column is stored in this cell, and nor is a shelved row's origin.
pub(super) const VERSION: ColumnId = ColumnId(COLUMN_CELLS.end + 1);

/// Whose originals a shelf has.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct Originals {
    pub table: Oid,
    pub column: Oid,
    pub cast: ConversionId,
    /// False if they are only those that a depot had when it merged the cast.
    pub are_all: bool,
}

impl Originals {
    pub fn in_record(record: &Document) -> Option<Self> {
        postcard::from_bytes(record.value(RECORD)?).ok()
    }
}

/// A column that a change of the schema may give rounded values.
pub(super) struct CastColumn<'a> {
    pub table: Oid,
    pub column: &'a Column,
    /// Its conversions before that change.
    pub known: &'a TypeHistory,
}

impl<'a> CastColumn<'a> {
    /// Those of `table`, as the schema goes from `before` to `after`.
    pub fn all_of(table: Oid, [before, after]: [&'a Catalog; 2]) -> Vec<Self> {
        let Some((old, new)) = before.table(table).zip(after.table(table)) else {
            return Vec::new();
        };
        let of_column = |column: &'a Column| {
            let known = &old.columns[old.position_of(column.oid)?].storage.history;
            let is_cast = column.storage.history.has_unsettled_rounding(known);
            (is_cast && !column.has_been_sum()).then_some(Self {
                table,
                column,
                known,
            })
        };
        let retyped = new.columns.iter().filter(|it| it.storage.retyped);
        retyped.filter_map(of_column).collect()
    }

    /// What the original of a `rounded` cell belongs to, if new or overruled casts are all that has changed it.
    pub fn originals_for(&self, rounded: &Cell, are_all: bool) -> Option<Originals> {
        let (named, _) = cell::split_conversion(&rounded.value);
        let history = &self.column.storage.history;
        let is_unsettled = |id| self.known.find(id).is_none() || history.has_abandoned(id);
        Some(Originals {
            table: self.table,
            column: self.column.oid,
            cast: history.rounding_among(named, is_unsettled)?,
            are_all,
        })
    }
}

/// Puts originals on shelves, in one draft.
#[derive(Default)]
pub(super) struct Shelves(BTreeMap<(Oid, ConversionId), Shelf>);

impl Shelves {
    /// Keeps the `original` cell that the row `key` has in `stored`, and says whether it [`awaits_new_id`].
    pub fn add(
        &mut self,
        originals: Originals,
        (key, original, awaits_new_id): (RowKey, &Cell, bool),
        stored: &Snapshot,
        draft: &mut WriteSet,
    ) -> Result<()> {
        let shelf = match self.0.entry((originals.column, originals.cast)) {
            Entry::Occupied(known) => *known.get(),
            Entry::Vacant(new) => {
                let shelf = Shelf::for_overwritten();
                let (key, home) = (RowKey::new(TABLE, shelf.entry()), ScopeId::DEPOTS);
                let cells = [(RECORD, to_bytes(&originals))];
                let insert = |draft: &mut WriteSet| draft.insert(key, Location::of(home), cells);
                draft.write_aside(home, insert).map_err(from_store)?;
                *new.insert(shelf)
            }
        };
        let kept = KeptValues {
            origin: KeptOrigin {
                row: key,
                scope: original.scope,
                has_won: !awaits_new_id,
                author: None,
                micros: 0,
            },
            values: vec![
                (original.column, original.value.to_vec()),
                (VERSION, original.version.to_bytes().to_vec()),
            ],
        };
        shelf.add(stored, (&kept, key), draft)
    }
}

/// Whether an original was saved for a merge that gives its row a new id. Until that has been written, there is nothing to put it back in.
pub(super) fn awaits_new_id(kept: &KeptRow) -> bool {
    !kept.origin.has_won
}

/// A client's commit's part in it.
#[derive(Default)]
pub(crate) struct CastsOfCommit<'a> {
    /// Of the table that is being written.
    columns: Vec<CastColumn<'a>>,
    shelves: Shelves,
}

impl<'a> CastsOfCommit<'a> {
    /// For the rows of `table`, which a commit onto `stored` leaves with the schema `after`. Only a `rival` full depot can fork.
    pub fn of(
        table: Oid,
        (stored, after): (&'a Snapshot, &'a Catalog),
        has_rival: impl FnOnce() -> Result<bool>,
    ) -> Result<Self> {
        let mut columns = CastColumn::all_of(table, [catalog_of(stored), after]);
        columns.retain(|it| !it.known.includes(&it.column.storage.history));
        if !columns.is_empty() && !has_rival()? {
            columns.clear();
        }
        let shelves = Shelves::default();
        Ok(Self { columns, shelves })
    }

    /// Has `draft` keep the cells of the row `seen` that these `converted` ones round.
    pub fn keep_originals(
        &mut self,
        (key, seen): (RowKey, &Document),
        converted: &[Cell],
        stored: &Snapshot,
        draft: &mut WriteSet,
    ) -> Result<()> {
        for column in &self.columns {
            let id = column.column.storage.cell;
            let rounded = converted.iter().find(|it| it.column == id);
            if let Some(originals) = rounded.and_then(|it| column.originals_for(it, true))
                && let Some(original) = seen.cell(id).filter(|it| !it.erased)
            {
                (self.shelves).add(originals, (key, original, false), stored, draft)?;
            }
        }
        Ok(())
    }
}

/// A stored record.
pub(super) struct Record {
    key: RowKey,
    document: Document,
    pub shelf: Shelf,
    pub originals: Originals,
}

impl Record {
    /// A tablet can write to any system table in its own scopes, so only those in the depots' scope count.
    pub fn all_in(stored: &Snapshot) -> Result<Vec<Self>> {
        let mut records = Vec::new();
        for row in stored.rows(TABLE).documents() {
            let (key, document) = row.map_err(from_store)?;
            if let Some(originals) = Originals::in_record(&document)
                && let Some(shelf) = Shelf::of_entry(key.row)
                && document.scope() == Some(ScopeId::DEPOTS)
            {
                records.push(Self {
                    key,
                    document,
                    shelf,
                    originals,
                });
            }
        }
        Ok(records)
    }

    /// `None` if it has been dropped.
    pub fn column<'a>(&self, catalog: &'a Catalog) -> Option<(&'a Table, &'a Column)> {
        let table = catalog.table(self.originals.table)?;
        Some((
            table,
            &table.columns[table.position_of(self.originals.column)?],
        ))
    }

    /// With its shelf's rows.
    pub fn delete(&self, store: &Store, stored: &Snapshot) -> siding_store::Result<()> {
        let mut draft = store.draft(stored);
        draft.skip_gate();
        self.shelf.clear(stored, &mut draft)?;
        draft.delete(self.key, &self.document, &[])?;
        store.commit(draft).map(drop)
    }

    fn sign(&self, store: &Store, stored: &Snapshot) -> siding_store::Result<()> {
        let mut draft = store.draft(stored);
        draft.skip_gate();
        let (home, cells) = (Location::of(ScopeId::DEPOTS), [(cell_of(store.node()), [])]);
        draft.update(self.key, &self.document, home, cells)?;
        store.commit(draft).map(drop)
    }

    fn is_signed_by(&self, depot: NodeId) -> bool {
        self.document.cell(cell_of(depot)).is_some()
    }
}

fn cell_of(signer: NodeId) -> ColumnId {
    ColumnId(hash_within(&signer, RECORD.0 + 1, COLUMN_CELLS.end))
}

/// Signs the records of the casts that stand in `stored`, and deletes those that the `others` among the full depots have signed.
pub(super) fn let_go(store: &Store, stored: &Snapshot, others: &[NodeId]) -> Result<()> {
    for record in Record::all_in(stored)? {
        let (column, cast) = (record.column(catalog_of(stored)), record.originals.cast);
        let history = column.map(|(_, it)| &it.storage.history);
        // The merge that brings an unknown cast has yet to be written.
        if history.is_some_and(|it| it.find(cast).is_none() || it.has_abandoned(cast)) {
            continue;
        }
        if column.is_none() || others.iter().all(|it| record.is_signed_by(*it)) {
            record.delete(store, stored).map_err(from_store)?;
        } else if !record.is_signed_by(store.node()) {
            record.sign(store, stored).map_err(from_store)?;
        }
    }
    Ok(())
}
