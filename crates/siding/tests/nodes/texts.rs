//! Collations and text search, through a merge, a dump and a restore.

use std::process::Command;

use siding_fleet::{Node, Postgres};

use crate::merging::{apart, meet};
use crate::support::{Sql, assert_says, assert_sound, fleet, succeeds};

/// Checks the answers on a node, and on a new one and a PostgreSQL that its dump is restored into.
pub fn expect_after_restores(node: &Node, answers: &[(&str, &str)]) {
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

#[test]
fn inverted_indexes_follow_a_merge() {
    let (depot, other, link) = apart(
        "CREATE EXTENSION pg_trgm; CREATE EXTENSION unaccent;
         CREATE FUNCTION plain(text) RETURNS text IMMUTABLE LANGUAGE sql AS $$ SELECT public.unaccent('public.unaccent', $1) $$;
         CREATE TABLE t (id int, title text, note text, tags text[], data jsonb, kept tsvector,
             words tsvector GENERATED ALWAYS AS (setweight(to_tsvector('english', title), 'A') || to_tsvector('english', note)) STORED);
         CREATE TRIGGER keep BEFORE INSERT OR UPDATE ON t FOR EACH ROW EXECUTE FUNCTION tsvector_update_trigger(kept, 'pg_catalog.english', title);
         CREATE INDEX ON t USING gin (words); CREATE INDEX ON t USING gist (kept);
         INSERT INTO t SELECT n, 'Sound rail', 'nothing found', '{up}', '{}' FROM generate_series(1, 2000) n",
    );
    other.run(
        r#"UPDATE t SET title = 'Cracked welds', tags = '{down}' WHERE id IN (7, 8);
           INSERT INTO t VALUES (0, 'Loose bolts', 'near Malmö', NULL, '{"gauge": [1435.0]}')"#,
    );
    depot.run(
        "UPDATE t SET note = 'needs grinding' WHERE id IN (8, 9);
         CREATE INDEX ON t USING gin (tags, data jsonb_path_ops); CREATE INDEX ON t USING gin (plain(note) gin_trgm_ops);
         CREATE INDEX ON t USING gin (to_tsvector('simple', note))",
    );
    meet(&depot, &other, &link);
    let answers = [
        (
            "SELECT id FROM t WHERE words @@ to_tsquery('cracks:A & grind')",
            "8",
        ),
        ("SELECT count(*) FROM t WHERE words @@ 'sound'", "1998"),
        ("SELECT id FROM t WHERE kept @@ 'bolt'", "0"),
        (
            "SELECT sum(id) FROM t WHERE to_tsvector('simple', note) @@ 'needs'",
            "17",
        ),
        ("SELECT id FROM t WHERE plain(note) ILIKE '%malmo%'", "0"),
        (
            r#"SELECT id FROM t WHERE tags && '{down}' OR data @> '{"gauge": [1435]}' ORDER BY 1"#,
            "0 7 8",
        ),
    ];
    for (query, answer) in answers {
        assert_eq!(depot.rows(query).join(" "), answer, "{query}");
        assert_says(
            &depot.rows(&format!("EXPLAIN {query}")).concat(),
            "Bitmap Heap Scan",
        );
    }
    expect_after_restores(&other, &answers);
}
