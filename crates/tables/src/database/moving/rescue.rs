//! Keeping closed rows if a depot gets only the half of their move that deletes them.
//!
//! The depot that moved them may be lost when only a tablet has heard. That tablet has the deletes of all rows, and
//! the inserts of its own scopes. Another depot holds its batch back, until an operator releases it. What that depot had
//! is then all that is left of the other scopes' rows, so it inserts their successors itself. If the lost half turns up
//! after all, it has the same ids and versions.
//!
//! The tablet has usually collected those deletes by then, and only `itinerary.rs` tells them from a client's. Up to 0.4.0 a move
//! left no such record. The depot puts each row of such a move where the rule says, if that scope's part was given up.
//!
//! The same goes for the [earlier rows](crate::derive::earlier_rows) of a region, and their successors in a period.
//!
//! The merge that takes a row away leaves its cells in a note, so no crash comes between the two.
//!
//! ```text
//! | 's' if it was replaced, 'g' if collected | table: 4 | row id: 16 | the document before the merge |
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use siding_members::{RELEASES, Roster};
use siding_store::{
    Cell, ColumnId, Document, Location, NodeId, RowKey, ScopeId, ScopeSet, Snapshot, Store,
    Successor, Version, WriteSet, WriterId,
};
use siding_values::Result;

use super::itinerary::{self, Itinerary};
use crate::database::Database;
use crate::derive::closing::{COLLECTED, REPLACED, Signs, rule_chain};
use crate::errors::{from_members, from_store};
use crate::read::locator::Locator;
use crate::read::snapshot;
use crate::schema::catalog::Table;

/// For a full depot: inserts the successor of the row in `note`, if that is such a note and the successor has not come.
pub(crate) fn settle(
    stored: &Snapshot,
    note: &[u8],
    itinerary: &mut Itinerary,
    draft: &mut WriteSet,
) -> Result<()> {
    let Some((key, former)) = decode(REPLACED, note) else {
        return Ok(());
    };
    let Some(successor) = stored.missing_successor(key).map_err(from_store)? else {
        return Ok(());
    };
    if !was_deleted_by_depot(stored, key)? {
        return Ok(());
    }
    let former = Document::decode(former).map_err(from_store)?;
    draft
        .insert_successor(key, &former, successor, |_| true)
        .map_err(from_store)?;
    // Or a spare would bring it back after it has been deleted.
    itinerary.add(key, successor.location.scope, draft)
}

/// On a full depot, sees to every row that any note tells of. Doing so twice does no harm.
pub(crate) fn settle_all(store: &Store, latest: impl Fn() -> snapshot::Snapshot) -> Result<()> {
    let stored = store.snapshot();
    if stored.row_count(RELEASES) == 0 || *stored.holdings() != ScopeSet::Everything {
        return Ok(());
    }
    for page in stored.notes() {
        let (now, mut itinerary) = (store.snapshot(), Itinerary::new(store));
        let mut draft = store.draft(&now);
        draft.skip_gate();
        for note in page.map_err(from_store)?.notes() {
            settle(&now, note, &mut itinerary, &mut draft)?;
        }
        itinerary.write(&mut draft)?;
        store.commit(draft).map_err(from_store)?;
    }
    settle_collected(store, latest)
}

/// On a full depot, does the same for all rows that are noted as collected. Doing so twice does no harm.
pub(crate) fn settle_collected(
    store: &Store,
    latest: impl Fn() -> snapshot::Snapshot,
) -> Result<()> {
    let stored = store.snapshot();
    let may_have_notes = &Signs::of(&stored).has_earlier_releases;
    if !may_have_notes.load(Ordering::Relaxed) || *stored.holdings() != ScopeSet::Everything {
        return Ok(());
    }
    let (catalog, mut noted) = (Database::catalog_of(&stored), BTreeSet::new());
    for_each_collected(&stored, |key, _| {
        noted.insert(key.table.0);
        Ok(())
    })?;
    // A child is placed by looking its parent up, so the parents are committed first.
    let mut tables = Vec::from_iter(noted.into_iter().filter_map(|oid| catalog.table(oid)));
    tables.sort_by_key(|table| rule_chain(catalog, table).count());
    for table in tables {
        let snapshot = latest();
        let mut draft = store.draft(&snapshot.stored);
        draft.skip_gate();
        // Their keys may have been given to other rows since.
        draft.keep_notes();
        insert_collected(&snapshot, table, Itinerary::new(store), &mut draft)?;
        store.commit(draft).map_err(from_store)?;
    }
    Ok(())
}

fn insert_collected(
    snapshot: &snapshot::Snapshot,
    table: &Arc<Table>,
    mut itinerary: Itinerary,
    draft: &mut WriteSet,
) -> Result<()> {
    let stored = &snapshot.stored;
    let (destinations, recorders) = recorded_destinations(stored, table)?;
    let mut unrecorded = scopes_given_up(stored, &recorders)?;
    // The release may have been of a later transaction. One successor shows that its scope has had the move.
    for_each_destination(snapshot, table, |key, _, by_rule| {
        let successor = stored.visible_successor(key).map_err(from_store)?;
        if let Some(Location { scope, .. }) = by_rule
            && successor.is_some_and(|it| it.row.is_born_in(scope))
        {
            unrecorded.remove(&scope);
        }
        Ok(())
    })?;
    for_each_destination(snapshot, table, |key, former, by_rule| {
        let guess = by_rule
            .map(|it| it.scope)
            .filter(|it| unrecorded.contains(it) && former.scope() == Some(ScopeId::GLOBAL));
        let Some(scope) = destinations.get(&key).copied().unwrap_or(guess) else {
            return Ok(());
        };
        if stored.visible_successor(key).map_err(from_store)?.is_some()
            || has_dead_successor(stored, key, scope)?
        {
            return Ok(());
        }
        // It gets the id that the move gave it. If its older values belong in another scope, upkeep takes it there.
        let parent = by_rule.and_then(|it| it.parent);
        let successor = Successor {
            key: stored.successors_key(key, scope).map_err(from_store)?,
            location: Location { scope, parent },
        };
        let inserted = draft.insert_successor(key, former, successor, |_| true);
        inserted.map_err(from_store)?;
        // Or another depot would insert it again, after it has been deleted.
        itinerary.add(key, scope, draft)
    })?;
    itinerary.write(draft)
}

/// Whether the row's successor, which was born in the scope `lost`, has been deleted. It may first have moved to one that survives.
pub(super) fn has_dead_successor(stored: &Snapshot, key: RowKey, lost: ScopeId) -> Result<bool> {
    let graves = stored.graves_under_other_ids(key).map_err(from_store)?;
    let successor = RowKey::new(key.table, key.row.born_in(lost));
    for scope in stored.scopes().map_err(from_store)? {
        if stored
            .has_death_record(scope, successor)
            .map_err(from_store)?
        {
            return Ok(true);
        }
    }
    Ok(graves.iter().any(|(grave, _)| grave.row.is_born_in(lost)))
}

/// For each row that a depot has recorded as moved: the scope of its lost successor, or `None` if one has come.
type Destinations = BTreeMap<RowKey, Option<ScopeId>>;

/// Those of `table`, and the writers that record their moves.
fn recorded_destinations(
    stored: &Snapshot,
    table: &Table,
) -> Result<(Destinations, BTreeSet<WriterId>)> {
    let mut destinations = Destinations::new();
    let recorders = for_each_move(stored, |key, found| {
        if key.table.0 == table.oid {
            let destination = destinations.entry(key).or_insert(Some(found.scope));
            destination.take_if(|_| !found.is_lost);
        }
    })?;
    Ok((destinations, recorders))
}

/// That a full depot has given a row a successor in `scope`.
pub(super) struct Move {
    pub scope: ScopeId,
    pub version: Version,
    /// Whether a release has given up some of that depot's work there, and this node lacks the move.
    pub is_lost: bool,
}

/// Calls `visit` with each recorded move, and returns the writers that record theirs.
pub(super) fn for_each_move(
    stored: &Snapshot,
    mut visit: impl FnMut(RowKey, Move),
) -> Result<BTreeSet<WriterId>> {
    let releases = Roster::new(stored).releases().map_err(from_members)?;
    let released = BTreeSet::from_iter(releases.iter().map(|it| it.need.lane()));
    let mut recorders = BTreeSet::new();
    for record in itinerary::records(stored) {
        let record = record?;
        let writer = record.place.writer;
        if writer != record.version.author || !is_of_full_depot(stored, &record)? {
            continue;
        }
        recorders.insert(writer);
        let mut lost = BTreeSet::new();
        for &(scope, _) in released.iter().filter(|(_, it)| *it == writer) {
            let head = stored.head(scope, writer).map_err(from_store)?;
            if !head.is_some_and(|it| it.covers(record.version)) {
                lost.insert(scope);
            }
        }
        for (key, scope) in itinerary::moves_in(&record) {
            let (version, is_lost) = (record.version, lost.contains(&scope));
            visit(
                key,
                Move {
                    scope,
                    version,
                    is_lost,
                },
            );
        }
    }
    Ok(recorders)
}

/// The scopes that lack their part of what a full depot wrote together with the global scope, as a move is, and were released.
/// The moves of `recorders` need no such guess.
///
/// The times of the release and the rule say nothing, since they are from different clocks.
fn scopes_given_up(stored: &Snapshot, recorders: &BTreeSet<WriterId>) -> Result<BTreeSet<ScopeId>> {
    let mut scopes = BTreeSet::new();
    for release in Roster::new(stored).releases().map_err(from_members)? {
        let lane @ (scope, writer) = release.need.lane();
        let Some(global) = stored.head(ScopeId::GLOBAL, writer).map_err(from_store)? else {
            continue;
        };
        let head = stored.head(scope, writer).map_err(from_store)?;
        let applied = head.map_or(0, |it| it.position);
        let lacks_part = global
            .dependencies()
            .any(|it| it.lane() == lane && applied < it.position);
        if lacks_part && !recorders.contains(&writer) && was_full_depot(stored, global.origin.node)?
        {
            scopes.insert(scope);
        }
    }
    scopes.remove(&ScopeId::GLOBAL);
    Ok(scopes)
}

/// Calls `visit` with each collected row of `table` as it was, and where the rule puts that.
fn for_each_destination(
    snapshot: &snapshot::Snapshot,
    table: &Arc<Table>,
    mut visit: impl FnMut(RowKey, &Document, Option<Location>) -> Result<()>,
) -> Result<()> {
    let mut locator = Locator::new(snapshot.catalog(), snapshot, Default::default());
    for_each_collected(&snapshot.stored, |key, former| {
        if key.table.0 != table.oid {
            return Ok(());
        }
        snapshot.check_interrupt()?;
        let former = Document::decode(former).map_err(from_store)?;
        visit(
            key,
            &former,
            locator.by_rule(table, key.row, &former, &former)?,
        )
    })
}

fn for_each_collected(
    stored: &Snapshot,
    mut visit: impl FnMut(RowKey, &[u8]) -> Result<()>,
) -> Result<()> {
    for page in stored.notes() {
        for note in page.map_err(from_store)?.notes() {
            let Some((key, former)) = decode(COLLECTED, note) else {
                continue;
            };
            // Deriving a row's entries anew also passes through an empty document.
            let row = stored.document(key).map_err(from_store)?;
            if !row.is_visible() && row.cell(ColumnId::DELETED).is_none() {
                visit(key, former)?;
            }
        }
    }
    Ok(())
}

pub(super) fn decode(tag: u8, note: &[u8]) -> Option<(RowKey, &[u8])> {
    let (key, document) = note.strip_prefix(&[tag])?.split_at_checked(RowKey::LEN)?;
    Some((RowKey::from_bytes(key)?, document))
}

/// A tablet must not be able to have rows inserted in scopes of its choosing.
fn was_deleted_by_depot(stored: &Snapshot, key: RowKey) -> Result<bool> {
    let row = stored.document(key).map_err(from_store)?;
    let Some(sign) = row.cell(ColumnId::SUCCESSOR) else {
        return Ok(false);
    };
    is_of_full_depot(stored, sign)
}

fn is_of_full_depot(stored: &Snapshot, cell: &Cell) -> Result<bool> {
    let head = stored.head(cell.scope, cell.place.writer);
    let Some(head) = head.map_err(from_store)? else {
        return Ok(false);
    };
    was_full_depot(stored, head.origin.node)
}

fn was_full_depot(stored: &Snapshot, node: NodeId) -> Result<bool> {
    let member = Roster::new(stored).member(node).map_err(from_members)?;
    Ok(member.is_some_and(|it| it.ever_held == ScopeSet::Everything))
}
