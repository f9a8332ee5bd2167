//! Which transfers come from a salvaged node, and lack writes that this node has yet to get elsewhere.
//!
//! The node's [warning](LossWarning) is a row of its snapshot, so it is in the transfer or in an earlier one, however that has come.
//! Such a transfer is held back until the store covers the places that are named. Like all held work it goes on to a full depot.
//! What comes back from there has all that the depot has of those places.
//!
//! A full depot cannot ask every tablet whether it has a copy. It waits for a write only while its author may still bring it, and
//! until an operator releases it.

use std::collections::{BTreeMap, BTreeSet};

use siding_crdt::Level;
use siding_store::{Cell, ColumnId, Dependency, LossWarning, NodeId, NodeRole, ScopeId, ScopeSet};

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
    /// The last place of each lane that it names, and that the store has yet to cover.
    unmet: Vec<Dependency>,
}

impl<'a> Warnings<'a> {
    pub(super) fn of(view: &'a InboxView, authority: &dyn Authority) -> Result<Self> {
        let mut found = Self::default();
        let has_any = |it: &Transfer| !it.requirements.warnings.is_empty();
        let is_full_depot = || authority.role(&view.borders.node()) == NodeRole::FullDepot;
        if !view.transfers.iter().any(has_any) || !(is_full_depot() || is_any_accepted(authority)) {
            return Ok(found);
        }
        let mut staged = Vec::new();
        for transfer in view.transfers.iter() {
            for item in &transfer.requirements.warnings {
                let stored = view.snapshot.warnings(item.scope)?;
                // One that is stored has been heeded, or has come with a full depot's snapshot.
                for cell in (item.cells.iter()).filter(|it| stored.cell(it.column).is_none()) {
                    let warning = LossWarning::of(cell);
                    staged.extend(warning.map(|it| (transfer.id, item.scope, cell, it)));
                }
            }
        }
        let damaged = BTreeSet::from_iter(staged.iter().map(|(.., warning)| warning.node));
        for (came_with, scope, cell, warning) in staged {
            let mut unmet = Vec::new();
            for (lane, _, to) in warning.places.spans().ranges() {
                let last = Dependency::at(lane, to);
                if lane.0 != scope || to <= view.applied(lane)? {
                    continue;
                }
                let is_own = warning.own_writers.contains(&lane.1);
                if !is_full_depot() || (!is_own && may_be_brought(view, authority, last, &damaged)?)
                {
                    unmet.push(last);
                }
            }
            let statements = found.0.entry((warning.node, scope, cell.column));
            statements.or_default().push(Statement {
                came_with,
                cell,
                unmet,
            });
        }
        Ok(found)
    }

    /// What the latest warnings of the node that made `transfer` have it wait for.
    pub(super) fn awaited(&self, transfer: &Transfer) -> Vec<Dependency> {
        let mut awaited = Vec::new();
        for (&(node, scope, _), statements) in &self.0 {
            if node == transfer.first_sender() && transfer.scopes.contains(scope) {
                let latest = statements.iter().max_by_key(|it| it.cell.version);
                awaited.extend(latest.into_iter().flat_map(|it| &it.unmet));
            }
        }
        awaited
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
                    .is_some_and(|it| !it.unmet.is_empty())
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

/// Whether a full depot is to wait for the author of a `lost` write. Two nodes that are both `damaged` would wait for each other.
fn may_be_brought(
    view: &InboxView,
    authority: &dyn Authority,
    lost: Dependency,
    damaged: &BTreeSet<NodeId>,
) -> Result<bool> {
    let head = view.snapshot.head(lost.scope, lost.writer)?;
    let is_past_hope = |author: NodeId| {
        author == view.borders.node() || damaged.contains(&author) || authority.has_left(&author)
    };
    Ok(!head.is_some_and(|it| is_past_hope(it.origin.node))
        && view.applied(lost.lane())? < authority.review(&[]).lowered(&lost).position)
}

/// No other node's wait would end in a fleet with no full depot that accepts losses.
fn is_any_accepted(authority: &dyn Authority) -> bool {
    let accepts_losses = |(node, scopes): &(NodeId, ScopeSet)| {
        *scopes == ScopeSet::Everything && authority.level(node) >= Level::SECOND
    };
    authority.members().iter().any(accepts_losses)
}
