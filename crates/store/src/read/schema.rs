//! The one thing that the store asks of the layer above: what else changes when a document does.
//!
//! Index entries are a function of a row's document and the schema, so they are the same wherever those are, and the
//! store can write them in the same atomic step as the row, for commits and merges alike.

use std::any::Any;
use std::collections::BTreeSet;
use std::sync::Arc;

use siding_blobs::Blobs;
use siding_crdt::bytes::put_sized;
use siding_crdt::{Cell, CellValue, ColumnId, Document, RowKey, ScopeId, TableId, Version};
use siding_disk::Result;

use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;

/// The part of a stale table that a change of the schema can affect.
pub struct Outdated {
    pub rows: Vec<siding_crdt::RowId>,
    /// Every entry that starts with one of these goes.
    pub dropped_entries: Vec<Vec<u8>>,
}

impl Outdated {
    /// Says how the entries of `stored` change under `schema`.
    pub(crate) fn rederive(
        &self,
        (stored, table): (&Snapshot, TableId),
        schema: &dyn Schema,
        mut derive: impl FnMut(&dyn Fn(&mut Derived<'_>)),
    ) -> Result<()> {
        for prefix in &self.dropped_entries {
            let mut entries = stored.scan_prefix(&keys::prefixed(keys::ENTRY, prefix), 1);
            while let Some((entry, _)) = entries.advance()? {
                derive(&|out| out.delete(entry));
            }
        }
        for row in &self.rows {
            let key = RowKey::new(table, *row);
            let document = stored.document(key)?;
            derive(&|out| schema.rederive(&**stored.schema(), key, &document, out));
        }
        Ok(())
    }
}

/// One version of the schema. None of its methods can fail, because merging cannot.
pub trait Schema: Any + Send + Sync {
    /// Says how the derived entries change when the row `key` goes from `old` to `new`. Either may be empty or invisible.
    ///
    /// An entry's key must end with the row's id, and neither key nor value may depend on another row or on a cell's place.
    /// Of two calls on `out` for one key, the later wins.
    fn derive(&self, key: RowKey, old: &Document, new: &Document, out: &mut Derived<'_>);

    /// The schema once these documents of schema tables replace those of the same keys, or `None` if it is this one.
    fn evolve(&self, changed: &[(RowKey, Document)]) -> Option<Arc<dyn Schema>>;

    /// The tables for which this schema derives other entries than `earlier` did, or whose rows need noting again.
    fn stale_tables(&self, earlier: &dyn Schema) -> Vec<TableId>;

    /// All that has to be derived again for a stale table of `stored`, whose schema this one follows. `None` if it may be any row.
    fn outdated(&self, _stored: &Snapshot, _table: TableId) -> Option<Outdated> {
        None
    }

    /// The schema of no documents for a store that has these blobs, or `None` if it never reads any.
    fn with_blobs(&self, _blobs: &Arc<Blobs>) -> Option<Arc<dyn Schema>> {
        None
    }

    /// The columns whose values a deleted row of `table` keeps.
    fn key_columns(&self, _table: TableId) -> Vec<ColumnId> {
        Vec::new()
    }

    /// The columns that a row of `table` has values for, if only by default. `None` if the table is to have no history.
    fn history_columns(&self, _table: TableId) -> Option<Vec<ColumnId>> {
        Some(Vec::new())
    }

    /// Whether today's updates of this cell are kept if they lose.
    fn keeps_losing_updates(&self, _table: TableId, _column: ColumnId) -> bool {
        false
    }

    /// A number by which deleted rows of `table` must be put back in order, if their order matters.
    fn seniority(&self, _table: TableId, _row: &Document) -> Option<u64> {
        None
    }

    /// The columns of `table` to which [tallies](siding_crdt::Role::Tally) are added.
    fn sums(&self, _table: TableId) -> Vec<Box<dyn Sum>> {
        Vec::new()
    }

    /// The tables whose unchanged rows read differently than under `earlier`, the new and the dropped ones among them.
    fn reshaped_tables(&self, _earlier: &dyn Schema) -> Vec<TableId> {
        Vec::new()
    }

    /// The names under `earlier` of the tables that have been renamed or moved to another schema.
    fn former_names(&self, _earlier: &dyn Schema) -> Vec<String> {
        Vec::new()
    }

    /// Whether some nodes are not to have all rows of `table`, or were not when it was dropped.
    fn was_last_scoped(&self, _table: TableId) -> bool {
        false
    }

    /// Whether the rule of the scoped `table` puts `row`, which is in the global scope, on every node. An empty document
    /// stands for any row.
    fn is_open(&self, _table: TableId, _row: &Document) -> bool {
        false
    }

    /// Whether `table` was dropped, so that its rows may live on in a copy.
    fn is_dropped(&self, _table: TableId) -> bool {
        false
    }

    /// The tables whose rows stay on the node that wrote them.
    fn local_tables(&self) -> Vec<TableId> {
        Vec::new()
    }

    /// Whether the rows of `table` belong in scopes.
    fn is_scoped(&self, _table: TableId) -> bool {
        false
    }

    /// Whether the table's rows may be in other periods than their parents. They then follow those only to other regions.
    fn has_own_periods(&self, _table: TableId) -> bool {
        false
    }

    /// The scope of the region that `scope` is or is a period of, if `snapshot` tells. An id alone does not.
    fn region_itself(&self, _snapshot: &Snapshot, _scope: ScopeId) -> Option<ScopeId> {
        None
    }

    /// The transactions that gave the scoped tables of `snapshot`, whose schema this is, their rules.
    fn scopings(&self, _snapshot: &Snapshot) -> Result<Vec<Version>> {
        Ok(Vec::new())
    }

    /// A sentence about each definition in `snapshot` that this schema has had to do without.
    fn unreadable_definitions(&self, _snapshot: &Snapshot) -> Result<Vec<String>> {
        Ok(Vec::new())
    }

    /// For each unique index of `table`, the columns that decide a row's entry in it.
    fn unique_keys(&self, _table: TableId) -> Vec<Vec<ColumnId>> {
        Vec::new()
    }

    /// A form of a cell's value that is the same for all values which an index takes to be equal, such
    /// as `1.0` and `1.00`. `None` if there is no telling.
    fn comparable(&self, _table: TableId, _column: ColumnId, value: &[u8]) -> Option<Vec<u8>> {
        Some(value.to_vec())
    }

    /// The foreign keys that point to `table`.
    fn referrers(&self, _table: TableId) -> Vec<Referrer> {
        Vec::new()
    }

    /// The rows of `snapshot`, whose schema this is, that the foreign keys of `row` point to.
    fn parents(&self, _snapshot: &Snapshot, _key: RowKey, _row: &Document) -> Result<Vec<RowKey>> {
        Ok(Vec::new())
    }

    /// Whether a node that lacks some of these documents of schema tables could misread the row, or not show all of it.
    fn rests_on(&self, _key: RowKey, _row: &Document, definitions: &BTreeSet<RowKey>) -> bool {
        !definitions.is_empty()
    }

    /// False only if no version of this document of a schema table decides how the rows of `table` are read, or which are allowed.
    fn may_govern(&self, _definition: RowKey, _table: TableId) -> bool {
        true
    }

    /// Whether this cell of a definition can be what [governs](Self::may_govern) rows.
    fn bears_on_rows(&self, _cell: ColumnId) -> bool {
        true
    }

    /// Says how an unchanged row of a stale table goes from the entries of `earlier` to those of this schema.
    fn rederive(
        &self,
        earlier: &dyn Schema,
        key: RowKey,
        document: &Document,
        out: &mut Derived<'_>,
    ) {
        earlier.derive(key, document, Document::EMPTY, out);
        self.derive(key, Document::EMPTY, document, out);
    }
}

/// A column whose value is that of its own cell plus some tallies. The store knows no arithmetic, but the history needs the totals.
pub trait Sum: Send {
    fn column(&self) -> ColumnId;

    fn tally_column(&self) -> ColumnId;

    fn add_up<'a>(&'a self, tallies: &[&'a Cell]) -> Box<dyn RunningTotal<'a> + 'a>;
}

/// Some tallies of a [`Sum`], added up.
pub trait RunningTotal<'a> {
    /// Takes in `tally`, in place of its author's `earlier` one.
    fn replace(&mut self, earlier: Option<&Cell>, tally: &'a Cell);

    /// What the column reads with this `base`, as the bytes of a cell.
    fn total(&self, base: Option<&Cell>) -> CellValue;

    /// The same before the latest addition of `tally`, which is among them.
    fn total_before(&self, base: Option<&Cell>, tally: &Cell) -> CellValue;
}

/// A foreign key, as its parent table sees it.
pub struct Referrer {
    pub parent_columns: Vec<ColumnId>,
    pub child: TableId,
    pub child_columns: Vec<ColumnId>,
}

/// Receives what a [`Schema`] derives.
pub struct Derived<'a> {
    pub(crate) sink: &'a mut dyn Sink,
    pub(crate) key: &'a mut Vec<u8>,
    pub(crate) notes: Option<&'a mut Notes>,
}

/// Those that are in no page yet.
#[derive(Default)]
pub(crate) struct Notes {
    pub(crate) routine: Vec<u8>,
    pub(crate) urgent: Vec<u8>,
}

impl Derived<'_> {
    /// Writes an entry, which [`Snapshot::entries`](crate::Snapshot::entries) reads.
    pub fn put(&mut self, key: &[u8], value: &[u8]) {
        keys::set_entry(self.key, key);
        self.sink.put(self.key, value);
    }

    pub fn delete(&mut self, key: &[u8]) {
        keys::set_entry(self.key, key);
        self.sink.delete(self.key);
    }

    /// Whether notes are kept. They are not for a local commit whose constraint checks no merge can have outdated.
    pub fn wants_notes(&self) -> bool {
        self.notes.is_some()
    }

    /// Records something to be looked into later, such as a key that may now be duplicated. Notes become durable and
    /// visible with the change, and stay until they are cleared. A row can be noted more often than it changed.
    pub fn note(&mut self, note: &[u8]) {
        if let Some(notes) = &mut self.notes {
            put_sized(&mut notes.routine, note);
        }
    }

    /// The same for one that can be [found](Snapshot::urgent_notes) without reading the others, which are far more.
    pub fn note_urgently(&mut self, note: &[u8]) {
        if let Some(notes) = &mut self.notes {
            put_sized(&mut notes.urgent, note);
        }
    }
}

/// The schema of a store that is used without tables: it derives nothing.
pub struct Unindexed;

impl Schema for Unindexed {
    fn derive(&self, _: RowKey, _: &Document, _: &Document, _: &mut Derived<'_>) {}

    fn evolve(&self, _: &[(RowKey, Document)]) -> Option<Arc<dyn Schema>> {
        None
    }

    fn stale_tables(&self, _: &dyn Schema) -> Vec<TableId> {
        Vec::new()
    }
}
