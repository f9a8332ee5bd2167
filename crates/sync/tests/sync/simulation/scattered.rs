//! Runs that end with the tablets meeting each other offline, and then returning to different depots
//! or to a regional one. The halves of their transactions are then held back on different nodes, and
//! must meet with no release unless a disk has lost something.

use rand::Rng;
use rand::seq::IndexedRandom;
use siding_store::ScopeSet;

use super::{NODES, Simulation, run_seeds};
use crate::link::Step;

/// It holds the scopes of the nodes from 2 to 4, until scopes change.
pub(super) const HUB: usize = 5;

impl Simulation {
    fn scattered(seed: u64, is_traced: bool) -> Self {
        let mut simulation = match seed % 4 {
            0 => Self::photographing(seed, is_traced),
            1 => Self::patchy(seed, is_traced),
            _ => Self::mixed(seed, is_traced),
        };
        simulation.troubles.scattered = !simulation.troubles.lost_forwarding;
        simulation
    }

    /// Has the tablets work and meet, and returns the node that each node is to call from then on.
    pub(super) fn scatter(&mut self) -> Vec<(usize, usize)> {
        self.fleet.links.clear();
        for _ in 0..12 {
            let node = self.random.random_range(2..NODES.len());
            let mate = self.random.random_range(2..NODES.len());
            self.commit(node);
            if node != mate {
                let link = self.connect_to(node, mate);
                self.work(link, &Step::SYNC);
                if self.random.random_bool(0.7) {
                    self.settle();
                }
                self.fleet.links.clear();
            }
        }
        let mut pairs = vec![(1, 0)];
        // A node that does not listen cannot be called, and passes no attachments on.
        let hub_listens = self
            .fleet
            .blob_configs
            .get(&HUB)
            .is_none_or(|it| it.listens);
        let depots = if self.fleet.roll[&self.fleet.id(1)].read == ScopeSet::Everything {
            2
        } else {
            1
        };
        for node in 2..NODES.len() {
            let may_use_hub = node < HUB && hub_listens && !self.troubles.scope_changes;
            let homes = Vec::from_iter((0..depots).chain(may_use_hub.then_some(HUB)));
            pairs.push((node, *homes.choose(&mut self.random).unwrap()));
        }
        self.trace(|| format!("scattered to {pairs:?}"));
        pairs
    }

    /// Each depot releases what it holds, and what it has been told that others do.
    pub(super) fn release_on_both_depots(&mut self) {
        for depot in 0..2 {
            let replica = &self.fleet.nodes[&depot].replica;
            let senders = self.fleet.roll.keys();
            let awaited = Vec::from_iter(senders.flat_map(|id| replica.releasable(id)));
            let is_depot = self.fleet.roll[&self.fleet.id(depot)].write == ScopeSet::Everything;
            if is_depot {
                self.release_on(depot, &awaited);
            }
        }
    }
}

#[test]
fn halves_that_different_nodes_hold_back_meet() {
    run_seeds(Simulation::scattered);
}

/// A repair once took 15 s for each of four steps through the fleet.
#[test]
fn a_repair_crosses_a_chain_of_nodes_within_a_minute() {
    Simulation::scattered(22000275, false).run();
}

#[test]
fn the_runs_with_attachments_that_once_failed_pass() {
    for seed in [22000236, 22000524] {
        Simulation::scattered(seed, false).run();
    }
    Simulation::photographing(23000160, false).run();
}
