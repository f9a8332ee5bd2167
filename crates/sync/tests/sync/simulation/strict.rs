//! The events of a run that has strict nodes. `strictness.rs` has the clients and the checks.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::Simulation;
use crate::link::Step;

impl Simulation {
    /// Has the links of a strict node and one of its peers do what chance alone would seldom get through in time.
    pub(super) fn be_strict(&mut self) {
        let (node, peer) = *self.strictness.pairs().choose(&mut self.random).unwrap();
        let links = self
            .fleet
            .links
            .iter()
            .filter(|(_, link)| link.has(node) && link.has(peer));
        match (
            self.random.random_range(0..100),
            links.map(|(number, _)| *number).choose(&mut self.random),
        ) {
            (0..3, _) => _ = self.commit(node),
            (3..6, _) if self.has_clients(peer) => self.settle_a_copy(peer),
            (6..7, _) | (7..20, None) => _ = self.connect_to(node, peer),
            (7..25, Some(link)) => self.work(link, &Step::SYNC),
            (25..60, Some(link)) => self.work(link, &Step::STRICT),
            (60..75, Some(link)) => self.hurry(link),
            _ => {}
        }
        self.poll_clients(0.7);
        self.strictness.check(&self.fleet, &self.ledger);
    }

    pub(super) fn settle_a_copy(&mut self, node: usize) {
        self.trace(|| format!("settling on {node}"));
        let before = self.fleet.store(node).snapshot();
        self.strictness
            .settle(&self.fleet, node, &self.ledger, &mut self.random);
        self.excuse_fetched_rows(node, &before);
        self.check_whole(node);
    }

    /// A few flights with nothing in their way.
    fn hurry(&mut self, link: usize) {
        for _ in 0..self.random.random_range(1..8) {
            let now = self.fleet.now;
            [&Step::SENDING[..], &Step::DELIVERING]
                .iter()
                .for_each(|steps| _ = self.fleet.link(link).exhaust(steps, now).unwrap());
            self.fleet.links[&link]
                .ends
                .each_ref()
                .map(|end| end.node)
                .into_iter()
                .for_each(|node| self.publish(node));
            self.poll_clients(0.7);
        }
    }

    pub(super) fn poll_clients(&mut self, chance: f64) {
        for index in (0..self.strictness.waiting()).rev() {
            if self.random.random_bool(chance) {
                let (before, outcomes) = (self.ledger.committed(), self.strictness.outcomes);
                let node = self.strictness.poll(index, &self.fleet, &mut self.ledger);
                if self.ledger.committed() > before {
                    self.trace(|| {
                        format!("strict client {index} is committed on {node}, after {outcomes:?}")
                    });
                    self.check_whole(node);
                }
            }
        }
    }

    /// With no time passing, each strict node's next commit is acknowledged, and then no copy is left.
    pub(super) fn assert_strict_mode_works(&mut self) {
        for node in BTreeSet::from_iter(self.strictness.pairs().into_iter().map(|(node, _)| node)) {
            let (acknowledged, should_succeed) =
                (self.strictness.outcomes.acknowledged, self.commit(node));
            for _ in 0..3 {
                self.poll_clients(1.0);
                self.settle();
            }
            assert_eq!(
                self.strictness.outcomes.acknowledged - acknowledged,
                u64::from(should_succeed),
                "on node {node}"
            );
            self.fleet.pass(Duration::from_secs(60));
            self.poll_clients(1.0);
            self.settle();
        }
        self.trace_waits();
        self.strictness.assert_nothing_is_in_doubt(&self.fleet);
    }
}
