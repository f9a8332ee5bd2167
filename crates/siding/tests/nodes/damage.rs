//! A node whose disk has spoilt a file.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use siding_fleet::Node;

use crate::support::*;

const LOAD: &str = "
    CREATE TABLE readings (id serial PRIMARY KEY, value text);
    INSERT INTO readings (value) SELECT md5(n::text) || md5((-n)::text) FROM generate_series(1, 10000) AS n;";
const TOTALS: &str = "SELECT count(*), sum(length(value)) FROM readings";

/// Changes a byte among the rows of the stopped node's largest table file.
fn spoil(node: &Node) {
    let files = fs::read_dir(node.data().join("rows")).unwrap().map(|entry| entry.unwrap().path());
    let tables = files.filter(|path| path.extension().is_some_and(|extension| extension == "sst"));
    let has_rows = |bytes: &[u8]| bytes.windows(8).position(|window| window == b"c4ca4238");
    let found = tables.map(|path| (fs::read(&path).unwrap(), path)).find(|(bytes, _)| has_rows(bytes).is_some());
    let (mut bytes, path) = found.expect("a file has the first row");
    let at = has_rows(&bytes).unwrap() + 20_000;
    bytes[at] ^= 0x55;
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_damaged_node_gives_errors_while_offline_then_mends_itself_and_keeps_its_own_commits() {
    let fleet = fleet();
    let depot = found(&fleet, LOAD);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &[]);
    link.cut();
    tablet.run("INSERT INTO readings (value) VALUES ('offline')");
    tablet.stop().unwrap();
    spoil(&tablet);
    tablet.restart().unwrap();
    tablet.fails(TOTALS, "XX001");

    link.heal();
    let start = Instant::now();
    while tablet.send(TOTALS).is_err() && start.elapsed() < PATIENCE {
        std::thread::sleep(Duration::from_millis(20));
    }
    tablet.expect(TOTALS, &["10001|640007"]);
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &[TOTALS]);
}

#[test]
fn a_lone_node_is_salvaged_only_when_the_operator_says_so() {
    let fleet = fleet();
    let mut node = found(&fleet, LOAD);
    node.stop().unwrap();
    spoil(&node);
    node.restart().unwrap();
    node.fails(TOTALS, "XX001");
    node.stop().unwrap();

    assert!(Command::new(BINARY).args(["salvage", "--data"]).arg(node.data()).status().unwrap().success());
    node.restart().unwrap();
    assert!((9_900..10_000).contains(&node.number("SELECT count(*) FROM readings")));
    assert_sound(&node);
}

#[test]
fn a_founder_that_has_lost_every_file_of_its_database_gets_a_new_copy() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)");
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    depot.stop().unwrap();
    for file in std::fs::read_dir(depot.data().join("rows")).unwrap() {
        std::fs::write(file.unwrap().path(), [0x55; 100]).unwrap();
    }
    depot.restart().unwrap();
    depot.run("INSERT INTO notes VALUES (2)");
    other.eventually("SELECT sum(id) FROM notes", &["3"]);
}
