//! Rows that change scope.

use rand::prelude::*;
use siding_store::*;

use crate::node::*;

const SCOPES: [ScopeId; 3] = [ScopeId(1), ScopeId(2), ScopeId(3)];
const A: ScopeId = SCOPES[0];
const B: ScopeId = SCOPES[1];

fn child_of(parent: RowKey, scope: ScopeId) -> Location {
    Location {
        scope,
        parent: Some(parent),
    }
}

#[test]
fn late_edits_and_late_descendants_follow_a_moved_row_in_the_same_publish() {
    for small_rows in [0, 512] {
        let [depot, in_a, in_b] = [
            ScopeSet::Everything,
            ScopeSet::only([A]),
            ScopeSet::only([B]),
        ]
        .map(|holdings| Node::new(holdings, small_rows));
        let parent = depot.insert(Location::of(A), 1)[0];
        let early = depot.insert(child_of(parent, A), 1)[0];
        in_a.pull(&depot);
        depot.relocate(parent, Location::of(B));
        in_a.set(&[parent], LEFT, 5);
        let late = in_a.insert(child_of(parent, A), 1)[0];
        let grandchild = in_a.insert(child_of(late, A), 1)[0];

        depot.pull(&in_a);
        in_b.pull(&depot);
        in_a.pull(&depot);
        let expected = [
            (parent, (B, 5, 0)),
            (early, (B, 0, 0)),
            (late, (B, 0, 0)),
            (grandchild, (B, 0, 0)),
        ]
        .into();
        assert_eq!((depot.rows(), in_a.rows().len()), (expected, 0));
        assert_eq!(in_b.rows(), depot.rows());
        [depot, in_a, in_b].iter().for_each(Node::assert_sound);
    }
}

#[test]
fn a_late_child_is_with_a_parent_that_has_come_back_whichever_news_comes_first() {
    for (small_rows, is_drag_first) in [(0, false), (0, true), (512, false), (512, true)] {
        let [depot, other] = [(); 2].map(|()| Node::depot());
        let tablet = Node::new(ScopeSet::only([A]), small_rows);
        let parent = depot.insert(Location::of(A), 1)[0];
        tablet.pull(&depot);
        let late = tablet.insert(child_of(parent, A), 1)[0];
        tablet.insert(child_of(late, A), 1);
        let expected = tablet.rows();
        depot.relocate(parent, Location::of(B));
        other.pull(&depot);
        other.relocate(parent, Location::of(A));
        depot.pull(&tablet);

        let peers = if is_drag_first {
            [&depot, &other]
        } else {
            [&other, &depot]
        };
        for peer in peers {
            tablet.pull(peer);
            tablet.assert_sound();
        }
        assert_eq!(tablet.rows(), expected);
        depot.pull(&tablet);
        assert_eq!(depot.rows(), expected);
    }
}

#[test]
fn a_child_that_has_changed_its_parent_or_died_elsewhere_does_not_come_back() {
    for small_rows in [0, 512] {
        let (depot, tablet) = (Node::depot(), Node::new(ScopeSet::only([A]), small_rows));
        let parent = depot.insert(Location::of(A), 1)[0];
        let other_parent = depot.insert(Location::of(B), 1)[0];
        let children = depot.insert(child_of(parent, A), 2);
        depot.relocate(parent, Location::of(B));
        tablet.pull(&depot);
        depot.relocate(children[0], child_of(other_parent, B));
        depot.delete(children[1]);
        depot.relocate(parent, Location::of(A));
        tablet.pull(&depot);
        assert_eq!(Vec::from_iter(tablet.rows().into_keys()), [parent]);
        tablet.assert_sound();
    }
}

/// The depot takes a row from the global scope to B, as 0.3.0 did. The tablet has not heard of that, nor of the row's last edit.
fn withdrawn_behind_a_tablets_back() -> (Node, Node, RowKey) {
    withdrawn_after_edits_of(&[RIGHT])
}

fn withdrawn_after_edits_of(columns: &[ColumnId]) -> (Node, Node, RowKey) {
    let (depot, tablet) = (Node::depot(), Node::new(ScopeSet::only([A]), 512));
    let key = depot.insert(Location::GLOBAL, 1)[0];
    tablet.pull(&depot);
    for column in columns {
        depot.set(&[key], *column, 2);
    }
    depot.commit(|draft, now| {
        let seen = now.document(key).unwrap();
        let moved = draft.update::<&[u8]>(key, &seen, Location::of(B), []);
        moved.unwrap();
        let mut cells = Vec::new();
        for cell in seen.columns() {
            cells.push(cell.withdrawal());
            cells.push(Cell {
                scope: B,
                version: cell.version.converted(),
                ..cell.clone()
            });
        }
        draft.adopt(key, Document::from_cells(cells)).unwrap();
    });
    // The tablet's move must be the later one.
    let rival = depot.store.snapshot().document(key).unwrap();
    let rival = rival.location_cell().unwrap().version;
    while system_clock() <= rival.time.micros + 2000 {
        std::thread::yield_now();
    }
    (depot, tablet, key)
}

#[test]
fn a_withdrawal_leaves_a_row_its_values_where_another_node_has_moved_it() {
    let (depot, tablet, key) = withdrawn_behind_a_tablets_back();
    tablet.relocate(key, Location::of(A));

    tablet.pull(&depot);
    assert_eq!(tablet.rows(), [(key, (A, 0, 0))].into());
    depot.pull(&tablet);
    tablet.pull(&depot);
    assert_eq!(tablet.rows(), [(key, (A, 0, 2))].into());
    [depot, tablet].iter().for_each(Node::assert_sound);
}

#[test]
fn a_row_that_is_withdrawn_under_the_transaction_that_moves_it_is_never_shown_empty() {
    let (depot, tablet, key) = withdrawn_behind_a_tablets_back();
    let seen = tablet.store.snapshot().document(key).unwrap();
    tablet.pull(&depot);
    tablet.commit(|draft, _| {
        let moved = draft.update::<&[u8]>(key, &seen, Location::of(A), []);
        moved.unwrap();
    });
    assert!(tablet.rows().is_empty());
    tablet.assert_sound();
    depot.pull(&tablet);
    tablet.pull(&depot);
    assert_eq!(tablet.rows(), [(key, (A, 0, 2))].into());
    [depot, tablet].iter().for_each(Node::assert_sound);
}

#[test]
fn a_withdrawn_row_that_another_node_keeps_in_the_global_scope_is_never_shown_empty() {
    let (depot, tablet, key) = withdrawn_behind_a_tablets_back();
    let parent = tablet.insert(Location::GLOBAL, 1)[0];
    tablet.relocate(key, child_of(parent, ScopeId::GLOBAL));

    tablet.pull(&depot);
    assert!(!tablet.store.snapshot().document(key).unwrap().is_visible());
    tablet.assert_sound();
    depot.pull(&tablet);
    tablet.pull(&depot);
    assert_eq!(tablet.rows()[&key], (ScopeId::GLOBAL, 0, 2));
    [depot, tablet].iter().for_each(Node::assert_sound);
}

#[test]
fn a_row_that_0_3_0_withdrew_after_overwriting_all_its_values_is_never_shown_empty() {
    let (depot, tablet, key) = withdrawn_after_edits_of(&[LEFT, RIGHT]);
    let parent = tablet.insert(Location::GLOBAL, 1)[0];
    tablet.relocate(key, child_of(parent, ScopeId::GLOBAL));

    tablet.pull(&depot);
    assert_eq!(tablet.rows().get(&key), None, "it is shown with no values");
    depot.pull(&tablet);
    tablet.pull(&depot);
    assert_eq!(tablet.rows()[&key], (ScopeId::GLOBAL, 2, 2));
    [depot, tablet].iter().for_each(Node::assert_sound);
}

/// The tablet moves the row to A with a new value, in a transaction under which the withdrawal has come.
fn moved_with_one_new_value_only() -> (Node, Node, RowKey) {
    let (depot, tablet, key) = withdrawn_after_edits_of(&[LEFT, RIGHT]);
    let seen = tablet.store.snapshot().document(key).unwrap();
    tablet.pull(&depot);
    tablet.commit(|draft, _| {
        let values = [(LEFT, 7_u64.to_be_bytes())];
        draft.update(key, &seen, Location::of(A), values).unwrap();
    });
    (depot, tablet, key)
}

#[test]
fn a_row_is_not_shown_with_only_the_values_that_were_written_after_its_withdrawal() {
    let (depot, tablet, key) = moved_with_one_new_value_only();
    assert_eq!(tablet.rows().get(&key), None, "it is shown in part");
    depot.pull(&tablet);
    tablet.pull(&depot);
    assert_eq!(tablet.rows(), [(key, (A, 7, 2))].into());
    [depot, tablet].iter().for_each(Node::assert_sound);
}

#[test]
fn a_row_does_not_wait_for_good_for_withdrawn_values_that_were_lost_with_their_depot() {
    let (lost, tablet, key) = moved_with_one_new_value_only();
    let successor = Node::depot();
    successor.pull(&tablet);
    tablet.pull(&successor);
    for node in [&successor, &tablet] {
        let row = node.store.snapshot().document(key).unwrap();
        assert!(row.is_visible());
        assert_eq!(row.value(LEFT), Some(&7_u64.to_be_bytes()[..]));
        node.assert_sound();
    }

    // They count if they turn up after all.
    successor.pull(&lost);
    tablet.pull(&successor);
    assert_eq!(tablet.rows(), [(key, (A, 7, 2))].into());
    [successor, tablet].iter().for_each(Node::assert_sound);
}

/// 0.3.0 kept one value of a row whose withdrawal it released, and wrote nothing for the other.
#[test]
fn a_row_that_0_3_0_rescued_stays_in_sight_when_its_last_copy_is_overwritten() {
    for home in [B, ScopeId::GLOBAL] {
        let (depot, _, key) = withdrawn_after_edits_of(&[LEFT, RIGHT]);
        let mut row = depot.store.snapshot().document(key).unwrap();
        row.retain(|cell| (cell.scope, cell.column) != (B, RIGHT));
        let tablet = Node::new(ScopeSet::only([B]), 512);
        tablet.commit(|draft, _| draft.adopt(key, row).unwrap());
        let is_shown = || tablet.store.snapshot().document(key).unwrap().is_visible();
        assert!(is_shown());
        tablet.set(&[key], LEFT, 9);
        assert!(is_shown(), "after its update");
        tablet.relocate(key, Location::of(home));
        assert!(is_shown(), "in {home:?}");
    }
}

#[test]
fn a_scope_is_dropped_only_as_it_was_delivered_and_can_come_back() {
    let (depot, tablet) = (Node::depot(), Node::new(ScopeSet::only([A, B]), 512));
    let keys = [
        tablet.insert(Location::of(A), 1),
        tablet.insert(Location::of(B), 1),
    ]
    .concat();
    let too_early = tablet.store.snapshot();
    tablet.set(&keys, LEFT, 1);
    assert!(matches!(
        tablet.store.drop_scopes(&ScopeSet::only([A]), &too_early),
        Err(Error::ScopeChanged)
    ));
    depot.pull(&tablet);
    tablet
        .store
        .drop_scopes(&ScopeSet::only([A]), &tablet.store.snapshot())
        .unwrap();
    assert_eq!(
        (
            tablet.rows().len(),
            tablet.store.snapshot().scopes().unwrap()
        ),
        (1, vec![ScopeId::GLOBAL, A])
    );

    let mut regain = Publication::default();
    regain.gained = Some(ScopeSet::only([B]));
    tablet.store.publish(regain).unwrap();
    tablet.insert(Location::of(B), 1);
    tablet.pull(&depot);
    depot.pull(&tablet);
    assert_eq!((tablet.rows().len(), tablet.rows()), (3, depot.rows()));
    tablet.assert_sound();
}

#[test]
fn a_waiting_commit_keeps_its_writer_unless_a_dropped_scope_has_come_back() {
    for (rows, scope) in [(1, A), (600, A), (1, B), (600, B)] {
        let (depot, tablet) = (Node::depot(), Node::new(ScopeSet::only([A, B]), 512));
        tablet.insert(Location::of(B), rows);
        depot.pull(&tablet);
        let store = &tablet.store;
        let mut draft = store.draft(&store.snapshot());
        for _ in 0..rows {
            let key = RowKey::new(TABLE, store.new_row_id(TABLE, scope));
            let cells = [LEFT, RIGHT].map(|it| (it, 0u64.to_be_bytes()));
            draft.insert(key, Location::of(scope), cells).unwrap();
        }
        let proposal = store.propose(draft).unwrap();
        let author = proposal.version.author;

        let delivered = store.snapshot();
        store.drop_scopes(&ScopeSet::only([A]), &delivered).unwrap();
        if scope == B {
            let mut regain = Publication::default();
            regain.gained = Some(ScopeSet::only([B]));
            store.publish(regain).unwrap();
        }
        store.decide(proposal).unwrap();
        let head = store.snapshot().head(scope, author).unwrap();
        assert_eq!(head.is_some(), scope == A);
        depot.pull(&tablet);
        assert_eq!(depot.rows().len(), 2 * rows);
        tablet.assert_sound();
    }
}

/// Random inserts, edits, moves, changes of parent and deletes on nodes that hold different scopes.
#[test]
fn every_row_ends_in_one_scope_with_its_parent() {
    std::thread::scope(|threads| {
        for seed in 0..24 {
            threads.spawn(move || random_moves(seed));
        }
    });
}

fn random_moves(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let partial = [&SCOPES[..1], &SCOPES[..2], &SCOPES[1..]]
        .map(|scopes| ScopeSet::only(scopes.iter().copied()));
    let holdings = [ScopeSet::Everything, ScopeSet::Everything]
        .into_iter()
        .chain(partial);
    let nodes: Vec<_> = holdings
        .map(|held| Node::new(held, *[1, 512].choose(&mut random).unwrap()))
        .collect();
    let (mut inserted, mut deleted) = (Vec::new(), Vec::new());
    for step in 1..150 {
        let node = nodes.choose(&mut random).unwrap();
        let (snapshot, rows) = (node.store.snapshot(), node.rows());
        let scope = SCOPES
            .into_iter()
            .filter(|scope| snapshot.holdings().contains(*scope))
            .choose(&mut random)
            .unwrap();
        let is_root = |key: &RowKey| {
            snapshot
                .document(*key)
                .unwrap()
                .location()
                .unwrap()
                .parent
                .is_none()
        };
        let root = rows.keys().copied().filter(is_root).choose(&mut random);
        match (
            random.random_range(0..20),
            rows.keys().copied().choose(&mut random).zip(root),
        ) {
            (0, _) | (_, None) => inserted.extend(node.insert(Location::of(scope), 1)),
            (1..3, Some((key, _))) => inserted.extend(node.insert(child_of(key, rows[&key].0), 1)),
            (3..7, Some((key, _))) => node.set(&[key], LEFT, step),
            (7..11, Some((_, root))) => node.relocate(root, Location::of(scope)),
            (11, Some((key, root))) if !is_root(&key) => {
                node.relocate(key, child_of(root, rows[&root].0))
            }
            (12, Some((key, _))) if step % 2 == 0 => {
                node.delete(key);
                deleted.push(key);
            }
            _ => nodes[..2].choose(&mut random).map_or((), |depot| {
                depot.pull(node);
                node.pull(depot);
            }),
        }
    }
    for _ in 0..3 {
        nodes.iter().for_each(|node| nodes[0].pull(node));
        nodes.iter().for_each(|node| node.pull(&nodes[0]));
    }
    let (depot, all) = (nodes[0].store.snapshot(), nodes[0].rows());
    assert!(
        inserted
            .iter()
            .all(|key| all.contains_key(key) != deleted.contains(key)),
        "seed {seed}"
    );
    for (key, (scope, ..)) in &all {
        let parent = depot.document(*key).unwrap().location().unwrap().parent;
        assert!(
            parent
                .and_then(|parent| all.get(&parent))
                .is_none_or(|parent| parent.0 == *scope),
            "seed {seed}"
        );
    }
    for node in &nodes {
        let (snapshot, mut expected) = (node.store.snapshot(), all.clone());
        expected.retain(|_, (scope, ..)| snapshot.holdings().contains(*scope));
        assert_eq!(node.rows(), expected, "seed {seed}");
        for scope in snapshot.scopes().unwrap() {
            let summary =
                |snapshot: &Snapshot| snapshot.summary(scope, Dot::MIN..=Dot::MAX).unwrap();
            assert_eq!(summary(&snapshot), summary(&depot), "seed {seed}");
        }
        node.assert_sound();
    }
}

#[test]
fn a_tablet_cannot_reach_into_another_scope_by_inventing_a_move() {
    for small_rows in [0, 512] {
        let (depot, tablet) = (
            Node::new(ScopeSet::Everything, small_rows),
            Node::new(ScopeSet::only([A]), 512),
        );
        let theirs = depot.insert(Location::of(B), 3);
        let own = tablet.insert(Location::of(A), 1)[0];
        depot.pull(&tablet);
        let before = depot.rows();

        let writer = tablet.store.writers()[0];
        let forged = [
            (theirs[0], LEFT, 9u64.to_be_bytes().as_slice().into()),
            (theirs[1], ColumnId::LOCATION, Location::of(A).encode()),
            (theirs[1], ColumnId::RELOCATION, Location::of(A).encode()),
            (own, ColumnId::LOCATION, Location::of(B).encode()),
        ];
        let mut batch = depot.store.batch();
        for (position, (key, column, value)) in (2..).zip(forged) {
            let (version, place) = (
                Version {
                    time: HybridTimestamp::at(1 << 57),
                    author: writer,
                },
                Dot::new(writer, position),
            );
            let cell = Cell {
                scope: A,
                column,
                version,
                place,
                erased: false,
                value,
                seal: None,
                edit: None,
            };
            batch
                .add(Item {
                    key,
                    scope: A,
                    place,
                    cells: vec![cell],
                })
                .unwrap();
        }
        depot
            .store
            .publish(Publication::new(vec![batch], VersionVector::new()))
            .unwrap();
        assert_eq!(depot.rows(), before);

        let impostor = tablet.insert(child_of(theirs[2], A), 1)[0];
        depot.pull(&tablet);
        assert_eq!(depot.rows()[&impostor].0, A);
    }
}

/// The thief tries with a row that the depot has, and with one of its own that the depot lacks.
#[test]
fn a_row_without_a_location_is_no_way_into_another_scope() {
    for small_rows in [0, 512] {
        let (depot, tablet) = (
            Node::new(ScopeSet::Everything, small_rows),
            Node::new(ScopeSet::only([A]), 512),
        );
        let theirs = depot.insert(Location::of(B), 1)[0];
        let invented = tablet.insert(Location::of(A), 1)[0];
        let all_of_b = || {
            depot
                .store
                .snapshot()
                .summary(B, Dot::MIN..=Dot::MAX)
                .unwrap()
        };
        let (before, writer) = (all_of_b(), tablet.store.writers()[0]);
        let steps: [(ColumnId, CellValue); 4] = [
            (ColumnId::link(B), B.0.to_be_bytes().as_slice().into()),
            (LEFT, 9u64.to_be_bytes().as_slice().into()),
            (ColumnId::LOCATION, Location::of(B).encode()),
            (ColumnId::RELOCATION, Location::of(B).encode()),
        ];
        let forged = steps
            .into_iter()
            .flat_map(|step| [(theirs, step.clone()), (invented, step)]);
        for (position, (key, (column, value))) in (2..).zip(forged) {
            let (version, place) = (
                Version {
                    time: HybridTimestamp::at(1 << 57),
                    author: writer,
                },
                Dot::new(writer, position),
            );
            let mut batch = depot.store.batch();
            let cell = Cell {
                scope: A,
                column,
                version,
                place,
                erased: false,
                value,
                seal: None,
                edit: None,
            };
            batch
                .add(Item {
                    key,
                    scope: A,
                    place,
                    cells: vec![cell],
                })
                .unwrap();
            depot
                .store
                .publish(Publication::new(vec![batch], VersionVector::new()))
                .unwrap();
            assert_eq!(
                (all_of_b(), depot.rows()),
                (before, [(theirs, (B, 0, 0))].into())
            );
        }
    }
}

/// Enough for several waves and rounds, among rows that stay, and with some that are too large to be read together.
#[test]
fn thousands_of_descendants_of_any_size_follow_their_parents() {
    let (depot, other) = (Node::depot(), Node::depot());
    let mut generations = vec![depot.insert(Location::of(A), 100)];
    for count in [3000, 15_000] {
        let keys = Vec::from_iter(
            (0..count).map(|_| RowKey::new(TABLE, depot.store.new_row_id(TABLE, A))),
        );
        depot.commit(|draft, _| {
            for (number, (key, parent)) in keys
                .iter()
                .zip(generations.last().unwrap().iter().cycle())
                .enumerate()
            {
                let padding = vec![1; if number < 20 { 200_000 } else { 0 }];
                let values = [
                    (LEFT, &[0; 8][..]),
                    (RIGHT, &[0; 8]),
                    (ColumnId(RIGHT.0 + 1), &padding),
                ];
                draft.insert(*key, child_of(*parent, A), values).unwrap();
            }
        });
        generations.push(keys);
    }
    other.pull(&depot);
    depot.commit(|draft, snapshot| {
        for key in generations[0].iter().step_by(2) {
            draft
                .update(
                    *key,
                    &snapshot.document(*key).unwrap(),
                    Location::of(B),
                    [(LEFT, [0; 8])],
                )
                .unwrap();
        }
    });
    other.pull(&depot);
    let expected = generations.iter().flat_map(|keys| {
        keys.iter()
            .copied()
            .zip([(B, 0, 0), (A, 0, 0)].into_iter().cycle())
    });
    assert!(depot.rows() == expected.collect() && other.rows() == depot.rows());
    [depot, other].iter().for_each(Node::assert_sound);
}

/// As one item it was too large for any frame, and nothing could be synced after it.
#[test]
fn a_row_that_has_outgrown_a_write_moves_in_several_items() {
    let depot = Node::depot();
    let (key, half) = (
        depot.insert(Location::of(A), 1)[0],
        vec![0; ROW_BYTES_MAX / 2 + 1],
    );
    for column in [ColumnId(RIGHT.0 + 1), ColumnId(RIGHT.0 + 2)] {
        depot.commit(|draft, now| {
            draft
                .update(
                    key,
                    &now.document(key).unwrap(),
                    Location::of(A),
                    [(column, &half)],
                )
                .unwrap()
        });
    }
    depot.relocate(key, Location::of(B));
    let items = depot
        .store
        .snapshot()
        .items(B, Dot::MIN..=Dot::MAX)
        .map(Result::unwrap);
    let sizes = items.map(|item| {
        item.cells
            .iter()
            .map(|cell| cell.value.len())
            .sum::<usize>()
            / half.len()
    });
    assert_eq!(Vec::from_iter(sizes), [1, 1]);
}

#[test]
fn a_move_writes_no_more_rows_for_the_scopes_that_the_row_has_visited() {
    let costs = costs_of_moves_through_new_scopes();
    assert_eq!(costs[38].0, costs[1].0, "{costs:?}");
}

#[test]
#[should_panic(expected = "records have grown")] // Open bug: SYNC-290
fn a_move_writes_no_more_heads_for_the_scopes_that_the_row_has_visited() {
    let costs = costs_of_moves_through_new_scopes();
    assert_eq!(costs[38].1, costs[1].1, "records have grown");
}

/// What each writes: its heads, items and cells of rows, and its records.
fn costs_of_moves_through_new_scopes() -> Vec<((u64, usize, usize), u64)> {
    let depot = Node::depot();
    let parent = depot.insert(Location::of(ScopeId(100)), 1)[0];
    depot.insert(child_of(parent, ScopeId(100)), 10);
    let mut costs = Vec::new();
    for scope in (101..140).map(ScopeId) {
        let before = depot.store.snapshot();
        depot.relocate(parent, Location::of(scope));
        let after = depot.store.snapshot();
        let (mut heads, mut records, mut items, mut cells) = (0, 0, 0, 0);
        for scope in after.scopes().unwrap() {
            for head in after.heads(scope, WriterId::MIN..=WriterId::MAX) {
                let (writer, head) = head.unwrap();
                let old = before.head(scope, writer).unwrap();
                let first = old.map_or(0, |old| old.position) + 1;
                if first > head.position {
                    continue;
                }
                let items_before = items;
                let news = Dot::new(writer, first)..=Dot::new(writer, head.position);
                for item in after.items(scope, news) {
                    items += 1;
                    cells += item.unwrap().cells.len();
                }
                let is_record = items == items_before && head.needs.is_empty();
                *(if is_record { &mut records } else { &mut heads }) += 1;
            }
        }
        // For each scope that the rows have lived in: a departure, and a clearance where they leave and where they arrive.
        assert!(records <= 3 * (scope.0 - 100), "{records} records");
        costs.push(((heads, items, cells), records));
    }
    costs
}

/// Publishes cells in scope A as a tablet's next item, with no head. Links' signatures are for sync
/// to check, so any bytes will do for those.
fn publish_forgery(depot: &Node, key: RowKey, cells: &[(ColumnId, Version, &[u8])]) {
    let known = depot.store.snapshot().items(A, Dot::MIN..=Dot::MAX);
    let place = Dot::new(WriterId(666), known.count() as u64 + 1);
    let cells = cells.iter().map(|(column, version, value)| Cell {
        scope: A,
        column: *column,
        version: *version,
        place,
        erased: false,
        value: CellValue::from_slice(value),
        seal: None,
        edit: None,
    });
    let item = Item {
        key,
        scope: A,
        place,
        cells: cells.collect(),
    };
    let mut batch = depot.store.batch();
    batch.add(item).unwrap();
    let publication = Publication::new(vec![batch], VersionVector::new());
    depot.store.publish(publication).unwrap();
}

fn version_at(micros: u64) -> Version {
    Version {
        time: HybridTimestamp::at(micros),
        author: WriterId::MIN,
    }
}

#[test]
fn a_chain_of_moves_counts_only_if_it_starts_where_the_row_was_born() {
    for small_rows in [0, 512] {
        let depot = Node::new(ScopeSet::Everything, small_rows);
        let birthplace = ScopeId(10);
        let key = depot.insert(Location::of(birthplace), 1)[0];
        let claim = Location::of(A).encode();
        let chain =
            |start: ScopeId| [&start.0.to_be_bytes()[..], &[0; 96], &A.0.to_be_bytes()].concat();
        for start in [A, ScopeId::GLOBAL, ScopeId(11), birthplace] {
            let cells = [
                (ColumnId::RELOCATION, version_at(9), &claim[..]),
                (ColumnId::link(A), version_at(2), &chain(start)),
            ];
            publish_forgery(&depot, key, &cells);
            assert_eq!(depot.rows()[&key].0 == A, start == birthplace);
        }

        // Nor can a proof be overwritten with a link that has none.
        let unsigned = A.0.to_be_bytes();
        publish_forgery(
            &depot,
            key,
            &[(ColumnId::link(A), version_at(9), &unsigned)],
        );
        let row = depot.store.snapshot().document(key).unwrap();
        let link = row
            .cells()
            .iter()
            .find(|cell| (cell.scope, cell.column) == (A, ColumnId::link(A)));
        assert_eq!(link.unwrap().value[..], chain(birthplace));
        depot.assert_sound();
    }
}

#[test]
fn a_claim_neither_keeps_a_deleted_row_from_being_collected_nor_brings_it_back() {
    for small_rows in [0, 512] {
        let depot = Node::new(ScopeSet::Everything, small_rows);
        let keys = depot.insert(Location::of(B), 2);
        let row = depot.store.snapshot().document(keys[0]).unwrap();
        let root = row.cell(ColumnId::LOCATION).unwrap();
        let here = Location::of(A).encode();
        let claim = [
            (ColumnId::LOCATION, root.version, &root.value[..]),
            (ColumnId::RELOCATION, version_at(9), &here),
        ];
        publish_forgery(&depot, keys[0], &claim);
        keys.iter().for_each(|key| depot.delete(*key));
        let cutoffs = depot.store.snapshot().cutoffs().unwrap();
        assert_eq!(depot.store.collect(&cutoffs).unwrap().collected, 2);
        publish_forgery(&depot, keys[1], &claim);

        let snapshot = depot.store.snapshot();
        assert_eq!(snapshot.items(B, Dot::MIN..=Dot::MAX).count(), 0);
        assert!(
            keys.iter()
                .all(|key| snapshot.document(*key).unwrap().is_empty())
        );
        depot.assert_sound();
    }
}

#[test]
fn an_edit_to_a_moved_row_that_was_lost_here_is_kept_until_its_proof_is_back() {
    let (depot, tablet) = (Node::depot(), Node::new(ScopeSet::only([B]), 512));
    let key = depot.insert(Location::of(A), 1)[0];
    depot.relocate(key, Location::of(B));
    tablet.pull(&depot);
    let whole = depot.store.snapshot().document(key).unwrap();
    depot.store.lose_rows([key].into()).unwrap();
    tablet.set(&[key], LEFT, 7);
    depot.pull(&tablet);
    let depot = depot.restart();

    let mut batch = depot.store.batch();
    batch.add_row(key, whole).unwrap();
    let mut repair = Publication::new(vec![batch], VersionVector::new());
    repair.mends = Some(depot.store.snapshot().sequence());
    depot.store.publish(repair).unwrap();
    assert_eq!(depot.rows(), [(key, (B, 7, 0))].into());
    depot.assert_sound();
}

#[test]
fn what_a_thief_has_left_for_a_row_does_not_count_when_the_row_comes_to_its_scope() {
    for small_rows in [0, 512] {
        let depot = Node::new(ScopeSet::Everything, small_rows);
        let mate = Node::new(ScopeSet::only([A]), small_rows);
        let parent = depot.insert(Location::of(B), 1)[0];
        let child = depot.insert(child_of(parent, B), 1)[0];
        let future = version_at(system_clock() + 1_000_000_000);
        for node in [&depot, &mate] {
            publish_forgery(node, parent, &[(LEFT, future, &9u64.to_be_bytes())]);
            publish_forgery(node, child, &[(ColumnId::DELETED, future, &[])]);
        }
        depot.relocate(parent, Location::of(A));
        mate.pull(&depot);
        for node in [&depot, &mate] {
            assert_eq!(
                node.rows(),
                [(parent, (A, 0, 0)), (child, (A, 0, 0))].into()
            );
            node.assert_sound();
        }
    }
}

#[test]
fn a_live_set_from_a_node_that_has_lost_a_moved_row_does_not_take_it_away() {
    let depot = Node::depot();
    let [tablet, mate] = [(); 2].map(|()| Node::new(ScopeSet::only([B]), 512));
    let key = depot.insert(Location::of(A), 1)[0];
    depot.relocate(key, Location::of(B));
    depot.delete(depot.insert(Location::of(B), 1)[0]);
    tablet.pull(&depot);
    mate.pull(&depot);
    let cutoffs = mate.store.snapshot().cutoffs().unwrap();
    assert_eq!(mate.store.collect(&cutoffs).unwrap().collected, 1);
    mate.store.lose_rows([key].into()).unwrap();

    let mut publication = tablet.fetch(&mate);
    publication
        .live_sets
        .push(mate.store.snapshot().live_set(B).unwrap());
    tablet.store.publish(publication).unwrap();
    assert_eq!(tablet.rows(), depot.rows());
}

#[test]
fn an_unproven_cell_stays_so_beside_a_proven_one_of_its_write() {
    // Two stamps that differ only in the flag for "unproven", and a cell with each. See `crdt/src/document/record.rs`.
    let stamp = |flags: u8| [&[flags][..], &[1; 25]].concat();
    let cells = [40, 0, 1, b'a', 41, 1 << 2, 1, b'b'];
    let bytes = [&[2, 52][..], &stamp(4), &stamp(8), &cells].concat();
    let document = Document::decode(&bytes).unwrap();
    assert_eq!(document.cells().len(), 1);

    let mut stored = Vec::new();
    document.encode(&mut stored);
    assert_eq!(stored, bytes);
}

/// A salvage can leave a depot with no horizon by which to tell that the mover needs a live set.
#[test]
fn the_last_word_on_a_late_move_of_a_collected_row_is_of_whoever_keeps_its_root() {
    for small_rows in [0, 512] {
        let [depot, mover, mate] = [(); 3].map(|()| Node::new(ScopeSet::Everything, small_rows));
        let in_b = Node::new(ScopeSet::only([B]), small_rows);
        let key = depot.insert(Location::of(A), 1)[0];
        mover.pull(&depot);
        mate.pull(&depot);
        depot.delete(key);
        let cutoffs = depot.store.snapshot().cutoffs().unwrap();
        assert_eq!(depot.store.collect(&cutoffs).unwrap().collected, 1);
        let send_live_set = |to: &Node| {
            let mut publication = to.fetch(&depot);
            publication.live_sets = vec![depot.store.snapshot().live_set(A).unwrap()];
            to.store.publish(publication).unwrap();
        };
        let is_shown_in_b_after = |speaker: &Node| {
            depot.pull(speaker);
            in_b.pull(&depot);
            in_b.rows().contains_key(&key)
        };

        mover.relocate(key, Location::of(B));
        assert!(!is_shown_in_b_after(&mover));
        for keeper in [&mover, &mate] {
            keeper.pull(&depot);
            assert!(is_shown_in_b_after(keeper), "it has the root");
            send_live_set(keeper);
            assert!(!is_shown_in_b_after(keeper), "it has lost the root");
        }
        for node in [&depot, &mover, &mate, &in_b] {
            node.pull(&depot);
            assert!(node.rows().is_empty());
            node.assert_sound();
        }
    }
}

/// The move loses to a new parent in the same scope, so the node has never seen the row anywhere else. SYNC-970.
#[test]
fn a_child_comes_back_from_a_move_that_has_lost_in_a_merge_of_any_size() {
    let home = ScopeId(2);
    for (away, other_rows) in [(1, 1), (3, 1), (1, 3000), (3, 3000)] {
        let (node, loser, away) = (Node::depot(), Node::depot(), ScopeId(away));
        let [parent, grandparent] = [(); 2].map(|()| node.insert(Location::of(home), 1)[0]);
        let child = node.insert(child_of(parent, home), 1)[0];
        loser.pull(&node);
        loser.relocate(parent, Location::of(away));
        loser.insert(Location::of(away), other_rows);
        // Within one millisecond, either move could win.
        std::thread::sleep(std::time::Duration::from_millis(2));
        node.relocate(parent, child_of(grandparent, home));

        node.pull(&loser);
        let rows = node.rows();
        let scopes = [parent, child].map(|row| rows[&row].0);
        assert_eq!(scopes, [home; 2], "from {away:?} with {other_rows} rows");
        node.assert_sound();
    }
}
