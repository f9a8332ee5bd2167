//! Runs in which some tablets reach the depots only through a regional one, while it and they lose
//! scopes, hide them, and are given them back. No disk is lost, so nothing may need a release.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use super::scattered::HUB;
use super::{EVENTS, NODES, Simulation, run_seeds_with};
use crate::ledger::query;

const CREW: [usize; 3] = [2, 3, 4];

impl Simulation {
    pub(super) fn hiding(seed: u64, is_traced: bool) -> Self {
        Self::new(seed, is_traced).without_losses()
    }

    /// Rows are deleted and collected while their scope is hidden, or else photographs are taken.
    fn hiding_more(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed % 4 < 2 {
            Self::photographing(seed, is_traced)
        } else {
            Self::collecting(seed, is_traced)
        };
        // Nobody waits for a node that has lost the scope.
        if let Some(undertaker) = &mut simulation.undertaker {
            undertaker.note_haste();
        }
        simulation.without_losses()
    }

    fn without_losses(mut self) -> Self {
        let troubles = &mut self.troubles;
        (troubles.restores, troubles.losses, troubles.lost_rows) = (false, false, false);
        // They are made here instead, within the regional depot's scopes.
        troubles.scope_changes = false;
        self
    }

    pub(super) fn run_hiding(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        for _ in 0..EVENTS {
            self.name_regional_depot();
            let pause = *[1, 20, 20, 2500].choose(&mut self.random).unwrap();
            self.fleet.pass(Duration::from_millis(pause));
            let node = self.random.random_range(0..NODES.len());
            match self.random.random_range(0..100) {
                0..16 => _ = self.commit(node),
                16..19 if self.troubles.moves => self.move_rows(node),
                19..31 => self.call_home(node),
                31..35 => self.disturb_link(),
                35..37 => self.disturb_node(node),
                37..42 if node == HUB || CREW.contains(&node) => {
                    let names = *["a", "b", "ab"].choose(&mut self.random).unwrap();
                    self.rescope(node, names);
                }
                42..50 => self.fleet.inform(node),
                50..62 => self.publish(node),
                62..65 => self.settle(),
                _ => self.work_link(),
            }
            self.check_answers();
            self.undertake();
            self.photograph();
        }
        self.assert_crew_catches_up();
        self.finish();
    }

    /// A node forgets this when it restarts.
    fn name_regional_depot(&self) {
        for node in CREW {
            let depot = Arc::downgrade(&self.fleet.nodes[&0].store);
            *self.fleet.nodes[&node].membership.regional_depot.lock() =
                Some((self.fleet.id(HUB), depot));
        }
    }

    fn call_home(&mut self, node: usize) {
        let homes: &[usize] = if CREW.contains(&node) {
            &[HUB, HUB, HUB, HUB, 2, 3, 4]
        } else {
            &[0, 1]
        };
        let home = *homes.choose(&mut self.random).unwrap();
        if home != node {
            self.connect_to(node, home);
        }
    }

    fn rescope(&mut self, node: usize, names: &str) {
        self.trace(|| format!("node {node} is given {names}"));
        self.fleet.set_scopes(node, names);
        self.questions.clear();
    }

    /// Once the regional depot has all its scopes again, the tablets need no other.
    fn assert_crew_catches_up(&mut self) {
        self.rescope(HUB, NODES[HUB]);
        self.name_regional_depot();
        self.fleet.links.clear();
        (0..NODES.len()).for_each(|node| self.fleet.inform(node));
        for node in 1..NODES.len() {
            self.connect_to(node, if CREW.contains(&node) { HUB } else { 0 });
        }
        for _ in 0..12 {
            self.settle();
            self.fleet.pass(Duration::from_secs(5));
        }
        self.trace_waits();
        let depot = self.fleet.store(0).snapshot();
        self.ledger.assert_complete(&depot);
        for node in CREW {
            let scopes = &self.fleet.roll[&self.fleet.id(node)].read;
            let snapshot = self.fleet.store(node).snapshot();
            assert_eq!(snapshot.shown_scopes(), *scopes, "on node {node}");
            assert_eq!(
                query(&snapshot, scopes),
                query(&depot, scopes),
                "on node {node}"
            );
        }
    }
}

#[test]
fn hidden_scopes_come_back_whole_behind_a_regional_depot() {
    run_seeds_with(Simulation::hiding, Simulation::run_hiding);
}

#[test]
fn hidden_scopes_come_back_with_their_photographs_and_without_collected_rows() {
    run_seeds_with(Simulation::hiding_more, Simulation::run_hiding);
}

#[test]
fn a_tablet_hands_nothing_over_that_its_regional_depot_only_passes_on() {
    for seed in [31000464, 31000477] {
        Simulation::hiding(seed, false).run_hiding();
    }
}

#[test]
fn a_regional_depot_that_hides_a_scope_passes_no_torn_move_on() {
    Simulation::hiding(31001501, false).run_hiding();
}

#[test]
fn batches_behind_one_of_a_withdrawn_scope_do_not_keep_their_large_values() {
    Simulation::hiding_more(42003113, false).run_hiding();
}
