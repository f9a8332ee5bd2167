//! A long transfer shows its progress, and goes on where it stopped after a dropped link or a crash of either side.

use std::path::Path;

use siding_fleet::{Direction, Link, Node, Profile, wait_until};

use crate::support::{PATIENCE, Sql, assert_identical, enrol, fleet, found, link_to, session};

/// Each row has 32 random bytes, so that the transfer cannot be smaller than this.
const NOISE: u64 = 60_000 * 32;
const FILL: &str =
    "INSERT INTO t SELECT n, md5(n::text) || md5((-n)::text) FROM generate_series(1, 60000) n";
const TABLE: &str = "CREATE TABLE t (id int PRIMARY KEY, noise text)";
/// Slow enough to be caught half way, with little in flight to be lost.
const LINK: Profile = Profile {
    bits_per_second: Some(5_000_000),
    ..Profile::BACKBONE
};

fn wait_for_bytes(link: &Link, direction: Direction, bytes: u64) {
    wait_until("enough has been sent", PATIENCE, || {
        Ok(link.traffic(direction).bytes >= bytes)
    })
    .unwrap();
}

/// A depot, and a tablet that has sent it most of a large transaction before their link was cut.
fn most_of_a_transfer() -> (Node, Node, Link) {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(LINK);
    link.reset_traffic();
    let watcher = session(&depot);
    tablet.run(FILL);
    wait_for_bytes(&link, Direction::Up, NOISE * 3 / 4);
    link.cut();
    watcher.expect("SELECT count(*) FROM t", &["0"]);
    (depot, tablet, link)
}

/// Sending it all again would take more than `NOISE`.
#[track_caller]
fn assert_resumes(depot: &Node, tablet: &Node, link: &Link) {
    depot.expect("SELECT count(*) FROM t", &["0"]);
    link.reset_traffic();
    link.heal();
    tablet.wait_for_sync().unwrap();
    assert!(
        link.bytes() < NOISE * 3 / 4,
        "{} bytes after the break",
        link.bytes()
    );
    depot.expect("SELECT count(*) FROM t", &["60000"]);
    assert_identical(&[depot, tablet], &["TABLE t"]);
    wait_until("staging is cleaned up", PATIENCE, || {
        Ok(size(&depot.data().join("staging")) < 10_000)
    })
    .unwrap();
}

fn size(path: &Path) -> u64 {
    match path.read_dir() {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => path.metadata().map_or(0, |file| file.len()),
    }
}

#[test]
fn a_transfer_resumes_after_a_dropped_link_and_takes_later_writes_with_it() {
    let (depot, tablet, link) = most_of_a_transfer();
    tablet.eventually("SELECT connected FROM siding.peers", &["f"]);
    tablet.run("UPDATE t SET noise = 'later' WHERE id IN (1, 60000)");
    assert_resumes(&depot, &tablet, &link);
}

#[test]
fn a_transfer_resumes_after_a_crash_of_the_receiver() {
    let (mut depot, tablet, link) = most_of_a_transfer();
    // What is still in the receiver's socket buffers cannot survive its crash.
    wait_until("what has arrived is staged", PATIENCE, || {
        Ok(size(&depot.data().join("staging")) >= NOISE / 2)
    })
    .unwrap();
    depot.restart().unwrap();
    assert_resumes(&depot, &tablet, &link);
}

#[test]
fn a_transfer_resumes_after_a_crash_of_the_sender() {
    let (depot, mut tablet, link) = most_of_a_transfer();
    tablet.restart().unwrap();
    assert_resumes(&depot, &tablet, &link);
}

/// One frame of these rows takes 5 s, and all of them 8 s.
#[test]
fn a_transfer_resumes_inside_a_frame_after_a_crash_of_each_side() {
    const VALUES: u64 = 100 * 16_000;
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (id int PRIMARY KEY, noise bytea)");
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(Profile {
        bits_per_second: Some(1_600_000),
        ..LINK
    });
    link.reset_traffic();
    tablet.run(
        "INSERT INTO t SELECT n, (SELECT decode(string_agg(md5(n || '/' || part), ''), 'hex')
         FROM generate_series(1, 1000) part) FROM generate_series(1, 100) n",
    );
    let staged = |node: &Node| size(&node.data().join("staging"));
    wait_until("both sides keep the frame", PATIENCE, || {
        Ok(staged(&depot) > VALUES * 2 / 5 && staged(&tablet) > VALUES / 2)
    })
    .unwrap();
    link.cut();
    tablet.run("UPDATE t SET noise = 'later' WHERE id = 1");
    tablet.restart().unwrap();
    link.heal();
    wait_until("the next frame is under way", PATIENCE, || {
        Ok(staged(&depot) > VALUES * 4 / 5)
    })
    .unwrap();
    depot.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &["SELECT id, md5(noise) FROM t"]);
    let sent = link.traffic(Direction::Up).bytes;
    assert!(sent < VALUES * 5 / 4, "{sent} bytes");
}

#[test]
fn an_interrupted_join_goes_on_with_the_same_invite() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    depot.run(FILL);
    let link = link_to(&depot);
    link.set_profile(LINK);
    let mut tablet = fleet
        .node("tablet")
        .join(depot.invite(&["1"]).unwrap())
        .peer(link.address())
        .spawn()
        .unwrap();
    wait_for_bytes(&link, Direction::Down, NOISE * 3 / 4);
    tablet.kill();
    link.reset_traffic();
    tablet.restart().unwrap();
    assert!(
        link.bytes() < NOISE * 3 / 4,
        "{} bytes after the break",
        link.bytes()
    );
    tablet.expect("SELECT count(*) FROM t", &["60000"]);
}

#[test]
fn a_link_that_carries_only_one_way_delays_sync_and_no_more() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    for (id, direction) in [(1, Direction::Up), (2, Direction::Down)] {
        link.cut_one_way(direction);
        tablet.run(&format!("INSERT INTO t VALUES ({id})"));
        depot.run(&format!("INSERT INTO t VALUES (-{id})"));
        tablet.expect("SELECT siding.wait_for_sync(interval '0.5 s')", &["f"]);
        link.heal();
        tablet.wait_for_sync().unwrap();
    }
    assert_identical(&[&depot, &tablet], &["TABLE t"]);
}

#[test]
fn an_update_sends_only_the_cells_that_changed() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        &format!("{TABLE}; {FILL}; ALTER TABLE t ADD COLUMN flag int"),
    );
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.reset_traffic();
    depot.run("UPDATE t SET flag = 1 WHERE id % 6 = 0");
    tablet.eventually("SELECT sum(flag) FROM t", &["10000"]);
    assert!(link.bytes() < 10_000 * 8, "{} bytes", link.bytes());
}

#[test]
fn the_receiver_shows_how_far_a_transfer_has_come() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(Profile {
        bits_per_second: Some(2_000_000),
        ..LINK
    });
    tablet.run(FILL);
    depot.eventually(
        "SELECT receiving_done > 0, receiving_total, in_sync FROM siding.peers",
        &["t|60000|f"],
    );
}

/// Two depots that are in touch, and a tablet with a cut link to each.
fn tablet_with_two_depots() -> ([Node; 2], Node, [Link; 2]) {
    let fleet = fleet();
    let first = found(&fleet, TABLE);
    let second = fleet
        .node("second")
        .join(first.invite(&[]).unwrap())
        .peer(first.sync_address())
        .start()
        .unwrap();
    let links = [link_to(&first), link_to(&second)];
    let tablet = fleet.node("tablet").join(first.invite(&["1"]).unwrap());
    let tablet = tablet
        .peer(links[0].address())
        .peer(links[1].address())
        .start()
        .unwrap();
    tablet.wait_for_sync().unwrap();
    for link in &links {
        link.cut();
        link.set_profile(LINK);
    }
    tablet.eventually("SELECT DISTINCT connected FROM siding.peers", &["f"]);
    ([first, second], tablet, links)
}

#[test]
fn a_tablet_with_two_depots_does_not_download_everything_twice() {
    let ([first, second], tablet, links) = tablet_with_two_depots();
    first.run(FILL);
    second.wait_for_sync().unwrap();
    links.iter().for_each(Link::reset_traffic);
    links.iter().for_each(Link::heal);
    tablet.wait_for_sync().unwrap();
    tablet.expect("SELECT count(*) FROM t", &["60000"]);
    let bytes = links.map(|link| link.traffic(Direction::Down).bytes);
    assert!(bytes[0] + bytes[1] < 2 * NOISE, "{bytes:?}");
}

#[test]
fn a_tablet_whose_depot_is_killed_half_way_finishes_at_its_other_one() {
    let ([mut first, second], tablet, links) = tablet_with_two_depots();
    first.run(FILL);
    second.wait_for_sync().unwrap();
    tablet.run(
        "INSERT INTO t SELECT -n, md5(n || 'a') || md5(n || 'b') FROM generate_series(1, 60000) n",
    );
    links[0].reset_traffic();
    links[0].heal();
    wait_for_bytes(&links[0], Direction::Down, NOISE / 2);
    first.kill();
    links[1].heal();
    for node in [&tablet, &second] {
        node.eventually("SELECT count(*) FROM t", &["120000"]);
    }
    first.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&first, &second, &tablet], &["TABLE t"]);
}
