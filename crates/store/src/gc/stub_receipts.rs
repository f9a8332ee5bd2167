//! What a node remembers of the stubs that it has had.
//!
//! Stubs are dropped in time, or collected with their rows. A node that has no trace of a value could then not tell
//! whether somebody had ended it, or whether it is in the archive. If the only full depot is restored and archives the
//! value again, to call that stub [stale](siding_crdt::marks::stale_stubs) would withdraw the last copy.
//!
//! ```text
//! key, in the node's own key space   "stubs/" | the row's key | column: 4 | the edit's author: 8 | its number: 4
//! ```

use siding_crdt::{Cell, Document, Role, RowKey, ScopeSet};
use siding_disk::Result;

use crate::keys::{self, Sink};
use crate::read::snapshot::Snapshot;

fn key(row: RowKey, stub: &Cell) -> Vec<u8> {
    let edit = stub.edit.expect("a stub stands for an edit");
    let mut key = [b"stubs/", &row.to_bytes()[..]].concat();
    key.extend(stub.column.0.to_be_bytes());
    key.extend(edit.author.0.to_be_bytes());
    key.extend(edit.last.to_be_bytes());
    key
}

/// Keeps a receipt for each stub that `row` gains as it goes from `old` to `new`.
#[inline]
pub(crate) fn record(row: RowKey, old: &Document, new: &Document, sink: &mut impl Sink) {
    for stub in new.stubs_since(old) {
        if stub.role() == Some(Role::Archived) {
            sink.put(&keys::prefixed(keys::LOCAL, &key(row, stub)), &[]);
        }
    }
}

impl Snapshot {
    /// A full depot goes by its archive instead, which also knows what has been dismissed there.
    pub(crate) fn remembers_stub(&self, row: RowKey, stub: &Cell) -> Result<bool> {
        Ok(*self.holdings() != ScopeSet::Everything && self.local(&key(row, stub))?.is_some())
    }
}
