//! Which transfers come from a salvaged node, and lack writes that this node has yet to get elsewhere.
//!
//! The node's [warning](LossWarning) is a row of its snapshot, so it is in the transfer or in an earlier one, however that has come.
//! Such a transfer is held back until the store covers the places that are named. Like all held work it goes on to a full depot, which
//! cannot wait. What comes back from there has all that the depot has of those places.

use std::collections::BTreeMap;

use siding_crdt::Level;
use siding_store::{Cell, ColumnId, LossWarning, NodeId, NodeRole, ScopeId, ScopeSet};

use crate::authority::Authority;
use crate::error::Result;
use crate::staging::transfer::{Blocker, Transfer, TransferId};
use crate::staging::view::InboxView;

/// The staged warnings that this node must heed.
#[derive(Default)]
pub(super) struct Warnings<'a>(BTreeMap<(NodeId, ScopeId, ColumnId), Vec<Statement<'a>>>);

/// One version of a warning.
struct Statement<'a> {
    came_with: TransferId,
    cell: &'a Cell,
    /// Whether the store covers all that it names.
    is_met: bool,
}

impl<'a> Warnings<'a> {
    pub(super) fn of(view: &'a InboxView, authority: &dyn Authority) -> Result<Self> {
        let mut found = Self::default();
        let has_any = |it: &Transfer| !it.requirements.warnings.is_empty();
        if !view.transfers.iter().any(has_any) || !must_heed(view, authority) {
            return Ok(found);
        }
        for transfer in view.transfers.iter() {
            for item in &transfer.requirements.warnings {
                let stored = view.snapshot.warnings(item.scope)?;
                // One that is stored has been heeded, or has come with a full depot's snapshot.
                for cell in (item.cells.iter()).filter(|it| stored.cell(it.column).is_none()) {
                    let Some(LossWarning { node, places }) = LossWarning::of(cell) else {
                        continue;
                    };
                    let mut is_met = true;
                    for (lane, _, to) in places.spans().ranges() {
                        is_met &= lane.0 != item.scope || to <= view.applied(lane)?;
                    }
                    let statements = found.0.entry((node, item.scope, cell.column)).or_default();
                    statements.push(Statement {
                        came_with: transfer.id,
                        cell,
                        is_met,
                    });
                }
            }
        }
        Ok(found)
    }

    pub(super) fn blocker(&self, transfer: &Transfer) -> Option<Blocker> {
        // Early transactions are whole as they were committed, and a depot relays a batch only after all that it has itself.
        if transfer.manifest.early.is_some() {
            return None;
        }
        let mut blocker = None;
        for (&(node, scope, _), statements) in &self.0 {
            if node != transfer.first_sender() || !transfer.scopes.contains(scope) {
                continue;
            }
            let is_unmet_as_of = |id: TransferId| {
                let so_far = statements.iter().filter(|it| it.came_with <= id);
                so_far
                    .max_by_key(|it| it.cell.version)
                    .is_some_and(|it| !it.is_met)
            };
            // A repair goes behind the heads, so the batches from before it stay without those writes.
            match (is_unmet_as_of(transfer.id), is_unmet_as_of(TransferId::MAX)) {
                (true, false) => return Some(Blocker::MendedLoss),
                (true, true) => blocker = Some(Blocker::Loss(scope)),
                (false, _) => {}
            }
        }
        blocker
    }
}

/// No wait would end in a fleet with no full depot that accepts losses.
fn must_heed(view: &InboxView, authority: &dyn Authority) -> bool {
    let accepts_losses = |(node, scopes): &(NodeId, ScopeSet)| {
        *scopes == ScopeSet::Everything && authority.level(node) >= Level::SECOND
    };
    authority.role(&view.borders.node()) != NodeRole::FullDepot
        && authority.members().iter().any(accepts_losses)
}
