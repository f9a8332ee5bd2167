//! Collecting tombstones: who holds it up, and what happens to a node that missed the deletes.

use siding_fleet::{Fleet, Link, Node};
use siding_lab::bench::stopped_node::with_store;

use crate::copied_folders::copy;
use crate::support::*;

const PROMPTLY: [&str; 2] = ["--collect-every-ms", "20"];
const COLLECTION: &str = "SELECT scope, tombstones, waiting_for FROM siding.collection";
const NOTES: &str = "SELECT id, note FROM defects ORDER BY id";
const CONFLICTS: &str =
    "SELECT kind, row_data, written_by FROM siding.conflicts ORDER BY row_data->'id'";

fn depot(fleet: &Fleet) -> Node {
    let depot = fleet.node("depot").arguments(PROMPTLY).start().unwrap();
    depot.run(SCOPED_SCHEMA);
    depot.run(
        "INSERT INTO defects (region, note) VALUES (1, 'one'), (1, 'two'), (1, 'three'), (1, 'four'), (2, 'five')",
    );
    depot
}

fn tablet(fleet: &Fleet, name: &str, peer: &Node, invite: String) -> (Node, Link) {
    let link = link_to(peer);
    let node = fleet
        .node(name)
        .arguments(PROMPTLY)
        .join(invite)
        .peer(link.address())
        .start()
        .unwrap();
    node.wait_for_sync().unwrap();
    (node, link)
}

fn wait_for_collection(nodes: &[&Node]) {
    nodes.iter().for_each(|node| node.wait_for_sync().unwrap());
    nodes
        .iter()
        .for_each(|node| node.eventually(COLLECTION, &[]));
}

#[test]
fn a_lone_node_collects_what_is_deleted_truncated_or_dropped() {
    let fleet = fleet();
    let mut node = fleet
        .node("lone")
        .arguments(["--collect-every-ms", "1000000"])
        .start()
        .unwrap();
    node.run(
        "CREATE TABLE a AS SELECT generate_series(1, 3000) AS n; CREATE TABLE b AS TABLE a; CREATE TABLE c AS TABLE a",
    );
    node.run("DELETE FROM a WHERE n > 1000; TRUNCATE b; DROP TABLE c");
    node.expect(COLLECTION, &["|8000|"]);
    let fingerprint = node.rows("SELECT siding.fingerprint()");

    node.stop().unwrap();
    let node = fleet
        .node("again")
        .data(node.data())
        .arguments(PROMPTLY)
        .start()
        .unwrap();
    node.eventually(COLLECTION, &[]);
    node.expect("SELECT count(*) FROM a", &["1000"]);
    assert_eq!(node.rows("SELECT siding.fingerprint()"), fingerprint);
    assert_sound(&node);
}

#[test]
fn a_tablet_that_is_away_holds_up_its_own_scopes_and_is_named() {
    let fleet = fleet();
    let mut depot = depot(&fleet);
    let (mate, _link) = tablet(&fleet, "mate", &depot, depot.invite(&["1"]).unwrap());
    let (away, link) = tablet(&fleet, "away", &mate, depot.invite(&["1"]).unwrap());
    let (other, _link) = tablet(&fleet, "other", &depot, depot.invite(&["2"]).unwrap());
    mate.wait_for_sync().unwrap();
    link.cut();
    away.run("UPDATE defects SET note = 'late' WHERE id = 1");
    depot.run("DELETE FROM defects WHERE id IN (1, 2, 5)");
    depot.eventually(COLLECTION, &["1|2|away"]);
    depot.restart().unwrap();
    depot.eventually(COLLECTION, &["1|2|away"]);

    link.heal();
    wait_for_collection(&[&away, &mate, &other, &depot]);
    depot.expect(
        CONFLICTS,
        &[r#"update_delete|{"id": 1, "note": "late"}|away"#],
    );
    assert_identical(&[&mate, &away], &[NOTES]);
}

#[test]
fn a_folder_from_before_the_deletes_brings_no_row_back_and_loses_no_write() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut old, link) = tablet(&fleet, "old", &depot, depot.invite(&["1", "2"]).unwrap());
    let backup = old.data().with_extension("copy");
    old.stop().unwrap();
    copy(old.data(), &backup);
    old.restart().unwrap();
    depot.run("DELETE FROM defects WHERE id <= 3");
    wait_for_collection(&[&old, &depot]);

    link.cut();
    old.stop().unwrap();
    copy(&backup, old.data());
    old.restart().unwrap();
    old.run("UPDATE defects SET note = 'late' WHERE id IN (2, 4); UPDATE defects SET region = 2 WHERE id = 3");
    old.run("INSERT INTO defects VALUES (6, 1, 'six'); DELETE FROM defects WHERE id = 5");
    link.heal();
    old.wait_for_sync().unwrap();
    depot.expect(NOTES, &["4|late", "6|six"]);
    depot.expect(
        CONFLICTS,
        &[
            r#"update_delete|{"id": 2, "note": "late"}|old"#,
            r#"update_delete|{"id": 3, "region": 2}|old"#,
        ],
    );
    assert_identical(&[&depot, &old], &[NOTES]);

    old.run("SELECT siding.dismiss(row_id) FROM siding.conflicts");
    wait_for_collection(&[&old, &depot]);
    depot.expect(CONFLICTS, &[]);
    assert_identical(&[&depot, &old], &[NOTES]);
}

#[test]
fn a_revoked_tablet_holds_nothing_up_and_delivers_its_writes_when_it_joins_again() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (mut lost, link) = tablet(&fleet, "lost", &depot, depot.invite(&["1", "2"]).unwrap());
    link.cut();
    lost.run(
        "UPDATE defects SET note = 'late' WHERE id IN (1, 3); DELETE FROM defects WHERE id = 4",
    );
    depot.run("DELETE FROM defects WHERE id <= 2");
    depot.eventually(COLLECTION, &["1|2|lost"]);
    depot.run("SELECT siding.revoke('lost')");
    depot.eventually(COLLECTION, &[]);

    lost.reconfigure(|node| node.join(depot.invite(&["1", "2"]).unwrap()));
    link.heal();
    lost.restart().unwrap();
    depot.eventually(
        CONFLICTS,
        &[r#"update_delete|{"id": 1, "note": "late"}|lost"#],
    );
    wait_for_collection(&[&lost, &depot]);
    depot.expect(NOTES, &["3|late", "5|five"]);
    assert_identical(&[&depot, &lost], &[NOTES]);
}

#[test]
fn an_update_that_commits_after_its_row_was_collected_is_listed() {
    let fleet = fleet();
    let depot = depot(&fleet);
    let (slow, _link) = tablet(&fleet, "slow", &depot, depot.invite(&["1", "2"]).unwrap());
    let open = session(&slow);
    open.run("BEGIN; UPDATE defects SET note = 'late' WHERE id = 1; UPDATE defects SET region = 2 WHERE id = 2");
    depot.run("DELETE FROM defects WHERE id <= 2");
    wait_for_collection(&[&slow, &depot]);
    open.run("COMMIT");
    slow.wait_for_sync().unwrap();
    depot.expect(NOTES, &["3|three", "4|four", "5|five"]);
    depot.expect(
        CONFLICTS,
        &[
            r#"update_delete|{"id": 1, "note": "late"}|slow"#,
            r#"update_delete|{"id": 2, "region": 2}|slow"#,
        ],
    );
    assert_identical(&[&depot, &slow], &[NOTES]);
}

/// Each row here refers to one in another scope, so the tablet takes it for an orphan.
#[test]
fn a_tablet_forgets_the_suspects_among_deleted_rows_although_nobody_reads_its_conflicts() {
    const ROWS: usize = 500;

    let fleet = fleet();
    let depot = depot(&fleet);
    depot.run(
        "CREATE TABLE visits (id bigserial PRIMARY KEY, region int NOT NULL, defect bigint REFERENCES defects);
         SELECT siding.set_scope_column('visits', 'region')",
    );
    let (mut tablet, _link) = tablet(&fleet, "tablet", &depot, depot.invite(&["1"]).unwrap());
    depot.run(&format!(
        "INSERT INTO defects (region, note) SELECT 2, 'far' FROM generate_series(1, {ROWS});
         INSERT INTO visits (region, defect) SELECT 1, id FROM defects WHERE note = 'far'"
    ));
    tablet.wait_for_sync().unwrap();
    wait_for_suspects(&mut tablet, ROWS);
    depot.run("DELETE FROM visits");
    tablet.wait_for_sync().unwrap();
    wait_for_suspects(&mut tablet, 0);
}

/// Counts them with the node stopped, since a query of the conflicts would have them reviewed.
fn wait_for_suspects(node: &mut Node, expected: usize) {
    let mut count = 0;
    for seconds in [1, 2, 4, 8, 16] {
        std::thread::sleep(std::time::Duration::from_secs(seconds));
        node.stop().unwrap();
        let read = |store: &std::sync::Arc<siding_store::Store>| {
            let suspects = store.snapshot().locals(b"suspect/");
            Ok(suspects.decoded(|_, _| Ok(())).count())
        };
        count = with_store(node.data(), read).unwrap();
        node.restart().unwrap();
        if count == expected {
            break;
        }
    }
    assert_eq!(count, expected);
}
