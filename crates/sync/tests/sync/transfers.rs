//! Large transfers that break, resume, and compete with each other.

use std::time::Duration;

use crate::fleet::{Fleet, Tuning, holdings};
use crate::ledger::{query, visible_rows};
use crate::link::Step;

const ROWS: u64 = 2000;
/// What a sender may have on its way when it loses a race.
const SLACK: u64 = 400;

/// A tablet (0) and two depots (1 and 2) that have rows which it lacks.
fn owed_tablet(tuning: Tuning) -> Fleet {
    let mut fleet = Fleet::new(tuning, &["a", "all", "all"]);
    fleet.insert(1, "a", ROWS as usize);
    fleet.sync(2, 1);
    fleet
}

/// Fetches half of the rows from `depot`, and returns the link and how many came.
fn fetch_half(fleet: &mut Fleet, depot: usize) -> (usize, u64) {
    let link = fleet.connect(0, depot);
    fleet.flights_until(|fleet| fleet.status(link, 0).rows_received >= ROWS / 2);
    assert_eq!(fleet.rows(0), 0);
    let (progress, received) = (
        fleet.status(link, 0).receiving.unwrap(),
        fleet.status(link, 0).rows_received,
    );
    assert_eq!((progress.done, progress.total), (received, ROWS));
    (link, received)
}

fn fetch_rest(fleet: &mut Fleet, depot: usize) -> u64 {
    let received = fleet.sync(0, depot).ends[0].session.status().rows_received;
    assert!(fleet.agree(0, depot, "a"));
    received
}

#[test]
fn a_transfer_goes_on_after_a_dropped_link_a_crash_of_either_side_or_a_change_of_depot() {
    for (crashed, depot) in [(None, 1), (Some(0), 1), (Some(1), 1), (Some(1), 2)] {
        let mut fleet = owed_tablet(Tuning::SMALL);
        let (_, received) = fetch_half(&mut fleet, 1);
        fleet.links.clear();
        crashed.into_iter().for_each(|node| fleet.restart(node));
        fleet.insert(depot, "a", 1);
        assert_eq!(received + fetch_rest(&mut fleet, depot), ROWS + 1);
        assert!(fleet.staging_files(0).is_empty());
    }
}

#[test]
fn a_transfer_goes_on_while_its_old_connection_has_yet_to_time_out() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    let (link, received) = fetch_half(&mut fleet, 1);
    fleet.link(link).is_silent = true;
    assert_eq!(received + fetch_rest(&mut fleet, 1), ROWS);
}

#[test]
fn a_staging_file_is_used_as_far_as_it_is_sound() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    let (_, received) = fetch_half(&mut fleet, 1);
    fleet.stop(0);
    let path = &fleet.staging_files(0)[0];
    let mut bytes = std::fs::read(path).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    std::fs::write(path, bytes).unwrap();
    fleet.start(0);
    assert!((ROWS - received + 1..ROWS).contains(&fetch_rest(&mut fleet, 1)));
}

#[test]
fn a_transfer_starts_again_with_a_peer_that_is_behind_the_first_and_the_rest_is_cleaned_up() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    let keys = Vec::from_iter(visible_rows(&fleet.store(1).snapshot()).into_keys());
    fleet.update(1, &keys[keys.len() - 1..], b"newer");
    let link = fleet.connect(0, 1);
    fleet.flights_until(|fleet| fleet.status(link, 0).rows_received >= ROWS / 2);
    fleet.links.clear();
    assert_eq!(fetch_rest(&mut fleet, 2), ROWS);
    assert_eq!(fleet.staging_files(0).len(), 1);
    fleet.pass(Duration::from_secs(25 * 3600));
    fleet.settle();
    assert!(fleet.staging_files(0).is_empty());
}

#[test]
fn two_depots_do_not_both_send_everything() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    fleet.insert(2, "a", 1);
    let links = [1, 2].map(|depot| fleet.connect(0, depot));
    fleet.settle();
    assert_eq!(fleet.rows(0), ROWS + 1);
    let sent: u64 = links
        .iter()
        .map(|link| fleet.status(*link, 1).rows_sent)
        .sum();
    assert_eq!(sent, ROWS + 1);
    assert!(links.iter().all(|link| fleet.status(*link, 0).in_sync));
}

#[test]
fn peers_whose_backlogs_overlap_in_part_send_each_row_once() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all"; 5]);
    (1..5).for_each(|node| _ = fleet.insert(node, "ab", 100));
    fleet.sync(1, 2);
    fleet.insert(2, "a", 100);
    fleet.sync(2, 3);
    let links = [1, 2, 3, 4].map(|peer| fleet.connect(0, peer));
    fleet.flights_until(|fleet| {
        assert!(
            links
                .iter()
                .all(|link| !fleet.status(*link, 0).holding_back),
            "waiting for a transfer is no hold-back"
        );
        fleet.rows(0) == 900
    });
    fleet.settle();
    assert_eq!(
        links
            .iter()
            .map(|link| fleet.status(*link, 1).rows_sent)
            .sum::<u64>(),
        900
    );
    assert!(links.iter().all(|link| fleet.status(*link, 0).in_sync));
}

#[test]
fn one_peer_of_many_takes_over_from_one_whose_connection_ends_or_stalls() {
    for has_ended in [true, false] {
        let mut fleet = Fleet::new(Tuning::SMALL, &["a", "all", "all", "all", "all"]);
        fleet.insert(1, "a", ROWS as usize);
        (2..5).for_each(|depot| _ = fleet.sync(depot, 1));
        let (first, received) = fetch_half(&mut fleet, 1);
        fleet.link(first).is_silent = true;
        let others = [2, 3, 4].map(|depot| fleet.connect(0, depot));
        fleet.settle();
        let sent = |fleet: &Fleet| {
            others
                .iter()
                .map(|link| fleet.status(*link, 1).rows_sent)
                .sum::<u64>()
        };
        assert_eq!(sent(&fleet), 0);
        match has_ended {
            true => _ = fleet.links.remove(&first),
            false => fleet.pass(Duration::from_secs(4)),
        }
        fleet.publish();
        fleet.settle();
        assert_eq!((fleet.rows(0), received + sent(&fleet)), (ROWS, ROWS));
    }
}

#[test]
fn the_second_depot_takes_over_at_once_from_one_that_is_silent_unless_it_is_silent_too() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    let (first, _) = fetch_half(&mut fleet, 1);
    fleet.link(first).is_silent = true;
    let (second, now) = (fleet.connect(0, 2), fleet.now);
    fleet.settle();
    [second, first]
        .into_iter()
        .for_each(|link| fleet.link(link).ends[0].session.set_silent(true, now));
    fleet.settle();
    assert_eq!(fleet.status(second, 1).rows_sent, 0);
    fleet.link(second).ends[0].session.set_silent(false, now);
    fleet.pass(Duration::from_secs(1));
    fleet.settle();
    assert_eq!(fleet.rows(0), ROWS);
}

#[test]
fn a_transfer_that_was_trimmed_goes_on_after_a_crash() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    fleet.insert(2, "a", ROWS as usize);
    let links = [1, 2].map(|depot| fleet.connect(0, depot));
    let received = |fleet: &Fleet| {
        links
            .iter()
            .map(|link| fleet.status(*link, 0).rows_received)
            .sum::<u64>()
    };
    fleet.flights_until(|fleet| received(fleet) >= ROWS);
    let received = received(&fleet);
    fleet.restart(0);
    assert_eq!(received + fetch_rest(&mut fleet, 2), 2 * ROWS);
}

#[test]
fn the_second_depot_takes_over_from_one_that_has_died() {
    let mut fleet = owed_tablet(Tuning::SMALL);
    let (first, _) = fetch_half(&mut fleet, 1);
    fleet.link(first).is_silent = true;
    let second = fleet.connect(0, 2);
    fleet.settle();
    let wait = fleet.link(second).ends[0].session.deadline().unwrap() - fleet.now;
    assert!(fleet.rows(0) == 0 && wait <= Duration::from_secs(5));
    fleet.pass(wait);
    fleet.settle();
    assert_eq!(fleet.rows(0), ROWS);
    assert!(fleet.status(second, 1).rows_sent < ROWS / 2 + SLACK);
}

#[test]
fn the_second_depot_takes_over_from_one_that_crawls() {
    let mut fleet = Fleet::new(
        Tuning {
            chunk_positions: 8,
            ..Tuning::REAL
        },
        &["a", "all", "all"],
    );
    fleet.insert(1, "a", ROWS as usize);
    fleet.sync(2, 1);
    let [slow, _] = [1, 2].map(|depot| fleet.connect(0, depot));
    let started = fleet.now;
    for tick in 0.. {
        fleet.link(slow).is_silent = tick > 4 && tick % 20 != 0;
        fleet.flight().unwrap();
        fleet.pass(Duration::from_millis(100));
        if fleet.rows(0) == ROWS {
            break;
        }
    }
    // Alone, the slow one would take 165 s and the quick one 8 s.
    assert!(
        fleet.now - started < Duration::from_secs(25),
        "{:?}",
        fleet.now - started
    );
    assert!(fleet.status(slow, 1).rows_sent < SLACK);
}

#[test]
fn a_second_poor_link_does_not_race_a_depot_that_is_slow_but_steady() {
    for (second_round_trip, is_raced) in [(400, false), (20, true)] {
        let tuning = Tuning {
            chunk_positions: 8,
            ..Tuning::REAL
        };
        let mut fleet = owed_tablet(tuning);
        let links = [1, 2].map(|depot| fleet.connect(0, depot));
        // No time passes while the offers are answered, or that would count as a round trip.
        fleet.flights_until(|fleet| fleet.status(links[0], 0).rows_received > 0);
        while fleet.rows(0) < ROWS {
            for (link, round_trip) in links.into_iter().zip([800, second_round_trip]) {
                let session = &fleet.link(link).ends[0].session;
                session.set_round_trip(Duration::from_millis(round_trip));
            }
            fleet.flight().unwrap();
            fleet.pass(Duration::from_secs(3));
        }
        let sent: u64 = links.iter().map(|it| fleet.status(*it, 1).rows_sent).sum();
        assert_eq!(sent > ROWS, is_raced, "{sent} rows were sent");
    }
}

#[test]
fn a_small_batch_does_not_wait_for_a_large_publication() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["all", "a", "b"]);
    fleet.insert(1, "a", ROWS as usize);
    let (link, now) = (fleet.connect(1, 0), fleet.now);
    while fleet.link(link).exhaust(&Step::SYNC, now).unwrap() {}
    let large = fleet.nodes[&0].replica.next_apply_task(now).unwrap();
    fleet.insert(2, "b", 1);
    fleet.sync(2, 0);
    assert_eq!(fleet.rows(0), 1);
    large.run().unwrap();
    assert_eq!(fleet.rows(0), ROWS + 1);
}

#[test]
fn small_batches_that_have_queued_up_are_published_as_one() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all"]);
    let (link, now) = (fleet.connect(1, 0), fleet.now);
    fleet.settle();
    for _ in 0..10 {
        fleet.insert(1, "a", 200);
        while fleet.link(link).exhaust(&Step::SYNC, now).unwrap() {}
    }
    fleet.publish();
    assert_eq!(fleet.rows(0), 2000);
}

#[test]
fn rows_of_megabytes_go_in_frames_of_their_own() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    let keys = fleet.insert(0, "a", 5);
    fleet.update(0, &keys, &vec![1; 3 << 20]);
    fleet.sync(0, 1);
    assert!(fleet.agree(0, 1, "a"));
    fleet
        .store(1)
        .lose_rows(keys.into_iter().collect())
        .unwrap();
    fleet.sync(0, 1);
    assert!(fleet.agree(0, 1, "a"));
}

#[test]
fn a_peer_that_is_not_followed_sends_only_when_asked() {
    let mut fleet = Fleet::new(Tuning::REAL, &["all", "all"]);
    let link = fleet.connect(0, 1);
    fleet.link(link).ends[0].session.follow(false);
    for (rows, asker) in [(0, 0), (1, 1)] {
        fleet.settle();
        fleet.insert(1, "a", 1);
        fleet.settle();
        assert_eq!(fleet.rows(0), rows);
        let ticket = fleet.link(link).ends[asker].session.ask();
        fleet.flights_until(|fleet| fleet.links[&link].ends[asker].session.is_answered(ticket));
        assert_eq!(fleet.rows(0), rows + 1);
    }
}

/// The sender gives such a batch up, so its last frame never comes. The session once waited for that before a new
/// round.
#[test]
fn a_batch_that_another_peer_overtakes_leaves_its_session_free() {
    let mut fleet = Fleet::new(Tuning::SMALL, &["a", "all", "all"]);
    fleet.insert(1, "a", 60);
    fleet.sync(2, 1);
    // So that the second depot sends it all, rather than offering it.
    fleet.nodes[&0].replica.set_alone(true);
    let (link, now) = (fleet.connect(0, 1), fleet.now);
    fleet.link(link).ends[0].session.follow(false);
    for (from, step) in [
        (0, Step::SendControl),
        (0, Step::DeliverControl),
        (1, Step::SendControl),
    ] {
        assert!(fleet.link(link).step(from, step, now).unwrap());
    }
    for step in [
        Step::DeliverControl,
        Step::TakeJob,
        Step::RunJob,
        Step::DeliverBulk,
    ] {
        assert!(fleet.link(link).step(1, step, now).unwrap());
    }
    fleet.link(link).is_silent = true;
    fleet.sync(0, 2);
    fleet.link(link).is_silent = false;
    fleet
        .link(link)
        .exhaust(&[Step::SendControl, Step::DeliverControl], now)
        .unwrap();
    fleet.settle();
    assert!(fleet.rows(0) == 60 && fleet.status(link, 1).rows_sent < 60);

    fleet.insert(1, "a", 1);
    fleet.link(link).ends[0].session.ask();
    fleet.settle();
    assert_eq!(fleet.rows(0), 61);
}

#[test]
fn a_backlog_is_published_in_portions_and_the_scopes_take_turns() {
    // A portion is 512 rows here, and grows to three times that to keep a scope together.
    let scopes = ["all", "a", "a", "a", "a", "a", "a", "a", "b", "b", "c"];
    let mut fleet = Fleet::new(
        Tuning {
            chunk_positions: 16,
            small_rows: 16,
            ..Tuning::REAL
        },
        &scopes,
    );
    for (tablet, scope) in scopes.into_iter().enumerate().skip(1) {
        fleet.insert(tablet, scope, 300);
        let (link, now) = (fleet.connect(tablet, 0), fleet.now);
        while fleet.link(link).exhaust(&Step::SYNC, now).unwrap() {}
    }
    for expected in [[1800, 0, 0], [1800, 600, 0], [2100, 600, 300]] {
        fleet.publish();
        assert_eq!(
            ["a", "b", "c"].map(|name| query(&fleet.store(0).snapshot(), &holdings(name)).len()),
            expected
        );
    }
}
