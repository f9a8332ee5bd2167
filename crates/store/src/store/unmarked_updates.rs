//! Giving an edit to each [unmarked](siding_crdt::unmarked) update that this node has or gets.
//!
//! Only the tables of 0.3.0 and earlier have any. A node looks through each once, when it first has it, and records that.
//! From then on it adds a batch of its own to any publication that brings one. So the merge itself knows nothing of them.
//!
//! ```text
//! l | "store/marked/" | table      no stored update of it is unmarked
//! ```

use std::collections::BTreeSet;

use siding_crdt::unmarked::{mark_of, was_replaced, was_withdrawn, with_edit};
use siding_crdt::{Cell, Document, RowKey, TableId};
use siding_disk::Result;

use crate::input::batch::Publication;
use crate::input::changes::{Changes, Chunk};
use crate::read::snapshot::Snapshot;
use crate::sort::run::Merge;
use crate::store::Store;

fn record_of(table: TableId) -> Vec<u8> {
    [&b"store/marked/"[..], &table.0.to_be_bytes()].concat()
}

/// Marks the stored updates of each table that has not been looked through. To be called before a client can write.
pub fn mark_stored_updates(store: &Store) {
    if let Err(error) = mark_new_tables(store) {
        tracing::warn!(
            "the updates of an earlier release will be looked through again at the next start: {error}"
        );
    }
}

fn mark_new_tables(store: &Store) -> Result<()> {
    let now = store.snapshot();
    let (mut publication, mut batch) = (Publication::default(), store.batch());
    let mut tables = Vec::new();
    for table in now.schema().tables_from_before_edits(&now)? {
        if now.local(&record_of(table))?.is_none() {
            tables.push(table);
        }
    }
    if tables.is_empty() || store.needs_salvage() {
        return Ok(());
    }
    let shown = now.shown_scopes();
    for table in tables {
        for row in (now.rows(table).documents()).chain(now.graves(table).documents()) {
            let (key, row) = row?;
            let mut marked = Vec::new();
            for winner in row.columns() {
                // The copy where the row lives is the one that later updates replace.
                let copy = row.scope().and_then(|it| row.cell_in(it, winner.column));
                let cell = copy.filter(|it| it.version == winner.version);
                marked.extend(with_edit(key.row, &[&row], cell.unwrap_or(winner)));
            }
            marked.retain(|it| shown.contains(it.scope) && is_kept(&now, key, it));
            batch.add_own(key, marked)?;
        }
        publication.put_local(&record_of(table), &[]);
    }
    publication.batches.push(batch);
    store.publish(publication)
}

/// Adds to `publication` the edits of the unmarked updates that it brings, and the marks of those that were replaced here.
pub(super) fn mark_arriving_updates(store: &Store, publication: &mut Publication) -> Result<()> {
    let mut tables = BTreeSet::new();
    for &(table, column) in publication.batches.iter().flat_map(|it| &it.old_updates) {
        let now = store.snapshot();
        if now.schema().keeps_losing_updates(table, column)
            && now.local(&record_of(table))?.is_some()
        {
            tables.insert(table);
        }
    }
    if tables.is_empty() {
        return Ok(());
    }
    // They are not joined, since that would drop the very updates that lose.
    let mut arriving = Changes::new(&store.shared);
    for batch in &mut publication.batches {
        batch.changes.visit(|key, change| {
            if tables.contains(&key.table) {
                arriving.add(key, change.clone())?;
            }
            Ok(())
        })?;
    }
    let arrival = Arrival {
        now: store.snapshot(),
        micros: (store.shared.options.clock)(),
        gains_scopes: publication.gained.is_some(),
    };
    let (runs, mut batch) = (arriving.into_runs()?, store.batch());
    for chunk in Chunk::cut(Merge::new(&runs, &[], None)?) {
        let chunk = chunk?;
        let changes = chunk.unjoined().collect::<Result<Vec<_>>>()?;
        let rows = changes.chunk_by(|one, next| one.0 == next.0);
        for (changes, stored) in rows.zip(arrival.now.documents(&chunk.keys()?)?) {
            let (key, stored) = (changes[0].0, stored?);
            let parts = Vec::from_iter(changes.iter().map(|(_, change)| change));
            batch.add_own(key, arrival.cells_to_add(key, &stored, &parts)?)?;
        }
    }
    if !batch.is_empty() {
        publication.batches.push(batch);
    }
    Ok(())
}

fn is_kept(now: &Snapshot, key: RowKey, cell: &Cell) -> bool {
    now.schema().keeps_losing_updates(key.table, cell.column)
}

/// What the rows of one publication are judged by.
struct Arrival {
    now: Snapshot,
    micros: u64,
    gains_scopes: bool,
}

impl Arrival {
    fn cells_to_add(
        &self,
        key: RowKey,
        stored: &Document,
        changes: &[&Document],
    ) -> Result<Vec<Cell>> {
        let parts = [&[stored], changes].concat();
        let mut added = Vec::new();
        for cell in changes.iter().flat_map(|it| it.all_cells()) {
            if !cell.may_be_old_update() || !is_kept(&self.now, key, cell) {
                continue;
            }
            if cell.edit.is_none() {
                if let Some(marked) = with_edit(key.row, &parts, cell)
                    && !self.is_left_behind(&parts, cell)
                    && !self.was_replaced(stored, &marked)?
                {
                    added.push(marked);
                }
                continue;
            }
            if self.was_replaced(stored, cell)? {
                added.push(mark_of(cell, self.micros));
            } else if was_withdrawn(stored, cell) {
                added.push(cell.withdrawal());
            }
        }
        // Nothing is written in a scope that is hidden.
        added.retain(|cell| !self.now.hidden_scopes().contains(&cell.scope));
        Ok(added)
    }

    /// Whether `cell` comes with a scope that its row has left. Such a scope keeps old values for good.
    fn is_left_behind(&self, parts: &[&Document], cell: &Cell) -> bool {
        if !self.gains_scopes || self.now.holdings().contains(cell.scope) {
            return false;
        }
        let mut row = Document::default();
        for &part in parts {
            row.join(part.clone());
        }
        row.scope() != Some(cell.scope)
    }

    fn was_replaced(&self, stored: &Document, marked: &Cell) -> Result<bool> {
        was_replaced(stored, marked, |scope, dot| {
            let head = self.now.head(scope, dot.writer)?;
            let is_covered = head.is_some_and(|head| dot.position <= head.position);
            // Damage leaves no trace either.
            Ok(is_covered && self.now.holes(scope)?.is_empty())
        })
    }
}
