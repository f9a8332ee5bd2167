//! The copies of moved rows that 0.5.0 has left on tablets. No later release makes any, since `safeguard.rs` keeps rows from moving too early.
//!
//! Under 0.5.0 a move could leave a row on one depot alone. So a node set a *spare* of each closed row that it had written
//! aside, which no query or peer sees. That may be the last copy, and is kept for 30 days after the move.
//!
//! If a release gives the move up, the node *returns* the spare, as a row of one of its own scopes. No node may hold that which has never had the
//! row, so the spare may have to wait for such a scope. A full depot merges that into the
//! row's successor and deletes it. Cells are not signed, so it takes only rows whose move it knows to be lost, from nodes that have had them.
//!
//! ```text
//! a spare:   | "tables/spare " | table: 4 | row id: 16 |   ->   | times returned: 1 | the document |
//! RETURNED:  a row of any id                               ->   | table: 4 | row id: 16 | the document |
//! ```

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use siding_members::{RELEASES, Roster};
use siding_store::{
    BlobId, Ceiling, Cell, ColumnId, Departure, Document, Location, NodeId, RowKey, ScopeId,
    ScopeSet, Snapshot, Store, Successor, TableId, WriteSet,
};
use siding_values::Result;

use super::itinerary::{self, Itinerary};
use super::rescue::{Move, for_each_move, has_dead_successor};
use crate::database::Database;
use crate::derive::closing::rule_chain;
use crate::errors::{from_members, from_store};
use crate::portions::Portions;
use crate::read::locator::Locator;
use crate::read::snapshot;
use crate::schema::catalog::{Table, stored};

const PREFIX: &[u8] = b"tables/spare ";
const RETURNED: TableId = TableId::RETURNED_SPARES;
const COPY: ColumnId = ColumnId::FIRST_USER;
const DAY_MICROS: u64 = 24 * 3600 * 1_000_000;
const KEPT_MICROS: u64 = 30 * DAY_MICROS;

fn local_key(key: RowKey) -> Vec<u8> {
    [PREFIX, &key.to_bytes()].concat()
}

/// Looks after this node's spares.
#[derive(Default)]
pub(crate) struct Spares {
    /// The numbers of releases and of recorded moves, the day, and the node's scopes, when they were last gone through.
    reviewed: Mutex<([u64; 3], BTreeSet<ScopeId>)>,
}

impl Spares {
    /// Returns those whose move is lost, and drops those that are no longer needed.
    pub(crate) fn review(&self, store: &Store) -> Result<()> {
        let (stored, now) = (store.snapshot(), (store.options().clock)());
        let shown = match stored.shown_scopes() {
            ScopeSet::Only(shown) => shown.to_set(),
            // It may have been a tablet at the move.
            ScopeSet::Everything => BTreeSet::from([ScopeId::DEPOTS]),
        };
        let counts = [RELEASES, itinerary::TABLE].map(|table| stored.row_count(table));
        let state = ([counts[0], counts[1], now / DAY_MICROS], shown.clone());
        if *self.reviewed.lock() == state {
            return Ok(());
        }
        let keys = stored.locals(PREFIX).decoded(|key, _| Ok(row_in(key)));
        let keys = keys.filter_map(siding_store::Result::transpose);
        let keys = keys
            .collect::<siding_store::Result<_>>()
            .map_err(from_store)?;
        let mut portions = Portions::new(store, &stored);
        let mut routes = BTreeMap::new();
        for (key, moves) in moves_of(&stored, keys)? {
            let local = local_key(key);
            let Some(mut spare) = stored.local(&local).map_err(from_store)? else {
                continue;
            };
            let losses = moves.iter().filter(|it| it.is_lost).count();
            let losses = u8::try_from(losses).unwrap_or(u8::MAX);
            let is_over = match moves.iter().map(|it| it.version.time.micros).max() {
                Some(moved_at) => {
                    moved_at.saturating_add(KEPT_MICROS) < now
                        || moves
                            .iter()
                            .any(|it| !it.is_lost && shown.contains(&it.scope))
                }
                None => !stored.document(key).map_err(from_store)?.is_visible(),
            };
            if spare[0] < losses {
                let route = match routes.entry((key.table, moves[0].scope)) {
                    Entry::Occupied(known) => *known.get(),
                    Entry::Vacant(new) => {
                        *new.insert(scope_to_carry(&stored, key.table, moves[0].scope, &shown)?)
                    }
                };
                let Some(scope) = route else {
                    continue;
                };
                let carrier = RowKey::new(RETURNED, store.new_row_id(RETURNED, scope));
                let copy = [(COPY, [&key.to_bytes(), &spare[1..]].concat())];
                let draft = portions.draft()?;
                // A depot must have the release first.
                draft.depend_on_everything();
                draft
                    .insert(carrier, Location::of(scope), copy)
                    .map_err(from_store)?;
                spare[0] = losses;
                draft.put_local(&local, &spare);
            } else if is_over {
                portions.draft()?.delete_local(&local);
            }
        }
        portions.finish()?;
        *self.reviewed.lock() = state;
        Ok(())
    }
}

/// One of the scopes `shown` whose holders have all had the closed rows of `table`, or hold their `destination`.
fn scope_to_carry(
    stored: &Snapshot,
    table: TableId,
    destination: ScopeId,
    shown: &BTreeSet<ScopeId>,
) -> Result<Option<ScopeId>> {
    let Some(table) = Database::catalog_of(stored).table(table.0) else {
        return Ok(None);
    };
    let mut scopes = Vec::from_iter(shown.iter().copied().chain([ScopeId::GLOBAL]));
    for member in Roster::new(stored).members().map_err(from_members)? {
        let holds = |scope: &ScopeId| member.holdings.contains(*scope);
        if member.shut_out.is_none()
            && !holds(&destination)
            && scopes.iter().any(holds)
            && has_joined_after_rule(stored, table, member.node)?
        {
            scopes.retain(|scope| !holds(scope));
        }
    }
    if scopes.is_empty() {
        tracing::warn!(
            hint = "for a moment, give this node a further scope that no other tablet holds",
            "this node has rows of table {} that a release has given up, and cannot return them without a newer mate getting them too",
            table.name
        );
    }
    Ok(scopes.first().copied())
}

fn row_in(local_key: &[u8]) -> Option<RowKey> {
    RowKey::from_bytes(local_key.last_chunk::<{ RowKey::LEN }>()?)
}

fn moves_of(stored: &Snapshot, keys: Vec<RowKey>) -> Result<BTreeMap<RowKey, Vec<Move>>> {
    let mut moves = BTreeMap::from_iter(keys.into_iter().map(|key| (key, Vec::new())));
    if !moves.is_empty() {
        for_each_move(stored, |key, found| {
            if let Some(of_row) = moves.get_mut(&key) {
                of_row.push(found);
            }
        })?;
    }
    Ok(moves)
}

/// A spare that has come back.
struct Returned {
    sender: NodeId,
    key: RowKey,
    row: Document,
}

/// The rows that carry spares to this node, if it is a full depot.
pub(crate) fn carriers(stored: &Snapshot) -> Result<Vec<RowKey>> {
    if stored.row_count(RETURNED) == 0 || *stored.holdings() != ScopeSet::Everything {
        return Ok(Vec::new());
    }
    let rows = stored.rows(RETURNED).documents();
    rows.map(|row| Ok(row.map_err(from_store)?.0)).collect()
}

/// Merges the spares in `carriers`, and deletes those. The depot must have rescued its own copies of the rows first.
pub(crate) fn take_back(
    store: &Store,
    carriers: &[RowKey],
    latest: impl Fn() -> snapshot::Snapshot,
) -> Result<()> {
    if carriers.is_empty() {
        return Ok(());
    }
    let (stored, mut returned) = (store.snapshot(), Vec::new());
    for &carrier in carriers {
        if let Some(spare) = unpack(&stored, carrier)? {
            let cells = Vec::from_iter(spare.row.all_cells().cloned());
            let has_possible_times = store
                .is_under(Ceiling::Low, spare.key, &cells)
                .map_err(from_store)?;
            returned.extend(has_possible_times.then_some(spare));
        }
    }
    let moves = moves_of(&stored, returned.iter().map(|it| it.key).collect())?;
    let catalog = Database::catalog_of(&stored);
    // A child is placed by looking its parent up, and a row's second spare joins its first. So those go in later commits.
    let (mut turns, mut counts) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, usize>::new());
    for spare in &returned {
        if let Some(table) = catalog.table(spare.key.table.0) {
            let count = counts.entry(spare.key).or_default();
            *count += 1;
            let turn = (rule_chain(catalog, table).count(), *count);
            turns.entry(turn).or_default().push((table, spare));
        }
    }
    for turn in turns.into_values() {
        let (snapshot, mut itinerary) = (latest(), Itinerary::new(store));
        let mut draft = store.draft(&snapshot.stored);
        draft.skip_gate();
        for (table, spare) in turn {
            merge(
                &snapshot,
                table,
                spare,
                &moves[&spare.key],
                &mut itinerary,
                &mut draft,
            )?;
        }
        itinerary.write(&mut draft)?;
        store.commit(draft).map_err(from_store)?;
    }
    let mut portions = Portions::new(store, &stored);
    for &carrier in carriers {
        let seen = stored.document(carrier).map_err(from_store)?;
        if seen.is_visible() {
            portions
                .draft()?
                .delete(carrier, &seen, &[])
                .map_err(from_store)?;
        }
    }
    portions.finish()
}

fn unpack(stored: &Snapshot, carrier: RowKey) -> Result<Option<Returned>> {
    let document = stored.document(carrier).map_err(from_store)?;
    let Some(cell) = document.cell(COPY) else {
        return Ok(None);
    };
    let head = stored
        .head(cell.scope, cell.place.writer)
        .map_err(from_store)?;
    Ok(head.and_then(|head| {
        let (key, row) = cell.value.split_at_checked(RowKey::LEN)?;
        Some(Returned {
            sender: head.origin.node,
            key: RowKey::from_bytes(key)?,
            row: Document::decode(row).ok()?,
        })
    }))
}

fn merge(
    snapshot: &snapshot::Snapshot,
    table: &Arc<Table>,
    Returned { sender, key, row }: &Returned,
    moves: &[Move],
    itinerary: &mut Itinerary,
    draft: &mut WriteSet,
) -> Result<()> {
    let stored = &snapshot.stored;
    let Some(lost) = moves
        .iter()
        .filter(|it| it.is_lost)
        .max_by_key(|it| it.version)
    else {
        return Ok(());
    };
    if has_joined_after_rule(stored, table, *sender)? {
        return Ok(());
    }
    let is_here = |id: &BlobId| stored.blob_store().has(id);
    if let Some(successor) = stored.visible_successor(*key).map_err(from_store)? {
        let present = stored.document(successor).map_err(from_store)?;
        let is_lacking = |it: &&Cell| matches!(it.blob(*key), Some((id, false)) if !is_here(&id));
        let mut left_out = BTreeSet::new();
        for cell in row.all_cells().filter(is_lacking) {
            // Without a value that would show, the rest would be a part of its transaction.
            if present
                .cell(cell.column)
                .is_none_or(|it| it.version < cell.version)
            {
                return Ok(());
            }
            left_out.insert(cell.column);
        }
        let scope = present.scope().expect("a visible row has a scope");
        let copy = row.copy_for(scope, |column| !left_out.contains(&column));
        for (blob, _) in copy.all_cells().filter_map(|cell| cell.blob(*key)) {
            let _pin = stored.blob_store().pin(blob);
            if stored.blob_store().has(&blob) {
                draft.copy_blob(blob, successor).map_err(from_store)?;
            }
        }
        return draft.adopt(successor, copy).map_err(from_store);
    }
    // Otherwise it has had a successor, which has been deleted.
    if moves.iter().all(|it| it.is_lost)
        && !row.lacks_ordinary_value(*key, is_here)
        && !has_dead_successor(stored, *key, lost.scope)?
    {
        let mut locator = Locator::new(snapshot.catalog(), snapshot, Default::default());
        let by_rule = locator.by_rule(table, key.row, row, row).ok().flatten();
        let (scope, parent) = (lost.scope, by_rule.and_then(|it| it.parent));
        let successor = Successor {
            key: stored.successors_key(*key, scope).map_err(from_store)?,
            location: Location { scope, parent },
        };
        draft
            .insert_successor(*key, row, successor, |_| true)
            .map_err(from_store)?;
        itinerary.add(*key, scope, draft)?;
    }
    Ok(())
}

/// Whether `node` cannot have written the table's closed rows.
fn has_joined_after_rule(stored: &Snapshot, table: &Table, node: NodeId) -> Result<bool> {
    for ruled in rule_chain(Database::catalog_of(stored), table) {
        let definition = stored
            .document(stored::key(ruled.oid))
            .map_err(from_store)?;
        let Some(rule) = stored::cells_for(&definition, stored::SCOPE).next() else {
            continue;
        };
        let departure = Departure {
            transaction: rule.version.transaction(),
            is_drag: false,
        };
        if !Roster::new(stored)
            .has_joined_after(node, departure)
            .map_err(from_members)?
        {
            return Ok(false);
        }
    }
    Ok(true)
}
