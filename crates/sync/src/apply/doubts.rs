//! Which transfers would have this node show a row that has changed scope without its part of a transaction.
//!
//! The store says what [`Doubt`]s some heads would bring (`borders.rs` there). This finds the transfers that are to blame.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use siding_store::{Doubt, ScopeId, ScopeSet, Seq, Suspects};

use crate::apply::readiness::{Group, catalog_of};
use crate::authority::Authority;
use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::staging::transfer::{Blocker, Transfer, TransferId};
use crate::staging::view::InboxView;

pub(super) struct Doubter<'a> {
    view: &'a InboxView,
    authority: &'a dyn Authority,
}

impl<'a> Doubter<'a> {
    pub(super) fn new(view: &'a InboxView, authority: &'a dyn Authority) -> Self {
        Self { view, authority }
    }

    /// Transfers that must be left out of `group`. The `favoured` ones are named only if no other is.
    pub(super) fn blame(
        &self,
        group: &Group<'_>,
        favoured: &[TransferId],
    ) -> BTreeMap<TransferId, Blocker> {
        let mut doubts = self.doubts(&group.transfers, &group.scopes);
        // A merge that is running may end before this one or after it.
        let mut with_running = Vec::from_iter(self.view.transfers.iter());
        with_running.retain(|it| it.is_applying() || group.contains(it.id));
        if with_running.len() > group.transfers.len() && !group.transfers.is_empty() {
            doubts.extend(self.doubts(&with_running, &group.scopes));
        }
        let (theirs, others): (Vec<&Transfer>, _) =
            (group.transfers.iter()).partition(|it| favoured.contains(&it.id));
        let mut blamed = BTreeMap::new();
        if doubts.is_empty()
            && let Some(doubt) = self.view.called_off.doubt_of(&group.transfers)
        {
            // Nothing says which of them has the rows.
            for suspects in [&others, &theirs] {
                let waiting = suspects.iter().filter(|it| !it.is_applying());
                blamed.extend(waiting.map(|it| (it.id, Blocker::Move(doubt))));
                if !blamed.is_empty() {
                    return blamed;
                }
            }
        }
        for suspects in [others, theirs] {
            for suspect in suspects.into_iter().filter(|_| !doubts.is_empty()) {
                let heads = Heads::of(suspect);
                let brought = doubts.iter().rfind(|doubt| heads.bring(doubt).is_some());
                blamed.extend(brought.map(|doubt| (suspect.id, Blocker::Move(*doubt))));
            }
            if !blamed.is_empty() {
                return blamed;
            }
        }
        // Both sides of each doubt are stored. They count because a scope is shown again, or a record is replaced.
        if let Some(doubt) = doubts.first() {
            let may_be_why = |it: &&&Transfer| {
                it.manifest.whole_in.is_some() || !it.requirements.across_scopes.is_empty()
            };
            let is_favoured = |it: &&&Transfer| favoured.contains(&it.id);
            let last = group.transfers.iter().rev().filter(may_be_why);
            blamed.extend(
                last.min_by_key(is_favoured)
                    .map(|it| (it.id, Blocker::Move(*doubt))),
            );
        }
        blamed
    }

    /// The doubts that `transfers` would bring, each with the scope of the heads that are to blame.
    pub(super) fn blame_scopes(
        &self,
        transfers: &[&Transfer],
        scopes: &ScopeSet,
    ) -> Vec<(Doubt, ScopeId)> {
        let heads = LazyCell::new(|| Vec::from_iter(transfers.iter().map(|it| Heads::of(it))));
        let blame = |doubt: Doubt| {
            let scope = heads.iter().find_map(|it| it.bring(&doubt));
            (doubt, scope.unwrap_or(doubt.named_in))
        };
        let foretold = self.doubts(transfers, scopes).into_iter().map(blame);
        let met = self.view.called_off.doubt_of(transfers).into_iter();
        foretold.chain(met.map(|doubt| (doubt, doubt.to))).collect()
    }

    /// Those that keep this node from applying `transfers`, and then showing `scopes`.
    fn doubts(&self, transfers: &[&Transfer], scopes: &ScopeSet) -> Vec<Doubt> {
        if self.view.shown_scopes == ScopeSet::Everything || transfers.is_empty() {
            return Vec::new();
        }
        let heads = transfers
            .iter()
            .flat_map(|it| &it.requirements.across_scopes);
        let heads = Vec::from_iter(heads.map(|it| (it.0, &it.1)));
        let mut doubts = self.view.borders.new_doubts(&heads, scopes);
        if doubts.is_empty() {
            return doubts;
        }
        if self.authority.may_be_in_doubt(&self.view.borders.node()) {
            let heads = Vec::from_iter(transfers.iter().map(|it| Heads::of(it)));
            // What it has handed over puts no table in doubt, so it waits for that as a tablet does.
            doubts.retain(|doubt| {
                doubt.arrival.is_none()
                    || doubt.is_handed_over
                    || is_of_a_stray_part(doubt, transfers)
                    || is_from_a_dropped_period(doubt, &heads, scopes)
            });
        }
        // A depot that has released a position clears it if some head depends on it. None does on what this node has handed over.
        let membership = LazyCell::new(|| self.authority.review(&catalog_of(transfers)));
        doubts.retain(|doubt| !doubt.is_handed_over || !membership.is_released(&doubt.named));
        doubts
    }
}

/// Whether `doubt` comes only from one part of a transaction, which tablets have held back and passed on. The rest may be away for a
/// week, or lost. So a regional depot takes such a part on to a full one, rather than fail its statements for that long.
fn is_of_a_stray_part(doubt: &Doubt, transfers: &[&Transfer]) -> bool {
    let lane = (doubt.named_in, doubt.named.writer);
    let has_part = |transfer: &&&Transfer| {
        let mut heads = transfer.requirements.across_scopes.iter();
        heads.any(|it| it.0 == lane && doubt.is_named_by(lane, &it.1))
    };
    let mut parts = transfers.iter().filter(has_part).peekable();
    doubt.named.scope == doubt.from
        && !doubt.has_new_arrival()
        && parts.peek().is_some()
        && parts.all(|it| it.manifest.is_passed_on() && !it.is_from_depot)
}

/// Whether no depot has applied what brings `doubt`, about a period that this depot has dropped. Only a tablet that was revoked or
/// restored can have written there, and it must not stop the queries of every region while the head office is down. A depot that holds
/// its batch back passes that on, and then vouches for nothing.
fn is_from_a_dropped_period(doubt: &Doubt, transfers: &[Heads], scopes: &ScopeSet) -> bool {
    let bringers = transfers.iter().filter(|it| it.bring(doubt).is_some());
    let mut bringers = bringers.map(|it| it.transfer).peekable();
    !scopes.contains(doubt.from)
        && scopes.has_region_of(doubt.from)
        && bringers.peek().is_some()
        && bringers.all(|it| !it.is_from_depot || it.manifest.is_passed_on())
}

/// Those of a transfer's heads that say anything of other scopes.
struct Heads<'a> {
    transfer: &'a Transfer,
    suspects: Suspects<'a>,
}

impl<'a> Heads<'a> {
    fn of(transfer: &'a Transfer) -> Self {
        let heads = transfer.requirements.across_scopes.iter();
        let suspects = Suspects::of(heads.map(|it| (it.0, &it.1)));
        Self { transfer, suspects }
    }

    /// The scope of one that brings a side of `doubt`.
    fn bring(&self, doubt: &Doubt) -> Option<ScopeId> {
        self.suspects.bring(doubt)
    }
}

/// The transfers in `group` that have nothing more than `batches`, which may have left out what these bring.
pub(super) fn covered_by(
    batches: &[&Transfer],
    group: &Group<'_>,
    view: &InboxView,
) -> Result<Vec<TransferId>> {
    let mut heads = BTreeMap::<Lane, Seq>::new();
    let earlier = batches.first().map(|it| view.transfers.heads_before(it));
    for head in batches
        .iter()
        .flat_map(|it| it.basis())
        .chain(earlier.unwrap_or_default())
    {
        let known = heads.entry(head.lane()).or_default();
        *known = head.position.max(*known);
    }
    let mut covered = Vec::new();
    'transfers: for transfer in &group.transfers {
        for head in transfer.basis() {
            if heads.get(&head.lane()) < Some(&head.position)
                && view.applied(head.lane())? < head.position
            {
                continue 'transfers;
            }
        }
        covered.push(transfer.id);
    }
    Ok(covered)
}
