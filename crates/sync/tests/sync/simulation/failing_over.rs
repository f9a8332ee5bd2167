//! Crews that return to two depots, of which one falls silent half way. The runs have steps, and may have any other trouble.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use siding_members::Level;

use super::{NODES, Simulation, run_these, seeds};
use crate::link::Step;

const SEEDS_IN_CI: usize = 14;

static BROKEN_OFF: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    /// With no `level`, it runs the simulation's usual one.
    fn failing_over(seed: u64, is_traced: bool, level: Option<Level>) -> Self {
        let mut simulation = Self::stepping(seed, is_traced);
        simulation.troubles.failovers = true;
        if let Some(level) = level {
            simulation.fleet.run_level(level);
        }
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
        for end in &mut self.fleet.link(links[0]).ends {
            end.diverted = Some(Vec::new());
        }
        if self.random.random_bool(0.3) {
            links.push(self.connect_to(tablets[0], tablets[1]));
        }
        let to_depots = [0, 1]
            .map(|depot| Vec::from_iter(tablets.iter().map(|it| self.connect_to(*it, depot))));
        links.extend(to_depots.iter().flatten());
        // A tablet uploads to one depot at first, so the other may have its writes and not know that it has them too.
        let waiting = to_depots[self.random.random_range(0..2)].clone();
        let mut has_turn = self.random.random_bool(0.5);
        let rate = *[0, 20, 1 << 20, 1 << 20].choose(&mut self.random).unwrap();
        let round_trip = Duration::from_millis(*[0, 200].choose(&mut self.random).unwrap());
        // Relays go early only while their merge waits.
        let (is_rush, mut merging) = (self.random.random_bool(0.5), Vec::new());
        let (dying, mut has_died) = (&to_depots[self.random.random_range(0..2)], false);
        for _ in 0..self.random.random_range(20..60) * if is_rush { 2 } else { 1 } {
            self.fleet.pass(Duration::from_millis(20));
            let link = *links.choose(&mut self.random).unwrap();
            for depot in [0, 1].into_iter().filter(|_| is_rush) {
                let task = self.fleet.nodes[&depot]
                    .replica
                    .next_apply_task(self.fleet.now);
                merging.extend(task.map(|task| (depot, task)));
            }
            has_turn |= has_died;
            // With a rate, early relays go in convoys.
            let depot = &self.fleet.link(link).ends[1].session;
            depot.set_rate(rate, false);
            depot.set_round_trip(round_trip);
            self.fleet.link(link).ends[0].awaits_turn = !has_turn && waiting.contains(&link);
            self.work(link, &Step::SYNC);
            self.fleet.link(link).ends[0].awaits_turn = false;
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
        for (depot, task) in merging {
            let node = self.fleet.nodes.get_mut(&depot).unwrap();
            node.publications.push(task);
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
    let levels: [fn(u64, bool) -> Simulation; 2] = [
        |seed, is_traced| Simulation::failing_over(seed, is_traced, None),
        |seed, is_traced| Simulation::failing_over(seed, is_traced, Some(Level::THIRD)),
    ];
    for simulation in levels {
        run_these(seeds.clone(), simulation, Simulation::run);
        let count = BROKEN_OFF.swap(0, Ordering::Relaxed);
        println!("{count} downloads were broken off");
        assert!(count > runs / 2 || runs < SEEDS_IN_CI);
    }
}
