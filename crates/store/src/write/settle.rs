//! What the features do to a row once a change has been joined into it, and before its new cells are placed.

use std::collections::BTreeSet;

use siding_crdt::{Cell, Document, RowKey, ScopeId, ScopeSet};
use siding_disk::Result;

use crate::gc::deaths::keep_dead;
use crate::gc::leftovers::end_leftovers;
use crate::gc::live_set::LiveSet;
use crate::gc::rootless::mark_if_collected;
use crate::invariants;
use crate::moves::authors::NewWriters;
use crate::moves::forwarding::{Sources, forward, rescue};
use crate::read::snapshot::Snapshot;
use crate::write::witnesses::Witnesses;

/// All that they go by, besides the row.
pub(crate) struct Settler<'a> {
    pub(crate) now: &'a Snapshot,
    /// The scopes that the node shows after the change.
    pub(crate) shown: &'a ScopeSet,
    /// Those that come in the same step.
    pub(crate) live_sets: &'a [LiveSet],
    /// See [`forward`].
    pub(crate) to_redo: &'a BTreeSet<ScopeId>,
    pub(crate) writers: &'a NewWriters,
}

impl Settler<'_> {
    /// Keeps the row dead if it has been collected, and brings its fragments into line. `withdrawn` are the values that the change
    /// [has withdrawn](Document::values_withdrawn_by). Says where the new cells were copied from.
    pub(crate) fn settle(
        &self,
        key: RowKey,
        row: &mut Document,
        withdrawn: Option<Vec<Cell>>,
    ) -> Result<Sources> {
        keep_dead(self.now, self.shown, key, row)?;
        let witnesses = invariants::are_checked().then(|| Witnesses {
            now: self.now,
            live_sets: self.live_sets,
            key,
            before: row.clone(),
        });
        mark_if_collected(self.now, self.live_sets, key, row)?;
        end_leftovers(self.now, (self.shown, self.live_sets), key, row)?;
        rescue(key, row, withdrawn, self.shown);
        let sources = forward(self.now, key, row, self.shown, self.to_redo, self.writers)?;
        if let Some(witnesses) = witnesses {
            witnesses.assert_they_explain(row)?;
        }
        Ok(sources)
    }
}
