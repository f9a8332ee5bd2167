//! What a node that lacks the archive remembers of the stubs that it has had.
//!
//! Stubs are dropped in time, or collected with their rows. A node that has no trace of a value could then not tell
//! whether somebody had ended it, or whether it is in the archive. If the only full depot is restored and archives the
//! value again, to call that stub [stale](siding_crdt::marks::stale_stubs) would withdraw the last copy.
//!
//! ```text
//! key, in the node's own key space   "stubs/" | the row's key | column: 4 | the edit's author: 8 | its number: 4
//! ```

use siding_crdt::{Cell, RowKey};
use siding_disk::Result;

use crate::read::snapshot::Snapshot;
use crate::write::write_set::WriteSet;

fn key(row: RowKey, stub: &Cell) -> Vec<u8> {
    let edit = stub.edit.expect("a stub stands for an edit");
    let mut key = [b"stubs/", &row.to_bytes()[..]].concat();
    key.extend(stub.column.0.to_be_bytes());
    key.extend(edit.author.0.to_be_bytes());
    key.extend(edit.last.to_be_bytes());
    key
}

impl WriteSet {
    /// Has the node remember for good that the value of `stub` left `row` for the archive.
    pub fn remember_stub(&mut self, row: RowKey, stub: &Cell) {
        self.put_local(&key(row, stub), &[]);
    }
}

impl Snapshot {
    pub(crate) fn remembers_stub(&self, row: RowKey, stub: &Cell) -> Result<bool> {
        Ok(self.local(&key(row, stub))?.is_some())
    }
}
