//! How rows leave the global scope: they are closed, every member answers a roll call, and they are inserted anew.
//!
//! Every node has a row of the global scope, and may write it for as long as it keeps its id. To give it another id
//! while somebody still writes the old one would tear that transaction. So:
//!
//! 1. A row is *closed* if it is in the global scope, and its table's rule puts rows elsewhere. A node that knows the
//!    rule refuses to change it (`database/transaction/rescoping.rs`).
//! 2. Each node that has a closed row says so, in a write that follows all of its earlier ones (`database/moving/roll_call.rs`).
//! 3. Whoever has all answers therefore has every write to those rows. One depot replaces them once those are safe (`database/moving/mover.rs`).
//!
//! Under `nulls => 'everywhere'` some rows [stay open](has_open_rows) in the global scope. A depot that gives one a scope
//! states the rule again, which closes the row and its children, and starts another roll call.
//!
//! That depot holds the right to change the schema. So whatever else holds it may still write closed rows: DDL, and the
//! repair of a row that cannot move. `database/moving/rescue.rs` is for a move of which only a part survives.
//!
//! ```text
//! a closed row's entry:   | 7: 4 | table's OID: 4 | row id: 16 |
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::Mutex;
use siding_members::RELEASES;
use siding_store::{
    Cell, ColumnId, Derived, Direction, Document, Location, NodeId, RowId, RowKey, ScopeId,
    Snapshot, TableId,
};
use siding_values::{Error, Result, error};

use super::lost_updates::Columns;
use super::{StoredSchema, catalog_of, flaws};
use crate::errors::from_store;
use crate::schema::catalog::{Catalog, Oid, ScopeRule, Table, stored};
use crate::schema::keys::{self, Span};
use crate::schema::layout::{LazyRow, RowBuffers};
use crate::schema::{retention, scopes};

/// What the entries of closed rows start with. No index has this OID.
const PREFIX: [u8; 4] = 7_u32.to_be_bytes();

/// The tags of the notes that `database/moving/rescue.rs` reads.
pub(crate) const REPLACED: u8 = b's';
pub(crate) const COLLECTED: u8 = b'g';

/// What has happened to this store since it was opened, or before. Most never see either, and are spared all look-ups.
#[derive(Default)]
pub(crate) struct Signs {
    has_had_closed_rows: AtomicBool,
    has_releases: AtomicBool,
    /// Whether one of those is sure to have been here before any merge that is running.
    pub has_earlier_releases: AtomicBool,
    /// When each table last had a row [noted](Self::note_replaced) for a rescue.
    replaced_at: Mutex<BTreeMap<TableId, Instant>>,
    pub calls: super::earlier_rows::KnownCalls,
    pub overtaken: super::overtaken::OvertakenTables,
    pub private_rows: super::private_rows::PrivateRows,
}

impl Signs {
    pub fn of(stored: &Snapshot) -> &Self {
        StoredSchema::closing_signs(&**stored.schema())
    }

    pub fn load(stored: &Snapshot) -> Result<()> {
        let mut entries = stored.entry_reader(PREFIX);
        entries.seek(&[], None, Direction::Forward);
        if entries.advance().map_err(from_store)?.is_some() {
            let signs = Self::of(stored);
            signs.has_had_closed_rows.store(true, Ordering::Relaxed);
        }
        if stored.row_count(RELEASES) > 0 {
            let signs = Self::of(stored);
            signs.note_release();
            signs.has_earlier_releases.store(true, Ordering::Relaxed);
        }
        Self::of(stored).private_rows.load(stored)
    }

    pub fn note_release(&self) {
        self.has_releases.store(true, Ordering::Relaxed);
    }

    /// Before a merge: takes in the releases that `node`, whose store this is, has made itself. Deriving cannot tell those from a peer's.
    pub fn note_own_releases(stored: &Snapshot, node: NodeId) -> siding_store::Result<()> {
        let earlier = &Self::of(stored).has_earlier_releases;
        if earlier.load(Ordering::Relaxed) || stored.row_count(RELEASES) == 0 {
            return Ok(());
        }
        for row in stored.rows(RELEASES).documents() {
            let (_, row) = row?;
            for cell in row.columns() {
                if stored.written_by(&row, cell)? == Some(node) {
                    earlier.store(true, Ordering::Relaxed);
                }
            }
        }
        Ok(())
    }

    /// Notes a row that is, or may be, being replaced by its successor, and tells whether it did. Only a release lets
    /// half of a transaction be merged.
    pub fn note_replaced(
        &self,
        catalog: &Catalog,
        key: RowKey,
        old: &Document,
        new: &Document,
        out: &mut Derived,
    ) -> bool {
        if !self.has_releases.load(Ordering::Relaxed) || !old.is_visible() || new.is_visible() {
            return false;
        }
        // A release that comes with the merge is from a depot that has seen to its rows, and may have deleted some since.
        let is_collected = self.has_earlier_releases.load(Ordering::Relaxed)
            && new.cell(ColumnId::DELETED).is_none()
            && (table_if_closed(catalog, key, old).is_some() || ages(catalog, key));
        let tag = match new.successor(key) {
            Some(_) => REPLACED,
            None if is_collected => COLLECTED,
            None => return false,
        };
        let mut note = [&[tag][..], &key.to_bytes()].concat();
        old.encode(&mut note);
        out.note_urgently(&note);
        self.replaced_at.lock().insert(key.table, Instant::now());
        true
    }

    /// The tables that have had such a note in this run, each with the time of its last.
    pub fn last_replacements(&self) -> BTreeMap<TableId, Instant> {
        if !self.has_releases.load(Ordering::Relaxed) {
            return BTreeMap::new();
        }
        self.replaced_at.lock().clone()
    }

    /// Says how a row's entry changes.
    pub fn derive(&self, key: RowKey, was_closed: bool, is_closed: bool, out: &mut Derived) {
        let entry = || [&PREFIX[..], &key.to_bytes()].concat();
        if is_closed && !was_closed {
            self.has_had_closed_rows.store(true, Ordering::Relaxed);
            out.put(&entry(), &[]);
        } else if was_closed && !is_closed {
            out.delete(&entry());
        }
    }
}

/// Whether the row may be an [earlier](super::earlier_rows) one.
fn ages(catalog: &Catalog, key: RowKey) -> bool {
    (catalog.table(key.table.0)).is_some_and(|it| retention::ages(catalog, it))
}

pub(crate) fn may_have_closed_rows(stored: &Snapshot) -> bool {
    let signs = Signs::of(stored);
    signs.has_had_closed_rows.load(Ordering::Relaxed)
}

/// The table, the one that it takes its scope from, and so on. Unlike [`scopes::lineage`] it passes a key whose index
/// a migration has dropped for a moment, which must neither close rows nor open them.
pub(crate) fn rule_chain<'a>(
    catalog: &'a Catalog,
    table: &'a Table,
) -> impl Iterator<Item = &'a Table> {
    scopes::walk_up(catalog, table, move |table| {
        let key = match table.scope {
            ScopeRule::Parent(key) if table.scope_key.is_none() => Some(key),
            _ => None,
        };
        let named = key.and(table.scope_options.keyless.as_ref());
        let named = named.into_iter().flat_map(|rule| &rule.parents);
        let keys = key.into_iter().chain(named.filter_map(|it| it.key));
        let former = keys.filter_map(move |key| catalog.parent_ever(key));
        former.chain(scopes::parent_tables(table))
    })
}

/// Each table of the [`rule_chain`], with the time at which its rule was written.
pub(crate) fn rule_times(stored: &Snapshot, table: &Table) -> Result<Vec<(Oid, Option<u64>)>> {
    let mut times = Vec::new();
    for ruled in rule_chain(catalog_of(stored), table) {
        let definition = stored.document(stored::key(ruled.oid));
        let definition = definition.map_err(from_store)?;
        let rule = stored::cells_for(&definition, stored::SCOPE).next();
        times.push((ruled.oid, rule.map(|cell| cell.version.time.micros)));
    }
    Ok(times)
}

/// Whether the table's rule keeps its rows out of the global scope.
pub(crate) fn is_confined(catalog: &Catalog, table: &Table) -> bool {
    rule_chain(catalog, table).any(|it| {
        matches!(
            it.scope,
            ScopeRule::Column(_) | ScopeRule::Depots | ScopeRule::LOST_COLUMN
        )
    })
}

/// Whether it lets some stay there all the same: those with a NULL scope, and the children of rows that every node has.
pub(crate) fn has_open_rows(catalog: &Catalog, table: &Table) -> bool {
    let lets_stay = |it: &Table| match it.scope {
        ScopeRule::Global => true,
        ScopeRule::Column(_) | ScopeRule::Parent(_) => it.scope_options.nulls_everywhere,
        ScopeRule::Depots | ScopeRule::Local => false,
    };
    is_confined(catalog, table) && rule_chain(catalog, table).any(lets_stay)
}

/// For a row that is visible, or empty.
pub(crate) fn is_closed(catalog: &Catalog, table: &Table, row: &Document) -> bool {
    is_global_despite_rule(catalog, table, row)
        && !(has_open_rows(catalog, table) && is_open(table, row))
}

/// It must follow from the row alone. So a child is closed by taking the parent out of its location.
fn is_open(table: &Table, row: &Document) -> bool {
    let has_parent = row.location().is_some_and(|it| it.parent.is_some());
    if has_parent && matches!(table.scope, ScopeRule::Parent(_)) {
        return true;
    }
    let mut buffers = RowBuffers::default();
    // The id serves only to load large values, and a value that fails to load is no NULL.
    let mut row = LazyRow::new(table, RowId(0), row, &mut buffers);
    scopes::has_null_scope(table, row.with(scopes::deciding_columns(table)))
        && row.failure.is_none()
}

/// Whether the row is in the global scope, and its table [is confined](is_confined).
pub(crate) fn is_global_despite_rule(catalog: &Catalog, table: &Table, row: &Document) -> bool {
    // This runs for every merged row. The global scope's cells come first, so nearly all stop here.
    let first_scope = row.cells().first().map(|cell| cell.scope);
    first_scope == Some(ScopeId::GLOBAL)
        && is_confined(catalog, table)
        && row.scope() == Some(ScopeId::GLOBAL)
}

/// Whether this is a deleted row that lists values to every node, although its table's rule keeps rows from them.
pub(crate) fn is_closed_grave(catalog: &Catalog, key: RowKey, row: &Document) -> bool {
    let is_global = |cell: &Cell| cell.scope == ScopeId::GLOBAL;
    let has_entries = || {
        flaws::lost_writes(catalog, key.table.0, row)
            .next()
            .is_some()
            || !Columns::new(catalog, key.table.0).lost(row).is_empty()
    };
    // Cells that it has left in an earlier scope must not matter, since only some nodes have those.
    row.cells().first().is_some_and(is_global)
        && catalog
            .table(key.table.0)
            .is_some_and(|it| is_closed(catalog, it, row))
        && row.is_deleted()
        && has_entries()
}

/// The table of a stored row, if that is closed.
pub(crate) fn table_if_closed<'a>(
    catalog: &'a Catalog,
    key: RowKey,
    row: &Document,
) -> Option<&'a Arc<Table>> {
    let table = catalog.table(key.table.0)?;
    let is_closed = row.is_visible() && is_closed(catalog, table, row);
    (is_closed || is_closed_grave(catalog, key, row)).then_some(table)
}

/// Whether a stored row may be moved to `wanted` under its own id. None leaves the global scope so, and none follows a
/// closed parent there.
pub(crate) fn may_move(catalog: &Catalog, table: &Table, row: &Document, wanted: Location) -> bool {
    match (row.scope(), wanted.scope) {
        (None, _) | (Some(ScopeId::GLOBAL), ScopeId::GLOBAL) => true,
        (Some(ScopeId::LOCAL), ScopeId::LOCAL) => true,
        (Some(ScopeId::GLOBAL | ScopeId::LOCAL), _) | (_, ScopeId::LOCAL) => false,
        (_, ScopeId::GLOBAL) => !is_confined(catalog, table),
        _ => true,
    }
}

pub(crate) fn closed_rows(
    stored: &Snapshot,
    table: Oid,
) -> impl Iterator<Item = Result<RowKey>> + use<> {
    let span = Span::prefixed(&table.to_be_bytes());
    let mut entries = stored.entry_reader(PREFIX);
    entries.seek(&span.start, Some(&span.end), Direction::Forward);
    let mut next = move || match entries.advance().map_err(from_store)? {
        Some((entry, _)) => Ok(Some(RowKey::new(TableId(table), keys::split(entry)?.1))),
        None => Ok(None),
    };
    std::iter::from_fn(move || next().transpose())
}

pub(crate) fn has_closed_rows(stored: &Snapshot, table: Oid) -> Result<bool> {
    Ok(may_have_closed_rows(stored) && closed_rows(stored, table).next().transpose()?.is_some())
}

pub(crate) fn tables_with_closed_rows(stored: &Snapshot) -> Result<Vec<Arc<Table>>> {
    let mut tables = Vec::new();
    let mut entries = stored.entry_reader(PREFIX);
    let mut next = may_have_closed_rows(stored).then_some(0 as Oid);
    while let Some(first) = next {
        entries.seek(&first.to_be_bytes(), None, Direction::Forward);
        let Some((entry, _)) = entries.advance().map_err(from_store)? else {
            break;
        };
        let oid = keys::split(entry)?.0.last_chunk().copied();
        let oid = oid.ok_or_else(|| Error::corrupt("the entry of a closed row is too short"))?;
        let oid = Oid::from_be_bytes(oid);
        tables.extend(catalog_of(stored).table(oid).cloned());
        next = oid.checked_add(1);
    }
    Ok(tables)
}

/// For a statement that would do `what` to a closed row of `table`.
pub(crate) fn refusal(table: &Table, what: &str) -> Error {
    let error = error!(
        OBJECT_NOT_IN_PREREQUISITE_STATE,
        "cannot {what} a row of table \"{}\" that is closed until it has moved to its scope",
        table.name
    );
    error.with_hint(
        "It moves once every node has heard of the table's rule, and a second full depot or a backup has it. siding.rules shows what is awaited.",
    )
}
