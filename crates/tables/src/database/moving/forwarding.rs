//! Taking late writes of a row to the row's successor. A full depot does that for each [claim](super::claims).
//!
//! The cells keep their versions and their edits, so they merge as if the row had not moved, and two depots that both
//! forward one make the same write. What their author has since written to the successor is
//! [a series of its own](crate::derive::overtaken::Editors), so neither ends the other.
//!
//! The writes are listed under the old id meanwhile. Forwarding leaves a sign in the successor, and that ends the entries.

use std::collections::BTreeSet;

use siding_members::{Member, Roster};
use siding_store::{
    Cell, ColumnId, Document, RowKey, ScopeId, SeenWrites, Snapshot, Version, WriteSet,
};
use siding_values::Result;

use super::claims::{self, Claim};
use crate::derive::catalog_of;
use crate::derive::overtaken::FORWARDED;
use crate::errors::{from_members, from_store};
use crate::schema::scopes;

/// Forwards the writes that the `record` with this `key` claims, as far as its author has the right to them.
pub(crate) fn apply_claim(
    stored: &Snapshot,
    key: RowKey,
    record: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    let Some(claim) = Claim::read(stored.fleet(), record) else {
        return Ok(());
    };
    let author = Roster::new(stored).member(claim.author);
    let Some(author) = author.map_err(from_members)? else {
        return Ok(());
    };
    let mut is_needed_after_a_restore = false;
    for (old_key, hashes) in &claim.rows {
        let found = stored.visible_successor(*old_key).map_err(from_store)?;
        if let Some(new_key) = found
            && let Some(row) = forward(stored, &author, (new_key, hashes), draft)?
        {
            is_needed_after_a_restore |= row.scope().is_none_or(|it| !author.holdings.contains(it));
            end_entries_of(stored, new_key, &row, draft)?;
        }
    }
    if is_needed_after_a_restore {
        return Ok(());
    }
    draft.delete(key, record, &[]).map_err(from_store)
}

/// Writes the cells with these `hashes` to the row `key`, from wherever they are listed. Returns what the row becomes.
fn forward(
    stored: &Snapshot,
    author: &Member,
    (key, hashes): (RowKey, &BTreeSet<u128>),
    draft: &mut WriteSet,
) -> Result<Option<Document>> {
    let mut row = stored.document(key).map_err(from_store)?;
    let scope = row.scope().expect("a visible row has a scope");
    let (mut cells, mut blobs) = (Vec::new(), Vec::new());
    for (old_key, grave) in stored.graves_under_other_ids(key).map_err(from_store)? {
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
    // An erasure would empty a column of a row that lives on.
    if cells.iter().all(|it| it.column != ColumnId::DELETED) {
        cells.retain(|it| !it.erased);
    }
    let Some(last) = cells.iter().max_by_key(|it| it.version).cloned() else {
        return Ok(None);
    };
    if !may_write(stored, author, (key, &row), &cells) {
        return Ok(None);
    }

    let files = stored.blob_store();
    let _pins = Vec::from_iter(blobs.iter().map(|(blob, _)| files.pin(*blob)));
    // An attachment's bytes may follow its cell. Those of any other value must go with it.
    if (blobs.iter()).any(|(blob, is_attachment)| !is_attachment && !files.has(blob)) {
        return Ok(None);
    }
    for (blob, _) in blobs.iter().filter(|(blob, _)| files.has(blob)) {
        draft.copy_blob(*blob, key).map_err(from_store)?;
    }

    cells.push(Cell {
        column: FORWARDED,
        erased: true,
        value: Default::default(),
        edit: None,
        ..last
    });
    let mut change = Document::from_cells(cells);
    row.join(change.clone());
    let keep = stored.schema().key_columns(key.table);
    let seen = SeenWrites::of(row.value(ColumnId::DELETED).unwrap_or_default());
    for cell in row.columns() {
        if !cell.erased && seen.contains_source_of(cell) {
            change.join_cell(cell.erasure(scope, &keep));
        }
    }
    draft.adopt(key, change).map_err(from_store)?;
    Ok(Some(row))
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
        return end_entries_of(stored, key, row, draft);
    }
    // Each batch of late writes is listed under a further id, so the successor's may lie any number of steps back.
    let mut earlier = key;
    loop {
        if let Some(found) = stored.visible_successor(earlier).map_err(from_store)? {
            let row = stored.document(found).map_err(from_store)?;
            return end_entries_of(stored, found, &row, draft);
        }
        earlier.row = earlier.row.after_steps(u32::MAX).born_in(ScopeId::DEPOTS);
        if stored.document(earlier).map_err(from_store)?.is_empty() {
            return Ok(());
        }
    }
}

/// Ends the entries that the row `key` has under other ids, as far as their writes have reached it.
fn end_entries_of(
    stored: &Snapshot,
    key: RowKey,
    row: &Document,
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
                && (!has_come(cell) || is_authors_only_copy(stored, &grave, cell, scope)?)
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

/// Whether to erase `cell` would leave its author with no copy, since that lacks the successor's `scope`. The write
/// would then be on this depot alone. So it is left to the mover, which takes it to the depots' scope once it is safe.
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
