//! What earlier releases left undone in the rows, and what their definitions tell of them.
//!
//! Each full depot looks through its rows once, before it serves anybody, and writes what today's release would have written.
//! Several may, and their writes merge.

use std::collections::BTreeMap;
use std::sync::Arc;

use siding_store::{
    Cell, Document, ROWS_TO_MEND, RowKey, ScopeId, ScopeSet, Store, TableId, WriteSet,
};
use siding_values::Result;

use super::transaction::masked_values;
use crate::derive::closing;
use crate::errors::from_store;
use crate::ownership::records::has_link_of;
use crate::portions::Portions;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Oid, Table, stored};
use crate::schema::conversions;
use crate::schema::large::HeldBlob;
use crate::schema::layout::{CellSource, Decoder};
use crate::schema::row_version::{RowChanges, RowVersion};

/// Does nothing unless this is a full depot whose folder has been upgraded since it last ran.
pub(super) fn mend_rows(store: &Store) -> Result<()> {
    let snapshot = Snapshot::committed(store.snapshot(), &Arc::default(), None);
    let stored = &snapshot.stored;
    if *stored.holdings() != ScopeSet::Everything
        || stored.local(ROWS_TO_MEND).map_err(from_store)?.is_none()
    {
        return Ok(());
    }
    store.finish_upgrade("mending the rows", || mend_tables(store, &snapshot))
}

fn mend_tables(store: &Store, snapshot: &Snapshot) -> Result<()> {
    let (stored, catalog) = (&snapshot.stored, snapshot.catalog());
    // Each scope has its own commits, so that none depends on another.
    let mut scopes = BTreeMap::<ScopeId, Portions>::new();
    for table in catalog.tables().filter(|it| it.is_replicated()) {
        let masked = masked_values::masked_columns(table);
        for row in stored.rows(TableId(table.oid)).documents() {
            let (key, document) = row.map_err(from_store)?;
            // Another depot may be moving a closed row.
            let is_settled = document.is_visible()
                && table.admits(key.row)
                && closing::table_if_closed(catalog, key, &document).is_none();
            let Some(scope) = document.scope().filter(|_| is_settled) else {
                continue;
            };
            let mut mending = Mending::default();
            mending.replace_originals(table, &masked, (key, &document), scope)?;
            // Up to 0.4.0 a move did not tell the row's new scope who had written its values.
            mending.cells.extend(
                stored
                    .missing_list_of_authors(&document)
                    .map_err(from_store)?,
            );
            if !mending.cells.is_empty() {
                let portions = scopes
                    .entry(scope)
                    .or_insert_with(|| Portions::new(store, stored));
                mending.write(key, portions.draft()?)?;
            }
        }
    }
    for portions in scopes.into_values() {
        portions.finish()?;
    }
    let mut last = Portions::new(store, stored);
    last.draft()?.delete_local(ROWS_TO_MEND);
    last.finish()
}

/// What one row lacks.
#[derive(Default)]
struct Mending {
    cells: Vec<Cell>,
    blobs: Vec<Arc<HeldBlob>>,
}

impl Mending {
    /// Up to 0.4.0, what a `USING` had masked stayed in its cell, and went to whoever gained the row.
    fn replace_originals(
        &mut self,
        table: &Arc<Table>,
        masked: &[usize],
        (key, row): (RowKey, &Document),
        scope: ScopeId,
    ) -> Result<()> {
        if masked.is_empty() {
            return Ok(());
        }
        let (version, mut changes) = (RowVersion::default().over(row), RowChanges::default());
        let values = Decoder::new(table, masked).row(key.row, &version)?;
        let owner = version.owner(table, key.row);
        masked_values::replace(table, (&owner, &version), masked, &values, &mut changes)?;
        let changed = version.changed(&mut changes.cells);
        self.cells.extend(conversions::cells(&changed, row, scope));
        self.blobs = changes.blobs;
        Ok(())
    }

    fn write(self, key: RowKey, draft: &mut WriteSet) -> Result<()> {
        for blob in &self.blobs {
            if let HeldBlob::Staged(staged) = &**blob {
                draft.put_blob(key, staged).map_err(from_store)?;
            }
        }
        draft
            .adopt(key, Document::from_cells(self.cells))
            .map_err(from_store)
    }
}

impl Snapshot {
    /// Whether a release before 0.4.0 created the object. Since then, each writer of definitions leaves a link.
    pub(crate) fn was_created_before_links(&self, oid: Oid) -> Result<bool> {
        let definition = self.stored.document(stored::key(oid)).map_err(from_store)?;
        match definition.cell(stored::KIND) {
            Some(creation) => Ok(!has_link_of(&self.stored, creation.version.author)?),
            None => Ok(false),
        }
    }

    /// Whether the body of `function` has been replaced, by another writer than the one that created `user`.
    pub fn was_replaced_by_another_writer(&self, function: Oid, user: Oid) -> Result<bool> {
        let [function, user] =
            [function, user].map(|it| self.stored.document(stored::key(it)).map_err(from_store));
        let (function, user) = (function?, user?);
        let creator = |definition: &Document| definition.cell(stored::KIND).map(|it| it.version);
        let body = stored::cells_for(&function, stored::ROUTINE).next();
        Ok(body.is_some_and(|it| {
            Some(it.version) != creator(&function)
                && creator(&user).is_some_and(|user| user.author != it.version.author)
        }))
    }
}
