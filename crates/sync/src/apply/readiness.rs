//! Which transfers can be applied together without tearing a transaction.
//!
//! The one safe state is the join of consistent snapshots. A lane's *reach* is how far it is
//! covered without a gap, by the applied head and then by what has arrived of the transfers of a
//! group. The group may be applied if
//!
//! 1. every head of every transfer's snapshot is within reach, so that the result holds each of
//!    those snapshots whole;
//! 2. every dependency of those heads is within reach, unless it is in a scope that this node does
//!    not hold or has hidden. A visitor's count in its own scopes too, and so do those in
//!    periods of this node's regions that it has yet to gain. A release lowers a
//!    dependency to what has survived of its lane;
//! 3. the ordinary large values that their rows refer to are here;
//! 4. they put no row that has changed scope in doubt (`apply/doubts.rs`); and
//! 5. the store has the writes that their senders have lost (`apply/losses.rs`).
//!
//! A complete transfer meets the first by itself. An interrupted one meets it once another has
//! brought the rest from a snapshot that covers its own. Two that each hold what the other depends
//! on meet the second together. A transfer's conditions are fixed when it arrives, so later traffic
//! cannot move them.
//!
//! The largest such group is found by starting with all transfers and leaving out those that fail,
//! until none does. All of this is a pure function of an [`InboxView`] and the membership: it takes
//! no lock of the inbox's, reads no clock and changes nothing.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use siding_store::{Dependency, Doubt, Head, Item, NodeId, NodeRole, ScopeId, ScopeSet, Seq};

use crate::apply::doubts::{Doubter, covered_by};
use crate::apply::losses::Warnings;
use crate::apply::merge::{check_in_time, check_rights};
use crate::authority::{Authority, Review};
use crate::error::Result;
use crate::proto::manifest::{Lane, Span};
use crate::proto::message::Want;
use crate::reconcile::sets::{ALL_WRITERS, is_within};
use crate::staging::transfer::{Blocker, Transfer, TransferId, reach};
use crate::staging::view::InboxView;

/// Transfers that can be applied as one.
#[derive(Clone)]
pub(crate) struct Group<'a> {
    /// In the order of their arrival.
    pub transfers: Vec<&'a Transfer>,
    /// The scopes that the node holds with them.
    pub scopes: ScopeSet,
    /// The candidates that had to be left out, and why.
    pub left_out: BTreeMap<TransferId, Blocker>,
}

impl Group<'_> {
    pub(crate) fn contains(&self, id: TransferId) -> bool {
        contains(&self.transfers, id)
    }
}

/// Answers what is ready in one view.
#[derive(Clone, Copy)]
pub(crate) struct Judge<'a> {
    view: &'a InboxView,
    authority: &'a dyn Authority,
    heeds_dependencies: bool,
}

impl<'a> Judge<'a> {
    pub(crate) fn new(view: &'a InboxView, authority: &'a dyn Authority) -> Self {
        Self {
            view,
            authority,
            heeds_dependencies: true,
        }
    }

    /// The scopes that the node holds now, and has not hidden. A hidden one is gained like any other.
    pub(crate) fn held_scopes(&self) -> &'a ScopeSet {
        &self.view.shown_scopes
    }

    /// The transfers whose batches have nothing that is not applied already.
    pub(crate) fn redundant(&self) -> Result<Vec<TransferId>> {
        let mut redundant = Vec::new();
        for transfer in self.view.transfers.iter() {
            let is_next = transfer.after.is_none_or(|earlier| {
                redundant.binary_search(&earlier).is_ok()
                    || self.view.transfers.get(earlier).is_none()
            });
            if is_next && !transfer.is_applying() && self.is_redundant(transfer)? {
                redundant.push(transfer.id);
            }
        }
        Ok(redundant)
    }

    fn is_redundant(&self, transfer: &Transfer) -> Result<bool> {
        if transfer.manifest.is_repair() {
            return Ok(transfer.has_last_frame && transfer.positions == 0);
        }
        if !is_within(&transfer.scopes, self.held_scopes()) {
            return Ok(false);
        }
        let mut store_alone = Join::new(self, &[]);
        Ok(store_alone.first_uncovered(transfer.basis())?.is_none())
    }

    /// The largest part of `candidates` that can be applied in the scopes that the node holds.
    pub(crate) fn largest_group(&self, candidates: Vec<&'a Transfer>) -> Result<Group<'a>> {
        self.shrink(candidates, |_| self.held_scopes().clone())
    }

    /// The same for all transfers, but with new scopes if that is safe: all that are on offer, or
    /// else those of one offer. More scopes make more dependencies count, so one peer's stale offer
    /// must not be allowed to block another's.
    pub(crate) fn largest_gaining_group(&self) -> Result<Group<'a>> {
        let held = self.held_scopes();
        let all = Vec::from_iter(self.view.transfers.iter());
        let mut offers = Vec::new();
        for transfer in all.iter().filter(|it| it.manifest.whole_in.is_some()) {
            let offer = scopes_with(held, &[transfer]);
            if offer != *held && offers.last() != Some(&offer) {
                offers.push(offer);
            }
        }
        if offers.len() > 1 {
            offers.insert(0, scopes_with(held, &all));
        }
        let mut doubted = BTreeMap::new();
        for offer in offers {
            let group = self.shrink(all.clone(), |transfers| {
                scopes_with(held, transfers).intersection(&offer)
            })?;
            let gains = group.scopes != *held;
            if gains
                && self
                    .unmet_by_gaining(&group.transfers, &group.scopes)?
                    .is_empty()
            {
                return Ok(group);
            }
            let blockers = group.left_out.into_iter();
            doubted.extend(blockers.filter(|(_, it)| matches!(it, Blocker::Move(_))));
        }
        let mut group = self.largest_group(all)?;
        doubted.retain(|id, _| group.left_out.get(id) == Some(&Blocker::Scope));
        group.left_out.append(&mut doubted);
        Ok(group)
    }

    /// The dependencies that no transfer meets, among those of the transfers of `peer` and of the
    /// transfers that they count on.
    pub(crate) fn awaited(&self, peer: NodeId) -> Result<Vec<Dependency>> {
        // An interrupted transfer that nothing completes will never meet a dependency.
        let lenient = Self {
            heeds_dependencies: false,
            ..*self
        };
        let held = self.held_scopes();
        let all = Vec::from_iter(self.view.transfers.iter());
        let whole = lenient.shrink(all, |transfers| scopes_with(held, transfers))?;
        let (mut waiting, mut others): (Vec<&Transfer>, Vec<&Transfer>) =
            whole.transfers.iter().partition(|it| it.is_from(peer));
        let scopes = scopes_with(held, &waiting);

        let (mut group, mut awaited) = (Vec::new(), Vec::new());
        while !waiting.is_empty() {
            group.append(&mut waiting);
            awaited = self.unmet_by_gaining(&group, &scopes)?;
            let mut join = Join::new(self, &group);
            for transfer in &group {
                let dependencies = &transfer.requirements.dependencies;
                for dependency in transfer.basis().chain(dependencies.iter().copied()) {
                    if self.counts(&dependency, transfer, &scopes) && !join.meets(&dependency)? {
                        awaited.push(dependency);
                    }
                }
            }
            let helps = |transfer: &mut &Transfer| {
                let mut lanes = awaited.iter().map(|it| (it.scope, it.writer));
                lanes.any(|lane| transfer.received(lane).is_some())
            };
            waiting.extend(others.extract_if(.., helps));
        }
        // Any other node's wait for lost writes ends with a full depot's.
        if self.authority.role(&self.view.borders.node()) == NodeRole::FullDepot {
            let warnings = Warnings::of(self.view, self.authority)?;
            awaited.extend(group.iter().flat_map(|it| warnings.awaited(it)));
        }
        // The furthest of each lane stands for the rest.
        awaited.sort_unstable_by(|one, other| other.cmp(one));
        awaited.dedup_by_key(|dependency| (dependency.scope, dependency.writer));
        Ok(awaited)
    }

    /// Those of `candidates` that are here for good, and that make whole snapshots together.
    pub(crate) fn whole_snapshots(
        &self,
        mut candidates: Vec<&'a Transfer>,
    ) -> Result<Vec<&'a Transfer>> {
        candidates.retain(|transfer| !transfer.is_receiving() && !transfer.lacks_blobs());
        let lenient = Self {
            heeds_dependencies: false,
            ..*self
        };
        let scopes_of = |transfers: &[&Transfer]| scopes_with(self.held_scopes(), transfers);
        Ok(lenient.shrink(candidates, scopes_of)?.transfers)
    }

    /// The whole snapshots that can be passed on, in whatever scopes. A peer judges them as this node's, so none is among them
    /// that this node would refuse.
    pub(crate) fn passable(&self) -> Result<Vec<&'a Transfer>> {
        let (snapshot, authority) = (&self.view.snapshot, self.authority);
        let mut all = Vec::from_iter(self.view.transfers.iter());
        all.retain(|it| !it.manifest.is_repair() && !it.manifest.overtakes);
        let membership = authority.review(&catalog_of(&all));
        let mut candidates = all.clone();
        candidates.retain(|transfer| {
            !transfer.is_receiving()
                && !transfer.lacks_blobs()
                && check_rights(snapshot, authority, &*membership, transfer, &all).is_ok()
        });
        let lenient = Self {
            heeds_dependencies: false,
            ..*self
        };
        Ok(lenient
            .shrink(candidates, |_| ScopeSet::Everything)?
            .transfers)
    }

    /// The reach of `lane` with all whole snapshots that are staged here.
    pub(crate) fn surviving_position(&self, lane: Lane) -> Result<Seq> {
        let whole = self.whole_snapshots(self.view.transfers.iter().collect())?;
        // A salvaged node's heads cover what it has lost.
        let sound = Warnings::of(self.view, self.authority)?.sound_in(lane, &whole);
        Ok(reach(lane, self.view.applied(lane)?, &sound))
    }

    /// The furthest dependency in each lane of the transfers that are held back, if it is not applied.
    pub(crate) fn wants(&self) -> Result<Vec<Want>> {
        let mut held = Vec::from_iter(self.view.transfers.iter());
        held.retain(|transfer| transfer.is_held_back() || transfer.is_interrupted());
        let scopes = scopes_with(self.held_scopes(), &held);
        let mut wants = BTreeMap::<Lane, Want>::new();
        let mut add = |dependency: &Dependency, sender: NodeId| {
            let lane = (dependency.scope, dependency.writer);
            let from = self.view.applied(lane)?;
            if scopes.contains(dependency.scope) && from < dependency.position {
                let want = wants.entry(lane).or_insert(Want {
                    span: Span {
                        lane,
                        from,
                        to: from,
                    },
                    surviving: from,
                    hops: 0,
                    senders: BTreeSet::new(),
                });
                want.span.to = want.span.to.max(dependency.position);
                want.senders.insert(sender);
            }
            Result::<()>::Ok(())
        };
        // An interrupted transfer matters only if one that is held back goes on from it.
        let whole = self.whole_snapshots(self.view.transfers.iter().collect())?;
        held.retain(|transfer| contains(&whole, transfer.id));
        for transfer in &held {
            for dependency in &transfer.requirements.dependencies {
                add(dependency, transfer.first_sender())?;
            }
        }
        if let Some(gaining) = held
            .iter()
            .find(|it| !is_within(&it.scopes, self.held_scopes()))
        {
            for dependency in self.unmet_by_gaining(&held, &scopes)? {
                add(&dependency, gaining.peer)?;
            }
        }
        Ok(wants.into_values().collect())
    }

    /// What is left of `wants` with all whole snapshots that are staged here.
    pub(crate) fn still_wanted<T>(&self, wants: Vec<(T, Want)>) -> Result<Vec<(T, Want)>> {
        let whole = self.whole_snapshots(self.view.transfers.iter().collect())?;
        let mut join = Join::new(self, &whole);
        let mut left = Vec::new();
        for (tag, mut want) in wants {
            if !join.meets(&want.span.dependency())? {
                want.span.from = join.reaches[&want.span.lane];
                want.surviving = want.surviving.max(want.span.from);
                left.push((tag, want));
            }
        }
        Ok(left)
    }

    /// The doubts that the held batches of `peer` would bring, each with the scope of the heads that are to blame.
    pub(crate) fn doubts_of(&self, peer: NodeId) -> Vec<(Doubt, ScopeId)> {
        let mut theirs = Vec::from_iter(self.view.transfers.iter());
        theirs.retain(|it| it.peer == peer && (it.is_held_back() || it.is_interrupted()));
        theirs.retain(|it| !it.is_stranded);
        if !theirs.iter().any(|it| it.is_held_back()) {
            return Vec::new();
        }
        let (doubter, held) = (Doubter::new(self.view, self.authority), self.held_scopes());
        let (mut doubts, offered) = (
            doubter.blame_scopes(&theirs, held),
            scopes_with(held, &theirs),
        );
        if offered != *held {
            doubts.extend(doubter.blame_scopes(&theirs, &offered));
        }
        doubts
    }

    /// Leaves out the transfers that are blocked or bring a doubt, until none does.
    ///
    /// Two peers' transfers may bring a doubt only together. So each peer in turn has the others' left out first, until that leaves
    /// something to apply. So may one peer's, if it has been restored in between. Each peer's newest batch therefore has a turn too.
    fn shrink(
        &self,
        transfers: Vec<&'a Transfer>,
        scopes_of: impl Fn(&[&Transfer]) -> ScopeSet,
    ) -> Result<Group<'a>> {
        let unblocked = self.without_blocked(transfers, BTreeMap::new(), &scopes_of)?;
        let doubter = Doubter::new(self.view, self.authority);
        if !self.heeds_dependencies || doubter.blame(&unblocked, &[]).is_empty() {
            return Ok(unblocked);
        }
        let peers = unblocked.transfers.iter();
        let mut first_try = None;
        // A peer with a new scope comes first, and then the depots.
        let rank = |it: &&Transfer| (it.manifest.whole_in.is_none(), !it.is_from_depot, it.peer);
        let (mut tries, mut newest) = (Vec::new(), Vec::new());
        for (.., peer) in BTreeSet::from_iter(peers.map(rank)) {
            let mut batches = unblocked.transfers.clone();
            batches.retain(|it| it.peer == peer);
            let all = covered_by(&batches, &unblocked, self.view)?;
            let last = covered_by(&batches[batches.len() - 1..], &unblocked, self.view)?;
            newest.extend((last != all).then_some(last));
            tries.push(all);
        }
        for favoured in tries.into_iter().chain(newest) {
            let mut group = unblocked.clone();
            loop {
                let blamed = doubter.blame(&group, &favoured);
                let Some(&first) = blamed.values().next() else {
                    break;
                };
                let mut rest = group.transfers.clone();
                rest.retain(|it| !blamed.contains_key(&it.id));
                let mut smaller = self.without_blocked(rest, group.left_out, &scopes_of)?;
                // Those that need a blamed one wait for the same.
                for transfer in group.transfers {
                    if !smaller.contains(transfer.id) {
                        let blocker = blamed.get(&transfer.id).unwrap_or(&first);
                        smaller.left_out.insert(transfer.id, *blocker);
                    }
                }
                group = smaller;
            }
            if group.transfers.iter().any(|it| !it.is_applying()) {
                return Ok(group);
            }
            first_try.get_or_insert(group);
        }
        Ok(first_try.expect("some transfer was blamed"))
    }

    /// Leaves out the transfers that are blocked, until none is.
    fn without_blocked(
        &self,
        mut transfers: Vec<&'a Transfer>,
        mut left_out: BTreeMap<TransferId, Blocker>,
        scopes_of: impl Fn(&[&Transfer]) -> ScopeSet,
    ) -> Result<Group<'a>> {
        let mut warnings = Warnings::default();
        if self.heeds_dependencies {
            warnings = Warnings::of(self.view, self.authority)?;
        }
        loop {
            let scopes = scopes_of(&transfers);
            let mut join = Join::new(self, &transfers);
            let mut kept = Vec::new();
            for &transfer in &transfers {
                let loss = warnings.blocker(self.view, transfer, &transfers);
                let blocker = match loss.filter(|_| !transfer.is_applying()) {
                    None => self.first_blocker(transfer, &kept, &scopes, &mut join)?,
                    loss => loss,
                };
                match blocker {
                    Some(blocker) => _ = left_out.insert(transfer.id, blocker),
                    None => kept.push(transfer),
                }
            }
            if kept.len() == transfers.len() {
                return Ok(Group {
                    transfers: kept,
                    scopes,
                    left_out,
                });
            }
            transfers = kept;
        }
    }

    /// The rule for one transfer: why it cannot be applied as part of `join` by a node that then
    /// holds `scopes`. `earlier` are the members before it that have passed.
    fn first_blocker(
        &self,
        transfer: &Transfer,
        earlier: &[&Transfer],
        scopes: &ScopeSet,
        join: &mut Join,
    ) -> Result<Option<Blocker>> {
        if transfer.manifest.is_promise() {
            return Ok(Some(Blocker::Frames));
        }
        if let Some(change) = &transfer.late_change
            && check_in_time(
                &self.view.snapshot,
                self.authority,
                transfer.peer,
                &change.item,
            )
            .is_err()
        {
            return Ok(Some(Blocker::LateChange));
        }
        if self.heeds_dependencies && transfer.lacks_room {
            return Ok(Some(Blocker::Room));
        }
        if self.heeds_dependencies && transfer.lacks_blobs() {
            return Ok(Some(Blocker::Blobs));
        }
        if let Some(after) = transfer.after
            && self.view.transfers.get(after).is_some()
            && !contains(earlier, after)
        {
            return Ok(Some(Blocker::Earlier(after)));
        }
        if transfer.manifest.is_repair() && !transfer.has_last_frame {
            return Ok(Some(Blocker::Frames));
        }
        if let Some(head) = join.first_uncovered(transfer.basis())? {
            return Ok(Some(Blocker::Dependency(head)));
        }
        if !is_within(&transfer.scopes, scopes) {
            return Ok(Some(Blocker::Scope));
        }
        if self.heeds_dependencies {
            for dependency in &transfer.requirements.dependencies {
                if self.counts(dependency, transfer, scopes) && !join.meets(dependency)? {
                    return Ok(Some(Blocker::Dependency(*dependency)));
                }
            }
        }
        Ok(None)
    }

    /// Whether a node that holds `scopes` must meet this dependency of `transfer`.
    fn counts(&self, dependency: &Dependency, transfer: &Transfer, scopes: &ScopeSet) -> bool {
        scopes.contains(dependency.scope)
            || transfer.is_from_visitor_of(dependency.scope)
            || (scopes.is_yet_to_gain(dependency.scope) && self.authority.is_serving())
    }

    /// What is applied was judged without the scopes that the node would gain. These are its
    /// dependencies there that `group` does not meet. A scope that comes back must also have the
    /// node's own earlier writes, or its clients would overwrite those unseen.
    fn unmet_by_gaining(&self, group: &[&Transfer], scopes: &ScopeSet) -> Result<Vec<Dependency>> {
        let (snapshot, held) = (&self.view.snapshot, self.held_scopes());
        let mut unmet = Vec::new();
        if scopes == held {
            return Ok(unmet);
        }
        let mut join = Join::new(self, group);
        for write in snapshot.handed_over_writes()? {
            let is_new = scopes.contains(write.scope) && !held.contains(write.scope);
            if is_new && !join.meets(&write)? {
                unmet.push(write);
            }
        }
        for scope in snapshot.scopes()? {
            // It stays hidden.
            if !scopes.contains(scope) {
                continue;
            }
            for found in snapshot.heads(scope, ALL_WRITERS) {
                for dependency in found?.1.dependencies() {
                    // A scope that is shown again was not there to be judged when others were gained.
                    let was_judged = held.contains(scope) && held.contains(dependency.scope);
                    if scopes.contains(dependency.scope)
                        && !was_judged
                        && !join.meets(&dependency)?
                    {
                        unmet.push(dependency);
                    }
                }
            }
        }
        Ok(unmet)
    }
}

/// The store as it would be with some transfers applied.
struct Join<'a> {
    view: &'a InboxView,
    authority: &'a dyn Authority,
    transfers: &'a [&'a Transfer],
    /// These two are worked out when they are first needed.
    reaches: HashMap<Lane, Seq>,
    membership: Option<Arc<dyn Review>>,
}

impl<'a> Join<'a> {
    fn new(judge: &Judge<'a>, transfers: &'a [&'a Transfer]) -> Self {
        Self {
            view: judge.view,
            authority: judge.authority,
            transfers,
            reaches: HashMap::new(),
            membership: None,
        }
    }

    fn covers(&mut self, head: &Dependency) -> Result<bool> {
        let lane = (head.scope, head.writer);
        let applied = self.view.applied(lane)?;
        if applied >= head.position {
            return Ok(true);
        }
        let entry = self.reaches.entry(lane);
        let reach = entry.or_insert_with(|| reach(lane, applied, self.transfers));
        Ok(*reach >= head.position)
    }

    fn first_uncovered(
        &mut self,
        heads: impl Iterator<Item = Dependency>,
    ) -> Result<Option<Dependency>> {
        for head in heads {
            if !self.covers(&head)? {
                return Ok(Some(head));
            }
        }
        Ok(None)
    }

    /// Whether `dependency` is covered, but for what is released. A release counts only if it is applied or in
    /// the group, so that it is never visible later than what it lets through.
    fn meets(&mut self, dependency: &Dependency) -> Result<bool> {
        let is_hidden = self.view.hidden_scopes.contains(&dependency.scope);
        let offers_it = |it: &&Transfer| it.offers(dependency.scope);
        let stays_hidden = is_hidden && !self.transfers.iter().any(offers_it);
        if stays_hidden || self.covers(dependency)? {
            return Ok(true);
        }
        let mut arriving = (self.transfers.iter()).flat_map(|it| &it.requirements.catalog);
        let membership = if arriving.any(|it| self.authority.may_release(it, dependency)) {
            let review = || self.authority.review(&catalog_of(self.transfers));
            self.membership.get_or_insert_with(review).clone()
        } else {
            // To review a first copy's members takes thousands of signatures.
            self.authority.review(&[])
        };
        let lowered = membership.lowered(dependency);
        let is_unbounded = membership.is_released_without_bound(&lowered);
        Ok(self.covers(&lowered)? || (is_unbounded && self.has_all_that_survives(&lowered)?))
    }

    /// Whether the join has as much of the lane of `lost` as a depot that does without it. This stands in for the bound that a
    /// release of 0.4.0 or earlier lacks, until a full depot has been upgraded and has stated that.
    fn has_all_that_survives(&self, lost: &Dependency) -> Result<bool> {
        let is_of_depots_store = |transfer: &&&Transfer| {
            let (manifest, rights) = (&transfer.manifest, self.authority.rights(&transfer.peer));
            transfer.is_from_depot
                && !(manifest.is_passed_on() || manifest.is_relayed || manifest.overtakes)
                && rights.is_some_and(|it| it.read.contains(lost.scope))
        };
        let depots = Vec::from_iter(self.transfers.iter().filter(is_of_depots_store));
        if !self.view.shown_scopes.contains(lost.scope) {
            return Ok(depots.iter().any(|it| it.offers(lost.scope)));
        }
        let names_it = |head: &Head| {
            let mut needs = head.dependencies();
            needs.any(|it| it.lane() == lost.lane() && lost.position <= it.position)
        };
        let heads = (self.transfers.iter()).flat_map(|it| &it.requirements.across_scopes);
        for (lane, head) in heads.map(Arc::as_ref).filter(|it| names_it(&it.1)) {
            let mut depots_heads = depots.iter().flat_map(|it| it.basis());
            let stored = self.view.snapshot.head(lane.0, lane.1)?;
            if depots_heads.any(|it| it.lane() == *lane && head.position <= it.position)
                || stored.as_ref().is_some_and(names_it)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

/// The rows of the schema and the membership that `transfers` bring.
pub(crate) fn catalog_of<'a>(transfers: &[&'a Transfer]) -> Vec<&'a Item> {
    let items = transfers.iter().flat_map(|it| &it.requirements.catalog);
    items.map(Arc::as_ref).collect()
}

fn scopes_with(held: &ScopeSet, transfers: &[&Transfer]) -> ScopeSet {
    let mut scopes = held.clone();
    for transfer in transfers {
        if let Some(offered) = transfer.offered() {
            scopes = scopes.union(offered);
        }
    }
    scopes
}

fn contains(transfers: &[&Transfer], id: TransferId) -> bool {
    transfers.binary_search_by_key(&id, |it| it.id).is_ok()
}
