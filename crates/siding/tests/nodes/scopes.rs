//! Which node holds which rows, and what "entirely or not at all" means when they differ.

use siding_fleet::Node;

use crate::support::{
    SCOPED_SCHEMA, Sql, assert_identical, assert_sound, back_up_if_awaited, enrol, fleet, found,
    link_to, wait_until,
};

const ROWS: &str = "
    INSERT INTO parts (name) VALUES ('clip');
    INSERT INTO defects (region, note) VALUES (1, 'one'), (2, 'two'), (3, 'three');
    INSERT INTO readings (defect, value) VALUES (1, 10), (2, 20), (3, 30);";

const NOTES: &str = "SELECT note FROM defects ORDER BY note";

fn depot(fleet: &siding_fleet::Fleet) -> Node {
    let depot = found(fleet, SCOPED_SCHEMA);
    depot.run(ROWS);
    depot
}

#[test]
fn a_tablet_holds_its_scopes_and_the_unscoped_tables_and_writes_nowhere_else() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1", "3"]);
    tablet.expect(
        "SELECT note, value, name FROM defects JOIN readings ON defect = defects.id, parts ORDER BY 1",
        &["one|10|clip", "three|30|clip"],
    );
    tablet.expect("SELECT count(*) FROM readings", &["2"]);
    assert_eq!(
        tablet.value("SELECT siding.fingerprint('3')"),
        depot.value("SELECT siding.fingerprint('3')")
    );

    tablet.fails("INSERT INTO defects (region) VALUES (2)", "42501");
    tablet.fails("UPDATE defects SET region = 2", "42501");
    tablet.fails("INSERT INTO readings (defect) VALUES (2)", "23503");
    tablet.fails("CREATE TABLE t (n int)", "42501");
    tablet.fails("SELECT siding.create_invite()", "42501");
    tablet.fails("SELECT siding.revoke('depot')", "42501");
    tablet.run("CREATE TABLE IF NOT EXISTS parts (n int); CREATE TEMP TABLE scratch AS SELECT 1");
    tablet.run("INSERT INTO parts (name) VALUES ('pad'); INSERT INTO defects (region, note) VALUES (3, 'new')");
    tablet.wait_for_sync().unwrap();
    depot.expect(
        "SELECT (SELECT count(*) FROM parts), count(*) FROM defects",
        &["2|4"],
    );
}

#[test]
fn a_tablet_roams_to_a_regional_depot_and_its_work_gets_home() {
    let fleet = fleet();
    let home = depot(&fleet);
    let (regional, backbone) = enrol(&fleet, "regional", &home, &["1", "2"]);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &home, &["1"]);
    backbone.cut();
    regional.run("UPDATE defects SET severity = 5");
    tablet.set_peers(&[regional.sync_address()]);
    tablet.restart().unwrap();
    tablet.run("UPDATE defects SET note = 'roamed'");
    tablet.wait_for_sync().unwrap();
    tablet.expect("SELECT note, severity FROM defects", &["roamed|5"]);
    backbone.heal();
    regional.wait_for_sync().unwrap();
    home.expect(
        "SELECT note, severity FROM defects ORDER BY id",
        &["roamed|5", "two|5", "three|"],
    );
    regional.expect(NOTES, &["roamed", "two"]);
}

#[test]
fn tablets_sync_their_common_scopes_directly_and_either_carries_the_work_home() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (first, first_link) = enrol(&fleet, "first", &depot, &["1", "2"]);
    let (mut second, _unused) = enrol(&fleet, "second", &depot, &["1", "3"]);
    first_link.cut();
    second.set_peers(&[first.sync_address()]);
    second.restart().unwrap();
    first.run("INSERT INTO defects (region, note) VALUES (1, 'by first')");
    second.run("INSERT INTO defects (region, note) VALUES (1, 'by second')");
    second.wait_for_sync().unwrap();
    first.expect(NOTES, &["by first", "by second", "one", "two"]);
    second.expect(NOTES, &["by first", "by second", "one", "three"]);
    first_link.heal();
    first.wait_for_sync().unwrap();
    depot.expect(NOTES, &["by first", "by second", "one", "three", "two"]);
}

/// A tablet has its half of a transaction of `depot`'s on two scopes, and takes it to `other`, which has neither half.
fn carry_half_a_transaction(depot: &Node, tablet: &mut Node, other: &Node) {
    depot.run("UPDATE defects SET severity = 9 WHERE region IN (1, 2)");
    tablet.wait_for_sync().unwrap();
    tablet.expect("SELECT severity FROM defects", &["9"]);
    tablet.set_peers(&[other.sync_address()]);
    tablet.restart().unwrap();
    other.eventually(
        "SELECT last_error LIKE '%held back%' FROM siding.peers WHERE name = 'tablet'",
        &["t"],
    );
    other.expect("SELECT count(*) FROM defects WHERE severity = 9", &["0"]);
}

#[test]
fn half_of_a_transaction_waits_for_the_rest_even_over_a_restart() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (mut other, backbone) = enrol(&fleet, "other", &depot, &[]);
    backbone.cut();
    carry_half_a_transaction(&depot, &mut tablet, &other);
    tablet.run("UPDATE defects SET note = 'later'");
    tablet.expect("SELECT siding.wait_for_sync(interval '0.5 s')", &["f"]);
    other.restart().unwrap();
    other.run("UPDATE defects SET note = 'meanwhile' WHERE region = 3");
    other.expect("SELECT count(*) FROM defects WHERE severity = 9", &["0"]);

    backbone.heal();
    tablet.wait_for_sync().unwrap();
    other.wait_for_sync().unwrap();
    depot.expect(
        "SELECT note, severity FROM defects ORDER BY id",
        &["later|9", "two|9", "meanwhile|"],
    );
    assert_identical(&[&depot, &other], &["TABLE defects"]);
}

#[test]
fn release_publishes_the_half_whose_rest_is_lost_for_good() {
    let fleet = fleet();
    let mut depot = depot(&fleet);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (other, backbone) = enrol(&fleet, "other", &depot, &[]);
    let (third, _link) = enrol(&fleet, "third", &other, &[]);
    tablet.wait_for_sync().unwrap();
    backbone.cut();
    carry_half_a_transaction(&depot, &mut tablet, &other);
    depot.kill();

    other.run("SELECT siding.release('tablet')");
    tablet.wait_for_sync().unwrap();
    third.wait_for_sync().unwrap();
    third.expect("SELECT severity FROM defects ORDER BY id", &["9", "", ""]);
    third.expect(
        "SELECT DISTINCT kind FROM siding.conflicts",
        &["incomplete"],
    );
    assert_identical(&[&other, &third], &["TABLE defects"]);

    third.expect(
        "SELECT DISTINCT written_by, siding.dismiss(row_id) FROM siding.conflicts",
        &["tablet|t"],
    );
    third.wait_for_sync().unwrap();
    tablet.wait_for_sync().unwrap();
    [&other, &third, &tablet]
        .iter()
        .for_each(|node| node.expect("TABLE siding.conflicts", &[]));
}

#[test]
fn a_tablet_that_is_given_other_scopes_first_delivers_what_only_it_has() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.cut();
    tablet.run("INSERT INTO defects (region, note) VALUES (1, 'only here')");
    depot.run("SELECT siding.set_scopes('tablet', ARRAY['2', '3'])");
    link.heal();
    tablet.eventually(NOTES, &["three", "two"]);
    depot.expect(NOTES, &["one", "only here", "three", "two"]);
    tablet.restart().unwrap();
    tablet.fails("INSERT INTO defects (region) VALUES (1)", "42501");
    tablet.run("UPDATE readings SET value = 0");

    depot.run("SELECT siding.set_scopes('tablet', ARRAY['1'])");
    tablet.eventually(NOTES, &["one", "only here"]);
    depot.expect("SELECT value FROM readings ORDER BY id", &["10", "0", "0"]);
    assert_sound(&tablet);
}

#[test]
fn a_tablet_that_hears_of_its_new_scopes_from_a_mate_keeps_its_unsynced_writes() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mate, _link) = enrol(&fleet, "mate", &depot, &["2"]);
    let (mut tablet, home) = enrol(&fleet, "tablet", &depot, &["1"]);
    home.cut();
    let to_mate = link_to(&mate);
    tablet.run("INSERT INTO defects (region, note) VALUES (1, 'only here')");
    depot.run("SELECT siding.set_scopes('tablet', ARRAY['2'])");
    mate.wait_for_sync().unwrap();
    tablet.set_peers(&[home.address(), to_mate.address()]);
    tablet.restart().unwrap();
    tablet.eventually("SELECT note FROM defects WHERE region = 2", &["two"]);
    home.heal();
    depot.eventually(NOTES, &["one", "only here", "three", "two"]);
    tablet.eventually(NOTES, &["two"]);
}

#[test]
fn scoping_a_table_that_has_rows_works_or_says_what_to_do() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (region int NOT NULL); INSERT INTO t VALUES (1), (2)",
    );
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    match depot.send("SELECT siding.set_scope_column('t', 'region')") {
        Ok(_) => {
            wait_until(|| back_up_if_awaited(&depot));
            tablet.eventually("TABLE t", &["1"]);
        }
        Err(error) => assert!(error.as_db_error().unwrap().hint().is_some(), "{error:?}"),
    }
    depot.expect("TABLE t", &["1", "2"]);
}

#[test]
fn a_tablet_is_sent_no_values_of_other_scopes_although_the_rows_were_loaded_before_they_had_any() {
    const LOAD: &str = "
        CREATE TABLE defects (id int PRIMARY KEY, region int, note text);
        CREATE TABLE readings (defect int REFERENCES defects, note text);
        INSERT INTO defects SELECT n, n % 100, md5(n::text) || md5(n || 'a') FROM generate_series(1, 5000) AS n;
        INSERT INTO readings SELECT id, md5(note) || md5(id || 'b') FROM defects;";
    // Each row has 32 random bytes. A fleet that has a tablet already needs a stub for each.
    for (has_tablet, rows_sent, bytes_sent) in [(false, 200, 30_000), (true, 30_000, 200_000)] {
        let fleet = fleet();
        let depot = found(&fleet, LOAD);
        let early = has_tablet.then(|| enrol(&fleet, "early", &depot, &["3"]));
        depot.run("SELECT siding.set_scope_column('defects', 'region')");
        back_up_if_awaited(&depot);
        depot.run("SELECT siding.set_scope_parent('readings', 'defect')");
        let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
        tablet.expect(
            "SELECT count(*) FROM defects JOIN readings ON defect = id",
            &["50"],
        );
        assert!(
            tablet.number("SELECT rows_received FROM siding.peers WHERE connected") < rows_sent
        );
        assert!(
            tablet.number("SELECT bytes_received FROM siding.peers WHERE connected") < bytes_sent
        );
        assert_sound(&depot);
        if let Some((early, _link)) = &early {
            early.wait_for_sync().unwrap();
            assert_identical(&[early, &tablet], &["TABLE defects", "TABLE readings"]);
        }
    }
}

/// The batch that tells the tablet so has half of a transaction whose other half it will never be sent.
#[test]
fn a_tablet_that_lost_a_scope_while_it_was_away_gives_it_up_and_syncs_on() {
    const ROWS: &str = "SELECT region, note FROM defects ORDER BY region, note";
    let fleet = fleet();
    let depot = found(
        &fleet,
        &format!(
            "{SCOPED_SCHEMA} INSERT INTO defects (region, note) VALUES (1, 'old'), (2, 'old')"
        ),
    );
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1", "2"]);
    link.cut();
    depot.eventually("SELECT connected FROM siding.peers", &["f"]);
    tablet.run("INSERT INTO defects (region, note) VALUES (1, 'offline'), (2, 'offline')");
    depot.run("INSERT INTO defects (region, note) VALUES (1, 'wide'), (2, 'wide'), (3, 'wide')");
    depot.run("SELECT siding.set_scopes('tablet', ARRAY['1', '3'])");
    link.heal();
    let mut rows = Vec::new();
    wait_until(|| {
        rows = tablet.rows(ROWS);
        assert!(
            !rows.contains(&"1|wide".into()) || !rows.contains(&"2|old".into()),
            "torn: {rows:?}"
        );
        rows.contains(&"3|wide".into())
    });
    assert_eq!(rows, ["1|offline", "1|old", "1|wide", "3|wide"]);
    depot.expect(
        "SELECT count(*) FROM defects WHERE note = 'offline'",
        &["2"],
    );
}

/// The limit is pinned too, so that docs/guarantees.md is changed when it goes.
#[test]
fn a_transaction_comes_with_what_it_read_in_its_own_scopes_and_in_unscoped_tables() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (other, backbone) = enrol(&fleet, "other", &depot, &[]);
    backbone.cut();
    depot.run("INSERT INTO parts (name) VALUES ('pad')");
    depot.run("UPDATE defects SET severity = 1 WHERE region = 1");
    depot.run("UPDATE defects SET severity = 2 WHERE region = 2");
    depot.run(
        "INSERT INTO readings (defect, value)
         SELECT 1, sum(severity) + (SELECT count(*) FROM parts) FROM defects",
    );
    tablet.wait_for_sync().unwrap();
    tablet.set_peers(&[other.sync_address()]);
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();

    other.expect("SELECT count(*) FROM readings WHERE value = 5", &["1"]);
    other.expect("SELECT count(*) FROM parts", &["2"]);
    other.expect("SELECT severity FROM defects ORDER BY id", &["1", "", ""]);
}
