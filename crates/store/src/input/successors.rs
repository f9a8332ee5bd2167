//! Replacing a row by its [successor](crate::Successor).

use siding_crdt::{
    Cell, CellValue, ColumnId, Document, Dot, Location, RowKey, ScopeId, Successor, Version,
};
use siding_disk::Result;

use crate::input::write_set::WriteSet;

/// What tells the delete of the row `seen` from a client's.
fn sign(seen: &Document, value: CellValue) -> Document {
    Document::from_cells(vec![Cell {
        scope: seen.scope().unwrap_or(ScopeId::GLOBAL),
        column: ColumnId::SUCCESSOR,
        version: Version::PENDING,
        place: Dot::PENDING,
        erased: true,
        value,
        seal: None,
        edit: None,
    }])
}

impl WriteSet {
    /// Deletes the row that the transaction saw as `seen`, and inserts its `successor` with the columns that
    /// `is_copied`.
    pub fn insert_anew(
        &mut self,
        key: RowKey,
        seen: &Document,
        successor: Successor,
        is_copied: impl Fn(ColumnId) -> bool,
    ) -> Result<()> {
        let mut value = CellValue::from_slice(&key.row.steps_to(successor.key.row).to_be_bytes());
        value.extend(successor.location.encode());
        // A restored node may still edit or delete the old row, and that is listed with its key.
        let keep = self.drafted_at.schema().key_columns(key.table);
        self.delete_yielding(key, seen, &keep)?;
        self.adopt(key, sign(seen, value))?;
        self.insert_successor(key, seen, successor, is_copied)
    }

    /// Has only the depots list the late writes and lost values of the deleted row `seen`, under a new id. Its delete has
    /// erased what would say where else it belongs.
    pub fn move_grave_to_depots(&mut self, key: RowKey, seen: &Document) -> Result<()> {
        let successor = Successor {
            key: self.drafted_at.successors_key(key, ScopeId::DEPOTS)?,
            location: Location::of(ScopeId::DEPOTS),
        };
        self.insert_successor(key, seen, successor, |_| true)?;
        self.adopt(successor.key, seen.delete_for(ScopeId::DEPOTS))?;
        let keep = self.drafted_at.schema().key_columns(key.table);
        self.delete(key, seen, &keep)?;
        // It leads to no row, but tells the author of an attachment that its value lives on.
        self.adopt(key, sign(seen, CellValue::new()))
    }

    /// The second half of [`Self::insert_anew`]. The successor gets those of the row's large values that are here.
    pub fn insert_successor(
        &mut self,
        key: RowKey,
        seen: &Document,
        successor: Successor,
        is_copied: impl Fn(ColumnId) -> bool,
    ) -> Result<()> {
        let home = successor.location.scope;
        let mut copy = seen.copy_for(home, is_copied);
        // Writers of the global scope need no list, since every node has their heads.
        if seen.scope().is_some_and(|it| it.shares_region_with(home))
            && let Some(list) = (self.drafted_at).list_of_authors_of_copy(seen, (&copy, home))?
        {
            copy.join_cell(list);
        }
        for (blob, _) in copy.all_cells().filter_map(|cell| cell.blob(key)) {
            let _pin = self.drafted_at.blob_store().pin(blob);
            if self.drafted_at.blob_store().has(&blob) {
                self.copy_blob(blob, successor.key)?;
            }
        }
        self.adopt(successor.key, copy)?;
        self.insert::<&[u8]>(successor.key, successor.location, [])
    }
}
