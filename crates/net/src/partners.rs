//! Which peers to hear every change from.
//!
//! Forty depots that each followed the other 39 would receive everything 39 times. So a link *rests* when there is a
//! better way round: a third node that holds everything, is in contact with both ends, and outranks both. Nodes that
//! hold everything outrank those that do not, and then the lower key wins.
//!
//! Each rested link is replaced by two of higher rank, so nodes that were connected stay connected, whatever the shape
//! of the network. A full mesh becomes a star, in which each change crosses each link once and takes two hops. When the
//! centre falls silent, its neighbours say so within a second or two and the next in rank takes over. In case the way
//! round is connected but stuck, each node now and then syncs over one of its resting links.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use siding_store::Holdings;

use crate::connection::Connection;
use crate::greeting::short_id;
use crate::node::Node;

/// How often a node syncs over one of its resting links, on average. Each such sync brings again whatever is just then
/// on its way round, so it is once for the node and not once for each link.
pub(crate) const RESTING_INTERVAL: Duration = Duration::from_secs(10);

/// One end of a link.
pub(crate) struct End<'a> {
    pub id: u64,
    pub holds_everything: bool,
    pub neighbours: &'a BTreeSet<u64>,
}

/// Whether the link between two nodes may rest. Both ends come to the same answer.
fn may_rest(ours: &End, theirs: &End) -> bool {
    // Two tablets that are linked directly are likely to be side by side, and far from their depot.
    let best_end = [ours, theirs].into_iter().filter(|end| end.holds_everything).map(|end| end.id).min();
    best_end.is_some_and(|best| ours.neighbours.range(..best).any(|third| theirs.neighbours.contains(third)))
}

impl Node {
    pub fn sync_over_a_resting_link(&self) {
        let resting = self.connections().into_iter().filter(|connection| connection.is_resting());
        if let Some(connection) = resting.choose(&mut rand::rng()) {
            connection.session.ask();
            connection.wake();
        }
    }

    /// Tells each peer who our neighbours are, if that has changed, and decides which links rest.
    pub fn choose_partners(&self, connections: &[Arc<Connection>]) {
        let holds_everything = |node| self.authority.member(node).is_some_and(|it| it.holdings == Holdings::Everything);
        let is_sound = |connection: &&Arc<Connection>| {
            let status = connection.status();
            status.caught_up && !status.holding_back && !status.peer_holds_back && !connection.line.is_silent()
        };
        let hubs = connections.iter().filter(is_sound).filter(|connection| holds_everything(connection.peer));
        let neighbours: BTreeSet<u64> = hubs.map(|connection| short_id(connection.peer)).collect();
        let ours = End { id: short_id(self.id), holds_everything: holds_everything(self.id), neighbours: &neighbours };
        for connection in connections {
            let reported = connection.neighbours();
            let theirs = End {
                id: short_id(connection.peer),
                holds_everything: holds_everything(connection.peer),
                neighbours: &reported,
            };
            // A strict node names no neighbours, because its commits cannot wait for a way round.
            let outranking = neighbours.iter().copied().filter(|id| *id != theirs.id && self.strict.is_none());
            connection.announce_neighbours(outranking.filter(|id| !ours.holds_everything || *id < ours.id).collect());
            connection.set_resting(self.strict.is_none() && may_rest(&ours, &theirs));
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
        let around: Vec<BTreeSet<u64>> =
            (0..count).map(|id| depots.iter().copied().filter(|depot| linked(id, *depot)).collect()).collect();
        let end = |id: u64| End { id, holds_everything: depots.contains(&id), neighbours: &around[id as usize] };
        links.iter().copied().filter(|(a, b)| !may_rest(&end(*a), &end(*b))).collect()
    }

    fn reachable(from: u64, links: &[(u64, u64)]) -> BTreeSet<u64> {
        let mut reached = BTreeSet::from([from]);
        while let Some((a, b)) = links.iter().find(|(a, b)| reached.contains(a) != reached.contains(b)) {
            reached.extend([a, b]);
        }
        reached
    }

    fn mesh(count: u64) -> Vec<(u64, u64)> {
        (0..count).flat_map(|a| (a + 1..count).map(move |b| (a, b))).collect()
    }

    #[test]
    fn a_full_mesh_becomes_a_star() {
        assert_eq!(active(40, &(0..40).collect(), &mesh(40)), Vec::from_iter((1..40).map(|depot| (0, depot))));
    }

    #[test]
    fn a_tablet_with_two_linked_depots_follows_one() {
        assert_eq!(active(3, &BTreeSet::from([1, 2]), &mesh(3)), [(0, 1), (1, 2)]);
    }

    #[test]
    fn resting_never_parts_nodes_that_were_connected() {
        let mut random = StdRng::seed_from_u64(1);
        for _ in 0..500 {
            let depots = (0..9).filter(|_| random.random_bool(0.6)).collect();
            let density = random.random_range(0.1..1.0);
            let links: Vec<_> = mesh(9).into_iter().filter(|_| random.random_bool(density)).collect();
            let kept = active(9, &depots, &links);
            assert!((0..9).all(|node| reachable(node, &kept) == reachable(node, &links)));
        }
    }
}
