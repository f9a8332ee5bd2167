//! What a depot forwards to a row that has moved, when its two halves travel apart. Chance seldom brings these about.

use std::time::Duration;

use siding_store::{ColumnId, Location, RowKey};

use crate::fleet::{Fleet, TABLE, Tuning, VALUE, scope};

const FIRST: usize = 0;
const SECOND: usize = 1;
const IN_A: usize = 2;
const IN_B: usize = 3;
const MOVER: usize = 4;

/// Every node has two rows of scope a, but only the mover knows that it has moved the first to b.
fn fleet_with_a_move() -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "b", "ab"]);
    let keys = fleet.insert(FIRST, "a", 2);
    (SECOND..=MOVER).for_each(|node| _ = fleet.sync(node, FIRST));
    fleet.pass(Duration::from_secs(5));
    let (store, nothing): (_, [(ColumnId, &[u8]); 0]) = (fleet.store(MOVER), []);
    let mut draft = store.draft(&store.snapshot());
    draft
        .update(
            keys[0],
            &store.snapshot().document(keys[0]).unwrap(),
            Location::of(scope('b')),
            nothing,
        )
        .unwrap();
    store.commit(draft).unwrap();
    (fleet, keys)
}

fn shows(fleet: &Fleet, node: usize, key: RowKey, value: &[u8]) -> bool {
    fleet
        .store(node)
        .snapshot()
        .document(key)
        .unwrap()
        .value(VALUE)
        == Some(value)
}

#[test]
fn a_forwarded_edit_waits_for_its_transaction_and_not_for_the_depot() {
    let (mut fleet, keys) = fleet_with_a_move();
    fleet.update(IN_A, &keys, b"late");
    fleet.back_up(IN_A);
    [
        (MOVER, FIRST),
        (MOVER, SECOND),
        (IN_A, FIRST),
        (IN_B, FIRST),
    ]
    .into_iter()
    .for_each(|(from, to)| _ = fleet.sync(from, to));
    fleet.sync(IN_B, SECOND);
    assert!(shows(&fleet, IN_B, keys[0], b"late") && !shows(&fleet, SECOND, keys[0], b"late"));

    fleet.restore(IN_A);
    fleet.sync(IN_A, SECOND);
    assert!(keys.iter().all(|key| shows(&fleet, SECOND, *key, b"late")));
    assert!(fleet.sync(IN_B, SECOND).ends[1].session.status().in_sync);
}

#[test]
fn an_edit_to_a_dragged_child_is_whole_without_the_other_half_of_the_drag() {
    let (mut fleet, keys) = fleet_with_a_move();
    let store = fleet.store(IN_A);
    let (child, mut draft) = (
        RowKey::new(TABLE, store.new_row_id(TABLE, scope('a'))),
        store.draft(&store.snapshot()),
    );
    draft
        .insert(
            child,
            Location {
                scope: scope('a'),
                parent: Some(keys[0]),
            },
            [(VALUE, b"new")],
        )
        .unwrap();
    store.commit(draft).unwrap();
    [(IN_A, SECOND), (MOVER, FIRST), (IN_A, FIRST), (IN_B, FIRST)]
        .into_iter()
        .for_each(|(from, to)| _ = fleet.sync(from, to));
    fleet.update(IN_B, &[keys[0], child], b"both");

    for from in [IN_B, MOVER, IN_A] {
        fleet.connect(from, SECOND);
        while fleet.flight().unwrap() {
            assert_eq!(
                shows(&fleet, SECOND, keys[0], b"both"),
                shows(&fleet, SECOND, child, b"both")
            );
        }
        // It waits for the rest of the parent's move, which is a transaction. The drag proves itself.
        assert_eq!(shows(&fleet, SECOND, child, b"both"), from != IN_B);
    }
}

#[test]
fn forwarding_in_very_many_scopes_is_cheap_and_holds_no_bystander_back() {
    let names = Vec::from_iter(('\u{4e00}'..).take(300));
    let spelt = String::from_iter(&names);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", &spelt]);
    let keys = fleet.insert(FIRST, &spelt, 1);
    (SECOND..=IN_B).for_each(|node| _ = fleet.sync(node, FIRST));
    let (store, nothing): (_, [(ColumnId, &[u8]); 0]) = (fleet.store(FIRST), []);
    let mut draft = store.draft(&store.snapshot());
    for (key, next) in keys.iter().zip(names.iter().cycle().skip(1)) {
        draft
            .update(
                *key,
                &store.snapshot().document(*key).unwrap(),
                Location::of(scope(*next)),
                nothing,
            )
            .unwrap();
    }
    store.commit(draft).unwrap();
    fleet.sync(SECOND, FIRST);
    keys.chunks(100)
        .for_each(|some| fleet.update(IN_B, some, b"late"));
    fleet.sync(IN_B, FIRST);

    fleet.sync(IN_A, FIRST);
    assert!(fleet.sync(IN_A, SECOND).ends[1].session.status().in_sync);
    assert!(fleet.sync(SECOND, FIRST).bytes() < 600_000);
    assert!(keys.iter().all(|key| shows(&fleet, SECOND, *key, b"late")));
}
