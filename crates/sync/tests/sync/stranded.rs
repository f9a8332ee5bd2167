//! Held batches with rows of a scope that their holder loses.

use crate::blobs::noise;
use crate::fleet::{Fleet, Tuning, holdings};
use crate::membership::release_lost;
use crate::passing::wait;

const DEPOT: usize = 0;
const HOLDER: usize = 1;
const SENDER: usize = 2;
const LOST: usize = 3;

/// The holder has the only copy of the parts in a and b of a transaction whose part in c is lost.
fn hold_two_parts(tuning: Tuning, rows: usize, regional_depots: &[&str]) -> Fleet {
    let mut fleet = Fleet::new(
        tuning,
        &[&["all", "abc", "ab", "all"], regional_depots].concat(),
    );
    for depot in LOST + 1..fleet.nodes.len() {
        fleet.make_regional_depot(depot);
    }
    fleet.insert(LOST, "abc", rows);
    fleet.sync(SENDER, LOST);
    fleet.sync(SENDER, HOLDER);
    fleet
}

fn set_scopes(fleet: &mut Fleet, node: usize, names: &str) {
    fleet.set_scopes(node, names);
    for node in 0..fleet.nodes.len() {
        fleet.inform(node);
    }
}

fn rows_after_a_release(fleet: &mut Fleet) -> usize {
    let replica = &fleet.nodes[&DEPOT].replica;
    release_lost(
        fleet.store(DEPOT),
        replica,
        &replica.releasable(&fleet.id(SENDER)),
    );
    wait(fleet, 10);
    fleet.rows(DEPOT) as usize
}

fn assert_holds_only(fleet: &Fleet, node: usize, names: &str) {
    assert_eq!(*fleet.store(node).snapshot().holdings(), holdings(names));
    assert!(fleet.staging_files(node).is_empty());
}

#[test]
fn a_tablet_keeps_such_a_batch_through_restarts_until_a_depot_has_it() {
    for (tuning, rows) in [(Tuning::REAL, 1), (Tuning::SMALL, 400)] {
        let mut fleet = hold_two_parts(tuning, rows, &[]);
        let photograph = fleet.photograph(SENDER, 'a', &noise(1, 100_000), false);
        fleet.sync(SENDER, HOLDER);
        set_scopes(&mut fleet, HOLDER, "bc");
        fleet.connect(SENDER, HOLDER);
        wait(&mut fleet, 10);
        assert_eq!(fleet.store(HOLDER).snapshot().hidden_scopes().len(), 1);
        fleet.restart(HOLDER);
        wait(&mut fleet, 10);

        fleet.connect(HOLDER, DEPOT);
        wait(&mut fleet, 10);
        assert_eq!(*fleet.store(HOLDER).snapshot().holdings(), holdings("bc"));
        fleet.restart(DEPOT);
        wait(&mut fleet, 1);
        assert_eq!(rows_after_a_release(&mut fleet), 2 * rows);
        assert!(fleet.has(DEPOT, photograph));
    }
}

#[test]
fn the_scope_is_hidden_until_each_part_has_reached_some_depot() {
    let (of_a, of_b) = (LOST + 1, LOST + 2);
    let mut fleet = hold_two_parts(Tuning::REAL, 1, &["a", "b"]);
    fleet.insert(HOLDER, "a", 1);
    set_scopes(&mut fleet, HOLDER, "bc");
    let link = fleet.connect(HOLDER, of_a);
    wait(&mut fleet, 10);
    assert_eq!([HOLDER, of_a].map(|it| fleet.rows(it)), [0, 2]);
    assert_eq!(fleet.staging_files(HOLDER).len(), 1);
    assert!(fleet.status(link, 0).in_sync);

    fleet.connect(HOLDER, of_b);
    wait(&mut fleet, 10);
    assert_eq!(fleet.rows(of_b), 1);
    assert_eq!(*fleet.store(HOLDER).snapshot().holdings(), holdings("bc"));
}

#[test]
fn two_depots_do_not_each_discard_a_batch_on_the_others_word() {
    let (one, other) = (LOST + 1, LOST + 2);
    let mut fleet = hold_two_parts(Tuning::REAL, 1, &["abc", "abc"]);
    for depot in [one, other] {
        fleet.sync(SENDER, depot);
    }
    fleet.connect(one, other);
    wait(&mut fleet, 10);
    set_scopes(&mut fleet, one, "bc");
    set_scopes(&mut fleet, other, "ac");
    wait(&mut fleet, 20);
    for depot in [one, other] {
        fleet.connect(depot, DEPOT);
    }
    wait(&mut fleet, 10);
    assert_eq!(rows_after_a_release(&mut fleet), 2);
    assert_holds_only(&fleet, one, "bc");
    assert_holds_only(&fleet, other, "ac");
}

#[test]
fn a_batch_outlasts_a_scope_that_is_lost_before_it_was_gained() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "a", "all"]);
    fleet.insert(LOST, "ac", 1);
    fleet.sync(SENDER, LOST);
    set_scopes(&mut fleet, HOLDER, "ac");
    fleet.sync(SENDER, HOLDER);
    set_scopes(&mut fleet, HOLDER, "c");
    fleet.restart(HOLDER);
    fleet.connect(HOLDER, DEPOT);
    wait(&mut fleet, 10);
    assert_holds_only(&fleet, HOLDER, "c");
    assert_eq!(rows_after_a_release(&mut fleet), 1);
}

#[test]
fn a_depot_that_is_made_a_tablet_hands_its_held_work_to_one_that_does_not_follow_it() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all", "a", "all"]);
    fleet.insert(LOST, "ac", 1);
    fleet.sync(SENDER, LOST);
    fleet.sync(SENDER, HOLDER);
    set_scopes(&mut fleet, HOLDER, "b");
    let link = fleet.connect(HOLDER, DEPOT);
    fleet.links[&link].ends[1].session.follow(false);
    wait(&mut fleet, 10);
    assert_holds_only(&fleet, HOLDER, "b");
    assert_eq!(rows_after_a_release(&mut fleet), 1);
}

#[test]
fn such_a_batch_does_not_give_its_holder_the_lost_scope() {
    let in_c = LOST + 1;
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "c", "a", "all", "c"]);
    fleet.insert(LOST, "ac", 1);
    fleet.sync(SENDER, LOST);
    fleet.sync(in_c, LOST);
    set_scopes(&mut fleet, HOLDER, "ac");
    fleet.sync(SENDER, HOLDER);
    set_scopes(&mut fleet, HOLDER, "c");
    fleet.sync(in_c, HOLDER);
    assert_eq!(*fleet.store(HOLDER).snapshot().holdings(), holdings("c"));
    assert_eq!(fleet.rows(HOLDER), 1);
}

#[test]
fn a_scope_that_changes_during_each_hand_over_holds_no_batch_back() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab"]);
    fleet.insert(DEPOT, "a", 1);
    fleet.sync(HOLDER, DEPOT);
    fleet.insert(DEPOT, "ab", 1);
    set_scopes(&mut fleet, HOLDER, "b");
    fleet.connect(HOLDER, DEPOT);
    // Its commits stand for the records and reissues that can still move a lost scope's heads.
    fleet.store(HOLDER).set_writable(holdings("ab"));
    let shows_a = |fleet: &Fleet| fleet.store(HOLDER).snapshot().shown_scopes() != holdings("b");
    let mut written = 0;
    while shows_a(&fleet) {
        assert!(written < 200, "it has received nothing");
        fleet.insert(HOLDER, "a", 1);
        written += 1;
        fleet.flight().unwrap();
    }
    wait(&mut fleet, 10);
    assert_holds_only(&fleet, HOLDER, "b");
    assert_eq!([HOLDER, DEPOT].map(|it| fleet.rows(it)), [1, 3 + written]);
}
