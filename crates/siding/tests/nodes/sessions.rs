//! What SQL scripts cannot show: functions and roles across nodes and restarts.

use postgres::{Client, NoTls};
use siding_fleet::Node;

use crate::support::{Sql, enrol, fleet, found, session, take_schema};

fn log_in(node: &Node, user: &str, password: &str) -> Result<Client, postgres::Error> {
    let port = node.sql_address().port();
    postgres::Config::new()
        .host("127.0.0.1")
        .port(port)
        .dbname("siding")
        .user(user)
        .password(password)
        .connect(NoTls)
}

#[test]
fn a_trigger_replicates_and_fires_only_where_the_statement_runs() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (a int); CREATE TABLE audit (a int); CREATE VIEW doubled AS SELECT a * 2 FROM t;
         CREATE FUNCTION note() RETURNS trigger AS $$ BEGIN INSERT INTO audit VALUES (NEW.a); RETURN NULL; END $$ LANGUAGE plpgsql;
         CREATE TRIGGER note AFTER INSERT ON t FOR EACH ROW EXECUTE FUNCTION note()",
    );
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.run("INSERT INTO t VALUES (1)");
    depot.run("INSERT INTO t VALUES (2); ALTER TABLE t RENAME a TO b; ALTER TABLE t RENAME TO u");
    tablet.wait_for_sync().unwrap();
    for node in [&depot, &tablet] {
        node.expect("SELECT * FROM audit ORDER BY 1", &["1", "2"]);
        node.expect("SELECT * FROM doubled ORDER BY 1", &["2", "4"]);
    }
}

#[test]
fn a_tablet_may_run_only_ddl_that_changes_nothing_or_is_temporary() {
    let fleet = fleet();
    let migration = "CREATE SCHEMA IF NOT EXISTS s; CREATE TABLE IF NOT EXISTS t (id serial PRIMARY KEY);
         CREATE INDEX IF NOT EXISTS i ON t (id); ALTER TABLE t ADD IF NOT EXISTS a int; DROP TABLE IF EXISTS gone;
         CREATE SEQUENCE IF NOT EXISTS n; CREATE OR REPLACE VIEW v AS SELECT id FROM t;
         CREATE OR REPLACE FUNCTION f() RETURNS int RETURN 1";
    let depot = found(&fleet, migration);
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.run(migration);
    tablet.run(
        "CREATE TEMP TABLE scratch (id serial PRIMARY KEY); INSERT INTO scratch DEFAULT VALUES; DROP TABLE scratch",
    );
    for sql in [
        "CREATE TABLE u (a int)",
        "DROP VIEW v",
        "COMMENT ON TABLE t IS 'x'",
        "ALTER TABLE t RENAME a TO b",
    ] {
        tablet.fails(sql, "42501");
    }
}

#[test]
fn logins_outlive_a_crash_stay_off_tablets_and_lose_their_rights_at_once() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE t (a int); CREATE USER app PASSWORD 'pässword'; GRANT pg_write_all_data TO app;
         CREATE ROLE locked PASSWORD 'pässword'",
    );
    depot.restart().unwrap();
    let (other, _link) = enrol(&fleet, "other", &depot, &["1"]);
    assert!(log_in(&other, "app", "pässword").is_err());
    assert!(log_in(&depot, "app", "password").is_err());
    assert!(log_in(&depot, "locked", "pässword").is_err());

    let mut app = log_in(&depot, "app", "pässword").unwrap();
    app.batch_execute("INSERT INTO t VALUES (1)").unwrap();
    depot.run("REVOKE pg_write_all_data FROM app");
    for sql in [
        "INSERT INTO t VALUES (2)",
        "SET ROLE siding",
        "SELECT set_config('session_authorization', 'siding', false)",
    ] {
        assert_eq!(
            app.batch_execute(sql).unwrap_err().code().unwrap().code(),
            "42501"
        );
    }
}

#[test]
fn a_crash_undoes_a_restart_of_a_sequence_unless_it_was_committed() {
    let mut node = found(
        &fleet(),
        "CREATE TABLE t (id serial PRIMARY KEY); INSERT INTO t SELECT FROM generate_series(1, 50)",
    );
    let open = session(&node);
    open.run("BEGIN; TRUNCATE t RESTART IDENTITY; INSERT INTO t DEFAULT VALUES");
    node.restart().unwrap();
    node.expect("INSERT INTO t DEFAULT VALUES RETURNING id > 50", &["t"]);

    node.run("TRUNCATE t RESTART IDENTITY; INSERT INTO t DEFAULT VALUES");
    node.restart().unwrap();
    node.expect("INSERT INTO t DEFAULT VALUES RETURNING id", &["2"]);
}

#[test]
fn a_view_that_missed_a_rename_reads_no_other_table_of_the_old_name() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t AS SELECT 1 AS a");
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    link.cut();
    take_schema(&other);
    other.run("CREATE VIEW v AS SELECT a FROM t");
    depot.run("ALTER TABLE t RENAME TO u; CREATE TABLE t AS SELECT 2 AS a");
    link.heal();
    other.wait_for_sync().unwrap();
    depot.expect("TABLE v", &["1"]);
}

#[test]
fn the_deepest_values_and_expressions_can_be_merged_and_read_back_at_a_start() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (j jsonb, n int); CREATE INDEX ON t (j)",
    );
    let (mut other, _link) = enrol(&fleet, "other", &depot, &[]);
    depot.run(&format!("CREATE INDEX ON t ((n{}))", " + 1".repeat(990)));
    depot.run("INSERT INTO t VALUES ((repeat('[', 999) || repeat(']', 999))::jsonb, 1)");
    other.wait_for_sync().unwrap();
    other.restart().unwrap();
    other.expect("SELECT length(j::text) FROM t", &["1998"]);
}
