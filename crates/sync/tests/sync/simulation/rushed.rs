//! Other kinds of run, on nodes that are in a rush until their first restart and have little room for cuts.

use super::{NODES, Simulation, run_seeds_with};

impl Simulation {
    fn rushed(mut self, seed: u64) -> Self {
        self.fleet.tuning.cut_bytes = Some([0, 300, 2000][(seed / 2 % 3) as usize]);
        for node in 0..NODES.len() {
            self.fleet.restart(node);
            self.fleet.nodes[&node].replica.set_rush(true);
        }
        self
    }
}

#[test]
fn backlogs_tear_nothing_and_end() {
    let make = |seed, is_traced| Simulation::stepping(seed, is_traced).rushed(seed);
    run_seeds_with(make, Simulation::run);
}

#[test]
fn lanes_that_pass_a_half_count_each_addition_once_and_mix_no_group() {
    let make = |seed, is_traced| {
        let mut simulation = Simulation::halved(seed, is_traced).rushed(seed);
        simulation.ledger.policies = Some(Default::default());
        simulation
    };
    run_seeds_with(make, |simulation| {
        simulation.run_halved();
        for node in 0..NODES.len() {
            let snapshot = simulation.fleet.store(node).snapshot();
            simulation.ledger.assert_each_addition_counts(&snapshot);
        }
    });
}
