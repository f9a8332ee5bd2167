//! A row whose scope changes moves, and its children and any late edits follow it.

use siding_fleet::{Link, Node};

use crate::copied_folders::copy;
use crate::support::{SCOPED_SCHEMA, Sql, assert_identical, assert_sound, enrol, fleet, found};

const ROWS: &str = "SELECT region, note, value FROM defects LEFT JOIN readings ON defect = defects.id ORDER BY value";

/// A depot with one defect in region 1, and a tablet for each of regions 1 and 2.
fn two_regions() -> (Node, [(Node, Link); 2]) {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    depot.run(
        "INSERT INTO defects (region, note) VALUES (1, 'crack'); INSERT INTO readings (defect, value) VALUES (1, 10)",
    );
    let tablets = [
        enrol(&fleet, "old", &depot, &["1"]),
        enrol(&fleet, "new", &depot, &["2"]),
    ];
    (depot, tablets)
}

fn sync(nodes: &[&Node]) {
    for node in nodes {
        node.wait_for_sync().unwrap();
        assert_sound(node);
    }
}

#[test]
fn edits_and_children_made_offline_in_the_old_scope_follow_the_row() {
    let (depot, [(old, link), (new, _link)]) = two_regions();
    link.cut();
    depot.run("UPDATE defects SET region = 2");
    new.eventually(ROWS, &["2|crack|10"]);
    old.run("UPDATE defects SET note = 'wider'; UPDATE readings SET value = 11; INSERT INTO readings (defect, value) VALUES (1, 12)");
    link.heal();
    sync(&[&old, &new, &old]);
    for node in [&depot, &new] {
        node.expect(ROWS, &["2|wider|11", "2|wider|12"]);
        node.expect("TABLE siding.conflicts", &[]);
    }
    old.expect(
        "SELECT id FROM defects UNION ALL SELECT id FROM readings",
        &[],
    );
    old.expect("TABLE siding.conflicts", &[]);
}

#[test]
fn a_row_that_moves_away_and_back_does_not_vanish() {
    let (depot, [(old, link), (new, _link)]) = two_regions();
    for offline in [false, true] {
        if offline {
            link.cut();
        }
        depot.run("UPDATE defects SET region = 2");
        new.eventually(ROWS, &["2|crack|10"]);
        depot.run("UPDATE defects SET region = 1");
        link.heal();
        sync(&[&old, &new]);
        old.expect(ROWS, &["1|crack|10"]);
        new.expect(ROWS, &[]);
    }
}

#[test]
fn a_delete_made_offline_beats_a_move() {
    let (depot, [(old, link), (new, _link)]) = two_regions();
    link.cut();
    old.run("DELETE FROM readings; DELETE FROM defects");
    depot.run("UPDATE defects SET region = 2");
    link.heal();
    sync(&[&old, &new]);
    for node in [&depot, &old, &new] {
        node.expect(
            "SELECT id FROM defects UNION ALL SELECT id FROM readings",
            &[],
        );
    }
}

#[test]
fn two_moves_of_one_row_end_in_the_later_one() {
    let (depot, [(old, _first), (new, _second)]) = two_regions();
    let fleet = fleet();
    let (other, backbone) = enrol(&fleet, "other", &depot, &[]);
    backbone.cut();
    depot.run("UPDATE defects SET region = 2");
    new.eventually(ROWS, &["2|crack|10"]);
    other.run("UPDATE defects SET region = 3");
    backbone.heal();
    sync(&[&other, &other, &old, &new]);
    depot.expect(ROWS, &["3|crack|10"]);
    assert_identical(&[&depot, &other], &["TABLE defects", "TABLE readings"]);
    for tablet in [&old, &new] {
        tablet.expect(
            "SELECT id FROM defects UNION ALL SELECT id FROM readings",
            &[],
        );
    }
}

#[test]
fn a_depot_that_is_lost_with_half_of_its_forwarding_holds_nobody_back() {
    const ROWS: &str =
        "SELECT region, note, value FROM defects JOIN readings ON defect = defects.id";
    let fleet = fleet();
    let depot = found(
        &fleet,
        &format!("{SCOPED_SCHEMA} INSERT INTO defects (region, note) VALUES (1, 'found')"),
    );
    let (mut relay, upstream) = enrol(&fleet, "relay", &depot, &[]);
    let (tablet, link) = enrol(&fleet, "tablet", &relay, &["1"]);
    link.cut();
    tablet.run("UPDATE defects SET note = 'late'; INSERT INTO readings (defect, value) SELECT id, 7 FROM defects");
    depot.run("UPDATE defects SET region = 2");
    relay.wait_for_sync().unwrap();
    upstream.cut();
    link.heal();
    tablet.eventually("SELECT count(*) FROM readings", &["0"]);

    relay.kill();
    std::fs::remove_dir_all(relay.data()).unwrap();
    let invite = depot.invite(&[]).unwrap();
    relay.reconfigure(|relay| relay.join(invite));
    upstream.heal();
    relay.restart().unwrap();
    depot.eventually(ROWS, &["2|late|7"]);
    [&tablet, &relay]
        .into_iter()
        .for_each(|node| node.wait_for_sync().unwrap());
    assert_identical(&[&depot, &relay], &[ROWS]);
    depot.expect("SELECT kind FROM siding.conflicts", &[]);
}

/// A row's id names the scope of its insert, so these rows are committed under other ids than they began with.
#[test]
fn rows_that_change_scope_in_the_transaction_that_inserts_them_arrive_and_still_follow() {
    let (depot, [(old, _first), (new, _second)]) = two_regions();
    depot.run(
        "BEGIN;
        INSERT INTO defects (id, region, note) VALUES (7, 1, 'misfiled'), (8, 1, 'stays');
        INSERT INTO readings (defect, value) VALUES (7, 70), (8, 80), (1, 11);
        UPDATE defects SET region = 2 WHERE id = 7;
        UPDATE readings SET defect = 7 WHERE value = 11;
        COMMIT",
    );
    sync(&[&old, &new]);
    old.expect(ROWS, &["1|crack|10", "1|stays|80"]);
    new.expect(ROWS, &["2|misfiled|11", "2|misfiled|70"]);

    depot.run("UPDATE defects SET region = 3 - region WHERE id > 1");
    sync(&[&old, &new]);
    old.expect(ROWS, &["1|crack|10", "1|misfiled|11", "1|misfiled|70"]);
    new.expect(ROWS, &["2|stays|80"]);
}

#[test]
fn rows_that_a_lone_node_gives_scopes_keep_their_order_and_still_follow_their_parents() {
    const ORDER: &str = "SELECT id FROM sites UNION ALL SELECT id FROM visits";
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE sites (id int PRIMARY KEY, region int, line int);
        CREATE TABLE visits (id int PRIMARY KEY, site int REFERENCES sites);
        INSERT INTO sites VALUES (4, 1, 2), (2, 2, 2), (3, 1, 1), (1, 2, 1);
        INSERT INTO visits VALUES (30, 3), (10, 1), (40, 4), (20, 2)",
    );
    depot.run("SELECT siding.set_scope_parent('visits', 'site')");
    for column in ["region", "line", "region"] {
        depot.run(&format!(
            "UPDATE visits SET id = id + 1 WHERE site = 4; SELECT siding.set_scope_column('sites', '{column}')"
        ));
        depot.run("UPDATE visits SET id = 40 WHERE site = 4");
        depot.expect(ORDER, &["4", "2", "3", "1", "30", "10", "40", "20"]);
        assert_sound(&depot);
    }
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.expect(ORDER, &["4", "3", "30", "40"]);
    depot.run("UPDATE sites SET region = 3 - region");
    sync(&[&tablet]);
    tablet.expect(ORDER, &["2", "1", "10", "20"]);
    depot.expect("TABLE siding.conflicts", &[]);
}

/// The second tablet lacks the scope of the insert, so its signature has to extend the first one's.
#[test]
fn a_row_that_tablets_hand_on_is_believed_by_all() {
    let (depot, [(_old, _first), (_new, _second)]) = two_regions();
    let fleet = fleet();
    let (first, uplink) = enrol(&fleet, "first", &depot, &["1", "2"]);
    let (second, _field) = enrol(&fleet, "second", &depot, &["2", "3"]);
    let (third, _link) = enrol(&fleet, "third", &depot, &["3"]);
    first.run("UPDATE defects SET region = 2");
    second.eventually(ROWS, &["2|crack|10"]);
    uplink.cut();
    second.run("UPDATE defects SET region = 3");
    first.run("UPDATE readings SET value = 11");
    third.eventually(ROWS, &["3|crack|10"]);
    uplink.heal();
    third.eventually(ROWS, &["3|crack|11"]);
    sync(&[&first, &second, &third, &depot]);
}

#[test]
fn a_new_child_keeps_its_row_id_although_its_parent_was_locked() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE sites (id int PRIMARY KEY, region int);
        CREATE TABLE visits (site int REFERENCES sites DEFERRABLE INITIALLY DEFERRED);
        SELECT siding.set_scope_column('sites', 'region'), siding.set_scope_parent('visits', 'site');
        INSERT INTO sites VALUES (1, 1)",
    );
    let [mut locker, mut writer] = [(); 2].map(|()| depot.connect().unwrap());
    locker
        .batch_execute("BEGIN; SELECT FROM sites FOR UPDATE")
        .unwrap();
    writer.batch_execute("BEGIN").unwrap();
    let inserted = writer.query_one("INSERT INTO visits VALUES (1) RETURNING _row_id::text", &[]);
    locker.batch_execute("COMMIT").unwrap();
    writer.batch_execute("COMMIT").unwrap();
    depot.expect("SELECT _row_id FROM visits", &[inserted.unwrap().get(0)]);
}

/// The copy knows of no member to wait for. What the fleet has edited and deleted meanwhile must be listed.
#[test]
fn a_copy_from_before_the_first_peer_can_give_a_table_its_scope() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE sites (id int PRIMARY KEY, region int, note text);
        INSERT INTO sites VALUES (1, 1, 'old'), (2, 1, 'old')",
    );
    let backup = depot.data().with_extension("copy");
    depot.stop().unwrap();
    copy(depot.data(), &backup);
    depot.restart().unwrap();
    let (other, link) = enrol(&fleet, "other", &depot, &[]);
    other.run("UPDATE sites SET note = 'new'; DELETE FROM sites WHERE id = 2");
    sync(&[&other]);

    link.cut();
    depot.stop().unwrap();
    copy(&backup, depot.data());
    depot.restart().unwrap();
    depot.run("SELECT siding.set_scope_column('sites', 'region')");
    link.heal();
    sync(&[&other]);
    for node in [&depot, &other] {
        node.eventually("SELECT id, note FROM sites", &["1|new"]);
        node.eventually("SELECT row_data FROM siding.conflicts", &[]);
    }
}

/// Otherwise a stolen tablet could collect another scope's new children with plain SQL.
#[test]
fn a_tablet_does_not_get_the_children_of_a_row_by_repeating_its_key() {
    let (mut depot, [(thief, _first), (owner, _second)]) = two_regions();
    // The ids of a later run are greater, so the thief's row will come first in the index.
    for _ in 0..2 {
        depot.stop().unwrap();
        depot.restart().unwrap();
    }
    thief.run("INSERT INTO defects (id, region, note) VALUES (6, 1, 'renumbered')");
    depot.run("INSERT INTO defects (id, region, note) VALUES (7, 2, 'real')");
    sync(&[&owner, &thief]);
    thief.run("INSERT INTO defects (id, region, note) VALUES (7, 1, 'bait')");
    sync(&[&thief]);
    depot.expect("SELECT note FROM defects WHERE id = 7", &["bait", "real"]);

    depot.fails(
        "INSERT INTO readings (defect, value) VALUES (7, 70)",
        "42501",
    );
    sync(&[&owner, &thief]);
    owner.expect("SELECT value FROM readings", &[]);
    thief.expect("SELECT value FROM readings", &["10"]);

    thief.run("DELETE FROM defects WHERE id = 7; UPDATE defects SET id = 7 WHERE id = 6");
    sync(&[&thief]);
    depot.fails(
        "INSERT INTO readings (defect, value) VALUES (7, 71)",
        "42501",
    );
    sync(&[&owner, &thief]);
    owner.expect("SELECT value FROM readings", &[]);
    thief.expect("SELECT value FROM readings", &["10"]);

    depot.run("UPDATE defects SET id = 6 WHERE note = 'renumbered'");
    depot.run("INSERT INTO readings (defect, value) VALUES (7, 70), (7, 71)");
    sync(&[&owner, &thief]);
    owner.expect("SELECT value FROM readings ORDER BY value", &["70", "71"]);
    thief.expect("SELECT value FROM readings", &["10"]);
}

#[test]
fn a_regional_depot_refuses_a_child_of_an_ambiguous_key() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (regional, _link) = enrol(&fleet, "regional", &depot, &["1", "2"]);
    let tablets = ["1", "2"].map(|region| {
        let tablet = enrol(&fleet, &format!("tablet{region}"), &depot, &[region]);
        tablet
            .0
            .run(&format!("INSERT INTO defects VALUES (7, {region})"));
        tablet
    });
    sync(&[&tablets[0].0, &tablets[1].0, &regional]);

    let insert = "INSERT INTO readings (defect, value) VALUES (7, 70)";
    regional.fails(insert, "42501");
    regional.run("UPDATE defects SET id = 8 WHERE region = 1");
    regional.run(insert);

    // Its own word moves a child, as a depot's does.
    regional.run(
        "WITH gone AS (DELETE FROM defects WHERE id = 7 RETURNING id)
         INSERT INTO defects SELECT id, 1 FROM gone",
    );
    sync(&[&regional, &tablets[0].0]);
    tablets[0].0.expect("SELECT value FROM readings", &["70"]);
    depot.expect("SELECT kind FROM siding.conflicts", &[]);
}
