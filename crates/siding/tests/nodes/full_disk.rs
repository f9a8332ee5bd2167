//! A node that cannot write. A limit on the size of its files stands in for a full disk, since that needs no privilege.

use std::process::Command;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use siding_fleet::{Fleet, Node};

use crate::support::*;

const TABLE: &str =
    "CREATE TABLE t (id serial PRIMARY KEY, note text); INSERT INTO t (note) VALUES ('first')";
const SMALL: &str = "INSERT INTO t (note) VALUES ('small')";
const LARGE: &str = "INSERT INTO t (note) SELECT md5(n::text) FROM generate_series(1, 20000) AS n";

fn limit_files(node: &Node, bytes: Option<u64>) {
    let process = Pid::from_raw(node.process_id().unwrap() as i32);
    prlimit(
        process,
        Resource::Fsize,
        Rlimit {
            current: bytes,
            ..getrlimit(Resource::Fsize)
        },
    )
    .unwrap();
}

#[test]
fn a_full_disk_refuses_writes_serves_reads_and_cuts_no_client_off() {
    let fleet = fleet();
    let mut node = found(&fleet, TABLE);
    let client = session(&node);
    limit_files(&node, Some(1000));
    [SMALL, LARGE, "CREATE INDEX ON t (note)"]
        .into_iter()
        .for_each(|write| client.fails(write, "53100"));
    client.expect("SELECT note FROM t", &["first"]);

    limit_files(&node, None);
    client.run(SMALL);
    node.kill();
    node.restart().unwrap();
    node.expect("SELECT note FROM t ORDER BY id", &["first", "small"]);
    assert_sound(&node);
}

#[test]
fn a_node_starts_on_a_full_disk_and_hands_over_its_commits() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &[]);
    link.cut();
    tablet.run(SMALL);
    tablet.kill();

    // Another process writes the script, or our other children could inherit it open, and it could not be run.
    let (script, text) = (
        fleet.folder().join("limited"),
        format!("#!/bin/sh\nulimit -S -f 0\nexec {BINARY} \"$@\""),
    );
    Command::new("sh")
        .args(["-c", r#"echo "$0" > "$1"; chmod +x "$1""#, &text])
        .arg(&script)
        .status()
        .unwrap();
    let limited = Fleet::temporary(script).unwrap();
    let tablet = limited
        .node("tablet")
        .data(tablet.data())
        .peer(link.address())
        .start()
        .unwrap();
    tablet.expect("SELECT note FROM t ORDER BY id", &["first", "small"]);
    tablet.fails(SMALL, "53100");
    link.heal();
    depot.eventually("SELECT note FROM t ORDER BY id", &["first", "small"]);

    depot.run(LARGE);
    limit_files(&tablet, None);
    wait_until(|| {
        tablet
            .send("UPDATE t SET note = 'changed' WHERE id = 1")
            .is_ok()
    });
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &["SELECT count(*), min(note) FROM t"]);
}
