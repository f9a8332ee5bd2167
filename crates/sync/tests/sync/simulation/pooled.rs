//! Crews that pool their links, and lose mates half way. The runs have steps, and may have urgent work, moves and any other trouble.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use siding_sync::pool::Relation;

use super::{NODES, Simulation, run_seeds, seeds};
use crate::link::Step;

/// A mate says less than this unless it carries pieces.
const OFFER_BYTES_MAX: usize = 64;

static CARRYING_MATES: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    pub(super) fn pooled(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::stepping(seed, is_traced);
        simulation.fleet.pools_links = true;
        match seed % 3 {
            0 => simulation.with_urgency(Self::run),
            _ => simulation,
        }
    }

    /// Now and then has three tablets call each other and a depot. Any of them may die, leave or fall silent meanwhile.
    pub(super) fn bring_a_crew(&mut self) {
        if !self.random.random_ratio(1, 60) {
            return;
        }
        let mut nodes = (2..NODES.len()).choose_multiple(&mut self.random, 3);
        nodes.push(self.random.random_range(0..2));
        for (index, &node) in nodes.iter().enumerate() {
            for &caller in &nodes[..index] {
                self.connect_to(caller, node);
            }
        }
        for _ in 0..self.random.random_range(20..80) {
            let Some((link, _)) = self.any_link() else {
                break;
            };
            self.work(link, &Step::SYNC);
            self.fleet.pass(Duration::from_millis(50));
            let mate = *nodes[..3].choose(&mut self.random).unwrap();
            match self.random.random_range(0..120) {
                0 => _ = self.fleet.links.remove(&link),
                1 => self.fleet.link(link).is_silent = true,
                2 => {
                    self.strictness.crash(&mut self.fleet, mate);
                    self.fleet.restart(mate);
                }
                3..9 => _ = self.commit(mate),
                _ => {}
            }
        }
        let ends = self.fleet.links.values().flat_map(|link| &link.ends);
        for end in ends.filter_map(|end| end.pooled.as_ref()) {
            if end.condition.relation == Relation::Mate && end.pool_bytes > OFFER_BYTES_MAX {
                CARRYING_MATES.fetch_add(1, Ordering::Relaxed);
            }
        }
    }
}

#[test]
fn crews_that_pool_their_links_tear_nothing_and_end() {
    run_seeds(Simulation::pooled);
    let (count, runs) = (CARRYING_MATES.load(Ordering::Relaxed), seeds().len());
    println!("{count} mates carried pieces");
    assert!(count > runs || runs < 28);
}
