//! Serial keys after a dump is restored, and when a node has used up its share.

use std::process::Command;

use siding_fleet::Postgres;

use crate::support::*;

const INSERT: &str = "INSERT INTO t (n) SELECT generate_series(1, 300)";

#[test]
fn a_restored_dump_of_a_fleet_collides_with_no_insert_on_a_tablet() {
    let (old_fleet, fleet) = (fleet(), fleet());
    let old = found(
        &old_fleet,
        "CREATE TABLE t (a serial PRIMARY KEY, b bigserial UNIQUE, c int GENERATED ALWAYS AS IDENTITY UNIQUE, n int)",
    );
    old.run(INSERT);
    for name in ["first", "second"] {
        let (tablet, _link) = enrol(&old_fleet, name, &old, &["3"]);
        tablet.run(INSERT);
        tablet.wait_for_sync().unwrap();
    }

    // These have the slots of the old tablets. One joins before the restore, and one after.
    let depot = found(&fleet, "SELECT 1");
    let early = enrol(&fleet, "early", &depot, &["3"]);
    let dump = fleet.folder().join("dump.sql");
    for (program, node, option) in [("pg_dump", &old, "--no-owner"), ("psql", &depot, "--set=ON_ERROR_STOP=1")] {
        let mut command = Command::new(Postgres::program(program));
        let output = command.args([option, "--file"]).arg(&dump).arg(node.url()).output().unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    }
    let tablets = [early, enrol(&fleet, "late", &depot, &["3"])];
    for (tablet, link) in &tablets {
        tablet.wait_for_sync().unwrap();
        link.cut();
        tablet.run(INSERT);
    }
    depot.expect("INSERT INTO t (n) VALUES (0) RETURNING a, b, c", &["301|301|301"]);
    for (tablet, link) in &tablets {
        link.heal();
        tablet.wait_for_sync().unwrap();
    }
    depot.expect("SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM t", &["1501|1501|1501"]);
}

#[test]
fn a_tablet_is_warned_before_its_share_is_used_up_and_both_remedies_work() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id smallserial PRIMARY KEY)");
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let use_up = |tablet: &siding_fleet::Node| {
        let session = session(tablet);
        let count = (0..).take_while(|_| session.send("INSERT INTO t DEFAULT VALUES").is_ok()).count();
        session.fails("INSERT INTO t DEFAULT VALUES", "2200H");
        tablet.wait_for_sync().unwrap();
        count
    };
    let share = use_up(&tablet);
    assert!(tablet.log().contains("three quarters of its share"));

    depot.run("SELECT siding.revoke('tablet')");
    tablet.reconfigure(|node| node.join(depot.invite(&["3"]).unwrap()));
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    assert_eq!(use_up(&tablet), share);

    depot.run("ALTER TABLE t ALTER id TYPE bigint; ALTER SEQUENCE t_id_seq AS bigint");
    tablet.wait_for_sync().unwrap();
    tablet.run("INSERT INTO t SELECT FROM generate_series(1, 1000)");
    tablet.wait_for_sync().unwrap();
    assert_eq!(depot.number("SELECT count(DISTINCT id) FROM t"), 2 * share as i64 + 1000);
}
