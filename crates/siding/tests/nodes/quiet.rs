//! What a node sends when it has nothing to do, or has been told to pause.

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
