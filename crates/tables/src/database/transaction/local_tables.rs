//! Making a table local.
//!
//! To the fleet that is a drop: the rows are deleted, and what comes too late for that is listed. This node inserts them
//! again in [`ScopeId::LOCAL`]. The definition stays, and so do the views, keys and triggers that use it.

use std::sync::Arc;

use siding_store::ScopeId;
use siding_values::{NoSession, Result, error};

use super::Transaction;
use crate::conflicts::removals::keeper::{Keeper, Remover};
use crate::conflicts::removals::passed_on::others_rows_key;
use crate::database::locks::{TableLock, Wait};
use crate::errors::vanished;
use crate::read::set_aside::Duplicates;
use crate::read::snapshot::Snapshot;
use crate::schema::catalog::{Mode, Replication, Table};
use crate::schema::row_version::{RowChanges, RowVersion};

impl Transaction {
    /// The rows are about to become this node's own. Unless they all were, a later drop must keep them.
    fn note_others_rows(&self, table: &Table, latest: &Snapshot) -> Result<()> {
        let before = Snapshot::committed(latest.stored.clone(), &self.reader.interrupt, None);
        let remover = Remover::Local(self.database().store().node());
        let Some(keeper) = Keeper::for_drop(&before, table.oid, remover) else {
            return Ok(());
        };
        let mut are_own = true;
        let note = |_| {
            are_own = false;
            Ok(())
        };
        keeper.find_dropped(|_, row| Ok(row), note)?;
        if !are_own {
            self.put_local(&others_rows_key(table.oid), vec![1]);
        }
        Ok(())
    }

    pub(super) fn make_local(&self, shared: &Arc<Table>) -> Result<()> {
        self.require_schema_right()?;
        self.lock_table(shared.oid, TableLock::AccessExclusive, Wait::Block)?;
        let before = self.catalog();
        let latest = self.latest();
        self.note_others_rows(shared, &latest)?;
        let mut scan = latest.scan(shared, &Vec::from_iter(0..shared.columns.len()))?;
        let mut duplicates = Duplicates::new(&self.latest(), shared);
        self.remove_rows(shared.oid, None)?;
        let replication = Replication {
            mode: Some(Mode::Local),
            ..shared.replication.clone()
        };
        self.set_replication(shared.oid, replication)?;
        self.require_parents_in_reach(&before)?;
        // Whoever gave it scopes means its rows to replicate, and the mode cannot be undone.
        if shared.named_scope().is_some() {
            let error = error!(
                FEATURE_NOT_SUPPORTED,
                "table \"{}\" has a scope rule, so it cannot be local", shared.name
            );
            return Err(error.with_hint("If its rows are never to leave their nodes, call siding.unset_scope first, in the same transaction."));
        }

        let catalog = self.catalog();
        let local = catalog
            .table(shared.oid)
            .ok_or_else(|| vanished(shared.oid))?;
        let mut values = shared.empty_row();
        while let Some(row) = scan.next(&mut values)? {
            let mut changes = RowChanges::default();
            self.locate(local, &values, &mut changes.cells)?;
            for &(_, position) in &local.layout.cells {
                changes.store(local, position, &values[position].load(&NoSession)?)?;
            }
            let version = RowVersion::default().changed_with_blobs(changes);
            // All rows get one time, so a hidden one needs a greater id than the one that is shown.
            let hider = duplicates.as_mut().map(|it| it.hider_of(row)).transpose()?;
            let steps = hider
                .flatten()
                .map_or(0, |it| row.steps_to(it).wrapping_add(1));
            self.log(
                local,
                row.after_steps(steps).born_in(ScopeId::LOCAL),
                version,
                false,
            )?;
        }
        // No constraint has been checked, so that rows which were in conflict are listed again.
        self.state.lock().keeps_notes = true;
        Ok(())
    }
}
