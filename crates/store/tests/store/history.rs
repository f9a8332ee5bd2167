//! What a depot records of all that it applies.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use siding_store::*;

use crate::node::*;

type Rows = BTreeMap<RowKey, BTreeMap<ColumnId, CellValue>>;

fn entries(node: &Node, row: Option<RowId>, transaction: Option<Version>) -> Vec<HistoryEntry> {
    let search = HistorySearch {
        row,
        transaction,
        wants_inserted_values: true,
    };
    let mut history = node.store.snapshot().history(search).unwrap();
    Vec::from_iter(std::iter::from_fn(|| Some(history.advance().unwrap()?.0)))
}

fn visible_rows(node: &Node) -> Rows {
    let rows = node.store.snapshot().rows(TABLE).documents();
    let cells = |row: Document| {
        row.columns()
            .map(|it| (it.column, it.value.clone()))
            .collect()
    };
    Rows::from_iter(rows.map(Result::unwrap).map(|(key, row)| (key, cells(row))))
}

/// The rows that the entries make, each of which must find the values that it says it replaced.
fn replay(entries: Vec<HistoryEntry>) -> Rows {
    let mut rows = Rows::new();
    for entry in entries.into_iter().filter(|it| it.operation.changes_row()) {
        let is_insert = entry.operation == Operation::Insert;
        assert_eq!(rows.contains_key(&entry.key), !is_insert, "{entry:?}");
        let row = rows.entry(entry.key).or_default();
        for value in &entry.values {
            assert_eq!(row.get(&value.column), value.old.as_ref(), "{entry:?}");
            row.extend(value.new.clone().map(|new| (value.column, new)));
        }
        if entry.operation == Operation::Delete {
            rows.remove(&entry.key);
        }
    }
    rows
}

/// A depot whose first copy is behind it.
fn founded(small_rows: usize) -> Node {
    let depot = Node::new(ScopeSet::Everything, small_rows);
    depot.create_index(RIGHT);
    depot
}

#[test]
fn the_entries_and_the_feed_each_give_the_rows_whatever_is_merged() {
    for seed in 0..6 {
        let mut random = StdRng::seed_from_u64(seed);
        let nodes = [2, 4, 512].map(founded);
        let depot = &nodes[seed as usize % 3];
        let places = ["north", "south"].map(|name| Location::of(ScopeId::named(name)));
        let (mut keeper, mut copy) = (HistoryKeeper::default(), Rows::new());
        depot.store.begin_history().unwrap();
        let mut position = depot.store.snapshot().feed_position().unwrap().unwrap();
        for value in 1..120 {
            let node = nodes.choose(&mut random).unwrap();
            let keys = Vec::from_iter(node.rows().into_keys());
            let count = random.random_range(1..12);
            let mut some = Vec::from_iter(keys.choose_multiple(&mut random, count).copied());
            some.sort();
            let place = *places.choose(&mut random).unwrap();
            match (random.random_range(0..10), some.first()) {
                (0 | 1, _) | (_, None) => drop(node.insert(place, count)),
                (2..=4, _) => node.set(&some, *[LEFT, RIGHT].choose(&mut random).unwrap(), value),
                (5, Some(key)) => node.delete(*key),
                (6, Some(key)) => node.relocate(*key, place),
                _ => node.pull(nodes.choose(&mut random).unwrap()),
            }
            if random.random_bool(0.3) {
                keeper.tidy(&depot.store).unwrap();
                let (now, rows) = (depot.store.snapshot(), visible_rows(depot));
                let Some(ChangedRows::Known { rows: changed, .. }) =
                    now.changed_rows(position).unwrap()
                else {
                    panic!("seed {seed}: the feed has a gap");
                };
                for key in changed.values().flatten().map(|it| RowKey::new(TABLE, *it)) {
                    copy.remove(&key);
                    copy.extend(rows.get(&key).map(|row| (key, row.clone())));
                }
                assert_eq!(copy, rows, "seed {seed}");
                position = now.feed_position().unwrap().unwrap();
            }
        }
        let all = entries(depot, None, None);
        for entry in all.iter().step_by(7) {
            let those = |is_one: &dyn Fn(&&HistoryEntry) -> bool| {
                Vec::from_iter(all.iter().filter(is_one).cloned())
            };
            let (row, transaction) = (entry.key.row, entry.transaction);
            assert_eq!(
                entries(depot, Some(row), None),
                those(&|it| it.key.row == row)
            );
            let found = entries(depot, None, Some(transaction));
            assert_eq!(found, those(&|it| it.transaction == transaction));
        }
        assert_eq!(replay(all), visible_rows(depot), "seed {seed}");
    }
}

#[test]
fn a_row_that_a_large_merge_prepares_twice_counts_once() {
    let (depot, peer) = (founded(4), Node::depot());
    let rows = depot.insert(Location::GLOBAL, 40);
    peer.pull(&depot);
    peer.set(&rows, LEFT, 1);
    let (publication, stopped) = (depot.fetch(&peer), depot.breakpoint.set(rows[39]));
    std::thread::scope(|scope| {
        scope.spawn(|| depot.store.publish(publication).unwrap());
        let _hold = stopped.recv().unwrap();
        depot.set(&rows[..1], RIGHT, 2);
        depot
            .skew
            .store(60_000_000, std::sync::atomic::Ordering::Relaxed);
        depot.set(&rows[1..2], LEFT, 3);
        depot.delete(rows[2]);
    });
    let operations = |row: RowKey| {
        let entries = entries(&depot, Some(row.row), None);
        Vec::from_iter(entries.iter().map(|it| it.operation))
    };
    use Operation::*;
    assert_eq!(operations(rows[0]), [Insert, Update, Update]);
    assert_eq!(operations(rows[1]), [Insert, Update]);
    assert_eq!(operations(rows[2]), [Insert, Delete, LostUpdate]);
    assert_eq!(operations(rows[3]), [Insert, Update]);
    assert_eq!(replay(entries(&depot, None, None)), visible_rows(&depot));
}

/// PROM-801. A third node has placed the peer's value, as it does for a reissued or a settled transaction.
#[test]
fn a_peers_write_keeps_its_author_in_a_group_with_a_clients_write_of_that_row() {
    let [depot, author, relay] = [512; 3].map(founded);
    let row = loop {
        let rows = depot.insert(Location::GLOBAL, 2);
        author.pull(&depot);
        relay.pull(&depot);
        author.set(&rows[..1], LEFT, 1);
        let mut change = author.store.snapshot().document(rows[0]).unwrap();
        change.retain(|cell| cell.column == LEFT);
        relay.commit(|draft, _| draft.adopt(rows[0], change).unwrap());

        let (publication, stopped) = (depot.fetch(&relay), depot.breakpoint.set(rows[1]));
        let before = depot.store.snapshot().sequence();
        std::thread::scope(|scope| {
            scope.spawn(|| depot.set(&rows[1..], RIGHT, 2));
            let _hold = stopped.recv().unwrap();
            scope.spawn(|| depot.store.publish(publication).unwrap());
            scope.spawn(|| depot.set(&rows[..1], RIGHT, 2));
            std::thread::sleep(std::time::Duration::from_millis(20));
        });
        // Each group is one step of the sequence.
        if depot.store.snapshot().sequence() == before + 2 {
            break rows[0];
        }
    };
    let stored = depot.store.snapshot().document(row).unwrap();
    let written = [LEFT, RIGHT].map(|it| (it, stored.cell(it).unwrap().version.transaction()));
    let mut recorded = BTreeMap::new();
    for entry in &entries(&depot, Some(row.row), None)[1..] {
        recorded.extend(entry.values.iter().map(|it| (it.column, entry.transaction)));
    }
    assert_eq!(recorded, BTreeMap::from(written));
}

#[test]
fn an_expired_history_leaves_one_step_and_is_indexed_afresh() {
    let depot = founded(2);
    for _ in 0..20 {
        depot.insert(Location::GLOBAL, 1);
    }
    let mut keeper = HistoryKeeper::default();
    keeper.tidy(&depot.store).unwrap();
    depot
        .skew
        .store(31 * 86_400_000_000, std::sync::atomic::Ordering::Relaxed);
    depot.store.hear_clock((depot.store.options().clock)());
    keeper.has_peers = true;
    keeper.tidy(&depot.store).unwrap();
    let stored = depot.store.snapshot().stored_history();
    assert_eq!(stored.decoded(|_, _| Ok(())).count(), 1);

    let rows = Vec::from_iter((0..20).flat_map(|_| depot.insert(Location::GLOBAL, 1)));
    let depot = depot.restart();
    HistoryKeeper::default().tidy(&depot.store).unwrap();
    assert!(
        rows.iter()
            .all(|it| entries(&depot, Some(it.row), None).len() == 1)
    );
}
