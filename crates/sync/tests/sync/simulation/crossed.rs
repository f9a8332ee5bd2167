//! Mixed runs that always have moves and restores, and in which unscoped rows are also given scopes, and nodes salvage their databases.

use rand::Rng;

use super::scattered::HUB;
use super::{NODES, Simulation, run_seeds};

impl Simulation {
    fn crossed(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::mixed(seed, is_traced);
        let troubles = &mut simulation.troubles;
        (troubles.moves, troubles.restores, troubles.crossed) = (true, true, true);
        troubles.scattered = !troubles.lost_forwarding && seed.is_multiple_of(3);
        if seed.is_multiple_of(2) {
            simulation.fleet.make_regional_depot(HUB);
        }
        simulation
    }

    pub(super) fn cross_troubles(&mut self) {
        let node = self.random.random_range(1..NODES.len());
        match self.random.random_range(0..500) {
            0..2 => self.scope_late(),
            2..5 => self.salvage(node),
            _ => {}
        }
    }

    /// The first depot deletes unscoped rows and inserts them anew. It holds no roll call, so any node may still write the old ones.
    fn scope_late(&mut self) {
        let store = self.fleet.store(0);
        let Some((proposal, transaction)) = self.ledger.propose_scoping(store, &mut self.random)
        else {
            return;
        };
        self.trace(|| format!("scoping: {transaction:?}"));
        self.ledger.record(proposal.version, transaction);
        store.decide(proposal).unwrap();
        self.check_whole(0);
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
        let replica = &self.fleet.nodes[&node].replica;
        replica.salvage(&rights.write).unwrap();
        self.may_be_in_doubt.insert(node);
        self.check_whole(node);
    }
}

#[test]
fn moves_late_scoping_restores_and_salvage_hold_when_crossed() {
    run_seeds(Simulation::crossed);
}
