//! Runs in which a tablet gives half of a transaction to a regional depot, and goes away. The others work on and go away too. The
//! depots with both scopes must then get whatever has nothing to do with that tablet's work.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use siding_store::{RowKey, Version};

use super::{Simulation, run_seeds_with, seeds};

const NODES: [&str; 7] = ["all", "ac", "ab", "ab", "a", "a", "ac"];
const NARROW: usize = 1;
const WIDE: [usize; 2] = [0, 2];
const AUTHOR: usize = 3;
const CREW: [usize; 3] = [4, 5, 6];

/// The node of each transaction.
type Authors = BTreeMap<Version, usize>;

/// How many transactions had to pass a half.
static PASSED: AtomicUsize = AtomicUsize::new(0);

impl Simulation {
    pub(super) fn halved(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::with_nodes(seed, is_traced, NODES);
        let troubles = &mut simulation.troubles;
        (troubles.restores, troubles.losses, troubles.lost_rows) = (false, false, false);
        (troubles.unfollowing, troubles.scope_changes) = (false, false);
        troubles.moves &= seed.is_multiple_of(2);
        simulation.ledger.locks_other_rows = seed.is_multiple_of(3);
        simulation.fleet.make_regional_depot(NARROW);
        simulation.fleet.make_regional_depot(WIDE[1]);
        simulation
    }

    pub(super) fn run_halved(&mut self) {
        self.trace(|| format!("{:?}", self.troubles));
        // With few rows nearly all work is related, and with many nearly none.
        let commits = *[4, 12, 40].choose(&mut self.random).unwrap();
        for _ in 0..commits {
            self.commit_for_version(0);
        }
        for _ in 0..4 {
            self.heal();
            self.fleet.links.clear();
            let authors = self.work_behind_a_half();
            for depot in WIDE {
                self.connect_to(NARROW, depot);
            }
            for _ in 0..6 {
                self.settle();
                self.fleet.pass(Duration::from_secs(5));
            }
            self.trace_waits();
            let are_plain = !self.troubles.moves && !self.ledger.locks_other_rows;
            if are_plain && self.urgency.is_none() {
                self.assert_unrelated_tablets_have_passed(&authors);
            }
        }
        self.finish();
    }

    /// Leaves all of the work on the narrow depot, and no link up.
    fn work_behind_a_half(&mut self) -> Authors {
        let mut authors = BTreeMap::new();
        let mut present = [&CREW[..], &[AUTHOR]].concat();
        let (leaves_at, events) = (self.random.random_range(0..12), 30);
        for event in 0..events {
            let pause = *[1, 300, 2500].choose(&mut self.random).unwrap();
            self.fleet.pass(Duration::from_millis(pause));
            let [node, mate] = [(); 2].map(|()| *present.choose(&mut self.random).unwrap());
            if event == leaves_at {
                present.pop();
                authors.insert(self.commit_for_version(AUTHOR), AUTHOR);
                self.connect_to(AUTHOR, if mate == CREW[0] { mate } else { NARROW });
                self.settle();
                self.fleet.links.retain(|_, link| !link.has(AUTHOR));
                continue;
            }
            match self.random.random_range(0..100) {
                0..20 => _ = authors.insert(self.commit_for_version(node), node),
                20..32 => _ = self.connect_to(node, NARROW),
                32..42 if node != mate => _ = self.connect_to(node, mate),
                42..47 => _ = self.connect_to(NARROW, WIDE[event % 2]),
                47..55 => self.disturb_link(),
                55..58 if self.troubles.crashes => self.fleet.restart([node, NARROW][event % 2]),
                58..75 => self.settle(),
                _ => self.work_link(),
            }
            self.check_answers();
        }
        self.fleet.links.clear();
        for tablet in CREW {
            self.connect_to(tablet, NARROW);
        }
        self.settle();
        self.fleet.links.clear();
        authors
    }

    /// Two tablets are related if they have just written one row, or either has written one that is now deleted.
    fn assert_unrelated_tablets_have_passed(&self, authors: &Authors) {
        let written = self.ledger.rows_written();
        let rows = |node: usize| {
            let own = authors.iter().filter(|(_, it)| **it == node);
            BTreeSet::<RowKey>::from_iter(own.flat_map(|(version, _)| written[version].clone()))
        };
        let has_deletes = |node| rows(node).iter().any(|it| self.ledger.was_deleted(it));
        let are_related = |one, other| {
            has_deletes(one) || has_deletes(other) || !rows(one).is_disjoint(&rows(other))
        };
        let mut held = vec![AUTHOR];
        for tablet in CREW.repeat(CREW.len()) {
            held.extend(
                held.iter()
                    .any(|it| are_related(*it, tablet))
                    .then_some(tablet),
            );
        }
        for (version, node) in authors.iter().filter(|(_, node)| !held.contains(node)) {
            let snapshot = self.fleet.store(WIDE[0]).snapshot();
            let missing = self.ledger.find_missing(*version, &snapshot);
            assert!(missing.is_none(), "node {node} is held back: {missing:?}");
            let narrow = self.fleet.id(NARROW);
            let is_held = !self.fleet.nodes[&WIDE[0]]
                .replica
                .awaited(&narrow)
                .is_empty();
            PASSED.fetch_add(is_held.into(), Ordering::Relaxed);
        }
    }
}

#[test]
fn unrelated_lanes_pass_half_a_transaction_between_depots() {
    run_seeds_with(Simulation::halved, Simulation::run_halved);
    let count = PASSED.load(Ordering::Relaxed);
    println!("{count} transactions had to pass a half");
    assert!(count > 0 || seeds().len() == 1);
}

/// Open bug: the rest of SYNC-500. A mark names its author and no position, so one that every node has long had still ties its row
/// to that author's lane, if this has an overwritten position.
#[test]
#[should_panic(expected = "is held back")]
fn a_row_that_was_shared_long_ago_holds_nobody_back() {
    Simulation::halved(107, false).run_halved();
}
