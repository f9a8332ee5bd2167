//! A peer's work appears all at once, indexes included, while local sessions go on reading and writing the same rows.

use crate::support::{Session, Sql, assert_identical, enrol, fleet, found, meanwhile, session};

const ROWS: i64 = 20_000;

fn schema() -> String {
    format!(
        "CREATE TABLE t (id int PRIMARY KEY, theirs int, ours int); CREATE INDEX ON t (theirs); CREATE INDEX ON t (ours, theirs);
         INSERT INTO t SELECT n, 0, 0 FROM generate_series(1, {ROWS}) n"
    )
}

#[test]
fn large_merges_lose_no_local_write_to_the_same_rows_and_are_never_seen_in_part() {
    let fleet = fleet();
    let depot = found(&fleet, &schema());
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let hot_row = |session: &Session, _| session.run("UPDATE t SET ours = ours + 1 WHERE id = 1");
    let scattered = |session: &Session, round: i64| {
        session.run(&format!("UPDATE t SET ours = ours + 1 WHERE id = {}", 2 + round * 7919 % (ROWS - 1)));
    };
    let reader = |session: &Session, _| {
        let by_index = "SELECT count(*) FROM t WHERE theirs = (SELECT theirs FROM t WHERE id = 1)";
        session.expect(&format!("SELECT count(DISTINCT theirs), ({by_index}) FROM t"), &[&format!("1|{ROWS}")]);
    };
    let rounds = meanwhile(&[(&depot, &hot_row), (&depot, &scattered), (&depot, &reader)], || {
        for round in 1..=3 {
            tablet.run(&format!("UPDATE t SET theirs = {round}"));
            tablet.wait_for_sync().unwrap();
        }
    });
    tablet.wait_for_sync().unwrap();
    assert_eq!(depot.number("SELECT ours FROM t WHERE id = 1"), rounds[0]);
    assert_eq!(depot.number("SELECT sum(ours) FROM t WHERE id > 1 AND theirs = 3"), rounds[1]);
    assert_identical(&[&depot, &tablet], &["TABLE t"]);
}

#[test]
fn a_session_that_is_idle_in_a_transaction_holds_up_no_merge_and_keeps_its_snapshot() {
    let fleet = fleet();
    let depot = found(&fleet, &schema());
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (reading, writing) = (session(&depot), session(&depot));
    reading.expect("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(theirs) FROM t", &["0"]);
    writing.run("BEGIN; UPDATE t SET ours = 1 WHERE id <= 100");

    tablet.run("UPDATE t SET theirs = 1");
    tablet.wait_for_sync().unwrap();
    assert_eq!(depot.number("SELECT sum(theirs) FROM t"), ROWS);
    reading.expect("SELECT count(*) FROM t WHERE theirs = 1", &["0"]);
    writing.run("COMMIT");
    depot.expect("SELECT count(*) FROM t WHERE ours = 1 AND theirs = 1", &["100"]);
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &["TABLE t"]);
}

/// Each transaction moves amounts among 50 rows and overlaps the one before, so the sender soon holds only part of it.
#[test]
fn overlapping_transactions_are_never_torn_on_a_relay_or_beyond_it_while_links_come_and_go() {
    let fleet = fleet();
    let depot =
        found(&fleet, "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 999), 0");
    let (relay, first) = enrol(&fleet, "relay", &depot, &[]);
    let (far, second) = enrol(&fleet, "far", &relay, &["1"]);
    let writer = |session: &Session, round: i64| {
        let start = round * 37 % 950;
        session
            .run(&format!("UPDATE t SET n = n + {round} * (id % 2 * 2 - 1) WHERE id >= {start} AND id < {start} + 50"));
    };
    let reader = |session: &Session, _| session.expect("SELECT sum(n), count(*) FROM t", &["0|1000"]);
    meanwhile(&[(&depot, &writer), (&relay, &reader), (&far, &reader)], || {
        for link in [&first, &second, &first, &second] {
            link.cut();
            std::thread::sleep(std::time::Duration::from_millis(300));
            link.heal();
            relay.wait_for_sync().unwrap();
            far.wait_for_sync().unwrap();
        }
    });
    relay.wait_for_sync().unwrap();
    far.wait_for_sync().unwrap();
    assert_identical(&[&depot, &relay, &far], &["TABLE t"]);
}
