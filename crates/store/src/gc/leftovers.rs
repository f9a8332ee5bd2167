//! Ending the edits that are left of a collected row in its other scopes.
//!
//! ```text
//! Ann writes 'cracked' in R, which is in scope A. Bob replaces that. R is deleted and collected.
//! An old disk still has 'cracked', and moves R to B. The copy there is new, and Bob's mark is gone.
//! ```
//!
//! An edit that nothing has ended keeps its fragment from being collected, even after the row has moved on. So if a node's
//! head covers an edit in the scope where it was written, and that scope lacks it, then it was ended. Each edit
//! [says which scope that is](siding_crdt::Edit::away_in).
//!
//! What a node finds out it writes into each fragment, for the nodes that hold only one.

use std::collections::BTreeSet;

use siding_crdt::provenance::needs_no_link;
use siding_crdt::rootless::{extend_epitaph, has_epitaph, was_seen_by_witness};
use siding_crdt::{
    Cell, ColumnId, Document, Dot, Location, RowKey, ScopeId, ScopeSet, ScopeTag, SeenWrites,
    TableId, Version,
};
use siding_disk::Result;

use crate::gc::absence::has_had_write;
use crate::gc::live_set::LiveSet;
use crate::read::snapshot::Snapshot;

/// For a row that has just been merged. `live_sets` came in the same step, and `holdings` are the node's scopes after it.
pub(crate) fn end_leftovers(
    snapshot: &Snapshot,
    (holdings, live_sets): (&ScopeSet, &[LiveSet]),
    key: RowKey,
    row: &mut Document,
) -> Result<()> {
    if !row.has_moved() || key.table < TableId::FIRST_USER {
        return Ok(());
    }
    let is_deleted = row.cell(ColumnId::DELETED).is_some();
    if !is_deleted && !has_epitaph(row) {
        return Ok(());
    }
    let mut ended = Vec::new();
    for scope in collected_scopes(snapshot, (holdings, live_sets), key, row)? {
        ended.extend(ended_in(snapshot, live_sets, (key, row), scope)?);
    }
    if is_deleted {
        let key_columns = snapshot.schema().key_columns(key.table);
        let erasures = erasures(row, &ended, &key_columns);
        row.join(Document::from_cells(erasures));
        if row.location().is_none() {
            row.join(Document::from_cells(shadows(row, &key_columns)));
        }
    } else if let Some(mark) = extend_epitaph(row, &ended) {
        // An epitaph can be taken back, so it only hides values.
        row.join_cell(mark);
    }
    Ok(())
}

/// The transactions whose edits of the row have come in `scope`, and of which only copies are left.
pub(super) fn ended_in(
    snapshot: &Snapshot,
    live_sets: &[LiveSet],
    (key, row): (RowKey, &Document),
    scope: ScopeId,
) -> Result<Vec<Version>> {
    let mut ended = Vec::new();
    for version in copies_without_original(key, row, scope) {
        if has_had_write(snapshot, live_sets, scope, version)? {
            ended.push(version);
        }
    }
    Ok(ended)
}

/// The scopes that this node holds, and in which the row has been collected.
fn collected_scopes(
    snapshot: &Snapshot,
    (holdings, live_sets): (&ScopeSet, &[LiveSet]),
    key: RowKey,
    row: &Document,
) -> Result<Vec<ScopeId>> {
    let root = row.value(ColumnId::LOCATION).and_then(Location::decode);
    let mut visited = BTreeSet::from_iter(row.scopes_visited());
    visited.extend(root.map(|it| it.scope));
    let mut collected = Vec::new();
    for &scope in &visited {
        let has_root = row.cell_in(scope, ColumnId::LOCATION).is_some();
        if has_root || !needs_no_link(key, scope) || !holdings.contains(scope) {
            continue;
        }
        // The lack of a root is not enough. This node may have lost the fragment, and repair would bring it back.
        let is_reported = |it: &LiveSet| it.scope() == scope && it.has_death_record(key);
        let is_recorded =
            live_sets.iter().any(is_reported) || snapshot.has_death_record(scope, key)?;
        let is_collected = if key.row.is_born_in(scope) {
            is_recorded || has_epitaph(row) || row.has_stand_in()
        } else {
            let has_its_tag = |it: &&ScopeId| ScopeTag::of(**it) == ScopeTag::of(scope);
            is_recorded && visited.iter().filter(has_its_tag).count() == 1
        };
        collected.extend(is_collected.then_some(scope));
    }
    Ok(collected)
}

/// The transactions that edited the row in `scope`, and of which only copies have a value.
fn copies_without_original(key: RowKey, row: &Document, scope: ScopeId) -> Vec<Version> {
    // A cell with no place yet is this node's own, and a later transaction of its writer may have passed it at the gate.
    let is_original = |it: &Cell| {
        it.scope == scope && (it.place.writer == it.version.author || it.place == Dot::PENDING)
    };
    let mut versions = Vec::new();
    for copy in row.proven_cells().filter(|it| it.is_change()) {
        let is_of_it = |it: &&Cell| it.version.transaction() == copy.version.transaction();
        let has_original =
            (row.proven_cells().filter(is_of_it)).any(|it| it.is_change() && is_original(it));
        if copy.was_edited_in(key.row, scope) && !has_original {
            versions.push(copy.version);
        }
    }
    versions
}

/// Erasures of a deleted row's changes that are among the `ended`, or that any of its fragments knows to be.
fn erasures(row: &Document, ended: &[Version], key_columns: &[ColumnId]) -> Vec<Cell> {
    let is_forwarded = row.location().is_some();
    let mut erasures = Vec::new();
    for cell in row.proven_cells().filter(|it| it.is_change()) {
        let is_shown = |it: &Cell| it.version == cell.version;
        let is_winner = row.cell_in(cell.scope, cell.column).is_some_and(is_shown);
        // A key is announced again on purpose, for the late writes to be listed with.
        let keep = if is_winner { key_columns } else { &[] };
        let was_seen = || {
            let mut deletes = row
                .cells()
                .iter()
                .filter(|it| it.column == ColumnId::DELETED);
            was_seen_by_witness(row, cell)
                || (!row.has_root() && deletes.any(|it| SeenWrites::of(&it.value).contains(cell)))
        };
        // Nothing carries marks between the fragments of a row that has no location.
        if ended.contains(&cell.version) || was_seen() || (!is_forwarded && row.has_ended(cell)) {
            erasures.push(cell.erasure(cell.scope, keep));
        }
    }
    erasures
}

/// For each change that wins in its fragment and loses to another fragment's: an erased cell that beats it and ends nothing.
/// A node with only that fragment then lists it as a lost value too, and learns nothing of the other scope's.
fn shadows(row: &Document, key_columns: &[ColumnId]) -> Vec<Cell> {
    let mut shadows = Vec::new();
    for cell in row.cells().iter().filter(|it| it.is_change()) {
        let version = cell.version.converted();
        if row
            .cell(cell.column)
            .is_some_and(|winner| winner.version > version)
        {
            shadows.push(Cell {
                version,
                edit: None,
                ..cell.erasure(cell.scope, key_columns)
            });
        }
    }
    shadows
}
