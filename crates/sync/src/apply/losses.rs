//! Which transfers come from a salvaged node, and lack writes that this node has yet to get elsewhere.
//!
//! The node's [warning](LossWarning) is a row of its snapshot, so it is in the transfer or in an earlier one, however that has come.
//! Such a transfer is held back until the store covers the places that are named. Like all held work it goes on to a full depot.
//! What comes back from there has all that the depot has of those places.
//!
//! A full depot cannot ask every tablet whether it has a copy. It waits for a write only while its author may still bring it, and
//! until an operator releases it.

use std::collections::BTreeMap;

use siding_crdt::Level;
use siding_store::{
    Cell, ColumnId, Dependency, LossWarning, NodeId, NodeRole, ScopeId, ScopeSet, Seq,
};

use crate::authority::Authority;
use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::staging::transfer::{Blocker, Transfer, TransferId, reach};
use crate::staging::view::InboxView;

/// The staged warnings that this node must heed.
#[derive(Default)]
pub(super) struct Warnings<'a> {
    statements: BTreeMap<(NodeId, ScopeId, ColumnId), Vec<Statement<'a>>>,
    is_on_full_depot: bool,
}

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
        found.is_on_full_depot = is_full_depot();
        for transfer in view.transfers.iter() {
            for item in &transfer.requirements.warnings {
                let stored = view.snapshot.warnings(item.scope)?;
                // One that is stored has been heeded, or has come with a full depot's snapshot.
                for cell in (item.cells.iter()).filter(|it| stored.cell(it.column).is_none()) {
                    let Some(warning) = LossWarning::of(cell) else {
                        continue;
                    };
                    let mut unmet = Vec::new();
                    for (lane, _, to) in warning.places.spans().ranges() {
                        let mut last = Some(Dependency::at(lane, to));
                        if found.is_on_full_depot {
                            last = still_to_come(view, authority, &warning, (lane, to))?;
                        }
                        let applied = view.applied(lane)?;
                        unmet.extend(
                            last.filter(|it| it.scope == item.scope && applied < it.position),
                        );
                    }
                    let name = (warning.node, item.scope, cell.column);
                    found.statements.entry(name).or_default().push(Statement {
                        came_with: transfer.id,
                        cell,
                        unmet,
                    });
                }
            }
        }
        Ok(found)
    }

    /// Those of `transfers` that are not known to lack writes of `lane`.
    pub(super) fn sound_in<'t>(&self, lane: Lane, transfers: &[&'t Transfer]) -> Vec<&'t Transfer> {
        let is_sound = |it: &&Transfer| self.awaited(it).iter().all(|lost| lost.lane() != lane);
        transfers.iter().copied().filter(is_sound).collect()
    }

    /// What the latest warnings of the node that made `transfer` have it wait for.
    pub(super) fn awaited(&self, transfer: &Transfer) -> Vec<Dependency> {
        let mut awaited = Vec::new();
        for (&(node, scope, _), statements) in &self.statements {
            if node == transfer.first_sender() && transfer.scopes.contains(scope) {
                let latest = statements.iter().max_by_key(|it| it.cell.version);
                awaited.extend(latest.into_iter().flat_map(|it| &it.unmet));
            }
        }
        awaited
    }

    /// Why `transfer` cannot be applied with `group`.
    pub(super) fn blocker(
        &self,
        view: &InboxView,
        transfer: &Transfer,
        group: &[&Transfer],
    ) -> Option<Blocker> {
        // Early transactions are whole as they were committed, and a depot relays a batch only after all that it has itself.
        if transfer.manifest.early.is_some() {
            return None;
        }
        // No other node ends a full depot's wait, and the batch that has the writes may itself be waiting for this one.
        let is_brought = |lost: &Dependency| {
            let (lane, applied) = (lost.lane(), view.applied(lost.lane()).unwrap_or(0));
            self.is_on_full_depot
                && lost.position <= reach(lane, applied, &self.sound_in(lane, group))
        };
        let mut blocker = None;
        for (&(node, scope, _), statements) in &self.statements {
            if node != transfer.first_sender() || !transfer.scopes.contains(scope) {
                continue;
            }
            let is_unmet_as_of = |id: TransferId| {
                let so_far = statements.iter().filter(|it| it.came_with <= id);
                so_far
                    .max_by_key(|it| it.cell.version)
                    .is_some_and(|it| !it.unmet.iter().all(is_brought))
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

/// How far a full depot is to wait for a lane that `warning` names up to the position `to`. `None` if its author cannot bring that.
fn still_to_come(
    view: &InboxView,
    authority: &dyn Authority,
    warning: &LossWarning,
    (lane, to): (Lane, Seq),
) -> Result<Option<Dependency>> {
    let is_past_hope =
        |author: NodeId| author == view.borders.node() || authority.has_left(&author);
    // The batch that waits may bring the first head of that writer.
    let stored = view.snapshot.head(lane.0, lane.1)?;
    let staged = |it: &Transfer| it.requirements.authors.get(&lane.1).copied();
    let author =
        (stored.map(|it| it.origin.node)).or_else(|| view.transfers.iter().find_map(staged));
    if warning.own_writers.contains(&lane.1) || author.is_some_and(is_past_hope) {
        return Ok(None);
    }
    Ok(Some(
        authority.review(&[]).lowered(&Dependency::at(lane, to)),
    ))
}

/// No other node's wait would end in a fleet with no full depot that accepts losses.
fn is_any_accepted(authority: &dyn Authority) -> bool {
    let accepts_losses = |(node, scopes): &(NodeId, ScopeSet)| {
        *scopes == ScopeSet::Everything && authority.level(node) >= Level::SECOND
    };
    authority.members().iter().any(accepts_losses)
}
