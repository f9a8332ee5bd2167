//! Runs in which `a` is a region and the other scopes are its periods. Nodes hear at different times that those are opened, and
//! that the oldest are cut off, while rows move among them all. Tablets that have not heard go on writing there, as overdue ones do.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::{EVENTS, Simulation, run_these, seeds};
use crate::fleet::{ARE_PERIODS, scope};

const NODES: [&str; 7] = ["all", "all", "a", "a", "a", "a", "a"];
const REGIONAL_DEPOT: usize = 2;
const TABLETS: std::ops::Range<usize> = 3..7;
/// What the tablets are to hold after each step. Nothing is written in the last two periods.
const STEPS: [&str; 3] = ["abcde", "acde", "ade"];

impl Simulation {
    fn ageing(seed: u64, is_traced: bool) -> Self {
        ARE_PERIODS.set(true);
        let mut simulation = Self::with_nodes(seed, is_traced, NODES);
        let troubles = &mut simulation.troubles;
        (troubles.scope_changes, troubles.losses, troubles.lost_rows) = (false, false, false);
        simulation.fleet.make_regional_depot(REGIONAL_DEPOT);
        simulation.fleet.set_scopes(REGIONAL_DEPOT, STEPS[0]);
        simulation
    }

    fn run_ageing(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        for scopes in STEPS {
            self.count_waits();
            for tablet in TABLETS {
                self.fleet.set_scopes(tablet, scopes);
            }
            self.questions.clear();
            for _ in 0..EVENTS / STEPS.len() {
                self.age_by_one_event();
            }
        }
        for tablet in TABLETS {
            self.fleet.nodes[&tablet].membership.to_keep.lock().clear();
        }
        self.finish();
    }

    fn age_by_one_event(&mut self) {
        let pause = *[1, 1, 20, 20, 2500].choose(&mut self.random).unwrap();
        self.fleet.pass(Duration::from_millis(pause));
        let node = self.random.random_range(0..NODES.len());
        match self.random.random_range(0..100) {
            0..20 => _ = self.commit(node),
            20..29 => self.connect(node),
            29..34 => self.disturb_link(),
            34..37 => self.disturb_node(node),
            37..42 => self.fleet.inform(node),
            42..44 if TABLETS.contains(&node) => {
                // Its late writes are not known to be safe, or are at last.
                let is_unsafe = self.random.random_bool(0.5);
                let held = self.fleet.store(node).snapshot().holdings().clone();
                let kept = ['b', 'c'].map(scope).into_iter();
                let kept = BTreeSet::from_iter(kept.filter(|it| is_unsafe && held.contains(*it)));
                *self.fleet.nodes[&node].membership.to_keep.lock() = kept;
            }
            44..58 => self.publish(node),
            _ => self.work_link(),
        }
        self.check_answers();
        for node in 0..NODES.len() {
            let snapshot = self.fleet.store(node).snapshot();
            if !snapshot.holdings().contains(scope('e')) {
                let half = self
                    .ledger
                    .find_shown_without(&snapshot, &['b', 'c'].map(scope));
                assert_eq!(
                    half, None,
                    "on node {node}, which has yet to gain the periods"
                );
            }
        }
    }
}

#[test]
fn periods_come_and_go_with_nothing_lost_or_torn() {
    run_these(seeds(), Simulation::ageing, Simulation::run_ageing);
}
