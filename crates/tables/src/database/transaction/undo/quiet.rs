//! Finding the updates of `quiet` columns that replaced a value which this depot has never had.

use std::collections::BTreeSet;

use siding_store::{ColumnId, HistoryEntry, Operation, RowKey, Version};
use siding_values::Result;

use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::quiet_traces;

/// Marks those of `entries` as partial.
pub(super) fn mark_partial(latest: &Snapshot, entries: &mut [HistoryEntry]) -> Result<()> {
    let mut unknown = BTreeSet::<(RowKey, ColumnId, Vec<u8>)>::new();
    for entry in entries
        .iter()
        .filter(|it| it.operation == Operation::Update)
    {
        let table = latest.catalog().table(entry.key.table.0);
        // The history has a sum's totals, and not its cells.
        let is_sum = |cell| {
            table.is_some_and(|it| it.sums().any(|(_, sum)| sum.column.storage.cell == cell))
        };
        for value in entry.values.iter().filter(|it| !is_sum(it.column)) {
            let cell = quiet_traces::cell_for(value.column);
            if let Some(trace) = entry.values.iter().find(|it| it.column == cell)
                && let Some(trace) = trace.new.as_deref()
                && trace != quiet_traces::of(value.old.as_deref())
            {
                unknown.insert((entry.key, value.column, trace.to_vec()));
            }
        }
    }
    if unknown.is_empty() {
        return Ok(());
    }
    // It may have been here, until a concurrent write replaced it.
    let updates = latest
        .stored
        .updates_after(Version::PENDING, unknown.iter().map(|it| it.0));
    for update in updates.map_err(from_store)? {
        for value in &update.values {
            let trace = quiet_traces::of(value.old.as_deref());
            unknown.remove(&(update.key, value.column, trace.into()));
        }
    }
    let rows = BTreeSet::from_iter(unknown.into_iter().map(|it| it.0));
    for entry in entries {
        entry.is_partial |= entry.operation == Operation::Update && rows.contains(&entry.key);
    }
    Ok(())
}
