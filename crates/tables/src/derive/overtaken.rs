//! Noticing that a move out of the global scope has *overtaken* a node: it has replaced a row that the node still wrote.
//!
//! That happens to restored and cloned nodes, which the roll call cannot wait for. `database/moving/claims.rs` and
//! `database/moving/forwarding.rs` act on the notes.

use std::collections::BTreeSet;

use parking_lot::Mutex;
use siding_store::{
    Cell, ColumnId, Derived, Document, RowId, RowKey, ScopeId, Snapshot, TableId, WriterId,
};

use super::closing::{Signs, table_if_closed};
use super::flaws;
use super::note::Note;
use crate::schema::catalog::identity::WITNESS_CELLS;
use crate::schema::catalog::{Catalog, Oid, ScopeRule};

/// The tag of a note with a row's late writes.
pub(crate) const OVERTAKEN: u8 = b'w';

/// The table of the authors' claims.
pub(crate) const CLAIMS: TableId = TableId(50);

/// The sign that forwarding leaves in a successor.
pub(crate) const FORWARDED: ColumnId = ColumnId(WITNESS_CELLS.start + 1);

/// The tables in which this run may have been overtaken. Each is listed before the merge shows any successor.
#[derive(Default)]
pub(crate) struct OvertakenTables(Mutex<BTreeSet<TableId>>);

impl OvertakenTables {
    /// For a node that has no peer, and has moved the rows itself.
    pub fn clear(&self) {
        self.0.lock().clear();
    }

    /// Notes what a change of a row calls for, and tells whether it did.
    pub fn note(
        &self,
        key: RowKey,
        old: (&Catalog, &Document),
        new: (&Catalog, &Document),
        out: &mut Derived,
    ) -> bool {
        let is_unsettled = may_end_entries(key, old.1, new.1);
        if is_unsettled {
            out.note_urgently(Note::Unsettled(key).encode(&mut Vec::new()));
        }
        let scope = || old.1.scope().or(new.1.scope());
        if new.1.is_visible() || scope() != Some(ScopeId::GLOBAL) || !may_have_moved(new.1) {
            return is_unsettled;
        }
        // A node that the move has waited for knew that the row was closed.
        let was_open = old.1.is_visible()
            && table_if_closed(old.0, key, old.1).is_none()
            && (has_rule(new.0, key) || new.1.cell(ColumnId::SUCCESSOR).is_some());
        let late = with_late_writes(key, (old.1, was_open), new);
        // With no late write yet, a commit that is under way may still bring one.
        if was_open || late.is_some() {
            self.0.lock().insert(key.table);
        }
        if let Some(row) = &late {
            let mut note = [&[OVERTAKEN][..], &key.to_bytes()].concat();
            row.encode(&mut note);
            out.note_urgently(&note);
        }
        is_unsettled || late.is_some()
    }
}

fn has_rule(catalog: &Catalog, key: RowKey) -> bool {
    (catalog.table(key.table.0)).is_some_and(|table| table.scope != ScopeRule::Global)
}

/// A collected row has lost the sign of its move.
fn may_have_moved(row: &Document) -> bool {
    row.cell(ColumnId::SUCCESSOR).is_some() || !row.has_root()
}

/// Whether a successor has been forwarded something, or late writes have been listed under one more id.
fn may_end_entries(key: RowKey, old: &Document, new: &Document) -> bool {
    let has_new_sign = (new.cell(FORWARDED)).is_some_and(|it| old.cell(FORWARDED) != Some(it));
    has_new_sign || (old.is_empty() && new.is_deleted() && key.row.is_born_in(ScopeId::DEPOTS))
}

/// If the move may have missed some of the row's writes: a document that has those.
fn with_late_writes(
    key: RowKey,
    (old, was_open): (&Document, bool),
    (catalog, new): (&Catalog, &Document),
) -> Option<Document> {
    let lists_writes = new.deleters().next().is_some()
        || new.has_beaten_changes()
        || flaws::outside_tables(catalog, key.table.0, new).is_some();
    if may_have_moved(old) {
        // A commit that was checked before the merge can land on the old id after it. Its marks cannot be told from those
        // of the move's delete, which end every edit that lives on in the successor.
        let is_late = |cell: &&Cell| {
            !cell.erased && !cell.is_mark() && !old.all_cells().any(|known| known == *cell)
        };
        let late = Vec::from_iter(new.all_cells().filter(is_late).cloned());
        return (lists_writes && !late.is_empty()).then(|| Document::from_cells(late));
    }
    // A depot may have erased the late writes here already, to list them in its own scope.
    let sign = new.cell(ColumnId::SUCCESSOR);
    let may_be_swept = sign.map_or(was_open, |it| it.value.is_empty());
    (lists_writes || may_be_swept).then(|| old.clone())
}

/// The [authors](siding_store::Edit::author) of this run's edits in one table.
///
/// A run numbers its edits of each row from 1. If it has been overtaken, its edits of a row's predecessor will be
/// forwarded to that row. With one author the one series would end the other, and a sum would lose it.
pub(crate) struct Editors {
    pub usual: WriterId,
    is_overtaken: bool,
}

impl Editors {
    pub fn new(stored: &Snapshot, table: Oid, usual: WriterId) -> Self {
        let is_overtaken = (Signs::of(stored).overtaken.0.lock()).contains(&TableId(table));
        Self {
            usual,
            is_overtaken,
        }
    }

    pub fn of(&self, row: RowId) -> WriterId {
        if !self.is_overtaken || row.is_born_in(ScopeId::GLOBAL) {
            return self.usual;
        }
        let (series, _) = row.to_parts();
        WriterId(RowId::named(&[&self.usual.0.to_be_bytes(), &series.to_be_bytes()]).0 as u64)
    }
}
