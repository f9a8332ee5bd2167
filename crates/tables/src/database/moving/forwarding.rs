//! Taking a node's own late writes of a row to the row's successor.
//!
//! A move does not wait for a restored, cloned or revoked node, so such a node may write a row under an id that it has left.
//! That is listed. No depot can apply it: every tablet can write the old id, and cells are not signed. But the author knows
//! its own writes. When it hears of the move it repeats them on the successor, if it holds that, and leaves a sign there.
//! A depot then ends the entry.
//!
//! ```text
//! | 'w' | table: 4 | row id: 16 | the document before the merge |     the author's note
//! ```

use siding_store::{Cell, ColumnId, Document, NodeId, Result, RowKey, Snapshot, WriteSet};

use super::rescue::decode;
use crate::derive::closing::{FORWARDED, OVERTAKEN};

/// For the author: forwards the writes in `note`, if it is such a note. Doing so twice does no harm.
pub(crate) fn forward(
    stored: &Snapshot,
    node: NodeId,
    note: &[u8],
    draft: &mut WriteSet,
) -> Result<()> {
    let Some((key, former)) = decode(OVERTAKEN, note) else {
        return Ok(());
    };
    let (former, mut own) = (Document::decode(former)?, Vec::new());
    for cell in former.all_cells() {
        let is_write = cell.column == ColumnId::DELETED || cell.column.is_user() && !cell.erased;
        if is_write && stored.is_local_write(node, &former, cell)? {
            own.push(cell);
        }
    }
    let Some(last) = own.iter().copied().max_by_key(|it| it.version) else {
        return Ok(());
    };
    let Some(new_key) = stored.visible_successor(key)? else {
        return Ok(());
    };
    let mut successor = stored.document(new_key)?;
    let scope = successor.scope().expect("a visible row has a scope");
    // Then it has these writes already, or later ones whose edits and tallies would clash with them.
    let is_as_new =
        |it: &Cell| it.version.author == last.version.author && it.version >= last.version;
    if successor.all_cells().any(is_as_new) {
        return Ok(());
    }

    if own.iter().any(|it| it.column == ColumnId::DELETED) {
        // What the delete had not seen stays, and is listed.
        let was_seen = |cell: &Cell| {
            former
                .cell(cell.column)
                .is_some_and(|it| it.version >= cell.version)
        };
        successor.retain(|cell| !cell.column.is_user() || was_seen(cell));
        draft.delete(new_key, &successor, &stored.schema().key_columns(key.table))?;
    } else {
        // The cells keep their versions and their marks of what they replaced, so they merge as if the row had not moved.
        let copy = former.copy_for(scope, |column| own.iter().any(|it| it.column == column));
        let blobs = Vec::from_iter(copy.all_cells().filter_map(|cell| Some(cell.blob(key)?.0)));
        let _pins = Vec::from_iter(blobs.iter().map(|blob| stored.blob_store().pin(*blob)));
        if !blobs.iter().all(|blob| stored.blob_store().has(blob)) {
            return Ok(());
        }
        for blob in blobs {
            draft.copy_blob(blob, new_key)?;
        }
        draft.adopt(new_key, copy)?;
    }
    let sign = Cell {
        scope,
        column: FORWARDED,
        erased: true,
        value: Default::default(),
        seal: None,
        edit: None,
        ..last.clone()
    };
    draft.adopt(new_key, Document::from_cells(vec![sign]))
}

/// For a full depot: ends the entries that the row `key` has under other ids, as far as their writes have reached it.
pub(crate) fn end_entries(
    stored: &Snapshot,
    key: RowKey,
    row: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    if row.cell(FORWARDED).is_none() {
        return Ok(());
    }
    let has_come = |cell: &Cell| {
        let mut cells = row.all_cells().filter(|it| it.column == cell.column);
        cells.any(|it| it.version == cell.version && it.value == cell.value)
    };
    for (old_key, mut grave) in stored.graves_under_other_ids(key)? {
        if row.is_deleted() || !grave.has_unseen_delete() {
            grave.retain(|cell| !cell.column.is_user() || cell.erased || has_come(cell));
            draft.delete(old_key, &grave, &stored.schema().key_columns(key.table))?;
        }
    }
    Ok(())
}
