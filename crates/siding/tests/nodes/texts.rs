//! Collations and text search, through a merge, a dump and a restore.

use std::process::Command;

use siding_fleet::{Node, Postgres};

use crate::merging::{apart, meet};
use crate::support::{Sql, assert_sound, fleet, succeeds};

/// Checks the answers on a node, and on a new one and a PostgreSQL that its dump is restored into.
fn expect_after_restores(node: &Node, answers: &[(&str, &str)]) {
    let fleet = fleet();
    let (restored, postgres) = (
        fleet.node("restored").start().unwrap(),
        Postgres::start(&[]).unwrap(),
    );
    let dump = fleet.folder().join("dump.sql");
    let run = |program, option, url| {
        succeeds(
            Command::new(Postgres::program(program))
                .args([option, "--file"])
                .arg(&dump)
                .arg(url),
        )
    };
    run("pg_dump", "--no-owner", node.url());
    run("psql", "--set=ON_ERROR_STOP=1", restored.url());
    run("psql", "--set=ON_ERROR_STOP=1", postgres.url());
    for url in [node.url(), restored.url(), postgres.url()] {
        for (query, answer) in answers {
            let output =
                succeeds(Command::new(Postgres::program("psql")).args(["-XAtc", query, &url]));
            assert_eq!(
                Vec::from_iter(output.lines()).join(" "),
                *answer,
                "{query} at {url}"
            );
        }
    }
    assert_sound(&restored);
}

#[test]
fn late_rows_take_a_new_collation_and_clash_under_it() {
    let (depot, other, link) = apart(
        "CREATE COLLATION by_number (provider = icu, locale = 'en-u-kn');
         CREATE TABLE t (signal text CHECK (signal COLLATE by_number < 'S100'), crew text UNIQUE);
         CREATE INDEX ON t (signal COLLATE by_number);
         CREATE VIEW v AS SELECT signal COLLATE by_number FROM t;
         INSERT INTO t VALUES ('S10', 'Åsa')",
    );
    other.run("INSERT INTO t VALUES ('s9', 'åsa'), ('S2', 'Zoe'), ('S30', 'adam')");
    depot.run(
        "CREATE COLLATION caseless (provider = icu, locale = 'sv-u-ks-level2', deterministic = false);
         ALTER TABLE t ALTER crew TYPE text COLLATE caseless;
         ALTER TABLE t ADD shouted text COLLATE \"de-x-icu\" GENERATED ALWAYS AS (upper(crew)) STORED",
    );
    meet(&depot, &other, &link);
    for node in [&depot, &other] {
        node.expect(
            "SELECT signal FROM t WHERE crew = 'ÅSA' ORDER BY 1",
            &["S10", "s9"],
        );
        node.eventually("SELECT count(*) FROM siding.conflicts", &["2"]);
    }
    other.run("UPDATE t SET crew = 'östen' WHERE signal = 's9'");
    meet(&depot, &other, &link);
    other.eventually("SELECT count(*) FROM siding.conflicts", &["0"]);
    expect_after_restores(
        &other,
        &[
            ("SELECT crew FROM t ORDER BY crew", "adam Zoe Åsa östen"),
            ("SELECT shouted FROM t ORDER BY 1", "ADAM ÅSA ÖSTEN ZOE"),
            (
                "SELECT * FROM v WHERE signal > 's2' ORDER BY 1",
                "S2 s9 S10 S30",
            ),
        ],
    );
}
