//! Finding the updates of `quiet` columns that replaced a value which this depot has never had.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{ColumnId, HistoryEntry, Operation, RowKey, Version};
use siding_values::Result;

use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::quiet_traces::{self, Trace};

/// The cells of which that is so among `entries`.
pub(super) fn unknown_values(
    latest: &Snapshot,
    entries: &[HistoryEntry],
) -> Result<BTreeSet<(RowKey, ColumnId)>> {
    let mut unknown = BTreeMap::<(RowKey, ColumnId), Trace>::new();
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
                && let Some(trace) = trace.new.as_deref().and_then(Trace::decode)
                && !trace.has_value(value.old.as_deref())
            {
                unknown.insert((entry.key, value.column), trace);
            }
        }
    }
    if unknown.is_empty() {
        return Ok(BTreeSet::new());
    }
    // It may have been here, until a concurrent write replaced it. One that is older than it has replaced only an equal value.
    let updates = latest
        .stored
        .updates_after(Version::PENDING, unknown.keys().map(|it| it.0));
    for update in updates.map_err(from_store)? {
        for value in &update.values {
            let cell = (update.key, value.column);
            if let Some(trace) = unknown.get(&cell)
                && trace.has_value(value.old.as_deref())
                && trace.written_at < update.transaction.time.micros
            {
                unknown.remove(&cell);
            }
        }
    }
    Ok(unknown.into_keys().collect())
}
