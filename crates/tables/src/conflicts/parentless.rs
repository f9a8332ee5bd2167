//! Rows that lack a scope parent, and may. They are no suspects until their key is used again, so each is filed under it.
//!
//! ```text
//! a local key:   | "parentless/" | the rule's key's OID: 4 | the parent's key, without its index | row id: 16 |
//! ```

use siding_store::{RowId, ScopeSet};
use siding_values::Result;

use super::verify::{Suspect, index_of};
use crate::derive::closing;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::Oid;
use crate::schema::keys::Link;

fn prefix(link: &Link, key: &[u8]) -> Vec<u8> {
    let constraint = link.constraint.oid.to_be_bytes();
    [&b"parentless/"[..], &constraint, &key[size_of::<Oid>()..]].concat()
}

/// For a child under a rule with no foreign key: its local key, and whether it is to have one.
pub(crate) fn record(snapshot: &Snapshot, suspect: &Suspect) -> Result<Option<(Vec<u8>, bool)>> {
    if let Suspect::Orphan { constraint, row } = suspect
        && let Some(link) = snapshot.catalog().any_link_by_oid(*constraint)
        && !link.is_enforced()
        && let Some(key) = snapshot.scope_key_of(&link, *row)?
    {
        let record = [&prefix(&link, &key)[..], &row.0.to_be_bytes()].concat();
        return Ok(Some((record, snapshot.parents(&link, &key)?.is_empty())));
    }
    Ok(None)
}

/// The rows that are filed under a unique key which a row has just been given.
pub(super) fn awaiting(snapshot: &Snapshot, link: &Link, key: &[u8]) -> Result<Vec<Suspect>> {
    if index_of(key) != link.index.oid {
        return Ok(Vec::new());
    }
    let (prefix, constraint) = (prefix(link, key), link.constraint.oid);
    let records = snapshot.stored.locals(&prefix);
    let suspects = records.decoded(|record, _| {
        let row = RowId(record.last_chunk().map_or(0, |it| u128::from_be_bytes(*it)));
        Ok(Suspect::Orphan { constraint, row })
    });
    suspects
        .collect::<siding_store::Result<_>>()
        .map_err(from_store)
}

/// Whether a row stays on every node, for want of a parent with its `key`. Only a full depot can tell.
pub(super) fn stays_closed(
    snapshot: &Snapshot,
    link: &Link,
    row: RowId,
    key: &[u8],
) -> Result<bool> {
    let stored = &snapshot.stored;
    if *stored.holdings() != ScopeSet::Everything || !closing::may_have_closed_rows(stored) {
        return Ok(false);
    }
    let document = stored.document(link.child.key(row)).map_err(from_store)?;
    Ok(
        closing::is_closed(snapshot.catalog(), link.child, &document)
            && snapshot.parents(link, key)?.is_empty(),
    )
}
