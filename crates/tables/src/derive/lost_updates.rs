//! `siding.lost_updates`: the values that a column does not show, and that nobody who saw them has replaced.
//!
//! The store keeps each such value in its row, as an [unshown edit](Document::unshown_edits). So the list is a function
//! of the documents. This module says which of those values differ from the shown one, and groups them into *entries*:
//! one for each row, losing transaction and kind.
//!
//! - `index.rs` leads to the rows that have entries, and `conflicts/lost_updates.rs` reads them.
//! - `archive.rs` keeps old entries on the depots alone, and `tidying.rs` moves them there.
//! - `database/transaction/dismiss_updates.rs` ends them.

pub(crate) mod archive;
pub(crate) mod index;
pub(crate) mod repeats;
pub(crate) mod tidying;

use siding_store::{Assignment, BlobRef, Cell, ColumnId, Document, Role, Version};
use siding_values::cell;
use smallvec::SmallVec;

use crate::schema::catalog::identity::COLUMN_CELLS;
use crate::schema::catalog::{Catalog, Column, Definition, MergePolicy, Oid, Table};

/// What the losing transaction did to the column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Kind {
    Changed,
    Repeated,
    /// It set a sum without having seen some additions, or added to one that is gone.
    Added,
}

impl Kind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Changed | Self::Added => "update_update",
            Self::Repeated => "update_unchanged",
        }
    }
}

/// Tells the entries of one row apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EntryId {
    /// The time of the transaction, by its writer's clock.
    pub micros: u64,
    /// The [author](siding_store::Edit::author) of its edits, which a conversion does not change.
    pub author: siding_store::WriterId,
    pub kind: Kind,
}

impl EntryId {
    pub fn of(cell: &Cell) -> Self {
        let Version { time, author } = cell.version;
        Self {
            micros: time.micros,
            author: cell.edit.map_or(author, |edit| edit.author),
            kind: match cell.role() {
                Some(Role::Repeat | Role::LostRepeat) => Kind::Repeated,
                Some(Role::Tally) => Kind::Added,
                _ => Kind::Changed,
            },
        }
    }
}

/// Cuts the result of [`Columns::lost`] into entries.
pub(crate) fn entries<'a, 'c>(lost: &'a [&'c Cell]) -> impl Iterator<Item = &'a [&'c Cell]> {
    lost.chunk_by(|one, next| EntryId::of(one) == EntryId::of(next))
}

/// What the schema says of the cells of one table, which may have been dropped.
#[derive(Clone, Copy)]
pub(crate) struct Columns<'a> {
    catalog: &'a Catalog,
    oid: Oid,
    table: Option<&'a Table>,
}

impl<'a> Columns<'a> {
    pub fn new(catalog: &'a Catalog, oid: Oid) -> Self {
        let table = catalog.table(oid).map(|table| &**table);
        Self {
            catalog,
            oid,
            table,
        }
    }

    /// The lost values of a row, in the order of their entries.
    pub fn lost(self, document: &Document) -> SmallVec<[&Cell; 8]> {
        let mut lost = document.unshown_edits();
        if !lost.is_empty() && !document.is_here() {
            lost.clear();
        }
        lost.retain(|cell| self.differs(cell, document) && !self.is_quiet(cell));
        lost.sort_unstable_by_key(|cell| (EntryId::of(cell), cell.column));
        lost
    }

    /// For each of a row's sums, [the additions that its set had not seen](crate::schema::sums::Sum::unseen_additions).
    #[inline]
    pub fn unseen_additions(self, document: &Document) -> Vec<Cell> {
        let sums = self.table.into_iter().flat_map(Table::sums);
        let sums = sums.filter(|_| document.is_visible());
        let mut unseen = Vec::from_iter(sums.filter_map(|(_, sum)| sum.unseen_additions(document)));
        unseen.retain(|cell| !self.is_quiet(cell));
        unseen.sort_unstable_by_key(EntryId::of);
        unseen
    }

    /// A row without its lost values.
    pub fn without_lost(self, document: Document) -> Document {
        let lost = Vec::from_iter(self.lost(&document).iter().map(|it| (it.column, it.edit)));
        let mut cells = document.into_cells();
        cells.retain(|cell| !lost.contains(&(cell.column, cell.edit)));
        Document::from_cells(cells)
    }

    /// Whether an unshown edit is known to have another value than its column shows.
    pub fn differs(self, edit: &Cell, document: &Document) -> bool {
        if edit.is_tally() {
            // It is a part of what its column shows, unless that or the row is gone.
            let mut sums = self.table.into_iter().flat_map(Table::sums);
            return document.is_deleted() || sums.all(|(_, sum)| sum.cells.tallies != edit.column);
        }
        match document.cell(edit.column) {
            // Most repeats are of the value that was erased, and it can no longer be compared.
            Some(shown) if shown.erased => edit.role() != Some(Role::Repeat),
            shown => !self.is_same(edit, shown),
        }
    }

    /// Whether `edit` has the value of `other`, or else that of a row with no cell in its column.
    pub fn is_same(self, edit: &Cell, other: Option<&Cell>) -> bool {
        let missing = || self.column(edit.column)?.storage.missing_cell();
        let bytes = other.map(|it| &it.value[..]).or_else(missing);
        let digest = repeats::Digest::of(edit).zip(other);
        digest.is_some_and(|(digest, other)| digest.is_of_write(other))
            || bytes.is_none_or(|bytes| self.has_value(edit, bytes))
    }

    /// Whether `edit` has the value of a cell of its column with these bytes.
    pub fn has_value(self, edit: &Cell, bytes: &[u8]) -> bool {
        if edit.value[..] == *bytes {
            return true;
        }
        if let Some(digest) = repeats::Digest::of(edit) {
            return digest.is_of_bytes(bytes);
        }
        if BlobRef::decode(&edit.value)
            .or(BlobRef::decode(bytes))
            .is_some()
        {
            return hash_of_payload(&edit.value) == hash_of_payload(bytes);
        }
        self.column(edit.column)
            .filter(|it| it.storage.retyped || it.has_been_sum())
            // What a conversion would take from a new value is in no other place.
            .filter(|it| edit.role() == Some(Role::Repeat) || !it.loses_part(&edit.value))
            .is_some_and(|column| {
                let values = (column.try_read(&edit.value), column.try_read(bytes));
                matches!(values, (Ok(ours), Ok(theirs)) if ours.is_identical(&theirs))
            })
    }

    /// How a new value is written to this cell. Those that hold no column are only bookkeeping.
    pub fn assignment(self, cell: ColumnId) -> Assignment {
        let holds_column = COLUMN_CELLS.contains(&cell.0);
        if holds_column && self.policy(cell) != MergePolicy::Quiet {
            Assignment::Change
        } else {
            Assignment::Overwrite
        }
    }

    pub fn is_quiet(self, cell: &Cell) -> bool {
        self.policy(cell.column) == MergePolicy::Quiet
    }

    /// The cells of a row's key. In a dropped table those are the erased ones that still have a value.
    pub fn key(self, document: &Document) -> Vec<&Cell> {
        let cells = self.table.map(Table::key_cells);
        let is_key = |cell: &&Cell| match &cells {
            Some(cells) => cells.contains(&cell.column),
            None => cell.erased && COLUMN_CELLS.contains(&cell.column.0),
        };
        let values = document.columns().filter(|cell| !cell.value.is_empty());
        values.filter(is_key).collect()
    }

    /// Whether an entry is in `siding.conflicts` too.
    pub fn needs_review(self, entry: &[&Cell]) -> bool {
        let mut cells = entry.iter();
        cells.any(|cell| self.policy(cell.column).needs_review())
    }

    /// False if no entry of the table can need review.
    pub fn may_need_review(self) -> bool {
        let columns = self.catalog.columns_ever(self.oid);
        let mut policies = columns.map(|(it, _)| it.merge).chain([self.table_policy()]);
        policies.any(|policy| policy.is_some_and(MergePolicy::needs_review))
    }

    fn policy(self, cell: ColumnId) -> MergePolicy {
        let had_it = |it: &&Column| {
            let former = it.storage.history.cells(it.oid).map(|(it, _)| it);
            former.chain(it.value_cells()).any(|it| it == cell)
        };
        let column = self.column(cell).or_else(|| {
            let columns = self.catalog.columns_ever(self.oid);
            columns.map(|(column, _)| column).find(had_it)
        });
        let own = column.and_then(|column| column.merge);
        own.or_else(|| self.table_policy()).unwrap_or_default()
    }

    fn table_policy(self) -> Option<MergePolicy> {
        if let Some(table) = self.table {
            return table.merge;
        }
        match self.catalog.objects.any(self.oid)? {
            Definition::Table(dropped) => dropped.merge,
            _ => None,
        }
    }

    /// The column that reads this cell now.
    fn column(self, cell: ColumnId) -> Option<&'a Column> {
        let table = self.table?;
        let cells = &table.layout.cells;
        let index = cells.binary_search_by_key(&cell, |(cell, _)| *cell).ok()?;
        Some(&table.columns[cells[index].1])
    }
}

/// One value can be small in one cell and large in another, if its column has become an attachment in between.
fn hash_of_payload(bytes: &[u8]) -> [u8; 32] {
    let payload = || cell::split_conversion(bytes).1.get(1..).unwrap_or_default();
    BlobRef::decode(bytes).map_or_else(|| blake3::hash(payload()).into(), |it| it.hash)
}
