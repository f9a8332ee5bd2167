//! Runs in which the only depot within reach is restored from a backup, and some tablets stay away.
//! The others' batches are then held back for halves of transactions. Their unrelated work must
//! reach the depot and each other all the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use siding_store::{RowKey, Version};

use super::{NODES, Simulation};

/// The other depot has all that this one loses, and is away until the faults end.
const DEPOT: usize = 1;
const EVENTS: usize = 250;

/// The node of each transaction since the backup. `None` for those that the depot has lost.
type Authors = BTreeMap<Version, Option<usize>>;

impl Simulation {
    pub(super) fn restoring(seed: u64, is_traced: bool) -> Self {
        let mut simulation = if seed.is_multiple_of(3) {
            Self::collecting(seed, is_traced)
        } else {
            Self::new(seed, is_traced)
        };
        simulation.troubles.losses = false;
        simulation.troubles.unfollowing = false;
        // Which transactions a move ties together is not worked out here, so few runs have any.
        simulation.troubles.moves &= seed.is_multiple_of(2);
        simulation
    }

    pub(super) fn run_restoring(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        let mut authors = Authors::new();
        self.work_together(20);
        self.fleet.back_up(DEPOT);
        for (version, node) in self.work_together(12) {
            authors.insert(version, (node != DEPOT).then_some(node));
        }
        self.fleet.restore(DEPOT);
        self.forget(DEPOT);

        let mut present = Vec::from_iter(2..NODES.len());
        present.retain(|_| self.random.random_bool(0.6));
        present.push(DEPOT);
        self.trace(|| format!("restored, with {present:?}"));
        for _ in 0..EVENTS {
            let pause = *[1, 20, 300, 2500].choose(&mut self.random).unwrap();
            self.fleet.pass(Duration::from_millis(pause));
            let node = *present.choose(&mut self.random).unwrap();
            let peer = *present.choose(&mut self.random).unwrap();
            match self.random.random_range(0..100) {
                0..15 => _ = authors.insert(self.commit_for_version(node), Some(node)),
                15..22 if node != DEPOT => _ = self.connect_to(node, DEPOT),
                22..24 if node != peer => _ = self.connect_to(node, peer),
                24..28 => self.disturb_link(),
                28 if self.troubles.crashes => self.fleet.restart(node),
                29..32 if self.undertaker.is_some() => self.collect(node),
                32..50 => self.publish(node),
                50..53 => self.settle(),
                _ => self.work_link(),
            }
            self.check_answers();
        }

        self.fleet.links.retain(|_, link| !link.is_silent);
        for &tablet in present.iter().filter(|node| **node != DEPOT) {
            self.fleet.connect(tablet, DEPOT);
        }
        for _ in 0..12 {
            self.settle();
            self.fleet.pass(Duration::from_secs(5));
        }
        if !self.troubles.moves {
            self.assert_unrelated_work_has_arrived(&authors, &present);
        }
        self.finish();
    }

    /// Has all nodes commit, and sync through the depot. Returns each transaction with its node.
    pub(super) fn work_together(&mut self, commits: usize) -> Vec<(Version, usize)> {
        for node in (0..NODES.len()).filter(|node| *node != DEPOT) {
            self.fleet.connect(node, DEPOT);
        }
        let mut committed = Vec::new();
        for _ in 0..commits {
            self.fleet.pass(Duration::from_millis(20));
            let node = self.random.random_range(1..NODES.len());
            committed.push((self.commit_for_version(node), node));
            if self.random.random_bool(0.5) {
                self.settle();
            }
        }
        self.settle();
        self.fleet.links.clear();
        committed
    }

    pub(super) fn commit_for_version(&mut self, node: usize) -> Version {
        let before = self.ledger.rows_written();
        // Elsewhere most writes go to a few rows, which would leave no work unrelated.
        self.ledger.spreads_writes = self.random.random_bool(0.8);
        self.commit(node);
        let mut versions = self.ledger.rows_written().into_keys();
        versions.find(|it| !before.contains_key(it)).unwrap()
    }

    /// A tablet's transaction is unrelated if all others that wrote its rows since the backup are
    /// the restored depot's, or unrelated ones of the same tablet.
    fn assert_unrelated_work_has_arrived(&mut self, authors: &Authors, present: &[usize]) {
        let mut written = self.ledger.rows_written();
        written.retain(|version, _| authors.get(version).is_some_and(|it| *it != Some(DEPOT)));
        let is_collectable =
            |row: &RowKey| self.undertaker.is_some() && self.ledger.was_deleted(row);
        let mut unrelated = BTreeSet::new();
        for (version, rows) in &written {
            let is_present = authors[version].is_some_and(|node| present.contains(&node));
            if is_present
                && !rows.iter().any(is_collectable)
                && !self.has_more_schema(authors[version].unwrap(), DEPOT)
            {
                unrelated.insert(*version);
            }
        }
        loop {
            let is_related = |version: &&Version| {
                written.iter().any(|(other, rows)| {
                    let is_alike = unrelated.contains(other) && authors[other] == authors[*version];
                    !is_alike && !rows.is_disjoint(&written[*version])
                })
            };
            let Some(&related) = unrelated.iter().find(is_related) else {
                break;
            };
            unrelated.remove(&related);
        }

        for version in unrelated {
            let scopes = self.ledger.scopes_written(version);
            for &node in present {
                let snapshot = self.fleet.store(node).snapshot();
                if scopes.iter().all(|it| snapshot.holdings().contains(*it)) {
                    let missing = self.ledger.find_missing(version, &snapshot);
                    assert!(
                        missing.is_none(),
                        "unrelated work of node {:?} is held back from node {node}: {missing:?}",
                        authors[&version]
                    );
                }
            }
        }
    }
}
