//! Runs in which the head office is down, and three regional depots of two scopes each serve the tablets while rows move in all
//! directions. Every pair of scopes has a depot, so all must come to agree without the head office.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{EVENTS, Simulation, run_seeds_with};
use crate::ledger::query;

const RING: [&str; 7] = ["all", "ac", "a", "c", "b", "ab", "bc"];
const DEPOTS: [usize; 3] = [1, 5, 6];
/// The depots call each other, and each tablet calls one that has its scope.
const CALLS: [(usize, usize); 6] = [(1, 5), (5, 6), (6, 1), (2, 5), (3, 1), (4, 6)];

impl Simulation {
    pub(super) fn regional(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::with_nodes(seed, is_traced, RING);
        let troubles = &mut simulation.troubles;
        (troubles.restores, troubles.losses, troubles.lost_rows) = (false, false, false);
        (troubles.moves, troubles.scope_changes) = (true, false);
        for depot in DEPOTS {
            simulation.fleet.make_regional_depot(depot);
        }
        simulation
    }

    pub(super) fn run_regional(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        for node in 1..RING.len() {
            self.commit(node);
            self.fleet.connect(node, 0);
        }
        self.settle();
        self.move_rows(0);
        self.settle();
        self.fleet.links.clear();
        for _ in 0..EVENTS / 2 {
            let pause = *[1, 20, 20, 2500].choose(&mut self.random).unwrap();
            self.fleet.pass(Duration::from_millis(pause));
            let [node, other] = [(); 2].map(|()| self.random.random_range(1..RING.len()));
            let &(caller, called) = CALLS.choose(&mut self.random).unwrap();
            match self.random.random_range(0..100) {
                0..18 => _ = self.commit(node),
                18..24 => self.move_rows(node),
                24..34 => _ = self.connect_to(caller, called),
                34..37 if node != other => _ = self.connect_to(node, other),
                37..41 => self.disturb_link(),
                41..43 => self.disturb_node(node),
                43..55 => self.publish(node),
                55..60 => self.settle(),
                _ => self.work_link(),
            }
            self.check_answers();
        }
        self.assert_ring_agrees();
        self.finish();
    }

    fn assert_ring_agrees(&mut self) {
        self.fleet.links.clear();
        for (caller, called) in CALLS {
            self.connect_to(caller, called);
        }
        for _ in 0..12 {
            self.settle();
            self.fleet.pass(Duration::from_secs(5));
        }
        self.trace_waits();
        for (caller, called) in CALLS {
            let [one, other] = [caller, called].map(|node| self.fleet.store(node).snapshot());
            assert_eq!(one.tables_in_doubt().first(), None, "on node {caller}");
            let shared = one.holdings().intersection(other.holdings());
            let are_alike = query(&one, &shared) == query(&other, &shared);
            assert!(are_alike, "nodes {caller} and {called} differ");
        }
    }
}

#[test]
fn regional_depots_keep_moved_rows_whole_without_the_head_office() {
    run_seeds_with(Simulation::regional, Simulation::run_regional);
}
