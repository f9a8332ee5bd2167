//! The copies that a drop leaves with the other nodes, of the kept rows that are not yet safe.
//!
//! A drop erases its rows on every node, and only full depots have its shelf. If the values are on no second full depot and
//! in no backup, one restore would take them. So the same commit puts each such row *in escrow*: it writes a copy in the row's
//! own scope, where no query shows it. Whoever has the erasure so has the copy, and ordinary sync gives it back to a restored depot.
//!
//! A full depot puts every copy on its shelf, and deletes the copies once those rows are safe.
//!
//! ```text
//! CONTENT                          the entry's id and the `KeptValues`, in postcard's format
//! each large value's own cell      its reference again, so that its file goes with the copy
//! ```
//!
//! An attachment has no such cell. Its author keeps the file until that is safe, whatever becomes of its row.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use parking_lot::Mutex;
use siding_store::{
    BlobRef, ColumnId, Dependency, Document, Location, RowId, RowKey, ScopeId, Seq, Snapshot,
    Store, WriteSet, WriterId,
};
use siding_values::Result;

use super::keeper::{Found, place_of};
use super::shelf::{KeptValues, Shelf, copy_file};
use crate::errors::from_store;
use crate::interpreter::Interpreter;
use crate::portions::Portions;
use crate::schema::catalog::identity::{COLUMN_CELLS, ESCROW};
use crate::schema::catalog::stored::to_bytes;

/// No column is stored in this cell.
const CONTENT: ColumnId = ColumnId(COLUMN_CELLS.end);

/// How long a second depot is waited for, to say that it has the rows.
const VOUCHER_PATIENCE: Duration = Duration::from_secs(1);

/// The last of some writes in each lane.
#[derive(Default)]
struct Reach(BTreeMap<(ScopeId, WriterId), Seq>);

impl Reach {
    fn extend_to(&mut self, write: Dependency) {
        let last = self.0.entry(write.lane()).or_default();
        *last = write.position.max(*last);
    }

    fn is_safe(&self, interpreter: &dyn Interpreter) -> Result<bool> {
        let heads = self
            .0
            .iter()
            .map(|(lane, last)| Dependency::at(*lane, *last));
        Ok(self.0.is_empty() || interpreter.are_safe(&Vec::from_iter(heads), VOUCHER_PATIENCE)?)
    }
}

/// Tells which of one drop's rows this depot's latest backup lacks.
pub(crate) struct Unsaved<'a> {
    interpreter: &'a dyn Interpreter,
    backup: BTreeMap<ScopeId, BTreeMap<WriterId, Seq>>,
    reach: Reach,
}

impl<'a> Unsaved<'a> {
    pub fn new(interpreter: &'a dyn Interpreter) -> Self {
        Self {
            interpreter,
            backup: BTreeMap::new(),
            reach: Reach::default(),
        }
    }

    /// Takes a row in, and says whether it is one of them. No other node has a row of the depots' scope to keep.
    pub fn note(&mut self, row: &Found) -> Result<bool> {
        if [ScopeId::DEPOTS, ScopeId::LOCAL].contains(&row.kept.origin.scope) {
            return Ok(false);
        }
        let mut is_unsaved = false;
        for write in &row.writes {
            let saved = match self.backup.entry(write.scope) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(new) => new.insert(self.interpreter.backed_up(write.scope)?),
            };
            if saved.get(&write.writer) < Some(&write.position) {
                self.reach.extend_to(*write);
                is_unsaved = true;
            }
        }
        Ok(is_unsaved)
    }

    /// Whether another full depot has all that were noted.
    pub fn are_safe(&self) -> Result<bool> {
        self.reach.is_safe(self.interpreter)
    }
}

/// Has `draft` put a row of `shelf` in escrow.
pub(crate) fn add(
    stored: &Snapshot,
    (shelf, kept): (Shelf, &KeptValues),
    draft: &mut WriteSet,
) -> Result<()> {
    let scope = kept.origin.scope;
    let key = RowKey::new(ESCROW, kept.id_in(scope));
    let content = to_bytes(&(shelf.entry(), kept));
    let mut cells = vec![(CONTENT, &content)];
    for (cell, bytes) in &kept.values {
        if let Some(reference) = BlobRef::decode(bytes).filter(|it| !it.is_attachment)
            && copy_file(stored, reference.id(kept.origin.row), key, draft)?
        {
            cells.push((*cell, bytes));
        }
    }
    let inserted = draft.insert(key, Location::of(scope), cells);
    inserted.map_err(from_store)
}

/// A row in escrow.
struct Deposit {
    key: RowKey,
    document: Document,
    shelf: Shelf,
    kept: KeptValues,
    /// Its row on the shelf, which is empty if there is none yet.
    shelved: Document,
}

fn deposits(stored: &Snapshot) -> impl Iterator<Item = siding_store::Result<Deposit>> {
    let read = |(key, document): (RowKey, Document)| {
        let content = document.value(CONTENT).unwrap_or_default();
        let content = postcard::from_bytes::<(RowId, KeptValues)>(content).ok();
        // A tablet can write such a row, and must not reach any other shelf than a drop's.
        let of_drop = |entry| Shelf::of_entry(entry).filter(|it| it.dropped_object().is_some());
        let Some((Some(shelf), kept)) = content.map(|(entry, kept)| (of_drop(entry), kept)) else {
            return Ok(None);
        };
        let shelved = stored.document(RowKey::new(shelf.table(), kept.id_in(ScopeId::DEPOTS)))?;
        Ok(Some(Deposit {
            key,
            document,
            shelf,
            kept,
            shelved,
        }))
    };
    let rows = stored.rows(ESCROW).documents();
    rows.filter_map(move |row| row.and_then(read).transpose())
}

/// For a dismissal: has `draft` delete the copies of the rows that `seen` has on `shelf`.
pub(crate) fn discard(
    shelf: Shelf,
    seen: &Snapshot,
    draft: &mut WriteSet,
) -> siding_store::Result<()> {
    for deposit in deposits(seen) {
        let deposit = deposit?;
        if deposit.shelf.entry() == shelf.entry() && !deposit.shelved.is_empty() {
            draft.delete(deposit.key, &deposit.document, &[])?;
        }
    }
    Ok(())
}

/// A full depot's part in it.
#[derive(Default)]
pub(crate) struct Escrow {
    /// The last merge that had brought copies when they were last put on their shelves.
    shelved_after: Mutex<Option<u64>>,
    /// The shelved rows that were last found not to be safe. It saves reading them at every attempt.
    awaited: Mutex<Reach>,
}

impl Escrow {
    pub fn is_empty(stored: &Snapshot) -> bool {
        stored.row_count(ESCROW) == 0
    }

    /// Puts the copies on their shelves that have come without those.
    pub fn shelve(&self, store: &Store) -> Result<()> {
        let (mut shelved_after, stored) = (self.shelved_after.lock(), store.snapshot());
        let last_merge = Some(stored.last_merge_into(ESCROW));
        if *shelved_after == last_merge {
            return Ok(());
        }
        let mut portions = Portions::new(store, &stored);
        for deposit in deposits(&stored) {
            let deposit = deposit.map_err(from_store)?;
            if deposit.shelved.is_empty() {
                let row = (&deposit.kept, deposit.key);
                deposit.shelf.add(&stored, row, portions.draft()?)?;
            }
        }
        portions.finish()?;
        *shelved_after = last_merge;
        Ok(())
    }

    /// Deletes the copies, if their shelved rows are safe.
    pub fn release(&self, store: &Store, interpreter: &dyn Interpreter) -> Result<()> {
        let mut awaited = self.awaited.lock();
        if !awaited.is_safe(interpreter)? {
            return Ok(());
        }
        // A depot of 0.6.0 dismisses an entry without its copies, and its deletes may have been collected since.
        self.shelved_after.lock().take();
        self.shelve(store)?;
        let stored = store.snapshot();
        for deposit in deposits(&stored) {
            for cell in deposit.map_err(from_store)?.shelved.cells() {
                awaited.extend_to(place_of(cell));
            }
        }
        if !awaited.is_safe(interpreter)? {
            return Ok(());
        }
        // Each scope has its own commits, so that none depends on another.
        let mut scopes = BTreeMap::<Option<ScopeId>, Portions>::new();
        for deposit in deposits(&stored) {
            let deposit = deposit.map_err(from_store)?;
            if !deposit.shelved.is_empty() {
                let portions = scopes.entry(deposit.document.scope());
                let draft = portions.or_insert_with(|| Portions::new(store, &stored));
                let deleted = draft.draft()?.delete(deposit.key, &deposit.document, &[]);
                deleted.map_err(from_store)?;
            }
        }
        *awaited = Reach::default();
        scopes.into_values().try_for_each(Portions::finish)
    }
}
