//! A backlog shows in steps of whole transactions, and its progress outlasts outages and crashes.

use siding_fleet::{Link, Node, Profile};

use crate::support::{Sql, assert_identical, assert_sound, enrol, fleet, found, wait_until};

const TABLES: &str = "CREATE TABLE t (id int PRIMARY KEY, noise text, amount int);
    CREATE TABLE tally (id int PRIMARY KEY, count int);
    INSERT INTO tally VALUES (1, 0)";
const TRANSACTIONS: u64 = 300;
const ROWS: u64 = 200;
/// A step takes about a second, and the whole backlog half a minute.
const SLOW: Profile = Profile {
    bits_per_second: Some(500_000),
    ..Profile::BACKBONE
};

/// Inserts some rows, and overwrites the count that the transaction before has written.
fn transaction(number: u64) -> String {
    let (first, last) = (number * ROWS + 1, (number + 1) * ROWS);
    format!(
        "BEGIN;
         INSERT INTO t (id, noise, amount) SELECT n, md5(n::text) || md5((-n)::text), 1 FROM generate_series({first}, {last}) n;
         UPDATE tally SET count = {last};
         COMMIT"
    )
}

/// How many rows the node shows. It fails unless the tally says the same.
fn whole_rows(node: &Node) -> i64 {
    let rows =
        "SELECT CASE WHEN count(*) = (SELECT count FROM tally) THEN count(*) ELSE -1 END FROM t";
    let rows = node.number(rows);
    assert!(rows >= 0, "a transaction is torn");
    rows
}

/// Has the link up until `reader` shows more than it does now, and `has_news`.
fn open_window(link: &Link, reader: &Node, mut has_news: impl FnMut() -> bool) {
    let before = whole_rows(reader);
    link.heal();
    wait_until(|| whole_rows(reader) > before && has_news());
    link.cut();
    assert!(whole_rows(reader) < (TRANSACTIONS * ROWS) as i64);
}

#[test]
fn each_window_delivers_commits_and_the_progress_outlasts_crashes_of_both_sides() {
    let fleet = fleet();
    let mut depot = found(&fleet, TABLES);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.cut();
    link.set_profile(SLOW);
    tablet.eventually("SELECT connected FROM siding.peers", &["f"]);
    let first = tablet.number("SELECT siding.last_commit()");
    tablet.run(&String::from_iter(
        (0..TRANSACTIONS).map(|it| transaction(it) + ";"),
    ));

    let (mut unsynced, mut done) = (TRANSACTIONS as i64, 0);
    for window in 0..3 {
        open_window(&link, &depot, || {
            tablet.number("SELECT on_no_depot FROM siding.unsynced") < unsynced
                && tablet.number("SELECT coalesce(sending_done, 0) FROM siding.peers") > done
        });
        tablet.eventually("SELECT connected FROM siding.peers", &["f"]);
        [&mut tablet, &mut depot][window % 2].restart().unwrap();
        // What was not saved in time counts as unsynced, so it is never the other way.
        unsynced = tablet.number("SELECT on_no_depot FROM siding.unsynced");
        let delivered = TRANSACTIONS as i64 - unsynced;
        assert!(0 < delivered && delivered * ROWS as i64 <= whole_rows(&depot));
        let commit = first + delivered;
        tablet.expect(
            &format!("SELECT siding.reached_depot({commit}), siding.reached_depot({commit} + 1)"),
            &["t|f"],
        );
        done = tablet.number("SELECT coalesce(sending_done, 0) FROM siding.peers");
        let total = tablet.number("SELECT coalesce(sending_total, 0) FROM siding.peers");
        assert!(0 < done && done < total, "{done} of {total}");
        assert!(total >= (TRANSACTIONS * ROWS) as i64, "{total}");
    }
    link.set_profile(Profile::PERFECT);
    link.heal();
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &["TABLE t", "TABLE tally"]);
    tablet.eventually("SELECT sending_total FROM siding.peers", &[""]);
}

#[test]
fn each_step_down_has_the_schema_of_its_time() {
    let fleet = fleet();
    let depot = found(&fleet, TABLES);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.cut();
    link.set_profile(SLOW);
    // Each change of the schema is in one transaction with rows, by which it can be told whether it must show.
    let changes = [
        (
            5,
            "ALTER TABLE t ADD COLUMN grade int DEFAULT 7; CREATE INDEX ON t (amount)",
        ),
        (
            15,
            "CREATE TABLE brief (id int PRIMARY KEY); INSERT INTO brief VALUES (1)",
        ),
        (
            200,
            "ALTER TABLE t ALTER COLUMN amount TYPE numeric USING amount * 1.5",
        ),
        (210, "DROP TABLE brief; ALTER TABLE t DROP COLUMN grade"),
    ];
    for number in 0..TRANSACTIONS {
        let change = changes.iter().find(|(at, _)| *at == number);
        let begin = format!("BEGIN; {};", change.map_or("", |(_, sql)| sql));
        depot.run(&transaction(number).replace("BEGIN;", &begin));
    }

    while whole_rows(&tablet) <= 15 * ROWS as i64 {
        open_window(&link, &tablet, || true);
    }
    tablet.expect(
        "SELECT (SELECT count(*) FROM brief), min(grade), max(amount)::text, count(*) = (SELECT count FROM tally) FROM t WHERE amount = 1",
        &["1|7|1|t"],
    );
    assert_sound(&tablet);
    link.set_profile(Profile::YARD);
    link.heal();
    wait_until(|| whole_rows(&tablet) == (TRANSACTIONS * ROWS) as i64);
    assert_identical(&[&depot, &tablet], &["TABLE t", "TABLE siding.conflicts"]);
    assert_sound(&tablet);
}
