//! Runs that do little but strand strict copies, delete and collect their rows elsewhere, and
//! settle the copies on nodes that have missed that. The mixed runs come to this once in 100,000.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::{NODES, Simulation};
use crate::link::Step;
use crate::strictness::Strictness;

const EVENTS: usize = 60;

impl Simulation {
    pub(super) fn settling(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::collecting(seed, is_traced);
        simulation.troubles.strict = true;
        simulation.troubles.losses = false;
        simulation.strictness = Strictness::new(&mut simulation.random);
        simulation
    }

    pub(super) fn run_late_settling(&mut self) {
        self.trace(|| format!("{:?} {}", self.troubles, self.strictness.describe()));
        for _ in 0..EVENTS {
            self.fleet.pass(Duration::from_millis(20));
            let node = self.random.random_range(0..NODES.len());
            let (writer, keeper) = *self.strictness.pairs().choose(&mut self.random).unwrap();
            match self.random.random_range(0..100) {
                0..8 => self.strand_copies(writer),
                8..25 => self.delete_rows_in_doubt(node),
                25..30 => _ = self.commit(node),
                30..45 => self.collect_at_once(node),
                45..53 => self.settle_a_copy(keeper),
                53..65 => self.settle_behind_a_collection(writer, keeper, node),
                _ => {
                    let count = self.random.random_range(1..4);
                    let peers = (0..NODES.len()).choose_multiple(&mut self.random, count);
                    self.meet(node, &peers);
                }
            }
            self.poll_clients(0.3);
            self.strictness.check(&self.fleet, &self.ledger);
        }
        self.finish();
    }

    /// All the steps in their worst order, with chance choosing the nodes and the details.
    fn settle_behind_a_collection(&mut self, writer: usize, keeper: usize, deleter: usize) {
        let bystander = self.random.random_range(0..NODES.len());
        self.strand_copies(writer);
        self.poll_clients(0.8);
        self.meet(deleter, &[writer]);
        self.delete_rows_in_doubt(deleter);
        self.collect_at_once(deleter);
        for _ in 0..3 {
            self.settle_a_copy(keeper);
        }
        self.meet(bystander, &[keeper]);
        self.meet(keeper, &[writer, deleter]);
        self.meet(bystander, &[keeper]);
    }

    /// The writer's peers store a few transactions, and lose contact before it decides them.
    fn strand_copies(&mut self, writer: usize) {
        for (node, peer) in self.strictness.pairs() {
            if node == writer {
                self.connect_to(writer, peer);
            }
        }
        self.settle();
        for _ in 0..self.random.random_range(1..4) {
            self.commit(writer);
        }
        self.poll_clients(1.0);
        self.settle();
        self.fleet.links.clear();
    }

    fn delete_rows_in_doubt(&mut self, node: usize) {
        if self.strictness.is_strict(node) {
            return;
        }
        let mut inserters = BTreeSet::new();
        for keeper in self.fleet.nodes.values() {
            for copy in keeper.clerk.prepared_transactions().unwrap() {
                if self.random.random_bool(0.5) {
                    inserters.insert(copy.id);
                }
            }
        }
        let store = self.fleet.store(node);
        let holdings = store.snapshot().holdings().clone();
        let (proposal, transaction) = self.ledger.propose_deletes(store, &holdings, &inserters);
        self.trace(|| format!("transaction {} deletes on {node}", transaction.0));
        self.ledger.record(proposal.version, transaction);
        store.decide(proposal).unwrap();
        self.check_whole(node);
    }

    pub(super) fn collect_at_once(&mut self, node: usize) {
        let store = self.fleet.store(node);
        let before = store.snapshot();
        let count = store.collect(&before.cutoffs().unwrap()).unwrap().collected;
        self.ledger.note_collection(&before, &store.snapshot());
        self.trace(|| format!("node {node} collected {count}"));
        self.undertaker.as_mut().unwrap().note_haste();
        self.check_whole(node);
    }

    /// Syncs `node` for a while with all of `peers` at once, so that their batches may be published
    /// together. Strict mode's messages get no turn, so copies stay.
    pub(super) fn meet(&mut self, node: usize, peers: &[usize]) {
        for &peer in peers {
            if peer != node {
                self.connect_to(node, peer);
            }
        }
        for _ in 0..self.random.random_range(4..30) {
            for link in self.fleet.links.values_mut() {
                link.exhaust(&Step::SYNC, self.fleet.now).unwrap();
            }
            if self.random.random_bool(0.3) {
                for node in 0..NODES.len() {
                    self.publish(node);
                }
            }
        }
        self.fleet.links.clear();
    }
}
