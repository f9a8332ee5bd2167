//! Which pieces can be published together without tearing a transaction.
//!
//! The one safe state is the join of consistent snapshots. A lane's *reach* is how far it is covered without a gap, by
//! the published head and then by what has arrived of the pieces of a group. The group may be published if
//!
//! 1. every head of every piece's snapshot is within reach, so that the result holds each of those snapshots whole; and
//! 2. every need of those heads is within reach, unless it is in a scope that this node does not hold, or was released.
//!
//! A complete batch meets the first by itself. A broken one meets it once another has brought the rest from a snapshot
//! that covers its own. Two batches that each hold what the other needs meet the second together. A piece's conditions
//! are fixed when it arrives, so later traffic cannot move them.
//!
//! The largest such group is found by starting with all pieces and leaving out those that fail, until none does.

use std::collections::HashMap;
use std::sync::Arc;

use siding_store::{Dependency, Item, NodeId, ScopeSet, Seq, Snapshot};

use crate::authority::{Authority, Review};
use crate::error::Result;
use crate::proto::manifest::Lane;
use crate::reconcile::sets::{ALL_WRITERS, is_within};
use crate::replica::Replica;
use crate::staging::inbox::{Entry, Inbox, Stage};

pub(crate) struct Judge<'a> {
    inbox: &'a Inbox,
    snapshot: &'a Snapshot,
    authority: &'a dyn Authority,
    heeds_needs: bool,
}

/// Pieces in the order of their arrival, and the scopes that the node holds with them.
pub(crate) struct Group<'a> {
    pub entries: Vec<&'a Entry>,
    pub holdings: ScopeSet,
}

impl Group<'_> {
    pub fn contains(&self, entry: &Entry) -> bool {
        self.entries
            .binary_search_by_key(&entry.piece.number, |entry| entry.piece.number)
            .is_ok()
    }
}

impl<'a> Judge<'a> {
    pub fn new(inbox: &'a Inbox, snapshot: &'a Snapshot, replica: &'a Replica) -> Self {
        Self {
            inbox,
            snapshot,
            authority: &*replica.authority,
            heeds_needs: true,
        }
    }

    /// Whether all that the piece's batch has is published already.
    pub fn is_redundant(&mut self, entry: &Entry) -> Result<bool> {
        let piece = &entry.piece;
        let brings_scopes = !is_within(&entry.scopes, self.snapshot.holdings());
        if piece.manifest.mends.is_some() {
            return Ok(entry.stage == Stage::Complete && entry.positions == 0);
        }
        Ok(!brings_scopes
            && self
                .first_unmet(piece.basis(), &[], &mut HashMap::new())?
                .is_none())
    }

    /// The largest part of `candidates` that can be published as one in the scopes that the node holds.
    pub fn largest_group(&mut self, candidates: Vec<&'a Entry>) -> Result<Group<'a>> {
        let held = self.snapshot.holdings();
        self.whittle(candidates, |_| held.clone())
    }

    /// The same for all pieces, but with new scopes if that is safe: all that are on offer, or else those of one offer.
    /// More scopes make more needs count, so one peer's stale offer must not be allowed to block another's.
    pub fn largest_gaining_group(&mut self) -> Result<Group<'a>> {
        let (held, all) = (
            self.snapshot.holdings(),
            Vec::from_iter(self.inbox.entries.values()),
        );
        let mut offers = Vec::from_iter(
            all.iter()
                .map(|entry| holdings_with(held, &[entry]))
                .filter(|offer| offer != held),
        );
        offers.dedup();
        if offers.len() > 1 {
            offers.insert(0, holdings_with(held, &all));
        }
        for offer in offers {
            let group = self.whittle(all.clone(), |entries| {
                holdings_with(held, entries).intersection(&offer)
            })?;
            if group.holdings != *held && self.unmet_by_gaining(&group)?.is_empty() {
                return Ok(group);
            }
        }
        self.largest_group(all)
    }

    /// The needs that no piece meets, among those of the pieces of `peer` and of the pieces that they count on.
    pub fn awaited(mut self, peer: NodeId) -> Result<Vec<Dependency>> {
        // A broken piece that nothing completes will never meet a need.
        self.heeds_needs = false;
        let held = self.snapshot.holdings();
        let whole = self.whittle(self.inbox.entries.values().collect(), |entries| {
            holdings_with(held, entries)
        })?;
        let (mut waiting, mut others): (Vec<_>, Vec<_>) = whole
            .entries
            .iter()
            .partition(|entry| entry.piece.peer == peer);
        let holdings = holdings_with(held, &waiting);
        let mut group = Group {
            entries: Vec::new(),
            holdings,
        };
        let mut awaited = Vec::new();
        while !waiting.is_empty() {
            group.entries.append(&mut waiting);
            awaited = self.unmet_by_gaining(&group)?;
            let (review, mut reaches) = (self.review(&group.entries), HashMap::new());
            let mut conditions =
                Vec::from_iter(group.entries.iter().flat_map(|entry| entry.piece.basis()));
            for entry in &group.entries {
                conditions.extend(&entry.needs);
            }
            for need in conditions
                .into_iter()
                .filter(|need| group.holdings.contains(need.scope) && !review.is_released(need))
            {
                awaited.extend(self.first_unmet(
                    [need].into_iter(),
                    &group.entries,
                    &mut reaches,
                )?);
            }
            let helps = |entry: &mut &Entry| {
                awaited
                    .iter()
                    .any(|need| entry.received((need.scope, need.writer)).is_some())
            };
            waiting.extend(others.extract_if(.., helps));
        }
        // The furthest of each lane stands for the rest.
        awaited.sort_unstable_by(|one, other| other.cmp(one));
        awaited.dedup_by_key(|need| (need.scope, need.writer));
        Ok(awaited)
    }

    fn whittle(
        &mut self,
        mut entries: Vec<&'a Entry>,
        holdings: impl Fn(&[&Entry]) -> ScopeSet,
    ) -> Result<Group<'a>> {
        loop {
            let (holdings, mut reaches, mut review) = (holdings(&entries), HashMap::new(), None);
            let mut kept = Vec::<&Entry>::new();
            for entry in &entries {
                let piece = &entry.piece;
                let is_waiting = |earlier: u64| {
                    kept.binary_search_by_key(&earlier, |kept| kept.piece.number)
                        .is_err()
                };
                if piece.after.is_some_and(|earlier| {
                    self.inbox.entries.contains_key(&earlier) && is_waiting(earlier)
                }) || (piece.manifest.mends.is_some() && entry.stage != Stage::Complete)
                    || self
                        .first_unmet(piece.basis(), &entries, &mut reaches)?
                        .is_some()
                    || !is_within(&entry.scopes, &holdings)
                {
                    continue;
                }
                let (heeds_needs, mut is_ready) = (self.heeds_needs, true);
                let needs = entry.needs.iter().copied();
                for need in needs.filter(|need| heeds_needs && holdings.contains(need.scope)) {
                    if self
                        .first_unmet([need].into_iter(), &entries, &mut reaches)?
                        .is_none()
                    {
                        continue;
                    }
                    let review = &**review.get_or_insert_with(|| self.review(&entries));
                    is_ready = review.is_released(&need);
                    if !is_ready {
                        break;
                    }
                }
                kept.extend(is_ready.then_some(entry));
            }
            if kept.len() == entries.len() {
                return Ok(Group { entries, holdings });
            }
            entries = kept;
        }
    }

    /// What is published was judged without the new scopes. These are its needs there that the group does not meet.
    fn unmet_by_gaining(&mut self, group: &Group) -> Result<Vec<Dependency>> {
        let (snapshot, mut unmet) = (self.snapshot, Vec::new());
        if group.holdings == *snapshot.holdings() {
            return Ok(unmet);
        }
        let (review, mut reaches) = (self.review(&group.entries), HashMap::new());
        let is_new = |need: &Dependency| {
            group.holdings.contains(need.scope) && !snapshot.holdings().contains(need.scope)
        };
        for head in snapshot
            .scopes()?
            .into_iter()
            .flat_map(|scope| snapshot.heads(scope, ALL_WRITERS))
        {
            for need in head?
                .1
                .needs
                .into_iter()
                .filter(|need| is_new(need) && !review.is_released(need))
            {
                unmet.extend(self.first_unmet([need].into_iter(), &group.entries, &mut reaches)?);
            }
        }
        Ok(unmet)
    }

    /// A release counts only if it is published or in the group, so that it is never shown later than what it lets
    /// through.
    fn review(&self, entries: &[&Entry]) -> Arc<dyn Review> {
        let catalog: Vec<&Item> = entries
            .iter()
            .flat_map(|entry| &entry.catalog)
            .map(Arc::as_ref)
            .collect();
        self.authority.review(&catalog)
    }

    fn first_unmet(
        &mut self,
        needs: impl Iterator<Item = Dependency>,
        entries: &[&Entry],
        reaches: &mut HashMap<Lane, Seq>,
    ) -> Result<Option<Dependency>> {
        for need in needs {
            let lane = (need.scope, need.writer);
            let published = self.inbox.published.get(self.snapshot, lane)?;
            if published < need.position
                && *reaches
                    .entry(lane)
                    .or_insert_with(|| reach(lane, published, entries))
                    < need.position
            {
                return Ok(Some(need));
            }
        }
        Ok(None)
    }
}

fn reach(lane: Lane, published: Seq, entries: &[&Entry]) -> Seq {
    let mut parts = Vec::from_iter(entries.iter().filter_map(|entry| entry.received(lane)));
    parts.sort_unstable();
    parts.into_iter().fold(published, |reach, part| {
        if part.from <= reach {
            reach.max(part.to)
        } else {
            reach
        }
    })
}

fn holdings_with(held: &ScopeSet, entries: &[&Entry]) -> ScopeSet {
    let offered = entries
        .iter()
        .filter_map(|entry| entry.piece.manifest.whole_in.as_ref());
    offered.fold(held.clone(), |holdings, scopes| holdings.union(scopes))
}
