//! Which unscoped tables have rows that are kept private. `database/transaction/private_rows.rs` tells what those are.
//!
//! ```text
//! | 9: 4 | table's OID: 4 | row id: 16 |
//! ```

use std::sync::atomic::{AtomicBool, Ordering};

use siding_store::{Derived, Direction, Document, RowKey, ScopeId, Snapshot};
use siding_values::Result;

use crate::errors::from_store;
use crate::schema::catalog::Oid;
use crate::schema::keys::Span;
use crate::schema::scopes;

/// No index has this OID.
const PREFIX: [u8; 4] = 9_u32.to_be_bytes();

/// Whether this store may have such a row. Most never do, and are spared all look-ups.
#[derive(Default)]
pub(crate) struct PrivateRows(AtomicBool);

impl PrivateRows {
    pub fn load(&self, stored: &Snapshot) -> Result<()> {
        let mut entries = stored.entry_reader(PREFIX);
        entries.seek(&[], None, Direction::Forward);
        let has_any = entries.advance().map_err(from_store)?.is_some();
        self.0.fetch_or(has_any, Ordering::Relaxed);
        Ok(())
    }

    pub fn are_in(&self, stored: &Snapshot, table: Oid) -> Result<bool> {
        if !self.0.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let span = Span::prefixed(&table.to_be_bytes());
        let mut entries = stored.entry_reader(PREFIX);
        entries.seek(&span.start, Some(&span.end), Direction::Forward);
        Ok(entries.advance().map_err(from_store)?.is_some())
    }

    /// Says how a row's entry changes. Each side is given if it is a visible row of a table that exists.
    pub fn derive(&self, key: RowKey, sides: [Option<&Document>; 2], out: &mut Derived) {
        let mark = scopes::private_mark();
        let is_private = |row: &Document| {
            row.may_reach_column(mark)
                && row.cell(mark).is_some()
                && row.scope() != Some(ScopeId::GLOBAL)
        };
        let entry = || [&PREFIX[..], &key.to_bytes()].concat();
        match sides.map(|side| side.is_some_and(is_private)) {
            [false, true] => {
                self.0.store(true, Ordering::Relaxed);
                out.put(&entry(), &[]);
            }
            [true, false] => out.delete(&entry()),
            _ => {}
        }
    }
}
