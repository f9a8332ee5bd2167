//! Runs that always have moves, restores and salvages. Half of them also give a table scopes, and the others mix in all else.

use rand::Rng;

use super::scattered::HUB;
use super::{NODES, Simulation, run_seeds_with};

impl Simulation {
    fn crossed(seed: u64, is_traced: bool) -> Self {
        let mut simulation = match seed % 4 {
            0 | 1 => Self::closing(seed, is_traced),
            _ => Self::mixed(seed, is_traced),
        };
        let troubles = &mut simulation.troubles;
        (troubles.moves, troubles.restores, troubles.salvages) = (true, true, true);
        troubles.late_scoping = seed % 4 < 2;
        troubles.scattered = seed % 12 >= 10 && !troubles.lost_forwarding;
        if seed.is_multiple_of(2) {
            simulation.fleet.make_regional_depot(HUB);
        }
        simulation
    }

    fn run_crossed(&mut self) {
        if self.troubles.late_scoping {
            self.run_closing();
        } else {
            self.run();
        }
    }

    pub(super) fn trouble_databases(&mut self) {
        let node = self.random.random_range(1..NODES.len());
        if self.random.random_ratio(3, 400) {
            self.salvage(node);
        }
    }

    /// The node sets its database aside, takes a copy from the first depot, and salvages the rest. All of that can be read.
    fn salvage(&mut self, node: usize) {
        self.fleet.inform(0);
        self.fleet.inform(node);
        let (snapshot, id) = (self.fleet.store(node).snapshot(), self.fleet.id(node));
        let rights = self.fleet.roll[&id].clone();
        // A real node would turn logins away until it had handed its lost scopes over.
        if *snapshot.holdings() != rights.read || !snapshot.hidden_scopes().is_empty() {
            return;
        }
        drop(snapshot);
        self.trace(|| format!("node {node} salvages"));
        self.strictness.crash(&mut self.fleet, node);
        self.fleet.restart(node);
        self.fleet.store(node).condemn().unwrap();
        self.fleet.restart(node);
        let others = std::mem::take(&mut self.fleet.links);
        self.fleet.sync(node, 0);
        self.fleet.links = others;
        // The depot may have applied other batches meanwhile, and the copy has those.
        self.check_whole(0);
        let replica = &self.fleet.nodes[&node].replica;
        replica.salvage(&rights.write, self.fleet.now).unwrap();
        self.may_be_in_doubt.insert(node);
        self.check_whole(node);
    }
}

#[test]
fn moves_late_scoping_restores_and_salvage_hold_when_crossed() {
    run_seeds_with(Simulation::crossed, Simulation::run_crossed);
}

/// SYNC-922.
#[test]
fn a_tablet_that_was_given_everything_passes_no_lanes_to_a_depot_that_has_not_heard() {
    for seed in [782045, 846036] {
        Simulation::crossed(seed, false).run_crossed();
    }
}

/// SYNC-923.
#[test]
fn lanes_may_pass_a_held_batch_while_a_tablet_salvages() {
    Simulation::crossed(846006, false).run_crossed();
}

/// SYNC-975.
#[test]
fn lanes_may_pass_a_cell_that_only_a_tablet_misses() {
    for seed in [5240010, 5310182] {
        Simulation::crossed(seed, false).run_crossed();
    }
}

/// STRICT-110.
#[test]
fn a_strict_copy_outlasts_another_nodes_mark_with_its_version() {
    Simulation::crossed(920022, false).run_crossed();
}

/// SYNC-951.
#[test]
fn the_doubt_of_a_settled_copy_goes_with_its_row() {
    Simulation::crossed(3610123, false).run_crossed();
}

/// STORE-141.
#[test]
fn a_salvage_finds_no_gap_in_a_sound_table() {
    Simulation::crossed(5070127, false).run_crossed();
}

/// SYNC-980.
#[test]
fn a_salvage_takes_no_position_in_a_scope_that_the_node_lacks() {
    Simulation::crossed(9100670, false).run_crossed();
}
