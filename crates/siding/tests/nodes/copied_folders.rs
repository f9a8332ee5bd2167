//! Folders that are emptied, cloned or put back from a copy: when they answer, and that they lose no write and hand
//! out no serial key again.

use std::path::Path;
use std::process::Command;

use siding_fleet::{Node, Profile};

use crate::support::*;

pub fn copy(from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).ok();
    assert!(
        Command::new("cp")
            .arg("-a")
            .args([from, to])
            .status()
            .unwrap()
            .success()
    );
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
    lose_some_inserts(&mut tablet, INSERT, |tablet| {
        tablet.wait_for_sync().unwrap()
    });
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    tablet.run(INSERT);
    tablet.expect("SELECT count(DISTINCT id) FROM t", &["150"]);
}

#[test]
fn restored_nodes_that_work_offline_repeat_no_64_bit_key() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE t (id bigserial PRIMARY KEY, region int)",
    );
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    lose_some_inserts(&mut tablet, INSERT, |tablet| {
        tablet.wait_for_sync().unwrap()
    });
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
    depot.expect(
        "SELECT count(DISTINCT id), max(id) < 2 ^ 53 FROM t",
        &["300|t"],
    );
}

const TABLE: &str = "CREATE TABLE t (id bigserial PRIMARY KEY, region int)";

#[test]
fn an_old_or_emptied_folder_has_all_that_it_once_had_when_it_first_answers() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let insert = "INSERT INTO t (region) SELECT 3 FROM generate_series(1, 5000)";
    lose_some_inserts(&mut tablet, insert, |tablet| {
        tablet.wait_for_sync().unwrap()
    });
    link.set_profile(Profile::BACKBONE);
    tablet.restart().unwrap();
    tablet.expect("SELECT count(*) FROM t", &["10000"]);

    tablet.stop().unwrap();
    std::fs::remove_dir_all(tablet.data()).unwrap();
    let invite = depot.invite(&["3"]).unwrap();
    tablet.reconfigure(|node| node.join(invite));
    tablet.restart().unwrap();
    tablet.expect("SELECT count(*) FROM t", &["10000"]);
}

#[test]
fn a_folder_and_its_clone_answer_offline_and_both_keep_what_they_write() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    tablet.run(INSERT);
    tablet.stop().unwrap();
    let folder = tablet.data().with_extension("clone");
    copy(tablet.data(), &folder);
    link.cut();
    tablet.restart().unwrap();
    let clone = fleet
        .node("clone")
        .data(folder)
        .peer(link.address())
        .start()
        .unwrap();
    [&tablet, &clone].iter().for_each(|node| node.run(INSERT));
    link.heal();
    [&tablet, &clone].iter().for_each(|node| node.run(INSERT));
    [&tablet, &clone, &depot]
        .iter()
        .for_each(|node| node.eventually("SELECT count(DISTINCT id) FROM t", &["250"]));
    assert_identical(&[&tablet, &clone], &["TABLE t"]);
}

#[test]
fn a_copy_from_before_the_first_peer_repeats_no_64_bit_key() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE t (id bigserial PRIMARY KEY, region int)",
    );
    let backup = depot.data().with_extension("copy");
    depot.run(INSERT);
    depot.stop().unwrap();
    copy(depot.data(), &backup);
    depot.restart().unwrap();
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    depot.expect("INSERT INTO t DEFAULT VALUES RETURNING id", &["51"]);
    other.wait_for_sync().unwrap();
    depot.stop().unwrap();

    link.cut();
    copy(&backup, depot.data());
    depot.restart().unwrap();
    depot.run(INSERT);
    link.heal();
    other.wait_for_sync().unwrap();
    depot.run(INSERT);
    depot.expect("SELECT count(DISTINCT id) FROM t", &["151"]);
}

#[test]
fn a_restored_node_goes_on_past_the_keys_that_it_took_after_a_setval() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY, region int)");
    let (mut other, _link) = enrol(&fleet, "other", &depot, &[]);
    let insert = format!(
        "{INSERT}; COMMIT; SELECT setval('t_id_seq', count(*) * 100) FROM t; COMMIT; {INSERT}"
    );
    lose_some_inserts(&mut other, &insert, |other| other.wait_for_sync().unwrap());
    other.restart_unaided().unwrap();
    other.run(INSERT);
    other.expect("SELECT count(DISTINCT id) FROM t", &["250"]);
}
