//! Index entries that may be wrong, because a large value was damaged when they were derived.
//!
//! Deriving cannot fail, or one bad file would stop every merge and every delete of its row. So the
//! value is taken for NULL, and the same atomic write leaves a mark:
//!
//! ```text
//! | 3: 4 | the OID of an index that reads the value, or else of its table: 4 | the row's key: 20 |
//! ```
//!
//! While an index has a mark, a scan builds it in memory from the rows, which gives the right answer
//! or an error. Once the value is back or its row is gone, deriving everything again puts the
//! entries right, and that leaves no mark.

use std::sync::atomic::Ordering;

use siding_store::{Derived, Direction, RowKey, Snapshot, Store};
use siding_values::Result;

use super::StoredSchema;
use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::keys::{OID_LEN, Span};
use crate::schema::layout::LazyRow;

/// What the marks start with. No index has this OID.
const PREFIX: [u8; 4] = 3_u32.to_be_bytes();

/// Marks whatever was derived from the values of `row` that could not be read.
pub(crate) fn derive(key: RowKey, row: &LazyRow, out: &mut Derived) {
    let table = row.table;
    let is_affected = |position: &usize| {
        row.unreadable.contains(&table.columns[*position].oid)
            || table.columns[*position].generated.is_some()
    };
    let mut mark = |oid: Oid| {
        out.put(
            &[&PREFIX[..], &oid.to_be_bytes(), &key.to_bytes()].concat(),
            &[],
        )
    };
    mark(table.oid);
    for (index, layout) in table.indexes.iter().zip(&table.layout.indexes) {
        if layout.inputs.iter().any(is_affected) {
            mark(index.oid);
        }
    }
}

/// Notices the marks that an earlier run has left. Scans look for none until there has been one.
pub(crate) fn load(stored: &Snapshot) -> Result<()> {
    if marks(stored, &[]).advance().map_err(from_store)?.is_some() {
        StoredSchema::has_marks(&**stored.schema()).store(true, Ordering::Relaxed);
    }
    Ok(())
}

/// Whether the stored entries of this index may be wrong.
pub(crate) fn is_marked(stored: &Snapshot, index: Oid) -> Result<bool> {
    if !StoredSchema::has_marks(&**stored.schema()).load(Ordering::Relaxed) {
        return Ok(false);
    }
    let mut marks = marks(stored, &index.to_be_bytes());
    Ok(marks.advance().map_err(from_store)?.is_some())
}

/// Derives everything again if that would clear a mark.
pub(crate) fn mend(store: &Store) -> Result<()> {
    let stored = store.snapshot();
    if !StoredSchema::has_marks(&**stored.schema()).load(Ordering::Relaxed) {
        return Ok(());
    }
    let mut marks = marks(&stored, &[]);
    while let Some((mark, _)) = marks.advance().map_err(from_store)? {
        let Some(key) = mark
            .get(PREFIX.len() + OID_LEN..)
            .and_then(RowKey::from_bytes)
        else {
            continue;
        };
        let document = stored.document(key).map_err(from_store)?;
        let mut blobs = document.columns().filter_map(|cell| cell.blob(key));
        if !document.is_visible()
            || blobs.all(|(id, is_attachment)| is_attachment || store.blobs().has(&id))
        {
            return store.mend().map(drop).map_err(from_store);
        }
    }
    Ok(())
}

fn marks(stored: &Snapshot, prefix: &[u8]) -> siding_store::Cursor {
    let span = Span::prefixed(&[&PREFIX, prefix].concat());
    stored.entries(&span.start, Some(&span.end), Direction::Forward)
}
