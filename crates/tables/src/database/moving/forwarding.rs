//! Taking late writes of a row to the row's successor. A full depot does that for each [claim](super::claims).
//!
//! The cells keep their versions and their edits, so they merge as if the row had not moved, and two depots that both
//! forward one make the same write. What their author has since written to the successor is
//! [a series of its own](crate::derive::overtaken::Editors), so neither ends the other.
//!
//! The writes are listed under the old id meanwhile. Forwarding leaves a sign in the successor, and that ends the entries.
//! An author that lacks the successor's scope would then have no copy. So its claim and its cells stay until the
//! forwarded writes are safe, and a depot that is restored before that gets both again.

use std::collections::{BTreeMap, BTreeSet};

use siding_members::{Member, Roster};
use siding_store::{
    Cell, ColumnId, Dependency, Document, RowKey, ScopeId, SeenWrites, Snapshot, Store, Version,
    WriteSet,
};
use siding_values::Result;

use super::claims::{self, Claim};
use crate::derive::catalog_of;
use crate::derive::overtaken::{CLAIMS, FORWARDED};
use crate::errors::{from_members, from_store};
use crate::schema::scopes;

/// Tells whether these lanes are on two depots, or on one and in its backup.
pub(crate) type AreSafe<'a> = &'a dyn Fn(&[Dependency]) -> Result<bool>;

/// For a full depot: forwards what is claimed, and ends the claims that are done. Doing so twice does no harm.
pub(crate) fn tend_claims(store: &Store, are_safe: AreSafe) -> Result<()> {
    let stored = store.snapshot();
    let records = stored.rows(CLAIMS).documents();
    for record in records {
        let (key, record) = record.map_err(from_store)?;
        let claim = Claim::read(stored.fleet(), &record);
        let author = claim
            .as_ref()
            .map(|it| Roster::new(&stored).member(it.author));
        let author = author.transpose().map_err(from_members)?.flatten();
        let Some((claim, author)) = claim.zip(author) else {
            commit(store, |_, draft| {
                draft.delete(key, &record, &[]).map_err(from_store)
            })?;
            continue;
        };
        commit(store, |now, draft| {
            forward_claim(now, &claim, &author, draft)
        })?;
        // This is a commit of its own, so that no node waits for the other's scopes.
        commit(store, |now, draft| {
            let successors = signed_successors(now, &claim)?;
            let only_here = writes_only_here(&successors, &author);
            let is_safe = only_here.is_empty() || are_safe(&only_here)?;
            for (key, row) in &successors {
                let may_erase_all = is_safe && !only_here.is_empty();
                end_entries_of(now, (*key, row), may_erase_all, draft)?;
            }
            if is_safe {
                draft.delete(key, &record, &[]).map_err(from_store)?;
            }
            Ok(())
        })?;
    }
    Ok(())
}

fn commit(store: &Store, write: impl FnOnce(&Snapshot, &mut WriteSet) -> Result<()>) -> Result<()> {
    let now = store.snapshot();
    let mut draft = store.draft(&now);
    draft.skip_gate();
    write(&now, &mut draft)?;
    store.commit(draft).map(drop).map_err(from_store)
}

fn forward_claim(
    stored: &Snapshot,
    claim: &Claim,
    author: &Member,
    draft: &mut WriteSet,
) -> Result<()> {
    for (old_key, hashes) in &claim.rows {
        if let Some(key) = stored.visible_successor(*old_key).map_err(from_store)? {
            forward(stored, author, (key, hashes), draft)?;
        }
    }
    Ok(())
}

/// The successors of the claim's rows that have been forwarded something, which may have deleted them.
fn signed_successors(stored: &Snapshot, claim: &Claim) -> Result<Vec<(RowKey, Document)>> {
    let mut rows = Vec::new();
    for old_key in claim.rows.keys() {
        match stored.visible_successor(*old_key).map_err(from_store)? {
            Some(key) => rows.push((key, stored.document(key).map_err(from_store)?)),
            None => rows.extend(
                stored
                    .graves_under_other_ids(*old_key)
                    .map_err(from_store)?,
            ),
        }
    }
    rows.retain(|(_, row)| row.cell(FORWARDED).is_some());
    Ok(rows)
}

/// Where the forwarded writes are of which `author` gets no copy.
fn writes_only_here(successors: &[(RowKey, Document)], author: &Member) -> Vec<Dependency> {
    let mut last = BTreeMap::new();
    for cell in successors.iter().flat_map(|(_, row)| row.proven_cells()) {
        // The sign stays where it is if a later write has been forwarded already, so it does not stand for the others.
        let is_copy = cell.place.writer != cell.version.author;
        if is_copy && !author.holdings.contains(cell.scope) {
            let position = last.entry((cell.scope, cell.place.writer)).or_default();
            *position = cell.place.position.max(*position);
        }
    }
    let lanes = last.into_iter();
    Vec::from_iter(lanes.map(|(lane, position)| Dependency::at(lane, position)))
}

/// Writes the cells with these `hashes` to the row `key`, from wherever they are listed, as far as `author` has the right.
fn forward(
    stored: &Snapshot,
    author: &Member,
    (key, hashes): (RowKey, &BTreeSet<u128>),
    draft: &mut WriteSet,
) -> Result<()> {
    let mut row = stored.document(key).map_err(from_store)?;
    let scope = row.scope().expect("a visible row has a scope");
    let (mut cells, mut blobs) = (Vec::new(), Vec::new());
    let mut has_late_delete = false;
    for (old_key, grave) in stored.graves_under_other_ids(key).map_err(from_store)? {
        has_late_delete |= grave.deleters().next().is_some();
        for cell in grave.proven_cells() {
            if is_clients_write(cell) && hashes.contains(&claims::hash(cell)) {
                blobs.extend(cell.blob(old_key));
                cells.push(Cell {
                    scope,
                    ..cell.clone()
                });
            }
        }
    }
    if cells.iter().all(|it| it.column != ColumnId::DELETED) {
        leave_out_what_deletes_write(&mut cells, has_late_delete);
    }
    let Some(last) = cells.iter().max_by_key(|it| it.version).cloned() else {
        return Ok(());
    };
    if !may_write(stored, author, (key, &row), &cells) {
        return Ok(());
    }

    let files = stored.blob_store();
    let _pins = Vec::from_iter(blobs.iter().map(|(blob, _)| files.pin(*blob)));
    // An attachment's bytes may follow its cell. Those of any other value must go with it.
    if (blobs.iter()).any(|(blob, is_attachment)| !is_attachment && !files.has(blob)) {
        return Ok(());
    }

    cells.push(Cell {
        column: FORWARDED,
        erased: true,
        value: Default::default(),
        edit: None,
        ..last
    });
    let mut change = Document::from_cells(cells);
    if change.all_cells().all(|cell| !row.lacks(cell)) {
        return Ok(());
    }
    for (blob, _) in blobs.iter().filter(|(blob, _)| files.has(blob)) {
        draft.copy_blob(*blob, key).map_err(from_store)?;
    }
    row.join(change.clone());
    let keep = stored.schema().key_columns(key.table);
    let seen = SeenWrites::of(row.value(ColumnId::DELETED).unwrap_or_default());
    for cell in row.columns() {
        if !cell.erased && seen.contains_source_of(cell) {
            change.join_cell(cell.erasure(scope, &keep));
        }
    }
    draft.adopt(key, change).map_err(from_store)
}

/// For a row that lives on, since no delete is forwarded. An erasure would empty a column, and a mark would end a tally.
fn leave_out_what_deletes_write(cells: &mut Vec<Cell>, has_late_delete: bool) {
    cells.retain(|it| !it.erased);
    // The author's delete may have lost to another's, and have left only its marks.
    if has_late_delete {
        let values = cells.iter().filter(|it| !it.is_mark());
        let updates = BTreeSet::from_iter(values.map(|it| it.version.transaction()));
        cells.retain(|it| updates.contains(&it.version.transaction()));
    }
}

fn is_clients_write(cell: &Cell) -> bool {
    match cell.column {
        ColumnId::DELETED => cell.version > Version::YIELDING,
        ColumnId::SUCCESSOR | ColumnId::YIELDED => false,
        column => column.is_user(),
    }
}

/// A holder of the row's scope could make these writes anyway. Any other member may make them if it has had the row, but
/// not choose its scope: it could then fetch every row that was ever on all nodes, with an old copy of its folder.
fn may_write(
    stored: &Snapshot,
    author: &Member,
    (key, row): (RowKey, &Document),
    cells: &[Cell],
) -> bool {
    let (Some(table), Some(root), Some(scope)) = (
        catalog_of(stored).table(key.table.0),
        row.cell(ColumnId::LOCATION),
        row.scope(),
    ) else {
        return false;
    };
    if author.shut_out.is_some() || scope == ScopeId::LOCAL {
        return false;
    }
    let decides_scope = |cell: &Cell| {
        let mut deciding = scopes::deciding_columns(table).iter();
        let is_of_column = |at: &usize| {
            let column = &table.columns[*at];
            let mut cells = column.storage.history.cells(column.oid);
            column.generated.is_some() || cells.any(|(it, _)| it == cell.column)
        };
        cell.may_win() && !cell.erased && deciding.any(is_of_column)
    };
    let has_had_row = author.joined_at < root.version.time.micros;
    author.holdings.contains(scope) || (has_had_row && !cells.iter().any(decides_scope))
}

/// Ends the entries whose writes have been forwarded, for the row `key` or for the one that it was listed for.
pub(crate) fn end_entries(
    stored: &Snapshot,
    key: RowKey,
    row: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    if !row.is_deleted() || !key.row.is_born_in(ScopeId::DEPOTS) {
        return end_entries_of(stored, (key, row), false, draft);
    }
    // Each batch of late writes is listed under a further id, so the successor's may lie any number of steps back.
    let mut earlier = key;
    loop {
        if let Some(found) = stored.visible_successor(earlier).map_err(from_store)? {
            let row = stored.document(found).map_err(from_store)?;
            return end_entries_of(stored, (found, &row), false, draft);
        }
        earlier.row = earlier.row.after_steps(u32::MAX).born_in(ScopeId::DEPOTS);
        if stored.document(earlier).map_err(from_store)?.is_empty() {
            return Ok(());
        }
    }
}

/// Ends the entries that the row `key` has under other ids, as far as their writes have reached it. Unless those are
/// known to be safe there, it leaves every author a copy.
fn end_entries_of(
    stored: &Snapshot,
    (key, row): (RowKey, &Document),
    is_safe: bool,
    draft: &mut WriteSet,
) -> Result<()> {
    let (Some(_), Some(scope)) = (row.cell(FORWARDED), row.scope()) else {
        return Ok(());
    };
    let has_come = |cell: &Cell| {
        let is_same = |it: &Cell| it.column == cell.column && it.version == cell.version;
        let is_beaten = |winner: &Cell| cell.edit.is_none() && winner.version > cell.version;
        row.proven_cells().any(is_same)
            || row.has_ended(cell)
            || row.cell(cell.column).is_some_and(is_beaten)
    };
    for (old_key, mut grave) in stored.graves_under_other_ids(key).map_err(from_store)? {
        if grave.has_unseen_delete() && !row.is_deleted() {
            continue;
        }
        let mut staying = BTreeSet::new();
        for cell in grave.proven_cells() {
            if is_listed_value(cell)
                && (!has_come(cell)
                    || !is_safe && is_authors_only_copy(stored, &grave, cell, scope)?)
            {
                staying.insert(claims::hash(cell));
            }
        }
        grave.retain(|cell| !staying.contains(&claims::hash(cell)));
        if grave.has_unseen_delete() || grave.proven_cells().any(is_listed_value) {
            let keep = stored.schema().key_columns(key.table);
            draft.delete(old_key, &grave, &keep).map_err(from_store)?;
        }
    }
    Ok(())
}

fn is_listed_value(cell: &Cell) -> bool {
    cell.column.is_user() && !cell.erased && !cell.is_mark()
}

/// Whether to erase `cell` would leave its author with no copy, since that lacks the successor's `scope`.
fn is_authors_only_copy(
    stored: &Snapshot,
    grave: &Document,
    cell: &Cell,
    scope: ScopeId,
) -> Result<bool> {
    if cell.scope != ScopeId::GLOBAL {
        return Ok(false);
    }
    let Some(node) = stored.written_by(grave, cell).map_err(from_store)? else {
        return Ok(true);
    };
    let author = Roster::new(stored).member(node).map_err(from_members)?;
    Ok(author.is_none_or(|it| !it.holdings.contains(scope)))
}
