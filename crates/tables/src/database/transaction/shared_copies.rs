//! Telling the other depots of a copy, since one of them may run the DROP.
//!
//! ```text
//! row id    | the table's OID: 32 | the target's OID: 32 | a hash of the copying node: 64 |     in bits
//! RECORD    that node and its `CopyRecord`, or nothing if an earlier release let that expire
//! ```
//!
//! The rows are in the depots' scope, which no tablet has. So they are written by a commit of their own: were they part
//! of the copy's, other depots would hold the copy back for ever if this one were lost after only a tablet had got it.

use siding_members::{Roster, Scopes};
use siding_store::{
    ColumnId, Document, Location, NodeId, RowId, RowKey, ScopeId, Snapshot, Store, TableId,
};
use siding_values::Result;

use super::copy_records::CopyRecord;
use crate::errors::{from_members, from_store};
use crate::schema::catalog::Oid;
use crate::schema::catalog::identity::stable_hash;
use crate::schema::catalog::stored::to_bytes;

const COPIES: TableId = TableId(21);
const RECORD: ColumnId = ColumnId::FIRST_USER;

fn row_id(table: Oid, target: Oid, node: u64) -> RowId {
    RowId(u128::from(table) << 96 | u128::from(target) << 64 | u128::from(node))
}

/// A tablet may have written anything in its own scopes, so only the depots' cell counts.
fn decode(document: &Document) -> Option<(NodeId, CopyRecord)> {
    let mut cells = document.cells().iter();
    let cell = cells.find(|it| it.scope == ScopeId::DEPOTS && it.column == RECORD)?;
    postcard::from_bytes(&cell.value).ok()
}

/// The copies of a table that depots have told of.
pub(super) fn shared_records(store: &Store, table: Oid) -> Result<Vec<CopyRecord>> {
    let ids = row_id(table, Oid::MIN, u64::MIN)..=row_id(table, Oid::MAX, u64::MAX);
    let mut records = Vec::new();
    for row in store.snapshot().rows_in(COPIES, ids).documents() {
        if let Some((node, mut record)) = decode(&row.map_err(from_store)?.1) {
            record.other_depot = Some(node).filter(|node| *node != store.node());
            records.push(record);
        }
    }
    Ok(records)
}

/// Tells the other depots, and any that join later, of `records` that this node has stored.
pub(super) fn share(store: &Store, records: &[CopyRecord]) -> Result<()> {
    let (now, node) = (store.snapshot(), store.node());
    if !now.holdings().contains(ScopeId::DEPOTS) || !Roster::new(&now).is_larger_than(1) {
        return Ok(());
    }
    let mut draft = store.draft(&now);
    draft.skip_gate();
    for record in records {
        let value = to_bytes(&(node, record));
        let id = row_id(record.table, record.target, stable_hash(&node) as u64);
        let key = RowKey::new(COPIES, id);
        let seen = now.document(key).map_err(from_store)?;
        draft
            .update(key, &seen, Location::of(ScopeId::DEPOTS), [(RECORD, value)])
            .map_err(from_store)?;
    }
    store.commit(draft).map(drop).map_err(from_store)
}

pub(super) fn has_other_depot(now: &Snapshot, this_node: NodeId) -> Result<bool> {
    let members = Roster::new(now).members().map_err(from_members)?;
    let mut others = members.iter().filter(|it| it.node != this_node);
    Ok(others.any(|it| it.scopes == Scopes::Everything))
}
