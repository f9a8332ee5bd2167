//! A node whose disk has spoilt a file.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use rand::prelude::*;
use siding_fleet::Node;
use siding_lab::faults::hardware::{Hardware, build_library};

use crate::support::*;

const LOAD: &str = "
    CREATE TABLE readings (id serial PRIMARY KEY, value text);
    INSERT INTO readings (value) SELECT md5(n::text) || md5((-n)::text) FROM generate_series(1, 10000) AS n;";
const TOTALS: &str = "SELECT count(*), sum(length(value)) FROM readings";

/// Changes a byte among the rows of the stopped node's segment.
fn spoil(node: &Node) {
    let files = fs::read_dir(node.data().join("rows"))
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let segments = files.filter(|path| path.extension() == Some("seg".as_ref()));
    let has_rows = |bytes: &[u8]| bytes.windows(8).position(|window| window == b"c4ca4238");
    let found = segments
        .map(|path| (fs::read(&path).unwrap(), path))
        .find(|(bytes, _)| has_rows(bytes).is_some());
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
    wait_until(|| tablet.send(TOTALS).is_ok());
    tablet.expect(TOTALS, &["10001|640007"]);
    tablet.wait_for_sync().unwrap();
    assert_identical(&[&depot, &tablet], &[TOTALS]);
}

#[test]
fn a_damaged_tablet_delivers_its_commits_in_a_scope_that_it_has_lost_meanwhile() {
    let fleet = fleet();
    let depot = found(
        &fleet,
        "CREATE TABLE defects (id int PRIMARY KEY, region int);
         SELECT siding.set_scope_column('defects', 'region');
         INSERT INTO defects VALUES (1, 3), (2, 4)",
    );
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3", "4"]);
    link.cut();
    tablet.stop().unwrap();
    tablet.restart().unwrap();
    tablet.run("INSERT INTO defects VALUES (3, 3), (4, 4)");
    tablet.run("INSERT INTO defects VALUES (5, 4)");
    tablet.kill();
    depot.run("SELECT siding.set_scopes('tablet', ARRAY['3'])");
    // Only its log is left, so it does not even know which scopes it held.
    for file in fs::read_dir(tablet.data().join("rows")).unwrap() {
        let path = file.unwrap().path();
        if path
            .extension()
            .is_some_and(|extension| extension == "sst" || extension == "seg")
        {
            fs::remove_file(path).unwrap();
        }
    }
    link.heal();
    tablet.restart().unwrap();

    // It answers only once it has given the scope up again.
    let ids = "SELECT array_agg(id ORDER BY id)::text FROM defects";
    tablet.expect(ids, &["{1,3}"]);
    depot.expect(ids, &["{1,2,3,4,5}"]);
    tablet.eventually("SELECT siding.reached_depot()", &["t"]);
    assert_sound(&depot);
    assert_sound(&tablet);
}

#[test]
fn a_power_cut_while_a_damaged_node_waits_for_its_copy_lists_no_loss_of_delivered_rows() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE notes (id int)");
    let library = build_library(fleet.folder()).unwrap();
    let hardware = Hardware::new(&library, &fleet.folder().join("disk")).unwrap();
    let link = link_to(&depot);
    let tablet = hardware
        .install(fleet.node("tablet"))
        .join(depot.invite(&[]).unwrap())
        .peer(link.address());
    let mut tablet = tablet.start().unwrap();
    tablet.run("INSERT INTO notes VALUES (1)");
    tablet.wait_for_sync().unwrap();
    tablet.stop().unwrap();
    link.cut();
    tablet.restart().unwrap();
    tablet.kill();
    for table in files_of_kind(&tablet, ".sst") {
        fs::remove_file(table).unwrap();
    }
    tablet.respawn().unwrap();
    wait_until(|| tablet.data().join("damaged").exists());
    tablet.kill();
    let mut random = StdRng::seed_from_u64(1);
    hardware.cut_power(tablet.data(), &mut random).unwrap();

    link.heal();
    tablet.restart().unwrap();
    tablet.expect("TABLE notes", &["1"]);
    tablet.expect("SELECT count(*) FROM siding.conflicts", &["0"]);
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

    assert!(
        Command::new(BINARY)
            .args(["salvage", "--data"])
            .arg(node.data())
            .status()
            .unwrap()
            .success()
    );
    node.restart().unwrap();
    assert!((9_900..10_000).contains(&node.number("SELECT count(*) FROM readings")));
    assert_sound(&node);
}

#[test]
fn a_founder_that_has_lost_every_file_of_its_database_gets_a_new_copy() {
    let fleet = fleet();
    let mut depot = found(
        &fleet,
        "CREATE TABLE notes (id int); INSERT INTO notes VALUES (1)",
    );
    let (other, _link) = enrol(&fleet, "other", &depot, &[]);
    depot.stop().unwrap();
    for file in std::fs::read_dir(depot.data().join("rows")).unwrap() {
        fs::write(file.unwrap().path(), [0x55; 100]).unwrap();
    }
    depot.restart().unwrap();
    depot.run("INSERT INTO notes VALUES (2)");
    other.eventually("SELECT sum(id) FROM notes", &["3"]);
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Harm {
    Overwrite,
    Zero,
    Truncate,
    Delete,
}

impl Harm {
    const ALL: [Self; 4] = [Self::Overwrite, Self::Zero, Self::Truncate, Self::Delete];

    /// `at` is within the file.
    fn befall(self, path: &Path, at: u64, random: &mut StdRng) -> std::io::Result<()> {
        let file = fs::File::options().write(true).open(path)?;
        let length = |most: u64| most.min(file.metadata().unwrap().len() - at) as usize;
        match self {
            Self::Overwrite => file.write_all_at(&random.random::<[u8; 16]>()[..length(16)], at),
            Self::Zero => file.write_all_at(&vec![0; length(4096)], at),
            Self::Truncate => file.set_len(at),
            Self::Delete => fs::remove_file(path),
        }
    }
}

/// The logins are one value, and its latest version is in a log that is lost. An earlier one can still be read.
#[test]
fn a_dropped_login_does_not_come_back_after_damage() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE notes (id int)");
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.run("CREATE USER dismissed PASSWORD 'known'");
    // A start moves what is in the log to a table.
    tablet.restart().unwrap();
    tablet.run("DROP USER dismissed; CREATE USER hired PASSWORD 'new'");
    tablet.kill();
    for log in files_of_kind(&tablet, ".log") {
        fs::remove_file(log).unwrap();
    }
    tablet.respawn().unwrap();
    let logins = "SELECT rolname FROM pg_roles WHERE rolname IN ('dismissed', 'hired')";
    let mut found = Vec::new();
    wait_until(|| {
        let rows = tablet.try_rows(logins);
        rows.map(|rows| found = rows).is_ok()
    });
    assert_eq!(found, ["hired"]);
}

#[test]
fn a_dropped_login_does_not_come_back_if_its_spare_is_lost_too() {
    assert_eq!(logins_after_losing_the_log_and(&["logins"]), ["kept"]);
}

#[test]
fn no_login_comes_back_if_both_spares_are_lost_too() {
    let found = logins_after_losing_the_log_and(&["logins", "logins.copy"]);
    assert!(found.is_empty(), "{found:?}");
}

fn logins_after_losing_the_log_and(spares: &[&str]) -> Vec<String> {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE notes (id int)");
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.run("CREATE USER dismissed PASSWORD 'known'; CREATE USER kept PASSWORD 'other'");
    tablet.restart().unwrap();
    tablet.run("DROP USER dismissed");
    tablet.kill();
    for log in files_of_kind(&tablet, ".log") {
        fs::remove_file(log).unwrap();
    }
    for spare in spares {
        fs::remove_file(tablet.data().join(spare)).unwrap();
    }
    tablet.respawn().unwrap();
    let mut found = Vec::new();
    wait_until(|| {
        let rows =
            tablet.try_rows("SELECT rolname FROM pg_roles WHERE rolname IN ('dismissed', 'kept')");
        rows.map(|rows| found = rows).is_ok()
    });
    found
}

/// Each kind of file in a node's folder, by a part of its path.
const KINDS: [&str; 13] = [
    ".sst",
    ".log",
    "MANIFEST",
    "CURRENT",
    "OPTIONS",
    "IDENTITY",
    "WATERMARK",
    "FORMAT",
    "node.key",
    "enrolment",
    "server.crt",
    "server.key",
    ".seg",
];

fn files_of_kind(node: &Node, kind: &str) -> Vec<PathBuf> {
    let files = [node.data().to_owned(), node.data().join("rows")]
        .into_iter()
        .flat_map(|folder| fs::read_dir(folder).unwrap());
    let mut files = Vec::from_iter(files.map(|file| file.unwrap().path()));
    files.retain(|file| {
        file.file_name().unwrap().to_str().unwrap().contains(kind)
            && file.metadata().is_ok_and(|it| it.len() > 0)
    });
    files.sort();
    files
}

/// A tablet has commits in its log that no peer has, and then something happens to one of its files. `seed` chooses what.
fn harm_a_tablet(seed: usize) {
    const SYNCED: &str =
        "SELECT count(*), sum(length(value)), sum(id) FROM readings WHERE id BETWEEN 1 AND 10000";
    const UNSYNCED: &str = "SELECT batch, count(*) FROM notes GROUP BY batch ORDER BY batch";
    let (kind, harm) = (
        KINDS[seed / Harm::ALL.len() % KINDS.len()],
        Harm::ALL[seed % Harm::ALL.len()],
    );
    let (fleet, mut random) = (fleet(), StdRng::seed_from_u64(seed as u64));
    let depot = found(
        &fleet,
        &format!("{LOAD} CREATE TABLE notes (batch int, n int)"),
    );
    let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.restart().unwrap();
    (0..20).for_each(|n| {
        tablet.run(&format!(
            "UPDATE readings SET value = upper(value) WHERE id % 500 = {n}"
        ))
    });
    tablet.wait_for_sync().unwrap();
    link.cut();
    // The zeros at its end are room for what comes next.
    let log = fs::read(files_of_kind(&tablet, ".log").pop().unwrap()).unwrap();
    let synced_log_bytes = log.iter().rposition(|byte| *byte != 0).unwrap() as u64;
    (0..5).for_each(|batch| {
        tablet.run(&format!(
            "INSERT INTO notes SELECT {batch}, generate_series(1, 50)"
        ))
    });
    let expected = [SYNCED, UNSYNCED].map(|query| (query, tablet.rows(query)));

    let is_running = random.random_bool(0.3);
    match random.random() {
        _ if is_running => {}
        true => tablet.kill(),
        false => tablet.stop().unwrap(),
    }
    let path = files_of_kind(&tablet, kind)
        .choose(&mut random)
        .unwrap()
        .clone();
    let at = random.random_range(
        0..if kind == ".log" {
            synced_log_bytes - 4096
        } else {
            path.metadata().unwrap().len()
        },
    );
    eprintln!(
        "seed {seed}: {harm:?} at {at} of {}, running: {is_running}",
        path.display()
    );
    harm.befall(&path, at, &mut random).unwrap();
    if is_running {
        tablet.stop().unwrap();
    }
    let loses_the_log =
        kind == ".log" && !is_running && matches!(harm, Harm::Truncate | Harm::Delete);

    tablet.respawn().unwrap();
    let is_answering = |error: postgres::Error| error.code().is_some();
    wait_until(|| tablet.connect().map_or_else(is_answering, |_| true));
    let has_right_answer = |(query, rows): &(&str, Vec<String>)| {
        tablet
            .try_rows(query)
            .inspect(|found| assert_eq!(found, rows, "seed {seed}: {query}"))
            .is_ok()
    };
    expected
        .iter()
        .for_each(|query| _ = has_right_answer(query));
    link.heal();
    let is_mended = || {
        tablet
            .try_rows("SELECT count(*) FROM siding.check()")
            .is_ok()
    };
    wait_until(|| {
        is_mended()
            && tablet
                .try_rows("SELECT siding.wait_for_sync('1 s')")
                .is_ok_and(|rows| rows == ["t"])
    });
    assert!(
        expected[..2 - usize::from(loses_the_log)]
            .iter()
            .all(has_right_answer),
        "seed {seed}"
    );
    assert_identical(&[&depot, &tablet], &[SYNCED, UNSYNCED]);
}

/// `SIDING_SEEDS=0..500` tries every harm to every kind, at many places in the files.
#[test]
fn whatever_befalls_one_file_the_node_gives_no_wrong_answer_and_mends_itself() {
    let seeds: Vec<usize> = match std::env::var("SIDING_SEEDS")
        .ok()
        .as_ref()
        .and_then(|range| range.split_once(".."))
    {
        Some((first, end)) => (first.parse().unwrap()..end.parse().unwrap()).collect(),
        // Every harm to the first four kinds and the last, and one to each of the others.
        None => (0..16)
            .chain([16, 21, 26, 28, 32, 39, 40, 46])
            .chain(48..52)
            .collect(),
    };
    let seeds = std::sync::Mutex::new(seeds.into_iter());
    let next = || seeds.lock().unwrap().next();
    std::thread::scope(|scope| {
        (0..4).for_each(|_| _ = scope.spawn(|| std::iter::from_fn(next).for_each(harm_a_tablet)))
    });
}

/// The tablet loses its record of scopes, and the operator may or may not try to start it first.
#[test]
fn a_salvage_with_no_peer_keeps_the_scopes_that_were_gained_after_enrolment() {
    for is_started_first in [true, false] {
        let fleet = fleet();
        let depot = found(
            &fleet,
            "CREATE TABLE defects (id int PRIMARY KEY, region int);
             SELECT siding.set_scope_column('defects', 'region');
             INSERT INTO defects VALUES (1, 3), (2, 4), (3, 5)",
        );
        let ids = "SELECT array_agg(id ORDER BY id)::text FROM defects";
        let (mut tablet, link) = enrol(&fleet, "tablet", &depot, &["3"]);
        depot.run("SELECT siding.set_scopes('tablet', ARRAY['3', '4'])");
        tablet.eventually(ids, &["{1,2}"]);
        link.cut();
        tablet.stop().unwrap();
        tablet.restart().unwrap();
        tablet.run("INSERT INTO defects VALUES (4, 3), (5, 4)");
        tablet.kill();
        // Only its log is left.
        for file in fs::read_dir(tablet.data().join("rows")).unwrap() {
            let path = file.unwrap().path();
            if path
                .extension()
                .is_some_and(|extension| extension == "sst" || extension == "seg")
            {
                fs::remove_file(path).unwrap();
            }
        }
        if is_started_first {
            tablet.respawn().unwrap();
            wait_until(|| {
                let refusal = tablet.connect().err();
                refusal.is_some_and(|it| it.code().is_some_and(|code| code.code() == "57P03"))
            });
            tablet.kill();
        }

        let mut salvage = Command::new(BINARY);
        salvage.args(["salvage", "--data"]).arg(tablet.data());
        assert!(salvage.status().unwrap().success());
        link.heal();
        tablet.restart().unwrap();
        tablet.wait_for_sync().unwrap();
        depot.expect(ids, &["{1,2,3,4,5}"]);
        tablet.expect(ids, &["{1,2,4,5}"]);
        assert_sound(&tablet);
    }
}

/// The newest value of a key may be what the damage has taken, which uncovers the one before.
#[test]
fn damage_does_not_bring_back_a_pause_that_was_ended() {
    let fleet = fleet();
    let depot = found(&fleet, "CREATE TABLE t (n int)");
    let (mut tablet, _link) = enrol(&fleet, "tablet", &depot, &["1"]);
    tablet.run("SELECT siding.set_sync_mode('paused')");
    tablet.stop().unwrap();
    let (rows, old_rows) = (tablet.data().join("rows"), fleet.folder().join("old"));
    let mut copy = Command::new("cp");
    succeeds(copy.arg("-a").arg(&rows).arg(&old_rows));
    tablet.restart().unwrap();
    tablet.run("SELECT siding.set_sync_mode('all')");
    tablet.stop().unwrap();

    fs::remove_dir_all(&rows).unwrap();
    fs::rename(&old_rows, &rows).unwrap();
    fs::write(tablet.data().join("CONDEMNED"), "").unwrap();
    tablet.restart().unwrap();
    tablet.restart().unwrap();
    tablet.expect("SELECT siding.sync_mode()", &["all"]);
}
