//! What sync costs, counted in bytes and in flights (half round trips).

use std::collections::BTreeSet;
use std::time::Duration;

use siding_store::{Head, NodeKey, Origin, Publication, VersionVector};

use crate::fleet::{Fleet, Tuning, scope};

/// Gives both nodes the heads of `count` writers of the past, whose rows have all been overwritten.
fn add_past_writers(fleet: &Fleet, count: u64) {
    let node = NodeKey::from_seed([1; 32]).unwrap().id();
    let head = |nonce| {
        let origin = Origin { node, nonce };
        let head = Head {
            position: 1 + nonce % 900,
            ..Head::new(origin)
        };
        (
            (
                scope(if nonce % 4 == 0 { '*' } else { 'a' }),
                origin.writer(),
            ),
            head,
        )
    };
    let heads = VersionVector::from_iter((0..count).map(head));
    (0..2).for_each(|index| {
        fleet
            .store(index)
            .publish(Publication::new(Vec::new(), heads.clone()))
            .unwrap()
    });
}

#[test]
fn nodes_that_agree_or_differ_by_a_row_need_few_bytes_and_flights_however_many_writers_there_were()
{
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    add_past_writers(&fleet, 20_000);
    let link = fleet.connect(0, 1);
    assert_eq!(
        fleet.flights_until(|fleet| fleet.status(link, 0).caught_up),
        2
    );
    fleet.settle();
    assert!(fleet.status(link, 0).in_sync && fleet.status(link, 1).in_sync);
    assert!(fleet.links.remove(&link).unwrap().bytes() < 1000);

    // First by a writer that the other has never heard of, then by one that it has.
    for (writer, flights) in [(0, 3), (1, 4), (0, 3), (1, 2)] {
        fleet.insert(writer, "a", 1);
        let link = fleet.connect(0, 1);
        assert_eq!(
            fleet.flights_until(|fleet| fleet.rows(0) == fleet.rows(1)),
            flights
        );
        fleet.settle();
        assert!(fleet.links.remove(&link).unwrap().bytes() < 2000);
    }
}

#[test]
fn a_head_that_nobody_guesses_is_found_by_descent() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    fleet.insert(1, "a", 1);
    add_past_writers(&fleet, 20_000);
    let link = fleet.sync(0, 1);
    assert_eq!(fleet.rows(0), 1);
    assert!(link.bytes() < 4000, "{}", link.bytes());
}

#[test]
fn a_commit_crosses_a_live_link_in_one_flight_and_is_not_echoed() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all", "a"]);
    let [near, far] = [0, 2].map(|tablet| fleet.connect(tablet, 1));
    fleet.settle();
    let before = fleet.link(near).bytes();
    fleet.insert(0, "a", 1);
    assert_eq!(fleet.flights_until(|fleet| fleet.rows(1) == 1), 1);
    assert_eq!(fleet.flights_until(|fleet| fleet.rows(2) == 1), 1);
    fleet.settle();
    assert!(
        fleet.link(near).bytes() - before < 260,
        "{}",
        fleet.link(near).bytes() - before
    );
    assert_eq!(
        (
            fleet.status(near, 1).rows_sent,
            fleet.status(far, 0).rows_sent
        ),
        (0, 0)
    );
    assert_eq!(
        fleet.status(near, 0).peer_applied,
        Some(fleet.store(0).snapshot().sequence())
    );
    assert_eq!(fleet.staging_files(1), [] as [std::path::PathBuf; 0]);
}

#[test]
fn only_the_latest_write_of_a_cell_is_sent() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    let keys = fleet.insert(0, "a", 5000);
    fleet.sync(0, 1);
    (0..50u8).for_each(|round| fleet.update(0, &keys[..10], &[round]));
    let link = fleet.sync(0, 1);
    assert!(fleet.agree(0, 1, "a"));
    assert_eq!(link.ends[1].session.status().rows_received, 10);
    assert!(link.bytes() < 600, "{}", link.bytes());
}

#[test]
fn rows_that_are_lost_behind_the_heads_are_mended_unasked_at_a_cost_that_follows_their_number() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    let keys = [fleet.insert(0, "a", 12_000), fleet.insert(1, "*a", 4000)].concat();
    let link = fleet.connect(0, 1);
    fleet.settle();
    let before = fleet.link(link).bytes();
    for node in 0..2 {
        fleet
            .store(node)
            .lose_rows(BTreeSet::from_iter(
                keys.iter().copied().skip(node * 77).step_by(1000),
            ))
            .unwrap();
    }
    fleet.pass(Duration::from_secs(15));
    fleet.settle();
    assert_eq!((fleet.rows(0), fleet.rows(1)), (20_000, 20_000));
    assert!(fleet.agree(0, 1, "*a") && fleet.status(link, 0).in_sync);
    assert!(
        fleet.link(link).bytes() - before < 40 * 700,
        "{}",
        fleet.link(link).bytes() - before
    );
}

#[test]
fn a_quiet_scope_is_mended_while_another_never_rests() {
    let mut fleet = Fleet::new(Tuning::REAL, &["ab", "all"]);
    let keys = fleet.insert(0, "a", 100);
    fleet.connect(0, 1);
    fleet.settle();
    fleet
        .store(1)
        .lose_rows(BTreeSet::from([keys[40]]))
        .unwrap();
    for _ in 0..10 {
        fleet.pass(Duration::from_secs(15));
        for _ in 0..12 {
            fleet.insert(0, "b", 1);
            fleet.flight().unwrap();
        }
    }
    assert!(fleet.agree(0, 1, "a"));
}

/// So many scopes, each named by one character.
fn many_scopes(numbers: std::ops::Range<u32>) -> String {
    numbers
        .map(|it| char::from_u32(0x4e00 + it).unwrap())
        .collect()
}

#[test]
fn a_long_list_of_scopes_is_not_sent_while_both_nodes_know_it() {
    let mut fleet = Fleet::new(Tuning::REAL, &[&many_scopes(0..1000), "all"]);
    fleet.insert(1, &many_scopes(998..1002), 1);
    fleet.sync(0, 1);
    let link = fleet.connect(0, 1);
    fleet.settle();
    assert!(fleet.status(link, 0).in_sync && fleet.link(link).bytes() < 1000);

    for (count, order) in [(1001, [0, 1]), (1002, [1, 0])] {
        let before = fleet.link(link).bytes();
        fleet.set_scopes(0, &many_scopes(0..count));
        for node in order {
            fleet.inform(node);
            fleet.settle();
        }
        assert_eq!(fleet.rows(0), u64::from(count) - 998);
        let bytes = fleet.link(link).bytes() - before;
        assert!(bytes < 3000, "{bytes}");
    }
}

#[test]
fn nodes_that_disagree_about_a_long_list_of_scopes_sync_what_they_share() {
    for (dialler, informed) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let mut fleet = Fleet::new(Tuning::REAL, &[&many_scopes(0..100), "all"]);
        fleet.insert(0, &many_scopes(0..20), 1);
        fleet.insert(1, &many_scopes(90..110), 1);
        fleet.set_scopes(0, &many_scopes(10..110));
        fleet.inform(informed);
        fleet.connect(dialler, 1 - dialler);
        fleet.settle();
        assert!(fleet.agree(0, 1, &many_scopes(10..100)));

        fleet.inform(1 - informed);
        fleet.settle();
        assert!(fleet.agree(0, 1, &many_scopes(10..110)));
        assert_eq!((fleet.rows(0), fleet.rows(1)), (30, 40));
    }
}
