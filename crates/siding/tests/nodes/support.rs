//! What all of these tests use: short ways to start nodes, send SQL and compare nodes.

use std::cell::RefCell;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use postgres::{Client, SimpleQueryMessage};
use siding_fleet::{Fleet, Link, Node, NodeBuilder, Profile};

/// `scripts/emulated` builds these tests to run another platform's program.
pub const BINARY: &str = match option_env!("TESTED_SIDING") {
    Some(other) => other,
    None => env!("CARGO_BIN_EXE_siding"),
};

/// Only a failing test waits this long.
pub const PATIENCE: Duration = Duration::from_secs(120);

/// Defects in regions, and their readings, which take the region of their defect. Parts are on every node.
pub const SCOPED_SCHEMA: &str = "
    CREATE TABLE parts (id serial PRIMARY KEY, name text);
    CREATE TABLE defects (id serial PRIMARY KEY, region int NOT NULL, note text, severity int);
    CREATE TABLE readings (id serial PRIMARY KEY, defect int NOT NULL REFERENCES defects, value int);
    CREATE INDEX ON defects (severity);
    CREATE INDEX ON readings (defect);
    SELECT siding.set_scope_column('defects', 'region');
    SELECT siding.set_scope_parent('readings', 'defect');";

pub fn fleet() -> Fleet {
    Fleet::temporary(BINARY).unwrap()
}

/// Starts the first node of a fleet, called `depot`, and runs `sql` on it.
pub fn found(fleet: &Fleet, sql: &str) -> Node {
    let depot = fleet.node("depot").start().unwrap();
    depot.run(sql);
    depot
}

/// A link that does nothing until it is cut or given a profile.
pub fn link_to(node: &Node) -> Link {
    Link::start(node.sync_address(), Profile::PERFECT, 1).unwrap()
}

/// Enrols a node through a link to `depot`, with these scopes or, given none, with everything.
pub fn enrol(fleet: &Fleet, name: &str, depot: &Node, scopes: &[&str]) -> (Node, Link) {
    let link = link_to(depot);
    let node = fleet
        .node(name)
        .join(depot.invite(scopes).unwrap())
        .peer(link.address())
        .start()
        .unwrap();
    node.wait_for_sync().unwrap();
    (node, link)
}

/// Makes a depot the schema's owner, by force if it is cut off.
pub fn take_schema(depot: &Node) {
    depot.run("SET lock_timeout = 200; SELECT siding.take_schema()");
}

/// What a node logs before it gives up.
pub fn refusal(node: NodeBuilder) -> String {
    let mut node = node.spawn().unwrap();
    assert_eq!(
        node.wait_for_exit().unwrap().code(),
        Some(1),
        "{}",
        node.log()
    );
    node.log()
}

/// One of the commands that work on a node's folder.
pub fn siding(command: &str, folder: &Path) -> Command {
    let mut siding = Command::new(BINARY);
    siding.args([command, "--data"]).arg(folder);
    siding
}

/// The operator's part in a table's first move to scopes. Tells whether closed rows on `depot` had every answer, and so may have moved now.
///
/// It does not ask whether a second depot has them, since the depot may be yet to hear that.
pub fn back_up_if_awaited(depot: &Node) -> bool {
    let waiting = "SELECT object FROM siding.rules WHERE rule = 'closed_rows'
        EXCEPT SELECT object FROM siding.rules WHERE rule = 'awaits'";
    if depot.rows(waiting).is_empty() {
        return false;
    }
    succeeds(siding("backup", depot.data()).arg(depot.data().with_extension("latest")));
    true
}

/// Whether a program succeeded, and all that it printed. It must not crash.
pub fn outcome(command: &mut Command) -> (bool, String) {
    let output = command.output().unwrap();
    let printed = String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned();
    assert!(
        matches!(output.status.code(), Some(0 | 1)),
        "{command:?}: {}\n{printed}",
        output.status
    );
    (output.status.success(), printed)
}

#[track_caller]
pub fn succeeds(command: &mut Command) -> String {
    let (is_success, printed) = outcome(command);
    assert!(is_success, "{command:?}:\n{printed}");
    printed
}

#[track_caller]
pub fn refuses(command: &mut Command) -> String {
    let (is_success, printed) = outcome(command);
    assert!(!is_success, "{command:?} should have failed:\n{printed}");
    printed
}

#[track_caller]
pub fn assert_says(text: &str, words: &str) {
    assert!(text.contains(words), "\"{words}\" is not in:\n{text}");
}

/// A plain dump without what differs between two of the same database: the server's release, the
/// random key of newer `pg_dump`s, and an option of PostgreSQL 15.20's own that older ones copy.
pub fn comparable_dump(dump: &str) -> String {
    const VARYING_LINES: [&str; 3] = ["\\restrict", "\\unrestrict", "-- Dumped from"];
    let mut kept = String::new();
    for line in dump.lines() {
        if VARYING_LINES.iter().any(|start| line.starts_with(start)) {
            continue;
        }
        match line.split_once(" SET (pg_attver=") {
            None => kept += &format!("{line}\n"),
            Some((start, rest)) => {
                if let Some((_, other_options)) = rest.split_once(", ") {
                    kept += &format!("{start} SET ({other_options}\n");
                }
            }
        }
    }
    kept
}

/// Checks that nodes with the same scopes have the same fingerprint and give the same answers, in the same order, and
/// that each one's indexes and fingerprints agree with its rows.
#[track_caller]
pub fn assert_identical(nodes: &[&Node], queries: &[&str]) {
    assert_answer_alike(nodes, &[queries, &["SELECT siding.fingerprint()"]].concat());
}

/// The same without comparing their fingerprints.
#[track_caller]
pub fn assert_answer_alike(nodes: &[&Node], queries: &[&str]) {
    let (first, others) = (nodes[0], &nodes[1..]);
    for query in queries.iter().chain(&["SELECT * FROM siding.conflicts"]) {
        for other in others {
            assert_eq!(
                first.rows(query),
                other.rows(query),
                "{} and {}: {query}",
                first.name(),
                other.name()
            );
        }
    }
    nodes.iter().for_each(|node| assert_sound(node));
}

#[track_caller]
pub fn assert_sound(node: &Node) {
    node.expect("SELECT * FROM siding.check()", &[]);
}

#[track_caller]
pub fn wait_until(mut has_happened: impl FnMut() -> bool) {
    let start = Instant::now();
    while !has_happened() {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub type Task<'a> = &'a (dyn Fn(&Session, i64) + Sync);

/// Repeats each of `tasks` on a thread of its own for as long as `main` runs, and at least once. A task is given its
/// own session on its node, and how often it has run. Returns how often each did.
pub fn meanwhile(tasks: &[(&Node, Task)], main: impl FnOnce()) -> Vec<i64> {
    /// Stops the tasks even if `main` panics.
    struct Stop<'a>(&'a AtomicBool);
    impl Drop for Stop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }

    let stopped = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let stop = Stop(stopped);
        let mut threads = Vec::new();
        for &(node, task) in tasks {
            let session = session(node);
            let rounds = (0..).take_while(|&round| round == 0 || !stopped.load(Ordering::Relaxed));
            threads.push(
                scope.spawn(move || rounds.map(|round| task(&session, round)).count() as i64),
            );
        }
        main();
        drop(stop);
        threads
            .into_iter()
            .map(|thread| thread.join().unwrap())
            .collect()
    })
}

/// SQL that panics at an error. A [`Node`] opens a connection for each call.
pub trait Sql {
    fn send(&self, sql: &str) -> Result<Vec<SimpleQueryMessage>, postgres::Error>;

    #[track_caller]
    fn run(&self, sql: &str) {
        self.rows(sql);
    }

    /// Each row as psql's `-At` prints it: `a|b`, with nothing for NULL.
    fn try_rows(&self, sql: &str) -> Result<Vec<String>, postgres::Error> {
        let row = |message: &SimpleQueryMessage| match message {
            SimpleQueryMessage::Row(row) => Some(
                (0..row.len())
                    .map(|column| row.get(column).unwrap_or_default())
                    .collect::<Vec<_>>()
                    .join("|"),
            ),
            _ => None,
        };
        Ok(self.send(sql)?.iter().filter_map(row).collect())
    }

    #[track_caller]
    fn rows(&self, sql: &str) -> Vec<String> {
        match self.try_rows(sql) {
            Ok(rows) => rows,
            Err(error) => panic!("{sql}\nfailed with {:?}", error.as_db_error().ok_or(&error)),
        }
    }

    /// The only row.
    #[track_caller]
    fn value(&self, sql: &str) -> String {
        let rows = self.rows(sql);
        assert_eq!(rows.len(), 1, "{sql}: {rows:?}");
        rows.concat()
    }

    #[track_caller]
    fn number(&self, sql: &str) -> i64 {
        self.value(sql).parse().unwrap()
    }

    #[track_caller]
    fn expect(&self, sql: &str, rows: &[&str]) {
        assert_eq!(self.rows(sql), rows, "{sql}");
    }

    /// Repeats a query until it gives these rows.
    #[track_caller]
    fn eventually(&self, sql: &str, rows: &[&str]) {
        let start = Instant::now();
        let mut found = self.rows(sql);
        while found != rows && start.elapsed() < PATIENCE {
            std::thread::sleep(Duration::from_millis(20));
            found = self.rows(sql);
        }
        // Not read again: `siding.collection`, for one, shows a row for a moment whenever a peer's epoch begins.
        assert_eq!(found, rows, "{sql}");
    }

    #[track_caller]
    fn fails(&self, sql: &str, sqlstate: &str) {
        let Err(error) = self.send(sql) else {
            panic!("{sql}\nshould have failed with {sqlstate}")
        };
        assert_eq!(
            error.code().map(|code| code.code()),
            Some(sqlstate),
            "{sql}: {error:?}"
        );
    }
}

/// One connection, for transactions and for loops.
pub struct Session(RefCell<Client>);

pub fn session(node: &Node) -> Session {
    Session(RefCell::new(node.connect().unwrap()))
}

impl Sql for Session {
    fn send(&self, sql: &str) -> Result<Vec<SimpleQueryMessage>, postgres::Error> {
        self.0.borrow_mut().simple_query(sql)
    }
}

impl Sql for Node {
    fn send(&self, sql: &str) -> Result<Vec<SimpleQueryMessage>, postgres::Error> {
        self.connect()?.simple_query(sql)
    }
}
