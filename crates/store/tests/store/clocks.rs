//! The merge rule under wrong clocks, and under times that a hostile peer has made up.

use std::sync::atomic::Ordering;

use siding_store::*;

use crate::node::*;

const SECOND: i64 = 1_000_000;
const YEAR: i64 = 365 * 86_400 * SECOND;

impl Node {
    fn set_skew(&self, micros: i64) {
        self.skew.store(micros, Ordering::Relaxed);
    }

    fn row(&self, key: RowKey) -> Document {
        self.store.snapshot().document(key).unwrap()
    }

    fn set_both(&self, key: RowKey, value: u64) {
        let values = [LEFT, RIGHT].map(|column| (column, value.to_be_bytes()));
        self.commit(|draft, _| {
            draft
                .update(key, &self.row(key), Location::GLOBAL, values)
                .unwrap()
        });
    }

    /// Merges a cell as a peer might send it.
    fn merge_forged(&self, key: RowKey, cell: Cell) -> Result<()> {
        let mut batch = self.store.batch();
        batch.add(Item {
            key,
            scope: cell.scope,
            place: Dot::new(WriterId(7), 1 + u64::from(key.row.counter())),
            cells: vec![cell],
        })?;
        self.store
            .publish(Publication::new(vec![batch], VersionVector::new()))
    }
}

/// Returns once the clock shows another millisecond, which is all that "later" needs.
fn tick() {
    let before = system_clock() / 1000;
    while system_clock() / 1000 == before {
        std::thread::yield_now();
    }
}

#[test]
fn a_slow_tablets_quick_edit_is_listed_when_it_loses_to_a_delete() {
    let (depot, tablet) = (Node::depot(), Node::depot());
    tablet.set_skew(-3 * SECOND);
    for _ in 0..32 {
        // Versions that are next to each other are hardest to tell apart for some writers' ids.
        tablet.store.renew_writers();
        let key = depot.insert(Location::GLOBAL, 1)[0];
        tablet.pull(&depot);
        tablet.set(&[key], RIGHT, 1);
        depot.pull(&tablet);
        tablet.set(&[key], RIGHT, 2);
        depot.delete(key);
        depot.pull(&tablet);
        let row = depot.row(key);
        assert_eq!(number(&row, RIGHT), 2);
        assert!(!row.was_seen_by_delete(row.cell(RIGHT).unwrap()));
    }
}

#[test]
fn a_clock_that_is_set_back_goes_on_with_other_writers() {
    let node = Node::depot();
    let key = node.insert(Location::GLOBAL, 1)[0];
    node.set_skew(-YEAR);
    node.set(&[key], LEFT, 1);
    let [before, after] = [RIGHT, LEFT].map(|column| node.row(key).cell(column).unwrap().clone());
    assert_ne!(before.version.author, after.version.author);
    assert_eq!(after.version.author, after.place.writer);
}

#[test]
fn the_later_edit_wins_whatever_clocks_wrote_the_row_before() {
    let histories: [&[i64]; 6] = [
        &[-10 * SECOND],
        &[3 * SECOND],
        &[10 * SECOND],
        &[10 * YEAR],
        &[10 * YEAR, YEAR, -YEAR],
        &[10 * YEAR, 5 * YEAR, 2 * YEAR, YEAR],
    ];
    // With a `small_rows` of 0 every commit goes through sorted files.
    for small_rows in [512, 0] {
        let [first, second] = [(); 2].map(|()| Node::new(ScopeSet::Everything, small_rows));
        for skews in histories {
            let key = first.insert(Location::GLOBAL, 1)[0];
            for (value, skew) in (1..).zip(skews) {
                first.set_skew(*skew);
                first.set(&[key], LEFT, value);
                assert_eq!(number(&first.row(key), LEFT), value);
            }
            first.set_skew(0);
            second.pull(&first);
            first.set_both(key, 10);
            first.set_both(key, 11);
            tick();
            second.set_both(key, 12);
            first.pull(&second);
            assert_eq!(first.rows()[&key], (ScopeId::GLOBAL, 12, 12), "{skews:?}");
        }
    }
}

#[test]
fn a_wrong_clock_that_the_later_editor_never_met_spoils_only_its_own_cell_and_only_if_fast() {
    for (skew, left) in [(-10 * SECOND, 3), (-YEAR, 3), (YEAR, 2)] {
        let [wrong, first, second] = [(); 3].map(|()| Node::depot());
        let key = first.insert(Location::GLOBAL, 1)[0];
        wrong.pull(&first);
        second.pull(&first);
        wrong.set_skew(skew);
        wrong.set(&[key], LEFT, 1);
        first.pull(&wrong);
        first.set_both(key, 2);
        tick();
        second.set_both(key, 3);
        first.pull(&second);
        assert_eq!(first.rows()[&key], (ScopeId::GLOBAL, left, 3), "{skew}");
    }
}

#[test]
fn a_write_beats_any_version_that_a_node_takes_and_other_nodes_take_the_write() {
    let (one, other) = (Node::depot(), Node::depot());
    let (home, away) = (ScopeId(1), ScopeId(2));
    let top = Ceiling::High.at(system_clock());
    for floors in [[0, 0], [top, 0], [0, top], [top, top]] {
        let key = one.insert(Location::of(home), 1)[0];
        let version = Version {
            time: HybridTimestamp {
                floors,
                micros: top,
            },
            author: WriterId::MAX,
        };
        let forged = Cell {
            version,
            value: CellValue::from_slice(&[0xff; 8]),
            ..one.row(key).cell(LEFT).unwrap().clone()
        };
        let forged_location = Cell {
            column: ColumnId::RELOCATION,
            value: Location::of(home).encode(),
            ..forged.clone()
        };
        for node in [&one, &other] {
            node.pull(&one);
            node.merge_forged(key, forged.clone()).unwrap();
            node.merge_forged(key, forged_location.clone()).unwrap();
        }
        for value in 1..4 {
            one.set(&[key], LEFT, value);
        }
        one.relocate(key, Location::of(away));
        other.pull(&one);
        assert_eq!(other.rows()[&key], (away, 3, 0));
        other.delete(key);
        one.pull(&other);
        assert!(one.row(key).columns().all(|cell| cell.erased));
    }
}

#[test]
fn a_time_that_could_not_be_beaten_is_refused() {
    let node = Node::depot();
    let key = node.insert(Location::GLOBAL, 1)[0];
    let max = u64::MAX;
    for (floors, micros) in [([0, 0], max), ([max, 0], 1), ([1, max], 1), ([max; 2], max)] {
        let mut forged = node.row(key).cell(LEFT).unwrap().clone();
        forged.version.time = HybridTimestamp { floors, micros };
        assert!(matches!(
            node.merge_forged(key, forged),
            Err(Error::Malformed(_))
        ));
    }
}

#[test]
fn a_node_with_a_slow_clock_takes_writes_over_the_greatest_time_that_it_has() {
    let (slow, tablet) = (Node::depot(), Node::depot());
    slow.set_skew(-10 * YEAR);
    let key = slow.insert(Location::GLOBAL, 1)[0];
    tablet.pull(&slow);
    let top = Ceiling::Low.at(system_clock());
    let mut forged = slow.row(key).cell(LEFT).unwrap().clone();
    forged.version.time = HybridTimestamp {
        floors: [top, top],
        micros: top,
    };
    tablet.merge_forged(key, forged.clone()).unwrap();
    tablet.set(&[key], LEFT, 1);
    let is_taken = || {
        slow.store
            .is_under(Ceiling::Low, key, tablet.row(key).cells())
            .unwrap()
    };
    assert!(!is_taken());
    slow.merge_forged(key, forged).unwrap();
    assert!(is_taken());
}
