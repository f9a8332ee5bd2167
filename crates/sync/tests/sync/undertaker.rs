//! The part of the simulation that deletes more, dismisses lost updates and collects tombstones, and what it checks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_crdt::tombstone::awaiting;
use siding_store::{ColumnId, RowKey, ScopeId, ScopeSet, Snapshot, WriterId};

use crate::fleet::{Fleet, TABLE};
use crate::ledger::{Ledger, visible_rows};

pub const INTERVAL: Duration = Duration::from_millis(1);

pub struct Undertaker {
    pub random: StdRng,
    /// Nodes sometimes collect all that they have at once, as they would if every answer to a roll call were a lie.
    is_hasty: bool,
    /// Whether a node that does so still takes its turn at the roll calls.
    pub keeps_calling: bool,
    memories: BTreeMap<usize, Memory>,
}

/// What one node has shown since it last changed its disk or its scopes.
struct Memory {
    holdings: ScopeSet,
    alive: BTreeSet<RowKey>,
    dead: BTreeSet<RowKey>,
}

impl Undertaker {
    /// A node with a hole that also lies can make others drop the lost row, as it could by deleting it. So `may_lie`
    /// is false where rows are lost.
    pub fn new(seed: u64, may_lie: bool) -> Self {
        let mut random = StdRng::seed_from_u64(!seed);
        Self {
            is_hasty: random.random_bool(0.7) && may_lie,
            keeps_calling: false,
            random,
            memories: BTreeMap::new(),
        }
    }

    /// `is_orderly` says that no node goes back in time or changes its scopes, so that roll calls are exact.
    pub fn collect(&mut self, fleet: &Fleet, node: usize, is_orderly: bool) -> u64 {
        let store = fleet.store(node);
        if self.is_hasty && self.random.random_bool(0.3) {
            let mut count = store
                .collect(&store.snapshot().cutoffs().unwrap())
                .unwrap()
                .collected;
            if self.keeps_calling {
                count += fleet.nodes[&node].replica.collect(INTERVAL).unwrap();
            }
            return count;
        }
        let count = fleet.nodes[&node].replica.collect(INTERVAL).unwrap();
        if count > 0 && is_orderly && !self.is_hasty {
            let others = fleet.nodes.values().map(|other| other.store.snapshot());
            others.for_each(|other| assert_covers_horizons(&other, &store.snapshot()));
        }
        count
    }

    /// Takes in that a node has collected without waiting for the others.
    pub fn note_haste(&mut self) {
        self.is_hasty = true;
    }

    pub fn forget(&mut self, node: usize) {
        self.memories.remove(&node);
    }

    /// A row that a node has shown as deleted never shows there again, and no other row vanishes.
    pub fn check(&mut self, node: usize, snapshot: &Snapshot, ledger: &Ledger) {
        let fresh = || Memory {
            holdings: snapshot.shown_scopes(),
            alive: BTreeSet::new(),
            dead: BTreeSet::new(),
        };
        let memory = self.memories.entry(node).or_insert_with(fresh);
        if memory.holdings != snapshot.shown_scopes() {
            *memory = fresh();
        }
        let alive = BTreeSet::from_iter(visible_rows(snapshot).into_keys());
        for key in memory
            .alive
            .difference(&alive)
            .filter(|key| !snapshot.document(**key).unwrap().has_root())
        {
            assert!(
                ledger.was_deleted(key) || ledger.damaged.contains(key),
                "{key:?} has vanished from node {node}"
            );
            memory.dead.insert(*key);
        }
        let graves = snapshot.graves(TABLE).documents().map(Result::unwrap);
        memory.dead.extend(
            graves
                .filter(|(_, row)| row.cell(ColumnId::DELETED).is_some())
                .map(|(key, _)| key),
        );
        let risen = memory
            .dead
            .intersection(&alive)
            .find(|key| !ledger.damaged.contains(key));
        assert_eq!(risen, None, "a deleted row is back on node {node}");
        memory.alive = alive;
    }
}

pub fn assert_covers_horizons(other: &Snapshot, collector: &Snapshot) {
    for scope in collector
        .scopes()
        .unwrap()
        .into_iter()
        .filter(|scope| other.holdings().contains(*scope))
    {
        for (writer, head) in collector
            .heads(scope, WriterId::MIN..=WriterId::MAX)
            .map(Result::unwrap)
        {
            let covered = other
                .head(scope, writer)
                .unwrap()
                .map_or(0, |head| head.position);
            assert!(
                covered >= head.horizon.position,
                "a tombstone was collected before every node had it"
            );
        }
    }
}

pub fn tombstones(fleet: &Fleet) -> u64 {
    let count = |snapshot: Snapshot| {
        snapshot
            .scopes()
            .unwrap()
            .into_iter()
            .map(|scope| snapshot.tombstone_count(scope).unwrap())
            .sum::<u64>()
    };
    fleet
        .nodes
        .values()
        .map(|node| count(node.store.snapshot()))
        .sum()
}

/// How many of those stay for a year. They are of edited rows that a backlog could have written, which a transaction has gone ahead
/// of. Its author has lost that backlog, and is no longer asked in that scope.
pub fn kept_for_lost_backlogs(fleet: &Fleet) -> u64 {
    let mut count = 0;
    for snapshot in fleet.nodes.values().map(|node| node.store.snapshot()) {
        for (key, row) in snapshot.graves(TABLE).documents().map(Result::unwrap) {
            let root = row.cell(ColumnId::LOCATION);
            let inserted_at = root.map_or(0, |it| it.version.time.micros);
            let is_edited = row.all_cells().any(|cell| cell.edit.is_some());
            for scope in awaiting(key, &row) {
                let backlog = end_of_lost_backlog(fleet, &snapshot, scope);
                count += u64::from(is_edited && backlog >= Some(inserted_at));
            }
        }
    }
    count
}

fn end_of_lost_backlog(fleet: &Fleet, snapshot: &Snapshot, scope: ScopeId) -> Option<u64> {
    let heads = snapshot.heads(scope, WriterId::MIN..=WriterId::MAX);
    let mut heads = Vec::from_iter(heads.map(|found| found.unwrap().1));
    let has_left = |node| {
        fleet
            .roll
            .get(&node)
            .is_some_and(|it| !it.read.contains(scope))
    };
    heads.retain(|head| has_left(head.origin.node));
    let ends = heads.iter().filter_map(|early| {
        let end = early.reissued_from()?;
        let mut authors = heads
            .iter()
            .filter(|it| it.origin.node == early.origin.node);
        authors.all(|it| it.latest < end).then_some(end)
    });
    ends.max()
}
