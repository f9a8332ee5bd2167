//! Serial keys after a dump or a depot is restored, after `setval`, when a node has used up its share
//! or has none, and after damage.

use std::process::Command;

use siding_fleet::{Fleet, Link, Node, Postgres};

use crate::copied_folders::copy;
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

const SCOPED: &str =
    "CREATE TABLE t (a serial PRIMARY KEY, b bigserial UNIQUE, c smallserial UNIQUE, n int);
    SELECT siding.set_scope_column('t', 'n')";
const NO_REPEATS: &str =
    "SELECT count(*) - least(count(DISTINCT a), count(DISTINCT b), count(DISTINCT c)) FROM t";

fn insert(node: &Node, region: u32, rows: u32) {
    node.run(&format!(
        "INSERT INTO t (n) SELECT {region} FROM generate_series(1, {rows})"
    ));
}

/// Stops the node, has `act` done to its folder and to a place for a copy, and starts it again.
fn while_stopped(node: &mut Node, act: impl FnOnce(&std::path::Path, &std::path::Path)) {
    node.stop().unwrap();
    act(node.data(), &node.data().with_extension("copy"));
    node.restart().unwrap();
}

fn back_up(node: &mut Node) {
    while_stopped(node, copy);
}

fn restore(node: &mut Node) {
    while_stopped(node, |data, backup| copy(backup, data));
}

fn sync_all(tablets: &[&(Node, Link)]) {
    for _ in 0..2 {
        for (tablet, link) in tablets {
            link.heal();
            tablet.wait_for_sync().unwrap();
        }
    }
}

/// Enrols a tablet that writes some rows and stays offline.
fn enrol_and_leave(fleet: &Fleet, name: &str, depot: &Node, region: u32) -> (Node, Link) {
    let (tablet, link) = enrol(fleet, name, depot, &[&region.to_string()]);
    tablet.wait_for_sync().unwrap();
    link.cut();
    insert(&tablet, region, 50);
    (tablet, link)
}

#[test]
fn a_restored_depot_enrols_a_tablet_before_it_hears_of_one_enrolled_since_the_backup() {
    let fleet = fleet();
    let mut depot = found(&fleet, SCOPED);
    back_up(&mut depot);
    let first = enrol_and_leave(&fleet, "first", &depot, 3);
    restore(&mut depot);
    let second = enrol_and_leave(&fleet, "second", &depot, 4);
    sync_all(&[&first, &second]);
    insert(&first.0, 3, 50);
    insert(&second.0, 4, 50);
    sync_all(&[&first, &second]);
    depot.expect("SELECT count(*) FROM t", &["200"]);
    depot.expect(NO_REPEATS, &["0"]);
}

#[test]
fn a_folder_that_is_put_back_file_by_file_is_a_copy_and_one_that_changes_its_mode_is_not() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (id serial)");
    let (_tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    link.cut();
    let next = "INSERT INTO t DEFAULT VALUES RETURNING id";
    while_stopped(&mut depot, |data, backup| {
        succeeds(Command::new("chmod").args(["-R", "go-rwx"]).arg(data));
        copy(data, backup);
    });
    depot.expect(next, &["1"]);

    // As `rsync` does, this leaves alone each file that has not changed.
    while_stopped(&mut depot, |data, backup| {
        std::fs::remove_dir_all(data.join("rows")).unwrap();
        for entry in std::fs::read_dir(backup).unwrap() {
            let original = entry.unwrap().path();
            let restored = data.join(original.file_name().unwrap());
            let bytes = std::fs::read(&original).ok();
            if bytes.is_none() || bytes != std::fs::read(restored).ok() {
                succeeds(Command::new("cp").arg("-a").args([&original, data]));
            }
        }
    });
    assert!(depot.number(next) > 1);
}

#[test]
fn two_tablets_that_were_given_one_slot_part_once_a_depot_has_heard_of_both() {
    let fleet = fleet();
    let mut depot = found(&fleet, SCOPED);
    let invites = |depot: &Node, count| {
        depot.rows(&format!(
            "SELECT siding.create_invites({count}, ARRAY['3'])"
        ))
    };
    // With one slot left, a restored depot has no other to choose.
    invites(&depot, 4094);
    back_up(&mut depot);
    let lost = invites(&depot, 1).remove(0);
    restore(&mut depot);
    let again = invites(&depot, 1).remove(0);
    let tablets = [("first", lost), ("second", again)].map(|(name, invite)| {
        let link = link_to(&depot);
        let tablet = fleet.node(name).join(invite).peer(link.address());
        (tablet.start().unwrap(), link)
    });
    let next = "SELECT nextval('t_a_seq')";
    // While they share the slot, they count in step.
    wait_until(|| {
        tablets[0]
            .0
            .number(next)
            .abs_diff(tablets[1].0.number(next))
            > 1000
    });
    sync_all(&[&tablets[0], &tablets[1]]);
    for (tablet, link) in &tablets {
        link.cut();
        insert(tablet, 3, 100);
    }
    sync_all(&[&tablets[0], &tablets[1]]);
    depot.expect("SELECT count(*) FROM t", &["200"]);
    depot.expect(NO_REPEATS, &["0"]);
}

#[test]
fn a_restored_depot_neither_uses_nor_lends_what_it_lent_to_a_tablet_that_is_away() {
    let fleet = fleet();
    let mut depot = found(&fleet, "CREATE TABLE t (id smallserial)");
    let away = enrol(&fleet, "away", &depot, &["3"]);
    let other = enrol(&fleet, "other", &depot, &["4"]);
    let borrow = |tablet| (0..10).for_each(|_| insert_patiently(tablet, 100));
    back_up(&mut depot);
    other.1.cut();
    borrow(&away.0);
    away.1.cut();
    restore(&mut depot);
    insert_patiently(&depot, 1000);
    other.1.heal();
    borrow(&other.0);
    sync_all(&[&away, &other]);
    depot.expect("SELECT count(*), count(DISTINCT id) FROM t", &["3000|3000"]);
}

#[test]
fn a_restored_tablet_that_has_worked_offline_repeats_nothing_once_it_has_caught_up() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE t (id smallserial, has_caught_up bool)",
    );
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    back_up(&mut tablet);
    (0..10).for_each(|_| insert_patiently(&tablet, 30));
    tablet.wait_for_sync().unwrap();
    link.cut();
    restore(&mut tablet);
    insert_patiently(&tablet, 1);
    link.heal();
    tablet.wait_for_sync().unwrap();
    tablet.run("INSERT INTO t (has_caught_up) SELECT true FROM generate_series(1, 100)");
    tablet.expect(
        "SELECT count(*) FROM t AS later JOIN t USING (id) WHERE later.has_caught_up",
        &["100"],
    );
}

#[test]
fn a_tablet_and_its_clone_that_are_both_connected_repeat_no_key() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id serial, n int)");
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    insert(&tablet, 3, 50);
    back_up(&mut tablet);
    let clone = fleet
        .node("clone")
        .data(tablet.data().with_extension("copy"));
    let clone = clone.peer(link.address()).start().unwrap();
    for _ in 0..10 {
        [&tablet, &clone]
            .iter()
            .for_each(|node| insert(node, 3, 50));
    }
    depot.eventually("SELECT count(*) FROM t", &["1050"]);
    depot.expect("SELECT count(DISTINCT id) FROM t", &["1050"]);
}

#[test]
fn a_tablet_and_its_clone_neither_chase_each_other_nor_meet_after_a_setval() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id serial, n int)");
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    back_up(&mut tablet);
    let clone = fleet
        .node("clone")
        .data(tablet.data().with_extension("copy"));
    let clone = clone.peer(link.address()).start().unwrap();
    let take_turns = |times| {
        for node in [&tablet, &clone].repeat(times) {
            node.wait_for_sync().unwrap();
            insert(node, 3, 1);
            node.wait_for_sync().unwrap();
        }
    };
    take_turns(20);
    depot.expect("SELECT max(id) < 1500000000 FROM t", &["t"]);
    for _ in 0..10 {
        for node in [&tablet, &clone] {
            node.run("SELECT setval('t_id_seq', max(id)) FROM t");
        }
        let next = "SELECT nextval('t_id_seq')";
        assert_ne!(tablet.number(next), clone.number(next));
        take_turns(1);
    }
    depot.expect("INSERT INTO t DEFAULT VALUES RETURNING id < 1000", &["t"]);
    depot.expect("SELECT count(*), count(DISTINCT id) FROM t", &["61|61"]);
}

#[test]
fn setval_to_a_key_that_no_mark_covers_in_a_share_that_is_in_use_raises_no_floor() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY, n int)");
    let tablet = enrol(&fleet, "tablet", &founder, &["3"]);
    let depot = enrol(&fleet, "depot2", &founder, &[]);
    insert(&tablet.0, 3, 1);
    // The same place in the tablet's block, 255 rounds on, as a twin of it could have taken.
    tablet
        .0
        .run("INSERT INTO t SELECT max(id) + 255 * 7168 * 1024 FROM t");
    for node in [&tablet.0, &depot.0] {
        sync_all(&[&tablet, &depot]);
        node.run("SELECT setval('t_id_seq', max(id)) FROM t");
    }
    sync_all(&[&tablet, &depot]);
    founder.expect("INSERT INTO t DEFAULT VALUES RETURNING id", &["1"]);
}

#[test]
fn no_setval_on_a_tablet_uses_up_the_values_of_other_nodes() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY, n int)");
    let tablet = enrol(&fleet, "tablet", &founder, &["3"]);
    let other = enrol(&fleet, "other", &founder, &["3"]);
    // The first is what `max(id)` comes to if a greater key arrives just after it was read.
    tablet
        .0
        .run("INSERT INTO t VALUES (2147483000), (2147483001)");
    for value in [2147483000, 268435000, i32::MAX] {
        tablet.0.run(&format!("SELECT setval('t_id_seq', {value})"));
        sync_all(&[&tablet, &other]);
        founder.expect("SELECT nextval('t_id_seq') < 1000", &["t"]);
        other.0.expect("SELECT nextval('t_id_seq') < 3e8", &["t"]);
        insert(&tablet.0, 3, 1);
    }

    tablet.0.run("SELECT setval('t_id_seq', 5000)");
    sync_all(&[&tablet]);
    founder.expect("SELECT nextval('t_id_seq')", &["5001"]);
}

#[test]
fn a_depots_setval_to_a_key_that_came_before_its_nodes_first_mark_raises_no_floor() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY, n int)");
    let first = enrol(&fleet, "first", &founder, &["3"]);
    let second = enrol(&fleet, "second", &founder, &["3"]);
    let depot = enrol(&fleet, "depot2", &founder, &[]);
    insert(&first.0, 3, 1);
    // A key of the second tablet's in a late round, in a commit that has no mark.
    let key = second.0.number("SELECT nextval('t_id_seq')") + 255 * 7168 * 1024;
    first.0.run(&format!("INSERT INTO t VALUES ({key})"));
    sync_all(&[&first, &depot]);
    depot.0.run("SELECT setval('t_id_seq', max(id)) FROM t");
    sync_all(&[&depot]);
    founder.expect("INSERT INTO t DEFAULT VALUES RETURNING id", &["1"]);
}

#[test]
fn nodes_that_keep_calling_setval_with_each_others_keys_stay_low_in_the_range() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id serial)");
    let tablets = ["first", "second"].map(|name| enrol(&fleet, name, &founder, &["3"]));
    let sessions = [session(&tablets[0].0), session(&tablets[1].0)];
    let (mut key, mut greatest) = (1, 1);
    for turn in 0..300 {
        // Passing the key by hand spares a sync in each turn.
        let session = &sessions[turn % 2];
        session.run(&format!(
            "INSERT INTO t VALUES ({key}); SELECT setval('t_id_seq', max(id)) FROM t"
        ));
        key = session.number("INSERT INTO t DEFAULT VALUES RETURNING id");
        greatest = greatest.max(key);
    }
    assert!(greatest < 600_000_000, "the keys came to {greatest}");
}

#[test]
fn nextval_is_above_a_late_key_that_a_busy_node_has_counted_to() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id serial PRIMARY KEY, n int)");
    // These take the larger shares, so that the tablets' are used up sooner.
    founder.run("SELECT siding.create_invites(30, ARRAY['3'])");
    let mut tablets = ["one", "two"].map(|name| enrol(&fleet, name, &founder, &["3"]));
    // One of them may have drawn slot 64, which has a depot's share. That begins below any ordinary one.
    tablets.sort_by_cached_key(|(tablet, _)| tablet.number("SELECT nextval('t_id_seq')"));
    let [other, busy] = tablets;
    busy.1.cut();
    insert(&busy.0, 3, 50_000);
    for node in [&other.0, &founder, &busy.0, &other.0] {
        sync_all(&[&busy, &other]);
        let key = node.number("SELECT setval('t_id_seq', max(id)) FROM t");
        assert!(key > 600_000_000, "{} has up to {key}", node.name());
        let next = node.number("INSERT INTO t DEFAULT VALUES RETURNING id");
        assert!(next > key, "{} took {next} after {key}", node.name());
    }
}

#[test]
fn setval_on_a_bigserial_knows_the_keys_from_when_it_had_to_fit_an_integer() {
    let fleet = fleet();
    let narrow = "CREATE TABLE child (t int REFERENCES t)";
    let founder = found(&fleet, "CREATE TABLE t (id bigserial PRIMARY KEY, n int)");
    founder.run(narrow);
    let [first, second] = ["first", "second"].map(|name| enrol(&fleet, name, &founder, &["3"]));
    // The same key as a tablet would come to in the last round of its share.
    let key = first.0.number("INSERT INTO t DEFAULT VALUES RETURNING id") + 255 * 7168 * 1024;
    first.0.run(&format!("INSERT INTO t VALUES ({key})"));
    sync_all(&[&first]);

    founder.run("DROP TABLE child");
    founder.run("SELECT setval('t_id_seq', max(id)) FROM t");
    assert!(founder.number("SELECT nextval('t_id_seq')") > key);
    founder.run(narrow);
    sync_all(&[&first, &second]);
    second.1.cut();
    insert(&second.0, 3, 40_000);
    second
        .0
        .expect("SELECT max(id) < 3e8 FROM t WHERE n = 3", &["t"]);
}

const SET_TO_MAX: &str =
    "SELECT setval('t_a_seq', max(a)), setval('t_b_seq', max(b)), setval('t_c_seq', max(c)) FROM t";

#[test]
fn setval_to_the_greatest_key_that_a_node_sees_hands_out_no_other_nodes_keys() {
    let fleet = fleet();
    let founder = found(&fleet, SCOPED);
    insert(&founder, 3, 10);
    insert(&founder, 4, 10);
    let tablet = enrol(&fleet, "tablet", &founder, &["3"]);
    let depot = enrol(&fleet, "depot2", &founder, &[]);
    for _ in 0..3 {
        // The founder counts on meanwhile, and the others do not hear of it.
        [&tablet.1, &depot.1].iter().for_each(|link| link.cut());
        insert(&founder, 4, 10);
        for node in [&tablet.0, &depot.0, &founder] {
            node.run(SET_TO_MAX);
            insert(node, 3, 10);
        }
        sync_all(&[&tablet, &depot]);
    }
    founder.expect("SELECT count(*) FROM t", &["140"]);
    founder.expect(NO_REPEATS, &["0"]);
}

#[test]
fn nodes_that_call_setval_with_each_others_keys_do_not_use_the_sequence_up() {
    let fleet = fleet();
    // Each of the 256 rounds has about 9,000 values.
    let depot = found(
        &fleet,
        "CREATE SEQUENCE s MAXVALUE 2100000; CREATE TABLE t (id int PRIMARY KEY DEFAULT nextval('s'))",
    );
    let [first, second] = ["first", "second"].map(|name| enrol(&fleet, name, &depot, &["3"]));
    for _ in 0..3 {
        for node in [&first.0, &second.0, &depot] {
            // So many take a node to the last round.
            (0..9).for_each(|_| insert_patiently(node, 1000));
            sync_all(&[&first, &second]);
            node.run("SELECT setval('s', max(id)) FROM t");
        }
    }
    depot.expect("SELECT count(DISTINCT id) FROM t", &["81000"]);
}

#[test]
fn a_tablet_has_a_week_of_values_straight_after_it_enrols_or_hears_of_a_sequence() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (a serial PRIMARY KEY)");
    // These take the slots that have larger shares.
    depot.run("SELECT siding.create_invites(30, ARRAY['3'])");
    let (tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
    link.cut();
    tablet.run("INSERT INTO t SELECT FROM generate_series(1, 150000)");
    link.heal();
    depot.run("CREATE TABLE later (a serial PRIMARY KEY)");
    tablet.eventually("SELECT to_regclass('later')", &["later"]);
    link.cut();
    tablet.run("INSERT INTO later SELECT FROM generate_series(1, 150000)");
}

#[test]
fn a_tablets_values_fit_every_column_that_stores_them_or_refers_to_them() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE SEQUENCE in_text; CREATE SEQUENCE in_trigger; CREATE SEQUENCE in_values; CREATE SEQUENCE short;
         CREATE TABLE t (a int DEFAULT nextval('in_text'::text), b int, c int, d smallint DEFAULT nextval('short'::text));
         CREATE FUNCTION fill() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.b := nextval('in_trigger'); RETURN NEW; END $$;
         CREATE TRIGGER fill BEFORE INSERT ON t FOR EACH ROW EXECUTE FUNCTION fill();
         CREATE TABLE parents (id bigserial PRIMARY KEY);
         CREATE TABLE children (id bigint PRIMARY KEY REFERENCES parents);
         CREATE TABLE grandchildren (id int REFERENCES children);
         CREATE TABLE sites (id bigserial PRIMARY KEY)",
    );
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["3"]);
    let add_site = "INSERT INTO sites DEFAULT VALUES";
    depot.run(add_site);
    depot.stop().unwrap();
    depot.restart().unwrap();
    [&depot, &tablet].iter().for_each(|node| node.run(add_site));

    // The second time, the nodes come back to values that they have begun on.
    for _ in 0..2 {
        depot.run("CREATE TABLE visits (site int REFERENCES sites)");
        tablet.wait_for_sync().unwrap();
        for node in [&depot, &tablet] {
            node.run(
                "INSERT INTO t (c) VALUES (nextval('in_values'));
                 INSERT INTO parents DEFAULT VALUES;
                 INSERT INTO children VALUES (lastval());
                 INSERT INTO grandchildren VALUES (lastval());
                 INSERT INTO sites DEFAULT VALUES;
                 INSERT INTO visits VALUES (lastval())",
            );
        }
        tablet.wait_for_sync().unwrap();
        depot.run("DROP TABLE visits");
        tablet.wait_for_sync().unwrap();
        tablet.run(add_site);
    }
    tablet.wait_for_sync().unwrap();
    // Each drop of `visits` took a row of the tablet's.
    depot.expect("SELECT kind FROM siding.conflicts", &["removed"; 2]);

    depot.run("SELECT setval('in_values', 5000000000)");
    tablet.wait_for_sync().unwrap();
    depot.expect("SELECT nextval('in_values')", &["5000000001"]);
    tablet.expect("SELECT nextval('in_values') > 5000000001", &["t"]);
}

#[test]
fn a_sequence_that_is_redefined_repeats_none_of_the_values_that_it_has_handed_out() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (id smallserial)");
    let tablet = enrol(&fleet, "tablet", &depot, &["3"]);
    // The depot has not heard of the first values, and knows of the others.
    tablet.1.cut();
    insert_patiently(&tablet.0, 100);
    depot.run("ALTER TABLE t ALTER id TYPE int; ALTER SEQUENCE t_id_seq AS int");
    insert_patiently(&depot, 20_000);
    for change in [
        "INCREMENT 3",
        "START 1000",
        "INCREMENT 1",
        "MAXVALUE 2000000000",
    ] {
        sync_all(&[&tablet]);
        insert_patiently(&tablet.0, 1000);
        sync_all(&[&tablet]);
        depot.run(&format!("ALTER SEQUENCE t_id_seq {change}"));
        insert_patiently(&depot, 1000);
    }
    depot.expect(
        "SELECT count(*), count(DISTINCT id) FROM t",
        &["28100|28100"],
    );
}

#[test]
fn a_dump_of_one_depot_counts_on_past_the_keys_of_another() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (a serial PRIMARY KEY, n int)");
    let (depot, _link) = enrol(&fleet, "depot2", &founder, &[]);
    founder.run(INSERT);
    depot.wait_for_sync().unwrap();
    let dumped = "SELECT last_value >= 300 AND last_value < 10000, is_called FROM t_a_seq";
    session(&depot).expect(dumped, &["t|t"]);
    session(&depot).run(INSERT);
    session(&depot).expect(dumped, &["t|t"]);

    depot.run("INSERT INTO t VALUES (50000); SELECT setval('t_a_seq', 50000)");
    depot.wait_for_sync().unwrap();
    for node in [&founder, &depot] {
        session(node).expect("SELECT last_value, is_called FROM t_a_seq", &["50000|t"]);
    }
}

#[test]
fn two_depots_that_load_keys_and_call_setval_apart_are_both_obeyed_and_share_no_value() {
    let fleet = fleet();
    let founder = found(&fleet, "CREATE TABLE t (id serial)");
    let depots = ["second", "third"].map(|name| enrol(&fleet, name, &founder, &[]));
    for ((depot, link), first) in depots.iter().zip([2001, 1001]) {
        link.cut();
        depot.run(&format!(
            "INSERT INTO t SELECT generate_series({first}, {first} + 999); SELECT setval('t_id_seq', max(id)) FROM t"
        ));
        insert_patiently(depot, 100);
    }
    sync_all(&[&depots[0], &depots[1]]);
    founder.expect("INSERT INTO t DEFAULT VALUES RETURNING id", &["3001"]);
    founder.expect("SELECT count(*), count(DISTINCT id) FROM t", &["2201|2201"]);

    founder.run("TRUNCATE t RESTART IDENTITY");
    founder.expect("INSERT INTO t DEFAULT VALUES RETURNING id", &["1"]);
}

#[test]
fn a_tablet_hears_nothing_of_the_loans_of_another_crew() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED);
    let busy = enrol(&fleet, "busy", &depot, &["3"]);
    let idle = enrol(&fleet, "idle", &depot, &["4"]);
    sync_all(&[&busy, &idle]);
    let received = "SELECT rows_received FROM siding.peers";
    let before = idle.0.number(received);
    for _ in 0..20 {
        insert(&busy.0, 3, 50);
        sync_all(&[&busy, &idle]);
    }
    assert_eq!(idle.0.number(received), before);
}
