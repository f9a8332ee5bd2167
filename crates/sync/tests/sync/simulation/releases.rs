//! Fleets of two releases, whose nodes are upgraded in any order. A depot may enable a feature before all are. Any other trouble may
//! come too, so that relays, held batches, parcels, pools, photographs and resumed frames all cross releases.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use siding_members::Level;

use super::{NODES, Simulation, run_these, seeds};

static DELIVERIES_OF_TOO_OLD: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    fn releasing(seed: u64, is_traced: bool) -> Self {
        let mut simulation = match seed % 7 {
            0 => Self::collecting(seed, is_traced),
            1 => Self::patchy(seed, is_traced),
            2 => Self::pooled(seed, is_traced),
            3 => Self::photographing(seed, is_traced),
            4 => Self::stepping(seed, is_traced),
            _ => Self::mixed(seed, is_traced),
        };
        simulation.troubles.releases = true;
        simulation.fleet.run_first_level();
        for node in 0..NODES.len() {
            if simulation.random.random_bool(0.5) {
                simulation.fleet.upgrade(node);
            }
        }
        simulation
    }

    fn upgrade(&mut self, node: usize) {
        if self.fleet.level(node) == Level::FIRST {
            self.trace(|| format!("node {node} is upgraded"));
            self.strictness.crash(&mut self.fleet, node);
            self.fleet.upgrade(node);
        }
    }

    pub(super) fn trouble_releases(&mut self) {
        let node = self.random.random_range(0..NODES.len());
        match self.random.random_range(0..400) {
            0..2 => self.upgrade(node),
            2 if !self.fleet.has_feature(0) => {
                self.upgrade(0);
                self.trace(|| "the feature is enabled".into());
                self.fleet.enable_feature(0);
            }
            _ => {}
        }
        self.assert_feature_is_kept_from_the_old();
    }

    /// A node refuses a batch with a feature that it does not know, but no honest peer should put that to the test.
    fn assert_feature_is_kept_from_the_old(&self) {
        for node in 0..NODES.len() {
            let is_old = self.fleet.level(node) == Level::FIRST;
            assert!(!is_old || !self.fleet.has_feature(node), "on node {node}");
        }
        for link in self.fleet.links.values() {
            for [end, peer] in [[0, 1], [1, 0]].map(|it| it.map(|index| &link.ends[index])) {
                let is_told = !end.session.status().too_old_for.is_empty();
                assert!(!is_told || self.fleet.has_feature(peer.node));
            }
        }
    }

    /// Once the first depot has heard from everybody, it must have all that the nodes which are too old have written.
    pub(super) fn deliver_and_upgrade_the_rest(&mut self) {
        let troubles = &self.troubles;
        // A node that is too old never hands a scope over, and what a restore has lost is released only later.
        let must_deliver = !troubles.losses && !troubles.scope_changes && !troubles.lost_forwarding;
        if must_deliver && self.fleet.has_feature(0) {
            self.fleet.links.retain(|_, link| !link.is_silent);
            for node in 1..NODES.len() {
                self.fleet.connect(node, 0);
            }
            for _ in 0..6 {
                self.settle();
                self.fleet.pass(Duration::from_secs(5));
            }
            self.settle();
            self.assert_feature_is_kept_from_the_old();
            let delivered = self.fleet.heads(0);
            for node in (1..NODES.len()).filter(|it| self.fleet.level(*it) == Level::FIRST) {
                let mut heads = self.fleet.heads(node).into_iter();
                let lacking = heads.find(|(lane, position)| delivered.get(lane) < Some(position));
                assert_eq!(lacking, None, "node {node} has not delivered");
                DELIVERIES_OF_TOO_OLD.fetch_add(1, Ordering::Relaxed);
            }
        }
        // Without the feature, the two releases must agree as they are.
        if self.fleet.has_feature(0) {
            (0..NODES.len()).for_each(|node| self.upgrade(node));
        }
    }
}

#[test]
fn two_releases_agree_and_nodes_that_are_too_old_deliver() {
    let seeds = seeds();
    let is_many = seeds.len() >= 28;
    run_these(seeds, Simulation::releasing, Simulation::run);
    let count = DELIVERIES_OF_TOO_OLD.load(Ordering::Relaxed);
    println!("{count} nodes that were too old have delivered");
    assert!(count > 0 || !is_many);
}

/// SYNC-990.
#[test]
fn a_strict_commit_does_not_wait_for_a_carrier_that_has_lost_its_link() {
    Simulation::releasing(32050342, false).run();
}

/// PHOTO-203.
#[test]
fn a_backup_ends_the_custody_of_an_orphan_whose_bytes_are_now_an_ordinary_value() {
    Simulation::releasing(41500931, false).run();
}

/// PHOTO-204.
#[test]
fn an_attachment_is_offered_although_a_keeper_once_asked_for_it_as_an_ordinary_value() {
    Simulation::releasing(41500798, false).run();
}
