//! Two or three nodes write while apart, meet, and end up the same.

use siding_fleet::{Link, Node};

use crate::support::{Sql, assert_identical, enrol, fleet, found};

/// Two nodes that hold everything and have both run `schema`, with the link between them cut.
pub fn apart(schema: &str) -> (Node, Node, Link) {
    let fleet = fleet();
    let depot = found(&fleet, schema);
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    link.cut();
    (depot, other, link)
}

#[track_caller]
pub fn meet(depot: &Node, other: &Node, link: &Link) {
    link.heal();
    other.wait_for_sync().unwrap();
    assert_identical(&[depot, other], &["SELECT _row_id, * FROM t"]);
}

#[test]
fn each_column_keeps_its_latest_write() {
    let (depot, other, link) =
        apart("CREATE TABLE t AS SELECT 'old' AS a, 'old' AS b, 'old' AS c, 'old' AS d, 0 AS n");
    other.run("UPDATE t SET c = 'first'");
    depot.run("UPDATE t SET a = 'depot', c = 'second', d = 'depot', n = n + 1");
    other.run("UPDATE t SET b = 'other', d = 'old', n = n + 1");
    meet(&depot, &other, &link);
    depot.expect("TABLE t", &["depot|other|second|depot|1"]);
}

#[test]
fn serial_keys_count_on_a_lone_node_and_do_not_collide_offline() {
    let (depot, other, link) = apart(
        "CREATE TABLE t (a serial PRIMARY KEY, b bigserial UNIQUE, c int GENERATED ALWAYS AS IDENTITY UNIQUE, n int);
         INSERT INTO t (n) VALUES (0), (0)",
    );
    other.expect("SELECT a, b, c FROM t", &["1|1|1", "2|2|2"]);
    for node in [&depot, &other] {
        node.run("INSERT INTO t (n) SELECT generate_series(1, 5000)");
    }
    meet(&depot, &other, &link);
    depot.expect(
        "SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM t",
        &["10002|10002|10002"],
    );
}

#[test]
fn two_inserts_of_one_key_stay_two_rows_and_are_listed_until_one_is_changed() {
    let (depot, other, link) = apart("CREATE TABLE t (id int PRIMARY KEY, crew text)");
    depot.run("INSERT INTO t VALUES (1001, 'north')");
    other.run("INSERT INTO t VALUES (1001, 'south')");
    meet(&depot, &other, &link);
    depot.expect(
        "SELECT crew FROM t WHERE id = 1001 ORDER BY 1",
        &["north", "south"],
    );
    depot.expect(
        "SELECT kind, constraint_name, row_data->>'crew', written_by
         FROM siding.conflicts JOIN t ON row_id = _row_id ORDER BY crew",
        &["unique|t_pkey|north|depot", "unique|t_pkey|south|other"],
    );
    other.fails("INSERT INTO t VALUES (1001, 'east')", "23505");
    other.run("UPDATE t SET id = 1002 WHERE crew = 'south'");
    meet(&depot, &other, &link);
    depot.expect("TABLE siding.conflicts", &[]);
}

#[test]
fn a_delete_beats_an_update_and_an_orphan_is_kept() {
    let (depot, other, link) = apart(
        "CREATE TABLE t (id int PRIMARY KEY, note text); CREATE TABLE child (parent int REFERENCES t);
         INSERT INTO t VALUES (1, 'old')",
    );
    depot.run("DELETE FROM t");
    other.run("UPDATE t SET note = 'late'; INSERT INTO child VALUES (1)");
    meet(&depot, &other, &link);
    depot.expect("TABLE t", &[]);
    depot.expect("TABLE child", &["1"]);
    depot.expect(
        "SELECT kind, table_name, row_data FROM siding.conflicts ORDER BY 1",
        &[
            r#"foreign_key|child|{"parent": 1}"#,
            r#"update_delete|t|{"id": 1, "note": "late"}"#,
        ],
    );
}

#[test]
fn rows_written_under_an_older_schema_get_the_new_column_and_index() {
    let (depot, other, link) = apart("CREATE TABLE t (id int PRIMARY KEY)");
    depot.run("ALTER TABLE t ADD COLUMN grade int NOT NULL DEFAULT 7; CREATE INDEX ON t (grade)");
    other.run("INSERT INTO t SELECT generate_series(1, 2000)");
    meet(&depot, &other, &link);
    other.expect("SELECT count(*) FROM t WHERE grade = 7", &["2000"]);
}

#[test]
fn changes_are_relayed_both_ways_by_a_node_that_is_never_in_touch_with_both_at_once() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (who text)");
    let (van, to_depot) = enrol(&fleet, "van", &depot, &[]);
    let (far, to_van) = enrol(&fleet, "far", &van, &[]);
    to_depot.cut();
    depot.run("INSERT INTO t VALUES ('depot')");
    far.run("INSERT INTO t VALUES ('far')");
    far.wait_for_sync().unwrap();
    to_van.cut();
    to_depot.heal();
    van.wait_for_sync().unwrap();
    to_depot.cut();
    to_van.heal();
    far.wait_for_sync().unwrap();
    far.expect("SELECT who FROM t ORDER BY 1", &["depot", "far"]);
    assert_identical(&[&depot, &van, &far], &["TABLE t"]);
}

#[test]
fn peers_wait_for_sync_and_fingerprints_tell_the_truth() {
    let (depot, other, link) = apart("CREATE TABLE t (n int)");
    other.run("INSERT INTO t SELECT generate_series(1, 100)");
    other.expect("SELECT siding.wait_for_sync(interval '0.3 s')", &["f"]);
    assert_ne!(
        other.value("SELECT siding.fingerprint()"),
        depot.value("SELECT siding.fingerprint()")
    );
    other.eventually(
        "SELECT name, connected, in_sync, last_error IS NOT NULL FROM siding.peers",
        &["depot|f|f|t"],
    );
    let received = depot.number("SELECT rows_received FROM siding.peers");

    meet(&depot, &other, &link);
    let state = "SELECT name, connected, in_sync, last_synced_at IS NOT NULL, bytes_sent > 0, last_error FROM siding.peers";
    other.eventually(state, &["depot|t|t|t|t|"]);
    depot.eventually(state, &["other|t|t|t|t|"]);
    other.expect(
        "SELECT address FROM siding.peers",
        &[&link.address().to_string()],
    );
    assert_eq!(
        depot.number("SELECT rows_received FROM siding.peers") - received,
        100
    );
}
