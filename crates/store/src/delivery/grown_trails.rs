//! Which [trails](super::unsynced) have grown since each peer's marks were last moved on. A head office has a trail for each of
//! 100,000 periods, and a peer acknowledges every commit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use siding_crdt::{NodeId, ScopeSet};

use super::unsynced::TrailName;

const REMEMBERED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct GrownTrails {
    /// For each of the latest stretches, its sequence and its trail.
    latest: VecDeque<(u64, TrailName)>,
    /// How many have come before those.
    forgotten: usize,
    /// No stretch but the `latest` has a greater sequence.
    floor: u64,
    /// For each peer, the scopes that it was last seen to have, and how many stretches that has seen to.
    peers: BTreeMap<NodeId, (ScopeSet, usize)>,
    /// For a peer, the scopes outside which it is known to have no mark on the trail of a single scope.
    marked_in: BTreeMap<NodeId, ScopeSet>,
}

impl GrownTrails {
    pub(crate) fn note_stretch(&mut self, sequence: u64, name: TrailName) {
        self.latest.push_back((sequence, name));
        if self.latest.len() > REMEMBERED_MAX
            && let Some((oldest, _)) = self.latest.pop_front()
        {
            (self.forgotten, self.floor) = (self.forgotten + 1, self.floor.max(oldest));
        }
    }

    /// Takes in that any stretch may have changed, and now has a sequence up to `floor`.
    pub(crate) fn start_again(&mut self, floor: u64) {
        *self = Self {
            floor,
            ..Self::default()
        };
    }

    /// Call it when a mark of `peer` is moved in any other way.
    pub(crate) fn forget(&mut self, peer: NodeId) {
        self.peers.remove(&peer);
        self.marked_in.remove(&peer);
    }

    /// The same if the mark is in `scopes`.
    pub(crate) fn forget_within(&mut self, peer: NodeId, scopes: &ScopeSet) {
        self.peers.remove(&peer);
        self.note_marks(peer, scopes);
    }

    /// The scopes to look at for a comparison with `peer`, which leaves it with marks only in `scopes`.
    pub(crate) fn compare(&mut self, peer: NodeId, scopes: ScopeSet) -> ScopeSet {
        self.peers.remove(&peer);
        let earlier = self.marked_in.remove(&peer);
        let both = earlier.map_or(ScopeSet::Everything, |it| it.union(&scopes));
        self.marked_in.insert(peer, scopes);
        both
    }

    fn note_marks(&mut self, peer: NodeId, scopes: &ScopeSet) {
        if let Some(known) = self.marked_in.get_mut(&peer) {
            *known = known.union(scopes);
        }
    }

    /// The latest first, and some several times.
    pub(crate) fn latest_trails(&self) -> impl Iterator<Item = &TrailName> {
        self.latest.iter().rev().map(|it| &it.1)
    }

    /// The trails on which `peer` may get further, now that it shows the snapshot `sequence` in `scopes`. `None` for all.
    /// The caller must see to them.
    pub(crate) fn take(
        &mut self,
        peer: NodeId,
        sequence: u64,
        scopes: &ScopeSet,
    ) -> Option<BTreeSet<TrailName>> {
        let known = self.peers.remove(&peer).filter(|it| it.0 == *scopes);
        if known.is_none() {
            self.note_marks(peer, scopes);
        }
        let start = known
            .as_ref()
            .and_then(|it| it.1.checked_sub(self.forgotten));
        let unseen = self.latest.range(start.unwrap_or(0)..);
        let shown = unseen.clone().take_while(|it| it.0 <= sequence).count();
        if start.is_some() || sequence >= self.floor {
            let scopes = known.map_or_else(|| scopes.clone(), |it| it.0);
            let count = self.forgotten + start.unwrap_or(0) + shown;
            self.peers.insert(peer, (scopes, count));
        }
        start.map(|_| unseen.map(|it| it.1.clone()).collect())
    }
}
