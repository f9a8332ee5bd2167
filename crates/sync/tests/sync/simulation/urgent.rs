//! The other kinds of run, with some or all of their transactions urgent, and with a schema that changes.
//!
//! Parcels travel at their own pace, and in some runs far faster than the batches.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};

use rand::Rng;
use siding_store::{Direction, Location, RowKey, ScopeId, TableId, Version};

use super::{Simulation, run_seeds_with, seeds};
use crate::fleet::VALUE;
use crate::ledger::visible_rows;
use crate::link::Step;

const DEFINITIONS: TableId = TableId(0);

type Kind = (fn(u64, bool) -> Simulation, fn(&mut Simulation));

/// Their number is a prime that no kind chooses its variants by.
const KINDS: [Kind; 13] = [
    (Simulation::new, Simulation::run),
    (Simulation::collecting, Simulation::run),
    (Simulation::mixed, Simulation::run),
    (Simulation::photographing, Simulation::run),
    (Simulation::patchy, Simulation::run),
    (Simulation::stepping, Simulation::run),
    (Simulation::restoring, Simulation::run_restoring),
    (Simulation::moving, Simulation::run_moving),
    (Simulation::regional, Simulation::run_regional),
    (Simulation::losing, Simulation::run_losing),
    (Simulation::hiding, Simulation::run_hiding),
    (Simulation::racing, Simulation::run_racing),
    (Simulation::closing, Simulation::run_closing),
];

/// How often a node has shown a transaction at other dots than its own.
static SHOWN_EARLY: AtomicU64 = AtomicU64::new(0);

pub(super) struct Urgency {
    script: fn(&mut Simulation),
    /// How many definitions each transaction's node had.
    schemas: BTreeMap<Version, u64>,
}

impl Simulation {
    pub(super) fn urgent(seed: u64, is_traced: bool) -> Self {
        Self::urgent_kind(KINDS[seed as usize % KINDS.len()], seed, is_traced)
    }

    fn urgent_kind((kind, script): Kind, seed: u64, is_traced: bool) -> Self {
        kind(seed, is_traced).with_urgency(script)
    }

    pub(super) fn with_urgency(mut self, script: fn(&mut Self)) -> Self {
        self.ledger.urgent_share = [0.1, 0.3, 1.0][self.random.random_range(0..3)];
        self.urgency = Some(Urgency {
            script,
            schemas: BTreeMap::new(),
        });
        self
    }

    /// Most nodes have both ends of some moves, and lack some scope that a row can have gone to meanwhile.
    fn overlapping(seed: u64, is_traced: bool) -> Self {
        let nodes = ["all", "all", "ab", "ab", "bc", "ac", "b"];
        let mut simulation = Self::with_nodes(seed, is_traced, nodes);
        simulation.troubles.moves = true;
        simulation
    }

    pub(super) fn run_urgent(&mut self) {
        (self.urgency.as_ref().unwrap().script)(self);
    }

    /// Follows the proposal of the transaction `version` on `node`.
    pub(super) fn note_schema(&mut self, node: usize, version: Version) {
        if let Some(urgency) = &mut self.urgency {
            let snapshot = self.fleet.store(node).snapshot();
            (urgency.schemas).insert(version, snapshot.row_count(DEFINITIONS));
        }
    }

    /// Follows a commit. The first node may change the schema, and parcels may cross some hops while no batch moves.
    pub(super) fn send_ahead(&mut self) {
        if self.urgency.is_none() {
            return;
        }
        if self.random.random_bool(0.03) {
            let store = self.fleet.store(0);
            let key = RowKey::new(DEFINITIONS, store.new_row_id(DEFINITIONS, ScopeId::GLOBAL));
            let mut draft = store.draft(&store.snapshot());
            // The test's membership reads any catalog row as a list of releases.
            draft.insert(key, Location::GLOBAL, [(VALUE, [0])]).unwrap();
            store.commit(draft).unwrap();
        }
        for _ in 0..self.random.random_range(0..6) {
            if let Some((link, _)) = self.any_link() {
                self.work(link, &Step::AHEAD_OF_BATCHES);
            }
        }
    }

    /// Whether `node` lacks some of the schema that the transaction `version` was written under.
    fn lacks_schema(&self, node: usize, version: Version) -> bool {
        let needed = self
            .urgency
            .as_ref()
            .and_then(|it| it.schemas.get(&version));
        needed > Some(&self.fleet.store(node).snapshot().row_count(DEFINITIONS))
    }

    /// Nothing overtakes a held batch that has a change of the schema.
    pub(super) fn has_more_schema(&self, node: usize, other: usize) -> bool {
        let count = |node| self.fleet.store(node).snapshot().row_count(DEFINITIONS);
        self.urgency.is_some() && count(node) > count(other)
    }

    /// No transaction shows without the schema that it was written under, and the index follows both.
    pub(super) fn check_schema(&self, node: usize) {
        if self.urgency.is_none() {
            return;
        }
        let snapshot = self.fleet.store(node).snapshot();
        let rows = visible_rows(&snapshot);
        if snapshot.row_count(DEFINITIONS) > 0 && self.ledger.damaged.is_empty() {
            let (mut entries, mut count) = (snapshot.entries(&[], None, Direction::Forward), 0);
            while entries.advance().unwrap().is_some() {
                count += 1;
            }
            assert_eq!(count, rows.len(), "the index of node {node} is wrong");
        }
        for (key, row) in rows {
            for cell in row.columns() {
                assert!(
                    !self.lacks_schema(node, cell.version.transaction()),
                    "node {node} lacks the schema of {cell:?} in {key:?}"
                );
                let is_early = cell.place.writer != cell.version.author && !row.has_moved();
                SHOWN_EARLY.fetch_add(is_early.into(), Ordering::Relaxed);
            }
        }
    }
}

#[test]
fn urgent_transactions_tear_nothing_and_lose_nothing_in_any_kind_of_run() {
    run_seeds_with(Simulation::urgent, Simulation::run_urgent);
    let count = SHOWN_EARLY.load(Ordering::Relaxed);
    println!("{count} cells were seen ahead of their backlogs");
    assert!(count > 0 || seeds().len() == 1);
}

#[test]
fn urgent_transactions_and_whole_lanes_pass_a_half_together() {
    const KIND: Kind = (Simulation::halved, Simulation::run_halved);
    let simulation = |seed, is_traced| Simulation::urgent_kind(KIND, seed, is_traced);
    run_seeds_with(simulation, Simulation::run_urgent);
}

/// PROM-870.
#[test]
fn a_dropped_mark_ends_no_later_edit() {
    Simulation::urgent(8565033, false).run_urgent();
}

/// SYNC-930.
#[test]
fn a_dismissal_does_not_go_ahead_of_its_delete() {
    let kind: Kind = (Simulation::moving, Simulation::run_moving);
    Simulation::urgent_kind(kind, 748004, false).run_urgent();
}

#[test]
fn urgent_transactions_among_moves_tear_nothing() {
    const KINDS: [Kind; 4] = [
        (Simulation::moving, Simulation::run_moving),
        (Simulation::regional, Simulation::run_regional),
        (Simulation::racing, Simulation::run_racing),
        (Simulation::overlapping, Simulation::run),
    ];
    let simulation =
        |seed, is_traced| Simulation::urgent_kind(KINDS[seed as usize / 11 % 4], seed, is_traced);
    run_seeds_with(simulation, Simulation::run_urgent);
}
