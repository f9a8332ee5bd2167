//! A peer that falls silent or crawls in the middle of a batch delays nobody else.

use std::time::Duration;

use rand::prelude::*;
use siding_sync::Wait;

use crate::fleet::{Fleet, Tuning};
use crate::link::Step;

const NORTH: usize = 0;
const SOUTH: usize = 1;
const NODES: [&str; 9] = ["all", "all", "a", "b", "c", "d", "e", "f", "g"];
const CREWS: std::ops::Range<usize> = 2..NODES.len();
const ROWS: u64 = 600;
const ALL_ROWS: u64 = 7 * ROWS;

/// Two depots and seven crews, whose work only the southern one has.
fn delivered_to_south() -> Fleet {
    let mut fleet = Fleet::new(Tuning::SMALL, &NODES);
    for crew in CREWS {
        fleet.insert(crew, NODES[crew], ROWS as usize);
        fleet.sync(crew, SOUTH);
    }
    fleet
}

/// Has `node` begin to send its rows to the northern depot.
fn begin_upload(fleet: &mut Fleet, node: usize) -> usize {
    let link = fleet.connect(node, NORTH);
    fleet.flights_until(|fleet| fleet.status(link, 1).rows_received > 0);
    link
}

/// Stops a link, and tells both ends as the transport would.
fn silence(fleet: &mut Fleet, link: usize) {
    let now = fleet.now;
    let link = fleet.link(link);
    link.is_silent = true;
    for end in &link.ends {
        end.session.set_silent(true, now);
    }
}

#[test]
fn crews_whose_depot_dies_in_mid_transfer_deliver_at_once_and_each_row_once() {
    for (call_first, round_trip) in [(false, 20), (true, 20), (false, 800), (true, 800)] {
        let mut fleet = delivered_to_south();
        let dying = begin_upload(&mut fleet, SOUTH);
        fleet.link(dying).is_silent = true;
        if !call_first {
            silence(&mut fleet, dying);
        }
        let links = Vec::from_iter(CREWS.map(|crew| fleet.connect(crew, NORTH)));
        for link in &links {
            let session = &fleet.link(*link).ends[1].session;
            session.set_round_trip(Duration::from_millis(round_trip));
        }
        fleet.settle();
        silence(&mut fleet, dying);
        fleet.settle();
        assert_eq!(fleet.rows(NORTH), ALL_ROWS);
        let sent = links.iter().map(|link| fleet.status(*link, 0).rows_sent);
        assert_eq!(sent.sum::<u64>(), ALL_ROWS);
    }
}

#[test]
fn all_crews_pass_a_depot_that_answers_probes_and_sends_nothing_and_their_wait_is_named() {
    let mut fleet = delivered_to_south();
    let hung = begin_upload(&mut fleet, SOUTH);
    fleet.link(hung).is_silent = true;
    let links = Vec::from_iter(CREWS.map(|crew| fleet.connect(crew, NORTH)));
    fleet.settle();
    let waits = |fleet: &Fleet, link: usize| {
        [0, 1].map(|end| fleet.links[&link].ends[end].session.wait(fleet.now))
    };
    assert_eq!(waits(&fleet, links[0]), [None, None]);

    fleet.pass(Duration::from_secs(3));
    fleet.settle();
    let for_south = [Wait::Acknowledgement, Wait::Source(fleet.id(SOUTH))];
    assert_eq!(waits(&fleet, links[0]), for_south.map(Some));
    assert_eq!(waits(&fleet, hung)[1], Some(Wait::Frames));

    fleet.pass(Duration::from_secs(1));
    fleet.settle();
    assert_eq!(fleet.rows(NORTH), ALL_ROWS);
    assert_eq!(waits(&fleet, links[0]), [None, None]);
}

#[test]
fn all_crews_pass_a_depot_that_crawls() {
    let mut fleet = delivered_to_south();
    let slow = begin_upload(&mut fleet, SOUTH);
    for crew in CREWS {
        fleet.connect(crew, NORTH);
    }
    fleet.link(slow).is_silent = true;
    for tick in 1..150 {
        // A frame in 3 s is no stall, and all of them would take over a minute.
        if tick % 30 == 0 {
            let (now, link) = (fleet.now, fleet.link(slow));
            link.is_silent = false;
            for step in [Step::TakeJob, Step::RunJob, Step::DeliverBulk] {
                assert!(link.step(0, step, now).unwrap());
            }
            link.is_silent = true;
        }
        fleet.flight().unwrap();
        fleet.pass(Duration::from_millis(100));
    }
    assert_eq!(fleet.rows(NORTH), ALL_ROWS);
}

#[test]
fn no_crew_sends_again_what_only_waits_for_the_receivers_own_processor() {
    let mut fleet = delivered_to_south();
    let delayed = begin_upload(&mut fleet, SOUTH);
    fleet.link(delayed).is_silent = true;
    let links = Vec::from_iter(CREWS.map(|crew| fleet.connect(crew, NORTH)));
    for _ in 0..100 {
        fleet.settle();
        fleet.pass(Duration::from_secs(1));
        fleet.links[&delayed].ends[1]
            .session
            .note_own_delay(fleet.now);
    }
    assert!(links.iter().all(|it| fleet.status(*it, 0).rows_sent == 0));

    // That is no excuse for a stall which follows.
    fleet.pass(Duration::from_secs(4));
    fleet.settle();
    assert_eq!(fleet.rows(NORTH), ALL_ROWS);
}

/// South's batch counts on the tablet's, and the other crews' on south's.
#[test]
fn a_tablet_that_falls_silent_holds_up_neither_a_depot_nor_those_who_count_on_that() {
    let mut fleet = delivered_to_south();
    let unlucky = begin_upload(&mut fleet, CREWS.start);
    fleet.link(unlucky).is_silent = true;
    let south = fleet.connect(SOUTH, NORTH);
    fleet.settle();
    // The last link is the last to act.
    let south = fleet.links.remove(&south).unwrap();
    fleet.links.insert(usize::MAX, south);
    for crew in CREWS.skip(1) {
        fleet.connect(crew, NORTH);
    }
    fleet.settle();
    assert_eq!(fleet.rows(NORTH), 0);
    silence(&mut fleet, unlucky);
    fleet.settle();
    assert_eq!(fleet.rows(NORTH), ALL_ROWS);
}

#[test]
fn silent_depots_keep_no_third_from_being_offered_a_huge_batch() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all"; 4]);
    fleet.insert(0, "a", 2000);
    let links = [1, 2].map(|depot| fleet.connect(depot, 0));
    fleet.flights_until(|fleet| fleet.status(links[1], 0).rows_received > 0);
    for link in links {
        silence(&mut fleet, link);
    }
    fleet.sync(3, 0);
    assert_eq!(fleet.rows(3), 2000);
}

/// Overlapping backlogs meet at a depot in any order, and any senders stop at any moment, noticed or not.
#[test]
fn whoever_is_still_heard_is_in_sync_within_one_stall_of_the_last_silence() {
    for seed in crate::simulation::seeds() {
        let mut random = StdRng::seed_from_u64(seed);
        let nodes = ["all", "all", "all", "a", "a", "b", "ab", "c"];
        let mut fleet = Fleet::seeded(seed, Tuning::SMALL, &nodes);
        for _ in 0..12 {
            let node = random.random_range(1..nodes.len());
            let scopes = if node < 3 { "abc" } else { nodes[node] };
            fleet.insert(node, scopes, random.random_range(1..300));
            let depot = random.random_range(1..3);
            if depot != node {
                fleet.sync(node, depot);
            }
        }
        // The first of the other depots has everything and stays, so no half of a transaction is missing.
        for node in (2..nodes.len()).chain(2..nodes.len()) {
            fleet.sync(node, 1);
        }
        let mut callers = Vec::from_iter(1..nodes.len());
        callers.shuffle(&mut random);
        for caller in callers {
            fleet.connect(caller, NORTH);
            for _ in 0..random.random_range(0..6) {
                fleet.flight().unwrap();
            }
            let mortal = fleet.links.iter().filter(|(_, link)| !link.has(1));
            if let Some((&link, _)) = mortal.choose(&mut random) {
                match random.random_range(0..4) {
                    0 => silence(&mut fleet, link),
                    1 => fleet.link(link).is_silent = true,
                    _ => {}
                }
            }
        }
        fleet.settle();
        fleet.pass(Duration::from_secs(4));
        fleet.settle();
        for link in fleet.links.values().filter(|link| !link.is_silent) {
            let [caller, depot] = &link.ends;
            let wait = depot.session.wait(fleet.now);
            assert!(
                depot.session.status().in_sync,
                "seed {seed}: node {} waits for {wait:?}",
                caller.node
            );
        }
    }
}
