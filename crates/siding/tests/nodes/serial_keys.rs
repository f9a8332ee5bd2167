//! Serial keys after a dump is restored, when a node has used up its share or has none, and after damage.

use std::process::Command;

use siding_fleet::{Node, Postgres};

use crate::support::*;

const INSERT: &str = "INSERT INTO t (n) SELECT generate_series(1, 300)";

#[test]
fn a_restored_dump_of_a_fleet_collides_with_no_insert_on_a_tablet() {
    let (old_fleet, fleet) = (fleet(), fleet());
    let old = found(
        &old_fleet,
        "CREATE TABLE t (a serial PRIMARY KEY, b bigserial UNIQUE, c int GENERATED ALWAYS AS IDENTITY UNIQUE, n int)",
    );
    old.run(INSERT);
    for name in ["first", "second"] {
        let (tablet, _link) = enrol(&old_fleet, name, &old, &["3"]);
        tablet.run(INSERT);
        tablet.wait_for_sync().unwrap();
    }

    // These have the slots of the old tablets. One joins before the restore, and one after.
    let depot = found(&fleet, "SELECT 1");
    let early = enrol(&fleet, "early", &depot, &["3"]);
    let dump = fleet.folder().join("dump.sql");
    for (program, node, option) in [
        ("pg_dump", &old, "--no-owner"),
        ("psql", &depot, "--set=ON_ERROR_STOP=1"),
    ] {
        let mut command = Command::new(Postgres::program(program));
        let output = command
            .args([option, "--file"])
            .arg(&dump)
            .arg(node.url())
            .output()
            .unwrap();
        assert!(
            output.status.success(),
            "{}",
            String::from_utf8_lossy(&output.stderr)
        );
    }
    let tablets = [early, enrol(&fleet, "late", &depot, &["3"])];
    for (tablet, link) in &tablets {
        tablet.wait_for_sync().unwrap();
        link.cut();
        tablet.run(INSERT);
    }
    depot.expect(
        "INSERT INTO t (n) VALUES (0) RETURNING a, b, c",
        &["301|301|301"],
    );
    for (tablet, link) in &tablets {
        link.heal();
        tablet.wait_for_sync().unwrap();
    }
    depot.expect(
        "SELECT count(DISTINCT a), count(DISTINCT b), count(DISTINCT c) FROM t",
        &["1501|1501|1501"],
    );
}

#[test]
fn a_tablet_is_warned_before_its_share_is_used_up_offline_and_both_remedies_work() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id smallserial PRIMARY KEY)");
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let use_up = || {
        link.cut();
        let session = session(&tablet);
        let count = (0..)
            .take_while(|_| session.send("INSERT INTO t DEFAULT VALUES").is_ok())
            .count();
        session.fails("INSERT INTO t DEFAULT VALUES", "2200H");
        link.heal();
        tablet.wait_for_sync().unwrap();
        count
    };
    let share = use_up();
    assert!(tablet.log().contains("three quarters of its share"));
    let lent = use_up();
    assert!(lent >= share);

    depot.run("ALTER TABLE t ALTER id TYPE bigint; ALTER SEQUENCE t_id_seq AS bigint");
    tablet.wait_for_sync().unwrap();
    tablet.run("INSERT INTO t SELECT FROM generate_series(1, 1000)");
    tablet.wait_for_sync().unwrap();
    assert_eq!(
        depot.number("SELECT count(DISTINCT id) FROM t"),
        (share + lent + 1000) as i64
    );
}

/// Goes on after a loan that was slow to come, as an application would.
fn insert_patiently(node: &Node, rows: u32) {
    let start = std::time::Instant::now();
    while let Err(error) = node.send(&format!(
        "INSERT INTO t SELECT FROM generate_series(1, {rows})"
    )) {
        assert!(
            error.code().is_some_and(|code| code.code() == "2200H") && start.elapsed() < PATIENCE,
            "{error:?}"
        );
    }
}

#[test]
fn connected_nodes_insert_many_times_their_shares_across_crashes() {
    // A depot's share of this sequence is 8,192 values, and the founder has over half a million.
    let fleet = fleet();
    let mut founder = found(
        &fleet,
        "CREATE SEQUENCE s MAXVALUE 2100000; CREATE TABLE t (id int DEFAULT nextval('s'))",
    );
    let (mut depot, _link) = enrol(&fleet, "depot2", &founder, &[]);
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    for round in 0..3 {
        for _ in 0..10 {
            [(&founder, 100), (&depot, 2000), (&tablet, 500)]
                .iter()
                .for_each(|(node, rows)| insert_patiently(node, *rows));
        }
        let node = [&mut founder, &mut depot, &mut tablet]
            .into_iter()
            .nth(round)
            .unwrap();
        node.kill();
        node.restart().unwrap();
    }
    insert_patiently(&tablet, 500);
    [&tablet, &depot]
        .iter()
        .for_each(|node| node.wait_for_sync().unwrap());
    founder.expect(
        "SELECT count(*), count(DISTINCT id) FROM t",
        &["78500|78500"],
    );
}

#[test]
fn a_depot_lends_in_place_of_an_inviter_that_is_gone() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id smallserial PRIMARY KEY)");
    let (inviter, _link) = enrol(&fleet, "inviter", &founder, &[]);
    let invite = inviter.invite(&["3"]).unwrap();
    inviter.wait_for_sync().unwrap();
    drop(inviter);
    let tablet = fleet
        .node("tablet")
        .join(invite)
        .peer(founder.sync_address())
        .start()
        .unwrap();
    (0..20).for_each(|_| insert_patiently(&tablet, 1));
}

#[test]
fn nodes_beyond_the_last_slot_and_those_that_two_depots_invited_apart_repeat_no_key() {
    let fleet = fleet();
    let founder = found(
        &fleet,
        "CREATE TABLE t (a serial PRIMARY KEY, b bigserial UNIQUE, n int)",
    );
    let (depot, link) = enrol(&fleet, "depot2", &founder, &[]);
    link.cut();
    // The 96th invite of the second depot wishes for the slot that the founder gives to its 2,048th.
    let invites = |node: &Node, count| {
        node.rows(&format!(
            "SELECT siding.create_invites({count}, ARRAY['3'])"
        ))
    };
    let (ours, theirs, beyond) = (
        invites(&founder, 2048),
        invites(&depot, 96),
        invites(&depot, 4096),
    );
    let joining = [
        (&founder, &ours[2047]),
        (&depot, &theirs[95]),
        (&depot, &beyond[4094]),
        (&depot, &beyond[4095]),
    ];
    let tablets = Vec::from_iter(joining.into_iter().enumerate().map(
        |(number, (peer, invite))| {
            let link = link_to(peer);
            let tablet = fleet
                .node(&format!("tablet{number}"))
                .join(invite)
                .peer(link.address())
                .start()
                .unwrap();
            tablet.wait_for_sync().unwrap();
            (tablet, link)
        },
    ));
    for _ in 0..2 {
        tablets.iter().for_each(|(_, link)| link.cut());
        tablets.iter().for_each(|(tablet, _)| tablet.run(INSERT));
        link.heal();
        tablets.iter().for_each(|(_, link)| link.heal());
        tablets
            .iter()
            .map(|(tablet, _)| tablet)
            .chain([&depot])
            .for_each(|node| node.wait_for_sync().unwrap());
    }
    founder.expect(
        "SELECT count(DISTINCT a), count(DISTINCT b) FROM t",
        &["2400|2400"],
    );
}

#[test]
fn a_node_whose_latest_count_was_in_a_lost_file_repeats_no_key() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (a serial, n int); CREATE TABLE filling (n int)",
    );
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let tables = |node: &Node| {
        let files = std::fs::read_dir(node.data().join("rows"))
            .unwrap()
            .map(|file| file.unwrap().path());
        Vec::from_iter(
            files.filter(|file| file.extension().is_some_and(|extension| extension == "sst")),
        )
    };
    // A large commit has what went before it written to a file. So one run leaves its count in two.
    let insert_and_flush = |node: &Node| {
        node.run(INSERT);
        node.run("INSERT INTO filling SELECT generate_series(1, 20000)");
        node.wait_for_sync().unwrap();
        tables(node)
    };
    let older = insert_and_flush(&tablet);
    insert_and_flush(&tablet);
    tablet.kill();
    tables(&tablet)
        .iter()
        .filter(|file| !older.contains(file))
        .for_each(|file| std::fs::remove_file(file).unwrap());
    tablet.restart().unwrap();
    tablet.run(INSERT);
    tablet.expect("SELECT count(*), count(DISTINCT a) FROM t", &["900|900"]);
}
