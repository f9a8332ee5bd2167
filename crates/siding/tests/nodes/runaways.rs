//! A statement that would take all of a small node's memory fails, and gives back what it took.

use crate::support::{Sql, fleet};

/// Rows of 100 kB each, without end.
const ENDLESS: &str =
    "(SELECT n, repeat('x', 100000) || n AS text FROM generate_series(1, 1000000000) n) endless";

#[test]
fn each_kind_of_runaway_costs_one_error() {
    let fleet = fleet();
    let node = fleet
        .node("node")
        .arguments(["--cache-mb", "8", "--memory-mb", "128"])
        .start()
        .unwrap();
    node.run("CREATE TABLE t (n int, text text)");
    let mut client = node.connect().unwrap();
    for statement in [
        format!("SELECT count(DISTINCT text) FROM {ENDLESS}"),
        format!("SELECT n % 100, array_agg(text) FROM {ENDLESS} GROUP BY 1"),
        format!("SELECT max(text) OVER () FROM {ENDLESS}"),
        format!("SELECT 1 FROM {ENDLESS} FULL JOIN {ENDLESS}2 USING (text) OFFSET 2000000000"),
        format!("INSERT INTO t SELECT * FROM {ENDLESS}"),
        "SELECT count(pg_notify('channel', repeat('x', 7000) || n)) FROM generate_series(1, 1000000000) n".to_owned(),
        "SELECT count(pg_advisory_xact_lock(n)) FROM generate_series(1, 1000000000) n".to_owned(),
    ] {
        let error = client.batch_execute(&statement).unwrap_err();
        assert_eq!(error.code().map(|code| code.code()), Some("53200"), "{statement}: {error:?}");
        // Three quarters of what a statement may have.
        let within = "SELECT count(DISTINCT repeat('x', 100000) || n) FROM generate_series(1, 150) n";
        assert_eq!(client.query_one(within, &[]).unwrap().get::<_, i64>(0), 150);
    }
}
