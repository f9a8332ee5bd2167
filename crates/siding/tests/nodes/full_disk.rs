//! A node that cannot write, because its file system is full or the size of its files is limited.

use std::process::Command;
use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use siding_fleet::{Fleet, Link, Node, SmallDisk};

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
fn a_revoked_tablet_joins_again_with_a_full_disk_and_hands_over_its_commits() {
    let fleet = fleet();
    let depot = found(&fleet, TABLE);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.cut();
    tablet.run(SMALL);
    tablet.stop().unwrap();
    depot.run("SELECT siding.revoke('tablet')");
    let again = fleet
        .node("tablet")
        .data(tablet.data())
        .peer(link.address());
    let mut tablet = again.join(depot.invite(&["1"]).unwrap()).start().unwrap();
    limit_files(&tablet, Some(1000));

    link.heal();
    depot.eventually("SELECT count(*) FROM t", &["2"]);
    tablet.eventually("SELECT siding.reached_depot()", &["t"]);

    // Once there is room it saves its enrolment, and so needs the invite no longer.
    limit_files(&tablet, None);
    tablet.wait_for_sync().unwrap();
    tablet.stop().unwrap();
    let plain = fleet
        .node("tablet")
        .data(tablet.data())
        .peer(link.address());
    let tablet = plain.start().unwrap();
    tablet.run(SMALL);
    depot.eventually("SELECT count(*) FROM t", &["3"]);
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

const DISK_MEGABYTES: u64 = 400;
const PHOTOS: &str = "CREATE TABLE photos (id int, jpeg bytea)";
const LAST_ERROR: &str = "SELECT coalesce(max(last_error), '') FROM siding.peers";

/// Inserts about this much that does not compress, in values of `kilobytes` each.
fn photos(megabytes: u64, kilobytes: u64) -> String {
    format!(
        "INSERT INTO photos
         SELECT id, (SELECT string_agg(sha512((id || ' ' || part)::bytea), '') FROM generate_series(1, {kilobytes} * 16) part)
         FROM generate_series(1, {megabytes} * 1024 / {kilobytes}) id"
    )
}

/// A depot and a tablet, of which one has its folder on `disk`.
struct Pair {
    depot: Node,
    tablet: Node,
    link: Link,
    disk: SmallDisk,
    _fleet: Fleet,
}

impl Pair {
    fn with_small_disk_for(owner: &str) -> Self {
        let (fleet, disk) = (fleet(), SmallDisk::new(DISK_MEGABYTES).unwrap());
        let node = |name| {
            let node = fleet.node(name);
            if name == owner {
                node.data(disk.path(name))
            } else {
                node
            }
        };
        let depot = node("depot").start().unwrap();
        depot.run(&format!("{TABLE}; {PHOTOS}"));
        let link = link_to(&depot);
        let tablet = node("tablet")
            .join(depot.invite(&["1"]).unwrap())
            .peer(link.address())
            .start()
            .unwrap();
        tablet.wait_for_sync().unwrap();
        Self {
            depot,
            tablet,
            link,
            disk,
            _fleet: fleet,
        }
    }

    /// Waits until both say whose disk is full, and checks that they then stay connected and send no rows.
    fn assert_waiting_for_room(&self, full: &Node, other: &Node) {
        for (node, words) in [
            (full, "this node has no room"),
            (other, "this peer has no room"),
        ] {
            wait_until(|| node.value(LAST_ERROR).contains(words));
        }
        assert_says(&full.value(LAST_ERROR), "the disk is full");
        let rows = "SELECT rows_received, connected, in_sync FROM siding.peers";
        let before = full.value(rows);
        assert_says(&before, "|t|f");
        for node in [full, other] {
            node.expect("SELECT siding.wait_for_sync('2 s')", &["f"]);
        }
        std::thread::sleep(Duration::from_secs(2));
        full.expect(rows, &[&before]);
    }

    /// Makes room, and checks that nothing else is needed.
    fn assert_recovers(&self) {
        self.disk.make_room().unwrap();
        // A node whose disk was full at its start restarts itself.
        let is_synced = |node: &Node| {
            node.try_rows("SELECT siding.wait_for_sync('5 s')")
                .is_ok_and(|rows| rows == ["t"])
        };
        wait_until(|| is_synced(&self.tablet) && is_synced(&self.depot));
        let queries = ["TABLE t", "SELECT count(*), sum(length(jpeg)) FROM photos"];
        assert_identical(&[&self.depot, &self.tablet], &queries);
        for node in [&self.depot, &self.tablet] {
            assert!(!node.value(LAST_ERROR).contains("room"));
        }
    }
}

#[test]
fn a_tablet_with_a_full_disk_delivers_its_commits_although_the_depot_has_a_row_for_it() {
    for starts_full in [false, true] {
        let mut pair = Pair::with_small_disk_for("tablet");
        pair.link.cut();
        pair.tablet.run(&photos(3, 1));
        pair.depot.run(SMALL);
        pair.disk.fill(0).unwrap();
        // Its second start on a full disk looks to the depot like that of an old folder.
        for _ in 0..if starts_full { 2 } else { 0 } {
            pair.tablet.kill();
            pair.disk.fill(0).unwrap();
            pair.tablet.restart().unwrap();
        }
        pair.tablet.fails(SMALL, "53100");
        pair.tablet.expect("SELECT siding.reached_depot()", &["f"]);

        pair.link.set_profile(siding_fleet::Profile::YARD);
        pair.link.heal();
        pair.tablet
            .eventually("SELECT siding.reached_depot()", &["t"]);
        pair.depot.expect("SELECT count(*) FROM photos", &["3072"]);
        // A commit that was refused has nothing to deliver.
        pair.tablet.fails(SMALL, "53100");
        pair.tablet.expect("SELECT siding.reached_depot()", &["t"]);
        pair.assert_waiting_for_room(&pair.tablet, &pair.depot);

        if starts_full {
            pair.tablet.kill();
            pair.tablet.restart().unwrap();
            pair.tablet
                .eventually("SELECT siding.reached_depot()", &["t"]);
        }
        pair.assert_recovers();
    }
}

#[test]
fn a_depot_with_a_full_disk_delivers_its_commits_and_does_not_claim_a_tablets() {
    let pair = Pair::with_small_disk_for("depot");
    pair.link.cut();
    pair.depot.run(&photos(3, 1));
    pair.tablet.run(SMALL);
    pair.disk.fill(0).unwrap();
    pair.link.set_profile(siding_fleet::Profile::YARD);
    pair.link.heal();
    pair.tablet
        .eventually("SELECT count(*) FROM photos", &["3072"]);
    pair.assert_waiting_for_room(&pair.depot, &pair.tablet);
    pair.tablet.expect("SELECT siding.reached_depot()", &["f"]);
    pair.assert_recovers();
    pair.tablet
        .eventually("SELECT siding.reached_depot()", &["t"]);
}

/// With `free_megabytes` left on the disk of `owner`, the other node writes photos of `kilobytes` each, which have this
/// many `indexes`.
fn download_without_room(owner: &str, free_megabytes: u64, kilobytes: u64, indexes: usize) {
    const MEGABYTES: u64 = 20;
    let pair = Pair::with_small_disk_for(owner);
    pair.depot
        .run(&"CREATE INDEX ON photos (jpeg);".repeat(indexes));
    pair.tablet.wait_for_sync().unwrap();
    let (full, other) = match owner {
        "tablet" => (&pair.tablet, &pair.depot),
        _ => (&pair.depot, &pair.tablet),
    };
    let client = session(full);
    pair.disk.fill(free_megabytes << 20).unwrap();
    pair.link.reset_traffic();

    // The download never takes the last of the room, so commits go on, and are delivered.
    let commit = |session: &Session, _| {
        session.run(SMALL);
        std::thread::sleep(Duration::from_millis(20));
    };
    meanwhile(&[(full, &commit)], || {
        other.run(&photos(MEGABYTES, kilobytes));
        pair.assert_waiting_for_room(full, other);
    });
    let count = "SELECT count(*) FROM t";
    other.eventually(count, &[&client.value(count)]);

    // A new connection does not bring it again.
    pair.link.cut();
    client.eventually("SELECT connected FROM siding.peers", &["f"]);
    pair.link.heal();
    pair.assert_waiting_for_room(full, other);
    let once = (MEGABYTES << 20) * 3 / 2;
    assert!(pair.link.bytes() < once, "{} bytes", pair.link.bytes());

    pair.assert_recovers();
    assert!(pair.link.bytes() < 2 * once, "{} bytes", pair.link.bytes());
    client.run(SMALL);
}

#[test]
fn a_download_that_does_not_fit_as_it_arrives_waits_for_room() {
    download_without_room("tablet", 10, 1, 0);
}

#[test]
fn a_download_that_arrives_and_does_not_fit_with_its_indexes_waits_for_room() {
    download_without_room("tablet", 60, 1, 3);
}

#[test]
fn a_download_of_a_few_large_rows_that_does_not_fit_waits_for_room() {
    download_without_room("tablet", 10, 512, 0);
}

#[test]
fn an_upload_that_does_not_fit_on_the_depot_waits_for_room() {
    download_without_room("depot", 60, 1, 3);
}

fn disconnections(node: &Node) -> usize {
    node.log().matches("disconnected").count()
}

#[test]
fn a_strict_writer_stays_connected_to_a_full_peer_and_is_told_why_it_is_refused() {
    let (fleet, disk) = (fleet(), SmallDisk::new(DISK_MEGABYTES).unwrap());
    let depot = fleet.node("depot").data(disk.path("depot"));
    let depot = depot.start().unwrap();
    depot.run(&format!("{TABLE}; {PHOTOS}"));
    let writer = fleet.node("writer").join(depot.invite(&[]).unwrap());
    let writer = writer.peer(depot.sync_address()).arguments(["--strict"]);
    let writer = writer.start().unwrap();
    writer.run(SMALL);
    writer.wait_for_sync().unwrap();
    depot.eventually("TABLE siding.in_doubt", &[]);

    // With some room, the first parts of the photos fit and the others do not.
    for (free_bytes, write) in [(5 << 20, &*photos(10, 16)), (0, SMALL), (0, SMALL)] {
        disk.fill(free_bytes).unwrap();
        let refusal = writer.send(write).map(drop).unwrap_err();
        assert_eq!(disconnections(&depot), 0);
        let refusal = refusal.as_db_error().unwrap();
        assert_eq!(refusal.code().code(), "58000");
        assert_says(refusal.message(), "whose disk is full");
    }

    disk.make_room().unwrap();
    wait_until(|| writer.send(SMALL).is_ok());
    depot.eventually("TABLE siding.in_doubt", &[]);
    depot.expect("SELECT count(*) FROM t", &["3"]);
    depot.expect("SELECT count(*) FROM photos", &["0"]);
    assert_eq!(disconnections(&depot), 0);
}

#[test]
fn a_strict_writer_with_a_quorum_goes_on_without_a_full_peer_and_stays_connected_to_it() {
    let fleet = fleet();
    let full = found(&fleet, TABLE);
    let (other, _link) = enrol(&fleet, "other", &full, &[]);
    let writer = fleet.node("writer").join(full.invite(&[]).unwrap());
    let writer = writer.peer(full.sync_address()).peer(other.sync_address());
    let writer = writer.arguments(["--strict-quorum", "1"]).start().unwrap();
    writer.run(SMALL);
    writer.wait_for_sync().unwrap();

    limit_files(&full, Some(1000));
    for _ in 0..20 {
        writer.run(SMALL);
    }
    other.expect("SELECT count(*) FROM t", &["22"]);
    limit_files(&full, None);
    full.eventually("SELECT count(*) FROM t", &["22"]);
    full.eventually("TABLE siding.in_doubt", &[]);
    assert_eq!(disconnections(&writer), 0);
}
