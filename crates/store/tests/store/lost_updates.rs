//! Unshown edits, against an oracle that keeps every write and goes by vector clocks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use siding_store::*;

use crate::node::{LEFT, Node, RIGHT};

/// For each run of a node, how many of its events are known.
type Clock = BTreeMap<usize, usize>;

struct Event {
    run: usize,
    count: usize,
    /// The edit that it made, without its marks.
    write: Option<(RowKey, Cell)>,
    /// The earlier events whose values it replaced, dismissed or deleted.
    ends: Vec<usize>,
}

struct Member {
    node: Node,
    run: usize,
    clock: Clock,
}

#[derive(Default)]
struct Oracle(Vec<Event>);

impl Oracle {
    fn known(&self, clock: &Clock) -> impl Iterator<Item = (usize, &Event)> {
        let events = self.0.iter().enumerate();
        events.filter(|(_, event)| clock.get(&event.run) >= Some(&event.count))
    }

    /// The values of a row that no known event has ended.
    fn alive(&self, clock: &Clock, key: RowKey) -> Vec<(usize, &Cell)> {
        let ended = BTreeSet::from_iter(self.known(clock).flat_map(|(_, event)| &event.ends));
        let mut alive = Vec::new();
        for (index, event) in self.known(clock) {
            let write = event
                .write
                .as_ref()
                .filter(|it| it.0 == key && !ended.contains(&index));
            alive.extend(write.map(|(_, cell)| (index, cell)));
        }
        alive
    }

    /// Those of them that are not the latest change of their column.
    fn unshown(&self, clock: &Clock, key: RowKey) -> Vec<(usize, &Cell)> {
        let latest = |column| {
            let writes = self
                .known(clock)
                .filter_map(|(_, event)| event.write.as_ref());
            let changes =
                writes.filter(|(row, it)| (*row, it.column) == (key, column) && it.is_change());
            changes.map(|(_, cell)| cell.version).max()
        };
        let mut values = self.alive(clock, key);
        values.retain(|(_, cell)| Some(cell.version) != latest(cell.column));
        values
    }

    fn record(&mut self, member: &mut Member, write: Option<(RowKey, Cell)>, ends: Vec<usize>) {
        let count = member.clock.entry(member.run).or_default();
        *count += 1;
        let (run, count) = (member.run, *count);
        self.0.push(Event {
            run,
            count,
            write,
            ends,
        });
    }

    /// The events of the living values that `is_ended` picks.
    fn pick(&self, member: &Member, key: RowKey, is_ended: impl Fn(&Cell) -> bool) -> Vec<usize> {
        let alive = self.alive(&member.clock, key).into_iter();
        alive
            .filter(|(_, cell)| is_ended(cell))
            .map(|(index, _)| index)
            .collect()
    }

    fn assign(&mut self, member: &mut Member, key: RowKey, column: ColumnId, value: [u8; 8]) {
        let (store, snapshot) = (&member.node.store, member.node.store.snapshot());
        let seen = snapshot.document(key).unwrap();
        let shown = seen.value(column).unwrap();
        let how = if shown == value {
            Assignment::Repeat
        } else {
            Assignment::Change
        };
        let mut ends = self.pick(member, key, |old| {
            old.column == column && (*old.value == *shown || *old.value == value)
        });
        if how == Assignment::Repeat {
            let is_own_repeat =
                |it: Edit| it.role == Role::Repeat && { it.author } == store.writers()[0];
            ends.retain(|index| {
                is_own_repeat(self.0[*index].write.as_ref().unwrap().1.edit.unwrap())
            });
        }
        let mut draft = store.draft(&snapshot);
        let (location, values) = (seen.location().unwrap(), [(column, value, how)]);
        draft
            .assign(key, &seen, location, values, &is_same)
            .unwrap();
        let (proposal, mut write) = (store.propose(draft).unwrap(), None);
        let note = |_, change: &Document| {
            write = change.all_cells().find(|cell| !cell.is_mark()).cloned();
            Ok(())
        };
        proposal.rows(note).unwrap();
        store.decide(proposal).unwrap();
        self.record(member, Some((key, write.unwrap())), ends);
    }
}

fn is_same(edit: &Cell, other: Option<&Cell>) -> bool {
    other.is_some_and(|other| other.value == edit.value)
}

/// What a conversion leaves as it is.
fn name(cell: &Cell) -> impl Ord + std::fmt::Debug + use<> {
    (
        cell.column,
        cell.version.time,
        cell.edit,
        cell.value.clone(),
    )
}

/// Gives a shown value a later version and no other edit, as a change of its type does.
fn convert(node: &Node, key: RowKey, seen: &Document, column: ColumnId) {
    let cell = seen.cell(column).unwrap();
    let converted = Cell {
        scope: seen.scope().unwrap(),
        version: cell.version.converted(),
        ..cell.clone()
    };
    node.commit(|draft, _| {
        draft
            .adopt(key, Document::from_cells(vec![converted]))
            .unwrap()
    });
}

/// Returns how many unshown values it has compared.
fn run(seed: u64) -> usize {
    let (mut random, mut oracle, mut compared) =
        (StdRng::seed_from_u64(seed), Oracle::default(), 0);
    let scopes = ["a", "b", "c"].map(ScopeId::named).map(Location::of);
    let copy = |original: &Member, run| {
        let node = Node::new(ScopeSet::Everything, if run % 4 == 1 { 1 } else { 512 });
        node.pull(&original.node);
        let clock = original.clock.clone();
        Member { node, run, clock }
    };
    let (node, clock) = (Node::depot(), Clock::new());
    let keys = node.insert(scopes[0], 2);
    let mut backup = Member {
        node,
        run: 0,
        clock,
    };
    let mut fleet = Vec::from_iter((1..5).map(|run| copy(&backup, run)));
    for step in 5..200 {
        let at = random.random_range(0..fleet.len());
        let others = (at + random.random_range(1..fleet.len())) % fleet.len();
        let [member, other] = fleet.get_disjoint_mut([at, others]).unwrap();
        let key = *keys.choose(&mut random).unwrap();
        let column = *[LEFT, RIGHT].choose(&mut random).unwrap();
        let seen = member.node.store.snapshot().document(key).unwrap();
        match random.random_range(0..100) {
            0..45 if seen.is_visible() => {
                oracle.assign(
                    member,
                    key,
                    column,
                    random.random_range(0..5u64).to_be_bytes(),
                );
            }
            45..50 if seen.is_visible() => member
                .node
                .relocate(key, *scopes.choose(&mut random).unwrap()),
            50..53 if seen.is_visible() => convert(&member.node, key, &seen, column),
            53 if seen.is_visible() && step > 100 => {
                member.node.delete(key);
                oracle.record(member, None, oracle.pick(member, key, |_| true));
            }
            54..58 => {
                let is_ended = |cell: &Cell| cell.column == column && cell.value[7] < 3;
                member
                    .node
                    .commit(|draft, _| draft.end_edits(key, &seen, is_ended).unwrap());
                let unshown = oracle.unshown(&member.clock, key).into_iter();
                let ends = unshown.filter(|it| is_ended(it.1)).map(|it| it.0).collect();
                oracle.record(member, None, ends);
            }
            58..63 => {
                member.node.store.renew_writers();
                let hours = *[0, 0, -1, 1, 9000].choose(&mut random).unwrap();
                member
                    .node
                    .skew
                    .store(hours * 3_600_000_000, Ordering::Relaxed);
            }
            63 => backup = copy(member, step),
            64 => *member = copy(&backup, step),
            65 => *member = copy(other, step),
            _ => {
                member.node.pull(&other.node);
                for (run, count) in &other.clock {
                    let known = member.clock.entry(*run).or_default();
                    *known = *count.max(known);
                }
            }
        }
        for key in &keys {
            let row = member.node.store.snapshot().document(*key).unwrap();
            let mut expected = oracle.unshown(&member.clock, *key);
            expected.retain(|(_, cell)| cell.is_change() || row.is_visible());
            let expected = BTreeSet::from_iter(expected.iter().map(|(_, cell)| name(cell)));
            let found = BTreeSet::from_iter(row.unshown_edits().into_iter().map(name));
            assert_eq!(found, expected, "at step {step} of seed {seed}: {row:?}");
            compared += found.len();
        }
    }
    for member in &fleet {
        member.node.assert_sound();
    }
    compared
}

#[test]
fn each_node_always_has_exactly_the_values_that_vector_clocks_say() {
    let seeds = std::env::var("SIDING_RUNS").map_or(12, |runs| runs.parse().unwrap());
    let compared: usize = (0..seeds).map(run).sum();
    println!("{compared} values were compared");
    assert!(compared > 1000);
}

#[test]
fn two_nodes_that_take_turns_leave_a_row_no_larger() {
    let nodes = [Node::depot(), Node::depot()];
    let key = nodes[0].insert(Location::GLOBAL, 1)[0];
    for turn in 1..40usize {
        let node = &nodes[turn % 2];
        node.pull(&nodes[1 - turn % 2]);
        node.commit(|draft, snapshot| {
            let (seen, value) = (snapshot.document(key).unwrap(), turn.to_be_bytes());
            let values = [(LEFT, value, Assignment::Change)];
            draft
                .assign(key, &seen, Location::GLOBAL, values, &is_same)
                .unwrap();
        });
        assert!(node.store.snapshot().document(key).unwrap().rivals().len() <= 1);
    }
}

fn change(node: &Node, key: RowKey, column: ColumnId, value: u64) {
    node.commit(|draft, now| {
        let seen = now.document(key).unwrap();
        let values = [(column, value.to_be_bytes(), Assignment::Change)];
        draft
            .assign(key, &seen, seen.location().unwrap(), values, &|_, _| false)
            .unwrap();
    });
}

/// Such a row is collected in every scope, and its marks go with it.
#[test]
fn an_old_disks_move_of_a_row_that_was_once_unscoped_lists_only_what_was_lost() {
    let (depot, old) = (Node::depot(), Node::depot());
    let key = depot.insert(Location::GLOBAL, 1)[0];
    depot.relocate(key, Location::of(ScopeId(1)));
    change(&depot, key, RIGHT, 1);
    old.pull(&depot);
    change(&depot, key, RIGHT, 2);
    depot.delete(key);
    depot
        .store
        .collect(&depot.store.snapshot().cutoffs().unwrap())
        .unwrap();
    assert!(depot.store.snapshot().document(key).unwrap().is_empty());

    let late = ColumnId(RIGHT.0 + 1);
    change(&old, key, late, 3);
    old.relocate(key, Location::of(ScopeId(2)));
    // The old disk is lost before it hears anything.
    depot.pull(&old);
    let row = depot.store.snapshot().document(key).unwrap();
    let kept = row.columns().filter(|cell| cell.is_change());
    assert!(row.is_deleted());
    assert_eq!(Vec::from_iter(kept.map(|cell| cell.column)), [late]);
}

#[test]
fn a_node_that_no_drop_waited_for_ends_an_archived_value() {
    for round in 0..16 {
        let [deletes, hears_first, keeps_stub, ends] = [1, 2, 4, 8].map(|bit| round & bit != 0);
        let [depot, ann, bob, old] = [(); 4].map(|()| Node::depot());
        let key = depot.insert(Location::of(ScopeId(1)), 1)[0];
        let row = |node: &Node| node.store.snapshot().document(key).unwrap();
        [&ann, &bob].iter().for_each(|node| node.pull(&depot));
        // A later time than any so far, which has passed.
        let tick = || {
            let time = system_clock() + 2000;
            while system_clock() <= time + 2000 {
                std::thread::yield_now();
            }
            time
        };
        change(&ann, key, RIGHT, 1);
        old.pull(&ann);
        let lost = row(&ann).cell(RIGHT).unwrap().clone();
        match (ends, deletes) {
            (true, true) => old.delete(key),
            (true, false) => change(&old, key, RIGHT, 3),
            (false, _) => change(&old, key, LEFT, 3),
        }
        let before_stub = tick();
        change(&bob, key, RIGHT, 2);
        [&ann, &bob].iter().for_each(|node| depot.pull(node));
        let by = siding_store::Archiver(before_stub);
        depot.commit(|draft, _| {
            draft
                .archive_edits(key, &row(&depot), &[&lost], by)
                .unwrap()
        });
        let until = if keeps_stub { before_stub } else { tick() };
        depot.commit(|draft, _| draft.drop_marks(key, &row(&depot), until).unwrap());
        assert_eq!(row(&depot).has_dropped_stubs(), !keeps_stub);

        if hears_first {
            old.pull(&depot);
        }
        depot.pull(&old);
        assert_eq!(
            row(&depot).has_ended_archived(&lost),
            ends,
            "{round}: {:?}",
            row(&depot)
        );
    }
}
