//! What a node sends when it has nothing to do, or has been told to pause.

use std::net::UdpSocket;
use std::time::Duration;

use siding_fleet::Direction;

use crate::support::*;

const TABLE: &str = "CREATE TABLE t (id uuid PRIMARY KEY DEFAULT gen_random_uuid())";
const INSERT: &str = "INSERT INTO t DEFAULT VALUES";
const COUNT: &str = "SELECT count(*) FROM t";

#[test]
fn a_paused_tablet_sends_nothing_even_after_a_restart() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    tablet.fails("SELECT siding.set_sync_mode('some')", "22023");
    tablet.fails("SELECT siding.set_sync_mode(NULL)", "22004");
    tablet.run("SELECT siding.set_sync_mode('paused')");
    depot.eventually("SELECT connected FROM siding.peers", &["f"]);
    tablet.stop().unwrap();

    link.reset_traffic();
    tablet.restart().unwrap();
    tablet.expect("SELECT siding.sync_mode()", &["paused"]);
    tablet.run(INSERT);
    tablet.run("SELECT siding.sync_now()");
    tablet.expect("SELECT siding.wait_for_sync('3 s')", &["f"]);
    assert_says(
        &tablet.value("SELECT last_error FROM siding.peers"),
        "sync is paused",
    );
    assert_eq!(link.traffic(Direction::Up).offered_ip_bytes(), 0);

    tablet.run("SELECT siding.set_sync_mode('rows')");
    depot.eventually(COUNT, &["1"]);
}

#[test]
fn a_strict_node_that_was_paused_takes_the_login_that_ends_the_pause() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    tablet.run("SELECT siding.set_sync_mode('paused')");
    tablet.reconfigure(|node| node.arguments(["--strict"]));
    tablet.restart().unwrap();
    tablet.fails(INSERT, "58000");

    tablet.run("SELECT siding.set_sync_mode('all')");
    tablet.wait_for_sync().unwrap();
    tablet.run(INSERT);
    depot.expect(COUNT, &["1"]);
}

#[test]
fn a_paused_depot_does_not_answer() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    depot.run("SELECT siding.set_sync_mode('paused')");
    tablet.eventually(
        "SELECT last_error LIKE '%does not answer%' FROM siding.peers",
        &["t"],
    );
    link.reset_traffic();
    tablet.run(INSERT);
    wait_until(|| link.traffic(Direction::Up).packets > 5);
    assert_eq!(link.traffic(Direction::Down).offered_ip_bytes(), 0);

    depot.run("SELECT siding.set_sync_mode('all')");
    depot.eventually(COUNT, &["1"]);
}

#[test]
fn a_peer_that_is_away_gets_one_handshake_and_then_only_probes_which_are_counted() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let deaf = UdpSocket::bind("127.0.0.1:0").unwrap();
    deaf.set_read_timeout(Some(PATIENCE)).unwrap();
    tablet.set_peers(&[deaf.local_addr().unwrap()]);
    tablet.restart().unwrap();

    let mut sizes = Vec::from_iter((0..25).map(|_| deaf.recv(&mut [0; 2048]).unwrap()));
    sizes.sort();
    assert_eq!(sizes, [&[4; 24][..], &[1200]].concat());
    assert!(tablet.number("SELECT bytes_sent FROM siding.peers") >= 1200 + 24 * 4);
}

#[test]
fn an_idle_connection_carries_nothing_but_keepalives_and_their_answers() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (_tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    // Longer than the time between two audits of a link that is in use.
    let watch = Duration::from_secs(16);
    wait_until(|| {
        link.reset_traffic();
        std::thread::sleep(watch);
        let [up, down] = [Direction::Up, Direction::Down].map(|way| link.traffic(way));
        up.packets > 0 && up.bytes + down.bytes == 4 * (up.packets + down.packets)
    });
}
