//! Earlier snapshots that the store can still give, and the limits on what it keeps for them.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use siding_store::*;

use crate::node::{LEFT, Node, RIGHT};

const DAY: i64 = 24 * 3_600_000_000;

type Lane = (ScopeId, WriterId);
/// The head and the items of each lane.
type State = BTreeMap<Lane, (Head, Vec<Item>)>;

fn cutting(holdings: ScopeSet, small_rows: usize) -> Node {
    let node = Node::new(holdings, small_rows).restart_with(|options| options.cut_rows = 1);
    node.store.keep_cuts().unwrap();
    node
}

fn state(snapshot: &Snapshot) -> State {
    let mut state = State::new();
    for scope in snapshot.scopes().unwrap() {
        for head in snapshot.heads(scope, WriterId::MIN..=WriterId::MAX) {
            let (writer, head) = head.unwrap();
            let items =
                snapshot.items(scope, Dot::new(writer, 1)..=Dot::new(writer, head.position));
            state.insert((scope, writer), (head, items.map(Result::unwrap).collect()));
        }
    }
    state
}

/// What each cut has, for a peer that has nothing. `None` if that peer is behind a base.
fn states_of_cuts(node: &Node) -> Option<BTreeMap<u64, State>> {
    let snapshot = node.store.snapshot();
    let (cuts, mut marks) = (snapshot.cuts().unwrap()?, Vec::new());
    for lane in state(&snapshot).into_keys() {
        let found = cuts.marks(lane, 0).unwrap()?;
        marks.extend(
            found
                .marks
                .into_iter()
                .map(|mark| (mark.cut, lane, mark.to)),
        );
    }
    marks.sort_unstable();
    let (mut states, mut heads) = (BTreeMap::new(), BTreeMap::new());
    for moved in marks.chunk_by(|one, next| one.0 == next.0) {
        heads.extend(moved.iter().map(|&(_, lane, to)| (lane, to)));
        let lane_at_cut = |(&lane, &to): (&Lane, &Seq)| {
            let items = cuts.items(moved[0].0, lane, (0, to)).map(Result::unwrap);
            (
                lane,
                (cuts.head(lane, to).unwrap().unwrap(), items.collect()),
            )
        };
        states.insert(moved[0].0, heads.iter().map(lane_at_cut).collect());
    }
    Some(states)
}

/// Fails unless each cut is one of the `snapshots`, and says how many there are.
fn assert_cuts_are(snapshots: &BTreeMap<u64, State>, node: &Node) -> usize {
    let in_order = |state: &State| {
        let mut state = state.clone();
        for item in state.values_mut().flat_map(|(_, items)| items) {
            item.cells = Document::from_cells(item.cells.clone()).into_all_cells();
        }
        state
    };
    let cuts = states_of_cuts(node).unwrap();
    for (sequence, state) in &cuts {
        assert!(
            in_order(state) == in_order(&snapshots[sequence]),
            "cut {sequence}"
        );
    }
    cuts.len()
}

fn note(snapshots: &mut BTreeMap<u64, State>, node: &Node) {
    let snapshot = node.store.snapshot();
    snapshots.insert(snapshot.sequence(), state(&snapshot));
}

#[test]
fn a_cut_is_exactly_its_snapshot_whatever_has_been_written_since() {
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let small_rows = [2, 512][seed as usize % 2];
        let (mut node, peer) = (cutting(ScopeSet::Everything, small_rows), Node::depot());
        let places = ["a", "b"].map(|name| Location::of(ScopeId::named(name)));
        let mut snapshots = BTreeMap::new();
        for value in 0..60 {
            let writer = *[&node, &node, &peer].choose(&mut random).unwrap();
            let rows = Vec::from_iter(writer.rows().into_keys());
            let some = Vec::from_iter(rows.choose_multiple(&mut random, 4).copied());
            let place = *places.choose(&mut random).unwrap();
            match (random.random_range(0..10), some.first()) {
                (0 | 1, _) | (_, None) => _ = writer.insert(place, 5),
                (2, Some(key)) => writer.delete(*key),
                (3, Some(key)) => writer.relocate(*key, place),
                (4 | 5, _) => {
                    peer.pull(&node);
                    node.pull(&peer);
                }
                (dice, _) => writer.set(&some, [LEFT, RIGHT][dice % 2], value),
            }
            note(&mut snapshots, &node);
            if value % 25 == 24 {
                node = node.restart();
            }
        }
        assert!(assert_cuts_are(&snapshots, &node) > 20);
    }
}

#[test]
fn commits_that_pass_a_merge_lose_no_cell_of_an_earlier_cut() {
    let (node, peer) = (cutting(ScopeSet::Everything, 4), Node::depot());
    let (rows, mut snapshots) = (node.insert(Location::GLOBAL, 20), BTreeMap::new());
    note(&mut snapshots, &node);
    peer.pull(&node);
    peer.set(&rows, LEFT, 1);
    let hits = node.breakpoint.set(rows[10]);
    std::thread::scope(|scope| {
        scope.spawn(|| node.pull(&peer));
        let _stopped = hits.recv().unwrap();
        // These take other cells from the very dots that the merge takes some from.
        node.set(&rows[..2], RIGHT, 2);
        node.set(&rows[2..12], RIGHT, 3);
    });
    note(&mut snapshots, &node);
    node.set(&rows, RIGHT, 4);
    note(&mut snapshots, &node);
    assert_eq!(assert_cuts_are(&snapshots, &node), 3);
}

#[test]
fn a_node_without_a_peer_keeps_nothing_and_nor_is_what_came_before_kept_later() {
    let node = Node::depot().restart_with(|options| options.cut_rows = 1 << 20);
    let rows = node.insert(Location::GLOBAL, 100);
    node.set(&rows, LEFT, 1);
    assert!(node.store.snapshot().cuts().unwrap().is_none());
    node.store.keep_cuts().unwrap();
    node.set(&rows, LEFT, 2);
    assert_eq!(node.store.cut_bytes(), 0);
    node.set(&rows, LEFT, 3);
    assert!(node.store.cut_bytes() > 0 && states_of_cuts(&node).is_none());
}

#[test]
fn cuts_have_only_the_end_of_a_first_copy() {
    let (depot, node) = (Node::depot(), cutting(ScopeSet::Everything, 4));
    let rows = depot.insert(Location::GLOBAL, 300);
    node.pull(&depot);
    let copy = state(&node.store.snapshot());
    let (&lane, (_, items)) = copy.iter().find(|(_, it)| it.1.len() >= 300).unwrap();
    let (base, end) = (items.len() - 4 * 32, items.len());

    node.set(&rows, LEFT, 1);
    let cuts = node.store.snapshot().cuts().unwrap().unwrap();
    assert!(cuts.marks(lane, base as u64 - 1).unwrap().is_none());
    let first_cut = cuts.marks(lane, base as u64).unwrap().unwrap().marks[0].cut;
    let sent = cuts.items(first_cut, lane, (base as u64, end as u64));
    assert!(sent.map(Result::unwrap).eq(items[base..].iter().cloned()));
    assert_eq!(cuts.kept_items(0, lane, (0, base as u64)).count(), 0);
}

/// How many cells were ever at the dots of the node's small commits, as far as it can still tell.
fn cells_ever_written(node: &Node) -> usize {
    // Removals show from the next change on.
    node.commit(|draft, _| draft.put_local(b"now", b""));
    let cuts = node.store.snapshot().cuts().unwrap().unwrap();
    let items = cuts.items(0, (ScopeId::GLOBAL, node.store.writers()[0]), (0, 1 << 20));
    items.map(|item| item.unwrap().cells.len()).sum()
}

#[test]
fn cuts_and_their_cells_go_after_fourteen_days() {
    for cut_rows in [1, 1 << 20] {
        let node = cutting(ScopeSet::Everything, 512).restart_with(|it| it.cut_rows = cut_rows);
        let rows = node.insert(Location::GLOBAL, 10);
        let live = cells_ever_written(&node);
        node.set(&rows, LEFT, 1);
        node.skew.store(13 * DAY, Ordering::Relaxed);
        node.store.trim_cuts().unwrap();
        assert_eq!(cells_ever_written(&node), live + 10);
        node.skew.store(16 * DAY, Ordering::Relaxed);
        node.store.trim_cuts().unwrap();
        assert_eq!(
            (cells_ever_written(&node), node.store.cut_bytes()),
            (live, 0)
        );
        assert!(states_of_cuts(&node).is_none());
    }
}

#[test]
fn a_tablet_keeps_its_cuts_for_as_long_as_no_peer_has_their_commits() {
    let node = cutting(ScopeSet::only([]), 512);
    let rows = node.insert(Location::GLOBAL, 10);
    node.set(&rows, LEFT, 1);
    node.skew.store(40 * DAY, Ordering::Relaxed);
    node.store.trim_cuts().unwrap();
    node.set(&rows, LEFT, 2);
    assert_eq!(states_of_cuts(&node).unwrap().len(), 3);
}

#[test]
fn what_is_kept_stays_within_its_limit_with_or_without_trimming() {
    const LIMIT: u64 = 40_000;
    for is_trimmed in [true, false] {
        let node = cutting(ScopeSet::Everything, 512).restart_with(|it| it.cut_bytes = Some(LIMIT));
        let rows = node.insert(Location::GLOBAL, 20);
        for value in 0..100 {
            node.set(&rows, LEFT, value);
            if is_trimmed {
                node.store.trim_cuts().unwrap();
            }
            assert!(node.store.cut_bytes() <= LIMIT + 1000);
        }
        node.store.trim_cuts().unwrap();
        assert!(cells_ever_written(&node) < 60 + LIMIT as usize / 100);
        // The newest cuts have stayed.
        let cuts = node.store.snapshot().cuts().unwrap().unwrap();
        let marks = cuts.marks((ScopeId::GLOBAL, node.store.writers()[0]), 20 * 98);
        assert!(!is_trimmed || marks.unwrap().unwrap().marks.len() == 3);
    }
}

#[test]
fn a_scope_that_is_given_up_leaves_no_kept_cell() {
    let scope = ScopeId::named("a");
    let node = cutting(ScopeSet::only([scope]), 512);
    let (rows, writer) = (
        node.insert(Location::of(scope), 10),
        node.store.writers()[0],
    );
    node.set(&rows, LEFT, 1);
    let delivered = node.store.snapshot();
    node.store
        .drop_scopes(&ScopeSet::only([]), &delivered)
        .unwrap();
    let cuts = node.store.snapshot().cuts().unwrap().unwrap();
    assert_eq!(cuts.items(0, (scope, writer), (0, 20)).count(), 0);
    assert_eq!(node.store.cut_bytes(), 0);
}

#[test]
fn a_repair_has_the_cuts_forgotten_unless_it_brings_nothing_new() {
    let (node, peer) = (cutting(ScopeSet::Everything, 512), Node::depot());
    let rows = peer.insert(Location::GLOBAL, 2);
    let repair = |row: RowKey| {
        let mut batch = node.store.batch();
        batch
            .add_row(row, peer.store.snapshot().document(row).unwrap())
            .unwrap();
        Publication::new(vec![batch], VersionVector::new())
    };
    // The sender leaves a row out behind a true head.
    let short = Publication::new(repair(rows[0]).batches, node.fetch(&peer).heads);
    node.store.publish(short).unwrap();
    node.store.publish(repair(rows[0])).unwrap();
    assert!(states_of_cuts(&node).is_some());
    let mut mending = repair(rows[1]);
    mending.mends = Some(node.store.snapshot().sequence());
    node.store.publish(mending).unwrap();
    assert_eq!(node.rows().len(), 2);
    assert!(node.store.snapshot().cuts().unwrap().is_some() && !node.store.has_cut_since(0));
}
