//! Which rows of a materialized view count, after nodes have refreshed it without hearing of each other.
//!
//! A refresh deletes the rows that it saw and inserts new ones. Two concurrent refreshes therefore
//! leave two whole results in the table, and every sum over it would double. So scans show only the
//! rows of the latest refresh, and the next one deletes them all.
//!
//! All rows of one refresh were inserted with one version. Each has an entry that sorts by it:
//!
//! ```text
//! key:    | 1: 4 | view's OID: 4 | made for depots: 1 | time: 8 | writer: 8 | row id: 16 |
//! value:  | is a placeholder: 1 |
//! ```
//!
//! A refresh that was made for the depots alone beats any other, whose node had not heard that the
//! view reads scoped rows. A refresh with no rows inserts a *placeholder*, which no query sees, so
//! that it can win too.

use siding_store::{
    ColumnId, Derived, Direction, Document, Location, RowId, RowKey, ScopeId, Snapshot, Store,
    TableId, WriteSet,
};
use siding_values::{Result, Value, cell};

use crate::errors::from_store;
use crate::schema::catalog::identity::COLUMN_CELLS;
use crate::schema::catalog::{Oid, ScopeRule, Table};
use crate::schema::keys;

/// What these entries start with. No index has this OID.
const PREFIX: [u8; 4] = 1_u32.to_be_bytes();

/// The only cell of a placeholder. It is no column's.
const PLACEHOLDER: ColumnId = ColumnId(COLUMN_CELLS.end);

/// For a row of a materialized view.
pub(crate) fn is_placeholder(document: &Document) -> bool {
    document.cell(PLACEHOLDER).is_some()
}

/// Records that `view` has been refreshed, and has no rows.
pub(crate) fn insert_placeholder(store: &Store, view: &Table, draft: &mut WriteSet) -> Result<()> {
    let scope = match view.scope {
        ScopeRule::Depots => ScopeId::DEPOTS,
        _ => ScopeId::GLOBAL,
    };
    let key = view.key(store.new_row_id(TableId(view.oid), scope));
    let cells = [(PLACEHOLDER, cell::to_vec(&Value::Bool(true)))];
    draft
        .insert(key, Location::of(scope), cells)
        .map_err(from_store)
}

/// Says how a row's entry changes. Each side is given if it is a visible row of a materialized view.
pub(crate) fn derive(
    key: RowKey,
    old: Option<&Document>,
    new: Option<&Document>,
    out: &mut Derived,
) {
    let old_entry = old.and_then(|document| entry(key, document));
    let new_entry = new.and_then(|document| entry(key, document));
    if old_entry == new_entry {
        return;
    }
    if let Some(entry) = old_entry {
        out.delete(&entry);
    }
    if let Some(entry) = new_entry {
        out.put(&entry, &[new.is_some_and(is_placeholder).into()]);
    }
}

fn entry(key: RowKey, document: &Document) -> Option<Vec<u8>> {
    // Only the insert writes this cell.
    let inserted = document.cell(ColumnId::LOCATION)?.version;
    let mut entry = PREFIX.to_vec();
    entry.extend(key.table.0.to_be_bytes());
    entry.push(key.row.is_born_in(ScopeId::DEPOTS).into());
    entry.extend(inserted.time.micros.to_be_bytes());
    entry.extend(inserted.author.0.to_be_bytes());
    keys::push_row_id(&mut entry, key.row);
    Some(entry)
}

/// The rows that one refresh inserted, known by the first and the last of their ids.
#[derive(Clone, Copy)]
pub(crate) struct Refresh {
    first: RowId,
    last: RowId,
    is_empty: bool,
}

impl Refresh {
    /// The latest refresh of `view`. Finding it takes two look-ups.
    pub fn latest(stored: &Snapshot, view: Oid) -> Result<Option<Self>> {
        let mut entries = stored.entry_reader(PREFIX);
        let next_view = view.checked_add(1).map(Oid::to_be_bytes);
        let end = next_view.as_ref().map(|oid| &oid[..]);

        entries.seek(&view.to_be_bytes(), end, Direction::Backward);
        let Some((entry, value)) = entries.advance().map_err(from_store)? else {
            return Ok(None);
        };
        let is_empty = value == [1];
        let (view_and_version, last) = keys::split(entry)?;
        let start = view_and_version.to_vec();

        entries.seek(&start, end, Direction::Forward);
        let Some((entry, _)) = entries.advance().map_err(from_store)? else {
            return Ok(None);
        };
        let (_, first) = keys::split(entry)?;
        Ok(Some(Self {
            first,
            last,
            is_empty,
        }))
    }

    /// Whether `row`, which is in this refresh's view, is part of its result.
    ///
    /// A concurrent refresh ran on another node, so its ids are of another series. One refresh
    /// spans two series only if the counter of the first ran out.
    pub fn has(self, row: RowId) -> bool {
        !self.is_empty && self.has_inserted(row)
    }

    /// The same, or it is the refresh's placeholder.
    pub fn has_inserted(self, row: RowId) -> bool {
        [self.first.series(), self.last.series()].contains(&row.series())
    }
}
