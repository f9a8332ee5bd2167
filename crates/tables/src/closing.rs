//! How rows leave the global scope: they are closed, every member answers a roll call, and they are inserted anew.
//!
//! Every node has a row of the global scope, and may write it for as long as it keeps its id. To give it another id
//! while somebody still writes the old one would tear that transaction. So:
//!
//! 1. A row is *closed* if it is in the global scope, and its table's rule puts rows elsewhere. A node that knows the
//!    rule refuses to change it (`transaction/rescoping.rs`).
//! 2. Each node that has a closed row says so, in a write that follows all of its earlier ones (`roll_call.rs`).
//! 3. Whoever has all answers therefore has every write to those rows. One depot then replaces them (`mover.rs`).
//!
//! That depot holds the right to change the schema. So whatever else holds it may still write closed rows: DDL, and the
//! repair of a row that cannot move. `rescue.rs` is for a move of which only a part survives.
//!
//! ```text
//! a closed row's entry:   | 7: 4 | table's OID: 4 | row id: 16 |
//! ```

mod mover;
pub(crate) mod rescue;
mod roll_call;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use siding_members::RELEASES;
use siding_store::{Derived, Direction, Document, Location, RowKey, ScopeId, Snapshot, TableId};
use siding_values::{Error, Result, error};

pub(crate) use self::mover::{Mover, Occasion, Progress};
pub(crate) use self::roll_call::RollCall;
use crate::catalog::{Catalog, Definition, Oid, ScopeRule, Table, stored};
use crate::database::Database;
use crate::derive::StoredSchema;
use crate::errors::from_store;
use crate::keys::{self, Span};
use crate::scopes;

/// What the entries of closed rows start with. No index has this OID.
const PREFIX: [u8; 4] = 7_u32.to_be_bytes();

/// What has happened to this store since it was opened, or before. Most never see either, and are spared all look-ups.
#[derive(Default)]
pub(crate) struct Signs {
    has_had_closed_rows: AtomicBool,
    has_releases: AtomicBool,
    /// Whether one of those is sure to have been here before any merge that is running.
    has_earlier_releases: AtomicBool,
}

impl Signs {
    fn of(stored: &Snapshot) -> &Self {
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
            Self::of(stored).note_release(false);
        }
        Ok(())
    }

    pub fn note_release(&self, is_merged: bool) {
        self.has_releases.store(true, Ordering::Relaxed);
        if !is_merged {
            self.has_earlier_releases.store(true, Ordering::Relaxed);
        }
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

/// A table with closed rows, as `siding.rules` shows it.
pub struct ClosedTable {
    pub table: Oid,
    pub rows: u64,
    /// The names of the members that have yet to answer.
    pub awaited: Vec<String>,
}

impl Database {
    /// The tables that have closed rows now.
    pub fn closed_tables(&self) -> Result<Vec<ClosedTable>> {
        let (stored, mut found) = (self.store().snapshot(), Vec::new());
        for table in tables_with_closed_rows(&stored)? {
            let awaited =
                roll_call::awaited(&stored, &table, self.other_members().unwrap_or_default())?;
            found.push(ClosedTable {
                table: table.oid,
                rows: closed_rows(&stored, table.oid).try_fold(0, |n, row| row.map(|_| n + 1))?,
                awaited: roll_call::names(&stored, &awaited)?,
            });
        }
        Ok(found)
    }

    /// Answers roll calls, and moves closed rows if that falls to this node.
    pub(crate) fn tend_closed_rows(self: &Arc<Self>, occasion: Occasion) -> Result<Progress> {
        // Such a node does not yet know all that it has written.
        let is_ready = self.checker.interpreter().is_some_and(|it| it.is_ready());
        if !is_ready || self.store().needs_salvage() {
            return Ok(Progress::PutOff);
        }
        let has_answered = self.roll_call.answer(self.store())?;
        let progress = self.mover.move_rows(self, occasion)?;
        Ok(if has_answered {
            progress
        } else {
            Progress::PutOff
        })
    }
}

/// Whether [`Database::tend_closed_rows`] may find anything to do. It reads nothing from disk.
pub(crate) fn may_need_tending(stored: &Snapshot) -> bool {
    may_have_closed_rows(stored) || stored.row_count(roll_call::PROBES) > 0
}

pub(crate) fn may_have_closed_rows(stored: &Snapshot) -> bool {
    let signs = Signs::of(stored);
    signs.has_had_closed_rows.load(Ordering::Relaxed)
}

/// The table, the one that it takes its scope from, and so on. Unlike [`scopes::lineage`] it passes a key whose index
/// a migration has dropped for a moment, which must neither close rows nor open them.
fn rule_chain<'a>(catalog: &'a Catalog, table: &'a Table) -> impl Iterator<Item = &'a Table> {
    let parent = |table: &&Table| {
        let ScopeRule::Parent(key) = table.scope else {
            return None;
        };
        let former = || match catalog.objects.any(key)? {
            Definition::Constraint(constraint) => Some(constraint.foreign_key()?.parent),
            _ => None,
        };
        Some(&**catalog.table(scopes::parent_table(table).or_else(former)?)?)
    };
    std::iter::successors(Some(table), parent).take(scopes::DEPTH_MAX + 1)
}

/// Each table of the [`rule_chain`], with the time at which its rule was written.
fn rule_times(stored: &Snapshot, table: &Table) -> Result<Vec<(Oid, Option<u64>)>> {
    let mut times = Vec::new();
    for ruled in rule_chain(Database::catalog_of(stored), table) {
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

/// For a row that is visible, or empty.
pub(crate) fn is_closed(catalog: &Catalog, table: &Table, row: &Document) -> bool {
    // This runs for every merged row. The global scope's cells come first, so nearly all stop here.
    let first_scope = row.cells().first().map(|cell| cell.scope);
    first_scope == Some(ScopeId::GLOBAL)
        && is_confined(catalog, table)
        && row.scope() == Some(ScopeId::GLOBAL)
}

/// The table of a stored row, if that is visible and closed.
pub(crate) fn table_if_closed<'a>(
    catalog: &'a Catalog,
    key: RowKey,
    row: &Document,
) -> Option<&'a Arc<Table>> {
    let table = catalog.table(key.table.0)?;
    (row.is_visible() && is_closed(catalog, table, row)).then_some(table)
}

/// Whether a stored row may be moved to `wanted` under its own id. None leaves the global scope so, and none follows a
/// closed parent there.
pub(crate) fn may_move(catalog: &Catalog, table: &Table, row: &Document, wanted: Location) -> bool {
    match (row.scope(), wanted.scope) {
        (None, _) | (Some(ScopeId::GLOBAL), ScopeId::GLOBAL) => true,
        (Some(ScopeId::GLOBAL), _) => false,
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

fn tables_with_closed_rows(stored: &Snapshot) -> Result<Vec<Arc<Table>>> {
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
        tables.extend(Database::catalog_of(stored).table(oid).cloned());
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
        "It moves once every node has heard of the table's rule. siding.rules shows which are awaited.",
    )
}
