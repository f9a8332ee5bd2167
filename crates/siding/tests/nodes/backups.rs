//! `siding backup`, `seed` and `restore`, with clients writing and peers syncing meanwhile.

use std::fs;
use std::io::Write;
use std::path::Path;
use std::process::Stdio;

use siding_fleet::{Fleet, Node, wait_until};
use siding_lab::bench::stopped_node::with_store;

use crate::support::*;

const QUERIES: &[&str] = &[
    "TABLE parts",
    "TABLE defects",
    "TABLE readings",
    "SELECT id FROM defects ORDER BY severity",
];

fn restore(file: &Path, folder: &Path) -> String {
    succeeds(siding("restore", folder).arg(file))
}

fn fill(depot: &Node) {
    depot.run(
        "INSERT INTO parts (name) VALUES ('clip');
         INSERT INTO defects (region, note, severity)
             SELECT n % 3, 'of region ' || n % 3 || ' ' || md5(n::text), n % 7 FROM generate_series(1, 30000) n;
         INSERT INTO readings (defect, value) SELECT id, 1 FROM defects WHERE id % 10 = 0",
    );
    depot.run(
        "DELETE FROM defects WHERE id % 100 = 1; UPDATE defects SET region = 2, note = 'moved' WHERE id % 300 = 10",
    );
}

/// Each transaction adds a defect and readings that sum to nothing, so a torn one shows.
fn add_balanced(session: &Session, round: i64) {
    let readings = if round % 20 == 5 { 1500 } else { 5 };
    session.run(&format!(
        "WITH new AS (INSERT INTO defects (region, severity) VALUES (1, {readings}) RETURNING id)
         INSERT INTO readings (defect, value) SELECT id, sign FROM new, generate_series(1, {readings}), (VALUES (1), (-1)) s (sign)"
    ));
}

#[test]
fn backups_under_load_have_every_acknowledged_commit_and_no_torn_one() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    depot.run("INSERT INTO parts (name) SELECT md5(n::text) FROM generate_series(1, 50000) n");
    let (tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let mut backups = Vec::new();
    meanwhile(
        &[
            (&depot, &add_balanced),
            (&depot, &add_balanced),
            (&tablet, &add_balanced),
        ],
        || {
            for number in 1..=3 {
                depot.eventually(
                    &format!("SELECT count(*) > {number} * 20 FROM defects"),
                    &["t"],
                );
                let (file, acknowledged) = (
                    fleet.folder().join(format!("{number}.backup")),
                    depot.rows("SELECT id FROM defects"),
                );
                succeeds(siding("backup", depot.data()).arg(&file));
                backups.push((file, acknowledged));
            }
        },
    );
    for (file, acknowledged) in backups {
        let folder = file.with_extension("restored");
        restore(&file, &folder);
        let restored = fleet
            .node("restored")
            .data(folder)
            .dial_only()
            .start()
            .unwrap();
        let kept = format!(
            "SELECT count(*) FROM defects WHERE id IN ({})",
            acknowledged.join(",")
        );
        assert_eq!(restored.number(&kept), acknowledged.len() as i64);
        let torn = "SELECT d.id FROM defects d FULL JOIN readings r ON r.defect = d.id GROUP BY d.id, severity
                    HAVING count(value) IS DISTINCT FROM 2 * severity OR sum(value) <> 0";
        restored.expect(torn, &[]);
        restored.expect("SELECT count(*) FROM parts", &["50000"]);
        assert_sound(&restored);
    }
}

#[test]
fn a_restored_node_is_the_same_node_and_has_all_that_it_once_had_when_it_first_answers() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    let insert = "INSERT INTO defects (region) SELECT 1 FROM generate_series(1, 700)";
    tablet.run("CREATE USER clerk PASSWORD 'pencil'");
    link.cut();
    tablet.run(insert);
    let file = fleet.folder().join("backup");
    succeeds(siding("backup", tablet.data()).arg(&file));
    link.heal();
    (0..3).for_each(|_| tablet.run(insert));
    tablet.wait_for_sync().unwrap();

    restore(&file, &fleet.folder().join("alone"));
    let alone = fleet.node("alone").dial_only().start().unwrap();
    alone.expect(
        "SELECT on_no_peer, siding.reached_depot() FROM siding.unsynced",
        &["1|f"],
    );

    tablet.kill();
    assert_says(
        &refuses(siding("restore", tablet.data()).arg(&file)),
        "is not empty",
    );
    fs::remove_dir_all(tablet.data()).unwrap();
    assert_says(&restore(&file, tablet.data()), "Restored tablet");
    tablet.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    tablet.expect(
        "SELECT rows_received BETWEEN 2100 AND 2120 FROM siding.peers",
        &["t"],
    );
    tablet.expect(
        "SELECT rolname FROM pg_roles WHERE rolname = 'clerk'",
        &["clerk"],
    );
    meanwhile(
        &[
            (&tablet, &|session, _| session.run(insert)),
            (&depot, &add_balanced),
        ],
        || (),
    );
    tablet.wait_for_sync().unwrap();
    depot.expect(
        "SELECT count(*) > 3500, count(*) = count(DISTINCT id) FROM defects",
        &["t|t"],
    );
    depot.expect("SELECT count(*) FROM siding.nodes", &["2"]);
    assert_identical(&[&depot, &tablet], QUERIES);
}

#[test]
fn a_restored_depot_is_known_to_be_old_even_if_it_wrote_nothing_after_the_backup() {
    let fleet = fleet();
    let first = found(&fleet, SCOPED_SCHEMA);
    let (mut second, _link) = enrol(&fleet, "second", &first, &[]);
    let file = fleet.folder().join("backup");
    succeeds(siding("backup", second.data()).arg(&file));
    fill(&first);
    second.wait_for_sync().unwrap();

    second.kill();
    fs::remove_dir_all(second.data()).unwrap();
    restore(&file, second.data());
    // So that it waits to hear from its peer, however busy the machine is.
    second.reconfigure(|second| second.arguments(["--strict"]));
    second.restart_unaided().unwrap();
    assert_identical(&[&second, &first], QUERIES);
}

/// Joins from a folder that was loaded from a file, and tells how many rows the node then had to fetch.
fn join_seeded(fleet: &Fleet, name: &str, depot: &Node, scopes: &[&str]) -> (Node, i64) {
    let node = fleet
        .node(name)
        .join(depot.invite(scopes).unwrap())
        .peer(depot.sync_address())
        .start()
        .unwrap();
    node.wait_for_sync().unwrap();
    let fetched = node.number("SELECT rows_received FROM siding.peers");
    (node, fetched)
}

#[test]
fn a_seeded_tablet_has_only_its_scopes_and_nothing_of_the_depots_own_and_fetches_only_the_difference()
 {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    depot.run("CREATE USER clerk PASSWORD 'pencil'");
    let verifier =
        depot.value("SELECT right(rolpassword, 40) FROM pg_authid WHERE rolname = 'clerk'");
    fill(&depot);
    let file = fleet.folder().join("seed");
    succeeds(
        siding("seed", depot.data())
            .args(["--scopes", "1"])
            .arg(&file),
    );
    // What follows the magic word and the two versions.
    let contents = zstd::decode_all(&fs::read(&file).unwrap()[21..]).unwrap();
    let has = |part: &[u8]| contents.windows(part.len()).any(|window| window == part);
    assert!(has(b"of region 1"));
    let key = fs::read(depot.data().join("node.key")).unwrap();
    for secret in [
        &b"of region 0"[..],
        b"of region 2",
        b"moved",
        verifier.as_bytes(),
        b"PRIVATE KEY",
        &key[..16],
    ] {
        assert!(!has(secret), "{}", secret.escape_ascii());
    }

    depot.run("UPDATE defects SET severity = 9 WHERE id < 300; DELETE FROM defects WHERE id = 304");
    for name in ["tablet", "mate", "wider", "narrower"] {
        assert_says(&restore(&file, &fleet.folder().join(name)), "--join");
    }
    let (tablet, fetched) = join_seeded(&fleet, "tablet", &depot, &["1"]);
    assert!((100..1000).contains(&fetched), "{fetched} of 11,000 rows");
    tablet.expect(
        "SELECT count(rolpassword) FROM pg_authid WHERE rolname = 'clerk'",
        &["0"],
    );
    tablet.run("INSERT INTO defects (region) VALUES (1)");
    tablet.wait_for_sync().unwrap();

    let (mate, _) = join_seeded(&fleet, "mate", &depot, &["1"]);
    let (wider, _) = join_seeded(&fleet, "wider", &depot, &["1", "2"]);
    wider.expect(
        "SELECT siding.fingerprint('2')",
        &[&depot.value("SELECT siding.fingerprint('2')")],
    );
    let (unseeded, _link) = enrol(&fleet, "unseeded", &depot, &["1"]);
    [&tablet, &mate]
        .iter()
        .for_each(|node| node.wait_for_sync().unwrap());
    assert_identical(&[&unseeded, &tablet, &mate], QUERIES);

    let narrower = fleet.node("narrower");
    assert_says(&refusal(narrower.clone()), "give --join an invite");
    let narrower = narrower
        .join(depot.invite(&["2"]).unwrap())
        .peer(depot.sync_address());
    assert_says(&refusal(narrower), "scopes that the invite lacks");
    assert_says(
        &refuses(
            siding("seed", tablet.data())
                .args(["--scopes", "2"])
                .arg(&file),
        ),
        "does not hold",
    );
}

#[test]
fn a_backup_or_a_seed_from_before_a_collection_brings_no_deleted_row_back() {
    let fleet = fleet();
    let node = |name| fleet.node(name).arguments(["--collect-every-ms", "200"]);
    let depot = node("depot").start().unwrap();
    depot.run(SCOPED_SCHEMA);
    fill(&depot);
    let mut tablet = node("tablet")
        .join(depot.invite(&["1"]).unwrap())
        .peer(depot.sync_address())
        .start()
        .unwrap();
    let [backup, seed, later_seed] =
        ["backup", "seed", "later-seed"].map(|name| fleet.folder().join(name));
    succeeds(siding("backup", tablet.data()).arg(&backup));
    succeeds(
        siding("seed", depot.data())
            .args(["--scopes", "1"])
            .arg(&seed),
    );
    depot.run("DELETE FROM defects WHERE id % 10 = 7");
    depot.eventually("TABLE siding.collection", &[]);
    succeeds(
        siding("seed", depot.data())
            .args(["--scopes", "1"])
            .arg(&later_seed),
    );

    tablet.kill();
    fs::remove_dir_all(tablet.data()).unwrap();
    restore(&backup, tablet.data());
    tablet.restart().unwrap();
    restore(&later_seed, &fleet.folder().join("mate"));
    let (mate, _) = join_seeded(&fleet, "mate", &depot, &["1"]);
    // The mate never had the tombstones, and must know that it lacks them.
    restore(&seed, &fleet.folder().join("late"));
    let late = node("late")
        .join(depot.invite(&["1"]).unwrap())
        .peer(mate.sync_address())
        .start()
        .unwrap();
    [&late, &mate, &tablet, &mate, &late]
        .iter()
        .for_each(|node| node.wait_for_sync().unwrap());
    [&depot, &late]
        .iter()
        .for_each(|node| node.expect("SELECT count(*) FROM defects WHERE id % 10 = 7", &["0"]));
    assert_identical(&[&tablet, &mate, &late], QUERIES);
}

#[test]
fn a_new_depot_can_start_from_anothers_backup() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    fill(&depot);
    let mut backup = siding("backup", depot.data())
        .arg("-")
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    succeeds(
        siding("restore", &fleet.folder().join("second"))
            .args(["--as-seed", "-"])
            .stdin(backup.stdout.take().unwrap()),
    );
    assert!(backup.wait().unwrap().success());
    depot.run("INSERT INTO parts (name) VALUES ('later')");

    let (second, fetched) = join_seeded(&fleet, "second", &depot, &[]);
    assert!(fetched < 1000, "{fetched}");
    assert_identical(&[&depot, &second], QUERIES);
    second.expect("SELECT name FROM siding.nodes WHERE is_local", &["second"]);
}

#[test]
fn a_damaged_file_or_a_restore_that_is_cut_short_never_makes_a_node() {
    let fleet = fleet();
    let depot = found(&fleet, SCOPED_SCHEMA);
    fill(&depot);
    let [file, damaged, folder] =
        ["backup", "damaged", "restored"].map(|name| fleet.folder().join(name));
    succeeds(siding("backup", depot.data()).arg(&file));
    let whole = fs::read(&file).unwrap();
    for place in [0, 15, 40, whole.len() / 2, whole.len() - 1] {
        let mut flipped = whole.clone();
        // A single bit can be one that does not change what the file decodes to.
        flipped[place..]
            .iter_mut()
            .take(16)
            .for_each(|byte| *byte = !*byte);
        for bytes in [&flipped, &whole[..place]] {
            fs::write(&damaged, bytes).unwrap();
            refuses(siding("restore", &folder).arg(&damaged));
            assert_eq!(fs::read_dir(&folder).map_or(0, Iterator::count), 0);
        }
    }

    let mut cut_short = siding("restore", &folder)
        .arg("-")
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    cut_short
        .stdin
        .as_mut()
        .unwrap()
        .write_all(&whole[..whole.len() / 2])
        .unwrap();
    wait_until("it has begun", PATIENCE, || {
        Ok(folder.join("rows").exists())
    })
    .unwrap();
    cut_short.kill().and_then(|()| cut_short.wait()).unwrap();
    assert_says(
        &refusal(fleet.node("restored")),
        "did not finish; run it again",
    );
    restore(&file, &folder);
    assert_identical(&[&depot, &fleet.node("restored").start().unwrap()], QUERIES);
}

#[test]
fn a_deleted_row_that_had_moved_stays_deleted_through_old_and_new_backups() {
    let fleet = fleet();
    let node = |name| fleet.node(name).arguments(["--collect-every-ms", "50"]);
    let mut depot = node("depot").start().unwrap();
    depot.run(SCOPED_SCHEMA);
    depot.run(
        "INSERT INTO defects (region, note) SELECT 1, 'old' FROM generate_series(1, 100);
         INSERT INTO readings (defect, value) SELECT id, 1 FROM defects",
    );
    let tablet = node("tablet").join(depot.invite(&["1", "3"]).unwrap());
    let mut tablet = tablet.peer(depot.sync_address()).start().unwrap();
    tablet.wait_for_sync().unwrap();
    let [old, new] = ["old", "new"].map(|name| fleet.folder().join(name));
    succeeds(siding("backup", tablet.data()).arg(&old));
    depot.run("UPDATE defects SET region = 2");
    depot.run("DELETE FROM readings; DELETE FROM defects");
    tablet.wait_for_sync().unwrap();
    for node in [&depot, &tablet] {
        node.eventually("TABLE siding.collection", &[]);
    }
    succeeds(siding("backup", depot.data()).arg(&new));

    for (node, file) in [(&mut depot, &new), (&mut tablet, &old)] {
        node.kill();
        fs::remove_dir_all(node.data()).unwrap();
        restore(file, node.data());
    }
    let count_records = |store: &std::sync::Arc<siding_store::Store>| {
        let (snapshot, mut count) = (store.snapshot(), 0);
        for found in snapshot.all_documents() {
            let birthplace = siding_store::ScopeId::named("1");
            count += u32::from(snapshot.has_death_record(birthplace, found?.0)?);
        }
        Ok(count)
    };
    assert_eq!(with_store(depot.data(), count_records).unwrap(), 200);

    tablet.restart().unwrap();
    tablet.run("UPDATE defects SET region = 3 WHERE id <= 50");
    depot.restart().unwrap();
    tablet.wait_for_sync().unwrap();
    for node in [&depot, &tablet] {
        node.expect("SELECT id FROM defects UNION SELECT id FROM readings", &[]);
        assert_sound(node);
    }
}
