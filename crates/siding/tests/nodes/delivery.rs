//! What an application can learn of sync: whether its commits have reached a depot, and which tables a merge changed.

use std::collections::BTreeSet;

use postgres::fallible_iterator::FallibleIterator;

use crate::support::*;

const UNSYNCED: &str =
    "SELECT on_no_peer, on_no_depot, siding.reached_depot() FROM siding.unsynced";

#[test]
fn commits_are_counted_until_a_peer_and_then_a_depot_has_them() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (mut tablet, uplink) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (mut mate, mates_uplink) = enrol(&fleet, "mate", &depot, &["1"]);
    tablet.run("INSERT INTO defects (region) VALUES (1)");
    let early = tablet.number("SELECT siding.last_commit()");
    tablet.eventually(UNSYNCED, &["0|0|t"]);

    uplink.cut();
    mates_uplink.cut();
    tablet.run("INSERT INTO defects (region) SELECT 1 FROM generate_series(1, 5000)");
    tablet.run("BEGIN; INSERT INTO parts (name) VALUES ('clip'); UPDATE defects SET note = 'x' WHERE id < 0; COMMIT");
    tablet.run("BEGIN; INSERT INTO parts (name) VALUES ('never'); ROLLBACK; CREATE TEMP TABLE t AS SELECT 1");
    tablet.run("UPDATE defects SET severity = 1 WHERE id = (SELECT min(id) FROM defects)");
    let reached =
        format!("SELECT siding.reached_depot({early}), siding.reached_depot({early} + 1)");
    tablet.expect(UNSYNCED, &["3|3|f"]);
    tablet.expect(&reached, &["t|f"]);
    tablet.restart().unwrap();
    tablet.expect(UNSYNCED, &["3|3|f"]);
    tablet.expect(&reached, &["t|f"]);

    mate.set_peers(&[tablet.sync_address()]);
    mate.restart().unwrap();
    tablet.eventually(UNSYNCED, &["0|3|f"]);
    uplink.heal();
    tablet.wait_for_sync().unwrap();
    tablet.expect(UNSYNCED, &["0|0|t"]);

    uplink.cut();
    mate.kill();
    tablet.stop().unwrap();
    tablet.restart().unwrap();
    tablet.expect(UNSYNCED, &["0|0|t"]);
    tablet.expect("SELECT siding.last_commit()", &[&(early + 3).to_string()]);
}

#[test]
fn a_peer_answers_only_for_the_scopes_that_it_holds() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    for regions in ["(1)", "(2)", "(1), (2)"] {
        depot.run(&format!("INSERT INTO defects (region) VALUES {regions}"));
    }
    tablet.wait_for_sync().unwrap();
    depot.eventually(UNSYNCED, &["2|0|t"]);
}

#[test]
fn a_listener_hears_of_the_tables_that_a_merge_changed_and_of_no_others() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    depot.run("CREATE SCHEMA yard; CREATE TABLE yard.\"Last\" (n int)");
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let mut listener = tablet.connect().unwrap();
    listener.batch_execute("LISTEN siding_merges").unwrap();
    // The table that is written last shows that nothing else is still to come.
    let mut hears = |sql: &str, tables: &[&str]| {
        depot.run(sql);
        tablet.wait_for_sync().unwrap();
        depot.run("INSERT INTO yard.\"Last\" VALUES (1)");
        let expected = BTreeSet::from_iter(
            tables
                .iter()
                .chain(&["yard.\"Last\""])
                .map(ToString::to_string),
        );
        let mut heard = BTreeSet::new();
        while !heard.is_superset(&expected) {
            let sent = listener
                .notifications()
                .timeout_iter(PATIENCE)
                .next()
                .unwrap();
            heard.insert(sent.expect("a notification comes").payload().to_owned());
        }
        assert_eq!(heard, expected);
    };

    tablet.run("INSERT INTO parts (name) VALUES ('local')");
    tablet.wait_for_sync().unwrap();
    hears(
        "INSERT INTO defects (id, region) VALUES (1, 1)",
        &["defects"],
    );
    hears(
        "INSERT INTO readings (defect) SELECT 1 FROM generate_series(1, 5000)",
        &["readings"],
    );
    hears(
        "INSERT INTO defects (id, region) VALUES (2, 2); DELETE FROM parts",
        &["parts"],
    );
    hears("UPDATE defects SET region = 2", &["defects", "readings"]);
}
