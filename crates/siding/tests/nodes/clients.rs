//! Real drivers and tools, each running a program from tests/clients at the root of the repository.
//!
//! A program prints what it sees. It is run against PostgreSQL and against a node, both holding `schema.sql`, and must
//! print the same, so no expected output is written down anywhere.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use siding_fleet::{Fleet, Node, PASSWORD, Postgres};

use crate::support::{Sql, comparable_dump, fleet};

/// Debian's own, which is the one that sees Debian's packages.
const PYTHON: &str = "/usr/bin/python3";

/// An empty node and an empty PostgreSQL, with the same login and database.
struct Servers {
    node: Node,
    postgres: Postgres,
    fleet: Fleet,
}

impl Servers {
    fn start() -> Self {
        let fleet = fleet();
        let postgres = Postgres::start(&["fsync=off"]).unwrap();
        let mut client = postgres.connect().unwrap();
        client
            .batch_execute("CREATE USER siding SUPERUSER CREATEDB CREATEROLE REPLICATION BYPASSRLS")
            .unwrap();
        client
            .batch_execute("CREATE DATABASE siding OWNER siding")
            .unwrap();
        Self {
            node: fleet.node("depot").start().unwrap(),
            postgres,
            fleet,
        }
    }
}

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

/// Runs a program that must succeed, and returns what it printed.
fn run(server: SocketAddr, program: impl AsRef<Path>, arguments: &[&str]) -> String {
    let output = Command::new(program.as_ref())
        .args(arguments)
        .current_dir(repository().join("tests/clients"))
        .envs([
            ("PGHOST", server.ip().to_string()),
            ("PGPORT", server.port().to_string()),
        ])
        .envs([
            ("PGUSER", "siding"),
            ("PGDATABASE", "siding"),
            ("PGPASSWORD", PASSWORD),
            ("TZ", "UTC"),
        ])
        .env(
            "NODE_PATH",
            repository().join("target/clients/node_modules"),
        )
        .output()
        .expect("scripts/test installs the clients");
    assert!(
        output.status.success(),
        "{arguments:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8(output.stdout).unwrap()
}

fn psql(server: SocketAddr, file: &str) -> String {
    run(
        server,
        Postgres::program("psql"),
        &["--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file", file],
    )
}

fn dump(server: SocketAddr) -> String {
    comparable_dump(&run(server, Postgres::program("pg_dump"), &[]))
}

#[track_caller]
fn assert_same(ours: &str, theirs: &str) {
    assert!(!theirs.is_empty());
    for (line, (ours, theirs)) in (1..).zip(ours.lines().zip(theirs.lines())) {
        assert_eq!(
            ours, theirs,
            "line {line}: Siding's is on the left, and PostgreSQL's on the right"
        );
    }
    assert_eq!(ours, theirs);
}

fn compare(client: impl Fn(SocketAddr) -> String) {
    let servers = Servers::start();
    let [ours, theirs] = [servers.node.sql_address(), servers.postgres.address()].map(|server| {
        psql(server, "schema.sql");
        client(server)
    });
    assert_same(&ours, &theirs);
}

#[test]
fn psql_describes_and_copies() {
    compare(|server| psql(server, "psql.sql"));
}

#[test]
fn the_catalogs_say_what_postgresql_would() {
    compare(|server| psql(server, "catalogs.sql"));
}

#[test]
fn psycopg() {
    compare(|server| run(server, PYTHON, &["with_psycopg.py"]));
}

#[test]
fn psycopg2() {
    compare(|server| run(server, PYTHON, &["with_psycopg2.py"]));
}

#[test]
fn asyncpg() {
    compare(|server| run(server, PYTHON, &["with_asyncpg.py"]));
}

#[test]
fn odbc() {
    compare(|server| run(server, PYTHON, &["with_odbc.py"]));
}

#[test]
fn sqlalchemy_and_alembic() {
    compare(|server| run(server, PYTHON, &["with_sqlalchemy.py"]));
}

#[test]
fn django() {
    compare(|server| run(server, PYTHON, &["with_django.py"]));
}

#[test]
fn node_postgres() {
    compare(|server| run(server, "node", &["with_node.js"]));
}

#[test]
fn jdbc() {
    compare(|server| {
        run(
            server,
            "java",
            &["-cp", "/usr/share/java/postgresql.jar", "WithJdbc.java"],
        )
    });
}

#[test]
fn pgbench_in_each_mode() {
    let fleet = fleet();
    let node = fleet.node("depot").start().unwrap();
    let pgbench =
        |arguments: &[&str]| run(node.sql_address(), Postgres::program("pgbench"), arguments);
    pgbench(&["--initialize", "--foreign-keys", "--quiet"]);
    for mode in ["simple", "extended", "prepared"] {
        pgbench(&[
            "--no-vacuum",
            "--client=4",
            "--transactions=25",
            "--protocol",
            mode,
        ]);
    }
    let books = "SELECT count(*), sum(delta) = ALL (
        SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(bbalance) FROM pgbench_branches
    ) FROM pgbench_history";
    node.expect(books, &["300|t"]);
}

#[test]
fn a_dump_goes_into_a_node_and_comes_out_whole() {
    let (first, second) = (Servers::start(), Servers::start());
    let file = first.fleet.folder().join("dump.sql");
    let restore = |server, dump: &str| {
        std::fs::write(&file, dump).unwrap();
        psql(server, file.to_str().unwrap());
    };
    psql(first.postgres.address(), "schema.sql");
    let original = dump(first.postgres.address());

    restore(first.node.sql_address(), &original);
    restore(second.postgres.address(), &dump(first.node.sql_address()));

    // PostgreSQL words some expressions differently once it has read its own dump, so that is the measure.
    let third = Servers::start();
    restore(third.postgres.address(), &original);
    assert_same(
        &dump(second.postgres.address()),
        &dump(third.postgres.address()),
    );
}

#[test]
fn awkward_definitions_mean_the_same_after_a_dump_either_way() {
    let (first, second) = (Servers::start(), Servers::start());
    let file = first.fleet.folder().join("dump.sql");
    let (node, postgres) = (first.node.sql_address(), first.postgres.address());
    let copies = [
        (node, second.postgres.address()),
        (postgres, second.node.sql_address()),
    ];
    for (original, copy) in copies {
        psql(original, "awkward.sql");
        std::fs::write(&file, dump(original)).unwrap();
        psql(copy, file.to_str().unwrap());
    }
    let expected = psql(postgres, "awkward_queries.sql");
    for server in [node, copies[0].1, copies[1].1] {
        assert_same(&psql(server, "awkward_queries.sql"), &expected);
    }
}

#[test]
fn a_node_dumps_what_postgresql_would() {
    compare(dump);
}
