//! Waits that no promise calls for, and that only a full depot or a release ends.

use std::time::Duration;

use siding_store::RowKey;

use crate::fleet::{Fleet, Tuning};
use crate::forwarding::{scatter, shows};
use crate::membership::release_lost;
use crate::passing::wait;

const DEPOT: usize = 0;
const LOST: usize = 1;
const TABLET: usize = 2;
const MATE: usize = 3;

/// Connects the tablet to the depot. One release must end any wait.
fn needs_a_release(fleet: &mut Fleet) -> bool {
    let link = fleet.connect(TABLET, DEPOT);
    wait(fleet, 10);
    let replica = &fleet.nodes[&DEPOT].replica;
    let awaited = replica.releasable(&fleet.id(TABLET));
    release_lost(fleet.store(DEPOT), replica, &awaited);
    wait(fleet, 10);
    assert!(fleet.status(link, 0).in_sync, "the wait has not ended");
    !awaited.is_empty()
}

/// The lost depot has moved the rows of so many `writers` from a to b.
fn lose_the_old_half_of_a_move(writers: usize) -> bool {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "b", "a"]);
    let mut moves = Vec::new();
    for _ in 0..writers {
        moves.push((fleet.insert(MATE, "a", 1)[0], 'b'));
        fleet.restart(MATE);
    }
    for depot in [DEPOT, LOST] {
        fleet.sync(MATE, depot);
    }
    for one in moves {
        scatter(&fleet, LOST, &[one]);
    }
    fleet.sync(TABLET, LOST);
    let is_needed = needs_a_release(&mut fleet);
    assert_eq!(
        [DEPOT, TABLET].map(|it| fleet.rows(it)),
        [writers as u64; 2]
    );
    is_needed
}

#[test]
#[should_panic(expected = "no client's write is lost")] // Open bug: SYNC-18
fn the_old_half_of_a_move_can_be_lost_after_many_writers_rows_have_moved() {
    assert!(!lose_the_old_half_of_a_move(3));
    assert!(
        !lose_the_old_half_of_a_move(66),
        "no client's write is lost"
    );
}

/// The depot holds the tablet's batches back for the part in b of a lost transaction.
fn crew_with_a_half() -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "a"]);
    let rows = fleet.insert(DEPOT, "a", 2);
    fleet.insert(LOST, "ab", 1);
    for (node, peer) in [(TABLET, DEPOT), (MATE, DEPOT), (TABLET, LOST)] {
        fleet.sync(node, peer);
    }
    (fleet, rows)
}

fn assert_work_passes(mut fleet: Fleet, row: RowKey) {
    let link = fleet.connect(TABLET, DEPOT);
    wait(&mut fleet, 10);
    let has_passed = shows(&fleet, DEPOT, row, b"work");
    fleet.links.remove(&link);
    assert!(needs_a_release(&mut fleet) && shows(&fleet, DEPOT, row, b"work"));
    assert!(has_passed, "unrelated work has waited");
}

#[test]
fn a_tablets_own_work_passes_a_half() {
    let (mut fleet, rows) = crew_with_a_half();
    fleet.update(TABLET, &rows, b"work");
    assert_work_passes(fleet, rows[0]);
}

#[test]
#[should_panic(expected = "unrelated work has waited")] // Open bug: LEFT-20
fn the_work_of_a_tablet_behind_a_mate_passes_a_half() {
    let (mut fleet, rows) = crew_with_a_half();
    fleet.update(MATE, &rows, b"work");
    fleet.connect(MATE, TABLET);
    assert_work_passes(fleet, rows[0]);
}

#[test]
fn the_work_of_two_tablets_that_overwrote_each_other_passes_a_half() {
    let (mut fleet, rows) = crew_with_a_half();
    for (writers, value) in [([TABLET, MATE], b"once"), ([MATE, TABLET], b"work")] {
        for (node, row) in writers.into_iter().zip(&rows) {
            fleet.update(node, &[*row], value);
        }
        fleet.sync(MATE, TABLET);
    }
    fleet.connect(MATE, DEPOT);
    assert_work_passes(fleet, rows[0]);
}

/// A row goes from a by way of b to c, and is meanwhile updated in a together with an unscoped one. No node in reach holds a and c.
#[test]
#[should_panic(expected = "only a full depot could clear it")] // Open bug: LEFT-17
fn a_late_write_follows_its_row_through_two_regional_depots() {
    let (of_ab, of_bc) = (1, 3);
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "a", "bc"]);
    let rows = ["a", "*"].map(|name| fleet.insert(DEPOT, name, 1)[0]);
    for depot in [of_ab, of_bc] {
        fleet.make_regional_depot(depot);
    }
    for node in [of_ab, TABLET, of_bc] {
        fleet.sync(node, DEPOT);
    }
    fleet.connect(of_ab, of_bc);
    for (depot, to) in [(of_ab, 'b'), (of_bc, 'c')] {
        scatter(&fleet, depot, &[(rows[0], to)]);
        wait(&mut fleet, 5);
    }
    fleet.update(TABLET, &rows, b"both");
    fleet.connect(TABLET, of_ab);
    let is_whole = |fleet: &mut Fleet| {
        wait(fleet, 20);
        let is_readable = fleet.store(of_bc).snapshot().tables_in_doubt().is_empty();
        let shown = rows.map(|row| shows(fleet, of_bc, row, b"both"));
        assert!(!is_readable || shown[0] == shown[1], "torn");
        is_readable && shown[0]
    };
    let needs_no_full_depot = is_whole(&mut fleet);
    for depot in [of_ab, of_bc] {
        fleet.connect(depot, DEPOT);
    }
    assert!(is_whole(&mut fleet));
    assert!(needs_no_full_depot, "only a full depot could clear it");
}

/// The lost depot has forwarded its update after two tablets' moves. Its earlier transaction in those scopes is safe.
#[test]
fn a_lost_copy_needs_no_release_after_a_transaction_in_both_scopes() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "ac", "ab"]);
    let row = fleet.insert(LOST, "ab", 1)[0];
    for node in [DEPOT, TABLET, MATE] {
        fleet.sync(node, LOST);
    }
    for (tablet, to) in [(MATE, 'b'), (TABLET, 'c')] {
        fleet.pass(Duration::from_secs(5));
        scatter(&fleet, tablet, &[(row, to)]);
    }
    fleet.sync(MATE, DEPOT);
    fleet.update(LOST, &[row], b"late");
    for tablet in [MATE, TABLET] {
        fleet.connect(tablet, LOST);
        while fleet.exchange().unwrap() {}
        fleet.restart(tablet);
        fleet.settle();
    }
    fleet.sync(TABLET, LOST);
    let is_needed = needs_a_release(&mut fleet);
    assert!(shows(&fleet, DEPOT, row, b"late"));
    assert!(!is_needed, "no client's write is lost");
}
