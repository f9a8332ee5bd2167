//! A depot that is short of cores decodes first, and merges a crew's backlogs together.

use std::time::Duration;

use crate::fleet::Fleet;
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
