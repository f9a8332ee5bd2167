//! Clocks that go wrong and are put right, and nodes that make up the greatest versions that their
//! peers will take. The ledger checks that the greatest version wins, and this that it is the right
//! one.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::IndexedRandom;
use siding_store::{
    Ceiling, ColumnId, HybridTimestamp, Proposal, RowKey, Snapshot, Version, WriterId,
};

use super::{NODES, Simulation, run_seeds};
use crate::ledger::cell_versions;

const SECOND: i64 = 1_000_000;
const DAY: i64 = 86_400 * SECOND;
/// How far "later" may be out, if a clock is ahead by just that little.
const TOLERANCE_MICROS: u64 = 21_000;

/// What was so when a cell was written.
struct Circumstances {
    real_time: u64,
    /// What the writer's clock said.
    clock: u64,
    replaced: Option<Version>,
}

/// The writes of one cell.
type Writes = BTreeMap<Version, Circumstances>;

/// Every write that was proposed.
#[derive(Default)]
pub struct Chronicle(BTreeMap<(RowKey, ColumnId), Writes>);

impl Chronicle {
    /// Takes in a transaction that saw `snapshot`, and checks that it beats what it saw there.
    pub fn record(&mut self, proposal: &Proposal, snapshot: &Snapshot, real_time: u64, clock: u64) {
        let mut versions = cell_versions(proposal);
        // The other cells are marks and proofs, which nobody overwrites.
        versions.retain(|(_, column), _| column.is_user() || column.is_location());
        for ((key, column), version) in versions {
            let row = snapshot.document(key).unwrap();
            let (column, replaced) = if column.is_location() {
                (ColumnId::LOCATION, row.location_cell())
            } else {
                (column, row.cell(column))
            };
            let replaced = replaced.map(|cell| cell.version);
            assert!(
                Some(version) > replaced,
                "{version:?} does not beat {replaced:?}, which it saw"
            );
            let circumstances = Circumstances {
                real_time,
                clock,
                replaced,
            };
            let writes = self.0.entry((key, column)).or_default();
            writes.insert(version, circumstances);
        }
    }

    /// Checks that a write by a correct clock beats every earlier one that has no excuse.
    pub fn assert_later_writes_win(&self) {
        for (cell, writes) in &self.0 {
            let by_correct_clocks = writes.iter().filter(|(_, it)| it.clock == it.real_time);
            for (loser, later) in by_correct_clocks {
                for (winner, earlier) in writes.range(loser..) {
                    assert!(
                        earlier.real_time + TOLERANCE_MICROS >= later.real_time
                            || is_excused(writes, *winner, *loser),
                        "in {cell:?}, {winner:?} beats the later {loser:?}"
                    );
                }
            }
        }
    }
}

/// Whether `winner` is or replaced a write from the loser's future that the loser had not seen. A
/// cell has room for two floors, so after two such clocks, or a forgery that fills both, it does not matter who saw them.
fn is_excused(writes: &Writes, winner: Version, loser: Version) -> bool {
    let from_future = |last: Version| {
        let ancestors = std::iter::successors(Some(last), |it| writes.get(it)?.replaced);
        let is_ahead = |it: &Version| {
            writes
                .get(it)
                .is_some_and(|it| it.clock + TOLERANCE_MICROS >= writes[&loser].real_time)
        };
        Vec::from_iter(ancestors.filter(is_ahead))
    };
    let (ahead, seen) = (from_future(winner), from_future(loser));
    let fills_both = |it: &Version| it.author == WriterId::MAX && it.time.has_floors();
    let skew = |version: &Version| {
        writes[version]
            .clock
            .wrapping_sub(writes[version].real_time)
    };
    let clocks = BTreeSet::from_iter(ahead.iter().map(skew));
    clocks.len() >= 2 || ahead.iter().any(|it| !seen.contains(it) || fills_both(it))
}

impl Simulation {
    /// Any mixture of troubles, with clocks that start out correct and do not stay so.
    pub(super) fn skewed(seed: u64, is_traced: bool) -> Self {
        let mut simulation = Self::mixed(seed, is_traced);
        simulation.troubles.clocks = true;
        for node in 0..NODES.len() {
            simulation.fleet.set_skew(node, 0);
        }
        simulation
    }

    pub(super) fn trouble_clocks(&mut self) {
        let node = self.random.random_range(0..NODES.len());
        let skew = match self.random.random_range(0..200) {
            0..20 => 0,
            20..26 => -self.random.random_range(SECOND..=10 * SECOND),
            26..30 => self.random.random_range(SECOND..=10 * SECOND),
            30 => *[-DAY, DAY, 3650 * DAY].choose(&mut self.random).unwrap(),
            31 => return self.forge_version(node),
            32..52 => return self.edit_quickly(node),
            _ => return,
        };
        self.trace(|| format!("the clock of node {node} is out by {skew}"));
        self.fleet.set_skew(node, skew);
    }

    /// Two transactions, of which a peer may get the first and commit before it gets the second.
    fn edit_quickly(&mut self, node: usize) {
        self.commit(node);
        self.work_link();
        self.commit(node);
    }

    /// Writes a cell with as great a version as the node with the slowest clock takes.
    fn forge_version(&mut self, node: usize) {
        if !self.has_clients(node) {
            return;
        }
        let (real_time, store) = (self.fleet.real_time(), self.fleet.store(node));
        let top = Ceiling::Low.at(real_time - DAY as u64);
        let floors = *[[0, 0], [top, 0], [top, top]]
            .choose(&mut self.random)
            .unwrap();
        let version = Version {
            time: HybridTimestamp {
                floors,
                micros: top,
            },
            author: WriterId::MAX,
        };
        let writable = self.fleet.nodes[&node].membership.roll.lock()[&self.fleet.id(node)]
            .read
            .clone();
        let snapshot = store.snapshot();
        let forgery = self
            .ledger
            .forge(store, &writable, version, &mut self.random);
        if let Some(proposal) = forgery {
            self.trace(|| format!("node {node} forged {version:?}"));
            self.chronicle.record(&proposal, &snapshot, real_time, top);
            store.decide(proposal).unwrap();
        }
    }
}

#[test]
fn wrong_clocks_and_forged_versions_upset_only_the_writes_that_never_saw_them() {
    run_seeds(Simulation::skewed);
    // A batch was once relayed, and applied, ahead of its sender's earlier ones.
    Simulation::skewed(5000046, false).run();
}
