//! An update derives only what its columns can affect. The check derives each row from nothing, and must find the same.

use std::collections::BTreeSet;

use rand::prelude::*;

use crate::merging::{apart, meet};
use crate::support::{Sql, assert_sound};

const SCHEMA: &str = "
    CREATE TABLE parents AS SELECT generate_series(0, 9) AS id;
    ALTER TABLE parents ADD PRIMARY KEY (id);
    CREATE TABLE t (
        id int PRIMARY KEY, low int, high int, one int, other int, free int, needed int, dropped int,
        parent int REFERENCES parents ON DELETE SET NULL,
        unequal int GENERATED ALWAYS AS (nullif(one / 3, other / 3)) STORED NOT NULL,
        CHECK (low <= high)
    );
    CREATE INDEX ON t (low);
    CREATE INDEX ON t (free, unequal);
    INSERT INTO t SELECT id, 0, 9, 0, 9, 0, 0, 0, id % 10 FROM generate_series(0, 19) AS id";

const COLUMNS: [&str; 8] = [
    "low", "high", "one", "other", "free", "needed", "dropped", "parent",
];

/// What the depot does in each round, unaware of what the other node has written.
const CHANGES: [&str; 7] = [
    "SELECT",
    "ALTER TABLE t DROP dropped",
    "UPDATE t SET needed = 0 WHERE needed IS NULL; ALTER TABLE t ALTER needed SET NOT NULL",
    "DELETE FROM parents WHERE id < 3",
    "SELECT",
    "ALTER TABLE t ADD CHECK (free < 7) NOT VALID",
    "SELECT",
];

#[test]
fn random_updates_leave_the_entries_and_flaws_that_whole_rows_have() {
    let (depot, other, link) = apart(SCHEMA);
    let (mut random, mut kinds) = (StdRng::seed_from_u64(1), BTreeSet::new());
    for change in CHANGES {
        link.cut();
        for node in [&other, &depot] {
            for _ in 0..120 {
                let (column, id) = (
                    COLUMNS.choose(&mut random).unwrap(),
                    random.random_range(0..20),
                );
                let value = match random.random_range(0..13) {
                    10.. => "NULL".to_owned(),
                    number => number.to_string(),
                };
                if let Err(error) =
                    node.send(&format!("UPDATE t SET {column} = {value} WHERE id = {id}"))
                {
                    let state = error.code().unwrap().code();
                    assert!(state.starts_with("23") || state == "42703", "{error:?}");
                }
            }
            assert_sound(node);
        }
        depot.run(change);
        meet(&depot, &other, &link);
        for node in [&depot, &other] {
            assert_sound(node);
            kinds.extend(node.rows("SELECT DISTINCT kind FROM siding.conflicts"));
        }
    }
    for kind in ["check", "not_null", "schema"] {
        assert!(
            kinds.contains(kind),
            "no row had such a flaw: {kind} is not among {kinds:?}"
        );
    }
}
