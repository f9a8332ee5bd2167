//! Giving a scope up costs what the depot has changed there, and brings it all that it has lost.

use std::collections::BTreeSet;

use rand::prelude::*;
use siding_store::RowKey;

use crate::fleet::{Fleet, Tuning};

/// A tablet (1) is to give up so many `rows`, which its depot (0) has too.
fn reassigned(rows: usize) -> (Fleet, Vec<RowKey>) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab"]);
    let keys = fleet.insert(1, "b", rows);
    fleet.sync(1, 0);
    fleet.set_scopes(1, "a");
    (fleet, keys)
}

fn hand_over(fleet: &mut Fleet) -> (u64, usize) {
    (0..2).for_each(|node| fleet.inform(node));
    let tablet = &fleet.sync(1, 0).ends[0];
    (
        tablet.session.status().rows_sent,
        tablet.control_bytes + tablet.bulk_bytes,
    )
}

#[test]
fn only_the_rows_that_differ_are_sent() {
    let (mut fleet, keys) = reassigned(20_000);
    fleet.update(
        0,
        &Vec::from_iter(keys.iter().copied().step_by(100)),
        b"newer",
    );
    let lost = [keys[1], keys[254], keys[255], keys[19_999]];
    fleet.store(0).lose_rows(lost.into()).unwrap();
    let (rows, bytes) = hand_over(&mut fleet);
    assert_eq!((fleet.rows(0), fleet.rows(1), rows), (20_000, 0, 204));
    assert!(bytes < 25_000, "{bytes}");
}

#[test]
fn every_lost_row_comes_back_however_the_changes_lie() {
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut fleet, keys) = reassigned(random.random_range(1..1500));
        // The depot has more of the lane's scope than the tablet may ask about.
        let newer = fleet.insert(0, "b", 10).len();
        let share = [0.0, 0.01, 0.2, 1.0][seed as usize % 4];
        let changed = Vec::from_iter(keys.iter().copied().filter(|_| random.random_bool(share)));
        fleet.update(0, &changed, b"newer");
        let lost = keys.choose_multiple(&mut random, 5).chain(keys.last());
        fleet
            .store(0)
            .lose_rows(BTreeSet::from_iter(lost.copied()))
            .unwrap();
        hand_over(&mut fleet);
        let rows = (fleet.rows(0) as usize, fleet.rows(1));
        assert_eq!(rows, (keys.len() + newer, 0), "seed {seed}");
    }
}

/// The tablet has restarted when most of its rows had been handed over.
fn broken_off() -> (Fleet, Vec<RowKey>) {
    let (mut fleet, keys) = reassigned(40_000);
    fleet.update(
        0,
        &Vec::from_iter(keys.iter().copied().step_by(4)),
        b"newer",
    );
    fleet.store(0).lose_rows([keys[39_999]].into()).unwrap();
    (0..2).for_each(|node| fleet.inform(node));
    let link = fleet.connect(1, 0);
    fleet.flights_until(|fleet| fleet.status(link, 1).rows_received > 30_000);
    (0..2).for_each(|_| _ = fleet.flight().unwrap());
    fleet.restart(1);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (39_999, 40_000));
    (fleet, keys)
}

#[test]
fn a_hand_over_begins_again_if_the_depot_has_restarted_and_so_may_have_lost_rows() {
    let (mut fleet, keys) = broken_off();
    fleet.store(0).lose_rows([keys[1]].into()).unwrap();
    fleet.restart(0);
    hand_over(&mut fleet);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (40_000, 0));
}

#[test]
fn a_hand_over_goes_on_after_the_tablet_has_restarted() {
    let (mut fleet, _) = broken_off();
    assert!(hand_over(&mut fleet).0 < 10_000);
    assert_eq!((fleet.rows(0), fleet.rows(1)), (40_000, 0));
    assert!(fleet.staging_files(1).is_empty());
}
