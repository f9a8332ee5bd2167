//! Long backlogs, which cross in short windows while their cuts expire.
//!
//! Every kind of run has steps, since most seeds make a cut at nearly every change. These have many more.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::Rng;

use super::{NODES, Simulation, run_seeds_with, seeds};
use crate::link::Step;

impl Simulation {
    /// Any mixture, collection, large values or broken frames, with backlogs.
    pub(super) fn stepping(seed: u64, is_traced: bool) -> Self {
        let kinds = [
            Self::mixed,
            Self::collecting,
            Self::photographing,
            Self::patchy,
        ];
        let mut simulation = kinds[(seed / 7 % 4) as usize](seed, is_traced);
        simulation.troubles.backlogs = true;
        simulation
    }

    pub(super) fn trouble_with_backlogs(&mut self) {
        let node = self.random.random_range(0..NODES.len());
        match self.random.random_range(0..300) {
            0..6 => {
                for _ in 0..self.random.random_range(4..12) {
                    self.commit(node);
                }
            }
            6..18 => self.open_window(node),
            // Only the cuts are to age, so the days are taken back.
            18 => {
                let store = self.fleet.store(node);
                let skew = (store.options().clock)().wrapping_sub(self.fleet.real_time()) as i64;
                let age = Duration::from_secs(self.random.random_range(0..120));
                let days = (Duration::from_secs(14 * 24 * 3600) - age).as_micros() as i64;
                self.fleet.set_skew(node, skew + days);
                store.trim_cuts().unwrap();
                self.fleet.set_skew(node, skew);
                self.trace(|| format!("node {node} trimmed the cuts of over {age:?}"));
            }
            _ => {}
        }
    }

    /// Has `node` call a depot for a few flights, each of whose merges is checked.
    fn open_window(&mut self, node: usize) {
        let depot = if node < 2 {
            1 - node
        } else {
            self.random.random_range(0..2)
        };
        let link = self.connect_to(node, depot);
        // Steps to a distant peer can be many chunks long.
        let round_trip = Duration::from_millis(self.random.random_range(0..100));
        for _ in 0..self.random.random_range(3..12) {
            self.fleet.pass(round_trip);
            let now = self.fleet.now;
            for end in &self.fleet.links[&link].ends {
                end.session.set_round_trip(round_trip);
            }
            self.fleet.link(link).exhaust(&Step::SYNC, now).unwrap();
            self.publish(node);
            self.publish(depot);
        }
        self.count_steps();
        if self.random.random_bool(0.7) {
            self.fleet.links.remove(&link);
        }
    }

    pub(super) fn count_steps(&mut self) {
        if self.troubles.backlogs {
            for (number, link) in &self.fleet.links {
                let steps = link
                    .ends
                    .iter()
                    .map(|end| end.session.status().steps_received);
                self.steps.insert(*number, steps.sum());
            }
        }
    }
}

#[test]
fn backlogs_in_steps_tear_nothing_and_end() {
    static STEPS: AtomicU64 = AtomicU64::new(0);
    run_seeds_with(Simulation::stepping, |simulation| {
        simulation.run();
        STEPS.fetch_add(simulation.steps.values().sum(), Ordering::Relaxed);
    });
    let (steps, runs) = (STEPS.load(Ordering::Relaxed), seeds().len() as u64);
    println!("{steps} steps were sent");
    assert!(steps > 10 * runs || runs < 28);
}
