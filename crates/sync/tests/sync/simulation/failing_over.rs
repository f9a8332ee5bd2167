//! Crews that return to two depots, of which one falls silent half way. The runs have steps, and may have any other trouble.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{NODES, Simulation, run_these, seeds};
use crate::link::Step;

const SEEDS_IN_CI: usize = 14;

static BROKEN_OFF: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    fn failing_over(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::stepping(seed, is_traced);
        simulation.troubles.failovers = true;
        for node in simulation.fleet.nodes.values() {
            node.replica.set_alone(false);
        }
        simulation
    }

    /// Now and then two tablets work, perhaps meet, and call both depots.
    pub(super) fn trouble_with_failovers(&mut self) {
        if !self.random.random_ratio(1, 100) {
            return;
        }
        let tablets = [2, 3, 5].into_iter().choose_multiple(&mut self.random, 2);
        assert!(tablets.iter().all(|it| NODES[*it].contains('a')));
        for &tablet in &tablets {
            for _ in 0..self.random.random_range(2..8) {
                self.commit(tablet);
            }
        }
        let mut links = vec![self.connect_to(1, 0)];
        if self.random.random_bool(0.3) {
            links.push(self.connect_to(tablets[0], tablets[1]));
        }
        let to_depots = [0, 1]
            .map(|depot| Vec::from_iter(tablets.iter().map(|it| self.connect_to(*it, depot))));
        links.extend(to_depots.iter().flatten());
        let (dying, mut has_died) = (&to_depots[self.random.random_range(0..2)], false);
        for _ in 0..self.random.random_range(20..60) {
            self.fleet.pass(Duration::from_millis(20));
            let link = *links.choose(&mut self.random).unwrap();
            self.work(link, &Step::SYNC);
            let is_under_way = |link: &usize| {
                let receiving = self.fleet.status(*link, 0).receiving;
                receiving.is_some_and(|it| 0 < it.done && it.done < it.total)
            };
            if !has_died && dying.iter().any(is_under_way) && self.random.random_bool(0.5) {
                has_died = true;
                BROKEN_OFF.fetch_add(1, Ordering::Relaxed);
                self.set_silent(dying, true);
            }
        }
        if has_died && self.random.random_bool(0.5) {
            self.set_silent(dying, false);
        } else if has_died {
            self.fleet.links.retain(|link, _| !dying.contains(link));
        }
    }

    /// Tells the tablets of these `links` what `net` would.
    fn set_silent(&mut self, links: &[usize], is_silent: bool) {
        self.trace(|| format!("links {links:?} are silent: {is_silent}"));
        for link in links {
            let (now, link) = (self.fleet.now, self.fleet.link(*link));
            link.is_silent = is_silent || link.has_hung_up;
            link.ends[0].session.set_silent(is_silent, now);
            if is_silent {
                link.ends[0].session.note_lone_silence();
            }
        }
    }
}

#[test]
fn a_depot_that_goes_on_from_another_tears_nothing_and_all_ends() {
    let mut seeds = seeds();
    if std::env::var_os("SIDING_SEEDS").is_none() {
        seeds.truncate(SEEDS_IN_CI);
    }
    let runs = seeds.len();
    run_these(seeds, Simulation::failing_over, Simulation::run);
    let count = BROKEN_OFF.load(Ordering::Relaxed);
    println!("{count} downloads were broken off");
    assert!(count > runs / 2 || runs < SEEDS_IN_CI);
}
