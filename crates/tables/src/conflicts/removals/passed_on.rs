//! Values that a node may have written only to pass them on. Their cells name that node, and no longer whoever chose them.
//!
//! An update writes all the columns that are `together` with one that it changes, and an undo writes old values again. So does
//! the call that makes a table local.

use std::collections::{BTreeMap, BTreeSet};

use siding_members::Roster;
use siding_store::{Cell, Document, Snapshot, Version};
use siding_values::Result;

use crate::derive::{flaws, undone};
use crate::errors::from_store;
use crate::schema::catalog::{Column, Oid, Table, stored};

/// The key of a node's own record that it kept other nodes' values as it made `table` local.
pub(crate) fn others_rows_key(table: Oid) -> Vec<u8> {
    [b"others' local rows/", &table.to_be_bytes()[..]].concat()
}

/// Tells such values among those of one table.
#[derive(Default)]
pub(super) struct PassedOn {
    undoers: BTreeSet<Version>,
    /// For each column, the time until which it may have been in a group. A policy leaves no trace of the one before it.
    grouped_until: BTreeMap<Oid, u64>,
    /// The transaction that made the table local, if that was shared before and may have had other nodes' values.
    made_local: Option<Version>,
}

impl PassedOn {
    pub fn new(snapshot: &Snapshot, table: &Table) -> Result<Self> {
        if !Roster::new(snapshot).is_larger_than(1) {
            return Ok(Self::default());
        }
        let policy_set_at = |oid: Oid| -> Result<u64> {
            let definition = snapshot.document(stored::key(oid)).map_err(from_store)?;
            let policy = definition.cell(stored::MERGE);
            Ok(policy.map_or(0, |it| it.version.time.micros))
        };
        let (group, for_table) = (table.together(), policy_set_at(table.oid)?);
        let mut grouped_until = BTreeMap::new();
        for (position, column) in table.columns.iter().enumerate() {
            let until = match group.contains(&position) {
                true => u64::MAX,
                false => policy_set_at(column.oid)?.max(for_table),
            };
            grouped_until.insert(column.oid, until);
        }
        let definition = (snapshot.document(stored::key(table.oid))).map_err(from_store)?;
        let [created, made_local] = [stored::KIND, stored::IS_LOCAL]
            .map(|cell| definition.cell(cell).map(|it| it.version.transaction()));
        let others_rows = snapshot.local(&others_rows_key(table.oid));
        let had_others_rows = others_rows.map_err(from_store)?.is_some();
        Ok(Self {
            made_local: made_local.filter(|_| made_local != created && had_others_rows),
            undoers: undone::undoers(snapshot)?,
            grouped_until,
        })
    }

    /// Whether `cell`, in which `row` has its value of `column`, may be one.
    pub fn may_have(&self, column: &Column, row: &Document, cell: &Cell) -> bool {
        let mut writes = cell.version.sources().map(Version::transaction);
        if row.is_local() {
            return writes.any(|it| Some(it) == self.made_local);
        }
        let until = self.grouped_until.get(&column.oid);
        let may_be_grouped = until.is_some_and(|it| cell.version.time.micros <= *it);
        may_be_grouped && !cell.is_tally() && flaws::is_update(row, cell)
            || writes.any(|it| self.undoers.contains(&it))
    }
}
