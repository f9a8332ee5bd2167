//! How the rows of one `removed` entry are stored.
//!
//! They are a table of their own, among the users' tables, so that their large values are synced, backed up and freed
//! like any others. Its id is the last 32 bits of the entry's.
//!
//! ```text
//! row id                  | the origin's start: 32 | a hash of its id: 40 | a hash of the cells: 32 | birthmark: 24 |
//! each value's own cell   its bytes
//! ORIGIN                  a `KeptOrigin`, in postcard's format
//! ```
//!
//! So two depots that keep the same values write one row, and if they have seen different values, both stay.

use serde::{Deserialize, Serialize};
use siding_store::{
    BlobId, BlobRef, Cell, ColumnId, Document, Location, NodeId, RowId, RowKey, ScopeId, ScopeSet,
    Snapshot, TableId, WriteSet,
};
use siding_values::{Result, cell};

use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::catalog::identity::{self, COLUMN_CELLS, stable_hash};
use crate::schema::catalog::stored::to_bytes;

/// No column is stored in this cell.
const ORIGIN: ColumnId = ColumnId(COLUMN_CELLS.end);

/// Where a kept row's values were, and who wrote the latest of them that another node had written.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptOrigin {
    pub row: RowKey,
    pub scope: ScopeId,
    /// False for the values of a lost update.
    pub has_won: bool,
    pub author: Option<NodeId>,
    /// 0 if that is not known.
    pub micros: u64,
}

/// What a shelf is to keep of one row.
#[derive(Serialize, Deserialize)]
pub(crate) struct KeptValues {
    pub origin: KeptOrigin,
    pub values: Vec<(ColumnId, Vec<u8>)>,
}

impl KeptValues {
    /// The id of a row that has them, if that is inserted in `scope`.
    pub fn id_in(&self, scope: ScopeId) -> RowId {
        let content = stable_hash(self) as u32;
        id_of_copy(self.origin.row.row, content & !RowId::OF_FORMAT_2, scope)
    }
}

/// A row on a shelf.
pub(crate) struct KeptRow {
    key: RowKey,
    pub origin: KeptOrigin,
    document: Document,
}

impl KeptRow {
    /// The row that its large values belong to.
    pub fn key(&self) -> RowKey {
        self.key
    }

    pub fn scope(&self) -> Option<ScopeId> {
        self.document.scope()
    }

    pub fn values(&self) -> impl Iterator<Item = &Cell> {
        let cells = self.document.columns();
        cells.filter(|cell| cell.column != ORIGIN)
    }
}

/// The rows of one entry.
#[derive(Clone, Copy)]
pub(crate) struct Shelf {
    entry: RowId,
}

impl Shelf {
    /// That of a dropped table or column. It is the same on both branches of a fork.
    pub fn of_drop(object: Oid) -> Self {
        Self::new(stable_hash(&object), identity::shelf_of_drop(object))
    }

    /// One for values that a migration overwrites.
    pub fn for_overwritten() -> Self {
        let name = rand::random();
        Self::new(name, identity::other_shelf(name))
    }

    fn new(name: u128, table: TableId) -> Self {
        let entry = RowId(name << 32 | u128::from(table.0));
        Self { entry }
    }

    /// `None` for some entries of 0.5.0, whose ids were random. The others' shelves are empty.
    pub fn of_entry(entry: RowId) -> Option<Self> {
        let shelf = Self { entry };
        identity::is_shelf(shelf.table()).then_some(shelf)
    }

    /// The table or column whose drop it is for, if it is for a drop.
    pub fn dropped_object(self) -> Option<Oid> {
        identity::object_of_shelf(self.table())
    }

    pub fn entry(self) -> RowId {
        self.entry
    }

    pub fn table(self) -> TableId {
        TableId(self.entry.0 as u32)
    }

    pub fn len(self, stored: &Snapshot) -> u64 {
        stored.row_count(self.table())
    }

    /// Has `draft` add a row. The large values are those of the row `owner` in `stored`, or else of the origin.
    pub fn add(
        self,
        stored: &Snapshot,
        (kept, owner): (&KeptValues, RowKey),
        draft: &mut WriteSet,
    ) -> Result<()> {
        let (origin, mut values) = (&kept.origin, kept.values.clone());
        // A tablet's `UPDATE` can overwrite values too, and no tablet writes in the depots' scope.
        let scope = match stored.holdings() {
            ScopeSet::Everything => ScopeId::DEPOTS,
            ScopeSet::Only(_) => origin.scope,
        };
        let key = RowKey::new(self.table(), kept.id_in(scope));
        for (_, bytes) in &mut values {
            if let Some(reference) = BlobRef::decode(bytes)
                && !copy_file(stored, reference.id(owner), key, draft)?
                && !copy_file(stored, reference.id(origin.row), key, draft)?
            {
                // Keepers find it as they do after an undo. A peer must not hold the row back until they have.
                *bytes = as_attachment(reference, bytes);
            }
        }
        values.push((ORIGIN, to_bytes(origin)));
        let insert = |draft: &mut WriteSet| draft.insert(key, Location::of(scope), values);
        // Only depots could give this part back to a restored one, which so must not wait for it.
        let inserted = draft.write_aside(ScopeId::DEPOTS, insert);
        inserted.map_err(from_store)
    }

    /// Has `draft` delete the rows that `seen` has.
    pub fn clear(self, seen: &Snapshot, draft: &mut WriteSet) -> siding_store::Result<()> {
        for row in seen.rows(self.table()).documents() {
            let (key, document) = row?;
            draft.write_aside(ScopeId::DEPOTS, |draft| draft.delete(key, &document, &[]))?;
        }
        Ok(())
    }

    /// All of its rows, or those that were made from one `origin`.
    pub fn rows(
        self,
        stored: &Snapshot,
        origin: Option<RowId>,
    ) -> impl Iterator<Item = Result<KeptRow>> + Send + use<> {
        let ids = match origin {
            Some(origin) => {
                let [first, last] = [0, u32::MAX].map(|it| id_of_copy(origin, it, ScopeId::DEPOTS));
                RowId(first.0 & !(RowId::STEP - 1))..=last
            }
            None => RowId(u128::MIN)..=RowId(u128::MAX),
        };
        let read = move |(key, document): (RowKey, Document)| {
            let kept: KeptOrigin = postcard::from_bytes(document.value(ORIGIN)?).ok()?;
            let is_meant = origin.is_none_or(|it| it == kept.row.row);
            is_meant.then_some(KeptRow {
                key,
                origin: kept,
                document,
            })
        };
        let rows = stored.rows_in(self.table(), ids).documents();
        rows.filter_map(move |row| row.map_err(from_store).map(read).transpose())
    }
}

/// Has `draft` give `row` the large value `source`. False if its bytes are not here.
pub(crate) fn copy_file(
    stored: &Snapshot,
    source: BlobId,
    row: RowKey,
    draft: &mut WriteSet,
) -> Result<bool> {
    let blobs = stored.blob_store();
    let _pin = blobs.pin(source);
    if !blobs.has(&source) {
        return Ok(false);
    }
    draft.copy_blob(source, row).map_err(from_store)?;
    Ok(true)
}

fn id_of_copy(origin: RowId, counter: u32, scope: ScopeId) -> RowId {
    let start = (origin.0 >> 96) as u32;
    let nonce = stable_hash(&origin) as u64 >> (u64::BITS - RowId::NONCE_BITS);
    RowId::new(start, nonce, counter, scope)
}

/// A `cell` that holds `reference`, changed so that a node may have it without the bytes.
fn as_attachment(reference: BlobRef, cell: &[u8]) -> Vec<u8> {
    let attachment = BlobRef {
        is_attachment: true,
        ..reference
    };
    let mut bytes = Vec::new();
    cell::write_conversion(cell::split_conversion(cell).0, &mut bytes);
    bytes.extend_from_slice(&attachment.encode(cell[cell.len() - 1]));
    bytes
}
