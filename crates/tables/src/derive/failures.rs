//! The rows for which an expression of an index fails.
//!
//! A local write of such a row is refused, but a merge can bring one. It is [flawed](super::flaws::Flaw::Index), and its entry
//! in that index says nothing of the part that fails. So it also has a mark, by which a query finds it:
//!
//! ```text
//! | 10: 4 | the row's key: 20 |
//! ```
//!
//! A query fails as it would without the index, if its answer depends on that part of that row (`read/scan.rs`).

use std::sync::atomic::Ordering;

use siding_store::{Derived, Direction, RowId, RowKey, Snapshot};
use siding_values::Result;

use super::StoredSchema;
use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::keys::{self, Span};

/// What the marks start with. No index has this OID.
const PREFIX: [u8; 4] = 10_u32.to_be_bytes();

/// Says how a row's mark changes.
pub(super) fn derive(key: RowKey, has_failed: bool, fails: bool, out: &mut Derived) {
    let mark = || [&PREFIX[..], &key.to_bytes()].concat();
    if fails {
        out.put(&mark(), &[]);
    } else if has_failed {
        out.delete(&mark());
    }
}

/// Notices the marks that an earlier run has left. Scans look for none until there has been one.
pub(crate) fn load(stored: &Snapshot) -> Result<()> {
    if marks(stored, &[]).advance().map_err(from_store)?.is_some() {
        let schema = StoredSchema::of(&**stored.schema());
        schema.has_failures.store(true, Ordering::Relaxed);
    }
    Ok(())
}

/// The rows of `table` that have a mark.
pub(crate) fn rows(stored: &Snapshot, table: Oid) -> Result<Vec<RowId>> {
    let (schema, mut rows) = (StoredSchema::of(&**stored.schema()), Vec::new());
    if schema.has_failures.load(Ordering::Relaxed) {
        let mut marks = marks(stored, &table.to_be_bytes());
        while let Some((mark, _)) = marks.advance().map_err(from_store)? {
            rows.push(keys::split(mark)?.1);
        }
    }
    Ok(rows)
}

fn marks(stored: &Snapshot, prefix: &[u8]) -> siding_store::Cursor {
    let span = Span::prefixed(&[&PREFIX, prefix].concat());
    stored.entries(&span.start, Some(&span.end), Direction::Forward)
}
