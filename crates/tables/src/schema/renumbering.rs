//! Telling when renumbering has put a child under another parent than it was written for.
//!
//! A tablet adds a visit to site 2. Meanwhile a depot shifts the sites' keys, so that 2 is another
//! site. After the merge the foreign key holds, and the visit is under the wrong row.
//!
//! Recording each child's parent would show that, but would cost every row of every table. So it is
//! recorded only under parents whose key was ever changed, which most tables never have:
//!
//! - A parent is *renumbered* once an UPDATE has changed its key, and then has a cell with hashes of
//!   its [`FormerKeys`]. A row that is inserted with such a key is renumbered too, and has no first key.
//! - A child *acknowledges* a renumbered parent with a cell that names the parent, and the writes
//!   of its own foreign key for which that holds. Whoever writes the foreign key adds it, and so does
//!   whoever gives the key to a parent, for the children that are there to see.
//!
//! A child without an acknowledgement was written under the row whose first key it has. If the key is
//! now another row's, the child is listed as `foreign_key`.
//!
//! While its foreign key is dropped, an update of a child's key may be half of a renumbering, which
//! moves a late child along with its wrong parent. So the child *carries* on the name of the row that
//! it meant before, if need be that row's first key. But the update may as well have meant another
//! row, so this can only speak against the child, when the foreign key is added again.
//!
//! ```text
//! former keys:          | the row's alias: 8 | the first key's hash: 4 | a later one's: 4 | ...
//! an acknowledgement:   | parent's alias: 8 | for each column: 0, or 1 and the write's number: 16 | 2, if carried |
//! a parent's entries:   | 2: 4 | table's OID: 4 | hash: 4 | row id: 16 |
//! ```
//!
//! In an acknowledgement, the 0 stands for the write that made it.

use std::ops::Range;

use serde::Serialize;
use siding_store::{Cell, ColumnId, Derived, Direction, Document, RowId, RowKey, Version};
use siding_values::{NoSession, Result, Type, Value};

use super::catalog::identity::{ACKNOWLEDGEMENT_CELLS, FORMER_KEY_CELLS, hash_within, stable_hash};
use super::catalog::{Oid, Table};
use super::conversions::source_of as source_of_conversion;
use super::keys::{self, Link, Span};
use super::late_defaults::FILLED_AT;
use super::layout::CellSource;
use super::row_version::RowVersion;
use crate::errors::from_store;

/// What the entries of renumbered parents start with. No index has this OID.
const PREFIX: [u8; 4] = 2_u32.to_be_bytes();

/// Stands for a key. If two collide, a row is taken for renumbered although it is not, which is safe.
pub(crate) type KeyHash = u32;

/// The first key of a row that was inserted with a key which another had given up. No key has this hash.
pub(crate) const NO_KEY: KeyHash = 0;

/// What children call a renumbered parent. Its row id will not do, since a commit may still change that.
pub(crate) type Alias = [u8; 8];

/// What a listed child acknowledges when a cascade rewrites its key, so that it stays listed.
pub(crate) const NO_PARENT: Alias = [0; 8];

/// What a child acknowledges if its key was behind a fence, and is updated while it is no foreign key.
pub(crate) const BEHIND_FENCE: Alias = [1; 8];

/// Stands for the row whose first key has this hash, whether or not it is renumbered yet.
pub(crate) fn alias_by_first_key(key: KeyHash) -> Alias {
    u64::from(key).to_be_bytes()
}

/// A foreign key that a table had.
#[derive(Clone, Debug)]
pub(crate) struct DroppedKey {
    pub constraint: Oid,
    /// The positions of the table's own columns.
    pub columns: Vec<usize>,
    pub parent: Oid,
    /// The column of the parent that each pointed to.
    pub parent_columns: Vec<Oid>,
}

impl DroppedKey {
    /// Its columns in `child`, which is the table that had it.
    pub fn child_key<'a>(&'a self, child: &'a Table) -> ChildKey<'a> {
        ChildKey {
            child,
            columns: &self.columns,
            parent: self.parent,
        }
    }

    /// The hash of the key that a row of `child` points to. `None` if that is NULL, or has been dropped.
    pub fn hash(&self, child: &Table, row: &[Value], parent: &Table) -> Option<KeyHash> {
        let referenced = ReferencedKey::of(parent, &self.parent_columns)?;
        let mut values = Vec::new();
        for column in referenced.columns() {
            let place = self.parent_columns.iter().position(|it| *it == column)?;
            let position = *self.columns.get(place)?;
            values.push((&row[position], &child.columns[position].data_type));
        }
        referenced.hash_values(values)
    }
}

/// A row's first key, and the last ones that it has given up.
pub(crate) struct FormerKeys {
    pub alias: Alias,
    hashes: Vec<KeyHash>,
}

impl FormerKeys {
    /// So that a key which changes all the time does not make its row grow.
    const MAX: usize = 16;

    /// Two nodes that renumber a row at once give it the same alias.
    pub fn new(row: RowId) -> Self {
        Self {
            alias: (stable_hash(&row.0) as u64).to_be_bytes(),
            hashes: Vec::new(),
        }
    }

    /// For a row that was never renumbered, and that comes back after another has had its key. A late child may be either's.
    pub fn of_restored_row(first_key: KeyHash) -> Self {
        Self {
            alias: alias_by_first_key(first_key),
            hashes: vec![NO_KEY],
        }
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (alias, rest) = bytes.split_first_chunk()?;
        let hashes = rest.as_chunks().0.iter().take(Self::MAX);
        Some(Self {
            alias: *alias,
            hashes: hashes.map(|it| KeyHash::from_be_bytes(*it)).collect(),
        })
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.alias);
        out.extend(self.hashes.iter().flat_map(|it| it.to_be_bytes()));
    }

    pub fn push(&mut self, key: KeyHash) {
        if self.hashes.contains(&key) {
            return;
        }
        if self.hashes.len() == Self::MAX {
            self.hashes.remove(1);
        }
        self.hashes.push(key);
    }

    /// Whether `alias` stands for this row, in either way.
    pub fn answers_to(&self, alias: Alias) -> bool {
        alias == self.alias || Some(alias) == self.first().map(alias_by_first_key)
    }

    /// All but [`NO_KEY`].
    pub fn all(&self) -> impl Iterator<Item = KeyHash> {
        self.hashes.iter().copied().filter(|it| *it != NO_KEY)
    }

    pub fn first(&self) -> Option<KeyHash> {
        self.hashes.first().copied()
    }

    /// Records what a change of type has made of the first key.
    pub fn convert_first(&mut self, key: KeyHash) {
        self.hashes.retain(|it| *it != key);
        self.hashes.insert(0, key);
        self.hashes.truncate(Self::MAX);
    }
}

fn cell_within(range: Range<u32>, content: &impl Serialize) -> ColumnId {
    ColumnId(hash_within(content, range.start, range.end))
}

/// Columns of a table that a foreign key points to, or once did.
pub(crate) struct ReferencedKey<'a> {
    table: &'a Table,
    /// In the order of the columns' OIDs, which outlast indexes and constraints.
    pub positions: Vec<usize>,
}

impl<'a> ReferencedKey<'a> {
    pub fn new(table: &'a Table, mut positions: Vec<usize>) -> Self {
        positions.sort_by_key(|position| table.columns[*position].oid);
        Self { table, positions }
    }

    /// `None` if one of the columns has been dropped.
    pub fn of(table: &'a Table, columns: &[Oid]) -> Option<Self> {
        let positions = columns.iter().map(|column| table.position_of(*column));
        Some(Self::new(table, positions.collect::<Option<_>>()?))
    }

    fn columns(&self) -> Vec<Oid> {
        let oid = |position: &usize| self.table.columns[*position].oid;
        self.positions.iter().map(oid).collect()
    }

    /// The cell that holds a renumbered row's [`FormerKeys`].
    pub fn cell(&self) -> ColumnId {
        cell_within(FORMER_KEY_CELLS, &self.columns())
    }

    /// How often a `USING` has changed what the key's values mean.
    pub fn conversions(&self) -> usize {
        let history = |position: &usize| &self.table.columns[*position].storage.history;
        self.positions
            .iter()
            .map(|it| history(it).formulas().count())
            .sum()
    }

    /// It is made from the text of the values, which most casts keep, and differs after any other
    /// conversion. `None` if one of them is NULL.
    pub fn hash(&self, row: &[Value]) -> Option<KeyHash> {
        let value = |position: &usize| (&row[*position], &self.table.columns[*position].data_type);
        self.hash_values(self.positions.iter().map(value))
    }

    /// The same, given each of the key's values with its type.
    fn hash_values<'b>(
        &self,
        values: impl IntoIterator<Item = (&'b Value, &'b Type)>,
    ) -> Option<KeyHash> {
        let mut texts = Vec::new();
        for (value, data_type) in values {
            if value.is_null() {
                return None;
            }
            texts.push(value.to_text(data_type, &NoSession));
        }
        Some(hash_within(
            &(self.columns(), self.conversions(), texts),
            NO_KEY + 1,
            KeyHash::MAX,
        ))
    }
}

/// The former keys of a row, for each of which it has an entry.
fn marks(document: &Document) -> Vec<KeyHash> {
    let is_mark = |cell: &Cell| FORMER_KEY_CELLS.contains(&cell.column.0);
    let mut hashes = Vec::new();
    // Nearly no row has any, and this is the quicker way to find that out.
    if document.may_reach_column(ColumnId(FORMER_KEY_CELLS.start)) {
        for cell in document.columns().filter(|cell| is_mark(cell)) {
            hashes.extend(
                FormerKeys::decode(&cell.value)
                    .into_iter()
                    .flat_map(|it| it.hashes),
            );
        }
    }
    hashes
}

/// Says how a row's entries change, and tells whether they do. Each side is given if it is visible.
pub(crate) fn derive(
    key: RowKey,
    old: Option<&Document>,
    new: Option<&Document>,
    out: &mut Derived,
) -> bool {
    let old_marks = old.map(marks).unwrap_or_default();
    let new_marks = new.map(marks).unwrap_or_default();
    // By elements: `memcmp` of two empty vectors, which nearly every row has, takes some processors 100 ns.
    if old_marks.iter().eq(&new_marks) {
        return false;
    }
    let entry = |hash: KeyHash| {
        let mut entry = [PREFIX, key.table.0.to_be_bytes(), hash.to_be_bytes()].concat();
        keys::push_row_id(&mut entry, key.row);
        entry
    };
    for hash in old_marks.iter().filter(|it| !new_marks.contains(it)) {
        out.delete(&entry(*hash));
    }
    for hash in new_marks.iter().filter(|it| !old_marks.contains(it)) {
        out.put(&entry(*hash), &[]);
    }
    true
}

/// Whether any committed row of a table is renumbered, or has given up the key with this hash.
pub(crate) fn has_entry(
    stored: &siding_store::Snapshot,
    table: Oid,
    former_key: Option<KeyHash>,
) -> Result<bool> {
    let mut prefix = table.to_be_bytes().to_vec();
    prefix.extend(former_key.iter().flat_map(|hash| hash.to_be_bytes()));
    let span = Span::prefixed(&prefix);
    let mut entries = stored.entry_reader(PREFIX);
    entries.seek(&span.start, Some(&span.end), Direction::Forward);
    Ok(entries.advance().map_err(from_store)?.is_some())
}

/// The committed rows of a table that have given up the key with this hash.
pub(crate) fn former_holders(
    stored: &siding_store::Snapshot,
    table: Oid,
    former_key: KeyHash,
) -> Result<Vec<RowId>> {
    let span = Span::prefixed(&[table.to_be_bytes(), former_key.to_be_bytes()].concat());
    let mut entries = stored.entry_reader(PREFIX);
    entries.seek(&span.start, Some(&span.end), Direction::Forward);
    let mut rows = Vec::new();
    while let Some((entry, _)) = entries.advance().map_err(from_store)? {
        rows.extend(entry.last_chunk().map(|id| RowId(u128::from_be_bytes(*id))));
    }
    Ok(rows)
}

/// Whether a row acknowledges any parent.
pub(crate) fn has_acknowledgement(document: &Document) -> bool {
    let mut cells = document.cells().iter();
    document.may_reach_column(ColumnId(ACKNOWLEDGEMENT_CELLS.start))
        && cells.any(|cell| ACKNOWLEDGEMENT_CELLS.contains(&cell.column.0))
}

/// Which write gave a cell its value.
#[derive(Clone, Copy)]
enum Write {
    /// The transaction that is running.
    Own,
    /// Its time and author as one number, or 0 if the value is the column's default.
    Stored(u128),
}

impl Write {
    fn of(row: &RowVersion, seen: &Document, cell: ColumnId) -> Self {
        let source = source_of_conversion(row, cell).filter(|_| !seen.is_empty());
        if source.is_none() && row.change(cell).is_some() {
            return Self::Own;
        }
        let version = seen.cell(source.unwrap_or(cell)).map(|cell| cell.version);
        let version = version.filter(|it| it.time != FILLED_AT);
        Self::Stored(version.map_or(0, write_number))
    }

    fn is_same_as(self, other: Self) -> bool {
        match (self, other) {
            (Self::Own, Self::Own) => true,
            (Self::Stored(left), Self::Stored(right)) => is_same_write(left, right),
            _ => false,
        }
    }
}

/// A write's time and author as one number.
pub(crate) fn write_number(version: Version) -> u128 {
    u128::from(version.time.micros) << 64 | u128::from(version.author.0)
}

/// Converting a value counts on from its write's number, and is no new write.
pub(crate) fn is_same_write(left: u128, right: u128) -> bool {
    const CONVERSIONS_MAX: u128 = 1 << 16;
    left.abs_diff(right) < CONVERSIONS_MAX
}

/// How a child stands with the rows that have the key which it points to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Parentage {
    /// No row has the key.
    Orphan,
    /// It was written under another row.
    Wrong,
    /// A renumbered row has its first key back.
    Implied,
    /// A row that was never renumbered has the key, or one that the child acknowledges.
    Certain,
}

/// What a child says of its parent.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Acknowledgement {
    /// Its key was written for this row.
    Made(Alias),
    /// It meant this row, until its key was updated while the foreign key was dropped.
    Carried(Alias),
}

/// The last byte of an acknowledgement that is carried.
const CARRIED: u8 = 2;

/// The columns by which a table points to another, with a foreign key or after it was dropped.
#[derive(Clone, Copy)]
pub(crate) struct ChildKey<'a> {
    pub child: &'a Table,
    pub columns: &'a [usize],
    parent: Oid,
}

impl ChildKey<'_> {
    /// It outlasts the constraint, which a migration may drop and add again.
    pub fn acknowledgement_cell(&self) -> ColumnId {
        let oid = |position: &usize| self.child.columns[*position].oid;
        let columns = Vec::from_iter(self.columns.iter().map(oid));
        cell_within(ACKNOWLEDGEMENT_CELLS, &(columns, self.parent))
    }

    /// What a child's cell holds to say that its foreign key, as it is now, means a parent.
    pub fn acknowledgement(&self, child: &RowVersion, meant: Acknowledgement) -> Result<Vec<u8>> {
        let (Acknowledgement::Made(parent) | Acknowledgement::Carried(parent)) = meant;
        let seen = child.seen()?;
        let mut bytes = parent.to_vec();
        for position in self.columns {
            match Write::of(child, &seen, self.child.columns[*position].storage.cell) {
                Write::Own => bytes.push(0),
                Write::Stored(number) => {
                    bytes.push(1);
                    bytes.extend(number.to_be_bytes());
                }
            }
        }
        if let Acknowledgement::Carried(_) = meant {
            bytes.push(CARRIED);
        }
        Ok(bytes)
    }

    /// The parent that a child acknowledges, unless another write of its foreign key has won since.
    pub fn acknowledged_parent(&self, child: &RowVersion) -> Result<Option<Acknowledgement>> {
        let cell = self.acknowledgement_cell();
        let Some(bytes) = child.cell_value(cell)? else {
            return Ok(None);
        };
        let Some((parent, mut rest)) = bytes.split_first_chunk() else {
            return Ok(None);
        };
        let seen = child.seen()?;
        for position in self.columns {
            let meant = match rest {
                [0, later @ ..] => {
                    rest = later;
                    Write::of(child, &seen, cell)
                }
                [1, later @ ..] if let Some((number, later)) = later.split_first_chunk() => {
                    rest = later;
                    Write::Stored(u128::from_be_bytes(*number))
                }
                _ => return Ok(None),
            };
            let actual = Write::of(child, &seen, self.child.columns[*position].storage.cell);
            if !meant.is_same_as(actual) {
                return Ok(None);
            }
        }
        if rest == [CARRIED] {
            return Ok(Some(Acknowledgement::Carried(*parent)));
        }
        Ok(Some(Acknowledgement::Made(*parent)))
    }

    /// Whether a child's key was written too late for a conversion of its parent's key.
    pub fn is_behind_fence(&self, child: &RowVersion) -> Result<bool> {
        for position in self.columns {
            if self.child.columns[*position].is_behind_fence_in(child)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Link<'_> {
    /// The columns of the child.
    pub fn child_key(&self) -> ChildKey<'_> {
        ChildKey {
            child: self.child,
            columns: &self.key.columns,
            parent: self.parent.oid,
        }
    }

    /// The columns of the parent that it points to.
    pub fn referenced_key(&self) -> ReferencedKey<'_> {
        ReferencedKey::new(self.parent, self.key.parent_columns.clone())
    }
}
