//! Transfers whose connection is lost in the middle of a frame, and what that costs in bytes.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngCore, SeedableRng};

use crate::fleet::{Fleet, Tuning};
use crate::link::Step;

/// What a new connection may cost, besides rows that were written meanwhile.
const RECONNECTION_BYTES: usize = 1500;

const TABLET: usize = 0;
const DEPOT: usize = 1;

/// A link that is up for `bytes` in each direction, and brings 10 kB a second. Returns the bytes
/// that it carried. The connection is lost at the end.
fn window(fleet: &mut Fleet, bytes: usize) -> usize {
    let link = fleet.connect(TABLET, DEPOT);
    let mut carried = [0; 2];
    let mut arrived = [0; 2];
    loop {
        let now = fleet.now;
        let steps = [&Step::SENDING[..], &[Step::DeliverControl]].concat();
        let mut has_moved = fleet.link(link).exhaust(&steps, now).unwrap();
        has_moved |= fleet.publish();
        for from in 0..2 {
            let link = fleet.link(link);
            link.ends[from].flush();
            let room = bytes.saturating_sub(carried[from] + link.ends[from].control_bytes);
            let Some(frame) = link.ends[from].bulk.front().filter(|_| room > 0) else {
                continue;
            };
            let (length, step) = (frame.len(), room.min(10_000));
            carried[from] += step.min(length - arrived[from]);
            arrived[from] += step;
            if arrived[from] >= length {
                link.step(from, Step::DeliverBulk, now).unwrap();
                arrived[from] = 0;
            } else {
                link.deliver_prefix(from, arrived[from], now).unwrap();
            }
            has_moved = true;
        }
        if !has_moved {
            break;
        }
        fleet.pass(Duration::from_secs(1));
    }
    let ends = fleet.links.remove(&link).unwrap().ends;
    carried[0] + carried[1] + ends[0].control_bytes + ends[1].control_bytes
}

/// Syncs in windows of `bytes`, with `between` after each. Returns their number and all bytes.
fn windows(fleet: &mut Fleet, bytes: usize, mut between: impl FnMut(&mut Fleet)) -> (usize, usize) {
    let mut total = 0;
    for count in 1..200 {
        total += window(fleet, bytes);
        if fleet.agree(TABLET, DEPOT, "a") {
            return (count, total);
        }
        between(fleet);
    }
    panic!("the transfer does not end");
}

fn unbroken_bytes(mut fleet: Fleet) -> usize {
    fleet.sync(TABLET, DEPOT).bytes()
}

fn noise(random: &mut StdRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    random.fill_bytes(&mut bytes);
    bytes
}

#[test]
fn frames_longer_than_any_window_arrive_once_whoever_restarts_or_commits_meanwhile() {
    let make = || {
        let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
        let keys = [TABLET, DEPOT].map(|node| fleet.insert(node, "a", 40_000));
        (fleet, keys)
    };
    let floor = unbroken_bytes(make().0);
    for restarted in [&[][..], &[TABLET], &[DEPOT], &[TABLET, DEPOT]] {
        let ((mut fleet, keys), mut turn) = (make(), 0);
        let (count, bytes) = windows(&mut fleet, 70_000, |fleet| {
            turn += 1;
            for node in [TABLET, DEPOT] {
                // Some of these are in the frame that is on its way, so it cannot be made again.
                let spread = keys[node].iter().skip(turn).step_by(4000);
                fleet.update(node, &Vec::from_iter(spread.copied()), b"later");
            }
            for node in restarted {
                fleet.restart(*node);
            }
        });
        // A restart of the sender loses a frame that it had not yet been asked to save.
        let slack = if restarted.is_empty() { 0 } else { floor / 20 };
        assert!(count > 5, "{count} windows");
        assert!(
            bytes < floor + slack + count * RECONNECTION_BYTES,
            "{bytes} bytes for {floor} in {count} windows, restarting {restarted:?}"
        );
        fleet.sync(TABLET, DEPOT);
        assert!(fleet.staging_files(TABLET).is_empty() && fleet.staging_files(DEPOT).is_empty());
    }
}

#[test]
fn a_few_rows_with_long_values_are_staged_by_their_bytes() {
    const LENGTH: usize = 30_000;
    for rows in [3, 100] {
        let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
        let mut random = StdRng::seed_from_u64(1);
        for key in fleet.insert(TABLET, "a", rows) {
            fleet.update(TABLET, &[key], &noise(&mut random, LENGTH));
        }
        let (count, bytes) = windows(&mut fleet, rows * LENGTH / 8, |fleet| fleet.restart(DEPOT));
        let limit = rows * (LENGTH + 50) + count * RECONNECTION_BYTES;
        assert!(bytes < limit, "{bytes} bytes for {rows} rows");
    }
}

#[test]
fn long_values_make_no_frame_of_many_megabytes() {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all"]);
    let mut random = StdRng::seed_from_u64(1);
    for key in fleet.insert(TABLET, "a", 150) {
        fleet.update(TABLET, &[key], &noise(&mut random, 30_000));
    }
    let (link, now) = (fleet.connect(TABLET, DEPOT), fleet.now);
    while fleet.rows(DEPOT) == 0 {
        fleet.link(link).exhaust(&Step::SENDING, now).unwrap();
        let frames = &fleet.link(link).ends[0].bulk;
        assert!(frames.iter().all(|frame| frame.len() < 1_100_000));
        fleet.link(link).exhaust(&Step::DELIVERING, now).unwrap();
        fleet.publish();
    }
}

/// A depot with the work of 200 runs. A tablet that is not new has half of them.
fn many_lanes(tuning: Tuning, is_new: bool) -> Fleet {
    let mut fleet = Fleet::new(tuning, &["a", "all"]);
    for run in 0..200 {
        if run == 100 && !is_new {
            fleet.sync(TABLET, DEPOT);
        }
        fleet.insert(DEPOT, "a", 200);
        fleet.restart(DEPOT);
    }
    fleet
}

#[test]
fn resuming_lists_no_lanes_however_many_differ() {
    for is_new in [true, false] {
        let floor = unbroken_bytes(many_lanes(Tuning::ONE_PIECE, is_new));
        let mut fleet = many_lanes(Tuning::ONE_PIECE, is_new);
        let (count, bytes) = windows(&mut fleet, 30_000, |fleet| fleet.restart(TABLET));
        assert!(count > 10, "{count} windows");
        // The manifest comes again when the frames that were kept run out.
        let limit = floor + 3 * 200 * 12 + count * RECONNECTION_BYTES;
        assert!(
            bytes < limit,
            "{bytes} bytes for {floor} in {count} windows"
        );
    }
}

/// A step stands only for its own lanes, so those of the steps to come are compared and promised again.
#[test]
fn resuming_steps_costs_a_few_bytes_for_each_lane_that_is_left() {
    let floor = unbroken_bytes(many_lanes(Tuning::ONE_PIECE, false));
    let mut fleet = many_lanes(Tuning::REAL, false);
    let (count, bytes) = windows(&mut fleet, 30_000, |fleet| fleet.restart(TABLET));
    assert!(count > 10, "{count} windows");
    let limit = floor + count * (RECONNECTION_BYTES + 100 * 20);
    assert!(
        bytes < limit,
        "{bytes} bytes for {floor} in {count} windows"
    );
}

#[test]
fn rows_flow_again_in_the_first_round_trip() {
    for tuning in [Tuning::ONE_PIECE, Tuning::REAL] {
        let mut fleet = many_lanes(tuning, false);
        window(&mut fleet, 100_000);
        let link = fleet.connect(TABLET, DEPOT);
        let flights = fleet.flights_until(|fleet| fleet.status(link, 0).rows_received > 0);
        assert_eq!(flights, 2);
    }
}

/// The tablet has a part of the second frame of 10,000 rows.
fn broken_in_a_frame() -> (Fleet, usize) {
    let mut fleet = Fleet::new(Tuning::REAL, &["a", "all", "all"]);
    fleet.insert(DEPOT, "a", 10_000);
    fleet.sync(2, DEPOT);
    let carried = window(&mut fleet, 65_000);
    (fleet, carried)
}

#[test]
fn a_part_that_a_power_cut_has_damaged_costs_only_its_frame() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |file| *file.last_mut().unwrap() ^= 1,
        |file| file.extend([0; 100_000]),
        |file| file.truncate(file.len() - 1000),
    ];
    for damage in damages {
        let (mut fleet, _) = broken_in_a_frame();
        fleet.stop(TABLET);
        let path = &fleet.staging_files(TABLET)[0];
        let mut file = std::fs::read(path).unwrap();
        damage(&mut file);
        std::fs::write(path, file).unwrap();
        fleet.start(TABLET);
        let link = fleet.sync(TABLET, DEPOT);
        assert!(fleet.agree(TABLET, DEPOT, "a"));
        assert_eq!(link.ends[0].session.status().rows_received, 10_000 - 2048);
    }
}

#[test]
fn whole_frames_are_kept_when_the_sender_has_lost_its_own_or_is_another() {
    for depot in [DEPOT, 2] {
        let (mut fleet, _) = broken_in_a_frame();
        fleet.stop(DEPOT);
        for path in fleet.staging_files(DEPOT) {
            std::fs::write(path, b"torn").unwrap();
        }
        fleet.start(DEPOT);
        let link = fleet.sync(TABLET, depot);
        assert!(fleet.agree(TABLET, depot, "a"));
        assert_eq!(link.ends[0].session.status().rows_received, 10_000 - 2048);
    }
}

#[test]
fn kept_frames_are_not_sent_to_a_peer_that_has_lost_their_scope() {
    let (mut fleet, _) = broken_in_a_frame();
    fleet.set_scopes(TABLET, "b");
    fleet.inform(DEPOT);
    let link = fleet.sync(TABLET, DEPOT);
    assert!(link.ends[1].bulk_bytes < 500);
}

#[test]
fn a_transfer_is_resumed_after_a_week_and_is_not_echoed() {
    let (mut fleet, carried) = broken_in_a_frame();
    fleet.pass(Duration::from_secs(7 * 24 * 3600));
    fleet.settle();
    let link = fleet.sync(TABLET, DEPOT);
    let floor = {
        let mut fresh = Fleet::new(Tuning::REAL, &["a", "all"]);
        fresh.insert(DEPOT, "a", 10_000);
        unbroken_bytes(fresh)
    };
    assert!(carried + link.bytes() < floor + RECONNECTION_BYTES);
}

#[test]
fn what_was_kept_for_a_peer_that_never_returns_is_removed() {
    let (mut fleet, _) = broken_in_a_frame();
    assert_eq!(fleet.staging_files(DEPOT).len(), 1);
    fleet.pass(Duration::from_secs(15 * 24 * 3600));
    fleet.settle();
    assert!(fleet.staging_files(TABLET).is_empty() && fleet.staging_files(DEPOT).is_empty());
}

/// The depot's batch was trimmed by the mate's, which then turns out to have a large value.
#[test]
fn a_transfer_that_follows_an_absent_mates_large_value_opens_no_rounds_without_end() {
    // The value must come late in its batch, which depends on the ids of the writers.
    (0..4).for_each(resume_behind_a_large_value);
}

fn resume_behind_a_large_value(seed: u64) {
    const MATE: usize = 2;
    let mut fleet = Fleet::seeded(seed, Tuning::ONE_PIECE, &["a", "all", "a"]);
    fleet.insert(MATE, "a", 40_000);
    fleet.photograph(MATE, 'a', &crate::blobs::noise(0, 100_000), false);
    fleet.sync(MATE, DEPOT);
    fleet.insert(DEPOT, "a", 40_000);

    let now = fleet.now;
    let [mates, depots] = [MATE, DEPOT].map(|peer| {
        let link = fleet.connect(TABLET, peer);
        for turn in 0.. {
            assert!(turn < 20, "no batch stops half way");
            let link = fleet.link(link);
            link.exhaust(&Step::SYNC[..4], now).unwrap();
            link.step(0, Step::DeliverBulk, now).unwrap();
            let has_begun = link.ends[0].session.status().rows_received > 0;
            let next = link.ends[1].bulk.front();
            if next.is_some_and(|frame| frame.len() > 20_000) && has_begun {
                link.deliver_prefix(1, 10_000, now).unwrap();
                link.ends[0].flush();
                break;
            }
            link.step(1, Step::DeliverBulk, now).unwrap();
            fleet.publish();
        }
        link
    });
    fleet.links.remove(&depots);
    while fleet.link(mates).exhaust(&Step::SYNC, now).unwrap() | fleet.publish() {}
    fleet.links.clear();

    let link = fleet.connect(TABLET, DEPOT);
    let send = || fleet.link(link).step(0, Step::SendControl, now).unwrap();
    let sent = std::iter::repeat_with(send).take(100).filter(|it| *it);
    assert!(sent.count() < 10, "it opens rounds without end");
    fleet.settle();
    assert_eq!(fleet.rows(TABLET), 80_000);
}
