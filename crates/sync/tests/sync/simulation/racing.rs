//! Runs in which a few rows are moved again and again, by several nodes at once, and a depot is lost
//! while others have only some halves of its moves.

use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{NODES, RELAY, Simulation, run_seeds_with};

const EVENTS: usize = 120;
/// Mostly the depot that will be lost, and the other nodes that have several scopes.
const MOVERS: [usize; 9] = [RELAY, RELAY, RELAY, RELAY, 0, 0, 5, 6, 2];

impl Simulation {
    pub(super) fn racing(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed.is_multiple_of(3) {
            Self::collecting(seed, is_traced)
        } else {
            Self::new(seed, is_traced)
        };
        let troubles = &mut simulation.troubles;
        (troubles.moves, troubles.restores, troubles.losses) = (true, true, true);
        troubles.lost_rows = false;
        simulation
    }

    pub(super) fn run_racing(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        self.work_together(6);
        self.back_up_or_restore(RELAY);
        for _ in 0..EVENTS {
            let pause = *[20, 20, 2500].choose(&mut self.random).unwrap();
            self.fleet.pass(Duration::from_millis(pause));
            let node = self.random.random_range(0..NODES.len());
            let mover = *MOVERS.choose(&mut self.random).unwrap();
            match self.random.random_range(0..100) {
                0..30 => self.move_rows(mover),
                30..40 => _ = self.commit(node),
                40..43 => self.back_up_or_restore(RELAY),
                43..45 => self.fleet.back_up(RELAY),
                45..50 => self.disturb_node(node),
                50..55 => self.fleet.inform(node),
                55..70 => self.meet(node, &[mover]),
                _ => {
                    let count = self.random.random_range(1..3);
                    let peers = (0..NODES.len()).choose_multiple(&mut self.random, count);
                    self.meet(node, &peers);
                }
            }
            self.undertake();
        }
        self.finish();
    }

    pub(super) fn move_rows(&mut self, node: usize) {
        let rights = self.fleet.nodes[&node].membership.roll.lock()[&self.fleet.id(node)].clone();
        let store = self.fleet.store(node);
        let moves = self
            .ledger
            .propose_moves(store, &rights.read, &mut self.random);
        let Some((proposal, transaction)) = moves else {
            return;
        };
        self.trace(|| format!("moves on {node}: {transaction:?}"));
        self.ledger.record(proposal.version, transaction);
        store.decide(proposal).unwrap();
        self.check_whole(node);
    }
}

#[test]
fn racing_moves_tear_nothing_when_their_depot_is_lost() {
    run_seeds_with(Simulation::racing, Simulation::run_racing);
}

#[test]
fn a_tablet_gains_scopes_although_half_of_a_move_was_lost_with_its_depot() {
    for seed in [9700497, 31008552] {
        Simulation::racing(seed, false).run_racing();
    }
}
