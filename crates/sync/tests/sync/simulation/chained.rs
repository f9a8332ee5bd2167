//! Runs that heal into a random tree with long chains, in which each node calls one that has all of its scopes.
//!
//! Every wait must then end within a minute, unless a disk has lost something. In that case the operator releases once on each full depot
//! that asks for it, and that may give up nothing which any node still has.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};
use siding_store::ScopeSet;

use super::scattered::HUB;
use super::{NODES, Simulation, run_seeds};

impl Simulation {
    fn chained(seed: u64, is_traced: bool) -> Self {
        let nodes = match seed % 3 {
            0 => NODES,
            1 => ["all", "all", "a", "ab", "b", "abc", "bc"],
            _ => ["all", "all", "ab", "ab", "b", "abc", "b"],
        };
        let mut simulation = Self::with_nodes(seed, is_traced, nodes);
        simulation.troubles.chained = true;
        if seed.is_multiple_of(4) {
            (simulation.troubles.restores, simulation.troubles.losses) = (true, true);
        }
        if seed % 5 < 2 {
            simulation.fleet.make_regional_depot(HUB);
        }
        simulation
    }

    pub(super) fn heal_into_tree(&mut self) {
        (0..NODES.len()).for_each(|node| self.fleet.inform(node));
        let mut links = Vec::new();
        for (node, parent) in self.random_tree() {
            self.trace(|| format!("{node} calls {parent}"));
            let mut all = self.fleet.links.iter();
            let standing = all.find(|(_, it)| it.has(node) && it.has(parent) && !it.is_silent);
            let standing = standing.map(|(number, _)| *number);
            links.push(standing.unwrap_or_else(|| self.fleet.connect(node, parent)));
        }
        self.fleet.links.retain(|number, _| links.contains(number));
        for end in self.fleet.links.values().flat_map(|link| &link.ends) {
            end.session.follow(true);
        }
        self.wait_a_minute();
        self.trace_waits();
        for node in 0..NODES.len() {
            if self.troubles.losses && self.release_what_no_node_has(node) {
                self.wait_a_minute();
            }
        }
    }

    /// Each node but the first, with the one that it calls.
    fn random_tree(&mut self) -> Vec<(usize, usize)> {
        let rights = |node: usize| &self.fleet.roll[&self.fleet.id(node)];
        let mut nodes = Vec::from_iter(1..NODES.len());
        nodes.shuffle(&mut self.random);
        nodes.sort_by_key(|node| match &rights(*node).read {
            ScopeSet::Everything => 0,
            ScopeSet::Only(scopes) => usize::MAX - scopes.len(),
        });
        let (mut placed, mut pairs) = (vec![0], Vec::new());
        for node in nodes {
            let mut parents = placed.clone();
            parents.retain(|it| rights(*it).read.includes(&rights(node).read));
            // Only a depot takes a scope over.
            let hides_any = !self.fleet.store(node).snapshot().hidden_scopes().is_empty();
            if hides_any || rights(node).read != rights(node).write {
                parents.retain(|it| rights(*it).read == ScopeSet::Everything);
            }
            let parent = if self.random.random_bool(0.6) {
                parents.last()
            } else {
                parents.choose(&mut self.random)
            };
            pairs.push((node, *parent.unwrap()));
            placed.push(node);
        }
        pairs
    }

    fn wait_a_minute(&mut self) {
        for _ in 0..60 {
            self.fleet.pass(Duration::from_secs(1));
            self.settle();
        }
    }

    /// Tells whether there was anything to release on `depot`.
    fn release_what_no_node_has(&mut self, depot: usize) -> bool {
        if *self.fleet.store(depot).snapshot().holdings() != ScopeSet::Everything {
            return false;
        }
        let replica = &self.fleet.nodes[&depot].replica;
        let awaited = Vec::from_iter(self.fleet.roll.keys().flat_map(|it| replica.releasable(it)));
        for (last, surviving) in self.release_on(depot, &awaited) {
            for node in (0..NODES.len()).filter(|_| surviving < last.position) {
                let position = self.fleet.heads(node).get(&last.lane()).copied();
                assert!(
                    position <= Some(surviving),
                    "node {node} has up to {position:?} of what is given up after {surviving}: {last:?}"
                );
            }
        }
        !awaited.is_empty()
    }
}

#[test]
fn every_wait_in_a_tree_ends_and_a_release_gives_up_only_what_is_lost() {
    run_seeds(Simulation::chained);
}

#[test]
fn a_release_spares_what_is_staged_further_down_the_tree() {
    for seed in [1180, 1345] {
        Simulation::chained(seed, false).run();
    }
}

#[test]
fn a_tablet_takes_a_regional_depots_doubt_to_a_full_one() {
    Simulation::chained(60000846, false).run();
}

#[test]
fn a_node_carries_a_scope_that_it_hides_from_a_regional_depot_to_a_full_one() {
    Simulation::chained(60000480, false).run();
}

#[test]
fn a_node_carries_a_scope_that_it_hides_between_two_full_depots() {
    for seed in [71002327, 71003707] {
        Simulation::chained(seed, false).run();
    }
}

#[test]
fn the_pieces_of_a_batch_outlast_a_merge_that_is_called_off() {
    for seed in [63000008, 63000023] {
        Simulation::chained(seed, false).run();
    }
}
