//! A depot that is short of cores decodes first, and merges a crew's backlogs together. So does a tablet.

use std::time::Duration;

use crate::fleet::{Fleet, Tuning};
use crate::link::Step;
use crate::steps::{QUICK, ROWS, after_work, carry_one_frame};

const DEPOT: usize = 0;
const AUTHOR: usize = 1;
const OTHER: usize = 2;
const COMMITS: u64 = 200;

/// A depot in a rush, which has the first few steps of a week.
fn amid_an_upload(others_scope: &str) -> (Fleet, usize) {
    let (mut fleet, _) = after_work(&["all", "a", others_scope], AUTHOR, COMMITS);
    fleet.nodes[&DEPOT].replica.set_rush(true);
    let link = fleet.connect(AUTHOR, DEPOT);
    while fleet.status(link, 1).rows_received < 10 * ROWS {
        assert!(carry_one_frame(&mut fleet, QUICK));
    }
    assert_eq!(fleet.rows(DEPOT), 1);
    (fleet, link)
}

#[test]
fn a_week_is_merged_once_all_of_it_is_here() {
    let (mut fleet, _) = amid_an_upload("a");
    while fleet.rows(DEPOT) == 1 {
        assert!(carry_one_frame(&mut fleet, QUICK));
    }
    assert_eq!(fleet.rows(DEPOT), 1 + COMMITS * ROWS);
}

#[test]
fn a_depot_is_swamped_until_the_rows_of_its_rush_are_merged() {
    let (mut fleet, _) = after_work(&["all", "a"], AUTHOR, 2 * COMMITS);
    let depot = fleet.nodes[&DEPOT].replica.clone();
    depot.set_rush(true);
    assert!(depot.is_swamped());
    let link = fleet.connect(AUTHOR, DEPOT);
    while fleet.status(link, 1).rows_received < 3 * COMMITS * ROWS / 2 {
        assert!(carry_one_frame(&mut fleet, QUICK));
    }
    depot.set_rush(false);
    let merge = depot.next_apply_task(fleet.now).unwrap();
    assert!(depot.is_swamped());
    merge.run().unwrap();
    fleet.settle();
    assert!(!depot.is_swamped());
}

#[test]
fn steps_wait_no_longer_than_the_rush_the_link_or_twenty_seconds() {
    for ending in 0..3 {
        let (mut fleet, _) = amid_an_upload("a");
        match ending {
            0 => fleet.nodes[&DEPOT].replica.set_rush(false),
            1 => fleet.links.clear(),
            _ => {
                fleet.pass(Duration::from_secs(21));
                carry_one_frame(&mut fleet, QUICK);
            }
        }
        while fleet.publish() {}
        assert!((2..COMMITS * ROWS).contains(&fleet.rows(DEPOT)), "{ending}");
    }
}

#[test]
fn a_mates_commit_and_another_scopes_backlog_do_not_wait() {
    for (scope, rows) in [("a", 3), ("b", 1000)] {
        let (mut fleet, link) = amid_an_upload(scope);
        let _paused = fleet.links.remove(&link);
        fleet.insert(OTHER, scope, rows);
        fleet.connect(OTHER, DEPOT);
        fleet.settle();
        assert_eq!(fleet.rows(DEPOT), 1 + rows as u64);
    }
}

#[test]
fn a_tablet_that_is_behind_merges_once_it_has_caught_up_or_after_90_seconds() {
    for has_caught_up in [true, false] {
        let (mut fleet, _) = after_work(&["all", "a"], DEPOT, COMMITS);
        fleet.nodes[&AUTHOR].replica.set_behind(true);
        let link = fleet.connect(AUTHOR, DEPOT);
        while fleet.status(link, 0).rows_received < 10 * ROWS {
            assert!(carry_one_frame(&mut fleet, QUICK));
        }
        fleet.pass(Duration::from_secs(30));
        carry_one_frame(&mut fleet, QUICK);
        assert_eq!(fleet.rows(AUTHOR), 1);
        if has_caught_up {
            fleet.nodes[&AUTHOR].replica.set_behind(false);
        } else {
            fleet.pass(Duration::from_secs(61));
            carry_one_frame(&mut fleet, QUICK);
        }
        while fleet.publish() {}
        assert!(fleet.rows(AUTHOR) > 1);
    }
}

#[test]
fn a_tablet_merges_all_that_waits_together_though_one_batch_is_of_another_scope() {
    // A portion is 512 rows here.
    let tuning = Tuning {
        chunk_positions: 16,
        small_rows: 16,
        ..Tuning::REAL
    };
    let mut fleet = Fleet::new(tuning, &["all", "ab"]);
    let (link, now) = (fleet.connect(AUTHOR, DEPOT), fleet.now);
    fleet.settle();
    for (scope, rows) in [("a", 600), ("b", 30), ("a", 100)] {
        fleet.insert(DEPOT, scope, rows);
        while fleet.link(link).exhaust(&Step::SYNC, now).unwrap() {}
    }
    fleet.publish();
    assert_eq!(fleet.rows(AUTHOR), 730);
}
