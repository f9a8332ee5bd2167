//! Updates that reach a depot after it has collected their row.

use std::sync::atomic::Ordering;

use siding_store::*;

use crate::node::{Node, RIGHT};

const DAY: i64 = 86_400_000_000;

fn edit(node: &Node, key: RowKey, value: u64) {
    node.commit(|draft, snapshot| {
        let seen = snapshot.document(key).unwrap();
        let values = [(RIGHT, value.to_be_bytes(), Assignment::Change)];
        draft
            .assign(key, &seen, Location::GLOBAL, values, &|_, _| false)
            .unwrap();
    });
}

fn collect(node: &Node) {
    let cutoffs = node.store.snapshot().cutoffs().unwrap();
    assert_eq!(node.store.collect(&cutoffs).unwrap().collected, 1);
}

/// A tablet and a depot update one column, and the depot deletes the row. Tells whether the depot then lists the tablet's
/// value as having lost to the delete, and whether as having lost to an update.
fn listing(is_beaten: bool, meanwhile: impl Fn(Node) -> Node) -> (bool, bool) {
    let (depot, tablet) = (Node::depot(), Node::depot());
    let key = depot.insert(Location::GLOBAL, 1)[0];
    tablet.pull(&depot);
    let later = if is_beaten { &depot } else { &tablet };
    later.skew.store(DAY / 24, Ordering::Relaxed);
    edit(&tablet, key, 1);
    edit(&depot, key, 2);
    depot.delete(key);
    let depot = meanwhile(depot);
    depot.pull(&tablet);
    depot.assert_sound();
    let row = depot.store.snapshot().document(key).unwrap();
    assert!(row.is_deleted());
    let is_late = |cell: &Cell| !cell.erased && cell.value[..] == 1u64.to_be_bytes();
    let lost_to_update = row.unshown_edits().into_iter().any(is_late);
    (row.columns().any(is_late), lost_to_update)
}

/// Collects the row, and another so many days later.
fn collected_for(days: i64) -> impl Fn(Node) -> Node {
    move |depot| {
        collect(&depot);
        depot.skew.fetch_add(days * DAY, Ordering::Relaxed);
        depot.delete(depot.insert(Location::GLOBAL, 1)[0]);
        collect(&depot);
        depot
    }
}

#[test]
fn for_a_year_a_late_update_is_listed_as_if_nothing_had_been_collected() {
    for is_beaten in [false, true] {
        let expected = (!is_beaten, is_beaten);
        assert_eq!(listing(is_beaten, |depot| depot), expected);
        assert_eq!(listing(is_beaten, collected_for(0)), expected);
        assert_eq!(listing(is_beaten, collected_for(366)), expected);
    }
}

#[test]
fn once_the_record_is_removed_a_beaten_update_is_listed_as_lost_to_the_delete() {
    let expired = |depot| {
        let depot = collected_for(420)(depot);
        // Back in its own time, the record would be found if it were still there.
        depot.skew.store(DAY / 24, Ordering::Relaxed);
        depot.delete(depot.insert(Location::GLOBAL, 1)[0]);
        collect(&depot);
        depot
    };
    assert_eq!(listing(true, expired), (true, false));
}

#[test]
fn the_record_outlasts_a_salvage() {
    let salvaged = |depot: Node| {
        collect(&depot);
        depot.store.condemn().unwrap();
        let depot = depot.restart();
        depot.store.salvage_alone().unwrap();
        depot
    };
    assert_eq!(listing(true, salvaged), (false, true));
}
