//! A release by 0.4.0 or earlier does not say how much of its lane survives. It must tear no earlier transaction.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use siding_store::{Dependency, RowKey};

use crate::fleet::{Fleet, Tuning};
use crate::membership::{release_lost, release_without_bound};

const DEPOT: usize = 0;
const WRITER: usize = 1;
const MATE: usize = 2;
const READER: usize = 3;
/// It is given b only later.
const GAINER: usize = 4;
const SECOND_DEPOT: usize = 5;
const UPGRADED: [usize; 3] = [READER, GAINER, SECOND_DEPOT];

/// The depot, which is of the earlier release, has all of a first transaction, and has released half of a second.
fn fleet_after_a_release() -> (Fleet, Vec<RowKey>, Vec<Dependency>) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "ab", "a", "ab", "a", "all"]);
    fleet.run_first_level();
    UPGRADED.iter().for_each(|node| fleet.upgrade(*node));
    let whole = fleet.insert(WRITER, "ab", 1);
    fleet.sync(WRITER, DEPOT);
    fleet.insert(WRITER, "ab", 1);
    fleet.sync(MATE, WRITER);
    fleet.sync(MATE, DEPOT);
    let awaited = fleet.nodes[&DEPOT].replica.awaited(&fleet.id(MATE));
    release_without_bound(fleet.store(DEPOT), &awaited);
    fleet.sync(MATE, DEPOT);
    assert_eq!(fleet.rows(DEPOT), 3);
    (fleet, whole, awaited)
}

fn assert_whole(fleet: &Fleet, node: usize, whole: &[RowKey]) {
    let snapshot = fleet.store(node).snapshot();
    let is_shown = |key: &&RowKey| snapshot.document(**key).unwrap().is_visible();
    let has_both_scopes = snapshot.shown_scopes().contains(crate::fleet::scope('b'));
    let count = whole.iter().filter(is_shown).count();
    assert!(count != 1 || !has_both_scopes, "node {node} shows half");
}

#[test]
fn a_mates_batch_waits_for_a_depot_that_has_stated_no_bound() {
    let (mut fleet, _, _) = fleet_after_a_release();
    fleet.insert(MATE, "a", 1);
    fleet.sync(READER, MATE);
    assert_eq!(fleet.rows(READER), 0);
    fleet.sync(READER, DEPOT);
    assert_eq!(fleet.rows(READER), 4);
}

#[test]
fn nodes_that_meet_in_any_order_show_no_half_and_agree() {
    for seed in crate::simulation::seeds() {
        let mut random = StdRng::seed_from_u64(seed);
        let (mut fleet, whole, awaited) = fleet_after_a_release();
        let nodes = [DEPOT, MATE, READER, GAINER, SECOND_DEPOT];
        // A depot that has heard of nothing cannot stand in for the bound, so the scope is given only once that is there or this has.
        let mut may_gain = false;
        for _ in 0..12 {
            let [one, other] = [(); 2].map(|()| nodes[random.random_range(0..nodes.len())]);
            match random.random_range(0..12) {
                0 => {
                    let depot = &fleet.nodes[&DEPOT];
                    release_lost(&depot.store, &depot.replica, &awaited);
                }
                1 | 2 if may_gain => {
                    fleet.set_scopes(GAINER, "ab");
                    nodes.iter().for_each(|node| fleet.inform(*node));
                }
                3 => _ = fleet.insert(MATE, "a", 1),
                _ if one != other => _ = fleet.sync(one, other),
                _ => {}
            }
            may_gain = fleet.rows(SECOND_DEPOT) >= 3;
            UPGRADED
                .iter()
                .for_each(|it| assert_whole(&fleet, *it, &whole));
        }
        for node in &nodes[1..] {
            fleet.connect(*node, DEPOT);
        }
        for _ in 0..4 {
            fleet.settle();
            fleet.pass(Duration::from_secs(5));
        }
        let has_b =
            (fleet.store(GAINER).snapshot().shown_scopes()).contains(crate::fleet::scope('b'));
        assert!(
            fleet.agree(GAINER, DEPOT, if has_b { "*ab" } else { "*a" }),
            "seed {seed}"
        );
        for node in [READER, SECOND_DEPOT] {
            assert!(fleet.agree(node, DEPOT, "*ab"), "seed {seed}");
        }
    }
}
