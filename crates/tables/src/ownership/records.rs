//! Where the [`Chain`] is stored: in a signed table of the global scope, so whoever has a link has the schema that it vouches for.
//!
//! ```text
//! row     column   value
//! run     16       Link
//!         17       Request, or nothing once it is erased
//! ```

use std::collections::BTreeMap;

use siding_members::SCHEMA_LINKS;
use siding_store::{ColumnId, Location, RowId, RowKey, Snapshot, WriteSet};
use siding_values::Result;

use super::chain::{Chain, RunId, Write};
use crate::errors::from_store;
use crate::schema::catalog::stored::{Cells, to_bytes};

const LINK: ColumnId = ColumnId(16);
const REQUEST: ColumnId = ColumnId(17);

/// What cannot be decoded counts for nothing, on every node alike.
pub(super) fn read(snapshot: &Snapshot) -> Result<Chain> {
    let mut chain = Chain::default();
    for row in snapshot.rows(SCHEMA_LINKS).documents() {
        let (key, document) = row.map_err(from_store)?;
        // The rest are those of `casualties.rs`.
        let Ok(run) = RunId::try_from(key.row.0) else {
            break;
        };
        if let Some(Ok(link)) = document.value(LINK).map(postcard::from_bytes) {
            chain.links.insert(run, link);
        }
        if let Some(Ok(request)) = document.value(REQUEST).map(postcard::from_bytes) {
            chain.requests.insert(run, request);
        }
    }
    Ok(chain)
}

pub(super) fn write(writes: Vec<Write>, snapshot: &Snapshot, draft: &mut WriteSet) -> Result<()> {
    let mut rows = BTreeMap::<RunId, Cells>::new();
    for write in writes {
        let (run, column, value) = match write {
            Write::Link(run, link) => (run, LINK, to_bytes(&link)),
            Write::Request(run, Some(request)) => (run, REQUEST, to_bytes(&request)),
            Write::Request(run, None) => (run, REQUEST, Vec::new()),
        };
        rows.entry(run).or_default().insert(column, value);
    }
    for (run, cells) in rows {
        let key = RowKey::new(SCHEMA_LINKS, RowId(run.into()));
        let seen = snapshot.document(key).map_err(from_store)?;
        draft
            .update(key, &seen, Location::GLOBAL, cells)
            .map_err(from_store)?;
    }
    Ok(())
}

pub(crate) fn has_link_of(snapshot: &Snapshot, writer: siding_store::WriterId) -> Result<bool> {
    for row in snapshot.rows(SCHEMA_LINKS).documents() {
        let (_, link) = row.map_err(from_store)?;
        if link.cells().iter().any(|it| it.version.author == writer) {
            return Ok(true);
        }
    }
    Ok(false)
}
