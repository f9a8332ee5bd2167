//! A peer's work appears all at once, indexes included, while local sessions go on reading and writing the same rows.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStdout, Command, Stdio};

use siding_fleet::Node;

use crate::support::*;

const ROWS: i64 = 20_000;

fn schema() -> String {
    format!(
        "CREATE TABLE t (id int PRIMARY KEY, theirs int, ours int); CREATE INDEX ON t (theirs); CREATE INDEX ON t (ours, theirs);
         INSERT INTO t SELECT n, 0, 0 FROM generate_series(1, {ROWS}) n"
    )
}

/// Gives one row of `t` a value that is stored as a file, and then an index that has to read that.
const ADD_FILE: &str =
    "ALTER TABLE t ADD scan text; UPDATE t SET scan = repeat('x', 100000) WHERE id = 499";
const INDEX_OF_FILE: &str = "CREATE INDEX slow ON t (md5(scan))";

/// Stops the merge that brings a node [`INDEX_OF_FILE`], until this is dropped. It has a lease on the file, so the kernel
/// makes whoever opens that wait.
struct Breakpoint {
    holder: Child,
    reports: Lines<BufReader<ChildStdout>>,
}

impl Breakpoint {
    const HOLDER: &str = "
import fcntl, pathlib, signal, sys
[path] = [path for path in pathlib.Path(sys.argv[1]).rglob('*') if path.is_file() and path.stat().st_size]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
file = path.open()
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
print('set', flush=True)
print('hit' if signal.sigtimedwait([signal.SIGIO], int(sys.argv[2])) else 'missed', flush=True)
sys.stdin.read()";

    fn set(node: &Node) -> Self {
        let mut holder = Command::new("python3")
            .args(["-c", Self::HOLDER])
            .arg(node.data().join("blobs"))
            .arg(PATIENCE.as_secs().to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let mut reports = BufReader::new(holder.stdout.take().unwrap()).lines();
        assert_eq!(reports.next().unwrap().unwrap(), "set");
        Self { holder, reports }
    }

    fn wait_for_hit(&mut self) {
        assert_eq!(self.reports.next().unwrap().unwrap(), "hit");
    }
}

impl Drop for Breakpoint {
    fn drop(&mut self) {
        // This closes its input first.
        _ = self.holder.wait();
    }
}

#[test]
fn large_merges_lose_no_local_write_to_the_same_rows_and_are_never_seen_in_part() {
    let fleet = fleet();
    let depot = found(&fleet, &schema());
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let hot_row = |session: &Session, _| session.run("UPDATE t SET ours = ours + 1 WHERE id = 1");
    let scattered = |session: &Session, round: i64| {
        session.run(&format!(
            "UPDATE t SET ours = ours + 1 WHERE id = {}",
            2 + round * 7919 % (ROWS - 1)
        ));
    };
    let reader = |session: &Session, _| {
        let by_index = "SELECT count(*) FROM t WHERE theirs = (SELECT theirs FROM t WHERE id = 1)";
        session.expect(
            &format!("SELECT count(DISTINCT theirs), ({by_index}) FROM t"),
            &[&format!("1|{ROWS}")],
        );
    };
    let rounds = meanwhile(
        &[(&depot, &hot_row), (&depot, &scattered), (&depot, &reader)],
        || {
            for round in 1..=3 {
                tablet.run(&format!("UPDATE t SET theirs = {round}"));
                tablet.wait_for_sync().unwrap();
            }
        },
    );
    tablet.wait_for_sync().unwrap();
    assert_eq!(depot.number("SELECT ours FROM t WHERE id = 1"), rounds[0]);
    assert_eq!(
        depot.number("SELECT sum(ours) FROM t WHERE id > 1 AND theirs = 3"),
        rounds[1]
    );
    assert_identical(&[&depot, &tablet], &["TABLE t"]);
}

#[test]
fn a_session_that_is_idle_in_a_transaction_holds_up_no_merge_and_keeps_its_snapshot() {
    let fleet = fleet();
    let depot = found(&fleet, &schema());
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let (reading, writing) = (session(&depot), session(&depot));
    reading.expect(
        "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT sum(theirs) FROM t",
        &["0"],
    );
    writing.run("BEGIN; UPDATE t SET ours = 1 WHERE id <= 100");

    tablet.run("UPDATE t SET theirs = 1");
    tablet.wait_for_sync().unwrap();
    assert_eq!(depot.number("SELECT sum(theirs) FROM t"), ROWS);
    reading.expect("SELECT count(*) FROM t WHERE theirs = 1", &["0"]);
    writing.run("COMMIT");
    depot.expect(
        "SELECT count(*) FROM t WHERE ours = 1 AND theirs = 1",
        &["100"],
    );
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &["TABLE t"]);
}

/// Each transaction moves amounts among 50 rows and overlaps the one before, so the sender soon holds only part of it.
#[test]
fn overlapping_transactions_are_never_torn_on_a_relay_or_beyond_it_while_links_come_and_go() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (id int PRIMARY KEY, n int); INSERT INTO t SELECT generate_series(0, 999), 0",
    );
    let (relay, first) = enrol(&fleet, "relay", &depot, &[]);
    let (far, second) = enrol(&fleet, "far", &relay, &["1"]);
    let writer = |session: &Session, round: i64| {
        let start = round * 37 % 950;
        session
            .run(&format!("UPDATE t SET n = n + {round} * (id % 2 * 2 - 1) WHERE id >= {start} AND id < {start} + 50"));
    };
    let reader =
        |session: &Session, _| session.expect("SELECT sum(n), count(*) FROM t", &["0|1000"]);
    meanwhile(
        &[(&depot, &writer), (&relay, &reader), (&far, &reader)],
        || {
            for link in [&first, &second, &first, &second] {
                link.cut();
                std::thread::sleep(std::time::Duration::from_millis(300));
                link.heal();
                relay.wait_for_sync().unwrap();
                far.wait_for_sync().unwrap();
            }
        },
    );
    relay.wait_for_sync().unwrap();
    far.wait_for_sync().unwrap();
    assert_identical(&[&depot, &relay, &far], &["TABLE t"]);
}

#[test]
fn local_commits_go_on_while_an_index_from_a_peer_is_built() {
    let fleet = fleet();
    let depot = found(&fleet, &schema());
    depot.run(ADD_FILE);
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let (session, mut breakpoint) = (session(&other), Breakpoint::set(&other));
    depot.run("CREATE INDEX slow ON t (md5(scan), ours)");
    breakpoint.wait_for_hit();
    for id in [1, 498, 500, ROWS] {
        session.run(&format!("UPDATE t SET ours = ours + 1 WHERE id = {id}"));
    }
    session.expect("SELECT to_regclass('slow') IS NULL", &["t"]);
    drop(breakpoint);
    other.wait_for_sync().unwrap();
    assert_eq!(depot.number("SELECT sum(ours) FROM t"), 4);
    assert_identical(&[&depot, &other], &["TABLE t"]);
}

#[test]
fn both_ends_say_that_they_wait_for_a_long_merge() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t AS SELECT 499 AS id");
    depot.run(ADD_FILE);
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let mut breakpoint = Breakpoint::set(&other);
    depot.run(INDEX_OF_FILE);
    breakpoint.wait_for_hit();
    for (node, awaited) in [(&other, "the merge of"), (&depot, "this peer to apply")] {
        let says_so = format!("SELECT last_error LIKE 'waiting for {awaited}%' FROM siding.peers");
        node.eventually(&says_so, &["t"]);
    }
    drop(breakpoint);
    for node in [&other, &depot] {
        node.eventually("SELECT in_sync, last_error FROM siding.peers", &["t|"]);
    }
}

#[test]
fn commits_of_thousands_of_rows_or_of_megabytes_end_before_a_long_merge_does() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    depot.run(
        "CREATE TABLE t AS SELECT generate_series(100, 499) AS id;
         INSERT INTO defects (region) VALUES (1);
         INSERT INTO readings (defect) SELECT 1 FROM generate_series(1, 600);
         CREATE TABLE notes (defect int REFERENCES defects ON DELETE CASCADE);
         INSERT INTO defects (region) VALUES (1);
         INSERT INTO notes SELECT 2 FROM generate_series(1, 600)",
    );
    depot.run(ADD_FILE);
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let (session, mut breakpoint) = (session(&other), Breakpoint::set(&other));
    depot.run(INDEX_OF_FILE);
    breakpoint.wait_for_hit();
    for write in [
        "INSERT INTO parts (name) SELECT 'bolt' FROM generate_series(1, 2000)",
        "INSERT INTO parts (name) VALUES (repeat('x', 2000000))",
        "UPDATE defects SET region = 2 WHERE id = 1",
        "DELETE FROM defects WHERE id = 2",
    ] {
        session.run(write);
        session.expect("SELECT to_regclass('slow') IS NULL", &["t"]);
    }
    drop(breakpoint);
    other.wait_for_sync().unwrap();
    let counts = "SELECT count(*), (SELECT count(*) FROM notes) FROM parts";
    depot.expect(counts, &["2001|0"]);
    depot.run("DROP INDEX slow");
    other.wait_for_sync().unwrap();
    assert_identical(&[&depot, &other], &[counts]);
}

#[test]
fn changes_of_the_schema_end_before_a_long_merge_does_and_its_conflicts_with_them_are_listed() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t SELECT generate_series(100, 499);
         CREATE TABLE notes (id int); INSERT INTO notes VALUES (100), (102)",
    );
    depot.run(ADD_FILE);
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let (session, mut breakpoint) = (session(&other), Breakpoint::set(&other));
    depot.run(&format!(
        "DELETE FROM t WHERE id < 102; INSERT INTO t VALUES (500); {INDEX_OF_FILE}"
    ));
    breakpoint.wait_for_hit();
    // A loan of the right would come behind the merge.
    take_schema(&other);
    for change in [
        "CREATE TABLE child (id int REFERENCES t); INSERT INTO child VALUES (101), (102)",
        "CREATE FUNCTION one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
        "COMMENT ON TABLE t IS 'merging'",
        "ALTER TABLE t ADD grade int NOT NULL DEFAULT 7",
        "CREATE INDEX ON notes (id)",
        "ALTER TABLE notes ADD FOREIGN KEY (id) REFERENCES t",
    ] {
        session.run(change);
        session.expect("SELECT to_regclass('slow') IS NULL", &["t"]);
    }
    drop(breakpoint);
    other.wait_for_sync().unwrap();
    for node in [&depot, &other] {
        node.expect("SELECT count(*), sum(grade), one() FROM t", &["399|2793|1"]);
        node.expect("SELECT to_regclass('slow')", &["slow"]);
        node.expect(
            "SELECT kind, table_name, row_data FROM siding.conflicts ORDER BY 2",
            &[
                r#"foreign_key|child|{"id": 101}"#,
                r#"foreign_key|notes|{"id": 100}"#,
            ],
        );
    }
    assert_identical(&[&depot, &other], &["TABLE t", "TABLE notes"]);
}

#[test]
fn indexes_stay_right_when_both_nodes_change_the_schema_during_large_merges() {
    let fleet = fleet();
    let depot = found(&fleet, &schema());
    depot.run("CREATE TABLE u AS SELECT n AS id, 0 AS n FROM generate_series(1, 1000) n");
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let in_turn = |changes: &'static [&str]| {
        move |session: &Session, round: i64| session.run(changes[round as usize % changes.len()])
    };
    let unrelated = in_turn(&[
        "CREATE INDEX by_n ON u (n)",
        "CREATE TABLE v (id int PRIMARY KEY REFERENCES t); INSERT INTO v VALUES (1)",
        "UPDATE u SET n = n + 1",
        "DROP INDEX by_n",
        "DROP TABLE v",
    ]);
    let of_merged_table = in_turn(&[
        "ALTER TABLE t ADD extra int DEFAULT 7",
        "COMMENT ON TABLE t IS 'busy'",
        "ALTER TABLE t RENAME extra TO spare",
        "CREATE INDEX ON t (spare, theirs)",
        "ALTER TABLE t DROP spare",
    ]);
    meanwhile(&[(&depot, &unrelated), (&depot, &of_merged_table)], || {
        for round in 1..=6 {
            other.run(&format!("CREATE INDEX ON u ((id + {round}))"));
            // A merge may drop a column under the statement.
            let session = session(&other);
            while let Err(error) = session.send(&format!("UPDATE t SET theirs = {round}")) {
                assert_eq!(error.code().map(|code| code.code()), Some("40001"));
            }
            other.wait_for_sync().unwrap();
        }
    });
    other.wait_for_sync().unwrap();
    assert_eq!(
        depot.number("SELECT count(*) FROM t WHERE theirs = 6"),
        ROWS
    );
    assert_identical(&[&depot, &other], &["TABLE t", "TABLE u"]);
}

#[test]
fn a_statement_whose_columns_a_merge_moves_fails_with_40001_or_writes_the_right_ones() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (spare int, id int PRIMARY KEY, n int); CREATE TABLE child (id int REFERENCES t ON UPDATE CASCADE);
         INSERT INTO t VALUES (0, 1, 10); INSERT INTO child VALUES (1); CREATE SEQUENCE waiting CYCLE",
    );
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    let wait = "nextval('waiting') > 0 AND pg_advisory_xact_lock_shared(1) IS NOT NULL";
    let (holder, renumber) = (
        session(&other),
        format!("UPDATE t SET id = 2 WHERE id = 1 AND {wait}"),
    );
    holder.run("SELECT pg_advisory_lock(1)");
    std::thread::scope(|scope| {
        // Moved in here, so that a failure releases the lock.
        let holder = holder;
        scope.spawn(|| other.fails(&renumber, "40001"));
        scope.spawn(|| other.run(&format!("INSERT INTO t SELECT 7, 5, 50 WHERE {wait}")));
        holder.eventually("SELECT last_value FROM waiting", &["2"]);
        depot.run("ALTER TABLE t DROP spare");
        other.wait_for_sync().unwrap();
        holder.run("SELECT pg_advisory_unlock(1)");
    });
    other.run(&renumber);
    other.wait_for_sync().unwrap();
    depot.expect(
        "SELECT t.*, child.id FROM t LEFT JOIN child USING (id) ORDER BY 1",
        &["2|10|2", "5|50|"],
    );
    depot.expect(
        "SELECT kind, row_data->'spare' FROM siding.conflicts",
        &["schema|7"],
    );
    assert_identical(&[&depot, &other], &["TABLE t"]);
}
