//! `siding import`, from a real PostgreSQL.

use std::process::Command;

use siding_fleet::{Fleet, Node, Postgres};

use crate::support::*;

const RAIL: &str = "
    CREATE TABLE defects (id serial PRIMARY KEY, region int NOT NULL, note text, total int NOT NULL DEFAULT 0,
                          doubled int GENERATED ALWAYS AS (2 * region) STORED);
    CREATE TABLE readings (id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY, defect int NOT NULL REFERENCES defects,
                           value float8);
    CREATE SCHEMA \"The Yard\";
    CREATE TABLE \"The Yard\".photos (\"Reading\" bigint NOT NULL REFERENCES readings, picture bytea);
    CREATE TABLE nothing ();
    CREATE INDEX ON readings (defect);
    INSERT INTO defects (region, note) SELECT n % 3, E'a\\tb\\n\\\\.\\n' || n FROM generate_series(1, 60000) n;
    INSERT INTO readings (defect, value) SELECT id, 1.0 / id FROM defects WHERE id % 10 = 0;
    INSERT INTO \"The Yard\".photos SELECT id, sha256(id::text::bytea) FROM readings;
    INSERT INTO nothing DEFAULT VALUES;
    UPDATE defects SET total = 1 WHERE id % 10 = 0;
    CREATE FUNCTION count_reading() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN UPDATE public.defects SET total = total + 1 WHERE id = NEW.defect; RETURN NEW; END';
    CREATE TRIGGER counted AFTER INSERT ON readings FOR EACH ROW EXECUTE FUNCTION count_reading();
    CREATE MATERIALIZED VIEW regions AS SELECT region, count(*) FROM defects GROUP BY region;
    CREATE SEQUENCE unused START 50; CREATE SEQUENCE backwards INCREMENT -2; SELECT nextval('backwards');";

struct Move {
    postgres: Postgres,
    depot: Node,
    fleet: Fleet,
}

impl Move {
    fn start(sql: &str) -> Self {
        let (postgres, fleet) = (Postgres::start(&["fsync=off"]).unwrap(), fleet());
        postgres.run(sql);
        Self {
            postgres,
            depot: fleet.node("depot").start().unwrap(),
            fleet,
        }
    }

    fn import(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(BINARY);
        command
            .args([
                "import",
                "--from",
                &self.postgres.url(),
                "--to",
                &self.depot.url(),
            ])
            .args(arguments);
        command
    }

    #[track_caller]
    fn assert_same(&self, query: &str) {
        assert!(
            self.depot.rows(query) == self.postgres.rows(query),
            "{query}"
        );
    }

    #[track_caller]
    fn assert_untouched(&self) {
        self.depot.expect(
            "SELECT relname FROM pg_class WHERE relnamespace = 'public'::regnamespace",
            &[],
        );
    }
}

impl Sql for Postgres {
    fn send(&self, sql: &str) -> Result<Vec<postgres::SimpleQueryMessage>, postgres::Error> {
        self.connect()?.simple_query(sql)
    }
}

#[test]
fn rows_sequences_and_scopes_arrive_and_no_trigger_fires_on_the_way() {
    let site = Move::start(RAIL);
    let scopes = [
        "--scope",
        "region",
        "--scope-parent",
        "readings.defect",
        "--scope-children",
    ];
    assert_says(
        &succeeds(site.import(&scopes[..4]).arg("--dry-run")),
        "\"The Yard\".photos: they refer to tables with a scope",
    );
    assert_says(
        &succeeds(site.import(&scopes).arg("--dry-run")),
        "To copy: 4 tables with about 72001 rows",
    );
    site.assert_untouched();
    let printed = succeeds(&mut site.import(&scopes));
    assert_says(&printed, "Imported 4 tables with 72001 rows");
    for relation in ["defects", "readings", "\"The Yard\".photos", "regions"] {
        site.assert_same(&format!("SELECT * FROM {relation} ORDER BY 1"));
    }
    site.assert_same("SELECT count(*), nextval('unused'), nextval('backwards') FROM nothing");
    site.assert_same("INSERT INTO defects (region) VALUES (1) RETURNING *");
    site.assert_same("INSERT INTO readings (defect) VALUES (10) RETURNING *");
    site.assert_same("SELECT total FROM defects WHERE id = 10");
    assert_sound(&site.depot);

    let (tablet, _link) = enrol(&site.fleet, "tablet", &site.depot, &["1"]);
    let counts = "SELECT count(DISTINCT d.id), count(r.id), count(picture) FROM defects d
                  FULL JOIN readings r ON defect = d.id FULL JOIN \"The Yard\".photos ON \"Reading\" = r.id";
    assert_eq!(
        tablet.rows(counts),
        site.postgres.rows(&format!("{counts} WHERE region = 1"))
    );
    assert_says(
        &refuses(&mut site.import(&[])),
        "already exists on the node, and nothing was changed",
    );
}

#[test]
fn a_database_that_is_in_use_is_copied_as_of_one_moment() {
    let site = Move::start(RAIL);
    let is_done = std::sync::atomic::AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut client = site.postgres.connect().unwrap();
            while !is_done.load(std::sync::atomic::Ordering::Relaxed) {
                client
                    .batch_execute(
                        "INSERT INTO readings (defect) VALUES (1 + floor(random() * 60000))",
                    )
                    .unwrap();
            }
        });
        site.postgres
            .eventually("SELECT count(*) > 6000 FROM readings", &["t"]);
        let (is_success, printed) = outcome(&mut site.import(&["--jobs", "1"]));
        is_done.store(true, std::sync::atomic::Ordering::Relaxed);
        assert!(is_success, "{printed}");
    });
    let counts =
        "SELECT sum(total) = (SELECT count(*) FROM readings), sum(total) > 6000 FROM defects";
    site.depot.expect(counts, &["t|t"]);
    site.depot.expect(
        "SELECT nextval('readings_id_seq') > (SELECT max(id) FROM readings)",
        &["t"],
    );
}

#[test]
fn a_partitioned_table_becomes_a_plain_one() {
    let site = Move::start(
        "CREATE TABLE visits (id int, year int, PRIMARY KEY (id, year)) PARTITION BY LIST (year);
         CREATE TABLE \"Old visits\" PARTITION OF visits FOR VALUES IN (1) PARTITION BY HASH (id);
         CREATE TABLE all_old_visits PARTITION OF \"Old visits\" FOR VALUES WITH (MODULUS 1, REMAINDER 0);
         CREATE TABLE new_visits PARTITION OF visits DEFAULT;
         CREATE TABLE notes (id int NOT NULL, year int, FOREIGN KEY (id, year) REFERENCES visits);
         CREATE INDEX ON visits (year); CREATE UNIQUE INDEX ON new_visits (id);
         CREATE VIEW recent AS TABLE new_visits; ALTER TABLE new_visits ADD CONSTRAINT positive CHECK (id > 0);
         INSERT INTO visits SELECT n, n % 3 FROM generate_series(1, 100) n; INSERT INTO notes TABLE visits",
    );
    let printed = succeeds(&mut site.import(&["--scope", "visits.year", "--scope-children"]));
    assert_says(
        &printed,
        "partitioned table public.visits: it becomes one plain table",
    );
    assert_says(&printed, "Imported 2 tables with 200 rows");
    assert_says(&printed, "Left out: positive, public.all_old_visits");
    site.assert_same("TABLE recent ORDER BY id");
    site.assert_same("TABLE \"Old visits\" ORDER BY id");
    site.depot
        .fails("INSERT INTO new_visits VALUES (2, 7)", "23505");
    site.depot
        .fails("INSERT INTO new_visits VALUES (500, 1)", "44000");
    site.assert_same("SELECT * FROM visits JOIN notes USING (id, year) ORDER BY id");
    site.depot
        .fails("INSERT INTO visits VALUES (1, 1)", "23505");
}

#[test]
fn what_cannot_be_taken_is_listed_before_anything_is_changed() {
    let site = Move::start(
        "CREATE TABLE plain (id int PRIMARY KEY, region int); INSERT INTO plain VALUES (1, NULL);
         ALTER TABLE plain ENABLE ROW LEVEL SECURITY;
         CREATE TABLE shapes (place polygon, reach circle, id serial PRIMARY KEY); INSERT INTO shapes VALUES ('(1,2)');
         CREATE VIEW places AS TABLE shapes;
         CREATE FUNCTION words(text) RETURNS text LANGUAGE sql AS 'SELECT xmlcomment($1)::text';
         CREATE USER app; SELECT lo_create(0)",
    );
    let printed = refuses(&mut site.import(&[]));
    for words in [
        "table public.shapes: the type polygon is not supported\n    That blocks: view public.places, \
         the rows of public.shapes (about 1), constraint (1), default (1)",
        "table public.shapes: the type circle is not supported",
        "1 large objects",
        "function public.words(text): it may fail",
        "--skip-unsupported",
    ] {
        assert_says(&printed, words);
    }
    assert_says(
        &refuses(&mut site.import(&["--scope", "plain.region"])),
        "is NULL in some rows",
    );
    assert_says(
        &refuses(&mut site.import(&["--scope", "plain.nothing"])),
        "no column plain.nothing",
    );
    assert_says(
        &refuses(&mut site.import(&["--scope-parent", "plain.id"])),
        "is no foreign key",
    );
    site.assert_untouched();

    assert_says(
        &succeeds(&mut site.import(&["--skip-unsupported"])),
        "Imported 1 tables with 1 rows",
    );
    site.assert_same("TABLE plain");
}

#[test]
fn the_schema_that_the_clients_are_tested_with_dumps_the_same_after_an_import() {
    let site = Move::start(include_str!("../../../../tests/clients/schema.sql"));
    // PostgreSQL itself words this one differently once it has been through a dump.
    site.postgres
        .run("ALTER TABLE routes DROP CONSTRAINT routes_kind_check");
    succeeds(&mut site.import(&[]));
    let dump = |url: String| {
        let dump = succeeds(Command::new(Postgres::program("pg_dump")).args(["--no-owner", &url]));
        comparable_dump(&dump)
    };
    assert_eq!(dump(site.depot.url()), dump(site.postgres.url()));
}

#[test]
fn advice_is_printed_and_applied_only_from_a_file_of_rules() {
    let site = Move::start(
        "CREATE TABLE parts (code text UNIQUE, quantity int NOT NULL); INSERT INTO parts VALUES ('a', 1)",
    );
    let suggestion = "SELECT siding.set_merge('public.parts', 'quantity', 'sum');";
    assert_says(&succeeds(&mut site.import(&["--dry-run"])), suggestion);

    let file = tempfile::NamedTempFile::new().unwrap();
    let with_rules = |rules: &str| {
        std::fs::write(&file, rules).unwrap();
        site.import(&["--rules", file.path().to_str().unwrap()])
    };
    for mistake in [
        "SELECT siding.set_merge('parts', 'code', 'sum')",
        "COMMIT",
        "SELEKT",
    ] {
        assert!(
            !with_rules(mistake).output().unwrap().status.success(),
            "{mistake}"
        );
        site.assert_untouched();
    }
    let rules = "-- The same part.\nSELECT siding.set_duplicates('parts_code_key', 'set_aside');";
    let beside_hidden_rows = suggestion.replace("'sum'", "'review'");
    assert_says(&succeeds(&mut with_rules(rules)), &beside_hidden_rows);
    site.depot
        .expect("SELECT value FROM siding.rules", &["set_aside"]);
}
