//! A folder that is put back from a copy does not hand out the serial keys of its lost future again.

use std::path::Path;
use std::process::Command;

use siding_fleet::Node;

use crate::support::*;

fn copy(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).ok();
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Runs `sql`, has a copy taken, runs it again and syncs, and then stops the node and puts the copy back.
fn lose_some_inserts(node: &mut Node, sql: &str, sync: impl Fn(&Node)) {
    let backup = node.data().with_extension("copy");
    node.run(sql);
    node.stop().unwrap();
    copy(node.data(), &backup);
    node.restart().unwrap();
    node.run(sql);
    sync(node);
    node.stop().unwrap();
    copy(&backup, node.data());
}

const INSERT: &str = "INSERT INTO t (region) SELECT 3 FROM generate_series(1, 50)";

#[test]
fn a_restored_tablet_that_has_caught_up_repeats_no_32_bit_key() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (id serial PRIMARY KEY, region int); SELECT siding.set_scope_column('t', 'region')",
    );
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    lose_some_inserts(&mut tablet, INSERT, |tablet| tablet.wait_for_sync().unwrap());
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    tablet.run(INSERT);
    tablet.expect("SELECT count(DISTINCT id) FROM t", &["150"]);
}

#[test]
fn restored_nodes_that_work_offline_repeat_no_64_bit_key() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (id bigserial PRIMARY KEY, region int)");
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    lose_some_inserts(&mut tablet, INSERT, |tablet| tablet.wait_for_sync().unwrap());
    link.cut();
    tablet.restart().unwrap();
    tablet.run(INSERT);

    link.heal();
    lose_some_inserts(&mut depot, INSERT, |_| tablet.wait_for_sync().unwrap());
    link.cut();
    depot.restart().unwrap();
    depot.run(INSERT);

    link.heal();
    tablet.wait_for_sync().unwrap();
    depot.expect("SELECT count(DISTINCT id), max(id) < 2 ^ 53 FROM t", &["300|t"]);
}
