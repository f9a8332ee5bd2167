//! Invites, revocation, and the limits on a member, as an operator sees them.

use siding_fleet::{Fleet, Node, wait_until};

use crate::support::*;

/// Why a node could not join.
fn refusal(fleet: &Fleet, name: &str, invite: &str, depot: &Node) -> String {
    let mut node = fleet
        .node(name)
        .join(invite)
        .peer(depot.sync_address())
        .spawn()
        .unwrap();
    assert!(!node.wait_for_exit().unwrap().success());
    node.log()
}

#[test]
fn one_call_makes_3000_invites_and_each_is_good_for_one_node_until_it_expires() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let expired = depot.value("SELECT siding.create_invite(ARRAY['3'], valid_for => '0 s')");
    let invites = depot.rows("SELECT DISTINCT * FROM siding.create_invites(3000, ARRAY['3'])");
    assert_eq!(invites.len(), 3000);
    let tablet = fleet
        .node("tablet")
        .join(&invites[2999])
        .peer(depot.sync_address())
        .start()
        .unwrap();
    tablet.run("INSERT INTO defects (region) VALUES (3)");
    for sql in [
        "INSERT INTO defects (region) VALUES (4)",
        "SELECT siding.create_invite()",
        "SELECT siding.revoke('depot')",
    ] {
        tablet.fails(sql, "42501");
    }
    assert!(refusal(&fleet, "second", &invites[2999], &depot).contains("already used"));
    assert!(refusal(&fleet, "late", &expired, &depot).contains("expired"));
}

#[test]
fn a_revocation_spreads_and_hangs_up_and_the_tablet_delivers_its_work_when_it_joins_again() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &other, &["3"]);
    other.wait_for_sync().unwrap();
    depot.run("SELECT siding.revoke('tablet')");
    tablet.eventually(
        "SELECT connected, last_error LIKE '%revoked%' FROM siding.peers",
        &["f|t"],
    );

    depot.run("INSERT INTO defects (region, note) VALUES (3, 'secret')");
    tablet.run("INSERT INTO defects (region, note) VALUES (3, 'unsynced')");
    tablet.expect("SELECT siding.wait_for_sync(interval '2 s')", &["f"]);
    tablet.expect("SELECT note FROM defects", &["unsynced"]);
    other.eventually("SELECT note FROM defects", &["secret"]);

    let invite = depot.invite(&["3"]).unwrap();
    tablet.reconfigure(|node| node.join(invite));
    tablet.restart().unwrap();
    for node in [&depot, &tablet] {
        node.eventually(
            "SELECT note FROM defects ORDER BY 1",
            &["secret", "unsynced"],
        );
    }
}

#[test]
fn a_member_that_overfills_its_staging_space_is_told_so_and_holds_up_nobody() {
    let fleet = fleet();
    let mut depot = fleet
        .node("depot")
        .arguments(["--staging-mb", "1", "--peer-quota-mb", "1"])
        .start()
        .unwrap();
    depot.run("CREATE TABLE t (noise text)");
    let [(mut greedy, _link), (modest, _other_link)] =
        ["greedy", "modest"].map(|name| enrol(&fleet, name, &depot, &["1"]));
    greedy.run("INSERT INTO t SELECT md5(n::text) FROM generate_series(1, 200000) n");
    let is_told = || {
        Ok(greedy
            .value("SELECT last_error FROM siding.peers")
            .contains("quota"))
    };
    wait_until("the tablet is told", PATIENCE, is_told).unwrap();
    modest.run("INSERT INTO t VALUES ('modest')");
    depot.eventually("TABLE t", &["modest"]);

    depot.stop().unwrap();
    let depot = fleet.node("roomy").data(depot.data()).start().unwrap();
    greedy.set_peers(&[depot.sync_address()]);
    greedy.restart().unwrap();
    depot.eventually("SELECT count(*) FROM t", &["200001"]);
}
