//! The commit's part in [`removed` entries](crate::conflicts::removals).

use std::collections::BTreeSet;

use siding_store::{RowKey, WriteSet};
use siding_values::Result;

use super::Transaction;
use super::commit::{Sweep, SweepKind, take_listed_values};
use crate::conflicts::removals::keeper::{Keeper, Remover};
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::read::writes::Tick;
use crate::schema::catalog::{Catalog, Oid};

/// Has `draft` keep what the drops among `sweeps` remove of other nodes' writes. `catalog` is the schema after them.
pub(super) fn keep_dropped(
    transaction: &Transaction,
    sweeps: &[(Tick, Sweep)],
    catalog: &Catalog,
    draft: &mut WriteSet,
) -> Result<()> {
    let mut done = BTreeSet::new();
    // Of a table's sweeps, the last is the one that is written.
    for (_, sweep) in sweeps.iter().rev() {
        let table = &sweep.table;
        let object = match sweep.kind {
            _ if catalog.table(table.oid).is_none() => table.oid,
            SweepKind::EraseDropped(position) => table.columns[position].oid,
            SweepKind::Delete | SweepKind::EraseConverted(_) => continue,
        };
        if !done.insert(object) || !transaction.has_peers() {
            continue;
        }
        let before = Snapshot::committed(sweep.seen.clone(), &transaction.reader.interrupt, None);
        let remover = Remover::Local(transaction.database().store().node());
        let Some(mut keeper) = Keeper::for_drop(&before, object, remover) else {
            continue;
        };
        let erased = |key, mut row| {
            if let Some(late) = &sweep.late {
                row = late.seen_part(key, row)?;
            }
            if table.may_have_listed_values(&row) {
                take_listed_values(before.catalog(), key, &mut row);
            }
            Ok(row)
        };
        keeper.keep_dropped(erased, draft)?;
        keeper.finish(draft)?;
    }
    Ok(())
}

/// Has `draft` keep those `rows` of a table in which it overwrites a late value that no cell can keep listed.
pub(super) fn keep_overwritten(
    transaction: &Transaction,
    latest: &Snapshot,
    (table, rows): (Oid, &[RowKey]),
    draft: &mut WriteSet,
) -> Result<()> {
    if rows.is_empty() {
        return Ok(());
    }
    let before = Snapshot::committed(latest.stored.clone(), &transaction.reader.interrupt, None);
    let Some(table) = before.catalog().table(table) else {
        return Ok(());
    };
    let mut keeper = Keeper::for_overwritten(&before, table, transaction.database().store().node());
    for &key in rows {
        let row = before.stored.document(key).map_err(from_store)?;
        keeper.keep_row((key, &row), &row, draft)?;
    }
    keeper.finish(draft)
}
