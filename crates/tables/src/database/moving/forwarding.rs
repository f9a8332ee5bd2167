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

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use siding_store::{Cell, ColumnId, Document, NodeId, Result, RowKey, Snapshot, WriteSet};

use super::rescue::decode;
use crate::derive::catalog_of;
use crate::derive::closing::{FORWARDED, OVERTAKEN};
use crate::schema::catalog::ScopeRule;
use crate::schema::scopes;
use crate::{Database, Isolation, TableLock, Transaction, Wait};

/// How long the forwarding waits for the node's own writers. After that the writes stay listed.
const PATIENCE: Duration = Duration::from_millis(500);

/// Keeps the node's sessions from writing the tables of these notes. One that had read a row before the forwarding would
/// replace the forwarded cells as their own author, and so unlisted.
pub(crate) fn lock_tables(database: &Arc<Database>, notes: &[&[u8]]) -> Option<Transaction> {
    let connection = database.connect();
    connection.interrupt().set_lock_timeout(Some(PATIENCE));
    let transaction = connection.begin(Isolation::ReadCommitted);
    let tables = notes
        .iter()
        .filter_map(|it| Some(decode(OVERTAKEN, it)?.0.table.0));
    for table in BTreeSet::from_iter(tables) {
        transaction
            .lock_table(table, TableLock::Exclusive, Wait::Block)
            .ok()?;
    }
    Some(transaction)
}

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
    let mut former = Document::decode(former)?;
    former.join(updates_since_merge(stored, node, key, &former)?);
    let own = own_writes(stored, node, &former)?;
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
        let insert = former.cell(ColumnId::LOCATION).map(|it| it.version);
        let was_seen = |cell: &Cell| {
            let erased = former.cell(cell.column).map(|it| it.version);
            [erased, insert].contains(&Some(cell.version))
        };
        successor.retain(|cell| !cell.column.is_user() || was_seen(cell));
        draft.delete(new_key, &successor, &stored.schema().key_columns(key.table))?;
    } else {
        // A new parent would need a new location too.
        if let Some(table) = catalog_of(stored).table(key.table.0)
            && matches!(table.scope, ScopeRule::Parent(_))
            && let mut deciding = scopes::deciding_columns(table).iter()
            && deciding.any(|at| {
                own.iter()
                    .any(|it| it.column == table.columns[*at].storage.cell && it.edit.is_some())
            })
        {
            return Ok(());
        }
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

/// The node's updates that `former` lacks. A commit that was checked before the merge can land on the old id after it.
///
/// A delete there does not count, since that is also how an entry is dismissed or archived.
fn updates_since_merge(
    stored: &Snapshot,
    node: NodeId,
    key: RowKey,
    former: &Document,
) -> Result<Document> {
    let grave = stored.document(key)?;
    let own = own_writes(stored, node, &grave)?;
    let changes = own.iter().filter(|it| it.is_change());
    let mut updates = BTreeSet::from_iter(changes.map(|it| it.version.transaction()));
    for cell in former.all_cells() {
        updates.remove(&cell.version.transaction());
    }
    let is_late = |it: &&Cell| it.column.is_user() && updates.contains(&it.version.transaction());
    Ok(Document::from_cells(
        own.into_iter().filter(is_late).cloned().collect(),
    ))
}

fn own_writes<'a>(stored: &Snapshot, node: NodeId, row: &'a Document) -> Result<Vec<&'a Cell>> {
    let mut own = Vec::new();
    for cell in row.all_cells() {
        let is_write = cell.column == ColumnId::DELETED || cell.column.is_user() && !cell.erased;
        if is_write && stored.is_local_write(node, row, cell)? {
            own.push(cell);
        }
    }
    Ok(own)
}

/// For a full depot: ends the entries that the row `key` has under other ids, as far as their writes have reached it.
pub(crate) fn end_entries(
    stored: &Snapshot,
    key: RowKey,
    row: &Document,
    draft: &mut WriteSet,
) -> Result<()> {
    let Some(sign) = row.cell(FORWARDED) else {
        return Ok(());
    };
    let has_come = |cell: &Cell| {
        let mut cells = row.all_cells().filter(|it| it.column == cell.column);
        // The author may have overwritten it since.
        cell.version.author == sign.version.author && cell.version <= sign.version
            || cells.any(|it| it.version == cell.version && it.value == cell.value)
    };
    for (old_key, mut grave) in stored.graves_under_other_ids(key)? {
        if row.is_deleted() || !grave.has_unseen_delete() {
            grave.retain(|cell| !cell.column.is_user() || cell.erased || has_come(cell));
            draft.delete(old_key, &grave, &stored.schema().key_columns(key.table))?;
        }
    }
    Ok(())
}
