//! Keeping each scope on enough regional depots, with no leader and no operator.
//!
//! Every depot goes through the same steps by itself, whenever the membership or its connections change:
//!
//! 1. It marks as absent the depots that it has lost sight of for long enough (`lookout.rs`). A mark revokes nothing, and its depot answers it on its return.
//! 2. It works out which scopes each depot should have. That is a pure function of the [`Census`], so depots that have heard the same agree (`plan.rs`).
//! 3. It states those as its own, and sync fetches them as it does any new scope. It calls a copy complete once it has caught up with a complete one.
//! 4. It takes a further scope out of its statement only while the depots that should have it are connected to it and complete.
//!
//! Depots that disagree, as on two sides of a partition, only make more copies. Nothing here deletes a row: sync drops a
//! scope once [enough](Census::has_enough_copies) of those depots have compared their copy with this node's.

mod coverage;
mod lookout;
mod plan;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use siding_store::{NodeId, ScopeId, ScopeSet};

pub use self::coverage::{CopyState, Coverage, ScopeCopies, listed};
use self::lookout::Lookout;
pub use self::lookout::Sight;
use self::plan::Plan;
use crate::Scopes;
use crate::depot::{CopyPolicy, Depot, DepotState};

/// A depot's statement goes to every node, so it names no more pairs of scopes than this.
const BORDERS_MAX: usize = 1024;

/// All that placement reads of the membership.
#[derive(Clone, Debug, Default)]
pub struct Census {
    /// `None` until `siding.set_copies` has been called.
    pub policy: Option<CopyPolicy>,
    /// Those of both kinds that are neither shut out nor replaced.
    pub depots: Vec<Arc<Depot>>,
    /// The scopes that some member has been given. No other is placed.
    pub names: BTreeMap<ScopeId, String>,
    /// The sets of several scopes that tablets hold.
    groups: BTreeSet<BTreeSet<ScopeId>>,
    /// For each tablet that has been reassigned and has yet to hand over, the scopes in which it may have work.
    pub(crate) awaited: Vec<ScopeSet>,
}

impl Census {
    pub fn new<'a>(
        policy: Option<CopyPolicy>,
        depots: Vec<Arc<Depot>>,
        tablets: impl IntoIterator<Item = &'a Scopes>,
    ) -> Self {
        let mut names = BTreeMap::new();
        let mut learn = |scopes: &Scopes| {
            let mut ids = BTreeSet::new();
            for name in scopes.names() {
                let id = ScopeId::named(name);
                names.entry(id).or_insert_with(|| name.clone());
                ids.insert(id);
            }
            ids
        };
        let mut groups = BTreeSet::from_iter(tablets.into_iter().map(&mut learn));
        groups.retain(|group| group.len() > 1);
        for depot in &depots {
            learn(&depot.own);
        }
        Self {
            policy,
            depots,
            names,
            groups,
            awaited: Vec::new(),
        }
    }

    pub fn depot(&self, node: NodeId) -> Option<&Depot> {
        self.depots
            .iter()
            .map(Arc::as_ref)
            .find(|it| it.node == node)
    }

    pub fn all_depots(&self) -> impl Iterator<Item = NodeId> {
        self.depots.iter().map(|it| it.node)
    }

    /// The scope that some member has been given, and that `scope` is, or is a period of.
    pub fn region_of(&self, scope: ScopeId) -> Option<ScopeId> {
        let mut named = self.names.range(scope.region_range());
        named.next().map(|(region, _)| *region)
    }

    pub fn regional_depots(&self) -> impl Iterator<Item = &Depot> {
        self.depots
            .iter()
            .map(Arc::as_ref)
            .filter(|it| it.is_regional())
    }

    /// Whether a regional depot may delete its copy of `scope`, given the depots that have just shown that they have all of it.
    ///
    /// A copy that is not complete does not count, and one that is being given up is complete no more. So two depots never
    /// drop a scope on each other's word.
    pub fn has_enough_copies(&self, scope: ScopeId, takers: &BTreeSet<NodeId>) -> bool {
        let Some(policy) = self.policy.filter(|_| self.region_of(scope).is_some()) else {
            return !takers.is_empty();
        };
        let counts = |it: &&Depot| takers.contains(&it.node) && it.is_complete_in(scope);
        self.regional_depots().filter(counts).count() >= policy.copies as usize
    }
}

/// What a depot knows of its own folder.
#[derive(PartialEq)]
pub struct Disk {
    pub held: ScopeSet,
    /// Those of them that are not hidden.
    pub shown: ScopeSet,
    /// The scopes that rows have left, each with one that they have come into.
    pub borders: Vec<[ScopeId; 2]>,
    /// Whether this run began on an old folder.
    pub is_restored: bool,
    pub is_backed_up: bool,
}

/// What a depot has to tell the fleet.
#[derive(Debug, Default, PartialEq)]
pub struct Statements {
    /// `None` if its last one holds.
    pub state: Option<DepotState>,
    /// The depots to mark as absent, each with its number of returns.
    pub marks: Vec<(NodeId, u32)>,
}

/// One depot's part in placement, for one run. It reads no clock and no disk.
pub struct Placer {
    node: NodeId,
    lookout: Lookout,
    /// Whether it has taken back what an old folder said of its copies.
    has_doubted_copies: bool,
}

impl Placer {
    /// `known` are the nodes that it has met in earlier runs, and so misses if they do not turn up.
    pub fn new(node: NodeId, known: impl IntoIterator<Item = NodeId>) -> Self {
        Self {
            node,
            lookout: Lookout::new(node, known),
            has_doubted_copies: false,
        }
    }

    /// Has the next review miss those of `nodes` that are out of sight, although this folder may never have met them.
    pub fn expect(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.lookout.expect(nodes);
    }

    /// `has_copied` tells whether this node has caught up in a scope, attachments too, with the depot that it names. That
    /// must be with all that the depot had when this was first asked, or later.
    pub fn review(
        &mut self,
        census: &Census,
        (sight, disk): (&Sight, &Disk),
        has_copied: &mut dyn FnMut(ScopeId, NodeId) -> bool,
        now: Instant,
    ) -> Statements {
        let marks = self.lookout.review(census, sight, now);
        let own = census.depot(self.node);
        // The last regional depot may have been promoted, and then has its old statement to replace.
        let has_regions = census.regional_depots().next().is_some();
        let Some(own) = own.filter(|it| has_regions || !it.state.complete.is_empty()) else {
            return Statements::default();
        };
        let mut next = own.clone();
        if own.is_regional() {
            if let Some(mark) = own.mark.filter(|_| own.is_marked_absent()) {
                next.state.returns = mark.saturating_add(1);
            }
            if let Some(policy) = census.policy {
                next.state.placed =
                    self.scopes_to_place(own, (census, policy), (sight, disk), has_copied);
                next.state.borders = borders_to_state(census, disk);
            }
            if self.doubts_copies(disk) {
                // Until that is on record, which a full disk may put off.
                self.has_doubted_copies = own.state.complete.is_empty();
                next.state.complete.clear();
            } else {
                next.state.complete = complete_copies(&next, census, (sight, disk), has_copied);
            }
        } else {
            next.state.is_backed_up |= disk.is_backed_up;
            if disk.shown == ScopeSet::Everything {
                next.state.complete = [ScopeId::DEPOTS].into();
            } else {
                next.state.complete.remove(&ScopeId::DEPOTS);
            }
        }
        let state = (next.state != own.state).then_some(next.state);
        Statements { state, marks }
    }

    /// Whether it has yet to take back what an old folder said of its copies.
    pub fn doubts_copies(&self, disk: &Disk) -> bool {
        disk.is_restored && !self.has_doubted_copies
    }

    /// When to call [`Placer::review`] again if nothing else changes.
    pub fn deadline(&self) -> Option<Instant> {
        self.lookout.deadline()
    }

    fn scopes_to_place(
        &self,
        own: &Depot,
        (census, policy): (&Census, CopyPolicy),
        (sight, disk): (&Sight, &Disk),
        has_copied: &mut dyn FnMut(ScopeId, NodeId) -> bool,
    ) -> BTreeSet<String> {
        // A depot that is in sight is about to answer its mark.
        let is_absent = |it: &Depot| it.is_marked_absent() && !self.lookout.sees(it.node);
        let plan = Plan::new(census, policy.copies, is_absent);
        let is_at_hand = |it: &Depot| sight.contacts.contains(&it.node);
        let mut placed = BTreeSet::new();
        for (scope, name) in &census.names {
            let is_needed =
                disk.held.contains(*scope) && !plan.is_met_without(own.node, *scope, is_at_hand);
            if is_needed || plan.puts(*scope, own.node) {
                placed.insert(name.clone());
            }
        }
        // Only a full depot is to keep a scope that no member is given any more, once its last crew has handed it over.
        // One that has just died still seems at hand, so it must answer first.
        for name in &own.state.placed {
            let scope = ScopeId::named(name);
            if !disk.held.contains(scope) || census.names.contains_key(&scope) {
                continue;
            }
            let is_awaited = census.awaited.iter().any(|it| it.contains(scope));
            let mut full_depots = census.depots.iter().filter(|it| !it.is_regional());
            if is_awaited || !full_depots.any(|it| is_at_hand(it) && has_copied(scope, it.node)) {
                placed.insert(name.clone());
            }
        }
        for name in own.own.names() {
            placed.remove(name);
        }
        placed
    }
}

fn borders_to_state(census: &Census, disk: &Disk) -> BTreeSet<[ScopeId; 2]> {
    let mut borders = BTreeSet::new();
    for &[from, to] in &disk.borders {
        if let (Some(from), Some(to)) = (census.region_of(from), census.region_of(to))
            && from != to
        {
            borders.insert([from.min(to), from.max(to)]);
        }
    }
    borders.into_iter().take(BORDERS_MAX).collect()
}

/// A copy that a tablet has supplied may lack other crews' work, and has no attachments. So only a depot's will do.
fn complete_copies(
    own: &Depot,
    census: &Census,
    (sight, disk): (&Sight, &Disk),
    has_copied: &mut dyn FnMut(ScopeId, NodeId) -> bool,
) -> BTreeSet<ScopeId> {
    let mut scopes = BTreeSet::from_iter(own.scopes().names().map(|name| ScopeId::named(name)));
    scopes.retain(|&scope| {
        if !disk.shown.contains(scope) || own.is_complete_in(scope) {
            return disk.shown.contains(scope);
        }
        let mut sources = Vec::from_iter(&census.depots);
        sources.retain(|it| sight.contacts.contains(&it.node) && it.is_complete_in(scope));
        // The head office may lag.
        if sources.iter().any(|it| it.is_regional()) {
            sources.retain(|it| it.is_regional());
        }
        sources.iter().any(|source| has_copied(scope, source.node))
    });
    scopes
}
