//! Large values and attachments between nodes. `large_values.rs` has them on one node.

use std::fs;
use std::process::Command;

use siding_fleet::{Fleet, Link, Node, Profile, SmallDisk};

use crate::support::*;

const PHOTOS: &str = "
    CREATE EXTENSION pgcrypto;
    CREATE FUNCTION noise(kilobytes int) RETURNS bytea LANGUAGE sql AS
        $$ SELECT string_agg(gen_random_bytes(1024), '') FROM generate_series(1, kilobytes) $$;
    CREATE TABLE photos (id int PRIMARY KEY, region int NOT NULL DEFAULT 1, seen int, jpeg bytea);
    SELECT siding.set_scope_column('photos', 'region');";
const AS_ATTACHMENTS: &str = "SELECT siding.set_attachment('photos', 'jpeg')";

const DIGESTS: &str = "SELECT id, md5(jpeg) FROM photos ORDER BY id";
const LOCAL: &str =
    "SELECT id FROM photos JOIN siding.attachments ON row_id = _row_id WHERE is_local ORDER BY id";
const LOCAL_COUNT: &str = "SELECT count(*) FROM siding.attachments WHERE is_local";
const REACHED: &str = "SELECT siding.reached_depot()";
const CONFLICTS: &str = "SELECT kind, table_name, row_data->'id', written_by FROM siding.conflicts";

fn depot_with_attachments(fleet: &Fleet) -> Node {
    found(fleet, &format!("{PHOTOS} {AS_ATTACHMENTS}"))
}

/// Inserts the photographs 1 to `count`, of a megabyte each, and returns their digests.
fn take_photos(node: &Node, count: usize) -> Vec<String> {
    for id in 1..=count {
        node.run(&format!(
            "INSERT INTO photos (id, jpeg) VALUES ({id}, noise(1024))"
        ));
    }
    node.rows(DIGESTS)
}

fn limit(node: &mut Node, megabytes: &str) {
    node.reconfigure(|node| node.arguments(["--attachments-mb", megabytes]));
    node.restart().unwrap();
}

fn tablet_in_rows_mode(fleet: &Fleet, depot: &Node, scopes: &[&str]) -> (Node, Link) {
    let (tablet, link) = enrol(fleet, "tablet", depot, scopes);
    tablet.run("SELECT siding.set_sync_mode('rows')");
    (tablet, link)
}

/// Leaves the node stopped, with nothing of its database that can be read.
fn lose_database(tablet: &mut Node) {
    // After a restart the database has a table file, whose loss it notices.
    tablet.stop().unwrap();
    tablet.restart().unwrap();
    tablet.kill();
    for entry in fs::read_dir(tablet.data().join("rows")).unwrap() {
        let file = entry.unwrap().path();
        if ["sst", "seg", "log"]
            .iter()
            .any(|kind| file.extension() == Some(kind.as_ref()))
        {
            fs::remove_file(file).unwrap();
        }
    }
}

#[test]
fn ordinary_values_of_any_type_come_with_their_rows_and_are_sent_once() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        &format!("{PHOTOS} ALTER TABLE photos ADD report jsonb, ADD notes text[]"),
    );
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    take_photos(&tablet, 3);
    tablet.run("UPDATE photos SET report = jsonb_build_object('scan', noise(50)), notes = ARRAY[noise(50)::text]");
    tablet.wait_for_sync().unwrap();
    let (newcomer, newcomers_link) = enrol(&fleet, "newcomer", &depot, &["1"]);
    link.reset_traffic();
    tablet.run("UPDATE photos SET seen = 3");
    tablet.wait_for_sync().unwrap();
    assert!(link.bytes() < 50_000, "{}", link.bytes());

    newcomer.wait_for_sync().unwrap();
    link.cut();
    newcomers_link.cut();
    let everything =
        "SELECT id, seen, md5(jpeg), md5(report::text), md5(notes[1]) FROM photos ORDER BY id";
    assert_identical(&[&tablet, &depot, &newcomer], &[everything]);
}

#[test]
fn rows_come_first_and_bytes_only_where_they_are_wanted() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (tablet, _link) = tablet_in_rows_mode(&fleet, &depot, &["1"]);
    let (mate, mates_link) = enrol(&fleet, "mate", &depot, &["1"]);
    let before = tablet.number("SELECT siding.last_commit()");
    let digests = take_photos(&tablet, 4);
    tablet.wait_for_sync().unwrap();
    mate.eventually("SELECT sum(length(jpeg)) FROM photos", &["4194304"]);
    tablet.expect(
        &format!("{REACHED}, siding.reached_depot({before})"),
        &["f|t"],
    );
    assert_says(
        &succeeds(&mut siding("status", tablet.data())),
        "4 on no depot, 4.2 MB to send",
    );
    depot.expect(LOCAL, &[]);

    // Through a depot that does not have it yet.
    mate.expect(
        "SELECT id, md5(jpeg) FROM photos WHERE id = 2",
        &[&digests[1]],
    );
    depot.expect(LOCAL, &["2"]);
    tablet.run("SELECT siding.set_sync_mode('all')");
    tablet.eventually(REACHED, &["t"]);
    depot.expect(LOCAL_COUNT, &["4"]);
    mate.expect(LOCAL, &["2"]);

    mate.expect(
        "SELECT siding.fetch_attachments('photos', 'id IN (2, 3) -- ahead')",
        &["2"],
    );
    mate.fails(
        "SELECT siding.fetch_attachments('photos', 'true) OR (true')",
        "42601",
    );
    mates_link.cut();
    mate.expect(
        "SELECT id, md5(jpeg) FROM photos WHERE id = 3",
        &[&digests[2]],
    );
    mate.run("SELECT siding.set_sync_mode('paused')");
    mate.fails(DIGESTS, "58P01");
    mate.fails("SELECT siding.fetch_attachments('photos')", "58P01");
}

/// The depot keeps its silent connection to the author, and has a live one to a clone with the same key.
#[test]
fn a_query_does_not_wait_for_an_author_that_is_gone_while_its_clone_is_connected() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, link) = tablet_in_rows_mode(&fleet, &depot, &["1"]);
    tablet.stop().unwrap();
    let folder = tablet.data().with_extension("clone");
    succeeds(Command::new("cp").arg("-a").arg(tablet.data()).arg(&folder));
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    let clone = fleet.node("clone").data(folder).peer(depot.sync_address());
    let clone = clone.start().unwrap();
    take_photos(&tablet, 1);
    clone.eventually("SELECT count(*) FROM photos", &["1"]);
    link.cut();

    let error = depot.send(DIGESTS).map(drop).unwrap_err();
    assert_says(
        error.as_db_error().unwrap().message(),
        "no connected peer can supply it",
    );
}

#[test]
fn a_query_can_be_cancelled_and_does_not_wait_for_a_peer_that_is_gone() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let digests = take_photos(&depot, 1);
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(Profile::AWFUL);
    tablet.fails(&format!("SET statement_timeout = 1500; {DIGESTS}"), "57014");
    link.cut();
    tablet.eventually("SELECT connected FROM siding.peers", &["f"]);
    let error = tablet.send(DIGESTS).map(drop).unwrap_err();
    assert_says(
        error.as_db_error().unwrap().message(),
        "no connected peer can supply it",
    );
    link.set_profile(Profile::PERFECT);
    link.heal();
    tablet.wait_for_sync().unwrap();
    assert_eq!(tablet.rows(DIGESTS), digests);
}

#[test]
fn a_tablet_keeps_its_own_until_two_depots_have_them_and_then_what_it_used_last() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    limit(&mut tablet, "2");
    let digests = take_photos(&tablet, 5);
    tablet.eventually(REACHED, &["t"]);
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    tablet.expect(LOCAL_COUNT, &["5"]);

    let (second, _second_link) = enrol(&fleet, "second", &depot, &[]);
    second.eventually(LOCAL_COUNT, &["5"]);
    tablet.eventually(LOCAL_COUNT, &["2"]);
    for id in [4, 2, 1, 2, 3] {
        tablet.expect(
            &format!("SELECT id, md5(jpeg) FROM photos WHERE id = {id}"),
            &[&digests[id - 1]],
        );
    }
    tablet.eventually(LOCAL, &["2", "3"]);
    assert_eq!(tablet.rows(DIGESTS), digests);
    assert_sound(&tablet);
}

#[test]
fn one_depot_and_its_backup_let_a_tablet_evict_and_the_backup_brings_the_photographs_back() {
    let fleet = fleet();
    let mut depot = depot_with_attachments(&fleet);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    limit(&mut tablet, "0");
    let digests = take_photos(&tablet, 3);
    tablet.eventually(REACHED, &["t"]);
    tablet.expect(LOCAL_COUNT, &["3"]);
    let backup = fleet.folder().join("backup");
    succeeds(siding("backup", depot.data()).arg(&backup));
    tablet.eventually(LOCAL_COUNT, &["0"]);

    depot.kill();
    fs::remove_dir_all(depot.data()).unwrap();
    succeeds(siding("restore", depot.data()).arg(&backup));
    depot.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    assert_eq!(tablet.rows(DIGESTS), digests);
}

#[test]
fn photographs_reach_a_depot_through_a_regional_one_after_their_scope_is_gone() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (regional, _link) = enrol(&fleet, "regional", &depot, &["1", "2"]);
    let joining = fleet
        .node("tablet")
        .join(depot.invite(&["1", "2"]).unwrap());
    let mut tablet = joining
        .dial_only()
        .peer(regional.sync_address())
        .start()
        .unwrap();
    tablet.run("SELECT siding.set_sync_mode('rows')");
    let digests = take_photos(&tablet, 3);
    depot.eventually("SELECT count(*) FROM photos", &["3"]);
    depot.run("SELECT siding.set_scopes('tablet', ARRAY['2'])");
    tablet.eventually("SELECT count(*) FROM photos", &["0"]);
    tablet.restart().unwrap();
    tablet.expect(REACHED, &["f"]);

    tablet.run("SELECT siding.set_sync_mode('all')");
    tablet.eventually(REACHED, &["t"]);
    depot.expect(LOCAL_COUNT, &["3"]);
    assert_eq!(depot.rows(DIGESTS), digests);
}

#[test]
fn photographs_whose_scope_is_gone_outlive_their_authors_database() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, link) = tablet_in_rows_mode(&fleet, &depot, &["1", "2"]);
    let digests = take_photos(&tablet, 2);
    tablet.wait_for_sync().unwrap();
    depot.run("SELECT siding.set_scopes('tablet', ARRAY['2'])");
    tablet.eventually("SELECT count(*) FROM photos", &["0"]);
    link.cut();
    lose_database(&mut tablet);
    depot.run("SELECT siding.set_sync_mode('rows')");

    link.heal();
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    depot.expect(LOCAL_COUNT, &["0"]);
    assert_says(
        &succeeds(&mut siding("status", tablet.data())),
        "2 on no depot",
    );
    tablet.expect(REACHED, &["f"]);
    for node in [&depot, &tablet] {
        node.run("SELECT siding.set_sync_mode('all')");
    }
    tablet.eventually(REACHED, &["t"]);
    depot.expect(LOCAL_COUNT, &["2"]);
    assert_eq!(depot.rows(DIGESTS), digests);
    assert!(tablet.data().join("salvaged-1").exists());
}

/// Two photographs' rows have reached the depot and their bytes have not. Then comes the `mishap`,
/// which leaves the tablet stopped. It must still know that it owes them, and deliver them.
fn assert_custody_outlives(mishap: impl Fn(&Fleet, &Node, &mut Node)) {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1", "2"]);
    limit(&mut tablet, "0");
    depot.run("SELECT siding.set_sync_mode('rows')");
    let digests = take_photos(&tablet, 2);
    tablet.wait_for_sync().unwrap();
    tablet.expect(REACHED, &["f"]);

    mishap(&fleet, &depot, &mut tablet);
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    depot.expect(LOCAL_COUNT, &["0"]);
    tablet.expect(REACHED, &["f"]);
    assert_says(
        &succeeds(&mut siding("status", tablet.data())),
        "2 on no depot",
    );
    depot.run("SELECT siding.set_sync_mode('all')");
    tablet.eventually(REACHED, &["t"]);
    depot.expect(LOCAL_COUNT, &["2"]);
    assert_eq!(depot.rows(DIGESTS), digests);
}

fn join_again(depot: &Node, tablet: &mut Node) {
    depot.run("SELECT siding.revoke('tablet')");
    let invite = depot.invite(&["1", "2"]).unwrap();
    tablet.reconfigure(|node| node.join(invite));
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    tablet.stop().unwrap();
}

fn back_up_and_restore(fleet: &Fleet, tablet: &mut Node) {
    let backup = fleet.folder().join("backup");
    succeeds(siding("backup", tablet.data()).arg(&backup));
    tablet.kill();
    fs::remove_dir_all(tablet.data()).unwrap();
    succeeds(siding("restore", tablet.data()).arg(&backup));
}

#[test]
fn custody_outlives_a_replaced_database() {
    assert_custody_outlives(|_, _, tablet| lose_database(tablet));
}

#[test]
fn custody_outlives_a_scope_that_is_taken_while_the_database_is_replaced() {
    assert_custody_outlives(|_, depot, tablet| {
        tablet.stop().unwrap();
        fs::write(tablet.data().join("CONDEMNED"), "").unwrap();
        depot.run("SELECT siding.set_scopes('tablet', ARRAY['2'])");
    });
}

#[test]
fn custody_outlives_a_scope_that_is_taken_while_the_database_is_lost() {
    assert_custody_outlives(|_, depot, tablet| {
        lose_database(tablet);
        depot.run("SELECT siding.set_scopes('tablet', ARRAY['2'])");
    });
}

#[test]
fn custody_outlives_an_offline_salvage() {
    assert_custody_outlives(|_, _, tablet| {
        tablet.stop().unwrap();
        succeeds(&mut siding("salvage", tablet.data()));
    });
}

#[test]
fn custody_outlives_an_offline_salvage_that_finds_nothing() {
    assert_custody_outlives(|_, depot, tablet| {
        lose_database(tablet);
        succeeds(&mut siding("salvage", tablet.data()));
        // The collector has its turn before the rows come back. It shows by freeing some garbage.
        depot.run("SELECT siding.set_sync_mode('paused')");
        tablet.reconfigure(|node| node.arguments(["--collect-every-ms", "50"]));
        let salvaged = tablet.data().join("salvaged-1/blobs");
        let name = fs::read_dir(salvaged).unwrap().next().unwrap().unwrap();
        let garbage = format!("{}0", name.file_name().display());
        let directories = fs::read_dir(tablet.data().join("blobs")).unwrap();
        let mut directories = directories.map(|entry| entry.unwrap().path());
        let home = directories.find(|it| it.join(name.file_name()).exists());
        let garbage = home.unwrap().join(garbage);
        fs::write(&garbage, "").unwrap();
        tablet.respawn().unwrap();
        wait_until(|| !garbage.exists());
        tablet.stop().unwrap();
        depot.run("SELECT siding.set_sync_mode('rows')");
    });
}

#[test]
fn custody_outlives_a_restore() {
    assert_custody_outlives(|fleet, _, tablet| back_up_and_restore(fleet, tablet));
}

#[test]
fn custody_outlives_a_copy_of_the_data_directory() {
    assert_custody_outlives(|fleet, _, tablet| {
        tablet.kill();
        let original = fleet.folder().join("original");
        fs::rename(tablet.data(), &original).unwrap();
        succeeds(
            Command::new("cp")
                .arg("-r")
                .arg(original)
                .arg(tablet.data()),
        );
    });
}

#[test]
fn custody_outlives_a_revocation() {
    assert_custody_outlives(|_, depot, tablet| join_again(depot, tablet));
}

#[test]
fn custody_outlives_a_revocation_and_then_a_replaced_database() {
    assert_custody_outlives(|_, depot, tablet| {
        join_again(depot, tablet);
        tablet.restart().unwrap();
        lose_database(tablet);
    });
}

#[test]
fn a_revoked_tablets_photographs_are_listed_until_it_joins_again() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, _link) = tablet_in_rows_mode(&fleet, &depot, &["1"]);
    let (mate, _mates_link) = enrol(&fleet, "mate", &depot, &["1"]);
    let (stranger, _strangers_link) = enrol(&fleet, "stranger", &depot, &["2"]);
    let digests = take_photos(&tablet, 2);
    tablet.wait_for_sync().unwrap();
    depot.run("SELECT siding.revoke('tablet')");
    let listed = ["incomplete|photos|1|tablet", "incomplete|photos|2|tablet"];
    depot.eventually(CONFLICTS, &listed);
    mate.eventually(CONFLICTS, &listed);
    stranger.wait_for_sync().unwrap();
    stranger.expect(CONFLICTS, &[]);
    mate.fails(DIGESTS, "58P01");
    depot.expect(
        "SELECT siding.dismiss(_row_id) FROM photos WHERE id = 1",
        &["t"],
    );
    depot.expect(CONFLICTS, &listed[1..]);

    let invite = depot.invite(&["1"]).unwrap();
    tablet.reconfigure(|node| node.join(invite));
    tablet.restart().unwrap();
    tablet.run("SELECT siding.set_sync_mode('all')");
    mate.eventually(CONFLICTS, &[]);
    depot.eventually(LOCAL_COUNT, &["2"]);
    assert_eq!(mate.rows(DIGESTS), digests);
}

#[test]
fn release_gives_up_the_photographs_of_a_tablet_that_is_gone() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, _link) = tablet_in_rows_mode(&fleet, &depot, &["1"]);
    take_photos(&tablet, 1);
    tablet.wait_for_sync().unwrap();
    tablet.stop().unwrap();
    depot.expect("SELECT siding.release('tablet')", &["t"]);
    depot.expect(CONFLICTS, &["incomplete|photos|1|tablet"]);
    depot.run("UPDATE photos SET jpeg = NULL");
    depot.expect(CONFLICTS, &[]);
}

#[test]
fn the_photographs_of_a_tablet_that_was_emptied_in_the_middle_of_sending_them_are_listed() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.set_profile(Profile::PATCHY);
    take_photos(&tablet, 1);
    depot.eventually("SELECT count(*) FROM photos", &["1"]);
    tablet.kill();
    fs::remove_dir_all(tablet.data()).unwrap();
    let (_again, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    depot.eventually(CONFLICTS, &["incomplete|photos|1|tablet"]);
}

#[test]
fn attachments_leave_the_last_of_a_depots_disk_to_rows() {
    let (fleet, disk) = (fleet(), SmallDisk::new(400).unwrap());
    let depot = fleet
        .node("depot")
        .data(disk.path("depot"))
        .start()
        .unwrap();
    depot.run(&format!("{PHOTOS} {AS_ATTACHMENTS}"));
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    disk.fill(25 << 20).unwrap();
    let digests = take_photos(&tablet, 40);
    wait_until(|| depot.log().contains("the disk is nearly full"));
    tablet.run("INSERT INTO photos (id) SELECT generate_series(100, 20000)");
    tablet.wait_for_sync().unwrap();
    tablet.expect(REACHED, &["f"]);

    disk.make_room().unwrap();
    tablet.eventually(REACHED, &["t"]);
    assert_eq!(depot.rows(DIGESTS)[..40], digests);
}

#[test]
fn a_strict_commit_is_on_its_peer_with_its_bytes() {
    for rule in ["", AS_ATTACHMENTS] {
        let fleet = fleet();
        let mut depot = found(&fleet, &format!("{PHOTOS} {rule}"));
        // It would not fetch them of its own accord.
        limit(&mut depot, "0");
        let (mut writer, link) = enrol(&fleet, "writer", &depot, &["1"]);
        writer.reconfigure(|node| node.arguments(["--strict", "--strict-timeout-ms", "100000"]));
        writer.restart().unwrap();
        link.set_profile(Profile::YARD);
        let digests = take_photos(&writer, 3);
        writer.kill();
        depot.kill();
        depot.restart().unwrap();
        assert_eq!(depot.rows(DIGESTS), digests);
    }
}

#[test]
fn a_peer_does_not_evict_what_it_has_confirmed_to_a_strict_writer() {
    let fleet = fleet();
    let mut depot = depot_with_attachments(&fleet);
    limit(&mut depot, "0");
    let (mut writer, link) = enrol(&fleet, "writer", &depot, &["1"]);
    writer.reconfigure(|node| node.arguments(["--strict", "--strict-timeout-ms", "100000"]));
    writer.restart().unwrap();
    // On a fast link the row is often there by the time that the depot looks at the new bytes.
    link.set_profile(Profile::PERFECT);
    for id in 1..=100 {
        writer.run(&format!(
            "INSERT INTO photos (id, jpeg) VALUES ({id}, noise(2))"
        ));
    }
    let digests = writer.rows(DIGESTS);
    writer.kill();
    depot.expect(LOCAL_COUNT, &["100"]);
    assert_eq!(depot.rows(DIGESTS), digests);
}

#[test]
fn only_rows_that_pass_the_other_conditions_have_their_attachments_fetched() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    take_photos(&depot, 4);
    depot.run("UPDATE photos SET seen = id");
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    for condition in [
        "md5(jpeg) <> '' AND seen = 2",
        "md5(jpeg) <> '' AND seen = (SELECT max(n) FROM generate_series(2, least(id, 2)) n)",
    ] {
        tablet.expect(&format!("SELECT id FROM photos WHERE {condition}"), &["2"]);
        tablet.expect(LOCAL, &["2"]);
    }
}

#[test]
fn a_photograph_reaches_the_depot_after_a_later_copy_in_its_row_was_overwritten() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    depot.run("ALTER TABLE photos ADD draft bytea");
    depot.run("SELECT siding.set_attachment('photos', 'draft')");
    let (tablet, _link) = tablet_in_rows_mode(&fleet, &depot, &["1"]);
    let digests = take_photos(&tablet, 1);
    tablet.run("UPDATE photos SET draft = jpeg");
    tablet.wait_for_sync().unwrap();
    tablet.expect(REACHED, &["f"]);
    tablet.run("UPDATE photos SET draft = NULL");
    tablet.wait_for_sync().unwrap();
    tablet.run("SELECT siding.set_sync_mode('all')");
    tablet.eventually(REACHED, &["t"]);
    depot.expect(LOCAL, &["1"]);
    assert_eq!(depot.rows(DIGESTS), digests);
}

#[test]
fn an_attachment_is_owed_once_its_ordinary_copy_in_the_row_is_gone() {
    let fleet = fleet();
    let depot = depot_with_attachments(&fleet);
    depot.run("ALTER TABLE photos ADD original bytea");
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.run("SELECT siding.set_sync_mode('paused')");
    tablet.run("INSERT INTO photos (id, jpeg, original) SELECT 1, n, n FROM noise(100) n");
    tablet.expect(REACHED, &["f"]);
    tablet.run("UPDATE photos SET original = NULL");
    tablet.run("SELECT siding.set_sync_mode('rows')");
    tablet.wait_for_sync().unwrap();
    depot.expect(LOCAL, &[]);
    assert_says(
        &succeeds(&mut siding("status", tablet.data())),
        "1 on no depot",
    );
    tablet.expect(REACHED, &["f"]);
    tablet.run("SELECT siding.set_sync_mode('all')");
    tablet.eventually(REACHED, &["t"]);
    depot.expect(LOCAL, &["1"]);
}

#[test]
fn a_damaged_value_is_mended_from_a_peer() {
    for rule in ["", AS_ATTACHMENTS] {
        let fleet = fleet();
        let depot = found(&fleet, &format!("{PHOTOS} {rule}"));
        let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
        let digests = take_photos(&tablet, 2);
        tablet.eventually(REACHED, &["t"]);
        for directory in fs::read_dir(depot.data().join("blobs")).unwrap() {
            for file in fs::read_dir(directory.unwrap().path()).unwrap() {
                let path = file.unwrap().path();
                let mut bytes = fs::read(&path).unwrap();
                bytes[500_000] ^= 1;
                fs::write(path, bytes).unwrap();
            }
        }
        // One is mended for a query, and the other because the check has found it.
        depot.expect(
            "SELECT id, md5(jpeg) FROM photos WHERE id = 1",
            &[&digests[0]],
        );
        depot.eventually("SELECT * FROM siding.check()", &[]);
        wait_until(|| rule.is_empty() || depot.number(LOCAL_COUNT) == 2);
        assert_eq!(depot.rows(DIGESTS), digests);
    }
}

#[test]
fn values_that_become_attachments_stay_where_they_are_until_they_are_safe() {
    let fleet = fleet();
    let depot = found(&fleet, PHOTOS);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    limit(&mut tablet, "0");
    let digests = take_photos(&tablet, 3);
    tablet.wait_for_sync().unwrap();
    depot.run(AS_ATTACHMENTS);
    tablet.wait_for_sync().unwrap();
    tablet.eventually(REACHED, &["t"]);
    tablet.expect(LOCAL_COUNT, &["3"]);
    let (_second, _second_link) = enrol(&fleet, "second", &depot, &[]);
    tablet.eventually(LOCAL_COUNT, &["0"]);
    assert_eq!(tablet.rows(DIGESTS), digests);
}

/// To the salvage, a row whose file is gone is like an old row that damage has uncovered.
#[test]
fn a_salvaged_row_whose_value_is_gone_does_not_shut_its_tablet_out() {
    let fleet = fleet();
    let depot = found(&fleet, PHOTOS);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    link.cut();
    take_photos(&tablet, 1);
    tablet.run("INSERT INTO photos (id) VALUES (2)");
    tablet.stop().unwrap();
    fs::remove_dir_all(tablet.data().join("blobs")).unwrap();
    fs::write(tablet.data().join("CONDEMNED"), "").unwrap();
    link.heal();
    tablet.restart().unwrap();
    tablet.expect("SELECT siding.wait_for_sync('30 s')", &["t"]);
    depot.expect("SELECT count(*) FROM photos WHERE id = 2", &["1"]);
}
