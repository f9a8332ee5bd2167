//! Runs in which nodes mostly work apart and so lose each other's values. Some are dismissed, and a depot drops marks long
//! before everybody has them.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{EVENTS, NODES, Simulation, run_seeds_with, seeds};
use crate::ledger::visible_rows;

static LOST_VALUES: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    pub(super) fn losing(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed.is_multiple_of(2) {
            Self::collecting(seed, is_traced)
        } else {
            Self::new(seed, is_traced)
        };
        (simulation.troubles.losses, simulation.troubles.lost_rows) = (false, false);
        simulation.ledger.edits.has_dropped_marks = seed.is_multiple_of(3);
        simulation
    }

    pub(super) fn run_losing(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        for _ in 0..EVENTS / 2 {
            self.fleet.pass(Duration::from_millis(20));
            let node = self.random.random_range(0..NODES.len());
            match self.random.random_range(0..100) {
                0..55 => _ = self.commit(node),
                55..60 => self.dismiss_update(node),
                60..63 if self.ledger.edits.has_dropped_marks => self.drop_marks(),
                63..68 => self.disturb_node(node),
                68..72 => self.fleet.inform(node),
                _ => {
                    let count = self.random.random_range(1..3);
                    let peers = (0..NODES.len()).choose_multiple(&mut self.random, count);
                    self.meet(node, &peers);
                }
            }
            self.undertake();
        }
        self.finish();
        let depot = self.fleet.store(0).snapshot();
        LOST_VALUES.fetch_add(
            self.ledger.assert_lost_values_are_listed(&depot),
            Ordering::Relaxed,
        );
    }

    fn dismiss_update(&mut self, node: usize) {
        let rights = self.fleet.nodes[&node].membership.roll.lock()[&self.fleet.id(node)].clone();
        self.ledger
            .dismiss_update(self.fleet.store(node), &rights.read, &mut self.random);
    }

    fn drop_marks(&mut self) {
        let store = self.fleet.store(0);
        let until = (store.options().clock)() - self.random.random_range(0..1_000_000);
        self.trace(|| format!("dropping marks until {until}"));
        let snapshot = store.snapshot();
        let mut draft = store.draft(&snapshot);
        for (key, row) in visible_rows(&snapshot).iter().take(12) {
            draft.drop_marks(*key, row, until).unwrap();
        }
        store.commit(draft).unwrap();
    }
}

#[test]
fn every_lost_value_is_listed_and_no_other() {
    run_seeds_with(Simulation::losing, Simulation::run_losing);
    let count = LOST_VALUES.load(Ordering::Relaxed);
    println!("{count} values were lost in the end");
    assert!(count > 0 || seeds().len() == 1);
}
