//! A depot encodes a live commit once for all its tablets.

use crate::fleet::{Fleet, Tuning};

const DEPOT: usize = 0;
const OTHER_DEPOT: usize = 4;

fn connected() -> (Fleet, [usize; 4]) {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "a", "a", "ab", "all"]);
    let links = [1, 2, 3, OTHER_DEPOT].map(|node| fleet.connect(node, DEPOT));
    fleet.settle();
    (fleet, links)
}

#[test]
fn peers_that_lack_the_same_rows_share_one_encoding_and_get_only_their_scopes() {
    let (mut fleet, _) = connected();
    let before = fleet.nodes[&DEPOT].replica.rows_encoded();
    for scope in ["a", "b"] {
        fleet.insert(DEPOT, scope, 3);
        fleet.settle();
    }
    assert_eq!([1, 2, 3, 4].map(|node| fleet.rows(node)), [3, 3, 6, 6]);
    assert_eq!(fleet.nodes[&DEPOT].replica.rows_encoded() - before, 6);
}

#[test]
fn gathered_commits_wait_for_tablets_alone_which_are_not_in_sync_meanwhile() {
    let (mut fleet, links) = connected();
    fleet.insert(DEPOT, "a", 1);
    fleet.nodes[&DEPOT].replica.gather_commits(true);
    fleet.insert(DEPOT, "a", 1);
    fleet.settle();
    assert_eq!([1, OTHER_DEPOT].map(|node| fleet.rows(node)), [1, 2]);
    assert!(!fleet.status(links[0], 1).in_sync);

    fleet.nodes[&DEPOT].replica.gather_commits(false);
    fleet.settle();
    assert!(fleet.rows(1) == 2 && fleet.status(links[0], 1).in_sync);
}
