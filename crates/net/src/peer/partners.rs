//! Which peers to hear every change from.
//!
//! Forty depots that each followed the other 39 would receive everything 39 times. So a link *rests* when there is a
//! better way round: a third node that holds everything and is in contact with both ends, by two links that both outrank it.
//! Each rested link is replaced by two of higher rank, so nodes that were connected stay connected, whatever the shape of
//! the network.
//!
//! Nodes that hold everything fall into six *branches* by their keys. Links within a branch rank highest, then those
//! between branches, and among either the lower keys win. A full mesh so becomes a tree: a star in each branch, and a star
//! of their centres. Each change crosses each link once, in at most four hops, and no depot feeds more than about a dozen.
//!
//! When a centre falls silent, its neighbours say so within a second or two and the next in rank takes over. In case the way
//! round is connected but stuck, each node now and then syncs over one of its resting links,
//! until all have been used since its last change.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use siding_store::ScopeSet;

use crate::greeting::short_id;
use crate::node::Node;
use crate::peer::connection::Connection;

/// How often a node syncs over one of its resting links, on average. Each such sync brings again whatever is just then
/// on its way round, so it is once for the node and not once for each link.
pub(crate) const RESTING_INTERVAL: Duration = Duration::from_secs(10);

/// About the square root of the number of depots that we plan for. It must be the same on every node.
const BRANCHES: u64 = 6;

/// One end of a link.
#[derive(Clone, Copy)]
struct End {
    id: u64,
    holds_everything: bool,
}

/// Lower is better.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    WithinBranch(u64, u64),
    BetweenBranches(u64, u64),
    /// Mixing the two keys shares the tablets out among the depots.
    ToDepot(u64),
}

/// Two tablets that are linked directly are likely to be side by side and far from their depot, so their link has no rank
/// and never rests.
fn rank(one: End, other: End) -> Option<Rank> {
    let (low, high) = (one.id.min(other.id), one.id.max(other.id));
    match (one.holds_everything, other.holds_everything) {
        (true, true) if low % BRANCHES == high % BRANCHES => Some(Rank::WithinBranch(low, high)),
        (true, true) => Some(Rank::BetweenBranches(low, high)),
        (false, false) => None,
        _ => Some(Rank::ToDepot(low ^ high)),
    }
}

/// Whether the link between two nodes may rest, given the neighbours that they share. Both ends come to the same answer.
fn may_rest<'a>(ours: End, theirs: End, mut shared: impl Iterator<Item = &'a u64>) -> bool {
    let direct = rank(ours, theirs);
    shared.any(|&id| {
        [ours, theirs].into_iter().all(|end| {
            rank(
                end,
                End {
                    id,
                    holds_everything: true,
                },
            ) < direct
        })
    })
}

impl Node {
    /// A link that rests, and has not been synced over since the store had this sequence. If only
    /// the peer has changed, it is the peer that visits.
    pub fn unvisited_resting_link(&self, sequence: u64) -> Option<Arc<Connection>> {
        let is_due = |it: &Arc<Connection>| it.is_resting() && !it.was_visited_at(sequence);
        let due = self.connections().into_iter().filter(is_due);
        due.choose(&mut rand::rng())
    }

    /// Tells each peer who our neighbours are, if that has changed, and decides which links rest.
    pub fn choose_partners(&self, connections: &[Arc<Connection>]) {
        let holds_everything = |node| {
            self.authority
                .member(node)
                .is_some_and(|it| it.holdings == ScopeSet::Everything)
        };
        let is_sound = |connection: &&Arc<Connection>| {
            let status = connection.status();
            status.caught_up
                && !status.holding_back
                && !status.peer_holds_back
                && !status.out_of_room
                && !status.peer_out_of_room
                && !connection.line.is_silent()
        };
        let hubs = connections
            .iter()
            .filter(is_sound)
            .filter(|connection| holds_everything(connection.peer));
        let neighbours: BTreeSet<u64> = hubs.map(|connection| short_id(connection.peer)).collect();
        let end = |node| End {
            id: short_id(node),
            holds_everything: holds_everything(node),
        };
        for connection in connections {
            let theirs = end(connection.peer);
            // A strict node names no neighbours, because its commits cannot wait for a way round.
            let others = neighbours
                .iter()
                .copied()
                .filter(|id| *id != theirs.id && self.strict.is_none());
            connection.announce_neighbours(others.collect());
            let may_rest = may_rest(
                end(self.id),
                theirs,
                neighbours.intersection(&connection.neighbours()),
            );
            connection.set_resting(self.strict.is_none() && may_rest);
            if connection.is_resting() {
                self.wakers.resting.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// The links that stay active among nodes `0..count`, where those in `depots` hold everything.
    fn active(count: u64, depots: &BTreeSet<u64>, links: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let linked = |a: u64, b: u64| links.contains(&(a.min(b), a.max(b)));
        let around: Vec<BTreeSet<u64>> = (0..count)
            .map(|id| {
                depots
                    .iter()
                    .copied()
                    .filter(|depot| linked(id, *depot))
                    .collect()
            })
            .collect();
        let end = |id: u64| End {
            id,
            holds_everything: depots.contains(&id),
        };
        let shared = |a: u64, b: u64| around[a as usize].intersection(&around[b as usize]);
        links
            .iter()
            .copied()
            .filter(|&(a, b)| !may_rest(end(a), end(b), shared(a, b)))
            .collect()
    }

    fn reachable(from: u64, links: &[(u64, u64)]) -> BTreeSet<u64> {
        let mut reached = BTreeSet::from([from]);
        while let Some((a, b)) = links
            .iter()
            .find(|(a, b)| reached.contains(a) != reached.contains(b))
        {
            reached.extend([a, b]);
        }
        reached
    }

    fn mesh(count: u64) -> Vec<(u64, u64)> {
        (0..count)
            .flat_map(|a| (a + 1..count).map(move |b| (a, b)))
            .collect()
    }

    #[test]
    fn a_full_mesh_becomes_a_star_of_stars() {
        let mut tree = Vec::from_iter((1..40).map(|depot| {
            (
                if depot < BRANCHES {
                    0
                } else {
                    depot % BRANCHES
                },
                depot,
            )
        }));
        tree.sort();
        assert_eq!(active(40, &(0..40).collect(), &mesh(40)), tree);
    }

    #[test]
    fn a_tablet_with_two_linked_depots_follows_one() {
        assert_eq!(
            active(3, &BTreeSet::from([1, 2]), &mesh(3)),
            [(0, 1), (1, 2)]
        );
    }

    #[test]
    fn resting_never_parts_nodes_that_were_connected() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..200 {
            let depots = (0..14).filter(|_| random.random_bool(0.6)).collect();
            let density = random.random_range(0.1..1.0);
            let links: Vec<_> = mesh(14)
                .into_iter()
                .filter(|_| random.random_bool(density))
                .collect();
            let kept = active(14, &depots, &links);
            assert!((0..14).all(|node| reachable(node, &kept) == reachable(node, &links)));
        }
    }
}
