//! Which depots to mark as absent. No two clocks are compared.
//!
//! A depot misses only one that it has had in sight: connected to itself, or to a depot that is. It marks none while it has
//! lost more depots than it sees, since it is then more likely to be cut off itself, and would try to hold everything.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use siding_store::NodeId;

use super::Census;
use crate::depot::CopyPolicy;

/// A depot that answers a mark from beyond this one's sight is given this many times as long before the next.
const BACK_OFF: u32 = 4;
/// One mark is enough, and each goes to every node. So the depots with the lowest keys mark at once, and the others in
/// turns that double in size.
const FIRST_MARKERS: usize = 5;
const TURN: Duration = Duration::from_secs(5);

/// The other depots that one is in touch with.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Sight {
    /// Those that answer it.
    pub contacts: BTreeSet<NodeId>,
    /// Those, and the ones that answer them.
    pub near: BTreeSet<NodeId>,
}

struct Lost {
    since: Instant,
    /// Its number of returns at that time.
    returns: u32,
    /// How often it has returned since this node last saw it.
    unseen_returns: u32,
}

pub(super) struct Lookout {
    node: NodeId,
    /// Until the first review, those of earlier runs.
    seen: BTreeSet<NodeId>,
    lost: BTreeMap<NodeId, Lost>,
    /// Since when this depot has seen enough others to judge the rest.
    may_judge_since: Option<Instant>,
    deadline: Option<Instant>,
}

impl Lookout {
    pub(super) fn new(node: NodeId, known: impl IntoIterator<Item = NodeId>) -> Self {
        Self {
            node,
            seen: known.into_iter().collect(),
            lost: BTreeMap::new(),
            may_judge_since: None,
            deadline: None,
        }
    }

    pub(super) fn expect(&mut self, nodes: impl IntoIterator<Item = NodeId>) {
        self.seen.extend(nodes);
    }

    pub(super) fn sees(&self, node: NodeId) -> bool {
        node == self.node || self.seen.contains(&node)
    }

    /// Whether `node` was in sight, and has not been heard of since.
    pub(super) fn misses(&self, node: NodeId) -> bool {
        self.lost
            .get(&node)
            .is_some_and(|it| it.unseen_returns == 0)
    }

    pub(super) fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// Returns the marks that are due.
    pub(super) fn review(
        &mut self,
        census: &Census,
        sight: &Sight,
        now: Instant,
    ) -> Vec<(NodeId, u32)> {
        let seen_before = std::mem::replace(&mut self.seen, sight.near.clone());
        let mut lost_before = std::mem::take(&mut self.lost);
        let mut unmarked = Vec::new();
        for depot in census.regional_depots() {
            let (node, returns) = (depot.node, depot.state.returns);
            let anew = |unseen_returns| Lost {
                since: now,
                returns,
                unseen_returns,
            };
            let lost = match lost_before.remove(&node) {
                _ if self.sees(node) => continue,
                Some(lost) if lost.returns < returns => anew(lost.unseen_returns + 1),
                Some(lost) => lost,
                None if seen_before.contains(&node) => anew(0),
                None => continue,
            };
            self.lost.insert(node, lost);
            unmarked.extend((!depot.is_marked_absent()).then_some(node));
        }

        self.deadline = None;
        let missed = unmarked.iter().filter(|node| self.misses(**node)).count();
        let in_sight = census.depots.iter().filter(|it| self.sees(it.node)).count();
        if sight.contacts.is_empty() || missed > in_sight {
            self.may_judge_since = None;
            return Vec::new();
        }
        let may_judge_since = *self.may_judge_since.get_or_insert(now);
        let absent_after =
            (census.policy).map_or(CopyPolicy::DEFAULT_ABSENT_AFTER, |it| it.absent_after);
        let rank = self.seen.range(..self.node).count();
        let turns = (rank / FIRST_MARKERS)
            .checked_ilog2()
            .map_or(0, |it| it + 1);
        let mut marks = Vec::new();
        for node in unmarked {
            let lost = &self.lost[&node];
            let patience =
                absent_after.saturating_mul(BACK_OFF.saturating_pow(lost.unseen_returns));
            let patience = patience.saturating_add(turns * TURN);
            match lost.since.max(may_judge_since).checked_add(patience) {
                Some(due) if due <= now => marks.push((node, lost.returns)),
                due => self.deadline = self.deadline.into_iter().chain(due).min(),
            }
        }
        marks
    }
}
