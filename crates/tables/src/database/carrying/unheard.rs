//! A tablet's part in carrying: the writes that the head office had not [heard](siding_members::Heard) of when it cut periods off.
//!
//! The head office could not judge by those, and may be down. So each tablet that has them does, before it lets the periods go. It judges no
//! other row, since a mate may have closed that in a period which this tablet is no longer sent.

use std::collections::{BTreeMap, BTreeSet};

use siding_store::{ColumnId, Dot, NodeId, RowKey, ScopeId, TableId, WriterId};
use siding_values::Result;

use super::AgeingStep;
use super::carrier::Carrier;
use super::rows::Row;
use crate::database::Database;
use crate::errors::from_store;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Table, mentions_column};
use crate::schema::{retention, scopes};

impl Database {
    /// Carries those rows of the cut-off `periods` that must stay by what a node has written after the time which `heard` gives for it
    /// in a scope's region.
    pub fn carry_unheard(
        &self,
        periods: &BTreeSet<ScopeId>,
        heard: &dyn Fn(ScopeId, NodeId) -> u64,
    ) -> Result<()> {
        let (store, snapshot) = (self.store(), self.background_snapshot());
        let catalog = snapshot.catalog();
        // The cut-off may be in a batch that is held back.
        let mut step = AgeingStep::default();
        for period in periods {
            let last = step.regions.entry(period.region()).or_default();
            *last = period.week().max(*last);
        }
        let Some(mut carrier) = Carrier::new(&snapshot, &step)? else {
            return Ok(());
        };
        // Only the head office makes earlier rows leave, and it may have replaced them since this node heard the call.
        carrier.calls.clear();

        let tables = |test: &dyn Fn(&Table) -> bool| {
            let tables = catalog.tables().filter(|it| test(it));
            Vec::from_iter(tables.map(|it| TableId(it.oid)))
        };
        let ageing = tables(&|it| retention::ages(catalog, it));
        let referring = tables(&|it| retention::refers_to_aged(catalog, it));
        let scopes = snapshot.stored.scopes().map_err(from_store)?;
        if !scopes.iter().any(|it| periods.contains(it)) {
            return Ok(());
        }
        for scope in scopes {
            let mut rows = BTreeSet::new();
            if periods.contains(&scope) {
                let since = |node| heard(scope, node);
                for_each_written(&snapshot, (scope, &ageing), since, |row| {
                    rows.insert(row.key);
                    Ok(())
                })?;
                carrier.judge(rows)?;
            } else if step.regions.contains_key(&scope.region()) && !referring.is_empty() {
                // A crew's week is large, so each tablet sees to its own references.
                let since = |node| match node == store.node() {
                    true => heard(scope, node),
                    false => u64::MAX,
                };
                for_each_written(&snapshot, (scope, &referring), since, |row| {
                    carrier.keep_what_it_refers_to(&row)
                })?;
            }
        }
        carrier.commit(store).map(drop)
    }
}

/// Calls `visit` for the rows of `tables` in which a node has written a [deciding cell](deciding_cells) in `scope`, after the time
/// which `since` gives for it.
fn for_each_written<'a>(
    snapshot: &'a Snapshot,
    (scope, tables): (ScopeId, &[TableId]),
    since: impl Fn(NodeId) -> u64,
    mut visit: impl FnMut(Row<'a>) -> Result<()>,
) -> Result<()> {
    let (stored, mut deciding) = (&snapshot.stored, BTreeMap::new());
    for head in stored.heads(scope, WriterId::MIN..=WriterId::MAX) {
        let (writer, head) = head.map_err(from_store)?;
        let since = since(head.origin.node);
        if head.latest <= since {
            continue;
        }
        let mut keys = Vec::<RowKey>::new();
        let lane = Dot::new(writer, 1)..=Dot::new(writer, head.position);
        for item in stored.item_keys(scope, lane) {
            let (_, key) = item.map_err(from_store)?;
            keys.extend(tables.contains(&key.table).then_some(key));
        }
        keys.sort_unstable();
        keys.dedup();
        Row::read_each(snapshot, &keys, |row| {
            let deciding = deciding.entry(row.table.oid);
            let deciding = deciding.or_insert_with(|| deciding_cells(row.table));
            let is_unheard = row.document.all_cells_in(scope).any(|cell| {
                cell.place.writer == writer
                    && cell.version.time.micros > since
                    && deciding.contains(&cell.column)
            });
            if is_unheard { visit(row) } else { Ok(()) }
        })?;
    }
    Ok(())
}

/// The cells whose write can make a row of `table` stay, or one that it refers to. After any other, the head office's verdict stands.
fn deciding_cells(table: &Table) -> Vec<ColumnId> {
    let mut positions = scopes::deciding_columns(table).to_vec();
    for (_, key) in table.foreign_keys() {
        positions.extend(&key.columns);
    }
    if let Some(rule) = &table.retention {
        positions.extend(table.position_of(rule.time_column));
        let unless = rule.unless.as_deref();
        for (position, column) in table.columns.iter().enumerate() {
            if unless.is_some_and(|sql| mentions_column(sql, &column.name)) {
                if column.generated.is_some() {
                    // Any column may be one of its inputs.
                    positions.extend(0..table.columns.len());
                }
                positions.push(position);
            }
        }
    }
    let cells = positions.iter().map(|it| table.columns[*it].storage.cell);
    cells
        .chain([ColumnId::LOCATION, ColumnId::RELOCATION])
        .collect()
}
