//! A depot sends a tablet's work to its mates just as it came, however late they are.

use std::path::PathBuf;
use std::time::Duration;

use siding_store::{Location, RowKey};

use crate::blobs::{noise, write_photo};
use crate::fleet::{Fleet, scope};
use crate::steps::{QUICK, ROWS, after_work, carry_one_frame, watch, work};

const DEPOT: usize = 0;
const AUTHOR: usize = 1;
const MATES: [usize; 2] = [2, 3];
const COMMITS: u64 = 200;
const WEEK: u64 = COMMITS * ROWS;

fn after_a_week() -> (Fleet, RowKey) {
    after_work(&["all", "a", "a", "a"], AUTHOR, COMMITS)
}

fn upload(fleet: &mut Fleet) {
    fleet.connect(AUTHOR, DEPOT);
    while carry_one_frame(fleet, QUICK) {}
    fleet.links.clear();
}

fn relay_files(fleet: &Fleet) -> Vec<PathBuf> {
    let files = std::fs::read_dir(fleet.folder(DEPOT).join("relays"));
    let files = files.into_iter().flatten();
    files.map(|file| file.unwrap().path()).collect()
}

/// Brings `mate` up to date. Returns in how many steps, and how many rows the depot encoded.
fn fetch(fleet: &mut Fleet, mate: usize, counter: RowKey) -> (usize, u64) {
    let before = fleet.nodes[&DEPOT].replica.rows_encoded();
    let link = fleet.connect(mate, DEPOT);
    let steps = watch(fleet, mate, counter, QUICK).len();
    assert!(fleet.status(link, 0).in_sync && fleet.agree(DEPOT, mate, "a"));
    fleet.links.clear();
    (steps, fleet.nodes[&DEPOT].replica.rows_encoded() - before)
}

#[test]
fn late_mates_get_a_week_in_steps_and_the_depot_encodes_next_to_none_of_it() {
    let (mut fleet, counter) = after_a_week();
    upload(&mut fleet);
    fleet.pass(Duration::from_secs(24 * 3600));
    for mate in MATES {
        fleet.nodes[&mate].replica.set_alone(mate == MATES[0]);
        let (steps, encoded) = fetch(&mut fleet, mate, counter);
        assert!(steps > 5 && encoded < WEEK / 50, "{steps}, {encoded}");
    }
}

#[test]
fn a_late_mate_first_gets_what_the_author_had_from_the_depot() {
    let (mut fleet, counter) = after_work(&["all", "a", "a", "a"], DEPOT, 20);
    fleet.sync(AUTHOR, DEPOT);
    work(&mut fleet, AUTHOR, counter, COMMITS);
    upload(&mut fleet);
    // The counter is checked at each step, and counts the depot's rows too.
    let (steps, encoded) = fetch(&mut fleet, MATES[0], counter);
    assert!(steps > 5 && encoded < 20 * ROWS + WEEK / 20, "{encoded}");
}

#[test]
fn a_mate_that_is_connected_and_brought_nothing_is_sent_the_same() {
    let (mut fleet, counter) = after_a_week();
    let before = fleet.nodes[&DEPOT].replica.rows_encoded();
    fleet.connect(MATES[0], DEPOT);
    fleet.settle();
    fleet.connect(AUTHOR, DEPOT);
    assert!(watch(&mut fleet, MATES[0], counter, QUICK).len() > 5);
    assert!(fleet.agree(AUTHOR, MATES[0], "a"));
    assert!(fleet.nodes[&DEPOT].replica.rows_encoded() - before < WEEK / 50);
}

#[test]
fn steps_with_large_values_are_relayed_unless_a_value_has_been_overwritten() {
    for is_overwritten in [false, true] {
        let (mut fleet, counter) = after_a_week();
        let mut value = fleet.photograph(AUTHOR, 'a', &noise(1, 70_000), false);
        work(&mut fleet, AUTHOR, counter, COMMITS);
        upload(&mut fleet);
        if is_overwritten {
            let (store, location) = (fleet.store(DEPOT), Location::of(scope('a')));
            value = write_photo(store, value.row, location, &noise(2, 70_000), false);
            fleet.collect_blobs(DEPOT);
        }
        let (_, encoded) = fetch(&mut fleet, MATES[0], counter);
        let most = if is_overwritten {
            3 * WEEK / 2
        } else {
            WEEK / 50
        };
        assert!(fleet.has(MATES[0], value) && encoded < most, "{encoded}");
    }
}

#[test]
fn relays_go_with_age_and_at_a_restart_and_their_rows_then_come_from_the_store() {
    for is_restarted in [false, true] {
        let (mut fleet, counter) = after_a_week();
        upload(&mut fleet);
        assert!(!relay_files(&fleet).is_empty());
        if is_restarted {
            fleet.restart(DEPOT);
        } else {
            fleet.pass(Duration::from_secs(15 * 24 * 3600));
            fleet.publish();
        }
        assert!(relay_files(&fleet).is_empty());
        assert!(fetch(&mut fleet, MATES[0], counter).1 >= WEEK);
    }
}

#[test]
fn a_relay_that_is_damaged_or_gone_costs_at_most_one_connection() {
    let (mut fleet, counter) = after_a_week();
    upload(&mut fleet);
    let mut files = relay_files(&fleet);
    files.sort_by_key(|file| file.metadata().unwrap().len());
    let [.., gone, damaged] = &files[..] else {
        panic!("there are too few relays");
    };
    std::fs::remove_file(gone).unwrap();
    let mut bytes = std::fs::read(damaged).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    std::fs::write(damaged, bytes).unwrap();

    fleet.connect(MATES[0], DEPOT);
    let failure = loop {
        match fleet.exchange() {
            Ok(has_moved) => assert!(fleet.publish() || has_moved),
            Err(error) => break error,
        }
    };
    assert!(failure.to_string().contains("staging file"), "{failure}");
    fleet.links.clear();
    fetch(&mut fleet, MATES[0], counter);
}

/// The depot leaves out what a mate had begun to send. The tablet gives that up after a relay, which did not need it.
#[test]
fn a_staged_transfer_that_is_lost_between_two_steps_is_sent_again() {
    let [mate, tablet] = MATES;
    let take_a_step = |fleet: &mut Fleet| {
        let before = fleet.rows(tablet);
        fleet.connect(tablet, DEPOT);
        while fleet.rows(tablet) == before {
            assert!(carry_one_frame(fleet, QUICK));
        }
        assert!(fleet.rows(tablet) < WEEK);
    };
    let (mut fleet, _) = after_a_week();
    upload(&mut fleet);
    // The first is no relay.
    take_a_step(&mut fleet);
    fleet.links.clear();
    fleet.insert(mate, "a", 3000);
    let link = fleet.connect(tablet, mate);
    while fleet.status(link, 0).rows_received == 0 {
        assert!(carry_one_frame(&mut fleet, QUICK));
    }
    fleet.links.clear();
    fleet.sync(mate, DEPOT);
    // This makes a cut that has the mate's rows.
    fleet.insert(DEPOT, "a", 3000);

    fleet.nodes[&tablet].replica.set_alone(true);
    take_a_step(&mut fleet);
    fleet.pass(Duration::from_secs(15 * 24 * 3600));
    fleet.publish();
    // No more time passes, so nothing overtakes the gap.
    fleet.settle();
    assert!(fleet.agree(tablet, DEPOT, "a"), "the tablet is stuck");
}
