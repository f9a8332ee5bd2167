//! The other kinds of run, with sums and with columns that merge together.

use std::sync::atomic::{AtomicUsize, Ordering};

use super::{NODES, Simulation, run_seeds_with, seeds};

static COUNTED: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    fn with_policies(seed: u64, is_traced: bool) -> Self {
        let mut simulation = match seed % 11 {
            0 => Self::skewed(seed, is_traced),
            _ => Self::urgent(seed, is_traced),
        };
        if seed % 11 < 5 {
            simulation.ledger.urgent_share = 0.0;
        }
        simulation.ledger.policies = Some(Default::default());
        simulation
    }

    fn run_with_policies(&mut self) {
        match self.urgency {
            Some(_) => self.run_urgent(),
            None => self.run(),
        }
        for node in (0..NODES.len()).filter(|_| !self.troubles.losses) {
            let snapshot = self.fleet.store(node).snapshot();
            let count = self.ledger.assert_each_addition_counts(&snapshot);
            COUNTED.fetch_add(count, Ordering::Relaxed);
        }
    }
}

#[test]
fn each_addition_counts_once_and_no_group_is_mixed_in_any_kind_of_run() {
    run_seeds_with(Simulation::with_policies, Simulation::run_with_policies);
    let count = COUNTED.load(Ordering::Relaxed);
    println!("{count} additions were counted in the end");
    assert!(count > 0 || seeds().len() == 1);
}
