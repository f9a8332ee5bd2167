//! The commit's part in [`removed` entries](crate::conflicts::removals).

use std::collections::BTreeSet;

use siding_store::{RowKey, WriteSet};
use siding_values::Result;

use super::Transaction;
use super::commit::{Sweep, SweepKind, take_listed_values};
use crate::conflicts::removals::escrow::{self, Unsaved};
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
        let Some(keeper) = Keeper::for_drop(&before, object, remover) else {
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
        let interpreter = transaction.database().checker.interpreter();
        let (mut unsaved, mut rows) = (interpreter.as_deref().map(Unsaved::new), 0);
        keeper.find_dropped(erased, |found| {
            if let Some(unsaved) = &mut unsaved {
                unsaved.note(&found)?;
            }
            rows += 1;
            keeper.keep(&found, draft)
        })?;
        keeper.list(rows, draft)?;
        if let Some(mut unsaved) = unsaved
            && !unsaved.are_safe()?
        {
            keeper.find_dropped(erased, |found| {
                if unsaved.note(&found)? {
                    escrow::add(&before.stored, (keeper.shelf, &found.kept), draft)?;
                }
                Ok(())
            })?;
        }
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
    let keeper = Keeper::for_overwritten(&before, table, transaction.database().store().node());
    let mut kept = 0;
    for &key in rows {
        let row = before.stored.document(key).map_err(from_store)?;
        if let Some(found) = keeper.find((key, &row), &row)? {
            keeper.keep(&found, draft)?;
            kept += 1;
        }
    }
    keeper.list(kept, draft)
}
